//! Chains: transactions that follow each other on a hot key take its lock once.
//!
//! Most of a drop's claims lock nothing on their host but the drop, since the buyer's rows are lent. Each
//! would join the same queues right behind the last. So such a transaction instead becomes a *follower*
//! of the task that is last in those queues. When that task finishes, the next follower takes its place and
//! the locks that it needs, and the others are released. A whole [streak](super::streaks) can be one follower.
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
    streaks::Members,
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

pub enum Follower {
    /// With the bytes that it counts for.
    Task(Box<Task>, usize),
    Streak(Box<Members>),
}

impl Follower {
    /// One task, how many like it this stands for, and the bytes that each counts for.
    #[inline]
    pub fn tasks(&self) -> (&Task, usize, usize) {
        match self {
            Follower::Task(task, bytes) => (task, 1, *bytes),
            Follower::Streak(it) => (&it.sample, it.streak.count(), it.bytes_each),
        }
    }
}

#[derive(Default)]
pub struct Chains {
    /// The task that last got a follower, until any task joins a queue, gets stuck or finishes.
    pub open: Option<TaskId>,
    pub followers: usize,
}

impl Queued {
    /// Those that come before any streak.
    pub(super) fn decoded_followers(&self) -> impl Iterator<Item = &Task> {
        self.chain.iter().flat_map(|chain| &chain.followers).map_while(|follower| match follower {
            Follower::Task(task, _) => Some(&**task),
            Follower::Streak(_) => None,
        })
    }

    /// For a checkpoint.
    pub(super) fn with_followers(&self) -> impl Iterator<Item = Task> {
        let followers = self.chain.iter().flat_map(|chain| &chain.followers).flat_map(|follower| {
            let (task, members) = match follower {
                Follower::Task(task, _) => (Some(Task::clone(task)), None),
                Follower::Streak(members) => (None, Some(members.tasks())),
            };
            task.into_iter().chain(members.into_iter().flatten())
        });
        [Task::clone(&self.task)].into_iter().chain(followers)
    }
}

/// What a task of a chain that has done this much work counts for, in a turn of [`FOLLOWERS_PER_TASK`] shares for each task.
#[inline]
pub fn shares_of(work: u64) -> usize {
    if work <= 1 { 1 } else { FOLLOWERS_PER_TASK }
}

impl Scheduler {
    /// The task of the open chain, if this one needs the same locks as its followers. That takes no look-up.
    #[inline]
    pub(super) fn open_chain_for(&self, task: &Task) -> Option<TaskId> {
        let id = self.chains.open.filter(|_| may_follow(task))?;
        let (last, ..) = self.tasks[id.0].chain.as_ref()?.followers.back()?.tasks();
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
        let pull = self.exchange().inbox.first_pull(turn.now, turn.replaying);
        self.performer.expect_row_sets(&task, pull);
        self.performer.stopwatch.queued(&task, turn.now);
        let bytes = task.bytes();
        self.join_chain(id, Follower::Task(task, bytes), turn);
    }

    #[inline]
    pub(super) fn join_chain(&mut self, id: TaskId, follower: Follower, turn: &mut Turn) {
        let (task, count, bytes) = follower.tasks();
        turn.counters.add(Event::Queued, count);
        turn.counters.add(Event::Chained, count);
        self.backlog.add(count, bytes, task.allowance().work());
        let chain = self.tasks[id.0].chain.as_mut().expect("it has been opened");
        chain.followers.push_back(follower);
        self.chains.followers += count;
        self.chains.open = Some(id);
    }

    /// Puts the first follower of a finished task in its place, if it has any, and gives the finished task.
    #[inline]
    pub(super) fn advance_chain(&mut self, id: TaskId, now: Time) -> Option<Box<Task>> {
        self.chains.open = None;
        let queued = &mut self.tasks[id.0];
        let chain = queued.chain.as_mut()?;
        (queued.is_warm, chain.warm) = (chain.warm > 0, chain.warm.saturating_sub(1));
        let (task, bytes) = match chain.followers.pop_front().expect("no chain is empty") {
            Follower::Task(task, bytes) => (task, bytes),
            Follower::Streak(mut members) => {
                let task = members.take_task(&mut self.spares, &mut self.performer);
                if queued.stuck {
                    self.stuck.count(&task, &chain.locks, &self.locks, 1);
                    self.stuck.freed(&members.sample, &chain.locks, &self.locks);
                }
                let bytes = members.bytes_each;
                if members.streak.count() > 0 {
                    chain.followers.push_front(Follower::Streak(members));
                }
                queued.is_warm = true;
                (task, bytes)
            }
        };
        self.chains.followers -= 1;
        (queued.bytes, queued.work, queued.granted) = (bytes, task.allowance().work(), Some(now));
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
