//! What becomes of a task as it is admitted.
//!
//! It runs at once if it can. Otherwise it joins a [chain](super::chains), or takes [implicit](super::implicit)
//! locks, or joins its lock queues. A loan that must queue behind another to the same host is [renewed](super::renewing).

use lockstep_model::{
    Counters, Event, StateHash, Time,
    slice::{LoanId, Slice},
};
use smallvec::SmallVec;

use super::{
    Need, Queued, Scheduler, Sent, Task, TaskId, Turn,
    decoding::{Moment, Spares},
    implicit::ImplicitLocks,
    locks::{Blocked, Claims},
    warming,
};

impl Scheduler {
    /// Takes in a slice's loans and hosted transactions, and returns their number. They take their locks in this
    /// order, and before the slice's local transactions.
    pub(super) fn take_in_rounds(&mut self, slice: &Slice, turn: &mut Turn) -> usize {
        let (moment, mut count) = (Moment::of(slice), 0);
        self.performer.exchange.inbox.expect_bundles(slice.hinted);
        for round in &slice.rounds {
            let (lends, hosted) = (&mut round.lends.bytes(), &mut round.hosted.reader());
            loop {
                count +=
                    self.take_in(usize::MAX, |it| it.decode_of_round(moment, lends, hosted), turn);
                let Some(streak) = hosted.take_streak() else { break };
                count += self.admit_streak(moment, streak, turn);
            }
        }
        count
    }

    /// Takes up to `max` tasks of one epoch from `next`, runs those that can run now, and queues the
    /// others. The hash history has counted them.
    pub(super) fn take_in(
        &mut self,
        max: usize,
        mut next: impl FnMut(&mut Spares) -> Option<Box<Task>>,
        turn: &mut Turn,
    ) -> usize {
        let (mut group, mut count) = (std::mem::take(&mut self.group), 0);
        loop {
            let tasks = std::iter::from_fn(|| next(&mut self.spares));
            group.extend(tasks.take(warming::GROUP.min(max - count)));
            let Some(epoch) = group.first().map(|task| task.epoch) else { break };
            count += group.len();
            warming::warm(&mut self.performer.state, group.iter().map(|task| &**task));
            let (mut change, mut finished) = (StateHash::default(), 0);
            for done in group.drain(..).filter_map(|task| self.run_or_queue(task, turn)) {
                (change, finished) = (change + done, finished + 1);
            }
            self.count_finished(epoch, finished, change);
        }
        self.group = group;
        count
    }

    /// Gives the task's change to the state hash, if it has finished.
    fn run_or_queue(&mut self, task: Box<Task>, turn: &mut Turn) -> Option<StateHash> {
        if let Some(ahead) = self.open_chain_for(&task) {
            self.follow(ahead, task, turn);
            return None;
        }
        let mut sent = Sent::Nothing;
        let has_competitors = self.reveal_competitors(&task);
        let is_free = (!has_competitors || self.would_get_locks(&task))
            && !self.move_tasks.locks_any(|| task.own_slots());
        // Changes to the catalog take no locks, so only running them at once keeps them in
        // order. Reads of it must not wait for a checkpoint either: an operator needs them.
        let attempt = ((self.can_run() || task.is_on_catalog()) && is_free)
            .then(|| self.performer.attempt(&task, &mut sent, turn.runtime, turn.counters));
        if let Some(Ok(change)) = attempt {
            if !self.performer.deposits.is_empty() {
                self.deposit_on_admission(&task, turn);
            }
            self.spares.keep(task);
            return Some(change);
        }
        if has_competitors && let Some(ahead) = self.open_chain_before(&task) {
            self.follow(ahead, task, turn);
            return None;
        }
        turn.counters.count(Event::Queued);
        let id = if is_free && !has_competitors && task.may_lock_implicitly() {
            let implicit = self.lock_implicitly(TaskId(self.tasks.vacant_key()), &task);
            let id = self.insert(task, sent, turn.now, turn.replaying);
            self.tasks[id.0].implicit = implicit;
            // An attempt lists all the cold rows, but not a receipt beside them.
            let has_receipt =
                self.tasks[id.0].task.own_request().is_some_and(|it| it.kind.is_chosen());
            if sent != Sent::Loan && (has_receipt || !matches!(attempt, Some(Err(Need::Load(_))))) {
                self.prefetch(id);
            }
            self.ready.push_back(id);
            id
        } else if task.may_lock_implicitly() {
            let mut claims = Claims::new();
            let implicit =
                self.claim_contended(TaskId(self.tasks.vacant_key()), &task, &mut claims);
            let id = self.join_queues(task, claims, sent, turn.now, turn.replaying, turn.counters);
            self.tasks[id.0].implicit = implicit;
            id
        } else {
            self.enqueue(task, sent, turn.now, turn.replaying, turn.counters)
        };
        // Another attempt would only find the same.
        match attempt {
            Some(Err(Need::RowSet(row_set))) if self.ready.withdraw(id) => {
                self.await_row_set(id, row_set)
            }
            Some(Err(Need::Load(loads))) if self.ready.withdraw(id) => {
                self.gather(id, loads, turn.now)
            }
            _ => {}
        }
        None
    }

    #[inline]
    fn would_get_locks(&self, task: &Task) -> bool {
        let mut free = true;
        task.for_each_lock(|name, mode| free = free && self.locks.is_free(name, mode));
        free
    }

    /// Puts a task in its lock queues. None of its locks may be held implicitly.
    pub(super) fn enqueue(
        &mut self,
        task: Box<Task>,
        sent: Sent,
        now: Time,
        replaying: bool,
        counters: &mut Counters,
    ) -> TaskId {
        let mut locks = Claims::new();
        task.for_each_lock(|name, mode| self.locks.claim(name, mode, &mut locks));
        self.join_queues(task, locks, sent, now, replaying, counters)
    }

    #[inline]
    fn join_queues(
        &mut self,
        task: Box<Task>,
        mut locks: Claims,
        sent: Sent,
        now: Time,
        replaying: bool,
        counters: &mut Counters,
    ) -> TaskId {
        self.chains.open = None;
        let id = TaskId(self.tasks.vacant_key());
        self.claim_slots(id, &task, &mut locks, counters);
        let acquired = locks.iter().map(|&(lock, mode)| self.locks.acquire(lock, mode, id));
        let blocked: SmallVec<[Blocked; 4]> = acquired.filter_map(Result::err).collect();
        let (is_sum, deposit_keys) = (task.is_sum(), task.deposit_keys());
        self.insert(task, sent, now, replaying);
        if sent != Sent::Loan {
            self.prefetch(id);
        }
        let queued = &mut self.tasks[id.0];
        (queued.locks, queued.ungranted) = (locks, blocked.len());
        if sent == Sent::Nothing && !blocked.is_empty() {
            self.renew(id, &blocked, counters);
        }
        for key in deposit_keys {
            self.expect_amount(id, key, now, counters);
        }
        if blocked.is_empty() && !is_sum {
            self.ready.push_back(id);
        }
        id
    }

    /// Gives a task the vacant place, as yet with no locks.
    #[inline]
    fn insert(&mut self, task: Box<Task>, sent: Sent, now: Time, replaying: bool) -> TaskId {
        let pull = self.exchange().inbox.first_pull(now, replaying);
        self.performer.expect_row_sets(&task, pull);
        self.performer.stopwatch.queued(&task, now);
        // A sum's work has been counted with its depositors.
        let (bytes, work) = (task.bytes(), if task.is_sum() { 0 } else { task.allowance().work() });
        self.backlog.add(1, bytes, work);
        self.backlog.last_order += 1;
        let id = TaskId(self.tasks.insert(Queued {
            task,
            bytes,
            work,
            order: self.backlog.last_order,
            locks: Claims::new(),
            implicit: ImplicitLocks::new(),
            chain: None,
            ungranted: 0,
            sums: SmallVec::new(),
            granted: None,
            sent,
            stuck: false,
            is_warm: false,
            storable_bytes: 0,
        }));
        self.stuck.watch(id, self.backlog.last_order, now);
        id
    }

    #[inline]
    pub(super) fn await_row_set(&mut self, id: TaskId, row_set: LoanId) {
        self.performer.stopwatch.awaits_loan(&self.tasks[id.0].task);
        self.performer.exchange.inbox.wake_when_here(row_set, id);
        self.let_arguments_be_stored(id);
    }
}
