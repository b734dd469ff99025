//! The common tick: each lane appends once a tick, and on quiet machines one epoch covers all of those appends.
//!
//! If lanes and epochs ran on separate timers, a request would wait for both. What matters is only
//! that the lanes' commits *reach the epoch leader* together, so no clocks are compared. The epoch
//! leader's [`Pacer`] has a tick of its own, and tells each lane how early or late its commit came.
//! The lane's leader moves its [`Tick`] by a part of that. A lane that is further away, or has a
//! slower disk, thereby starts sooner.
//!
//! On shared machines the commits scatter all the same. One epoch costs about as much as one lane's append, so
//! it is far cheaper to cut more epochs than to shorten the tick. A commit therefore waits only briefly for the
//! other lanes, and a late one gets an epoch of its own. Only the average rate of epochs is limited.
//!
//! A quiet cluster waits for no tick: a batch leaves at once if the last tick had none, and its
//! epoch waits only for the lanes that have been busy.

use std::time::Duration;

use lockstep_model::{LaneId, Time, tuning::PathTuning};

/// A correction takes a few ticks to show, so a lane that applied all of each would oscillate.
const CORRECTION_DIVISOR: i64 = 16;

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

/// Decides when the epoch leader cuts. Its ticks are whole periods after its clock's zero.
pub struct Pacer {
    /// By lane: when it last had news, and whether it had some shortly before that too.
    lanes: Vec<(Time, bool)>,
    /// When each lane's news came that no epoch covers, oldest first.
    news: Vec<(LaneId, Time)>,
    /// Each epoch puts this off by the gap. It may run ahead of the present by a tick.
    paid_until: Time,
    /// The least average time between epochs, where that is more than the tuning's.
    pub gap: Duration,
}

impl Pacer {
    pub fn new(lanes: usize) -> Pacer {
        let (news, paid_until, gap) = Default::default();
        Pacer { lanes: vec![Default::default(); lanes], news, paid_until, gap }
    }

    /// Notes that a lane has committed more. If the lane is busy, returns how late it was.
    pub fn hear(&mut self, lane: LaneId, now: Time, tuning: &PathTuning) -> Option<i32> {
        if self.news.iter().all(|&(it, _)| it != lane) {
            self.news.push((lane, now));
        }
        let (last, is_busy) = &mut self.lanes[lane.index()];
        let silence = now - std::mem::replace(last, now);
        // A busy lane may leave one tick empty, when two of its commits come together.
        *is_busy = silence < tuning.tick * 5 / 2;
        let period_us = tuning.tick.as_micros() as u64;
        let late_us = ((now.micros + period_us / 2) % period_us) as i32 - period_us as i32 / 2;
        (*is_busy && silence > tuning.tick / 2).then_some(late_us)
    }

    /// When to cut the next epoch, given that there is news.
    pub fn due(&self, now: Time, tuning: &PathTuning) -> Time {
        let affordable_at = Time::default() + (self.paid_until - (Time::default() + tuning.tick));
        let Some(&(_, first_news)) = self.news.first() else { return now.max(affordable_at) };
        let is_awaited = |&(last, is_busy): &(Time, bool)| {
            is_busy && (tuning.tick / 2..tuning.tick * 3 / 2).contains(&(first_news - last))
        };
        let wait = tuning.wait_for_lanes * u32::from(self.lanes.iter().any(is_awaited));
        (first_news + wait).max(affordable_at)
    }

    /// Notes that an epoch has been cut. Returns how long each lane's news has waited for it.
    pub fn cut(&mut self, now: Time, tuning: &PathTuning) -> impl Iterator<Item = Duration> {
        self.paid_until = self.paid_until.max(now) + self.gap.max(tuning.min_epoch_gap);
        self.news.drain(..).map(move |(_, heard_at)| now - heard_at)
    }
}

#[cfg(test)]
mod tests {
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
            _ = pacer.cut(now, tuning);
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
        assert!(corrections.iter().any(|&late_us| late_us > 1700));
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
        assert_eq!(pacer.due(at(9800), &tuning), at(9800) + tuning.wait_for_lanes);
        assert_eq!(pacer.hear(LaneId(1), at(10_300), &tuning), Some(300));
        assert!(pacer.due(at(10_300), &tuning) <= at(10_300));
    }

    #[test]
    fn a_lane_that_is_late_in_every_tick_never_waits_for_the_next() {
        let tuning = tuning().path;
        let mut pacer = busy_pacer(&tuning);
        for tick in 2..600 {
            for (lane, late_us) in [(0, 0), (1, 2200)] {
                let now = at(tick * 5000 + late_us);
                pacer.hear(LaneId(lane), now, &tuning);
                let due = pacer.due(now, &tuning).max(now);
                assert!(due <= now + tuning.wait_for_lanes, "tick {tick}");
                _ = pacer.cut(due, &tuning);
            }
        }
    }

    #[test]
    fn scattered_commits_get_no_more_epochs_than_the_gap_allows() {
        let epochs_in_a_second = |gap| {
            let (mut pacer, tuning) = (Pacer { gap, ..Pacer::new(50) }, tuning().path);
            let cuts = (0..10_000).filter(|step| {
                let now = at(step * 100);
                pacer.hear(LaneId((step % 50) as u16), now, &tuning);
                (pacer.due(now, &tuning) <= now).then(|| _ = pacer.cut(now, &tuning)).is_some()
            });
            cuts.count()
        };
        assert!((400..=403).contains(&epochs_in_a_second(Duration::ZERO)));
        assert!((100..=102).contains(&epochs_in_a_second(Duration::from_millis(10))));
    }
}
