//! A node's other threads. The core waits for what they do, so a node that has lost one would hang
//! while looking alive. A panic in any of them therefore ends the process.

use std::{
    panic::{self, AssertUnwindSafe},
    process,
    thread::{self, JoinHandle},
};

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let guarded =
        || panic::catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| process::abort());
    thread::Builder::new()
        .name(name.into())
        .spawn(guarded)
        .expect("the system has a thread to spare")
}
