//! A node's folder: whose it is, and who is using it.
//!
//! Two processes in one folder, or a node started on another's data, would break every promise at
//! once. So the folder is locked while open, and its `identity` file, written before any data, says
//! which node of which cluster it belongs to. The lock is on the directory itself, so a refused
//! folder is left exactly as it was, and the kernel releases it however the process ends.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use lockstep_model::codec::FORMAT_VERSION;

use crate::{files, sealed};

const IDENTITY: &str = "identity";
const NEW_IDENTITY: &str = "identity.new";
const DATA: &str = "data";
const DISCARDED: &str = "discarded";
const MAX_ROTTED_BYTES: usize = 3;

/// Everything that stored data depends on, and so can never change under it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: String,
    pub node: String,
    pub partitions: u16,
    pub lanes: u16,
    pub request_ttl: Duration,
}

#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error("{0} is in use by another process: stop that process, or use another folder")]
    InUse(PathBuf),
    #[error("{0} is not empty and is not a Lockstep node's folder: use an empty one")]
    Foreign(PathBuf),
    #[error(
        "{0} has a damaged identity file: undo any edit of it, or else empty the folder, and the node will catch up"
    )]
    Damaged(PathBuf),
    #[error("{path} {problem}: its {field} is {found}, not {expected}; {advice}")]
    Mismatch {
        path: PathBuf,
        problem: &'static str,
        field: &'static str,
        found: String,
        expected: String,
        advice: &'static str,
    },
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
}

/// A node's folder, locked until this is dropped.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    _lock: File,
    emptied: bool,
}

#[derive(PartialEq)]
enum Claim {
    Unclaimed,
    Ours,
    /// The identity file fails its checksum, so nothing says whose the data is.
    Rotted,
}

impl Folder {
    /// Opens the folder, or creates it if it is missing or empty.
    pub fn open(path: &Path, identity: &Identity) -> Result<Folder, FolderError> {
        files::create_dir(path).map_err(io_error(path))?;
        let mut folder = Folder::lock(path)?;
        let claim = folder.claim(identity)?;
        if claim == Claim::Rotted {
            tracing::error!(?path, "the identity file is corrupt: discarding the data");
            folder.finish_discarding().map_err(io_error(path))?;
            folder.discard_data()?;
            folder.emptied = true;
        }
        if claim != Claim::Ours {
            folder.write_identity(identity).map_err(io_error(path))?;
        }
        folder.finish_discarding().map_err(io_error(path))?;
        Ok(folder)
    }

    /// Whether [`Folder::open`] would accept the folder now. Changes nothing.
    pub fn check(path: &Path, identity: &Identity) -> Result<(), FolderError> {
        if path.exists() {
            Folder::lock(path)?.claim(identity)?;
        }
        Ok(())
    }

    /// Whether opening it discarded the data.
    pub fn was_emptied(&self) -> bool {
        self.emptied
    }

    /// Where the node's store lives.
    pub fn data_dir(&self) -> PathBuf {
        self.path.join(DATA)
    }

    /// Empties the data directory, whose store must be closed. A crash leaves all of it or none.
    pub fn discard_data(&self) -> Result<(), FolderError> {
        fs::rename(self.data_dir(), self.path.join(DISCARDED))
            .and_then(|()| files::sync_dir(&self.path))
            .and_then(|()| self.finish_discarding())
            .map_err(io_error(&self.path))
    }

    fn finish_discarding(&self) -> io::Result<()> {
        files::remove_dir_if_present(&self.path.join(DISCARDED))?;
        files::create_dir(&self.data_dir())
    }

    fn lock(path: &Path) -> Result<Folder, FolderError> {
        let lock = File::open(path).map_err(io_error(path))?;
        match lock.try_lock() {
            Ok(()) => Ok(Folder { path: path.into(), _lock: lock, emptied: false }),
            Err(TryLockError::WouldBlock) => Err(FolderError::InUse(path.into())),
            Err(TryLockError::Error(error)) => Err(FolderError::Io(path.into(), error)),
        }
    }

    /// An error if the folder is, or may be, somebody else's.
    fn claim(&self, identity: &Identity) -> Result<Claim, FolderError> {
        let path = &self.path;
        match fs::read(path.join(IDENTITY)) {
            Ok(stored) => match identity.compare(&stored, path) {
                Err(FolderError::Damaged(_)) if identity.resembles(&stored) => Ok(Claim::Rotted),
                compared => compared.map(|()| Claim::Ours),
            },
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                for entry in fs::read_dir(path).map_err(io_error(path))? {
                    let name = entry.map_err(io_error(path))?.file_name();
                    if name == DATA {
                        return Err(FolderError::Damaged(path.clone()));
                    }
                    // The root of a fresh file system is as good as empty.
                    if name != NEW_IDENTITY && name != "lost+found" {
                        return Err(FolderError::Foreign(path.clone()));
                    }
                }
                Ok(Claim::Unclaimed)
            }
            Err(error) => Err(FolderError::Io(path.clone(), error)),
        }
    }

    fn write_identity(&self, identity: &Identity) -> io::Result<()> {
        sealed::write(&self.path.join(IDENTITY), &identity.lines().concat())
    }
}

/// One line of the identity file, and what to say if it differs.
struct Field {
    name: &'static str,
    value: String,
    problem: &'static str,
    advice: &'static str,
}

impl Identity {
    /// The version comes first, since it decides what the other lines mean.
    fn fields(&self) -> [Field; 6] {
        let version = ("was written by another version", "run the version that wrote it");
        let cluster = ("belongs to another cluster", "use its cluster file, or an empty folder");
        let node = ("belongs to another node", "start that node on it, or use an empty folder");
        let shape = ("was made with other settings", "restore the cluster file's old value");
        [
            ("format version", FORMAT_VERSION.to_string(), version),
            ("cluster", self.cluster.escape_debug().to_string(), cluster),
            ("node", self.node.clone(), node),
            ("number of partitions", self.partitions.to_string(), shape),
            ("number of lanes", self.lanes.to_string(), shape),
            ("request ttl", format!("{} ms", self.request_ttl.as_millis()), shape),
        ]
        .map(|(name, value, (problem, advice))| Field { name, value, problem, advice })
    }

    fn lines(&self) -> [String; 6] {
        self.fields().map(|field| format!("{}: {}\n", field.name, field.value))
    }

    /// Whether damaged bytes were this very identity. Another's file, or one that a person has edited
    /// to match, differs throughout its checksum, and its folder must never be emptied.
    fn resembles(&self, stored: &[u8]) -> bool {
        let own = sealed::seal(&self.lines().concat());
        let differing = own.bytes().zip(stored).filter(|(own, stored)| own != *stored).count();
        own.len() == stored.len() && differing <= MAX_ROTTED_BYTES
    }

    fn compare(&self, stored: &[u8], path: &Path) -> Result<(), FolderError> {
        let damaged = || FolderError::Damaged(path.into());
        let mut lines = sealed::unseal(stored).ok_or_else(damaged)?.lines();
        for Field { name: field, value: expected, problem, advice } in self.fields() {
            let (_, found) = lines.next().and_then(|l| l.split_once(": ")).ok_or_else(damaged)?;
            if found != expected {
                let (path, found) = (path.into(), found.into());
                return Err(FolderError::Mismatch {
                    path,
                    problem,
                    field,
                    found,
                    expected,
                    advice,
                });
            }
        }
        Ok(())
    }
}

fn io_error(path: &Path) -> impl Fn(io::Error) -> FolderError {
    move |error| FolderError::Io(path.into(), error)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn identity() -> Identity {
        Identity {
            cluster: "c0ffee".into(),
            node: "rep-0-1".into(),
            partitions: 4,
            lanes: 2,
            request_ttl: Duration::from_secs(600),
        }
    }

    fn refusal(path: &Path, identity: &Identity) -> String {
        let error = Folder::open(path, identity).unwrap_err().to_string();
        assert_eq!(Folder::check(path, identity).unwrap_err().to_string(), error);
        error
    }

    #[test]
    fn a_folder_serves_one_process_at_a_time() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("cluster/node");
        Folder::check(&path, &identity()).unwrap();
        assert!(!path.exists());
        let first = Folder::open(&path, &identity()).unwrap();
        assert!(refusal(&path, &identity()).contains("in use by another process"));
        drop(first);
        Folder::open(&path, &identity()).unwrap();
    }

    #[test]
    fn a_folder_is_refused_to_everyone_but_its_owner() {
        let root = tempfile::tempdir().unwrap();
        Folder::open(root.path(), &identity()).unwrap();
        for (stranger, complaint) in [
            (Identity { cluster: "decaf".into(), ..identity() }, "another cluster"),
            (Identity { node: "rep-0-2".into(), ..identity() }, "another node"),
            (Identity { partitions: 5, ..identity() }, "partitions is 4, not 5"),
            (Identity { lanes: 1, ..identity() }, "lanes is 2, not 1"),
            (Identity { request_ttl: Duration::ZERO, ..identity() }, "request ttl"),
        ] {
            assert!(refusal(root.path(), &stranger).contains(complaint));
        }
        sealed::write(&root.path().join(IDENTITY), "format version: 999\n").unwrap();
        assert!(refusal(root.path(), &identity()).contains("another version"));
    }

    #[test]
    fn somebody_elses_files_are_left_alone() {
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("thesis.txt"), "...").unwrap();
        assert!(refusal(root.path(), &identity()).contains("not a Lockstep node's folder"));
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    }

    #[test]
    fn any_flipped_byte_of_the_identity_is_noticed_and_the_data_discarded() {
        let root = tempfile::tempdir().unwrap();
        Folder::open(root.path(), &identity()).unwrap();
        let good = fs::read(root.path().join(IDENTITY)).unwrap();
        for at in 0..good.len() {
            let mut bad = good.clone();
            bad[at] ^= 1;
            fs::write(root.path().join(IDENTITY), bad).unwrap();
            let row = root.path().join(DATA).join("row");
            fs::write(&row, "whose?").unwrap();
            Folder::open(root.path(), &identity()).unwrap();
            assert!(!row.exists());
            assert_eq!(fs::read(root.path().join(IDENTITY)).unwrap(), good);
        }
        fs::write(root.path().join(IDENTITY), "somebody else's file").unwrap();
        assert!(refusal(root.path(), &identity()).contains("damaged"));
    }

    #[test]
    fn an_identity_that_was_edited_or_is_another_nodes_costs_no_data() {
        let root = tempfile::tempdir().unwrap();
        let row = Folder::open(root.path(), &identity()).unwrap().data_dir().join("row");
        fs::write(&row, "precious").unwrap();
        let good = fs::read_to_string(root.path().join(IDENTITY)).unwrap();

        // Told that the folder has another ttl, a person changes it there too, and on every node.
        let longer = Identity { request_ttl: Duration::from_secs(900), ..identity() };
        fs::write(root.path().join(IDENTITY), good.replace("600000", "900000")).unwrap();
        assert!(refusal(root.path(), &longer).contains("damaged"));

        let stranger = Identity { cluster: "another".into(), ..identity() };
        assert!(refusal(root.path(), &stranger).contains("damaged"));
        assert!(row.exists());
    }

    #[test]
    fn discarded_data_stays_gone_even_if_the_node_dies_halfway() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path(), &identity()).unwrap();
        let data = folder.data_dir();
        fs::write(data.join("rows"), "...").unwrap();
        folder.discard_data().unwrap();
        assert_eq!(fs::read_dir(&data).unwrap().count(), 0);

        fs::write(data.join("rows"), "...").unwrap();
        fs::rename(&data, root.path().join(DISCARDED)).unwrap();
        drop(folder);
        Folder::open(root.path(), &identity()).unwrap();
        assert_eq!(fs::read_dir(&data).unwrap().count(), 0);
        assert!(!root.path().join(DISCARDED).exists());
    }
}
