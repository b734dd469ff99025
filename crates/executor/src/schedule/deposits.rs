//! Lets [deposits](lockstep_model::deposit) into a key go on while that key is locked, for however
//! long.
//!
//! A reader of a fee wallet waits for amounts that are on their way from other partitions, and one
//! of those may be down for hours. Depositors must not queue behind that reader or that amount, and
//! what they leave behind must not grow with the wait.
//!
//! So a *depositor*, which is a transaction or a loan whose return holds sums, takes no lock for its
//! deposits. As it is admitted, a [`Sum`] is queued in its place for each of its keys. That is a task
//! of its own, which changes the key once it holds the lock and its depositors have handed it their
//! amounts. A depositor finishes as soon as it has, so its row sets can be dropped.
//!
//! If the last task in the key's queue is a sum that is still waiting for the lock, the depositor
//! joins that sum. Usually it does so only within one epoch, because the state hash of an epoch needs
//! the value that the key has after exactly that epoch's amounts. But once epochs have long stopped
//! completing, it joins a sum of any epoch and *carries* that forward into its own. The hashes in
//! between are given up. A key then has one waiting sum after each waiting reader, and readers are
//! [throttled](super::stuck).
//!
//! A caller can keep sums waiting for ever, and must not thereby stop replicas from being compared. So
//! no sum is carried past a *landmark*: a multiple of the power of two next above the replica's lag.
//! Siblings with different lags share the landmarks of the slower one. In an outage the landmarks move
//! apart, so a key gets only a sum or two more each time that the outage doubles.
//!
//! Invariants:
//!
//! - No task that reads or writes a key, or names a prefix of its tag, is ordered between two
//!   depositors of one sum. So every reader sees exactly the deposits that are ordered before it.
//! - A sum belongs to the epoch of its last depositor, and so never waits for a later epoch. Only a
//!   [pooled](Pooling) collection does, and nothing that is ordered before the end of its spell waits
//!   for that.
//! - Replicas may merge differently, so nothing that they send depends on it.

use lockstep_model::{
    Allowance, Amount, Blob, Counters, Epoch, Event, LogTime, Size, Tenant, Time, deposit,
    slice::{LoanId, Pooling, Slice},
    tag_of,
    txn::Access,
};
use serde::{Deserialize, Serialize};

use super::{
    Hashes, Need, Scheduler, Sent, Task, TaskId, Turn,
    locks::{Kind, Mode},
    task::Duty,
};
use crate::state::{Load, LoadGroup, layout};

/// What one depositor adds to this partition's keys, in key order.
pub type Amounts = Vec<(Blob, Amount)>;

/// What has yet to be added to one key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sum {
    pub access: Access,
    /// `None` until a depositor has committed. Even an amount of 0 creates a missing key.
    amount: Option<Amount>,
    /// Its depositors that have not finished. After a restart, they look for a sum again.
    #[serde(skip)]
    pub awaited: u32,
    /// [`Locks::prefix_requests`](super::locks::Locks::prefix_requests) when it was queued.
    #[serde(skip)]
    prefix_requests: u64,
    #[serde(skip)]
    pub has_ration: bool,
    /// That of its latest depositor, which pays for loading its row.
    #[serde(skip)]
    pub tenant: Tenant,
    /// The epoch of its first depositor.
    #[serde(skip)]
    pub since: Epoch,
}

impl Sum {
    fn add(&mut self, amount: Option<Amount>) {
        if let Some(amount) = amount {
            self.amount = Some(self.amount.unwrap_or(0).wrapping_add(amount));
        }
    }
}

impl Scheduler {
    /// Does what a slice says of [quiet spells](Pooling), before any of its tasks is admitted.
    pub(super) fn follow_spells(&mut self, slice: &Slice, counters: &mut Counters) {
        let Pooling { ended, hosted, is_own_spell } = &slice.pooling;
        let sent_log = &mut self.performer.exchange.sent_log;
        ended.iter().for_each(|&home| sent_log.end_spell(home, &self.tuning));
        for (home, loan, key) in hosted {
            sent_log.pool(*home, LoanId { epoch: slice.epoch, loan: *loan }, key);
        }
        counters.add(Event::CollectionPooled, hosted.len());
        self.hash_history.set_ahead(slice.epoch, *is_own_spell);
    }

    /// Keeps a place in the key's queue for the amount of a depositor that has just been queued.
    pub(super) fn expect_amount(
        &mut self,
        depositor: TaskId,
        key: Blob,
        now: Time,
        counters: &mut Counters,
    ) {
        let Task { epoch, time, .. } = *self.tasks[depositor.0].task;
        let id = self.last_sum(key, (epoch, time), now, counters);
        self.sum(id).tenant = self.tasks[depositor.0].task.payer().tenant;
        self.sum(id).awaited += 1;
        self.tasks[depositor.0].sums.push(id);
    }

    /// Gives the amounts of a queued depositor that has just finished to its `sums`.
    #[inline]
    pub(super) fn hand_over_amounts(&mut self, sums: &[TaskId], counters: &mut Counters) {
        let mut amounts = std::mem::take(&mut self.performer.deposits);
        let mut rest = amounts.drain(..).peekable();
        for &id in sums {
            let sum = self.sum(id);
            sum.add(rest.next_if(|(key, _)| *key == sum.access.key).map(|(_, amount)| amount));
            sum.awaited -= 1;
            counters.add(Event::DepositDeferred, usize::from(self.tasks[id.0].ungranted > 0));
            self.wake_sum(id);
        }
        assert_eq!(rest.next(), None, "a depositor has a sum for each of its amounts");
        drop(rest);
        self.performer.deposits = amounts;
    }

    /// Deposits the amounts of a task that has finished without being queued.
    pub(super) fn deposit_on_admission(&mut self, ran: &Task, turn: &mut Turn) {
        let mut amounts = std::mem::take(&mut self.performer.deposits);
        for (key, amount) in amounts.drain(..) {
            let cache = &mut self.performer.state.cache;
            if self.locks.is_free((Kind::Tag, tag_of(&key)), Mode::IntendExclusive)
                && self.locks.is_free((Kind::Key, &key), Mode::Exclusive)
                && let Ok(old) = cache.get(&key)
                && !old.is_some_and(layout::is_large)
            {
                let value = deposit(old, amount);
                cache.write(&key, Some(&value));
            } else {
                let id = self.last_sum(key, (ran.epoch, ran.time), turn.now, turn.counters);
                self.sum(id).tenant = ran.payer().tenant;
                self.sum(id).add(Some(amount));
                self.wake_sum(id);
            }
        }
        self.performer.deposits = amounts;
    }

    /// Queues a sum that a checkpoint holds, and that the hash history has counted.
    pub(super) fn restore_sum(&mut self, task: Task, now: Time, counters: &mut Counters) {
        let Duty::Deposit(stored) = task.duty else { unreachable!("it is a sum") };
        let id = self.last_sum(stored.access.key, (task.epoch, task.time), now, counters);
        self.hash_history.finish_sum(task.epoch, Hashes::default());
        self.sum(id).add(stored.amount);
        self.wake_sum(id);
    }

    /// Adds a sum to its key, or says what it needs.
    pub(super) fn apply_sum(&mut self, id: TaskId) -> Result<(), Need> {
        let Sum { access: Access { key, .. }, amount, has_ration, since, .. } =
            self.sum(id).clone();
        let Some(amount) = amount else { return Ok(()) };
        let epoch = self.tasks[id.0].task.epoch;
        if since < epoch {
            self.past.note_merged(&key, epoch);
        }
        let cache = &mut self.performer.state.cache;
        // A waiting sum keeps its row in the cache. If that is overfull, waiting would only add more.
        let is_overfull = cache.excess_bytes() > self.memory.load_bytes;
        let old = cache.get(&key);
        let needs_ration = match &old {
            Ok(old) => old.is_some_and(layout::is_large) && !is_overfull,
            // A tag's first load brings no long value.
            Err(load) => !matches!(load, Load::Tag(_)),
        };
        let claims = needs_ration && !has_ration;
        if claims && !self.ration.claim() {
            return Err(Need::Ration);
        }
        let value = match old {
            Ok(old) => deposit(old, amount),
            Err(load) => {
                self.sum(id).has_ration |= claims;
                return Err(LoadGroup { loads: vec![load], allowance: Allowance::FULL }.into());
            }
        };
        cache.write(&key, Some(&value));
        let long_bytes = if layout::is_large(&value) { value.len() } else { 0 };
        if long_bytes > 0 {
            self.performer
                .outgoing
                .charge(Allowance::covering(Size { rows: 1, bytes: long_bytes }, 0));
        }
        if claims || has_ration {
            self.spend_ration(long_bytes);
        }
        Ok(())
    }

    /// The sum that takes an amount of this epoch: the last in the key's queue if the amount may join
    /// that, or else a new one. The caller must [wake](Scheduler::wake_sum) it.
    fn last_sum(
        &mut self,
        key: Blob,
        (epoch, time): (Epoch, LogTime),
        now: Time,
        counters: &mut Counters,
    ) -> TaskId {
        let prefix_requests = self.locks.prefix_requests(tag_of(&key));
        let joins_from = self.oldest_to_join(epoch);
        if let Some(id) = self.locks.last_in_queue(&key)
            && let last = &mut self.tasks[id.0]
            && matches!(&last.task.duty, Duty::Deposit(it) if it.prefix_requests == prefix_requests)
            // One that holds the lock takes no more, or a busy key would never be changed.
            && last.ungranted > 0
            && last.task.epoch >= joins_from
        {
            if last.task.epoch < epoch {
                counters.count(Event::SumsMerged);
                self.hash_history.carry_sum(last.task.epoch, epoch);
                (last.task.epoch, last.task.time) = (epoch, time);
            }
            return id;
        }
        let access = Access::deposit(key);
        let sum = Sum {
            access,
            amount: None,
            awaited: 0,
            prefix_requests,
            has_ration: false,
            tenant: Tenant::ANYONE,
            since: epoch,
        };
        self.hash_history.begin_sum(epoch);
        let task = Task {
            epoch,
            time,
            wall_ms: 0,
            clocks_disagree: false,
            receipts_since: Default::default(),
            salt: 0,
            duty: Duty::Deposit(sum),
        };
        self.enqueue(Box::new(task), Sent::Nothing, now, false, counters)
    }

    /// The oldest epoch whose sum may take in an amount of `epoch`.
    fn oldest_to_join(&self, epoch: Epoch) -> Epoch {
        let (lag, usual_lag) =
            (epoch.0 - self.hash_history.complete().0, self.tuning.merge_sums_after_epochs);
        if lag <= usual_lag && self.ration.waiting.is_empty() {
            return epoch;
        }
        let spacing = lag.max(usual_lag).next_power_of_two();
        let last_landmark = Epoch(epoch.0.next_multiple_of(spacing) - spacing);
        let barriers = [self.moving().barrier, self.settling_barrier()];
        barriers.into_iter().fold(last_landmark.next(), |oldest, it| oldest.max(it.min(epoch)))
    }

    fn wake_sum(&mut self, id: TaskId) {
        let queued = &self.tasks[id.0];
        if queued.ungranted == 0 && !queued.task.awaits_amounts() {
            self.ready.push_back(id);
        }
    }

    pub(super) fn sum(&mut self, id: TaskId) -> &mut Sum {
        let Duty::Deposit(sum) = &mut self.tasks[id.0].task.duty else {
            unreachable!("it is a sum")
        };
        sum
    }
}
