//! Builds the new partitions' stores, each on a thread of its own, and reads each back.
//!
//! A partition's other replicas on this host get copies of its files.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
};

use anyhow::{Context, Result};
use lockstep_backup::restore::{Replay, Sink};
use lockstep_executor::{Beginning, StoreBuilder, scrub_stored};
use lockstep_model::{
    Blob, LogTime, PartitionId, Placement, Settings, Slot, catalog::Catalog, store::Fault,
    txn::IdempotencyRecord,
};
use lockstep_storage::{TableStore, files};

/// Each takes up to about 250 MB, and the records of its dated ids.
const STORES_AT_ONCE: usize = 8;
const BATCH_BYTES: usize = 1 << 20;
const QUEUED_BATCHES: usize = 16;

enum Item {
    Row(Blob, Blob),
    Receipt(IdempotencyRecord, LogTime),
    Record(IdempotencyRecord, LogTime),
}

/// Hands each item to its partition's thread.
struct Router<'a> {
    placement: &'a Placement,
    queues: BTreeMap<PartitionId, Queue>,
}

struct Queue {
    sender: SyncSender<Vec<Item>>,
    batch: Vec<Item>,
    bytes: usize,
}

/// Leaves out the receipts that were made before `horizon`. Gives the number of rows.
pub fn fill(
    stores: &BTreeMap<PartitionId, Vec<PathBuf>>,
    replay: &mut Replay,
    catalog: &Catalog,
    placement: &Placement,
    settings: &Settings,
    horizon: LogTime,
) -> Result<u64> {
    let mut rows = 0;
    for group in Vec::from_iter(stores).chunks(STORES_AT_ONCE) {
        let builders = thread::scope(|threads| {
            let (mut router, mut builders) =
                (Router { placement, queues: BTreeMap::new() }, Vec::new());
            for &(&partition, paths) in group {
                let (sender, batches) = sync_channel(QUEUED_BATCHES);
                router.queues.insert(partition, Queue { sender, batch: Vec::new(), bytes: 0 });
                builders.push(threads.spawn(move || {
                    build(&paths[0], batches, settings, horizon).with_context(failed(&paths[0]))
                }));
            }
            let is_in_group =
                |slot| group.iter().any(|it| *it.0 == placement.partition_of_slot(slot));
            let read = replay.read(is_in_group, &mut router);
            let read =
                read.and(router.queues.into_values().try_for_each(|mut queue| queue.flush()));
            // If a builder has failed, that is why reading has.
            join_all(builders).and_then(|builders| read.map(|()| builders))
        })?;

        let (replay, genesis) = (&*replay, &settings.genesis);
        let finish = |builder: StoreBuilder, paths: &[PathBuf]| {
            let beginning =
                Beginning { stamp: genesis.stamp(), time: genesis.time, catalog: catalog.clone() };
            let code_of =
                |digest| replay.code(digest).map_err(|error| Fault::Corrupt(format!("{error:#}")));
            let built = builder.finish(beginning, code_of).with_context(failed(&paths[0]))?;
            in_parallel(&paths[1..], |path| copy(&paths[0], path).with_context(failed(path)))?;
            in_parallel(paths, |path| scrub(path, settings).with_context(failed(path)))?;
            Ok(built.rows)
        };
        let built = in_parallel(builders.into_iter().zip(group), |(builder, (_, paths))| {
            finish(builder, paths)
        })?;
        rows += built.into_iter().sum::<u64>();
    }
    Ok(rows)
}

fn failed(path: &Path) -> impl Fn() -> String {
    || format!("cannot build the store in {}", files::shown(path).display())
}

fn in_parallel<T: Send, U: Send>(
    inputs: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    thread::scope(|threads| {
        join_all(inputs.into_iter().map(|it| threads.spawn(|| work(it))).collect())
    })
}

fn join_all<T>(threads: Vec<thread::ScopedJoinHandle<Result<T>>>) -> Result<Vec<T>> {
    threads.into_iter().map(|thread| thread.join().expect("a panic aborts")).collect()
}

fn build(
    path: &Path,
    batches: Receiver<Vec<Item>>,
    settings: &Settings,
    horizon: LogTime,
) -> Result<StoreBuilder> {
    let mut builder = StoreBuilder::new(Arc::new(TableStore::open(path)?), settings)?;
    for item in batches.into_iter().flatten() {
        match item {
            Item::Row(key, value) => builder.row(&key, &value)?,
            Item::Receipt(_, made_at) if made_at < horizon => {}
            Item::Receipt(record, made_at) => builder.receipt(record, made_at)?,
            Item::Record(record, until) => builder.record(&record, until),
        }
    }
    Ok(builder)
}

fn scrub(path: &Path, settings: &Settings) -> Result<(), Fault> {
    scrub_stored(&TableStore::open(path)?, &settings.hash_key)
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return fs::copy(from, to).and_then(|_| File::open(to)?.sync_all());
    }
    files::create_dir(to)?;
    for path in files::list(from)?.iter().filter(|path| !path.ends_with("lost+found")) {
        copy(path, &to.join(path.file_name().expect("it was listed")))?;
    }
    files::sync_dir(to)
}

impl Router<'_> {
    fn send(&mut self, slot: Slot, item: Item, bytes: usize) -> Result<()> {
        let queue = self.queues.get_mut(&self.placement.partition_of_slot(slot));
        queue.expect("the slot was asked for").push(item, bytes)
    }
}

impl Sink for Router<'_> {
    fn row(&mut self, slot: Slot, key: &[u8], value: &[u8]) -> Result<()> {
        self.send(slot, Item::Row(key.into(), value.into()), key.len() + value.len())
    }

    fn receipt(&mut self, record: IdempotencyRecord, made_at: LogTime) -> Result<()> {
        let (slot, bytes) = (record.slot, record.outcome.len());
        self.send(slot, Item::Receipt(record, made_at), bytes)
    }

    fn record(&mut self, slot: Slot, record: IdempotencyRecord, until: LogTime) -> Result<()> {
        let bytes = record.outcome.len();
        self.send(slot, Item::Record(record, until), bytes)
    }

    fn partition_of(&self, slot: Slot) -> PartitionId {
        self.placement.partition_of_slot(slot)
    }
}

impl Queue {
    fn push(&mut self, item: Item, bytes: usize) -> Result<()> {
        self.batch.push(item);
        self.bytes += bytes + size_of::<Item>();
        if self.bytes < BATCH_BYTES { Ok(()) } else { self.flush() }
    }

    fn flush(&mut self) -> Result<()> {
        self.bytes = 0;
        self.sender.send(std::mem::take(&mut self.batch)).context("a store's builder has failed")
    }
}
