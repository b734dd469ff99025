//! The timers and limits that a request meets between its socket and admission.

use std::time::Duration;

use super::{Base, Inconsistent, Tuning, require};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct IntakeTuning {
    /// A longer gap between two of a sequencer's turns is a pause. Even an idle sequencer has a
    /// turn for each report.
    pub max_turn_gap: Duration,
    /// The running time in which a sequencer reads all that clients sent during a pause.
    pub pause_backlog_lasts: Duration,
    /// How often an idle source of requests is looked at, to confirm that it is empty.
    pub look_interval: Duration,
    /// How long ago an idle source may last have been known to be empty. A request passes a
    /// listener, a connection and a stream, and each adds up to two looks.
    pub max_idle_wait: Duration,
}

impl IntakeTuning {
    pub(super) fn derive(base: &Base) -> IntakeTuning {
        let look_interval = base.copy_lifetime / 20;
        IntakeTuning {
            max_turn_gap: base.report_interval * 5 / 2,
            pause_backlog_lasts: base.copy_lifetime / 10,
            look_interval,
            max_idle_wait: 6 * look_interval,
        }
    }
}

pub(super) fn check(Tuning { intake, .. }: &Tuning, base: &Base) -> Result<(), Inconsistent> {
    require(
        intake.max_turn_gap > 2 * base.report_interval,
        "an idle sequencer would take its own sleep for a pause",
    )?;
    // A wait counts one and a half times.
    require(
        !intake.look_interval.is_zero() && intake.max_idle_wait * 3 / 2 <= base.copy_lifetime / 2,
        "a request that has not waited at all would have lost most of its lifetime",
    )
}
