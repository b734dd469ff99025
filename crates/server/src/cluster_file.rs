//! The file that describes a cluster. Every node reads its own copy, and the copies must agree.
//!
//! A [`ClusterFile`] that was loaded or generated is whole: it lists each node of its topology
//! exactly once, and no address twice.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    time::Duration,
};

use lockstep_model::{Memory, NodeId, Settings, Slot, Topology};
use lockstep_storage::files;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// Keeps the nodes and folders of different clusters apart.
    pub id: String,
    pub partitions: u16,
    pub lanes: u16,
    #[serde(default)]
    pub settings: Tuning,
    #[serde(rename = "node")]
    pub nodes: Vec<NodeEntry>,
}

/// The settings that an operator may change. What is left out has its default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tuning {
    pub epoch_interval_ms: Option<u64>,
    pub election_timeout_ms: Option<u64>,
    pub cache_mb: Option<u64>,
    pub checkpoint_interval_s: Option<u64>,
    /// Outcomes depend on it, so it cannot change once the cluster has started.
    pub request_ttl_s: Option<u64>,
    /// See [`Settings::disks_never_restored`].
    pub disks_never_restored: Option<bool>,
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
            let (api, peer) = (format!("{host}:{port}"), format!("{host}:{}", *port + 1));
            nodes.push(NodeEntry { name, api, peer });
            *port += 2;
        }
        let Topology { partitions, lanes } = topology;
        let id = format!("{:016x}", crate::entropy());
        let file = ClusterFile { id, partitions, lanes, settings: Tuning::default(), nodes };
        file.validate().map_err(ClusterFileError::Layout)?;
        Ok(file)
    }

    pub fn load(path: &Path) -> Result<ClusterFile, ClusterFileError> {
        let unreadable = |cause| ClusterFileError::Io { verb: "read", path: path.into(), cause };
        let invalid = |problem| ClusterFileError::Invalid { path: path.into(), problem };
        let text = fs::read_to_string(path).map_err(unreadable)?;
        let file: ClusterFile = toml::from_str(&text).map_err(|e| invalid(e.to_string()))?;
        file.validate().map_err(invalid)?;
        Ok(file)
    }

    /// Writes the whole file or nothing, durably: without it the nodes' folders are of no use.
    pub fn save(&self, path: &Path) -> Result<(), ClusterFileError> {
        let invalid = |problem| ClusterFileError::Invalid { path: path.into(), problem };
        self.validate().map_err(invalid)?;
        let text = toml::to_string(self).expect("every field is plain TOML");
        files::replace(path, "tmp", files::USUAL_MODE, text.as_bytes())
            .map_err(|cause| ClusterFileError::Io { verb: "write", path: path.into(), cause })
    }

    pub fn topology(&self) -> Topology {
        Topology { partitions: self.partitions, lanes: self.lanes }
    }

    pub fn node(&self, name: NodeId) -> Option<&NodeEntry> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// The protocol's settings, with this file's changes.
    pub fn settings(&self) -> Settings {
        let (tuning, default) = (&self.settings, Settings::default());
        let millis = |value: Option<u64>, default| value.map_or(default, Duration::from_millis);
        let seconds = |value: Option<u64>, default| value.map_or(default, Duration::from_secs);
        Settings {
            epoch_interval: millis(tuning.epoch_interval_ms, default.epoch_interval),
            election_timeout: millis(tuning.election_timeout_ms, default.election_timeout),
            checkpoint_interval: seconds(tuning.checkpoint_interval_s, default.checkpoint_interval),
            request_ttl: seconds(tuning.request_ttl_s, default.request_ttl),
            disks_never_restored: tuning
                .disks_never_restored
                .unwrap_or(default.disks_never_restored),
            memory: Memory {
                cache_bytes: tuning
                    .cache_mb
                    .map_or(default.memory.cache_bytes, |mb| (mb << 20) as usize),
                ..default.memory
            },
            ..default
        }
    }

    fn validate(&self) -> Result<(), String> {
        within("the length of `id`", Some(self.id.len() as u64), 1..=64)?;
        within("`partitions`", Some(self.partitions.into()), 1..=Slot::COUNT.into())?;
        within("`lanes`", Some(self.lanes.into()), 1..=256)?;
        let tuning = &self.settings;
        within("`epoch_interval_ms`", tuning.epoch_interval_ms, 1..=1000)?;
        within("`election_timeout_ms`", tuning.election_timeout_ms, 10..=60_000)?;
        within("`cache_mb`", tuning.cache_mb, 1..=1 << 20)?;
        within("`checkpoint_interval_s`", tuning.checkpoint_interval_s, 1..=3600)?;
        within("`request_ttl_s`", tuning.request_ttl_s, 1..=7 * 86_400)?;

        let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for NodeEntry { name, api, peer } in &self.nodes {
            if !self.topology().contains(*name) {
                return Err(format!(
                    "there is no {name} among {} partitions and {} lanes: numbers start at 0",
                    self.partitions, self.lanes
                ));
            }
            if !names.insert(name) {
                return Err(format!("{name} is listed twice"));
            }
            for address in [api, peer] {
                if !is_host_and_port(address) {
                    return Err(format!(
                        "the address `{address}` of {name} is not HOST:PORT with a port of 1-65535"
                    ));
                }
                if !addresses.insert(address) {
                    return Err(format!("the address `{address}` of {name} is used twice"));
                }
            }
        }
        match self.topology().nodes().find(|name| !names.contains(name)) {
            Some(name) => Err(format!("{name} is missing: add a [[node]] for it")),
            None => Ok(()),
        }
    }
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
