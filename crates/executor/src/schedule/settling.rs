//! Completes a checkpoint to the exact state after its last epoch, while later epochs run.
//!
//! A checkpoint has nothing of later epochs, and lacks only the writes of its unfinished tasks. So those are
//! noted as the tasks finish. The epoch has *settled* once it is complete.
//!
//! Invariant: no value that is noted depends on a later epoch. Locks see to that, and no later
//! [deposit](super::deposits) joins a sum of the epochs up to this one.

use lockstep_model::Epoch;

use super::Scheduler;
use crate::bulk::LateWrites;

pub struct Settling {
    epoch: Epoch,
    writes: LateWrites,
}

impl Scheduler {
    /// Whether all that unfinished tasks will do to the partition's state is to write rows and records. A change to
    /// the catalog does more, and so does the adoption of slots. In a quiet spell, rows have deposits of later epochs.
    pub fn can_settle(&self) -> bool {
        !self.hash_history.is_ahead()
            && self.move_tasks.locks_none()
            && self.locals.tasks().all(|task| !task.is_on_catalog())
    }

    /// To be called as a checkpoint is taken.
    pub fn begin_settling(&mut self) {
        let epoch = self.frontier.admitted.epoch;
        self.set_settling(Some(Settling { epoch, writes: LateWrites::default() }));
    }

    /// The writes are whole if the epoch is complete.
    pub fn end_settling(&mut self) -> LateWrites {
        self.set_settling(None).expect("it has begun").writes
    }

    fn set_settling(&mut self, settling: Option<Settling>) -> Option<Settling> {
        let state = &mut self.performer.state;
        state.cache.hashes.watch.is_for_snapshot = settling.is_some();
        state.records.watch.is_for_snapshot = settling.is_some();
        std::mem::replace(&mut self.settling, settling)
    }

    pub fn settling_bytes(&self) -> usize {
        self.settling.as_ref().map_or(0, |it| it.writes.bytes())
    }

    /// Takes in the writes of the tasks of `epoch` that have just finished.
    #[inline]
    pub(super) fn note_for_settling(&mut self, epoch: Epoch) {
        if let Some(settling) = self.settling.as_mut().filter(|it| epoch <= it.epoch) {
            let state = &self.performer.state;
            let (rows, records) = (&state.cache.hashes.watch.seen, &state.records.watch.seen);
            settling.writes.add(rows, records, &self.move_tasks.settings);
        }
    }

    /// An amount of a later epoch may join no sum before this one.
    pub(super) fn settling_barrier(&self) -> Epoch {
        self.settling.as_ref().map_or(Epoch(0), |it| it.epoch.next())
    }
}
