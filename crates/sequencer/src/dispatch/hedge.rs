//! Which replicas of a partition are active: the one in the leader's zone, and a sibling while that one is late.
//!
//! An active replica gets each slice at once, and sends its results and row sets. If it stalls, so do all its callers
//! and all who borrow from it. The leader then *hedges*: it invites a trailing sibling to pull from it too. The sibling
//! sends what it has lately made, catches up within a few epochs' work, and runs beside the late one. The first copy of
//! each result and row set is used. The third replica joins only if the second is late too.
//!
//! Among hundreds of replicas one is often late for a moment, so a hedge lasts in proportion to the delay that
//! caused it. In an overload the sibling is as late, and would only add frames, so such a hedge is given up for a while.
//! Slices and row sets are functions of the log, so who sends them changes no outcome.

use lockstep_model::{Event, NodeId, PartitionId, Time, Zone, message::Down};

use super::FedPartition;
use crate::context::Context;

/// A replica that is late for more than this fraction of the time has a sibling beside it all the time.
const HEDGE_PER_DELAY: u32 = 8;

#[derive(Default)]
pub struct Hedge {
    /// By zone.
    roles: [Option<Activation>; 3],
    /// Since when the first two replicas have both been late.
    both_late_since: Option<Time>,
    /// Until then, a replica that works gets no sibling for being late.
    futile_until: Time,
}

#[derive(Clone, Copy)]
struct Activation {
    since: Time,
    until: Time,
    next_invitation: Time,
}

impl Hedge {
    pub fn is_active(&self, zone: Zone) -> bool {
        self.roles[zone.index()].is_some()
    }

    pub fn has_sibling(&self) -> bool {
        self.roles.iter().flatten().count() > 1
    }

    fn note_delays(&mut self, second: Zone, are_both_late: bool, context: &Context) {
        let (now, tuning) = (context.now, &context.tuning.path);
        self.both_late_since = are_both_late.then(|| self.both_late_since.unwrap_or(now));
        if self.both_late_since.take_if(|since| now - *since > 2 * tuning.trail).is_some() {
            self.futile_until = now + 2 * tuning.trail * HEDGE_PER_DELAY;
            self.roles[second.index()].iter_mut().for_each(|it| it.until = now);
        }
    }
}

impl FedPartition {
    /// `zones` are in the order of preference. No hedge begins unless this sequencer `is_in_touch`. The lane `is_overloaded`
    /// if many of its partitions have a hedge. One that is late alone, like a drop's host, may have all its replicas.
    pub(super) fn choose_active(
        &mut self,
        partition: PartitionId,
        zones: [Zone; 3],
        (is_in_touch, is_overloaded): (bool, bool),
        context: &mut Context,
    ) {
        let (now, base) = (context.now, self.slice_buffer.base());
        // While all three replicas replay, their copies would only triple the traffic.
        let all_replay = context.down.contains(&partition)
            && self.subscribers.iter().flatten().any(|it| it.is_replaying(context));
        if self.hedge.is_active(zones[1]) {
            let is_late = |zone: &Zone| {
                self.subscribers[zone.index()]
                    .as_ref()
                    .is_some_and(|it| it.delay(context).is_some())
            };
            let are_both_late = is_overloaded && zones[..2].iter().all(is_late);
            self.hedge.note_delays(zones[1], are_both_late, context);
        }
        let may_hedge_delay = now >= self.hedge.futile_until;
        // For how long the next replica is needed.
        let mut need = context.trail.is_active().then(Default::default);
        for (rank, zone) in zones.into_iter().enumerate() {
            let (role, subscriber) =
                (&mut self.hedge.roles[zone.index()], &mut self.subscribers[zone.index()]);
            let replica = NodeId::Replica(partition, zone);
            if let Some(span) = need {
                context.counters.add(Event::Hedged, usize::from(rank > 0 && role.is_none()));
                let role =
                    role.get_or_insert(Activation { since: now, until: now, next_invitation: now });
                role.until = role.until.max(now + span);
            } else if role.take_if(|it| now >= it.until).is_some()
                && subscriber.take_if(|it| it.is_invited).is_some()
            {
                context.send(replica, Down::Active(false));
            }
            let Some(role) = role else { continue };
            if zone != context.me.zone()
                && subscriber.is_none()
                && context.is_due(role.next_invitation)
            {
                role.next_invitation = now
                    + context
                        .tuning
                        .path
                        .trail
                        .max((now - role.since) / 4)
                        .min(context.tuning.path.lease / 2);
                context.send(replica, Down::Active(true));
            }
            if need.take().is_none() || all_replay || !is_in_touch {
                continue;
            }
            let (patience, max) = (context.tuning.path.silent_after, context.tuning.path.lease);
            need = match subscriber {
                None if rank > 0 && !context.is_due(role.since + patience) => None,
                Some(it) if it.is_working(base, context) => it
                    .delay(context)
                    .filter(|_| may_hedge_delay && (rank == 0 || !is_overloaded))
                    .map(|it| max.min(it * HEDGE_PER_DELAY)),
                _ => Some(patience * HEDGE_PER_DELAY),
            };
        }
    }
}
