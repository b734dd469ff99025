//! Damage inside pages and segments, which no listing shows.
//!
//! Whoever reads an object back and finds it damaged stores a *suspicion* that names it. Every inventory then reads that
//! object before it relies on it, and counts it as lost if it is damaged still. So one bad read condemns nothing, and
//! an object that is put back counts again.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use lockstep_model::Epoch;
use lockstep_portable::{Branch, Segment};
use prost::Message;

use super::{FIRST, Inventory, Plan, Unrestorable};
use crate::{
    history::History,
    names::{self, SegmentName},
    objects::{Flaw, or_flaw},
};

/// A segment may have 16 MB.
const READS_AT_ONCE: usize = 4;

/// The sizes of the objects that have been read back, by name.
pub type Sound = BTreeMap<String, usize>;

impl Inventory {
    /// The plan for an epoch, if there is one and all its objects are sound. Any damage is made known in the target.
    /// `on_sound` hears of each object that is added to `sound`.
    pub async fn sound_plan(
        &mut self,
        epoch: Epoch,
        sound: &mut Sound,
        on_sound: impl Fn(),
    ) -> Result<Option<Plan>> {
        let plan = match self.plan(epoch).await {
            Err(error) if error.is::<Unrestorable>() || error.is::<Flaw>() => return Ok(None),
            plan => plan?,
        };
        match self.read_back(&plan, sound, on_sound).await? {
            Some(flaw) => self.suspect(&flaw).await.map(|()| None),
            None => Ok(Some(plan)),
        }
    }

    /// Reads the plan's pages and segments, but for those that are known to be sound. Gives the first flaw.
    pub async fn read_back(
        &self,
        plan: &Plan,
        sound: &mut Sound,
        on_sound: impl Fn(),
    ) -> Result<Option<Flaw>> {
        // New segments come last, so that another try begins with the object that could not be read.
        let mut segments = Vec::from_iter(plan.pieces.iter().map(|it| &it.segment));
        segments.sort_by_key(|it| it.range.end);
        let segments = segments.into_iter().map(|it| (it.path(), Some(it)));
        let pages = plan.bases.iter().flat_map(|base| base.page_names()).map(|it| (it, None));
        let unread = Vec::from_iter(pages.chain(segments).filter(|it| !sound.contains_key(&it.0)));
        let read = async |(name, segment): (String, Option<&SegmentName>)| {
            let bytes = match segment {
                Some(segment) => self.read_segment(segment).await?,
                None => self.objects.get_bytes(&name).await?.len(),
            };
            Ok((name, bytes))
        };
        let mut results = stream::iter(unread).map(read).buffered(READS_AT_ONCE);
        while let Some(result) = results.next().await {
            match or_flaw(result)? {
                Ok((name, bytes)) => sound.insert(name, bytes),
                Err(flaw) => return Ok(Some(flaw)),
            };
            on_sound();
        }
        Ok(None)
    }

    /// Tells all later inventories of a flaw, unless listings do.
    async fn suspect(&self, flaw: &Flaw) -> Result<()> {
        let (Flaw::Damaged(name, _) | Flaw::Foreign(name, ..)) = flaw else { return Ok(()) };
        let stored = self.objects.put_bytes(&names::suspicion(name), Default::default()).await;
        stored.map_err(|error| error.context(flaw.to_string()))
    }

    /// It reads only a suspect.
    pub(super) async fn flaw_of_segment(&self, name: &SegmentName) -> Result<Option<Flaw>> {
        if self.suspects.is_empty() || !self.suspects.contains(&name.path()) {
            return Ok(None);
        }
        Ok(or_flaw(self.read_segment(name).await)?.err())
    }

    /// Gives its size. A copy of the cluster may have stored one before it noticed the original.
    async fn read_segment(&self, name: &SegmentName) -> Result<usize> {
        let segment: Segment = self.objects.get(&name.path()).await?;
        let history = History::on([Branch::to_model(segment.branch)], name.range.end);
        ensure!(
            self.progress.get(&FIRST).is_none_or(|it| history.fork(&History::of(it)).is_none()),
            Flaw::Damaged(name.path(), "is of another history".into())
        );
        Ok(segment.encoded_len())
    }
}
