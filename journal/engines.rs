//! A trial: the same checkpoints and reads on our tables, and on RocksDB with any options.
//!
//! `engines DIR COLD_DIR large|many|small own|witnessed|bare [ROCKSDB_OPTIONS]`. The first two loads are at a scale of 1:8.
//! Compaction ends after each checkpoint. At last the store is copied to `COLD_DIR`, and read with an empty page cache.

use std::{collections::BTreeMap, fs, path::Path, thread, time::Duration};

use lockstep_model::{Digest, Memory, store::{StateStore, View}};
use lockstep_storage::TableStore;
use rocksdb::*;
use rustix::time::{ClockId, clock_gettime};

type Writes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

enum Engine { Own(TableStore), Rocks(DB, Options, bool) }

impl Engine {
    fn open(dir: &Path, kind: &str, more: &str, memory: Memory) -> Engine {
        if kind == "own" { return Engine::Own(TableStore::open_within(dir, &memory).unwrap()); }
        let (mut table, mut options) = (BlockBasedOptions::default(), Options::default());
        table.set_block_cache(&Cache::new_lru_cache(memory.store_bytes));
        table.set_bloom_filter(10.0, false);
        table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        table.set_partition_filters(true);
        table.set_cache_index_and_filter_blocks(true);
        table.set_pin_top_level_index_and_filter(true);
        options.create_if_missing(true);
        options.set_compression_type(DBCompressionType::None);
        options.set_max_bytes_for_level_base(4 * memory.checkpoint_bytes as u64);
        options.set_target_file_size_base(16 << 20);
        let mut options = options.get_options_from_string(format!("allow_fallocate=false;{more}")).unwrap();
        options.set_block_based_table_factory(&table);
        Engine::Rocks(DB::open(&options, dir).unwrap(), options, kind == "witnessed")
    }

    fn commit(&self, writes: &[(Vec<u8>, Option<Vec<u8>>)]) {
        match self {
            Engine::Own(store) => store.commit(&mut writes.iter().map(|it| (&it.0[..], it.1.as_deref()))).unwrap(),
            Engine::Rocks(db, options, is_witnessed) => {
                let (mut table, path) = (SstFileWriter::create(options), db.path().join("staged"));
                table.open(&path).unwrap();
                let mut add = |key: &[u8], value: Option<&[u8]>| match value {
                    Some(value) => table.put(key, value).unwrap(),
                    None => table.delete(key).unwrap(),
                };
                writes.iter().for_each(|(key, value)| add(key, value.as_deref()));
                for (key, value) in writes.iter().filter(|_| *is_witnessed) {
                    let digest = value.as_ref().map(|value| Digest::of(&[key, value]));
                    add(&[&[0xf0], &key[..]].concat(), digest.as_ref().map(|it| &it.0[..]));
                }
                table.finish().unwrap();
                let mut how = IngestExternalFileOptions::default();
                how.set_move_files(true);
                db.ingest_external_file_opts(&how, vec![path]).unwrap();
                db.wait_for_compact(&WaitForCompactOptions::default()).unwrap();
            }
        }
        let (others, mut before) = (|| cpu(ClockId::ProcessCPUTime) - cpu(ClockId::ThreadCPUTime), -1.0);
        while matches!(self, Engine::Own(_)) && others() > before + 1e-4 {
            before = others();
            thread::sleep(Duration::from_millis(50));
        }
    }

    fn get(&self, key: &[u8]) -> bool {
        match self {
            Engine::Own(store) => store.get(key).unwrap().is_some(),
            Engine::Rocks(db, _, is_witnessed) => {
                let value = db.get(key).unwrap();
                if *is_witnessed {
                    let digest = value.as_ref().map(|value| Digest::of(&[key, value]).0.to_vec());
                    assert_eq!(db.get([&[0xf0], key].concat()).unwrap(), digest);
                }
                value.is_some()
            }
        }
    }
}

fn cpu(clock: ClockId) -> f64 { Duration::try_from(clock_gettime(clock)).unwrap().as_secs_f64() }

fn io(field: &str) -> f64 {
    let all = fs::read_to_string("/proc/self/io").unwrap();
    all.lines().find_map(|line| line.strip_prefix(field)?[2..].parse().ok()).unwrap()
}

fn files(dir: &Path) -> impl Iterator<Item = std::path::PathBuf> {
    fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).filter(|it| it.is_file())
}

fn key(family: u8, player: usize, name: &str) -> Vec<u8> {
    let (tag, slot) = (player.to_string(), (player as u32).wrapping_mul(0x9e37_79b9) >> 18);
    let name = if name.is_empty() { String::new() } else { format!("{{{tag}}}/{name}") };
    [&[family | (slot >> 8) as u8, slot as u8, 0, tag.len() as u8], tag.as_bytes(), name.as_bytes()].concat()
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    let (dir, cold, load, kind) = (Path::new(&args[1]), Path::new(&args[2]), &*args[3], &*args[4]);
    let more = args.get(5).map_or("", |it| it);
    let (players, items, bytes, budget_mb, checkpoints, trades) = match load {
        "large" => (25_000, 8, 6250, 512, 200, 1250),
        "many" => (25_000, 200, 250, 512, 200, 2500),
        _ => (500_000, 0, 110, 4096, 20, 250_000),
    };
    let (memory, mut rng) = (Memory::of(budget_mb << 20), fastrand::Rng::new());
    let engine = Engine::open(dir, kind, more, memory);
    let wallet = |player| key(0, player, if items == 0 { "" } else { "coins" });
    let pay = |writes: &mut Writes, player| writes.insert(wallet(player), Some(vec![1; if items == 0 { bytes } else { 10 }]));
    let set = |writes: &mut Writes, player, item: usize, has: bool| {
        let name = format!("i/{item}");
        writes.insert(key(0, player, &name), has.then(|| vec![1; if bytes > 1024 { 11 } else { bytes }]));
        writes.extend((bytes > 1024).then(|| (key(0x40, player, &name), has.then(|| vec![1; bytes]))));
    };
    let mut order = Vec::from_iter(0..players);
    order.sort_by_cached_key(|&it| wallet(it));
    for family in [0, 0x40] {
        for chunk in order.chunks(players / 40) {
            let mut writes = Writes::new();
            for &player in chunk {
                pay(&mut writes, player);
                (0..items).for_each(|it| set(&mut writes, player, player * items + it, true));
            }
            writes.retain(|key, _| key[0] & 0x40 == family);
            if !writes.is_empty() { engine.commit(&Vec::from_iter(writes)); }
        }
    }
    let mut owners = Vec::from_iter((0..players * items).map(|it| it / items));
    let (peak, watched) = (&*Box::leak(Box::new(std::sync::atomic::AtomicU64::new(0))), dir.to_owned());
    let (began, written, mut making) = (cpu(ClockId::ProcessCPUTime), io("wchar"), 0.0);
    let (stop, stopped) = std::sync::mpsc::channel::<()>();
    let watcher = thread::spawn(move || {
        while stopped.recv_timeout(Duration::from_millis(300)).is_err() {
            let bytes = files(&watched).filter_map(|it| Some(it.metadata().ok()?.len())).sum();
            peak.fetch_max(bytes, std::sync::atomic::Ordering::Relaxed);
        }
        cpu(ClockId::ThreadCPUTime)
    });
    for _ in 0..checkpoints {
        let (start, mut writes) = (cpu(ClockId::ThreadCPUTime), Writes::new());
        for _ in 0..trades {
            let (mut seller, buyer) = (rng.usize(..players), rng.usize(..players));
            if items > 0 {
                let item = rng.usize(..owners.len());
                seller = std::mem::replace(&mut owners[item], buyer);
                set(&mut writes, seller, item, false);
                set(&mut writes, buyer, item, true);
            }
            _ = [seller, buyer].map(|it| pay(&mut writes, it));
        }
        // Copied in order, as a checkpoint's piles lie close together.
        let writes = Vec::from_iter({ writes }.iter().map(|it| (it.0.clone(), it.1.clone())));
        let committing = cpu(ClockId::ThreadCPUTime);
        engine.commit(&writes);
        let committing = cpu(ClockId::ThreadCPUTime) - committing;
        drop(writes);
        making += cpu(ClockId::ThreadCPUTime) - start - committing;
    }
    stop.send(()).unwrap();
    making += watcher.join().unwrap();
    let count = (checkpoints * trades) as f64;
    let (us, kb) = ((cpu(ClockId::ProcessCPUTime) - began - making) * 1e6 / count, (io("wchar") - written) / 1e3 / count);
    let mut line = format!("{load} {kind} {more}: writing {us:.2} us, {kb:.2} KB; peak {peak:?} B");
    drop(engine);
    if items > 0 {
        fs::create_dir(cold).unwrap();
        files(dir).for_each(|it| _ = fs::copy(&it, cold.join(it.file_name().unwrap())).unwrap());
        let engine = Engine::open(cold, kind, more, memory);
        let mut trade = || {
            let (item, buyer) = (rng.usize(..owners.len()), rng.usize(..players));
            for player in [owners[item], buyer] {
                assert!(!engine.get(&key(0, player, "")) && engine.get(&wallet(player)));
                assert_eq!(engine.get(&key(0, player, &format!("i/{item}"))), player == owners[item]);
            }
            assert!(bytes <= 1024 || engine.get(&key(0x40, owners[item], &format!("i/{item}"))));
        };
        (0..20_000).for_each(|_| trade());
        let mut used = [0.0; 3];
        for _ in 0..10 {
            for file in files(cold).filter_map(|it| fs::File::open(it).ok()) {
                file.sync_all().unwrap();
                rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
            }
            let now = || [cpu(ClockId::ThreadCPUTime) * 1e6, io("syscr"), io("read_bytes") / 1e3];
            let before = now();
            (0..200).for_each(|_| trade());
            now().into_iter().enumerate().for_each(|(at, it)| used[at] += (it - before[at]) / 2000.0);
        }
        line += &format!("; a cold trade's us, reads and KB: {used:.1?}");
        drop(engine);
        fs::remove_dir_all(cold).unwrap();
    }
    fs::remove_dir_all(dir).unwrap();
    println!("{line}");
}
