//! Requests that wait for a throttle reason to clear. They hold no locks and are in no log.
//!
//! With one queue for all, a flood on one key would delay every request behind it. So each throttle
//! reason has a queue of its own, and a round of admission looks only at each queue's head. A flood
//! then costs the other requests nothing, however many are throttled behind it.
//!
//! A queue is meant to bridge a burst or a failover. One that stays full only adds delay before the
//! same refusals, so a queue that has long been standing and has cost a refusal shrinks.
//!
//! Invariants: no queue is empty, and a request that has a live copy is never turned away.

use std::collections::{BTreeMap, VecDeque};

use lockstep_model::{Time, message::Flow, tuning::AdmissionTuning};

use super::{Handle, Submission, ThrottleReason};

const MAX_NOTES: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Queue {
    pub throttle_reason: ThrottleReason,
    /// Each flow queues apart, so that no other can take its room.
    flow: Flow,
    /// Those who may be refused queue apart from those who may not, who stay much longer.
    refusable: bool,
    /// A flood on a key queues apart too, whatever holds it up, or it would leave others no room.
    flood: bool,
}

impl Queue {
    /// Whether the two queues wait for the same thing, so that neither's first request can go if
    /// the other's cannot.
    pub fn is_like(self, other: Queue) -> bool {
        (self.throttle_reason, self.flow) == (other.throttle_reason, other.flow)
    }
}

pub struct ThrottleQueue {
    tuning: AdmissionTuning,
    queues: BTreeMap<Queue, Throttled>,
    /// When each hot key was last a throttle reason.
    floods: BTreeMap<u64, Time>,
    notes: Vec<Note>,
}

struct Throttled {
    /// Never empty.
    handles: VecDeque<Handle>,
    /// When the queue was last empty.
    since: Time,
    /// Whether it has cost anyone a refusal since.
    overflowed: bool,
}

/// A recent throttle reason, for a person.
struct Note {
    throttle_reason: ThrottleReason,
    description: String,
    last_met: Time,
}

impl ThrottleQueue {
    pub fn new(tuning: AdmissionTuning) -> ThrottleQueue {
        ThrottleQueue {
            tuning,
            queues: BTreeMap::new(),
            floods: BTreeMap::new(),
            notes: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn total(&self) -> usize {
        self.queues.values().map(|throttled| throttled.handles.len()).sum()
    }

    #[inline]
    pub fn queue_for(
        &self,
        throttle_reason: ThrottleReason,
        submission: &Submission,
        flow: Flow,
        refusable: bool,
    ) -> Queue {
        let flood = matches!(throttle_reason, ThrottleReason::HotKey(_))
            || submission.written.iter().any(|key| self.floods.contains_key(key));
        Queue { throttle_reason, flow, refusable, flood }
    }

    /// Whether one more is refused, given `room` for so many in each queue.
    pub fn turns_away(&mut self, queue: Queue, room: usize, now: Time) -> bool {
        let is_bounded = queue.refusable && queue.throttle_reason != ThrottleReason::NoLeader;
        self.queues.get_mut(&queue).filter(|_| is_bounded).is_some_and(|throttled| {
            let standing =
                throttled.overflowed && now - throttled.since > self.tuning.max_throttle_wait;
            let room = if standing { room / self.tuning.standing_queue_divisor } else { room };
            throttled.overflowed |= throttled.handles.len() >= room;
            throttled.handles.len() >= room
        })
    }

    /// Notes that a request has waited in this queue for so long that it was refused.
    pub fn outwaited(&mut self, queue: Queue) {
        self.queues.entry(queue).and_modify(|throttled| throttled.overflowed = true);
    }

    pub fn queues(&self) -> Vec<Queue> {
        self.queues.keys().copied().collect()
    }

    pub fn first(&self, queue: Queue) -> Option<Handle> {
        self.queues.get(&queue)?.handles.front().copied()
    }

    pub fn enter(&mut self, queue: Queue, handle: Handle, submission: &Submission, now: Time) {
        let empty = Throttled { handles: VecDeque::new(), since: now, overflowed: false };
        self.queues.entry(queue).or_insert(empty).handles.push_back(handle);
        if let ThrottleReason::HotKey(key) = queue.throttle_reason {
            self.floods.insert(key, now);
        }
        self.note(queue.throttle_reason, submission, now);
    }

    /// Call it every few milliseconds while there are requests.
    pub fn forget_old_floods(&mut self, now: Time) {
        self.floods.retain(|_, met| now - *met < self.tuning.traffic_memory);
    }

    fn note(&mut self, throttle_reason: ThrottleReason, submission: &Submission, now: Time) {
        self.notes.retain(|note| now - note.last_met < self.tuning.traffic_memory);
        if let Some(known) =
            self.notes.iter_mut().find(|note| note.throttle_reason == throttle_reason)
        {
            known.last_met = now;
        } else if self.notes.len() < MAX_NOTES {
            let description = throttle_reason.describe(submission);
            self.notes.push(Note { throttle_reason, description, last_met: now });
        }
    }

    /// Takes the first request out of a queue.
    pub fn leave(&mut self, queue: Queue) {
        let Throttled { handles, .. } = self.queues.get_mut(&queue).expect("it has a first");
        handles.pop_front();
        if handles.is_empty() {
            self.queues.remove(&queue);
        }
    }

    pub fn notes(&self, now: Time) -> impl Iterator<Item = String> {
        let recent =
            self.notes.iter().filter(move |note| now - note.last_met < self.tuning.traffic_memory);
        recent.map(|note| format!("throttling requests: {}", note.description))
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{
        PartitionId, Topology,
        message::fingerprint,
        txn::{Draft, Mutation, Op},
    };

    use super::{
        super::{Wait, default_tuning},
        *,
    };

    const ROOM: usize = 160;
    const DOWN: ThrottleReason = ThrottleReason::Unavailable(PartitionId(0));

    /// Offers so many writes to `key`, and says how many were throttled.
    fn offer(
        throttle_queue: &mut ThrottleQueue,
        count: usize,
        key: &str,
        by: ThrottleReason,
        now: Time,
    ) -> usize {
        let op = Op::Update { checks: Vec::new(), mutations: vec![Mutation::Add(key.into(), 1)] };
        let txn = Draft { id: None, accesses: Vec::new(), op }.seal(0).unwrap();
        let topology = Topology { partitions: 1, lanes: 1 };
        let write =
            Submission::new(&txn, topology, Wait::Outcome, Default::default(), Default::default());
        let before = throttle_queue.total();
        for _ in 0..count {
            let queue = throttle_queue.queue_for(
                by,
                &write,
                Flow { tenant: Default::default(), heavy: false },
                true,
            );
            if !throttle_queue.turns_away(queue, ROOM, now) {
                throttle_queue.enter(queue, Handle::default(), &write, now);
            }
        }
        throttle_queue.total() - before
    }

    #[test]
    fn an_old_queue_shrinks_only_once_it_has_cost_a_refusal() {
        let (mut throttle_queue, start) =
            (ThrottleQueue::new(default_tuning().admission), Time::default());
        let later = start + 2 * default_tuning().admission.max_throttle_wait;
        assert_eq!(offer(&mut throttle_queue, 50, "coins", DOWN, start), 50);
        assert_eq!(offer(&mut throttle_queue, 50, "coins", DOWN, later), 50);
        throttle_queue.outwaited(throttle_queue.queues()[0]);
        assert_eq!(offer(&mut throttle_queue, 50, "coins", DOWN, later), 0);
    }

    #[test]
    fn a_flood_leaves_others_room_to_wait_for_its_partition() {
        let (mut throttle_queue, now) =
            (ThrottleQueue::new(default_tuning().admission), Time::default());
        for client in 0..MAX_NOTES as u64 {
            offer(&mut throttle_queue, 1, "other", ThrottleReason::BusyClient(client), now);
        }
        let hot = ThrottleReason::HotKey(fingerprint(b"stock"));
        assert_eq!(offer(&mut throttle_queue, 1000, "stock", hot, now), ROOM);
        assert_eq!(offer(&mut throttle_queue, 1000, "stock", DOWN, now), ROOM);
        assert_eq!(offer(&mut throttle_queue, 10, "coins", DOWN, now), 10);
    }
}
