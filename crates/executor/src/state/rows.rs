//! The cached rows of one tag, in key order.
//!
//! Most tags have a handful, which sit in one small vector. A large tag splits into pages, so that
//! an insertion never moves many.

use lockstep_model::Blob;
use smallvec::SmallVec;

use super::Generation;

const PAGE_ROWS: usize = 64;

pub struct CachedRow {
    pub key: Blob,
    /// `None` if the key is known not to exist.
    pub value: Option<Blob>,
    /// The checkpoint that stores this value.
    pub generation: Generation,
}

/// No page is empty.
#[derive(Default)]
pub struct Rows {
    pages: SmallVec<[Vec<CachedRow>; 1]>,
    bytes: usize,
}

impl CachedRow {
    fn bytes(&self) -> usize {
        let value = self.value.as_ref().map_or(0, Blob::heap_bytes);
        size_of::<CachedRow>() + self.key.heap_bytes() + value
    }
}

impl Rows {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether the tag is worth evicting row by row.
    pub fn is_large(&self) -> bool {
        self.pages.len() > 1
    }

    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<&CachedRow> {
        let (page, at) = self.locate(key);
        Some(&self.pages.get(page)?[at.ok()?])
    }

    /// The rows from `key` on.
    pub fn from(&self, key: &[u8]) -> impl Iterator<Item = &CachedRow> {
        let (page, Ok(at) | Err(at)) = self.locate(key);
        self.pages[page..].iter().flatten().skip(at)
    }

    /// Sets a row, and returns the one that it replaces. Rather than grow, the page first drops
    /// the rows that are `spare`.
    #[inline]
    pub fn put(&mut self, row: CachedRow, spare: impl Fn(&CachedRow) -> bool) -> Option<CachedRow> {
        self.bytes += row.bytes();
        if self.pages.is_empty() {
            self.pages.push(Vec::new());
        }
        let (index, at) = self.locate(&row.key);
        let page = &mut self.pages[index];
        let mut at = match at {
            Ok(at) => {
                self.bytes -= page[at].bytes();
                return Some(std::mem::replace(&mut page[at], row));
            }
            Err(at) => at,
        };
        if page.len() == page.capacity() {
            self.bytes -=
                page.extract_if(.., |old| spare(old)).map(|old| old.bytes()).sum::<usize>();
            at = page.partition_point(|old| old.key < row.key);
            page.reserve_exact(if page.len() == page.capacity() { 2 + page.len() / 4 } else { 0 });
        }
        page.insert(at, row);
        if page.len() > PAGE_ROWS {
            let upper = page.split_off(PAGE_ROWS / 2);
            page.shrink_to_fit();
            self.pages.insert(index + 1, upper);
        }
        None
    }

    pub fn retain(&mut self, keep: impl Fn(&CachedRow) -> bool) {
        let old = std::mem::take(self);
        for row in old.pages.into_iter().flatten().filter(keep) {
            self.put(row, |_| false);
        }
    }

    /// The page in which the key belongs, and its place there.
    #[inline]
    fn locate(&self, key: &[u8]) -> (usize, Result<usize, usize>) {
        let Some(later_pages) = self.pages.get(1..) else { return (0, Err(0)) };
        let page = later_pages.partition_point(|page| *page[0].key <= *key);
        (page, self.pages[page].binary_search_by(|row| row.key[..].cmp(key)))
    }
}
