//! The marketplace as the benchmark uses it: names, keys, and each operation as a request.
//! `examples/marketplace/README.md` has the schema.

use std::{collections::HashSet, time::Duration};

use lockstep_client::{Call, Read, Request};
use lockstep_model::Placement;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::exchange::{Exchange, Order};

pub const MODULE: &[u8] = include_bytes!("../../../examples/marketplace/marketplace.wasm");

pub const START_COINS: i64 = 1_000_000_000;
pub const MAX_ITEMS: u16 = 1000;
pub const START_DATA: &[u8] = b"sword";
pub const MAX_PRICE: i64 = 100;
/// More than any player has.
pub const RUINOUS_PRICE: i64 = 1 << 60;
pub const DROP_PRICE: i64 = 10;
pub const FEE: i64 = 1;

/// A player's name is its number in decimal.
pub type Player = u32;
pub type Text = SmallVec<[u8; 64]>;

/// The items that a new player gets.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Inventory {
    pub items: u16,
    /// Each has this many random bytes, or else [`START_DATA`].
    pub item_bytes: Option<u32>,
}

/// An item that a player was created with, named `PLAYER-INDEX`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Seeded {
    pub player: Player,
    pub index: u16,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Item {
    Seeded(Seeded),
    /// Made by this run.
    Large(u32),
    /// Made by this run, for its [crowd](crate::crowd).
    Crowd(u32),
}

/// An item moving one way, coins moving the other, or both.
#[derive(Clone, Copy, Debug)]
pub struct Deal {
    pub seller: Player,
    pub buyer: Player,
    pub item: Option<Item>,
    pub price: i64,
}

/// What the ledger knew of a player when a read was sent.
#[derive(Clone, Copy, Debug)]
pub struct Known {
    pub player: Player,
    pub coins: i64,
    /// How many of the holds on the player had ended.
    pub released: u32,
}

#[derive(Clone, Debug)]
pub enum Op {
    Trade { deal: Deal, fee: bool },
    Swap(Vec<Deal>),
    Claim { buyer: Player, drop: usize },
    View(SmallVec<[Known; 1]>),
    Scan(Known),
    ViewFees { at_least: i64 },
    Sweep { payee: Player, amount: i64 },
    List { seller: Player, listing: u32, item: Item, price: i64 },
    Cancel { seller: Player, listing: u32 },
    Buy { buyer: Player, listing: u32 },
    Exchange(Order),
}

pub fn join(parts: &[&[u8]]) -> Text {
    let mut text = Text::new();
    parts.iter().for_each(|part| text.extend_from_slice(part));
    text
}

pub fn decimal(number: impl itoa::Integer) -> Text {
    Text::from_slice(itoa::Buffer::new().format(number).as_bytes())
}

pub fn parse<T: std::str::FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok()?.parse().ok()
}

pub fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|&byte| byte == b' ')
}

pub fn coins_key(player: &[u8]) -> Text {
    join(&[b"{", player, b"}/coins"])
}

pub fn item_key(player: &[u8], item: &[u8]) -> Text {
    join(&[b"{", player, b"}/i/", item])
}

fn drop_key(name: &[u8]) -> Text {
    join(&[b"{drop:", name, b"}"])
}

impl Seeded {
    pub fn name(self) -> Text {
        join(&[&decimal(self.player), b"-", &decimal(self.index)])
    }

    pub fn named(name: &[u8]) -> Option<Seeded> {
        let (player, index) = str::from_utf8(name).ok()?.split_once('-')?;
        let item = Seeded { player: player.parse().ok()?, index: index.parse().ok()? };
        (item.index < MAX_ITEMS && *item.name() == *name).then_some(item)
    }
}

impl Inventory {
    pub const USUAL: Inventory = Inventory { items: 4, item_bytes: None };

    /// About what the items' data take together.
    pub fn bytes(self) -> usize {
        usize::from(self.items) * self.item_bytes.map_or(START_DATA.len(), |it| it as usize)
    }

    /// A new player's items with their data, which is the same at every call.
    pub fn of(self, player: Player) -> impl Iterator<Item = (Seeded, Text)> {
        let mut rng = fastrand::Rng::with_seed(xxh3_64(&player.to_le_bytes()));
        (0..self.items).map(move |index| {
            let data = self.item_bytes.map_or(START_DATA.into(), |bytes| {
                let mut data = Text::from_elem(0, bytes as usize);
                rng.fill(&mut data);
                data
            });
            (Seeded { player, index }, data)
        })
    }

    /// A new player's keys and values.
    pub fn rows(self, player: Player) -> impl Iterator<Item = (Text, Text)> {
        let name = decimal(player);
        let wallet = (coins_key(&name), decimal(START_COINS));
        let items = self.of(player).map(move |(item, data)| (item_key(&name, &item.name()), data));
        std::iter::once(wallet).chain(items)
    }
}

/// The names of what a run makes, so that it never meets what another run left behind.
#[derive(Clone, Debug)]
pub struct Names {
    pub run: String,
    /// The same in every share.
    pub drops: Vec<Text>,
    /// The run and the share.
    own: String,
    crowd_prefix: bool,
    pub exchange: Exchange,
}

impl Names {
    pub fn new(run: &str, share: u32) -> Names {
        let (drops, own) = (vec![run.as_bytes().into()], format!("{run}.{share}"));
        Names { run: run.into(), drops, exchange: Exchange::named(&own), own, crowd_prefix: false }
    }

    /// Whether a crowd's trade also declares the items that its buyer was seeded with, as a prefix.
    pub fn with_crowd_prefix(self, crowd_prefix: bool) -> Names {
        Names { crowd_prefix, ..self }
    }

    /// Names that many drops, so that no partition has two before every partition has one.
    pub fn with_drops(mut self, count: u32, placement: &Placement) -> Names {
        let mut taken = HashSet::new();
        let candidates =
            (0u32..).map(|number| join(&[self.run.as_bytes(), b".", &decimal(number)]));
        let spread = candidates.filter(|name| {
            if taken.len() == usize::from(placement.topology().partitions) {
                taken.clear();
            }
            taken.insert(placement.partition_of(&drop_key(name)))
        });
        self.drops = spread.take(count as usize).collect();
        self
    }

    pub fn drop_key(&self, drop: usize) -> Text {
        drop_key(&self.drops[drop])
    }

    pub fn copy_data(&self, drop: usize, number: u64) -> Text {
        join(&[&self.drops[drop], b"#", &decimal(number)])
    }

    pub fn fee_wallet(&self) -> Text {
        join(&[b"fees.", self.run.as_bytes()])
    }

    pub fn listing_key(&self, listing: u32) -> Text {
        join(&[b"{listing:", &self.unique(listing.into()), b"}"])
    }

    /// The name of a claimed copy, a listing or a request. What varies comes first, so that a huge
    /// inventory can be read in pieces.
    pub fn unique(&self, serial: u64) -> Text {
        let mut name = decimal(serial);
        name.reverse();
        name.push(b'.');
        name.extend_from_slice(self.own.as_bytes());
        name
    }

    pub fn item(&self, item: Item) -> Text {
        match item {
            Item::Seeded(item) => item.name(),
            Item::Large(number) => join(&[b"L", &self.unique(number.into())]),
            Item::Crowd(number) => join(&[b"C", &self.unique(number.into())]),
        }
    }

    /// The same operation and serial number always make the same request. `id` gives the id of a
    /// write, for the tag under which it belongs.
    pub fn request<Id: AsRef<[u8]>>(
        &self,
        op: &Op,
        serial: u64,
        id: impl FnOnce(&[u8]) -> Id,
    ) -> Request {
        let (home, call) = match *op {
            Op::View(ref wallets) => return view(wallets.iter().map(|it| decimal(it.player))),
            Op::ViewFees { .. } => return view([self.fee_wallet()]),
            Op::Scan(Known { player, .. }) => return scan(player),
            Op::Exchange(order) => {
                let tag = join(&[b"{", &self.exchange.trader(order.trader), b"}"]);
                return Request::from(self.exchange.call(order)).id(id(&tag));
            }
            Op::Trade { deal: deal @ Deal { item: Some(Item::Crowd(_)), .. }, fee }
                if self.crowd_prefix =>
            {
                let buyer = decimal(deal.buyer);
                let seeded = item_key(&buyer, &join(&[&buyer, b"-"]));
                (deal.seller, self.trade(deal, fee).read_prefix(seeded))
            }
            Op::Trade { deal, fee } => (deal.seller, self.trade(deal, fee)),
            Op::Swap(ref deals) => {
                let call = Call::new("marketplace.swap");
                (deals[0].seller, deals.iter().fold(call, |call, &deal| self.leg(call, deal)))
            }
            Op::Claim { buyer, drop } => {
                let (name, copy) = (decimal(buyer), self.unique(serial));
                let call =
                    Call::new("marketplace.claim").arg(&name).arg(&self.drops[drop]).arg(&copy);
                let call = call.write(coins_key(&name)).write(item_key(&name, &copy));
                (buyer, call.write(self.drop_key(drop)))
            }
            Op::Sweep { payee, amount } => {
                let (from, to) = (self.fee_wallet(), decimal(payee));
                let call = Call::new("marketplace.transfer").arg(&from).arg(&to).number(amount);
                (payee, call.write(coins_key(&from)).write(coins_key(&to)))
            }
            Op::List { seller, listing, item, price } => {
                let (name, item) = (decimal(seller), self.item(item));
                let call = self.on_listing("marketplace.list", seller, listing);
                (seller, call.arg(&item).number(price).write(item_key(&name, &item)))
            }
            Op::Cancel { seller, listing } => {
                (seller, self.on_listing("marketplace.cancel", seller, listing).discover())
            }
            Op::Buy { buyer, listing } => {
                let call = self.on_listing("marketplace.buy", buyer, listing).number(MAX_PRICE);
                (buyer, call.write(coins_key(&decimal(buyer))).discover())
            }
        };
        Request::from(call).id(id(&join(&[b"{", &decimal(home), b"}"])))
    }

    fn trade(&self, deal: Deal, fee: bool) -> Call {
        let (seller, buyer) = (decimal(deal.seller), decimal(deal.buyer));
        let item = self.item(deal.item.expect("a trade has an item"));
        let call = Call::new("marketplace.trade")
            .arg(&seller)
            .arg(&buyer)
            .arg(&item)
            .number(deal.price)
            .write(coins_key(&seller))
            .write(coins_key(&buyer))
            .write(item_key(&seller, &item))
            .write(item_key(&buyer, &item));
        if !fee {
            return call;
        }
        let wallet = self.fee_wallet();
        call.arg(&wallet).number(FEE).deposit(coins_key(&wallet))
    }

    /// A leg of a swap moves either its item or its price.
    fn leg(&self, call: Call, deal: Deal) -> Call {
        let (seller, buyer) = (decimal(deal.seller), decimal(deal.buyer));
        let Some(item) = deal.item.map(|item| self.item(item)) else {
            let call = call.arg("coins").arg(&buyer).arg(&seller).number(deal.price);
            return call.write(coins_key(&buyer)).write(coins_key(&seller));
        };
        let call = call.arg("item").arg(&seller).arg(&buyer).arg(&item).read(coins_key(&buyer));
        call.write(item_key(&seller, &item)).write(item_key(&buyer, &item))
    }

    fn on_listing(&self, procedure: &str, player: Player, listing: u32) -> Call {
        let call = Call::new(procedure).number(player).arg(self.unique(listing.into()));
        call.write(self.listing_key(listing))
    }
}

/// Lists the names of a player's items.
pub fn scan(player: Player) -> Request {
    let call = Call::new("marketplace.inventory").number(player);
    call.read_prefix(item_key(&decimal(player), b"")).into()
}

pub fn glance(player: u32, max_age: Duration) -> Request {
    Read::new().key(coins_key(&decimal(player))).max_age(max_age).into()
}

fn view(players: impl IntoIterator<Item = Text>) -> Request {
    let add = |call: Call, player: Text| call.arg(&player).read(coins_key(&player));
    players.into_iter().fold(Call::new("marketplace.view"), add).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drops_are_spread_evenly_over_the_partitions() {
        let topology = lockstep_model::Topology { partitions: 5, lanes: 1 };
        let names = Names::new("t", 0).with_drops(15, &topology.into());
        let mut counts = [0; 5];
        (0..15).for_each(|drop| counts[topology.partition_of(&names.drop_key(drop)).index()] += 1);
        assert_eq!(counts, [3; 5]);
    }

    #[test]
    fn only_names_that_a_new_player_could_have_got_are_seeded() {
        for (player, index) in [(0, 0), (7, 11), (39_999_999, MAX_ITEMS - 1)] {
            let item = Seeded { player, index };
            assert_eq!(Seeded::named(&item.name()), Some(item));
        }
        for name in ["axe", "-1", "07-1", "+7-1", "7-04", "7-1000", "5000000000-0", "7.a-1"] {
            assert_eq!(Seeded::named(name.as_bytes()), None, "{name}");
        }
    }
}
