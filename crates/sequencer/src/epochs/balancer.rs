//! The epoch leader's part in [rebalancing](lockstep_model::balance): it plans a *round* of moves, and begins each.
//!
//! All its state can be lost. Replicas judge how long an overload has lasted, and a move that has begun ends by itself.
//! So a new leader plans afresh, from wherever the slots are.
//!
//! A caller who knows the placement can overload one partition after another. So a round adds to the *debt* of the tenant
//! that caused it, which time pays off, and a tenant with too much debt causes none. In the long run, one
//! tenant keeps slots moving for at most a twentieth of the time.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Config, Event, PartitionId, Tenant, Time, Zone,
    balance::{Balancing, Load, Obstacle, Plan},
    moves::{Cause, MoveId},
    resize::{Mover, Pace, Step},
};

use crate::context::Context;

const HOUR: Duration = Duration::from_secs(3600);
/// A round costs this many times its length, and at least the minimum.
const DEBT_FACTOR: u32 = 20;
const MIN_DEBT: Duration = Duration::from_secs(1800);
const MAX_DEBT: Duration = Duration::from_secs(4 * 3600);
/// Planning for one takes the leader up to a few tenths of a millisecond.
const MAX_SOURCES: usize = 8;
/// Each move waits for checkpoints, which take an overloaded partition seconds. Moves side by side share them.
const MOVES_AT_ONCE: usize = 2;
/// About ten seconds of copying. A move relieves nothing until it ends, and goes on even if the load does not.
const MAX_MOVE_BYTES: u64 = 256 << 20;
const REPORT_LIFETIME_WINDOWS: u32 = 3;

#[derive(Default)]
pub struct Balancer {
    /// The latest of each replica, and when it came.
    reports: BTreeMap<(PartitionId, Zone), (Load, Time)>,
    round: Option<Round>,
    next_review: Time,
    /// When each tenant's debt will have been paid off.
    debts: BTreeMap<Tenant, Time>,
    /// As last seen in the configuration.
    last_cancelled: Option<Option<(MoveId, Cause)>>,
    rests_until: Time,
    unrelieved: Option<(PartitionId, Obstacle)>,
}

struct Round {
    mover: Mover,
    sources: BTreeMap<PartitionId, u64>,
    targets: Vec<PartitionId>,
    tenants: Vec<Tenant>,
    began: Time,
    /// How many moves have begun, with its own. Any further one is an operator's.
    begun: u32,
    /// The version for which the mover has nothing to propose.
    awaits_change_of: Option<u32>,
}

impl Balancer {
    pub fn hear(&mut self, replica: (PartitionId, Zone), load: Load, now: Time) {
        self.reports.insert(replica, (load, now));
    }

    /// Every member notes an operator's cancellation, since it may lead next.
    pub fn observe(&mut self, config: &Config, now: Time) {
        let cancelled = config.moves.last_cancelled;
        let is_new = self.last_cancelled.replace(cancelled).is_some_and(|it| it != cancelled);
        if is_new && matches!(cancelled, Some((_, Cause::Operator))) {
            self.rests_until = now + HOUR;
        }
    }

    /// Ends the round, if there is one. Its moves under way go on.
    pub fn stop(&mut self, now: Time) {
        self.unrelieved = None;
        let Some(round) = self.round.take() else { return };
        for tenant in round.tenants {
            let paid_at = self.debts.entry(tenant).or_default();
            *paid_at = (*paid_at).max(now) + MIN_DEBT.max((now - round.began) * DEBT_FACTOR);
        }
        self.reports.clear();
    }

    /// The configuration that the next epoch should begin.
    pub fn decide(&mut self, config: &Config, context: &mut Context) -> Option<Config> {
        let (balancing, now) = (context.settings.balancing?, context.now);
        if now >= self.next_review {
            self.next_review = now + balancing.window / 2;
            self.review(config, balancing, context);
        }
        let round = self.round.as_mut().filter(|it| it.awaits_change_of != Some(config.version))?;
        let is_overruled = is_resizing(config)
            || config.moves.begun > round.begun
            || config.topology().partitions != round.mover.goal().partitions;
        match if is_overruled { Step::Done } else { round.mover.next(config) } {
            Step::Propose(next) => {
                round.begun = next.moves.begun;
                return Some(*next);
            }
            Step::Wait => round.awaits_change_of = Some(config.version),
            Step::Done | Step::Failed(_) => self.stop(now),
        }
        None
    }

    /// For an operator.
    pub fn note(&self) -> Option<String> {
        let Some(Round { sources, targets, .. }) = &self.round else {
            let (partition, why) = self.unrelieved?;
            return Some(format!(
                "partition {partition} is overloaded, and keeps its slots: {why}"
            ));
        };
        let sources = Vec::from_iter(sources.keys().map(ToString::to_string)).join(", ");
        Some(format!(
            "rebalancing: moving slots from overloaded partition {sources} to {} others",
            targets.len()
        ))
    }

    fn review(&mut self, config: &Config, balancing: Balancing, context: &mut Context) {
        let now = context.now;
        self.reports.retain(|_, (_, at)| now - *at < REPORT_LIFETIME_WINDOWS * balancing.window);
        self.debts.retain(|_, paid_at| *paid_at > now);
        self.unrelieved = None;
        if self.round.is_none() && self.reports.values().all(|it| it.0.overload.is_none()) {
            return;
        }
        let mut loads = vec![Vec::new(); config.placement.topology().partitions.into()];
        for ((partition, _), (load, _)) in &self.reports {
            loads.get_mut(partition.index()).into_iter().for_each(|it| it.push(load));
        }
        if let Some(round) = &self.round {
            if !round.is_worth_going_on(&loads) {
                self.stop(now);
            }
            return;
        }

        let overloaded = config.placement.topology().all_partitions();
        let overloaded =
            overloaded.filter_map(|it| Some((it, Load::overloaded(&loads[it.index()])?)));
        let mut overloaded = Vec::from_iter(overloaded);
        let is_in_debt = |tenant| self.debts.get(&tenant) > Some(&(now + MAX_DEBT - MIN_DEBT));
        overloaded.sort_by_key(|(_, (load, overload))| {
            (is_in_debt(overload.tenant), std::cmp::Reverse(load.demand_per_s))
        });
        let (mut plan, mut tenants) = (None, Vec::new());
        for (source, (_, overload)) in overloaded.into_iter().take(MAX_SOURCES) {
            let relieved = if is_resizing(config) || !config.moves.active.is_empty() {
                Err(Obstacle::Resize)
            } else if now < self.rests_until {
                Err(Obstacle::Cancelled)
            } else if is_in_debt(overload.tenant) {
                Err(Obstacle::TooOften)
            } else {
                plan.get_or_insert_with(|| Plan::new(config)).relieve(source, &loads)
            };
            match relieved {
                Ok(()) if tenants.contains(&overload.tenant) => {}
                Ok(()) => tenants.push(overload.tenant),
                Err(obstacle) => _ = self.unrelieved.get_or_insert((source, obstacle)),
            }
        }
        match plan.filter(|it| !it.sources.is_empty()) {
            Some(Plan { goal, sources, targets, slot_bytes }) => {
                context.counters.count(Event::RebalanceBegun);
                let usual = Pace::under(&context.settings);
                let fitting = (MAX_MOVE_BYTES / slot_bytes.max(1)) as usize;
                let slots_per_move = fitting.clamp(1, usual.slots_per_move);
                let pace = Pace { slots_per_move, moves_per_partition: MOVES_AT_ONCE, ..usual };
                self.round = Some(Round {
                    mover: Mover::new(goal, pace, config),
                    sources,
                    targets,
                    tenants,
                    began: now,
                    begun: config.moves.begun,
                    awaits_change_of: None,
                });
            }
            // An overload that cannot be relieved must not cost the leader a plan in every window.
            None if self.unrelieved.is_some() => {
                self.next_review = now + balancing.window * balancing.windows
            }
            None => {}
        }
    }
}

impl Round {
    /// Not if a target has lost a replica or its reserve, or if the load has gone.
    fn is_worth_going_on(&self, loads: &[Vec<&Load>]) -> bool {
        let of = |partition: &PartitionId| loads.get(partition.index()).map_or(&[][..], |it| it);
        let needs_relief =
            |(source, level): (_, &u64)| of(source).iter().any(|it| it.demand_per_s > *level);
        self.targets.iter().all(|it| Load::have_room(of(it)))
            && self.sources.iter().any(needs_relief)
    }
}

fn is_resizing(config: &Config) -> bool {
    config.moves.operator.is_some() || !config.standby.is_empty() || config.lane_change.is_some()
}

#[cfg(test)]
mod tests {
    use lockstep_model::{LaneId, NodeId, Settings, Slot, Topology, balance::Overload};

    use super::*;

    const TOPOLOGY: Topology = Topology { partitions: 200, lanes: 1 };

    /// Each of its moves takes two seconds.
    struct Cluster {
        balancer: Balancer,
        config: Config,
        context: Context,
    }

    impl Cluster {
        fn new() -> Cluster {
            let me = NodeId::Sequencer(LaneId(0), Zone(0));
            let context = Context::new(me, TOPOLOGY, Settings::default(), 1, Time::default());
            Cluster { balancer: Balancer::default(), config: Config::first(TOPOLOGY), context }
        }

        /// A second in which a tenant overloads the partition with the most slots. Says whether slots are moving.
        fn overload(&mut self, tenant: Tenant) -> bool {
            let Cluster { balancer, config, context } = self;
            context.now = context.now + Duration::from_secs(1);
            let mut slots = [0; TOPOLOGY.partitions as usize];
            config.placement.owners().iter().for_each(|it| slots[it.index()] += 1);
            let planned = balancer.round.as_ref().and_then(|it| it.sources.keys().next().copied());
            let hot = planned.or(TOPOLOGY.all_partitions().max_by_key(|it| slots[it.index()]));
            for partition in TOPOLOGY.all_partitions() {
                let overload =
                    (Some(partition) == hot).then(|| Overload { tenant, ..Overload::default() });
                let (demand_per_s, busy_percent) =
                    if overload.is_some() { (2000, 100) } else { (200, 20) };
                let load = Load {
                    served_per_s: demand_per_s.min(1000),
                    demand_per_s,
                    busy_percent,
                    is_steady: true,
                    stored_bytes: 10 << 30,
                    room_bytes: if partition.0 < 100 { 1 << 30 } else { 20 << 30 },
                    overload,
                };
                for zone in Zone::ALL {
                    balancer.hear((partition, zone), load.clone(), context.now);
                }
            }
            let mut next = config.next();
            config.moves.active.iter().for_each(|it| next.advance_move(it.id));
            *config = next;
            balancer.observe(config, context.now);
            if let Some(next) = balancer.decide(config, context) {
                assert_eq!(config.check_change(&next), Ok(()));
                *config = next;
            }
            !config.moves.active.is_empty()
        }
    }

    #[test]
    fn a_tenant_cannot_keep_slots_moving_nor_keep_another_from_relief() {
        let mut cluster = Cluster::new();
        let mut seconds_moving =
            |tenant| (0..300).filter(|_| cluster.overload(Tenant(tenant))).count();
        let seconds = [2, 2, 3].map(&mut seconds_moving);
        assert!(seconds[0] > 0 && seconds[1] == 0 && seconds[2] > 0, "{seconds:?}");
    }

    #[test]
    fn a_large_partition_sheds_its_slots_a_few_at_a_time() {
        let mut cluster = Cluster::new();
        assert!(cluster.overload(Tenant(2)));
        // Each of its 82 slots has 125 MiB.
        let sizes = cluster.config.moves.active.iter().map(|it| it.slots.iter().count());
        assert_eq!(Vec::from_iter(sizes), [2, 2]);
    }

    #[test]
    fn an_operators_cancellation_holds() {
        let mut cluster = Cluster::new();
        assert!(cluster.overload(Tenant(2)));
        cluster.config = Mover::cancel(&cluster.config).unwrap();
        assert!((0..60).all(|_| !cluster.overload(Tenant(2))));
        assert!(cluster.balancer.note().unwrap().contains("cancelled"));
    }

    #[test]
    fn an_overload_that_is_too_large_for_the_cluster_does_not_spread() {
        let load = |served_per_s, demand_per_s, busy_percent, overload| Load {
            served_per_s,
            demand_per_s,
            busy_percent,
            is_steady: true,
            stored_bytes: 0,
            room_bytes: u64::MAX,
            overload,
        };
        let (hot, quiet) =
            (load(1000, 4000, 100, Some(Overload::default())), load(100, 100, 10, None));
        let mut plan = Plan::new(&Config::first(Topology { partitions: 3, lanes: 1 }));
        plan.relieve(PartitionId(0), &[vec![&hot; 3], vec![&quiet; 3], vec![&quiet; 3]]).unwrap();
        let own = Slot::COUNT / 3;
        let gained = plan.goal.owners.iter().filter(|it| it.0 == 1).count() - usize::from(own);
        assert!((500..900).contains(&(100 + gained * 4000 / usize::from(own))), "{gained}");
    }

    #[test]
    fn a_target_gets_only_what_its_disk_can_hold() {
        let mut cluster = Cluster::new();
        assert!(cluster.overload(Tenant(2)));
        let goal = cluster.balancer.round.as_ref().unwrap().mover.goal();
        let moved = Slot::all().filter(|&it| goal.owner(it) != TOPOLOGY.partition_of_slot(it));
        let targets = Vec::from_iter(moved.map(|it| goal.owner(it).0));
        assert!(targets.len() > 50 && targets.iter().all(|&it| it >= 100), "{targets:?}");
    }
}
