//! The recipient's side of a state transfer: copying a sibling's checkpoint when replay cannot
//! close the gap.
//!
//! The recipient turns its own store into the donor's, range by range, and receives only the rows
//! that differ. So an old disk is cheaper to repair than an empty one, and if the donor dies, a
//! transfer from the other sibling keeps what has been copied. But replacing a row costs more than copying
//! it, and leaves a dead one to be merged away. So if most of the first rows differ, the recipient empties its store.
//!
//! Under load not even an archive lasts as long as a large copy takes, so the checkpoint that was
//! offered may be useless by the end. A transfer therefore goes in *rounds*, each to a newer
//! checkpoint. A round first *refreshes* what has been copied, with just the rows that the donor has
//! written since the round before, and then copies on. It ends when all is copied, or earlier if the
//! donor cannot remember many more keys. Rounds get shorter as long as rows arrive faster than they
//! are written, and the last is one whose checkpoint can still be replayed, if need be from the donor's
//! [archive](super::archive).
//!
//! Invariant: a mixture of two states is never executed on. The store is marked unusable before the
//! first change, and gets the donor's summary only once its rows add up to the donor's state hash.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use lockstep_model::{
    Blob, Change, Event, NodeId, Pull, Settings, StateHash, Time,
    message::{Rows, Sibling, Watermark, fingerprint},
};

use super::digest_scan::{DigestScan, weight_of};
use crate::{
    checkpoint::{Label, TRANSFER_IN_PROGRESS},
    context::Context,
    job::Work,
    state::layout,
};

/// Ranges that are copied side by side. Each has one request or job at a time.
pub const STREAMS: usize = 11;
/// Four of them are of rows, two of large values, one of receipts, and the others of idempotency records.
const ROW_BOUNDS: [&[u8]; 8] =
    [b"", &[0x10], &[0x20], &[0x30], &[0x40], &[0x60], layout::RECEIPTS, layout::RECORDS];

/// New rows from this many replies are committed together, since each commit leaves files that may last for good.
const REPLIES_PER_COMMIT: usize = 4;

/// A recipient empties its store only while it has received about this many replies: enough to judge by, and little to lose.
const REPLIES_TO_JUDGE: Range<u64> = 8..64;

/// Asks both siblings for a checkpoint, until one makes an offer.
pub struct DonorSearch {
    session: u64,
    expires: Time,
    pull: Pull,
}

/// A sibling's reply to a [`DonorSearch`].
pub struct Offer {
    pub donor: NodeId,
    pub session: u64,
    pub summary: Bytes,
}

pub struct StateTransfer {
    pub donor: NodeId,
    began: Time,
    round: Round,
    /// Of the rows that have been copied.
    hash: StateHash,
    streams: [Stream; STREAMS],
    stage: Stage,
    /// Whether the streams are stopping, so that the store can be emptied.
    starts_over: bool,
    /// Numbers the requests for rows. It starts at random, since replies can outlive a transfer.
    last_request: u64,
    /// When the donor last replied. On a slow link one reply waits behind all the others.
    heard: Time,
    /// When the disk last finished a job, and when the donor is next told that this replica is alive.
    patched_at: Time,
    next_reminder: Time,
    received_bytes: u64,
    /// No range is asked for before this.
    paced_until: Time,
    /// How many rounds have ended with everything copied, and how long the last of them took.
    whole_rounds: u32,
    last_whole_took: Duration,
}

/// The checkpoint that the store is being turned into.
struct Round {
    number: u32,
    began: Time,
    ticket: u64,
    summary: Bytes,
    watermark: Watermark,
    expected: StateHash,
    is_outdated: bool,
    /// Whether the donor has sent rows of later checkpoints. Only the next round can then add up.
    has_later_rows: bool,
    /// Not if the donor has just lost track of its keys. It might do so each time, and the copy
    /// would then never get to its end.
    may_end_early: bool,
}

enum Stage {
    Marking,
    Copying,
    /// The round is over, and a newer checkpoint has been wanted since this time.
    AwaitingNewer(Pull, Time),
    Finishing,
    Finished,
    /// The rows do not add up. All are the donor's, or equal to them, so this store is not in doubt.
    Failed,
}

/// One range of the store, in which `start <= refreshed <= copied <= end`.
struct Stream {
    start: Blob,
    /// The rows before this are those of the round's checkpoint.
    refreshed: Blob,
    /// From there to here they are those of the round before.
    copied: Blob,
    end: Blob,
    /// When the round last refreshed any of it.
    refreshed_at: Time,
    /// The last rows that were copied, while they are too few for a table. Only a stream that goes on copying has any.
    unstored: Vec<Change>,
    unstored_bytes: usize,
    /// How many more of its own rows have differed from the donor's than have not.
    surplus_differing: i64,
    step: Step,
}

enum Step {
    AtDisk,
    Asking(Request),
    /// Until the next round.
    Done,
}

struct Request {
    number: u64,
    /// `None` to refresh.
    digest_scan: Option<DigestScan>,
    pull: Pull,
    /// The attempt in which it was last sent. Later attempts only remind the donor, unless this is unset.
    sent_in: Option<u32>,
    first_due: Time,
}

impl DonorSearch {
    pub fn new(context: &mut Context) -> DonorSearch {
        let expires = context.now + context.tuning.pull.donor_search_lifetime;
        DonorSearch { session: context.random.u64(..), expires, pull: Pull::AT_ONCE }
    }

    pub fn poll(&mut self, context: &mut Context) {
        if context.now > self.expires {
            *self = DonorSearch::new(context);
        }
        if self.pull.poll(context.now, &context.tuning.pull.state).is_some() {
            for sibling in context.siblings() {
                context.send(sibling, Sibling::WantState { session: self.session });
            }
        }
        context.wake_by(self.pull.due());
    }

    pub fn has_asked_for(&self, offer: &Offer) -> bool {
        offer.session == self.session
    }

    /// Starts the transfer, if this is the offer that was asked for. No job may be running.
    pub fn accept(&self, offer: Offer, context: &mut Context) -> Option<StateTransfer> {
        let label = Label::decode(&offer.summary).ok().filter(|_| self.has_asked_for(&offer))?;
        let Offer { donor, session, summary } = offer;
        tracing::warn!(%donor, epoch = %label.watermark.through, "fetching a sibling's state");
        context.counters.count(Event::TransferStarted);
        let writes = vec![(layout::SUMMARY.into(), Some(TRANSFER_IN_PROGRESS.into()))];
        context.start(Work::Patch { stream: 0, writes, weighs: false, digest_scan: None });
        let bounds: Vec<Blob> = (ROW_BOUNDS.map(Blob::from).into_iter())
            .chain(label.record_quartiles.map(|expiry| layout::chunk_key(expiry, 0)))
            .chain([layout::SUMMARY.into()])
            .collect();
        Some(StateTransfer {
            donor,
            began: context.now,
            round: Round::new(0, summary, label, context.now),
            hash: StateHash::default(),
            streams: std::array::from_fn(|stream| Stream {
                start: bounds[stream].clone(),
                refreshed: bounds[stream].clone(),
                copied: bounds[stream].clone(),
                end: bounds[stream + 1].clone(),
                refreshed_at: context.now,
                unstored: Vec::new(),
                unstored_bytes: 0,
                surplus_differing: 0,
                step: Step::AtDisk,
            }),
            stage: Stage::Marking,
            starts_over: false,
            last_request: session,
            heard: context.now,
            patched_at: context.now,
            next_reminder: context.now + context.tuning.pull.donor_timeout,
            received_bytes: 0,
            paced_until: Time::default(),
            whole_rounds: 0,
            last_whole_took: Duration::MAX,
        })
    }
}

impl Round {
    fn new(number: u32, summary: Bytes, label: Label, began: Time) -> Round {
        let Label { watermark, stored_hash: expected, .. } = label;
        let (ticket, is_outdated, may_end_early) = (ticket_for(&summary), false, true);
        Round {
            number,
            began,
            ticket,
            summary,
            watermark,
            expected,
            is_outdated,
            has_later_rows: false,
            may_end_early,
        }
    }
}

impl StateTransfer {
    /// The watermark of the donor's checkpoint. What comes after it should be kept meanwhile.
    pub fn watermark(&self) -> &Watermark {
        &self.round.watermark
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.stage, Stage::Finished)
    }

    /// Whether the donor has stopped answering before all was copied, or has sent a damaged state.
    pub fn is_hopeless(&self, context: &Context) -> bool {
        match self.stage {
            Stage::Failed => true,
            Stage::AwaitingNewer(..) if self.is_whole() => false,
            _ => self.is_donor_silent(context),
        }
    }

    pub fn progress(&self) -> String {
        let (donor, megabytes) = (self.donor, self.received_bytes >> 20);
        // Rows are spread evenly over the slots.
        let steps =
            |it: &Stream| layout::steps_before(&it.copied) - layout::steps_before(&it.start);
        let steps: u32 = self.streams.iter().map(steps).map(u32::from).sum();
        let percent = steps * 100 / u32::from(layout::STEPS);
        let round = match self.round.number {
            0 => String::new(),
            number => format!(", in round {} of following its writes", number + 1),
        };
        format!("fetching state from {donor}: {percent}% done, {megabytes} MiB received{round}")
    }

    /// `replaced` is the weight of the copied rows that the job has overwritten.
    pub fn patched(
        &mut self,
        stream: usize,
        replaced: StateHash,
        digest_scan: Option<DigestScan>,
        context: &mut Context,
    ) {
        self.hash -= replaced;
        self.patched_at = context.now;
        match self.stage {
            Stage::Marking => self.begin_round(context),
            Stage::Copying => {
                let Stream { refreshed, copied, .. } = &self.streams[stream];
                if digest_scan.is_some() || refreshed < copied {
                    self.last_request = self.last_request.wrapping_add(1);
                    let (number, first_due) =
                        (self.last_request, self.paced_until.max(context.now));
                    let (pull, sent_in) = (Pull::at(first_due), None);
                    self.streams[stream].step =
                        Step::Asking(Request { number, digest_scan, pull, sent_in, first_due });
                } else {
                    self.streams[stream].step = Step::Done;
                    if self.streams.iter().all(|stream| matches!(stream.step, Step::Done)) {
                        self.end_round(context);
                    }
                }
            }
            Stage::AwaitingNewer(..) | Stage::Failed => {
                unreachable!("a round ends only when its jobs have")
            }
            Stage::Finishing | Stage::Finished => self.stage = Stage::Finished,
        }
    }

    /// Takes in a message from the donor.
    pub fn receive(&mut self, message: Sibling, context: &mut Context) {
        let is_awaiting = matches!(self.stage, Stage::AwaitingNewer(..));
        match message {
            Sibling::Rows(rows) => self.receive_rows(rows, false, context),
            Sibling::LaterRows(rows) => self.receive_rows(rows, true, context),
            Sibling::NotPending { request, attempt } => {
                for stream in &mut self.streams {
                    if let Step::Asking(Request { number, pull, sent_in, .. }) = &mut stream.step
                        && *number == request
                        && sent_in.take_if(|sent_in| *sent_in < attempt).is_some()
                    {
                        pull.reschedule(context.now);
                    }
                }
            }
            Sibling::Preparing if is_awaiting => self.heard = context.now,
            Sibling::Newer { ticket, round, summary, knows_changes }
                if is_awaiting && (ticket, round) == (self.round.ticket, self.round.number) =>
            {
                // The round was wanted only to shorten the replay, and one that compares all rows would lengthen it.
                if !knows_changes && self.is_whole() && !self.round.is_outdated {
                    return self.finish(context);
                }
                let Ok(label) = Label::decode(&summary) else { return };
                let round = Round::new(round + 1, summary, label, context.now);
                self.round = Round { may_end_early: knows_changes, ..round };
                context.counters.add(Event::TransferFollowed, usize::from(knows_changes));
                if !knows_changes {
                    self.forget_copied();
                }
                self.begin_round(context);
            }
            _ => {}
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        if self.is_donor_silent(context) {
            // It is not hopeless, so the store is a whole checkpoint, which may yet be of use.
            return self.finish(context);
        }
        self.keep_session(context);
        let (ticket, timers) = (self.round.ticket, context.tuning.pull.state);
        if let Stage::AwaitingNewer(pull, _) = &mut self.stage {
            if pull.poll(context.now, &timers).is_some() {
                context.send(self.donor, Sibling::WantNewer { ticket, round: self.round.number });
            }
            context.wake_by(pull.due());
        }
        for Stream { refreshed, copied, step, .. } in &mut self.streams {
            let Step::Asking(Request { number, digest_scan, pull, sent_in, .. }) = step else {
                continue;
            };
            if let Some(attempt) = pull.poll(context.now, &timers) {
                let message = if sent_in.is_some() {
                    Sibling::Remind { ticket, request: *number, attempt }
                } else {
                    *sent_in = Some(attempt);
                    let scan = digest_scan.as_ref();
                    let to = scan.map_or(&*copied, |scan| &scan.to).clone();
                    let have = scan.map(|scan| scan.rows.iter().map(|row| row.digest).collect());
                    Sibling::WantRows {
                        ticket,
                        request: *number,
                        from: refreshed.clone(),
                        to,
                        have,
                    }
                };
                context.send(self.donor, message);
            }
            context.wake_by(pull.due());
        }
    }

    /// A donor forgets a recipient that is silent, and one whose disk is slow asks for nothing meanwhile.
    fn keep_session(&mut self, context: &mut Context) {
        let (now, tuning) = (context.now, context.tuning.pull);
        if now >= self.next_reminder
            && now - self.patched_at < tuning.hung_recipient_after
            && self.streams.iter().any(|stream| matches!(stream.step, Step::AtDisk))
        {
            self.next_reminder = now + tuning.donor_timeout;
            // No request is repeated for a reply to attempt 0.
            let (ticket, request) = (self.round.ticket, self.last_request);
            context.send(self.donor, Sibling::Remind { ticket, request, attempt: 0 });
        }
    }

    fn receive_rows(&mut self, reply: Rows, are_later: bool, context: &mut Context) {
        let Rows { request, until, rows: mut writes, kept, is_outdated, has_many_changes } = reply;
        let asked = |it: &Stream| matches!(&it.step, Step::Asking(it) if it.number == request);
        let Some(index) = self.streams.iter().position(asked) else { return };
        let stream = &mut self.streams[index];
        let Step::Asking(Request { digest_scan, .. }) =
            std::mem::replace(&mut stream.step, Step::AtDisk)
        else {
            unreachable!("just matched")
        };
        (self.heard, self.round.is_outdated) = (context.now, self.round.is_outdated | is_outdated);
        self.round.has_later_rows |= are_later;
        context.counters.add(Event::TransferredRows, writes.len());
        let mut bytes = 0;
        for (key, value) in writes.iter().filter_map(|(key, value)| Some((key, value.as_ref()?))) {
            bytes += key.len() + value.len();
            self.hash += weight_of(key, value, &context.settings.hash_key);
        }
        self.received_bytes += bytes as u64;
        // The pace spares the donor, but must in the end outrun the donor's own writes.
        let pace =
            context.tuning.executor.transfer_bytes_per_second * f64::from(1 + self.whole_rounds);
        self.paced_until =
            self.paced_until.max(context.now) + Duration::from_secs_f64(bytes as f64 / pace);

        stream.refreshed = until.clone();
        let Some(digest_scan) = digest_scan else {
            stream.refreshed_at = context.now;
            return self.patch(index, writes, true, true, context);
        };
        let is_new_range = digest_scan.rows.is_empty();
        for (own, kept) in digest_scan.rows.into_iter().zip(kept).filter(|(own, _)| own.key < until)
        {
            stream.surplus_differing += if kept { -1 } else { 1 };
            if kept {
                self.hash += own.weight;
                context.counters.count(Event::TransferReusedRows);
            } else {
                writes.push((own.key, None));
            }
        }
        // The sort is stable, so the donor's row comes before the deletion of the one it replaces.
        writes.sort_by(|a, b| a.0.cmp(&b.0));
        writes.dedup_by(|next, kept| next.0 == kept.0);
        stream.copied = until;
        // Rounds that only refreshed would never get to the end.
        let Round { began, may_end_early, .. } = self.round;
        let has_copied_enough = context.now - stream.refreshed_at >= stream.refreshed_at - began;
        // A donor that has lost track no longer says so, and all that is copied from then on would be compared again.
        let has_stopped = |it: &Stream| matches!(it.step, Step::Done) && it.copied < it.end;
        let is_ending = has_many_changes || self.streams.iter().any(has_stopped);
        let stops = is_ending && may_end_early && has_copied_enough;
        let stream = &mut self.streams[index];
        stream.unstored_bytes += bytes + writes.len() * size_of::<Change>();
        stream.unstored.append(&mut writes);
        self.starts_over |= self.mostly_differs(context.settings.fetch_chunk_bytes);
        let goes_on = !self.starts_over && (!stops || self.is_on_last_range());
        // No checkpoint is taken during a transfer, so the streams have its memory.
        let Settings { fetch_chunk_bytes, memory, .. } = &context.settings;
        let max_bytes =
            (REPLIES_PER_COMMIT * fetch_chunk_bytes).min(2 * memory.checkpoint_bytes / STREAMS);
        let stream = &mut self.streams[index];
        let has_more = goes_on && stream.copied < stream.end;
        if !(is_new_range && has_more && stream.unstored_bytes < max_bytes) {
            (writes, stream.unstored_bytes) = (std::mem::take(&mut stream.unstored), 0);
        }
        self.patch(index, writes, false, goes_on, context);
    }

    /// Whether most rows have differed in every range that is left. Records say nothing of the rest, since they soon expire.
    fn mostly_differs(&self, chunk_bytes: usize) -> bool {
        let streams = self.streams[..ROW_BOUNDS.len() - 1].iter();
        let left = streams.filter(|stream| stream.copied < stream.end);
        self.round.number == 0
            && REPLIES_TO_JUDGE.contains(&(self.received_bytes / chunk_bytes as u64))
            && left.map(|stream| stream.surplus_differing).min() > Some(0)
    }

    /// Each newer checkpoint has new records at the end of the last range. Rounds that ended early
    /// in that range could chase them for ever, so the last range is copied to its end.
    fn is_on_last_range(&self) -> bool {
        self.streams[..STREAMS - 1].iter().all(|stream| stream.copied >= stream.end)
    }

    /// Commits `writes`. If the stream `goes_on` and has nothing left to refresh, also scans its
    /// next range.
    fn patch(
        &mut self,
        stream: usize,
        writes: Vec<Change>,
        weighs: bool,
        goes_on: bool,
        context: &mut Context,
    ) {
        let Stream { refreshed, copied, end, .. } = &self.streams[stream];
        let digest_scan = (goes_on && refreshed >= copied && copied < end).then(|| DigestScan {
            from: copied.clone(),
            to: end.clone(),
            chunk_bytes: context.settings.fetch_chunk_bytes,
            rows: Vec::new(),
        });
        if writes.is_empty() && digest_scan.is_none() {
            self.patched(stream, StateHash::default(), None, context);
        } else {
            context.start(Work::Patch { stream, writes, weighs, digest_scan });
        }
    }

    fn forget_copied(&mut self) {
        self.hash = StateHash::default();
        for stream in &mut self.streams {
            (stream.copied, stream.surplus_differing) = (stream.start.clone(), 0);
        }
    }

    fn begin_round(&mut self, context: &mut Context) {
        self.stage = Stage::Copying;
        for stream in &mut self.streams {
            (stream.refreshed, stream.step) = (stream.start.clone(), Step::AtDisk);
            stream.refreshed_at = self.round.began;
        }
        (0..STREAMS).for_each(|stream| self.patch(stream, Vec::new(), false, true, context));
    }

    /// A long round is followed by another even if its checkpoint can still be replayed, because the
    /// restore takes time too. That stops once rounds no longer get much shorter.
    fn end_round(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.starts_over) {
            context.counters.count(Event::TransferStartedOver);
            self.forget_copied();
            self.stage = Stage::Marking;
            self.streams.iter_mut().for_each(|stream| stream.step = Step::AtDisk);
            return context.start(Work::Empty);
        }
        self.stage = Stage::AwaitingNewer(Pull::AT_ONCE, context.now);
        let Round { number, is_outdated, .. } = self.round;
        tracing::info!(number, is_outdated, "a round of the state transfer has ended");
        if !self.is_whole() {
            self.whole_rounds = self.whole_rounds.saturating_add(self.is_all_copied().into());
            return;
        }
        let StateTransfer { donor, hash, round: Round { expected, began, .. }, .. } = *self;
        if hash != expected {
            tracing::error!("the rows of {donor} hash to {hash}, not {expected}: trying again");
            context.counters.count(Event::HashesDiffered);
            context.counters.count(Event::TransferDiffered);
            self.stage = Stage::Failed;
            return;
        }
        let took = context.now - began;
        let before = std::mem::replace(&mut self.last_whole_took, took);
        self.whole_rounds = self.whole_rounds.saturating_add(1);
        // The load may write this much between two checkpoints, so a refresh could be as large as the copy.
        // The replay that takes its place is many times larger, and must fit in the donor's archive.
        let memory = &context.settings.memory;
        let is_small = self.received_bytes as usize
            <= memory
                .checkpoint_bytes
                .min(memory.archive_bytes / 16)
                .min(memory.archive_disk_bytes);
        let could_be_shorter =
            !is_small && took > context.tuning.pull.short_round && took < before / 2;
        if !self.round.is_outdated && !could_be_shorter {
            self.finish(context);
        }
    }

    fn finish(&mut self, context: &mut Context) {
        assert_eq!(self.hash, self.round.expected, "only a whole checkpoint gets a summary");
        self.stage = Stage::Finishing;
        let writes = vec![(layout::SUMMARY.into(), Some(self.round.summary[..].into()))];
        context.start(Work::Patch { stream: 0, writes, weighs: false, digest_scan: None });
    }

    fn is_whole(&self) -> bool {
        self.is_all_copied() && !self.round.has_later_rows
    }

    fn is_all_copied(&self) -> bool {
        self.streams.iter().all(|stream| stream.copied >= stream.end)
    }

    fn is_donor_silent(&self, context: &Context) -> bool {
        let (now, tuning) = (context.now, &context.tuning.pull);
        // With another donor both stores must be compared from their start, so a long transfer is worth a longer wait.
        let patience = match self.stage {
            Stage::AwaitingNewer(..) if self.is_whole() => Duration::ZERO,
            _ => ((self.heard - self.began) / 4).min(tuning.donor_search_lifetime),
        };
        let is_late = |asked: Time| now > asked.max(self.heard) + tuning.donor_timeout + patience;
        match self.stage {
            Stage::AwaitingNewer(_, since) => {
                is_late(since) || now > since + tuning.donor_search_lifetime
            }
            _ => (self.streams.iter())
                .any(|stream| matches!(&stream.step, Step::Asking(it) if is_late(it.first_due))),
        }
    }
}

/// The session under which a checkpoint's rows are asked for. It names the checkpoint, because a
/// late copy of the first request can make a restarted donor offer another.
pub fn ticket_for(summary: &[u8]) -> u64 {
    fingerprint(summary)
}
