//! Lets a key stay with its host from one loan to the next.
//!
//! Suppose that a bot's wallet is lent to the same host in every epoch. Going home in between takes
//! six network hops, during which every transaction behind the wallet waits. So when a home sees a
//! loan queue behind an earlier loan to the same host, with only readers in between, the home sends
//! a *renewal* at once. A renewal says: "these keys are as you leave them in the earlier loan, and here are the other
//! rows". The host remembers the final rows of the loans that it has just returned, and can put the
//! later loan together by itself.
//!
//! The same goes for a request's record, or each repeat of a request would hold up a whole crowd for
//! a trip. That matters most under a backlog, which is when requests are sent again.
//!
//! A renewal is only a short cut. The loan itself still follows, and leads to the same outcomes. So
//! a renewal may be lost or forgotten, and neither checkpoints nor replays know of renewals.

use lockstep_model::{
    ByLoan, Change, Time,
    codec::{self, Raw},
    slice::{Inherited, Lend, LoanId, Renewal, RowSet},
    tuning::ExecutorTuning,
    txn::Access,
};
use smallvec::SmallVec;

use super::Exchange;
use crate::{
    schedule::{Outgoing, Task},
    state::State,
};

/// A returned loan's encoded record and rows. Few are ever looked at, and most need no allocation.
type FinalRows = SmallVec<[u8; 112]>;

/// The host's side.
#[derive(Default)]
pub struct Renewals {
    /// The rows of recently returned loans, as their last users left them.
    returned: ByLoan<FinalRows>,
    /// By the unfinished loan that they wait for.
    waiting: ByLoan<Vec<(LoanId, Renewal)>>,
    encoded: Vec<u8>,
}

impl Renewals {
    /// The loan that a renewal stands for, if all that it inherits from have finished.
    pub fn resolve(&mut self, id: LoanId, mut renewal: Renewal) -> Option<RowSet> {
        let Renewal { row_set, inherited } = &mut renewal;
        inherited.retain(|(what, earlier)| {
            let Some(mut left) = self.returned.get(*earlier).map(|it| &it[..]) else { return true };
            let record = codec::take(&mut left).expect("it was encoded here");
            match what {
                // A key that the earlier loan deleted, or never had, is absent from this one too.
                Inherited::Key(key) => row_set.rows.extend(
                    codec::each::<Change>(left).find(|row| row.0 == *key && row.1.is_some()),
                ),
                Inherited::Record => row_set.record = record,
            }
            false
        });
        if let Some(&(_, oldest)) = inherited.iter().min_by_key(|(_, earlier)| *earlier) {
            self.waiting.place(oldest).push((id, renewal));
            return None;
        }
        renewal.row_set.rows.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        Some(renewal.row_set)
    }

    /// Remembers the final rows of a returned loan, and gives the renewals that waited for them.
    #[inline]
    pub fn note_return(
        &mut self,
        id: LoanId,
        loan: &RowSet,
        max_bytes: usize,
    ) -> Vec<(LoanId, Renewal)> {
        let RowSet { rows, record, left_out } = loan;
        let bytes =
            rows.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, |it| it.len()));
        let bytes = bytes.chain(record.iter().map(|record| record.outcome.len()));
        // A row that was left out would pass for one that does not exist.
        if bytes.sum::<usize>() > max_bytes || !left_out.is_empty() {
            return Vec::new();
        }
        self.encoded.clear();
        codec::append(&mut self.encoded, record);
        rows.iter().for_each(|row| codec::append(&mut self.encoded, row));
        *self.returned.place(id) = FinalRows::from_slice(&self.encoded);
        match self.waiting.get(id) {
            Some(_) => std::mem::take(self.waiting.place(id)),
            None => Vec::new(),
        }
    }

    pub fn forget_old(&mut self, now: Time, tuning: &ExecutorTuning) {
        self.returned.age(tuning.returned_loan_retention, now);
        self.waiting.age(tuning.pending_renewal_retention, now);
    }
}

/// The home's side.
impl Exchange {
    /// Tells the host of a loan that waits only for readers, and for what it `inherited` from loans
    /// to that host. Returns whether it could, for which the other rows must be in the cache, and
    /// not too large.
    pub fn send_renewal(
        &self,
        task: &Task,
        lend: &Lend,
        inherited: Vec<(Inherited, LoanId)>,
        state: &mut State,
        outgoing: &mut Outgoing,
    ) -> bool {
        let record = lend.request.and_then(|id| state.records.get(id, task.time));
        let mut row_set = RowSet { record, ..RowSet::default() };
        let mut bytes = 0;
        // No writer is ahead of the task on these keys, so their values cannot change before the
        // loan itself is sent.
        let is_at_home = |access: &&Access| {
            !inherited
                .iter()
                .any(|(what, _)| matches!(what, Inherited::Key(key) if *key == access.key))
        };
        for Access { key, .. } in lend.accesses.iter().filter(is_at_home) {
            let Ok(value) = state.cache.get(key) else { return false };
            bytes += value.map_or(0, <[u8]>::len);
            if bytes > self.tuning.max_renewed_bytes.min(lend.allowance.bytes()) {
                return false;
            }
            row_set.rows.extend(value.map(|value| (key.clone(), Some(value.into()))));
        }
        let renewal = codec::encode(&Renewal { row_set, inherited });
        if !self.goes_whole(&renewal) {
            return false;
        }
        let run = outgoing.loans.entry(lend.host).or_default();
        codec::append(run, &(task.row_set(lend.loan).renewal(), Raw(&renewal)));
        true
    }
}
