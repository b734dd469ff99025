//! A scheduler alone, with reads of huge and of cold rows.

use std::collections::VecDeque;

use lockstep_model::{
    Allowance, LaneId, NodeId, Size, Zone,
    codec::{self, Raw},
    limits,
    log::{BatchId, Section},
    message::Addressed,
    slice::{Envelope, Slice},
    txn::{Access, Draft, Op},
};

use super::*;
use crate::{
    job::Urgency,
    no_procedures::NoProcedures,
    state::{Load, Loaded, Records},
};

const ORIGIN: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));

fn empty() -> Scheduler {
    let settings = Settings::default();
    let config = Config::first(lockstep_model::Topology { partitions: 1, lanes: 1 }).into();
    let records = Records::new(&settings, Default::default());
    let (tuning, now) = (Tuning::derive(&settings).unwrap(), Time::default());
    let restored = Restored {
        summary: Summary::default(),
        records,
        slot_sums: Default::default(),
        fetched_from: None,
    };
    Scheduler::restore(restored, &settings, &tuning, (PartitionId(0), &config), 1, now)
}

fn in_turn(act: impl FnOnce(&mut Turn)) {
    let (now, counters) = (Time::default(), &mut Counters::default());
    act(&mut Turn { now, replaying: false, runtime: &mut NoProcedures, counters })
}

/// Admits a first slice, with a read of each of these lists.
fn admit_reads(scheduler: &mut Scheduler, reads: impl IntoIterator<Item = Vec<Access>>) {
    admit_reads_within(None, scheduler, reads);
}

fn admit_reads_within(
    allowance: Option<Allowance>,
    scheduler: &mut Scheduler,
    reads: impl IntoIterator<Item = Vec<Access>>,
) {
    let (mut txns, mut count) = (Vec::new(), 0);
    for accesses in reads {
        let mut read = Draft { id: None, accesses, op: Op::Read }.seal(0).unwrap();
        read.read_write_set.allowance = allowance.unwrap_or(read.read_write_set.allowance);
        codec::append(&mut txns, &Raw(&codec::encode(&read)));
        count += 1;
    }
    let batch = BatchId { origin: ORIGIN, boot: 1, number: 1 };
    let envelope = Envelope { index: 0, batch, ordinal: 0, expired: false };
    let locals = vec![(envelope, Section { first_ordinal: 0, count, txns: txns.into() }.into())];
    let (epoch, (time, rounds)) = (Epoch(1), Default::default());
    let slices = vec![Slice { epoch, time, rounds, locals, ..Slice::default() }];
    let through = Stamp { epoch, ..Stamp::default() };
    in_turn(|turn| {
        scheduler.admit(&Slices { after: Epoch(0), slices, through, time, head: None }, turn);
        scheduler.admit_locals(usize::MAX, turn);
    });
}

#[test]
fn a_slice_of_huge_reads_is_answered_over_several_turns_and_in_full() {
    let mut scheduler = empty();
    let row = |number| (format!("{{a}}{number:02}").into(), vec![0; limits::VALUE_BYTES].into());
    let cache = &mut scheduler.performer.state.cache;
    let started = cache.start_loads(1);
    let rows = (0..15).map(row).collect();
    cache.fill(Loaded { load: Load::Tag("a".into()), rows, stopped_at: None }, started);

    let prefixes = ["{a}"; 80].into_iter().chain(["{a}none"]);
    admit_reads(&mut scheduler, prefixes.map(|prefix| vec![Access::read(prefix).as_prefix()]));
    let mut answered = 0;
    while answered < 81 {
        in_turn(|turn| scheduler.run_ready(usize::MAX, false, turn));
        let sent = &std::mem::take(&mut scheduler.performer.outgoing).exec_results[&ORIGIN];
        assert!(sent.len() <= 2 * limits::TXN_BYTES, "{} bytes in one turn", sent.len());
        answered += codec::each::<Addressed>(sent).count();
    }
    assert_eq!((answered, scheduler.unfinished()), (81, 0));
}

/// Runs a read of so many unknown tags. Gives how often it was attempted in the queue, and the
/// urgencies of its jobs.
fn read_cold(tags: usize) -> (usize, Vec<Urgency>) {
    let (mut scheduler, mut jobs) = (empty(), VecDeque::new());
    let accesses = (0..tags).map(|number| Access::read(number.to_string()));
    admit_reads(&mut scheduler, [accesses.collect()]);
    let (mut attempts, mut urgencies) = (0, Vec::new());
    loop {
        attempts += scheduler.ready.upcoming().count();
        in_turn(|turn| scheduler.run_ready(usize::MAX, false, turn));
        jobs.extend(scheduler.take_loads(Time::default()));
        let Some((groups, ticket)) = jobs.pop_front() else { break };
        urgencies.push(ticket.urgency);
        let loads = groups.into_iter().flat_map(|group| group.loads);
        let loaded = loads.map(|load| Loaded { load, rows: Vec::new(), stopped_at: None });
        scheduler.loaded(loaded.collect(), ticket, &mut Counters::default());
    }
    assert_eq!(scheduler.unfinished(), 0);
    (attempts, urgencies)
}

#[test]
fn a_read_of_many_cold_keys_is_attempted_again_only_once() {
    assert_eq!(read_cold(1000).0, 1);
}

#[test]
fn a_payers_loads_yield_the_processor_only_while_they_are_many() {
    assert!(read_cold(50).1.iter().all(|it| *it == Urgency::Load));
    assert!(read_cold(200).1.iter().all(|it| *it == Urgency::Bulk));
}

#[test]
fn a_backlog_of_cold_scans_is_read_oldest_first() {
    let (mut scheduler, mut jobs) = (empty(), VecDeque::new());
    let prefixes = Vec::from_iter((0..100).map(|tag| format!("{{{tag}}}/")));
    admit_reads(&mut scheduler, prefixes.iter().map(|it| vec![Access::read(&it[..]).as_prefix()]));
    let mut scanned = Vec::new();
    loop {
        in_turn(|turn| scheduler.run_ready(usize::MAX, false, turn));
        jobs.extend(scheduler.take_loads(Time::default()));
        let Some((groups, ticket)) = jobs.pop_front() else { break };
        let loaded = groups.into_iter().flat_map(|group| group.loads).map(|load| {
            if let Load::Prefix { prefix, .. } = &load {
                scanned.push(String::from_utf8(prefix.to_vec()).unwrap());
            }
            // Every tag turns out too large for its first load.
            let stopped_at = matches!(load, Load::Tag(_)).then(Default::default);
            Loaded { load, rows: Vec::new(), stopped_at }
        });
        scheduler.loaded(loaded.collect(), ticket, &mut Counters::default());
    }
    assert_eq!((scanned, scheduler.unfinished()), (prefixes, 0));
}

/// Works off reads of 20 inventories of 50 KB each, twice over the same players, with a disk that prefers one kind of job.
/// Gives the most that the cache has held.
fn peak_bytes_of_a_census(memory: Memory, prefers_scans: bool) -> usize {
    let (mut scheduler, mut jobs, mut peak_bytes) = (empty(), VecDeque::new(), 0);
    scheduler.memory = memory;
    scheduler.performer.state.cache = Cache::new(memory.cache_bytes, 1);
    let prefix = |player: usize| format!("{{{player}}}/");
    let answer = |load: Load| {
        let (rows, stopped_at) = match &load {
            Load::Prefix { prefix, .. } => (vec![(prefix.clone(), vec![0; 50_000].into())], None),
            _ => (Vec::new(), Some(Default::default())),
        };
        Loaded { load, rows, stopped_at }
    };
    let cache = &mut scheduler.performer.state.cache;
    for player in (0..4000).step_by(2) {
        let started = cache.start_loads(1);
        cache.fill(answer(Load::Tag(prefix(player).into())), started);
    }
    let scans =
        |first: usize| (first..first + 20).map(|it| Access::read(prefix(it % 4000)).as_prefix());
    let allowance = Allowance::covering(Size { rows: 40, bytes: 1 << 20 }, 0);
    admit_reads_within(
        Some(allowance),
        &mut scheduler,
        (0..8000).step_by(20).map(|it| scans(it).collect()),
    );
    for _ in 0..100_000 {
        in_turn(|turn| scheduler.run_ready(usize::MAX, false, turn));
        scheduler.performer.outgoing = Outgoing::default();
        jobs.extend(scheduler.take_loads(Time::default()));
        peak_bytes = peak_bytes.max(scheduler.state().cache.bytes());
        scheduler.evict(&mut Counters::default());
        let next = jobs.iter().position(|it| (it.1.urgency == Urgency::Scan) == prefers_scans);
        if let Some((groups, ticket)) = jobs.remove(next.unwrap_or(0)) {
            let loads = groups.into_iter().flat_map(|group| group.loads);
            scheduler.loaded(loads.map(answer).collect(), ticket, &mut Counters::default());
        } else if scheduler.unfinished() == 0 {
            return peak_bytes;
        }
    }
    panic!("{} reads have not finished", scheduler.unfinished());
}

#[test]
fn a_backlog_of_wide_cold_reads_does_not_overfill_the_cache() {
    let memory =
        Memory { cache_bytes: 16 << 20, load_bytes: 4 << 20, ..Settings::default().memory };
    for prefers_scans in [true, false] {
        let peak_bytes = peak_bytes_of_a_census(memory, prefers_scans);
        assert!(peak_bytes < memory.cache_bytes + 4 * memory.load_bytes, "{peak_bytes} bytes");
    }
}
