//! A replica's part: the transactions that its partition ran.

use std::ops::Range;

use bytes::Bytes;
use lockstep_api::{
    self as api, PartitionFeedPage, PartitionFeedRequest, partition_feed_page::Item,
};
use lockstep_executor::query::{Query, Reply, Standing, Unanswered};
use lockstep_model::{Digest, Position, Tenant, change_log::Block, history::Mark};
use lockstep_portable::{
    Malformed,
    blocks::{self, Opened},
    transaction::Operation,
    view,
};
use prost::Message;
use tonic::{Code, Status};

use super::{
    cursor::{from_api, to_api},
    filter,
    merge::PAGE_BYTES,
    retired, tags,
};
use crate::{services::backup::Call, shares::page_room::PageRoom};

pub async fn read(
    call: Call<'_>,
    request: PartitionFeedRequest,
) -> Result<(PartitionFeedPage, PageRoom), Status> {
    request.filter.iter().try_for_each(filter::check)?;
    let start = from_api(request.start);
    let max_bytes = PAGE_BYTES.min(request.max_bytes as usize);
    let tags = request.filter.as_ref().and_then(tags::wanted_by);
    let found = find(&call, start..from_api(request.end), max_bytes, tags).await?;
    let Standing { admitted, hosts, .. } = found.standing;
    let (items, end) = select(&found, request, max_bytes);
    let page = PartitionFeedPage {
        items,
        end: to_api(end),
        begins_later: found.begins_later,
        history: branch_mark(&call, &found.standing)?.to_string(),
        hosts: hosts.since(start).into(),
        known_epoch: admitted.0,
    };
    Ok((page, found.room))
}

/// Tells this replica from that of a copy of the cluster.
fn branch_mark(call: &Call, Standing { branch, .. }: &Standing) -> Result<Mark, Status> {
    let founding = call.frontend.standing.borrow().as_ref().and_then(|standing| standing.pin);
    let founding = founding.ok_or_else(|| Status::unavailable("the replica knows no founding"))?;
    Ok(Mark::new(branch.epoch, branch.lot, founding.into()))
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

pub async fn record(
    call: Call<'_>,
    at: api::Position,
    branch: &mut Option<Mark>,
) -> Result<(api::TransactionRecord, PageRoom), Status> {
    let start = from_api(Some(at));
    let found =
        find(&call, start..Position { index: start.index.saturating_add(1), ..start }, 0, None)
            .await?;
    if found.range.is_empty() {
        return Err(Status::unavailable("its change log has not reached that position"));
    }
    *branch = Some(branch_mark(&call, &found.standing)?);
    // No sequencer checks this answer, and a replica that is cut off may be on a history that has been given up.
    if !found.standing.is_in_touch {
        return Err(Status::unavailable(Unanswered::NotServing.to_string()));
    }
    let Found { runs, room, .. } = found;
    let entry = runs.into_iter().find_map(|run| {
        blocks::split(&run).find(|it| it.0 == start).map(|(_, entry)| run.slice_ref(entry))
    });
    let Some(mut ran) = blocks::transaction(entry.unwrap_or_default()).map_err(damaged)? else {
        return Ok((Default::default(), room));
    };
    if !call.client.is_admin() && !Tenant(ran.tenant).is_of_timers() {
        ran.tenant = Tenant::ANYONE.0;
    }
    let digest = match &ran.operation {
        Some(Operation::Call(called)) => called.digest[..].try_into().ok().map(Digest),
        _ => None,
    };
    let (code, mut room) = match digest {
        Some(digest) => match call.ask_within(Query::Code(digest), room).await? {
            (Reply::Code(code), room) => (code, room),
            _ => unreachable!("the core answers in kind"),
        },
        None => (Bytes::new(), room),
    };
    room.need(code.len())?;
    Ok((api::TransactionRecord { transaction: ran.encode_to_vec().into(), code }, room))
}

/// All that the replica has to say of the first part of a range.
struct Found {
    range: Range<Position>,
    /// Opened blocks, which may pass both of its ends.
    runs: Vec<Bytes>,
    /// Whether there are none because the partition's log begins only at its end.
    begins_later: bool,
    standing: Standing,
    /// It also covers one copy of the runs.
    room: PageRoom,
}

impl Found {
    fn entries(&self) -> Vec<(Position, &[u8])> {
        let all = self.runs.iter().flat_map(|run| blocks::split(run));
        let mut entries = Vec::from_iter(all.filter(|it| self.range.contains(&it.0)));
        entries.sort_by_key(|it| it.0);
        entries
    }
}

/// Reads and opens blocks, for a page of `max_bytes`. With `tags`, it may leave out blocks that write under none.
///
/// That takes the token's own thread for some milliseconds. No transaction passes through a replica's API, and the
/// helper's low priority would leave the feed seconds behind on a busy machine.
async fn find(
    call: &Call<'_>,
    mut range: Range<Position>,
    max_bytes: usize,
    tags: Option<Vec<u64>>,
) -> Result<Found, Status> {
    let own = call.ask_within(Query::UncutChanges(range.clone()), PageRoom::of(call.client)).await;
    // Asked second, so that it covers the page.
    let standing = call.standing().await?;
    let is_first = call.partition.0 == 0;
    // The sequencer takes partition 0's page to say that recording has been on ever since.
    if is_first && range.start < standing.recorded_since {
        return Err(Status::failed_precondition(Unanswered::NotRecorded.to_string()));
    }
    let begins_later = !is_first
        && range.start < standing.recorded_since
        && own.as_ref().is_err_and(|status| status.code() == Code::FailedPrecondition);
    let (mut logs, mut runs, mut room) = (Vec::new(), Vec::new(), PageRoom::of(call.client));
    if begins_later {
        range.end = standing.recorded_since;
    } else {
        let (Reply::Changes(page), covering) = own? else {
            unreachable!("the core answers in kind")
        };
        room = covering;
        let opened = page.opened.into_iter().map(Source::Opened);
        logs.push(Vec::from_iter(opened.chain(page.blocks.into_iter().map(Source::Packed))));
    }
    if is_first {
        let removed = range.start..standing.hosts.complete_from;
        let copies = retired::read(call.frontend, removed, max_bytes / 4, &mut room)?;
        logs.extend(copies.into_iter().map(|it| it.into_iter().map(Source::Packed).collect()));
    }

    let max_opened_bytes = 2 * max_bytes / logs.len().max(1);
    for blocks in logs {
        let (mut end, mut opened_bytes) = (range.start, 0);
        for block in blocks {
            if end >= range.end || opened_bytes > max_opened_bytes {
                break;
            } else if let (Source::Opened(block), Some(tags)) = (&block, &tags)
                && !call.frontend.merger.tag_index.has_any(&block.run, tags)
            {
                end = block.range.end;
                continue;
            } else if end == range.start {
                room.need(block.further_bytes())?;
            } else if !room.want(block.further_bytes()) {
                break;
            }
            let block = block.open().map_err(damaged)?;
            (end, opened_bytes) = (block.range.end, opened_bytes + block.run.len());
            runs.push(block.run);
        }
        range.end = range.end.min(end);
    }
    Ok(Found { range, runs, begins_later, standing, room })
}

/// A block as the replica has it.
enum Source {
    Opened(Opened),
    Packed(Block),
}

impl Source {
    /// The memory that it takes to open the block and copy its entries. A small block may open to many megabytes.
    fn further_bytes(&self) -> usize {
        match self {
            Source::Opened(block) => block.run.len(),
            Source::Packed(block) => 2 * blocks::opened_bytes(&block.data),
        }
    }

    fn open(self) -> Result<Opened, Malformed> {
        match self {
            Source::Opened(block) => Ok(block),
            Source::Packed(block) => Opened::of(&block),
        }
    }
}

fn damaged(error: Malformed) -> Status {
    Status::data_loss(error.to_string())
}
