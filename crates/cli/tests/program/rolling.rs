//! Every node is restarted in turn, as for an upgrade, while a client keeps paying.

use std::{fs, time::Duration};

use futures::future::join_all;
use lockstep_client::{Answer, Client, Update};
use lockstep_model::Topology;
use rustix::process::Signal;
use tokio::{sync::oneshot, time};

use crate::harness::{Site, eventually};

const TOPOLOGY: Topology = Topology { partitions: 2, lanes: 2 };
const SHOPS: usize = 10;

/// Five payments every 10 ms, whether or not the earlier ones have been answered.
pub async fn pay_until(endpoint: String, mut done: oneshot::Receiver<()>) -> Vec<Answer> {
    let client = Client::connect(&endpoint).await.unwrap();
    let (mut ticks, mut payments) = (time::interval(Duration::from_millis(10)), Vec::new());
    while done.try_recv().is_err() {
        ticks.tick().await;
        for _ in 0..5 {
            let (client, shop) = (client.clone(), format!("shop-{}", payments.len() % SHOPS));
            let payment = Update::new().add(shop, 1).add("paid", 1);
            payments.push(tokio::spawn(async move { client.execute(payment).await }));
        }
    }
    join_all(payments).await.into_iter().map(Result::unwrap).collect()
}

#[test]
fn a_rolling_restart_of_every_node_under_load_fails_no_request() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 2 --port PORT");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (stop, done) = oneshot::channel();
    let load = runtime.spawn(pay_until(format!("127.0.0.1:{}", site.port), done));
    let paid = || site.expect(0, "get paid").out.trim().parse::<usize>().unwrap();
    site.expect(0, "put started yes");

    let mut restarted = Vec::new();
    for name in TOPOLOGY.nodes().map(|node| node.to_string()) {
        site.signal(&name, Signal::TERM);
        eventually(|| site.has_ended(&name));
        site.expect(8, "status --wait 0.1");
        site.expect_error("upgrade finalise", &format!("start {name}"));
        restarted.push(site.spawn(&format!("node --dir shop --name {name}")));
        let status = site.json(0, "status --wait");
        assert!(status["nodes"].as_array().unwrap().iter().all(|it| it["serving"] == true));
        let before = paid();
        eventually(|| paid() > before + 100);
    }
    stop.send(()).unwrap();

    let answers = runtime.block_on(load).unwrap();
    let failed: Vec<_> = answers.iter().filter(|a| !matches!(a, Answer::Committed(_))).collect();
    assert!(failed.is_empty(), "{} of {} failed: {:?}", failed.len(), answers.len(), failed[0]);
    assert_eq!(paid(), answers.len());
    site.expect(0, "verify");
    assert!(site.expect(0, "upgrade finalise").out.starts_with("nothing to do"));
    let node = &site.json(0, "status --wait")["nodes"][0];
    let version = format!("lockstep {}\n", node["build"].as_str().unwrap());
    assert_eq!((site.expect(0, "--version").out, &node["host"]), (version, &"127.0.0.1".into()));
    // The client would ride out a crash too, so look for the hand-over itself.
    let log = |node| fs::read_to_string(site.path(&format!("shop/logs/{node}.log"))).unwrap();
    assert!(TOPOLOGY.sequencers().any(|node| log(node).contains("handing over")));
}
