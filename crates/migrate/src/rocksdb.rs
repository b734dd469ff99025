//! Reads an old RocksDB store through the program `lockstep-read-rocksdb`.

#[path = "../read-rocksdb/src/wire.rs"]
mod wire;

use std::{
    cell::RefCell,
    io,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::ensure;

use crate::{
    folders::DATA,
    old::{Format, OldStore, Page, Pages},
};

/// The program that reads RocksDB's files.
#[derive(Clone)]
pub struct RocksDbReader(PathBuf);

/// The program could not run, which says nothing about the store.
#[derive(Debug, thiserror::Error)]
#[error("`lockstep-read-rocksdb` did not answer")]
pub struct ReaderFailed(#[from] io::Error);

impl RocksDbReader {
    /// The one in the same folder as this `lockstep`.
    pub fn beside(lockstep: &Path) -> RocksDbReader {
        RocksDbReader(lockstep.with_file_name("lockstep-read-rocksdb"))
    }

    pub(crate) fn check(&self, format: Format) -> anyhow::Result<()> {
        ensure!(
            self.0.is_file(),
            "format {format} is read by {}, which is missing. Copy it there from the release's \
             archive or, in the source tree, run `make rocksdb-reader`",
            self.0.display()
        );
        Ok(())
    }

    /// `folder` is the node's.
    pub(crate) fn open(&self, folder: &Path, format: Format) -> anyhow::Result<OldStore> {
        let mut command = Command::new(&self.0);
        command.arg(Path::new(".").join(folder).join(DATA));
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        OldStore::open(Box::new(Running(child.map_err(ReaderFailed)?.into())), folder, format)
    }
}

struct Running(RefCell<Child>);

impl Running {
    fn ask(&self, from: &[u8], to: &[u8]) -> io::Result<(Vec<u8>, Page)> {
        let Child { stdin: Some(requests), stdout: Some(answers), .. } = &mut *self.0.borrow_mut()
        else {
            unreachable!("both are piped")
        };
        wire::write(requests, from)?;
        wire::write(requests, to)?;
        let (flaw, rows, next) = (wire::read(answers)?, wire::read(answers)?, wire::read(answers)?);
        let mut page = Page { rows: Vec::new(), next: Some(next).filter(|it| !it.is_empty()) };
        let mut rows = &rows[..];
        while !rows.is_empty() {
            page.rows.push((wire::read(&mut rows)?, wire::read(&mut rows)?));
        }
        Ok((flaw, page))
    }
}

impl Pages for Running {
    fn page(&self, from: &[u8], to: &[u8]) -> anyhow::Result<Page> {
        let (flaw, page) = self.ask(from, to).map_err(ReaderFailed)?;
        ensure!(flaw.is_empty(), "{}", String::from_utf8_lossy(&flaw));
        Ok(page)
    }
}

impl Drop for Running {
    /// Waiting closes the program's input, at which it ends.
    fn drop(&mut self) {
        _ = self.0.get_mut().wait();
    }
}
