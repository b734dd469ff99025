//! Stories in which one process fails under checkout's load and the drop, and no caller should notice.
//!
//! The waits are in simulated time. The world checks every answer against the oracle throughout.

use enum_map::EnumMap;
use lockstep_model::{
    Event, LaneId, NodeId, PartitionId, Settings, Topology, Zone,
    txn::{Draft, Mutation, Op, Txn},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{Kind, MS, Micros, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 4, partitions: 12 };
const DROP: &str = "{drop}";
/// With no fault it is up to 14 ms.
const MAX_P99_US: Micros = 32 * MS;
/// As in the client, a sequencer that owes answers and has given none for this long is left.
const QUIET_US: Micros = 20 * MS;

struct Request {
    txn: Txn,
    is_claim: bool,
    sent: Micros,
    lane: LaneId,
    copies: Vec<(NodeId, SubmissionId)>,
}

/// The sequencer that gets a lane's requests, and since when it has been silent.
struct Route {
    via: NodeId,
    silent_since: Micros,
}

struct Market {
    world: World,
    random: fastrand::Rng,
    routes: Vec<Route>,
    /// It may believe that it leads, but cannot say so.
    paused: Option<NodeId>,
    open: Vec<Request>,
    /// Whether each was a claim, when it was sent, and its wait.
    committed: Vec<(bool, Micros, Micros)>,
}

fn home(tag: &str) -> PartitionId {
    TOPOLOGY.partition_of(tag.as_bytes())
}

impl Market {
    fn open(seed: u64) -> Market {
        let mut scenario = Scenario::calm(seed, TOPOLOGY);
        scenario.kinds = EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
        (scenario.link_us, scenario.request_gap_us) = (400, 200 * MS);
        // The limit is in true time, and a slow clock lengthens a node's timeouts by a quarter.
        (scenario.settings, scenario.max_drift_per_mille) = (Settings::default(), 1);
        let mut world = World::new(scenario);
        world.demand_serving();
        // The first elections must be forgotten.
        world.run_for(5 * SECOND);
        let route = |lane| Route { via: NodeId::Sequencer(lane, Zone(0)), silent_since: 0 };
        let (random, routes) = (fastrand::Rng::with_seed(seed), TOPOLOGY.all_lanes().map(route));
        let mut market = Market {
            world,
            random,
            routes: routes.collect(),
            paused: None,
            open: vec![],
            committed: vec![],
        };
        market.run(1500 * MS + seed * MS);
        market
    }

    fn player(&mut self) -> String {
        format!("{{{}}}", self.random.u32(..))
    }

    fn send(&mut self, is_claim: bool) {
        let (first, crosses) =
            (if is_claim { DROP.into() } else { self.player() }, self.random.f64() < 0.15);
        let second = std::iter::repeat_with(|| self.player())
            .find(|it| is_claim || (home(it) != home(&first)) == crosses);
        let lane = TOPOLOGY.dispatcher_of(home(&first));
        let id = Some(format!("{}{}", second.as_ref().unwrap(), self.random.u64(..)).into());
        let pay = |tag| Mutation::Put(format!("{tag}/coins").into(), "1".into());
        let op = Op::Update { checks: vec![], mutations: [first, second.unwrap()].map(pay).into() };
        let txn = self.world.seal(Draft { id, accesses: Vec::new(), op });
        self.open.push(Request { txn, is_claim, sent: self.world.now(), lane, copies: vec![] });
    }

    /// The client asks who leads twice a second, and leaves a sequencer that is quiet while others answer.
    fn choose_routes(&mut self) {
        let now = self.world.now();
        let others_answer =
            self.committed.last().is_some_and(|it| now - it.1 - it.2 < QUIET_US / 2);
        for (lane, route) in TOPOLOGY.all_lanes().zip(&mut self.routes) {
            let is_closed = self.world.sequencer_status(route.via).is_none();
            if is_closed || (others_answer && now - route.silent_since >= QUIET_US) {
                let NodeId::Sequencer(left, zone) = route.via else { unreachable!() };
                let via = NodeId::Sequencer(LaneId((left.0 + 1) % TOPOLOGY.lanes), zone.plus(1));
                *route = Route { via, silent_since: now };
            } else if (now / MS).is_multiple_of(500) {
                route.via = self
                    .world
                    .lane_leader(lane)
                    .filter(|&it| Some(it) != self.paused)
                    .unwrap_or(route.via);
            }
        }
    }

    fn run(&mut self, span_us: Micros) {
        for _ in 0..span_us / MS {
            [false, false, false, true].into_iter().for_each(|is_claim| self.send(is_claim));
            self.choose_routes();
            let Market { world, routes, open, committed, .. } = self;
            for Request { txn, lane, copies, .. } in open.iter_mut() {
                let via = routes[lane.index()].via;
                if copies.iter().all(|copy| copy.0 != via) {
                    copies.push((via, world.submit(via, txn, Wait::Outcome, 5 * SECOND)));
                }
            }
            world.run_for(MS);
            open.retain(|request| {
                let has_committed = |copy: &&(NodeId, SubmissionId)| match world.answer(copy.1) {
                    Some(Answer::Decided(_, Ok(_))) => true,
                    None | Some(Answer::Unknown) => false,
                    Some(other) => panic!("{} answers {other:?}", copy.0),
                };
                let Some(_) = request.copies.iter().find(has_committed) else { return true };
                routes[request.lane.index()].silent_since = world.now();
                committed.push((request.is_claim, request.sent, world.now() - request.sent));
                false
            });
        }
    }

    /// The highest p99 of trades or claims in any of the next seconds. The first includes what is under way.
    fn worst_p99_us(&mut self, seconds: u64) -> Micros {
        let start = self.world.now() - 100 * MS;
        self.run(seconds * SECOND);
        assert!(self.open.iter().all(|it| it.sent >= start + seconds * SECOND), "some are stuck");
        let p99_us = |is_claim, second| {
            let window = start + second * SECOND..start + (second + 1) * SECOND;
            let sent =
                self.committed.iter().filter(|it| it.0 == is_claim && window.contains(&it.1));
            let mut waits_us = Vec::from_iter(sent.map(|it| it.2));
            waits_us.sort_unstable();
            waits_us[waits_us.len() * 99 / 100]
        };
        (0..seconds).map(|it| p99_us(false, it).max(p99_us(true, it))).max().unwrap()
    }

    fn elections(&self) -> u64 {
        self.world.tally().counters.get(Event::Elected)
    }

    fn lane_leader(&self, partition: PartitionId) -> NodeId {
        self.world.lane_leader(TOPOLOGY.dispatcher_of(partition)).unwrap()
    }
}

/// Pauses the victim for 2 s in one run. In another it is killed, and restarts after 2 s.
fn assert_unnoticed(choose: impl Fn(&Market) -> NodeId) {
    for (seed, kills) in [(1, false), (2, true)] {
        let mut market = Market::open(seed);
        let (victim, elections) = (choose(&market), market.elections());
        if kills {
            market.world.crash(victim, 2 * SECOND);
        } else {
            market.paused = Some(victim);
            market.world.pause(victim, 2 * SECOND);
        }
        let p99_us = market.worst_p99_us(3);
        assert!(p99_us <= MAX_P99_US, "{p99_us} us without {victim}, killed: {kills}");
        assert!(market.elections() - elections <= 1, "its return must depose nobody");
    }
}

#[test]
fn nobody_notices_the_loss_of_the_epoch_leader() {
    assert_unnoticed(|market| market.world.epoch_leader().unwrap());
}

#[test]
fn nobody_notices_the_loss_of_an_epoch_leader_that_has_had_a_hiccup() {
    let mut market = Market::open(1);
    let leader = market.world.epoch_leader().unwrap();
    market.world.pause(leader, 14 * MS);
    market.run(600 * MS);
    market.paused = Some(leader);
    market.world.pause(leader, 2 * SECOND);
    let p99_us = market.worst_p99_us(1);
    assert!(p99_us <= MAX_P99_US, "{p99_us} us");
}

#[test]
fn nobody_notices_the_loss_of_the_leader_of_the_drops_lane() {
    assert_unnoticed(|market| market.lane_leader(home(DROP)));
}

#[test]
fn nobody_notices_the_loss_of_a_follower() {
    let lane = TOPOLOGY.dispatcher_of(home(DROP));
    assert_unnoticed(|market| {
        NodeId::Sequencer(lane, market.lane_leader(home(DROP)).zone().plus(1))
    });
}

#[test]
fn nobody_notices_the_loss_of_the_drops_quickest_replica() {
    assert_unnoticed(|market| NodeId::Replica(home(DROP), market.lane_leader(home(DROP)).zone()));
}

#[test]
fn leaders_that_are_often_late_are_deposed_once_at_most() {
    let mut market = Market::open(1);
    let before = market.elections();
    for _ in 0..20 {
        let leader = market.world.epoch_leader().unwrap();
        market.world.pause(leader, 25 * MS);
        market.run(400 * MS);
    }
    assert!(market.elections() - before <= 1, "{} elections", market.elections() - before);
}
