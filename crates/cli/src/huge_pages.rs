//! Huge pages make a large cache much quicker to reach, but add 10 MB to an idle process, and a
//! cluster on one machine has hundreds of those. So a process gets them only once it has grown.

use std::{thread, time::Duration};

use rustix::thread::disable_transparent_huge_pages;

const WORTHWHILE_BYTES: u64 = 64 << 20;

/// They are only an optimisation, so a kernel that refuses any of this is left as it is.
pub fn when_large() {
    if disable_transparent_huge_pages(true).is_ok() {
        thread::spawn(|| {
            while lockstep_server::resident_bytes() < WORTHWHILE_BYTES {
                thread::sleep(Duration::from_millis(250));
            }
            disable_transparent_huge_pages(false)
        });
    }
}
