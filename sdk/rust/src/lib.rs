//! The kit for writing Lockstep procedures in Rust. docs/procedures.md is the guide.
//!
//! [`Bytes`] is a handle to a string that the host holds. A procedure that keeps to those, to numbers
//! and to literals, and that cannot panic, writes no memory. It then runs with no set-up at all.

#![no_std]

extern crate alloc;

mod abi;
mod runtime;

use alloc::{string::String, vec, vec::Vec};
use core::{fmt, num::NonZeroU32, ops::Range};

pub use runtime::log;

/// Exports functions as procedures. Each takes [`Args`], and returns nothing or anything that is [`ToBytes`].
#[macro_export]
macro_rules! procedures {
    ($($name:ident),+ $(,)?) => {$(
        const _: () = {
            #[unsafe(export_name = stringify!($name))]
            extern "C" fn exported_procedure(args: $crate::Args) -> $crate::Bytes {
                $crate::ToBytes::to_bytes(&$name(args))
            }
        };
    )+};
}

/// Joins strings, [`Bytes`] and numbers: `text!("{", player, "}/coins")`.
#[macro_export]
macro_rules! text {
    ($($part:expr),+ $(,)?) => {{
        let mut buffer = $crate::Buffer::default();
        $(buffer.append(&$part);)+
        buffer.take()
    }};
}

/// An immutable byte string: an argument, a key, a value or a result.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Bytes(NonZeroU32);

impl Bytes {
    pub fn len(self) -> usize {
        abi::length(self)
    }

    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// Whether this is 1 to 64 letters, digits, `_`, `-` and `.`, and so safe to put in a key.
    pub fn is_name(self) -> bool {
        abi::is_name(self)
    }

    /// Aborts with `not_a_number` unless this is a 64-bit number in decimal.
    pub fn to_number(self) -> i64 {
        abi::parse_number(self)
    }

    /// Where a byte first occurs at or after `start`.
    pub fn find(self, byte: u8, start: usize) -> Option<usize> {
        abi::find(self, byte.into(), start).try_into().ok()
    }

    /// Those bytes, or as many of them as there are.
    pub fn slice(self, Range { start, end }: Range<usize>) -> Bytes {
        abi::slice(self, start, end)
    }

    /// Copies the bytes into the module's memory, so the procedure gets a new instance each call.
    pub fn to_vec(self) -> Vec<u8> {
        let mut copy = vec![0; self.len()];
        // SAFETY: the host writes exactly `len` bytes.
        unsafe { abi::memory_write(self, copy.as_mut_ptr()) };
        copy
    }

    fn later(self, handles: u32) -> Bytes {
        Bytes(self.0.saturating_add(handles))
    }
}

impl<T: ToBytes> PartialEq<T> for Bytes {
    fn eq(&self, other: &T) -> bool {
        abi::equal(*self, other.to_bytes())
    }
}

impl fmt::Display for Bytes {
    /// Panics unless the bytes are UTF-8, so that two different keys never format alike.
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(core::str::from_utf8(&self.to_vec()).expect("the bytes are not UTF-8"))
    }
}

impl fmt::Debug for Bytes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "\"{}\"", self.to_vec().escape_ascii())
    }
}

/// What can be a key, a value or a result. A number is written in decimal.
pub trait ToBytes {
    fn to_bytes(&self) -> Bytes;
}

macro_rules! to_bytes {
    ($($ty:ty: |$it:pat_param| $bytes:expr;)*) => {$(
        impl ToBytes for $ty {
            fn to_bytes(&self) -> Bytes {
                let $it = self;
                $bytes
            }
        }
    )*};
}

to_bytes! {
    Bytes: |it| *it;
    i64: |it| abi::print_number(*it);
    [u8]: |it| abi::memory_read(it.as_ptr(), it.len());
    Vec<u8>: |it| it.as_slice().to_bytes();
    str: |it| it.as_bytes().to_bytes();
    String: |it| it.as_bytes().to_bytes();
    (): |_| "".to_bytes();
}

impl<T: ToBytes + ?Sized> ToBytes for &T {
    fn to_bytes(&self) -> Bytes {
        T::to_bytes(self)
    }
}

/// Builds a long string from many parts.
pub struct Buffer(u32);

impl Default for Buffer {
    fn default() -> Buffer {
        Buffer(abi::buffer_new())
    }
}

impl Buffer {
    pub fn append(&mut self, part: impl ToBytes) {
        abi::buffer_append(self.0, part.to_bytes());
    }

    /// Returns what was appended, and empties the buffer.
    pub fn take(&mut self) -> Bytes {
        abi::buffer_take(self.0)
    }
}

/// A call's arguments.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Args(u32);

impl Args {
    pub fn count(self) -> u32 {
        self.0
    }

    /// Rejects the transaction if there is no such argument.
    pub fn at(self, index: u32) -> Bytes {
        check(index < self.0, "wrong number of arguments");
        Bytes(NonZeroU32::MIN).later(index)
    }
}

/// The rows that the call declared. A procedure sees its own writes.
pub mod db {
    use crate::{Bytes, ToBytes, abi, reject};

    pub fn get(key: impl ToBytes) -> Option<Bytes> {
        abi::get(key.to_bytes())
    }

    /// The key's value. Rejects the transaction with `message` if it has none.
    pub fn need(key: impl ToBytes, message: &str) -> Bytes {
        get(key).unwrap_or_else(|| reject(message))
    }

    pub fn put(key: impl ToBytes, value: impl ToBytes) {
        abi::put(key.to_bytes(), Some(value.to_bytes()));
    }

    pub fn remove(key: impl ToBytes) {
        abi::put(key.to_bytes(), None);
    }

    /// The number under a key, or `absent` if the key does not exist.
    pub fn get_number(key: impl ToBytes, absent: i64) -> i64 {
        abi::get_number(key.to_bytes(), absent)
    }

    /// Adds to the number under a key, 0 if absent, and returns the sum. Aborts on overflow.
    pub fn add(key: impl ToBytes, amount: i64) -> i64 {
        abi::add(key.to_bytes(), amount)
    }

    /// Adds to a key without reading it, so the call may declare the key under `deposits`, and then waits for nobody.
    pub fn deposit(key: impl ToBytes, amount: i64) {
        abi::deposit(key.to_bytes(), amount);
    }

    /// The keys and values under a prefix.
    pub fn scan(prefix: impl ToBytes) -> impl ExactSizeIterator<Item = (Bytes, Bytes)> {
        rows(abi::scan(prefix.to_bytes()))
    }

    /// Which page [`range`] gives. The default is the first.
    #[derive(Clone, Copy, Default)]
    pub struct Page {
        /// The key that the page follows.
        pub after: Option<Bytes>,
        pub reverse: bool,
        /// Lets the call change or remove the page's rows without declaring their keys.
        pub write: bool,
    }

    /// Up to `limit` rows under a prefix. It costs the same however many rows the prefix has.
    pub fn range(
        prefix: impl ToBytes,
        limit: u32,
        Page { after, reverse, write }: Page,
    ) -> impl ExactSizeIterator<Item = (Bytes, Bytes)> {
        let flags = u32::from(reverse) | (u32::from(write) << 1);
        rows(abi::range(prefix.to_bytes(), after, limit, flags))
    }

    fn rows(count: Bytes) -> impl ExactSizeIterator<Item = (Bytes, Bytes)> {
        (0..count.to_number() as u32).map(move |index| {
            let before = count.later(index).later(index);
            (before.later(1), before.later(2))
        })
    }
}

/// The keys that a sent call or a timer will need, as in `Keys::NONE.write(a).deposit(b)`. It finds any others by itself.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Keys(u32);

impl Keys {
    pub const NONE: Keys = Keys(0);

    pub fn read(self, key: impl ToBytes) -> Keys {
        abi::declare(self, key.to_bytes(), 0, 0)
    }

    pub fn write(self, key: impl ToBytes) -> Keys {
        abi::declare(self, key.to_bytes(), 0, 2)
    }

    pub fn deposit(self, key: impl ToBytes) -> Keys {
        abi::declare(self, key.to_bytes(), 0, 4)
    }

    pub fn range(self, prefix: impl ToBytes, limit: u32, reverse: bool) -> Keys {
        abi::declare(self, prefix.to_bytes(), limit, reverse.into())
    }

    pub fn range_to_write(self, prefix: impl ToBytes, limit: u32, reverse: bool) -> Keys {
        abi::declare(self, prefix.to_bytes(), limit, u32::from(reverse) | 2)
    }

    /// For one that will itself send a call.
    pub fn send(self) -> Keys {
        self.write("{lockstep/timers/send}")
    }
}

/// If this call commits, the cluster runs `procedure(argument)` of this module exactly once, as a later transaction.
/// If that aborts, it is tried again. The caller declares a write of `{lockstep/timers/send}`.
pub fn send(procedure: &str, argument: impl ToBytes, keys: Keys) {
    send_at(procedure, argument, keys, 0);
}

/// As [`send`], but not before the time has reached `due_ms`.
pub fn send_at(procedure: &str, argument: impl ToBytes, keys: Keys, due_ms: i64) {
    abi::send(procedure.to_bytes(), argument.to_bytes(), due_ms, keys);
}

/// A name for this call's place in the order, which sorts after those of all earlier calls. A key that holds it
/// may be put anywhere in a range that the caller has declared as written.
pub fn position() -> Bytes {
    abi::position()
}

/// Calls that the cluster makes by itself. A timer is named by a procedure of this module and one argument.
/// A call that sets or cancels one needs `discover`.
pub mod timers {
    use crate::{Keys, ToBytes, abi};

    /// Has `procedure(argument)` run once, when the time has reached `due_ms`. It replaces an earlier setting.
    pub fn set(procedure: &str, argument: impl ToBytes, due_ms: i64) {
        abi::timer_set(procedure.to_bytes(), argument.to_bytes(), due_ms);
    }

    /// As [`set`], with the keys that the procedure will need.
    pub fn set_with_keys(procedure: &str, argument: impl ToBytes, due_ms: i64, keys: Keys) {
        abi::timer_set_with_keys(procedure.to_bytes(), argument.to_bytes(), due_ms, keys);
    }

    /// Does nothing if there is no such timer.
    pub fn cancel(procedure: &str, argument: impl ToBytes) {
        abi::timer_cancel(procedure.to_bytes(), argument.to_bytes());
    }
}

/// Random numbers that no caller can predict. An abort undoes the payment for a roll, so make every check first.
pub mod random {
    use crate::abi;

    /// From 0 to `bound - 1`, each as likely as the others. Traps unless `bound` is positive.
    pub fn below(bound: i64) -> i64 {
        abi::random_below(bound)
    }

    pub fn bits() -> u64 {
        abi::random()
    }
}

/// Milliseconds since 1970 in UTC. It stands still during a call, and never goes back.
pub fn now() -> i64 {
    abi::now()
}

/// Aborts the transaction with the code `rejected`.
pub fn reject(message: impl ToBytes) -> ! {
    abi::reject(message.to_bytes())
}

/// Rejects the transaction with `message` unless the condition holds.
pub fn check(condition: bool, message: &str) {
    if !condition {
        reject(message);
    }
}
