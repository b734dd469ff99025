//! The rows hash of the whole cluster, at those epochs in which every partition knows its own.

use std::collections::BTreeMap;

use lockstep_model::{Epoch, PartitionId, StateHash};

/// By partition. Each hash holds from its epoch until the next one's.
#[derive(Default)]
pub struct RowsHashes(BTreeMap<PartitionId, BTreeMap<Epoch, Option<StateHash>>>);

impl RowsHashes {
    /// Takes what a snapshot's head or the end of an epoch says.
    pub fn note(&mut self, partition: PartitionId, epoch: Epoch, hash: Option<StateHash>) {
        let known = self.0.entry(partition).or_default().entry(epoch).or_default();
        *known = known.or(hash);
    }

    /// Every partition's log must have been noted through `epoch`.
    pub fn at(&self, epoch: Epoch) -> Option<StateHash> {
        self.0.values().map(|hashes| *hashes.range(..=epoch).next_back()?.1).sum()
    }
}

#[test]
fn an_epoch_has_a_hash_only_if_every_partition_knows_its_own() {
    let mut hashes = RowsHashes::default();
    for (partition, epoch, hash) in
        [(0, 1, Some(1)), (1, 2, Some(10)), (1, 4, None), (1, 5, Some(20))]
    {
        hashes.note(PartitionId(partition), Epoch(epoch), hash.map(StateHash));
    }
    let found = [1, 2, 3, 4, 5].map(|epoch| hashes.at(Epoch(epoch)).map(|hash| hash.0));
    assert_eq!(found, [None, Some(11), Some(11), None, Some(21)]);
}
