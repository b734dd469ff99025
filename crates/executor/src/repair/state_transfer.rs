//! The recipient's side of a state transfer: copying a sibling's checkpoint when replay cannot
//! close the gap.
//!
//! The recipient turns its own store into the donor's, range by range, and receives only the rows
//! that differ. So an old disk is cheaper to repair than an empty one, and if the donor dies, a
//! transfer from the other sibling keeps what has been copied.
//!
//! Invariant: a mixture of two states is never executed on. The store is marked unusable before the
//! first change, and gets the donor's summary only once its rows add up to the donor's state hash.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use lockstep_model::{
    Blob, Change, Event, NodeId, Pull, Row, StateHash, Time,
    message::{Sibling, Watermark, fingerprint},
};

use super::digest_scan::{DigestScan, weight_of};
use crate::{
    checkpoint::{Label, TRANSFER_IN_PROGRESS},
    context::Context,
    job::Work,
    state::layout,
};

/// Ranges that are copied side by side. Each has one request or job at a time.
pub const STREAMS: usize = 8;
/// Four of them are of rows, and the others of idempotency records.
const ROW_BOUNDS: [&[u8]; 5] = [b"", &[0x20], &[0x40], &[0x60], layout::RECORDS];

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
    ticket: u64,
    summary: Bytes,
    watermark: Watermark,
    expected: StateHash,
    /// Of the ranges done so far.
    hash: StateHash,
    /// Where each stream starts, and where the last ends.
    bounds: Vec<Blob>,
    streams: [Stream; STREAMS],
    stage: Stage,
    received_bytes: u64,
    /// No range is asked for before this.
    paced_until: Time,
    /// By stream. Rows are spread evenly over the slots, so this tells how far the transfer is.
    steps_done: [u16; STREAMS],
}

#[derive(PartialEq)]
enum Stage {
    Marking,
    Copying,
    Finishing,
    Finished,
    /// The rows do not add up. All are the donor's, or equal to them, so this store is not in doubt.
    Failed,
}

enum Stream {
    AtDisk,
    Asking { digest_scan: DigestScan, pull: Pull, give_up_at: Time },
    Done,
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

    /// Starts the transfer, if this is the offer that was asked for. No job may be running.
    pub fn accept(&self, offer: Offer, context: &mut Context) -> Option<StateTransfer> {
        let Offer { donor, session, summary } = offer;
        let label = Label::decode(&summary).ok().filter(|_| session == self.session)?;
        tracing::warn!(%donor, epoch = %label.watermark.through, "fetching a sibling's state");
        context.counters.count(Event::TransferStarted);
        let writes = vec![(layout::SUMMARY.into(), Some(TRANSFER_IN_PROGRESS.into()))];
        context.start(Work::Patch { stream: 0, writes, digest_scan: None });
        Some(StateTransfer {
            donor,
            ticket: ticket_for(&summary),
            summary,
            bounds: (ROW_BOUNDS.map(Blob::from).into_iter())
                .chain(label.record_quartiles.map(|expiry| layout::chunk_key(expiry, 0)))
                .chain([layout::SUMMARY.into()])
                .collect(),
            watermark: label.watermark,
            expected: label.stored_hash,
            hash: StateHash::default(),
            streams: std::array::from_fn(|_| Stream::AtDisk),
            stage: Stage::Marking,
            received_bytes: 0,
            paced_until: Time::default(),
            steps_done: [0; STREAMS],
        })
    }
}

impl StateTransfer {
    /// The watermark of the donor's checkpoint. What comes after it must be kept meanwhile.
    pub fn watermark(&self) -> &Watermark {
        &self.watermark
    }

    pub fn is_finished(&self) -> bool {
        self.stage == Stage::Finished
    }

    /// Whether the donor has stopped answering, or has sent a damaged state.
    pub fn is_hopeless(&self, now: Time) -> bool {
        let is_late =
            |s: &Stream| matches!(s, Stream::Asking { give_up_at, .. } if now > *give_up_at);
        self.stage == Stage::Failed || self.streams.iter().any(is_late)
    }

    pub fn progress(&self) -> String {
        let (donor, megabytes) = (self.donor, self.received_bytes >> 20);
        let steps: u32 = self.steps_done.into_iter().map(u32::from).sum();
        let percent = steps * 100 / u32::from(layout::STEPS);
        format!("fetching state from {donor}: {percent}% done, {megabytes} MiB received")
    }

    pub fn patched(
        &mut self,
        stream: usize,
        digest_scan: Option<DigestScan>,
        context: &mut Context,
    ) {
        match (&self.stage, digest_scan) {
            (Stage::Marking, _) => {
                self.stage = Stage::Copying;
                for (stream, from) in self.bounds[..STREAMS].iter().enumerate() {
                    self.patch(stream, Vec::new(), from.clone(), context);
                }
            }
            (Stage::Copying, Some(digest_scan)) => {
                let pull = Pull::at(self.paced_until.max(context.now));
                let give_up_at = pull.due() + context.tuning.pull.donor_timeout;
                self.streams[stream] = Stream::Asking { digest_scan, pull, give_up_at };
            }
            (Stage::Copying, None) => {
                self.streams[stream] = Stream::Done;
                if self.streams.iter().all(|stream| matches!(stream, Stream::Done)) {
                    self.finish(context);
                }
            }
            (Stage::Finishing | Stage::Finished, _) => self.stage = Stage::Finished,
            (Stage::Failed, _) => unreachable!("a transfer fails only after its last job"),
        }
    }

    /// Takes the donor's rows for `from..until`.
    pub fn receive(
        &mut self,
        ticket: u64,
        Range { start: from, end: until }: Range<Blob>,
        rows: Vec<Row>,
        kept: Vec<bool>,
        context: &mut Context,
    ) {
        let asked = |s: &Stream| matches!(s, Stream::Asking { digest_scan, .. } if digest_scan.from == from);
        let Some(stream) = self.streams.iter().position(asked).filter(|_| ticket == self.ticket)
        else {
            return;
        };
        let Stream::Asking { digest_scan, .. } =
            std::mem::replace(&mut self.streams[stream], Stream::AtDisk)
        else {
            unreachable!("just matched")
        };
        context.counters.add(Event::TransferredRows, rows.len());
        let mut writes: Vec<Change> = Vec::with_capacity(rows.len());
        let bytes: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        self.received_bytes += bytes as u64;
        self.paced_until = self.paced_until.max(context.now)
            + Duration::from_secs_f64(
                bytes as f64 / context.tuning.executor.transfer_bytes_per_second,
            );
        for (key, value) in rows {
            self.hash += weight_of(&key, &value);
            writes.push((key, Some(value)));
        }
        for (own, kept) in digest_scan.rows.into_iter().zip(kept).filter(|(own, _)| own.key < until)
        {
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
        self.steps_done[stream] =
            layout::steps_before(&until).saturating_sub(layout::steps_before(&self.bounds[stream]));
        self.patch(stream, writes, until, context);
    }

    pub fn poll(&mut self, context: &mut Context) {
        for stream in &mut self.streams {
            let Stream::Asking { digest_scan, pull, .. } = stream else { continue };
            if pull.poll(context.now, &context.tuning.pull.state).is_some() {
                context.send(self.donor, request(self.ticket, digest_scan));
            }
            context.wake_by(pull.due());
        }
    }

    /// Commits `writes`, and goes on from `from` unless the stream ends there.
    fn patch(&self, stream: usize, writes: Vec<Change>, from: Blob, context: &mut Context) {
        let (to, chunk_bytes) =
            (self.bounds[stream + 1].clone(), context.settings.fetch_chunk_bytes);
        let digest_scan =
            (from < to).then(|| DigestScan { from, to, chunk_bytes, rows: Vec::new() });
        context.start(Work::Patch { stream, writes, digest_scan });
    }

    fn finish(&mut self, context: &mut Context) {
        if self.hash != self.expected {
            let StateTransfer { donor, hash, expected, .. } = self;
            tracing::error!("the rows of {donor} hash to {hash}, not {expected}: trying again");
            self.stage = Stage::Failed;
            return;
        }
        self.stage = Stage::Finishing;
        let writes = vec![(layout::SUMMARY.into(), Some(self.summary[..].into()))];
        context.start(Work::Patch { stream: 0, writes, digest_scan: None });
    }
}

/// The session under which a checkpoint's rows are asked for. It names the checkpoint, because a
/// late copy of the first request can make a restarted donor offer another.
pub fn ticket_for(summary: &[u8]) -> u64 {
    fingerprint(summary)
}

fn request(ticket: u64, digest_scan: &DigestScan) -> Sibling {
    let have = digest_scan.rows.iter().map(|row| row.digest).collect();
    Sibling::WantRows { ticket, from: digest_scan.from.clone(), to: digest_scan.to.clone(), have }
}
