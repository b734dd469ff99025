//! The donor's side of a [state transfer](super).
//!
//! An offer costs nothing. Once a recipient takes it up, jobs read numbered pieces at a steady pace, as far as the
//! recipient has room. The donor keeps each piece until it has been stored, and sends it again only when asked.
//!
//! Unsent tables keep their room on the donor's disk. That shrinks from the start if the link is quicker than the
//! checkpoints. If they *outrun* it, so that a new base would be smaller than they are, the donor leaves them out and sends
//! one. That ends a transfer after a burst. If it happens again, or in the first half of the base, the recipient must replay from an
//! [archive](crate::repair::archive), since slices can be far smaller than what they write.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use lockstep_model::{
    Event, NodeId, Time,
    message::{Sibling, Watermark},
    store::{Fault, Outgoing, StateStore},
};

use super::window_pieces;
use crate::{checkpoint, context::Context, job::Work};

/// A job reads no further piece once it has this much, so that the disk's load is even.
const BYTES_PER_JOB: usize = 1 << 20;
/// A donor that is further behind its pace does not make up for that.
const MAX_PACE_LAG: Duration = Duration::from_millis(20);
/// The end is near once all has been read, or what is outstanding is the second of these parts of what has been stored, or the first and within a window.
const NEAR_END_DIVISORS: [u64; 2] = [4, 64];

#[derive(Default)]
pub struct Donor {
    /// The last search of each sibling, and its ticket, until that is used. So no two copies have one ticket.
    offers: BTreeMap<NodeId, (u64, u64)>,
    copies: BTreeMap<NodeId, Copy>,
    /// Whether a sibling waits for an offer, and the stored checkpoint is too old to make one.
    lacks_checkpoint: bool,
    is_checking: bool,
    /// When the store's files were last found to be sound.
    checked_at: Option<Time>,
}

struct Copy {
    search: u64,
    ticket: u64,
    stage: Stage,
    /// `None` before each base, during each job, and once all has been read.
    outgoing: Option<Box<dyn Outgoing>>,
    is_reading: bool,
    /// Whether the last job has read all that there was.
    is_level: bool,
    left_bytes: u64,
    stored_bytes: u64,
    was_outrun: bool,
    /// The recipient has stored the pieces before this, and has room for those within it.
    wanted: Range<u64>,
    /// From the first of those on.
    sent: VecDeque<Bytes>,
    probe: u64,
    heard: Time,
    /// When the recipient last stored a piece.
    advanced: Time,
    paced_until: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Following,
    /// What has been begun is sent to its end, and then a new base.
    Outrun,
    /// Nearly all has been sent, and one more checkpoint would shorten the replay. It may not fit on the disk, so it has a deadline.
    AwaitingCheckpoint {
        is_taken: bool,
        until: Time,
    },
    /// Later checkpoints are left out. A recipient whose disk is slow would otherwise always have one more to store.
    Finishing,
    Ended,
}

/// The job that reads some pieces. Without an `outgoing`, it begins a base.
pub struct Reading {
    to: NodeId,
    ticket: u64,
    outgoing: Option<Box<dyn Outgoing>>,
    is_finishing: bool,
    max_pieces: usize,
    piece_bytes: usize,
}

pub struct PiecesRead {
    to: NodeId,
    ticket: u64,
    /// `None` if the store holds no whole checkpoint.
    outgoing: Option<Box<dyn Outgoing>>,
    pieces: Vec<Bytes>,
    is_finishing: bool,
    has_read_all: bool,
}

impl Donor {
    /// `stored` is the watermark of the stored checkpoint, if a replica could replay from that.
    pub fn want_state(
        &mut self,
        (from, search): (NodeId, u64),
        needs_check: bool,
        (stored, is_active): (Option<&Watermark>, bool),
        context: &mut Context,
    ) {
        if self.copies.get(&from).is_some_and(|copy| copy.search == search) {
            return;
        }
        self.copies.remove(&from);
        let lifetime = context.tuning.pull.donor_search_lifetime;
        if needs_check && self.checked_at.is_none_or(|it| context.now - it >= lifetime) {
            if !std::mem::replace(&mut self.is_checking, true) {
                context.start(Work::CheckStore);
            }
        } else if let Some(watermark) = stored.cloned() {
            let earlier = self.offers.get(&from).filter(|it| it.0 == search);
            let ticket = earlier.map_or_else(|| context.random.u64(..), |it| it.1);
            self.offers.insert(from, (search, ticket));
            context.send(from, Sibling::Offer { search, ticket, watermark, is_active });
        } else {
            self.lacks_checkpoint = true;
        }
    }

    pub fn store_checked(&mut self, now: Time) {
        (self.is_checking, self.checked_at) = (false, Some(now));
    }

    pub fn want_pieces(
        &mut self,
        (from, ticket): (NodeId, u64),
        wanted: Range<u64>,
        (probe, lost): (u64, Vec<u64>),
        context: &mut Context,
    ) {
        if let Some(&(search, _)) = self.offers.get(&from).filter(|it| it.1 == ticket) {
            self.offers.remove(&from);
            self.copies.insert(from, Copy::new(search, ticket, context.now));
            context.counters.count(Event::Donated);
        }
        let Some(copy) = self.copies.get_mut(&from).filter(|it| it.ticket == ticket) else {
            return;
        };
        copy.heard = context.now;
        while copy.wanted.start < wanted.start
            && let Some(piece) = copy.sent.pop_front()
        {
            copy.stored_bytes += piece.len() as u64;
            (copy.wanted.start, copy.advanced) = (copy.wanted.start + 1, context.now);
        }
        let max_end = copy.wanted.start + window_pieces(&context.settings);
        copy.wanted.end = wanted.end.clamp(copy.wanted.end, max_end);
        copy.weigh(context);
        if probe > copy.probe {
            copy.probe = probe;
            for (number, bytes) in (copy.wanted.start..).zip(&copy.sent) {
                if lost.contains(&number) {
                    context.counters.count(Event::TransferResent);
                    context.send(from, Sibling::Piece { ticket, number, bytes: bytes.clone() });
                }
            }
            context.send(from, copy.summary());
        }
    }

    pub fn start_jobs(&mut self, context: &mut Context) {
        for (&to, copy) in &mut self.copies {
            let max_pieces = copy.wanted.end.saturating_sub(copy.count()) as usize;
            match copy.stage {
                Stage::AwaitingCheckpoint { until, .. } if context.now < until => {
                    context.wake_by(until)
                }
                Stage::AwaitingCheckpoint { .. } => copy.stage = Stage::Finishing,
                _ => {}
            }
            let is_finishing = copy.stage == Stage::Finishing;
            let is_idle = copy.is_level && !is_finishing && copy.left_bytes == 0;
            if copy.stage == Stage::Ended || copy.is_reading || is_idle || max_pieces == 0 {
                continue;
            } else if context.now < copy.paced_until {
                context.wake_by(copy.paced_until);
                continue;
            }
            copy.is_reading = true;
            context.start(Work::ReadPieces(Reading {
                to,
                ticket: copy.ticket,
                outgoing: copy.outgoing.take(),
                is_finishing,
                max_pieces,
                piece_bytes: context.settings.fetch_chunk_bytes,
            }));
        }
    }

    pub fn pieces_read(&mut self, read: PiecesRead, context: &mut Context) {
        let PiecesRead { to, ticket, outgoing, pieces, is_finishing, has_read_all } = read;
        let Some(copy) = self.copies.get_mut(&to).filter(|it| it.ticket == ticket) else { return };
        let Some(outgoing) = outgoing else { return drop(self.copies.remove(&to)) };
        let bytes: usize = pieces.iter().map(Bytes::len).sum();
        let share = bytes as f64 / context.tuning.executor.transfer_bytes_per_second;
        let lag =
            (context.now.max(copy.paced_until) - copy.paced_until).saturating_sub(MAX_PACE_LAG);
        copy.paced_until = copy.paced_until + lag + Duration::from_secs_f64(share);
        let is_first = copy.count() == 0;
        for bytes in pieces {
            context.send(to, Sibling::Piece { ticket, number: copy.count(), bytes: bytes.clone() });
            copy.sent.push_back(bytes);
        }
        (copy.outgoing, copy.is_reading, copy.is_level) = (Some(outgoing), false, has_read_all);
        if has_read_all && is_finishing {
            (copy.stage, copy.outgoing) = (Stage::Ended, None);
        } else if has_read_all && copy.stage == Stage::Outrun {
            (copy.stage, copy.outgoing, copy.is_level) = (Stage::Following, None, false);
        }
        copy.weigh(context);
        if is_first || copy.stage == Stage::Ended {
            context.send(to, copy.summary());
        }
    }

    pub fn needs_checkpoint(&self) -> bool {
        let asks =
            |it: &Copy| matches!(it.stage, Stage::AwaitingCheckpoint { is_taken: false, .. });
        self.lacks_checkpoint || self.copies.values().any(asks)
    }

    /// Whether a recipient waits for a checkpoint that is under way, or for the next.
    pub fn awaits_checkpoint(&self) -> bool {
        self.copies.values().any(|it| matches!(it.stage, Stage::AwaitingCheckpoint { .. }))
    }

    pub fn checkpoint_taken(&mut self) {
        self.lacks_checkpoint = false;
        for copy in self.copies.values_mut() {
            if let Stage::AwaitingCheckpoint { is_taken, .. } = &mut copy.stage {
                *is_taken = true;
            }
        }
    }

    pub fn checkpoint_stored(&mut self, context: &mut Context) {
        for copy in self.copies.values_mut() {
            if let Stage::AwaitingCheckpoint { is_taken: true, .. } = copy.stage {
                copy.stage = Stage::Finishing;
            }
            copy.weigh(context);
        }
    }

    /// Frees the tables of the recipients that have fallen silent. If writers need the room, so it does for those that store nothing.
    pub fn forget_abandoned(&mut self, lacks_room: bool, context: &Context) {
        let (now, tuning) = (context.now, &context.tuning);
        self.copies.retain(|_, copy| {
            now - copy.heard < tuning.executor.donor_session_timeout
                && !(lacks_room && now - copy.advanced > tuning.pull.donor_timeout)
        });
    }

    /// For a replica whose state may be wrong.
    pub fn withdraw(&mut self) {
        self.offers.clear();
        self.copies.clear();
    }
}

impl Copy {
    fn new(search: u64, ticket: u64, now: Time) -> Copy {
        Copy {
            search,
            ticket,
            stage: Stage::Following,
            outgoing: None,
            is_reading: false,
            is_level: false,
            left_bytes: 0,
            stored_bytes: 0,
            was_outrun: false,
            wanted: 0..0,
            sent: VecDeque::new(),
            probe: 0,
            heard: now,
            advanced: now,
            paced_until: now,
        }
    }

    /// How many pieces have been sent.
    fn count(&self) -> u64 {
        self.wanted.start + self.sent.len() as u64
    }

    fn summary(&self) -> Sibling {
        let left_bytes = (self.stage != Stage::Ended).then_some(self.left_bytes);
        Sibling::Sent { ticket: self.ticket, probe: self.probe, count: self.count(), left_bytes }
    }

    /// Judges whether the checkpoints outrun the link, or the end is near.
    fn weigh(&mut self, context: &mut Context) {
        let Some(outgoing) = &mut self.outgoing else { return };
        self.left_bytes = outgoing.unread_bytes();
        let window_bytes =
            window_pieces(&context.settings) * context.settings.fetch_chunk_bytes as u64;
        if self.left_bytes > window_bytes && outgoing.is_outrun() {
            tracing::warn!("checkpoints come faster than a sibling fetches them");
            context.counters.count(Event::TransferOutrun);
            outgoing.skip_commits();
            let was_outrun = std::mem::replace(&mut self.was_outrun, true);
            let is_early = outgoing.unread_bytes() > self.stored_bytes.max(window_bytes);
            self.stage = if was_outrun || is_early { Stage::Finishing } else { Stage::Outrun };
            self.is_level = false;
        }
        let outstanding = self.left_bytes + self.sent.iter().map(|it| it.len() as u64).sum::<u64>();
        let [large, small] = NEAR_END_DIVISORS.map(|it| self.stored_bytes / it);
        let is_near_end = self.is_level || outstanding <= large.min(window_bytes).max(small);
        if self.stage == Stage::Following && is_near_end {
            let until = context.now + context.tuning.pull.donor_timeout / 2;
            self.stage = Stage::AwaitingCheckpoint { is_taken: false, until };
        }
    }
}

impl Reading {
    pub fn run(self, store: &Arc<dyn StateStore>) -> Result<PiecesRead, Fault> {
        let Reading { to, ticket, outgoing, is_finishing, max_pieces, piece_bytes } = self;
        let mut read = PiecesRead {
            to,
            ticket,
            outgoing: None,
            pieces: Vec::new(),
            is_finishing,
            has_read_all: false,
        };
        let is_first = outgoing.is_none();
        let mut outgoing = outgoing.unwrap_or_else(|| store.clone().send_copy());
        if is_first && checkpoint::stored_watermark(&**store)?.is_none() {
            return Ok(read);
        }
        if is_finishing {
            outgoing.stop_following();
        }
        let mut bytes = 0;
        while !read.has_read_all && read.pieces.len() < max_pieces && bytes < BYTES_PER_JOB {
            let piece = outgoing.read(piece_bytes)?;
            read.has_read_all = piece.is_none();
            bytes += piece.as_ref().map_or(0, Bytes::len);
            read.pieces.extend(piece);
        }
        Ok(PiecesRead { outgoing: Some(outgoing), ..read })
    }
}
