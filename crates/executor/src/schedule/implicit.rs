//! Implicit locks: a task that nobody competes with joins no lock queue.
//!
//! Most queued tasks wait only for a row set, and no other task names their keys meanwhile. A queue for
//! each tag, key and request id would be made and dropped unused. So such a task only leaves its id under
//! each of its tags and its request id. The next task that names one of those makes the locks *explicit*
//! before it asks for its own, and so does a task that gets [stuck](super::stuck).
//!
//! A task with a competitor joins the queues only of the tags for which it has one. A drop's claim so queues for the
//! drop, and holds its buyer and its id implicitly.
//!
//! Invariant: a name that is locked implicitly has no queue, and no other task. So explicit locks are
//! granted at once, and the queues are then as if the task had joined them at its admission.

use smallvec::SmallVec;

use super::{
    Scheduler, Task, TaskId,
    locks::{Claims, ImplicitLock, Kind, Name, Usage},
};

/// Eviction looks through the keys of a task with implicit locks, so they must be few.
const MAX_KEYS: usize = 16;

pub type ImplicitLocks = SmallVec<[ImplicitLock; 3]>;

impl Task {
    /// Whoever locks a key locks its tag, so these stand for all its locks but those on shared loans.
    #[inline]
    fn for_each_tag_and_request(&self, mut visit: impl FnMut(Name)) {
        self.own_tags().for_each(|tag| visit((Kind::Tag, tag)));
        if let Some(request) = self.own_request() {
            visit((Kind::Request, &request.lock_name()));
        }
    }

    /// The cache pins a prefix's rows by its tag's queue, and a deposit's sum joins its key's.
    #[inline]
    pub(super) fn may_lock_implicitly(&self) -> bool {
        self.own_accesses().enumerate().all(|(index, access)| index < MAX_KEYS && !access.prefix)
            && self.deposit_keys().is_empty()
    }
}

impl Scheduler {
    /// Makes all locks explicit that a new task may meet. Returns whether there are any.
    #[inline]
    pub(super) fn reveal_competitors(&mut self, task: &Task) -> bool {
        let mut has_any = task.shared_loans().next().is_some();
        if !self.locks.is_empty() {
            task.for_each_tag_and_request(|name| match self.locks.usage(name) {
                Usage::Unused => {}
                Usage::Queue => has_any = true,
                Usage::Implicit(holder) => {
                    self.make_explicit(holder);
                    has_any = true;
                }
            });
        }
        has_any
    }

    /// The task must have no competitors.
    #[inline]
    pub(super) fn lock_implicitly(&mut self, id: TaskId, task: &Task) -> ImplicitLocks {
        let mut held = ImplicitLocks::new();
        task.for_each_tag_and_request(|name| held.push(self.locks.acquire_implicit(name, id)));
        held
    }

    /// Claims the locks of the tags and the id that have a queue, and takes the others implicitly. The task's competitors
    /// must have been revealed.
    #[inline]
    pub(super) fn claim_contended(
        &mut self,
        id: TaskId,
        task: &Task,
        claims: &mut Claims,
    ) -> ImplicitLocks {
        let (mut held, mut is_contended) = (ImplicitLocks::new(), true);
        task.for_each_lock(|name @ (kind, _), mode| {
            // A key comes after its tag.
            if kind != Kind::Key {
                is_contended = kind == Kind::Loan || self.locks.lock_of(name).is_some();
                held.extend((!is_contended).then(|| self.locks.acquire_implicit(name, id)));
            }
            if is_contended {
                self.locks.claim(name, mode, claims);
            }
        });
        held
    }

    pub(super) fn make_explicit(&mut self, id: TaskId) {
        let (queued, locks) = (&mut self.tasks[id.0], &mut self.locks);
        if queued.implicit.is_empty() {
            return;
        }
        queued.implicit.drain(..).for_each(|lock| locks.release_implicit(lock, id));
        let joined = queued.locks.len();
        queued.task.for_each_lock(|name, mode| {
            let has_joined = |lock| queued.locks[..joined].iter().any(|it| it.0 == lock);
            if joined == 0 || !locks.lock_of(name).is_some_and(has_joined) {
                locks.claim(name, mode, &mut queued.locks);
            }
        });
        for &(lock, mode) in &queued.locks[joined..] {
            assert!(locks.acquire(lock, mode, id).is_ok(), "no task passes an implicit lock");
        }
    }
}
