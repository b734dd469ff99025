//! The timers of the gossip that spreads the table of tokens.

use std::time::Duration;

use super::{Base, Inconsistent, Tuning, require};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GossipTuning {
    /// How often a node compares versions with one sequencer, in case an announcement was lost.
    pub interval: Duration,
    /// The same, for a node that has just started and serves no caller until a sequencer replies.
    pub unconfirmed_interval: Duration,
}

impl GossipTuning {
    /// For how long a node vouches for its copy of the tokens after it was last in touch.
    pub fn lease(&self) -> Duration {
        2 * self.interval
    }

    /// How lately a sequencer must have been in touch to renew a replica's lease.
    pub fn recent_touch(&self) -> Duration {
        self.interval / 2
    }

    pub(super) fn derive(base: &Base) -> GossipTuning {
        GossipTuning {
            interval: 10 * base.report_interval,
            unconfirmed_interval: base.report_interval / 2,
        }
    }
}

pub(super) fn check(tuning: &Tuning, base: &Base) -> Result<(), Inconsistent> {
    require(
        tuning.gossip.interval >= base.round_trip,
        "a node would ask for the table of tokens again before the reply can have come",
    )
}
