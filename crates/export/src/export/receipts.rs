//! Streams one partition's receipts: those of its snapshot, and those that the change logs have up to the export's epoch.
//!
//! Both come in the order of their slots and digests. So after a failure, the spare snapshot goes on behind the last
//! receipt that was written. An id runs again once its receipt is past the retention, so only its last receipt counts.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use anyhow::{Context, Result};
use bytes::Bytes;
use lockstep_backup::merge::{Sorted, Sorter};
use lockstep_model::{Slot, txn::IdempotencyRecord};
use lockstep_portable::{Entry, IdRecord, SlotPage, entry::Kind, unpack};
use tokio::task::spawn_blocking;

use super::{
    Export, Spool,
    cut::Cut,
    stream::{FLUSH_BYTES, Failover},
};
use crate::line;

/// A slot, and an id's digest.
type Place = (Slot, Bytes);

/// Keeps the receipt that an entry of a change log has left, if any.
pub fn note(logged: &mut Sorter, entry: &Entry) -> Result<()> {
    let Some(Kind::Transaction(transaction)) = &entry.kind else { return Ok(()) };
    match transaction.record(entry.position())? {
        (record, kind) if kind.is_chosen() => {
            logged.push(record.slot, &[&record.id.0], record.position, &line::of_receipt(&record))
        }
        _ => Ok(()),
    }
}

struct Stream {
    export: Arc<Export>,
    spool: Arc<Spool>,
    cut: Arc<Cut>,
    source: usize,
    /// How many of the source's slots have no more logged receipts, and what is left of the next.
    finished: usize,
    logged: Option<Sorted>,
    /// The last that was written.
    written: Option<Place>,
    encoded: Vec<u8>,
}

pub async fn run(
    export: &Arc<Export>,
    spool: &Arc<Spool>,
    cut: &Arc<Cut>,
    number: usize,
) -> Result<()> {
    let source = &cut.sources[number];
    let (Some(&first), Some(last)) = (source.owned.first(), source.owned.last()) else {
        return Ok(());
    };
    let (finished, logged, written, encoded) = Default::default();
    let (export, spool, cut) = (export.clone(), spool.clone(), cut.clone());
    let mut stream =
        Stream { export, spool, cut, source: number, finished, logged, written, encoded };
    let mut failover = Failover::new(source);
    loop {
        let slots = stream.written.as_ref().map_or(first, |it| it.0)..Slot(last.0 + 1);
        let base = &source.bases[failover.base];
        let mut next = base.snapshot.receipts(slots.clone()).await;
        let error = loop {
            let page = match next {
                Ok(page) => page,
                Err(error) => break error,
            };
            let SlotPage { mut receipts, records, .. } = unpack(&page.data)?;
            receipts.retain(|it| it.log_time_ms >= base.receipts_since_ms);
            let (is_last, before) =
                (page.cursor.is_empty() || !records.is_empty(), stream.written.clone());
            stream =
                spawn_blocking(move || stream.page(&receipts, is_last).map(|()| stream)).await??;
            if is_last {
                return Ok(());
            } else if stream.written > before {
                failover.note_progress();
            }
            next = base.snapshot.slots(slots.clone(), page.cursor).await;
        };
        failover.turn(error.into()).await?;
    }
}

impl Stream {
    fn page(&mut self, stored: &[IdRecord], is_last: bool) -> Result<()> {
        for it in stored {
            let (record @ IdempotencyRecord { slot, .. }, _) = it.to_model()?;
            // Any other slot moved while the snapshots were being taken, and comes from another source.
            if self.cut.sources[self.source].owned.binary_search(&slot).is_ok() {
                let place = (slot, it.digest.clone());
                self.write_logged_through(&place)?;
                self.write(place, &line::of_receipt(&record))?;
            }
        }
        if is_last {
            self.write_logged_through(&(Slot(Slot::COUNT), Bytes::new()))?;
        }
        self.flush()
    }

    fn write_logged_through(&mut self, last: &Place) -> Result<()> {
        let cut = self.cut.clone();
        while let Some(&slot) = cut.sources[self.source].owned.get(self.finished) {
            let logged = match &mut self.logged {
                Some(logged) => logged,
                none => none.insert(cut.receipts.of(slot)?),
            };
            let Some(place) = logged.peek().map(|it| (slot, it.key.clone())) else {
                (self.finished, self.logged) = (self.finished + 1, None);
                continue;
            };
            if place > *last {
                break;
            }
            let mut newest = None;
            while logged.peek().is_some_and(|it| it.key == place.1) {
                newest = logged.pop()?.filter(|it| it.position.epoch <= cut.epoch).or(newest);
            }
            newest.map_or(Ok(()), |it| self.write(place, &it.value))?;
        }
        Ok(())
    }

    fn write(&mut self, place: Place, value: &[u8]) -> Result<()> {
        if self.written.as_ref().is_none_or(|written| *written < place) {
            self.written = Some(place);
            (self.export.encode)(&mut self.encoded, b"", value);
            self.export.progress.receipts.fetch_add(1, Relaxed);
        }
        if self.encoded.len() > FLUSH_BYTES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        self.export.write(&self.spool, &self.encoded, 0).context("cannot write the receipts")?;
        self.encoded.clear();
        Ok(())
    }
}
