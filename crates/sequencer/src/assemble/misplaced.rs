//! Local transactions that were sent to a partition which has since handed one of their slots over.
//!
//! A gateway routes a local transaction before it is ordered, and other lanes never see it. So it cannot be
//! planned anew. It runs as a no-op instead, like a copy that has missed its deadline, and its gateway sends another.
//! So does one whose token has been [revoked](lockstep_model::revoked).
//!
//! Invariant: a transaction takes effect only on the partitions that own its slots in its epoch.

use lockstep_model::{
    Config, PartitionId, Slot, codec,
    log::{LocalSection, Section},
    slice::Envelope,
    txn::Outline,
};

/// Adds each transaction of a section to `locals`, as expired unless `home` owns all its slots and its token is in force.
#[cold]
pub fn split(
    (first, section): (Envelope, Section),
    home: PartitionId,
    Config { placement, revoked, .. }: &Config,
    locals: &mut Vec<(Envelope, LocalSection)>,
) {
    let mut rest = &section.txns[..];
    for mut envelope in (0..section.count).map(|place| first.plus(place)) {
        let start = section.txns.len() - rest.len();
        let txn = codec::take(&mut rest).expect("a sequencer encoded this");
        let outline: Outline = codec::decode(txn).expect("a sequencer encoded this");
        let keys = outline.accesses.iter().map(|access| Slot::of_key(access.0));
        let mut slots = keys.chain(outline.request.map(|request| request.slot));
        envelope.expired |= slots.any(|slot| placement.partition_of_slot(slot) != home);
        envelope.expired |= revoked.contains(outline.tenant);
        let txns = section.txns.slice(start..section.txns.len() - rest.len());
        locals.push((envelope, Section { first_ordinal: envelope.ordinal, count: 1, txns }.into()));
    }
}
