//! How the process gets its memory. A page fault in a virtual machine costs as much as a trade.
//!
//! Left alone, the allocator returns freed memory on whichever thread frees some next. That took a
//! core thread 15 to 70 ms, and nodes that had started together did it together.

#![allow(unsafe_code)]

use std::{hint::black_box, thread, time::Duration};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// Far longer than our own thread ever leaves it.
const KEEP_FREED_MS: i64 = 3_600_000;
/// Longer than from one checkpoint to the next, so that what one frees, the next mostly reuses.
const RETURN_EVERY_MS: std::ops::Range<u64> = 15_000..45_000;

/// Must be called before any thread is started.
pub fn tune() {
    // SAFETY: this only sets a number, and no other thread can be reading it.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, KEEP_FREED_MS) };
    let thread = thread::Builder::new().name("memory".into());
    thread.spawn(return_freed).expect("the system has a thread to spare");
}

fn return_freed() {
    // The allocator ignores a thread that has never allocated.
    black_box(Box::new(0u8));
    loop {
        thread::sleep(Duration::from_millis(fastrand::u64(RETURN_EVERY_MS)));
        // SAFETY: any thread may call it at any time.
        unsafe { libmimalloc_sys::mi_collect(true) };
    }
}
