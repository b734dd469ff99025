//! Loans: how a transaction whose keys live on several partitions runs on just one of them.
//!
//! Such a transaction needs rows from each of its partitions, and must change all of them or none.
//! Two-phase commit would hold the locks while the partitions vote. Here there is nothing to vote
//! on, because the outcome is a function of the log. So one partition, the *host*, runs the
//! transaction. Each other partition, a *home*, sends the host its rows (a *loan*) and gets back
//! the rows that changed (a *return*). Loans and returns are both *row sets*, and are named by a
//! [`LoanId`].
//!
//! # One trade
//!
//! Alice pays Bob. Her keys are on partition 0, and his wallet is on partition 1.
//!
//! ```text
//!   partition 1 (home)                               partition 0 (host)
//!   locks Bob's wallet, in log order                 locks Alice's keys, in log order
//!   reads the wallet        ------- loan ------>     runs the trade and answers the client
//!   writes the wallet       <----- return ------     writes Alice's keys, unlocks
//!   unlocks
//! ```
//!
//! 1. **Plan.** The sequencers choose the host from the epoch's declared keys alone, so they all
//!    choose alike (`sequencer/src/assemble/plan.rs`). Transactions that share a written key get
//!    one host, so a key makes one trip an epoch. The home's slice gets a `Lend`, and the host's
//!    slice gets the transaction with a `Borrowing` that says which loan holds each key.
//! 2. **Loan.** A `Lend` queues for its locks like any task. Once it holds them, the home sends the
//!    rows ([`lending`]) and keeps the locks. All three replicas of the home make the same bytes,
//!    and the active one's reach all the host's replicas (`sequencer/src/dispatch/router.rs`). A loan that
//!    is only read is a copy: the home unlocks at once, and there is no return.
//! 3. **Run.** The loan waits in the host's [`inbox`] until the trade holds its own locks. The
//!    trade reads and writes Bob's wallet in the inbox, never in the host's state, and the client
//!    is answered now.
//! 4. **Return.** After the loan's last user, the host sends back the rows that changed, even if
//!    there are none. The home writes them to its state and unlocks.
//! 5. **Replay.** A replica that restarts from a checkpoint needs its old row sets again, and their
//!    senders have moved on. So each sender keeps what it sent in a [`sent_log`] until the
//!    receiver's checkpoints have passed that epoch. The receiver asks for any row set that is
//!    late, so a lost message and a replay are repaired in the same way.
//!
//! If Bob trades in every epoch, each of his loans waits for the return of the one before. While
//! the host stays the same, [`renewals`] skip that round trip. The gateways see to it that the host
//! does stay the same (`sequencer/src/contention`).
//!
//! If a home falls silent during a drop, its dispatcher makes the loans: see [`proxy_loans`].
//!
//! The script [`tests/scripts/loan`](../../tests/scripts/loan) plays this trade between real
//! replicas and shows every message, and then a lost loan, a renewal and a replay.
//!
//! # Deposits
//!
//! A key that an epoch's cross-partition transactions only [deposit](lockstep_model::deposit())
//! into is not lent. For each host, the home's slice gets a *collection*: a `Lend` that skips step
//! 2. The host starts from an empty row set, its transactions add to that in any order, and the
//! return is their sum. A place in the key's queue is kept for that sum, so a reader sees every
//! earlier deposit. Neither a depositor nor a collection waits for that queue
//! (`schedule/deposits.rs`). While the home is down, each host merges its collections of one key
//! ([`pools`]).
//!
//! # Why there is no deadlock
//!
//! Take the oldest epoch that is unfinished on any partition, and suppose that all partitions are
//! up. Each thing that a task of that epoch can wait for comes without the help of a later epoch:
//!
//! - **Admission to the task queue.** Tasks are admitted in log order, so only earlier tasks fill it.
//! - **Locks and row sets.** An epoch has two rounds, and the first never waits for the second. In
//!   each, every partition locks for its loans before its hosted transactions, and a key is lent for
//!   writing to one host only. So loans go out first, hosted transactions then run in log order,
//!   and returns follow. A collection takes no lock, and no loan or hosted transaction of its round
//!   waits for its key. A sum waits only for tasks that are ordered before all that wait for it.
//! - **A pool.** This one does wait for later epochs, up to the end of its home's quiet spell. But no
//!   task of those epochs needs anything from that home, not even room in the sent log. All
//!   spells end together, so a host that needs its own pools to get that far needs none that end later.
//!   And its spell began after the home's, since it hosts nothing in it.
//! - **Room in the sent log.** A task waits only while an earlier epoch is kept, for its receiver or others.
//!   Those epochs are finished, so the receiver's next checkpoints free them. The sent log asks for
//!   those checkpoints, and that a third replica which is dead or slow is not waited for.
//! - **Room in the inbox.** A later task may hold the booking, but never while it waits for any of
//!   the above. Bookings therefore end, and the oldest task is the next to get one.
//! - **Cold rows, stored arguments, code and room in the write buffer.** These wait only for the
//!   replica's own disk.
//!
//! # Invariants
//!
//! - A row set is a function of the log. Any copy from any replica will do, and repeats are
//!   dropped.
//! - A host returns a loan once, after its last user, and a home applies the return once.
//! - A row set is kept by its sender until the receiver's watermark covers its epoch.

mod digests;
mod inbox;
mod lending;
mod pools;
mod proxy_loans;
mod renewals;
mod reply;
mod sent_log;
mod turnovers;

use inbox::Inbox;
pub use inbox::{Ask, Holding, Needs, Route, Wanted};
pub use lending::ROW_SET_OVERHEAD_BYTES;
use lockstep_model::{
    Epoch, Settings,
    slice::{LoanId, RowSet},
    tuning::{ExecutorTuning, Tuning},
};
use renewals::SentRenewals;
pub use reply::Reply;
pub use sent_log::{Addition, SentLog};

/// One replica's side of all its loans, as a home and as a host.
pub struct Exchange {
    pub inbox: Inbox,
    pub sent_log: SentLog,
    pub digests: digests::OutputDigests,
    sent_renewals: SentRenewals,
    /// The sent log's share of memory.
    sent_log_bytes: usize,
    /// A larger row set is sent only on request, in fragments.
    max_whole_bytes: usize,
    tuning: ExecutorTuning,
    /// A buffer for the row set that is being sent.
    encoded: Vec<u8>,
    /// The same for a loan, before it is encoded.
    loan: RowSet,
}

impl Exchange {
    /// Carries on from the loans and the sent log that a checkpoint holds.
    pub fn restore(
        holdings: Vec<(LoanId, Holding)>,
        sent_log: SentLog,
        settings: &Settings,
        tuning: &Tuning,
    ) -> Exchange {
        Exchange {
            inbox: Inbox::restore(holdings, settings.memory.inbox_bytes, tuning.pull.row_sets),
            sent_log,
            digests: Default::default(),
            sent_renewals: SentRenewals::default(),
            sent_log_bytes: settings.memory.sent_log_bytes,
            max_whole_bytes: max_whole_bytes(settings, &tuning.executor),
            tuning: tuning.executor,
            encoded: Vec::new(),
            loan: RowSet::default(),
        }
    }

    /// Notes that all the tasks of an epoch have finished.
    pub fn close_epoch(&mut self, epoch: Epoch) {
        self.digests.turnovers.set_taken(epoch, self.inbox.close_epoch(epoch));
        self.sent_renewals.close_epoch(epoch);
    }
}

/// The size above which a row set travels in fragments.
pub fn max_whole_bytes(settings: &Settings, tuning: &ExecutorTuning) -> usize {
    tuning.max_whole_row_set_bytes.min(tuning.max_whole_row_set_fragments * settings.fragment_bytes)
}
