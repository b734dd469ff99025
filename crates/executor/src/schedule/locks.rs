//! Lock queues, entered in log order and served first come, first served.
//!
//! A task asks for all its locks at once, when it is admitted. So it only ever waits for earlier
//! tasks, and there is no deadlock. Waiting costs no thread and no scan: a release looks only at
//! the head of its own queue.

use std::collections::{VecDeque, hash_map::Entry};

use lockstep_model::{Blob, Digest, HashMap, message::fingerprint, slice::ParcelId};

use super::TaskId;
use crate::state::Pin;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Name {
    Key(Blob),
    /// Stands for every key of the tag, including those that do not exist yet.
    Tag(Blob),
    Request(Digest),
    Loan(ParcelId),
}

/// Whoever locks a key also locks its tag with the matching intention. Intentions conflict only
/// with prefixes, which lock the tag itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mode {
    IntendShared,
    IntendExclusive,
    Shared,
    Exclusive,
}

pub struct Locks {
    queues: HashMap<Name, Queue>,
    /// How many queues there are for tags and requests with each quick hash. Most tasks find all
    /// theirs at zero, and need not look further.
    sieve: Vec<u32>,
}

const SIEVE_CELLS: usize = 1 << 14;

impl Default for Locks {
    fn default() -> Locks {
        Locks { queues: HashMap::default(), sieve: vec![0; SIEVE_CELLS] }
    }
}

impl Name {
    /// Whoever locks a key locks its tag, so keys need no cell.
    #[inline]
    fn cell(&self) -> Option<usize> {
        match self {
            Name::Tag(tag) => Some(fingerprint(tag) as usize % SIEVE_CELLS),
            Name::Request(id) => Some(id.short() as usize % SIEVE_CELLS),
            Name::Key(_) | Name::Loan(_) => None,
        }
    }
}

#[derive(Default)]
struct Queue {
    /// How many hold the lock in each mode.
    held: [u32; 4],
    waiting: VecDeque<(TaskId, Mode)>,
    /// The last task to join, if it asked for the lock exclusively.
    last_writer: Option<TaskId>,
}

impl Mode {
    pub fn of(write: bool) -> Mode {
        if write { Mode::Exclusive } else { Mode::Shared }
    }

    pub fn intending(write: bool) -> Mode {
        if write { Mode::IntendExclusive } else { Mode::IntendShared }
    }

    /// The weakest mode that grants both.
    pub fn join(self, other: Mode) -> Mode {
        match (self.min(other), self.max(other)) {
            (Mode::IntendExclusive, Mode::Shared) => Mode::Exclusive,
            (_, stronger) => stronger,
        }
    }
}

impl Queue {
    #[inline]
    fn allows(&self, mode: Mode) -> bool {
        let [intend_shared, intend_exclusive, shared, exclusive] = self.held;
        let conflicting = match mode {
            Mode::IntendShared => 0,
            Mode::IntendExclusive => shared,
            Mode::Shared => intend_exclusive,
            Mode::Exclusive => intend_shared + intend_exclusive + shared,
        };
        conflicting + exclusive == 0
    }

    #[inline]
    fn is_open_to(&self, mode: Mode) -> bool {
        self.waiting.is_empty() && self.allows(mode)
    }
}

impl Locks {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// True only if nothing of these tags, nor this request, is locked.
    #[inline]
    pub fn are_untouched<'a>(
        &self,
        tags: impl Iterator<Item = &'a [u8]>,
        request: Option<Digest>,
    ) -> bool {
        let mut hashes = tags.map(fingerprint).chain(request.map(Digest::short));
        hashes.all(|hash| self.sieve[hash as usize % SIEVE_CELLS] == 0)
    }

    /// Whether a request would be granted at once.
    #[inline]
    pub fn is_free(&self, name: &Name, mode: Mode) -> bool {
        self.queues.get(name).is_none_or(|queue| queue.is_open_to(mode))
    }

    /// Joins the queue. Unless the lock is granted at once, gives the task just ahead, if that writes.
    #[inline]
    pub fn acquire(&mut self, name: Name, mode: Mode, task: TaskId) -> Result<(), Option<TaskId>> {
        let queue = self.queues.entry(name).or_insert_with_key(|name| {
            name.cell().inspect(|&cell| self.sieve[cell] += 1);
            Queue::default()
        });
        let ahead =
            std::mem::replace(&mut queue.last_writer, (mode == Mode::Exclusive).then_some(task));
        if queue.is_open_to(mode) {
            queue.held[mode as usize] += 1;
            return Ok(());
        }
        queue.waiting.push_back((task, mode));
        Err(ahead)
    }

    /// Gives up a lock, and tells `grant` of each task that now gets it.
    #[inline]
    pub fn release(&mut self, name: Name, mode: Mode, mut grant: impl FnMut(TaskId)) {
        let Entry::Occupied(mut entry) = self.queues.entry(name) else { panic!("no such lock") };
        let queue = entry.get_mut();
        queue.held[mode as usize] -= 1;
        while let Some(&(task, mode)) = queue.waiting.front().filter(|next| queue.allows(next.1)) {
            queue.waiting.pop_front();
            queue.held[mode as usize] += 1;
            grant(task);
        }
        if queue.held == [0; 4] {
            entry.remove_entry().0.cell().inspect(|&cell| self.sieve[cell] -= 1);
        }
    }

    pub fn pin_of(&self, tag: &Blob) -> Pin {
        match self.queues.get(&Name::Tag(tag.clone())) {
            None => Pin::Nothing,
            Some(queue) if queue.is_open_to(Mode::IntendExclusive) => Pin::SomeKeys,
            Some(_) => Pin::Everything,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn release(locks: &mut Locks, name: &Name, mode: Mode) -> Vec<TaskId> {
        let mut granted = Vec::new();
        locks.release(name.clone(), mode, |task| granted.push(task));
        granted
    }

    #[test]
    fn readers_share_but_never_overtake_a_writer() {
        let (mut locks, sword) = (Locks::default(), Name::Key("sword".into()));
        let modes = [Mode::Shared, Mode::Shared, Mode::Exclusive, Mode::Shared, Mode::Shared];
        let granted: Vec<bool> = (0..5)
            .map(|task| locks.acquire(sword.clone(), modes[task], TaskId(task)).is_ok())
            .collect();
        assert_eq!(granted, [true, true, false, false, false]);

        assert_eq!(release(&mut locks, &sword, Mode::Shared), []);
        assert_eq!(release(&mut locks, &sword, Mode::Shared), [TaskId(2)]);
        assert_eq!(release(&mut locks, &sword, Mode::Exclusive), [TaskId(3), TaskId(4)]);
        release(&mut locks, &sword, Mode::Shared);
        release(&mut locks, &sword, Mode::Shared);
        assert!(locks.is_empty());
    }

    #[test]
    fn a_scan_waits_for_writers_in_its_tag_who_do_not_wait_for_each_other() {
        let (mut locks, alice) = (Locks::default(), Name::Tag("alice".into()));
        assert!(locks.acquire(alice.clone(), Mode::IntendExclusive, TaskId(0)).is_ok());
        assert!(locks.acquire(alice.clone(), Mode::IntendExclusive, TaskId(1)).is_ok());
        assert!(locks.acquire(alice.clone(), Mode::Shared, TaskId(2)).is_err());
        assert!(!locks.is_free(&alice, Mode::IntendExclusive));

        assert_eq!(release(&mut locks, &alice, Mode::IntendExclusive), []);
        assert_eq!(release(&mut locks, &alice, Mode::IntendExclusive), [TaskId(2)]);
    }
}
