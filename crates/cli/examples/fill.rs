//! Founds a cluster whose stores already hold the benchmark's players.
//!
//! Loading terabytes through the API takes hours. Here each host builds its own replicas' stores, as a restore does.
//! The hosts need not meet, because the charter follows from the cluster file. So the cluster's secret is no secret,
//! and it is fit only for benchmarks.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, ensure};
use clap::Parser;
use lockstep_bench::Inventory;
use lockstep_executor::{Beginning, StoreBuilder};
use lockstep_membership::founding::Charter;
use lockstep_model::{Epoch, Genesis, NodeId, PartitionId, Placement, Secret, Slot};
use lockstep_platform::{ClusterFile, address::host_of};
use lockstep_storage::TableStore;

#[derive(Parser)]
struct Args {
    /// The folder for `lockstep node`. It must hold a cluster.toml from `lockstep plan`, which gets pinned
    #[arg(long)]
    dir: PathBuf,
    /// Only the nodes on this host
    #[arg(long)]
    host: Option<String>,
    /// As for `lockstep bench`
    #[arg(long)]
    players: u32,
    #[arg(long)]
    items: u16,
    #[arg(long)]
    item_bytes: Option<u32>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let path = args.dir.join(ClusterFile::NAME);
    let cluster = ClusterFile::load(&path)?;
    ensure!(cluster.founding.is_none(), "{} has founded a cluster already", path.display());
    let charter = charter_of(&cluster);
    let is_here = |&(name, _): &(NodeId, _)| {
        let host = cluster.node(name).map(|node| host_of(&node.api));
        args.host.is_none() || args.host.as_deref() == host
    };
    let here = Vec::from_iter(cluster.topology().nodes().zip(&charter.founders).filter(is_here));
    ensure!(!here.is_empty(), "{} has no node on that --host", path.display());
    for (name, &ticket) in here {
        let folder = args.dir.join(name.to_string());
        ensure!(!folder.exists(), "{} exists already", folder.display());
        let store = lockstep_node::make_founder(&cluster, name, &folder, &charter, ticket)?;
        if let NodeId::Replica(partition, _) = name {
            let rows = fill(&store.data_dir(), partition, &cluster, &charter.genesis, &args)?;
            println!("{name}: {rows} rows");
        }
    }
    Ok(ClusterFile::pin(&path, charter.founding())?)
}

fn charter_of(cluster: &ClusterFile) -> Charter {
    let seed = lockstep_model::Digest::of(&[cluster.to_text().as_bytes()]).short();
    let mut rng = fastrand::Rng::with_seed(seed);
    let secret = Secret(std::array::from_fn(|_| rng.u8(..)));
    let genesis = Genesis { epoch: Epoch(1), ..Genesis::empty(secret) };
    Charter { genesis, founders: cluster.nodes.iter().map(|_| rng.u64(..)).collect() }
}

fn fill(
    store: &Path,
    partition: PartitionId,
    cluster: &ClusterFile,
    genesis: &Genesis,
    args: &Args,
) -> Result<u64> {
    let placement = Placement::from(cluster.topology());
    let all = (0..args.players).map(|player| (Slot::of_tag(player.to_string().as_bytes()), player));
    let mut players =
        Vec::from_iter(all.filter(|it| placement.partition_of_slot(it.0) == partition));
    // Tags ascend by length and then by text, as numbers do.
    players.sort_unstable();

    let settings = cluster.settings().founded_on(genesis.clone());
    let mut builder = StoreBuilder::new(Arc::new(TableStore::open(store)?), &settings)?;
    let inventory = Inventory { items: args.items, item_bytes: args.item_bytes };
    for (_, player) in players {
        let mut rows = Vec::from_iter(inventory.rows(player));
        rows.sort_unstable();
        rows.iter().try_for_each(|(key, value)| builder.row(key, value))?;
    }
    let beginning = Beginning { stamp: genesis.stamp(), time: genesis.time, ..Default::default() };
    Ok(builder.finish(beginning, |_| unreachable!("no module is deployed"))?.rows)
}
