//! A write-back cache of rows, grouped by tag.
//!
//! The executor never waits for a disk: a miss says what to [`Load`], and the transaction steps
//! aside. A write changes the cache and joins a write buffer, which the next checkpoint takes
//! whole. The cache also remembers which ranges of keys it has seen in full, so that it can say
//! that a key does not exist.
//!
//! Loads and checkpoints run side by side, so a slow load may return a value that has since been
//! overwritten. A load therefore never replaces a cached row, and each written row carries the
//! number of the checkpoint that will store it.
//!
//! Invariant: a cached row is at least as new as the stored one, and a row leaves the cache only
//! when no load, running or yet to start, can bring back an older value.

use std::{collections::BTreeMap, hash::BuildHasher, hint::black_box, ops::Range};

use lockstep_model::{Blob, Counters, Event, StateHash, blob, tag_of};
use slab::Slab;
use smallvec::SmallVec;

use super::{Load, Loaded, WriteBuffer, index::Index, layout, packed::PackedRow, rows::Rows};

/// Counts checkpoints since this process restored one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckpointNumber(pub(super) u32);

/// What waiting transactions need of a tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pin {
    Nothing,
    SomeKeys,
    Everything,
}

pub struct Cache {
    groups: Slab<Group>,
    index: Index<u32>,
    hasher: foldhash::fast::FixedState,
    bytes: usize,
    limit: usize,
    /// A tag's keys tend to be used one after another.
    last_used: usize,
    /// Where eviction looks next.
    hand: usize,
    /// The checkpoint that will store what is written now.
    current: CheckpointNumber,
    durable: CheckpointNumber,
    /// Running loads, counted by the checkpoint number that was durable when they started.
    loads: BTreeMap<CheckpointNumber, usize>,
    write_buffer: WriteBuffer,
}

struct Group {
    tag: Blob,
    rows: Rows,
    covered: Coverage,
    /// The newest among the rows.
    checkpoint_number: CheckpointNumber,
    /// The newest in which a key was deleted and left no row behind, relying on `covered`.
    forgot: CheckpointNumber,
    /// Used since eviction last passed.
    recent: bool,
}

/// Where a key that has no cached row is known not to exist.
enum Coverage {
    Whole,
    /// Sorted, and with gaps between them.
    Ranges(Vec<Range<Blob>>),
}

impl Cache {
    pub fn new(limit: usize, seed: u64) -> Cache {
        Cache {
            groups: Slab::new(),
            index: Index::new(),
            hasher: foldhash::fast::FixedState::with_seed(seed),
            bytes: 0,
            limit,
            last_used: 0,
            hand: 0,
            current: CheckpointNumber(1),
            durable: CheckpointNumber(0),
            loads: BTreeMap::new(),
            write_buffer: WriteBuffer::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How far it is over its limit, with rows that are locked or not yet stored.
    pub fn excess_bytes(&self) -> usize {
        self.bytes.saturating_sub(self.limit)
    }

    pub fn write_buffer_bytes(&self) -> usize {
        self.write_buffer.bytes()
    }

    /// Has the memory of these tags fetched, all at once. One by one, each trade would wait for a
    /// chain of cache misses; in separate passes over many tags, the processor overlaps them.
    pub fn warm<'a>(&self, tags: impl Iterator<Item = &'a [u8]>) {
        let hashes: SmallVec<[u64; 128]> = tags.map(|tag| self.hasher.hash_one(tag)).collect();
        let places: SmallVec<[u32; 128]> =
            hashes.iter().filter_map(|&hash| self.index.find(hash, |_| true)).collect();
        let groups = || places.iter().map(|&at| &self.groups[at as usize]);
        black_box(groups().fold(0, |sum, group| {
            sum ^ group.tag.len() ^ group.rows.bytes() ^ group.checkpoint_number.0 as usize
        }));
        black_box(groups().fold(0, |sum, group| sum ^ group.rows.touch_memory()));
    }

    #[inline]
    pub fn get(&mut self, key: &Blob) -> Result<Option<&[u8]>, Load> {
        let group = self.touch(tag_of(key))?;
        match group.rows.at(&group.rows.locate(key)) {
            Some(row) => Ok(row.value),
            None if group.covered.contains(key) => Ok(None),
            None => Err(Load::Key(key.clone())),
        }
    }

    /// Fails as [`Cache::get`] would, but is quicker.
    #[inline]
    pub fn need(&mut self, key: &Blob) -> Result<(), Load> {
        match self.touch(tag_of(key))?.covered {
            Coverage::Whole => Ok(()),
            Coverage::Ranges(_) => self.get(key).map(drop),
        }
    }

    /// Fails if any row with this prefix is cold.
    pub fn need_prefix(&mut self, prefix: &Blob) -> Result<(), Load> {
        self.scan_from(prefix, &layout::after_prefix(prefix), |_, _| true)
    }

    /// Visits the rows with a prefix, in order, until `visit` returns false.
    pub fn scan(
        &mut self,
        prefix: &Blob,
        visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), Load> {
        self.scan_from(prefix, prefix, visit)
    }

    /// The same, without the rows before `start`.
    pub fn scan_from(
        &mut self,
        prefix: &Blob,
        start: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), Load> {
        let group = self.touch(tag_of(prefix))?;
        let gap = group.covered.first_gap(prefix).filter(|gap| gap.starts_with(prefix));
        for row in group.rows.from(start) {
            if !row.key.starts_with(prefix) || gap.as_ref().is_some_and(|gap| *row.key >= **gap) {
                break;
            }
            if row.value.is_some_and(|value| !visit(row.key, value)) {
                return Ok(());
            }
        }
        gap.map_or(Ok(()), |from| Err(Load::Prefix { prefix: prefix.clone(), from }))
    }

    /// Changes a key that is in the cache, and `hash` with it.
    #[inline]
    pub fn write(&mut self, key: &Blob, value: Option<&Blob>, hash: &mut StateHash) {
        let (checkpoint_number, shed_above, tag) = (self.current, self.shed_above(), tag_of(key));
        let row = PackedRow { key, value: value.map(|value| &value[..]), checkpoint_number };
        let group = self.touch(tag).expect("a key is gathered before it is written");
        let (before, place) = (group.rows.bytes(), group.rows.locate(key));
        let old = group.rows.at(&place);
        let was_large = old.and_then(|old| old.value).is_some_and(layout::is_large);
        match old {
            Some(PackedRow { value: Some(old), .. }) => *hash -= StateHash::of_row(key, old),
            Some(_) => {}
            None => assert!(group.covered.contains(key), "{key} is cold"),
        }
        // A tag that may soon have to shed rows must remember which it has deleted.
        let is_whole = matches!(group.covered, Coverage::Whole);
        if value.is_none() && is_whole && !group.outgrows(shed_above / 2) {
            group.rows.set(place, None);
            group.forgot = checkpoint_number;
        } else {
            group.rows.set(place, Some(row));
        }
        group.checkpoint_number = checkpoint_number;
        let after = group.rows.bytes();
        self.bytes = self.bytes + after - before;

        if let Some(value) = value {
            *hash += StateHash::of_row(key, value);
        }
        self.write_buffer.push(tag, row, was_large);
    }

    /// Notes that loads are starting. Each must come back through [`Cache::fill`].
    pub fn start_loads(&mut self, count: usize) -> CheckpointNumber {
        *self.loads.entry(self.durable).or_default() += count;
        self.durable
    }

    pub fn fill(&mut self, Loaded { load, rows, stopped_at }: Loaded, started: CheckpointNumber) {
        let running = self.loads.get_mut(&started).expect("the load was started");
        *running -= 1;
        if *running == 0 {
            self.loads.remove(&started);
        }

        let at = self.find(load.tag()).unwrap_or_else(|| self.create(load.tag()));
        let group = &mut self.groups[at];
        let before = group.bytes();
        let Coverage::Ranges(ranges) = &mut group.covered else { return };
        let absent = match &load {
            Load::Key(key) if rows.is_empty() && stopped_at.is_none() => Some((key.clone(), None)),
            _ => None,
        };
        for (key, value) in rows.into_iter().map(|(key, value)| (key, Some(value))).chain(absent) {
            let place = group.rows.locate(&key);
            // A row that is already cached may have been written since the load began.
            if group.rows.at(&place).is_none() {
                let row = PackedRow {
                    key: &key,
                    value: value.as_deref(),
                    checkpoint_number: CheckpointNumber(0),
                };
                group.rows.set(place, Some(row));
            }
        }
        match load {
            Load::Key(_) => {}
            Load::Tag(_) => match stopped_at {
                Some(end) => cover(ranges, Blob::default()..end),
                None => group.covered = Coverage::Whole,
            },
            Load::Prefix { prefix, from } => {
                let end = stopped_at.unwrap_or_else(|| layout::after_prefix(&prefix).into());
                if from < end {
                    cover(ranges, from..end);
                }
            }
        }
        self.bytes = self.bytes + group.bytes() - before;
    }

    /// Takes the writes since the last checkpoint, for the next.
    pub fn take_write_buffer(&mut self) -> (WriteBuffer, CheckpointNumber) {
        let taken = self.current;
        assert_eq!(taken.0, self.durable.0 + 1, "one checkpoint is stored at a time");
        self.current = CheckpointNumber(taken.0 + 1);
        (self.write_buffer.take(), taken)
    }

    pub fn checkpointed(&mut self, checkpoint_number: CheckpointNumber) {
        // Eviction trusts this number to say which writes are on disk.
        assert_eq!(checkpoint_number.0, self.durable.0 + 1, "checkpoints are stored in order");
        assert!(checkpoint_number < self.current, "a checkpoint is taken before it is stored");
        self.durable = checkpoint_number;
    }

    /// Evicts tags that have not been used lately, down to the limit. It looks at `max_steps`
    /// tags at most.
    pub fn evict(
        &mut self,
        pin_of: impl Fn(&Blob) -> Pin,
        is_locked: impl Fn(&[u8]) -> bool,
        max_steps: usize,
        counters: &mut Counters,
    ) {
        let (settled, shed_above) = (self.settled(), self.shed_above());
        for _ in 0..self.groups.capacity().min(max_steps) {
            if self.bytes <= self.limit {
                return;
            }
            self.hand = (self.hand + 1) % self.groups.capacity();
            let Some(group) = self.groups.get_mut(self.hand) else { continue };
            // The clock algorithm: a tag that was used since the hand last passed is spared once.
            let (recent, pin) = (std::mem::take(&mut group.recent), pin_of(&group.tag));
            if !recent && pin == Pin::Nothing && group.checkpoint_number <= settled {
                let group = self.groups.remove(self.hand);
                self.index.remove(self.hasher.hash_one(&group.tag[..]), self.hand as u32);
                self.bytes -= group.bytes();
                assert!(self.bytes == 0 || !self.groups.is_empty(), "an empty cache has no bytes");
                counters.count(Event::Evicted);
            } else if group.outgrows(shed_above)
                && group.forgot <= settled
                && pin != Pin::Everything
            {
                // A tag that is always in use must not grow without bound.
                self.bytes -= group.bytes();
                group.rows.retain(|row| row.checkpoint_number > settled || is_locked(row.key));
                group.covered = Coverage::Ranges(Vec::new());
                self.bytes += group.bytes();
                counters.count(Event::Shed);
            }
        }
    }

    fn shed_above(&self) -> usize {
        self.limit / 8
    }

    /// Every load that is running or yet to start sees the writes of this checkpoint number.
    #[inline]
    fn settled(&self) -> CheckpointNumber {
        self.loads.first_key_value().map_or(self.durable, |(&oldest, _)| oldest)
    }

    #[inline]
    fn find(&self, tag: &[u8]) -> Option<usize> {
        let found = self
            .index
            .find(self.hasher.hash_one(tag), |at| blob::equal(&self.groups[at as usize].tag, tag));
        found.map(|at| at as usize)
    }

    #[inline]
    fn touch(&mut self, tag: &[u8]) -> Result<&mut Group, Load> {
        if self.groups.get(self.last_used).is_none_or(|group| !blob::equal(&group.tag, tag)) {
            self.last_used = self.find(tag).ok_or_else(|| Load::Tag(tag.into()))?;
        }
        let group = &mut self.groups[self.last_used];
        group.recent = true;
        Ok(group)
    }

    fn create(&mut self, tag: &[u8]) -> usize {
        let at = self.groups.insert(Group {
            tag: tag.into(),
            rows: Rows::default(),
            covered: Coverage::Ranges(Vec::new()),
            checkpoint_number: CheckpointNumber(0),
            forgot: CheckpointNumber(0),
            recent: true,
        });
        self.index.insert(self.hasher.hash_one(tag), at as u32);
        self.bytes += self.groups[at].bytes();
        at
    }
}

impl Group {
    fn bytes(&self) -> usize {
        size_of::<Group>() + self.tag.heap_bytes() + self.rows.bytes() + self.covered.bytes()
    }

    /// Whether it is worth emptying while still in use. Reads that find nothing grow it too.
    fn outgrows(&self, bytes: usize) -> bool {
        (self.rows.is_large() && self.rows.bytes() > bytes) || self.covered.bytes() > bytes
    }
}

impl Coverage {
    fn bytes(&self) -> usize {
        let Coverage::Ranges(ranges) = self else { return 0 };
        let ends = ranges.iter().flat_map(|range| [&range.start, &range.end]);
        ends.map(|end| size_of::<Blob>() + end.heap_bytes()).sum()
    }

    /// The first key from `key` on that is not covered.
    #[inline]
    fn first_gap(&self, key: &Blob) -> Option<Blob> {
        let Coverage::Ranges(ranges) = self else { return None };
        let last = ranges[..ranges.partition_point(|range| range.start <= *key)].last();
        Some(last.map_or(key, |range| key.max(&range.end)).clone())
    }

    #[inline]
    fn contains(&self, key: &Blob) -> bool {
        self.first_gap(key).is_none_or(|gap| gap != *key)
    }
}

fn cover(ranges: &mut Vec<Range<Blob>>, new: Range<Blob>) {
    ranges.insert(ranges.partition_point(|range| range.start <= new.start), new);
    ranges.dedup_by(|next, kept| {
        let touches = kept.end >= next.start;
        if touches && next.end > kept.end {
            kept.end = next.end.clone();
        }
        touches
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 64 << 10;

    fn finish_load(cache: &mut Cache, load: Load, stopped_at: Option<Blob>) {
        let started = cache.start_loads(1);
        cache.fill(Loaded { load, rows: Vec::new(), stopped_at }, started);
    }

    fn evict(cache: &mut Cache) {
        cache.evict(|_| Pin::Nothing, |_| false, usize::MAX, &mut Counters::default());
    }

    #[test]
    fn long_keys_that_do_not_exist_count_against_the_limit() {
        let mut cache = Cache::new(LIMIT, 1);
        for number in 0..1000 {
            finish_load(&mut cache, Load::Tag(format!("{number:01000}").into()), None);
            evict(&mut cache);
        }
        assert!(cache.groups.len() * 1000 < 2 * LIMIT, "{} tags", cache.groups.len());
    }

    #[test]
    fn a_busy_tag_does_not_remember_every_empty_prefix_for_ever() {
        let mut cache = Cache::new(LIMIT, 1);
        finish_load(&mut cache, Load::Tag("shop".into()), Some("{shop}/a".into()));
        let prefix = |number| Blob::from(format!("{{shop}}/order/{number:0100}/"));
        for number in 0..2000 {
            let load = cache.scan(&prefix(number), |_, _| true).unwrap_err();
            finish_load(&mut cache, load, None);
            cache.scan(&prefix(number), |_, _| true).unwrap();
            evict(&mut cache);
        }
        let known = (0..2000).filter(|&number| cache.scan(&prefix(number), |_, _| true).is_ok());
        assert!(known.count() * 200 < LIMIT);
    }
}
