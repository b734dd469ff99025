//! The three steps of a loan: the home lends, the host returns, and the home takes back.
//!
//! Each step runs while its task holds the locks, so every replica of a partition sends the same
//! bytes. A step that lacks a cold row, a row set or room in the sent log changes no state, and is
//! attempted again later.

use lockstep_model::{
    Allowance, Amount, Epoch, PartitionId, Size, StateHash, Tenant, Workspace,
    message::Leg,
    slice::{Lend, LoanId, LoanUse, RowSet},
};

use super::{Addition, Exchange, Holding, inbox::encode_over};
use crate::{
    schedule::{Amounts, Need, Outgoing, Sent, Task, run_for},
    state::{LoadGroup, State},
};

/// About what a row set takes in the sent log besides its rows.
pub const ROW_SET_OVERHEAD_BYTES: usize = 16;

const ENCODED: &str = "it has just been encoded";

impl Exchange {
    /// Whether the sent log can take `bytes` that `task` would send on behalf of `tenant`.
    #[inline]
    pub fn need_room(
        &self,
        task: &Task,
        to: PartitionId,
        tenant: Tenant,
        bytes: usize,
    ) -> Result<(), Need> {
        let addition = Addition { to, tenant, bytes };
        if self.has_room(task, addition) { Ok(()) } else { Err(Need::SentLogRoom(addition)) }
    }

    /// The same for a return. A pooled collection never waits: its home can free no room until it
    /// has the whole pool.
    #[inline]
    pub fn need_room_for_return(
        &self,
        task: &Task,
        used: &LoanUse,
        tenant: Tenant,
        bytes: usize,
    ) -> Result<(), Need> {
        match self.is_pooled(task.row_set(used.loan), used) {
            true => Ok(()),
            false => self.need_room(task, used.home, tenant, bytes),
        }
    }

    #[inline]
    fn is_pooled(&self, id: LoanId, used: &LoanUse) -> bool {
        used.is_collection() && self.sent_log.is_pooled(used.home, id)
    }

    #[inline]
    pub fn has_room(&self, task: &Task, addition: Addition) -> bool {
        self.sent_log.has_room(addition, task.epoch, self.sent_log_bytes, &self.tuning)
    }

    /// How far row sets that could not wait for room have taken the inbox and the sent log past their shares.
    pub fn overdraft_bytes(&self) -> usize {
        self.inbox.overdraft_bytes() + self.sent_log.bytes().saturating_sub(self.sent_log_bytes)
    }

    /// At the home: reads and encodes the rows of a loan whose locks are held. Returns how many
    /// portions it has left out.
    pub fn make_loan(
        &mut self,
        task: &Task,
        lend: &Lend,
        state: &mut State,
        workspace: &mut Workspace,
        outgoing: &mut Outgoing,
    ) -> Result<usize, Need> {
        let (row_set, mut portion_bytes) = (&mut self.loan, Vec::new());
        row_set.clear();
        if lend.portions.is_empty() {
            workspace.reset(lend.allowance);
            if let Err(load) = state.gather_all(&lend.accesses, workspace) {
                return Err(state
                    .cold_rows(Some(load), lend.accesses.iter(), lend.allowance)
                    .into());
            }
            if workspace.overfull() {
                // The user would pass its allowance anyway, so the host needs only to know that.
                row_set.left_out.push(0);
            } else {
                row_set.rows.extend(workspace.given_rows().map(|(key, value)| (key, Some(value))));
            }
        } else {
            (*row_set, portion_bytes) = state.gather_portions(&lend.portions)?;
        }
        row_set.record = task.lent_record(lend, &state.records).map_err(LoadGroup::alone)?;
        if !row_set.left_out.is_empty() {
            // Rows that were left out cost time to read, though the row set does not show it.
            outgoing.charge(lend.allowance);
        }
        // A renewal may have the rows that this leaves out, or a record that has just stopped counting.
        let has_ended = lend.request.is_some_and(|it| state.records.has_ended(it, task.time));
        if has_ended || !row_set.left_out.is_empty() {
            self.digests.turnovers.note_inexact(task.row_set(lend.loan));
        }
        encode_over(&mut self.encoded, row_set);
        let size = Size { rows: row_set.rows.len(), bytes: self.encoded.len() };
        let (cost, left_out) = (Allowance::covering(size, 0), row_set.left_out.len());
        row_set.clear();
        outgoing.charge(cost);
        let other_bytes = size.bytes.saturating_sub(portion_bytes.iter().sum());
        let portions =
            lend.portions.iter().zip(&portion_bytes).map(|(it, &bytes)| (it.tenant, bytes));
        let bills = portions.chain([(lend.tenant, other_bytes + ROW_SET_OVERHEAD_BYTES)]);
        bills
            .clone()
            .try_for_each(|(tenant, bytes)| self.need_room(task, lend.host, tenant, bytes))?;
        bills.for_each(|(tenant, bytes)| self.sent_log.bill(lend.host, tenant, bytes));
        outgoing.work += cost.work();
        Ok(left_out)
    }

    /// At the home: sends the loan that has just been made. After a renewal the host has no use for
    /// it, unless it is too large for the host to have remembered its rows.
    #[inline]
    pub fn send_loan(
        &mut self,
        id: LoanId,
        host: PartitionId,
        left_out: usize,
        sent: Sent,
        outgoing: &mut Outgoing,
    ) {
        let is_small =
            self.encoded.len() <= self.tuning.max_renewed_bytes.min(self.max_whole_bytes);
        if sent == Sent::Renewal && is_small && left_out == 0 {
            self.digests.add_row_set(id, &self.encoded);
            self.sent_log.keep(host, id, &self.encoded, &self.tuning);
        } else {
            self.send_encoded(Leg::Loans, host, id, outgoing);
        }
    }

    /// At the host: notes that one transaction has finished with a loan, and after the last user
    /// sends the return.
    #[inline]
    pub fn finish_use(&mut self, id: LoanId, used: &LoanUse, outgoing: &mut Outgoing) {
        if !self.inbox.finish_use(id, used, self.tuning.max_renewed_bytes, &mut self.encoded) {
            return;
        }
        if self.is_pooled(id, used) {
            let sum = RowSet::decode(&self.encoded).expect(ENCODED).rows.pop();
            let amount = sum.map(|(_, sum)| amount_of(sum.as_deref()));
            self.digests.turnovers.note_inexact(id);
            self.sent_log.add_to_pool(used.home, id, amount, &self.tuning);
        } else {
            self.send_return(used.home, id, outgoing);
        }
    }

    /// The same after the only user of a loan that it [read from a shelf](super::Inbox::read_shelved). Clears the holding.
    #[inline]
    pub fn return_shelved(
        &mut self,
        id: LoanId,
        home: PartitionId,
        holding: &mut Holding,
        outgoing: &mut Outgoing,
    ) {
        self.inbox.count_as_used(id, holding);
        self.inbox.encode_return(id, holding, self.tuning.max_renewed_bytes, &mut self.encoded);
        holding.clear();
        self.send_return(home, id, outgoing);
    }

    /// At the home: applies the loan's return, and gives the change to the state hash. The sums
    /// that it holds go to `amounts`, in key order.
    pub fn take_back(
        &mut self,
        task: &Task,
        lend: &Lend,
        state: &mut State,
        amounts: &mut Amounts,
    ) -> Result<StateHash, Need> {
        let mut change = StateHash::default();
        if !lend.returns() {
            return Ok(change);
        }
        let id = task.row_set(lend.loan);
        let returned = self.inbox.get(id).ok_or(Need::RowSet(id))?;
        let may_have_sums = !lend.portions.is_empty() || lend.is_collection();
        let summed = may_have_sums.then(|| lend.summed_keys(returned.left_out()));
        let is_summed = |key: &[u8]| summed.as_ref().is_some_and(|keys| keys.contains(key));
        // The old values must be in the cache, to be subtracted from the hash. Check them all
        // before the first write, so that the return is applied whole or not at all.
        for (key, _) in returned.rows().iter().filter(|(key, _)| !is_summed(key)) {
            state.cache.need(key).map_err(LoadGroup::alone)?;
        }
        let mut returned = self.inbox.remove(id);
        state.cache.write_all(returned.rows().iter().filter_map(|(key, value)| {
            if is_summed(key) {
                amounts.push((key.clone(), amount_of(value.as_deref())));
                return None;
            }
            Some((key, value.as_deref()))
        }));
        if let Some((request, record)) = lend.request.zip(returned.take_record()) {
            change += state.records.insert(request, record, task.as_of());
        }
        self.inbox.recycle(returned);
        Ok(change)
    }

    /// The replica that asked for the step had room. One that catches up may not have the watermarks that made it.
    pub fn has_room_for_page(&self, epoch: Epoch) -> bool {
        self.sent_log.has_room_for_page(epoch, self.sent_log_bytes, &self.tuning)
    }

    /// Sends a page of a [move](crate::moves).
    pub fn send_page(
        &mut self,
        to: PartitionId,
        id: LoanId,
        page: &RowSet,
        outgoing: &mut Outgoing,
    ) {
        encode_over(&mut self.encoded, page);
        self.send_return(to, id, outgoing);
    }

    #[inline]
    fn send_return(&mut self, to: PartitionId, id: LoanId, outgoing: &mut Outgoing) {
        outgoing.charge(RowSet::cost_of(&self.encoded).expect(ENCODED));
        self.send_encoded(Leg::Returns, to, id, outgoing);
    }

    #[inline]
    fn send_encoded(&mut self, leg: Leg, to: PartitionId, id: LoanId, outgoing: &mut Outgoing) {
        self.digests.add_row_set(id, &self.encoded);
        if self.goes_whole(&self.encoded) {
            self.sent_log.keep(to, id, &self.encoded, &self.tuning);
            let runs = if leg == Leg::Loans { &mut outgoing.loans } else { &mut outgoing.returns };
            id.append_to(run_for(runs, to), &self.encoded);
        } else {
            // The receiver will find it late, and ask for it in fragments.
            self.sent_log.keep_large(to, id, std::mem::take(&mut self.encoded).into());
        }
    }

    #[inline]
    pub(super) fn goes_whole(&self, row_set: &[u8]) -> bool {
        row_set.len() <= self.max_whole_bytes
    }
}

fn amount_of(sum: Option<&[u8]>) -> Amount {
    let amount = sum.and_then(|sum| str::from_utf8(sum).ok()?.parse().ok());
    amount.expect("a host adds up deposits in decimal")
}
