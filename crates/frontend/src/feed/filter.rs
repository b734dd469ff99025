//! Which entries of a change log a reader of the feed gets, and what of each.

use lockstep_api::{FeedFilter, FeedWrite};
use lockstep_model::{Outcome, Output, Position, Tenant, codec, limits, timer};
use lockstep_platform::security::{check_procedure_patterns, names_procedure};
use lockstep_portable::{Deposit, Write, view::Transaction, write::Fields};
use tonic::Status;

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

/// Appends a `FeedTransaction`, and says whether it has. It leaves out aborts, reads, and the rows and transactions
/// by which the cluster keeps its timers.
///
/// The fields are copied undecoded, under their numbers in `feed.proto`.
pub fn show(filter: &FeedFilter, position: Position, ran: &Transaction, out: &mut Vec<u8>) -> bool {
    if ran.aborted || !ran.may_write {
        return false;
    }
    let name = ran.call.map_or_else(Vec::new, |call| {
        let procedure = timer::handled_procedure(call.procedure).unwrap_or(call.procedure);
        [call.module, b".", procedure].concat()
    });
    let name = String::from_utf8_lossy(&name);
    let result = match codec::decode::<Outcome>(ran.outcome) {
        Ok(Ok(Output::Value(result))) if ran.call.is_some() => result,
        _ => Default::default(),
    };
    let is_timer = Tenant(ran.tenant).is_of_timers();
    let is_fed =
        |key: &[u8]| !timer::is_reserved(key) && !lockstep_model::import_keys::is_progress(key);
    let writes = || ran.writes().filter(|(key, _)| is_fed(key));
    let deposits = || ran.deposits().filter(|(key, _)| is_fed(key));

    let FeedFilter { prefixes, procedures, .. } = filter;
    let is_wanted = |(key, _): (&[u8], _)| prefixes.iter().any(|it| key.starts_with(it));
    let passes = (!is_timer || result[..] == *timer::RAN)
        && (prefixes.is_empty() || writes().chain(deposits()).any(is_wanted))
        && (procedures.is_empty() || names_procedure(procedures, &name));
    if !passes {
        return false;
    }

    let out = &mut Fields(out);
    out.message(1, |out| {
        out.number(1, position.epoch.0);
        out.number(2, position.index.into());
    });
    out.bytes(2, ran.id);
    out.number(3, ran.wall_ms);
    if let Some(call) = ran.call {
        out.bytes(4, name.as_bytes());
        out.number(5, call.version.into());
        call.args().take(if is_timer { 1 } else { usize::MAX }).for_each(|arg| out.bytes(6, arg));
        out.bytes(7, if is_timer { &[] } else { &result });
    }
    let write_deposit = |out: &mut Fields, (key, amount)| {
        out.message(8, |out| {
            out.bytes(1, key);
            out.bytes(4, amount);
        })
    };
    let mut deposits = deposits().peekable();
    for (key, write) in writes() {
        while let Some(deposit) = deposits.next_if(|it| it.0 < key) {
            write_deposit(out, deposit);
        }
        // A `Write` has the first three fields of a `FeedWrite`.
        out.bytes(8, write);
    }
    deposits.for_each(|deposit| write_deposit(out, deposit));
    out.flag(9, is_timer);
    true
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
