//! Checkpoints: the state as it stands, together with the tasks that have not finished.
//!
//! A replica writes no log of its own, so after a restart it replays slices from its last
//! checkpoint. Taking checkpoints only between complete epochs would be simpler. But one
//! transaction that waits for a dead partition would then stop the checkpoints of a healthy
//! partition, whose memory and logs would grow without bound. So a checkpoint may be taken between
//! any two tasks, and its [`Summary`] lists the unfinished tasks, which a restart admits again.
//!
//! Taking a checkpoint costs the executor's thread a swap of the write buffer and a copy of the
//! queued tasks. A job then sorts the writes and stores them. A summary holds row sets, and so has
//! no limit on its size. It is stored as a [`Label`] and, if it is large, further fragments.
//!
//! The summary describes the catalog's modules, but does not hold their code. Each build is a row
//! under its digest, which is written once and deleted when no roll-back can restore it.
//!
//! Invariants: rows, records, builds, slots' sums, pending entries and summary are stored in one atomic commit, or the store
//! is marked as a mixture until all are. Checkpoints are stored one at a time, in the order in which they were taken, and each one's watermark includes
//! the watermark of the one before.

use std::sync::Arc;

use bytes::Bytes;
use lockstep_model::{
    Blob, Change, Config, Digest, Epoch, HashKey, LogTime, Settings, StateHash, Zone,
    catalog::{BuildChange, Catalog},
    codec, first_variant, limits,
    log::Stamp,
    message::{Watermark, fingerprint},
    slice::LoanId,
    store::{Clearing, Fault, StateStore, View, Write, writes_of},
};
use serde::{Deserialize, Serialize};

use crate::{
    changes::{PendingEntries, Recording},
    exchange::{Holding, SentLog},
    moves::Moving,
    repair::transfer::Mark,
    schedule::{ArgumentChanges, Scheduler, Sums, Task},
    settled::{NO_EARLIER_FORMAT, ReadEarlier},
    state::{
        CheckpointNumber, RecordShares, RecordTotals, Records, SlotSums, WriteBuffer, checksum,
        layout,
        receipts::{ReceiptChanges, ReceiptTotals},
    },
};

/// All of a checkpoint but its rows, records and builds. The default is the empty database.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub admitted: Stamp,
    pub time: LogTime,
    /// `None` stands for the one with which the history began.
    pub config: Option<Arc<Config>>,
    pub sums: Sums,
    /// The [horizon](lockstep_model::log::EpochRecord::receipts_since) of the last slice.
    pub receipts_since: LogTime,
    pub records: RecordTotals,
    pub catalog: Catalog,
    /// Unfinished, in the order of admission.
    pub tasks: Vec<Task>,
    pub holdings: Vec<(LoanId, Holding)>,
    pub sent_log: SentLog,
    pub record_shares: RecordShares,
    pub recording: Recording,
    pub moving: Moving,
}

/// What is stored in the summary's place.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Label {
    pub watermark: Watermark,
    /// What the stored rows, idempotency records and builds must add up to.
    pub stored_hash: StateHash,
    /// Unused. The stores of format 18 have it.
    pub record_quartiles: [LogTime; 3],
    /// Of the whole encoded summary.
    fingerprint: u64,
    first_fragment: Bytes,
}
first_variant!(Label);

/// What a replica holds in memory of the checkpoint from which it starts.
pub struct Restored {
    pub summary: Summary,
    pub records: Records,
    pub slot_sums: SlotSums,
    /// The zone of the donor, if the store is still [unproven](Mark::Unproven).
    pub fetched_from: Option<Zone>,
}

/// What changed since the last checkpoint.
pub struct Checkpoint {
    pub checkpoint_number: CheckpointNumber,
    summary: Summary,
    arguments: ArgumentChanges,
    write_buffer: WriteBuffer,
    receipts: ReceiptChanges,
    records: Vec<Change>,
    builds: Vec<BuildChange>,
    slot_sums: Vec<Change>,
    entries: PendingEntries,
    /// What all the slots' sums add up to.
    rows_hash: StateHash,
}

/// The store treats a fragment of a summary as a row, so a fragment is as large as a row may be.
const FRAGMENT_BYTES: usize = limits::VALUE_BYTES;

const BYTES_BETWEEN_RESTS: usize = 128 << 10;

/// Stands in the summary's place while the store is a mixture of two states.
pub const TRANSFER_IN_PROGRESS: &[u8] = b"";

impl Label {
    pub fn decode(bytes: &[u8]) -> Result<Label, Fault> {
        codec::decode(bytes).map_err(corrupt)
    }

    fn read_summary(self, store: &dyn View) -> Result<Vec<u8>, Fault> {
        let mut encoded = Vec::from(self.first_fragment);
        store.scan(layout::FRAGMENTS, layout::ARGUMENTS, &mut |_, fragment| {
            encoded.extend_from_slice(fragment);
            true
        })?;
        if fingerprint(&encoded) != self.fingerprint {
            return Err(corrupt("its fragments do not match its label"));
        }
        Ok(encoded)
    }

    /// Makes it the label of this encoded summary, and gives the writes of the fragments after the first.
    fn attach(
        &mut self,
        mut summary: Bytes,
        store: &dyn View,
    ) -> Result<Vec<(Blob, Option<Bytes>)>, Fault> {
        self.fingerprint = fingerprint(&summary);
        self.first_fragment = summary.split_to(FRAGMENT_BYTES.min(summary.len()));
        let rest = summary.chunks(FRAGMENT_BYTES).map(|it| Some(summary.slice_ref(it)));
        let mut fragments = Vec::from_iter((0..).map(layout::fragment_key).zip(rest));
        // The last summary may have had more.
        store.scan(&layout::fragment_key(fragments.len()), layout::ARGUMENTS, &mut |key, _| {
            fragments.push((Blob::from(key), None));
            true
        })?;
        Ok(fragments)
    }
}

/// Gives the stored checkpoint another summary of the same state.
pub fn replace_summary(store: &dyn StateStore, summary: Bytes) -> Result<(), Fault> {
    let mut label = Label::decode(&store.get(layout::SUMMARY)?.unwrap_or_default())?;
    let fragments = label.attach(summary, store)?;
    let (fragments, label) = (fragments.iter(), codec::encode(&label));
    let fragments = fragments.map(|(key, fragment)| (&key[..], fragment.as_deref()));
    store.commit(&mut fragments.chain([(layout::SUMMARY, Some(&label[..]))]))
}

fn corrupt(error: impl std::fmt::Display) -> Fault {
    Fault::Corrupt(format!("checkpoint summary: {error}"))
}

impl Summary {
    /// The format comes first. Before format 19, a 0 did.
    pub(crate) fn encode(&self) -> Bytes {
        // To learn the exact length, the sent log would have to be compressed twice.
        let bytes = codec::encoded_len(&(&self.tasks, &self.holdings)) + self.sent_log.bytes();
        let mut encoded = Vec::with_capacity(bytes + bytes.min(2 * codec::LARGE_BYTES));
        codec::append(&mut encoded, &(codec::FORMAT_VERSION, self));
        encoded.into()
    }

    fn decode(encoded: &[u8], read_earlier: ReadEarlier) -> Result<Option<Summary>, Fault> {
        let mut fields = encoded;
        match codec::take(&mut fields).map_err(corrupt)? {
            codec::FORMAT_VERSION => codec::decode(fields).map(Some).map_err(corrupt),
            ..codec::FORMAT_VERSION => read_earlier(encoded).map_err(corrupt),
            later => Err(corrupt(format_args!("it has format {later}, of a later release"))),
        }
    }

    pub fn watermark(&self) -> Watermark {
        Watermark {
            through: self.admitted.epoch,
            open: self.sums.open().map(|(epoch, _)| epoch).collect(),
        }
    }

    pub fn check_slot_sums(&self, total: StateHash) -> Result<(), Fault> {
        let adds_up = total == self.sums.total().rows + self.moving.foreign;
        adds_up.then_some(()).ok_or_else(|| corrupt("the slots' hashes do not add up to it"))
    }

    pub fn stored_hash(&self) -> StateHash {
        let mut hash = self.sums.total().state + self.moving.foreign;
        hash -= self.records.unstored_hash() + self.catalog.hash();
        let builds = self.catalog.stored_builds();
        builds.fold(hash, |sum, digest| sum + weight_of_build(&layout::build_key(digest), digest))
    }
}

/// What a stored build adds to the stored hash, given the digest of its code. It is no part of the
/// state hash, because replicas store and delete a build at different times.
pub fn weight_of_build(key: &[u8], digest: Digest) -> StateHash {
    Digest::of(&[key, &digest.0]).into()
}

/// Reads the code of a build that the stored checkpoint holds.
pub fn read_build(store: &dyn View, digest: Digest) -> Result<Bytes, Fault> {
    let code = store.get(&layout::build_key(digest))?.filter(|code| Digest::of(&[code]) == digest);
    let damaged = || Fault::Corrupt(format!("the code of build {digest} is missing or damaged"));
    Ok(Bytes::copy_from_slice(&code.ok_or_else(damaged)?))
}

impl Checkpoint {
    pub fn take(scheduler: &mut Scheduler, record_shares: RecordShares) -> Checkpoint {
        let arguments = scheduler.take_argument_changes();
        let builds = scheduler.state_mut().catalog.take_build_changes();
        let entries = scheduler.recorder_mut().take_pending();
        let summary = scheduler.summary(record_shares);
        (scheduler.exchange_mut().inbox.used_bytes, scheduler.slice_bytes) = (0, 0);
        scheduler.renew_ration();
        scheduler.move_tasks.taken = summary.sums.complete();
        let state = scheduler.state_mut();
        let (write_buffer, checkpoint_number) = state.cache.take_write_buffer();
        let oldest = summary.tasks.iter().find(|task| !task.is_sum());
        let purge_before = oldest.map_or(summary.receipts_since, |it| it.receipts_since);
        let receipts = state.records.receipts.take_changes(checkpoint_number, purge_before);
        let rest = Checkpoint::first(summary, &mut state.records, state.cache.hashes.slot_sums());
        Checkpoint { checkpoint_number, arguments, write_buffer, receipts, builds, entries, ..rest }
    }

    /// One without rows, receipts or builds, which a new store has been given already.
    pub fn first(summary: Summary, records: &mut Records, slot_sums: &mut SlotSums) -> Checkpoint {
        Checkpoint {
            checkpoint_number: CheckpointNumber::default(),
            summary,
            arguments: ArgumentChanges::default(),
            write_buffer: WriteBuffer::new(),
            receipts: ReceiptChanges::default(),
            records: records.take_changes(),
            builds: Vec::new(),
            slot_sums: slot_sums.take_changes(),
            entries: PendingEntries::default(),
            rows_hash: slot_sums.total(),
        }
    }

    /// How many tasks have given it their arguments.
    pub fn stored_arguments(&self) -> usize {
        self.arguments.added()
    }

    /// Makes it durable, and gives its watermark and the stored receipts' totals.
    pub fn store(
        self,
        store: &dyn StateStore,
        hash_key: &HashKey,
    ) -> Result<(Watermark, ReceiptTotals), Fault> {
        let Checkpoint {
            mut summary,
            receipts,
            arguments,
            write_buffer,
            mut records,
            builds,
            slot_sums,
            entries,
            rows_hash,
            ..
        } = self;
        summary.check_slot_sums(rows_hash)?;
        let ranked = write_buffer.check(|| store.rest())?;
        let entries = entries.writes(store)?;
        let receipts = receipts.writes(store, &mut summary.records.receipts, hash_key)?;
        for (key, chunk) in &mut records {
            *chunk = chunk.take().map(|chunk| checksum::add(key, &chunk));
        }
        let builds: Vec<_> =
            builds.into_iter().map(|(it, code)| (layout::build_key(it), code)).collect();
        let encoded = summary.encode();
        let mut label = Label {
            watermark: summary.watermark(),
            stored_hash: summary.stored_hash(),
            record_quartiles: Default::default(),
            fingerprint: 0,
            first_fragment: Bytes::new(),
        };
        let fragments = label.attach(encoded.clone(), store)?;
        let (rest, label) = (&encoded[label.first_fragment.len()..], codec::encode(&label));

        let mut fragments =
            Vec::from_iter(fragments.iter().map(|(key, it)| (key.clone(), it.as_deref())));
        fragments.extend(arguments.writes());
        let fragments = fragments.iter().map(|(key, fragment)| (&key[..], *fragment));
        let summary_rows = fragments.chain([(layout::SUMMARY, Some(&label[..]))]);
        let builds = builds.iter().map(|(key, code)| (&key[..], code.as_deref()));
        let rows =
            write_buffer.sorted(ranked).chain(writes_of(&receipts)).chain(writes_of(&records));
        let entries = entries.iter().map(|(key, part)| (&key[..], *part));
        let writes =
            rows.chain(builds).chain(writes_of(&slot_sums)).chain(entries).chain(summary_rows);
        // No replay will make the logged entries again. If they are lost all the same, they leave a gap.
        if let Err(fault) = store.change_log().sync() {
            tracing::error!("the change log cannot be synced: {fault}");
        }
        let mut unrested_bytes = 0;
        let mut writes = writes.inspect(|(key, value)| {
            unrested_bytes += key.len() + value.map_or(0, <[u8]>::len);
            if unrested_bytes >= BYTES_BETWEEN_RESTS {
                unrested_bytes = 0;
                store.rest();
            }
        });
        let plan = || {
            let others = writes_of(&receipts).chain(writes_of(&records));
            let rows = Vec::from_iter(write_buffer.sorted(write_buffer.check(|| {})?));
            Ok(plan_clearing(&rows, others.chain([(layout::FRAGMENTS, Some(rest))])))
        };
        store.commit_or_clear(&mut writes, &plan)?;
        Ok((summary.watermark(), summary.records.receipts))
    }
}

/// The deletions among `rows` that may be stored ahead of all else. Loads go on meanwhile, and must miss only rows that
/// the cache knows to be deleted. So a tag is left out if its rows move into or out of its pack.
fn plan_clearing<'a>(rows: &[Write<'a>], others: impl Iterator<Item = Write<'a>>) -> Clearing<'a> {
    let changes_form = |tag: &[Write]| {
        layout::pack_key(tag[0].0) == Some(tag[0].0) && tag.iter().any(|it| it.1.is_some())
    };
    let tags = rows.chunk_by(|a, b| layout::pack_key(a.0) == layout::pack_key(b.0));
    let deletions = tags.filter(|tag| !changes_form(tag)).flatten().filter(|it| it.1.is_none());
    let bytes = |(key, value): Write| (8 + key.len() + value.map_or(0, <[u8]>::len)) as u64;
    Clearing {
        deleted: deletions.map(|it| it.0).collect(),
        mark: (layout::SUMMARY, Some(TRANSFER_IN_PROGRESS)),
        commit_bytes: rows.iter().copied().chain(others).map(bytes).sum(),
    }
}

/// The watermark of the stored checkpoint. `None` if the store is a mixture.
pub fn stored_watermark(store: &dyn View) -> Result<Option<Watermark>, Fault> {
    match store.get(layout::SUMMARY)? {
        Some(bytes) if *bytes == *TRANSFER_IN_PROGRESS => Ok(None),
        Some(bytes) => Ok(Some(Label::decode(&bytes)?.watermark)),
        None => Ok(Some(Watermark::default())),
    }
}

/// Whether the program of an earlier format has stored the checkpoint.
pub fn has_earlier_format(store: &dyn View) -> Result<bool, Fault> {
    let label = store.get(layout::SUMMARY)?.filter(|it| **it != *TRANSFER_IN_PROGRESS);
    let Some(label) = label.map(|it| Label::decode(&it)).transpose()? else { return Ok(false) };
    Ok(codec::decode::<u32>(&label.first_fragment).map_err(corrupt)? < codec::FORMAT_VERSION)
}

/// The stored checkpoint's summary. `None` if the store is a mixture, a copy that does not add up, or of an earlier format.
pub fn stored_summary(store: &dyn View) -> Result<Option<Summary>, Fault> {
    summary_of_any_format(store, NO_EARLIER_FORMAT)
}

pub fn summary_of_any_format(
    store: &dyn View,
    read_earlier: ReadEarlier,
) -> Result<Option<Summary>, Fault> {
    match store.get(layout::SUMMARY)? {
        _ if Mark::read(store) == Ok(Some(Mark::Refuted)) => Ok(None),
        Some(bytes) if *bytes == *TRANSFER_IN_PROGRESS => Ok(None),
        Some(bytes) => Summary::decode(&Label::decode(&bytes)?.read_summary(store)?, read_earlier),
        None => {
            // Rows are only ever stored with a summary, so a store without one must be new.
            let mut empty = true;
            store.scan(&[], layout::SUMMARY, &mut |_, _| std::mem::take(&mut empty))?;
            if !empty {
                return Err(Fault::Corrupt("there are rows but no checkpoint summary".into()));
            }
            Ok(Some(Summary::default()))
        }
    }
}

/// The same, with all else that a replica holds in memory.
pub fn restore(store: &dyn View, settings: &Settings) -> Result<Option<Restored>, Fault> {
    let Some(mut summary) = stored_summary(store)? else { return Ok(None) };
    if summary.admitted.epoch == Epoch(0) {
        // Another cluster may have run an id with an earlier date.
        summary.records.forgotten_before = settings.genesis.time;
    }
    summary.catalog.restore_code(|digest| read_build(store, digest))?;
    let records = Records::restore(store, settings, summary.records.clone(), summary.time)?;
    let slot_sums = SlotSums::read(store)?;
    summary.check_slot_sums(slot_sums.total())?;
    let fetched_from =
        if let Some(Mark::Unproven(it)) = Mark::read(store)? { Some(it) } else { None };
    Ok(Some(Restored { summary, records, slot_sums, fetched_from }))
}

#[cfg(test)]
pub mod tests {
    use std::{
        collections::BTreeMap,
        sync::{Arc, RwLock},
    };

    use lockstep_model::{
        Epoch, Position,
        change_log::{ChangeLog, MemoryChangeLog},
        store::{Direction, Visit},
        txn::Op,
    };

    use super::*;
    use crate::repair::scrub_stored;

    #[derive(Default)]
    pub struct Disk(RwLock<BTreeMap<Blob, Blob>>, MemoryChangeLog);

    impl View for Disk {
        fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
            Ok(self.0.read().unwrap().get(key).cloned())
        }

        fn scan_in(
            &self,
            direction: Direction,
            from: &[u8],
            to: &[u8],
            visit: &mut Visit,
        ) -> Result<(), Fault> {
            self.0.read().unwrap().scan_in(direction, from, to, visit)
        }
    }

    impl StateStore for Disk {
        fn get_at_once(&self, key: &[u8]) -> Option<Option<Blob>> {
            self.get(key).ok()
        }

        fn commit(&self, writes: &mut dyn Iterator<Item = Write>) -> Result<(), Fault> {
            let mut rows = self.0.write().unwrap();
            for (key, value) in writes {
                match value {
                    Some(value) => rows.insert(key.into(), value.into()),
                    None => rows.remove(key),
                };
            }
            Ok(())
        }

        fn room(&self) -> Result<u64, Fault> {
            Ok(u64::MAX)
        }

        fn change_log(&self) -> &dyn ChangeLog {
            &self.1
        }

        fn snapshot(self: Arc<Self>) -> Arc<dyn View> {
            self
        }
    }

    #[test]
    fn no_row_is_cleared_that_only_moves_into_or_out_of_its_pack() {
        let mut buffer = WriteBuffer::new();
        let slot = lockstep_model::Slot(0);
        buffer.push_pack(slot, b"packing", b"pack");
        buffer.push(slot, b"packing", b"moved", None, false);
        buffer.push_pack(slot, b"loosing", b"");
        buffer.push(slot, b"loosing", b"moved", Some(b"value"), false);
        buffer.push(slot, b"staying", b"new", Some(b"value"), false);
        buffer.push(slot, b"staying", b"old", None, true);
        let rows = Vec::from_iter(buffer.sorted(buffer.check(|| {}).unwrap()));
        let deleted = plan_clearing(&rows, [].into_iter()).deleted;
        assert_eq!(Vec::from_iter(deleted.into_iter().flat_map(layout::user_key)), [b"old"; 2]);
    }

    #[test]
    fn the_store_holds_just_the_builds_that_can_be_restored_and_damage_to_one_is_noticed() {
        let (disk, mut catalog) = (Disk::default(), Catalog::default());
        let digest = |version: u32| Digest::of(&[version.to_string().as_bytes()]);
        for version in 1..=6 {
            let op = Op::Deploy { name: "m".into(), version, code: version.to_string().into() };
            let epoch = Epoch(version.into());
            catalog.change(&op, Position { epoch, index: 0 }, &mut StateHash::default());
            catalog.prune(epoch);
            let builds = catalog.take_build_changes();
            let mut summary = Summary { catalog: catalog.without_code(), ..Summary::default() };
            // This balances the catalog's part of the state hash, which the default sums lack.
            summary.records.retired -= catalog.hash();
            let records = &mut Records::new(&Settings::default(), Default::default());
            let rest = Checkpoint::first(summary, records, &mut SlotSums::default());
            let checkpoint = Checkpoint { builds, ..rest };
            checkpoint.store(&disk, &Default::default()).unwrap();
            catalog.checkpointed();
        }
        let stored = (1..=6).filter(|&version| read_build(&disk, digest(version)).is_ok());
        assert_eq!(stored.collect::<Vec<_>>(), [3, 4, 5, 6]);
        assert_eq!(scrub_stored(&disk, &Default::default()), Ok(()));

        for damage in [Some(&b"rot"[..]), None] {
            disk.commit(&mut [(&layout::build_key(digest(3))[..], damage)].into_iter()).unwrap();
            assert!(matches!(read_build(&disk, digest(3)), Err(Fault::Corrupt(_))));
            assert!(matches!(scrub_stored(&disk, &Default::default()), Err(Fault::Corrupt(_))));
        }
    }
}
