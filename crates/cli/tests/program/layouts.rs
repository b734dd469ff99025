//! Both layouts of `lockstep plan`, run with a loopback address standing for each host.

use crate::harness::{Site, eventually};

/// Starts every node as the plan says, in one folder for each host, and uses every partition.
fn runs(layout: &str, hosts: usize) {
    let site = Site::new();
    let hosts = Vec::from_iter((1..=hosts).map(|host| format!("127.0.0.{host}"))).join(",");
    let plan = site.json(0, &format!("plan --partitions 3 --lanes 2 --port PORT {hosts}"));
    assert_eq!(plan["replicas"], layout);

    let mut nodes = Vec::new();
    for (host, names) in plan["hosts"].as_object().unwrap() {
        for name in names.as_array().unwrap().iter().map(|name| name.as_str().unwrap()) {
            nodes.push(
                site.spawn(&format!("node --cluster cluster.toml --dir {host} --name {name}")),
            );
        }
    }
    site.expect(0, "init");
    eventually(|| {
        let status = site.command("status").output().unwrap();
        status.stdout.starts_with(b"healthy")
    });
    (0..20).for_each(|key| drop(site.expect(0, &format!("put key-{key} value"))));
    site.expect(0, "verify --timeout 120");
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux has all of 127.0.0.0/8")]
fn replicas_serve_beside_their_sequencers() {
    runs("beside", 6);
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux has all of 127.0.0.0/8")]
fn replicas_serve_on_hosts_of_their_own() {
    runs("apart", 12);
}
