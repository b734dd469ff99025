//! Sorts records by slot, key and position, in bounded memory.
//!
//! When its memory is full, it writes each slot's records to a temporary file as one sorted *run*. Reading a slot
//! merges its runs.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use bytes::{Buf, BufMut, Bytes};
use lockstep_model::{Epoch, Position, Slot};

/// The lengths of the whole record and of its key, and its position.
const HEADER_BYTES: usize = 20;
const READ_BYTES: usize = 32 << 10;

pub struct Sorter {
    slots: BTreeMap<Slot, Records>,
    memory_bytes: usize,
    max_memory_bytes: usize,
    folder: PathBuf,
    /// It has no name, so it goes with the process.
    file: Option<Arc<File>>,
    file_bytes: u64,
}

#[derive(Default)]
struct Records {
    runs: Vec<Run>,
    unsorted: Vec<u8>,
}

#[derive(Clone)]
struct Run {
    start: Bytes,
    rest: Option<(Arc<File>, Range<u64>)>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Record {
    pub key: Bytes,
    pub position: Position,
    pub value: Bytes,
}

/// One slot's records, ascending.
pub struct Sorted {
    runs: Vec<Run>,
    /// The next record of each run.
    heads: BinaryHeap<Reverse<(Record, usize)>>,
}

impl Sorter {
    /// Its file will be in `folder`.
    pub fn new(max_memory_bytes: usize, folder: &Path) -> Sorter {
        let (slots, memory_bytes, file, file_bytes) = Default::default();
        Sorter { slots, memory_bytes, max_memory_bytes, folder: folder.into(), file, file_bytes }
    }

    /// The key is its parts end to end.
    pub fn push(
        &mut self,
        slot: Slot,
        key: &[&[u8]],
        position: Position,
        value: &[u8],
    ) -> Result<()> {
        let key_bytes: usize = key.iter().map(|part| part.len()).sum();
        let bytes = HEADER_BYTES + key_bytes + value.len();
        let out = &mut self.slots.entry(slot).or_default().unsorted;
        out.put_u32(bytes as u32);
        out.put_u32(key_bytes as u32);
        out.put_u64(position.epoch.0);
        out.put_u32(position.index);
        key.iter().chain([&value]).for_each(|part| out.extend_from_slice(part));
        self.memory_bytes += bytes;
        if self.memory_bytes > self.max_memory_bytes {
            let spilled = self.spill();
            spilled.with_context(|| {
                format!("cannot write a temporary file in {}", self.folder.display())
            })?;
        }
        Ok(())
    }

    fn spill(&mut self) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.folder)?.into()),
        };
        for records in self.slots.values_mut().filter(|it| !it.unsorted.is_empty()) {
            let (run, offset) = (sort(&std::mem::take(&mut records.unsorted)), self.file_bytes);
            file.write_all_at(&run, offset)?;
            self.file_bytes += run.len() as u64;
            let rest = Some((file.clone(), offset..self.file_bytes));
            records.runs.push(Run { start: Bytes::new(), rest });
        }
        self.memory_bytes = 0;
        Ok(())
    }

    /// Takes over another's records, and the memory that they use.
    pub(crate) fn absorb(&mut self, other: Sorter) {
        for (slot, Records { runs, unsorted }) in other.slots {
            let own = self.slots.entry(slot).or_default();
            own.runs.extend(runs);
            own.runs.push(Run { start: sort(&unsorted), rest: None });
        }
    }

    /// Those that have records, ascending.
    pub(crate) fn slots(&self) -> impl Iterator<Item = Slot> {
        self.slots.keys().copied()
    }

    pub fn of(&self, slot: Slot) -> Result<Sorted> {
        let mut sorted = Sorted { runs: Vec::new(), heads: BinaryHeap::new() };
        if let Some(Records { runs, unsorted }) = self.slots.get(&slot) {
            sorted.runs = [&runs[..], &[Run { start: sort(unsorted), rest: None }]].concat();
        }
        (0..sorted.runs.len()).try_for_each(|run| sorted.advance(run))?;
        Ok(sorted)
    }
}

/// The key and the position of the record with which `bytes` begins, and all of that record.
fn parse(bytes: &[u8]) -> (&[u8], Position, &[u8]) {
    let mut rest = bytes;
    let (all, key) = (rest.get_u32() as usize, rest.get_u32() as usize);
    let position = Position { epoch: Epoch(rest.get_u64()), index: rest.get_u32() };
    (&rest[..key], position, &bytes[..all])
}

fn sort(mut unsorted: &[u8]) -> Bytes {
    let (mut records, mut sorted) = (Vec::new(), Vec::with_capacity(unsorted.len()));
    while !unsorted.is_empty() {
        let record = parse(unsorted);
        unsorted = &unsorted[record.2.len()..];
        records.push(record);
    }
    records.sort_unstable();
    records.iter().for_each(|(.., whole)| sorted.extend_from_slice(whole));
    sorted.into()
}

impl Sorted {
    pub fn pop(&mut self) -> Result<Option<Record>> {
        let Some(Reverse((record, run))) = self.heads.pop() else { return Ok(None) };
        self.advance(run)?;
        Ok(Some(record))
    }

    pub fn peek(&self) -> Option<&Record> {
        self.heads.peek().map(|Reverse((record, _))| record)
    }

    fn advance(&mut self, run: usize) -> Result<()> {
        let next = self.runs[run].pop().context("cannot read a temporary file")?;
        self.heads.extend(next.map(|record| Reverse((record, run))));
        Ok(())
    }
}

impl Run {
    fn pop(&mut self) -> io::Result<Option<Record>> {
        self.fill(HEADER_BYTES)?;
        if self.start.is_empty() {
            return Ok(None);
        }
        self.fill((&self.start[..]).get_u32() as usize)?;
        let (key, position, whole) = parse(&self.start);
        let key_bytes = key.len();
        let mut value = self.start.split_to(whole.len()).split_off(HEADER_BYTES);
        Ok(Some(Record { key: value.split_to(key_bytes), position, value }))
    }

    fn fill(&mut self, bytes: usize) -> io::Result<()> {
        if let Some((file, rest)) = self.rest.as_mut().filter(|_| self.start.len() < bytes) {
            let more = (rest.end - rest.start).min(bytes.max(READ_BYTES) as u64);
            let mut buffer = self.start.to_vec();
            buffer.resize(self.start.len() + more as usize, 0);
            file.read_exact_at(&mut buffer[self.start.len()..], rest.start)?;
            (self.start, rest.start) = (buffer.into(), rest.start + more);
        }
        Ok(())
    }
}
