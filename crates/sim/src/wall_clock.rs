//! The machines' wall clocks, and the checks on the time that epochs give to procedures.
//!
//! All clocks are a little skewed. Those of one zone may be wrong by any amount, and jump both ways.
//! Healing the world does not set them right.

use lockstep_model::{NodeId, Zone, log::EpochRecord};

use crate::{
    MS, Micros, SECOND, Seen,
    world::{Event, World},
};

/// The true time when a run begins.
const START_MS: u64 = 1_800_000_000_000;
const MAX_SKEW_MS: u64 = 20;
/// The skew, and the most that a leader adds to a reading for its age.
const MAX_AHEAD_MS: u64 = MAX_SKEW_MS + 200;
/// In a healed world: the skew, an idle epoch and a broadcast's way.
const MAX_BEHIND_MS: u64 = 500;

impl World {
    pub fn true_wall_ms(&self) -> u64 {
        START_MS + self.now / MS
    }

    /// The time of the newest released epoch.
    pub fn logged_wall_ms(&self) -> u64 {
        self.log_history.head().wall_ms
    }

    /// Makes the wall clock of each of a zone's machines wrong by this much.
    pub fn set_wall_clocks(&mut self, zone: Zone, error_ms: i64) {
        self.wall_errors_ms[zone.index()] = error_ms;
    }

    pub(crate) fn wall_ms(&self, node: NodeId) -> u64 {
        let skew_ms = self.index(node) as u64 * 7 % MAX_SKEW_MS;
        (self.true_wall_ms() + skew_ms)
            .saturating_add_signed(self.wall_errors_ms[node.zone().index()])
    }

    pub(crate) fn step_wall_clocks(&mut self, zone: Zone) {
        if self.healed {
            return;
        }
        let error_ms = self.dice.spread(1, 2 * START_MS) as i64 * self.dice.pick(&[-1, 0, 1]);
        self.add_to_script((zone, error_ms));
        self.set_wall_clocks(zone, error_ms);
        self.tally.saw(Seen::WallClockStepped);
        let gap_us: Micros = self.dice.spread(50 * MS, 3 * SECOND);
        self.after(gap_us, Event::StepWallClocks(zone));
    }

    /// Time never goes back, and never leaps past the true time. While a member is silent it may go on at
    /// the pace of log time, but only beside a clock that is ahead.
    pub(crate) fn check_wall_time(&mut self, before: &EpochRecord, record: &EpochRecord) {
        let (epoch, wall_ms) = (record.epoch, record.wall_ms);
        assert!(wall_ms >= before.wall_ms, "the time goes back in epoch {epoch}");
        let paced_ms = before.wall_ms + (record.time.millis - before.time.millis);
        let is_true = wall_ms <= self.true_wall_ms() + MAX_AHEAD_MS;
        assert!(
            is_true || wall_ms <= paced_ms,
            "epoch {epoch} follows a wrong clock, to {wall_ms}"
        );
    }

    pub(crate) fn demand_true_time(&mut self) {
        self.demand("the log has caught up with the wall clock", |world| {
            world.logged_wall_ms() + MAX_BEHIND_MS >= world.true_wall_ms()
        });
    }
}
