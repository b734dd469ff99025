//! Which requests may enter the log now.
//!
//! Once ordered, a transaction must run, so admission is the only place that can protect the
//! cluster. Overload has to wait here, where it can be refused. Further on it would be taken for a
//! failure and be sent again.
//!
//! Each copy of a request is given an [`Allowance`], which bounds its work, and is *charged* for
//! that in units of *weight*: one unit is about what a small transaction costs. A *window* bounds
//! the weight in flight. A request needs only that the window is not full yet, so no request is too
//! large ever to be admitted. By weight, a request is light, heavy or huge (see [`Class`]).
//!
//! # When a request is throttled
//!
//! The first of these that holds is the request's [`ThrottleReason`]. Heavy and huge requests skip
//! 3, 6 and 7.
//!
//! 1. `NoLeader`: no lane has a known leader, or no epochs are arriving.
//! 2. `LogFull`: this lane's log is full. Or it is half full, other tenants are active, and the
//!    request's tenant has used its quota of the log.
//! 3. `HotKey`: the window of a key that the request writes is full. That window is a fraction of
//!    the partition's window, or of the tenant's share of the partition if that share is full.
//! 4. One of the request's partitions has a health issue (see `health`) that concerns the request.
//!    Once in the log, the request would hold its other keys while it waited.
//!    - `Unavailable`: the partition is down or far behind.
//!    - `Stuck`: one of the request's tags is waiting for another partition.
//!    - `SentLogFull`: it has buffered too many of the tenant's rows for another of the request's
//!      partitions. This holds for heavy requests first.
//!    - `OverQuota`: the tenant has used its quota of the records that the request adds to.
//! 5. `PartitionShare` if light, or else `Share`: the tenant has its share in flight, is resting
//!    after a very large request, or must wait for this sequencer's turn (see `tenants`).
//! 6. `BusyPartition`: the window of one of the request's partitions is full.
//! 7. `BusyClient`: the request's connection holds too much of the window that all share, compared
//!    with the room that is left. When that window is full, this holds for every connection.
//!
//! A tenant that competes with others and has less than its floor in flight also skips 6 and 7,
//! because the others may have filled those windows.
//!
//! An administrator's requests on the catalog are how an operator ends an overload, so only 1, 4
//! and a window of their own (`BusyCatalog`) apply. A change to the catalog goes to every
//! partition, and is throttled as `Unavailable` only once too many have piled up for a partition
//! that is down.
//!
//! Throttling only delays a request. [The gateway](super) says when a delay becomes a refusal.
//!
//! # Invariant
//!
//! A charge is held until its copy's execution result has come or the copy is presumed lost,
//! whether or not the caller is still waiting. It is then given back exactly once.

use std::time::Duration;

use lockstep_model::{
    Allowance, Counters, Epoch, Event, HashMap, Memory, NodeId, PartitionId, Tenant, Time,
    Topology,
    message::{Flow, HealthIssue, ReconQuery, StatusBroadcast, for_deposits},
    tuning::{AdmissionTuning, SequencerTuning},
};

use super::{
    Outlook, Refusal, Submission, Wait,
    health::Health,
    limiter::{Limiter, kept_after},
    proposals::OrderingDelay,
    tenants::{Account, Class, Tenants, Turns},
};
use crate::context::Context;

/// About what a slice in a copy-forward takes besides its transactions.
const SLICE_OVERHEAD_BYTES: usize = 64;
const SKETCH_WIDTH: usize = 4096;

pub struct Admission {
    topology: Topology,
    tuning: AdmissionTuning,
    /// This lane's part of each key's window. It grows with the network's delay.
    key_window: u32,
    /// A count-min sketch of the weight in flight on each written key.
    keys: Vec<[u32; 2]>,
    partitions: Vec<u32>,
    clients: HashMap<u64, u32>,
    shared: Limiter,
    catalog: Limiter,
    /// The size of the catalog changes admitted since every partition was last available. Each
    /// stays in the log until the partitions that are down have come back for it. The first count
    /// is of deploys and the second of remedies, such as roll-backs, so that deploys cannot shut
    /// those out.
    undelivered_bytes: [usize; 2],
    max_undelivered_bytes: usize,
    pub tenants: Tenants,
    pub health: Health,
    pub turns: Turns,
    faded: Time,
}

/// What one copy of a request is admitted with.
#[derive(Clone, Copy, Debug)]
pub struct Charge {
    pub allowance: Allowance,
    weight: u32,
    /// Whether the allowance is the full one on credit: see [`Admission::raise_if_free`].
    on_credit: bool,
    since: Time,
}

/// What keeps a request out of the log. The module's introduction defines each reason.
///
/// Throttle queues are served in this order, so room that opens in a tenant's share goes to the
/// tenant's other requests before its flood on a hot key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ThrottleReason {
    Unavailable(PartitionId),
    Stuck(PartitionId, u64),
    /// The first keeps too many row sets for the second.
    SentLogFull(PartitionId, PartitionId),
    /// The tenant has its share in flight: of light requests on a partition, or of a heavier class.
    PartitionShare(PartitionId),
    Share(Class),
    OverQuota(PartitionId),
    BusyCatalog,
    HotKey(u64),
    BusyPartition(PartitionId),
    BusyClient(u64),
    LogFull,
    NoLeader,
}

impl Charge {
    /// For the reconnaissance of the same request, which runs the procedure several times a hop.
    pub fn for_recon(self, submission: &Submission) -> Charge {
        let allowance = self.allowance.min(ReconQuery::MAX_ALLOWANCE);
        Charge {
            allowance,
            weight: submission.weight(allowance) * ReconQuery::RUNS_PER_HOP,
            ..self
        }
    }

    #[inline]
    pub fn flow(&self, submission: &Submission) -> Flow {
        let heavy = Class::of(self.weight) != Class::Light && !submission.is_urgent;
        Flow { tenant: submission.caller.tenant, heavy }
    }
}

impl Admission {
    pub fn new(
        me: NodeId,
        topology: Topology,
        memory: &Memory,
        &SequencerTuning { admission: tuning, status, .. }: &SequencerTuning,
    ) -> Admission {
        Admission {
            topology,
            tuning,
            key_window: key_window(topology, Duration::ZERO, &tuning),
            keys: vec![[0; 2]; SKETCH_WIDTH],
            partitions: vec![0; topology.partitions.into()],
            clients: HashMap::default(),
            shared: Limiter::new(&tuning),
            catalog: Limiter::new(&tuning),
            undelivered_bytes: [0; 2],
            max_undelivered_bytes: memory.log_bytes / tuning.undelivered_divisor,
            tenants: Tenants::new(topology, tuning),
            health: Health::new(topology, status.report_lifetime),
            turns: Turns::new(topology, me, &tuning),
            faded: Time::default(),
        }
    }

    pub fn retune(&mut self, tuning: AdmissionTuning) {
        self.tuning = tuning;
    }

    /// How many requests may wait behind one throttle reason.
    pub fn throttle_queue_room(&self) -> usize {
        (self.tuning.key_windows_per_queue * self.key_window).max(self.shared_window()) as usize
    }

    /// What the request's next copy would be charged, given that it needs at least `min`.
    #[inline]
    pub fn quote(&self, submission: &Submission, min: Allowance, now: Time) -> Charge {
        let (allowance, weight) = if submission.is_urgent {
            (Allowance::FULL, submission.weight(Allowance::MIN))
        } else {
            let account = self.tenants.find(submission.caller.tenant);
            let allowance = account.map_or(min, |it| it.estimates.allowance(submission.kind, min));
            (allowance, submission.weight(allowance))
        };
        Charge { allowance, weight, on_credit: false, since: now }
    }

    /// A partition that is known to be healthy, for a request that any could answer.
    pub fn any_healthy_partition(&self, context: &mut Context) -> PartitionId {
        let healthy: Vec<_> =
            self.topology.all_partitions().filter(|&it| !self.is_down(it)).collect();
        context.random.choice(healthy).unwrap_or_default()
    }

    pub fn is_down(&self, partition: PartitionId) -> bool {
        self.health.health_issue(partition) == Some(&HealthIssue::Unavailable)
    }

    fn first_down(&self) -> Option<PartitionId> {
        self.topology.all_partitions().find(|&partition| self.is_down(partition))
    }

    #[inline]
    pub fn throttle_reason(
        &mut self,
        submission: &Submission,
        charge: &Charge,
    ) -> Option<ThrottleReason> {
        let (flow, now) = (charge.flow(submission), charge.since);
        if submission.is_urgent {
            let undelivered_bytes = self.undelivered_bytes[usize::from(submission.is_remedy)];
            if submission.partitions.is_empty() && undelivered_bytes > self.max_undelivered_bytes {
                return self.first_down().map(ThrottleReason::Unavailable);
            }
            let busy = self.catalog.in_flight() >= self.tuning.catalog_window;
            return self
                .health_issue(submission, flow)
                .or(busy.then_some(ThrottleReason::BusyCatalog));
        }
        let account = self.tenants.open(flow);
        if flow.heavy {
            let class = Class::of(charge.weight);
            let busy = !account.has_room_for(charge.weight, &self.turns, now);
            return self
                .health_issue(submission, flow)
                .or(busy.then_some(ThrottleReason::Share(class)));
        }
        let over_share = account.busy_partition(&submission.partitions, now);
        let is_within_floor = account.is_within_floor(&submission.partitions);

        // Hot keys are tested first. Otherwise a flood on one key would also fill the queue of any
        // other reason that held for a moment, and get innocent requests refused.
        // A tenant's share of a partition can fill long before the partition's own window does, and
        // a key then gets the same fraction of that share as it otherwise does of the window.
        let key_window = over_share.map_or(self.key_window, |(_, share)| {
            share.div_ceil(self.tuning.key_windows_per_partition).min(self.key_window)
        });
        let load_of = |key| (0..2).map(|row| self.keys[cell(key, row)][row]).min();
        if let Some(&key) = submission.written.iter().find(|&&key| load_of(key) >= Some(key_window))
        {
            return Some(ThrottleReason::HotKey(key));
        }
        if let Some(throttle_reason) = self.health_issue(submission, flow) {
            return Some(throttle_reason);
        }
        if let Some((partition, _)) = over_share {
            return Some(ThrottleReason::PartitionShare(partition));
        }
        // The windows below are first come, first served, and other tenants may have filled them.
        if is_within_floor {
            return None;
        }
        let busy = |p: &&PartitionId| self.partitions[p.index()] >= self.partition_window();
        if let Some(&partition) = submission.partitions.iter().find(busy) {
            return Some(ThrottleReason::BusyPartition(partition));
        }
        let connection = submission.caller.connection;
        let held = self.clients.get(&connection).copied().unwrap_or(0);
        (held
            >= self.tuning.client_share
                * self.shared_window().saturating_sub(self.shared.in_flight()))
        .then_some(ThrottleReason::BusyClient(connection))
    }

    /// Whether the lane's log has no room for this request. A tenant that fills it is stopped
    /// first.
    #[inline]
    pub fn log_is_full(&self, submission: &Submission, outlook: &Outlook, room: usize) -> bool {
        let is_greedy = |it: &Account| {
            it.has_neighbours() && it.logged_bytes() > room / self.tuning.log_quota_divisor
        };
        outlook.log_bytes > room / 2
            && !submission.is_urgent
            && (outlook.log_bytes > room
                || self.tenants.find(submission.caller.tenant).is_some_and(is_greedy))
    }

    /// What the request's partitions have reported that would hold it up.
    #[inline]
    fn health_issue(&self, submission: &Submission, flow: Flow) -> Option<ThrottleReason> {
        submission.partitions.iter().find_map(|&partition| {
            let HealthIssue::Partial { stuck, full, over_quota } =
                self.health.health_issue(partition)?
            else {
                return Some(ThrottleReason::Unavailable(partition));
            };
            let mut tags = submission.tags.iter().map(|used| match used.is_deposit {
                true => for_deposits(used.fingerprint),
                false => used.fingerprint,
            });
            if let Some(tag) = tags.find(|tag| stuck.binary_search(tag).is_ok()) {
                return Some(ThrottleReason::Stuck(partition, tag));
            }
            let mut others = submission.partitions.iter().filter(|&&to| to != partition);
            if let Some(&to) = others.find(|&&to| full.binary_search(&(to, flow)).is_ok()) {
                return Some(ThrottleReason::SentLogFull(partition, to));
            }
            let is_over = over_quota.iter().any(|it| [Tenant::ANYONE, flow.tenant].contains(it));
            (is_over && submission.recorded_on == Some(partition))
                .then_some(ThrottleReason::OverQuota(partition))
        })
    }

    /// Raises an admissible copy's allowance to the full one, if its tenant has room for that.
    ///
    /// Only a copy that cannot pass its allowance can be reported as *saved*, and never has to run
    /// again. So each tenant may have one such copy in flight *on credit*, without being charged
    /// for it unless it proves heavy. That covers every request of a caller who sends one at a
    /// time, unless its lenders could together send more than the full allowance. Beyond that, a
    /// caller who asks to hear *saved* is charged for a huge request while it can be, and is
    /// otherwise given the outcome instead.
    #[inline]
    pub fn raise_if_free(&mut self, submission: &Submission, charge: &mut Charge) {
        // With the full allowance, a light request could send the rows of a heavy one.
        let heavy = Flow { tenant: submission.caller.tenant, heavy: true };
        if charge.allowance == Allowance::FULL || self.health_issue(submission, heavy).is_some() {
            return;
        }
        let account = self.tenants.account(submission.caller.tenant);
        if account.has_credit(charge.since)
            && Class::of(charge.weight) != Class::Huge
            && submission.max_lent_bytes(Allowance::FULL) <= Allowance::FULL.bytes()
        {
            account.has_credit_out = true;
            (charge.allowance, charge.on_credit) = (Allowance::FULL, true);
        } else if submission.wait == Wait::Saved
            && let weight = submission.weight(Allowance::FULL)
            && account.has_room_for(weight, &self.turns, charge.since)
        {
            (charge.allowance, charge.weight) = (Allowance::FULL, weight);
        }
    }

    /// The request has no [`Admission::throttle_reason`].
    #[inline]
    pub fn enter(&mut self, submission: &Submission, charge: &Charge) {
        if submission.is_urgent {
            if submission.partitions.is_empty() {
                // The change is copied forward once for each partition that is down.
                let down = self.topology.all_partitions().filter(|&it| self.is_down(it)).count();
                self.undelivered_bytes[usize::from(submission.is_remedy)] +=
                    down * (submission.encoded.len() + SLICE_OVERHEAD_BYTES);
            }
            return self.catalog.enter(charge.weight);
        }
        let Flow { tenant, heavy } = charge.flow(submission);
        self.tenants.account(tenant).enter(&submission.partitions, charge.weight);
        if !heavy {
            self.shared.enter(charge.weight);
            self.adjust(submission, |load| *load += charge.weight);
        }
    }

    /// Ends a charge. `cost` is what the copy's run needed, if its execution result has come.
    #[inline]
    pub fn leave(
        &mut self,
        submission: &Submission,
        charge: Charge,
        cost: Option<Allowance>,
        now: Time,
        counters: &mut Counters,
    ) {
        if submission.is_urgent {
            return self.catalog.leave(charge.weight, 0);
        }
        let Flow { tenant, heavy } = charge.flow(submission);
        let account = self.tenants.account(tenant);
        account.has_credit_out &= !charge.on_credit;
        let done = cost.map_or(charge.weight, |cost| submission.weight(cost));
        let rests = account.rest_after(done, now - charge.since, now);
        counters.add(Event::FlowRested, usize::from(rests));
        account.leave(&submission.partitions, charge.weight, done);
        if !heavy {
            self.shared.leave(charge.weight, charge.weight);
            self.adjust(submission, |load| *load -= charge.weight);
        }
    }

    /// To be called when no request holds a charge. A charge that had leaked would narrow a window
    /// until the process restarts, and would show only as requests that are throttled for no
    /// reason.
    pub fn assert_drained(&mut self) {
        assert_eq!(self.shared.in_flight(), 0, "the shared window has leaked");
        assert_eq!(self.catalog.in_flight(), 0, "the catalog's window has leaked");
        assert!(self.keys.iter().all(|&loads| loads == [0; 2]), "a key's window has leaked");
        assert!(self.partitions.iter().all(|&load| load == 0), "a partition's window has leaked");
        self.clients.retain(|_, held| *held > 0);
        assert!(self.clients.is_empty(), "a client's window has leaked");
        assert!(self.tenants.are_drained(), "a tenant's share has leaked");
    }

    /// Notes what a run of this request needed, for the estimates of later ones.
    #[inline]
    pub fn learn(&mut self, submission: &Submission, needed: Allowance) {
        if let Some(account) = self.tenants.find_mut(submission.caller.tenant) {
            account.estimates.learn(submission.kind, needed, self.faded);
        }
    }

    /// Call it every few milliseconds while there are requests, and before each status broadcast.
    pub fn fade(&mut self, delay: OrderingDelay, truncation_point: Epoch, now: Time) {
        let tuning = &self.tuning;
        let wait = (tuning.target_ordering_delays * delay.usual)
            .clamp(tuning.min_shared_delay, tuning.max_shared_delay);
        let elapsed = now - std::mem::replace(&mut self.faded, now);
        self.shared.fade(kept_after(elapsed, wait));
        self.key_window = key_window(self.topology, delay.min, tuning);
        // A flood also slows the ordering, so if a tenant's target followed the usual delay, the
        // flood would widen its own window. The least delay is not affected.
        let target_delay = (tuning.target_ordering_delays * delay.min)
            .clamp(tuning.min_tenant_delay, tuning.max_tenant_delay);
        self.tenants.fade(elapsed, target_delay, truncation_point, now);
    }

    /// Even at its least, a stuck hot key leaves room for others.
    #[inline]
    fn shared_window(&self) -> u32 {
        self.shared.window(self.tuning.min_shared_window.max(2 * self.key_window))
    }

    /// Less than one client's share of the shared window, if there are other partitions to spare.
    #[inline]
    fn partition_window(&self) -> u32 {
        let own = self.tuning.key_windows_per_partition * self.key_window;
        if self.topology.partitions > 1 { own.min(self.shared_window() / 4 * 3) } else { own }
    }

    pub fn hear(
        &mut self,
        from: NodeId,
        StatusBroadcast { health_issues, flows, .. }: StatusBroadcast,
        context: &Context,
    ) {
        self.health.hear(from, health_issues, context.now);
        if self.undelivered_bytes != [0; 2] && self.first_down().is_none() {
            self.undelivered_bytes = [0; 2];
        }
        self.tenants.hear(from, if from == context.me { Vec::new() } else { flows }, context.now);
        self.clients.retain(|_, held| *held > 0);
    }

    #[inline]
    fn adjust(&mut self, submission: &Submission, change: impl Fn(&mut u32)) {
        for &key in &submission.written {
            (0..2).for_each(|row| change(&mut self.keys[cell(key, row)][row]));
        }
        for partition in &submission.partitions {
            change(&mut self.partitions[partition.index()]);
        }
        change(self.clients.entry(submission.caller.connection).or_default());
    }
}

impl ThrottleReason {
    /// The counter for this reason. The simulator's seeds must reach every one.
    pub fn event(self) -> Event {
        match self {
            ThrottleReason::NoLeader => Event::ThrottledNoLeader,
            ThrottleReason::LogFull => Event::ThrottledLogFull,
            ThrottleReason::Unavailable(_) => Event::ThrottledUnavailable,
            ThrottleReason::Stuck(..) => Event::ThrottledStuck,
            ThrottleReason::SentLogFull(..) => Event::ThrottledSentLogFull,
            ThrottleReason::OverQuota(_) => Event::ThrottledRecordQuota,
            ThrottleReason::HotKey(_) => Event::ThrottledHotKey,
            ThrottleReason::PartitionShare(_) => Event::ThrottledPartitionShare,
            ThrottleReason::Share(Class::Huge) => Event::ThrottledHugeShare,
            ThrottleReason::Share(_) => Event::ThrottledHeavyShare,
            ThrottleReason::BusyPartition(_) => Event::ThrottledBusyPartition,
            ThrottleReason::BusyClient(_) => Event::ThrottledBusyClient,
            ThrottleReason::BusyCatalog => Event::ThrottledBusyCatalog,
        }
    }

    pub fn refusal(self) -> Refusal {
        match self {
            ThrottleReason::Unavailable(partition) | ThrottleReason::Stuck(partition, _) => {
                Refusal::PartitionUnavailable(partition)
            }
            ThrottleReason::HotKey(_) => Refusal::HotKey,
            ThrottleReason::BusyClient(_) => Refusal::TooMany,
            ThrottleReason::PartitionShare(_) => Refusal::OverShare,
            ThrottleReason::Share(_) => Refusal::OverHeavyShare,
            ThrottleReason::OverQuota(partition) => Refusal::RecordQuota(partition),
            ThrottleReason::BusyPartition(_)
            | ThrottleReason::SentLogFull(..)
            | ThrottleReason::BusyCatalog
            | ThrottleReason::LogFull => Refusal::Overloaded,
            ThrottleReason::NoLeader => Refusal::NoLeader,
        }
    }

    /// How long a request waits for this reason to clear: enough to sit out a failover or a rest.
    pub fn max_wait(self, tuning: &AdmissionTuning) -> Duration {
        match self {
            ThrottleReason::NoLeader => tuning.max_leader_wait,
            // A caller who sends huge requests one at a time is not refused for its own rest.
            ThrottleReason::Share(Class::Huge) => tuning.max_rest + tuning.max_throttle_wait,
            _ => tuning.max_throttle_wait,
        }
    }

    /// For a person. `submission` is one that it holds up.
    pub fn describe(self, submission: &Submission) -> String {
        use lockstep_model::{
            message::{fingerprint, for_deposits},
            tag_of,
        };
        let key_with = |is_it: &dyn Fn(&[u8]) -> bool| {
            let keys =
                submission.txn().read_write_set.accesses.into_iter().map(|access| access.key);
            keys.into_iter().find(|key| is_it(key)).unwrap_or_default()
        };
        let caller = match submission.caller.tenant {
            Tenant::ANYONE => "a caller".into(),
            tenant => format!("token number {tenant}"),
        };
        match self {
            ThrottleReason::Unavailable(partition) => {
                format!("partition {partition} is down or far behind")
            }
            ThrottleReason::Stuck(_, tag) => {
                format!(
                    "`{}` is stuck behind another partition",
                    key_with(&|key| [tag, for_deposits(tag)].contains(&fingerprint(tag_of(key))))
                )
            }
            ThrottleReason::SentLogFull(partition, to) => {
                format!("partition {partition} keeps too many loans to partition {to} for {caller}")
            }
            ThrottleReason::Share(_) => {
                format!("{caller} has its share of expensive requests in flight")
            }
            ThrottleReason::PartitionShare(partition) => {
                format!("{caller} has its share of partition {partition}")
            }
            ThrottleReason::OverQuota(partition) => {
                format!(
                    "{caller} has used its quota of idempotency records on partition {partition}"
                )
            }
            ThrottleReason::BusyCatalog => "too many deploys are in flight".into(),
            ThrottleReason::HotKey(hot) => {
                format!("`{}` is a hot key", key_with(&|key| fingerprint(key) == hot))
            }
            ThrottleReason::BusyPartition(partition) => {
                format!("partition {partition} is overloaded")
            }
            ThrottleReason::BusyClient(_) => "a client has too many requests in flight".into(),
            ThrottleReason::LogFull => "the lane's log is full".into(),
            ThrottleReason::NoLeader => "no lane or no epoch leader is in touch".into(),
        }
    }
}

/// A key's window holds a short queue at its partition, and whatever is on its way there and back,
/// which takes about twice the ordering delay. Otherwise the network would limit a hot key's rate.
fn key_window(topology: Topology, ordering_delay: Duration, tuning: &AdmissionTuning) -> u32 {
    let queue = (tuning.key_window / u32::from(topology.lanes)).max(tuning.min_key_window);
    let on_the_way = queue as f32 * (2 * ordering_delay).div_duration_f32(tuning.key_queue_delay);
    (queue + on_the_way as u32).min(tuning.max_window / 4).max(queue)
}

#[inline]
fn cell(key: u64, row: usize) -> usize {
    (key >> (32 * row)) as usize % SKETCH_WIDTH
}

#[cfg(test)]
mod tests {
    use lockstep_model::txn::{Access, Draft, Op};

    use super::{
        super::{Wait, default_tuning},
        *,
    };

    fn admission(topology: Topology) -> Admission {
        Admission::new(
            topology.sequencers().next().unwrap(),
            topology,
            &Memory::of(Memory::MIN_BUDGET_BYTES),
            &default_tuning(),
        )
    }

    /// Admits the request, unless something is in its way.
    fn offer(admission: &mut Admission, submission: &Submission) -> Result<Charge, ThrottleReason> {
        let charge = admission.quote(submission, submission.min_allowance, Time::default());
        admission.throttle_reason(submission, &charge).map_or(Ok(()), Err)?;
        admission.enter(submission, &charge);
        Ok(charge)
    }

    #[test]
    fn wide_cross_partition_reads_go_a_few_at_a_time_and_hold_up_nobody_else() {
        let topology = Topology { partitions: 2, lanes: 1 };
        let read = |keys: u32| {
            let accesses = (0..keys).map(|key| Access::read(key.to_string())).collect();
            let txn = Draft { id: None, accesses, op: Op::Read }.seal(0).unwrap();
            Submission::new(&txn, topology, Wait::Outcome, Duration::ZERO, Default::default())
        };
        let (mut admission, wide) = (admission(topology), read(4096));
        let charges = [(); 4].map(|()| offer(&mut admission, &wide).unwrap());
        assert_eq!(offer(&mut admission, &wide).unwrap_err(), ThrottleReason::Share(Class::Huge));
        assert!(offer(&mut admission, &read(64)).is_ok());
        admission.leave(&wide, charges[0], None, Time::default(), &mut Counters::default());
        assert!(offer(&mut admission, &wide).is_ok());
    }

    #[test]
    fn a_request_is_weighed_and_given_credit_by_what_all_its_lenders_may_send() {
        let topology = Topology { partitions: 8, lanes: 1 };
        let tag_on = |partition| {
            let mut tags = (0..).map(|number| format!("{{{number}}}"));
            tags.find(|tag| topology.partition_of(tag.as_bytes()).0 == partition).unwrap()
        };
        let weight_and_credit = |partitions, prefix, id: Option<String>| {
            let access = |partition| Access { prefix, ..Access::read(tag_on(partition)) };
            let (id, accesses) = (id.map(Into::into), (0..partitions).map(access).collect());
            let txn = Draft { id, accesses, op: Op::Read }.seal(0).unwrap();
            let read =
                Submission::new(&txn, topology, Wait::Outcome, Duration::ZERO, Default::default());
            let mut admission = admission(topology);
            let mut charge = offer(&mut admission, &read).unwrap();
            admission.raise_if_free(&read, &mut charge);
            (read.weight(Allowance::FULL), charge.on_credit)
        };
        assert_eq!(weight_and_credit(2, true, None), (4096, true));
        assert_eq!(weight_and_credit(2, true, Some(tag_on(7))), (4096, true));
        assert_eq!(weight_and_credit(8, false, None), (4096, true));
        assert_eq!(weight_and_credit(8, true, None), (7 * 4096, false));
    }

    #[test]
    fn a_keys_window_holds_the_same_queue_however_long_the_way_to_it_is() {
        let (topology, tuning) = (Topology { partitions: 8, lanes: 4 }, default_tuning().admission);
        let window = |millis| key_window(topology, Duration::from_millis(millis), &tuning);
        assert_eq!([0, 25, 50, 500].map(window), [1024, 3072, 5120, 8192]);
    }

    #[test]
    fn the_shared_window_holds_a_longer_stretch_of_answers_where_ordering_is_slow() {
        let stretch_ms = |ordering_ms| {
            let mut admission = admission(Topology { partitions: 8, lanes: 4 });
            for millis in 0..3000 {
                let now = Time { micros: 1000 * millis };
                let usual = Duration::from_millis(ordering_ms);
                admission.fade(OrderingDelay { usual, min: usual }, Epoch(0), now);
                admission.shared.enter(100);
                admission.shared.leave(100, 100);
            }
            // The floor leaves room beside a hot key that is stuck, and so grows with its window.
            let floor = 2 * admission.key_window;
            (floor, (admission.shared_window() - floor).div_ceil(1000) * 10)
        };
        let (floors, stretches): (Vec<_>, Vec<_>) =
            [0, 15, 30, 50, 75].map(stretch_ms).into_iter().unzip();
        assert_eq!(floors, [2048, 4504, 6962, 10_240, 14_336]);
        assert_eq!(stretches, [60, 60, 120, 200, 190], "the last is cut off by the largest window");
    }

    #[test]
    fn a_partition_that_answers_nothing_leaves_its_callers_room_for_the_others() {
        for lanes in [1, 2, 4, 8] {
            let topology = Topology { partitions: 8, lanes };
            let writes = || {
                (0..).map(|key: u32| {
                    let accesses = vec![Access::write(key.to_string())];
                    let op = Op::Update { checks: Vec::new(), mutations: Vec::new() };
                    let txn = Draft { id: None, accesses, op }.seal(0).unwrap();
                    Submission::new(
                        &txn,
                        topology,
                        Wait::Outcome,
                        Duration::ZERO,
                        Default::default(),
                    )
                })
            };
            let slow = |write: &Submission| write.partitions[..] == [PartitionId(0)];
            let mut admission = admission(topology);
            for write in writes().filter(slow) {
                if offer(&mut admission, &write).is_err() {
                    break;
                }
            }
            let other = writes().find(|write| !write.partitions.contains(&PartitionId(0)));
            assert!(offer(&mut admission, &other.unwrap()).is_ok(), "{lanes} lanes");
        }
    }
}
