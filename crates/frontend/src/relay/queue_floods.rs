//! Finds the floods in a tenant's [queue](crate::relay::queue), when the core itself is what cannot keep up.
//!
//! No gate is full then. The API's threads would go on decoding requests that can only wait, and
//! take from the core the processor time that it needs to catch up. So once a queue holds more than
//! the core can take in [`MAX_WAIT`], each large class of its requests becomes a [`Flood`]. A class is
//! a procedure's calls, or those among them that write one busy key. It may fill its [`quota`] of the queue,
//! so a smaller class beside a flood always has room. Only if the small classes alone fill the queue are they floods too.
//!
//! The core can take requests in several times faster than the cluster runs them, and the gates need a second to find that out.
//! So a new flood has a [`SlowStart`]: at first, it may send little more than the core has answered.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use lockstep_model::{HashMap, Tenant, message::GateId, quota};
use lockstep_sequencer::{Flood, FloodRoom, Refusal, Submission};

use crate::Command;

/// As much as a flow may have waiting at a gate.
pub(crate) const MAX_WAIT: Duration = Duration::from_millis(100);
const REFUSAL: Refusal =
    Refusal::OverShare { gate: GateId::Sequencer, retry_after_ms: MAX_WAIT.as_millis() as u16 };
/// A sample is judged by this many of the keys that it writes.
const JUDGED_KEYS: usize = 8;
/// The core's pace is the lower median of at least so many turns, so that a stall does not count.
const MIN_TIMED_TURNS: usize = 2;
/// A queue may hold so many turns' worth, however slow they are, or the core would run out of work.
const MIN_TURNS: usize = 3;
const REMEMBERED_TURNS: usize = 9;
const SAMPLES: usize = 64;
/// A class or a key is large from this fraction of the queue.
const LARGE_DIVISOR: usize = 5;

/// A slow start ends once it has had room to spare for this long.
pub(crate) const SLOW_START: Duration = Duration::from_secs(1);
/// In a slow start, this many answers make room for one request more than they replace.
const GROWTH_DIVISOR: usize = 8;

/// How quickly a queue has been served since it was last forgotten.
#[derive(Default)]
pub struct Service {
    last_turn: Option<Instant>,
    turn_times: VecDeque<Duration>,
    /// The weight that the core takes in [`MAX_WAIT`], once the queue has held more.
    capacity: Option<usize>,
    /// From when the queue last held anything.
    floods: Vec<Flood>,
    /// How many turns in a row have emptied it.
    empty_turns: usize,
    /// The requests that the last turn found, and how many turns in a row have found far more than the one before.
    growth: (usize, usize),
    slow_start: Option<SlowStart>,
}

/// Of the class that was most of the queue when that first overflowed.
struct SlowStart {
    flood: Flood,
    /// Every request is answered in the end, so this cannot stay at zero.
    room: usize,
    until: Instant,
}

impl Service {
    pub fn note_posted(&mut self, requests: usize) {
        self.slow_start.iter_mut().for_each(|it| it.room = it.room.saturating_sub(requests));
    }

    pub fn note_answers(&mut self, answers: usize) {
        self.slow_start
            .iter_mut()
            .for_each(|it| it.room += answers + answers.div_ceil(GROWTH_DIVISOR));
    }

    /// The turn may take `part` of weight, and finds so many requests.
    pub fn note_turn(&mut self, part: usize, requests: usize, now: Instant) {
        if let Some(start) = self.slow_start.as_mut().filter(|it| it.room == 0) {
            start.until = now + SLOW_START;
        }
        self.slow_start.take_if(|it| it.until <= now);
        let (before, turns) = self.growth;
        self.growth = (requests, if requests > before + part / 2 { turns + 1 } else { 0 });
        self.turn_times.truncate(REMEMBERED_TURNS - 1);
        self.last_turn.replace(now).inspect(|&last| self.turn_times.push_front(now - last));
        if self.turn_times.len() < MIN_TIMED_TURNS {
            return;
        }
        let mut times = Vec::from(self.turn_times.clone());
        let median = *times.select_nth_unstable((self.turn_times.len() - 1) / 2).1;
        let turns = MAX_WAIT.as_micros() / median.as_micros().max(1);
        let capacity = part * (turns as usize).max(MIN_TURNS);
        if self.capacity.is_some() || requests > capacity {
            self.capacity = Some(capacity);
        }
    }

    /// Notes whether the turn has emptied the queue, and returns whether to keep the queue. Floods outlast
    /// a short gap, since a new backlog would get in while they were found again.
    pub fn outlasts_turn(&mut self, is_empty: bool) -> bool {
        self.empty_turns = if is_empty { self.empty_turns + 1 } else { 0 };
        !is_empty
            || self.slow_start.is_some()
            || (!self.floods.is_empty() && self.empty_turns < REMEMBERED_TURNS)
    }

    /// The floods of a queue with these `commands`, which hold so many `requests`.
    pub fn floods(
        &mut self,
        tenant: Tenant,
        commands: &VecDeque<Command>,
        requests: usize,
    ) -> Vec<(Flood, FloodRoom)> {
        let Some(capacity) = self.capacity else { return Vec::new() };
        let room = |requests: usize| FloodRoom { in_line: requests as u64, for_recalls: 0 };
        let mut found = if commands.is_empty() {
            self.floods.iter().map(|flood| (flood.clone(), room(quota(capacity, 0)))).collect()
        } else {
            let (found, majority) = find(tenant, commands, requests, capacity);
            // A stall fills the queue too, but only in one turn.
            let is_surging = self.floods.is_empty() && self.growth.1 >= MIN_TIMED_TURNS;
            if let Some(place) = majority.filter(|_| is_surging) {
                let (flood, until) = (found[place].0.clone(), Instant::now() + SLOW_START);
                self.slow_start = Some(SlowStart { flood, room: 0, until });
            }
            self.floods = found.iter().map(|(flood, _)| flood.clone()).collect();
            found
        };
        found.extend(self.slow_start.iter().map(|it| (it.flood.clone(), room(it.room))));
        found
    }
}

/// The floods, and the place of the one that is most of the queue.
fn find(
    tenant: Tenant,
    commands: &VecDeque<Command>,
    requests: usize,
    capacity: usize,
) -> (Vec<(Flood, FloodRoom)>, Option<usize>) {
    let batches =
        commands.iter().step_by(commands.len().div_ceil(SAMPLES)).filter_map(|it| match it {
            Command::Submit(batch) if !batch.submissions.is_empty() => Some(&batch.submissions),
            _ => None,
        });
    // Each sample stands for its whole batch.
    let samples =
        Vec::from_iter(batches.map(|all| (&all[fastrand::usize(..all.len())].1, all.len())));
    let total: usize = samples.iter().map(|(_, count)| count).sum();
    let is_large = |count: usize| count * LARGE_DIVISOR >= total;

    let mut writers = HashMap::<u64, usize>::default();
    for &(submission, count) in &samples {
        judged_keys(submission).for_each(|key| *writers.entry(key).or_default() += count);
    }
    let mut classes = BTreeMap::<(u8, Option<u64>), usize>::new();
    for &(submission, count) in &samples {
        let is_busy = |key: &u64| is_large(writers[key]) && writers[key] > count;
        *classes.entry((submission.kind(), judged_keys(submission).find(is_busy))).or_default() +=
            count;
    }
    let small: usize = classes.values().filter(|&&count| !is_large(count)).sum();
    classes.retain(|_, count| is_large(*count) || requests * small > capacity * total);
    let flood = |((kind, key), count): ((u8, Option<u64>), usize)| {
        let held = requests * count / total;
        let max_held = quota(capacity, (requests - held).min(capacity / 2));
        let in_line = if is_large(count) { max_held.saturating_sub(held) as u64 } else { 0 };
        let (gate, keys) = (GateId::Sequencer, key.into_iter().collect());
        (
            Flood { tenant, kind, gate, keys, is_ordinary: false, refusal: REFUSAL },
            FloodRoom { in_line, for_recalls: 0 },
        )
    };
    let majority = classes.values().position(|&count| 2 * count > total);
    (classes.into_iter().map(flood).collect(), majority)
}

fn judged_keys(submission: &Submission) -> impl Iterator<Item = u64> {
    submission.written().iter().take(JUDGED_KEYS).copied()
}
