//! Hands a node's folder over to the program of the next format.
//!
//! An upgrade is a change of [era](lockstep_model::era) after which the nodes restart as their
//! [successor](lockstep_platform::successor). That program knows nothing of this one's messages, logs or loans. So in
//! place of the file `era`, the node leaves a *settled* store and the file `handover`, which the successor converts.
//!
//! A node that was away at the close still runs this program. The successor's nodes answer its hello with a
//! [farewell](crate::transport::farewell), which repeats the era from their own `handover`.
//!
//! Invariant: the file is written last, and this program never runs on a folder that has it.

use std::{io, path::Path};

use base64::{Engine, prelude::BASE64_STANDARD as BASE64};
use lockstep_model::{Genesis, NodeId, codec, era::Era, store::Fault};
use lockstep_platform::successor::Successor;
use lockstep_storage::{Folder, TableStore, files::disk_fault, sealed};
use serde::{Deserialize, Serialize};

use crate::{NodeError, eras::Record, node::Node};

const FILE: &str = "handover";

/// The successor reads this, so it can never change.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    /// The successor's.
    pub format: u32,
    pub founding: Option<u64>,
    /// The successor's first, as the format before encodes it. It is empty if the folder has no charter.
    pub era: Vec<u8>,
    pub may_found: bool,
    pub joins_in: u32,
}

impl Handover {
    /// The last that the folder has had.
    pub fn read(folder: &Path) -> Result<Option<Handover>, NodeError> {
        let path = folder.join(FILE);
        let parse = |(text, _): (String, bool)| {
            let handover = BASE64.decode(text.trim()).ok().and_then(|it| codec::decode(&it).ok());
            handover.ok_or_else(|| io::Error::other("it is malformed"))
        };
        let found = sealed::inspect_doubled(&path).and_then(|it| it.map(parse).transpose());
        found.map_err(|cause| NodeError::Founding { path, cause })
    }

    /// The successor's last step, once it has converted the rest. The file stays, for farewells.
    pub fn accept(&self, folder: &Folder, era: Option<Era>) -> Result<(), NodeError> {
        let &Handover { format, founding, may_found, joins_in, .. } = self;
        Record { founding: founding.map(Into::into), era, may_found, joins_in }
            .store(folder.path())?;
        Ok(folder.stamp().set(format).map_err(disk_fault(folder.path()))?)
    }
}

/// Gives an empty folder to the program of the format before, which its peers run.
pub fn hand_back(folder: &Folder) -> Result<(), NodeError> {
    tracing::info!("the node restarts, since the upgrade of its cluster has not been finalised");
    // One that has been here before would send the folder on at once.
    let path = folder.path().join(FILE);
    let remove = || if path.exists() { std::fs::remove_file(&path) } else { Ok(()) };
    let stamp = |()| folder.stamp().set(codec::PREVIOUS_FORMATS.start);
    Ok(remove().and_then(stamp).map_err(disk_fault(folder.path()))?)
}

/// `record` is what the file `era` would hold, were the format the same. The node's core must have stopped.
pub fn hand_over(node: &Node, record: Record) -> Result<(), NodeError> {
    let (format, path) = (Successor::FORMAT, node.folder.path().join(FILE));
    tracing::info!("{} restarts, since the cluster now has format {format}", node.name);
    node.folder.stamp().promise(format).map_err(disk_fault(node.folder.path()))?;
    if let (NodeId::Replica(..), Some(era)) = (node.name, &record.era) {
        match settle_store(node, era) {
            Err(fault @ Fault::Corrupt(_)) => {
                tracing::error!("{fault}. The next program will mend it")
            }
            result => result?,
        }
    }
    let Record { founding, era, may_found, joins_in } = record;
    let era = era.map(|it| codec::encode(&it).into()).unwrap_or_default();
    let handover = Handover { format, founding: founding.map(u64::from), era, may_found, joins_in };
    let text = BASE64.encode(codec::encode(&handover)) + "\n";
    Ok(sealed::write_doubled(&path, &text).map_err(disk_fault(&path))?)
}

fn settle_store(node: &Node, era: &Era) -> Result<(), Fault> {
    let data = node.folder.data_dir();
    if Folder::has_no_store(&data).map_err(disk_fault(&data))? {
        return Ok(());
    }
    let store = TableStore::open_within(&data, &node.cluster.settings_of(node.name).memory)?;
    if !lockstep_executor::settled::settle(&store, &Genesis::default().in_era(Some(era)))? {
        tracing::warn!("{} has missed the pause, and will fetch what it lacks", node.name);
    }
    Ok(())
}
