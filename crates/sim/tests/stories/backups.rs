//! The change log and snapshots through the faults that they must outlast. The world's readers compare all that
//! they are given with the serial run, so each story only has to say that nothing may be missing.

use std::{sync::Mutex, thread};

use lockstep_model::{
    Config, Event, LaneId, NodeId, PartitionId, Topology, Zone,
    resize::{Pace, Step},
    txn::{Draft, Mutation, Op},
};
use lockstep_sequencer::Wait;
use lockstep_sim::{Backup, Kind, MS, SECOND, Scenario, Seen, World, sweep};

const PARTITIONS: u16 = 3;

fn replica(partition: u16, zone: u8) -> NodeId {
    NodeId::Replica(PartitionId(partition), Zone(zone))
}

fn recorded(edit: impl FnOnce(&mut Scenario)) -> Scenario {
    let mut scenario = Scenario::calm(1, Topology { lanes: 1, partitions: PARTITIONS });
    (scenario.has_backups, scenario.records_from_start) = (true, true);
    for kind in [Kind::Pay, Kind::Deposit, Kind::Sweep] {
        scenario.kinds[kind] = 1;
    }
    edit(&mut scenario);
    scenario
}

fn recording(edit: impl FnOnce(&mut Scenario)) -> World {
    let mut world = World::new(recorded(edit));
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn has_gap(world: &World, node: NodeId) -> bool {
    world.replica_status(node).unwrap().change_gap.is_some()
}

fn assert_whole(mut world: World) -> World {
    let head = world.head();
    world.settle();
    assert_eq!(world.unread_transactions(head), 0);
    assert!(world.tally().seen[Seen::EntryChecked] > 100);
    assert!(!(0..PARTITIONS).any(|it| (0..3).any(|zone| has_gap(&world, replica(it, zone)))));
    world
}

#[test]
fn power_cuts_of_all_replicas_lose_no_entry() {
    let mut world = recording(|_| {});
    for round in 0..8 {
        (0..PARTITIONS)
            .for_each(|it| (0..3).for_each(|zone| world.crash(replica(it, zone), 50 * MS)));
        world.run_for(SECOND + round * 37 * MS);
    }
    assert!(assert_whole(world).tally().counters.get(Event::RestoredMidEpoch) > 0);
}

#[test]
fn entries_behind_a_dead_partition_wait_on_disk_and_outlast_restarts_and_a_state_transfer() {
    let mut world = recording(|it| it.settings.limit_divisor = 16);
    // The others' tasks that it has been lent rows for stay open.
    (0..3).for_each(|zone| world.pause(replica(0, zone), 12 * SECOND));
    world.run_for(4 * SECOND);
    (0..3).for_each(|zone| world.crash(replica(1, zone), 50 * MS));
    world.run_for(2 * SECOND);
    world.restore(replica(2, 0), Backup::default(), MS);
    world.run_for(4 * SECOND);
    for node in [replica(1, 0), replica(2, 0)] {
        let status = world.replica_status(node).unwrap();
        assert!(status.pending_entry_bytes > 10_000, "{status:?}");
    }
    let tally = assert_whole(world).tally();
    assert!(tally.counters.get(Event::TransferFinished) > 0);
    assert!(tally.counters.get(Event::SnapshotGivenUp) > 0);
}

#[test]
fn the_whole_log_outlasts_the_loss_of_each_disk_in_turn() {
    let mut world = recording(|_| {});
    for zone in 0..3 {
        let node = replica(0, zone);
        world.run_for(2 * SECOND);
        world.restore(node, Backup::default(), MS);
        world.demand("the new disk has it all", |world| {
            world.is_whole(node) && !has_gap(world, node)
        });
    }
    assert!(assert_whole(world).tally().counters.get(Event::ChangeGapFilled) > 0);
}

#[test]
fn a_log_is_trimmed_by_size_or_by_age_and_a_new_disk_does_not_take_that_for_a_gap() {
    // The log grows by about 45,000 bytes a second, and a block can span a second.
    for (limit_bytes, retention_s, max_bytes) in [(40_000, 100, 40_000), (1 << 30, 1, 100_000)] {
        let node = replica(0, 0);
        let mut world = recording(|it| {
            it.settings.change_log_bytes = limit_bytes;
            it.settings.change_log_retention = std::time::Duration::from_secs(retention_s);
        });
        world.run_for(10 * SECOND);
        let bytes = world.replica_status(node).unwrap().change_log_bytes;
        assert!((1..=max_bytes).contains(&bytes), "{bytes}");
        world.restore(node, Backup::default(), MS);
        world.demand("it lacks nothing", |world| world.is_whole(node) && !has_gap(world, node));
        assert!(world.tally().counters.get(Event::ChangesTrimmed) > 0);
        world.settle();
    }
}

#[test]
fn a_backlog_too_large_for_the_log_becomes_a_gap_that_readers_are_told_of() {
    let mut world = recording(|it| it.settings.change_log_bytes = 20_000);
    (0..3).for_each(|zone| world.pause(replica(0, zone), 15 * SECOND));
    world.run_for(14 * SECOND);
    assert!(world.replica_status(replica(1, 0)).unwrap().pending_entry_bytes < 40_000);
    assert!(world.tally().counters.get(Event::EntriesDropped) > 0);
    assert!(world.tally().seen[Seen::ChangeGapReported] > 0);
    world.settle();
}

#[test]
fn the_last_serving_replica_of_a_partition_gives_snapshots() {
    let mut world = recording(|it| it.topology.partitions = 1);
    [1, 2].into_iter().for_each(|zone| world.crash(replica(0, zone), 20 * SECOND));
    world.run_for(2 * SECOND);
    let checked = |world: &World| world.tally().seen[Seen::SnapshotChecked];
    let before = checked(&world);
    world.run_for(10 * SECOND);
    assert!(checked(&world) > before + 1);
    world.settle();
}

#[test]
fn a_snapshot_is_of_its_epoch_though_later_trades_and_deposits_pass_the_tasks_that_it_waits_for() {
    let mut world = recording(|it| {
        it.settings.limit_divisor = 256;
        it.kinds[Kind::Deposit] = 4;
    });
    for round in 0..24 {
        (0..3).for_each(|zone| world.pause(replica(round % PARTITIONS, zone), 900 * MS));
        world.run_for(1200 * MS);
    }
    world.settle();
    let tally = world.tally();
    assert!(tally.counters.get(Event::SumsMerged) > 0);
    assert!(tally.counters.get(Event::SnapshotHadLateWrites) > 10);
}

#[test]
fn with_recording_off_nothing_is_recorded_and_snapshots_still_work() {
    let mut world = recording(|it| it.records_from_start = false);
    world.settle();
    let (status, tally) = (world.replica_status(replica(0, 0)).unwrap(), world.tally());
    assert_eq!((status.change_log_bytes, tally.counters.get(Event::EntriesStored)), (0, 0));
    assert!(tally.seen[Seen::SnapshotChecked] > 0);
}

#[test]
fn entries_that_are_dropped_while_a_slow_job_appends_them_leave_no_unreported_hole() {
    let mut world = recording(|it| {
        (it.settings.change_log_bytes, it.stalled_jobs_percent) = (6_000, 30);
        it.settings.checkpoint_interval = std::time::Duration::from_millis(20);
        it.settings.limit_divisor = 256;
    });
    world.run_for(20 * SECOND);
    assert!(world.tally().counters.get(Event::EntriesDropped) > 0);
    world.settle();
}

fn demand_backup(world: &mut World) {
    let head = world.head();
    world.demand("the backup has caught up", |world| world.backup_end() >= Some(head));
}

#[test]
fn a_backup_goes_on_without_a_gap_while_any_zone_is_down_or_has_lost_its_disks() {
    let mut world = recording(|it| it.backup_retention_s = Some(3600));
    for zone in 0..3 {
        (0..PARTITIONS)
            .for_each(|it| world.restore(replica(it, zone), Backup::default(), 3 * SECOND));
        world.run_for(SECOND);
        demand_backup(&mut world);
        assert!(world.replica_status(replica(0, zone)).is_none(), "it has waited for the zone");
        world.demand_serving();
        // For its checkpoints.
        world.run_for(SECOND);
    }
    let world = assert_whole(world);
    assert!(world.backup_gaps() == 0 && world.tally().seen[Seen::RestoreChecked] > 0);
}

#[test]
fn a_target_that_is_down_for_longer_than_the_change_log_lasts_gets_a_gap_and_new_bases() {
    let mut world = recording(|it| {
        it.backup_retention_s = Some(3600);
        it.settings.change_log_retention = std::time::Duration::from_secs(2);
    });
    demand_backup(&mut world);
    world.fail_backup_target(6 * SECOND);
    world.run_for(5 * SECOND);
    let end = world.backup_end();
    assert!(end.is_some_and(|end| end.0 + 500 < world.head().0), "trades go on");
    demand_backup(&mut world);
    world.settle();
    assert!(world.tally().seen[Seen::RestoredPastGap] > 0);
}

fn resize(world: &mut World, partitions: u16) {
    world.resize(
        partitions,
        Pace { slots_per_move: 4000, moves_per_partition: 4, ..Pace::default() },
    );
    world.demand("the resize has ended", |world| world.resize_result() == Some(&Step::Done));
}

#[test]
fn a_partition_that_retires_and_joins_again_leaves_a_gap_only_if_it_could_not_upload_all() {
    let mut world = recording(|it| it.backup_retention_s = Some(3600));
    for partitions in [PARTITIONS - 1, PARTITIONS] {
        resize(&mut world, partitions);
        demand_backup(&mut world);
    }
    assert_eq!(world.backup_gaps(), 0);

    world.fail_backup_target(1000 * SECOND);
    resize(&mut world, PARTITIONS - 1);
    (0..3).for_each(|zone| world.crash(replica(PARTITIONS - 1, zone), 1000 * SECOND));
    world.fail_backup_target(0);
    world.demand("the gap is declared", |world| world.backup_gaps() == 1);
    demand_backup(&mut world);
}

/// Its backup has been stopped, and will take only the bases that it needs.
fn after_a_stop() -> World {
    let mut world = recording(|it| it.backup_retention_s = Some(3600));
    demand_backup(&mut world);
    world.renew_no_bases();
    world.configure(NodeId::Sequencer(LaneId(0), Zone(0)), |config| Config {
        backup: None,
        recording: false,
        ..config.next()
    });
    world.demand("the backup has stopped", |world| world.config().backup.is_none());
    world
}

/// Asks for the backup's claims, and restores them, all through that time.
fn check_for(world: &mut World, span_us: u64) {
    for _ in 0..span_us / (250 * MS) {
        world.run_for(250 * MS);
        world.check_restores();
    }
}

#[test]
fn bases_that_keep_changing_their_snapshots_are_restored_and_pruned_while_slots_move() {
    let mut world = recording(|it| {
        it.backup_retention_s = Some(2);
        it.settings.limit_divisor = 256;
    });
    world.pin_bases(15);
    check_for(&mut world, 4 * SECOND);
    let first = world.backup_objects().into_keys().find(|it| it.starts_with("bases/1")).unwrap();
    for partitions in [PARTITIONS - 1, PARTITIONS] {
        resize(&mut world, partitions);
        check_for(&mut world, 4 * SECOND);
    }
    assert!(!world.backup_objects().contains_key(&first));
    assert!(world.tally().seen[Seen::RestoredFromParts] > 5);
    demand_backup(&mut world);
    world.settle();
}

#[test]
fn a_slot_that_moves_past_both_its_owners_bases_gets_another() {
    let mut world = after_a_stop();
    world.refuse_backup_objects("pages/2", 1000 * SECOND);
    world.demand("the backup has started", |world| world.config().backup.is_some());
    check_for(&mut world, SECOND);
    resize(&mut world, PARTITIONS - 1);
    world.refuse_backup_objects("pages/2", 0);
    check_for(&mut world, 2 * SECOND);
    demand_backup(&mut world);
}

#[test]
fn a_partition_that_joins_again_and_cannot_upload_takes_no_claim_back() {
    let mut world = recording(|it| it.backup_retention_s = Some(3600));
    resize(&mut world, PARTITIONS - 1);
    check_for(&mut world, SECOND);
    for folder in ["progress/2", "changes/2"] {
        world.refuse_backup_objects(folder, 1000 * SECOND);
    }
    check_for(&mut world, 2 * SECOND);
    resize(&mut world, PARTITIONS);
    check_for(&mut world, SECOND);
    world.settle();
}

#[test]
fn a_backup_makes_up_for_any_object_that_it_has_lost() {
    let mut world = after_a_stop();
    for folder in
        ["pages/1", "bases/0", "changes/2", "progress/0", "progress/1", "promises", "label"]
    {
        demand_backup(&mut world);
        check_for(&mut world, SECOND);
        for name in world.backup_objects().keys().filter(|name| name.starts_with(folder)) {
            world.lose_backup_object(name);
        }
    }
    world.demand("it has a label", |world| world.backup_objects().contains_key("label"));
    world.empty_backup_target();
    world.settle();
    assert!(world.tally().seen[Seen::LossReported] > 0);
}

#[test]
fn a_backup_finds_damage_by_itself_and_makes_up_for_it() {
    let mut world = after_a_stop();
    for folder in ["pages/1", "changes/2", "pages/0", "changes/0"] {
        demand_backup(&mut world);
        check_for(&mut world, SECOND);
        for name in world.backup_objects().keys().filter(|name| name.starts_with(folder)) {
            world.damage_backup_object(name);
        }
        assert_eq!(world.backup_end(), None);
    }
    demand_backup(&mut world);
}

/// Its backup stores no promise, and nothing else that these names begin with, until they are let in.
fn unpromised(refused: &[&str], edit: impl FnOnce(&mut Scenario)) -> World {
    let mut world = World::new(recorded(|it| {
        it.backup_retention_s = Some(3600);
        edit(it);
    }));
    refused
        .iter()
        .chain(&["promises"])
        .for_each(|it| world.refuse_backup_objects(it, u64::MAX / 2));
    world.demand_serving();
    world
}

#[test]
fn a_check_reports_a_lost_segment_that_only_a_span_before_the_first_promise_needed() {
    let mut world = unpromised(&["pages/2"], |_| {});
    let has =
        |world: &World, folder| world.backup_objects().keys().any(|it| it.starts_with(folder));
    world.demand("the others have bases", |it| has(it, "bases/0") && has(it, "bases/1"));
    world.run_for(SECOND);
    let before_last_base = world.backup_objects();
    world.refuse_backup_objects("pages/2", 0);
    demand_backup(&mut world);
    world.check_restores();
    for name in before_last_base.keys().filter(|it| it.starts_with("changes/0")) {
        world.lose_backup_object(name);
    }
    world.refuse_backup_objects("promises", 0);
    demand_backup(&mut world);
    let reported = world.tally().seen[Seen::LossReported];
    check_for(&mut world, SECOND);
    assert!(world.tally().seen[Seen::LossReported] > reported);
}

/// That seed's pages hold about one epoch, so its readers and its upload are half as fast as the load.
#[test]
fn a_long_backlog_in_tiny_pages_is_read_and_uploaded() {
    let mut world = World::new(Scenario { incidents: Default::default(), ..Scenario::draw(493) });
    world.demand_serving();
    world.run_for(35 * SECOND);
    world.settle();
}

#[test]
fn a_backup_that_has_a_gap_before_its_first_promise_restores_up_to_that() {
    let mut world =
        unpromised(&[], |it| it.settings.change_log_retention = std::time::Duration::from_secs(2));
    demand_backup(&mut world);
    let end = world.backup_end();
    world.refuse_backup_objects("pages", 1000 * SECOND);
    world.fail_backup_target(6 * SECOND);
    world.demand("the gap is declared", |world| world.backup_gaps() > 0);
    world.run_for(SECOND);
    assert!(world.backup_end() >= end);
    world.check_restores();
}

/// Only a quarter of all seeds have one.
#[test]
#[ignore = "it is long: BACKUP_SEEDS=FIRST..END chooses the seeds"]
fn the_seeds_with_a_backup_pass() {
    let chosen = std::env::var("BACKUP_SEEDS").unwrap_or("0..8000".into());
    let ends = chosen.split_once("..").expect("give FIRST..END");
    let seeds = ends.0.parse::<u64>().unwrap()..ends.1.parse().unwrap();
    let seeds = Mutex::new(seeds.filter(|&it| Scenario::draw(it).backup_retention_s.is_some()));
    let (next, counts) = (|| seeds.lock().unwrap().next(), Mutex::new((0, Vec::new())));
    thread::scope(|threads| {
        for _ in 0..thread::available_parallelism().unwrap().get() {
            threads.spawn(|| {
                while let Some(seed) = next() {
                    let has_passed = sweep(seed..seed + 1, 1, 1, |_| {}).failures.is_empty();
                    let (played, failed) = &mut *counts.lock().unwrap();
                    *played += 1;
                    failed.extend((!has_passed).then_some(seed));
                    eprintln!("{played} seeds played; failed: {failed:?}");
                }
            });
        }
    });
    assert_eq!(counts.into_inner().unwrap().1, [0; 0]);
}

#[test]
fn status_still_counts_the_lag_of_a_partition_that_has_been_removed() {
    let mut world = recording(|it| it.backup_retention_s = Some(3600));
    demand_backup(&mut world);
    for folder in ["changes", "reached", "progress"] {
        world.refuse_backup_objects(&format!("{folder}/{}", PARTITIONS - 1), 1000 * SECOND);
    }
    world.run_for(500 * MS);
    world.fail_backup_target(1000 * SECOND);
    resize(&mut world, PARTITIONS - 1);
    world.check_restores();
}

/// The caller waits only until it is saved, so that no wrong outcome reaches it.
fn update(world: &mut World, mutation: Mutation) {
    let op = Op::Update { checks: Vec::new(), mutations: vec![mutation] };
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    let sent = world.submit(world.lane_leader(LaneId(0)).unwrap(), &txn, Wait::Saved, 5 * SECOND);
    world.demand("it is saved", |world| world.answer(sent).is_some());
}

/// One partition with a backup, in which this replica will compute a wrong row from Ann's coins.
fn with_rotten_coins(rotten: NodeId) -> World {
    let mut world = recording(|it| {
        (it.topology.partitions, it.backup_retention_s) = (1, Some(3600));
        it.request_gap_us = 3600 * SECOND;
    });
    update(&mut world, Mutation::Put("{ann}/coins".into(), "100".into()));
    demand_backup(&mut world);
    world.renew_no_bases();
    world.run_for(6 * SECOND);
    world.rot_row(rotten, b"{ann}/coins");
    world.crash(rotten, MS);
    world.run_for(SECOND);
    world.expect_wrong_loan(30 * SECOND);
    world
}

#[test]
fn no_reader_and_no_backup_gets_a_row_that_a_repair_will_overrule() {
    for zone in 0..3 {
        let mut world = with_rotten_coins(replica(0, zone));
        world.excuse_no_rot_in_backups();
        // Its siblings find out late.
        [1, 2].into_iter().for_each(|it| world.pause(replica(0, (zone + it) % 3), 1200 * MS));
        update(&mut world, Mutation::Deposit("{ann}/coins".into(), 1));
        check_for(&mut world, 4 * SECOND);
        demand_backup(&mut world);
        world.check_restores();
        assert!(world.tally().seen[Seen::CorruptionFound] > 0);
    }
}

#[test]
fn a_backup_replaces_what_a_lone_replica_has_uploaded_once_a_repair_overrules_that() {
    let mut world = with_rotten_coins(replica(0, 0));
    [1, 2].into_iter().for_each(|zone| world.crash(replica(0, zone), 12 * SECOND));
    for _ in 0..3 {
        update(&mut world, Mutation::Deposit("{ann}/coins".into(), 1));
        demand_backup(&mut world);
    }
    assert_eq!(world.tally().seen[Seen::CorruptionFound], 0);
    world.demand("it is repaired", |world| world.tally().seen[Seen::CorruptionFound] > 0);
    demand_backup(&mut world);
    world.excuse_no_rot_in_backups();
    check_for(&mut world, 2 * SECOND);
    assert_eq!(world.backup_gaps(), 0);
}
