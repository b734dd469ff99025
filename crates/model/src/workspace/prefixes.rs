//! A set of prefixes, which says in logarithmic time whether any covers a key.

use crate::Blob;

/// Sorted, and none starts with another. So only the last one at or before a key can cover it.
#[derive(Debug, Default)]
pub struct Prefixes(pub(super) Vec<Blob>);

impl Prefixes {
    pub fn insert(&mut self, prefix: &Blob) {
        if !self.covers(prefix) {
            let start = self.0.partition_point(|other| other < prefix);
            let covered = self.0[start..].partition_point(|other| other.starts_with(prefix));
            self.0.splice(start..start + covered, [prefix.clone()]);
        }
    }

    #[inline]
    pub fn covers(&self, key: &[u8]) -> bool {
        let end = self.0.partition_point(|prefix| **prefix <= *key);
        self.0[..end].last().is_some_and(|prefix| key.starts_with(prefix))
    }
}
