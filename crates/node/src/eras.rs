//! Takes a node's folder from one [era](lockstep_model::era) to the next.
//!
//! A sequencer learns of an era from the epoch that closes the last. Any other node learns of it from the first peer
//! that it reaches, however long it has been away. The node stores the era in the file `era`, and restarts.
//!
//! Each era has logs of its own. A sequencer begins them as a founder if its last logs were intact, or if its lane is
//! new. If its folder is an old copy, that makes an old disk of the new era, which consensus allows for. A folder
//! that had lost its logs must catch up in the new era too. The same goes for a registrar's records.
//!
//! With [founders' notes](crate::founders_note), the new logs need only a majority to begin.
//!
//! Invariant: a node runs no core in an era before its folder has stored that it may not found that era again.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use base64::{Engine, prelude::BASE64_STANDARD as BASE64};
use lockstep_membership::founding::Founding;
use lockstep_model::{
    Incarnation, NodeId, codec,
    era::Era,
    store::{Fault, LogId, LogWrite, Promise, Promises, Vote},
};
use lockstep_platform::ClusterFile;
use lockstep_storage::{
    Folder, LogStore,
    files::{self, disk_fault},
    sealed,
};
use serde::{Deserialize, Serialize};

use crate::{
    NodeError, founders_note::Seniority, handover::hand_over, node::Node, registrar::RecordsFile,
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

/// Where a sequencer keeps the logs of its present era.
pub fn log_dir(folder: &Folder, cluster: &ClusterFile) -> PathBuf {
    match cluster.era_number() {
        0 => folder.data_dir(),
        era => folder.data_dir().join(format!("era-{era}")),
    }
}

/// `None` for the files of the first era.
fn era_of(path: &Path) -> Option<u32> {
    path.file_name()?.to_str()?.strip_prefix("era-")?.parse().ok()
}

/// The logs begin with the rosters of the founder's note.
pub fn found_logs(dir: &Path, incarnation: Incarnation, note: Promises) -> Result<(), Fault> {
    let write = |log, promise: Option<Promise>| {
        let roster = promise.map(|it| it.roster).unwrap_or_default();
        let vote = Some(Vote { roster, ..Vote::of_founder(incarnation) });
        LogWrite { log, vote, clear: false, base: None, entries: Vec::new() }
    };
    let (mut store, ..) = LogStore::open(dir)?;
    store.write(&[write(LogId::Lane, note.lane), write(LogId::Epochs, note.epochs)]).map(drop)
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
    let (founding, dir) = (Some(charter.founding()), log_dir(&node.folder, &node.cluster));
    // `--trust-disk` marks even an empty log as intact. In the new era that must be a lost log again, since the flag does
    // not apply to an outdated one.
    let min_term =
        Vote::of_founder(node.provenance.incarnation).term + u64::from(node.provenance.trust_disk);
    let is_intact = |vote: Vote| node.provenance.is_trusted(vote) && vote.term >= min_term;
    let record = Record::read(node.folder.path(), founding)?;
    let may_found = record.may_found
        || match name {
            NodeId::Sequencer(..) => match LogStore::open(&dir) {
                Err(Fault::Corrupt(_)) => false,
                opened => is_intact(opened?.1.vote),
            },
            NodeId::Replica(..) => {
                RecordsFile::of(node, charter).is_some_and(|it| it.is_complete())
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
    if let NodeId::Sequencer(..) = node.name {
        let dir = log_dir(&node.folder, &node.cluster);
        let make_room = || {
            files::create_dir(&dir)?;
            let mut earlier = Folder::store_files(&node.folder.data_dir())?
                .into_iter()
                .filter(|it| era_of(it) < Some(node.cluster.era_number()));
            earlier.try_for_each(|it| {
                if it.is_dir() { fs::remove_dir_all(it) } else { fs::remove_file(it) }
            })
        };
        make_room().map_err(disk_fault(&dir))?;
        if record.may_found {
            let (name, topology) = (node.name, node.cluster.topology());
            let guard = open_rollback_guard(node, node.cluster.era_number()).ok().flatten();
            let seniority = guard.and_then(|it| Seniority::in_note(name, topology, it.promises()));
            let note = seniority.unwrap_or_default().note(name, topology);
            found_logs(&dir, node.provenance.incarnation, note)?;
        }
    } else if let Some(file) = RecordsFile::of(node, charter).filter(|_| record.may_found) {
        file.found(node.cluster.topology())?;
    }
    match record.may_found {
        true => Record { may_found: false, ..record }.store(node.folder.path()),
        false => Ok(()),
    }
}
