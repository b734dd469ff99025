//! The small files of a node's folder, and the cluster file that an old program is given.

use std::{fs, io, path::Path};

use anyhow::{Context, bail};
use base64::{Engine, prelude::BASE64_STANDARD as BASE64};
use lockstep_storage::files;
use serde::{Deserialize, Serialize};

use super::{Format, seal, unseal};

/// What an old node keeps in its folder, besides `identity` and the stores that it has set aside.
pub const NODE_FILES: [&str; 6] =
    ["data", "founding", "membership", "registrar", "roster", "tokens.json"];

const DAMAGED_CHARTER: &str = "its file `founding` is damaged";

/// Whose folder it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub format: Format,
    pub cluster: String,
    pub node: String,
    pub partitions: u16,
    pub lanes: u16,
    pub request_ttl_ms: u128,
}

impl Identity {
    pub fn text(&self) -> String {
        let Identity { format, cluster, node, partitions, lanes, request_ttl_ms } = self;
        format!(
            "format version: {format}\ncluster: {}\nnode: {node}\nnumber of partitions: {partitions}\n\
             number of lanes: {lanes}\nrequest ttl: {request_ttl_ms} ms\n",
            cluster.escape_debug()
        )
    }

    pub fn write(&self, folder: &Path) -> io::Result<()> {
        fs::write(folder.join("identity"), seal(&self.text()))
    }
}

/// Which machine holds a name. It counts replacements, and has a random lot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    number: u32,
    lot: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    pub name: String,
    pub api: String,
    pub peer: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    pub incarnation: Incarnation,
    pub node: Addresses,
}

/// What a node knows of replaced machines. The live version still reads format 13's file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Membership {
    pub mine: Incarnation,
    pub replacements: Vec<Replacement>,
    /// From format 14 on.
    #[serde(skip_serializing)]
    pub layout: Option<Layout>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Layout {
    /// Every peer address that the node has had since the whole cluster last moved.
    pub own: Vec<String>,
}

impl Membership {
    fn file_name(format: Format) -> &'static str {
        if format == Format::V5 { "roster" } else { "membership" }
    }

    pub fn read(folder: &Path, format: Format) -> anyhow::Result<Membership> {
        let path = folder.join(Membership::file_name(format));
        let stored = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Default::default()),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let parsed = unseal(&stored).and_then(|text| toml::from_str(text).ok());
        parsed.with_context(|| format!("{} is damaged", path.display()))
    }

    pub fn write(&self, folder: &Path, format: Format) -> io::Result<()> {
        if self.replacements.is_empty() {
            return Ok(());
        }
        let text = seal(&toml::to_string(self).expect("it is plain TOML"));
        let path = folder.join(Membership::file_name(format));
        files::replace(&path, "new", files::USUAL_MODE, text.as_bytes())
    }
}

/// The settings that change what a node does while it finishes its log.
const SETTINGS: [&str; 6] = [
    "epoch_interval_ms",
    "election_timeout_ms",
    "memory_mb",
    "cache_mb",
    "request_ttl_s",
    "disks_never_restored",
];

/// Writes a cluster file that has a checkpoint taken every second.
pub fn write_cluster_file(
    path: &Path,
    identity: &Identity,
    founding: Option<u64>,
    settings: &impl Serialize,
    nodes: Vec<Addresses>,
) -> anyhow::Result<()> {
    #[derive(Serialize)]
    struct File<'a> {
        id: &'a str,
        partitions: u16,
        lanes: u16,
        founding: Option<String>,
        settings: toml::Table,
        node: Vec<Addresses>,
    }
    let mut settings = toml::Table::try_from(settings)?;
    settings.retain(|name, _| {
        SETTINGS.contains(&name) || name == "receipt_retention_s" && identity.format >= Format::V14
    });
    settings.insert("checkpoint_interval_s".into(), 1.into());
    let Identity { cluster: id, partitions, lanes, .. } = identity;
    let founding = founding.map(|it| format!("{it:016x}"));
    let file = File { id, partitions: *partitions, lanes: *lanes, founding, settings, node: nodes };
    Ok(fs::write(path, toml::to_string(&file)?)?)
}

/// The number by which cluster files and clients name the history, from format 14 on.
pub fn founding_of(folder: &Path) -> anyhow::Result<u64> {
    u64::from_str_radix(&charter_line(folder, "founding: ")?, 16).context(DAMAGED_CHARTER)
}

/// The key of the state hash, which has had one since format 13.
pub(super) fn hash_key(folder: &Path, format: Format) -> anyhow::Result<[u8; 32]> {
    let secret = if format == Format::V13 {
        let charter = charter_line(folder, "charter: ")?;
        let numbers = charter.split(' ').map(|hex| u64::from_str_radix(hex, 16));
        let numbers = numbers.collect::<Result<Vec<_>, _>>().unwrap_or_default();
        let [salt, founders @ ..] = &numbers[..] else { bail!(DAMAGED_CHARTER) };
        postcard::to_stdvec(&(salt, founders))?
    } else {
        let genesis = BASE64.decode(charter_line(folder, "genesis: ")?).unwrap_or_default();
        genesis.last_chunk::<32>().context(DAMAGED_CHARTER)?.to_vec()
    };
    Ok(blake3::derive_key("Lockstep state hash", &secret))
}

/// The file `founding` holds its text twice.
fn charter_line(folder: &Path, prefix: &str) -> anyhow::Result<String> {
    let stored = fs::read(folder.join("founding")).context("cannot read its file `founding`")?;
    let (first, second) = stored.split_at(stored.len() / 2);
    let mut lines = unseal(first).or(unseal(second)).unwrap_or_default().lines();
    Ok(lines.find_map(|line| line.strip_prefix(prefix)).context(DAMAGED_CHARTER)?.into())
}
