//! Turns a slice into tasks, a few at a time, just before their turn.
//!
//! A task is large, and a call has two vectors. So each task is decoded over one that has finished, and
//! stays in that box from its admission to its end. Running or queueing it then takes no allocation,
//! and no copy.

use std::collections::VecDeque;

use bytes::Buf;
use lockstep_model::{
    Epoch, LogTime, codec,
    log::Section,
    slice::{Borrowing, Envelope, Lend, Round, Slice},
    txn::{Op, ReadWriteSet, Txn},
};

use super::task::{Duty, Run, Task};
use crate::prefetch::prefetch;

const ENCODED: &str = "a sequencer encoded this";

/// Enough for an epoch of a drop. They take about a kilobyte each, which no budget counts.
const MAX_SPARES: usize = 2048;

/// Finished tasks, kept for their memory.
#[derive(Default)]
#[expect(clippy::vec_box, reason = "the boxes are what is kept")]
pub struct Spares(Vec<Box<Task>>);

/// What all the tasks of one slice share.
#[derive(Clone, Copy, Default)]
struct Moment {
    epoch: Epoch,
    time: LogTime,
    receipts_since: LogTime,
    wall_ms: u64,
}

/// The local transactions of a slice that have yet to be decoded.
#[derive(Clone, Default)]
pub struct Locals {
    moment: Moment,
    /// What is left of each section, and the envelope of the first of that.
    sections: VecDeque<(Envelope, Section)>,
}

enum CrossPartition<'a> {
    Lend(Lend),
    Hosted((Envelope, Borrowing, &'a [u8])),
}

/// Gives the slice's loans and hosted transactions. They take their locks in this order, and before the
/// slice's [`Locals`].
pub fn cross_partition(slice: &Slice) -> impl FnMut(&mut Spares) -> Option<Box<Task>> {
    let moment = Moment::of(slice);
    let mut items = slice.rounds.iter().flat_map(|Round { lends, hosted }| {
        lends.iter().map(CrossPartition::Lend).chain(hosted.iter().map(CrossPartition::Hosted))
    });
    move |spares| {
        Some(match items.next()? {
            CrossPartition::Lend(lend) => spares.place(moment.task(Duty::Lend(lend))),
            CrossPartition::Hosted((envelope, borrowing, txn)) => {
                spares.decode(moment, envelope, borrowing, txn)
            }
        })
    }
}

impl Moment {
    fn of(slice: &Slice) -> Moment {
        let Slice { epoch, time, receipts_since, wall_ms, .. } = *slice;
        Moment { epoch, time, receipts_since, wall_ms }
    }

    #[inline]
    fn task(self, duty: Duty) -> Task {
        let Moment { epoch, time, receipts_since, wall_ms } = self;
        Task { epoch, time, receipts_since, wall_ms, duty }
    }
}

impl Spares {
    /// Takes a task that has finished.
    #[inline]
    pub fn keep(&mut self, mut task: Box<Task>) {
        match &mut task.duty {
            _ if self.0.len() == MAX_SPARES => return,
            Duty::Run(run) => {
                run.txn.clear();
                run.borrowing = Borrowing::default();
            }
            Duty::Lend(lend) => (lend.accesses, lend.portions) = Default::default(),
            Duty::Deposit(_) | Duty::Move(_) => return,
        }
        self.0.push(task);
    }

    #[inline]
    fn place(&mut self, task: Task) -> Box<Task> {
        let Some(mut spare) = self.0.pop() else { return Box::new(task) };
        *spare = task;
        spare
    }

    #[inline]
    fn decode(
        &mut self,
        moment: Moment,
        envelope: Envelope,
        borrowing: Borrowing,
        txn: &[u8],
    ) -> Box<Task> {
        if let [.., next_but_one, _, _] = &self.0[..] {
            prefetch(&**next_but_one);
        }
        let mut task = self.0.pop_if(|it| matches!(it.duty, Duty::Run(_))).unwrap_or_else(|| {
            let (borrowing, stored_arguments) = Default::default();
            let txn = Txn::internal(ReadWriteSet::default(), Op::Read);
            self.place(moment.task(Duty::Run(Run { envelope, borrowing, txn, stored_arguments })))
        });
        let Task { epoch, time, receipts_since, wall_ms, duty } = &mut *task;
        Moment { epoch: *epoch, time: *time, receipts_since: *receipts_since, wall_ms: *wall_ms } =
            moment;
        let Duty::Run(run) = duty else { unreachable!("it was chosen or made as one") };
        assert!(run.stored_arguments.is_none(), "a task finishes only with its arguments");
        (run.envelope, run.borrowing) = (envelope, borrowing);
        run.txn.decode_over(txn).expect(ENCODED);
        task
    }
}

impl Locals {
    pub fn of(slice: &Slice) -> Locals {
        let sections = slice.locals.iter().filter(|(_, section)| section.count > 0).cloned();
        Locals { moment: Moment::of(slice), sections: sections.collect() }
    }

    /// `None` if none is left.
    pub fn time(&self) -> Option<LogTime> {
        (!self.sections.is_empty()).then_some(self.moment.time)
    }

    pub fn left(&self) -> usize {
        self.sections.iter().map(|(_, section)| section.count as usize).sum()
    }

    #[inline]
    pub fn next(&mut self, spares: &mut Spares) -> Option<Box<Task>> {
        let (envelope, section) = self.sections.front_mut()?;
        let mut rest = &section.txns[..];
        let txn = codec::take(&mut rest).expect(ENCODED);
        let task = spares.decode(self.moment, *envelope, Borrowing::default(), txn);
        section.txns.advance(section.txns.len() - rest.len());
        (*envelope, section.count) = (envelope.plus(1), section.count - 1);
        self.sections.pop_front_if(|(_, section)| section.count == 0);
        Some(task)
    }

    /// All that are left, for a checkpoint.
    pub fn tasks(&self) -> impl Iterator<Item = Task> {
        let mut left = self.clone();
        std::iter::from_fn(move || left.next(&mut Spares::default()).map(|task| *task))
    }
}
