//! A note of what a sequencer has promised, kept in the machine's memory.
//!
//! It outlives the process but not the kernel, and no restore of a disk brings an older one back. So
//! it can tell the next process whether its disk has forgotten anything, when the peers that
//! would otherwise have to say so are dead.
//!
//! Losing a note is always safe. One that is out of date would vouch for a copy of the disk from its
//! time, until the peers said otherwise. A process that can neither keep the note nor remove it must
//! mark it as void. That happens if the file is another user's, who may be a stranger or may have run
//! this node before. If there is no room for a mark either, the node takes no operator's word, so
//! that its peers hear of its enrolment.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use lockstep_membership::founding::Founding;
use lockstep_model::{
    Digest, codec,
    store::{Fault, Promises},
};
use lockstep_storage::files::disk_fault;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use crate::NodeError;
use lockstep_platform::{
    NodeEntry,
    membership::{Replacement, Replacements},
};

pub const SHARED_MEMORY: &str = "/dev/shm";
pub(crate) const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const MAX_BYTES: u64 = 1 << 20;
/// Follows a note's name in that of a mark which voids the note.
const VOID: &str = ".void-";
/// Follows the usual name in that of a note whose user found the usual one taken.
const USER: &str = ".user-";

pub struct RollbackGuard {
    path: PathBuf,
    file: File,
    known: Replacements,
    note: Note,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Note {
    /// The kernel's boot, the cluster's founding and the node's address. A note from any other is void.
    writer: String,
    /// Ignoring a replaced machine is a promise too.
    replacements: Vec<Replacement>,
    promises: Promises,
}

impl RollbackGuard {
    /// `None` if no note can be kept here, and none that counts is left.
    pub fn open(
        dir: &Path,
        (cluster_id, founding): (&str, Founding),
        node: &NodeEntry,
        known: Replacements,
    ) -> Result<Option<RollbackGuard>, NodeError> {
        let usual = path_of(dir, cluster_id, node);
        let user = rustix::process::geteuid().as_raw();
        let path_for = |user: u32| PathBuf::from(format!("{}{USER}{user}", usual.display()));
        let resume = |path: &Path| RollbackGuard::resume(path, founding, node, &known);
        let take = |path: &Path| match resume(path) {
            Ok(rollback_guard) => Ok(Ok(rollback_guard)),
            Err(_) => void(path).map(|()| resume(path)),
        };
        let mut taken = take(&usual)?;
        if taken.is_err() {
            taken = take(&path_for(user))?;
        }
        let moved = beside(&usual, USER).unwrap_or_default();
        let is_left = |it: &&PathBuf| {
            let named = it.to_string_lossy().rsplit(USER).next().and_then(|it| it.parse().ok());
            named.is_some_and(|user| path_for(user) == **it)
                && !taken.as_ref().is_ok_and(|kept| kept.path == **it)
        };
        moved.iter().filter(is_left).try_for_each(|it| void(it))?;
        let warn = |error: &io::Error| {
            tracing::warn!("{}: {error}; a restart will need recovery peers", usual.display())
        };
        Ok(taken.inspect_err(warn).ok())
    }

    /// At first, what the last process promised, as far as its note still counts.
    pub fn promises(&self) -> Promises {
        self.note.promises
    }

    fn resume(
        path: &Path,
        founding: Founding,
        node: &NodeEntry,
        known: &Replacements,
    ) -> io::Result<RollbackGuard> {
        let file = open_private(path)?;
        let mut stored = Vec::new();
        (&file).take(MAX_BYTES).read_to_end(&mut stored)?;

        let writer = format!("{}{founding} {}", fs::read_to_string(BOOT_ID)?, node.peer);
        let mut note = Note { writer, replacements: known.all(), promises: Promises::default() };
        let marks = beside(path, VOID)?;
        if let Ok((old, checksum)) = codec::decode::<(Note, Digest)>(&stored)
            && marks.is_empty()
            && checksum == old.checksum()
            && (&old.writer, &old.replacements) == (&note.writer, &note.replacements)
        {
            note.promises = old.promises;
        }
        let rollback_guard = RollbackGuard { path: path.into(), file, known: known.clone(), note };
        rollback_guard.write()?;
        marks.iter().for_each(|mark| _ = fs::remove_file(mark));
        Ok(rollback_guard)
    }

    /// Must come before the promises are sent. If it fails, they must never be.
    pub fn keep(&mut self, promises: Promises) -> Result<(), Fault> {
        let replacements = self.known.all();
        if (promises, &replacements) == (self.note.promises, &self.note.replacements) {
            return Ok(());
        }
        (self.note.promises, self.note.replacements) = (promises, replacements);
        self.write().map_err(disk_fault(&self.path))
    }

    fn write(&self) -> io::Result<()> {
        self.file.write_all_at(&codec::encode(&(&self.note, self.note.checksum())), 0)
    }
}

impl Note {
    fn checksum(&self) -> Digest {
        Digest::of(&[&codec::encode(self)])
    }
}

fn path_of(dir: &Path, cluster_id: &str, node: &NodeEntry) -> PathBuf {
    dir.join(format!("lockstep-{}-{}", cluster_id.replace('/', "_"), node.name))
}

fn void(note: &Path) -> Result<(), NodeError> {
    if !fs::symlink_metadata(note).is_ok_and(|found| found.is_file()) {
        return Ok(());
    }
    fs::remove_file(note)
        .or_else(|_| mark_void(note))
        .map_err(|cause| NodeError::RollbackGuard { path: note.into(), cause })
}

/// Leaves a mark beside a note that cannot be removed, under a name that nobody can take first.
fn mark_void(note: &Path) -> io::Result<()> {
    // A stranger's mark will not do, since the stranger could take it away.
    let is_own = |mark: &PathBuf| fs::symlink_metadata(mark).is_ok_and(|it| is_own_file(&it));
    if beside(note, VOID)?.iter().any(is_own) {
        return Ok(());
    }
    let mark = format!("{}{VOID}{:016x}", note.display(), lockstep_platform::entropy());
    File::options().write(true).create_new(true).mode(0o600).open(mark).map(drop)
}

/// The files whose names begin with the note's and `suffix`.
fn beside(note: &Path, suffix: &str) -> io::Result<Vec<PathBuf>> {
    let start = format!("{}{suffix}", note.display());
    let mut marks = Vec::new();
    for entry in fs::read_dir(note.parent().expect("a note is in a directory"))? {
        marks.extend(Some(entry?.path()).filter(|it| it.to_string_lossy().starts_with(&start)));
    }
    Ok(marks)
}

fn is_own_file(found: &fs::Metadata) -> bool {
    found.is_file() && found.uid() == rustix::process::geteuid().as_raw()
}

/// Anyone may create files in shared memory, so only one of this user's own will do.
fn open_private(path: &Path) -> io::Result<File> {
    let file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .custom_flags(OFlags::NOFOLLOW.bits().cast_signed())
        .open(path)?;
    if !is_own_file(&file.metadata()?) {
        return Err(io::Error::other("it is not a file of this user's"));
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use lockstep_model::{
        Topology,
        store::{KeptNote, Promise, RecoveryBound, Roster},
    };

    use super::*;
    use lockstep_membership::founding::Charter;
    use lockstep_platform::{ClusterFile, membership::Membership};

    const PROMISED: Promises = Promises {
        lane: Some(Promise {
            bound: RecoveryBound { term: 7, floor: (6, 1000) },
            durable: Some((6, 1000)),
            roster: Roster {
                enrolments: [2; Roster::MAX_MEMBERS],
                resumptions: [3; Roster::MAX_MEMBERS],
            },
        }),
        epochs: None,
        kept: [None; Roster::MAX_MEMBERS],
    };

    fn shop(ticket: u64) -> (&'static str, Founding) {
        ("shop", Charter { genesis: Default::default(), founders: vec![ticket] }.founding())
    }

    fn nodes() -> Vec<NodeEntry> {
        ClusterFile::local(Topology { partitions: 1, lanes: 1 }, 7000).unwrap().nodes
    }

    fn reopen(dir: &Path, node: &NodeEntry, known: Replacements) -> Promises {
        let mut rollback_guard = RollbackGuard::open(dir, shop(1), node, known).unwrap().unwrap();
        let promises = rollback_guard.promises();
        rollback_guard.keep(PROMISED).unwrap();
        promises
    }

    #[test]
    fn a_note_counts_for_the_next_process_unless_it_is_torn_or_from_another_address() {
        let (dir, node) = (tempfile::tempdir().unwrap(), &nodes()[0]);
        let reopen = |node| reopen(dir.path(), node, Replacements::default());
        assert_eq!(reopen(node), Promises::default());
        assert_eq!(reopen(node), PROMISED);

        let path = path_of(dir.path(), "shop", node);
        let whole = fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let mut torn = whole.clone();
            torn[at] ^= 1;
            fs::write(&path, torn).unwrap();
            assert_eq!(reopen(node), Promises::default(), "byte {at}");
        }
        let moved = NodeEntry { peer: "127.0.0.1:9".into(), ..node.clone() };
        assert_eq!(reopen(&moved), Promises::default());
        assert_eq!(reopen(node), Promises::default());
    }

    #[test]
    fn a_change_to_the_notes_format_comes_with_a_new_version() {
        let replacement = Replacement { incarnation: Default::default(), node: nodes().remove(0) };
        let kept = PROMISED.lane.map(|promise| KeptNote { promise, returned_to: Some(1) });
        let promises =
            Promises { epochs: PROMISED.lane, kept: [kept; Roster::MAX_MEMBERS], ..PROMISED };
        let note = Note { writer: String::new(), replacements: vec![replacement], promises };
        lockstep_model::assert_formats!((19, "e04d209fd373dd18"), [lockstep_model::NodeId], note);
    }

    #[test]
    fn a_note_of_another_founding_does_not_condemn_the_disk() {
        let (dir, node) = (tempfile::tempdir().unwrap(), &nodes()[0]);
        reopen(dir.path(), node, Replacements::default());
        let other = RollbackGuard::open(dir.path(), shop(2), node, Replacements::default());
        assert_eq!(other.unwrap().unwrap().promises(), Promises::default());
    }

    #[test]
    fn a_note_that_cannot_be_written_stops_the_node_as_a_failed_disk_does() {
        let (dir, node) = (tempfile::tempdir().unwrap(), &nodes()[0]);
        let mut rollback_guard =
            RollbackGuard::open(dir.path(), shop(1), node, Replacements::default())
                .unwrap()
                .unwrap();
        rollback_guard.file = File::options().write(true).open("/dev/full").unwrap();
        let last_words = rollback_guard.keep(PROMISED).unwrap_err().to_string();
        for part in ["the disk failed", "lockstep-shop-seq-0-0", "No space left"] {
            assert!(last_words.contains(part), "{last_words}");
        }
    }

    #[test]
    fn a_note_that_another_user_could_only_mark_as_void_does_not_count_for_its_owner() {
        let (dir, node) = (tempfile::tempdir().unwrap(), &nodes()[0]);
        let reopen = || reopen(dir.path(), node, Replacements::default());
        reopen();
        (0..2).for_each(|_| mark_void(&path_of(dir.path(), "shop", node)).unwrap());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);
        assert_eq!([reopen(), reopen()], [Promises::default(), PROMISED]);
    }

    #[test]
    fn a_pipe_in_the_notes_place_does_not_hold_up_the_start() {
        let (dir, node) = (tempfile::tempdir().unwrap(), &nodes()[0]);
        let path = path_of(dir.path(), "shop", node);
        let moved = format!("{}{USER}{}", path.display(), rustix::process::geteuid().as_raw());
        for path in [path, moved.into()] {
            rustix::fs::mkfifoat(rustix::fs::CWD, path, rustix::fs::Mode::RWXU).unwrap();
        }
        assert!(
            RollbackGuard::open(dir.path(), shop(1), node, Replacements::default())
                .unwrap()
                .is_none()
        );
    }

    #[test]
    fn a_note_moves_while_its_place_is_taken_and_is_void_once_another_has_been_kept() {
        let (dir, node) = (tempfile::tempdir().unwrap(), &nodes()[0]);
        let (usual, reopen) = (path_of(dir.path(), "shop", node), || {
            reopen(dir.path(), node, Replacements::default())
        });
        fs::create_dir(&usual).unwrap();
        assert_eq!([reopen(), reopen()], [Promises::default(), PROMISED]);
        fs::remove_dir(&usual).unwrap();
        assert_eq!(reopen(), Promises::default());
        fs::remove_file(&usual).unwrap();
        fs::create_dir(&usual).unwrap();
        assert_eq!(reopen(), Promises::default());
    }

    #[test]
    fn a_note_does_not_vouch_for_a_folder_that_has_forgotten_a_replacement() {
        let (dir, nodes) = (tempfile::tempdir().unwrap(), nodes());
        let mut membership = Membership::load(dir.path(), nodes[1].name).unwrap();
        let mut rollback_guard =
            RollbackGuard::open(dir.path(), shop(1), &nodes[0], membership.known.clone())
                .unwrap()
                .unwrap();
        rollback_guard.keep(PROMISED).unwrap();
        membership.claim(nodes[1].clone(), Default::default(), &nodes).unwrap();
        rollback_guard.keep(PROMISED).unwrap();

        assert_eq!(reopen(dir.path(), &nodes[0], membership.known), PROMISED);
        assert_eq!(reopen(dir.path(), &nodes[0], Replacements::default()), Promises::default());
    }
}
