//! The slices and row sets that a replica has taken in, kept for a sibling that is behind.
//!
//! Sequencers and lenders keep these *inputs* in memory, and must [give way](lockstep_model::Reclaim)
//! before any caller is refused. Under a heavy load that can be after a fraction of a second, which
//! is too short for a state transfer, and even for a sound replica that has had a hiccup. But no
//! watermark passes an input until two replicas have used it. So those two keep it for the third,
//! which then replays from their *archives* at its own pace.
//!
//! Inputs are gathered in segments. Usually the siblings report within a moment that they have got
//! past a segment, which is then *spare*. It stays while memory allows, until the partition's watermark has passed it:
//! a sibling that restarts can then replay without asking hundreds of lenders through their sequencers.
//! A segment that is still needed moves to a [scratch](lockstep_model::store::Scratch) file when memory
//! is short. Among the rows it would be compacted with them, and checkpoints would wait for that.
//!
//! An archive holds up nothing. It drops what is still needed if its sibling falls silent, if the
//! disk is too slow or nearly full, or once its share of the disk is full. A restart empties it.
//! The sibling then has to fetch a newer state.
//!
//! Invariant: the archive holds every input that the replica has taken in for the epochs after
//! `dropped`.

use std::collections::VecDeque;

use bytes::Bytes;
use lockstep_model::{
    Epoch, Event, NodeId,
    codec::{self, Raw},
    message::{Message, Slices, fingerprint},
    slice::LoanId,
    store::StateStore,
};
use serde::Serialize;

use super::retrieval::{Input, Place, Query, Retrieval, Span};
use crate::{context::Context, job::Work};

/// Further queries are dropped, and asked again.
const MAX_QUERIES: usize = 64;

#[derive(Default)]
pub struct Archive {
    dropped: Epoch,
    /// The inputs up to here are spare.
    used: Epoch,
    /// Oldest first.
    sealed: VecDeque<Segment>,
    /// A run of ([`Input`], its encoding).
    open: Vec<u8>,
    /// The large strings that are left out of that run, with their places. They are shared with the slices.
    open_strings: Vec<(usize, Bytes)>,
    open_span: Span,
    /// Of the sealed segments, and of those of them that no job has taken.
    bytes: usize,
    unstored_bytes: usize,
    /// Of dropped segments. To free a file takes time, so a job does it.
    discarded: Vec<Place>,
    is_storing: bool,
    is_retrieving: bool,
    queries: Vec<(NodeId, Query)>,
}

struct Segment {
    span: Span,
    bytes: usize,
    place: Place,
    /// Whether a job has taken it to the disk, or is doing so.
    is_taken: bool,
}

/// The job that stores segments, and frees dropped ones.
pub struct Shelving {
    segments: Vec<Place>,
    spare_bytes: usize,
    discarded: Vec<Place>,
}

impl Archive {
    pub fn after(dropped: Epoch) -> Archive {
        Archive { dropped, ..Archive::default() }
    }

    pub fn dropped(&self) -> Epoch {
        self.dropped
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.open_bytes()
    }

    pub fn keep_feed(&mut self, feed: &Slices) {
        // Its length and then its encoding is how a [`Raw`] is encoded.
        self.keep(Input::Feed(feed.through.epoch), (codec::encoded_len(feed), feed));
    }

    /// Takes a run of ([`LoanId`], raw row set).
    pub fn keep_row_sets(&mut self, run: &[u8]) {
        for (id, row_set) in LoanId::each(run) {
            if id.epoch > self.dropped {
                self.keep(Input::RowSet(id), Raw(row_set));
            }
        }
    }

    /// Notes up to which epoch all replicas have `used` the inputs, and have `stored` what came of them.
    pub fn note_progress(&mut self, used: Epoch, stored: Epoch, context: &Context) {
        self.used = used;
        self.trim(used.min(stored));
        self.drop_spares(context);
    }

    fn drop_spares(&mut self, context: &Context) {
        while self.bytes > context.settings.memory.archive_bytes / 2
            && let Some(oldest) = self.sealed.front().filter(|it| it.span.last() <= self.used)
        {
            self.trim(oldest.span.last());
        }
    }

    /// Drops the inputs up to an epoch.
    fn trim(&mut self, through: Epoch) {
        self.dropped = self.dropped.max(through);
        while let Some(segment) = self.sealed.pop_front_if(|it| it.span.last() <= self.dropped) {
            self.bytes -= segment.bytes;
            self.unstored_bytes -= if segment.is_taken { 0 } else { segment.bytes };
            self.discarded.extend(Some(segment.place).filter(Place::is_on_disk));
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
        let full_bytes = context.tuning.executor.max_fragment_bytes.min(share / 16);
        let is_full = self.open_bytes() > full_bytes;
        if is_full {
            // The next is likely to be as long. Growing to that would copy it twice over.
            let bytes = self.open.len().min(2 * full_bytes);
            self.seal();
            self.open.reserve(bytes + bytes / 2);
        }
        is_full
    }

    /// Keeps the archive within its shares of memory and of the disk. Beyond an eighth of the latter, it leaves the store
    /// as much room as it takes. On a full disk it keeps only what need not be stored.
    pub fn give_way(&mut self, disk_room: u64, context: &mut Context) {
        self.drop_spares(context);
        let memory = &context.settings.memory;
        let half_room = (disk_room as usize).saturating_add(self.bytes) / 2;
        let max_bytes = match disk_room {
            0 => memory.archive_bytes / 2,
            _ => half_room.clamp(memory.archive_disk_bytes / 8, memory.archive_disk_bytes),
        };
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
        if !self.is_storing && (is_crowded || !self.discarded.is_empty()) {
            self.store(is_crowded, context);
        }
    }

    /// Takes the places of the segments that the last job took, unless it could not store them.
    pub fn stored(&mut self, places: Option<Vec<Place>>, context: &mut Context) {
        self.is_storing = false;
        let taken = self.sealed.iter_mut().filter(|segment| segment.is_taken);
        if let Some(mut places) = places {
            // The oldest of them may have been dropped meanwhile.
            for segment in taken.rev().filter(|segment| !segment.place.is_on_disk()) {
                segment.place = places.pop().expect("each has been stored");
            }
            self.discarded.extend(places);
        } else if let Some(last) = taken.map(|segment| segment.span.last()).max() {
            context.counters.count(Event::ArchiveOverflowed);
            self.trim(last);
        }
    }

    pub fn retrieved(&mut self, replies: Vec<(NodeId, Message)>, context: &mut Context) {
        self.is_retrieving = false;
        replies.into_iter().for_each(|(to, reply)| context.send(to, reply));
    }

    fn keep(&mut self, input: Input, raw: impl Serialize) {
        self.open_span.add(input);
        self.open_strings.extend(codec::append_sharing(&mut self.open, &(input, raw)));
    }

    fn open_bytes(&self) -> usize {
        self.open.len() + self.open_strings.iter().map(|(_, string)| string.len()).sum::<usize>()
    }

    fn seal(&mut self) {
        let (span, bytes) = (std::mem::take(&mut self.open_span), self.open_bytes());
        // Only the bytes are counted, but a little spare room is not worth a copy.
        self.open.shrink_to(self.open.len() + self.open.len() / 16);
        let run = std::mem::take(&mut self.open).into();
        let place = Place::Memory { run, strings: std::mem::take(&mut self.open_strings) };
        self.sealed.push_back(Segment { span, bytes, place, is_taken: false });
        (self.bytes, self.unstored_bytes) = (self.bytes + bytes, self.unstored_bytes + bytes);
    }

    fn store(&mut self, is_crowded: bool, context: &mut Context) {
        let mut segments = Vec::new();
        for segment in self.sealed.iter_mut().filter(|it| is_crowded && !it.is_taken) {
            (segment.is_taken, self.unstored_bytes) = (true, self.unstored_bytes - segment.bytes);
            segments.push(segment.place.clone());
        }
        context.counters.add(Event::ArchiveStored, segments.len());
        // Both siblings archive alike, so both would run out of room for callers' writes at once.
        let spare_bytes = context.settings.memory.archive_disk_bytes / 32;
        let discarded = std::mem::take(&mut self.discarded);
        self.is_storing = true;
        context.start(Work::Shelve(Shelving { segments, spare_bytes, discarded }));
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
        for Segment { span, bytes, place, .. } in &self.sealed {
            retrieval.offer(span, *bytes, place);
        }
        if retrieval.needs_disk() {
            self.is_retrieving = true;
            context.start(Work::Retrieve(Box::new(retrieval)));
        } else {
            self.retrieved(retrieval.run(), context);
        }
    }
}

impl Shelving {
    /// Gives the segments' places, or nothing if the disk has no room for them or fails.
    pub fn run(self, store: &dyn StateStore) -> Option<Vec<Place>> {
        drop(self.discarded);
        if self.segments.is_empty() {
            return Some(Vec::new());
        }
        let parts = Vec::from_iter(self.segments.iter().map(Place::parts));
        let file = store.scratch(&parts.concat(), self.spare_bytes);
        let file = file.inspect_err(|fault| tracing::warn!(%fault, "dropping the archive")).ok()?;
        let mut end = 0;
        let place = |segment: Place| {
            let inputs = segment.read().expect("it is in memory");
            let range = end..end + inputs.len();
            end = range.end;
            Place::Disk { file: file.clone(), range, fingerprint: fingerprint(&inputs) }
        };
        Some(self.segments.into_iter().map(place).collect())
    }
}

#[test]
fn stored_segments_are_read_back_unless_the_disk_has_changed_them() {
    let segments = Vec::from(["first", "second"].map(Bytes::from));
    let in_memory = vec![
        Place::Memory { run: "first".into(), strings: Vec::new() },
        Place::Memory { run: "sod".into(), strings: vec![(1, "ec".into()), (2, "n".into())] },
    ];
    let shelving = Shelving { segments: in_memory, spare_bytes: 0, discarded: Vec::new() };
    let mut places = shelving.run(&crate::checkpoint::tests::Disk::default()).unwrap();
    assert_eq!(Vec::from_iter(places.iter().cloned().filter_map(Place::read)), segments);
    for place in &mut places {
        let Place::Disk { file, .. } = place else { panic!("it has not been stored") };
        *file = std::sync::Arc::new(Bytes::from("firstsecund"));
    }
    assert_eq!(Vec::from_iter(places.into_iter().filter_map(Place::read)), segments[..1]);
}
