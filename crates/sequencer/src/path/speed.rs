//! How quick this sequencer's machine is, beside the other two of its lane.
//!
//! An election replaces a leader that is silent, but never one that is slow: its disk takes longer,
//! its network is congested, or it shares its processor with a noisy neighbour. One such leader sets
//! the whole cluster's tail latency. So each sequencer has a *latency*, which is what it would add to
//! a commit: the round trip to it, and one sync of its log. Both are upper quartiles of recent
//! samples, so a single short pause does not count.
//!
//! Its siblings ping it and tell it what they found. The better of their two figures counts, because a
//! sibling with a slow network finds everyone slow.
//!
//! A ping times both ends, so it cannot tell the best machine from the second best, and a quartile hides
//! stalls that are rare. So the latency also counts how late the sequencer wakes from its own timers.
//!
//! A ping wakes two machines, so pings are sparse for as long as nothing changes.
//!
//! Leading is work, so under load a leader looks slower than its followers, and the lead would go
//! round for ever. A member that gives way therefore notes by what factor it then becomes quicker,
//! and multiplies what it advertises by that *cost of leading*. The lead usually comes to rest within
//! two handovers.
//!
//! A hiccup that ends by itself looks like a great cost too. So the member forgets the cost once
//! another has led for a while without being slow, which shows that leading was not the cause. If each
//! new leader is slow from the start, nothing tells the two apart. For that case the cost expires and
//! is capped, and only repeated evidence raises the cap.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{NodeId, Time, Zone, message::Order, store::LogId, tuning::PathTuning};

use crate::context::Context;

/// How many samples count. A stall hits only some pings, and those by chance, so it takes more of them.
const SYNCS: usize = 32;
const PINGS: usize = 128;
const WAKE_UPS: u32 = 256;
/// About so many threads of its lane's leader must wake for a request, one after another.
const WAKE_UPS_PER_REQUEST: u32 = 10;
/// A longer stall counts only for this much, since one pause says little of the next.
const MAX_OVERSLEEP: Duration = Duration::from_millis(10);
/// A change is looked for in this many of the newest samples.
const NEWEST_PINGS: usize = 8;
/// Sparse pings are this many times further apart.
const SPARSE_FACTOR: u32 = 5;
/// One handover can raise the cost of leading by at most this factor.
const MAX_COST_STEP: f32 = 16.0;

pub struct Speed {
    /// By zone: the round trips to that sibling, and what it last found of this sequencer, and when.
    round_trips: [Samples<PINGS>; 3],
    found: [Option<(Duration, Time)>; 3],
    syncs: Samples<SYNCS>,
    synced_at: Time,
    /// The mean time by which the event loop wakes late, and of how many samples.
    oversleep: (Duration, u32),
    /// This sequencer's latency at each of the last pings.
    latencies: Samples<PINGS>,
    next_ping: Time,
    /// When the samples last showed a change.
    changed_at: Time,
    slow_until: Time,
    /// By log: since when another member of its group has been much quicker, without a break.
    outrun_since: [Option<Time>; 2],
    /// When it last gave way, and its latency then, until the samples of that time have gone.
    gave_way: Option<(Time, Duration)>,
    /// The log whose lead it last gave up.
    given_up: LogId,
    /// The cost of leading, and until when it counts.
    cost_of_leading: (f32, Time),
    /// Since when that log's leader has not been slow, counting from when the cost was measured.
    leader_quick_since: Time,
}

/// The quickest other member of a group, with what its latency and this sequencer's count for there.
#[derive(Clone, Copy)]
pub struct Rival {
    pub node: NodeId,
    pub theirs: Duration,
    pub mine: Duration,
}

impl Rival {
    /// Whether a member with the latency `other` is enough quicker to be worth a change of leader.
    pub fn is_worth_it_at(&self, other: Duration, tuning: &PathTuning) -> bool {
        is_much_slower(self.mine, other, tuning)
    }
}

#[derive(Default)]
struct Samples<const COUNT: usize>(VecDeque<Duration>);

impl<const COUNT: usize> Samples<COUNT> {
    fn add(&mut self, sample: Duration) {
        self.0.truncate(COUNT - 1);
        self.0.push_front(sample);
    }

    /// The mean of the quarter of the samples that lies around the upper quartile, or `None` while
    /// there are too few to tell. Stalls sort samples into quick and slow ones, and the quartile
    /// itself would jump between those.
    fn upper_quartile(&self) -> Option<Duration> {
        if self.0.len() < COUNT / 4 {
            return None;
        }
        let mut sorted = Vec::from(self.0.clone());
        sorted.sort_unstable();
        let around = &sorted[sorted.len() * 5 / 8 - 1..sorted.len() * 7 / 8];
        Some(around.iter().sum::<Duration>() / around.len() as u32)
    }

    /// Whether the newest samples differ much from the rest. One stray sample does not count, and nor do stalls like
    /// those that the rest have too.
    fn show_change(&self, tuning: &PathTuning) -> bool {
        let Some(usual) = self.upper_quartile() else { return true };
        let mut newest: [_; NEWEST_PINGS] = std::array::from_fn(|age| self.0[age]);
        newest.sort_unstable();
        let lately = newest[NEWEST_PINGS - 2];
        let mut older = Vec::from_iter(self.0.iter().skip(NEWEST_PINGS).copied());
        let rank = older.len() * 15 / 16;
        let usual_stall = *older.select_nth_unstable(rank).1;
        is_much_slower(lately, usual_stall, tuning) || is_much_slower(usual, lately, tuning)
    }
}

/// How long it takes until all the samples of a round trip are new.
fn sample_window(tuning: &PathTuning) -> Duration {
    tuning.ping_interval * PINGS as u32
}

pub fn is_much_slower(latency: Duration, than: Duration, tuning: &PathTuning) -> bool {
    latency > than * 3 / 2 + tuning.slow_margin
}

impl Speed {
    pub fn new(now: Time) -> Speed {
        let (round_trips, found, syncs, latencies, outrun_since) = Default::default();
        Speed {
            round_trips,
            found,
            syncs,
            synced_at: now,
            oversleep: Default::default(),
            latencies,
            next_ping: now,
            changed_at: now,
            slow_until: now,
            outrun_since,
            gave_way: None,
            given_up: LogId::Lane,
            cost_of_leading: (1.0, now),
            leader_quick_since: now,
        }
    }

    /// The round trip to this sequencer, once a sibling has measured it.
    pub fn round_trip(&self, now: Time, tuning: &PathTuning) -> Option<Duration> {
        let fresh = self.found.iter().flatten().filter(|(_, at)| now - *at < tuning.lease);
        fresh.map(|&(round_trip, _)| round_trip).min()
    }

    pub fn latency(&self, now: Time, tuning: &PathTuning) -> Option<Duration> {
        let stalls = self.oversleep.0 * WAKE_UPS_PER_REQUEST;
        Some(self.round_trip(now, tuning)? + self.syncs.upper_quartile()? + stalls)
    }

    /// The latency that others compare theirs with. It is the worst of late, so that a noisy machine
    /// does not win the lead in a lucky moment.
    pub fn advertised_latency(&self, now: Time, tuning: &PathTuning) -> Option<Duration> {
        let worst =
            self.latencies.0.iter().copied().fold(self.latency(now, tuning)?, Duration::max);
        Some(worst.mul_f64(self.cost_of_leading(now).into()))
    }

    fn cost_of_leading(&self, now: Time) -> f32 {
        let (cost, until) = self.cost_of_leading;
        if now < until { cost } else { 1.0 }
    }

    /// Notes that this sequencer has handed over the lead of a group.
    pub fn gave_way(&mut self, log: LogId, now: Time, tuning: &PathTuning) {
        self.given_up = log;
        self.gave_way = self.latency(now, tuning).map(|latency| (now, latency));
    }

    fn measure_cost_of_leading(&mut self, latency: Duration, now: Time, tuning: &PathTuning) {
        let window = sample_window(tuning);
        if let Some((_, before)) = self.gave_way.take_if(|(at, _)| now - *at >= window) {
            let max = self.cost_of_leading(now) * MAX_COST_STEP;
            // Zero divided by zero is not a number, and counts as 1.
            let cost = before.div_duration_f32(latency).max(1.0).min(max);
            self.cost_of_leading = (cost, now + tuning.cost_of_leading_lasts);
            self.leader_quick_since = now;
        }
    }

    /// Takes in the measured latency of a log's leader, if another member is known to lead. Forgets
    /// the cost of leading once that leader has shown that there is none.
    pub fn compare_with_leader(
        &mut self,
        log: LogId,
        leader: Option<Duration>,
        now: Time,
        tuning: &PathTuning,
    ) {
        if log != self.given_up {
            return;
        }
        let latencies = leader.zip(self.latency(now, tuning));
        // Until the next cost is measured, this sequencer's samples are those of a leader.
        if self.gave_way.is_some()
            || latencies.is_none_or(|(leader, mine)| is_much_slower(leader, mine, tuning))
        {
            self.leader_quick_since = now;
        } else if now - self.leader_quick_since >= sample_window(tuning) {
            self.cost_of_leading = (1.0, now);
        }
    }

    /// Whether this sequencer has lately been much slower than its quickest sibling.
    pub fn is_slow(&self, now: Time) -> bool {
        now < self.slow_until
    }

    /// Whether a machine with the latency `other` is enough quicker to be worth a change of leader.
    pub fn is_outrun_by(&self, other: Duration, now: Time, tuning: &PathTuning) -> bool {
        self.latency(now, tuning).is_some_and(|mine| is_much_slower(mine, other, tuning))
    }

    /// Takes in the quickest other member of a log's group, and returns that member once it should
    /// lead. Among equally noisy machines, some other always looks quicker for a moment.
    pub fn successor(
        &mut self,
        log: LogId,
        rival: Option<Rival>,
        is_overloaded: bool,
        now: Time,
        tuning: &PathTuning,
    ) -> Option<Rival> {
        let rival = rival.filter(|it| it.is_worth_it_at(it.theirs, tuning));
        // A narrow lead can be the luck of one set of samples, which lingers until all are new. So
        // it must outlast a second set.
        let is_clear = rival.is_some_and(|it| it.is_worth_it_at(2 * it.theirs, tuning));
        let patience = match is_clear {
            // An overload shows in one machine's samples sooner than in the others'.
            true if is_overloaded => sample_window(tuning),
            true => tuning.hand_over_after,
            false => 2 * sample_window(tuning),
        };
        let since = &mut self.outrun_since[log as usize];
        *since = rival.map(|_| since.unwrap_or(now));
        (now - (*since)? >= patience).then_some(rival?)
    }

    /// Starts the wait for a [successor](Speed::successor) afresh.
    pub fn forget_rivals(&mut self) {
        self.outrun_since = [None; 2];
    }

    pub fn compare_with_sibling(&mut self, latency: Duration, now: Time, tuning: &PathTuning) {
        if self.is_outrun_by(latency, now, tuning) {
            self.slow_until = now + tuning.slow_for;
        }
    }

    /// Notes how long a write of a lane's entries took to sync. All three members make the same writes.
    pub fn synced(&mut self, took: Duration, now: Time) {
        self.syncs.add(took);
        self.synced_at = now;
    }

    /// Notes that the event loop slept until a deadline, and woke this much later.
    pub fn overslept(&mut self, late: Duration) {
        let (mean, count) = self.oversleep;
        let count = (count + 1).min(WAKE_UPS);
        self.oversleep = ((mean * (count - 1) + late.min(MAX_OVERSLEEP)) / count, count);
    }

    pub fn lacks_syncs(&self, now: Time, tuning: &PathTuning) -> bool {
        now - self.synced_at > 2 * tuning.tick
    }

    pub fn sync_time(&self) -> Option<Duration> {
        self.syncs.upper_quartile()
    }

    /// By zone: the least recent round trip. A sibling that was paused answers late, which says nothing of its distance.
    pub fn distances(&self) -> [Option<Duration>; 3] {
        self.round_trips.each_ref().map(|samples| samples.0.iter().min().copied())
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
        let (now, tuning) = (context.now, &context.tuning.path);
        let siblings = [1, 2].map(|steps| context.me.zone().plus(steps));
        if siblings.iter().any(|it| self.round_trips[it.index()].show_change(tuning)) {
            self.changed_at = now;
        }
        let factor = if now - self.changed_at > sample_window(tuning) { SPARSE_FACTOR } else { 1 };
        if let Some(latency) = self.latency(now, tuning) {
            // These cover the same time, however sparse the pings are.
            (0..factor).for_each(|_| self.latencies.add(latency));
            self.measure_cost_of_leading(latency, now, tuning);
        }
        context.furthest_round_trip =
            self.distances().into_iter().flatten().max().unwrap_or_default();
        // A regular interval could meet the same phase of the tick every time.
        self.next_ping =
            now + (tuning.ping_interval * factor).mul_f64(0.75 + context.random.f64() / 2.0);
        context.wake_by(self.next_ping);
        for sibling in siblings {
            let found = self.round_trips[sibling.index()].upper_quartile();
            let ping = Order::Ping { sent_us: context.now.micros, found };
            context.send(NodeId::Sequencer(context.lane, sibling), ping);
        }
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::LaneId;

    use super::*;
    use crate::path::testing::{at, tuning};

    const MS: Duration = Duration::from_millis(1);
    const RIVAL: NodeId = NodeId::Sequencer(LaneId(0), Zone(1));

    /// One sibling finds a round trip of 1 ms, and the other, whose own network is slow, 50 ms.
    fn speed(sync: Duration, now: Time) -> Speed {
        let mut speed = Speed::new(now);
        (0..SYNCS).for_each(|_| speed.synced(sync, at(0)));
        speed.hear_ping(Zone(1), Some(MS), now);
        speed.hear_ping(Zone(2), Some(50 * MS), now);
        speed
    }

    #[test]
    fn latency_is_the_better_round_trip_and_a_sync_while_the_siblings_keep_measuring() {
        let (speed, tuning) = (speed(2 * MS, at(0)), tuning().path);
        assert_eq!(speed.latency(at(0), &tuning), Some(3 * MS));
        assert_eq!(speed.latency(at(0) + tuning.lease, &tuning), None);
        assert_eq!(Speed::new(at(0)).latency(at(0), &tuning), None);
    }

    #[test]
    fn stalls_are_a_change_only_on_a_machine_that_had_none_so_long() {
        let shows_change = |usual_stall: Duration, stall: Duration| {
            let mut samples = Samples::<PINGS>::default();
            (0..PINGS).for_each(|ping| samples.add(if ping % 8 == 0 { usual_stall } else { MS }));
            [stall, MS, stall].into_iter().for_each(|it| samples.add(it));
            samples.show_change(&tuning().path)
        };
        assert!(shows_change(MS, 5 * MS) && shows_change(5 * MS, 20 * MS));
        assert!(!shows_change(5 * MS, 5 * MS) && !shows_change(MS, MS));
    }

    #[test]
    fn one_long_sync_does_not_count_but_a_run_of_them_does() {
        let (mut speed, tuning) = (speed(MS, at(0)), tuning().path);
        speed.synced(500 * MS, at(0));
        assert_eq!(speed.latency(at(0), &tuning), Some(2 * MS));
        (0..SYNCS / 2).for_each(|_| speed.synced(20 * MS, at(0)));
        assert_eq!(speed.latency(at(0), &tuning), Some(21 * MS));
    }

    #[test]
    fn only_a_clear_difference_makes_a_machine_slow_and_it_stays_so_for_a_while() {
        let (mut speed, tuning) = (speed(9 * MS, at(0)), tuning().path);
        speed.compare_with_sibling(8 * MS, at(0), &tuning);
        assert!(!speed.is_slow(at(0)));
        speed.compare_with_sibling(2 * MS, at(0), &tuning);
        speed.compare_with_sibling(10 * MS, at(1), &tuning);
        assert!(speed.is_slow(at(1)) && !speed.is_slow(at(0) + tuning.slow_for));
    }

    /// Gives way with one sync time, and then has another. Returns the time at the end.
    fn give_way(speed: &mut Speed, [before, after]: [Duration; 2], now: Time) -> Time {
        let tuning = tuning().path;
        let later = now + tuning.ping_interval * PINGS as u32;
        (0..SYNCS).for_each(|_| speed.synced(before, at(0)));
        speed.hear_ping(Zone(1), Some(MS), now);
        speed.gave_way(LogId::Lane, now, &tuning);
        (0..SYNCS).for_each(|_| speed.synced(after, at(0)));
        speed.hear_ping(Zone(1), Some(MS), later);
        speed.measure_cost_of_leading(MS + after, later, &tuning);
        later
    }

    #[test]
    fn only_a_member_that_gets_quicker_after_giving_way_advertises_a_cost_of_leading() {
        for (sync_after, when_quick) in [(3 * MS, 4 * MS), (7 * MS, 2 * MS), (20 * MS, 2 * MS)] {
            let mut speed = speed(MS, at(0));
            let now = give_way(&mut speed, [7 * MS, sync_after], at(0));
            (0..SYNCS).for_each(|_| speed.synced(MS, at(0)));
            assert_eq!(speed.advertised_latency(now, &tuning().path), Some(when_quick));
        }
    }

    #[test]
    fn one_hiccup_counts_for_little_and_only_repeats_raise_the_cost() {
        let (mut speed, mut now, tuning) = (speed(MS, at(0)), at(0), tuning().path);
        for advertised in [32 * MS, 512 * MS] {
            now = give_way(&mut speed, [900 * MS, MS], now);
            assert_eq!(speed.advertised_latency(now, &tuning), Some(advertised));
        }
        assert_eq!(speed.cost_of_leading(now + tuning.cost_of_leading_lasts), 1.0);
    }

    #[test]
    fn the_cost_is_forgotten_once_the_same_logs_leader_has_been_quick_without_a_break() {
        let (mut speed, tuning) = (speed(MS, at(0)), tuning().path);
        let mut now = give_way(&mut speed, [7 * MS, MS], at(0));
        let (quick, slow) = (Some(2 * MS), Some(8 * MS));
        let costs = [quick, slow, quick, None, quick, quick].map(|leader| {
            now = now + sample_window(&tuning) / 2;
            speed.hear_ping(Zone(1), Some(MS), now);
            speed.compare_with_leader(LogId::Epochs, quick, now, &tuning);
            speed.compare_with_leader(LogId::Lane, leader, now, &tuning);
            speed.cost_of_leading(now)
        });
        assert_eq!(costs, [4.0, 4.0, 4.0, 4.0, 4.0, 1.0]);
    }

    #[test]
    fn a_rival_must_stay_quicker_without_a_break_to_be_given_the_lead() {
        let (mut speed, tuning) = (speed(9 * MS, at(0)), tuning().path);
        let successors = [2, 8, 2, 2].into_iter().zip(0..).map(|(rival_ms, step)| {
            let now = at(0) + tuning.hand_over_after * step;
            speed.hear_ping(Zone(1), Some(MS), now);
            let rival = Rival { node: RIVAL, theirs: rival_ms * MS, mine: 10 * MS };
            speed.successor(LogId::Lane, Some(rival), false, now, &tuning).map(|it| it.node)
        });
        assert_eq!(successors.collect::<Vec<_>>(), [None, None, None, Some(RIVAL)]);
    }
}
