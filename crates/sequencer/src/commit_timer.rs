//! A lane leader's part in [timing sampled requests](lockstep_model::stages).
//!
//! A gateway hears nothing of a batch until an epoch covers it, so it cannot tell a slow lane from
//! a slow epoch log. For a batch that holds a sampled request, the lane's leader therefore tells the
//! gateway when the batch has committed, and how long that took.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{
    Time,
    log::{Batch, BatchId},
    message::Order,
    store::EntryId,
};

use crate::context::Context;

#[derive(Default)]
pub struct CommitTimer {
    /// Batches taken in this turn. They have no index until the group has been polled.
    taken: Vec<BatchId>,
    /// Oldest first, each with the log's last index in the turn that took it, and that turn's time.
    uncommitted: VecDeque<(BatchId, u64, Time)>,
}

impl CommitTimer {
    pub fn start(&mut self, batch: &Batch) {
        if batch.has_sampled_request() {
            self.taken.push(batch.id);
        }
    }

    /// How long the oldest timed batch has waited for its commit. Under load, nearly all are timed.
    pub fn waiting(&self, now: Time) -> Duration {
        self.uncommitted.front().map_or(Duration::ZERO, |&(_, _, taken_at)| now - taken_at)
    }

    /// Call it after polling the group. `committed` is `None` unless this sequencer is a leader
    /// that has committed in its own term, and otherwise the batches are left untimed.
    pub fn poll(&mut self, last: EntryId, committed: Option<EntryId>, context: &mut Context) {
        let now = context.now;
        self.uncommitted.extend(self.taken.drain(..).map(|id| (id, last.index, now)));
        let Some(committed) = committed else { return self.uncommitted.clear() };
        while let Some((batch, _, taken_at)) =
            self.uncommitted.pop_front_if(|(_, index, _)| *index <= committed.index)
        {
            context.send(batch.origin, Order::Committed { batch, took: now - taken_at });
        }
    }
}
