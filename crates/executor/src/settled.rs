//! A *settled* store: what a program leaves to that of the next format.
//!
//! Its checkpoint is of the pause before an upgrade, and its summary has no tasks, loans or sent log. So those may
//! change with every format. Any other store is marked as a mixture: its rows stay, and it fetches those that differ.

use lockstep_model::{
    Genesis, codec,
    store::{Fault, StateStore},
};

use crate::{
    checkpoint::{self, Summary, TRANSFER_IN_PROGRESS},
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
    checkpoint::replace_summary(store, codec::encode(&settled)).map(|()| true)
}

fn mark_as_mixture(store: &dyn StateStore) -> Result<(), Fault> {
    store.commit(&mut [(layout::SUMMARY, Some(TRANSFER_IN_PROGRESS))].into_iter())
}
