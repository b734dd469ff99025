//! Previews: how a drop gets its loans from a partition that has just fallen silent.
//!
//! A claim that is in the log holds the drop's key until its buyer's rows come, and every later claim
//! depends on it. A busy drop orders a claim of each partition sooner than a pause can be noticed. So
//! the rows must have left their home before the claim is ordered.
//!
//! 1. The gateway holds a claim until one replica of each lender has *previewed* its keys: it has read
//!    them, without locks (`sequencer/gateway/previews.rs`, `executor/running/previews.rs`). It first lets a
//!    trade that holds one of them finish, since that trade may be waiting for the silent partition.
//! 2. The answer passes that replica's dispatcher, which keeps the rows for a moment.
//! 3. If the partition falls silent, the dispatcher goes through the slices that followed each preview.
//!    They declare every write, so they tell whether a loan is the preview, plus what earlier loans to the
//!    same host have changed. If so, it sends the host a [`ProxyLoan`] (`sequencer/dispatch/proxy.rs`).
//! 4. The host adds those changes from the returns that it has sent (`executor/exchange/proxy_loans.rs`).
//!
//! Invariant: a proxy loan has the rows that the home lends in its turn. So it changes no outcome, nothing
//! is logged or agreed, and any of these messages may be lost.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Change, Epoch, PartitionId, Tenant, codec::Raw, log::Stamp, slice::LoanId, txn::Request,
};

/// What a loan can hold.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Lendable<'a> {
    Key(#[serde(borrow)] Raw<'a>),
    Record(Request),
}

/// One thing to preview, with who pays if that takes the disk, and the host that is to borrow it.
pub type WantedPreview<'a> = (Tenant, PartitionId, Lendable<'a>);

/// A key with its value, or a request that has no record.
pub type Previewed<'a> = (Lendable<'a>, Option<Raw<'a>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    /// It shows every write up to this epoch.
    pub complete: Epoch,
    /// It shows no write after this one.
    pub admitted: Stamp,
    /// A run of [`Previewed`]. Anything may have been left out.
    pub rows: Bytes,
}

/// A loan that a dispatcher has made in its home's place. It has no record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProxyLoan {
    pub id: LoanId,
    /// All its keys in order, as they were previewed.
    pub rows: Vec<Change>,
    /// The returns that may have changed those since, each with the key's place in `rows`. A key's are in log order.
    pub changed_by: Vec<(u8, LoanId)>,
}
