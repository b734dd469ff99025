//! Receipts: the records of chosen ids, which stay on disk.
//!
//! A receipt is stored under its slot and its id's digest. It is in memory only until a checkpoint has
//! stored it, and while a task that has asked for it holds the id's lock. The [`Filter`] spares nearly
//! every new id the look at the disk.
//!
//! With a retention, a receipt counts only for the tasks whose
//! [horizon](lockstep_model::log::EpochRecord::receipts_since) has not passed it. That depends only on the
//! log, so replicas need not delete receipts in step. Each checkpoint's job deletes some. It is the store's only
//! writer, so it cannot delete a receipt that has been made anew meanwhile.
//!
//! Invariant: a receipt leaves memory only when every load, running or yet to start, would find it.

use std::{collections::VecDeque, sync::Arc};

use hashbrown::HashTable;
use lockstep_model::{
    Blob, Change, Digest, HashKey, HashMap, LogTime, Position, Slot, StateHash, Tenant, codec,
    store::{Fault, StateStore, View},
    txn::IdempotencyRecord,
};
use serde::{Deserialize, Serialize};

use super::{census::Census, filter::Filter};
use crate::state::{
    CheckpointNumber, Load,
    checksum::{self, Checked},
    layout,
};

/// What a receipt takes in the store besides its value: its key, its checksum and the tables' own bytes.
const STORED_OVERHEAD_BYTES: u64 = 32;
/// What it takes in memory besides its outcome.
const UNSTORED_OVERHEAD_BYTES: usize = size_of::<Write>() + 16;
/// One job reads this many for a filter, which the executor's thread takes in within a millisecond.
const SCANNED_IDS: usize = 12_000;
/// A checkpoint looks for old receipts among this many times what it adds, and some more. So
/// about a quarter of the stored receipts are past their retention, at most.
const PURGE_FACTOR: usize = 4;
/// How many more. On a full disk nothing is added, and writers wait for what is found.
const PURGE_COUNT: u64 = 12_000;
const PURGE_COUNT_WHEN_FULL: u64 = 100_000;
const MAX_PURGE_BYTES: u64 = 64 << 20;
/// The same for the [`Census`].
const COUNTED_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReceiptKey(pub Slot, pub Digest);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub made: LogTime,
    tenant: Tenant,
    fingerprint: [u8; 8],
    position: Position,
    outcome: Blob,
}

/// What a checkpoint's summary says of the stored receipts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReceiptTotals {
    pub count: u64,
    pub bytes: u64,
    /// The hash of every receipt that has been deleted.
    pub retired: StateHash,
    /// The stored key at which the search for old receipts goes on.
    purge_cursor: Blob,
    #[serde(skip)]
    pub census: Census,
}

pub struct Receipts {
    totals: ReceiptTotals,
    unstored: Generation,
    /// Those of recent checkpoints, oldest first.
    storing: VecDeque<(CheckpointNumber, Arc<Generation>)>,
    /// What the disk holds for the ids that are locked.
    loaded: HashMap<ReceiptKey, Option<Receipt>>,
    loaded_bytes: usize,
    filter: Filter,
    hash_key: HashKey,
}

/// The writes between two checkpoints, in their order. As the entries of a hash map they would cost a cache miss
/// each, and take a page fault in a new map.
#[derive(Default)]
struct Generation {
    writes: Vec<Write>,
    /// The place of each key's last write.
    last: HashTable<(u32, u32)>,
    bytes: usize,
}

struct Write {
    key: ReceiptKey,
    receipt: Option<Receipt>,
    /// Whether the store may have a receipt under the same key.
    may_replace: bool,
}

/// The part of a checkpoint that concerns receipts.
#[derive(Default)]
pub struct ReceiptChanges {
    generation: Arc<Generation>,
    /// No task can need an older receipt any more.
    purge_before: LogTime,
}

/// The ids of some consecutive receipts, and the key after them unless they are the last.
pub struct ReceiptScan {
    pub ids: Vec<Digest>,
    pub next: Option<ReceiptKey>,
}

impl ReceiptKey {
    pub fn stored(self) -> Blob {
        let mut key = [layout::RECEIPTS[0]; 19];
        key[1..3].copy_from_slice(&self.0.0.to_be_bytes());
        key[3..].copy_from_slice(&self.1.0);
        Blob::from(&key[..])
    }

    fn of_stored(key: &[u8]) -> Option<ReceiptKey> {
        let (&slot, id) = key.strip_prefix(layout::RECEIPTS)?.split_first_chunk()?;
        Some(ReceiptKey(Slot(u16::from_be_bytes(slot)), Digest(id.try_into().ok()?)))
    }
}

impl Receipt {
    pub fn of(record: IdempotencyRecord, made: LogTime) -> Receipt {
        let IdempotencyRecord { tenant, fingerprint, position, outcome, .. } = record;
        Receipt { made, tenant, fingerprint, position, outcome }
    }

    pub fn record(self, ReceiptKey(slot, id): ReceiptKey) -> IdempotencyRecord {
        let Receipt { tenant, fingerprint, position, outcome, .. } = self;
        IdempotencyRecord { id, tenant, slot, fingerprint, position, outcome }
    }

    pub fn hash(&self, key: ReceiptKey, hash_key: &HashKey) -> StateHash {
        let Receipt { tenant, fingerprint, position, outcome, .. } = self;
        // The same bytes as its record's.
        let record = (key.1, tenant, key.0, fingerprint, position, outcome);
        codec::with_encoded(&record, |encoded| hash_key.of_record(encoded))
    }

    /// With its checksum.
    fn stored(&self, stored_key: &[u8]) -> Blob {
        codec::with_encoded(self, |encoded| checksum::add(stored_key, encoded))
    }

    pub fn decode(value: &[u8]) -> Result<Receipt, Fault> {
        codec::decode(value).map_err(|error| Fault::Corrupt(format!("a receipt: {error}")))
    }
}

impl Generation {
    fn with_room(writes: usize) -> Generation {
        Generation {
            writes: Vec::with_capacity(writes),
            last: HashTable::with_capacity(writes),
            bytes: 0,
        }
    }

    fn get(&self, key: ReceiptKey) -> Option<&Write> {
        let short = key.1.short() as u32;
        let write = |at: u32| &self.writes[at as usize];
        let found = self.last.find(spread(short), |&(of, at)| of == short && write(at).key == key);
        found.map(|&(_, at)| write(at))
    }

    #[inline]
    fn push(&mut self, write: Write) {
        let (short, place) = (write.key.1.short() as u32, self.writes.len() as u32);
        let is_it =
            |&(of, at): &(u32, u32)| of == short && self.writes[at as usize].key == write.key;
        self.last.entry(spread(short), is_it, |it| spread(it.0)).insert((short, place));
        self.bytes += bytes_in_memory(&write.receipt);
        self.writes.push(write);
    }
}

impl Receipts {
    pub fn new(totals: ReceiptTotals, filter_bytes: usize, hash_key: HashKey) -> Receipts {
        let filter = Filter::new(totals.count as usize, filter_bytes);
        let (unstored, storing, loaded, loaded_bytes) = Default::default();
        Receipts { totals, unstored, storing, loaded, loaded_bytes, filter, hash_key }
    }

    /// As of the last checkpoint that was stored.
    pub fn totals(&self) -> &ReceiptTotals {
        &self.totals
    }

    pub fn unstored_bytes(&self) -> usize {
        self.unstored.bytes
    }

    pub fn loaded_bytes(&self) -> usize {
        self.loaded_bytes
    }

    #[inline]
    pub fn may_have(&self, key: ReceiptKey) -> bool {
        self.filter.may_contain(key)
    }

    #[inline]
    pub fn get(&self, key: ReceiptKey) -> Result<Option<&Receipt>, Load> {
        if !self.may_have(key) {
            return Ok(None);
        }
        let known = self.written(key).or_else(|| self.loaded.get(&key));
        known.map(Option::as_ref).ok_or(Load::Receipt(key))
    }

    fn written(&self, key: ReceiptKey) -> Option<&Option<Receipt>> {
        let storing = self.storing.iter().rev().map(|(_, generation)| &**generation);
        let mut newest_first = [&self.unstored].into_iter().chain(storing);
        newest_first.find_map(|it| it.get(key)).map(|write| &write.receipt)
    }

    /// Adds a receipt, and returns its hash. `may_replace` says whether its key can have had another.
    #[inline]
    pub fn insert(&mut self, key: ReceiptKey, receipt: Receipt, may_replace: bool) -> StateHash {
        let (hash, may_replace) =
            (receipt.hash(key, &self.hash_key), may_replace && self.may_have(key));
        self.filter.insert(key.1);
        self.write(Write { key, receipt: Some(receipt), may_replace });
        hash
    }

    pub fn remove(&mut self, key: ReceiptKey) {
        self.write(Write { key, receipt: None, may_replace: true });
    }

    #[inline]
    fn write(&mut self, write: Write) {
        self.forget_loaded(write.key);
        self.unstored.push(write);
    }

    /// Takes in what a load has found for an id that is locked.
    pub fn fill(&mut self, key: ReceiptKey, encoded: Option<&[u8]>) {
        let receipt = encoded.map(|it| Receipt::decode(it).expect("it has passed its checksum"));
        // A receipt that is in memory may have been written since the load began.
        if self.written(key).is_none() && !self.loaded.contains_key(&key) {
            self.loaded_bytes += bytes_in_memory(&receipt);
            self.loaded.insert(key, receipt);
        }
    }

    #[inline]
    pub fn forget_loaded(&mut self, key: ReceiptKey) {
        if !self.loaded.is_empty() {
            self.loaded_bytes -= self.loaded.remove(&key).as_ref().map_or(0, bytes_in_memory);
        }
    }

    pub fn take_changes(
        &mut self,
        number: CheckpointNumber,
        purge_before: LogTime,
    ) -> ReceiptChanges {
        // With room for as many again, the table need not grow in the middle of a turn.
        let next = Generation::with_room(self.unstored.writes.len() / 8 * 9);
        let generation = Arc::new(std::mem::replace(&mut self.unstored, next));
        self.storing.push_back((number, generation.clone()));
        ReceiptChanges { generation, purge_before }
    }

    /// Takes the whole [`Census`] at a start, if a token could reach its quota before checkpoints have taken it.
    pub fn count_if_near_quota(
        &mut self,
        store: &dyn View,
        room_bytes: u64,
        has_token_table: bool,
    ) -> Result<(), Fault> {
        // Fewer stay within a quota even if they grow by a third.
        if self.totals.bytes > room_bytes / 4 * 3 {
            self.totals.count_more(store, COUNTED_BYTES)?;
            // A cluster without tokens has no quotas. The root token is in no table.
            if has_token_table || self.totals.census.has_seen_a_token() {
                self.totals.count_more(store, usize::MAX)?;
            }
        }
        Ok(())
    }

    pub fn checkpointed(&mut self, totals: ReceiptTotals) {
        self.totals = totals;
    }

    /// Lets go of the receipts of the checkpoints that every load sees.
    pub fn settle(&mut self, settled: CheckpointNumber) {
        while self.storing.pop_front_if(|(number, _)| *number <= settled).is_some() {}
    }

    /// The key from which a job should [scan](scan_ids) for the filter now, if any.
    pub fn take_scan(&mut self) -> Option<Blob> {
        let in_memory = self.storing.iter().map(|(_, it)| &**it).chain([&self.unstored]);
        let count: usize = in_memory.clone().map(|it| it.writes.len()).sum();
        let ids = in_memory.flat_map(|it| it.writes.iter().map(|write| write.key.1));
        self.filter.take_cursor(self.totals.count as usize + count, ids)
    }

    pub fn scanned(&mut self, scan: ReceiptScan) {
        self.filter.scanned(scan);
    }
}

#[inline]
fn bytes_in_memory(receipt: &Option<Receipt>) -> usize {
    UNSTORED_OVERHEAD_BYTES + receipt.as_ref().map_or(0, |it| it.outcome.heap_bytes())
}

impl ReceiptChanges {
    /// The writes for the store, in key order. It brings `totals` up to date with them.
    pub fn writes(
        self,
        store: &dyn StateStore,
        totals: &mut ReceiptTotals,
        hash_key: &HashKey,
    ) -> Result<Vec<Change>, Fault> {
        let new = &self.generation;
        totals.count_more(store, COUNTED_BYTES + PURGE_FACTOR * new.bytes)?;
        // Numbers sort several times faster than writes. Of one key, the last write comes last.
        let number =
            |(write, at): (&Write, u32)| (write.key.0, u128::from_be_bytes(write.key.1.0), at);
        let mut order = Vec::from_iter(new.writes.iter().zip(0..).map(number));
        order.sort_unstable();

        let (mut writes, bytes_before) = (Vec::with_capacity(order.len()), totals.bytes);
        for of_key in order.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
            let mut of_key = of_key.iter().map(|&(.., at)| &new.writes[at as usize]);
            let &Write { key, ref receipt, may_replace } =
                of_key.next_back().expect("no chunk is empty");
            of_key
                .flat_map(|it| &it.receipt)
                .for_each(|it| totals.retired += it.hash(key, hash_key));
            let stored_key = key.stored();
            if may_replace && let Some(old) = Checked(store).get(&stored_key)? {
                totals.retire(key, &Receipt::decode(&old)?, hash_key);
            }
            if let Some(receipt) = receipt {
                totals.add(receipt);
                if totals.census.has_passed(key) {
                    *totals.census.bytes_of(receipt.tenant) += stored_bytes(receipt);
                }
            }
            let value = receipt.as_ref().map(|it| it.stored(&stored_key));
            writes.push((stored_key, value));
        }

        if self.purge_before > LogTime::default() {
            let from = totals.purge_cursor.clone().max(layout::RECEIPTS.into());
            let count = if store.room()? == 0 { PURGE_COUNT_WHEN_FULL } else { PURGE_COUNT };
            let more_bytes =
                (count * totals.bytes.div_ceil(totals.count.max(1))).min(MAX_PURGE_BYTES);
            let max_bytes = more_bytes as usize
                + PURGE_FACTOR * totals.bytes.saturating_sub(bytes_before) as usize;
            let next = scan(store, (&from, layout::RECORDS), max_bytes, |key, receipt| {
                if receipt.made < self.purge_before && new.get(key).is_none() {
                    totals.retire(key, &receipt, hash_key);
                    writes.push((key.stored(), None));
                }
            })?;
            totals.purge_cursor = next.map(ReceiptKey::stored).unwrap_or_default();
            writes.sort_by(|a, b| a.0.cmp(&b.0));
        }
        Ok(writes)
    }
}

impl ReceiptTotals {
    fn count_more(&mut self, store: &dyn View, max_bytes: usize) -> Result<(), Fault> {
        let census = &mut self.census;
        if let Some(from) = census.next {
            census.next = scan(store, (&from.stored(), layout::RECORDS), max_bytes, |_, it| {
                *census.bytes_of(it.tenant) += stored_bytes(&it);
            })?;
        }
        Ok(())
    }

    pub fn add(&mut self, receipt: &Receipt) {
        self.count += 1;
        self.bytes += stored_bytes(receipt);
    }

    fn retire(&mut self, key: ReceiptKey, receipt: &Receipt, hash_key: &HashKey) {
        if self.census.has_passed(key) {
            *self.census.bytes_of(receipt.tenant) -= stored_bytes(receipt);
        }
        self.count -= 1;
        self.bytes -= stored_bytes(receipt);
        self.retired += receipt.hash(key, hash_key);
    }
}

fn stored_bytes(receipt: &Receipt) -> u64 {
    codec::encoded_len(receipt) as u64 + STORED_OVERHEAD_BYTES
}

/// Visits about `max_bytes` of receipts within a range of stored keys. Gives the key of the next, if any.
pub fn scan(
    store: &dyn View,
    (from, to): (&[u8], &[u8]),
    max_bytes: usize,
    mut visit: impl FnMut(ReceiptKey, Receipt),
) -> Result<Option<ReceiptKey>, Fault> {
    let (mut bytes, mut next, mut failure) = (0, None, None);
    Checked(store).scan(from, to, &mut |stored_key, value| {
        let key = ReceiptKey::of_stored(stored_key).expect("its checksum covers the key");
        if bytes >= max_bytes {
            next = Some(key);
            return false;
        }
        bytes += value.len() + STORED_OVERHEAD_BYTES as usize;
        failure = Receipt::decode(value).map(|receipt| visit(key, receipt)).err();
        failure.is_none()
    })?;
    failure.map_or(Ok(next), Err)
}

/// The next piece for a filter. No commit may change `snapshot`.
pub fn scan_ids(snapshot: &dyn View, from: &[u8]) -> Result<ReceiptScan, Fault> {
    let (mut ids, mut next) = (Vec::with_capacity(SCANNED_IDS), None);
    Checked(snapshot).scan(from, layout::RECORDS, &mut |stored_key, _| {
        let key = ReceiptKey::of_stored(stored_key).expect("its checksum covers the key");
        match ids.len() < SCANNED_IDS {
            true => ids.push(key.1),
            false => next = Some(key),
        }
        next.is_none()
    })?;
    Ok(ReceiptScan { ids, next })
}

/// What a stored receipt adds to the state hash, or `None` if it is no receipt.
pub fn hash_of_receipt(stored_key: &[u8], value: &[u8], hash_key: &HashKey) -> Option<StateHash> {
    Some(Receipt::decode(value).ok()?.hash(ReceiptKey::of_stored(stored_key)?, hash_key))
}

/// The table takes its bucket from the low bits and its tag from the high ones.
#[inline]
fn spread(short: u32) -> u64 {
    u64::from(short) << 32 | u64::from(short)
}
