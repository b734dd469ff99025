//! What the log shows of the partitions that this sequencer takes to be down.
//!
//! **Which keys are known.** A host [pools](lockstep_model::slice::Pooling) its deposits into one key of
//! a partition that is down, so only the first takes memory. When that memory runs short, deposits
//! into new keys are refused and the others go on. A gateway does not know where a request will run, and
//! goes by the partition of its record, which is usually the host.
//!
//! **Which partitions are at work after all.** The epoch leader may be the only one that cannot hear a
//! lane. If it called that lane's partitions absent, each request for them would end all spells, and
//! nothing would be pooled for a partition that is truly dead. So a partition is called absent only once
//! it has had no work for some time, which doubles whenever it has proved too short.
//!
//! Nothing here affects an outcome.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lockstep_model::{
    PartitionId, Placement, Time,
    log::{Batch, ROUNDS},
    message::fingerprint,
    txn::{AccessKind, Outline},
};

use crate::{
    assemble::for_each_with_work,
    context::Context,
    summary::{Mention, Summary},
};

/// A key is remembered for each so many bytes of the log's share. Dispatchers remember twice as many.
const LOG_BYTES_PER_KEY: usize = 512;
/// Keys are still learnt without room, until this fraction of those is known.
const LEARNING_DIVISOR: usize = 128;

pub struct Outages {
    pub placement: Placement,
    /// Fingerprints of each key that has had a deposit, with that deposit's likely host.
    known: BTreeSet<u64>,
    max_known: usize,
    /// When each partition last had work, and how long it must have none to be called absent.
    worked: BTreeMap<PartitionId, (Time, Duration)>,
}

impl Outages {
    pub fn new(context: &Context) -> Outages {
        Outages {
            placement: context.placement.clone(),
            known: BTreeSet::new(),
            max_known: context.settings.memory.log_bytes / LOG_BYTES_PER_KEY,
            worked: BTreeMap::new(),
        }
    }

    /// Takes in an epoch's batches. `down` is ascending.
    pub fn observe(&mut self, batches: &[Batch], down: &[PartitionId], context: &Context) {
        let (now, placement) = (context.now, &self.placement);
        let is_down = |partition| down.binary_search(&partition).is_ok();
        self.worked.retain(|&partition, _| is_down(partition));
        if down.is_empty() {
            return self.known.clear();
        }
        for batch in batches {
            for_each_with_work(batch, placement, |partition| {
                if is_down(partition) {
                    let first = (now, context.settings.epoch_interval);
                    let (at, patience) = self.worked.entry(partition).or_insert(first);
                    *patience *= if now - std::mem::replace(at, now) > *patience { 2 } else { 1 };
                }
            });
            let summaries = (0..ROUNDS).flat_map(|round| Summary::each(batch, round));
            for summary in summaries.filter(|it| it.mentions().any(Mention::is_deposit)) {
                let outline = summary.outline();
                let room = self.max_known - self.known.len();
                self.known.extend(deposits(outline, is_down, placement).take(room));
            }
        }
    }

    pub fn has_lately_worked(&self, partition: PartitionId, now: Time) -> bool {
        self.worked.get(&partition).is_some_and(|&(at, patience)| now - at <= patience)
    }

    /// Whether all the transaction's deposits on the partition would join earlier ones.
    pub fn knows(&self, txn: Outline, partition: PartitionId) -> bool {
        deposits(txn, |it| it == partition, &self.placement).all(|it| self.known.contains(&it))
    }

    /// Whether so few keys are known that new ones must be let in, even without room. A fee wallet
    /// would otherwise stay unknown after a restart, or if a backlog had taken the room from the start.
    pub fn is_learning(&self) -> bool {
        self.known.len() < self.max_known / LEARNING_DIVISOR
    }
}

/// As in [`Outages::known`], for the deposits on some partitions.
fn deposits(
    txn: Outline,
    is_wanted: impl Fn(PartitionId) -> bool,
    placement: &Placement,
) -> impl Iterator<Item = u64> {
    let host = txn.request.map(|it| placement.partition_of_slot(it.slot)).unwrap_or_default();
    let keys = txn.accesses.into_iter().filter(|it| it.2 == AccessKind::Deposit).map(|it| it.0);
    let wanted = keys.filter(move |key| is_wanted(placement.partition_of(key)));
    wanted.map(move |key| fingerprint(key).wrapping_add(host.0.into()))
}
