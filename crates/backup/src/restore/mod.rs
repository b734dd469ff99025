//! Turns a [`Plan`] into the database at its epoch: rows, the records of ids, and the catalog.
//!
//! 1. `logs` reads the segments, and sorts what they did by slot.
//! 2. `slots` joins that with the bases. It can be asked for some slots at a time, so the caller decides how many
//!    stores it builds at once. It knows nothing of the new cluster's partitions.
//! 3. [`Replay::prove`] adds up the slots of each partition that the cluster had, and compares the sum with the rows
//!    hash which that partition recorded. So a host reads only the old partitions that its slots come from.
//!
//! `check` does all that for nobody, and reads the older objects too. Everything here blocks its thread.

mod check;
mod logs;
mod slots;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
};

use anyhow::{Result, ensure};
use bytes::Bytes;
pub use check::{Checked, check};
use futures::executor::block_on;
use lockstep_model::{
    Digest, Epoch, ExecResult, LogTime, PartitionId, Settings, Slot, StateHash, catalog::Catalog,
    txn::IdempotencyRecord,
};
use lockstep_portable::ModuleChange;
use logs::Logs;
use prost::Message;

use crate::{inventory::Plan, merge::Merged};

/// What a replay may use.
pub struct Means {
    pub threads: usize,
    /// For sorting, by all threads together.
    pub memory_bytes: usize,
    /// Takes what does not fit in that.
    pub folder: PathBuf,
    /// Of the backup's objects, so far.
    pub read_bytes: Arc<AtomicU64>,
}

/// Takes all rows, in the order of a snapshot, then all receipts, by slot and id, and then the other records.
pub trait Sink {
    fn row(&mut self, slot: Slot, key: &[u8], value: &[u8]) -> Result<()>;
    fn receipt(&mut self, record: IdempotencyRecord, made_at: LogTime) -> Result<()>;
    /// A record [without a slot](IdempotencyRecord::NO_SLOT) comes once for each partition that inherits slots
    /// from its base, with one of those.
    fn record(&mut self, slot: Slot, record: IdempotencyRecord, until: LogTime) -> Result<()>;
    /// For a sink that fills several partitions.
    fn partition_of(&self, _: Slot) -> PartitionId {
        PartitionId(0)
    }
}

pub struct Replay<'a> {
    plan: &'a Plan,
    means: &'a Means,
    /// With which the restored cluster begins.
    time: LogTime,
    logs: Logs,
    /// By old partition, if it is read: the last epoch of which it recorded a hash, and that hash.
    recorded: BTreeMap<PartitionId, Option<(Epoch, StateHash)>>,
    /// The slots that are read only for the proof.
    unwanted: BTreeSet<Slot>,
    merged: BTreeMap<Slot, Merged>,
}

/// What the rows have been found to match.
pub struct Proof {
    /// Of all rows at the plan's epoch, with the old cluster's key. Unset unless all were read.
    pub rows_hash: Option<StateHash>,
    /// The partitions that recorded no hash at that epoch, because deposits were on their way. Each has the
    /// earlier epoch at which its hash was compared, if there is one.
    pub unrecorded: Vec<(PartitionId, Option<Epoch>)>,
}

fn all_slots() -> impl Iterator<Item = Slot> {
    (0..Slot::COUNT).map(Slot)
}

impl<'a> Replay<'a> {
    /// Reads the change logs, for the `wanted` slots. `time` is [the plan's](Plan::time), and must be the same on all hosts.
    pub fn begin(
        plan: &'a Plan,
        time: LogTime,
        wanted: impl Fn(Slot) -> bool,
        settings: &Settings,
        means: &'a Means,
    ) -> Result<Replay<'a>> {
        let owner = |slot| plan.shape().owner(slot).unwrap_or_default();
        let partitions = BTreeSet::from_iter(all_slots().filter(|&it| wanted(it)).map(owner));
        let is_read = Vec::from_iter(all_slots().map(|slot| partitions.contains(&owner(slot))));
        let logs = Logs::read(plan, &is_read, time, settings, means)?;
        let recorded = partitions.iter().map(|&it| (it, logs.last_hash(plan, it))).collect();
        let unwanted =
            all_slots().filter(|&it| is_read[usize::from(it.0)] && !wanted(it)).collect();
        Ok(Replay { plan, means, time, logs, recorded, unwanted, merged: BTreeMap::new() })
    }

    /// The latest time that any transaction up to the epoch has seen.
    pub fn wall_ms(&self) -> u64 {
        self.plan.bases.iter().map(|base| base.name.wall_ms).fold(self.logs.wall_ms, u64::max)
    }

    /// Whether the last transaction ran while the clocks disagreed, and so perhaps long after the time that it bears.
    pub fn ends_at_unagreed_time(&self) -> bool {
        self.logs.last_change.1
    }

    /// Receipts that were made before this had expired by the epoch.
    pub fn receipts_since(&self) -> LogTime {
        let of_bases = self.plan.bases.iter().map(|base| base.head.receipts_since_ms);
        LogTime { millis: of_bases.fold(self.logs.receipts_since_ms, u64::max) }
    }

    /// The modules and the tokens. [`Replay::code`] has the builds that it counts as stored.
    pub fn catalog(&self) -> Result<Catalog> {
        let mut catalog = self.plan.catalog_base().catalog()?;
        catalog.restore_code(|digest| self.code(digest))?;
        let mut changes = self.logs.module_changes.of(Slot(0))?;
        let mut last = None;
        while let Some(change) = changes.pop()? {
            let (op, at) = (ModuleChange::decode(change.value)?.op()?, change.position);
            ensure!(last.replace(at) < Some(at), "two changes to modules have the position {at}");
            let result = catalog.change(&op, at, &mut StateHash::default());
            let is_made = matches!(result, ExecResult::Decided(made, Ok(_)) if made == at);
            ensure!(is_made, "the change to a module at {at} does not follow from those before it");
            catalog.prune(at.epoch);
        }
        Ok(catalog)
    }

    pub fn code(&self, digest: Digest) -> Result<Bytes> {
        block_on(self.plan.catalog_base().code(&self.plan.objects, digest))
    }

    /// To be called once every wanted slot has been [read](Replay::read).
    pub fn prove(&self) -> Result<Proof> {
        let mut sums = BTreeMap::<_, StateHash>::new();
        for (&slot, merged) in &self.merged {
            *sums.entry(self.plan.shape().owner(slot)).or_default() += merged.earlier_hash;
        }
        let mut unrecorded = Vec::new();
        for (&partition, &recorded) in &self.recorded {
            if let Some((epoch, hash)) = recorded {
                ensure!(
                    sums.get(&Some(partition)) == Some(&hash),
                    "the backup is damaged: the rows of partition {partition} do not add up to the \
                     hash that it recorded at epoch {epoch}"
                );
            }
            let epoch = recorded.map(|(epoch, _)| epoch);
            unrecorded.extend((epoch != Some(self.plan.epoch)).then_some((partition, epoch)));
        }
        let is_whole = self.merged.len() == usize::from(Slot::COUNT);
        Ok(Proof {
            rows_hash: is_whole.then(|| self.merged.values().map(|it| it.hash).sum()),
            unrecorded,
        })
    }
}
