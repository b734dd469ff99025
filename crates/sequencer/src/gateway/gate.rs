//! Gates: each paces the work that enters the log for one processor, and shares that work fairly.
//!
//! Once ordered, a transaction must run. So an overload has to wait before the log, where it holds
//! no lock and can be refused. Every partition has a gate, which the leader of its lane keeps, and
//! gateways ask it for time (see `lines`). Each sequencer also keeps a gate for its own requests'
//! way to the log, where the wait is the time that its batches queue before they are ordered.
//!
//! - **Pace.** A gate adds what it grants to a backlog, which drains as time passes, and grants while
//!   that backlog is under the `target`. Charges are only estimates, so the backlog drains more
//!   slowly when the wait that is measured behind the gate passes the target too.
//!   A large grant may be an overestimate, so it holds back only other large ones, and what
//!   a long one did not need is given back.
//! - **Share.** Waiting flows are served by worst-case fair queueing (WF²Q+). A tenant's share follows
//!   its weight, and its flows divide that share equally, with all the hot ones counting as one. The gateways that carry a flow take turns,
//!   or go by age if it is heavy.
//! - **Rest.** A run is never interrupted, so a heavy one that is longer than the target delays every
//!   request behind it. Its tenant then pays for the excess once for each light request of the last
//!   half second, up to a limit, before its next long run. Beside little other traffic that is nothing.
//!   The rest is reckoned for the worst case, and cut short if the result comes sooner.
//!
//! Invariant: nothing here affects an outcome, and nothing need survive. Asks and grants are running
//! totals, so they can be lost or repeated, and any member of the lane can begin to keep a gate.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lockstep_model::{
    Event, NodeId, Tenant, Time, Weight,
    message::{Ask, Class, Flow, GateId, Grant, Order, Pace, StatusBroadcast},
    tuning::AdmissionTuning,
};

use crate::{context::Context, path::Urgency};

/// A long run is paid for at most this many times. That leaves a tenant about one of the longest a
/// second at each gate, which holds up a few percent of the other requests.
const MAX_REST_FACTOR: f32 = 32.0;
const MAX_HALVINGS_AT_ONCE: u32 = 3;
const MAX_LEARNED_HALVINGS: f32 = 4.0;
/// A tenant's light requests are spared a learned slowdown while they take under this fraction of
/// the time. So few cannot have caused it. They are spared in their share and in their room too, or
/// a flood beside them would hold them to its own slow pace.
const FLOOR_DIVISOR: u32 = 32;

/// The gates that this sequencer has been asked to keep.
#[derive(Default)]
pub struct Gates {
    gates: BTreeMap<GateId, Gate>,
    /// When some gate next has an ask to answer.
    due: Option<Time>,
}

#[derive(Default)]
struct Gate {
    id: GateId,
    has_asks: bool,
    was_waiting: bool,
    learned_halvings: f32,
    /// Of small grants, which drain first, and of large ones.
    backlog: [Duration; 2],
    drained_at: Time,
    /// The latest measurement, and when it was made.
    pace: Pace,
    measured_at: Time,
    flows: BTreeMap<Flow, Queue>,
    /// The time that a tenant of weight 1 would have had by now. A flow whose tag is later has had
    /// more than its share.
    virtual_time: Duration,
    /// The light requests of about the last half second, and when they were counted.
    light_requests: (f32, Time),
    rests_until: BTreeMap<Tenant, Time>,
    /// Token buckets for [`FLOOR_DIVISOR`], each of which is full again at that time.
    floors_until: BTreeMap<Tenant, Time>,
    /// For a sequencer's own gate: the other sequencers that have a tenant's long requests, and when each said so.
    other_keepers: BTreeMap<(Tenant, NodeId), Time>,
}

#[derive(Default)]
struct Queue {
    tag: Duration,
    weight: Weight,
    askers: VecDeque<Asker>,
}

struct Asker {
    node: NodeId,
    /// Its latest, except that `granted` is kept up to date.
    ask: Ask,
    heard: Time,
    is_owed_reply: bool,
    /// When its large grants will have drained. Nothing can be given back after that.
    large_until: Time,
    /// The excess of its last long grant, and how many times that was paid for.
    rested: (Duration, u32),
}

/// A grant that could come next, with its flow's tag after it and before.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Choice {
    tag: Duration,
    start: Duration,
    flow: Flow,
    /// Of its asker.
    place: usize,
    work: u64,
    run: Duration,
    /// By how much it may pass the target, if it is heavy.
    excess: Duration,
    is_trickle: bool,
    /// Whether there is a learned slowdown that it is spared.
    is_spared: bool,
}

impl Gates {
    fn gate(&mut self, id: GateId) -> &mut Gate {
        self.gates.entry(id).or_insert_with(|| Gate {
            id,
            pace: Pace::assumed(id),
            ..Gate::default()
        })
    }

    /// A long request holds up those of other sequencers too, so all those through which a tenant sends
    /// them share its allotment.
    pub fn hear_broadcast(&mut self, from: NodeId, broadcast: &StatusBroadcast, context: &Context) {
        if from != context.me {
            let gate = self.gate(GateId::Sequencer);
            gate.count_light(broadcast.light_requests, context.now);
            gate.other_keepers
                .extend(broadcast.long_senders.iter().map(|&it| ((it, from), context.now)));
        }
    }

    pub fn long_senders(&self) -> Vec<Tenant> {
        let own = self.gates.get(&GateId::Sequencer);
        own.iter().flat_map(|gate| gate.rests_until.keys().copied()).collect()
    }

    pub fn hear(&mut self, from: NodeId, asks: Vec<Ask>, now: Time) {
        asks.into_iter().for_each(|ask| self.gate(ask.gate).hear(from, ask, now));
        self.due = Some(now);
    }

    pub fn poll(&mut self, context: &mut Context) {
        if !self.due.is_some_and(|due| context.is_due(due)) {
            return;
        }
        let (now, tuning) = (context.now, context.tuning.sequencer.admission);
        let mut replies = BTreeMap::<(NodeId, bool), Vec<Grant>>::new();
        self.due = None;
        for (&gate, state) in self.gates.iter_mut().filter(|(_, state)| state.has_asks) {
            context.counters.add(Event::FlowRested, state.serve(now, &tuning));
            state.has_asks = false;
            let rests: Vec<_> =
                state.flows.keys().map(|&it| state.rest_ahead(it, now, &tuning)).collect();
            for ((&flow, queue), rest) in state.flows.iter_mut().zip(rests) {
                let waiting = queue.askers.iter().map(Asker::waiting).sum();
                state.has_asks |= waiting > 0;
                for Asker { node, ask, is_owed_reply, .. } in &mut queue.askers {
                    if std::mem::take(is_owed_reply) {
                        let grant = Grant { gate, flow, granted: ask.granted, waiting, rest };
                        replies.entry((*node, ask.is_urgent)).or_default().push(grant);
                    }
                }
            }
            state.was_waiting = state.has_asks;
            self.due = self.due.or(state.has_asks.then_some(now + tuning.target / 4));
        }
        for ((node, is_urgent), grants) in replies {
            let patience = context.tuning.sequencer.status.heartbeat_interval;
            let by = if is_urgent { now } else { now + patience };
            context.hold(node, Order::Grants(grants), Urgency::By(by));
        }
        self.due.inspect(|&due| context.wake_by(due));
    }

    /// Call it a few times a second.
    pub fn forget_idle(&mut self, now: Time, tuning: &AdmissionTuning) {
        for gate in self.gates.values_mut() {
            gate.rests_until.retain(|_, until| now - *until < tuning.traffic_memory);
            gate.floors_until.retain(|_, until| *until > now);
            gate.other_keepers.retain(|_, heard| now - *heard < tuning.traffic_memory);
            gate.flows.retain(|_, queue| {
                queue.askers.retain(|asker| now - asker.heard < tuning.traffic_memory);
                !queue.askers.is_empty()
            });
        }
    }
}

impl Gate {
    fn count_light(&mut self, count: u32, now: Time) {
        let (lately, counted_at) = self.light_requests;
        let lately = lately * (-2.0 * (now - counted_at).as_secs_f32()).exp();
        self.light_requests = ((lately + count as f32).min(MAX_REST_FACTOR), now);
    }

    fn hear(&mut self, node: NodeId, mut ask: Ask, now: Time) {
        if let Some((pace, age)) = ask.pace.filter(|&(_, age)| age <= now - self.measured_at) {
            (self.pace, self.measured_at) = (pace, now - age);
        }
        self.has_asks = true;
        self.count_light(if ask.flow.class == Class::Light { ask.requests } else { 0 }, now);
        let pace = self.pace_of(ask.flow);
        let queue = self.flows.entry(ask.flow).or_default();
        queue.weight = ask.weight;
        if queue.next().is_none() {
            queue.tag = queue.tag.max(self.virtual_time);
        }
        match queue.askers.iter_mut().find(|asker| asker.node == node) {
            Some(asker) => {
                // A first ask is answered by its grant. One that repeats must be told that it was heard.
                asker.is_owed_reply |= ask.granted < asker.ask.asked;
                // Totals go back only if the gateway has begun to count afresh.
                if ask.asked >= asker.ask.granted {
                    ask.granted = ask.granted.max(asker.ask.granted);
                }
                (asker.ask, asker.heard) = (ask, now);
                let spared = self.pace.at_worst(self.id).time_for(ask.unused).min(asker.rested.0);
                asker.rested.0 -= spared;
                self.rests_until
                    .entry(ask.flow.tenant)
                    .and_modify(|it| *it = *it - spared * asker.rested.1);
                let unused = pace.time_for(ask.unused).min(asker.large_until - now);
                asker.large_until = asker.large_until - unused;
                self.backlog[1] = self.backlog[1].saturating_sub(unused);
                queue.tag = queue.tag.saturating_sub(unused / ask.weight.0.get().into());
            }
            None => queue.askers.push_back(Asker {
                node,
                ask,
                heard: now,
                is_owed_reply: false,
                large_until: now,
                rested: Default::default(),
            }),
        }
    }

    /// Grants what there is room for, and returns how many grants were followed by a rest.
    fn serve(&mut self, now: Time, tuning: &AdmissionTuning) -> usize {
        let elapsed = now - std::mem::replace(&mut self.drained_at, now);
        let mut left = elapsed.mul_f32(self.speed(elapsed, tuning));
        let weights = self.active().map(|flows| u32::from(flows[0].1.weight.0.get())).sum::<u32>();
        self.virtual_time += left.min(self.backlog.iter().sum()) / weights.max(1);
        for backlog in &mut self.backlog {
            (*backlog, left) = (backlog.saturating_sub(left), left.saturating_sub(*backlog));
        }

        // Work that is known to be waiting leaves no room for a burst, whatever it was charged.
        self.backlog[0] = self.backlog[0].max(self.excess_wait(tuning).min(tuning.target * 7 / 8));

        let mut rests = 0;
        while let Some(choices) = self.choose(now, tuning) {
            for choice in choices {
                // Another flow of its tenant may just have used up the floor. It is then chosen anew.
                if choice.is_spared == self.is_spared(choice.flow, now, tuning)
                    && self.has_room(&choice, tuning)
                    && !self.stands_aside(&choice, now, tuning)
                {
                    rests += usize::from(self.grant(choice, now, tuning));
                }
            }
        }
        rests
    }

    /// Returns whether its tenant must rest now.
    fn grant(&mut self, choice: Choice, now: Time, tuning: &AdmissionTuning) -> bool {
        let Choice { tag, flow, place, work, run, excess, .. } = choice;
        let (times, is_spared) =
            (self.rest_factor(flow.tenant), self.is_in_floor(flow, now, tuning));
        let floor_divisor = self.floor_divisor(now);
        let queue = self.flows.get_mut(&flow).expect("it was chosen");
        let (asker, is_large) = (&mut queue.askers[place], run > tuning.target / 2);
        (asker.ask.granted, asker.is_owed_reply) = (asker.ask.granted + work, true);
        asker.large_until = asker.large_until.max(now) + run * u32::from(is_large);
        let floor_until = self.floors_until.entry(flow.tenant).or_default();
        *floor_until = (*floor_until).max(now) + run * floor_divisor * u32::from(is_spared);
        let spared_halvings = self.learned_halvings * f32::from(is_spared);
        self.backlog[usize::from(is_large)] += run.div_f32(spared_halvings.exp2());
        asker.rested = if excess.is_zero() { asker.rested } else { (excess, times) };
        queue.askers.rotate_left(place + 1);
        queue.tag = tag;
        if (excess * times).is_zero() {
            return false;
        }
        // A tenant that has been quiet may send a partition a few long requests at once. Its first
        // at each sequencer are already as many as there are sequencers.
        let credit = tuning.traffic_memory * u32::from(self.id != GateId::Sequencer);
        let until = self.rests_until.entry(flow.tenant).or_default();
        *until = (*until).max(now - credit) + excess * times;
        *until > now
    }

    /// See [`FLOOR_DIVISOR`].
    fn is_in_floor(&self, flow: Flow, now: Time, tuning: &AdmissionTuning) -> bool {
        let has_floor = self.floors_until.get(&flow.tenant) < Some(&(now + tuning.room));
        flow.class == Class::Light && flow.hot.is_none() && has_floor
    }

    /// Together the floors must take less than the gate drains at its slowest, or they would keep its
    /// backlog beyond the room of all other flows.
    fn floor_divisor(&self, now: Time) -> u32 {
        let tenants = self.floors_until.values().filter(|&&until| until > now).count() as u32;
        FLOOR_DIVISOR.max((tenants + 1) << MAX_HALVINGS_AT_ONCE)
    }

    fn is_spared(&self, flow: Flow, now: Time, tuning: &AdmissionTuning) -> bool {
        self.learned_halvings > 0.0 && self.is_in_floor(flow, now, tuning)
    }

    /// Heavy runs vary too much for an average to be safe. So the more light requests an
    /// underestimate would hold up, the nearer to the worst case they are charged.
    fn pace_of(&self, flow: Flow) -> Pace {
        let usual = self.pace.of(flow, self.id);
        let caution =
            self.light_requests.0 / MAX_REST_FACTOR * f32::from(flow.class == Class::Heavy);
        let margin_ns = self.pace.at_worst(self.id).unit_ns.saturating_sub(usual.unit_ns);
        Pace { unit_ns: usual.unit_ns + (margin_ns as f32 * caution) as u32, ..usual }
    }

    fn rest_factor(&self, tenant: Tenant) -> u32 {
        let keepers = 1 + self.other_keepers.keys().filter(|it| it.0 == tenant).count() as u32;
        keepers * self.light_requests.0.round() as u32
    }

    /// About how long the flow's tenant must rest before all that the flow has waiting is served.
    fn rest_ahead(&self, flow: Flow, now: Time, tuning: &AdmissionTuning) -> Duration {
        let askers = self.flows[&flow].askers.iter();
        let excesses = askers.map(|it| {
            let parts = it.waiting() / it.ask.largest.max(1);
            excess(self.pace, self.id, flow, it.ask.largest, tuning) * parts as u32
        });
        match (excesses.sum::<Duration>(), self.rests_until.get(&flow.tenant)) {
            (excess, Some(&until)) if !excess.is_zero() => {
                until + excess * self.rest_factor(flow.tenant) - now
            }
            _ => Duration::ZERO,
        }
    }

    fn has_room(&self, choice: &Choice, tuning: &AdmissionTuning) -> bool {
        let [small, large] = self.backlog;
        // A trickle need not wait for what a flood has been granted. Nor need a flow that is spared wait
        // for trickles, since a slowdown makes even those take long to drain.
        let room =
            tuning.target * if choice.is_spared { 3 } else { 1 + u32::from(choice.is_trickle) };
        small + large * u32::from(choice.run > tuning.target / 2) < room
    }

    /// Whether the flow has no claim for now, so that others need not leave room for it.
    fn stands_aside(&self, choice: &Choice, now: Time, tuning: &AdmissionTuning) -> bool {
        let is_resting = self.rests_until.get(&choice.flow.tenant) > Some(&now);
        match choice.flow.class {
            Class::Light => false,
            Class::Saved => is_resting || !self.has_room(choice, tuning),
            Class::Heavy => is_resting && !choice.excess.is_zero(),
        }
    }

    /// How fast the backlog drains. That halves at once for each `halving_wait` of measured wait, up
    /// to three times, so that a hiccup behind the gate does not shut it. Charges can be further out
    /// than that, above all at a sequencer's own gate. So while flows are waiting and it takes more than two halvings,
    /// the gate also learns a lasting slowdown.
    fn speed(&mut self, elapsed: Duration, tuning: &AdmissionTuning) -> f32 {
        let halvings = self.excess_wait(tuning).div_duration_f32(tuning.halving_wait);
        let error = if self.was_waiting { (halvings - 2.0).min(2.0) } else { -2.0 };
        let step = error * elapsed.div_duration_f32(8 * tuning.halving_wait);
        self.learned_halvings = (self.learned_halvings + step).clamp(0.0, MAX_LEARNED_HALVINGS);
        (-halvings.min(MAX_HALVINGS_AT_ONCE as f32) - self.learned_halvings).exp2()
    }

    /// A wait shrinks by itself unless more work comes, so an old measurement lapses.
    fn excess_wait(&self, tuning: &AdmissionTuning) -> Duration {
        let usual = tuning.usual_wait + (self.drained_at - self.measured_at);
        Duration::from_micros(self.pace.wait_us.into()).saturating_sub(usual)
    }

    /// By tenant, the flows that are waiting or are still using their share.
    fn active(&self) -> impl Iterator<Item = Vec<(Flow, &Queue)>> {
        let is_active = |it: &Queue| it.tag > self.virtual_time || it.next().is_some();
        let mut flows = self
            .flows
            .iter()
            .filter(move |(_, it)| is_active(it))
            .map(|(&flow, it)| (flow, it))
            .peekable();
        std::iter::from_fn(move || {
            let tenant = flows.peek()?.0.tenant;
            Some(std::iter::from_fn(|| flows.next_if(|(flow, _)| flow.tenant == tenant)).collect())
        })
    }

    /// The next grant of each flow that has room and is not ahead of its share, if there is any. Those
    /// that leave their flow least far ahead come first.
    fn choose(&mut self, now: Time, tuning: &AdmissionTuning) -> Option<Vec<Choice>> {
        let (quantum, mut choices) = (tuning.target / 8, Vec::new());
        for flows in self.active() {
            let hot = flows.iter().filter(|(flow, _)| flow.hot.is_some()).count();
            let shares = flows.len() - hot + hot.min(1);
            for &(flow, queue) in &flows {
                let Some(place) = queue.next() else { continue };
                // A large part is granted whole. If all gateways got theirs piece by piece, they
                // would complete them at the same moment.
                let (asker, pace) = (&queue.askers[place], self.pace_of(flow));
                let work = asker.waiting().min(asker.ask.largest.max(pace.work_in(quantum)));
                let run = pace.time_for(work);
                let excess = excess(self.pace, self.id, flow, work, tuning);
                let is_trickle = work == asker.waiting() && run < quantum;
                // A flow that has stood aside must not have saved up a claim.
                let start = queue.tag.max(self.virtual_time.saturating_sub(tuning.target));
                let sharers = shares * if flow.hot.is_some() { hot } else { 1 };
                let is_spared = self.is_spared(flow, now, tuning);
                let charged =
                    if is_spared { run.div_f32(self.learned_halvings.exp2()) } else { run };
                let tag = start + charged * sharers as u32 / queue.weight.0.get().into();
                choices.push(Choice {
                    tag,
                    start,
                    flow,
                    place,
                    work,
                    run,
                    excess,
                    is_trickle,
                    is_spared,
                });
            }
        }
        choices.retain(|choice| !self.stands_aside(choice, now, tuning));
        self.virtual_time = self.virtual_time.max(choices.iter().map(|it| it.start).min()?);
        choices.retain(|it| it.start <= self.virtual_time + quantum && self.has_room(it, tuning));
        choices.sort_unstable();
        Some(choices).filter(|choices| !choices.is_empty())
    }
}

fn excess(pace: Pace, gate: GateId, flow: Flow, work: u64, tuning: &AdmissionTuning) -> Duration {
    let run = pace.at_worst(gate).time_for(work) * u32::from(flow.class == Class::Heavy);
    run.saturating_sub(tuning.target)
}

impl Queue {
    /// Askers take turns, but heavy requests go in an order on which all gates agree. One that needs
    /// several gates would otherwise be last at one of them, and wait out every rest there.
    fn next(&self) -> Option<usize> {
        let waiting = self.askers.iter().enumerate().filter(|(_, asker)| asker.waiting() > 0);
        let age = |asker: &Asker| asker.ask.waits_since.map(|epoch| (epoch, asker.node));
        waiting.min_by_key(|(_, asker)| age(asker)).map(|(place, _)| place)
    }
}

impl Asker {
    fn waiting(&self) -> u64 {
        self.ask.asked - self.ask.granted
    }
}

#[test]
fn a_few_light_requests_are_spared_a_learned_slowdown_and_a_flood_is_not() {
    use lockstep_model::{LaneId, Settings, Topology, Zone};

    let (me, topology) =
        (NodeId::Sequencer(LaneId(0), Zone(0)), Topology { partitions: 1, lanes: 1 });
    let context = Context::new(me, topology, Settings::default(), 1, Time::default());
    let tuning = context.tuning.sequencer.admission;
    let flow = Flow { tenant: Tenant(2), kind: 0, class: Class::Light, hot: None };
    // A unit takes a microsecond, and the wait behind the gate stays long for ten seconds.
    let pace = Some((Pace { wait_us: 200_000, unit_ns: 1000 }, Duration::ZERO));
    let percent_granted = |units_per_ms: u64| {
        let mut gate = Gate { id: GateId::Sequencer, was_waiting: true, ..Gate::default() };
        for millis in 1..=10_000 {
            let now = Time::default() + Duration::from_millis(millis);
            let ask = Ask {
                gate: gate.id,
                flow,
                weight: Weight::default(),
                asked: millis * units_per_ms,
                granted: 0,
                largest: 0,
                waits_since: None,
                requests: 1,
                unused: 0,
                pace,
                is_urgent: true,
            };
            gate.hear(me, ask, now);
            gate.serve(now, &tuning);
        }
        assert_eq!(gate.learned_halvings, MAX_LEARNED_HALVINGS);
        gate.flows[&flow].askers[0].ask.granted / (100 * units_per_ms)
    };
    assert_eq!(percent_granted(20), 100);
    assert!(percent_granted(500) < 20);
}

#[test]
fn a_few_light_requests_are_spared_a_learned_slowdown_beside_a_flood_too() {
    use lockstep_model::{LaneId, Settings, Topology, Zone};

    let (me, topology) =
        (NodeId::Sequencer(LaneId(0), Zone(0)), Topology { partitions: 1, lanes: 1 });
    let context = Context::new(me, topology, Settings::default(), 1, Time::default());
    let tuning = context.tuning.sequencer.admission;
    let modest = Flow { tenant: Tenant(2), kind: 0, class: Class::Light, hot: None };
    let flood = |class| Flow { tenant: Tenant(3), class, ..modest };
    // A unit takes a microsecond, so the modest flow asks for a fiftieth of the time.
    let pace = Some((Pace { wait_us: 200_000, unit_ns: 1000 }, Duration::ZERO));
    let mut gate = Gate { id: GateId::Sequencer, was_waiting: true, ..Gate::default() };
    for millis in 1..=10_000 {
        let now = Time::default() + Duration::from_millis(millis);
        for (flow, units_per_ms) in
            [(modest, 20), (flood(Class::Light), 500), (flood(Class::Heavy), 500)]
        {
            let ask = Ask {
                gate: gate.id,
                flow,
                weight: Weight::default(),
                asked: millis * units_per_ms,
                granted: 0,
                largest: 0,
                waits_since: None,
                requests: 1,
                unused: 0,
                pace,
                is_urgent: true,
            };
            gate.hear(me, ask, now);
        }
        gate.serve(now, &tuning);
        let waited = Duration::from_millis(gate.flows[&modest].askers[0].waiting() / 20);
        assert!(waited < tuning.max_throttle_wait, "it would be refused after {millis} ms");
    }
    assert_eq!(gate.learned_halvings, MAX_LEARNED_HALVINGS);
    let granted = |class| gate.flows[&flood(class)].askers[0].ask.granted;
    assert!(
        granted(Class::Light) + granted(Class::Heavy) < 10_000_000 / 20,
        "the flood got through"
    );
    assert!(granted(Class::Heavy) > 10_000, "the flood's heavy requests starved");
}

#[cfg(test)]
mod tests {
    use lockstep_model::{LaneId, Settings, Topology, Zone};

    use super::*;

    fn light(tenant: u32, kind: u8) -> Flow {
        Flow { tenant: Tenant(tenant), kind, class: Class::Light, hot: None }
    }

    /// Keeps a gate at its slowest for 10 s. `work_at` gives what the flows ask for in each millisecond,
    /// in microseconds. Returns each flow's longest wait for a grant, in milliseconds.
    fn longest_waits(work_at: impl Fn(u64) -> Vec<(Flow, u64)>) -> BTreeMap<Flow, u64> {
        let (me, topology) =
            (NodeId::Sequencer(LaneId(0), Zone(0)), Topology { partitions: 1, lanes: 1 });
        let context = Context::new(me, topology, Settings::default(), 1, Time::default());
        let pace = Some((Pace { wait_us: 200_000, unit_ns: 1000 }, Duration::ZERO));
        let mut gate = Gate { id: GateId::Sequencer, was_waiting: true, ..Gate::default() };
        let mut waits = BTreeMap::<Flow, (u64, u64, u64)>::new();
        for millis in 1..=10_000 {
            let now = Time::default() + Duration::from_millis(millis);
            for (flow, work) in work_at(millis) {
                let asked = work + gate.flows.get(&flow).map_or(0, |it| it.askers[0].ask.asked);
                let ask = Ask {
                    gate: gate.id,
                    flow,
                    weight: Weight::default(),
                    asked,
                    granted: 0,
                    largest: 0,
                    waits_since: None,
                    requests: 1,
                    unused: 0,
                    pace,
                    is_urgent: true,
                };
                gate.hear(me, ask, now);
            }
            gate.serve(now, &context.tuning.sequencer.admission);
            for (&flow, queue) in &gate.flows {
                let ((granted, wait, longest), asker) =
                    (waits.entry(flow).or_default(), &queue.askers[0]);
                *wait = if asker.waiting() > 0 && asker.ask.granted == *granted {
                    *wait + 1
                } else {
                    0
                };
                (*granted, *longest) = (asker.ask.granted, (*longest).max(*wait));
            }
        }
        waits.into_iter().map(|(flow, (.., longest))| (flow, longest)).collect()
    }

    /// The longest waits of a modest light flow, and of a heavy one that sends a request a second.
    fn waits_beside_light_floods(tenants: u32, kinds: u8, work_per_ms: u64) -> [u64; 2] {
        let heavy = |tenant| Flow { class: Class::Heavy, ..light(tenant, 0) };
        let (modest, rare) = (light(100, 0), heavy(101));
        let waits = longest_waits(|millis| {
            let mut work = vec![(modest, 10), (heavy(1), 500)];
            if millis >= 3000 {
                let floods =
                    (2..2 + tenants).flat_map(|it| (0..kinds).map(move |kind| light(it, kind)));
                work.extend(floods.map(|flow| (flow, work_per_ms)));
                work.extend((millis % 1000 == 10).then_some((rare, 100)));
            }
            work
        });
        [waits[&modest], waits[&rare]]
    }

    #[test]
    fn a_flood_of_many_procedures_has_only_one_floor() {
        let waits = waits_beside_light_floods(1, 200, 50);
        assert!(waits.iter().all(|&millis| millis < 400), "{waits:?}");
    }

    #[test]
    fn the_floors_of_many_tokens_do_not_shut_out_the_flows_that_are_not_spared() {
        for waits in [waits_beside_light_floods(16, 1, 30), waits_beside_light_floods(8, 20, 500)] {
            assert!(waits.iter().all(|&millis| millis < 400), "{waits:?}");
        }
    }
}

#[test]
fn gates_agree_on_the_next_heavy_request_in_whatever_order_they_heard_the_askers() {
    use lockstep_model::{Epoch, LaneId, Zone};

    let flow = Flow { tenant: Tenant(2), kind: 0, class: Class::Heavy, hot: None };
    let node = |zone| NodeId::Sequencer(LaneId(0), Zone(zone));
    let waits_since = [7, 5, 5].map(Epoch);
    for zones in [[0, 1, 2], [2, 1, 0], [1, 0, 2]] {
        let mut gate = Gate::default();
        for zone in zones {
            let ask = Ask {
                gate: gate.id,
                flow,
                weight: Weight::default(),
                asked: 1000,
                granted: 0,
                largest: 1000,
                waits_since: Some(waits_since[usize::from(zone)]),
                requests: 1,
                unused: 0,
                pace: None,
                is_urgent: true,
            };
            gate.hear(node(zone), ask, Time::default());
        }
        let queue = &gate.flows[&flow];
        assert_eq!(queue.askers[queue.next().unwrap()].node, node(1));
    }
}
