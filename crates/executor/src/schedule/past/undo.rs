//! The values that recent writes have replaced.
//!
//! Most reads are of the newest epoch, and need none. So a write is only appended here, and is linked to the earlier
//! writes of its tag once some read looks.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lockstep_model::{Blob, Epoch, HashMap, Time, message::fingerprint, tag_of};

use crate::state::RowWrite;

pub struct Undo {
    /// Every write of a later epoch is here.
    pub horizon: Epoch,
    /// In the order in which they were made. They are numbered from `first`.
    writes: VecDeque<Write>,
    first: u64,
    /// The newest epoch that has had a write.
    newest: Epoch,
    /// By the fingerprint of a tag: its last write before number `linked`.
    last_of_tag: HashMap<u64, u64>,
    linked: u64,
    bytes: usize,
    max_bytes: usize,
    /// An epoch that was complete then. It can go once that is long ago.
    next_trim: (Time, Epoch),
    /// The one before.
    dispensable: Epoch,
}

struct Write {
    key: Blob,
    old: Option<Blob>,
    epoch: Epoch,
    /// The newest epoch among this write and all before it.
    newest: Epoch,
    /// The number of its tag's previous write, or 0.
    previous: u64,
}

impl Write {
    /// With a place in `last_of_tag`.
    fn bytes(&self) -> usize {
        size_of::<Write>()
            + 32
            + self.key.heap_bytes()
            + self.old.as_ref().map_or(0, Blob::heap_bytes)
    }
}

impl Undo {
    pub fn new(horizon: Epoch, max_bytes: usize, now: Time) -> Undo {
        let (writes, last_of_tag, newest, dispensable) = Default::default();
        let (first, linked, bytes, next_trim) = (1, 1, 0, (now, Epoch(0)));
        Undo {
            horizon,
            writes,
            first,
            newest,
            last_of_tag,
            linked,
            bytes,
            max_bytes,
            next_trim,
            dispensable,
        }
    }

    pub fn note(&mut self, epoch: Epoch, writes: &[RowWrite]) {
        for RowWrite { key, old, .. } in writes {
            self.newest = self.newest.max(epoch);
            let (key, old, newest) = (key.clone(), old.clone(), self.newest);
            let write = Write { key, old, epoch, newest, previous: 0 };
            self.bytes += write.bytes();
            self.writes.push_back(write);
        }
        self.drop_oldest();
    }

    /// Gives up the epochs that have been complete for `span`.
    pub fn trim(&mut self, complete: Epoch, span: Duration, now: Time) {
        if now - self.next_trim.0 >= span {
            self.dispensable = std::mem::replace(&mut self.next_trim, (now, complete)).1;
            self.drop_oldest();
        }
    }

    fn drop_oldest(&mut self) {
        while let Some(write) = self
            .writes
            .pop_front_if(|it| it.epoch <= self.dispensable || self.bytes > self.max_bytes)
        {
            (self.horizon, self.bytes) =
                (self.horizon.max(write.epoch), self.bytes - write.bytes());
            if !self.last_of_tag.is_empty() {
                let tag = fingerprint(tag_of(&write.key));
                if self.last_of_tag.get(&tag) == Some(&self.first) {
                    self.last_of_tag.remove(&tag);
                }
            }
            self.first += 1;
        }
    }

    /// The wanted keys of a tag that have been written after `epoch`, ascending, with the values that they had then.
    #[inline]
    pub fn replaced_after(
        &mut self,
        epoch: Epoch,
        tag: &[u8],
        is_wanted: impl Fn(&[u8]) -> bool,
        steps: &mut usize,
    ) -> Vec<(Blob, Option<Blob>)> {
        if self.newest <= epoch {
            return Vec::new();
        }
        self.link();
        let mut replaced = BTreeMap::new();
        let mut number = self.last_of_tag.get(&fingerprint(tag)).copied().unwrap_or(0);
        while let Some(at) = number.checked_sub(self.first)
            && let write = &self.writes[at as usize]
            && write.newest > epoch
        {
            if write.epoch > epoch && is_wanted(&write.key) {
                replaced.insert(&write.key, &write.old);
            }
            (number, *steps) = (write.previous, *steps + 1);
        }
        replaced.into_iter().map(|(key, old)| (key.clone(), old.clone())).collect()
    }

    fn link(&mut self) {
        let from = self.linked.max(self.first);
        let unlinked = self.writes.range_mut((from - self.first) as usize..);
        for (write, number) in unlinked.zip(from..) {
            let tag = fingerprint(tag_of(&write.key));
            write.previous = self.last_of_tag.insert(tag, number).unwrap_or(0);
        }
        self.linked = self.first + self.writes.len() as u64;
    }
}
