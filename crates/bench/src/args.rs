//! The benchmark's flags. Rates are per second, and for all shares together.

use std::{ops::RangeInclusive, time::Duration};

use serde::Serialize;

use crate::market::{Inventory, MAX_ITEMS};
use crate::shares::Share;

const REALISM: &str = "Realistic traffic";
const EXCHANGE: &str = "An exchange";
const FLEET: &str = "Several machines";
const GENERATOR: &str = "The generator";

#[derive(Clone, Debug, Serialize, clap::Args)]
#[command(about = "Trades on the marketplace at a set rate, times it, and checks the answers")]
pub struct Args {
    /// How many players trade. Those who do not exist yet are created.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(2..=1_000_000_000))]
    pub players: u32,
    /// Trades a second.
    #[arg(long, default_value_t = 2000.0, value_parser = rate)]
    pub rate: f64,
    /// How long to measure.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    pub seconds: u32,
    /// Seconds of the same traffic before measuring starts.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(..=86_400))]
    pub warmup: u32,
    /// Decides arrival times and who trades [default: a fresh one].
    #[arg(long, default_value_t = fastrand::u32(..).into(), hide_default_value = true)]
    pub seed: u64,
    /// The share of trades whose two players are on different partitions.
    #[arg(long, default_value_t = 0.15, value_parser = share)]
    pub cross: f64,
    /// Skews both players of a trade by this Zipf exponent. 0 is even.
    #[arg(long, default_value_t = 0.0, value_parser = |text: &str| within(text, 0.0..=4.0))]
    pub zipf: f64,
    /// Sends each request to a random lane, as a caller behind a load balancer does.
    #[arg(long)]
    pub ignore_placement: bool,
    /// Claims a second, on one drop unless `--drops` says otherwise.
    #[arg(long, default_value_t = 0.0, value_parser = rate)]
    pub drop_rate: f64,
    /// Claims begin at this measured second [default: with the warm-up].
    #[arg(long, value_name = "SECOND")]
    pub drop_from: Option<u32>,
    /// Claims end at this measured second [default: with the run].
    #[arg(long, value_name = "SECOND")]
    pub drop_until: Option<u32>,
    /// The share of claims that come from 100 wallets.
    #[arg(long, default_value_t = 0.0, value_parser = share)]
    pub drop_bots: f64,
    /// No buyer lives on its drop's partition, as nearly none does in a large cluster.
    #[arg(long)]
    pub drop_remote: bool,
    /// Spreads the claims evenly over this many drops, on different partitions as far as there are any.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=500))]
    pub drops: u32,
    /// Copies in each drop. By default it does not run out.
    #[arg(long, default_value_t = 1_000_000_000_000, value_parser = clap::value_parser!(i64).range(1..))]
    pub drop_stock: i64,
    /// Items for each player that is created. The trades move them.
    #[arg(long, value_name = "N", default_value_t = Inventory::USUAL.items, value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_ITEMS)))]
    pub items: u16,
    /// Random bytes in each of those items [default: the word `sword`].
    #[arg(long, value_name = "BYTES", conflicts_with = "filler_bytes", value_parser = clap::value_parser!(u32).range(1..=256_000))]
    pub item_bytes: Option<u32>,
    /// Bytes of filler, which no trade touches, for each player that is created.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=4 << 20))]
    pub filler_bytes: u32,
    /// Give each write an id of the kind that a caller chooses, which leaves a receipt, and not a dated one.
    #[arg(long)]
    pub chosen_ids: bool,

    /// The share of trades and claims sent twice at once under one id.
    #[arg(long, default_value_t = 0.0, value_parser = share, help_heading = REALISM)]
    pub double_clicks: f64,
    /// The share of trades and claims sent again under their id once answered.
    #[arg(long, default_value_t = 0.0, value_parser = share, help_heading = REALISM)]
    pub retries: f64,
    /// Trades a second whose buyer is short of coins.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = REALISM)]
    pub broke_rate: f64,
    /// The share of trades that pay a fee to one wallet, which is also read and emptied.
    #[arg(long, default_value_t = 0.0, value_parser = share, help_heading = REALISM)]
    pub fee: f64,
    /// More trades a second that all pay that fee, as the class `fee`.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = REALISM)]
    pub fee_rate: f64,
    /// Reads for each trade. Real traffic has 2.4.
    #[arg(long, default_value_t = 0.0, value_parser = |text: &str| within(text, 0.0..=1000.0), help_heading = REALISM)]
    pub reads: f64,
    /// Lets the reads of `--reads` be this old. They then read a wallet's key at one replica, and call no procedure.
    #[arg(long, value_name = "MS", help_heading = REALISM)]
    pub read_age_ms: Option<u32>,
    /// Watches this many of the players, checks what arrives, and reports its lag.
    #[arg(long, value_name = "N", default_value_t = 0, help_heading = REALISM)]
    pub watchers: u32,
    /// Reads a second of the 100 wallets of `--drop-bots`.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = REALISM)]
    pub bot_reads: f64,
    /// Attempts a second to buy a listing, through reconnaissance.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = REALISM)]
    pub buy_rate: f64,
    /// The share of buys, and of the exchange's calls, that come from 500 returning wallets.
    #[arg(long, default_value_t = 0.0, value_parser = share, help_heading = REALISM)]
    pub buy_bots: f64,
    /// Make the drop's 100 bots a fifth of those returning wallets.
    #[arg(long, help_heading = REALISM)]
    pub drop_bots_buy: bool,
    /// Times a second that a listing is opened by a new seller, or cancelled if it is open.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = REALISM)]
    pub list_rate: f64,
    /// How many listings the buyers race for.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=1_000_000), help_heading = REALISM)]
    pub listings: u32,
    /// How many more players trade only with each other, as the class `crowd`.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1_000_000), help_heading = REALISM)]
    pub crowd: u32,
    /// Trades a second among the crowd, or shared evenly by the crowds.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = REALISM)]
    pub crowd_rate: f64,
    /// How many separate crowds there are, each of `--crowd` players.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1000), help_heading = REALISM)]
    pub crowds: u32,
    /// Trades a second between members of two different crowds.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = REALISM)]
    pub stray_rate: f64,
    /// Replace all members of the crowds this often. Their first second is the class `new_crowd`.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..=86_400), help_heading = REALISM)]
    pub crowd_replaced_every: Option<u32>,
    /// Each trade of a crowd also declares a read prefix that covers the items that its buyer was created with.
    #[arg(long, help_heading = REALISM)]
    pub crowd_prefix: bool,
    /// Scans a second of one crowd member's inventory.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = REALISM)]
    pub crowd_scans: f64,
    /// Reads a second of four balances at once, of members of any crowds.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = REALISM)]
    pub crowd_views: f64,
    /// Swaps a second among many players.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = REALISM)]
    pub swap_rate: f64,
    /// Legs in each swap.
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..=1000), help_heading = REALISM)]
    pub swap_legs: u32,
    /// Trades a second of large items.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = REALISM)]
    pub large_rate: f64,
    /// The size of a large item.
    #[arg(long, default_value_t = 64 << 10, value_parser = clap::value_parser!(u32).range(1..=256 << 10), help_heading = REALISM)]
    pub large_bytes: u32,
    /// The measured seconds at which a burst starts, joined by commas.
    #[arg(long, value_delimiter = ',', help_heading = REALISM)]
    pub burst_at: Vec<u32>,
    /// A burst multiplies every rate by this.
    #[arg(long, default_value_t = 5.0, value_parser = |text: &str| within(text, 1.0..=1000.0), help_heading = REALISM)]
    pub burst: f64,
    /// How long a burst lasts.
    #[arg(long, default_value_t = 2, help_heading = REALISM)]
    pub burst_seconds: u32,
    /// Send every request, even while the cluster asks the client to slow down.
    #[arg(long, help_heading = REALISM)]
    pub unthrottled: bool,

    /// Orders a second in one order book, by as many traders as there are players.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = EXCHANGE)]
    pub order_rate: f64,
    /// Buys a second of the cheapest lot in one shop. A tenth more lots are listed.
    #[arg(long, default_value_t = 0.0, value_parser = rate, help_heading = EXCHANGE)]
    pub cheapest_rate: f64,
    /// Each second, check 1,000 traders and the payments under way to them, in one wide read.
    #[arg(long, help_heading = EXCHANGE)]
    pub audit: bool,

    /// Be generator I of N, counting from 0. Give them all the same other flags.
    #[arg(long, value_name = "I/N", requires = "run", help_heading = FLEET)]
    pub share: Option<Share>,
    /// A name, never used before, by which the shares of one run find each other.
    #[arg(long, value_name = "NAME", value_parser = run_name, help_heading = FLEET)]
    pub run: Option<String>,

    /// Threads that send [default: one for each 100,000 requests a second].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=256), help_heading = GENERATOR)]
    pub threads: Option<u32>,
    /// A request that takes longer than this has failed.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..=60_000), help_heading = GENERATOR)]
    pub timeout_ms: u64,
    /// Seconds for which each step of loading and checking waits for a cluster that is down.
    #[arg(long, alias = "patience", default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..=480), help_heading = GENERATOR)]
    pub max_wait: u64,
    /// Count the trades that name this partition as a class of their own, `apart`.
    #[arg(long, value_name = "PARTITION", help_heading = GENERATOR)]
    pub apart: Option<u16>,
    /// Check every balance and every item's owner, but the items' data of only one player in a hundred.
    #[arg(long, help_heading = GENERATOR)]
    pub sample_data: bool,
    /// Read no player before the run: all must be as `fill` made them, and the final check holds them to that.
    #[arg(long, requires = "sample_data", help_heading = GENERATOR)]
    pub filled: bool,
    /// Let the check pass with this many replicas dead, if each partition has two to compare.
    #[arg(long, default_value_t = 0, value_name = "REPLICAS", help_heading = GENERATOR)]
    pub allow_dead: usize,
}

impl Args {
    pub(crate) fn inventory(&self) -> Inventory {
        Inventory { items: self.items, item_bytes: self.item_bytes }
    }

    pub(crate) fn my_share(&self) -> Share {
        self.share.unwrap_or(Share::WHOLE)
    }

    pub(crate) fn max_wait(&self) -> Duration {
        Duration::from_secs(self.max_wait)
    }
}

fn within(text: &str, range: RangeInclusive<f64>) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| range.contains(number));
    number.ok_or_else(|| format!("give a number from {} to {}", range.start(), range.end()))
}

fn rate(text: &str) -> Result<f64, String> {
    within(text, 0.0..=1e8)
}

fn share(text: &str) -> Result<f64, String> {
    within(text, 0.0..=1.0)
}

fn run_name(text: &str) -> Result<String, String> {
    let plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
    if plain && (1..=24).contains(&text.len()) {
        return Ok(text.into());
    }
    Err("use 1 to 24 letters, digits and `-`".into())
}
