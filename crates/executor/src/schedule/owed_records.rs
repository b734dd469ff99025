//! Counts the idempotency records that stuck tasks are yet to make.
//!
//! Gateways share out the room that a replica reports. A task that waits through an outage makes its record
//! long after its gateway has forgotten it, and would find that room taken. So room is kept for the largest
//! record that each stuck task could leave. Copies of one request leave one record, and count once.

use lockstep_model::{Digest, HashMap, limits, message::RecordRoom, txn::Op};

use super::{
    Task, TaskId,
    task::{Duty, Run},
};

/// An id, and the most that its record can take.
type Owed = (Digest, usize);

#[derive(Default)]
pub struct OwedRecords {
    /// A task's operation may move to disk, and could then not be asked again.
    by_task: HashMap<usize, Owed>,
    /// No count is zero.
    copies: HashMap<Owed, usize>,
    bytes: usize,
}

impl OwedRecords {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, id: TaskId, task: &Task) {
        let Some(owed) = owed_by(task) else { return };
        self.by_task.insert(id.0, owed);
        let copies = self.copies.entry(owed).or_default();
        self.bytes += if *copies == 0 { owed.1 } else { 0 };
        *copies += 1;
    }

    pub fn remove(&mut self, id: TaskId) {
        let Some(owed) = self.by_task.remove(&id.0) else { return };
        let copies = self.copies.get_mut(&owed).expect("it was counted");
        *copies -= 1;
        if *copies == 0 {
            self.copies.remove(&owed);
            self.bytes -= owed.1;
        }
    }
}

fn owed_by(task: &Task) -> Option<Owed> {
    let op = if let Duty::Run(Run { txn, .. }) = &task.duty { Some(&txn.op) } else { None };
    let outcome_bytes = match op {
        Some(Op::LookUp | Op::Recall) => return None,
        Some(Op::Update { .. }) => limits::MESSAGE_BYTES,
        _ => task.allowance().bytes().min(limits::RECORDED_BYTES),
    };
    Some((task.own_request()?, outcome_bytes + RecordRoom::OVERHEAD_BYTES))
}
