//! The cached part of a tag that is stored row by row, because it is too large for a [pack](super::pack).
//!
//! Such a tag is loaded and evicted in parts. So beside its rows it has a [`Coverage`], which says which
//! other keys do not exist. A scan passes none of those, so its cost depends only on the rows that it finds.

use lockstep_model::{Blob, limits, range::KeyRange, store::Direction};

use smallvec::SmallVec;

use super::{
    CheckpointNumber, Load, Loaded, Pin,
    coverage::Coverage,
    flat::FlatRow,
    guarded::{Checksum, GuardedRow, checksum},
    layout,
    load::PageLoad,
    pack,
    rows::{Place, Rows},
};

/// How many more rounds of eviction a tag's updated row survives. It takes about a sixteenth of a tag with one large item.
const LINGERING_ROUNDS: u8 = 16;
const MAX_LINGERING_VALUE_BYTES: usize = 128;
/// A tag that remembers more absent keys than take this much is left to eviction.
const MAX_THINNED_ABSENT_BYTES: usize = 2 << 10;

#[derive(Default)]
pub struct Loose {
    /// Only rows that exist.
    pub rows: Rows,
    pub covered: Coverage,
    /// The newest in which a key or the tag's pack was deleted without a trace, relying on the tag being whole.
    pub forgot: CheckpointNumber,
    /// The count of [`Pin::Prefixes`] when it was last shed in spite of that.
    shed_after: u32,
    /// The checksum of the last key whose small value was replaced, and the rounds that it has left.
    updated: (Checksum, u8),
    /// The checkpoint up to which it has been [thinned](Loose::thin).
    thinned: CheckpointNumber,
}

impl Loose {
    /// The rows of a pack, which this checkpoint replaces with them.
    pub fn unpacked(tag: &[u8], pack: &[u8], checkpoint_number: CheckpointNumber) -> Loose {
        let mut loose = Loose { forgot: checkpoint_number, ..Loose::default() };
        loose.covered.cover_whole();
        for (key, value) in pack::rows(tag, pack) {
            let row = FlatRow { key: &key, value: Some(value), checkpoint_number };
            loose.rows.set(loose.rows.locate(&key), Some(row));
        }
        loose
    }

    /// The whole tag as a pack, if it is all cached and its rows take no more memory than this.
    #[inline]
    pub fn packed(&self, max_bytes: usize) -> Option<Vec<u8>> {
        if !self.covered.is_whole() || self.rows.bytes() > max_bytes {
            return None;
        }
        let mut pack = Vec::new();
        for FlatRow { key, value, .. } in self.rows.from(b"") {
            pack::push(&mut pack, key, value?, max_bytes).then_some(())?;
        }
        Some(pack)
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        size_of::<Loose>() + self.rows.memory_bytes() + self.covered.bytes()
    }

    #[inline]
    pub fn get(&self, key: &[u8]) -> Result<Option<&[u8]>, Load> {
        if self.covered.is_newest_absent(key) {
            return Ok(None);
        }
        match self.rows.at(&self.rows.locate(key)) {
            Some(row) => Ok(row.value),
            None if self.covered.is_whole() || self.covered.contains(&key.into()) => Ok(None),
            None => Err(Load::Key(key.into())),
        }
    }

    #[inline]
    pub fn need(&self, key: &[u8]) -> Result<(), Load> {
        let is_known = self.covered.is_whole()
            || self.covered.is_newest_absent(key)
            || self.rows.locate(key).has_row()
            || self.covered.contains(&key.into());
        is_known.then_some(()).ok_or_else(|| Load::Key(key.into()))
    }

    pub fn scan_from(
        &self,
        prefix: &Blob,
        start: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), Load> {
        let gap = self.covered.first_gap(prefix).filter(|gap| gap.starts_with(prefix));
        for row in self.rows.unopened_from(start) {
            let key = row.key();
            if !key.starts_with(prefix) || gap.as_ref().is_some_and(|gap| *key >= **gap) {
                break;
            }
            if !visit(key, row.open().value.expect("absent keys are kept apart")) {
                return Ok(());
            }
        }
        gap.map_or(Ok(()), |from| Err(Load::Prefix { prefix: prefix.clone(), from }))
    }

    pub fn walk(
        &self,
        range: KeyRange,
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), Load> {
        let (mut from, mut to) = range.bounds();
        let visit = |row: GuardedRow| {
            visit(row.key(), row.open().value.expect("absent keys are kept apart"))
        };
        let wants_more = if range.reverse {
            let (end, start) = (to.clone(), self.covered.covered_before(&to));
            to = start.max(from.clone());
            self.rows.unopened_before(&end).take_while(|row| *row.key() >= *to).all(visit)
        } else {
            let (start, gap) = (from.clone(), self.covered.first_gap(&from));
            from = gap.filter(|gap| *gap < to).unwrap_or_else(|| to.clone());
            self.rows.unopened_from(&start).take_while(|row| *row.key() < *from).all(visit)
        };
        if wants_more && from < to {
            return Err(Load::Page(Box::new(PageLoad {
                from,
                to,
                direction: range.direction(),
                rows: range.limit,
            })));
        }
        Ok(())
    }

    /// Writes or deletes the row that has been located. Returns the size of its page if that took new memory.
    #[inline]
    pub fn set(&mut self, place: Place, row: FlatRow, shed_above: usize) -> usize {
        if !place.has_row() {
            let key = Blob::from(row.key);
            assert!(self.covered.contains(&key), "{key} is cold");
            self.covered.set_present(&key);
        } else if row.value.is_some_and(|value| value.len() <= MAX_LINGERING_VALUE_BYTES) {
            self.updated = (checksum(row.key), LINGERING_ROUNDS);
        }
        if row.value.is_none() {
            // A tag that may soon have to shed rows must remember which it has deleted.
            if self.covered.is_whole() && !self.outgrows(shed_above / 2) {
                self.forgot = row.checkpoint_number;
            } else {
                self.covered.set_absent(&row.key.into(), row.checkpoint_number);
            }
        }
        self.rows.set(place, row.value.map(|_| row))
    }

    /// Takes a stored row without a load, unless its key is known already.
    pub fn presume(&mut self, key: &Blob, value: &[u8]) {
        let place = self.rows.locate(key);
        if !place.has_row() && !self.covered.contains(key) {
            let row = FlatRow { key, value: Some(value), checkpoint_number: CheckpointNumber(0) };
            self.rows.set(place, Some(row));
        }
    }

    pub fn fill(&mut self, Loaded { load, rows, stopped_at }: Loaded) {
        if self.covered.is_whole() {
            return;
        }
        // What the cache knows of a key already may have been written since the load began.
        let is_known = |loose: &Loose, key: &Blob, place: &Place| {
            place.has_row() || loose.covered.is_absent(key)
        };
        let checkpoint_number = CheckpointNumber(0);
        for (key, value) in &rows {
            assert!(!key.is_empty(), "a tag stays whole for as long as a load can find its pack");
            let place = self.rows.locate(key);
            if !is_known(self, key, &place) {
                let row = FlatRow { key, value: Some(value), checkpoint_number };
                self.rows.set(place, Some(row));
            }
        }
        match load {
            Load::Receipt(_) | Load::Record(_) => unreachable!("records are not cached as rows"),
            Load::Key(key) => {
                if stopped_at.is_none() && !is_known(self, &key, &self.rows.locate(&key)) {
                    self.covered.set_absent(&key, checkpoint_number);
                }
            }
            Load::Tag(_) => match stopped_at {
                Some(end) if end.is_empty() => {}
                Some(end) => self.covered.cover(Blob::default(), end),
                None => self.covered.cover_whole(),
            },
            Load::Page(page) => {
                let (from, to) = match (stopped_at, page.direction) {
                    (None, _) => (page.from, page.to),
                    (Some(edge), Direction::Ascending) => (page.from, edge),
                    (Some(edge), Direction::Descending) => (edge, page.to),
                };
                if from < to {
                    self.covered.cover(from, to);
                }
            }
            Load::Prefix { prefix, from } => {
                let end = stopped_at.unwrap_or_else(|| layout::after_prefix(&prefix).into());
                if from < end {
                    self.covered.cover(from, end);
                }
            }
        }
    }

    /// Whether it is worth emptying while still in use. Reads that find nothing grow it too.
    pub fn outgrows(&self, bytes: usize) -> bool {
        (self.rows.is_large() && self.rows.bytes() > bytes) || self.covered.entry_bytes() > bytes
    }

    /// Tasks with prefixes may follow each other for ever, so their tag must be shed too. That may undo
    /// their loads. So it waits until the tag holds several tasks' rows, and one more task has finished.
    pub fn takes_turn_to_shed(&mut self, pin: Pin, limit: usize) -> bool {
        let Pin::Prefixes { finished } = pin else { return true };
        self.outgrows((limit / 2).max(4 * limits::TXN_BYTES))
            && std::mem::replace(&mut self.shed_after, finished) != finished
    }

    /// Says whether a tag that could be evicted should stay, with only the row that was last updated. That is a wallet or a
    /// counter, which the tag's next transaction is likely to need, while items come and go.
    pub fn linger(&mut self) -> bool {
        let (updated, rounds) = self.updated;
        if rounds > 0 {
            self.updated.1 -= 1;
            if self.covered.bytes() > 0
                || self.rows.unopened_from(b"").any(|it| !lingers(it.open(), updated))
            {
                self.rows.retain(|row| lingers(row, updated));
                self.covered = Coverage::default();
            }
        }
        rounds > 0 && self.rows.bytes() > 0
    }

    /// Whether [`Loose::thin`] has anything to look for, and may.
    #[inline]
    pub fn can_thin(&self, settled: CheckpointNumber) -> bool {
        self.thinned < settled
            && self.rows.is_short()
            && self.covered.entry_bytes() <= MAX_THINNED_ABSENT_BYTES
            && self.covered.has_no_range()
    }

    /// Forgets the deletions and the longer rows that have been written and then stored, but for the keys that are
    /// wanted. What a load has brought stays, so no task has to load a key twice.
    pub fn thin(&mut self, settled: CheckpointNumber, is_wanted: impl Fn(&[u8]) -> bool) {
        self.thinned = settled;
        let is_spent = |key: &[u8], stored_by| {
            (CheckpointNumber(1)..=settled).contains(&stored_by) && !is_wanted(key)
        };
        if self.rows.bytes() > MAX_LINGERING_VALUE_BYTES {
            let spent = self.rows.unopened_from(b"").filter(|row| {
                let (bytes, stored_by) = row.outline();
                bytes > MAX_LINGERING_VALUE_BYTES && is_spent(row.key(), stored_by)
            });
            for key in SmallVec::<[Blob; 4]>::from_iter(spent.map(|row| row.key().into())) {
                self.rows.set(self.rows.locate(&key), None);
            }
        }
        self.covered.shed(|key, stored_by| !is_spent(key, stored_by));
    }

    /// Forgets all but the keys that `keep` chooses, given the checkpoint that stores each.
    pub fn shed(&mut self, keep: impl Fn(&[u8], CheckpointNumber) -> bool) {
        self.rows.retain(|row| keep(row.key, row.checkpoint_number));
        self.covered.shed(keep);
    }
}

fn lingers(row: FlatRow, updated: Checksum) -> bool {
    checksum(row.key) == updated
        && row.value.is_some_and(|it| it.len() <= MAX_LINGERING_VALUE_BYTES)
}
