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
//! That finds the culprit, but needs its report. If that never comes, the wrong row set still breaks the
//! [conservation](super::conservation) of its epoch, which raises the alarm too.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Epoch, Event, LaneId, NodeId, PartitionId, Time, Zone,
    message::{Digests, Down, MAX_COMPARED_EPOCHS, Message, Order, OutputDigest, Relayed, Vouched},
};

use super::{
    Dispatcher,
    conservation::{Nets, Turnovers, total},
};
use crate::{context::Context, epochs::Chain, path::Urgency};

/// A wrong row set that has been stored would come up in every replay. So of the replays that follow each other, only so many are added up.
const MAX_CHECKED_REPLAYS: u32 = 3;

/// For one partition.
#[derive(Default)]
pub struct Ledger {
    /// By zone, until all three agree: each replica's digest, and whether it was active.
    digests: BTreeMap<Epoch, [Option<(OutputDigest, bool)>; 3]>,
    turnovers: Turnovers,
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
    nets: Nets,
    /// The last epoch whose net this sequencer has told.
    told: Epoch,
    /// The placement's version, if it is known, and the head when that changed. Earlier epochs may have other partitions.
    placed: (Option<u32>, Epoch),
    /// The reports that the lane's other members have yet to get, and when the first came.
    unsent: Vec<((PartitionId, Zone), Digests)>,
    unsent_since: Time,
    alarm: Option<Alarm>,
}

struct Alarm {
    /// When this sequencer heard of it, and its age then. It may be older than this process's clock.
    heard: (Time, Duration),
    is_own: bool,
    next_repeat: Time,
    /// How many came before it, each while the last one was still repeated.
    earlier: u32,
}

impl Alarm {
    fn age(&self, now: Time) -> Duration {
        now - self.heard.0 + self.heard.1
    }
}

impl Vouching {
    /// Whether what comes now may have been sent before the last alarm.
    fn is_stale(&self, context: &Context) -> bool {
        let quarantine = context.tuning.path.quarantine;
        self.alarm.as_ref().is_some_and(|it| it.age(context.now) < quarantine / 2)
    }
}

impl Ledger {
    fn hear(&mut self, zone: Zone, report: Digests, now: Time) {
        self.is_unproven[zone.index()] = report.is_unproven;
        self.complete[zone.index()] = if report.is_unproven { Epoch(0) } else { report.complete };
        if !report.is_unproven {
            self.turnovers.hear(zone, &report.turnovers, report.complete);
        }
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
        while self.digests.len() > MAX_COMPARED_EPOCHS && self.dispute.is_none() {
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
        if let Some(fed) = self.partitions.get_mut(&partition)
            && !self.vouching.is_stale(context)
        {
            fed.ledger.hear(zone, report, context.now);
            self.vouching.has_disputes |= fed.ledger.dispute.is_some();
        }
    }

    /// What to tell all sequencers of this lane's partitions. One on standby lends nothing.
    pub fn vouch(&mut self, chain: &Chain, context: &Context) -> Vouched {
        let active = || context.placement.fed_by(self.lane);
        let vouched = |partition| Some(self.partitions.get(&partition)?.ledger.vouched());
        let through = active().filter_map(vouched).fold(self.assembled, Epoch::min);
        let Vouching { told, placed, .. } = &mut self.vouching;
        let version = chain.config_of(chain.head()).map(|it| it.placement.version());
        let version = version.filter(|&it| it == context.placement.version());
        if version.is_none() || version != placed.0 {
            *placed = (version, chain.head().epoch);
        }
        let after = through.back(MAX_COMPARED_EPOCHS as u64).max(*told).max(placed.1);
        *told = through.max(*told);
        let net = |epoch| {
            let take = |it| self.partitions.get_mut(&it)?.ledger.turnovers.take_net(Epoch(epoch));
            total(active().map(take))
        };
        Vouched { through, nets: (after.0 + 1..=through.0).map(net).collect() }
    }

    pub fn hear_vouched(&mut self, lane: LaneId, vouched: Vouched, context: &mut Context) {
        if self.vouching.is_stale(context) {
            return;
        }
        let Vouching { by_lane, through, nets, .. } = &mut self.vouching;
        let lanes = usize::from(context.topology.lanes);
        if let Some(epoch) = nets.hear((lane, lanes), &vouched.nets, vouched.through) {
            tracing::error!(%epoch, "replicas took other row sets than their senders should have made");
            context.counters.count(Event::CopiesDiffered);
            return self.raise_alarm(context.now);
        }
        let known = by_lane.entry(lane).or_default();
        *known = vouched.through.max(*known);
        if by_lane.len() == lanes {
            *through = *by_lane.values().min().expect("there is a lane");
        }
    }

    /// Clocks drift, so an alarm's age tells it from a repeat only once the raiser of the last one has stopped.
    pub fn hear_alarm(&mut self, age: Duration, earlier: u32, context: &Context) {
        let repeated_for = context.tuning.path.alarm_lasts / 2;
        let is_past =
            |last: &Alarm| last.earlier < earlier || last.age(context.now) > age + repeated_for;
        if self.vouching.alarm.as_ref().is_none_or(is_past) {
            let heard = (context.now, age);
            self.start_over(Alarm { heard, is_own: false, next_repeat: context.now, earlier });
        }
    }

    fn raise_alarm(&mut self, now: Time) {
        let earlier = self.vouching.alarm.as_ref().map_or(0, |last| last.earlier + 1);
        let heard = (now, Duration::ZERO);
        self.start_over(Alarm { heard, is_own: true, next_repeat: now, earlier });
    }

    /// Replicas will make other row sets than they have, so all that rests on the old ones is forgotten.
    fn start_over(&mut self, alarm: Alarm) {
        self.vouching = Vouching {
            told: if alarm.earlier < MAX_CHECKED_REPLAYS { Epoch(0) } else { self.assembled },
            alarm: Some(alarm),
            placed: self.vouching.placed,
            ..Vouching::default()
        };
        for fed in self.partitions.values_mut() {
            fed.ledger = Ledger { outvoted: fed.ledger.outvoted, ..Ledger::default() };
            fed.proxy = Default::default();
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
        self.vouching.alarm.take_if(|it| it.age(now) > context.tuning.path.alarm_lasts);
        if has_spread {
            self.raise_alarm(now);
        }
        let Some(alarm) = self.vouching.alarm.as_mut().filter(|it| context.is_due(it.next_repeat))
        else {
            return;
        };
        alarm.next_repeat = now + context.tuning.sequencer.status.heartbeat_interval / 2;
        let age = alarm.age(now);
        // The raiser stops first, or the others would take a late repeat for a new alarm.
        if alarm.is_own && age < context.tuning.path.alarm_lasts / 2 {
            let order = Order::Alarm { age, earlier: alarm.earlier };
            context.topology.sequencers().for_each(|to| context.send(to, order.clone()));
        }
        for subscriber in self.partitions.values().flat_map(|fed| &fed.subscribers).flatten() {
            context.send(subscriber.node, Down::Alarm(age));
        }
    }
}
