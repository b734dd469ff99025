//! An old sequencer's note of what it has promised, which it keeps in shared memory. With it, the
//! sequencer can tell that its disk is current even if a peer has lost its own.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use super::{Replacement, digest, take};

const SHARED_MEMORY: &str = "/dev/shm";

/// A note counts only for a node that is the same in all of these.
pub struct NoteOwner<'a> {
    pub cluster: &'a str,
    pub name: String,
    pub peer: &'a str,
    /// In the order of the cluster's nodes.
    pub replacements: &'a [Replacement],
}

pub fn note_path(cluster: &str, name: &str) -> PathBuf {
    Path::new(SHARED_MEMORY).join(format!("lockstep-{}-{name}", cluster.replace('/', "_")))
}

/// Who wrote the note (a boot's id and a peer address), the replacements that it knew, and its promises.
fn read_note(cluster: &str, name: &str) -> Option<(String, Vec<Replacement>, Vec<u8>)> {
    let path = note_path(cluster, name);
    let file = path.symlink_metadata().ok()?;
    let is_own = file.is_file() && file.uid() == rustix::process::geteuid().as_raw();
    let void_mark = format!("{}.void-", path.file_name()?.to_str()?);
    let mut neighbours = fs::read_dir(SHARED_MEMORY).ok()?.flatten();
    if !is_own || neighbours.any(|it| it.file_name().to_string_lossy().starts_with(&void_mark)) {
        return None;
    }
    let stored = fs::read(path).ok()?;
    // A checksum ends it, and the end of a longer note may follow.
    let is_end = |&at: &usize| stored[at..].starts_with(&digest(&[&stored[..at]]));
    let mut promises = &stored[..(0..stored.len()).find(is_end)?];
    let (writer, replacements) = take(&mut promises).ok()?;
    Some((writer, replacements, promises.into()))
}

/// Whether the sequencer's cluster file gave it this peer address, if it has left a note on this machine.
pub fn was_listed_at(cluster: &str, name: &str, peer: &str) -> Option<bool> {
    read_note(cluster, name).map(|(writer, ..)| writer.ends_with(peer))
}

/// Gives a copy of a sequencer the original's note, if that counts. Going without is always safe.
pub fn copy_note(original: &NoteOwner, copy: &NoteOwner) -> Option<()> {
    let (writer, replacements, promises) = read_note(original.cluster, &original.name)?;
    let promises = &promises[..];
    let boot =
        writer.strip_suffix(original.peer).filter(|_| replacements == original.replacements)?;

    let head = postcard::to_stdvec(&(format!("{boot}{}", copy.peer), copy.replacements)).ok()?;
    let note = [&head, promises, &digest(&[&head, promises])].concat();
    write_note(&note_path(copy.cluster, &copy.name), &note)
}

/// Keeps the note for going back, since the new version will overwrite it. That of a sequencer at another
/// address is not kept: it is the original's, if this cluster is a copy.
pub fn keep_note(cluster: &str, name: &str, peer: &str, extension: &str) -> Option<()> {
    let path = note_path(cluster, name);
    let kept = path.with_added_extension(extension);
    _ = fs::remove_file(&kept);
    was_listed_at(cluster, name, peer).filter(|&is_own| is_own)?;
    write_note(&kept, &fs::read(path).ok()?)
}

fn write_note(path: &Path, note: &[u8]) -> Option<()> {
    File::options().write(true).create_new(true).mode(0o600).open(path).ok()?.write_all(note).ok()
}
