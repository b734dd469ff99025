//! A cluster is founded once: volumes that fail to mount, `lockstep init`, and a former cluster's nodes.

use std::{collections::BTreeMap, fs, time::Duration};

use lockstep_client::{Client, api};
use lockstep_model::Topology;
use lockstep_platform::ClusterFile;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Running, Site, eventually};

const SEQUENCERS: [&str; 3] = ["seq-0-0", "seq-0-1", "seq-0-2"];
const REPLICAS: [&str; 3] = ["rep-0-0", "rep-0-1", "rep-0-2"];
const ALL: [&str; 6] = ["seq-0-0", "seq-0-1", "seq-0-2", "rep-0-0", "rep-0-1", "rep-0-2"];

struct Cluster {
    nodes: BTreeMap<&'static str, Running>,
    file: ClusterFile,
    site: Site,
}

impl Cluster {
    /// Laid out, with no node running.
    fn planned() -> Cluster {
        Cluster::planned_as(Topology { lanes: 1, partitions: 1 })
    }

    fn planned_as(topology: Topology) -> Cluster {
        let site = Site::new();
        let file = ClusterFile::local(topology, site.port).unwrap();
        fs::create_dir(site.path("shop")).unwrap();
        file.save(&site.path("shop/cluster.toml")).unwrap();
        Cluster { nodes: BTreeMap::new(), file, site }
    }

    /// Founded, and the sword is Alice's.
    fn founded() -> Cluster {
        let mut cluster = Cluster::planned();
        cluster.found("alice");
        cluster
    }

    fn found(&mut self, owner: &str) {
        self.start(&ALL);
        self.site.expect(0, "init");
        eventually(|| self.succeeds(&format!("put sword {owner}")).is_some());
    }

    fn start(&mut self, names: &[&'static str]) {
        for name in names {
            self.nodes.insert(name, self.site.spawn(&format!("node --dir shop --name {name}")));
        }
    }

    /// Puts back the cluster file as it was before `init`.
    fn unpin(&self) {
        let file = ClusterFile { founding: None, ..self.file.clone() };
        file.save(&self.site.path("shop/cluster.toml")).unwrap();
    }

    /// Stops the nodes, and hides their folders. Of their machines only the cluster file is left.
    fn unmount(&mut self, names: &[&'static str]) {
        let kept = |name: &str| name == "cluster.toml" || name.contains('-');
        for entry in fs::read_dir(self.site.path("shop")).unwrap().map(Result::unwrap) {
            if !kept(entry.file_name().to_str().unwrap()) {
                fs::remove_dir_all(entry.path()).unwrap();
            }
        }
        for name in names {
            self.nodes.remove(name);
            fs::rename(self.site.path("shop").join(name), self.site.path(name)).unwrap();
        }
    }

    /// Restarts the nodes on the folders that were hidden.
    fn mount(&mut self, names: &[&'static str]) {
        for name in names {
            self.nodes.remove(name);
            fs::remove_dir_all(self.site.path("shop").join(name)).unwrap();
            fs::rename(self.site.path(name), self.site.path("shop").join(name)).unwrap();
        }
        self.start(names);
    }

    /// Gives the name to a new machine, which is at the `spare`th pair of free ports.
    fn replace(&mut self, name: &'static str, spare: u16) -> Running {
        self.nodes.remove(name);
        let port = self.site.port + 12 + 2 * spare;
        let new = self.site.spawn(&format!(
            "replace {name} --host 127.0.0.1 --port {port} --cluster shop/cluster.toml --dir new"
        ));
        self.await_report(name, "\"serving\":true");
        new
    }

    fn succeeds(&self, line: &str) -> Option<String> {
        let output = self.site.command(line).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap().trim().into())
    }

    fn owner(&self) -> String {
        let mut owner = None;
        eventually(|| owner.insert(self.succeeds("get sword")).is_some());
        owner.flatten().unwrap()
    }

    /// The node's entry in `status --json`, or null.
    fn report(&self, name: &str) -> Value {
        let status = self.succeeds("status --json").unwrap_or_default();
        let status: Value = serde_json::from_str(&status).unwrap_or_default();
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.find(|node| node["name"] == name).cloned().unwrap_or_default()
    }

    /// Waits until the node's report contains these words.
    #[track_caller]
    fn await_report(&self, name: &str, words: &str) {
        eventually(|| self.report(name).to_string().contains(words));
    }

    fn forget_notes(&self) {
        for name in SEQUENCERS {
            _ = fs::remove_file(format!("/dev/shm/lockstep-{}-{name}", self.file.id));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.nodes.clear();
        self.forget_notes();
    }
}

/// The nodes run on empty folders for a while. They must acknowledge nothing, and do no harm.
fn volumes_fail_to_mount(names: &[&'static str], note: &str) {
    let mut cluster = Cluster::founded();
    cluster.unmount(names);
    cluster.start(names);
    cluster.await_report(names[0], note);
    // Sequencers that have their disks may save a write, and the replicas run it once they can.
    if names != REPLICAS {
        assert_eq!(cluster.succeeds("put sword bob --timeout 1 --saved-only"), None);
    }
    assert_eq!(cluster.succeeds("get sword --timeout 1"), None);
    cluster.site.expect_error("init", "refusing to found the cluster again");
    cluster.mount(names);
    assert_eq!(cluster.owner(), "alice");
}

#[test]
fn sequencers_on_empty_folders_begin_no_second_history() {
    volumes_fail_to_mount(&SEQUENCERS, "shows that the cluster has a history");
}

#[test]
fn a_partition_on_empty_folders_waits_for_its_own_disks() {
    volumes_fail_to_mount(&REPLICAS, "shows that the cluster has a history");
}

#[test]
fn one_replica_that_has_its_disk_keeps_the_cluster_from_being_founded_again() {
    volumes_fail_to_mount(&ALL[..5], "shows that the cluster has a history");
}

#[test]
fn a_whole_cluster_on_empty_folders_waits_for_an_operator() {
    volumes_fail_to_mount(&ALL, "its cluster file pins founding");
}

/// Offers a node a charter that names every folder, as only `init` should. Returns whether it is taken.
fn offer_a_charter(cluster: &Cluster, name: &str) -> bool {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let timeout = Duration::from_secs(120);
        let client = Client::connect(&cluster.file.nodes[0].api).await.unwrap();
        let standings = client.standings(timeout).await.unwrap();
        let founders = standings.iter().map(|it| it.ticket).collect();
        let genesis = lockstep_model::codec::encode(&lockstep_model::Genesis::default());
        let charter = api::Charter { genesis, founders };
        client.offer_charter(name, charter, timeout).await.unwrap().is_some()
    })
}

/// As on new machines, which were given the cluster file but not their volumes.
#[test]
fn a_cluster_that_no_machine_remembers_is_not_founded_again() {
    let mut cluster = Cluster::founded();
    cluster.unmount(&ALL);
    cluster.forget_notes();
    cluster.start(&ALL);
    ALL.into_iter().for_each(|name| cluster.await_report(name, "its folder is empty"));
    assert_eq!(cluster.succeeds("init"), None, "a second history began");

    // Nor can a caller, whose token may have been revoked, do without the command.
    assert!(!offer_a_charter(&cluster, SEQUENCERS[0]));
    cluster.mount(&ALL);
    assert_eq!(cluster.owner(), "alice");
}

/// The new machines were given the file as it was before `init`. The operator has the present one.
#[test]
fn a_charter_that_the_cluster_file_does_not_pin_never_serves() {
    let mut cluster = Cluster::founded();
    fs::copy(cluster.site.path("shop/cluster.toml"), cluster.site.path("cluster.toml")).unwrap();
    cluster.unmount(&SEQUENCERS[..1]);
    cluster.unpin();
    cluster.start(&SEQUENCERS[..1]);
    cluster.await_report(SEQUENCERS[0], "pins no founding");
    assert!(offer_a_charter(&cluster, SEQUENCERS[0]));
    cluster.await_report(SEQUENCERS[0], "Put the line");

    fs::copy(cluster.site.path("cluster.toml"), cluster.site.path("shop/cluster.toml")).unwrap();
    cluster.await_report(SEQUENCERS[0], "\"serving\":true");
    assert_eq!(cluster.owner(), "alice");

    ALL.into_iter().for_each(|name| drop(cluster.nodes.remove(name)));
    ALL.into_iter().for_each(|it| fs::remove_dir_all(cluster.site.path("shop").join(it)).unwrap());
    cluster.unpin();
    cluster.start(&ALL);
    cluster.site.expect_error("init", "this cluster file pins founding");
}

#[test]
fn no_node_serves_until_the_line_that_init_prints_is_in_its_cluster_file() {
    let mut cluster = Cluster::planned();
    cluster.start(&ALL);
    fs::copy(cluster.site.path("shop/cluster.toml"), cluster.site.path("ours.toml")).unwrap();
    let said = cluster.site.expect(0, "init --cluster ours.toml").out;
    let line = said.lines().map(str::trim).find(|it| it.starts_with("founding = ")).unwrap();
    ALL.into_iter().for_each(|name| cluster.await_report(name, "Put the line"));
    assert_eq!(cluster.succeeds("put sword bob --timeout 1 --saved-only"), None);
    assert!(cluster.site.expect(0, "init --cluster ours.toml").out.contains(line));
    assert!(fs::read_to_string(cluster.site.path("ours.toml")).unwrap().contains(line));

    let path = cluster.site.path("shop/cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{text}{line}\n")).unwrap();
    cluster.await_report(ALL[0], "to the top of the file");
    fs::write(&path, format!("{line}\n{text}")).unwrap();
    eventually(|| cluster.succeeds("put sword alice").is_some());

    // A file that loses the line is noticed at the next start, and cannot claim a name.
    cluster.unpin();
    cluster.nodes.remove("rep-0-0");
    let replace = "replace rep-0-0 --host 127.0.0.1 --cluster shop/cluster.toml --dir new";
    cluster.site.expect_error(replace, line);
    cluster.start(&["rep-0-0"]);
    cluster.await_report("rep-0-0", "Put the line");
}

#[test]
fn a_cluster_that_is_built_again_as_init_advises_ignores_a_former_process_at_its_addresses() {
    let mut cluster = Cluster::founded();
    let (rest, forgotten) = ALL.split_at(5);
    cluster.unmount(rest);
    cluster.start(rest);
    cluster.site.expect_error("init", "remove the line `founding` from every cluster file");
    eventually(|| rest.iter().all(|name| cluster.site.path("shop").join(name).exists()));

    cluster.nodes.retain(|name, _| forgotten.contains(name));
    rest.iter().for_each(|name| fs::remove_dir_all(cluster.site.path("shop").join(name)).unwrap());
    cluster.unpin();
    cluster.start(rest);
    cluster.site.expect_error("init", "refusing to found the cluster again");

    cluster.unmount(forgotten);
    cluster.start(forgotten);
    cluster.site.expect(0, "init");
    eventually(|| cluster.succeeds("put shield bob").is_some());
    assert_ne!(cluster.succeeds("get sword").as_deref(), Some("alice"));
}

#[test]
fn up_founds_only_a_cluster_file_that_has_no_pin() {
    let mut cluster = Cluster::planned();
    fs::remove_dir_all(cluster.site.path("shop")).unwrap();
    assert!(cluster.site.up("up --dir shop --partitions 1 --port PORT").stop(Signal::TERM));
    cluster.file = ClusterFile::load(&cluster.site.path("shop/cluster.toml")).unwrap();
    cluster.unmount(&ALL);
    let up = cluster.site.spawn("up --dir shop");
    ALL.into_iter().for_each(|name| cluster.await_report(name, "its cluster file pins founding"));
    cluster.site.expect_error("init", "refusing to found the cluster again");
    assert!(up.stop(Signal::TERM));
}

#[test]
fn init_needs_every_node_and_may_race_with_itself() {
    let mut cluster = Cluster::planned();
    cluster.start(&ALL[..5]);
    ALL[..5].iter().for_each(|name| cluster.await_report(name, "lockstep init"));
    cluster.site.expect_error("init --timeout 0.1", "rep-0-2");

    let rivals = [(); 4].map(|()| cluster.site.spawn("init --json"));
    cluster.start(&["rep-0-2"]);
    let foundings = rivals.map(|mut rival| {
        let said: Value = serde_json::from_reader(rival.0.stdout.take().unwrap()).unwrap();
        said["founding"].clone()
    });
    let again = cluster.site.json(0, "init");
    assert!(foundings.iter().all(|founding| *founding == again["founding"]), "{foundings:?}");
    assert_eq!(again["new"], false);
    ALL.into_iter().for_each(|name| cluster.await_report(name, "\"serving\":true"));
}

#[test]
fn a_founding_that_reached_only_the_first_node_completes_by_itself() {
    let mut cluster = Cluster::planned();
    cluster.start(&ALL);
    ALL.into_iter().for_each(|name| cluster.await_report(name, "lockstep init"));
    let record = |name: &str| cluster.site.path(&format!("shop/{name}/founding"));
    let records = ALL.map(|name| (record(name), fs::read(record(name)).unwrap()));
    cluster.site.expect(0, "init");

    // The power fails, as if the others had not been given the charter, and nothing had run.
    cluster.nodes.clear();
    cluster.forget_notes();
    for (path, before) in &records[1..] {
        fs::write(path, before).unwrap();
        fs::remove_dir_all(path.with_file_name("data")).unwrap();
    }
    cluster.start(&ALL);
    ALL.into_iter().for_each(|name| cluster.await_report(name, "\"serving\":true"));
}

/// The former cluster's log is the longer, so by positions alone it would be the best.
#[test]
fn a_node_of_a_former_founding_is_refused_by_its_peers_and_by_recover() {
    let mut cluster = Cluster::founded();
    (0..20).for_each(|_| _ = cluster.succeeds("put sword alice"));
    cluster.unmount(&ALL);
    fs::copy(cluster.site.path("shop/cluster.toml"), cluster.site.path("former.toml")).unwrap();
    cluster.unpin();
    cluster.found("bob");

    let stranger = "seq-0-2";
    cluster.nodes.clear();
    cluster.forget_notes();
    fs::rename(cluster.site.path("shop").join(stranger), cluster.site.path("own")).unwrap();
    fs::rename(cluster.site.path(stranger), cluster.site.path("shop").join(stranger)).unwrap();
    let start = format!("node --dir shop --name {stranger}");
    cluster.site.expect_error(&start, "but the cluster file pins founding");
    cluster.nodes.insert(stranger, cluster.site.spawn(&format!("{start} --cluster former.toml")));
    cluster.start(&["seq-0-0"]);
    cluster.await_report(stranger, "ignores seq-0-0, which belongs to another founding");
    cluster.await_report("seq-0-0", "ignores seq-0-2, which belongs to another founding");
    cluster.site.expect_error("recover --accept-data-loss", "different foundings");
    cluster.site.expect_error("init", "different foundings");

    fs::rename(cluster.site.path("own"), cluster.site.path(stranger)).unwrap();
    cluster.mount(&[stranger]);
    cluster.start(&["seq-0-1"]);
    cluster.start(&REPLICAS);
    assert_eq!(cluster.owner(), "bob");
}

/// The strays are a majority of their lane, so a node that joined them would serve their history.
#[test]
fn former_replacements_do_not_capture_the_empty_folders_of_a_new_cluster() {
    let mut cluster = Cluster::founded();
    let _strays = [cluster.replace("seq-0-1", 0), cluster.replace("seq-0-2", 1)];
    cluster.unmount(&ALL);
    cluster.unpin();
    cluster.start(&ALL);
    cluster.site.expect(0, "init");
    eventually(|| cluster.succeeds("put shield bob").is_some());
    assert_ne!(cluster.succeeds("get sword").as_deref(), Some("alice"));
}

#[test]
fn a_reinstalled_machine_heals_though_every_other_node_has_moved() {
    let mut cluster = Cluster::founded();
    let _moved: Vec<_> = (0..).zip(&ALL[1..]).map(|(at, name)| cluster.replace(name, at)).collect();
    cluster.unmount(&ALL[..1]);
    cluster.start(&ALL[..1]);
    cluster.await_report(ALL[0], "\"serving\":true");
    assert_eq!(cluster.owner(), "alice");
}

/// An empty node knows of no revocation, so a revoked root token could make this call. Only the second
/// partition shows that the cluster has a history.
#[test]
fn a_lane_that_is_emptied_with_its_first_partition_takes_no_charter() {
    let mut cluster = Cluster::planned_as(Topology { lanes: 1, partitions: 2 });
    cluster.start(&["rep-1-0", "rep-1-1", "rep-1-2"]);
    cluster.found("alice");
    cluster.unmount(&ALL);
    cluster.start(&ALL);
    ALL.into_iter().for_each(|name| cluster.await_report(name, "its folder is empty"));
    assert!(!offer_a_charter(&cluster, SEQUENCERS[0]), "the lane was founded again");
}

/// The log is young, so they could replay it, and let it be trimmed beyond their real stores.
#[test]
fn a_partition_whose_stores_alone_are_missing_waits_for_them() {
    let mut cluster = Cluster::founded();
    let paths = REPLICAS
        .map(|name| (cluster.site.path(&format!("shop/{name}/data")), cluster.site.path(name)));
    cluster.nodes.retain(|name, _| !REPLICAS.contains(name));
    paths.iter().for_each(|(store, hidden)| fs::rename(store, hidden).unwrap());
    cluster.start(&REPLICAS);
    REPLICAS.into_iter().for_each(|name| cluster.await_report(name, "its store is empty"));
    assert_eq!(cluster.succeeds("get sword --timeout 1"), None);

    cluster.nodes.remove(REPLICAS[0]);
    fs::rename(&paths[0].1, &paths[0].0).unwrap();
    cluster.start(&REPLICAS[..1]);
    REPLICAS.into_iter().for_each(|name| cluster.await_report(name, "\"serving\":true"));
    assert_eq!(cluster.owner(), "alice");
}

#[test]
fn a_damaged_record_of_the_founding_is_mended_and_a_deleted_one_is_not_made_up() {
    let mut cluster = Cluster::founded();
    cluster.nodes.remove("rep-0-0");
    let path = cluster.site.path("shop/rep-0-0/founding");
    let sound = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    cluster.site.expect_error("node --dir shop --name rep-0-0", "Put the file back");

    let mut damaged = sound.clone();
    damaged[12] ^= 1;
    fs::write(&path, damaged).unwrap();
    cluster.start(&["rep-0-0"]);
    cluster.await_report("rep-0-0", "\"serving\":true");
    assert_eq!(fs::read(&path).unwrap(), sound);
}
