//! A backup in a folder, with one file for each object.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use anyhow::Context;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use lockstep_backup::{Full, Listing, Pending, Target, names};
use lockstep_storage::files;
use rustix::fs::{AtFlags, Gid, Mode, OFlags, Uid, chownat, openat};
use tokio::runtime::Handle;

use super::MAX_ANSWER_BYTES;

const NAMES_AT_A_TIME: usize = 10_000;

#[derive(Clone)]
pub struct Folder {
    /// It is never created here, so a volume that is not mounted stays an error.
    pub root: PathBuf,
    pub runtime: Handle,
}

impl Folder {
    fn call<T: Send + 'static>(
        &self,
        verb: &'static str,
        name: &str,
        call: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Pending<T> {
        let (root, path) = (self.root.clone(), self.root.join(name));
        let call = move || {
            fs::read_dir(&root).with_context(|| format!("cannot use {}", root.display()))?;
            call(&path)
                .map_err(describe)
                .with_context(|| format!("cannot {verb} {}", path.display()))
        };
        self.runtime.spawn_blocking(call).map(|ended| ended?).boxed()
    }
}

fn describe(error: io::Error) -> anyhow::Error {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
            anyhow::Error::new(error).context(Full)
        }
        _ => error.into(),
    }
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// The root may be the operator's, and hold other things, so only the backup's folders in it are closed. They stay open
/// if another ordinary user has started the backup: that user must read them, and has made the root for the two of them.
fn close_to_others(root: &Path) {
    let is_ours = |uid| uid == 0 || uid == rustix::process::geteuid().as_raw();
    if fs::metadata(root.join(names::LABEL)).is_ok_and(|label| is_ours(label.uid())) {
        for folder in names::FOLDERS {
            // Not every network file system has modes.
            _ = files::withdraw(&root.join(folder), files::OTHERS_RIGHTS);
        }
    }
}

fn create_dir(dir: &Path) -> io::Result<()> {
    if let Some(parent) = dir.parent().filter(|_| !dir.is_dir()) {
        create_dir(parent)?;
        files::create_dir(dir)?;
        give_to_folders_owner(dir);
    }
    Ok(())
}

/// A node may run as root for a while. What it makes meanwhile must not shut out the nodes' own user.
fn give_to_folders_owner(path: &Path) {
    let give = || -> io::Result<()> {
        // By one descriptor, so that the folder's owner cannot swap it for a link to another.
        let folder = fs::File::open(path.parent().expect("it is in the root"))?;
        let (owner, name) = (folder.metadata()?, path.file_name().expect("it has a name"));
        let (user, group) = (Uid::from_raw(owner.uid()), Gid::from_raw(owner.gid()));
        chownat(&folder, name, Some(user), Some(group), AtFlags::SYMLINK_NOFOLLOW)?;
        // The nodes may write only through the group. For a file, this ends here.
        let made = fs::File::from(openat(
            &folder,
            name,
            OFlags::DIRECTORY | OFlags::NOFOLLOW,
            Mode::empty(),
        )?);
        made.set_permissions(fs::Permissions::from_mode(
            made.metadata()?.mode() | (owner.mode() & Mode::RWXG.bits()),
        ))
    };
    if rustix::process::geteuid().is_root() {
        // Not every network file system has owners.
        _ = give();
    }
}

fn write(root: &Path, path: &Path, contents: &[u8]) -> io::Result<()> {
    create_dir(path.parent().expect("it is in the root"))?;
    close_to_others(root);
    let draft = draft_extension();
    let written = match (path == root.join(names::LABEL)).then(|| fs::metadata(path)) {
        Some(Ok(old)) => replace_label(path, &path.with_extension(&draft), &old, contents),
        _ => files::replace(path, &draft, files::USUAL_MODE, contents),
    };
    written.inspect_err(|_| _ = fs::remove_file(path.with_extension(draft)))?;
    // The label's owner says who started the backup.
    if path.parent() != Some(root) {
        give_to_folders_owner(path);
    }
    Ok(())
}

/// The label keeps its owner and mode, as far as this user can see to that, since [`close_to_others`] goes by it.
fn replace_label(path: &Path, draft: &Path, old: &fs::Metadata, contents: &[u8]) -> io::Result<()> {
    let mut file = fs::File::create_new(draft)?;
    _ = fchown(&file, Some(old.uid()), Some(old.gid()));
    _ = file.set_permissions(fs::Permissions::from_mode(old.mode() & files::USUAL_MODE));
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    files::sync_dir(path.parent().expect("it is in the root"))
}

/// Siblings may write one name at once.
fn draft_extension() -> String {
    format!("{:x}.tmp", lockstep_platform::entropy())
}

impl Target for Folder {
    fn put(&self, name: &str, contents: Bytes) -> Pending<()> {
        let root = self.root.clone();
        self.call("write", name, move |path| write(&root, path, &contents))
    }

    fn create(&self, name: &str, contents: Bytes) -> Pending<bool> {
        let root = self.root.clone();
        self.call("write", name, move |path| {
            let draft = path.with_extension(draft_extension());
            write(&root, &draft, &contents)?;
            let is_new = match fs::hard_link(&draft, path) {
                Ok(()) => Ok(true),
                Err(error) if error.kind() == ErrorKind::AlreadyExists || path.exists() => {
                    Ok(false)
                }
                // Not every network file system has links.
                Err(_) => fs::rename(&draft, path).map(|()| true),
            };
            _ = fs::remove_file(draft);
            files::sync_dir(path.parent().expect("it is in the root")).and(is_new)
        })
    }

    fn get(&self, name: &str) -> Pending<Option<Bytes>> {
        self.call("read", name, |path| {
            if fs::metadata(path).is_ok_and(|it| it.len() > MAX_ANSWER_BYTES as u64) {
                return Err(ErrorKind::FileTooLarge.into());
            }
            if_found(fs::read(path).map(Bytes::from))
        })
    }

    fn list(&self, folder: &str) -> Listing {
        let (target, folder) = (self.clone(), folder.to_owned());
        // The state is `None` before the folder has been opened.
        let pages = stream::try_unfold(None::<fs::ReadDir>, move |entries| {
            target.call("list", &folder, |path| {
                let entries =
                    entries.map_or_else(|| if_found(fs::read_dir(path)), |it| Ok(Some(it)));
                let Some(mut entries) = entries? else { return Ok(None) };
                let page =
                    entries.by_ref().take(NAMES_AT_A_TIME).collect::<io::Result<Vec<_>>>()?;
                let names = page.iter().filter_map(|it| it.file_name().into_string().ok());
                Ok((!page.is_empty()).then(|| (names.collect(), Some(entries))))
            })
        });
        pages.boxed()
    }

    fn delete(&self, name: &str) -> Pending<()> {
        let is_at_top = !name.contains('/');
        self.call("delete", name, move |path| {
            if_found(fs::remove_file(path))?;
            if !is_at_top {
                // It fails unless that was the folder's last file.
                _ = fs::remove_dir(path.parent().expect("it is in the root"));
            }
            Ok(())
        })
    }
}
