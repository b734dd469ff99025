//! Uploads bases. A new one spares a restore the changes before it, and lets those be deleted in time.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use lockstep_executor::query::Unanswered;
use lockstep_model::{Epoch, log};
use lockstep_portable::{Label, Manifest, Place, Progress};

use super::{Job, Upload, pages::Copied, turn::MAX_DOUBLINGS};
use crate::{
    history::History,
    names::{self, BaseName},
    objects::or_flaw,
};

/// The partition's newest base.
#[derive(Clone, Copy)]
struct Newest {
    name: BaseName,
    /// The progress's `change_bytes` at which it is to be renewed.
    renewal_bytes: u64,
}

impl Upload {
    pub(super) async fn upload_bases(&self) {
        let tuning = &self.setup.tuning;
        let (mut rest, mut newest, mut answered_at) = (tuning.interval / 4, None, self.host.now());
        loop {
            self.host.sleep(rest).await;
            let renewed = match self.renew_base(&mut newest).await {
                Err(refusal) if refusal.is::<Unanswered>() => {
                    let refused_for = self.host.now() - answered_at;
                    if refused_for >= self.snapshot_patience() {
                        self.turns_given_up.update(|it| it + 1);
                        self.gives_up.set(true);
                    }
                    Err(if refused_for >= tuning.gap_timeout && self.is_wanted(newest) {
                        anyhow!("it cannot take a base: {refusal}")
                    } else {
                        refusal
                    })
                }
                renewed => {
                    answered_at = self.host.now();
                    renewed
                }
            };
            rest = match self.note(Job::Bases, renewed) {
                Some(()) => tuning.interval / 4,
                None => tuning.min_turn.min(2 * rest),
            };
        }
    }

    /// How long it waits for a snapshot before it gives up the turn. Its siblings may fare no better, so that grows.
    pub(super) fn snapshot_patience(&self) -> Duration {
        self.setup.tuning.min_turn * (2 << self.turns_given_up.get().min(MAX_DOUBLINGS))
    }

    async fn renew_base(&self, newest: &mut Option<Newest>) -> Result<()> {
        if self.is_due(*newest) && self.is_sibling_basing().await? {
            return Ok(());
        }
        // A sibling may have taken one, or the target may have lost it.
        if self.is_due(*newest) || (self.has_turn.get() && self.wanted_after().is_some()) {
            *newest = self.look().await?;
        }
        if self.is_due(*newest) {
            self.objects.get::<Label>(names::LABEL).await?;
            self.with_notice(self.take_base()).await?;
            self.turns_given_up.set(0);
        }
        Ok(())
    }

    async fn look(&self) -> Result<Option<Newest>> {
        let all = self.objects.bases_of(names::BASES, self.setup.partition).await?;
        let Some(name) = all.into_iter().max() else { return Ok(None) };
        let manifest = or_flaw(self.objects.get(&name.manifest()).await)?.ok();
        Ok(manifest.map(|Manifest { bytes, change_bytes, .. }| Newest {
            name,
            renewal_bytes: change_bytes + self.setup.tuning.min_renewal_bytes.max(bytes / 2),
        }))
    }

    fn is_due(&self, newest: Option<Newest>) -> bool {
        let standing = self.standing.get();
        let max_age = self.setup.tuning.max_base_age.min(self.setup.plan.retention());
        let is_old = |Newest { name, renewal_bytes }| {
            standing.time >= name.time + max_age
                || self.progress.borrow().change_bytes >= renewal_bytes
        };
        self.has_turn.get()
            && self.is_active(&standing)
            && newest.is_none_or(|newest| newest.name.epoch < standing.admitted)
            && (self.is_wanted(newest) || newest.is_some_and(is_old))
    }

    /// Whether a restore of the present needs another.
    fn is_wanted(&self, newest: Option<Newest>) -> bool {
        newest.map(|newest| newest.name.epoch).is_none_or(|epoch| {
            epoch.next().0 < self.progress.borrow().resumed_epoch
                || Some(epoch) <= self.wanted_after()
        })
    }

    /// Set if the last promise asks this partition for a base.
    fn wanted_after(&self) -> Option<Epoch> {
        let (promise, partition) = (self.promise.borrow(), u32::from(self.setup.partition.0));
        let wanted = promise.1.as_ref()?.wanted.iter().find(|it| it.partition == partition);
        wanted.map(|it| Epoch(it.after_epoch))
    }

    async fn take_base(&self) -> Result<()> {
        let restored_at = self.standing.get().restored_at;
        let base = self.copy_base().await?;
        for &(epoch, branch) in &base.snapshots {
            self.await_changes(epoch, branch).await?;
        }
        // A repair may have overruled its rows.
        ensure!(self.standing.get().restored_at == restored_at, Unanswered::NoSnapshot);
        self.check_changes_within(&base)?;
        let Copied { name, manifest, .. } = base;
        self.loses_changes.set(self.has_gap_since(name));
        // A write that fails may yet succeed, so from here on the pages must stay.
        while self.note(Job::Bases, self.objects.put(&name.manifest(), &manifest).await).is_none() {
            self.host.sleep(self.setup.tuning.interval).await;
        }
        tracing::info!(epoch = %name.epoch, bytes = manifest.bytes, "the backup has a new base");
        Ok(())
    }

    /// A base must not outlive its epoch, should the cluster give that up. Once the changes are past it, they would
    /// show the loss.
    async fn await_changes(&self, epoch: Epoch, branch: log::Branch) -> Result<()> {
        let end = epoch.next().start();
        // The first progress is only in memory, and would look lost beside a manifest.
        let is_past = |it: &Progress| Place::to_model(it.through) >= end && it.site.is_some();
        while !is_past(&self.progress.borrow()) {
            self.host.sleep(self.setup.tuning.interval / 20).await;
        }
        let fork = History::on([branch], end).fork(&History::of(&self.progress.borrow()));
        ensure!(fork.is_none(), "the cluster has given up epoch {epoch}");
        Ok(())
    }
}
