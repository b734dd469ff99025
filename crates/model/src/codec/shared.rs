//! Lets large byte strings pass through the codec without being copied.
//!
//! A request can be 8 MiB long, and is wrapped and unwrapped many times on its way: as a section, a
//! log entry, a part, a slice, and a frame at each hop. All of that happens on threads that order
//! or run everybody else's requests too. So a `Bytes` field that can be large is marked
//! `#[serde(with = "codec::shared")]`. Its encoding is that of any byte string, but
//!
//! - decoded [`within`] a buffer, it refers to that buffer, and
//! - [`append_sharing`](super::append_sharing) hands it to the caller instead of copying it.
//!
//! Serde passes only plain slices between a field and the codec, so the buffer that owns those
//! slices is named in a thread-local variable, for the length of one call. No value and no encoding
//! depends on that variable.
//!
//! Invariant: a string refers to a buffer only if it is most of that buffer. Queues are bounded by
//! the lengths of what they hold, which would mean nothing if a few bytes could keep megabytes alive.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::LARGE_BYTES;

thread_local! {
    static BUFFER: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// A marked string, for where there is no field to mark.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Shared(#[serde(with = "self")] pub Bytes);

/// Runs `work`, in which marked fields that are decoded from `buffer` may refer to it.
#[inline]
pub fn within<T>(buffer: &Bytes, work: impl FnOnce() -> T) -> T {
    let outer = (buffer.len() >= LARGE_BYTES).then(|| BUFFER.replace(buffer.clone()));
    let result = work();
    if let Some(outer) = outer {
        BUFFER.set(outer);
    }
    result
}

/// `string` without a copy, if it is large and at least 7/8 of `buffer`.
#[inline]
pub fn part_of(buffer: &Bytes, string: &[u8]) -> Option<Bytes> {
    let is_most = string.len() >= LARGE_BYTES.max(buffer.len() / 8 * 7);
    (is_most && buffer.as_ptr_range().contains(&string.as_ptr())).then(|| buffer.slice_ref(string))
}

/// [`part_of`] the buffer that the codec is working [`within`].
#[inline]
pub(super) fn share(string: &[u8]) -> Option<Bytes> {
    if string.len() < LARGE_BYTES { None } else { BUFFER.with_borrow(|it| part_of(it, string)) }
}

#[inline]
pub fn serialize<S: Serializer>(string: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    within(string, || serializer.serialize_bytes(string))
}

#[inline]
pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Bytes, D::Error> {
    let string = <&[u8]>::deserialize(deserializer)?;
    Ok(share(string).unwrap_or_else(|| Bytes::copy_from_slice(string)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    fn marked<const N: usize>(lengths: [usize; N]) -> [Shared; N] {
        lengths.map(|length| Shared(vec![length as u8; length].into()))
    }

    #[test]
    fn only_a_large_string_that_is_most_of_its_buffer_keeps_the_buffer_alive() {
        let refer_to_buffer = |lengths| {
            let buffer = codec::encode(&marked(lengths));
            let decoded: [Shared; 2] = within(&buffer, || codec::decode(&buffer)).unwrap();
            assert!(decoded == marked(lengths));
            let refer = decoded.map(|it| buffer.as_ptr_range().contains(&it.0.as_ptr()));
            assert!(buffer.is_unique(), "the buffer is forgotten after the call");
            refer
        };
        assert_eq!(refer_to_buffer([1, 1000]), [false, false]);
        assert_eq!(refer_to_buffer([LARGE_BYTES, 8 * LARGE_BYTES]), [false, true]);
        assert_eq!(refer_to_buffer([LARGE_BYTES, LARGE_BYTES]), [false, false]);
    }

    #[test]
    fn a_string_from_another_buffer_is_copied() {
        let value = marked([LARGE_BYTES]);
        let [one, other] = [(); 2].map(|()| codec::encode(&value));
        assert!(within(&one, || codec::decode::<[Shared; 1]>(&other)).unwrap() == value);
    }

    #[test]
    fn the_strings_that_are_left_out_complete_the_usual_encoding() {
        let (value, mut out) = (marked([LARGE_BYTES, 5, LARGE_BYTES + 1]), Vec::new());
        let left_out = codec::append_sharing(&mut out, &value);
        assert!(left_out.iter().map(|it| it.1.as_ptr()).eq([0, 2].map(|at| value[at].0.as_ptr())));
        for (at, string) in left_out.into_iter().rev() {
            out.splice(at..at, string);
        }
        assert!(out == codec::encode(&value));
    }
}
