//! The limits by which gateways find contended sets, and the timer of a cadence.

use std::time::Duration;

use super::Base;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ContentionTuning {
    /// How much of the log's past is looked at, unless that would be more than `max_sightings`.
    pub window: Duration,
    pub max_sightings: usize,
    /// The size of the table by which a key that is written again is recognised.
    pub remembered_keys: usize,
    /// Small sets are formed again this often, and sooner when many tags have just become hot.
    pub regroup_interval: Duration,
    /// The transactions a second that one host is trusted to run: about two thirds of a core, if
    /// they cost what a trade does. It decides only whether loosely linked sets share a host.
    pub host_capacity: u32,
    /// The longest that a cadence waits for its previous batches to run.
    pub max_cadence_wait: Duration,
    /// A skewed market's beats are kept to what their host runs in this time.
    pub beat_time: Duration,
    /// The longest that a claim waits for its [previews](crate::message::preview), which is longer than a pause takes
    /// to be noticed. A dispatcher keeps a partition's previews of as long a time.
    pub max_preview_wait: Duration,
    /// For how long after its last preview a silent partition's loans are made by proxy.
    pub proxy_for: Duration,
}

impl ContentionTuning {
    pub(super) fn derive(base: &Base) -> ContentionTuning {
        ContentionTuning {
            window: base.report_interval * 10,
            max_sightings: base.limit(1 << 17, 256),
            remembered_keys: base.limit(1 << 18, 256),
            regroup_interval: base.report_interval * 5,
            host_capacity: base.limit(70_000, 100) as u32,
            max_cadence_wait: base.round_trip * 40 + base.epoch_interval * 3,
            beat_time: (base.report_interval * 2 / 5).max(base.epoch_interval * 2),
            max_preview_wait: base.round_trip * 40 + base.report_interval,
            proxy_for: base.round_trip * 400 + base.report_interval * 10,
        }
    }
}
