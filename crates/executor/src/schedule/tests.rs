//! A scheduler alone, with reads of huge and of cold rows.

use lockstep_model::{
    LaneId, NodeId, Zone,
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
    let restored = Restored { summary: Summary::default(), records, slot_sums: Default::default() };
    Scheduler::restore(restored, &settings, &tuning, (PartitionId(0), &config), 1, now)
}

fn in_turn(act: impl FnOnce(&mut Turn)) {
    let (now, counters) = (Time::default(), &mut Counters::default());
    act(&mut Turn { now, replaying: false, runtime: &mut NoProcedures, counters })
}

/// Admits a first slice, with a read of each of these lists.
fn admit_reads(scheduler: &mut Scheduler, reads: impl IntoIterator<Item = Vec<Access>>) {
    let (mut txns, mut count) = (Vec::new(), 0);
    for accesses in reads {
        let read = Draft { id: None, accesses, op: Op::Read };
        codec::append(&mut txns, &Raw(&codec::encode(&read.seal(0).unwrap())));
        count += 1;
    }
    let batch = BatchId { origin: ORIGIN, boot: 1, number: 1 };
    let envelope = Envelope { index: 0, batch, ordinal: 0, expired: false };
    let locals = vec![(envelope, Section { first_ordinal: 0, count, txns: txns.into() })];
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
        attempts += scheduler.ready.len();
        in_turn(|turn| scheduler.run_ready(usize::MAX, false, turn));
        jobs.extend(scheduler.take_loads(Time::default()));
        let Some((groups, ticket)) = jobs.pop_front() else { break };
        urgencies.push(ticket.urgency);
        let loads = groups.into_iter().flat_map(|group| group.loads);
        let loaded = loads.map(|load| Loaded { load, rows: Vec::new(), stopped_at: None });
        scheduler.loaded(loaded.collect(), ticket);
    }
    assert_eq!(scheduler.unfinished(), 0);
    (attempts, urgencies)
}

#[test]
fn a_read_of_many_cold_keys_is_attempted_again_only_once() {
    assert_eq!(read_cold(1000).0, 2);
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
        scheduler.loaded(loaded.collect(), ticket);
    }
    assert_eq!((scanned, scheduler.unfinished()), (prefixes, 0));
}
