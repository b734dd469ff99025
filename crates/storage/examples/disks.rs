//! Measures the stores on the marketplace's pattern of writes, for `journal/storage.md`.
//!
//! `disks DIR state ITEM_BYTES` or `disks DIR log WRITE_BYTES`. `DIR` must not exist yet.

use std::{
    collections::BTreeMap,
    env,
    error::Error,
    fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use fastrand::Rng;
use lockstep_model::{
    Blob,
    store::{Entry, EntryId, LogId, LogWrite, StateStore, View, writes_of},
};
use lockstep_storage::{LogStore, TableStore};

type Outcome = Result<(), Box<dyn Error>>;

const PLAYERS: usize = 200_000;
const ITEMS: usize = PLAYERS * 10;
const CHECKPOINTS: usize = 60;
const TRADES_PER_CHECKPOINT: usize = 40_000;

fn main() -> Outcome {
    let args: Vec<_> = env::args().collect();
    let [_, dir, store, bytes] = &args[..] else { Err("usage: disks DIR state|log BYTES")? };
    fs::create_dir(dir)?;
    let run = if store == "log" { log } else { state };
    run(dir.as_ref(), bytes.parse()?)?;
    Ok(fs::remove_dir_all(dir)?)
}

fn state(dir: &Path, item_bytes: usize) -> Outcome {
    let (store, rng) = (TableStore::open(dir)?, &mut Rng::with_seed(1));
    let item_key = |owner, item| Blob::from(format!("{{p{owner:06}}}/item/{item:07}"));
    let coins_key = |owner| Blob::from(format!("{{p{owner:06}}}/coins"));
    let noise = |rng: &mut Rng, bytes| {
        let mut value = vec![0; bytes];
        rng.fill(&mut value);
        Some(Blob::from(value))
    };
    let mut owners: Vec<_> = (0..ITEMS).map(|item| item / 10).collect();
    for chunk in (0..ITEMS).step_by(10_000) {
        let row = |item| (item_key(owners[item], item), noise(rng, item_bytes));
        store.commit(&mut writes_of(&Vec::from_iter((chunk..chunk + 10_000).map(row))))?;
    }
    wait_until_idle();
    println!("loaded: {:.1} CPU-s, {} MB written", cpu_seconds("self"), written_mb());

    let (before_s, before_mb, mut making_s) = (cpu_seconds("self"), written_mb(), 0.0);
    let (mut rows, mut slowest, mut get_us, mut scan_us) = (0, Duration::ZERO, 0.0, 0.0);
    for _ in 0..CHECKPOINTS {
        let start_s = cpu_seconds("thread-self");
        let mut writes = BTreeMap::from([(Blob::from("meta"), noise(rng, 1 << 20))]);
        for _ in 0..TRADES_PER_CHECKPOINT {
            let (item, buyer) = (rng.usize(..ITEMS), rng.usize(..PLAYERS));
            let seller = std::mem::replace(&mut owners[item], buyer);
            writes.insert(item_key(seller, item), None);
            writes.insert(item_key(buyer, item), noise(rng, item_bytes));
            writes.extend([seller, buyer].map(|player| (coins_key(player), noise(rng, 6))));
        }
        let writes: Vec<_> = writes.into_iter().collect();
        get_us += cpu_us_each(|| {
            let item = rng.usize(..ITEMS);
            Ok(store.get(&item_key(owners[item], item)).map(drop)?)
        })?;
        scan_us += cpu_us_each(|| {
            let player = rng.usize(..PLAYERS);
            Ok(store.scan(&item_key(player, 0), &item_key(player, ITEMS), &mut |_, _| true)?)
        })?;
        making_s += cpu_seconds("thread-self") - start_s;

        let start = Instant::now();
        store.commit(&mut writes_of(&writes))?;
        (rows, slowest) = (rows + writes.len(), slowest.max(start.elapsed()));
        wait_until_idle();
    }
    println!(
        "{:.2} CPU-us a row, {} MB written, slowest commit {slowest:.0?}, get {:.0} us, scan {:.0} us",
        (cpu_seconds("self") - before_s - making_s) * 1e6 / rows as f64,
        written_mb() - before_mb,
        get_us / CHECKPOINTS as f64,
        scan_us / CHECKPOINTS as f64,
    );
    Ok(())
}

/// Writes up to 1,000 times a second for 10 s, and trims every 2 s.
fn log(dir: &Path, write_bytes: usize) -> Outcome {
    let (mut store, ..) = LogStore::open(dir)?;
    let mut waits = Vec::new();
    for index in 1..=10_000 {
        let entries = vec![Entry { index, term: 1, data: vec![1; write_bytes].into() }];
        let base =
            (index % 2000 == 0).then(|| EntryId { index: index - 100, ..Default::default() });
        let start = Instant::now();
        store.write(&[LogWrite { log: LogId::Lane, vote: None, clear: false, base, entries }])?;
        waits.push(start.elapsed());
        thread::sleep(Duration::from_millis(1).saturating_sub(start.elapsed()));
    }
    waits.sort();
    println!(
        "p50 {:.2?}, p99 {:.2?}, max {:.2?}, {:.2} CPU-s, {} files",
        waits[5000],
        waits[9900],
        waits[9999],
        cpu_seconds("self"),
        fs::read_dir(dir)?.count()
    );
    Ok(())
}

fn cpu_us_each(mut read: impl FnMut() -> Outcome) -> Result<f64, Box<dyn Error>> {
    let start_s = cpu_seconds("thread-self");
    (0..2000).try_for_each(|_| read())?;
    Ok((cpu_seconds("thread-self") - start_s) * 1e6 / 2000.0)
}

/// Lets compaction finish, as it would between two real checkpoints.
fn wait_until_idle() {
    let mut before_s = -1.0;
    while cpu_seconds("self") > before_s {
        before_s = cpu_seconds("self");
        thread::sleep(Duration::from_millis(100));
    }
}

fn cpu_seconds(whose: &str) -> f64 {
    let stat = fs::read_to_string(format!("/proc/{whose}/stat")).expect("this is Linux");
    stat.split(' ').skip(13).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>()
        / 1e2
}

fn written_mb() -> u64 {
    let io = fs::read_to_string("/proc/self/io").expect("this is Linux");
    io.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse::<u64>().ok()).unwrap_or(0) >> 20
}
