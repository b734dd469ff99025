//! What one paused partition does to the trades of a skewed market that do not name it, and what slow machines do.
//!
//! A trade that is ordered after another on the same key must wait for it. The story works out from the
//! log which waits that explains, and counts the others. Add `-- --nocapture` to see the figures.

use std::collections::{BTreeMap, BTreeSet};

use enum_map::{Enum, EnumMap};
use lockstep_model::{
    NodeId, PartitionId, Position, Topology, Zone,
    txn::{Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{Costs, Kind, MS, Micros, RANDOM, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 3, partitions: 12 };
const PLAYERS: usize = 200_000;
const PAUSE_US: Micros = SECOND;
/// Sequencers take a partition to be down after 50 ms of silence, and then tell each other.
const KNOWN_AFTER_US: Micros = 150 * MS;

struct Trade {
    players: [usize; 2],
    submission_id: SubmissionId,
    sent: Micros,
}

/// Whether a trade that does not name the paused partition was served during the pause, or why not.
#[derive(Clone, Copy, Debug, Enum)]
enum Fate {
    Served,
    /// One of its players is in a waiting trade with the paused partition.
    Partner,
    /// A chain of waiting trades, in log order, leads from such a trade to one of its players.
    Chained,
    /// It waited only because of where trades were hosted, or how their keys were lent.
    Unexplained,
}

fn tag(player: usize) -> String {
    format!("{{player{player}}}")
}

fn home(player: usize) -> PartitionId {
    TOPOLOGY.partition_of(tag(player).as_bytes())
}

struct Market {
    world: World,
    random: fastrand::Rng,
    /// Of Zipf 0.99, added up.
    weights: Vec<f64>,
    trades: Vec<Trade>,
    trades_per_ms: usize,
}

impl Market {
    fn open(seed: u64, costs: Costs) -> Market {
        let mut scenario = Scenario { costs, ..Scenario::calm(seed, TOPOLOGY) };
        scenario.kinds = EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
        (scenario.link_us, scenario.request_gap_us) = (400, 200 * MS);
        let mut world = World::new(scenario);
        world.demand_serving();
        let weights = (1..=PLAYERS).scan(0.0, |sum, rank| {
            *sum += (rank as f64).powf(-0.99);
            Some(*sum)
        });
        let (random, weights) = (fastrand::Rng::with_seed(seed), weights.collect());
        Market { world, random, weights, trades: Vec::new(), trades_per_ms: 8 }
    }

    fn player(&mut self) -> usize {
        let drawn = self.random.f64() * self.weights[PLAYERS - 1];
        self.weights.partition_point(|&sum| sum < drawn)
    }

    /// Of the trades that it sends, 15% cross partitions.
    fn run(&mut self, span_us: Micros) {
        for _ in 0..span_us / MS {
            (0..self.trades_per_ms).for_each(|_| self.trade());
            self.world.run_for(MS);
        }
    }

    fn trade(&mut self) {
        let (buyer, crosses) = (self.player(), self.random.u8(..100) < 15);
        let fits = |&it: &usize| it != buyer && (home(it) != home(buyer)) == crosses;
        let players = [buyer, std::iter::repeat_with(|| self.player()).find(fits).unwrap()];
        let mutations = players.map(|it| Mutation::Add(format!("{}/coins", tag(it)).into(), 1));
        let op = Op::Update { checks: Vec::new(), mutations: mutations.into() };
        let id = Some(format!("{}{}{RANDOM}", tag(buyer), self.trades.len()).into());
        let txn = self.world.seal(Draft { id, accesses: Vec::new(), op });
        let via = self.world.lane_leader(TOPOLOGY.dispatcher_of(home(buyer))).unwrap();
        let submission_id = self.world.submit(via, &txn, Wait::Outcome, 10 * SECOND);
        self.trades.push(Trade { players, submission_id, sent: self.world.now() });
    }

    fn position(&self, trade: &Trade) -> Option<Position> {
        let Answer::Decided(position, _) = self.world.answer(trade.submission_id)? else {
            return None;
        };
        Some(*position)
    }
}

struct Pause {
    /// Of the trades that were sent in the middle of the pause, in percent.
    fates: EnumMap<Fate, f64>,
    /// The trades with the paused partition that entered the log during the pause, after it was known.
    ordered_knowingly: usize,
}

fn pause_a_partition(seed: u64) -> Pause {
    let mut market = Market::open(seed, Costs::REALISTIC);
    market.run(2 * SECOND + seed % 40 * MS);
    // A crowd's host runs trades that do not name it. Its outage is a story in `contention.rs`.
    let sets = |node| market.world.sequencer_status(node).unwrap().contended_sets;
    let hosts = BTreeSet::from_iter(TOPOLOGY.sequencers().flat_map(sets).map(|set| set.host));
    let in_turn = (seed as u16..).map(|it| PartitionId(it % TOPOLOGY.partitions));
    let paused = in_turn.take(TOPOLOGY.partitions.into()).find(|it| !hosts.contains(it)).unwrap();
    let began = market.world.now();
    for zone in Zone::ALL {
        market.world.pause(NodeId::Replica(paused, zone), PAUSE_US);
    }
    market.run(KNOWN_AFTER_US);
    let known_in = market.world.head();
    market.run(PAUSE_US * 3 / 4 - KNOWN_AFTER_US);
    market.world.run_for(PAUSE_US / 5);
    let (trades, head) = (std::mem::take(&mut market.trades), market.world.head());
    let (served, unserved): (Vec<_>, Vec<_>) =
        trades.iter().partition(|it| market.position(it).is_some());
    market.world.run_for(2 * SECOND);
    for trade in &trades {
        let answer = market.world.answer(trade.submission_id);
        assert!(matches!(answer, Some(Answer::Decided(..) | Answer::Refused(_))), "{answer:?}");
    }

    let names_paused = |trade: &Trade| trade.players.map(home).contains(&paused);
    let ordered = unserved.iter().filter_map(|&it| Some((market.position(it)?, it)));
    let waiting = BTreeMap::from_iter(ordered.filter(|(position, _)| position.epoch <= head));
    let (mut partners, mut chained, mut ordered_knowingly) = (BTreeSet::new(), BTreeSet::new(), 0);
    for (position, trade) in waiting {
        if names_paused(trade) {
            partners.extend(trade.players);
            ordered_knowingly += usize::from(position.epoch > known_in);
        }
        if names_paused(trade) || trade.players.iter().any(|it| chained.contains(it)) {
            chained.extend(trade.players);
        }
    }
    let is_judged = |trade: &Trade| trade.sent > began + PAUSE_US / 4 && !names_paused(trade);
    let mut counts = EnumMap::<Fate, usize>::default();
    counts[Fate::Served] = served.iter().filter(|it| is_judged(it)).count();
    for trade in unserved.iter().filter(|it| is_judged(it)) {
        let meets = |players: &BTreeSet<usize>| trade.players.iter().any(|it| players.contains(it));
        counts[match (meets(&partners), meets(&chained)) {
            (true, _) => Fate::Partner,
            (false, true) => Fate::Chained,
            (false, false) => Fate::Unexplained,
        }] += 1;
    }
    let all: usize = counts.values().sum();
    let fates = counts.map(|_, count| 100.0 * count as f64 / all as f64);
    println!("seed {seed}, {paused:?} beside the hosts {hosts:?}: {fates:.1?}");
    Pause { fates, ordered_knowingly }
}

#[test]
fn a_pause_holds_up_only_what_follows_from_trades_ordered_before_it_was_known() {
    let Pause { fates, ordered_knowingly } = pause_a_partition(0);
    assert_eq!(ordered_knowingly, 0);
    assert!(fates[Fate::Unexplained] < 1.0);
}

/// If a busy player trades with the partition just before its pause, that beat, or the next, may be held up as a whole.
/// Only some draws show that, so the issue counts as fixed only if it shows in none of them.
#[test]
#[should_panic = "wait for where they were hosted"]
fn known_issue_h11_a_pause_holds_up_no_trade_that_only_shares_a_beat() {
    for seed in 1..24 {
        let Pause { fates, ordered_knowingly } = pause_a_partition(seed);
        assert_eq!(ordered_knowingly, 0);
        assert!(
            fates[Fate::Unexplained] < 1.0,
            "trades wait for where they were hosted: {fates:?}"
        );
    }
}

/// The busiest player's home and the beats' host each have time to spare, but the player's wallet has none.
#[test]
fn a_market_that_wants_more_of_its_busiest_wallet_than_it_has_time_for_keeps_serving_local_trades()
{
    let mut market = Market::open(0, Costs { transaction_ns: 200_000, ..Costs::REALISTIC });
    market.run(SECOND);
    market.trades_per_ms = 32;
    market.run(2 * SECOND);
    market.trades.clear();
    market.run(SECOND / 2);
    let trades = std::mem::take(&mut market.trades);
    market.run(SECOND / 2);
    let percent_served = |crosses: bool| {
        let all =
            trades.iter().filter(|it| (home(it.players[0]) != home(it.players[1])) == crosses);
        100 * all.clone().filter(|it| market.position(it).is_some()).count() / all.count()
    };
    let [local, crossing] = [false, true].map(percent_served);
    assert!(
        local >= 85 && crossing >= 25,
        "served: {local}% of the local, {crossing}% of the crossing"
    );
}
