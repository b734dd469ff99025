//! Checkpoints: the state as it stands, with the tasks that have not finished.
//!
//! Waiting for a complete epoch would be simpler, but one transaction that waits on a dead
//! partition would then stop the checkpoints of a healthy one, and its memory and the logs would
//! grow. Taking one costs the executor a swap of the journal and a copy of its few queued tasks;
//! sorting and storing happen elsewhere, in one atomic commit.
//!
//! A summary holds parcels, and so has no limit on its size. It is stored as a [`Label`] and, if it
//! is large, further pieces, which a state fetch copies as it does rows.

use bytes::Bytes;
use lockstep_model::{
    Blob, Change, LogTime, Settings, StateHash,
    catalog::Catalog,
    codec, limits,
    log::Stamp,
    message::{Mark, fingerprint},
    slice::ParcelId,
    store::{Fault, StateStore, View, writes_of},
};
use serde::{Deserialize, Serialize};

use crate::{
    schedule::{Holding, Kept, Scheduler, Sums, Task},
    state::{Generation, Journal, Records, layout},
};

/// All of a checkpoint but its rows and request records. The default is the empty database.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub admitted: Stamp,
    pub time: LogTime,
    pub sums: Sums,
    pub retired_records: StateHash,
    pub catalog: Catalog,
    /// Unfinished, in the order of admission.
    pub tasks: Vec<Task>,
    pub holdings: Vec<(ParcelId, Holding)>,
    pub kept: Kept,
}

/// What is stored in the summary's place, and offered to a sibling.
#[derive(Serialize, Deserialize)]
pub struct Label {
    pub mark: Mark,
    /// What the stored rows and request records must add up to.
    pub stored_hash: StateHash,
    /// Records are not spread evenly as rows are, so a fetch must be told where to divide them.
    pub record_quartiles: [LogTime; 3],
    /// Of the whole encoded summary.
    fingerprint: u64,
    first_piece: Bytes,
}

/// What changed since the last checkpoint.
pub struct Checkpoint {
    pub generation: Generation,
    summary: Summary,
    journal: Journal,
    records: Vec<Change>,
    record_quartiles: [LogTime; 3],
}

/// A piece of a summary is a row to the store and to a state fetch, so it is as large as one may be.
/// A fetch can take a round trip for each row.
const PIECE_BYTES: usize = limits::VALUE_BYTES;

/// Stands in the summary's place while the store is a mixture of two states.
pub const FETCHING: &[u8] = b"";

impl Label {
    pub fn decode(bytes: &[u8]) -> Result<Label, Fault> {
        codec::decode(bytes).map_err(corrupt)
    }

    fn read_summary(self, store: &dyn View) -> Result<Summary, Fault> {
        let mut encoded = Vec::from(self.first_piece);
        store.scan(layout::PIECES, layout::SUMMARY, &mut |_, piece| {
            encoded.extend_from_slice(piece);
            true
        })?;
        if fingerprint(&encoded) != self.fingerprint {
            return Err(corrupt("its pieces do not match its label"));
        }
        codec::decode(&encoded).map_err(corrupt)
    }
}

fn corrupt(error: impl std::fmt::Display) -> Fault {
    Fault::Corrupt(format!("checkpoint summary: {error}"))
}

impl Summary {
    pub fn mark(&self) -> Mark {
        Mark {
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
        (scheduler.performer.inbox.used_bytes, scheduler.slice_bytes) = (0, 0);
        let state = &mut scheduler.performer.state;
        let (journal, generation) = state.cache.take_journal();
        let (records, record_quartiles) = (state.records.take_changes(), state.records.quartiles());
        Checkpoint { generation, summary, journal, records, record_quartiles }
    }

    /// Makes it durable, and gives its mark and its encoded label.
    pub fn store(self, store: &dyn StateStore) -> Result<(Mark, Bytes), Fault> {
        let Checkpoint { summary, journal, records, record_quartiles, .. } = self;
        let mut rest = codec::encode(&summary);
        let label = codec::encode(&Label {
            mark: summary.mark(),
            stored_hash: summary.stored_hash(),
            record_quartiles,
            fingerprint: fingerprint(&rest),
            first_piece: rest.split_to(PIECE_BYTES.min(rest.len())),
        });

        let pieces = rest.chunks(PIECE_BYTES).enumerate();
        let mut pieces: Vec<_> = pieces.map(|(at, it)| (layout::piece_key(at), Some(it))).collect();
        // The last summary may have had more.
        store.scan(&layout::piece_key(pieces.len()), layout::SUMMARY, &mut |key, _| {
            pieces.push((Blob::from(key), None));
            true
        })?;
        let pieces = pieces.iter().map(|(key, piece)| (&key[..], *piece));
        let summary_rows = pieces.chain([(layout::SUMMARY, Some(&label[..]))]);
        store.commit(&mut journal.sorted().chain(writes_of(&records)).chain(summary_rows))?;
        Ok((summary.mark(), label))
    }
}

/// Reads the stored checkpoint, except its rows. `None` if a state fetch left it unfinished.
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
    store.scan(layout::RECORDS, layout::PIECES, &mut |key, chunk| {
        records.restore(layout::chunk_expiry(key).expect("the key of a chunk"), chunk);
        true
    })?;
    Ok(Some((summary, records)))
}
