//! A node's other threads. The core waits for what they do, so a node that has lost one would hang
//! while looking alive. A panic in any of them therefore ends the process, unless the thread is expendable.

use std::{
    cell::Cell,
    panic::{self, AssertUnwindSafe},
    process,
    thread::{self, JoinHandle},
};

thread_local!(static IS_EXPENDABLE: Cell<bool> = const { Cell::new(false) });

/// A core's turns may need as much as a process's first thread has.
const LOOP_STACK_BYTES: usize = 8 << 20;

/// The thread logs in the name of the caller's node.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    spawn_as(thread::Builder::new().name(name.into()), work)
}

/// For a thread that waits in a shared [reactor](crate::reactor), and so may run any core's turns.
pub fn spawn_loop(name: &str, work: impl FnOnce() + Send + 'static) {
    spawn_as(thread::Builder::new().name(name.into()).stack_size(LOOP_STACK_BYTES), work);
}

fn spawn_as(builder: thread::Builder, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let span = tracing::Span::current();
    let guarded = move || span.in_scope(|| abort_on_panic(work));
    builder.spawn(guarded).expect("the system has a thread to spare")
}

pub(crate) fn abort_on_panic(work: impl FnOnce()) {
    panic::catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| process::abort());
}

/// For work that shares no state and that nothing waits for. The node goes on if it panics, or cannot start.
pub fn spawn_expendable(name: &str, work: impl FnOnce() + Send + 'static) {
    let span = tracing::Span::current();
    _ = thread::Builder::new().name(name.into()).spawn(move || {
        become_expendable();
        span.in_scope(work);
    });
}

/// From here on, a panic of the calling thread only unwinds, and can be caught.
pub fn become_expendable() {
    IS_EXPENDABLE.set(true);
}

/// Whether the node can go on without the calling thread.
pub fn is_expendable() -> bool {
    IS_EXPENDABLE.get()
}

/// For a thread whose turns are short, and on every request's way. When it wakes, it then need not wait until a busy
/// thread has used its whole time slice of 3 ms. Its share of the processor stays the same, so this takes no
/// privilege. Threads that it starts later inherit it. Linux before 6.12 ignores it.
#[expect(unsafe_code, reason = "rustix lacks these calls")]
pub fn prefer_short_slices() {
    const SLICE_NS: u64 = 700_000;
    // SAFETY: all zeros are a valid `sched_attr`, and the kernel uses no more of it than the size that it is given.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let bytes = size_of_val(&attributes);
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, bytes, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = SLICE_NS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
