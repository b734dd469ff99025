//! Checks every byte of a [table](super::table) as it passes, from a disk or from a sibling.

use serde::{Deserialize, Serialize};

use super::{
    block,
    filter::{self, LINE_BYTES},
    table::{Table, TableId},
};

/// What must be known of a table before its first byte.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Shape {
    pub id: TableId,
    filter_offset: u64,
    filter_lines: u32,
}

impl Shape {
    pub fn of(table: &Table) -> Shape {
        let (filter_offset, filter_lines) = (table.outline.entry_bytes, table.outline.filter_lines);
        Shape { id: table.id, filter_offset, filter_lines }
    }

    pub fn bytes(&self) -> u64 {
        self.id.outline.offset + u64::from(self.id.outline.bytes)
    }
}

pub struct Checker {
    shape: Shape,
    /// The bytes before this are sound.
    offset: u64,
    /// Those from there on, which are not yet a whole block, or a whole line of the filter.
    rest: Vec<u8>,
}

impl Checker {
    pub fn new(shape: Shape) -> Checker {
        Checker { shape, offset: 0, rest: Vec::new() }
    }

    /// Takes the table's next bytes, or names the part that is damaged. Once it has taken the last, all are sound.
    pub fn take(&mut self, bytes: &[u8]) -> Result<(), &'static str> {
        self.rest.extend_from_slice(bytes);
        let mut checked = 0;
        while let Some(length) = self.check_first(&self.rest[checked..])? {
            (checked, self.offset) = (checked + length, self.offset + length as u64);
        }
        self.rest.drain(..checked);
        let is_cut_short = self.offset + self.rest.len() as u64 >= self.shape.bytes();
        if is_cut_short && !self.rest.is_empty() { Err("a block") } else { Ok(()) }
    }

    /// The length of the block or the line with which `bytes` begin, if all of it is there.
    fn check_first(&self, bytes: &[u8]) -> Result<Option<usize>, &'static str> {
        let Shape { id: TableId { seed, .. }, filter_offset, filter_lines } = self.shape;
        let line = self.offset.checked_sub(filter_offset).map(|it| it / LINE_BYTES as u64);
        if let Some(number) = line.filter(|&it| it < filter_lines.into()) {
            let Some(line) = bytes.first_chunk() else { return Ok(None) };
            let is_intact = filter::is_intact(line, number as u32, filter_lines, seed);
            return is_intact.then_some(Some(LINE_BYTES)).ok_or("its filter");
        }
        let Some(length) = block::length(bytes) else { return Ok(None) };
        match bytes.get(..length) {
            None if self.offset + length as u64 <= self.shape.bytes() => Ok(None),
            Some(block) if block::is_intact(block, seed ^ self.offset) => Ok(Some(length)),
            _ => Err("a block"),
        }
    }
}
