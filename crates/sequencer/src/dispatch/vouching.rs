//! Finds a replica whose results or row sets are wrong, before any checkpoint rests on them.
//!
//! All three replicas of a host take their loans from one replica of the lender. After a wrong loan they would agree
//! on a wrong state, and pass it on in their own loans. So each replica reports a digest of what it makes in each
//! epoch, and the sequencers of its lane compare those in a [`Ledger`]. An epoch is *vouched for* once two replicas of
//! every partition have finished it and agree. A replica stores a checkpoint only then (`executor/src/running/vouching.rs`).
//!
//! If two digests differ, the third decides. The replica that is outvoted checks its store, and without a third both
//! do. If its row sets were wrong and it was active, nobody knows how far they have spread. The sequencer then raises
//! an *alarm*, and every replica of the cluster replays from its checkpoint.
//!
//! A lost report leaves its epochs unchecked.

use std::collections::BTreeMap;

use lockstep_model::{
    Epoch, Event, LaneId, NodeId, PartitionId, Time, Zone,
    message::{Digests, Down, Message, Order, OutputDigest, Relayed},
};

use super::Dispatcher;
use crate::{context::Context, path::Urgency};

/// The digests that a replica which is behind can still be compared with.
const MAX_KEPT_EPOCHS: usize = 1024;

/// For one partition.
#[derive(Default)]
pub struct Ledger {
    /// By zone, until all three agree: each replica's digest, and whether it was active.
    digests: BTreeMap<Epoch, [Option<(OutputDigest, bool)>; 3]>,
    /// By zone.
    complete: [Epoch; 3],
    /// By zone. Such a replica vouches for nothing, and sides with nobody.
    is_unproven: [bool; 3],
    /// The first epoch in which two digests differ, and when that was found.
    dispute: Option<(Epoch, Time)>,
    /// The replica that was last outvoted, and until when it is distrusted.
    outvoted: Option<(Zone, Time)>,
}

/// For the cluster.
#[derive(Default)]
pub struct Vouching {
    by_lane: BTreeMap<LaneId, Epoch>,
    pub through: Epoch,
    has_disputes: bool,
    /// The reports that the lane's other members have yet to get, and when the first came.
    unsent: Vec<((PartitionId, Zone), Digests)>,
    unsent_since: Time,
    alarm: Option<Alarm>,
}

struct Alarm {
    raised_at: Time,
    is_own: bool,
    next_repeat: Time,
}

impl Ledger {
    fn hear(&mut self, zone: Zone, report: Digests, now: Time) {
        self.is_unproven[zone.index()] = report.is_unproven;
        self.complete[zone.index()] = if report.is_unproven { Epoch(0) } else { report.complete };
        for (epoch, digest) in report.by_epoch {
            let all = self.digests.entry(epoch).or_default();
            all[zone.index()] = Some((digest, report.was_active));
            match all.iter().flatten().filter(|it| it.0.agrees_with(digest)).count() {
                3 => _ = self.digests.remove(&epoch),
                agreeing if agreeing < all.iter().flatten().count() => {
                    _ = self.dispute.get_or_insert((epoch, now))
                }
                _ => {}
            }
        }
        while self.digests.len() > MAX_KEPT_EPOCHS && self.dispute.is_none() {
            self.digests.pop_first();
        }
    }

    fn vouched(&self) -> Epoch {
        let mut complete = self.complete;
        complete.sort_unstable();
        self.dispute.map_or(complete[1], |(epoch, _)| complete[1].min(epoch.back(1)))
    }

    /// Moves a distrusted replica to the end, and before it one that is busy checking the state that it has fetched.
    pub fn rank(&self, mut zones: [Zone; 3], now: Time) -> [Zone; 3] {
        if self.is_unproven.contains(&true) {
            zones.sort_by_key(|zone| self.is_unproven[zone.index()]);
        }
        if let Some((outvoted, _)) = self.outvoted.filter(|it| now < it.1) {
            zones.sort_by_key(|&zone| zone == outvoted);
        }
        zones
    }

    /// Ends a dispute once the third replica has reported, or has had time to. Returns whether to raise an alarm.
    fn judge(&mut self, partition: PartitionId, context: &mut Context) -> bool {
        let Some((epoch, since)) = self.dispute else { return false };
        let all = self.digests.get(&epoch).copied().unwrap_or_default();
        if all.contains(&None) && !context.is_due(since + context.tuning.path.trail) {
            return false;
        }
        let reported = || Zone::ALL.into_iter().filter_map(|zone| Some((zone, all[zone.index()]?)));
        let voters = || reported().filter(|it| !self.is_unproven[it.0.index()]);
        let is_alone = |digest| voters().filter(|it| it.1.0.agrees_with(digest)).count() < 2;
        let suspects = Vec::from_iter(reported().filter(|it| is_alone(it.1.0)));
        tracing::error!(%partition, %epoch, ?suspects, "replicas made different results or row sets");
        context.counters.count(Event::CopiesDiffered);
        let mut has_spread = false;
        for &(zone, (_, was_active)) in &suspects {
            let (from, to) = (context.me, NodeId::Replica(partition, zone));
            context.send(to, Message::Relay { from, to, via: zone, body: Relayed::Suspect.into() });
            // Its later reports may be ahead of its siblings', and so cannot be checked.
            let differs = |all: &[Option<(OutputDigest, bool)>; 3]| {
                all[zone.index()].is_some_and(|(own, _)| {
                    all.iter().flatten().any(|it| it.0.row_sets != own.row_sets)
                })
            };
            let has_lent = |all: &[Option<(OutputDigest, bool)>; 3]| {
                all[zone.index()].is_some_and(|(own, _)| own.row_sets != 0)
            };
            let mut later = self.digests.range(epoch.next()..).map(|it| it.1);
            has_spread |= was_active && (differs(&all) || later.any(has_lent));
        }
        if let [(zone, _)] = suspects[..] {
            self.outvoted = Some((zone, context.now + context.tuning.path.distrust));
        }
        for all in self.digests.values_mut() {
            suspects.iter().for_each(|(zone, _)| all[zone.index()] = None);
        }
        self.dispute = None;
        has_spread
    }
}

impl Dispatcher {
    /// Takes in a report that has come straight from its replica.
    pub fn hear_own_digests(
        &mut self,
        replica: (PartitionId, Zone),
        report: Digests,
        context: &Context,
    ) {
        if self.vouching.unsent.is_empty() {
            self.vouching.unsent_since = context.now;
        }
        self.vouching.unsent.push((replica, report.clone()));
        self.hear_digests(replica, report, context);
    }

    /// All members compare, so that no epoch goes unchecked when the leader changes.
    pub fn pass_on_digests(&mut self, context: &mut Context) {
        let Vouching { unsent, unsent_since, .. } = &mut self.vouching;
        let wait = context.tuning.path.trail / 3;
        if !unsent.is_empty() && context.is_chore_due(*unsent_since + wait) {
            let reports = Order::Digests(std::mem::take(unsent));
            for steps in 1..=2 {
                let sibling = NodeId::Sequencer(context.lane, context.me.zone().plus(steps));
                context.hold(sibling, reports.clone(), Urgency::By(context.now + wait));
            }
        }
    }

    pub fn hear_digests(
        &mut self,
        (partition, zone): (PartitionId, Zone),
        report: Digests,
        context: &Context,
    ) {
        let is_stale = |it: &Alarm| context.now < it.raised_at + context.tuning.path.quarantine / 2;
        if let Some(fed) = self.partitions.get_mut(&partition)
            && !self.vouching.alarm.as_ref().is_some_and(is_stale)
        {
            fed.ledger.hear(zone, report, context.now);
            self.vouching.has_disputes |= fed.ledger.dispute.is_some();
        }
    }

    /// The epoch up to which this lane's partitions are vouched for. One on standby lends nothing.
    pub fn vouched(&self, context: &Context) -> Epoch {
        let ledgers = context.placement.fed_by(self.lane).filter_map(|it| self.partitions.get(&it));
        ledgers.map(|fed| fed.ledger.vouched()).min().unwrap_or(self.assembled)
    }

    pub fn hear_vouched(&mut self, lane: LaneId, epoch: Epoch, context: &Context) {
        let Vouching { by_lane, through, .. } = &mut self.vouching;
        let known = by_lane.entry(lane).or_default();
        *known = epoch.max(*known);
        if by_lane.len() == usize::from(context.topology.lanes) {
            *through = *by_lane.values().min().expect("there is a lane");
        }
    }

    /// Replicas will make other row sets than they have, so all that rests on the old ones is forgotten.
    pub fn hear_alarm(&mut self, raised_at: Time, is_own: bool) {
        if self.vouching.alarm.is_none() {
            self.vouching.alarm = Some(Alarm { raised_at, is_own, next_repeat: raised_at });
            for fed in self.partitions.values_mut() {
                fed.ledger = Ledger { outvoted: fed.ledger.outvoted, ..Ledger::default() };
                fed.proxy = Default::default();
            }
        }
    }

    pub(super) fn settle_disputes(&mut self, context: &mut Context) {
        let mut has_spread = false;
        if std::mem::take(&mut self.vouching.has_disputes) {
            for (&partition, fed) in &mut self.partitions {
                has_spread |= fed.ledger.judge(partition, context);
                self.vouching.has_disputes |= fed.ledger.dispute.is_some();
            }
        }
        let now = context.now;
        self.vouching.alarm.take_if(|it| now - it.raised_at > context.tuning.path.alarm_lasts);
        if has_spread {
            self.hear_alarm(now, true);
        }
        let Some(alarm) = self.vouching.alarm.as_mut().filter(|it| context.is_due(it.next_repeat))
        else {
            return;
        };
        alarm.next_repeat = now + context.tuning.sequencer.status.heartbeat_interval / 2;
        let age = now - alarm.raised_at;
        // The raiser stops first, or the others would take a late repeat for a new alarm.
        if alarm.is_own && age < context.tuning.path.alarm_lasts / 2 {
            context.topology.sequencers().for_each(|to| context.send(to, Order::Alarm(age)));
        }
        for subscriber in self.partitions.values().flat_map(|fed| &fed.subscribers).flatten() {
            context.send(subscriber.node, Down::Alarm(age));
        }
    }
}
