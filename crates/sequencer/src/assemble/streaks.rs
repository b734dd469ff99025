//! Finds the [streaks](lockstep_model::streak) among a round's transactions, once their hosts and loans are known.

use lockstep_model::{
    PartitionId,
    codec::Raw,
    slice::Borrowing,
    txn::{Access, Txn},
};

use super::plan::CrossPartition;

/// A host counts each member as the size of the first, so none may be much larger once it is decoded.
const MAX_MEMBER_BYTES: usize = 512;
const MAX_ACCESSES: usize = 8;
const MAX_ARGUMENTS: usize = 8;

type Hosted<'a> = (&'a CrossPartition<'a>, &'a Borrowing);

/// Marks each transaction that needs the same of its host as the host's previous one.
pub fn mark(txns: &[CrossPartition], hosts: &mut [(PartitionId, Borrowing)]) {
    // By host.
    let mut latest: Vec<Option<usize>> = Vec::new();
    for (index, txn) in txns.iter().enumerate() {
        let (host, borrowing) = &hosts[index];
        latest.resize(latest.len().max(host.index() + 1), None);
        let before = latest[host.index()].replace(index).map(|at| (&txns[at], &hosts[at].1));
        hosts[index].1.is_in_streak = before
            .is_some_and(|before| are_alike(before, (txn, borrowing)) && fits((txn, borrowing)));
    }
}

#[inline]
fn own_accesses<'a>((txn, borrowing): Hosted<'a>) -> impl Iterator<Item = &'a Access<Raw<'a>>> {
    let all = txn.read_write_set.accesses.iter().zip(&borrowing.sources);
    all.filter(|(_, source)| source.is_none()).map(|(access, _)| access)
}

#[inline]
fn are_alike(one: Hosted, other: Hosted) -> bool {
    one.0.read_write_set.allowance == other.0.read_write_set.allowance
        && own_accesses(one).eq(own_accesses(other))
}

#[inline]
fn fits(hosted @ (CrossPartition { txn, read_write_set, .. }, borrowing): Hosted) -> bool {
    let accesses = &read_write_set.accesses;
    txn.len() <= MAX_MEMBER_BYTES
        && accesses.len() <= MAX_ACCESSES
        && accesses.iter().all(|access| !access.prefix && !access.is_deposit())
        && own_accesses(hosted).any(Access::is_write)
        && (read_write_set.request.is_none() || borrowing.source(accesses.len()).is_some())
        && borrowing.loans.iter().all(|used| !used.needs_lock)
        && Txn::count_arguments(txn).is_ok_and(|count| count <= MAX_ARGUMENTS)
}
