//! Second names for RocksDB's tables and manifests, so that it cannot delete what the last commit needs.
//!
//! RocksDB deletes a compaction's inputs as soon as its manifest lists the outputs. But a start takes the
//! [manifest](crate::manifest) back to the last commit, which may list the inputs. So each commit gives
//! every such file a hard link, `NAME.kept`, that lasts until a later tail has no use for the file.

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use crate::files;

const KEPT: &str = "kept";

/// Durably gives a second name to each table and manifest that has none. It never takes one away,
/// since the last commit may need a file that RocksDB is deleting at this moment.
pub fn link_all(dir: &Path) -> io::Result<()> {
    let is_manifest = |file: &Path| {
        file.extension().is_none()
            && file.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"MANIFEST-"))
    };
    let is_table = |file: &Path| file.extension().is_some_and(|it| it == "sst");
    let names = BTreeSet::from_iter(files::list(dir)?);
    for file in names.iter().filter(|it| is_table(it) || is_manifest(it)) {
        let kept = file.with_added_extension(KEPT);
        if !names.contains(&kept) {
            match fs::hard_link(file, kept) {
                // RocksDB was already deleting it, so the manifest no longer lists it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                linked => linked?,
            }
        }
    }
    files::sync_dir(dir)
}

/// Lets go of the files that RocksDB has deleted.
pub fn release_deleted(dir: &Path) -> io::Result<()> {
    deleted(dir)?.into_iter().try_for_each(fs::remove_file)
}

/// The second names of the files that RocksDB has deleted.
pub fn deleted(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let names = BTreeSet::from_iter(files::list(dir)?);
    let deleted = names.iter().filter(|it| is_kept(it) && !names.contains(&it.with_extension("")));
    Ok(deleted.cloned().collect())
}

/// Gives every file both of its names, before RocksDB starts. It then deletes those that it does not need.
pub fn restore(dir: &Path) -> io::Result<()> {
    let names = BTreeSet::from_iter(files::list(dir)?);
    for kept in names.iter().filter(|it| is_kept(it)) {
        let file = kept.with_extension("");
        if !names.contains(&file) {
            fs::hard_link(kept, file)?;
        } else if fs::metadata(kept)?.ino() != fs::metadata(file)?.ino() {
            // In a copy of the folder, the two names may be two files.
            fs::remove_file(kept)?;
        }
    }
    link_all(dir)
}

fn is_kept(name: &Path) -> bool {
    name.extension().is_some_and(|it| it == KEPT)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A link to nothing stands for a table that is gone just after the folder was listed.
    #[test]
    fn a_table_that_is_being_deleted_keeps_its_second_name() {
        let dir = tempfile::tempdir().unwrap();
        let kept = dir.path().join("000009.sst.kept");
        fs::write(&kept, "rows").unwrap();
        std::os::unix::fs::symlink("nothing", kept.with_extension("")).unwrap();
        link_all(dir.path()).unwrap();
        assert_eq!(fs::read(kept).unwrap(), b"rows");
    }

    /// Either may be left of a copy without hard links, by a start that was cut short.
    #[test]
    fn a_start_makes_one_file_of_two_and_gives_a_table_its_missing_second_name() {
        let dir = tempfile::tempdir().unwrap();
        let path = |name: &str| dir.path().join(name);
        for name in ["000008.sst", "000008.sst.kept", "000009.sst"] {
            fs::write(path(name), "rows").unwrap();
        }
        crate::manifest::mend(dir.path()).unwrap();
        for table in ["000008.sst", "000009.sst"] {
            assert_eq!(fs::metadata(path(table)).unwrap().nlink(), 2);
        }
    }
}
