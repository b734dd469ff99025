//! `lockstep certs`: makes a cluster secure.

use std::path::{Path, PathBuf};

use lockstep_model::{Topology, era::MAX_LANES, standby::MAX_PARTITIONS};
use lockstep_platform::{Certs, ClusterFile, security::Issued};

use crate::{
    exit::Exit,
    output::{note, say},
};

/// Make the certificates and the first admin token for a cluster file
#[derive(clap::Args)]
#[command(after_help = "\
Writes the folder `certs` beside the cluster file, where nodes look for it. Run it again to renew the
nodes' certificates, or after changing a host: it keeps the CA and the root token. It also keeps every
earlier --host, in `certs/hosts`, so that a renewal covers the machines that have replaced others.

Example:
  lockstep plan a1 b1 c1 && lockstep certs --host db.example.com")]
pub struct Args {
    /// The file written by `lockstep plan` or `lockstep up`
    #[arg(long, value_name = "FILE", default_value = ClusterFile::NAME)]
    cluster: PathBuf,
    /// Another name or address by which clients reach nodes, such as a load balancer's
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    host: Vec<String>,
    /// Change to a new CA, and print the steps that bring it in without an outage
    #[arg(long)]
    new_ca: bool,
    /// Also certify the replicas of a cluster that is resized to N partitions. Name their hosts with --host
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MAX_PARTITIONS.into()))]
    partitions: Option<u16>,
    /// The same for the sequencers of L lanes
    #[arg(long, value_name = "L", value_parser = clap::value_parser!(u16).range(1..=MAX_LANES.into()))]
    lanes: Option<u16>,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let (mut file, certs) = (ClusterFile::load(&args.cluster)?, Certs::beside(&args.cluster));
    // Those that have been certified once are renewed without the flag.
    let wanted =
        Topology { partitions: args.partitions.unwrap_or(0), lanes: args.lanes.unwrap_or(0) };
    let possible = Topology { partitions: MAX_PARTITIONS, lanes: MAX_LANES }.nodes();
    for name in possible.filter(|&it| wanted.contains(it) || certs.node(it).exists()) {
        if file.node(name).is_none() {
            file.nodes.push(lockstep_platform::NodeEntry { name, ..file.nodes[0].clone() });
        }
    }
    let issue = if args.new_ca { Certs::change_authority } else { Certs::issue };
    let issued = issue(&certs, &file, &args.host)?;
    let (folder, nodes, days) = (certs.0.display(), file.nodes.len(), issued.days);
    say(format_args!("{folder} has certificates for {nodes} nodes. They last {days} days."));
    if days < Certs::NODE_DAYS.into() {
        note("they end with their CA: renew that, or change it with --new-ca");
    }
    if args.new_ca {
        say("Nodes load new files within five seconds, so wait that long after each step:\n  \
             1. Copy ca.pem, which now has both CAs, to every host and client.\n  \
             2. Copy each NODE.pem to its host.\n  \
             3. Rename ca-new.pem to ca.pem, and copy it to every host and client.");
    } else {
        say(format_args!(
            "Each host needs ca.pem, root.hash and NODE.pem for its own nodes, in `certs` beside its \
             cluster file.\nKeep ca.key and root.token off those hosts. To be the cluster's admin:\n  {}",
            exports(&certs)
        ));
    }
    note_changed_secrets(&issued);
    Ok(Exit::Done)
}

pub fn note_changed_secrets(issued: &Issued) {
    if issued.has_new_root_token {
        note(
            "the root token is new: a node that starts with this root.hash accepts no earlier one",
        );
    }
    if let Some(folder) = &issued.kept_in {
        note(format_args!("the secrets that were replaced are kept in {}", folder.display()));
    }
}

/// The shell's line that sets up a client. It names the token's file, and never shows the token.
pub fn exports(certs: &Certs) -> String {
    let (ca, token) = (quoted(&certs.ca()), quoted(&certs.root_token()));
    format!("export LOCKSTEP_CA={ca} LOCKSTEP_TOKEN=$(cat {token})")
}

fn quoted(path: &Path) -> String {
    let path = path.display().to_string();
    let is_plain = path.chars().all(|it| it.is_alphanumeric() || "/._-".contains(it));
    if is_plain { path } else { format!("'{}'", path.replace('\'', r"'\''")) }
}
