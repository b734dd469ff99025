//! Spreads background work over time.
//!
//! A checkpoint, a merge or the removal of a large file can each keep a core or the disk busy for a tenth of a second.
//! When a few coincide, every request waits: a log's sync queues behind their writes and discards, and the threads on a
//! request's way find no free core. So such work goes in short steps, with rests between them.
//! `journal/bursts.md` has the measurements.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    thread,
    time::{Duration, Instant},
};

/// A step goes on for at least this long, since each rest costs two switches of threads.
const MIN_STEP: Duration = Duration::from_micros(500);
const REST_FACTOR: u32 = 9;
/// A longer step has waited for the disk or the processor, and so has let others have them.
const MAX_REST: Duration = Duration::from_millis(10);
const FREED_BYTES_PER_STEP: u64 = 2 << 20;

pub struct Pace {
    step_began: Instant,
}

impl Pace {
    pub fn start() -> Pace {
        Pace { step_began: Instant::now() }
    }

    /// To be called after each small piece of work. It sleeps if a step is complete.
    pub fn rest(&mut self) {
        let worked = self.step_began.elapsed();
        if worked >= MIN_STEP {
            thread::sleep((REST_FACTOR * worked).min(MAX_REST));
            self.step_began = Instant::now();
        }
    }
}

/// Removes a file that nobody reads. Its name goes at once, and its blocks step by step while `has_time` holds.
/// A file system may have the disk discard blocks as it frees them, and the disk does nothing else meanwhile.
pub fn remove_gradually(path: &Path, has_time: impl Fn() -> bool) -> io::Result<()> {
    let file = File::options().write(true).open(path);
    fs::remove_file(path)?;
    // Closing the file frees whatever is left. With another name, it is part of someone's copy.
    if let Ok(file) = file
        && let Ok(metadata) = file.metadata()
        && metadata.nlink() == 0
    {
        let (mut pace, mut bytes) = (Pace::start(), metadata.len());
        while bytes > FREED_BYTES_PER_STEP && has_time() {
            bytes = (bytes - 1) / FREED_BYTES_PER_STEP * FREED_BYTES_PER_STEP;
            _ = file.set_len(bytes);
            pace.rest();
        }
    }
    Ok(())
}

#[test]
fn a_removed_file_shrinks_step_by_step_unless_it_has_another_name() {
    let dir = tempfile::tempdir().unwrap();
    let [original, link] = ["original", "link"].map(|name| dir.path().join(name));
    let contents = vec![7; 3 * FREED_BYTES_PER_STEP as usize + 1];
    fs::write(&original, &contents).unwrap();
    fs::hard_link(&original, &link).unwrap();
    remove_gradually(&original, || true).unwrap();
    assert!(!original.exists() && fs::read(&link).unwrap() == contents);

    let watched = File::open(&link).unwrap();
    remove_gradually(&link, || !link.exists()).unwrap();
    assert_eq!(watched.metadata().unwrap().len(), FREED_BYTES_PER_STEP);
}
