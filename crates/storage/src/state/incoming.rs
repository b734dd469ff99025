//! Writes a sibling's [copy](super::outgoing) into the store's own folder.
//!
//! Each table gets a new number, and no manifest lists it until all of its base or commit has arrived. So a crash or a
//! dead donor leaves the store as it was, or as the donor's was after some commit.
//!
//! Invariant: every byte of a table has passed its checksum before a manifest lists the table.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
};

use lockstep_model::{
    Change, codec,
    store::{Fault, Incoming, StateStore, Taken},
};

use super::{
    TableStore,
    checker::{Checker, Shape},
    manifest,
    outgoing::Heading,
    parity,
    space::Space,
    table::{Table, TableId},
    version::Commit,
    writer::Draft,
};
use crate::files::{PIECE_BYTES, disk_fault};

/// Deleting an old store that takes less than this part of the new would not help.
const NEGLIGIBLE_DIVISOR: u64 = 16;
/// So many files are synced side by side, which takes hardly longer than one.
const MAX_UNSYNCED_FILES: usize = 32;

pub struct Receiver {
    store: Arc<TableStore>,
    marks: Vec<Change>,
    /// Of the base or the commit that is arriving.
    heading: Option<Heading>,
    /// Its tables, by their numbers in the donor's store.
    tables: BTreeMap<u64, Arc<Table>>,
    open: Option<OpenFile>,
    unsynced: Vec<File>,
}

/// A table, and then its parity.
struct OpenFile {
    /// `None` for parity that is left out.
    draft: Option<Draft>,
    path: PathBuf,
    left_bytes: u64,
    /// While it is the table.
    table: Option<OpenTable>,
}

struct OpenTable {
    shape: Shape,
    checker: Checker,
    number: u64,
    parity_bytes: u64,
    has_room_for_parity: bool,
}

impl Receiver {
    pub fn new(store: Arc<TableStore>, marks: Vec<Change>) -> Receiver {
        Receiver {
            store,
            marks,
            heading: None,
            tables: BTreeMap::new(),
            open: None,
            unsynced: Vec::new(),
        }
    }

    fn take_heading(&mut self, piece: &[u8]) -> Result<Taken, Fault> {
        let Some(Ok(heading)) = manifest::checked(piece).map(codec::decode) else {
            return Ok(Taken::Damaged);
        };
        match heading {
            Heading::Base { bytes, .. } => {
                self.heading = Some(heading);
                let is_in_the_way = self.store.tree.current().bytes() > bytes / NEGLIGIBLE_DIVISOR;
                let is_crowded = is_in_the_way && bytes > self.store.room()?;
                Ok(if is_crowded { Taken::Crowded } else { Taken::Kept })
            }
            Heading::Commit(_) => {
                self.heading = Some(heading);
                self.store.wait_for_compaction(|| self.store.space()).map(|()| Taken::Kept)
            }
            Heading::Table { shape, parity_bytes } => self.open_table(shape, parity_bytes),
            Heading::Install => self.install().map(|()| Taken::Installed),
        }
    }

    fn open_table(&mut self, shape: Shape, parity_bytes: u64) -> Result<Taken, Fault> {
        let space = self.store.space()?;
        if space.for_transfer() < shape.bytes() {
            self.store.fit_to(&space);
            // Rows need the room more.
            let remove =
                |it: &Arc<Table>| std::fs::remove_file(parity::path_of(&it.path())).is_ok();
            self.tables.values().any(remove);
            return Ok(Taken::NoRoom);
        }
        let free_bytes = space.free_bytes.saturating_sub(shape.bytes() + parity_bytes);
        let has_room_for_parity = !Space { free_bytes, ..space }.is_near_floor();
        let directory = &self.store.tree.directory;
        let number = directory.next_number.fetch_add(1, Relaxed);
        let (path, checker) = (directory.path_of(number), Checker::new(shape));
        self.open = Some(OpenFile {
            draft: Some(Draft::create(path.clone())?),
            path,
            left_bytes: shape.bytes(),
            table: Some(OpenTable { shape, checker, number, parity_bytes, has_room_for_parity }),
        });
        Ok(Taken::Kept)
    }

    fn take_bytes(&mut self, mut file: OpenFile, piece: &[u8]) -> Result<Taken, Fault> {
        let is_damaged = |table: &mut OpenTable| table.checker.take(piece).is_err();
        if piece.len() as u64 > file.left_bytes || file.table.as_mut().is_some_and(is_damaged) {
            return Ok(Taken::Damaged);
        }
        file.append(piece).map_err(disk_fault(&file.path))?;
        if file.left_bytes > 0 {
            self.open = Some(file);
            return Ok(Taken::Kept);
        }
        let whole = file.draft.map(Draft::complete_unsynced).transpose();
        self.unsynced.extend(whole.map_err(disk_fault(&file.path))?);
        if self.unsynced.len() >= MAX_UNSYNCED_FILES {
            self.sync()?;
        }
        if let Some(OpenTable { shape, number, parity_bytes, has_room_for_parity, .. }) = file.table
        {
            let table = Table::open(&self.store.tree.directory, TableId { number, ..shape.id })?;
            self.tables.insert(shape.id.number, Arc::new(table));
            if parity_bytes > 0 {
                let path = parity::path_of(&file.path);
                let draft = has_room_for_parity.then(|| Draft::create(path.clone())).transpose()?;
                self.open = Some(OpenFile { draft, path, left_bytes: parity_bytes, table: None });
            }
        }
        Ok(Taken::Kept)
    }

    fn sync(&mut self) -> Result<(), Fault> {
        let synced = thread::scope(|scope| {
            let sync =
                |file: File| thread::Builder::new().spawn_scoped(scope, move || file.sync_data());
            let threads = Vec::from_iter(self.unsynced.drain(..).map(sync));
            threads.into_iter().try_for_each(|it| it?.join().expect("a sync does not panic"))
        });
        synced.map_err(disk_fault(&self.store.tree.directory.path))
    }

    fn install(&mut self) -> Result<(), Fault> {
        self.sync()?;
        // After a failure, nobody knows whether the manifest lists them.
        let tables = std::mem::take(&mut self.tables);
        let table = |id: &TableId| Ok(tables.get(&id.number).expect("all were sent").clone());
        match self.heading.take().expect("something was announced") {
            Heading::Base { manifest, .. } => {
                self.store.replace(manifest.version(table)?, &self.marks)
            }
            Heading::Commit(Commit(layers)) => {
                let convert = |(family, it): &(_, _)| Ok((*family, manifest::convert(it, table)?));
                let layers = layers.iter().map(convert).collect::<Result<_, Fault>>()?;
                self.store.tree.commit(Commit(layers))
            }
            Heading::Table { .. } | Heading::Install => unreachable!("neither is kept"),
        }
    }
}

impl OpenFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.left_bytes -= bytes.len() as u64;
        let Some(draft) = &mut self.draft else { return Ok(()) };
        bytes.chunks(PIECE_BYTES).try_for_each(|piece| draft.append(piece))
    }
}

impl Incoming for Receiver {
    fn write(&mut self, piece: &[u8]) -> Result<Taken, Fault> {
        let taken = match self.open.take() {
            Some(file) => self.take_bytes(file, piece),
            None => self.take_heading(piece),
        };
        taken.map_err(|fault| self.store.tree.excuse(fault))
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        let tables = std::mem::take(&mut self.tables).into_values();
        // A damaged store has no thread that would remove them gradually.
        match self.store.salvaged().is_some() {
            true => tables.for_each(|table| table.discard()),
            false => self.store.tree.retire(tables),
        }
    }
}
