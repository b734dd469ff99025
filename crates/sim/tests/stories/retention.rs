//! Long outages with small logs. What is kept for a replica that is dead, slow or fetching state
//! must give way before any caller is refused, and that replica must still catch up under the load.

use std::time::Duration;

use lockstep_model::{
    Event, LaneId, NodeId, PartitionId, Settings, Tenant, Topology, Zone,
    log::RECENT_BRANCHES,
    txn::{Access, Check, Condition, Draft, Mutation, Op, Txn},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{Backup, Kind, MS, Micros, SECOND, Scenario, Slowness, World};

pub const SMALL: Topology = Topology { lanes: 1, partitions: 2 };
const WIDE: Topology = Topology { lanes: 3, partitions: 3 };
pub const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
pub const VICTIM: NodeId = NodeId::Replica(PartitionId(1), Zone(2));
pub const SIBLINGS: [NodeId; 2] =
    [NodeId::Replica(PartitionId(1), Zone(0)), NodeId::Replica(PartitionId(1), Zone(1))];

/// Each story sends a request of about this size at this interval: 400 KB a second.
const VALUE_BYTES: usize = 4000;
const GAP_US: Micros = 10 * MS;
/// The load fills a token's quota of this share in under three seconds.
const SHARE_BYTES: usize = 2 << 20;
const OUTAGE_US: Micros = 12 * SECOND;
pub const FOR_GOOD_US: Micros = 3600 * SECOND;

/// Production's timers and replay window, and no load but the story's.
pub fn scenario(topology: Topology) -> Scenario {
    let mut scenario = Scenario::calm(1, topology);
    (scenario.settings, scenario.request_gap_us) = (Settings::default(), FOR_GOOD_US);
    scenario
}

fn with_small_logs(topology: Topology) -> Scenario {
    let mut scenario = scenario(topology);
    scenario.settings.memory.log_bytes = SHARE_BYTES;
    // Without this, the load alone would make no replica checkpoint before the log is full.
    scenario.settings.checkpoint_interval = Duration::from_secs(1);
    scenario
}

pub fn running(scenario: Scenario) -> World {
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

pub fn update(checks: Vec<Check>, mutations: Vec<Mutation>) -> Draft {
    Draft { id: None, accesses: Vec::new(), op: Op::Update { checks, mutations } }
}

pub fn key(world: &World, partition: u16, name: impl std::fmt::Display) -> String {
    world.tag_on(PartitionId(partition), &name.to_string())
}

pub fn put(key: String, fill: u64, bytes: usize) -> Mutation {
    Mutation::Put(key.into(), vec![fill as u8; bytes].into())
}

/// Overwrites a few rows of a partition in turn.
fn writes_to(partition: u16) -> impl Fn(&World, u64) -> Draft {
    move |world, number| {
        update(Vec::new(), vec![put(key(world, partition, number % 7), number, VALUE_BYTES)])
    }
}

pub fn submit(world: &mut World, via: NodeId, draft: Draft, timeout_us: Micros) -> SubmissionId {
    let txn = world.seal(draft);
    world.submit(via, &txn, Wait::Outcome, timeout_us)
}

fn assert_committed(world: &World, sent: &[SubmissionId]) {
    let answers = sent.iter().map(|&id| world.answer(id));
    let failed: Vec<_> =
        answers.filter(|answer| !matches!(answer, Some(Answer::Decided(_, Ok(_))))).collect();
    assert!(failed.is_empty(), "{} of {} got, first, {:?}", failed.len(), sent.len(), failed[0]);
}

/// Sends requests through the sequencers in turn until `is_over`, and demands that all commit.
fn serve_until(
    world: &mut World,
    via: &[NodeId],
    request: impl Fn(&World, u64) -> Draft,
    is_over: impl Fn(&World) -> bool,
) {
    let (mut sent, limit) = (Vec::new(), world.now() + 60 * SECOND);
    for (number, &via) in (0..).zip(via.iter().cycle()) {
        if is_over(world) {
            break;
        }
        assert!(world.now() < limit, "it did not end under the load");
        let draft = request(world, number);
        sent.push(submit(world, via, draft, 2 * SECOND));
        world.run_for(GAP_US);
    }
    world.run_for(2 * SECOND);
    assert_committed(world, &sent);
}

fn serve_through_outage(world: &mut World, via: &[NodeId], request: impl Fn(&World, u64) -> Draft) {
    let end = world.now() + OUTAGE_US;
    serve_until(world, via, request, |world| world.now() >= end);
}

pub fn store(world: &mut World, rows: impl Iterator<Item = Mutation>, gap_us: Micros) {
    let mut sent = Vec::new();
    for row in rows {
        sent.push(submit(world, VIA, update(Vec::new(), vec![row]), 2 * SECOND));
        world.run_for(gap_us);
    }
    world.run_for(2 * SECOND);
    assert_committed(world, &sent);
}

pub fn is_serving(world: &World, node: NodeId) -> bool {
    world.replica_status(node).is_some_and(|status| status.serving)
}

pub fn count(world: &World, node: NodeId, event: Event) -> u64 {
    world.replica_status(node).unwrap().counters.get(event)
}

#[test]
fn the_log_of_another_lane_gives_way_for_a_dead_replica() {
    let mut world = running(with_small_logs(WIDE));
    world.kill(VICTIM, FOR_GOOD_US);
    serve_through_outage(&mut world, &[VIA], writes_to(0));
    world.settle();
}

#[test]
fn a_dead_partition_is_copied_forward_before_the_log_is_full() {
    let mut world = running(with_small_logs(WIDE));
    Zone::ALL
        .into_iter()
        .for_each(|it| world.kill(NodeId::Replica(PartitionId(1), it), FOR_GOOD_US));
    serve_through_outage(&mut world, &[VIA], writes_to(0));
    world.settle();
}

#[test]
fn a_dead_lane_is_copied_forward_before_the_log_is_full() {
    let mut world = running(with_small_logs(WIDE));
    Zone::ALL.into_iter().for_each(|it| world.kill(NodeId::Sequencer(LaneId(1), it), FOR_GOOD_US));
    serve_through_outage(&mut world, &[VIA], writes_to(0));
    world.settle();
}

#[test]
fn a_log_that_fills_asks_for_checkpoints() {
    let mut scenario = with_small_logs(WIDE);
    scenario.settings.checkpoint_interval = Duration::from_secs(3600);
    serve_through_outage(&mut running(scenario), &[VIA], writes_to(0));
}

/// Reads a row of partition 0 on a host, which is where most of the keys are.
fn read_on(world: &World, host: u16) -> Draft {
    let keys = [key(world, 0, "list"), key(world, host, "a"), key(world, host, "b")];
    Draft { id: None, accesses: keys.map(Access::read).into(), op: Op::Read }
}

fn with_a_list_to_lend(mut scenario: Scenario) -> World {
    scenario.settings.memory.sent_log_bytes = SHARE_BYTES;
    let mut world = running(scenario);
    let list = put(key(&world, 0, "list"), 0, VALUE_BYTES);
    store(&mut world, [list].into_iter(), MS);
    world
}

#[test]
fn a_sent_log_gives_way_for_a_dead_replica_of_the_host() {
    let mut scenario = scenario(WIDE);
    scenario.settings.memory.checkpoint_bytes = SHARE_BYTES / 4;
    let mut world = with_a_list_to_lend(scenario);
    world.kill(VICTIM, FOR_GOOD_US);
    serve_through_outage(&mut world, &[VIA], |world, _| read_on(world, 1));
    world.settle();
}

#[test]
fn a_sent_log_that_fills_asks_its_many_hosts_for_checkpoints() {
    let mut scenario = scenario(Topology { lanes: 2, partitions: 9 });
    scenario.settings.memory.checkpoint_bytes = SHARE_BYTES / 4;
    let mut world = with_a_list_to_lend(scenario);
    serve_through_outage(&mut world, &[VIA], |world, at| read_on(world, 1 + (at % 8) as u16));
}

#[test]
fn a_lender_that_waits_for_room_and_a_host_that_is_full_of_tasks_do_not_wait_for_each_other() {
    let mut scenario = scenario(SMALL);
    // Two seconds of an idle cluster's epochs, so that only a deadlock could outlast the story.
    scenario.settings.replay_epochs = 20;
    let memory = &mut scenario.settings.memory;
    (memory.sent_log_bytes, memory.task_bytes) = (16 * VALUE_BYTES, 8 << 10);
    let mut world = running(scenario);
    let lists = Vec::from_iter((0..30).map(|number| key(&world, 0, number)));
    store(&mut world, lists.iter().map(|list| put(list.clone(), 0, VALUE_BYTES)), MS);
    world.kill(VICTIM, FOR_GOOD_US);

    // One epoch's loans fill the sent log, and several epochs are admitted before that is reported.
    let mut sent = Vec::new();
    for list in lists.iter().cycle().take(150) {
        let checks = vec![Check { key: list.clone().into(), condition: Condition::Exists }];
        let puts = ["a", "b", "c"].map(|name| put(key(&world, 1, name), 0, 1));
        let draft = update(checks, puts.into());
        sent.push(submit(&mut world, VIA, draft, 20 * SECOND));
        world.run_for(150);
    }
    world.run_for(20 * SECOND);
    assert!(world.tally().counters.get(Event::AwaitedSentLog) > 0, "no loan had to wait");
    sent.retain(|&id| !matches!(world.answer(id), Some(Answer::Refused(_))));
    assert_committed(&world, &sent);
    world.settle();
}

/// No lane's log fills here. The world holds the slices to their share.
#[test]
fn slices_that_come_from_many_lanes_give_way_for_a_dead_replica() {
    let topology = Topology { lanes: 6, partitions: 6 };
    let mut world = running(with_small_logs(topology));
    world.kill(VICTIM, FOR_GOOD_US);
    serve_through_outage(&mut world, &Vec::from_iter(topology.sequencers()), writes_to(1));
    world.settle();
}

#[test]
fn a_partition_that_cannot_checkpoint_is_throttled_before_its_slices_pass_their_share() {
    let topology = Topology { lanes: 6, partitions: 6 };
    let mut world = running(with_small_logs(topology));
    [1, 2]
        .into_iter()
        .for_each(|it| world.kill(NodeId::Replica(PartitionId(1), Zone(it)), FOR_GOOD_US));
    let sequencers = Vec::from_iter(topology.sequencers());
    for (number, &via) in (0..OUTAGE_US / GAP_US).zip(sequencers.iter().cycle()) {
        let draft = writes_to(1)(&world, number);
        submit(&mut world, via, draft, SECOND);
        world.run_for(GAP_US);
    }
    let elsewhere = writes_to(0)(&world, 0);
    let sent = submit(&mut world, VIA, elsewhere, SECOND);
    world.run_for(SECOND);
    assert_committed(&world, &[sent]);
    world.settle();
}

/// The base takes several times as long as the log lasts, and there is no room for archives.
#[test]
fn a_replica_whose_fetch_outlasts_the_log_catches_up_under_the_load() {
    for has_old_disk in [false, true] {
        let mut scenario = with_small_logs(SMALL);
        (scenario.settings.fetch_chunk_bytes, scenario.settings.memory.archive_disk_bytes) =
            (64, 0);
        let mut world = running(scenario);
        let tag = key(&world, 1, "cold");
        store(&mut world, (0..3000).map(|row| put(format!("{tag}{row}"), row, 200)), MS);
        let disk = if has_old_disk { world.back_up(VICTIM) } else { Backup::default() };
        world.restore(VICTIM, disk, OUTAGE_US / 2);

        // Rows are also added and deleted, on both sides of where the copy has got to.
        let load = |world: &World, number: u64| {
            let cold = |step| format!("{tag}{}", number * step % 4000);
            let mut mutations = vec![put(key(world, 1, number % 7), number, VALUE_BYTES)];
            match number % 20 {
                0 => mutations.push(Mutation::Delete(cold(13).into())),
                1 => mutations.push(put(cold(17), number, 200)),
                _ => {}
            }
            update(Vec::new(), mutations)
        };
        let began = world.now();
        serve_until(&mut world, &[VIA], load, |world| is_serving(world, VICTIM));
        assert!(world.now() - began > OUTAGE_US, "the fetch was too quick to show anything");
        assert_eq!(count(&world, VICTIM, Event::TransferStarted), 1);
        world.settle();
    }
}

#[test]
fn a_donor_on_a_slow_link_sends_each_row_once() {
    const ROWS: u64 = 400;
    const ROW_BYTES: usize = 20_000;
    let mut scenario = scenario(SMALL);
    scenario.costs.link_bytes_per_us = 1;
    (scenario.settings.fetch_chunk_bytes, scenario.settings.replay_epochs) = (1 << 20, 100);
    let mut world = running(scenario);
    let rows: Vec<_> = (0..ROWS).map(|row| put(key(&world, 1, row), row, ROW_BYTES)).collect();
    store(&mut world, rows.into_iter(), 100 * MS);
    world.run_for(30 * SECOND);

    world.restore(VICTIM, Backup::default(), MS);
    let bytes_sent = |world: &World| world.tally().seen[lockstep_sim::Seen::ByteSent];
    let before = bytes_sent(&world);
    world.demand("it serves", |world| is_serving(world, VICTIM));
    let sent = bytes_sent(&world) - before;
    assert!(sent < ROWS * ROW_BYTES as u64 * 5 / 4, "{sent} bytes were sent");
    assert_eq!(count(&world, VICTIM, Event::TransferAbandoned), 0);
}

#[test]
fn a_long_fetch_waits_out_a_donor_whose_disk_stalls_and_gives_up_on_one_that_stays_stalled() {
    for (stall_us, abandoned) in [(6 * SECOND, 0), (60 * SECOND, 1)] {
        let mut scenario = scenario(SMALL);
        (scenario.settings.fetch_chunk_bytes, scenario.settings.replay_epochs) = (64, 100);
        let mut world = running(scenario);
        let tag = key(&world, 1, "cold");
        store(&mut world, (0..10_000).map(|row| put(format!("{tag}{row}"), row, 50)), MS);
        world.run_for(30 * SECOND);
        world.restore(VICTIM, Backup::default(), MS);
        world.slow_down(VICTIM, Slowness::Links(50 * MS), 25 * SECOND);
        world.run_for(20 * SECOND);
        let events = [Event::TransferStarted, Event::TransferFinished];
        assert_eq!(events.map(|it| count(&world, VICTIM, it)), [1, 0]);

        let siblings = SMALL
            .replicas()
            .filter(|it| matches!(it, NodeId::Replica(PartitionId(1), _)) && *it != VICTIM);
        siblings.for_each(|it| world.hang_checkpoints(it, stall_us));
        world.run_for(20 * SECOND);
        assert_eq!(count(&world, VICTIM, Event::TransferAbandoned).min(1), abandoned);
        world.run_for(stall_us);
        world.demand("it serves", |world| is_serving(world, VICTIM));
    }
}

/// While it stays there, no watermark can move if one of its siblings dies.
#[test]
fn a_replica_that_is_full_of_tasks_does_not_stay_behind_its_partitions_watermark() {
    let mut scenario = scenario(SMALL);
    (scenario.settings.memory.task_bytes, scenario.settings.replay_epochs) = (8 << 10, 1);
    scenario.settings.checkpoint_interval = Duration::from_millis(200);
    let mut world = running(scenario);
    let siblings = [0, 1].map(|zone| NodeId::Replica(PartitionId(1), Zone(zone)));

    // The siblings get all these epochs in one feed, so they admit further before they are full.
    siblings.into_iter().for_each(|node| world.isolate(node, 100 * MS));
    Zone::ALL
        .into_iter()
        .for_each(|it| world.kill(NodeId::Replica(PartitionId(0), it), FOR_GOOD_US));
    for _ in 0..200 {
        let draft = read_on(&world, 1);
        submit(&mut world, VIA, draft, SECOND);
        world.run_for(150);
    }
    world.run_for(2 * SECOND);
    let checkpointed = |world: &World, node| world.replica_status(node).map(|it| it.checkpointed);
    assert!(checkpointed(&world, VICTIM) < checkpointed(&world, siblings[1]), "it is not behind");

    world.kill(siblings[0], FOR_GOOD_US);
    world.demand("its checkpoint counts again", |world| {
        checkpointed(world, VICTIM) == checkpointed(world, siblings[1])
    });
    world.settle();
}

#[test]
fn a_bulk_load_that_outruns_the_checkpoints_leaves_room_for_the_same_tokens_small_requests() {
    let mut scenario = scenario(SMALL);
    scenario.settings.memory.log_bytes = SHARE_BYTES;
    scenario.costs.disk_bytes_per_us = 1;
    let mut world = running(scenario);
    let mut small = Vec::new();
    for number in 0..500 {
        let large = update(Vec::new(), vec![put(key(&world, 0, number), number, 40_000)]);
        submit(&mut world, VIA, large, 2 * SECOND);
        let draft = update(Vec::new(), vec![put(key(&world, 1, number), number, 1)]);
        small.push(submit(&mut world, VIA, draft, 2 * SECOND));
        world.run_for(GAP_US);
    }
    world.run_for(2 * SECOND);
    assert!(world.tally().counters.get(Event::ThrottledLogFull) > 0, "the log did not fill");
    assert_committed(&world, &small);
}

/// With room for 600 to 800 epochs.
fn with_few_epochs() -> Scenario {
    let mut scenario = scenario(WIDE);
    scenario.settings.memory.epoch_bytes = 700 << 10;
    scenario
}

fn untrimmed_epochs(world: &World) -> u64 {
    let status = world.sequencer_status(VIA).unwrap();
    status.epoch.0 - status.truncation_point.0
}

#[test]
fn epochs_give_way_for_a_dead_replica() {
    let mut world = running(with_few_epochs());
    world.kill(VICTIM, FOR_GOOD_US);
    serve_through_outage(&mut world, &[VIA], writes_to(0));
    assert!(untrimmed_epochs(&world) < 800);
}

/// A lane and both its deputies are down, so nothing is trimmed.
fn with_epochs_that_cannot_be_trimmed() -> World {
    let mut scenario = with_few_epochs();
    scenario.topology = Topology { lanes: 6, partitions: 6 };
    let mut world = running(scenario);
    for lane in [3, 4, 5].map(LaneId) {
        Zone::ALL.into_iter().for_each(|it| world.kill(NodeId::Sequencer(lane, it), FOR_GOOD_US));
    }
    for _ in 0..OUTAGE_US / GAP_US {
        let draft = update(Vec::new(), vec![put(key(&world, 0, "a"), 0, 1)]);
        submit(&mut world, VIA, draft, SECOND);
        world.run_for(GAP_US);
    }
    world
}

#[test]
fn a_light_load_is_refused_once_epochs_that_cannot_be_trimmed_fill_their_share() {
    let mut world = with_epochs_that_cannot_be_trimmed();
    assert!((400..800).contains(&untrimmed_epochs(&world)), "{}", untrimmed_epochs(&world));
    world.settle();
}

#[test]
fn idle_epochs_that_cannot_be_trimmed_stay_within_their_share() {
    let mut world = with_epochs_that_cannot_be_trimmed();
    world.run_for(60 * SECOND);
    assert!(untrimmed_epochs(&world) < 800, "idle epochs have passed the share");

    // Nothing keeps adding a few either, and nodes still know that they are in touch.
    let head = world.head();
    world.run_for(120 * SECOND);
    assert_eq!(world.head(), head);
    assert!(world.sequencer_status(VIA).unwrap().serving);

    world.kill(world.epoch_leader().unwrap(), SECOND);
    Zone::ALL.into_iter().for_each(|it| world.kill(NodeId::Replica(PartitionId(0), it), SECOND));
    world.run_for(5 * SECOND);
    world.settle();
}

#[test]
fn routine_reads_of_the_tokens_add_no_epochs_to_a_full_share() {
    let mut world = with_epochs_that_cannot_be_trimmed();
    // The background load has deployed its module, and the first read after that may pass.
    world.refresh_tokens(VIA);
    world.run_for(60 * SECOND);
    let head = world.head();
    for _ in 0..10 {
        world.refresh_tokens(VIA);
        world.run_for(2 * SECOND);
    }
    assert_eq!(world.head(), head);

    let revoke = Txn::write_tokens(1, "a table".into());
    let sent = world.submit_as(Tenant::ROOT, VIA, &revoke, Wait::Outcome, 2 * SECOND);
    world.run_for(2 * SECOND);
    assert!(matches!(world.answer(sent), Some(Answer::Decided(_, Ok(_)))));
    world.settle();
}

#[test]
fn a_revocation_beside_a_full_share_of_epochs_is_found_although_its_sequencer_told_nobody() {
    let mut world = with_epochs_that_cannot_be_trimmed();
    world.run_for(60 * SECOND);
    let revoke = Txn::write_tokens(1, "a table".into());
    world.submit_as(Tenant::ROOT, VIA, &revoke, Wait::Outcome, 2 * SECOND);
    world.run_for(2 * SECOND);
    world.kill(VIA, FOR_GOOD_US);
    world.run_for(5 * SECOND);
    let is_read = [(); 2].map(|_| {
        let sent = world.refresh_tokens(NodeId::Sequencer(LaneId(0), Zone(1)));
        world.run_for(3 * SECOND);
        matches!(world.answer(sent), Some(Answer::Decided(_, Ok(_))))
    });
    assert_eq!(is_read, [true, false]);
}

#[test]
fn large_loans_to_many_hosts_stay_within_the_sent_logs_share() {
    lend_to_many_hosts(70_000, 400_000);
}

#[test]
fn light_loans_to_many_hosts_stay_within_the_sent_logs_share() {
    lend_to_many_hosts(40_000, 100_000);
}

/// Lane 5 alone gets its majority back. It must then stand in for two wards, with no epoch to go by.
#[test]
fn service_returns_after_idle_epochs_have_stopped_though_two_lanes_stay_down() {
    for restarts_replicas in [false, true] {
        let mut world = with_epochs_that_cannot_be_trimmed();
        world.run_for(40 * SECOND);
        let head = world.head();
        if restarts_replicas {
            world.kill(VICTIM, FOR_GOOD_US);
            let others = Zone::ALL.map(|zone| NodeId::Replica(PartitionId(0), zone));
            others.into_iter().filter(|&it| it != VICTIM).for_each(|it| world.kill(it, SECOND));
        }
        world.run_for(5 * SECOND);
        assert!(world.head().0 < head.0 + 10, "idle epochs have not stopped");
        [0, 1].into_iter().for_each(|it| world.revive(NodeId::Sequencer(LaneId(5), Zone(it))));
        world.run_for(5 * SECOND);
        serve_through_outage(&mut world, &[VIA], writes_to(0));
        world.settle();
    }
}

/// The world holds the lender to its share, and to one row set more.
fn lend_to_many_hosts(loan_bytes: usize, share_bytes: usize) {
    const HOSTS: u16 = 24;
    let mut scenario = scenario(Topology { lanes: 2, partitions: HOSTS + 1 });
    scenario.settings.memory.sent_log_bytes = share_bytes;
    let mut world = running(scenario);
    let list = put(key(&world, 0, "list"), 0, loan_bytes);
    store(&mut world, [list].into_iter(), MS);
    let mut sent = Vec::new();
    for host in 1..=HOSTS {
        let draft = read_on(&world, host);
        sent.push(submit(&mut world, VIA, draft, 10 * SECOND));
        world.run_for(GAP_US);
    }
    world.run_for(10 * SECOND);
    sent.retain(|&id| !matches!(world.answer(id), Some(Answer::Refused(_))));
    assert!(sent.len() > usize::from(HOSTS) / 2, "only {} were admitted", sent.len());
    assert_committed(&world, &sent);
    world.settle();
}

/// Here the checkpoints outrun the link, and the log lasts for less time than a base takes.
#[test]
fn a_replica_that_the_log_outruns_replays_from_its_donor() {
    let mut scenario = with_small_logs(SMALL);
    (scenario.settings.fetch_chunk_bytes, scenario.settings.memory.transfer_bytes) = (64, 0);
    let mut world = running(scenario);
    let tag = key(&world, 1, "cold");
    store(&mut world, (0..1000).map(|row| put(format!("{tag}{row}"), row, 50)), MS);
    let disk = world.back_up(VICTIM);
    world.restore(VICTIM, disk, OUTAGE_US);

    let mut number = 0;
    world.demand("it serves", |world| {
        number += 1;
        let load =
            update(Vec::new(), vec![put(key(world, 1, number % 7), number, 5 * VALUE_BYTES)]);
        submit(world, VIA, load, SECOND);
        is_serving(world, VICTIM)
    });
    assert!(count(&world, VICTIM, Event::ArchiveReplayed) > 0, "the log did not outrun it");
    world.settle();
}

#[test]
fn a_copy_in_a_small_window_ends_beside_frequent_checkpoints() {
    let mut scenario = scenario(SMALL);
    let settings = &mut scenario.settings;
    (settings.fetch_chunk_bytes, settings.replay_epochs) = (64, 20);
    (settings.memory.transfer_bytes, settings.memory.checkpoint_bytes) = (0, 20_000);
    settings.checkpoint_interval = Duration::from_millis(100);
    let mut world = running(scenario);
    let tag = key(&world, 1, "cold");
    store(&mut world, (0..3000).map(|row| put(format!("{tag}{row}"), row, 50)), MS);
    world.run_for(3 * SECOND);
    world.restore(VICTIM, Backup::default(), SECOND);

    let mut number = 0;
    world.demand("it serves", |world| {
        number += 1;
        let load = update(Vec::new(), vec![put(key(world, 1, "warm"), number, 50)]);
        submit(world, VIA, load, SECOND);
        world.run_for(100 * MS);
        is_serving(world, VICTIM)
    });
    assert_eq!(count(&world, VICTIM, Event::TransferFinished), 1);
    world.settle();
}

/// Writes to partition 0, while a replica of partition 1 fetches state to a disk so slow
/// that the log outruns each checkpoint. Gives the requests from before it served, and from after.
fn load_beside_a_slow_fetch(disk_us: Micros, max_us: Micros) -> (World, [Vec<SubmissionId>; 2]) {
    let mut world = running(with_small_logs(SMALL));
    world.restore(VICTIM, Backup::default(), 5 * SECOND);
    world.slow_down(VICTIM, Slowness::Disk(disk_us), FOR_GOOD_US);
    let (mut sent, mut has_served) = (<[Vec<_>; 2]>::default(), false);
    for number in 0..max_us / GAP_US {
        if sent[1].len() as u64 * GAP_US > 2 * OUTAGE_US {
            break;
        }
        let draft = writes_to(0)(&world, number);
        sent[usize::from(has_served)].push(submit(&mut world, VIA, draft, 2 * SECOND));
        world.run_for(GAP_US);
        has_served |=
            is_serving(&world, VICTIM) && count(&world, VICTIM, Event::TransferFinished) > 0;
    }
    world.run_for(2 * SECOND);
    (world, sent)
}

#[test]
fn a_slow_replica_catches_up_under_the_load_and_nobody_is_refused() {
    for disk_us in [500 * MS, 2 * SECOND] {
        let (mut world, [before, after]) = load_beside_a_slow_fetch(disk_us, 60 * SECOND);
        assert!(!after.is_empty(), "it did not catch up");
        assert_eq!(count(&world, VICTIM, Event::TransferAbandoned), 0, "its donor forgot it");
        assert_committed(&world, &[before, after].concat());
        // With the quicker disk, a lucky transfer can end just before the log gives way.
        let was_outrun = count(&world, VICTIM, Event::ArchiveReplayed) > 0;
        assert!(was_outrun || disk_us < SECOND, "the log did not outrun it");
        world.settle();
    }
}

/// Each request leaves a record, and a piece holds about one.
fn fetch_beside_new_records(seed: u64) {
    let replica = NodeId::Replica(PartitionId(0), Zone(1));
    let mut scenario = Scenario::calm(seed, Topology { lanes: 1, partitions: 1 });
    (scenario.link_us, scenario.tags, scenario.kinds) = (4 * MS, 2, Default::default());
    scenario.kinds[Kind::BlindWrite] = 1;
    let settings = &mut scenario.settings;
    [settings.request_ttl, settings.copy_lifetime] = [Duration::from_secs(1); 2];
    settings.memory.closed_record_bytes = 0;
    settings.checkpoint_interval = Duration::from_millis(35);
    (settings.fetch_chunk_bytes, settings.memory.transfer_bytes) = (93, 12_000);
    let mut world = running(scenario);
    world.run_for(2 * SECOND);
    world.restore(replica, Backup::default(), 3 * SECOND);
    world.slow_down(replica, Slowness::Disk(10 * MS), FOR_GOOD_US);
    let limit = world.now() + 60 * SECOND;
    while !is_serving(&world, replica) {
        assert!(world.now() < limit, "it is still fetching");
        world.run_for(100 * MS);
    }
    assert_eq!(count(&world, replica, Event::TransferFinished), 1);
    world.settle();
}

#[test]
fn a_fetch_does_not_chase_the_newest_records_for_ever() {
    (1..=3).for_each(fetch_beside_new_records);
}

/// Writes a row of the victim's partition, if a list on the other partition exists.
fn borrows_and_writes(world: &World, number: u64) -> Draft {
    let checks = vec![Check { key: key(world, 0, "list").into(), condition: Condition::Exists }];
    let small = ["a", "b"].map(|name| put(key(world, 1, name), number, 1));
    let large = put(key(world, 1, number % 7), number, VALUE_BYTES);
    update(checks, small.into_iter().chain([large]).collect())
}

/// The log, the sent log and the archives' memory each last for a few seconds at most.
fn with_a_slow_fetch(archive_disk_bytes: usize) -> World {
    let mut scenario = with_small_logs(SMALL);
    let memory = &mut scenario.settings.memory;
    (memory.archive_bytes, memory.archive_disk_bytes) = (SHARE_BYTES / 8, archive_disk_bytes);
    let mut world = with_a_list_to_lend(scenario);
    serve_through_outage(&mut world, &[VIA], borrows_and_writes);
    world.restore(VICTIM, Backup::default(), 5 * SECOND);
    world.slow_down(VICTIM, Slowness::Disk(SECOND), FOR_GOOD_US);
    world
}

fn archived_bytes(world: &World) -> [u64; 2] {
    SIBLINGS.map(|node| world.replica_status(node).map_or(0, |status| status.archive_bytes))
}

#[test]
fn a_slow_replica_replays_slices_and_loans_from_the_disk_of_either_sibling() {
    for restarted in [None, Some(0), Some(1)] {
        let mut world = with_a_slow_fetch(1 << 30);
        let has = |world: &World, event| {
            world.replica_status(VICTIM).is_some_and(|status| status.counters.get(event) > 0)
        };
        serve_until(&mut world, &[VIA], borrows_and_writes, |it| has(it, Event::TransferFinished));
        assert!(archived_bytes(&world).iter().all(|&bytes| bytes > SHARE_BYTES as u64));
        restarted.into_iter().for_each(|at: usize| world.kill(SIBLINGS[at], MS));
        serve_until(&mut world, &[VIA], borrows_and_writes, |it| is_serving(it, VICTIM));
        assert_eq!(count(&world, VICTIM, Event::TransferStarted), 1);
        assert!(has(&world, Event::RowSetsGone) || has(&world, Event::SlicesGone));

        world.settle();
        assert!(archived_bytes(&world).iter().all(|&bytes| bytes < SHARE_BYTES as u64 / 8));
    }
}

/// Each power cut makes a branch. The partition is still checked and fed, and the lone replica, whose
/// branch is forgotten meanwhile, fetches state.
#[test]
fn replicas_that_stay_away_through_many_power_cuts_catch_up() {
    for away in [vec![VICTIM], vec![VICTIM, SIBLINGS[0], SIBLINGS[1]]] {
        let mut scenario = scenario(SMALL);
        scenario.settings.replay_epochs = 5;
        scenario.settings.checkpoint_interval = Duration::from_millis(100);
        let mut world = running(scenario);
        away.iter().for_each(|&node| world.kill(node, FOR_GOOD_US));
        for number in 0..RECENT_BRANCHES as u64 + 4 {
            for node in SMALL.sequencers() {
                world.kill(node, MS);
                world.reboot(node);
            }
            world.run_for(3 * SECOND);
            let draft = writes_to(0)(&world, number);
            let sent = submit(&mut world, VIA, draft, SECOND);
            world.run_for(SECOND);
            assert_committed(&world, &[sent]);
        }
        away.iter().for_each(|&node| world.revive(node));
        world.settle();
    }
}

/// The siblings go on offering what they cannot read.
#[test]
fn a_replica_whose_siblings_have_spoilt_its_archives_fetches_state_again() {
    let mut world = with_a_slow_fetch(1 << 30);
    SIBLINGS.into_iter().for_each(|node| world.spoil_archives(node));
    let transfers = |world: &World| {
        world.replica_status(VICTIM).map_or(0, |it| it.counters.get(Event::TransferStarted))
    };
    serve_until(&mut world, &[VIA], borrows_and_writes, |it| transfers(it) > 1);
    world.settle();
}

#[test]
fn a_replica_that_outlasts_even_the_archives_costs_callers_nothing() {
    // No disk has room for the second.
    for archive_disk_bytes in [SHARE_BYTES / 2, usize::MAX / 4] {
        let mut world = with_a_slow_fetch(archive_disk_bytes);
        let end = world.now() + 40 * SECOND;
        serve_until(&mut world, &[VIA], borrows_and_writes, |world| {
            assert!(archived_bytes(world).iter().all(|&bytes| bytes < SHARE_BYTES as u64 * 5 / 8));
            world.now() >= end
        });
        assert!(count(&world, SIBLINGS[0], Event::ArchiveOverflowed) > 0, "it was not too slow");
        world.settle();
    }
}

#[test]
fn epochs_give_way_for_a_partition_or_a_lane_that_cannot_checkpoint() {
    let replicas = Zone::ALL.map(|it| NodeId::Replica(PartitionId(1), it));
    let sequencers = Zone::ALL.map(|it| NodeId::Sequencer(LaneId(1), it));
    for (dead, written) in [(&replicas[..], 0), (&replicas[1..], 1), (&sequencers[..], 0)] {
        let mut world = running(with_few_epochs());
        dead.iter().for_each(|&node| world.kill(node, FOR_GOOD_US));
        serve_through_outage(&mut world, &[VIA], writes_to(written));
        assert!(untrimmed_epochs(&world) < 800);
        world.settle();
    }
}

/// Each of these loans is more than the sent log likes to keep, so it is needed back at once.
#[test]
fn large_loans_do_not_strand_a_replica_that_is_a_moment_behind_its_siblings() {
    let mut scenario = scenario(SMALL);
    scenario.settings.memory.sent_log_bytes = 400_000;
    let mut world = running(scenario);
    let list = put(key(&world, 0, "list"), 0, 200_000);
    store(&mut world, [list].into_iter(), MS);
    let mut sent = Vec::new();
    for number in 0..20 {
        if number % 5 == 4 {
            world.isolate(VICTIM, 100 * MS);
        }
        let draft = read_on(&world, 1);
        sent.push(submit(&mut world, VIA, draft, 2 * SECOND));
        world.run_for(SECOND);
    }
    assert_committed(&world, &sent);
    assert_eq!(count(&world, VICTIM, Event::TransferStarted), 0);
    world.settle();
}

/// These loans travel in fragments, and each is needed back at once.
#[test]
fn large_loans_do_not_strand_a_replica_that_is_seconds_behind_its_siblings() {
    let mut scenario = scenario(SMALL);
    let settings = &mut scenario.settings;
    (settings.memory.sent_log_bytes, settings.memory.archive_bytes) = (400_000, 400_000);
    settings.fragment_bytes = 10_000;
    let mut world = running(scenario);
    let list = put(key(&world, 0, "list"), 0, 200_000);
    store(&mut world, [list].into_iter(), MS);
    let mut sent = Vec::new();
    for number in 0..30 {
        if number % 10 == 4 {
            world.isolate(VICTIM, (1 + number / 10) * 2 * SECOND);
        }
        let draft = read_on(&world, 1);
        sent.push(submit(&mut world, VIA, draft, 2 * SECOND));
        world.run_for(SECOND);
    }
    assert_committed(&world, &sent);
    world.settle();
    assert_eq!(count(&world, VICTIM, Event::TransferStarted), 0);
    assert!(count(&world, VICTIM, Event::ArchiveReplayed) > 0, "the lender kept the loans");
}

/// The scenarios of seeds in which a lender passed its share, and of one in which a replica fetched
/// state for ever. Their shares are smaller than a row.
#[test]
fn drawn_scenarios_with_tiny_sent_logs_pass() {
    for seed in [2994, 7_003_212, 613] {
        World::play(Scenario::as_found(seed));
        World::play(Scenario::draw(seed));
    }
}
