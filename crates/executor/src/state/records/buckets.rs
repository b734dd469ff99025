//! The records that are kept in memory: 1.2 million a partition at peak, each read at most a few times.
//!
//! As rows they would double the work of a checkpoint. Instead they are appended to a bucket for the end
//! of their window, stored as a few large chunks, and dropped a bucket at a time. A burst can put any
//! amount in one bucket, so a bucket is a run of pages. That bounds both an offset in the index and a
//! stored chunk.
//!
//! A bucket is *open* until log time passes it. Its records cannot be evicted then, so each tenant has a
//! quota: see [`Buckets::quota_use`]. A *closed* bucket decides no outcome and counts against no quota. It
//! only answers late repeats, and each replica evicts the oldest when it needs the memory.
//!
//! Invariants: a record is here while its bucket is open, and while its id is locked. No record of a
//! bucket from [`Buckets::forgotten_before`] on has ever been dropped.

use std::{collections::BTreeMap, ops::RangeBounds, time::Duration};

use lockstep_model::{
    Blob, Change, Digest, HashBatch, HashKey, LogTime, Settings, Slot, StateHash, Tenant,
    codec::{self, Raw},
    quota,
    txn::IdempotencyRecord,
};
use slab::Slab;
use smallvec::SmallVec;

use crate::{
    prefetch::Burst,
    state::{index::Index, layout},
};

/// An index entry, at the table's average load.
const INDEX_BYTES: usize = 24;

pub struct Buckets {
    hash_key: HashKey,
    page_bytes: usize,
    /// By the last time at which their records count.
    buckets: BTreeMap<LogTime, Bucket>,
    pages: Slab<Page>,
    /// An id has at most one entry, its newest.
    index: Index<Place>,
    /// The earlier buckets are closed.
    open_from: LogTime,
    pub forgotten_before: LogTime,
    /// The hash of every record that has been dropped.
    pub retired: StateHash,
    /// Chunks for the next checkpoint to store or delete.
    changes: BTreeMap<Blob, Option<Blob>>,
    open_bytes: usize,
    closed_bytes: usize,
    /// In open buckets. None is zero.
    tenant_bytes: BTreeMap<Tenant, usize>,
    /// Of the records since the last checkpoint, which copies them.
    unstored_bytes: usize,
    /// How many records have [no slot](IdempotencyRecord::NO_SLOT).
    slotless: usize,
    /// The last time at which one of those counts.
    pub slotless_until: Option<LogTime>,
    encoded: Vec<u8>,
    /// Records whose hashes have yet to be added to their buckets, and to `change`.
    unhashed: HashBatch<LogTime>,
    pub change: StateHash,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Place {
    page: u32,
    offset: u32,
}

#[derive(Default)]
struct Bucket {
    pages: Vec<u32>,
    /// In all its pages.
    bytes: usize,
    hash: StateHash,
    /// Where each chunk starts.
    chunks: Vec<usize>,
    chunked_bytes: usize,
    /// While it is open.
    tenant_bytes: SmallVec<[(Tenant, usize); 1]>,
}

struct Page {
    until: LogTime,
    /// The bytes before it in its bucket.
    start: usize,
    /// A run of raw records. It takes no more once it has reached `page_bytes`.
    data: Vec<u8>,
}

impl Buckets {
    pub fn new(settings: &Settings) -> Buckets {
        Buckets {
            hash_key: settings.hash_key,
            page_bytes: settings.fragment_bytes,
            buckets: BTreeMap::new(),
            pages: Slab::new(),
            index: Index::new(settings.hash_key.of_record(&[]).0 as u64),
            open_from: LogTime::default(),
            forgotten_before: LogTime::default(),
            retired: StateHash::default(),
            changes: BTreeMap::new(),
            open_bytes: 0,
            closed_bytes: 0,
            tenant_bytes: BTreeMap::new(),
            unstored_bytes: 0,
            slotless: 0,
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

    /// The record of an id, and the last time at which it counts.
    #[inline]
    pub fn get(&self, slot: Slot, id: Digest) -> Option<(IdempotencyRecord, LogTime)> {
        let slotless = || (self.slotless > 0).then(|| self.find(IdempotencyRecord::NO_SLOT, id))?;
        let place = self.find(slot, id).or_else(slotless)?;
        Some((decode(self.at(place)), self.pages[place.page as usize].until))
    }

    /// Adds a record that counts through `until`. [`Buckets::take_change`] gives its hash.
    #[inline]
    pub fn insert(&mut self, record: &IdempotencyRecord, until: LogTime) {
        let mut encoded = std::mem::take(&mut self.encoded);
        encoded.clear();
        record.append_to(&mut encoded);
        let before = self.buckets.len();
        self.append(until, &encoded);
        self.unhashed.push_record(&encoded, until, add_hash(&mut self.buckets, &mut self.change));
        // Left for the checkpoint, all the copying would fall in one long turn. The few buckets before a
        // new one still fill, since clients' dates trail the log's time.
        if self.buckets.len() > before
            && let Some((&filling, _)) = self.buckets.range(..until).nth_back(3)
        {
            self.cut_chunks(..filling);
        }
        self.unstored_bytes += encoded.len();
        self.encoded = encoded;
    }

    /// The hash of the records that have been inserted since the last call.
    #[inline]
    pub fn take_change(&mut self) -> StateHash {
        self.finish_hashing();
        std::mem::take(&mut self.change)
    }

    #[inline]
    fn finish_hashing(&mut self) {
        self.unhashed.flush(add_hash(&mut self.buckets, &mut self.change));
    }

    /// Adds a stored chunk. They must come in the order of their keys.
    pub fn restore(&mut self, until: LogTime, chunk: &[u8]) {
        for record in codec::each(chunk) {
            let hash = self.hash_key.of_record(record);
            self.append(until, record).hash += hash;
        }
        let bucket = self.buckets.get_mut(&until).expect("no chunk is empty");
        bucket.chunks.push(bucket.chunked_bytes);
        bucket.chunked_bytes = bucket.bytes;
    }

    /// Closes the buckets that `now` has passed.
    pub fn close(&mut self, now: LogTime) {
        let now = now.max(self.open_from);
        let closed = self.buckets.range_mut(std::mem::replace(&mut self.open_from, now)..now);
        for (tenant, bytes) in closed.flat_map(|(_, bucket)| bucket.tenant_bytes.drain(..)) {
            self.open_bytes -= bytes;
            self.closed_bytes += bytes;
            *self.tenant_bytes.get_mut(&tenant).expect("it was counted") -= bytes;
        }
        self.tenant_bytes.retain(|_, bytes| *bytes > 0);
    }

    /// Evicts the oldest closed buckets until the others take at most `max_bytes`, and returns how many. It
    /// spares the records of the `locked` ids, which earlier transactions have yet to read. `on_dropped` is given
    /// every other record that was its id's newest.
    pub fn evict(
        &mut self,
        max_bytes: usize,
        is_locked: impl Fn((Digest, Tenant, Slot)) -> bool,
        mut on_dropped: impl FnMut(&[u8]),
    ) -> usize {
        self.finish_hashing();
        let (mut from, mut count) = (LogTime::default(), 0);
        while self.closed_bytes > max_bytes
            && let Some((&until, bucket)) = self.buckets.range(from..self.open_from).next()
        {
            from = until + Duration::from_millis(1);
            let pages = bucket.pages.iter().map(|&page| &self.pages[page as usize].data);
            if !pages.flat_map(|data| codec::each(data)).all(|it| is_locked(head_of(it))) {
                self.evict_bucket(until, &is_locked, &mut on_dropped);
                (self.forgotten_before, count) = (self.forgotten_before.max(from), count + 1);
            }
        }
        count
    }

    fn evict_bucket(
        &mut self,
        until: LogTime,
        is_locked: impl Fn((Digest, Tenant, Slot)) -> bool,
        mut on_dropped: impl FnMut(&[u8]),
    ) {
        let (bucket, mut held) = (self.buckets.remove(&until).expect("it exists"), Vec::new());
        for page in bucket.pages {
            let data = self.pages.remove(page as usize).data;
            let mut rest = &data[..];
            while !rest.is_empty() {
                let place = Place { page, offset: (data.len() - rest.len()) as u32 };
                let record = codec::take(&mut rest).expect("records are encoded here");
                let (id, _, slot) = head_of(record);
                // A later record of the same id may have taken this one's place in the index.
                match self.index.remove(id.short(), place) {
                    true if is_locked(head_of(record)) => codec::append(&mut held, &Raw(record)),
                    true => on_dropped(record),
                    false => {}
                }
                self.closed_bytes -= record.len() + INDEX_BYTES;
                self.slotless -= usize::from(slot == IdempotencyRecord::NO_SLOT);
            }
        }
        self.retired += bucket.hash;
        self.changes.extend(bucket.chunks.iter().map(|&at| (layout::chunk_key(until, at), None)));

        for record in codec::each(&held) {
            let hash = self.hash_key.of_record(record);
            self.append(until, record).hash += hash;
            self.retired -= hash;
        }
        self.unstored_bytes += held.len();
    }

    /// The times that divide the buckets into four runs of about equal size.
    pub fn quartiles(&self) -> [LogTime; 3] {
        let total: usize = self.buckets.values().map(|bucket| bucket.bytes).sum();
        [1, 2, 3].map(|quarters| {
            let mut before = 0;
            let found = self.buckets.iter().find(|(_, bucket)| {
                before += bucket.bytes;
                before > total / 4 * quarters
            });
            found.map(|(&until, _)| until).unwrap_or_default()
        })
    }

    /// The writes that bring the store up to date, in key order.
    pub fn take_changes(&mut self) -> Vec<Change> {
        self.cut_chunks(..);
        self.unstored_bytes = 0;
        std::mem::take(&mut self.changes).into_iter().collect()
    }

    fn cut_chunks(&mut self, times: impl RangeBounds<LogTime>) {
        let buckets = self.buckets.range_mut(times).map(|(_, bucket)| bucket);
        for bucket in buckets.filter(|b| b.chunked_bytes < b.bytes) {
            for &page in &bucket.pages {
                let Page { until, start, data } = &mut self.pages[page as usize];
                if bucket.chunked_bytes < *start + data.len() {
                    let chunk = Blob::from(&data[bucket.chunked_bytes - *start..]);
                    self.changes
                        .insert(layout::chunk_key(*until, bucket.chunked_bytes), Some(chunk));
                    bucket.chunks.push(bucket.chunked_bytes);
                    bucket.chunked_bytes = *start + data.len();
                    // The allocator would keep the spare room if it were only asked to shrink.
                    *data = data.clone();
                }
            }
        }
    }

    /// The caller adds the record's hash to the bucket.
    #[inline]
    fn append(&mut self, until: LogTime, record: &[u8]) -> &mut Bucket {
        let (id, tenant, slot) = head_of(record);
        if let Some(older) = self.find(slot, id) {
            self.index.remove(id.short(), older);
        }
        let bucket = self.buckets.entry(until).or_default();
        let has_room = |&page: &u32| self.pages[page as usize].data.len() < self.page_bytes;
        let page = bucket.pages.last().copied().filter(has_room).unwrap_or_else(|| {
            let page = self.pages.insert(Page { until, start: bucket.bytes, data: Vec::new() });
            let page = u32::try_from(page).expect("more pages would not fit in memory");
            bucket.pages.push(page);
            page
        });
        let Page { start, data, .. } = &mut self.pages[page as usize];
        let offset = u32::try_from(data.len()).expect("the page has room");
        codec::append(data, &Raw(record));
        bucket.bytes = *start + data.len();
        self.index.insert(id.short(), Place { page, offset });
        if slot == IdempotencyRecord::NO_SLOT {
            self.slotless += 1;
            self.slotless_until = self.slotless_until.max(Some(until));
        }

        let bytes = record.len() + INDEX_BYTES;
        if until < self.open_from {
            self.closed_bytes += bytes;
            return bucket;
        }
        self.open_bytes += bytes;
        *self.tenant_bytes.entry(tenant).or_default() += bytes;
        match bucket.tenant_bytes.iter_mut().find(|(of, _)| *of == tenant) {
            Some((_, sum)) => *sum += bytes,
            None => bucket.tenant_bytes.push((tenant, bytes)),
        }
        bucket
    }

    #[inline]
    fn find(&self, slot: Slot, id: Digest) -> Option<Place> {
        let is_it = |(found, _, in_slot)| (found, in_slot) == (id, slot);
        self.index.find(id.short(), |place| is_it(head_of(self.at(place))))
    }

    fn at(&self, Place { page, offset }: Place) -> &[u8] {
        codec::decode(&self.pages[page as usize].data[offset as usize..])
            .expect("an indexed record")
    }
}

#[inline]
fn add_hash(
    buckets: &mut BTreeMap<LogTime, Bucket>,
    change: &mut StateHash,
) -> impl FnMut(LogTime, StateHash) {
    |until, hash| {
        buckets.get_mut(&until).expect("records are hashed before any eviction").hash += hash;
        *change += hash;
    }
}

#[inline]
fn head_of(record: &[u8]) -> (Digest, Tenant, Slot) {
    let (&id, rest) = record.split_first_chunk().expect("a record starts with its id");
    let (tenant, slot) = codec::decode(rest).expect("its tenant and slot follow");
    (Digest(id), tenant, slot)
}

#[inline]
pub fn slot_of_record(record: &[u8]) -> Slot {
    head_of(record).2
}

pub fn decode(record: &[u8]) -> IdempotencyRecord {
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
