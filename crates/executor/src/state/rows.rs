//! The cached rows of one tag, in key order, packed end to end.
//!
//! A trade spends more time waiting for memory than computing, so a typical tag is one short run of
//! bytes that a few cache lines hold. A large tag splits into pages, so that an insertion never
//! moves much.

use std::ops::Range;

use lockstep_model::blob;
use smallvec::SmallVec;

use super::packed::PackedRow;

/// A page is searched row by row.
const PAGE_BYTES: usize = 512;

/// Only a sole page may be empty, and only a page of one row may be larger than `PAGE_BYTES`.
#[derive(Default)]
pub struct Rows {
    pages: SmallVec<[Vec<u8>; 1]>,
    bytes: usize,
}

/// Where a key's row is, or with an empty range, where it would go.
pub struct Place {
    page: usize,
    range: Range<usize>,
}

impl Rows {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether the tag is worth evicting row by row.
    pub fn is_large(&self) -> bool {
        self.pages.len() > 1
    }

    /// Reads a byte of each cache line of a small tag, to have the memory fetched.
    #[inline]
    pub fn touch_memory(&self) -> u8 {
        let page = self.pages.first().map_or(&[][..], |page| &page[..page.len().min(PAGE_BYTES)]);
        page.iter().step_by(64).chain(page.last()).fold(0, |sum, byte| sum ^ byte)
    }

    #[inline]
    pub fn locate(&self, key: &[u8]) -> Place {
        let Some(later_pages) = self.pages.get(1..) else { return Place { page: 0, range: 0..0 } };
        let page = later_pages.partition_point(|page| {
            PackedRow::read_all(page).next().is_some_and(|first| first.key <= key)
        });
        let mut start = 0;
        for row in PackedRow::read_all(&self.pages[page]) {
            match blob::compare(row.key, key) {
                std::cmp::Ordering::Less => start += row.bytes(),
                std::cmp::Ordering::Equal => {
                    return Place { page, range: start..start + row.bytes() };
                }
                std::cmp::Ordering::Greater => break,
            }
        }
        Place { page, range: start..start }
    }

    #[inline]
    pub fn at(&self, place: &Place) -> Option<PackedRow<'_>> {
        PackedRow::read(&self.pages.get(place.page)?[place.range.clone()])
    }

    /// The rows from `key` on.
    pub fn from(&self, key: &[u8]) -> impl Iterator<Item = PackedRow<'_>> {
        let Place { page, range } = self.locate(key);
        let starts = [range.start].into_iter().chain(std::iter::repeat(0));
        self.pages[page..]
            .iter()
            .zip(starts)
            .flat_map(|(page, start)| PackedRow::read_all(&page[start..]))
    }

    /// Puts a row in its place, or with `None` removes the one there.
    #[inline]
    pub fn set(&mut self, Place { page: index, range }: Place, row: Option<PackedRow>) {
        if self.pages.is_empty() {
            self.pages.push(Vec::new());
        }
        let page = &mut self.pages[index];
        let (old_length, end) = (page.len(), range.start + row.map_or(0, PackedRow::bytes));
        if end != range.end {
            let new_length = old_length + end - range.end;
            if new_length > page.capacity() {
                // Room for a row or two more, where doubling would waste a third of the cache.
                page.reserve_exact(new_length - old_length + 48);
            }
            page.resize(new_length.max(old_length), 0);
            page.copy_within(range.end..old_length, end);
            page.truncate(new_length);
            page.shrink_to(2 * new_length + 64);
            self.bytes = self.bytes + new_length - old_length;
        }
        if let Some(row) = row {
            row.write(&mut page[range.start..end]);
        }
        if page.is_empty() && self.is_large() {
            self.pages.remove(index);
        } else {
            self.split(index);
        }
    }

    pub fn retain(&mut self, keep: impl Fn(PackedRow) -> bool) {
        let old = std::mem::take(self);
        for row in old.from(b"").filter(|&row| keep(row)) {
            self.set(self.locate(row.key), Some(row));
        }
    }

    #[inline]
    fn split(&mut self, index: usize) {
        let page = &mut self.pages[index];
        if page.len() <= PAGE_BYTES {
            return;
        }
        let ends = PackedRow::read_all(page).scan(0, |end, row| {
            *end += row.bytes();
            Some(*end)
        });
        if let Some(middle) =
            ends.filter(|&end| end < page.len()).min_by_key(|end| end.abs_diff(page.len() / 2))
        {
            let upper = page.split_off(middle);
            page.shrink_to_fit();
            self.pages.insert(index + 1, upper);
            self.split(index + 1);
            self.split(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use lockstep_model::limits;

    use super::*;
    use crate::state::CheckpointNumber;

    #[test]
    fn rows_of_any_size_read_back_like_those_of_a_map() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut rows, mut map) = (Rows::default(), BTreeMap::new());
        for step in 0..3000 {
            let mut key = random.u32(..1 + step / 8).to_string().into_bytes();
            key.resize(if step % 97 == 0 { limits::KEY_BYTES } else { key.len() }, b'k');
            let length = if step % 89 == 0 { limits::VALUE_BYTES } else { random.usize(..40) };
            let value = (step % 5 != 0).then(|| vec![step as u8; length]);
            let row = PackedRow {
                key: &key,
                value: value.as_deref(),
                checkpoint_number: CheckpointNumber(step),
            };
            if step % 3 == 0 {
                rows.set(rows.locate(&key), None);
                map.remove(&key);
            } else {
                rows.set(rows.locate(&key), Some(row));
                map.insert(key.clone(), (value, CheckpointNumber(step)));
            }

            let found = rows.from(&key).map(|row| (row.key, row.value, row.checkpoint_number));
            assert!(found.take(50).eq(
                map.range(key.clone()..).map(|(k, (v, g))| (&k[..], v.as_deref(), *g)).take(50)
            ));
        }
        assert_eq!(rows.from(b"").count(), map.len());
        assert_eq!(rows.bytes(), rows.from(b"").map(PackedRow::bytes).sum::<usize>());
    }
}
