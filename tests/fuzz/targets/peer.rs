//! A caller at the peer port. Frames get sound checksums, or nothing behind them would be reached.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: (bool, u8, Vec<&[u8]>, &[u8])| {
    let (greets, fragment_bytes, payloads, noise) = input;
    lockstep_node::fuzz::peer(greets, &payloads, noise, usize::from(fragment_bytes) + 1);
});
