//! Second files for the tables that no sibling could mend.
//!
//! Siblings store the same rows and receipts. But each takes its checkpoints at moments of its own, so no other has its
//! summary, its unfinished work or its chunks of records. Without those its rows are of no use. So each table of their
//! families has a *copy*, byte for byte, which only the [scrub](super::scrub) and a [salvage](super::salvage) read.
//!
//! No manifest lists a copy. It has a table's extension, so a release that keeps none removes it at its start. Its
//! checksums have its table's seed, so it cannot pass for another's.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use lockstep_model::store::{FIRST_UNSHARED_FAMILY, Fault};

use super::{
    space,
    table::{Directory, Source, Table},
    tree::Tree,
    writer::Draft,
};
use crate::{
    files::{PIECE_BYTES, disk_fault},
    volume::Volume,
};

const EXTENSION: &str = "copy.sst";

pub fn path_of(table: &Path) -> PathBuf {
    table.with_extension(EXTENSION)
}

pub fn is_copy(file: &Path) -> bool {
    file.as_os_str().as_encoded_bytes().ends_with(EXTENSION.as_bytes())
}

/// Gives these tables of a family the copies that they lack. The next manifest makes their names durable.
///
/// A store must go on, and be emptied, on a disk that has no room for them. They are then left to a later call.
pub fn make(directory: &Directory, family: usize, tables: &[Arc<Table>]) {
    for table in tables.iter().filter(|_| family >= FIRST_UNSHARED_FAMILY) {
        let path = path_of(&table.path());
        if !path.exists()
            && Volume::free_bytes_at(&directory.path)
                .is_ok_and(|free| table.bytes() <= space::max_copy_bytes(free))
            && let Err(fault) = write(directory, table, &path)
        {
            tracing::warn!("a table is left without a copy: {fault}");
        }
    }
}

/// For the tables that an earlier release, a salvage or a full disk has left without one.
pub fn make_missing(tree: &Tree) {
    for (family, it) in tree.current().families.iter().enumerate().skip(FIRST_UNSHARED_FAMILY) {
        let tables = it.layers.iter().flat_map(|layer| layer.tables()).cloned();
        make(&tree.directory, family, &Vec::from_iter(tables));
    }
}

/// Writes an open table's bytes under a name, which is not durable yet.
pub fn write(directory: &Directory, table: &Table, to: &Path) -> Result<(), Fault> {
    // It has a table's name, so that the next start removes it.
    let path = directory.path_of(directory.next_number.fetch_add(1, Relaxed));
    let (mut draft, mut piece) = (Draft::create(path.clone())?, Vec::new());
    for offset in (0..table.bytes()).step_by(PIECE_BYTES) {
        let length = PIECE_BYTES.min((table.bytes() - offset) as usize);
        table.read(Source::Disk, offset, length, &mut piece)?;
        draft.append(&piece).map_err(disk_fault(&path))?;
    }
    draft.complete(&[]).and_then(|_| fs::rename(&path, to)).map_err(disk_fault(&path))
}
