//! Keeps the record of a request whose caller goes on asking, and is turned away.
//!
//! # The problem
//!
//! A flood must be cheaper to refuse than to run, so few of its requests get a [recall](super::recall).
//! A repeat among the others learns nothing. If its record expired meanwhile, the first try to be admitted
//! would run again. To keep all of a flooding tenant's records would soon fill its quota.
//!
//! # The idea
//!
//! The gateway notes the id of each request that ends without an outcome, and sends those to the id's
//! replicas in bulk, outside the log. That takes eight bytes and one probe of an index. Most of a flood's
//! ids have no record. The few that do are [renewed](lockstep_model::ageing).
//!
//! Invariant: every id is sent, however many there are. To drop one could let a repeat run twice, and any
//! summary of them would also renew records that nobody has asked for.

use std::collections::BTreeMap;

use lockstep_model::{PartitionId, Tenant, message::Relayed};

use crate::context::Context;

const IDS_PER_MESSAGE: usize = 1 << 10;

/// An id whose record a caller may be counting on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AskedId {
    pub(super) partition: PartitionId,
    pub(super) tenant: Tenant,
    pub(super) short_id: u64,
}

#[derive(Default)]
pub struct Reminders(BTreeMap<(PartitionId, Tenant), Vec<u64>>);

impl Reminders {
    /// A full message goes at once, so a flood takes no more memory here than a trickle.
    #[inline]
    pub fn note(&mut self, asked: AskedId, context: &mut Context) {
        let AskedId { partition, tenant, short_id } = asked;
        let ids = self.0.entry((partition, tenant)).or_default();
        if ids.len() == IDS_PER_MESSAGE {
            context.tell_replicas(partition, &Relayed::Reminder(tenant, std::mem::take(ids)));
        }
        ids.push(short_id);
    }

    pub fn send(&mut self, context: &mut Context) {
        for ((partition, tenant), ids) in std::mem::take(&mut self.0) {
            context.tell_replicas(partition, &Relayed::Reminder(tenant, ids));
        }
    }
}
