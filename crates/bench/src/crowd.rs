//! A crowd: a few players, spread over all partitions, who trade only with each other.
//!
//! Each of their wallets is wanted in almost every epoch, and by a different partition each time,
//! which is the hardest traffic for loans. The crowd's players are numbered after the ordinary ones.
//!
//! A run may have several crowds at once, and may replace them all at intervals. The crowds that
//! trade at the same time are a *generation*. Every generation is loaded before the run begins.
//!
//! An item is tied up until its trade is answered, so with the usual four items each, a slow
//! database would make the generator stop sending, and would hide its own collapse. A run therefore
//! gives the crowd enough items for every trade to wait out its timeout, and deletes them at the end.

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lockstep_client::Update;
use lockstep_model::limits::TXN_ROWS;

use crate::{
    Args,
    ledger::{Books, Ledger, SetSum},
    market::{Item, Player, START_DATA, Text, decimal, item_key},
    population::Population,
    retrying::Retrying,
};

const MAX_MEMBERS: u64 = 10_000_000;
/// Covers the chance arrivals of a slow crowd.
const SPARE_ITEMS: usize = 16;
/// A few hundred keys would make an update huge, and those are admitted one at a time.
const ITEMS_PER_UPDATE: usize = 100;
const UPDATES_AT_ONCE: usize = 128;

/// How many players all the crowds of all generations have, or why the flags make no sense.
pub fn members(args: &Args) -> Result<u32> {
    let rate = args.crowd_rate + args.stray_rate + args.crowd_scans + args.crowd_views;
    ensure!(
        rate == 0.0 || args.crowd >= 2 * args.my_share().count,
        "a crowd's traffic needs a crowd of two players for each share; raise --crowd"
    );
    ensure!(args.stray_rate == 0.0 || args.crowds > 1, "--stray-rate needs --crowds 2 or more");
    ensure!(
        args.crowd_scans == 0.0 || items_each(args) <= TXN_ROWS / 2,
        "the inventories would be too large for --crowd-scans; raise --crowd or lower --timeout-ms"
    );
    let generations = 1 + args.crowd_replaced_every.map_or(0, |every| args.seconds.div_ceil(every));
    let members = u64::from(args.crowd) * u64::from(args.crowds) * u64::from(generations);
    ensure!(members <= MAX_MEMBERS, "the crowds need over {MAX_MEMBERS} players; lower --crowd");
    Ok(members as u32)
}

/// The generation that trades at this time since the start of the warm-up, and whether it is in its
/// first second after a replacement. The first replacement comes as measuring starts.
pub fn generation(args: &Args, at: Duration) -> (u32, bool) {
    match (args.crowd_replaced_every, (at.as_secs() as u32).checked_sub(args.warmup)) {
        (Some(every), Some(second)) if second < args.seconds => {
            (1 + second / every, second % every == 0)
        }
        _ => (0, false),
    }
}

/// The places of one crowd's members among this share's players, at that time.
pub fn places(args: &Args, crowd: u32, at: Duration) -> Range<usize> {
    let first = args.players + (generation(args, at).0 * args.crowds + crowd) * args.crowd;
    args.my_share().player_count(first)..args.my_share().player_count(first + args.crowd)
}

fn items_each(args: &Args) -> usize {
    let burst = if args.burst_at.is_empty() { 1.0 } else { args.burst };
    let tied_up_s = (args.timeout_ms as f64 / 1000.0).min((args.warmup + args.seconds).into());
    let rate = (args.crowd_rate + args.stray_rate) / f64::from(args.crowds);
    (rate * burst * tied_up_s / f64::from(args.crowd)).ceil() as usize + SPARE_ITEMS
}

/// Gives this share's members their items.
pub async fn stock(
    cluster: Retrying<'_>,
    args: &Args,
    crowd: &Population,
    ledger: &Ledger,
    books: &mut Books,
) -> Result<()> {
    let mut numbers = 0..;
    for member in ledger.crowd() {
        for number in numbers.by_ref().take(items_each(args)) {
            let name = ledger.names.item(Item::Crowd(number));
            ledger.account(member).items.add(SetSum::of(&name));
            ledger.crowd_items(member).push(number);
            books.made.add(SetSum::of_pair(&name, START_DATA));
        }
    }
    let put = |update: Update, key| update.put(key, START_DATA);
    update_items(cluster, crowd, ledger, put).await.context("cannot give the crowd its items")
}

/// Deletes the items, so that the next run's crowd does not start with larger inventories.
pub async fn clear(cluster: Retrying<'_>, crowd: &Population, ledger: &Ledger) -> Result<()> {
    let delete = |update: Update, key| update.delete(key);
    update_items(cluster, crowd, ledger, delete).await.context("cannot delete the crowd's items")
}

/// One update serves many members of one partition, or a large crowd would take minutes.
async fn update_items(
    cluster: Retrying<'_>,
    crowd: &Population,
    ledger: &Ledger,
    change: impl Fn(Update, Text) -> Update,
) -> Result<()> {
    let keys_of = |&member: &Player| -> Vec<Text> {
        let key = |&number| item_key(&decimal(member), &ledger.names.item(Item::Crowd(number)));
        ledger.crowd_items(member).iter().map(key).collect()
    };
    let mut updates = Vec::new();
    for members in crowd.by_partition() {
        let keys: Vec<_> = members.iter().flat_map(keys_of).collect();
        for (round, keys) in keys.chunks(ITEMS_PER_UPDATE).enumerate() {
            updates.push((round, keys.iter().cloned().fold(Update::new(), &change)));
        }
    }
    updates.sort_by_key(|&(round, _)| round);
    let commit = async |(_, update)| cluster.commit(update).await.map(drop);
    stream::iter(updates).map(commit).buffer_unordered(UPDATES_AT_ONCE).try_collect().await
}
