//! Whole stores in and out, in *logical rows*: the keys and values that transactions see.
//!
//! Migration, backup, restore and the moving of slots all copy much of a store. They do so through this
//! module, and know nothing of packs, stubs or checksums. So the layout can change under them.
//!
//! - `builder` makes a store that a replica can open.
//! - `reader` reads a slot of a stored checkpoint, page by page.
//! - `pages` makes the pages of a snapshot from that and its `late` writes, for the API.
//!
//! All keep rows in the order of [`row_order`], so what one gives the other takes.

mod builder;
mod late;
mod pages;
mod reader;

pub use builder::{Beginning, BuildError, Built, StoreBuilder};
pub use late::LateWrites;
use lockstep_model::{Slot, tag_of};
pub use pages::{Snapshot, read_page};
pub use reader::{SlotRows, read_slot};

/// Sorts keys by slot, and within a slot keeps each tag's keys together.
pub fn row_order(key: &[u8]) -> (Slot, usize, &[u8], &[u8]) {
    let tag = tag_of(key);
    (Slot::of_tag(tag), tag.len(), tag, key)
}
