//! A node from start to stop: claim the ports and the folder, serve, and repair what can be.
//!
//! Stopping is always safe, because a node must survive a power cut anyway. Draining first only
//! spares the clients a wait.

use std::{
    io,
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use lockstep_executor::settled::ReadEarlier;
use lockstep_membership::founding::{Charter, Founding, Standing, Ticket};
use lockstep_model::{NodeId, codec::FORMAT_VERSION, era::Era, store::Fault};
use lockstep_sequencer::Provenance;
use lockstep_storage::{Folder, FolderError, Identity};

use crate::{
    backup::Uploader,
    eras, folder_watch, forgotten_claim,
    founders_note::Seniority,
    founding,
    handover::{Handover, hand_back, hand_over},
    listen::{Listen, await_names, listen, local_addresses},
    own_name,
    process::Berth,
    registrar::RegistrarDriver,
    replica, sequencer,
    transport::Transport,
};
use lockstep_frontend::{Commands, Frontend, History, LeaderHint, LogClock, Server, Shape};
use lockstep_platform::{
    Certs, CertsError, ClusterFile, NodeEntry, address,
    membership::{Claim, Lease, Membership, MembershipError, Replacement, Replacements},
    reactor::Reactor,
    security::{self, Gossip, Keyring, LiveIdentity},
    successor::Successor,
};

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub name: NodeId,
    /// The node's own folder. It is created if need be.
    pub folder: PathBuf,
    /// The operator's word that a sequencer's disk is not an old copy, so that it may vote without
    /// recovery peers.
    pub trust_disk: bool,
    /// The operator's word that no machine has taken part under this name since the folder's logs
    /// were written.
    pub adopt_log: bool,
    /// Whether the cluster has just said that the node's group has no data: it is [joining](lockstep_model::standby),
    /// or has retired.
    pub is_joining: bool,
    /// Granted when the folder's claim was found safe. Peers learn of the claim from this node only while it holds.
    pub claim_lease: Option<Lease>,
    pub protection: Protection,
    /// `None` listens on the addresses that others dial.
    pub listen: Option<Listen>,
    /// For how long after SIGTERM the node is unready, and yet serves.
    pub stop_delay: Option<Duration>,
}

impl NodeOptions {
    /// The options of a node for whose disk no operator has vouched.
    pub fn new(name: NodeId, folder: PathBuf, protection: Protection) -> NodeOptions {
        NodeOptions {
            name,
            folder,
            trust_disk: false,
            adopt_log: false,
            is_joining: false,
            claim_lease: None,
            protection,
            listen: None,
            stop_delay: None,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Protection {
    /// Open to anyone on this machine. The node refuses any other address.
    Loopback,
    /// TLS and tokens.
    Secure(Certs),
    /// Open to anyone who can reach it.
    Insecure,
}

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("the cluster has no node {0}: its cluster file lists the names")]
    UnknownNode(NodeId),
    #[error("{address} is in use: stop what listens there, or give {name} another port")]
    PortBusy { name: NodeId, address: String },
    #[error(
        "{name} cannot listen on {address}: {cause}; is that an address of this machine? If it is forwarded here, use --listen"
    )]
    Listen { name: NodeId, address: String, cause: io::Error },
    #[error(
        "{name} will not listen on {address} without TLS and tokens: run `lockstep certs`, and put \
         the folder that it makes beside the cluster file. If you trust the whole network, pass \
         --insecure"
    )]
    Exposed { name: NodeId, address: SocketAddr },
    #[error(transparent)]
    Certs(#[from] CertsError),
    #[error(transparent)]
    Membership(#[from] MembershipError),
    #[error(
        "cannot remove or void {path}, which an earlier run left and this one would put out of \
         date: {cause}. Remove it, or run the node as the user who owns it"
    )]
    RollbackGuard { path: PathBuf, cause: io::Error },
    #[error(
        "{path} should say which founding of the cluster the folder's data belongs to, but {cause}. \
         Put the file back. Or move the whole folder away, and the node will catch up from its group"
    )]
    Founding { path: PathBuf, cause: io::Error },
    #[error(
        "{path} says that the folder belongs to founding {held} of the cluster, but the cluster file \
         pins founding {pin}. Use the folder's own cluster file, or start the node on another folder"
    )]
    OtherFounding { path: PathBuf, held: Founding, pin: Founding },
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(transparent)]
    Fault(#[from] Fault),
    /// Ends the node's core, with any era that it has heard of. [`Process::run`](crate::Process::run) never returns this.
    #[error("the node must restart")]
    Restart(Option<Box<Era>>),
    /// The folder has no charter, and a peer runs the program of the next format. Nor does it return this.
    #[error("the cluster has the next format")]
    Upgraded,
    #[error(
        "{0} has been upgraded to another version, or has promised it: run the release of format {next}",
        next = Successor::FORMAT
    )]
    Promised(PathBuf),
    /// The folder is empty, and a peer runs the program of the format before. Nor does it return this.
    #[error("the cluster has the format before")]
    NotUpgraded,
    #[error(
        "{0} has the format before this version's: start its node with `lockstep node`, or use an empty folder"
    )]
    Previous(PathBuf),
    #[error("these replicas have failed, as the log says: {}", .0.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", "))]
    Failed(Vec<NodeId>),
    #[error("the operating system refused")]
    System(#[from] io::Error),
}

/// What a core runs in. It outlives a core that is started again on an emptied folder.
pub struct Node {
    pub name: NodeId,
    pub cluster: Arc<ClusterFile>,
    pub known: Replacements,
    pub listen: Option<Listen>,
    /// An operator's word stays in it only for as long as it holds.
    pub provenance: Provenance,
    /// Set as a sequencer's core ends, if that knows what it has promised.
    pub seniority: Option<Seniority>,
    pub folder: Arc<Folder>,
    pub reactor: Reactor,
    pub transport: Transport,
    pub commands: Arc<Commands>,
    pub leader_hint: Arc<LeaderHint>,
    pub log_clock: Arc<LogClock>,
    pub history: Arc<History>,
    pub retired_logs: Arc<lockstep_storage::RetiredLogs>,
    pub shape: Arc<Shape>,
    pub read_earlier_summary: ReadEarlier,
}

/// Runs a node until it is told to stop, or fails. If this returns options, the node must run again with those, in a
/// new process.
pub(crate) fn run_node(
    cluster: &ClusterFile,
    cluster_path: &Path,
    options: &NodeOptions,
    berth: &Berth,
) -> Result<Option<NodeOptions>, NodeError> {
    let has_waited = folder_watch::await_volume(options);
    match run_at_known_address(cluster, cluster_path, options, berth) {
        // A new process finds the right program for the folder.
        Err(NodeError::Previous(_)) if has_waited => Ok(Some(options.clone())),
        Err(
            NodeError::UnknownNode(_)
            | NodeError::Listen { .. }
            | NodeError::PortBusy { .. }
            | NodeError::Membership(MembershipError::Replaced { .. }),
        ) if forgotten_claim::recall(cluster, options)? => Ok(Some(options.clone())),
        result => result,
    }
}

fn run_at_known_address(
    cluster: &ClusterFile,
    cluster_path: &Path,
    options: &NodeOptions,
    berth: &Berth,
) -> Result<Option<NodeOptions>, NodeError> {
    let (name, started) = (options.name, Instant::now());
    let local = check_folder(cluster, options)?;
    if !await_names(&local, || forgotten_claim::recall(cluster, options))? {
        return Ok(Some(options.clone()));
    }
    let [api, peers] = listen(&local)?;
    let tls = protect(options, [&api, &peers])?;
    let claimed = claimed_address(cluster, options)?.map(|claim| claim.node);
    claimed.iter().try_for_each(|claimed| check_host(options, claimed))?;
    let folder = Arc::new(open_folder(cluster, options)?);
    let membership = membership(cluster, options, folder.path())?;
    if addresses_to_listen_on(cluster, options, &membership)? != local {
        return Ok(Some(folder_watch::after_replacement(options)));
    }

    tracing::info!("{name} of cluster {} serves clients at {}", cluster.id, api.local_addr()?);
    let mut record = founding::Record::open(folder.path(), &folder.data_dir())?;
    let founding = cluster.founding.filter(|&pin| !record.awaits_other_than(pin));
    let era = eras::Record::read(folder.path(), founding)?.era;
    let cluster = Arc::new(ClusterFile { era, founding, ..cluster.clone() });
    let reactor = Reactor::on(&berth.host)?;
    let commands = Commands::new(reactor.inbox());
    folder_watch::start(Arc::downgrade(&folder), commands.clone());
    let known = membership.known.clone();
    let provenance = Provenance {
        incarnation: membership.fence.mine(),
        disks_never_restored: cluster.settings().disks_never_restored,
        trust_disk: options.trust_disk,
        adopt_log: options.adopt_log,
        ..Provenance::default()
    };
    let mut frontend = Frontend::new(cluster.clone(), name, known.clone(), commands.clone());
    if let Some(own) = known.find(name, &cluster).filter(|_| options.listen.is_some()) {
        own_name::watch(own.peer, &frontend.advice_if_unready);
    }
    let mut transport = Transport::new(cluster.clone(), name, membership, peers, &reactor)?;
    let retired_logs = Arc::new(lockstep_storage::RetiredLogs::new(&folder.data_dir()));
    frontend.retired_logs = Some(retired_logs.clone());
    frontend.announced = Some(transport.announced.clone());
    frontend.stamp = Some(folder.stamp());
    berth.trunks.iter().for_each(|trunks| transport.share(trunks.clone()));
    transport.bid_farewell_with(Handover::read(folder.path()).ok().flatten());
    if let (Some(tls), Protection::Secure(certs)) = (tls, &options.protection) {
        if let Some(warning) = tls.expiry.warning(SystemTime::now()) {
            tracing::warn!("{name}: {warning}");
        }
        let keyring = Keyring::open(folder.path(), &tls, reactor.inbox());
        let (tls, host) =
            (LiveIdentity::from(tls), claimed.map(|it| address::host_of(&it.api).into()));
        tls.follow(certs.clone(), name, host, keyring.clone());
        frontend.secure(tls.clone(), keyring.clone());
        transport.secure(tls, Some(Gossip::new(keyring, name, &cluster)));
        frontend.ca = Some(certs.ca());
    }
    cluster.founding.map(|pin| record.obey(pin)).transpose()?;
    frontend.cluster_file = std::path::absolute(cluster_path)?.display().to_string();
    let standing = frontend.standing.clone();
    let publish = |news| drop(standing.send_replace(Some(news)));
    publish(record.standing(cluster.founding));
    let (leader_hint, log_clock) = (frontend.leader_hint.clone(), frontend.log_clock.clone());
    let (history, shape) = (frontend.history.clone(), frontend.shape.clone());
    let server = Server::start(api, started, frontend)?;
    let signals = berth.signals()?;
    server.stop_on_signals(options.stop_delay)?;
    if !berth.take(commands.clone()) || signals.has_come() {
        return Ok(None);
    }

    let mut node = Node {
        retired_logs,
        name,
        cluster,
        known,
        listen: options.listen,
        provenance,
        seniority: None,
        folder,
        reactor,
        transport,
        commands,
        leader_hint,
        log_clock,
        history,
        shape,
        read_earlier_summary: berth.read_earlier_summary,
    };
    let again = match serve(&mut node, record, cluster_path, options, publish) {
        _ if node.folder.is_replaced() => Some(folder_watch::after_replacement(options)),
        Err(NodeError::Restart(era)) => {
            era.iter().try_for_each(|era| eras::leave(&node, Era::clone(era)))?;
            let is_joining =
                options.is_joining && era.is_some_and(|it| !it.topology().contains(name));
            let Provenance { trust_disk, adopt_log, .. } = node.provenance;
            Some(NodeOptions { trust_disk, adopt_log, is_joining, ..options.clone() })
        }
        Err(NodeError::NotUpgraded) => hand_back(&node.folder).map(|()| Some(options.clone()))?,
        Err(NodeError::Upgraded) => {
            hand_over(&node, eras::Record::read(node.folder.path(), node.cluster.founding)?)?;
            Some(options.clone())
        }
        result => result.map(|()| None)?,
    };
    let again = again.filter(|_| signals.allow_restart());
    if again.is_none() {
        tracing::info!("{name} stops, as it was asked to");
    }
    Ok(again)
}

fn serve(
    node: &mut Node,
    record: founding::Record,
    cluster_path: &Path,
    options: &NodeOptions,
    publish: impl Fn(Standing),
) -> Result<(), NodeError> {
    let name = node.name;
    let Some(founding) = founding::join(node, record, cluster_path, options.is_joining, publish)?
    else {
        return Ok(());
    };
    let mut damage = replica::Damage::default();
    let mut registrar = RegistrarDriver::start(node, node.provenance.trust_disk)?;
    let is_secure = matches!(options.protection, Protection::Secure(_));
    let mut uploader = Uploader::new(node, founding.into(), is_secure);
    loop {
        let result = match name {
            NodeId::Sequencer(..) => sequencer::run(node, founding),
            NodeId::Replica(..) => {
                replica::run(node, registrar.as_mut(), &mut uploader, &mut damage)
            }
        };
        let Err(NodeError::Fault(fault @ (Fault::Corrupt(_) | Fault::Superseded(_)))) = result
        else {
            return result;
        };
        tracing::error!("{fault}. {name} sets its data aside, and will catch up from its peers");
        node.folder.set_data_aside()?;
        // The operator vouched for the data that was there, not for the empty store in its place.
        node.provenance.trust_disk = false;
    }
}

/// Makes an empty `folder` that of a founder, which needs no `lockstep init`. If the charter's genesis is on
/// filled stores, the caller must build a replica's store in the folder.
pub fn make_founder(
    cluster: &ClusterFile,
    name: NodeId,
    folder: &Path,
    charter: &Charter,
    ticket: Ticket,
) -> Result<Folder, NodeError> {
    assert!(charter.has_founder(ticket), "{name} is not in the charter");
    let opened = Folder::open(folder, &identity(cluster, name))?;
    if !founding::has_never_joined(opened.path(), &opened.data_dir()) {
        return Err(FolderError::Io(folder.into(), io::ErrorKind::DirectoryNotEmpty.into()).into());
    }
    // A node of the format before may have waited here.
    opened.stamp().set(FORMAT_VERSION)?;
    founding::Record::of_founder(opened.path(), charter.clone(), ticket)?;
    Ok(opened)
}

/// Whether [`Process::run`](crate::Process::run) could have its ports and its folder now. Changes nothing.
pub fn check_node(cluster: &ClusterFile, options: &NodeOptions) -> Result<(), NodeError> {
    protect(options, listen(&check_folder(cluster, options)?)?.each_ref()).map(drop)
}

/// Loads the certificates of a secure node, and keeps an open one from the network. It judges the
/// sockets and not the cluster file, since a name can stand for any address.
fn protect(
    options: &NodeOptions,
    listeners: [&TcpListener; 2],
) -> Result<Option<security::Identity>, NodeError> {
    let name = options.name;
    for listener in listeners {
        let address = listener.local_addr()?;
        match &options.protection {
            Protection::Secure(certs) => return Ok(Some(security::Identity::load(certs, name)?)),
            _ if address.ip().to_canonical().is_loopback() => {}
            Protection::Loopback => return Err(NodeError::Exposed { name, address }),
            Protection::Insecure => tracing::warn!("anyone who reaches {address} may do anything"),
        }
    }
    Ok(None)
}

/// Makes the folder the home of its node, at the addresses in `node`, unless `announce` fails. The cluster hears
/// of the claim from `announce`, or else once [`Process::run`](crate::Process::run) is called with a [`NodeOptions::claim_lease`].
/// Any log in the folder is an earlier incarnation's from then on, and is not trusted.
pub fn claim_name<E: From<NodeError>>(
    cluster: &ClusterFile,
    options: &NodeOptions,
    node: NodeEntry,
    claim: Claim,
    announce: impl FnOnce(&Replacement) -> Result<(), E>,
) -> Result<(), E> {
    let (folder, mut membership) = open_to_claim(cluster, options, &node)?;
    announce(&membership.claim(node, claim, &cluster.nodes).map_err(NodeError::from)?)?;
    if !claim.is_join && !options.adopt_log {
        eras::renounce(&folder, cluster.founding)?;
    }
    Ok(membership.store_news().map(drop).map_err(NodeError::from)?)
}

/// Makes the folder that of a sequencer whose lane a resize is adding with this era.
pub fn await_lane(cluster: &ClusterFile, options: &NodeOptions, era: u32) -> Result<(), NodeError> {
    let folder = open_folder(cluster, options)?;
    eras::await_lane(&folder, cluster.founding, era)
}

fn open_to_claim(
    cluster: &ClusterFile,
    options: &NodeOptions,
    node: &NodeEntry,
) -> Result<(Folder, Membership), NodeError> {
    // A claim stops the old machine for good, so it is made only by a node that can start.
    let ports = listen(&local_addresses(node, options.listen))?;
    protect(options, ports.each_ref())?;
    check_host(options, node)?;
    let folder = open_folder(cluster, options)?;
    let membership = Membership::load(folder.path(), options.name)?;
    Ok((folder, membership))
}

/// No cluster file names a replacement's host, so a certificate can easily lack it.
fn check_host(options: &NodeOptions, node: &NodeEntry) -> Result<(), NodeError> {
    let Protection::Secure(certs) = &options.protection else { return Ok(()) };
    Ok(security::Identity::check_host(certs, node.name, address::host_of(&node.api))?)
}

/// The claim that the folder was given by [`claim_name`].
/// A move of the whole cluster changes its addresses. `None` if the folder
/// knows of a later claim, or cannot run with this cluster file without a new one.
pub fn claimed_address(
    cluster: &ClusterFile,
    options: &NodeOptions,
) -> Result<Option<Replacement>, NodeError> {
    let mut membership = Membership::load(&options.folder, options.name)?;
    if membership.follow(&cluster.nodes).is_err() {
        return Ok(None);
    }
    Ok(membership.fence.own_claim().cloned())
}

/// What the folder knows of machines, if it may run with this cluster file. Changes nothing.
fn membership(
    cluster: &ClusterFile,
    options: &NodeOptions,
    folder: &Path,
) -> Result<Membership, NodeError> {
    let mut membership = Membership::load(folder, options.name)?;
    membership.claim_lease = options.claim_lease;
    membership.check_mine()?;
    membership.follow(&cluster.nodes)?;
    Ok(membership)
}

/// Gives the addresses to listen on. If the node is running already, the folder gives a clearer error than they would.
fn check_folder(cluster: &ClusterFile, options: &NodeOptions) -> Result<NodeEntry, NodeError> {
    Folder::check(&options.folder, &identity(cluster, options.name))?;
    addresses_to_listen_on(cluster, options, &membership(cluster, options, &options.folder)?)
}

fn addresses_to_listen_on(
    cluster: &ClusterFile,
    options: &NodeOptions,
    membership: &Membership,
) -> Result<NodeEntry, NodeError> {
    let name = options.name;
    let node = membership.known.find(name, cluster).ok_or(NodeError::UnknownNode(name))?;
    Ok(local_addresses(&node, options.listen))
}

pub(crate) fn open_folder(
    cluster: &ClusterFile,
    options: &NodeOptions,
) -> Result<Folder, NodeError> {
    let folder = open_in_any_format(cluster, options)?;
    if folder.stamp().get().oldest < FORMAT_VERSION {
        return Err(NodeError::Previous(options.folder.clone()));
    }
    let is_handed_over = |it: Handover| it.format >= Successor::FORMAT;
    if folder.stamp().get().newest >= Successor::FORMAT
        && (Successor::get().is_none()
            || Handover::read(folder.path())?.is_some_and(is_handed_over))
    {
        return Err(NodeError::Promised(options.folder.clone()));
    }
    Ok(folder)
}

/// Locks the node's folder, which may have the format before.
pub fn open_in_any_format(
    cluster: &ClusterFile,
    options: &NodeOptions,
) -> Result<Folder, FolderError> {
    Folder::open(&options.folder, &identity(cluster, options.name))
}

fn identity(cluster: &ClusterFile, name: NodeId) -> Identity {
    Identity {
        cluster: cluster.id.clone(),
        node: name.to_string(),
        partitions: cluster.partitions,
        lanes: cluster.lanes,
        request_ttl: cluster.settings().request_ttl,
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::Topology;

    use super::*;

    #[test]
    fn a_node_whose_port_is_busy_says_so_and_leaves_no_folder() {
        let squatter = address::listen_anywhere();
        let mut cluster = ClusterFile::local(Topology { partitions: 1, lanes: 1 }, 7000).unwrap();
        cluster.nodes[0].api = squatter.local_addr().unwrap().to_string();
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join("node");
        let (name, protection) = (cluster.nodes[0].name, Protection::Loopback);
        let options = NodeOptions::new(name, folder, protection);

        let (cluster_path, nodes) = (&root.path().join(ClusterFile::NAME), vec![options.clone()]);
        let (follows_file, prepare_thread) = (false, || {});
        let process = crate::Process {
            cluster: &cluster,
            cluster_path,
            nodes,
            follows_file,
            prepare_thread,
            read_earlier_summary: lockstep_executor::settled::NO_EARLIER_FORMAT,
        };
        let error = process.run().unwrap_err().to_string();
        assert!(error.starts_with(&format!("{} is in use", cluster.nodes[0].api)), "{error}");
        assert!(!options.folder.exists());
    }
}
