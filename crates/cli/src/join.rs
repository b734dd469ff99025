//! `lockstep join`: starts a node that `lockstep resize` is adding.
//!
//! The node claims its name, and a sequencer [accepts](lockstep_membership::joining) that while the resize waits. So every
//! node learns its address, and no other machine's cluster file changes.
//! Its own lists it and the first lane, so that it knows those addresses even on an empty folder.

use std::time::Duration;

use anyhow::{Context, ensure};
use lockstep_client::{Client, api::Node};
use lockstep_membership::{founding::Founding, joining::floor_of_numbers, layout::Site};
use lockstep_model::{Config, LaneId, NodeId, codec};
use lockstep_node::{NodeOptions, await_lane, claim_name, claimed_address};
use lockstep_platform::{ClusterFile, NodeEntry, membership::Claim};

use crate::{
    edit_lock::EditLock, exit::Exit, node::Home, resize::read_config, shape::DEFAULT_PORT,
};

const TIMEOUT: Duration = Duration::from_secs(3);

/// Start a replica or a sequencer that `lockstep resize` is adding
#[derive(clap::Args)]
#[command(after_help = "\
Run it on the new machine while `lockstep resize` waits. It fetches the cluster file into DIR, tells the
cluster this machine's address, and runs the node. Restart the node with `lockstep node`,
or with the same command if the cluster file has been lost too.

In a secure cluster, first run `lockstep certs --partitions N --lanes L --host HOST`. Copy ca.pem,
root.hash and the node's certificate to DIR/certs, and set LOCKSTEP_CA and LOCKSTEP_TOKEN. The token must be an admin's.

Example:
  lockstep join rep-4-0 --endpoint a1:7400 --host a5 --dir /var/lib/lockstep")]
pub struct Args {
    /// The node, such as rep-4-0 or seq-2-0
    name: NodeId,
    /// Any node of the cluster
    #[arg(long, value_name = "HOST:PORT", env = "LOCKSTEP_ENDPOINT")]
    endpoint: String,
    /// This machine's name or address, as the other nodes and the clients reach it
    #[arg(long)]
    host: String,
    /// The port for clients. Peers use the next
    #[arg(long, value_name = "P", default_value_t = DEFAULT_PORT)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..65_535))]
    port: u16,
    #[command(flatten)]
    home: Home,
}

/// What a folder must know of the cluster to claim a name in it.
pub struct Claims {
    standings: Vec<lockstep_client::api::Standing>,
    site: Site,
}

pub fn run(Args { name, endpoint, host, port, home }: Args) -> anyhow::Result<Exit> {
    let folder = home.options(name).folder;
    let is_outdated = lockstep_migrate::needs_previous_program(&folder)?;
    // The cluster's format decides which program joins it, and not the folder's.
    if !is_outdated {
        home.prepare_folder(name)?;
    }
    let node = NodeEntry::at(name, &host, port.into()).map_err(anyhow::Error::msg)?;
    let (file, config, claims, nodes) = crate::block_on(async {
        let client = Client::connect(&endpoint).await?;
        // First, since it leaves a cluster of the format before to the previous program.
        let (config, _) = read_config(&client).await?;
        let text = client.encoded_config().await?.cluster_file;
        let mut file = ClusterFile::of_text(&text).map_err(anyhow::Error::msg)?;
        file.founding = Some(founding_of(&client).await?);
        let nodes = client.cluster().nodes.clone();
        Ok((file, config, Claims::ask(&client).await?, nodes))
    })?;
    let has_joined = nodes.iter().any(|it| it.name == name.to_string() && it.address == node.api);
    let is_joining = config.is_adding(name);
    ensure!(
        is_joining || has_joined,
        "{name} is not joining. To add it, run `lockstep resize` first. To restart \
         it use `lockstep node`, and to move it here use `lockstep replace`"
    );
    ensure!(
        !is_outdated,
        "{} is from before the cluster's upgrade. Empty it and run this again, and the node will catch up",
        folder.display()
    );
    let path = home.cluster_path();
    path.parent().map(lockstep_storage::files::create_dir).transpose()?;
    // Several nodes of one machine may join at once.
    let lock = EditLock::take(&path)?;
    if !path.exists() {
        file.save(&path)?;
    }
    let own = home.cluster_file()?;
    ensure!(
        (&own.id, own.founding) == (&file.id, file.founding),
        "{} is another cluster's",
        path.display()
    );
    let options = NodeOptions { is_joining, ..home.options(name) };
    if options.is_joining {
        claims.claim(&own, &options, node.clone(), &config)?;
    }
    crate::migrate::keep_cluster_file(&path, &home.dir)?;
    let moved = own.nodes.iter().filter_map(|listed| replacement_in_first_lane(listed, &nodes));
    ClusterFile::list(&path, &Vec::from_iter(moved.chain([node])), config.topology().partitions)?;
    drop(lock);
    home.serve(&home.cluster_file()?, &options)
}

/// Where a listed sequencer of the first lane is, if it has been replaced. The node must have that address in its file: nobody tells
/// an applicant or an empty folder any news, and a claim sent to a [remembered address](lockstep_membership::dial_back) does not count.
fn replacement_in_first_lane(listed: &NodeEntry, nodes: &[Node]) -> Option<NodeEntry> {
    let name @ NodeId::Sequencer(LaneId(0), _) = listed.name else { return None };
    let has_moved = |it: &&Node| it.replacements > 0 && it.address != listed.api;
    let present = nodes.iter().find(|it| it.name == name.to_string()).filter(has_moved)?;
    let (host, port) = present.address.rsplit_once(':')?;
    NodeEntry::at(name, host, port.parse().ok()?).ok()
}

/// A node that was started before `lockstep init` has read its cluster file without the pin.
async fn founding_of(client: &Client) -> anyhow::Result<Founding> {
    let standings = crate::init::standings(client).await?;
    standings.values().find_map(|it| it.pin).context("the cluster has not been founded")
}

impl Claims {
    pub async fn ask(client: &Client) -> anyhow::Result<Claims> {
        let standings = client.standings(TIMEOUT).await?;
        let site = standings.iter().filter_map(|it| codec::decode(&it.site).ok()).max();
        Ok(Claims { site: site.context("no node answers")?, standings })
    }

    /// Gives the name to the folder, unless that has the latest claim to it already.
    pub fn claim(
        &self,
        file: &ClusterFile,
        options: &NodeOptions,
        node: NodeEntry,
        config: &Config,
    ) -> anyhow::Result<()> {
        let counts =
            self.standings.iter().filter_map(|it| it.replacements.get(&node.name.to_string()));
        let earlier = counts.copied().max().unwrap_or(0);
        let held = claimed_address(file, options)?;
        if held.is_none_or(|it| it.node != node || it.incarnation.number < earlier) {
            let earlier = earlier.max(floor_of_numbers(config));
            let claim = Claim { site: self.site, earlier, is_join: true };
            claim_name(file, options, node, claim, |_| anyhow::Ok(()))?;
        }
        if let NodeId::Sequencer(..) = options.name {
            await_lane(file, options, config.era + 1)?;
        }
        Ok(())
    }
}
