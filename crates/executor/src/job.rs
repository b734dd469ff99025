//! Work that needs the disk.
//!
//! One thread executes all of a partition's transactions, so that thread must never wait for a
//! disk. The replica describes the work as a [`Job`], the driver runs the job on another thread,
//! and the result comes back as a [`Done`]. A job owns all its inputs and shares nothing with the
//! replica but the store, so jobs may finish in any order.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use lockstep_model::{
    Blob, Digest, HashKey, NodeId, Position, Settings, catalog,
    change_log::{Block, Holdings},
    message::{Message, Rows, SeedPart, Watermark},
    store::{Fault, Margin, StateStore, View},
    txn::Op,
};

use crate::{
    bulk,
    changes::{Reading, Writing, Written},
    checkpoint::{self, Checkpoint, Restored},
    exchange::Route,
    moves,
    query::{QueryId, SnapshotPage, SnapshotPart},
    repair::{
        self, Attempt, Lending, Place, Progress, Retrieval, Shelving, Survey,
        transfer::{self, Closing, PiecesRead, PiecesStored, Proving, Storing, Verdict},
    },
    running,
    schedule::{LoadTicket, StoredArguments, TaskId},
    settled,
    state::{
        CheckpointNumber, LoadGroup, Loaded, layout,
        receipts::{self, ReceiptScan, ReceiptTotals},
    },
};

/// Jobs may run in any order and side by side. Each result goes to [`Replica::finished`].
///
/// [`Replica::finished`]: crate::Replica::finished
pub struct Job(pub(crate) Work, pub(crate) HashKey);

pub struct Done(pub(crate) Product);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Short, and a transaction is waiting for it.
    Load,
    /// The same, but its payer has a great many. Rows that the kernel has cached take only processor
    /// time, so it should yield the processor to execution and to the loads of others.
    Bulk,
    /// A transaction is waiting for it, but it may step over any number of deleted rows. It must
    /// not hold up the loads.
    Scan,
    /// Long: a checkpoint, or part of a state transfer. It should yield the processor to execution.
    Background,
    /// On the change log, on a snapshot, or for a move. A reader may be waiting, so it must not queue behind a checkpoint.
    Changes,
}

impl Urgency {
    /// How many such jobs the driver must be able to run at once. The replica shares those for
    /// loads and scans between its tenants, so one that had to wait for a thread would be unfair.
    pub const fn max_jobs(self) -> usize {
        match self {
            // A cloud disk takes up to half a millisecond a read, and a tenant gets half of these.
            Urgency::Load | Urgency::Bulk => 32,
            Urgency::Scan => 8,
            Urgency::Background => 4,
            // One writes, and each sibling may have one.
            Urgency::Changes => {
                3 + running::MAX_RUNNING_READS
                    + running::MAX_RUNNING_PAGES
                    + lockstep_model::moves::MAX_MOVES_PER_PARTITION
            }
        }
    }
}

pub(crate) enum Work {
    Restore(Box<Settings>),
    Load(Vec<LoadGroup>, LoadTicket),
    LoadArguments(TaskId, StoredArguments),
    LoadBuild(Digest),
    ReadSlots(TaskId, moves::Reading),
    /// For a joining replica, which has asked over this route.
    ReadSeed(Route, SeedPart),
    StoreSeed(Box<(moves::Seed, Settings)>),
    /// Lists the ids of some receipts, from this stored key on.
    ScanReceipts(Blob),
    Checkpoint {
        checkpoint: Box<Checkpoint>,
        /// Whether a snapshot of the store is wanted, once that holds the checkpoint.
        is_viewed: bool,
        is_overdue: bool,
    },
    /// The store's room, between two checkpoints or during a slow one.
    Measure {
        may_clear: bool,
    },
    /// Before an offer to a sibling that must delete its own store.
    CheckStore,
    ReadPieces(transfer::Reading),
    StorePieces(Storing),
    CloseCopy(Closing),
    Prove(Proving),
    /// Reads what is left of a damaged store.
    Survey,
    Mend(Box<Attempt>),
    Lend(Lending),
    Shelve(Shelving),
    Retrieve(Box<Retrieval>),
    /// Checks the store's files, and the rows of this snapshot.
    Scrub(Arc<dyn View>),
    /// The same, for an operator.
    Inspect(Arc<dyn View>),
    /// A scrub of the store itself, while no other job runs.
    Recheck,
    WriteChanges(Box<Writing>),
    ReadChanges(Reader, Reading),
    /// Unlike a load, it need not find the build.
    ReadCode(QueryId, Digest),
    ReadSnapshot {
        id: QueryId,
        snapshot: bulk::Snapshot,
        part: SnapshotPart,
        max_bytes: usize,
    },
}

/// For whom the change log is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reader {
    Caller(QueryId),
    Sibling(NodeId),
}

pub(crate) enum Product {
    /// With what the change log holds, and the store for reads that do not wait.
    Restored(Option<Box<Restored>>, Measurement, Holdings, Arc<dyn StateStore>),
    Loaded(Vec<Loaded>, LoadTicket),
    ArgumentsLoaded(TaskId, Op),
    BuildLoaded(Digest, Bytes),
    SlotsRead(TaskId, moves::Found),
    SeedRead(Route, SeedPart, Option<Bytes>),
    SeedStored,
    ReceiptsScanned(ReceiptScan),
    Checkpointed {
        checkpoint_number: CheckpointNumber,
        watermark: Watermark,
        receipts: ReceiptTotals,
        view: Option<Arc<dyn View>>,
        measurement: Measurement,
    },
    Measured(Measurement),
    StoreChecked,
    PiecesRead(PiecesRead),
    PiecesStored(PiecesStored),
    CopyClosed(Option<Verdict>),
    Proved(Verdict),
    Surveyed(Result<Arc<Survey>, Fault>),
    Attempted(Progress),
    Lent(NodeId, Rows),
    Shelved(Option<Vec<Place>>),
    Retrieved(Vec<(NodeId, Message)>),
    Scrubbed,
    Inspected,
    Rechecked,
    ChangesWritten(Written),
    ChangesRead(Reader, Range<Position>, Result<Vec<Block>, Fault>),
    SnapshotRead(QueryId, Option<SnapshotPage>),
    CodeRead(QueryId, Bytes),
}

pub(crate) struct Measurement {
    pub room: u64,
    pub lasting_room: u64,
    pub stored_bytes: u64,
    pub margin: Margin,
    pub overdraft: u64,
    /// Whether snapshots have taken most of the room.
    pub is_pinned: bool,
    pub is_compacting: bool,
    pub wants_clearing: bool,
}

impl Measurement {
    fn of(store: &dyn StateStore) -> Result<Measurement, Fault> {
        // In the other order, a compaction that ended in between would seem to have freed nothing.
        let is_compacting = store.tend_compaction()?;
        let (room, margin, overdraft) = (store.room()?, store.margin()?, store.overdraft()?);
        let lasting_room = store.lasting_room()?;
        let is_pinned = room < lasting_room / 4 && store.is_pinned();
        Ok(Measurement {
            room,
            lasting_room,
            stored_bytes: store.stored_bytes()?,
            margin,
            overdraft,
            is_pinned,
            is_compacting: is_compacting || is_pinned,
            wants_clearing: false,
        })
    }
}

impl Job {
    pub fn urgency(&self) -> Urgency {
        match &self.0 {
            Work::Load(_, ticket) => ticket.urgency,
            Work::LoadArguments(..) | Work::LoadBuild(_) | Work::Restore(_) => Urgency::Load,
            Work::WriteChanges(_)
            | Work::ReadSlots(..)
            | Work::ReadChanges(..)
            | Work::ReadCode(..)
            | Work::ReadSnapshot { .. } => Urgency::Changes,
            _ => Urgency::Background,
        }
    }

    /// Whether it must not yield the processor after all, since the replica has had none to spare.
    pub fn is_overdue(&self) -> bool {
        matches!(self.0, Work::Checkpoint { is_overdue: true, .. })
    }

    /// For a store that no earlier program can have written.
    pub fn run(self, store: &Arc<dyn StateStore>) -> Result<Done, Fault> {
        self.run_converting(store, settled::NO_EARLIER_FORMAT)
    }

    pub fn run_converting(
        self,
        store: &Arc<dyn StateStore>,
        read_earlier: settled::ReadEarlier,
    ) -> Result<Done, Fault> {
        let hash_key = &self.1;
        let scrub =
            |view: &dyn View| store.check().and_then(|()| repair::scrub_stored(view, hash_key));
        Ok(Done(match self.0 {
            Work::Restore(settings) => {
                settled::convert(&**store, &settings.genesis, read_earlier)?;
                let (mut restored, log) =
                    (checkpoint::restore(&**store, &settings)?, store.change_log());
                if let Some(restored) = &restored {
                    log.truncate(restored.summary.recording.logged)?;
                }
                let room = Measurement::of(&**store)?;
                if let Some(Restored { records, summary, .. }) = &mut restored {
                    let tokens = summary
                        .catalog
                        .find(catalog::TOKENS.as_bytes(), summary.admitted.epoch.next().start());
                    records.receipts.count_if_near_quota(
                        &**store,
                        room.lasting_room,
                        tokens.is_some(),
                    )?;
                }
                Product::Restored(restored.map(Box::new), room, log.holdings(), store.clone())
            }
            Work::Load(groups, ticket) => {
                Product::Loaded(LoadGroup::run_all(groups, &**store)?, ticket)
            }
            Work::LoadArguments(task, stored) => {
                Product::ArgumentsLoaded(task, stored.load(&**store)?)
            }
            Work::ReadSlots(task, reading) => {
                Product::SlotsRead(task, reading.run(&*store.clone().snapshot())?)
            }
            Work::ReadSeed(route, part) => {
                let NodeId::Replica(partition, _) = route.0 else {
                    unreachable!("only replicas join")
                };
                Product::SeedRead(
                    route,
                    part,
                    moves::Seed::read(&*store.clone().snapshot(), partition, part)?,
                )
            }
            Work::StoreSeed(work) => {
                work.0.store(&**store, &work.1, hash_key).map(|()| Product::SeedStored)?
            }
            Work::LoadBuild(digest) => {
                Product::BuildLoaded(digest, checkpoint::read_build(&**store, digest)?)
            }
            Work::ScanReceipts(from) => {
                Product::ReceiptsScanned(receipts::scan_ids(&*store.clone().snapshot(), &from)?)
            }
            Work::Checkpoint { checkpoint, is_viewed, .. } => {
                let checkpoint_number = checkpoint.checkpoint_number;
                let (watermark, receipts) = checkpoint.store(&**store, hash_key)?;
                Product::Checkpointed {
                    checkpoint_number,
                    watermark,
                    receipts,
                    view: is_viewed.then(|| store.clone().snapshot()),
                    measurement: Measurement::of(&**store)?,
                }
            }
            Work::Measure { may_clear } => {
                let wants_clearing = store.tend_clearing(may_clear);
                Product::Measured(Measurement { wants_clearing, ..Measurement::of(&**store)? })
            }
            Work::CheckStore => store.check().map(|()| Product::StoreChecked)?,
            Work::ReadPieces(reading) => Product::PiecesRead(reading.run(store)?),
            Work::StorePieces(storing) => Product::PiecesStored(storing.run(store)?),
            Work::CloseCopy(closing) => Product::CopyClosed(closing.run(store, hash_key)?),
            Work::Prove(proving) => Product::Proved(proving.run(store, hash_key)?),
            Work::Survey => {
                Product::Surveyed(Survey::of(&**store, hash_key, read_earlier).map(Arc::new))
            }
            Work::Mend(attempt) => Product::Attempted(attempt.run(&**store, hash_key)?),
            Work::Lend(lending) => Product::Lent(lending.to, lending.run(store)?),
            Work::Shelve(shelving) => Product::Shelved(shelving.run(&**store)),
            Work::Retrieve(retrieval) => Product::Retrieved(retrieval.run()),
            Work::Scrub(view) => scrub(&*view).map(|()| Product::Scrubbed)?,
            Work::Inspect(view) => scrub(&*view).map(|()| Product::Inspected)?,
            Work::Recheck => {
                repair::scrub_stored(&**store, hash_key).map(|()| Product::Rechecked)?
            }
            Work::WriteChanges(writing) => Product::ChangesWritten(writing.run(store)?),
            Work::ReadChanges(reader, reading) => {
                let found = reading.run(store.change_log());
                Product::ChangesRead(reader, reading.range, found)
            }
            Work::ReadCode(id, digest) => {
                let code = store.get(&layout::build_key(digest))?;
                let code = code.filter(|code| Digest::of(&[code]) == digest);
                Product::CodeRead(
                    id,
                    code.map(|it| Bytes::copy_from_slice(&it)).unwrap_or_default(),
                )
            }
            Work::ReadSnapshot { id, snapshot, part, max_bytes } => {
                Product::SnapshotRead(id, bulk::read_page(&snapshot, part, hash_key, max_bytes)?)
            }
        }))
    }
}
