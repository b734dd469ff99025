//! The keys that a procedure declares for a timer or for a call that it sends.
//!
//! They only save the work of finding them: the call discovers whatever else it needs. So a list that is
//! wrong or damaged costs time, and never makes the call abort.
//!
//! A list is stored in rows, so its form can never change: one netstring of `FLAGS LIMIT KEY` for each access.

use super::{append_field, parse_ms, split, take_field};
use crate::{
    Blob,
    range::KeyRange,
    txn::{Access, Invalid},
};

pub const REVERSE: u32 = 1;
pub const WRITE: u32 = 2;
pub const DEPOSIT: u32 = 4;
/// Of a whole list.
pub const MAX_BYTES: usize = 2048;

/// `list` with one more key, or with a range of that prefix unless `limit` is 0.
pub fn with(list: &[u8], key: &[u8], limit: u32, flags: u32) -> Result<Blob, Invalid> {
    access_of(key, limit, flags)?;
    let mut list = list.to_vec();
    let (mut flags_text, mut limit_text) = (itoa::Buffer::new(), itoa::Buffer::new());
    let [flags, limit] = [flags_text.format(flags), limit_text.format(limit)].map(str::as_bytes);
    append_field(&mut list, &[flags, b" ", limit, b" ", key]);
    check(&list).map(|()| list[..].into())
}

pub(super) fn check(list: &[u8]) -> Result<(), Invalid> {
    match list.len() {
        ..=MAX_BYTES => Ok(()),
        _ => Err(Invalid(format!("the keys of a later call can take at most {MAX_BYTES} bytes"))),
    }
}

/// It ends at the first that is not valid.
pub fn accesses(mut list: &[u8]) -> impl Iterator<Item = Access> {
    std::iter::from_fn(move || {
        let (flags, rest) = split(take_field(&mut list)?, b' ')?;
        let (limit, key) = split(rest, b' ')?;
        access_of(key, parse_ms(limit)?.try_into().ok()?, parse_ms(flags)?.try_into().ok()?).ok()
    })
}

fn access_of(key: &[u8], limit: u32, flags: u32) -> Result<Access, Invalid> {
    let access = match (limit, flags) {
        (0, 0) => Access::read(key),
        (0, WRITE) => Access::write(key),
        (0, DEPOSIT) => Access::deposit(key),
        (1.., ..DEPOSIT) => {
            let (reverse, write) = (flags & REVERSE != 0, flags & WRITE != 0);
            return KeyRange { reverse, write, ..KeyRange::first(key, limit as usize) }.access();
        }
        _ => return Err(Invalid(format!("no access has the limit {limit} and the flags {flags}"))),
    };
    access.validate().map(|()| access)
}
