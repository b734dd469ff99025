//! Has the old program finish its logs, so that every store is exactly the cluster's last state.
//!
//! No client can reach the nodes, so a read through a sequencer is ordered after all that its lane
//! will ever run. Once every replica has completed the latest of those reads, nothing changes any
//! more. The replicas may then stop at different epochs.
//!
//! Invariant: a store counts as drained only on the word of its own checkpoint, which must be past
//! that read, have no unfinished work, and have the same hash as its siblings'.

mod copies;
mod nodes;

use std::collections::BTreeMap;

use anyhow::{Context, bail};
pub use copies::{copy_of, remove_note};
use lockstep_model::{NodeId, PartitionId};
use lockstep_platform::ClusterFile;
use nodes::OldNodes;

use crate::{
    Job, Old, check_siblings,
    folders::{Host, Node},
    meeting::Meeting,
    old::{Drained, Format},
    rocksdb::ReaderFailed,
};

/// A replica that is told to stop gives its last checkpoint only two seconds.
const MAX_ATTEMPTS: usize = 5;

/// Gives the state of every replica of the cluster. `lot` is random, and the same on all hosts.
pub async fn drain(
    job: &Job,
    cluster: &ClusterFile,
    host: &Host,
    old @ Old { format, .. }: Old,
    lot: u64,
    meeting: &mut Meeting,
) -> anyhow::Result<BTreeMap<NodeId, Drained>> {
    job.reader.check(format)?;
    (job.report)(&format!("copying the logs of format {format}"));
    let copies = copies::make(job, cluster, host, old, lot)?;
    let everyone = || host.nodes.iter().map(|node| (node.name, ()));
    for _ in 0..MAX_ATTEMPTS {
        let mut last_epoch = 0;
        if let Some(program) = &job.old_program {
            (job.report)("starting the old program");
            let mut nodes = OldNodes::start(job, program, host, &copies)?;
            meeting.during(nodes.await_serving()).await?;
            meeting.share(everyone()).await?;

            (job.report)("finishing the logs");
            let reads = meeting.during(nodes.read_through_each_sequencer()).await?;
            last_epoch = meeting.share(reads).await?.into_values().fold(0, u64::max);
            meeting.during(nodes.await_checkpoints(last_epoch)).await?;
            // Until now, any replica may have needed a loan from any other.
            meeting.share(everyone()).await?;

            (job.report)("stopping the old program");
            meeting.during(nodes.stop_replicas()).await?;
            meeting.share(everyone()).await?;
        }
        let replicas = host.nodes.iter().filter(|it| matches!(it.name, NodeId::Replica(..)));
        let states = replicas.map(|node| Ok((node.name, inspect(job, node, format, last_epoch)?)));
        let states = meeting.share(states.collect::<anyhow::Result<Vec<_>>>()?).await?;
        let drained = states.into_iter().map(|(name, state)| Some((name, state?)));
        if let Some(drained) = drained.collect::<Option<BTreeMap<_, _>>>() {
            check_siblings(&drained, |it| it.hash)
                .context("the data is damaged: run `lockstep verify` with the old program")?;
            return Ok(drained);
        }
    }
    bail!("some replica had unfinished work each time that the old program stopped")
}

fn inspect(
    job: &Job,
    node: &Node,
    format: Format,
    last_epoch: u64,
) -> anyhow::Result<Option<Drained>> {
    let is_partition_0 = matches!(node.name, NodeId::Replica(PartitionId(0), _));
    let drained = job.reader.open(&copy_of(node), format).and_then(|it| it.drained(is_partition_0));
    Ok(drained.map_err(|error| blame(error, node))?.filter(|it| it.epoch >= last_epoch))
}

/// Explains an error in reading the node's old store.
pub fn blame(error: anyhow::Error, node: &Node) -> anyhow::Error {
    if error.is::<ReaderFailed>() {
        return error.context(format!("cannot read {}", node.folder.display()));
    }
    error.context(damaged(node))
}

pub fn damaged(node: &Node) -> String {
    format!(
        "{} is damaged. If the rest of its group is sound, move what it holds elsewhere and run this \
         command again, which then takes the data from the group",
        node.folder.display()
    )
}
