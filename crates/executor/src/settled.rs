//! A *settled* store: what a program leaves to that of the next format.
//!
//! Its checkpoint is of the pause before an upgrade, and its summary has no tasks, loans or sent log. So those may
//! change with every format. Any other store is marked as a mixture: its replica fetches a sibling's.

use lockstep_model::{
    Genesis, codec,
    store::{Fault, StateStore},
};

pub use crate::{
    changes::Recording,
    checkpoint::{Label, Summary},
    moves::{Cursor, Moving},
    schedule::Sums,
    state::{Kept, RecordShares, RecordTotals},
};
use crate::{
    checkpoint::{self, TRANSFER_IN_PROGRESS},
    state::layout,
};

/// Prepares a stopped replica's store for the era of this genesis. False if it has missed the pause.
pub fn settle(store: &dyn StateStore, genesis: &Genesis) -> Result<bool, Fault> {
    let Some(summary) = checkpoint::stored_summary(store)? else { return Ok(false) };
    let Some(config) = &summary.config else { return mark_as_mixture(store).map(|()| false) };
    if genesis.bridge(summary.admitted.epoch, config).is_none() || !summary.tasks.is_empty() {
        return mark_as_mixture(store).map(|()| false);
    }
    // Nobody will ask for a loan again: a replica either has run every task, or fetches its state.
    let settled = Summary { holdings: Vec::new(), sent_log: Default::default(), ..summary };
    checkpoint::replace_summary(store, settled.encode()).map(|()| true)
}

/// The encoded summary of the stored checkpoint, if there is one and an earlier format's program has written it.
pub fn previous_summary(store: &dyn StateStore) -> Result<Option<Vec<u8>>, Fault> {
    let label = store.get(layout::SUMMARY)?.filter(|it| **it != *TRANSFER_IN_PROGRESS);
    let summary = label.map(|it| Label::decode(&it)?.read_summary(store)).transpose()?;
    Ok(summary.filter(|it| codec::decode::<u32>(it).ok() != Some(codec::FORMAT_VERSION)))
}

/// Stores that summary as it has been converted. Without one, the replica fetches its state.
pub fn accept(store: &dyn StateStore, summary: Option<Summary>) -> Result<(), Fault> {
    match summary {
        Some(summary) => checkpoint::replace_summary(store, summary.encode()),
        None => mark_as_mixture(store),
    }
}

fn mark_as_mixture(store: &dyn StateStore) -> Result<(), Fault> {
    store.commit(&mut [(layout::SUMMARY, Some(TRANSFER_IN_PROGRESS))].into_iter())
}
