//! Everything that `up` checks before it starts a node. If any of it fails, nothing has changed.

use std::{
    fs::{self, File, TryLockError},
    io,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
};

use anyhow::{Context, bail, ensure};
use lockstep_model::NodeId;
use lockstep_node::{NodeError, NodeOptions, Protection, check_node, claimed_address};
use lockstep_platform::{Certs, ClusterFile};
use tokio::net::{TcpListener, TcpSocket};

use super::Args;
use crate::shape::DEFAULT_PORT;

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
    let existing = path.exists().then(|| ClusterFile::load(&path)).transpose()?;
    for node in existing.iter().flat_map(|file| &file.nodes) {
        crate::migrate::refuse_old(dir, node.name, "")?;
    }
    let (mut file, port) = lay_out(args, existing.as_ref()).with_context(unusable)?;

    let last_port = usize::from(port) + 2 * file.nodes.len();
    let busy = || format!("this cluster needs ports {port}-{last_port} (--port moves them)");
    let options =
        |name: NodeId| NodeOptions::new(name, dir.join(name.to_string()), Protection::Loopback);
    for name in file.topology().nodes() {
        match check_node(&file, &options(name)) {
            result @ Err(NodeError::PortBusy { .. }) => result.with_context(busy)?,
            result => result?,
        }
    }
    let front_door =
        listen(port).with_context(|| format!("{}: cannot listen on port {port}", busy()))?;

    fs::create_dir_all(dir).with_context(unusable)?;
    let lock = held.map_or_else(|| lock(dir), Ok).with_context(unusable)?;
    if existing.as_ref() != Some(&file) {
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
        if let Some((moved, _)) = claimed_address(&listed, &options(node.name))? {
            *node = moved;
        }
    }
    Ok(Prepared { file, front_door, _lock: lock })
}

/// The cluster as the flags would have it, and its front door's port. Nodes take the ports above.
fn lay_out(args: &Args, existing: Option<&ClusterFile>) -> anyhow::Result<(ClusterFile, u16)> {
    let (topology, usual_port) = match existing {
        Some(existing) => (existing.topology(), front_door_port(existing)?),
        None => (args.shape.topology(), DEFAULT_PORT),
    };
    args.shape.agree_with(topology)?;
    let port = args.port.unwrap_or(usual_port);
    let mut file = ClusterFile::local(topology, port + 1)?;
    if let Some(existing) = existing {
        file = ClusterFile { nodes: file.nodes, ..existing.clone() };
    }
    args.shape.tune(&mut file)?;
    file.settings.link_delay_us = args.link_delay_us;
    Ok((file, port))
}

fn front_door_port(file: &ClusterFile) -> anyhow::Result<u16> {
    let first_port = file.nodes[0].api.parse().map_or(0, |first: SocketAddr| first.port());
    ensure!(
        ClusterFile::local(file.topology(), first_port).is_ok_and(|ours| ours.nodes == file.nodes),
        "the addresses in its cluster file were not chosen by `up`: \
         start each of those nodes with `lockstep node`"
    );
    Ok(first_port - 1)
}

fn lock(dir: &Path) -> anyhow::Result<File> {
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
