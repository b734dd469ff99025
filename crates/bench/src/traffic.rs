//! What is sent, and when: a Poisson process for each class, at the rates that the flags give.

use std::{ops::Range, time::Duration};

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::{
    Args, crowd,
    exchange::{self, Action},
    ledger::{Books, Ledger},
    market::{self, Deal, Inventory, Item, Known, Op, Player},
    population::{Population, draw, running_total},
};

const DROP_BOTS: usize = 100;
const BUY_BOTS: usize = 500;
/// The fee wallet is read this often a second, and emptied a tenth as often.
const FEE_READ_RATE: f64 = 100.0;
const CROWD_VIEW_WALLETS: usize = 4;
/// Pairs tried in search of one with something to sell, and buyers in search of a remote one.
const PAIR_TRIES: usize = 100;
const PAIRS_AT_ONCE: usize = 16;
/// A buyer with this many items sells instead, or a hot player's hoard would grow without end.
const HOARD: usize = 2000;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Class {
    Trade,
    Claim,
    /// A double click or a retry of a trade or a claim.
    Repeat,
    Broke,
    Read,
    FeeRead,
    Sweep,
    Buy,
    /// Opening or cancelling a listing.
    List,
    Swap,
    Large,
    /// A trade between two players of the [crowd](crate::crowd).
    Crowd,
    /// A trade that names the partition of `--apart`.
    Apart,
    /// A trade of `--fee-rate`.
    Fee,
    BotRead,
    /// A crowd's trade in the first second after its members were replaced.
    NewCrowd,
    /// A trade between two crowds.
    Stray,
    CrowdScan,
    CrowdView,
    /// These three are calls of the [exchange].
    Order,
    Cheapest,
    Lot,
}

/// Each class's rate for the whole run.
pub fn rates(args: &Args) -> [(Class, f64); 19] {
    let fee_read_rate = if args.fee + args.fee_rate > 0.0 { FEE_READ_RATE } else { 0.0 };
    [
        (Class::Trade, args.rate),
        (Class::Claim, args.drop_rate),
        (Class::Broke, args.broke_rate),
        (Class::Read, args.reads * args.rate),
        (Class::FeeRead, fee_read_rate),
        (Class::Sweep, fee_read_rate / 10.0),
        (Class::Buy, args.buy_rate),
        (Class::List, args.list_rate),
        (Class::Swap, args.swap_rate),
        (Class::Large, args.large_rate),
        (Class::Crowd, args.crowd_rate),
        (Class::Fee, args.fee_rate),
        (Class::BotRead, args.bot_reads),
        (Class::Stray, args.stray_rate),
        (Class::CrowdScan, args.crowd_scans),
        (Class::CrowdView, args.crowd_views),
        (Class::Order, args.order_rate),
        (Class::Cheapest, args.cheapest_rate),
        (Class::Lot, args.cheapest_rate * exchange::LOTS_PER_BUY),
    ]
}

/// One generator's arrivals, as times since the start of the warm-up. They depend on the seed
/// alone, never on how the database is doing.
pub struct Arrivals {
    classes: Vec<Class>,
    rates: Vec<f64>,
    bursts_s: Vec<Range<f64>>,
    burst_factor: f64,
    drop_s: Range<f64>,
    now_s: f64,
    end_s: f64,
    rng: Rng,
}

impl Arrivals {
    pub fn new(args: &Args, generators: u32, rng: Rng) -> Arrivals {
        let time_s = |measured: u32| f64::from(args.warmup) + f64::from(measured);
        let burst = |&at: &u32| time_s(at)..time_s(at) + f64::from(args.burst_seconds);
        Arrivals {
            classes: rates(args).iter().map(|&(class, _)| class).collect(),
            rates: running_total(rates(args).iter().map(|(_, rate)| rate / f64::from(generators))),
            bursts_s: args.burst_at.iter().map(burst).collect(),
            burst_factor: args.burst,
            drop_s: args.drop_from.map_or(0.0, time_s)..args.drop_until.map_or(f64::MAX, time_s),
            now_s: 0.0,
            end_s: f64::from(args.warmup + args.seconds),
            rng,
        }
    }

    fn next_of_any_class(&mut self) -> Option<(Duration, Class)> {
        let bursting = self.bursts_s.iter().any(|burst| burst.contains(&self.now_s));
        let rate = self.rates.last()? * if bursting { self.burst_factor } else { 1.0 };
        self.now_s += -(1.0 - self.rng.f64()).ln() / rate;
        (self.now_s < self.end_s).then(|| {
            (Duration::from_secs_f64(self.now_s), self.classes[draw(&self.rates, &mut self.rng)])
        })
    }
}

impl Iterator for Arrivals {
    type Item = (Duration, Class);

    fn next(&mut self) -> Option<(Duration, Class)> {
        loop {
            let (at, class) = self.next_of_any_class()?;
            if class != Class::Claim || self.drop_s.contains(&self.now_s) {
                return Some((at, class));
            }
        }
    }
}

/// Turns a class into an operation that the ledger says is possible, and holds its players.
pub struct Drawer<'a> {
    pub args: &'a Args,
    pub population: &'a Population,
    pub ledger: &'a Ledger,
    pub rng: Rng,
    /// The first pairs for the next sales, and whether each crosses.
    pairs: Vec<(bool, (Player, Player))>,
}

impl<'a> Drawer<'a> {
    pub fn new(args: &'a Args, population: &'a Population, ledger: &'a Ledger, rng: Rng) -> Self {
        Drawer { args, population, ledger, rng, pairs: Vec::new() }
    }

    pub fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.rng.f64() < share
    }

    /// Gives `None` if all that could be used is tied up in unanswered requests. The operation is
    /// due `at` this time since the start of the warm-up.
    pub fn draw(&mut self, class: Class, at: Duration, books: &mut Books) -> Option<Op> {
        Some(match class {
            Class::Trade => Op::Trade { deal: self.sale()?, fee: self.chance(self.args.fee) },
            Class::Fee => Op::Trade { deal: self.sale()?, fee: true },
            Class::Broke => Op::Trade {
                deal: Deal { price: market::RUINOUS_PRICE, ..self.sale()? },
                fee: false,
            },
            Class::Claim => {
                let (names, population) = (&self.ledger.names, self.population);
                let drop = self.rng.usize(..names.drops.len());
                let host = (self.args.drop_remote)
                    .then(|| population.placement.partition_of(&names.drop_key(drop)));
                let buyer = (0..PAIR_TRIES)
                    .map(|_| self.buyer(0, DROP_BOTS, self.args.drop_bots))
                    .find(|&it| host.is_none_or(|host| host != population.partition_of(it)))?;
                self.ledger.account(buyer).hold();
                Op::Claim { buyer, drop }
            }
            Class::Read => {
                let player = self.population.one(&mut self.rng);
                Op::View([self.ledger.known(player)].into())
            }
            Class::BotRead => {
                let bot = self.any(self.own_bots(DROP_BOTS));
                Op::View([self.ledger.known(bot)].into())
            }
            // Setting the fees aside keeps this generator from sweeping them under the read.
            Class::FeeRead => Op::ViewFees { at_least: take_fees(books, books.fees_free / 2) },
            Class::Sweep if books.fees_free == 0 => Op::ViewFees { at_least: 0 },
            Class::Sweep => {
                let amount = take_fees(books, books.fees_free);
                let payee = self.hold_any(usize::MAX);
                self.ledger.account(payee).swept += amount;
                Op::Sweep { payee, amount }
            }
            Class::Buy => {
                let listing = self.rng.u32(..self.args.listings);
                let skipped = if self.args.drop_bots_buy { 0 } else { DROP_BOTS };
                let buyer = self.buyer(skipped, BUY_BOTS, self.args.buy_bots);
                self.ledger.account(buyer).hold();
                Op::Buy { buyer, listing }
            }
            Class::List => self.relist()?,
            Class::Swap => Op::Swap((0..self.args.swap_legs).map(|_| self.leg()).collect()),
            Class::Large => Op::Trade { deal: self.large_sale()?, fee: false },
            Class::Crowd | Class::NewCrowd => {
                let crowd = self.rng.u32(..self.args.crowds);
                Op::Trade { deal: self.crowd_sale([crowd, crowd], at)?, fee: false }
            }
            Class::Stray => {
                let crowds = self.args.crowds;
                let (crowd, step) = (self.rng.u32(..crowds), self.rng.u32(1..crowds));
                Op::Trade {
                    deal: self.crowd_sale([crowd, (crowd + step) % crowds], at)?,
                    fee: false,
                }
            }
            Class::CrowdScan => Op::Scan(self.known_member(at)),
            Class::CrowdView => {
                Op::View((0..CROWD_VIEW_WALLETS).map(|_| self.known_member(at)).collect())
            }
            Class::Order if self.rng.bool() => self.exchange(Action::Buy),
            Class::Order => self.exchange(Action::Sell),
            Class::Cheapest => self.exchange(Action::BuyCheapest),
            Class::Lot => self.exchange(Action::List),
            Class::Repeat | Class::Apart => unreachable!("these are drawn as other classes"),
        })
    }

    fn exchange(&mut self, action: Action) -> Op {
        let traders = exchange::traders(self.args);
        let among = if self.chance(self.args.buy_bots) { BUY_BOTS as u32 } else { traders };
        Op::Exchange(exchange::draw(self.rng.u32(..among.min(traders)), action, &mut self.rng))
    }

    fn price(&mut self) -> i64 {
        self.rng.i64(1..=market::MAX_PRICE)
    }

    /// One of the first so many players, evenly.
    fn any(&mut self, among: usize) -> Player {
        self.ledger.nth_player(self.rng.usize(..among.min(self.ledger.player_count())))
    }

    fn hold_any(&mut self, among: usize) -> Player {
        let player = self.any(among);
        self.ledger.account(player).hold();
        player
    }

    /// For a `share` of the calls, one of the `bots` players that follow the first `skipped` of the
    /// whole run. Otherwise anyone.
    fn buyer(&mut self, skipped: usize, bots: usize, share: f64) -> Player {
        if !self.chance(share) {
            return self.any(usize::MAX);
        }
        let nth = self.own_bots(skipped) + self.rng.usize(..self.own_bots(bots));
        self.ledger.nth_player(nth % self.ledger.player_count())
    }

    fn own_bots(&self, bots: usize) -> usize {
        bots.div_ceil(self.args.my_share().count as usize)
    }

    fn member(&mut self, crowd: u32, at: Duration) -> Player {
        self.ledger.nth_player(self.rng.usize(crowd::places(self.args, crowd, at)))
    }

    /// A member of any crowd, who is about to be read.
    fn known_member(&mut self, at: Duration) -> Known {
        let crowd = self.rng.u32(..self.args.crowds);
        self.ledger.known(self.member(crowd, at))
    }

    fn crowd_sale(&mut self, crowds: [u32; 2], at: Duration) -> Option<Deal> {
        let ledger = self.ledger;
        (0..PAIR_TRIES).find_map(|_| {
            let [a, b] = crowds.map(|crowd| self.member(crowd, at));
            if a == b {
                return None;
            }
            let (seller, buyer, number) =
                [(a, b), (b, a)].into_iter().find_map(|(seller, buyer)| {
                    Some((seller, buyer, ledger.crowd_items(seller).pop()?))
                })?;
            [seller, buyer].into_iter().for_each(|player| ledger.account(player).hold());
            Some(Deal { seller, buyer, item: Some(Item::Crowd(number)), price: self.price() })
        })
    }

    /// If the first of a pair has nothing to sell they change roles, so hot players keep their
    /// share of the trades.
    fn sale(&mut self) -> Option<Deal> {
        let (cross, first) = self.next_pair();
        for tries in 0..PAIR_TRIES {
            let (a, b) =
                if tries == 0 { first } else { self.population.pair(cross, &mut self.rng) };
            let hoards = self.ledger.account(b).free.len() >= HOARD;
            for (seller, buyer) in if hoards { [(b, a), (a, b)] } else { [(a, b), (b, a)] } {
                if let Some(item) = self.take_item(seller) {
                    self.ledger.account(buyer).hold();
                    return Some(Deal { seller, buyer, item: Some(item), price: self.price() });
                }
            }
        }
        None
    }

    /// Pairs are drawn several at a time, so that the processor fetches their accounts together.
    fn next_pair(&mut self) -> (bool, (Player, Player)) {
        if self.pairs.is_empty() {
            for _ in 0..PAIRS_AT_ONCE {
                let cross = self.chance(self.args.cross);
                self.pairs.push((cross, self.population.pair(cross, &mut self.rng)));
            }
            self.ledger.prefetch(self.pairs.iter().flat_map(|&(_, (a, b))| [a, b]));
        }
        self.pairs.pop().expect("some have been drawn")
    }

    fn take_item(&mut self, seller: Player) -> Option<Item> {
        let mut account = self.ledger.account(seller);
        let newest = account.free.len().checked_sub(1)?;
        // The newest item is the likeliest to be in the servers' caches, which would flatter a large inventory.
        let is_usual = self.args.inventory() == Inventory::USUAL;
        let item =
            account.free.swap_remove(if is_usual { newest } else { self.rng.usize(..=newest) });
        account.hold();
        Some(Item::Seeded(item))
    }

    fn hold_other_than(&mut self, player: Player) -> Player {
        let other = std::iter::repeat_with(|| self.any(usize::MAX)).find(|&other| other != player);
        let other = other.expect("there are two players");
        self.ledger.account(other).hold();
        other
    }

    fn leg(&mut self) -> Deal {
        let seller = self.any(usize::MAX);
        let buyer = self.hold_other_than(seller);
        let item = if self.rng.bool() { self.take_item(seller) } else { None };
        if item.is_some() {
            return Deal { seller, buyer, item, price: 0 };
        }
        self.ledger.account(seller).hold();
        Deal { seller, buyer, item, price: self.price() }
    }

    fn large_sale(&mut self) -> Option<Deal> {
        let (seller, number) = {
            let mut large = self.ledger.large();
            let at = self.rng.choice(0..large.len())?;
            large.swap_remove(at)
        };
        self.ledger.account(seller).hold();
        let buyer = self.hold_other_than(seller);
        Some(Deal { seller, buyer, item: Some(Item::Large(number)), price: self.price() })
    }

    fn relist(&mut self) -> Option<Op> {
        let listing = self.rng.u32(..self.args.listings);
        if let Some(seller) = self.ledger.listings()[listing as usize].take() {
            return Some(Op::Cancel { seller, listing });
        }
        (0..PAIR_TRIES).find_map(|_| {
            let seller = self.any(usize::MAX);
            Some(Op::List { seller, listing, item: self.take_item(seller)?, price: self.price() })
        })
    }
}

fn take_fees(books: &mut Books, amount: i64) -> i64 {
    books.fees_free -= amount;
    amount
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, VecDeque};

    use lockstep_client::{Answer, Committed};
    use lockstep_model::Topology;

    use super::*;
    use crate::{census, market::Names, shares::Share, tests::args};

    #[test]
    fn a_drop_keeps_to_its_seconds_while_trades_go_on() {
        let flags =
            "--rate 1000 --drop-rate 2000 --warmup 1 --seconds 4 --drop-from 1 --drop-until 3";
        let mut counts = [[0.0f64; 5]; 2];
        for (at, class) in Arrivals::new(&crate::tests::args(flags), 1, Rng::with_seed(1)) {
            counts[usize::from(class == Class::Claim)][at.as_secs() as usize] += 0.001;
        }
        assert_eq!(counts.map(|it| it.map(f64::round)), [[1.0; 5], [0.0, 0.0, 2.0, 2.0, 0.0]]);
    }

    #[test]
    fn arrivals_keep_their_rates_and_a_burst_multiplies_them() {
        let args = args("--rate 20000 --drop-rate 2000 --warmup 1 --seconds 4 --burst-at 1");
        let arrivals: Vec<_> = Arrivals::new(&args, 2, Rng::with_seed(1)).collect();
        for (second, factor) in [1.0, 1.0, 5.0, 5.0, 1.0].into_iter().enumerate() {
            for (class, rate) in [(Class::Trade, 10_000.0), (Class::Claim, 1000.0)] {
                let here =
                    |(at, of): &&(Duration, Class)| (at.as_secs(), *of) == (second as u64, class);
                let ratio = arrivals.iter().filter(here).count() as f64 / (rate * factor);
                assert!((0.9..1.1).contains(&ratio), "{class} in second {second}: {ratio}");
            }
        }
        assert_eq!(Arrivals::new(&crate::tests::args("--rate 0"), 1, Rng::new()).next(), None);
    }

    #[test]
    fn bots_make_their_share_of_the_buys_and_nobody_else_trades_with_the_crowd() {
        let args = args("--players 10000 --buy-bots 0.8 --crowd 10");
        let topology = Topology { partitions: 4, lanes: 1 };
        let population = Population::new(topology.into(), 0..args.players, Share::WHOLE, 0.0);
        let ledger = Ledger::new(Names::new("t", 0), args.players, Share::WHOLE, 4).with_crowd(10);
        ledger.crowd().for_each(|member| ledger.crowd_items(member).extend(0..2000));
        let rng = Rng::with_seed(1);
        let mut drawer = Drawer::new(&args, &population, &ledger, rng);

        let (mut by_bots, books) = (0, &mut Books::default());
        for _ in 0..10_000 {
            let Some(Op::Buy { buyer, .. }) = drawer.draw(Class::Buy, Duration::ZERO, books) else {
                panic!()
            };
            assert!(buyer < 10_000);
            by_bots += u32::from((100..600).contains(&buyer));
            let Some(Op::Trade { deal, .. }) = drawer.draw(Class::Crowd, Duration::ZERO, books)
            else {
                panic!()
            };
            assert!(deal.seller != deal.buyer && deal.seller.min(deal.buyer) >= 10_000);
        }
        // The bots are also 5% of everyone.
        assert!((7900..8300).contains(&by_bots), "{by_bots}");
    }

    #[test]
    fn only_strays_leave_their_crowd_and_a_replacement_keeps_no_member() {
        let flags = "--players 101 --crowd 11 --crowds 3 --crowd-replaced-every 2 --seconds 3";
        let args = args(&format!("{flags} --warmup 1 --run t --share 1/2"));
        let (share, topology) = (args.my_share(), Topology { partitions: 4, lanes: 1 });
        let population = Population::new(topology.into(), 0..args.players, share, 0.0);
        let ledger = Ledger::new(Names::new("t", 1), args.players, share, 1);
        let ledger = ledger.with_crowd(crowd::members(&args).unwrap());
        ledger.crowd().for_each(|member| ledger.crowd_items(member).extend(0..2000));
        let rng = Rng::with_seed(1);
        let mut drawer = Drawer::new(&args, &population, &ledger, rng);

        let mut traders = BTreeSet::new();
        for (second, (generation, new)) in (0..).zip([(0, false), (1, true), (1, false), (2, true)])
        {
            let at = Duration::from_secs(second);
            assert_eq!(crowd::generation(&args, at), (generation, new));
            for class in [Class::Crowd, Class::Stray].repeat(200) {
                let op = drawer.draw(class, at, &mut Books::default());
                let Some(Op::Trade { deal, .. }) = op else { panic!("{op:?}") };
                let [a, b] = [deal.seller, deal.buyer].map(|player| (player - 101) / 11);
                assert_eq!((a / 3, b / 3, a != b), (generation, generation, class == Class::Stray));
                traders.extend([deal.seller, deal.buyer]);
            }
        }
        assert_eq!(traders, ledger.crowd().collect());
    }

    #[test]
    fn a_hot_player_keeps_trading_with_thousands_of_trades_in_flight() {
        let args = args("--zipf 0.99");
        let topology = Topology { partitions: 16, lanes: 2 };
        let population = Population::new(topology.into(), 0..args.players, Share::WHOLE, args.zipf);
        let ledger = Ledger::new(Names::new("t", 0), args.players, Share::WHOLE, 1);
        let mut census = census::Census::default();
        (0..args.players)
            .for_each(|p| *ledger.account(p) = census.count_seeded(p, args.inventory()));
        let rng = Rng::with_seed(1);
        let mut drawer = Drawer::new(&args, &population, &ledger, rng);

        let (mut in_flight, mut books, mut hottest) = (VecDeque::new(), Books::default(), 0);
        for _ in 0..500_000 {
            let op =
                drawer.draw(Class::Trade, Duration::ZERO, &mut books).expect("someone has an item");
            let Op::Trade { deal, .. } = op else { panic!("{op:?}") };
            hottest += u32::from(deal.seller == 0 || deal.buyer == 0);
            in_flight.push_back(op);
            if in_flight.len() > 8000 {
                let op = in_flight.pop_front().unwrap();
                ledger.settle(&op, 0, &Answer::Committed(Committed::default()), &mut books);
            }
        }
        // Player 0 has 7.8% of the weight, and a trade has two players.
        assert!(hottest > 50_000, "{hottest}");
    }
}
