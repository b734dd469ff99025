//! A matching engine that knows nothing of Lockstep, nor of the example's code: only the rules in its README.
//!
//! It is given the calls in the order of their positions, each with the time that it saw. The cluster takes expired
//! offers down at positions that no caller learns. So the engine takes them all down on time, and is told how many
//! a call has met, since those count towards its depth.

use std::collections::{BTreeMap, BTreeSet};

const DEPTH: usize = 8;
const FEE_DIVISOR: i64 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Action {
    Buy,
    Sell,
    List,
    BuyCheapest,
}

#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub trader: u32,
    pub action: Action,
    pub price: i64,
    pub count: i64,
    pub life_ms: Option<i64>,
}

/// The maker, the count and the price.
pub type Fill = (u32, i64, i64);

/// How much more than at the start a trader has, or is owed by calls that are under way.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Holding {
    pub coins: i64,
    pub goods: i64,
}

/// An offer's shelf, its price so that the best is least, and the number of the call that made it.
type Place = (Action, i64, usize);

#[derive(Default)]
pub struct Engine {
    pub holdings: BTreeMap<u32, Holding>,
    pub book_fees: i64,
    pub shop_fees: i64,
    /// `count` is what is left.
    offers: BTreeMap<Place, Order>,
    ends: BTreeSet<(i64, Place)>,
    pub expired: u64,
}

impl Engine {
    /// Gives its fills, and whether it has left an offer.
    pub fn run(
        &mut self,
        number: usize,
        order: Order,
        now_ms: i64,
        lapsed: usize,
    ) -> (Vec<Fill>, bool) {
        self.expire(now_ms);
        let (mut fills, mut left) = (Vec::new(), order.count);
        let shelf = match order.action {
            Action::Buy => Some(Action::Sell),
            Action::Sell => Some(Action::Buy),
            Action::BuyCheapest => Some(Action::List),
            Action::List => None,
        };
        while left > 0
            && lapsed + fills.len() < DEPTH
            && let Some((place, offer)) = shelf.and_then(|it| self.best(it, order))
        {
            let is_lot = offer.action == Action::List;
            let count = if is_lot { offer.count } else { left.min(offer.count) };
            left = if is_lot { 0 } else { left - count };
            self.trade(order, offer, count);
            fills.push((offer.trader, count, offer.price));
            match offer.count - count {
                0 => self.offers.remove(&place),
                count => self.offers.insert(place, Order { count, ..offer }),
            };
        }
        let rests = left > 0 && lapsed + fills.len() < DEPTH && order.action != Action::BuyCheapest;
        if rests {
            let rank = if order.action == Action::Buy { -order.price } else { order.price };
            let (place, offer) = ((order.action, rank, number), Order { count: left, ..order });
            self.return_escrow(offer, -left);
            self.offers.insert(place, offer);
            self.ends.extend(order.life_ms.map(|life_ms| (now_ms + life_ms, place)));
        }
        (fills, rests)
    }

    fn best(&self, shelf: Action, taker: Order) -> Option<(Place, Order)> {
        let (&place, &offer) = self.offers.range((shelf, i64::MIN, 0)..).next()?;
        let crosses = match taker.action {
            Action::Sell => offer.price >= taker.price,
            _ => offer.price <= taker.price,
        };
        (offer.action == shelf && crosses).then_some((place, offer))
    }

    fn trade(&mut self, taker: Order, maker: Order, count: i64) {
        self.return_escrow(maker, count);
        let (worth, is_lot) = (count * maker.price, maker.action == Action::List);
        let (buyer, seller) =
            if maker.action == Action::Buy { (maker, taker) } else { (taker, maker) };
        let fee = worth / FEE_DIVISOR;
        *(if is_lot { &mut self.shop_fees } else { &mut self.book_fees }) += fee;
        for (trader, coins, goods) in
            [(buyer.trader, -worth, count), (seller.trader, worth - fee, -count)]
        {
            let holding = self.holdings.entry(trader).or_default();
            holding.coins += coins;
            holding.goods += goods;
        }
    }

    fn return_escrow(&mut self, offer: Order, count: i64) {
        let holding = self.holdings.entry(offer.trader).or_default();
        match offer.action {
            Action::Buy => holding.coins += count * offer.price,
            _ => holding.goods += count,
        }
    }

    pub fn expire(&mut self, now_ms: i64) {
        while let Some(&(_, place)) = self.ends.first().filter(|(end_ms, _)| *end_ms <= now_ms) {
            self.ends.pop_first();
            if let Some(offer) = self.offers.remove(&place) {
                self.return_escrow(offer, offer.count);
                self.expired += 1;
            }
        }
    }

    /// A shelf's offers, the best first, each with the number of its call.
    pub fn shelf(&self, shelf: Action) -> impl Iterator<Item = (usize, Order)> {
        let offers = self.offers.iter().filter(move |(place, _)| place.0 == shelf);
        offers.map(|(place, offer)| (place.2, *offer))
    }
}

#[test]
fn the_best_price_goes_first_then_the_oldest_and_an_expired_offer_is_refunded() {
    let mut engine = Engine::default();
    let order =
        |trader, action, price, count| Order { trader, action, price, count, life_ms: None };
    engine.run(0, order(1, Action::Sell, 100, 2), 0, 0);
    engine.run(1, order(2, Action::Sell, 100, 2), 0, 0);
    engine.run(2, order(3, Action::Sell, 90, 1), 0, 0);
    engine.run(3, Order { life_ms: Some(5), ..order(4, Action::Sell, 1, 7) }, 0, 0);
    let bought = engine.run(4, order(5, Action::Buy, 120, 4), 5, 0);
    assert_eq!(bought, (vec![(3, 1, 90), (1, 2, 100), (2, 1, 100)], false));
    let held = Vec::from_iter(engine.holdings.values().map(|it| (it.coins, it.goods)));
    assert_eq!(held, [(190, -2), (95, -2), (86, -1), (0, 0), (-390, 4)]);
    assert_eq!(engine.book_fees, 19);
}
