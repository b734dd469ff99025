//! A directory that is locked, and a path that leads to it whatever happens to its name.
//!
//! A mount, an unmount, a moved link or a rename can make the operator's path lead to another directory at any moment.
//! Files that were then written or deleted by that path would destroy data that this process knows nothing of. So all
//! files are named from the locked descriptor, as `/proc/self/fd/N/FILE`. Any code that takes a path is safe with such
//! a path, unless it resolves links first. [`shown`] gives the operator's path back, for messages.
//!
//! Invariant: a path from [`LockedDir::path`] leads into that directory while it is locked, and nowhere afterwards.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    mem::ManuallyDrop,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::{Path, PathBuf},
    sync::Mutex,
};

use rustix::{
    fs::{FlockOperation, flock, fstat},
    io::{DupFlags, dup3},
};

use crate::descriptors::patiently;

/// The operator's path for each descriptor's.
static NAMES: Mutex<BTreeMap<PathBuf, PathBuf>> = Mutex::new(BTreeMap::new());

#[derive(Debug)]
pub struct LockedDir {
    /// It is never closed. A thread may still hold the path, and the number would go to another directory.
    descriptor: ManuallyDrop<OwnedFd>,
    path: PathBuf,
}

impl LockedDir {
    /// Fails with [`io::ErrorKind::WouldBlock`] if the directory is locked already.
    pub fn lock(name: &Path) -> io::Result<LockedDir> {
        let (descriptor, name) = (OwnedFd::from(lock(name)?), shown(name));
        let path = PathBuf::from(format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
        if !path.exists() {
            return Err(io::Error::other("/proc is not mounted"));
        }
        NAMES.lock().expect("no thread has panicked").insert(path.clone(), name);
        Ok(LockedDir { descriptor: ManuallyDrop::new(descriptor), path })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether the directory has been deleted, or its name leads to another. A name that leads nowhere does not count,
    /// since the operator may be halfway through a move.
    pub fn is_replaced(&self) -> bool {
        let Ok(locked) = fstat(&*self.descriptor) else { return false };
        let is_other = |it: fs::Metadata| (it.dev(), it.ino()) != (locked.st_dev, locked.st_ino);
        locked.st_nlink == 0 || fs::metadata(shown(&self.path)).is_ok_and(is_other)
    }
}

impl Drop for LockedDir {
    fn drop(&mut self) {
        // The lock stays unless the path can be cut off first.
        let (Ok(nothing), Ok(locked)) =
            (patiently(|| File::open("/dev/null")), patiently(|| self.descriptor.try_clone()))
        else {
            return;
        };
        if dup3(nothing, &mut self.descriptor, DupFlags::CLOEXEC).is_ok() {
            // A child that is being started has a copy of the descriptor for a moment.
            _ = flock(locked, FlockOperation::Unlock);
        }
    }
}

/// The kernel releases the lock however the process ends.
pub(crate) fn lock(dir: &Path) -> io::Result<File> {
    let file = patiently(|| File::open(dir))?;
    file.try_lock()?;
    Ok(file)
}

/// The path as the operator knows it.
pub fn shown(path: &Path) -> PathBuf {
    let names = NAMES.lock().expect("no thread has panicked");
    let named =
        path.ancestors().find_map(|dir| Some((names.get(dir)?, path.strip_prefix(dir).ok()?)));
    named.map_or_else(|| path.into(), |(name, rest)| name.iter().chain(rest).collect())
}

#[test]
fn a_path_stays_with_its_directory_and_leads_nowhere_once_that_is_unlocked() {
    let root = tempfile::tempdir().unwrap();
    let [name, moved] = ["node", "moved"].map(|it| root.path().join(it));
    fs::create_dir(&name).unwrap();
    let locked = LockedDir::lock(&name).unwrap();
    let file = locked.path().join("file");
    assert_eq!([shown(locked.path()), shown(&file)], [name.clone(), name.join("file")]);

    fs::rename(&name, &moved).unwrap();
    assert!(!locked.is_replaced());
    fs::create_dir(&name).unwrap();
    assert!(locked.is_replaced());
    fs::write(&file, "").unwrap();
    assert!(moved.join("file").exists());

    drop(locked);
    let next = LockedDir::lock(&name).unwrap();
    fs::write(&file, "").unwrap_err();
    fs::remove_dir(&name).unwrap();
    assert!(next.is_replaced());
}
