//! A write-back cache of rows, grouped by tag.
//!
//! The executor never waits for a disk: a miss says what to [`Load`], and the transaction steps
//! aside, unless the store can answer [at once](at_once). A write changes the cache and joins a write buffer, which the next checkpoint takes
//! whole. A small tag is one [`Pack`], and any other is [`Loose`]. A write may change a tag's form, and the
//! same checkpoint then deletes the old form and stores the new.
//!
//! Loads and checkpoints run side by side, so a slow load may return a value that has since been
//! overwritten. A load therefore never replaces a cached row, and each written row carries the
//! number of the checkpoint that will store it.
//!
//! Where the rows do not all fit, most of what passes through is items that are sold once. Evicting those would come
//! back to each tag several times, and miss the processor's cache each time. So a cache that has been full
//! [thins](Loose::thin) a tag just before its next transaction. A player then keeps one page, with the wallet.
//!
//! An allocator keeps small blocks of one size together, and one that is in use holds the memory
//! around it. So for each byte that the cache allocates, it moves two older ones to new memory. Once it has moved
//! them all, it rests until it has allocated half as much as it has room for.
//!
//! Invariants: a cached row is at least as new as the stored one, and a row leaves the cache only
//! when no load, running or yet to start, can bring back an older value. A tag that has changed its form
//! stays whole in the cache for as long as a load can find the old form.

mod at_once;
mod by_tag;
mod groups;

use std::{cell::Cell, collections::BTreeMap, hash::BuildHasher};

use at_once::AtOnce;
pub use by_tag::TagRows;
use groups::Groups;
use lockstep_model::{
    Blob, Counters, Event, HashKey, Settings, Slot, range::KeyRange, tag_of, txn::Access,
};
use smallvec::SmallVec;

use super::{
    Load, Loaded, RowHashes, SlotSums, WriteBuffer,
    flat::FlatRow,
    guarded::GuardedKey,
    index::Index,
    layout,
    loose::Loose,
    pack::{self, Pack},
};
use crate::prefetch::Burst;

const WARMED_GROUPS: usize = 1024;
/// How many tags that cannot go eviction passes in a turn, and by how much the cache must have grown for one more.
/// Under a backlog nearly all are locked, and looking at them again and again would make it longer.
const MIN_PASSES: usize = 32;
const BYTES_PER_PASS: usize = 256;
/// For one task, of one loose tag.
const WARMED_KEYS: usize = 3;
/// Each key that a tag could forget is held against all the task's accesses.
const MAX_THINNING_ACCESSES: usize = 16;
/// In one turn, give or take a chapter of rows.
const MAX_RELOCATED_BYTES: isize = 1 << 20;
/// So many packs are fetched into the processor's cache before they are moved.
const RELOCATED_TOGETHER: usize = 32;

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
    groups: Groups,
    index: Index<u32>,
    /// The groups that were last [warmed](Cache::warm), by a few bits of their hashes. These are only guesses.
    warmed: Box<[Cell<u32>; WARMED_GROUPS]>,
    hasher: foldhash::fast::FixedState,
    bytes: usize,
    limit: usize,
    /// See [`Settings::pack_bytes`].
    pack_bytes: usize,
    /// The part of the limit that eviction keeps free for others.
    pub ceded_bytes: usize,
    /// Where eviction looks next.
    hand: usize,
    bytes_after_eviction: usize,
    has_been_full: bool,
    relocation: Relocation,
    /// The checkpoint that will store what is written now.
    current: CheckpointNumber,
    durable: CheckpointNumber,
    /// Running loads, counted by the checkpoint number that was durable when they started.
    loads: BTreeMap<CheckpointNumber, usize>,
    write_buffer: WriteBuffer,
    /// The packed tag that was written last, and its slot. The pack joins the write buffer only once another
    /// is written, so a transaction copies it once however many of its rows it writes.
    open_pack: Option<(usize, Slot)>,
    /// How many tags have changed their form since that was last counted.
    unpacked: usize,
    repacked: usize,
    /// The size of the values that the buffered writes replace or delete.
    replaced_bytes: usize,
    pub hashes: RowHashes,
    pub at_once: AtOnce,
}

/// How far the cache has come in moving its contents to new memory.
#[derive(Default)]
struct Relocation {
    /// Since the last round ended.
    allocated_bytes: usize,
    is_in_round: bool,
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
        self.allocated_bytes += bytes;
    }
}

struct Group {
    tag: GuardedKey,
    contents: Contents,
    /// The newest among the rows.
    checkpoint_number: CheckpointNumber,
    /// Used since eviction last passed.
    recent: bool,
}

enum Contents {
    Packed(Pack),
    Loose(Box<Loose>),
}

impl Cache {
    pub fn new(limit: usize, seed: u64) -> Cache {
        Cache {
            groups: Groups::default(),
            index: Index::new(seed),
            warmed: Box::new([const { Cell::new(u32::MAX) }; WARMED_GROUPS]),
            hasher: foldhash::fast::FixedState::with_seed(seed),
            bytes: 0,
            limit,
            pack_bytes: 0,
            ceded_bytes: 0,
            hand: 0,
            bytes_after_eviction: 0,
            has_been_full: false,
            relocation: Relocation::default(),
            current: CheckpointNumber(1),
            durable: CheckpointNumber(0),
            loads: BTreeMap::new(),
            write_buffer: WriteBuffer::new(),
            open_pack: None,
            unpacked: 0,
            repacked: 0,
            replaced_bytes: 0,
            at_once: AtOnce::default(),
            hashes: RowHashes::new(HashKey::default(), SlotSums::default()),
        }
    }

    /// For a store whose slots have these sums.
    pub fn of_store(settings: &Settings, slot_sums: SlotSums, seed: u64) -> Cache {
        let Settings { hash_key, pack_bytes, memory, .. } = *settings;
        let hashes = RowHashes::new(hash_key, slot_sums);
        Cache { pack_bytes, hashes, ..Cache::new(memory.cache_bytes, seed) }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How far it is over its limit, with rows that are locked or not yet stored.
    pub fn excess_bytes(&self) -> usize {
        self.bytes.saturating_sub(self.limit)
    }

    pub fn write_buffer_bytes(&self) -> usize {
        let open = self.open_pack.map_or(0, |(at, _)| self.groups[at].bytes());
        self.write_buffer.bytes() + open
    }

    pub fn replaced_bytes(&self) -> usize {
        self.replaced_bytes
    }

    /// Has the memory of these tags fetched, all at once. One by one, each trade would wait for a
    /// chain of cache misses; in separate passes over many tags, the processor overlaps them.
    /// Each tag comes with some accesses, of which the first few are its own. It may thin the tags, so no
    /// transaction may be between its reads and its writes.
    pub fn warm<'a>(&mut self, tags: impl Iterator<Item = (&'a [u8], &'a [Access])>) {
        let mut hashes = SmallVec::<[_; 128]>::new();
        tags.for_each(|(tag, accesses)| hashes.push((self.hasher.hash_one(tag), accesses)));
        let mut burst = Burst::new();
        hashes.iter().for_each(|&(hash, _)| burst.add(self.index.nearby(hash)));
        burst.fetch();
        let mut places = SmallVec::<[_; 128]>::new();
        for &(hash, accesses) in &hashes {
            if let Some(at) = self.index.find(hash, |_| true) {
                self.warmed[hash as usize % WARMED_GROUPS].set(at);
                burst.add(self.groups.place(at as usize));
                places.push((at as usize, accesses));
            }
        }
        burst.fetch();
        let mut loose_tags = SmallVec::<[_; 128]>::new();
        places.iter().for_each(|&(at, accesses)| match &self.groups[at].contents {
            Contents::Packed(pack) => pack.prefetch(&mut burst),
            Contents::Loose(loose) => {
                burst.add(&**loose);
                loose_tags.push((&loose.rows, accesses));
            }
        });
        burst.fetch();
        if loose_tags.is_empty() {
            return;
        }
        loose_tags.iter().for_each(|(rows, _)| rows.prefetch_list(&mut burst));
        burst.fetch();
        for &(rows, accesses) in &loose_tags {
            let (tag, keys) = (accesses[0].key.tag(), accesses.iter().map(|it| &it.key));
            for key in keys.take(WARMED_KEYS).take_while(|key| by_tag::has_tag(key, tag)) {
                rows.prefetch_page(key, &mut burst);
            }
        }
        burst.fetch();
        drop(loose_tags);
        if self.has_been_full {
            places.iter().for_each(|&(at, accesses)| self.thin(at, accesses));
        }
    }

    #[inline]
    fn thin(&mut self, at: usize, accesses: &[Access]) {
        let settled = self.settled();
        if let Contents::Loose(loose) = &mut self.groups[at].contents
            && accesses.len() <= MAX_THINNING_ACCESSES
            && loose.can_thin(settled)
        {
            self.bytes -= loose.bytes();
            loose.thin(settled, |key| accesses.iter().any(|it| it.covers(key)));
            self.bytes += loose.bytes();
        }
    }

    #[inline]
    pub fn get(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Load> {
        let tag = tag_of(key);
        TagRows::new(tag, self.contents_of(tag, key)?).get(key)
    }

    /// Finds and checks a key's tag once, for reading several of its keys.
    #[inline]
    pub fn rows_of<'key>(&mut self, key: &'key Blob) -> Result<TagRows<'_, 'key>, Load> {
        let tag = key.tag();
        Ok(TagRows::new(tag, self.contents_of(tag, key)?))
    }

    /// Fails as [`Cache::get`] would, but is quicker.
    #[inline]
    pub fn need(&mut self, key: &[u8]) -> Result<(), Load> {
        match self.contents_of(tag_of(key), key)? {
            Contents::Packed(_) => Ok(()),
            Contents::Loose(loose) => loose.need(key),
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
        let tag = tag_of(prefix);
        match self.contents_of(tag, prefix)? {
            Contents::Packed(pack) => {
                let rows = pack::rows(tag, pack.bytes()).skip_while(|(key, _)| **key < *start);
                rows.take_while(|(key, _)| key.starts_with(prefix)).all(|row| visit(&row.0, row.1));
                Ok(())
            }
            Contents::Loose(loose) => loose.scan_from(prefix, start, visit),
        }
    }

    /// Visits the rows of a range in its direction, until `visit` returns false. That may be past its limit.
    pub fn walk(
        &mut self,
        range: KeyRange,
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), Load> {
        let tag = tag_of(range.prefix);
        match self.contents_of(tag, range.after.unwrap_or(range.prefix))? {
            Contents::Packed(pack) => {
                let rows = pack::rows(tag, pack.bytes()).filter(|(key, _)| range.contains(key));
                let mut rows = Vec::from_iter(rows);
                if range.reverse {
                    rows.reverse();
                }
                rows.iter().all(|(key, value)| visit(key, value));
                Ok(())
            }
            Contents::Loose(loose) => loose.walk(range, visit),
        }
    }

    #[inline]
    fn close_pack(&mut self) {
        let Some((at, slot)) = self.open_pack.take() else { return };
        let Group { tag, contents: Contents::Packed(pack), .. } = &self.groups[at] else {
            unreachable!("a pack is closed before it is unpacked")
        };
        self.write_buffer.push_cached(slot, tag, pack);
    }

    #[inline(never)]
    fn write_loose(
        &mut self,
        (at, slot, tag): (usize, Slot, &[u8]),
        key: &[u8],
        value: Option<&[u8]>,
    ) {
        let shed_above = self.shed_above();
        let row = FlatRow { key, value, checkpoint_number: self.current };
        let (contents, buffer) = (&mut self.groups[at].contents, &mut self.write_buffer);
        let before = contents.bytes();
        if let Contents::Packed(pack) = contents {
            let (pack, was_open) =
                (pack.bytes(), self.open_pack.take_if(|it| it.0 == at).is_some());
            if was_open || !pack.is_empty() {
                buffer.push_pack(slot, tag, &[]);
                self.unpacked += 1;
            }
            for (key, value) in pack::rows(tag, pack) {
                buffer.push(slot, tag, &key, Some(value), false);
            }
            self.replaced_bytes += if was_open { 0 } else { pack.len() };
            *contents = Contents::Loose(Loose::unpacked(tag, pack, self.current).into());
        }
        let Contents::Loose(loose) = contents else { unreachable!("it has been unpacked") };
        let place = loose.rows.locate(key);
        let old = loose.rows.at(&place).and_then(|old| old.value);
        self.hashes.replace(slot, key, old, value);
        self.replaced_bytes += old.map_or(0, <[u8]>::len);
        buffer.push(slot, tag, key, value, old.is_some_and(layout::is_large));
        let page_bytes = loose.set(place, row, shed_above);
        // Half, so that a tag near the limit does not change its form with every write.
        if let Some(pack) = loose.packed(self.pack_bytes / 2) {
            for (key, value) in pack::rows(tag, &pack) {
                buffer.push(slot, tag, &key, None, layout::is_large(value));
            }
            if !pack.is_empty() {
                buffer.push_pack(slot, tag, &pack);
                self.repacked += 1;
            }
            *contents = Contents::Packed(Pack::new(&pack));
        }
        let after = contents.bytes();
        self.bytes = self.bytes + after - before;
        self.relocation.note_allocated(page_bytes.max(after.saturating_sub(before)));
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

    /// Has the memory fetched that [`Cache::fill`] will need. A disk takes long enough for that to have gone cold.
    pub fn warm_for(&mut self, loaded: &[Loaded]) {
        let keys = loaded.iter().filter_map(|it| match &it.load {
            Load::Key(key) => Some([Access::read(key.clone())]),
            _ => None,
        });
        self.warm(Vec::from_iter(keys).iter().map(|it| (it[0].key.tag(), &it[..])));
    }

    pub fn fill(&mut self, loaded: Loaded, started: CheckpointNumber) {
        self.end_load(started);
        self.at_once.forget_miss(self.hasher.hash_one(&loaded.load));
        self.take_in(loaded);
    }

    fn take_in(&mut self, loaded: Loaded) {
        let tag = loaded.load.tag();
        let at = match (self.find(tag), loaded.pack()) {
            (Some(at), _) => at,
            (None, Some(pack)) => self.create(tag, Contents::Packed(Pack::new(pack))),
            (None, None) if loaded.shows_loose_tag() => {
                self.create(tag, Contents::Loose(Box::default()))
            }
            // Since the load was asked for, its tag may have been packed and evicted.
            (None, None) => return,
        };
        if let Contents::Loose(loose) = &mut self.groups[at].contents {
            let before = loose.bytes();
            loose.fill(loaded);
            self.bytes = self.bytes + loose.bytes() - before;
            self.relocation.note_allocated(loose.bytes().saturating_sub(before));
        }
    }

    /// Spares a loose tag the load of a row. Nothing may have written the key since the store had this value.
    pub fn presume(&mut self, key: &Blob, value: &[u8]) {
        if let Some(at) = self.find(tag_of(key))
            && let Contents::Loose(loose) = &mut self.groups[at].contents
        {
            let before = loose.bytes();
            loose.presume(key, value);
            self.bytes = self.bytes + loose.bytes() - before;
        }
    }

    pub fn squeeze_write_buffer(&mut self) -> Result<(), lockstep_model::store::Fault> {
        self.replaced_bytes = self.replaced_bytes.saturating_sub(self.write_buffer.squeeze()?);
        Ok(())
    }

    /// Takes the writes since the last checkpoint, for the next.
    pub fn take_write_buffer(&mut self) -> (WriteBuffer, CheckpointNumber) {
        self.close_pack();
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
        counters.add(Event::LoadedAtOnce, std::mem::take(&mut self.at_once.loaded));
        counters.add(Event::Unpacked, std::mem::take(&mut self.unpacked));
        counters.add(Event::Repacked, std::mem::take(&mut self.repacked));
        let (settled, shed_above) = (self.settled(), self.shed_above());
        let mut passes =
            MIN_PASSES + self.bytes.saturating_sub(self.bytes_after_eviction) / BYTES_PER_PASS;
        for _ in 0..self.groups.places().min(max_steps) {
            if self.bytes + self.ceded_bytes <= self.limit || passes == 0 {
                break;
            }
            self.has_been_full |= self.bytes > self.limit;
            self.hand = (self.hand + 1) % self.groups.places();
            let Some(group) = self.groups.get_mut(self.hand) else { continue };
            // The clock algorithm: a tag that was used since the hand last passed is spared once.
            let (recent, pin) = (std::mem::take(&mut group.recent), pin_of(&group.tag));
            let may_go = pin == Pin::Nothing && group.checkpoint_number <= settled;
            passes = if may_go { passes + 2 } else { passes - 1 };
            if !recent && may_go {
                if let Contents::Loose(loose) = &mut group.contents {
                    self.bytes -= loose.bytes();
                    let stays = loose.linger();
                    self.bytes += loose.bytes();
                    if stays {
                        continue;
                    }
                }
                let group = self.groups.remove(self.hand);
                self.index.remove(self.hasher.hash_one(&group.tag[..]), self.hand as u32);
                self.bytes -= group.bytes();
                assert!(self.bytes == 0 || self.groups.len() > 0, "an empty cache has no bytes");
                counters.count(Event::Evicted);
            } else if let Contents::Loose(loose) = &mut group.contents
                && loose.outgrows(shed_above)
                && loose.forgot <= settled
                && loose.takes_turn_to_shed(pin, self.limit)
            {
                // A tag that is always in use must not grow without bound.
                self.bytes -= loose.bytes();
                loose.shed(|key, stored_by| stored_by > settled || is_locked(key));
                self.bytes += loose.bytes();
                counters.count(Event::Shed);
            }
        }
        self.bytes_after_eviction = self.bytes;
    }

    /// Moves the bytes that are owed to new memory, a part at a time. Nothing else changes.
    pub fn relocate(&mut self, max_steps: usize) {
        let free_bytes = self.limit.saturating_sub(self.bytes + self.ceded_bytes);
        let Relocation {
            allocated_bytes,
            is_in_round,
            owed_bytes,
            group: at,
            chapter,
            last_covered,
        } = &mut self.relocation;
        *owed_bytes = (*owed_bytes).min(self.bytes as isize);
        let until_bytes = (*owed_bytes - MAX_RELOCATED_BYTES).max(0);
        let mut steps_warmed = 0;
        for _ in 0..max_steps {
            *is_in_round |= 2 * *allocated_bytes >= free_bytes;
            if !*is_in_round {
                *owed_bytes = 0;
            }
            if *owed_bytes <= until_bytes {
                return;
            }
            if steps_warmed == 0 {
                // As many as the debt is likely to reach.
                steps_warmed =
                    (*owed_bytes as usize / size_of::<Group>() / 3).clamp(1, RELOCATED_TOGETHER);
                let mut burst = Burst::new();
                for group in (*at..*at + steps_warmed).filter_map(|at| self.groups.get(at)) {
                    if let Contents::Packed(pack) = &group.contents {
                        pack.prefetch_whole(&mut burst);
                    }
                }
                burst.fetch();
            }
            steps_warmed -= 1;
            if let Some(group) = self.groups.get_mut(*at) {
                match &mut group.contents {
                    Contents::Packed(pack) => {
                        pack.relocate();
                        *owed_bytes -= pack.memory_bytes() as isize;
                    }
                    Contents::Loose(loose) => {
                        if let Some(bytes) = loose.rows.relocate(*chapter) {
                            *owed_bytes -= bytes as isize;
                            *chapter += 1;
                            continue;
                        }
                        let next = loose.covered.relocate_next(last_covered.as_ref());
                        if let Some((key, bytes)) = next {
                            *owed_bytes -= bytes as isize;
                            *last_covered = Some(key);
                            continue;
                        }
                        let moved = Box::new(std::mem::take(&mut **loose));
                        *loose = moved;
                        *owed_bytes -= size_of::<Loose>() as isize;
                    }
                }
                group.tag = group.tag.relocated();
                *owed_bytes -= (group.bytes() - group.contents.bytes()) as isize;
            }
            (*at, *chapter, *last_covered) = ((*at + 1) % self.groups.places(), 0, None);
            if *at == 0 {
                (*allocated_bytes, *is_in_round) = (0, false);
            }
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
        let is_it = |at: u32| self.groups[at as usize].tag.is(tag);
        let hash = self.hasher.hash_one(tag);
        let guess = self.warmed[hash as usize % WARMED_GROUPS].get() as usize;
        if self.groups.get(guess).is_some_and(|group| group.tag.is(tag)) {
            return Some(guess);
        }
        self.index.find(hash, is_it).map(|at| at as usize)
    }

    #[inline]
    fn touch(&mut self, tag: &[u8]) -> Option<usize> {
        let at = self.find(tag)?;
        self.groups[at].recent = true;
        Some(at)
    }

    /// `key` is the key or prefix that is wanted from the tag.
    #[inline]
    fn contents_of(&mut self, tag: &[u8], key: &[u8]) -> Result<&Contents, Load> {
        let at = self.touch(tag).ok_or_else(|| Load::Tag(key.into()))?;
        Ok(&self.groups[at].contents)
    }

    fn create(&mut self, tag: &[u8], contents: Contents) -> usize {
        let at = self.groups.insert(Group {
            tag: Blob::from(tag).into(),
            contents,
            checkpoint_number: CheckpointNumber(0),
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
        size_of::<Group>() + self.tag.heap_bytes() + self.contents.bytes()
    }
}

impl Contents {
    #[inline]
    fn bytes(&self) -> usize {
        match self {
            Contents::Packed(pack) => pack.memory_bytes(),
            Contents::Loose(loose) => loose.bytes(),
        }
    }
}

#[cfg(test)]
mod against_a_map;
#[cfg(test)]
mod tests;
