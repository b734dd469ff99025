//! Takes over a folder that the program of the format before has [handed over](lockstep_node::Handover).
//!
//! Only the charter and the era are written again. The folder's format says nothing of its `data`, which may be absent
//! or damaged now: a replica [converts its store](lockstep_executor::settled) whenever it opens that.
//!
//! Invariant: each step can be repeated, and the identity file changes last. So a crash leaves the folder handed over.

mod types;

use std::path::Path;

use anyhow::Context;
use base64::{Engine, prelude::BASE64_STANDARD as BASE64};
use lockstep_model::codec::{self, FORMAT_VERSION, PREVIOUS_FORMATS};
use lockstep_node::{Handover, NodeOptions};
use lockstep_platform::ClusterFile;
use lockstep_storage::{Folder, sealed};
pub use types::{config as read_previous_config, summary as read_previous_summary};

use crate::folders::formats_of;

/// Whether only the program of the format before can run a node on this folder.
pub fn needs_previous_program(folder: &Path) -> anyhow::Result<bool> {
    Ok(is_previous(folder) && handover_in(folder)?.is_none())
}

/// Gives the folder this program's format, if it has been handed over.
pub fn take_over(
    cluster: impl FnOnce() -> anyhow::Result<ClusterFile>,
    options: &NodeOptions,
) -> anyhow::Result<()> {
    // A node whose volume is missing waits for it, and then restarts.
    if !is_previous(&options.folder) || Folder::check_links(&options.folder).is_err() {
        return Ok(());
    }
    let cluster = &cluster()?;
    let folder = lockstep_node::open_in_any_format(cluster, options)?;
    let is_due = folder.stamp().get().oldest < FORMAT_VERSION;
    let Some(handover) = handover_in(folder.path())?.filter(|_| is_due) else { return Ok(()) };
    let convert = || {
        let era = (!handover.era.is_empty()).then(|| codec::decode::<types::Era>(&handover.era));
        let era = era.transpose()?.map(Into::into);
        convert_charter(&folder.path().join("founding"))?;
        anyhow::Ok(handover.accept(&folder, era)?)
    };
    let path = options.folder.display();
    convert().with_context(|| format!("cannot convert {path} to format {FORMAT_VERSION}"))
}

fn is_previous(folder: &Path) -> bool {
    formats_of(folder).is_some_and(|it| PREVIOUS_FORMATS.contains(&it.oldest))
}

fn handover_in(folder: &Path) -> anyhow::Result<Option<Handover>> {
    Ok(Handover::read(folder)?.filter(|it| it.format == FORMAT_VERSION))
}

/// The founding's number is the hash of the charter as it was first encoded, so the new charter states it.
fn convert_charter(path: &Path) -> anyhow::Result<()> {
    let text = sealed::read_doubled(path)?.unwrap_or_default();
    let field = |name| text.lines().find_map(|line| line.strip_prefix(name));
    let Some((founding, line)) = field("founding: ").zip(field("genesis: ")) else { return Ok(()) };
    let encoded = BASE64.decode(line)?;
    if codec::decode::<u32>(&encoded)? == FORMAT_VERSION {
        return Ok(());
    }
    let old: types::Genesis = codec::decode(&encoded)?;
    let genesis = codec::encode(&old.into_present(u64::from_str_radix(founding, 16)?));
    Ok(sealed::write_doubled(path, &text.replace(line, &BASE64.encode(genesis)))?)
}
