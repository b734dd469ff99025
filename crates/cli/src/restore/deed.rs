//! What the first host of a restore decides for all: the new founding's charter, the bases to start from, and the tokens.
//!
//! Siblings on different hosts then build equal stores, even while the backup goes on growing.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lockstep_backup::{
    inventory::{Inventory, Plan},
    names::BaseName,
};
use lockstep_membership::founding::{Charter, Founding};
use lockstep_model::{Config, Digest, Epoch, Genesis, LogTime, Parent, Topology, codec};
use lockstep_platform::ClusterFile;
use lockstep_storage::files;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Deed {
    pub charter: Charter,
    /// Oldest first.
    pub bases: Vec<BaseName>,
    /// In the file they follow the digest, since a deed of 0.2.0 has none.
    #[serde(skip)]
    pub omissions: Omissions,
}

/// What the backup has, and the stores must not.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Omissions {
    /// The table that replaces the epoch's, if tokens have been revoked since.
    pub tokens: Option<Bytes>,
    pub receipts_before: LogTime,
}

impl Deed {
    pub fn path(cluster_path: &Path) -> PathBuf {
        cluster_path.with_file_name("restore.deed")
    }

    pub async fn draft(plan: &Plan, topology: Topology) -> Result<Deed> {
        let parent = Some(Parent { founding: plan.objects.founding, through: plan.epoch });
        let empty = Genesis::empty(lockstep_platform::secret());
        let config =
            Some(Config { branches: plan.branches().await?, ..Config::first(topology) }.into());
        let genesis =
            Genesis { epoch: plan.epoch, time: plan.time().await?, parent, config, ..empty };
        let bases = plan.bases.iter().rev().map(|base| base.name).collect();
        Ok(Deed {
            charter: Charter { genesis, founders: Vec::new() },
            bases,
            omissions: Omissions::default(),
        })
    }

    /// `wall_ms` is known only once the logs have been read.
    pub fn complete(&mut self, wall_ms: u64, topology: Topology) {
        self.charter.genesis.wall_ms = wall_ms;
        self.charter.founders = topology.nodes().map(|_| lockstep_platform::entropy()).collect();
    }

    pub fn epoch(&self) -> Epoch {
        self.charter.genesis.epoch
    }

    /// It holds the cluster's secret.
    pub fn write(&self, cluster_path: &Path, cluster: &ClusterFile) -> Result<()> {
        let (path, sealed) = (
            Deed::path(cluster_path),
            codec::encode(&(self, self.digest(cluster), &self.omissions)),
        );
        files::replace(&path, "tmp", 0o600, &sealed)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read(
        cluster_path: &Path,
        cluster: &ClusterFile,
        pin: Founding,
        backup: &Inventory,
    ) -> Result<Deed> {
        let path = Deed::path(cluster_path);
        let read = || {
            let rest = &mut &fs::read(&path)?[..];
            let sealed = codec::take::<(Deed, Digest)>(rest).ok();
            let omissions = codec::decode(rest).unwrap_or_default();
            let (deed, _) = sealed
                .map(|(deed, digest)| (Deed { omissions, ..deed }, digest))
                .filter(|(deed, digest)| deed.digest(cluster) == *digest)
                .context("it is damaged, or the first host had another `receipt_retention_s` or version: copy its cluster file too")?;
            ensure!(deed.charter.founding() == pin, "it is of another restore");
            anyhow::Ok(deed)
        };
        let deed = read().with_context(|| {
            format!(
                "{} pins a founding. If another host has been restored with it, copy restore.deed from there. \
                 If not, write a new file with `lockstep plan`. Cannot use {}",
                cluster_path.display(),
                path.display()
            )
        })?;
        let parent = deed.charter.genesis.parent.map(|parent| parent.founding);
        ensure!(
            parent == Some(backup.objects.founding),
            "the first host was restored from another backup"
        );
        Ok(deed)
    }

    /// It covers the retention, which decides what receipts the stores get.
    fn digest(&self, cluster: &ClusterFile) -> Digest {
        let digest = match cluster.settings.receipt_retention_s {
            Some(retention) => Digest::of(&[&codec::encode(&(self, retention))]),
            None => Digest::of(&[&codec::encode(self)]),
        };
        if self.omissions == Omissions::default() {
            return digest;
        }
        Digest::of(&[&digest.0, &codec::encode(&self.omissions)])
    }
}
