//! `lockstep export`, on running clusters.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufRead, BufReader, Read, read_to_string},
};

use lockstep_client::{Client, Update};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::{
    harness::{Running, Site, eventually},
    secure_shop::Shop,
};

pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// Without the timers and the receipts.
pub fn parse(lines: &str) -> Rows {
    let rows = lines.lines().map(|it| lockstep_frontend::parse_row_json(it.as_bytes()).unwrap());
    let all = Vec::from_iter(rows.filter(|row| !row.key.is_empty()));
    let rows = Rows::from_iter(all.iter().map(|row| (row.key.to_vec(), row.value.to_vec())));
    assert_eq!(rows.len(), all.len(), "a key came twice");
    rows
}

pub async fn connect(site: &Site) -> Client {
    Client::connect(&format!("127.0.0.1:{}", site.port)).await.unwrap()
}

/// Gives an export that has printed its first line, and waits for its reader.
fn begin_export(site: &Site) -> (Running, impl Read + use<>, String) {
    let mut export = site.watch(site.command("export"));
    let (mut out, mut first) = (BufReader::new(export.0.stdout.take().unwrap()), String::new());
    out.read_line(&mut first).unwrap();
    (export, out, first)
}

#[tokio::test]
async fn exports_under_load_with_fees_conserve_coins_even_if_replicas_are_killed() {
    let site = Site::new();
    let _up = site.up("up --dir D --partitions 2 --lanes 1 --port PORT");
    // Several pages in one slot, so that a spare has to begin in the middle of it.
    let client = connect(&site).await;
    for number in 0..60 {
        let put = Update::new().put(format!("{{album}}/{number}"), vec![b'x'; 200_000]);
        client.execute(put).await.committed().unwrap();
    }
    let flags = "--players 500 --rate 500 --cross 0.5 --fee 0.5 --warmup 0 --seconds 300";
    let mut bench = site.watch(site.command(&format!("bench {flags}")));
    let mut progress = BufReader::new(bench.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.starts_with("measuring")), "the benchmark did not start");

    let mut exports = Vec::from_iter((0..3).map(|_| parse(&site.expect(0, "export").out)));
    let (export, mut rest, mut lines) = begin_export(&site);
    // Those that are asked first.
    ["rep-0-0", "rep-1-1"].into_iter().for_each(|name| site.signal(name, Signal::KILL));
    rest.read_to_string(&mut lines).unwrap();
    let (code, complaints) = export.end();
    assert_eq!(code, Some(0), "{complaints}");
    exports.extend([parse(&lines), parse(&site.expect(0, "export").out)]);

    let coins = |rows: &Rows| {
        let wallets = rows.iter().filter(|(key, _)| key.ends_with(b"/coins"));
        wallets.map(|(_, it)| str::from_utf8(it).unwrap().parse::<i64>().unwrap()).sum::<i64>()
    };
    assert!(coins(&exports[0]) > 0);
    for rows in &exports[1..] {
        assert_eq!(coins(rows), coins(&exports[0]));
        assert_eq!(rows.keys().filter(|key| key.starts_with(b"{album}")).count(), 60);
        assert!(*rows != exports[0], "nothing was traded");
    }
}

#[tokio::test]
async fn an_export_needs_its_right_gives_only_rows_and_fails_unless_it_is_whole() {
    let shop = Shop::open(2);
    let site = &shop.site;
    shop.token("grafana", "--role read-only");
    shop.token("nightly", "--role backup");
    site.expect(0, "put plain text --id leaves-a-receipt");
    let refused = site.expect(4, "export --token-file grafana");
    assert!(refused.out.is_empty() && refused.err.contains("may not"), "{refused:?}");
    site.expect(4, "config --recording on --token-file nightly");

    let all = site.expect(0, "export --rows-only --token-file nightly --json");
    let mut lines = Vec::from_iter(all.out.lines());
    lines.sort();
    let ann = r#"{"key":"{ann}/coins","value":"1000000"}"#;
    let (plain, bob) =
        (r#"{"key":"plain","value":"text"}"#, r#"{"key":"{bob}/coins","value":"0"}"#);
    assert_eq!(lines, [plain, ann, bob]);
    let summary: Value = serde_json::from_str(all.err.lines().last().unwrap()).unwrap();
    assert_eq!(summary["rows_hash"], site.json(0, "verify --timeout 120")["rows_hash"]);
    for (prefix, found) in [("{ann}/", ann), ("{b", bob), ("{nobody}", "")] {
        let rows = site.expect(0, &format!("export --rows-only --prefix {prefix}")).out;
        assert_eq!(rows.trim(), found);
        let all = site.expect(0, &format!("export --prefix {prefix}")).out;
        let (receipts, rest): (Vec<_>, Vec<_>) =
            all.lines().partition(|it| it.contains("receipt "));
        assert_eq!((receipts.len(), rest.concat()), (1, found.into()));
    }
    assert!(site.json(0, "config")["recording_until_ms"].is_u64());

    // An operator's recording gets no end from an export.
    site.expect(0, "config --recording on");
    if let Ok(full) = File::create("/dev/full") {
        assert_eq!(site.command("export").stdout(full).output().unwrap().status.code(), Some(1));
    }
    let client = shop.client(&shop.root).await;
    for number in 0..40 {
        client.put(format!("{{album}}/{number}"), vec![0; 200_000]).await.committed().unwrap();
    }
    let (export, rest, _) = begin_export(site);
    drop(rest);
    assert_eq!(export.end().0, Some(1));
    let config = site.json(0, "config");
    assert_eq!([&config["recording"], &config["recording_until_ms"]], [&json!(true), &json!(null)]);

    let (export, rest, _) = begin_export(site);
    // It fetches ahead of its reader, and could have all the rows before the replicas are dead.
    let signal = |signal| kill_process(Pid::from_child(&export.0), signal).unwrap();
    signal(Signal::STOP);
    let replicas = shop.names().into_iter().filter(|name| name.starts_with("rep"));
    replicas.for_each(|name| site.signal(&name, Signal::KILL));
    eventually(|| site.node("rep-1-2")["serving"] != true);
    signal(Signal::CONT);
    read_to_string(rest).unwrap();
    let (code, complaints) = export.end();
    assert!(code == Some(1) && complaints.contains("the export is incomplete"), "{complaints}");
}
