//! Attempting the tasks that hold their locks, and what follows when one finishes.

use lockstep_model::{Epoch, Event, StateHash, Time};

use super::{
    Hashes, Need, Queued, Scheduler, Sent, TaskId, Turn,
    chains::{FOLLOWERS_PER_TASK, shares_of},
    locks::{Claims, Kind, Usage},
    task::Duty,
};

impl Scheduler {
    /// Attempts up to `max` of the tasks that hold their locks. `has_more` says whether slices
    /// are waiting to be admitted.
    pub fn run_ready(&mut self, max: usize, has_more: bool, turn: &mut Turn) {
        let mut shares_left = max.saturating_mul(FOLLOWERS_PER_TASK);
        while shares_left > 0 {
            // A crowd's loans arrive together, and its neighbours must not wait for all of it.
            let woken = &mut self.performer.exchange.inbox.woken;
            if !woken.is_empty() {
                woken.sort_by_key(|id| self.tasks[id.0].task.is_hinted());
                self.ready.extend(woken.drain(..));
            }
            let has_more = has_more && self.can_queue();
            let (can_run, work_before) = (self.can_run(), self.performer.total_work);
            let allowance_of = |id: TaskId| self.tasks[id.0].task.allowance();
            let next = can_run.then(|| self.ready.pop(work_before, has_more, allowance_of));
            let Some((id, has_long_turn)) = next.flatten() else { break };
            self.performer.has_long_turn = has_long_turn;
            self.warm_from(id);
            let Queued { task, chain, .. } = &self.tasks[id.0];
            let is_in_chain = chain.is_some();
            if !task.is_in_slice() || self.uncounted.is_some_and(|it| it.0 != task.epoch) {
                self.count_uncounted();
            }
            let Queued { task, sent, ungranted, granted, .. } = &mut self.tasks[id.0];
            assert_eq!(*ungranted, 0, "a task runs only while it holds all its locks");
            self.performer.stopwatch.attempting(task, *granted);
            let attempt = match task.is_sum() {
                true => self.apply_sum(id).map(|()| StateHash::default()),
                false if task.of_move().is_some() => self.attempt_move(id, turn),
                false => self.performer.attempt(task, sent, turn.runtime, turn.counters),
            };
            self.performer.has_long_turn = false;
            let work = self.performer.total_work - work_before;
            shares_left = shares_left.saturating_sub(if is_in_chain {
                shares_of(work)
            } else {
                FOLLOWERS_PER_TASK
            });
            self.ready.note_attempt(work_before, self.performer.total_work);
            if !self.gathering.is_empty() && !matches!(attempt, Err(Need::Load(_) | Need::LongTurn))
            {
                let (task_of, wake) =
                    (|id: TaskId| &*self.tasks[id.0].task, |id| self.ready.push_back(id));
                self.gathering.leave(id, self.memory.load_bytes, task_of, wake);
            }
            match attempt {
                Ok(change) => {
                    shares_left =
                        shares_left.saturating_sub(self.run_streak_behind(id, shares_left, turn));
                    self.finish(id, change, turn)
                }
                Err(Need::RowSet(row_set)) => self.await_row_set(id, row_set),
                Err(Need::Load(loads)) => self.gather(id, loads, turn.now),
                Err(Need::SentLogRoom(addition)) => {
                    turn.counters.count(Event::AwaitedSentLog);
                    // The room may depend on an older task that needs the booking.
                    self.performer.exchange.inbox.end_booking(id);
                    self.awaiting_room.push((id, addition));
                    self.let_arguments_be_stored(id);
                }
                Err(Need::Arguments) => self.request_arguments(id),
                Err(Need::Move) => {}
                Err(Need::LongTurn) => self.ready.push_long(id),
                Err(Need::Code) => self.loads.awaiting_code.push(id),
                Err(Need::Ration) => {
                    turn.counters.count(Event::AwaitedRation);
                    self.ration.waiting.push_back(id);
                }
            }
        }
        self.count_uncounted();
        self.wake_move_tasks();
        if self.tasks.is_empty() {
            self.assert_drained();
            // Resets the slab's free list, so that the next tasks lie side by side in memory.
            self.tasks.clear();
            self.locks.rewind();
        }
        self.hash_history.settle(self.frontier.admitted.epoch, &self.tuning, |epoch, hashes| {
            self.performer.recorder.completed(epoch, hashes.map(|it| it.rows))
        });
    }

    /// With no task queued, nothing may still be held or counted on a task's behalf. A leak here
    /// would otherwise show much later, as a key that never unlocks or a budget that never frees.
    fn assert_drained(&self) {
        assert!(self.locks.is_empty(), "a lock has outlived its task");
        assert!(
            !self.ready.has_new() && !self.ready.has_long(),
            "a finished task is still ready to run"
        );
        assert!(self.gathering.is_empty(), "a finished task is still gathering rows");
        assert!(self.stuck.is_empty(), "a finished task still counts as stuck");
        assert!(self.exchange().inbox.awaits_nothing(), "a finished task still awaits a row set");
        assert!(self.ration.is_unclaimed(), "a finished sum still claims a part of the ration");
        assert_eq!(self.state().records.loaded_bytes(), 0, "a receipt has outlived its lock");
        assert_eq!(self.backlog.bytes, 0, "finished tasks still count against the budget");
    }

    /// The changes of the tasks that have just finished, given all but those of their rows.
    #[inline]
    fn both_changes(&mut self, epoch: Epoch, state: StateHash) -> Hashes {
        self.past.note(epoch, &self.performer.state.cache.hashes.watch.seen);
        self.note_for_settling(epoch);
        self.performer.moving.note(epoch, &mut self.performer.state);
        let state = state + self.performer.state.records.take_change();
        let rows = self.performer.state.cache.hashes.take_change();
        Hashes { state: state + rows, rows }
    }

    #[inline]
    pub(super) fn count_finished(&mut self, epoch: Epoch, tasks: u32, change: StateHash) {
        let change = self.both_changes(epoch, change);
        if self.hash_history.finish_tasks(epoch, tasks, change) {
            self.performer.exchange.close_epoch(epoch);
        }
    }

    #[inline]
    fn count_uncounted(&mut self) {
        if let Some((epoch, tasks, change)) = self.uncounted.take() {
            self.count_finished(epoch, tasks, change);
        }
    }

    fn finish(&mut self, id: TaskId, change: StateHash, turn: &mut Turn) {
        let Queued { task, bytes, work, locks, sums, sent, stuck, storable_bytes, .. } =
            &mut self.tasks[id.0];
        assert_eq!(
            *sent == Sent::Loan,
            matches!(task.duty, Duty::Lend(_)),
            "a loan is sent before it ends"
        );
        self.backlog.finished_at = turn.now;
        self.backlog.remove(1, *bytes, *work);
        self.performer.exchange.inbox.end_booking(id);
        if *stuck {
            self.stuck.freed(task, locks, &self.locks);
            self.arguments.storable_bytes -= std::mem::take(storable_bytes);
        }
        let (epoch, sums) = (task.epoch, std::mem::take(sums));
        if task.is_in_slice() {
            let (_, tasks, total) = self.uncounted.get_or_insert((epoch, 0, StateHash::default()));
            (*tasks, *total) = (*tasks + 1, *total + change);
        } else if task.is_sum() {
            let change = self.both_changes(epoch, change);
            self.hash_history.finish_sum(epoch, change);
        } else {
            self.count_finished(epoch, 1, change);
        }
        // Before the release, or a sum behind a loan would be woken twice.
        if !(sums.is_empty() && self.performer.deposits.is_empty()) {
            self.hand_over_amounts(&sums, turn.counters);
        }
        // A follower takes over none of these.
        self.tasks[id.0].implicit.drain(..).for_each(|lock| self.locks.release_implicit(lock, id));
        let task = self.advance_chain(id, turn.now).unwrap_or_else(|| {
            let Queued { task, locks, .. } = self.tasks.remove(id.0);
            self.release(id, &locks, turn.now);
            task
        });
        if let Some(request) =
            task.own_request().filter(|_| self.state().records.loaded_bytes() > 0)
            && !self.is_id_locked(&request.lock_name())
        {
            self.performer.state.records.unlocked(request);
        }
        self.spares.keep(task);
    }

    /// An implicit lock is known only by its hash, which another id can have too.
    pub(super) fn is_id_locked(&self, name: &[u8]) -> bool {
        match self.locks.usage((Kind::Request, name)) {
            Usage::Implicit(holder) => {
                self.tasks[holder.0].task.own_request().is_some_and(|it| it.lock_name() == name)
            }
            usage => usage != Usage::Unused,
        }
    }

    #[inline]
    pub(super) fn release(&mut self, id: TaskId, locks: &Claims, now: Time) {
        for &(lock, mode) in locks {
            self.locks.release(lock, mode, id, |next| {
                let queued = &mut self.tasks[next.0];
                queued.ungranted -= 1;
                if queued.ungranted == 0 && !queued.task.awaits_amounts() {
                    queued.granted = Some(now);
                    self.ready.push_back(next);
                }
            });
        }
    }
}
