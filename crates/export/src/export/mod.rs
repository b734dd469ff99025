//! Reads the rows of a running cluster at one epoch.
//!
//! First comes the [`cut`]: two snapshots of each partition, and the changes that lead from them all to one epoch. Only
//! that needs recording, and it takes seconds. Then each partition's rows are streamed through the merge, and after them its [`receipts`].
//!
//! What has been printed cannot be taken back, and a snapshot that is opened later would be past the epoch. That
//! is why each partition has a spare from the start: if a replica fails, its sibling goes on with the same slot.

mod cut;
mod receipts;
mod spool;
mod stream;

use std::{
    io::{self, Write},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use cut::Wanted;
use futures::{StreamExt, TryStreamExt, future::join_all};
use lockstep_client::{Client, Snapshot};
use lockstep_model::{Epoch, Slot, StateHash, explicit_tag, import_keys, timer};
use spool::Spool;
use tokio::{task::spawn_blocking, time::sleep};

use crate::line;

/// Each has two pages in memory, and keeps one thread busy at most.
const PARTITIONS_AT_ONCE: usize = 8;
/// A third of the leases, on recording and on a snapshot.
const RENEWAL_PERIOD: Duration = Duration::from_secs(10);

pub struct Export {
    /// Only rows that begin with this are written. Any id may have written those, so all receipts go with them.
    pub prefix: Vec<u8>,
    /// Whether to leave out the timers and the receipts.
    pub is_rows_only: bool,
    /// Appends a key and its value.
    pub encode: fn(&mut Vec<u8>, &[u8], &[u8]),
    /// It gets whole rows. It may block for any time.
    pub out: Mutex<Box<dyn Write + Send>>,
    pub progress: Progress,
}

#[derive(Default)]
pub struct Progress {
    /// With those of the timers.
    pub rows: AtomicU64,
    pub receipts: AtomicU64,
    pub bytes: AtomicU64,
    pub slots_done: AtomicU64,
    /// 0 until the epoch has been chosen.
    pub slots: AtomicU64,
}

pub struct Exported {
    pub epoch: Epoch,
    /// Of all the cluster's rows. Unset if the prefix has a whole tag, since only that slot is then read.
    pub rows_hash: Option<StateHash>,
}

/// All that have been opened, so that they can be renewed and closed.
type Opened = Mutex<Vec<Arc<Snapshot>>>;

impl Export {
    /// The epoch is later than all that was committed before the call. After an error, the output is incomplete.
    pub async fn run(self: &Arc<Self>, client: &Client) -> Result<Exported> {
        let opened = Opened::default();
        let all = || opened.lock().unwrap().clone();
        let renew = async {
            loop {
                sleep(RENEWAL_PERIOD).await;
                // A replica that hangs must not delay the renewals of the others.
                for snapshot in all() {
                    tokio::spawn(async move { snapshot.renew().await });
                }
            }
        };
        let spool = Arc::new(Spool::default());
        let (export, drained, closer) = (self.clone(), spool.clone(), spool.closer());
        let writing = spawn_blocking(move || drained.drain(&mut *export.out.lock().unwrap()));
        let exported = tokio::select! {
            exported = self.export(client, &opened, &spool) => exported,
            never = renew => never,
        };
        join_all(all().iter().map(|snapshot| snapshot.close())).await;
        drop(closer);
        writing.await?.context("cannot write the rows")?;
        exported
    }

    async fn export(
        self: &Arc<Self>,
        client: &Client,
        opened: &Opened,
        spool: &Arc<Spool>,
    ) -> Result<Exported> {
        let only = explicit_tag(&self.prefix).map(Slot::of_tag);
        let cut = Arc::new(
            cut::take(client, Wanted { only, has_receipts: self.has_receipts() }, opened).await?,
        );
        let slots = cut.sources.iter().map(|source| source.slots.len() as u64).sum::<u64>();
        self.progress.slots.store(slots.max(1), Relaxed);
        let streams = (0..cut.sources.len()).map(async |source| {
            let hash = stream::run(self, spool, &cut, source).await?;
            if self.has_receipts() {
                receipts::run(self, spool, &cut, source).await?;
            }
            anyhow::Ok(hash)
        });
        let streams = futures::stream::iter(streams).buffer_unordered(PARTITIONS_AT_ONCE);
        let hash = streams.try_collect::<Vec<_>>().await?.into_iter().sum();
        ensure!(
            cut.rows_hash.is_none_or(|expected| expected == hash),
            "the rows do not add up to the cluster's hash at epoch {}: run `lockstep verify`",
            cut.epoch
        );
        Ok(Exported { epoch: cut.epoch, rows_hash: cut.rows_hash })
    }

    pub fn has_receipts(&self) -> bool {
        !self.is_rows_only
    }

    /// Says whether the row is wanted. The feed never updates the timers' rows, so those pass for rows only if the prefix names them.
    fn encode_row(&self, out: &mut Vec<u8>, key: &[u8], value: &[u8]) -> bool {
        let is_timer = timer::is_reserved(key) && !timer::is_reserved(&self.prefix);
        let is_unwanted = import_keys::is_progress(key) || is_timer && self.is_rows_only;
        if is_unwanted || !key.starts_with(&self.prefix) {
            return false;
        } else if is_timer {
            (self.encode)(out, b"", &line::of_timer(key, value));
        } else {
            (self.encode)(out, key, value);
        }
        true
    }

    fn write(&self, spool: &Spool, encoded: &[u8], rows: u64) -> io::Result<()> {
        spool.add(encoded)?;
        self.progress.rows.fetch_add(rows, Relaxed);
        self.progress.bytes.fetch_add(encoded.len() as u64, Relaxed);
        Ok(())
    }
}
