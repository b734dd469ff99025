//! A sequencer's log with damaged, misplaced and missing segments. It must be called corrupt, or
//! open as a state that was once true, and then take a write.

#![no_main]

use std::{collections::BTreeMap, ffi::OsString, fs, sync::LazyLock};

use arbitrary::Arbitrary;
use lockstep_model::store::{Entry, EntryId, Fault, LogId, LogWrite, StoredLog, Vote};
use lockstep_storage::LogStore;
use tempfile::TempDir;

const SEGMENT_BYTES: u64 = 512;

type Files = Vec<(OsString, Vec<u8>)>;

#[derive(Arbitrary, Debug)]
enum Damage<'a> {
    Overwrite { at: u16, bytes: &'a [u8] },
    Zero { at: u16, count: u8 },
    Truncate { at: u16 },
    Misdirect { at: u16, source: u8, from: u16, count: u16 },
    Rename { number: u64 },
    Delete,
}

/// Every state that a log has been in, and its files at several of those times.
static LIFE: LazyLock<(Vec<[StoredLog; 2]>, Vec<Files>)> = LazyLock::new(|| {
    let (dir, mut rng) = (TempDir::new().unwrap(), fastrand::Rng::with_seed(1));
    let (mut states, mut images) = (vec![<[StoredLog; 2]>::default()], Vec::new());
    for _ in 0..8 {
        let mut store = LogStore::open_with(dir.path(), SEGMENT_BYTES).unwrap().0;
        for _ in 0..8 {
            let mut logs = states.last().unwrap().clone();
            let id = [LogId::Lane, LogId::Epochs][rng.usize(..2)];
            let write = next_write(id, &logs[id as usize], &mut rng);
            logs[id as usize].apply(&write);
            store.write(&[write]).unwrap();
            states.push(logs);
        }
        drop(store);
        let files = fs::read_dir(&dir).unwrap().map(Result::unwrap);
        let files = files.map(|file| (file.file_name(), fs::read(file.path()).unwrap()));
        images.push(files.collect::<BTreeMap<_, _>>().into_iter().collect());
    }
    (states, images)
});

fn next_write(id: LogId, log: &StoredLog, rng: &mut fastrand::Rng) -> LogWrite {
    let last = log.base.index + log.entries.len() as u64;
    let base = EntryId { index: rng.u64(log.base.index..=last), ..EntryId::default() };
    let data = vec![rng.u8(..); rng.usize(..90)].into();
    LogWrite {
        log: id,
        vote: (rng.u8(..4) == 0).then_some(Vote { term: last, member: 1, ..Vote::default() }),
        clear: false,
        base: (rng.u8(..8) == 0).then_some(base),
        entries: vec![Entry { index: last + 1, term: 1, data }],
    }
}

fn inflict(files: &mut Files, victim: u8, damage: Damage) {
    let index = usize::from(victim) % files.len();
    let paste = |at: u16, bytes: &[u8], files: &mut Files| {
        let (file, at) = (&mut files[index].1, usize::from(at) % 1024);
        file.resize(file.len().max(at + bytes.len()), 0);
        file[at..][..bytes.len()].copy_from_slice(bytes);
    };
    match damage {
        Damage::Overwrite { at, bytes } => paste(at, bytes, files),
        Damage::Zero { at, count } => paste(at, &vec![0; count.into()], files),
        Damage::Truncate { at } => files[index].1.truncate(usize::from(at) % 1024),
        Damage::Misdirect { at, source, from, count } => {
            let source = files[usize::from(source) % files.len()].1.iter().copied();
            let bytes: Vec<_> = source.skip(usize::from(from) % 1024).take(count.into()).collect();
            paste(at, &bytes, files);
        }
        Damage::Rename { number } => files[index].0 = format!("{number:012}.log").into(),
        Damage::Delete if files.len() > 1 => drop(files.remove(index)),
        Damage::Delete => {}
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u8, Damage)>)| {
    let ((states, images), (image, damages)) = (&*LIFE, input);
    let mut files = images[usize::from(image) % images.len()].clone();
    damages.into_iter().for_each(|(victim, damage)| inflict(&mut files, victim, damage));
    let dir = TempDir::new().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());

    let (mut store, lane, epochs) = match LogStore::open_with(dir.path(), SEGMENT_BYTES) {
        Err(Fault::Corrupt(_)) => return,
        opened => opened.unwrap(),
    };
    let mut logs = [lane, epochs];
    assert!(states.contains(&logs), "it was never {logs:?}");

    let write = next_write(LogId::Lane, &logs[0], &mut fastrand::Rng::with_seed(2));
    logs[0].apply(&write);
    store.write(&[write]).unwrap();
    drop(store);
    match LogStore::open_with(dir.path(), SEGMENT_BYTES) {
        Err(Fault::Corrupt(_)) => {}
        reopened => assert_eq!(reopened.map(|(_, lane, epochs)| [lane, epochs]).unwrap(), logs),
    }
});
