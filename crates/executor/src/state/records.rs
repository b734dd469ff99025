//! Request records: 1.2 million a partition at peak, each read at most a few times.
//!
//! As rows they would double the work of a checkpoint. Instead they are appended to a bucket per
//! expiry time, stored as a few large chunks, and dropped a bucket at a time. Whether a record
//! counts depends only on log time, so replicas need not drop them in step.

use std::collections::BTreeMap;

use lockstep_model::{
    Blob, Change, Digest, LogTime, Settings, StateHash,
    codec::{self, Raw},
    txn::Record,
};

use super::{index::Index, layout};

/// An index entry, at the table's average load.
const INDEX_BYTES: usize = 20;

pub struct Records {
    settings: Settings,
    /// By expiry, in steps.
    buckets: BTreeMap<u32, Bucket>,
    /// An id has at most one entry, its newest.
    index: Index<Place>,
    /// The hash of every record that has been dropped.
    retired: StateHash,
    /// Chunks for the next checkpoint to delete.
    dropped: Vec<Blob>,
    bytes: usize,
    encoded: Vec<u8>,
}

/// Where a record is: its bucket's step, and its offset there.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Place {
    step: u32,
    offset: u32,
}

#[derive(Default)]
struct Bucket {
    expiry: LogTime,
    /// A run of raw records.
    data: Vec<u8>,
    hash: StateHash,
    /// Where each stored chunk starts.
    chunks: Vec<u32>,
    stored_bytes: usize,
}

impl Records {
    pub fn new(settings: &Settings, retired: StateHash) -> Records {
        Records {
            settings: settings.clone(),
            buckets: BTreeMap::new(),
            index: Index::new(),
            retired,
            dropped: Vec::new(),
            bytes: 0,
            encoded: Vec::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn retired(&self) -> StateHash {
        self.retired
    }

    /// Has the index's memory for these ids fetched, all at once.
    pub fn warm(&self, ids: impl Iterator<Item = Digest>) {
        std::hint::black_box(ids.filter_map(|id| self.index.find(id.short(), |_| true)).count());
    }

    /// The record of `id`, if it counts at `time`.
    #[inline]
    pub fn get(&self, id: Digest, time: LogTime) -> Option<Record> {
        let place = self.find(id)?;
        let live = self.buckets[&place.step].expiry > time;
        live.then(|| codec::decode(self.at(place)).expect("records are encoded here"))
    }

    /// Adds a record made at `time`, and returns its hash.
    #[inline]
    pub fn insert(&mut self, record: &Record, time: LogTime) -> StateHash {
        let mut encoded = std::mem::take(&mut self.encoded);
        encoded.clear();
        codec::append(&mut encoded, record);
        let hash = self.append(self.settings.record_expiry(time), &encoded);
        self.encoded = encoded;
        hash
    }

    /// Adds a stored chunk. They must come in the order of their keys.
    pub fn restore(&mut self, expiry: LogTime, chunk: &[u8]) {
        let step = self.step_of(expiry);
        for record in codec::each(chunk) {
            self.append(expiry, record);
        }
        let bucket = self.buckets.get_mut(&step).expect("no chunk is empty");
        bucket.chunks.push(bucket.stored_bytes as u32);
        bucket.stored_bytes = bucket.data.len();
    }

    /// Drops the buckets that have expired by `now`, except those that an unfinished transaction
    /// could still read or add to. `open` holds the times of those, ascending. Returns how many.
    pub fn expire(&mut self, now: LogTime, open: impl Iterator<Item = LogTime>) -> usize {
        let expired = self.buckets.iter().take_while(|(_, bucket)| bucket.expiry <= now);
        let mut open = open.peekable();
        let mut unneeded = Vec::new();
        for (&step, bucket) in expired {
            while open.next_if(|&time| self.settings.record_expiry(time) < bucket.expiry).is_some()
            {
            }
            if open.peek().is_none_or(|&time| time >= bucket.expiry) {
                unneeded.push(step);
            }
        }
        for &step in &unneeded {
            let bucket = self.buckets.remove(&step).expect("just listed");
            let mut rest = &bucket.data[..];
            while !rest.is_empty() {
                let offset = (bucket.data.len() - rest.len()) as u32;
                let record = codec::take(&mut rest).expect("records are encoded here");
                self.index.remove(id_of(record).short(), Place { step, offset });
                self.bytes -= record.len() + INDEX_BYTES;
            }
            self.retired += bucket.hash;
            self.dropped
                .extend(bucket.chunks.iter().map(|&at| layout::chunk_key(bucket.expiry, at)));
        }
        unneeded.len()
    }

    /// The writes that bring the store up to date, in key order.
    pub fn take_changes(&mut self) -> Vec<Change> {
        let mut changes: Vec<Change> = self.dropped.drain(..).map(|key| (key, None)).collect();
        for bucket in self.buckets.values_mut().filter(|b| b.stored_bytes < b.data.len()) {
            let offset = bucket.stored_bytes as u32;
            let chunk = Blob::from(&bucket.data[bucket.stored_bytes..]);
            changes.push((layout::chunk_key(bucket.expiry, offset), Some(chunk)));
            bucket.chunks.push(offset);
            bucket.stored_bytes = bucket.data.len();
            bucket.data.shrink_to_fit();
        }
        changes.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        changes
    }

    #[inline]
    fn append(&mut self, expiry: LogTime, record: &[u8]) -> StateHash {
        let (id, hash, step) = (id_of(record), StateHash::of_record(record), self.step_of(expiry));
        if let Some(expired) = self.find(id) {
            self.index.remove(id.short(), expired);
        }
        let bucket =
            self.buckets.entry(step).or_insert_with(|| Bucket { expiry, ..Bucket::default() });
        let offset = u32::try_from(bucket.data.len()).expect("admission bounds the records");
        codec::append(&mut bucket.data, &Raw(record));
        bucket.hash += hash;
        self.index.insert(id.short(), Place { step, offset });
        self.bytes += record.len() + INDEX_BYTES;
        hash
    }

    fn step_of(&self, expiry: LogTime) -> u32 {
        let step = expiry.millis / self.settings.expiry_step_ms();
        u32::try_from(step).expect("40 years of steps, by default")
    }

    #[inline]
    fn find(&self, id: Digest) -> Option<Place> {
        self.index.find(id.short(), |place| id_of(self.at(place)) == id)
    }

    fn at(&self, Place { step, offset }: Place) -> &[u8] {
        codec::decode(&self.buckets[&step].data[offset as usize..]).expect("an indexed record")
    }
}

#[inline]
fn id_of(record: &[u8]) -> Digest {
    Digest(*record.first_chunk().expect("a record starts with its id"))
}

/// What a stored chunk adds to the state hash, or `None` if it is not a run of records.
pub fn hash_of_chunk(mut chunk: &[u8]) -> Option<StateHash> {
    let mut hash = StateHash::default();
    while !chunk.is_empty() {
        hash += StateHash::of_record(codec::take(&mut chunk).ok()?);
    }
    Some(hash)
}
