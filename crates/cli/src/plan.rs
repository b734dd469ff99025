//! `lockstep plan`: lays a cluster out over real machines.
//!
//! Each zone holds one copy of everything, and each host belongs to one zone. So the loss of any
//! host, or of a whole zone, leaves every group its majority.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::ensure;
use lockstep_model::{Topology, Zone};
use lockstep_platform::ClusterFile;
use serde_json::json;

use crate::{
    exit::Exit,
    output::{at_most, say, table},
    shape::{DEFAULT_PORT, Shape},
};

/// Write a cluster file for real machines
#[derive(clap::Args)]
#[command(after_help = "\
Hosts are dealt into three zones in turn: the 1st, 4th, 7th... are zone 0. Each zone gets one copy of
everything, so list them in that order by rack or data centre. Sequencers go to the first hosts.

Example:
  lockstep plan --partitions 8 a1 b1 c1 a2 b2 c2
  lockstep certs              # says which files each host needs, beside cluster.toml
  ssh a1 lockstep node --cluster cluster.toml --dir /var/lib/lockstep --name seq-0-0")]
pub struct Args {
    /// Names or addresses, at least three, by which the machines and their clients reach them
    #[arg(value_name = "HOST", required = true, value_delimiter = ',')]
    hosts: Vec<String>,
    #[command(flatten)]
    shape: Shape,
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

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let (out, topology) = (args.out.display(), args.shape.topology());
    ensure!(
        !args.out.exists(),
        "{out} exists, and a new plan is a new cluster that cannot use the old one's data: \
         remove the file, or choose another --out"
    );
    let homes = homes(topology, &args.hosts)?;
    let mut file = ClusterFile::on_hosts(topology, &homes, args.port)?;
    args.shape.tune(&mut file.settings)?;
    file.save(&args.out)?;

    let mut nodes = BTreeMap::<_, Vec<_>>::new();
    for (node, host) in topology.nodes().zip(&homes) {
        nodes.entry(host).or_default().push(node.to_string());
    }
    if args.json {
        say(json!({ "endpoint": file.nodes[0].api, "hosts": nodes }));
    } else {
        let lines = nodes.iter().map(|(host, nodes)| format!("{host}\t{}", nodes.join(" ")));
        table(["HOST\tNODES".into()].into_iter().chain(at_most(40, lines.collect())));
        say(format_args!("\nMake its certificates:  lockstep certs --cluster {out}"));
        say(format_args!(
            "Copy {out} and those to every host, and there run for each of its nodes:"
        ));
        say(format_args!("  lockstep node --cluster {out} --dir DIR --name NODE"));
    }
    Ok(Exit::Done)
}

/// The host of each of the topology's nodes.
fn homes(topology: Topology, hosts: &[String]) -> anyhow::Result<Vec<String>> {
    let zones = Zone::ALL.len();
    ensure!(hosts.len() >= zones, "name three hosts or more; for one machine, use `lockstep up`");
    let mut seen = BTreeSet::new();
    for host in hosts {
        ensure!(seen.insert(host), "the host `{host}` is listed twice");
    }
    let mut turns = Zone::ALL.map(|zone| hosts[zone.index()..].iter().step_by(zones).cycle());
    Ok(topology.nodes().filter_map(|node| turns[node.zone().index()].next().cloned()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_host_is_used_and_serves_only_its_own_zone() {
        let topology = Topology { partitions: 8, lanes: 2 };
        for count in 3..=30 {
            let hosts: Vec<_> = (0..count).map(|host| host.to_string()).collect();
            let homes = homes(topology, &hosts).unwrap();
            assert_eq!(homes.iter().collect::<BTreeSet<_>>().len(), count);
            for (node, host) in topology.nodes().zip(homes) {
                assert_eq!(host.parse::<usize>().unwrap() % 3, node.zone().index());
            }
        }
    }
}
