//! The change feed, on running clusters.

use std::{
    cell::Cell,
    collections::BTreeMap,
    io::{BufRead, BufReader, Write, read_to_string},
    net::TcpStream,
    time::Duration,
};

use futures::future::join_all;
use lockstep_client::{
    Answer, ChangeCursor, Client, Feed, FeedError, Request, Update,
    api::{FeedFilter, FeedPage, FeedTransaction},
};
use lockstep_model::{Epoch, PartitionId, Position, Tenant, Topology, limits};
use lockstep_platform::ClusterFile;
use lockstep_portable as portable;
use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use crate::{
    exports::{Rows, connect},
    harness::{Site, eventually},
    restores::{files_in, lose, rows},
    secure_shop::Shop,
};

async fn page(feed: &mut Feed) -> Result<FeedPage, FeedError> {
    for _ in 0..300 {
        match feed.next().await {
            Err(FeedError::Unavailable(why)) => eprintln!("the feed waits: {why}"),
            page => return page,
        }
    }
    panic!("the feed stands still")
}

async fn now(client: &Client) -> String {
    page(&mut client.feed("", FeedFilter::default())).await.unwrap().cursor
}

/// Up to the write of the key `end`. Each page is read by a new reader, at any sequencer.
async fn follow(client: &Client, mut cursor: String) -> Vec<FeedTransaction> {
    let mut all = Vec::<FeedTransaction>::new();
    while all.pop_if(|it| it.writes[0].key == "end").is_none() {
        let page = page(&mut client.feed(cursor, FeedFilter::default())).await.unwrap();
        all.extend(page.transactions);
        cursor = page.cursor;
    }
    all
}

/// Each write must find the value that it replaced.
fn replay(transactions: &[FeedTransaction]) -> Rows {
    let mut rows = Rows::new();
    for write in transactions.iter().flat_map(|it| &it.writes) {
        let before = rows.remove(&write.key[..]);
        let after = match &write.deposit {
            Some(amount) => {
                let held = before.map_or(0, |it| str::from_utf8(&it).unwrap().parse().unwrap());
                Some((held + amount.parse::<i64>().unwrap()).to_string().into())
            }
            None => {
                assert!(before.as_deref() == write.before.as_deref(), "{:?}", write.key);
                write.after.as_ref().map(|it| it.to_vec())
            }
        };
        rows.extend(after.map(|value| (write.key.to_vec(), value)));
    }
    rows
}

pub fn changes(site: &Site, flags: &str) -> Vec<Value> {
    let printed = site.expect(0, &format!("changes --json {flags}")).out;
    printed.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub fn over_http(site: &Site, query: &str) -> Value {
    let mut socket = TcpStream::connect(("127.0.0.1", site.port)).unwrap();
    write!(socket, "GET /v1/changes{query} HTTP/1.0\r\n\r\n").unwrap();
    let reply = read_to_string(socket).unwrap();
    serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap()
}

pub fn position(object: &Value) -> String {
    format!("{}.{}", object["position"]["epoch"], object["position"]["index"])
}

#[tokio::test]
async fn the_feed_equals_what_clients_were_told_through_kills_and_resizes() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    let (client, is_over) = (&connect(&site).await, &Cell::new(false));
    let start = now(client).await;

    let pay = async |caller: u32| {
        let mut told = Vec::new();
        for order in (0..).take_while(|_| !is_over.get()) {
            let [payer, payee] =
                [0, 20].map(|it| format!("{{p{}}}/coins", it + fastrand::u8(..20)));
            let mut update =
                Update::new().add(&payer, -3).add(&payee, 2).deposit("{house}/fees", 1);
            if order % 10 == 0 {
                update = update.exists("nothing");
            }
            let id = format!("order-{caller}-{order}");
            let request = Request::from(update).id(&id).timeout(Duration::from_secs(120));
            match client.execute(request).await {
                Answer::Committed(done) => told.push((done.position, id.into_bytes())),
                Answer::Aborted(..) if order % 10 == 0 => {}
                other => panic!("{other:?}"),
            }
        }
        told
    };
    let load = async {
        let told = join_all((0..4).map(pay)).await;
        client.put("end", "").await.committed().unwrap();
        BTreeMap::from_iter(told.into_iter().flatten())
    };
    let faults = tokio::task::spawn_blocking(move || {
        let mut nodes = Vec::new();
        for (name, loses_disk) in [("rep-0-0", false), ("rep-1-1", true), ("seq-0-0", false)] {
            site.signal(name, Signal::KILL);
            eventually(|| site.has_ended(name));
            if loses_disk {
                std::fs::remove_dir_all(site.path("shop").join(name)).unwrap();
            }
            nodes.push(site.spawn(&format!("node --dir shop --name {name}")));
            site.await_serving(name);
        }
        let frozen = site.pid("rep-0-2");
        kill_process(frozen, Signal::STOP).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        kill_process(frozen, Signal::CONT).unwrap();
        // The last uses a partition's number again.
        for size in [4, 2, 3] {
            site.expect(0, &format!("resize --dir shop --partitions {size} --yes"));
        }
        (nodes, site)
    });
    let faults = async { (faults.await.unwrap(), is_over.set(true)).0 };
    let (told, fed, (_nodes, site)) = tokio::join!(load, follow(client, start.clone()), faults);

    let place = |it: &FeedTransaction| {
        let position = it.position.unwrap();
        (Position { epoch: Epoch(position.epoch), index: position.index }, it.id.to_vec())
    };
    assert!(told.len() > 100 && fed.iter().map(place).eq(told));
    let mut stored = rows(&site);
    stored.remove(&b"end"[..]);
    assert_eq!(replay(&fed), stored);
    assert!(follow(client, start).await == fed);
}

#[tokio::test]
async fn a_reader_that_is_far_behind_gets_large_transactions_whole() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 3 --lanes 1 --port PORT");
    let client = connect(&site).await;
    let start = now(&client).await;
    for number in 0..40u8 {
        let key = |row| format!("{{album{}}}/{row}", number % 7);
        let keys = (0..if number % 3 == 0 { 14 } else { 1 }).map(key);
        let update = keys.fold(Update::new(), |it, key| it.put(key, vec![number; 200_000]));
        client
            .execute(Request::from(update).timeout(Duration::from_secs(120)))
            .await
            .committed()
            .unwrap();
    }
    let stored = rows(&site);
    client.put("end", "").await.committed().unwrap();
    let fed = follow(&client, start).await;
    assert!(fed.len() == 40 && replay(&fed) == stored);
}

#[tokio::test]
async fn the_largest_transaction_can_be_read_in_every_way_at_the_smallest_memory() {
    let site = Site::new();
    let mut file = ClusterFile::local(Topology { lanes: 1, partitions: 1 }, site.port).unwrap();
    file.settings.memory_mb = Some(512);
    std::fs::create_dir(site.path("shop")).unwrap();
    file.save(&site.path("shop/cluster.toml")).unwrap();
    let _up = site.up("up --dir shop");
    let client = connect(&site).await;
    let (start, mut last) = (now(&client).await, Position::default());
    // The second one's entry has each value three times, and does not compress.
    for _ in 0..2 {
        let value = || Vec::from_iter((0..limits::VALUE_BYTES).map(|_| fastrand::u8(..)));
        let update = (0..31).fold(Update::new(), |it, row| it.put(format!("{{a}}/{row}"), value()));
        let request = Request::from(update).timeout(Duration::from_secs(120));
        // The first may still fill the log's share, until a checkpoint lets that be trimmed.
        let mut answer = client.execute(request.clone()).await;
        for _ in 0..100 {
            let Some(wait) = answer.retry_after() else { break };
            tokio::time::sleep(wait).await;
            answer = client.execute(request.clone()).await;
        }
        last = answer.committed().unwrap().position;
    }
    let stored = rows(&site);
    client.put("end", "").await.committed().unwrap();
    assert!(replay(&follow(&client, start).await) == stored);

    eventually(|| {
        let page = over_http(&site, &format!("?from={last}"));
        page["transactions"][0]["writes"].as_array().is_some_and(|it| it.len() == 31)
    });
    eventually(|| site.command(&format!("explain {last}")).output().unwrap().status.success());
    let mut log = client.changes(PartitionId(0), ChangeCursor { next: last, origin: None });
    for attempt in 0.. {
        let page = log.next().await.map(drop);
        if log.cursor.next > last {
            break;
        }
        assert!(attempt < 100, "{page:?}");
    }
}

#[tokio::test]
async fn a_record_names_its_callers_token_only_to_an_admin() {
    let shop = Shop::open(1);
    let admin = shop.client(&shop.root).await;
    let developer = shop.client(&shop.token("developer", "--role explain")).await;
    shop.site.expect(0, "config --recording on");
    let position = admin.put("a", "1").await.committed().unwrap().position;
    shop.site.expect(0, &format!("explain {position} --token-file developer"));
    for (client, shown) in [(admin, Tenant::ROOT), (developer, Tenant::ANYONE)] {
        let record = client.transaction_record(position).await.unwrap().unwrap().transaction;
        let record: portable::Transaction = portable::unpack(&portable::compress(&record)).unwrap();
        assert_eq!(Tenant(record.tenant), shown);
    }
}

#[tokio::test]
async fn a_reader_that_is_away_through_two_shrinks_misses_nothing_or_is_told() {
    let shop = Shop::open(3);
    let (site, admin) = (&shop.site, shop.client(&shop.root).await);
    let client = shop.client(&shop.token("history", "--role feed")).await;
    let (start, mut told) = (now(&client).await, Vec::new());
    // Partition 2 is removed twice, and the second time with another.
    for size in [2, 3, 1] {
        for key in 0..20 {
            let put = admin.put(format!("key{key}"), told.len().to_string());
            told.push(put.await.committed().unwrap().position);
        }
        site.expect(0, &format!("resize --dir shop --partitions {size} --yes"));
    }
    admin.put("end", "").await.committed().unwrap();
    let nightly = shop.client(&shop.token("nightly", "--role backup")).await;
    assert!(nightly.copy_retired_logs(Epoch(0)).await.iter().all(Result::is_err));

    let lose_copies = |zone| {
        let all = files_in(&site.path(&format!("shop/rep-0-{zone}/data/changes")));
        let copies = all.iter().filter(|it| it.to_str().unwrap().contains(".retired/2/"));
        copies.filter(|it| std::fs::remove_file(it).is_ok()).count()
    };
    assert!(lose_copies(0) > 0 && lose_copies(1) > 0);
    site.signal("rep-0-2", Signal::KILL);
    eventually(|| site.has_ended("rep-0-2"));
    let _node = site.spawn("node --dir shop --name rep-0-2");
    site.await_serving("rep-0-2");
    let fed = follow(&client, start.clone()).await;
    let places = fed.iter().map(|it| it.position.unwrap());
    assert!(places.map(|it| (it.epoch, it.index)).eq(told.iter().map(|it| (it.epoch.0, it.index))));
    assert_eq!(replay(&fed).len(), 20);
    for position in &told[..10] {
        site.expect(0, &format!("explain {position}"));
    }
    // The other two fetch from the third whatever a reader has found them to lack.
    assert!(lose_copies(2) > 0);
    eventually(|| lose_copies(0) + lose_copies(1) == 0);
    site.expect_error(&format!("changes --from {start}"), "a resize has removed a partition");
}

#[test]
fn the_program_follows_filters_shares_and_resumes_with_a_right_of_its_own() {
    let shop = Shop::open(2);
    let (site, token) = (&shop.site, shop.token("history", "--role feed"));
    for role in ["read-only", "backup", "explain"] {
        assert_eq!(
            shop.https("seq-0-0", &shop.token(role, &format!("--role {role}")), "GET /v1/changes"),
            403
        );
        site.expect_error(&format!("changes --token-file {role}"), "may not read the change feed");
    }
    let mut reader = site.watch(site.command("changes --json --token-file history"));
    let mut notes = BufReader::new(reader.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(notes.any(|line| line.starts_with("following")));

    site.expect(0, "call marketplace.create_player cy 0 axe sharp");
    site.expect(3, "call marketplace.transfer bob ann 5");
    site.expect(0, "call marketplace.view ann");
    shop.token("secret", "--role admin");
    let [traded, _repeat] =
        [(); 2].map(|()| site.json(0, "call marketplace.trade cy ann axe 10 house 1 --id sale"));
    site.expect(0, "put {bob}/motto hi");
    let lines = BufReader::new(reader.0.stdout.take().unwrap()).lines().take(3);
    let all: Vec<Value> = lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
    let trade = json!({
        "position": traded["position"], "time_ms": all[1]["time_ms"], "cursor": all[1]["cursor"],
        "id": "sale", "procedure": "marketplace.trade", "module_version": 1, "result": "",
        "args": ["cy", "ann", "axe", "10", "house", "1"],
        "writes": [
            {"key": "{ann}/coins", "before": "1000000", "after": "999990"},
            {"key": "{ann}/i/axe", "before": null, "after": "sharp"},
            {"key": "{cy}/coins", "before": "0", "after": "9"},
            {"key": "{cy}/i/axe", "before": "sharp", "after": null},
            {"key": "{house}/coins", "deposit": 1},
        ],
    });
    assert_eq!((&all[1], &all[2]["writes"][0]["after"]), (&trade, &json!("hi")));

    let first = position(&all[0]);
    let since = |flags: &str| {
        changes(site, &format!("--token-file history --from {first} --to now{flags}"))
    };
    assert_eq!(since(""), all);
    assert_eq!(since(" --prefix {house} --prefix {bob}/"), all[1..]);
    assert_eq!(since(" --procedure marketplace.*"), all[..2]);
    assert_eq!(since(" --procedure marketplace.trade --prefix {cy}"), all[1..2]);
    let mut shared = [0, 1, 2].map(|share| since(&format!(" --share {share}/3"))).concat();
    shared.sort_by_key(|it| it["position"]["epoch"].as_u64());
    assert_eq!(shared, all);
    let (cursor, last) = (all[0]["cursor"].as_str().unwrap(), position(&all[2]));
    assert_eq!(changes(site, &format!("--from {cursor} --to {last}")), all[1..2]);

    for (query, code) in
        [("from=1.0", 410), ("from=x", 400), ("share=2&shares=2", 400), ("from=99999999999", 412)]
    {
        assert_eq!(
            shop.https("seq-0-0", &token, &format!("GET /v1/changes?{query}")),
            code,
            "{query}"
        );
    }
    assert_eq!(shop.https("rep-0-0", &token, "GET /v1/changes"), 421);
    site.expect_error("explain sale --token-file history", "may not explain");
    site.expect(4, "export --token-file history");
    assert_eq!(site.json(0, "explain sale --token-file explain")["writes"], trade["writes"]);
}

#[test]
fn a_cursor_outlasts_a_restart_and_is_refused_once_its_changes_or_its_history_are_gone() {
    let site = Site::new();
    let up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    let get = |query: &str| over_http(&site, query);
    let start = get("")["cursor"].as_str().unwrap().to_owned();
    site.expect(0, "put a 1");
    drop(up);
    eventually(|| site.ports_are_free());
    let up = site.up("up --dir shop");
    site.expect(0, "put b 2");
    let all = changes(&site, &format!("--from {start} --to now"));
    assert_eq!(Vec::from_iter(all.iter().map(|it| &it["writes"][0]["key"])), ["a", "b"]);
    let page = get(&format!("?from={}&prefix=b", position(&all[1])));
    assert_eq!(page["transactions"][0]["writes"], all[1]["writes"]);

    site.expect(0, "config --recording off");
    site.expect(0, "put c 3");
    site.expect(0, "config --recording on");
    site.expect_error(&format!("changes --from {start}"), "are gone");
    lose(&site, up, "shop");
    let _up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    site.expect_error(&format!("changes --from {start}"), "another history");
}
