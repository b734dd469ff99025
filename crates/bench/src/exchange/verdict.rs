//! Holds the exchange's outcomes, and its rows during and after the run, against the [engine](super::engine).

use std::{
    collections::HashMap,
    fmt,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use lockstep_client::{Answer, Range, Read, api::Row};
use lockstep_model::{Position, timer};
use serde::{Deserialize, Serialize};

use super::{
    AUDITED_TRADERS, Action, Exchange, Order, TRADERS_AT_ONCE,
    engine::{Engine, Fill, Holding},
};
use crate::{
    Retrying,
    check::Problems,
    market::{START_COINS, Text, parse, words},
    retrying::Wanted,
};

const ROWS_PER_PAGE: u32 = 4000;
const PAUSE: Duration = Duration::from_millis(20);

/// A call that has committed, with its result.
pub type Outcome = (Position, Order, Text);

/// What the first traders had or were owed at one position: one read of their keys and of all the queues of timers.
pub struct Audit {
    position: Position,
    amounts: Amounts,
}

type Amounts = HashMap<Text, i64>;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Summary {
    fills: u64,
    expired: u64,
    audits: u64,
    /// From the last outcome until no payment was under way.
    paid_after_ms: u64,
}

/// A call's result.
struct Told<'a> {
    now_ms: i64,
    lapsed: usize,
    id: Option<&'a [u8]>,
    fills: Vec<Fill>,
}

impl Told<'_> {
    fn parse(result: &[u8]) -> Option<Told<'_>> {
        let mut words = words(result);
        let (now_ms, lapsed, id) = (parse(words.next()?)?, parse(words.next()?)?, words.next()?);
        let fill = |word: &[u8]| {
            let parts = Vec::from_iter(word.split(|&byte| byte == b':'));
            let [maker, count, price] = parts[..] else { return None };
            Some((parse(maker.split(|&byte| byte == b'-').next()?)?, parse(count)?, parse(price)?))
        };
        let fills = words.map(fill).collect::<Option<_>>()?;
        Some(Told { now_ms, lapsed, id: Some(id).filter(|it| *it != b"-"), fills })
    }
}

impl Exchange {
    /// `None` if the cluster could not give it, as during an outage or a long backlog.
    pub async fn audit(&self, cluster: Retrying<'_>, traders: u32) -> Option<Audit> {
        let keys = (0..traders.min(AUDITED_TRADERS)).flat_map(|it| self.keys_of(it));
        let queues = (0..timer::QUEUES).map(timer::queue_prefix);
        let read = queues.fold(keys.fold(Read::new(), Read::key), |read, it| read.prefix(&*it));
        let Answer::Committed(read) = cluster.client.execute(read).await else { return None };
        let mut amounts = amounts_of(&read.rows);
        for argument in read.rows.iter().flat_map(|row| self.sent_in(row, "pay")) {
            let [key, amount] = fields(argument)?;
            *amounts.entry(key.into()).or_default() += parse::<i64>(amount)?;
        }
        Some(Audit { position: read.position, amounts })
    }

    /// The arguments of this exchange's sent calls of a procedure in one row, each with what follows it.
    fn sent_in<'a>(&self, row: &'a Row, procedure: &str) -> Vec<&'a [u8]> {
        let has = |text: &[u8], part: &[u8]| text.windows(part.len()).position(|it| it == part);
        let mut rest: &[u8] =
            if has(&row.key, b"}/call/").is_some() { &row.key } else { &row.value };
        let (name, mut found) = (format!("exchange.{procedure}@"), Vec::new());
        while let Some(at) = has(rest, name.as_bytes()) {
            rest = &rest[at..];
            rest = &rest[has(rest, b"/").map_or(rest.len(), |slash| slash + 1)..];
            found.extend(fields(rest).and_then(|[key]| has(key, &self.kind)).map(|_| rest));
        }
        found
    }

    async fn await_calls(&self, cluster: Retrying<'_>, procedure: &str) -> Result<()> {
        let deadline = Instant::now() + cluster.max_wait;
        loop {
            let queue = async |it| all_rows(cluster, &timer::queue_prefix(it)).await;
            let rows = try_join_all((0..timer::QUEUES).map(queue)).await?;
            let left: usize =
                rows.iter().flatten().map(|it| self.sent_in(it, procedure).len()).sum();
            if left == 0 {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "{left} calls of `{procedure}` have not run");
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Waits for the calls that are under way, and then checks every fill, audit, wallet and offer.
    pub async fn judge(
        &self,
        cluster: Retrying<'_>,
        traders: u32,
        (mut outcomes, mut audits): (Vec<Outcome>, Vec<Audit>),
        problems: &mut Problems,
    ) -> Result<Summary> {
        let ended = Instant::now();
        self.await_calls(cluster, "pay").await?;
        let paid_after_ms = ended.elapsed().as_millis() as u64;
        self.await_calls(cluster, "expire").await?;

        outcomes.sort_unstable_by_key(|it| it.0);
        audits.sort_by_key(|it| std::cmp::Reverse(it.position));
        let mut summary =
            Summary { paid_after_ms, audits: audits.len() as u64, ..Summary::default() };
        let (mut engine, mut ids) = (Engine::default(), HashMap::new());
        let audited = 0..traders.min(AUDITED_TRADERS);
        for (number, (position, order, result)) in outcomes.iter().enumerate() {
            while let Some(audit) = audits.pop_if(|it| it.position < *position) {
                let when = format!("at {}", audit.position);
                self.compare(&engine, audited.clone(), &audit.amounts, &when, problems);
            }
            let told = Told::parse(result);
            let told =
                told.ok_or_else(|| anyhow::anyhow!("{position} gave `{}`", result.escape_ascii()))?;
            let (fills, rests) = engine.run(number, *order, told.now_ms, told.lapsed);
            if (&fills, rests) != (&told.fills, told.id.is_some()) {
                let result = result.escape_ascii();
                problems.add(format!("{order:?} at {position} gave `{result}`, and not {fills:?}"));
            }
            ids.extend(told.id.map(|id| (number, id)));
            summary.fills += fills.len() as u64;
        }
        for audit in audits {
            self.compare(&engine, audited.clone(), &audit.amounts, "after the last call", problems);
        }
        engine.expire(i64::MAX);
        summary.expired = engine.expired;

        for first in (0..traders).step_by(TRADERS_AT_ONCE as usize) {
            let some = first..traders.min(first + TRADERS_AT_ONCE);
            let keys = some.clone().flat_map(|it| self.keys_of(it)).map(Wanted::Key).collect();
            let amounts = amounts_of(&cluster.read(keys).await?);
            self.compare(&engine, some, &amounts, "in the end", problems);
        }
        for (action, fees) in [(Action::Buy, engine.book_fees), (Action::List, engine.shop_fees)] {
            let rows = cluster.read(vec![Wanted::Key(self.under(action, b"fees"))]).await?;
            let found: i64 = amounts_of(&rows).values().sum();
            problems.unless(found == fees, format!("the fees are {found}, and not {fees}"));
        }
        for shelf in [Action::Buy, Action::Sell, Action::List] {
            let rows = all_rows(cluster, &self.shelf(shelf)).await?;
            let offers = Vec::from_iter(engine.shelf(shelf));
            let is_alike = |(row, (number, offer)): (&Row, &(usize, Order))| {
                let [owner, count] = fields(&row.value).unwrap_or_default();
                ids.get(number).is_some_and(|id| row.key.ends_with(id))
                    && (owner, parse(count)) == (&self.trader(offer.trader), Some(offer.count))
            };
            let is_same = rows.len() == offers.len() && rows.iter().zip(&offers).all(is_alike);
            problems.unless(is_same, format!("the offers to {shelf:?} are not the engine's"));
        }
        Ok(summary)
    }

    fn compare(
        &self,
        engine: &Engine,
        traders: std::ops::Range<u32>,
        amounts: &Amounts,
        when: &str,
        problems: &mut Problems,
    ) {
        for trader in traders {
            let gain = |key: Text| amounts.get(&key).unwrap_or(&0) - START_COINS;
            let [coins, goods] = self.keys_of(trader).map(gain);
            let found = Holding { coins, goods };
            let expected = engine.holdings.get(&trader).copied().unwrap_or_default();
            if found != expected {
                problems
                    .add(format!("{when}, trader {trader} has {found:?}, and not {expected:?}"));
            }
        }
    }
}

fn amounts_of(rows: &[Row]) -> Amounts {
    rows.iter().filter_map(|row| Some((row.key[..].into(), parse(&row.value)?))).collect()
}

/// The first fields of one of the kit's records.
fn fields<const N: usize>(mut record: &[u8]) -> Option<[&[u8]; N]> {
    let mut fields = [&record[..0]; N];
    for field in &mut fields {
        let colon = record.iter().position(|&byte| byte == b':')?;
        (*field, record) = record[colon + 1..].split_at_checked(parse(&record[..colon])?)?;
        record = record.strip_prefix(b",")?;
    }
    Some(fields)
}

async fn all_rows(cluster: Retrying<'_>, prefix: &[u8]) -> Result<Vec<Row>> {
    let (mut rows, first) = (Vec::<Row>::new(), Range::new(prefix, ROWS_PER_PAGE));
    loop {
        let range = rows.last().into_iter().fold(first.clone(), |range, it| range.after(&it.key));
        let page = cluster.commit(Read::new().range(range)).await?.rows;
        let is_last = page.len() < ROWS_PER_PAGE as usize;
        rows.extend(page);
        if is_last {
            return Ok(rows);
        }
    }
}

impl Summary {
    pub fn merge(self, other: Summary) -> Summary {
        Summary {
            fills: self.fills + other.fills,
            expired: self.expired + other.expired,
            audits: self.audits + other.audits,
            paid_after_ms: self.paid_after_ms.max(other.paid_after_ms),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Summary { fills, expired, audits, paid_after_ms } = self;
        write!(f, "{fills} fills, {expired} offers expired, {audits} audits; ")?;
        write!(f, "all makers were paid {paid_after_ms} ms after the last call")
    }
}
