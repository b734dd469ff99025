//! How far the backup is behind. It can be restored only as far as its slowest partition has got.

use lockstep_client::NodeReport;
use serde::Serialize;

use crate::groups::counter;

/// A takeover, or the first bases of a small cluster, take well under this.
const MAX_HEALTHY_LAG_MS: u64 = 30_000;
/// While partition 0 is far behind, the others repeat its lag as they last saw it, which is up to this long ago.
const ECHO_DELAY_MS: u64 = 3000;

#[derive(Debug, Serialize)]
pub struct Backup {
    /// The other partitions take some seconds to notice one that is down. Until then only `failing` shows that.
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
        let (mut lags, mut failing, mut down) = (Vec::new(), false, None);
        for (&partition, reports) in partitions {
            let statuses = reports.iter().flat_map(|report| &report.status);
            let serving = statuses.filter(|it| it.serving);
            down = down.or(serving.clone().next().is_none().then_some(partition));
            let statuses = serving.filter(|it| counter(it, "backup_on") > 0);
            let least = |name| statuses.clone().map(|status| counter(status, name)).min();
            lags.extend(least("backup_lag_us").map(|lag_us| (lag_us / 1000, partition)));
            failing |= least("backup_failing") > Some(0);
        }
        let &(lag_ms, slowest) = lags.iter().max()?;
        let is_echo = |&(first_ms, partition): &(u64, u32)| {
            partition == 0 && first_ms > ECHO_DELAY_MS && first_ms + ECHO_DELAY_MS >= lag_ms
        };
        let slowest = if lags.iter().any(is_echo) { 0 } else { slowest };
        let (slowest_partition, failing) = (down.unwrap_or(slowest), failing || down.is_some());
        Some(Backup { lag_ms, slowest_partition, failing })
    }

    pub(crate) fn worry(&self) -> Option<String> {
        let (failing, lag_s) =
            (if self.failing { "failing, and " } else { "" }, self.lag_ms / 1000);
        (self.failing || self.lag_ms > MAX_HEALTHY_LAG_MS)
            .then(|| format!("{failing}{lag_s} s behind"))
    }
}
