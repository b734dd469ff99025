//! Writes sorted entries as [tables](super::table).
//!
//! A sequencer may share the disk, and its fsync waits behind whatever is queued there. So a table goes to the
//! disk piece by piece as it is made, and the writer waits while a few pieces are still on their way.

use std::{
    fs::{self, File},
    io::{self, Write as _},
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use lockstep_model::{
    Blob, blob, codec,
    store::{Fault, Write},
};

use super::{
    block::{self, BlockBuilder, Pointer},
    filter, parity,
    table::{Directory, LINES_PER_PAGE, Outline, Table, TableId},
};
use crate::{
    descriptors::patiently,
    files::{self, PIECE_BYTES, disk_fault},
};

/// With its witness, such a block is usually within 8 KiB.
pub const BLOCK_BYTES: usize = 8000;
/// A block of the index ends once it has both.
const INDEX_BLOCK_BYTES: usize = 1500;
const MIN_INDEX_ENTRIES: usize = 16;

/// Begins another table whenever one has reached its size.
pub struct RunWriter<'a> {
    directory: &'a Arc<Directory>,
    table_bytes: u64,
    open: Option<TableWriter>,
    tables: Vec<Arc<Table>>,
}

impl<'a> RunWriter<'a> {
    pub fn new(directory: &'a Arc<Directory>, table_bytes: u64) -> RunWriter<'a> {
        RunWriter { directory, table_bytes, open: None, tables: Vec::new() }
    }

    /// Keys must ascend strictly. Says whether the entry has completed a table.
    #[inline]
    pub fn add(&mut self, entry: Write) -> Result<bool, Fault> {
        let open = match &mut self.open {
            Some(open) => open,
            none => none.insert(TableWriter::create(self.directory)?),
        };
        open.add(entry)?;
        let is_full = open.offset() >= self.table_bytes;
        if is_full {
            self.end_table()?;
        }
        Ok(is_full)
    }

    /// Goes on with a table that exists already.
    pub fn adopt(&mut self, table: Arc<Table>) -> Result<(), Fault> {
        self.end_table()?;
        self.tables.push(table);
        Ok(())
    }

    /// The tables' contents are durable, and their names are not yet.
    pub fn finish(mut self) -> Result<Vec<Arc<Table>>, Fault> {
        self.end_table()?;
        match self.tables.is_sorted_by(|a, b| a.outline.last < b.outline.first) {
            true => Ok(self.tables),
            false => Err(changed_in_memory()),
        }
    }

    fn end_table(&mut self) -> Result<(), Fault> {
        let table = self.open.take().map(|open| open.finish(self.directory)).transpose()?;
        table.iter().for_each(|table| parity::make(self.directory, table, || true));
        self.tables.extend(table.map(Arc::new));
        Ok(())
    }
}

struct TableWriter {
    number: u64,
    seed: u64,
    file: Draft,
    blocks: BlockBuilder,
    /// The first key and the place of each block. The last is still open.
    index: Vec<(Blob, Pointer)>,
    last_key: Vec<u8>,
    hashes: Vec<u64>,
    hash_sum: u64,
    has_deletions: bool,
}

impl TableWriter {
    fn create(directory: &Directory) -> Result<TableWriter, Fault> {
        let number = directory.next_number.fetch_add(1, Relaxed);
        Ok(TableWriter {
            number,
            seed: fastrand::u64(..),
            file: Draft::create(directory.path_of(number))?,
            blocks: BlockBuilder::default(),
            index: Vec::new(),
            last_key: Vec::new(),
            hashes: Vec::new(),
            hash_sum: 0,
            has_deletions: false,
        })
    }

    /// Where the open block begins.
    #[inline]
    fn offset(&self) -> u64 {
        self.file.bytes + (self.blocks.output.len() - self.blocks.open_bytes()) as u64
    }

    #[inline]
    fn add(&mut self, (key, value): Write) -> Result<(), Fault> {
        if self.hashes.is_empty() {
            self.begin_block(key, 0);
        } else if blob::compare(&self.last_key, key).is_ge() {
            return Err(changed_in_memory());
        } else if self.blocks.open_bytes() + block::entry_bytes((key, value)) > BLOCK_BYTES {
            self.end_block(Some(key))?;
            self.begin_block(key, 0);
        }
        self.blocks.add((key, value));
        let hash = filter::hash_of(key);
        self.hashes.push(hash);
        self.hash_sum = self.hash_sum.wrapping_add(hash);
        self.has_deletions |= value.is_none();
        self.last_key.clear();
        self.last_key.extend_from_slice(key);
        Ok(())
    }

    fn begin_block(&mut self, key: &[u8], page: u32) {
        self.index.push((key.into(), Pointer { offset: self.offset(), bytes: 0, page }));
    }

    fn end_block(&mut self, next_key: Option<&[u8]>) -> Result<(), Fault> {
        let (_, pointer) = self.index.last_mut().expect("the block was begun");
        pointer.bytes = self.blocks.seal(next_key, self.seed ^ pointer.offset);
        self.file.append_pieces(&mut self.blocks.output)
    }

    fn finish(mut self, directory: &Arc<Directory>) -> Result<Table, Fault> {
        self.end_block(None)?;
        let (entry_bytes, first) = (self.offset(), self.index[0].0.clone());
        let filter =
            filter::build(&self.hashes, self.hash_sum, self.seed).ok_or_else(changed_in_memory)?;
        self.blocks.output.extend_from_slice(filter.as_flattened());
        let filter_lines = filter.len() as u32;
        let (mut pages, mut index_levels) = (filter_lines.div_ceil(LINES_PER_PAGE), 0);
        while self.index.len() > 1 {
            self.write_index_level(pages)?;
            (pages, index_levels) = (pages + self.index.len() as u32, index_levels + 1);
        }
        let outline = Outline {
            first,
            last: self.last_key[..].into(),
            bound_hashes: (self.hashes[0], self.hashes[self.hashes.len() - 1]),
            has_deletions: self.has_deletions,
            entry_bytes,
            filter_lines,
            root: self.index.remove(0).1,
            index_levels,
            pages,
        };
        self.begin_block(&[], 0);
        self.blocks.add((&[], Some(&codec::encode(&outline))));
        self.end_block(None)?;
        let id = TableId { number: self.number, seed: self.seed, outline: self.index[0].1 };
        let file = self.file.complete(&self.blocks.output).map_err(disk_fault(&self.file.path))?;
        Ok(Table::new(directory, id, outline, file))
    }

    /// Writes the index of the blocks that were written last.
    fn write_index_level(&mut self, first_page: u32) -> Result<(), Fault> {
        let mut entries = 0;
        for (key, pointer) in std::mem::take(&mut self.index) {
            if entries >= MIN_INDEX_ENTRIES && self.blocks.open_bytes() >= INDEX_BLOCK_BYTES {
                self.end_block(None)?;
                entries = 0;
            }
            if entries == 0 {
                self.begin_block(&key, first_page + self.index.len() as u32);
            }
            codec::with_encoded(&pointer, |pointer| self.blocks.add((&key, Some(pointer))));
            entries += 1;
        }
        self.end_block(None)
    }
}

fn changed_in_memory() -> Fault {
    Fault::Corrupt("a key has changed on its way into a table".into())
}

/// A file that is removed unless it is completed, so that a failed write gives its room back.
pub struct Draft {
    file: File,
    path: PathBuf,
    bytes: u64,
    is_complete: bool,
}

impl Draft {
    pub fn create(path: PathBuf) -> Result<Draft, Fault> {
        let file = patiently(|| File::create_new(&path)).map_err(disk_fault(&path))?;
        Ok(Draft { file, path, bytes: 0, is_complete: false })
    }

    pub fn append(&mut self, piece: &[u8]) -> io::Result<()> {
        files::write_piece(&self.file, self.bytes, piece)?;
        self.bytes += piece.len() as u64;
        Ok(())
    }

    /// Takes the whole pieces out of `output`.
    pub fn append_pieces(&mut self, output: &mut Vec<u8>) -> Result<(), Fault> {
        let (pieces, _) = output.as_chunks::<PIECE_BYTES>();
        for piece in pieces {
            self.append(piece).map_err(disk_fault(&self.path))?;
        }
        let written = pieces.len() * PIECE_BYTES;
        output.drain(..written);
        Ok(())
    }

    /// Keeps the file, and leaves its sync to the caller.
    pub fn complete_unsynced(mut self) -> io::Result<File> {
        patiently(|| self.file.try_clone()).inspect(|_| self.is_complete = true)
    }

    /// Gives the file, opened for reading.
    pub fn complete(&mut self, rest: &[u8]) -> io::Result<File> {
        self.file.write_all(rest)?;
        self.file.sync_data()?;
        self.is_complete = true;
        patiently(|| File::open(&self.path))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.is_complete {
            _ = fs::remove_file(&self.path);
        }
    }
}

#[cfg(test)]
impl RunWriter<'_> {
    /// The bytes that wait to be written.
    pub fn buffered(&mut self) -> &mut [u8] {
        &mut self.open.as_mut().unwrap().blocks.output
    }
}
