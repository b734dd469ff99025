//! Nodes listen elsewhere than they are dialled, wait for their names, and find free ports.

use std::{
    io::{BufRead, BufReader, Write, read_to_string},
    net::TcpStream,
};

use lockstep_platform::ClusterFile;
use rustix::process::{Pid, Signal};

use crate::harness::{Running, Site, eventually};

#[test]
fn a_node_behind_forwarded_ports_serves_under_its_listed_address() {
    let site = Site::new();
    let _up = site.up("up --dir shop --port PORT --partitions 1 --lanes 1");
    site.expect(0, "put before 1");
    site.signal("rep-0-0", Signal::KILL);
    eventually(|| site.has_ended("rep-0-0"));
    let node = "node --dir shop --name rep-0-0 --listen";
    site.expect_error(&format!("{node} 0.0.0.0"), "without TLS and tokens");
    assert!(site.expect(2, &format!("{node} somewhere")).err.contains("give an IP address"));

    let cluster = ClusterFile::load(&site.path("shop/cluster.toml")).unwrap();
    let listed = cluster.node("rep-0-0".parse().unwrap()).unwrap();
    let (nat, inner) = (tokio::runtime::Runtime::new().unwrap(), site.last_port() - 1);
    for (outer, inner) in [(&listed.api, inner), (&listed.peer, inner + 1)] {
        let listener = nat.block_on(tokio::net::TcpListener::bind(outer)).unwrap();
        nat.spawn(async move {
            while let Ok((mut caller, _)) = listener.accept().await {
                tokio::spawn(async move {
                    let mut node = tokio::net::TcpStream::connect(("127.0.0.2", inner)).await?;
                    tokio::io::copy_bidirectional(&mut caller, &mut node).await
                });
            }
        });
    }
    let _node = site.spawn(&format!("{node} 127.0.0.2:{inner}"));
    site.await_serving("rep-0-0");
    site.expect(0, "put after 2");
    eventually(|| site.command("verify").output().unwrap().status.success());
    assert_eq!(site.node("rep-0-0")["address"], listed.api);
    assert!(TcpStream::connect(("127.0.0.2", inner)).is_ok());
}

#[test]
fn a_node_whose_name_does_not_resolve_waits_and_says_so() {
    let site = Site::new();
    // The resolver refuses an empty label without asking any server.
    let topology = lockstep_model::Topology { partitions: 1, lanes: 1 };
    let mut cluster = ClusterFile::local(topology, site.port).unwrap();
    cluster.nodes[0].api = format!("not..yet:{}", site.port);
    cluster.save(&site.path("cluster.toml")).unwrap();
    let mut node = site.watch(site.command("node --dir . --name seq-0-0"));
    let mut log = BufReader::new(node.0.stderr.take().unwrap()).lines();
    let said = log.next().unwrap().unwrap();
    assert!(said.contains("waits for its address not..yet"), "{said}");
    assert!(node.0.try_wait().unwrap().is_none());
}

#[test]
fn clusters_on_port_0_start_side_by_side_and_keep_their_data() {
    let site = Site::new();
    let names = ["a", "b", "c"];
    let endpoint_of = |up: &mut Running| {
        let line = BufReader::new(up.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        line.split(' ').nth(2).unwrap().trim_end_matches(':').to_string()
    };
    for is_first in [true, false] {
        let mut ups = names.map(|it| site.spawn(&format!("up --dir {it} --port 0 --partitions 1")));
        let endpoints = ups.each_mut().map(endpoint_of);
        for (name, endpoint) in names.iter().zip(&endpoints).filter(|_| is_first) {
            site.expect(0, &format!("put owner {name} --endpoint {endpoint}"));
        }
        for (name, endpoint) in names.iter().zip(&endpoints) {
            assert_eq!(
                site.expect(0, &format!("get owner --endpoint {endpoint}")).out.trim(),
                *name
            );
        }
        assert!(ups.into_iter().all(|up| up.stop(Signal::TERM)));
    }
}

#[test]
fn a_node_that_listens_without_its_name_says_that_the_name_does_not_resolve() {
    let site = Site::new();
    let topology = lockstep_model::Topology { partitions: 1, lanes: 1 };
    let mut cluster = ClusterFile::local(topology, site.port).unwrap();
    cluster.nodes[0].peer = format!("not..yet:{}", site.port + 1);
    cluster.save(&site.path("cluster.toml")).unwrap();
    let _node = site.spawn("node --dir . --name seq-0-0 --listen 127.0.0.1");
    eventually(|| get(site.port, "/readyz").contains("its own address not..yet"));
}

#[test]
fn a_stopping_node_is_unready_and_serves_until_its_delay_is_over() {
    let site = Site::new();
    let _up = site.up("up --dir shop --port PORT --partitions 1 --lanes 1");
    let port = ClusterFile::load(&site.path("shop/cluster.toml")).unwrap().nodes[0].api_port();
    site.signal("seq-0-0", Signal::KILL);
    eventually(|| site.has_ended("seq-0-0"));
    let mut node = site.spawn("node --dir shop --name seq-0-0 --stop-delay 3600");
    eventually(|| get(port, "/readyz").contains("200 OK"));

    rustix::process::kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    eventually(|| get(port, "/readyz").contains("it is about to stop"));
    eventually(|| get(port, "/v1/keys/a").contains("committed"));
    site.expect(8, "status --wait 0.5");
    assert!(node.0.try_wait().unwrap().is_none());
    assert!(node.stop(Signal::TERM));
}

/// The whole response, or nothing if there is none.
fn get(port: u16, path: &str) -> String {
    let ask = |mut stream: TcpStream| {
        write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")?;
        read_to_string(stream)
    };
    TcpStream::connect(("127.0.0.1", port)).and_then(ask).unwrap_or_default()
}
