//! Every replica keeps every idempotency record, so no replica may lift the quota for its siblings.
//! The simulator fails a run in which any replica holds more than the smallest share.

use std::time::Duration;

use lockstep_model::{
    LaneId, NodeId, PartitionId, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, Wait};
use lockstep_sim::{MS, Micros, SECOND, Scenario, Slowness, World};

const ONE: Topology = Topology { lanes: 1, partitions: 1 };
const OVER_QUOTA: Answer = Answer::Refused(Refusal::RecordQuota(PartitionId(0)));

fn replica(zone: u8) -> NodeId {
    NodeId::Replica(PartitionId(0), Zone(zone))
}

/// Has one row of 60 KB, and room for 17 records of it.
fn running(change: impl FnOnce(&mut Scenario)) -> World {
    let mut scenario = Scenario { request_gap_us: 3600 * SECOND, ..Scenario::calm(1, ONE) };
    scenario.settings.memory.record_bytes = 1 << 20;
    scenario.settings.request_ttl = Duration::from_secs(10);
    change(&mut scenario);
    let mut world = World::new(scenario);
    world.use_dated_ids();
    world.demand_serving();
    let mutations = vec![Mutation::Put("row".into(), vec![7; 60_000].into())];
    let op = Op::Update { checks: Vec::new(), mutations };
    let answer = ask(&mut world, Draft { id: None, accesses: Vec::new(), op });
    assert!(matches!(answer, Answer::Decided(_, Ok(_))), "{answer:?}");
    world.run_for(SECOND);
    world
}

fn ask(world: &mut World, draft: Draft) -> Answer {
    let (via, txn) = (NodeId::Sequencer(LaneId(0), Zone(0)), world.seal(draft));
    let submission_id = world.submit(via, &txn, Wait::Outcome, 10 * SECOND);
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    world.answer(submission_id).unwrap().clone()
}

fn recorded_read(world: &mut World, id: &str) -> Answer {
    world.run_for(20 * MS);
    ask(world, Draft { id: Some(id.into()), accesses: vec![Access::read("row")], op: Op::Read })
}

/// Reads the row under new ids, and gives the first answer that is not a commit.
fn flood(world: &mut World) -> Option<Answer> {
    let mut answers = (0..50).map(|number| recorded_read(world, &format!("read-{number}")));
    let refusal = answers.find(|answer| !matches!(answer, Answer::Decided(_, Ok(_))));
    for status in (0..3).filter_map(|zone| world.replica_status(replica(zone))) {
        assert!(status.record_bytes <= (1 << 20) + (96 << 10), "{}", status.record_bytes);
    }
    refusal
}

/// The replica still admits its slices, but they wait for the row, so it makes no records.
fn restart_on_a_slow_disk(world: &mut World, node: NodeId, span_us: Micros) {
    world.crash(node, 10 * MS);
    world.run_for(SECOND);
    world.demand_serving();
    world.slow_down(node, Slowness::Disk(span_us), span_us);
}

#[test]
fn a_replica_with_a_larger_budget_does_not_lift_the_quota() {
    let mut world = running(|scenario| scenario.roomy_zone = Some(Zone(2)));
    assert_eq!(flood(&mut world), Some(OVER_QUOTA));
    world.run_for(35 * SECOND);
    world.settle();
}

#[test]
fn a_replica_with_a_slow_disk_does_not_lift_the_quota() {
    let mut world = running(|_| {});
    restart_on_a_slow_disk(&mut world, replica(2), 10 * SECOND);
    assert_eq!(flood(&mut world), Some(OVER_QUOTA));
    world.run_for(35 * SECOND);
    world.settle();
}

#[test]
fn the_quota_leaves_room_for_smaller_siblings_that_are_down_even_after_a_restart() {
    let mut world = running(|scenario| scenario.roomy_zone = Some(Zone(2)));
    world.crash(replica(0), 20 * SECOND);
    world.crash(replica(1), 20 * SECOND);
    world.crash(replica(2), 10 * MS);
    world.run_for(2 * SECOND);
    assert_eq!(flood(&mut world), Some(OVER_QUOTA));
    world.run_for(35 * SECOND);
    world.settle();
}

/// It hangs in repeats, and so keeps their records for longer than its siblings do.
#[test]
fn a_replica_that_hangs_at_its_quota_does_not_keep_it_shut() {
    let mut world = running(|_| {});
    let is_committed = |answer| matches!(answer, Answer::Decided(_, Ok(_)));
    let read_13 = |world: &mut World| {
        (0..13).all(|number| is_committed(recorded_read(world, &format!("read-{number}"))))
    };
    assert!(read_13(&mut world));
    world.run_for(SECOND);
    world.crash(replica(2), 10 * MS);
    world.run_for(SECOND);
    world.demand_serving();
    let mutations = vec![Mutation::Put("warm".into(), vec![7; 60_000].into())];
    let op = Op::Update { checks: Vec::new(), mutations };
    assert!(is_committed(ask(&mut world, Draft { id: None, accesses: Vec::new(), op })));
    world.run_for(SECOND);
    world.slow_down(replica(2), Slowness::Disk(100 * SECOND), 100 * SECOND);
    assert!(read_13(&mut world));
    world.run_for(35 * SECOND);
    for id in ["one", "two", "three", "four", "five"] {
        let read =
            Draft { id: Some(id.into()), accesses: vec![Access::read("warm")], op: Op::Read };
        assert!(is_committed(ask(&mut world, read)));
    }
    world.run_for(SECOND);
    let answer = recorded_read(&mut world, "later");
    assert!(matches!(answer, Answer::Decided(_, Ok(_))), "{answer:?}");
}

/// The sibling that was ahead can no longer report.
#[test]
fn replicas_that_hang_behind_a_dead_sibling_keep_the_quota() {
    let mut world = running(|_| {});
    let mutations = vec![Mutation::Put("cold".into(), "1".into())];
    let op = Op::Update { checks: Vec::new(), mutations };
    ask(&mut world, Draft { id: None, accesses: Vec::new(), op });
    let cold =
        Draft { id: Some("cold".into()), accesses: vec![Access::read("cold")], op: Op::Read };
    ask(&mut world, cold.clone());
    recorded_read(&mut world, "first");
    world.run_for(SECOND);
    world.crash(replica(1), 10 * MS);
    world.crash(replica(2), 10 * MS);
    world.run_for(SECOND);
    world.demand_serving();
    recorded_read(&mut world, "warms the row");
    world.run_for(SECOND);
    for zone in [1, 2] {
        world.slow_down(replica(zone), Slowness::Disk(9000 * SECOND), 100 * SECOND);
    }
    assert!(matches!(ask(&mut world, cold), Answer::Decided(_, Ok(_))));
    world.run_for(35 * SECOND);
    world.crash(replica(0), 100 * SECOND);
    world.run_for(5 * SECOND);
    assert_eq!(flood(&mut world), Some(OVER_QUOTA));
}

/// Their stuck reads could leave more than the share, but the third replica has answered those.
#[test]
fn two_replicas_that_hang_do_not_shut_the_third() {
    let mut world = running(|_| {});
    let mutations = vec![Mutation::Put("cold".into(), "1".into())];
    let op = Op::Update { checks: Vec::new(), mutations };
    ask(&mut world, Draft { id: None, accesses: Vec::new(), op });
    world.run_for(SECOND);
    [1, 2].into_iter().for_each(|zone| world.crash(replica(zone), 10 * MS));
    world.run_for(SECOND);
    world.demand_serving();
    for zone in [1, 2] {
        world.slow_down(replica(zone), Slowness::Disk(100 * SECOND), 100 * SECOND);
    }
    let refused = (0..400).filter(|number| {
        world.run_for(20 * MS);
        let id = Some(format!("read-{number}").into());
        let answer =
            ask(&mut world, Draft { id, accesses: vec![Access::read("cold")], op: Op::Read });
        !matches!(answer, Answer::Decided(_, Ok(_)))
    });
    assert_eq!(refused.count(), 0);
}
