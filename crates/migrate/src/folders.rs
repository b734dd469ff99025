//! This host's nodes: which they are, whether they can be migrated, and their room for the work.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File, TryLockError},
    io,
    net::SocketAddr,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use lockstep_model::{
    NodeId,
    codec::{FORMAT_VERSION, PREVIOUS_FORMATS},
};
use lockstep_platform::{ClusterFile, NodeEntry};
use lockstep_storage::{Formats, files, sealed};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statvfs, statx};

use crate::{
    Job, drain, moving,
    old::{Format, Identity, Membership, NODE_FILES, Replacement, founding_of},
    switch,
};

pub const IDENTITY: &str = "identity";
pub const DATA: &str = "data";
/// In a node's folder, and in its `data` if that is on a volume of its own.
pub const WORK: &str = "migration";
/// For the old program's checkpoints, and what a store leaves free.
const SPARE_BYTES: u64 = 128 << 20;

pub enum Survey {
    Migrated,
    /// Every node of the cluster has its new files, and these have yet to be switched to them.
    Decided(Host),
    Old(Host),
}

/// The nodes whose folders are here. Those stay locked, and are cleaned, until this is dropped.
#[derive(Default)]
pub struct Host {
    pub nodes: Vec<Node>,
    /// The latest known replacement of each name.
    replacements: BTreeMap<String, Replacement>,
    /// Whether the cluster file overrides their addresses, if that is [known](moving).
    pub has_moved: Option<bool>,
    /// Whether another host may have switched, so that the new files must be kept.
    pub is_in_doubt: bool,
    /// The folders that did not exist.
    created: Vec<PathBuf>,
    locks: Vec<File>,
}

pub struct Node {
    pub name: NodeId,
    pub folder: PathBuf,
    /// `None` if the folder is empty. The node then catches up from its group.
    pub format: Option<Format>,
    pub founding: Option<u64>,
    pub membership: Membership,
}

impl Node {
    /// Where stores are copied and built, if `data` is a link or a mount point. Files can be linked and
    /// renamed only within one volume.
    pub fn work_in_data(&self) -> Option<PathBuf> {
        let data = self.folder.join(DATA);
        let is_mount_point = statx(CWD, &data, AtFlags::empty(), StatxFlags::empty())
            .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
        (data.is_symlink() || is_mount_point).then(|| data.join(WORK))
    }

    /// A node of this version leaves a few files in an empty folder, which the old program would refuse.
    fn remove_traces_of_waiting(&self) -> io::Result<()> {
        let names = NODE_FILES.into_iter().chain([IDENTITY]).filter(|_| self.format.is_none());
        let with_spares = names.flat_map(|name| [format!("{name}.new"), name.into()]);
        for path in with_spares.map(|name| self.folder.join(name)).filter(|it| it.is_file()) {
            fs::remove_file(path)?;
            files::sync_dir(&self.folder)?;
        }
        Ok(())
    }

    pub fn remove_work(&self) -> anyhow::Result<()> {
        drain::remove_note(self);
        // The mark that the node is ready goes first.
        remove_dir(&self.folder.join(WORK))?;
        remove_dir(&self.folder.join(DATA).join(WORK))
    }
}

enum State {
    Empty,
    Old(Format),
    Switching,
    Migrated,
}

/// Whether a node's folder is of an earlier format, or is half migrated.
pub fn is_old(folder: &Path) -> bool {
    let identity = sealed::read(&folder.join(IDENTITY)).ok().flatten().unwrap_or_default();
    identity == switch::FENCE || format_number(&identity).and_then(Format::of_number).is_some()
}

/// Those in a node's identity file, if it has a sound one.
pub fn formats_of(folder: &Path) -> Option<Formats> {
    formats_in(&sealed::read(&folder.join(IDENTITY)).ok()??)
}

fn formats_in(identity: &str) -> Option<Formats> {
    identity.lines().next()?.strip_prefix("format version: ")?.parse().ok()
}

fn format_number(identity: &str) -> Option<u32> {
    formats_in(identity).map(|it| it.oldest)
}

pub fn identity(cluster: &ClusterFile, name: NodeId, format: Format) -> Identity {
    Identity {
        format,
        cluster: cluster.id.clone(),
        node: name.to_string(),
        partitions: cluster.partitions,
        lanes: cluster.lanes,
        request_ttl_ms: cluster.settings().request_ttl.as_millis(),
    }
}

/// Locks and examines the folders. It changes nothing that a node reads.
pub fn survey(job: &Job, cluster: &ClusterFile) -> anyhow::Result<Survey> {
    let mut host = Host::default();
    host.locks.push(lock(&job.dir)?);
    let mut found = Vec::new();
    for name in cluster.topology().nodes() {
        let folder = job.dir.join(name.to_string());
        if folder.exists() {
            host.locks.push(lock(&folder)?);
            let state = examine(&folder, cluster, name);
            found.push((name, state.with_context(|| format!("cannot use {}", folder.display()))?));
        }
    }
    let dir = job.dir.display();
    ensure!(!found.is_empty(), "{dir} holds no folder of any of the cluster's nodes");
    let node = |name: NodeId, format| {
        let folder = job.dir.join(name.to_string());
        Node { name, folder, format, founding: None, membership: Membership::default() }
    };

    let has_begun = found.iter().any(|(_, it)| matches!(it, State::Switching | State::Migrated));
    if has_begun || job.finish {
        host.is_in_doubt = true;
        for (name, state) in found {
            let node = node(name, None);
            match state {
                State::Migrated => node.remove_work()?,
                _ if switch::is_ready(&node.folder) => host.nodes.push(node),
                _ if !has_begun => bail!("{name} is not ready to switch: leave out --finish"),
                State::Empty => {}
                State::Old(_) | State::Switching => bail!(
                    "the cluster has been migrated without {}. Move that folder away. If {name} \
                     runs on this host, it will catch up from its group",
                    node.folder.display()
                ),
            }
        }
        return Ok(if host.nodes.is_empty() { Survey::Migrated } else { Survey::Decided(host) });
    }

    let mut nodes = Vec::new();
    for (name, state) in found {
        let mut node = node(name, if let State::Old(format) = state { Some(format) } else { None });
        if let Some(format) = node.format {
            node.membership = Membership::read(&node.folder, format)?;
            let founding = (format >= Format::V14).then(|| founding_of(&node.folder));
            node.founding = founding.transpose().with_context(|| drain::damaged(&node))?;
        }
        host.learn(&node.membership.replacements);
        nodes.push(node);
    }
    let latest = nodes.iter().filter(|node| host.is_latest(node));
    host.has_moved = moving::verdict(latest.map(|node| moving::evidence(cluster, node)));
    // A machine that has been replaced leaves its folder behind. An empty folder does not say whose it was.
    nodes.retain(|it| {
        let is_here = |listed| moving::is_here(&host.locate(listed).peer);
        host.is_latest(it) || it.format.is_none() && cluster.node(it.name).is_some_and(is_here)
    });
    ensure!(!nodes.is_empty(), "every node in {dir} has been replaced by another machine");
    if is_run_by_up(&job.dir, cluster) {
        let is_lost = |name: &NodeId| {
            host.replacement_of(*name).is_none() && nodes.iter().all(|it| it.name != *name)
        };
        let lost: Vec<_> = cluster.topology().nodes().filter(is_lost).collect();
        nodes.extend(lost.into_iter().map(|name| node(name, None)));
    }
    host.is_in_doubt = nodes.len() < cluster.nodes.len()
        && nodes.iter().any(|node| switch::is_ready(&node.folder));
    host.nodes = nodes;
    for folder in host.nodes.iter().map(|node| &node.folder).filter(|it| !it.exists()) {
        files::create_dir(folder)?;
        host.created.push(folder.clone());
    }
    Ok(Survey::Old(host))
}

/// `up` runs every node on one machine, so a folder that it lacks is lost and not elsewhere.
fn is_run_by_up(dir: &Path, cluster: &ClusterFile) -> bool {
    let is_local =
        |it: &NodeEntry| it.api.parse().is_ok_and(|at: SocketAddr| at.ip().is_loopback());
    dir.join("logs").is_dir() && cluster.nodes.iter().all(is_local)
}

fn lock(dir: &Path) -> anyhow::Result<File> {
    let lock = File::open(dir).with_context(|| format!("cannot use {}", dir.display()))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => {
            bail!("{} is in use by another process: stop the cluster first", dir.display())
        }
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

fn examine(folder: &Path, cluster: &ClusterFile, name: NodeId) -> anyhow::Result<State> {
    ensure!(
        fs::metadata(folder)?.uid() == rustix::process::geteuid().as_raw(),
        "it is another user's, whose node could not use the new files. Run this command as that user"
    );
    let data = folder.join(DATA);
    ensure!(
        data.exists() || !data.is_symlink(),
        "its `data` is a link to nothing: mount its volume"
    );
    let damaged = "its identity file is damaged or missing. Put that back, or empty the folder, and \
                   the node will catch up from its group";
    let Some(text) = sealed::read(&folder.join(IDENTITY)).context(damaged)? else {
        ensure!(store_files(folder)?.is_empty(), damaged);
        let is_foreign = |name: &String| name != DATA && is_of_store(name);
        ensure!(!names_in(folder)?.iter().any(is_foreign), "it is not a Lockstep node's folder");
        return Ok(State::Empty);
    };
    if text == switch::FENCE {
        return Ok(State::Switching);
    }
    let number = format_number(&text).context(damaged)?;
    if (PREVIOUS_FORMATS.start..=FORMAT_VERSION).contains(&number) {
        let has_only_waited = lockstep_node::has_never_joined(folder, &data);
        return Ok(if has_only_waited { State::Empty } else { State::Migrated });
    }
    ensure!(
        number < FORMAT_VERSION,
        "it has format {number}, which is newer than this program's {FORMAT_VERSION}. Use the \
         version that wrote it"
    );
    let known = Format::ALL.map(|format| format.to_string()).join(", ");
    let format = Format::of_number(number)
        .with_context(|| format!("no release has written its format {number}, only {known}"))?;
    let expected = identity(cluster, name, format).text();
    if let Some((found, expected)) = text.lines().zip(expected.lines()).find(|(a, b)| a != b) {
        bail!("it belongs to another cluster or node: it says `{found}`, and not `{expected}`");
    }
    let kept = switch::kept_in(format);
    let is_taken = folder.join(&kept).exists() || data.join(&kept).exists();
    ensure!(!is_taken, "its folder {kept} is in the way: move that elsewhere");
    Ok(State::Old(format))
}

/// The format of all the folders that are not empty.
pub fn one_format(
    formats: impl Iterator<Item = (NodeId, Option<Format>)>,
) -> anyhow::Result<Format> {
    let mut formats = formats.filter_map(|(name, format)| Some((name, format?)));
    let (first, format) = formats.next().context("every node's folder is empty")?;
    match formats.find(|&(_, other)| other != format) {
        Some((name, other)) => bail!("{first} has format {format}, and {name} format {other}"),
        None => Ok(format),
    }
}

impl Host {
    pub fn learn<'a>(&mut self, heard: impl IntoIterator<Item = &'a Replacement>) {
        for news in heard {
            let known = self.replacements.entry(news.node.name.clone()).or_insert(news.clone());
            if news.incarnation > known.incarnation {
                *known = news.clone();
            }
        }
    }

    fn replacement_of(&self, name: NodeId) -> Option<&Replacement> {
        self.replacements.get(&name.to_string())
    }

    fn is_latest(&self, node: &Node) -> bool {
        self.replacement_of(node.name).is_none_or(|it| it.incarnation <= node.membership.mine)
    }

    /// Where the node that the cluster file lists as `listed` is now.
    pub fn locate(&self, listed: &NodeEntry) -> NodeEntry {
        self.replacement_of(listed.name).filter(|_| self.has_moved != Some(true)).map_or_else(
            || listed.clone(),
            |Replacement { node, .. }| NodeEntry {
                name: listed.name,
                api: node.api.clone(),
                peer: node.peer.clone(),
            },
        )
    }

    /// The node's own record, with all the replacements that any node knows of.
    pub fn membership_of(&self, cluster: &ClusterFile, node: &Node) -> Membership {
        let mut replacements: Vec<_> = self.replacements.values().cloned().collect();
        replacements.sort_by_key(|it| it.node.name.parse::<NodeId>().ok());
        for Replacement { node: claimed, .. } in &mut replacements {
            if let Some(listed) = claimed.name.parse().ok().and_then(|name| cluster.node(name)) {
                NodeEntry { api: claimed.api, peer: claimed.peer, .. } = self.locate(listed);
            }
        }
        let lost = self.replacement_of(node.name).filter(|_| node.format.is_none());
        let mine = lost.map_or(node.membership.mine, |latest| latest.incarnation);
        Membership { mine, replacements, layout: None }
    }

    /// Removes what an earlier attempt has left, and checks that each disk has room for this one.
    pub fn begin(&mut self) -> anyhow::Result<()> {
        self.is_in_doubt = false;
        let mut needs = BTreeMap::new();
        for node @ Node { name, folder, format, .. } in &self.nodes {
            node.remove_work()?;
            node.remove_traces_of_waiting()?;
            // A sequencer's logs are copied. A replica's tables are only linked, and then converted.
            let percent = match (name, format) {
                (NodeId::Replica(..), Some(format)) => format.growth_percent(),
                _ => 100,
            };
            let volume = Some(folder.join(DATA)).filter(|it| it.exists()).unwrap_or(folder.clone());
            let need = needs.entry(fs::metadata(&volume)?.dev()).or_insert((volume, SPARE_BYTES));
            need.1 += store_bytes(folder)? / 100 * percent;
        }
        for (folder, needed) in needs.into_values() {
            let disk = statvfs(&folder)?;
            let free = disk.f_bavail * disk.f_frsize;
            ensure!(
                free >= needed,
                "the disk of {} has {} MB free, and the new data needs {} MB beside the old",
                folder.display(),
                free >> 20,
                needed >> 20
            );
        }
        Ok(())
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        if !self.is_in_doubt {
            self.nodes.iter().for_each(|node| _ = node.remove_work());
            self.created.iter().for_each(|folder| _ = fs::remove_dir(folder));
        }
        // Closing is not enough while a child that is being started has a copy of the descriptors.
        self.locks.iter().for_each(|lock| _ = lock.unlock());
    }
}

/// Whether a name in `data` is one of the store's.
pub fn is_of_store(name: &str) -> bool {
    name != WORK && name != "lost+found" && !name.starts_with("format-")
}

/// Sorted.
pub fn names_in(dir: &Path) -> io::Result<Vec<String>> {
    let names = fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into()));
    names.collect::<io::Result<BTreeSet<String>>>().map(Vec::from_iter)
}

/// The files of the store in a node's folder.
pub fn store_files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let data = folder.join(DATA);
    let names = if data.exists() { names_in(&data)? } else { Vec::new() };
    Ok(names.iter().filter(|name| is_of_store(name)).map(|name| data.join(name)).collect())
}

/// A file with two names counts once.
fn store_bytes(folder: &Path) -> io::Result<u64> {
    let files = store_files(folder)?.into_iter().filter_map(|path| path.metadata().ok());
    Ok(files.map(|file| (file.ino(), file.len())).collect::<BTreeMap<_, _>>().values().sum())
}

pub fn remove_dir(dir: &Path) -> anyhow::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", dir.display())),
    }
}
