//! A lane's outage, or a cut between lanes, stops only the partitions that it concerns. The logs are
//! small, so that a story fails if they are not trimmed. Partition `n` is fed by lane `n`.

use std::time::Duration;

use lockstep_model::{
    LaneId, NodeId, PartitionId, Settings, Tenant, Topology, Zone,
    txn::{Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{MS, Micros, SECOND, Scenario, Slowness, World};

/// A request of this size at this interval fills a token's quota of the log in under three seconds.
const VALUE_BYTES: usize = 4000;
const GAP_US: Micros = 10 * MS;
const LOG_BYTES: usize = 2 << 20;
const OUTAGE_US: Micros = 12 * SECOND;
const FOR_GOOD_US: Micros = 3600 * SECOND;

fn scenario(lanes: u16) -> Scenario {
    let mut scenario = Scenario::calm(1, Topology { lanes, partitions: lanes });
    (scenario.settings, scenario.request_gap_us) = (Settings::default(), FOR_GOOD_US);
    scenario
}

fn start(scenario: Scenario) -> World {
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn with_small_logs(lanes: u16) -> World {
    let mut scenario = scenario(lanes);
    scenario.settings.memory.log_bytes = LOG_BYTES;
    scenario.settings.checkpoint_interval = Duration::from_secs(1);
    start(scenario)
}

fn lane(lane: u16) -> [NodeId; 3] {
    Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(lane), zone))
}

fn kill(world: &mut World, nodes: &[NodeId], down_us: Micros) {
    nodes.iter().for_each(|&node| world.kill(node, down_us));
}

fn cut_one_way(world: &mut World, from: &[NodeId], to: &[NodeId]) {
    for &from in from {
        to.iter().for_each(|&to| world.cut(from, to, FOR_GOOD_US));
    }
}

fn cut(world: &mut World, ones: &[NodeId], others: &[NodeId]) {
    cut_one_way(world, ones, others);
    cut_one_way(world, others, ones);
}

/// Overwrites one of a few rows on each of the partitions.
fn write(world: &mut World, via: NodeId, partitions: &[u16], number: u64) -> SubmissionId {
    let put = |&partition: &u16| {
        let key = world.tag_on(PartitionId(partition), &format!("row{}", number % 37));
        Mutation::Put(key.into(), vec![number as u8; VALUE_BYTES / partitions.len()].into())
    };
    let op = Op::Update { checks: Vec::new(), mutations: partitions.iter().map(put).collect() };
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    world.submit(via, &txn, Wait::Outcome, 2 * SECOND)
}

/// Sends the writes in turn, each through its sequencer and on its partitions.
fn send(world: &mut World, writes: &[(NodeId, &[u16])], span_us: Micros) -> Vec<SubmissionId> {
    let turns = (0..span_us / GAP_US).zip(writes.iter().cycle());
    let send = |(number, &(via, partitions))| {
        let sent = write(world, via, partitions, number);
        world.run_for(GAP_US);
        sent
    };
    turns.map(send).collect()
}

fn demand_commits(world: &mut World, writes: &[(NodeId, &[u16])], span_us: Micros) {
    let sent = send(world, writes, span_us);
    world.run_for(2 * SECOND);
    let answers = sent.iter().map(|&id| world.answer(id));
    let failed =
        Vec::from_iter(answers.filter(|it| !matches!(it, Some(Answer::Decided(_, Ok(_))))));
    assert!(failed.is_empty(), "{} of {} got, first, {:?}", failed.len(), sent.len(), failed[0]);
}

/// Its partition goes on working, so that no copy-forward could hold its slices.
#[test]
fn the_logs_are_trimmed_while_a_lane_has_one_sequencer_left() {
    let mut world = with_small_logs(3);
    kill(&mut world, &lane(1)[..2], FOR_GOOD_US);
    demand_commits(&mut world, &[(lane(2)[0], &[2]), (lane(2)[0], &[1, 2])], 2 * OUTAGE_US);
    world.settle();
}

#[test]
fn the_logs_are_trimmed_while_any_two_lanes_are_down() {
    for dead in [[3, 0], [2, 3], [1, 3]] {
        let mut world = with_small_logs(4);
        let healthy = (0..4).find(|it| !dead.contains(it)).unwrap();
        send(&mut world, &dead.map(|it| (lane(it)[0], &[0, 1, 2, 3][..])), SECOND);
        world.run_for(100 * MS);
        kill(&mut world, &dead.map(lane).concat(), FOR_GOOD_US);
        world.run_for(500 * MS);
        demand_commits(&mut world, &[(lane(healthy)[0], &[healthy])], OUTAGE_US);
        world.settle();
    }
}

/// The epoch log keeps its majority. Lane 3 has a member left, or its entries are only with a deputy's.
#[test]
fn the_logs_are_trimmed_while_three_lanes_in_a_row_have_no_majority() {
    for left in [vec![lane(3)[2], lane(4)[0], lane(5)[1]], vec![lane(5)[1]]] {
        let mut world = with_small_logs(6);
        send(&mut world, &[(lane(3)[0], &[0, 3]), (lane(4)[0], &[3, 4])], SECOND);
        world.run_for(100 * MS);
        let dead = [3, 4, 5].map(lane).concat().into_iter().filter(|it| !left.contains(it));
        kill(&mut world, &Vec::from_iter(dead), FOR_GOOD_US);
        world.run_for(500 * MS);
        let fed = if left.contains(&lane(3)[2]) { 3 } else { 5 };
        demand_commits(&mut world, &[(lane(0)[0], &[0]), (lane(1)[0], &[1, fed])], OUTAGE_US);
        world.settle();
    }
}

/// Neither hears the other, and each one's watermarks are on their way for longer than their interval.
#[test]
fn the_logs_are_trimmed_while_two_distant_deputies_stand_in_at_once() {
    let mut scenario = Scenario { distance_us: 30 * MS, ..scenario(4) };
    scenario.settings.round_trip = Duration::from_millis(40);
    scenario.settings.memory.log_bytes = LOG_BYTES / 2;
    scenario.settings.checkpoint_interval = Duration::from_secs(1);
    let mut world = start(scenario);
    world.run_for(3 * SECOND);
    kill(&mut world, &lane(1)[..2], FOR_GOOD_US);
    cut(&mut world, &lane(2), &lane(3));
    let writes = [(lane(0)[0], &[0][..]), (lane(0)[0], &[1])];
    send(&mut world, &writes, 3 * SECOND);
    demand_commits(&mut world, &writes, OUTAGE_US);
    world.settle();
}

/// Nothing has been trimmed yet, so every sequencer that restarts needs all of the dead lane's entries.
fn restart_while_lane_0_is_down(lanes: u16, restarted: &[NodeId], after_us: Micros) {
    let mut world = start(scenario(lanes));
    demand_commits(&mut world, &[(lane(0)[0], &[1]), (lane(0)[0], &[0, 1])], SECOND);
    kill(&mut world, &lane(0), FOR_GOOD_US);
    world.run_for(after_us);
    kill(&mut world, restarted, 50 * MS);
    world.run_for(3 * SECOND);
    demand_commits(&mut world, &[(lane(1)[0], &[1])], SECOND);
    world.settle();
}

#[test]
fn a_deputy_that_restarts_while_its_ward_is_down_serves_again() {
    restart_while_lane_0_is_down(3, &lane(1), 0);
}

#[test]
fn the_only_other_lane_serves_again_if_it_restarts_while_the_first_is_down() {
    restart_while_lane_0_is_down(2, &lane(1), 100 * MS);
}

#[test]
fn the_other_lanes_serve_again_if_they_all_restart_while_one_is_down() {
    restart_while_lane_0_is_down(3, &[lane(1), lane(2)].concat(), 100 * MS);
}

#[test]
fn the_other_lanes_serve_again_if_all_stop_at_once_and_one_stays_down() {
    restart_while_lane_0_is_down(3, &[lane(1), lane(2)].concat(), 0);
}

/// Lane 0's writes are at every stage of their way, and its disks are quicker than its deputies'.
#[test]
fn the_other_lanes_serve_again_whenever_in_a_tick_all_nodes_stop() {
    for (lanes, step) in [2, 3].into_iter().flat_map(|it| (0..10).map(move |step| (it, step))) {
        let mut world = start(Scenario { seed: step, ..scenario(lanes) });
        let topology = Topology { lanes, partitions: lanes };
        for node in topology.deputy_members(LaneId(0)).filter(|_| step % 2 == 1) {
            world.slow_down(node, Slowness::Disk(20 * MS), SECOND);
        }
        for number in 0..100 + step {
            write(&mut world, lane(0)[0], &[1], number);
            world.run_for(MS);
        }
        kill(&mut world, &lane(0), FOR_GOOD_US);
        kill(
            &mut world,
            &Vec::from_iter(topology.nodes().filter(|it| !lane(0).contains(it))),
            50 * MS,
        );
        world.run_for(3 * SECOND);
        demand_commits(&mut world, &[(lane(1)[0], &[1])], 100 * MS);
        world.settle();
    }
}

/// That member is in no group that writes, so only its ward's entries wait for its disk.
#[test]
fn a_lane_goes_on_when_the_disk_of_its_deputys_last_member_hangs() {
    let mut world = start(scenario(2));
    kill(&mut world, &lane(0)[1..], FOR_GOOD_US);
    world.run_for(SECOND);
    world.hang_disk(lane(0)[0], FOR_GOOD_US);
    send(&mut world, &[(lane(1)[0], &[1])], 2 * SECOND);
    demand_commits(&mut world, &[(lane(1)[0], &[1])], SECOND);
    world.settle();
}

/// No protocol could keep both lanes serving. The one that has the epoch log's majority does.
#[test]
fn lane_1_serves_while_it_is_cut_from_the_only_other_lane() {
    let mut world = with_small_logs(2);
    send(&mut world, &[(lane(0)[0], &[0]), (lane(0)[0], &[1])], SECOND);
    cut(&mut world, &lane(0), &lane(1));
    world.run_for(SECOND);
    demand_commits(&mut world, &[(lane(1)[0], &[1])], OUTAGE_US);
    world.settle();
}

#[test]
#[should_panic = "NoLeader"]
fn known_issue_h10_lane_0_serves_without_the_only_other_lane() {
    let mut world = start(scenario(2));
    kill(&mut world, &lane(1), FOR_GOOD_US);
    world.run_for(SECOND);
    let sent = write(&mut world, lane(0)[0], &[0], 0);
    world.run_for(3 * SECOND);
    assert!(matches!(world.answer(sent), Some(Answer::Decided(..))), "{:?}", world.answer(sent));
}

#[test]
#[should_panic = "Overloaded"]
fn known_issue_h10_the_logs_are_trimmed_while_three_lanes_in_a_row_are_down() {
    let mut world = with_small_logs(6);
    kill(&mut world, &[3, 4, 5].map(lane).concat(), FOR_GOOD_US);
    demand_commits(&mut world, &[(lane(0)[0], &[0])], OUTAGE_US / 2);
}

/// Each row is wanted with each other partition, so one loan that cannot travel would stop them all.
#[test]
fn loans_go_round_a_cut_between_two_lanes() {
    for (lanes, other, is_one_way) in [(4, 3, false), (4, 3, true), (4, 2, false), (3, 2, false)] {
        let mut world = with_small_logs(lanes);
        cut_one_way(&mut world, &lane(1), &lane(other));
        if !is_one_way {
            cut_one_way(&mut world, &lane(other), &lane(1));
        }
        let via = lane(0)[0];
        let writes = [(via, &[1, other][..]), (via, &[0, 1]), (via, &[0, other]), (via, &[0])];
        send(&mut world, &writes, SECOND);
        demand_commits(&mut world, &writes, OUTAGE_US);
        world.settle();
    }
}

/// Lane 1's leader and a follower go on committing what their own callers send.
fn demand_service_beside_a_pair(cut_off: impl Fn(&mut World, &[NodeId], &[NodeId])) {
    for lanes in [3, 5] {
        let mut world = with_small_logs(lanes);
        let leader = world.lane_leader(LaneId(1)).unwrap();
        let pair = [leader, NodeId::Sequencer(LaneId(1), leader.zone().plus(1))];
        let topology = Topology { lanes, partitions: lanes };
        let others = Vec::from_iter(topology.sequencers().filter(|it| !pair.contains(it)));
        cut_off(&mut world, &pair, &others);
        send(&mut world, &[(leader, &[1])], SECOND);
        demand_commits(&mut world, &[(lane(0)[0], &[0]), (lane(2)[0], &[2])], OUTAGE_US);
        world.settle();
    }
}

#[test]
fn two_members_that_send_and_cannot_hear_stop_no_other_lane() {
    demand_service_beside_a_pair(|world, pair, others| {
        cut_one_way(world, others, pair);
        let third = Vec::from_iter(others.iter().copied().filter(|it| lane(1).contains(it)));
        cut(world, pair, &third);
    });
}

#[test]
fn two_members_that_reach_only_the_epoch_leader_and_then_die_stop_no_other_lane() {
    demand_service_beside_a_pair(|world, pair, others| {
        let epoch_leader = world.epoch_leader().unwrap();
        cut(world, pair, &Vec::from_iter(others.iter().copied().filter(|&it| it != epoch_leader)));
        write(world, pair[0], &[0, 2], 0);
        world.run_for(8 * MS);
        kill(world, pair, FOR_GOOD_US);
    });
}

/// No epoch can cover lane 1's watermarks, and its replicas' reports reach a deputy only by a detour.
#[test]
fn a_lane_that_is_cut_from_both_its_deputies_stops_no_partition() {
    let mut world = with_small_logs(4);
    cut(&mut world, &lane(1), &[lane(2), lane(3)].concat());
    send(&mut world, &[(lane(1)[0], &[1])], SECOND);
    let writes = [(lane(0)[0], &[1][..]), (lane(0)[0], &[0, 1]), (lane(2)[0], &[2, 3])];
    demand_commits(&mut world, &writes, 2 * OUTAGE_US);
    world.settle();
}

/// The simulator fails a run in which the deputy's copy passes the deputy's share.
#[test]
fn a_lane_with_a_larger_budget_accepts_no_more_than_its_deputy_can_hold() {
    let mut scenario = Scenario { roomy_lane: Some(LaneId(0)), ..scenario(2) };
    scenario.settings.memory.log_bytes = LOG_BYTES;
    let mut world = start(scenario);
    kill(&mut world, &[NodeId::Replica(PartitionId(0), Zone(2))], FOR_GOOD_US);
    demand_commits(&mut world, &[(lane(0)[0], &[0])], 2 * OUTAGE_US);
    world.settle();
}

/// Several tokens fill a log further than one may.
fn pile_up(world: &mut World, via: NodeId, partitions: &[u16], count: usize) {
    for (number, &partition) in (0..count).zip(partitions.iter().cycle()) {
        let key = world.tag_on(PartitionId(partition), &format!("row{}", number % 37));
        let mutations = vec![Mutation::Put(key.into(), vec![0; VALUE_BYTES].into())];
        let op = Op::Update { checks: Vec::new(), mutations };
        let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
        world.submit_as(Tenant(number as u32 % 8 + 10), via, &txn, Wait::Saved, 100 * MS);
        world.run_for(2 * MS);
    }
}

/// Each lane feeds several partitions, which together may fill more of the share for slices than one.
const WIDE: Topology = Topology { lanes: 2, partitions: 16 };

fn fed_by(lane: u16) -> Vec<u16> {
    WIDE.fed_by(LaneId(lane)).map(|it| it.0).collect()
}

fn replicas_of(lane: u16) -> Vec<NodeId> {
    let replicas = |it| Zone::ALL.map(|zone| NodeId::Replica(it, zone));
    WIDE.fed_by(LaneId(lane)).flat_map(replicas).collect()
}

/// So many requests wait in the slices of each lane, whose replicas store no checkpoint for so long.
/// Lane 0's log is full. The simulator fails a run in which a deputy's copy, its own slices and those
/// of its stand-in pass the shares for the first two.
fn with_backlogs(counts: [usize; 2], checkpoints_hang_us: [Micros; 2]) -> World {
    let mut scenario = Scenario { topology: WIDE, ..scenario(2) };
    scenario.settings.memory.log_bytes = LOG_BYTES;
    let mut world = start(scenario);
    for (lane, span_us) in (0..).zip(checkpoints_hang_us) {
        replicas_of(lane).into_iter().for_each(|it| world.hang_checkpoints(it, span_us));
    }
    // A small backlog would be copied forward while lane 0's log fills, as often as the draw has it, and take lane 1's log.
    let early = counts[1].min(200);
    pile_up(&mut world, lane(1)[0], &fed_by(1), early);
    pile_up(&mut world, lane(0)[0], &fed_by(0), counts[0]);
    pile_up(&mut world, lane(0)[0], &fed_by(1), 600 - counts[0]);
    pile_up(&mut world, lane(1)[0], &fed_by(1), counts[1] - early);
    world
}

fn stand_in_lacks_room(world: &World) -> bool {
    let status = world.sequencer_status(world.lane_leader(LaneId(1)).unwrap()).unwrap();
    status.notes.iter().any(|it| it.contains("its backlog is too large"))
}

#[test]
fn a_stand_in_keeps_to_its_share_and_loses_none_of_a_dead_lanes_backlog() {
    let mut world = with_backlogs([600, 600], [10 * SECOND; 2]);
    kill(&mut world, &[lane(0).into(), replicas_of(0)].concat(), FOR_GOOD_US);
    world.run_for(SECOND);
    assert!(stand_in_lacks_room(&world));
    send(&mut world, &[(lane(1)[0], &[1])], OUTAGE_US / 2);
    world.settle();
}

#[test]
fn a_stand_in_that_had_no_room_for_a_backlog_has_the_logs_trimmed_once_that_is_stored() {
    let mut world = with_backlogs([600, 600], [4 * SECOND, 6 * SECOND]);
    kill(&mut world, &lane(0)[..2], FOR_GOOD_US);
    world.run_for(SECOND);
    assert!(stand_in_lacks_room(&world));
    world.run_for(5 * SECOND);
    demand_commits(&mut world, &[(lane(1)[0], &[0]), (lane(1)[0], &[1])], OUTAGE_US);
    world.settle();
}

/// With the lane's log, that backlog passes the share for the deputy's copy.
#[test]
fn a_stand_in_copies_forward_a_backlog_of_over_half_a_share() {
    let mut world = with_backlogs([300, 0], [10 * SECOND, 0]);
    kill(&mut world, &[lane(0).into(), replicas_of(0)].concat(), FOR_GOOD_US);
    world.run_for(SECOND);
    demand_commits(&mut world, &[(lane(1)[0], &[1])], OUTAGE_US);
    world.settle();
}

/// Lane 1's own slices take that room at first.
#[test]
fn a_stand_in_that_had_no_room_for_a_backlog_copies_it_forward_once_it_has() {
    let mut world = with_backlogs([335, 360], [10 * SECOND, 5 * SECOND]);
    kill(&mut world, &[lane(0).into(), replicas_of(0)].concat(), FOR_GOOD_US);
    world.run_for(SECOND);
    assert!(stand_in_lacks_room(&world));
    let head = world.head();
    send(&mut world, &[(lane(1)[0], &[1])], OUTAGE_US);
    assert!(world.sequencer_status(lane(1)[0]).unwrap().truncation_point > head);
    world.settle();
}

fn with_wide_lanes() -> World {
    let mut scenario = Scenario { topology: WIDE, ..scenario(2) };
    scenario.settings.memory.log_bytes = LOG_BYTES;
    start(scenario)
}

/// Only partition 1 stores its backlog, which frees a tenth of a share.
#[test]
fn a_stand_in_gets_its_slices_back_once_it_has_just_enough_room() {
    let mut world = with_wide_lanes();
    for node in WIDE.replicas() {
        let is_brief = matches!(node, NodeId::Replica(PartitionId(1), _));
        world.hang_checkpoints(node, if is_brief { 5 } else { 25 } * SECOND);
    }
    pile_up(&mut world, lane(0)[0], &fed_by(0), 600);
    pile_up(&mut world, lane(1)[0], &[1], 55);
    pile_up(&mut world, lane(1)[0], &fed_by(1)[1..], 290);
    kill(&mut world, &[lane(0).into(), replicas_of(0)].concat(), FOR_GOOD_US);
    world.run_for(SECOND);
    assert!(stand_in_lacks_room(&world));
    world.run_for(15 * SECOND);
    assert!(!stand_in_lacks_room(&world));
    world.settle();
}

/// The stand-in drops the backlog of partition 0, and its room never grows. But the partitions that
/// still run store theirs, and the rest would then fit.
#[test]
fn a_stand_in_that_had_no_room_for_a_backlog_copies_forward_what_remains_of_it() {
    let mut world = with_wide_lanes();
    let replicas = |it| Zone::ALL.map(|zone| NodeId::Replica(PartitionId(it), zone));
    let dead = [0, 1, 14].map(replicas).concat();
    for node in [replicas_of(0), replicas(1).into()].concat() {
        world.hang_checkpoints(node, 6 * SECOND);
    }
    pile_up(&mut world, lane(0)[0], &[0], 200);
    pile_up(&mut world, lane(0)[0], &fed_by(0)[1..], 300);
    pile_up(&mut world, lane(1)[0], &[1], 170);
    kill(&mut world, &dead, FOR_GOOD_US);
    world.run_for(2 * SECOND);
    world.demand("the lane's own copy-forward has taken its deputy's room", |world| {
        world.sequencer_status(lane(1)[0]).unwrap().ward_log_bytes > 2_500_000
    });
    kill(&mut world, &lane(0)[..2], FOR_GOOD_US);
    world.run_for(SECOND);
    assert!(stand_in_lacks_room(&world));
    let head = world.head();
    send(&mut world, &[(lane(1)[0], &[3])], 2 * OUTAGE_US);
    assert!(world.sequencer_status(lane(1)[0]).unwrap().truncation_point > head);
    world.settle();
}

/// The simulator fails a run in which a log passes its bound.
#[test]
fn a_backlog_whose_copy_does_not_fit_in_the_log_is_not_copied_forward() {
    let mut world = with_backlogs([600, 0], [10 * SECOND; 2]);
    kill(&mut world, &replicas_of(0), FOR_GOOD_US);
    send(&mut world, &[(lane(1)[0], &[1])], OUTAGE_US);
    world.settle();
}

/// Two copies of it do not fit in a log.
#[test]
#[should_panic = "got, first"]
fn known_issue_h3_a_lane_serves_beside_a_backlog_of_over_three_quarters_of_a_share() {
    let mut world = with_backlogs([600, 0], [10 * SECOND, 0]);
    kill(&mut world, &[lane(0).into(), replicas_of(0)].concat(), FOR_GOOD_US);
    world.run_for(SECOND);
    demand_commits(&mut world, &[(lane(1)[0], &[1])], OUTAGE_US);
}

/// Lane 3's backlog leaves no room for deposits, and lane 1 has none.
#[test]
fn one_dead_lanes_backlog_refuses_no_deposit_for_another() {
    let mut scenario = scenario(4);
    scenario.settings.memory.log_bytes = LOG_BYTES;
    let mut world = start(scenario);
    let replicas = Zone::ALL.map(|zone| NodeId::Replica(PartitionId(3), zone));
    replicas.into_iter().for_each(|it| world.hang_checkpoints(it, 10 * SECOND));
    pile_up(&mut world, lane(3)[0], &[3], 400);
    kill(&mut world, &[lane(1), lane(3)].concat(), FOR_GOOD_US);
    world.run_for(10 * SECOND);
    let sent = [1, 3].map(|partition| {
        let [payer, fees] = [0, partition].map(|it| world.tag_on(PartitionId(it), "wallet").into());
        let mutations = vec![Mutation::Add(payer, -1), Mutation::Deposit(fees, 1)];
        let op = Op::Update { checks: Vec::new(), mutations };
        let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
        world.submit(lane(0)[0], &txn, Wait::Outcome, SECOND)
    });
    world.run_for(2 * SECOND);
    let answers = sent.map(|it| world.answer(it));
    assert!(
        matches!(answers, [Some(Answer::Decided(..)), Some(Answer::Refused(_))]),
        "{answers:?}"
    );
    world.settle();
}

/// Lane 3's last entries have reached the disks of lane 4, and not yet those of lane 5.
#[test]
#[should_panic = "PartitionUnavailable"]
fn known_issue_h10_the_other_lanes_serve_again_if_all_stop_at_once_and_two_in_a_row_stay_down() {
    let mut world = start(scenario(6));
    lane(5).into_iter().for_each(|it| world.hang_disk(it, 300 * MS));
    send(&mut world, &[(lane(3)[0], &[0])], 200 * MS);
    kill(&mut world, &[lane(3), lane(4)].concat(), FOR_GOOD_US);
    [0, 1, 2, 5].map(lane).concat().into_iter().for_each(|it| world.kill(it, 50 * MS));
    world.run_for(3 * SECOND);
    demand_commits(&mut world, &[(lane(0)[0], &[0])], 100 * MS);
}
