//! Where replicas keep the code of modules, through roll-backs, restarts and state transfers.

use lockstep_model::{
    Event, LaneId, NodeId, Output, PartitionId, Topology, Zone,
    catalog::Revision,
    limits,
    txn::{Draft, Op},
};
use lockstep_sequencer::{Answer, Wait};
use lockstep_sim::{Backup, Kind, MS, SECOND, Scenario, Seen, World};

const TOPOLOGY: Topology = Topology { lanes: 1, partitions: 1 };
const BUILD_BYTES: usize = 300_000;
/// The first version is the background load's.
const BUILDS: u32 = 2 + limits::KEPT_DIGESTS as u32;

fn ask(world: &mut World, op: Op) -> Output {
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    let via = NodeId::Sequencer(LaneId(0), Zone(0));
    let submission_id = world.submit(via, &txn, Wait::Outcome, 10 * SECOND);
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    match world.answer(submission_id).unwrap() {
        Answer::Decided(_, Ok(output)) => output.clone(),
        other => panic!("{other:?}"),
    }
}

fn code(version: u32) -> Vec<u8> {
    vec![version as u8; BUILD_BYTES]
}

/// The background load calls the module all the time, and each result depends on its code.
fn running_with_many_builds() -> World {
    let mut scenario = Scenario::calm(1, TOPOLOGY);
    (scenario.kinds[Kind::Deploy], scenario.kinds[Kind::ListModules]) = (0, 0);
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    for version in 2..=BUILDS {
        ask(&mut world, Op::Deploy { name: "shop".into(), version, code: code(version).into() });
    }
    world.run_for(SECOND);
    world
}

fn assert_only_the_current_build_is_in_memory(world: &World) {
    for replica in TOPOLOGY.replicas() {
        assert_eq!(world.replica_status(replica).unwrap().code_bytes, BUILD_BYTES as u64);
    }
}

#[test]
fn checkpoints_do_not_store_code_again_and_only_the_current_build_stays_in_memory() {
    let mut world = running_with_many_builds();
    let before = world.tally();
    world.run_for(2 * SECOND);
    let after = world.tally();
    let checkpoints =
        after.counters.get(Event::Checkpointed) - before.counters.get(Event::Checkpointed);
    let bytes = after.seen[Seen::StoreByteMoved] - before.seen[Seen::StoreByteMoved];
    assert!(bytes < checkpoints * BUILD_BYTES as u64 / 4, "{bytes} in {checkpoints} checkpoints");
    assert_only_the_current_build_is_in_memory(&world);
}

#[test]
fn a_roll_back_finds_its_code_on_disk_after_a_restart_and_after_a_state_transfer() {
    let mut world = running_with_many_builds();
    let [restarted, emptied] = [1, 2].map(|zone| NodeId::Replica(PartitionId(0), Zone(zone)));
    world.crash(restarted, 10 * MS);
    world.restore(emptied, Backup::default(), 10 * MS);
    world.run_for(5 * SECOND);
    world.demand_serving();
    let count = |world: &World, node, it| world.replica_status(node).unwrap().counters.get(it);
    assert_eq!(count(&world, emptied, Event::TransferFinished), 1);

    for back in 1..limits::KEPT_DIGESTS as u32 {
        let (version, revision) = (BUILDS + back, Revision::RollBack { to: None });
        ask(&mut world, Op::Revise { name: "shop".into(), version, revision });
        let read = ask(&mut world, Op::ReadModule { name: "shop".into(), newer_than: 0 });
        assert!(matches!(read, Output::Module(Some(it)) if it.code == code(BUILDS - back)));
        world.run_for(SECOND);
        assert_only_the_current_build_is_in_memory(&world);
        for replica in TOPOLOGY.replicas() {
            assert_eq!(count(&world, replica, Event::BuildLoaded), u64::from(back));
        }
    }
    world.settle();
}

#[test]
fn old_versions_are_forgotten_alike_through_a_restart_and_a_state_transfer() {
    let mut world = running_with_many_builds();
    let via = NodeId::Sequencer(LaneId(0), Zone(0));
    let submit = |world: &mut World, op| {
        let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
        world.submit(via, &txn, Wait::Outcome, 10 * SECOND)
    };
    let last = BUILDS + limits::REPLACED_VERSIONS as u32 + 10;
    for version in BUILDS + 1..=last {
        let revision = [Revision::Disable, Revision::Enable][version as usize % 2]("unused".into());
        submit(&mut world, Op::Revise { name: "shop".into(), version, revision });
        world.run_for(MS);
    }
    world.run_for(SECOND);
    let [restarted, emptied] = [1, 2].map(|zone| NodeId::Replica(PartitionId(0), Zone(zone)));
    world.crash(restarted, 10 * MS);
    world.restore(emptied, Backup::default(), 10 * MS);
    world.run_for(5 * SECOND);
    world.demand_serving();

    let late = Op::Deploy { name: "shop".into(), version: BUILDS, code: code(BUILDS).into() };
    assert!(matches!(ask(&mut world, late), Output::Modules(it) if it[0].version == BUILDS));
    let late = Op::Deploy { name: "shop".into(), version: BUILDS + 1, code: code(BUILDS).into() };
    let late = submit(&mut world, late);
    world.demand("it is answered", |world| world.answer(late).is_some());
    assert_eq!(world.answer(late), Some(&Answer::Unknown));

    let revision = Revision::RollBack { to: None };
    ask(&mut world, Op::Revise { name: "shop".into(), version: last + 1, revision });
    let read = ask(&mut world, Op::ReadModule { name: "shop".into(), newer_than: 0 });
    assert!(matches!(read, Output::Module(Some(it)) if it.code == code(BUILDS - 1)));
    world.settle();
}
