//! Reading every player, before the run and after it.
//!
//! Earlier runs may have left any balances and any items anywhere, so the ledger starts from what
//! is read, and only players who are absent are created.

use std::{
    collections::{BTreeMap, HashSet},
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use lockstep_client::{Call, Options, Update, api::Row};
use serde::{Deserialize, Serialize};

use crate::{
    Args, Run,
    check::Problems,
    ledger::{Account, Ledger, SetSum, lock},
    market::{self, Inventory, Player, Seeded, coins_key, decimal, item_key, join, parse},
    report::progress,
    retrying::{Retrying, Wanted},
    sampling,
};

/// Larger batches would count as huge. Those are admitted one at a time as soon as there is other
/// traffic, and a share that has finished loading and waits for the rest is such traffic.
const BATCH_PLAYERS: usize = 50;
const BATCH_ROWS: usize = 250;
const BATCH_ITEM_BYTES: usize = 128 << 10;
/// Filler takes three fuel a byte, and a batch's rows must have some left.
const BATCH_FILLER_BYTES: usize = 2 << 20;
/// In flight, for each thread.
const BATCHES_PER_PARTITION: usize = 32;
/// In flight, for all threads together.
const BATCHES_AT_ONCE: usize = 1024;
/// One thread decodes about as many rows as this many partitions can read.
const PARTITIONS_PER_THREAD: usize = 3;
const MAX_THREADS: usize = 4;

/// What some players have between them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub coins: i128,
    /// The items' names and data.
    pub items: SetSum,
}

impl Totals {
    pub fn merge(&mut self, other: Totals) {
        self.coins += other.coins;
        self.items.add(other.items);
    }
}

#[derive(Default)]
pub struct Census {
    pub totals: Totals,
    pub problems: Problems,
    /// One bit for each seeded item seen, by index and then by player.
    seeded_seen: Vec<Vec<u64>>,
    /// The hash of each other item seen.
    others_seen: HashSet<u128>,
}

impl Census {
    pub fn count_item(&mut self, name: &[u8], data: &[u8]) {
        self.totals.items.add(SetSum::of_pair(name, data));
        let first_sighting = match Seeded::named(name) {
            Some(Seeded { player, index }) => {
                let (word, bit) = (player as usize / 64, 1 << (player % 64));
                let word = grown_to(grown_to(&mut self.seeded_seen, index.into()), word);
                let seen = *word;
                *word |= bit;
                seen & bit == 0
            }
            None => self.others_seen.insert(xxhash_rust::xxh3::xxh3_128(name)),
        };
        if !first_sighting {
            self.problems.add(format!("the item {} has two owners", name.escape_ascii()));
        }
    }

    fn count_owned(&mut self, account: &mut Account, name: &[u8], data: &[u8]) {
        self.count_item(name, data);
        account.items.add(SetSum::of(name));
        account.free.extend(Seeded::named(name));
    }

    /// Counts a player just as it is created.
    pub fn count_seeded(&mut self, player: Player, inventory: Inventory) -> Account {
        let mut account = Account::default();
        account.coins = market::START_COINS;
        self.totals.coins += i128::from(account.coins);
        for (item, data) in inventory.of(player) {
            self.count_owned(&mut account, &item.name(), &data);
        }
        account
    }

    /// Counts the rows of some players, and gives the accounts of those who exist.
    pub fn count_rows(&mut self, rows: &[Row]) -> BTreeMap<Player, Account> {
        let mut accounts = BTreeMap::<Player, Account>::new();
        for Row { key, value } in rows {
            let mut count = || {
                let (tag, rest) = key.split_at(key.iter().position(|&byte| byte == b'}')?);
                let account = accounts.entry(parse(tag.strip_prefix(b"{")?)?).or_default();
                match rest.strip_prefix(b"}/i/") {
                    Some(name) => self.count_owned(account, name, value),
                    None => {
                        account.coins = parse(value).filter(|&coins| coins >= 0)?;
                        self.totals.coins += i128::from(account.coins);
                    }
                }
                Some(())
            };
            if count().is_none() {
                self.problems.add(format!("{} is `{}`", key.escape_ascii(), value.escape_ascii()));
            }
        }
        accounts
    }

    /// Counts the rows of these players, and compares each player with the ledger.
    pub fn audit(&mut self, players: &[Player], rows: &[Row], ledger: &Ledger) {
        let found = self.count_rows(rows);
        for player in players {
            let acked = ledger.account(*player);
            self.problems.add(match found.get(player) {
                None => format!("player {player} is gone"),
                Some(Account { coins, .. }) if *coins != acked.coins => {
                    format!("player {player} has {coins} coins, but the acks say {}", acked.coins)
                }
                Some(found) if found.items != acked.items => {
                    format!("player {player} has other items than the acks say")
                }
                Some(_) => continue,
            });
        }
    }
}

fn grown_to<T: Default>(list: &mut Vec<T>, index: usize) -> &mut T {
    list.resize_with(list.len().max(index + 1), T::default);
    &mut list[index]
}

fn batch_players(args: &Args) -> usize {
    if args.sample_data {
        return sampling::BATCH_PLAYERS;
    }
    let inventory = args.inventory();
    let by_rows = BATCH_ROWS / (usize::from(inventory.items) + 1);
    by_rows.min(BATCH_ITEM_BYTES / inventory.bytes()).clamp(1, BATCH_PLAYERS)
}

#[derive(Clone, Copy)]
pub enum Pass {
    /// Fills the ledger from the database, creating the players who are not there.
    Opening,
    /// Compares every player with the ledger.
    Closing,
}

/// Reads batches of players, each of one partition, keeping all partitions busy.
pub async fn take(run: &Arc<Run>, pass: Pass) -> Result<Census> {
    let partitions = run.population.by_partition().len();
    let threads = (partitions / PARTITIONS_PER_THREAD).clamp(1, MAX_THREADS);
    let at_once = (BATCHES_PER_PARTITION * partitions).min(BATCHES_AT_ONCE / threads);
    let verb = if let Pass::Opening = pass { "loading" } else { "checking" };
    let bar = progress(verb, run.ledger.player_count() + run.ledger.crowd().len());
    let census = Arc::<Mutex<Census>>::default();
    let spawn = |thread| {
        let (run, census, bar) = (run.clone(), census.clone(), bar.clone());
        let work = async move || {
            let client = &run.client.fork(Options::default());
            let cluster = Retrying { client, ..run.cluster() };
            let visit = async |players: &[Player]| {
                let rows = read(cluster, players, &run.args);
                match pass {
                    Pass::Opening if run.args.filled && players[0] < run.args.players => {
                        assume(players, &run, &census)
                    }
                    Pass::Opening => open(cluster, players, rows.await?, &run, &census).await?,
                    Pass::Closing => {
                        let rows = rows.await?;
                        lock(&census).audit(players, &rows, &run.ledger);
                    }
                }
                bar.inc(players.len() as u64);
                anyhow::Ok(())
            };
            let mine = batches(&run).skip(thread).step_by(threads);
            stream::iter(mine).map(visit).buffer_unordered(at_once).try_collect::<()>().await
        };
        tokio::task::spawn_blocking(move || {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work())
        })
    };
    for result in join_all((0..threads).map(spawn)).await {
        result??;
    }
    Ok(std::mem::take(&mut lock(&census)))
}

/// The partitions take turns.
fn batches(run: &Run) -> impl Iterator<Item = &[Player]> {
    let size = batch_players(&run.args);
    let partitions = [&run.population, &run.crowd].into_iter().flat_map(|it| it.by_partition());
    let mut batches: Vec<_> =
        partitions.flat_map(|players| players.chunks(size).enumerate()).collect();
    batches.sort_by_key(|&(round, _)| round);
    batches.into_iter().map(|(_, batch)| batch)
}

async fn read(cluster: Retrying<'_>, players: &[Player], args: &Args) -> Result<Vec<Row>> {
    if args.sample_data {
        return sampling::read(cluster, players, args).await.context("cannot read the players");
    }
    let wanted = players
        .iter()
        .map(|&player| decimal(player))
        .flat_map(|name| [Wanted::Key(coins_key(&name)), Wanted::Prefix(item_key(&name, b""))]);
    cluster.read(wanted.collect()).await.context("cannot read the players")
}

/// Creates players whose items have data of their own, which the marketplace's `seed` cannot make.
async fn put(cluster: Retrying<'_>, players: &[Player], inventory: Inventory) -> Result<()> {
    let rows = players.iter().flat_map(|&player| inventory.rows(player));
    let update = rows.fold(Update::new(), |update, (key, value)| update.put(key, value));
    cluster.commit(update).await.map(drop).context("cannot create the players")
}

async fn seed(cluster: Retrying<'_>, players: &[Player], args: &Args) -> Result<()> {
    let call = Call::new("marketplace.seed").number(market::START_COINS);
    let call = call.number(args.items).number(args.filler_bytes);
    let call = players.iter().fold(call, |call, &player| {
        call.number(player).write_prefix(join(&[b"{", &decimal(player), b"}/"]))
    });
    let created = cluster.commit(call).await.context("cannot create the players")?.result;
    ensure!(
        parse(&created) == Some(players.len()),
        "something else is creating players; run one benchmark at a time, or use --share"
    );
    Ok(())
}

/// Enters a batch of players in the ledger, and creates those who have no rows.
async fn open(
    cluster: Retrying<'_>,
    players: &[Player],
    mut rows: Vec<Row>,
    Run { args, ledger, .. }: &Run,
    census: &Mutex<Census>,
) -> Result<()> {
    let (inventory, present) = (args.inventory(), players_in(&rows));
    let seed_size = (BATCH_FILLER_BYTES / (args.filler_bytes as usize + 1)).max(1);
    let mut absent: Vec<_> = players.iter().copied().filter(|p| !present.contains(p)).collect();
    for players in absent.chunks(seed_size) {
        match inventory.item_bytes {
            Some(_) => put(cluster, players, inventory).await?,
            None => seed(cluster, players, args).await?,
        }
    }
    if args.sample_data && !absent.is_empty() {
        (rows, absent) = (read(cluster, players, args).await?, Vec::new());
    }
    let mut census = lock(census);
    for (player, account) in census.count_rows(&rows) {
        *ledger.account(player) = account;
    }
    for player in absent {
        *ledger.account(player) = census.count_seeded(player, inventory);
    }
    Ok(())
}

/// Enters a batch of players as they were created, with the empty data that a sampling census gives.
fn assume(players: &[Player], Run { args, ledger, .. }: &Run, census: &Mutex<Census>) {
    let mut totals = Totals::default();
    for &player in players {
        let mut account = Account::default();
        account.coins = market::START_COINS;
        totals.coins += i128::from(account.coins);
        account.free.extend((0..args.items).map(|index| Seeded { player, index }));
        for name in account.free.iter().map(|item| item.name()) {
            account.items.add(SetSum::of(&name));
            totals.items.add(SetSum::of_pair(&name, &[]));
        }
        *ledger.account(player) = account;
    }
    lock(census).totals.merge(totals);
}

fn players_in(rows: &[Row]) -> HashSet<Player> {
    let wallet = |row: &Row| parse(row.key.strip_prefix(b"{")?.strip_suffix(b"}/coins")?);
    rows.iter().filter_map(wallet).collect()
}
