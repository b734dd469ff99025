//! Byte strings for keys, values and arguments.

use std::{borrow::Borrow, fmt, hash, ops::Deref};

use hipstr::HipByt;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// An immutable byte string that is cheap to clone. Up to 23 bytes need no allocation.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Blob(HipByt<'static>);

/// A key and its value.
pub type Row = (Blob, Blob);

impl Blob {
    /// The number that this is the decimal text of. No number needs more than 20 bytes, and
    /// refusing longer text bounds the time that padding with zeros could take.
    #[inline]
    pub fn to_number(&self) -> Option<i64> {
        if self.len() > 20 { None } else { str::from_utf8(self).ok()?.parse().ok() }
    }

    /// The bytes that this blob holds outside itself.
    pub fn heap_bytes(&self) -> usize {
        if self.0.is_inline() { 0 } else { self.len() + 48 }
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
