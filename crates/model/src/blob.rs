//! Byte strings for keys, values and arguments.

use std::{borrow::Borrow, cmp::Ordering, fmt, hash, ops::Deref};

use hipstr::HipByt;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// An immutable byte string that is cheap to clone. Up to 23 bytes need no allocation.
#[derive(Clone, Default, Eq)]
pub struct Blob(HipByt<'static>);

/// A key and its value.
pub type Row = (Blob, Blob);

impl Blob {
    /// The number that this is the decimal text of. No number needs more than 20 bytes, and
    /// refusing longer text bounds the time that padding with zeros could take.
    #[inline]
    pub fn to_number(&self) -> Option<i64> {
        match self.len() {
            // Too short to overflow.
            1..=18 if self[0].is_ascii_digit() => self.iter().try_fold(0, |number, &byte| {
                byte.is_ascii_digit().then(|| number * 10 + i64::from(byte - b'0'))
            }),
            ..=20 => str::from_utf8(self).ok()?.parse().ok(),
            _ => None,
        }
    }

    /// The bytes that this blob holds outside itself.
    pub fn heap_bytes(&self) -> usize {
        if self.0.is_inline() { 0 } else { self.len() + 48 }
    }
}

/// The usual order of byte strings. Keys are so short that a call of `memcmp` costs more than the
/// comparing, and a trade compares some fifty.
#[inline(always)]
pub fn compare(a: &[u8], b: &[u8]) -> Ordering {
    let common = a.len().min(b.len());
    let (a_part, b_part) = (&a[..common], &b[..common]);
    let by_content = match (a_part.last_chunk(), b_part.last_chunk()) {
        (Some(a_last), Some(b_last)) => {
            // The last word overlaps the others, unless the length is a multiple of eight.
            let mut words = a_part.as_chunks().0.iter().zip(b_part.as_chunks().0);
            let (a, b) = words.find(|(a, b)| a != b).unwrap_or((a_last, b_last));
            u64::from_be_bytes(*a).cmp(&u64::from_be_bytes(*b))
        }
        _ => a_part.iter().cmp(b_part),
    };
    by_content.then(a.len().cmp(&b.len()))
}

#[inline(always)]
pub fn equal(a: &[u8], b: &[u8]) -> bool {
    if a.len() != b.len() {
        return false;
    }
    match a.len() {
        ..4 => a.iter().eq(b),
        4..8 => ends::<4>(a) == ends(b),
        8..=16 => ends::<8>(a) == ends(b),
        _ => compare(a, b).is_eq(),
    }
}

/// Together they cover a string of up to twice `N` bytes.
#[inline(always)]
fn ends<const N: usize>(bytes: &[u8]) -> Option<([u8; N], [u8; N])> {
    Some((*bytes.first_chunk()?, *bytes.last_chunk()?))
}

impl Ord for Blob {
    #[inline]
    fn cmp(&self, other: &Blob) -> Ordering {
        compare(self, other)
    }
}

impl PartialOrd for Blob {
    #[inline]
    fn partial_cmp(&self, other: &Blob) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Blob {
    #[inline]
    fn eq(&self, other: &Blob) -> bool {
        equal(self, other)
    }
}

impl Deref for Blob {
    type Target = [u8];
    #[inline]
    fn deref(&self) -> &[u8] {
        self.0.as_slice()
    }
}

impl Borrow<[u8]> for Blob {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl hash::Hash for Blob {
    #[inline]
    fn hash<H: hash::Hasher>(&self, state: &mut H) {
        self[..].hash(state);
    }
}

impl From<&[u8]> for Blob {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        Blob(bytes.into())
    }
}

impl From<Vec<u8>> for Blob {
    fn from(bytes: Vec<u8>) -> Self {
        Blob(bytes.into())
    }
}

impl From<&str> for Blob {
    fn from(text: &str) -> Self {
        text.as_bytes().into()
    }
}

impl From<String> for Blob {
    fn from(text: String) -> Self {
        text.into_bytes().into()
    }
}

/// Shows at most the first 100 bytes, escaped, so that any key can go in an error message.
impl fmt::Display for Blob {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let shown = &self[..self.len().min(100)];
        write!(f, "{}{}", shown.escape_ascii(), if shown.len() < self.len() { "..." } else { "" })
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "\"{self}\"")
    }
}

impl Serialize for Blob {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Blob {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;
        impl de::Visitor<'_> for Visitor {
            type Value = Blob;
            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("bytes")
            }
            #[inline]
            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Blob, E> {
                Ok(bytes.into())
            }
        }
        deserializer.deserialize_bytes(Visitor)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn the_order_is_that_of_slices(
            common in vec(any::<u8>(), 0..30),
            ends in [vec(0..2u8, 0..10), vec(0..2u8, 0..10)],
        ) {
            let [a, b] = ends.map(|end| [&common[..], &end].concat());
            prop_assert_eq!((compare(&a, &b), equal(&a, &b)), (a.cmp(&b), a == b));
        }

        #[test]
        fn numbers_are_read_as_the_standard_library_reads_them(text in "[-+ ]?[0-9]{0,19}[0-9a]?") {
            let expected = text.parse().ok().filter(|_| text.len() <= 20);
            prop_assert_eq!(Blob::from(&*text).to_number(), expected);
        }
    }
}
