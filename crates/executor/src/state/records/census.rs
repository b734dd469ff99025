//! How much of the disk each tenant's receipts take.
//!
//! It is not stored. After a start, each checkpoint's job counts some more of the receipts, faster than they are added.
//! That job is the store's only writer, so it can keep the count exact for the keys that it has passed.
//! A replica whose tokens may be near their quotas counts all before it runs.

use std::collections::BTreeMap;

use lockstep_model::{Digest, Slot, Tenant, message::ReceiptUse, quota};
use serde::{Deserialize, Serialize};

use super::receipts::ReceiptKey;

/// So little is never over a quota.
const MIN_QUOTA_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct Census {
    /// The first key that has not been counted, unless all have been.
    pub(super) next: Option<ReceiptKey>,
    bytes: BTreeMap<Tenant, u64>,
}

/// A tenant's deletions may take its receipts past its quota, by this part of the room that they leave. So those that
/// free much more than their receipts take never end, however full the disk was.
const OVERDRAFT_DIVISOR: u64 = 16;

/// For each tenant that is over its quota, what its receipts took when that was first seen. It outlasts restarts, in the
/// [`Memo`](crate::Memo).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overdrafts(BTreeMap<Tenant, u64>);

impl Overdrafts {
    /// The tenants that are over their quotas, ascending.
    pub fn review(&mut self, census: &Census, room_bytes: u64) -> Vec<(Tenant, ReceiptUse)> {
        let over_quota = census.over_quota(room_bytes);
        // Until all are counted, a count can grow with no new receipt.
        self.0.retain(|tenant, _| census.next.is_none() && over_quota.contains(tenant));
        let max_bytes = MIN_QUOTA_BYTES.max(room_bytes / OVERDRAFT_DIVISOR);
        let uses = over_quota.into_iter().map(|tenant| {
            let bytes = census.bytes[&tenant];
            let is_overdrawn = bytes > *self.0.entry(tenant).or_insert(bytes) + max_bytes;
            (tenant, if is_overdrawn { ReceiptUse::Overdrawn } else { ReceiptUse::AtQuota })
        });
        uses.collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Default for Census {
    fn default() -> Census {
        Census { next: Some(ReceiptKey(Slot(0), Digest::default())), bytes: BTreeMap::new() }
    }
}

impl Census {
    pub(super) fn has_passed(&self, key: ReceiptKey) -> bool {
        self.next.is_none_or(|next| key < next)
    }

    pub(super) fn bytes_of(&mut self, tenant: Tenant) -> &mut u64 {
        self.bytes.entry(tenant).or_default()
    }

    pub fn has_seen_a_token(&self) -> bool {
        self.bytes.keys().any(|&tenant| tenant != Tenant::ANYONE)
    }

    /// The tenants, ascending, whose receipts have used their [`quota`] of what all else leaves of a disk with this room.
    fn over_quota(&self, room_bytes: u64) -> Vec<Tenant> {
        let is_over = |bytes: u64| {
            bytes > MIN_QUOTA_BYTES.max(quota(room_bytes.saturating_add(bytes) as usize, 0) as u64)
        };
        let over = self.bytes.iter().filter(|it| *it.0 != Tenant::ANYONE && is_over(*it.1));
        over.map(|(&tenant, _)| tenant).collect()
    }
}

#[test]
fn deletions_pass_a_quota_only_by_a_part_of_the_room_that_they_leave() {
    let (mut census, mut overdrafts) =
        (Census { next: None, ..Census::default() }, Overdrafts::default());
    let mut review = |receipt_mib: u64, room_mib: u64| {
        *census.bytes_of(Tenant(7)) = receipt_mib << 20;
        overdrafts.review(&census, room_mib << 20).pop().map(|it| it.1)
    };
    assert_eq!(review(500, 500), None);
    assert_eq!(review(610, 390), Some(ReceiptUse::AtQuota));
    assert_eq!(review(640, 360), Some(ReceiptUse::Overdrawn));
    assert_eq!(review(640, 600), None);
    // Rows have filled the disk, and are being deleted.
    assert_eq!(review(640, 0), Some(ReceiptUse::AtQuota));
    assert_eq!(review(645, 100), Some(ReceiptUse::AtQuota));
}
