//! What a replica cannot do at present, and how its siblings' reports add up to a partition's health.

use serde::{Deserialize, Serialize};

use super::fingerprint;
use crate::{Allowance, Fingerprints, PartitionId, Tenant, tag_of, txn::Access};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HealthIssue {
    /// The replica makes no progress: it is silent, out of touch or mute.
    Unavailable,
    /// It is replaying old epochs.
    Behind,
    /// It lacks the memory to keep up, and must work off its backlog. Not even deposits may add to that.
    Draining,
    /// It can take other requests than these. All are ascending.
    Partial {
        stuck: Box<StuckLocks>,
        /// Whether epochs have stopped completing. If not, those queues are only too long.
        has_stopped: bool,
        /// It has no room to keep more row sets for these partitions on behalf of these payers.
        full: Vec<(PartitionId, Payer)>,
        /// Whether that goes for their deposits into known keys too.
        is_full_for_known_keys: bool,
        /// These tenants have used up their quota of records. [`Tenant::ANYONE`] stands for all.
        over_quota: Vec<Tenant>,
        /// The loads of these payers have long been queueing for the disk.
        over_disk_share: Vec<Payer>,
        disk: DiskState,
    },
}

impl HealthIssue {
    /// Whether the replica can take no request at all.
    pub fn stops_all(&self) -> bool {
        !matches!(self, HealthIssue::Partial { .. })
    }

    /// A partial issue that holds up no request yet.
    pub fn of_nothing() -> HealthIssue {
        HealthIssue::Partial {
            stuck: Box::default(),
            has_stopped: false,
            full: Vec::new(),
            is_full_for_known_keys: false,
            over_quota: Vec::new(),
            over_disk_share: Vec::new(),
            disk: DiskState::HasRoom,
        }
    }

    /// A partition's health, from reports on its replicas, of which `None` is a healthy one.
    ///
    /// One replica can do the partition's work, so the partition is as well as its best replica, and
    /// with no report it is unavailable. But every replica must keep every record, so a quota is used
    /// up once it is on any replica. The others may only be slower. One full disk is a fault that the
    /// partition can bear, as long as two others have room.
    pub fn of_partition<'a>(
        reports: impl Iterator<Item = Option<&'a HealthIssue>> + Clone,
    ) -> Option<HealthIssue> {
        let severity = |report: &Option<&HealthIssue>| {
            report.map(|health_issue| match health_issue {
                HealthIssue::Partial { stuck, full, over_disk_share, .. } => {
                    (full.len() + over_disk_share.len(), stuck.size())
                }
                HealthIssue::Behind => (usize::MAX, 0),
                HealthIssue::Draining => (usize::MAX, 1),
                HealthIssue::Unavailable => (usize::MAX, 2),
            })
        };
        let best = reports.clone().min_by_key(severity).unwrap_or(Some(&HealthIssue::Unavailable));
        let mut health_issue = best.cloned();
        let disks = DiskState::of_partition(reports.clone().filter_map(|report| match report {
            Some(HealthIssue::Unavailable) => None,
            Some(HealthIssue::Partial { disk, .. }) => Some(disk.clone()),
            _ => Some(DiskState::HasRoom),
        }));
        let mut all_over_quota = Vec::new();
        for report in reports {
            if let Some(HealthIssue::Partial { over_quota, .. }) = report {
                all_over_quota.extend(over_quota);
            }
        }
        all_over_quota.sort_unstable();
        all_over_quota.dedup();
        if disks != DiskState::HasRoom || !all_over_quota.is_empty() {
            health_issue.get_or_insert_with(HealthIssue::of_nothing);
        }
        if let Some(HealthIssue::Partial { over_quota, disk, .. }) = &mut health_issue {
            (*over_quota, *disk) = (all_over_quota, disks);
        }
        health_issue
    }
}

/// A tenant's cheap requests, or its expensive ones. Memory is shared between payers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Payer {
    pub tenant: Tenant,
    pub heavy: bool,
}

impl Payer {
    /// Who pays for the loads of a run with this allowance. It is heavy only if its gateway is sure
    /// to think so too.
    pub fn of_loads(tenant: Tenant, allowance: Allowance) -> Payer {
        Payer { tenant, heavy: allowance > Allowance::MAX_GENEROUS }
    }
}

/// Whether a store has [room](crate::store::StateStore::room) to grow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    HasRoom,
    /// It has none now, but a checkpoint or a compaction that is under way may find some.
    AwaitsRoom,
    Full,
    /// It is full, but can still take the receipts of deletions.
    FullOfRows,
    /// It has room, but these tenants have used their quota of it for receipts.
    FullForReceiptsOf(Vec<(Tenant, ReceiptUse)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReceiptUse {
    /// Only its deletions may leave more.
    AtQuota,
    Overdrawn,
}

impl DiskState {
    /// A partition's, from those of its replicas that are up. It needs two disks, or the only one.
    fn of_partition(disks: impl Iterator<Item = DiskState>) -> DiskState {
        let mut disks = Vec::from_iter(disks);
        disks.sort_unstable_by_key(|disk| match disk {
            DiskState::HasRoom => (0, 0),
            DiskState::FullForReceiptsOf(tenants) => {
                (0, tenants.iter().map(|&(_, it)| 1 + it as usize).sum())
            }
            DiskState::AwaitsRoom => (1, 0),
            DiskState::FullOfRows => (2, 0),
            DiskState::Full => (3, 0),
        });
        disks.into_iter().take(2).next_back().unwrap_or(DiskState::HasRoom)
    }
}

/// What requests would wait for on a replica. Each set may hold more than it was given, so a request
/// is kept out only if both of the first two say so.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StuckLocks {
    /// The [`fingerprint`]s of the tags and the digests of request ids that have a stuck claim.
    pub names: Fingerprints,
    /// Those claims, each as [`Claim::on`] gives it.
    pub claims: Fingerprints,
    /// The slots that wait for a move. Only deposits can pass.
    pub slots: crate::SlotSet,
    /// The tags that can take no more deposits either.
    pub deposits: Fingerprints,
    /// Ascending: the keys under those tags that still can, since their deposits merge.
    pub merging: Vec<u64>,
    /// The memory that the stuck tasks take, without their arguments.
    pub bytes: usize,
    /// Whether many tasks have lately joined them, so that there may be more that are not reported yet.
    pub is_spreading: bool,
}

impl StuckLocks {
    pub fn is_empty(&self) -> bool {
        self.size() == 0
    }

    pub fn add_all(&mut self, other: &StuckLocks) {
        self.names.add_all(&other.names);
        self.claims.add_all(&other.claims);
        self.slots = self.slots.iter().chain(other.slots.iter()).collect();
        if self.deposits.size() == 0 {
            self.merging.clone_from(&other.merging);
        } else if other.deposits.size() > 0 {
            self.merging.retain(|key| other.merging.binary_search(key).is_ok());
        }
        self.deposits.add_all(&other.deposits);
        self.bytes = self.bytes.max(other.bytes);
        self.is_spreading |= other.is_spreading;
    }

    fn size(&self) -> usize {
        self.names.size() + self.claims.size() + self.deposits.size() + self.slots.len()
    }

    /// Whether a request for the tag or id with this fingerprint is sure to wait.
    #[inline]
    pub fn stops_all_of(&self, name: u64) -> bool {
        self.names.contains(name) && self.claims.contains(Claim::All.on(name))
    }

    /// Whether an access that is no deposit would wait.
    pub fn stops(&self, access: &Access) -> bool {
        let (tag, key) = (fingerprint(tag_of(&access.key)), fingerprint(&access.key));
        let has = |claim: Claim, name| self.claims.contains(claim.on(name));
        let (written, read) = match access.prefix {
            true => (has(Claim::WritesInTag, tag), has(Claim::ReadsInTag, tag)),
            false => (has(Claim::WritesKey, key), has(Claim::ReadsKey, key)),
        };
        let stops_writers = read || has(Claim::ScansTag, tag);
        self.names.contains(tag)
            && (has(Claim::All, tag) || written || (stops_writers && access.may_change()))
    }
}

/// What tasks that have waited long do with a key, a tag or an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Claim {
    /// No request for this tag or id would get past them.
    All,
    WritesKey,
    ReadsKey,
    /// Of a tag: they write, or read, some keys in it. That stops only requests for a prefix.
    WritesInTag,
    ReadsInTag,
    ScansTag,
}

impl Claim {
    /// Stands for this claim on whatever has the fingerprint `name`.
    #[inline]
    pub fn on(self, name: u64) -> u64 {
        name.wrapping_add(1 + self as u64)
    }
}
