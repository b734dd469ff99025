//! The nodes of a cluster that `lockstep up` runs. A resize edits the cluster file, and `up` starts and stops nodes to match.
//!
//! A command may be paused anywhere, and other resizes may come and go meanwhile. So each edit takes the [`EditLock`],
//! and only then reads the file and has the cluster confirm its configuration.
//!
//! Invariant: a folder is deleted only if the configuration did not need it at a moment since which no node can have run in it.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use lockstep_client::{Client, Credentials, Options};
use lockstep_model::{Config, NodeId, Topology};
use lockstep_node::{NodeError, NodeOptions, Protection, check_node};
use lockstep_platform::{Certs, ClusterFile};
use lockstep_storage::LockedDir;
use tokio::time::{Instant, sleep};

use super::{Operator, POLL_INTERVAL, TURN_TIMEOUT, erase, read_config};
use crate::{connect::Connection, edit_lock::EditLock, join::Claims, migrate, output::note, up};

const STOP_TIMEOUT: Duration = Duration::from_secs(15);

pub struct LocalCluster {
    dir: PathBuf,
    /// As the command first read it. It says which cluster this is, but its nodes may have changed.
    first_file: ClusterFile,
}

impl Operator {
    /// Has `up` start the nodes of the joining partitions and lanes.
    pub(super) async fn add_nodes(&self, local: &LocalCluster) -> anyhow::Result<()> {
        let _lock = EditLock::take(&local.path())?;
        let before = local.load()?;
        let (stopped, config) = (local.lock_unlisted(&before).await?, self.confirm().await?);
        self.check_turn(&config)?;
        self.erase_unneeded(local, stopped, &config)?;
        let file = listing(&before, config.joining_nodes(), config.topology().partitions)?;
        let added = Vec::from_iter(file.nodes.iter().filter(|it| before.node(it.name).is_none()));
        if !added.is_empty() {
            let claims = Claims::ask(&self.client).await?;
            added.into_iter().try_for_each(|it| {
                claims.claim(&file, &local.options(it.name), it.clone(), &config)
            })?;
            local.certs().map(|certs| certs.issue(&file, &[])).transpose()?;
        }
        local.save(&before, &file)
    }

    /// Has `up` stop the nodes of removed partitions and lanes, and deletes their folders. Registrars go on running.
    pub(super) async fn remove_nodes(&self, local: &LocalCluster) -> anyhow::Result<()> {
        let _lock = EditLock::take(&local.path())?;
        let before = local.load()?;
        let shrunk = self.with_needed_nodes(&before, &self.confirm().await?);
        local.save(&before, &shrunk)?;
        let stopped = local.lock_unlisted(&shrunk).await?;
        if stopped.is_empty() && shrunk.nodes == before.nodes {
            return Ok(());
        }

        // A resize without --dir takes no lock, and may have put these nodes to use again before they stopped.
        let config = self.confirm().await?;
        local.save(&local.load()?, &self.with_needed_nodes(&before, &config))?;
        self.erase_unneeded(local, stopped, &config)
    }

    /// `config` must have been confirmed after the folders were locked.
    fn erase_unneeded(
        &self,
        local: &LocalCluster,
        mut stopped: Vec<(NodeId, LockedDir)>,
        config: &Config,
    ) -> anyhow::Result<()> {
        stopped.retain(|&(name, _)| !self.is_needed(name, config));
        for (name, locked) in stopped {
            let folder = local.options(name).folder;
            erase::erase(&locked).with_context(|| format!("cannot delete {}", folder.display()))?;
            if config.is_adding(name) {
                erase::ensure_no_store(&folder)?;
            }
        }
        Ok(())
    }

    /// The nodes that this command is itself adding are not needed: it starts them anew.
    fn is_needed(&self, name: NodeId, config: &Config) -> bool {
        config.topology().contains(name)
            || config.registrars.contains(&name)
            || (config.is_adding(name) && !self.has_turn(config))
    }

    fn with_needed_nodes(&self, file: &ClusterFile, config: &Config) -> ClusterFile {
        ClusterFile {
            nodes: file
                .nodes
                .iter()
                .filter(|it| self.is_needed(it.name, config))
                .cloned()
                .collect(),
            resized_to: Some(config.topology().partitions),
            ..file.clone()
        }
    }
}

impl LocalCluster {
    pub fn open(dir: &Path) -> anyhow::Result<LocalCluster> {
        let first_file = ClusterFile::load(&dir.join(ClusterFile::NAME))?;
        ensure!(
            up::runs_in(dir),
            "no `lockstep up` runs in {}: start it, or for other clusters give --endpoint",
            dir.display()
        );
        Ok(LocalCluster { dir: dir.into(), first_file })
    }

    /// Connects with the caller's token, or with the folder's root token if the caller's is not an admin's of this cluster.
    pub async fn connect(&self, caller: &Connection) -> anyhow::Result<Client> {
        let Some(certs) = self.certs() else {
            return self.connect_as(Credentials::default()).await;
        };
        let as_root = async { self.connect_as(up::credentials(Some(&certs))?).await };
        if !caller.has_token() {
            let advice =
                "cannot connect with the root token. To use another admin's, set LOCKSTEP_TOKEN";
            return as_root.await.context(advice);
        }
        match self.connect_as(caller.credentials_for(&certs.ca())?).await {
            Err(error) => as_root.await.or(Err(error)),
            connected => connected,
        }
    }

    async fn connect_as(&self, credentials: Credentials) -> anyhow::Result<Client> {
        let nodes = self.first_file.nodes.iter();
        let sequencers = nodes.filter(|node| matches!(node.name, NodeId::Sequencer(..)));
        let endpoints = Vec::from_iter(sequencers.map(|node| node.api.as_str())).join(",");
        let client = Client::connect_as(&endpoints, credentials, Options::default()).await?;
        ensure!(
            client.cluster().id == self.first_file.id,
            "another cluster runs at this folder's ports"
        );
        // Only an admin may read it.
        read_config(&client).await?;
        Ok(client)
    }

    /// Whether the folder is free to be edited, and the nodes that are to be added could have their ports.
    pub async fn check(&self, has: Topology, wanted: Topology) -> anyhow::Result<()> {
        let deadline = Instant::now() + TURN_TIMEOUT;
        while EditLock::try_take(&self.path())?.is_none() {
            ensure!(
                Instant::now() < deadline,
                "another command is changing {}: wait for it, or end it if it is paused",
                self.dir.display()
            );
            sleep(POLL_INTERVAL).await;
        }
        let before = self.load()?;
        let new = wanted.nodes().filter(|&it| !has.contains(it));
        let file = listing(&before, new, wanted.partitions)?;
        let mut added = file.nodes.iter().filter(|it| before.node(it.name).is_none());
        added.try_for_each(|it| match check_node(&file, &self.options(it.name)) {
            // A removed node has left this folder, which will be erased.
            Err(NodeError::Membership(_)) => Ok(()),
            checked => checked.context("cannot add a node"),
        })
    }

    /// Locks the folders of the nodes that the file does not list. An interrupted command may have left some long ago.
    async fn lock_unlisted(&self, file: &ClusterFile) -> anyhow::Result<Vec<(NodeId, LockedDir)>> {
        let entries = fs::read_dir(&self.dir)?.flatten();
        let names = entries.filter_map(|it| it.file_name().to_str()?.parse::<NodeId>().ok());
        let mut stopped = Vec::new();
        let mut deadline = Instant::now() + STOP_TIMEOUT;
        for name in BTreeSet::from_iter(names.filter(|&it| file.node(it).is_none())) {
            if let Some(folder_lock) = self.lock_folder(file, name, deadline).await {
                stopped.push((name, folder_lock));
                // `up` stops them in turn.
                deadline = Instant::now() + STOP_TIMEOUT;
            }
        }
        Ok(stopped)
    }

    /// Waits until `up` has stopped the node. `None` if it has no folder, or none that may be deleted.
    async fn lock_folder(
        &self,
        file: &ClusterFile,
        name: NodeId,
        deadline: Instant,
    ) -> Option<LockedDir> {
        let options = self.options(name);
        while erase::was_used(&options.folder) {
            if !matches!(check_node(file, &options), Err(NodeError::Folder(_)))
                && let Ok(lock) = LockedDir::lock(&options.folder)
            {
                return Some(lock);
            } else if Instant::now() >= deadline {
                note(format_args!("{name} holds no rows any more: stop it, and delete its folder"));
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        None
    }

    fn load(&self) -> anyhow::Result<ClusterFile> {
        let file = ClusterFile::load(&self.path())?;
        ensure!(
            (&file.id, file.founding) == (&self.first_file.id, self.first_file.founding),
            "{} holds another cluster than when this command began",
            self.dir.display()
        );
        Ok(file)
    }

    fn save(&self, before: &ClusterFile, file: &ClusterFile) -> anyhow::Result<()> {
        if file.nodes != before.nodes
            || file.resized_to != before.resized_to.or(Some(file.partitions))
        {
            migrate::keep_cluster_file(&self.path(), &self.dir)?;
            file.save(&self.path())?;
        }
        Ok(())
    }

    fn path(&self) -> PathBuf {
        self.dir.join(ClusterFile::NAME)
    }

    fn certs(&self) -> Option<Certs> {
        Certs::beside(&self.path()).if_present()
    }

    fn options(&self, name: NodeId) -> NodeOptions {
        NodeOptions::new(name, self.dir.join(name.to_string()), Protection::Loopback)
    }
}

/// The cluster file of a resize to so many partitions, with these nodes too.
fn listing(
    file: &ClusterFile,
    names: impl Iterator<Item = NodeId>,
    partitions: u16,
) -> anyhow::Result<ClusterFile> {
    let nodes = up::with_nodes(file, names)?;
    Ok(ClusterFile { nodes, resized_to: Some(partitions), ..file.clone() })
}
