//! Gets a task's rows into memory by the time its turn comes.
//!
//! A task that waited for the disk while it held its locks would delay every task behind it. So a
//! cold row is requested as soon as its task is queued, and the row is not evicted while it is locked.
//! Only if locked rows far overfill the cache are they evicted too, unless their task is [gathering](super::gathering).

use std::time::Duration;

use bytes::Bytes;
use lockstep_model::{Counters, Digest, Time, message::Payer};

use super::{LoadTicket, Queued, Scheduler, TaskId};
use crate::state::{Load, LoadGroup, Loaded};

impl Scheduler {
    /// See [`Loads::request`](super::loads::Loads::request).
    pub fn request(&mut self, wanted: LoadGroup, payer: Payer, waiter: Option<TaskId>) {
        let order = waiter.map_or(self.backlog.last_order, |task| self.tasks[task.0].order);
        self.loads.request((payer, order), wanted, waiter, &self.tuning);
    }

    /// Asks for a task's cold rows, or has it attempted again when its [window](super::gathering) has room.
    pub(super) fn gather(&mut self, id: TaskId, wanted: LoadGroup, now: Time) {
        let (Queued { task, order, .. }, max_bytes) = (&self.tasks[id.0], self.memory.load_bytes);
        if self.gathering.take_place((id, *order, task), wanted.first_load_bytes(), max_bytes, now)
        {
            self.loads.request((task.payer(), *order), wanted, Some(id), &self.tuning);
        }
    }

    pub fn take_loads(&mut self, now: Time) -> Vec<(Vec<LoadGroup>, LoadTicket)> {
        let cache = &mut self.performer.state.cache;
        self.loads.take_jobs(cache, self.memory.load_bytes, &self.tuning, now)
    }

    pub fn loaded(&mut self, loaded: Vec<Loaded>, ticket: LoadTicket, counters: &mut Counters) {
        let renewals = self.loads.end_job(&loaded, ticket, |id| self.ready.push_back(id));
        self.performer.state.cache.warm_for(&loaded);
        for loaded in loaded {
            let cache = &mut self.performer.state.cache;
            let Some(key) = loaded.load.id() else {
                cache.fill(loaded, ticket.started);
                continue;
            };
            cache.end_load(ticket.started);
            let is_for_move = matches!(&loaded.load, Load::Record(load) if load.is_for_move);
            if is_for_move || self.is_id_locked(&key.lock_name()) {
                let record = loaded.rows.first().map(|(_, record)| &record[..]);
                self.performer.state.records.fill(loaded.load, record);
            }
        }
        renewals.into_iter().for_each(|renewable| self.resume_renewal(renewable, counters));
    }

    pub fn has_awaited_disk_for(&self, span: Duration, now: Time) -> bool {
        self.loads.has_awaited_disk_for(span, now)
    }

    /// When the oldest read of the disk that has not ended began.
    pub fn loading_since(&self) -> Option<Time> {
        self.loads.running_since()
    }

    /// The payers that have long wanted more of the disk than their share, ascending.
    pub fn over_disk_share(&self, now: Time) -> Vec<Payer> {
        let waiting = self.loads.waiting().chain(self.gathering.waiting());
        let long = waiting.filter(|&(_, since)| now - since > self.tuning.max_load_backlog);
        let mut payers = Vec::from_iter(long.map(|(payer, _)| payer));
        payers.sort_unstable();
        payers.dedup();
        payers
    }

    pub fn is_loading(&self) -> bool {
        !self.loads.is_empty() || !self.gathering.is_empty()
    }

    /// Wakes every task that awaits code. One that needs another build waits again.
    pub fn build_loaded(&mut self, digest: Digest, code: Bytes) {
        self.performer.state.catalog.build_loaded(digest, code);
        self.ready.extend(self.loads.awaiting_code.drain(..));
    }

    /// Starts loading a task's cold rows while it waits for other things. They stay in the cache
    /// for as long as it waits, so this is not done once such rows have overfilled the cache.
    pub(super) fn prefetch(&mut self, id: TaskId) {
        let (task, state) = (&self.tasks[id.0].task, &mut self.performer.state);
        if state.cache.excess_bytes() + state.records.loaded_bytes() < self.memory.load_bytes
            && self.loads.reserved_bytes() < self.memory.load_bytes
        {
            // A loan locks the keys of its users' deposits as written, but lends no row for them.
            let deposits = task.deposit_keys();
            let read = task.own_accesses().filter(|it| deposits.binary_search(&it.key).is_err());
            let receipt = task
                .own_request()
                .filter(|it| it.kind.is_chosen())
                .and_then(|it| state.records.get(it, task.as_of()).err());
            let cold = state.cold_rows(receipt, read, task.allowance());
            if !cold.loads.is_empty()
                && self.loads.queued_bytes(task.payer()) < self.memory.load_bytes
            {
                self.loads.request(
                    (task.payer(), self.tasks[id.0].order),
                    cold,
                    None,
                    &self.tuning,
                );
            }
        }
    }
}
