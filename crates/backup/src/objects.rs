//! Reads and writes the objects of one founding. Each holds its founding, its own name and a checksum, so one
//! that is damaged, renamed or another cluster's is never believed.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lockstep_model::{PartitionId, Position, log};
pub use lockstep_portable::Label;
use lockstep_portable::Object;
use prost::Message;

use crate::{
    Pending, Target,
    names::{self, BaseName, SegmentName},
};

pub(crate) const CALLS_AT_ONCE: usize = 8;

#[derive(Clone)]
pub struct Objects {
    pub target: Arc<dyn Target>,
    pub founding: u64,
}

/// A partition's segments, by their ends.
pub(crate) struct Segments<'a> {
    objects: &'a Objects,
    partition: PartitionId,
    after: Position,
    /// Both have the next one last.
    groups: Vec<u64>,
    names: Vec<SegmentName>,
}

impl Objects {
    /// Those of whichever founding has labelled the target.
    pub async fn find(target: Arc<dyn Target>) -> Result<Option<(Objects, Label)>> {
        let Some(stored) = target.get(names::LABEL).await? else {
            let is_unused = target.list(names::PROGRESS).await?.is_empty();
            ensure!(is_unused, "the backup is incomplete: `{}` is missing", names::LABEL);
            return Ok(None);
        };
        let Object { founding, body, .. } = open(names::LABEL, stored)?;
        Ok(Some((Objects { target, founding }, Label::decode(body)?)))
    }

    /// Labels the target, unless it already holds this founding's backup.
    pub async fn claim(&self, label: Label) -> Result<()> {
        let Some((found, theirs)) = Objects::find(self.target.clone()).await? else {
            return self.put(names::LABEL, &label).await;
        };
        ensure!(
            found.founding == self.founding,
            "it holds the backup of another cluster ({}, founding {:016x}). Choose another folder or \
             prefix. A restored or migrated cluster needs its own too",
            theirs.cluster,
            found.founding
        );
        Ok(())
    }

    pub(crate) fn put(&self, name: &str, message: &impl Message) -> Pending<()> {
        self.put_bytes(name, message.encode_to_vec().into())
    }

    pub(crate) fn put_bytes(&self, name: &str, body: Bytes) -> Pending<()> {
        let object = Object { founding: self.founding, name: name.into(), body };
        let mut stored = Vec::with_capacity(object.encoded_len() + size_of::<u32>());
        object.encode(&mut stored).expect("a vector grows");
        stored.extend(crc32fast::hash(&stored).to_le_bytes());
        self.target.put(name, stored.into())
    }

    pub(crate) async fn get<M: Message + Default>(&self, name: &str) -> Result<M> {
        decode(name, self.get_bytes(name).await?)
    }

    pub(crate) async fn get_if_any<M: Message + Default>(&self, name: &str) -> Result<Option<M>> {
        let Some(stored) = self.target.get(name).await? else { return Ok(None) };
        decode(name, body_of(name, stored, self.founding)?).map(Some)
    }

    pub(crate) fn get_bytes(&self, name: &str) -> Pending<Bytes> {
        let (stored, name, founding) = (self.target.get(name), name.to_owned(), self.founding);
        let check = move |stored: Result<Option<Bytes>>| {
            let missing = || format!("the backup is incomplete: `{name}` is missing");
            body_of(&name, stored?.with_context(missing)?, founding)
        };
        stored.map(check).boxed()
    }

    /// What `parse` makes of the names in a folder.
    pub(crate) async fn list<T>(
        &self,
        folder: &str,
        parse: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<T>> {
        Ok(self.target.list(folder).await?.iter().filter_map(|name| parse(name)).collect())
    }

    /// The partition's bases that have a manifest, or that have pages: it depends on `folder`.
    pub(crate) async fn bases_of(
        &self,
        folder: &str,
        partition: PartitionId,
    ) -> Result<Vec<BaseName>> {
        self.list(&format!("{folder}/{partition}"), |name| BaseName::parse(partition, name)).await
    }

    /// Those of all partitions, oldest first.
    pub(crate) async fn bases(&self, folder: &str) -> Result<Vec<BaseName>> {
        let partitions = stream::iter(self.list(folder, names::partition).await?);
        let lists = partitions.map(|it| self.bases_of(folder, it)).buffered(CALLS_AT_ONCE);
        let mut bases = lists.try_concat().await?;
        bases.sort();
        Ok(bases)
    }

    /// Those that end later than `after`.
    pub(crate) async fn segments(
        &self,
        partition: PartitionId,
        after: Position,
    ) -> Result<Segments<'_>> {
        let mut groups: Vec<u64> =
            self.list(&SegmentName::folder(partition), |it| it.parse().ok()).await?;
        groups.retain(|&group| group >= SegmentName::group(after));
        groups.sort_by(|a, b| b.cmp(a));
        Ok(Segments { objects: self, partition, after, groups, names: Vec::new() })
    }

    pub(crate) async fn delete(&self, names: impl IntoIterator<Item = String>) -> Result<()> {
        let deletions = stream::iter(names).map(|name| self.target.delete(&name));
        deletions.buffered(CALLS_AT_ONCE).try_collect().await
    }

    pub(crate) async fn delete_pages(&self, base: BaseName) -> Result<()> {
        self.delete(self.list(&base.pages(), |name| Some(base.page(name.parse().ok()?))).await?)
            .await
    }
}

impl Segments<'_> {
    pub async fn next(&mut self) -> Result<Option<SegmentName>> {
        while self.names.is_empty()
            && let Some(group) = self.groups.pop()
        {
            let folder = format!("{}/{group}", SegmentName::folder(self.partition));
            self.names =
                self.objects.list(&folder, |it| SegmentName::parse(self.partition, it)).await?;
            self.names.retain(|name| name.range.end > self.after);
            self.names.sort_by_key(|name| std::cmp::Reverse((name.range.end, name.range.start)));
        }
        Ok(self.names.pop())
    }
}

fn open(name: &str, stored: Bytes) -> Result<Object> {
    let whole =
        stored.split_last_chunk().filter(|(it, sum)| crc32fast::hash(it).to_le_bytes() == **sum);
    let object = whole.and_then(|(encoded, _)| Object::decode(stored.slice_ref(encoded)).ok());
    let object =
        object.with_context(|| format!("the backup is damaged: `{name}` fails its checksum"))?;
    ensure!(
        object.name == name,
        "the backup is damaged: `{name}` was written as `{}`",
        object.name
    );
    Ok(object)
}

fn body_of(name: &str, stored: Bytes, founding: u64) -> Result<Bytes> {
    let object = open(name, stored)?;
    ensure!(
        object.founding == founding,
        "`{name}` belongs to the backup of another cluster (founding {:016x}, not {founding:016x})",
        object.founding
    );
    Ok(object.body)
}

fn decode<M: Message + Default>(name: &str, body: Bytes) -> Result<M> {
    M::decode(body).with_context(|| format!("the backup is damaged: cannot decode `{name}`"))
}

/// Whether what was read under the branch `known`, up to `through`, goes beyond the start of a `later` branch.
/// Those epochs are then of a history that the cluster has given up.
pub(crate) fn has_forked(known: log::Branch, through: Position, later: log::Branch) -> bool {
    known != later && known.epoch <= later.epoch && through > later.epoch.start()
}
