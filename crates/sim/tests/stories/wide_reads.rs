//! One read that borrows much from many partitions, over links on which its loans must queue.

use lockstep_model::{
    Event, LaneId, NodeId, PartitionId, Settings, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Wait};
use lockstep_sim::{Kind, MS, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 2, partitions: 32 };
const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));

fn commit(world: &mut World, draft: Draft) {
    let txn = world.seal(draft);
    let sent = world.submit(VIA, &txn, Wait::Outcome, 25 * SECOND);
    world.demand("it is answered", |world| world.answer(sent).is_some());
    assert!(
        matches!(world.answer(sent), Some(Answer::Decided(_, Ok(_)))),
        "{:?}",
        world.answer(sent)
    );
}

/// Gives the replies that carried a loan or a fragment of one, for each replica of a lender.
/// Without `rehearsals`, the read runs several times as its allowance grows, each with its own loans, and all count together.
/// With them its gateway may still send a second copy, so this also gives the number of runs.
fn replies_for_a_wide_read(mut scenario: Scenario, rehearsals: usize) -> (f64, f64) {
    (scenario.costs.link_bytes_per_us, scenario.request_gap_us) = (10, 3600 * SECOND);
    let mut world = World::new(scenario);
    world.demand_serving();
    let keys =
        Vec::from_iter(TOPOLOGY.all_partitions().map(|it: PartitionId| world.tag_on(it, "w")));
    for key in &keys {
        let mutations = vec![Mutation::Put(key.clone().into(), vec![0; 110_000].into())];
        let op = Op::Update { checks: Vec::new(), mutations };
        commit(&mut world, Draft { id: None, accesses: Vec::new(), op });
    }
    let accesses: Vec<_> = keys.into_iter().map(Access::read).collect();
    let mut read = || {
        commit(&mut world, Draft { id: None, accesses: accesses.clone(), op: Op::Read });
        world.run_for(2 * SECOND);
        [Event::RowSetsResent, Event::Lent].map(|it| world.tally().counters.get(it))
    };
    let (before, after) = ((0..rehearsals).fold([0; 2], |_, _| read()), read());
    let [replies, loans] = [0, 1].map(|it| after[it] - before[it]);
    let lenders = TOPOLOGY.replicas().count() as u64 - 3;
    (replies as f64 / lenders as f64, (loans / lenders) as f64)
}

fn scenario() -> Scenario {
    Scenario { settings: Settings::default(), ..Scenario::calm(1, TOPOLOGY) }
}

#[test]
fn a_loan_that_is_only_queued_behind_others_is_not_sent_again() {
    let (replies, _) = replies_for_a_wide_read(scenario(), 0);
    assert!(replies < 0.5, "each loan was sent again {replies} times");
}

#[test]
fn a_loan_that_found_no_room_is_sent_again_once() {
    let mut scenario = scenario();
    scenario.settings.memory.inbox_bytes = 1000;
    // One transaction alone may pass the inbox's share.
    scenario.kinds[Kind::Bulk] = 1;
    let (replies, runs) = replies_for_a_wide_read(scenario, 2);
    assert!(runs <= 2.0, "the read ran {runs} times");
    // A second copy's loans may all find room.
    assert!((0.5..=runs).contains(&replies), "{replies} replies for each lender in {runs} runs");
}

#[test]
fn the_cache_gives_way_to_loans_that_are_larger_than_the_inbox() {
    const CACHE_BYTES: u64 = 4 << 20;
    let mut scenario = scenario();
    let memory = &mut scenario.settings.memory;
    (memory.inbox_bytes, memory.cache_bytes) = (1000, CACHE_BYTES as usize);
    scenario.kinds[Kind::Bulk] = 1;
    (scenario.costs.link_bytes_per_us, scenario.request_gap_us) = (10, 3600 * SECOND);
    let checkpoint_us = scenario.settings.checkpoint_interval.as_micros() as u64;
    let mut world = World::new(scenario);
    world.demand_serving();

    // Partition 0 has most of the keys, and so hosts the read. Other rows nearly fill its cache.
    let host = PartitionId(0);
    let lent = Vec::from_iter(TOPOLOGY.all_partitions().map(|it| world.tag_on(it, "w")));
    let cached = Vec::from_iter((0..32).map(|it| world.tag_on(host, &format!("c{it}-"))));
    for key in lent.iter().chain(&cached) {
        let mutations = vec![Mutation::Put(key.clone().into(), vec![0; 110_000].into())];
        let op = Op::Update { checks: Vec::new(), mutations };
        commit(&mut world, Draft { id: None, accesses: Vec::new(), op });
    }
    world.run_for(2 * checkpoint_us);

    let accesses =
        lent.into_iter().chain([world.tag_on(host, "absent")]).map(Access::read).collect();
    let txn = world.seal(Draft { id: None, accesses, op: Op::Read });
    let read = world.submit(VIA, &txn, Wait::Outcome, 25 * SECOND);
    let mut held = Vec::new();
    while world.answer(read).is_none() {
        world.run_for(MS);
        let status = world.replica_status(NodeId::Replica(host, Zone(0))).unwrap();
        held.push((status.inbox_bytes, status.cache_bytes));
    }
    assert!(matches!(world.answer(read), Some(Answer::Decided(_, Ok(_)))));
    assert!(held[0].1 > CACHE_BYTES * 3 / 4, "the cache was not full");
    // The last look before the read ran, by when its loans have arrived.
    let (loans, cache) = held.into_iter().rfind(|it| it.0 > CACHE_BYTES * 3 / 4).unwrap();
    assert!(loans + cache <= CACHE_BYTES + 2000, "{loans} bytes of loans beside {cache} of rows");
}
