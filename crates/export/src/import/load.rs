//! Sends a file's batches, each at most once however often the import is killed and begun again.
//!
//! A batch has a chosen id, made of the file's digest, the number of the *run* and its own. So its receipt in the
//! cluster is the only record of progress, and is written in the same transaction as its rows. A batch that is sent again
//! changes nothing, and later writes to its rows stand. Two more ids mark that a run has begun and that it has ended.
//! After the end, the same file starts the next run.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use lockstep_client::{Answer, Client, Committed, Read, Request, Update};
use lockstep_model::{PartitionId, Topology};
use tokio::{
    sync::mpsc,
    task::spawn_blocking,
    time::{Instant, sleep},
};
use xxhash_rust::xxh3::xxh3_64;

use super::{Checked, as_put};

/// Changing either changes the batches, so that an unfinished run could not go on.
const BATCH_ROWS: usize = 1000;
const BATCH_BYTES: usize = 128 << 10;
const BATCHES_PER_PARTITION: usize = 16;
const MAX_BATCHES: usize = 256;
/// For how long a request is repeated.
const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(50);

/// One loading of a file, by as many processes as it takes.
pub struct Run {
    client: Client,
    file: Arc<Checked>,
    number: u32,
    /// Whether an earlier process began it.
    pub is_resumed: bool,
    /// The rows that are in the cluster, and those of them that an earlier process loaded.
    pub rows_done: AtomicU64,
    pub rows_skipped: AtomicU64,
}

#[derive(Default)]
struct Batch {
    partition: PartitionId,
    update: Update,
    key_hashes: Vec<u64>,
    bytes: usize,
}

impl Run {
    /// Finds the file's unfinished run, or begins the next. With `restart`, it gives an unfinished one up.
    pub async fn open(client: Client, file: Arc<Checked>, restart: bool) -> Result<Run> {
        let (number, is_resumed, rows_done, rows_skipped) = Default::default();
        let mut run = Run { client, file, number, is_resumed, rows_done, rows_skipped };
        while run.has_run(&run.mark_id("end")).await? {
            run.number += 1;
        }
        run.is_resumed = run.has_run(&run.mark_id("begin")).await?;
        if run.is_resumed && restart {
            run.end().await?;
            (run.number, run.is_resumed) = (run.number + 1, false);
        }
        run.mark("begin").await?;
        Ok(run)
    }

    /// Returns once every row is committed. Of two rows with one key, the later stands.
    pub async fn load(&self) -> Result<()> {
        let topology = self.client.topology();
        let (file, (sender, mut batches)) = (self.file.clone(), mpsc::channel(4));
        let reader = spawn_blocking(move || cut_batches(&file, topology, &sender));
        // An id is placed like a key, and these keep each with its rows.
        let tag = |partition| {
            (0..)
                .map(|n: u32| n.to_string())
                .find(|it| topology.partition_of(it.as_bytes()) == partition)
        };
        let tags = Vec::from_iter(topology.all_partitions().flat_map(tag));
        let window = MAX_BATCHES.min(BATCHES_PER_PARTITION * tags.len());
        let (mut sent, mut sent_keys) = (FuturesUnordered::new(), HashSet::new());
        let (mut number, mut next) = (0_u64, None::<Batch>);
        loop {
            let may_send = |batch: &mut Batch| {
                sent.len() < window && !batch.key_hashes.iter().any(|it| sent_keys.contains(it))
            };
            if let Some(batch) = next.take_if(may_send) {
                sent_keys.extend(batch.key_hashes.iter().copied());
                let tag = &tags[usize::from(batch.partition.0)];
                sent.push(self.send(format!("{{{tag}}}{}", self.id(number)), batch));
                number += 1;
            }
            tokio::select! {
                Some(batch) = batches.recv(), if next.is_none() => next = Some(batch),
                Some(done) = sent.next() => done?.iter().for_each(|key| _ = sent_keys.remove(key)),
                else => return reader.await?,
            }
        }
    }

    /// After this, importing the same file loads it all again.
    pub async fn end(&self) -> Result<()> {
        self.mark("end").await
    }

    /// Gives back the hashes of its keys.
    async fn send(&self, id: String, batch: Batch) -> Result<Vec<u64>> {
        let rows = batch.key_hashes.len() as u64;
        if self.is_resumed && self.has_run(&id).await? {
            self.rows_skipped.fetch_add(rows, Relaxed);
        } else {
            self.commit(Request::from(batch.update).id(id)).await?;
        }
        self.rows_done.fetch_add(rows, Relaxed);
        Ok(batch.key_hashes)
    }

    fn id(&self, part: impl std::fmt::Display) -> String {
        format!("import/{}/{}/{part}", self.file.digest, self.number)
    }

    fn mark_id(&self, part: &str) -> String {
        format!("{{import}}{}", self.id(part))
    }

    /// A read that only leaves its receipt.
    async fn mark(&self, part: &str) -> Result<()> {
        let id = self.mark_id(part);
        self.commit(Request::from(Read::new().key(&id)).id(&id)).await.map(drop)
    }

    async fn has_run(&self, id: &str) -> Result<bool> {
        let found = self.commit(Request::look_up(id)).await?.found;
        Ok(found.map(|answer| answer.committed()).transpose()?.is_some())
    }

    async fn commit(&self, request: Request) -> Result<Committed> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let answer = self.client.execute(request.clone()).await;
            let may_repeat = match &answer {
                Answer::Refused(why) | Answer::Unknown(why) => why.retryable,
                other => matches!(other, Answer::Saved(_)),
            };
            if !may_repeat || Instant::now() > deadline {
                return Ok(answer.committed()?);
            }
            sleep(answer.retry_after().unwrap_or(PAUSE)).await;
        }
    }
}

fn cut_batches(file: &Checked, topology: Topology, out: &mpsc::Sender<Batch>) -> Result<()> {
    let empty = |partition| Batch { partition, ..Batch::default() };
    let send = |batch| out.blocking_send(batch).map_err(|_| anyhow!("the import has stopped"));
    let mut open = Vec::from_iter(topology.all_partitions().map(empty));
    let read = file.read(&mut |key, value| {
        let partition = topology.partition_of(key);
        let (batch, (value, amount)) = (&mut open[usize::from(partition.0)], as_put(value)?);
        let update = std::mem::take(&mut batch.update).put(key, value);
        batch.update = amount.into_iter().fold(update, |update, it| update.deposit(key, it));
        batch.key_hashes.push(xxh3_64(key));
        batch.bytes += key.len() + value.len();
        if batch.key_hashes.len() == BATCH_ROWS || batch.bytes >= BATCH_BYTES {
            send(std::mem::replace(batch, empty(partition)))?;
        }
        Ok(())
    });
    const CHANGED: &str = "the file has changed since it was checked";
    ensure!(read.context(CHANGED)?.0 == file.digest, CHANGED);
    open.into_iter().filter(|batch| !batch.key_hashes.is_empty()).try_for_each(send)
}
