//! Stories about keys that are wanted in every epoch, on links where a loan's trip outlasts several.
//!
//! The waits are in simulated time. The world checks every answer against the oracle throughout.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use enum_map::{Enum, EnumMap};
use lockstep_model::{
    Epoch, Event, NodeId, PartitionId, Topology, Zone,
    txn::{Access, Check, Condition, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{Kind, MS, Micros, SECOND, Scenario, Seen, World};

const TOPOLOGY: Topology = Topology { lanes: 3, partitions: 6 };
const DISTANCE_US: Micros = 3 * MS;
/// A loan and its return make three hops each.
const TRIP_US: Micros = 6 * DISTANCE_US;
/// A trade that meets no queue makes nine hops, and waits for a tick and two disks.
const TRADE_US: Micros = 9 * DISTANCE_US + 15 * MS;
/// A claim is previewed first, which takes two hops to its lender and two back.
const CLAIM_US: Micros = TRADE_US + 4 * DISTANCE_US;

/// The background load only deploys the module, and writes now and then.
fn scenario() -> Scenario {
    let mut scenario = Scenario::calm(1, TOPOLOGY);
    scenario.kinds = EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
    (scenario.link_us, scenario.distance_us, scenario.request_gap_us) = (400, DISTANCE_US, 50 * MS);
    scenario.settings.checkpoint_interval = Duration::from_secs(2);
    scenario
}

#[derive(Clone, Copy, Debug, Enum)]
enum Class {
    Contended,
    Bridge,
    Other,
}

struct Market {
    world: World,
    random: fastrand::Rng,
    gateways: Vec<NodeId>,
    open: Vec<(SubmissionId, Class, Micros)>,
    period: Period,
}

/// What became of the requests that were answered in some span of time.
#[derive(Default)]
struct Period {
    waits_us: EnumMap<Class, Vec<Micros>>,
    uncommitted: Vec<Answer>,
    bridged_in: BTreeSet<Epoch>,
}

impl Market {
    fn open(scenario: Scenario) -> Market {
        let random = fastrand::Rng::with_seed(scenario.seed);
        let mut world = World::new(scenario);
        world.demand_serving();
        // The timers need this long to measure the distance.
        world.run_for(2 * SECOND);
        let gateways = TOPOLOGY.sequencers().collect();
        Market { world, random, gateways, open: Vec::new(), period: Period::default() }
    }

    fn send(&mut self, class: Class, draft: Draft) {
        let (via, txn) = (*self.random.choice(&self.gateways).unwrap(), self.world.seal(draft));
        let submission_id = self.world.submit(via, &txn, Wait::Outcome, 20 * SECOND);
        self.open.push((submission_id, class, self.world.now()));
    }

    /// Calls `load` once a millisecond.
    fn run(&mut self, span_us: Micros, mut load: impl FnMut(&mut Market)) {
        for _ in 0..span_us / MS {
            load(self);
            let Market { world, open, period, .. } = self;
            world.run_for(MS);
            open.retain(|&(submission_id, class, sent)| {
                match world.answer(submission_id) {
                    None => return true,
                    Some(Answer::Decided(position, Ok(_))) => {
                        let is_bridge = matches!(class, Class::Bridge);
                        period.bridged_in.extend(is_bridge.then_some(position.epoch));
                        period.waits_us[class].push(world.now() - sent)
                    }
                    Some(other) => period.uncommitted.push(other.clone()),
                }
                false
            });
        }
    }

    /// Waits for every answer, and starts a new period.
    fn drain(&mut self) -> Period {
        while !self.open.is_empty() {
            self.run(MS, |_| {});
        }
        std::mem::take(&mut self.period)
    }

    /// Gives the gateways a second and a half to find the sets, and measures the next two seconds.
    fn measure(&mut self, mut load: impl FnMut(&mut Market)) -> Period {
        self.run(1500 * MS, &mut load);
        self.period.waits_us = EnumMap::default();
        self.run(2 * SECOND, &mut load);
        self.drain()
    }

    fn count(&self, event: Event) -> u64 {
        self.world.tally().counters.get(event)
    }

    /// The hosts of the sets that each gateway has found, in the order of the sets' work.
    fn hosts(&self) -> Vec<Vec<PartitionId>> {
        let sets = |&node: &NodeId| self.world.sequencer_status(node).unwrap().contended_sets;
        self.gateways.iter().map(|it| sets(it).iter().map(|set| set.host).collect()).collect()
    }

    /// Players who live on all the partitions in turn.
    fn players(&self, name: &str, count: u16) -> Vec<String> {
        let home = |number| PartitionId(number % TOPOLOGY.partitions);
        (0..count).map(|it| self.world.tag_on(home(it), &format!("{name}{it}-"))).collect()
    }

    fn pick(&mut self, players: &[String]) -> String {
        self.random.choice(players).unwrap().clone()
    }

    /// A player who is never seen again.
    fn stranger(&mut self) -> String {
        format!("{{stranger{}}}", self.random.u64(..))
    }

    fn trade_among(&mut self, crowd: &[String]) -> Draft {
        let first = self.random.usize(..crowd.len());
        let second = (first + self.random.usize(1..crowd.len())) % crowd.len();
        trade([&crowd[first], &crowd[second]])
    }

    /// Sends two trades within the crowd.
    fn bustle(&mut self, crowd: &[String]) {
        for _ in 0..2 {
            let trade = self.trade_among(crowd);
            self.send(Class::Contended, trade);
        }
    }
}

impl Period {
    /// The 99th percentile of a class's waits, given that every request has committed.
    #[track_caller]
    fn p99_us(&self, class: Class) -> Micros {
        self.assert_all_committed();
        let mut waits_us = self.waits_us[class].clone();
        waits_us.sort_unstable();
        let p99_us = waits_us[(waits_us.len() - 1) * 99 / 100];
        println!("{} of class {class:?}: p99 {p99_us} us", waits_us.len());
        p99_us
    }

    #[track_caller]
    fn assert_all_committed(&self) {
        assert_eq!(self.uncommitted.first(), None, "{} did not commit", self.uncommitted.len());
    }
}

fn coins(player: &str) -> String {
    format!("{player}/coins")
}

fn trade<const N: usize>(players: [&str; N]) -> Draft {
    let mutations = players.map(|player| Mutation::Add(coins(player).into(), 1)).into();
    Draft { id: None, accesses: Vec::new(), op: Op::Update { checks: Vec::new(), mutations } }
}

#[test]
fn reads_and_scans_of_the_bots_wallets_do_not_lengthen_a_drops_wait() {
    let p99_us = |look: Option<fn(&str) -> Access>| {
        let mut market = Market::open(scenario());
        let bots = market.players("bot", 12);
        let period = market.measure(|market| {
            let [buyer, watched] = [(); 2].map(|()| market.pick(&bots));
            market.send(Class::Contended, trade(["{drop}", &buyer]));
            if let Some(look) = look {
                let accesses = vec![look(&watched)];
                market.send(Class::Other, Draft { id: None, accesses, op: Op::Read });
            }
        });
        period.p99_us(Class::Contended)
    };
    let unwatched_us = p99_us(None);
    assert!(unwatched_us < CLAIM_US + TRIP_US);
    assert!(p99_us(Some(|bot| Access::read(coins(bot)))) < unwatched_us + TRIP_US / 2);
    assert!(p99_us(Some(|bot| Access::read(bot).as_prefix())) < unwatched_us + TRIP_US / 2);
}

/// Its id is kept with the buyer, so a claim from another partition locks only the drop on its host.
fn claim(market: &mut Market, drop: &str, buyer: &str) -> Draft {
    let id = format!("{buyer}{}", market.random.u64(..));
    Draft { id: Some(id.into()), ..trade([drop, buyer]) }
}

/// Buyers come back, trade with each other and are read, so chains break and implicit locks are met.
#[test]
fn a_drop_keeps_its_order_through_restarts_and_lost_loans() {
    for (seed, limit_divisor) in [(1, 1), (2, 16), (3, 4096)] {
        let mut scenario = Scenario { seed, ..scenario() };
        scenario.settings.limit_divisor = limit_divisor;
        scenario.settings.checkpoint_interval = Duration::from_millis(20);
        scenario.weather.lost_per_mille = 5;
        let mut market = Market::open(scenario);
        let (drop, buyers) =
            (market.world.tag_on(PartitionId(0), "drop"), market.players("p", 300));
        for round in 0..9 {
            market.run(150 * MS, |market| {
                for among in [&buyers[..6], &buyers, &buyers] {
                    let buyer = market.pick(among);
                    let claim = claim(market, &drop, &buyer);
                    market.send(Class::Contended, claim);
                }
                let read = |accesses| Draft { id: None, accesses, op: Op::Read };
                let scan = Access::read(market.pick(&buyers)).as_prefix();
                let other = match market.random.u8(..8) {
                    0 => read(vec![Access::read(coins(&drop)), scan]),
                    1 => read(vec![scan]),
                    _ => market.trade_among(&buyers),
                };
                market.send(Class::Other, other);
            });
            let victim = NodeId::Replica(PartitionId(round % 2), Zone::ALL[usize::from(round % 3)]);
            market.world.crash(victim, 30 * MS);
        }
        market.drain();
        assert!(market.count(Event::Chained) > 100 && market.count(Event::RestoredMidEpoch) > 0);
        market.world.settle();
    }
}

/// Claims also abort, delete, leave a lent row unchanged and are repeated. One home is down for a while.
#[test]
fn a_busy_drop_runs_in_streaks_whatever_becomes_of_its_loans() {
    for (seed, limit_divisor, inbox_bytes) in [(1, 1, 1 << 26), (2, 16, 1 << 26), (3, 1, 1500)] {
        let mut scenario = Scenario { seed, ..scenario() };
        scenario.settings.limit_divisor = limit_divisor;
        scenario.settings.memory.inbox_bytes = inbox_bytes;
        scenario.settings.checkpoint_interval = Duration::from_millis(30);
        scenario.weather.lost_per_mille = 2;
        let mut market = Market::open(scenario);
        let (drop, buyers) =
            (market.world.tag_on(PartitionId(0), "drop"), market.players("p", 3000));
        for round in 0..4 {
            market.run(200 * MS, |market| {
                for among in [4, 3000, 3000, 3000, 3000] {
                    let buyer = market.pick(&buyers[..among]);
                    let mut claim = claim(market, &drop, &buyer);
                    let Op::Update { checks, mutations } = &mut claim.op else { unreachable!() };
                    let key = format!("{buyer}/item").into();
                    match market.random.u8(..4) {
                        0 => mutations.push(Mutation::Delete(key)),
                        1 => checks.push(Check { key, condition: Condition::Absent }),
                        _ => mutations.push(Mutation::Put(key, "sword".into())),
                    }
                    if market.random.u8(..20) == 0 {
                        market.send(Class::Contended, claim.clone());
                    }
                    market.send(Class::Contended, claim);
                }
            });
            match round {
                1 => market.world.crash(NodeId::Replica(PartitionId(0), Zone(1)), 30 * MS),
                2 => kill_partition(&mut market, PartitionId(4), 300 * MS),
                _ => {}
            }
        }
        let aborted = market.drain().uncommitted;
        assert!(aborted.iter().any(|answer| matches!(answer, Answer::Decided(_, Err(_)))));
        assert!(market.count(Event::RanInStreak) > 20, "{}", market.count(Event::RanInStreak));
        assert!(market.count(Event::Renewed) > 0);
        market.world.settle();
    }
}

#[test]
fn streaks_meet_the_faults_of_random_seeds() {
    let scenarios = (0..).map(Scenario::draw).filter(|it| it.topology.partitions > 2);
    let play = |scenario: Scenario| {
        println!("playing seed {}", scenario.seed);
        World::play(Scenario { rush_percent: 8, ..scenario }).0.counters.get(Event::RanInStreak)
    };
    assert!(scenarios.take(6).map(play).sum::<u64>() > 100);
}

#[test]
fn a_claim_that_waits_for_a_dead_home_holds_back_neither_earlier_claims_nor_their_buyers() {
    let mut market = Market::open(scenario());
    market.gateways.truncate(1);
    let (drop, buyers) = (market.world.tag_on(PartitionId(0), "drop"), market.players("p", 6));
    kill_partition(&mut market, PartitionId(4), 3 * SECOND);
    // The first of the chain also locks a wallet of the host's.
    market.send(Class::Contended, trade([&drop, &buyers[0], &buyers[1]]));
    for buyer in &buyers[2..] {
        let claim = claim(&mut market, &drop, buyer);
        market.send(Class::Contended, claim);
    }
    market.run(500 * MS, |_| {});
    assert_eq!((market.open.len(), market.count(Event::Chained)), (2, 3 * 4));
    buyers[..4].iter().for_each(|buyer| market.send(Class::Other, trade([buyer])));
    market.run(500 * MS, |_| {});
    assert_eq!(market.period.waits_us[Class::Other].len(), 4);
    market.drain().assert_all_committed();
    market.world.settle();
}

#[test]
fn repeats_of_requests_build_no_queue_in_a_crowd() {
    let mut market = Market::open(scenario());
    let (crowd, mut recent) = (market.players("player", 24), VecDeque::new());
    let period = market.measure(|market| {
        let id = Some(market.stranger().into());
        recent.push_front(Draft { id, ..market.trade_among(&crowd) });
        recent.truncate(11);
        // Each repeat comes an epoch after the copy before, whose record is then still on its trip.
        recent.iter().step_by(5).for_each(|it| market.send(Class::Contended, it.clone()));
    });
    assert!(period.p99_us(Class::Contended) < TRADE_US + TRIP_US);
    assert!(market.world.tally().seen[Seen::RepeatAnswered] > 6000);
}

/// The host still has the record that the earlier loan left, and must not answer from it. Receipts are purged forty times
/// in a retention, and each purge costs the crowd a trip. So a retention of under forty trips would overload it.
#[test]
fn a_record_that_expires_between_two_loans_to_one_host_is_not_inherited() {
    let mut scenario = scenario();
    scenario.settings.request_ttl = Duration::from_millis(500);
    scenario.settings.receipt_retention = Some(Duration::from_millis(1500));
    scenario.settings.copy_lifetime = Duration::from_millis(300);
    let mut market = Market::open(scenario);
    let [drop, bot] = [0, 1].map(|home| market.world.tag_on(PartitionId(home), "tag"));
    let repeated = Draft { id: Some(bot.clone().into()), ..trade([&drop, &bot]) };
    let forgotten = |market: &Market| market.world.tally().seen[Seen::IdForgotten];
    let before = forgotten(&market);
    market.run(7 * SECOND, |market| {
        let buyer = market.stranger();
        market.send(Class::Other, trade([&drop, &buyer]));
        market.send(Class::Contended, repeated.clone());
    });
    market.drain().assert_all_committed();
    assert!(forgotten(&market) >= before + 3 && market.count(Event::Renewed) > 300);
    market.world.settle();
}

#[test]
fn two_crowds_with_strays_between_them_get_a_host_each_and_level_queues() {
    let mut market = Market::open(scenario());
    let mut crowds = ["east", "west"].map(|name| market.players(name, 36));
    // The busiest player of each lives on partition 0, so both crowds would start out there.
    crowds.iter_mut().for_each(|crowd| crowd.extend(vec![crowd[0].clone(); 3]));
    let period = market.measure(|market| {
        crowds.iter().for_each(|crowd| market.bustle(crowd));
        if (market.world.now() / MS).is_multiple_of(100) {
            let [east, west] = crowds.each_ref().map(|crowd| market.pick(crowd));
            market.send(Class::Bridge, trade([&east, &west]));
        }
    });
    // A stray takes a key from one host to the other and back, and that key's crowd waits for it.
    assert!(period.p99_us(Class::Contended) < TRADE_US + 3 * TRIP_US);
    assert!(period.p99_us(Class::Bridge) < TRADE_US + 3 * TRIP_US);
    for hosts in market.hosts() {
        assert!(matches!(hosts[..], [one, other] if one != other), "{hosts:?}");
    }
}

/// Two shops on different partitions, which together have too much work for a shrunken host.
fn two_busy_shops() -> (Market, [String; 2]) {
    let mut scenario = scenario();
    scenario.settings.limit_divisor = 16;
    let market = Market::open(scenario);
    let shops = [0, 1].map(|home| market.world.tag_on(PartitionId(home), "shop"));
    (market, shops)
}

/// A millisecond's purchases and one ordinary trade. With `bridges`, each epoch also has a trade
/// between the shops.
fn shop(market: &mut Market, shops: &[String; 2], bridges: bool) {
    for shop in [&shops[0], &shops[0], &shops[1], &shops[1]] {
        let buyer = market.stranger();
        market.send(Class::Contended, trade([shop, &buyer]));
    }
    let [buyer, seller] = [(); 2].map(|()| market.stranger());
    market.send(Class::Other, trade([&buyer, &seller]));
    if bridges && (market.world.now() / MS).is_multiple_of(5) {
        market.send(Class::Bridge, trade([&shops[0], &shops[1]]));
    }
}

#[test]
fn bridges_between_busy_hosts_keep_level_queues_and_delay_no_ordinary_trade() {
    let (mut market, shops) = two_busy_shops();
    let without = market.measure(|market| shop(market, &shops, false));
    let with = market.measure(|market| shop(market, &shops, true));
    // A key may have to finish one trip and make another. A bridge also waits for the beat before.
    assert!(with.p99_us(Class::Contended) < CLAIM_US + 2 * TRIP_US);
    assert!(with.p99_us(Class::Bridge) < 2 * (TRADE_US + 2 * TRIP_US));
    // Of about 70 beats, only a few at a change of cadence may spread over two epochs.
    let split = with.bridged_in.iter().filter(|epoch| with.bridged_in.contains(&epoch.next()));
    assert!(split.count() < 5, "{:?}", with.bridged_in);
    assert!(with.p99_us(Class::Other) <= without.p99_us(Class::Other) + 2 * MS);
    for hosts in market.hosts() {
        assert!(matches!(hosts[..], [one, other] if one != other), "{hosts:?}");
    }
}

#[test]
fn bridges_that_a_lanes_leader_holds_when_it_dies_all_commit() {
    let (mut market, shops) = two_busy_shops();
    let lanes = [0, 1].map(|home| TOPOLOGY.dispatcher_of(PartitionId(home)));
    let leaders = lanes.map(|lane| market.world.lane_leader(lane).unwrap());
    // A gateway that died would take its own callers' answers with it.
    market.gateways.retain(|node| !leaders.contains(node));
    market.run(1500 * MS, |market| shop(market, &shops, true));
    let waited = |market: &Market, node| {
        market.world.sequencer_status(node).unwrap().counters.get(Event::CadenceWaited)
    };
    // A leader counts a wait on a tick, and holds those batches until the next tick at least.
    let holder = (0..1000).find_map(|_| {
        let before = leaders.map(|node| (node, waited(&market, node)));
        market.run(MS, |market| shop(market, &shops, true));
        before.into_iter().find(|&(node, before)| waited(&market, node) > before)
    });
    market.world.kill(holder.expect("a leader holds bridges").0, 30 * SECOND);
    market.drain().assert_all_committed();
    market.world.settle();
}

/// A crowd that has been found, and its host.
fn hosted_crowd() -> (Market, Vec<String>, PartitionId) {
    let mut market = Market::open(scenario());
    let crowd = market.players("player", 36);
    market.run(1500 * MS, |market| market.bustle(&crowd));
    let host = market.hosts()[0][0];
    assert!(market.hosts().iter().all(|hosts| *hosts == [host]), "{:?}", market.hosts());
    (market, crowd, host)
}

fn kill_partition(market: &mut Market, partition: PartitionId, down_us: Micros) {
    Zone::ALL.into_iter().for_each(|it| market.world.kill(NodeId::Replica(partition, it), down_us));
}

/// The host dies in a lull, and so has borrowed nothing.
#[test]
fn a_crowd_whose_host_is_down_goes_on_trading_on_another() {
    let (mut market, mut crowd, host) = hosted_crowd();
    market.drain().assert_all_committed();
    market.run(2 * TRIP_US, |_| {});
    kill_partition(&mut market, host, 30 * SECOND);
    // The gateways learn of the death once the partition has left a slice unanswered.
    let txn = market.world.seal(trade([&market.world.tag_on(host, "probe")]));
    market.world.submit(market.gateways[0], &txn, Wait::Outcome, SECOND);
    market.run(200 * MS, |_| {});
    assert!(market.hosts().iter().any(|hosts| !hosts.is_empty()), "the crowd is forgotten");

    crowd.retain(|player| TOPOLOGY.partition_of(player.as_bytes()) != host);
    let period = market.measure(|market| market.bustle(&crowd));
    assert!(period.p99_us(Class::Contended) < TRADE_US + TRIP_US);
    assert!(market.hosts().iter().all(|it| it.len() == 1 && it[0] != host));
    market.world.settle();
}

#[test]
fn a_crowd_whose_host_dies_with_its_keys_is_served_once_the_host_returns() {
    let (mut market, crowd, host) = hosted_crowd();
    kill_partition(&mut market, host, 2 * SECOND);
    market.run(2 * SECOND, |market| market.bustle(&crowd));
    market.world.demand_serving();
    // What had entered the log commits, and the rest was refused.
    let outage = market.drain();
    assert!(!outage.uncommitted.is_empty());
    assert!(outage.uncommitted.iter().all(|answer| matches!(answer, Answer::Refused(_))));

    let after = market.measure(|market| market.bustle(&crowd));
    assert!(after.p99_us(Class::Contended) < TRADE_US + TRIP_US);
    market.world.settle();
}

/// A hint may then name a partition that has none of the keys, or one that does not exist.
#[test]
fn wrong_hints_on_every_batch_cost_only_time() {
    let mut scenario = scenario();
    scenario.weather.wrong_hints_percent = 100;
    let mut market = Market::open(scenario);
    let crowd = market.players("player", 120);
    market.run(SECOND, |market| {
        let trade = market.trade_among(&crowd);
        market.send(Class::Contended, trade);
    });
    market.drain().assert_all_committed();
    assert!(market.world.tally().seen[Seen::HintsSpoiled] > 500);
    market.world.settle();
}
