//! Checkpoints: the state as it stands, with the tasks that have not finished.
//!
//! Waiting for a complete epoch would be simpler, but one transaction that waits on a dead
//! partition would then stop the checkpoints of a healthy one, and its memory and the logs would
//! grow. Taking one costs the executor a swap of the journal and a copy of its few queued tasks;
//! sorting and storing happen elsewhere, in one atomic commit.

use bytes::Bytes;
use lockstep_model::{
    Change, LogTime, Settings, StateHash,
    catalog::Catalog,
    codec,
    log::Stamp,
    message::Mark,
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

/// What changed since the last checkpoint.
pub struct Checkpoint {
    pub generation: Generation,
    summary: Summary,
    journal: Journal,
    records: Vec<Change>,
}

/// Stands in the summary's place while the store is a mixture of two states.
pub const FETCHING: &[u8] = b"";

impl Summary {
    pub fn decode(bytes: &[u8]) -> Result<Summary, Fault> {
        codec::decode(bytes).map_err(|error| Fault::Corrupt(format!("checkpoint summary: {error}")))
    }

    pub fn mark(&self) -> Mark {
        Mark {
            through: self.admitted.epoch,
            open: self.sums.open().map(|(epoch, _)| epoch).collect(),
        }
    }

    /// What the stored rows and request records must add up to.
    pub fn stored_hash(&self) -> StateHash {
        let mut hash = self.sums.total();
        hash -= self.retired_records + self.catalog.hash();
        hash
    }
}

impl Checkpoint {
    pub fn take(scheduler: &mut Scheduler) -> Checkpoint {
        let summary = scheduler.summary();
        let state = &mut scheduler.performer.state;
        let (journal, generation) = state.cache.take_journal();
        Checkpoint { generation, summary, journal, records: state.records.take_changes() }
    }

    /// Makes it durable, and gives its mark and its encoded summary.
    pub fn store(self, store: &dyn StateStore) -> Result<(Mark, Bytes), Fault> {
        let Checkpoint { summary, journal, records, .. } = self;
        let encoded = codec::encode(&summary);
        let summary_row = (layout::SUMMARY, Some(&encoded[..]));
        store.commit(&mut journal.sorted().chain(writes_of(&records)).chain([summary_row]))?;
        Ok((summary.mark(), encoded))
    }
}

/// Reads the stored checkpoint, except its rows. `None` if a state fetch left it unfinished.
pub fn restore(store: &dyn View, settings: &Settings) -> Result<Option<(Summary, Records)>, Fault> {
    let summary = match store.get(layout::SUMMARY)? {
        Some(bytes) if *bytes == *FETCHING => return Ok(None),
        Some(bytes) => Summary::decode(&bytes)?,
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
    store.scan(layout::RECORDS, layout::SUMMARY, &mut |key, chunk| {
        records.restore(layout::chunk_expiry(key).expect("the key of a chunk"), chunk);
        true
    })?;
    Ok(Some((summary, records)))
}
