//! One read that borrows much from many partitions, over links on which its loans must queue.

use lockstep_model::{
    Event, LaneId, NodeId, PartitionId, Settings, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Wait};
use lockstep_sim::{Kind, SECOND, Scenario, World};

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
/// Without `rehearsals`, the read runs several times as its allowance grows, each with its own loans.
fn replies_for_a_wide_read(mut scenario: Scenario, rehearsals: usize) -> f64 {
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
        world.tally().counters.get(Event::RowSetsResent)
    };
    let before = (0..rehearsals).fold(0, |_, _| read());
    let replies = read() - before;
    replies as f64 / (TOPOLOGY.replicas().count() - 3) as f64
}

fn scenario() -> Scenario {
    Scenario { settings: Settings::default(), ..Scenario::calm(1, TOPOLOGY) }
}

#[test]
fn a_loan_that_is_only_queued_behind_others_is_not_sent_again() {
    let replies = replies_for_a_wide_read(scenario(), 0);
    assert!(replies < 0.5, "each loan was sent again {replies} times");
}

#[test]
fn a_loan_that_found_no_room_is_sent_again_once() {
    let mut scenario = scenario();
    scenario.settings.memory.inbox_bytes = 1000;
    // One transaction alone may pass the inbox's share.
    scenario.kinds[Kind::Bulk] = 1;
    let replies = replies_for_a_wide_read(scenario, 2);
    assert!((0.5..=1.0).contains(&replies), "each loan was sent again {replies} times");
}
