//! An overview in at most 40 lines. The verdict comes first, and each table has its worst rows first.

use std::cmp::Reverse;

use lockstep_console::{
    Backup, ContendedSet, Group, Health, Member, Move, Overview, ReceiptRoom, State,
};

use crate::output::at_most;

const SCREEN_LINES: usize = 40;
const LANE_LINES: usize = 6;
const PARTITION_LINES: usize = 9;
const NOTE_LINES: usize = 7;
const MAX_NAMED: usize = 3;

/// Cells are separated by tabs.
pub fn screen(overview: &Overview) -> Vec<String> {
    let Overview { cluster, headline, nodes, nodes_serving, epoch, .. } = overview;
    let verdict = match overview.health {
        Health::Healthy => "healthy",
        Health::Degraded => "DEGRADED",
        Health::Unavailable => "UNAVAILABLE",
    };
    let leader = overview.epoch_log.leader().map_or("nobody", |leader| &leader.name);
    // The delay is not a note, because it would push one that needs action off the screen.
    let delay = super::delay_warning(overview.link_delay_us, overview.zone_delay_us);
    let delay = delay.map_or(String::new(), |warning| format!("; {warning}"));
    let retired = match overview.registrars.retired.len() {
        0 => String::new(),
        count => format!(", beside {count} retired registrars"),
    };
    let mut lines = vec![
        format!("{verdict}: {headline}"),
        String::new(),
        format!(
            "cluster\t{cluster}: {nodes_serving} of {nodes} nodes serving{retired}{}{delay}",
            builds(overview)
        ),
        format!("epoch\t{epoch}, led by {leader}"),
        format!("survives\t{}", margins(overview)),
        format!("traffic\t{}", traffic(overview)),
        format!("limit\t{}", overview.limit),
        format!("hot keys\t{}", hot_keys(overview)),
        format!("lagging\t{}", laggards(overview)),
        format!("slow\t{}", few(overview.slow.iter().cloned())),
        format!("hashes\t{}", hashes(overview)),
    ];
    let usual_lines = lines.len();
    lines.extend((!overview.procedures.is_empty()).then(|| format!("calls\t{}", calls(overview))));
    lines.extend(overview.backup.as_ref().map(backup));
    lines.extend(overview.receipt_room.as_ref().map(receipts));
    if !overview.moves.is_empty() {
        lines.push(format!("moving\t{}", few(overview.moves.iter().map(slot_move))));
    }
    let summary_lines = lines.len();
    for (title, groups, limit) in [
        ("LANE", &overview.lanes, LANE_LINES),
        ("PARTITION", &overview.partitions, PARTITION_LINES - (summary_lines - usual_lines)),
    ] {
        lines.push(String::new());
        lines.push(format!("{title}\tSURVIVES\tZONE 0\tZONE 1\tZONE 2\tPER SECOND"));
        let mut groups = Vec::from_iter(groups);
        if groups.len() > limit || !groups.iter().all(|group| group.is_well()) {
            groups.sort_by_key(|g| (g.survives, g.is_well(), Reverse(g.per_second)));
        }
        lines.extend(at_most(limit, groups.into_iter().map(row).collect()));
    }
    if !overview.notes.is_empty() {
        lines.push(String::new());
        let notes = overview.notes.iter().map(|note| format!("{}: {}", note.sayers(), note.text));
        lines.extend(at_most(NOTE_LINES, notes.collect()));
    }
    // The sets get the lines that are left, so that they never push a failure off the screen.
    let notable = overview.contended_sets.iter().filter(|set| !set.trivial);
    let sets = at_most(SCREEN_LINES - lines.len(), notable.map(contended).collect());
    lines.splice(summary_lines..summary_lines, sets);
    lines
}

fn builds(Overview { builds, .. }: &Overview) -> String {
    if builds.summary.is_empty() { String::new() } else { format!("; {}", builds.summary) }
}

fn survives(margin: Option<usize>) -> String {
    margin.map_or("STOPPED".into(), |margin| margin.to_string())
}

fn margins(overview: &Overview) -> String {
    let min = |groups: &[Group]| survives(groups.iter().map(|g| g.survives).min().flatten());
    format!(
        "more failures: epoch log {}, weakest lane {}, weakest partition {}",
        survives(overview.epoch_log.survives),
        min(&overview.lanes),
        min(&overview.partitions)
    )
}

fn traffic(Overview { traffic, throttled, .. }: &Overview) -> String {
    let mut line = format!(
        "{} committed, {} aborted, {} refused a second; {throttled} throttled",
        traffic.committed, traffic.aborted, traffic.refused
    );
    if let Some((p50, p99)) = traffic.p50_ms.zip(traffic.p99_ms) {
        line += &format!("; p50 {p50:.1} ms, p99 {p99:.1} ms");
    }
    line
}

fn calls(overview: &Overview) -> String {
    few(overview.procedures.iter().map(|it| {
        let troubles = [(it.aborted, "aborted"), (it.refused, "refused"), (it.stale_runs, "stale")];
        let troubles = troubles.iter().filter(|(rate, _)| *rate > 0);
        let troubles = String::from_iter(troubles.map(|(rate, what)| format!(", {rate} {what}")));
        format!("{:.40} ({}/s{troubles})", it.name, it.committed)
    }))
}

fn hot_keys(overview: &Overview) -> String {
    few(overview.hot_keys.iter().map(|hot| {
        format!("{:.40} ({}/s, partition {})", hot.key, hot.writes_per_second, hot.partition)
    }))
}

fn contended(set: &ContendedSet) -> String {
    let ContendedSet { busiest_tag, tags, host, writes_per_second, bridges_per_second, .. } = set;
    let others = if *tags > 1 { format!(" and {} more", tags - 1) } else { String::new() };
    let load = set.host_busy_percent.map_or("STOPPED".into(), |percent| format!("{percent}% busy"));
    format!(
        "contended\t{{{busiest_tag:.40}}}{others}: {writes_per_second} writes/s, \
         {bridges_per_second} bridges/s; host partition {host}, {load}"
    )
}

fn laggards(overview: &Overview) -> String {
    let behind = |member: &&Member| member.state != State::Serving && member.lag_epochs > 0;
    let mut members: Vec<_> = overview.members().filter(behind).collect();
    members.sort_by_key(|member| Reverse(member.lag_epochs));
    few(members.iter().map(|member| format!("{} by {} epochs", member.name, member.lag_epochs)))
}

fn hashes(Overview { hashes, partitions, .. }: &Overview) -> String {
    let mut line =
        format!("equal just now in {} of {} partitions", hashes.agreeing, partitions.len());
    for (what, which) in [("DIFFERENT", &hashes.differing), ("repaired", &hashes.repaired)] {
        if !which.is_empty() {
            line += &format!("; {what} in partition {}", few(which.iter().map(u32::to_string)));
        }
    }
    line
}

fn backup(Backup { lag_ms, slowest_partition, failing }: &Backup) -> String {
    let (lag_s, failing) = (*lag_ms as f64 / 1000.0, if *failing { "FAILING, " } else { "" });
    format!("backup\t{failing}{lag_s:.1} s behind, in partition {slowest_partition}")
}

fn receipts(ReceiptRoom { days, replica }: &ReceiptRoom) -> String {
    match *days < 1000.0 {
        true => format!("receipts\troom for {days:.1} more days of chosen ids, on {replica}"),
        false => "receipts\troom for years of chosen ids".into(),
    }
}

fn slot_move(Move { source, target, slots, phase }: &Move) -> String {
    format!("{slots} slots from {source} to {target} ({phase})")
}

fn few(items: impl Iterator<Item = String>) -> String {
    let items: Vec<_> = items.collect();
    match items.len() {
        0 => "none".into(),
        1..=MAX_NAMED => items.join(", "),
        count => format!("{} and {} more", items[..MAX_NAMED].join(", "), count - MAX_NAMED),
    }
}

fn row(group: &Group) -> String {
    let cell = |member: &Member| match member.state {
        State::Serving if member.leader => format!("leader {}%", member.busy_percent),
        State::Serving => format!("serving {}%", member.busy_percent),
        State::Lagging => format!("LAGGING {}%", member.busy_percent),
        State::NotServing => "NOT SERVING".into(),
        State::Disputed => "HASH DIFFERS".into(),
        State::Unreachable => format!("UNREACHABLE {}", member.host).trim_end().into(),
    };
    let cells = Vec::from_iter(group.members.iter().map(cell)).join("\t");
    format!("{}\t{}\t{cells}\t{}", group.number, survives(group.survives), group.per_second)
}
