//! A list of parts in key order, which is searched without looking at the parts.
//!
//! Each part is elsewhere in memory, so a binary search among their first keys would be a cache miss at every
//! step. So a part's entry has a *fence*: eight bytes of its first key, after the prefix that all those keys share.
//! The first part takes all lesser keys, and needs none.
//!
//! Fences have no checksums, so the caller must check where a search has ended.

use std::ops::{Index, IndexMut};

use lockstep_model::{Blob, blob};
use smallvec::SmallVec;

use crate::prefetch::Burst;

pub trait Part {
    /// Empty if it has none.
    fn first_key(&self) -> &[u8];
}

pub struct Fenced<T> {
    prefix: Blob,
    entries: SmallVec<[(u64, T); 1]>,
}

/// These never descend as the keys ascend.
#[inline]
fn fence_of(rest: &[u8]) -> u64 {
    match rest.first_chunk() {
        Some(&word) => u64::from_be_bytes(word),
        None => rest.iter().rev().fold(0, |word, &byte| word >> 8 | u64::from(byte) << 56),
    }
}

impl<T: Part> Fenced<T> {
    pub fn new(part: T) -> Fenced<T> {
        Fenced { prefix: Blob::default(), entries: [(0, part)].into() }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn get(&self, at: usize) -> Option<&T> {
        self.entries.get(at).map(|(_, part)| part)
    }

    pub fn before(&self, end: usize) -> impl DoubleEndedIterator<Item = &T> {
        self.entries[..end].iter().map(|(_, part)| part)
    }

    pub fn from(&self, start: usize) -> impl DoubleEndedIterator<Item = &T> {
        self.entries[start..].iter().map(|(_, part)| part)
    }

    /// The last part that starts by `key`, or else the first.
    #[inline]
    pub fn find(&self, key: &[u8]) -> usize {
        let later = &self.entries[1..];
        if later.is_empty() {
            return 0;
        }
        let (start, rest) = key.split_at(self.prefix.len().min(key.len()));
        if !blob::equal(start, &self.prefix) {
            return if blob::compare(start, &self.prefix).is_lt() { 0 } else { later.len() };
        }
        let fence = fence_of(rest);
        let candidates = &later[..later.partition_point(|entry| entry.0 <= fence)];
        if candidates.last().is_none_or(|last| last.0 < fence) {
            return candidates.len();
        }
        candidates.partition_point(|(other, part)| *other < fence || part.first_key() <= key)
    }

    #[inline]
    pub fn prefetch(&self, burst: &mut Burst) {
        burst.add(&self.entries[..]);
    }

    /// To be called when a part's first key has changed.
    pub fn refence(&mut self, at: usize) {
        let Some((fence, part)) = self.entries.get_mut(at).filter(|_| at > 0) else { return };
        match part.first_key().strip_prefix(&self.prefix[..]) {
            Some(rest) => *fence = fence_of(rest),
            None => self.refence_all(),
        }
    }

    fn refence_all(&mut self) {
        let [_, later @ ..] = &mut self.entries[..] else { return };
        let [least, greatest] =
            [later.first(), later.last()].map(|it| it.map_or(&[][..], |it| it.1.first_key()));
        let shared = least.iter().zip(greatest).take_while(|(a, b)| a == b).count();
        self.prefix = least[..shared].into();
        for (fence, part) in later {
            *fence = fence_of(part.first_key().get(shared..).unwrap_or_default());
        }
    }

    pub fn insert_after(&mut self, at: usize, part: T) {
        self.entries.insert(at + 1, (0, part));
        if self.len() == 2 { self.refence_all() } else { self.refence(at + 1) }
    }

    pub fn remove(&mut self, at: usize) -> T {
        let (_, part) = self.entries.remove(at);
        if self.entries.capacity() > 2 * self.len() {
            self.entries.shrink_to_fit();
        }
        part
    }

    pub fn split_off(&mut self, at: usize) -> Fenced<T> {
        let mut upper =
            Fenced { prefix: Blob::default(), entries: self.entries.drain(at..).collect() };
        self.entries.shrink_to_fit();
        self.refence_all();
        upper.refence_all();
        upper
    }

    pub fn append(&mut self, upper: Fenced<T>) {
        self.entries.extend(upper.entries);
        self.refence_all();
    }

    /// Moves the list itself to new memory.
    pub fn relocate(&mut self) {
        self.prefix = Blob::from(&self.prefix[..]);
        if self.entries.spilled() {
            self.entries = std::mem::take(&mut self.entries).into_iter().collect();
        }
    }

    #[cfg(test)]
    pub fn allocated_bytes(&self) -> usize {
        if self.entries.spilled() { self.entries.capacity() * size_of::<(u64, T)>() } else { 0 }
    }

    #[cfg(test)]
    pub fn flip_bit(&mut self, at: usize, bit: u32) {
        self.entries[at].0 ^= 1 << bit;
    }
}

impl<T: Part> Part for Fenced<T> {
    fn first_key(&self) -> &[u8] {
        self.get(0).map_or(&[], T::first_key)
    }
}

impl<T> Index<usize> for Fenced<T> {
    type Output = T;

    #[inline]
    fn index(&self, at: usize) -> &T {
        &self.entries[at].1
    }
}

impl<T> IndexMut<usize> for Fenced<T> {
    #[inline]
    fn index_mut(&mut self, at: usize) -> &mut T {
        &mut self.entries[at].1
    }
}
