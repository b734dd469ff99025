//! What the screen says of a fleet of 630 nodes on its bad days.

use lockstep_client::api::{BusyKey, Cluster, ContendedSet, Load, Node, NodeStatus, WaitRange};
use lockstep_model::{NodeId, Topology};

use super::*;

const FLEET: Topology = Topology { partitions: 200, lanes: 10 };

struct Fleet(Vec<NodeReport>);

impl Fleet {
    fn healthy() -> Fleet {
        let report = |id: NodeId| {
            let group = Some(match id {
                NodeId::Sequencer(lane, _) => Group::Lane(lane.0.into()),
                NodeId::Replica(partition, _) => Group::Partition(partition.0.into()),
            });
            let (name, zone) = (id.to_string(), id.zone().0.into());
            let status = Ok(NodeStatus {
                serving: true,
                lane_voter: true,
                epoch_voter: true,
                epoch_leader: id == FLEET.epoch_members()[0],
                load: Some(Load { busy_share: 0.2, cpu_cores: 0.3, ..Load::default() }),
                ..Default::default()
            });
            NodeReport { node: Node { name, zone, group, ..Default::default() }, status }
        };
        Fleet(FLEET.nodes().map(report).collect())
    }

    fn without(mut self, is_dead: impl Fn(&str) -> bool) -> Fleet {
        for report in self.0.iter_mut().filter(|report| is_dead(&report.node.name)) {
            report.status = Err(format!("{} refused the connection", report.node.name));
        }
        self
    }

    fn node(&mut self, name: &str) -> &mut NodeStatus {
        self.0.iter_mut().find(|report| report.node.name == name).unwrap().status.as_mut().unwrap()
    }

    fn load(&mut self, name: &str) -> &mut Load {
        self.node(name).load.as_mut().unwrap()
    }

    /// Every sequencer reads the same log, and so finds the same sets.
    fn contending(mut self, sets: &[ContendedSet]) -> Fleet {
        for report in self.0.iter_mut().filter(|report| report.node.name.starts_with("seq")) {
            report.status.as_mut().unwrap().contended_sets = sets.to_vec();
        }
        self
    }

    fn overview(&self) -> Overview {
        Overview::of(
            &Cluster { partitions: 200, lanes: 10, ..Default::default() },
            &self.0,
            &Default::default(),
        )
    }

    #[track_caller]
    fn shows(&self, phrases: &[&str]) {
        let lines = screen::screen(&self.overview());
        let text = lines.join("\n");
        assert!(lines.len() <= 40, "{text}");
        phrases
            .iter()
            .for_each(|phrase| assert!(text.contains(phrase), "no `{phrase}` in\n{text}"));
    }
}

#[test]
fn a_node_with_other_settings_is_named() {
    let mut fleet = Fleet::healthy();
    assert_eq!(fleet.overview().builds.summary, "");
    fleet.node("rep-7-1").counters.insert("settings_digest".into(), 5);
    fleet.shows(&["healthy:", "OTHER SETTINGS on rep-7-1"]);
}

#[test]
fn one_dead_node_and_one_that_lags_stand_out() {
    let mut fleet = Fleet::healthy();
    fleet.shows(&["healthy:", "epoch log 2, weakest lane 1, weakest partition 2", "nothing yet"]);
    fleet.node("rep-190-2").lag_epochs = 900;
    fleet.without(|name| name == "rep-173-1").shows(&[
        "DEGRADED: no answer from rep-173-1",
        "629 of 630",
        "173\t1\tserving 20%\tUNREACHABLE\tserving 20%",
        "190\t2\tserving 20%\tserving 20%\tLAGGING 20%",
        "rep-190-2 by 900 epochs",
    ]);
}

#[test]
fn slow_machines_are_named_but_neither_degrade_the_cluster_nor_hide_other_notes() {
    let mut fleet = Fleet::healthy();
    for lane in 0..FLEET.lanes {
        let node = fleet.node(&format!("seq-{lane}-1"));
        node.counters.insert("slow".into(), 1);
        node.notes.push(format!("slow disk: a log sync takes 1{lane} ms"));
    }
    fleet.node("seq-9-2").notes.push("throttling a hot key".into());
    fleet.shows(&[
        "healthy:",
        "weakest lane 1",
        "slow\tseq-0-1, seq-1-1, seq-2-1 and 7 more",
        "seq-0-1: slow disk",
        "seq-9-2: throttling",
    ]);
    assert_eq!([0, 1].map(|node| to_json(&fleet.0[node])["slow"] == true), [false, true]);
}

#[test]
fn a_lost_zone_leaves_no_margin_and_a_lost_group_is_an_outage() {
    let zone = || Fleet::healthy().without(|name| name.ends_with("-2"));
    zone().shows(&["DEGRADED", "epoch log 0, weakest lane 0, weakest partition 1"]);
    zone().without(|name| name == "seq-7-0").shows(&["DEGRADED: there is no majority in lane 7"]);
    zone().without(|name| name == "seq-4-0").shows(&["UNAVAILABLE: the epoch log has no majority"]);
    zone()
        .without(|name| name.starts_with("rep-99-"))
        .shows(&["UNAVAILABLE: no replica is serving partition 99", "99\tSTOPPED"]);
}

#[test]
fn the_limit_is_traced_to_admission_a_disk_a_partition_a_key_or_a_crowded_machine() {
    let mut fleet = Fleet::healthy();
    fleet.load("seq-2-0").per_second.insert("throttled".into(), 700.0);
    fleet.shows(&["admission, which throttles 700 requests a second"]);
    fleet.load("seq-3-1").log_sync_ms = 31.0;
    fleet.shows(&["the disk of seq-3-1: a log sync takes 31 ms"]);

    fleet.node("rep-5-1").counters.insert("cpu_percent".into(), 99);
    fleet.shows(&["the machine of rep-5-1: its threads use 99% of its cores"]);

    let partition = FLEET.partition_of(b"swords");
    let replica = format!("rep-{partition}-0");
    let per_second = [("executed".into(), 62_000.0)].into();
    *fleet.load(&replica) =
        Load { busy_share: 0.97, cpu_cores: 1.0, per_second, ..Load::default() };
    fleet.shows(&[&format!("partition {partition}: {replica} is 97% busy")]);

    for name in ["seq-0-0", "seq-1-0"] {
        let key = "swords".into();
        fleet.node(name).busiest_keys.push(BusyKey { key, writes_per_second: 30_000 });
    }
    fleet.shows(&["the hot key `swords`", "swords (60000/s"]);

    fleet.node(&replica).counters.insert("starved_percent".into(), 45);
    fleet.shows(&[&format!("the machine of {replica}")]);
}

fn set(tag: &'static str, host: u32, writes_per_second: u32) -> ContendedSet {
    let busiest_tag = tag.into();
    ContendedSet { busiest_tag, tags: 20, host, writes_per_second, bridges_per_second: 7 }
}

#[test]
fn a_contended_set_is_shown_once_with_the_load_of_its_hosts_busiest_serving_replica() {
    let mut fleet = Fleet::healthy().contending(&[set("ann\x1b", 42, 9000)]);
    fleet.load("rep-42-1").busy_share = 0.64;
    fleet.load("rep-42-2").busy_share = 1.0;
    fleet.node("rep-42-2").serving = false;
    fleet.shows(&[
        "contended\t{ann\\x1b} and 19 more: 9000 writes/s, 7 bridges/s; host partition 42, 64% busy",
    ]);
    assert_eq!(fleet.overview().contended_sets.len(), 1);
    fleet.without(|name| name.starts_with("rep-42-")).shows(&["host partition 42, STOPPED"]);
}

#[test]
fn the_contended_sets_come_from_the_serving_sequencer_that_is_furthest_on() {
    let mut fleet = Fleet::healthy().contending(&[set("old", 1, 9000)]);
    fleet.node("seq-3-1").epoch = 500;
    fleet.node("seq-3-1").contended_sets = vec![set("new", 2, 9000)];
    (fleet.node("seq-4-0").epoch, fleet.node("seq-4-0").lag_epochs) = (501, 300);
    (fleet.node("seq-5-0").epoch, fleet.node("seq-5-0").serving) = (502, false);
    fleet.node("rep-0-0").epoch = 503;
    fleet.shows(&["{new}"]);
}

#[test]
fn a_trivial_set_is_only_in_json() {
    let overview = Fleet::healthy().contending(&[set("ann", 42, 99)]).overview();
    assert_eq!(screen::screen(&overview), screen::screen(&Fleet::healthy().overview()));
    assert_eq!(json!(overview)["contended_sets"][0]["host"], 42);
}

#[test]
fn eight_contended_sets_fit_on_the_screen_but_give_way_to_notes() {
    let sets = Vec::from_iter((0..8).map(|host| set("ann", host, 9000)));
    let mut fleet = Fleet::healthy().contending(&sets);
    fleet.shows(&["host partition 0,", "host partition 7,"]);
    fleet.node("seq-0-0").notes = (0..20).map(|number| format!("worry {number}")).collect();
    fleet.shows(&["host partition 0,", "worry 0"]);
}

#[test]
fn the_slow_requests_of_one_sequencer_count_by_their_number() {
    let mut fleet = Fleet::healthy();
    fleet.load("seq-0-0").waits = vec![WaitRange { above_ms: 8, up_to_ms: 10, count: 980 }];
    fleet.load("seq-1-0").waits = vec![WaitRange { above_ms: 50, up_to_ms: 100, count: 20 }];
    fleet.shows(&["p50 9.0 ms, p99 75.0 ms"]);
}

#[test]
fn a_replica_that_serves_from_a_stalled_or_full_disk_is_not_healthy() {
    for (flag, worry) in [
        ("disk_stalled", "DEGRADED: the disk has stalled at rep-5-0"),
        ("disk_full", "DEGRADED: there is no room for more rows at rep-5-0"),
    ] {
        let mut fleet = Fleet::healthy();
        fleet.node("rep-5-0").counters.insert(flag.into(), 1);
        fleet.shows(&[worry]);
    }
}

#[test]
fn the_disk_that_receipts_will_fill_first_is_shown() {
    let mut fleet = Fleet::healthy();
    for (name, hours, shown) in [
        ("rep-7-1", 90_000, "room for years of chosen ids"),
        ("rep-5-0", 60, "room for 2.5 more days of chosen ids, on rep-5-0"),
    ] {
        fleet.node(name).counters.insert("receipt_room_hours".into(), hours);
        fleet.shows(&[shown]);
    }
}

#[test]
fn a_change_log_is_waited_for_while_a_sibling_can_refill_it() {
    let mut fleet = Fleet::healthy();
    (0..FLEET.lanes).for_each(|lane| fleet.node(&format!("seq-{lane}-0")).lane_leader = true);
    assert!(fleet.overview().is_whole());
    for (name, is_whole) in [("rep-5-0", false), ("rep-5-1", false), ("rep-5-2", true)] {
        fleet.node(name).counters.insert("change_log_has_gap".into(), 1);
        assert_eq!(fleet.overview().is_whole(), is_whole);
        assert_eq!(fleet.overview().headline.contains("refilled at rep-5-0"), !is_whole);
    }
}

#[test]
fn gaps_on_all_three_replicas_are_waited_for_until_none_can_be_filled() {
    let mut fleet = Fleet::healthy();
    (0..FLEET.lanes).for_each(|lane| fleet.node(&format!("seq-{lane}-0")).lane_leader = true);
    let names = ["rep-5-0", "rep-5-1", "rep-5-2"];
    for name in names {
        fleet.node(name).counters.insert("change_log_has_gap".into(), 1);
        fleet.node(name).counters.insert("change_log_gap_lasts".into(), 0);
    }
    for name in names {
        assert!(!fleet.overview().is_whole());
        fleet.node(name).counters.insert("change_log_gap_lasts".into(), 1);
    }
    assert!(fleet.overview().is_whole());
}

#[test]
fn a_gap_that_both_siblings_have_trimmed_is_not_waited_for() {
    let mut fleet = Fleet::healthy();
    (0..FLEET.lanes).for_each(|lane| fleet.node(&format!("seq-{lane}-0")).lane_leader = true);
    for name in ["change_log_has_gap", "change_log_gap_lasts"] {
        fleet.node("rep-5-0").counters.insert(name.into(), 1);
    }
    assert!(fleet.overview().is_whole());
}

#[test]
fn each_replicas_process_is_waited_for_until_it_has_once_been_restartable() {
    let (mut fleet, mut stored) = (Fleet::healthy(), Stored::default());
    for (pid, restartable, is_awaited) in [(1, 0, true), (1, 1, false), (1, 0, false), (2, 0, true)]
    {
        fleet.node("rep-5-0").pid = pid;
        fleet.node("rep-5-0").counters.insert("restartable".into(), restartable);
        assert_eq!(stored.first_lacking(&fleet.0).is_some(), is_awaited);
    }
}

#[test]
fn requests_that_get_no_outcome_are_not_healthy() {
    let mut fleet = Fleet::healthy();
    fleet.load("seq-0-0").per_second.insert("unknown".into(), 7.0);
    fleet.shows(&["DEGRADED: no outcome in time for 7 requests a second"]);
}

#[test]
fn a_hash_dispute_comes_before_every_other_worry() {
    let mut fleet = Fleet::healthy().without(|name| name.ends_with("-2"));
    fleet.node("rep-5-0").counters.insert("hash_disputes".into(), 1);
    fleet.node("rep-5-0").notes.push("ALARM: it differs".into());
    fleet.shows(&["DEGRADED: state hashes differ in partition 5", "rep-5-0: ALARM"]);
}

#[test]
fn a_dead_node_keeps_its_name_role_and_group_in_json() {
    let dead = to_json(&Fleet::healthy().without(|name| name == "seq-1-0").0[3]);
    let fields = ["name", "role", "lane", "serving", "lane_leader", "pid"];
    let expected = json!(["seq-1-0", "sequencer", 1, false, false, null]);
    assert_eq!(json!(fields.map(|field| dead.get(field).unwrap())), expected);
}
