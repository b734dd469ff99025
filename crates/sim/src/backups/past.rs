//! What the serial run has done, so that any earlier state and any entry can be checked.

use std::collections::BTreeMap;

use lockstep_model::{
    Amount, Blob, Change, Digest, Epoch, LogTime, Position, Row, Workspace,
    txn::{IdempotencyRecord, Txn},
};

#[derive(Default)]
pub struct Past {
    /// Of every transaction that has made a record, or changed the catalog.
    pub effects: BTreeMap<Position, Effect>,
    /// What each change to a row has replaced, oldest first.
    pub undo: Vec<(Epoch, Change)>,
}

pub struct Effect {
    pub txn: Txn,
    pub wall_ms: u64,
    pub time: LogTime,
    pub record: Option<IdempotencyRecord>,
    /// `None` if they were too many, since a replica then stops gathering them.
    pub given: Option<Vec<Row>>,
    pub changes: Vec<Change>,
    pub deposits: Vec<(Blob, Amount)>,
    pub seed: Option<Digest>,
}

impl Effect {
    /// Of a transaction that is about to run.
    pub fn begin(txn: &Txn, (wall_ms, time): (u64, LogTime), workspace: &Workspace) -> Effect {
        let given = (!workspace.overfull()).then(|| workspace.rows());
        let (record, changes, deposits, seed) = Default::default();
        Effect { txn: txn.clone(), wall_ms, time, record, given, changes, deposits, seed }
    }

    pub fn end(self, record: &IdempotencyRecord, workspace: &mut Workspace) -> Effect {
        Effect {
            record: Some(record.clone()),
            changes: workspace.take_changes(),
            deposits: workspace.deposits().map(|(key, amount)| (key.clone(), amount)).collect(),
            seed: workspace.surroundings.used_seed(),
            ..self
        }
    }
}

impl Past {
    /// The rows after `epoch`, given the present ones.
    pub fn rows_at(&self, epoch: Epoch, mut rows: BTreeMap<Blob, Blob>) -> BTreeMap<Blob, Blob> {
        for (_, (key, old)) in self.undo.iter().rev().take_while(|(at, _)| *at > epoch) {
            match old {
                Some(old) => rows.insert(key.clone(), old.clone()),
                None => rows.remove(key),
            };
        }
        rows
    }
}
