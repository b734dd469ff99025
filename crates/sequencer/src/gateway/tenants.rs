//! Shares the cluster between tenants, so that no caller's requests can make another's wait long.
//!
//! A *tenant* is the holder of one token. Each tenant has two [`Flow`]s: its *light* requests, such
//! as trades, and its *heavy* ones. A light flow has a [`Limiter`] for each partition, so that one
//! slow partition leaves the flow room on the others. A heavy flow's limiters cover all partitions,
//! since large requests and answers also load the sequencers. Its *huge* requests, each of which
//! stalls a replica for milliseconds, have a limiter of their own, whose window never grows.
//!
//! The limiters are tight only while a flow is *contended*, that is, while someone else could be
//! hurt: another tenant or, for a heavy flow, its own tenant's light flow. Sequencers list their
//! recent flows in their status broadcasts, so each knows of traffic that enters elsewhere. The
//! sequencers that carry a flow divide its *floor*, the least size of its window, between them. A
//! tenant therefore gains nothing by sending through all of them at once.
//!
//! Invariant: a tenant's account is kept for as long as the tenant has anything in flight.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lockstep_model::{
    Epoch, LogTime, NodeId, PartitionId, Tenant, Time, Topology, message::Flow,
    tuning::AdmissionTuning,
};

use super::{
    estimates::Estimates,
    limiter::{Limiter, kept_after},
};

/// A tenant's bytes in the log are counted in steps of this many epochs.
const LOGGED_STEP_EPOCHS: u64 = 16;

/// The bounds of the classes. A heavier request than the second stalls a replica for milliseconds.
const MAX_LIGHT_WEIGHT: u32 = 32;
const MAX_HEAVY_WEIGHT: u32 = 512;

/// Which of a tenant's limiters a request must pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Light,
    Heavy,
    Huge,
}

impl Class {
    #[inline]
    pub fn of(weight: u32) -> Class {
        match weight {
            ..=MAX_LIGHT_WEIGHT => Class::Light,
            weight if weight <= MAX_HEAVY_WEIGHT => Class::Heavy,
            _ => Class::Huge,
        }
    }
}

/// Sequencers take turns to admit a contended tenant's huge requests.
///
/// They hear of each other's traffic too late to stop a burst that comes through all of them at the
/// same moment, and its requests would then run one behind the other. The log's time is a clock
/// that they share, so it can spread them out with no message.
///
/// A sequencer that carries a flow alone need not wait for its turn. It knows that once a huge
/// request has been answered, since the others' broadcasts have had time to arrive by then.
pub struct Turns {
    pub log_time: LogTime,
    member_index: u64,
    group_size: u64,
    weight_per_ms: u32,
    min_turn_ms: u32,
}

impl Turns {
    pub fn new(topology: Topology, me: NodeId, tuning: &AdmissionTuning) -> Turns {
        let member_index = topology.sequencers().position(|node| node == me).expect("a sequencer");
        let group_size = topology.sequencers().count() as u64;
        Turns {
            log_time: LogTime::default(),
            member_index: member_index as u64,
            group_size,
            weight_per_ms: tuning.turn_weight_per_ms,
            min_turn_ms: tuning.min_turn_ms,
        }
    }

    fn is_ours(&self, tenant: Tenant, weight: u32) -> bool {
        let turn_ms = (weight / self.weight_per_ms).max(self.min_turn_ms);
        (self.log_time.millis / u64::from(turn_ms) + u64::from(tenant.0)) % self.group_size
            == self.member_index
    }
}

pub struct Tenants {
    topology: Topology,
    tuning: AdmissionTuning,
    /// Of the tenants that have sent something here lately.
    accounts: BTreeMap<Tenant, Account>,
    /// Each other sequencer's flows, and when it listed them.
    reports: BTreeMap<NodeId, (Time, Vec<(Flow, u32)>)>,
}

pub struct Account {
    tenant: Tenant,
    pub estimates: Estimates,
    /// By partition.
    light: Vec<Limiter>,
    light_in_flight: u32,
    heavy: Limiter,
    huge: Limiter,
    /// Whether a request is in flight with a full allowance that it was not charged for.
    pub has_credit_out: bool,
    /// The weight admitted lately, and the floor if the flow is contended: light first, then heavy.
    usage: [f32; 2],
    /// How long ago the light flow last had a request here.
    light_idle: Duration,
    floors: [Option<u32>; 2],
    /// Whether another sequencer lists the heavy flow, and whether one of the flow's huge requests
    /// has been answered since the flow became active here.
    is_heavy_elsewhere: bool,
    has_finished_huge: bool,
    uncontended_floor: u32,
    max_queue_delay: Duration,
    slowest_weight_per_ms: u32,
    /// The bytes sent to the log and not trimmed yet, by the epoch at which they were sent.
    logged: VecDeque<(Epoch, usize)>,
    logged_bytes: usize,
}

impl Tenants {
    pub fn new(topology: Topology, tuning: AdmissionTuning) -> Tenants {
        let (accounts, reports) = Default::default();
        Tenants { topology, tuning, accounts, reports }
    }

    /// Opens the account of the flow's tenant if need be, and counts the flow as active.
    #[inline]
    pub fn open(&mut self, flow: Flow) -> &mut Account {
        let is_active = |account: &Account| account.usage[usize::from(flow.heavy)] >= 1.0;
        if !self.accounts.get(&flow.tenant).is_some_and(is_active) {
            let new = || Account::new(flow.tenant, self.topology, &self.tuning);
            // Enough to last a few sweeps, and too little to matter for the flow's floor.
            self.accounts.entry(flow.tenant).or_insert_with(new).usage[usize::from(flow.heavy)] =
                2.0;
            self.divide_floors();
        }
        let account = self.account(flow.tenant);
        if !flow.heavy {
            account.light_idle = Duration::ZERO;
        }
        account
    }

    /// For a tenant that has been opened, or has a request in flight.
    #[inline]
    pub fn account(&mut self, tenant: Tenant) -> &mut Account {
        self.accounts.get_mut(&tenant).expect("an account outlives its requests")
    }

    #[inline]
    pub fn find(&self, tenant: Tenant) -> Option<&Account> {
        self.accounts.get(&tenant)
    }

    #[inline]
    pub fn find_mut(&mut self, tenant: Tenant) -> Option<&mut Account> {
        self.accounts.get_mut(&tenant)
    }

    /// The flows that have been active here, with their usage, for this sequencer's status
    /// broadcast.
    pub fn flows(&self) -> impl Iterator<Item = (Flow, u32)> {
        let flows = self.accounts.iter().flat_map(|(&tenant, account)| {
            [false, true]
                .map(|heavy| (Flow { tenant, heavy }, account.usage[usize::from(heavy)] as u32))
        });
        flows.filter(|&(_, usage)| usage > 0)
    }

    /// Takes in the flows in another sequencer's status broadcast.
    pub fn hear(&mut self, from: NodeId, flows: Vec<(Flow, u32)>, now: Time) {
        self.reports.insert(from, (now, flows));
        self.divide_floors();
    }

    /// Lets `elapsed` pass, and forgets what the log has dropped by its `truncation_point`.
    pub fn fade(
        &mut self,
        elapsed: Duration,
        target_delay: Duration,
        truncation_point: Epoch,
        now: Time,
    ) {
        let (kept, usage_kept) =
            (kept_after(elapsed, target_delay), kept_after(elapsed, self.tuning.traffic_memory));
        self.reports.retain(|_, (at, _)| now - *at < self.tuning.traffic_memory);
        self.accounts.retain(|_, account| {
            account.light.iter_mut().chain([&mut account.heavy]).for_each(|it| it.fade(kept));
            account.usage =
                account.usage.map(|usage| if usage < 1.0 { 0.0 } else { usage * usage_kept });
            account.has_finished_huge &= account.usage[1] >= 1.0;
            // A large usage takes many times as long to fade away, and bulk work would be held back
            // all that time for the sake of traffic that has stopped.
            account.light_idle += elapsed;
            if account.light_idle > self.tuning.traffic_memory {
                account.usage[0] = 0.0;
            }
            while let Some((_, bytes)) =
                account.logged.pop_front_if(|(sent, _)| *sent < truncation_point)
            {
                account.logged_bytes -= bytes;
            }
            account.usage != [0.0; 2]
                || account.light_in_flight + u32::from(account.has_credit_out) > 0
                || !(account.heavy.is_idle(now) && account.huge.is_idle(now))
                || account.logged_bytes > 0
        });
    }

    /// Whether no tenant has anything in flight.
    pub fn are_drained(&self) -> bool {
        self.accounts.values().all(|account| {
            let mut limiters = account.light.iter().chain([&account.heavy, &account.huge]);
            limiters.all(|limiter| limiter.in_flight() == 0)
                && account.light_in_flight == 0
                && !account.has_credit_out
        })
    }

    /// Works out which flows are contended, and this sequencer's part of their floors.
    fn divide_floors(&mut self) {
        let (own, tuning): (Vec<_>, _) = (self.flows().collect(), &self.tuning);
        let elsewhere = || self.reports.values().flat_map(|(_, flows)| flows);
        for (&tenant, account) in &mut self.accounts {
            account.is_heavy_elsewhere =
                elsewhere().any(|(flow, _)| *flow == Flow { tenant, heavy: true });
            for heavy in [false, true] {
                let could_hurt =
                    |(other, _): &(Flow, u32)| other.tenant != tenant || (heavy && !other.heavy);
                // A sequencer with as much of the flow as this one takes an equal part, and one
                // with a trickle takes next to none. Parts in proportion to usage would starve a
                // sequencer whose flow is resting, since that lowers its usage and so lengthens its
                // next rest.
                let here = account.usage[usize::from(heavy)].max(tuning.contended_floor as f32);
                let same = elsewhere().filter(|(flow, _)| *flow == Flow { tenant, heavy });
                let parts =
                    1.0 + same.map(|&(_, usage)| (usage as f32 / here).min(1.0)).sum::<f32>();
                let floor = ((tuning.contended_floor as f32 / parts) as u32)
                    .max(tuning.min_contended_floor);
                account.floors[usize::from(heavy)] =
                    own.iter().chain(elsewhere()).any(could_hurt).then_some(floor);
            }
        }
    }
}

impl Account {
    fn new(tenant: Tenant, topology: Topology, tuning: &AdmissionTuning) -> Account {
        Account {
            tenant,
            estimates: Estimates::new(tuning.traffic_memory),
            light: vec![Limiter::new(tuning); topology.partitions.into()],
            light_in_flight: 0,
            // A heavy request waits only briefly, so it must be able to sit out several rests.
            heavy: Limiter::new(&AdmissionTuning {
                max_rest: tuning.max_throttle_wait / 4,
                ..*tuning
            }),
            huge: Limiter::new(tuning),
            has_credit_out: false,
            usage: [0.0; 2],
            light_idle: Duration::ZERO,
            floors: [None; 2],
            is_heavy_elsewhere: false,
            has_finished_huge: false,
            uncontended_floor: tuning.uncontended_floor,
            max_queue_delay: tuning.max_queue_delay,
            slowest_weight_per_ms: tuning.slowest_weight_per_ms,
            logged: VecDeque::new(),
            logged_bytes: 0,
        }
    }

    /// Whether any other tenant is active.
    #[inline]
    pub fn has_neighbours(&self) -> bool {
        self.floors[0].is_some()
    }

    fn heavy_floor(&self) -> u32 {
        self.floors[1].unwrap_or(self.uncontended_floor)
    }

    /// Whether one more heavy or huge request may enter.
    pub fn has_room_for(&self, weight: u32, turns: &Turns, now: Time) -> bool {
        if Class::of(weight) != Class::Huge {
            return self.heavy.has_room(self.heavy_floor(), now);
        }
        let carries_it_alone = self.has_finished_huge && !self.is_heavy_elsewhere;
        self.huge.has_room(self.heavy_floor(), now)
            && (!self.has_neighbours() || carries_it_alone || turns.is_ours(self.tenant, weight))
    }

    /// Whether one more request may have the full allowance without being charged for it.
    #[inline]
    pub fn has_credit(&self, now: Time) -> bool {
        !self.has_credit_out && self.huge.is_idle(now)
    }

    /// Whether the light flow is contended, and has less than its floor in flight on these
    /// partitions.
    #[inline]
    pub fn is_within_floor(&self, partitions: &[PartitionId]) -> bool {
        let in_flight = |partition: &PartitionId| self.light[partition.index()].in_flight();
        self.floors[0].is_some_and(|floor| partitions.iter().all(|it| in_flight(it) < floor))
    }

    /// The first of these partitions on which the light flow has used up its share, and the size
    /// of that share.
    #[inline]
    pub fn busy_partition(
        &self,
        partitions: &[PartitionId],
        now: Time,
    ) -> Option<(PartitionId, u32)> {
        let floor = self.floors[0]?;
        let busy = partitions.iter().find(|it| !self.light[it.index()].has_room(floor, now))?;
        Some((*busy, self.light[busy.index()].window(floor)))
    }

    #[inline]
    pub fn enter(&mut self, partitions: &[PartitionId], weight: u32) {
        let class = Class::of(weight);
        self.usage[usize::from(class != Class::Light)] += weight as f32;
        match class {
            Class::Light => {
                self.light_in_flight += weight;
                partitions.iter().for_each(|it| self.light[it.index()].enter(weight));
            }
            Class::Heavy => self.heavy.enter(weight),
            Class::Huge => self.huge.enter(weight),
        }
    }

    /// `done` is the weight that the request proved to have.
    #[inline]
    pub fn leave(&mut self, partitions: &[PartitionId], weight: u32, done: u32) {
        match Class::of(weight) {
            Class::Light => {
                self.light_in_flight -= weight;
                partitions.iter().for_each(|it| self.light[it.index()].leave(weight, weight));
            }
            // An allowance is meant to be twice what is needed.
            Class::Heavy => self.heavy.leave(weight, 2 * done),
            Class::Huge => {
                self.huge.leave(weight, 0);
                self.has_finished_huge = true;
            }
        }
    }

    /// Rests if that much work, which `took` this long, is more than its window. Says whether it
    /// is.
    #[inline]
    pub fn rest_after(&mut self, done: u32, took: Duration, now: Time) -> bool {
        // The windows keep queues short, so a much longer wait was caused by a fault. The flow did
        // not use the cluster in that time, and must not be refused for it once the fault is over.
        let nominal = Duration::from_millis((done / self.slowest_weight_per_ms).into());
        let (took, floor) = (took.min(self.max_queue_delay + nominal), self.heavy_floor());
        match Class::of(done) {
            Class::Light => false,
            Class::Heavy => self.heavy.rest_after(done, took, floor, now),
            Class::Huge => self.huge.rest_after(done, took, floor, now),
        }
    }

    pub fn logged_bytes(&self) -> usize {
        self.logged_bytes
    }

    #[inline]
    pub fn note_logged(&mut self, bytes: usize, head: Epoch) {
        self.logged_bytes += bytes;
        match self.logged.back_mut().filter(|(last, _)| head <= *last) {
            Some((_, total)) => *total += bytes,
            None => self.logged.push_back((Epoch(head.0 + LOGGED_STEP_EPOCHS), bytes)),
        }
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{LaneId, Zone};

    use super::{super::default_tuning, *};

    const GAME: Flow = Flow { tenant: Tenant(2), heavy: false };
    const BULK: Flow = Flow { heavy: true, ..GAME };

    fn hear(tenants: &mut Tenants, zone: u8, flow: Flow, usage: u32) {
        tenants.hear(
            NodeId::Sequencer(LaneId(0), Zone(zone)),
            vec![(flow, usage)],
            Time::default(),
        );
    }

    #[test]
    fn a_flow_is_limited_only_while_it_could_hurt_another_and_shares_its_floor_between_sequencers()
    {
        let tuning = default_tuning().admission;
        let mut tenants = Tenants::new(Topology { partitions: 1, lanes: 1 }, tuning);
        tenants.open(BULK).enter(&[], 998);
        assert_eq!(tenants.open(BULK).floors, [None, None]);

        hear(&mut tenants, 1, GAME, 100);
        assert_eq!(tenants.open(BULK).floors, [None, Some(tuning.contended_floor)]);
        hear(&mut tenants, 2, BULK, 3000);
        assert_eq!(tenants.open(BULK).floors, [None, Some(tuning.contended_floor / 2)]);
        assert!(tenants.open(Flow { tenant: Tenant(3), ..GAME }).has_neighbours());
        assert!(tenants.open(GAME).has_neighbours());
    }

    #[test]
    fn a_request_that_waited_out_a_fault_does_not_keep_its_flow_resting_afterwards() {
        let (topology, tuning) = (Topology { partitions: 1, lanes: 1 }, default_tuning().admission);
        let turns = Turns::new(topology, NodeId::Sequencer(LaneId(0), Zone(0)), &tuning);
        let mut tenants = Tenants::new(topology, tuning);
        tenants.open(GAME);
        tenants.open(BULK);
        (1..3).for_each(|zone| hear(&mut tenants, zone, BULK, 3000));

        // The request is about twice this sequencer's part of the floor.
        let (account, now) = (tenants.open(BULK), Time::default());
        assert!(account.rest_after(350, Duration::from_secs(3), now));
        assert!(!account.has_room_for(350, &turns, now));
        assert!(account.has_room_for(350, &turns, now + tuning.max_throttle_wait));
    }

    #[test]
    fn a_busy_flow_that_stops_is_soon_forgotten_and_one_that_goes_on_is_not() {
        let tuning = default_tuning().admission;
        let mut tenants = Tenants::new(Topology { partitions: 1, lanes: 1 }, tuning);
        (0..100_000).for_each(|_| tenants.open(GAME).enter(&[], 1));
        let step = tuning.traffic_memory / 10;
        let mut is_remembered_after = |steps, goes_on| {
            for _ in 0..steps {
                if goes_on {
                    tenants.open(GAME);
                }
                tenants.fade(step, step, Epoch(0), Time::default());
            }
            tenants.flows().any(|(flow, _)| flow == GAME)
        };
        assert!(is_remembered_after(20, true));
        assert!(!is_remembered_after(11, false));
    }
}
