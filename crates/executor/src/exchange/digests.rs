//! The digest of what this replica makes in each epoch, by which sequencers compare it with its siblings.
//!
//! Tasks finish in any order, so a digest is a sum. Renewals are left out, since replicas send different ones.

use std::collections::BTreeMap;

use lockstep_model::{
    Epoch,
    message::{OutputDigest, fingerprint},
    moves::{fingerprint_of_copy, is_page},
    slice::LoanId,
};

use super::turnovers::Turnovers;

#[derive(Default)]
pub struct OutputDigests {
    pub turnovers: Turnovers,
    /// The epochs up to here began before the last restart, so their sums lack some terms.
    partial_through: Epoch,
    sums: BTreeMap<Epoch, OutputDigest>,
}

impl OutputDigests {
    pub fn begin_after(&mut self, admitted: Epoch) {
        self.partial_through = admitted;
        self.turnovers.forget_through(admitted);
    }

    #[inline]
    pub fn add_row_set(&mut self, id: LoanId, encoded: &[u8]) {
        let (term, sum) = (term_of(id, encoded), &mut self.of(id.epoch).row_sets);
        *sum = sum.wrapping_add(term);
        self.turnovers.add_made(id, term);
    }

    #[inline]
    pub fn add_result(&mut self, epoch: Epoch, encoded: &[u8], is_evicted: bool) {
        let digest = self.of(epoch);
        digest.results = digest.results.wrapping_add(fingerprint(encoded));
        digest.has_evicted |= is_evicted;
    }

    #[inline]
    fn of(&mut self, epoch: Epoch) -> &mut OutputDigest {
        self.sums.entry(epoch).or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.sums.is_empty()
    }

    /// Takes the digests of all but the `open` epochs, which are ascending.
    pub fn take_finished(
        &mut self,
        open: impl Iterator<Item = Epoch>,
    ) -> Vec<(Epoch, OutputDigest)> {
        let mut open = open.peekable();
        let finished = self.sums.extract_if(.., |epoch, _| {
            while open.next_if(|it| it < epoch).is_some() {}
            open.peek() != Some(epoch)
        });
        finished.filter(|(epoch, _)| *epoch > self.partial_through).collect()
    }
}

/// What a row set adds to the [`Turnovers`] of its receiver.
#[inline]
pub fn taken_term_of(id: LoanId, encoded: &[u8]) -> u32 {
    if is_page(id) { 0 } else { term_of(id, encoded) as u32 }
}

#[inline]
fn term_of(id: LoanId, encoded: &[u8]) -> u64 {
    fingerprint_of_copy(id, encoded).rotate_left(id.loan.0)
}
