//! Where a sequencer keeps each era's logs, and on which data it may found them.
//!
//! A node's `data` can be a volume that comes late, or never. Logs that were founded in its absence would confirm
//! writes, and vanish under the mount. So the right to found belongs to the data that held the last era's logs, and not
//! to the folder. A sequencer that leaves an era puts a *mark* in that data, and a copy in its folder:
//!
//! | The folder's copy | The sequencer founds if |
//! |---|---|
//! | is there | its data has the mark too |
//! | is *undecided*, since the data was absent then | its data has intact logs of an earlier era |
//! | is *inherited*, since an earlier release left the era and gave it the right | its data has such logs, which may be of that release's format |
//! | is missing | its lane is new |
//!
//! On any other data it runs like a sequencer that has lost its logs, and keeps the right. If its own data comes later,
//! the logs that it founds there are an old disk of the new era, which consensus allows for.
//!
//! Invariant: no core runs on data that has the mark of its era.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use lockstep_model::{
    Incarnation,
    store::{Fault, LogId, LogWrite, Promise, Promises, Vote},
};
use lockstep_platform::ClusterFile;
use lockstep_storage::{
    Folder, LogStore,
    files::{self, disk_fault},
    sealed,
};

use crate::{eras::Record, founders_note::Seniority, node::Node, sequencer::open_rollback_guard};

const MARK: &str = "founder";
/// One of these follows the text of a folder's mark that no data has.
const UNDECIDED: &str = "undecided\n";
const INHERITED: &str = "inherited\n";

/// Where a sequencer keeps the logs of its present era.
pub fn log_dir(folder: &Folder, cluster: &ClusterFile) -> PathBuf {
    match cluster.era_number() {
        0 => folder.data_dir(),
        era => folder.data_dir().join(format!("era-{era}")),
    }
}

/// The logs begin with the rosters of the founder's note.
pub fn found(dir: &Path, incarnation: Incarnation, note: Promises) -> Result<(), Fault> {
    let write = |log, promise: Option<Promise>| {
        let roster = promise.map(|it| it.roster).unwrap_or_default();
        let vote = Some(Vote { roster, ..Vote::of_founder(incarnation) });
        LogWrite { log, vote, clear: false, base: None, entries: Vec::new() }
    };
    let (mut store, ..) = LogStore::open(dir)?;
    store.write(&[write(LogId::Lane, note.lane), write(LogId::Epochs, note.epochs)]).map(drop)
}

/// Marks the data if it may found the logs of `next_era`, and says whether it may. The core must have stopped.
pub fn leave(node: &Node, record: &Record, next_era: u32) -> Result<bool, Fault> {
    let is_founder = may_found(node, record)?
        || are_intact(node, &log_dir(&node.folder, &node.cluster))? == Some(true);
    if is_founder {
        mark(node, next_era)?;
    } else {
        write_mark(node.folder.path(), &(mark_text(node, next_era) + UNDECIDED))?;
    }
    Ok(is_founder)
}

/// Founds the present era's logs if the data may, and deletes those of earlier eras. Afterwards the marks alone
/// hold the right, since an earlier release would use the record's on any data.
pub fn enter(node: &Node, record: &Record) -> Result<(), Fault> {
    let (era, dir) = (node.cluster.era_number(), log_dir(&node.folder, &node.cluster));
    let is_founder = may_found(node, record)?;
    if is_founder {
        // The earlier logs may have been the only evidence.
        mark(node, era)?;
    } else if record.may_found && read_mark(node.folder.path())? != mark_text(node, era) {
        write_mark(node.folder.path(), &(mark_text(node, era) + INHERITED))?;
    }
    let remove =
        |it: PathBuf| if it.is_dir() { fs::remove_dir_all(it) } else { fs::remove_file(it) };
    let make_room = || earlier_files(node)?.into_iter().try_for_each(remove);
    files::create_dir(&dir).and_then(|()| make_room()).map_err(disk_fault(&dir))?;
    if is_founder {
        let (name, topology) = (node.name, node.cluster.topology());
        let guard = open_rollback_guard(node, era).ok().flatten();
        let seniority = guard.and_then(|it| Seniority::in_note(name, topology, it.promises()));
        let note = seniority.unwrap_or_default().note(name, topology);
        found(&dir, node.provenance.incarnation, note)?;
        let data = node.folder.data_dir();
        let unmark = fs::remove_file(data.join(MARK)).and_then(|()| files::sync_dir(&data));
        unmark.map_err(disk_fault(&data))?;
    }
    Ok(())
}

/// Whether the data has yet to found the logs of the present era, or of a lane that is being added.
fn may_found(node: &Node, record: &Record) -> Result<bool, Fault> {
    let (era, data) = (node.cluster.era_number(), node.folder.data_dir());
    let (text, copy) = (mark_text(node, era), read_mark(node.folder.path())?);
    let is_inherited = record.may_found || copy.strip_prefix(&text) == Some(INHERITED);
    if record.may_found && record.joins_in > era {
        return Ok(true);
    } else if copy == text {
        return Ok(read_mark(&data)? == text);
    } else if record.may_found && record.joins_in == era {
        return Ok(true);
    } else if !is_inherited && copy.strip_prefix(&text) != Some(UNDECIDED) {
        return Ok(false);
    }
    let earlier = earlier_files(node).map_err(disk_fault(&data))?;
    let Some(newest) = earlier.into_iter().max_by_key(|it| era_of(it)) else { return Ok(false) };
    let dir = if era_of(&newest).is_some() { newest } else { data };
    // The logs of an earlier format may be unreadable. The program that wrote them has judged them.
    Ok(are_intact(node, &dir)?.unwrap_or(is_inherited))
}

/// `None` if the logs cannot be read.
fn are_intact(node: &Node, dir: &Path) -> Result<Option<bool>, Fault> {
    let vote = match LogStore::open(dir) {
        Err(Fault::Corrupt(_)) => return Ok(None),
        opened => opened?.1.vote,
    };
    // `--trust-disk` marks even an empty log as intact. In the new era that must be a lost log again, since the flag does
    // not apply to an outdated one.
    let min_term =
        Vote::of_founder(node.provenance.incarnation).term + u64::from(node.provenance.trust_disk);
    Ok(Some(node.provenance.is_trusted(vote) && vote.term >= min_term))
}

/// What the data holds of the eras before the present one.
fn earlier_files(node: &Node) -> io::Result<Vec<PathBuf>> {
    let era = node.cluster.era_number();
    let mut files = Folder::store_files(&node.folder.data_dir())?;
    files.retain(|it| era_of(it).unwrap_or(0) < era && it.file_stem() != Some(MARK.as_ref()));
    Ok(files)
}

/// `None` for the files of the first era.
fn era_of(path: &Path) -> Option<u32> {
    path.file_name()?.to_str()?.strip_prefix("era-")?.parse().ok()
}

/// A folder that replaces another machine founds nothing that the other was to found.
fn mark_text(node: &Node, era: u32) -> String {
    let founding = node.transport.charter().expect("the node has joined").founding();
    let Incarnation { number, lot } = node.provenance.incarnation;
    format!("founding: {founding}\nera: {era}\nincarnation: {number} {lot}\n")
}

fn mark(node: &Node, era: u32) -> Result<(), Fault> {
    let text = mark_text(node, era);
    [&node.folder.data_dir(), node.folder.path()].iter().try_for_each(|it| write_mark(it, &text))
}

fn write_mark(dir: &Path, text: &str) -> Result<(), Fault> {
    if read_mark(dir)? != text {
        sealed::write_doubled(&dir.join(MARK), text).map_err(disk_fault(dir))?;
    }
    Ok(())
}

/// Empty if there is none. A damaged mark counts as none.
fn read_mark(dir: &Path) -> Result<String, Fault> {
    match sealed::read_doubled(&dir.join(MARK)) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(String::new()),
        text => Ok(text.map_err(disk_fault(dir))?.unwrap_or_default()),
    }
}
