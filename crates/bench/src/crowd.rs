//! A crowd: a few players, spread over all partitions, who trade only with each other.
//!
//! Each of their wallets is wanted in almost every epoch, and by a different partition each time,
//! which is the hardest traffic for loans. The crowd's players are numbered after the ordinary ones.
//!
//! An item is tied up until its trade is answered, so with the usual four items each, a slow
//! database would make the generator stop sending, and would hide its own collapse. A run therefore
//! gives the crowd enough items for every trade to wait out its timeout, and deletes them at the end.

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use lockstep_client::Update;

use crate::{
    Args,
    ledger::{Books, Ledger, SetSum},
    market::{Item, START_DATA, Text, decimal, item_key},
    retrying::Retrying,
};

/// Covers the chance arrivals of a slow crowd.
const SPARE_ITEMS: usize = 16;
const ITEMS_PER_UPDATE: usize = 500;
const UPDATES_AT_ONCE: usize = 32;

fn items_each(args: &Args) -> usize {
    let burst = if args.burst_at.is_empty() { 1.0 } else { args.burst };
    let tied_up_s = (args.timeout_ms as f64 / 1000.0).min((args.warmup + args.seconds).into());
    (args.crowd_rate * burst * tied_up_s / f64::from(args.crowd)).ceil() as usize + SPARE_ITEMS
}

/// Gives this share's members their items.
pub async fn stock(
    cluster: Retrying<'_>,
    args: &Args,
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
    update_items(cluster, ledger, put).await.context("cannot give the crowd its items")
}

/// Deletes the items, so that the next run's crowd does not start with larger inventories.
pub async fn clear(cluster: Retrying<'_>, ledger: &Ledger) -> Result<()> {
    let delete = |update: Update, key| update.delete(key);
    update_items(cluster, ledger, delete).await.context("cannot delete the crowd's items")
}

async fn update_items(
    cluster: Retrying<'_>,
    ledger: &Ledger,
    change: impl Fn(Update, Text) -> Update,
) -> Result<()> {
    let mut updates = Vec::new();
    for member in ledger.crowd() {
        let key = |&number| item_key(&decimal(member), &ledger.names.item(Item::Crowd(number)));
        for numbers in ledger.crowd_items(member).chunks(ITEMS_PER_UPDATE) {
            updates.push(numbers.iter().map(key).fold(Update::new(), &change));
        }
    }
    let commit = async |update| cluster.commit(update).await.map(drop);
    stream::iter(updates).map(commit).buffer_unordered(UPDATES_AT_ONCE).try_collect().await
}
