//! A sequencer's disk stops finishing writes, and its process runs on.

use lockstep_model::{
    LaneId, NodeId, Topology,
    txn::{Draft, Mutation, Op},
};
use lockstep_sequencer::Wait;
use lockstep_sim::{MS, SECOND, Scenario, World};

const LANE: LaneId = LaneId(0);

/// Hangs the disk of a lane's leader, or of a follower, for a minute.
fn with_hung_disk(lanes: u16, steps_from_leader: u32) -> (World, NodeId) {
    let mut world = World::new(Scenario::calm(1, Topology { lanes, partitions: 2 }));
    world.demand_serving();
    world.run_for(SECOND);
    let leader = world.lane_leader(LANE).unwrap();
    let hung = NodeId::Sequencer(LANE, leader.zone().plus(steps_from_leader));
    world.hang_disk(hung, 60 * SECOND);
    world.run_for(3 * SECOND);
    (world, hung)
}

#[test]
fn a_sequencer_whose_disk_hangs_says_so_and_serves_again_once_it_moves() {
    for (lanes, steps_from_leader) in [(1, 0), (1, 1), (2, 1)] {
        let (mut world, hung) = with_hung_disk(lanes, steps_from_leader);
        let status = world.sequencer_status(hung).unwrap();
        assert!(!status.serving && !status.lane_voter && !status.epoch_voter);
        assert!(status.notes[0].starts_with("its disk has stalled"), "{:?}", status.notes);
        let leader = world.lane_leader(LANE).unwrap();
        assert!(world.sequencer_status(leader).unwrap().serving);

        world.hang_disk(hung, 0);
        world.demand_serving();
        world.settle();
    }
}

#[test]
fn nothing_piles_up_behind_a_hung_disk() {
    let (mut world, hung) = with_hung_disk(1, 1);
    let before = world.sequencer_status(hung).unwrap();
    world.run_for(10 * SECOND);
    let after = world.sequencer_status(hung).unwrap();
    assert!(after.epoch > before.epoch);
    assert_eq!(after.log_bytes, before.log_bytes);
    world.settle();
}

/// A disk counts as stalled only after a second, in which a fast network brings more than fits.
#[test]
fn what_arrives_before_a_disk_counts_as_stalled_is_bounded_too() {
    const LOG_BYTES: usize = 8 << 20;
    let held = most_held_behind_a_hung_disk(LOG_BYTES);
    assert!((LOG_BYTES / 2..LOG_BYTES * 3 / 4).contains(&held), "it held {held} bytes");
}

#[test]
fn a_follower_takes_no_more_than_a_small_share_ahead_of_its_disk() {
    const LOG_BYTES: usize = 2 << 20;
    let held = most_held_behind_a_hung_disk(LOG_BYTES);
    assert!((LOG_BYTES..LOG_BYTES * 3 / 2).contains(&held), "it held {held} bytes");
}

fn most_held_behind_a_hung_disk(log_bytes: usize) -> usize {
    let mut scenario = Scenario::calm(1, Topology { lanes: 1, partitions: 1 });
    scenario.settings.memory.log_bytes = log_bytes;
    let mut world = World::new(scenario);
    world.demand_serving();
    let leader = world.lane_leader(LANE).unwrap();
    let hung = NodeId::Sequencer(LANE, leader.zone().plus(1));
    world.hang_disk(hung, 60 * SECOND);

    let mutations = vec![Mutation::Put("crate".into(), vec![0; 200 << 10].into())];
    let op = Op::Update { checks: Vec::new(), mutations };
    let mut held = 0;
    for _ in 0..100 {
        let txn = world.seal(Draft { id: None, accesses: Vec::new(), op: op.clone() });
        world.submit(leader, &txn, Wait::Outcome, SECOND);
        world.run_for(10 * MS);
        held = held.max(world.sequencer_status(hung).unwrap().log_bytes as usize);
    }
    world.settle();
    held
}
