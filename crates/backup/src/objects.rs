//! Reads and writes the objects of one founding. Each holds its founding, its own name and a checksum, so one
//! that is damaged, renamed or another cluster's is never believed.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lockstep_model::{PartitionId, Position};
pub use lockstep_portable::Label;
use lockstep_portable::{Object, Progress, Promise};
use prost::Message;

use crate::{
    Pending, Target, Undeletable,
    names::{self, BaseName, Gap, Reached, SegmentName},
};

pub(crate) const CALLS_AT_ONCE: usize = 8;
/// Each change of the uploader can leave two copies of a progress that tell more than the next.
const KEPT_COPIES: usize = 64;
/// Far more than a backup needs of one folder. It bounds what a server can make this process hold.
const MAX_LISTED: usize = 2_000_000;

#[derive(Clone)]
pub struct Objects {
    pub target: Arc<dyn Target>,
    pub founding: u64,
}

/// What is wrong with an object. Any other error is the target's, and may pass.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Flaw {
    #[error("the backup is incomplete: `{0}` is missing")]
    Missing(String),
    #[error("the backup is incomplete: the segment in `{0}` that holds position {1} is missing")]
    MissingSegment(String, Position),
    #[error("the backup is damaged: `{0}` {1}")]
    Damaged(String, String),
    #[error("`{0}` belongs to the backup of another cluster (founding {1:016x}, not {2:016x})")]
    Foreign(String, u64, u64),
}

/// Tells an object's flaw from the target's failure.
pub(crate) fn or_flaw<T>(result: Result<T>) -> Result<Result<T, Flaw>> {
    result.map(Ok).or_else(|error| error.downcast().map(Err))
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
    pub(crate) fn put(&self, name: &str, message: &impl Message) -> Pending<()> {
        self.put_bytes(name, message.encode_to_vec().into())
    }

    pub(crate) fn put_bytes(&self, name: &str, body: Bytes) -> Pending<()> {
        self.target.put(name, self.wrap(name, body))
    }

    pub(crate) fn create(&self, name: &str, message: &impl Message) -> Pending<bool> {
        self.target.create(name, self.wrap(name, message.encode_to_vec().into()))
    }

    fn wrap(&self, name: &str, body: Bytes) -> Bytes {
        let object = Object { founding: self.founding, name: name.into(), body };
        let mut stored = Vec::with_capacity(object.encoded_len() + size_of::<u32>());
        object.encode(&mut stored).expect("a vector grows");
        stored.extend(crc32fast::hash(&stored).to_le_bytes());
        stored.into()
    }

    /// The number of the last promise that is stored.
    pub(crate) async fn last_promise_number(&self) -> Result<Option<u64>> {
        let mut last = None;
        self.each_name(names::PROMISES, |name| last = last.max(name.parse().ok())).await?;
        Ok(last)
    }

    /// With its number.
    pub(crate) async fn last_promise(&self) -> Result<Option<(u64, Result<Promise, Flaw>)>> {
        let Some(number) = self.last_promise_number().await? else { return Ok(None) };
        Ok(Some((number, or_flaw(self.get(&names::promise(number)).await)?)))
    }

    /// Of each partition's copies of progresses: the furthest of all, and the furthest before each of its `gaps`.
    /// Segments and later copies tell all that the others do, and failed deletions may have left any number of those.
    pub(crate) async fn copies(&self, gaps: &[Gap]) -> Result<Vec<Reached>> {
        let mut stretches = BTreeMap::<_, BTreeMap<_, _>>::new();
        let mut keep = |copy: Reached| {
            let SegmentName { partition, range, .. } = &copy.0;
            let later =
                gaps.iter().filter(|it| it.partition == *partition && range.start.epoch < it.to);
            let kept = stretches.entry((*partition, later.count())).or_default();
            kept.insert((copy.extent(), range.start, copy.path()), copy);
            if kept.len() > KEPT_COPIES {
                kept.pop_first();
            }
        };
        self.each_name(names::REACHED, |name| Reached::parse(name).into_iter().for_each(&mut keep))
            .await?;
        Ok(stretches.into_values().flat_map(BTreeMap::into_values).collect())
    }

    /// The partition's three marks.
    pub(crate) async fn marks(
        &self,
        partition: PartitionId,
    ) -> Result<Vec<Result<Progress, Flaw>>> {
        let read = async |zone| or_flaw(self.get(&names::mark(partition, zone)).await);
        futures::future::try_join_all(lockstep_model::Zone::ALL.map(read)).await
    }

    /// The furthest of the partition's `marks` and `copies` that is sound, if that is further than `known`.
    pub(crate) async fn progress_beyond(
        &self,
        (partition, known): (PartitionId, &Progress),
        marks: &[Result<Progress, Flaw>],
        copies: &[Reached],
    ) -> Result<Option<Progress>> {
        let extent_of = |progress: &Progress| Reached::of(partition, progress).extent();
        let further = marks.iter().flatten().filter(|it| extent_of(it) > extent_of(known));
        let mut found = further.max_by_key(|it| extent_of(it)).cloned();
        let extent = extent_of(found.as_ref().unwrap_or(known));
        let further =
            copies.iter().filter(|it| it.0.partition == partition && it.extent() > extent);
        let mut further = Vec::from_iter(further);
        further.sort_by_key(|it| it.extent());
        for name in further.into_iter().rev() {
            if let Ok(copy) = or_flaw(self.get::<Progress>(&name.path()).await)? {
                found = Some(copy);
                break;
            }
        }
        // Only the progress itself shows whether a replica of an earlier release has uploaded since.
        let Progress { first_promise, last_promise, has_marks, .. } = *known;
        Ok(found.map(|it| Progress { first_promise, last_promise, has_marks, ..it }))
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
            body_of(&name, stored?.ok_or_else(|| Flaw::Missing(name.clone()))?, founding)
        };
        stored.map(check).boxed()
    }

    /// Reads the objects only for their checksums, and tells `count` the size of each.
    pub(crate) async fn verify(
        &self,
        names: impl Iterator<Item = String>,
        count: impl Fn(usize),
    ) -> Result<()> {
        let bodies = stream::iter(names).map(|name| self.get_bytes(&name)).buffered(CALLS_AT_ONCE);
        bodies.map_ok(|body| count(body.len())).try_collect().await
    }

    /// What `parse` makes of the names in a folder.
    pub(crate) async fn list<T>(
        &self,
        folder: &str,
        parse: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<T>> {
        let (mut listing, mut found) = (self.target.list(folder), Vec::new());
        while let Some(names) = listing.try_next().await? {
            found.extend(names.iter().filter_map(|name| parse(name)));
            ensure!(found.len() <= MAX_LISTED, "`{folder}` lists over {MAX_LISTED} objects");
        }
        Ok(found)
    }

    async fn each_name(&self, folder: &str, mut take: impl FnMut(&str)) -> Result<()> {
        let page = |names: Vec<String>| names.iter().for_each(|name| take(name));
        self.target.list(folder).map_ok(page).try_collect().await
    }

    /// Deletes the objects in a folder whose names `is_spare` chooses.
    pub(crate) async fn sweep(&self, folder: &str, is_spare: impl Fn(&str) -> bool) -> Result<()> {
        let mut listing = self.target.list(folder);
        while let Some(names) = listing.try_next().await? {
            let spare = names.into_iter().filter(|name| is_spare(name));
            self.delete(spare.map(|name| format!("{folder}/{name}"))).await?;
        }
        Ok(())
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
        deletions.buffered(CALLS_AT_ONCE).try_collect::<()>().await.context(Undeletable)
    }

    /// The same, but it also fails if the target only pretends to. That takes one more read.
    pub(crate) async fn delete_surely(&self, names: &[String]) -> Result<()> {
        self.delete(names.iter().cloned()).await?;
        match names.first() {
            Some(name) if self.target.get(name).await?.is_some() => {
                Err(anyhow::anyhow!("`{name}` is still there after its deletion")
                    .context(Undeletable))
            }
            _ => Ok(()),
        }
    }

    pub(crate) async fn delete_pages(&self, base: BaseName) -> Result<()> {
        self.sweep(&base.pages(), |name| name.parse::<u32>().is_ok()).await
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

pub(crate) fn open(name: &str, stored: Bytes) -> Result<Object, Flaw> {
    let whole =
        stored.split_last_chunk().filter(|(it, sum)| crc32fast::hash(it).to_le_bytes() == **sum);
    match whole.and_then(|(encoded, _)| Object::decode(stored.slice_ref(encoded)).ok()) {
        Some(object) if object.name == name => Ok(object),
        Some(object) => {
            Err(Flaw::Damaged(name.into(), format!("was written as `{}`", object.name)))
        }
        None => Err(Flaw::Damaged(name.into(), "fails its checksum".into())),
    }
}

fn body_of(name: &str, stored: Bytes, founding: u64) -> Result<Bytes> {
    let object = open(name, stored)?;
    ensure!(object.founding == founding, Flaw::Foreign(name.into(), object.founding, founding));
    Ok(object.body)
}

fn decode<M: Message + Default>(name: &str, body: Bytes) -> Result<M> {
    Ok(M::decode(body).map_err(|_| Flaw::Damaged(name.into(), "cannot be decoded".into()))?)
}
