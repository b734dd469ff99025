//! Asks the processor for memory ahead of its use.

use smallvec::SmallVec;

const LINE_BYTES: usize = 64;
/// The processor notices a longer read by itself.
const MAX_BYTES: usize = 8 * LINE_BYTES;

/// Starts fetching the beginning of `value` into the processor's cache, and does not wait for it.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    if let (start, bytes @ 1..) = (std::ptr::from_ref(value).cast(), size_of_val(value)) {
        fetch_line(start);
        fetch_rest(start, bytes);
    }
}

/// Fetches the lines after the first.
#[inline(always)]
fn fetch_rest(start: *const i8, bytes: usize) {
    let (mut line, end) =
        (start.map_addr(|it| it | (LINE_BYTES - 1)), start.wrapping_add(bytes.min(MAX_BYTES)));
    while line.wrapping_add(1) < end {
        line = line.wrapping_add(LINE_BYTES);
        fetch_line(line);
    }
}

/// Many values to be fetched together.
///
/// A prefetch does wait if its page is not in the TLB, and in a virtual machine that takes longer than the
/// fetch. Only prefetches that are a few instructions apart wait at the same time. So the addresses are
/// worked out first, and then one short loop touches each value's page.
#[derive(Default)]
pub struct Burst(SmallVec<[(*const i8, usize); 128]>);

impl Burst {
    #[inline]
    pub fn new() -> Burst {
        Burst(SmallVec::new())
    }

    #[inline(always)]
    pub fn add<T: ?Sized>(&mut self, value: &T) {
        self.0.push((std::ptr::from_ref(value).cast(), size_of_val(value)));
    }

    /// Its spare capacity too, since that may be about to be filled.
    #[inline(always)]
    pub fn add_buffer<T>(&mut self, items: &Vec<T>) {
        self.0.push((items.as_ptr().cast(), items.capacity() * size_of::<T>()));
    }

    pub fn fetch(&mut self) {
        self.0.iter().for_each(|&(start, _)| fetch_line(start));
        self.0.iter().for_each(|&(start, bytes)| fetch_rest(start, bytes));
        self.0.clear();
    }
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[expect(unsafe_code, reason = "stable Rust has no safe way to prefetch")]
fn fetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has this instruction. It changes nothing, and cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn fetch_line(_: *const i8) {}
