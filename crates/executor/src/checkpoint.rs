//! Checkpoints: the state as it stands, together with the tasks that have not finished.
//!
//! A replica writes no log of its own, so after a restart it replays slices from its last
//! checkpoint. Taking checkpoints only between complete epochs would be simpler. But one
//! transaction that waits for a dead partition would then stop the checkpoints of a healthy
//! partition, whose memory and logs would grow without bound. So a checkpoint may be taken between
//! any two tasks, and its [`Summary`] lists the unfinished tasks, which a restart admits again.
//!
//! Taking a checkpoint costs the executor's thread a swap of the write buffer and a copy of the
//! queued tasks. A job then sorts the writes and stores them. A summary holds row sets, and so has
//! no limit on its size. It is stored as a [`Label`] and, if it is large, further fragments, which
//! a state transfer copies as it does rows.
//!
//! Invariants: rows, records and summary are stored in one atomic commit. Checkpoints are stored
//! one at a time, in the order in which they were taken, and each one's watermark includes the
//! watermark of the one before.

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
    schedule::{ArgumentChanges, Scheduler, Sums, Task},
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
    /// Records are not spread evenly as rows are, so a state transfer must be told where to
    /// divide them.
    pub record_quartiles: [LogTime; 3],
    /// Of the whole encoded summary.
    fingerprint: u64,
    first_fragment: Bytes,
}

/// What changed since the last checkpoint.
pub struct Checkpoint {
    pub checkpoint_number: CheckpointNumber,
    summary: Summary,
    arguments: ArgumentChanges,
    write_buffer: WriteBuffer,
    records: Vec<Change>,
    record_quartiles: [LogTime; 3],
}

/// The store and a state transfer treat a fragment of a summary as a row. A transfer can take a
/// round trip for each row, so a fragment is as large as a row may be.
const FRAGMENT_BYTES: usize = limits::VALUE_BYTES;

/// Stands in the summary's place while the store is a mixture of two states.
pub const TRANSFER_IN_PROGRESS: &[u8] = b"";

impl Label {
    pub fn decode(bytes: &[u8]) -> Result<Label, Fault> {
        codec::decode(bytes).map_err(corrupt)
    }

    fn read_summary(self, store: &dyn View) -> Result<Summary, Fault> {
        let mut encoded = Vec::from(self.first_fragment);
        store.scan(layout::FRAGMENTS, layout::ARGUMENTS, &mut |_, fragment| {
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
        let arguments = scheduler.take_argument_changes();
        let summary = scheduler.summary();
        (scheduler.exchange_mut().inbox.used_bytes, scheduler.slice_bytes) = (0, 0);
        let state = scheduler.state_mut();
        let (write_buffer, checkpoint_number) = state.cache.take_write_buffer();
        let (records, record_quartiles) = (state.records.take_changes(), state.records.quartiles());
        Checkpoint {
            checkpoint_number,
            summary,
            arguments,
            write_buffer,
            records,
            record_quartiles,
        }
    }

    /// How many tasks have given it their arguments.
    pub fn stored_arguments(&self) -> usize {
        self.arguments.added()
    }

    /// Makes it durable, and gives its watermark and its encoded label.
    pub fn store(self, store: &dyn StateStore) -> Result<(Watermark, Bytes), Fault> {
        let Checkpoint { summary, arguments, write_buffer, records, record_quartiles, .. } = self;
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
        store.scan(&layout::fragment_key(fragments.len()), layout::ARGUMENTS, &mut |key, _| {
            fragments.push((Blob::from(key), None));
            true
        })?;
        fragments.extend(arguments.writes());
        let fragments = fragments.iter().map(|(key, fragment)| (&key[..], *fragment));
        let summary_rows = fragments.chain([(layout::SUMMARY, Some(&label[..]))]);
        store.commit(&mut write_buffer.sorted().chain(writes_of(&records)).chain(summary_rows))?;
        Ok((summary.watermark(), label))
    }
}

/// Reads the stored checkpoint, except its rows. `None` if a state transfer left it unfinished.
pub fn restore(store: &dyn View, settings: &Settings) -> Result<Option<(Summary, Records)>, Fault> {
    let summary = match store.get(layout::SUMMARY)? {
        Some(bytes) if *bytes == *TRANSFER_IN_PROGRESS => return Ok(None),
        Some(bytes) => Label::decode(&bytes)?.read_summary(store)?,
        None => {
            // Rows are only ever stored with a summary, so a store without one must be new.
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
