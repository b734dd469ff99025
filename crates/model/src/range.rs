//! Ranges: accesses to the first rows of a prefix, from some key on and in either direction.
//!
//! A prefix gathers all its rows, so it fails once they pass the limits. A *range* gathers only its
//! *page*: at most `limit` rows. Nobody knows beforehand where the page ends, so a range locks and
//! is planned like a prefix, by its whole tag.
//!
//! The encoding of an [`Access`] is frozen, and has one key. A range keeps its start there, which begins
//! with its prefix, and the rest in a [`Paging`].
//!
//! Invariant: a page is the same whatever else its transaction has declared.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::{
    Blob, limits,
    store::Direction,
    txn::{Access, AccessKind, Invalid},
};

/// What a range has besides its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Paging {
    prefix_bytes: u16,
    start: Start,
    pub(crate) write: bool,
    limit: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Start {
    First,
    Last,
    AboveKey,
    BelowKey,
}

const _: () =
    assert!(size_of::<Access>() <= size_of::<Blob>() + 8, "it fits in an access's padding");

/// A range, as callers and procedures give it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyRange<'a> {
    pub prefix: &'a [u8],
    /// The page begins just past this key, which need not exist.
    pub after: Option<&'a [u8]>,
    pub limit: usize,
    pub reverse: bool,
    /// Whether the rows of the page may be changed and deleted.
    pub write: bool,
}

impl<'a> KeyRange<'a> {
    pub fn first(prefix: &'a [u8], limit: usize) -> KeyRange<'a> {
        KeyRange { prefix, limit, ..KeyRange::default() }
    }

    pub fn access(self) -> Result<Access, Invalid> {
        let KeyRange { prefix, after, limit, reverse, write } = self;
        Access::read(prefix).as_prefix().validate()?;
        let key = Blob::from(after.unwrap_or(prefix));
        if !key.starts_with(prefix) {
            let prefix = Blob::from(prefix);
            return Err(Invalid(format!(
                "a range of `{prefix}` cannot begin after `{key}`: give a whole key with that prefix"
            )));
        }
        if !(1..=limits::TXN_ROWS).contains(&limit) {
            let max = limits::TXN_ROWS;
            return Err(Invalid(format!("a range needs a limit of 1 to {max} rows, not {limit}")));
        }
        let start = match (after, reverse) {
            (None, false) => Start::First,
            (None, true) => Start::Last,
            (Some(_), false) => Start::AboveKey,
            (Some(_), true) => Start::BelowKey,
        };
        let paging =
            Paging { prefix_bytes: prefix.len() as u16, start, write, limit: limit as u16 };
        let access = Access { key, prefix: true, kind: AccessKind::Range(paging) };
        access.validate().map(|()| access)
    }

    /// Whether a page could hold this key.
    pub fn contains(&self, key: &[u8]) -> bool {
        key.starts_with(self.prefix)
            && self.after.is_none_or(|after| if self.reverse { key < after } else { key > after })
    }

    /// It contains the keys in `from..to`.
    pub fn bounds(&self) -> (Blob, Blob) {
        let end = || after_prefix(self.prefix).into();
        match (self.after, self.reverse) {
            (None, _) => (self.prefix.into(), end()),
            (Some(after), false) => (after_key(after), end()),
            (Some(after), true) => (self.prefix.into(), after.into()),
        }
    }

    pub fn direction(&self) -> Direction {
        if self.reverse { Direction::Descending } else { Direction::Ascending }
    }

    /// Those of some items that it contains, in its direction. The items are in key order.
    pub fn among<'b, T>(
        &self,
        items: &'b [T],
        key_of: fn(&T) -> &Blob,
    ) -> impl Iterator<Item = &'b T> + use<'b, T> {
        let ((from, to), reverse) = (self.bounds(), self.reverse);
        let [from, to] = [from, to].map(|bound| items.partition_point(|it| *key_of(it) < bound));
        let mut items = items[from..to].iter();
        std::iter::from_fn(move || if reverse { items.next_back() } else { items.next() })
    }
}

impl<Key: Deref<Target = [u8]>> Access<Key> {
    #[inline]
    pub fn is_range(&self) -> bool {
        matches!(self.kind, AccessKind::Range(_))
    }

    #[inline]
    pub fn range(&self) -> Option<KeyRange<'_>> {
        let AccessKind::Range(Paging { prefix_bytes, start, write, limit }) = self.kind else {
            return None;
        };
        Some(KeyRange {
            prefix: &self.key[..prefix_bytes.into()],
            after: matches!(start, Start::AboveKey | Start::BelowKey).then_some(&*self.key),
            limit: limit.into(),
            reverse: matches!(start, Start::Last | Start::BelowKey),
            write,
        })
    }

    /// What all its keys begin with.
    pub fn stem(&self) -> &[u8] {
        self.range().map_or(&self.key, |range| range.prefix)
    }

    /// Whether it is a range that gives the page of `wanted`, with the rights that that asks for.
    pub fn serves(&self, wanted: KeyRange) -> bool {
        self.range().is_some_and(|range| {
            (range.prefix, range.after, range.reverse)
                == (wanted.prefix, wanted.after, wanted.reverse)
                && range.limit >= wanted.limit
                && (range.write || !wanted.write)
        })
    }
}

/// The key that follows this one.
pub fn after_key(key: &[u8]) -> Blob {
    [key, &[0]].concat().into()
}

/// The first key that does not start with `prefix`, which is not all 0xff.
pub fn after_prefix(prefix: &[u8]) -> Vec<u8> {
    let last = prefix.iter().rposition(|&byte| byte != 0xff).expect("a byte below 0xff");
    let mut end = prefix[..=last].to_vec();
    end[last] += 1;
    end
}
