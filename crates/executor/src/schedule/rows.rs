//! Where a transaction's rows come from, and where its changes go.
//!
//! [`Performer::run`] decides what a transaction does, and leaves these steps to a [`Rows`]. A task finds its rows [in place](InPlace), in the
//! cache and in the inbox. The members of a [streak](super::streaks) keep theirs at hand.

use std::ops::Range;

use lockstep_model::{
    Blob, Counters, Event, StateHash, Workspace,
    slice::{LoanId, LoanUse},
    txn::IdempotencyRecord,
};
use smallvec::{SmallVec, smallvec};

use super::{Need, Task, perform::Performer, task::Run};
use crate::{exchange::ROW_SET_OVERHEAD_BYTES, state::LoadGroup};

/// About what an encoded record takes besides its outcome.
pub const RECORD_OVERHEAD_BYTES: usize = 34;

/// Fewer can get their places in a loan one by one.
const MANY_KEYS: usize = 64;

const HERE: &str = "all its loans are here";

/// The steps are in the order in which they are taken. Only the last may change a row.
pub trait Rows {
    fn need_loans(&mut self, performer: &mut Performer, task: &Task, run: &Run)
    -> Result<(), Need>;

    /// Puts the declared rows in the workspace.
    fn gather(&mut self, performer: &mut Performer, task: &Task, run: &Run) -> Result<(), Need>;

    fn lent_record(&mut self, performer: &mut Performer, loan: LoanId)
    -> Option<IdempotencyRecord>;

    /// Has the cache learn that the keys which the transaction inserts are absent, and takes room in the sent log for what it adds to its returns.
    fn bill(
        &mut self,
        performer: &mut Performer,
        task: &Task,
        run: &Run,
        record: Option<&IdempotencyRecord>,
    ) -> Result<(), Need>;

    /// Applies the workspace's changes and the record, and finishes with the loans. Gives the change to the state hash, but for the rows'.
    fn write(
        &mut self,
        performer: &mut Performer,
        task: &Task,
        run: &Run,
        record: Option<IdempotencyRecord>,
        counters: &mut Counters,
    ) -> StateHash;
}

pub struct InPlace;

impl Rows for InPlace {
    #[inline]
    fn need_loans(
        &mut self,
        performer: &mut Performer,
        task: &Task,
        run: &Run,
    ) -> Result<(), Need> {
        let (inbox, borrowing) = (&mut performer.exchange.inbox, &run.borrowing);
        let mut awaited = borrowing.awaited().map(|used| task.row_set(used.loan));
        if let Some(late) = awaited.find(|&id| inbox.get(id).is_none()) {
            return Err(Need::RowSet(late));
        }
        Ok(())
    }

    #[inline]
    fn gather(
        &mut self,
        Performer { state, exchange, workspace, .. }: &mut Performer,
        task: &Task,
        Run { borrowing, txn, .. }: &Run,
    ) -> Result<(), Need> {
        let inbox = &mut exchange.inbox;
        let loan = |index: usize| task.row_set(borrowing.loans[index].loan);
        let (accesses, mut start) = (&txn.read_write_set.accesses, 0);
        let source = |at: usize| borrowing.source(at).filter(|_| !accesses[at].is_deposit());
        let mut gather = |places: Range<usize>, source: Option<usize>| {
            let Some(source) = source else {
                // Ask for all the cold rows now, or each would cost another attempt.
                return state.gather_all(&accesses[places], workspace).map_err(|load| {
                    state.cold_rows(Some(load), task.own_accesses(), task.allowance())
                });
            };
            let (access, portion) = (&accesses[places.start], borrowing.loans[source].portion);
            inbox.get(loan(source)).expect(HERE).gather(access, portion, workspace);
            Ok(())
        };
        // Ranges come last, or each later key could have to move a whole page to get its place.
        let mut ranges = Vec::new();
        for (at, access) in accesses.iter().enumerate() {
            let source = source(at);
            if source.is_some() || access.is_range() {
                gather(start..at, None)?;
                start = at + 1;
                match access.is_range() {
                    true => ranges.push((at..start, source)),
                    false => gather(at..start, source)?,
                }
            }
        }
        gather(start..accesses.len(), None)?;
        ranges.into_iter().try_for_each(|(place, source)| gather(place, source))?;
        Ok(())
    }

    #[inline]
    fn lent_record(
        &mut self,
        performer: &mut Performer,
        loan: LoanId,
    ) -> Option<IdempotencyRecord> {
        performer.exchange.inbox.get(loan).expect(HERE).record()
    }

    #[inline]
    fn bill(
        &mut self,
        Performer { state, exchange, workspace, .. }: &mut Performer,
        task: &Task,
        run @ Run { borrowing, txn, .. }: &Run,
        record: Option<&IdempotencyRecord>,
    ) -> Result<(), Need> {
        let own = workspace.inserted_keys().filter(|key| run.source_of(key, &mut 0).is_none());
        let cold = own.enumerate().filter_map(|(at, key)| state.cache.need_or_load(at, key).err());
        let loads = Vec::from_iter(cold);
        if !loads.is_empty() {
            return Err(LoadGroup { loads, allowance: task.allowance() }.into());
        }
        let inbox = &mut exchange.inbox;
        let loan = |index: usize| task.row_set(borrowing.loans[index].loan);
        if borrowing.loans.iter().any(|used| used.returns()) {
            let tenant = txn.read_write_set.tenant;
            let lent_bytes =
                |source, key: &_| inbox.get(loan(source)).map_or(0, |it| it.unchanged_bytes(key));
            let bytes = returned_bytes(run, workspace, record, lent_bytes);
            let bills = borrowing.loans.iter().zip(&bytes).filter(|(used, _)| used.returns());
            let need_room = |(used, &bytes): (&LoanUse, _)| {
                exchange.need_room_for_return(task, used, tenant, bytes)
            };
            bills.clone().try_for_each(need_room)?;
            for (used, &bytes) in bills {
                exchange.sent_log.bill(used.home, tenant, bytes);
            }
        }
        Ok(())
    }

    #[inline]
    fn write(
        &mut self,
        Performer { state, exchange, workspace, outgoing, deposits, .. }: &mut Performer,
        task: &Task,
        run @ Run { borrowing, txn, .. }: &Run,
        record: Option<IdempotencyRecord>,
        counters: &mut Counters,
    ) -> StateHash {
        let (request, mut change) = (txn.read_write_set.request, StateHash::default());
        let loan = |index: usize| task.row_set(borrowing.loans[index].loan);
        let inbox = &mut exchange.inbox;
        if workspace.key_count() > MANY_KEYS {
            let (mut keys, mut passed) = (vec![Vec::new(); borrowing.loans.len()], 0);
            for (key, _) in workspace.changes() {
                run.source_of(key, &mut passed).inspect(|&source| keys[source].push(key));
            }
            for (source, keys) in keys.into_iter().enumerate().filter(|it| !it.1.is_empty()) {
                inbox.get(loan(source)).expect(HERE).make_places_for(keys);
            }
        }
        let mut passed = 0;
        state.cache.write_all(workspace.changes().filter_map(|(key, value)| {
            let Some(source) = run.source_of(key, &mut passed) else {
                return Some((key, value.map(|it| &it[..])));
            };
            inbox.get(loan(source)).expect(HERE).write(key, value);
            None
        }));
        for used in borrowing.loans.iter().filter(|used| used.is_collection()) {
            inbox.open_collection(task.row_set(used.loan));
        }
        for (key, amount) in workspace.deposits() {
            let Some(source) = run.source_of(key, &mut 0) else {
                deposits.push((key.clone(), amount));
                continue;
            };
            inbox.get(loan(source)).expect(HERE).deposit(key, amount);
            counters
                .add(Event::DepositBundled, usize::from(!borrowing.loans[source].is_collection()));
        }
        match (request.zip(record), run.request_source()) {
            (Some((_, record)), Some(source)) => {
                inbox.get(loan(source)).expect(HERE).set_record(record)
            }
            (Some((request, record)), None) => {
                change += state.records.insert(request, record, task.as_of())
            }
            (None, _) => {}
        }
        // Even an abort returns its loans: their homes hold locks until then.
        for (index, used) in borrowing.loans.iter().enumerate() {
            exchange.finish_use(loan(index), used, outgoing);
        }
        change
    }
}

/// For each of a transaction's loans, about what the transaction adds to the loan's return. The first
/// deposit into a row that was lent adds that whole row, whose size `lent_bytes` gives.
#[inline]
fn returned_bytes(
    run: &Run,
    workspace: &mut Workspace,
    record: Option<&IdempotencyRecord>,
    mut lent_bytes: impl FnMut(usize, &Blob) -> usize,
) -> SmallVec<[usize; 4]> {
    let (mut bytes, mut passed) = (smallvec![ROW_SET_OVERHEAD_BYTES; run.borrowing.loans.len()], 0);
    for (key, value) in workspace.changes() {
        if let Some(source) = run.source_of(key, &mut passed) {
            bytes[source] += key.len() + value.map_or(0, |value| value.len());
        }
    }
    for (key, amount) in workspace.deposits() {
        if let Some(source) = run.source_of(key, &mut 0) {
            bytes[source] += key.len() + size_of_val(&amount) + lent_bytes(source, key);
        }
    }
    if let (Some(record), Some(source)) = (record, run.request_source()) {
        bytes[source] += RECORD_OVERHEAD_BYTES + record.outcome.len();
    }
    bytes
}
