//! Moves whose pages or configurations are out of all proportion to the shares of memory, or to the rows.

use lockstep_model::{
    LaneId, NodeId, PartitionId, Slot, Topology, Zone,
    txn::{Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Wait};
use lockstep_sim::{MS, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 1, partitions: 5 };
const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const SOURCE: PartitionId = PartitionId(0);
const TARGET: PartitionId = PartitionId(1);

fn running(edit: impl FnOnce(&mut Scenario)) -> World {
    let mut scenario = Scenario { request_gap_us: 50 * MS, ..Scenario::calm(1, TOPOLOGY) };
    edit(&mut scenario);
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

/// Returns the slot of the row.
fn put_on_source(world: &mut World, bytes: usize) -> Slot {
    let key = world.tag_on(SOURCE, "crate");
    let mutations = vec![Mutation::Put(key.clone().into(), vec![7; bytes].into())];
    let op = Op::Update { checks: Vec::new(), mutations };
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    let id = world.submit(VIA, &txn, Wait::Outcome, 5 * SECOND);
    world.demand("it commits", |world| matches!(world.answer(id), Some(Answer::Decided(_, Ok(_)))));
    Slot::of_key(key.as_bytes())
}

#[test]
fn a_page_may_be_larger_than_its_targets_inbox() {
    let mut world = running(|it| it.settings.memory.inbox_bytes = 4 << 10);
    let slot = put_on_source(&mut world, 200_000);
    world.lengthen_links(10 * MS, 5 * SECOND);
    world.move_slots(VIA, [slot].into_iter().collect(), TARGET);
    world.demand("the page has room", |world| {
        world.replica_status(NodeId::Replica(TARGET, Zone(0))).unwrap().inbox_bytes > 200_000
    });
    world.demand_end_of_moves();
    assert_eq!(world.config().placement.partition_of_slot(slot), TARGET);
    world.settle();
}

#[test]
fn configurations_may_be_larger_than_the_share_for_slices() {
    let mut world = running(|it| it.settings.memory.log_bytes = 32 << 10);
    let (placement, mut random) = (world.config().placement.clone(), fastrand::Rng::with_seed(1));
    let mut largest = 0;
    world.configure(VIA, |current| {
        let mut next = current.next();
        for source in TOPOLOGY.all_partitions() {
            let own = Slot::all().filter(|&it| placement.partition_of_slot(it) == source);
            let target = PartitionId((source.0 + 1) % TOPOLOGY.partitions);
            next.begin_move(own.filter(|_| random.bool()).collect(), target, 512);
        }
        next
    });
    world.demand("the moves have ended", |world| {
        largest = largest.max(world.sequencer_status(VIA).unwrap().slice_bytes);
        world.config().moves.begun > 0 && world.config().moves.active.is_empty()
    });
    assert!(largest > 150_000, "{largest}");
    world.settle();
}
