//! The timers and limits of the message path: its tick, its frames and its routes.

use std::time::Duration;

use super::{Base, Inconsistent, Tuning, require};
use crate::Retention;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PathTuning {
    /// Each lane appends once in this time.
    pub tick: Duration,
    /// How long the epoch leader waits for a busy lane that is late. The lane then gets a later epoch.
    pub wait_for_lanes: Duration,
    /// Epochs are this far apart on average, at the least.
    pub min_epoch_gap: Duration,
    /// A leader that sends fewer frames in a tick would gain little from a longer one.
    pub min_frames_for_long_tick: usize,
    /// How long the first message of a phase waits for the rest.
    pub wait_for_phase: Duration,
    /// The frames that a sequencer may send in a `budget_period`, for messages that belong to no
    /// phase or have missed theirs.
    pub spare_frames: u32,
    /// The tick, unless that is so long that frames are cheap.
    pub budget_period: Duration,
    /// Row sets for one peer are joined into a message of up to this size.
    pub max_joined_bytes: usize,
    /// A larger row set goes straight between replicas. A frame costs about as much as copying this five times.
    pub max_relayed_bytes: usize,
    /// A link with no frame for this long has none for a message to ride in.
    pub quiet_after: Duration,
    /// A replica that trails gets a batch once in this time, of the epochs that were known as long before.
    pub trail: Duration,

    /// A sequencer or replica that owes something, and has said nothing for this long, is routed
    /// around.
    pub silent_after: Duration,
    /// How long a subscription to parts lasts, and a replica stays active. Heartbeats renew both.
    pub lease: Duration,
    /// The row sets and results that a node sends again when another turns to it.
    pub resend: Retention,
    /// How long a checkpoint waits for its row sets to be vouched for: while some work waits for it, and otherwise.
    pub pressed_wait_for_vouching: Duration,
    pub wait_for_vouching: Duration,
    /// After an alarm, no replica runs for this long. By then no sequencer has a row set from before it.
    pub quarantine: Duration,
    /// An alarm is repeated for this long.
    pub alarm_lasts: Duration,
    /// How long a replica that has been outvoted is the last to be made active.
    pub distrust: Duration,

    pub ping_interval: Duration,
    /// A machine is slow if its latency is half as much again as another's, and this much more.
    pub slow_margin: Duration,
    /// How long a machine still counts as slow after it last was.
    pub slow_for: Duration,
    /// How long a member that has given way remembers what leading cost it, at most.
    pub cost_of_leading_lasts: Duration,
    /// A leader hands over once it has been slow for this long without a break.
    pub hand_over_after: Duration,
    /// How long a lane's batches still go through another lane after it was last found slow.
    pub divert_for: Duration,
    /// Zones count as regions if no round trip between two of them is shorter.
    pub min_region_round_trip: Duration,
}

impl PathTuning {
    pub(super) fn derive(base: &Base) -> PathTuning {
        let tick = base.epoch_interval;
        let budget_period = tick.min(base.report_interval / 10);
        let silent_after = tick + base.round_trip * 2;
        let trail = (base.round_trip.min(tick) * 6).min(base.report_interval * 3 / 10);
        // A tick is long to save CPU, and so are the batches then.
        let trail = trail.max(tick.min(base.round_trip * 2).min(budget_period) * 9 / 2);
        PathTuning {
            tick,
            wait_for_lanes: tick / 5,
            min_epoch_gap: tick / 2,
            min_frames_for_long_tick: base.limit(24, 4),
            wait_for_phase: budget_period / 5,
            budget_period,
            spare_frames: base.limit(32, 2) as u32,
            max_joined_bytes: base.limit(64 << 10, 256),
            max_relayed_bytes: base.limit(2 << 10, 64),
            quiet_after: budget_period * 2,
            trail,
            silent_after,
            lease: base.report_interval * 7 / 2,
            resend: Retention {
                max_age: trail * 3 + silent_after,
                max_bytes: base.limit(4 << 20, 1024),
            },
            pressed_wait_for_vouching: trail * 5,
            wait_for_vouching: base.report_interval * 20,
            quarantine: base.report_interval * 3 + base.round_trip * 40,
            alarm_lasts: base.report_interval * 100,
            distrust: base.report_interval * 6000,
            ping_interval: base.report_interval / 8,
            slow_margin: Duration::from_millis(1),
            slow_for: base.report_interval * 30,
            cost_of_leading_lasts: base.report_interval * 600,
            hand_over_after: base.report_interval * 5,
            divert_for: base.report_interval * 10,
            min_region_round_trip: Duration::from_millis(8),
        }
    }
}

pub(super) fn check(tuning: &Tuning, base: &Base) -> Result<(), Inconsistent> {
    require(!tuning.path.tick.is_zero(), "the epoch interval must not be zero")?;
    require(
        tuning.path.trail < tuning.executor.stuck_after,
        "a trailing replica's next batch must have come before its tasks count as stuck",
    )?;
    require(
        tuning.path.lease > 2 * tuning.sequencer.status.heartbeat_interval + base.round_trip,
        "a subscription must outlast the loss of one renewal",
    )
}
