//! An administrator must be able to revoke a token while its flood keeps every partition behind, or has filled the log.

use lockstep_model::{
    Blob, LaneId, NodeId, PartitionId, Settings, Tenant, Topology, Zone,
    txn::{Check, Condition, Draft, Mutation, Op, Txn},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{MS, SECOND, Scenario, World};

const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));

fn put_large(world: &mut World, checked: &[Blob], key: &Blob) -> SubmissionId {
    let check = |key: &Blob| Check { key: key.clone(), condition: Condition::Exists };
    let mutations = vec![Mutation::Put(key.clone(), vec![b'x'; 250_000].into())];
    let op = Op::Update { checks: checked.iter().map(check).collect(), mutations };
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    world.submit_as(Tenant(2), VIA, &txn, Wait::Outcome, 10 * SECOND)
}

/// A change to the tokens begins with this read. Large rows that queue for their loans fill the task queues.
#[test]
fn the_tokens_can_be_read_while_every_partition_works_off_a_backlog() {
    let mut scenario = Scenario::calm(1, Topology { lanes: 2, partitions: 2 });
    (scenario.request_gap_us, scenario.distance_us) = (100 * SECOND, 12 * MS);
    scenario.settings.memory.task_bytes = 32 << 10;
    let mut world = World::new(scenario);
    world.demand_serving();
    let key = |at: u16| world.tag_on(PartitionId(at % 2), &format!("large{at}")).into();
    let keys: Vec<Blob> = (0..24).map(key).collect();
    for key in &keys {
        let put = put_large(&mut world, &[], key);
        world.demand("it is answered", |world| world.answer(put).is_some());
    }
    let (mut flood, mut reads) = (Vec::new(), Vec::new());
    for turn in 0..300 {
        let checked = keys.iter().cycle().skip(7 * turn).take([2, 4, 20][turn % 3]);
        let checked = Vec::from_iter(checked.cloned());
        flood.push(put_large(&mut world, &checked, &checked[turn % 2]));
        if turn % 10 == 0 {
            let read = Txn::read_tokens(0);
            reads.push(world.submit_as(Tenant::ROOT, VIA, &read, Wait::Outcome, 10 * SECOND));
        }
        world.run_for(10 * MS);
    }
    world.demand("all are answered", |world| reads.iter().all(|&it| world.answer(it).is_some()));
    let behind = Answer::Refused(Refusal::Overloaded);
    assert!(flood.iter().any(|&it| world.answer(it) == Some(&behind)), "there was no backlog");
    for answer in reads.iter().map(|&it| world.answer(it)) {
        assert!(matches!(answer, Some(Answer::Decided(_, Ok(_)))), "{answer:?}");
    }
}

const LOG_BYTES: usize = 2 << 20;

fn log_bytes(world: &World) -> usize {
    world.sequencer_status(VIA).unwrap().log_bytes as usize
}

/// Writes a two-hundredth of the log's share.
fn pile_up(world: &mut World, partition: u16, number: usize) {
    let key = world.tag_on(PartitionId(partition), "row");
    let mutations = vec![Mutation::Put(key.into(), vec![0; LOG_BYTES / 200 - 150].into())];
    let op = Op::Update { checks: Vec::new(), mutations };
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    world.submit_as(Tenant(number as u32 % 8 + 10), VIA, &txn, Wait::Saved, 100 * MS);
    world.run_for(2 * MS);
}

/// Two partitions of the only lane die with a backlog of so many hundredths of the log's share.
fn beside_a_backlog(percent: usize) -> World {
    let mut scenario = Scenario::calm(1, Topology { lanes: 1, partitions: 3 });
    (scenario.settings, scenario.request_gap_us) = (Settings::default(), 3600 * SECOND);
    scenario.settings.memory.log_bytes = LOG_BYTES;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    // The background load may have deployed a module. Until a sequencer has read past that, its reads are remedies.
    for zone in Zone::ALL {
        let read = world.refresh_tokens(NodeId::Sequencer(LaneId(0), zone));
        world.demand("it is answered", |world| world.answer(read).is_some());
    }
    let replicas = [1, 2].map(|it| Zone::ALL.map(|zone| NodeId::Replica(PartitionId(it), zone)));
    replicas.concat().into_iter().for_each(|it| world.hang_checkpoints(it, 10 * SECOND));
    (0..2 * percent).for_each(|number| pile_up(&mut world, 1 + number as u16 % 2, number));
    // The gateways refuse more than about three quarters, which may or may not fill the log once it is copied.
    while percent == 100 && log_bytes(&world) < LOG_BYTES / 100 * 78 {
        assert!(world.now() < 5 * SECOND, "the log does not fill");
        let number = (world.now() / (2 * MS)) as usize;
        pile_up(&mut world, 0, number);
    }
    replicas.concat().into_iter().for_each(|it| world.kill(it, 3600 * SECOND));
    world.run_for(5 * SECOND);
    world
}

fn administer(world: &mut World, txn: &Txn) -> Result<(), Answer> {
    let sent = world.submit_as(Tenant::ROOT, VIA, txn, Wait::Outcome, 10 * SECOND);
    world.demand("it is answered", |world| world.answer(sent).is_some());
    match world.answer(sent).unwrap() {
        Answer::Decided(_, Ok(_)) => Ok(()),
        other => Err(other.clone()),
    }
}

fn change(world: &mut World, op: Op) -> Result<(), Answer> {
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    administer(world, &txn)
}

/// Two copies of the backlog fit easily, barely, or not at all.
#[test]
fn a_token_can_be_revoked_beside_a_backlog_of_any_size() {
    for percent in (72..=77).chain([100]) {
        let mut world = beside_a_backlog(percent);
        for txn in [Txn::read_tokens(0), Txn::write_tokens(1, vec![7; 1000].into())] {
            assert_eq!(administer(&mut world, &txn), Ok(()), "beside {percent}%");
        }
        assert_eq!(change(&mut world, Op::ListModules), Ok(()), "beside {percent}%");
        world.settle();
    }
}

#[test]
fn routine_reads_of_the_tokens_take_none_of_the_room_for_a_revocation() {
    let mut world = beside_a_backlog(100);
    let sent = world.refresh_tokens(VIA);
    world.run_for(SECOND);
    assert!(!matches!(world.answer(sent), Some(Answer::Decided(..))));
    assert_eq!(administer(&mut world, &Txn::read_tokens(0)), Ok(()));
}

#[test]
fn a_revocation_beside_a_full_log_is_found_although_its_sequencer_told_nobody() {
    let mut world = beside_a_backlog(100);
    assert_eq!(administer(&mut world, &Txn::write_tokens(1, "a table".into())), Ok(()));
    world.kill(VIA, 3600 * SECOND);
    world.run_for(5 * SECOND);
    let is_read = [(); 2].map(|_| {
        let sent = world.refresh_tokens(NodeId::Sequencer(LaneId(0), Zone(1)));
        world.run_for(3 * SECOND);
        matches!(world.answer(sent), Some(Answer::Decided(_, Ok(_))))
    });
    assert_eq!(is_read, [true, false]);
}

/// After a change to the catalog, each sequencer's next routine read is a remedy.
#[test]
fn the_reads_that_follow_a_change_leave_room_for_a_revocation() {
    let mut world = beside_a_backlog(100);
    assert_eq!(administer(&mut world, &Txn::write_tokens(1, "a table".into())), Ok(()));
    for zone in Zone::ALL {
        world.refresh_tokens(NodeId::Sequencer(LaneId(0), zone));
    }
    world.run_for(3 * SECOND);
    for txn in [Txn::read_tokens(0), Txn::write_tokens(2, vec![7; 1000].into())] {
        assert_eq!(administer(&mut world, &txn), Ok(()));
    }
}

#[test]
#[should_panic = "Unknown"]
fn known_issue_h3_a_module_can_be_deployed_beside_a_backlog_that_fills_the_log() {
    let deploy = Op::Deploy { name: "shop".into(), version: 1, code: "shop".into() };
    change(&mut beside_a_backlog(100), deploy).unwrap();
}

/// Nothing is trimmed, so any room has an end.
#[test]
#[should_panic = "Unknown"]
fn known_issue_h3_a_token_can_be_revoked_after_any_number_of_listings_beside_a_full_log() {
    let mut world = beside_a_backlog(100);
    for _ in 0..20_000 {
        if change(&mut world, Op::ListModules).is_err() {
            break;
        }
    }
    administer(&mut world, &Txn::write_tokens(1, vec![7; 1000].into())).unwrap();
}
