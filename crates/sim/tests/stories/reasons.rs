//! Every node is up, but there is a backlog. Callers may be refused, but must not be told that a partition is down.

use lockstep_model::{
    Blob, LaneId, NodeId, PartitionId, Topology, Zone,
    txn::{Check, Condition, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{MS, Micros, SECOND, Scenario, World};

const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));

fn update(world: &mut World, checked: &[Blob], mutation: Mutation) -> SubmissionId {
    let check = |key: &Blob| Check { key: key.clone(), condition: Condition::Exists };
    let op = Op::Update { checks: checked.iter().map(check).collect(), mutations: vec![mutation] };
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    world.submit(VIA, &txn, Wait::Outcome, 10 * SECOND)
}

/// The refusals of requests that each check some of the large rows, and write one.
fn refusals_in_a_backlog(task_bytes: usize) -> Vec<Refusal> {
    let mut scenario = Scenario::calm(1, Topology { lanes: 2, partitions: 3 });
    (scenario.request_gap_us, scenario.distance_us) = (100 * SECOND, 2 * MS);
    scenario.settings.memory.task_bytes = task_bytes;
    let mut world = World::new(scenario);
    world.demand_serving();
    let key = |at: u16| world.tag_on(PartitionId(at % 3), &format!("large{at}")).into();
    let keys: Vec<Blob> = (0..24).map(key).collect();
    for key in &keys {
        let put = update(&mut world, &[], Mutation::Put(key.clone(), vec![b'x'; 250_000].into()));
        world.demand("it is answered", |world| world.answer(put).is_some());
    }
    let send = |turn: usize| {
        let checked = keys.iter().cycle().skip(7 * turn).take([2, 4, 20][turn % 3]);
        let checked = Vec::from_iter(checked.cloned());
        let put = Mutation::Put(checked[turn % 2].clone(), vec![b'y'; 250_000].into());
        world.run_for(10 * MS);
        update(&mut world, &checked, put)
    };
    let sent = Vec::from_iter((0..300).map(send));
    refusals(&mut world, &sent)
}

fn refusals(world: &mut World, sent: &[SubmissionId]) -> Vec<Refusal> {
    world.demand("all are answered", |world| sent.iter().all(|&id| world.answer(id).is_some()));
    let refusal = |&id: &SubmissionId| match world.answer(id) {
        Some(&Answer::Refused(refusal)) => Some(refusal),
        _ => None,
    };
    sent.iter().filter_map(refusal).collect()
}

#[track_caller]
fn none_blames_an_outage(refusals: Vec<Refusal>) {
    assert!(!refusals.is_empty(), "there was no backlog");
    let blames = |refusal: &&Refusal| matches!(refusal, Refusal::PartitionUnavailable(_));
    assert_eq!(refusals.iter().filter(blames).count(), 0, "of {}", refusals.len());
}

#[test]
fn keys_that_are_only_backlogged_are_not_called_unavailable() {
    none_blames_an_outage(refusals_in_a_backlog(128 << 20));
}

#[test]
fn a_partition_that_works_off_a_full_task_queue_is_not_called_unavailable() {
    none_blames_an_outage(refusals_in_a_backlog(8 << 10));
}

fn one_partition(change: fn(&mut Scenario)) -> World {
    let mut scenario = Scenario::calm(1, Topology { lanes: 1, partitions: 1 });
    scenario.request_gap_us = 100 * SECOND;
    change(&mut scenario);
    let mut world = World::new(scenario);
    world.demand_serving();
    world
}

/// Sends small requests, whose callers soon give up.
fn count(world: &mut World, times: usize, gap_us: Micros) -> Vec<SubmissionId> {
    let send = |_| {
        let mutations = vec![Mutation::Add("count".into(), 1)];
        let op = Op::Update { checks: Vec::new(), mutations };
        let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
        world.run_for(gap_us);
        world.submit(VIA, &txn, Wait::Outcome, 50 * MS)
    };
    (0..times).map(send).collect()
}

/// On saturated cores, all three replicas can go without a turn for longer than it takes to suspect them.
#[test]
fn a_moments_silence_is_not_called_an_outage() {
    let world = &mut one_partition(|_| {});
    for zone in Zone::ALL {
        world.pause(NodeId::Replica(PartitionId(0), zone), 250 * MS);
    }
    let sent = count(world, 40, 10 * MS);
    none_blames_an_outage(refusals(world, &sent));
}

#[test]
fn a_partition_that_takes_long_over_one_epoch_is_not_called_unavailable() {
    let world = &mut one_partition(|it| it.costs.transaction_ns = 500_000);
    count(world, 5, 10 * MS);
    count(world, 3000, 0);
    let sent = count(world, 200, 10 * MS);
    none_blames_an_outage(refusals(world, &sent));
}

#[test]
fn a_few_requests_wait_for_a_partition_that_must_first_store_a_large_write() {
    let world = &mut one_partition(|it| it.settings.memory.checkpoint_bytes = 64 << 10);
    world.run_for(2 * SECOND);
    for zone in Zone::ALL {
        world.hang_checkpoints(NodeId::Replica(PartitionId(0), zone), 2 * SECOND);
    }
    update(world, &[], Mutation::Put("large".into(), vec![b'x'; 250_000].into()));
    let send = |_| {
        world.run_for(100 * MS);
        update(world, &[], Mutation::Add("count".into(), 1))
    };
    let sent = Vec::from_iter((0..20).map(send));
    assert_eq!(refusals(world, &sent), []);
}
