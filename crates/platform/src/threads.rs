//! A node's other threads. The core waits for what they do, so a node that has lost one would hang
//! while looking alive. A panic in any of them therefore ends the process, unless the thread is expendable.

use std::{
    cell::Cell,
    panic::{self, AssertUnwindSafe},
    process,
    thread::{self, JoinHandle},
};

thread_local!(static IS_EXPENDABLE: Cell<bool> = const { Cell::new(false) });

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let guarded =
        || panic::catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| process::abort());
    thread::Builder::new()
        .name(name.into())
        .spawn(guarded)
        .expect("the system has a thread to spare")
}

/// For work that shares no state and that nothing waits for. The node goes on if it panics, or cannot start.
pub fn spawn_expendable(name: &str, work: impl FnOnce() + Send + 'static) {
    _ = thread::Builder::new().name(name.into()).spawn(|| {
        IS_EXPENDABLE.set(true);
        work();
    });
}

/// Whether the node can go on without the calling thread.
pub fn is_expendable() -> bool {
    IS_EXPENDABLE.get()
}
