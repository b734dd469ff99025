//! This program's part in an upgrade to the next format. A script stands in for that release.

use std::{fs, os::unix::fs::PermissionsExt};

use lockstep_model::{Topology, codec, era::Era};
use lockstep_node::Handover;
use lockstep_platform::successor::{Successor, VARIABLE};

use crate::harness::{Site, eventually};

const TOPOLOGY: Topology = Topology { partitions: 2, lanes: 2 };

/// It notes each node that it is started as.
fn install_successor(site: &Site, build: &str) {
    let script = format!(
        "#!/bin/sh\n[ $1 = node ] && touch \"$0-$5\" && exec sleep 600\necho lockstep {build}\n"
    );
    fs::write(site.path("successor"), script).unwrap();
    fs::set_permissions(site.path("successor"), fs::Permissions::from_mode(0o755)).unwrap();
}

#[test]
fn finalise_closes_the_era_and_every_node_restarts_as_the_successor() {
    let mut site = Site::new();
    let successor = format!("{} 9.0+1 {}", Successor::FORMAT, site.path("successor").display());
    site.env.push((VARIABLE, successor));
    let up = site.up("up --dir shop --partitions 2 --lanes 2 --port PORT");
    site.expect(0, "put coins 5");
    assert!(site.expect(0, "status --wait").out.contains("build 9.0+1, awaiting"));

    install_successor(&site, "0.1+1");
    assert!(site.expect(5, "upgrade finalise").err.contains("has been replaced since it started"));
    install_successor(&site, "9.0+1");
    let _finalising = site.spawn("upgrade finalise");
    for name in TOPOLOGY.nodes() {
        eventually(|| site.path(&format!("successor-{name}")).exists());
        let handover = Handover::read(&site.path(&format!("shop/{name}"))).unwrap().unwrap();
        let era: Era = codec::decode(&handover.era).unwrap();
        assert_eq!((era.format(), era.topology()), (Successor::FORMAT, TOPOLOGY));
    }
    drop(up);
    eventually(|| site.ports_are_free());
    site.expect_error("node --dir shop --name rep-1-2", "run the release of format");
}

#[test]
fn what_the_successor_reads_never_changes() {
    let (founding, era) = (Some(3), vec![4, 5]);
    let handover = Handover { format: 2, founding, era, may_found: true, joins_in: 6 };
    assert_eq!(codec::encode(&handover)[..], [2, 1, 3, 2, 4, 5, 1, 6]);
}
