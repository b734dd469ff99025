//! A census that leaves most items' data on the replicas, for data too large to read whole.
//!
//! It gives every row, but those of seeded items have empty values. Where it does read such an item's data, it
//! compares that with what the item was created with.

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lockstep_client::{Answer, api::Row};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Args,
    market::{self, Inventory, Player, Seeded, coins_key, decimal, item_key, words},
    retrying::{Retrying, Wanted},
};

pub const BATCH_PLAYERS: usize = 20;
const SAMPLE_ONE_IN: u64 = 100;
const LISTS_AT_ONCE: usize = 4;
/// A player with more items that are not seeded is read whole.
const MOST_OTHER_ITEMS: usize = 16;

pub async fn read(cluster: Retrying<'_>, players: &[Player], args: &Args) -> Result<Vec<Row>> {
    let lists = players.iter().map(|&player| list(cluster, player, args.seed));
    let lists: Vec<_> = stream::iter(lists).buffer_unordered(LISTS_AT_ONCE).try_collect().await?;
    let (named, wanted): (Vec<_>, Vec<_>) = lists.into_iter().unzip();
    let wallets = players.iter().map(|&player| Wanted::Key(coins_key(&decimal(player))));
    let mut rows = cluster.read(wallets.chain(wanted.into_iter().flatten()).collect()).await?;
    rows.iter_mut().try_for_each(|row| check_and_empty(row, args.inventory()))?;
    rows.extend(named.into_iter().flatten());
    Ok(rows)
}

/// The rows of a player's items that need no reading, and what does.
async fn list(cluster: Retrying<'_>, player: Player, seed: u64) -> Result<(Vec<Row>, Vec<Wanted>)> {
    let key = |name: &[u8]| item_key(&decimal(player), name);
    let is_sampled = xxh3_64_with_seed(&player.to_le_bytes(), seed).is_multiple_of(SAMPLE_ONE_IN);
    // The call aborts for a huge inventory.
    if !is_sampled && let Answer::Committed(listed) = cluster.outcome(market::scan(player)).await? {
        let names = words(&listed.result).filter(|name| !name.is_empty());
        let (seeded, others): (Vec<_>, Vec<_>) =
            names.partition(|name| Seeded::named(name).is_some());
        if others.len() <= MOST_OTHER_ITEMS {
            let row = |name| Row { key: key(name).to_vec().into(), ..Default::default() };
            let wanted = others.into_iter().map(|name| Wanted::Key(key(name)));
            return Ok((seeded.into_iter().map(row).collect(), wanted.collect()));
        }
    }
    Ok((Vec::new(), vec![Wanted::Prefix(key(b""))]))
}

fn check_and_empty(row: &mut Row, inventory: Inventory) -> Result<()> {
    let Some(item) = row.key.rsplit(|&byte| byte == b'/').next().and_then(Seeded::named) else {
        return Ok(());
    };
    let created = inventory.of(item.player).nth(item.index.into());
    ensure!(
        created.is_some_and(|(_, data)| *data == *std::mem::take(&mut row.value)),
        "{} was altered, or was created with other --items or --item-bytes",
        row.key.escape_ascii()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sampled_item_must_hold_what_it_was_created_with() {
        let inventory = Inventory { items: 3, item_bytes: Some(40) };
        let data = inventory.of(7).nth(2).unwrap().1;
        let check = |key: &'static str, value: &[u8]| {
            let mut row = Row { key: key.into(), value: value.to_vec().into() };
            check_and_empty(&mut row, inventory).ok().map(|()| row.value.len())
        };
        assert_eq!(check("{9}/i/7-2", &data), Some(0));
        assert_eq!(check("{9}/i/7-2", &data[1..]), None);
        assert_eq!(check("{9}/i/7-1", &data), None);
        assert_eq!(check("{9}/i/7-3", &data), None);
        assert_eq!(check("{9}/coins", b"12"), Some(2));
    }
}
