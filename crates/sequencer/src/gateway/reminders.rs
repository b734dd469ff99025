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
//! Invariant: no id is dropped. Beyond what a partition can look up, all of the tenant's records there
//! are renewed instead.

use std::collections::BTreeMap;

use lockstep_model::{PartitionId, Tenant, Zone, ageing::Reminder, message::Relayed};

use crate::context::Context;

/// For one tenant and partition, from all gateways together, between two status broadcasts. That is
/// about a tenth of a replica's time.
const MAX_IDS: usize = 1 << 17;
const IDS_PER_MESSAGE: usize = 1 << 10;

/// An id whose record a caller may be counting on.
#[derive(Clone, Copy, Debug)]
pub struct AskedId {
    pub(super) partition: PartitionId,
    pub(super) tenant: Tenant,
    pub(super) short_id: u64,
}

#[derive(Default)]
pub struct Reminders(BTreeMap<(PartitionId, Tenant), Reminder>);

impl Reminders {
    #[inline]
    pub fn note(&mut self, asked: AskedId, context: &Context) {
        let gateways = Zone::ALL.len() * usize::from(context.topology.lanes);
        let key = (asked.partition, asked.tenant);
        match self.0.entry(key).or_insert(Reminder::Ids(Vec::new())) {
            Reminder::Ids(ids) if ids.len() < MAX_IDS / gateways => ids.push(asked.short_id),
            full => *full = Reminder::All,
        }
    }

    pub fn send(&mut self, context: &mut Context) {
        for ((partition, tenant), reminder) in std::mem::take(&mut self.0) {
            let mut send = |it| context.tell_replicas(partition, &Relayed::Reminder(tenant, it));
            match reminder {
                Reminder::Ids(ids) => {
                    ids.chunks(IDS_PER_MESSAGE).for_each(|ids| send(Reminder::Ids(ids.into())))
                }
                Reminder::All => send(Reminder::All),
            }
        }
    }
}
