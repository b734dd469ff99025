//! Collects the writes under the prefixes that are [watched](crate::watches), and gives them in the order of their epochs.
//!
//! A *tap* is one such prefix, however many watch it. A write finds its taps by its tag, and then by the lengths of that
//! tag's prefixes. Tasks finish out of order, so a tap keeps a write until no unfinished task of that epoch or an earlier
//! one may write under the prefix.
//!
//! Invariant: a tap gives every write of the epochs after it has begun, or else says that it is *lost*, and begins again.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use lockstep_model::{
    Allowance, Blob, Epoch, HashMap, Placement, Slot, Time, message::fingerprint, quota, tag_of,
    txn::Access, watch::push_change,
};
use slab::Slab;
use smallvec::SmallVec;

use super::View;
use crate::{schedule::Scheduler, state::RowWrite};

/// A tap that waits for a task rests for an eighth of its wait so far, within these bounds.
const MIN_REST: Duration = Duration::from_micros(500);
const MAX_REST: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TapId(u32);

#[derive(Default)]
pub struct Taps {
    all: Slab<Tap>,
    by_prefix: HashMap<Blob, TapId>,
    /// By the fingerprint of a tag: each length of its prefixes, and how many have it.
    lengths: HashMap<u64, SmallVec<[(u32, u32); 2]>>,
    /// Those that may have something to give. Some have been closed since.
    changed: VecDeque<TapId>,
    /// Those that wait for a task, by when to look again.
    held: BTreeSet<(Time, TapId)>,
    /// Of all the writes that are kept.
    bytes: usize,
    max_bytes: usize,
    /// The rows of earlier epochs may lack deposits, or hold later ones.
    pub(super) horizon: Epoch,
    /// The tags that the cache keeps for copies, by their fingerprints.
    pinned: BTreeMap<u64, Range<Time>>,
    encoded: Vec<u8>,
}

struct Tap {
    prefix: Blob,
    slot: Slot,
    users: u32,
    begun_after: Epoch,
    /// Like that of all taps. It is at least the last epoch that has been given.
    horizon: Epoch,
    /// In the order in which they were made.
    writes: Vec<Write>,
    bytes: usize,
    is_lost: bool,
    /// Whether it is among the changed or the held, and since when it has been held.
    is_listed: bool,
    held_since: Option<Time>,
}

struct Write {
    epoch: Epoch,
    key: Blob,
    value: Option<Blob>,
}

impl Write {
    fn bytes(&self) -> usize {
        size_of::<Write>() + self.key.len() + self.value.as_ref().map_or(0, |it| it.len())
    }
}

pub enum Tapped<'a> {
    /// What an epoch has left in the rows that it wrote, by [`push_change`], and how many writes that stands for.
    Changes(Epoch, &'a [u8], usize),
    /// The tap is lost, or has been held for too long.
    Gap,
}

impl Taps {
    pub(super) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Tells the pinned tags. An overfull cache keeps only the oldest: then memory is bounded, and copies still end one by one.
    pub(super) fn pins(&self, is_overfull: bool) -> impl Fn(&[u8]) -> bool {
        let oldest = is_overfull.then(|| self.pinned.iter().min_by_key(|it| it.1.start)).flatten();
        move |tag| match oldest {
            Some((&oldest, _)) => fingerprint(tag) == oldest,
            None => !self.pinned.is_empty() && self.pinned.contains_key(&fingerprint(tag)),
        }
    }

    pub(super) fn note(&mut self, epoch: Epoch, writes: &[RowWrite]) {
        for RowWrite { key, new, .. } in writes.iter().filter(|it| it.old != it.new) {
            for id in self.matching(key) {
                let tap = &mut self.all[id.0 as usize];
                if tap.is_lost || epoch <= tap.begun_after {
                    continue;
                }
                let write = Write { epoch, key: key.clone(), value: new.clone() };
                (tap.bytes, self.bytes) = (tap.bytes + write.bytes(), self.bytes + write.bytes());
                tap.writes.push(write);
                let room = quota(self.max_bytes, self.bytes - tap.bytes);
                if tap.bytes > room.min(Allowance::FULL.bytes()) {
                    self.lose(id);
                }
                self.list(id);
            }
        }
    }

    /// A sum of several epochs' deposits is about to be written, as part of the last.
    pub(super) fn note_merged(&mut self, key: &[u8], epoch: Epoch) {
        for id in self.matching(key) {
            let tap = &mut self.all[id.0 as usize];
            tap.horizon = tap.horizon.max(epoch);
        }
    }

    pub(super) fn lose_moved(&mut self, from: &Placement, to: &Placement) {
        let has_moved = |slot| from.partition_of_slot(slot) != to.partition_of_slot(slot);
        let moved = self.all.iter().filter(|(_, tap)| has_moved(tap.slot));
        for id in Vec::from_iter(moved.map(|(id, _)| TapId(id as u32))) {
            self.lose(id);
            self.list(id);
        }
    }

    #[inline]
    fn matching(&self, key: &[u8]) -> SmallVec<[TapId; 4]> {
        let lengths = self.lengths.get(&fingerprint(tag_of(key))).into_iter().flatten();
        let prefixes = lengths.filter_map(|&(length, _)| key.get(..length as usize));
        prefixes.filter_map(|prefix| self.by_prefix.get(&Blob::from(prefix)).copied()).collect()
    }

    fn lose(&mut self, id: TapId) {
        let tap = &mut self.all[id.0 as usize];
        self.bytes -= std::mem::take(&mut tap.bytes);
        (tap.writes, tap.is_lost) = (Vec::new(), true);
    }

    fn list(&mut self, id: TapId) {
        if !std::mem::replace(&mut self.all[id.0 as usize].is_listed, true) {
            self.changed.push_back(id);
        }
    }

    /// Gives the writes up to an epoch whose rows are known, unless those are not.
    fn give(&mut self, id: TapId, through: Epoch, mut take: impl FnMut(TapId, Tapped)) {
        let tap = &mut self.all[id.0 as usize];
        let horizon = tap.horizon.max(self.horizon);
        if through < horizon {
            return;
        }
        // The sort keeps the order of one key's writes.
        tap.writes.iter_mut().for_each(|it| it.epoch = it.epoch.max(horizon));
        tap.writes.sort_by(|a, b| (a.epoch, &a.key).cmp(&(b.epoch, &b.key)));
        let due = tap.writes.partition_point(|it| it.epoch <= through);
        for of_epoch in tap.writes[..due].chunk_by(|a, b| a.epoch == b.epoch) {
            self.encoded.clear();
            for last in of_epoch.chunk_by(|a, b| a.key == b.key).filter_map(<[_]>::last) {
                push_change(&mut self.encoded, &last.key, last.value.as_deref());
            }
            take(id, Tapped::Changes(of_epoch[0].epoch, &self.encoded, of_epoch.len()));
        }
        let given: usize = tap.writes.drain(..due).map(|it| it.bytes()).sum();
        (tap.bytes, self.bytes, tap.horizon) = (tap.bytes - given, self.bytes - given, through);
        tap.writes.shrink_to(2 * tap.writes.len());
        tap.held_since.take_if(|_| due > 0);
    }
}

impl Scheduler {
    /// Each call needs its own [`Scheduler::close_tap`].
    pub fn open_tap(&mut self, prefix: Blob) -> TapId {
        let (taps, admitted) = (&mut self.past.taps, self.frontier.admitted.epoch);
        taps.max_bytes = self.memory.undo_bytes;
        let id = *taps.by_prefix.entry(prefix).or_insert_with_key(|prefix| {
            let (tag, length) = (fingerprint(tag_of(prefix)), prefix.len() as u32);
            let lengths = taps.lengths.entry(tag).or_default();
            match lengths.iter_mut().find(|it| it.0 == length) {
                Some((_, count)) => *count += 1,
                None => lengths.push((length, 1)),
            }
            TapId(taps.all.insert(Tap {
                prefix: prefix.clone(),
                slot: Slot::of_fingerprint(tag),
                users: 0,
                begun_after: admitted,
                horizon: admitted,
                writes: Vec::new(),
                bytes: 0,
                is_lost: false,
                is_listed: false,
                held_since: None,
            }) as u32)
        });
        taps.all[id.0 as usize].users += 1;
        self.collect_writes_if_needed();
        id
    }

    pub fn close_tap(&mut self, id: TapId) {
        let taps = &mut self.past.taps;
        taps.all[id.0 as usize].users -= 1;
        if taps.all[id.0 as usize].users > 0 {
            return;
        }
        let Tap { prefix, bytes, .. } = taps.all.remove(id.0 as usize);
        taps.bytes -= bytes;
        taps.by_prefix.remove(&prefix);
        let tag = fingerprint(tag_of(&prefix));
        let lengths = taps.lengths.get_mut(&tag).expect("the tap was counted");
        lengths.retain(|(length, count)| {
            *count -= u32::from(*length as usize == prefix.len());
            *count > 0
        });
        if lengths.is_empty() {
            taps.lengths.remove(&tag);
        }
        if taps.is_empty() {
            self.close_all_taps();
        }
    }

    pub fn close_all_taps(&mut self) {
        self.past.taps = Taps::default();
        self.collect_writes_if_needed();
    }

    pub fn tapped_prefix(&self, id: TapId) -> &Blob {
        &self.past.taps.all[id.0 as usize].prefix
    }

    /// Has the cache keep a tap's rows for this time, or no longer. A copy that needs several loads could otherwise lose the first
    /// before the last has come.
    pub fn pin_tap(&mut self, id: TapId, time: Option<Range<Time>>) {
        let (tag, pinned) =
            (fingerprint(tag_of(self.tapped_prefix(id))), &mut self.past.taps.pinned);
        match time {
            Some(time) => pinned.entry(tag).or_insert(time.clone()).end = time.end,
            None => _ = pinned.remove(&tag),
        }
    }

    /// The first epoch from whose rows the tap can go on. `None` while it is lost.
    pub fn tap_horizon(&self, id: TapId) -> Option<Epoch> {
        let tap = &self.past.taps.all[id.0 as usize];
        (!tap.is_lost).then(|| tap.horizon.max(self.past.taps.horizon))
    }

    /// Gives a tap's writes up to an epoch at which its rows have just been [read](Scheduler::read).
    pub fn drain_tap(&mut self, id: TapId, through: Epoch, take: impl FnMut(TapId, Tapped)) {
        self.past.taps.give(id, through, take);
    }

    /// Gives what up to `max` taps can give now. Returns when to call again, even if no task runs.
    pub fn drain_taps(
        &mut self,
        max: usize,
        now: Time,
        mut take: impl FnMut(TapId, Tapped),
    ) -> Option<Time> {
        let taps = &mut self.past.taps;
        taps.pinned.retain(|_, time| now < time.end);
        while let Some(&(due, id)) = taps.held.first()
            && due <= now
        {
            taps.held.pop_first();
            taps.changed.push_back(id);
        }
        for _ in 0..max.min(taps.changed.len()) {
            let id = self.past.taps.changed.pop_front().expect("they were counted");
            let Some(tap) = self.past.taps.all.get_mut(id.0 as usize).filter(|it| it.is_listed)
            else {
                continue;
            };
            if std::mem::take(&mut tap.is_lost) {
                tap.begun_after = self.frontier.admitted.epoch;
                tap.horizon = tap.begun_after;
                take(id, Tapped::Gap);
            } else if let Some(through) = self.finished_under(id) {
                self.past.taps.give(id, through, &mut take);
            }
            let Taps { all, held, .. } = &mut self.past.taps;
            let tap = &mut all[id.0 as usize];
            tap.is_listed = !tap.writes.is_empty();
            if tap.is_listed {
                let waited = now - *tap.held_since.get_or_insert(now);
                held.insert((now + (waited / 8).clamp(MIN_REST, MAX_REST), id));
            } else {
                tap.held_since = None;
            }
        }
        let taps = &mut self.past.taps;
        taps.encoded.shrink_to(Allowance::MAX_GENEROUS.bytes());
        if taps.changed.is_empty() { taps.held.first().map(|it| it.0) } else { Some(now) }
    }

    /// Tells of the taps whose writes up to `floor` are not all known, among `max` from the number `from`. Returns where to go on.
    ///
    /// A tap may hold no write, and yet wait: for a task that has not run.
    pub fn find_late_taps(
        &mut self,
        floor: Epoch,
        (from, max): (usize, usize),
        mut take: impl FnMut(TapId, Tapped),
    ) -> Option<usize> {
        if self.hash_history.complete() >= floor && !self.hash_history.is_ahead() {
            return None;
        }
        let end = self.past.taps.all.capacity();
        for number in from..end.min(from + max) {
            let id = TapId(number as u32);
            if self.past.taps.all.contains(number) && self.finished_under(id) < Some(floor) {
                take(id, Tapped::Gap);
            }
        }
        Some(from + max).filter(|&next| next < end)
    }

    /// The newest epoch up to which no task may still write under a tap's prefix.
    pub fn finished_under(&mut self, id: TapId) -> Option<Epoch> {
        let Tap { ref prefix, slot, .. } = self.past.taps.all[id.0 as usize];
        if self.hash_history.is_ahead() || self.move_tasks.locks_any(|| [slot].into_iter()) {
            return None;
        }
        let (rows, queued) = (Access::read(prefix.clone()).as_prefix(), self.last_queued());
        let open = self.oldest_writer(&rows, None, &mut View::default());
        Some(open.map_or(queued, |open| queued.min(open.back(1))))
    }
}
