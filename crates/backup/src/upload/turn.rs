//! Which of a partition's replicas uploads. Nothing but cost depends on the answer.

use std::time::Duration;

use lockstep_model::{Position, Time, Zone, tuning::BackupTuning};

#[derive(Default)]
pub struct Turn {
    /// Who wrote the progress and how far it went, each with when this replica first saw that.
    writer: Option<(Zone, Time)>,
    through: Option<(Position, Time)>,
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
        let held_for = unchanged_for(&mut self.writer, seen.writer, now);
        let stopped_for = unchanged_for(&mut self.through, seen.through, now);
        let is_last = me != seen.writer.plus(1);
        let patience = tuning.takeover_timeout + tuning.interval * u32::from(is_last);
        let is_slow = seen.lag > patience + tuning.interval && held_for >= tuning.min_turn;
        seen.writer == me || stopped_for >= patience || is_slow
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
}
