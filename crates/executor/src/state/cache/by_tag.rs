//! Reading and writing keys. A transaction's keys are sorted, so those of one tag usually come together.
//! The tag is then found once, and its pack checked once, for all of them.

use lockstep_model::{Blob, Slot, blob};

use super::{Cache, Contents};
use crate::state::{
    Load,
    loose::Loose,
    pack::{self, ShortKey},
};

/// A key and its new value, or `None` to delete it.
type Write<'a> = (&'a Blob, Option<&'a [u8]>);

/// The cached rows of one tag.
pub struct TagRows<'cache, 'tag> {
    tag: &'tag [u8],
    rows: Rows<'cache>,
}

enum Rows<'a> {
    Packed(&'a [u8]),
    Loose(&'a Loose),
}

impl<'cache, 'tag> TagRows<'cache, 'tag> {
    #[inline]
    pub(super) fn new(tag: &'tag [u8], contents: &'cache Contents) -> Self {
        let rows = match contents {
            Contents::Packed(pack) => Rows::Packed(pack.bytes()),
            Contents::Loose(loose) => Rows::Loose(loose),
        };
        TagRows { tag, rows }
    }

    #[inline(always)]
    pub fn covers(&self, key: &Blob) -> bool {
        has_tag(key, self.tag)
    }

    /// The key must have this tag.
    #[inline]
    pub fn get(&self, key: &[u8]) -> Result<Option<&'cache [u8]>, Load> {
        match self.rows {
            Rows::Packed(pack) => Ok(pack::get(pack, ShortKey::of(self.tag, key))),
            Rows::Loose(loose) => loose.get(key),
        }
    }
}

#[inline(always)]
pub(super) fn has_tag(key: &Blob, tag: &[u8]) -> bool {
    blob::equal(key.tag(), tag)
}

/// The keys must be in the cache. [`RowHashes::take_change`](crate::state::RowHashes::take_change) gives
/// what the writes do to the hashes.
impl Cache {
    #[inline]
    pub fn write(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.write_all([(&key.into(), value)].into_iter());
    }

    #[inline]
    pub fn write_all<'a>(&mut self, mut writes: impl Iterator<Item = Write<'a>>) {
        let mut next = writes.next();
        while let Some(first @ (key, _)) = next {
            let tag = key.tag();
            let at = self.touch(tag).expect("a key is gathered before it is written");
            self.groups[at].checkpoint_number = self.current;
            let mut more = || {
                next = writes.next();
                next.filter(|(key, _)| has_tag(key, tag))
            };
            let slot = Slot::of_tag(tag);
            let mut left = Some(first);
            while let Some((key, value)) =
                left.and_then(|it| self.write_packed((at, slot, tag), it, &mut more))
            {
                self.write_loose((at, slot, tag), key, value);
                left = more();
            }
        }
    }

    /// Gives back the first write that the pack cannot take, because the tag is loose or must become so.
    #[inline(always)]
    fn write_packed<'a>(
        &mut self,
        (at, slot, tag): (usize, Slot, &[u8]),
        first: Write<'a>,
        mut more: impl FnMut() -> Option<Write<'a>>,
    ) -> Option<Write<'a>> {
        let (mut next, mut has_written) = (Some(first), false);
        let Contents::Packed(pack) = &mut self.groups[at].contents else { return next };
        let (old_length, before) = (pack.len(), pack.memory_bytes());
        let mut edit = pack.edit();
        while let Some((key, value)) = next {
            let key = &key[..];
            let short = ShortKey::of(tag, key);
            let (place, old) = edit.locate(short);
            if !edit.can_set(&place, short, value, self.pack_bytes) {
                break;
            }
            self.hashes.replace(slot, key, old, value);
            edit.set(place, short, value);
            (next, has_written) = (more(), true);
        }
        drop(edit);
        let after = pack.memory_bytes();
        if after != before {
            self.bytes = self.bytes + after - before;
            self.relocation.note_allocated(after);
        }
        if has_written && self.open_pack.is_none_or(|(open, _)| open != at) {
            self.close_pack();
            self.open_pack = Some((at, slot));
            self.replaced_bytes += old_length;
        }
        next
    }
}
