//! Commands that overlap, and claims to a name that are heard late.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader},
    net::TcpListener,
};

use lockstep_node::{NodeError, NodeOptions, Protection, await_lane, claim_name};
use lockstep_platform::{ClusterFile, NodeEntry, membership::Claim};
use rustix::process::Signal;

use crate::harness::{Site, eventually};

#[test]
fn a_resize_that_was_held_up_deletes_no_folder_that_is_needed_again() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 1 --lanes 1 --port PORT");
    site.expect(0, "put a 7");
    site.expect(0, "resize --dir shop --partitions 2 --isolate a");
    // Without --dir, the retired replicas stay listed and running.
    site.expect(0, "resize --partitions 1");

    let lock = File::create(site.path("shop/cluster.lock")).unwrap();
    lock.lock().unwrap();
    site.expect_error("resize --dir shop --lanes 2", "another command is changing");
    let mut late = site.watch(site.command("resize --dir shop --cancel"));
    let mut notes = BufReader::new(late.0.stderr.as_mut().unwrap()).lines();
    assert!(notes.next().unwrap().unwrap().contains("waiting"));
    site.expect(0, "resize --partitions 2 --isolate a");
    lock.unlock().unwrap();
    assert_eq!(late.end().0, Some(0));
    assert!((0..3).all(|zone| site.path(&format!("shop/rep-1-{zone}")).exists()));
    assert!(site.expect(0, "get a").out.contains('7'));
}

#[test]
fn a_join_that_is_first_heard_after_the_resize_takes_no_name() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 1 --lanes 1 --port PORT");
    let file = ClusterFile::load(&site.path("shop/cluster.toml")).unwrap();
    file.save(&site.path("first.toml")).unwrap();
    site.expect(0, "resize --dir shop --partitions 2 --isolate a --lanes 2");
    site.expect(0, "put a 7 --timeout 120");

    let mut successors = Vec::new();
    for (name, port) in [("rep-1-0", site.port + 26), ("seq-1-0", site.port + 28)] {
        // What several tries of `join` leave on a machine that reaches no peer: a claim above the holder's.
        let (id, folder) = (name.parse().unwrap(), site.path("stray").join(name));
        let options = NodeOptions::new(id, folder, Protection::Loopback);
        let node = NodeEntry::at(id, "127.0.0.1", port.into()).unwrap();
        let claim = Claim { earlier: 1_000_000, is_join: true, ..Claim::default() };
        claim_name(&file, &options, node, claim, |_| Ok::<_, NodeError>(())).unwrap();
        if name.starts_with("seq") {
            eventually(|| await_lane(&file, &options, 1).is_ok());
        }

        let (holder, home) = (site.pid(name), "--cluster first.toml --dir stray");
        let start = || site.spawn(&format!("node --name {name} {home}"));
        let (mut stray, refusal) = (start(), format!("it has run `lockstep join {name}`"));
        eventually(|| {
            // A process that another test is starting may still hold a copy of the claim's sockets.
            if stray.0.try_wait().unwrap().is_some() {
                stray = start();
            }
            fs::read_to_string(site.path("shop/logs/seq-0-0.log")).unwrap().contains(&refusal)
        });
        assert_eq!(site.pid(name), holder);

        stray.stop(Signal::KILL);
        site.signal(name, Signal::KILL);
        eventually(|| site.has_ended(name));
        successors
            .push(site.spawn(&format!("replace {name} --host 127.0.0.1 --port {port} {home}")));
        site.await_serving(name);
    }
    assert!(site.expect(0, "get a").out.contains('7'));
}

#[test]
fn a_replacement_that_reaches_no_peer_cannot_later_shut_out_the_next() {
    let (site, name) = (Site::new(), "rep-0-1");
    let _up = site.up("up --dir shop --partitions 1 --lanes 1 --port PORT");
    let mut walled = ClusterFile::load(&site.path("shop/cluster.toml")).unwrap();
    // Like a proxy's, these ports take connections, and pass nothing on.
    let mut deaf = Vec::new();
    for node in walled.nodes.iter_mut().filter(|it| it.name.to_string() != name) {
        node.peer = node.peer.replace("127.0.0.1", "127.0.0.2");
        deaf.push(TcpListener::bind(&node.peer).unwrap());
    }
    walled.save(&site.path("walled.toml")).unwrap();
    site.signal(name, Signal::KILL);
    eventually(|| site.has_ended(name));
    let replace = |spare: u16, home: &str| {
        site.spawn(&format!("replace {name} --host 127.0.0.1 --port {} {home}", site.port + spare))
    };
    for spare in [20, 22] {
        let _stray = replace(spare, "--cluster walled.toml --dir stray");
        let claim = || fs::read_to_string(site.path("stray/rep-0-1/membership"));
        eventually(|| claim().is_ok_and(|it| it.contains(&format!(":{}", site.port + spare))));
    }

    let _next = replace(24, "--cluster shop/cluster.toml --dir next");
    site.await_serving(name);
    let late = site.command("node --name rep-0-1 --cluster shop/cluster.toml --dir stray");
    assert!(site.watch(late).end().1.contains("has been replaced"));
    site.await_serving(name);
}
