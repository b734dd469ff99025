//! The exchange of `examples/exchange` under load: one order book, and one shop whose buyers take the cheapest lot.
//!
//! Each share has a book, a shop and traders of its own. The generators keep every outcome, and [`verdict`] holds
//! them against an independent [`engine`].

mod engine;
mod verdict;

use anyhow::{Context, Result};
pub use engine::{Action, Order};
use fastrand::Rng;
use futures::{StreamExt, TryStreamExt, stream};
use lockstep_client::{Call, Range, Update};
use lockstep_model::timer::parcel::PLACEHOLDER;
pub use verdict::{Audit, Outcome, Summary};

use crate::{
    Args, Retrying,
    market::{START_COINS, Text, coins_key, decimal, join},
};

const MODULE: &[u8] = include_bytes!("../../../../examples/exchange/exchange.wasm");
/// What a call declares of the shelf that it takes from.
const DEPTH: u32 = 8;
const PRICES: std::ops::RangeInclusive<i64> = 990..=1010;
const MAX_COUNT: i64 = 10;
/// One offer in this many has a life, of so many milliseconds.
const EXPIRING: u32 = 20;
const LIVES_MS: std::ops::Range<i64> = 100..2000;
/// The first traders' offers have none, so the engine knows what they are owed at any position.
const AUDITED_TRADERS: u32 = 1000;
/// Lots listed for each buyer, so that the shop is seldom empty.
pub const LOTS_PER_BUY: f64 = 1.1;
const TRADERS_AT_ONCE: u32 = 1000;

/// The names of one share's exchange.
#[derive(Clone, Debug)]
pub struct Exchange {
    /// That of its goods, and the end of each trader's.
    kind: Text,
}

pub fn is_used(args: &Args) -> bool {
    args.order_rate + args.cheapest_rate > 0.0
}

pub fn traders(args: &Args) -> u32 {
    args.players / args.my_share().count
}

pub fn draw(trader: u32, action: Action, rng: &mut Rng) -> Order {
    let price = if action == Action::BuyCheapest { *PRICES.end() } else { rng.i64(PRICES) };
    let ends =
        action != Action::BuyCheapest && trader >= AUDITED_TRADERS && rng.u32(..EXPIRING) == 0;
    let life_ms = ends.then(|| rng.i64(LIVES_MS));
    Order { trader, action, price, count: rng.i64(1..=MAX_COUNT), life_ms }
}

impl Exchange {
    pub fn named(name: &str) -> Exchange {
        Exchange { kind: name.as_bytes().into() }
    }

    pub fn trader(&self, trader: u32) -> Text {
        join(&[&decimal(trader), b"-", &self.kind])
    }

    /// A trader's coins and goods.
    fn keys_of(&self, trader: u32) -> [Text; 2] {
        let name = self.trader(trader);
        [coins_key(&name), join(&[b"{", &name, b"}/goods/", &self.kind])]
    }

    /// A key or prefix of the book or the shop, whichever the action is on.
    pub fn under(&self, action: Action, rest: &[u8]) -> Text {
        let place = if matches!(action, Action::Buy | Action::Sell) { "{book:" } else { "{shop:" };
        join(&[place.as_bytes(), &self.kind, b"}/", rest])
    }

    /// Where the offers lie that this action makes.
    fn shelf(&self, action: Action) -> Text {
        let letter = match action {
            Action::Buy => b"b/",
            Action::Sell => b"a/",
            Action::List | Action::BuyCheapest => b"l/",
        };
        self.under(action, letter)
    }

    pub fn call(&self, Order { trader, action, price, count, life_ms }: Order) -> Call {
        let [coins, goods] = self.keys_of(trader);
        let page = |action, limit| Range::new(self.shelf(action), limit).write();
        let call = |procedure| Call::new(procedure).arg(self.trader(trader)).arg(&self.kind);
        let taking = |call: Call, from| {
            let call = call.write(&coins).write(&goods).write(self.under(action, b"fees"));
            call.write(PLACEHOLDER).range(page(from, DEPTH))
        };
        let place = |side, from| {
            let call = call("exchange.place").arg(side).number(price).number(count);
            taking(call, from).range(page(action, 1))
        };
        let call = match action {
            Action::Buy => place("buy", Action::Sell),
            Action::Sell => place("sell", Action::Buy),
            Action::BuyCheapest => taking(call("exchange.buy_cheapest").number(price), action),
            Action::List => {
                let call = call("exchange.list").number(price).number(count);
                let call = call.write(&goods).range(page(action, 1));
                if life_ms.is_some() { call.write(PLACEHOLDER) } else { call }
            }
        };
        life_ms.into_iter().fold(call, Call::number)
    }

    /// Deploys the module, and gives each trader as many coins and goods as a new player has coins.
    pub async fn open(&self, cluster: Retrying<'_>, traders: u32) -> Result<()> {
        cluster.deploy("exchange", MODULE).await.context("cannot deploy the exchange")?;
        let fund = |first: u32| {
            let keys =
                (first..traders.min(first + TRADERS_AT_ONCE)).flat_map(|it| self.keys_of(it));
            cluster.commit(
                keys.fold(Update::new(), |update, key| update.put(key, decimal(START_COINS))),
            )
        };
        let firsts = stream::iter((0..traders).step_by(TRADERS_AT_ONCE as usize));
        firsts.map(fund).buffer_unordered(4).map_ok(drop).try_collect().await
    }
}
