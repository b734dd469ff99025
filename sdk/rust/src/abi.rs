//! The host's functions, as sdk/ABI.md specifies them.

use crate::{Bytes, Keys};

#[link(wasm_import_module = "lockstep")]
unsafe extern "C" {
    pub safe fn get(key: Bytes) -> Option<Bytes>;
    pub safe fn put(key: Bytes, value: Option<Bytes>);
    pub safe fn get_number(key: Bytes, absent: i64) -> i64;
    pub safe fn add(key: Bytes, amount: i64) -> i64;
    pub safe fn deposit(key: Bytes, amount: i64);
    pub safe fn scan(prefix: Bytes) -> Bytes;
    pub safe fn range(prefix: Bytes, after: Option<Bytes>, limit: u32, flags: u32) -> Bytes;
    pub safe fn timer_set(procedure: Bytes, argument: Bytes, due_ms: i64);
    pub safe fn timer_cancel(procedure: Bytes, argument: Bytes);
    pub safe fn timer_set_with_keys(procedure: Bytes, argument: Bytes, due_ms: i64, keys: Keys);
    pub safe fn send(procedure: Bytes, argument: Bytes, due_ms: i64, keys: Keys);
    pub safe fn declare(keys: Keys, key: Bytes, limit: u32, flags: u32) -> Keys;
    pub safe fn position() -> Bytes;
    pub safe fn now() -> i64;
    pub safe fn random() -> u64;
    pub safe fn random_below(bound: i64) -> i64;
    pub safe fn reject(message: Bytes) -> !;
    pub safe fn length(string: Bytes) -> usize;
    pub safe fn equal(left: Bytes, right: Bytes) -> bool;
    pub safe fn is_name(string: Bytes) -> bool;
    pub safe fn find(string: Bytes, byte: u32, start: usize) -> isize;
    pub safe fn slice(string: Bytes, start: usize, end: usize) -> Bytes;
    pub safe fn parse_number(string: Bytes) -> i64;
    pub safe fn print_number(number: i64) -> Bytes;
    pub safe fn buffer_new() -> u32;
    pub safe fn buffer_append(buffer: u32, string: Bytes);
    pub safe fn buffer_take(buffer: u32) -> Bytes;
    pub safe fn memory_read(address: *const u8, bytes: usize) -> Bytes;
    pub fn memory_write(string: Bytes, address: *mut u8);
}

/// These take UTF-16 that follows its size in bytes.
pub mod env {
    #[link(wasm_import_module = "env")]
    unsafe extern "C" {
        pub safe fn abort(message: *const u16, file: *const u16, line: u32, column: u32) -> !;
        #[link_name = "console.log"]
        pub safe fn log(message: *const u16);
    }
}
