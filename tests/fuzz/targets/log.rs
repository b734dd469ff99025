//! A sequencer's log with damaged, misplaced and missing segments. It must be called corrupt, or
//! open as a state that was once true, and then take a write.

#![no_main]

use std::sync::LazyLock;

use lockstep_fuzz::damage::{self, Damage, Files};
use lockstep_model::store::{Entry, EntryId, Fault, LogId, LogWrite, StoredLog, Vote};
use lockstep_storage::LogStore;
use tempfile::TempDir;

const SEGMENT_BYTES: u64 = 512;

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
        images.push(damage::read(dir.path()));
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

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u8, Damage)>)| {
    let ((states, images), (image, damages)) = (&*LIFE, input);
    let dir = damage::write(&damage::inflict(&images[usize::from(image) % images.len()], damages));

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
