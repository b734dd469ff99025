//! Lets one gateway at a time send a cohort for a tag.
//!
//! The *keeper* of a tag's lease leads the lane that feeds the tag's partition. It grants the lease in the order of asking,
//! but lets tenants alternate, and cuts a holder short for the sake of another tenant. A gateway keeps asking for as
//! long as it wants the lease, and is forgotten when it falls silent. If the keeper falls silent, the gateway does without.
//!
//! So two gateways may both hold a lease. That costs one of their cohorts a stale run, and nothing else.

use std::collections::{BTreeMap, VecDeque};

use lockstep_model::{
    Epoch, NodeId, Tenant, Time,
    message::{LeaseStep, Order, TagLease},
};

use super::Subject;
use crate::{context::Context, path::Urgency};

/// In intervals between asks.
const SILENT_AFTER: u32 = 3;
const MAX_HOLD_BESIDE_OTHER_TENANT: u32 = 4;

/// A gateway's wish for a lease, from its first ask until it returns it.
pub struct Claim {
    subject: Subject,
    ticket: u64,
    asked_at: Time,
    heard_at: Time,
    is_granted: bool,
    /// The earlier cohorts had run by this epoch.
    pub after: Epoch,
}

impl Claim {
    pub fn make(subject: Subject, ticket: u64, after: Epoch, context: &mut Context) -> Claim {
        let now = context.now;
        let claim =
            Claim { subject, ticket, asked_at: now, heard_at: now, is_granted: false, after };
        claim.tell(LeaseStep::Wanted, context);
        claim
    }

    pub fn hear(&mut self, lease: TagLease, now: Time) {
        if lease.ticket == self.ticket {
            (self.heard_at, self.after) = (now, self.after.max(lease.after));
            self.is_granted |= lease.step == LeaseStep::Granted;
        }
    }

    /// Asks again if that is due, and returns whether the gateway may go ahead.
    pub fn poll(&mut self, context: &mut Context) -> bool {
        let interval = context.tuning.sequencer.gateway.lease_interval;
        if context.is_due(self.asked_at + interval) {
            self.asked_at = context.now;
            self.tell(LeaseStep::Wanted, context);
            context.wake_by(context.now + interval);
        }
        self.is_granted || context.now >= self.heard_at + SILENT_AFTER * interval
    }

    pub fn end(&mut self, ran_by: Epoch, context: &mut Context) {
        self.after = self.after.max(ran_by);
        self.tell(LeaseStep::Returned, context);
    }

    pub fn announce(&self, context: &mut Context) {
        let Claim { subject: Subject { tenant, tag }, ticket, after, .. } = *self;
        let lease = TagLease { tag, tenant, ticket, after, step: LeaseStep::Contended };
        let (me, topology) = (context.me, context.topology);
        for to in topology.sequencers().filter(|&it| it != me) {
            context.hold(to, Order::TagLease(lease), Urgency::By(context.now));
        }
    }

    fn tell(&self, step: LeaseStep, context: &mut Context) {
        let Claim { subject: subject @ Subject { tenant, tag }, ticket, after, .. } = *self;
        let lane = context.placement.dispatcher_of(subject.home(context));
        let zone = context.routes.first(lane, context.now, &context.tuning.sequencer.status);
        let lease = TagLease { tag, tenant, ticket, after, step };
        context.send(NodeId::Sequencer(lane, zone), Order::TagLease(lease));
    }
}

/// By the tag's fingerprint.
#[derive(Default)]
pub struct Keeper(BTreeMap<u64, Askers>);

#[derive(Default)]
struct Askers {
    /// The first holds the lease.
    queue: VecDeque<Asker>,
    after: Epoch,
    last_tenant: Tenant,
}

struct Asker {
    gateway: NodeId,
    tenant: Tenant,
    ticket: u64,
    heard_at: Time,
    granted_at: Option<Time>,
}

impl Keeper {
    pub fn hear(&mut self, from: NodeId, lease: TagLease, context: &mut Context) {
        let (now, interval) = (context.now, context.tuning.sequencer.gateway.lease_interval);
        let TagLease { tag, tenant, ticket, .. } = lease;
        let Askers { queue, after, last_tenant } = self.0.entry(tag).or_default();
        *after = lease.after.max(*after);
        let is_sender = |it: &Asker| (it.gateway, it.tenant) == (from, tenant);
        let is_wanted = lease.step == LeaseStep::Wanted;
        let has_ended = |it: &Asker| it.ticket < ticket || (it.ticket == ticket && !is_wanted);
        queue.retain(|it| !(is_sender(it) && has_ended(it)));
        match queue.iter_mut().find(|it| is_sender(it)) {
            Some(asker) if asker.ticket == ticket => asker.heard_at = now,
            None if is_wanted => queue.push_back(Asker {
                gateway: from,
                tenant,
                ticket,
                heard_at: now,
                granted_at: None,
            }),
            _ => {}
        }
        queue.retain(|it| now - it.heard_at <= SILENT_AFTER * interval);

        let other_tenant =
            |queue: &VecDeque<Asker>| queue.iter().position(|it| it.tenant != *last_tenant);
        if let Some(since) = queue.front().and_then(|it| it.granted_at)
            && now - since > MAX_HOLD_BESIDE_OTHER_TENANT * interval
            && other_tenant(queue).is_some()
        {
            queue[0].granted_at = None;
            queue.rotate_left(1);
        }
        let mut reply = |asker: &Asker| {
            let step = asker.granted_at.map_or(LeaseStep::Queued, |_| LeaseStep::Granted);
            let lease =
                TagLease { tag, tenant: asker.tenant, ticket: asker.ticket, after: *after, step };
            context.send(asker.gateway, Order::TagLease(lease));
        };
        if queue.front().is_some_and(|it| it.granted_at.is_none()) {
            let next = queue.remove(other_tenant(queue).unwrap_or(0)).expect("it is there");
            *last_tenant = next.tenant;
            queue.push_front(Asker { granted_at: Some(now), ..next });
            if !is_sender(&queue[0]) {
                reply(&queue[0]);
            }
        }
        queue.iter().filter(|it| is_sender(it)).for_each(reply);
    }

    pub fn forget_old(&mut self, context: &Context) {
        let silence = SILENT_AFTER * context.tuning.sequencer.gateway.lease_interval;
        self.0.retain(|_, it| it.queue.iter().any(|asker| context.now - asker.heard_at <= silence));
    }
}
