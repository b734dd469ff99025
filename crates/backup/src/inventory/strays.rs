//! Tells the segments of the backup's own history from those that a twin of the cluster has left behind.
//!
//! Each segment begins where a stored progress had sealed the log. So the names alone give a *chain*, from the progress
//! backwards. Any other segment is a *stray*: its writer was overtaken, or has yet to store its progress, or never will.
//!
//! Invariant: a stray counts only where the chain has nothing, and only if no progress contradicts its branch.

use std::ops::Range;

use anyhow::Result;
use lockstep_model::{PartitionId, Position};
use lockstep_portable::{Branch, Place, Segment};

use super::Inventory;
use crate::{history::History, names::SegmentName, objects::or_flaw};

impl Inventory {
    /// Those that count and end later than `after`, by their ends.
    pub(super) async fn segments(
        &self,
        partition: PartitionId,
        after: Position,
    ) -> Result<Vec<SegmentName>> {
        let (mut listing, mut all) = (self.objects.segments(partition, after).await?, Vec::new());
        while let Some(name) = listing.next().await? {
            all.push(name);
        }
        let sealed = Place::to_model(self.progress.get(&partition).and_then(|it| it.sealed));
        // What the chain holds without a break, as far as it has been followed, and what it held before each break.
        let (mut held, mut later) = (sealed..self.through(partition), Vec::new());
        let (mut counted, mut strays) = (Vec::new(), Vec::new());
        for rivals in all.chunk_by(|a, b| a.range.end == b.range.end).rev() {
            for name in rivals {
                let Range { start, end } = name.range;
                let is_suspect = !self.suspects.is_empty() && self.suspects.contains(&name.path());
                if start > sealed {
                    // It follows a progress that is newer than the inventory's.
                    counted.push(name.clone());
                } else if end > held.start || is_suspect {
                    strays.push(name);
                } else if (end == held.start && rivals.len() == 1) || !self.is_twins(name).await? {
                    if end < held.start {
                        later.push(std::mem::replace(&mut held, start..end));
                    }
                    held.start = start;
                    counted.push(name.clone());
                }
            }
        }
        later.push(held);
        for name in strays {
            let needed = name.range.start.max(after)..name.range.end;
            let is_spare = later.iter().any(|it| it.start <= needed.start && needed.end <= it.end);
            if !is_spare && !self.is_twins(name).await? {
                counted.push(name.clone());
            }
        }
        counted.sort_by_key(|name| (name.range.end, name.range.start));
        Ok(counted)
    }

    /// Whether a log that is on this branch at `end` has left the history of the progresses.
    pub(super) fn is_contradicted(&self, branch: Option<Branch>, end: Position) -> bool {
        let history = History::on([Branch::to_model(branch)], end);
        self.progress.values().any(|it| history.fork(&History::of(it)).is_some())
    }

    /// One with a flaw is left to whoever needs its contents.
    async fn is_twins(&self, name: &SegmentName) -> Result<bool> {
        let (path, judged) = (name.path(), || self.judged.lock().expect("no thread has panicked"));
        if let Some(&is_twins) = judged().get(&path) {
            return Ok(is_twins);
        }
        let segment = or_flaw(self.objects.get::<Segment>(&path).await)?;
        let is_twins = segment.is_ok_and(|it| self.is_contradicted(it.branch, name.range.end));
        judged().insert(path, is_twins);
        Ok(is_twins)
    }
}
