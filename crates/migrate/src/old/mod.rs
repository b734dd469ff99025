//! What earlier versions stored. Nothing outside this folder knows their formats.
//!
//! The types here are frozen copies, made of integers and byte strings. They must never be replaced by
//! the live types, whose encodings go on changing. An older format is first read as the newest here,
//! and only that is converted to the live types.

mod catalog;
mod folder;
mod note;
mod pack;
mod pages;
mod records;
mod store;
mod tokens;

use std::fmt;

use anyhow::Context;
pub use folder::{
    Addresses, Identity, Membership, NODE_FILES, Replacement, founding_of, write_cluster_file,
};
pub use note::{NoteOwner, copy_note, keep_note, note_path, was_listed_at};
pub use pages::{Page, Pages};
pub use records::Life;
use serde::{Deserialize, Serialize};
pub use store::{Drained, OldStore};
pub use tokens::{Tokens, new_root_token, root_hash_for_new_version};

/// A format that an earlier version has written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    V5 = 5,
    V6 = 6,
    V9 = 9,
    V13 = 13,
    V14 = 14,
}

impl Format {
    pub const ALL: [Format; 5] = [Format::V5, Format::V6, Format::V9, Format::V13, Format::V14];

    pub fn of_number(number: u32) -> Option<Format> {
        Format::ALL.into_iter().find(|&format| format as u32 == number)
    }

    /// The most that a converted store takes, in percent of the old one. Before format 13, a row
    /// had no checksum and no witness.
    pub fn growth_percent(self) -> u64 {
        if self >= Format::V13 { 125 } else { 250 }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", *self as u32)
    }
}

type Digest = [u8; 16];
/// An epoch, and an index within it.
type Position = (u64, u32);

fn digest(parts: &[&[u8]]) -> Digest {
    digest_with(blake3::Hasher::new(), parts)
}

fn digest_with(mut hasher: blake3::Hasher, parts: &[&[u8]]) -> Digest {
    parts.iter().for_each(|part| _ = hasher.update(part));
    *hasher.finalize().as_bytes().first_chunk().expect("32 bytes")
}

/// Decodes one value from the front of `bytes`, and moves `bytes` past it.
fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> anyhow::Result<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).context("its data is malformed")?;
    Ok(value)
}

/// The text, followed by its checksum.
fn seal(text: &str) -> String {
    format!("{text}checksum: {:08x}\n", crc32fast::hash(text.as_bytes()))
}

fn unseal(stored: &[u8]) -> Option<&str> {
    let stored = str::from_utf8(stored).ok()?;
    let (text, _) = stored.rsplit_once("checksum: ")?;
    (seal(text) == stored).then_some(text)
}
