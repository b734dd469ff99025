//! Large requests that wait, for a dead partition or for each other, on replicas with the least
//! memory budget. They must neither stop other requests nor take more than their share.

use lockstep_model::{
    Event, LaneId, Memory, NodeId, Output, PartitionId, Tenant, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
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

/// Each token's first request is admitted at once with the full allowance, so each has a new token.
fn send(world: &mut World, draft: Draft) -> SubmissionId {
    let (txn, tenant) = (world.seal(draft), Tenant((world.now() / MS) as u32 + 100));
    let submission_id = world.submit_as(tenant, VIA, &txn, Wait::Outcome, 60 * SECOND);
    world.run_for(MS);
    submission_id
}

fn commits_within(world: &mut World, draft: Draft, span_us: Micros) -> Output {
    let (submission_id, deadline) = (send(world, draft), world.now() + span_us);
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
        pause(&mut world, 2);
        let read = |(at, guild): (usize, &String)| {
            let tags = [guild.clone(), tag(&world, 2, &format!("index{at}"))];
            let draft = export(&world, &format!("own{at}"), &tags);
            send(&mut world, draft)
        };
        let stuck: Vec<_> = guilds[1..].iter().enumerate().map(read).collect();
        world.run_for(3 * SECOND);

        trades_commit(&mut world, [0, 1]);
        let healthy = export(&world, "other", &guilds[..1]);
        commits_within(&mut world, healthy, SECOND);
        all_commit_once_healed(&mut world, &stuck);
    }
}

#[test]
fn large_updates_that_wait_for_a_dead_partition_wait_on_disk_through_restarts_and_transfers() {
    let mut world = running(2, 0);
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
