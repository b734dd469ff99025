//! Takes a node's folder from one [era](lockstep_model::era) to the next.
//!
//! A sequencer learns of an era from the epoch that closes the last. Any other node learns of it from the first peer
//! that it reaches, however long it has been away. The node stores the era in the file `era`, and restarts.
//!
//! Each era has [logs of its own](crate::era_logs). A sequencer begins them as a founder if its last logs were intact,
//! or if its lane is new. If its folder is an old copy, that makes an old disk of the new era, which consensus allows
//! for. A folder that had lost its logs must catch up in the new era too. The same goes for a registrar's records.
//!
//! With [founders' notes](crate::founders_note), the new logs need only a majority to begin.
//!
//! Invariant: nothing is founded twice with a core running on it in between.

use std::{io, path::Path};

use base64::{Engine, prelude::BASE64_STANDARD as BASE64};
use lockstep_membership::founding::Founding;
use lockstep_model::{NodeId, codec, era::Era};
use lockstep_storage::{
    Folder,
    files::{self, disk_fault},
    sealed,
};
use serde::{Deserialize, Serialize};

use crate::{
    NodeError, era_logs, handover::hand_over, node::Node, registrar::RecordsFile,
    sequencer::open_rollback_guard,
};

const FILE: &str = "era";

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    pub founding: Option<Founding>,
    pub era: Option<Era>,
    /// Whether the node is a founder of the next logs that it takes part in.
    pub may_found: bool,
    /// For a sequencer whose lane is being added: the era before which it takes no part.
    pub joins_in: u32,
}

impl Record {
    pub fn read(folder: &Path, pin: Option<Founding>) -> Result<Record, NodeError> {
        let path = folder.join(FILE);
        let parse = |text: String| {
            let record = BASE64.decode(text.trim()).ok().and_then(|it| codec::decode(&it).ok());
            record.ok_or_else(|| io::Error::other("it is malformed"))
        };
        let record: Option<Record> = sealed::read_doubled(&path)
            .and_then(|text| text.map(parse).transpose())
            .map_err(|cause| NodeError::Founding { path: files::shown(&path), cause })?;
        Ok(record.filter(|it| pin.is_none() || it.founding == pin).unwrap_or_default())
    }

    pub fn store(&self, folder: &Path) -> Result<(), NodeError> {
        let (path, text) = (folder.join(FILE), BASE64.encode(codec::encode(self)) + "\n");
        Ok(sealed::write_doubled(&path, &text).map_err(disk_fault(&path))?)
    }
}

/// Makes the folder that of a sequencer whose lane a resize is adding with this era, unless it is in that era already.
pub fn await_lane(
    folder: &Folder,
    founding: Option<Founding>,
    joins_in: u32,
) -> Result<(), NodeError> {
    let record = Record::read(folder.path(), founding)?;
    match &record.era {
        Some(era) if era.number() >= joins_in => Ok(()),
        _ => Record { founding, may_found: true, joins_in, ..record }.store(folder.path()),
    }
}

/// For a folder that replaces another. Whatever it was to found, the other has founded.
pub fn renounce(folder: &Folder, founding: Option<Founding>) -> Result<(), NodeError> {
    let record = Record::read(folder.path(), founding)?;
    match record.may_found {
        true => Record { may_found: false, joins_in: 0, ..record }.store(folder.path()),
        false => Ok(()),
    }
}

/// Stores the era in which the node must restart. Its core must have stopped.
pub fn leave(node: &Node, era: Era) -> Result<(), NodeError> {
    let (name, charter) = (node.name, node.transport.charter().expect("the node has joined"));
    let founding = Some(charter.founding());
    let record = Record::read(node.folder.path(), founding)?;
    let may_found = match name {
        NodeId::Sequencer(..) => era_logs::leave(node, &record, era.number())?,
        NodeId::Replica(..) => {
            record.may_found || RecordsFile::of(node, charter).is_some_and(|it| it.is_complete())
        }
    };
    if let Some(seniority) = node.seniority
        && era.number() == node.cluster.era_number() + 1
        && may_found
        && let Ok(Some(mut guard)) = open_rollback_guard(node, era.number())
    {
        guard.keep(seniority.note(name, era.topology()))?;
    }
    let (format, lanes) = (era.format(), era.topology().lanes);
    let record = Record { founding, era: Some(era), may_found, ..record };
    if format > codec::FORMAT_VERSION {
        return hand_over(node, record);
    }
    tracing::info!("{name} restarts, since the cluster now has {lanes} lanes");
    record.store(node.folder.path())
}

/// Founds the node's logs or records if that is due, and deletes the logs of earlier eras.
pub fn enter(node: &Node) -> Result<(), NodeError> {
    let charter = node.transport.charter().expect("the node has joined");
    let record = Record::read(node.folder.path(), Some(charter.founding()))?;
    if record.era.is_none() {
        return Ok(());
    }
    match node.name {
        NodeId::Sequencer(..) => era_logs::enter(node, &record)?,
        NodeId::Replica(..) => {
            let file = RecordsFile::of(node, charter).filter(|_| record.may_found);
            file.iter().try_for_each(|it| it.found(node.cluster.topology()))?;
        }
    }
    match record.may_found {
        true => Record { may_found: false, ..record }.store(node.folder.path()),
        false => Ok(()),
    }
}
