//! What a machine remembers of foundings while its nodes' volumes are not mounted.
//!
//! Each founding that has run here leaves an empty file, `FOUNDING-CLUSTER`, in the folder `founded`
//! beside the cluster file. No node starts without its cluster file, so that place is always there.
//! Nodes may share it: the name says everything, so a mark is never half written.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use lockstep_membership::founding::Founding;
use lockstep_storage::files;

pub struct Founded {
    pub dir: PathBuf,
    cluster: String,
}

impl Founded {
    pub fn beside(cluster_file: &Path, cluster_id: &str) -> Founded {
        let dir = cluster_file.with_file_name("founded");
        Founded { dir, cluster: cluster_id.replace('/', "_") }
    }

    /// The foundings of this cluster that have run on this machine.
    pub fn recall(&self) -> io::Result<Vec<Founding>> {
        let founding_of = |mark: &PathBuf| {
            let (founding, cluster) = mark.file_name()?.to_str()?.split_once('-')?;
            founding.parse().ok().filter(|_| cluster == self.cluster)
        };
        match files::list(&self.dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            marks => Ok(marks?.iter().filter_map(founding_of).collect()),
        }
    }

    pub fn remember(&self, founding: Founding) -> io::Result<()> {
        let mark = self.dir.join(format!("{founding}-{}", self.cluster));
        if mark.exists() {
            return Ok(());
        }
        files::create_dir(&self.dir)?;
        File::create(mark)?.sync_all()?;
        files::sync_dir(&self.dir)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_remembers_each_clusters_foundings_apart() {
        let dir = tempfile::tempdir().unwrap();
        let of = |cluster| Founded::beside(&dir.path().join("cluster.toml"), cluster);
        let founding: Founding = "00c0ffee00c0ffee".parse().unwrap();
        assert_eq!(of("shop-1").recall().unwrap(), []);
        (0..2).for_each(|_| of("shop-1").remember(founding).unwrap());
        assert_eq!(of("shop-1").recall().unwrap(), [founding]);
        assert_eq!(of("shop").recall().unwrap(), []);
        assert!(dir.path().join("founded/00c0ffee00c0ffee-shop-1").exists());
    }
}
