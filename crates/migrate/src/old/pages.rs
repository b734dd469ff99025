//! The sorted keys and values of an old store, which are read a page at a time.

use std::{iter, vec};

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);

pub struct Page {
    pub rows: Vec<Row>,
    /// The key at which the next page begins, if the range has more.
    pub next: Option<Vec<u8>>,
}

pub trait Pages {
    /// The first rows whose keys are in `from..to`.
    fn page(&self, from: &[u8], to: &[u8]) -> anyhow::Result<Page>;
}

impl dyn Pages {
    pub fn get(&self, key: &[u8]) -> anyhow::Result<Option<Vec<u8>>> {
        Ok(self.page(key, &[key, &[0]].concat())?.rows.pop().map(|(_, value)| value))
    }

    pub fn range(&self, from: &[u8], to: &[u8]) -> impl Iterator<Item = anyhow::Result<Row>> {
        let (mut rows, mut next) = (vec::IntoIter::default(), Some(from.to_vec()));
        iter::from_fn(move || {
            while rows.len() == 0 {
                match self.page(&next.take()?, to) {
                    Ok(page) => (rows, next) = (page.rows.into_iter(), page.next),
                    Err(error) => return Some(Err(error)),
                }
            }
            rows.next().map(Ok)
        })
    }
}
