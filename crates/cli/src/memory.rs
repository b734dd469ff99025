//! How the process gets its memory. A page fault in a virtual machine costs as much as a trade.
//!
//! Left alone, the allocator returns freed memory on whichever thread frees some next. That took a
//! core thread 15 to 70 ms, and nodes that had started together did it together.
//!
//! So a thread of our own returns freed memory: rarely while the process is far below its budget,
//! and as soon as the process grows once it is not.

#![allow(unsafe_code)]

use std::{
    hint::black_box,
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};

use lockstep_frontend::resident_bytes;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// Far longer than our own thread ever leaves it.
const KEEP_FREED_MS: i64 = 3_600_000;
/// Longer than from one checkpoint to the next, so that what one frees, the next mostly reuses.
const RETURN_EVERY_MS: std::ops::Range<u64> = 15_000..45_000;
/// How often a node compares its resident memory with its budget, and how often while it uses less
/// than an eighth. Hundreds of idle nodes may share a machine.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Freed memory is returned early once less than this, or a quarter of the budget, is left.
const MIN_HEADROOM_BYTES: u64 = 256 << 20;

/// Only a node has a budget.
static BUDGET_BYTES: OnceLock<u64> = OnceLock::new();

/// Must be called before any thread is started.
pub fn tune() {
    // SAFETY: this only sets a number, and no other thread can be reading it.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, KEEP_FREED_MS) };
    let thread = thread::Builder::new().name("memory".into());
    thread.spawn(return_freed).expect("the system has a thread to spare");
}

pub fn set_budget(bytes: usize) {
    BUDGET_BYTES.set(bytes as u64).expect("a process runs one node");
}

fn return_freed() {
    // The allocator ignores a thread that has never allocated.
    black_box(Box::new(0u8));
    loop {
        let due = Instant::now() + Duration::from_millis(fastrand::u64(RETURN_EVERY_MS));
        // What is resident just after a collection is in use, so only growth can be worth another.
        let in_use_bytes = resident_bytes();
        while Instant::now() < due {
            let (budget, resident) = (*BUDGET_BYTES.get().unwrap_or(&u64::MAX), resident_bytes());
            let headroom = (budget / 4).max(MIN_HEADROOM_BYTES);
            if resident > budget.saturating_sub(headroom).max(in_use_bytes + budget / 32) {
                break;
            }
            thread::sleep(if resident < budget / 8 { IDLE_CHECK_INTERVAL } else { CHECK_INTERVAL });
        }
        // SAFETY: any thread may call it at any time.
        unsafe { libmimalloc_sys::mi_collect(true) };
    }
}
