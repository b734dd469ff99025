//! Opens bases, and finds one for every slot.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use lockstep_executor::query::Section;
use lockstep_model::{
    Digest, Epoch, HashKey, PartitionId, Slot, StateHash, catalog::Catalog, codec,
};
use lockstep_portable::{Manifest, Shape, SnapshotHead, decompress, hash_from, unpack};

use super::{FIRST, Inventory};
use crate::{
    names::BaseName,
    objects::{Flaw, Objects, or_flaw},
};

pub struct Base {
    /// Of its first snapshot, as its shape is. It needs the changes since then.
    pub name: BaseName,
    pub manifest: Manifest,
    /// Of its last snapshot, as its catalog and its records are. It serves for no earlier epoch.
    pub(crate) epoch: Epoch,
    pub(crate) head: SnapshotHead,
    /// The partition's, at that epoch.
    pub(crate) rows_hash: StateHash,
    pub(crate) shape: Arc<Shape>,
    /// The epochs of the earlier snapshots, each with the slot at which its rows end.
    parts: Vec<(Epoch, Slot)>,
    /// The slots that the partition gave up while the base was being taken.
    lost: BTreeSet<Slot>,
    pub(crate) hash_key: HashKey,
    /// Of the slots that it owns.
    pub(crate) slot_hashes: BTreeMap<Slot, StateHash>,
}

/// Some bases. Each slot, and the catalog, comes from the first of them that has it.
pub(super) struct BaseSet {
    pub bases: Vec<Arc<Base>>,
    /// By slot: which of those it comes from.
    pub sources: Vec<usize>,
    lacking: Vec<Slot>,
    lacks_catalog: bool,
}

impl Inventory {
    /// `None` if it has a flaw that shows without reading its pages.
    pub(crate) async fn open(&mut self, name: BaseName) -> Result<Option<Arc<Base>>> {
        if !self.opened.contains_key(&name) {
            let base = or_flaw(Base::read(&self.objects, name, &self.suspects).await)?;
            match &base {
                Ok(base) => _ = self.shapes.0.insert(name.epoch, base.shape.clone()),
                Err(flaw) => _ = self.flaws.insert(name.manifest(), flaw.clone()),
            }
            self.opened.insert(name, base.ok().map(Arc::new));
        }
        Ok(self.opened[&name].clone())
    }

    /// The newest for each slot, up to an epoch.
    pub(super) async fn bases_for(&mut self, epoch: Epoch) -> Result<BaseSet> {
        let mut set = BaseSet::new();
        for name in self.bases.clone().into_iter().rev().filter(|name| name.epoch <= epoch) {
            if self.open(name).await?.is_some_and(|base| base.epoch <= epoch && set.add(&base)) {
                break;
            }
        }
        Ok(set)
    }

    /// Those that have been opened, and were being taken in this epoch.
    pub(crate) fn bases_across(&self, epoch: Epoch) -> impl Iterator<Item = BaseName> {
        let opened = self.opened.values().flatten();
        opened.filter(move |it| (it.name.epoch..it.epoch).contains(&epoch)).map(|it| it.name)
    }

    /// That of the newest base in these epochs that has been found to have one.
    pub(super) fn flaw_of_base(&self, epochs: Range<Epoch>) -> Option<Flaw> {
        let mut within = self.bases.iter().rev().filter(|base| epochs.contains(&base.epoch));
        within.find_map(|base| self.flaws.get(&base.manifest())).cloned()
    }
}

impl BaseSet {
    pub fn new() -> BaseSet {
        let (sources, lacking) = (vec![0; Slot::COUNT.into()], Slot::all().collect());
        BaseSet { bases: Vec::new(), sources, lacking, lacks_catalog: true }
    }

    /// Says whether this one has completed the set.
    pub fn add(&mut self, base: &Arc<Base>) -> bool {
        let lacked = self.lacking.len();
        for slot in self.lacking.extract_if(.., |slot| base.owns(*slot)) {
            self.sources[usize::from(slot.0)] = self.bases.len();
        }
        let gives_catalog = base.name.partition == FIRST && std::mem::take(&mut self.lacks_catalog);
        let is_of_use = gives_catalog || self.lacking.len() < lacked;
        self.bases.extend(is_of_use.then(|| base.clone()));
        is_of_use && self.floor().is_some()
    }

    /// The epoch of its oldest base, if it is complete.
    pub fn floor(&self) -> Option<Epoch> {
        let is_complete = self.lacking.is_empty() && !self.lacks_catalog;
        self.bases.iter().map(|base| base.name.epoch).min().filter(|_| is_complete)
    }

    /// The first epoch for which all its bases serve.
    pub fn start(&self) -> Epoch {
        self.bases.iter().map(|base| base.epoch).max().unwrap_or_default()
    }

    /// The partitions that hold what it lacks, under a shape.
    pub fn lacking_partitions(&self, shape: Option<&Arc<Shape>>) -> BTreeSet<PartitionId> {
        let owners = self.lacking.iter().filter_map(|&slot| shape?.owner(slot));
        owners.chain(self.lacks_catalog.then_some(FIRST)).collect()
    }
}

impl Base {
    async fn read(objects: &Objects, name: BaseName, suspects: &BTreeSet<String>) -> Result<Base> {
        let base = Base::of(name, objects.get(&name.manifest()).await?);
        let base = base.with_context(|| format!("cannot read `{}`", name.manifest()))?;
        let listed = objects.list(&name.pages(), |number| number.parse::<u32>().ok()).await?;
        let listed = BTreeSet::from_iter(listed);
        if let Some(number) = (0..base.build_pages().end).find(|it| !listed.contains(it)) {
            bail!(Flaw::Missing(name.page(number)));
        }
        objects.verify(base.page_names().filter(|page| suspects.contains(page)), drop).await?;
        Ok(base)
    }

    fn of(name: BaseName, manifest: Manifest) -> Result<Base> {
        let (mut head, mut slot_hashes): (SnapshotHead, _) =
            (unpack(&manifest.head)?, BTreeMap::new());
        let hash_key =
            HashKey::of_reader(head.hash_key[..].try_into().context("it has no hash key")?);
        let (mut shapes, mut parts, mut start) = (Vec::new(), Vec::new(), Slot(0));
        for part in &manifest.earlier_parts {
            let (mut head, end): (SnapshotHead, _) =
                (unpack(&part.head)?, Slot(part.end_slot.try_into()?));
            let (shape, hashes) = take_slots(&mut head, name.partition)?;
            slot_hashes.extend(hashes.into_iter().filter(|it| (start..end).contains(&it.0)));
            shapes.push(shape);
            parts.push((Epoch(head.epoch), end));
            start = end;
        }
        let (shape, mut hashes) = take_slots(&mut head, name.partition)?;
        let (epoch, rows_hash) = (Epoch(head.epoch), hashes.values().copied().sum());
        slot_hashes.append(&mut hashes.split_off(&start));
        shapes.push(shape);
        let (shape, is_owner) =
            (shapes.remove(0), |it: &Shape, slot| it.owner(slot) == Some(name.partition));
        let is_lost =
            |&slot: &Slot| shapes.iter().any(|it| !is_owner(it, slot)) && is_owner(&shape, slot);
        let lost = Slot::all().filter(is_lost).collect();
        let shape = shape.into();
        Ok(Base {
            name,
            manifest,
            epoch,
            head,
            rows_hash,
            shape,
            parts,
            lost,
            hash_key,
            slot_hashes,
        })
    }

    /// That of the slot's rows.
    pub(crate) fn epoch_of(&self, slot: Slot) -> Epoch {
        let at = self.parts.partition_point(|&(_, end)| end <= slot);
        self.parts.get(at).map_or(self.epoch, |&(epoch, _)| epoch)
    }

    /// Without its code.
    pub(crate) fn catalog(&self) -> Result<Catalog> {
        let stored = self.head.catalog.as_ref().context("the base has no catalog")?;
        let (format, newest) = (stored.format, codec::FORMAT_VERSION);
        ensure!(format <= newest, "the backup has format {format}: use the release that wrote it");
        codec::decode(&stored.value).context("cannot decode the catalog")
    }

    pub(crate) async fn code(&self, objects: &Objects, digest: Digest) -> Result<Bytes> {
        let number = self.head.builds.iter().position(|it| it[..] == digest.0);
        let number = number.with_context(|| format!("the base lacks the build {digest}"))? as u32;
        let page = objects.get_bytes(&self.name.page(self.build_pages().start + number));
        Ok(decompress(&page.await?)?)
    }

    /// Its pages may also have rows of a slot that is being moved, which do not count.
    fn owns(&self, slot: Slot) -> bool {
        self.shape.owner(slot) == Some(self.name.partition) && !self.lost.contains(&slot)
    }

    pub(crate) fn section_pages(&self, section: Section) -> Range<u32> {
        let Manifest { row_pages, receipt_pages, record_pages, .. } = self.manifest;
        let counts = [row_pages, receipt_pages, record_pages];
        let start = counts[..section as usize].iter().sum();
        start..start + counts[section as usize]
    }

    /// They are its last.
    pub(crate) fn build_pages(&self) -> Range<u32> {
        let start = self.section_pages(Section::Records).end;
        start..start + if self.name.partition == FIRST { self.head.builds.len() as u32 } else { 0 }
    }

    pub(crate) fn page_names(&self) -> impl Iterator<Item = String> {
        (0..self.build_pages().end).map(|number| self.name.page(number))
    }
}

/// Takes the slot map out of a head, and the hashes of the slots that the partition owns.
fn take_slots(
    head: &mut SnapshotHead,
    partition: PartitionId,
) -> Result<(Shape, BTreeMap<Slot, StateHash>)> {
    let shape =
        head.config.as_mut().and_then(|it| it.shape.take()).context("it has no slot map")?;
    let mut hashes = BTreeMap::new();
    for stated in std::mem::take(&mut head.slot_hashes) {
        hashes.insert(Slot(stated.slot.try_into()?), hash_from(&stated.hash)?);
    }
    hashes.retain(|&slot, _| shape.owner(slot) == Some(partition));
    Ok((shape, hashes))
}
