//! The file that describes a cluster. Every node reads its own copy, and the copies must agree.
//!
//! A [`ClusterFile`] that was loaded or generated is whole: it lists each node of its topology
//! exactly once, and no address twice. After a resize it may list other nodes. A node that has been added
//! [claims](crate::membership) its name, so no other node's file need list it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    ops::RangeInclusive,
    os::unix::fs::{MetadataExt, chown},
    path::{Path, PathBuf},
    time::Duration,
};

use lockstep_membership::founding::Founding;
use lockstep_model::{
    Allowance, LaneId, Memory, NodeId, Settings, Slot, Topology, Zone,
    era::{Era, MAX_LANES},
    text,
    tuning::Tuning,
};
use lockstep_storage::files;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// Keeps the nodes and folders of different clusters apart.
    pub id: String,
    /// The pin: which founding this file belongs to. No node runs its core without it.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "pin")]
    pub founding: Option<Founding>,
    /// How many the cluster was founded with. Its configuration says how many it has now.
    pub partitions: u16,
    /// The size that `lockstep resize` last aimed at. With it, the file may list other nodes than the founders.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resized_to: Option<u16>,
    /// How many it was founded with.
    pub lanes: u16,
    /// Set by a running node once the lanes have changed. It is kept in the node's folder, and not in the file.
    #[serde(skip)]
    pub era: Option<Era>,
    /// Set by a running node: its part of the [process's limit](crate::memory_limit). A default budget stays below it.
    #[serde(skip)]
    pub memory_limit_bytes: Option<u64>,
    #[serde(default)]
    pub settings: Overrides,
    #[serde(rename = "node")]
    pub nodes: Vec<NodeEntry>,
}

/// The settings that an operator may change. What is left out has its default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Overrides {
    pub epoch_interval_ms: Option<u64>,
    pub election_timeout_ms: Option<u64>,
    /// See [`Settings::home_zone`].
    pub home_zone: Option<u64>,
    /// Each node's memory budget. The default depends on the node's role.
    pub memory_mb: Option<u64>,
    /// A replica's cache of rows. It is a part of the budget, and enlarges a default budget.
    pub cache_mb: Option<u64>,
    pub checkpoint_interval_s: Option<u64>,
    /// Outcomes depend on it, so it cannot change once the cluster has started.
    pub request_ttl_s: Option<u64>,
    /// For how long the receipts of chosen ids are kept. By default that is for ever.
    pub receipt_retention_s: Option<u64>,
    /// While recording is on: for how long a replica keeps its change log, and how much of it at most.
    pub change_log_retention_s: Option<u64>,
    pub change_log_mb: Option<u64>,
    /// See [`Settings::disks_never_restored`].
    pub disks_never_restored: Option<bool>,
    /// Whether slots move away from an overloaded partition without an operator. By default they do.
    pub rebalance: Option<bool>,
    /// For experiments: an artificial one-way delay on every link between two nodes.
    pub link_delay_us: Option<u64>,
    /// For experiments: a further one on every link between two zones.
    pub zone_delay_us: Option<u64>,
}

impl Overrides {
    pub const MAX_LINK_DELAY_US: u64 = 1_000_000;

    /// Of the settings in which a cluster's nodes should agree. Machines may differ in memory and disk.
    pub fn digest(&self) -> u64 {
        let shared =
            Overrides { memory_mb: None, cache_mb: None, change_log_mb: None, ..self.clone() };
        let digest = lockstep_model::Digest::of(&[&lockstep_model::codec::encode(&shared)]);
        u32::from_le_bytes(*digest.0.first_chunk().expect("a digest is longer")).into()
    }

    /// The artificial delays within a zone and between zones, unless there is none.
    pub fn link_delays(&self) -> Option<[Duration; 2]> {
        let [all, further] = [self.link_delay_us, self.zone_delay_us].map(|it| it.unwrap_or(0));
        (all + further > 0).then_some([all, all + further].map(Duration::from_micros))
    }

    fn sequencer_memory(&self) -> Memory {
        Memory::of(self.memory_mb.map_or(Memory::SEQUENCER_DEFAULT_BYTES, mb_to_bytes))
    }

    /// The cache gives way to the loans of one transaction, so its room must hold the largest.
    fn replica_memory(&self, partitions: u16) -> Memory {
        let usual = Memory::of(self.memory_mb.map_or(Memory::REPLICA_DEFAULT_BYTES, mb_to_bytes));
        let chosen = self.cache_mb.map(mb_to_bytes);
        let loan_bytes = Allowance::max_lent_bytes(partitions.into());
        let room = chosen.unwrap_or(usual.cache_bytes).max(loan_bytes);
        let memory = match self.memory_mb {
            Some(_) => usual.with_cache(room),
            None => Memory::of(usual.budget_with_cache(room)).with_cache(room),
        };
        Memory { cache_bytes: chosen.unwrap_or(room), ..memory }
    }

    /// Checks that the budget is large enough for a node, for one transaction's loans, and for the
    /// cache if that is set too.
    pub fn check_memory(&self, partitions: u16) -> Result<(), String> {
        let min_mb = Memory::MIN_BUDGET_BYTES as u64 >> 20;
        within("the memory budget (`memory_mb`, --memory-mb)", self.memory_mb, min_mb..=1 << 22)?;
        within("`cache_mb`", self.cache_mb, 1..=1 << 20)?;
        let Some(memory_mb) = self.memory_mb else { return Ok(()) };
        let for_loans_mb = needed_mb(Allowance::max_lent_bytes(partitions.into()));
        if memory_mb < for_loans_mb {
            return Err(format!(
                "the rows that one transaction can borrow from {partitions} partitions do not fit in \
                 a memory budget of {memory_mb} MB: raise `memory_mb` to at least {for_loans_mb}"
            ));
        }
        let cache_mb = self.cache_mb.unwrap_or(0);
        let for_cache_mb = needed_mb(mb_to_bytes(cache_mb));
        if memory_mb < for_cache_mb {
            return Err(format!(
                "a cache of {cache_mb} MB does not fit in a memory budget of {memory_mb} MB: \
                 raise `memory_mb` to at least {for_cache_mb}, or lower `cache_mb`"
            ));
        }
        Ok(())
    }
}

/// The smallest budget whose cache has this much room.
fn needed_mb(room_bytes: usize) -> u64 {
    Memory::of(Memory::MIN_BUDGET_BYTES).budget_with_cache(room_bytes) as u64 >> 20
}

fn mb_to_bytes(mb: u64) -> usize {
    (mb << 20) as usize
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    #[serde(with = "node_name")]
    pub name: NodeId,
    /// `HOST:PORT` for clients: gRPC and HTTP.
    pub api: String,
    /// `HOST:PORT` for the other nodes.
    pub peer: String,
}

impl NodeEntry {
    /// A node that serves clients at `port` of `host`, and its peers at the next port. An IPv6
    /// address may come with its brackets or without.
    pub fn at(name: NodeId, host: &str, port: u32) -> Result<NodeEntry, String> {
        let host = if host.parse::<std::net::Ipv6Addr>().is_ok() {
            format!("[{host}]")
        } else {
            host.into()
        };
        let (api, peer) = (format!("{host}:{port}"), format!("{host}:{}", port + 1));
        check_address(name, &api).and(check_address(name, &peer))?;
        Ok(NodeEntry { name, api, peer })
    }

    pub fn api_port(&self) -> u16 {
        self.api.rsplit(':').next().and_then(|port| port.parse().ok()).expect("HOST:PORT")
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ClusterFileError {
    #[error("cannot {verb} the cluster file {path}: {cause}")]
    Io { verb: &'static str, path: PathBuf, cause: io::Error },
    #[error("{path} is not a valid cluster file: {problem}")]
    Invalid { path: PathBuf, problem: String },
    #[error("cannot lay out the cluster: {0}")]
    Layout(String),
}

impl ClusterFile {
    /// What the file is called in a cluster's folder.
    pub const NAME: &str = "cluster.toml";

    /// A new cluster on this machine's loopback. See [`ClusterFile::on_hosts`] for the ports.
    pub fn local(topology: Topology, base_port: u16) -> Result<ClusterFile, ClusterFileError> {
        ClusterFile::on_hosts(topology, &["127.0.0.1".into()], base_port)
    }

    /// A new cluster, dealt out over `hosts` in turn, sequencers first. Given three hosts or more,
    /// no two copies of anything share one. Each host's nodes take two ports each from `base_port`
    /// up, the API's first, so `seq-0-0` serves clients on `base_port`.
    pub fn on_hosts(
        topology: Topology,
        hosts: &[String],
        base_port: u16,
    ) -> Result<ClusterFile, ClusterFileError> {
        if hosts.is_empty() {
            return Err(ClusterFileError::Layout("name at least one host".into()));
        }
        let mut next_port = BTreeMap::new();
        let mut nodes = Vec::new();
        for (name, host) in topology.nodes().zip(hosts.iter().cycle()) {
            let port = next_port.entry(host).or_insert(u32::from(base_port));
            nodes.push(NodeEntry::at(name, host, *port).map_err(ClusterFileError::Layout)?);
            *port += 2;
        }
        let Topology { partitions, lanes } = topology;
        let id = format!("{:016x}", crate::entropy());
        let settings = Overrides::default();
        let file = ClusterFile {
            id,
            founding: None,
            partitions,
            resized_to: None,
            lanes,
            era: None,
            memory_limit_bytes: None,
            settings,
            nodes,
        };
        file.validate().map_err(ClusterFileError::Layout)?;
        Ok(file)
    }

    pub fn load(path: &Path) -> Result<ClusterFile, ClusterFileError> {
        let unreadable = |cause| ClusterFileError::Io { verb: "read", path: path.into(), cause };
        let invalid = |problem| ClusterFileError::Invalid { path: path.into(), problem };
        let text = fs::read(path).and_then(|saved| text::decode(&saved)).map_err(unreadable)?;
        ClusterFile::of_text(&text).map_err(invalid)
    }

    /// Writes the whole file or nothing, durably: without it the nodes' folders are of no use.
    pub fn save(&self, path: &Path) -> Result<(), ClusterFileError> {
        let invalid = |problem| ClusterFileError::Invalid { path: path.into(), problem };
        self.validate().map_err(invalid)?;
        let text = self.to_text();
        files::replace(&files::target_of(path), "tmp", files::USUAL_MODE, text.as_bytes())
            .map_err(|cause| ClusterFileError::Io { verb: "write", path: path.into(), cause })
    }

    /// The line that pins `founding`.
    pub fn pin_line(founding: Founding) -> String {
        format!("founding = \"{founding}\"")
    }

    /// Pins `founding` in the file at `path`, in place of any earlier pin.
    pub fn pin(path: &Path, founding: Founding) -> Result<(), ClusterFileError> {
        ClusterFile::edit(path, |document| {
            document["founding"] = toml_edit::value(founding.to_string());
        })
    }

    /// For a resize to `partitions`: lists these nodes, in place of any that had their names or one of their addresses.
    pub fn list(path: &Path, new: &[NodeEntry], partitions: u16) -> Result<(), ClusterFileError> {
        ClusterFile::edit(path, |document| {
            let listed = std::mem::take(&mut document["node"]);
            let mut nodes = listed.into_array_of_tables().unwrap_or_default();
            for node in new {
                let name = node.name.to_string();
                let fields = [("name", &*name), ("api", &node.api), ("peer", &node.peer)];
                let is_taken =
                    |item: &toml_edit::Item| fields.iter().any(|it| item.as_str() == Some(it.1));
                nodes.retain(|other| !other.iter().any(|(_, item)| is_taken(item)));
                nodes.push(fields.into_iter().collect());
            }
            document["node"] = nodes.into();
            document["resized_to"] = toml_edit::value(i64::from(partitions));
        })
    }

    /// Keeps the file's comments, its mode and any link to it. A valid file stays valid.
    fn edit(
        path: &Path,
        change: impl FnOnce(&mut toml_edit::DocumentMut),
    ) -> Result<(), ClusterFileError> {
        let write = || {
            let path = fs::canonicalize(path)?;
            let text = text::decode(&fs::read(&path)?)?;
            let mut document: toml_edit::DocumentMut = text.parse().map_err(io::Error::other)?;
            change(&mut document);
            if ClusterFile::of_text(&text).is_ok() {
                ClusterFile::of_text(&document.to_string()).map_err(io::Error::other)?;
            }
            // Several commands may write the same pin at once.
            let (old, draft) = (fs::metadata(&path)?, format!("{:x}.tmp", crate::entropy()));
            files::replace(&path, &draft, old.mode(), document.to_string().as_bytes())?;
            // Only root can give a file away, and only then could its owner be locked out.
            _ = chown(&path, Some(old.uid()), Some(old.gid()));
            fs::set_permissions(&path, old.permissions())
        };
        write().map_err(|cause| ClusterFileError::Io { verb: "write", path: path.into(), cause })
    }

    /// The most that the file knows the cluster to have, or to have had at its founding.
    pub fn most_partitions(&self) -> u16 {
        self.partitions.max(self.resized_to.unwrap_or(0))
    }

    pub fn to_text(&self) -> String {
        toml::to_string(self).expect("every field is plain TOML")
    }

    pub fn of_text(text: &str) -> Result<ClusterFile, String> {
        let file: ClusterFile = toml::from_str(text).map_err(|error| explain(&error))?;
        file.validate().map(|()| file)
    }

    /// That with which the present era began.
    pub fn topology(&self) -> Topology {
        self.era.as_ref().map_or(self.founding_topology(), Era::topology)
    }

    pub fn era_number(&self) -> u32 {
        self.era.as_ref().map_or(0, Era::number)
    }

    pub fn founding_topology(&self) -> Topology {
        Topology { partitions: self.partitions, lanes: self.lanes }
    }

    pub fn node(&self, name: NodeId) -> Option<&NodeEntry> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// The settings with which one node runs. They differ between the roles only in `memory`.
    pub fn settings_of(&self, name: NodeId) -> Settings {
        match name {
            NodeId::Sequencer(..) => {
                let memory = self.fitted(Overrides::sequencer_memory);
                Settings {
                    memory: memory.with_wards(self.topology().deputies()),
                    ..self.settings()
                }
            }
            NodeId::Replica(..) => self.settings(),
        }
    }

    /// Lowers a default budget to seven eighths of the limit, but not below what a chosen one must have. The kernel
    /// charges socket buffers and unwritten pages to the same limit.
    fn fitted(&self, divide: impl Fn(&Overrides) -> Memory) -> Memory {
        let usual = divide(&self.settings);
        let (None, Some(limit_bytes)) = (self.settings.memory_mb, self.memory_limit_bytes) else {
            return usual;
        };
        let loan_bytes = Allowance::max_lent_bytes(self.most_partitions().into());
        let room_bytes = self.settings.cache_mb.map_or(0, mb_to_bytes).max(loan_bytes);
        let memory_mb = ((limit_bytes >> 20) * 7 / 8).max(needed_mb(room_bytes));
        if mb_to_bytes(memory_mb) >= usual.budget_bytes {
            return usual;
        }
        divide(&Overrides { memory_mb: Some(memory_mb), ..self.settings.clone() })
    }

    /// The protocol's timers and limits on one node.
    pub fn protocol_tuning(&self, name: NodeId) -> Tuning {
        Tuning::derive(&self.settings_of(name)).expect("the settings have been validated")
    }

    /// The protocol's settings, with this file's changes. The memory is that of a replica.
    pub fn settings(&self) -> Settings {
        let (overrides, default) = (&self.settings, Settings::default());
        let millis = |value: Option<u64>, default| value.map_or(default, Duration::from_millis);
        let seconds = |value: Option<u64>, default| value.map_or(default, Duration::from_secs);
        let epoch_interval = millis(overrides.epoch_interval_ms, default.epoch_interval);
        // The replay window bounds the logs, so longer epochs must not make it last longer.
        let epoch_share = default.epoch_interval.div_duration_f64(epoch_interval).min(1.0);
        Settings {
            epoch_interval,
            replay_epochs: (default.replay_epochs as f64 * epoch_share) as u64,
            election_timeout: millis(overrides.election_timeout_ms, default.election_timeout),
            home_zone: overrides.home_zone.map_or(default.home_zone, |it| Zone(it as u8)),
            checkpoint_interval: seconds(
                overrides.checkpoint_interval_s,
                default.checkpoint_interval,
            ),
            request_ttl: seconds(overrides.request_ttl_s, default.request_ttl),
            change_log_retention: seconds(
                overrides.change_log_retention_s,
                default.change_log_retention,
            ),
            change_log_bytes: overrides
                .change_log_mb
                .map_or(default.change_log_bytes, |mb| mb << 20),
            receipt_retention: overrides.receipt_retention_s.map(Duration::from_secs),
            disks_never_restored: overrides
                .disks_never_restored
                .unwrap_or(default.disks_never_restored),
            balancing: default.balancing.filter(|_| overrides.rebalance != Some(false)),
            memory: self.fitted(|it| it.replica_memory(self.most_partitions())),
            ..default
        }
    }

    fn validate(&self) -> Result<(), String> {
        within("the length of `id`", Some(self.id.len() as u64), 1..=64)?;
        within("`partitions`", Some(self.partitions.into()), 1..=Slot::COUNT.into())?;
        within("`lanes`", Some(self.lanes.into()), 1..=MAX_LANES.into())?;
        let overrides = &self.settings;
        within("`epoch_interval_ms`", overrides.epoch_interval_ms, 1..=1000)?;
        within("`election_timeout_ms`", overrides.election_timeout_ms, 10..=60_000)?;
        within("`home_zone`", overrides.home_zone, 0..=2)?;
        within("`link_delay_us`", overrides.link_delay_us, 0..=Overrides::MAX_LINK_DELAY_US)?;
        within("`zone_delay_us`", overrides.zone_delay_us, 0..=Overrides::MAX_LINK_DELAY_US)?;
        overrides.check_memory(self.most_partitions())?;
        Tuning::derive(&self.settings()).map_err(|broken| broken.to_string())?;
        within("`checkpoint_interval_s`", overrides.checkpoint_interval_s, 1..=3600)?;
        within("`request_ttl_s`", overrides.request_ttl_s, 1..=7 * 86_400)?;
        let retentions = self.settings().request_ttl.as_secs()..=100 * 365 * 86_400;
        within("`change_log_retention_s`", overrides.change_log_retention_s, 1..=90 * 86_400)?;
        within("`change_log_mb`", overrides.change_log_mb, 1..=1 << 20)?;
        within("`receipt_retention_s`", overrides.receipt_retention_s, retentions)?;

        let may_come_or_go = |name: &NodeId| {
            self.resized_to.is_some() && !matches!(name, NodeId::Sequencer(LaneId(0), _))
        };
        let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for NodeEntry { name, api, peer } in &self.nodes {
            if !self.topology().contains(*name) && !may_come_or_go(name) {
                return Err(format!(
                    "there is no {name} among {} partitions and {} lanes: numbers start at 0",
                    self.partitions, self.lanes
                ));
            }
            if !names.insert(name) {
                return Err(format!("{name} is listed twice"));
            }
            for address in [api, peer] {
                check_address(*name, address)?;
                if !addresses.insert(address) {
                    return Err(format!("the address `{address}` of {name} is used twice"));
                }
            }
        }
        match self.topology().nodes().find(|name| !names.contains(name) && !may_come_or_go(name)) {
            Some(name) => Err(format!("{name} is missing: add a [[node]] for it")),
            None => Ok(()),
        }
    }
}

/// A pin that was appended to the file has become a part of its last table.
fn explain(error: &toml::de::Error) -> String {
    match error.message().starts_with("unknown field `founding`") {
        true => "move the line `founding = ...` to the top of the file".into(),
        false => error.to_string(),
    }
}

fn check_address(name: NodeId, address: &str) -> Result<(), String> {
    is_host_and_port(address).then_some(()).ok_or_else(|| {
        format!("the address `{address}` of {name} is not HOST:PORT with a port of 1-65535")
    })
}

fn is_host_and_port(address: &str) -> bool {
    let Some((host, port)) = address.rsplit_once(':') else { return false };
    let name = |c: char| c.is_ascii_alphanumeric() || ".-_".contains(c);
    address.parse::<std::net::SocketAddr>().is_ok_and(|literal| literal.port() > 0)
        || (!host.is_empty() && host.chars().all(name) && port.parse().is_ok_and(|p: u16| p > 0))
}

fn within(what: &str, value: Option<u64>, range: RangeInclusive<u64>) -> Result<(), String> {
    match value.filter(|value| !range.contains(value)) {
        Some(value) => {
            Err(format!("{what} must be {} to {}, not {value}", range.start(), range.end()))
        }
        None => Ok(()),
    }
}

mod pin {
    use lockstep_membership::founding::Founding;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub fn serialize<S: Serializer>(pin: &Option<Founding>, to: S) -> Result<S::Ok, S::Error> {
        pin.map(|founding| founding.to_string()).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Founding>, D::Error> {
        let hex = String::deserialize(from)?;
        let founding = hex.parse().ok().filter(|_| hex.len() == 16);
        let advice = "`founding` must be the 16 hex digits that `lockstep init` printed";
        founding.map(Some).ok_or_else(|| D::Error::custom(advice))
    }
}

mod node_name {
    use lockstep_model::NodeId;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(name: &NodeId, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(name)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<NodeId, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL: Topology = Topology { partitions: 2, lanes: 1 };

    #[test]
    fn a_node_gets_only_an_address_that_clients_can_read() {
        let at = |host| NodeEntry::at("rep-0-0".parse().unwrap(), host, 7400).map(|node| node.api);
        for host in ["::1", "[::1]"] {
            assert_eq!(at(host).unwrap(), "[::1]:7400");
        }
        for host in ["fe80::1%eth0", "b7:7400", "http://b7", ""] {
            assert!(at(host).is_err(), "{host}");
        }
    }

    #[test]
    fn a_saved_file_loads_the_same_with_its_settings() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(ClusterFile::NAME);
        let mut file = ClusterFile::local(SMALL, 7000).unwrap();
        file.settings.cache_mb = Some(3);
        file.save(&path).unwrap();

        let loaded = ClusterFile::load(&path).unwrap();
        assert_eq!(loaded, file);
        assert_eq!(loaded.nodes[0].api, "127.0.0.1:7000");
        assert_eq!(loaded.settings().memory.cache_bytes, 3 << 20);
    }

    #[test]
    fn a_pin_keeps_the_files_comments_and_links() {
        let folder = tempfile::tempdir().unwrap();
        let [path, link] = ["real.toml", "link.toml"].map(|name| folder.path().join(name));
        let file = ClusterFile::local(SMALL, 7000).unwrap();
        let text = format!("\u{feff}# Ours.\n{}", toml::to_string(&file).unwrap());
        fs::write(&path, text.replace('\n', "\r\n")).unwrap();
        std::os::unix::fs::symlink(&path, &link).unwrap();
        for founding in ["00c0ffee00c0ffee", "decafdecafdecaf0"].map(|it| it.parse().unwrap()) {
            ClusterFile::pin(&link, founding).unwrap();
            let pinned = ClusterFile { founding: Some(founding), ..file.clone() };
            assert_eq!(ClusterFile::load(&path).unwrap(), pinned);
            let text = fs::read_to_string(&path).unwrap();
            assert!(text.contains("# Ours.") && text.contains(&ClusterFile::pin_line(founding)));
        }
    }

    #[test]
    fn a_large_cache_enlarges_a_default_budget_and_takes_from_a_chosen_one() {
        let mut file = ClusterFile::local(SMALL, 7000).unwrap();
        let mut memory = |name: &str, memory_mb, cache_mb| {
            file.settings = Overrides { memory_mb, cache_mb, ..Overrides::default() };
            let memory = file.settings_of(name.parse().unwrap()).memory;
            [memory.budget_bytes, memory.cache_bytes, memory.sent_log_bytes]
                .map(|bytes| bytes >> 20)
        };
        assert_eq!(memory("rep-0-0", None, None), [4096, 512, 256]);
        assert_eq!(memory("rep-0-0", None, Some(2048)), [5632, 2048, 256]);
        assert_eq!(memory("rep-0-0", Some(4096), Some(2304)), [4096, 2304, 128]);
        assert_eq!(memory("rep-0-0", Some(4096), Some(1)), [4096, 1, 256]);
        assert_eq!(memory("seq-0-0", None, Some(2048))[0], 8192);
        assert_eq!(memory("seq-0-0", Some(512), None)[0], 512);
    }

    #[test]
    fn a_default_budget_shrinks_to_the_limit_and_a_chosen_one_stays() {
        let budgets_mb = |partitions, limit_mb: u64, memory_mb, cache_mb| {
            let mut file = ClusterFile::local(Topology { partitions, lanes: 1 }, 7000).unwrap();
            file.settings = Overrides { memory_mb, cache_mb, ..Overrides::default() };
            file.memory_limit_bytes = Some(limit_mb << 20);
            ["rep-0-0", "seq-0-0"]
                .map(|name| file.settings_of(name.parse().unwrap()).memory.budget_bytes >> 20)
        };
        assert_eq!(budgets_mb(1, 65_536, None, None), [4096, 8192]);
        assert_eq!(budgets_mb(1, 8192, None, None), [4096, 7168]);
        assert_eq!(budgets_mb(1, 1024, None, None), [896, 896]);
        assert_eq!(budgets_mb(1, 256, None, None), [512, 512]);
        assert_eq!(budgets_mb(200, 256, None, None), [648, 648]);
        assert_eq!(budgets_mb(1, 1024, None, Some(2048))[0], 2496);
        assert_eq!(budgets_mb(1, 1024, Some(4096), None), [4096, 4096]);
    }

    #[test]
    fn a_budget_has_room_for_what_one_transaction_can_borrow_from_every_partition() {
        let mut file = ClusterFile::local(Topology { partitions: 200, lanes: 10 }, 7000).unwrap();
        let mut memory = |memory_mb, cache_mb| {
            file.settings = Overrides { memory_mb, cache_mb, ..Overrides::default() };
            file.validate()?;
            let Memory { cache_bytes, record_bytes, .. } = file.settings().memory;
            Ok::<_, String>([cache_bytes >> 20, record_bytes >> 20])
        };
        assert!(memory(Some(647), None).unwrap_err().contains("at least 648"));
        assert_eq!(memory(Some(648), None), Ok([200, 160]));
        assert_eq!(memory(Some(648), Some(1)), Ok([1, 160]));
        assert_eq!(memory(None, None), Ok([512, 1280]));
    }

    #[test]
    fn the_copies_of_a_group_are_on_different_hosts() {
        let hosts = ["a", "b", "c", "d"].map(String::from);
        let file = ClusterFile::on_hosts(SMALL, &hosts, 7000).unwrap();
        for group in file.nodes.chunks(3) {
            assert_eq!(group.iter().map(|node| &node.api[..1]).collect::<BTreeSet<_>>().len(), 3);
        }
    }

    #[test]
    fn a_cluster_that_runs_out_of_ports_is_refused() {
        let error = ClusterFile::local(SMALL, 65_530).unwrap_err().to_string();
        assert!(error.contains("65536"), "{error}");
    }

    #[test]
    fn each_mistake_in_a_file_is_named() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(ClusterFile::NAME);
        let good = toml::to_string(&ClusterFile::local(SMALL, 7000).unwrap()).unwrap();
        for (from, to, complaint) in [
            ("lanes = 1", "lanes = 0", "`lanes` must be 1 to"),
            ("lanes = 1", "lanes = 2", "seq-1-0 is missing"),
            ("partitions = 2", "partitions = 1", "there is no rep-1-0"),
            ("[settings]", "[settings]\ncache = 1", "unknown field `cache`"),
            ("[settings]", "[settings]\nmemory_mb = 511", "must be 512 to"),
            ("[settings]", "[settings]\nmemory_mb = 600\ncache_mb = 200", "at least 648"),
            ("[settings]", "[settings]\nfounding = \"00\"", "to the top of the file"),
            ("lanes = 1", "lanes = 1\nfounding = \"c0ffee\"", "16 hex digits"),
            ("rep-1-2", "rep-1-1", "rep-1-1 is listed twice"),
            ("rep-1-2", "replica", "not a node name"),
            (":7001", ":7000", "used twice"),
            (":7001", "", "not HOST:PORT"),
        ] {
            fs::write(&path, good.replace(from, to)).unwrap();
            let error = ClusterFile::load(&path).unwrap_err().to_string();
            assert!(error.contains(complaint), "{error}");
        }
    }
}
