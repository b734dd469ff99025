//! The slices and row sets that a replica has taken in, kept for a sibling that is behind.
//!
//! Sequencers and lenders keep these *inputs* in memory, and must [give way](lockstep_model::Reclaim)
//! before any caller is refused. Under a heavy load that can be after a fraction of a second, which
//! is too short for a state transfer, and even for a sound replica that has had a hiccup. But no
//! watermark passes an input until two replicas have used it. So those two keep it for the third,
//! which then replays from their *archives* at its own pace.
//!
//! Inputs are gathered in segments. Usually the siblings report within a moment that they have got
//! past a segment, and it is dropped without ever having left memory. Otherwise it moves to the
//! store, outside the checkpoint.
//!
//! An archive holds up nothing. It drops what is still needed if its sibling falls silent, if the
//! disk is too slow, or once its share of the disk is full. A restart empties it. The sibling then
//! has to fetch a newer state.
//!
//! Invariant: the archive holds every input that the replica has taken in for the epochs after
//! `dropped`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use lockstep_model::{
    Epoch, Event, NodeId,
    codec::{self, Raw},
    message::{Message, Slices},
    slice::LoanId,
    store::{Fault, StateStore},
};
use serde::Serialize;

use super::retrieval::{Input, Place, Query, Retrieval, Span};
use crate::{
    context::Context,
    job::Work,
    state::{checksum, layout},
};

/// Further queries are dropped, and asked again.
const MAX_QUERIES: usize = 64;

#[derive(Default)]
pub struct Archive {
    dropped: Epoch,
    /// Oldest first.
    sealed: VecDeque<Segment>,
    /// A run of ([`Input`], its encoding).
    open: Vec<u8>,
    open_span: Span,
    /// Of the sealed segments, and of those of them that have no slot.
    bytes: usize,
    unstored_bytes: usize,
    /// Slots are used again, lowest first, since the store is slow to give back deleted space.
    slots: u32,
    free_slots: BTreeSet<u32>,
    /// The free slots that still hold a segment.
    stale_slots: BTreeSet<u32>,
    /// Where this run began, until a job has been started that deletes what an earlier run has left.
    uncleared_at: Option<Epoch>,
    is_storing: bool,
    is_retrieving: bool,
    queries: Vec<(NodeId, Query)>,
}

struct Segment {
    span: Span,
    bytes: usize,
    /// Until it has been stored.
    inputs: Option<Bytes>,
    slot: Option<u32>,
}

/// The job that stores and deletes segments.
pub struct Shelving {
    clears: bool,
    slots: BTreeMap<u32, Option<Bytes>>,
}

impl Archive {
    pub fn after(dropped: Epoch) -> Archive {
        Archive { dropped, uncleared_at: Some(dropped), ..Archive::default() }
    }

    pub fn dropped(&self) -> Epoch {
        self.dropped
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.open.len()
    }

    pub fn keep_feed(&mut self, feed: &Slices) {
        // Its length and then its encoding is how a [`Raw`] is encoded.
        self.keep(Input::Feed(feed.through.epoch), (codec::encoded_len(feed), feed));
    }

    /// Takes a run of ([`LoanId`], raw row set).
    pub fn keep_row_sets(&mut self, run: &[u8]) {
        for (id, row_set) in codec::each::<(LoanId, &[u8])>(run) {
            if id.epoch > self.dropped {
                self.keep(Input::RowSet(id), Raw(row_set));
            }
        }
    }

    /// Drops the inputs up to an epoch.
    pub fn trim(&mut self, through: Epoch) {
        self.dropped = self.dropped.max(through);
        while let Some(segment) = self.sealed.pop_front_if(|it| it.span.last() <= self.dropped) {
            self.bytes -= segment.bytes;
            self.unstored_bytes -= if segment.slot.is_none() { segment.bytes } else { 0 };
            self.free_slots.extend(segment.slot);
            self.stale_slots.extend(segment.slot);
        }
    }

    pub fn ask(&mut self, from: NodeId, query: Query) {
        let asked = (from, query);
        if self.queries.len() < MAX_QUERIES && !self.queries.contains(&asked) {
            self.queries.push(asked);
        }
    }

    /// Seals the open segment if it is full, and returns whether it was.
    pub fn seal_if_full(&mut self, context: &Context) -> bool {
        let share = context.settings.memory.archive_bytes;
        let is_full = self.open.len() > context.tuning.executor.max_fragment_bytes.min(share / 16);
        if is_full {
            self.seal();
        }
        is_full
    }

    /// Keeps the archive within its shares of memory and of the disk. On a full disk it keeps only what
    /// need not be stored.
    pub fn give_way(&mut self, is_disk_full: bool, context: &mut Context) {
        let memory = &context.settings.memory;
        let max_bytes =
            if is_disk_full { memory.archive_bytes / 2 } else { memory.archive_disk_bytes };
        while let Some(oldest) = self.sealed.front()
            && (self.bytes > max_bytes
                || (self.is_storing && self.unstored_bytes > memory.archive_bytes))
        {
            context.counters.count(Event::ArchiveOverflowed);
            self.trim(oldest.span.last());
        }
    }

    pub fn start_jobs(&mut self, context: &mut Context) {
        self.answer(context);
        let is_crowded = self.unstored_bytes > context.settings.memory.archive_bytes / 2;
        let may_be_reused = self.stale_slots.len() < self.sealed.len();
        // A replica that cannot get going has better uses for its disk.
        let may_clear = self.uncleared_at.is_some_and(|began| began < self.dropped);
        let has_garbage = may_clear || !(self.stale_slots.is_empty() || may_be_reused);
        if !self.is_storing && (is_crowded || has_garbage) {
            self.store(is_crowded, context);
        }
    }

    pub fn stored(&mut self) {
        self.is_storing = false;
        let stored = self.sealed.iter_mut().filter(|segment| segment.slot.is_some());
        stored.for_each(|segment| segment.inputs = None);
    }

    pub fn retrieved(&mut self, replies: Vec<(NodeId, Message)>, context: &mut Context) {
        self.is_retrieving = false;
        replies.into_iter().for_each(|(to, reply)| context.send(to, reply));
    }

    fn keep(&mut self, input: Input, raw: impl Serialize) {
        self.open_span.add(input);
        codec::append(&mut self.open, &(input, raw));
    }

    fn seal(&mut self) {
        let (span, bytes) = (std::mem::take(&mut self.open_span), self.open.len());
        // Only the bytes are counted, but a little spare room is not worth a copy.
        self.open.shrink_to(bytes + bytes / 16);
        let inputs = Some(std::mem::take(&mut self.open).into());
        self.sealed.push_back(Segment { span, bytes, inputs, slot: None });
        (self.bytes, self.unstored_bytes) = (self.bytes + bytes, self.unstored_bytes + bytes);
    }

    fn store(&mut self, is_crowded: bool, context: &mut Context) {
        let stale = std::mem::take(&mut self.stale_slots);
        let mut slots = BTreeMap::from_iter(stale.into_iter().map(|slot| (slot, None)));
        for segment in self.sealed.iter_mut().filter(|it| is_crowded && it.slot.is_none()) {
            let slot = self.free_slots.pop_first().unwrap_or(self.slots);
            (segment.slot, self.slots) = (Some(slot), self.slots.max(slot + 1));
            self.unstored_bytes -= segment.bytes;
            slots.insert(slot, segment.inputs.clone());
            context.counters.count(Event::ArchiveStored);
        }
        let clears = self.uncleared_at.take().is_some();
        self.is_storing = true;
        context.start(Work::Shelve(Shelving { clears, slots }));
    }

    /// Queries that need the disk share one job, so that each segment is read once.
    fn answer(&mut self, context: &mut Context) {
        if self.is_retrieving || self.queries.is_empty() {
            return;
        }
        if self.queries.iter().any(|(_, query)| query.may_need(&self.open_span)) {
            self.seal();
        }
        let mut retrieval = Retrieval::new(std::mem::take(&mut self.queries), context);
        for Segment { span, bytes, inputs, slot } in &self.sealed {
            let place = inputs.clone().map(Place::Memory).or(slot.map(Place::Slot));
            retrieval.offer(span, *bytes, place.expect("a segment is somewhere"));
        }
        if retrieval.needs_store() {
            self.is_retrieving = true;
            context.start(Work::Retrieve(Box::new(retrieval)));
        } else {
            self.retrieved(retrieval.run(None).expect("only the store can fail"), context);
        }
    }
}

impl Shelving {
    pub fn run(self, store: &dyn StateStore) -> Result<(), Fault> {
        let mut writes = BTreeMap::new();
        if self.clears {
            store.scan(
                layout::ARCHIVE,
                &layout::after_prefix(layout::ARCHIVE),
                &mut |key, _| {
                    writes.insert(key.into(), None);
                    true
                },
            )?;
        }
        for (slot, inputs) in self.slots {
            let key = layout::archive_key(slot);
            let stored = inputs.map(|inputs| checksum::add(&key, &inputs));
            writes.insert(key, stored);
        }
        if writes.is_empty() {
            return Ok(());
        }
        store.commit(&mut writes.iter().map(|(key, value)| (&key[..], value.as_deref())))
    }
}
