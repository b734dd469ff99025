//! The log store against [`StoredLog::apply`], with tiny segments so that they turn over often.

use std::{fs, os::unix::fs::FileExt};

use fastrand::Rng;
use lockstep_model::{
    Incarnation,
    store::{Entry, EntryId, LogId, Vote},
};
use proptest::prelude::*;
use tempfile::TempDir;

use super::*;

const TINY_SEGMENT_BYTES: u64 = 1024;

pub type Logs = [StoredLog; 4];

pub fn open(dir: &Path) -> Result<(LogStore, Logs), Fault> {
    let (store, lane, epochs) = LogStore::open_with(dir, TINY_SEGMENT_BYTES)?;
    let [first_ward, second_ward] = store.ward_logs();
    Ok((store, [lane, epochs, first_ward, second_ward]))
}

fn append(log: LogId, indexes: std::ops::Range<u64>, rng: &mut Rng) -> LogWrite {
    let entry = |index| {
        let data: Vec<u8> = (0..rng.usize(..120)).map(|_| rng.u8(..)).collect();
        Entry { index, term: rng.u64(..9), data: data.into() }
    };
    LogWrite { log, vote: None, clear: false, base: None, entries: indexes.map(entry).collect() }
}

fn base(index: u64) -> Option<EntryId> {
    Some(EntryId { index, ..EntryId::default() })
}

/// Anything that Raft might do next: vote, append, overwrite a suffix, trim, or start afresh.
pub fn any_write(logs: &Logs, rng: &mut Rng) -> LogWrite {
    let id = LogId::ALL.get(rng.usize(..6)).copied().unwrap_or(LogId::Lane);
    let log = &logs[id as usize];
    let (mut first, mut last) = (log.base.index, log.base.index + log.entries.len() as u64);
    let clear = rng.u8(..40) == 0;
    if clear {
        first = rng.u64(..last + 20);
        last = first;
    } else if rng.u8(..8) == 0 {
        first = rng.u64(first..=last);
    }
    let from = if rng.u8(..8) == 0 { rng.u64(first..=last) } else { last } + 1;
    LogWrite {
        vote: (rng.u8(..8) == 0).then(|| Vote {
            term: rng.u64(..9),
            member: rng.u64(..4),
            intact_for: rng.bool().then(|| Incarnation { number: rng.u32(..3), lot: rng.u32(..) }),
            ..Vote::default()
        }),
        clear,
        base: base(first).filter(|_| clear || first != log.base.index),
        ..append(id, from..from + rng.u64(..4), rng)
    }
}

/// Makes random writes, and adds the state after each to `history`.
fn write_some(store: &mut LogStore, history: &mut Vec<Logs>, count: usize, rng: &mut Rng) {
    for _ in 0..count {
        let mut logs = history.last().unwrap().clone();
        let mut writes = Vec::new();
        for _ in 0..rng.usize(1..4) {
            let write = any_write(&logs, rng);
            logs[write.log as usize].apply(&write);
            writes.push(write);
        }
        store.write(&writes).unwrap();
        history.push(logs);
    }
}

fn segment_files(dir: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    files
}

/// A closed store, and every state that it has been in.
fn used_store(rng: &mut Rng) -> (TempDir, Vec<Logs>) {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, empty) = open(dir.path()).unwrap();
    let mut history = vec![empty];
    write_some(&mut store, &mut history, rng.usize(1..40), rng);
    (dir, history)
}

/// Whether this is a state that the store has been in, with the last one's epochs, votes and bases.
fn lacks_at_most_lanes_tails(found: &Logs, history: &[Logs]) -> bool {
    let noted = |logs: &Logs| {
        (logs[LogId::Epochs as usize].clone(), logs.each_ref().map(|log| (log.vote, log.base)))
    };
    let last = noted(history.last().unwrap());
    history.iter().rev().take_while(|logs| noted(logs) == last).any(|logs| logs == found)
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64, max_shrink_iters: 0, failure_persistence: None, ..Default::default()
    })]

    #[test]
    fn what_was_written_is_there_after_every_restart(seed: u64) {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(seed));
        let mut history = vec![Logs::default()];
        for _ in 0..6 {
            let (mut store, found) = open(dir.path()).unwrap();
            prop_assert_eq!(&found, history.last().unwrap());
            write_some(&mut store, &mut history, rng.usize(..20), rng);
        }
    }

    #[test]
    fn a_torn_write_is_forgotten_and_the_log_goes_on(seed: u64) {
        let rng = &mut Rng::with_seed(seed);
        let (dir, mut history) = used_store(rng);
        let (mut store, logs) = open(dir.path()).unwrap();
        let newest = store.contents.newest();
        let (mut number, mut offset, mut opening) = (newest.number, newest.bytes, None);
        if rng.bool() {
            (number, offset, opening) = (number + 1, 0, Some(store.contents.opening()));
        }
        let salt = store.salt;
        drop(store);

        // Any part of the write may miss the disk, even its beginning.
        let mut bytes = Vec::new();
        let writes = vec![any_write(&logs, rng)].into();
        Record { opening, writes }.encode(salt.address(number, offset), &mut bytes);
        let from = rng.usize(..bytes.len());
        let missed = from..rng.usize(from + 1..=bytes.len());
        bytes[missed].iter_mut().for_each(|byte| *byte = !*byte);
        let file = File::options().write(true).open(janitor::segment_path(dir.path(), number));
        file.unwrap().write_all_at(&bytes, offset).unwrap();

        let (mut store, found) = open(dir.path()).unwrap();
        prop_assert_eq!(&found, history.last().unwrap());
        write_some(&mut store, &mut history, 5, rng);
        drop(store);
        prop_assert_eq!(&open(dir.path()).unwrap().1, history.last().unwrap());
    }

    #[test]
    fn a_flipped_bit_is_reported_or_harmless(seed: u64) {
        let rng = &mut Rng::with_seed(seed);
        let (dir, history) = used_store(rng);
        let path = rng.choice(segment_files(dir.path())).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        let at = rng.usize(..bytes.len());
        bytes[at] ^= 1 << rng.u8(..8);
        fs::write(path, bytes).unwrap();
        match open(dir.path()) {
            Ok((_, found)) => prop_assert!(lacks_at_most_lanes_tails(&found, &history)),
            Err(fault) => prop_assert!(matches!(fault, Fault::Corrupt(_)), "{fault}"),
        }
    }

    #[test]
    fn a_lost_or_mangled_file_is_reported_or_harmless(seed: u64) {
        let rng = &mut Rng::with_seed(seed);
        let (dir, history) = used_store(rng);
        let path = rng.choice(segment_files(dir.path())).unwrap();
        let bytes = fs::read(&path).unwrap();
        match rng.u8(..3) {
            0 => fs::remove_file(path),
            1 => fs::write(path, &bytes[..rng.usize(..bytes.len())]),
            _ => fs::write(path, bytes.iter().map(|_| rng.u8(..)).collect::<Vec<_>>()),
        }
        .unwrap();
        match open(dir.path()) {
            Ok((_, found)) => prop_assert!(lacks_at_most_lanes_tails(&found, &history)),
            Err(fault) => prop_assert!(matches!(fault, Fault::Corrupt(_)), "{fault}"),
        }
    }
}

#[test]
fn an_idle_log_does_not_stop_the_busy_one_from_freeing_the_disk() {
    let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(1));
    let idle = append(LogId::Epochs, 1..3, rng);
    open(dir.path()).unwrap().0.write(std::slice::from_ref(&idle)).unwrap();
    let (mut store, _) = open(dir.path()).unwrap();
    let mut index = 1;
    while store.contents.newest().number < 100 {
        let write = append(LogId::Lane, index..index + 4, rng);
        store.write(&[LogWrite { base: base(index - 1), ..write }]).unwrap();
        index += 4;
    }
    drop(store);
    assert!(segment_files(dir.path()).len() < 20);
    assert_eq!(open(dir.path()).unwrap().1[1].entries, idle.entries);
}

#[test]
fn a_value_that_forges_addresses_does_not_make_a_recycled_segment_look_corrupt() {
    // A writer who knows the format, and has a log of his own to learn a salt from.
    let own = tempfile::tempdir().unwrap();
    let guess = open(own.path()).unwrap().0.salt;
    let reopens_after_forgery = |knows_the_salt: bool| {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(1));
        let (mut store, _) = open(dir.path()).unwrap();
        let salt = if knows_the_salt { store.salt } else { guess };
        let mut write = append(LogId::Lane, 1..2, rng);
        write.entries[0].data = vec![0xAA; 400].into();
        // Or it would go to the second segment, if that is ready by now.
        store.capacity_bytes = u64::MAX;
        store.write(&[write]).unwrap();
        drop(store);

        // The first segment becomes the spare. The value in it names a place in its next life.
        let mut bytes = fs::read(janitor::segment_path(dir.path(), 1)).unwrap();
        let at = bytes.windows(32).position(|run| run == [0xAA; 32]).unwrap();
        bytes[at..at + 16].copy_from_slice(&salt.address(2, at as u64));
        fs::write(janitor::segment_path(dir.path(), 2), bytes).unwrap();
        open(dir.path()).is_ok()
    };
    assert!(!reopens_after_forgery(true), "only the salt stands in the way");
    assert!(reopens_after_forgery(false));
}

#[test]
fn a_log_without_its_salt_is_corrupt_and_not_empty() {
    let (dir, _) = used_store(&mut Rng::with_seed(1));
    fs::remove_file(dir.path().join("salt")).unwrap();
    assert!(matches!(open(dir.path()), Err(Fault::Corrupt(why)) if why.contains("salt")));
}

#[test]
fn after_the_disk_fills_no_write_is_acknowledged_again() {
    let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(1));
    let (mut store, _) = open(dir.path()).unwrap();
    let full = File::options().write(true).open("/dev/full").unwrap();
    let healthy = std::mem::replace(&mut store.file, full);
    store.capacity_bytes = u64::MAX;
    let write = [append(LogId::Lane, 1..2, rng)];
    assert!(matches!(store.write(&write), Err(Fault::Disk(why)) if why.contains("No space")));
    store.file = healthy;
    assert!(store.write(&write).is_err());
}

#[test]
fn a_change_to_a_records_format_comes_with_a_new_version() {
    lockstep_model::assert_formats!((19, "e010fa5fb5f86d00"), [LogId, record::Record]);
}
