//! The change log and snapshots of a running cluster, read as a backup would.

use std::{collections::BTreeMap, fs, time::Duration};

use bytes::Bytes;
use lockstep_client::{BackupError, ChangeCursor, Client, Request, Snapshot, Update};
use lockstep_model::{Blob, Digest, Epoch, PartitionId, Position, Slot, StateHash, Zone, deposit};
use lockstep_portable::{
    Entry, SlotPage, SnapshotHead, blocks, decompress, entry::Kind, hash_from, unpack,
};
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use crate::{
    harness::eventually,
    secure_shop::{MODULE, Shop},
};

const PARTITIONS: [PartitionId; 2] = [PartitionId(0), PartitionId(1)];

type Rows = BTreeMap<Blob, Blob>;

async fn patiently<T>(mut call: impl AsyncFnMut() -> Result<T, BackupError>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        match call().await {
            Err(BackupError::Unavailable(_)) if Instant::now() < deadline => {}
            result => return result.unwrap(),
        }
        sleep(Duration::from_millis(100)).await;
    }
}

async fn rows_of(snapshot: &Snapshot) -> Rows {
    let (mut rows, mut cursor) = (Rows::new(), Bytes::new());
    loop {
        let page = snapshot.slots(Slot(0)..Slot(Slot::COUNT), cursor).await.unwrap();
        let found = unpack::<SlotPage>(&page.data).unwrap().rows;
        rows.extend(found.iter().map(|row| (row.key[..].into(), row.value[..].into())));
        if page.cursor.is_empty() {
            return rows;
        }
        cursor = page.cursor;
    }
}

/// All partitions' entries from `from` through `last`, in order.
async fn entries(client: &Client, zone: Zone, from: Epoch, last: Epoch) -> Vec<Entry> {
    let mut all = Vec::new();
    for partition in PARTITIONS {
        let mut reader =
            client.changes(partition, ChangeCursor { next: from.start(), origin: None });
        reader.zone = zone;
        while reader.cursor.next.epoch <= last {
            let page = patiently(async || reader.next().await).await;
            all.extend(page.iter().flat_map(|block| blocks::entries(&block.data).unwrap()));
        }
    }
    all.retain(|entry| entry.epoch <= last.0 && !matches!(entry.kind, Some(Kind::EpochEnd(_))));
    all.sort_by_key(Entry::position);
    all
}

/// Moves coins between two wallets, pays a fee, and now and then writes a large value. Gives each id's position.
async fn trade(client: &Client, numbers: std::ops::Range<u32>) -> BTreeMap<Bytes, Position> {
    let trade = async |number: u32| {
        let [from, to] = [number % 7, number % 5 + 7].map(|it| format!("{{w{it}}}/coins"));
        let (id, item) = (format!("trade-{number}"), format!("{{w{}}}/item", number % 11));
        let bytes = if number.is_multiple_of(40) { 200_000 } else { 10 };
        let update = Update::new().add(from, -3).add(to, 2).deposit("fees", 1);
        let update = if number.is_multiple_of(3) {
            update.delete(item)
        } else {
            update.put(item, vec![number as u8; bytes])
        };
        loop {
            if let Ok(done) =
                client.execute(Request::from(update.clone()).id(id.clone())).await.committed()
            {
                return (Bytes::from(id), done.position);
            }
        }
    };
    let mut done = BTreeMap::new();
    for some in Vec::from_iter(numbers).chunks(20) {
        done.extend(futures::future::join_all(some.iter().copied().map(trade)).await);
    }
    done
}

#[tokio::test]
async fn snapshots_under_load_and_the_changes_since_give_the_rows_even_after_a_lost_disk() {
    let shop = Shop::open(2);
    let (site, admin) = (&shop.site, shop.client(&shop.root).await);
    let client = shop.client(&shop.token("nightly", "--role backup")).await;
    let since = Epoch(site.json(0, "config --recording on")["since_epoch"].as_u64().unwrap());

    let mut acknowledged = trade(&admin, 0..100).await;
    let open =
        async |partition| patiently(async || client.snapshot(partition, Zone(1)).await).await;
    let open_all = async || [open(PARTITIONS[0]).await, open(PARTITIONS[1]).await];
    let (more, bases) = tokio::join!(trade(&admin, 100..500), open_all());
    acknowledged.extend(more);
    let mut rows = Rows::new();
    for base in &bases {
        rows.extend(rows_of(base).await);
    }

    // The checkpoints let the logs be trimmed, so the empty replica needs its siblings.
    site.expect(0, "verify --timeout 120");
    site.signal("rep-0-0", Signal::KILL);
    eventually(|| site.has_ended("rep-0-0"));
    fs::remove_dir_all(site.path("shop/rep-0-0/data")).unwrap();
    acknowledged.extend(trade(&admin, 500..700).await);
    let last = acknowledged.values().max().unwrap().epoch;
    let history = entries(&client, Zone(0), since, last).await;

    let mut recorded = BTreeMap::new();
    for entry in &history {
        let Some(Kind::Transaction(transaction)) = &entry.kind else { continue };
        assert_eq!(recorded.insert(transaction.id.clone().unwrap(), entry.position()), None);
        let is_new =
            |key: &[u8]| entry.epoch > bases[usize::from(Slot::of_key(key).0 % 2)].epoch().0;
        for write in transaction.writes.iter().filter(|write| is_new(&write.key)) {
            assert_eq!(rows.remove(&write.key[..]).as_deref(), write.before.as_deref());
            rows.extend(write.after.as_deref().map(|after| (write.key[..].into(), after.into())));
        }
        for paid in transaction.deposits.iter().filter(|paid| is_new(&paid.key)) {
            let value = deposit(rows.get(&paid.key[..]).map(|it| &it[..]), paid.amount().unwrap());
            rows.insert(paid.key[..].into(), value);
        }
    }
    assert_eq!(recorded, acknowledged);
    assert_eq!(rows[&b"fees"[..]], Blob::from("700"));

    let _back = site.spawn("node --dir shop --name rep-0-0");
    site.await_serving("rep-0-0");
    let (mut present, mut rows_hash) = (Rows::new(), StateHash::default());
    for snapshot in open_all().await {
        present.extend(rows_of(&snapshot).await);
        let head: SnapshotHead = unpack(&snapshot.head().await.unwrap()).unwrap();
        rows_hash += head.slot_hashes.iter().map(|it| hash_from(&it.hash).unwrap()).sum();
        let code = fs::read(MODULE).unwrap();
        assert_eq!(decompress(&snapshot.build(Digest::of(&[&code])).await.unwrap()).unwrap(), code);
        snapshot.close().await;
    }
    assert!(rows == present);
    assert_eq!(site.json(0, "verify --timeout 120")["rows_hash"], rows_hash.to_string());

    // The new disk is the only one left, and has it all.
    eventually(|| site.node("rep-0-0")["counters"]["change_log_has_gap"] == 0);
    ["rep-0-1", "rep-0-2"].into_iter().for_each(|name| site.signal(name, Signal::KILL));
    assert!(entries(&client, Zone(1), since, last).await == history);
}

#[tokio::test]
async fn only_a_backup_token_may_read_and_whatever_cannot_be_read_is_named() {
    let shop = Shop::open(1);
    let partition = PARTITIONS[0];
    let reader = shop.client(&shop.token("grafana", "--role read-only")).await;
    let client = shop.client(&shop.token("nightly", "--role backup")).await;
    let refusal = reader.changes(partition, ChangeCursor::default()).next().await.unwrap_err();
    assert!(refusal.to_string().contains("may not read change logs or snapshots"), "{refusal}");
    assert_eq!(reader.snapshot(partition, Zone(0)).await.err(), Some(refusal));
    shop.site.expect(4, "put key value --token-file nightly");
    let verified = shop.site.json(0, "verify --timeout 120 --token-file grafana");
    assert!(verified["rows_hash"].is_null());

    let snapshot = patiently(async || client.snapshot(partition, Zone(0)).await).await;
    let mut changes = client.changes(partition, snapshot.cursor());
    let gone = patiently(async || match changes.next().await {
        Err(BackupError::Gone(why)) => Ok(why),
        other => Err(other.err().unwrap_or(BackupError::Unavailable("it waited".into()))),
    });
    assert!(gone.await.contains("recording was off"));
    for refused in [
        snapshot.slots(Slot(9)..Slot(8), Bytes::new()).await.err(),
        snapshot.slots(Slot(0)..Slot(Slot::COUNT + 1), Bytes::new()).await.err(),
        snapshot.slots(Slot(0)..Slot(8), "nonsense".into()).await.err(),
        snapshot.build(Digest::default()).await.err(),
    ] {
        assert!(matches!(refused, Some(BackupError::Refused(_))), "{refused:?}");
    }
    snapshot.close().await;
    assert!(matches!(snapshot.head().await, Err(BackupError::SnapshotLost(_))));
}
