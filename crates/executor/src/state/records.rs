//! Idempotency records: 1.2 million a partition at peak, each read at most a few times.
//!
//! As rows they would double the work of a checkpoint. Instead they are appended to a bucket per
//! earliest expiry, stored as a few large chunks, and dropped a bucket at a time. Whether a record
//! counts [depends only on the log](lockstep_model::ageing), so replicas need not drop them in step.
//! If an outage or a stuck task holds some of a bucket's records, the bucket is written anew with only those.
//!
//! A burst can put any amount in one bucket, so a bucket is a run of pages. That bounds both an
//! offset in the index and a stored chunk.
//!
//! A record cannot be evicted, so each tenant has a quota: see [`Records::quota_use`].

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
    time::Duration,
};

use lockstep_model::{
    Blob, Change, Digest, HashKey, LogTime, PartitionId, Settings, StateHash, Tenant, Time, Zone,
    ageing::{BucketRange, RecordAges, Renewed, ServiceMark},
    codec::{self, Raw},
    quota,
    txn::IdempotencyRecord,
};
use serde::{Deserialize, Serialize};
use slab::Slab;
use smallvec::SmallVec;

use super::{index::Index, layout};

/// An index entry, at the table's average load.
const INDEX_BYTES: usize = 24;
/// A bucket and its page, without their records.
const BUCKET_BYTES: usize = 256;
/// A tenant may have one record found for a reminder in this time, which is about ten times what that takes.
const FIND_INTERVAL: Duration = Duration::from_micros(2);
/// It may be this far ahead of that pace, which allows 250,000 at once.
const FIND_CREDIT: Duration = Duration::from_millis(500);

pub struct Records {
    settings: Settings,
    ages: RecordAges,
    /// What it has been reminded of, and no mark has renewed yet. This is no part of the state.
    asked_for: BTreeMap<Tenant, BTreeSet<BucketRange>>,
    /// Until when each tenant has used up its [pace](FIND_INTERVAL). Nor is this.
    finds_paid_at: BTreeMap<Tenant, Time>,
    /// By earliest expiry.
    buckets: BTreeMap<LogTime, Bucket>,
    pages: Slab<Page>,
    /// An id has at most one entry, its newest.
    index: Index<Place>,
    /// The hash of every record that has been dropped.
    retired: StateHash,
    /// Chunks for the next checkpoint to store or delete.
    changes: BTreeMap<Blob, Option<Blob>>,
    bytes: usize,
    tenant_bytes: BTreeMap<Tenant, usize>,
    /// Of the records since the last checkpoint, which copies them.
    unstored_bytes: usize,
    encoded: Vec<u8>,
}

/// Each replica's share of memory for records, by zone, as far as it is known.
///
/// Every replica must keep every record, including a replica that is slow or down just now. So all
/// of them measure quotas against the smallest share. Siblings tell each other theirs, and a
/// checkpoint remembers them, in case a sibling is still down after a restart.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RecordShares([Option<usize>; 3]);

impl RecordShares {
    pub fn set(&mut self, zone: Zone, bytes: usize) {
        self.0[zone.index()] = Some(bytes);
    }

    /// Takes from a checkpoint the shares that have not been heard of since the start.
    pub fn recall(&mut self, stored: RecordShares) {
        self.0 = std::array::from_fn(|zone| self.0[zone].or(stored.0[zone]));
    }

    fn smallest(&self) -> usize {
        self.0.into_iter().flatten().min().expect("a replica knows its own share")
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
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
    /// Where each chunk starts, and where the last one ends.
    chunks: Vec<usize>,
    chunked_bytes: usize,
    /// Its [holders](RecordAges::holders) when it was last found to have no expired record.
    holders: Option<usize>,
    /// Who pays for the bucket itself, once a renewal keeps it. There can be any number of such buckets.
    payer: Option<Tenant>,
}

struct Page {
    expiry: LogTime,
    /// The bytes before it in its bucket.
    start: usize,
    /// A run of raw records. It takes no more once it has reached `fragment_bytes`.
    data: Vec<u8>,
}

impl Records {
    pub fn new(settings: &Settings, retired: StateHash) -> Records {
        Records {
            settings: settings.clone(),
            ages: RecordAges::default(),
            asked_for: BTreeMap::new(),
            finds_paid_at: BTreeMap::new(),
            buckets: BTreeMap::new(),
            pages: Slab::new(),
            index: Index::new(),
            retired,
            changes: BTreeMap::new(),
            bytes: 0,
            tenant_bytes: BTreeMap::new(),
            unstored_bytes: 0,
            encoded: Vec::new(),
        }
    }

    /// With the ages that a checkpoint holds.
    pub fn with_ages(self, ages: RecordAges) -> Records {
        Records { ages, ..self }
    }

    pub fn ages(&self) -> &RecordAges {
        &self.ages
    }

    /// Takes in the mark of a slice with this time.
    pub fn age(&mut self, mark: &ServiceMark, time: LogTime) {
        self.ages.advance(mark, time, &self.settings);
        self.asked_for.retain(|&tenant, asked| {
            asked.retain(|&buckets| !mark.renews(tenant, buckets));
            !asked.is_empty()
        });
    }

    /// Notes which of the tenant's records it is still asking for.
    ///
    /// Many sequencers can refuse repeats faster than one replica finds their records. Beyond its pace,
    /// the tenant is taken to ask for all of them, so that only it pays for its flood.
    pub fn remind(&mut self, tenant: Tenant, short_ids: &[u64], now: Time) {
        self.finds_paid_at.retain(|_, paid_at| *paid_at > now);
        let paid_at = self.finds_paid_at.get(&tenant).copied().unwrap_or(now);
        if paid_at > now + FIND_CREDIT {
            self.asked_for.entry(tenant).or_default().insert(BucketRange::ALL);
            return;
        }

        // Most ids have no entry. The memory of the others' records is fetched all at once.
        let entry = |&short| Some((short, self.index.find(short, |_| true)?));
        let entries = Vec::from_iter(short_ids.iter().filter_map(entry));
        self.finds_paid_at.insert(tenant, paid_at + FIND_INTERVAL * entries.len() as u32);
        let first_byte = |place: Place| self.pages[place.page as usize].data[place.offset as usize];
        std::hint::black_box(entries.iter().fold(0, |all, it| all | first_byte(it.1)));

        let buckets = entries.into_iter().filter_map(|(short, _)| {
            let is_it = |it: &[u8]| id_of(it).short() == short && tenant_of(it) == tenant;
            let place = self.index.find(short, |place| is_it(self.at(place)))?;
            Some(BucketRange::of(self.pages[place.page as usize].expiry, &self.settings))
        });
        let found = Vec::from_iter(buckets);
        if !found.is_empty() {
            self.asked_for.entry(tenant).or_default().extend(found);
        }
    }

    pub fn asked_for(&self) -> Renewed {
        let joined = |asked: &BTreeSet<_>| {
            BucketRange::joined(asked.iter().copied().collect(), &self.settings)
        };
        self.asked_for.iter().map(|(&tenant, asked)| (tenant, joined(asked))).collect()
    }

    /// The time between two buckets.
    pub fn expiry_step(&self) -> Duration {
        Duration::from_millis(self.settings.expiry_step_ms())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn unstored_bytes(&self) -> usize {
        self.unstored_bytes
    }

    /// What is left of the smallest share.
    pub fn room(&self, shares: &RecordShares) -> usize {
        shares.smallest().saturating_sub(self.bytes)
    }

    /// How much of its quota each tenant has used, in percent, ascending by tenant.
    /// [`Tenant::ANYONE`] stands for all together. They may fill the whole share of memory, since
    /// a cluster without tokens has nobody to leave room for.
    pub fn quota_use(&self, shares: &RecordShares) -> impl Iterator<Item = (Tenant, usize)> {
        let room = shares.smallest();
        let named = self.tenant_bytes.iter().filter(|(tenant, _)| **tenant != Tenant::ANYONE);
        let named = named.map(move |(&tenant, &bytes)| {
            (tenant, 100 * bytes / quota(room, self.bytes - bytes).max(1))
        });
        [(Tenant::ANYONE, 100 * self.bytes / room)].into_iter().chain(named)
    }

    /// Whether any records that no longer count at `now` are still here.
    pub fn has_expired(&self, now: LogTime) -> bool {
        self.due(now).next().is_some()
    }

    fn due(&self, now: LogTime) -> impl Iterator<Item = LogTime> {
        let old = self.buckets.range(..=now);
        old.filter(move |(expiry, it)| self.ages.holders(**expiry, now) != it.holders)
            .map(|it| *it.0)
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
    pub fn get(&self, id: Digest, time: LogTime) -> Option<IdempotencyRecord> {
        let place = self.find(id)?;
        let record: IdempotencyRecord =
            codec::decode(self.at(place)).expect("records are encoded here");
        let bucket = self.pages[place.page as usize].expiry;
        self.ages.is_live(bucket, record.tenant, &record.partners, time).then_some(record)
    }

    /// The buckets that transactions with these ids and times would read or add to.
    pub fn buckets_of(&self, ids: impl Iterator<Item = (Digest, LogTime)>) -> Vec<BucketRange> {
        let buckets = ids.flat_map(|(id, time)| {
            let present = self.find(id).map(|place| self.pages[place.page as usize].expiry);
            present.into_iter().chain([self.settings.record_expiry(time)])
        });
        BucketRange::covering(buckets.collect(), &self.settings)
    }

    /// Whether no record of this id can expire between the two times, even one that is yet to be made.
    pub fn lasts(&self, id: Digest, from: LogTime, to: LogTime) -> bool {
        self.settings.record_expiry(from) > to
            && self.get(id, from).is_some() == self.get(id, to).is_some()
    }

    /// Adds a record made at `time`, and returns its hash.
    #[inline]
    pub fn insert(&mut self, record: &IdempotencyRecord, time: LogTime) -> StateHash {
        let mut encoded = std::mem::take(&mut self.encoded);
        encoded.clear();
        codec::append(&mut encoded, record);
        let expiry = self.settings.record_expiry(time);
        if let Some((&newest, _)) = self.buckets.last_key_value().filter(|it| *it.0 < expiry) {
            // Left for the checkpoint, all the copying would fall in one long turn.
            self.cut_chunks(..newest);
        }
        let hash = self.append(expiry, &encoded);
        self.unstored_bytes += encoded.len();
        self.encoded = encoded;
        hash
    }

    /// Adds a stored chunk. They must come in the order of their keys.
    pub fn restore(&mut self, expiry: LogTime, chunk: &[u8]) {
        for record in codec::each(chunk) {
            self.append(expiry, record);
        }
        let bucket = self.buckets.get_mut(&expiry).expect("no chunk is empty");
        bucket.chunks.push(bucket.chunked_bytes);
        bucket.chunked_bytes = bucket.bytes;
    }

    /// `open` holds the times of the unfinished transactions, ascending.
    pub fn compact_ages(&mut self, now: LogTime, open: &[LogTime]) {
        self.ages.compact(now, open);
    }

    /// Drops the records that have expired by `now`, except those of the `locked` ids, which
    /// earlier transactions have yet to read. Returns from how many buckets.
    pub fn expire(&mut self, now: LogTime, mut locked: Vec<Digest>) -> usize {
        locked.sort_unstable();
        let due = Vec::from_iter(self.due(now));
        due.iter().for_each(|&expiry| self.sweep(expiry, now, &locked));
        if self.buckets.is_empty() {
            assert_eq!(self.bytes, 0, "expired records still count against the budget");
            assert!(self.tenant_bytes.is_empty(), "expired records still count against a tenant");
        }
        due.len()
    }

    fn sweep(&mut self, expiry: LogTime, now: LogTime, locked: &[Digest]) {
        let payer = self.buckets.get_mut(&expiry).expect("it is due").payer.take();
        payer.into_iter().for_each(|tenant| self.refund(tenant, BUCKET_BYTES));
        // A restart or a new holder makes all old buckets due at once, with nothing to drop.
        let is_live = |it| self.ages.is_live(expiry, tenant_of(it), &partners_of(it), now);
        let holders = if self.records_in(expiry).all(is_live) {
            self.ages.holders(expiry, now)
        } else {
            self.rewrite(expiry, now, locked)
        };
        let payer = self.records_in(expiry).map(tenant_of).find(|&it| self.ages.has_renewed(it));
        payer.into_iter().for_each(|tenant| self.charge(tenant, BUCKET_BYTES));
        self.buckets.entry(expiry).and_modify(|it| (it.holders, it.payer) = (holders, payer));
    }

    fn records_in(&self, expiry: LogTime) -> impl Iterator<Item = &[u8]> {
        let pages = self.buckets.get(&expiry).into_iter().flat_map(|bucket| &bucket.pages);
        pages.flat_map(|&page| codec::each(&self.pages[page as usize].data))
    }

    /// Drops a bucket, and then puts back those of its records that still count or are locked.
    /// Returns its holders, unless it has kept a locked record.
    fn rewrite(&mut self, expiry: LogTime, now: LogTime, locked: &[Digest]) -> Option<usize> {
        let bucket = self.buckets.remove(&expiry).expect("it is due");
        let mut holders = self.ages.holders(expiry, now);
        let (may_be_held, mut held) = (holders != Some(0), Vec::new());
        for page in bucket.pages {
            let data = self.pages.remove(page as usize).data;
            let mut rest = &data[..];
            while !rest.is_empty() {
                let place = Place { page, offset: (data.len() - rest.len()) as u32 };
                let record = codec::take(&mut rest).expect("records are encoded here");
                let (id, tenant) = (id_of(record), tenant_of(record));
                let is_locked = locked.binary_search(&id).is_ok();
                let is_held =
                    || may_be_held && self.ages.is_live(expiry, tenant, &partners_of(record), now);
                // A later record of the same id may have taken this one's place in the index.
                if (is_locked || is_held())
                    && self.index.find(id.short(), |it| it == place).is_some()
                {
                    codec::append(&mut held, &Raw(record));
                    holders = holders.filter(|_| !is_locked);
                }
                self.index.remove(id.short(), place);
                self.refund(tenant, record.len() + INDEX_BYTES);
            }
        }
        self.tenant_bytes.retain(|_, used| *used > 0);
        self.retired += bucket.hash;
        self.changes.extend(bucket.chunks.iter().map(|&at| (layout::chunk_key(expiry, at), None)));

        for record in codec::each(&held) {
            let hash = self.append(expiry, record);
            self.retired -= hash;
        }
        self.unstored_bytes += held.len();
        holders
    }

    #[inline]
    fn charge(&mut self, tenant: Tenant, bytes: usize) {
        self.bytes += bytes;
        *self.tenant_bytes.entry(tenant).or_default() += bytes;
    }

    fn refund(&mut self, tenant: Tenant, bytes: usize) {
        self.bytes -= bytes;
        *self.tenant_bytes.get_mut(&tenant).expect("it was counted") -= bytes;
    }

    /// The expiries that divide the records into four runs of about equal size.
    pub fn quartiles(&self) -> [LogTime; 3] {
        let total: usize = self.buckets.values().map(|bucket| bucket.bytes).sum();
        [1, 2, 3].map(|quarters| {
            let mut before = 0;
            let found = self.buckets.iter().find(|(_, bucket)| {
                before += bucket.bytes;
                before > total / 4 * quarters
            });
            found.map(|(&expiry, _)| expiry).unwrap_or_default()
        })
    }

    /// The writes that bring the store up to date, in key order.
    pub fn take_changes(&mut self) -> Vec<Change> {
        self.cut_chunks(..);
        self.unstored_bytes = 0;
        std::mem::take(&mut self.changes).into_iter().collect()
    }

    fn cut_chunks(&mut self, expiries: impl RangeBounds<LogTime>) {
        let buckets = self.buckets.range_mut(expiries).map(|(_, bucket)| bucket);
        for bucket in buckets.filter(|b| b.chunked_bytes < b.bytes) {
            for &page in &bucket.pages {
                let Page { expiry, start, data } = &mut self.pages[page as usize];
                if bucket.chunked_bytes < *start + data.len() {
                    let chunk = Blob::from(&data[bucket.chunked_bytes - *start..]);
                    self.changes
                        .insert(layout::chunk_key(*expiry, bucket.chunked_bytes), Some(chunk));
                    bucket.chunks.push(bucket.chunked_bytes);
                    bucket.chunked_bytes = *start + data.len();
                    // The allocator would keep the spare room if it were only asked to shrink.
                    *data = data.clone();
                }
            }
        }
    }

    #[inline]
    fn append(&mut self, expiry: LogTime, record: &[u8]) -> StateHash {
        let (id, hash) = (id_of(record), self.settings.hash_key.of_record(record));
        if let Some(expired) = self.find(id) {
            self.index.remove(id.short(), expired);
        }
        let bucket = self.buckets.entry(expiry).or_default();
        let has_room =
            |&page: &u32| self.pages[page as usize].data.len() < self.settings.fragment_bytes;
        let page = bucket.pages.last().copied().filter(has_room).unwrap_or_else(|| {
            let page = self.pages.insert(Page { expiry, start: bucket.bytes, data: Vec::new() });
            let page = u32::try_from(page).expect("more pages would not fit in memory");
            bucket.pages.push(page);
            page
        });
        let Page { start, data, .. } = &mut self.pages[page as usize];
        let offset = u32::try_from(data.len()).expect("the page has room");
        codec::append(data, &Raw(record));
        bucket.bytes = *start + data.len();
        bucket.hash += hash;
        bucket.holders = None;
        self.index.insert(id.short(), Place { page, offset });
        self.charge(tenant_of(record), record.len() + INDEX_BYTES);
        hash
    }

    #[inline]
    fn find(&self, id: Digest) -> Option<Place> {
        self.index.find(id.short(), |place| id_of(self.at(place)) == id)
    }

    fn at(&self, Place { page, offset }: Place) -> &[u8] {
        codec::decode(&self.pages[page as usize].data[offset as usize..])
            .expect("an indexed record")
    }
}

#[inline]
fn id_of(record: &[u8]) -> Digest {
    Digest(*record.first_chunk().expect("a record starts with its id"))
}

#[inline]
fn tenant_of(record: &[u8]) -> Tenant {
    codec::decode(&record[size_of::<Digest>()..]).expect("a record's tenant follows its id")
}

fn partners_of(record: &[u8]) -> SmallVec<[PartitionId; 4]> {
    codec::decode::<IdempotencyRecord>(record).expect("records are encoded here").partners
}

/// What a stored chunk adds to the state hash, or `None` if it is not a run of records.
pub fn hash_of_chunk(mut chunk: &[u8], hash_key: &HashKey) -> Option<StateHash> {
    let mut hash = StateHash::default();
    while !chunk.is_empty() {
        hash += hash_key.of_record(codec::take(&mut chunk).ok()?);
    }
    Some(hash)
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Position, ageing::Hold, limits};

    use super::*;

    /// Makes `count` records at one time, with a checkpoint half way, and follows them to their
    /// end.
    fn flood(settings: &Settings, count: u32, outcome_bytes: usize) {
        let (time, outcome) = (LogTime::default(), Blob::from(vec![7; outcome_bytes]));
        let record = |number: u32| IdempotencyRecord {
            id: Digest::of(&[&number.to_le_bytes()]),
            tenant: Tenant::ANYONE,
            fingerprint: [0; 8],
            position: Position::default(),
            outcome: outcome.clone(),
            partners: SmallVec::new(),
        };
        let mut records = Records::new(settings, StateHash::default());
        let (mut hash, mut stored) = (StateHash::default(), Vec::new());
        for half in [0..count / 2, count / 2..count] {
            half.for_each(|number| hash += records.insert(&record(number), time));
            stored.extend(records.take_changes());
        }
        assert!(stored.is_sorted_by(|a, b| a.0 < b.0));

        let mut restored = Records::new(settings, StateHash::default());
        for (key, chunk) in &stored {
            let chunk = chunk.as_ref().unwrap();
            assert!(chunk.len() < settings.fragment_bytes + outcome_bytes + 64, "{}", chunk.len());
            restored.restore(layout::chunk_expiry(key).unwrap(), chunk);
        }
        let deleted: Vec<Change> = stored.into_iter().map(|(key, _)| (key, None)).collect();
        for mut records in [records, restored] {
            assert!((0..count).map(record).all(|made| records.get(made.id, time) == Some(made)));
            assert!(records.take_changes().is_empty());
            let mark = ServiceMark { served: 2 * settings.request_ttl, ..Default::default() };
            let (first, last) = (time + settings.copy_lifetime, time + mark.served);
            [first, last].into_iter().for_each(|time| records.age(&mark, time));
            assert_eq!(records.expire(last, Vec::new()), 0);
            assert_eq!(records.expire(last + settings.epoch_interval, Vec::new()), 1);
            assert_eq!((records.bytes(), records.retired()), (0, hash));
            assert_eq!(records.get(record(count - 1).id, time), None);
            assert_eq!(records.take_changes(), deleted);
        }
    }

    #[test]
    fn records_that_expire_together_are_held_and_stored_in_pieces() {
        flood(&Settings { fragment_bytes: 1000, ..Settings::default() }, 101, 100);
    }

    #[test]
    fn the_records_that_an_outage_holds_outlast_their_bucket_and_a_restart() {
        let (settings, made) = (Settings::default(), LogTime::default());
        let [free, held] = [1, 2].map(|partner| IdempotencyRecord {
            id: Digest([partner; 16]),
            tenant: Tenant::ANYONE,
            fingerprint: [0; 8],
            position: Position::default(),
            outcome: Blob::default(),
            partners: [PartitionId(partner.into())].into_iter().collect(),
        });
        let mut records = Records::new(&settings, StateHash::default());
        let [free_hash, held_hash] = [&free, &held].map(|record| records.insert(record, made));
        let key = records.take_changes().remove(0).0;
        let serve = |records: &mut Records, lives: u32, partners| {
            let hold = Hold { buckets: Vec::new(), partners };
            let time = made + settings.copy_lifetime + lives * settings.record_life();
            records.age(
                &ServiceMark { served: settings.record_life(), hold, ..Default::default() },
                time,
            );
            let now = time + settings.epoch_interval;
            records.expire(now, Vec::new());
            assert!(!records.has_expired(now));
            [&free, &held].map(|record| records.get(record.id, now).is_some())
        };
        assert_eq!(serve(&mut records, 0, Vec::new()), [true, true]);
        assert_eq!(serve(&mut records, 1, held.partners.to_vec()), [false, true]);
        assert_eq!(records.retired(), free_hash);

        let [(changed, Some(chunk))] = &records.take_changes()[..] else { panic!("not one chunk") };
        assert_eq!((changed, hash_of_chunk(chunk, &HashKey::default())), (&key, Some(held_hash)));
        let mut records = Records::new(&settings, free_hash).with_ages(records.ages().clone());
        records.restore(layout::chunk_expiry(&key).unwrap(), chunk);
        assert_eq!(serve(&mut records, 2, held.partners.to_vec()), [false, true]);
        assert_eq!(serve(&mut records, 3, Vec::new()), [false, false]);
        assert_eq!((records.bytes(), records.take_changes()), (0, vec![(key, None)]));
    }

    #[test]
    fn a_tenant_renews_only_its_own_records_and_pays_for_their_bucket() {
        let (settings, made) = (Settings::default(), LogTime::default());
        let [own, other] = [2, 3].map(|number| IdempotencyRecord {
            id: Digest([number; 16]),
            tenant: Tenant(number.into()),
            fingerprint: [0; 8],
            position: Position::default(),
            outcome: Blob::default(),
            partners: SmallVec::new(),
        });
        let mut records = Records::new(&settings, StateHash::default());
        [&own, &other].into_iter().for_each(|record| _ = records.insert(record, made));
        let each_bytes = records.bytes() / 2;
        let serve = |records: &mut Records, half_lives: u32| {
            let (served, renewed) = (settings.record_life() / 2, records.asked_for());
            let time = made + settings.copy_lifetime + half_lives * served;
            records.age(&ServiceMark { served, renewed, ..Default::default() }, time);
            let now = time + settings.epoch_interval;
            records.expire(now, Vec::new());
            [&own, &other].map(|record| records.get(record.id, now).is_some())
        };
        serve(&mut records, 0);
        records.remind(own.tenant, &[other.id.short()], Time::default());
        assert!(records.asked_for().is_empty());
        records.remind(own.tenant, &[own.id.short()], Time::default());
        assert_eq!(serve(&mut records, 1), [true, true]);
        assert_eq!(serve(&mut records, 2), [true, false]);
        assert_eq!(records.bytes(), each_bytes + BUCKET_BYTES);
        assert_eq!((serve(&mut records, 3), records.bytes()), ([false, false], 0));
    }

    #[test]
    fn a_flood_of_repeats_is_not_looked_up_beyond_its_tenants_pace() {
        let mut records = Records::new(&Settings::default(), StateHash::default());
        let [flooder, other] = [2, 3].map(|number: u8| {
            let record = IdempotencyRecord {
                id: Digest([number; 16]),
                tenant: Tenant(number.into()),
                fingerprint: [0; 8],
                position: Position::default(),
                outcome: Blob::default(),
                partners: SmallVec::new(),
            };
            records.insert(&record, LogTime::default());
            (record.tenant, record.id.short())
        });
        let mut renews_all = |(tenant, id), thousands, now| {
            records.asked_for.clear();
            (0..thousands).for_each(|_| records.remind(tenant, &[id; 1000], now));
            records.asked_for().get(&tenant).map(|ranges| ranges == &[BucketRange::ALL])
        };
        let now = Time::default();
        assert_eq!(renews_all((flooder.0, 7), 1000, now), None, "these have no record");
        assert_eq!(renews_all(flooder, 250, now), Some(false));
        assert_eq!(renews_all(flooder, 1000, now), Some(true));
        assert_eq!(renews_all(other, 1, now), Some(false));
        assert_eq!(renews_all(flooder, 250, now + FIND_CREDIT), Some(false));
    }

    #[test]
    fn one_tenants_renewal_does_not_have_all_that_an_outage_holds_stored_again() {
        let (settings, down) = (Settings::default(), vec![PartitionId(1)]);
        let mut records = Records::new(&settings, StateHash::default());
        let [own, _] = [2, 3].map(|number: u8| {
            let record = IdempotencyRecord {
                id: Digest([number; 16]),
                tenant: Tenant(number.into()),
                fingerprint: [0; 8],
                position: Position::default(),
                outcome: Blob::default(),
                partners: down.iter().copied().collect(),
            };
            records.insert(&record, LogTime { millis: 1000 * u64::from(number) });
            record
        });
        let serve = |records: &mut Records, lives: u32| {
            let (served, renewed) = (settings.record_life(), records.asked_for());
            let hold = Hold { buckets: Vec::new(), partners: down.clone() };
            let time = LogTime::default() + settings.copy_lifetime + lives * served;
            records.age(&ServiceMark { served, hold, renewed }, time);
            let now = time + settings.epoch_interval;
            records.expire(now, Vec::new());
            assert!(!records.has_expired(now));
            records.take_changes()
        };
        (0..2).for_each(|lives| _ = serve(&mut records, lives));
        records.remind(own.tenant, &[own.id.short()], Time::default());
        assert_eq!(serve(&mut records, 2), []);
    }

    #[test]
    #[ignore = "takes 13 GiB of memory"]
    fn over_4_gib_of_records_expire_together() {
        flood(&Settings::default(), 66_000, limits::RECORDED_BYTES);
    }
}
