//! Turns a slice into tasks, a few at a time, just before their turn.
//!
//! Most transactions run at once and are never queued. So each is decoded into a *buffer*, over the one
//! before it, and runs there without an allocation. Only a task that must wait is moved out.

use std::collections::VecDeque;

use bytes::Buf;
use lockstep_model::{
    Epoch, LaneId, LogTime, NodeId, Zone, codec,
    log::{BatchId, Section},
    slice::{Borrowing, Envelope, Lend, Round, Slice},
    txn::{Op, ReadWriteSet, Txn},
};

use super::task::{Duty, Run, Task};

const ENCODED: &str = "a sequencer encoded this";

/// A place for one task, which keeps its buffers for the next.
pub struct TaskBuffer(pub Task);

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

/// Fills a buffer with the slice's next loan or hosted transaction, and says whether one was left. They take
/// their locks in this order, and before the slice's [`Locals`].
pub fn cross_partition(slice: &Slice) -> impl FnMut(&mut TaskBuffer) -> bool {
    let moment = Moment::of(slice);
    let mut items = slice.rounds.iter().flat_map(|Round { lends, hosted }| {
        lends.iter().map(CrossPartition::Lend).chain(hosted.iter().map(CrossPartition::Hosted))
    });
    move |buffer| {
        match items.next() {
            Some(CrossPartition::Lend(lend)) => buffer.0 = moment.task(Duty::Lend(lend)),
            Some(CrossPartition::Hosted((envelope, borrowing, txn))) => {
                buffer.fill(moment, envelope, txn).borrowing = borrowing
            }
            None => return false,
        }
        true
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

impl Default for TaskBuffer {
    #[inline]
    fn default() -> TaskBuffer {
        let batch = BatchId { origin: NodeId::Sequencer(LaneId(0), Zone(0)), boot: 0, number: 0 };
        TaskBuffer(Moment::default().task(Duty::Run(Run {
            envelope: Envelope { index: 0, batch, ordinal: 0, expired: false },
            borrowing: Borrowing::default(),
            txn: Txn::internal(ReadWriteSet::default(), Op::Read),
            stored_arguments: None,
        })))
    }
}

impl TaskBuffer {
    /// The buffer is new, or has been [cleared](TaskBuffer::clear).
    #[inline]
    fn fill(&mut self, moment: Moment, envelope: Envelope, txn: &[u8]) -> &mut Run {
        let Task { epoch, time, receipts_since, wall_ms, duty } = &mut self.0;
        Moment { epoch: *epoch, time: *time, receipts_since: *receipts_since, wall_ms: *wall_ms } =
            moment;
        let Duty::Run(run) = duty else { unreachable!("a loan leaves a new buffer behind") };
        run.envelope = envelope;
        run.txn.decode_over(txn).expect(ENCODED);
        run
    }

    /// Forgets a task that has finished.
    #[inline]
    pub fn clear(&mut self) {
        let Duty::Run(run) = &mut self.0.duty else { return *self = TaskBuffer::default() };
        run.txn.clear();
        run.borrowing = Borrowing::default();
    }

    /// Moves out a task that must wait.
    #[inline]
    pub fn take(&mut self) -> Task {
        if let Duty::Run(run) = &mut self.0.duty {
            run.txn.shrink_to_fit();
        }
        std::mem::take(self).0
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

    /// Fills a buffer with the next transaction, and says whether one was left.
    #[inline]
    pub fn next(&mut self, buffer: &mut TaskBuffer) -> bool {
        let Some((envelope, section)) = self.sections.front_mut() else { return false };
        let mut rest = &section.txns[..];
        buffer.fill(self.moment, *envelope, codec::take(&mut rest).expect(ENCODED));
        section.txns.advance(section.txns.len() - rest.len());
        (*envelope, section.count) = (envelope.plus(1), section.count - 1);
        self.sections.pop_front_if(|(_, section)| section.count == 0);
        true
    }

    /// All that are left, for a checkpoint.
    pub fn tasks(&self) -> impl Iterator<Item = Task> {
        let (mut left, mut buffer) = (self.clone(), TaskBuffer::default());
        std::iter::from_fn(move || left.next(&mut buffer).then(|| buffer.take()))
    }
}
