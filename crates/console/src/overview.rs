//! The judgement on one round of reports. A node that did not answer counts as failed.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use lockstep_client::{
    NodeReport, OtherNodes,
    api::{Cluster, NodeStatus, node},
};
use lockstep_model::Topology;
use serde::Serialize;

use crate::{
    Backup, Group, Member, State,
    builds::Builds,
    contention::{ContendedSet, contended_sets},
    groups::{Kind, counter},
    limit::limit,
    moves::{Move, moves},
    registrars::{Registrars, is_stopped},
    traffic::{self, HotKey, Procedure, Traffic, rate},
};

const MAX_NOTES: usize = 40;
const LOW_DISK_SHARE: f64 = 0.1;

#[derive(Debug, Serialize)]
pub struct Overview {
    pub cluster: String,
    pub health: Health,
    /// The worst that is wrong, or that nothing is.
    pub headline: String,
    pub nodes: usize,
    pub nodes_serving: usize,
    pub epoch: u64,
    pub builds: Builds,
    /// The longest artificial delay that any node puts on its peer links. Normally 0.
    pub link_delay_us: u64,
    /// The same for the further delay between zones.
    pub zone_delay_us: u64,
    pub traffic: Traffic,
    pub limit: String,
    pub hot_keys: Vec<HotKey>,
    pub procedures: Vec<Procedure>,
    pub contended_sets: Vec<ContendedSet>,
    /// Requests held back by admission. The notes say why.
    pub throttled: u64,
    /// Sequencers that are much slower than a sibling. The cluster routes around them, so they do
    /// not count against its health.
    pub slow: Vec<String>,
    pub hashes: Hashes,
    /// `None` while there is none.
    pub backup: Option<Backup>,
    /// `None` while the receipts of chosen ids would never fill a disk.
    pub receipt_room: Option<ReceiptRoom>,
    pub moves: Vec<Move>,
    pub epoch_log: Group,
    pub lanes: Vec<Group>,
    pub partitions: Vec<Group>,
    pub registrars: Registrars,
    /// Replicas whose change logs have a gap, while a sibling's has none.
    pub refilling: Vec<String>,
    /// Alarms first, then what most nodes say, and slow machines last.
    pub notes: Vec<Note>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Healthy,
    /// Every transaction can still run, but something needs a look.
    Degraded,
    /// Some transactions or all cannot run.
    Unavailable,
}

/// What the replicas' own comparisons show, by partition.
#[derive(Debug, Default, Serialize)]
pub struct Hashes {
    /// How many found equal hashes in the last second, and no others.
    pub agreeing: usize,
    pub differing: BTreeSet<u32>,
    /// Those that have differed since their replicas started, but no longer do.
    pub repaired: BTreeSet<u32>,
}

/// The replica whose disk the receipts will fill first, at the pace of the last day or two.
#[derive(Debug, Serialize)]
pub struct ReceiptRoom {
    pub days: f64,
    pub replica: String,
}

/// One thing said, however many nodes say it.
#[derive(Debug, Serialize)]
pub struct Note {
    pub nodes: Vec<String>,
    pub text: String,
}

impl Overview {
    pub fn of(cluster: &Cluster, reports: &[NodeReport], others: &OtherNodes) -> Overview {
        let OtherNodes { retired_registrars: retired, joining } = others;
        let topology =
            Topology { partitions: cluster.partitions as u16, lanes: cluster.lanes as u16 };
        let (mut lanes, mut partitions) = (Members::new(), Members::new());
        for report in reports {
            match report.node.group {
                Some(node::Group::Lane(id)) => lanes.entry(id).or_default().push(report),
                Some(node::Group::Partition(id)) => partitions.entry(id).or_default().push(report),
                None => {}
            }
        }
        let groups = |kind, members: &Members| {
            members.iter().map(|(&number, reports)| Group::of(kind, number, reports)).collect()
        };
        let partition_groups: Vec<_> = groups(Kind::Partition, &partitions);
        let seats: Vec<_> = topology.epoch_members().iter().map(ToString::to_string).collect();
        let seated: Vec<_> = reports.iter().filter(|r| seats.contains(&r.node.name)).collect();
        let statuses: Vec<_> = reports.iter().flat_map(|report| &report.status).collect();
        let hot_keys = lockstep_client::placement_of(cluster)
            .map_or(Vec::new(), |it| traffic::hot_keys(&it, &statuses));

        let most = |name| statuses.iter().map(|it| counter(it, name)).max().unwrap_or(0);
        let mut overview = Overview {
            cluster: cluster.id.clone(),
            health: Health::Healthy,
            headline: "every node is serving".into(),
            nodes: reports.len(),
            nodes_serving: statuses.iter().filter(|status| status.serving).count(),
            epoch: statuses.iter().map(|status| status.epoch).max().unwrap_or(0),
            builds: Builds::of(&Vec::from_iter(reports.iter().chain(retired).chain(joining))),
            link_delay_us: most("link_delay_us"),
            zone_delay_us: most("zone_delay_us"),
            traffic: Traffic::of(statuses.iter().flat_map(|status| &status.load)),
            limit: limit(reports, &hot_keys),
            hot_keys,
            procedures: traffic::procedures(&statuses),
            contended_sets: contended_sets(reports, &partition_groups),
            throttled: statuses.iter().map(|status| counter(status, "throttled_requests")).sum(),
            slow: reports
                .iter()
                .filter(|report| report.status.as_ref().is_ok_and(|it| counter(it, "slow") > 0))
                .map(|report| report.node.name.clone())
                .collect(),
            hashes: hashes(&partitions),
            backup: Backup::of(partitions.iter()),
            receipt_room: receipt_room(reports),
            moves: moves(&statuses),
            epoch_log: Group::of(Kind::EpochLog, 0, &seated),
            lanes: groups(Kind::Lane, &lanes),
            partitions: partition_groups,
            registrars: Registrars::of(reports, retired),
            refilling: partitions.values().flat_map(|it| refilling(it)).collect(),
            notes: notes(
                (reports.iter().chain(retired.iter().filter(|it| is_stopped(it))))
                    .chain(joining.iter().filter(|it| it.status.is_ok())),
            ),
        };
        if let Some(outage) = overview.outage() {
            (overview.health, overview.headline) = (Health::Unavailable, outage);
        } else if let Some(worry) = overview.worry(reports, retired) {
            (overview.health, overview.headline) = (Health::Degraded, worry);
        }
        overview
    }

    /// Every node once, sequencers first.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.lanes.iter().chain(&self.partitions).flat_map(|group| &group.members)
    }

    /// Whether every node has caught up and votes, so that any one of them may be restarted.
    pub fn is_whole(&self) -> bool {
        let all_vote = |group: &Group| group.survives == Some((group.members.len().max(1) - 1) / 2);
        self.members().all(|member| member.state == State::Serving)
            && self.registrars.worry().is_none()
            && self.refilling.is_empty()
            && self
                .lanes
                .iter()
                .chain([&self.epoch_log])
                .all(|it| all_vote(it) && it.leader().is_some())
    }

    /// The nodes that did not answer, and their machines if those are silent altogether.
    fn unreachable(&self) -> Option<String> {
        let (silent, heard): (Vec<_>, Vec<_>) =
            self.members().partition(|it| it.state == State::Unreachable);
        let [silent_hosts, heard_hosts] =
            [&silent, &heard].map(|members| BTreeSet::from_iter(members.iter().map(|it| &it.host)));
        let dead = list(silent_hosts.difference(&heard_hosts))
            .map(|hosts| format!(", nor any node on {hosts}"));
        Some(list(silent.iter().map(|it| &it.name))? + &dead.unwrap_or_default())
    }

    fn outage(&self) -> Option<String> {
        if self.epoch_log.survives.is_none() {
            Some("the epoch log has no majority, so nothing can be ordered".into())
        } else if self.epoch_log.leader().is_none() {
            Some("the epoch log has no leader, so nothing is being ordered".into())
        } else if self.lanes.iter().all(|lane| lane.survives.is_none()) {
            Some("no lane has a majority, so nothing can be saved".into())
        } else {
            Some(format!("no replica is serving partition {}", stopped(&self.partitions)?))
        }
    }

    fn worry(&self, reports: &[NodeReport], retired: &[NodeReport]) -> Option<String> {
        let named = |state| list(self.members().filter(|m| m.state == state).map(|m| &m.name));
        let all_that = |holds: fn(&NodeStatus) -> bool| {
            let all = reports.iter().chain(retired);
            list(all.filter(|it| it.status.as_ref().is_ok_and(holds)).map(|it| &it.node.name))
        };
        let flagged = |flag| {
            let has_it = |r: &&NodeReport| r.status.as_ref().is_ok_and(|it| counter(it, flag) > 0);
            list(reports.iter().filter(has_it).map(|report| &report.node.name))
        };
        let per_second = |count| (count > 0).then(|| format!("{count} requests a second"));
        [
            (list(self.hashes.differing.iter()), "state hashes differ in partition"),
            (stopped(&self.lanes), "there is no majority in lane"),
            (flagged("clocks_disagree"), "the clocks disagree, and timers wait, according to"),
            (self.unreachable(), "no answer from"),
            (named(State::NotServing), "not serving:"),
            (flagged("disk_full"), "there is no room for more rows at"),
            (flagged("disk_stalled"), "the disk has stalled at"),
            (all_that(is_short_of_disk), "the disk is nearly full at"),
            (named(State::Lagging), "lagging:"),
            (per_second(self.traffic.refused), "refusing"),
            (per_second(self.traffic.unknown), "no outcome in time for"),
            (self.backup.as_ref().and_then(Backup::worry), "the backup is"),
            (self.registrars.worry(), "some registrars"),
            (list(self.refilling.iter()), "the change log is being refilled at"),
            (all_that(|it| counter(it, "certificate_expiring") > 0), "certificates expire soon at"),
        ]
        .into_iter()
        .find_map(|(whom, what)| Some(format!("{what} {}", whom?)))
    }
}

impl Note {
    pub fn sayers(&self) -> String {
        list(self.nodes.iter()).expect("someone said it")
    }
}

type Members<'a> = BTreeMap<u32, Vec<&'a NodeReport>>;

fn stopped(groups: &[Group]) -> Option<String> {
    list(groups.iter().filter(|group| group.survives.is_none()).map(|group| group.number))
}

/// A few by name, and a count of the rest.
pub(crate) fn list(items: impl Iterator<Item = impl ToString>) -> Option<String> {
    match &items.map(|item| item.to_string()).collect::<Vec<_>>()[..] {
        [] => None,
        few @ ([_] | [_, _] | [_, _, _]) => Some(few.join(", ")),
        [first, others @ ..] => Some(format!("{first} and {} others", others.len())),
    }
}

fn refilling(siblings: &[&NodeReport]) -> Vec<String> {
    let has_gap = |it: &NodeStatus| counter(it, "change_log_has_gap") > 0;
    let lacking = siblings.iter().filter(|it| it.status.as_ref().is_ok_and(has_gap));
    // Release 0.2.0 does not say whether its gap lasts. One that all have may.
    let all_lack = lacking.clone().count() == siblings.len();
    let may_fill = |it: &NodeStatus| {
        it.counters.get("change_log_gap_lasts").map_or(!all_lack, |&lasts| lasts == 0)
    };
    let refilling = lacking.filter(|it| it.status.as_ref().is_ok_and(may_fill));
    refilling.map(|it| it.node.name.clone()).collect()
}

fn receipt_room(reports: &[NodeReport]) -> Option<ReceiptRoom> {
    let hours =
        |it: &NodeReport| it.status.as_ref().ok()?.counters.get("receipt_room_hours").copied();
    let (hours, name) = reports.iter().filter_map(|it| Some((hours(it)?, &it.node.name))).min()?;
    Some(ReceiptRoom { days: hours as f64 / 24.0, replica: name.clone() })
}

fn is_short_of_disk(status: &NodeStatus) -> bool {
    let [free, all] = ["disk_free_bytes", "disk_size_bytes"].map(|name| counter(status, name));
    (free as f64) < LOW_DISK_SHARE * all as f64
}

fn hashes(partitions: &Members) -> Hashes {
    let mut hashes = Hashes::default();
    for (&partition, reports) in partitions {
        let statuses = || reports.iter().flat_map(|report| &report.status);
        if statuses().any(|status| counter(status, "hash_disputes") > 0) {
            hashes.differing.insert(partition);
            continue;
        }
        hashes.agreeing += usize::from(statuses().any(|s| rate(s, "hashes_agreed") > 0.0));
        if statuses().any(|status| counter(status, "hashes_differed") > 0) {
            hashes.repaired.insert(partition);
        }
    }
    hashes
}

fn notes<'a>(reports: impl Iterator<Item = &'a NodeReport>) -> Vec<Note> {
    let mut sayers = BTreeMap::<_, Vec<_>>::new();
    for NodeReport { node, status } in reports {
        for text in status.as_ref().map_or_else(std::slice::from_ref, |status| &status.notes) {
            sayers.entry(text).or_default().push(node.name.clone());
        }
    }
    let mut notes: Vec<_> =
        sayers.into_iter().map(|(text, nodes)| Note { nodes, text: text.clone() }).collect();
    // Throttling is a consequence, and must not push its cause off the screen.
    notes.sort_by_key(|note| {
        let is = |kind| note.text.starts_with(kind);
        (!is("ALARM"), is("slow"), is("throttling"), Reverse(note.nodes.len()))
    });
    notes.truncate(MAX_NOTES);
    notes
}
