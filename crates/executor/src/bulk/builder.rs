//! Makes a complete store from sorted rows, without running a transaction.
//!
//! A store keeps rows, large values and receipts in three ranges of keys. Sorted rows fill each
//! range from its start. So the builder commits one *run* of one range at a time, no two commits overlap, and
//! the store has nothing to compact: each byte is written once.
//!
//! Invariant: the summary is committed last. Until then a replica takes the store for damaged, and never
//! serves a part of it.

use std::sync::Arc;

use bytes::Bytes;
use lockstep_model::{
    Blob, Digest, HashKey, LogTime, Settings, Slot, StateHash,
    catalog::Catalog,
    codec, limits,
    log::Stamp,
    store::{Fault, StateStore, writes_of},
    tag_of,
    txn::IdempotencyRecord,
};

use crate::{
    checkpoint::{self, Checkpoint, Summary},
    schedule::{Hashes, Sums},
    state::{
        RecordTotals, Records, SlotSums, checksum, layout, pack,
        receipts::{Receipt, ReceiptKey, ReceiptTotals},
    },
};

/// A run is committed when it has grown to this.
const RUN_BYTES: usize = 32 << 20;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BuildError {
    #[error("the store already holds data")]
    NotEmpty,
    #[error("the row {0} is repeated or out of order")]
    OutOfOrder(Blob),
    #[error("the key or the value of the row {0} is longer than a store can hold")]
    TooLong(Blob),
    #[error(transparent)]
    Fault(#[from] Fault),
}

/// Where the history of a built store begins.
#[derive(Default)]
pub struct Beginning {
    /// The store is the state after this epoch.
    pub stamp: Stamp,
    pub time: LogTime,
    pub catalog: Catalog,
}

/// What a replica that opens the store will report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Built {
    pub rows: u64,
    pub rows_hash: StateHash,
    pub state_hash: StateHash,
}

/// Holds three runs and the idempotency records in memory, however many rows there are.
pub struct StoreBuilder {
    store: Arc<dyn StateStore>,
    hash_key: HashKey,
    rows: Run,
    large_values: Run,
    receipts: Run,
    last_receipt: Option<ReceiptKey>,
    receipt_totals: ReceiptTotals,
    /// The stored keys of the last row, and of the one that is being added.
    last_key: Vec<u8>,
    key: Vec<u8>,
    /// The rows of the last row's tag, for as long as they fit in `pack_bytes`.
    pack: Option<Vec<u8>>,
    pack_bytes: usize,
    /// The stored key of that tag's pack.
    tag: Vec<u8>,
    count: u64,
    slot_sums: SlotSums,
    records: Records,
    records_hash: StateHash,
}

/// What has yet to be committed of one range: keys and values end to end, with their lengths.
#[derive(Default)]
struct Run {
    bytes: Vec<u8>,
    lengths: Vec<(u32, u32)>,
}

impl StoreBuilder {
    /// `settings` must have the hash key and the lifetime of ids of the cluster that will open the store.
    pub fn new(
        store: Arc<dyn StateStore>,
        settings: &Settings,
    ) -> Result<StoreBuilder, BuildError> {
        let mut is_empty = true;
        store.scan(&[], &[u8::MAX], &mut |_, _| std::mem::take(&mut is_empty))?;
        if !is_empty {
            return Err(BuildError::NotEmpty);
        }
        Ok(StoreBuilder {
            store,
            hash_key: settings.hash_key,
            rows: Run::default(),
            large_values: Run::default(),
            receipts: Run::default(),
            last_receipt: None,
            receipt_totals: ReceiptTotals::default(),
            last_key: Vec::new(),
            key: Vec::new(),
            pack: None,
            pack_bytes: settings.pack_bytes,
            tag: Vec::new(),
            count: 0,
            slot_sums: SlotSums::default(),
            records: Records::new(settings, RecordTotals::default()),
            records_hash: StateHash::default(),
        })
    }

    /// Adds a row. Rows must ascend by [`row_order`](super::row_order).
    pub fn row(&mut self, key: &[u8], value: &[u8]) -> Result<(), BuildError> {
        // Deposits can lengthen a value a little past the limit for a put.
        if key.len() > limits::KEY_BYTES || value.len() > 2 * limits::VALUE_BYTES {
            return Err(BuildError::TooLong(key[..key.len().min(limits::KEY_BYTES)].into()));
        }
        self.key.clear();
        layout::push_row_key(&mut self.key, key);
        // The empty key is no row's, and comes before all.
        if self.key <= self.last_key || key.is_empty() {
            return Err(BuildError::OutOfOrder(key.into()));
        }
        std::mem::swap(&mut self.key, &mut self.last_key);
        if self.last_key[..self.last_key.len() - key.len()] != self.tag {
            self.end_tag()?;
            self.tag.extend_from_slice(&self.last_key[..self.last_key.len() - key.len()]);
            self.pack = Some(Vec::new());
        }
        if !self.pack.as_mut().is_some_and(|pack| pack::push(pack, key, value, self.pack_bytes)) {
            let earlier = self.pack.take().unwrap_or_default();
            for (key, value) in pack::rows(tag_of(key), &earlier) {
                self.loose_row(&key, value)?;
            }
            self.loose_row(key, value)?;
        }
        self.slot_sums.add(Slot::of_key(key), self.hash_key.of_row(key, value));
        self.count += 1;
        Ok(())
    }

    fn loose_row(&mut self, key: &[u8], value: &[u8]) -> Result<(), Fault> {
        let (store, stored_key) = (&*self.store, &mut self.key);
        stored_key.clone_from(&self.tag);
        stored_key.extend_from_slice(key);
        if layout::is_large(value) {
            self.rows.push(stored_key, layout::STUB, store)?;
            self.large_values.push(&layout::large_key(stored_key), value, store)
        } else {
            self.rows.push(stored_key, value, store)
        }
    }

    fn end_tag(&mut self) -> Result<(), Fault> {
        if let Some(pack) = self.pack.take() {
            self.rows.push(&self.tag, &pack, &*self.store)?;
        }
        self.tag.clear();
        Ok(())
    }

    /// The sum of the hashes of the slot's rows so far.
    pub fn slot_hash(&self, slot: Slot) -> StateHash {
        self.slot_sums.of(slot)
    }

    /// Adds an idempotency record that counts through log time `until`. Each id may come once, in any order.
    pub fn record(&mut self, record: &IdempotencyRecord, until: LogTime) {
        self.records_hash += self.records.insert_until(record, until);
    }

    /// Adds the receipt of a chosen id. Receipts must ascend by slot, and then by id.
    pub fn receipt(
        &mut self,
        record: IdempotencyRecord,
        made_at: LogTime,
    ) -> Result<(), BuildError> {
        let (key, receipt) = (ReceiptKey(record.slot, record.id), Receipt::of(record, made_at));
        if self.last_receipt.replace(key) >= Some(key) {
            return Err(BuildError::OutOfOrder(key.stored()));
        }
        self.records_hash += receipt.hash(key, &self.hash_key);
        self.receipt_totals.add(&receipt);
        Ok(self.receipts.push(&key.stored(), &codec::encode_blob(&receipt), &*self.store)?)
    }

    /// Makes the store complete and durable. `code_of` is asked for the builds that the catalog counts as stored
    /// already, as one does that comes from another store's summary.
    pub fn finish(
        mut self,
        Beginning { stamp, time, mut catalog }: Beginning,
        mut code_of: impl FnMut(Digest) -> Result<Bytes, Fault>,
    ) -> Result<Built, BuildError> {
        self.end_tag()?;
        let store = self.store;
        for run in [&mut self.rows, &mut self.large_values, &mut self.receipts] {
            run.commit(&*store)?;
        }
        catalog.prune(stamp.epoch);
        let new_builds = catalog.take_build_changes();
        for digest in catalog.stored_builds() {
            let held = new_builds.iter().find(|it| it.0 == digest).and_then(|it| it.1.clone());
            let code = held.map_or_else(|| code_of(digest), Ok)?;
            store.commit(&mut writes_of(&[(layout::build_key(digest), Some(code[..].into()))]))?;
            checkpoint::read_build(&*store, digest)?;
        }

        let rows = self.slot_sums.total();
        let hashes = Hashes { state: rows + self.records_hash + catalog.hash(), rows };
        let summary = Summary {
            admitted: stamp,
            time,
            sums: Sums::at(stamp.epoch, hashes),
            records: RecordTotals {
                // The history before this one may have run any dated id whose window has ended.
                forgotten_before: time,
                receipts: self.receipt_totals,
                ..RecordTotals::default()
            },
            catalog: catalog.without_code(),
            ..Summary::default()
        };
        Checkpoint::first(summary, &mut self.records, &mut self.slot_sums)
            .store(&*store, &self.hash_key)?;
        Ok(Built { rows: self.count, rows_hash: hashes.rows, state_hash: hashes.state })
    }
}

impl Run {
    fn push(&mut self, key: &[u8], value: &[u8], store: &dyn StateStore) -> Result<(), Fault> {
        for part in [key, value, &checksum::of(key, value)] {
            self.bytes.extend_from_slice(part);
        }
        self.lengths.push((key.len() as u32, (value.len() + checksum::BYTES) as u32));
        if self.bytes.len() >= RUN_BYTES { self.commit(store) } else { Ok(()) }
    }

    fn commit(&mut self, store: &dyn StateStore) -> Result<(), Fault> {
        let mut rest = &self.bytes[..];
        let mut take = |bytes: u32| rest.split_off(..bytes as usize).expect("it was pushed");
        store.commit(&mut self.lengths.iter().map(|it| (take(it.0), Some(take(it.1)))))?;
        self.bytes.clear();
        self.lengths.clear();
        Ok(())
    }
}
