//! A leader's machine is slow, but never silent for long, while a client keeps paying.

use std::{sync::mpsc, thread, time::Duration};

use lockstep_client::Answer;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::sync::oneshot;

use crate::{
    harness::{Site, eventually},
    rolling::pay_until,
};

/// Runs `watch` while the process is stopped for most of the time, as by a noisy neighbour.
fn while_stuttering(pid: Pid, watch: impl FnOnce()) {
    let (running, ended) = mpsc::channel::<()>();
    thread::scope(|scope| {
        // Dropped when `watch` returns or panics.
        let _running = running;
        scope.spawn(move || {
            while ended.try_recv() == Err(mpsc::TryRecvError::Empty) {
                for (signal, millis) in [(Signal::STOP, 10..25), (Signal::CONT, 5..15)] {
                    kill_process(pid, signal).unwrap();
                    thread::sleep(Duration::from_millis(fastrand::u64(millis)));
                }
            }
        });
        watch();
    });
}

fn nodes(status: &Value) -> impl Iterator<Item = &Value> {
    status["nodes"].as_array().unwrap().iter()
}

/// The node that has `role` in `lane`, or in any lane.
fn leader(status: &Value, role: &str, lane: Option<u64>) -> Option<Value> {
    let is_in_lane = |node: &&Value| lane.is_none_or(|lane| node["lane"] == lane);
    nodes(status).filter(is_in_lane).find(|node| node[role] == true).cloned()
}

fn names_as_slow(status: &Value, name: &Value) -> bool {
    let node = nodes(status).find(|node| node["name"] == *name).unwrap();
    let mut notes = node["notes"].as_array().into_iter().flatten();
    node["slow"] == true
        && status["overview"]["slow"].as_array().unwrap().contains(name)
        && notes.any(|note| note.as_str().unwrap().contains(", against "))
}

#[test]
fn a_slow_leader_gives_way_and_is_named_and_no_request_fails() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 2 --port PORT");
    site.expect(0, "put started yes");
    let status = || site.json(0, "status --timeout 60");
    let refused = || -> u64 {
        nodes(&status()).filter_map(|node| node["counters"]["refused"].as_u64()).sum()
    };
    let refused_before = refused();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (stop, done) = oneshot::channel();
    let load = runtime.spawn(pay_until(format!("127.0.0.1:{}", site.port), done));
    let paid = || site.expect(0, "get paid").out.trim().parse::<usize>().unwrap();

    for (role, lane) in [("lane_leader", Some(0)), ("epoch_leader", None)] {
        let mut slow = None;
        eventually(|| {
            slow = leader(&status(), role, lane);
            slow.is_some()
        });
        let slow = slow.unwrap();
        let (name, pid) = (&slow["name"], slow["pid"].as_i64().unwrap() as i32);

        while_stuttering(Pid::from_raw(pid).unwrap(), || {
            eventually(|| {
                let status = status();
                leader(&status, role, lane).is_some_and(|leader| leader["name"] != *name)
                    && names_as_slow(&status, name)
                    && status["overview"]["health"] == "healthy"
            });
            let before = paid();
            eventually(|| paid() > before + 500);
        });
        eventually(|| {
            let status = status();
            status["overview"]["health"] == "healthy" && !names_as_slow(&status, name)
        });
    }
    stop.send(()).unwrap();

    let answers = runtime.block_on(load).unwrap();
    let failed: Vec<_> = answers.iter().filter(|a| !matches!(a, Answer::Committed(_))).collect();
    assert!(failed.is_empty(), "{} of {} failed: {:?}", failed.len(), answers.len(), failed[0]);
    assert_eq!(paid(), answers.len());
    // The client retries a refusal, so ask the sequencers.
    assert_eq!(refused(), refused_before);
    site.expect(0, "verify --timeout 120");
}
