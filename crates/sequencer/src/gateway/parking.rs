//! Requests that wait for an obstacle to clear. They hold no locks and are in no log.
//!
//! Each obstacle has a queue of its own, and only its head is looked at. So a flood on one key costs
//! the other requests nothing, however many are parked behind it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lockstep_model::Time;

use super::{Handle, Obstacle, Submission, admission::PATIENCE};

const NOTE_LIFETIME: Duration = Duration::from_secs(2);
/// A queue that has not emptied in this long, and has turned callers away, is not working off a
/// failover. It only adds delay, so it shrinks, and callers are refused at once.
const STANDING_AFTER: Duration = PATIENCE;
const STANDING_SHRINKS_BY: usize = 16;
const MOST_NOTES: usize = 8;

/// Those who may be refused queue apart from those who may not, who stay much longer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Queue {
    pub obstacle: Obstacle,
    pub refusable: bool,
}

#[derive(Default)]
pub struct Parking {
    queues: BTreeMap<Queue, Parked>,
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

    /// Whether a request that may be refused is, given `room` for so many behind each obstacle.
    pub fn turns_away(&mut self, obstacle: Obstacle, room: usize, now: Time) -> bool {
        let queue = self.queues.get_mut(&Queue { obstacle, refusable: true });
        queue.filter(|_| obstacle != Obstacle::NoLeader).is_some_and(|parked| {
            let standing = parked.overflowed && now - parked.since > STANDING_AFTER;
            let room = if standing { room / STANDING_SHRINKS_BY } else { room };
            parked.overflowed |= parked.handles.len() >= room;
            parked.handles.len() >= room
        })
    }

    /// Notes that a request has run out of patience behind `obstacle`.
    pub fn outwaited(&mut self, obstacle: Obstacle) {
        if let Some(parked) = self.queues.get_mut(&Queue { obstacle, refusable: true }) {
            parked.overflowed = true;
        }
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
        let obstacle = queue.obstacle;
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
    use super::*;

    #[test]
    fn an_old_queue_shrinks_only_once_it_has_overflowed() {
        let (obstacle, start) = (Obstacle::HotKey(1), Time::default());
        let handles = vec![Handle::default(); 100].into();
        let parked = Parked { handles, since: start, overflowed: false };
        let queues = [(Queue { obstacle, refusable: true }, parked)].into();
        let mut parking = Parking { queues, notes: Vec::new() };

        let later = start + 2 * STANDING_AFTER;
        assert!(!parking.turns_away(obstacle, 200, later));
        parking.outwaited(obstacle);
        assert!(!parking.turns_away(obstacle, 200, start));
        assert!(parking.turns_away(obstacle, 200, later));
    }
}
