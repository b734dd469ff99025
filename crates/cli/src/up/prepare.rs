//! Everything that `up` checks before it starts a node. If any of it fails, nothing has changed.

use std::{
    collections::BTreeSet,
    fs::{File, TryLockError},
    io::{
        self,
        ErrorKind::{NotFound, WouldBlock},
    },
    net::{Ipv4Addr, SocketAddr},
    ops::Range,
    path::Path,
};

use anyhow::{Context, bail, ensure};
use lockstep_model::{NodeId, Topology, Zone};
use lockstep_node::{NodeError, NodeOptions, Protection, check_node, claimed_address};
use lockstep_platform::{Certs, ClusterFile, NodeEntry, membership::Membership};
use lockstep_storage::LockedDir;
use tokio::net::{TcpListener, TcpSocket};

use super::Args;
use crate::{edit_lock::EditLock, shape::DEFAULT_PORT};

/// For `--port 0`. They are below those that the kernel gives to outgoing connections.
const ANY_PORTS: Range<u16> = 10_240..14_336;
const MIN_BLOCK_SIZE: usize = 64;

pub struct Prepared {
    pub file: ClusterFile,
    pub front_door: TcpListener,
    /// Keeps a second `up` out of the folder.
    pub _lock: File,
}

pub fn prepare(args: &Args) -> anyhow::Result<Prepared> {
    let (dir, path) = (&args.dir, args.dir.join(ClusterFile::NAME));
    let unusable = || format!("cannot use {}", dir.display());
    let held = dir.exists().then(|| lock(dir)).transpose().with_context(unusable)?;
    crate::restore::refuse_unfinished(dir)?;
    let existing = path.exists().then(|| ClusterFile::load(&path)).transpose()?;
    for node in existing.iter().flat_map(|file| &file.nodes) {
        crate::migrate::refuse_old(dir, node.name, "")?;
        if lockstep_migrate::needs_previous_program(&options(dir, node.name).folder)? {
            crate::previous::program()?;
        }
    }
    // Once any folder has been converted, the upgrade is final, and an older one merely runs by itself.
    let may_share = |node: NodeId| crate::previous::refuse_packing(&options(dir, node).folder);
    let names = existing.iter().flat_map(|file| &file.nodes).map(|node| node.name);
    let stored = names.filter(|&name| args.packed && options(dir, name).folder.exists());
    stored.map(may_share).reduce(Result::or).transpose()?;
    let (mut file, front_door) = match args.port {
        Some(0) => claim_any_ports(args, existing.as_ref())?,
        port => claim_ports(args, existing.as_ref(), port)?,
    };

    lockstep_storage::files::create_dir(dir).with_context(unusable)?;
    let lock = held.map_or_else(|| lock(dir), Ok).with_context(unusable)?;
    ensure!(
        existing.is_some() || !path.exists(),
        "another command has just put a cluster in {}: run this again",
        dir.display()
    );
    if existing.as_ref() != Some(&file) {
        let _edit_lock = existing.as_ref().map(|read| lock_unchanged(&path, read)).transpose()?;
        existing
            .iter()
            .filter(|it| it.nodes != file.nodes)
            .try_for_each(|it| finish_move(it, dir))?;
        file.save(&path)?;
    }
    if args.secure {
        let issued = Certs::beside(&path).issue(&file, &[])?;
        if issued.kept_in.is_some() {
            crate::certs::note_changed_secrets(&issued);
        }
    }
    let listed = file.clone();
    for node in &mut file.nodes {
        if let Some(claim) = claimed_address(&listed, &options(dir, node.name))? {
            *node = claim.node;
        }
    }
    Ok(Prepared { file, front_door, _lock: lock })
}

/// A resize may have outlived the last `up`.
fn lock_unchanged(path: &Path, read: &ClusterFile) -> anyhow::Result<EditLock> {
    match EditLock::try_take(path)? {
        Some(lock) if ClusterFile::load(path)? == *read => Ok(lock),
        _ => bail!("another command is changing {}: let it finish, or end it", path.display()),
    }
}

/// A folder notes a move when its node starts. If the last `up` ended before all had started, the others would be one move behind.
fn finish_move(file: &ClusterFile, dir: &Path) -> anyhow::Result<()> {
    for node in &file.nodes {
        let folder = options(dir, node.name).folder;
        // A node that is running has noted the move.
        let locked = match LockedDir::lock(&folder) {
            Err(error) if matches!(error.kind(), NotFound | WouldBlock) => continue,
            locked => locked.with_context(|| format!("cannot use {}", folder.display()))?,
        };
        let mut membership = Membership::load(locked.path(), node.name)?;
        if let Some(site) = membership.known.site()
            && membership.follow(&file.nodes).is_ok()
        {
            membership.settle(site, &file.nodes)?;
        }
    }
    Ok(())
}

fn options(dir: &Path, name: NodeId) -> NodeOptions {
    NodeOptions::new(name, dir.join(name.to_string()), Protection::Loopback)
}

fn claim_ports(
    args: &Args,
    existing: Option<&ClusterFile>,
    port: Option<u16>,
) -> anyhow::Result<(ClusterFile, TcpListener)> {
    let (file, port) = lay_out(args, existing, port)
        .with_context(|| format!("cannot use {}", args.dir.display()))?;
    let last_port = last_port(&file);
    let busy = || format!("this cluster needs ports {port}-{last_port} (--port moves them)");
    match check_nodes(&file, &args.dir) {
        result @ Err(NodeError::PortBusy { .. }) => result.with_context(busy)?,
        result => result?,
    }
    Ok((file, listen(port).with_context(|| format!("{}: cannot listen on port {port}", busy()))?))
}

fn check_nodes(file: &ClusterFile, dir: &Path) -> Result<(), NodeError> {
    file.nodes.iter().try_for_each(|node| check_node(file, &options(dir, node.name)))
}

/// Tries the blocks of [`ANY_PORTS`], first the cluster's last one. The nodes listen only later, but the front
/// door holds a block's first port from now on, and that keeps other clusters out of the block.
fn claim_any_ports(
    args: &Args,
    existing: Option<&ClusterFile>,
) -> anyhow::Result<(ClusterFile, TcpListener)> {
    let (file, usual) = lay_out(args, existing, None)?;
    let block_size =
        (last_port(&file) - usize::from(usual) + 1).next_power_of_two().max(MIN_BLOCK_SIZE);
    let mut blocks = Vec::from_iter(ANY_PORTS.step_by(block_size));
    blocks.sort_by_cached_key(|&port| (port != usual, lockstep_platform::entropy()));
    for port in blocks {
        let Ok(front_door) = listen(port) else { continue };
        let (file, _) = lay_out(args, existing, Some(port))?;
        match check_nodes(&file, &args.dir) {
            Err(NodeError::PortBusy { .. }) => {}
            result => return Ok(result.map(|()| (file, front_door))?),
        }
    }
    bail!("too few of the ports {ANY_PORTS:?} are free: choose others with --port")
}

/// The cluster as the flags would have it, and its front door's port. Nodes take the ports above.
fn lay_out(
    args: &Args,
    existing: Option<&ClusterFile>,
    port: Option<u16>,
) -> anyhow::Result<(ClusterFile, u16)> {
    let (topology, usual_port) = match existing {
        Some(existing) => (existing.topology(), front_door_port(existing)?),
        None => (args.shape.topology(), DEFAULT_PORT),
    };
    let resized = existing.and_then(|it| {
        let sequencers = it.nodes.iter().filter(|it| matches!(it.name, NodeId::Sequencer(..)));
        Some(Topology {
            partitions: it.resized_to?,
            lanes: (sequencers.count() / Zone::ALL.len()) as u16,
        })
    });
    args.shape
        .agree_with(topology)
        .or_else(|_| args.shape.agree_with(resized.unwrap_or(topology)))?;
    let port = port.unwrap_or(usual_port);
    let mut file = ClusterFile::local(topology, port + 1)?;
    if let Some(existing) = existing {
        let moved = |it: &NodeEntry| {
            on_loopback(it.name, u32::from(it.api_port() - usual_port) + u32::from(port))
        };
        let nodes = existing.nodes.iter().map(moved).collect::<anyhow::Result<_>>()?;
        file = ClusterFile { nodes, ..existing.clone() };
    }
    args.shape.tune(&mut file)?;
    file.settings.link_delay_us = args.link_delay_us;
    file.settings.zone_delay_us = args.zone_delay_us;
    Ok((file, port))
}

fn on_loopback(name: NodeId, port: u32) -> anyhow::Result<NodeEntry> {
    NodeEntry::at(name, "127.0.0.1", port).map_err(anyhow::Error::msg)
}

/// The file's nodes and those of `names`. Each new one gets the first ports that no other has.
pub fn with_nodes(
    file: &ClusterFile,
    names: impl Iterator<Item = NodeId>,
) -> anyhow::Result<Vec<NodeEntry>> {
    let taken = BTreeSet::from_iter(file.nodes.iter().map(|it| u32::from(it.api_port())));
    let free =
        (u32::from(front_door_port(file)?) + 1..).step_by(2).filter(|it| !taken.contains(it));
    let added = names.filter(|&name| file.node(name).is_none()).zip(free);
    let mut nodes =
        added.map(|(name, port)| on_loopback(name, port)).collect::<anyhow::Result<Vec<_>>>()?;
    nodes.extend_from_slice(&file.nodes);
    nodes.sort_by_key(|it| it.name);
    Ok(nodes)
}

fn last_port(file: &ClusterFile) -> usize {
    file.nodes.iter().map(|it| usize::from(it.api_port()) + 1).max().unwrap_or(0)
}

/// Whether an `up` holds the folder.
pub fn runs_in(dir: &Path) -> bool {
    lock(dir).is_err()
}

pub fn front_door_port(file: &ClusterFile) -> anyhow::Result<u16> {
    let first_port = file.nodes[0].api.parse().map_or(0, |first: SocketAddr| first.port());
    let is_ours = |(node, usual): (&NodeEntry, u32)| {
        let port =
            if file.resized_to.is_some() { node.api_port().max(first_port).into() } else { usual };
        on_loopback(node.name, port).is_ok_and(|ours| ours == *node)
    };
    ensure!(
        file.nodes.is_sorted_by_key(|it| it.name)
            && file.nodes.iter().zip((first_port.into()..).step_by(2)).all(is_ours),
        "the addresses in its cluster file were not chosen by `up`: \
         start each of those nodes with `lockstep node`"
    );
    Ok(first_port - 1)
}

pub fn lock(dir: &Path) -> anyhow::Result<File> {
    ensure!(dir.is_dir(), "it is not a folder");
    let lock = File::open(dir)?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => {
            bail!("it is in use by another process: stop that one, or use another --dir")
        }
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

fn listen(port: u16) -> io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
    socket.listen(4096)
}
