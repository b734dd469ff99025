//! What a module without `std` must supply: an allocator, and a panic handler that tells why and where.

use core::{
    alloc::{GlobalAlloc, Layout},
    arch::wasm32::{memory_grow, memory_size},
    fmt::{self, Display, Write},
    panic::PanicInfo,
    ptr,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use crate::abi::env;

const PAGE_BYTES: usize = 1 << 16;
const MAX_MESSAGE_UNITS: usize = 1024;

/// It never frees, because a procedure that allocates gets a new instance for each call.
struct Bump {
    /// How much is unused at the end of the memory.
    spare_bytes: AtomicUsize,
}

#[global_allocator]
static ALLOCATOR: Bump = Bump { spare_bytes: AtomicUsize::new(0) };

// SAFETY: there is one thread, and each block lies after the last, in pages that were added here.
unsafe impl GlobalAlloc for Bump {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size = || memory_size::<0>() * PAGE_BYTES;
        let start = (size() - self.spare_bytes.load(Relaxed)).next_multiple_of(layout.align());
        let end = start.saturating_add(layout.size());
        if end > size() && memory_grow::<0>((end - size()).div_ceil(PAGE_BYTES)) == usize::MAX {
            return ptr::null_mut();
        }
        self.spare_bytes.store(size() - end, Relaxed);
        ptr::with_exposed_provenance_mut(start)
    }

    unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
}

#[repr(C)]
struct Utf16 {
    bytes: usize,
    units: [u16; MAX_MESSAGE_UNITS],
}

impl Utf16 {
    /// Keeps as much as fits.
    fn of(text: impl Display) -> Utf16 {
        let mut string = Utf16 { bytes: 0, units: [0; MAX_MESSAGE_UNITS] };
        _ = write!(string, "{text}");
        string
    }
}

impl Write for Utf16 {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        for unit in text.encode_utf16() {
            *self.units.get_mut(self.bytes / 2).ok_or(fmt::Error)? = unit;
            self.bytes += 2;
        }
        Ok(())
    }
}

/// Prints a line in `lockstep try`, and nothing in a cluster: `log(format_args!("{left} left"))`.
pub fn log(line: impl Display) {
    env::log(Utf16::of(line).units.as_ptr());
}

#[panic_handler]
fn panic(info: &PanicInfo) -> ! {
    let (file, line, column) =
        info.location().map_or(("", 0, 0), |at| (at.file(), at.line(), at.column()));
    let (message, file) = (Utf16::of(info.message()), Utf16::of(file));
    env::abort(message.units.as_ptr(), file.units.as_ptr(), line, column)
}
