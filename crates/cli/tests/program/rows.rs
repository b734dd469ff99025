//! One replica's stored row changes or vanishes.

use std::{
    fs,
    io::{BufRead, BufReader, read_to_string},
    path::Path,
    sync::mpsc,
    thread,
};

use lockstep_model::store::{StateStore, View};
use lockstep_storage::TableStore;
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Running, Site, answer, eventually, send};

const VICTIM: &str = "rep-0-0";

/// Starts a cluster in which the sword is Ann's, but for the victim's row, which `edit` has changed.
fn cluster_with(edit: fn(&Path)) -> (Running, Running, Site) {
    let site = Site::new();
    let up = site.up("up --dir shop --partitions 1 --lanes 1 --port PORT");
    site.expect(0, "put sword ann");
    // This makes every replica store the row.
    site.expect(0, "verify --timeout 120");
    site.signal(VICTIM, Signal::KILL);
    eventually(|| site.has_ended(VICTIM));

    edit(&site.path(&format!("shop/{VICTIM}/data")));

    let victim = site.watch(site.command(&format!("node --dir shop --name {VICTIM}")));
    site.await_serving(VICTIM);
    (victim, up, site)
}

/// Commits another value for the row, so the store's own checks pass.
fn rewrite(data: &Path, edit: impl FnOnce(Vec<u8>) -> Option<Vec<u8>>) {
    let store = TableStore::open(data).unwrap();
    let mut rows = Vec::new();
    let mut collect = |key: &[u8], value: &[u8]| {
        rows.extend(key.ends_with(b"sword").then(|| (key.to_vec(), value.to_vec())));
        true
    };
    store.scan(&[], &[0x80], &mut collect).unwrap();
    let [(key, value)] = rows.try_into().unwrap();
    store.commit(&mut [(&key[..], edit(value).as_deref())].into_iter()).unwrap();
}

fn change(data: &Path) {
    rewrite(data, |mut value| {
        value[2] ^= 2;
        Some(value)
    });
}

/// One bit of the row's key flips, so that a search would not find it.
fn vanish(data: &Path) {
    for path in fs::read_dir(data).unwrap().map(|it| it.unwrap().path()).filter(|it| it.is_file()) {
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(7).position(|it| it == b"\0\x05sword") {
            bytes[at + 6] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
}

/// No single fault does this, and no read notices it.
fn vanish_with_witness(data: &Path) {
    rewrite(data, |_| None);
}

/// The owner, if a read finds one.
fn owner(site: &Site) -> Option<String> {
    let output = site.command("get sword").output().unwrap();
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap().trim().into())
}

/// Waits until the victim has logged all these words, in order, and runs `meanwhile` until then.
fn await_words(victim: &mut Running, words: &'static [&str], meanwhile: impl Fn()) {
    let mut lines = BufReader::new(victim.0.stderr.take().unwrap()).lines().map_while(Result::ok);
    let (found, is_found) = mpsc::channel();
    thread::spawn(move || {
        _ = found.send(words.iter().all(|words| lines.any(|line| line.contains(words))));
        lines.for_each(drop);
    });
    eventually(|| {
        meanwhile();
        is_found.try_recv() == Ok(true)
    });
}

#[test]
fn a_replica_does_not_answer_from_a_changed_row() {
    let (mut victim, _up, site) = cluster_with(change);
    await_words(&mut victim, &["has changed"], || {
        assert!(owner(&site).is_none_or(|owner| owner == "ann"));
    });
    site.expect(0, "verify --timeout 120");
}

#[test]
fn verify_fails_on_a_changed_or_missing_row_that_nobody_has_read() {
    for edit in [change, vanish, vanish_with_witness] {
        let (_victim, _up, site) = cluster_with(edit);
        assert_eq!(site.json(9, "verify --timeout 120")["damaged"][0], VICTIM);
        site.expect(0, "verify --timeout 120");
        assert_eq!(owner(&site).as_deref(), Some("ann"));
    }
}

#[test]
fn differing_results_make_the_replicas_check_their_rows() {
    let (mut victim, _up, site) = cluster_with(vanish_with_witness);
    await_words(&mut victim, &["results differed", "do not match its hash"], || {
        // With a deadline, a read goes through the log, and so runs on all three replicas.
        let node = site.node("seq-0-0");
        let reply = read_to_string(send(&node, "GET /v1/keys/other", "")).unwrap();
        let log_time = reply.lines().find_map(|it| it.strip_prefix("lockstep-log-time-ms: "));
        let Some(log_time) = log_time.map(|it| it.parse::<u64>().unwrap()) else { return };
        let read = json!({"keys": ["sword"], "sent_after_ms": log_time});
        answer(send(&node, "POST /v1/read", &read.to_string()));
    });
    site.expect(0, "verify --timeout 120");
}

#[test]
fn a_plain_read_that_differs_makes_the_replica_check_its_rows() {
    let (mut victim, _up, site) = cluster_with(vanish_with_witness);
    await_words(&mut victim, &["results differed", "do not match its hash"], || _ = owner(&site));
    site.expect(0, "verify --timeout 120");
    assert_eq!(owner(&site).as_deref(), Some("ann"));
}

#[test]
fn a_replica_does_not_answer_as_if_a_vanished_row_had_never_been() {
    let (mut victim, _up, site) = cluster_with(vanish);
    let siblings = ["rep-0-1", "rep-0-2"];
    siblings.into_iter().for_each(|name| site.signal(name, Signal::KILL));
    await_words(&mut victim, &["a block has changed"], || {
        let output = site.command("get sword --json").output().unwrap();
        let answer = String::from_utf8(output.stdout).unwrap();
        assert!(!answer.contains("committed") || answer.contains("ann"), "the sword has no owner");
    });

    eventually(|| siblings.iter().all(|name| site.has_ended(name)));
    let _siblings = siblings.map(|name| site.spawn(&format!("node --dir shop --name {name}")));
    site.await_serving(VICTIM);
    site.expect(0, "verify --timeout 120");
    assert_eq!(owner(&site).as_deref(), Some("ann"));
}
