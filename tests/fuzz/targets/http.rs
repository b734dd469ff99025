//! `METHOD URI BODY`, through routing and JSON to the core's queue.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    assert_ne!(lockstep_frontend::fuzz::http(bytes), Some(500));
});
