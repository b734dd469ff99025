//! A running backup and its target: S3, a target that fails, gaps, and the retention.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    process::{Command, Stdio},
    time::{Duration, SystemTime},
};

use lockstep_client::api;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{
    exports::connect,
    harness::{Running, Site, eventually},
    restores::{files_in, lose, rows},
};

const MOTO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/python/bin/moto_server");
const SECRET: &str = "the-secret-of-this-test";

fn backup_status(site: &Site) -> Value {
    site.json(0, "status")["overview"]["backup"].clone()
}

/// Starts an S3 server with the bucket `backups`, and sends the site's commands there.
fn start_s3(site: &mut Site) -> Running {
    let (port, mut moto) = (site.last_port(), Command::new(MOTO));
    moto.args(["-H", "127.0.0.1", "-p", &port.to_string()])
        .env_clear()
        .env("AWS_EC2_METADATA_DISABLED", "true");
    let moto = moto.stdout(Stdio::null()).stderr(Stdio::null()).spawn();
    let moto = Running(moto.expect("moto is installed: `tools/setup.sh python` does that"));
    eventually(|| {
        let Ok(mut server) = TcpStream::connect(("127.0.0.1", port)) else { return false };
        let mut reply = String::new();
        write!(server, "PUT /backups HTTP/1.0\r\nHost: 127.0.0.1:{port}\r\n\r\n").unwrap();
        server.read_to_string(&mut reply).is_ok() && reply.contains(" 200 ")
    });
    site.env = vec![
        ("AWS_ENDPOINT_URL_S3", format!("http://127.0.0.1:{port}")),
        ("AWS_ACCESS_KEY_ID", "test".into()),
        ("AWS_SECRET_ACCESS_KEY", SECRET.into()),
        ("NO_PROXY", "127.0.0.1".into()),
    ];
    moto
}

#[test]
fn a_backup_to_s3_goes_on_through_a_restart_and_a_frozen_server_and_keeps_no_secret() {
    let mut site = Site::new();
    let moto = start_s3(&mut site);
    let up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    let bench = "bench --players 200 --rate 200 --warmup 0 --seconds 1";
    site.expect(0, bench);
    let refused = site.expect(1, &format!("backup --to s3://test:{SECRET}@backups"));
    assert!(!refused.err.contains(SECRET));
    site.expect_error("backup --to s3://no-such-bucket", "NoSuchBucket");
    site.expect(0, "backup --to s3://backups/shop/ --retention 3s");
    let first = site.json(0, "backup --to s3://backups/shop")["epoch"].as_u64();
    eventually(|| site.json(0, "backup --check s3://backups/shop")["first_epoch"].as_u64() > first);
    site.expect(0, "backup --to s3://backups/shop --retention 1h");

    assert!(up.stop(Signal::INT));
    let up = site.up("up --dir shop");
    kill_process(Pid::from_child(&moto.0), Signal::STOP).unwrap();
    assert_eq!(site.json(0, bench)["classes"]["trade"]["failed"], 0);
    eventually(|| backup_status(&site)["lag_ms"].as_u64() > Some(3000));
    kill_process(Pid::from_child(&moto.0), Signal::CONT).unwrap();
    let (expected, epoch) = (rows(&site), site.json(0, "status")["overview"]["epoch"].as_u64());
    for name in ["rep-0-0", "rep-1-0"] {
        eventually(|| site.node(name)["counters"]["backup_epoch"].as_u64() > epoch);
    }
    assert!(up.stop(Signal::INT));
    for path in files_in(&site.path("shop")) {
        assert!(!String::from_utf8_lossy(&fs::read(&path).unwrap()).contains(SECRET), "{path:?}");
    }

    site.expect(0, "restore --from s3://backups/shop --dir again --partitions 1");
    let _up = site.up("up --dir again --port PORT");
    assert!(rows(&site) == expected);
}

#[test]
fn a_backup_that_the_replicas_cannot_write_is_not_started() {
    let mut site = Site::new();
    let _moto = start_s3(&mut site);
    let for_commands = site.env.clone();
    site.env[0].1 = "not a URL".into();
    let _up = site.up("up --dir shop --port PORT");
    site.env = for_commands;
    let working = site.json(0, "backup --to vault")["target"].clone();
    site.expect_error("backup --to s3://backups", "was not started: rep-0-0: the endpoint of S3");
    assert_eq!(site.json(0, "config")["backup"]["target"], working);
}

#[test]
fn a_lost_target_stops_no_trade_and_a_pause_leaves_a_gap_that_is_never_passed_over() {
    let site = Site::new();
    let up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    let put = |value: &str| {
        site.json(0, &format!("put key {value}"))["position"]["epoch"].as_u64().unwrap()
    };
    site.expect(0, "backup --to vault");
    fs::rename(site.path("vault"), site.path("unmounted")).unwrap();
    let in_outage = put("outage");
    eventually(|| backup_status(&site)["failing"] == true);
    assert!(site.expect(0, "status").out.contains("its backup fails: cannot use"));
    fs::rename(site.path("unmounted"), site.path("vault")).unwrap();
    // It must not end the backup.
    site.expect(0, "config --recording off");
    eventually(|| backup_status(&site)["failing"] == false);

    site.expect(0, "backup --stop");
    eventually(|| backup_status(&site).is_null());
    let in_gap = put("gap");
    site.expect(0, "backup --to vault");
    lose(&site, up, "shop");
    assert_eq!(site.json(0, "backup --check vault")["gaps"].as_array().unwrap().len(), 2);
    site.expect_error(
        &format!("restore --from vault --dir shop --at {in_gap}"),
        "does not have the changes",
    );
    for (flags, value) in [(format!(" --at {in_outage}"), "outage\n"), (String::new(), "gap\n")] {
        site.expect(0, &format!("restore --from vault --dir shop{flags}"));
        let up = site.up("up --dir shop --port PORT");
        assert_eq!(site.expect(0, "get key").out, value);
        lose(&site, up, "shop");
    }
}

#[test]
fn old_bases_and_segments_go_with_the_retention_and_the_end_stays() {
    let site = Site::new();
    let up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    let first = site.json(0, "backup --to vault --retention 2s")["epoch"].clone();
    site.expect(0, "put old 1");
    site.expect(0, "backup --to vault");
    let old =
        ["bases", "pages", "changes"].map(|it| files_in(&site.path("vault").join(it))).concat();
    eventually(|| old.iter().all(|path| !path.exists()));
    lose(&site, up, "shop");

    site.expect(0, "backup --check vault");
    site.expect_error(
        &format!("restore --from vault --dir shop --at {first}"),
        "It goes from epoch",
    );
    assert_eq!(site.json(0, "restore --from vault --dir shop")["rows"], 1);
}

#[tokio::test]
async fn a_damaged_base_never_replaces_a_sound_one() {
    let site = Site::new();
    let _up = site.up("up --dir shop --port PORT");
    site.expect(0, "put key value");
    let first = site.json(0, "backup --to vault")["epoch"].clone();
    site.expect(0, "backup --stop");
    let sound = files_in(&site.path("vault/pages"));
    site.expect(0, "backup --to vault");
    // Every later base is damaged too, long before it is as old as the retention.
    let (pages, (_running, stopped)) = (site.path("vault/pages"), std::sync::mpsc::channel::<()>());
    let damage = move || {
        for page in files_in(&pages).iter().filter(|it| !sound.contains(it)) {
            _ = fs::File::options()
                .write(true)
                .truncate(true)
                .open(page)
                .map(|mut it| it.write(b"rubbish"));
        }
    };
    damage();
    std::thread::spawn(move || {
        let pause = Duration::from_millis(5);
        while stopped.recv_timeout(pause) == Err(std::sync::mpsc::RecvTimeoutError::Timeout) {
            damage();
        }
    });
    let client = connect(&site).await;
    // The command would wait for the damage to be mended.
    let running = client.config().await.unwrap().backup.unwrap();
    let backup = Some(api::BackupPlan { retention_s: 1, ..running });
    client.change_config(api::ConfigChange { backup, ..Default::default() }).await.unwrap();
    eventually(|| site.expect(0, "status").out.contains("fails its checksum"));
    site.expect(0, &format!("restore --from vault --dir copy --at {first}"));
}

#[test]
fn each_target_keeps_its_own_retention() {
    let site = Site::new();
    let _up = site.up("up --dir shop --port PORT");
    let hours = |line: &str| site.json(0, line)["retention_s"].as_u64().unwrap() / 3600;
    site.expect(0, "backup --to vault --retention 30d");
    site.expect(0, "backup --stop");
    assert_eq!(hours("backup --to vault"), 30 * 24);
    site.expect(0, "backup --to brief --retention 1h");
    assert_eq!(hours("backup --to vault"), 30 * 24);
    assert_eq!(hours("backup --to brief"), 1);
    assert_eq!(hours("backup --to new"), 7 * 24);

    fs::rename(site.path("new"), site.path("unmounted")).unwrap();
    site.expect_error("backup --stop", "has stopped, but may lack the last changes");
    assert!(site.json(0, "config")["backup"].is_null());
}

#[test]
fn an_idle_backup_reaches_the_present_time() {
    let site = Site::new();
    let up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    site.expect(0, "backup --to vault");
    site.expect(0, "put key value");
    let later = SystemTime::now() + Duration::from_secs(3);
    let later = humantime::format_rfc3339_millis(later).to_string();
    eventually(|| site.json(0, "backup --check vault")["last_time"].as_str() >= Some(&later));
    lose(&site, up, "shop");
    assert_eq!(site.json(0, &format!("restore --from vault --dir shop --at {later}"))["rows"], 1);
}

#[test]
fn a_cluster_at_new_addresses_uploads_only_once_it_is_told_to() {
    let (site, moved) = (Site::new(), Site::new());
    let up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    site.expect(0, "backup --to vault");
    assert!(up.stop(Signal::INT));
    let sound = site.json(0, "backup --check vault");
    fs::rename(site.path("shop"), moved.path("shop")).unwrap();

    let _up = moved.up("up --dir shop --port PORT");
    moved.expect(0, "put key value");
    eventually(|| backup_status(&moved)["failing"] == true);
    assert!(moved.expect(0, "status").out.contains("it may be a copy"));
    assert_eq!(site.json(0, "backup --check vault"), sound);
    moved.expect(0, &format!("backup --to {}", site.path("vault").display()));
    let checked = site.json(0, "backup --check vault");
    assert_eq!((&checked["rows"], checked["spans"].as_array().unwrap().len()), (&1.into(), 1));
}

#[test]
fn a_copy_of_the_clusters_folders_cannot_write_its_own_history_into_the_backup() {
    let (site, drill) = (Site::new(), Site::new());
    let up = site.up("up --dir shop --port PORT");
    site.expect(0, "backup --to vault");
    assert!(up.stop(Signal::INT));
    assert!(
        Command::new("cp")
            .arg("-a")
            .args([site.path("shop"), drill.path("")])
            .status()
            .unwrap()
            .success()
    );
    let up = site.up("up --dir shop");
    site.expect(0, "put key original");
    site.expect(0, "backup --to vault");
    assert!(up.stop(Signal::INT));
    let sound = site.json(0, "backup --check vault");

    let _copy = drill.up("up --dir shop --port PORT");
    eventually(|| {
        drill.json(0, "put key copy")["position"]["epoch"].as_u64() > sound["last_epoch"].as_u64()
    });
    let again = format!("backup --to {}", site.path("vault").display());
    drill.expect_error(&again, "holds epochs that this cluster does not have");
    assert_eq!(site.json(0, "backup --check vault"), sound);
}
