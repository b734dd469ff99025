//! Large requests that wait, for a dead partition or for each other, on replicas with the least
//! memory budget. They must neither stop other requests nor take more than their share.

use std::time::Duration;

use lockstep_model::{
    Event, LaneId, Memory, NodeId, Output, PartitionId, Tenant, Topology, Zone,
    txn::{Access, Check, Condition, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{Backup, MS, Micros, SECOND, Scenario, World};

const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const HOST: NodeId = NodeId::Replica(PartitionId(0), Zone(0));
const ROW_BYTES: usize = 250_000;

fn memory() -> Memory {
    Memory::of(Memory::MIN_BUDGET_BYTES)
}

fn running(partitions: u16, distance_us: Micros) -> World {
    let mut scenario = Scenario::calm(1, Topology { lanes: 1, partitions });
    scenario.distance_us = distance_us;
    let Memory { inbox_bytes, task_bytes, .. } = memory();
    scenario.settings.memory = Memory { inbox_bytes, task_bytes, ..scenario.settings.memory };
    started(scenario)
}

/// The sent log has its least share too, and only bytes bring a checkpoint soon.
fn with_small_sent_logs(distance_us: Micros) -> Scenario {
    let mut scenario = Scenario::calm(1, Topology { lanes: 3, partitions: 3 });
    let Memory { inbox_bytes, task_bytes, sent_log_bytes, checkpoint_bytes, .. } = memory();
    let settings = &mut scenario.settings;
    settings.memory =
        Memory { inbox_bytes, task_bytes, sent_log_bytes, checkpoint_bytes, ..settings.memory };
    settings.checkpoint_interval = Duration::from_secs(10);
    (scenario.distance_us, scenario.request_gap_us) = (distance_us, 500 * MS);
    scenario
}

fn started(scenario: Scenario) -> World {
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn tag(world: &World, partition: u16, name: &str) -> String {
    world.tag_on(PartitionId(partition), name)
}

fn update(mutations: impl IntoIterator<Item = Mutation>) -> Draft {
    let op = Op::Update { checks: Vec::new(), mutations: mutations.into_iter().collect() };
    Draft { id: None, accesses: Vec::new(), op }
}

fn puts(tag: &str, rows: usize) -> impl Iterator<Item = Mutation> {
    let value = || vec![b'x'; ROW_BYTES].into();
    (0..rows).map(move |row| Mutation::Put(format!("{tag}{row}").into(), value()))
}

/// Reads these tags whole. Partition 0 has most of its keys, and so is the host.
fn export(world: &World, name: &str, tags: &[String]) -> Draft {
    let own = (0..3).map(|row| Access::read(format!("{}{row}", tag(world, 0, name))));
    let accesses = tags.iter().map(|tag| Access::read(tag.clone()).as_prefix()).chain(own);
    Draft { id: None, accesses: accesses.collect(), op: Op::Read }
}

fn submit_with_new_token(world: &mut World, draft: Draft) -> SubmissionId {
    let (txn, tenant) = (world.seal(draft), Tenant((world.now() / MS) as u32 + 100));
    world.submit_as(tenant, VIA, &txn, Wait::Outcome, 60 * SECOND)
}

fn send(world: &mut World, draft: Draft) -> SubmissionId {
    let submission_id = submit_with_new_token(world, draft);
    world.run_for(MS);
    submission_id
}

/// Work that is to get stuck needs a large allowance at its first attempt. It gets that only from a
/// sequencer that knows its cost.
fn rehearse(world: &mut World, send: impl Fn(&mut World) -> Vec<SubmissionId>) {
    for _ in 0..3 {
        let sent = send(world);
        world.demand("it has ended", |world| sent.iter().all(|&id| world.answer(id).is_some()));
        world.run_for(3 * SECOND);
    }
}

fn commits_within(world: &mut World, draft: Draft, span_us: Micros) -> Output {
    let (submission_id, deadline) = (submit_with_new_token(world, draft), world.now() + span_us);
    while world.answer(submission_id).is_none() && world.now() < deadline {
        world.run_for(MS);
    }
    match world.answer(submission_id) {
        Some(Answer::Decided(_, Ok(output))) => output.clone(),
        other => panic!("a request that names no dead partition got {other:?}"),
    }
}

fn fill(world: &mut World, partition: u16, name: &str, rows: usize) -> String {
    let tag = tag(world, partition, name);
    commits_within(world, update(puts(&tag, rows)), 5 * SECOND);
    tag
}

fn trades_commit(world: &mut World, partitions: [u16; 2]) {
    for number in 0..20 {
        let wallets = partitions.map(|at| tag(world, at, &format!("wallet{number}")));
        commits_within(world, update(wallets.map(|it| Mutation::Add(it.into(), 1))), 200 * MS);
    }
}

fn pause(world: &mut World, partition: u16) {
    for zone in Zone::ALL {
        world.pause(NodeId::Replica(PartitionId(partition), zone), 600 * SECOND);
    }
}

/// Holds back the background load until its requests have ended, and a moment longer. A huge
/// request that is sent next then finds its window empty, and so is admitted before the death of a
/// partition is noticed.
fn clear_the_way(world: &mut World) {
    let sequencers = Zone::ALL.into_iter().map(|zone| NodeId::Sequencer(LaneId(0), zone));
    sequencers.for_each(|node| world.reserve(node, 3 * SECOND + 50 * MS));
    world.run_for(3 * SECOND);
}

fn all_commit_once_healed(world: &mut World, submission_ids: &[SubmissionId]) {
    let answers: Vec<_> = submission_ids.iter().filter_map(|&id| world.answer(id)).collect();
    assert!(answers.is_empty(), "the large requests were not stuck: {answers:?}");
    world.heal();
    world.demand("the large requests commit", |world| {
        submission_ids.iter().all(|&id| matches!(world.answer(id), Some(Answer::Decided(_, Ok(_)))))
    });
    world.settle();
}

#[test]
fn large_reads_that_wait_for_a_dead_partition_hold_up_no_other_loan() {
    // The smaller loans come unasked, and the larger in fragments.
    for (reads, rows) in [(12, 4), (3, 28)] {
        let mut world = running(3, 0);
        let guilds: Vec<_> =
            (0..=reads).map(|at| fill(&mut world, 1, &format!("guild{at}"), rows)).collect();
        let read = |(at, guild): (usize, &String)| {
            let tags = [guild.clone(), tag(&world, 2, &format!("index{at}"))];
            let draft = export(&world, &format!("own{at}"), &tags);
            (Tenant(10 + at as u32), world.seal(draft))
        };
        let txns: Vec<_> = guilds[1..].iter().enumerate().map(read).collect();
        let send_all = |world: &mut World| {
            // One sequencer's gate might still hold the last when the death is noticed.
            let send = |((tenant, txn), zone): (&(Tenant, _), Zone)| {
                let via = NodeId::Sequencer(LaneId(0), zone);
                world.submit_as(*tenant, via, txn, Wait::Outcome, 60 * SECOND)
            };
            txns.iter().zip(Zone::ALL.into_iter().cycle()).map(send).collect::<Vec<_>>()
        };
        rehearse(&mut world, send_all);
        clear_the_way(&mut world);
        pause(&mut world, 2);
        let stuck = send_all(&mut world);
        world.run_for(3 * SECOND);
        assert!(lent_bytes(&world) >= reads * rows * ROW_BYTES, "the loans are not stuck");

        trades_commit(&mut world, [0, 1]);
        let healthy = export(&world, "other", &guilds[..1]);
        commits_within(&mut world, healthy, SECOND);
        all_commit_once_healed(&mut world, &stuck);
    }
}

#[test]
fn large_updates_that_wait_for_a_dead_partition_wait_on_disk_through_restarts_and_transfers() {
    let mut world = running(2, 0);
    clear_the_way(&mut world);
    pause(&mut world, 1);
    // Through a sequencer each, so that all three are admitted before the death is noticed.
    let write = |zone: Zone| {
        let [guild, index] = [0, 1].map(|on| tag(&world, on, &format!("guild{}", zone.0)));
        let txn = world.seal(update(puts(&guild, 28).chain([Mutation::Add(index.into(), 28)])));
        world.submit(NodeId::Sequencer(LaneId(0), zone), &txn, Wait::Outcome, 60 * SECOND)
    };
    let stuck = Zone::ALL.map(write);
    world.run_for(3 * SECOND);
    trades_commit(&mut world, [0, 0]);

    let [restarted, emptied] = [1, 2].map(|zone| NodeId::Replica(PartitionId(0), Zone(zone)));
    world.crash(restarted, 50 * MS);
    world.restore(emptied, Backup::default(), MS);
    world.run_for(5 * SECOND);
    assert_eq!(world.replica_status(emptied).unwrap().counters.get(Event::TransferFinished), 1);
    for node in [HOST, restarted, emptied] {
        let task_bytes = world.replica_status(node).unwrap().task_bytes as usize;
        assert!(task_bytes < memory().task_bytes / 2, "{node} holds {task_bytes} bytes of tasks");
    }
    // Settling compares each replica's hash with the serial run's, so all three read them back.
    all_commit_once_healed(&mut world, &stuck);
}

#[test]
fn wide_reads_take_turns_to_fetch_their_loans() {
    const ROWS: usize = 12;
    // On faster links, one large loan would have arrived before the next was asked for.
    let (mut world, lenders) = (running(5, 3 * MS), 1..5);
    let guilds = |at| {
        let name = format!("guild{at}");
        lenders.clone().map(|on| fill(&mut world, on, &name, ROWS)).collect::<Vec<_>>()
    };
    let guilds: Vec<_> = (0..4).map(guilds).collect();
    let read = |(at, tags): (usize, &Vec<String>)| {
        let draft = export(&world, &format!("own{at}"), tags);
        send(&mut world, draft)
    };
    let reads: Vec<_> = guilds.iter().enumerate().map(read).collect();

    let (mut peak_bytes, deadline) = (0, world.now() + 10 * SECOND);
    while !reads.iter().all(|&id| matches!(world.answer(id), Some(Answer::Decided(..)))) {
        assert!(world.now() < deadline, "the reads are deadlocked");
        world.run_for(MS);
        peak_bytes = peak_bytes.max(world.replica_status(HOST).unwrap().inbox_bytes as usize);
    }
    let read_bytes = lenders.len() * ROWS * ROW_BYTES;
    assert!((read_bytes..read_bytes + memory().inbox_bytes).contains(&peak_bytes), "{peak_bytes}");
    world.settle();
}

#[test]
fn a_large_write_whose_batch_is_lost_is_sent_again_by_a_sequencer_that_has_no_other_request() {
    let mut world = started(with_small_sent_logs(0));
    let leader = world.lane_leader(LaneId(0)).unwrap();
    let via = NodeId::Sequencer(LaneId(0), leader.zone().plus(1));
    world.reserve(via, 60 * SECOND);
    world.run_for(SECOND);
    let txn = world.seal(update(puts(&tag(&world, 0, "guild"), 28)));
    let sent = world.submit(via, &txn, Wait::Outcome, 3 * SECOND);
    // The leader keeps the gate, so it must live until the batch is on its way.
    world.run_for(10 * MS);
    assert!(world.sequencer_status(leader).unwrap().log_bytes < ROW_BYTES as u64);
    world.kill(leader, 60 * SECOND);
    world.run_for(3 * SECOND);
    assert!(matches!(world.answer(sent), Some(Answer::Decided(_, Ok(_)))));
    assert!(world.sequencer_status(via).unwrap().counters.get(Event::Resubmitted) > 0);
}

#[test]
fn a_large_write_that_waits_at_a_dead_leaders_gate_still_commits() {
    let mut world = started(with_small_sent_logs(0));
    let leader = world.lane_leader(LaneId(0)).unwrap();
    let via = NodeId::Sequencer(LaneId(0), leader.zone().plus(1));
    world.reserve(via, 60 * SECOND);
    world.run_for(SECOND);
    let txn = world.seal(update(puts(&tag(&world, 0, "guild"), 28)));
    world.kill(leader, 60 * SECOND);
    let sent = world.submit(via, &txn, Wait::Outcome, 3 * SECOND);
    world.run_for(3 * SECOND);
    assert!(matches!(world.answer(sent), Some(Answer::Decided(_, Ok(_)))));
}

fn small_puts(tag: &str, rows: usize) -> impl Iterator<Item = Mutation> {
    (0..rows).map(move |row| Mutation::Put(format!("{tag}small{row}").into(), "1".into()))
}

#[test]
fn a_task_that_waits_for_room_in_the_sent_log_leaves_the_inbox_to_the_older_task_that_frees_it() {
    // The loans and the shares are half of the largest and the least. The gates would spread seven
    // full runs over so long a time that the last were refused.
    const ROWS: usize = 16;
    // On faster links, a large loan would arrive before anything else could happen.
    let mut scenario = with_small_sent_logs(3 * MS);
    let Memory { inbox_bytes, sent_log_bytes, .. } = &mut scenario.settings.memory;
    (*inbox_bytes, *sent_log_bytes) = (*inbox_bytes / 2, *sent_log_bytes / 2);
    let mut world = started(scenario);
    let [older_rows, younger_rows] = ["a", "b"].map(|name| fill(&mut world, 1, name, ROWS));
    let audited = ["c", "d", "e", "f"].map(|name| fill(&mut world, 0, name, ROWS));
    // Checks a tag's rows, and runs on the partition of the tag `own`, which has more of its keys.
    let audit = |rows: &str, own: &str, abroad: Vec<Mutation>| {
        let check =
            |row| Check { key: format!("{rows}{row}").into(), condition: Condition::Exists };
        let mutations = small_puts(own, 2 * ROWS).chain(abroad);
        let op =
            Op::Update { checks: (0..ROWS).map(check).collect(), mutations: mutations.collect() };
        Draft { id: None, accesses: Vec::new(), op }
    };
    let [first, second] = ["first", "second"].map(|name| tag(&world, 0, name));
    let abroad = [0, 1, 2, 3, 4].map(|at| tag(&world, 1, &format!("abroad{at}")));

    // The older task waits behind a trade with partition 2. The four audits wait behind that task,
    // and their loans fill partition 0's sent log just after the younger task has booked there.
    let trade = update(small_puts(&first, 3).chain(small_puts(&tag(&world, 2, "wallet"), 1)));
    let older =
        audit(&older_rows, &first, abroad[..4].iter().flat_map(|it| small_puts(it, 1)).collect());
    let filler = |at: usize| audit(&audited[at], &abroad[at], Vec::new());
    // Its return is too large for the room that is kept for light rows.
    let large = Mutation::Put(abroad[4].clone().into(), vec![b'x'; 70_000].into());
    let younger = audit(&younger_rows, &second, vec![large]);
    let drafts = [trade, older, filler(0), younger, filler(1), filler(2), filler(3)];
    // One token sends them all.
    let send_all = |world: &mut World| {
        let send = |(draft, at): (&Draft, u8)| {
            let (txn, via) = (
                world.seal(draft.clone()),
                NodeId::Sequencer(LaneId((at / 3).into()), Zone(at % 3)),
            );
            let id = world.submit_as(Tenant(100), via, &txn, Wait::Outcome, 60 * SECOND);
            world.run_for(if at < 4 { 15 * MS } else { 5 * MS });
            id
        };
        drafts.iter().zip(0..).map(send).collect::<Vec<_>>()
    };
    rehearse(&mut world, send_all);
    let awaited = |world: &World| world.tally().counters.get(Event::AwaitedSentLog);
    let before = awaited(&world);
    for zone in Zone::ALL {
        world.pause(NodeId::Replica(PartitionId(2), zone), 3 * SECOND);
    }
    let sent = send_all(&mut world);
    world.run_for(40 * SECOND);
    assert!(awaited(&world) > before);
    for answer in sent.iter().map(|&id| world.answer(id)) {
        assert!(matches!(answer, Some(Answer::Decided(_, Ok(_)))), "{answer:?}");
    }
    world.settle();
}

/// Sends a trade between partitions 0 and 1 every 50 ms, and demands that each commits.
fn check_out_as(world: &mut World, tenant: Tenant, span_us: Micros) {
    let trade = |number| {
        let wallets = [0, 1].map(|at| tag(world, at, &format!("wallet{number}")));
        let txn = world.seal(update(wallets.map(|it| Mutation::Add(it.into(), 1))));
        let id = world.submit_as(tenant, VIA, &txn, Wait::Outcome, SECOND);
        world.run_for(50 * MS);
        id
    };
    let trades: Vec<_> = (0..span_us / (50 * MS)).map(trade).collect();
    world.run_for(SECOND);
    for answer in trades.iter().map(|&id| world.answer(id)) {
        assert!(matches!(answer, Some(Answer::Decided(_, Ok(_)))), "{answer:?}");
    }
}

/// Sends a read of each guild at once, through sequencers that have no other request.
fn export_as(world: &mut World, tenant: Tenant, guilds: &[String]) -> Vec<SubmissionId> {
    let send = |(guild, at): (&String, u8)| {
        let txn = world.seal(export(world, "own", std::slice::from_ref(guild)));
        let via = NodeId::Sequencer(LaneId((at / 3).into()), Zone(at % 3));
        world.submit_as(tenant, via, &txn, Wait::Outcome, 60 * SECOND)
    };
    guilds.iter().zip(3..).map(send).collect()
}

fn lent_bytes(world: &World) -> usize {
    world.replica_status(NodeId::Replica(PartitionId(1), Zone(0))).unwrap().sent_log_bytes as usize
}

#[test]
fn large_loans_that_are_stuck_in_the_sent_log_do_not_stop_the_same_tokens_checkout() {
    let (mut world, game) = (started(with_small_sent_logs(0)), Tenant(10));
    let guilds = ["a", "b", "c", "d"].map(|name| fill(&mut world, 1, name, 28));
    rehearse(&mut world, |world| export_as(world, game, &guilds));
    // Beside a burst of the background load, the gates would hold some exports until `own` is known to be stuck.
    Topology { lanes: 3, partitions: 3 }.sequencers().for_each(|it| world.reserve(it, 3200 * MS));
    world.run_for(3 * SECOND);
    pause(&mut world, 2);
    let own = tag(&world, 0, "own");
    let keys = (0..3).map(|row| format!("{own}{row}")).chain([tag(&world, 2, "wallet")]);
    send(&mut world, update(keys.map(|key| Mutation::Add(key.into(), 1))));
    world.run_for(20 * MS);
    export_as(&mut world, game, &guilds);
    check_out_as(&mut world, game, 15 * SECOND);
    assert!(lent_bytes(&world) > memory().sent_log_bytes / 4 * 3, "the loans are not stuck");
    world.heal();
    world.settle();
}

#[test]
fn a_host_checkpoints_once_an_epoch_of_large_loans_has_finished() {
    let (mut world, game) = (started(with_small_sent_logs(0)), Tenant(10));
    let guilds = ["a", "b", "c"].map(|name| fill(&mut world, 1, name, 28));
    rehearse(&mut world, |world| export_as(world, game, &guilds));
    for _ in 0..3 {
        let reads = export_as(&mut world, game, &guilds);
        world.demand("the reads end", |world| reads.iter().all(|&id| world.answer(id).is_some()));
        // Long enough for a watermark to travel, and well short of the checkpoint interval.
        world.run_for(3 * SECOND);
        assert!(lent_bytes(&world) < memory().checkpoint_bytes, "{} bytes", lent_bytes(&world));
    }
}

#[test]
fn arguments_that_were_read_back_return_to_disk_if_their_task_must_wait_for_the_sent_log() {
    let (mut world, game) = (started(with_small_sent_logs(0)), Tenant(10));
    let guild = fill(&mut world, 0, "guild", 28);
    // With one replica, partition 1 lets partition 0 forget nothing that it has lent.
    for zone in [Zone(1), Zone(2)] {
        world.pause(NodeId::Replica(PartitionId(1), zone), 600 * SECOND);
    }
    let borrow = |world: &mut World, tenant| {
        let own = (0..3).map(|row| Access::read(format!("{}{row}", tag(world, 1, "own"))));
        let accesses = own.chain([Access::read(guild.clone()).as_prefix()]).collect();
        let txn = world.seal(Draft { id: None, accesses, op: Op::Read });
        world.submit_as(tenant, VIA, &txn, Wait::Outcome, 60 * SECOND);
        world.run_for(SECOND);
    };
    borrow(&mut world, game);

    let [own, copy, index] = [0, 1, 2].map(|on| tag(&world, on, "import"));
    let txn = world.seal(update(puts(&own, 24).chain(puts(&copy, 1)).chain(small_puts(&index, 1))));
    // A huge request waits for its sequencer's turn, and may be refused meanwhile. So partition 2
    // stops only once the import has been appended, which is well before its epoch.
    let via = world.lane_leader(LaneId(1)).unwrap();
    let submit = |world: &mut World| world.submit_as(game, via, &txn, Wait::Outcome, 60 * SECOND);
    let (mut import, deadline) = (submit(&mut world), world.now() + 10 * SECOND);
    while (world.sequencer_status(via).unwrap().log_bytes as usize) < 25 * ROW_BYTES {
        assert!(world.now() < deadline, "the import is not admitted");
        if matches!(world.answer(import), Some(Answer::Refused(_))) {
            import = submit(&mut world);
        }
        world.run_for(MS);
    }
    for zone in Zone::ALL {
        world.pause(NodeId::Replica(PartitionId(2), zone), 6 * SECOND);
    }
    (20..23).for_each(|tenant| borrow(&mut world, Tenant(tenant)));
    world.run_for(8 * SECOND);

    let host = world.replica_status(HOST).unwrap();
    assert!(host.counters.get(Event::AwaitedSentLog) > 0);
    assert!(host.counters.get(Event::ArgumentsStored) >= 2, "they went to disk only once");
    assert!((host.task_bytes as usize) < ROW_BYTES, "{} bytes of tasks", host.task_bytes);
    all_commit_once_healed(&mut world, &[import]);
}
