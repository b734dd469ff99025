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

    /// How long a stream's excess is shed after the gateway last said that the stream has too many
    /// requests in flight.
    pub shed_limit_lasts: Duration,
    /// A stream may always have this many requests in flight without any being shed.
    pub min_shed_limit: usize,
    /// A stream's limit rises by one request for this many answers.
    pub answers_per_shed_raise: usize,
}

impl IntakeTuning {
    pub(super) fn derive(base: &Base) -> IntakeTuning {
        IntakeTuning {
            max_turn_gap: base.report_interval * 5 / 2,
            pause_backlog_lasts: base.copy_lifetime / 10,
            look_interval: base.copy_lifetime / 20,
            shed_limit_lasts: 5 * base.report_interval,
            min_shed_limit: base.limit(256, 2),
            answers_per_shed_raise: 16,
        }
    }
}

pub(super) fn check(Tuning { intake, .. }: &Tuning, base: &Base) -> Result<(), Inconsistent> {
    require(
        intake.max_turn_gap > 2 * base.report_interval,
        "an idle sequencer would take its own sleep for a pause",
    )?;
    require(
        intake.shed_limit_lasts > base.round_trip,
        "a limit on a stream would lapse before any of its requests can have been answered",
    )?;
    // A request passes a listener, a connection and a stream, and each adds up to two looks. The
    // wait then counts one and a half times.
    require(
        !intake.look_interval.is_zero() && 9 * intake.look_interval <= base.copy_lifetime / 2,
        "a request that has not waited at all would have lost most of its lifetime",
    )
}
