//! Keeps the feed whole when a resize removes partitions, and their change logs with them.
//!
//! Partition 0 never retires. Before a removal, `lockstep resize` has its replicas [`copy`] those logs, newest part
//! first, so that a replica short of room keeps what readers are likeliest to need. From then on they [`read`] the
//! copies along with their own log.
//!
//! Invariant: a replica that lacks any part of a copy says so, and never gives a page without it.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::http::HeaderMap;
use lockstep_api::{self as api, backup_client::BackupClient};
use lockstep_executor::query::Standing;
use lockstep_model::{
    Epoch, NodeId, PartitionId, Position,
    change_log::{Block, ChangeLog, Holdings},
    store::Fault,
};
use lockstep_storage::{ChangeFiles, RetiredLogs, Retirement};
use tokio::time::timeout;
use tonic::{Code, Status};

use super::replicas::Replicas;
use crate::{Frontend, backup::Call, page_room::PageRoom, workers::on_helper};

/// One call copies for about this long.
const TURN: Duration = Duration::from_millis(500);
/// Leaves the disks and links to checkout.
const BYTES_PER_SECOND: f64 = 50e6;
/// A retirement's copies take at most this part of the free disk.
const ROOM_DIVISOR: u64 = 8;
const MIN_STRETCH_EPOCHS: u64 = 4096;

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
    let mut copied = match frontend.merger.copied.clone().try_lock_owned() {
        Ok(copied) if *copied != end => copied,
        other => return Ok(api::RetiredLogsCopied { done: other.is_ok() }),
    };
    let (replicas, origin) =
        (Replicas::new(frontend, call.client, headers), call.origin(standing.branch));
    // It outlives the call, so that a slow disk or a silent replica cannot keep it from ever finishing a step.
    let turn = tokio::spawn(async move {
        let done = Copier { replicas, logs, standing, origin }.take_turn().await?;
        if done {
            *copied = end;
        }
        Ok::<_, Status>(done)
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
    async fn take_turn(&self) -> Result<bool, Status> {
        let (hosts, logs, began) = (self.standing.hosts, self.logs.clone(), Instant::now());
        let (partitions, end) = hosts.retired();
        let new = Retirement { epochs: hosts.complete_from.epoch..end, partitions };
        if new.epochs.is_empty() || new.partitions.is_empty() {
            return Ok(true);
        }
        let prepared = on_helper(move || {
            let retirement = logs.ending_at(end)?.unwrap_or(new);
            logs.add(&retirement)?;
            Ok((retirement, logs.free_bytes()?))
        });
        let (retirement, free_bytes) = prepared.await.map_err(failed)?;
        let limit = self.replicas.frontend.cluster.settings().change_log_bytes;
        let max_bytes = limit.min(free_bytes / ROOM_DIVISOR) / retirement.partitions.len() as u64;
        for partition in retirement.partitions.clone() {
            let log = self.logs.log(&retirement, partition).map_err(failed)?;
            let mut has_time = true;
            while has_time
                && log.holdings().bytes < max_bytes
                && self.copy_page(PartitionId(partition), &log, end).await?
            {
                has_time = began.elapsed() < TURN;
            }
            on_helper(move || log.sync()).await.map_err(failed)?;
            if !has_time {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Says whether there was one.
    async fn copy_page(
        &self,
        partition: PartitionId,
        log: &Arc<ChangeFiles>,
        end: Epoch,
    ) -> Result<bool, Status> {
        let wanted = newest_missing(&log.holdings(), end);
        if wanted.end <= self.standing.recorded_since {
            return Ok(false);
        }
        let blocks =
            self.replicas.ask_any(partition, |replica| self.fetch(replica, wanted.clone(), end));
        let blocks = match blocks.await {
            Ok(blocks) => blocks,
            Err(failures) => {
                let is_lost = |code| {
                    matches!(code, Code::OutOfRange | Code::DataLoss | Code::FailedPrecondition)
                };
                // One replica that is down must not hold up the resize.
                let mut others = failures.into_iter().filter(|it| !is_lost(it.1.code()));
                return others.nth(1).map_or(Ok(false), |(replica, status)| {
                    Err(Status::unavailable(format!("{replica}: {}", status.message())))
                });
            }
        };
        let (log, bytes) = (log.clone(), blocks.iter().map(|it| it.data.len()).sum::<usize>());
        on_helper(move || blocks.iter().try_for_each(|it| log.insert(it))).await.map_err(failed)?;
        tokio::time::sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)).await;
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

/// Each stretch is copied forwards, and the next lies before it.
fn newest_missing(holdings: &Holdings, end: Epoch) -> Range<Position> {
    let mut ranges = holdings.ranges.iter().rev().peekable();
    let to = ranges.next_if(|it| it.end >= end.start()).map_or(end.start(), |it| it.start);
    let epochs = MIN_STRETCH_EPOCHS.max((end.0 - to.epoch.0) / 8);
    ranges.next().map_or(Epoch(to.epoch.0.saturating_sub(epochs)).start(), |it| it.end)..to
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
        let missing = newest_missing(&Holdings::of(parts), Epoch(9000));
        (missing.start.epoch.0, missing.end.epoch.0)
    };
    assert_eq!(next(&[]), (4904, 9000));
    assert_eq!(next(&[(4904, 6000)]), (6000, 9000));
    assert_eq!(next(&[(4904, 9000)]), (808, 4904));
    assert_eq!(next(&[(808, 900), (4904, 9000)]), (900, 4904));
    assert_eq!(next(&[(0, 9000)]), (0, 0));
}
