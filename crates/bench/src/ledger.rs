//! What the acknowledgements say the database holds.
//!
//! The ledger lets the generators offer only items that the seller really has, and is what the
//! final check compares the database with. Answers arrive in any order, so every entry is a sum:
//! a set of items is kept as the sum of their hashes.
//!
//! An operation *holds* the players whose coins it may change, from when it is drawn until its fate
//! is certain. A read of a wallet that nobody held meanwhile has exactly one right answer.
//! Otherwise each hold widens the range of right answers by the highest price.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};

use lockstep_client::Answer;
use lockstep_model::prefetch::Burst;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    check::Problems,
    exchange,
    market::{self, Deal, Item, Known, Names, Op, Player, Seeded, parse, words},
    shares::Share,
};

/// A set, as the wrapping sum of its members' hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SetSum(u64);

impl SetSum {
    pub fn of(member: &[u8]) -> SetSum {
        SetSum(xxh3_64(member))
    }

    pub fn of_pair(name: &[u8], data: &[u8]) -> SetSum {
        SetSum(xxh3_64_with_seed(data, xxh3_64(name)))
    }

    pub fn add(&mut self, other: SetSum) {
        self.0 = self.0.wrapping_add(other.0);
    }

    pub fn remove(&mut self, other: SetSum) {
        self.0 = self.0.wrapping_sub(other.0);
    }
}

#[derive(Debug, Default)]
pub struct Account {
    pub coins: i64,
    /// The names of all that the player owns.
    pub items: SetSum,
    /// The seeded items among them that no operation in flight is using.
    pub free: SmallVec<[Seeded; 4]>,
    holds: u32,
    /// Counts holds taken.
    version: u32,
    /// All the fees that were ever sent to the player. Only a sweep moves more than a price.
    pub swept: i64,
}

impl Account {
    pub fn hold(&mut self) {
        self.holds += 1;
        self.version = self.version.wrapping_add(1);
    }

    /// How many operations have held the player at any time since a read was sent.
    fn holds_since(&self, known: Known) -> u32 {
        self.version.wrapping_sub(known.released)
    }
}

pub struct Ledger {
    pub names: Names,
    share: Share,
    /// The ordinary players, and then the crowd.
    accounts: Vec<Mutex<Account>>,
    /// How many ordinary players all the shares have together.
    all_players: u32,
    /// By member of the crowd: its [`Item::Crowd`]s that no operation in flight is using.
    crowd_items: Vec<Mutex<Vec<u32>>>,
    /// The large items not in use, with their owners.
    large: Mutex<Vec<(Player, u32)>>,
    /// The seller of each listing that is thought to be open. Only a hint for the traffic.
    listings: Mutex<Vec<Option<Player>>>,
}

/// The entries that belong to no one player. Each generator keeps its own, and they add up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Books {
    /// By drop, once it has been claimed from.
    pub drops: BTreeMap<usize, DropBooks>,
    /// The names and data of the items made.
    pub made: SetSum,
    /// The names of the items in open listings.
    pub escrow: SetSum,
    pub fees: i64,
    /// The part of `fees` that no sweep in flight is taking.
    pub fees_free: i64,
    pub reads_checked: u64,
    pub repeats_checked: u64,
    pub problems: Problems,
    /// Only their own share needs them.
    #[serde(skip)]
    pub exchange: Vec<exchange::Outcome>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DropBooks {
    pub copies: u64,
    pub copy_numbers: SetSum,
    /// Claims that were told that the drop is sold out.
    pub sold_out: u64,
}

impl Books {
    pub fn merge(&mut self, other: Books) {
        for (drop, theirs) in other.drops {
            let ours = self.drops.entry(drop).or_default();
            ours.copies += theirs.copies;
            ours.copy_numbers.add(theirs.copy_numbers);
            ours.sold_out += theirs.sold_out;
        }
        self.made.add(other.made);
        self.escrow.add(other.escrow);
        self.fees += other.fees;
        self.fees_free += other.fees_free;
        self.reads_checked += other.reads_checked;
        self.repeats_checked += other.repeats_checked;
        self.problems.merge(other.problems);
        self.exchange.extend(other.exchange);
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("another generator panicked")
}

impl Ledger {
    pub fn new(names: Names, players: u32, share: Share, listings: u32) -> Ledger {
        Ledger {
            names,
            share,
            accounts: share.players(players).map(|_| Mutex::default()).collect(),
            all_players: players,
            crowd_items: Vec::new(),
            large: Mutex::default(),
            listings: Mutex::new(vec![None; listings as usize]),
        }
    }

    /// Adds this share's part of a crowd of that many players.
    pub fn with_crowd(mut self, members: u32) -> Ledger {
        let own_members = self.share.player_count(self.all_players + members) - self.accounts.len();
        self.accounts.resize_with(self.accounts.len() + own_members, Mutex::default);
        self.crowd_items.resize_with(own_members, Mutex::default);
        self
    }

    pub fn crowd(&self) -> impl ExactSizeIterator<Item = Player> {
        (0..self.crowd_items.len()).map(|index| self.crowd_member(index))
    }

    fn crowd_member(&self, index: usize) -> Player {
        self.nth_player(self.player_count() + index)
    }

    pub fn crowd_items(&self, member: Player) -> MutexGuard<'_, Vec<u32>> {
        lock(&self.crowd_items[(member / self.share.count) as usize - self.player_count()])
    }

    pub fn account(&self, player: Player) -> MutexGuard<'_, Account> {
        lock(&self.accounts[(player / self.share.count) as usize])
    }

    /// Has the processor fetch these players' accounts.
    pub fn prefetch(&self, players: impl Iterator<Item = Player>) {
        let mut burst = Burst::new();
        players.for_each(|it| burst.add(&self.accounts[(it / self.share.count) as usize]));
        burst.fetch();
    }

    pub fn known(&self, player: Player) -> Known {
        let account = self.account(player);
        Known {
            player,
            coins: account.coins,
            released: account.version.wrapping_sub(account.holds),
        }
    }

    pub fn large(&self) -> MutexGuard<'_, Vec<(Player, u32)>> {
        lock(&self.large)
    }

    pub fn listings(&self) -> MutexGuard<'_, Vec<Option<Player>>> {
        lock(&self.listings)
    }

    /// Without the crowd.
    pub fn player_count(&self) -> usize {
        self.accounts.len() - self.crowd_items.len()
    }

    /// The player with this place among the share's own.
    pub fn nth_player(&self, index: usize) -> Player {
        index as u32 * self.share.count + self.share.index
    }

    fn own_player(&self, name: &[u8]) -> Option<Player> {
        let player: Player = parse(name)?;
        let index = (player / self.share.count) as usize;
        (index < self.accounts.len() && self.nth_player(index) == player).then_some(player)
    }

    /// Enters an operation's fate, once: its outcome, or a refusal of every copy.
    pub fn settle(&self, op: &Op, serial: u64, answer: &Answer, books: &mut Books) {
        let understood = match answer {
            Answer::Committed(done) if let Op::Exchange(order) = *op => {
                return books.exchange.push((done.position, order, done.result[..].into()));
            }
            Answer::Committed(done) => self.commit(op, serial, &done.result, books).is_some(),
            Answer::Aborted(_, reason) => {
                self.undo(op, books);
                if let (Op::Claim { drop, .. }, "sold out") = (op, &*reason.message) {
                    books.drops.entry(*drop).or_default().sold_out += 1;
                }
                may_abort(op, &reason.message)
            }
            Answer::Refused(_) => {
                self.undo(op, books);
                true
            }
            Answer::Saved(_) | Answer::Unknown(_) => unreachable!("only certain fates are entered"),
        };
        if !understood {
            let result = match answer {
                Answer::Committed(done) => format!(" with `{}`", done.result.escape_ascii()),
                _ => String::new(),
            };
            let problem = format!("{answer}{result}, which earlier answers rule out: {op:?}");
            books.problems.add(problem);
        }
    }

    /// Returns `None` if no correct database could have given this result.
    fn commit(&self, op: &Op, serial: u64, result: &[u8], books: &mut Books) -> Option<()> {
        match *op {
            Op::Exchange(_) => unreachable!("the engine judges these"),
            Op::Trade { deal, .. } if deal.price == market::RUINOUS_PRICE => return None,
            Op::Trade { deal, fee } => {
                let fee = if fee { market::FEE } else { 0 };
                self.close(deal, fee);
                books.fees += fee;
                books.fees_free += fee;
            }
            Op::Swap(ref deals) => deals.iter().for_each(|&deal| self.close(deal, 0)),
            Op::Claim { buyer, drop } => {
                let (number, name) = (parse::<u64>(result)?, self.names.unique(serial));
                self.release(buyer, -market::DROP_PRICE).items.add(SetSum::of(&name));
                let claimed = books.drops.entry(drop).or_default();
                claimed.copies += 1;
                claimed.copy_numbers.add(SetSum::of(&number.to_le_bytes()));
                books.made.add(SetSum::of_pair(&name, &self.names.copy_data(drop, number)));
            }
            Op::View(ref wallets) => {
                let mut balances = words(result);
                for &known in wallets {
                    self.check_balance(known, parse(balances.next()?)?, books)?;
                }
                return balances.next().is_none().then_some(());
            }
            Op::Scan(known) => {
                let mut seen = SetSum::default();
                words(result)
                    .filter(|name| !name.is_empty())
                    .for_each(|name| seen.add(SetSum::of(name)));
                let account = self.account(known.player);
                if account.holds_since(known) == 0 {
                    books.reads_checked += 1;
                    return (seen == account.items).then_some(());
                }
            }
            Op::ViewFees { at_least } => {
                books.fees_free += at_least;
                books.reads_checked += 1;
                return (parse::<i64>(result)? >= at_least).then_some(());
            }
            Op::Sweep { payee, amount } => {
                drop(self.release(payee, amount));
                books.fees -= amount;
            }
            // The seller stays held until the listing closes, since a buyer may pay at any time.
            Op::List { seller, listing, item, .. } => {
                let name = SetSum::of(&self.names.item(item));
                self.account(seller).items.remove(name);
                books.escrow.add(name);
                self.listings()[listing as usize] = Some(seller);
            }
            Op::Cancel { seller, .. } => self.leave_escrow(result, seller, 0, books)?,
            Op::Buy { buyer, listing } => {
                let mut words = words(result);
                let (seller, item) = (self.own_player(words.next()?)?, words.next()?);
                let price = parse(words.next()?).filter(|p| (1..=market::MAX_PRICE).contains(p))?;
                self.leave_escrow(item, buyer, -price, books)?;
                drop(self.release(seller, price));
                self.listings()[listing as usize].take_if(|open| *open == seller);
            }
        }
        Some(())
    }

    fn check_balance(&self, known: Known, seen: i64, books: &mut Books) -> Option<()> {
        let account = self.account(known.player);
        let holds = account.holds_since(known);
        books.reads_checked += u64::from(holds == 0);
        let prices = i64::from(holds) * market::MAX_PRICE;
        let swept = if holds == 0 { 0 } else { account.swept };
        (known.coins - prices..=known.coins + prices + swept).contains(&seen).then_some(())
    }

    fn undo(&self, op: &Op, books: &mut Books) {
        let undo_deal = |deal: &Deal| {
            drop(self.release(deal.buyer, 0));
            let seller = self.release(deal.seller, 0);
            self.shelve(seller, deal.seller, deal.item);
        };
        match *op {
            Op::Trade { ref deal, .. } => undo_deal(deal),
            Op::Swap(ref deals) => deals.iter().for_each(undo_deal),
            Op::Claim { buyer, .. } | Op::Buy { buyer, .. } => drop(self.release(buyer, 0)),
            Op::View(_) | Op::Scan(_) | Op::Cancel { .. } | Op::Exchange(_) => {}
            Op::ViewFees { at_least } => books.fees_free += at_least,
            Op::Sweep { payee, amount } => {
                drop(self.release(payee, 0));
                books.fees_free += amount;
            }
            Op::List { seller, item, .. } => {
                self.shelve(self.release(seller, 0), seller, Some(item))
            }
        }
    }

    fn close(&self, deal: Deal, fee: i64) {
        let name =
            deal.item.map_or_else(SetSum::default, |item| SetSum::of(&self.names.item(item)));
        self.release(deal.seller, deal.price - fee).items.remove(name);
        let mut buyer = self.release(deal.buyer, -deal.price);
        buyer.items.add(name);
        self.shelve(buyer, deal.buyer, deal.item);
    }

    fn leave_escrow(&self, name: &[u8], to: Player, coins: i64, books: &mut Books) -> Option<()> {
        let item = Item::Seeded(Seeded::named(name)?);
        books.escrow.remove(SetSum::of(name));
        let mut owner = self.release(to, coins);
        owner.items.add(SetSum::of(name));
        self.shelve(owner, to, Some(item));
        Some(())
    }

    fn release(&self, player: Player, coins: i64) -> MutexGuard<'_, Account> {
        let mut account = self.account(player);
        account.coins += coins;
        // A wrong answer can name a seller who was never held. The check reports that.
        account.holds = account.holds.saturating_sub(1);
        account
    }

    /// Makes an item available to the next operation.
    fn shelve(&self, mut account: MutexGuard<Account>, owner: Player, item: Option<Item>) {
        match item {
            Some(Item::Seeded(item)) => account.free.push(item),
            Some(Item::Large(number)) => {
                drop(account);
                self.large().push((owner, number));
            }
            Some(Item::Crowd(number)) => self.crowd_items(owner).push(number),
            None => {}
        }
    }
}

/// Whether the abort agrees with what was acknowledged before the operation was sent.
fn may_abort(op: &Op, message: &str) -> bool {
    let allowed: &[&str] = match op {
        Op::Trade { .. } | Op::Swap(_) => &["not enough coins"],
        Op::Claim { .. } => &["sold out", "not enough coins"],
        Op::View(_) | Op::Scan(_) | Op::ViewFees { .. } | Op::Sweep { .. } => &[],
        Op::Exchange(_) => &[],
        Op::List { .. } => &["listing is open"],
        Op::Cancel { .. } => &["listing is not open", "not the seller"],
        Op::Buy { .. } => &["listing is not open", "same player", "not enough coins"],
    };
    allowed.contains(&message)
}
