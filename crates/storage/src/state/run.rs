//! A *run* is some tables in key order that do not overlap. This finds a key in one, or walks through it.

use std::{
    ops::{Bound, Range},
    sync::Arc,
};

use lockstep_model::{
    blob,
    store::{Direction, Fault, Write},
};

use super::{
    block::{self, LENGTH_BYTES, Span},
    table::{Source, Table},
};

/// An ascending cursor doubles its reads up to this.
const MAX_READ_BYTES: usize = 128 << 10;

pub type Run = Vec<Arc<Table>>;

pub fn bytes_of(run: &[Arc<Table>]) -> u64 {
    run.iter().map(|table| table.bytes()).sum()
}

/// How many tables end before `key`.
#[inline]
pub fn tables_before(run: &[Arc<Table>], key: &[u8]) -> Result<usize, Fault> {
    let count = run.partition_point(|table| blob::compare(&table.outline.last, key).is_lt());
    // A damaged bound that has misled the search is next to where the search ended.
    let neighbours = run.iter().skip(count.saturating_sub(1)).take(2);
    neighbours.map(|table| table.bounds()).try_for_each(|it| it.map(drop)).map(|()| count)
}

/// How each of a run's tables ends. A search among the tables themselves would miss the processor's cache twice in each step.
pub struct Guide(Vec<u128>);

impl Guide {
    pub fn of(run: &[Arc<Table>]) -> Guide {
        Guide(run.iter().map(|table| Guide::head_of(&table.outline.last)).collect())
    }

    /// Too few if the key begins as the last keys of some do.
    #[inline]
    pub fn tables_before(&self, key: &[u8]) -> usize {
        let head = Guide::head_of(key);
        self.0.partition_point(|&last| last < head)
    }

    #[inline]
    fn head_of(key: &[u8]) -> u128 {
        let padded = || std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
        u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
    }
}

/// `guess` is its likely place.
#[inline]
pub fn table_around<'a>(
    run: &'a [Arc<Table>],
    key: &[u8],
    guess: usize,
) -> Result<Option<&'a Arc<Table>>, Fault> {
    // Tables do not overlap, so one's bounds alone show that no other has the key.
    let if_around = |at: usize| {
        let Some(table) = run.get(at) else { return Ok(None) };
        let (first, last) = table.bounds()?;
        Ok((blob::compare(first, key).is_le() && blob::compare(key, last).is_le()).then_some(table))
    };
    match if_around(guess)? {
        None => if_around(tables_before(run, key)?),
        found => Ok(found),
    }
}

/// The keys from `from` up to `to`, which is not among them.
#[derive(Clone, Copy)]
pub struct Keys<'a> {
    pub from: &'a [u8],
    pub to: Option<&'a [u8]>,
}

impl Keys<'_> {
    #[inline]
    fn ends_after(self, key: &[u8]) -> bool {
        self.to.is_none_or(|to| blob::compare(key, to).is_lt())
    }
}

/// Walks through a run's entries, deletions too. It checks each block before the first entry is seen, and again
/// on leaving it. So its entries are certain only after [`Cursor::leave_block`].
pub struct Cursor<'a> {
    /// Those that are left. The current one is at the end from which the cursor comes.
    tables: &'a [Arc<Table>],
    keys: Keys<'a>,
    direction: Direction,
    /// A part of the current table, from this offset on.
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// The current block within the buffer, and where its entries end.
    block: Range<usize>,
    body_end: usize,
    current: Span,
    /// When descending, the block's entries before the current one.
    earlier: Vec<Span>,
}

impl<'a> Cursor<'a> {
    /// `None` if the run has no entry among the keys.
    pub fn new(
        run: &'a [Arc<Table>],
        keys: Keys<'a>,
        direction: Direction,
    ) -> Result<Option<Cursor<'a>>, Fault> {
        let mut tables = &run[tables_before(run, keys.from)?..];
        if let Some(to) = keys.to {
            let whole = tables_before(tables, to)?;
            let has_part = tables.get(whole).is_some_and(|it| *it.outline.first < *to);
            tables = &tables[..whole + usize::from(has_part)];
        }
        if tables.is_empty() || !keys.ends_after(keys.from) {
            return Ok(None);
        }
        let (buffer, buffer_offset, block, body_end, current, earlier) = Default::default();
        let mut cursor = Cursor {
            tables,
            keys,
            direction,
            buffer,
            buffer_offset,
            block,
            body_end,
            current,
            earlier,
        };
        let has_entry = match direction {
            Direction::Ascending => cursor.enter_table()?,
            Direction::Descending => cursor.descend_to(keys.to)?,
        };
        Ok(has_entry.then_some(cursor))
    }

    #[inline]
    pub fn entry(&self) -> Write<'_> {
        self.current.entry(&self.buffer)
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.buffer[self.current.key.clone()]
    }

    #[inline]
    pub fn table(&self) -> &'a Arc<Table> {
        match self.direction {
            Direction::Ascending => &self.tables[0],
            Direction::Descending => &self.tables[self.tables.len() - 1],
        }
    }

    #[inline]
    pub fn is_at_start_of_table(&self) -> bool {
        self.block_offset() == 0 && *self.key() == *self.table().outline.first
    }

    /// Says whether there is another entry. If not, the cursor has left its block, and must not be used again.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, Fault> {
        if self.direction == Direction::Descending {
            return self.descend();
        }
        if self.current.end == self.body_end {
            return self.next_block();
        }
        self.current = self.span_at(self.current.end)?;
        self.goes_on(self.keys.ends_after(self.key()))
    }

    /// Advances to the next table. It is for ascending cursors.
    pub fn skip_table(&mut self) -> Result<bool, Fault> {
        self.leave_block()?;
        self.tables = &self.tables[1..];
        Ok(!self.tables.is_empty() && self.enter_table()?)
    }

    pub fn leave_block(&self) -> Result<(), Fault> {
        self.table().check(&self.buffer[self.block.clone()], self.block_offset())
    }

    #[inline]
    fn block_offset(&self) -> u64 {
        self.buffer_offset + self.block.start as u64
    }

    #[inline]
    fn goes_on(&self, has_entry: bool) -> Result<bool, Fault> {
        if has_entry { Ok(true) } else { self.leave_block().map(|()| false) }
    }

    #[inline]
    fn span_at(&self, at: usize) -> Result<Span, Fault> {
        Span::at(&self.buffer[..self.body_end], at).ok_or_else(|| self.table().damaged("a block"))
    }

    fn enter_block(&mut self, block: Range<usize>) -> Result<(), Fault> {
        self.block = block.clone();
        let (table, bytes) = (self.table(), &self.buffer[block.clone()]);
        table.check(bytes, self.block_offset())?;
        self.body_end = block.start + table.parse(bytes)?.body.len();
        self.current = self.span_at(block.start + LENGTH_BYTES)?;
        Ok(())
    }

    fn seek(&mut self, end: Bound<&[u8]>) -> Result<(), Fault> {
        self.buffer_offset = self.table().seek(Source::Disk, end, &mut self.buffer)?;
        self.enter_block(0..self.buffer.len())
    }

    fn enter_table(&mut self) -> Result<bool, Fault> {
        let from = self.keys.from.max(self.table().bounds()?.0);
        self.seek(Bound::Included(from))?;
        while blob::compare(self.key(), from).is_lt() {
            if self.current.end == self.body_end {
                return self.next_block();
            }
            self.current = self.span_at(self.current.end)?;
        }
        self.goes_on(self.keys.ends_after(self.key()))
    }

    fn next_block(&mut self) -> Result<bool, Fault> {
        let table = self.table();
        match table.parse(&self.buffer[self.block.clone()])?.next_key {
            None => return self.skip_table(),
            Some(key) if !self.keys.ends_after(key) => return self.goes_on(false),
            Some(_) => self.leave_block()?,
        }
        let offset = self.buffer_offset + self.block.end as u64;
        let start = self.fetch(offset, LENGTH_BYTES)?;
        let length = block::length(&self.buffer[start..]).expect("it was fetched");
        let start = self.fetch(offset, length)?;
        self.enter_block(start..start + length).map(|()| true)
    }

    /// Makes the buffer hold a later part of the table, and gives its start there.
    fn fetch(&mut self, offset: u64, length: usize) -> Result<usize, Fault> {
        let (table, start) = (self.table(), (offset - self.buffer_offset) as usize);
        if start + length <= self.buffer.len() {
            return Ok(start);
        }
        let wanted = (2 * self.buffer.len()).min(MAX_READ_BYTES).max(length + LENGTH_BYTES);
        let bytes = (wanted as u64).min(table.bytes().saturating_sub(offset)) as usize;
        table.read(Source::Disk, offset, bytes.max(length), &mut self.buffer)?;
        if bytes >= MAX_READ_BYTES {
            table.read_ahead(offset + bytes as u64, 2 * MAX_READ_BYTES);
        }
        self.buffer_offset = offset;
        Ok(0)
    }

    /// Goes to the current table's last entry before `to`, of which there is one.
    fn descend_to(&mut self, to: Option<&[u8]>) -> Result<bool, Fault> {
        self.seek(to.map_or(Bound::Unbounded, Bound::Excluded))?;
        let (body, keys) = (&self.buffer[..self.body_end], Keys { from: &[], to });
        let spans = std::iter::successors(Some(self.current.clone()), |it| Span::at(body, it.end));
        self.earlier.extend(spans.take_while(|it| keys.ends_after(it.entry(body).0)));
        self.descend()
    }

    fn descend(&mut self) -> Result<bool, Fault> {
        if let Some(span) = self.earlier.pop() {
            self.current = span;
            return self.goes_on(self.key() >= self.keys.from);
        }
        let first_key = self.key().to_vec();
        self.leave_block()?;
        if self.block_offset() > 0 {
            return self.descend_to(Some(&first_key));
        }
        self.tables = &self.tables[..self.tables.len() - 1];
        Ok(!self.tables.is_empty() && self.descend_to(None)?)
    }
}

#[cfg(test)]
impl Cursor<'_> {
    pub fn buffered(&mut self) -> &mut [u8] {
        &mut self.buffer
    }
}
