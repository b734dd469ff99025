//! The records that count only for some minutes: tens of millions on a busy partition, and hardly any is ever read.
//!
//! As rows they would double the work of a checkpoint. Instead, records whose windows end together are appended
//! to a *page*, which is stored as one chunk and dropped whole. An index in memory leads from a hash of an id to its
//! page, so a new id never needs the disk. Only the newest pages stay in memory. The others are *shelved*: a late
//! repeat must [load](RecordLoad) its record.
//!
//! A page is *open* until log time passes it. Its records cannot be evicted then, so each tenant has a
//! quota: see [`Pages::quota_use`]. A *closed* page decides no outcome and counts against no quota. It
//! only answers late repeats, and each replica evicts the oldest when it needs the memory.
//!
//! Invariants: a record can be found while its page is open, and while its id is locked. A page is shelved only
//! once it is durable. No record that counts until [`Pages::forgotten_before`] or later has ever been evicted.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use lockstep_model::{
    Blob, Change, Digest, HashBatch, HashKey, HashMap, LogTime, Settings, Slot, StateHash, Tenant,
    codec::{self, Raw},
    quota,
    txn::IdempotencyRecord,
};
use smallvec::SmallVec;

use super::receipts::ReceiptKey;
use crate::{
    prefetch::{Burst, prefetch},
    state::{index::Index, layout},
};

/// What a record takes in the index, with its part of a [`Page`].
const INDEX_BYTES: usize = 15;
/// So much of each record counts against no quota, since shelving frees it. The rest does, which bounds the disk.
const SHELVED_BYTES: usize = 64;
/// What the note of a spilled outcome takes.
const STUB_BYTES: usize = 64;
/// A repeat looks through a whole page.
const MAX_PAGE_BYTES: usize = 16_000;
const PREFETCHED_BYTES: usize = 2048;

/// Counts pages, and wraps. The index may still hold the number of a page that is gone.
type Number = u32;
/// What a page holds for some id.
type Found = (Number, Option<IdempotencyRecord>);

pub struct Pages {
    page_bytes: usize,
    indexed: HashMap<Number, Box<Page>>,
    /// Pages that stay in the store only for the sake of some task.
    evicted: BTreeMap<Number, Box<Page>>,
    /// The locked ids that may have a record in one of those.
    spared: BTreeSet<(Digest, Number)>,
    /// The pages of both kinds, in the order of the store.
    by_place: BTreeMap<Place, Number>,
    /// The pages that take more records.
    filling: HashMap<LogTime, Number>,
    last_number: Number,
    index: Index<Number>,
    /// The earlier pages are closed.
    open_from: LogTime,
    pub forgotten_before: LogTime,
    /// The hash of every record that has been dropped.
    pub retired: StateHash,
    /// Chunks for the next checkpoint to store or delete.
    changes: BTreeMap<Blob, Option<Blob>>,
    /// The pages that have not been shelved, oldest first. Some may be gone.
    resident: VecDeque<Number>,
    /// How many of those are durable, and how many have been given to a checkpoint.
    durable: usize,
    taken: usize,
    /// What shelving them all would free, of the bytes that no quota counts.
    resident_bytes: usize,
    open_bytes: usize,
    closed_bytes: usize,
    /// In open pages. None is zero.
    tenant_bytes: BTreeMap<Tenant, usize>,
    /// Of the records since the last checkpoint, and the part of that which no quota counts.
    unstored_bytes: usize,
    pub unstored_free_bytes: usize,
    /// What shelved pages hold for the ids that are locked.
    loaded: HashMap<ReceiptKey, SmallVec<[Found; 1]>>,
    loaded_bytes: usize,
    /// Whether shelved pages hold the ids that a move is bringing.
    pub checked_for_move: HashMap<(ReceiptKey, Number), bool>,
    /// How many stubs each id has.
    stubs: HashMap<ReceiptKey, u32>,
    /// The last time at which a record counts that has [no slot](IdempotencyRecord::NO_SLOT).
    pub slotless_until: Option<LogTime>,
    encoded: Vec<u8>,
    /// Records whose hashes have yet to be added to their pages, and to `change`.
    unhashed: HashBatch<Number>,
    pub change: StateHash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Place {
    /// The last time at which the page's records count.
    until: LogTime,
    /// The bytes of the earlier pages with that time.
    start: usize,
}

struct Page {
    place: Place,
    /// A run of raw records.
    contents: Contents,
    length: usize,
    /// The part of that which no quota counts.
    free_bytes: usize,
    tenant_bytes: SmallVec<[(Tenant, usize); 1]>,
    hash: StateHash,
    /// The ids whose outcomes have been spilled.
    stubs: Vec<ReceiptKey>,
}

enum Contents {
    Filling(Vec<u8>),
    Cut(Blob),
    Shelved,
}

/// Looks for an id's record in one shelved page. A page never changes, so what this finds is never stale.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecordLoad {
    pub key: ReceiptKey,
    /// Otherwise it is for a task that has the id's lock.
    pub is_for_move: bool,
    number: Number,
    place: Place,
}

impl RecordLoad {
    pub fn chunk_key(&self) -> Blob {
        self.place.chunk_key()
    }

    pub fn find_in<'a>(&self, chunk: &'a [u8]) -> Option<&'a [u8]> {
        find_in(chunk, self.key)
    }
}

impl Place {
    fn first_at(until: LogTime) -> Place {
        Place { until, start: 0 }
    }

    fn chunk_key(self) -> Blob {
        layout::chunk_key(self.until, self.start)
    }
}

impl Contents {
    fn records(&self) -> Option<&[u8]> {
        match self {
            Contents::Filling(records) => Some(records),
            Contents::Cut(records) => Some(records),
            Contents::Shelved => None,
        }
    }
}

impl Page {
    fn counted_bytes(&self) -> usize {
        self.tenant_bytes.iter().map(|(_, bytes)| bytes).sum()
    }
}

impl Pages {
    pub fn new(settings: &Settings) -> Pages {
        Pages {
            page_bytes: settings.fragment_bytes.min(MAX_PAGE_BYTES),
            indexed: HashMap::default(),
            evicted: BTreeMap::new(),
            spared: BTreeSet::new(),
            by_place: BTreeMap::new(),
            filling: HashMap::default(),
            last_number: 0,
            index: Index::new(settings.hash_key.of_record(&[]).0 as u64),
            open_from: LogTime::default(),
            forgotten_before: LogTime::default(),
            retired: StateHash::default(),
            changes: BTreeMap::new(),
            resident: VecDeque::new(),
            durable: 0,
            taken: 0,
            resident_bytes: 0,
            open_bytes: 0,
            closed_bytes: 0,
            tenant_bytes: BTreeMap::new(),
            unstored_bytes: 0,
            unstored_free_bytes: 0,
            loaded: HashMap::default(),
            loaded_bytes: 0,
            checked_for_move: HashMap::default(),
            stubs: HashMap::default(),
            slotless_until: None,
            encoded: Vec::new(),
            unhashed: HashBatch::new(settings.hash_key),
            change: StateHash::default(),
        }
    }

    pub fn open_bytes(&self) -> usize {
        self.open_bytes
    }

    pub fn closed_bytes(&self) -> usize {
        self.closed_bytes
    }

    pub fn unstored_bytes(&self) -> usize {
        self.unstored_bytes
    }

    #[inline]
    pub fn loaded_bytes(&self) -> usize {
        self.loaded_bytes
    }

    /// Whether an evicted page is still kept for some task.
    pub fn spares_any(&self) -> bool {
        !self.evicted.is_empty()
    }

    /// How much of its quota of `room` each tenant has used, in percent, ascending by tenant.
    /// [`Tenant::ANYONE`] stands for all together. They may fill the whole room, since
    /// a cluster without tokens has nobody to leave room for.
    pub fn quota_use(&self, room: usize) -> impl Iterator<Item = (Tenant, usize)> {
        let named = self.tenant_bytes.iter().filter(|(tenant, _)| **tenant != Tenant::ANYONE);
        let named = named.map(move |(&tenant, &bytes)| {
            (tenant, 100 * bytes / quota(room, self.open_bytes - bytes).max(1))
        });
        [(Tenant::ANYONE, 100 * self.open_bytes / room)].into_iter().chain(named)
    }

    pub fn is_over_quota(&self, tenant: Tenant, room: usize) -> bool {
        self.quota_use(room)
            .any(|(of, percent)| percent >= 100 && [Tenant::ANYONE, tenant].contains(&of))
    }

    #[inline]
    pub fn prefetch(&self, id: Digest, burst: &mut Burst) {
        burst.add(self.index.nearby(id.short()));
    }

    /// The newest record of an id, and the last time at which it counts.
    #[inline]
    pub fn get(
        &self,
        key: ReceiptKey,
    ) -> Result<Option<(IdempotencyRecord, LogTime)>, Box<RecordLoad>> {
        if self.spared.is_empty() && self.index.find(key.1.short(), |_| true).is_none() {
            return Ok(None);
        }
        self.search(key)
    }

    fn search(
        &self,
        key: ReceiptKey,
    ) -> Result<Option<(IdempotencyRecord, LogTime)>, Box<RecordLoad>> {
        let mut found = SmallVec::<[_; 1]>::new();
        for number in self.candidates(key.1) {
            let Page { place, ref contents, .. } = *self.page(number).expect("it is a candidate");
            let record = match contents.records() {
                Some(records) => find_in(records, key).map(decode),
                None => {
                    let mut loaded = self.loaded.get(&key).into_iter().flatten();
                    let loaded = loaded.find(|(of, _)| *of == number);
                    loaded
                        .ok_or_else(|| {
                            Box::new(RecordLoad { key, is_for_move: false, number, place })
                        })?
                        .1
                        .clone()
                }
            };
            found.extend(record.map(|record| (record, place.until)));
        }
        Ok(found.into_iter().max_by_key(|(record, until)| (record.slot == key.0, *until)))
    }

    /// Whether the id has a record that counts through `until`. This is for a move, which locks no id.
    pub fn has(&self, key: ReceiptKey, until: LogTime) -> Result<bool, Box<RecordLoad>> {
        self.candidates(key.1).into_iter().try_fold(false, |has, number| {
            let Page { place, ref contents, .. } = *self.page(number).expect("it is a candidate");
            let is_there = match contents.records() {
                Some(records) => Some(find_in(records, key).is_some()),
                None => self.checked_for_move.get(&(key, number)).copied(),
            };
            let load = || Box::new(RecordLoad { key, is_for_move: true, number, place });
            Ok(has || (place.until >= until && is_there.ok_or_else(load)?))
        })
    }

    /// The pages in which an id may have a record.
    fn candidates(&self, id: Digest) -> SmallVec<[Number; 2]> {
        let spared = self.spared.range((id, 0)..=(id, Number::MAX));
        let mut numbers = SmallVec::from_iter(spared.map(|&(_, number)| number));
        self.index.find(id.short(), |number| {
            numbers.extend(self.indexed.contains_key(&number).then_some(number));
            false
        });
        numbers
    }

    fn page(&self, number: Number) -> Option<&Page> {
        self.indexed.get(&number).or_else(|| self.evicted.get(&number)).map(|page| &**page)
    }

    /// Takes in what a load has found for a move, or for an id that is locked.
    pub fn fill(&mut self, load: RecordLoad, encoded: Option<&[u8]>) {
        let RecordLoad { key, is_for_move, number, .. } = load;
        if is_for_move {
            self.checked_for_move.insert((key, number), encoded.is_some());
            return;
        }
        let loaded = self.loaded.entry(key).or_default();
        if loaded.iter().all(|(of, _)| *of != number) {
            let entry = (number, encoded.map(decode));
            self.loaded_bytes += loaded_bytes(&entry);
            loaded.push(entry);
        }
    }

    pub fn forget_loaded(&mut self, key: ReceiptKey) {
        let loaded = self.loaded.remove(&key).unwrap_or_default();
        self.loaded_bytes -= loaded.iter().map(loaded_bytes).sum::<usize>();
    }

    /// Adds a record that counts through `until`. [`Pages::take_change`] gives its hash.
    #[inline]
    pub fn insert(&mut self, record: &IdempotencyRecord, until: LogTime) {
        let mut encoded = std::mem::take(&mut self.encoded);
        encoded.clear();
        record.append_to(&mut encoded);
        let number = self.filling.get(&until).copied().unwrap_or_else(|| self.begin_page(until));
        let key = ReceiptKey(record.slot, record.id);
        let page = self.enter(number, (key, record.tenant), &encoded, record.outcome.is_empty());
        let Contents::Filling(records) = &mut page.contents else { unreachable!("it is filling") };
        codec::append(records, &Raw(&encoded));
        page.length = records.len();
        if page.length >= self.page_bytes {
            self.cut(number);
        }
        self.unstored_bytes += encoded.len();
        self.unstored_free_bytes += encoded.len().min(SHELVED_BYTES);
        self.encoded = encoded;
    }

    #[cold]
    fn begin_page(&mut self, until: LogTime) -> Number {
        let earlier = Place::first_at(until)..=Place { until, start: usize::MAX };
        let last = self.by_place.range(earlier).next_back().and_then(|(_, &it)| self.page(it));
        let start = last.map_or(0, |page| page.place.start + page.length);
        // After one full page, another is likely.
        let is_busy = last.is_some_and(|page| page.length >= self.page_bytes);
        let room = if is_busy { self.page_bytes + SHELVED_BYTES } else { 0 };
        let contents = Contents::Filling(Vec::with_capacity(room));
        let number = self.add_page(Place { until, start }, contents, 0);
        self.filling.insert(until, number);
        number
    }

    fn add_page(&mut self, place: Place, contents: Contents, length: usize) -> Number {
        let mut numbers = (1..).map(|step| self.last_number.wrapping_add(step));
        let number = numbers.find(|&it| self.page(it).is_none()).expect("pages fit in memory");
        let (free_bytes, tenant_bytes, hash, stubs) = Default::default();
        let page = Page { place, contents, length, free_bytes, tenant_bytes, hash, stubs };
        self.indexed.insert(number, Box::new(page));
        assert!(self.by_place.insert(place, number).is_none(), "each page has its own chunk");
        self.resident.push_back(number);
        self.last_number = number;
        number
    }

    /// Indexes, counts and hashes a record of a page.
    #[inline]
    fn enter(
        &mut self,
        number: Number,
        (key @ ReceiptKey(slot, id), tenant): (ReceiptKey, Tenant),
        record: &[u8],
        is_stub: bool,
    ) -> &mut Page {
        let has_evicted = self.forgotten_before > LogTime::default();
        let is_unused = has_evicted.then_some(|it| !self.indexed.contains_key(&it));
        self.index.insert_dropping(id.short(), number, is_unused);
        self.unhashed.push_record(record, number, add_hash(&mut self.indexed, &mut self.change));
        let page = self.indexed.get_mut(&number).expect("it has not been evicted");
        if slot == IdempotencyRecord::NO_SLOT {
            self.slotless_until = self.slotless_until.max(Some(page.place.until));
        }
        if is_stub {
            page.stubs.push(key);
            *self.stubs.entry(key).or_default() += 1;
        }
        let free_bytes = record.len().min(SHELVED_BYTES);
        page.free_bytes += free_bytes;
        self.resident_bytes += free_bytes;
        let bytes = INDEX_BYTES + record.len() - free_bytes + usize::from(is_stub) * STUB_BYTES;
        match page.tenant_bytes.iter_mut().find(|(of, _)| *of == tenant) {
            Some((_, sum)) => *sum += bytes,
            None => page.tenant_bytes.push((tenant, bytes)),
        }
        if page.place.until < self.open_from {
            self.closed_bytes += bytes;
        } else {
            self.open_bytes += bytes;
            *self.tenant_bytes.entry(tenant).or_default() += bytes;
        }
        page
    }

    /// Makes a page that is filling a chunk of the next checkpoint.
    fn cut(&mut self, number: Number) {
        if let Some(page) = self.indexed.get_mut(&number)
            && let Contents::Filling(records) = &page.contents
        {
            let chunk = Blob::from(&records[..]);
            self.changes.insert(page.place.chunk_key(), Some(chunk.clone()));
            page.contents = Contents::Cut(chunk);
            self.filling.remove(&page.place.until);
        }
    }

    /// The hash of the records that have been inserted since the last call.
    #[inline]
    pub fn take_change(&mut self) -> StateHash {
        self.finish_hashing();
        std::mem::take(&mut self.change)
    }

    #[inline]
    fn finish_hashing(&mut self) {
        self.unhashed.flush(add_hash(&mut self.indexed, &mut self.change));
    }

    /// Adds a stored chunk, before any record is inserted.
    pub fn restore(&mut self, key: &[u8], chunk: &[u8]) {
        let (until, start) = layout::chunk_place(key).expect("the key of a chunk");
        let number =
            self.add_page(Place { until, start }, Contents::Cut(chunk.into()), chunk.len());
        for record in codec::each::<&[u8]>(chunk) {
            // The length of the outcome comes last, and a stub's is zero.
            let is_stub = record.ends_with(&[0]) && decode(record).outcome.is_empty();
            self.enter(number, head_of(record), record, is_stub);
        }
        self.take_change();
        (self.durable, self.taken) = (self.resident.len(), self.resident.len());
    }

    /// The writes that bring the store up to date, in key order.
    pub fn take_changes(&mut self) -> Vec<Change> {
        for at in std::mem::replace(&mut self.taken, self.resident.len())..self.taken {
            self.cut(self.resident[at]);
        }
        (self.unstored_bytes, self.unstored_free_bytes) = (0, 0);
        std::mem::take(&mut self.changes).into_iter().collect()
    }

    /// To be called once all the changes that have been taken are durable.
    pub fn checkpointed(&mut self) {
        self.durable = self.taken;
    }

    /// Shelves the oldest durable pages, until the others take at most `max_bytes` beside what quotas count.
    pub fn shelve(&mut self, max_bytes: usize) {
        while self.resident_bytes > max_bytes && self.durable > 0 {
            let number = self.resident.pop_front().expect("a page is durable");
            (self.durable, self.taken) = (self.durable - 1, self.taken - 1);
            if let Some(page) = self.indexed.get_mut(&number).or(self.evicted.get_mut(&number)) {
                page.contents = Contents::Shelved;
                self.resident_bytes -= std::mem::take(&mut page.free_bytes);
            }
        }
    }

    /// Closes the pages that `now` has passed.
    pub fn close(&mut self, now: LogTime) {
        let now = now.max(self.open_from);
        let from = std::mem::replace(&mut self.open_from, now);
        for (_, number) in self.by_place.range(Place::first_at(from)..Place::first_at(now)) {
            for (tenant, bytes) in &self.indexed[number].tenant_bytes {
                self.open_bytes -= bytes;
                self.closed_bytes += bytes;
                *self.tenant_bytes.get_mut(tenant).expect("it was counted") -= bytes;
            }
        }
        self.tenant_bytes.retain(|_, bytes| *bytes > 0);
    }

    /// Evicts the oldest closed pages until the others take at most `max_bytes`, and returns how many. It
    /// spares the records of the `locked` ids, which earlier transactions have yet to read.
    pub fn evict(&mut self, max_bytes: usize, locked: impl Iterator<Item = Digest>) -> usize {
        self.finish_hashing();
        let wanted = locked.flat_map(|id| self.candidates(id).into_iter().map(move |it| (id, it)));
        let wanted = Vec::from_iter(wanted);
        let mut oldest = Vec::new();
        for (place, number) in self.by_place.range(..Place::first_at(self.open_from)) {
            if self.closed_bytes <= max_bytes {
                break;
            }
            let Some(page) = self.indexed.get(number) else { continue };
            self.closed_bytes -= page.counted_bytes();
            self.forgotten_before =
                self.forgotten_before.max(place.until + Duration::from_millis(1));
            oldest.push(*number);
        }
        for &number in &oldest {
            self.cut(number);
            self.evicted.extend(self.indexed.remove_entry(&number));
        }
        self.spared = wanted.into_iter().filter(|(_, it)| self.evicted.contains_key(it)).collect();
        oldest.len()
    }

    /// Deletes the evicted pages that hold no spared record, and that no longer counted at `read_from`. Gives
    /// `on_last_stub` each id that is left without a stub.
    pub fn drop_evicted(&mut self, read_from: LogTime, mut on_last_stub: impl FnMut(ReceiptKey)) {
        let spared = BTreeSet::from_iter(self.spared.iter().map(|&(_, number)| number));
        let is_unused = |number: &_, page: &mut Box<Page>| {
            page.place.until < read_from && !spared.contains(number)
        };
        for (_, page) in self.evicted.extract_if(.., is_unused) {
            self.by_place.remove(&page.place);
            self.changes.insert(page.place.chunk_key(), None);
            self.retired += page.hash;
            self.resident_bytes -= page.free_bytes;
            for key in page.stubs {
                let count = self.stubs.get_mut(&key).expect("it was counted");
                *count -= 1;
                if *count == 0 {
                    self.stubs.remove(&key);
                    on_last_stub(key);
                }
            }
        }
        // Pages that are dropped before their turn to be shelved must not pile up.
        while self.resident.front().is_some_and(|&it| self.page(it).is_none()) {
            self.resident.pop_front();
            (self.durable, self.taken) =
                (self.durable.saturating_sub(1), self.taken.saturating_sub(1));
        }
    }
}

#[inline]
fn add_hash(
    pages: &mut HashMap<Number, Box<Page>>,
    change: &mut StateHash,
) -> impl FnMut(Number, StateHash) {
    |number, hash| {
        pages.get_mut(&number).expect("records are hashed before any eviction").hash += hash;
        *change += hash;
    }
}

fn loaded_bytes(entry: &Found) -> usize {
    2 * size_of_val(entry) + entry.1.as_ref().map_or(0, |record| record.outcome.heap_bytes())
}

/// The id's last record in a run of them. One without a slot will do if there is no other.
fn find_in(records: &[u8], ReceiptKey(slot, id): ReceiptKey) -> Option<&[u8]> {
    let of_id = each_record(records).filter(|it| it.first_chunk() == Some(&id.0));
    let found = of_id.filter(|it| [slot, IdempotencyRecord::NO_SLOT].contains(&slot_of_record(it)));
    found.max_by_key(|it| slot_of_record(it) == slot)
}

/// The same as [`codec::each`], for a page that is not in the processor's cache. Each hedged request looks through one.
fn each_record(mut records: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        records.get(PREFETCHED_BYTES).inspect(|&ahead| prefetch(ahead));
        let (&length, rest) = records.split_first()?;
        if length >= 0x80 {
            return Some(codec::take(&mut records).expect("records are encoded here"));
        }
        let record;
        (record, records) = rest.split_at(length.into());
        Some(record)
    })
}

#[inline]
fn head_of(record: &[u8]) -> (ReceiptKey, Tenant) {
    let (&id, rest) = record.split_first_chunk().expect("a record starts with its id");
    let (tenant, slot) = codec::decode(rest).expect("its tenant and slot follow");
    (ReceiptKey(slot, Digest(id)), tenant)
}

#[inline]
pub fn slot_of_record(record: &[u8]) -> Slot {
    head_of(record).0.0
}

fn decode(record: &[u8]) -> IdempotencyRecord {
    codec::decode(record).expect("records are encoded here")
}

/// What a stored chunk adds to the state hash, or `None` if it is not a run of records.
pub fn hash_of_chunk(mut chunk: &[u8], hash_key: &HashKey) -> Option<StateHash> {
    let mut hash = StateHash::default();
    while !chunk.is_empty() {
        hash += hash_key.of_record(codec::take(&mut chunk).ok()?);
    }
    Some(hash)
}
