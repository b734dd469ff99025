//! Makes a simulated disk keep the [store's promise](StateStore), that a read gives what was last committed or fails.
//!
//! The real store has a witness for each block. A [`StateDisk`](crate::state_disk::StateDisk) has no blocks, so each commit
//! also writes, or deletes, a witness of each of its keys: a digest of the key and the value. Every read of a key or a
//! range reads the witnesses too, and fails unless the two agree.

use std::sync::Arc;

use bytes::Bytes;
use lockstep_model::{
    Blob, Change, Digest, StateHash,
    change_log::ChangeLog,
    store::{
        Direction, Fault, Incoming, Margin, Outgoing, Scratch, StateStore, View, Visit, Write,
        writes_of,
    },
};

/// Comes before any other key, to give the key of its witness.
const WITNESSES: &[u8] = &[0xf0];

/// A disk or a snapshot whose reads are checked against witnesses.
pub struct Witnessed<S: ?Sized>(pub Arc<S>);

fn witness_key(key: &[u8]) -> Vec<u8> {
    [WITNESSES, key].concat()
}

fn digest_of(key: &[u8], value: &[u8]) -> Digest {
    Digest::of(&[&(key.len() as u32).to_le_bytes(), key, value])
}

fn witness_of((key, value): Write) -> Change {
    (witness_key(key).into(), value.map(|value| digest_of(key, value).0[..].into()))
}

fn witnessed(
    key: &[u8],
    value: Option<Blob>,
    witness: Option<Blob>,
) -> Result<Option<Blob>, Fault> {
    let digest = value.as_ref().map(|value| digest_of(key, value));
    if digest.as_ref().map(|it| &it.0[..]) != witness.as_deref() {
        return Err(disagreement(key));
    }
    Ok(value)
}

impl<S: View + ?Sized> View for Witnessed<S> {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        witnessed(key, self.0.get(key)?, self.0.get(&witness_key(key))?)
    }

    /// The rows that `visit` has been given must not be used unless this succeeds.
    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault> {
        let (mut start, mut end) = (witness_key(from), witness_key(to));
        let mut unwitnessed = StateHash::default();
        self.0.scan_in(direction, from, to.min(WITNESSES), &mut |key, value| {
            unwitnessed += digest_of(key, value).into();
            let goes_on = visit(key, value);
            match direction {
                _ if goes_on => {}
                Direction::Ascending => end = [WITNESSES, key, &[0]].concat(),
                Direction::Descending => start = witness_key(key),
            }
            goes_on
        })?;
        let mut are_digests = true;
        self.0.scan(&start, &end, &mut |_, witness| {
            match witness.try_into() {
                Ok(digest) => unwitnessed -= Digest(digest).into(),
                Err(_) => are_digests = false,
            }
            are_digests
        })?;
        if !are_digests || unwitnessed != StateHash::default() {
            return Err(disagreement(from));
        }
        Ok(())
    }
}

impl StateStore for Witnessed<dyn StateStore> {
    fn get_at_once(&self, key: &[u8]) -> Option<Option<Blob>> {
        witnessed(key, self.0.get_at_once(key)?, self.0.get_at_once(&witness_key(key))?).ok()
    }

    fn commit(&self, writes: &mut dyn Iterator<Item = Write>) -> Result<(), Fault> {
        let writes = Vec::from_iter(writes);
        let witnesses = Vec::from_iter(writes.iter().copied().map(witness_of));
        self.0.commit(&mut writes.iter().copied().chain(writes_of(&witnesses)))
    }

    fn check(&self) -> Result<(), Fault> {
        self.scan(&[], WITNESSES, &mut |_, _| true)
    }

    fn send_copy(self: Arc<Self>) -> Box<dyn Outgoing> {
        self.0.clone().send_copy()
    }

    fn receive_copy(self: Arc<Self>, mut marks: Vec<Change>) -> Box<dyn Incoming> {
        marks.extend(Vec::from_iter(writes_of(&marks).map(witness_of)));
        self.0.clone().receive_copy(marks)
    }

    fn room(&self) -> Result<u64, Fault> {
        self.0.room()
    }

    fn tend_compaction(&self) -> Result<bool, Fault> {
        self.0.tend_compaction()
    }

    fn margin(&self) -> Result<Margin, Fault> {
        self.0.margin()
    }

    fn overdraft(&self) -> Result<u64, Fault> {
        self.0.overdraft()
    }

    fn change_log(&self) -> &dyn ChangeLog {
        self.0.change_log()
    }

    fn scratch(&self, parts: &[Bytes], spare_bytes: usize) -> Result<Arc<dyn Scratch>, Fault> {
        self.0.scratch(parts, spare_bytes)
    }

    fn snapshot(self: Arc<Self>) -> Arc<dyn View> {
        Arc::new(Witnessed(self.0.clone().snapshot()))
    }
}

fn disagreement(near: &[u8]) -> Fault {
    let near = Blob::from(near);
    Fault::Corrupt(format!("a row at or after {near} has changed, vanished or come back"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state_disk::StateDisk;

    type Rows = Vec<(Blob, Blob)>;

    /// What each read of a key and of a range gives, with every range stopped after any number of rows.
    fn all_reads(store: &dyn View) -> Vec<Result<Rows, Fault>> {
        let keys = [b"a", b"b", b"c", b"d", b"e"];
        let get = |key: &[u8]| Ok(Vec::from_iter(store.get(key)?.map(|it| (key.into(), it))));
        let mut reads = Vec::from_iter(keys.map(|key| get(key)));
        for (at, from) in keys.iter().enumerate() {
            for (to, max) in keys[at..].iter().flat_map(|to| (1..4).map(move |max| (to, max))) {
                for direction in [Direction::Ascending, Direction::Descending] {
                    let mut rows = Rows::new();
                    let result = store.scan_in(direction, *from, *to, &mut |key, value| {
                        rows.push((key.into(), value.into()));
                        rows.len() < max
                    });
                    reads.push(result.map(|()| rows));
                }
            }
        }
        reads
    }

    #[test]
    fn no_read_is_wrong_if_a_row_or_its_witness_vanishes_is_older_or_comes_back() {
        let disk: Arc<dyn StateStore> = Arc::new(StateDisk::default());
        let store = Witnessed(disk.clone());
        let commit = |store: &dyn StateStore, writes: &[(&str, Option<&str>)]| {
            let mut writes = writes.iter().map(|(k, v)| (k.as_bytes(), v.map(str::as_bytes)));
            store.commit(&mut writes).unwrap();
        };
        commit(&store, &[("a", Some("1")), ("b", Some("1")), ("c", Some("1"))]);
        let keys = [b"a", b"b", b"c", b"d"].into_iter().flat_map(|it| [it.into(), witness_key(it)]);
        let older = Vec::from_iter(keys.map(|key: Vec<u8>| (disk.get(&key).unwrap(), key)));
        commit(&store, &[("a", Some("2")), ("b", None), ("d", Some("2"))]);
        let sound = all_reads(&store);
        assert_eq!(sound, all_reads(&*disk));

        for (old, key) in &older {
            let current = disk.get(key).unwrap();
            let set = |value: &Option<Blob>| {
                disk.commit(&mut [(&key[..], value.as_deref())].into_iter()).unwrap()
            };
            for damage in [old, &None].into_iter().filter(|damage| **damage != current) {
                set(damage);
                let reads = all_reads(&store);
                assert!(
                    reads.iter().zip(&sound).all(|(read, sound)| read.is_err() || read == sound)
                );
                assert!(reads.iter().any(Result::is_err));
            }
            set(&current);
        }
    }
}
