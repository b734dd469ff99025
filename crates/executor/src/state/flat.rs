//! A row as a run of bytes, which is how both the cache and the write buffer hold it.
//!
//! An allocation for each key and each value would cost more memory than a typical row, and a cache
//! miss for each. So rows lie end to end, each as a fixed header, its key and its value.

use lockstep_model::blob;

use super::CheckpointNumber;

/// The key's length in 12 bits, the value's plus one (0 for none) in 20, and the checkpoint number
/// in 32.
const HEADER_BYTES: usize = 8;

#[derive(Clone, Copy)]
pub struct FlatRow<'a> {
    pub key: &'a [u8],
    /// `None` for a deletion, which only the write buffer holds.
    pub value: Option<&'a [u8]>,
    /// The checkpoint that stores this value.
    pub checkpoint_number: CheckpointNumber,
}

impl<'a> FlatRow<'a> {
    /// The row at the start of `bytes`, unless there are none.
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Option<FlatRow<'a>> {
        let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let header = u64::from_le_bytes(*header);
        let (key, rest) = rest.split_at(header as usize & 0xfff);
        let value = (header as u32 as usize >> 12).checked_sub(1).map(|length| &rest[..length]);
        Some(FlatRow { key, value, checkpoint_number: CheckpointNumber((header >> 32) as u32) })
    }

    #[inline]
    pub fn read_all(mut bytes: &'a [u8]) -> impl Iterator<Item = FlatRow<'a>> {
        std::iter::from_fn(move || {
            FlatRow::read(bytes).inspect(|row| bytes = &bytes[row.bytes()..])
        })
    }

    /// Fills `bytes`, which is exactly long enough.
    #[inline]
    pub fn write(self, bytes: &mut [u8]) {
        let (header, rest) = bytes.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&self.header(0, 0));
        let (key, value) = rest.split_at_mut(self.key.len());
        blob::copy(self.key, key);
        blob::copy(self.value.unwrap_or_default(), value);
    }

    /// What comes before the key and the value, if they are lengthened by so many bytes.
    #[inline]
    pub fn header(self, more_key_bytes: usize, more_value_bytes: usize) -> [u8; HEADER_BYTES] {
        let value = self.value.map_or(0, |value| value.len() + more_value_bytes + 1);
        let lengths = (self.key.len() + more_key_bytes) | value << 12;
        (lengths as u64 | u64::from(self.checkpoint_number.0) << 32).to_le_bytes()
    }

    #[inline]
    pub fn bytes(self) -> usize {
        HEADER_BYTES + self.key.len() + self.value.map_or(0, <[u8]>::len)
    }
}
