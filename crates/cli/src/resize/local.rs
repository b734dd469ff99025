//! The nodes of a cluster that `lockstep up` runs. A resize edits the cluster file, and `up` starts and stops nodes to match.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use lockstep_client::Client;
use lockstep_model::{Config, NodeId, Topology};
use lockstep_node::{NodeError, NodeOptions, Protection, check_node};
use lockstep_platform::{Certs, ClusterFile, NodeEntry};

use crate::{join::Claims, up};

const STOP_TIMEOUT: Duration = Duration::from_secs(15);

pub struct LocalCluster {
    dir: PathBuf,
    file: ClusterFile,
}

impl LocalCluster {
    pub fn open(dir: &Path) -> anyhow::Result<LocalCluster> {
        let file = ClusterFile::load(&dir.join(ClusterFile::NAME))?;
        ensure!(
            up::runs_in(dir),
            "no `lockstep up` runs in {}: start it, or for other clusters give --endpoint",
            dir.display()
        );
        Ok(LocalCluster { dir: dir.into(), file })
    }

    pub async fn connect(&self) -> anyhow::Result<Client> {
        let client = up::connect(&self.file, self.certs().as_ref()).await??;
        ensure!(client.cluster().id == self.file.id, "another cluster runs at this folder's ports");
        Ok(client)
    }

    /// Whether the nodes that are to be added could have their ports.
    pub fn check(&self, wanted: Topology) -> anyhow::Result<()> {
        let file = self.listing(wanted)?;
        let mut added = file.nodes.iter().filter(|it| self.file.node(it.name).is_none());
        added
            .try_for_each(|it| check_node(&file, &self.options(it.name)))
            .context("cannot add a node")
    }

    /// Has `up` start the nodes of the joining partitions and lanes.
    pub async fn add_nodes(&mut self, client: &Client, config: &Config) -> anyhow::Result<()> {
        let lanes = config.lane_change.map_or(0, |it| it.lanes);
        let file = self.listing(Topology { lanes, ..config.topology() })?;
        let added =
            Vec::from_iter(file.nodes.iter().filter(|it| self.file.node(it.name).is_none()));
        if !added.is_empty() {
            let claims = Claims::ask(client).await?;
            added.into_iter().try_for_each(|it| {
                claims.claim(&file, &self.options(it.name), it.clone(), config)
            })?;
            self.certs().map(|certs| certs.issue(&file, &[])).transpose()?;
        }
        self.save(file)
    }

    /// Has `up` stop the replicas of removed partitions, and deletes their folders. Registrars go on running.
    pub fn remove_nodes(&mut self, config: &Config) -> anyhow::Result<()> {
        self.file = ClusterFile::load(&self.path())?;
        let stays = |it: &NodeEntry| {
            config.topology().contains(it.name) || config.registrars.contains(&it.name)
        };
        let (before, (nodes, removed)) =
            (self.file.clone(), self.file.nodes.iter().cloned().partition::<Vec<_>, _>(stays));
        self.save(ClusterFile {
            nodes,
            resized_to: Some(config.topology().partitions),
            ..before.clone()
        })?;
        let mut deadline = Instant::now() + STOP_TIMEOUT;
        for options in removed.iter().map(|it| self.options(it.name)) {
            let is_running = || matches!(check_node(&before, &options), Err(NodeError::Folder(_)));
            while is_running() && Instant::now() < deadline {
                thread::sleep(Duration::from_millis(20));
            }
            if is_running() {
                crate::output::note(format_args!(
                    "{} holds no rows any more: stop it, and delete its folder",
                    options.name
                ));
            } else if options.folder.exists() {
                fs::remove_dir_all(&options.folder)?;
                // `up` stops them in turn.
                deadline = Instant::now() + STOP_TIMEOUT;
            }
        }
        Ok(())
    }

    /// The cluster file with all these nodes too.
    fn listing(&self, wanted: Topology) -> anyhow::Result<ClusterFile> {
        let nodes = up::with_nodes(&self.file, wanted)?;
        Ok(ClusterFile { nodes, resized_to: Some(wanted.partitions), ..self.file.clone() })
    }

    fn save(&mut self, file: ClusterFile) -> anyhow::Result<()> {
        if file.nodes != self.file.nodes
            || file.resized_to != self.file.resized_to.or(Some(file.partitions))
        {
            file.save(&self.path())?;
            self.file = file;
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
