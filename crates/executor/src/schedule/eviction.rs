//! Frees the memory of the rows, records and code that no queued task needs.

use std::time::Duration;

use lockstep_model::{Counters, Event, LogTime, Settings, tag_of, timer};

use super::{
    Scheduler,
    locks::{Kind, Usage},
};
use crate::state::{Pin, State};

/// When records are next dropped. There may be too many tasks to look through in every turn.
pub struct Sweep {
    next: LogTime,
    interval: Duration,
}

impl Sweep {
    pub fn from(next: LogTime, settings: &Settings) -> Sweep {
        Sweep { next, interval: Duration::from_millis(settings.expiry_step_ms()) }
    }

    fn begin_if_due(&mut self, now: LogTime) -> bool {
        let is_due = now >= self.next;
        if is_due {
            self.next = now + self.interval;
        }
        is_due
    }
}

impl Scheduler {
    /// Makes room in the cache, keeping what queued tasks need. The cache also gives way to row sets
    /// that are beyond their shares.
    pub fn evict(&mut self, counters: &mut Counters) {
        let is_locked = |key: &[u8]| match self.locks.usage((Kind::Tag, tag_of(key))) {
            Usage::Implicit(id) => self.tasks[id.0].task.own_accesses().any(|it| it.covers(key)),
            _ => self.locks.is_used((Kind::Key, key)),
        };
        let cache = &mut self.performer.state.cache;
        cache.ceded_bytes = self.performer.exchange.overdraft_bytes();
        let is_overfull = cache.excess_bytes() > 2 * self.memory.load_bytes;
        let is_being_copied = self.past.pins(is_overfull);
        let pin_of = |tag: &[u8]| match is_overfull && !self.gathering.needs(tag) {
            _ if is_being_copied(tag) => Pin::Prefixes { finished: 0 },
            true => Pin::Nothing,
            false => self.locks.pin_of(tag),
        };
        let moving = Vec::from_iter(self.move_tasks.next_keys());
        cache.evict(
            |tag| match pin_of(tag) {
                // The queues of timers are read all the time, without locks.
                Pin::Nothing if timer::is_queue(tag) => Pin::SomeKeys,
                Pin::Nothing if moving.iter().any(|key| *tag_of(key) == **tag) => Pin::SomeKeys,
                pin => pin,
            },
            |key| is_locked(key) || moving.contains(&key),
            self.tuning.max_eviction_steps,
            counters,
        );
        cache.relocate(self.tuning.max_eviction_steps);
        let settled = cache.settled();
        self.performer.state.records.receipts.settle(settled);
    }

    /// Drops the idempotency records and module code that no task can need any more.
    pub fn expire(&mut self, counters: &mut Counters) {
        let State { records, catalog, .. } = &mut self.performer.state;
        let now = self.locals.time().unwrap_or(self.frontier.time);
        catalog.prune(self.hash_history.complete());
        if !self.sweep.begin_if_due(now) {
            return;
        }
        self.locks.shrink();
        if records.close(now) {
            let locked = self.tasks.iter().filter_map(|(_, queued)| queued.task.own_request());
            let of_moves = self.tasks.iter().filter(|(_, queued)| queued.task.of_move().is_some());
            let read_from = of_moves.fold(now, |oldest, (_, queued)| oldest.min(queued.task.time));
            counters.add(Event::RecordsExpired, records.evict(locked.map(|it| it.id), read_from));
        }
    }
}
