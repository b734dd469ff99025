//! The slices that one partition may still ask for.
//!
//! The buffer is only in memory. After a restart the slices are assembled again from the log, so
//! the log must be kept for as long as they are. A partition that is down would therefore fill
//! every lane's disk. But little is ordered for a partition while it is down, so its lane *copies
//! forward* its slices: it writes them again at the head of the log, which lets the rest be
//! trimmed. One such copy is a *pass*, and may take several entries. If the lane itself is down,
//! its deputy writes it.
//!
//! Invariants: the buffer holds every assembled slice after its `base`, in the order of their
//! epochs. A pass counts only once all its entries have been assembled.

use std::collections::{BTreeMap, VecDeque};

use lockstep_model::{
    Epoch, Event, LaneId, PartitionId, Reclaim, Time, log::CopyForward, slice::Slice,
};

use crate::context::Context;

#[derive(Default)]
pub struct SliceBuffer {
    /// Every slice after this epoch that has been assembled, and is not empty, is here.
    base: Epoch,
    slices: VecDeque<Slice>,
    bytes: usize,
    /// The slices up to here are in a copy-forward that an epoch covers.
    copied_forward: Epoch,
    /// The entries so far of each pass that was seen from its first, by the lane that writes it.
    /// A lane and its deputy may both be writing one.
    incoming: BTreeMap<LaneId, CopyForward>,
}

/// A copy-forward that is being written.
pub struct Pass {
    pub term: u64,
    pub partition: PartitionId,
    pub through: Epoch,
    after: Epoch,
    /// What is left to write, until the last entry has been.
    slices: Option<VecDeque<Slice>>,
    bytes_left: usize,
    written_at: Option<Time>,
}

impl SliceBuffer {
    pub fn after(base: Epoch) -> SliceBuffer {
        SliceBuffer { base, ..SliceBuffer::default() }
    }

    pub fn base(&self) -> Epoch {
        self.base
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The epoch up to which slices must go if at most `bytes` are to stay.
    pub fn horizon(&self, bytes: usize) -> Option<Epoch> {
        Reclaim::horizon(self.slices.iter().rev().map(|slice| (slice.epoch, slice.bytes())), bytes)
    }

    pub fn copied_forward(&self) -> Epoch {
        self.copied_forward
    }

    pub fn push(&mut self, slice: Slice) {
        let newest = self.slices.back().map(|last| last.epoch);
        assert!(newest < Some(slice.epoch), "the slice of epoch {} is out of order", slice.epoch);
        if slice.epoch > self.base {
            self.bytes += slice.bytes();
            self.slices.push_back(slice);
        }
    }

    pub fn since(&self, epoch: Epoch) -> impl Iterator<Item = &Slice> {
        // Nearly every reader is at the end, and a search of thousands of slices would miss the cache.
        let end = self.slices.len();
        let start = match self.slices.iter().rev().take(32).position(|s| s.epoch <= epoch) {
            Some(newer) => end - newer,
            None => self.slices.partition_point(|s| s.epoch <= epoch),
        };
        self.slices.range(start..)
    }

    pub fn trim(&mut self, through: Epoch) {
        self.base = self.base.max(through);
        while let Some(slice) = self.slices.pop_front_if(|slice| slice.epoch <= through) {
            self.bytes -= slice.bytes();
        }
        // A deputy abandons its pass when the ward returns.
        self.incoming.retain(|_, pass| pass.through >= through);
    }

    pub fn start_pass(&self, partition: PartitionId, through: Epoch, term: u64) -> Pass {
        Pass {
            term,
            partition,
            through,
            after: self.base,
            slices: Some(self.slices.clone()),
            bytes_left: self.bytes,
            written_at: None,
        }
    }

    /// Takes in an assembled entry of a copy-forward. The last one fills in what a restart has
    /// lost.
    pub fn take_in(&mut self, writer: LaneId, entry: CopyForward, context: &mut Context) {
        let is_last = entry.last;
        if entry.first {
            self.incoming.insert(writer, entry);
        } else if let Some(pass) = self.incoming.get_mut(&writer) {
            assert_eq!((pass.after, pass.through), (entry.after, entry.through), "two passes mix");
            pass.slices.extend(entry.slices);
        }
        let Some(copy_forward) = is_last.then(|| self.incoming.remove(&writer)).flatten() else {
            return;
        };
        self.copied_forward = self.copied_forward.max(copy_forward.through);
        if copy_forward.after < self.base && self.base <= copy_forward.through {
            context.counters.count(Event::CopyForwardRestored);
            let dispatcher = context.placement.dispatcher_of(copy_forward.partition);
            let is_handed_back = dispatcher == context.lane && writer != dispatcher;
            context.counters.add(Event::DeputyCopyForwardRestored, usize::from(is_handed_back));
            for slice in
                copy_forward.slices.into_iter().rev().filter(|slice| slice.epoch <= self.base)
            {
                self.bytes += slice.bytes();
                self.slices.push_front(slice);
            }
            self.base = copy_forward.after;
        }
    }
}

impl Pass {
    pub fn bytes_left(&self) -> usize {
        self.bytes_left
    }

    pub fn next_entry(&mut self, context: &mut Context) -> Option<CopyForward> {
        let left = self.slices.as_mut()?;
        let entry_bytes = context.tuning.sequencer.dispatch.copy_forward_entry_bytes;
        let interval = context.tuning.sequencer.dispatch.copy_forward_interval;
        if self.written_at.is_some_and(|at| !context.is_due(at + interval)) {
            return None;
        }
        let (mut slices, mut bytes) = (Vec::new(), 0);
        while let Some(slice) = left.pop_front_if(|_| bytes < entry_bytes) {
            bytes += slice.bytes();
            slices.push(slice);
        }
        self.bytes_left -= bytes;
        let first = self.written_at.replace(context.now).is_none();
        let last = self.slices.take_if(|left| left.is_empty()).is_some();
        context.wake_by(context.now + interval);
        Some(CopyForward {
            partition: self.partition,
            after: self.after,
            through: self.through,
            first,
            last,
            slices,
        })
    }
}
