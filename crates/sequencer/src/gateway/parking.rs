//! Requests that wait for an obstacle to clear. They hold no locks and are in no log.
//!
//! Each obstacle has a queue of its own, and only its head is looked at. So a flood on one key costs
//! the other requests nothing, however many are parked behind it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lockstep_model::{Time, message::Flow};

use super::{Handle, Obstacle, Submission, admission::PATIENCE};

/// How long a key counts as flooded after a request was last parked for it.
const FLOOD_LASTS: Duration = Duration::from_secs(2);
const NOTE_LIFETIME: Duration = Duration::from_secs(2);
/// A queue that has not emptied in this long, and has turned callers away, is not working off a
/// failover. It only adds delay, so it shrinks, and callers are refused at once.
const STANDING_AFTER: Duration = PATIENCE;
const STANDING_SHRINKS_BY: usize = 16;
const MOST_NOTES: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Queue {
    pub obstacle: Obstacle,
    /// Each flow queues apart, so that no other can take its room.
    flow: Flow,
    /// Those who may be refused queue apart from those who may not, who stay much longer.
    refusable: bool,
    /// A flood on a key queues apart too, whatever holds it up, or it would leave others no room.
    flood: bool,
}

impl Queue {
    /// Whether whatever holds up the first in one holds up the first in the other.
    pub fn is_like(self, other: Queue) -> bool {
        (self.obstacle, self.flow) == (other.obstacle, other.flow)
    }
}

#[derive(Default)]
pub struct Parking {
    queues: BTreeMap<Queue, Parked>,
    /// When each hot key was last an obstacle.
    floods: BTreeMap<u64, Time>,
    notes: Vec<Note>,
}

struct Parked {
    /// Never empty.
    handles: VecDeque<Handle>,
    /// When the queue was last empty.
    since: Time,
    /// Whether it has cost anyone a refusal since.
    overflowed: bool,
}

/// A recent obstacle, for a person.
struct Note {
    obstacle: Obstacle,
    description: String,
    last_met: Time,
}

impl Parking {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn total(&self) -> usize {
        self.queues.values().map(|parked| parked.handles.len()).sum()
    }

    #[inline]
    pub fn queue_for(
        &self,
        obstacle: Obstacle,
        submission: &Submission,
        flow: Flow,
        refusable: bool,
    ) -> Queue {
        let flood = matches!(obstacle, Obstacle::HotKey(_))
            || submission.written.iter().any(|key| self.floods.contains_key(key));
        Queue { obstacle, flow, refusable, flood }
    }

    /// Whether one more is refused, given `room` for so many in each queue.
    pub fn turns_away(&mut self, queue: Queue, room: usize, now: Time) -> bool {
        let is_bounded = queue.refusable && queue.obstacle != Obstacle::NoLeader;
        self.queues.get_mut(&queue).filter(|_| is_bounded).is_some_and(|parked| {
            let standing = parked.overflowed && now - parked.since > STANDING_AFTER;
            let room = if standing { room / STANDING_SHRINKS_BY } else { room };
            parked.overflowed |= parked.handles.len() >= room;
            parked.handles.len() >= room
        })
    }

    /// Notes that a request has run out of patience there.
    pub fn outwaited(&mut self, queue: Queue) {
        self.queues.entry(queue).and_modify(|parked| parked.overflowed = true);
    }

    pub fn queues(&self) -> Vec<Queue> {
        self.queues.keys().copied().collect()
    }

    pub fn first(&self, queue: Queue) -> Option<Handle> {
        self.queues.get(&queue)?.handles.front().copied()
    }

    pub fn enter(&mut self, queue: Queue, handle: Handle, submission: &Submission, now: Time) {
        let empty = Parked { handles: VecDeque::new(), since: now, overflowed: false };
        self.queues.entry(queue).or_insert(empty).handles.push_back(handle);
        if let Obstacle::HotKey(key) = queue.obstacle {
            self.floods.insert(key, now);
        }
        self.note(queue.obstacle, submission, now);
    }

    /// Call it every few milliseconds while there are requests.
    pub fn forget_old_floods(&mut self, now: Time) {
        self.floods.retain(|_, met| now - *met < FLOOD_LASTS);
    }

    fn note(&mut self, obstacle: Obstacle, submission: &Submission, now: Time) {
        self.notes.retain(|note| now - note.last_met < NOTE_LIFETIME);
        if let Some(known) = self.notes.iter_mut().find(|note| note.obstacle == obstacle) {
            known.last_met = now;
        } else if self.notes.len() < MOST_NOTES {
            let description = obstacle.describe(submission);
            self.notes.push(Note { obstacle, description, last_met: now });
        }
    }

    /// Takes the first request out of a queue.
    pub fn leave(&mut self, queue: Queue) {
        let Parked { handles, .. } = self.queues.get_mut(&queue).expect("it has a first");
        handles.pop_front();
        if handles.is_empty() {
            self.queues.remove(&queue);
        }
    }

    pub fn notes(&self, now: Time) -> impl Iterator<Item = String> {
        let recent = self.notes.iter().filter(move |note| now - note.last_met < NOTE_LIFETIME);
        recent.map(|note| format!("parking requests: {}", note.description))
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{
        PartitionId, Topology,
        message::fingerprint,
        txn::{Draft, Mutation, Op},
    };

    use super::{super::Wait, *};

    const ROOM: usize = 160;
    const DOWN: Obstacle = Obstacle::Unavailable(PartitionId(0));

    /// Offers so many writes to `key`, and says how many were parked.
    fn offer(parking: &mut Parking, count: usize, key: &str, by: Obstacle, now: Time) -> usize {
        let op = Op::Update { checks: Vec::new(), mutations: vec![Mutation::Add(key.into(), 1)] };
        let txn = Draft { id: None, accesses: Vec::new(), op }.seal(0).unwrap();
        let topology = Topology { partitions: 1, lanes: 1 };
        let write = Submission::new(&txn, topology, Wait::Outcome, PATIENCE, Default::default());
        let before = parking.total();
        for _ in 0..count {
            let queue = parking.queue_for(
                by,
                &write,
                Flow { tenant: Default::default(), heavy: false },
                true,
            );
            if !parking.turns_away(queue, ROOM, now) {
                parking.enter(queue, Handle::default(), &write, now);
            }
        }
        parking.total() - before
    }

    #[test]
    fn an_old_queue_shrinks_only_once_it_has_cost_a_refusal() {
        let (mut parking, start) = (Parking::default(), Time::default());
        let later = start + 2 * STANDING_AFTER;
        assert_eq!(offer(&mut parking, 50, "coins", DOWN, start), 50);
        assert_eq!(offer(&mut parking, 50, "coins", DOWN, later), 50);
        parking.outwaited(parking.queues()[0]);
        assert_eq!(offer(&mut parking, 50, "coins", DOWN, later), 0);
    }

    #[test]
    fn a_flood_leaves_others_room_to_wait_for_its_partition() {
        let (mut parking, now) = (Parking::default(), Time::default());
        for client in 0..MOST_NOTES as u64 {
            offer(&mut parking, 1, "other", Obstacle::BusyClient(client), now);
        }
        let hot = Obstacle::HotKey(fingerprint(b"stock"));
        assert_eq!(offer(&mut parking, 1000, "stock", hot, now), ROOM);
        assert_eq!(offer(&mut parking, 1000, "stock", DOWN, now), ROOM);
        assert_eq!(offer(&mut parking, 10, "coins", DOWN, now), 10);
    }
}
