//! Keeps all that status, `backup --to` and `backup --check` have claimed, and restores that at random moments, as if
//! the cluster had just been lost. What to expect comes from the claims and the serial run, never from the backup.
//!
//! 1. Every claimed epoch and time restores, until its retention has passed.
//! 2. A restore to the end never ends before a claim.
//! 3. Either may fail only if the target has lost or damaged an object since the claim, and then a check must fail too.
//!    Nobody can miss an object that no other tells of yet. Its loss takes back only what a check has claimed by it.
//! 4. Once the faults have ended, the claims reach the present.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::executor::block_on;
use lockstep_backup::{
    inventory::{Arrival, Inventory, Plan, Sound, Unrestorable},
    names::{self, BaseName, Gap, Reached, SegmentName},
    restore::{Checked, Means, check},
};
use lockstep_model::{Epoch, LogTime, NodeId, Zone};
use lockstep_portable::{Object, Place, Progress, Promise};
use prost::Message;

use super::{target::Stored, uploads::TARGETS};
use crate::{
    Kind, Seen, footprint::MAX_ORDINARY_REQUEST_BYTES, workload::MAX_FEE_BYTES, world::World,
};

/// At a time, about so many claims are planned, and so many of those are replayed too.
const PLANNED_CLAIMS: u64 = 24;
const REPLAYED_CLAIMS: u64 = 2;

#[derive(Default)]
pub struct Ledger {
    targets: BTreeMap<&'static str, Account>,
}

#[derive(Default)]
struct Account {
    /// Oldest first.
    claims: Vec<Claim>,
    /// The last epoch that has been claimed.
    end: Option<Epoch>,
    /// The last that `--to` or status has claimed. No loss takes that back.
    confirmed: Option<Epoch>,
    /// How many objects have been lost, by now and when the end was last vouched for.
    losses: u32,
    mended_losses: u32,
    unaware: Unaware,
}

/// Status cannot know of a loss before an audit has looked.
#[derive(Clone, Copy, Default)]
enum Unaware {
    #[default]
    OfNothing,
    /// Until partition 0's progress names the promise with this number.
    UntilPromise(u64),
    UpTo(Epoch),
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Claim {
    /// For a time, the last epoch that is not later.
    epoch: Epoch,
    wall_ms: Option<u64>,
    /// Those of its target by then.
    losses: u32,
}

impl Ledger {
    fn of(&mut self, target: &'static str) -> &mut Account {
        self.targets.entry(target).or_default()
    }

    pub fn close(&mut self, target: &str) {
        self.targets.remove(target);
    }

    pub fn note_loss(&mut self, target: &'static str, name: &str, stored: &Stored) {
        let account = self.of(target);
        account.losses += 1;
        if let Some((from, from_ms)) = untraced_from(name, stored) {
            let from = from.max(account.confirmed.map_or(from, Epoch::next));
            account.claims.retain(|it| it.epoch < from && it.wall_ms.is_none_or(|it| it < from_ms));
            let has_earlier = account.confirmed.is_some() || !account.claims.is_empty();
            account.end = account.end.min(has_earlier.then(|| from.back(1)));
        }
        self.await_audit(target, stored);
    }

    pub fn await_audit(&mut self, target: &'static str, stored: &Stored) {
        // The next promise may come from an audit that has already looked.
        let promise = last_promise(stored).max(named_promise(stored)) + 2;
        let account = self.of(target);
        account.unaware = match account.unaware {
            Unaware::UntilPromise(earlier) => Unaware::UntilPromise(promise.max(earlier)),
            _ => Unaware::UntilPromise(promise),
        };
    }
}

/// The default, if it is lost or damaged.
fn read<M: Message + Default>(stored: &Stored, name: &str) -> M {
    let object = stored.get(name).and_then(|it| Object::decode(&it[..it.len() - 4]).ok());
    M::decode(object.unwrap_or_default().body).expect("it is of that kind")
}

fn named_promise(stored: &Stored) -> u64 {
    read::<Progress>(stored, "progress/0").last_promise
}

fn last_promise(stored: &Stored) -> u64 {
    stored.keys().filter_map(|it| it.strip_prefix("promises/")?.parse().ok()).fold(0, u64::max)
}

/// The first epoch and time that may rest on the object, if a target without it is just as it was before it arrived.
fn untraced_from(name: &str, stored: &Stored) -> Option<(Epoch, u64)> {
    let progress = |partition| read::<Progress>(stored, &names::progress(partition));
    let end_of = |it: Progress| (Place::to_model(it.through).epoch, it.wall_ms);
    match Vec::from_iter(name.split('/'))[..] {
        [names::BASES, partition, file] => {
            let base = BaseName::parse(names::partition(partition)?, file)?;
            let promise: Promise = read(stored, &names::promise(last_promise(stored)));
            promise.names.iter().all(|it| it != name).then_some((base.epoch, base.wall_ms))
        }
        [names::REACHED, file] => {
            let copy = Reached::parse(file)?;
            let known = progress(copy.0.partition);
            (copy.extent() > Reached::of(copy.0.partition, &known).extent()).then(|| end_of(known))
        }
        ["changes", partition, _, file] => {
            let segment = SegmentName::parse(names::partition(partition)?, file)?;
            let known = progress(segment.partition);
            (segment.range.end > Place::to_model(known.sealed)).then(|| end_of(known))
        }
        _ => None,
    }
}

impl Account {
    /// A restore to the end has been vouched for.
    fn reach(&mut self, epoch: Epoch) {
        (self.end, self.mended_losses) = (self.end.max(Some(epoch)), self.losses);
    }

    fn reach_by_status(&mut self, epoch: Epoch) {
        self.reach(epoch);
        self.confirmed = self.confirmed.max(Some(epoch));
    }

    fn add(&mut self, epoch: Epoch, wall_ms: Option<u64>) {
        let claim = Claim { epoch, wall_ms, losses: self.losses };
        self.claims.retain(|earlier| *earlier != claim);
        self.claims.push(claim);
        self.end = self.end.max(wall_ms.is_none().then_some(epoch));
    }
}

/// Fails as a restore by that plan would.
fn read_back(plan: Result<Plan>, inventory: &Inventory) -> Result<Plan> {
    let plan = plan?;
    block_on(inventory.read_back(&plan, &mut Sound::new(), || ()))?
        .map_or(Ok(plan), |it| Err(it.into()))
}

impl World {
    fn inventory(&self, target: &str) -> Inventory {
        let objects = self.backups.uploads.objects(target, true);
        block_on(Inventory::load(objects)).expect("the target never fails a check")
    }

    /// The last epoch that the backup can be restored to.
    pub fn backup_end(&self) -> Option<Epoch> {
        let mut inventory = self.inventory(self.backup_target());
        read_back(block_on(inventory.newest()), &inventory).ok().map(|plan| plan.epoch)
    }

    pub fn backup_gaps(&self) -> usize {
        self.inventory(self.backup_target()).gaps.len()
    }

    pub fn check_restores(&mut self) {
        self.collect_claims(self.backup_target());
        TARGETS.into_iter().for_each(|target| self.check_claims(target));
    }

    pub(super) fn demand_claims(&mut self, head: Epoch) {
        for stage in self.stages().into_iter().map(Some).chain([None]) {
            self.demand_of_backup("the backup has caught up", head, |world| {
                // The operator repeats the command, if the target has lost both its label and its bases.
                world.backups.uploads.label(world.backup_target(), &world.scenario);
                stage.is_some_and(|it| world.has_uploaded(it)) || world.backup_end() >= Some(head)
            });
        }
        self.demand_of_backup("status says so", head, |world| {
            world.claim_of_status() >= Some(head)
        });
        self.demand_of_backup("the backup is confirmed", head, |world| {
            let arrival = block_on(world.inventory(world.backup_target()).arrival(head));
            !matches!(arrival.expect("it is whole"), Arrival::Awaited(_))
        });
        self.backups.pauses_load = false;
    }

    fn has_uploaded(&self, epoch: Epoch) -> bool {
        self.config().topology().all_partitions().all(|partition| {
            let reports = Zone::ALL.map(|it| self.backup_report(NodeId::Replica(partition, it)));
            reports.iter().flatten().any(|(_, report)| report.epoch >= epoch)
        })
    }

    /// Under load, unless that overflows a tiny change log even without faults, after `head`.
    /// One write can fill such a log before any reader gets it. A cluster file allows none under 1 MB.
    fn demand_of_backup(&mut self, what: &str, head: Epoch, holds: impl Fn(&World) -> bool) {
        let sweeps = self.scenario.kinds[Kind::Sweep] > 0;
        let write_bytes = if sweeps { MAX_FEE_BYTES } else { MAX_ORDINARY_REQUEST_BYTES as u64 };
        let is_tiny = self.scenario.settings.change_log_bytes < write_bytes;
        self.demand(what, |world| {
            let is_late_gap = |name: &String| {
                name.strip_prefix("gaps/").and_then(Gap::parse).is_some_and(|gap| gap.from > head)
            };
            world.backups.pauses_load |= is_tiny && world.backup_objects().keys().any(is_late_gap);
            holds(world)
        });
    }

    fn collect_claims(&mut self, target: &'static str) {
        let changed = self.log_history.last_change();
        let (mut inventory, head) = (self.inventory(target), self.head());
        let arrival = block_on(inventory.arrival(changed)).expect("it fails no check");
        let (by_status, checked) = (self.claim_of_status(), self.check_backup(target));
        let stored = self.backup_objects();
        // Nor can status know of damage before the scrub has found it, which `demand_claims` waits for.
        let is_hidden = block_on(inventory.newest()).is_ok() && self.backup_end().is_none();
        if is_hidden {
            self.backups.ledger.await_audit(target, &stored);
        }
        let promise = named_promise(&stored);
        let account = self.backups.ledger.of(target);
        if matches!(arrival, Arrival::Confirmed)
            && read_back(block_on(inventory.plan(changed)), &inventory).is_ok()
        {
            account.add(changed, None);
            account.confirmed = account.confirmed.max(Some(changed));
        }
        match (account.unaware, by_status) {
            (Unaware::UntilPromise(number), _) if promise >= number => {
                account.unaware = Unaware::UpTo(head)
            }
            (Unaware::UpTo(last), Some(epoch)) if epoch > last => account.reach_by_status(epoch),
            (Unaware::OfNothing, Some(epoch)) => account.reach_by_status(epoch),
            _ => {}
        }
        for span in checked.map(|checked| checked.spans).unwrap_or_default() {
            let dice = &mut self.backups.uploads.dice;
            let mut ends_and_one_between = |first, last| [first, last, dice.between(first, last)];
            let epochs = ends_and_one_between(span.epochs.start().0, span.epochs.end().0);
            let times = ends_and_one_between(
                *span.wall_ms.start(),
                *span.wall_ms.end().max(span.wall_ms.start()),
            );
            let by_epoch = epochs.map(|it| (Epoch(it), None));
            let by_time = times.map(|it| (self.epoch_at(it), Some(it)));
            let account = self.backups.ledger.of(target);
            let by_time = by_time.into_iter().filter(|_| !span.wall_ms.is_empty());
            account.reach(*span.epochs.end());
            by_epoch
                .into_iter()
                .chain(by_time)
                .for_each(|(epoch, wall_ms)| account.add(epoch, wall_ms));
        }
    }

    /// The last epoch that a restore would keep, by the lags of `lockstep status`, if each partition gives one.
    fn claim_of_status(&self) -> Option<Epoch> {
        let (plan, now) = (self.config().backup.as_ref()?, self.log_history.head().time);
        let lag_of = |partition| {
            let reports =
                Zone::ALL.map(|zone| self.backup_report(NodeId::Replica(partition, zone)));
            let reports = reports.into_iter().flatten().filter(|(followed, _)| *followed == plan);
            reports.map(|(_, report)| report.lag(plan, now).as_millis() as u64).min()
        };
        let partitions = self.config().topology().all_partitions();
        let lag_ms = partitions.map(lag_of).collect::<Option<Vec<_>>>()?.into_iter().max()?;
        let reached = LogTime { millis: now.millis - lag_ms };
        self.last_epoch_with(|time, _| time < reached).filter(|_| reached > plan.since)
    }

    fn check_backup(&self, target: &str) -> Result<Checked> {
        let (folder, read_bytes) = (std::env::temp_dir(), Default::default());
        check(
            self.inventory(target),
            &Means { threads: 1, memory_bytes: 1 << 30, folder, read_bytes },
        )
    }

    fn check_claims(&mut self, target: &'static str) {
        let (mut inventory, now) = (self.inventory(target), self.log_history.head().time);
        let retention = self.scenario.backup_plan(now).expect("it has a backup").retention();
        let expired = self.last_epoch_with(|time, _| time + retention <= now);
        let Account { claims, end, losses, mended_losses, .. } = self.backups.ledger.of(target);
        claims.retain(|claim| Some(claim.epoch) > expired);
        let (claims, end, may_fail) = (claims.clone(), *end, mended_losses < losses);

        let plan = read_back(block_on(inventory.newest()), &inventory);
        if let Some(plan) = self.judge_plan(target, "its end", (end.is_some(), may_fail), plan) {
            assert!(Some(plan.epoch) >= end, "{target} ends at {}, before {end:?}", plan.epoch);
            let is_past_gap = inventory.gaps.iter().any(|gap| gap.to < plan.epoch);
            self.tally.seen[Seen::RestoredPastGap] += u64::from(is_past_gap);
            self.check_restore(&plan);
        }
        // Whatever else it agrees to restore must be right too.
        let epochs = (self.genesis().0, self.head().0);
        let epoch = Epoch(self.backups.uploads.dice.between(epochs.0, epochs.1));
        let wall_ms = self.log_history.record_at(epoch).map(|record| record.wall_ms);
        for wall_ms in [None, wall_ms] {
            self.restore_claim(
                (target, &mut inventory),
                Claim { epoch, wall_ms, losses: 0 },
                false,
                true,
            );
        }
        for &claim in &claims {
            let lot = self.backups.uploads.dice.between(1, claims.len() as u64);
            if lot <= PLANNED_CLAIMS {
                self.restore_claim((target, &mut inventory), claim, true, lot <= REPLAYED_CLAIMS);
            }
        }
    }

    fn restore_claim(
        &mut self,
        (target, inventory): (&'static str, &mut Inventory),
        claim: Claim,
        is_owed: bool,
        replays: bool,
    ) {
        let plan = match claim.wall_ms {
            Some(wall_ms) => block_on(inventory.at_time(wall_ms)),
            None => block_on(inventory.plan(claim.epoch)),
        };
        let losses = self.backups.ledger.of(target).losses;
        let plan = if losses > 0 { read_back(plan, inventory) } else { plan };
        let terms = (is_owed, claim.losses < losses);
        let Some(plan) = self.judge_plan(target, &format!("{claim:?}"), terms, plan) else {
            return;
        };
        for (position, effect) in &self.past().effects {
            let is_due =
                claim.wall_ms.map_or(position.epoch <= claim.epoch, |it| effect.wall_ms <= it);
            assert_eq!(position.epoch <= plan.epoch, is_due, "{position} and {claim:?}");
        }
        if replays {
            self.check_restore(&plan);
            self.tally.seen[Seen::ClaimRestored] += u64::from(is_owed);
        }
    }

    fn judge_plan(
        &mut self,
        target: &'static str,
        what: &str,
        (is_owed, may_fail): (bool, bool),
        plan: Result<Plan>,
    ) -> Option<Plan> {
        let error = match plan {
            Err(error) if is_owed || !error.is::<Unrestorable>() => error,
            plan => return plan.ok(),
        };
        assert!(may_fail, "{target} cannot restore {what}: {error:#}");
        if is_owed {
            assert!(
                self.check_backup(target).is_err(),
                "a check of {target} misses this: {error:#}"
            );
            self.tally.saw(Seen::LossReported);
        }
        None
    }

    fn epoch_at(&self, wall_ms: u64) -> Epoch {
        self.last_epoch_with(|_, its_ms| its_ms <= wall_ms).unwrap_or(self.genesis())
    }

    /// `holds` is given an epoch's two times.
    fn last_epoch_with(&self, holds: impl Fn(LogTime, u64) -> bool) -> Option<Epoch> {
        let mut epochs = (self.genesis().0..=self.head().0).map(Epoch);
        epochs.rfind(|&it| {
            self.log_history.record_at(it).is_some_and(|it| holds(it.time, it.wall_ms))
        })
    }
}
