//! When a node may delete the data that it has set aside: once it has caught up from its peers, and
//! what it caught up with is on its own disk. Until then, that data may be the last copy.

use std::{mem, path::PathBuf, thread::JoinHandle, time::Duration};

use lockstep_model::Time;
use lockstep_platform::threads;
use lockstep_storage::{Folder, FolderError, files::shown};

const REVIEW_INTERVAL: Duration = Duration::from_millis(200);

/// Dropping it waits for a deletion that has begun.
pub struct Doubted {
    copies: Vec<PathBuf>,
    /// How far the node had got when it first served.
    served_at: Option<u64>,
    next_review: Time,
    deletion: Option<JoinHandle<()>>,
}

/// How far a node has got, in epochs or in writes.
pub struct Progress {
    pub serving: bool,
    pub reached: u64,
    pub durable: u64,
}

impl Doubted {
    pub fn find(folder: &Folder) -> Result<Doubted, FolderError> {
        let copies = folder.doubted()?;
        for copy in &copies {
            tracing::warn!("{} is kept until this node has caught up", shown(copy).display());
        }
        Ok(Doubted { copies, served_at: None, next_review: Time::default(), deletion: None })
    }

    pub fn review(&mut self, now: Time, progress: impl FnOnce() -> Progress) {
        if self.copies.is_empty() || now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_INTERVAL;
        let Progress { serving, reached, durable } = progress();
        if !serving || durable < *self.served_at.get_or_insert(reached) {
            return;
        }
        let copies = mem::take(&mut self.copies);
        self.deletion = Some(threads::spawn("doubted", move || {
            for copy in copies {
                match Folder::delete_doubted(&copy) {
                    Ok(()) => tracing::info!("caught up, and deleted {}", shown(&copy).display()),
                    Err(error) => {
                        tracing::warn!("cannot delete {}: {error}", shown(&copy).display())
                    }
                }
            }
        }));
    }
}

impl Drop for Doubted {
    fn drop(&mut self) {
        self.deletion.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_deleted_only_once_the_node_serves_and_has_stored_what_it_serves_from() {
        let survives = |reviews: &[(bool, u64, u64)]| {
            let root = tempfile::tempdir().unwrap();
            let copy = root.path().join("doubted-1");
            std::fs::create_dir(&copy).unwrap();
            let (copies, mut now) = (vec![copy.clone()], Time::default());
            let mut doubted = Doubted { copies, served_at: None, next_review: now, deletion: None };
            for &(serving, reached, durable) in reviews {
                doubted.review(now, || Progress { serving, reached, durable });
                now = now + REVIEW_INTERVAL;
            }
            drop(doubted);
            copy.exists()
        };
        assert!(survives(&[(false, 0, 0), (false, 9, 9)]));
        assert!(survives(&[(false, 5, 5), (true, 9, 5), (true, 20, 8), (false, 20, 20)]));
        assert!(!survives(&[(true, 9, 5), (true, 20, 9)]));
    }
}
