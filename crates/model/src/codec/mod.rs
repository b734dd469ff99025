//! The one binary encoding, used between nodes and on disk. Checksums are added where bytes leave
//! a process: by the transport and by the stores.

pub(crate) mod by_hand;
mod loans;
pub(crate) mod pair;
pub mod shared;
mod variant;

use std::ops::{Deref, Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Blob;

/// The version of all that this program stores, sends and computes. It speaks no other.
pub const FORMAT_VERSION: u32 = 19;

/// The formats of the program that this one runs in its place until `lockstep upgrade finalise`.
pub const PREVIOUS_FORMATS: Range<u32> = 17..FORMAT_VERSION;

/// For each crate's test of what it stores or sends. Two builds that differ in a format but not in
/// its version would accept each other, and then fail to understand each other, or misunderstand.
///
/// Name every enum that the types contain. A type that checks its input is given by an example.
#[macro_export]
macro_rules! assert_formats {
    ($pinned:expr, [$($type:ty),*] $(, $example:expr)*) => {{
        let mut tracer = serde_reflection::Tracer::new(serde_reflection::TracerConfig::default().default_u8_value(1));
        let samples = &mut serde_reflection::Samples::new();
        $(tracer.trace_value(samples, &$example).unwrap();)*
        $(tracer.trace_type::<$type>(samples).unwrap();)*
        let shapes = format!("{:?}", tracer.registry().unwrap());
        let digest = $crate::Digest::of(&[shapes.as_bytes()]).to_string();
        assert_eq!(
            ($crate::codec::FORMAT_VERSION, &digest[..16]),
            $pinned,
            "a format has changed: raise FORMAT_VERSION, and put it here with the new digest"
        );
    }};
}

#[derive(Debug, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(#[from] postcard::Error);

/// Appends the encoding of `value` to `out`.
#[inline]
pub fn append<T: Serialize + ?Sized>(out: &mut Vec<u8>, value: &T) {
    postcard::serialize_with_flavor(value, Append(out)).expect("our types always encode");
}

/// Like [`append`], but leaves out the large [`shared`] strings. Returns each of those with the
/// place in `out` where it belongs.
#[inline]
pub fn append_sharing<T: Serialize + ?Sized>(out: &mut Vec<u8>, value: &T) -> Vec<(usize, Bytes)> {
    let flavor = AppendSharing(Append(out), Vec::new());
    postcard::serialize_with_flavor(value, flavor).expect("our types always encode")
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut out = Vec::with_capacity(128);
    append(&mut out, value);
    out.into()
}

/// Like [`encode`], for a value with long strings, which a growing buffer would copy again and again.
pub fn encode_sized<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // The encoder wants room to spare after a large string, and would double the buffer for it.
    let bytes = encoded_len(value);
    let mut out = Vec::with_capacity(bytes + if bytes < LARGE_BYTES { 0 } else { LARGE_BYTES });
    append(&mut out, value);
    out
}

pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("our types always encode")
}

/// Like [`encode`], but with no allocation for a short value.
#[inline]
pub fn encode_blob<T: Serialize + ?Sized>(value: &T) -> Blob {
    with_encoded(value, |encoded| Blob::from(encoded))
}

/// Lends `read` the encoding of a value, which takes no allocation if it is short.
#[inline]
pub fn with_encoded<T: Serialize + ?Sized, R>(value: &T, read: impl FnOnce(&[u8]) -> R) -> R {
    match postcard::to_slice(value, &mut [0; 64]) {
        Ok(short) => read(short),
        Err(_) => read(&encode(value)),
    }
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Decodes one value from the front of `bytes`, and moves `bytes` past it.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}

/// The values in a run of [`append`]s.
///
/// # Panics
/// If the bytes are not such a run. They were written by a member of the cluster and checksummed
/// on the way, so that is a bug and not bad input.
pub fn each<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| take(&mut bytes).expect("a peer wrote these bytes"))
    })
}

/// Bytes that encode as one length-prefixed string. They decode as this, or as `&[u8]`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(transparent)]
pub struct Raw<'a>(pub &'a [u8]);

impl Deref for Raw<'_> {
    type Target = [u8];
    #[inline]
    fn deref(&self) -> &[u8] {
        self.0
    }
}

impl Serialize for Raw<'_> {
    #[inline]
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// Copying this much takes some tens of microseconds.
pub const LARGE_BYTES: usize = 256 << 10;

struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Numbers and lengths come this way too, and `memcpy` is slow on a byte or two.
        match *bytes {
            [only] => self.0.push(only),
            [a, b] => self.0.extend_from_slice(&[a, b]),
            [a, b, c] => self.0.extend_from_slice(&[a, b, c]),
            _ if bytes.len() < LARGE_BYTES => self.0.extend_from_slice(bytes),
            _ => {
                // Without room to spare, the next field would have all of it copied again.
                self.0.reserve(bytes.len() + LARGE_BYTES);
                self.0.extend_from_slice(bytes);
            }
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

struct AppendSharing<'a>(Append<'a>, Vec<(usize, Bytes)>);

impl postcard::ser_flavors::Flavor for AppendSharing<'_> {
    type Output = Vec<(usize, Bytes)>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.try_push(byte)
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let Some(string) = shared::share(bytes) else { return self.0.try_extend(bytes) };
        self.1.push((self.0.0.len(), string));
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Self::Output> {
        Ok(self.1)
    }
}
