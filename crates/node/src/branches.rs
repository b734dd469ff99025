//! Reads the file `branches`, in which format 17 kept the [branches](lockstep_model::history) from before a change of
//! lanes. No configuration lists those, and the feed's cursors of that time are checked against them.
//!
//! The file counts only up to a branch that the history has, so that of an old disk or another founding does no harm.

use std::path::Path;

use lockstep_model::{Epoch, history::Branches, log::Branch};
use lockstep_storage::sealed;

/// A file that is missing or damaged lists none.
pub fn stored(folder: &Path) -> Branches {
    let parse = |line: &str| {
        let (epoch, lot) = line.split_once(' ')?;
        Some(Branch { epoch: Epoch(epoch.parse().ok()?), lot: lot.parse().ok()? })
    };
    let text = sealed::read(&folder.join("branches")).ok().flatten();
    text.and_then(|text| text.lines().map(parse).collect()).unwrap_or_default()
}
