//! Tells a replica's snapshot from that of a copy of the cluster which answers at its address.
//!
//! Such a copy can have the cluster's identity, but is on another branch of the history than the sequencers.

use std::{collections::BTreeSet, time::Duration};

use lockstep_client::{Client, NodeReport, Snapshot};
use lockstep_model::{NodeId, history::Mark};

pub const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// The lots of the branches that the sequencers have been seen on.
#[derive(Default)]
pub struct KnownBranches(BTreeSet<u64>);

impl KnownBranches {
    pub fn note(&mut self, reports: &[NodeReport]) {
        let sequencers =
            reports.iter().filter(|it| matches!(it.node.name.parse(), Ok(NodeId::Sequencer(..))));
        let marks = sequencers.flat_map(|it| &it.status).flat_map(|it| it.mark.parse::<Mark>());
        self.0.extend(marks.map(|mark| mark.lot()));
    }

    /// Nodes of 0.2.0 may name no branch, and are believed.
    pub async fn include(&mut self, snapshot: &Snapshot, client: &Client) -> bool {
        let lot = snapshot.cursor().origin.unwrap_or_default().branch_lot;
        let fits = |known: &Self| lot == 0 || known.0.is_empty() || known.0.contains(&lot);
        if !fits(self) {
            // A branch may have begun since.
            self.note(&client.statuses(STATUS_TIMEOUT).await);
        }
        fits(self)
    }
}
