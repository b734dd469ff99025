//! The timers and limits of the message path: its tick, its frames and its routes.

use std::time::Duration;

use super::{Base, Inconsistent, Tuning, require};
use crate::Retention;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PathTuning {
    /// Each lane appends once in this time, and one epoch is cut.
    pub tick: Duration,
    /// What a calm cluster adds to each tick, if its measured round trip is below `max_resting_round_trip`.
    pub rest: Duration,
    pub max_resting_round_trip: Duration,
    /// How long the epoch leader waits for a busy lane that is late. The lane then misses the epoch.
    pub wait_for_lanes: Duration,
    /// The same, if the lane can then have an extra epoch.
    pub brief_wait_for_lanes: Duration,
    /// How long the first message of a phase waits for the rest.
    pub wait_for_phase: Duration,
    /// The frames that a sequencer may send in a `budget_period`, for messages that belong to no
    /// phase or have missed theirs.
    pub spare_frames: u32,
    /// The tick, unless that is so long that frames are cheap.
    pub budget_period: Duration,
    /// Row sets for one peer are joined into a message of up to this size.
    pub max_joined_bytes: usize,
    /// A link with no frame for this long has none for a message to ride in.
    pub quiet_after: Duration,
    /// Followers take several epochs at a time once no sequencer has been disturbed for this long.
    pub calm_after: Duration,
    /// The second pipeline then assembles once in this time, and the third half as often.
    pub stride: Duration,

    /// A sequencer or replica that owes something, and has said nothing for this long, is routed
    /// around.
    pub silent_after: Duration,
    /// How long a subscription to row sets lasts. It is renewed with every status broadcast.
    pub lease: Duration,
    /// The row sets that a new subscriber is sent at once.
    pub resend: Retention,

    pub ping_interval: Duration,
    /// A machine is slow if its latency is half as much again as another's, and this much more.
    pub slow_margin: Duration,
    /// How long a machine still counts as slow after it last was.
    pub slow_for: Duration,
    /// How long a member that has given way remembers what leading cost it, at most.
    pub cost_of_leading_lasts: Duration,
    /// A leader hands over once it has been slow for this long without a break.
    pub hand_over_after: Duration,
}

impl PathTuning {
    pub(super) fn derive(base: &Base) -> PathTuning {
        let tick = base.epoch_interval;
        let budget_period = tick.min(base.report_interval / 10);
        let silent_after = tick + base.round_trip * 2;
        PathTuning {
            tick,
            rest: tick.min(base.report_interval / 20) * 3 / 10,
            max_resting_round_trip: Duration::from_millis(1),
            wait_for_lanes: tick * 2 / 5,
            brief_wait_for_lanes: tick / 4,
            wait_for_phase: budget_period / 5,
            budget_period,
            spare_frames: base.limit(32, 2) as u32,
            max_joined_bytes: base.limit(64 << 10, 256),
            quiet_after: budget_period * 2,
            calm_after: base.report_interval * 5,
            stride: (base.round_trip.min(tick) * 8).min(base.report_interval * 2 / 5),
            silent_after,
            lease: base.report_interval * 7 / 2,
            resend: Retention { max_age: silent_after * 4, max_bytes: base.limit(2 << 20, 1024) },
            ping_interval: base.report_interval / 8,
            slow_margin: Duration::from_millis(1),
            slow_for: base.report_interval * 30,
            cost_of_leading_lasts: base.report_interval * 600,
            hand_over_after: base.report_interval * 5,
        }
    }
}

pub(super) fn check(tuning: &Tuning, base: &Base) -> Result<(), Inconsistent> {
    require(!tuning.path.tick.is_zero(), "the epoch interval must not be zero")?;
    require(
        tuning.path.stride < tuning.executor.stuck_after,
        "a stride's row sets must have come before its tasks count as stuck",
    )?;
    require(
        tuning.path.lease > 2 * tuning.sequencer.status.heartbeat_interval + base.round_trip,
        "a subscription must outlast the loss of one renewal",
    )
}
