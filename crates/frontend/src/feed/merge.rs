//! A sequencer's part: merges the partitions' transactions by position.
//!
//! Partition 0 is asked first, since it never retires. Its page says how far the round can go, and which partitions
//! may have run transactions up to there. The others are then asked for that range. The merged page ends where the
//! shortest of theirs does, so no transaction before its cursor can turn up later.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::http::HeaderMap;
use bytes::Bytes;
use futures::future::try_join_all;
use lockstep_api::{FeedFilter, FeedRequest, PartitionFeedRequest, partition_feed_page::Item};
use lockstep_model::{Epoch, PartitionId, Position, Tenant};
use tokio::{task::JoinSet, time::sleep};
use tonic::Status;

use super::{
    check::check,
    cursor::{Cursor, from_api, last_epoch_before, to_api},
    filter,
    replicas::{Replicas, Routes},
    retired::Copying,
    tags::TagIndex,
};
use crate::{
    Client, Frontend,
    access::guard::Denial,
    services::config,
    shares::{page_room::PageRoom, workers::Crew},
};

/// A page is larger only by its first transaction.
pub const PAGE_BYTES: usize = 3 << 20;
const MAX_WAIT: Duration = Duration::from_secs(1);
/// The pause after a round that found nothing. With prefixes most rounds do, so then it doubles each time.
const IDLE_PAUSE: Duration = Duration::from_millis(20);
const MAX_IDLE_PAUSE: Duration = Duration::from_millis(160);
const MAX_LEVEL_LAG_EPOCHS: u64 = 50;
/// Recording goes on for at least this long after the last read.
const READER_ABSENCE: Duration = Duration::from_secs(3600);
const RENEWAL_PERIOD: Duration = Duration::from_secs(300);

pub struct Merger {
    pub(super) routes: Routes,
    pub(super) tag_index: TagIndex,
    /// It is locked during the copying.
    pub(super) copying: Arc<tokio::sync::Mutex<Copying>>,
    /// Merging has a thread of its own, so that it delays no request on the API's.
    crew: Crew,
    /// When this sequencer last asked for a lease on recording, unless that failed.
    leased_at: Mutex<Option<Instant>>,
}

/// A `FeedPage` whose transactions are still encoded.
#[derive(prost::Message)]
pub struct Page {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub transactions: Vec<Bytes>,
    #[prost(string, tag = "2")]
    pub cursor: String,
    #[prost(string, tag = "3")]
    pub history: String,
}

impl Page {
    pub fn bytes(&self) -> usize {
        self.transactions.iter().map(Bytes::len).sum()
    }
}

impl Default for Merger {
    fn default() -> Merger {
        Merger {
            routes: Routes::default(),
            tag_index: TagIndex::default(),
            copying: Arc::default(),
            crew: Crew::new(1),
            leased_at: Mutex::default(),
        }
    }
}

pub async fn read(
    frontend: &Arc<Frontend>,
    client: &Client,
    headers: &HeaderMap,
    FeedRequest { cursor, filter }: FeedRequest,
) -> Result<(Page, PageRoom), Status> {
    if !frontend.is_sequencer() {
        return Err(Status::unimplemented(format!(
            "{} is a replica: ask a sequencer",
            frontend.me
        )));
    }
    let filter = filter.unwrap_or_default();
    filter::check(&filter)?;
    let mut room = PageRoom::of(client);
    if !room.want(2 * PAGE_BYTES) {
        return Err(Denial::no_room().into());
    }
    let replicas = Replicas::new(frontend, client, headers);
    if cursor.is_empty() {
        // The lease's epoch is later than every transaction that has been answered.
        let start = lease(frontend.clone(), client.grant.tenant).await?.start();
        check(&replicas, &Cursor { next: start, mark: None }).await?;
        return Ok((page(frontend, Vec::new(), start)?, room));
    }
    let cursor: Cursor = cursor.parse()?;
    check(&replicas, &cursor).await?;
    renew_lease(frontend, client.grant.tenant);

    // The set ends the task if the caller goes away.
    let mut task = JoinSet::new();
    let merge = async move { await_page(&replicas, &filter, cursor.next).await };
    let thread = frontend.merger.crew.next_worker();
    task.spawn_on(merge, &thread.map_err(|error| Status::unavailable(error.to_string()))?);
    let page = task.join_next().await.and_then(Result::ok);
    let page = page.ok_or_else(|| Status::unavailable("the node is stopping"))??;
    room.need(2 * page.bytes().saturating_sub(PAGE_BYTES))?;
    Ok((page, room))
}

async fn lease(frontend: Arc<Frontend>, by: Tenant) -> Result<Epoch, Status> {
    let leased = config::lease_recording(&frontend, by, READER_ABSENCE + RENEWAL_PERIOD).await;
    *frontend.merger.leased_at.lock().unwrap() = leased.is_ok().then(Instant::now);
    leased.map(|it| Epoch(it.epoch)).map_err(|status| Status::unavailable(status.message()))
}

/// Keeps recording on for a reader that asks, whether or not it can be given a page.
fn renew_lease(frontend: &Arc<Frontend>, by: Tenant) {
    let mut leased_at = frontend.merger.leased_at.lock().unwrap();
    if leased_at.is_none_or(|it| it.elapsed() >= RENEWAL_PERIOD) {
        *leased_at = Some(Instant::now());
        let frontend = frontend.clone();
        tokio::spawn(async move {
            // Switching it on again would drop what this reader has yet to read.
            match config::current(&frontend).await.is_ok_and(|it| it.records()) {
                true => _ = lease(frontend, by).await,
                false => *frontend.merger.leased_at.lock().unwrap() = None,
            }
        });
    }
}

async fn await_page(
    replicas: &Replicas,
    filter: &FeedFilter,
    start: Position,
) -> Result<Page, Status> {
    let (frontend, called, mut next) = (&replicas.frontend, Instant::now(), start);
    let mut pause = IDLE_PAUSE;
    loop {
        frontend.log_clock.present_millis(Instant::now()).ok_or_else(out_of_touch)?;
        let (transactions, end) = round(replicas, filter, next).await?;
        if !transactions.is_empty() || called.elapsed() >= MAX_WAIT {
            return page(frontend, transactions, end);
        }
        next = end;
        sleep(pause).await;
        // A reader that is catching up must outrun the log.
        let is_level = end.epoch >= frontend.history.head().back(MAX_LEVEL_LAG_EPOCHS);
        let is_quiet = is_level && !filter.prefixes.is_empty();
        pause = if is_quiet { MAX_IDLE_PAUSE.min(2 * pause) } else { IDLE_PAUSE };
    }
}

/// The transactions from `start` on, and the position up to which those are all.
async fn round(
    replicas: &Replicas,
    filter: &FeedFilter,
    start: Position,
) -> Result<(Vec<Bytes>, Position), Status> {
    let read = |partition: usize, range: Range<Position>, max_bytes: usize| {
        let request = PartitionFeedRequest {
            start: to_api(range.start),
            end: to_api(range.end),
            filter: Some(filter.clone()),
            max_bytes: max_bytes as u32,
            // Only one partition can have a transaction there.
            may_exceed: range.start == start,
        };
        replicas.read(PartitionId(partition as u16), request)
    };
    let partitions = replicas.frontend.shape.get().placement.topology().partitions;
    let first = read(0, start..Position::MAX, PAGE_BYTES / usize::from(partitions.min(4))).await?;
    // A page keeps to one branch, so that its cursor names the history of each of its transactions.
    let goal = from_api(first.end)
        .min(replicas.frontend.history.end_of_branch(start.epoch).start())
        .max(start);
    let (mut items, mut ends) = (first.items, vec![goal]);
    ends.resize(first.hosts.max(1) as usize, start);
    let room = |items: &[Item]| {
        PAGE_BYTES.saturating_sub(items.iter().map(|it| it.transaction.len()).sum())
    };
    let mut end = start;
    // A busy partition gets the room that the others have left.
    while end < goal && (end == start || room(&items) >= PAGE_BYTES / 4) {
        let short = Vec::from_iter((0..ends.len()).filter(|&it| ends[it] < goal));
        let max_bytes = room(&items) / short.len().max(1);
        let pages =
            try_join_all(short.iter().map(|&it| read(it, ends[it]..goal, max_bytes))).await?;
        for (partition, page) in short.into_iter().zip(pages) {
            ends[partition] = from_api(page.end);
            // A partition ran nothing before it joined. But after `known_epoch`, its log may have begun anew.
            if page.begins_later && last_epoch_before(ends[partition]).0 >= first.known_epoch {
                return Err(Status::unavailable("the feed waits for partition 0, which is behind"));
            }
            items.extend(page.items);
        }
        let shortest = ends.iter().copied().fold(goal, Position::min);
        if std::mem::replace(&mut end, shortest) == shortest {
            break;
        }
    }
    items.retain(|it| from_api(it.position) < end);
    items.sort_by_key(|it| from_api(it.position));
    // Partition 0 may have spoken for one that is still running.
    items.dedup_by_key(|it| it.position);
    Ok((items.into_iter().map(|it| it.transaction).collect(), end))
}

fn page(frontend: &Frontend, transactions: Vec<Bytes>, next: Position) -> Result<Page, Status> {
    let mark = frontend.history.mark_at(last_epoch_before(next)).ok_or_else(out_of_touch)?;
    Ok(Page {
        transactions,
        cursor: Cursor { next, mark: Some(mark) }.to_string(),
        ..Page::default()
    })
}

pub(super) fn out_of_touch() -> Status {
    Status::unavailable("no epochs are arriving here: try another sequencer")
}
