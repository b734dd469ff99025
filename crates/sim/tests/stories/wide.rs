//! Stories about a wide cluster under checkout's load: skewed traffic, and a power cut of everything.
//!
//! The waits are in simulated time. The world checks every answer against the oracle throughout.

use std::time::Duration;

use enum_map::EnumMap;
use lockstep_model::{
    Event, LaneId, NodeId, Settings, Topology, Zone,
    txn::{Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{Kind, MS, Micros, SECOND, Scenario, Slowness, World};

const PLAYERS: u32 = 100_000;

#[derive(Clone, Copy)]
struct Load {
    topology: Topology,
    trades_per_ms: u32,
    zipf: f64,
    crossing: f64,
    /// Whether each trade goes to any sequencer, and not to the leader of its seller's lane.
    ignores_placement: bool,
}

struct Market {
    world: World,
    load: Load,
    random: fastrand::Rng,
    /// By player: a running total of the weights.
    weights: Vec<f64>,
    open: Vec<(SubmissionId, Micros)>,
    /// When each answered trade was sent, and its wait if it committed.
    answered: Vec<(Micros, Option<Micros>)>,
}

impl Market {
    fn open(distance_us: Micros, load: Load) -> Market {
        let mut scenario = Scenario::calm(1, load.topology);
        scenario.kinds = EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
        (scenario.link_us, scenario.distance_us) = (400, distance_us);
        scenario.request_gap_us = 200 * MS;
        scenario.settings =
            Settings { epoch_interval: Duration::from_millis(10), ..Settings::default() };
        let mut world = World::new(scenario);
        world.demand_serving();
        // The timers need this long to measure the distance.
        world.run_for(2 * SECOND);
        let weights = (1..=PLAYERS).scan(0.0, |total, rank| {
            *total += f64::from(rank).powf(-load.zipf);
            Some(*total)
        });
        let (random, open, answered) = (fastrand::Rng::with_seed(1), Vec::new(), Vec::new());
        Market { world, load, random, weights: weights.collect(), open, answered }
    }

    fn player(&mut self) -> usize {
        let point = self.random.f64() * self.weights.last().unwrap();
        self.weights.partition_point(|&total| total < point)
    }

    fn trade(&mut self) {
        let topology = self.load.topology;
        let home = |player: usize| topology.partition_of(player.to_string().as_bytes());
        let (seller, crosses) = (self.player(), self.random.f64() < self.load.crossing);
        let buyer = std::iter::repeat_with(|| self.player())
            .find(|&buyer| buyer != seller && (home(buyer) != home(seller)) == crosses);
        let pay = |player| Mutation::Add(format!("{{{player}}}/coins").into(), 1);
        let mutations = [seller, buyer.unwrap()].map(pay).into();
        let op = Op::Update { checks: Vec::new(), mutations };
        let id = Some(format!("{{{seller}}}{}", self.random.u64(..)).into());
        let txn = self.world.seal(Draft { id, accesses: Vec::new(), op });
        let leader = self.world.lane_leader(topology.dispatcher_of(home(seller)));
        let anyone = self.random.choice(Vec::from_iter(topology.sequencers())).unwrap();
        let via: NodeId = leader.filter(|_| !self.load.ignores_placement).unwrap_or(anyone);
        let submission_id = self.world.submit(via, &txn, Wait::Outcome, 5 * SECOND);
        self.open.push((submission_id, self.world.now()));
    }

    /// The load goes on at its rate, whatever the answers are.
    fn run(&mut self, span_us: Micros) {
        for _ in 0..span_us / MS {
            (0..self.load.trades_per_ms).for_each(|_| self.trade());
            let Market { world, open, answered, .. } = self;
            world.run_for(MS);
            open.retain(|&(submission_id, sent)| {
                let Some(answer) = world.answer(submission_id) else { return true };
                let has_committed = matches!(answer, Answer::Decided(_, Ok(_)));
                answered.push((sent, has_committed.then(|| world.now() - sent)));
                false
            });
        }
    }

    /// Returns once every node has restarted.
    fn cut_the_power(&mut self) {
        self.load.topology.nodes().for_each(|node| self.world.crash(node, 3 * SECOND));
        self.load.topology.nodes().for_each(|node| self.world.reboot(node));
        // Their connections are gone, and no new one can be made until the restart.
        self.open.clear();
        self.world.run_for(3 * SECOND + MS);
    }

    /// The 99th percentile of the waits of the trades that are sent in the next `span_us`, all of
    /// which must commit while the load goes on.
    fn p99_us(&mut self, span_us: Micros) -> Micros {
        let window = self.world.now()..self.world.now() + span_us;
        self.run(span_us);
        while self.open.iter().any(|(_, sent)| window.contains(sent)) {
            self.run(10 * MS);
        }
        let trades = Vec::from_iter(self.answered.iter().filter(|it| window.contains(&it.0)));
        let mut waits_us = Vec::from_iter(trades.iter().filter_map(|it| it.1));
        assert_eq!(waits_us.len(), trades.len(), "not every trade has committed");
        waits_us.sort_unstable();
        waits_us[waits_us.len() * 99 / 100]
    }
}

const EVEN: Load = Load {
    topology: Topology { lanes: 5, partitions: 20 },
    trades_per_ms: 2,
    zipf: 0.0,
    crossing: 0.15,
    ignores_placement: false,
};

#[test]
fn busy_players_trade_at_home_and_their_crossings_build_no_queue() {
    for ignores_placement in [false, true] {
        let load = Load { trades_per_ms: 4, zipf: 0.99, ignores_placement, ..EVEN };
        let mut market = Market::open(3 * MS, load);
        market.run(1500 * MS);
        let moved = |it: &Market| it.world.tally().counters.get(Event::HintedAwayFromHome);
        let before = moved(&market);
        // A trade makes nine hops, and waits for a tick and two disks. So does the beat before it.
        assert!(market.p99_us(SECOND) < 3 * (9 * 3 + 15) * MS);
        assert!(moved(&market) - before < 40, "{} local trades crossed", moved(&market) - before);
    }
}

#[test]
fn after_a_power_cut_of_everything_service_is_normal_again_while_the_load_goes_on() {
    for load in [Load { crossing: 0.9, ..EVEN }, Load { zipf: 0.99, ..EVEN }] {
        let mut market = Market::open(MS, load);
        market.run(2 * SECOND);
        let normal_us = market.p99_us(SECOND);
        market.cut_the_power();
        market.run(1500 * MS);
        assert!(market.p99_us(SECOND) < normal_us * 3 / 2);
        assert_eq!(market.world.tally().counters.get(Event::StoodIn), 0);
        market.world.settle();
    }
}

/// Replies are small and links are long here, so that the replay outlasts the wait for a stand-in.
#[test]
fn leaders_that_replay_a_long_log_do_not_stand_in_for_each_other() {
    let mut scenario = Scenario::calm(1, Topology { lanes: 4, partitions: 4 });
    let nodes = Vec::from_iter(scenario.topology.nodes());
    scenario.settings = Settings { limit_divisor: 256, ..Settings::default() };
    scenario.distance_us = 4 * MS;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(12 * SECOND);
    let stood_in = |world: &World| world.tally().counters.get(Event::StoodIn);
    let before = stood_in(&world);
    nodes.iter().for_each(|&node| world.crash(node, SECOND));
    world.run_for(SECOND + MS);
    world.demand_serving();
    assert_eq!(stood_in(&world), before);
}

/// As on a machine of a fleet, a sequencer goes down together with the replicas that it feeds.
#[test]
fn a_machine_that_restarts_catches_up_without_sending_its_old_row_sets_again() {
    let (load, lane) = (Load { crossing: 0.9, ..EVEN }, LaneId(1));
    let mut market = Market::open(MS, load);
    let normal_us = market.p99_us(SECOND);
    let zone = market.world.lane_leader(lane).unwrap().zone();
    let replicas = |zone| load.topology.fed_by(lane).map(move |it| NodeId::Replica(it, zone));
    for node in replicas(zone).chain([NodeId::Sequencer(lane, zone)]) {
        market.world.crash(node, 3 * SECOND);
    }
    market.run(3 * SECOND - MS);
    market.open.clear();
    market.world.take_traffic();
    assert!(market.p99_us(SECOND) < normal_us * 3 / 2);
    assert!(replicas(zone).all(|it| market.world.replica_status(it).unwrap().serving));
    let traffic = market.world.take_traffic();
    let [own, next, last] = [0, 1, 2]
        .map(|it| replicas(zone.plus(it)).map(|it| traffic[&it].row_set_bytes).sum::<u64>());
    // Either sibling may have become the active one.
    let siblings = next.max(last);
    assert!(own < siblings * 3 / 2, "{own} bytes of row sets, against {siblings}");
}

#[test]
fn a_zone_that_returns_replays_its_row_sets_without_the_sequencers() {
    let load = Load { crossing: 0.9, ..EVEN };
    let mut market = Market::open(MS, load);
    market.run(SECOND);
    let zone = Vec::from_iter(load.topology.nodes().filter(|it| it.zone() == Zone(0)));
    zone.iter().for_each(|&node| market.world.crash(node, 2 * SECOND));
    market.run(2 * SECOND - MS);
    market.open.clear();
    let relayed = |it: &Market| it.world.tally().counters.get(Event::ErrandRelayed);
    let before = relayed(&market);
    market.p99_us(1500 * MS);
    assert!(zone.iter().filter_map(|&it| market.world.replica_status(it)).all(|it| it.serving));
    // To ask each lender only once, and be answered, would take 760.
    assert!(relayed(&market) - before < 40, "{} were relayed", relayed(&market) - before);
    market.world.settle();
}

/// All the lane's replicas are as slow, so no sibling can help.
#[test]
fn questions_for_a_late_lanes_row_sets_share_their_messages() {
    let topology = Topology { lanes: 2, partitions: 40 };
    let (load, lane) = (Load { topology, crossing: 0.9, ..EVEN }, LaneId(1));
    let mut market = Market::open(MS, load);
    for (partition, zone) in load.topology.fed_by(lane).flat_map(|it| Zone::ALL.map(|z| (it, z))) {
        let replica = NodeId::Replica(partition, zone);
        market.world.slow_down(replica, Slowness::Links(60 * MS), 60 * SECOND);
    }
    market.run(500 * MS);
    let relayed = |it: &Market| it.world.tally().counters.get(Event::ErrandRelayed);
    let before = relayed(&market);
    market.world.take_traffic();
    market.p99_us(SECOND);
    let traffic = market.world.take_traffic();
    let messages: u64 = load.topology.sequencers().map(|it| traffic[&it].errand_messages).sum();
    let errands = relayed(&market) - before;
    // Each errand passes two sequencers.
    assert!(errands > 1000 && messages < errands, "{messages} messages for {errands} errands");
}
