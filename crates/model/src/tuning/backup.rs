//! The timers and sizes of a backup's upload.

use std::time::Duration;

use super::{Base, Inconsistent, Tuning, require};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BackupTuning {
    /// How often changes are uploaded.
    pub interval: Duration,
    /// A replica takes over from a sibling whose upload has stood still for this long.
    pub takeover_timeout: Duration,
    /// An uploader that is only slow keeps its turn for this long. It looks for gaps as often.
    pub min_turn: Duration,
    /// How long the siblings have to upload changes that this replica lacks, before it leaves a gap.
    pub gap_timeout: Duration,
    /// A base is renewed at this age, and old objects are looked for this often, unless the retention is shorter.
    pub max_base_age: Duration,
    pub max_prune_interval: Duration,
    /// The longest rest between two readings of all that a restore needs.
    pub max_scrub_interval: Duration,
    /// A base is also renewed once the changes since pass half its size, and this.
    pub min_renewal_bytes: u64,
    pub segment_bytes: usize,
}

impl BackupTuning {
    pub(super) fn derive(base: &Base) -> BackupTuning {
        let interval = 10 * base.report_interval;
        BackupTuning {
            interval,
            takeover_timeout: 2 * interval.max(base.idle_epoch_interval),
            min_turn: 10 * interval,
            gap_timeout: 30 * interval,
            max_base_age: 86_400 * interval,
            max_prune_interval: 600 * interval,
            max_scrub_interval: 86_400 * interval,
            min_renewal_bytes: base.limit(256 << 20, 16 << 10) as u64,
            segment_bytes: base.limit(16 << 20, 2048),
        }
    }
}

pub(super) fn check(tuning: &Tuning, _: &Base) -> Result<(), Inconsistent> {
    require(
        tuning.backup.gap_timeout > tuning.backup.takeover_timeout + tuning.backup.interval,
        "a replica would leave a gap in the backup before its siblings have tried to fill it",
    )
}
