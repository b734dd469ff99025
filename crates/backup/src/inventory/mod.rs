//! What a backup can be restored to, and from which objects.
//!
//! An epoch can be restored if every slot has a whole base up to it (`bases`), and no partition's log has a *hole*
//! between the oldest of those bases and it (`holes`). A [`Plan`] applies that rule to one epoch, and a [`Survey`] to
//! all of them. `times` translates between epochs and the time of day.
//!
//! The inventory holds what the target lists together with what its last promise names. So an object that has been
//! lost is still asked for, and shows as a [`Flaw`]. So does one whose `damage` anybody has found.
//! It passes over the `strays` of another history.

mod bases;
mod damage;
mod holes;
mod plan;
mod strays;
mod survey;
#[cfg(test)]
mod tests;
mod times;
mod tokens;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use anyhow::Result;
pub use bases::Base;
pub use damage::Sound;
use futures::{StreamExt, TryStreamExt, future::try_join3, stream};
pub(crate) use holes::{Cause, Piece, Shapes};
use lockstep_model::{BackupPlan, Epoch, PartitionId, Position};
use lockstep_portable::{Place, Progress, Promise, StoredShape};
pub use plan::Plan;
pub(crate) use plan::entries;
use prost::Message;
pub use survey::{Arrival, Survey};
pub use times::Span;
pub use tokens::LastTokens;

use crate::{
    names::{self, BaseName, Gap, Reached},
    objects::{CALLS_AT_ONCE, Flaw, Objects, or_flaw},
};

/// The partition whose bases and log have the catalog. It is never retired.
pub(crate) const FIRST: PartitionId = PartitionId(0);

pub struct Inventory {
    pub objects: Objects,
    /// Plans use no others.
    pub bases: BTreeSet<BaseName>,
    pub gaps: BTreeSet<Gap>,
    pub dispute: Option<Dispute>,
    /// The last, unless that is void.
    pub(crate) promise: Option<Promise>,
    pub(crate) last_promise: u64,
    pub(crate) progress: BTreeMap<PartitionId, Progress>,
    pub(crate) reached: Vec<Reached>,
    /// By partition: how far its progress or a mark says that its log goes. No loss can hide that.
    marked: BTreeMap<PartitionId, Position>,
    /// By partition: why it is not known where its log ends.
    unmarked: BTreeMap<PartitionId, Flaw>,
    pub(crate) shapes: Shapes,
    /// The epochs of the stored shapes that differ from the one before, or are lost.
    pub(crate) reshapings: BTreeSet<Epoch>,
    /// The first epoch whose shape may be unknown, since partition 0 had not uploaded it.
    unshaped_from: Epoch,
    /// By name: the objects that were asked for and cannot be used. A base has its manifest's name.
    pub(crate) flaws: BTreeMap<String, Flaw>,
    /// The objects that must be read before they are relied on.
    pub(crate) suspects: BTreeSet<String>,
    opened: BTreeMap<BaseName, Option<Arc<Base>>>,
    /// By name: whether a segment that has been read is of another history.
    judged: Mutex<BTreeMap<String, bool>>,
}

/// The first epoch that may be a copy's, and not the original's.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "the cluster was copied or rolled back, and has had two histories since epoch {0}. The backup \
     holds the one that started first"
)]
pub struct Dispute(pub Epoch);

/// Why a sound backup cannot give an epoch.
#[derive(Debug, thiserror::Error)]
pub enum Unrestorable {
    #[error("the backup has no complete set of bases up to epoch {0}")]
    NoBase(Epoch),
    #[error("the backup does not have the changes of partition {0} in epoch {1}")]
    NoChanges(PartitionId, Epoch),
    #[error("the backup mixes two histories from epoch {0} on")]
    Forked(Epoch),
    #[error("the backup has not reached that time")]
    Future,
}

impl Inventory {
    /// It reads in the opposite order to that in which uploaders write, so it can run beside them.
    pub async fn load(objects: Objects) -> Result<Inventory> {
        let is_ours =
            |name: &str| names::disputed(name).is_some() || names::suspect(name).is_some();
        let top = objects.list(names::TOP, |name| is_ours(name).then(|| name.to_owned()));
        let gaps = objects.list(names::GAPS, Gap::parse);
        let (promise, top, earlier_gaps) = try_join3(objects.last_promise(), top, gaps).await?;
        let mut inventory = Inventory {
            bases: BTreeSet::from_iter(objects.bases(names::BASES).await?),
            objects,
            gaps: BTreeSet::new(),
            dispute: top.iter().filter_map(|name| names::disputed(name)).min().map(Dispute),
            promise: None,
            last_promise: 0,
            progress: BTreeMap::new(),
            reached: Vec::new(),
            marked: BTreeMap::new(),
            unmarked: BTreeMap::new(),
            shapes: Shapes::default(),
            reshapings: BTreeSet::new(),
            unshaped_from: Epoch(0),
            flaws: BTreeMap::new(),
            suspects: top.iter().filter_map(|name| names::suspect(name)).collect(),
            opened: BTreeMap::new(),
            judged: Mutex::default(),
        };
        inventory.read_progress(&earlier_gaps).await?;
        if let Some((number, promise)) = promise {
            inventory.adopt(number, promise);
        }
        inventory.read_shapes().await?;
        inventory.gaps.extend(inventory.objects.list(names::GAPS, Gap::parse).await?);
        Ok(inventory)
    }

    async fn read_progress(&mut self, gaps: &[Gap]) -> Result<()> {
        let mut partitions = BTreeSet::from_iter(self.bases.iter().map(|base| base.partition));
        partitions.extend(self.objects.list(names::PROGRESS, names::partition).await?);
        self.progress = partitions.iter().map(|&it| (it, Progress::default())).collect();
        let found = self.read_all(partitions, names::progress).await?;
        self.progress.extend(found);
        let marks = stream::iter(self.progress.keys()).map(|&it| self.objects.marks(it));
        let marks: Vec<_> = marks.buffered(CALLS_AT_ONCE).try_collect().await?;
        self.reached = self.objects.copies(gaps).await?;
        for ((&partition, progress), marks) in self.progress.iter_mut().zip(marks) {
            let required = marks.iter().filter(|_| progress.has_marks);
            let ends = required.clone().flatten().map(|it| Place::to_model(it.through));
            self.marked.insert(partition, ends.fold(Place::to_model(progress.through), Ord::max));
            self.unmarked.extend(required.filter_map(|it| Some((partition, it.clone().err()?))));
            if progress.through.is_some()
                && let Some(further) = self
                    .objects
                    .progress_beyond((partition, progress), &marks, &self.reached)
                    .await?
            {
                *progress = further;
            }
            // A sibling's further progress may know only an earlier time.
            self.reached.extend(marks.iter().flatten().map(|it| Reached::of(partition, it)));
        }
        Ok(())
    }

    fn adopt(&mut self, number: u64, promise: Result<Promise, Flaw>) {
        self.last_promise = number;
        let stored = self.progress.get(&FIRST).filter(|it| it.through.is_some());
        let promise = match promise {
            Err(flaw) => return drop(self.flaws.insert(names::promise(number), flaw)),
            Ok(_) if stored.is_some_and(|it| !(1..=number).contains(&it.first_promise)) => return,
            Ok(promise) => promise,
        };
        self.bases.retain(|base| base.epoch.0 > promise.horizon);
        for name in &promise.names {
            match Vec::from_iter(name.split('/'))[..] {
                [names::BASES, partition, name] => self
                    .bases
                    .extend(names::partition(partition).and_then(|it| BaseName::parse(it, name))),
                [names::SHAPES, epoch] => self.reshapings.extend(epoch.parse().map(Epoch)),
                [names::GAPS, name] => self.gaps.extend(Gap::parse(name)),
                _ => {}
            }
        }
        for (partition, promised) in (0..=u16::MAX).map(PartitionId).zip(&promise.progress) {
            if promised.through.is_some() && !self.progress.contains_key(&partition) {
                self.unmarked.insert(partition, Flaw::Missing(names::progress(partition)));
            }
            if Place::to_model(promised.through) > self.through(partition) {
                self.progress.insert(partition, promised.clone());
            }
        }
        self.promise = Some(promise);
    }

    async fn read_shapes(&mut self) -> Result<()> {
        // The progress may be older than the last segment.
        let through = self.through(FIRST);
        let last = self.segments(FIRST, through).await?.pop();
        self.unshaped_from = last.map_or(through, |it| it.range.end).epoch;
        let floor = self.bases.first().map(|base| base.epoch);
        let unpromised = self.progress.get(&FIRST).into_iter().flat_map(|it| &it.shape_epochs);
        let unpromised = unpromised.map(|&it| Epoch(it)).filter(|&it| Some(it) > floor);
        let unpromised = BTreeSet::from_iter(unpromised);
        let mut epochs = &self.reshapings | &unpromised;
        let listed = self.objects.list(names::SHAPES, |name| name.parse().ok().map(Epoch)).await?;
        epochs.extend(&listed);
        for (epoch, stored) in self.read_all::<_, StoredShape>(epochs, names::shape).await? {
            if self.is_contradicted(stored.branch, Position { epoch, index: 1 }) {
                continue;
            }
            let shape = stored.into_shape();
            if self.shapes.at(epoch).is_none_or(|earlier| **earlier != shape) {
                self.reshapings.insert(epoch);
            }
            self.shapes.0.insert(epoch, Arc::new(shape));
        }
        // The pruning may have deleted these since they were listed.
        let is_spare =
            |name: &str| listed.iter().any(|&it| Some(it) < floor && names::shape(it) == name);
        self.flaws.retain(|name, flaw| !matches!(flaw, Flaw::Missing(_)) || !is_spare(name));
        self.reshapings.extend(unpromised.iter().filter(|it| !self.shapes.0.contains_key(it)));
        Ok(())
    }

    /// Leaves out those with flaws.
    async fn read_all<K: Copy, M: Message + Default>(
        &mut self,
        keys: BTreeSet<K>,
        name: fn(K) -> String,
    ) -> Result<Vec<(K, M)>> {
        let (objects, mut found) = (&self.objects, Vec::new());
        let read = async |key| anyhow::Ok((key, or_flaw(objects.get(&name(key)).await)?));
        let mut results = stream::iter(keys).map(read).buffered(CALLS_AT_ONCE);
        while let Some((key, result)) = results.try_next().await? {
            match result {
                Ok(message) => found.push((key, message)),
                Err(flaw) => _ = self.flaws.insert(name(key), flaw),
            }
        }
        Ok(found)
    }

    pub(crate) fn through(&self, partition: PartitionId) -> Position {
        Place::to_model(self.progress.get(&partition).and_then(|it| it.through))
    }

    /// That of the last upload to this target. 0.2.0 recorded none.
    pub fn retention_s(&self) -> Option<u32> {
        self.promise.as_ref().map(|promise| promise.retention_s).filter(|&it| it > 0)
    }

    /// That under a plan, unless nobody knows what was chosen for the older objects here.
    pub(crate) fn retention_s_under(&self, plan: &BackupPlan) -> Option<u32> {
        if !plan.is_inherited() {
            return Some(plan.retention_s);
        }
        let is_new = self.bases.iter().all(|base| base.time >= plan.since);
        self.retention_s().or(is_new.then_some(0)).map(|it| it.max(plan.least_retention_s()))
    }

    /// The last epoch that has been promised, unless partition 0's uploader is of 0.2.0, which stores no promises.
    pub fn promised_epoch(&self) -> Option<Epoch> {
        let will_promise = self.progress.get(&FIRST).is_some_and(|it| it.first_promise > 0);
        self.promise.as_ref().map(|it| it.last_epoch).or(will_promise.then_some(0)).map(Epoch)
    }

    /// Whether it has no promise only because none has been stored yet.
    fn is_before_first_promise(&self) -> bool {
        let first = self.progress.get(&FIRST);
        first.is_some_and(|it| self.last_promise.max(it.last_promise) < it.first_promise)
    }
}
