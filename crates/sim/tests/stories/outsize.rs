//! Pages, configurations, loans and bursts that are out of all proportion to the shares of memory, or to the rows.

use lockstep_model::{
    LaneId, NodeId, PartitionId, Slot, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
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

fn commit(world: &mut World, mutations: Vec<Mutation>) {
    let op = Op::Update { checks: Vec::new(), mutations };
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    let id = world.submit(VIA, &txn, Wait::Outcome, 5 * SECOND);
    world.demand("it commits", |world| matches!(world.answer(id), Some(Answer::Decided(_, Ok(_)))));
}

#[test]
fn a_page_may_be_larger_than_its_targets_inbox() {
    let mut world = running(|it| it.settings.memory.inbox_bytes = 4 << 10);
    let key = world.tag_on(SOURCE, "crate");
    let slot = Slot::of_key(key.as_bytes());
    commit(&mut world, vec![Mutation::Put(key.into(), vec![7; 200_000].into())]);
    world.lengthen_links(10 * MS, 5 * SECOND);
    world.move_slots(VIA, [slot].into_iter().collect(), TARGET);
    world.demand("the page has room", |world| {
        let held = |zone| world.replica_status(NodeId::Replica(TARGET, zone)).unwrap().inbox_bytes;
        Zone::ALL.into_iter().any(|zone| held(zone) > 200_000)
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

#[test]
fn the_smallest_pages_move_bulk_rows_however_long_that_takes() {
    let mut world = running(|it| {
        it.settings.limit_divisor = 512;
        (it.topology.partitions, it.distance_us) = (2, 4 * MS);
        it.settings.epoch_interval = std::time::Duration::from_millis(20);
    });
    for batch in 0..20 {
        let put = |row| Mutation::Put(format!("{{t1}}!bulk/{batch}/{row}").into(), "x".into());
        commit(&mut world, (0..800).map(put).collect());
    }
    let slot = Slot::of_key(b"{t1}");
    let target = PartitionId(1 - world.config().placement.partition_of_slot(slot).0);
    world.move_slots(VIA, [slot].into_iter().collect(), target);
    world.run_for(SECOND);
    let began = world.now();
    world.settle();
    assert!(world.now() - began > 30 * SECOND, "it took {} us", world.now() - began);
    assert_eq!(world.config().placement.partition_of_slot(slot), target);
}

/// The pause stands for a page that takes its target longer than the move's timeout.
#[test]
fn bulk_rows_are_moved_again_if_a_write_of_more_has_made_their_move_lapse() {
    let mut world = running(|it| {
        it.settings.limit_divisor = 4096;
        (it.topology.partitions, it.distance_us) = (2, 4 * MS);
        it.settings.epoch_interval = std::time::Duration::from_millis(20);
    });
    let write = |world: &mut World, batch, rows| {
        let put = |row| Mutation::Put(format!("{{t1}}!bulk/{batch}/{row}").into(), "x".into());
        commit(world, (0..rows).map(put).collect());
    };
    (0..30).for_each(|batch| write(&mut world, batch, 800));
    let slot = Slot::of_key(b"{t1}");
    let target = PartitionId(1 - world.config().placement.partition_of_slot(slot).0);
    let begin = |world: &mut World| world.move_slots(VIA, [slot].into_iter().collect(), target);
    world.heal();
    begin(&mut world);
    world.run_for(25 * SECOND);
    assert_ne!(world.config().placement.partition_of_slot(slot), target, "it has ended already");
    write(&mut world, 30, 800);
    Zone::ALL.into_iter().for_each(|zone| world.pause(NodeId::Replica(target, zone), 2 * SECOND));
    world.demand_end_of_moves();
    assert_ne!(world.config().placement.partition_of_slot(slot), target, "it has not lapsed");
    begin(&mut world);
    world.run_for(SECOND);
    world.demand_end_of_moves();
    assert_eq!(world.config().placement.partition_of_slot(slot), target);
}

/// Each lane's log stays within its share, and one lane feeds the partition that they all write to.
#[test]
fn a_burst_through_every_lane_may_be_larger_than_the_share_for_slices() {
    let topology = Topology { lanes: 8, partitions: 1 };
    let mut world =
        running(|it| (it.topology, it.settings.memory.log_bytes) = (topology, 32 << 10));
    for via in topology.sequencers() {
        let mutations = vec![Mutation::Put(via.to_string().into(), vec![7; 7000].into())];
        let op = Op::Update { checks: Vec::new(), mutations };
        let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
        world.submit(via, &txn, Wait::Outcome, 5 * SECOND);
    }
    Zone::ALL.into_iter().for_each(|zone| world.pause(NodeId::Replica(SOURCE, zone), 100 * MS));
    world.run_for(80 * MS);
    let held = world.sequencer_status(VIA).unwrap().slice_bytes;
    assert!(held > 150_000, "{held}");
    world.settle();
}

/// The host can free none of them until it has finished the epoch, so none may wait for room.
#[test]
fn the_cache_gives_way_to_loans_of_one_epoch_that_are_larger_than_the_sent_logs_share() {
    const SHARES: [usize; 2] = [8 << 10, 400 << 10];
    let mut world = running(|it| {
        [it.settings.memory.sent_log_bytes, it.settings.memory.cache_bytes] = SHARES;
        it.request_gap_us = 3600 * SECOND;
    });
    let cached = [0, 1, 2, 3, 4].map(|it| world.tag_on(SOURCE, &format!("cached{it}-")));
    let large = [0, 1, 2, 3].map(|it| world.tag_on(SOURCE, &format!("large{it}-")));
    for key in cached.iter().chain(&large) {
        commit(&mut world, vec![Mutation::Put(key.clone().into(), vec![7; 40_000].into())]);
    }
    world.run_for(SECOND);
    let hosts = (0..8).map(|it| world.tag_on(TARGET, &format!("host{it}-")));
    let accesses = large.into_iter().chain(hosts).map(Access::read).collect();
    let txn = world.seal(Draft { id: None, accesses, op: Op::Read });
    let id = world.submit(VIA, &txn, Wait::Outcome, 5 * SECOND);
    world.demand("the rows have been lent", |world| {
        world.replica_status(NodeId::Replica(SOURCE, Zone(0))).unwrap().sent_log_bytes > 160_000
    });
    Zone::ALL.into_iter().for_each(|zone| world.pause(NodeId::Replica(TARGET, zone), 100 * MS));
    world.run_for(90 * MS);
    let status = world.replica_status(NodeId::Replica(SOURCE, Zone(0))).unwrap();
    let held = [status.sent_log_bytes as usize, status.cache_bytes as usize];
    assert!(held[0] > 160_000 && held.iter().sum::<usize>() <= SHARES.iter().sum(), "{held:?}");
    world.demand("it commits", |world| matches!(world.answer(id), Some(Answer::Decided(_, Ok(_)))));
    world.settle();
}
