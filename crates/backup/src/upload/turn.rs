//! Which of a partition's replicas uploads. Whoever makes no progress, with the changes or with a base, loses the turn.
//!
//! From outside, an uploader behind a slow link looks like one that has stopped. Siblings that kept taking over would
//! send each segment three times, perhaps over the same link. So they grow more patient until the upload has caught up.

use std::time::Duration;

use lockstep_model::{Position, Time, Zone, tuning::BackupTuning};

pub const MAX_DOUBLINGS: u32 = 6;

#[derive(Default)]
pub struct Turn {
    /// Who wrote the progress and how far it went, each with when this replica first saw that.
    writer: Option<(Zone, Time)>,
    through: Option<(Position, Time)>,
    /// Since the upload fell behind: how often the writer has changed, and the longest that a segment has taken here.
    handovers: u32,
    segment_time: Duration,
    /// Whether this replica's last turn ended because it could take no base. It then tries last.
    pub has_given_up: bool,
}

/// What the partition's progress says now.
#[derive(Clone, Copy)]
pub struct Seen {
    pub writer: Zone,
    pub through: Position,
    /// Behind this replica.
    pub lag: Duration,
}

impl Turn {
    /// A replica keeps the turn until a sibling takes it. It takes the turn from one that has stopped, or that has
    /// had its chance and is still behind. The next zone tries first, so that two seldom take it at once.
    pub fn is_mine(&mut self, me: Zone, seen: Seen, now: Time, tuning: &BackupTuning) -> bool {
        let rank = if self.has_given_up { 2 } else { u32::from(me != seen.writer.plus(1)) };
        let patience = tuning.takeover_timeout + tuning.interval * rank;
        let is_behind = seen.lag > patience + tuning.interval;
        if !is_behind {
            (self.handovers, self.segment_time) = Default::default();
        } else if self.writer.is_some_and(|(writer, _)| writer != seen.writer) {
            self.handovers = MAX_DOUBLINGS.min(self.handovers + 1);
        }
        let held_for = unchanged_for(&mut self.writer, seen.writer, now);
        let stopped_for = unchanged_for(&mut self.through, seen.through, now);
        let chance = (tuning.min_turn + 2 * self.segment_time) * (1 << self.handovers);
        seen.writer == me
            || stopped_for >= patience + 2 * self.segment_time
            || is_behind && held_for >= chance
    }

    /// For how long the holder must stand still, so that even the last in line takes over.
    pub fn handover_time(tuning: &BackupTuning) -> Duration {
        tuning.takeover_timeout + 4 * tuning.interval
    }

    /// This replica has needed so long to store a segment.
    pub fn note_segment(&mut self, time: Duration) {
        self.segment_time = self.segment_time.max(time);
    }
}

fn unchanged_for<T: Copy + PartialEq>(
    known: &mut Option<(T, Time)>,
    value: T,
    now: Time,
) -> Duration {
    known.take_if(|(old, _)| *old != value);
    now - known.get_or_insert((value, now)).1
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Epoch, Settings, tuning::Tuning};

    use super::*;

    /// The second in which each zone first takes itself for the uploader, while zone 2 writes the progress.
    fn takeovers(is_advancing: bool, lag_s: u64) -> [Option<u64>; 3] {
        let tuning = Tuning::derive(&Settings::default()).unwrap().backup;
        Zone::ALL.map(|me| {
            let mut turn = Turn::default();
            (0..60).find(|&second| {
                let through = Epoch(second * u64::from(is_advancing)).start();
                let seen = Seen { writer: Zone(2), through, lag: Duration::from_secs(lag_s) };
                turn.is_mine(me, seen, Time { micros: second * 1_000_000 }, &tuning)
            })
        })
    }

    #[test]
    fn siblings_take_over_in_order_and_only_from_one_that_has_stopped_or_stays_behind() {
        assert_eq!(takeovers(true, 2), [None, None, Some(0)]);
        assert_eq!(takeovers(false, 2), [Some(2), Some(3), Some(0)]);
        assert_eq!(takeovers(true, 9), [Some(10), Some(10), Some(0)]);
    }

    #[test]
    fn siblings_grow_patient_behind_a_slow_link_until_the_upload_has_caught_up() {
        let (tuning, mut turn) =
            (Tuning::derive(&Settings::default()).unwrap().backup, Turn::default());
        let is_mine = |turn: &mut Turn, second: u64, writer, epoch, lag_s| {
            let (through, lag) = (Epoch(epoch).start(), Duration::from_secs(lag_s));
            let seen = Seen { writer: Zone(writer), through, lag };
            turn.is_mine(Zone(0), seen, Time { micros: second * 1_000_000 }, &tuning)
        };
        assert!(is_mine(&mut turn, 0, 0, 0, 100));
        turn.note_segment(Duration::from_secs(20));
        assert_eq!((0..200).find(|&it| is_mine(&mut turn, it, 2, it / 20, 100)), Some(100));
        assert_eq!((200..300).find(|&it| is_mine(&mut turn, it, 1, 50, 100)), Some(243));
        assert_eq!((300..400).find(|&it| is_mine(&mut turn, it, 2, 60, 1)), Some(302));
    }
}
