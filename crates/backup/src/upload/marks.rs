//! Keeps the *marks*, by which a restore knows where the backup ends, whatever number of objects has been lost.
//!
//! An object that is written once leaves no trace when it is lost: the target is just as it was before. One that is
//! overwritten does, since it must always be there. The progress is such an object, but a sibling's late write can set
//! it back. So each of the three replicas also has a mark, which only it overwrites, with each progress before storing that.
//!
//! Invariant: a progress says that there are marks only once all three have been stored.

use anyhow::Result;
use lockstep_model::{Time, Zone};
use lockstep_portable::Progress;

use super::Upload;
use crate::{
    names,
    objects::{Flaw, or_flaw},
};

impl Upload {
    /// Now and then, it also stores those of the siblings that are missing or damaged. `tended_at` is when it last has.
    pub(super) async fn mark(
        &self,
        progress: &mut Progress,
        tended_at: &mut Option<Time>,
    ) -> Result<()> {
        let (partition, own, now) = (self.setup.partition, self.setup.zone, self.host.now());
        let is_due = tended_at.is_none_or(|at| now - at >= self.setup.tuning.min_turn);
        if !std::mem::replace(&mut progress.has_marks, true) || is_due {
            for zone in Zone::ALL.into_iter().filter(|&it| it != own) {
                let name = names::mark(partition, zone);
                match or_flaw(self.objects.get::<Progress>(&name).await)? {
                    Ok(_) => {}
                    Err(Flaw::Missing(_)) => _ = self.objects.create(&name, progress).await?,
                    Err(_) => self.objects.put(&name, progress).await?,
                }
            }
            *tended_at = Some(now);
        }
        self.objects.put(&names::mark(partition, own), progress).await
    }
}
