//! Which requests may enter the log now.
//!
//! Once ordered, a transaction must run, so this is the only place that can protect the cluster.
//! Each key, partition and client has a window of unanswered requests, so that a flood fills only
//! its own. And what names a partition that is down, or a key that is stuck behind one, stays out,
//! because once in it would hold its other keys too.
//!
//! The window that all clients share follows the rate of answers. So however small the cluster's
//! capacity is, overload waits here, where it can be refused, and not further on, where it would be
//! taken for a failure and sent again.

use std::time::Duration;

use lockstep_model::{HashMap, NodeId, PartitionId, Time, Topology, message::Trouble};

use super::{Refusal, Submission, health::Health};

/// For the whole cluster: about 25 ms of what one partition can run.
const KEY_WINDOW: u32 = 4096;
/// With many lanes a request's way is longer, and a drop needs more of them under way.
const LEAST_KEY_WINDOW: u32 = 1024;
/// A hot key leaves room in its partition's window for other keys.
const KEY_WINDOWS_PER_PARTITION: u32 = 3;
/// A sequencer may have to plan every key of an epoch's crossing transactions in one turn, which
/// must be much shorter than an election timeout. So wide ones share a window, counted in keys.
const KEY_WINDOWS_FOR_WIDE: u32 = 4;
/// The shared window has room for the answers of a recent stretch of time, on top of its least size.
/// The stretch must outlast a request's whole way, or work is refused while replicas are idle. That
/// way takes a few times as long as getting a batch ordered, which no backlog in a replica slows.
const WAIT_PER_ORDERING_DELAY: u32 = 4;
const LEAST_SHARED_WAIT: Duration = Duration::from_millis(60);
/// Well short of the timeouts that would take a queue for a failure.
const MOST_SHARED_WAIT: Duration = Duration::from_millis(200);
const LEAST_SHARED_WINDOW: u32 = 2048;
const MOST_SHARED_WINDOW: u32 = 32_768;
/// A client may hold this many times the room that is left, so there is always some for another.
const CLIENT_SHARE: u32 = 4;
const SKETCH_WIDTH: usize = 4096;
pub const PATIENCE: Duration = Duration::from_millis(400);
const LONG_PATIENCE: Duration = Duration::from_secs(2);

pub struct Admission {
    topology: Topology,
    key_window: u32,
    /// A count-min sketch of the weight in flight on each written key.
    keys: Vec<[u32; 2]>,
    partitions: Vec<u32>,
    clients: HashMap<u64, u32>,
    total: u32,
    /// The weight that has left, fading over the shared wait, and when it last faded.
    answered: (u32, Time),
    wide_keys: u32,
    health: Health,
}

/// What stands in a request's way. Requests with the same obstacle share a bounded place to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    Unavailable(PartitionId),
    Stuck(PartitionId, u64),
    /// The first keeps too many parcels for the second.
    KeptFull(PartitionId, PartitionId),
    Wide,
    HotKey(u64),
    BusyPartition(PartitionId),
    BusyClient(u64),
    LogFull,
    NoLeader,
}

impl Admission {
    pub fn new(topology: Topology) -> Admission {
        Admission {
            topology,
            key_window: (KEY_WINDOW / u32::from(topology.lanes)).max(LEAST_KEY_WINDOW),
            keys: vec![[0; 2]; SKETCH_WIDTH],
            partitions: vec![0; topology.partitions.into()],
            clients: HashMap::default(),
            total: 0,
            answered: (0, Time::default()),
            wide_keys: 0,
            health: Health::new(topology),
        }
    }

    /// How many requests may wait behind one obstacle.
    pub fn parking_room(&self) -> usize {
        (4 * self.key_window).max(self.shared_window()) as usize
    }

    #[inline]
    pub fn obstacle(&self, submission: &Submission) -> Option<Obstacle> {
        // First, or a flood would also fill the queue of whatever else holds it up for a moment.
        let load_of = |key| (0..2).map(|row| self.keys[cell(key, row)][row]).min();
        if let Some(&key) =
            submission.written.iter().find(|&&key| load_of(key) >= Some(self.key_window))
        {
            return Some(Obstacle::HotKey(key));
        }
        if submission.partitions.is_empty() {
            // A deploy goes to every partition, and would pile up in the stash of one that is down.
            let is_down =
                |&it: &PartitionId| self.health.trouble(it) == Some(&Trouble::Unavailable);
            if let Some(partition) = self.topology.all_partitions().find(is_down) {
                return Some(Obstacle::Unavailable(partition));
            }
        }
        for &partition in &submission.partitions {
            match self.health.trouble(partition) {
                Some(Trouble::Unavailable) => return Some(Obstacle::Unavailable(partition)),
                Some(Trouble::Partial { stuck, full }) => {
                    if let Some(&tag) =
                        submission.tags.iter().find(|tag| stuck.binary_search(tag).is_ok())
                    {
                        return Some(Obstacle::Stuck(partition, tag));
                    }
                    let mut others = submission.partitions.iter().filter(|&&to| to != partition);
                    if let Some(&to) = others.find(|to| full.binary_search(to).is_ok()) {
                        return Some(Obstacle::KeptFull(partition, to));
                    }
                }
                None => {}
            }
        }
        if submission.wide_keys > 0 && self.wide_keys >= KEY_WINDOWS_FOR_WIDE * self.key_window {
            return Some(Obstacle::Wide);
        }
        let busy = |p: &&PartitionId| self.partitions[p.index()] >= self.partition_window();
        if let Some(&partition) = submission.partitions.iter().find(busy) {
            return Some(Obstacle::BusyPartition(partition));
        }
        let held = self.clients.get(&submission.caller.connection).copied().unwrap_or(0);
        (held >= CLIENT_SHARE * self.shared_window().saturating_sub(self.total))
            .then_some(Obstacle::BusyClient(submission.caller.connection))
    }

    #[inline]
    pub fn enter(&mut self, submission: &Submission) {
        self.adjust(submission, |load, weight| *load += weight);
    }

    #[inline]
    pub fn leave(&mut self, submission: &Submission) {
        self.adjust(submission, |load, weight| *load -= weight);
        self.answered.0 = self.answered.0.saturating_add(submission.weight());
    }

    /// Call it every few milliseconds while there are requests.
    pub fn fade(&mut self, ordering_delay: Duration, now: Time) {
        let wait =
            (WAIT_PER_ORDERING_DELAY * ordering_delay).clamp(LEAST_SHARED_WAIT, MOST_SHARED_WAIT);
        let (weight, faded) = self.answered;
        let kept = wait.saturating_sub(now - faded).div_duration_f32(wait);
        self.answered = ((weight as f32 * kept) as u32, now);
    }

    /// Even at its least, a stuck hot key leaves room for others.
    #[inline]
    fn shared_window(&self) -> u32 {
        let least = LEAST_SHARED_WINDOW.max(2 * self.key_window);
        least.saturating_add(self.answered.0).min(MOST_SHARED_WINDOW)
    }

    /// Less than one client's share of the shared window, if there are other partitions to spare.
    #[inline]
    fn partition_window(&self) -> u32 {
        let own = KEY_WINDOWS_PER_PARTITION * self.key_window;
        if self.topology.partitions > 1 { own.min(self.shared_window() / 4 * 3) } else { own }
    }

    pub fn hear(&mut self, from: NodeId, troubles: Vec<(PartitionId, Trouble)>, now: Time) {
        self.health.hear(from, troubles, now);
        self.clients.retain(|_, held| *held > 0);
    }

    #[inline]
    fn adjust(&mut self, submission: &Submission, change: impl Fn(&mut u32, u32)) {
        let weight = submission.weight();
        for &key in &submission.written {
            (0..2).for_each(|row| change(&mut self.keys[cell(key, row)][row], weight));
        }
        for partition in &submission.partitions {
            change(&mut self.partitions[partition.index()], weight);
        }
        change(self.clients.entry(submission.caller.connection).or_default(), weight);
        change(&mut self.total, weight);
        change(&mut self.wide_keys, submission.wide_keys);
    }
}

impl Obstacle {
    pub fn refusal(self) -> Refusal {
        match self {
            Obstacle::Unavailable(partition) | Obstacle::Stuck(partition, _) => {
                Refusal::PartitionUnavailable(partition)
            }
            Obstacle::HotKey(_) => Refusal::HotKey,
            Obstacle::BusyClient(_) => Refusal::TooMany,
            Obstacle::BusyPartition(_)
            | Obstacle::KeptFull(..)
            | Obstacle::Wide
            | Obstacle::LogFull => Refusal::Overloaded,
            Obstacle::NoLeader => Refusal::NoLeader,
        }
    }

    /// How long a request waits for it to clear: long enough to sit out a failover.
    pub fn patience(self) -> Duration {
        let is_slow = matches!(self, Obstacle::NoLeader | Obstacle::Wide);
        if is_slow { LONG_PATIENCE } else { PATIENCE }
    }

    /// For a person. `submission` is one that it holds up.
    pub fn describe(self, submission: &Submission) -> String {
        use lockstep_model::{message::fingerprint, tag_of};
        let key_with = |is_it: &dyn Fn(&[u8]) -> bool| {
            let keys = submission.txn().footprint.accesses.into_iter().map(|access| access.key);
            keys.into_iter().find(|key| is_it(key)).unwrap_or_default()
        };
        match self {
            Obstacle::Unavailable(partition) => {
                format!("partition {partition} is down or far behind")
            }
            Obstacle::Stuck(_, tag) => {
                format!(
                    "`{}` is stuck behind another partition",
                    key_with(&|key| fingerprint(tag_of(key)) == tag)
                )
            }
            Obstacle::KeptFull(partition, to) => {
                format!("partition {partition} has no room to keep more loans for partition {to}")
            }
            Obstacle::Wide => "too many keys of crossing transactions are in flight".into(),
            Obstacle::HotKey(hot) => {
                format!("`{}` is a hot key", key_with(&|key| fingerprint(key) == hot))
            }
            Obstacle::BusyPartition(partition) => format!("partition {partition} is overloaded"),
            Obstacle::BusyClient(_) => "a client has too many requests in flight".into(),
            Obstacle::LogFull => "the lane's log is full".into(),
            Obstacle::NoLeader => "no lane or no epoch leader is in touch".into(),
        }
    }
}

#[inline]
fn cell(key: u64, row: usize) -> usize {
    (key >> (32 * row)) as usize % SKETCH_WIDTH
}

#[cfg(test)]
mod tests {
    use lockstep_model::txn::{Access, Draft, Op};

    use super::{super::Wait, *};

    #[test]
    fn wide_crossing_reads_go_a_few_at_a_time_and_hold_up_nobody_else() {
        let topology = Topology { partitions: 2, lanes: 1 };
        let read = |tag: &str, keys: u32| {
            let accesses = (0..keys).map(|key| Access::read(format!("{tag}{key}"))).collect();
            let txn = Draft { id: None, accesses, op: Op::Read }.seal(0).unwrap();
            Submission::new(&txn, topology, Wait::Outcome, Duration::ZERO, Default::default())
        };
        let (mut admission, wide) = (Admission::new(topology), read("", 4096));
        for _ in 0..4 {
            assert_eq!(admission.obstacle(&wide), None);
            admission.enter(&wide);
        }
        assert_eq!(admission.obstacle(&wide), Some(Obstacle::Wide));
        assert_eq!(admission.obstacle(&read("", 64)), None);
        assert_eq!(admission.obstacle(&read("{local}", 4096)), None);
        admission.leave(&wide);
        assert_eq!(admission.obstacle(&wide), None);
    }

    #[test]
    fn the_shared_window_holds_a_longer_stretch_of_answers_where_ordering_is_slow() {
        let stretch_ms = |ordering_ms| {
            let mut admission = Admission::new(Topology { partitions: 8, lanes: 4 });
            for millis in 0..3000 {
                let now = Time { micros: 1000 * millis };
                admission.fade(Duration::from_millis(ordering_ms), now);
                admission.answered.0 += 100;
            }
            (admission.shared_window() - LEAST_SHARED_WINDOW).div_ceil(1000) * 10
        };
        assert_eq!([0, 15, 30, 50, 500].map(stretch_ms), [60, 60, 120, 200, 200]);
    }

    #[test]
    fn a_partition_that_answers_nothing_leaves_its_callers_room_for_the_others() {
        for lanes in [1, 2, 4, 8] {
            let topology = Topology { partitions: 8, lanes };
            let writes = || {
                (0..).map(|key: u32| {
                    let accesses = vec![Access::write(key.to_string())];
                    let op = Op::Update { checks: Vec::new(), mutations: Vec::new() };
                    let txn = Draft { id: None, accesses, op }.seal(0).unwrap();
                    Submission::new(
                        &txn,
                        topology,
                        Wait::Outcome,
                        Duration::ZERO,
                        Default::default(),
                    )
                })
            };
            let slow = |write: &Submission| write.partitions[..] == [PartitionId(0)];
            let mut admission = Admission::new(topology);
            for write in writes().filter(slow) {
                if admission.obstacle(&write).is_some() {
                    break;
                }
                admission.enter(&write);
            }
            let other = writes().find(|write| !write.partitions.contains(&PartitionId(0)));
            assert_eq!(admission.obstacle(&other.unwrap()), None, "{lanes} lanes");
        }
    }
}
