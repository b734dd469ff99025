//! How the process gets its memory. A page fault in a virtual machine costs as much as a trade.
//!
//! Left alone, the allocator returns freed memory on whichever thread frees some next. That took a
//! core thread 15 to 70 ms, and nodes that had started together did it together.
//!
//! So a thread of our own returns freed memory: as soon as the process grows if it is near its budget, and
//! otherwise only once it has little to do. A busy node would soon fault the same memory in again.
//!
//! That thread must be able to return nearly all that is free. But mimalloc gives each thread a
//! page for each size of block, and only that thread can give the page up. For blocks of
//! [`MEDIUM_BYTES`], those pages add up to 50 MiB a thread, and a node can have a hundred threads.
//! So such blocks come from the C library, whose free memory any thread can return. But it is slow to find a
//! block, so the core's thread is excepted if the budget can spare that much.

#![allow(unsafe_code)]

mod huge_pages;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    hint::black_box,
    ops::RangeInclusive,
    ptr,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use huge_pages::HugePages;
use lockstep_platform::usage::{self, process_resident_bytes as resident_bytes};
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: BySize = BySize;

/// Mimalloc keeps smaller blocks in pages of only 64 KiB. A larger block has a page to itself,
/// which any thread can free.
const MEDIUM_BYTES: RangeInclusive<usize> = (8 << 10) + 1..=512 << 10;
/// The C library cannot be asked to return the free end of a thread's heap. Left alone, it lets
/// each end grow to 64 MiB.
const MAX_FREE_END_BYTES: i32 = 1 << 20;

/// Every block of mimalloc's has it, so its slower calls for aligned blocks are needless.
const USUAL_ALIGNMENT: usize = 8;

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

/// With a smaller budget, the core's thread gets its medium blocks where the others do.
const MIN_ROOMY_BUDGET_BYTES: usize = 2 << 30;
/// A process is busy while it uses more than this part of one core.
const BUSY_DIVISOR: u32 = 8;
/// The same for huge pages. With less, they would take minutes to repay their making.
const HUGE_PAGES_BUSY_DIVISOR: u32 = 4;

thread_local!(static HAS_MEDIUM_PAGES: Cell<bool> = const { Cell::new(false) });

/// That of each of the process's nodes. Other commands have none.
static BUDGET_BYTES: OnceLock<u64> = OnceLock::new();

static WANTS_HUGE_PAGES: AtomicBool = AtomicBool::new(false);

/// Chooses the allocator by a block's size.
struct BySize;

#[inline]
fn is_medium(bytes: usize) -> bool {
    MEDIUM_BYTES.contains(&bytes)
}

#[inline]
fn takes_from_system(bytes: usize) -> bool {
    is_medium(bytes) && !HAS_MEDIUM_PAGES.get()
}

#[inline]
fn is_from_system(block: *mut u8, bytes: usize) -> bool {
    // SAFETY: this only looks the address up.
    is_medium(bytes) && !unsafe { libmimalloc_sys::mi_is_in_heap_region(block.cast()) }
}

// SAFETY: the caller gives each block's present size, so a block goes back to where it came from.
unsafe impl GlobalAlloc for BySize {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if takes_from_system(layout.size()) {
                System.alloc(layout)
            } else if layout.align() <= USUAL_ALIGNMENT {
                libmimalloc_sys::mi_malloc(layout.size()).cast()
            } else {
                MiMalloc.alloc(layout)
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if takes_from_system(layout.size()) {
            unsafe { System.alloc_zeroed(layout) }
        } else {
            unsafe { MiMalloc.alloc_zeroed(layout) }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if is_from_system(block, layout.size()) {
            unsafe { System.dealloc(block, layout) }
        } else {
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        match (is_from_system(block, layout.size()), takes_from_system(new_bytes)) {
            (true, true) => unsafe { System.realloc(block, layout, new_bytes) },
            (false, false) if layout.align() <= USUAL_ALIGNMENT => unsafe {
                libmimalloc_sys::mi_realloc(block.cast(), new_bytes).cast()
            },
            (false, false) => unsafe { MiMalloc.realloc(block, layout, new_bytes) },
            _ => unsafe {
                let moved =
                    self.alloc(Layout::from_size_align_unchecked(new_bytes, layout.align()));
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, layout.size().min(new_bytes));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

/// Must be called before any thread is started.
pub fn tune() {
    // SAFETY: these only set numbers, and no other thread can be reading them.
    unsafe {
        libmimalloc_sys::mi_option_set(PURGE_DELAY, KEEP_FREED_MS);
        libc::mallopt(libc::M_TRIM_THRESHOLD, MAX_FREE_END_BYTES);
        // Or each medium block of over 128 KiB would be mapped anew.
        libc::mallopt(libc::M_MMAP_THRESHOLD, 2 * *MEDIUM_BYTES.end() as i32);
    }
    let thread = thread::Builder::new().name("memory".into());
    thread.spawn(return_freed).expect("the system has a thread to spare");
}

/// The budget of each node that the process runs.
pub fn set_budget(bytes: usize) {
    BUDGET_BYTES.set(bytes as u64).expect("a process starts its nodes once");
}

/// To be called on each node's own thread, once the budget is set.
pub fn prepare_core_thread() {
    HAS_MEDIUM_PAGES.set(BUDGET_BYTES.get() >= Some(&(MIN_ROOMY_BUDGET_BYTES as u64)));
}

/// For a process that touches much memory at random. See [`huge_pages`].
pub fn use_huge_pages() {
    WANTS_HUGE_PAGES.store(true, Relaxed);
}

fn return_freed() {
    // The allocator ignores a thread that has never allocated.
    black_box(Box::new(0u8));
    let mut huge_pages = HugePages::new();
    loop {
        let interval = Duration::from_millis(fastrand::u64(RETURN_EVERY_MS));
        // What is resident just after a collection is in use, so only growth can be worth another.
        let (mut period, in_use_bytes) = (Period::begin(), resident_bytes());
        while period.began.elapsed() < interval || period.restart_if_busy(BUSY_DIVISOR) {
            let budget = BUDGET_BYTES.get().map_or(u64::MAX, |it| it * u64::from(usage::nodes()));
            let resident = resident_bytes();
            let roomy_bytes = budget.saturating_sub((budget / 4).max(MIN_HEADROOM_BYTES));
            if resident > roomy_bytes.max(in_use_bytes + budget / 32) {
                break;
            }
            let mut rest = Period::begin();
            thread::sleep(if resident < budget / 8 { IDLE_CHECK_INTERVAL } else { CHECK_INTERVAL });
            while let Some(huge_pages) = &mut huge_pages
                && WANTS_HUGE_PAGES.load(Relaxed)
                && rest.restart_if_busy(HUGE_PAGES_BUSY_DIVISOR)
                && resident_bytes() < roomy_bytes
                && huge_pages.gather(Instant::now() + CHECK_INTERVAL)
            {}
        }
        collect();
    }
}

struct Period {
    began: Instant,
    cpu_before: Duration,
}

impl Period {
    fn begin() -> Period {
        Period { began: Instant::now(), cpu_before: usage::process_cpu() }
    }

    /// Says whether the process has been busy since the period began.
    fn restart_if_busy(&mut self, divisor: u32) -> bool {
        let next = Period::begin();
        let is_busy = next.cpu_before > self.cpu_before + (next.began - self.began) / divisor;
        if is_busy {
            *self = next;
        }
        is_busy
    }
}

fn collect() {
    // SAFETY: any thread may call them at any time.
    unsafe {
        libmimalloc_sys::mi_collect(true);
        libc::malloc_trim(0);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    /// As the threads that load rows do, each hands blocks of many sizes to another, and then waits.
    #[test]
    fn what_idle_threads_allocated_is_returned_once_it_is_freed() {
        const THREADS: usize = 16;
        let (sender, receiver) = mpsc::channel();
        let (measured, before) = (Barrier::new(THREADS + 1), resident_bytes());
        let (used_bytes, kept_bytes) = thread::scope(|scope| {
            for _ in 0..THREADS {
                scope.spawn(|| {
                    let sizes = (10..20).flat_map(|log| (4..8).map(move |it| it << (log - 2)));
                    let blocks: Vec<_> = sizes.flat_map(|it| vec![vec![1u8; it]; 2]).collect();
                    // Outlives the blocks, so that they are not at the end of a heap.
                    let _later = black_box(vec![1u8; 64 << 10]);
                    sender.send(blocks).unwrap();
                    measured.wait();
                });
            }
            let blocks: Vec<_> = receiver.iter().take(THREADS).flatten().collect();
            let used_bytes: usize = blocks.into_iter().map(|block| block.len()).sum();
            collect();
            let kept_bytes = resident_bytes().saturating_sub(before) as usize;
            measured.wait();
            (used_bytes, kept_bytes)
        });
        assert!(kept_bytes < used_bytes / 4, "{kept_bytes} of {used_bytes} bytes were kept");
    }

    #[test]
    fn a_block_keeps_its_contents_as_it_moves_between_the_allocators() {
        let (first, last) = MEDIUM_BYTES.into_inner();
        let sizes = [1, first - 1, first, last, last + 1, 4 * last];
        let moves = sizes.into_iter().flat_map(|from| sizes.map(|to| (from, to)));
        for ((from, to), exceptions) in moves.flat_map(|it| [0, 1, 2, 3].map(|bits| (it, bits))) {
            HAS_MEDIUM_PAGES.set(exceptions & 1 != 0);
            let mut block = vec![0u8; from];
            HAS_MEDIUM_PAGES.set(exceptions & 2 != 0);
            assert!(block.iter().all(|&byte| byte == 0));
            block.iter_mut().enumerate().for_each(|(at, byte)| *byte = (at % 251) as u8);
            block.reserve_exact(to.saturating_sub(from));
            block.truncate(to);
            block.shrink_to(to);
            assert!(block.iter().enumerate().all(|(at, &byte)| byte == (at % 251) as u8));
        }
    }
}
