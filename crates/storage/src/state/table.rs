//! A file of sorted entries that never changes, and how to find a key in it.
//!
//! A table is its [blocks](super::block) of entries, its [filter], its index, and its [`Outline`]. The index is a tree
//! of blocks, whose entries give the first key and the place of each block below.
//!
//! Pages of filters and indexes stay in memory from their first use until their table is merged away. Once they
//! fill their share, further ones are read each time. Entries are left to the kernel's cache.

use std::{
    borrow::Cow,
    cell::Cell,
    fs::File,
    io,
    num::NonZero,
    ops::Bound,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use lockstep_model::{Blob, blob, codec, prefetch::prefetch, store::Fault};
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};

use super::{
    block::{self, Block, Pointer},
    filter::{self, LINE_BYTES},
    parity, uncached,
};
use crate::{
    descriptors::patiently,
    files::{self, damage, disk_fault},
};

pub const EXTENSION: &str = "sst";
pub const LINES_PER_PAGE: u32 = 64;
/// Of a page of the index. Only long keys make one longer.
const MAX_PREFETCHED_LINES: usize = 32;
/// A longer block takes too long to copy and check for a reader that must not wait.
const MAX_QUICK_READ_BYTES: usize = 32 << 10;

const WOULD_WAIT: Fault = Fault::Disk(String::new());

/// A new buffer would have to be cleared, and would not be in the processor's cache.
fn with_buffer<T>(read: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    thread_local!(static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut buffer = SPARE.take();
    let result = read(&mut buffer);
    if buffer.capacity() <= MAX_QUICK_READ_BYTES {
        SPARE.set(buffer);
    }
    result
}

/// How far a read may go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// Our pages and the kernel's cache. The read fails if it needs more.
    Memory,
    Disk,
}

/// What the tables of one store share.
pub struct Directory {
    pub path: PathBuf,
    pub next_number: AtomicU64,
    /// What is left of the memory for pages.
    pub spare_page_bytes: AtomicUsize,
    /// Whether it is on a tmpfs, which refuses `RWF_NOWAIT` although it has no disk to wait for.
    pub is_in_memory: bool,
    pub max_cached_bytes: u64,
    /// Whether the tables have more than that. A smaller store only has to be read once.
    pub outgrows_memory: AtomicBool,
}

impl Directory {
    pub fn path_of(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number:06}.{EXTENSION}"))
    }

    /// For a temporary file. It is a table's name, so that the next start removes the file.
    pub fn spare_path(&self) -> PathBuf {
        self.path_of(self.next_number.fetch_add(1, Relaxed))
    }
}

/// What the manifest says of a table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TableId {
    pub number: u64,
    /// Random, and part of every checksum in the table, so that no other file can pass for it.
    pub seed: u64,
    pub outline: Pointer,
}

#[derive(Serialize, Deserialize)]
pub struct Outline {
    pub first: Blob,
    pub last: Blob,
    /// Of those two keys, which decide whether the table is read at all.
    pub bound_hashes: (u64, u64),
    pub has_deletions: bool,
    /// The filter begins here.
    pub entry_bytes: u64,
    pub filter_lines: u32,
    pub root: Pointer,
    /// With none, the root is the only block of entries.
    pub index_levels: u8,
    pub pages: u32,
}

impl Outline {
    /// From a table's last block, if that is intact.
    pub fn parse(bytes: &[u8], id: TableId) -> Option<Outline> {
        Block::parse(bytes)
            .filter(|_| block::is_intact(bytes, id.seed ^ id.outline.offset))
            .and_then(|block| codec::decode(block.entries().next()?.1?).ok())
    }
}

/// Tells damage to one file, such as a sector that cannot be read, from a failure of the system.
pub fn read_fault(path: &Path) -> impl Fn(io::Error) -> Fault {
    move |error| match error.kind() {
        io::ErrorKind::NotFound => damage(path, "it is missing"),
        io::ErrorKind::UnexpectedEof => damage(path, "it is too short"),
        _ if files::is_damage(&error) => damage(path, error),
        _ => disk_fault(path)(error),
    }
}

pub struct Table {
    pub id: TableId,
    pub outline: Outline,
    file: File,
    /// The same, for reads past the kernel's cache.
    direct_file: OnceLock<Option<File>>,
    pages: Box<[OnceLock<Box<[u8]>>]>,
    directory: Arc<Directory>,
    misses: Misses,
}

/// How many of a table's latest reads have missed the kernel's cache, out of 248. If most have, a reader that must not wait leaves
/// the table alone, and the index is searched only once, by a job that [reads ahead](super::ahead).
#[derive(Default)]
struct Misses {
    share: AtomicU8,
    direct_reads: AtomicU8,
}

impl Misses {
    /// Now and then a read must go through the kernel's cache, to fill it and to find out whether that pays.
    fn is_due_for_trial(&self) -> bool {
        self.direct_reads.fetch_add(1, Relaxed) % 16 == 15
    }

    fn note(&self, has_missed: bool) {
        let share = self.share.load(Relaxed);
        self.share.store((share - share / 8).saturating_add(31 * u8::from(has_missed)), Relaxed);
    }

    /// Two in three. A job in vain costs about twice as much as a search in vain.
    fn are_likely(&self) -> bool {
        self.share.load(Relaxed) > 165
    }
}

#[inline]
fn is_up_to(key: &[u8], end: Bound<&[u8]>) -> bool {
    match end {
        Bound::Included(end) => blob::compare(key, end).is_le(),
        Bound::Excluded(end) => blob::compare(key, end).is_lt(),
        Bound::Unbounded => true,
    }
}

/// What a table says of a key: a value, or `None` for a deletion.
pub type Found = Option<Blob>;

impl Table {
    /// A missing file is damage.
    pub fn open(directory: &Arc<Directory>, id: TableId) -> Result<Table, Fault> {
        let path = directory.path_of(id.number);
        let (fault, mut bytes) = (read_fault(&path), vec![0; id.outline.bytes as usize]);
        let file = patiently(|| File::open(&path)).map_err(&fault)?;
        file.read_exact_at(&mut bytes, id.outline.offset).map_err(fault)?;
        let outline = Outline::parse(&bytes, id)
            .ok_or_else(|| damage(&path, "its last block fails its checksum"))?;
        Ok(Table::new(directory, id, outline, file))
    }

    pub fn new(directory: &Arc<Directory>, id: TableId, outline: Outline, file: File) -> Table {
        // The kernel would read ahead by megabytes, with every fsync on the disk waiting behind.
        _ = fadvise(&file, 0, None, Advice::Random);
        let pages = (0..outline.pages).map(|_| OnceLock::new()).collect();
        let (direct_file, misses) = Default::default();
        Table { id, outline, file, direct_file, pages, directory: directory.clone(), misses }
    }

    pub fn bytes(&self) -> u64 {
        self.id.outline.offset + u64::from(self.id.outline.bytes)
    }

    pub fn path(&self) -> PathBuf {
        self.directory.path_of(self.id.number)
    }

    /// Removes the files of a table that no manifest has listed.
    pub fn discard(&self) {
        for path in [parity::path_of(&self.path()), self.path()] {
            _ = std::fs::remove_file(path);
        }
    }

    /// The first key and the last.
    #[inline]
    pub fn bounds(&self) -> Result<(&[u8], &[u8]), Fault> {
        let Outline { first, last, bound_hashes, .. } = &self.outline;
        match (filter::hash_of(first), filter::hash_of(last)) == *bound_hashes {
            true => Ok((first, last)),
            false => Err(self.damaged("its range of keys")),
        }
    }

    /// `key` is within the table's bounds.
    pub fn get(&self, source: Source, key: &[u8]) -> Result<Option<Found>, Fault> {
        if source == Source::Memory && self.misses.are_likely() {
            return Err(WOULD_WAIT);
        }
        self.get_in(source, self.block_of(source, key)?, key)
    }

    /// The block in which a key within the table's bounds would be.
    pub fn block_of(&self, source: Source, key: &[u8]) -> Result<Pointer, Fault> {
        self.search_index(source, Bound::Included(key))
    }

    /// Looks for a key in [its block](Table::block_of).
    pub fn get_in(
        &self,
        source: Source,
        block: Pointer,
        key: &[u8],
    ) -> Result<Option<Found>, Fault> {
        with_buffer(|bytes| {
            self.read(source, block.offset, block.bytes as usize, bytes)?;
            self.get_among(bytes, block, key)
        })
    }

    /// The same, in what has been read as that block.
    pub fn get_among(
        &self,
        bytes: &[u8],
        block: Pointer,
        key: &[u8],
    ) -> Result<Option<Found>, Fault> {
        let mut entries = self.right_block(bytes, block, Bound::Included(key))?.entries();
        let found = entries.find(|it| blob::equal(it.0, key)).map(|it| it.1.map(Blob::from));
        self.check(bytes, block.offset).map(|()| found)
    }

    /// Has the kernel fetch a block, without waiting for it. Or gives the file from which to read it [directly](super::direct).
    pub fn begin_read(&self, Pointer { offset, bytes, .. }: Pointer) -> Option<&File> {
        // Otherwise a reader that must not wait has tried the block, so it would now pass for a cached one.
        let is_untried = self.misses.are_likely() && bytes as usize <= MAX_QUICK_READ_BYTES;
        if !is_untried {
            self.read_ahead(offset, bytes as usize);
        } else if self.directory.outgrows_memory.load(Relaxed)
            && !self.misses.is_due_for_trial()
            && let Some(file) = self.direct_file.get_or_init(|| uncached::open(&self.path()).ok())
        {
            return Some(file);
        } else {
            // Unlike advice, this tells whether the block was cached.
            _ = with_buffer(|buffer| self.read(Source::Memory, offset, bytes as usize, buffer));
        }
        None
    }

    /// The filter's line for a hash, unchecked, if that is in memory.
    #[inline]
    pub fn cached_line(&self, hash: u64) -> Option<&filter::Line> {
        let line = filter::line_of(hash, self.outline.filter_lines);
        let page = self.pages.get((line / LINES_PER_PAGE) as usize)?.get()?;
        page.as_chunks().0.get((line % LINES_PER_PAGE) as usize)
    }

    /// Whether it may have a key with this [hash](filter::hash_of).
    #[inline]
    pub fn may_have(&self, source: Source, hash: u64) -> Result<bool, Fault> {
        let lines = self.outline.filter_lines;
        let line = filter::line_of(hash, lines);
        let (page, within) = (line / LINES_PER_PAGE, line % LINES_PER_PAGE);
        let offset = self.outline.entry_bytes + u64::from(line - within) * LINE_BYTES as u64;
        let bytes = (lines - (line - within)).min(LINES_PER_PAGE) * LINE_BYTES as u32;
        let page = self.page(source, Pointer { offset, bytes, page })?;
        let line = page.as_chunks().0.get(within as usize);
        line.and_then(|line| filter::admits(line, hash, lines, self.id.seed))
            .ok_or_else(|| self.damaged("its filter"))
    }

    /// Reads the block that holds the last entry up to `end`, of which there must be one, and gives its offset.
    /// The caller must [check](Table::check) the block.
    pub fn seek(
        &self,
        source: Source,
        end: Bound<&[u8]>,
        bytes: &mut Vec<u8>,
    ) -> Result<u64, Fault> {
        let pointer = self.search_index(source, end)?;
        self.read(source, pointer.offset, pointer.bytes as usize, bytes)?;
        self.right_block(bytes, pointer, end).map(|_| pointer.offset)
    }

    fn search_index(&self, source: Source, end: Bound<&[u8]>) -> Result<Pointer, Fault> {
        let is_within = |key: &[u8]| is_up_to(key, end);
        let mut pointer = self.outline.root;
        for _ in 0..self.outline.index_levels {
            let page = self.page(source, pointer)?;
            // Each entry says where the next begins, so the search would wait for one line after another.
            page.chunks(LINE_BYTES).take(MAX_PREFETCHED_LINES).for_each(|it| prefetch(&it[0]));
            let entry = self.parse(&page)?.entries().take_while(|it| is_within(it.0)).last();
            let below = entry.and_then(|(_, value)| codec::decode(value?).ok());
            pointer = below.ok_or_else(|| self.damaged("its index"))?;
        }
        Ok(pointer)
    }

    /// The index is not trusted. The block must show that it is the one with the last entry up to `end`.
    fn right_block<'a>(
        &self,
        bytes: &'a [u8],
        pointer: Pointer,
        end: Bound<&[u8]>,
    ) -> Result<Block<'a>, Fault> {
        let is_within = |key: &[u8]| is_up_to(key, end);
        let block = self.parse(bytes)?;
        let begins_within = block.entries().next().is_some_and(|it| is_within(it.0));
        let has_entries = pointer.offset < self.outline.entry_bytes;
        match has_entries && begins_within && !block.next_key.is_some_and(is_within) {
            true => Ok(block),
            false => Err(self.damaged("its index or a block")),
        }
    }

    /// Visits the first key and the size of each block of entries. It reads only the index.
    pub fn each_block(&self, visit: &mut dyn FnMut(&[u8], u32)) -> Result<(), Fault> {
        let Outline { first, root, index_levels, .. } = &self.outline;
        self.each_block_below((first, *root), *index_levels, visit)
    }

    fn each_block_below(
        &self,
        (first, pointer): (&[u8], Pointer),
        levels: u8,
        visit: &mut dyn FnMut(&[u8], u32),
    ) -> Result<(), Fault> {
        if levels == 0 {
            visit(first, pointer.bytes);
            return Ok(());
        }
        self.parse(&self.page(Source::Disk, pointer)?)?.entries().try_for_each(|(key, value)| {
            let below = value
                .and_then(|it| codec::decode(it).ok())
                .ok_or_else(|| self.damaged("its index"))?;
            self.each_block_below((key, below), levels - 1, visit)
        })
    }

    #[inline]
    fn page(&self, source: Source, pointer: Pointer) -> Result<Cow<'_, [u8]>, Fault> {
        let slot =
            self.pages.get(pointer.page as usize).ok_or_else(|| self.damaged("its index"))?;
        if let Some(page) = slot.get() {
            return Ok(Cow::Borrowed(page));
        }
        let (mut page, bytes) = (Vec::new(), pointer.bytes as usize);
        self.read(source, pointer.offset, bytes, &mut page)?;
        let spare = &self.directory.spare_page_bytes;
        if spare.fetch_update(Relaxed, Relaxed, |spare| spare.checked_sub(bytes)).is_ok()
            && slot.set(page[..].into()).is_err()
        {
            spare.fetch_add(bytes, Relaxed);
        }
        Ok(Cow::Owned(page))
    }

    /// Replaces `bytes` with a part of the file.
    pub fn read(
        &self,
        source: Source,
        offset: u64,
        length: usize,
        bytes: &mut Vec<u8>,
    ) -> Result<(), Fault> {
        if offset.saturating_add(length as u64) > self.bytes() {
            return Err(self.damaged("the place of a block"));
        }
        if source == Source::Memory && length > MAX_QUICK_READ_BYTES {
            return Err(WOULD_WAIT);
        }
        bytes.resize(length, 0);
        if source == Source::Memory {
            match files::read_cached(&self.file, bytes, offset) {
                Err(error)
                    if self.directory.is_in_memory
                        && error.kind() == io::ErrorKind::Unsupported =>
                {
                    self.misses.note(false)
                }
                read => {
                    let is_cached = read.is_ok_and(|read| read == length);
                    self.misses.note(!is_cached);
                    return is_cached.then_some(()).ok_or(WOULD_WAIT);
                }
            }
        }
        self.file.read_exact_at(bytes, offset).map_err(|error| read_fault(&self.path())(error))
    }

    /// Has the kernel fetch a part of the file, without waiting for it.
    pub fn read_ahead(&self, offset: u64, length: usize) {
        _ = fadvise(&self.file, offset, NonZero::new(length as u64), Advice::WillNeed);
    }

    pub fn parse<'a>(&self, bytes: &'a [u8]) -> Result<Block<'a>, Fault> {
        Block::parse(bytes).ok_or_else(|| self.damaged("a block"))
    }

    /// Fails unless `bytes` are the block that was written at `offset`.
    pub fn check(&self, bytes: &[u8], offset: u64) -> Result<(), Fault> {
        let is_intact = block::is_intact(bytes, self.id.seed ^ offset);
        is_intact.then_some(()).ok_or_else(|| self.damaged("a block"))
    }

    #[cold]
    pub fn damaged(&self, part: &str) -> Fault {
        damage(&self.path(), format_args!("{part} has changed"))
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        let bytes = self.pages.iter().filter_map(OnceLock::get).map(|page| page.len()).sum();
        self.directory.spare_page_bytes.fetch_add(bytes, Relaxed);
    }
}

#[cfg(test)]
impl Table {
    pub fn note_miss(&self) {
        self.misses.note(true);
    }

    pub fn cached_pages(&mut self) -> impl Iterator<Item = &mut Box<[u8]>> {
        self.pages.iter_mut().filter_map(OnceLock::get_mut)
    }
}
