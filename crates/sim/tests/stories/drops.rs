//! A drop with bots, on long links, beside faults that leave every group its majority.
//!
//! A drop needs a loan from every partition in every epoch, and a bot's wallet is lent again before it
//! can be back. So a wait that other loads shrug off can cause the next one, until claims are refused.
//! Each run demands that every request commits, and that all the host's replicas are level afterwards.

use std::{collections::VecDeque, time::Duration};

use enum_map::EnumMap;
use lockstep_model::{
    Event, NodeId, PartitionId, Topology, Zone,
    txn::{Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{Kind, MS, Micros, SECOND, Scenario, Slowness, World};

const TOPOLOGY: Topology = Topology { lanes: 3, partitions: 9 };
const HOST: PartitionId = PartitionId(0);
const PLAYERS: u32 = 200_000;

fn scenario(seed: u64, distance_us: Micros) -> Scenario {
    let mut scenario = Scenario::calm(seed, TOPOLOGY);
    scenario.kinds = EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
    (scenario.link_us, scenario.distance_us) = (400, distance_us);
    scenario.request_gap_us = 200 * MS;
    scenario.settings.epoch_interval = Duration::from_millis(10);
    scenario.settings.checkpoint_interval = Duration::from_secs(1);
    scenario.settings.replay_epochs = 6000;
    scenario
}

/// No tag is packed and few stay cached, as when players have large inventories.
fn with_cold_rows(mut scenario: Scenario) -> Scenario {
    (scenario.settings.pack_bytes, scenario.settings.memory.cache_bytes) = (0, 64 << 10);
    scenario
}

fn player(number: u32) -> String {
    format!("{{player{number}}}")
}

struct Sale {
    world: World,
    random: fastrand::Rng,
    drop: String,
    bots: u32,
    /// Trades are among as many players as claims are, from this one on.
    first_trader: u32,
    open: Vec<(SubmissionId, Micros)>,
    uncommitted: Vec<Answer>,
    longest_wait_us: Micros,
}

impl Sale {
    fn open(scenario: Scenario, bots: u32) -> Sale {
        let seed = scenario.seed;
        let mut world = World::new(scenario);
        world.demand_serving();
        // The timers need this long to measure the distance.
        world.run_for(2 * SECOND);
        let (random, drop) = (fastrand::Rng::with_seed(seed), world.tag_on(HOST, "drop"));
        let (first_trader, open, uncommitted, longest_wait_us) = Default::default();
        let mut sale =
            Sale { world, random, drop, bots, first_trader, open, uncommitted, longest_wait_us };
        sale.run(1500 * MS);
        sale
    }

    /// Each millisecond has four claims, of which two are bots', and a trade.
    fn run(&mut self, span_us: Micros) {
        for _ in 0..span_us / MS {
            for among in [self.bots, self.bots, PLAYERS, PLAYERS] {
                let buyer = self.player(among);
                self.trade(buyer, self.drop.clone());
            }
            let [buyer, seller] =
                [(); 2].map(|()| player(self.first_trader + self.random.u32(..PLAYERS)));
            self.trade(buyer, seller);
            self.wait_a_millisecond();
        }
    }

    fn player(&mut self, among: u32) -> String {
        player(self.random.u32(..among))
    }

    fn trade(&mut self, buyer: String, seller: String) {
        let id = format!("{buyer}{}", self.random.u64(..));
        // Like a real claim, it names a key that the buyer has never had.
        let item = format!("{buyer}/item{}", self.random.u64(..));
        let keys = [item, format!("{buyer}/coins"), format!("{seller}/coins")];
        let mutations = keys.map(|key| Mutation::Add(key.into(), 1));
        self.send(TOPOLOGY.partition_of(seller.as_bytes()), id, mutations.into());
    }

    fn send(&mut self, host: PartitionId, id: String, mutations: Vec<Mutation>) {
        let lane = TOPOLOGY.dispatcher_of(host);
        let via = self.world.lane_leader(lane).unwrap_or(NodeId::Sequencer(lane, Zone(0)));
        let id = Some((id + lockstep_sim::RANDOM).into());
        let op = Op::Update { checks: Vec::new(), mutations };
        let txn = self.world.seal(Draft { id, accesses: Vec::new(), op });
        self.open
            .push((self.world.submit(via, &txn, Wait::Outcome, 20 * SECOND), self.world.now()));
    }

    fn wait_a_millisecond(&mut self) {
        self.world.run_for(MS);
        self.open.retain(|&(id, sent)| {
            match self.world.answer(id) {
                None => return true,
                Some(Answer::Decided(_, Ok(_))) => {}
                Some(other) => self.uncommitted.push(other.clone()),
            }
            self.longest_wait_us = self.longest_wait_us.max(self.world.now() - sent);
            false
        });
        if (self.world.now() / MS).is_multiple_of(500) {
            let counters = self.world.tally().counters;
            println!(
                "{} ms: the host lags by {:?}, {} uncommitted, waits up to {} ms, {:?}",
                self.world.now() / MS,
                self.lags(),
                self.uncommitted.len(),
                std::mem::take(&mut self.longest_wait_us) / MS,
                [Event::RowSetsWanted, Event::Hedged].map(|it| (it, counters.get(it))),
            );
        }
    }

    fn lags(&self) -> [Option<u64>; 3] {
        let status = |zone| self.world.replica_status(NodeId::Replica(HOST, zone));
        Zone::ALL.map(|zone| Some(status(zone)?.lag_epochs))
    }

    #[track_caller]
    fn close(mut self) {
        let lags = self.lags();
        while !self.open.is_empty() {
            self.wait_a_millisecond();
        }
        assert_eq!(self.uncommitted.first(), None, "{} did not commit", self.uncommitted.len());
        assert!(lags.iter().all(|it| it.is_some_and(|lag| lag < 30)), "the host lags by {lags:?}");
        self.world.settle();
    }
}

/// Replicas of three buyers' partitions. One lane feeds them all, so they are in different pipelines.
fn one_in_each_pipeline() -> [NodeId; 3] {
    Zone::ALL.map(|zone| NodeId::Replica(PartitionId(1 + 3 * u16::from(zone.0)), zone))
}

#[test]
fn a_drop_outlasts_a_restart_in_each_pipeline() {
    let mut sale = Sale::open(scenario(1, 7 * MS), 50);
    one_in_each_pipeline().into_iter().for_each(|node| sale.world.kill(node, 300 * MS));
    sale.run(4 * SECOND);
    sale.close();
}

#[test]
fn a_drop_keeps_up_though_every_claim_needs_a_load() {
    let mut sale = Sale::open(with_cold_rows(scenario(1, 7 * MS)), 50);
    sale.run(2 * SECOND);
    assert!(sale.world.tally().counters.get(Event::Renewed) > 1000);
    sale.close();
}

#[test]
fn a_drop_passes_a_slow_replica_in_each_pipeline() {
    use Slowness::*;
    for slowness in [Disk(3 * SECOND), Links(150 * MS), Links(60 * MS), Stutter(200 * MS)] {
        println!("{slowness:?}");
        let mut sale = Sale::open(with_cold_rows(scenario(1, MS)), 20);
        for node in one_in_each_pipeline() {
            sale.world.slow_down(node, slowness, 4 * SECOND);
        }
        sale.run(4 * SECOND);
        sale.close();
    }
}

/// The renewals that were waiting at the host are lost, and no home has made their loans.
#[test]
fn a_drop_catches_up_at_once_after_its_whole_host_has_restarted() {
    let mut sale = Sale::open(scenario(1, 7 * MS), 50);
    Zone::ALL.into_iter().for_each(|zone| sale.world.kill(NodeId::Replica(HOST, zone), 500 * MS));
    sale.run(2 * SECOND);
    sale.uncommitted.clear();
    sale.run(SECOND);
    sale.close();
}

const BUYERS: PartitionId = PartitionId(1);

fn pause_buyers(sale: &mut Sale) {
    Zone::ALL.into_iter().for_each(|zone| sale.world.pause(NodeId::Replica(BUYERS, zone), SECOND));
}

/// The second half of a claim in two steps, as `docs/modelling.md` has it: it borrows nothing.
#[test]
fn a_drop_that_only_deposits_into_its_buyers_passes_their_paused_partition() {
    let mut sale = Sale::open(scenario(1, MS), 50);
    (0..100).for_each(|_| sale.wait_a_millisecond());
    pause_buyers(&mut sale);
    for number in 0..800 {
        let copies = format!("{}/copies", sale.player(PLAYERS));
        let mutations =
            vec![Mutation::Add(sale.drop.clone().into(), 1), Mutation::Deposit(copies.into(), 1)];
        sale.send(HOST, format!("{}{number}", sale.drop), mutations);
        sale.wait_a_millisecond();
    }
    (0..100).for_each(|_| sale.wait_a_millisecond());
    assert_eq!((sale.open.len(), sale.uncommitted.len()), (0, 0));
}

#[test]
fn a_drop_serves_other_buyers_beside_a_paused_partition() {
    let mut sale = Sale::open(scenario(1, MS), 50);
    pause_buyers(&mut sale);
    sale.run(900 * MS);
    // About 600 of the 4,500 requests name that partition.
    let unserved = sale.open.len() + sale.uncommitted.len();
    assert!(unserved < 1500, "the drop has stopped: {unserved} requests are unserved");
}

/// The buyer's own partition is healthy, but an earlier trade holds the wallet. Its trailing replicas have yet to see that.
#[test]
fn a_drop_passes_a_buyer_who_has_just_traded_with_a_paused_partition() {
    for seed in seeds() {
        let mut sale = Sale::open(scenario(seed, MS), 50);
        // No other buyer trades from here on, since one who did so while claiming would be the next story's.
        sale.first_trader = PLAYERS;
        sale.run(100 * MS);
        pause_buyers(&mut sale);
        // They come at different moments between two batches of the trailing replicas. Each claims 20 ms after its trade.
        let mut buyers = VecDeque::new();
        for step in 0..14 {
            if step < 10 {
                let homes = [PartitionId(2 + step % 7), BUYERS];
                let [buyer, seller] =
                    homes.map(|it| sale.world.tag_on(it, &format!("trader{step}")));
                sale.trade(seller, buyer.clone());
                buyers.push_back(buyer);
            }
            if step >= 4 {
                sale.trade(buyers.pop_front().unwrap(), sale.drop.clone());
            }
            sale.run(5 * MS);
        }
        sale.run(830 * MS);
        let unserved = sale.open.len() + sale.uncommitted.len();
        assert!(
            unserved < 1500,
            "seed {seed}: the drop has stopped: {unserved} requests are unserved"
        );
    }
}

/// The buyer's own partition is healthy, but the trade is ordered between the claim's preview and the claim.
#[test]
#[should_panic = "the drop has stopped"]
fn known_issue_h11_a_drop_passes_a_buyer_who_claims_while_trading_with_a_paused_partition() {
    let mut sale = Sale::open(scenario(1, MS), 50);
    pause_buyers(&mut sale);
    for number in 0..20 {
        let [buyer, seller] =
            [PartitionId(2), BUYERS].map(|it| sale.world.tag_on(it, &format!("trader{number}")));
        sale.trade(buyer.clone(), sale.drop.clone());
        sale.trade(seller, buyer);
        sale.run(MS);
    }
    sale.run(880 * MS);
    let unserved = sale.open.len() + sale.uncommitted.len();
    assert!(unserved < 1500, "the drop has stopped: {unserved} requests are unserved");
}

/// The claim's preview is outdated, and only the paused partition can work out the wallet.
#[test]
#[should_panic = "the drop has stopped"]
fn known_issue_h11_a_drop_passes_a_paused_buyer_who_trades_and_claims_at_once() {
    let mut sale = Sale::open(scenario(1, MS), 50);
    let [buyer, seller] = ["buyer", "seller"].map(|it| sale.world.tag_on(BUYERS, it));
    for _ in 0..50 {
        sale.trade(buyer.clone(), seller.clone());
        sale.trade(buyer.clone(), sale.drop.clone());
        sale.run(MS);
    }
    pause_buyers(&mut sale);
    sale.run(900 * MS);
    let unserved = sale.open.len() + sale.uncommitted.len();
    assert!(unserved < 1500, "the drop has stopped: {unserved} requests are unserved");
}

#[derive(Clone, Copy, Debug)]
enum Upset {
    Restart,
    Pause,
    Isolation,
    SlowDisk,
    SlowLinks,
    Stutter,
}

impl Sale {
    fn draw(seed: u64) -> Sale {
        let mut random = fastrand::Rng::with_seed(!seed);
        let (distance_us, bots) = (random.u64(..=8 * MS), random.u32(10..100));
        let (scenario, is_cold) = (scenario(seed, distance_us), random.bool());
        println!("seed {seed}: links of {distance_us} us, {bots} bots, cold rows: {is_cold}");
        Sale::open(if is_cold { with_cold_rows(scenario) } else { scenario }, bots)
    }

    fn upset(&mut self, node: NodeId, upset: Upset, span_us: Micros) {
        println!("{node}: {upset:?} for {} ms", span_us / MS);
        let world = &mut self.world;
        match upset {
            Upset::Restart => world.kill(node, span_us),
            Upset::Pause => world.pause(node, span_us),
            Upset::Isolation => world.isolate(node, span_us),
            Upset::SlowDisk => world.slow_down(node, Slowness::Disk(span_us / 2), span_us),
            Upset::SlowLinks => world.slow_down(node, Slowness::Links(span_us / 20), span_us),
            Upset::Stutter => world.slow_down(node, Slowness::Stutter(span_us / 20), span_us),
        }
    }
}

/// `DROP_SEEDS=0..300` chooses them.
fn seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("DROP_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn drawn_drops_refuse_nothing_while_each_partition_has_two_sound_replicas() {
    use Upset::*;
    for mut sale in seeds().map(Sale::draw) {
        let mut partitions = Vec::from_iter(TOPOLOGY.all_partitions());
        sale.random.shuffle(&mut partitions);
        for partition in partitions {
            let node = NodeId::Replica(partition, sale.random.choice(Zone::ALL).unwrap());
            let upsets = [Restart, Pause, Isolation, SlowDisk, SlowLinks, Stutter];
            let (upset, span_us) =
                (sale.random.choice(upsets), sale.random.u64(50 * MS..3 * SECOND));
            sale.upset(node, upset.unwrap(), span_us);
            let gap_us = sale.random.u64(..200 * MS);
            sale.run(gap_us);
        }
        sale.run(5 * SECOND);
        sale.close();
    }
}

#[test]
fn drawn_drops_refuse_nothing_soon_after_a_whole_group_is_back() {
    use Upset::*;
    for mut sale in seeds().map(Sale::draw) {
        let group = sale.random.choice([
            Zone::ALL.map(|zone| NodeId::Replica(HOST, zone)),
            Zone::ALL.map(|zone| NodeId::Replica(PartitionId(1), zone)),
            Zone::ALL.map(|zone| NodeId::Sequencer(TOPOLOGY.dispatcher_of(HOST), zone)),
            Zone::ALL.map(|zone| NodeId::Sequencer(TOPOLOGY.dispatcher_of(PartitionId(1)), zone)),
        ]);
        let upset = sale.random.choice([Restart, Pause, Isolation]).unwrap();
        let span_us = sale.random.u64(50 * MS..2 * SECOND);
        group.unwrap().into_iter().for_each(|node| sale.upset(node, upset, span_us));
        sale.run(span_us + 3 * SECOND);
        sale.uncommitted.clear();
        sale.run(2 * SECOND);
        sale.close();
    }
}

/// Nobody trades here, so no healthy buyer waits for that partition.
#[test]
fn drawn_drops_serve_all_other_buyers_beside_a_stopped_partition() {
    use Upset::*;
    for mut sale in seeds().map(Sale::draw) {
        let upset = sale.random.choice([Restart, Pause, Isolation]).unwrap();
        let mut owed = Vec::new();
        for elapsed_ms in 0..2000 {
            if elapsed_ms == 500 {
                Zone::ALL
                    .into_iter()
                    .for_each(|it| sale.upset(NodeId::Replica(BUYERS, it), upset, 3 * SECOND));
            }
            for among in [sale.bots, PLAYERS] {
                let buyer = sale.player(among);
                sale.trade(buyer.clone(), sale.drop.clone());
                if elapsed_ms > 1500 && TOPOLOGY.partition_of(buyer.as_bytes()) != BUYERS {
                    owed.push(sale.open.last().unwrap().0);
                }
            }
            sale.wait_a_millisecond();
        }
        sale.world.run_for(500 * MS);
        owed.retain(|&id| !matches!(sale.world.answer(id), Some(Answer::Decided(_, Ok(_)))));
        assert_eq!(owed.len(), 0, "the drop has stopped");
        sale.world.settle();
    }
}

impl Sale {
    /// Does something to a buyer's rows that a proxy loan must not miss.
    fn meddle(&mut self, buyers: u32) {
        let [buyer, other] = [(); 2].map(|()| self.player(buyers));
        let coins = |player: &str| format!("{player}/coins").into();
        let change = match self.random.u8(..4) {
            0 => Mutation::Add(coins(&buyer), 1000),
            1 => Mutation::Deposit(coins(&buyer), 1_000_000),
            2 => Mutation::Delete(coins(&buyer)),
            _ => Mutation::DeleteFirst(format!("{buyer}/").into(), 2),
        };
        let payer = if self.random.bool() { other } else { buyer };
        let fees = ["fee", "tax"].map(|it| Mutation::Add(format!("{payer}.{it}").into(), 1));
        let id = format!("{payer}{}", self.random.u64(..));
        // With this, a payer who is the buyer hosts a transaction that would have been local.
        let stranger = self.player(PLAYERS);
        let tip = self.random.bool().then(|| Mutation::Add(coins(&stranger), 1));
        self.send(HOST, id, [change].into_iter().chain(fees).chain(tip).collect());
    }

    /// A claim that adds to its buyer's coins or deletes them. Its id is often that of one just before.
    fn claim_again(&mut self, buyers: u32) {
        let (buyer, number) = (self.player(buyers), self.world.now() / (30 * MS));
        let coins = format!("{buyer}/coins").into();
        let change =
            if number % 5 == 0 { Mutation::Delete(coins) } else { Mutation::Add(coins, 1) };
        let mutations = vec![change, Mutation::Add(format!("{}/coins", self.drop).into(), 1)];
        self.send(HOST, format!("{buyer}{number}"), mutations);
    }
}

/// The world compares every replica's results and hashes with the serial run's.
#[test]
fn drawn_drops_get_no_proxy_loan_that_differs_from_its_homes() {
    use Upset::*;
    let mut taken = 0;
    for mut sale in seeds().map(Sale::draw) {
        let (buyers, meddles_one_in) = (sale.random.u32(50..1000), sale.random.u32(1..6));
        for _ in 0..8 {
            let home = PartitionId(sale.random.u16(1..TOPOLOGY.partitions));
            let upset = sale.random.choice([Restart, Pause, Pause, Isolation]).unwrap();
            for elapsed_ms in 0..350 {
                if elapsed_ms == 300 {
                    Zone::ALL
                        .into_iter()
                        .for_each(|it| sale.upset(NodeId::Replica(home, it), upset, 600 * MS));
                }
                (0..3).for_each(|_| sale.claim_again(buyers));
                if elapsed_ms > 240 && sale.random.u32(..meddles_one_in) == 0 {
                    (0..4).for_each(|_| sale.meddle(buyers));
                }
                sale.wait_a_millisecond();
            }
            while !sale.open.is_empty() {
                sale.wait_a_millisecond();
            }
        }
        sale.world.settle();
        taken += sale.world.tally().counters.get(Event::ProxyLoansTaken);
    }
    println!("hosts took proxy loans {taken} times");
    assert!(taken > 0);
}
