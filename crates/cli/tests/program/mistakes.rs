//! Each mistake gets a clear error, and changes nothing.

use std::{fs, net::TcpListener};

use crate::harness::Site;

#[test]
fn a_busy_port_is_named_and_no_folder_is_made() {
    for offset in [0, 6] {
        let site = Site::new();
        let _squatter = TcpListener::bind(("127.0.0.1", site.port + offset)).unwrap();
        let complaint = match offset {
            0 => format!("cannot listen on port {}", site.port),
            _ => format!("{} is in use", site.port + offset),
        };
        site.expect_error("up --dir shop --port PORT", &complaint);
        assert!(!site.path("shop").exists());
    }
}

#[test]
fn somebody_elses_files_are_not_taken_for_a_node() {
    let site = Site::new();
    fs::create_dir_all(site.path("shop/rep-0-1/photos")).unwrap();
    site.expect_error("up --dir shop --port PORT", "not a Lockstep node's folder");
    assert_eq!(fs::read_dir(site.path("shop")).unwrap().count(), 1);
}

#[test]
fn a_plan_for_real_machines_is_neither_overwritten_nor_started_here() {
    let site = Site::new();
    site.expect_error("plan a b", "three hosts or more");
    site.expect_error("plan a b a", "listed twice");
    site.expect_error("plan --replicas apart a b c d", "6 hosts or more");
    site.expect_error("plan --host-memory-mb 8192 a b c", "12288 MB");
    let plan = site.json(0, "plan --partitions 2 --lanes 1 a,b,c,d");
    assert_eq!(plan["hosts"]["a"], serde_json::json!(["seq-0-0", "rep-0-0", "rep-1-0"]));
    assert_eq!(plan["unused"], serde_json::json!(["d"]));

    let written = fs::read(site.path("cluster.toml")).unwrap();
    site.expect_error("plan a b c", "exists");
    site.expect_error("up --dir . --port PORT", "lockstep node");
    site.expect_error("node --dir . --name rep-2-0", "no node rep-2-0");
    assert_eq!(fs::read(site.path("cluster.toml")).unwrap(), written);
}

#[test]
fn a_missing_cluster_has_an_exit_code_of_its_own() {
    let site = Site::new();
    for line in ["status", "verify", "get k", "put k v"] {
        assert!(site.expect(6, line).err.contains("Is it running"));
    }
    site.expect_error("node --dir . --name seq-0-0", "cannot read the cluster file");
    site.expect(2, "up --dir shop --partitions 0");
}

#[test]
fn an_argument_that_could_not_be_honoured_is_refused() {
    let site = Site::new();
    site.expect_error("put k v --id=", "--id is empty");
    site.expect_error("put k v --token-file token", "needs --ca");
    site.expect_error("put k v --endpoint https://127.0.0.1:PORT", "needs a CA");
    fs::copy(crate::secure_shop::MODULE, site.path("m.wasm")).unwrap();
    site.expect_error("try m.wasm transfer a b 1 --set k=1 --set k=2", "`k` twice");
    site.expect(0, "plan a b c");
    site.expect_error("certs --host db.example.com:7400", "without a port");
}
