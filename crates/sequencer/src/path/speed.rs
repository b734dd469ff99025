//! How quick this sequencer's machine is, beside the other two of its lane.
//!
//! An election replaces a leader that is silent, but never one that is slow: its disk takes longer,
//! its network is congested, or it shares its processor with a noisy neighbour. One such leader sets
//! the whole cluster's tail latency. So each sequencer has a *latency*, which is what it would add to
//! a commit: the round trip to it, and one sync of its log. Both are upper quartiles of recent
//! samples, so a single pause does not count.
//!
//! A machine cannot time its own stalls, so its siblings ping it and tell it what they found. The
//! better of their two figures counts, because a sibling with a slow network finds everyone slow.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{NodeId, Time, Zone, message::Order, tuning::PathTuning};

use crate::context::Context;

const SAMPLES: usize = 32;

pub struct Speed {
    /// By zone: the round trips to that sibling, and what it last found of this sequencer, and when.
    round_trips: [Samples; 3],
    found: [Option<(Duration, Time)>; 3],
    syncs: Samples,
    next_ping: Time,
    slow_until: Time,
}

#[derive(Default)]
struct Samples(VecDeque<Duration>);

impl Samples {
    fn add(&mut self, sample: Duration) {
        self.0.truncate(SAMPLES - 1);
        self.0.push_front(sample);
    }

    /// `None` while there are too few samples to tell.
    fn upper_quartile(&self) -> Option<Duration> {
        let mut sorted = Vec::from(self.0.clone());
        sorted.sort_unstable();
        (sorted.len() >= SAMPLES / 4).then(|| sorted[sorted.len() * 3 / 4 - 1])
    }
}

impl Speed {
    pub fn new(now: Time) -> Speed {
        let (round_trips, found, syncs) = Default::default();
        Speed { round_trips, found, syncs, next_ping: now, slow_until: now }
    }

    /// The round trip to this sequencer, once a sibling has measured it.
    pub fn round_trip(&self, now: Time, tuning: &PathTuning) -> Option<Duration> {
        let fresh = self.found.iter().flatten().filter(|(_, at)| now - *at < tuning.lease);
        fresh.map(|&(round_trip, _)| round_trip).min()
    }

    pub fn latency(&self, now: Time, tuning: &PathTuning) -> Option<Duration> {
        Some(self.round_trip(now, tuning)? + self.syncs.upper_quartile()?)
    }

    /// Whether this sequencer has lately been much slower than its quickest sibling.
    pub fn is_slow(&self, now: Time) -> bool {
        now < self.slow_until
    }

    /// Whether a machine with the latency `other` is enough quicker to be worth a change of leader.
    pub fn is_outrun_by(&self, other: Duration, now: Time, tuning: &PathTuning) -> bool {
        self.latency(now, tuning).is_some_and(|mine| mine > other * 3 / 2 + tuning.slow_margin)
    }

    pub fn compare_with_sibling(&mut self, latency: Duration, now: Time, tuning: &PathTuning) {
        if self.is_outrun_by(latency, now, tuning) {
            self.slow_until = now + tuning.slow_for;
        }
    }

    /// Notes how long a write of the lane's log took to sync. All three members make the same writes.
    pub fn synced(&mut self, took: Duration) {
        self.syncs.add(took);
    }

    pub fn sync_time(&self) -> Option<Duration> {
        self.syncs.upper_quartile()
    }

    pub fn hear_ping(&mut self, from: Zone, found: Option<Duration>, now: Time) {
        self.found[from.index()] = found.map(|round_trip| (round_trip, now));
    }

    pub fn hear_pong(&mut self, from: Zone, sent_us: u64, now: Time) {
        self.round_trips[from.index()].add(now - Time { micros: sent_us });
    }

    pub fn poll(&mut self, context: &mut Context) {
        if !context.is_due(self.next_ping) {
            return;
        }
        // A regular interval could meet the same phase of the tick every time.
        let interval = context.tuning.path.ping_interval.mul_f64(0.75 + context.random.f64() / 2.0);
        self.next_ping = context.now + interval;
        context.wake_by(self.next_ping);
        for sibling in [1, 2].map(|steps| context.me.zone().plus(steps)) {
            let found = self.round_trips[sibling.index()].upper_quartile();
            let ping = Order::Ping { sent_us: context.now.micros, found };
            context.send(NodeId::Sequencer(context.lane, sibling), ping);
        }
    }
}
