//! Any bytes, as a module to deploy and call.

#![no_main]

libfuzzer_sys::fuzz_target!(|code: &[u8]| lockstep_fuzz::check_module(code));
