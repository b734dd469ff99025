//! The last step: a folder's old files make way for the new ones.
//!
//! ```text
//! NODE/migration/new/     the new files, verified
//! NODE/migration/ready    written once they are durable
//! NODE/migration/old/     collects the old files, and then becomes NODE/format-N
//! ```
//!
//! If `NODE/data` is a link or a mount point, it stays. The stores are then exchanged inside it first, in
//! the same way.
//!
//! It takes several renames, each of them durable before the next. So the first replaces the
//! `identity` file by a *fence*, which every version refuses, and the last puts the new one there.
//!
//! Invariant: the folder alone tells which rename is next.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use lockstep_membership::founding::Founding;
use lockstep_model::{Digest, codec, text};
use lockstep_platform::ClusterFile;
use lockstep_storage::{files, sealed};

use crate::{
    Job, Outcome,
    folders::{DATA, Host, IDENTITY, WORK, is_of_store, names_in, remove_dir, store_files},
    old::{self, Format},
};

pub const FENCE: &str = "format version: being changed by `lockstep migrate`\n";

struct Ready {
    format: Format,
    founding: Founding,
    /// Tells whether the old program has run on the folder since.
    old_data: String,
}

pub fn new_folder(folder: &Path) -> PathBuf {
    folder.join(WORK).join("new")
}

pub fn kept_in(format: Format) -> String {
    format!("format-{format}")
}

/// Notes that the new folder is complete and verified.
pub fn make_ready(folder: &Path, format: Format, founding: Founding) -> anyhow::Result<()> {
    let (work, identity) = (folder.join(WORK), folder.join(IDENTITY));
    files::create_dir(&work.join("old"))?;
    if folder.join(DATA).join(WORK).exists() {
        files::create_dir(&folder.join(DATA).join(WORK).join("old"))?;
    }
    if identity.exists() {
        let kept = work.join("old").join(IDENTITY);
        files::replace(&kept, "new", files::USUAL_MODE, &fs::read(identity)?)?;
    }
    sealed::write(&work.join("ready"), &format!("{format} {founding} {}\n", old_data(folder)))?;
    Ok(files::sync_dir(folder)?)
}

pub fn is_ready(folder: &Path) -> bool {
    read_ready(folder).is_some()
}

fn read_ready(folder: &Path) -> Option<Ready> {
    let text = sealed::read(&folder.join(WORK).join("ready")).ok()??;
    let mut words = text.split_whitespace();
    let format = Format::of_number(words.next()?.parse().ok()?)?;
    Some(Ready { format, founding: words.next()?.parse().ok()?, old_data: words.next()?.into() })
}

fn old_data(folder: &Path) -> String {
    let paths = store_files(folder).unwrap_or_default();
    let files = paths.iter().filter_map(|path| path.metadata().ok());
    let marks: Vec<_> = files.map(|file| (file.len(), file.mtime(), file.mtime_nsec())).collect();
    Digest::of(&[&codec::encode(&marks)]).to_string()
}

fn is_fenced(folder: &Path) -> anyhow::Result<bool> {
    Ok(sealed::read(&folder.join(IDENTITY))?.is_some_and(|text| text == FENCE))
}

/// Every node of the cluster must be ready.
pub fn switch_all(job: &Job, cluster: &ClusterFile, mut host: Host) -> anyhow::Result<Outcome> {
    host.is_in_doubt = true;
    let ready = |folder| read_ready(folder).context("a folder is no longer ready to switch");
    let Ready { format, founding, .. } = ready(&host.nodes[0].folder)?;
    for folder in host.nodes.iter().map(|node| &node.folder) {
        let own = ready(folder)?;
        ensure!(
            own.founding == founding && (is_fenced(folder)? || own.old_data == old_data(folder)),
            "{} has been used since it was converted, and may hold later writes. Go back to the old \
             version on every host, as docs/upgrading.md says, and migrate again",
            folder.display()
        );
    }
    let unfinished = "the migration is not complete: run this command again";
    (job.report)("switching to the new data");
    for node in &host.nodes {
        sealed::write(&node.folder.join(IDENTITY), FENCE).context(unfinished)?;
        // The new secret is about to move there. If this fails, the node warns of it.
        _ = files::withdraw(&node.folder, files::OTHERS_RIGHTS);
    }
    update_host_files(job, format, founding);
    for node in &host.nodes {
        let listed = cluster.node(node.name).expect("it is listed");
        // A copy of the folder has the same cluster id, and must not take this note for its own.
        let place = fs::metadata(&node.folder).context(unfinished)?;
        let extension = format!("{}-{}-{}", kept_in(format), place.dev(), place.ino());
        old::keep_note(&cluster.id, &node.name.to_string(), &listed.peer, &extension);
        while move_next(&node.folder, format).context(unfinished)? {}
        node.remove_work()?;
        (job.report)(&format!("{} is switched", node.name));
    }
    Ok(Outcome::Migrated { nodes: host.nodes.len(), founding, kept_in: kept_in(format) })
}

/// These files may be another user's, so a failure only leaves the operator something to do.
fn update_host_files(job: &Job, format: Format, founding: Founding) {
    if let Err(error) = ClusterFile::pin(&job.cluster_path, founding) {
        let line = ClusterFile::pin_line(founding);
        (job.report)(&format!("{error}. Put this at its top, in place of any such line: {line}"));
    }
    let Some(path) = job.certs.as_ref().map(|certs| certs.0.join("root.hash")) else { return };
    let stored = fs::read(&path).and_then(|saved| text::decode(&saved)).unwrap_or_default();
    let Some(text) = old::root_hash_for_new_version(&stored) else { return };
    let write = |path: &Path, text: &str| files::replace(path, "tmp", 0o644, text.as_bytes());
    let kept = path.with_added_extension(kept_in(format));
    if let Err(error) = write(&kept, &stored).and_then(|()| write(&path, &text)) {
        (job.report)(&format!("cannot write {}: {error}. Make it read: {text}", path.display()));
    }
}

/// Makes one rename in a fenced folder, and returns whether more are to come.
fn move_next(folder: &Path, format: Format) -> anyhow::Result<bool> {
    let data = folder.join(DATA);
    if data.join(WORK).exists() {
        match next_move(&data, format, is_of_store)? {
            Some((from, to)) => rename(&from, &to)?,
            None => remove_dir(&data.join(WORK))?,
        }
        return Ok(true);
    }
    let is_old = |name: &str| match name {
        DATA => new_folder(folder).join(DATA).exists(),
        _ => old::NODE_FILES.contains(&name) || name.starts_with("doubted-"),
    };
    let (from, to) = next_move(folder, format, is_old)?.context("the new identity is missing")?;
    rename(&from, &to)?;
    Ok(!to.ends_with(IDENTITY))
}

/// The old files go first, then the folder that has collected them, and then the new files come.
fn next_move(
    dir: &Path,
    format: Format,
    is_old: impl Fn(&str) -> bool,
) -> io::Result<Option<(PathBuf, PathBuf)>> {
    let (old, new) = (dir.join(WORK).join("old"), new_folder(dir));
    Ok(if old.exists() {
        match names_in(dir)?.into_iter().find(|name| is_old(name)) {
            Some(name) => Some((dir.join(&name), old.join(name))),
            None => Some((old, dir.join(kept_in(format)))),
        }
    } else if new.exists() {
        let next = names_in(&new)?.into_iter().min_by_key(|name| name == IDENTITY);
        next.map(|name| (new.join(&name), dir.join(name)))
    } else {
        None
    })
}

fn rename(from: &Path, to: &Path) -> anyhow::Result<()> {
    fs::rename(from, to).with_context(|| format!("cannot move {}", from.display()))?;
    let parents = [to, from].map(|path| path.parent().expect("it is in a folder"));
    Ok(parents.into_iter().try_for_each(files::sync_dir)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_refused_until_its_last_rename_and_then_holds_both_versions_whole() {
        let root = tempfile::tempdir().unwrap();
        let (folder, new) = (root.path(), new_folder(root.path()));
        let names = ["data/rows", "founding", "membership", IDENTITY];
        for (dir, text) in [(folder, "old\n"), (&new, "new\n")] {
            files::create_dir(&dir.join("data")).unwrap();
            names.iter().for_each(|name| sealed::write(&dir.join(name), text).unwrap());
        }
        fs::create_dir(folder.join("doubted-1")).unwrap();
        fs::write(folder.join("notes.txt"), "the operator's").unwrap();
        make_ready(folder, Format::V13, "1".parse().unwrap()).unwrap();
        sealed::write(&folder.join(IDENTITY), FENCE).unwrap();

        while move_next(folder, Format::V13).unwrap() {
            assert!(crate::is_old(folder) && is_ready(folder));
        }
        for (dir, text) in [(folder, "new\n"), (&folder.join("format-13"), "old\n")] {
            let read = |name| sealed::read(&dir.join(name)).unwrap().unwrap();
            assert_eq!(names.map(read), [text; 4]);
        }
        assert!(folder.join("format-13/doubted-1").exists() && folder.join("notes.txt").exists());
    }
}
