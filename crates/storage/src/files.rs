//! Durable changes to files and directories. A new or renamed file survives a power cut only once
//! the directory that names it has been synced.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use lockstep_model::store::Fault;

/// The mode that leaves a file's permissions to the umask.
pub const USUAL_MODE: u32 = 0o666;

/// Writes the whole file or nothing, durably. At no time does it allow more than `mode`. A crash may
/// leave a draft beside it, under `draft_extension`.
pub fn replace(path: &Path, draft_extension: &str, mode: u32, contents: &[u8]) -> io::Result<()> {
    let draft = std::path::absolute(path)?.with_extension(draft_extension);
    // An old draft would keep its own mode.
    _ = fs::remove_file(&draft);
    let mut file = fs::File::options().write(true).create_new(true).mode(mode).open(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    sync_dir(draft.parent().expect("a file is in a directory"))
}

/// The file that `path` links to, or else `path`. To [`replace`] a link itself would leave whoever
/// else reads that file with the old contents.
pub fn target_of(path: &Path) -> PathBuf {
    fs::canonicalize(path).unwrap_or_else(|_| path.into())
}

pub fn sync_dir(dir: &Path) -> io::Result<()> {
    fs::File::open(dir)?.sync_all()
}

pub fn list(dir: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect()
}

/// Creates `dir` and whichever of its ancestors are missing.
pub fn create_dir(dir: &Path) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let Some(parent) = dir.parent().filter(|_| !dir.is_dir()) else { return Ok(()) };
    create_dir(parent)?;
    fs::create_dir_all(&dir)?;
    sync_dir(parent)
}

pub(crate) fn remove_dir_if_present(dir: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Turns an I/O error on `path` into a fault.
pub fn disk_fault(path: &Path) -> impl Fn(io::Error) -> Fault {
    move |error| Fault::Disk(format!("{}: {error}", path.display()))
}
