//! Reads a file past the kernel's cache, if its file system allows that. A long read then takes no hot pages from requests.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

use crate::{descriptors::patiently, files};

/// The least that is read at once.
pub const READ_BYTES: usize = 256 << 10;
/// Of the offset, the length and the memory of a read that passes the cache. A disk with larger sectors is read through it.
pub const ALIGNMENT: usize = 4096;

pub struct Uncached {
    file: File,
    buffer: Vec<u8>,
    /// The part of the file that the buffer holds, from its first aligned byte on.
    held: Range<u64>,
}

pub fn open(path: &Path) -> io::Result<File> {
    match File::options().read(true).custom_flags(libc::O_DIRECT).open(path) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => File::open(path),
        file => file,
    }
}

impl Uncached {
    pub fn open(path: &Path) -> io::Result<Uncached> {
        Ok(Uncached { file: patiently(|| open(path))?, buffer: Vec::new(), held: 0..0 })
    }

    pub fn bytes(&self) -> u64 {
        self.file.metadata().map_or(0, |it| it.len())
    }

    /// Whether a read that ends here needs no disk.
    pub fn holds(&self, end: u64) -> bool {
        end <= self.held.end
    }

    /// Offsets must ascend.
    pub fn read(&mut self, offset: u64, length: usize) -> io::Result<&[u8]> {
        let end = offset + length as u64;
        if !self.holds(end) {
            let start = offset - offset % ALIGNMENT as u64;
            let bytes = ((end - start) as usize).next_multiple_of(ALIGNMENT).max(READ_BYTES);
            self.buffer.resize(bytes + ALIGNMENT, 0);
            let skipped = self.buffer.as_ptr().align_offset(ALIGNMENT);
            let aligned = &mut self.buffer[skipped..][..bytes];
            self.held = start..start;
            while self.held.end < end {
                let rest = &mut aligned[(self.held.end - start) as usize..];
                match files::cached_if_need_be(&self.file, || {
                    self.file.read_at(rest, self.held.end)
                })? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    read => self.held.end += read as u64,
                }
            }
        }
        let skipped = self.buffer.as_ptr().align_offset(ALIGNMENT);
        Ok(&self.buffer[skipped + (offset - self.held.start) as usize..][..length])
    }
}
