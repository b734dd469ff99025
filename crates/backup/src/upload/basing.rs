//! Lets only one of a partition's replicas take a base at a time. Nothing but cost depends on it.
//!
//! A base slows its taker's changes, so the turn moves on. If each new holder began a base too, three would share the
//! link, and three snapshots would take the room of all the partition's disks. So the taker keeps a *notice* fresh.

use std::{pin::pin, time::Duration};

use anyhow::Result;
use futures::future::{Either, select};
use lockstep_model::LogTime;
use lockstep_portable::BaseNotice;

use super::Upload;
use crate::{names, objects::or_flaw};

/// A notice may have waited for the link as long as this replica's own calls have, and so may the next.
const PATIENCE_ROUNDS: u32 = 3;

impl Upload {
    pub(super) async fn is_sibling_basing(&self) -> Result<bool> {
        let (name, now) = (names::base_notice(self.setup.partition), self.present().await?.time);
        let patience = self.setup.tuning.min_turn + PATIENCE_ROUNDS * self.slowest_round.get();
        Ok(or_flaw(self.objects.get(&name).await)?.is_ok_and(|BaseNotice { zone, log_time_ms }| {
            zone != u32::from(self.setup.zone.0)
                && Duration::from_millis(now.millis.abs_diff(log_time_ms)) < patience
        }))
    }

    /// A notice that cannot be stored holds nothing up.
    pub(super) async fn with_notice<T>(&self, work: impl Future<Output = T>) -> T {
        let (name, zone) = (names::base_notice(self.setup.partition), self.setup.zone.0.into());
        let renewals = async {
            loop {
                if let Ok(LogTime { millis }) = self.present().await.map(|it| it.time) {
                    _ = self.objects.put(&name, &BaseNotice { zone, log_time_ms: millis }).await;
                }
                self.host.sleep(self.setup.tuning.interval).await;
            }
        };
        let (Either::Left((result, _)) | Either::Right((result, _))) =
            select(pin!(renewals), pin!(work)).await;
        _ = self.objects.target.delete(&name).await;
        result
    }
}
