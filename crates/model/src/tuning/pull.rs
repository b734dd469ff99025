//! The timers of asking again for what did not arrive. [`Pull`](crate::Pull) explains how they work.

use std::time::Duration;

use super::{Base, Inconsistent, Tuning, require};
use crate::PullTimers;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PullTuning {
    /// A sequencer's requests for parts of lane entries. Every partition that the sequencer feeds
    /// is stalled meanwhile, so these timers are the shortest.
    pub parts: PullTimers,
    /// The same in a replay, when each reply is large, and its sender may be replaying too.
    pub replayed_parts: PullTimers,
    /// A sequencer's requests for the epoch records that it missed.
    pub epochs: PullTimers,
    /// A replica's requests for loans and returns. Their sender may have to execute earlier
    /// transactions first, so these timers allow for more than the network.
    pub row_sets: PullTimers,
    /// How long a replica's dispatcher may be silent before the replica turns to the next one.
    pub dispatcher: PullTimers,
    /// The least time between a replica's requests that a dispatcher resend slices that were lost.
    pub rewind_interval: Duration,
    /// A replica renews its subscription this often, even when it has nothing to acknowledge.
    pub subscription_keep_alive: Duration,
    /// A replica's requests for slices, and a replay's for row sets, from a sibling's archive. A reply is the size of a fragment.
    pub archived_slices: PullTimers,
    /// The requests of a state transfer, and those for a damaged store's rows. A reply waits for a disk.
    pub state: PullTimers,
    /// A state transfer is abandoned when the donor has sent no piece for this long, and for a quarter of the
    /// time that the transfer has taken.
    pub donor_timeout: Duration,
    /// A recipient that waits for its own disk keeps its donor's tables, until that disk has finished
    /// nothing for this long.
    pub hung_recipient_after: Duration,
    /// A search for a donor starts afresh, under a new session, after this long.
    pub donor_search_lifetime: Duration,
}

impl PullTuning {
    pub(super) fn derive(base: &Base) -> PullTuning {
        let Base { round_trip, report_interval, .. } = *base;
        PullTuning {
            parts: PullTimers {
                grace: round_trip * 4 / 5,
                timeout: round_trip * 12 / 5,
                max_timeout: round_trip * 48,
            },
            replayed_parts: PullTimers {
                grace: round_trip * 4 / 5,
                timeout: round_trip * 12 / 5 + report_interval / 2,
                max_timeout: round_trip * 48,
            },
            epochs: PullTimers::every(round_trip * 4),
            row_sets: PullTimers {
                grace: round_trip * 6 + base.epoch_interval * 2,
                timeout: round_trip * 8,
                max_timeout: round_trip * 80,
            },
            // One heartbeat may be lost, and the next may be late.
            dispatcher: PullTimers::every(report_interval * 2 + round_trip * 4),
            rewind_interval: round_trip * 4,
            subscription_keep_alive: report_interval * 3,
            archived_slices: PullTimers {
                grace: Duration::ZERO,
                timeout: round_trip * 40,
                max_timeout: round_trip * 400,
            },
            state: PullTimers::every(report_interval * 7),
            donor_timeout: report_interval * 40,
            hung_recipient_after: report_interval * 1200,
            donor_search_lifetime: report_interval * 320,
        }
    }
}

pub(super) fn check(tuning: &Tuning, base: &Base) -> Result<(), Inconsistent> {
    let PullTuning { parts, epochs, row_sets, dispatcher, state, donor_timeout, .. } = tuning.pull;
    for timers in [parts, epochs, row_sets, dispatcher, state] {
        require(
            timers.timeout > base.round_trip,
            "a request must not be repeated before its reply can have arrived",
        )?;
    }
    require(
        tuning.pull.rewind_interval > base.round_trip,
        "a replica must not ask for a rewind again before the resent slices can have arrived",
    )?;
    require(
        dispatcher.timeout > base.report_interval * 2,
        "a replica must not leave its dispatcher because one heartbeat was lost",
    )?;
    require(
        donor_timeout > state.timeout * 3,
        "a state transfer must ask several times before it gives up on its donor",
    )
}
