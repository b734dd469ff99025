//! The loads that are queued or running. It shares the disk between tenants.
//!
//! No allowance can pay for a load, because replicas differ in what is cold, and a scan may step over
//! any number of deleted rows. So each [`Payer`] has its own queues, and a queue may take only as much as is
//! left free, of the jobs and of the bytes: half if it is alone, and a quarter beside one that has its
//! half. A payer whose queue stays long is reported to the sequencers, which hold back its requests.
//! The jobs of a long queue also run as [`Urgency::Bulk`], or its threads would crowd out execution.
//!
//! A load cannot know its size beforehand, so it reserves the most that it may read.
//!
//! Invariants: a task waits only for loads of its own payer, even if another has asked for the same.
//! When no load is outstanding, no bytes are reserved.

use std::{
    collections::{BTreeMap, VecDeque, hash_map::Entry},
    time::Duration,
};

use lockstep_model::{HashMap, Time, message::Payer, tuning::ExecutorTuning};
use smallvec::SmallVec;

use super::{TaskId, renewing::Renewable};
use crate::{
    job::Urgency,
    state::{Cache, CheckpointNumber, Load, LoadGroup, Loaded},
};

#[derive(Default)]
pub struct Loads {
    /// Loads that are running or queued, and what waits for each.
    waiters: HashMap<(Payer, Load), Waiters>,
    /// How many of those each of the tasks still waits for.
    lacking: BTreeMap<TaskId, usize>,
    /// Only those with loads that are running or queued.
    queues: BTreeMap<QueueId, Queue>,
    /// Of all queues together.
    reserved_bytes: usize,
    started_jobs: u64,
    /// When each running job began, by its number, and its queue's urgency.
    running_since: BTreeMap<u64, (Time, Urgency)>,
    /// Tasks whose module's code is being loaded.
    pub awaiting_code: Vec<TaskId>,
}

#[derive(Default)]
struct Waiters {
    tasks: SmallVec<[TaskId; 1]>,
    renewals: Vec<Renewable>,
}

/// A payer's scans queue apart from its other loads, which they must not hold up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct QueueId {
    urgency: Urgency,
    payer: Payer,
}

#[derive(Default)]
struct Queue {
    /// By their turns, and then as they came.
    groups: VecDeque<(u64, LoadGroup)>,
    /// Since when some of them have always had to wait.
    waiting_since: Option<Time>,
    /// Loads that are running or queued.
    unfinished: usize,
    /// What the groups will reserve.
    queued_bytes: usize,
    running_jobs: usize,
    reserved_bytes: usize,
    /// The number of its latest job, among those of all queues.
    latest_job: u64,
}

/// What a job of loads holds until it has finished.
#[derive(Clone, Copy)]
pub struct LoadTicket {
    pub urgency: Urgency,
    queue: QueueId,
    job: u64,
    reserved_bytes: usize,
    pub started: CheckpointNumber,
}

impl Loads {
    /// Makes sure that these loads are under way. A `waiter` is woken once the first has finished,
    /// which may show it what to load next. But each attempt looks at all its keys, so it waits for all
    /// of a great many, or they would take quadratic time.
    pub fn request(
        &mut self,
        (payer, order): (Payer, u64),
        wanted: LoadGroup,
        waiter: Option<TaskId>,
        tuning: &ExecutorTuning,
    ) {
        let LoadGroup { loads, allowance } = wanted;
        let awaited = if loads.len() > tuning.many_loads { loads.len() } else { 1 };
        self.lacking.extend(waiter.map(|task| (task, awaited)));
        let mut group = LoadGroup { loads: Vec::new(), allowance };
        for (index, load) in loads.into_iter().enumerate() {
            let entry = self.waiters.entry((payer, load.clone()));
            let is_new = matches!(entry, Entry::Vacant(_));
            entry.or_default().tasks.extend(waiter.filter(|_| index < awaited));
            match load {
                _ if !is_new => {}
                // These are small, and can run side by side.
                Load::Tag(_) | Load::Receipt(_) | Load::Record(_) => {
                    let alone = LoadGroup { loads: vec![load], allowance };
                    self.enqueue(payer, u64::MAX, alone)
                }
                _ => group.loads.push(load),
            }
        }
        // Its task has rows locked in the cache already, so it goes before any that would add more.
        // The oldest task comes first, or a replica with a backlog would never finish its oldest epoch.
        if !group.loads.is_empty() {
            self.enqueue(payer, order, group);
        }
    }

    /// The jobs that can start now. The queue that has gone longest without one comes first.
    pub fn take_jobs(
        &mut self,
        cache: &mut Cache,
        load_bytes: usize,
        tuning: &ExecutorTuning,
        now: Time,
    ) -> Vec<(Vec<LoadGroup>, LoadTicket)> {
        let mut ids = Vec::from_iter(self.queues.keys().copied());
        ids.sort_by_key(|id| self.queues[id].latest_job);
        let mut jobs = Vec::new();
        for id in ids {
            let is_long = self.queues[&id].unfinished > tuning.many_loads;
            let urgency =
                if id.urgency == Urgency::Load && is_long { Urgency::Bulk } else { id.urgency };
            while let Some((groups, reserved_bytes)) = self.take_job(id, load_bytes, tuning) {
                let count = groups.iter().map(|group| group.loads.len()).sum();
                let started = cache.start_loads(count);
                let job = self.started_jobs;
                self.running_since.insert(job, (now, id.urgency));
                jobs.push((
                    groups,
                    LoadTicket { urgency, queue: id, job, reserved_bytes, started },
                ));
            }
            let queue = self.queues.get_mut(&id).expect("it was listed");
            queue.waiting_since = queue.groups.front().map(|_| queue.waiting_since.unwrap_or(now));
        }
        jobs
    }

    /// Wakes the tasks that a job's loads were the last for, and gives the renewals that waited for any.
    pub fn end_job(
        &mut self,
        loaded: &[Loaded],
        ticket: LoadTicket,
        mut wake: impl FnMut(TaskId),
    ) -> Vec<Renewable> {
        let queue = self.queues.get_mut(&ticket.queue).expect("it has a running job");
        queue.running_jobs -= 1;
        queue.unfinished -= loaded.len();
        queue.reserved_bytes -= ticket.reserved_bytes;
        self.running_since.remove(&ticket.job);
        self.reserved_bytes -= ticket.reserved_bytes;
        if queue.running_jobs == 0 && queue.groups.is_empty() {
            self.queues.remove(&ticket.queue);
        }
        let mut renewals = Vec::new();
        for Loaded { load, .. } in loaded {
            let waiters = self.waiters.remove(&(ticket.queue.payer, load.clone()));
            let waiters = waiters.expect("the load was requested");
            renewals.extend(waiters.renewals);
            for task in waiters.tasks {
                let lacking = self.lacking.get_mut(&task).expect("it is waiting");
                *lacking -= 1;
                if *lacking == 0 {
                    self.lacking.remove(&task);
                    wake(task);
                }
            }
        }
        if self.waiters.is_empty() {
            assert_eq!(self.reserved_bytes, 0, "a finished load still reserves bytes");
        }
        renewals
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    /// The payers whose loads wait for a job, and since when.
    pub fn waiting(&self) -> impl Iterator<Item = (Payer, Time)> {
        self.queues.iter().filter_map(|(id, it)| Some((id.payer, it.waiting_since?)))
    }

    /// Whether a load other than a scan has been running for this long, or loads have been queueing.
    pub fn has_awaited_disk_for(&self, span: Duration, now: Time) -> bool {
        let queues = self.queues.iter().filter(|(id, _)| id.urgency == Urgency::Load);
        let queueing = queues.filter_map(|(_, queue)| queue.waiting_since);
        // A scan may take long on a sound disk.
        let running = self.running_since.values().find(|it| it.1 == Urgency::Load);
        queueing.chain(running.map(|it| it.0)).any(|since| now - since > span)
    }

    /// When the oldest job that still runs began.
    pub fn running_since(&self) -> Option<Time> {
        self.running_since.values().next().map(|it| it.0)
    }

    /// Drops the renewal unless the load is under way, which it is while there is room to prefetch.
    pub fn resume_after(&mut self, payer: Payer, load: Load, renewable: Renewable) {
        if let Some(waiters) = self.waiters.get_mut(&(payer, load)) {
            waiters.renewals.push(renewable);
        }
    }

    fn enqueue(&mut self, payer: Payer, turn: u64, group: LoadGroup) {
        let urgency = if group.has_scan() { Urgency::Scan } else { Urgency::Load };
        let queue = self.queues.entry(QueueId { urgency, payer }).or_default();
        queue.unfinished += group.loads.len();
        queue.queued_bytes += group.max_bytes();
        queue.groups.insert(queue.groups.partition_point(|it| it.0 <= turn), (turn, group));
    }

    pub fn queued_bytes(&self, payer: Payer) -> usize {
        let queue = |urgency| self.queues.get(&QueueId { urgency, payer });
        [Urgency::Load, Urgency::Scan].into_iter().filter_map(queue).map(|it| it.queued_bytes).sum()
    }

    /// The queue's next job, with the bytes that it reserves, if the queue has room for one.
    fn take_job(
        &mut self,
        id: QueueId,
        load_bytes: usize,
        tuning: &ExecutorTuning,
    ) -> Option<(Vec<LoadGroup>, usize)> {
        let alike = self.queues.iter().filter(|(other, _)| other.urgency == id.urgency);
        let free_jobs = id.urgency.max_jobs() - alike.map(|(_, it)| it.running_jobs).sum::<usize>();
        let queue = self.queues.get_mut(&id).filter(|queue| queue.running_jobs < free_jobs)?;
        let max_groups = if id.urgency == Urgency::Scan { 1 } else { tuning.loads_per_job };
        let (mut groups, mut bytes) = (Vec::new(), 0);
        while groups.len() < max_groups
            && let Some((_, group)) = queue.groups.pop_front_if(|(_, group)| {
                let (own, all) = (queue.reserved_bytes + bytes, self.reserved_bytes + bytes);
                // One large load can take all the bytes, so each queue has a few of its own.
                own + all < load_bytes || own + group.max_bytes() <= load_bytes / OWN_BYTES_DIVISOR
            })
        {
            bytes += group.max_bytes();
            groups.push(group);
        }
        if groups.is_empty() {
            return None;
        }
        self.started_jobs += 1;
        self.reserved_bytes += bytes;
        queue.reserved_bytes += bytes;
        queue.queued_bytes -= bytes;
        (queue.running_jobs, queue.latest_job) = (queue.running_jobs + 1, self.started_jobs);
        Some((groups, bytes))
    }
}

/// At most 40 queues have a running job, so their own bytes add up to less than the share.
const OWN_BYTES_DIVISOR: usize = 64;

#[cfg(test)]
mod tests {
    use lockstep_model::{Allowance, Tenant};

    use super::*;
    use crate::context::default_tuning;

    /// Queues many of the load, and gives the number of jobs that start. None of them ever ends.
    fn start(loads: &mut Loads, tenant: u32, load: Load, load_bytes: usize) -> usize {
        let payer = Payer { tenant: Tenant(tenant), heavy: false };
        let group = LoadGroup { loads: vec![load], allowance: Allowance::FULL };
        (0..1000).for_each(|turn| loads.enqueue(payer, turn, group.clone()));
        let urgency = if group.has_scan() { Urgency::Scan } else { Urgency::Load };
        let take = || loads.take_job(QueueId { urgency, payer }, load_bytes, &default_tuning());
        std::iter::from_fn(take).count()
    }

    fn scan() -> Load {
        Load::Prefix { prefix: "{shop}/".into(), from: "{shop}/".into() }
    }

    #[test]
    fn a_payer_takes_half_of_the_jobs_that_the_others_have_left() {
        let mut loads = Loads::default();
        let mut start =
            |load: Load| [1, 2, 3].map(|it| start(&mut loads, it, load.clone(), 1 << 30));
        assert_eq!(start(scan()), [4, 2, 1]);
        assert_eq!(start(Load::Tag("shop".into())), [16, 8, 4]);
    }

    #[test]
    fn scans_that_have_reserved_all_the_bytes_do_not_stop_small_loads() {
        let (mut loads, load_bytes) = (Loads::default(), Allowance::FULL.bytes());
        assert_eq!(start(&mut loads, 1, scan(), load_bytes), 1);
        assert!(start(&mut loads, 2, Load::Tag("ann".into()), load_bytes) > 0);
        assert!(loads.reserved_bytes < 2 * load_bytes);
    }
}
