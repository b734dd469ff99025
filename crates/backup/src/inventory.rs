//! What a backup can be restored to, and from which objects.
//!
//! An epoch can be restored if every slot has a base up to it, and all partitions' segments lead from the oldest of
//! those bases to it. A stretch without segments is *expected* if it lies beyond the partition's progress or in a
//! declared gap. Any other means that objects have been lost, and is never passed over in silence.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use lockstep_model::{Epoch, HashKey, LogTime, PartitionId, Position, Slot, StateHash, log};
use lockstep_portable::{
    Branch, Entry, Manifest, Place, Progress, Segment, SegmentBlock, Shape, SnapshotHead, blocks,
    hash_from, unpack,
};

use crate::{
    names::{self, BaseName, Gap, SegmentName},
    objects::{CALLS_AT_ONCE, Objects, has_forked},
};

/// The partition whose bases and log have the catalog. It is never retired.
pub(crate) const FIRST: PartitionId = PartitionId(0);

pub struct Inventory {
    pub objects: Objects,
    /// Oldest first. Plans use no others.
    pub bases: Vec<BaseName>,
    pub gaps: Vec<Gap>,
    pub(crate) progress: BTreeMap<PartitionId, Progress>,
    pub(crate) shapes: Shapes,
    opened: BTreeMap<BaseName, Arc<Base>>,
}

/// Each holds from its epoch until the next.
#[derive(Clone)]
pub(crate) struct Shapes(pub BTreeMap<Epoch, Arc<Shape>>);

pub struct Base {
    pub name: BaseName,
    pub manifest: Manifest,
    pub(crate) head: SnapshotHead,
    pub(crate) shape: Arc<Shape>,
    pub(crate) hash_key: HashKey,
    /// Of the slots that it owns.
    pub(crate) slot_hashes: BTreeMap<Slot, StateHash>,
}

/// The objects that lead to one epoch.
pub struct Plan {
    pub objects: Objects,
    pub epoch: Epoch,
    /// Newest first.
    pub bases: Vec<Arc<Base>>,
    /// By slot: which of those it starts from.
    pub(crate) sources: Vec<usize>,
    pub(crate) pieces: Vec<Piece>,
    pub(crate) shapes: Shapes,
    /// The newest that any partition has reached.
    branch: log::Branch,
    /// The earliest log time of any progress that is past the epoch.
    progress_time: Option<LogTime>,
}

/// The part of a segment that is used.
pub(crate) struct Piece {
    pub segment: SegmentName,
    pub range: Range<Position>,
}

/// Why a sound backup cannot give an epoch.
#[derive(Debug, thiserror::Error)]
pub enum Unrestorable {
    #[error("the backup has no complete set of bases up to epoch {0}")]
    NoBase(Epoch),
    #[error("the backup does not have the changes of partition {0} in epoch {1}")]
    NoChanges(PartitionId, Epoch),
    #[error("the backup has not reached that time")]
    Future,
}

impl Inventory {
    /// It reads in the opposite order to that in which uploaders write, so it can run beside them.
    pub async fn load(objects: Objects) -> Result<Inventory> {
        let bases = objects.bases(names::BASES).await?;
        let mut partitions = BTreeSet::from_iter(bases.iter().map(|base| base.partition));
        partitions.extend(objects.list(names::PROGRESS, names::partition).await?);
        let read = async |it| anyhow::Ok((it, objects.get(&names::progress(it)).await?));
        let progress =
            stream::iter(partitions).map(read).buffered(CALLS_AT_ONCE).try_collect().await?;
        let gaps = objects.list(names::GAPS, Gap::parse).await?;
        let shapes = Shapes(BTreeMap::new());
        let mut inventory =
            Inventory { objects, bases, gaps, progress, shapes, opened: BTreeMap::new() };
        inventory.read_shapes().await?;
        Ok(inventory)
    }

    async fn read_shapes(&mut self) -> Result<()> {
        let objects = &self.objects;
        let mut epochs = objects.list(names::SHAPES, |name| name.parse().ok().map(Epoch)).await?;
        epochs.retain(|epoch| !self.shapes.0.contains_key(epoch));
        let read = async |it| anyhow::Ok((it, Arc::new(objects.get(&names::shape(it)).await?)));
        let shapes: Vec<_> =
            stream::iter(epochs).map(read).buffered(CALLS_AT_ONCE).try_collect().await?;
        self.shapes.0.extend(shapes);
        Ok(())
    }

    /// For the last epoch that can be restored.
    pub async fn newest(&mut self) -> Result<Plan> {
        let mut epoch = self.reach(FIRST).await?;
        self.read_shapes().await?;
        for partition in self.shapes.at(epoch).cloned().iter().flat_map(|shape| shape.hosts()) {
            if self.progress.contains_key(&partition) {
                epoch = epoch.min(self.reach(partition).await?);
            }
        }
        let branch = self.branch();
        let mut all = self.progress.values();
        if all
            .any(|it| has_forked(Branch::to_model(it.branch), Place::to_model(it.through), branch))
        {
            epoch = epoch.min(branch.epoch.back(1));
        }
        loop {
            let plan = self.plan(epoch).await;
            match plan.as_ref().err().and_then(|error| error.downcast_ref()) {
                Some(Unrestorable::NoChanges(_, lacking)) => epoch = lacking.back(1),
                _ => return plan,
            }
        }
    }

    /// For the first epoch that can be restored.
    pub async fn oldest(&mut self) -> Result<Plan> {
        let mut plan = Err(Unrestorable::NoBase(Epoch(0)).into());
        for base in self.bases.clone() {
            plan = self.plan(base.epoch).await;
            if !plan.as_ref().is_err_and(|error| error.is::<Unrestorable>()) {
                break;
            }
        }
        plan
    }

    /// The last epoch of which the partition has uploaded all. Its progress may be older than its last segment.
    async fn reach(&self, partition: PartitionId) -> Result<Epoch> {
        let mut end = self.through(partition);
        let mut segments = self.objects.segments(partition, end).await?;
        while let Some(segment) = segments.next().await? {
            end = segment.range.end;
        }
        Ok(end.epoch.back(1))
    }

    pub(crate) fn through(&self, partition: PartitionId) -> Position {
        Place::to_model(self.progress.get(&partition).and_then(|it| it.through))
    }

    fn branch(&self) -> log::Branch {
        let branches = self.progress.values().map(|it| Branch::to_model(it.branch));
        branches.max_by_key(|branch| branch.epoch).unwrap_or_default()
    }

    /// The wall time that all partitions have reached, or 0.
    pub fn end_wall_ms(&self) -> u64 {
        let hosts = self.shapes.0.values().next_back().into_iter().flat_map(|shape| shape.hosts());
        hosts.map(|it| self.progress.get(&it).map_or(0, |it| it.wall_ms)).min().unwrap_or(0)
    }

    /// For the state after exactly those transactions whose time is `wall_ms` or earlier.
    pub async fn at_time(&mut self, wall_ms: u64) -> Result<Plan> {
        let later_bases = self.bases.iter().filter(|base| base.wall_ms > wall_ms);
        let mut too_late = later_bases.map(|base| base.epoch).min();
        for &partition in self.progress.keys() {
            let found = self.first_after(partition, wall_ms).await?;
            too_late = too_late.into_iter().chain(found).min();
        }
        let newest = self.newest().await?;
        match too_late.map(|epoch| epoch.back(1)).filter(|&epoch| epoch <= newest.epoch) {
            Some(epoch) => self.plan(epoch).await,
            None if self.gaps.iter().any(|gap| gap.to > newest.epoch) => {
                bail!(Unrestorable::Future)
            }
            None if wall_ms > self.end_wall_ms() => bail!(Unrestorable::Future),
            None => Ok(newest),
        }
    }

    /// The epoch of the partition's first transaction with a later time.
    async fn first_after(&self, partition: PartitionId, wall_ms: u64) -> Result<Option<Epoch>> {
        let base = self.bases.iter().rfind(|it| it.partition == partition && it.wall_ms <= wall_ms);
        let start = base.map(|base| base.epoch.start()).unwrap_or_default();
        let mut segments = self.objects.segments(partition, start).await?;
        while let Some(name) = segments.next().await? {
            if name.wall_ms > wall_ms {
                for block in self.objects.get::<Segment>(&name.path()).await?.blocks {
                    if let Some(entry) =
                        entries(&block)?.iter().find(|it| it.wall_ms() > Some(wall_ms))
                    {
                        return Ok(Some(Epoch(entry.epoch)));
                    }
                }
            }
        }
        Ok(None)
    }

    pub async fn plan(&mut self, epoch: Epoch) -> Result<Plan> {
        let (bases, sources) = self.choose_bases(epoch).await?;
        let mut shapes = self.shapes.clone();
        shapes.0.extend(bases.iter().map(|base| (base.name.epoch, base.shape.clone())));
        let first = bases.last().expect("slots have bases").name.epoch.next();
        let mut pieces = Vec::new();
        for (partition, epochs) in shapes.hosting(first..epoch.next()) {
            self.cover(partition, epochs.start.start()..epochs.end.start(), &mut pieces).await?;
        }
        let past = self.progress.values().filter(|it| Place::to_model(it.through).epoch > epoch);
        let progress_time = past.map(|it| LogTime { millis: it.log_time_ms }).min();
        let (objects, branch) = (self.objects.clone(), self.branch());
        Ok(Plan { objects, epoch, bases, sources, pieces, shapes, branch, progress_time })
    }

    async fn choose_bases(&mut self, epoch: Epoch) -> Result<(Vec<Arc<Base>>, Vec<usize>)> {
        let (mut chosen, mut sources) = (Vec::new(), vec![0; Slot::COUNT.into()]);
        let (mut lacking, mut lacks_catalog) = (Vec::from_iter((0..Slot::COUNT).map(Slot)), true);
        for name in self.bases.clone().into_iter().rev().filter(|name| name.epoch <= epoch) {
            let (base, lacked) = (self.open(name).await?, lacking.len());
            for slot in lacking.extract_if(.., |slot| base.owns(*slot)) {
                sources[usize::from(slot.0)] = chosen.len();
            }
            let gives_catalog = name.partition == FIRST && std::mem::take(&mut lacks_catalog);
            if gives_catalog || lacking.len() < lacked {
                chosen.push(base);
            }
            if lacking.is_empty() && !lacks_catalog {
                return Ok((chosen, sources));
            }
        }
        bail!(Unrestorable::NoBase(epoch))
    }

    pub(crate) async fn open(&mut self, name: BaseName) -> Result<Arc<Base>> {
        if let Some(base) = self.opened.get(&name) {
            return Ok(base.clone());
        }
        let base = Base::of(name, self.objects.get(&name.manifest()).await?);
        let base = base.with_context(|| format!("cannot read `{}`", name.manifest()))?;
        Ok(self.opened.entry(name).or_insert(base.into()).clone())
    }

    /// Adds pieces that hold each of the partition's entries in `range` once.
    pub(crate) async fn cover(
        &self,
        partition: PartitionId,
        range: Range<Position>,
        pieces: &mut Vec<Piece>,
    ) -> Result<()> {
        let (mut at, mut segments) =
            (range.start, self.objects.segments(partition, range.start).await?);
        while at < range.end
            && let Some(segment) = segments.next().await?
        {
            if segment.range.contains(&at) {
                let range = at..segment.range.end.min(range.end);
                at = range.end;
                pieces.push(Piece { segment, range });
            }
        }
        let sealed = Place::to_model(self.progress.get(&partition).and_then(|it| it.sealed));
        let is_declared =
            |gap: &Gap| gap.partition == partition && (gap.from..=gap.to).contains(&at.epoch);
        let lacking = if at >= sealed { at.max(self.through(partition)) } else { at };
        if lacking >= range.end {
            Ok(())
        } else if at >= sealed || self.gaps.iter().any(is_declared) {
            bail!(Unrestorable::NoChanges(partition, lacking.epoch))
        } else {
            bail!(
                "the backup is incomplete: the segment in `{}` that holds position {at} is missing",
                SegmentName::folder(partition)
            )
        }
    }
}

impl Shapes {
    pub fn at(&self, epoch: Epoch) -> Option<&Arc<Shape>> {
        self.0.range(..=epoch).next_back().map(|(_, shape)| shape)
    }

    /// The stretches of these epochs in which each partition may have run transactions. It has several if it has
    /// retired and joined again.
    pub fn hosting(&self, epochs: Range<Epoch>) -> Vec<(PartitionId, Range<Epoch>)> {
        // By partition and start.
        let (mut ends, mut end) = (BTreeMap::new(), epochs.end);
        for (&since, shape) in self.0.range(..epochs.end).rev() {
            let start = since.max(epochs.start);
            for partition in shape.hosts().filter(|_| start < end) {
                let last = ends.remove(&(partition, end)).unwrap_or(end);
                ends.insert((partition, start), last);
            }
            end = start;
        }
        ends.into_iter().map(|((partition, start), end)| (partition, start..end)).collect()
    }
}

impl Base {
    fn of(name: BaseName, manifest: Manifest) -> Result<Base> {
        let mut head: SnapshotHead = unpack(&manifest.head)?;
        let shape =
            head.config.as_mut().and_then(|it| it.shape.take()).context("it has no slot map")?;
        let hash_key =
            HashKey::of_reader(head.hash_key[..].try_into().context("it has no hash key")?);
        let mut slot_hashes = BTreeMap::new();
        for stated in std::mem::take(&mut head.slot_hashes) {
            slot_hashes.insert(Slot(stated.slot.try_into()?), hash_from(&stated.hash)?);
        }
        slot_hashes.retain(|&slot, _| shape.owner(slot) == Some(name.partition));
        Ok(Base { name, manifest, head, shape: shape.into(), hash_key, slot_hashes })
    }

    /// Its pages may also have rows of a slot that is being moved, which do not count.
    fn owns(&self, slot: Slot) -> bool {
        self.shape.owner(slot) == Some(self.name.partition)
    }
}

impl Plan {
    pub fn shape(&self) -> &Shape {
        self.shapes.at(self.epoch).expect("a base has one")
    }

    /// The newest of partition 0.
    pub fn catalog_base(&self) -> &Base {
        self.bases.iter().find(|base| base.name.partition == FIRST).expect("a plan has one")
    }

    /// The latest time that any transaction in its bases has seen.
    pub fn bases_wall_ms(&self) -> u64 {
        self.bases.iter().map(|base| base.name.wall_ms).max().unwrap_or(0)
    }

    /// The epoch of its oldest base.
    pub fn floor(&self) -> Epoch {
        self.bases.last().expect("slots have bases").name.epoch
    }

    /// A log time that is no earlier than the epoch's, and seldom over a second later while there is work.
    pub async fn time(&self) -> Result<LogTime> {
        let (mut time, end) = (self.progress_time, self.epoch.next().start());
        for piece in self.pieces.iter().filter(|piece| piece.range.end == end) {
            let blocks = self.read(piece).await?;
            let last = blocks.iter().find(|block| Place::to_model(block.to) >= end);
            time = time.into_iter().chain(last.map(|it| LogTime { millis: it.log_time_ms })).min();
        }
        Ok(time.unwrap_or_default().max(self.bases[0].name.time))
    }

    /// All of the segment's blocks.
    pub(crate) async fn read(&self, piece: &Piece) -> Result<Vec<SegmentBlock>> {
        let Segment { branch, blocks } = self.objects.get(&piece.segment.path()).await?;
        if has_forked(Branch::to_model(branch), piece.range.end, self.branch) {
            let epoch = self.branch.epoch;
            bail!(
                "the backup mixes two histories from epoch {epoch} on: restore to an earlier epoch"
            );
        }
        Ok(blocks)
    }
}

pub(crate) fn entries(block: &SegmentBlock) -> Result<Vec<Entry>> {
    Ok(if block.data.is_empty() { Vec::new() } else { blocks::entries(&block.data)? })
}
