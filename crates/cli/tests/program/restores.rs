//! `lockstep backup` and `lockstep restore`: what comes back, and what is refused.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    thread::sleep,
    time::{Duration, SystemTime},
};

use lockstep_client::{Answer, Call, Request};
use lockstep_platform::ClusterFile;
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    exports::{Rows, connect, parse},
    harness::{Running, Site, eventually},
    secure_shop::{MODULE, Shop},
};

const LOAD: &str = "--players 500 --rate 500 --cross 0.5 --fee 0.5 --warmup 0";

/// Trades flow until this is dropped.
fn trade(site: &Site) -> impl Sized + use<> {
    let mut bench = site.watch(site.command(&format!("bench {LOAD} --seconds 600")));
    let mut progress = BufReader::new(bench.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.starts_with("measuring")), "the benchmark did not start");
    (bench, progress)
}

pub fn rows(site: &Site) -> Rows {
    parse(&site.expect(0, "export").out)
}

pub fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// Each round of an upload ends by storing the partition's progress.
fn has_finished_uploading(vault: &Path, partition: u16) -> bool {
    let time = |path: &Path| path.metadata().unwrap().modified().unwrap();
    let prefixes = [format!("changes/{partition}/"), format!("reached/{partition}-")];
    let is_own = |path: &PathBuf| {
        let name = path.strip_prefix(vault).unwrap().to_str().unwrap();
        path.extension().is_none() && prefixes.iter().any(|it| name.starts_with(it))
    };
    let last = files_in(vault).into_iter().filter(is_own).map(|it| time(&it)).max();
    last <= Some(time(&vault.join(format!("progress/{partition}"))))
}

/// Kills every node at once, and deletes its folder.
pub fn lose(site: &Site, up: Running, dir: &str) {
    drop(up);
    eventually(|| site.ports_are_free());
    fs::remove_dir_all(site.path(dir)).unwrap();
}

fn coins(rows: &Rows) -> i64 {
    let wallets = rows.iter().filter(|(key, _)| key.ends_with(b"/coins"));
    wallets.map(|(_, it)| str::from_utf8(it).unwrap().parse::<i64>().unwrap()).sum()
}

/// The runbook's drill, after faults that the backup must pass without a gap.
#[tokio::test]
async fn a_cluster_that_loses_every_node_and_disk_under_load_serves_again() {
    let site = Site::new();
    let up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    let bench = trade(&site);
    let all_coins = coins(&rows(&site));
    site.expect(0, "backup --to vault");

    let (client, mut hashes, mut nodes) = (connect(&site).await, Vec::new(), Vec::new());
    // The first two begin with their partitions' turns, and the third has taken over by then.
    for (name, loses_disk) in
        [("rep-0-0", false), ("rep-1-1", true), ("rep-0-1", true), ("seq-0-0", false)]
    {
        site.signal(name, Signal::KILL);
        eventually(|| site.has_ended(name));
        site.expect(0, "backup --to vault");
        if loses_disk {
            fs::remove_dir_all(site.path("shop").join(name)).unwrap();
        }
        nodes.push(site.spawn(&format!("node --dir shop --name {name}")));
        site.await_serving(name);
        let compared = client.compare_hashes(Duration::from_secs(120)).await.unwrap();
        hashes.push((compared.epoch, compared.rows_hash().unwrap().to_string()));
    }
    site.expect(0, "put last word");
    site.expect(0, "backup --to vault");
    drop((nodes, client));
    lose(&site, up, "shop");
    drop(bench);

    assert_eq!(site.json(0, "backup --check vault")["gaps"], Value::Array(Vec::new()));
    for ((epoch, hash), partitions) in hashes.iter().zip([1, 2, 5, 9]) {
        let line =
            format!("restore --from vault --dir at-{epoch} --at {epoch} --partitions {partitions}");
        assert_eq!(site.json(0, &line)["rows_hash"], **hash);
    }
    site.expect(0, "restore --from vault --dir shop --partitions 3 --lanes 1");
    let _up = site.up("up --dir shop --port PORT");
    let restored = rows(&site);
    assert_eq!((coins(&restored), &restored[&b"last"[..]][..]), (all_coins, &b"word"[..]));
    assert_eq!(site.json(0, &format!("bench {LOAD} --seconds 1"))["checked"], true);
}

#[tokio::test]
async fn a_restore_to_a_time_has_the_modules_tokens_and_ids_of_that_time() {
    let shop = Shop::open(2);
    let (site, game) = (&shop.site, shop.token("game", "--role admin"));
    let (early, late) = (shop.client(&game).await, shop.client(&game).await);
    let pay = |id: &[u8]| {
        let call = Call::new("marketplace.transfer").arg("ann").arg("bob").number(1).discover();
        Request::from(call).id(id)
    };
    early.put("first", "1").await.committed().unwrap();
    let ids = [
        b"in the base".to_vec(),
        early.new_id("{ann}"),
        b"in the log".into(),
        early.new_id("{bob}"),
    ];
    let mut answers = Vec::new();
    for id in &ids {
        answers.push(early.execute(pay(id)).await.committed().unwrap().position);
        if answers.len() == 2 {
            shop.token("reader", "--role backup");
            site.expect(4, "backup --to vault --token-file reader");
            assert!(!site.path("vault").exists());
            site.expect(0, "backup --to vault");
        }
    }
    site.expect(0, "token revoke reader");
    shop.token("newcomer", "--role read-only");
    // Another build of the same procedures, with an empty custom section.
    fs::write(
        site.path("marketplace.wasm"),
        [fs::read(MODULE).unwrap(), vec![0, 2, 1, b'x']].concat(),
    )
    .unwrap();
    site.expect(0, "deploy marketplace.wasm");
    site.expect(0, "rollback marketplace");
    let (before, modules) = (rows(site), site.json(0, "modules")["modules"].take());
    sleep(Duration::from_secs(1));
    let moment = humantime::format_rfc3339_millis(SystemTime::now());
    sleep(Duration::from_secs(2));
    site.expect(0, "disable marketplace.transfer");
    late.put("{bob}/coins", "900").await.committed().unwrap();
    site.expect(0, "put undone 1 --id undone");
    site.expect(0, "backup --stop");
    site.expect_error("restore --from vault --dir shop", "holds a cluster already");

    // With the old certificates, so that the old clients can connect.
    let Shop { up, site, .. } = shop;
    fs::rename(site.path("shop/certs"), site.path("certs")).unwrap();
    lose(&site, up, "shop");
    for at in ["2001-01-01T00:00:00+02:00", "2999-01-01T00:00:00Z", "1", "18446744073709551615"] {
        site.expect_error(
            &format!("restore --from vault --dir shop --at {at}"),
            "It goes from epoch",
        );
    }
    fs::create_dir(site.path("shop")).unwrap();
    fs::rename(site.path("certs"), site.path("shop/certs")).unwrap();
    site.expect(
        0,
        &format!("restore --from vault --dir shop --partitions 3 --lanes 1 --at {moment}"),
    );
    let _up = site.up("up --dir shop --port PORT");

    for (id, position) in ids.iter().zip(answers) {
        assert_eq!(early.execute(pay(id)).await.committed().unwrap().position, position);
    }
    let (Answer::Refused(why) | Answer::Unknown(why)) = late.put("stale", "1").await else {
        panic!()
    };
    assert_eq!(why.code, "history_changed");
    assert_eq!((rows(&site), site.json(0, "modules")["modules"].take()), (before, modules));
    site.expect(0, "get first --token-file newcomer");
    assert!(!site.command("export --token-file reader").output().unwrap().status.success());
    site.expect(0, "rollback marketplace --to 2");
    site.expect(0, "call marketplace.transfer ann bob 1 --id undone");
    site.expect(0, "verify --timeout 120");
    site.expect_error("backup --to vault", "another cluster");
}

#[test]
fn no_damaged_missing_or_foreign_object_goes_unnoticed() {
    let site = Site::new();
    let fill = |vault: &str| {
        _ = fs::remove_dir_all(site.path(vault));
        let up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
        site.expect(0, &format!("deploy {MODULE}"));
        for key in ["a", "b", "c"] {
            site.expect(0, &format!("put {key} 1 --id {key}"));
            site.expect(0, &format!("backup --to {vault}"));
        }
        lose(&site, up, "shop");
    };
    fill("theirs");
    // Nothing tells of the last object of an upload that was cut short, so its loss looks like an earlier kill.
    eventually(|| {
        fill("vault");
        (0..2).all(|partition| has_finished_uploading(&site.path("vault"), partition))
    });
    let sound = site.json(0, "backup --check vault");
    // A few objects are not needed for the end, such as the segments before the bases.
    let is_refused = |complaint: &str| {
        let restore = site.command("restore --from vault --dir shop --json").output().unwrap();
        if restore.status.success() {
            let restored: Value = serde_json::from_slice(&restore.stdout).unwrap();
            assert_eq!(
                [&restored["epoch"], &restored["rows_hash"]],
                [&sound["last_epoch"], &sound["rows_hash"]]
            );
            fs::remove_dir_all(site.path("shop")).unwrap();
        } else {
            assert!(String::from_utf8_lossy(&restore.stderr).contains(complaint), "{restore:?}");
            assert!(!site.path("shop").exists());
            site.expect_error("backup --check vault", complaint);
        }
        !restore.status.success()
    };
    let promises = files_in(&site.path("vault/promises")).into_iter();
    let last_promise = promises
        .filter(|it| it.extension().is_none())
        .max_by_key(|it| (it.as_os_str().len(), it.clone()));
    let mut needed_segments = 0;
    for path in files_in(&site.path("vault")).into_iter().filter(|it| it.extension().is_none()) {
        let (name, whole) =
            (path.strip_prefix(site.path("vault")).unwrap(), fs::read(&path).unwrap());
        let mut flipped = whole.clone();
        flipped[fastrand::usize(..whole.len())] ^= 1;
        fs::write(&path, flipped).unwrap();
        let notices_damage = is_refused("damaged");
        if name.starts_with("label") || Some(&path) == last_promise.as_ref() {
            site.expect_error("backup --check vault", "damaged");
        }
        fs::remove_file(&path).unwrap();
        let notices_loss = is_refused("incomplete");
        if fs::copy(site.path("theirs").join(name), &path).is_ok() {
            assert_eq!(is_refused("another cluster"), notices_damage, "{name:?}");
        }
        fs::write(&path, whole).unwrap();
        let may_be_spare = ["changes", "shapes", "label", "promises", "reached"]
            .iter()
            .any(|it| name.starts_with(it));
        assert!(may_be_spare || (notices_damage && notices_loss), "{name:?}");
        needed_segments += usize::from(name.starts_with("changes") && notices_loss);
    }
    assert!(needed_segments > 0);
    site.expect_error("restore --from nowhere --dir shop", "cannot use");
    site.expect_error("restore --from theirs/bases --dir shop", "there is no backup");

    // As a restore that was killed leaves it.
    site.expect(0, "restore --from vault --dir shop --partitions 1");
    let names = "seq-0-0\nseq-0-1\nseq-0-2\nrep-0-0\nrep-0-1\nrep-0-2\n";
    let mark = |founding: &str| {
        fs::write(site.path("shop/restoring"), format!("{names}{founding}\n")).unwrap();
    };
    // These folders are not those that the unfinished restore had filled.
    for founding in ["", "founding 0123456789abcdef"] {
        mark(founding);
        site.expect_error("restore --from vault --dir shop", "not that of an unfinished restore");
        assert!(site.path("shop/rep-0-0/data/MANIFEST").exists());
    }
    let file = ClusterFile::load(&site.path("shop/cluster.toml")).unwrap();
    let founding = file.founding.unwrap();
    mark(&format!("founding {founding}"));
    // Nor is a store without a mark of its own, as on a volume that has been mounted since.
    for zone in 0..3 {
        site.expect_error("restore --from vault --dir shop", "not that of an unfinished restore");
        let data = site.path(&format!("shop/rep-0-{zone}/data"));
        assert!(data.join("MANIFEST").exists());
        fs::write(data.join(format!("restoring-{founding}")), "").unwrap();
    }
    for line in ["up --dir shop --port PORT", "node --dir shop --name rep-0-0"] {
        site.expect_error(line, "has not finished");
    }
    site.expect(0, "restore --from vault --dir shop");

    // A folder knows its addresses before its first start.
    let mut partly_moved = ClusterFile::load(&site.path("shop/cluster.toml")).unwrap();
    let node = partly_moved.nodes.iter_mut().find(|it| it.name.to_string() == "rep-0-0").unwrap();
    [node.api, node.peer] = [0, 1].map(|it| format!("127.0.0.1:{}", site.last_port() - it));
    partly_moved.save(&site.path("copy.toml")).unwrap();
    site.expect_error("node --cluster copy.toml --dir shop --name rep-0-0", "may be a copy");

    let _up = site.up("up --dir shop --port PORT");
    assert_eq!(rows(&site).len(), 3);
}

#[cfg(target_os = "linux")]
#[test]
fn hosts_that_restore_in_turn_from_a_growing_backup_form_one_cluster() {
    let (old, site) = (Site::new(), Site::new());
    let _up = old.up("up --dir shop --partitions 3 --lanes 1 --port PORT");
    old.expect(0, "backup --to vault");
    old.expect(0, "bench --players 200 --rate 200 --fee 0.5 --warmup 0 --seconds 1");
    old.expect(0, "backup --to vault");
    let expected = rows(&old);

    let hosts = Vec::from_iter((1..=9).map(|host| format!("127.0.0.{host}")));
    let plan =
        site.json(0, &format!("plan --partitions 2 --lanes 1 --port PORT {}", hosts.join(" ")));
    let from = old.path("vault");
    let restore = |host| {
        format!(
            "restore --from {} --dir {host} --cluster cluster.toml --host {host}",
            from.display()
        )
    };
    site.expect(0, &restore(&hosts[0]));
    old.expect(0, "put too late");
    old.expect(0, "backup --to vault");
    hosts[1..].iter().for_each(|host| _ = site.expect(0, &restore(host)));
    site.expect_error(&restore(&hosts[1]), "is not empty");

    let mut nodes = Vec::new();
    for (host, names) in plan["hosts"].as_object().unwrap() {
        for name in names.as_array().unwrap().iter().map(|name| name.as_str().unwrap()) {
            nodes.push(
                site.spawn(&format!("node --cluster cluster.toml --dir {host} --name {name}")),
            );
        }
    }
    eventually(|| site.command("verify").output().unwrap().status.success());
    assert!(rows(&site) == expected);
    site.expect(0, "put only here");
    old.expect(7, "get only");
    site.expect_error(&restore(&hosts[1]).replace("--dir ", "--dir new-"), "something runs at");
}

#[cfg(target_os = "linux")]
#[test]
fn a_host_that_has_never_run_is_restored_while_the_others_wait_for_it() {
    let (old, site) = (Site::new(), Site::new());
    let up = old.up("up --dir shop --port PORT");
    old.expect(0, "put key value");
    old.expect(0, "backup --to vault");
    drop(up);

    let hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"];
    let plan =
        site.json(0, &format!("plan --partitions 3 --lanes 3 --port PORT {}", hosts.join(" ")));
    let restore = |host| {
        let from = old.path("vault");
        format!(
            "restore --from {} --dir {host} --cluster cluster.toml --host {host}",
            from.display()
        )
    };
    let start = |hosts: &[&str]| {
        let mut nodes = Vec::new();
        for host in hosts {
            for name in
                plan["hosts"][host].as_array().unwrap().iter().map(|it| it.as_str().unwrap())
            {
                nodes.push(
                    site.spawn(&format!("node --cluster cluster.toml --dir {host} --name {name}")),
                );
            }
        }
        nodes
    };
    hosts[..2].iter().for_each(|host| _ = site.expect(0, &restore(host)));
    let _early = start(&hosts[..2]);
    eventually(|| site.command("status").output().unwrap().status.success());
    site.expect(0, &restore(&hosts[2]));
    let _late = start(&hosts[2..]);
    eventually(|| site.command("get key").output().unwrap().stdout == b"value\n");
    site.expect_error(&restore(&hosts[0]).replace("--dir ", "--dir new-"), "nodes on this host");
}

#[test]
fn a_backup_and_exports_go_on_while_the_cluster_grows_and_shrinks() {
    let site = Site::new();
    let up = site.up("up --dir shop --partitions 1 --lanes 1 --port PORT");
    let bench = trade(&site);
    let all_coins = coins(&rows(&site));
    let first = site.json(0, "backup --to vault")["epoch"].as_u64().unwrap();
    for partitions in [3, 1, 2] {
        let mut resize = site.spawn(&format!("resize --dir shop --partitions {partitions}"));
        while resize.0.try_wait().unwrap().is_none() {
            assert_eq!(coins(&rows(&site)), all_coins);
        }
        assert!(resize.0.wait().unwrap().success());
    }
    let last = site.json(0, "backup --to vault")["epoch"].as_u64().unwrap();
    lose(&site, up, "shop");
    drop(bench);

    assert_eq!(site.json(0, "backup --check vault")["gaps"], Value::Array(Vec::new()));
    for epoch in (0..8).map(|_| fastrand::u64(first..last)) {
        site.expect(0, &format!("restore --from vault --dir shop --at {epoch}"));
        fs::remove_dir_all(site.path("shop")).unwrap();
    }
    assert_eq!(site.json(0, "restore --from vault --dir shop")["partitions"], 2);
    let _up = site.up("up --dir shop --port PORT");
    assert_eq!(coins(&rows(&site)), all_coins);
}
