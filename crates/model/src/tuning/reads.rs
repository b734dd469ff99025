//! The timers and limits of [reads outside the log](crate::read).

use std::time::Duration;

use super::Base;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReadTuning {
    /// A node asks for floors at a quarter of its reads' age, within these bounds.
    pub min_floor_interval: Duration,
    pub max_floor_interval: Duration,
    /// For how long after its last read a node keeps floors, and a replica the old values of rows.
    pub linger: Duration,
    /// After this silence a sequencer asks the other replicas, or sends its batch again.
    pub hedge_after: Duration,
    /// How long a read waits for its epoch and its rows, before it is declined or logged. By then gateways have heard of
    /// stuck keys, and so keep it from queueing for their locks.
    pub patience: Duration,
    /// A replica that lacks more of the epochs that a caller has seen does not wait, since a sibling is ahead.
    pub max_awaited_epochs: u64,
    /// For how long a trailing replica is fed at once after such a caller. It outlasts the rest that clients give it.
    pub prompt_for: Duration,
    /// About the most that reads add to a replica's turn.
    pub turn_nanos: usize,
    /// The reads that may wait at one node, and their size.
    pub max_waiting_bytes: usize,
    /// With this much of a stream's updates unread, its changes give way to fresh copies. Those wait at a quarter of it.
    pub max_unread_watch_bytes: usize,
    /// A watch that may lack an older change is stale. It spans several floors, and a transaction's trips between partitions.
    pub max_watch_lag: Duration,
    /// A replica compares at most one of its reads with its siblings' in this time.
    pub spot_check_interval: Duration,
}

impl ReadTuning {
    pub(super) fn derive(base: &Base) -> ReadTuning {
        ReadTuning {
            min_floor_interval: 2 * base.epoch_interval,
            max_floor_interval: base.report_interval * 5 / 2,
            linger: 300 * base.report_interval,
            hedge_after: 2 * (base.round_trip + base.epoch_interval),
            patience: base.report_interval * 5 / 2 + 8 * base.round_trip,
            max_awaited_epochs: 3,
            prompt_for: 50 * base.report_interval,
            turn_nanos: base.limit(100_000, 1000),
            max_waiting_bytes: base.limit(16 << 20, 16 << 10),
            max_unread_watch_bytes: base.limit(2 << 20, 2 << 10),
            max_watch_lag: (10 * base.report_interval)
                .max(8 * base.epoch_interval.max(base.round_trip)),
            spot_check_interval: base.report_interval,
        }
    }
}
