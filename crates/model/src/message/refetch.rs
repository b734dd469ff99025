//! A replica's questions for row sets that are late or old, and their answers.
//!
//! Row sets are late when a sequencer is overloaded, and then hundreds of replicas ask through it at once. So each
//! question and answer is an [`Errand`], which sequencers join and pass on like row sets, without decoding it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Watermark;
use crate::{
    NodeId, Zone,
    codec::{self, Raw},
    slice::LoanId,
};

/// A sequence of [`Errand`]s.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Errands(#[serde(with = "codec::shared")] pub Bytes);

/// From one replica to another: straight to a sibling, and otherwise through the sequencers in zone `via`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Errand<'a> {
    pub from: NodeId,
    pub to: NodeId,
    pub via: Zone,
    /// A [`Refetch`].
    #[serde(borrow)]
    body: Raw<'a>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refetch {
    /// `wanted` is ascending.
    Want {
        wanted: Vec<LoanId>,
        want: Want,
    },
    Resent(Resent),
}

/// How much a replica wants of the row sets that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Want {
    /// A few small ones, and offers of the others.
    Probe,
    /// All of them, or of a large one the fragment at this offset.
    From(u64),
}

/// The reply to [`Refetch::Want`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resent {
    /// As in a [`RowSetRun`](super::RowSetRun).
    #[serde(with = "codec::shared")]
    pub row_sets: Bytes,
    pub offers: Vec<Offered>,
    pub fragment: Option<Fragment>,
    /// One of those wanted that has been dropped, and the watermark that allowed it.
    pub gone: Option<(LoanId, Watermark)>,
}

/// A row set that can be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offered {
    pub id: LoanId,
    /// Its size, for which the receiver must have room.
    pub bytes: u64,
    /// Set if it comes in fragments, so that those from replicas that disagree are never joined.
    pub fingerprint: Option<u64>,
}

/// Some of the bytes of a large row set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    pub of: Offered,
    pub offset: u64,
    #[serde(with = "codec::shared")]
    pub bytes: Bytes,
}

impl Errands {
    pub fn iter(&self) -> impl Iterator<Item = Errand<'_>> {
        codec::each(&self.0)
    }
}

impl Errand<'_> {
    pub fn body(&self) -> Refetch {
        codec::decode(self.body.0).expect("a replica encoded this")
    }
}

impl Refetch {
    /// Appends it to a sequence of [`Errand`]s.
    pub fn append_to(&self, errands: &mut Vec<u8>, from: NodeId, (to, via): (NodeId, Zone)) {
        // Its length and then its encoding is how a [`Raw`] is encoded.
        codec::append(errands, &(from, to, via, codec::encoded_len(self), self));
    }

    pub fn alone(&self, from: NodeId, route: (NodeId, Zone)) -> Errands {
        let mut errands = Vec::new();
        self.append_to(&mut errands, from, route);
        Errands(errands.into())
    }
}
