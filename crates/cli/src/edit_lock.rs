//! Keeps apart the commands that edit a cluster file, or the folders of the nodes that it lists, while nodes run.
//!
//! The kernel holds the lock for as long as the process lives. So unlike a resize's turn, it does not lapse while a
//! command is paused. What a command read before it had the lock, it must read again.

use std::{
    fs::{File, TryLockError},
    path::Path,
};

use anyhow::Context;

use crate::output::note;

pub struct EditLock {
    _file: File,
}

impl EditLock {
    /// Waits for any other command to finish its edit.
    pub fn take(cluster_file: &Path) -> anyhow::Result<EditLock> {
        if let Some(lock) = EditLock::try_take(cluster_file)? {
            return Ok(lock);
        }
        note(format_args!("another command is changing {}: waiting", cluster_file.display()));
        let file = open(cluster_file)?;
        file.lock()?;
        Ok(EditLock { _file: file })
    }

    /// `None` if another command has the lock.
    pub fn try_take(cluster_file: &Path) -> anyhow::Result<Option<EditLock>> {
        let file = open(cluster_file)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(EditLock { _file: file })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }
}

fn open(cluster_file: &Path) -> anyhow::Result<File> {
    File::create(cluster_file.with_extension("lock"))
        .with_context(|| format!("cannot write beside {}", cluster_file.display()))
}
