//! A partition stops growing before its disks are full, and goes on with everything else.

use std::time::Duration;

use lockstep_model::{
    Blob, LaneId, NodeId, PartitionId, Topology, Zone,
    store::Margin,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, Wait};
use lockstep_sim::{MS, SECOND, Scenario, World};

const TWO: Topology = Topology { lanes: 1, partitions: 2 };
const FULL: Answer = Answer::Refused(Refusal::DiskFull(PartitionId(0)));
const ROW_BYTES: u64 = 10_000;
const ROWS: u64 = 20;

/// In these zones, partition 0 has room for about [`ROWS`] rows.
fn with_small_disks(zones: &[u8]) -> World {
    with_small_disks_in(Scenario::calm(1, TWO), zones)
}

fn with_small_disks_in(scenario: Scenario, zones: &[u8]) -> World {
    let mut world = World::new(Scenario { request_gap_us: 3600 * SECOND, ..scenario });
    world.demand_serving();
    for &zone in zones {
        world.resize_disk(replica(zone), Some(ROWS * ROW_BYTES));
    }
    world.run_for(11 * SECOND);
    world
}

fn replica(zone: u8) -> NodeId {
    NodeId::Replica(PartitionId(0), Zone(zone))
}

fn key(partition: u16, number: u64) -> Blob {
    let mut keys = (0..).map(|tag| Blob::from(format!("{{disk{tag}}}/{number}")));
    keys.find(|key| TWO.partition_of(key) == PartitionId(partition)).unwrap()
}

fn ask(world: &mut World, draft: Draft) -> Answer {
    world.run_for(200 * MS);
    let (via, txn) = (NodeId::Sequencer(LaneId(0), Zone(0)), world.seal(draft));
    let submission_id = world.submit(via, &txn, Wait::Outcome, 10 * SECOND);
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    world.answer(submission_id).unwrap().clone()
}

fn update(id: Option<Blob>, mutations: Vec<Mutation>) -> Draft {
    Draft { id, accesses: Vec::new(), op: Op::Update { checks: Vec::new(), mutations } }
}

fn put(partition: u16, number: u64) -> Draft {
    let key = key(partition, number);
    update(Some(key.clone()), vec![Mutation::Put(key, vec![7; ROW_BYTES as usize].into())])
}

fn commits(answer: &Answer) -> bool {
    matches!(answer, Answer::Decided(_, Ok(_)))
}

/// Adds twice what a small disk takes, and gives the first answer that is not a commit.
fn fill(world: &mut World) -> Option<(u64, Answer)> {
    let mut answers = (0..2 * ROWS).map(|number| (number, ask(world, put(0, number))));
    answers.find(|(_, answer)| !commits(answer))
}

#[test]
fn a_full_partition_refuses_only_growth_and_takes_it_again_after_deletions() {
    let mut world = with_small_disks(&[0, 1, 2]);
    let (written, refusal) = fill(&mut world).expect("growth is refused");
    assert_eq!(refusal, FULL);
    assert!((ROWS / 2..=ROWS + 1).contains(&written), "{written} rows");

    let deposit = vec![Mutation::Put(key(1, 0), "1".into()), Mutation::Deposit(key(0, 99), 1)];
    assert_eq!(ask(&mut world, update(Some(key(1, 99)), deposit)), FULL);
    let read = Draft { id: None, accesses: vec![Access::read(key(0, 0))], op: Op::Read };
    let repeat = put(0, 0);
    for draft in [read, repeat, put(1, 0)] {
        assert!(commits(&ask(&mut world, draft)));
    }

    let deletions = (0..written).map(|number| Mutation::Delete(key(0, number))).collect();
    assert!(commits(&ask(&mut world, update(None, deletions))));
    world.run_for(11 * SECOND);
    assert!(commits(&ask(&mut world, put(0, written))));
}

#[test]
fn deletions_leave_receipts_on_a_full_disk_only_while_its_margin_is_ample() {
    let mut world = with_small_disks(&[0, 1, 2]);
    assert!(fill(&mut world).is_some());
    (0..3).for_each(|zone| world.resize_disk(replica(zone), Some(0)));
    let deletion = |id, partition| update(id, vec![Mutation::Delete(key(partition, 99))]);
    assert!(commits(&ask(&mut world, deletion(Some(key(0, 100)), 0))));

    (0..3).for_each(|zone| world.set_margin(replica(zone), Margin::Thin));
    world.run_for(SECOND);
    for partition in [0, 1] {
        assert_eq!(ask(&mut world, deletion(Some(key(0, 101)), partition)), FULL);
    }
    for id in [None, Some(key(0, 100)), Some(key(1, 100))] {
        assert!(commits(&ask(&mut world, deletion(id, 0))));
    }
}

#[test]
fn replicas_that_restart_know_at_once_that_their_disks_are_full() {
    let mut world = with_small_disks(&[0, 1, 2]);
    assert!(fill(&mut world).is_some());
    (0..3).for_each(|zone| world.resize_disk(replica(zone), Some(0)));
    (0..3).for_each(|zone| world.crash(replica(zone), MS));
    world.demand_serving();
    assert_eq!(ask(&mut world, put(0, 99)), FULL);
}

#[test]
fn one_full_disk_refuses_nothing_while_two_others_have_room() {
    let mut world = with_small_disks(&[1]);
    assert_eq!(fill(&mut world), None);
    world.crash(replica(2), 60 * SECOND);
    world.run_for(2 * SECOND);
    assert_eq!(ask(&mut world, put(0, 99)), FULL);

    assert!(fill(&mut with_small_disks(&[1, 2])).is_some_and(|(_, answer)| answer == FULL));
}

#[test]
fn a_replica_whose_disk_alone_is_full_runs_no_more_than_it_can_store_and_then_catches_up() {
    let mut world = with_small_disks(&[1]);
    world.resize_disk(replica(1), Some(0));
    world.limit_overdraft(replica(1), 2 * ROW_BYTES);
    world.crash(replica(1), MS);
    world.demand_serving();
    let cached = |world: &World| world.replica_status(replica(1)).unwrap().cache_bytes;

    world.hang_checkpoints(replica(1), 4 * SECOND);
    (0..15).for_each(|number| assert!(commits(&ask(&mut world, put(0, number)))));
    // One checkpoint is being stored, and one more waits. Each ends with the row that passes the limit.
    assert!(cached(&world) < 7 * ROW_BYTES, "it has written {} bytes", cached(&world));
    world.run_for(2 * SECOND);
    assert!(cached(&world) > 15 * ROW_BYTES, "it has not caught up");
    world.settle();
}

#[test]
fn rows_that_do_not_grow_may_be_rewritten_many_times_between_two_regular_checkpoints() {
    let mut world = with_small_disks(&[0, 1, 2]);
    let rewrite = |number| {
        let txn = world.seal(Draft { id: None, ..put(0, number % (ROWS / 2)) });
        world.run_for(10 * MS);
        world.submit(NodeId::Sequencer(LaneId(0), Zone(0)), &txn, Wait::Outcome, 10 * SECOND)
    };
    for submission_id in Vec::from_iter((0..10 * ROWS).map(rewrite)) {
        world.demand("it is answered", |world| world.answer(submission_id).is_some());
        let answer = world.answer(submission_id).unwrap();
        assert!(commits(answer), "{answer:?}");
    }
}

fn await_compactions(world: &mut World, awaits: bool) {
    (0..3).for_each(|zone| world.await_compaction(replica(zone), awaits));
}

/// Every replica has just found that it has no room, so the next regular checkpoint is far off.
fn with_lagging_compactions() -> World {
    let mut scenario = Scenario::calm(1, TWO);
    scenario.settings.checkpoint_interval = Duration::from_secs(20);
    with_lagging_compactions_in(scenario)
}

fn with_lagging_compactions_in(scenario: Scenario) -> World {
    let mut world = with_small_disks_in(scenario, &[0, 1, 2]);
    await_compactions(&mut world, true);
    (0..3).for_each(|zone| world.crash(replica(zone), MS));
    world.demand_serving();
    world.run_for(11 * SECOND);
    world
}

/// Submits writes, and gives a function that gives their answers so far.
fn write(world: &mut World, count: u64, timeout_us: u64) -> impl Fn(&World) -> Vec<Answer> + use<> {
    let submit = |number| {
        let txn = world.seal(update(None, vec![Mutation::Put(key(0, number), "1".into())]));
        world.submit(NodeId::Sequencer(LaneId(0), Zone(0)), &txn, Wait::Outcome, timeout_us)
    };
    let submitted = Vec::from_iter((0..count).map(submit));
    move |world| submitted.iter().filter_map(|&it| world.answer(it).cloned()).collect()
}

#[test]
fn writers_wait_for_a_compaction_while_readers_and_other_partitions_go_on() {
    writers_wait_and_then_commit(with_lagging_compactions());
}

#[test]
fn writers_wait_for_a_compaction_through_regular_checkpoints_too() {
    writers_wait_and_then_commit(with_lagging_compactions_in(Scenario::calm(1, TWO)));
}

fn writers_wait_and_then_commit(mut world: World) {
    let answers = write(&mut world, 10, 8 * SECOND);
    let read = Draft { id: None, accesses: vec![Access::read(key(0, 0))], op: Op::Read };
    for draft in [read, update(None, vec![Mutation::Delete(key(0, 99))]), put(1, 0)] {
        assert!(commits(&ask(&mut world, draft)));
    }
    world.run_for(3 * SECOND);
    assert_eq!(answers(&world), []);

    await_compactions(&mut world, false);
    world.run_for(SECOND);
    assert_eq!(answers(&world).iter().filter(|it| commits(it)).count(), 10);
    world.settle();
}

#[test]
fn only_a_few_writers_wait_for_a_compaction_and_none_beyond_its_timeout() {
    let mut world = with_lagging_compactions();
    let answers = write(&mut world, 100, 2 * SECOND);
    world.run_for(SECOND);
    assert_eq!(answers(&world).len(), 100 - 32);
    world.run_for(2 * SECOND);
    assert_eq!(answers(&world), vec![Answer::Refused(Refusal::Overloaded); 100]);
    assert_eq!(ask(&mut world, put(0, 0)), Answer::Refused(Refusal::Overloaded));
}

#[test]
fn a_compaction_that_frees_nothing_leaves_the_disks_full_until_they_are_grown() {
    let mut world = with_lagging_compactions();
    let answers = write(&mut world, 10, 8 * SECOND);
    world.run_for(SECOND);
    (0..3).for_each(|zone| world.resize_disk(replica(zone), Some(0)));
    await_compactions(&mut world, false);
    world.run_for(SECOND);
    assert_eq!(answers(&world), vec![FULL; 10]);

    (0..3).for_each(|zone| world.resize_disk(replica(zone), None));
    world.run_for(500 * MS);
    assert!(commits(&ask(&mut world, put(0, 0))));
}

/// A commit that waits for a compaction is played by a checkpoint that hangs.
#[test]
fn a_replica_that_waits_for_room_answers_reads_while_its_siblings_are_down() {
    read_from_a_replica_that_waits_for_room(1);
}

/// On about half of the seeds, the job that hangs is a measurement.
#[test]
fn it_answers_them_while_a_measurement_hangs_too() {
    (1..=30).for_each(read_from_a_replica_that_waits_for_room);
}

fn read_from_a_replica_that_waits_for_room(seed: u64) {
    let mut world = with_small_disks_in(Scenario::calm(seed, TWO), &[1]);
    world.resize_disk(replica(1), Some(0));
    world.limit_overdraft(replica(1), 2 * ROW_BYTES);
    world.crash(replica(1), MS);
    world.demand_serving();
    world.hang_checkpoints(replica(1), 30 * SECOND);
    (0..15).for_each(|number| assert!(commits(&ask(&mut world, put(0, number)))));

    [0, 2].into_iter().for_each(|zone| world.crash(replica(zone), 60 * SECOND));
    let read = Draft { id: None, accesses: vec![Access::read(key(0, 0))], op: Op::Read };
    assert!(commits(&ask(&mut world, read)), "the read waits for the compaction");
}
