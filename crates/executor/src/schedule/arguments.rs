//! Keeps the arguments of stuck transactions on disk.
//!
//! A transaction that waits for a dead partition stays queued until that partition is back, and its
//! arguments can be megabytes long. A few such transactions would fill the memory for tasks, and
//! the replica would then admit nothing. But a waiting task needs only its keys, which are its
//! locks. So once the arguments of [stuck](super::stuck) tasks take a quarter of that memory, a
//! checkpoint stores them under keys of their own and the tasks give them up. A task reads its
//! arguments back when it has its locks and its loans. If it must then wait for another partition
//! after all, it can give them up again.
//!
//! Invariants:
//!
//! - A checkpoint holds the stored arguments of exactly those of its tasks that have given theirs
//!   up. So a restart and a state transfer need to know nothing of this.
//! - Arguments are read back for one task at a time, and only once their checkpoint is stored.

use std::collections::VecDeque;

use bytes::Bytes;
use lockstep_model::{
    Blob, Position, codec, limits,
    message::fingerprint,
    store::{Fault, View},
    txn::Op,
};
use serde::{Deserialize, Serialize};

use super::{Queued, Scheduler, TaskId, task::Duty};
use crate::state::layout;

/// Smaller arguments take no more memory than the locks of a trade.
pub const MIN_STORED_BYTES: usize = 1024;

#[derive(Default)]
pub struct Arguments {
    /// Of the stuck tasks that could give theirs up.
    pub storable_bytes: usize,
    /// Read back since the last checkpoint, so the next deletes them.
    obsolete: Vec<StoredArguments>,
    /// Tasks that lack nothing else.
    wanted: VecDeque<TaskId>,
    is_storing: bool,
    is_loading: bool,
}

/// Stands in a task for the operation that it has given up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoredArguments {
    position: Position,
    bytes: usize,
    fingerprint: u64,
}

/// What one checkpoint does to the stored arguments.
#[derive(Default)]
pub struct ArgumentChanges {
    added: Vec<(StoredArguments, Bytes)>,
    deleted: Vec<StoredArguments>,
}

impl StoredArguments {
    /// A state transfer copies the parts as it does rows, so none is larger than a row may be.
    fn keys(self) -> impl Iterator<Item = Blob> {
        let parts = 0..self.bytes.div_ceil(limits::VALUE_BYTES);
        parts.map(move |part| layout::argument_key(self.position, part))
    }

    pub fn load(self, store: &dyn View) -> Result<Op, Fault> {
        let mut encoded = Vec::with_capacity(self.bytes);
        for key in self.keys() {
            encoded.extend_from_slice(&store.get(&key)?.unwrap_or_default());
        }
        if fingerprint(&encoded) != self.fingerprint {
            return Err(Fault::Corrupt(format!("the stored arguments of {:?}", self.position)));
        }
        Ok(codec::decode(&encoded).expect("a replica encoded this"))
    }
}

impl ArgumentChanges {
    pub fn added(&self) -> usize {
        self.added.len()
    }

    /// In key order.
    pub fn writes(&self) -> Vec<(Blob, Option<&[u8]>)> {
        let added = (self.added.iter())
            .flat_map(|(stored, op)| stored.keys().zip(op.chunks(limits::VALUE_BYTES).map(Some)));
        let deleted = self.deleted.iter().flat_map(|stored| stored.keys().map(|key| (key, None)));
        let mut writes: Vec<_> = added.chain(deleted).collect();
        writes.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        writes
    }
}

impl Arguments {
    /// Counts the memory that a stuck task would free by giving up its arguments.
    pub(super) fn count_as_storable(&mut self, queued: &mut Queued) {
        let bytes = queued.task.argument_bytes();
        if bytes >= MIN_STORED_BYTES && queued.storable_bytes == 0 {
            queued.storable_bytes = bytes;
            self.storable_bytes += bytes;
        }
    }
}

impl Scheduler {
    /// Whether the next checkpoint should be taken now, to store arguments.
    pub fn has_arguments_to_store(&self) -> bool {
        self.arguments.storable_bytes > self.memory.task_bytes / 4
    }

    /// To be called as a checkpoint is taken, before its summary.
    pub fn take_argument_changes(&mut self) -> ArgumentChanges {
        let (mut added, mut deleted) = (Vec::new(), std::mem::take(&mut self.arguments.obsolete));
        if self.has_arguments_to_store() {
            for (_, queued) in self.tasks.iter_mut().filter(|(_, it)| it.storable_bytes > 0) {
                let Duty::Run(run) = &mut queued.task.duty else { unreachable!("a loan has none") };
                let position = Position { epoch: queued.task.epoch, index: run.envelope.index };
                let op = codec::encode(&std::mem::replace(&mut run.txn.op, Op::Read));
                let stored =
                    StoredArguments { position, bytes: op.len(), fingerprint: fingerprint(&op) };
                run.stored_arguments = Some(Box::new(stored));
                added.push((stored, op));
                // They may have been read back since the last checkpoint.
                deleted.retain(|it| it.position != position);
                let freed = std::mem::take(&mut queued.storable_bytes);
                queued.bytes -= freed;
                self.backlog.bytes -= freed;
                self.arguments.storable_bytes -= freed;
            }
        }
        self.arguments.is_storing = !added.is_empty();
        ArgumentChanges { added, deleted }
    }

    /// Notes that the last checkpoint has been stored.
    pub fn arguments_stored(&mut self) {
        self.arguments.is_storing = false;
    }

    /// Notes that a task waits for another partition. It may have read its arguments back.
    #[inline]
    pub(super) fn let_arguments_be_stored(&mut self, id: TaskId) {
        let queued = &mut self.tasks[id.0];
        if queued.stuck {
            self.arguments.count_as_storable(queued);
        }
    }

    pub(super) fn request_arguments(&mut self, id: TaskId) {
        self.arguments.wanted.push_back(id);
    }

    /// The arguments to read back now, if any.
    pub fn take_argument_load(&mut self) -> Option<(TaskId, StoredArguments)> {
        let can_start = self.has_room() && !self.arguments.is_storing && !self.arguments.is_loading;
        let id = self.arguments.wanted.pop_front_if(|_| can_start)?;
        self.arguments.is_loading = true;
        let Duty::Run(run) = &self.tasks[id.0].task.duty else { unreachable!("a loan has none") };
        Some((id, **run.stored_arguments.as_ref().expect("the task asked for them")))
    }

    pub fn arguments_loaded(&mut self, id: TaskId, op: Op) {
        let queued = &mut self.tasks[id.0];
        let Duty::Run(run) = &mut queued.task.duty else { unreachable!("a loan has none") };
        run.txn.op = op;
        self.arguments
            .obsolete
            .push(*run.stored_arguments.take().expect("the task asked for them"));
        self.arguments.is_loading = false;
        let bytes = queued.task.argument_bytes();
        queued.bytes += bytes;
        self.backlog.bytes += bytes;
        self.ready.push_front(id);
    }
}
