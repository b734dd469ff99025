//! How far the backup is behind. It can be restored only as far as its slowest partition has got.

use lockstep_client::NodeReport;
use serde::Serialize;

use crate::groups::counter;

/// A takeover, or the first bases of a small cluster, take well under this.
const MAX_HEALTHY_LAG_MS: u64 = 30_000;

#[derive(Debug, Serialize)]
pub struct Backup {
    pub lag_ms: u64,
    pub slowest_partition: u32,
    /// Whether some partition has no serving replica that can use the target.
    pub failing: bool,
}

impl Backup {
    /// A replica that has lost touch with the target overstates the lag, so a partition's least counts.
    pub(crate) fn of<'a>(
        partitions: impl Iterator<Item = (&'a u32, &'a Vec<&'a NodeReport>)>,
    ) -> Option<Backup> {
        let (mut slowest, mut failing) = (None, false);
        for (&partition, reports) in partitions {
            let statuses = reports.iter().flat_map(|report| &report.status);
            let statuses = statuses.filter(|it| it.serving && counter(it, "backup_on") > 0);
            let least = |name| statuses.clone().map(|status| counter(status, name)).min();
            slowest = slowest.max(least("backup_lag_us").map(|lag_us| (lag_us / 1000, partition)));
            failing |= least("backup_failing") > Some(0);
        }
        slowest.map(|(lag_ms, slowest_partition)| Backup { lag_ms, slowest_partition, failing })
    }

    pub(crate) fn worry(&self) -> Option<String> {
        let (failing, lag_s) =
            (if self.failing { "failing, and " } else { "" }, self.lag_ms / 1000);
        (self.failing || self.lag_ms > MAX_HEALTHY_LAG_MS)
            .then(|| format!("{failing}{lag_s} s behind"))
    }
}
