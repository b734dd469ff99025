//! How a commit that waits for room gets it by a [`Clearing`].

use std::sync::MutexGuard;

use lockstep_model::store::{Clearing, Fault, PlanClearing, StateStore, View};

use super::{
    TableStore, block,
    space::{LAST_BYTES, Space},
};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Permission {
    #[default]
    Unwanted,
    Wanted,
    Given,
}

/// It lasts as long as one commit.
pub struct Clearer<'a> {
    store: &'a TableStore,
    plan: Option<PlanClearing<'a>>,
    /// With the bytes that it frees, until it has been done.
    planned: Option<(Clearing<'a>, u64)>,
    /// By the commit, so far.
    pub written_bytes: u64,
    pub is_for_checkpoint: bool,
}

impl TableStore {
    pub(super) fn permission(&self) -> MutexGuard<'_, Permission> {
        self.permission.lock().expect("no thread has panicked")
    }
}

impl<'a> Clearer<'a> {
    pub fn new(store: &'a TableStore, plan: Option<PlanClearing<'a>>) -> Clearer<'a> {
        Clearer { store, is_for_checkpoint: plan.is_some(), plan, planned: None, written_bytes: 0 }
    }

    /// Asks for permission if the commit would then fit, and clears once it has that.
    pub fn try_to_clear(&mut self, space: &Space) -> Result<(), Fault> {
        if let Some(plan) = self.plan.take() {
            let (clearing, mut freed_bytes) = (plan()?, 0);
            for &key in &clearing.deleted {
                let old = self.store.get(key)?;
                freed_bytes += old.map_or(0, |old| block::entry_bytes((key, Some(&old))) as u64);
            }
            self.planned = Some((clearing, freed_bytes)).filter(|_| freed_bytes > 0);
        }
        let Some((clearing, freed_bytes)) = &self.planned else { return Ok(()) };
        let free_bytes = space.free_bytes + self.written_bytes + freed_bytes;
        // Tables add their indexes and filters.
        let fits = Space { free_bytes, ..*space }.above_floor() > clearing.commit_bytes / 8 * 9;
        let next = if fits { Permission::Wanted } else { Permission::Unwanted };
        let is_given = std::mem::replace(&mut *self.store.permission(), next) == Permission::Given;
        if fits && is_given {
            tracing::warn!("freeing deleted rows ahead of a checkpoint that does not fit");
            self.clear(clearing)?;
            self.withdraw();
        }
        Ok(())
    }

    /// Deletions take room too, so they go in pieces, between which merges free some.
    fn clear(&self, clearing: &Clearing) -> Result<(), Fault> {
        let mut keys = clearing.deleted.iter().peekable();
        while keys.peek().is_some() {
            let mut room = (self.store.space()?.beside_merge() / 2).max(LAST_BYTES / 4) as i64;
            let piece = std::iter::from_fn(|| {
                let deletion = (*keys.next_if(|_| room > 0)?, None);
                room -= block::entry_bytes(deletion) as i64;
                Some(deletion)
            });
            self.store.commit(&mut piece.chain([clearing.mark]))?;
        }
        Ok(())
    }

    fn withdraw(&mut self) {
        if self.planned.take().is_some() {
            *self.store.permission() = Permission::Unwanted;
        }
    }
}

impl Drop for Clearer<'_> {
    fn drop(&mut self) {
        self.withdraw();
    }
}
