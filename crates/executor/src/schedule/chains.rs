//! Chains: transactions that follow each other on a hot key take its lock once.
//!
//! Most of a drop's claims lock nothing on their host but the drop, since the buyer's rows are lent. Each
//! would join the same queues right behind the last. So such a transaction instead becomes a *follower*
//! of the task that is last in those queues. When that task finishes, the next follower takes its place and
//! the locks that it needs, and the others are released.
//!
//! Invariant: a follower runs exactly when it would have had its locks. It conflicts with the task ahead
//! of it, no task is between them in any of its queues, and no lock is held for longer on its behalf. So
//! a checkpoint holds followers as ordinary tasks.

use std::collections::VecDeque;

use lockstep_model::{Event, Time};

use super::{
    Queued, Scheduler, Task, TaskId, Turn,
    arguments::MIN_STORED_BYTES,
    locks::{Claims, Mode},
    task::Duty,
};

/// So many light tasks of a chain count as one against a turn's limit. Each turn of a drop's host sends a
/// message to every lane and home, and no other partition is idle until those arrive.
pub const FOLLOWERS_PER_TASK: usize = 4;

/// The followers of one queued task. They are of its epoch, and there is at least one.
pub struct Chain {
    /// Those of the task's locks that each follower needs.
    pub locks: Claims,
    pub followers: VecDeque<Follower>,
    /// How many of the first have been [warmed](super::warming).
    pub warm: usize,
}

pub struct Follower {
    pub task: Box<Task>,
    bytes: usize,
}

#[derive(Default)]
pub struct Chains {
    /// The task that last got a follower, until any task joins a queue, gets stuck or finishes.
    pub open: Option<TaskId>,
    pub followers: usize,
}

impl Queued {
    pub(super) fn followers(&self) -> impl Iterator<Item = &Task> + Clone {
        self.chain.iter().flat_map(|chain| &chain.followers).map(|follower| &*follower.task)
    }
}

impl Scheduler {
    /// The task of the open chain, if this one needs the same locks as its followers. That takes no look-up.
    #[inline]
    pub(super) fn open_chain_for(&self, task: &Task) -> Option<TaskId> {
        let id = self.chains.open.filter(|_| may_follow(task))?;
        let last = &self.tasks[id.0].chain.as_ref()?.followers.back()?.task;
        (last.epoch == task.epoch && last.own_accesses().eq(task.own_accesses())).then_some(id)
    }

    /// The task that this one can follow, which then has a chain.
    #[inline]
    pub(super) fn open_chain_before(&mut self, task: &Task) -> Option<TaskId> {
        if !may_follow(task)
            || task.own_accesses().any(|access| access.prefix || access.is_deposit())
            || self.move_tasks.locks_any(|| task.own_slots())
        {
            return None;
        }
        let (mut locks, mut ahead, mut is_last_in_all) = (Claims::new(), None, true);
        task.for_each_lock(|name, mode| match self.locks.last_to_join(name, mode) {
            Some((lock, id)) if *ahead.get_or_insert(id) == id => locks.push((lock, mode)),
            _ => is_last_in_all = false,
        });
        let conflicts = locks.iter().any(|&(_, mode)| mode == Mode::Exclusive);
        let id = ahead.filter(|_| is_last_in_all && conflicts)?;
        let Queued { task: first, chain, stuck, .. } = &mut self.tasks[id.0];
        if first.epoch != task.epoch || !matches!(first.duty, Duty::Run(_)) || *stuck {
            return None;
        }
        locks.sort_unstable();
        locks.dedup();
        let new = || Box::new(Chain { locks: locks.clone(), followers: VecDeque::new(), warm: 0 });
        (chain.get_or_insert_with(new).locks == locks).then_some(id)
    }

    #[inline]
    pub(super) fn follow(&mut self, id: TaskId, task: Box<Task>, turn: &mut Turn) {
        turn.counters.count(Event::Queued);
        turn.counters.count(Event::Chained);
        self.expect_row_sets(&task, turn.now, turn.replaying);
        self.performer.stopwatch.queued(&task, turn.now);
        let bytes = task.bytes();
        self.task_bytes += bytes;
        self.task_work += u64::from(task.allowance().work());
        let chain = self.tasks[id.0].chain.as_mut().expect("it has been opened");
        chain.followers.push_back(Follower { task, bytes });
        self.chains.followers += 1;
        self.chains.open = Some(id);
    }

    /// Puts the first follower of a finished task in its place, if it has any, and gives the finished task.
    #[inline]
    pub(super) fn advance_chain(&mut self, id: TaskId, now: Time) -> Option<Box<Task>> {
        self.chains.open = None;
        let queued = &mut self.tasks[id.0];
        let chain = queued.chain.as_mut()?;
        let Follower { task, bytes } = chain.followers.pop_front().expect("no chain is empty");
        self.chains.followers -= 1;
        (queued.bytes, queued.work, queued.granted) = (bytes, task.allowance().work(), Some(now));
        (queued.is_warm, chain.warm) = (chain.warm > 0, chain.warm.saturating_sub(1));
        let finished = std::mem::replace(&mut queued.task, task);
        let mut unneeded = Claims::new();
        if queued.locks.len() > chain.locks.len() {
            unneeded = std::mem::replace(&mut queued.locks, chain.locks.clone());
            unneeded.retain(|claim| chain.locks.binary_search(claim).is_err());
        }
        queued.chain.take_if(|chain| chain.followers.is_empty());
        self.ready.push_back(id);
        self.release(id, &unneeded, now);
        Some(finished)
    }
}

/// Its only locks must be on keys, and its arguments too small to be [stored](super::arguments).
#[inline]
fn may_follow(task: &Task) -> bool {
    matches!(task.duty, Duty::Run(_))
        && task.own_request().is_none()
        && task.shared_loans().next().is_none()
        && task.argument_bytes() < MIN_STORED_BYTES
}
