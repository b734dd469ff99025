//! The common tick: each lane appends once a tick, and one epoch covers all of those appends.
//!
//! If lanes and epochs ran on separate timers, a request would wait for both. What matters is only
//! that the lanes' commits *reach the epoch leader* together, so no clocks are compared. The epoch
//! leader's [`Pacer`] has a tick of its own, and tells each lane how early or late its commit came.
//! The lane's leader moves its [`Tick`] by a part of that. A lane that is further away, or has a
//! slower disk, thereby starts sooner.
//!
//! With many lanes, one is often late. The others wait for it only briefly, and it then gets an *extra* epoch as
//! soon as it reports. In an overload all lanes are late, so extra epochs have a budget.
//!
//! A quiet cluster waits for no tick: a batch leaves at once if the last tick had none, and its
//! epoch waits only for the lanes that have been busy.

use lockstep_model::{LaneId, Time, tuning::PathTuning};

/// A correction takes a few ticks to show, so a lane that applied all of each would oscillate.
const CORRECTION_DIVISOR: i64 = 16;
/// There may be one extra epoch in this many ticks, and so many can be saved up.
const TICKS_PER_EXTRA: u64 = 6;
const MAX_SAVED_EXTRAS: u64 = 4;

/// When a lane's leader may next append.
pub struct Tick {
    next: Time,
    /// Whether something has been appended in this turn. The rest of the turn may append too.
    is_used: bool,
}

impl Tick {
    pub fn new(now: Time) -> Tick {
        Tick { next: now, is_used: false }
    }

    pub fn next(&self) -> Time {
        self.next
    }

    pub fn note_append(&mut self, now: Time) {
        self.is_used |= now >= self.next;
    }

    pub fn end_turn(&mut self, now: Time, tuning: &PathTuning) {
        if std::mem::take(&mut self.is_used) {
            let period_us = tuning.tick.as_micros() as u64;
            let missed = (now - self.next).as_micros() as u64 / period_us;
            self.next.micros += (missed + 1) * period_us;
        }
    }

    /// Takes in the epoch leader's word that a commit came this late, or early if it is negative.
    pub fn correct(&mut self, late_us: i32) {
        let shift_us = -i64::from(late_us) / CORRECTION_DIVISOR;
        self.next.micros = self.next.micros.saturating_add_signed(shift_us);
    }
}

/// Decides when the epoch leader cuts: once in each tick, as soon as every busy lane has reported.
///
/// Tick `n` is centred on `n` periods after the clock's zero, and lasts half a period either way.
pub struct Pacer {
    /// By lane: the last tick in which it had news, and whether it had some in the tick before too.
    reported: Vec<(u64, bool)>,
    /// When the first news came that no epoch covers.
    first_news: Option<Time>,
    /// The first tick that may still have an epoch.
    next_tick: u64,
    /// Whether a lane has reported that the last epoch did not wait for.
    owes_extra: bool,
    /// The budget for extra epochs is full again in this tick.
    extras_paid_by: u64,
}

impl Pacer {
    pub fn new(lanes: usize) -> Pacer {
        let reported = vec![(0, false); lanes];
        Pacer { reported, first_news: None, next_tick: 0, owes_extra: false, extras_paid_by: 0 }
    }

    /// Notes that a lane has committed more. If the lane is busy, returns how late it was.
    pub fn hear(&mut self, lane: LaneId, now: Time, tuning: &PathTuning) -> Option<i32> {
        let is_worth_extra =
            self.affords_extra() && now + tuning.tick / 5 < centre_of(self.next_tick, tuning);
        let (tick, (last, is_busy)) = (tick_at(now, tuning), &mut self.reported[lane.index()]);
        if is_worth_extra && *is_busy && *last + 2 == self.next_tick {
            (*last, self.owes_extra) = (*last + 1, true);
            return Some((now - centre_of(*last, tuning)).as_micros() as i32);
        }
        self.first_news.get_or_insert(now);
        if *last == tick {
            return None;
        }
        // Two commits that straddle a tick's end leave a tick empty, though the lane is busy.
        *is_busy = tick <= std::mem::replace(last, tick) + 2;
        let late_us = now.micros as i64 - centre_of(tick, tuning).micros as i64;
        is_busy.then_some(late_us as i32)
    }

    /// When to cut the next epoch, given that there is news.
    pub fn due(&mut self, now: Time, tuning: &PathTuning) -> Time {
        if self.owes_extra {
            return now;
        }
        let first_news = *self.first_news.get_or_insert(now);
        let tick = self.next_tick.max(tick_at(first_news, tuning));
        let centre = centre_of(tick, tuning);
        let is_awaited = |&(last, is_busy): &(u64, bool)| is_busy && last + 1 == tick;
        match self.reported.iter().any(is_awaited) {
            true if self.affords_extra() => first_news.max(centre) + tuning.brief_wait_for_lanes,
            true => first_news.max(centre) + tuning.wait_for_lanes,
            false => Time::default() + (centre - Time::default()).saturating_sub(tuning.tick / 2),
        }
    }

    /// Notes that an epoch has been cut.
    pub fn cut(&mut self, tuning: &PathTuning) {
        let first_news = self.first_news.take();
        if std::mem::take(&mut self.owes_extra) {
            self.extras_paid_by = self.extras_paid_by.max(self.next_tick) + TICKS_PER_EXTRA;
        } else if let Some(first_news) = first_news {
            self.next_tick = self.next_tick.max(tick_at(first_news, tuning)) + 1;
        }
    }

    fn affords_extra(&self) -> bool {
        self.extras_paid_by < self.next_tick + MAX_SAVED_EXTRAS * TICKS_PER_EXTRA
    }
}

fn tick_at(time: Time, tuning: &PathTuning) -> u64 {
    (time + tuning.tick / 2).micros / tuning.tick.as_micros() as u64
}

fn centre_of(tick: u64, tuning: &PathTuning) -> Time {
    Time { micros: tick * tuning.tick.as_micros() as u64 }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::path::testing::{at, tuning};

    fn append(tick: &mut Tick, now: Time) -> Time {
        tick.note_append(now);
        tick.end_turn(now, &tuning().path);
        tick.next()
    }

    /// Both lanes have reported on time in the ticks before `at(10_000)`.
    fn busy_pacer(tuning: &PathTuning) -> Pacer {
        let mut pacer = Pacer::new(2);
        for now in [at(0), at(5000)] {
            (0..2).for_each(|lane| _ = pacer.hear(LaneId(lane), now, tuning));
            pacer.cut(tuning);
        }
        pacer
    }

    #[test]
    fn a_tick_keeps_its_phase_through_a_late_turn_and_a_silence() {
        let mut tick = Tick::new(at(0));
        assert_eq!(append(&mut tick, at(700)), at(5000));
        assert_eq!(append(&mut tick, at(4000)), at(5000), "an early append uses no tick");
        assert_eq!(append(&mut tick, at(52_000)), at(55_000));
    }

    #[test]
    fn a_lane_with_a_slow_commit_learns_to_start_sooner_though_corrections_come_late() {
        let (mut tick, mut pacer, tuning) = (Tick::new(at(0)), Pacer::new(1), tuning().path);
        let mut corrections = vec![0; 3];
        for round in 0..200 {
            let now = tick.next();
            append(&mut tick, now);
            let committed = now + Duration::from_micros(1800);
            corrections.push(pacer.hear(LaneId(0), committed, &tuning).unwrap_or(0));
            tick.correct(corrections[round]);
        }
        assert!(corrections.contains(&1800));
        assert!(corrections[150..].iter().all(|late_us| late_us.abs() < 50), "{corrections:?}");
    }

    #[test]
    fn a_quiet_cluster_waits_for_no_lane() {
        let (mut pacer, tuning) = (Pacer::new(2), tuning().path);
        assert_eq!(pacer.hear(LaneId(0), at(100), &tuning), None);
        assert!(pacer.due(at(100), &tuning) <= at(100));
    }

    #[test]
    fn an_epoch_waits_for_each_busy_lane_but_not_for_long() {
        let tuning = tuning().path;
        let mut pacer = busy_pacer(&tuning);
        assert_eq!(pacer.hear(LaneId(0), at(9800), &tuning), Some(-200));
        assert_eq!(pacer.due(at(9800), &tuning), at(10_000) + tuning.brief_wait_for_lanes);
        assert_eq!(pacer.hear(LaneId(1), at(10_300), &tuning), Some(300));
        assert!(pacer.due(at(10_300), &tuning) <= at(10_300));
    }

    #[test]
    fn a_late_lane_gets_an_extra_epoch_while_the_budget_lasts() {
        let tuning = tuning().path;
        let mut pacer = busy_pacer(&tuning);
        let mut gets_extra = |tick: u64| {
            let [centre, late] = [0, 2200].map(|micros| at(tick * 5000 + micros));
            pacer.hear(LaneId(0), centre, &tuning);
            assert!(pacer.due(centre, &tuning) < late);
            pacer.cut(&tuning);
            assert_eq!(pacer.hear(LaneId(1), late, &tuning), Some(2200));
            let is_due = pacer.due(late, &tuning) <= late;
            is_due.then(|| pacer.cut(&tuning)).is_some()
        };
        let extras = Vec::from_iter((2..602).map(&mut gets_extra));
        assert_eq!(extras[..4], [true; 4]);
        assert!((100..=105).contains(&extras.into_iter().filter(|&it| it).count()));
    }
}
