//! A fleet of 200 partitions at 400,000 trades a second, which is too much for the simulator. The
//! summaries, sets, routes and plans are real, and the lock queues are a model.

use fastrand::Rng;
use lockstep_model::{
    Settings, Topology, Zone, codec,
    message::{Cadence, fingerprint},
    txn::{self, Access, Op},
};

use super::*;
use crate::{
    contention::{Cadences, Contention, LOCAL_SAMPLE_ONE_IN, Route, TagUse},
    summary::Summarizer,
};

const TOPOLOGY: Topology = Topology { partitions: 200, lanes: 10 };
const PLAYERS: u32 = 4_000_000;
const TRADES_PER_EPOCH: u32 = 4000;
const EPOCH_MS: u64 = 10;
/// From a beat's last result until the next can be in a slice.
const ORDERING_MS: f64 = 18.0;
/// What a slice takes to reach its replicas, and a result to come back.
const FEEDING_MS: f64 = 4.0;

/// As in the benchmark: by partition, the players with running totals of their weights.
struct Market(Vec<Vec<(u32, f64)>>, Vec<f64>);

impl Market {
    fn new(players: impl Iterator<Item = u32>, zipf: f64) -> Market {
        let mut members = vec![Vec::<(u32, f64)>::new(); TOPOLOGY.partitions.into()];
        for player in players {
            let of = &mut members[TOPOLOGY.partition_of(player.to_string().as_bytes()).index()];
            of.push((player, of.last().map_or(0.0, |it| it.1) + f64::from(player + 1).powf(-zipf)));
        }
        let mut totals = Vec::from_iter(members.iter().map(|it| it.last().unwrap().1));
        (1..totals.len()).for_each(|at| totals[at] += totals[at - 1]);
        Market(members, totals)
    }

    fn partition(&self, random: &mut Rng) -> usize {
        let point = random.f64() * self.1.last().unwrap();
        self.1.partition_point(|&it| it < point)
    }

    fn member(&self, partition: usize, random: &mut Rng) -> u32 {
        let members = &self.0[partition];
        let point = random.f64() * members.last().unwrap().1;
        members[members.partition_point(|it| it.1 < point)].0
    }

    fn pair(&self, crosses: bool, random: &mut Rng) -> [u32; 2] {
        let home = self.partition(random);
        let first = self.member(home, random);
        loop {
            let other = if crosses { self.partition(random) } else { home };
            let second = self.member(other, random);
            if second != first && (other != home) == crosses {
                return [first, second];
            }
        }
    }
}

fn trade([seller, buyer]: [u32; 2], random: &mut Rng) -> bytes::Bytes {
    let item = format!("{seller}-{}", random.u16(..));
    let keys = [seller, buyer].map(|it| [format!("{{{it}}}/coins"), format!("{{{it}}}/i/{item}")]);
    let accesses = keys.into_iter().flatten().map(Access::write).collect();
    let args = [seller.to_string(), buyer.to_string(), item, "25".into()].map(Into::into).into();
    let (module, procedure) = ("marketplace".into(), "trade".into());
    let op = Op::Call { module, procedure, args, discover: false };
    let id = Some(format!("{{{seller}}}{}", random.u64(..)).into());
    codec::encode(&txn::Draft { id, accesses, op }.seal(0).unwrap())
}

/// A model of lock queues with processors of unlimited speed, and nothing refused. Times are in ms.
struct Locks {
    /// By player: when and where its wallet was last written, and whether its return leaves at once.
    wallets: Vec<(f64, Option<PartitionId>, bool)>,
    /// What a loan or a return takes.
    leg: f64,
}

impl Locks {
    fn run(&mut self, pair: [u32; 2], host: PartitionId, is_urgent: bool, now: f64) -> f64 {
        let arrivals = pair.map(|player| {
            let home = TOPOLOGY.partition_of(player.to_string().as_bytes());
            let loan = if home == host { 0.0 } else { self.leg };
            match self.wallets[player as usize] {
                (free, Some(at), _) if at == host => free.max(now + loan),
                (free, Some(at), is_urgent) if at != home => {
                    (free + self.leg + if is_urgent { 0.0 } else { 5.0 }).max(now) + loan
                }
                (free, ..) => free.max(now) + loan,
            }
        });
        let done = arrivals[0].max(arrivals[1]);
        pair.into_iter().for_each(|it| self.wallets[it as usize] = (done, Some(host), is_urgent));
        done
    }
}

struct Load {
    crossing: f64,
    zipf: f64,
    /// No trade joins players of different markets, as when several benchmarks share the players.
    markets: u32,
    leg_ms: f64,
}

#[derive(Clone, Copy)]
struct Trade {
    pair: [u32; 2],
    sent: f64,
    route: Route,
}

/// Of the third second of a load.
#[derive(Debug)]
struct Figures {
    /// Of the wait for locks and for a cadence.
    p99_ms: f64,
    busiest_partition: u32,
    hottest_key: u32,
}

fn run(Load { crossing, zipf, markets, leg_ms }: Load) -> Figures {
    let market = |at| Market::new((at..PLAYERS).step_by(markets as usize), zipf);
    let markets = Vec::from_iter((0..markets).map(market));
    let settings =
        Settings { epoch_interval: Duration::from_millis(EPOCH_MS), ..Settings::default() };
    let me = NodeId::Sequencer(LaneId(0), Zone(0));
    let mut context = Context::new(me, TOPOLOGY, settings, 1, Time::default());
    context.measured_round_trip = Duration::from_millis(2);
    let (mut contention, mut random) = (Contention::new(&context), Rng::with_seed(1));
    let mut leaders = Vec::from_iter(TOPOLOGY.all_lanes().map(|_| Summarizer::new(&context)));
    let mut locks = Locks { wallets: vec![(0.0, None, false); PLAYERS as usize], leg: leg_ms };
    // A paced batch's trades by its number, and when its leader will hear that it has run.
    let (mut cadences, mut held, mut reports) = (Cadences::default(), Vec::new(), Vec::new());
    let (mut waits, mut executed, mut hottest_key) = (Vec::new(), [0; 200], 0);
    let lane_of = |partition| TOPOLOGY.dispatcher_of(partition).index();
    let one_lane = Topology { lanes: 1, ..TOPOLOGY }.into();
    for epoch in 0..300 {
        if epoch % 100 == 0 {
            (waits, executed, hottest_key) = (Vec::new(), [0; 200], 0);
        }
        let time = LogTime { millis: 5000 + epoch * EPOCH_MS };
        context.now = Time { micros: 1000 * time.millis };
        let (now, mut locals, mut sample) = (time.millis as f64, Vec::new(), Vec::new());
        let mut trades = vec![[Vec::new(), Vec::new()]; leaders.len()];
        let mut paced = BTreeMap::<Cadence, [Vec<Trade>; ROUNDS]>::new();
        for _ in 0..TRADES_PER_EPOCH {
            let crosses = random.f64() < crossing;
            let pair = markets[random.usize(..markets.len())].pair(crosses, &mut random);
            let tags = pair.map(|it| fingerprint(it.to_string().as_bytes()));
            let uses = tags.map(|it| TagUse { fingerprint: it, writes: true, ..TagUse::default() });
            let home = TOPOLOGY.partition_of(pair[0].to_string().as_bytes());
            hottest_key += u32::from(pair.contains(&0));
            let route = contention.route(&uses, (!crosses).then_some(home), |_| false);
            let trade = Trade { pair, sent: now, route };
            match route {
                Route::Local(_) => {
                    locals.push((pair, home));
                    let is_sampled = random.u32(..LOCAL_SAMPLE_ONE_IN) == 0;
                    sample.extend(is_sampled.then(|| tags.map(|it| it as u32)));
                }
                Route::Planned { cadence: Some(it), .. } => {
                    paced.entry(it).or_default()[log::EARLY_ROUND].push(trade)
                }
                Route::Planned { round, .. } => trades[lane_of(home)][round].push(trade),
            }
        }
        let mut batch_of = |lane: usize, rounds: &[Vec<Trade>; ROUNDS]| {
            let mut encode = |it: &Trade| (it.route.hint(), trade(it.pair, &mut random));
            let [early, main] =
                rounds.each_ref().map(|it| Vec::from_iter(it.iter().map(&mut encode)));
            leaders[lane].batch_of([&early, &main], &context)
        };
        let mut batches = Vec::from_iter((0..).zip(&trades).map(|(lane, it)| batch_of(lane, it)));
        for (cadence, rounds) in paced {
            let mut batch = batch_of(lane_of(cadence.0), &rounds);
            batch.id.number = held.len() as u64;
            held.push(rounds);
            cadences.hold(cadence, batch);
        }
        for (_, batch, took) in reports.extract_if(.., |it: &mut (f64, _, _)| it.0 <= now) {
            cadences.hear_ran(batch, took);
        }
        for batch in cadences.take_due(&mut context) {
            trades.push(std::mem::take(&mut held[batch.id.number as usize]));
            batches.push(batch);
        }
        batches[0].local_sample = sample;
        contention.observe(time, &batches, true, |_| false, &mut context);
        for round in 0..ROUNDS {
            let all = relevance::sift(&batches, round, &mut 0, LaneId(0), &one_lane);
            let mut hosts = plan::plan(&all, round, &one_lane).hosts.into_iter();
            for (batch, rounds) in batches.iter().zip(&trades) {
                let mut last_done = now;
                for (trade, (host, _)) in rounds[round].iter().zip(&mut hosts) {
                    let is_urgent = round == log::EARLY_ROUND || trade.route.hint().is_some();
                    let done = locks.run(trade.pair, host, is_urgent, now);
                    executed[host.index()] += 1;
                    waits.push(done - trade.sent);
                    last_done = last_done.max(done);
                }
                if rounds[round].first().is_some_and(|it| it.route.cadence().is_some()) {
                    let took = Duration::from_secs_f64((last_done - now + FEEDING_MS) / 1000.0);
                    reports.push((last_done + ORDERING_MS, batch.id, took));
                }
            }
        }
        for (pair, home) in locals {
            executed[home.index()] += 1;
            waits.push(locks.run(pair, home, true, now) - now);
        }
    }
    waits.sort_by(f64::total_cmp);
    let busiest_partition = executed.into_iter().max().unwrap();
    Figures { p99_ms: waits[waits.len() * 99 / 100], busiest_partition, hottest_key }
}

#[test]
fn skewed_traffic_builds_no_backlog_and_loads_no_core_much_more_than_its_hottest_key_does() {
    for (markets, leg_ms) in [(1, 8.0), (1, 20.0), (4, 20.0)] {
        let it = run(Load { crossing: 0.15, zipf: 0.99, markets, leg_ms });
        assert!(
            it.p99_ms < 8.0 * leg_ms && 2 * it.busiest_partition < 3 * it.hottest_key,
            "{it:?}"
        );
    }
}

#[test]
fn even_traffic_that_nearly_always_crosses_waits_for_one_loan() {
    let it = run(Load { crossing: 0.95, zipf: 0.0, markets: 1, leg_ms: 20.0 });
    assert!(it.p99_ms < 40.0 && it.busiest_partition < 2500, "{it:?}");
}

#[test]
fn skewed_markets_that_nearly_always_cross_get_a_host_each() {
    let it = run(Load { crossing: 0.95, zipf: 0.99, markets: 4, leg_ms: 8.0 });
    assert!(it.p99_ms < 80.0 && it.busiest_partition < 100_000, "{it:?}");
}
