//! Keeps a resize from filling its targets. A replica cancels a move only once it is full, and by then it refuses callers too.

use anyhow::ensure;
use lockstep_client::{NodeReport, api::node::Group};
use lockstep_model::PartitionId;

/// A target keeps this part of its disk for its callers' writes.
const RESERVE_DIVISOR: u64 = 16;
const MAX_RESERVE_BYTES: u64 = 256 << 20;

/// Fails if some replica of `target` says that it cannot take so many more bytes, and keep its reserve.
pub fn check(reports: &[NodeReport], target: PartitionId, bytes: u64) -> anyhow::Result<()> {
    let own = reports.iter().filter(|it| it.node.group == Some(Group::Partition(target.0.into())));
    for NodeReport { node, status } in own {
        let counter = |name| status.as_ref().ok()?.counters.get(name).copied();
        let Some(room) = counter("disk_room_bytes") else { continue };
        let reserve =
            (counter("disk_size_bytes").unwrap_or(0) / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES);
        ensure!(
            room >= bytes + reserve,
            "{} has room for {} MB of rows, and needs {} MB to take more slots. Give it a larger \
             disk, or keep more partitions",
            node.name,
            room >> 20,
            (bytes + reserve) >> 20
        );
    }
    Ok(())
}
