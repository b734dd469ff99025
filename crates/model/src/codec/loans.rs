//! The values that every loan passes through, encoded and decoded by hand.
//!
//! The bytes are those of the derived code, as in [`by_hand`](super::by_hand). A loan's name is read or
//! written a dozen times on its way out and back.

use std::ops::Deref;

use serde::Serialize;

use super::{
    Malformed, append,
    by_hand::{
        CALL, append_number, refill, take_access, take_number, take_option, take_request,
        take_string,
    },
    take,
};
use crate::{
    Allowance, Epoch, PartitionId, Tenant,
    log::BatchId,
    slice::{Borrowing, Envelope, Lend, LoanId, LoanNumber, LoanUse},
    txn::{AccessKind, Txn},
};

impl LoanId {
    /// Adds the encoded row set of this name to a run.
    #[inline]
    pub fn append_to(self, run: &mut Vec<u8>, row_set: &[u8]) {
        append_number(run, self.epoch.0);
        append_number(run, self.loan.0);
        append_number(run, row_set.len() as u64);
        run.extend_from_slice(row_set);
    }

    /// The encoded row sets of a run. It panics as [`each`](super::each) does.
    #[inline]
    pub fn each(mut run: &[u8]) -> impl Iterator<Item = (LoanId, &[u8])> {
        #[inline(always)]
        fn take_row_set<'a>(run: &mut &'a [u8]) -> Result<(LoanId, &'a [u8]), Malformed> {
            let (epoch, loan) = (Epoch(take_number(run)?), LoanNumber(take_number(run)?));
            Ok((LoanId { epoch, loan }, take_string(run)?))
        }
        std::iter::from_fn(move || {
            (!run.is_empty()).then(|| take_row_set(&mut run).expect("a peer wrote these bytes"))
        })
    }
}

impl<Key: Serialize + Deref<Target = [u8]>> Lend<Key> {
    #[inline]
    pub(crate) fn append_to(&self, out: &mut Vec<u8>) {
        let Lend { loan, host, accesses, request, allowance, tenant, portions } = self;
        append_number(out, loan.0);
        append_number(out, host.0);
        append_number(out, accesses.len() as u64);
        for access in accesses {
            append_number(out, access.key.len() as u64);
            out.extend_from_slice(&access.key);
            append(out, &(access.prefix, access.kind));
        }
        out.push(request.is_some().into());
        if let Some(request) = request {
            append_number(out, request.slot.0);
            out.extend_from_slice(&request.id.0);
            out.extend_from_slice(&request.fingerprint);
            append(out, &request.kind);
        }
        append(out, &(allowance, tenant, portions));
    }
}

impl Lend {
    /// Becomes the loan that `bytes` begin with, and moves `bytes` past that.
    #[inline]
    pub fn take_over(&mut self, bytes: &mut &[u8]) -> Result<(), Malformed> {
        let Lend { loan, host, accesses, request, allowance, tenant, portions } = self;
        (loan.0, host.0) = (take_number(bytes)?, take_number(bytes)?);
        refill(accesses, bytes, take_access)?;
        *request = take_option(bytes, take_request)?;
        (*allowance, *tenant) = take(bytes)?;
        refill(portions, bytes, |bytes| take(bytes))
    }
}

impl Txn {
    /// How many arguments an encoded transaction has.
    #[inline]
    pub fn count_arguments(mut bytes: &[u8]) -> Result<usize, Malformed> {
        let bytes = &mut bytes;
        take::<(Allowance, Tenant)>(bytes)?;
        take_option(bytes, take_request)?;
        for _ in 0..take_number::<usize>(bytes)? {
            take_string(bytes)?;
            take::<(bool, AccessKind)>(bytes)?;
        }
        let (_everywhere, op): (bool, u8) = take(bytes)?;
        if op != CALL {
            return Ok(0);
        }
        let (_module, _procedure) = (take_string(bytes)?, take_string(bytes)?);
        take_number(bytes)
    }
}

impl Envelope {
    #[inline]
    pub(crate) fn append_to(&self, out: &mut Vec<u8>) {
        let Envelope { index, batch: BatchId { origin, boot, number }, ordinal, expired } = *self;
        append_number(out, index);
        append(out, &origin);
        append_number(out, boot);
        append_number(out, number);
        append_number(out, ordinal);
        out.push(expired.into());
    }

    #[inline]
    pub(crate) fn take(bytes: &mut &[u8]) -> Result<Envelope, Malformed> {
        let (index, origin) = (take_number(bytes)?, take(bytes)?);
        let batch = BatchId { origin, boot: take_number(bytes)?, number: take_number(bytes)? };
        Ok(Envelope { index, batch, ordinal: take_number(bytes)?, expired: take(bytes)? })
    }
}

impl Borrowing {
    #[inline]
    pub(crate) fn append_to(&self, out: &mut Vec<u8>) {
        let Borrowing { loans, sources, is_hinted, is_in_streak: _ } = self;
        append_number(out, loans.len() as u64);
        for &LoanUse { loan, home, write, kind, needs_lock, users, portion } in loans {
            append_number(out, loan.0);
            append_number(out, home.0);
            out.extend_from_slice(&[write.into(), kind as u8, needs_lock.into()]);
            append_number(out, users);
            append_number(out, portion);
        }
        append_number(out, sources.len() as u64);
        for source in sources {
            out.push(source.is_some().into());
            source.iter().for_each(|&index| append_number(out, index));
        }
        out.push((*is_hinted).into());
    }

    #[inline]
    pub(crate) fn take_over(&mut self, bytes: &mut &[u8]) -> Result<(), Malformed> {
        let Borrowing { loans, sources, is_hinted, is_in_streak: _ } = self;
        loans.clear();
        for _ in 0..take_number::<usize>(bytes)? {
            let (loan, home) = (LoanNumber(take_number(bytes)?), PartitionId(take_number(bytes)?));
            let (write, kind, needs_lock) = (take(bytes)?, take(bytes)?, take(bytes)?);
            let (users, portion) = (take_number(bytes)?, take_number(bytes)?);
            loans.push(LoanUse { loan, home, write, kind, needs_lock, users, portion });
        }
        sources.clear();
        for _ in 0..take_number::<usize>(bytes)? {
            sources.push(take_option(bytes, take_number)?);
        }
        *is_hinted = take(bytes)?;
        Ok(())
    }
}

#[test]
fn loans_have_the_bytes_that_the_derived_code_gives_and_leave_nothing_in_the_next() {
    use super::{Raw, encode};
    use crate::{
        LaneId, NodeId, Zone,
        slice::{LoanKind, Portion},
        txn::{Access, Draft, Op},
    };

    let (mut reused_lend, mut reused_borrowing) = (Lend::default(), Borrowing::default());
    for large in [u64::MAX, 1 << 14, 0, 127, 128, 1 << 21, (1 << 28) + 1, 1] {
        let (number, count) = (large as u32, (large % 131) as usize);
        let (loan, home) = (LoanNumber(number), PartitionId(number as u16));
        let access = |at: usize| [Access::read, Access::write][at % 2]("k".repeat(at + 1));
        let accesses = Vec::from_iter((0..count).map(access));
        let draft = Draft { id: None, accesses: accesses.clone(), op: Op::Read };
        let (module, procedure, args) = ("m".into(), "p".into(), vec!["x".into(); count % 50]);
        let call =
            Draft { op: Op::Call { module, procedure, args, discover: false }, ..draft.clone() };
        let [read, call] = [draft, call].map(|it| it.seal(large.into()).unwrap());
        assert_eq!(
            [&read, &call].map(|it| Txn::count_arguments(&encode(it)).unwrap()),
            [0, count % 50]
        );
        let request = read.read_write_set.request;
        let (allowance, tenant) = (Allowance::at_level(large as u8), Tenant(number));
        let portions = vec![Portion { allowance, tenant, accesses: accesses.clone() }; count % 3];
        let lend = Lend { loan, host: home, accesses, request, allowance, tenant, portions };
        let used = |at: usize| {
            let kind = [LoanKind::Copy, LoanKind::Returned, LoanKind::Collection][at % 3];
            let (write, needs_lock) = (at % 2 == 1, at % 5 == 1);
            LoanUse { loan, home, write, kind, needs_lock, users: number, portion: at as u32 }
        };
        let borrowing = Borrowing {
            loans: (0..count).map(used).collect(),
            sources: (0..count as u16).map(|at| (at % 3 > 0).then_some(at * 3)).collect(),
            is_hinted: count > 1,
            is_in_streak: false,
        };
        let origin = NodeId::Sequencer(LaneId(3), Zone(1));
        let batch = BatchId { origin, boot: large, number: large / 2 };
        let envelope = Envelope { index: number, batch, ordinal: number / 2, expired: count > 9 };
        let (id, row_set) = (LoanId { epoch: Epoch(large), loan }, vec![7; count]);

        let mut out = Vec::new();
        lend.append_to(&mut out);
        envelope.append_to(&mut out);
        borrowing.append_to(&mut out);
        id.append_to(&mut out, &row_set);
        assert_eq!(out, encode(&(&lend, envelope, &borrowing, id, Raw(&row_set))));
        let bytes = &mut &out[..];
        reused_lend.take_over(bytes).unwrap();
        assert_eq!(Envelope::take(bytes).unwrap(), envelope);
        reused_borrowing.take_over(bytes).unwrap();
        assert_eq!((&reused_lend, &reused_borrowing), (&lend, &borrowing));
        assert!(LoanId::each(bytes).eq([(id, &row_set[..])]));
    }
}
