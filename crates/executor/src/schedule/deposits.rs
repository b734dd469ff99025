//! Lets a transaction [deposit](lockstep_model::deposit) into a key of its own partition without
//! waiting for that key.
//!
//! A reader of a fee wallet waits for amounts that are on their way from other partitions. If the
//! trades on the wallet's partition queued behind that reader, they would hold their other keys for
//! a round trip, and so delay the amounts that the next reader waits for.
//!
//! So a transaction joins the lock queues of the keys that it deposits into, but runs as soon as it
//! holds its other locks. It is answered and gives those up. What remains of its task is
//! [`Deposits`], which keeps the places in the queues, and changes the keys when its turn comes.
//!
//! Amounts reach a key under its exclusive lock, like any write. They could commute, but the state
//! hash of an epoch needs the value that the key has after exactly that epoch's amounts.

use lockstep_model::{
    Allowance, Amount, Blob, Event, Size, StateHash, deposit, tag_of, txn::Access,
};
use serde::{Deserialize, Serialize};

use super::{Need, Outgoing, Scheduler, Task, TaskId, Turn, locks::Claims, task::Duty};
use crate::state::{LoadGroup, State};

/// What a committed transaction has yet to add to this partition's keys.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deposits {
    /// In key order.
    pub accesses: Vec<Access>,
    /// One for each access.
    amounts: Vec<Amount>,
}

impl Deposits {
    pub fn push(&mut self, key: &Blob, amount: Amount) {
        self.accesses.push(Access::deposit(key.clone()));
        self.amounts.push(amount);
    }

    /// Takes them as the rest of the task that has just run, if there are any.
    #[inline]
    pub fn take_after(&mut self, ran: &Task) -> Option<Task> {
        (!self.accesses.is_empty()).then(|| self.take(ran))
    }

    fn take(&mut self, &Task { epoch, time, .. }: &Task) -> Task {
        Task { epoch, time, duty: Duty::Deposit(std::mem::take(self)) }
    }

    /// Applies all of them or, if a key is cold, none. Gives the change to the state hash.
    pub fn apply(&self, state: &mut State, outgoing: &mut Outgoing) -> Result<StateHash, Need> {
        // The rows may be large. As one group they reserve their room, and are cut as soon as they
        // arrive. Loaded one by one, they would pile up in the cache for all waiting tasks at once.
        let loads =
            Vec::from_iter(self.accesses.iter().filter_map(|it| state.cache.need(&it.key).err()));
        if !loads.is_empty() {
            return Err(LoadGroup { loads, allowance: Allowance::FULL }.into());
        }
        let (mut change, mut size) = (StateHash::default(), Size::default());
        for (Access { key, .. }, &amount) in self.accesses.iter().zip(&self.amounts) {
            let old = state.cache.get(key).expect("it is in the cache");
            // A large value is hashed once more, as it is replaced.
            size.add(key, old.unwrap_or_default());
            let value = deposit(old, amount);
            state.cache.write(key, Some(&value), &mut change);
        }
        if size.exceeds(Allowance::MIN) {
            outgoing.charge(Allowance::covering(size, 0));
        }
        Ok(change)
    }
}

impl Scheduler {
    /// Reduces a queued transaction that has just run to its deposits. Even if it has made none, it
    /// leaves their lock queues only by reaching their heads.
    pub(super) fn keep_deposits(&mut self, id: TaskId, change: StateHash, turn: &mut Turn) {
        let queued = &mut self.tasks[id.0];
        let rest = self.performer.deposits.take(&queued.task);
        let ran = std::mem::replace(&mut queued.task, rest);
        self.task_bytes -= queued.bytes;
        queued.bytes = queued.task.bytes();
        self.task_bytes += queued.bytes;
        self.performer.exchange.inbox.end_booking(id);
        if std::mem::take(&mut queued.stuck) {
            self.stuck.freed(&ran);
            self.stuck.watch(id, queued.order, turn.now);
            self.arguments.storable_bytes -= std::mem::take(&mut queued.storable_bytes);
        }

        // A tag's lock may have served both the run and a deposit.
        let is_deposit_tag =
            |tag: &Blob| queued.task.own_accesses().any(|it| tag_of(&it.key) == &**tag);
        let (needed, deferred) = queued.locks.split_at(queued.needed_locks);
        let (mut kept, released): (Claims, Claims) = needed
            .iter()
            .copied()
            .partition(|(lock, _)| self.locks.tag_of(*lock).is_some_and(is_deposit_tag));
        kept.extend_from_slice(deferred);
        (queued.needed_locks, queued.locks) = (kept.len(), kept);
        queued.ungranted = std::mem::take(&mut queued.ungranted_deferred);
        match queued.ungranted {
            0 => self.ready.push_front(id),
            _ => turn.counters.count(Event::DepositDeferred),
        }
        self.count_finished(ran.epoch, 0, change);
        self.release(id, &released, turn.now);
    }
}
