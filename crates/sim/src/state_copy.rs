//! A copy of a [simulated disk](crate::state_disk), in opaque pieces like those of a real store.
//!
//! The base and each later commit are encoded whole, and cut into pieces. Each piece begins with a checksum of the rest,
//! whether it is of a base, and how many bytes of its base or commit come after it. Witnesses travel
//! with their rows, so the recipient finds what was damaged on the donor's disk, as a real one does by its blocks.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex},
};

use bytes::{Buf, Bytes};
use lockstep_model::{
    Blob, Change, codec,
    message::fingerprint,
    store::{Fault, Incoming, Outgoing, StateStore, Taken, writes_of},
};

use crate::{state_disk::StateDisk, witness::Witnessed};

/// The encoded commits of which nothing has been read. The disk adds to them for as long as they exist.
pub type Later = Mutex<VecDeque<Bytes>>;

pub struct Sender {
    disk: Arc<StateDisk>,
    unread: Bytes,
    is_base: bool,
    later: Arc<Later>,
}

pub struct Receiver {
    disk: Arc<StateDisk>,
    marks: Vec<Change>,
    encoded: Vec<u8>,
}

impl Sender {
    pub fn begin(disk: Arc<StateDisk>) -> Sender {
        let (later, mut state) = (Arc::default(), disk.state());
        state.copies.push(Arc::downgrade(&later));
        let unread = codec::encode(&Vec::from_iter(state.rows.iter().map(|it| (it.0, Some(it.1)))));
        drop(state);
        Sender { disk, unread, is_base: true, later }
    }
}

impl Outgoing for Sender {
    fn read(&mut self, max_bytes: usize) -> Result<Option<Bytes>, Fault> {
        self.disk.readable()?;
        if self.unread.is_empty() {
            let Some(commit) = self.later.lock().expect("one thread").pop_front() else {
                return Ok(None);
            };
            (self.unread, self.is_base) = (commit, false);
        }
        let body = self.unread.split_to(max_bytes.min(self.unread.len()));
        self.disk.moved_bytes.add(body.len() as u64);
        let left_bytes = (self.unread.len() as u64).to_le_bytes();
        let rest = [&[self.is_base.into()][..], &left_bytes, &body].concat();
        Ok(Some([&fingerprint(&rest).to_le_bytes(), &rest[..]].concat().into()))
    }

    fn unread_bytes(&self) -> u64 {
        let later: usize = self.later.lock().expect("one thread").iter().map(Bytes::len).sum();
        (self.unread.len() + later) as u64
    }

    fn is_outrun(&self) -> bool {
        let later_bytes = self.unread_bytes() - self.unread.len() as u64;
        later_bytes > self.disk.state().stored_bytes()
    }

    fn stop_following(&mut self) {
        let unread = self.later.lock().expect("one thread").clone();
        self.later = Arc::new(Mutex::new(unread));
    }

    fn skip_commits(&mut self) {
        self.later = Arc::default();
    }
}

impl Receiver {
    pub fn new(disk: Arc<StateDisk>, marks: Vec<Change>) -> Receiver {
        Receiver { disk, marks, encoded: Vec::new() }
    }

    fn install(&mut self, is_base: bool) -> Result<Taken, Fault> {
        let encoded = std::mem::take(&mut self.encoded);
        let changes: Vec<Change> = codec::decode(&encoded).expect("each piece was checked");
        if !is_base {
            return self.disk.commit(&mut writes_of(&changes)).map(|()| Taken::Installed);
        }
        let rows = changes.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?)));
        if Witnessed::<dyn StateStore>(StateDisk::holding(Arc::new(rows.collect())))
            .check()
            .is_err()
        {
            return Ok(Taken::Damaged);
        }
        let old = self.disk.state().rows.clone();
        let deletions = old.keys().map(|key| (key.clone(), None));
        let all: BTreeMap<Blob, Option<Blob>> =
            deletions.chain(changes).chain(self.marks.clone()).collect();
        self.disk.commit(&mut all.iter().map(|(key, value)| (&key[..], value.as_deref())))?;
        Ok(Taken::Installed)
    }
}

impl Incoming for Receiver {
    fn write(&mut self, mut piece: &[u8]) -> Result<Taken, Fault> {
        let expected = fingerprint(&piece[size_of::<u64>()..]);
        if piece.get_u64_le() != expected {
            return Ok(Taken::Damaged);
        }
        let (is_base, left_bytes) = (piece.get_u8() == 1, piece.get_u64_le());
        let is_first = is_base && self.encoded.is_empty();
        let is_crowded = is_first && left_bytes > 0 && self.disk.state().has_room_for_one_store;
        if !is_crowded && self.disk.state().refuses_piece() {
            return Ok(Taken::NoRoom);
        }
        self.encoded.extend_from_slice(piece);
        match left_bytes {
            0 => self.install(is_base),
            _ => Ok(if is_crowded { Taken::Crowded } else { Taken::Kept }),
        }
    }
}
