//! Keeps the feed whole when a resize removes partitions, and their change logs with them.
//!
//! Partition 0 never retires. Before a removal, `lockstep resize` has its replicas [`copy`] those logs, newest part
//! first, so that a replica short of room keeps what readers are likeliest to need. From then on they [`read`] the
//! copies along with their own log, and one that lacks any fetches it from a sibling (`refill`).
//!
//! Invariant: a replica that lacks any part of a copy says so, and never gives a page without it.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::http::HeaderMap;
use lockstep_api::{self as api, backup_client::BackupClient};
use lockstep_executor::query::Standing;
use lockstep_model::{
    Epoch, NodeId, PartitionId, Position,
    change_log::{Block, ChangeLog, Holdings, Retirement},
    store::Fault,
};
use lockstep_storage::{ChangeFiles, RetiredLogs};
use tokio::time::timeout;
use tonic::{Code, Status};

use super::replicas::Replicas;
use crate::{
    Frontend,
    services::backup::Call,
    shares::{page_room::PageRoom, workers::on_helper},
};

/// One call copies for about this long.
const TURN: Duration = Duration::from_millis(500);
/// Leaves the disks and links to checkout.
const BYTES_PER_SECOND: f64 = 50e6;
const MIN_STRETCH_EPOCHS: u64 = 4096;

/// How far this process has got with the latest retirement. All else follows from what the copies hold.
#[derive(Default)]
pub struct Copying {
    end: Epoch,
    is_done: bool,
    /// By partition: nothing earlier is of any use, since what comes just before is lost or has found no room.
    floors: BTreeMap<u16, Position>,
}

/// The first blocks from `start` on of each partition that was removed since. All of those had retired by `end`.
pub fn read(
    frontend: &Frontend,
    Range { start, mut end }: Range<Position>,
    max_bytes: usize,
    room: &mut PageRoom,
) -> Result<Vec<Vec<Block>>, Status> {
    let lacking = || {
        Status::data_loss(
            "a resize has removed a partition, and this replica has no copy of its change log there",
        )
    };
    let mut all = Vec::new();
    while start < end {
        let logs = frontend.retired_logs.as_ref().ok_or_else(lacking)?;
        let retirement = logs.ending_at(end.epoch).map_err(failed)?.ok_or_else(lacking)?;
        for partition in retirement.partitions.clone() {
            let log = logs.log(&retirement, partition).map_err(failed)?;
            let blocks =
                log.read(start, max_bytes / retirement.partitions.len()).map_err(failed)?;
            blocks.first().filter(|first| first.from <= start).ok_or_else(lacking)?;
            room.need(blocks.iter().map(|it| it.data.len()).sum())?;
            all.push(blocks);
        }
        end = retirement.epochs.start.start();
    }
    Ok(all)
}

pub async fn copy(
    frontend: &Arc<Frontend>,
    call: &Call<'_>,
    headers: &HeaderMap,
    request: api::CopyRetiredLogsRequest,
) -> Result<api::RetiredLogsCopied, Status> {
    let Some(logs) = frontend.retired_logs.clone().filter(|_| call.partition.0 == 0) else {
        return Err(Status::invalid_argument(
            "only partition 0 keeps the retired partitions' logs",
        ));
    };
    let standing = call.standing().await?;
    if standing.admitted.0 < request.epoch {
        return Err(Status::unavailable("the replica is behind"));
    }
    let (_, end) = standing.hosts.retired();
    let Ok(mut copying) = frontend.merger.copying.clone().try_lock_owned() else {
        return Ok(api::RetiredLogsCopied { done: false });
    };
    if copying.end != end {
        *copying = Copying { end, ..Copying::default() };
    } else if copying.is_done {
        return Ok(api::RetiredLogsCopied { done: true });
    }
    let (replicas, origin) =
        (Replicas::new(frontend, call.client, headers), call.origin(standing.branch));
    // It outlives the call, so that a slow disk or a silent replica cannot keep it from ever finishing a step.
    let turn = tokio::spawn(async move {
        let copier = Copier { replicas, logs, standing, origin };
        copying.is_done = copier.take_turn(&mut copying.floors).await?;
        Ok::<_, Status>(copying.is_done)
    });
    let done = timeout(2 * TURN, turn).await.ok().and_then(Result::ok).unwrap_or(Ok(false))?;
    Ok(api::RetiredLogsCopied { done })
}

struct Copier {
    replicas: Replicas,
    logs: Arc<RetiredLogs>,
    standing: Standing,
    origin: api::Origin,
}

impl Copier {
    /// Says whether all is copied.
    async fn take_turn(&self, floors: &mut BTreeMap<u16, Position>) -> Result<bool, Status> {
        let (hosts, logs, began) = (self.standing.hosts, self.logs.clone(), Instant::now());
        let (partitions, end) = hosts.retired();
        let new = Retirement { epochs: hosts.complete_from.epoch..end, partitions };
        if new.epochs.is_empty() || new.partitions.is_empty() {
            return Ok(true);
        }
        let prepared = on_helper(move || {
            let retirement = logs.ending_at(end)?.unwrap_or(new);
            logs.add(&retirement)?;
            Ok(retirement)
        });
        let retirement = prepared.await.map_err(failed)?;
        for partition in retirement.partitions.clone() {
            let log = self.logs.log(&retirement, partition).map_err(failed)?;
            let (floor, mut has_time) = (floors.entry(partition).or_default(), true);
            while has_time && self.copy_page((&retirement, partition), &log, floor).await? {
                has_time = began.elapsed() < TURN;
            }
            on_helper(move || log.sync()).await.map_err(failed)?;
            if !has_time {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Copies a page, or raises the floor. Says whether anything was missing.
    async fn copy_page(
        &self,
        (retirement, partition): (&Retirement, u16),
        log: &ChangeFiles,
        floor: &mut Position,
    ) -> Result<bool, Status> {
        let (_, end) = self.standing.hosts.retired();
        let wanted = newest_missing(&log.holdings(), *floor, end);
        if wanted.is_empty() || wanted.end <= self.standing.recorded_since {
            return Ok(false);
        }
        let blocks = self
            .replicas
            .ask_any(PartitionId(partition), |replica| self.fetch(replica, wanted.clone(), end));
        let blocks = match blocks.await {
            Ok(blocks) => blocks,
            Err(failures) => {
                let is_lost = |code| {
                    matches!(code, Code::OutOfRange | Code::DataLoss | Code::FailedPrecondition)
                };
                let is_gap = failures.iter().any(|it| it.1.code() == Code::DataLoss);
                // One replica that is down must not hold up the resize.
                let mut others = failures.into_iter().filter(|it| !is_lost(it.1.code()));
                if let Some((replica, status)) = others.nth(1) {
                    return Err(Status::unavailable(format!("{replica}: {}", status.message())));
                }
                *floor = if is_gap { wanted.start.epoch.next().start() } else { wanted.end };
                return Ok(true);
            }
        };
        let (logs, retirement, rest) = (self.logs.clone(), retirement.clone(), rest_after(&blocks));
        let limit_bytes = self.replicas.frontend.cluster.settings().change_log_bytes;
        let trimmed =
            on_helper(move || logs.insert((&retirement, partition), &blocks, limit_bytes));
        *floor = trimmed.await.map_err(failed)?.unwrap_or_default().max(*floor);
        tokio::time::sleep(rest).await;
        Ok(true)
    }

    /// Gives at least one block within `wanted`.
    async fn fetch(
        &self,
        replica: NodeId,
        wanted: Range<Position>,
        end: Epoch,
    ) -> Result<Vec<Block>, Status> {
        let head = self.ask(replica, Position::MAX..Position::MAX).await?;
        let (time, since) = (self.standing.time, position(head.recorded_since));
        // A partition ran nothing before it joined. A log that begins after the retirement is of a later life.
        if (wanted.end..end.start()).contains(&since) {
            let (from, data) = (Position::default(), lockstep_portable::compress(&[]));
            return Ok(vec![Block { from, to: wanted.end, time, data }]);
        }
        let held = wanted.start.max(position(head.first))..wanted.end;
        if held.is_empty() {
            return Err(Status::out_of_range("it has trimmed those changes"));
        }
        let blocks = self.ask(replica, held).await?.blocks;
        blocks.first().ok_or_else(|| Status::unavailable("its change log is behind"))?;
        let block = |it: api::ChangeBlock| Block {
            from: position(it.from),
            to: position(it.to),
            time,
            data: it.data,
        };
        Ok(blocks.into_iter().map(block).collect())
    }

    async fn ask(
        &self,
        replica: NodeId,
        range: Range<Position>,
    ) -> Result<api::ChangePage, Status> {
        let [from, to] = [range.start, range.end]
            .map(|it| Some(api::LogPosition { epoch: it.epoch.0, index: it.index }));
        let page = self.replicas.call(
            replica,
            api::ChangesRequest { from, to },
            |channel, request| async {
                let stub = BackupClient::new(channel);
                stub.max_decoding_message_size(api::MAX_MESSAGE_BYTES).read_changes(request).await
            },
        );
        let page = page.await?;
        match (api::Origin { partition: 0, ..page.origin.clone().unwrap_or_default() })
            == self.origin
        {
            true => Ok(page),
            false => Err(Status::unavailable("it is not on this replica's history")),
        }
    }
}

pub(super) fn rest_after(blocks: &[Block]) -> Duration {
    let bytes: usize = blocks.iter().map(|it| it.data.len()).sum();
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}

/// Each stretch is copied forwards, and the next lies before it. Stretches go only halfway to a floor, and so find the
/// end of a gap in few tries.
pub(super) fn newest_missing(holdings: &Holdings, floor: Position, end: Epoch) -> Range<Position> {
    let mut ranges = holdings.ranges.iter().rev().peekable();
    let to = ranges.next_if(|it| it.end >= end.start()).map_or(end.start(), |it| it.start);
    let epochs = MIN_STRETCH_EPOCHS.max((end.0 - to.epoch.0) / 8);
    let from = ranges.next().map_or(to.epoch.back(epochs).start(), |it| it.end);
    let halfway = Epoch(floor.epoch.0.midpoint(to.epoch.0)).start();
    if from < floor { floor.max(halfway)..to } else { from..to }
}

fn position(field: Option<api::LogPosition>) -> Position {
    let api::LogPosition { epoch, index } = field.unwrap_or_default();
    Position { epoch: Epoch(epoch), index }
}

fn failed(fault: Fault) -> Status {
    Status::unavailable(fault.to_string())
}

#[test]
fn a_copy_finishes_each_stretch_and_then_goes_further_back() {
    let next = |held: &[(u64, u64)]| {
        let parts = held.iter().map(|it| (Epoch(it.0).start()..Epoch(it.1).start(), 0));
        let missing = newest_missing(&Holdings::of(parts), Position::default(), Epoch(9000));
        (missing.start.epoch.0, missing.end.epoch.0)
    };
    assert_eq!(next(&[]), (4904, 9000));
    assert_eq!(next(&[(4904, 6000)]), (6000, 9000));
    assert_eq!(next(&[(4904, 9000)]), (808, 4904));
    assert_eq!(next(&[(808, 900), (4904, 9000)]), (900, 4904));
    assert_eq!(next(&[(0, 9000)]), (0, 0));
}

#[test]
fn a_copy_gets_all_that_follows_a_gap_in_few_tries() {
    let (gap, end) = (Epoch(5000).start()..Epoch(7777).start(), Epoch(9000));
    let (mut held, mut floor) = (BTreeMap::new(), Position::default());
    let holdings =
        |held: &BTreeMap<_, _>| Holdings::of(held.iter().map(|(&from, &to)| (from..to, 0)));
    for _ in 0..20 {
        match newest_missing(&holdings(&held), floor, end) {
            wanted if wanted.is_empty() => {}
            wanted if gap.contains(&wanted.start) => floor = wanted.start.epoch.next().start(),
            wanted if wanted.start < gap.start => _ = held.insert(wanted.start, gap.start),
            wanted => _ = held.insert(wanted.start, wanted.end),
        }
    }
    assert!(newest_missing(&holdings(&held), floor, end).is_empty());
    assert_eq!(holdings(&held).ranges.pop(), Some(gap.end..end.start()));
}
