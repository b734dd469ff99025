//! Two clusters that were started from the same folders, at the same addresses, are *twins*.
//!
//! Each takes itself for the original after a reboot, and nothing can tell it otherwise. The first to upload keeps the
//! target. The other stores a *dispute*, and nothing else. Until an operator settles that, both report a failure, the
//! history that they share is not pruned, and no restore takes the target's end for granted.

use std::{collections::BTreeSet, ops::Range};

use anyhow::Result;
use lockstep_executor::query::Unanswered;
use lockstep_model::{Epoch, Position};
use lockstep_portable::{Branch, Place, Progress, Segment};

use super::{Upload, stock::outline};
use crate::{history::History, inventory::entries, names, objects::or_flaw};

#[derive(Debug, thiserror::Error)]
#[error(
    "the target holds epochs that this cluster does not have, because it has lost writes or is a \
     copy, or a copy has taken the target. Keep that backup, and start another at a new target"
)]
pub struct Forked;

/// How a stretch of the target's log compares with the replica's.
enum Stretch {
    /// They have the same transactions, and so the same past.
    Shared,
    DiffersFrom(Epoch),
    /// It has no transaction that could be compared.
    Silent,
}

impl Upload {
    /// For a progress of another history than this replica's.
    pub(super) async fn dispute(&self, progress: &Progress) -> Result<()> {
        let (theirs, own) = (History::of(progress), self.history.borrow().clone());
        // A copy begins with a branch of its own. One at new addresses knows that it is not the original.
        let last = theirs.branches.last().filter(|it| !own.branches.contains(it));
        let (site, other) = (&self.setup.site, progress.site.as_ref());
        let may_be_original = site.is_same(other) || other.is_some_and(|it| site.moves < it.moves);
        let Some(last) = last.filter(|_| may_be_original) else { return Ok(()) };
        let epoch = own.fork(&theirs).unwrap_or(last.epoch);
        let store = |epoch| self.objects.put_bytes(&names::dispute(epoch), Default::default());
        // The search may fail. Of several disputes, the earliest counts.
        store(epoch).await?;
        match self.unlisted_fork(progress).await? {
            Some(earlier) if earlier < epoch => store(earlier).await,
            _ => Ok(()),
        }
    }

    /// Where the target's log first differs from the replica's, if their branches cannot tell. It bisects the segments.
    pub(super) async fn unlisted_fork(&self, progress: &Progress) -> Result<Option<Epoch>> {
        let own = self.history.borrow().clone();
        if own.shares_a_branch(&History::of(progress)) {
            return Ok(None);
        }
        let mut segments = self.objects.segments(self.setup.partition, Position::default()).await?;
        let mut names = Vec::new();
        while let Some(name) = segments.next().await?.filter(|it| it.range.start < own.end) {
            names.push(name);
        }
        let unsealed = Place::to_model(progress.sealed)..Place::to_model(progress.through);
        let mut fork = match self.judge(unsealed, Segment::default()).await? {
            Stretch::DiffersFrom(epoch) => Some(epoch),
            _ => None,
        };
        while !names.is_empty() {
            let middle = names.len() / 2;
            let name = names.remove(middle);
            let Ok(segment) = or_flaw(self.objects.get(&name.path()).await)? else { continue };
            match self.judge(name.range, segment).await? {
                Stretch::Shared => _ = names.drain(..middle),
                Stretch::DiffersFrom(epoch) => {
                    fork = fork.into_iter().chain([epoch]).min();
                    names.truncate(middle);
                }
                Stretch::Silent => {}
            }
        }
        Ok(fork)
    }

    async fn judge(&self, range: Range<Position>, segment: Segment) -> Result<Stretch> {
        let own = self.history.borrow().clone();
        let end = range.end.min(own.end);
        let (held, logged) =
            self.read_outline(range.start..end).await?.ok_or(Unanswered::NotServing)?;
        let (logged, mut stored) = (BTreeSet::from_iter(logged), BTreeSet::new());
        for block in &segment.blocks {
            stored.extend(outline(entries(block)?).filter(|it| held.contains(&it.0)));
        }
        let by_entries = stored.symmetric_difference(&logged).next().map(|it| it.0.epoch);
        let by_branch = History::on([Branch::to_model(segment.branch)], end).fork(&own);
        // A segment that was uploaded late names a branch that began after it.
        let by_branch = by_branch.filter(|it| it.start() < end);
        Ok(match by_entries.into_iter().chain(by_branch).min() {
            Some(epoch) => Stretch::DiffersFrom(epoch),
            // Where the replica's log has been trimmed, no earlier segment can be compared either.
            None if held.is_empty() || stored.iter().any(|it| it.1.is_some()) => Stretch::Shared,
            None => Stretch::Silent,
        })
    }
}
