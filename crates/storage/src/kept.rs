//! Second names for RocksDB's tables and manifests, so that it cannot delete what the last commit needs.
//!
//! RocksDB deletes a compaction's inputs as soon as its manifest lists the outputs. But a start takes the
//! [manifest](crate::manifest) back to the last commit, which may list the inputs. So each commit gives
//! every such file a hard link, `NAME.kept`, that lasts until a later commit has no use for the file.

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use crate::files;

const KEPT: &str = "kept";

/// Durably gives each table and manifest its second name.
pub fn link_all(dir: &Path) -> io::Result<()> {
    let inode = |path: &Path| fs::metadata(path).map(|it| it.ino()).ok();
    let is_manifest = |file: &Path| {
        file.extension().is_none()
            && file.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"MANIFEST-"))
    };
    let is_table = |file: &Path| file.extension().is_some_and(|it| it == "sst");
    for file in files::list(dir)?.iter().filter(|it| is_table(it) || is_manifest(it)) {
        let kept = file.with_added_extension(KEPT);
        // In a copy of the folder, the two names may be two files.
        if inode(&kept) != inode(file) {
            _ = fs::remove_file(&kept);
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
    deleted(dir)?.iter().try_for_each(fs::remove_file)
}

/// Gives the files that RocksDB has deleted their first names again. It deletes those that it does not need.
pub fn restore_deleted(dir: &Path) -> io::Result<()> {
    deleted(dir)?.iter().try_for_each(|kept| fs::hard_link(kept, kept.with_extension("")))?;
    files::sync_dir(dir)
}

/// The second names of the files that have no first one.
fn deleted(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let names = BTreeSet::from_iter(files::list(dir)?);
    let kept = names.iter().filter(|name| name.extension().is_some_and(|it| it == KEPT));
    Ok(kept.filter(|name| !names.contains(&name.with_extension(""))).cloned().collect())
}
