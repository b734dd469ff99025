//! Which entries of a change log a reader of the feed gets, and what of each.

use bytes::Bytes;
use lockstep_api::{FeedFilter, FeedTransaction, FeedWrite};
use lockstep_model::{Outcome, Output, Position, Tenant, codec, limits, timer};
use lockstep_platform::security::{check_procedure_patterns, names_procedure};
use lockstep_portable::{Deposit, Transaction, Write, access::Kind, transaction::Operation};
use tonic::Status;

use super::cursor::to_api;

const MAX_PATTERNS: usize = 64;

pub fn check(filter: &FeedFilter) -> Result<(), Status> {
    let FeedFilter { prefixes, procedures, share, shares } = filter;
    let checked = if prefixes.len().max(procedures.len()) > MAX_PATTERNS {
        Err(format!("give at most {MAX_PATTERNS} prefixes, and as many procedures"))
    } else if prefixes.iter().any(|it| it.len() > limits::KEY_BYTES) {
        Err(format!("a prefix has at most {} bytes", limits::KEY_BYTES))
    } else if share >= shares.max(&1) {
        Err("shares are numbered from 0, so `share` must be less than `shares`".into())
    } else {
        check_procedure_patterns(procedures)
    };
    checked.map_err(Status::invalid_argument)
}

/// It needs only the position, so a reader's replicas do not decode the other shares.
pub fn is_in_share(filter: &FeedFilter, position: Position) -> bool {
    (position.epoch.0 + u64::from(position.index)) % u64::from(filter.shares.max(1))
        == u64::from(filter.share)
}

/// Leaves out aborts, reads, and the rows and transactions by which the cluster keeps its timers.
pub fn show(filter: &FeedFilter, position: Position, ran: Transaction) -> Option<FeedTransaction> {
    if ran.aborted || ran.accesses.iter().all(|it| it.kind() == Kind::Read) {
        return None;
    }
    let mut shown = FeedTransaction {
        position: to_api(position),
        id: ran.id.unwrap_or_default(),
        time_ms: ran.wall_ms,
        timer: Tenant(ran.tenant) == Tenant::TIMERS,
        ..FeedTransaction::default()
    };
    if let Some(Operation::Call(call)) = ran.operation {
        let name = timer::handled_procedure(&call.procedure).unwrap_or(&call.procedure);
        shown.procedure = String::from_utf8_lossy(&[&call.module, &b"."[..], name].concat()).into();
        (shown.module_version, shown.args) = (call.version, call.args);
        if let Ok(Ok(Output::Value(result))) = codec::decode::<Outcome>(&ran.outcome) {
            shown.result = Bytes::copy_from_slice(&result);
        }
    }
    if shown.timer {
        if std::mem::take(&mut shown.result) != timer::RAN {
            return None;
        }
        shown.args.truncate(1);
    }

    shown.writes = feed_writes(ran.writes, ran.deposits);
    shown.writes.retain(|it| !timer::is_reserved(&it.key));

    let FeedFilter { prefixes, procedures, .. } = filter;
    let is_written = |prefix: &Bytes| shown.writes.iter().any(|it| it.key.starts_with(prefix));
    let passes = (prefixes.is_empty() || prefixes.iter().any(is_written))
        && (procedures.is_empty() || names_procedure(procedures, &shown.procedure));
    passes.then_some(shown)
}

/// A transaction's writes and deposits, in key order.
pub fn feed_writes(writes: Vec<Write>, deposits: Vec<Deposit>) -> Vec<FeedWrite> {
    let write = |Write { key, before, after }| FeedWrite { key, before, after, deposit: None };
    let deposit =
        |Deposit { key, amount }| FeedWrite { key, deposit: Some(amount), ..Default::default() };
    let mut all =
        Vec::from_iter(writes.into_iter().map(write).chain(deposits.into_iter().map(deposit)));
    all.sort_by(|a, b| a.key.cmp(&b.key));
    all
}
