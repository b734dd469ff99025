//! When a home sends a [renewal](crate::exchange): as soon as a loan that must queue behind another to
//! the same host has its other rows in memory.
//!
//! Some of those rows are often cold. Each claim of a drop names a new item's key, and in a large tag
//! only the store knows that the key is new. If such a loan went without a renewal, the host would wait
//! for a round trip while it held the drop's lock. More loans would queue meanwhile, and the drop
//! would never catch up. So the renewal waits for the load.
//!
//! Invariant: no writer is ahead of a renewable loan but the loans that it inherits from. So its other
//! rows do not change before its turn, and a renewal leads to the same loan whenever it is made.

use lockstep_model::{
    Counters, Event,
    slice::{Inherited, LoanId},
};
use smallvec::SmallVec;

use super::{
    Queued, Scheduler, Sent, Task, TaskId,
    locks::{Blocked, Kind},
    perform::Performer,
};

/// Task ids are reused, so this has the task's order too.
type TaskRef = (TaskId, u64);

/// A queued loan whose renewal has yet to be sent.
pub struct Renewable {
    task: TaskRef,
    /// With the earlier loan, and that loan's task.
    inherited: SmallVec<[(Inherited, LoanId, TaskRef); 2]>,
    passes_reader: bool,
}

impl Scheduler {
    /// Renews a loan that has just been queued, if the last writer ahead of it on each of its locks is a
    /// loan of that key to the same host. Readers in between change nothing.
    #[inline]
    pub(super) fn renew(&mut self, id: TaskId, blocked: &[Blocked], counters: &mut Counters) {
        let Queued { task, order, .. } = &self.tasks[id.0];
        let Some(lend) = task.renewable() else { return };
        let written = blocked.iter().filter_map(|it| Some((it.lock, it.last_writer?)));
        let inherited = written.map(|(lock, writer)| {
            let Queued { task: ahead, order, .. } = &self.tasks[writer.0];
            let earlier = ahead.renewable().filter(|earlier| earlier.host == lend.host)?;
            let what = match self.locks.name_of(lock) {
                (Kind::Key, key) => Inherited::Key(key.clone()),
                (Kind::Request, _) if self.keeps_record(ahead, task) => Inherited::Record,
                _ => return None,
            };
            Some((what, ahead.row_set(earlier.loan), (writer, *order)))
        });
        let Some(inherited) = inherited.collect() else { return };
        let passes_reader = blocked.iter().any(|it| it.is_behind_reader);
        self.send_renewal(Renewable { task: (id, *order), inherited, passes_reader }, counters);
    }

    /// Goes on with a renewal whose load has finished, unless the loan's own turn has come.
    pub(super) fn resume_renewal(&mut self, mut renewable: Renewable, counters: &mut Counters) {
        if self.still_queued(renewable.task).is_none_or(|queued| queued.ungranted == 0) {
            return;
        }
        // What a finished loan has left is at home, and the host may have forgotten it.
        renewable.inherited.retain(|(.., earlier)| self.still_queued(*earlier).is_some());
        // The load of a large tag shows only that its keys must be loaded one by one.
        self.prefetch(renewable.task.0);
        counters.count(Event::RenewalAwaitedLoad);
        self.send_renewal(renewable, counters);
    }

    #[inline]
    fn send_renewal(&mut self, renewable: Renewable, counters: &mut Counters) {
        let Queued { task, sent, .. } = &mut self.tasks[renewable.task.0.0];
        let lend = task.renewable().expect("it was when it was queued");
        let inherited = renewable.inherited.iter().map(|(what, loan, _)| (what.clone(), *loan));
        let Performer { state, exchange, outgoing, .. } = &mut self.performer;
        match exchange.send_renewal(task, lend, inherited.collect(), state, outgoing) {
            Ok(true) => {
                *sent = Sent::Renewal;
                counters.count(Event::Renewed);
                counters.add(Event::RenewedPastReader, usize::from(renewable.passes_reader));
            }
            Ok(false) => {}
            Err(load) => self.loads.resume_after(task.payer(), load, renewable),
        }
    }

    fn still_queued(&self, (id, order): TaskRef) -> Option<&Queued> {
        self.tasks.get(id.0).filter(|queued| queued.order == order)
    }

    /// Whether any record of its id that an unfinished task has, or makes, counts for `task` if it does
    /// for the task `ahead` of it.
    fn keeps_record(&self, ahead: &Task, task: &Task) -> bool {
        let (_, oldest) = self.hash_history.sums().open().next().expect("a task is unfinished");
        let lasts = |request| self.performer.state.records.lasts(request, oldest, task.time);
        ahead.receipts_since == task.receipts_since && task.own_request().is_some_and(lasts)
    }
}
