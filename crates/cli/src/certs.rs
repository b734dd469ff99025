//! `lockstep certs`: makes a cluster secure.

use std::path::PathBuf;

use lockstep_platform::{Certs, ClusterFile};

use crate::{exit::Exit, output::say};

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
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let (file, certs) = (ClusterFile::load(&args.cluster)?, Certs::beside(&args.cluster));
    certs.issue(&file, &args.host)?;
    say(format_args!(
        "{} has certificates for {} nodes. They last {} days.\n\
         Each host needs ca.pem, root.hash and NODE.pem for its own nodes, in `certs` beside its \
         cluster file.\nKeep ca.key and root.token off those hosts. To be the cluster's admin:\n  {}",
        certs.0.display(),
        file.nodes.len(),
        Certs::NODE_DAYS,
        exports(&certs)
    ));
    Ok(Exit::Done)
}

/// The shell's line that sets up a client. It names the token's file, and never shows the token.
pub fn exports(certs: &Certs) -> String {
    let (ca, token) = (certs.ca(), certs.root_token());
    format!("export LOCKSTEP_CA={} LOCKSTEP_TOKEN=$(cat {})", ca.display(), token.display())
}
