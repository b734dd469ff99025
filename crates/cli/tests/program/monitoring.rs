//! What `ops/` holds, tried with the real `promtool` and a real Prometheus.

use std::{
    collections::BTreeSet,
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    process::Command,
};

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Running, Site, eventually};

const INSTALL: &str = "Prometheus is installed: `make test` does that";

fn ops(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../ops").join(file)
}

fn promtool(arguments: &str) {
    let status = Command::new("promtool").args(arguments.split(' ')).current_dir(ops("")).status();
    assert!(status.expect(INSTALL).success(), "promtool {arguments}");
}

/// The body of the reply, if there is one.
fn get(port: u16, path: &str) -> Option<String> {
    let (mut server, mut reply) = (TcpStream::connect(("127.0.0.1", port)).ok()?, String::new());
    write!(server, "GET {path} HTTP/1.0\r\n\r\n").ok()?;
    server.read_to_string(&mut reply).ok()?;
    Some(reply.split_once("\r\n\r\n")?.1.into())
}

/// The series that an expression gives. None if it is wrong, or Prometheus is not up yet.
fn query(port: u16, expression: &str) -> Vec<Value> {
    let escaped: String = expression.bytes().map(|byte| format!("%{byte:02x}")).collect();
    let reply = get(port, &format!("/api/v1/query?query={escaped}")).unwrap_or_default();
    let reply: Value = serde_json::from_str(&reply).unwrap_or_default();
    reply["data"]["result"].as_array().cloned().unwrap_or_default()
}

fn metrics_named_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with("lockstep_") || word.starts_with("process_")).collect()
}

#[test]
fn the_alerts_pass_their_unit_tests() {
    promtool("check config prometheus.yml");
    promtool("test rules alerts.test.yml");
}

#[test]
fn prometheus_scrapes_a_cluster_fills_every_panel_and_notices_a_dead_node() {
    let site = Site::new();
    let _up = site.up("up --dir shop --port PORT");
    let read = |file| fs::read_to_string(ops(file)).unwrap();
    let (alerts, dashboard) = (read("alerts.yml"), read("dashboard.json"));
    fs::write(site.path("prometheus.yml"), read("prometheus.yml").replace(": 5s", ": 500ms"))
        .unwrap();
    fs::write(site.path("alerts.yml"), &alerts).unwrap();
    fs::write(site.path("lockstep-targets.json"), site.expect(0, "targets").out).unwrap();
    let port = site.last_port();
    let mut command = Command::new("prometheus");
    command.arg("--config.file=prometheus.yml").arg("--storage.tsdb.path=tsdb");
    command.arg(format!("--web.listen-address=127.0.0.1:{port}")).arg("--log.level=warn");
    let _prometheus = Running(command.current_dir(site.path("")).spawn().expect(INSTALL));

    let nodes = site.json(0, "status")["nodes"].as_array().unwrap().len();
    eventually(|| {
        site.expect(0, "put k v");
        query(port, "rate(lockstep_disk_free_bytes[1m])").len() == nodes
            && !query(port, r#"rate(lockstep_answers_total{status="committed"}[1m]) > 0"#)
                .is_empty()
    });
    for metric in metrics_named_in(&[&*alerts, &dashboard].concat()) {
        assert!(!query(port, metric).is_empty(), "no node has {metric}");
    }
    let dashboard: Value = serde_json::from_str(&dashboard).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let expression = target["expr"].as_str().unwrap();
        let expression = expression.replace("$cluster", ".+").replace("$__rate_interval", "1m");
        let has_number = |series: &Value| series["value"][1] != "NaN";
        assert!(query(port, &expression).iter().any(has_number), "{expression} shows nothing");
    }

    site.signal("rep-0-1", Signal::KILL);
    eventually(|| {
        query(port, r#"ALERTS{alertname="LockstepNodeDown", node="rep-0-1"}"#).len() == 1
    });
}

#[test]
fn a_crowd_shows_as_a_contended_set_with_its_host_until_it_stops_trading() {
    let site = Site::new();
    let _up = site.up("up --dir shop --port PORT --partitions 2");
    let sets = || site.json(0, "status")["overview"]["contended_sets"].as_array().unwrap().clone();
    let metrics = || get(site.port, "/metrics").unwrap();
    let write_rate = |page: &str, host: u64| -> u64 {
        let series = format!("lockstep_contended_write_rate{{host=\"{host}\"}} ");
        page.lines().find_map(|line| line.strip_prefix(&series)).unwrap().parse().unwrap()
    };

    // The benchmark outlasts the test, so a slow machine cannot miss the crowd.
    let crowd = "--crowd 8 --crowd-rate 500 --timeout-ms 2000";
    let bench = site.spawn(&format!("bench --players 100 --rate 10 --seconds 300 {crowd}"));
    eventually(|| {
        let (sets, page) = (sets(), metrics());
        let Some(set) = sets.iter().find(|set| set["tags"] == 8) else { return false };
        let (host, tag) = (set["host"].as_u64().unwrap(), set["busiest_tag"].as_str().unwrap());
        assert!(!page.contains(&format!("\"{tag}\"")), "a label names the tag {tag}");
        set["host_busy_percent"].is_u64()
            && write_rate(&page, host) > 0
            && page.contains(&format!("lockstep_contended_tags{{host=\"{host}\"}} "))
    });

    drop(bench);
    eventually(|| {
        let page = metrics();
        sets().is_empty() && write_rate(&page, 0) + write_rate(&page, 1) == 0
    });
}

#[test]
fn a_log_in_json_is_one_object_a_line() {
    let site = Site::new();
    let up = site.up("up --dir shop --port PORT");
    assert!(up.stop(Signal::TERM));
    let log = fs::File::create(site.path("log")).unwrap();
    let mut command = site.command("node --dir shop --name rep-0-0 --log-format json");
    let node = Running(command.stderr(log).spawn().unwrap());
    let read = || fs::read_to_string(site.path("log")).unwrap();
    eventually(|| read().contains("restored the checkpoint"));
    assert!(node.stop(Signal::TERM));

    let lines: Vec<Value> =
        read().lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let restored = lines.iter().find(|line| line["message"] == "restored the checkpoint").unwrap();
    assert!(restored["level"] == "INFO" && restored["epoch"].is_string(), "{restored}");
}

#[test]
fn calls_are_counted_by_procedure_and_abort_code() {
    let site = Site::new();
    let _up = site.up("up --dir shop --port PORT");
    site.expect(
        0,
        &format!("deploy {}", ops("../examples/marketplace/marketplace.wasm").display()),
    );
    site.expect(0, "call marketplace.create_player ann 10");
    site.expect(3, "call marketplace.transfer ann bob many");
    site.expect(3, "call marketplace.misspelt");
    let pages = [1, 3, 5].map(|offset| get(site.port + offset, "/metrics").unwrap()).concat();
    for series in [
        r#"calls_total{procedure="marketplace.create_player",status="committed"} "#,
        r#"call_seconds_total{procedure="marketplace.create_player"} "#,
        r#"call_aborts_total{procedure="marketplace.transfer",code="not_a_number"} "#,
        r#"call_aborts_total{procedure="other",code="unknown_procedure"} "#,
    ] {
        let values =
            pages.lines().filter_map(|line| line.split_once(series)?.1.parse::<f64>().ok());
        assert!(values.sum::<f64>() > 0.0, "no {series} in {pages}");
    }
    assert!(!pages.contains("misspelt"));
}
