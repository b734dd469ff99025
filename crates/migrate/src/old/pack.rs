//! From format 14 on, all the rows of a small tag are one stored value, its *pack*.

use anyhow::Context;

const VALUE_LENGTH_BITS: u32 = 14;
/// The bits above a value's length hold this if `{tag}` was left off the front of its key.
const SHORTENED: usize = 1;

/// Takes a row's whole key and its value from the front of `pack`.
pub(super) fn take_row<'a>(tag: &[u8], pack: &mut &'a [u8]) -> anyhow::Result<(Vec<u8>, &'a [u8])> {
    let mut take = |bytes: usize| pack.split_off(..bytes).context("a tag's rows are malformed");
    let header = take(3)?;
    let word = usize::from(u16::from_le_bytes([header[1], header[2]]));
    let (key, value) = (take(header[0].into())?, take(word % (1 << VALUE_LENGTH_BITS))?);
    let is_shortened = word >> VALUE_LENGTH_BITS == SHORTENED;
    Ok((if is_shortened { [b"{", tag, b"}", key].concat() } else { key.into() }, value))
}
