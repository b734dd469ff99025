//! Keeps a resize from filling its targets. A replica cancels a move only once it is full, and by then it refuses callers too.

use std::collections::BTreeMap;

use anyhow::ensure;
use lockstep_client::{NodeReport, api::node::Group};
use lockstep_model::{
    Config, PartitionId, Slot, balance::RESERVE_BYTES, moves::Move, resize::Goal,
    slot_weights::SlotUse,
};

/// A target keeps this part of its disk for its callers' writes.
const RESERVE_DIVISOR: u64 = 16;

/// What a plan asks of the disks.
pub struct Demand {
    /// By slot.
    uses: Vec<SlotUse>,
    /// The bytes that each partition gets, less those that it gives away.
    gains: BTreeMap<PartitionId, i64>,
}

impl Demand {
    pub fn new(config: &Config, goal: &Goal, uses: Vec<SlotUse>) -> Demand {
        let mut demand = Demand { uses, gains: BTreeMap::new() };
        for ((source, target), slots) in goal.left(config) {
            let bytes = demand.bytes_of(slots.into_iter()).cast_signed();
            *demand.gains.entry(source).or_default() -= bytes;
            *demand.gains.entry(target).or_default() += bytes;
        }
        demand
    }

    /// Fails if some partition would grow into its reserve.
    pub fn check_plan(&self, reports: &[NodeReport]) -> anyhow::Result<()> {
        self.gains.iter().filter(|it| *it.1 > 0).try_for_each(|(&target, gain)| {
            check(reports, target, |reserve| reserve + gain.cast_unsigned())
        })
    }

    /// Fails if the move's target has lost its reserve. One that the plan relieves may have had none, so it
    /// only needs room for twice the move's estimate.
    pub fn check_move(&self, reports: &[NodeReport], begun: &Move) -> anyhow::Result<()> {
        let is_relieved = self.relieves(begun.target);
        let enough = if is_relieved { 2 * self.bytes_of(begun.slots.iter()) } else { u64::MAX };
        check(reports, begun.target, |reserve| reserve.min(enough))
    }

    /// Whether the plan makes the partition smaller.
    pub fn relieves(&self, partition: PartitionId) -> bool {
        self.gains.get(&partition).is_some_and(|&gain| gain < 0)
    }

    fn bytes_of(&self, slots: impl Iterator<Item = Slot>) -> u64 {
        slots.map(|slot| self.uses[usize::from(slot.0)].bytes).sum()
    }
}

/// Fails if some replica of `target` says that it has less room than `needed` makes of its reserve.
fn check(
    reports: &[NodeReport],
    target: PartitionId,
    needed: impl Fn(u64) -> u64,
) -> anyhow::Result<()> {
    let own = reports.iter().filter(|it| it.node.group == Some(Group::Partition(target.0.into())));
    for NodeReport { node, status } in own {
        let counter = |name| status.as_ref().ok()?.counters.get(name).copied();
        let Some(room) = counter("disk_room_bytes") else { continue };
        let reserve =
            (counter("disk_size_bytes").unwrap_or(0) / RESERVE_DIVISOR).min(RESERVE_BYTES);
        ensure!(
            room >= needed(reserve),
            "{} has room for {} MB of rows, and needs {} MB to take more slots. Give it a larger \
             disk, or keep more partitions",
            node.name,
            room >> 20,
            needed(reserve) >> 20
        );
    }
    Ok(())
}
