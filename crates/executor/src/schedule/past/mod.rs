//! Rows as they were at the end of an epoch, read without a lock.
//!
//! Tasks finish out of order, so the state is never that of one epoch. And one task that waits for a dead partition keeps
//! its epoch from ever being complete. So an epoch is judged only for the rows that a read looks at. They are known as
//! of an epoch if
//!
//! - no unfinished task up to that epoch may write among them (`writers`), and
//! - the old values are at hand of what later tasks have written there (`undo`).
//!
//! A page ends at its last row, so a write further on does not hold it up, even in the same tag.
//!
//! Invariant: the tasks that write one key finish in log order, so a key's first write after an epoch replaced the value
//! that it had at that epoch. Deposits break this while their sums are merged or pooled, and so does a move of slots. The
//! epochs before either are given up.

mod taps;
mod undo;
mod writers;

use std::{ops::RangeInclusive, time::Duration};

use lockstep_model::{
    Allowance, Blob, Epoch, Size, Slot, Time,
    read::{self, push_row},
    slice::Slice,
    tag_of,
    txn::Access,
};
use taps::Taps;
pub use taps::{TapId, Tapped};
use undo::Undo;
use writers::Writers;

use super::Scheduler;
use crate::state::{Load, RowWrite};

/// It costs nothing until it is [switched on](Scheduler::keep_past), or a [tap](taps) is opened.
#[derive(Default)]
pub struct Past {
    undo: Option<Undo>,
    writers: Writers,
    taps: Taps,
    last_slice: Epoch,
}

/// Why the rows of none of the wanted epochs can be given now.
pub enum Miss {
    /// The first has not been admitted.
    Behind,
    /// The last is no longer known.
    Forgotten,
    Pending,
    Cold(Load),
    TooLarge,
}

/// The rows of a read, and the work that they have taken.
#[derive(Default)]
pub struct View {
    /// See [`push_row`].
    pub rows: Vec<u8>,
    size: Size,
    /// The rows, writes and tasks that have been looked at.
    pub steps: usize,
}

impl Past {
    /// Takes in the writes of the tasks of `epoch` that have just finished.
    #[inline]
    pub(super) fn note(&mut self, epoch: Epoch, writes: &[RowWrite]) {
        self.undo.iter_mut().for_each(|undo| undo.note(epoch, writes));
        if !self.taps.is_empty() {
            self.taps.note(epoch, writes);
        }
    }

    /// The key is about to get the deposits of several epochs at once, as part of the last.
    pub(super) fn note_merged(&mut self, key: &[u8], epoch: Epoch) {
        self.forget_before(epoch);
        self.taps.note_merged(key, epoch);
    }

    pub(super) fn pins(&self, is_overfull: bool) -> impl Fn(&[u8]) -> bool {
        self.taps.pins(is_overfull)
    }

    fn forget_before(&mut self, epoch: Epoch) {
        self.undo.iter_mut().for_each(|undo| undo.horizon = undo.horizon.max(epoch));
    }
}

impl Scheduler {
    /// To be called before anything else of the slice is taken in.
    #[inline]
    pub(super) fn begin_epoch_of_past(&mut self, slice: &Slice) {
        self.past.last_slice = slice.epoch;
        let placement = &self.performer.config.placement;
        if let Some(config) = &slice.config
            && config.placement.version() != placement.version()
        {
            self.past.forget_before(slice.epoch);
            self.past.taps.lose_moved(placement, &config.placement);
        }
        if self.hash_history.is_ahead() {
            self.past.forget_before(slice.epoch);
            self.past.taps.horizon = slice.epoch;
        }
    }

    fn collect_writes_if_needed(&mut self) {
        let is_needed = self.past.undo.is_some() || !self.past.taps.is_empty();
        self.performer.state.cache.hashes.watch.is_for_all = is_needed;
        if !is_needed {
            self.past.writers = Writers::default();
        }
    }

    /// The last epoch whose tasks have all asked for their locks.
    fn last_queued(&self) -> Epoch {
        match self.locals.left() {
            0 => self.frontier.admitted.epoch,
            _ => self.past.last_slice.back(1),
        }
    }

    /// Keeps the epochs of about the last `span`, and all since the last complete one, as far as memory allows.
    pub fn keep_past(&mut self, span: Option<Duration>, now: Time) {
        let Some(span) = span else {
            self.past.undo = None;
            return self.collect_writes_if_needed();
        };
        let (admitted, max_bytes) = (self.frontier.admitted.epoch, self.memory.undo_bytes);
        let undo = self.past.undo.get_or_insert_with(|| Undo::new(admitted, max_bytes, now));
        undo.trim(self.hash_history.complete(), span, now);
        self.collect_writes_if_needed();
    }

    /// Reads keys of this partition at the newest of these epochs that it can, and gives that epoch. The past must be kept.
    pub fn read(
        &mut self,
        accesses: &[Access],
        epochs: RangeInclusive<Epoch>,
        limit: Allowance,
        view: &mut View,
    ) -> Result<Epoch, Miss> {
        let horizon = self.past.undo.as_ref().expect("the past is kept").horizon;
        let queued = self.last_queued();
        let (first, mut epoch) = (horizon.max(*epochs.start()), queued.min(*epochs.end()));
        if *epochs.end() < horizon {
            return Err(Miss::Forgotten);
        } else if epoch < first || self.hash_history.is_ahead() {
            return Err(Miss::Behind);
        } else if self.move_tasks.locks_any(|| accesses.iter().map(|it| Slot::of_key(&it.key))) {
            return Err(Miss::Pending);
        }
        loop {
            view.rows.clear();
            view.size = Size::default();
            let mut open = epoch.next();
            for (index, access) in accesses.iter().enumerate() {
                let end =
                    self.gather_at(epoch, (index, access), limit, view).map_err(Miss::Cold)?;
                if view.size.exceeds(limit) {
                    return Err(Miss::TooLarge);
                }
                open = open.min(self.oldest_writer(access, end.as_deref(), view).unwrap_or(open));
            }
            if open > epoch {
                break;
            } else if open <= first {
                return Err(Miss::Pending);
            }
            epoch = open.back(1);
        }
        if accesses.len() > 1 {
            view.rows = read::merge([&view.rows[..]].into_iter(), read::is_descending(accesses));
        }
        Ok(epoch)
    }

    /// Adds the rows of one access, as the finished tasks up to `epoch` have left them. Gives the last key of a full page.
    fn gather_at(
        &mut self,
        epoch: Epoch,
        (index, access): (usize, &Access),
        limit: Allowance,
        view: &mut View,
    ) -> Result<Option<Blob>, Load> {
        let undo = self.past.undo.as_mut().expect("the past is kept");
        let covers = |key: &[u8]| access.covers(key);
        let mut old = undo.replaced_after(epoch, tag_of(&access.key), covers, &mut view.steps);
        let (cache, range) = (&mut self.performer.state.cache, access.range());
        let is_reverse = range.is_some_and(|it| it.reverse);
        let (mut left, mut end) = (range.map_or(usize::MAX, |it| it.limit), None);
        let mut give = |key: &[u8], value: Option<&[u8]>| {
            view.steps += 1;
            if let Some(value) = value {
                push_row(&mut view.rows, key, value);
                view.size.add(key, value);
                left -= 1;
            }
            if left == 0 {
                end = Some(Blob::from(key));
            }
            left > 0 && !view.size.exceeds(limit)
        };
        if !is_reverse {
            old.reverse();
        }
        let mut goes_on = true;
        let mut visit = |key: &[u8], value: &[u8]| {
            let is_due =
                |it: &mut (Blob, _)| if is_reverse { *it.0 >= *key } else { *it.0 <= *key };
            while let Some((written, old_value)) = old.pop_if(is_due) {
                goes_on = give(&written, old_value.as_deref());
                if !goes_on || *written == *key {
                    return goes_on;
                }
            }
            goes_on = give(key, Some(value));
            goes_on
        };
        match range {
            Some(range) => cache.walk(range, visit)?,
            None if access.prefix => cache.scan(&access.key, visit)?,
            None => {
                cache.need_or_load(index, &access.key)?;
                if let Some(value) = cache.get(&access.key)? {
                    visit(&access.key, value);
                }
            }
        }
        while goes_on && let Some((key, old_value)) = old.pop() {
            goes_on = give(&key, old_value.as_deref());
        }
        Ok(end)
    }
}
