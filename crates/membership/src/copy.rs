//! A node's copy of the table of tokens, and how the catalog overrules a false one.
//!
//! # The problem
//!
//! [Gossip](crate::gossip) takes the copy with the highest version for the newest. A checksum keeps
//! out a damaged copy, but not one that is whole and false, such as one from an earlier history of
//! the cluster. If such a copy claimed a high version, no later change would ever be believed.
//!
//! # The idea
//!
//! A true copy exists only once the catalog holds it. So if a sequencer first notes which copies its
//! neighbours and itself hold ([`TableCopy::take_claims`]), and then reads the catalog, every noted copy
//! that differs from the catalog's table is either older or false. Its holder is given the catalog's
//! table, whatever version it claims ([`TableCopy::judge`]). Copies are told apart by [`TableStamp`].
//!
//! The copies of all nodes can also be old together, after a power cut or a restore, and gossip cannot
//! tell. So a copy is *checked* only once this process has read the catalog, or has found that its
//! copy equals a checked one. A node serves only status and recovery until then.
//!
//! # The invariants
//!
//! - A true copy is replaced only by a later true one, or by a false one that revives no token.
//! - A copy that has been found false is not taken from gossip again, so the correction settles.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt::Display,
    mem,
    sync::Arc,
};

use bytes::Bytes;
use lockstep_model::{
    Digest, NodeId,
    message::{TableStamp, Tokens},
};

/// One that is forgotten while some node still holds it is only overruled once more.
const MAX_FALSE_COPIES: usize = 1024;

/// What the rules need to know of a table of tokens.
pub trait Versioned: Sized {
    type Error: Display;

    fn version(&self) -> u64;
    fn encode(&self) -> Bytes;
    fn decode(bytes: &[u8]) -> Result<Self, Self::Error>;

    /// Whether a token that `earlier` shows to be revoked is in force here. No change does that.
    fn revives(&self, earlier: &Self) -> bool;

    fn stamp(&self) -> TableStamp {
        TableStamp { version: self.version(), digest: Digest::of(&[&self.encode()]) }
    }
}

pub struct TableCopy<Table> {
    table: Arc<Table>,
    stamp: TableStamp,
    is_checked: bool,
    false_copies: VecDeque<TableStamp>,
    /// What each neighbour has last said that it holds, since the claims were last taken.
    claims: BTreeMap<NodeId, TableStamp>,
    /// The latest [`Tokens::Overruled`] for each neighbour, until it is sent.
    verdicts: BTreeMap<NodeId, Tokens>,
}

/// Copies that existed before a read of the catalog began.
pub struct Claims {
    own: TableStamp,
    neighbours: BTreeMap<NodeId, TableStamp>,
}

impl<Table: Versioned> TableCopy<Table> {
    pub fn new(table: Table) -> TableCopy<Table> {
        let (is_checked, false_copies, claims, verdicts) = Default::default();
        let stamp = table.stamp();
        TableCopy { stamp, table: table.into(), is_checked, false_copies, claims, verdicts }
    }

    pub fn table(&self) -> &Arc<Table> {
        &self.table
    }

    pub fn stamp(&self) -> TableStamp {
        self.stamp
    }

    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    /// A neighbour's checked copy has this stamp.
    pub(crate) fn note_checked(&mut self, stamp: TableStamp) {
        self.is_checked |= self.stamp == stamp;
    }

    /// Takes in a table that the catalog is known to have held. A copy that revives one of its
    /// revoked tokens is older or false, and gives way.
    pub fn adopt(&mut self, truth: Table) {
        if self.table.revives(&truth) {
            self.overrule(self.stamp, truth)
        } else {
            self.offer(truth)
        }
    }

    /// Takes in a neighbour's table, if that can be a later version of this one.
    pub(crate) fn offer(&mut self, table: Table) {
        if table.version() > self.stamp.version
            && !table.revives(&self.table)
            && !self.false_copies.contains(&table.stamp())
        {
            self.replace(table);
        }
    }

    /// Call this before the catalog is read, and give the result to [`TableCopy::judge`].
    pub fn take_claims(&mut self) -> Claims {
        Claims { own: self.stamp, neighbours: mem::take(&mut self.claims) }
    }

    /// `truth` is what the catalog held at some time after the claims were taken.
    pub fn judge(&mut self, Claims { own, neighbours }: Claims, truth: Table) {
        let (true_stamp, encoded) = (truth.stamp(), truth.encode());
        self.false_copies.retain(|&stamp| stamp != true_stamp);
        for (holder, stamp) in neighbours.into_iter().filter(|&(_, stamp)| stamp != true_stamp) {
            self.verdicts.insert(holder, Tokens::Overruled { stamp, table: encoded.clone() });
            self.note_if_false(stamp, true_stamp);
        }
        self.overrule(own, truth);
        self.is_checked = true;
    }

    pub fn take_verdicts(&mut self) -> impl Iterator<Item = (NodeId, Tokens)> + use<Table> {
        mem::take(&mut self.verdicts).into_iter()
    }

    pub(crate) fn note_claim(&mut self, holder: NodeId, stamp: TableStamp) {
        self.claims.insert(holder, stamp);
    }

    /// The catalog held `truth` at some time after the copy with `stamp` existed.
    pub(crate) fn overrule(&mut self, stamp: TableStamp, truth: Table) {
        self.note_if_false(stamp, truth.stamp());
        // Any other copy may be later than the read.
        if self.stamp == stamp { self.replace(truth) } else { self.adopt(truth) }
    }

    fn note_if_false(&mut self, stamp: TableStamp, true_stamp: TableStamp) {
        let is_false = stamp != true_stamp && stamp.version >= true_stamp.version;
        if is_false && !self.false_copies.contains(&stamp) {
            self.false_copies.truncate(MAX_FALSE_COPIES - 1);
            self.false_copies.push_front(stamp);
        }
    }

    fn replace(&mut self, table: Table) {
        (self.stamp, self.table) = (table.stamp(), table.into());
    }
}
