//! A copy of a node's folder is not the node, and a cluster or a single node can still be moved.

use std::{collections::BTreeMap, fs, process::Command};

use lockstep_model::Topology;
use lockstep_platform::{ClusterFile, NodeEntry};

use crate::harness::{Running, Site, eventually};

const ALL: [&str; 6] = ["seq-0-0", "seq-0-1", "seq-0-2", "rep-0-0", "rep-0-1", "rep-0-2"];
const REPLACED: &str = "seq-0-2";

/// The cluster in the folder `shop` is on host 1, but for `REPLACED`, which host 2 has taken over.
struct Drill {
    nodes: BTreeMap<(&'static str, &'static str), Running>,
    site: Site,
}

impl Drill {
    /// The folder `copy` is a cold copy from when the sword was Alice's. It is now Bob's.
    fn new() -> Drill {
        let mut drill = Drill { nodes: BTreeMap::new(), site: Site::new() };
        fs::create_dir(drill.site.path("shop")).unwrap();
        let file = ClusterFile::local(Topology { lanes: 1, partitions: 1 }, drill.site.port);
        file.unwrap().save(&drill.site.path("shop/cluster.toml")).unwrap();
        drill.start("shop", &ALL);
        drill.site.expect(0, "init");
        drill.replace("shop", REPLACED, 2);
        drill.put(1, "alice");
        drill.nodes.clear();
        let copied = Command::new("cp")
            .args(["-a", "shop", "copy"])
            .current_dir(drill.site.path(""))
            .status();
        assert!(copied.unwrap().success());
        drill.start("shop", &ALL);
        drill.put(1, "bob");
        drill
    }

    fn start(&mut self, dir: &'static str, names: &[&'static str]) {
        for name in names {
            self.nodes.remove(&(dir, name));
            self.nodes
                .insert((dir, name), self.site.spawn(&format!("node --dir {dir} --name {name}")));
        }
    }

    fn replace(&mut self, dir: &'static str, name: &'static str, host: u8) {
        self.nodes.remove(&(dir, name));
        let line = format!("replace {name} --host 127.0.0.{host} --dir {dir}");
        self.nodes.insert((dir, name), self.site.spawn(&line));
        self.await_report(host, name, "\"serving\":true");
    }

    /// Gives these nodes another host in a folder's cluster file.
    fn list(&self, dir: &str, names: &[&str], host: u8) {
        let path = self.site.path(dir).join(ClusterFile::NAME);
        let mut file = ClusterFile::load(&path).unwrap();
        for node in file.nodes.iter_mut().filter(|it| names.contains(&&*it.name.to_string())) {
            *node = NodeEntry::at(node.name, &format!("127.0.0.{host}"), node.api_port().into())
                .unwrap();
        }
        file.save(&path).unwrap();
    }

    fn address(&self, host: u8, name: &str) -> String {
        let port = self.site.port + 2 * ALL.iter().position(|it| *it == name).unwrap() as u16;
        format!("127.0.0.{host}:{port}")
    }

    /// What a command prints, if it succeeds through that node on that host.
    fn ask(&self, host: u8, name: &str, line: &str) -> Option<String> {
        let line = format!("{line} --endpoint {}", self.address(host, name));
        let output = self.site.command(&line).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap().trim().into())
    }

    fn put(&self, host: u8, owner: &str) {
        eventually(|| self.ask(host, ALL[0], &format!("put sword {owner}")).is_some());
    }

    fn owner(&self, host: u8) -> String {
        let mut owner = None;
        eventually(|| owner.insert(self.ask(host, ALL[0], "get sword")).is_some());
        owner.flatten().unwrap()
    }

    #[track_caller]
    fn await_report(&self, host: u8, name: &str, words: &str) {
        eventually(|| {
            let status = self.ask(host, name, "status --json").unwrap_or_default();
            let status: serde_json::Value = serde_json::from_str(&status).unwrap_or_default();
            let mut nodes = status["nodes"].as_array().into_iter().flatten();
            nodes.any(|node| node["name"] == name && node.to_string().contains(words))
        });
    }

    /// Also after a restart, for which the sequencers need their notes or each other.
    fn assert_unharmed(&mut self) {
        self.start("shop", &ALL);
        assert_eq!(self.owner(1), "bob");
        self.await_report(2, REPLACED, "\"serving\":true");
        self.site.expect(0, "verify --timeout 120");
    }
}

impl Drop for Drill {
    fn drop(&mut self) {
        self.nodes.clear();
        let id = ClusterFile::load(&self.site.path("shop/cluster.toml")).unwrap().id;
        let notes = fs::read_dir("/dev/shm").unwrap().flatten();
        let own = notes.filter(|it| it.file_name().to_string_lossy().contains(&id));
        own.for_each(|note| _ = fs::remove_file(note.path()));
    }
}

#[test]
fn a_copy_at_new_addresses_is_a_cluster_of_its_own_even_after_a_replacement() {
    let mut drill = Drill::new();
    drill.list("copy", &ALL, 3);
    drill.start("copy", &ALL);
    assert_eq!(drill.owner(3), "alice");
    drill.put(3, "carol");
    assert_eq!(drill.owner(1), "bob");

    // The claim does not reach the original, though the new machine's file lists one of its nodes.
    drill.list("copy", &["seq-0-1"], 1);
    drill.nodes.remove(&("copy", "rep-0-0"));
    fs::remove_dir_all(drill.site.path("copy/rep-0-0")).unwrap();
    drill.nodes.remove(&("shop", "seq-0-1"));
    drill.replace("copy", "rep-0-0", 4);
    drill.start("shop", &["seq-0-1"]);
    drill.await_report(4, "rep-0-0", "has run in a copy of the cluster");
    drill.await_report(1, "rep-0-0", "\"serving\":true");

    // The copies have not overwritten the notes, which a restart beside a dead peer needs.
    drill.nodes.remove(&("shop", REPLACED));
    drill.start("shop", &ALL[..2]);
    assert_eq!(drill.owner(1), "bob");
    drill.assert_unharmed();
    assert_eq!(drill.owner(3), "carol");
}

#[test]
fn a_copy_that_keeps_an_address_of_the_original_does_not_start() {
    let mut drill = Drill::new();
    for name in ["rep-0-0", "seq-0-0", REPLACED] {
        drill.list("copy", &[name], 3);
        drill.site.expect_error(&format!("node --dir copy --name {name}"), "may be a copy");
    }
    drill.list("copy", &ALL, 3);
    drill.list("copy", &[REPLACED], 2);
    drill.site.expect_error("node --dir copy --name seq-0-0", "keeps seq-0-2 at 127.0.0.2");
    drill.assert_unharmed();
}

#[test]
fn a_folder_that_has_run_in_a_copy_is_not_taken_back() {
    let mut drill = Drill::new();
    drill.list("copy", &ALL, 3);
    drill.start("copy", &ALL);
    drill.put(3, "carol");
    drill.nodes.retain(|(dir, name), _| *dir == "shop" && *name != "rep-0-1");
    let borrowed = "--cluster shop/cluster.toml --dir copy";
    drill.site.expect_error(
        &format!("replace rep-0-1 --host 127.0.0.4 {borrowed}"),
        "use an empty folder",
    );

    drill.list("shop", &[REPLACED], 2);
    let stray = drill.site.spawn(&format!("node --name rep-0-1 {borrowed}"));
    drill.await_report(1, "rep-0-1", "has run in a copy of the cluster");
    drill.site.expect_error("recover", "different copies");
    drop(stray);
    drill.assert_unharmed();
}

#[test]
fn one_node_moves_with_its_folder_and_then_the_whole_cluster_moves_there_and_back() {
    let mut drill = Drill::new();
    drill.list("shop", &["seq-0-1"], 3);
    drill.replace("shop", "seq-0-1", 3);
    for (host, owner) in [(4, "carol"), (1, "dave")] {
        let before = if host == 4 { "bob" } else { "carol" };
        drill.nodes.clear();
        drill.list("shop", &ALL, host);
        drill.start("shop", &ALL);
        assert_eq!(drill.owner(host), before);
        drill.put(host, owner);
        ALL.into_iter().for_each(|name| drill.await_report(host, name, "\"serving\":true"));
    }

    // An empty folder joins where the cluster now is.
    drill.nodes.remove(&("shop", "rep-0-0"));
    fs::remove_dir_all(drill.site.path("shop/rep-0-0")).unwrap();
    drill.start("shop", &["rep-0-0"]);
    drill.await_report(1, "rep-0-0", "\"serving\":true");
}

#[test]
fn a_remembered_sequencer_is_not_given_to_clients_until_it_accepts_the_node() {
    let mut drill = Drill::new();
    drill.nodes.clear();
    drill.start("shop", &["seq-0-0", "seq-0-1", "rep-0-0", "rep-0-1", "rep-0-2"]);
    assert_eq!(drill.owner(1), "bob");
    let lists_it = |drill: &Drill, name| {
        let status =
            drill.site.command("status --json --endpoint").arg(drill.address(1, name)).output();
        String::from_utf8(status.unwrap().stdout).unwrap().contains("127.0.0.2")
    };
    assert!(!lists_it(&drill, "seq-0-0") && !lists_it(&drill, "rep-0-0"));
    drill.start("shop", &[REPLACED]);
    eventually(|| lists_it(&drill, "seq-0-0") && lists_it(&drill, "rep-0-0"));

    // While it is hidden, its successor must still get a higher number.
    drill.nodes.clear();
    fs::remove_dir_all(drill.site.path("shop").join(REPLACED)).unwrap();
    drill.start("shop", &["seq-0-0", "seq-0-1", "rep-0-0", "rep-0-1", "rep-0-2"]);
    assert_eq!(drill.owner(1), "bob");
    drill.replace("shop", REPLACED, 3);
    let record = fs::read_to_string(drill.site.path("shop/seq-0-2/membership")).unwrap();
    assert!(record.contains("[mine]\nnumber = 2"), "{record}");
}
