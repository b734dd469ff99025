//! Durable changes to directories. A new or renamed file survives a power cut only once the
//! directory that names it has been synced.

use std::{fs, io, path::Path};

use lockstep_model::store::Fault;

pub fn sync_dir(dir: &Path) -> io::Result<()> {
    fs::File::open(dir)?.sync_all()
}

/// Creates `dir` and whichever of its ancestors are missing.
pub fn create_dir(dir: &Path) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let Some(parent) = dir.parent().filter(|_| !dir.is_dir()) else { return Ok(()) };
    create_dir(parent)?;
    fs::create_dir_all(&dir)?;
    sync_dir(parent)
}

pub fn remove_dir_if_present(dir: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Turns an I/O error on `path` into a fault.
pub fn disk_fault(path: &Path) -> impl Fn(io::Error) -> Fault {
    move |error| Fault::Disk(format!("{}: {error}", path.display()))
}
