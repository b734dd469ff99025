//! What the cache knows about the keys of one tag that have no cached row.
//!
//! Such a key either does not exist or is on disk only. The cache can tell which if it has read a
//! range that holds the key, has looked for the key itself, or has deleted it.
//!
//! Anyone who may read can add to this knowledge, and no allowance can pay for it, because it differs
//! between replicas. So it is kept apart from the rows, where no scan passes it, and each look-up or
//! addition takes logarithmic time.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
};

use lockstep_model::{Blob, blob};

use super::{CheckpointNumber, guarded::GuardedKey};

/// Of a key or a range, in a tree whose nodes may be half empty.
const KEY_BYTES: usize = 2 * size_of::<(GuardedKey, CheckpointNumber)>();
const RANGE_BYTES: usize = 2 * size_of::<(GuardedKey, GuardedKey)>();
/// The first node of each tree has room for eleven.
const FIRST_NODES_BYTES: usize = 11 * (KEY_BYTES + RANGE_BYTES) / 2;

#[derive(Default)]
pub struct Coverage {
    /// Whether every row of the tag is cached.
    is_whole: bool,
    /// The last key that was not found, and the last that was deleted. Most tags have no more, and need no tree.
    newest_absent: [Option<(GuardedKey, CheckpointNumber)>; 2],
    parts: Option<Box<Parts>>,
}

#[derive(Default)]
struct Parts {
    /// From start to end, with gaps between them. Every row within them is cached.
    ranges: BTreeMap<GuardedKey, GuardedKey>,
    /// Keys that do not exist, each with the checkpoint that stores its deletion.
    absent: BTreeMap<GuardedKey, CheckpointNumber>,
    bytes: usize,
}

impl Coverage {
    #[inline]
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        let newest: usize = self.newest_absent.iter().flatten().map(|it| it.0.heap_bytes()).sum();
        newest + self.parts.as_ref().map_or(0, |parts| FIRST_NODES_BYTES + parts.bytes)
    }

    /// The part of [`Coverage::bytes`] that grows with use.
    #[inline]
    pub fn entry_bytes(&self) -> usize {
        self.parts.as_ref().map_or(0, |parts| parts.bytes)
    }

    /// Whether it knows only of single keys, so that any row can be forgotten by itself.
    #[inline]
    pub fn has_no_range(&self) -> bool {
        !self.is_whole && self.parts.as_ref().is_none_or(|parts| parts.ranges.is_empty())
    }

    /// The first key from `key` on that is in no range.
    #[inline]
    pub fn first_gap(&self, key: &Blob) -> Option<Blob> {
        (!self.is_whole).then(|| self.range_around(key).map_or(key, |(_, end)| end).clone())
    }

    /// The least key from which every key before `end` is in a range.
    pub fn covered_before(&self, end: &Blob) -> Blob {
        let last = self.parts.as_ref().and_then(|it| it.ranges.range::<Blob, _>(..end).next_back());
        match last {
            _ if self.is_whole => Blob::default(),
            Some((start, last_end)) if *end <= **last_end => Blob::clone(start),
            _ => end.clone(),
        }
    }

    /// Whether a key that has no cached row is known not to exist.
    #[inline]
    pub fn contains(&self, key: &Blob) -> bool {
        self.is_whole
            || self.is_absent(key)
            || self.range_around(key).is_some_and(|(_, end)| key < end)
    }

    #[inline]
    pub fn is_newest_absent(&self, key: &[u8]) -> bool {
        self.newest_absent.iter().flatten().any(|(newest, _)| blob::equal(newest, key))
    }

    pub fn is_absent(&self, key: &Blob) -> bool {
        self.is_newest_absent(key)
            || self.parts.as_ref().is_some_and(|parts| parts.absent.contains_key(key))
    }

    pub fn set_absent(&mut self, key: &Blob, stored_by: CheckpointNumber) {
        self.set_present(key);
        let newest = &mut self.newest_absent[usize::from(stored_by > CheckpointNumber(0))];
        if let Some((key, stored_by)) = newest.replace((key.clone().into(), stored_by)) {
            let parts = self.parts.get_or_insert_default();
            parts.bytes += key_bytes(&key);
            parts.absent.insert(key, stored_by);
        }
    }

    #[inline]
    pub fn set_present(&mut self, key: &Blob) {
        let mut newest = self.newest_absent.iter_mut();
        if !newest.any(|it| it.take_if(|(other, _)| **other == *key).is_some())
            && let Some(parts) = &mut self.parts
            && let Some((key, _)) = parts.absent.remove_entry(key)
        {
            parts.bytes -= key_bytes(&key);
        }
    }

    pub fn cover_whole(&mut self) {
        self.is_whole = true;
    }

    /// Adds a range, and joins it with those that it touches.
    pub fn cover(&mut self, start: Blob, mut end: Blob) {
        let start = self.range_around(&start).map_or(&start, |(start, _)| start).clone();
        let Parts { ranges, bytes, .. } = &mut **self.parts.get_or_insert_default();
        let touched = GuardedKey::from(start.clone())..=end.clone().into();
        for (old_start, old_end) in ranges.extract_if(touched, |_, _| true) {
            *bytes -= range_bytes(&old_start, &old_end);
            end = end.max(old_end.clone());
        }
        *bytes += range_bytes(&start, &end);
        ranges.insert(start.into(), end.into());
    }

    /// Forgets everything but the absent keys that `keep` chooses.
    pub fn shed(&mut self, keep: impl Fn(&[u8], CheckpointNumber) -> bool) {
        let Coverage { newest_absent, parts, .. } = std::mem::take(self);
        self.newest_absent =
            newest_absent.map(|it| it.filter(|(key, stored_by)| keep(key, *stored_by)));
        let Some(mut parts) = parts else { return };
        parts.ranges.clear();
        parts.absent.retain(|key, stored_by| keep(key, *stored_by));
        parts.bytes = parts.absent.keys().map(|key| key_bytes(key)).sum();
        self.parts = (!parts.absent.is_empty()).then_some(parts);
    }

    /// Copies the first key or range after `after` to new memory. Returns its start and its size.
    pub fn relocate_next(&mut self, after: Option<&Blob>) -> Option<(Blob, usize)> {
        for (key, _) in self.newest_absent.iter_mut().flatten().filter(|_| after.is_none()) {
            *key = key.relocated();
        }
        let Parts { ranges, absent, .. } = &mut **self.parts.as_mut()?;
        let rest = (after.map_or(Unbounded, Excluded), Unbounded);
        let next_absent = absent.range::<Blob, _>(rest).next().map(|(key, _)| key);
        let next_range = ranges.range::<Blob, _>(rest).next().map(|(start, _)| start);
        let key = Blob::clone(next_absent.into_iter().chain(next_range).min()?);
        let mut bytes = 0;
        if let Some((old, stored_by)) = absent.remove_entry(&key) {
            bytes += key_bytes(&old);
            absent.insert(old.relocated(), stored_by);
        }
        if let Some((start, end)) = ranges.remove_entry(&key) {
            bytes += range_bytes(&start, &end);
            ranges.insert(start.relocated(), end.relocated());
        }
        Some((key, bytes))
    }

    /// The range that holds `key`, or ends at it.
    fn range_around(&self, key: &Blob) -> Option<(&Blob, &Blob)> {
        let last = self.parts.as_ref()?.ranges.range::<Blob, _>(..=key).next_back();
        last.map(|(start, end)| (&**start, &**end)).filter(|(_, end)| key <= *end)
    }
}

fn key_bytes(key: &Blob) -> usize {
    KEY_BYTES + key.heap_bytes()
}

fn range_bytes(start: &Blob, end: &Blob) -> usize {
    RANGE_BYTES + start.heap_bytes() + end.heap_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It would otherwise load the key, and find the row that it had before its deletion.
    #[test]
    fn a_deleted_key_that_has_changed_does_not_pass_for_cold() {
        let (mut coverage, key) = (Coverage::default(), Blob::from("sold"));
        coverage.set_absent(&key, CheckpointNumber(1));
        coverage.newest_absent[1].as_mut().unwrap().0.flip_bit(0);
        assert_eq!(crate::unless_cache_changes(|| coverage.contains(&key)), None);
        coverage.newest_absent[1].as_mut().unwrap().0.flip_bit(0);

        coverage.set_absent(&"sold later".into(), CheckpointNumber(1));
        let absent = &mut coverage.parts.as_mut().unwrap().absent;
        let (mut changed, stored_by) = absent.pop_first().unwrap();
        changed.flip_bit(0);
        absent.insert(changed, stored_by);
        assert_eq!(crate::unless_cache_changes(|| coverage.contains(&key)), None);
    }

    #[test]
    fn ranges_that_overlap_or_touch_cover_what_each_of_them_did() {
        let (mut random, key) = (fastrand::Rng::with_seed(1), |at: usize| vec![at as u8].into());
        for _ in 0..100 {
            let (mut coverage, mut covered) = (Coverage::default(), [false; 50]);
            for _ in 0..12 {
                let start = random.usize(..40);
                let end = start + random.usize(1..9);
                coverage.cover(key(start), key(end));
                covered[start..end].fill(true);
                for at in 0..covered.len() {
                    assert_eq!(coverage.contains(&key(at)), covered[at]);
                    let gap = (at..).find(|&at| !covered[at]);
                    assert_eq!(coverage.first_gap(&key(at)), gap.map(key));
                }
                let runs = covered.chunk_by(|a, b| a == b).filter(|run| run[0]).count();
                assert_eq!(coverage.entry_bytes(), runs * RANGE_BYTES);
            }
        }
    }
}
