//! Walks through several runs as if they were one, in which the newest entry of each key hides the others.

use std::{cmp::Ordering, sync::Arc};

use lockstep_model::{
    blob,
    store::{Direction, Fault, Write},
};

use super::{
    block,
    run::{Cursor, Keys},
    table::Table,
};

/// Its entries are certain only once [`Merged::finish`] has succeeded.
pub struct Merged<'a> {
    /// Newest first.
    cursors: Vec<Cursor<'a>>,
    /// The cursors that have an entry, with the one whose entry comes next at the end.
    heads: Vec<Head>,
    direction: Direction,
    passed_key: Vec<u8>,
    /// Of the entries that it has passed unseen.
    pub hidden_bytes: u64,
}

#[derive(Clone, Copy)]
struct Head {
    /// The first bytes of the cursor's key, which decide most comparisons.
    start: u128,
    cursor: usize,
}

impl<'a> Merged<'a> {
    /// The runs are given newest first, each with the keys that are wanted of it.
    pub fn new(
        runs: impl Iterator<Item = (&'a [Arc<Table>], Keys<'a>)>,
        direction: Direction,
    ) -> Result<Merged<'a>, Fault> {
        let cursors = runs.filter_map(|(run, keys)| Cursor::new(run, keys, direction).transpose());
        let cursors = cursors.collect::<Result<Vec<_>, _>>()?;
        let mut merged = Merged {
            cursors,
            heads: Vec::new(),
            direction,
            passed_key: Vec::new(),
            hidden_bytes: 0,
        };
        (0..merged.cursors.len()).for_each(|cursor| merged.insert(cursor));
        Ok(merged)
    }

    #[inline]
    pub fn entry(&self) -> Option<Write<'_>> {
        self.heads.last().map(|head| self.cursors[head.cursor].entry())
    }

    /// Passes the current entry, and those that it hides.
    #[inline]
    pub fn advance(&mut self) -> Result<(), Fault> {
        let mut head = self.heads.pop().expect("there is an entry");
        self.passed_key.clear();
        self.passed_key.extend_from_slice(self.cursors[head.cursor].key());
        loop {
            if self.cursors[head.cursor].advance()? {
                self.insert(head.cursor);
            }
            let Some(&next) = self.heads.last() else { return Ok(()) };
            let cursor = &self.cursors[next.cursor];
            match self.directed(blob::compare(&self.passed_key, cursor.key())) {
                Ordering::Less => return Ok(()),
                Ordering::Equal if next.cursor > head.cursor => {
                    self.hidden_bytes += block::entry_bytes(cursor.entry()) as u64;
                    head = next;
                }
                _ => return Err(cursor.table().damaged("the order of its keys")),
            }
            self.heads.pop();
        }
    }

    /// The table that begins with the current entry, if no other run has a key within it. For ascending walks.
    #[inline]
    pub fn lone_table(&self) -> Result<Option<&'a Arc<Table>>, Fault> {
        let mut cursors = self.heads.iter().rev().map(|head| &self.cursors[head.cursor]);
        let Some(first) = cursors.next().filter(|it| it.is_at_start_of_table()) else {
            return Ok(None);
        };
        let (_, last) = first.table().bounds()?;
        Ok(cursors.all(|other| other.key() > last).then(|| first.table()))
    }

    /// Passes all of the [lone table](Merged::lone_table).
    pub fn skip_table(&mut self) -> Result<(), Fault> {
        let head = self.heads.pop().expect("there is an entry");
        if self.cursors[head.cursor].skip_table()? {
            self.insert(head.cursor);
        }
        Ok(())
    }

    pub fn finish(self) -> Result<(), Fault> {
        self.heads.iter().try_for_each(|head| self.cursors[head.cursor].leave_block())
    }

    /// There are few runs, and the largest usually has the next key too, so this beats a heap.
    #[inline]
    fn insert(&mut self, cursor: usize) {
        let key = self.cursors[cursor].key();
        let (head, mut at) = (Head { start: start_of(key), cursor }, self.heads.len());
        self.heads.push(head);
        while let Some(&other) = self.heads[..at].last() {
            let by_key = (other.start.cmp(&head.start))
                .then_with(|| blob::compare(self.cursors[other.cursor].key(), key));
            if self.directed(by_key).then(other.cursor.cmp(&cursor)).is_gt() {
                break;
            }
            self.heads[at] = other;
            at -= 1;
        }
        self.heads[at] = head;
    }

    #[inline]
    fn directed(&self, order: Ordering) -> Ordering {
        match self.direction {
            Direction::Ascending => order,
            Direction::Descending => order.reverse(),
        }
    }
}

/// The first sixteen bytes as a number, padded with zeros.
#[inline]
fn start_of(key: &[u8]) -> u128 {
    let word = |bytes: &[u8; 8]| u128::from(u64::from_be_bytes(*bytes));
    let start = &key[..key.len().min(16)];
    match (start.first_chunk(), start.last_chunk()) {
        (Some(first), Some(last)) => word(first) << 64 | word(last) << (8 * (16 - start.len())),
        _ => start.iter().zip(1..).fold(0, |sum, (&it, at)| sum | u128::from(it) << (128 - 8 * at)),
    }
}
