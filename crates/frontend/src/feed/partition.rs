//! A replica's part: the transactions that its partition ran.

use std::ops::Range;

use bytes::Bytes;
use lockstep_api::{
    self as api, PartitionFeedPage, PartitionFeedRequest, partition_feed_page::Item,
};
use lockstep_executor::query::{Query, Reply, SnapshotPart, Standing};
use lockstep_model::{Digest, Position, history::Mark};
use lockstep_portable::{
    Malformed,
    blocks::{self, Opened},
    decompress,
    transaction::Operation,
    view,
};
use prost::Message;
use tonic::{Code, Status};

use super::{
    cursor::{from_api, to_api},
    filter,
    merge::PAGE_BYTES,
    retired,
};
use crate::{
    backup::Call,
    budget::{Purpose, Reservation},
    guard::Denial,
};

pub async fn read(
    call: Call<'_>,
    request: PartitionFeedRequest,
) -> Result<PartitionFeedPage, Status> {
    request.filter.iter().try_for_each(filter::check)?;
    let start = from_api(request.start);
    let max_bytes = PAGE_BYTES.min(request.max_bytes as usize);
    let found = find(&call, start..from_api(request.end), max_bytes).await?;
    let Standing { admitted, branch, hosts, .. } = found.standing;
    let founding = call.frontend.standing.borrow().as_ref().and_then(|standing| standing.pin);
    let founding = founding.ok_or_else(|| Status::unavailable("the replica knows no founding"))?;
    let (items, end) = select(&found, request, max_bytes);
    Ok(PartitionFeedPage {
        items,
        end: to_api(end),
        begins_later: found.begins_later,
        history: Mark::new(branch.epoch, branch.lot, founding.into()).to_string(),
        hosts: hosts.since(start).into(),
        known_epoch: admitted.0,
    })
}

fn select(found: &Found, request: PartitionFeedRequest, max_bytes: usize) -> (Vec<Item>, Position) {
    let (wanted, Range { start, mut end }) =
        (request.filter.unwrap_or_default(), found.range.clone());
    let mut shown = Vec::with_capacity(found.runs.iter().map(Bytes::len).sum());
    let mut places = Vec::new();
    for (at, entry) in found.entries().into_iter().filter(|it| filter::is_in_share(&wanted, it.0)) {
        let (ran, offset) = (view::Transaction::of(entry), shown.len());
        if !ran.is_some_and(|ran| filter::show(&wanted, at, &ran, &mut shown)) {
            continue;
        }
        if shown.len() > max_bytes && !(request.may_exceed && at == start) {
            end = at;
            break;
        }
        places.push((at, offset..shown.len()));
    }
    let shown = Bytes::from(shown);
    let item = |(at, place)| Item { position: to_api(at), transaction: shown.slice(place) };
    (places.into_iter().map(item).collect(), end)
}

pub async fn record(call: Call<'_>, at: api::Position) -> Result<api::TransactionRecord, Status> {
    let start = from_api(Some(at));
    let found =
        find(&call, start..Position { index: start.index.saturating_add(1), ..start }, 0).await?;
    if found.range.is_empty() {
        return Err(Status::unavailable("its change log has not reached that position"));
    }
    let entry = found.entries().first().map(|it| Bytes::copy_from_slice(it.1));
    let Some(ran) = blocks::transaction(entry.unwrap_or_default()).map_err(damaged)? else {
        return Ok(Default::default());
    };
    let code = match &ran.operation {
        Some(Operation::Call(called)) => match called.digest[..].try_into() {
            Ok(digest) => code(&call, Digest(digest)).await?,
            Err(_) => Bytes::new(),
        },
        _ => Bytes::new(),
    };
    Ok(api::TransactionRecord { transaction: ran.encode_to_vec().into(), code })
}

/// Empty if the build is no longer kept.
async fn code(call: &Call<'_>, digest: Digest) -> Result<Bytes, Status> {
    let Reply::Snapshot { lease, .. } = call.ask(Query::OpenSnapshot).await? else {
        unreachable!("the core answers in kind")
    };
    let build = call.ask(Query::ReadSnapshot(lease, SnapshotPart::Build(digest))).await;
    _ = call.ask(Query::CloseSnapshot(lease)).await;
    match build {
        Ok(Reply::SnapshotPage(page)) => decompress(&page.data).map_err(damaged),
        Ok(_) => unreachable!("the core answers in kind"),
        Err(status) if status.code() == Code::InvalidArgument => Ok(Bytes::new()),
        Err(status) => Err(status),
    }
}

/// All that the replica has to say of the first part of a range.
struct Found {
    range: Range<Position>,
    /// Opened blocks, which may pass both of its ends.
    runs: Vec<Bytes>,
    /// Whether there are none because the partition's log begins only at its end.
    begins_later: bool,
    standing: Standing,
    _held: Reservation,
}

impl Found {
    fn entries(&self) -> Vec<(Position, &[u8])> {
        let all = self.runs.iter().flat_map(|run| blocks::split(run));
        let mut entries = Vec::from_iter(all.filter(|it| self.range.contains(&it.0)));
        entries.sort_by_key(|it| it.0);
        entries
    }
}

/// Reads and opens blocks, for a page of `max_bytes`.
///
/// That takes the token's own thread for some milliseconds. No transaction passes through a replica's API, and the
/// helper's low priority would leave the feed seconds behind on a busy machine.
async fn find(
    call: &Call<'_>,
    mut range: Range<Position>,
    max_bytes: usize,
) -> Result<Found, Status> {
    let own = call.ask(Query::UncutChanges(range.clone())).await;
    // Asked second, so that it covers the page.
    let standing = call.standing().await?;
    let is_first = call.partition.0 == 0;
    let begins_later = !is_first
        && range.start < standing.recorded_since
        && own.as_ref().is_err_and(|status| status.code() == Code::FailedPrecondition);
    let mut logs = Vec::new();
    if begins_later {
        range.end = standing.recorded_since;
    } else {
        let Reply::Changes(page) = own? else { unreachable!("the core answers in kind") };
        logs.push((page.opened, page.blocks));
    }
    if is_first {
        let removed = range.start..standing.hosts.complete_from;
        let copies = retired::read(call.frontend, removed, max_bytes / 4)?;
        logs.extend(copies.into_iter().map(|blocks| (Vec::new(), blocks)));
    }

    let bytes =
        logs.iter().flat_map(|it| &it.1).map(|it| it.data.len()).sum::<usize>() + 2 * max_bytes;
    let _held = call.client.account.reserve(Purpose::Large, bytes).ok_or_else(Denial::no_room)?;
    let mut runs = Vec::new();
    for (opened, blocks) in &logs {
        let (mut end, mut opened_bytes) = (range.start, 0);
        let mut blocks = opened.iter().cloned().map(Ok).chain(blocks.iter().map(Opened::of));
        while end < range.end
            && opened_bytes <= 2 * max_bytes / logs.len()
            && let Some(block) = blocks.next().transpose().map_err(damaged)?
        {
            (end, opened_bytes) = (block.range.end, opened_bytes + block.run.len());
            runs.push(block.run);
        }
        range.end = range.end.min(end);
    }
    Ok(Found { range, runs, begins_later, standing, _held })
}

fn damaged(error: Malformed) -> Status {
    Status::data_loss(error.to_string())
}
