//! The thread that creates, recycles and deletes segment files.
//!
//! A sync that grows a file must also commit the file system's journal, and waits for whoever else
//! is using it. So the writer only overwrites blocks that already exist, in a file that already has
//! its name, and all the slow work happens here. Chores are done in order, each durable before the
//! next, so the segments on disk are numbered without a gap whenever the power fails.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::mpsc::{self, Receiver, SyncSender},
    thread::{self, JoinHandle},
};

use rustix::fs::{Advice, fadvise};

use crate::{descriptors::patiently, files, pace};

/// Chores waiting. Beyond it the writer keeps its dead segments, and offers them again later.
const CHORES: usize = 16;

pub enum Chore {
    /// Make the file of segment `number`, out of a dead segment's if there is one.
    Prepare {
        number: u64,
        recycle: Option<u64>,
    },
    Delete(u64),
}

pub struct Janitor {
    /// Taken on drop, which ends the thread.
    worker: Option<(SyncSender<Chore>, JoinHandle<()>)>,
    prepared: Receiver<io::Result<File>>,
}

impl Janitor {
    pub fn start(dir: PathBuf, segment_bytes: u64) -> io::Result<Janitor> {
        let (chores, queue) = mpsc::sync_channel(CHORES);
        // Room for the one file that may be on order, and for the error that ends the thread.
        let (results, prepared) = mpsc::sync_channel(2);
        let thread = thread::Builder::new().name("log-janitor".into()).spawn(move || {
            for chore in queue {
                let Some(result) = perform(&dir, segment_bytes, chore).transpose() else {
                    continue;
                };
                let failed = result.is_err();
                if results.send(result).is_err() || failed {
                    return;
                }
            }
        })?;
        Ok(Janitor { worker: Some((chores, thread)), prepared })
    }

    /// Whether the chore was accepted.
    pub fn offer(&self, chore: Chore) -> bool {
        self.worker.as_ref().is_some_and(|(chores, _)| chores.try_send(chore).is_ok())
    }

    /// The file that was ordered, if it is ready, or the error of any chore that failed.
    pub fn collect(&self) -> io::Result<Option<File>> {
        self.prepared.try_recv().ok().transpose()
    }
}

/// Waits for the thread, so that the directory can be opened again at once.
impl Drop for Janitor {
    fn drop(&mut self) {
        if let Some((chores, thread)) = self.worker.take() {
            drop(chores);
            let _ = thread.join();
        }
    }
}

pub fn segment_path(dir: &Path, number: u64) -> PathBuf {
    dir.join(format!("{number:012}.log"))
}

fn perform(dir: &Path, segment_bytes: u64, chore: Chore) -> io::Result<Option<File>> {
    let prepared = match chore {
        Chore::Prepare { number, recycle: Some(dead) } => {
            fs::rename(segment_path(dir, dead), segment_path(dir, number))?;
            Some(patiently(|| File::options().write(true).open(segment_path(dir, number)))?)
        }
        Chore::Prepare { number, recycle: None } => {
            let mut file = patiently(|| File::create(segment_path(dir, number)))?;
            // Synced in pieces, so that the writer's syncs never queue behind much.
            let zeros = vec![0; segment_bytes.min(1 << 20) as usize];
            for _ in 0..segment_bytes / zeros.len() as u64 {
                file.write_all(&zeros)?;
                file.sync_data()?;
            }
            // Or the writer's direct writes would have to evict these pages.
            fadvise(&file, 0, None, Advice::DontNeed)?;
            Some(file)
        }
        Chore::Delete(number) => {
            pace::remove_gradually(&segment_path(dir, number), || true)?;
            None
        }
    };
    files::sync_dir(dir)?;
    Ok(prepared)
}
