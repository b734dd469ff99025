//! Two clusters that were started from the same folders, at the same addresses, are *twins*.
//!
//! Each takes itself for the original after a reboot, and nothing can tell it otherwise. The first to upload keeps the
//! target. The other stores a *dispute*, and nothing else. Until an operator settles that, both report a failure, the
//! history that they share is not pruned, and no restore takes the target's end for granted.

use anyhow::Result;
use lockstep_portable::Progress;

use super::Upload;
use crate::{history::History, names};

#[derive(Debug, thiserror::Error)]
#[error(
    "the target holds epochs that this cluster does not have, because it has lost writes or is a \
     copy, or a copy has taken the target. Keep that backup, and start another at a new target"
)]
pub struct Forked;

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
        self.objects.put_bytes(&names::dispute(epoch), Default::default()).await
    }
}
