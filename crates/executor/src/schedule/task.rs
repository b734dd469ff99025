//! A task: one piece of a slice, with the locks that it needs.
//!
//! A task changes the state in a single step, as it finishes. So a checkpoint can hold unfinished
//! tasks as they were admitted, and a restart simply admits them again.

use lockstep_model::{
    Digest, Epoch, LogTime, codec, limits,
    slice::{Borrowing, Lend, LoanNumber, ParcelId, Seat, Slice},
    tag_of,
    txn::{Access, Txn},
};
use serde::{Deserialize, Serialize};

use super::locks::{Mode, Name};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub epoch: Epoch,
    pub time: LogTime,
    pub work: Work,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Work {
    Run(Run),
    Lend(Lend),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub seat: Seat,
    pub borrowing: Borrowing,
    pub txn: Txn,
}

impl Task {
    /// A slice's tasks, in the order in which they take their locks.
    pub fn all_of(slice: &Slice) -> impl Iterator<Item = Task> {
        let run = |seat, borrowing, txn| {
            let txn = codec::decode(txn).expect("a sequencer encoded this");
            Work::Run(Run { seat, borrowing, txn })
        };
        let lends = codec::each(&slice.lends).map(Work::Lend);
        let hosted = codec::each(&slice.hosted).map(move |(seat, from, txn)| run(seat, from, txn));
        let locals = slice.locals.iter().flat_map(move |(first, section)| {
            let numbered = section.encoded_txns().zip(0..);
            numbered.map(move |(txn, n)| run(first.plus(n), Borrowing::default(), txn))
        });
        lends.chain(hosted).chain(locals).map(|work| Task {
            epoch: slice.epoch,
            time: slice.time,
            work,
        })
    }

    /// The name of one of its loans, and of that loan's return.
    #[inline]
    pub fn parcel(&self, loan: LoanNumber) -> ParcelId {
        ParcelId { epoch: self.epoch, loan }
    }

    /// Its accesses to this partition's own keys.
    #[inline]
    pub fn own_accesses(&self) -> impl Iterator<Item = &Access> {
        let (accesses, borrowing) = match &self.work {
            Work::Run(run) => (&run.txn.footprint.accesses, Some(&run.borrowing)),
            Work::Lend(lend) => (&lend.accesses, None),
        };
        let own = move |index| borrowing.is_none_or(|borrowing| borrowing.source(index).is_none());
        accesses.iter().enumerate().filter(move |&(index, _)| own(index)).map(|(_, access)| access)
    }

    /// Visits each lock that it needs. A tag may come more than once.
    #[inline]
    pub fn for_each_lock(&self, mut visit: impl FnMut(Name, Mode)) {
        for access in self.own_accesses() {
            let tag = Name::Tag(tag_of(&access.key).into());
            if access.prefix {
                visit(tag, Mode::of(access.write));
            } else {
                visit(tag, Mode::intending(access.write));
                visit(Name::Key(access.key.clone()), Mode::of(access.write));
            }
        }
        if let Some(id) = self.own_request() {
            visit(Name::Request(id), Mode::Exclusive);
        }
        if let Work::Run(run) = &self.work {
            for used in run.borrowing.loans.iter().filter(|used| used.users > 1) {
                let id = self.parcel(used.loan);
                visit(Name::Loan(id), Mode::of(used.write));
            }
        }
    }

    /// Each lock that it needs, once.
    pub fn locks(&self) -> Vec<(Name, Mode)> {
        let mut locks = Vec::with_capacity(8);
        self.for_each_lock(|name, mode| locks.push((name, mode)));
        locks.sort_unstable();
        locks.dedup_by(|next, kept| {
            let same = next.0 == kept.0;
            if same {
                kept.1 = kept.1.join(next.1);
            }
            same
        });
        locks
    }

    pub fn is_deploy(&self) -> bool {
        matches!(&self.work, Work::Run(run) if run.txn.footprint.everywhere)
    }

    /// Its loan, if that names few enough keys that it is never cut short, and no prefix.
    pub fn renewable(&self) -> Option<&Lend> {
        const MOST_KEYS: usize = limits::TXN_BYTES / limits::VALUE_BYTES / 2;
        let Work::Lend(lend) = &self.work else { return None };
        (lend.accesses.len() <= MOST_KEYS && lend.accesses.iter().all(|access| !access.prefix))
            .then_some(lend)
    }

    pub fn own_request(&self) -> Option<Digest> {
        match &self.work {
            Work::Run(run) if run.request_source().is_some() => None,
            Work::Run(run) => run.txn.footprint.request.map(|request| request.id),
            Work::Lend(lend) => lend.request,
        }
    }
}

impl Run {
    /// The loan that holds the request record, if any does.
    #[inline]
    pub fn request_source(&self) -> Option<usize> {
        self.borrowing.source(self.txn.footprint.accesses.len())
    }

    /// The loan that holds a key that the transaction wrote, if any does.
    #[inline]
    pub fn source_of(&self, key: &[u8]) -> Option<usize> {
        if self.borrowing.loans.is_empty() {
            return None;
        }
        let accesses = &self.txn.footprint.accesses;
        let exact = accesses.binary_search_by(|access| access.key[..].cmp(key)).ok();
        let access = exact.or_else(|| accesses.iter().position(|access| access.covers(key)));
        self.borrowing.source(access.expect("only declared keys are written"))
    }
}
