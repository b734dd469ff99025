//! Opens files in a process that may have no descriptor to spare.
//!
//! That shortage passes, and says nothing of the disk. So a node waits for a descriptor as it would for a slow disk,
//! where a failed open would stop it. Every file and directory of a store or a log is opened through [`patiently`].

use std::{
    io,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

static IS_PATIENT: AtomicBool = AtomicBool::new(false);
static WARNED_AT: Mutex<Option<Instant>> = Mutex::new(None);

/// From now on this process waits. A command that ends by itself does better to fail.
pub fn be_patient() {
    IS_PATIENT.store(true, Relaxed);
}

/// Repeats `open` for as long as it fails for lack of a descriptor.
pub fn patiently<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match open() {
            Err(error) if is_shortage(&error) && IS_PATIENT.load(Relaxed) => warn(&error),
            result => return result,
        }
        thread::sleep(RETRY_INTERVAL);
    }
}

fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}

fn warn(error: &io::Error) {
    let mut warned_at = WARNED_AT.lock().expect("no thread has panicked");
    if warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
        *warned_at = Some(Instant::now());
        tracing::error!("waiting to open a file: {error}. Raise the limit on open files");
    }
}
