//! The timers and limits of elections and disk recovery. None of them affects safety.

use std::time::Duration;

use super::{Base, Inconsistent, Tuning, require};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ConsensusTuning {
    /// How long a leader may be silent before its first follower campaigns.
    pub election_timeout: Duration,
    /// The same in a calm group, at the least.
    pub calm_timeout: Duration,
    pub heartbeat_interval: Duration,
    /// A group that has had no work for this long becomes idle.
    pub idle_after: Duration,
    /// An idle group's heartbeats and timeouts are this many times slower.
    pub idle_factor: u32,
    /// Each election adds this much backoff, which then wears off in real time.
    pub backoff_per_election: Duration,
    /// The timeout doubles only after this many recent elections. One failure is no sign of
    /// overload, and neither is a second soon after.
    pub free_elections: u32,
    pub max_timeout_doublings: u32,
    /// A live leader's silence is forgotten gradually, over this many times its length.
    pub silence_memory_factor: u32,
    /// The same, for judging whether a group is calm.
    pub unrest_memory_factor: u32,
    /// The longest that a live leader's silences can make the timeout. In an overload it is twice that.
    pub max_stretched_timeout: Duration,
    /// How long word of an overload counts.
    pub overload_lasts: Duration,
    /// A disk has *stalled* once a write has waited this long for it, and far longer than the peers' do. A leader
    /// then resigns, and a follower takes no more entries, since nothing else stops their writes from piling up.
    pub max_disk_delay: Duration,
    /// The slowest writes that the timers allow for.
    pub max_write_time: Duration,
    /// A follower also takes no more entries while this much of them waits for its disk.
    pub max_unsynced_bytes: usize,
    /// A leader hands over by choice only after leading for this long.
    pub min_tenure: Duration,
    /// How often a recovering member repeats its probe.
    pub probe_interval: Duration,
    /// How long a recovering member waits for slow peers before it asks for a fence, which costs
    /// an election.
    pub fence_after: Duration,
    /// The size of one append, unless a single entry is larger.
    pub max_append_bytes: usize,
    /// The appends that a follower may have unacknowledged. A follower that is far behind is sent
    /// all of them in one turn of the leader's event loop, which every request waits for.
    pub max_appends_in_flight: usize,
}

impl ConsensusTuning {
    pub(super) fn derive(base: &Base) -> ConsensusTuning {
        // Appends serve as heartbeats only if they come sooner, so the interval gives way to a tick that is near it.
        let after_tick =
            Some(base.epoch_interval * 5 / 4).filter(|&it| it <= base.election_timeout / 3);
        ConsensusTuning {
            election_timeout: base.election_timeout,
            calm_timeout: (base.election_timeout / 2).max(base.round_trip * 4),
            heartbeat_interval: (base.election_timeout / 4).max(after_tick.unwrap_or_default()),
            idle_after: base.report_interval * 10,
            idle_factor: 8,
            backoff_per_election: base.report_interval * 30,
            free_elections: 2,
            max_timeout_doublings: 5,
            silence_memory_factor: 50,
            unrest_memory_factor: 200,
            max_stretched_timeout: base.election_timeout * 8,
            overload_lasts: base.report_interval * 5,
            max_disk_delay: base.report_interval * 10,
            max_write_time: base.report_interval * 30,
            max_unsynced_bytes: (4 << 20).clamp(base.log_bytes / 2, base.log_bytes),
            min_tenure: base.report_interval * 20,
            probe_interval: base.round_trip * 5,
            fence_after: base.report_interval * 5,
            max_append_bytes: base.limit(32 << 10, 1 << 10),
            max_appends_in_flight: base.limit(128, 8),
        }
    }
}

pub(super) fn check(tuning: &Tuning, _base: &Base) -> Result<(), Inconsistent> {
    let consensus = &tuning.consensus;
    require(!consensus.heartbeat_interval.is_zero(), "the election timeout must not be zero")?;
    require(!consensus.probe_interval.is_zero(), "the round trip must not be zero")?;
    require(
        consensus.fence_after >= consensus.probe_interval * 2,
        "a recovering member must repeat its probe before it takes a peer to be silent, so the \
         report interval must be at least two round trips",
    )
}
