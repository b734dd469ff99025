//! A *streak* is a run of hosted transactions that need the same of their host as the one before them.
//!
//! An epoch of a drop has a thousand claims. Each writes the drop, and borrows all its other rows. The planner sees
//! that as it arranges their loans, and the slice says where each streak lies. So the host can queue a streak without
//! decoding it, and decode each member just as it runs (`executor/src/schedule/streaks.rs`).
//!
//! A streak only describes its members, which are encoded like any hosted transaction. No outcome depends on it.
//!
//! Invariant: the members have the same allowance and the same accesses to the host's keys, of which one is a write.
//! They lock nothing else on the host, name no prefix, make no deposit, and are small.

use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use crate::{
    codec,
    slice::{Borrowing, Envelope, LoanNumber},
};

/// Where a streak lies in a round's encoded transactions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub start: usize,
    pub end: usize,
    pub count: u32,
    pub first_loan: LoanNumber,
    pub end_of_loans: LoanNumber,
}

/// The members that are left, still encoded.
#[derive(Clone)]
pub struct Streak {
    run: Bytes,
    count: u32,
    loans: Range<LoanNumber>,
}

pub struct Member<'a> {
    pub envelope: Envelope,
    /// These bytes begin with the encoded transaction.
    pub txn: &'a [u8],
    /// For [`Streak::advance`].
    pub length: usize,
}

impl Streak {
    pub(crate) fn within(round: &Bytes, span: Span) -> Streak {
        let Span { start, end, count, first_loan, end_of_loans } = span;
        let (bytes, loans) = (start..end, first_loan..end_of_loans);
        // A short streak that waits for a dead partition must not keep a large round in memory.
        let is_most = 2 * bytes.len() >= round.len();
        let run = if is_most { round.slice(bytes) } else { Bytes::copy_from_slice(&round[bytes]) };
        Streak { run, count, loans }
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.count as usize
    }

    pub fn bytes(&self) -> usize {
        self.run.len()
    }

    /// Of the loans to this host, exactly those in this range have a remaining member as their first user.
    #[inline]
    pub fn loans(&self) -> &Range<LoanNumber> {
        &self.loans
    }

    /// Gives the next member, and decodes its borrowing over an earlier one.
    #[inline]
    pub fn first(&self, borrowing: &mut Borrowing) -> Member<'_> {
        const ENCODED: &str = "a sequencer encoded this";
        let rest = &mut &self.run[..];
        let envelope = Envelope::take(rest).expect(ENCODED);
        borrowing.take_over(rest).expect(ENCODED);
        let txn_bytes = codec::take::<&[u8]>(rest).expect(ENCODED).len();
        let length = self.run.len() - rest.len();
        Member { envelope, txn: &self.run[length - txn_bytes..], length }
    }

    /// Drops the first member, which has this length and this borrowing.
    #[inline]
    pub fn advance(&mut self, length: usize, borrowing: &Borrowing) {
        self.run.advance(length);
        self.count -= 1;
        self.loans.start = self.loans.start.max(borrowing.end_of_loans());
    }
}
