//! Has the kernel gather a busy replica's memory into huge pages.
//!
//! A trade touches a few random places among hundreds of megabytes, and with small pages each is also a miss
//! in the processor's table of pages. Huge pages on first touch would stall the core's thread while they are
//! cleared, and would add to the resident memory. So a background thread gathers only the stretches that are
//! resident already, and rests in between. That takes Linux 6.1, and is skipped elsewhere.

use std::{
    collections::BTreeSet,
    fs, thread,
    time::{Duration, Instant},
};

const SETTINGS: &str = "/sys/kernel/mm/transparent_hugepage";
const HUGE_BYTES: usize = 2 << 20;
const SMALL_BYTES: usize = 4 << 10;
/// A thread that needs a stretch while it is copied must wait, so copying takes a small part of the time.
const REST_FACTOR: u32 = 7;
/// The same thread keeps the process within its budget.
const MAX_REST: Duration = Duration::from_millis(100);
/// A new look at the process's memory is taken no more often than this.
const SCAN_INTERVAL: Duration = Duration::from_secs(2);

pub struct HugePages {
    /// The stretches that were resident at the last scan, by their addresses.
    known: BTreeSet<usize>,
    waiting: Vec<usize>,
    next_scan: Instant,
}

impl HugePages {
    /// `None` if the machine has no such pages, or its operator has turned them off.
    pub fn new() -> Option<HugePages> {
        let setting = |name| fs::read_to_string(format!("{SETTINGS}/{name}")).ok();
        let is_possible = !setting("enabled")?.contains("[never]")
            && setting("hpage_pmd_size")?.trim().parse() == Ok(HUGE_BYTES)
            && rustix::param::page_size() == SMALL_BYTES;
        let (known, waiting) = Default::default();
        is_possible.then(|| HugePages { known, waiting, next_scan: Instant::now() })
    }

    /// Works until about `end`, and says whether more is left to do.
    pub fn gather(&mut self, end: Instant) -> bool {
        let began = Instant::now();
        if self.waiting.is_empty() && began >= self.next_scan {
            let resident = BTreeSet::from_iter(stretches().filter(|&it| is_resident(it)));
            self.waiting.extend(resident.difference(&self.known));
            self.known = resident;
            self.next_scan = began + SCAN_INTERVAL.max(100 * began.elapsed());
        }
        while Instant::now() < end
            && let Some(start) = self.waiting.pop()
        {
            let began = Instant::now();
            if is_resident(start) {
                // SAFETY: this advice changes no byte, and fails if the range is no longer mapped.
                unsafe { libc::madvise(start as *mut _, HUGE_BYTES, libc::MADV_COLLAPSE) };
            }
            // Replicas that share a machine scan at about the same time, and must not all copy at once.
            let share = self.next_scan.duration_since(began) / (self.waiting.len() as u32 + 1);
            thread::sleep((REST_FACTOR * began.elapsed()).max(share).min(MAX_REST));
        }
        !self.waiting.is_empty()
    }
}

/// Every aligned stretch of the heaps and stacks.
fn stretches() -> impl Iterator<Item = usize> {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let ranges = maps.lines().filter_map(|line| {
        let [range, "rw-p", _, _, "0", ..] = Vec::from_iter(line.split_whitespace())[..] else {
            return None;
        };
        let (start, end) = range.split_once('-')?;
        let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).ok());
        Some(start?.div_ceil(HUGE_BYTES)..end? / HUGE_BYTES)
    });
    Vec::from_iter(ranges).into_iter().flatten().map(|number| number * HUGE_BYTES)
}

/// Whether gathering a stretch would add hardly any memory.
fn is_resident(start: usize) -> bool {
    let mut pages = [0u8; HUGE_BYTES / SMALL_BYTES];
    // SAFETY: the kernel writes one byte for each small page.
    let is_mapped = unsafe { libc::mincore(start as *mut _, HUGE_BYTES, pages.as_mut_ptr()) } == 0;
    is_mapped && pages.iter().filter(|&page| page & 1 == 0).count() <= pages.len() / 16
}

#[test]
fn only_memory_that_has_been_touched_is_gathered_and_it_keeps_its_contents() {
    let Some(mut huge_pages) = HugePages::new() else { return };
    let mut block = vec![0u8; 40 * HUGE_BYTES];
    let first = block.as_ptr().align_offset(HUGE_BYTES);
    let (used, unused) = block[first..].split_at_mut(HUGE_BYTES);
    used.fill(7);
    // SAFETY: these pages hold only zeros, and will again when they are next read.
    unsafe { libc::madvise(unused.as_mut_ptr().cast(), HUGE_BYTES, libc::MADV_DONTNEED) };
    huge_pages.gather(Instant::now() + Duration::from_millis(200));
    let is_known = |part: &[u8]| huge_pages.known.contains(&part.as_ptr().addr());
    assert!(is_known(used) && !is_known(unused) && !is_resident(unused.as_ptr().addr()));
    assert!(used.iter().all(|&byte| byte == 7));
}
