//! Streams one partition's rows through the merge, and fails over to its spare snapshot.
//!
//! Both snapshots give the same rows in the same order once they are merged. So the spare begins the unfinished slot
//! again, and leaves out as many rows as have been written of it.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lockstep_model::{Slot, StateHash};
use lockstep_portable::{Row, SlotPage, unpack};
use tokio::{task::spawn_blocking, time::sleep};

use super::{
    Export, Spool,
    cut::{Base, Cut, Source, is_transient},
};
use lockstep_backup::merge::SlotMerge;

/// Failures in a row, with this pause between them. A replica that has restarted has no snapshot, so long
/// waits would gain nothing.
const MAX_FAILURES: usize = 20;
const PAUSE: Duration = Duration::from_millis(250);

/// Slots with changes alone could otherwise add up to any size.
pub const FLUSH_BYTES: usize = 4 << 20;

/// Which of a source's snapshots to read.
pub struct Failover<'a> {
    source: &'a Source,
    pub base: usize,
    failures: usize,
}

impl Failover<'_> {
    pub fn new(source: &Source) -> Failover<'_> {
        Failover { source, base: 0, failures: 0 }
    }

    pub fn note_progress(&mut self) {
        self.failures = 0;
    }

    /// Turns to the other snapshot, or gives up.
    pub async fn turn(&mut self, error: anyhow::Error) -> Result<()> {
        self.failures += 1;
        if self.failures == MAX_FAILURES || !is_transient(&error) {
            let Source { partition, bases, .. } = self.source;
            let spare =
                if bases.len() == 1 { ", of which only one replica gave a snapshot" } else { "" };
            return Err(error.context(format!("cannot read partition {partition}{spare}")));
        }
        self.base = (self.base + 1) % self.source.bases.len();
        sleep(PAUSE).await;
        Ok(())
    }
}

struct Stream {
    export: Arc<Export>,
    spool: Arc<Spool>,
    cut: Arc<Cut>,
    source: usize,
    base: usize,
    /// How many of the source's slots are finished, and the hash of their rows.
    finished: usize,
    hash: StateHash,
    /// Of the slot after those.
    merge: Option<SlotMerge>,
    output: Output,
}

#[derive(Default)]
struct Output {
    encoded: Vec<u8>,
    encoded_rows: u64,
    /// Rows of the unfinished slot: from the present base, and from any.
    merged: u64,
    written: u64,
}

/// Gives the hash of the source's rows.
pub async fn run(
    export: &Arc<Export>,
    spool: &Arc<Spool>,
    cut: &Arc<Cut>,
    number: usize,
) -> Result<StateHash> {
    let source = &cut.sources[number];
    let mut stream = Stream {
        export: export.clone(),
        spool: spool.clone(),
        cut: cut.clone(),
        source: number,
        base: 0,
        finished: 0,
        hash: StateHash::default(),
        merge: None,
        output: Output::default(),
    };
    let mut failover = Failover::new(source);
    while let [first, ..] = source.slots[stream.finished..] {
        let slots = first..Slot(source.slots[source.slots.len() - 1].0 + 1);
        let snapshot = &source.bases[stream.base].snapshot;
        let mut next = snapshot.slots(slots.clone(), Bytes::new()).await;
        let error = loop {
            let page = match next {
                Ok(page) => page,
                Err(error) => break anyhow::Error::from(error),
            };
            let is_last = page.cursor.is_empty();
            let before = stream.progress();
            let merging = spawn_blocking(move || stream.page(&page.data, is_last).map(|()| stream));
            next = snapshot.slots(slots.clone(), page.cursor).await;
            stream = merging.await??;
            if stream.progress() > before {
                failover.note_progress();
            }
            if stream.finished == source.slots.len() {
                return Ok(stream.hash);
            }
        };
        failover.turn(error).await?;
        (stream.merge, stream.output.merged, stream.base) = (None, 0, failover.base);
    }
    Ok(stream.hash)
}

impl Stream {
    /// Rows that are only read again do not count.
    fn progress(&self) -> (usize, u64) {
        (self.finished, self.output.written)
    }

    fn page(&mut self, data: &[u8], is_last: bool) -> Result<()> {
        let (cut, rows) = (self.cut.clone(), unpack::<SlotPage>(data)?.rows);
        let source = &cut.sources[self.source];
        let (base, slots) = (&source.bases[self.base], &source.slots);
        for Row { key, value } in &rows {
            let slot = Slot::of_key(key);
            while slots.get(self.finished).is_some_and(|&it| it < slot) {
                self.finish_slot(base)?;
            }
            if slots.get(self.finished) != Some(&slot) {
                // It moved while the snapshots were being taken, and comes from another source.
                ensure!(base.slot_hashes.contains_key(&slot), "slot {} has no hash", slot.0);
                continue;
            }
            if self.merge.is_none() {
                self.merge = Some(self.begin_slot(base)?);
            }
            let Stream { merge, output, export, .. } = self;
            let merge = merge.as_mut().expect("it has just been begun");
            merge.row(key, value, &mut |key, value| output.row(export, key, value))?;
        }
        // The pages after the rows have the records of ids.
        while (rows.is_empty() || is_last) && self.finished < slots.len() {
            self.finish_slot(base)?;
        }
        self.flush()
    }

    fn begin_slot(&self, base: &Base) -> Result<SlotMerge> {
        let slot = self.cut.sources[self.source].slots[self.finished];
        let epochs = base.snapshot.epoch().next()..=self.cut.epoch;
        SlotMerge::new(slot, &self.cut.changes, epochs, base.hash_key)
    }

    fn finish_slot(&mut self, base: &Base) -> Result<()> {
        let merge = self.merge.take().map_or_else(|| self.begin_slot(base), Ok)?;
        let base_hash = base.slot_hashes.get(&merge.slot()).copied().unwrap_or_default();
        let Stream { output, export, .. } = self;
        let hash = merge.finish(base_hash, &mut |key, value| output.row(export, key, value));
        self.hash +=
            hash.with_context(|| format!("the snapshot of {}", base.snapshot.replica()))?.hash;
        self.finished += 1;
        self.export.progress.slots_done.fetch_add(1, Relaxed);
        (self.output.merged, self.output.written) = (0, 0);
        if self.output.encoded.len() > FLUSH_BYTES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        let Output { encoded, encoded_rows, .. } = &mut self.output;
        self.export
            .write(&self.spool, encoded, std::mem::take(encoded_rows))
            .context("cannot write the rows")?;
        encoded.clear();
        Ok(())
    }
}

impl Output {
    fn row(&mut self, export: &Export, key: &[u8], value: &[u8]) {
        self.merged += 1;
        if self.merged > self.written {
            self.written = self.merged;
            self.encoded_rows += u64::from(export.encode_row(&mut self.encoded, key, value));
        }
    }
}
