// The host's functions, as sdk/ABI.md specifies them. Procedures use index.ts instead.

import { Buffer, Bytes, Keys, Rows } from "./index";

@external("lockstep", "get")
export declare function get(key: Bytes): Bytes | null;

@external("lockstep", "put")
export declare function put(key: Bytes, value: Bytes | null): void;

@external("lockstep", "get_number")
export declare function get_number(key: Bytes, absent: i64): i64;

@external("lockstep", "add")
export declare function add(key: Bytes, amount: i64): i64;

@external("lockstep", "deposit")
export declare function deposit(key: Bytes, amount: i64): void;

@external("lockstep", "scan")
export declare function scan(prefix: Bytes): Rows;

@external("lockstep", "range")
export declare function range(prefix: Bytes, after: Bytes | null, limit: i32, flags: i32): Rows;

@external("lockstep", "timer_set")
export declare function timer_set(procedure: Bytes, argument: Bytes, dueMs: i64): void;

@external("lockstep", "timer_cancel")
export declare function timer_cancel(procedure: Bytes, argument: Bytes): void;

@external("lockstep", "timer_set_with_keys")
export declare function timer_set_with_keys(procedure: Bytes, argument: Bytes, dueMs: i64, keys: Keys): void;

@external("lockstep", "send")
export declare function send(procedure: Bytes, argument: Bytes, dueMs: i64, keys: Keys): void;

@external("lockstep", "declare")
export declare function declare_key(keys: Keys, key: Bytes, limit: i32, flags: i32): Keys;

@external("lockstep", "position")
export declare function position(): Bytes;

@external("lockstep", "now")
export declare function now(): i64;

@external("lockstep", "random")
export declare function random(): i64;

@external("lockstep", "random_below")
export declare function random_below(bound: i64): i64;

@external("lockstep", "reject")
export declare function reject(message: Bytes): void;

@external("lockstep", "overflow")
export declare function overflow(): void;

@external("lockstep", "length")
export declare function length(string: Bytes): i32;

@external("lockstep", "equal")
export declare function equal(left: Bytes, right: Bytes): bool;

@external("lockstep", "is_name")
export declare function is_name(string: Bytes): bool;

@external("lockstep", "find")
export declare function find(string: Bytes, byte: i32, start: i32): i32;

@external("lockstep", "slice")
export declare function slice(string: Bytes, start: i32, end: i32): Bytes;

@external("lockstep", "parse_number")
export declare function parse_number(string: Bytes): i64;

@external("lockstep", "print_number")
export declare function print_number(number: i64): Bytes;

@external("lockstep", "format")
export declare function format(
  template: usize,
  bytes: i32,
  a: Bytes | null,
  b: Bytes | null,
  c: Bytes | null,
  d: Bytes | null,
): Bytes;

@external("lockstep", "buffer_new")
export declare function buffer_new(): Buffer;

@external("lockstep", "buffer_append")
export declare function buffer_append(buffer: Buffer, string: Bytes): void;

@external("lockstep", "buffer_take")
export declare function buffer_take(buffer: Buffer): Bytes;

@external("lockstep", "memory_read")
export declare function memory_read(address: usize, bytes: i32): Bytes;

@external("lockstep", "memory_write")
export declare function memory_write(string: Bytes, address: usize): void;
