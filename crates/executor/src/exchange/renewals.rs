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
//! A renewal is only a short cut. The home still makes the loan in its turn and keeps it in the sent
//! log, and that loan leads to the same outcomes. So a renewal may be lost or dropped, and the host then
//! asks for the loan as for any that is late. A home that has yet to make that loan answers with the
//! renewal. Otherwise each lost renewal of a key would cost a trip of its own, one after another.
//! Checkpoints do not hold renewals: a home that restarts makes them again.
//!
//! Invariant: a renewal waits only for loans that this host has yet to return, and for as long as
//! that takes. A backlog is when falling back on the round trip would hurt most.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lockstep_model::{
    ByEpoch, Epoch, HashMap, LoanMap, Time, codec,
    message::{Resent, Want},
    slice::{Inherited, Lend, LoanId, LoanNumber, Renewal, RowSet},
    txn::Access,
};
use slab::Slab;
use smallvec::SmallVec;

use super::{Exchange, Reply};
use crate::{
    schedule::{Outgoing, Task, run_for},
    state::{Load, State},
};

/// The renewals that a home keeps to send again: about 50,000 of a drop's. No budget counts them.
const MAX_SENT_BYTES: usize = 2 << 20;

/// A [`Change`](lockstep_model::Change), read without copying it.
type EncodedRow<'a> = (&'a [u8], Option<&'a [u8]>);

/// The host's side.
#[derive(Default)]
pub struct Renewals {
    returned: ByEpoch<Returned>,
    waiting: Slab<Waiting>,
    /// For each unfinished loan, the places in `waiting` of the renewals that inherit from it.
    heirs: HashMap<LoanId, SmallVec<[usize; 2]>>,
    waiting_bytes: usize,
    /// Loans that have been put together, for the inbox to take.
    pub resolved: Vec<(LoanId, RowSet)>,
}

/// One epoch's returned loans, as their last users left them.
#[derive(Default)]
struct Returned {
    starts: LoanMap<LoanNumber, usize>,
    encoded: Vec<u8>,
}

struct Waiting {
    id: LoanId,
    renewal: Renewal,
    bytes: usize,
    /// Unset if a loan that it inherits from was too large to remember.
    is_usable: bool,
}

impl Renewals {
    /// Takes in an encoded renewal. It is dropped if it is a repeat, if it needs a loan that has been
    /// forgotten, or if it would have to wait while `max_waiting_bytes` of others do.
    #[inline]
    pub fn receive(
        &mut self,
        id: LoanId,
        encoded: &[u8],
        is_unfinished: impl Fn(LoanId) -> bool,
        max_waiting_bytes: usize,
    ) {
        let mut renewal = codec::decode(encoded).expect("a replica encoded this");
        inherit(&mut renewal, |earlier| self.returned.get(earlier.epoch)?.get(earlier.loan));
        if renewal.inherited.is_empty() {
            return self.resolved.push((id, renewal.row_set));
        }
        let earlier = renewal.inherited.iter().map(|&(_, earlier)| earlier);
        if self.waiting_bytes > max_waiting_bytes || !earlier.clone().all(is_unfinished) {
            return;
        }
        let mut heirs = self.heirs.get(&renewal.inherited[0].1).into_iter().flatten();
        if heirs.any(|&place| self.waiting[place].id == id) {
            return;
        }
        let place = self.waiting.vacant_key();
        for heirs_of in earlier {
            let heirs = self.heirs.entry(heirs_of).or_default();
            heirs.extend((heirs.last() != Some(&place)).then_some(place));
        }
        let bytes = size_of::<Waiting>() + encoded.len();
        self.waiting_bytes += bytes;
        self.waiting.insert(Waiting { id, renewal, bytes, is_usable: true });
    }

    /// Remembers the encoded final rows of a returned loan, unless it is too large to have them given, and
    /// passes them to the renewals that wait.
    #[inline]
    pub fn note_return(&mut self, id: LoanId, left: Option<&[u8]>) {
        if let Some(left) = left {
            self.returned.place(id.epoch, Returned::like).add(id.loan, left);
        }
        if self.waiting.is_empty() {
            return;
        }
        for place in self.heirs.remove(&id).into_iter().flatten() {
            let heir = &mut self.waiting[place];
            inherit(&mut heir.renewal, |earlier| left.filter(|_| earlier == id));
            heir.renewal.inherited.retain(|(_, earlier)| *earlier != id);
            heir.is_usable &= left.is_some();
            if heir.renewal.inherited.is_empty() {
                let Waiting { id, renewal, bytes, is_usable } = self.waiting.remove(place);
                self.waiting_bytes -= bytes;
                self.resolved.extend(is_usable.then_some((id, renewal.row_set)));
            }
        }
    }

    pub fn forget_old(&mut self, now: Time, retention: Duration) {
        self.returned.age(retention, now);
    }
}

/// Fills in what a renewal inherits from those earlier loans whose encoded final rows are known.
#[inline]
fn inherit<'a>(renewal: &mut Renewal, left_by: impl Fn(LoanId) -> Option<&'a [u8]>) {
    const ENCODED: &str = "it was encoded here";
    let Renewal { row_set, inherited } = renewal;
    inherited.retain_mut(|(what, earlier)| {
        let Some(left) = left_by(*earlier) else { return true };
        match what {
            Inherited::Key(key) => {
                let rows: SmallVec<[EncodedRow; 4]> = codec::decode(left).expect(ENCODED);
                // A key that the earlier loan deleted, or never had, is absent from this one too.
                if let Some(value) = rows.iter().find(|row| *row.0 == **key).and_then(|row| row.1) {
                    let at = row_set.rows.partition_point(|row| row.0 < *key);
                    row_set.rows.insert(at, (std::mem::take(key), Some(value.into())));
                }
            }
            Inherited::Record => row_set.record = RowSet::decode(left).expect(ENCODED).record,
        }
        false
    });
}

impl Returned {
    fn like(other: &Returned) -> Returned {
        Returned {
            starts: LoanMap::with_capacity_and_hasher(other.starts.len(), Default::default()),
            encoded: Vec::with_capacity(other.encoded.len()),
        }
    }

    /// Bytes that begin with the loan's encoded [`RowSet`].
    #[inline]
    fn get(&self, loan: LoanNumber) -> Option<&[u8]> {
        Some(&self.encoded[*self.starts.get(&loan)?..])
    }

    #[inline]
    fn add(&mut self, loan: LoanNumber, row_set: &[u8]) {
        self.starts.insert(loan, self.encoded.len());
        self.encoded.extend_from_slice(row_set);
    }
}

/// The home's side: the renewals that it has sent, until their epochs are finished.
#[derive(Default)]
pub struct SentRenewals {
    runs: BTreeMap<Epoch, Vec<u8>>,
    bytes: usize,
}

impl SentRenewals {
    pub fn close_epoch(&mut self, epoch: Epoch) {
        self.bytes -= self.runs.remove(&epoch).map_or(0, |run| run.len());
    }

    #[inline]
    fn keep(&mut self, id: LoanId, renewal: &[u8]) {
        let run = self.runs.entry(id.epoch).or_default();
        self.bytes -= run.len();
        id.append_to(run, renewal);
        self.bytes += run.len();
        // An epoch stays unfinished for as long as any of its hosts is down.
        while self.bytes > MAX_SENT_BYTES {
            self.close_epoch(*self.runs.keys().next().expect("the bytes are of its runs"));
        }
    }
}

impl Exchange {
    /// Adds to the reply to a probe the renewals of the `wanted` loans that it lacks. Returns whether
    /// there were any.
    pub fn resend_renewals(&self, wanted: &[LoanId], reply: &mut Resent) -> bool {
        let mut lacking = BTreeSet::from_iter(wanted.iter().copied());
        let made = LoanId::each(&reply.row_sets).map(|(id, _)| id);
        made.chain(reply.offers.iter().map(|it| it.id)).for_each(|id| _ = lacking.remove(&id));
        let epochs = BTreeSet::from_iter(lacking.iter().map(|id| id.epoch));
        let runs = epochs.iter().filter_map(|epoch| self.sent_renewals.runs.get(epoch));
        let mut renewals = Reply::to(Want::Probe, &self.tuning);
        for (id, renewal) in runs.flat_map(|run| LoanId::each(run)) {
            if lacking.contains(&id) {
                renewals.add(id.renewal(), renewal);
            }
        }
        // Only a loan can be requested, so the renewals that did not fit are not offered.
        let renewals = renewals.finish().row_sets;
        if !renewals.is_empty() {
            reply.row_sets = [&reply.row_sets[..], &renewals].concat().into();
        }
        !renewals.is_empty()
    }

    /// Tells the host of a loan that waits only for readers, and for what it `inherited` from loans
    /// to that host. Returns whether the other rows were small enough, and fails if one is cold.
    pub fn send_renewal(
        &mut self,
        task: &Task,
        lend: &Lend,
        inherited: Vec<(Inherited, LoanId)>,
        state: &mut State,
        outgoing: &mut Outgoing,
    ) -> Result<bool, Load> {
        let record = task.lent_record(lend, &state.records)?;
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
            let value = state.cache.get(key)?;
            bytes += value.map_or(0, <[u8]>::len);
            if bytes > self.tuning.max_renewed_bytes.min(lend.allowance.bytes()) {
                return Ok(false);
            }
            row_set.rows.extend(value.map(|value| (key.clone(), Some(value.into()))));
        }
        let renewal = codec::encode(&Renewal { row_set, inherited });
        if !self.goes_whole(&renewal) {
            return Ok(false);
        }
        let run = run_for(&mut outgoing.loans, lend.host);
        task.row_set(lend.loan).renewal().append_to(run, &renewal);
        if renewal.len() <= self.tuning.max_probe_reply_bytes {
            self.sent_renewals.keep(task.row_set(lend.loan), &renewal);
        }
        Ok(true)
    }
}
