//! Requests that wait for a throttle reason to clear. They hold no locks and are in no log.
//!
//! Each reason has a queue of its own, and a round of admission looks only at each queue's head. A
//! flood then costs the other requests nothing, however many are throttled behind it.
//!
//! A queue is meant to bridge a failover. Once a request has outwaited it, more waiting would only
//! delay the same refusals. It then holds only a few, which find out when the reason has cleared.
//!
//! A key or a partition that is only backlogged needs no failover, and another token's slow request may be what holds
//! it. So light requests wait for it until their timeout, as long as they are [few](ThrottleQueue::is_sparse).
//!
//! Invariant: a request that has a live copy is never turned away.

use std::collections::{BTreeMap, VecDeque};

use lockstep_model::{Time, message::Payer, tuning::AdmissionTuning};

use super::{Handle, Patience, ThrottleReason};

const FEW_WAITERS: usize = 32;
/// Those who wait until their timeout hold their token's memory and their places on its connections.
const MAX_SPARSE_WAITERS: usize = 256;
const MAX_NOTES: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Queue {
    pub throttle_reason: ThrottleReason,
    /// Some reasons hold for one tenant only, or only for its heavy requests.
    pub payer: Payer,
    /// Those who may be refused queue apart from those who may not, who stay much longer.
    pub refusable: bool,
}

#[derive(Default)]
pub struct ThrottleQueue {
    queues: BTreeMap<Queue, VecDeque<Handle>>,
    /// How many requests each payer has in those. A crowd counts as [`FEW_WAITERS`].
    waiters: BTreeMap<Payer, usize>,
    /// When each of the queues that have been outwaited last was.
    outwaited: BTreeMap<Queue, Time>,
    /// Recent throttle reasons for a person, each with when it was last met.
    notes: Vec<(ThrottleReason, String, Time)>,
}

impl ThrottleQueue {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn total(&self) -> usize {
        self.queues.values().map(VecDeque::len).sum()
    }

    pub fn turns_away(&self, queue: Queue) -> bool {
        self.outwaited.contains_key(&queue)
            && self.queues.get(&queue).map(VecDeque::len) >= Some(FEW_WAITERS)
    }

    pub fn has_few(&self, queue: Queue) -> bool {
        self.queues[&queue].len() <= FEW_WAITERS
    }

    /// Whether its requests are light, are few, and their tenant has few in other queues.
    pub fn is_sparse(&self, queue: Queue) -> bool {
        !queue.payer.heavy
            && self.has_few(queue)
            && self.waiters[&queue.payer] <= MAX_SPARSE_WAITERS
    }

    /// Whether its requests wait for a locked key that few of them want. Many keys may be locked
    /// because a disk is slow, and none of those is hot.
    pub fn is_for_cold_key(&self, queue: Queue) -> bool {
        queue.throttle_reason.patience() == Patience::WhileFew
            && self.queues.get(&queue).map_or(0, VecDeque::len) < FEW_WAITERS
    }

    pub fn note_outwaited(&mut self, queue: Queue, now: Time) {
        self.outwaited.insert(queue, now);
    }

    pub fn note_cleared(&mut self, queue: Queue) {
        self.outwaited.remove(&queue);
    }

    pub fn queues(&self) -> Vec<Queue> {
        self.queues.keys().copied().collect()
    }

    pub fn first(&self, queue: Queue) -> Option<Handle> {
        self.queues.get(&queue)?.front().copied()
    }

    pub fn enter(&mut self, queue: Queue, handle: Handle) {
        let handles = self.queues.entry(queue).or_default();
        *self.waiters.entry(queue.payer).or_default() += usize::from(handles.len() < FEW_WAITERS);
        handles.push_back(handle);
    }

    /// Takes the first request out of a queue.
    pub fn leave(&mut self, queue: Queue) {
        let handles = self.queues.get_mut(&queue).expect("it has a first");
        handles.pop_front();
        if handles.len() < FEW_WAITERS {
            *self.waiters.get_mut(&queue.payer).expect("it was counted") -= 1;
        }
        if handles.is_empty() {
            self.queues.remove(&queue);
        }
    }

    pub fn note(&mut self, reason: ThrottleReason, describe: impl FnOnce() -> String, now: Time) {
        if let Some((.., last_met)) = self.notes.iter_mut().find(|note| note.0 == reason) {
            *last_met = now;
        } else if self.notes.len() < MAX_NOTES {
            self.notes.push((reason, describe(), now));
        }
    }

    pub fn notes(&self) -> impl Iterator<Item = String> {
        self.notes.iter().map(|(_, description, _)| format!("throttling requests: {description}"))
    }

    /// Call it a few times a second.
    pub fn forget_old(&mut self, now: Time, tuning: &AdmissionTuning) {
        self.waiters.retain(|_, count| *count > 0);
        self.outwaited.retain(|_, at| now - *at < tuning.traffic_memory);
        self.notes.retain(|&(.., last_met)| now - last_met < tuning.traffic_memory);
    }
}
