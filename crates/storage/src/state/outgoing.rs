//! Reads a copy of the store for a sibling: its files as they are, and then those of each later commit.
//!
//! Tables never change, and their checksums do not depend on their names. So no entry is decoded or merged here, and
//! the [recipient](super::incoming) is the one that checks the blocks. A copy is a run of pieces, each either a
//! [`Heading`] or the next bytes of the files that the last heading has announced:
//!
//! ```text
//! Base, (Table, its bytes, its parity's)*, Install,   Commit, (Table, ...)*, Install,   Commit, ...
//! ```
//!
//! The tables that merges make later are never sent, since the recipient merges for itself. So a copy ends if the link
//! is quicker than the commits.

use std::sync::Arc;

use bytes::Bytes;
use lockstep_model::store::{Fault, Outgoing};
use serde::{Deserialize, Serialize};

use super::{
    checker::Shape,
    manifest::{self, Manifest},
    parity,
    table::{self, Source, Table, TableId},
    tree::Tree,
    uncached::Uncached,
    unsent::Unsent,
    version::Commit,
};

/// Small commits are sent as one of up to this size, since the recipient's syncs may be slower than the donor's.
const MAX_JOINED_BYTES: u64 = 8 << 20;

/// It is [sealed](manifest::sealed).
#[derive(Serialize, Deserialize)]
pub enum Heading {
    Base { manifest: Manifest, bytes: u64 },
    Commit(Commit<TableId>),
    Table { shape: Shape, parity_bytes: u64 },
    Install,
}

pub struct Sender {
    tree: Arc<Tree>,
    unsent: Arc<Unsent>,
    first: Option<Heading>,
    /// Whether the base or a commit has been announced, and its `Install` has not.
    owes_install: bool,
    open: Option<OpenTable>,
}

struct OpenTable {
    table: Arc<Table>,
    /// `None` if its name is gone.
    file: Option<Uncached>,
    parity: Option<Uncached>,
    /// In the two files, end to end.
    offset: u64,
    end: u64,
}

impl Sender {
    pub fn begin(tree: &Arc<Tree>) -> Sender {
        let (version, unsent) = tree.begin_copy();
        let first = Heading::Base { manifest: Manifest::of(&version), bytes: version.bytes() };
        Sender { tree: tree.clone(), unsent, first: Some(first), owes_install: true, open: None }
    }

    fn next_heading(&mut self) -> Option<Heading> {
        if let Some(table) = self.unsent.take_table(&self.tree.current()) {
            let (shape, open) = (Shape::of(&table), OpenTable::new(table));
            let parity_bytes = self.open.insert(open).end - shape.bytes();
            return Some(Heading::Table { shape, parity_bytes });
        } else if std::mem::take(&mut self.owes_install) {
            return Some(Heading::Install);
        }
        let layers = self.unsent.take_commits(MAX_JOINED_BYTES)?.0.into_iter();
        self.owes_install = true;
        let layers = layers.map(|(family, layer)| (family, manifest::ids_of(&layer)));
        Some(Heading::Commit(Commit(layers.collect())))
    }
}

impl Outgoing for Sender {
    fn read(&mut self, max_bytes: usize) -> Result<Option<Bytes>, Fault> {
        if let Some(open) = &mut self.open {
            let piece = open.read(max_bytes)?;
            self.open.take_if(|open| open.offset == open.end);
            return Ok(Some(piece));
        }
        let heading = self.first.take().or_else(|| self.next_heading());
        Ok(heading.map(|it| manifest::sealed(&it).into()))
    }

    fn unread_bytes(&self) -> u64 {
        self.unsent.bytes() + self.open.as_ref().map_or(0, |open| open.end - open.offset)
    }

    fn is_outrun(&self) -> bool {
        self.unsent.later_bytes() > self.tree.current().bytes()
    }

    fn stop_following(&mut self) {
        self.unsent.stop_following();
    }

    fn skip_commits(&mut self) {
        self.unsent.skip_commits();
    }
}

impl OpenTable {
    fn new(table: Arc<Table>) -> OpenTable {
        let parity = Uncached::open(&parity::path_of(&table.path())).ok();
        let end = table.bytes() + parity.as_ref().map_or(0, Uncached::bytes);
        OpenTable { file: Uncached::open(&table.path()).ok(), table, parity, offset: 0, end }
    }

    fn read(&mut self, max_bytes: usize) -> Result<Bytes, Fault> {
        let (offset, table_bytes) = (self.offset, self.table.bytes());
        let file_end = if offset < table_bytes { table_bytes } else { self.end };
        let length = max_bytes.min((file_end - offset) as usize);
        self.offset += length as u64;
        if let Some(offset) = offset.checked_sub(table_bytes) {
            // The recipient's scrub makes a damaged parity again.
            let read = self.parity.as_mut().and_then(|it| it.read(offset, length).ok());
            Ok(read.map_or_else(|| vec![0; length].into(), Bytes::copy_from_slice))
        } else if let Some(file) = &mut self.file {
            let read = file.read(offset, length).map(Bytes::copy_from_slice);
            read.map_err(|error| table::read_fault(&self.table.path())(error))
        } else {
            let mut bytes = Vec::new();
            self.table.read(Source::Disk, offset, length, &mut bytes).map(|()| bytes.into())
        }
    }
}
