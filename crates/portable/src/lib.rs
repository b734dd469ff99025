//! The formats in which data leaves a cluster: the entries of change logs, and the pages of snapshots.
//!
//! Backups outlive releases, so these are Protocol Buffers, generated from `proto/lockstep/portable`, and
//! not the server's own encoding. They are stored and sent [compressed](compress), with a checksum. A replica
//! writes its change log in this format, so serving it or backing it up converts nothing.
//!
//! - [`write`] encodes entries, on the thread that executes transactions.
//! - [`blocks`] packs entries into the blocks of a change log, and unpacks them.
//! - [`view`] reads an entry in place, for the feed.
//! - `convert` gives the model's types back, for whoever restores or reruns an entry.

pub mod blocks;
mod convert;
mod shape;
pub mod view;
pub mod write;

use std::cell::RefCell;

use bytes::Bytes;
pub use convert::{hash_bytes, hash_from};
use prost::Message;
use zstd::{
    bulk::{Compressor, Decompressor},
    zstd_safe::CParameter,
};

#[allow(clippy::large_enum_variant, reason = "nearly every entry is a transaction")]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/lockstep.portable.v1.rs"));
}
pub use generated::*;

/// Higher levels save only a few percent of a trade's entry, and this table fits the processor's first cache. See
/// `journal/change-log.md` and `journal/feed.md`.
const COMPRESSION: [CParameter; 4] = [
    CParameter::CompressionLevel(1),
    CParameter::HashLog(12),
    CParameter::MinMatch(7),
    CParameter::ChecksumFlag(true),
];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the data is damaged, or was written by a later release: {0}")]
pub struct Malformed(String);

impl Malformed {
    fn of(cause: impl ToString) -> Malformed {
        Malformed(cause.to_string())
    }
}

/// A frame that claims more than this gets its memory only as it proves to need it.
const MAX_PREALLOCATED_BYTES: u64 = 4 << 20;

thread_local! {
    /// The page faults of a new context cost a third as much as compressing a block.
    static COMPRESSOR: RefCell<Compressor<'static>> = {
        let mut compressor = Compressor::default();
        COMPRESSION.into_iter().for_each(|it| compressor.set_parameter(it).expect("it is valid"));
        compressor.into()
    };
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Makes one Zstandard frame.
pub fn compress(bytes: &[u8]) -> Bytes {
    let frame = COMPRESSOR.with_borrow_mut(|it| it.compress(bytes));
    frame.expect("any bytes compress").into_boxed_slice().into()
}

pub fn decompress(frame: &[u8]) -> Result<Bytes, Malformed> {
    let plain = match zstd::zstd_safe::get_frame_content_size(frame) {
        Ok(Some(bytes @ ..=MAX_PREALLOCATED_BYTES)) => {
            DECOMPRESSOR.with_borrow_mut(|it| it.decompress(frame, bytes as usize))
        }
        _ => zstd::decode_all(frame),
    };
    plain.map(Bytes::from).map_err(Malformed::of)
}

/// Encodes and compresses.
pub fn pack(message: &impl Message) -> Bytes {
    compress(&message.encode_to_vec())
}

pub fn unpack<M: Message + Default>(frame: &[u8]) -> Result<M, Malformed> {
    M::decode(decompress(frame)?).map_err(Malformed::of)
}
