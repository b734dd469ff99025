//! The deterministic scheduler.
//!
//! Tasks are admitted in log order. One whose locks are free and whose rows are here runs on the
//! spot, and never touches the lock table. Any other joins its lock queues, and runs when it heads
//! them all. Tasks that conflict therefore run in log order, and the rest in any order, which gives
//! the same state as the serial run.

mod cycles;
mod inbox;
mod kept;
mod ledger;
mod loads;
mod locks;
mod perform;
mod renewals;
mod task;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use cycles::Cycles;
pub use inbox::Holding;
use inbox::Inbox;
pub use kept::Kept;
use ledger::Ledger;
pub use ledger::{NoHash, Sums};
use locks::{Locks, Mode, Name};
use lockstep_model::{
    Counters, Event, HashMap, LogTime, Runtime, Settings, StateHash, Time,
    log::Stamp,
    message::{Feed, fingerprint},
    tag_of,
};
use perform::{Need, Performer};
use slab::Slab;
use smallvec::SmallVec;
pub use task::Task;
use task::Work;

use crate::{
    checkpoint::Summary,
    state::{Cache, Load, Records, State},
};

/// A task that has waited this long is stuck, and sequencers park what would queue behind it.
const STUCK_AFTER: Duration = Duration::from_millis(50);
const MOST_STUCK_TAGS: usize = 256;
const WARMED_TOGETHER: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaskId(usize);

pub struct Scheduler {
    pub performer: Performer,
    pub ledger: Ledger,
    pub cycles: Cycles,
    admitted: Stamp,
    time: LogTime,
    tasks: Slab<Queued>,
    queued_so_far: u64,
    locks: Locks,
    /// Tasks that hold all their locks and are not known to need anything else.
    ready: VecDeque<TaskId>,
    /// Loads that are running or about to, and who waits for each.
    loading: HashMap<Load, Vec<TaskId>>,
    new_loads: Vec<Load>,
    /// With this much waiting for a checkpoint, nothing runs: a small call can write megabytes.
    most_journal_bytes: usize,
}

struct Queued {
    task: Task,
    order: u64,
    since: Time,
    locks: Vec<(Name, Mode)>,
    ungranted: usize,
    /// When it got its last lock, if it had to wait for that.
    granted: Option<Time>,
    /// Whether its host was told not to wait for it.
    renewed: bool,
    lent: bool,
}

impl Scheduler {
    /// Carries on from a checkpoint.
    pub fn restore(
        summary: Summary,
        records: Records,
        settings: &Settings,
        seed: u64,
        now: Time,
    ) -> Scheduler {
        let state = State { cache: Cache::new(seed), records, catalog: summary.catalog };
        let inbox = Inbox::restore(summary.holdings);
        let mut scheduler = Scheduler {
            performer: Performer::new(state, inbox, summary.kept, settings.piece_bytes),
            ledger: Ledger::new(summary.sums),
            cycles: Cycles::default(),
            admitted: summary.admitted,
            time: summary.time,
            tasks: Slab::new(),
            queued_so_far: 0,
            locks: Locks::default(),
            ready: VecDeque::new(),
            loading: HashMap::default(),
            new_loads: Vec::new(),
            most_journal_bytes: 2 * settings.checkpoint_bytes,
        };
        let (lent, replaying) = (false, true);
        for task in summary.tasks {
            scheduler.enqueue(task, lent, now, replaying, &mut Counters::default());
        }
        scheduler
    }

    /// Everything but the rows and records that a checkpoint must hold.
    pub fn summary(&self) -> Summary {
        let mut queued: Vec<&Queued> = self.tasks.iter().map(|(_, queued)| queued).collect();
        queued.sort_unstable_by_key(|queued| queued.order);
        let Performer { state, inbox, kept, .. } = &self.performer;
        Summary {
            admitted: self.admitted,
            time: self.time,
            sums: self.ledger.sums().clone(),
            retired_records: state.records.retired(),
            catalog: state.catalog.clone(),
            tasks: queued.into_iter().map(|queued| queued.task.clone()).collect(),
            holdings: inbox.holdings(self.admitted.epoch),
            kept: kept.clone(),
        }
    }

    pub fn admitted(&self) -> Stamp {
        self.admitted
    }

    pub fn unfinished(&self) -> usize {
        self.tasks.len()
    }

    pub fn has_ready(&self) -> bool {
        self.has_room() && !(self.ready.is_empty() && self.performer.inbox.woken.is_empty())
    }

    pub fn has_room(&self) -> bool {
        self.performer.state.cache.journal_bytes() <= self.most_journal_bytes
    }

    /// Admits the next slices, running what it can. Returns the number of tasks.
    pub fn admit(
        &mut self,
        feed: &Feed,
        now: Time,
        replaying: bool,
        runtime: &mut dyn Runtime,
        counters: &mut Counters,
    ) -> usize {
        assert_eq!(feed.after, self.admitted.epoch, "feeds are admitted without gap or overlap");
        let (mut count, mut group) = (0, Vec::new());
        for slice in &feed.slices {
            let (mut change, mut unfinished) = (StateHash::default(), 0);
            let mut tasks = Task::all_of(slice).peekable();
            while tasks.peek().is_some() {
                group.extend(tasks.by_ref().take(WARMED_TOGETHER));
                count += group.len();
                self.warm(&group);
                for task in group.drain(..) {
                    let mut lent = false;
                    // Deploys take no locks, so only running them at once keeps them in order.
                    if (self.has_room() || task.is_deploy())
                        && self.is_free(&task)
                        && let Ok(done) =
                            self.performer.attempt(&task, &mut lent, runtime, counters)
                    {
                        change += done;
                        continue;
                    }
                    unfinished += 1;
                    counters.count(Event::Queued);
                    self.enqueue(task, lent, now, replaying, counters);
                }
            }
            self.ledger.admit(slice.epoch, slice.time, change, unfinished);
        }
        (self.admitted, self.time) = (feed.through, feed.time);
        count
    }

    /// Attempts up to `most` of the tasks that hold their locks.
    pub fn run_ready(
        &mut self,
        most: usize,
        now: Time,
        runtime: &mut dyn Runtime,
        counters: &mut Counters,
    ) {
        for _ in 0..most {
            self.ready.extend(self.performer.inbox.woken.drain(..));
            let has_room = self.has_room();
            let Some(id) = self.ready.pop_front_if(|_| has_room) else { break };
            let Queued { task, lent, .. } = &mut self.tasks[id.0];
            match self.performer.attempt(task, lent, runtime, counters) {
                Ok(change) => self.finish(id, change, now),
                Err(Need::Parcel(parcel)) => self.performer.inbox.wake_when_here(parcel, id),
                Err(Need::Load(load)) => {
                    self.request(load).push(id);
                    self.prefetch(id);
                }
            }
        }
        if self.tasks.is_empty() {
            self.tasks.clear();
        }
        self.ledger.settle(self.admitted.epoch);
    }

    pub fn receive_parcels(&mut self, parcels: &[u8]) {
        self.performer.inbox.receive(parcels, self.admitted.epoch);
    }

    /// Drops the request records and module code that no task can need any more.
    pub fn expire(&mut self, counters: &mut Counters) {
        let State { records, catalog, .. } = &mut self.performer.state;
        let open = self.ledger.sums().open().map(|(_, time)| time);
        counters.add(Event::RecordsExpired, records.expire(self.time, open));
        catalog.prune(self.ledger.complete());
    }

    /// The tags that stuck tasks write, as sorted fingerprints. If there are too many, those with
    /// the longest queues.
    pub fn stuck_tags(&self, now: Time) -> Vec<u64> {
        let mut queues = BTreeMap::<u64, u32>::new();
        for (_, queued) in self.tasks.iter().filter(|(_, queued)| now - queued.since > STUCK_AFTER)
        {
            let written = queued.task.own_accesses().filter(|access| access.write);
            let mut tags: Vec<u64> =
                written.map(|access| fingerprint(tag_of(&access.key))).collect();
            tags.dedup();
            for tag in tags {
                *queues.entry(tag).or_default() += 1;
            }
        }
        let mut tags: Vec<u64> = queues.keys().copied().collect();
        tags.sort_by_cached_key(|tag| std::cmp::Reverse(queues[tag]));
        tags.truncate(MOST_STUCK_TAGS);
        tags.sort_unstable();
        tags
    }

    #[inline]
    fn is_free(&self, task: &Task) -> bool {
        let mut free = true;
        let borrows = matches!(&task.work, Work::Run(run) if !run.borrowing.loans.is_empty());
        let tags = task.own_accesses().map(|access| tag_of(&access.key));
        if !self.locks.is_empty()
            && (borrows || !self.locks.are_untouched(tags, task.own_request()))
        {
            task.for_each_lock(|name, mode| free = free && self.locks.is_free(&name, mode));
        }
        free
    }

    fn enqueue(
        &mut self,
        task: Task,
        lent: bool,
        now: Time,
        replaying: bool,
        counters: &mut Counters,
    ) {
        let inbox = &mut self.performer.inbox;
        let mut expect = |loan, from| inbox.expect(task.parcel(loan), from, now, replaying);
        match &task.work {
            Work::Run(run) => {
                run.borrowing.loans.iter().for_each(|used| expect(used.loan, used.home))
            }
            Work::Lend(lend) if lend.returns() => expect(lend.loan, lend.host),
            Work::Lend(_) => {}
        }

        let (id, locks) = (TaskId(self.tasks.vacant_key()), task.locks());
        let mut blocked = SmallVec::<[(&Name, Option<TaskId>); 4]>::new();
        for (name, mode) in &locks {
            blocked.extend(
                self.locks.acquire(name.clone(), *mode, id).err().map(|ahead| (name, ahead)),
            );
        }
        let (ungranted, renewed) = (blocked.len(), self.renew(&task, &blocked));
        drop(blocked);
        counters.add(Event::Renewed, usize::from(renewed));
        self.queued_so_far += 1;
        self.tasks.insert(Queued {
            task,
            order: self.queued_so_far,
            since: now,
            locks,
            ungranted,
            granted: None,
            renewed,
            lent,
        });
        if ungranted == 0 {
            self.ready.push_back(id);
        }
        if !lent {
            self.prefetch(id);
        }
    }

    fn finish(&mut self, id: TaskId, change: StateHash, now: Time) {
        let Queued { task, locks, granted, renewed, .. } = self.tasks.remove(id.0);
        if let (Work::Lend(lend), Some(granted)) = (&task.work, granted)
            && lend.returns()
            && !renewed
        {
            self.cycles.add(now - granted);
        }
        self.ledger.finish_task(task.epoch, change);
        for (name, mode) in locks {
            self.locks.release(name, mode, |next| {
                let queued = &mut self.tasks[next.0];
                queued.ungranted -= 1;
                if queued.ungranted == 0 {
                    queued.granted = Some(now);
                    self.ready.push_back(next);
                }
            });
        }
    }
}
