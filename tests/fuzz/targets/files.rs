//! The small text files: any bytes as a cluster file, and as a folder's identity or membership record, with a
//! sound checksum and without.

#![no_main]

use std::{fs, sync::LazyLock, time::Duration};

use lockstep_model::Topology;
use lockstep_node::{NodeOptions, Protection, claimed_address};
use lockstep_platform::ClusterFile;
use lockstep_storage::{Folder, Identity, sealed};
use tempfile::TempDir;

static FOLDER: LazyLock<TempDir> = LazyLock::new(|| TempDir::new().unwrap());

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (folder, path) = (FOLDER.path(), FOLDER.path().join(ClusterFile::NAME));
    fs::write(&path, bytes).unwrap();
    if let Ok(file) = ClusterFile::load(&path) {
        file.settings();
        assert!(file.nodes.iter().all(|node| node.api_port() > 0));
        file.save(&path).unwrap();
        assert_eq!(ClusterFile::load(&path).unwrap(), file);
    }

    for name in ["identity", "membership"] {
        match str::from_utf8(bytes) {
            Ok(text) if !text.contains("checksum") => sealed::write(&folder.join(name), text),
            _ => fs::write(folder.join(name), bytes),
        }
        .unwrap();
    }
    let (cluster, node, request_ttl) = ("a".into(), "rep-0-0".into(), Duration::from_secs(600));
    _ = Folder::check(folder, &Identity { cluster, node, partitions: 1, lanes: 1, request_ttl });
    let name = "rep-0-0".parse().unwrap();
    let cluster = ClusterFile::local(Topology { partitions: 1, lanes: 1 }, 7400).unwrap();
    _ = claimed_address(&cluster, &NodeOptions::new(name, folder.into(), Protection::Loopback));
});
