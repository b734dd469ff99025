//! Keeps a replica's [`Memo`] beside its store. Most replicas never have anything to note, and so no file.
//!
//! A failure to read or write it never stops the node.

use std::{
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
    time::Duration,
};

use lockstep_executor::Memo;
use lockstep_model::Time;
use lockstep_storage::sealed;

const NAME: &str = "memo";
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

pub struct MemoFile {
    path: PathBuf,
    stored: Memo,
    /// It gives what it has stored.
    writer: Option<JoinHandle<Option<Memo>>>,
    has_failed: bool,
    next_write: Time,
}

impl MemoFile {
    pub fn open(data_dir: &Path) -> MemoFile {
        let path = data_dir.join(NAME);
        let text = sealed::read(&path).ok().flatten();
        let stored = text.and_then(|it| serde_json::from_str(&it).ok()).unwrap_or_default();
        MemoFile { path, stored, writer: None, has_failed: false, next_write: Time::default() }
    }

    pub fn stored(&self) -> &Memo {
        &self.stored
    }

    /// Whether this has been stored, or the disk refuses it.
    pub fn is_done_with(&self, memo: &Memo) -> bool {
        self.has_failed || self.stored == *memo
    }

    /// It never waits for the disk, and must be called again and again.
    pub fn keep(&mut self, memo: &Memo, now: Time) {
        if let Some(writer) = self.writer.take_if(|it| it.is_finished()) {
            match writer.join() {
                Ok(Some(stored)) => (self.stored, self.has_failed) = (stored, false),
                _ => self.has_failed = true,
            }
        }
        if self.stored != *memo && self.writer.is_none() && now >= self.next_write {
            let (path, memo) = (self.path.clone(), memo.clone());
            let text = serde_json::to_string(&memo).expect("it holds only numbers") + "\n";
            let write = move || sealed::write(&path, &text).is_ok().then_some(memo);
            self.writer = thread::Builder::new().name(NAME.into()).spawn(write).ok();
            self.next_write = now + WRITE_INTERVAL;
        }
    }
}

impl Drop for MemoFile {
    /// The folder may be set aside next.
    fn drop(&mut self) {
        _ = self.writer.take().map(JoinHandle::join);
    }
}
