//! Nodes restart at awkward moments, and must come back.

use lockstep_model::{
    LaneId, NodeId, PartitionId, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait, recovery::Judgement};
use lockstep_sim::{Backup, MS, SECOND, Scenario, World};

const ONE: Topology = Topology { lanes: 1, partitions: 1 };
const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const REPLICA: NodeId = NodeId::Replica(PartitionId(0), Zone(0));

fn running(scenario: Scenario) -> World {
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn idle(topology: Topology) -> World {
    running(Scenario { request_gap_us: 3600 * SECOND, ..Scenario::calm(1, topology) })
}

fn send(world: &mut World, via: NodeId, accesses: Vec<Access>, op: Op) -> SubmissionId {
    let txn = world.seal(Draft { id: None, accesses, op });
    world.submit(via, &txn, Wait::Outcome, 10 * SECOND)
}

fn commit(world: &mut World, accesses: Vec<Access>, op: Op) {
    let id = send(world, VIA, accesses, op);
    world.demand("it is answered", |world| world.answer(id).is_some());
    assert!(matches!(world.answer(id), Some(Answer::Decided(_, Ok(_)))), "{:?}", world.answer(id));
}

fn increment(keys: &[&str]) -> Op {
    let mutations = keys.iter().map(|&key| Mutation::Add(key.into(), 1)).collect();
    Op::Update { checks: Vec::new(), mutations }
}

/// After one long run, short tasks have their turn. But here they all wait for a second long task,
/// and they are more than a replay admits at once.
#[test]
fn a_replay_goes_on_when_all_its_tasks_wait_behind_a_long_one() {
    let mut world = idle(ONE);
    commit(&mut world, Vec::new(), Op::Deploy { name: "m".into(), version: 1, code: "c".into() });
    ONE.replicas().for_each(|node| world.hang_checkpoints(node, 60 * SECOND));
    for key in ["{a}", "{b}"] {
        let (module, procedure) = ("m".into(), "spin".into());
        let args = vec![key.into(), "10000000".into()];
        let spin = Op::Call { module, procedure, args, discover: false };
        commit(&mut world, vec![Access::write(key)], spin);
    }
    for _ in 0..6000 {
        send(&mut world, VIA, Vec::new(), increment(&["{a}", "{b}"]));
        world.run_for(MS);
    }
    for node in ONE.replicas() {
        world.crash(node, MS);
        world.hang_checkpoints(node, 0);
        world.slow_disk(node, 2 * SECOND);
    }
    world.run_for(10 * SECOND);
    commit(&mut world, Vec::new(), increment(&["{c}"]));
    world.settle();
}

/// The machine's note counts a start that the disk has never stored.
#[test]
fn recover_counts_a_sequencer_that_was_killed_before_it_had_stored_its_last_start() {
    let mut world = running(Scenario::calm(1, ONE));
    let [sound, restarted, dead] = Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(0), zone));
    world.kill(dead, 3600 * SECOND);
    world.kill(sound, 3 * SECOND);
    world.run_for(SECOND);
    // Each kill leaves a random prefix of the unsynced writes.
    for hang_us in [SECOND, 0].repeat(4) {
        world.kill(restarted, MS);
        world.hang_disk(restarted, hang_us);
        world.run_for(100 * MS);
    }
    world.kill(restarted, MS);
    [sound, restarted].into_iter().for_each(|node| world.reboot(node));
    world.run_for(5 * SECOND);

    let judgement = world.recover(&[]);
    assert!(matches!(judgement, Judgement::Recoverable(_)), "{judgement:?}");
    world.demand("both serve", |world| {
        [sound, restarted].iter().all(|&node| world.sequencer_status(node).unwrap().serving)
    });
    world.settle();
}

/// The sequencer has entered a term that its disk never stores.
#[test]
fn recover_counts_a_sequencer_whose_disk_hung_through_an_election_and_a_start() {
    for seed in 0..8 {
        let mut world = running(Scenario::calm(seed, ONE));
        let mut members = Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(0), zone));
        members.sort_by_key(|&it| world.sequencer_status(it).unwrap().epoch_leader);
        let [sound, restarted, dead] = members;
        world.hang_disk(restarted, 10 * SECOND);
        world.kill(dead, 3600 * SECOND);
        world.run_for(800 * MS);
        world.kill(sound, 3 * SECOND);
        for hang_us in [SECOND, 0].repeat(4) {
            world.kill(restarted, MS);
            world.hang_disk(restarted, hang_us);
            world.run_for(100 * MS);
        }
        world.kill(restarted, MS);
        [sound, restarted].into_iter().for_each(|node| world.reboot(node));
        world.run_for(5 * SECOND);

        let judgement = world.recover(&[]);
        assert!(matches!(judgement, Judgement::Recoverable(_)), "seed {seed}: {judgement:?}");
    }
}

/// The replica's checkpoint holds a transaction that waits for a loan.
#[test]
fn a_result_that_is_replayed_after_its_lane_was_removed_goes_nowhere() {
    let topology = Topology { lanes: 3, partitions: 2 };
    let mut world = idle(topology);
    let [home, away] = [0, 1].map(|it| world.tag_on(PartitionId(it), "coins"));
    let lenders = Zone::ALL.map(|zone| NodeId::Replica(PartitionId(1), zone));
    lenders.into_iter().for_each(|node| world.pause(node, SECOND));
    let trade = increment(&[&home, &format!("{home}/fee"), &away]);
    send(&mut world, NodeId::Sequencer(LaneId(2), Zone(0)), Vec::new(), trade);
    world.run_for(900 * MS);
    let waiting = world.back_up(REPLICA);
    world.pause_lanes(1);
    world.restore(REPLICA, waiting, 3600 * SECOND);
    assert!(world.end_pause());
    world.settle();
}

#[test]
fn a_replica_that_loses_its_disk_after_a_change_of_lanes_fetches_the_state() {
    let mut world = running(Scenario::calm(1, ONE));
    world.pause_lanes(2);
    assert!(world.end_pause());
    world.settle();
    world.restore(REPLICA, Backup::default(), MS);
    world.isolate(REPLICA, SECOND);
    world.run_for(SECOND);
    assert!(!world.replica_status(REPLICA).unwrap().serving);
    world.settle();
}

/// Each group has kept a majority of its disks, but two of the three registrars have lost their files.
#[test]
fn the_runbook_ends_a_wait_for_a_replaced_sequencer_and_for_registrars() {
    let topology = ONE;
    let mut world = World::new(Scenario::calm(1, topology));
    world.demand_serving();
    let [first, second, lost] = Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(0), zone));
    let [early, late, _] = Zone::ALL.map(|zone| NodeId::Replica(PartitionId(0), zone));
    // It catches up from one sequencer, and a registrar must hear from two.
    [second, lost].into_iter().for_each(|node| world.cut(node, early, 20 * SECOND));
    world.restore(early, Backup::default(), MS);
    world.demand("it has caught up", |world| world.is_whole(early));

    [first, second].into_iter().for_each(|node| world.kill(node, SECOND));
    [lost, late].into_iter().for_each(|node| world.restore(node, Backup::default(), SECOND));
    topology.sequencers().for_each(|node| world.reboot(node));
    world.settle();
}
