//! A replica's store with damaged, misplaced and missing tables. Each read must be called corrupt, or give
//! exactly what was committed.

#![no_main]

use std::{collections::BTreeMap, fmt::Debug, sync::LazyLock};

use lockstep_fuzz::damage::{self, Damage, Files};
use lockstep_model::{
    Blob,
    store::{Direction, Fault, StateStore, View, writes_of},
};
use lockstep_storage::TableStore;
use tempfile::TempDir;

fn key(number: u8) -> Blob {
    [&[number & 0x80, number][..], &[b'k'; 100][..usize::from(number % 100)]].concat().into()
}

/// The rows, and the files of a store that has had overwrites and deletions.
static STORE: LazyLock<(BTreeMap<Blob, Blob>, Files)> = LazyLock::new(|| {
    let (dir, mut rng) = (TempDir::new().unwrap(), fastrand::Rng::with_seed(1));
    let (store, mut rows) = (TableStore::open(dir.path()).unwrap(), BTreeMap::new());
    for count in [300, 60] {
        let write = |_| {
            let value = Blob::from(vec![rng.u8(..); rng.usize(..200)]);
            (key(rng.u8(..)), (rng.u8(..4) > 0).then_some(value))
        };
        let writes = Vec::from_iter(BTreeMap::from_iter((0..count).map(write)));
        store.commit(&mut writes_of(&writes)).unwrap();
        rows.extend(writes);
    }
    drop(store);
    let rows = rows.into_iter().filter_map(|(key, value)| Some((key, value?)));
    (rows.collect(), damage::read(dir.path()))
});

fn check<T: PartialEq + Debug>(store: &TableStore, read: impl Fn(&dyn View) -> Result<T, Fault>) {
    match read(store) {
        Err(Fault::Corrupt(_)) => {}
        found => assert_eq!(found.unwrap(), read(&STORE.0).unwrap()),
    }
}

libfuzzer_sys::fuzz_target!(|input: ([u8; 3], Vec<(u8, Damage)>)| {
    let ([from, to, limit], damages) = input;
    let dir = damage::write(&damage::inflict(&STORE.1, damages));
    let store = match TableStore::open(dir.path()) {
        Err(Fault::Corrupt(_)) => return,
        opened => opened.unwrap(),
    };
    for key in (from % 4..=u8::MAX).step_by(4).map(key) {
        check(&store, |view| view.get(&key));
        assert!(store.get_at_once(&key).is_none_or(|it| it.as_ref() == STORE.0.get(&key)));
    }
    for direction in [Direction::Ascending, Direction::Descending] {
        check(&store, |view| {
            let mut rows = Vec::new();
            let scanned = view.scan_in(direction, &key(from), &key(!to), &mut |key, value| {
                rows.push((key.to_vec(), value.to_vec()));
                rows.len() <= usize::from(!limit)
            });
            scanned.map(|()| rows)
        });
    }
    _ = store.each_block(|_, _| {});
});
