//! Checkpoints: the state as it stands, with the tasks that have not finished.
//!
//! Waiting for a complete epoch would be simpler, but one transaction that waits on a dead
//! partition would then stop the checkpoints of a healthy one, and its memory and the logs would
//! grow. Taking one costs the executor a swap of the write buffer and a copy of its few queued tasks;
//! sorting and storing happen elsewhere, in one atomic commit.
//!
//! A summary holds row sets, and so has no limit on its size. It is stored as a [`Label`] and, if it
//! is large, further fragments, which a state transfer copies as it does rows.

use bytes::Bytes;
use lockstep_model::{
    Blob, Change, LogTime, Settings, StateHash,
    catalog::Catalog,
    codec, limits,
    log::Stamp,
    message::{Watermark, fingerprint},
    slice::LoanId,
    store::{Fault, StateStore, View, writes_of},
};
use serde::{Deserialize, Serialize};

use crate::{
    exchange::{Holding, SentLog},
    schedule::{Scheduler, Sums, Task},
    state::{CheckpointNumber, Records, WriteBuffer, layout},
};

/// All of a checkpoint but its rows and idempotency records. The default is the empty database.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub admitted: Stamp,
    pub time: LogTime,
    pub sums: Sums,
    pub retired_records: StateHash,
    pub catalog: Catalog,
    /// Unfinished, in the order of admission.
    pub tasks: Vec<Task>,
    pub holdings: Vec<(LoanId, Holding)>,
    pub sent_log: SentLog,
}

/// What is stored in the summary's place, and offered to a sibling.
#[derive(Serialize, Deserialize)]
pub struct Label {
    pub watermark: Watermark,
    /// What the stored rows and idempotency records must add up to.
    pub stored_hash: StateHash,
    /// Records are not spread evenly as rows are, so a fetch must be told where to divide them.
    pub record_quartiles: [LogTime; 3],
    /// Of the whole encoded summary.
    fingerprint: u64,
    first_fragment: Bytes,
}

/// What changed since the last checkpoint.
pub struct Checkpoint {
    pub checkpoint_number: CheckpointNumber,
    summary: Summary,
    write_buffer: WriteBuffer,
    records: Vec<Change>,
    record_quartiles: [LogTime; 3],
}

/// A fragment of a summary is a row to the store and to a state transfer, so it is as large as one may be.
/// A fetch can take a round trip for each row.
const FRAGMENT_BYTES: usize = limits::VALUE_BYTES;

/// Stands in the summary's place while the store is a mixture of two states.
pub const FETCHING: &[u8] = b"";

impl Label {
    pub fn decode(bytes: &[u8]) -> Result<Label, Fault> {
        codec::decode(bytes).map_err(corrupt)
    }

    fn read_summary(self, store: &dyn View) -> Result<Summary, Fault> {
        let mut encoded = Vec::from(self.first_fragment);
        store.scan(layout::FRAGMENTS, layout::SUMMARY, &mut |_, fragment| {
            encoded.extend_from_slice(fragment);
            true
        })?;
        if fingerprint(&encoded) != self.fingerprint {
            return Err(corrupt("its fragments do not match its label"));
        }
        codec::decode(&encoded).map_err(corrupt)
    }
}

fn corrupt(error: impl std::fmt::Display) -> Fault {
    Fault::Corrupt(format!("checkpoint summary: {error}"))
}

impl Summary {
    pub fn watermark(&self) -> Watermark {
        Watermark {
            through: self.admitted.epoch,
            open: self.sums.open().map(|(epoch, _)| epoch).collect(),
        }
    }

    fn stored_hash(&self) -> StateHash {
        let mut hash = self.sums.total();
        hash -= self.retired_records + self.catalog.hash();
        hash
    }
}

impl Checkpoint {
    pub fn take(scheduler: &mut Scheduler) -> Checkpoint {
        let summary = scheduler.summary();
        (scheduler.exchange_mut().inbox.used_bytes, scheduler.slice_bytes) = (0, 0);
        let state = scheduler.state_mut();
        let (write_buffer, checkpoint_number) = state.cache.take_write_buffer();
        let (records, record_quartiles) = (state.records.take_changes(), state.records.quartiles());
        Checkpoint { checkpoint_number, summary, write_buffer, records, record_quartiles }
    }

    /// Makes it durable, and gives its watermark and its encoded label.
    pub fn store(self, store: &dyn StateStore) -> Result<(Watermark, Bytes), Fault> {
        let Checkpoint { summary, write_buffer, records, record_quartiles, .. } = self;
        let mut rest = codec::encode(&summary);
        let label = codec::encode(&Label {
            watermark: summary.watermark(),
            stored_hash: summary.stored_hash(),
            record_quartiles,
            fingerprint: fingerprint(&rest),
            first_fragment: rest.split_to(FRAGMENT_BYTES.min(rest.len())),
        });

        let fragments = rest.chunks(FRAGMENT_BYTES).enumerate();
        let mut fragments: Vec<_> =
            fragments.map(|(at, it)| (layout::fragment_key(at), Some(it))).collect();
        // The last summary may have had more.
        store.scan(&layout::fragment_key(fragments.len()), layout::SUMMARY, &mut |key, _| {
            fragments.push((Blob::from(key), None));
            true
        })?;
        let fragments = fragments.iter().map(|(key, fragment)| (&key[..], *fragment));
        let summary_rows = fragments.chain([(layout::SUMMARY, Some(&label[..]))]);
        store.commit(&mut write_buffer.sorted().chain(writes_of(&records)).chain(summary_rows))?;
        Ok((summary.watermark(), label))
    }
}

/// Reads the stored checkpoint, except its rows. `None` if a state transfer left it unfinished.
pub fn restore(store: &dyn View, settings: &Settings) -> Result<Option<(Summary, Records)>, Fault> {
    let summary = match store.get(layout::SUMMARY)? {
        Some(bytes) if *bytes == *FETCHING => return Ok(None),
        Some(bytes) => Label::decode(&bytes)?.read_summary(store)?,
        None => {
            let mut empty = true;
            store.scan(&[], layout::SUMMARY, &mut |_, _| std::mem::take(&mut empty))?;
            if !empty {
                return Err(Fault::Corrupt("there are rows but no checkpoint summary".into()));
            }
            Summary::default()
        }
    };
    let mut records = Records::new(settings, summary.retired_records);
    store.scan(layout::RECORDS, layout::FRAGMENTS, &mut |key, chunk| {
        records.restore(layout::chunk_expiry(key).expect("the key of a chunk"), chunk);
        true
    })?;
    Ok(Some((summary, records)))
}
