//! What a reader of change logs and snapshots must know of a configuration, whatever its format.

use lockstep_model::{Config, PartitionId, Slot};

use crate::{Branch, Shape, StoredShape};

impl StoredShape {
    pub fn of(shape: &Shape, branch: Option<Branch>) -> StoredShape {
        let Shape { slot_owners, partitions, lanes } = shape.clone();
        StoredShape { slot_owners, partitions, lanes, branch }
    }

    pub fn into_shape(self) -> Shape {
        let StoredShape { slot_owners, partitions, lanes, .. } = self;
        Shape { slot_owners, partitions, lanes }
    }
}

impl Shape {
    pub fn of(config: &Config) -> Shape {
        let (placement, topology) = (&config.placement, config.placement.topology());
        Shape {
            slot_owners: placement.owners().iter().map(|owner| owner.0.into()).collect(),
            partitions: topology.all_partitions().map(|it| it.0.into()).collect(),
            lanes: topology.lanes.into(),
        }
    }

    pub fn owner(&self, slot: Slot) -> Option<PartitionId> {
        let at = usize::from(slot.0).checked_rem(self.slot_owners.len())?;
        Some(PartitionId(self.slot_owners[at] as u16))
    }

    pub fn hosts(&self) -> impl Iterator<Item = PartitionId> {
        self.partitions.iter().map(|&number| PartitionId(number as u16))
    }
}
