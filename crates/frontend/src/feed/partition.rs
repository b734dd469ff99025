//! A replica's part: the transactions that its partition ran.

use std::ops::Range;

use bytes::Bytes;
use lockstep_api::{
    self as api, PartitionFeedPage, PartitionFeedRequest, partition_feed_page::Item,
};
use lockstep_executor::query::{Query, Reply, SnapshotPart, Standing};
use lockstep_model::{Digest, Position, change_log::Block, history::Mark};
use lockstep_portable::{Malformed, blocks, decompress, transaction::Operation, view};
use prost::Message;
use tonic::{Code, Status};

use super::{
    cursor::{from_api, to_api},
    filter,
    merge::PAGE_BYTES,
};
use crate::{backup::Call, budget::Purpose, guard::Denial};

pub async fn read(
    call: Call<'_>,
    request: PartitionFeedRequest,
) -> Result<PartitionFeedPage, Status> {
    request.filter.iter().try_for_each(filter::check)?;
    let start = from_api(request.start);
    let max_bytes = PAGE_BYTES.min(request.max_bytes as usize);
    let page = with_blocks(&call, start..from_api(request.end), max_bytes, move |blocks| {
        select(blocks, request, max_bytes)
    });
    let page = page.await;
    // Asked second, so that it covers the page.
    let Reply::Standing(Standing { admitted, branch, recorded_since, hosts, .. }) =
        call.ask(Query::Standing).await?
    else {
        unreachable!("the core answers in kind")
    };
    let is_first = call.partition.0 == 0;
    let page = match page {
        Err(status)
            if status.code() == Code::FailedPrecondition && start < recorded_since && !is_first =>
        {
            PartitionFeedPage {
                end: to_api(recorded_since),
                begins_later: true,
                ..Default::default()
            }
        }
        page => page?,
    };
    let Some(count) = hosts.since(start).or((!is_first).then_some(0)) else {
        return Err(Status::failed_precondition(format!(
            "a resize has removed a partition, and its change log: the feed begins at {}",
            hosts.complete_from
        )));
    };
    let founding = call.frontend.standing.borrow().as_ref().and_then(|standing| standing.pin);
    let founding = founding.ok_or_else(|| Status::unavailable("the replica knows no founding"))?;
    let history = Mark::new(branch.epoch, branch.lot, founding.into()).to_string();
    Ok(PartitionFeedPage { history, hosts: count.into(), known_epoch: admitted.0, ..page })
}

fn select(
    blocks: &[Block],
    request: PartitionFeedRequest,
    max_bytes: usize,
) -> Result<PartitionFeedPage, Malformed> {
    let (wanted, start) = (request.filter.unwrap_or_default(), from_api(request.start));
    let range = start..from_api(request.end);
    let is_wanted = |at| range.contains(&at) && filter::is_in_share(&wanted, at);
    let (mut shown, mut places, mut end) = (Vec::new(), Vec::new(), start);
    'blocks: for block in blocks {
        let run = decompress(&block.data)?;
        for (at, entry) in blocks::split(&run).filter(|it| is_wanted(it.0)) {
            let (ran, offset) = (view::Transaction::of(entry), shown.len());
            if !ran.is_some_and(|ran| filter::show(&wanted, at, &ran, &mut shown)) {
                continue;
            }
            if shown.len() > max_bytes && !(request.may_exceed && at == start) {
                end = at;
                break 'blocks;
            }
            places.push((at, offset..shown.len()));
        }
        end = block.to.min(range.end);
    }
    let shown = Bytes::from(shown);
    let item = |(at, place)| Item { position: to_api(at), transaction: shown.slice(place) };
    let items = places.into_iter().map(item).collect();
    Ok(PartitionFeedPage { items, end: to_api(end), ..Default::default() })
}

pub async fn record(call: Call<'_>, at: api::Position) -> Result<api::TransactionRecord, Status> {
    let start = from_api(Some(at));
    let end = Position { index: start.index.saturating_add(1), ..start };
    let found = with_blocks(&call, start..end, 0, |blocks| {
        let Some(block) = blocks.first() else { return Ok(None) };
        let run = decompress(&block.data)?;
        let entry = blocks::split(&run).find(|it| it.0 == start).map(|it| run.slice_ref(it.1));
        blocks::transaction(entry.unwrap_or_default()).map(Some)
    });
    let behind = || Status::unavailable("its change log has not reached that position");
    let Some(ran) = found.await?.ok_or_else(behind)? else { return Ok(Default::default()) };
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

/// Reads the first blocks of a range, and opens them. `open` makes about `made_bytes`.
///
/// That takes the token's own thread for some milliseconds. No transaction passes through a replica's API, and the
/// helper's low priority would leave the feed seconds behind on a busy machine.
async fn with_blocks<T>(
    call: &Call<'_>,
    range: Range<Position>,
    made_bytes: usize,
    open: impl FnOnce(&[Block]) -> Result<T, Malformed>,
) -> Result<T, Status> {
    let Reply::Changes(page) = call.ask(Query::UncutChanges(range)).await? else {
        unreachable!("the core answers in kind")
    };
    let bytes = page.blocks.iter().map(|it| it.data.len()).sum::<usize>() + made_bytes;
    let _held = call.client.account.reserve(Purpose::Large, bytes).ok_or_else(Denial::no_room)?;
    open(&page.blocks).map_err(damaged)
}

fn damaged(error: Malformed) -> Status {
    Status::data_loss(error.to_string())
}
