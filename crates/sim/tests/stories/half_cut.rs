//! One leader loses some of its links, and keeps its majority. Every other node is healthy, so the
//! logs must go on being trimmed.

use lockstep_model::{LaneId, NodeId, PartitionId, Topology, Zone};
use lockstep_sim::{SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 3, partitions: 3 };

fn running() -> World {
    let mut world = World::new(Scenario::calm(1, TOPOLOGY));
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn lane(lane: u16) -> [NodeId; 3] {
    Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(lane), zone))
}

fn demand_trimming_without(mut world: World, node: NodeId, others: &[NodeId]) {
    for &other in others {
        world.cut(node, other, 60 * SECOND);
        world.cut(other, node, 60 * SECOND);
    }
    world.run_for(10 * SECOND);
    let witness = lane(2)[2];
    let before = world.sequencer_status(witness).unwrap();
    world.run_for(30 * SECOND);
    let after = world.sequencer_status(witness).unwrap();
    assert!(
        after.truncation_point >= before.epoch,
        "in 30 s the log has grown from epoch {} to {}, and still starts at {}",
        before.epoch,
        after.epoch,
        after.truncation_point
    );
}

#[test]
fn the_logs_are_trimmed_while_the_epoch_leader_cannot_reach_one_lane() {
    let world = running();
    let leader = world.epoch_leader().unwrap();
    let other = [lane(1), lane(0)].into_iter().find(|it| !it.contains(&leader)).unwrap();
    demand_trimming_without(world, leader, &other);
}

#[test]
fn the_logs_are_trimmed_while_a_lanes_leader_cannot_reach_the_other_lanes() {
    let world = running();
    let leader = world.lane_leader(LaneId(0)).unwrap();
    demand_trimming_without(world, leader, &[lane(1), lane(2)].concat());
}

#[test]
fn the_logs_are_trimmed_while_a_follower_cannot_reach_the_other_lanes() {
    let world = running();
    let leaders = [world.lane_leader(LaneId(0)), world.epoch_leader()];
    let follower = lane(0).into_iter().find(|&node| !leaders.contains(&Some(node))).unwrap();
    demand_trimming_without(world, follower, &[lane(1), lane(2)].concat());
}

#[test]
fn the_logs_stay_short_while_a_lanes_leader_cannot_reach_two_replicas_of_a_partition() {
    let mut world = running();
    let leader = world.lane_leader(LaneId(0)).unwrap();
    for steps in [1, 2] {
        let replica = NodeId::Replica(PartitionId(0), leader.zone().plus(steps));
        world.cut(leader, replica, 60 * SECOND);
        world.cut(replica, leader, 60 * SECOND);
    }
    let [early, late] = [5, 40].map(|seconds| {
        world.run_for(seconds * SECOND);
        world.sequencer_status(leader).unwrap().log_bytes
    });
    assert!(late < 3 * early, "the log has grown from {early} bytes to {late}");
}

#[test]
fn the_logs_are_trimmed_while_a_lanes_leader_cannot_reach_one_other_lane() {
    for other in [1, 2] {
        let world = running();
        let leader = world.lane_leader(LaneId(0)).unwrap();
        demand_trimming_without(world, leader, &lane(other));
    }
}

#[test]
fn the_logs_are_trimmed_while_a_lanes_leader_cannot_reach_any_replica() {
    let world = running();
    let leader = world.lane_leader(LaneId(0)).unwrap();
    demand_trimming_without(world, leader, &Vec::from_iter(TOPOLOGY.replicas()));
}
