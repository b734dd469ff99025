//! A write-back cache of rows, grouped by tag.
//!
//! The executor never waits for a disk: a miss says what to [`Load`], and the transaction steps
//! aside. A write changes the cache and joins a write buffer, which the next checkpoint takes
//! whole. The cache also remembers which keys do not exist, in each tag's [`Coverage`]. A scan
//! passes none of those, so its cost depends only on the rows that it finds.
//!
//! Loads and checkpoints run side by side, so a slow load may return a value that has since been
//! overwritten. A load therefore never replaces a cached row, and each written row carries the
//! number of the checkpoint that will store it.
//!
//! An allocator keeps small blocks of one size together, and one that is in use holds the memory
//! around it. So for each byte that the cache allocates, it moves two older ones to new memory.
//!
//! Invariant: a cached row is at least as new as the stored one, and a row leaves the cache only
//! when no load, running or yet to start, can bring back an older value.

use std::{collections::BTreeMap, hash::BuildHasher, hint::black_box};

use lockstep_model::{Blob, Counters, Event, HashKey, StateHash, blob, limits, tag_of};
use slab::Slab;
use smallvec::SmallVec;

use super::{
    Load, Loaded, SlotSums, WriteBuffer,
    coverage::Coverage,
    guarded::GuardedKey,
    index::Index,
    layout,
    packed::PackedRow,
    rows::{Place, Rows},
};

/// In one turn, give or take a chapter of rows.
const MAX_RELOCATED_BYTES: isize = 1 << 20;

/// Counts checkpoints since this process restored one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckpointNumber(pub(super) u32);

/// What waiting transactions need of a tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pin {
    Nothing,
    SomeKeys,
    /// Some name a prefix, and so may need any row. The count changes whenever one of them finishes.
    Prefixes {
        finished: u32,
    },
}

pub struct Cache {
    groups: Slab<Group>,
    index: Index<u32>,
    hasher: foldhash::fast::FixedState,
    bytes: usize,
    limit: usize,
    /// The part of the limit that eviction keeps free for others.
    pub ceded_bytes: usize,
    /// A tag's keys tend to be used one after another.
    last_used: usize,
    /// Where eviction looks next.
    hand: usize,
    relocation: Relocation,
    /// The checkpoint that will store what is written now.
    current: CheckpointNumber,
    durable: CheckpointNumber,
    /// Running loads, counted by the checkpoint number that was durable when they started.
    loads: BTreeMap<CheckpointNumber, usize>,
    write_buffer: WriteBuffer,
    /// The size of the values that the buffered writes replace or delete.
    replaced_bytes: usize,
    hash_key: HashKey,
    pub slot_sums: SlotSums,
    /// What writes have added to the rows hash since that was last taken.
    rows_change: StateHash,
}

/// How far the cache has come in moving its contents to new memory.
#[derive(Default)]
struct Relocation {
    owed_bytes: isize,
    group: usize,
    /// The group's rows come first, and then its coverage.
    chapter: usize,
    last_covered: Option<Blob>,
}

impl Relocation {
    /// At one byte for each, a writer could stay ahead of the moving, and no round would end.
    #[inline]
    fn note_allocated(&mut self, bytes: usize) {
        self.owed_bytes += 2 * bytes as isize;
    }
}

struct Group {
    tag: GuardedKey,
    /// Only rows that exist.
    rows: Rows,
    covered: Coverage,
    /// The newest among the rows.
    checkpoint_number: CheckpointNumber,
    /// The newest in which a key was deleted without a trace, relying on the tag being whole.
    forgot: CheckpointNumber,
    /// The count of [`Pin::Prefixes`] when it was last shed in spite of that.
    shed_after: u32,
    /// Used since eviction last passed.
    recent: bool,
}

impl Cache {
    pub fn new(limit: usize, seed: u64) -> Cache {
        Cache {
            groups: Slab::new(),
            index: Index::new(),
            hasher: foldhash::fast::FixedState::with_seed(seed),
            bytes: 0,
            limit,
            ceded_bytes: 0,
            last_used: 0,
            hand: 0,
            relocation: Relocation::default(),
            current: CheckpointNumber(1),
            durable: CheckpointNumber(0),
            loads: BTreeMap::new(),
            write_buffer: WriteBuffer::new(),
            replaced_bytes: 0,
            hash_key: HashKey::default(),
            slot_sums: SlotSums::default(),
            rows_change: StateHash::default(),
        }
    }

    pub fn with_hashes(self, hash_key: HashKey, slot_sums: SlotSums) -> Cache {
        Cache { hash_key, slot_sums, ..self }
    }

    #[inline]
    pub fn take_rows_change(&mut self) -> StateHash {
        std::mem::take(&mut self.rows_change)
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

    pub fn replaced_bytes(&self) -> usize {
        self.replaced_bytes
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
        let Group { covered, rows, .. } = self.touch(tag_of(key))?;
        let is_known = covered.contains(key) || rows.locate(key).has_row();
        is_known.then_some(()).ok_or_else(|| Load::Key(key.clone()))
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
        for row in group.rows.unopened_from(start) {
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

    /// Changes a key that is in the cache, and `hash` with it.
    #[inline]
    pub fn write(&mut self, key: &Blob, value: Option<&Blob>, hash: &mut StateHash) {
        let (checkpoint_number, shed_above, tag) = (self.current, self.shed_above(), tag_of(key));
        let hash_key = self.hash_key;
        let row = PackedRow { key, value: value.map(|value| &value[..]), checkpoint_number };
        let group = self.touch(tag).expect("a key is gathered before it is written");
        let (before, place) = (group.contents_bytes(), group.rows.locate(key));
        let old = group.rows.at(&place).and_then(|old| old.value);
        let was_large = old.is_some_and(layout::is_large);
        let replaced_bytes = old.map_or(0, <[u8]>::len);
        let mut change = value.map(|value| hash_key.of_row(key, value)).unwrap_or_default();
        match old {
            Some(old) => change -= hash_key.of_row(key, old),
            None => {
                assert!(group.covered.contains(key), "{key} is cold");
                group.covered.set_present(key);
            }
        }
        if value.is_none() {
            // A tag that may soon have to shed rows must remember which it has deleted.
            if group.covered.is_whole() && !group.outgrows(shed_above / 2) {
                group.forgot = checkpoint_number;
            } else {
                group.covered.set_absent(key, checkpoint_number);
            }
        }
        let page_bytes = group.rows.set(place, value.map(|_| row));
        group.checkpoint_number = checkpoint_number;
        let after = group.contents_bytes();
        self.bytes = self.bytes + after - before;
        self.relocation.note_allocated(page_bytes.max(after.saturating_sub(before)));
        self.replaced_bytes += replaced_bytes;

        let slot = self.write_buffer.push(tag, row, was_large);
        self.slot_sums.add(slot, change);
        self.rows_change += change;
        *hash += change;
    }

    /// Notes that loads are starting. Each must come back through [`Cache::fill`] or [`Cache::end_load`].
    pub fn start_loads(&mut self, count: usize) -> CheckpointNumber {
        *self.loads.entry(self.durable).or_default() += count;
        self.durable
    }

    pub fn end_load(&mut self, started: CheckpointNumber) {
        let running = self.loads.get_mut(&started).expect("the load was started");
        *running -= 1;
        if *running == 0 {
            self.loads.remove(&started);
        }
    }

    pub fn fill(&mut self, Loaded { load, rows, stopped_at }: Loaded, started: CheckpointNumber) {
        self.end_load(started);
        let at = self.find(load.tag()).unwrap_or_else(|| self.create(load.tag()));
        let group = &mut self.groups[at];
        let before = group.bytes();
        if group.covered.is_whole() {
            return;
        }
        // What the cache knows of a key already may have been written since the load began.
        let is_known = |group: &Group, key: &Blob, place: &Place| {
            place.has_row() || group.covered.is_absent(key)
        };
        let checkpoint_number = CheckpointNumber(0);
        for (key, value) in &rows {
            let place = group.rows.locate(key);
            if !is_known(group, key, &place) {
                let row = PackedRow { key, value: Some(value), checkpoint_number };
                group.rows.set(place, Some(row));
            }
        }
        match load {
            Load::Receipt(_) => unreachable!("receipts are not cached as rows"),
            Load::Key(key) => {
                if stopped_at.is_none() && !is_known(group, &key, &group.rows.locate(&key)) {
                    group.covered.set_absent(&key, checkpoint_number);
                }
            }
            Load::Tag(_) => match stopped_at {
                Some(end) => group.covered.cover(Blob::default(), end),
                None => group.covered.cover_whole(),
            },
            Load::Prefix { prefix, from } => {
                let end = stopped_at.unwrap_or_else(|| layout::after_prefix(&prefix).into());
                if from < end {
                    group.covered.cover(from, end);
                }
            }
        }
        self.bytes = self.bytes + group.bytes() - before;
        self.relocation.note_allocated(group.bytes().saturating_sub(before));
    }

    /// Takes the writes since the last checkpoint, for the next.
    pub fn take_write_buffer(&mut self) -> (WriteBuffer, CheckpointNumber) {
        let taken = self.current;
        assert_eq!(taken.0, self.durable.0 + 1, "one checkpoint is stored at a time");
        self.current = CheckpointNumber(taken.0 + 1);
        self.replaced_bytes = 0;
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
            if self.bytes + self.ceded_bytes <= self.limit {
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
                && group.takes_turn_to_shed(pin, self.limit)
            {
                // A tag that is always in use must not grow without bound.
                self.bytes -= group.bytes();
                let keep = |key: &[u8], stored_by| stored_by > settled || is_locked(key);
                group.rows.retain(|row| keep(row.key, row.checkpoint_number));
                group.covered.shed(keep);
                self.bytes += group.bytes();
                counters.count(Event::Shed);
            }
        }
    }

    /// Moves the bytes that are owed to new memory, a part at a time. Nothing else changes.
    pub fn relocate(&mut self, max_steps: usize) {
        let Relocation { owed_bytes, group: at, chapter, last_covered } = &mut self.relocation;
        *owed_bytes = (*owed_bytes).min(self.bytes as isize);
        let until_bytes = (*owed_bytes - MAX_RELOCATED_BYTES).max(0);
        for _ in 0..max_steps {
            if *owed_bytes <= until_bytes {
                return;
            }
            if let Some(group) = self.groups.get_mut(*at) {
                if let Some(bytes) = group.rows.relocate(*chapter) {
                    *owed_bytes -= bytes as isize;
                    *chapter += 1;
                    continue;
                }
                if let Some((key, bytes)) = group.covered.relocate_next(last_covered.as_ref()) {
                    *owed_bytes -= bytes as isize;
                    *last_covered = Some(key);
                    continue;
                }
                group.tag = group.tag.relocated();
                *owed_bytes -= (group.bytes() - group.contents_bytes()) as isize;
            }
            (*at, *chapter, *last_covered) = ((*at + 1) % self.groups.capacity(), 0, None);
        }
    }

    fn shed_above(&self) -> usize {
        self.limit / 8
    }

    /// Every load that is running or yet to start sees the writes of this checkpoint number.
    #[inline]
    pub fn settled(&self) -> CheckpointNumber {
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
            tag: Blob::from(tag).into(),
            rows: Rows::default(),
            covered: Coverage::default(),
            checkpoint_number: CheckpointNumber(0),
            forgot: CheckpointNumber(0),
            shed_after: 0,
            recent: true,
        });
        self.index.insert(self.hasher.hash_one(tag), at as u32);
        self.bytes += self.groups[at].bytes();
        self.relocation.note_allocated(self.groups[at].bytes());
        at
    }
}

impl Group {
    fn bytes(&self) -> usize {
        size_of::<Group>() + self.tag.heap_bytes() + self.contents_bytes()
    }

    #[inline]
    fn contents_bytes(&self) -> usize {
        self.rows.bytes() + self.covered.bytes()
    }

    /// Tasks with prefixes may follow each other for ever, so their tag must be shed too. That may undo
    /// their loads. So it waits until the tag holds several tasks' rows, and one more task has finished.
    fn takes_turn_to_shed(&mut self, pin: Pin, limit: usize) -> bool {
        let Pin::Prefixes { finished } = pin else { return true };
        self.outgrows((limit / 2).max(4 * limits::TXN_BYTES))
            && std::mem::replace(&mut self.shed_after, finished) != finished
    }

    /// Whether it is worth emptying while still in use. Reads that find nothing grow it too.
    fn outgrows(&self, bytes: usize) -> bool {
        (self.rows.is_large() && self.rows.bytes() > bytes) || self.covered.entry_bytes() > bytes
    }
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
    fn what_stays_in_the_cache_moves_to_new_memory_as_other_rows_come_and_go() {
        let (mut cache, mut hash) = (Cache::new(LIMIT, 1), StateHash::default());
        let key = |tag, number: usize| Blob::from(format!("{{{tag}}}/{number:0100}"));
        let value = Blob::from(vec![7; 600]);
        finish_load(&mut cache, Load::Tag("kept".into()), None);
        finish_load(&mut cache, Load::Tag("passing".into()), None);
        finish_load(&mut cache, Load::Tag("cold".into()), Some(key("cold", 1)));
        finish_load(&mut cache, Load::Key(key("cold", 5)), None);
        (0..600).for_each(|number| cache.write(&key("kept", number), Some(&value), &mut hash));
        let addresses = |cache: &mut Cache| -> Vec<_> {
            let gap = cache.groups[2].covered.first_gap(&key("cold", 0)).unwrap().as_ptr();
            let row = |number| cache.get(&key("kept", number)).unwrap().unwrap().as_ptr();
            (0..600).map(row).chain([gap]).collect()
        };
        let (bytes, mut unmoved) = (cache.bytes(), BTreeMap::new());
        unmoved.extend(addresses(&mut cache).into_iter().enumerate());
        for number in 0..600 {
            cache.write(&key("passing", number), Some(&value), &mut hash);
            cache.write(&key("passing", number), None, &mut hash);
            cache.relocate(1);
            let now = addresses(&mut cache);
            unmoved.retain(|&at, old| now[at] == *old);
        }
        assert_eq!((unmoved.len(), cache.bytes()), (0, bytes));
        assert!((0..600).all(|number| cache.get(&key("kept", number)) == Ok(Some(&value[..]))));
        assert_eq!(cache.get(&key("cold", 0)), Ok(None));
        assert_eq!(cache.get(&key("cold", 5)), Ok(None));
        assert!(cache.get(&key("cold", 3)).is_err());
    }

    /// The writer adds tags where the moving has yet to come, and empties them once it has passed.
    #[test]
    fn a_writer_cannot_stay_ahead_of_the_moving_of_rows() {
        const LIVE_ROWS: usize = 100;
        let (mut cache, mut hash) = (Cache::new(LIMIT, 1), StateHash::default());
        let key = |number: usize| Blob::from(format!("{{{number}}}"));
        let value = Blob::from(vec![7; 4000]);
        let (mut address, mut moved_at) = (std::ptr::null(), 0);
        for number in 0..20 * LIVE_ROWS {
            finish_load(&mut cache, Load::Tag(number.to_string().into()), None);
            cache.write(&key(number), Some(&value), &mut hash);
            if number > LIVE_ROWS {
                cache.write(&key(number - LIVE_ROWS), None, &mut hash);
            }
            cache.relocate(usize::MAX);
            let now = cache.get(&key(0)).unwrap().unwrap().as_ptr();
            if now != address {
                (address, moved_at) = (now, number);
            }
            assert!(number - moved_at < 3 * LIVE_ROWS, "not moved from {moved_at} to {number}");
        }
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

    /// It would otherwise load the tag again, without the writes since the last checkpoint.
    #[test]
    fn a_tag_whose_name_has_changed_does_not_pass_for_cold() {
        let mut cache = with_a_large_tag();
        cache.groups[0].tag.flip_bit(0);
        assert!(crate::unless_cache_changes(|| _ = cache.get(&order(0))).is_none());
    }

    #[test]
    fn a_tag_whose_prefixes_are_always_in_use_is_shed_but_only_once_for_each_task() {
        let mut cache = Cache::new(LIMIT, 1);
        finish_load(&mut cache, Load::Tag("shop".into()), Some("{shop}/a".into()));
        let mut load_beside = |finished, numbers: std::ops::Range<u32>| {
            for number in numbers {
                let rows = vec![(order(number), vec![0; limits::VALUE_BYTES].into())];
                let load = Load::Prefix { prefix: order(number), from: order(number) };
                let started = cache.start_loads(1);
                cache.fill(Loaded { load, rows, stopped_at: None }, started);
                let pin = |_: &Blob| Pin::Prefixes { finished };
                cache.evict(pin, |_| false, usize::MAX, &mut Counters::default());
            }
            cache.bytes() / limits::VALUE_BYTES
        };
        assert!((1..20).all(|task| load_beside(task, 30 * task..30 * task + 30) < 160));
        assert!(load_beside(20, 1000..1400) > 250, "one task can load all that it needs");
    }

    /// A cache with room for everything, which has read only the start of the tag `shop`.
    fn with_a_large_tag() -> Cache {
        let mut cache = Cache::new(1 << 30, 1);
        finish_load(&mut cache, Load::Tag("shop".into()), Some("{shop}/a".into()));
        cache
    }

    fn order(number: u32) -> Blob {
        format!("{{shop}}/order/{number:06}/").into()
    }

    /// Checks that `probe` takes about as much CPU time after 30,000 calls of `grow` as after 300.
    /// Work in proportion to their number would take a hundred times as long.
    fn assert_flat(grow: impl Fn(&mut Cache, u32), probe: impl Fn(&mut Cache)) {
        let [few, many] = [300, 30_000].map(|count| {
            let mut cache = with_a_large_tag();
            (0..count).for_each(|number| grow(&mut cache, number));
            let time = |_| {
                let start = cpu_time::ThreadTime::now();
                (0..100).for_each(|_| probe(&mut cache));
                start.elapsed()
            };
            (0..5).map(time).min().unwrap()
        });
        assert!(many < 10 * few, "{many:?} against {few:?}");
    }

    fn scan_finds_nothing(cache: &mut Cache) {
        while let Err(load) = cache.scan(&"{shop}/order/".into(), |_, _| panic!("a row")) {
            finish_load(cache, load, None);
        }
    }

    #[test]
    fn a_scan_does_not_pay_for_keys_that_were_looked_for_in_vain() {
        let look_for = |cache: &mut Cache, number| {
            finish_load(cache, Load::Key(order(number)), None);
            assert_eq!(cache.get(&order(number)), Ok(None));
        };
        assert_flat(look_for, scan_finds_nothing);
    }

    #[test]
    fn a_scan_does_not_pay_for_keys_that_were_deleted() {
        let create_and_delete = |cache: &mut Cache, number| {
            finish_load(cache, Load::Key(order(number)), None);
            for value in [Some(&"1".into()), None] {
                cache.write(&order(number), value, &mut StateHash::default());
            }
        };
        assert_flat(create_and_delete, scan_finds_nothing);
    }

    #[test]
    fn a_load_of_an_empty_prefix_does_not_pay_for_the_others() {
        let load = |cache: &mut Cache, number| {
            finish_load(cache, Load::Prefix { prefix: order(number), from: order(number) }, None)
        };
        assert_flat(|cache, number| load(cache, 2 * number), |cache| load(cache, 1));
    }

    #[test]
    fn a_slow_load_does_not_bring_back_a_deleted_key_even_after_its_tag_is_shed() {
        let (mut cache, key) = (with_a_large_tag(), order(0));
        let old = || Loaded {
            load: Load::Key(key.clone()),
            rows: vec![(key.clone(), "old".into())],
            stopped_at: None,
        };
        let started = cache.start_loads(2);
        cache.fill(old(), started);
        cache.write(&key, None, &mut StateHash::default());
        let (_, checkpoint_number) = cache.take_write_buffer();
        cache.checkpointed(checkpoint_number);
        finish_load(&mut cache, Load::Key(order(1)), None);

        cache.limit = 0;
        evict(&mut cache);
        assert!(cache.get(&order(1)).is_err(), "the tag was shed");
        cache.fill(old(), started);
        assert_eq!(cache.get(&key), Ok(None));
    }
}
