//! Files that have no name, so that their room comes back when they are closed, or after a crash.

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

use bytes::Bytes;
use lockstep_model::store::{Fault, Scratch};

use crate::descriptors::patiently;

pub struct ScratchFile(File);

impl ScratchFile {
    /// The file has the name `path` only for a moment. It is never synced.
    pub fn write(path: &Path, parts: &[Bytes]) -> io::Result<ScratchFile> {
        let mut file =
            patiently(|| File::options().read(true).write(true).create_new(true).open(path))?;
        fs::remove_file(path)?;
        parts.iter().try_for_each(|part| file.write_all(part))?;
        Ok(ScratchFile(file))
    }
}

impl Scratch for ScratchFile {
    fn read(&self, range: Range<usize>) -> Result<Bytes, Fault> {
        let mut bytes = vec![0; range.len()];
        let read = self.0.read_exact_at(&mut bytes, range.start as u64);
        read.map(|()| bytes.into()).map_err(|error| Fault::Disk(error.to_string()))
    }
}
