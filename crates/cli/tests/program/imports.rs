//! `lockstep import`, on running clusters.

use std::{fmt::Write, fs, fs::File};

use futures::future::join_all;
use lockstep_client::{Answer, Client, Request, Update};
use lockstep_model::{PartitionId, Topology, limits, message::fingerprint};
use rustix::process::Signal;

use crate::{
    exports::{connect, parse},
    harness::{Site, eventually},
    secure_shop::Shop,
};

#[tokio::test]
async fn an_export_loads_into_another_shape_with_binary_keys_and_the_largest_values() {
    let site = Site::new();
    let _up = site.up("up --dir old --partitions 2 --lanes 1 --port PORT");
    let mut update = Update::new()
        .put(b"\xff\x00{\xfe}\n", Vec::from_iter(0..=255))
        .put("\u{feff}zoë\r\n\"", "\u{feff}\0\u{2028}")
        .put("empty", "")
        .put("{big}/zeros", vec![0; limits::VALUE_BYTES])
        .put("{big}/over", vec![0xff; limits::VALUE_BYTES])
        .deposit("{big}/over", -7)
        .put("{big}/far", vec![b'x'; limits::VALUE_BYTES])
        .deposit("{big}/far", i64::MAX)
        .deposit("{big}/far", i64::MAX);
    for number in 0..3000 {
        update = update.put(format!("{{p{}}}/{number}", number % 700), number.to_string());
    }
    connect(&site).await.execute(update).await.committed().unwrap();
    let exported = site.expect(0, "export").out;
    let rows = parse(&exported);
    assert_eq!(rows.len(), 3006);
    assert_eq!(rows[&b"\xff\x00{\xfe}\n"[..]], Vec::from_iter(0..=255));
    assert!(rows[&b"{big}/over"[..]].len() > limits::VALUE_BYTES);

    // The hash has a key for each cluster, so only this one can show that it is the same again.
    let rows_hash = || site.json(0, "verify --timeout 120")["rows_hash"].clone();
    let before = rows_hash();
    let other = Site::new();
    let _other_up = other.up("up --dir new --partitions 3 --lanes 1 --port PORT");
    let as_windows_saves = format!("\u{feff}{}", exported.replace('\n', "\r\n"));
    let utf16 = as_windows_saves.encode_utf16().flat_map(u16::to_le_bytes);
    fs::write(other.path("rows.jsonl"), Vec::from_iter(utf16)).unwrap();
    assert_eq!(other.json(0, "import rows.jsonl")["rows"], 3006);
    let moved = other.expect(0, "export").out;
    assert!(parse(&moved) == rows);

    let wipe = rows.keys().fold(Update::new(), Update::delete);
    connect(&site).await.execute(wipe).await.committed().unwrap();
    assert_eq!(site.expect(0, "export").out, "");
    fs::write(site.path("moved"), moved).unwrap();
    let piped = site.command("import -").stdin(File::open(site.path("moved")).unwrap()).output();
    assert!(piped.unwrap().status.success());
    site.expect(0, "delete --prefix {lockstep/imports/plans32527}/");
    assert!(before.is_string() && rows_hash() == before);
}

#[test]
fn a_killed_import_goes_on_without_undoing_later_writes_and_a_bad_file_loads_nothing() {
    let site = Site::new();
    let _up = site.up("up --dir D --partitions 2 --lanes 1 --port PORT");
    let topology = Topology { partitions: 2, lanes: 1 };
    let keys = Vec::from_iter((0..20_000).map(|number| format!("{{p{number}}}/coins")));
    let mut csv = String::from("key,value\n");
    for (number, key) in keys.iter().enumerate() {
        // Every batch of its stream has this key, and the last must win.
        writeln!(csv, "{key},5\n{{import}},{number}").unwrap();
    }
    fs::write(site.path("bad.csv"), format!("{csv}one,too,many\n")).unwrap();
    site.expect_error("import bad.csv", "line 40002: it must have two columns");
    fs::write(site.path("bad.jsonl"), "{\"key\":\"a\",\"value\":1}\n\n{\"key\":\"b\"}\n").unwrap();
    site.expect_error("import bad.jsonl", "line 3: missing field `value`");
    assert_eq!(site.expect(0, "export").out, "");

    // The import cannot end while one partition stands still. Its plan is beside the tag `import`.
    let goes_on = topology.partition_of(b"import");
    let stopped = PartitionId(1 - goes_on.0);
    let early = keys.iter().find(|key| topology.partition_of(key.as_bytes()) == goes_on).unwrap();
    let replicas = [0, 1, 2].map(|zone| site.pid(&format!("rep-{}-{zone}", stopped.0)));
    let signal = |it| replicas.map(|pid| rustix::process::kill_process(pid, it).unwrap());
    fs::write(site.path("rows.csv"), csv).unwrap();
    signal(Signal::STOP);
    // The look for waiting calls needs every partition, so only the later runs make it.
    let import = site.spawn("import rows.csv --keep-calls");
    eventually(|| site.command(&format!("get {early}")).output().unwrap().status.success());
    assert!(!import.stop(Signal::KILL));
    signal(Signal::CONT);
    site.expect(0, &format!("put {early} spent"));
    site.expect(0, "resize --dir D --partitions 1 --yes");

    assert!(site.json(0, "import rows.csv")["loaded_earlier"].as_u64() > Some(0));
    let mut rows = parse(&site.expect(0, "export").out);
    assert_eq!(rows.remove(early.as_bytes()).unwrap(), b"spent");
    assert_eq!(rows.remove(&b"{import}"[..]).unwrap(), b"19999");
    assert!(rows.len() == keys.len() - 1 && rows.values().all(|value| value == b"5"));

    assert_eq!(site.json(0, "import rows.csv")["loaded_earlier"], 2 * keys.len());
    assert_eq!(site.expect(0, &format!("get {early}")).out, "spent\n");
    assert_eq!(site.json(0, "import rows.csv --restart")["loaded_earlier"], 0);
    assert_eq!(site.expect(0, &format!("get {early}")).out, "5\n");
}

#[test]
fn imports_of_one_file_side_by_side_load_each_row_once_and_leave_only_the_plan() {
    let site = Site::new();
    let _up = site.up("up --dir D --partitions 1 --lanes 1 --port PORT");
    let rows = String::from_iter((0..60_000).map(|number| format!("{{p{number}}},5\n")));
    fs::write(site.path("rows.csv"), rows).unwrap();
    let loaded = || 60_000 - site.json(0, "import rows.csv")["loaded_earlier"].as_u64().unwrap();
    let counts = std::thread::scope(|scope| {
        [(); 3].map(|()| scope.spawn(loaded)).map(|it| it.join().unwrap())
    });
    // A batch whose answer was lost counts as another's.
    assert!(counts.iter().sum::<u64>() <= 60_000, "{counts:?}");
    assert_eq!(parse(&site.expect(0, "export").out).len(), 60_000);
    let count = |tag| {
        site.json(0, &format!("get --prefix {{lockstep/imports/{tag}}}/"))["rows"]
            .as_array()
            .map_or(0, Vec::len)
    };
    assert_eq!([count("plans32527"), count("0")], [1, 0]);
}

#[test]
fn small_rows_replace_more_than_one_transaction_may_read() {
    let site = Site::new();
    let _up = site.up("up --dir D --partitions 1 --lanes 1 --port PORT");
    // These all go to one of the partition's 16 streams.
    let keys = (0..).map(|number| format!("{{p{number}}}/inventory"));
    let keys =
        Vec::from_iter(keys.filter(|it| (fingerprint(it.as_bytes()) >> 32) % 16 == 1).take(80));
    for value in [&"x".repeat(250_000), "[]"] {
        let rows = String::from_iter(keys.iter().map(|key| format!("{key},{value}\n")));
        fs::write(site.path("rows.csv"), rows).unwrap();
        assert_eq!(site.json(0, "import rows.csv")["rows"], 80);
    }
    let rows = parse(&site.expect(0, "export").out);
    assert!(rows.len() == 80 && rows.values().all(|value| value == b"[]"));
}

/// Adds a coin to one of ten wallets.
async fn pay(client: &Client, number: usize) {
    let payment = Update::new().add(format!("{{p{}}}/coins", number % 10), 1);
    client.execute(Request::from(payment).id(format!("order-{number}"))).await.committed().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chosen_id_pays_once_across_an_export_that_is_taken_while_payments_go_on() {
    let (site, other) = (Site::new(), Site::new());
    let _up = site.up("up --dir old --partitions 2 --lanes 1 --port PORT");
    let _other_up = other.up("up --dir new --partitions 3 --lanes 1 --port PORT");
    let client = connect(&site).await;
    let declined = || Request::from(Update::new().exists("card")).id("declined");
    let Answer::Aborted(_, why) = client.execute(declined()).await else { panic!("it passed") };
    site.expect(0, "put name ann --id taken");
    let (mut command, mut sent) = (site.command("export"), 0);
    let export = std::thread::spawn(move || command.output().unwrap());
    while sent == 0 || !export.is_finished() {
        join_all((sent..sent + 20).map(|number| pay(&client, number))).await;
        sent += 20;
    }
    let exported = export.join().unwrap();
    assert!(exported.status.success());
    fs::write(other.path("rows.jsonl"), exported.stdout).unwrap();

    other.expect(0, "put card valid --id taken");
    assert_eq!(other.json(0, "import rows.jsonl")["ids_taken"], 1);
    let client = connect(&other).await;
    for first in (0..sent).step_by(20) {
        join_all((first..first + 20).map(|number| pay(&client, number))).await;
    }
    let repeat = client.execute(declined()).await;
    assert!(matches!(&repeat, Answer::Aborted(_, again) if *again == why), "{repeat:?}");
    assert_eq!(other.json(4, "put name bob --id order-0")["reason"]["code"], "id_reused");
    other.expect(0, "put card valid --id taken");

    let exported = other.expect(0, "export").out;
    assert_eq!(exported.matches(r#"{"key":"","value":"receipt "#).count(), sent + 2);
    let wallets = parse(&exported).into_iter().filter(|(key, _)| key.ends_with(b"/coins"));
    let coins = wallets.map(|(_, it)| String::from_utf8(it).unwrap().parse::<usize>().unwrap());
    assert_eq!(coins.sum::<usize>(), sent);
}

#[tokio::test]
async fn only_an_admin_imports_a_receipt_and_only_a_sound_one() {
    let shop = Shop::open(1);
    let receipt = [&[0; 26][..], b"\0\0\x02ok"].concat();
    let import = |bytes: &[u8]| Request::import_receipt(bytes.to_vec().into());
    let code = |answer| if let Answer::Refused(why) = answer { why.code } else { String::new() };
    let token = shop.token("game", "--role application --allow marketplace.* --read");
    assert_eq!(code(shop.client(&token).await.execute(import(&receipt)).await), "forbidden");
    let root = shop.client(&shop.root).await;
    assert_eq!(code(root.execute(import(&receipt[..30])).await), "invalid");
    assert_eq!(code(root.execute(import(&receipt).id("mine")).await), "invalid");
    assert_eq!(root.execute(import(&receipt)).await.committed().unwrap().result, "ok");

    fs::write(shop.site.path("bad"), r#"{"key":"","value":"receipt AAAA"}"#).unwrap();
    assert!(shop.site.expect(1, "import bad").err.contains("line 1: it is not a receipt"));
}
