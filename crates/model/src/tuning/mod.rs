//! Every timer and limit of the protocol, derived from a few [`Settings`] and checked in one place.
//!
//! Timers depend on each other: a node must not give up on a report before the next one is due, or
//! resend a message before its reply can have come. As separate constants they would be related only
//! by comments, and changing one setting could break a rule that nobody had written down. So each
//! timer is a multiple of one of the values in [`Base`], and each part's `check` states the rules.
//!
//! One base value is measured: a node derives its timers again when the round trip that sequencers
//! find has changed. See [`Tuning::following`].
//!
//! The simulator draws the base values from its seed, and divides the limits, so that windows and
//! queues that take thousands of requests to fill in production are full all the time.
//!
//! No outcome depends on anything here. What does affect outcomes is in [`limits`](crate::limits).

mod backup;
mod consensus;
mod contention;
mod executor;
mod gossip;
mod intake;
mod path;
mod pull;
mod reads;
mod sequencer;

use std::time::Duration;

pub use backup::*;
pub use consensus::*;
pub use contention::*;
pub use executor::*;
pub use gossip::*;
pub use intake::*;
pub use path::*;
pub use pull::*;
pub use reads::*;
pub use sequencer::*;

use crate::Settings;

#[derive(Clone, Debug, PartialEq)]
pub struct Tuning {
    /// The round trip that the timers allow for.
    pub round_trip: Duration,
    pub consensus: ConsensusTuning,
    pub sequencer: SequencerTuning,
    pub path: PathTuning,
    pub contention: ContentionTuning,
    pub executor: ExecutorTuning,
    pub backup: BackupTuning,
    pub pull: PullTuning,
    pub gossip: GossipTuning,
    pub intake: IntakeTuning,
    pub reads: ReadTuning,
}

/// The values from which the rest are derived.
#[derive(Clone, Copy, Debug)]
pub struct Base {
    /// See [`Settings::round_trip`]. Retries are multiples of it.
    pub round_trip: Duration,
    /// See [`Settings::report_interval`]. Judgements that a peer is gone are multiples of it.
    pub report_interval: Duration,
    pub epoch_interval: Duration,
    /// See [`Settings::idle_epoch_interval`]. Whatever waits for an epoch is a multiple of it.
    pub idle_epoch_interval: Duration,
    pub election_timeout: Duration,
    /// See [`Settings::copy_lifetime`]. What may age a request before it is read is a fraction of
    /// it.
    pub copy_lifetime: Duration,
    pub request_ttl: Duration,
    /// A sequencer's share of memory for its lane's log.
    pub log_bytes: usize,
    limit_divisor: u32,
}

/// A rule between two timers or limits that the settings break.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("these settings do not fit together: {0}")]
pub struct Inconsistent(&'static str);

impl Tuning {
    pub fn derive(settings: &Settings) -> Result<Tuning, Inconsistent> {
        let base = Base {
            log_bytes: settings.memory.log_bytes,
            round_trip: settings.round_trip,
            report_interval: settings.report_interval,
            epoch_interval: settings.epoch_interval,
            idle_epoch_interval: settings.idle_epoch_interval(),
            election_timeout: settings.election_timeout,
            copy_lifetime: settings.copy_lifetime,
            request_ttl: settings.request_ttl,
            limit_divisor: settings.limit_divisor,
        };
        require(base.limit_divisor > 0, "limits cannot be divided by zero")?;
        let tuning = Tuning {
            round_trip: base.round_trip,
            consensus: ConsensusTuning::derive(&base),
            sequencer: SequencerTuning::derive(&base),
            path: PathTuning::derive(&base),
            contention: ContentionTuning::derive(&base),
            executor: ExecutorTuning::derive(&base),
            backup: BackupTuning::derive(&base),
            pull: PullTuning::derive(&base),
            gossip: GossipTuning::derive(&base),
            intake: IntakeTuning::derive(&base),
            reads: ReadTuning::derive(&base),
        };
        consensus::check(&tuning, &base)?;
        sequencer::check(&tuning, &base)?;
        path::check(&tuning, &base)?;
        executor::check(&tuning, &base)?;
        backup::check(&tuning, &base)?;
        pull::check(&tuning, &base)?;
        gossip::check(&tuning, &base)?;
        intake::check(&tuning, &base)?;
        Ok(tuning)
    }

    /// The timers for a network on which this round trip has been measured, unless the present ones
    /// are near enough. They never allow for less than [`Settings::round_trip`], nor for more than
    /// the other settings can bear.
    pub fn following(&self, measured: Duration, settings: &Settings) -> Option<Tuning> {
        let wanted = (measured * 5 / 4).max(settings.round_trip);
        if measured <= self.round_trip && self.round_trip <= wanted * 5 / 4 {
            return None;
        }
        let shorter = std::iter::successors(Some(wanted), |longer| Some(*longer * 3 / 4));
        let mut candidates = shorter.take_while(|it| *it >= wanted.min(self.round_trip));
        candidates.find_map(|round_trip| {
            Tuning::derive(&Settings { round_trip, ..settings.clone() }).ok()
        })
    }
}

impl Base {
    /// A limit that is `usual` in production, and that the simulator may shrink as far as `min`.
    pub fn limit(&self, usual: usize, min: usize) -> usize {
        (usual / self.limit_divisor as usize).max(min)
    }
}

fn require(holds: bool, rule: &'static str) -> Result<(), Inconsistent> {
    if holds { Ok(()) } else { Err(Inconsistent(rule)) }
}
