//! Reads a plan's segments on several threads, and sorts what their entries did.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

use anyhow::{Context, Result, bail, ensure};
use futures::executor::block_on;
use lockstep_model::{Epoch, IdKind, LogTime, PartitionId, Settings, Slot, StateHash, codec};
use lockstep_portable::{Entry, Transaction, entry::Kind, hash_from};
use prost::Message;

use super::Means;
use crate::{
    inventory::{Base, Piece, Plan, entries},
    merge::{Changes, Sorter},
};

pub struct Logs {
    pub changes: Changes,
    /// Both hold a record and its time, by slot and id.
    pub receipts: Sorter,
    pub records: Sorter,
    /// All in slot 0.
    pub module_changes: Sorter,
    pub wall_ms: u64,
    /// The last epoch that changed the database, and whether the clocks disagreed in it.
    pub last_change: (Epoch, bool),
    pub receipts_since_ms: u64,
    ends: BTreeMap<PartitionId, Ends>,
}

/// A partition's last epoch with work, and its last with a hash.
#[derive(Clone, Copy, Default)]
struct Ends {
    last: Epoch,
    hashed: Option<(Epoch, StateHash)>,
}

/// What is of use.
#[derive(Clone, Copy)]
struct Scope<'a> {
    plan: &'a Plan,
    /// By slot.
    is_read: &'a [bool],
    time: LogTime,
    settings: &'a Settings,
}

impl Logs {
    pub fn read(
        plan: &Plan,
        is_read: &[bool],
        time: LogTime,
        settings: &Settings,
        means: &Means,
    ) -> Result<Logs> {
        let (scope, next) = (Scope { plan, is_read, time, settings }, AtomicUsize::new(0));
        let work = || {
            let mut logs = Logs::new(means);
            while let Some(piece) = plan.pieces.get(next.fetch_add(1, Relaxed)) {
                logs.add_piece(piece, scope, means)
                    .inspect_err(|_| next.store(plan.pieces.len(), Relaxed))?;
            }
            anyhow::Ok(logs)
        };
        let mut logs = thread::scope(|threads| {
            let others = Vec::from_iter((1..means.threads).map(|_| threads.spawn(work)));
            let mut logs = work()?;
            for other in others {
                logs.absorb(other.join().expect("no thread has panicked")?);
            }
            anyhow::Ok(logs)
        })?;
        for base in &plan.bases {
            let (last, hash) = (base.epoch, base.rows_hash);
            logs.note(base.name.partition, Ends { last, hashed: Some((last, hash)) });
        }
        Ok(logs)
    }

    fn new(means: &Means) -> Logs {
        let sorter =
            |eighths| Sorter::new(means.memory_bytes / means.threads / 8 * eighths, &means.folder);
        let [changes, receipts, records, module_changes] = [5, 1, 1, 1].map(sorter);
        let (changes, ends) = (Changes::new(changes), BTreeMap::new());
        Logs {
            changes,
            receipts,
            records,
            module_changes,
            wall_ms: 0,
            last_change: Default::default(),
            receipts_since_ms: 0,
            ends,
        }
    }

    fn absorb(&mut self, other: Logs) {
        self.changes.0.absorb(other.changes.0);
        self.receipts.absorb(other.receipts);
        self.records.absorb(other.records);
        self.module_changes.absorb(other.module_changes);
        self.wall_ms = self.wall_ms.max(other.wall_ms);
        self.last_change = self.last_change.max(other.last_change);
        self.receipts_since_ms = self.receipts_since_ms.max(other.receipts_since_ms);
        other.ends.into_iter().for_each(|(partition, ends)| self.note(partition, ends));
    }

    fn note(&mut self, partition: PartitionId, news: Ends) {
        let ends = self.ends.entry(partition).or_default();
        ends.last = ends.last.max(news.last);
        ends.hashed = ends.hashed.into_iter().chain(news.hashed).max_by_key(|(epoch, _)| *epoch);
    }

    fn add_piece(&mut self, piece: &Piece, scope: Scope, means: &Means) -> Result<()> {
        let blocks = block_on(scope.plan.read(piece))?.blocks;
        let added = blocks.iter().try_for_each(|block| {
            means.read_bytes.fetch_add(block.data.len() as u64, Relaxed);
            let entries = entries(block)?;
            let mut within = entries.iter().filter(|entry| piece.range.contains(&entry.position()));
            within.try_for_each(|entry| self.add(piece.segment.partition, entry, scope))
        });
        added.with_context(|| format!("in `{}`", piece.segment.path()))
    }

    fn add(&mut self, partition: PartitionId, entry: &Entry, scope: Scope) -> Result<()> {
        let (position, epoch) = (entry.position(), Epoch(entry.epoch));
        if let Some(wall_ms) = entry.wall_ms() {
            self.wall_ms = self.wall_ms.max(wall_ms);
            self.last_change = self.last_change.max((epoch, entry.clocks_disagree()));
        }
        match &entry.kind {
            Some(Kind::Transaction(transaction)) => {
                self.changes.add(entry, |slot| scope.needs(slot, epoch))?;
                self.add_record(entry, transaction, scope)?;
            }
            Some(Kind::ModuleChange(_)) if epoch <= scope.plan.catalog_base().epoch => {}
            Some(Kind::ModuleChange(change)) => {
                self.module_changes.push(Slot(0), &[], position, &change.encode_to_vec())?
            }
            Some(Kind::Config(config) | Kind::Barrier(config))
                if config.format > codec::FORMAT_VERSION =>
            {
                bail!("epoch {epoch} has format {}: use the release that wrote it", config.format)
            }
            Some(Kind::Config(config) | Kind::Barrier(config)) => ensure!(
                config.shape.as_ref() == scope.plan.shapes.at(epoch).map(|shape| &**shape),
                "the backup is incomplete: `{}` is missing",
                crate::names::shape(epoch)
            ),
            Some(Kind::EpochEnd(end)) => {
                self.receipts_since_ms = self.receipts_since_ms.max(end.receipts_since_ms);
                let hash = end.rows_hash.as_deref().map(hash_from).transpose()?;
                self.note(partition, Ends { last: epoch, hashed: hash.map(|hash| (epoch, hash)) });
            }
            None => bail!("the entry at {position} was written by a later release"),
        }
        Ok(())
    }

    fn add_record(&mut self, entry: &Entry, transaction: &Transaction, scope: Scope) -> Result<()> {
        let (record, kind) = transaction.record(entry.position())?;
        let (ran_at, settings) = (LogTime { millis: transaction.log_time_ms }, scope.settings);
        let (sorter, time) = match kind {
            IdKind::Chosen { .. } => (&mut self.receipts, ran_at),
            IdKind::Dated(date) => {
                (&mut self.records, settings.bucket_of(date + settings.request_ttl))
            }
            IdKind::Anonymous => {
                (&mut self.records, settings.bucket_of(ran_at + settings.record_life()))
            }
        };
        let is_needed = scope.base_of(record.slot).is_some_and(|base| match kind.is_chosen() {
            true => base.epoch_of(record.slot) < record.position.epoch,
            false => base.epoch < record.position.epoch && time >= scope.time,
        });
        if !is_needed {
            return Ok(());
        }
        codec::with_encoded(&(&record, time), |it| {
            sorter.push(record.slot, &[&record.id.0], record.position, it)
        })
    }

    /// The last hash that the partition recorded of the slots that it has at the plan's epoch, unless one of those
    /// has a later base.
    pub fn last_hash(&self, plan: &Plan, partition: PartitionId) -> Option<(Epoch, StateHash)> {
        let Ends { last, hashed } = *self.ends.get(&partition)?;
        let (epoch, hash) = hashed?;
        if epoch == last {
            return Some((plan.epoch, hash));
        }
        let owned_then = plan.shapes.at(epoch)?;
        let is_comparable = super::all_slots().zip(&plan.sources).all(|(slot, &source)| {
            let [then, now] =
                [owned_then, plan.shape()].map(|it| it.owner(slot) == Some(partition));
            then == now && (!now || plan.bases[source].epoch_of(slot) <= epoch)
        });
        hashed.filter(|_| is_comparable)
    }
}

impl Scope<'_> {
    /// Unless the slot is not read.
    fn base_of(&self, slot: Slot) -> Option<&Base> {
        let slot = usize::from(slot.0);
        (self.is_read.get(slot) == Some(&true)).then(|| &*self.plan.bases[self.plan.sources[slot]])
    }

    /// Whether the slot is read, and its base's rows are older than the epoch.
    fn needs(&self, slot: Slot, epoch: Epoch) -> bool {
        self.base_of(slot).is_some_and(|base| base.epoch_of(slot) < epoch)
    }
}
