//! Two waits for an operator that remain on purpose, each beside its twin: a run that looks the same
//! to the members that could end the wait, and in which ending it would lose an acknowledged write.

use lockstep_model::{
    LaneId, NodeId, Output, PartitionId, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Wait};
use lockstep_sim::{MS, SECOND, Scenario, World};

const ONE_LANE: Topology = Topology { lanes: 1, partitions: 2 };
const THREE_LANES: Topology = Topology { lanes: 3, partitions: 3 };
/// With three lanes, the members of the epoch log in each.
const OF_LANE_0: [NodeId; 2] = [sequencer(0, 1), sequencer(0, 2)];
const OF_LANE_1: NodeId = sequencer(1, 2);
const OF_LANE_2: [NodeId; 2] = [sequencer(2, 0), sequencer(2, 1)];

const fn sequencer(lane: u16, zone: u8) -> NodeId {
    NodeId::Sequencer(LaneId(lane), Zone(zone))
}

fn running(topology: Topology) -> World {
    let mut world = World::new(Scenario::calm(1, topology));
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn ask(world: &mut World, via: NodeId, accesses: Vec<Access>, op: Op) -> Output {
    let txn = world.seal(Draft { id: None, accesses, op });
    let submission_id = world.submit(via, &txn, Wait::Outcome, 2 * SECOND);
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    match world.answer(submission_id).unwrap() {
        Answer::Decided(_, Ok(output)) => output.clone(),
        other => panic!("{other:?}"),
    }
}

fn give_sword_to_bob(world: &mut World, via: NodeId) {
    let mutations = vec![Mutation::Put(world.tag_on(PartitionId(1), "sword").into(), "bob".into())];
    ask(world, via, Vec::new(), Op::Update { checks: Vec::new(), mutations });
}

fn demand_bob(mut world: World, via: NodeId) {
    world.demand_serving();
    let sword = Access::read(world.tag_on(PartitionId(1), "sword"));
    let Output::Rows(rows) = ask(&mut world, via, vec![sword], Op::Read) else { panic!() };
    assert_eq!(rows[0].1.to_string(), "bob");
    world.settle();
}

fn reboot(world: &mut World, node: NodeId) {
    world.kill(node, MS);
    world.reboot(node);
}

#[track_caller]
fn assert_waits(world: &mut World, rebooted: NodeId, expected: bool) {
    world.run_for(5 * SECOND);
    let status = world.sequencer_status(rebooted).unwrap();
    assert_eq!(!status.epoch_voter, expected, "whether it waits: {:?}", status.notes);
}

#[test]
#[should_panic = "lost the data that would show it"]
fn known_issue_h11_a_member_that_reboots_beside_a_voter_and_an_empty_disk_votes_again() {
    let mut world = running(ONE_LANE);
    let [_, rebooted, emptied] = [0, 1, 2].map(|zone| sequencer(0, zone));
    reboot(&mut world, rebooted);
    world.replace(emptied);
    assert_waits(&mut world, rebooted, false);
}

#[test]
fn a_voter_and_an_empty_disk_do_not_vouch_for_an_old_disk() {
    let mut world = running(ONE_LANE);
    let [ignorant, restored, emptied] = [0, 1, 2].map(|zone| sequencer(0, zone));
    world.isolate(ignorant, 2 * SECOND);
    let old_disk = world.back_up(restored);
    world.run_for(SECOND);
    give_sword_to_bob(&mut world, restored);

    world.restore(restored, old_disk, MS);
    world.reboot(restored);
    world.replace(emptied);
    assert_waits(&mut world, restored, true);
    world.bring_back(emptied);
    demand_bob(world, restored);
}

#[test]
#[should_panic = "cannot tell whether its disk is old"]
fn known_issue_h11_two_members_of_one_lane_that_reboot_beside_a_dead_one_vote_again() {
    let mut world = running(THREE_LANES);
    world.kill(OF_LANE_1, 3600 * SECOND);
    OF_LANE_0.into_iter().for_each(|node| reboot(&mut world, node));
    assert_waits(&mut world, OF_LANE_0[0], false);
}

#[test]
fn two_old_disks_of_one_lane_do_not_vouch_for_each_other() {
    let mut world = running(THREE_LANES);
    OF_LANE_2.into_iter().for_each(|node| world.isolate(node, 2 * SECOND));
    let old_disks = OF_LANE_0.map(|node| world.back_up(node));
    world.run_for(SECOND);
    give_sword_to_bob(&mut world, OF_LANE_1);

    world.pause(OF_LANE_1, 6 * SECOND);
    for (node, old_disk) in OF_LANE_0.into_iter().zip(old_disks) {
        world.mount(node, old_disk);
        world.reboot(node);
    }
    assert_waits(&mut world, OF_LANE_0[0], true);
    demand_bob(world, OF_LANE_1);
}
