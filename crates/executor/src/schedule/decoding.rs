//! Turns a slice into tasks, a few at a time, just before their turn.
//!
//! A task is large, and a call has two vectors. So each task is decoded over one that has finished, and
//! stays in that box from its admission to its end. Running or queueing it then takes no allocation,
//! and no copy.

use std::collections::VecDeque;

use bytes::Buf;
use lockstep_model::{
    Epoch, LaneId, LogTime, NodeId, Zone, codec,
    log::{BatchId, LocalSection, Section},
    slice::{Borrowing, Envelope, HostedReader, Lend, Slice},
    streak::Streak,
    txn::{Op, ReadWriteSet, Txn},
};

use super::task::{Duty, Run, Task};
use crate::prefetch::Burst;

pub const ENCODED: &str = "a sequencer encoded this";

/// Enough for an epoch of a drop. They take about a kilobyte each, which no budget counts.
const MAX_SPARES: usize = 2048;
/// How many are fetched into the processor's cache together.
const WARM_SPARES: usize = 8;
const MAX_SPARE_ACCESSES: usize = 8;

/// Finished tasks, kept for their memory.
#[derive(Default)]
#[expect(clippy::vec_box, reason = "the boxes are what is kept")]
pub struct Spares {
    runs: Vec<Box<Task>>,
    lends: Vec<Box<Task>>,
}

/// What all the tasks of one slice share.
#[derive(Clone, Copy, Default)]
pub struct Moment {
    epoch: Epoch,
    time: LogTime,
    receipts_since: LogTime,
    salt: u32,
    wall_ms: u64,
    clocks_disagree: bool,
}

/// The local transactions of a slice that have yet to be decoded.
#[derive(Clone, Default)]
pub struct Locals {
    moment: Moment,
    /// What is left of the section that has been begun, and the envelope of the first of that.
    begun: Option<(Envelope, Section)>,
    sections: VecDeque<(Envelope, LocalSection)>,
}

impl Moment {
    pub fn of(slice: &Slice) -> Moment {
        let Slice { epoch, time, receipts_since, salt, wall_ms, clocks_disagree, .. } = *slice;
        Moment { epoch, time, receipts_since, salt, wall_ms, clocks_disagree }
    }

    /// The last of these spares as a task of this slice, or else a new one.
    #[inline]
    #[expect(clippy::vec_box, reason = "the boxes are what is kept")]
    fn reuse(self, spares: &mut Vec<Box<Task>>, new: impl FnOnce() -> Duty) -> Box<Task> {
        if spares.len().is_multiple_of(WARM_SPARES) {
            let (mut burst, mut next) = (Burst::new(), spares.rchunks(WARM_SPARES));
            next.next().into_iter().flatten().for_each(|task| task.add_vectors_to(&mut burst));
            next.next().into_iter().flatten().for_each(|task| burst.add(&**task));
            burst.fetch();
        }
        let Some(mut task) = spares.pop() else { return Box::new(self.task(new())) };
        let Task { epoch, time, receipts_since, salt, wall_ms, clocks_disagree, duty: _ } =
            &mut *task;
        Moment {
            epoch: *epoch,
            time: *time,
            receipts_since: *receipts_since,
            salt: *salt,
            wall_ms: *wall_ms,
            clocks_disagree: *clocks_disagree,
        } = self;
        task
    }

    #[cold]
    fn task(self, duty: Duty) -> Task {
        let Moment { epoch, time, receipts_since, salt, wall_ms, clocks_disagree } = self;
        Task { epoch, time, receipts_since, salt, wall_ms, clocks_disagree, duty }
    }
}

impl Spares {
    /// Takes a task that has finished.
    #[inline]
    pub fn keep(&mut self, mut task: Box<Task>) {
        match &mut task.duty {
            Duty::Run(run) if self.runs.len() < MAX_SPARES => {
                run.txn.clear();
                run.borrowing = Borrowing::default();
                self.runs.push(task);
            }
            Duty::Lend(lend)
                if self.lends.len() < MAX_SPARES
                    && lend.accesses.capacity() <= MAX_SPARE_ACCESSES
                    && lend.portions.is_empty() =>
            {
                lend.accesses.clear();
                self.lends.push(task);
            }
            _ => {}
        }
    }

    /// Gives a round's next loan, or after those its next hosted transaction, unless that is in a streak.
    #[inline]
    pub fn decode_of_round(
        &mut self,
        moment: Moment,
        lends: &mut &[u8],
        hosted: &mut HostedReader,
    ) -> Option<Box<Task>> {
        if !lends.is_empty() {
            return Some(self.decode_lend(moment, lends));
        }
        (!hosted.is_at_stop()).then(|| self.decode(moment, |it| hosted.take(it).expect(ENCODED)))
    }

    #[inline]
    pub fn decode_member(&mut self, moment: Moment, streak: &mut Streak) -> Option<Box<Task>> {
        let mut task = (streak.count() > 0).then(|| self.blank_run(moment))?;
        let Duty::Run(run) = &mut task.duty else { unreachable!("it was chosen or made as one") };
        let member = streak.first(&mut run.borrowing);
        run.envelope = member.envelope;
        run.txn.decode_over(member.txn).expect(ENCODED);
        streak.advance(member.length, &run.borrowing);
        Some(task)
    }

    #[inline]
    fn decode_lend(&mut self, moment: Moment, bytes: &mut &[u8]) -> Box<Task> {
        let mut task = moment.reuse(&mut self.lends, || Duty::Lend(Lend::default()));
        let Duty::Lend(lend) = &mut task.duty else { unreachable!("it was chosen or made as one") };
        lend.take_over(bytes).expect(ENCODED);
        task
    }

    /// A task for a transaction to be decoded over.
    #[inline]
    pub fn blank_run(&mut self, moment: Moment) -> Box<Task> {
        moment.reuse(&mut self.runs, || {
            let batch =
                BatchId { origin: NodeId::Sequencer(LaneId(0), Zone(0)), boot: 0, number: 0 };
            let envelope = Envelope { index: 0, batch, ordinal: 0, expired: false };
            let (borrowing, stored_arguments) = Default::default();
            let txn = Txn::internal(ReadWriteSet::default(), Op::Read);
            Duty::Run(Run { envelope, borrowing, txn, stored_arguments })
        })
    }

    /// `read` gives the encoded transaction, and fills in its borrowing if it has one.
    #[inline]
    fn decode<'a>(
        &mut self,
        moment: Moment,
        read: impl FnOnce(&mut Borrowing) -> (Envelope, &'a [u8]),
    ) -> Box<Task> {
        let mut task = self.blank_run(moment);
        let Duty::Run(run) = &mut task.duty else { unreachable!("it was chosen or made as one") };
        assert!(run.stored_arguments.is_none(), "a task finishes only with its arguments");
        let txn;
        (run.envelope, txn) = read(&mut run.borrowing);
        run.txn.decode_over(txn).expect(ENCODED);
        task
    }
}

impl Locals {
    pub fn of(slice: &Slice) -> Locals {
        let sections = slice.locals.iter().filter(|(_, section)| section.count > 0).cloned();
        Locals { moment: Moment::of(slice), begun: None, sections: sections.collect() }
    }

    /// `None` if none is left.
    pub fn time(&self) -> Option<LogTime> {
        (self.begun.is_some() || !self.sections.is_empty()).then_some(self.moment.time)
    }

    pub fn left(&self) -> usize {
        let begun = self.begun.iter().map(|(_, section)| section.count);
        self.sections.iter().map(|(_, section)| section.count).chain(begun).sum::<u32>() as usize
    }

    #[inline]
    pub fn next(&mut self, spares: &mut Spares) -> Option<Box<Task>> {
        if self.begun.is_none() {
            self.begun =
                self.sections.pop_front().map(|(first, section)| (first, section.unpack()));
        }
        let (envelope, section) = self.begun.as_mut()?;
        let mut rest = &section.txns[..];
        let length = codec::take::<&[u8]>(&mut rest).expect(ENCODED).len();
        // Short strings are read more quickly if other bytes follow them.
        let txn = &section.txns[section.txns.len() - rest.len() - length..];
        let task = spares.decode(self.moment, |_| (*envelope, txn));
        section.txns.advance(section.txns.len() - rest.len());
        (*envelope, section.count) = (envelope.plus(1), section.count - 1);
        self.begun.take_if(|(_, section)| section.count == 0);
        Some(task)
    }

    /// All that are left, for a checkpoint.
    pub fn tasks(&self) -> impl Iterator<Item = Task> {
        let mut left = self.clone();
        std::iter::from_fn(move || left.next(&mut Spares::default()).map(|task| *task))
    }
}
