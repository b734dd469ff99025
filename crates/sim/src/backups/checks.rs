//! Compares pages of change logs, and snapshots, with the serial run.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_executor::row_order;
use lockstep_model::{
    Blob, Config, Digest, Epoch, IdKind, LogTime, NodeId, Outcome, PartitionId, Position, Row,
    Slot, StateHash, Zone, catalog::Catalog, change_log::Block, codec, txn::Op,
};
use lockstep_portable::{
    self as portable, Entry, SlotPage, SnapshotHead, Transaction, blocks, entry::Kind, hash_from,
    transaction::Operation, write::MAX_READ_BYTES,
};

use super::{Effect, Past};
use crate::{Seen, world::World};

impl World {
    pub(super) fn past(&self) -> &Past {
        self.oracle.past.as_ref().expect("a world with backups keeps its past")
    }

    /// A row that has been made to rot may be lent to any partition, and is recorded as it is.
    pub(super) fn has_any_rot(&self) -> bool {
        !self.backups.is_strict && self.scenario.topology.replicas().any(|node| self.has_rot(node))
    }

    /// From now on, change logs, snapshots and restores must be right in spite of a rotten row.
    pub fn excuse_no_rot_in_backups(&mut self) {
        self.backups.is_strict = true;
    }

    /// Gives the position after the page.
    pub(super) fn check_page(&mut self, node: NodeId, start: Position, page: &[Block]) -> Position {
        let NodeId::Replica(partition, _) = node else { unreachable!("only replicas are asked") };
        let mut end = start;
        for Block { from, to, data, .. } in page {
            assert!(*from == end && from < to, "the blocks of {node} do not go on from {end}");
            let entries = blocks::entries(data).expect("a block holds entries");
            let positions = Vec::from_iter(entries.iter().map(Entry::position));
            assert!(positions.is_sorted_by(|a, b| a < b), "{node} has entries out of order");
            assert!(
                positions.iter().all(|it| (from..to).contains(&it)),
                "{node} has a stray entry"
            );
            for (position, host) in self.backups.hosts.range(from..to) {
                let is_here = positions.binary_search(position).is_ok();
                assert_eq!(is_here, *host == partition, "{node} differs on who hosted {position}");
            }
            entries.iter().for_each(|entry| self.check_entry(partition, entry));
            end = *to;
        }
        self.backups.read[partition.index()].push(start..end);
        end
    }

    fn check_entry(&mut self, partition: PartitionId, entry: &Entry) {
        let (position, is_rotten) = (entry.position(), self.has_any_rot());
        let effect =
            || self.past().effects.get(&position).expect("an entry is of what took effect");
        match entry.kind.as_ref().expect("an entry has a kind") {
            Kind::Transaction(transaction) => {
                check_transaction(transaction, position, effect());
                if !is_rotten {
                    check_rows(transaction, effect());
                }
                self.check_module(transaction, position);
            }
            Kind::ModuleChange(change) => {
                assert_eq!((partition, change.wall_ms), (PartitionId(0), effect().wall_ms));
                assert_eq!(change.op().as_ref(), Ok(&effect().txn.op));
            }
            Kind::Config(encoded) | Kind::Barrier(encoded) => {
                let config: Config = codec::decode(&encoded.value).expect("a configuration");
                assert_eq!(config, *self.log_history.config_at(position.epoch));
                let before = self.log_history.config_at(position.epoch.back(1)).format;
                assert_eq!(matches!(entry.kind, Some(Kind::Barrier(_))), config.format > before);
                return assert_eq!(partition, PartitionId(0));
            }
            Kind::EpochEnd(end) => {
                let hash = end.rows_hash.as_deref().map(|it| hash_from(it).expect("a hash"));
                let is_right = hash == self.oracle.rows_hash(position.epoch, partition);
                return assert!(
                    is_right || hash.is_none() || is_rotten,
                    "a wrong hash at {position}"
                );
            }
        }
        self.backups.hosts.insert(position, partition);
        self.tally.saw(Seen::EntryChecked);
    }

    fn check_module(&self, transaction: &Transaction, position: Position) {
        if let Some(Operation::Call(call)) = &transaction.operation
            && let Some(module) = self.oracle.catalog().find(&call.module, position)
        {
            assert_eq!(
                (call.version, digest(&call.digest)),
                (module.info.version, module.info.digest)
            );
        }
    }

    /// Every transaction at a position that has been read in all partitions' logs was in one of them.
    pub(super) fn check_nothing_is_missing(&mut self) {
        for ranges in &mut self.backups.read {
            ranges.sort_by_key(|range| range.start);
            ranges.dedup_by(|next, kept| {
                let touches = next.start <= kept.end;
                kept.end = if touches { kept.end.max(next.end) } else { kept.end };
                touches
            });
        }
        for position in self.past().effects.keys() {
            let active = self.log_history.config_at(position.epoch).placement.topology().partitions;
            let is_read = self.backups.read[..active.into()]
                .iter()
                .all(|it| it.iter().any(|it| it.contains(position)));
            assert!(!is_read || self.backups.hosts.contains_key(position), "no log has {position}");
        }
    }

    /// How many of the transactions that have taken effect are in no page that a reader has had.
    pub fn unread_transactions(&self, through: Epoch) -> usize {
        let effects = self.past().effects.range(..through.next().start());
        effects.filter(|(position, _)| !self.backups.hosts.contains_key(position)).count()
    }

    pub(super) fn check_snapshot(
        &mut self,
        partition: PartitionId,
        epoch: Epoch,
        head: &SnapshotHead,
        found: &SlotPage,
    ) {
        assert_eq!(head.epoch, epoch.0);
        let placement = &self.log_history.config_at(epoch).placement;
        self.check_ids(|slot| placement.partition_of_slot(slot) == partition, head, found);
        let (catalog, end) = (head.catalog.as_ref().expect("a catalog"), epoch.next().start());
        let catalog: Catalog = codec::decode(&catalog.value).expect("a catalog");
        let serial = self.oracle.catalog().list(end);
        assert_eq!(catalog.list(Position::MAX), serial, "the catalog of the snapshot at {epoch}");
        for code in serial.iter().flat_map(|module| module.kept_code()) {
            assert!(head.builds.iter().any(|it| digest(it) == code.digest), "a build is missing");
        }
        if self.has_any_rot() {
            return;
        } else if self.has_rot(NodeId::Replica(partition, Zone(0))) {
            // A reader refuses a row that has rotted in the store, as long as the hashes are right.
            let stated =
                head.slot_hashes.iter().map(|it| hash_from(&it.hash).expect("a hash")).sum();
            return assert_eq!(Some(stated), self.oracle.rows_hash(epoch, partition), "at {epoch}");
        }

        let mut serial = Vec::from_iter(self.past().rows_at(epoch, self.oracle.rows().clone()));
        serial.retain(|(key, _)| placement.partition_of(key) == partition);
        serial.sort_by(|a, b| row_order(&a.0).cmp(&row_order(&b.0)));
        let rows = Vec::from_iter(found.rows.iter().map(row));
        assert_eq!(rows, serial, "the snapshot of partition {partition} is not epoch {epoch}");
        let mut sums = BTreeMap::<u32, StateHash>::new();
        for (key, value) in &rows {
            let hash = self.scenario.settings.hash_key.of_row(key, value);
            *sums.entry(Slot::of_key(key).0.into()).or_default() += hash;
        }
        let stated =
            head.slot_hashes.iter().map(|it| (it.slot, hash_from(&it.hash).expect("a hash")));
        assert!(stated.eq(sums), "the slots' hashes at epoch {epoch} are not those of their rows");
        self.tally.saw(Seen::SnapshotChecked);
    }

    /// It has the records that must still count, and none from after its epoch.
    pub(super) fn check_ids(
        &self,
        has_slot: impl Fn(Slot) -> bool,
        head: &SnapshotHead,
        found: &SlotPage,
    ) {
        let (effects, settings) = (&self.past().effects, &self.scenario.settings);
        let (end, mut positions) = (Epoch(head.epoch).next().start(), BTreeSet::new());
        for listed in found.receipts.iter().chain(&found.records) {
            let (record, _) = listed.to_model().expect("a record");
            if record.position.epoch > settings.genesis.epoch {
                assert_eq!(Some(&record), effects[&record.position].record.as_ref());
            }
            assert!(record.position < end && positions.insert(record.position));
        }
        for (position, Effect { txn, time, .. }) in effects.range(..end) {
            let Some(request) = txn.read_write_set.request else { continue };
            let counts = match request.kind {
                IdKind::Chosen { .. } => time.millis >= head.receipts_since_ms,
                IdKind::Dated(date) => {
                    date + settings.request_ttl >= LogTime { millis: head.log_time_ms }
                }
                IdKind::Anonymous => false,
            };
            let is_due = counts && has_slot(request.slot);
            assert!(!is_due || positions.contains(position), "the record of {position} is missing");
        }
    }
}

fn check_transaction(entry: &Transaction, position: Position, effect: &Effect) {
    let Effect { txn, record, .. } = effect;
    let (record, request) = record.clone().zip(txn.read_write_set.request).expect("it has an id");
    let outcome: Outcome = codec::decode(&record.outcome).expect("an outcome");
    // The rest of a chosen id's kind decides only how a copy runs, and no record keeps it.
    let kind = if request.kind.is_chosen() { IdKind::CHOSEN } else { request.kind };
    assert_eq!(entry.record(position), Ok((record, kind)));
    assert_eq!(entry.id.as_deref(), txn.id_text().as_deref());
    assert_eq!((entry.wall_ms, entry.log_time_ms), (effect.wall_ms, effect.time.millis));
    assert_eq!(entry.aborted, outcome.is_err());
    assert!(entry.op().as_ref() == Ok(&txn.op) || matches!(txn.op, Op::ReadModule { .. }));
    let accesses = entry.accesses.iter().map(|access| access.to_model().expect("an access"));
    assert_eq!(Vec::from_iter(accesses), txn.read_write_set.accesses);
    assert_eq!(entry.allowance, u32::from(txn.read_write_set.allowance.level()));
    assert_eq!(entry.seed.as_deref().map(digest), effect.seed);
    let deposits = entry.deposits.iter().map(|it| (blob(&it.key), it.amount().expect("a number")));
    assert_eq!(Vec::from_iter(deposits), effect.deposits);
}

fn check_rows(entry: &Transaction, effect: &Effect) {
    let changes = entry.writes.iter().map(|it| (blob(&it.key), it.after.as_deref().map(blob)));
    assert_eq!(Vec::from_iter(changes), effect.changes);
    let Some(given) = &effect.given else { return };
    let mut given = BTreeMap::from_iter(given.iter().cloned());
    for write in &entry.writes {
        assert_eq!(write.before.as_deref().map(blob), given.remove(&write.key[..]));
    }
    let (count, mut bytes) = (given.len(), 0);
    let reads = Vec::from_iter(given.into_iter().take_while(|(key, value)| {
        bytes += key.len() + value.len();
        bytes <= MAX_READ_BYTES
    }));
    assert_eq!(entry.omits_reads, reads.len() < count);
    assert_eq!(Vec::from_iter(entry.reads.iter().map(row)), reads);
}

pub fn check_build(listed: &[u8], data: &[u8]) {
    let code = portable::decompress(data).expect("code");
    assert_eq!(Digest::of(&[&code]), digest(listed), "a snapshot gives another build");
}

pub fn digest(bytes: &[u8]) -> Digest {
    Digest(bytes.try_into().expect("a digest"))
}

fn blob(bytes: &[u8]) -> Blob {
    bytes.into()
}

fn row(row: &portable::Row) -> Row {
    (blob(&row.key), blob(&row.value))
}
