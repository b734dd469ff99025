//! Compares the target with what a restore of the present needs, and stores the result as a promise.
//!
//! The promise tells all partitions how much a restore would lose, and which of them must take a base. So the backup
//! mends itself after a gap, a lost object, or a move that took slots past both their owners' bases.
//!
//! Partition 0 does this for all. While its uploader is of 0.2.0, each partition does it for itself, and stores nothing.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use lockstep_executor::query::Standing;
use lockstep_model::{Epoch, PartitionId, Time};
use lockstep_portable::{Branch, Label, Promise, WantedBase};

use super::{Job, MENDING_NOTE, Upload, twins::Forked};
use crate::{
    Full,
    history::History,
    inventory::{Cause, FIRST, Inventory, Survey},
    names::{self, BaseName, Gap},
};

/// So that a slow reader still finds the one that it has listed.
const KEPT_PROMISES: u64 = 32;
/// While all is well, an audit rests this many times as long as it has taken.
pub const REST_FACTOR: u32 = 10;

impl Upload {
    pub(super) async fn audit(&self) {
        let tuning = &self.setup.tuning;
        // When the last one ended and how long it took, and since when the cluster has waited for which epoch.
        let (mut last, mut awaited) = (None::<(Time, Duration)>, None::<(Epoch, Time)>);
        loop {
            self.host.sleep(tuning.interval / 4).await;
            if !(self.has_turn.get() && self.audits.get()) {
                (last, awaited) = (None, None);
                self.note(Job::Audit, Ok(()));
                continue;
            }
            let (now, epoch) = (self.host.now(), self.awaited_epoch());
            awaited = awaited.filter(|it| Some(it.0) == epoch).or(epoch.map(|epoch| (epoch, now)));
            let rest = |took: Duration| match awaited {
                Some((_, since)) => ((now - since) / 4).min(tuning.min_turn).max(took),
                None => (REST_FACTOR * took).min(tuning.max_prune_interval).max(tuning.min_turn),
            };
            if last.is_none_or(|(ended, took)| now - ended >= rest(took)) {
                self.note(Job::Audit, self.audit_once().await);
                last = Some((self.host.now(), self.host.now() - now));
            }
        }
    }

    /// Set if something waits for the next promise. `lockstep backup` waits for an epoch that changes the configuration.
    fn awaited_epoch(&self) -> Option<Epoch> {
        let resumed = Epoch(self.progress.borrow().resumed_epoch);
        let epoch = self.standing.get().unconfigured_from.max(resumed).back(1);
        let is_met = |it: &Promise| it.last_epoch >= epoch.0 && it.stuck_since_ms.is_none();
        let is_met = self.promise.borrow().1.as_ref().is_some_and(is_met);
        let is_pending = self.withdrawal.borrow().is_some() || self.based_epoch.get() > Epoch(0);
        (!is_met || is_pending).then_some(epoch)
    }

    async fn audit_once(&self) -> Result<()> {
        let standing = self.standing.get();
        let mut inventory = Inventory::load(self.objects.clone()).await?;
        let mut promise = inventory.promise.clone().unwrap_or_default();
        let admitted = Epoch(promise.admitted_epoch);
        let writers = History::on([Branch::to_model(promise.branch)], admitted.start());
        if standing.admitted < admitted && writers.fork(&self.history.borrow()).is_none() {
            return Ok(());
        }
        let withdrawal = self.withdrawal.borrow().clone().filter(|it| it.0.0 > promise.horizon);
        if let Some((horizon, kept)) = &withdrawal {
            inventory.bases.retain(|base| base.epoch > *horizon || kept.contains(base));
            (promise.horizon, promise.first_epoch) = (horizon.0, horizon.0);
        }
        let survey = inventory.survey_end().await?;
        if self.awaits_mark(&promise, &survey) {
            return Ok(());
        }
        self.extend(&mut promise, &inventory, &survey, &standing);
        if self.setup.partition == FIRST && inventory.promised_epoch().is_some() {
            self.declare_for_removed(&inventory, &survey, &standing).await?;
            match self.store_promise(promise.clone(), &inventory).await {
                Err(error) if error.is::<Full>() && withdrawal.is_some() => {
                    inventory.promise = Some(promise.clone());
                    self.delete_withdrawn(&inventory).await?;
                    self.store_promise(promise, &inventory).await?;
                }
                stored => stored?,
            }
            // Without a span, this may be the bare mount point of the target.
            if !survey.spans.is_empty() {
                self.objects.renew_label(Label::default()).await?;
            }
        } else if self.audits.get() {
            self.promise.borrow_mut().1 = Some(promise);
        }
        ensure!(!survey.holes.iter().any(|hole| matches!(hole.cause, Cause::Fork)), Forked);
        match (survey.loss, inventory.dispute) {
            (Some(loss), _) => bail!("{loss}{MENDING_NOTE}"),
            (_, Some(dispute)) => bail!(
                "{dispute}. Run `lockstep backup --stop` in the copy, and `lockstep backup --to` in the original"
            ),
            _ => Ok(()),
        }
    }

    /// A promise may be lost together with the bases after a gap. So the progress tells of those first.
    fn awaits_mark(&self, promise: &Promise, survey: &Survey) -> bool {
        let start = survey.spans.last().map_or(0, |span| span.start().0);
        let is_past_gap = promise.last_epoch > 0 && start > promise.last_epoch + 1;
        let awaits = self.setup.partition == FIRST
            && is_past_gap
            && start > self.progress.borrow().based_epoch;
        self.based_epoch.set(if awaits { Epoch(start) } else { Epoch(0) });
        awaits
    }

    fn extend(
        &self,
        promise: &mut Promise,
        inventory: &Inventory,
        survey: &Survey,
        standing: &Standing,
    ) {
        let Inventory { bases, gaps, reshapings, progress, .. } = inventory;
        let floor = bases.first().map(|base| base.epoch).unwrap_or_default();
        promise.names = (bases.iter().map(BaseName::manifest))
            .chain(reshapings.range(floor.next()..).map(|&epoch| names::shape(epoch)))
            .chain(gaps.iter().filter(|gap| gap.to >= floor).map(Gap::path))
            .collect();
        let partitions =
            (0..=progress.keys().next_back().map_or(0, |last| last.0)).map(PartitionId);
        promise.progress =
            partitions.map(|it| progress.get(&it).cloned().unwrap_or_default()).collect();
        let wanted = survey.unbased.iter().map(|&partition| WantedBase {
            partition: partition.0.into(),
            after_epoch: bases
                .iter()
                .rfind(|it| it.partition == partition)
                .map_or(0, |it| it.epoch.0),
        });
        promise.wanted = wanted.collect();
        (promise.retention_s, promise.admitted_epoch) =
            (inventory.retention_s_under(&self.setup.plan).unwrap_or(0), standing.admitted.0);
        promise.branch = Branch::of(standing.branch);

        let (Some(first), Some(last)) = (survey.spans.first(), survey.last_epoch()) else {
            return promise.stuck_since_ms = Some(self.setup.plan.since.millis);
        };
        // A segment beyond the progress may yet turn out to be a twin's.
        let last = last.min(inventory.through(FIRST).epoch.back(1));
        let time = inventory.log_time_by(last);
        // Each partition reports its own lag, unless it is down or has never uploaded.
        let uploaded = promise.progress[0].reached();
        let follows = survey.is_open() && time + 2 * self.setup.tuning.takeover_timeout >= uploaded;
        promise.stuck_since_ms = (!follows).then_some(time.millis);
        if promise.first_epoch == 0 {
            promise.first_epoch = first.start().0;
        }
        if last.0 >= promise.last_epoch {
            (promise.last_epoch, promise.log_time_ms) = (last.0, time.millis);
        }
    }

    /// It does nothing if another replica has stored one since the inventory was taken.
    async fn store_promise(&self, promise: Promise, inventory: &Inventory) -> Result<()> {
        let first = &inventory.progress[&FIRST];
        let number = (inventory.last_promise.max(first.last_promise) + 1).max(first.first_promise);
        let is_new = self.objects.create(&names::promise(number), &promise).await?;
        if is_new && self.objects.last_promise_number().await? <= Some(number) {
            self.withdrawal.borrow_mut().take_if(|(horizon, _)| horizon.0 <= promise.horizon);
            self.promise.replace((number, Some(promise)));
        }
        let is_old = |name: &str| {
            name.parse().is_ok_and(|it: u64| it < (number + 1).saturating_sub(KEPT_PROMISES))
        };
        // Each round of changes reports a target that refuses deletions.
        _ = self.objects.sweep(names::PROMISES, is_old).await;
        Ok(())
    }
}
