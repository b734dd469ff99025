//! The folders of this host's nodes, while they are being filled.
//!
//! They are filled in place, since each may be a volume of its own. A *mark* beside them lists them until all are
//! done, with the founding that they are filled for. No node starts while it is there, and the next restore empties the
//! folders that it lists. A replica's `data` may be yet another volume, so it has a mark of its own.
//!
//! Invariant: a folder that a node has run on, or that a migration or another restore has filled, is never changed. The
//! operator may have put one back, or mounted one, since the mark was written.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use lockstep_membership::{
    founding::{Charter, Founding},
    layout::Site,
};
use lockstep_model::{NodeId, PartitionId, catalog::Catalog};
use lockstep_platform::{
    Certs, ClusterFile,
    membership::Membership,
    security::{Identity, Keyring},
};
use lockstep_storage::{Folder, LockedDir, files};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::{partition_of, tokens};
use crate::migrate::kept_in;

const MARK: &str = "restoring";
const FOUNDING: &str = "founding ";
const DATA: &str = "data";

/// Unless it is finished, dropping it undoes all.
pub struct Folders {
    dir: PathBuf,
    names: Vec<NodeId>,
    founding: Option<Founding>,
    opened: BTreeMap<NodeId, Folder>,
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
        // Each node takes a few descriptors, and one host may have hundreds of nodes.
        let maximum = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let claim = || {
            let has_made_dir = !dir.exists();
            files::create_dir(dir)?;
            let _lock = crate::up::lock(dir)?;
            let unfinished = fs::read_to_string(dir.join(MARK)).unwrap_or_default();
            let listed = || unfinished.lines().filter(|name| name.parse::<NodeId>().is_ok());
            let founding =
                unfinished.lines().find_map(|it| it.strip_prefix(FOUNDING)?.parse().ok());
            let lock = |name| Unused::lock(&dir.join(name), founding).transpose();
            let unused: Vec<_> = listed().filter_map(lock).collect::<Result<_>>()?;
            unused.into_iter().try_for_each(Unused::empty)?;
            for name in &names {
                let folder = dir.join(name.to_string());
                let is_empty = contents(&folder, Some(&folder.join(DATA)))?.is_empty();
                ensure!(
                    is_empty,
                    "its folder {name} is not empty. Move that away, or use another --dir"
                );
            }
            write_mark(dir, &names, None)?;
            let (dir, founding, opened) = (dir.into(), None, BTreeMap::new());
            Ok(Folders { dir, names, founding, opened, has_made_dir, is_finished: false, _lock })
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
        &mut self,
        cluster: &ClusterFile,
        charter: &Charter,
    ) -> Result<BTreeMap<PartitionId, Vec<PathBuf>>> {
        ensure!(
            charter.founders.len() == cluster.nodes.len(),
            "the first host had another cluster file"
        );
        self.founding = Some(charter.founding());
        write_mark(&self.dir, &self.names, self.founding)?;
        let (mut stores, all) =
            (BTreeMap::<_, Vec<_>>::new(), cluster.topology().nodes().zip(&charter.founders));
        for (name, &ticket) in all.filter(|(name, _)| self.names.contains(name)) {
            Unused::lock(&self.of(name), None)?;
            let folder =
                lockstep_node::make_founder(cluster, name, &self.of(name), charter, ticket)?;
            // Otherwise a copy that is taken before the first start could not tell that it has moved.
            Membership::load(folder.path(), name)?.settle(Site::default(), &cluster.nodes)?;
            if let Some(partition) = partition_of(name) {
                File::create(store_mark(&folder.data_dir(), charter.founding()))?;
                files::sync_dir(&folder.data_dir())?;
                stores.entry(partition).or_default().push(folder.data_dir());
            }
            self.opened.insert(name, folder);
        }
        Ok(stores)
    }

    pub fn give_tokens(&self, certs: &Certs, catalog: &Catalog) -> Result<()> {
        let Some(table) = tokens::table_in(catalog)? else { return Ok(()) };
        for (&name, folder) in &self.opened {
            Keyring::store(folder.path(), &Identity::load_without_root(certs, name)?, &table)?;
        }
        Ok(())
    }

    /// Fails if the nodes would not find what has been filled, as after a mount.
    pub fn check_in_place(&self) -> Result<()> {
        let Some((&name, _)) = self.opened.iter().find(|(_, it)| it.is_replaced()) else {
            return Ok(());
        };
        bail!("another folder has taken the place of {}: run this again", self.of(name).display())
    }

    pub fn finish(&mut self) -> io::Result<()> {
        fs::remove_file(self.dir.join(MARK))?;
        self.is_finished = true;
        files::sync_dir(&self.dir)?;
        for folder in self.opened.values() {
            _ = self.founding.map(|it| fs::remove_file(store_mark(&folder.data_dir(), it)));
        }
        Ok(())
    }
}

impl Drop for Folders {
    fn drop(&mut self) {
        self.opened.clear();
        let empty =
            |&name| Unused::lock(&self.of(name), self.founding)?.map_or(Ok(()), Unused::empty);
        if !self.is_finished && self.names.iter().try_for_each(empty).is_ok() {
            _ = self.finish();
            _ = self.has_made_dir.then(|| fs::remove_dir(&self.dir));
        }
    }
}

fn write_mark(dir: &Path, names: &[NodeId], founding: Option<Founding>) -> io::Result<()> {
    let names = names.iter().map(|name| format!("{name}\n"));
    let mark = String::from_iter(names.chain(founding.map(|it| format!("{FOUNDING}{it}\n"))));
    files::replace(&dir.join(MARK), "tmp", files::USUAL_MODE, mark.as_bytes())
}

fn store_mark(data: &Path, founding: Founding) -> PathBuf {
    data.join(format!("{MARK}-{founding}"))
}

/// What a node's folder holds, but for what an empty volume may have.
fn contents(folder: &Path, data: Option<&Path>) -> io::Result<Vec<PathBuf>> {
    let mut all = Vec::new();
    for dir in [Some(folder), data].into_iter().flatten().filter(|dir| dir.exists()) {
        all.extend(files::list(dir)?);
    }
    all.retain(|path| *path != folder.join(DATA) && !path.ends_with("lost+found"));
    Ok(all)
}

/// A folder that holds nothing but what an unfinished restore has put there.
struct Unused {
    folder: LockedDir,
    data: Option<LockedDir>,
    store_mark: Option<PathBuf>,
}

impl Unused {
    /// `None` if there is no such folder. `founding` is that of the restore.
    fn lock(name: &Path, founding: Option<Founding>) -> Result<Option<Unused>> {
        let lock = |dir: &Path| {
            let locked = dir.exists().then(|| LockedDir::lock(dir)).transpose();
            locked.with_context(|| {
                format!("cannot lock {}: stop any node that uses it", name.display())
            })
        };
        Folder::check_links(name)?;
        let Some(folder) = lock(name)? else { return Ok(None) };
        let (root, data) = (folder.path(), lock(&folder.path().join(DATA))?);
        let store_mark = data.as_ref().zip(founding).map(|(data, it)| store_mark(data.path(), it));
        let is_marked = store_mark.as_ref().is_some_and(|it| it.exists());
        let is_unused = |data: &LockedDir| {
            kept_in(data.path()).is_none()
                && (is_marked || Folder::has_no_store(data.path()).unwrap_or(false))
                && lockstep_node::has_never_run(root, data.path(), founding)
        };
        ensure!(
            kept_in(root).is_none() && data.as_ref().is_none_or(is_unused),
            "{} holds a cluster's own data, and not that of an unfinished restore. To run that \
             cluster, delete the file `{MARK}` beside it. To restore, use another --dir",
            name.display()
        );
        Ok(Some(Unused { folder, data, store_mark }))
    }

    fn empty(self) -> Result<()> {
        let folder = self.folder.path();
        let mut paths = contents(folder, self.data.as_ref().map(LockedDir::path))?;
        // The store goes first and then its mark, since what follows shows that they may be deleted.
        paths.sort_by_key(|it| (it.starts_with(folder), Some(it) == self.store_mark.as_ref()));
        for path in paths {
            if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
        }
        // A mount point or a link stays.
        _ = fs::remove_dir(folder.join(DATA));
        _ = fs::remove_dir(files::shown(folder));
        Ok(())
    }
}
