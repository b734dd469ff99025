//! A slice is one partition's work in one epoch. Row sets are what partitions send each other to do
//! it.
//!
//! A cross-partition transaction runs on one partition, its *host*. Every other partition that it
//! names is a *home*, which *lends* the host its rows when their turn comes and gets back what the
//! transaction wrote. The sequencers write both halves of that agreement into the slices: a
//! [`Lend`] for the home, and a [`Borrowing`] for the host. No partition votes, and every wait
//! points backwards in the order, so there is no deadlock. The essay in
//! `executor/src/exchange/mod.rs` follows one such transaction from start to end.
//!
//! A key that only gets [deposits](crate::deposit()) is not lent. Its [`Lend`] is a *collection*: a
//! return with no loan before it, which holds the sum of one host's deposits.

use std::{
    collections::BTreeSet,
    ops::{
        Bound::{Included, Unbounded},
        Deref,
    },
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Allowance, Blob, Change, Config, Epoch, LogTime, PartitionId, Tenant,
    codec::{self, Malformed, Raw, shared::Shared},
    log::{BatchId, LocalSection, ROUNDS},
    streak::{Span, Streak},
    txn::{Access, IdempotencyRecord, Request},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Slice {
    pub epoch: Epoch,
    pub time: LogTime,
    /// The epoch's [horizon](crate::log::EpochRecord::receipts_since). A slice may have no other news.
    pub receipts_since: LogTime,
    /// The epoch's [lot](crate::Salt::lot).
    pub salt: u32,
    pub wall_ms: u64,
    pub clocks_disagree: bool,
    /// The configuration that begins with this epoch, if one does. Every partition then has a slice.
    pub config: Option<Arc<Config>>,
    /// The [moves](crate::moves) in whose step this partition has work. That comes before all else.
    pub move_steps: Vec<crate::moves::MoveId>,
    /// The cross-partition work, which takes its locks first, round by round.
    pub rounds: [Round; ROUNDS],
    /// How many loans and hosted transactions there are together.
    pub cross_partition: u32,
    /// How many transactions of the whole early round have a hint. They may all run in one bundle.
    pub hinted: u32,
    /// The local transactions, with the envelope of each section's first.
    pub locals: Vec<(Envelope, LocalSection)>,
    pub pooling: Pooling,
}
crate::first_variant!(Slice);

/// How the collections for a partition that is down take no more memory as the outage goes on.
///
/// A *quiet spell* of a partition is a run of epochs whose records call it
/// [absent](crate::log::EpochRecord::absent), and that hold no work for it but deposits and changes to
/// the catalog. Nothing reads its keys in a spell, so it does not matter in which of those epochs an
/// amount is added. Each host therefore *pools* its collections of one key. The first returns the sum of
/// them all, once the spell has ended, and the others return nothing.
///
/// When one spell ends, all do, and those of partitions that are still quiet begin anew. Otherwise a
/// host could need the end of its own, later spell to get as far as the end of its home's, while
/// readers of that home held up the later one.
///
/// Spells follow from the log alone. A dispatcher may leave out any collection that it knows is not the
/// first of its pool, so dispatchers that started at different times can differ in those.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pooling {
    /// The partitions whose spells, if they had any, ended with the epoch before.
    pub ended: Vec<PartitionId>,
    /// The collections that this partition hosts and must pool, each with its home and key.
    pub hosted: Vec<(PartitionId, LoanNumber, Blob)>,
    /// Whether this partition is in a spell itself. Its state may then be ahead of the log, and has
    /// no hash.
    pub is_own_spell: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// The loans that this partition makes. They take their locks first.
    pub lends: EncodedLends,
    /// The cross-partition transactions that this partition runs. They take their locks next.
    pub hosted: EncodedHosted,
}

/// A sequence of [`Lend`]s. A sequencer encodes it once, and only replicas decode it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct EncodedLends(#[serde(with = "codec::shared")] Bytes);

/// A sequence of hosted transactions, each with its [`Envelope`] and its [`Borrowing`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedHosted {
    /// An empty transaction stands for the next of `large`.
    #[serde(with = "codec::shared")]
    run: Bytes,
    /// Transactions that are shared with the log, and not copied out of it.
    large: Vec<Shared>,
    streaks: Vec<Span>,
}

/// What is left of an [`EncodedHosted`] that is being decoded.
pub struct HostedReader<'a> {
    whole: &'a Bytes,
    /// Up to the first of `streaks`.
    run: &'a [u8],
    streaks: &'a [Span],
    large: std::slice::Iter<'a, Shared>,
}

/// An [`EncodedHosted`] that is being filled.
#[derive(Default)]
pub struct HostedDraft {
    run: Vec<u8>,
    large: Vec<Shared>,
    streaks: Vec<Span>,
    /// Loans are numbered in the order of their first users, so those from here on have had none.
    end_of_loans: LoanNumber,
}

/// A transaction's place in its epoch, and where its execution result goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub index: u32,
    pub batch: BatchId,
    pub ordinal: u32,
    /// Whether it missed its deadline, or was sent to the former owner of one of its slots.
    pub expired: bool,
}

/// Names a loan within its epoch. The numbers have gaps.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LoanNumber(pub u32);

/// An order to send rows to a host when their turn comes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lend<Key = Blob> {
    pub loan: LoanNumber,
    pub host: PartitionId,
    /// Sorted, and with no key or prefix twice. Only a collection has a deposit, and nothing else.
    pub accesses: Vec<Access<Key>>,
    /// A request whose record goes along.
    pub request: Option<Request>,
    /// The largest allowance among the transactions that use it, and the tenant of that one.
    pub allowance: Allowance,
    pub tenant: Tenant,
    /// Empty if every user reads all of the accesses, which is then the loan's only portion.
    pub portions: Vec<Portion<Key>>,
}

/// What one transaction reads of a loan that it shares with others, which read other rows.
///
/// Rows are lent portion by portion, and a portion that adds more rows than its allowance is left
/// out. Earlier transactions have not declared those rows and cannot shrink them, so its own
/// transaction would certainly pass its allowance. No loan is thus larger than its users'
/// allowances, but for the few bytes by which an earlier deposit may shorten a row.
///
/// No row is lent for a deposit, since no allowance covers its size. If a portion that is lent reads
/// the key, deposits go into that row. If none does, the host finds no row, and so returns the sum
/// of the deposits in the row's place. See [`Lend::summed_keys`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portion<Key = Blob> {
    pub allowance: Allowance,
    /// The rows that the portion adds are billed to this tenant in the sent log.
    pub tenant: Tenant,
    pub accesses: Vec<Access<Key>>,
}

/// Where a hosted transaction finds each of its rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Borrowing {
    pub loans: SmallVec<[LoanUse; 2]>,
    /// For each access and then the request: an index into `loans`, or `None` if it is the host's
    /// own. Empty if all are.
    pub sources: SmallVec<[Option<u16>; 8]>,
    /// Whether it is here because of a hint. Other transactions that are ready go before it.
    pub is_hinted: bool,
    /// From the planner to the [`HostedDraft`]: whether it is a member of a [streak](crate::streak).
    #[serde(skip)]
    pub is_in_streak: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoanUse {
    pub loan: LoanNumber,
    pub home: PartitionId,
    /// Whether this transaction may change the loan.
    pub write: bool,
    pub kind: LoanKind,
    /// Whether its users take turns through a lock on the loan. They need not if they all write one key of the host's.
    pub needs_lock: bool,
    /// How many transactions use it. It goes back after the last.
    pub users: u32,
    /// Which of the loan's portions this transaction reads.
    pub portion: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoanKind {
    /// No user may change it, so its rows come and nothing goes back.
    Copy,
    Returned,
    /// No rows come, and the sum of its users' deposits goes back.
    Collection,
}

/// Names a row set at its receiver: the loan at the host, the return at home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LoanId {
    pub epoch: Epoch,
    pub loan: LoanNumber,
}

/// The content of a loan (the rows and the record that exist) or of a return (those that changed).
/// It is the same from every replica. Row sets travel as runs of ([`LoanId`], raw `RowSet`).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSet {
    /// In key order.
    pub rows: Vec<Change>,
    pub record: Option<IdempotencyRecord>,
    /// The portions of a loan that were left out as too large, ascending. A return that holds
    /// deposits repeats them.
    pub left_out: Vec<u32>,
}

/// A loan told ahead of its turn: its rows, except keys that the host holds under earlier loans.
/// It travels like a row set, under [`LoanId::renewal`], but replicas need not send the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    pub row_set: RowSet,
    pub inherited: Vec<(Inherited, LoanId)>,
}

/// What a renewal takes over from an earlier loan, as that loan's last user leaves it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inherited {
    Key(Blob),
    Record,
}

impl EncodedLends {
    /// Adds a loan to a buffer, which becomes an `EncodedLends` through `From`.
    #[inline]
    pub fn append(buffer: &mut Vec<u8>, lend: &Lend<impl Serialize + Deref<Target = [u8]>>) {
        lend.append_to(buffer);
    }

    pub fn iter(&self) -> impl Iterator<Item = Lend> {
        let mut rest = self.bytes();
        std::iter::from_fn(move || {
            let mut lend = (!rest.is_empty()).then(Lend::default)?;
            lend.take_over(&mut rest).expect("a sequencer encoded this");
            Some(lend)
        })
    }

    /// For [`Lend::take_over`].
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}

impl HostedDraft {
    /// Adds an encoded [`Txn`](crate::txn::Txn), which lies in `buffer`.
    #[inline]
    pub fn add(&mut self, envelope: Envelope, borrowing: &Borrowing, txn: &[u8], buffer: &Bytes) {
        let large = codec::shared::part_of(buffer, txn);
        let copied = if large.is_some() { &[] } else { txn };
        let (start, first_loan) = (self.run.len(), self.end_of_loans);
        envelope.append_to(&mut self.run);
        borrowing.append_to(&mut self.run);
        codec::append(&mut self.run, &Raw(copied));
        self.large.extend(large.map(Shared));
        self.end_of_loans = first_loan.max(borrowing.end_of_loans());
        if borrowing.is_in_streak {
            if self.streaks.last().is_none_or(|last| last.end != start) {
                self.streaks.push(Span {
                    start,
                    end: start,
                    count: 0,
                    first_loan,
                    end_of_loans: first_loan,
                });
            }
            let span = self.streaks.last_mut().expect("it is there now");
            if span.first_loan == span.end_of_loans {
                // Lower numbers may be of the round before.
                let new =
                    borrowing.loans.iter().map(|used| used.loan).filter(|&it| it >= first_loan);
                span.first_loan = new.min().unwrap_or(first_loan);
            }
            span.count += 1;
            (span.end, span.end_of_loans) = (self.run.len(), self.end_of_loans);
        }
    }

    pub fn finish(self) -> EncodedHosted {
        EncodedHosted {
            run: self.run.into_boxed_slice().into(),
            large: self.large,
            streaks: self.streaks,
        }
    }
}

impl<'a> HostedReader<'a> {
    /// Whether the next thing is a streak, or the end.
    #[inline]
    pub fn is_at_stop(&self) -> bool {
        self.run.is_empty()
    }

    /// Gives the streak at which it has stopped, and moves past that.
    pub fn take_streak(&mut self) -> Option<Streak> {
        assert!(self.is_at_stop(), "hosted transactions are read in order");
        let span = self.streaks.split_off_first()?;
        self.go_on_from(span.end);
        Some(Streak::within(self.whole, span.clone()))
    }

    fn go_on_from(&mut self, start: usize) {
        let stop = self.streaks.first().map_or(self.whole.len(), |next| next.start);
        self.run = &self.whole[start..stop];
    }

    /// Gives the next transaction, still encoded, and decodes its borrowing over an earlier one.
    #[inline]
    pub fn take(&mut self, borrowing: &mut Borrowing) -> Result<(Envelope, &'a [u8]), Malformed> {
        let envelope = Envelope::take(&mut self.run)?;
        borrowing.take_over(&mut self.run)?;
        Ok(match codec::take::<&[u8]>(&mut self.run)? {
            [] => (envelope, &self.large.next().expect("one for each that is empty").0[..]),
            txn => (envelope, txn),
        })
    }
}

impl EncodedHosted {
    #[inline]
    pub fn reader(&self) -> HostedReader<'_> {
        let mut reader = HostedReader {
            whole: &self.run,
            run: &[],
            streaks: &self.streaks,
            large: self.large.iter(),
        };
        reader.go_on_from(0);
        reader
    }

    /// Each transaction, still encoded, whether or not it is in a streak.
    pub fn txns(&self) -> impl Iterator<Item = &[u8]> {
        let (whole, large) = (&self.run, self.large.iter());
        let mut reader = HostedReader { whole, run: whole, streaks: &[], large };
        std::iter::from_fn(move || {
            let next = (!reader.is_at_stop()).then(|| reader.take(&mut Borrowing::default()))?;
            Some(next.expect("a sequencer encoded this").1)
        })
    }

    fn bytes(&self) -> usize {
        self.run.len() + self.large.iter().map(|txn| txn.0.len()).sum::<usize>()
    }
}

impl From<Box<[u8]>> for EncodedLends {
    fn from(buffer: Box<[u8]>) -> EncodedLends {
        EncodedLends(buffer.into())
    }
}

impl LoanNumber {
    /// `place` is that of the access that opens it, among all those of its epoch.
    #[inline]
    pub fn new(place: u32, is_contended: bool) -> LoanNumber {
        LoanNumber(place << 1 | u32::from(is_contended))
    }

    /// Whether its keys are likely to be wanted again, so that its return should not be held back.
    #[inline]
    pub fn is_contended(self) -> bool {
        self.0 & 1 == 1
    }
}

impl LoanId {
    const RENEWAL: u32 = 1 << 31;

    pub fn renewal(self) -> LoanId {
        LoanId { loan: LoanNumber(self.loan.0 | LoanId::RENEWAL), ..self }
    }

    /// If this names a renewal, the loan that it is for.
    pub fn renewed(self) -> Option<LoanId> {
        let loan = LoanNumber(self.loan.0 & !LoanId::RENEWAL);
        (loan != self.loan).then_some(LoanId { loan, ..self })
    }
}

impl Slice {
    /// How many loans and transactions it holds.
    pub fn tasks(&self) -> u32 {
        self.cross_partition + self.locals.iter().map(|(_, section)| section.count).sum::<u32>()
    }

    pub fn bytes(&self) -> usize {
        let locals: usize =
            self.locals.iter().map(|(_, section)| section.stored_bytes() + 64).sum();
        let rounds = self.rounds.iter().map(|round| round.lends.0.len() + round.hosted.bytes());
        let pooled = self.pooling.hosted.iter().map(|it| size_of_val(it) + it.2.heap_bytes());
        let config = self.config.iter().map(codec::encoded_len);
        rounds.chain(pooled).chain(config).sum::<usize>() + locals + 64
    }
}

impl Envelope {
    /// The envelope `count` places further along in the same section.
    pub fn plus(self, count: u32) -> Envelope {
        Envelope { index: self.index + count, ordinal: self.ordinal + count, ..self }
    }
}

impl<Key: Ord + Deref<Target = [u8]>> Lend<Key> {
    /// Whether the keys stay locked until the host returns them. Otherwise they are only copied.
    pub fn returns(&self) -> bool {
        self.request.is_some() || self.accesses.iter().any(Access::may_change)
    }

    /// Whether the home sends nothing, and only awaits the sum of the host's deposits.
    #[inline]
    pub fn is_collection(&self) -> bool {
        self.accesses.first().is_some_and(Access::is_deposit)
    }

    /// The keys that its users deposit into. One may come several times.
    #[inline]
    pub fn deposit_keys(&self) -> impl Iterator<Item = &Key> {
        let of_portions = self.portions.iter().flat_map(|portion| &portion.accesses);
        self.accesses.iter().chain(of_portions).filter(|it| it.is_deposit()).map(|it| &it.key)
    }

    /// The keys that got deposits at most, because no row was lent for them. What the return holds
    /// for such a key is a sum to add, and not a new value.
    pub fn summed_keys(&self, left_out: &[u32]) -> BTreeSet<&[u8]> {
        let mut keys: BTreeSet<&[u8]> = self.deposit_keys().map(|key| &**key).collect();
        let is_lent = |(number, _): &(u32, _)| left_out.binary_search(number).is_err();
        let lent = (0..).zip(&self.portions).filter(is_lent).flat_map(|(_, it)| &it.accesses);
        for access in lent.filter(|access| !access.is_deposit()) {
            let first = access.range().map(|range| range.bounds().0);
            let from = first.as_deref().unwrap_or(&access.key);
            while let Some(&key) = keys
                .range::<[u8], _>((Included(from), Unbounded))
                .next()
                .filter(|key| access.covers(key))
            {
                keys.remove(key);
            }
        }
        keys
    }

    #[inline]
    pub fn kind(&self) -> LoanKind {
        match (self.is_collection(), self.returns()) {
            (true, _) => LoanKind::Collection,
            (false, true) => LoanKind::Returned,
            (false, false) => LoanKind::Copy,
        }
    }
}

impl LoanUse {
    /// Whether its home awaits a return.
    #[inline]
    pub fn returns(&self) -> bool {
        self.kind != LoanKind::Copy
    }

    #[inline]
    pub fn is_collection(&self) -> bool {
        self.kind == LoanKind::Collection
    }
}

impl Borrowing {
    /// The loans whose rows the transaction must wait for.
    #[inline]
    pub fn awaited(&self) -> impl Iterator<Item = &LoanUse> {
        self.loans.iter().filter(|used| !used.is_collection())
    }

    /// The number after those of all its loans.
    #[inline]
    pub(crate) fn end_of_loans(&self) -> LoanNumber {
        LoanNumber(self.loans.iter().fold(0, |end, used| end.max(used.loan.0 + 1)))
    }

    /// The loan that holds the access with this index, if any does.
    #[inline]
    pub fn source(&self, access: usize) -> Option<usize> {
        self.sources.get(access).copied().flatten().map(usize::from)
    }
}
