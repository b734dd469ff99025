//! Two waits for an operator that remain on purpose, each beside its twin: a run that looks the same
//! to the members that could end the wait, and in which ending it would lose an acknowledged write. Then the waits
//! that a member avoids by handing its note over, with their twins.

use lockstep_model::{
    Event, LaneId, NodeId, Output, PartitionId, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Wait};
use lockstep_sim::{MS, SECOND, Scenario, World};

const FOR_GOOD: u64 = 3600 * SECOND;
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
    world.kill(OF_LANE_1, FOR_GOOD);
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

/// Tells a sequencer to stop. Its machine's memory is gone afterwards, as a container's is.
fn evict(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| world.drain(node, 2 * SECOND, FOR_GOOD));
    world.run_for(2 * SECOND + MS);
    nodes.iter().for_each(|&node| world.reboot(node));
}

#[test]
fn members_that_are_told_to_stop_beside_a_dead_one_vote_again_without_their_memory() {
    for dead in 0..3 {
        let mut world = running(ONE_LANE);
        let [dead, first, second] = [0, 1, 2].map(|step| sequencer(0, (dead + step) % 3));
        world.kill(dead, FOR_GOOD);
        for node in [first, second, first] {
            evict(&mut world, &[node]);
            world.revive(node);
            assert_waits(&mut world, node, false);
            give_sword_to_bob(&mut world, node);
        }
        world.revive(dead);
        demand_bob(world, first);
    }
}

#[test]
fn a_keeper_that_restarts_still_has_the_note() {
    let mut world = running(ONE_LANE);
    let [keeper, evicted, dead] = [0, 1, 2].map(|zone| sequencer(0, zone));
    world.kill(dead, FOR_GOOD);
    evict(&mut world, &[evicted]);
    world.kill(keeper, MS);
    world.revive(evicted);
    assert_waits(&mut world, evicted, false);
    give_sword_to_bob(&mut world, evicted);
}

#[test]
fn with_three_lanes_one_member_may_reboot_beside_a_dead_one_and_two_may_be_told_to_stop() {
    let mut world = running(THREE_LANES);
    world.kill(OF_LANE_2[0], FOR_GOOD);
    reboot(&mut world, OF_LANE_2[1]);
    assert_waits(&mut world, OF_LANE_2[1], false);
    evict(&mut world, &OF_LANE_0);
    OF_LANE_0.into_iter().for_each(|node| world.revive(node));
    OF_LANE_0.into_iter().for_each(|node| assert_waits(&mut world, node, false));
    give_sword_to_bob(&mut world, OF_LANE_2[1]);
}

#[test]
fn a_note_that_was_handed_over_does_not_vouch_for_a_copy_from_before_or_after_the_stop() {
    for is_copied_at_the_stop in [false, true] {
        let mut world = running(ONE_LANE);
        let [keeper, restored, paused] = [0, 1, 2].map(|zone| sequencer(0, zone));
        let mut copy = world.back_up(restored);
        if is_copied_at_the_stop {
            world.pause(paused, 3 * SECOND);
            evict(&mut world, &[restored]);
            copy = world.back_up(restored);
            world.revive(restored);
            assert_waits(&mut world, restored, false);
        }
        world.isolate(keeper, 2 * SECOND);
        world.run_for(SECOND);
        give_sword_to_bob(&mut world, restored);
        world.pause(paused, 10 * SECOND);
        if !is_copied_at_the_stop {
            world.run_for(SECOND / 2);
            evict(&mut world, &[restored]);
        }

        world.restore(restored, copy, MS);
        world.reboot(restored);
        world.revive(restored);
        assert_waits(&mut world, restored, true);
        assert_eq!(world.tally().counters.get(Event::NoteReturned), 1);
        demand_bob(world, restored);
    }
}
