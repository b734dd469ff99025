//! The folders of this host's nodes, while they are being filled.
//!
//! They are filled in place, since each may be a volume of its own. A *mark* beside them lists them until all are
//! done. No node starts while it is there, and the next restore empties the folders that it lists.
//!
//! Invariant: a folder that a node has run on, or that was migrated, is never changed. The operator may have put one
//! back since the mark was written.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use lockstep_membership::founding::Charter;
use lockstep_model::{NodeId, PartitionId, catalog::Catalog};
use lockstep_platform::{
    Certs, ClusterFile,
    security::{Identity, Keyring},
};
use lockstep_storage::files;

use super::{partition_of, tokens};
use crate::migrate::kept_in;

const MARK: &str = "restoring";
const DATA: &str = "data";

/// Unless it is finished, dropping it undoes all.
pub struct Folders {
    dir: PathBuf,
    names: Vec<NodeId>,
    has_made_dir: bool,
    is_finished: bool,
    _lock: File,
}

pub fn refuse_unfinished(dir: &Path) -> Result<()> {
    ensure!(
        !dir.join(MARK).exists(),
        "the restore into {} has not finished: run it again. To give it up, delete any node \
         folders that it has made, and then the file `{MARK}`",
        dir.display()
    );
    Ok(())
}

impl Folders {
    pub fn claim(dir: &Path, names: Vec<NodeId>) -> Result<Folders> {
        let claim = || {
            let has_made_dir = !dir.exists();
            files::create_dir(dir)?;
            let _lock = crate::up::lock(dir)?;
            let unfinished = fs::read_to_string(dir.join(MARK)).unwrap_or_default();
            let listed = || unfinished.lines().filter(|name| name.parse::<NodeId>().is_ok());
            listed().try_for_each(|name| refuse_used(&dir.join(name)))?;
            listed().try_for_each(|name| empty(&dir.join(name)))?;
            for name in &names {
                let is_empty = contents(&dir.join(name.to_string()))?.is_empty();
                ensure!(
                    is_empty,
                    "its folder {name} is not empty. Move that away, or use another --dir"
                );
            }
            let mark = String::from_iter(names.iter().map(|name| format!("{name}\n")));
            files::replace(&dir.join(MARK), "tmp", files::USUAL_MODE, mark.as_bytes())?;
            Ok(Folders { dir: dir.into(), names, has_made_dir, is_finished: false, _lock })
        };
        claim().with_context(|| format!("cannot use {}", dir.display()))
    }

    pub fn partitions(&self) -> BTreeSet<PartitionId> {
        self.names.iter().copied().filter_map(partition_of).collect()
    }

    fn of(&self, name: NodeId) -> PathBuf {
        self.dir.join(name.to_string())
    }

    /// Makes each a founder's, and gives the places of each partition's stores.
    pub fn found(
        &self,
        cluster: &ClusterFile,
        charter: &Charter,
    ) -> Result<BTreeMap<PartitionId, Vec<PathBuf>>> {
        ensure!(
            charter.founders.len() == cluster.nodes.len(),
            "the first host had another cluster file"
        );
        let (mut stores, all) =
            (BTreeMap::<_, Vec<_>>::new(), cluster.topology().nodes().zip(&charter.founders));
        for (name, &ticket) in all.filter(|(name, _)| self.names.contains(name)) {
            refuse_used(&self.of(name))?;
            let data = lockstep_node::make_founder(cluster, name, &self.of(name), charter, ticket)?;
            partition_of(name)
                .into_iter()
                .for_each(|it| stores.entry(it).or_default().push(data.clone()));
        }
        Ok(stores)
    }

    pub fn give_tokens(&self, certs: &Certs, catalog: &Catalog) -> Result<()> {
        let Some(table) = tokens::table_in(catalog)? else { return Ok(()) };
        for &name in &self.names {
            Keyring::store(&self.of(name), &Identity::load_without_root(certs, name)?, &table)?;
        }
        Ok(())
    }

    pub fn finish(&mut self) -> io::Result<()> {
        fs::remove_file(self.dir.join(MARK))?;
        self.is_finished = true;
        files::sync_dir(&self.dir)
    }
}

impl Drop for Folders {
    fn drop(&mut self) {
        if !self.is_finished && self.names.iter().all(|&name| empty(&self.of(name)).is_ok()) {
            _ = self.finish();
            _ = self.has_made_dir.then(|| fs::remove_dir(&self.dir));
        }
    }
}

/// What a node's folder holds, but for what an empty volume may have.
fn contents(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut all = Vec::new();
    for dir in [folder, &folder.join(DATA)].into_iter().filter(|dir| dir.exists()) {
        all.extend(files::list(dir)?);
    }
    all.retain(|path| *path != folder.join(DATA) && !path.ends_with("lost+found"));
    Ok(all)
}

fn refuse_used(folder: &Path) -> Result<()> {
    let data = folder.join(DATA);
    let is_migrated = kept_in(folder).or_else(|| kept_in(&data)).is_some();
    let has_no_data = !data.exists() && !data.is_symlink();
    ensure!(
        !is_migrated && (has_no_data || lockstep_node::has_never_run(folder, &data)),
        "{} holds a cluster's own data, and not that of an unfinished restore. To run that \
         cluster, delete the file `{MARK}` beside it. To restore, use another --dir",
        folder.display()
    );
    Ok(())
}

fn empty(folder: &Path) -> Result<()> {
    refuse_used(folder)?;
    // The store goes first, since the other files show that it has never run.
    for path in contents(folder)?.into_iter().rev() {
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    // A mount point or a link stays.
    _ = fs::remove_dir(folder.join(DATA));
    _ = fs::remove_dir(folder);
    Ok(())
}
