//! Keeps the [branches](lockstep_model::history) of a sequencer's history in the file `branches`, while the cluster's
//! format lists none. A change of lanes would otherwise forget them, and readers' cursors could not be checked.
//!
//! The file counts only up to a branch that the history has, so that of an old disk or another founding does no harm.

use std::path::{Path, PathBuf};

use lockstep_model::{Epoch, history::Branches, log::Branch};
use lockstep_platform::threads;
use lockstep_storage::{files::shown, sealed};

pub struct BranchesFile {
    path: PathBuf,
    stored: Branches,
}

impl BranchesFile {
    /// A file that is missing or damaged lists none.
    pub fn open(folder: &Path) -> BranchesFile {
        let path = folder.join("branches");
        let parse = |line: &str| {
            let (epoch, lot) = line.split_once(' ')?;
            Some(Branch { epoch: Epoch(epoch.parse().ok()?), lot: lot.parse().ok()? })
        };
        let text = sealed::read(&path).ok().flatten();
        let stored = text.and_then(|text| text.lines().map(parse).collect());
        BranchesFile { path, stored: stored.unwrap_or_default() }
    }

    pub fn stored(&self) -> Branches {
        self.stored.clone()
    }

    pub fn keep(&mut self, branches: Branches) {
        if branches == self.stored {
            return;
        }
        let lines =
            Vec::from_iter(branches.iter().map(|it| format!("{} {}\n", it.epoch.0, it.lot)));
        let path = self.path.clone();
        self.stored = branches;
        threads::spawn("branches", move || {
            if let Err(error) = sealed::write(&path, &lines.concat()) {
                tracing::warn!("cannot write {}: {error}", shown(&path).display());
            }
        });
    }
}
