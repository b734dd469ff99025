//! Takes a store from one format to the next.
//!
//! Tables and change logs outlast a format, so only the checkpoint's summary is converted. It states its own format,
//! and a replica converts it whenever it restores the checkpoint. So it does not matter when the store turns up, or
//! whether it had to be mended first.
//!
//! Only a checkpoint of the pause before the upgrade can go on, and it has no tasks. Its *settled* summary has no loans
//! or sent log either. A replica with any other checkpoint fetches a sibling's.
//!
//! Invariant: conversion changes a store only to give it a summary that it can run on.

use lockstep_model::{
    Genesis,
    codec::Malformed,
    store::{Fault, StateStore},
};

pub use crate::{
    changes::Recording,
    checkpoint::{Label, Summary},
    exchange::{Holding, SentLog},
    moves::{Cursor, Moving},
    schedule::Sums,
    state::{Kept, RecordShares, RecordTotals},
};
use crate::{
    checkpoint::{self, TRANSFER_IN_PROGRESS},
    state::layout,
};

/// Decodes the summary of an earlier format, or gives `None` if that cannot go on.
pub type ReadEarlier = fn(&[u8]) -> Result<Option<Summary>, Malformed>;

/// For a store that no earlier program can have written.
pub const NO_EARLIER_FORMAT: ReadEarlier = |_| Ok(None);

/// Spares the next format's program the loans of a stopped replica's store. False if it has missed the pause.
pub fn settle(store: &dyn StateStore, genesis: &Genesis) -> Result<bool, Fault> {
    let Some(summary) = checkpoint::stored_summary(store)? else { return Ok(false) };
    let is_settled = store_settled(store, genesis, summary)?;
    if !is_settled {
        store.commit(&mut [(layout::SUMMARY, Some(TRANSFER_IN_PROGRESS))].into_iter())?;
    }
    Ok(is_settled)
}

/// Converts the store if it has an earlier format. One that cannot go on in the era of this genesis stays as it is.
pub(crate) fn convert(
    store: &dyn StateStore,
    genesis: &Genesis,
    read_earlier: ReadEarlier,
) -> Result<(), Fault> {
    if checkpoint::has_earlier_format(store)?
        && let Some(summary) = checkpoint::summary_of_any_format(store, read_earlier)?
        && store_settled(store, genesis, summary)?
    {
        tracing::info!("converted the checkpoint of an earlier format");
    }
    Ok(())
}

fn store_settled(
    store: &dyn StateStore,
    genesis: &Genesis,
    summary: Summary,
) -> Result<bool, Fault> {
    let bridge = summary.config.as_ref().and_then(|it| genesis.bridge(summary.admitted.epoch, it));
    if bridge.is_none() || !summary.tasks.is_empty() {
        return Ok(false);
    }
    // Nobody will ask for a loan again: a replica either has run every task, or fetches its state.
    let settled = Summary { holdings: Vec::new(), sent_log: Default::default(), ..summary };
    checkpoint::replace_summary(store, settled.encode()).map(|()| true)
}
