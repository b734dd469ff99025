//! Deleting a removed node's folder.
//!
//! The identity file says whose the folder is, but nothing says whose a volume at its `data` is: the operator
//! may have given that to another node. So nothing is deleted behind a link or a mount point there.

use std::{
    fs,
    io::{self, ErrorKind},
    path::Path,
};

use anyhow::ensure;
use lockstep_model::NodeId;
use lockstep_storage::{Folder, LockedDir, files};

use crate::{migrate::kept_in, output::note};

const IDENTITY: &str = "identity";
const DATA: &str = "data";

/// A folder that no node has used may have been prepared for a new one.
pub fn was_used(folder: &Path) -> bool {
    folder.join(IDENTITY).exists()
}

/// Deletes a folder that is locked and has the node's identity. A link or a mount point is only emptied,
/// and what a migration has kept stays.
pub fn erase(locked: &LockedDir) -> io::Result<()> {
    let (folder, name) = (locked.path(), files::shown(locked.path()));
    let (data, shown) = (folder.join(DATA), name.display());
    if holds_another_node(&name)? {
        note(format_args!("{shown} stays, since a link of another node leads into it"));
        return Ok(());
    }
    let kept = kept_in(folder).or_else(|| kept_in(&data));
    if data.is_symlink() {
        if kept.is_none() && !Folder::has_no_store(&data)? {
            let volume = fs::canonicalize(&data)?;
            fs::remove_file(&data)?;
            note(format_args!("{shown} no longer links to {}, whose files stay", volume.display()));
        }
    } else if data.exists() && kept_in(&data).is_none() {
        let discarded = folder.join("discarded");
        if discarded.exists() {
            fs::remove_dir_all(&discarded)?;
        }
        match fs::rename(&data, discarded) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {} // It is a mount point.
            renamed => renamed?,
        }
    }

    let erased = erase_beside_data(folder)?;
    let reason = match kept {
        Some(kept) => format!("it holds {kept}: delete it once you no longer want to go back"),
        None if data.exists() => "its data is a volume, on which nothing was deleted".into(),
        None => return remove_emptied(folder),
    };
    if erased > 0 {
        note(format_args!("{shown} stays, since {reason}"));
    }
    Ok(())
}

/// Fails if [`erase`] has had to leave a store, which a new node must not take for its own.
pub fn ensure_no_store(folder: &Path) -> anyhow::Result<()> {
    let data = folder.join(DATA);
    ensure!(
        !data.exists() || Folder::has_no_store(&data)?,
        "{} already holds a store. If no other node uses it, delete its files, except any folder \
         format-N. Otherwise give the new node another volume",
        data.display()
    );
    Ok(())
}

fn holds_another_node(folder: &Path) -> io::Result<bool> {
    let place = fs::canonicalize(folder)?;
    let neighbours = files::list(folder.parent().expect("it is in the cluster's folder"))?;
    // The folder may itself be a link to one beside it.
    let is_node = |it: &Path| {
        it.file_name().is_some_and(|name| name.to_string_lossy().parse::<NodeId>().is_ok())
    };
    let is_own = |it: &Path| !is_node(it) && fs::canonicalize(it).is_ok_and(|it| it == place);
    let others = neighbours.into_iter().filter(|it| it != folder && !is_own(it));
    let mut places = others.flat_map(|it| [it.join(DATA), it]).flat_map(fs::canonicalize);
    Ok(places.any(|it| it.starts_with(&place)))
}

/// Counts what it deletes.
fn erase_beside_data(folder: &Path) -> io::Result<usize> {
    let erase = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        match &*entry.file_name().to_string_lossy() {
            IDENTITY | DATA | "lost+found" => Ok(0),
            name if name.starts_with("format-") => Ok(0),
            _ if entry.file_type()?.is_dir() => fs::remove_dir_all(entry.path()).map(|()| 1),
            _ => fs::remove_file(entry.path()).map(|()| 1),
        }
    };
    fs::read_dir(folder)?.map(erase).sum()
}

/// The identity goes last, since a node refuses a folder that holds anything and has none.
fn remove_emptied(folder: &Path) -> io::Result<()> {
    fs::remove_file(folder.join(IDENTITY))?;
    fs::remove_dir(files::shown(folder)).or_else(|error| match error.kind() {
        // A link, a mount point, or a folder with `lost+found`.
        ErrorKind::NotADirectory | ErrorKind::ResourceBusy | ErrorKind::DirectoryNotEmpty => Ok(()),
        _ => Err(error),
    })
}
