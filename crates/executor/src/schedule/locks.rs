//! Lock queues, entered in log order and served first come, first served.
//!
//! A task asks for all its locks at once, when it is admitted. So it only ever waits for earlier
//! tasks, and there is no deadlock. Waiting costs no thread and no scan: a release looks only at
//! the head of its own queue.
//!
//! A prefix covers keys that do not exist yet, so locks have two levels. A task that names a prefix
//! locks the prefix's tag, and a task that names a key takes an intention lock on the tag as well.
//!
//! Invariants: the holders of a lock never conflict, only a holder releases a lock, and a queue
//! exists only while some task holds its lock.

use std::{collections::VecDeque, hash::BuildHasher};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use lockstep_model::{Blob, blob, tag_of};
use slab::Slab;
use smallvec::SmallVec;

use super::TaskId;
use crate::state::Pin;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Key,
    /// Stands for every key of the tag, including those that do not exist yet.
    Tag,
    Request,
    Loan,
    /// Stands for all the slots of a [move](super::moving).
    Slots,
}

pub type Name<'a> = (Kind, &'a [u8]);

/// Stands for a name for as long as some task holds or awaits its lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lock(u32);

/// The hash of a name that is [locked implicitly](super::implicit).
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ImplicitLock(u64);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Usage {
    Unused,
    Queue,
    Implicit(TaskId),
}

/// The locks of one task, each once.
pub type Claims = SmallVec<[(Lock, Mode); 8]>;

/// Whoever locks a key also locks its tag with the matching intention. Intentions conflict only
/// with prefixes, which lock the tag itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mode {
    IntendShared,
    IntendExclusive,
    Shared,
    Exclusive,
}

/// What a task that has to wait for a lock finds ahead of it.
pub struct Blocked {
    pub lock: Lock,
    pub last_writer: Option<TaskId>,
    pub is_behind_reader: bool,
}

/// The index is kept apart from the queues so that it stays in the processor's cache, even once a
/// backlog has made it large.
#[derive(Default)]
pub struct Locks {
    queues: Slab<Queue>,
    index: HashTable<Lock>,
    implicit: HashTable<(ImplicitLock, TaskId)>,
    hasher: RandomState,
    /// Empty lists of waiters, kept for their memory.
    spares: Vec<Waiting>,
}

type Waiting = VecDeque<(TaskId, Mode)>;

/// Together they take 256 KiB at most, which no budget counts.
const MAX_SPARES: usize = 512;
const MAX_SPARE_WAITERS: usize = 32;

struct Queue {
    kind: Kind,
    name: Blob,
    hash: u64,
    /// How many hold the lock in each mode.
    held: [u32; 4],
    /// The holders' ids, combined by exclusive or. It is zero again once each has released its own.
    holders: usize,
    waiting: Waiting,
    /// The last task to ask for the lock exclusively, until that task releases it.
    last_writer: Option<TaskId>,
    /// Whether the last task to join asked for something else.
    ends_with_reader: bool,
    /// The last task to join, until that task releases the lock.
    last: Option<(TaskId, Mode)>,
    /// How many tasks have asked for more than an intention, as one that names a prefix does of a tag.
    whole_requests: u64,
    /// How many of those have released it.
    whole_releases: u32,
    /// Where it stands among the claims of the last task to claim it.
    claimed_at: usize,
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
    fn grant(&mut self, task: TaskId, mode: Mode) {
        self.held[mode as usize] += 1;
        self.holders ^= task.0;
    }

    #[inline]
    fn is_open_to(&self, mode: Mode) -> bool {
        self.waiting.is_empty() && self.allows(mode)
    }
}

impl Locks {
    pub fn len(&self) -> usize {
        self.queues.len()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty() && self.implicit.is_empty()
    }

    /// Makes the next queues lie side by side in memory. There must be none.
    pub fn rewind(&mut self) {
        self.queues.clear();
    }

    /// Every task looks in these tables. At the size that a past backlog has given them, each look is a cache miss.
    pub fn shrink(&mut self) {
        const MIN_CAPACITY: usize = 1024;
        self.implicit.shrink_to(MIN_CAPACITY + 4 * self.implicit.len(), |(lock, _)| lock.0);
        let capacity = MIN_CAPACITY + 4 * self.index.len();
        self.index.shrink_to(capacity, |lock| self.queues[lock.index()].hash);
    }

    /// Whether any task holds or awaits the lock. A key that is locked implicitly shows only under its tag.
    #[inline]
    pub fn is_used(&self, name: Name) -> bool {
        self.usage(name) != Usage::Unused
    }

    #[inline]
    pub fn usage(&self, name: Name) -> Usage {
        let hash = self.hash(name);
        match self.implicit.find(hash, |(lock, _)| lock.0 == hash) {
            Some(&(_, holder)) => Usage::Implicit(holder),
            None if self.find(name, hash).is_some() => Usage::Queue,
            None => Usage::Unused,
        }
    }

    #[inline]
    pub fn lock_of(&self, name: Name) -> Option<Lock> {
        self.find(name, self.hash(name))
    }

    /// The name must be unused by other tasks. So two tasks never hold names with the same hash.
    #[inline]
    pub fn acquire_implicit(&mut self, name: Name, task: TaskId) -> ImplicitLock {
        let lock = ImplicitLock(self.hash(name));
        self.implicit.insert_unique(lock.0, (lock, task), |(lock, _)| lock.0);
        lock
    }

    #[inline]
    pub fn release_implicit(&mut self, lock: ImplicitLock, holder: TaskId) {
        let entry = self.implicit.find_entry(lock.0, |&entry| entry == (lock, holder));
        entry.ok().expect("only its holder releases a lock").remove();
    }

    /// The last task in a queue, if that asked for this mode.
    #[inline]
    pub fn last_to_join(&self, name: Name, mode: Mode) -> Option<(Lock, TaskId)> {
        let lock = self.find(name, self.hash(name))?;
        let (task, _) = self.queues[lock.index()].last.filter(|last| last.1 == mode)?;
        Some((lock, task))
    }

    /// Whether a request would be granted at once, once any implicit lock has been made explicit.
    #[inline]
    pub fn is_free(&self, name: Name, mode: Mode) -> bool {
        self.queue_of(name).is_none_or(|queue| queue.is_open_to(mode))
    }

    /// Adds to a task's claims. It must [`Locks::acquire`] them all before another task claims any.
    #[inline]
    pub fn claim(&mut self, name: Name, mode: Mode, claims: &mut Claims) {
        let hash = self.hash(name);
        let lock = self.find(name, hash).unwrap_or_else(|| self.create(name, hash));
        let claimed_at = &mut self.queues[lock.index()].claimed_at;
        match claims.get_mut(*claimed_at) {
            Some((claimed, weaker)) if *claimed == lock => *weaker = weaker.join(mode),
            _ => {
                *claimed_at = claims.len();
                claims.push((lock, mode));
            }
        }
    }

    /// Joins the queue, and fails unless the lock is granted at once.
    #[inline]
    pub fn acquire(&mut self, lock: Lock, mode: Mode, task: TaskId) -> Result<(), Blocked> {
        let queue = &mut self.queues[lock.index()];
        let (last_writer, is_behind_reader) = (queue.last_writer, queue.ends_with_reader);
        queue.last = Some((task, mode));
        queue.ends_with_reader = mode != Mode::Exclusive;
        queue.whole_requests += u64::from(mode >= Mode::Shared);
        if mode == Mode::Exclusive {
            queue.last_writer = Some(task);
        }
        if queue.is_open_to(mode) {
            queue.grant(task, mode);
            return Ok(());
        }
        if queue.waiting.capacity() == 0 {
            queue.waiting = self.spares.pop().unwrap_or_default();
        }
        queue.waiting.push_back((task, mode));
        Err(Blocked { lock, last_writer, is_behind_reader })
    }

    /// Gives up a lock, and tells `grant` of each task that now gets it.
    #[inline]
    pub fn release(
        &mut self,
        lock: Lock,
        mode: Mode,
        holder: TaskId,
        mut grant: impl FnMut(TaskId),
    ) {
        let queue = &mut self.queues[lock.index()];
        assert!(queue.held[mode as usize] > 0, "a lock is released in the mode that it is held in");
        queue.held[mode as usize] -= 1;
        queue.holders ^= holder.0;
        queue.whole_releases = queue.whole_releases.wrapping_add(u32::from(mode >= Mode::Shared));
        queue.last.take_if(|last| last.0 == holder);
        queue.last_writer.take_if(|writer| *writer == holder);
        assert!(queue.holders == 0 || queue.held != [0; 4], "only its holder releases a lock");
        while let Some(&(task, mode)) = queue.waiting.front().filter(|next| queue.allows(next.1)) {
            queue.waiting.pop_front();
            queue.grant(task, mode);
            grant(task);
        }
        if queue.held.iter().all(|&holders| holders == 0) {
            self.index.find_entry(queue.hash, |&other| other == lock).expect("indexed").remove();
            let Queue { waiting, .. } = self.queues.remove(lock.index());
            if (1..=MAX_SPARE_WAITERS).contains(&waiting.capacity())
                && self.spares.len() < MAX_SPARES
            {
                self.spares.push(waiting);
            }
        }
    }

    /// The tasks that wait for a lock, in order.
    #[inline]
    pub fn waiting(&self, lock: Lock) -> impl Iterator<Item = TaskId> {
        self.queues[lock.index()].waiting.iter().map(|&(task, _)| task)
    }

    pub fn name_of(&self, lock: Lock) -> (Kind, &Blob) {
        let queue = &self.queues[lock.index()];
        (queue.kind, &queue.name)
    }

    /// The last task in a key's queue, if that asked for the lock exclusively.
    pub fn last_in_queue(&self, key: &[u8]) -> Option<TaskId> {
        self.queue_of((Kind::Key, key)).filter(|queue| !queue.ends_with_reader)?.last_writer
    }

    /// The last task to ask for a key or its tag exclusively, or the one that holds the tag implicitly.
    pub fn last_writer_of(&self, key: &[u8]) -> Option<TaskId> {
        let tag = (Kind::Tag, tag_of(key));
        match self.usage(tag) {
            Usage::Unused => None,
            Usage::Implicit(holder) => Some(holder),
            Usage::Queue => {
                [(Kind::Key, key), tag].into_iter().find_map(|it| self.queue_of(it)?.last_writer)
            }
        }
    }

    /// A count that grows whenever a task that names a prefix joins the queue of this tag.
    pub fn prefix_requests(&self, tag: &[u8]) -> u64 {
        self.queue_of((Kind::Tag, tag)).map_or(0, |queue| queue.whole_requests)
    }

    pub fn pin_of(&self, tag: &[u8]) -> Pin {
        match self.queue_of((Kind::Tag, tag)) {
            None if self.is_used((Kind::Tag, tag)) => Pin::SomeKeys,
            None => Pin::Nothing,
            Some(queue) if queue.is_open_to(Mode::IntendExclusive) => Pin::SomeKeys,
            Some(queue) => Pin::Prefixes { finished: queue.whole_releases },
        }
    }

    #[inline]
    fn hash(&self, (kind, name): Name) -> u64 {
        match (kind, name.last_chunk()) {
            // It ends with a digest.
            (Kind::Request, Some(&end)) => self.hasher.hash_one(u64::from_ne_bytes(end)),
            _ => self.hasher.hash_one(name) ^ kind as u64,
        }
    }

    #[inline]
    fn queue_of(&self, name: Name) -> Option<&Queue> {
        self.find(name, self.hash(name)).map(|lock| &self.queues[lock.index()])
    }

    #[inline]
    fn find(&self, (kind, name): Name, hash: u64) -> Option<Lock> {
        let is_it = |lock: &Lock| {
            let queue = &self.queues[lock.index()];
            queue.kind == kind && blob::equal(&queue.name, name)
        };
        self.index.find(hash, is_it).copied()
    }

    #[inline]
    fn create(&mut self, (kind, name): Name, hash: u64) -> Lock {
        let at = self.queues.insert(Queue {
            kind,
            name: name.into(),
            hash,
            held: [0; 4],
            holders: 0,
            waiting: VecDeque::new(),
            last_writer: None,
            ends_with_reader: false,
            last: None,
            whole_requests: 0,
            whole_releases: 0,
            claimed_at: usize::MAX,
        });
        let lock = Lock(u32::try_from(at).expect("admission bounds the tasks"));
        self.index.insert_unique(hash, lock, |lock| self.queues[lock.index()].hash);
        lock
    }
}

impl Lock {
    #[inline]
    fn index(self) -> usize {
        self.0 as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SWORD: Name = (Kind::Key, b"sword");
    const ALICE: Name = (Kind::Tag, b"alice");

    fn acquire(locks: &mut Locks, name: Name, mode: Mode, task: usize) -> bool {
        let mut claims = Claims::new();
        locks.claim(name, mode, &mut claims);
        locks.acquire(claims[0].0, mode, TaskId(task)).is_ok()
    }

    fn release(locks: &mut Locks, name: Name, mode: Mode, task: usize) -> Vec<TaskId> {
        let (lock, mut granted) = (locks.find(name, locks.hash(name)).unwrap(), Vec::new());
        locks.release(lock, mode, TaskId(task), |task| granted.push(task));
        granted
    }

    #[test]
    fn readers_share_but_never_overtake_a_writer() {
        let mut locks = Locks::default();
        let modes = [Mode::Shared, Mode::Shared, Mode::Exclusive, Mode::Shared, Mode::Shared];
        let granted: Vec<bool> =
            (0..5).map(|task| acquire(&mut locks, SWORD, modes[task], task)).collect();
        assert_eq!(granted, [true, true, false, false, false]);

        assert_eq!(release(&mut locks, SWORD, Mode::Shared, 0), []);
        assert_eq!(release(&mut locks, SWORD, Mode::Shared, 1), [TaskId(2)]);
        assert_eq!(release(&mut locks, SWORD, Mode::Exclusive, 2), [TaskId(3), TaskId(4)]);
        release(&mut locks, SWORD, Mode::Shared, 3);
        release(&mut locks, SWORD, Mode::Shared, 4);
        assert!(locks.is_empty());
    }

    #[test]
    #[should_panic(expected = "only its holder releases a lock")]
    fn a_task_that_only_waits_for_a_lock_cannot_release_it() {
        let mut locks = Locks::default();
        assert!(acquire(&mut locks, SWORD, Mode::Exclusive, 0));
        assert!(!acquire(&mut locks, SWORD, Mode::Exclusive, 1));
        release(&mut locks, SWORD, Mode::Exclusive, 1);
    }

    #[test]
    fn a_scan_waits_for_writers_in_its_tag_who_do_not_wait_for_each_other() {
        let mut locks = Locks::default();
        assert!(acquire(&mut locks, ALICE, Mode::IntendExclusive, 0));
        assert!(acquire(&mut locks, ALICE, Mode::IntendExclusive, 1));
        assert!(!acquire(&mut locks, ALICE, Mode::Shared, 2));
        assert!(!locks.is_free(ALICE, Mode::IntendExclusive));

        assert_eq!(release(&mut locks, ALICE, Mode::IntendExclusive, 0), []);
        assert_eq!(release(&mut locks, ALICE, Mode::IntendExclusive, 1), [TaskId(2)]);
    }

    #[test]
    fn a_task_that_names_a_lock_twice_claims_it_once_in_a_mode_that_grants_both() {
        let (mut locks, mut claims) = (Locks::default(), Claims::new());
        locks.claim(ALICE, Mode::Shared, &mut claims);
        locks.claim((Kind::Key, b"alice"), Mode::Shared, &mut claims);
        locks.claim(ALICE, Mode::IntendExclusive, &mut claims);
        assert!(claims.iter().map(|claim| claim.1).eq([Mode::Exclusive, Mode::Shared]));
    }
}
