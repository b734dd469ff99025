//! The copies of the folders on which the old program runs.
//!
//! Together they are a cluster of their own, with another id, other addresses for clients and another
//! root token. So no real node or client can talk to them, and the machine's notes of what the real
//! sequencers have promised stay as they are. Tables never change, and are linked instead of copied.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder},
    net::{Ipv4Addr, TcpListener},
    os::unix::fs::{DirBuilderExt, symlink},
    path::{self, Path, PathBuf},
};

use anyhow::Context;
use lockstep_model::NodeId;
use lockstep_platform::{Certs, ClusterFile, NodeEntry};
use lockstep_storage::files;

use crate::{
    Job, Old,
    folders::{self, DATA, Host, IDENTITY, Node, WORK, store_files},
    old::{self, Addresses, NoteOwner},
};

const ID_PREFIX: &str = "migrating-";

pub struct Copies {
    pub cluster_file: PathBuf,
    /// With the root token.
    pub certs: Option<(Certs, String)>,
    pub addresses: BTreeMap<NodeId, NodeEntry>,
}

/// The `--dir` of a node's copy.
pub fn dir_of(node: &Node) -> PathBuf {
    node.folder.join(WORK).join("copy")
}

pub fn copy_of(node: &Node) -> PathBuf {
    dir_of(node).join(node.name.to_string())
}

pub fn make(
    job: &Job,
    cluster: &ClusterFile,
    host: &Host,
    Old { format, founding }: Old,
    lot: u64,
) -> anyhow::Result<Copies> {
    let (shared, first) = (dir_of(&host.nodes[0]), host.nodes[0].name);
    let (cluster_id, addresses) = (format!("{ID_PREFIX}{lot:016x}"), addresses(cluster, host)?);
    let identity = |name| old::Identity {
        cluster: cluster_id.clone(),
        ..folders::identity(cluster, name, format)
    };
    let listed = |NodeEntry { name, api, peer }: &NodeEntry| Addresses {
        name: name.to_string(),
        api: api.clone(),
        peer: peer.clone(),
    };
    let listed: Vec<_> = addresses.values().map(listed).collect();
    for node in &host.nodes {
        let copy = copy_of(node);
        files::create_dir(&node.folder.join(WORK))?;
        DirBuilder::new().recursive(true).mode(0o700).create(&copy)?;
        identity(node.name).write(&copy)?;
        copy_files(node, &copy)?;
        let mut membership = host.membership_of(cluster, node);
        for replacement in &mut membership.replacements {
            let moved = listed.iter().find(|it| it.name == replacement.node.name);
            replacement.node = moved.context("a replaced node is not in the cluster file")?.clone();
        }
        membership.write(&copy, format)?;
        // A note has the address in the cluster file, even after a replacement.
        let real = cluster.node(node.name).expect("it is listed");
        let owner = |cluster, peer, replacements| NoteOwner {
            cluster,
            name: node.name.to_string(),
            peer,
            replacements,
        };
        old::copy_note(
            &owner(&cluster.id, &real.peer, &node.membership.replacements),
            &owner(&cluster_id, &addresses[&node.name].peer, &membership.replacements),
        );
    }
    let cluster_file = shared.join(ClusterFile::NAME);
    old::write_cluster_file(&cluster_file, &identity(first), founding, &cluster.settings, listed)?;
    let certs = job.certs.as_ref().map(|real| {
        let own = shared.join("certs");
        fs::create_dir(&own)?;
        let of_nodes = host.nodes.iter().map(|node| format!("{}.pem", node.name));
        for name in of_nodes.chain(["ca.pem".into()]) {
            symlink(path::absolute(real.0.join(&name))?, own.join(name))?;
        }
        anyhow::Ok((Certs(own.clone()), old::new_root_token(&own, format)?))
    });
    Ok(Copies { cluster_file, certs: certs.transpose()?, addresses })
}

/// This host's nodes serve clients on a loopback address that is drawn at random, where no outgoing
/// connection can take their ports. They meet their peers there too, unless some are on other hosts.
fn addresses(cluster: &ClusterFile, host: &Host) -> anyhow::Result<BTreeMap<NodeId, NodeEntry>> {
    let [a, b, c, ..] = lockstep_platform::entropy().to_le_bytes();
    let (private, mut taken) = (Ipv4Addr::new(127, a | 128, b, c % 254 + 1), Vec::new());
    let mut next = || {
        taken.push(TcpListener::bind((private, 0)).context("cannot listen on loopback")?);
        anyhow::Ok(taken[taken.len() - 1].local_addr()?.to_string())
    };
    let mut all: BTreeMap<_, _> =
        cluster.nodes.iter().map(|it| (it.name, host.locate(it))).collect();
    for node in &host.nodes {
        let entry = all.get_mut(&node.name).expect("it is listed");
        entry.api = next()?;
        if host.nodes.len() == cluster.nodes.len() {
            entry.peer = next()?;
        }
    }
    Ok(all)
}

fn copy_files(node: &Node, copy: &Path) -> anyhow::Result<()> {
    let data = copy.join(DATA);
    match node.work_in_data() {
        Some(work) => {
            files::create_dir(&work.join("copy"))?;
            symlink(path::absolute(work.join("copy"))?, &data)?;
        }
        None => fs::create_dir(&data)?,
    }
    let small = old::NODE_FILES.map(|name| (node.folder.join(name), copy));
    let of_store = store_files(&node.folder)?.into_iter().map(|path| (path, &*data));
    for (from, dir) in small.into_iter().chain(of_store).filter(|(from, _)| from.is_file()) {
        let name = from.file_name().unwrap_or_default().to_string_lossy();
        let (to, is_table) = (dir.join(&*name), name.trim_end_matches(".kept").ends_with(".sst"));
        let copied =
            if is_table { fs::hard_link(&from, to) } else { fs::copy(&from, to).map(drop) };
        copied.with_context(|| format!("cannot copy {}", from.display()))?;
    }
    Ok(())
}

/// Removes the note that the node's copy has in shared memory, if there is a copy.
pub fn remove_note(node: &Node) {
    let identity = fs::read_to_string(copy_of(node).join(IDENTITY)).unwrap_or_default();
    let cluster = identity.lines().find_map(|line| line.strip_prefix("cluster: "));
    if let Some(cluster) = cluster.filter(|id| id.starts_with(ID_PREFIX)) {
        _ = fs::remove_file(old::note_path(cluster, &node.name.to_string()));
    }
}
