//! Finds the [`ThrottleReason`] that keeps a request out of the log, from what its partitions and lanes have reported.

use lockstep_model::{
    LaneId, PartitionId, Tenant,
    message::{DepositRoom, DiskState, HealthIssue, Payer, ReceiptUse},
    quota,
};

use super::{Admission, MAX_SMALL_BYTES};
use crate::{
    context::Context,
    gateway::{Outlook, Submission, ThrottleReason},
};

impl Admission {
    /// What must clear before the request may join the lines.
    #[inline]
    pub fn throttle_reason(
        &self,
        submission: &Submission,
        payer: Payer,
        context: &Context,
    ) -> Option<ThrottleReason> {
        if submission.is_urgent {
            let undelivered_bytes = self.undelivered_bytes[usize::from(submission.is_remedy)];
            if submission.partitions.is_empty() && undelivered_bytes > self.max_undelivered_bytes {
                return self.down().next().map(ThrottleReason::Unavailable);
            } else if self.catalog_bytes >= context.tuning.sequencer.admission.catalog_bytes {
                return Some(ThrottleReason::BusyCatalog);
            }
        }
        self.health_issue(submission, payer)
    }

    /// What must clear before the request may be proposed to `lane`, which is `None` if no lane has a leader.
    #[inline]
    pub fn lane_issue(
        &mut self,
        submission: &Submission,
        lane: Option<LaneId>,
        outlook: &Outlook,
        context: &Context,
    ) -> Option<ThrottleReason> {
        let Some(lane) = lane.filter(|_| outlook.log_time.is_some()) else {
            return Some(ThrottleReason::NoLeader);
        };
        let may_pass_share =
            submission.is_urgent && (submission.is_remedy || !submission.is_routine);
        if outlook.epoch_bytes > context.settings.memory.epoch_bytes && !may_pass_share {
            return Some(ThrottleReason::EpochsFull);
        }
        // The last eighth of a tenant's quota is for its small requests. Large ones that waited are
        // let go all at once, and would overrun it before the first of them showed in the log.
        let is_large = submission.encoded.len() > MAX_SMALL_BYTES;
        let account = self.tenants.account(submission.caller.tenant);
        let (log_bytes, under_way) = if lane == context.lane {
            (outlook.log_bytes, if is_large { account.bytes_under_way(outlook.head) } else { 0 })
        } else {
            (self.log_bytes[lane.index()], account.bytes_unreported(outlook.head, context))
        };
        let (used, room) = (log_bytes + under_way, context.settings.memory.log_bytes);
        let held = account.logged_bytes.min(used);
        let max_held =
            quota(room, log_bytes.saturating_sub(held)) / 8 * if is_large { 7 } else { 8 };
        (held >= max_held && !submission.is_urgent)
            .then_some(ThrottleReason::LogFull { lane, is_large })
    }

    /// What the request's partitions have reported that would hold it up.
    #[inline]
    pub fn health_issue(&self, submission: &Submission, payer: Payer) -> Option<ThrottleReason> {
        submission.partitions.iter().find_map(|&partition| {
            let (stuck, has_stopped, full, over_quota, over_disk_share) = match self
                .health
                .health_issue(partition)?
            {
                HealthIssue::Unavailable | HealthIssue::Behind
                    if submission.does_without(partition)
                        && self.has_room_for_deposits(submission, partition) =>
                {
                    return None;
                }
                HealthIssue::Unavailable => return Some(ThrottleReason::Unavailable(partition)),
                // A flood can keep every partition behind, and an administrator must be able to end it.
                HealthIssue::Behind | HealthIssue::Draining => {
                    return (!submission.is_urgent).then_some(ThrottleReason::Behind(partition));
                }
                HealthIssue::Partial { disk, .. }
                    if let Some(reason) = self.disk_issue(submission, partition, disk) =>
                {
                    return Some(reason);
                }
                HealthIssue::Partial {
                    stuck,
                    has_stopped,
                    full,
                    over_quota,
                    over_disk_share,
                    ..
                } => (stuck, *has_stopped, full, over_quota, over_disk_share),
            };
            let is_outage = has_stopped && self.health.has_outage();
            if let Some(tag) = submission.first_stuck(stuck, partition, &self.placement) {
                return Some(ThrottleReason::Stuck { partition, tag, is_outage });
            } else if is_outage && self.lock_room.is_too_small(partition, submission.lock_bytes) {
                return Some(ThrottleReason::LocksFull(partition));
            } else if is_outage && self.health.is_spreading() && !submission.is_urgent {
                return Some(ThrottleReason::Spreading(partition));
            }
            let mut others = submission.partitions.iter().filter(|&&to| to != partition);
            let is_full = |to| full.binary_search(&(to, payer)).is_ok();
            if let Some(&to) =
                others.find(|&&to| is_full(to) && !self.joins_pools(submission, partition, to))
            {
                return Some(ThrottleReason::SentLogFull(partition, to));
            }
            // Heavy requests may be among what a replica takes for light ones.
            let includes_payer =
                |it: &Payer| it.tenant == payer.tenant && (payer.heavy || !it.heavy);
            if over_disk_share.iter().any(includes_payer) && !submission.is_urgent {
                return Some(ThrottleReason::DiskShare(partition));
            }
            let is_over = over_quota.iter().any(|it| [Tenant::ANYONE, payer.tenant].contains(it));
            (is_over && submission.recorded_on == Some(partition) && !submission.leaves_receipt())
                .then_some(ThrottleReason::OverQuota(partition))
        })
    }

    fn disk_issue(
        &self,
        submission: &Submission,
        partition: PartitionId,
        disk: &DiskState,
    ) -> Option<ThrottleReason> {
        let grows = || submission.may_grow(partition, &self.placement);
        let leaves_receipt = submission.leaves_receipt_on(partition);
        match disk {
            DiskState::HasRoom => None,
            DiskState::FullForReceiptsOf(tenants) => {
                let is_over = tenants.iter().any(|&(tenant, it)| {
                    tenant == submission.caller.tenant && (it == ReceiptUse::Overdrawn || grows())
                });
                (leaves_receipt && is_over && !submission.is_urgent)
                    .then_some(ThrottleReason::ReceiptQuota(partition))
            }
            DiskState::AwaitsRoom => {
                (leaves_receipt || grows()).then_some(ThrottleReason::Compacting(partition))
            }
            DiskState::FullOfRows => grows().then_some(ThrottleReason::DiskFull(partition)),
            DiskState::Full => {
                (leaves_receipt || grows()).then_some(ThrottleReason::DiskFull(partition))
            }
        }
    }

    fn has_room_for_deposits(&self, submission: &Submission, partition: PartitionId) -> bool {
        match self.health.room_for_deposits(partition) {
            DepositRoom::AnyKeys => true,
            DepositRoom::KnownKeys => {
                self.outages.is_learning() || self.outages.knows(submission.outline(), partition)
            }
            DepositRoom::None => false,
        }
    }

    /// Whether the request is likely to add nothing to what `host` keeps for `home`, and there is room if it does.
    fn joins_pools(&self, submission: &Submission, host: PartitionId, home: PartitionId) -> bool {
        let issue = self.health.health_issue(host);
        matches!(issue, Some(HealthIssue::Partial { is_full_for_known_keys: false, .. }))
            && submission.does_without(home)
            && self.health.is_unheard(home)
            && self.outages.knows(submission.outline(), home)
    }
}
