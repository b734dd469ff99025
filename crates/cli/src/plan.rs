//! `lockstep plan`: lays a cluster out over real machines.
//!
//! Each zone holds one copy of everything, and each host belongs to one zone. So the loss of any
//! host, or of a whole zone, leaves every group its majority.
//!
//! A replica exchanges most of its frames with the sequencer of its zone that feeds it. *Beside* that
//! sequencer, those frames never reach the network, so this layout is preferred. It needs large
//! hosts. Small hosts keep the replicas *apart*, where they cannot take a sequencer's processor.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::ensure;
use lockstep_model::{NodeId, Topology, Zone};
use lockstep_platform::ClusterFile;
use serde_json::json;

use crate::{
    exit::Exit,
    output::{at_most, say, table},
    shape::{DEFAULT_PORT, Shape},
};

/// From docs/sizing.md. Replicas share cores well, because few of them are busy at once.
const SEQUENCER_CORES: usize = 4;
const REPLICAS_PER_CORE: usize = 5;

/// Write a cluster file for real machines
#[derive(clap::Args)]
#[command(after_help = "\
Hosts are dealt into three zones in turn: the 1st, 4th, 7th... are zone 0. Each zone gets one copy of
everything, so list them in that order by rack or data centre. Sequencers go to the first hosts.

Replicas go beside the sequencer that feeds them if --host-cores and --host-memory-mb say that the
hosts are large enough. Otherwise they go to the remaining hosts, unless those are so few that they
would be fuller still. docs/sizing.md says how to choose.

Example:
  lockstep plan --partitions 8 a1 b1 c1 a2 b2 c2
  lockstep certs              # says which files each host needs, beside cluster.toml
  ssh a1 lockstep node --cluster cluster.toml --dir /var/lib/lockstep --name seq-0-0
  lockstep init --endpoint a1:7400   # once, when every node runs. It adds a line to cluster.toml
  scp cluster.toml a1:               # and to every other host. The nodes need no restart")]
pub struct Args {
    /// Names or addresses, at least three, by which the machines and their clients reach them
    #[arg(value_name = "HOST", required = true, value_delimiter = ',')]
    hosts: Vec<String>,
    #[command(flatten)]
    shape: Shape,
    /// Where the replicas go [default: by the size and number of the hosts]
    #[arg(long, value_name = "WHERE")]
    replicas: Option<Layout>,
    #[command(flatten)]
    host: HostSize,
    /// The first port on each host. Each node takes two
    #[arg(long, value_name = "P", default_value_t = DEFAULT_PORT)]
    port: u16,
    /// The file to create
    #[arg(long, value_name = "FILE", default_value = ClusterFile::NAME)]
    out: PathBuf,
    /// Print each host's nodes as JSON, for scripts
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Layout {
    /// On the host of the sequencer that feeds them
    Beside,
    /// On hosts that have no sequencer
    Apart,
}

#[derive(Clone, Copy, Default, clap::Args)]
struct HostSize {
    /// The cores of each host
    #[arg(long, value_name = "N")]
    host_cores: Option<usize>,
    /// The memory of each host. A plan whose budgets add up to more is refused
    #[arg(long, value_name = "MB")]
    host_memory_mb: Option<usize>,
}

/// Each node's memory budget.
type BudgetMb<'a> = &'a dyn Fn(NodeId) -> usize;

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let (out, topology) = (args.out.display(), args.shape.topology());
    ensure!(
        !args.out.exists(),
        "{out} exists, and a new plan is a new cluster that cannot use the old one's data: \
         remove the file, or choose another --out"
    );
    let file_for = |layout| {
        let homes = homes(topology, &args.hosts, layout)?;
        let mut file = ClusterFile::on_hosts(topology, &homes, args.port)?;
        args.shape.tune(&mut file)?;
        anyhow::Ok((homes, file))
    };
    // The budgets are the same in both layouts, and this one is always possible.
    let (_, draft) = file_for(Layout::Beside)?;
    let budget_mb = |node| draft.settings_of(node).memory.budget_bytes >> 20;
    let layout =
        args.replicas.unwrap_or_else(|| choose(topology, &args.hosts, args.host, &budget_mb));
    let (homes, file) = file_for(layout)?;
    let memory_mb = max_per_host(topology, &homes, &budget_mb);
    ensure!(
        args.host.host_memory_mb.is_none_or(|has| memory_mb <= has),
        "the memory budgets on the fullest host add up to {memory_mb} MB, which is more than \
         --host-memory-mb: lower --memory-mb, or name more hosts"
    );
    file.save(&args.out)?;

    let mut nodes = BTreeMap::<_, Vec<_>>::new();
    for (node, host) in topology.nodes().zip(&homes) {
        nodes.entry(host).or_default().push(node.to_string());
    }
    let unused: Vec<_> = args.hosts.iter().filter(|host| !nodes.contains_key(host)).collect();
    if args.json {
        say(json!({
            "endpoint": file.nodes[0].api,
            "hosts": nodes,
            "replicas": if layout == Layout::Beside { "beside" } else { "apart" },
            "max_host_memory_mb": memory_mb,
            "unused": unused,
        }));
        return Ok(Exit::Done);
    }
    let lines = nodes.iter().map(|(host, nodes)| format!("{host}\t{}", nodes.join(" ")));
    table(["HOST\tNODES".into()].into_iter().chain(at_most(40, lines.collect())));
    say(match layout {
        Layout::Beside => "\nReplicas are beside their sequencer. Give it a DIR on its own disk.",
        Layout::Apart => "\nReplicas are on hosts of their own.",
    });
    say(format_args!("The memory budgets on the fullest host add up to {memory_mb} MB."));
    if let Some(first) = unused.first() {
        let (count, all) = (unused.len(), args.hosts.len());
        say(format_args!("The plan leaves {count} of {all} hosts unused, beginning with {first}."));
    }
    say(format_args!("\nMake its certificates:  lockstep certs --cluster {out}"));
    say(format_args!("Copy {out} and those to every host, and there run for each of its nodes:"));
    say(format_args!("  lockstep node --cluster {out} --dir DIR --name NODE"));
    say(format_args!(
        "When all of them run, found the cluster, once:  lockstep init --endpoint {} --cluster {out}",
        file.nodes[0].api
    ));
    say(format_args!("That adds a line to {out}. Copy the file to every host again."));
    Ok(Exit::Done)
}

/// Beside, unless the hosts may be too small for that and the other layout asks less of them.
fn choose(topology: Topology, hosts: &[String], size: HostSize, budget_mb: BudgetMb) -> Layout {
    let [Ok(beside), Ok(apart)] =
        [Layout::Beside, Layout::Apart].map(|it| homes(topology, hosts, it))
    else {
        return Layout::Beside;
    };
    let core_shares = |node| match node {
        NodeId::Sequencer(..) => SEQUENCER_CORES * REPLICAS_PER_CORE,
        NodeId::Replica(..) => 1,
    };
    let cores = max_per_host(topology, &beside, &core_shares).div_ceil(REPLICAS_PER_CORE);
    let memory_mb = max_per_host(topology, &beside, budget_mb);
    let is_large_enough = match (size.host_cores, size.host_memory_mb) {
        (None, None) => false,
        (has_cores, has_mb) => {
            has_cores.is_none_or(|has| cores <= has) && has_mb.is_none_or(|has| memory_mb <= has)
        }
    };
    if is_large_enough || memory_mb <= max_per_host(topology, &apart, budget_mb) {
        Layout::Beside
    } else {
        Layout::Apart
    }
}

/// The most that the nodes of any one host need together.
fn max_per_host(topology: Topology, homes: &[String], need: &dyn Fn(NodeId) -> usize) -> usize {
    let mut needs = BTreeMap::<_, usize>::new();
    for (node, host) in topology.nodes().zip(homes) {
        *needs.entry(host).or_default() += need(node);
    }
    needs.into_values().max().unwrap_or(0)
}

/// The host of each of the topology's nodes.
fn homes(topology: Topology, hosts: &[String], layout: Layout) -> anyhow::Result<Vec<String>> {
    let (zones, lanes) = (Zone::ALL.len(), usize::from(topology.lanes));
    ensure!(hosts.len() >= zones, "name three hosts or more; for one machine, use `lockstep up`");
    let mut seen = BTreeSet::new();
    for host in hosts {
        ensure!(seen.insert(host), "the host `{host}` is listed twice");
    }
    let min_hosts = zones * (lanes + 1);
    ensure!(
        layout == Layout::Beside || hosts.len() >= min_hosts,
        "--replicas apart needs {min_hosts} hosts or more: one for each sequencer, and one in \
         each zone for the replicas"
    );
    let by_zone = Zone::ALL.map(|zone| Vec::from_iter(hosts[zone.index()..].iter().step_by(zones)));
    let home = |node: NodeId| {
        let hosts = &by_zone[node.zone().index()];
        let (hosts, turn) = match (node, layout) {
            (NodeId::Sequencer(lane, _), _) => (&hosts[..], lane.index()),
            (NodeId::Replica(partition, _), Layout::Beside) => {
                (&hosts[..], topology.dispatcher_of(partition).index())
            }
            (NodeId::Replica(partition, _), Layout::Apart) => (&hosts[lanes..], partition.0.into()),
        };
        hosts[turn % hosts.len()].clone()
    };
    Ok(topology.nodes().map(home).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLEET: Topology = Topology { partitions: 200, lanes: 10 };

    fn hosts(count: usize) -> Vec<String> {
        (0..count).map(|host| host.to_string()).collect()
    }

    fn placed(topology: Topology, count: usize, layout: Layout) -> BTreeMap<NodeId, usize> {
        let homes = homes(topology, &hosts(count), layout).unwrap();
        let placed = topology.nodes().zip(homes.iter().map(|host| host.parse().unwrap()));
        placed.inspect(|(node, host)| assert_eq!(host % 3, node.zone().index())).collect()
    }

    #[test]
    fn apart_every_host_is_used_in_its_own_zone_and_a_sequencer_shares_with_nobody() {
        for count in 9..=30 {
            let placed = placed(Topology { partitions: 8, lanes: 2 }, count, Layout::Apart);
            assert_eq!(placed.values().collect::<BTreeSet<_>>().len(), count);
            assert_eq!(placed.values().filter(|&&host| host < 6).count(), 6);
            assert!(
                placed.iter().all(|(node, &host)| matches!(node, NodeId::Replica(..)) || host < 6)
            );
        }
    }

    #[test]
    fn beside_every_replica_is_on_the_host_of_the_sequencer_that_feeds_it() {
        for count in 3..=40 {
            let placed = placed(FLEET, count, Layout::Beside);
            assert_eq!(placed.values().collect::<BTreeSet<_>>().len(), count.min(30));
            for (node, host) in &placed {
                if let &NodeId::Replica(partition, zone) = node {
                    let sequencer = NodeId::Sequencer(FLEET.dispatcher_of(partition), zone);
                    assert_eq!(placed[&sequencer], *host);
                }
            }
        }
        let homes = homes(FLEET, &hosts(30), Layout::Beside).unwrap();
        assert_eq!(max_per_host(FLEET, &homes, &|_| 1), 21);
    }

    #[test]
    fn replicas_go_beside_when_the_hosts_are_large_or_few() {
        let budget_mb = |node| if matches!(node, NodeId::Sequencer(..)) { 8192 } else { 4096 };
        for (count, host_cores, host_memory_mb, expected) in [
            (30, None, None, Layout::Beside),
            (30, Some(4), None, Layout::Beside),
            (33, None, None, Layout::Beside),
            (230, None, None, Layout::Apart),
            (230, Some(8), None, Layout::Beside),
            (230, Some(7), None, Layout::Apart),
            (230, Some(8), Some(88 << 10), Layout::Beside),
            (230, Some(8), Some(64 << 10), Layout::Apart),
        ] {
            let size = HostSize { host_cores, host_memory_mb };
            let layout = choose(FLEET, &hosts(count), size, &budget_mb);
            assert_eq!(layout, expected, "{count} hosts of {host_cores:?}, {host_memory_mb:?}");
        }
    }
}
