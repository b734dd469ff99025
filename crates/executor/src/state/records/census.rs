//! How much of the disk each tenant's receipts take.
//!
//! It is not stored. After a start, each checkpoint's job counts some more of the receipts, faster than they are added.
//! That job is the store's only writer, so it can keep the count exact for the keys that it has passed.
//! A replica whose tokens may be near their quotas counts all before it runs.

use std::collections::BTreeMap;

use lockstep_model::{Digest, Slot, Tenant, quota};

use super::receipts::ReceiptKey;

/// So little is never over a quota.
const MIN_QUOTA_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct Census {
    /// The first key that has not been counted, unless all have been.
    pub(super) next: Option<ReceiptKey>,
    bytes: BTreeMap<Tenant, u64>,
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

    /// A cluster without tokens has no quotas.
    pub(super) fn has_seen_a_token(&self) -> bool {
        self.bytes.keys().any(|&tenant| tenant != Tenant::ANYONE)
    }

    /// The tenants, ascending, whose receipts have used their [`quota`] of what all else leaves of a disk with this room.
    pub fn over_quota(&self, room_bytes: u64) -> Vec<Tenant> {
        let is_over = |bytes: u64| {
            bytes > MIN_QUOTA_BYTES.max(quota(room_bytes.saturating_add(bytes) as usize, 0) as u64)
        };
        let over = self.bytes.iter().filter(|it| *it.0 != Tenant::ANYONE && is_over(*it.1));
        over.map(|(&tenant, _)| tenant).collect()
    }
}
