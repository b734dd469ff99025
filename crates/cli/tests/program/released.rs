//! What a release stored stays readable: the folders of a killed cluster, and a backup that it wrote.
//!
//! `tools/record-golden` records both. If a test here fails, fix the code, and keep the recording.

use std::{collections::BTreeMap, fs, path::PathBuf, process::Command};

use lockstep_model::codec::FORMAT_VERSION;
use lockstep_platform::ClusterFile;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    feeds::{changes, position},
    harness::{Site, eventually},
    migrating::{GOLDEN, unpack_archive, unpack_files},
    restores::files_in,
    secure_shop::{MODULE, Shop},
};

/// `later PROCEDURE ARGUMENT` sets a timer for the year 2286.
const ALARM: &str = r#"(module
    (import "lockstep" "timer_set" (func $set (param i32 i32 i64)))
    (func (export "ring") (param i32))
    (func (export "later") (param i32) (call $set (i32.const 1) (i32.const 2) (i64.const 9999999999999))))"#;

/// Sends a request, and gives it with its answer, which may be an abort.
fn send(site: &Site, line: &str) -> Value {
    let output = site.command(&format!("{line} --json --timeout 120")).output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3)), "{line}: {output:?}");
    let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
    json!({"line": line, "answer": answer})
}

/// All that a cluster holds, but for the records of ids.
fn state(site: &Site) -> Value {
    let parts = ["export --rows-only", "export --rows-only --prefix {lockstep/timers/"];
    let exported = parts.map(|line| site.expect(0, line).out).concat();
    let mut rows = Vec::from_iter(exported.lines());
    rows.sort_unstable();
    json!({
        "rows": rows,
        "modules": site.json(0, "modules")["modules"].as_array().unwrap(),
        "tokens": site.json(0, "token list")["tokens"].as_array().unwrap(),
        "timers": site.json(0, "timers")["timers"].as_array().unwrap(),
    })
}

/// A later release may add fields to an object.
fn assert_includes(found: &Value, recorded: &Value, path: &str) {
    match (found, recorded) {
        (Value::Object(_), Value::Object(fields)) => {
            for (name, value) in fields {
                assert_includes(&found[name], value, &format!("{path}.{name}"));
            }
        }
        (Value::Array(found), Value::Array(items)) if found.len() == items.len() => {
            found.iter().zip(items).for_each(|(found, item)| assert_includes(found, item, path));
        }
        _ => assert_eq!(found, recorded, "{path}"),
    }
}

/// The site's commands get the admin's token that was recorded.
fn unpack(release: &str) -> (Site, Value) {
    let mut site = unpack_archive(&format!("release-{release}"));
    let token = fs::read_to_string(site.path("kept")).unwrap().trim().into();
    site.env = vec![("LOCKSTEP_CA", "shop/certs/ca.pem".into()), ("LOCKSTEP_TOKEN", token)];
    let known = serde_json::from_slice(&fs::read(site.path("known.json")).unwrap()).unwrap();
    (site, known)
}

fn assert_is_whole(site: &Site, known: &Value) {
    assert_includes(&state(site), &known["state"], "at first");
    for request in known["requests"].as_array().unwrap() {
        let line = request["line"].as_str().unwrap();
        assert_includes(&send(site, line), request, line);
    }
    assert_includes(&state(site), &known["state"], "after the repeats");

    assert!(site.expect(4, "modules --token-file revoked").err.contains("unknown or revoked"));
    assert!(site.expect(3, "call marketplace.swap").err.contains("disabled"));
    site.expect(0, "rollback marketplace");
    site.expect(0, "call marketplace.transfer ann bob 5");
    site.expect(0, "timers --cancel alarm.ring bell");
    site.expect(0, "verify --timeout 120");
}

fn unpack_folders(release: &str) -> (Site, Value) {
    let (site, known) = unpack(release);
    // Beside the notes of an earlier run, sequencers would rightly take these folders for old copies.
    let prefix =
        format!("lockstep-{}", ClusterFile::load(&site.path("shop/cluster.toml")).unwrap().id);
    let notes = fs::read_dir("/dev/shm").unwrap().flatten();
    for note in notes.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix)) {
        _ = fs::remove_file(note.path());
    }
    (site, known)
}

/// The previous program finishes the logs, and hands the folders over.
fn assert_folders_upgrade_whole(release: &str) {
    let (site, known) = unpack_folders(release);
    let migrate = "migrate --dir shop --old /bin/false";
    assert!(site.expect(0, migrate).out.contains("then run `lockstep upgrade finalise`"));
    let up = site.up("up --dir shop --port PORT");
    assert_includes(&state(&site), &known["folders"]["state"], "before the upgrade");
    assert!(site.expect(0, "export").out.contains("{bob}/coins"));
    assert!(site.expect(4, "watch {bob}/").err.contains("upgrade the cluster to watch"));
    if release == "0.2.0" {
        fs::write(site.path("rows.csv"), "key,value\nk,v\n").unwrap();
        site.expect_error("import rows.csv", "after `lockstep upgrade finalise`");
    }
    assert_eq!(site.json(0, "upgrade finalise")["format"], FORMAT_VERSION);
    assert!(up.stop(Signal::TERM));
    assert!(site.expect(0, migrate).out.contains("has this version's format"));
    assert_folders_open_whole(&site, &known);
}

fn assert_folders_open_whole(site: &Site, known: &Value) {
    let _up = site.up("up --dir shop --port PORT");
    assert_is_whole(site, &known["folders"]);
    let feed = changes(site, known["feed"]["flags"].as_str().unwrap());
    // 0.2.0 had forgotten these epochs' branch with a change of lanes, and wrote zeros for it.
    let cursor = feed[0]["cursor"].as_str().unwrap();
    let branch = cursor.split(['@', '-']).nth(1).unwrap();
    let recorded =
        known["feed"]["changes"].to_string().replace("@0000000000000000-", &format!("@{branch}-"));
    assert_eq!(changes(site, &format!("--from {cursor} --to now"))[0], feed[1]);
    assert_includes(&feed.clone().into(), &serde_json::from_str(&recorded).unwrap(), "the feed");
    let unchecked = known["feed"]["changes"][0]["cursor"].as_str().unwrap();
    assert_eq!(changes(site, &format!("--from {unchecked} --to now"))[0], feed[1]);
}

#[test]
fn the_folders_of_0_2_0_upgrade_whole() {
    assert_folders_upgrade_whole("0.2.0");
}

#[test]
fn the_folders_of_0_2_1_upgrade_whole() {
    assert_folders_upgrade_whole("0.2.1");
}

#[test]
fn the_folders_of_0_3_0_open_whole() {
    let (site, known) = unpack_folders("0.3.0");
    assert_folders_open_whole(&site, &known);
}

#[test]
fn the_folders_of_0_3_1_open_whole() {
    let (site, known) = unpack_folders("0.3.1");
    assert_folders_open_whole(&site, &known);
}

#[test]
fn a_backup_of_each_release_restores_whole() {
    for release in ["0.2.0", "0.2.1", "0.3.0", "0.3.1"] {
        let (site, known) = unpack(release);
        fs::remove_dir_all(site.path("shop")).unwrap();
        site.expect(0, "restore --from vault --dir shop --partitions 1 --lanes 1");
        let _up = site.up("up --dir shop --port PORT");
        assert_is_whole(&site, &known["backup"]);
    }
}

/// `tests/migration/golden_backups.py` records these.
#[test]
fn backups_of_0_2_0_restore_across_a_gap_a_second_joining_and_a_pruning() {
    for story in ["gap", "rejoined", "pruned"] {
        let site = unpack_files(&format!("backup-0.2.0-{story}"));
        let known: Vec<Value> =
            serde_json::from_slice(&fs::read(site.path("known.json")).unwrap()).unwrap();
        let hash_at = |flags: String| {
            let restored = site.json(0, &format!("restore --from vault --dir shop{flags}"));
            fs::remove_dir_all(site.path("shop")).unwrap();
            restored["rows_hash"].clone()
        };
        for point in &known {
            assert_eq!(hash_at(format!(" --at {}", point["epoch"])), point["rows_hash"]);
            let time = point["time"].as_str().unwrap();
            assert_eq!(hash_at(format!(" --at {time}")), point["rows_hash"]);
        }
        let (checked, last) =
            (site.json(0, "backup --check vault"), &known.last().unwrap()["rows_hash"]);
        assert_eq!([&checked["rows_hash"], &hash_at(String::new())], [last; 2]);
        let spans = checked["spans"].as_array().unwrap();
        assert_eq!(spans.len(), 1 + usize::from(story == "gap"));
        for end in spans.iter().flat_map(|span| span.as_object().unwrap().values()) {
            hash_at(format!(" --at {}", end.to_string().trim_matches('"')));
        }
    }
}

#[test]
fn a_backup_of_0_2_0_that_has_lost_a_base_after_its_gap_gives_the_older_rows_only_on_request() {
    let site = unpack_files("backup-0.2.0-gap");
    let epoch_of =
        |path: &PathBuf| path.file_name()?.to_str()?.split('-').next()?.parse::<u64>().ok();
    fs::remove_file(
        files_in(&site.path("vault/bases/1")).into_iter().max_by_key(epoch_of).unwrap(),
    )
    .unwrap();
    site.expect_error("backup --check vault", "incomplete");
    let refusal = site.expect(1, "restore --from vault --dir shop").err;
    let advice = refusal.split('`').nth(1).unwrap();
    site.expect(0, &format!("restore --from vault --dir shop {advice}"));
}

/// Writes rows of each stored form, and leaves the receipts of a commit and an abort, and a dated record.
async fn write_some_of_everything(shop: &Shop, round: &str, requests: &mut Vec<Value>) {
    let client = shop.client(&shop.root).await;
    let values = [&b""[..], b"\xff\0no text", &[b'm'; 600], &[b'x'; 5000]];
    for (number, value) in values.iter().cycle().take(8).enumerate() {
        client.put(format!("{{p{number}}}/{round}"), value.to_vec()).await.committed().unwrap();
    }
    let dated = String::from_utf8(client.new_id("{bob}")).unwrap();
    assert!(dated.contains("@t"));
    let lines = [
        format!("delete {{p4}}/{round} --id delete-{round}"),
        format!("call marketplace.transfer ann bob 30 --id {{ann}}{round}"),
        format!("call marketplace.transfer bob ann 9999 --id dear-{round}"),
        format!("call marketplace.transfer ann bob 7 --id {dated}"),
    ];
    requests.extend(lines.map(|line| send(&shop.site, &line)));
}

#[tokio::test]
#[ignore = "tools/record-golden runs it"]
async fn record_golden_folders() {
    let (mut shop, mut requests) = (Shop::open(1), Vec::new());
    let site = &shop.site;
    for name in ["kept", "revoked"] {
        shop.token(name, "--role admin");
    }
    fs::write(site.path("alarm.wasm"), wat::parse_str(ALARM).unwrap()).unwrap();
    site.expect(0, "deploy alarm.wasm");
    site.expect(0, "call alarm.later ring bell");
    site.expect(0, "config --recording on");
    write_some_of_everything(&shop, "base", &mut requests).await;
    site.expect(0, "backup --to vault");

    // Slots move, and a new era begins.
    site.expect(0, "resize --dir shop --partitions 2 --lanes 2 --yes");
    site.expect(0, "token revoke revoked");
    // Another build of the same procedures, with an empty custom section.
    let rebuilt = [fs::read(MODULE).unwrap(), vec![0, 2, 1, b'x']].concat();
    fs::write(site.path("marketplace.wasm"), rebuilt).unwrap();
    site.expect(0, "deploy marketplace.wasm");
    site.expect(0, "disable marketplace.swap");
    write_some_of_everything(&shop, "moved", &mut requests).await;
    site.expect(0, "backup --to vault");
    site.expect(0, "backup --stop");
    let backup = json!({"state": state(site), "requests": requests});

    // With this interval, the last checkpoints are those that `verify` asks for.
    assert!(shop.up.stop(Signal::TERM));
    let mut cluster = ClusterFile::load(&site.path("shop/cluster.toml")).unwrap();
    cluster.settings.checkpoint_interval_s = Some(3600);
    cluster.save(&site.path("shop/cluster.toml")).unwrap();
    shop.up = site.up("up --dir shop --port PORT");
    site.expect(0, "verify --timeout 120");
    let manifests = || {
        let paths = files_in(&site.path("shop")).into_iter().filter(|it| it.ends_with("MANIFEST"));
        BTreeMap::from_iter(paths.map(|it| (it.clone(), fs::read(it).unwrap())))
    };
    let stored = manifests();
    write_some_of_everything(&shop, "logged", &mut requests).await;
    drop(shop.up);
    eventually(|| site.ports_are_free());
    assert!(stored.len() == 6 && stored == manifests(), "a checkpoint has the last writes");
    // Certificates would expire, so each test makes new ones.
    shell(site, "tar --exclude=shop/certs --exclude=shop/logs --numeric-owner -cSf all.tar shop");

    // An export stores a checkpoint, so it could not come earlier.
    let _up = site.up("up --dir shop --port PORT");
    assert_eq!(site.expect(0, "get {bob}/coins").out, "111\n");
    let folders = json!({"state": state(site), "requests": requests});
    let [first, last] = [0, requests.len() - 1].map(|it| position(&requests[it]["answer"]));
    let flags = format!("--from {first} --to {last}");
    let feed = json!({"changes": changes(site, &flags), "flags": flags});

    let known = json!({"backup": backup, "folders": folders, "feed": feed});
    fs::write(site.path("known.json"), known.to_string()).unwrap();
    shell(site, "tar --numeric-owner -rf all.tar vault kept revoked known.json && gzip -9 all.tar");
    let golden = format!("{GOLDEN}/release-{}.tar.gz", env!("CARGO_PKG_VERSION"));
    fs::copy(site.path("all.tar.gz"), golden).unwrap();
}

fn shell(site: &Site, line: &str) {
    let status = Command::new("sh").args(["-c", line]).current_dir(site.path("")).status();
    assert!(status.unwrap().success(), "{line}");
}
