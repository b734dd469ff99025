//! How the process gets its memory. A page fault in a virtual machine costs as much as a trade.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// Longer than from one checkpoint to the next, so that what one frees, the next reuses.
const KEEP_FREED_MS: i64 = 15_000;

/// Must be called before any thread is started.
pub fn tune() {
    // SAFETY: this only sets a number, and no other thread can be reading it.
    #[allow(unsafe_code)]
    unsafe {
        libmimalloc_sys::mi_option_set(PURGE_DELAY, KEEP_FREED_MS);
    }
}
