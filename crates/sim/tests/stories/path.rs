//! Stories about the message path: its hops and frames, and its way around slow or dead machines.
//!
//! The waits are in simulated time, so they do not depend on the machine that runs the test.

use std::time::Duration;

use enum_map::EnumMap;
use lockstep_model::{
    Counters, Event, LaneId, NodeId, PartitionId, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{Costs, Kind, MS, Micros, SECOND, Scenario, Slowness, World};

use crate::cases::play_each;

const TOPOLOGY: Topology = Topology { lanes: 3, partitions: 6 };
const FOR_GOOD: Micros = 3600 * SECOND;
/// Answers are looked for this often.
const STEP_US: Micros = 250;
const STRAGGLER_GAP_US: Micros = 25 * MS;
const STUTTER: Slowness = Slowness::Stutter(10 * MS);
const SLOWNESSES: [Slowness; 3] = [Slowness::Disk(10 * MS), Slowness::Links(4 * MS), STUTTER];

fn scenario() -> Scenario {
    scenario_of(1)
}

/// The background load only deploys the module, and writes now and then.
fn scenario_of(seed: u64) -> Scenario {
    let mut scenario = Scenario::calm(seed, TOPOLOGY);
    scenario.kinds = EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
    (scenario.link_us, scenario.request_gap_us) = (400, 50 * MS);
    scenario.settings.checkpoint_interval = Duration::from_secs(2);
    scenario
}

/// Trades between players of different lanes. No player trades twice, so none waits for a lock.
struct Market {
    world: World,
    random: fastrand::Rng,
    trades_per_ms: u64,
    /// By lane: its last known leader.
    routes: Vec<NodeId>,
    /// Whether the clients keep their routes when a leader changes.
    keeps_routes: bool,
    has_ids: bool,
    stragglers: Option<Stragglers>,
    /// Its followers have slow links for 5 ms in every 50.
    late_lane: Option<LaneId>,
}

/// Writes that enter at followers, whose batches may cross their lane's handover. Only one can do
/// that: they go one at a time, and once one has been sent again, they avoid the slow leaders.
struct Stragglers {
    slow: Vec<NodeId>,
    resubmitted_before: u64,
    last: Option<SubmissionId>,
}

/// What happened while some trades were sent.
struct Period {
    /// Sorted.
    waits_us: Vec<Micros>,
    uncommitted: usize,
    counters: [Counters; 2],
    /// Of the sequencer that sent the most.
    frames_per_tick: u64,
    /// The frames and the syncs of all sequencers together. A pong must leave at once, and does not count.
    totals_per_tick: [u64; 2],
}

impl Market {
    fn open(scenario: Scenario) -> Market {
        let mut world = World::new(scenario);
        world.demand_serving();
        world.run_for(2 * SECOND);
        world.demand_module();
        let routes = TOPOLOGY.all_lanes().map(|lane| NodeId::Sequencer(lane, Zone(0))).collect();
        let random = fastrand::Rng::with_seed(1);
        let (keeps_routes, stragglers) = (false, None);
        let mut market = Market {
            world,
            random,
            trades_per_ms: 1,
            routes,
            keeps_routes,
            has_ids: true,
            late_lane: None,
            stragglers,
        };
        market.trade(SECOND);
        market
    }

    fn player(&mut self) -> (String, LaneId) {
        let tag = format!("{{player{}}}", self.random.u64(..));
        let lane = TOPOLOGY.dispatcher_of(TOPOLOGY.partition_of(tag.as_bytes()));
        (tag, lane)
    }

    /// As a client does, names the buyer in the id, and picks the leader of the buyer's lane.
    fn next_trade(&mut self) -> (NodeId, Draft) {
        let (buyer, lane) = self.player();
        let mut players = std::iter::repeat_with(|| self.player());
        let (seller, _) = players.find(|(_, other)| *other != lane).unwrap();
        let accesses = vec![Access::write(&*buyer), Access::write(&*seller)];
        let (id, args) = (self.has_ids.then(|| buyer.clone().into()), [buyer, seller, "0".into()]);
        let (module, procedure) = ("shop".into(), "transfer".into());
        let op = Op::Call { module, procedure, args: args.map(Into::into).into(), discover: false };
        let via = &mut self.routes[lane.index()];
        *via = self.world.lane_leader(lane).filter(|_| !self.keeps_routes).unwrap_or(*via);
        (*via, Draft { id, accesses, op })
    }

    fn send_straggler(&mut self) {
        let Market { world, random, stragglers: Some(stragglers), .. } = self else { return };
        match stragglers.last.map(|it| world.answer(it)) {
            Some(None) => return,
            Some(Some(answer)) => assert!(matches!(answer, Answer::Decided(_, Ok(_)))),
            None => {}
        }
        let lane = LaneId(random.u16(..TOPOLOGY.lanes));
        let Some(leader) = world.lane_leader(lane) else { return };
        let has_crossed =
            world.tally().counters.get(Event::Resubmitted) > stragglers.resubmitted_before;
        if !(has_crossed && stragglers.slow.contains(&leader)) {
            let via = NodeId::Sequencer(lane, leader.zone().plus(random.u32(1..=2)));
            let put = Mutation::Put(format!("{{note{}}}", random.u64(..)).into(), "text".into());
            let op = Op::Update { checks: Vec::new(), mutations: vec![put] };
            let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
            stragglers.last = Some(world.submit(via, &txn, Wait::Outcome, 5 * SECOND));
        }
    }

    /// Sends trades for this long, and waits for their answers.
    fn trade(&mut self, span_us: Micros) -> Period {
        let (before, end) = (self.world.tally().counters, self.world.now() + span_us);
        let (mut open, mut waits_us, mut uncommitted) = (Vec::new(), Vec::new(), 0);
        let (mut frames, mut totals) = (0, [0; 2]);
        self.world.take_traffic();
        while self.world.now() < end || !open.is_empty() {
            for _ in 0..if self.world.now() < end { self.trades_per_ms } else { 0 } {
                if self.random.u64(..MS) < STEP_US {
                    let (via, draft) = self.next_trade();
                    let txn = self.world.seal(draft);
                    let submission_id = self.world.submit(via, &txn, Wait::Outcome, 5 * SECOND);
                    open.push((submission_id, self.world.now()));
                }
            }
            if self.stragglers.is_some() && self.random.u64(..STRAGGLER_GAP_US) < STEP_US {
                self.send_straggler();
            }
            if let Some(lane) = self.late_lane.filter(|_| self.world.now() % (50 * MS) < STEP_US) {
                for zone in [1, 2].map(|steps| self.leader(lane.0).zone().plus(steps)) {
                    self.world.slow_down(
                        NodeId::Sequencer(lane, zone),
                        Slowness::Links(4 * MS),
                        5 * MS,
                    );
                }
            }
            self.world.run_for(STEP_US);
            open.retain(|&(submission_id, sent)| {
                match self.world.answer(submission_id) {
                    None => return true,
                    Some(Answer::Decided(_, Ok(_))) => waits_us.push(self.world.now() - sent),
                    Some(_) => uncommitted += 1,
                }
                false
            });
            if self.world.now() == end {
                let traffic = self.world.take_traffic();
                frames = TOPOLOGY.sequencers().map(|node| traffic[&node].frames).max().unwrap();
                for it in TOPOLOGY.sequencers().map(|node| &traffic[&node]) {
                    totals = [totals[0] + it.frames - it.pong_frames, totals[1] + it.syncs];
                }
            }
        }
        waits_us.sort_unstable();
        let (counters, ticks) = ([before, self.world.tally().counters], span_us / (5 * MS));
        let (frames_per_tick, totals_per_tick) = (frames / ticks, totals.map(|it| it / ticks));
        let period = Period { waits_us, uncommitted, counters, frames_per_tick, totals_per_tick };
        println!("{period}");
        period
    }

    fn leader(&self, lane: u16) -> NodeId {
        self.world.lane_leader(LaneId(lane)).expect("the lane has a leader")
    }
}

impl Period {
    fn percentile_us(&self, percent: usize) -> Micros {
        self.waits_us[(self.waits_us.len() - 1) * percent / 100]
    }

    fn count(&self, event: Event) -> u64 {
        self.counters[1].get(event) - self.counters[0].get(event)
    }

    #[track_caller]
    fn assert_as_quick_as(&self, healthy: &Period) {
        assert_eq!(self.uncommitted, 0, "{self}");
        let bound_us = healthy.percentile_us(99) * 5 / 4 + 2 * MS;
        assert!(self.percentile_us(99) <= bound_us, "{self}\nwhen healthy: {healthy}");
    }
}

impl std::fmt::Display for Period {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        use Event::*;
        let Period { uncommitted, frames_per_tick, .. } = self;
        let [median, p99, max] = [50, 99, 100].map(|percent| self.percentile_us(percent));
        write!(f, "median {median} us, p99 {p99}, longest {max}, {uncommitted} not committed, ")?;
        write!(f, "{frames_per_tick} frames a tick")?;
        let events = [HandedOver, Elected, Resubmitted, SourceChanged, Hedged];
        let events = events.into_iter().chain([RowSetsWanted, PartsPulled, EpochsPulled]);
        let mut counts = events.map(|it| (it, self.count(it))).filter(|(_, count)| *count > 0);
        counts.try_for_each(|(event, count)| write!(f, ", {count} {event:?}"))
    }
}

/// Each slowness, with a seed.
fn each_slowness() -> impl Iterator<Item = (Slowness, u64)> {
    SLOWNESSES.into_iter().map(|it| (it, 1))
}

/// A stutter hits samples by chance, so it is played on more seeds: `STUTTER_SEEDS=2..300` chooses them.
fn stutters() -> impl Iterator<Item = (Slowness, u64)> {
    let seeds = std::env::var("STUTTER_SEEDS").unwrap_or("2..21".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    seeds.map(|seed| (STUTTER, seed))
}

/// Slows the chosen machines in each way. They lead `groups` groups at most.
fn slow_machines_are_routed_around(
    ways: impl Iterator<Item = (Slowness, u64)>,
    groups: u64,
    choose: impl Fn(&Market) -> Vec<NodeId> + Sync,
) {
    let cases = ways.flat_map(|it| [(it, false), (it, true)]);
    play_each(cases, |((slowness, seed), has_stragglers)| {
        let mut market = Market::open(scenario_of(seed));
        let (healthy, slow) = (market.trade(SECOND), choose(&market));
        println!("{slow:?} get {slowness:?}");
        slow.iter().for_each(|&node| market.world.slow_down(node, slowness, FOR_GOOD));

        // Trades enter at the leaders, which must send nothing twice. The background load would
        // enter at followers too, and any number of its requests could then cross a handover.
        TOPOLOGY.sequencers().for_each(|node| market.world.reserve(node, 3 * SECOND));
        let resubmitted_before = market.world.tally().counters.get(Event::Resubmitted);
        market.stragglers =
            has_stragglers.then_some(Stragglers { slow, resubmitted_before, last: None });
        let resubmitted = |market: &Market, node| {
            market.world.sequencer_status(node).unwrap().counters.get(Event::Resubmitted)
        };
        let before: Vec<_> =
            TOPOLOGY.sequencers().map(|it| (it, resubmitted(&market, it))).collect();
        let leaders: Vec<_> = (0..TOPOLOGY.lanes).map(|lane| market.leader(lane)).collect();
        let handover = market.trade(3 * SECOND);
        market.stragglers = None;
        assert_eq!(handover.uncommitted, 0);
        assert!(handover.count(Event::Resubmitted) <= u64::from(has_stragglers), "{handover}");
        for ((lane, leader), members) in (0..).zip(leaders).zip(before.chunks(3)) {
            let again =
                members.iter().map(|&(node, count)| (node, resubmitted(&market, node) - count));
            let may_cross = has_stragglers && market.leader(lane) != leader;
            assert!(again.clone().any(|it| it == (leader, 0)), "{leader}: {handover}");
            assert!(
                again.map(|it| it.1).sum::<u64>() <= may_cross.into(),
                "lane {lane}: {handover}"
            );
        }
        assert!((1..=groups).contains(&handover.count(Event::HandedOver)), "{handover}");
        assert_eq!(handover.count(Event::Elected), handover.count(Event::HandedOver));

        let after = market.trade(2 * SECOND);
        after.assert_as_quick_as(&healthy);
        assert_eq!(after.count(Event::Elected), 0);
    });
}

#[test]
fn a_slow_lane_leader_hands_over_and_no_caller_feels_it() {
    slow_machines_are_routed_around(each_slowness(), 1, |market| {
        let mut leaders = (0..TOPOLOGY.lanes).map(|lane| market.leader(lane));
        vec![leaders.find(|&node| Some(node) != market.world.epoch_leader()).unwrap()]
    });
}

#[test]
fn a_slow_epoch_leader_hands_over_and_no_caller_feels_it() {
    slow_machines_are_routed_around(each_slowness(), 2, |market| {
        vec![market.world.epoch_leader().unwrap()]
    });
}

/// If each zone were a pipeline, all three would be slow.
fn one_of_each_lane_and_zone(market: &Market) -> Vec<NodeId> {
    let first = market.leader(0).zone();
    TOPOLOGY.all_lanes().map(|it| NodeId::Sequencer(it, first.plus(it.0 as _))).collect()
}

#[test]
fn a_slow_member_of_each_lane_in_each_zone_leaves_one_quick_pipeline() {
    slow_machines_are_routed_around(each_slowness(), 4, one_of_each_lane_and_zone);
}

#[test]
fn a_slow_member_of_each_lane_is_routed_around_however_it_stutters() {
    slow_machines_are_routed_around(stutters(), 4, one_of_each_lane_and_zone);
}

/// The links are longer than the time between two batches, so some are always on their way.
#[test]
fn a_followers_batches_that_cross_a_handover_are_sent_again_without_a_timeout() {
    let mut market = Market { trades_per_ms: 4, keeps_routes: true, ..Market::open(scenario()) };
    let mut lanes = 0..TOPOLOGY.lanes;
    let lane = lanes.find(|&it| Some(market.leader(it)) != market.world.epoch_leader()).unwrap();
    let slow = market.leader(lane);
    market.routes[usize::from(lane)] = NodeId::Sequencer(LaneId(lane), slow.zone().plus(1));
    market.world.slow_down(slow, Slowness::Links(4 * MS), FOR_GOOD);

    let handover = market.trade(3 * SECOND);
    assert_eq!((handover.uncommitted, handover.count(Event::HandedOver)), (0, 1), "{handover}");
    assert!((1..=40).contains(&handover.count(Event::Resubmitted)), "{handover}");
    // A batch is not overdue until 40 ms have passed.
    assert!(handover.percentile_us(100) < 40 * MS, "{handover}");
}

fn leadership_stays_put(ways: impl Iterator<Item = (Slowness, u64)>) {
    play_each(ways, |(slowness, seed)| {
        let mut market = Market::open(scenario_of(seed));
        TOPOLOGY.sequencers().for_each(|node| market.world.slow_down(node, slowness, FOR_GOOD));
        // For a moment, one member's figures show the change and another's do not.
        assert!(market.trade(3 * SECOND).count(Event::HandedOver) <= 4);
        let later = market.trade(10 * SECOND);
        assert_eq!((later.uncommitted, later.count(Event::Elected)), (0, 0), "{slowness:?}");
    });
}

#[test]
fn leadership_stays_put_while_all_members_are_equally_slow() {
    leadership_stays_put(each_slowness());
}

#[test]
fn leadership_stays_put_however_it_stutters() {
    leadership_stays_put(stutters());
}

/// Whoever leads becomes the slowest, so no handover helps. Each member finds that out once.
#[test]
fn a_slowness_that_follows_the_leader_moves_the_lead_only_twice() {
    let (mut market, mut handovers) = (Market::open(scenario()), 0);
    for _ in 0..100 {
        let leader = market.leader(1);
        market.world.slow_down(leader, Slowness::Disk(10 * MS), 200 * MS);
        handovers += market.trade(200 * MS).count(Event::HandedOver);
    }
    assert_eq!(handovers, 2);
}

#[test]
fn in_an_overload_a_leader_hands_over_only_if_it_is_slower_than_the_other_leaders() {
    let handovers_with = |slow_lanes: u16| {
        let costs = Costs { transaction_ns: 400_000, ..Costs::REALISTIC };
        let mut market =
            Market { trades_per_ms: 16, ..Market::open(Scenario { costs, ..scenario() }) };
        market.has_ids = false;
        assert!(market.trade(SECOND).uncommitted > 0);
        for lane in 0..slow_lanes {
            market.world.slow_down(market.leader(lane), Slowness::Links(4 * MS), FOR_GOOD);
        }
        market.trade(3 * SECOND).count(Event::HandedOver)
    };
    assert_eq!(handovers_with(TOPOLOGY.lanes), 0);
    assert!(handovers_with(1) > 0);
}

#[test]
fn a_slow_leader_gives_way_though_both_its_siblings_have_had_hiccups() {
    play_each(SLOWNESSES, |slowness| {
        let mut market = Market::open(scenario());
        let healthy = market.trade(SECOND);
        for _ in 0..2 {
            market.world.slow_down(market.leader(1), Slowness::Disk(40 * MS), 1500 * MS);
            assert!(market.trade(6 * SECOND).count(Event::HandedOver) > 0);
        }
        let slow = market.leader(1);
        market.world.slow_down(slow, slowness, FOR_GOOD);
        market.trade(3 * SECOND);
        assert_ne!(market.leader(1), slow, "{slowness:?}");
        market.trade(SECOND).assert_as_quick_as(&healthy);
    });
}

#[test]
fn a_lane_with_a_slow_majority_is_ordered_through_another_until_it_recovers() {
    let mut market = Market::open(scenario());
    let healthy = market.trade(SECOND);
    // Neither of these two holds the epoch log.
    let slow = [0, 1].map(|zone| NodeId::Sequencer(LaneId(1), Zone(zone)));
    slow.iter().for_each(|&it| market.world.slow_down(it, Slowness::Disk(40 * MS), 6 * SECOND));
    assert_eq!(market.trade(4 * SECOND).uncommitted, 0);
    let diverted = market.trade(SECOND);
    diverted.assert_as_quick_as(&healthy);
    assert!(diverted.count(Event::Diverted) > 0);

    market.trade(4 * SECOND);
    assert_eq!(market.trade(SECOND).count(Event::Diverted), 0);
}

#[test]
fn the_quicker_follower_succeeds_a_dead_leader() {
    for steps in [1, 2] {
        let mut market = Market::open(scenario());
        let leader = market.leader(1);
        let [slow, quick] =
            [steps, 3 - steps].map(|it| NodeId::Sequencer(LaneId(1), leader.zone().plus(it)));
        market.world.slow_down(slow, Slowness::Links(2 * MS), FOR_GOOD);
        market.trade(2 * SECOND);
        market.world.kill(leader, FOR_GOOD);
        market.world.run_for(300 * MS);
        assert_eq!(market.leader(1), quick);
        assert_eq!(market.trade(300 * MS).uncommitted, 0);
    }
}

#[test]
fn across_regions_a_trade_takes_one_long_round_trip_and_outlives_the_callers_zone() {
    const ROUND_TRIP_US: Micros = 30 * MS;
    let mut scenario = Scenario { zone_distance_us: ROUND_TRIP_US / 2, ..scenario() };
    scenario.settings.home_zone = Zone(1);
    let mut market = Market::open(scenario);
    let zones = |market: &Market| [0, 1, 2].map(|lane| market.leader(lane).zone().0);
    market.trade(5 * SECOND);
    let settled = market.trade(SECOND);
    assert_eq!((zones(&market), settled.count(Event::Elected)), ([1; 3], 0));
    assert!(settled.percentile_us(99) < 2 * ROUND_TRIP_US, "{settled}");

    for node in TOPOLOGY.sequencers().chain(TOPOLOGY.replicas()).filter(|it| it.zone() == Zone(1)) {
        market.world.kill(node, FOR_GOOD);
    }
    market.world.run_for(300 * MS);
    assert_eq!(zones(&market), [2; 3]);
    market.trade(5 * SECOND);
    let after = market.trade(SECOND);
    assert!(after.uncommitted == 0 && after.percentile_us(99) < 2 * ROUND_TRIP_US, "{after}");
}

#[test]
fn a_trade_across_lanes_makes_nine_hops() {
    let median_us = |distance_us| {
        let mut market = Market::open(Scenario { distance_us, ..scenario() });
        let period = market.trade(SECOND);
        let repairs = [Event::RowSetsWanted, Event::PartsPulled, Event::SourceChanged];
        assert_eq!((period.uncommitted, repairs.map(|it| period.count(it))), (0, [0; 3]));
        period.percentile_us(50)
    };
    let near_us = median_us(0);
    // The longer distances are beyond what the timers assume until they have measured it.
    for distance_us in [1500, 3 * MS, 6 * MS, 12 * MS] {
        let hops = (median_us(distance_us) - near_us) as f64 / distance_us as f64;
        assert!(hops < 9.5, "{hops} hops of {distance_us} us");
    }
}

/// In one tick of ten, a lane's commit takes 4 to 8 ms longer, and misses its epoch.
#[test]
fn a_lane_that_is_late_now_and_then_does_not_wait_for_the_next_tick() {
    let mut market =
        Market { trades_per_ms: 4, ..Market::open(Scenario { link_us: 100, ..scenario() }) };
    let healthy = market.trade(SECOND);
    market.late_lane = Some(LaneId(1));
    let late = market.trade(3 * SECOND);
    assert!(late.percentile_us(99) <= healthy.percentile_us(99) + 3 * MS, "{late}\n{healthy}");
}

/// Heartbeats and returns take no frames of their own, and a follower's copies no sync.
#[test]
fn a_steady_tick_takes_few_frames_and_syncs() {
    // Ticks are counted in true time, and a fast clock has a fifth more.
    let scenario = Scenario { link_us: 100, max_drift_per_mille: 1, ..scenario() };
    let mut market = Market { trades_per_ms: 4, ..Market::open(scenario) };
    TOPOLOGY.sequencers().for_each(|node| market.world.reserve(node, 3 * SECOND));
    let [frames, syncs] = market.trade(2 * SECOND).totals_per_tick;
    println!("{frames} frames and {syncs} syncs a tick");
    // Three leaders write three times, six followers once, and the epoch log's five members once more.
    assert!(syncs <= 23 && frames <= 145, "{frames} frames and {syncs} syncs a tick");
}

#[test]
fn lateness_and_overload_do_not_multiply_a_sequencers_frames() {
    // A replica runs about 2,500 transactions and loans a second.
    let costs = Costs { transaction_ns: 400_000, ..Costs::REALISTIC };
    let frames_per_tick = |costs, trades_per_ms, slowness: Option<Slowness>| {
        let mut market = Market { trades_per_ms, ..Market::open(Scenario { costs, ..scenario() }) };
        for (node, slowness) in TOPOLOGY.replicas().filter_map(|node| Some((node, slowness?))) {
            market.world.slow_down(node, slowness, FOR_GOOD);
        }
        market.trade(SECOND).frames_per_tick
    };
    let healthy = frames_per_tick(Costs::REALISTIC, 10, None);
    // The busiest is the epoch leader, which may cut twice in a tick.
    assert!(healthy <= 27, "{healthy} frames a tick");
    // Lateness makes a leader feed further replicas, but never more than all three of each partition.
    for (situation, frames) in [
        ("three times the load", frames_per_tick(Costs::REALISTIC, 30, None)),
        ("overloaded replicas", frames_per_tick(costs, 10, None)),
        ("late loans", frames_per_tick(Costs::REALISTIC, 10, Some(Slowness::Disk(40 * MS)))),
        ("stutter", frames_per_tick(Costs::REALISTIC, 10, Some(Slowness::Stutter(8 * MS)))),
    ] {
        assert!(frames <= healthy + 12, "{frames} frames with {situation}, not {healthy}");
    }
}

/// The replica is in the pipeline of the leaders, who have the callers.
fn leaders_replica(market: &Market) -> NodeId {
    let lane = TOPOLOGY.dispatcher_of(PartitionId(1));
    NodeId::Replica(PartitionId(1), market.leader(lane.0).zone())
}

#[test]
fn a_dead_replica_is_made_up_for_by_one_change_of_route() {
    let mut market = Market::open(scenario());
    let healthy = market.trade(SECOND);
    market.world.kill(leaders_replica(&market), FOR_GOOD);
    let repair = market.trade(SECOND);
    assert_eq!(repair.count(Event::Hedged), 1);
    assert!(repair.count(Event::RowSetsWanted) <= 10, "{repair}");
    repair.assert_as_quick_as(&healthy);
    let after = market.trade(SECOND);
    assert_eq!([Event::Hedged, Event::RowSetsWanted].map(|it| after.count(it)), [0, 0]);
    after.assert_as_quick_as(&healthy);
}

#[test]
fn followers_trail_and_take_over_as_quickly_as_those_that_keep_up() {
    let victims: [fn(&Market) -> NodeId; 3] = [
        leaders_replica,
        |market| market.leader(1),
        |market| NodeId::Sequencer(LaneId(1), market.leader(1).zone().plus(1)),
    ];
    for victim in victims {
        let [prompt, trailing] = [false, true].map(|trails| {
            let mut market = Market::open(Scenario { max_drift_per_mille: 1, ..scenario() });
            // The background load also enters at followers, which then take each epoch as it comes.
            for node in TOPOLOGY.sequencers().filter(|_| trails) {
                market.world.reserve(node, FOR_GOOD);
            }
            market.trade(SECOND);
            let healthy = market.trade(SECOND);
            // Six followers take a batch every 30 ms, in a turn that they take anyway.
            let batches = healthy.count(Event::Trailed);
            assert_eq!((170..210).contains(&batches), trails, "{batches} batches");
            let repairs = [Event::RowSetsWanted, Event::PartsPulled, Event::EpochsPulled];
            assert_eq!(repairs.map(|it| healthy.count(it)), [0; 3]);
            assert_eq!([Event::SourceChanged, Event::Hedged].map(|it| healthy.count(it)), [0; 2]);
            market.world.kill(victim(&market), FOR_GOOD);
            let (failing, after) = (market.trade(300 * MS), market.trade(SECOND));
            println!("{batches} batches: {healthy}\n  while failing: {failing}");
            assert!(!trails || after.count(Event::Trailed) > 130, "a failure ends no trailing");
            after.assert_as_quick_as(&healthy);
            failing
        });
        // A leader takes its callers' answers with it, and these callers do not retry.
        assert!(trailing.uncommitted <= 2 * prompt.uncommitted, "{trailing}");
        assert!(trailing.percentile_us(99) <= prompt.percentile_us(99) + 5 * MS, "{trailing}");
    }
}

#[test]
fn a_sibling_covers_for_a_replica_that_stalls_and_the_followers_go_on_trailing() {
    let mut market = Market { trades_per_ms: 4, ..Market::open(scenario()) };
    TOPOLOGY.sequencers().for_each(|node| market.world.reserve(node, FOR_GOOD));
    market.trade(SECOND);
    let healthy = market.trade(SECOND);
    market.world.slow_down(leaders_replica(&market), Slowness::Stutter(30 * MS), FOR_GOOD);
    let stalling = market.trade(2 * SECOND);
    let [hedges, batches] = [Event::Hedged, Event::Trailed].map(|it| stalling.count(it));
    assert!(hedges > 0 && batches > 300, "{hedges} hedges and {batches} batches");
    assert!(stalling.percentile_us(99) <= healthy.percentile_us(99) + 7 * MS, "{stalling}");
}

#[test]
fn a_slow_replica_costs_the_other_pipelines_little() {
    for slowness in SLOWNESSES {
        let mut market = Market::open(scenario());
        let healthy = market.trade(SECOND);
        market.world.slow_down(leaders_replica(&market), slowness, FOR_GOOD);
        let slow = market.trade(2 * SECOND);
        slow.assert_as_quick_as(&healthy);
        assert!(slow.count(Event::RowSetsWanted) <= 10, "{slow}");
    }
}

#[test]
fn a_dead_source_is_made_up_for_by_one_change_of_route_at_each_subscriber() {
    let mut market = Market::open(scenario());
    let healthy = market.trade(SECOND);
    let followers = [1, 2].map(|it| NodeId::Sequencer(LaneId(1), market.leader(1).zone().plus(it)));
    let source = followers.into_iter().filter(|&it| Some(it) != market.world.epoch_leader()).min();
    let source = source.unwrap();
    let wanted_by_orphans = |market: &Market| -> u64 {
        let orphans = TOPOLOGY.fed_by(LaneId(1)).map(|it| NodeId::Replica(it, source.zone()));
        let counters = orphans.map(|node| market.world.replica_status(node).unwrap().counters);
        counters.map(|it| it.get(Event::RowSetsWanted)).sum()
    };
    let wanted_before = wanted_by_orphans(&market);
    market.world.kill(source, FOR_GOOD);
    let repair = market.trade(SECOND);
    // The dead member's sibling may move up a rank, and then changes its own sources too.
    let other_lanes = u64::from(TOPOLOGY.lanes) - 1;
    assert!((1..=2 * other_lanes).contains(&repair.count(Event::SourceChanged)), "{repair}");
    // Only the replicas that the dead member fed have a backlog to ask for. They turn to another
    // dispatcher after 220 ms, and each trade of that time has a loan and a return.
    let backlog = wanted_by_orphans(&market) - wanted_before;
    assert!(backlog <= repair.waits_us.len() as u64 * 2 * 220 / 1000, "{backlog} by orphans");
    assert!(repair.count(Event::RowSetsWanted) <= backlog + 10, "{repair}; {backlog} by orphans");
    repair.assert_as_quick_as(&healthy);
    let after = market.trade(SECOND);
    let repairs = [Event::SourceChanged, Event::RowSetsWanted, Event::PartsPulled];
    assert_eq!(repairs.map(|it| after.count(it)), [0; 3]);
    after.assert_as_quick_as(&healthy);
}
