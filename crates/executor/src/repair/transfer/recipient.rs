//! The recipient's side of a [state transfer](super): it puts the pieces in order, and has jobs store them.
//!
//! On a slow link a piece may wait for seconds behind the others, so no timeout can tell that it is lost. The recipient
//! *probes* instead. The donor's reply takes the same link as the pieces, and says how many have gone ahead of it.
//!
//! However a transfer ends, the store is whole. If the donor dies after the base, the recipient replays from what it has.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use lockstep_model::{
    Event, HashKey, NodeId, Pull, Time,
    message::{Sibling, Watermark},
    store::{Fault, Incoming, StateStore, Taken},
};

use super::{Mark, Offer, Proving, Verdict, window_pieces};
use crate::{
    checkpoint::{self, TRANSFER_IN_PROGRESS},
    context::Context,
    job::Work,
    state::layout,
};

/// A job stores this part of the window at most, so that the link is never idle.
const JOBS_PER_WINDOW: u64 = 4;
const FULL_DISK_INTERVAL: Duration = Duration::from_millis(100);

pub struct Recipient {
    offer: Offer,
    began: Time,
    stage: Stage,
    link: Link,
    /// `None` before the first job, and during each.
    incoming: Option<Box<dyn Incoming>>,
    is_storing: bool,
    /// When a piece was last stored.
    advanced: Time,
    rest_until: Time,
    has_dropped_store: bool,
    has_installed: bool,
}

/// What has arrived, and what to ask for.
struct Link {
    /// The pieces before this have been stored.
    stored: u64,
    /// What the donor was last told of that.
    told: u64,
    arrived: BTreeMap<u64, Bytes>,
    /// How many there are in all, once the donor knows.
    end: Option<u64>,
    heard: Time,
    pull: Pull,
    probe: u64,
    is_probe_answered: bool,
    /// To be asked for with the next probe. The replies to earlier probes cannot know of that request.
    lost: Vec<u64>,
    asked_again_in: u64,
    received_bytes: u64,
    expected_bytes: u64,
}

#[derive(Clone, Copy)]
enum Stage {
    Copying,
    Stopping(Outcome),
    Closing(Outcome),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The store holds one of the donor's checkpoints.
    Copied,
    /// The donor has fallen silent, or the disk has stayed full.
    Abandoned,
    /// The disk has no room for both stores.
    Crowded,
    /// A piece has failed its checksum, or the rows do not add up.
    Bad,
}

/// The job that stores some pieces. The first begins the copy.
pub struct Storing {
    donor: NodeId,
    incoming: Option<Box<dyn Incoming>>,
    pieces: Vec<Bytes>,
    may_drop_store: bool,
}

pub struct PiecesStored {
    incoming: Box<dyn Incoming>,
    count: u64,
    /// What became of the piece after those.
    obstacle: Option<Taken>,
    has_dropped_store: bool,
    installed: usize,
    /// Of what the store then holds, unless that is a mixture.
    watermark: Option<Watermark>,
}

/// The job that deletes whatever has not been installed. It begins the proof too, which is all of it for a small store.
pub struct Closing {
    incoming: Option<Box<dyn Incoming>>,
    proving: Option<Proving>,
}

impl Recipient {
    /// No job may be running.
    pub fn begin(offer: Offer, context: &mut Context) -> Recipient {
        let (donor, epoch, now) = (offer.donor, offer.watermark.through, context.now);
        tracing::warn!(%donor, %epoch, "fetching a sibling's state");
        context.counters.count(Event::TransferStarted);
        Recipient {
            offer,
            began: now,
            stage: Stage::Copying,
            link: Link::new(now),
            incoming: None,
            is_storing: false,
            advanced: now,
            rest_until: now,
            has_dropped_store: false,
            has_installed: false,
        }
    }

    pub fn donor(&self) -> NodeId {
        self.offer.donor
    }

    /// What comes after this should be kept meanwhile.
    pub fn watermark(&self) -> &Watermark {
        &self.offer.watermark
    }

    /// Whether the store is still as it was before the transfer.
    pub fn has_old_store(&self) -> bool {
        !self.has_dropped_store && !self.has_installed
    }

    pub fn note(&self) -> String {
        let Link { received_bytes, expected_bytes, .. } = self.link;
        let percent = (received_bytes * 100).checked_div(expected_bytes).unwrap_or(0).min(99);
        let (donor, megabytes) = (self.donor(), received_bytes >> 20);
        let waits = if self.rest_until > self.advanced { ", but its disk is full" } else { "" };
        format!("fetching state from {donor}: {percent}% done, {megabytes} MiB received{waits}")
    }

    /// Takes in a message from the donor.
    pub fn receive(&mut self, message: Sibling, context: &mut Context) {
        match message {
            Sibling::Piece { ticket, number, bytes } if ticket == self.offer.ticket => {
                self.link.hear_piece(number, bytes, context)
            }
            Sibling::Sent { ticket, probe, count, left_bytes } if ticket == self.offer.ticket => {
                self.link.hear_sent(probe, count, left_bytes, context.now)
            }
            _ => {}
        }
    }

    pub fn stored(&mut self, stored: PiecesStored, context: &mut Context) {
        let PiecesStored { incoming, count, obstacle, has_dropped_store, installed, watermark } =
            stored;
        (self.incoming, self.is_storing) = (Some(incoming), false);
        self.link.stored += count;
        self.link.arrived = self.link.arrived.split_off(&self.link.stored);
        if count > 0 {
            self.advanced = context.now;
        }
        context.counters.add(Event::TransferDroppedStore, has_dropped_store.into());
        let followed = installed.saturating_sub((!self.has_installed).into());
        context.counters.add(Event::TransferFollowed, followed);
        self.has_dropped_store |= has_dropped_store;
        self.has_installed |= installed > 0;
        if let Some(watermark) = watermark {
            self.offer.watermark = watermark;
        }
        match obstacle {
            Some(Taken::Damaged) => {
                tracing::error!("a table of {} has arrived damaged", self.donor());
                context.counters.count(Event::TransferDamaged);
                self.stage = Stage::Stopping(Outcome::Bad);
            }
            // A second base is not worth the first.
            Some(Taken::Crowded) if self.has_installed => {
                self.stage = Stage::Stopping(Outcome::Copied)
            }
            Some(_) if self.has_old_store() && !self.offer.is_checked => {
                tracing::warn!(
                    "the disk has no room for two stores, so a donor must check its own first"
                );
                self.stage = Stage::Stopping(Outcome::Crowded);
            }
            Some(_) => self.rest_until = context.now + FULL_DISK_INTERVAL,
            None => {}
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        if matches!(self.stage, Stage::Copying) && !self.is_storing && self.is_over(context) {
            let outcome = if self.has_installed { Outcome::Copied } else { Outcome::Abandoned };
            self.stage = Stage::Stopping(outcome);
        }
        match self.stage {
            Stage::Copying => {
                self.store(context);
                // Until then, the donor keeps its tables for a disk that is slow.
                if context.now - self.advanced < context.tuning.pull.hung_recipient_after {
                    self.link.ask(&self.offer, context);
                }
            }
            Stage::Stopping(outcome) => {
                let proving = self.has_installed.then(|| Proving::first(&context.settings));
                context.start(Work::CloseCopy(Closing { incoming: self.incoming.take(), proving }));
                self.stage = Stage::Closing(outcome);
            }
            Stage::Closing(_) => {}
        }
    }

    /// Takes what the last job has found.
    pub fn closed(&self, verdict: Option<Verdict>, context: &mut Context) -> Outcome {
        let Stage::Closing(outcome) = self.stage else { unreachable!("it has started that job") };
        let outcome = match verdict {
            Some(verdict) if verdict.report_if_refuted(self.donor(), context) => Outcome::Bad,
            _ => outcome,
        };
        let (megabytes, took) = (self.link.received_bytes >> 20, context.now - self.began);
        tracing::info!(?outcome, megabytes, ?took, "the state transfer has ended");
        let is_copied = outcome == Outcome::Copied;
        context.counters.count(if is_copied {
            Event::TransferFinished
        } else {
            Event::TransferAbandoned
        });
        outcome
    }

    fn is_over(&self, context: &Context) -> bool {
        let (now, tuning) = (context.now, &context.tuning.pull);
        if self.link.end == Some(self.link.stored) {
            return true;
        } else if self.link.arrived.contains_key(&self.link.stored) {
            return now - self.advanced > tuning.hung_recipient_after;
        }
        // With another donor the base begins again, so a long one is worth a longer wait.
        let patience = match self.has_installed {
            true => Duration::ZERO,
            false => ((self.link.heard - self.began) / 4).min(tuning.donor_search_lifetime),
        };
        now > self.link.heard.max(self.advanced) + tuning.donor_timeout + patience
    }

    fn store(&mut self, context: &mut Context) {
        if self.is_storing || !self.link.arrived.contains_key(&self.link.stored) {
            return;
        } else if context.now < self.rest_until {
            return context.wake_by(self.rest_until);
        }
        let numbers =
            self.link.stored..self.link.stored + window_pieces(&context.settings) / JOBS_PER_WINDOW;
        let pieces = numbers.map_while(|number| self.link.arrived.get(&number).cloned()).collect();
        self.is_storing = true;
        context.start(Work::StorePieces(Storing {
            donor: self.offer.donor,
            incoming: self.incoming.take(),
            pieces,
            may_drop_store: self.offer.is_checked && !self.has_installed,
        }));
    }
}

impl Link {
    fn new(now: Time) -> Link {
        Link {
            stored: 0,
            told: 0,
            arrived: BTreeMap::new(),
            end: None,
            heard: now,
            pull: Pull::AT_ONCE,
            probe: 0,
            is_probe_answered: false,
            lost: Vec::new(),
            asked_again_in: 0,
            received_bytes: 0,
            expected_bytes: 0,
        }
    }

    fn has(&self, number: u64) -> bool {
        number < self.stored || self.arrived.contains_key(&number)
    }

    fn hear_piece(&mut self, number: u64, bytes: Bytes, context: &mut Context) {
        if self.has(number) || number >= self.stored + window_pieces(&context.settings) {
            return;
        }
        if self.is_probe_answered && number > 0 && !self.has(number - 1) {
            self.pull.reschedule(context.now);
        }
        context.counters.add(Event::TransferredBytes, bytes.len());
        (self.heard, self.received_bytes) = (context.now, self.received_bytes + bytes.len() as u64);
        self.arrived.insert(number, bytes);
    }

    fn hear_sent(&mut self, probe: u64, count: u64, left_bytes: Option<u64>, now: Time) {
        self.is_probe_answered |= probe == self.probe;
        self.expected_bytes = self.received_bytes + left_bytes.unwrap_or(0);
        self.end = self.end.or(left_bytes.is_none().then_some(count));
        if probe >= self.asked_again_in {
            self.lost = (self.stored..count).filter(|&number| !self.has(number)).collect();
            if !self.lost.is_empty() {
                self.pull.reschedule(now);
            }
        }
    }

    fn ask(&mut self, offer: &Offer, context: &mut Context) {
        let probes = self.pull.poll(context.now, &context.tuning.pull.state).is_some();
        let mut lost = Vec::new();
        if probes {
            (self.probe, self.is_probe_answered) = (self.probe + 1, false);
            lost = std::mem::take(&mut self.lost);
            lost.retain(|&number| !self.has(number));
            if !lost.is_empty() {
                self.asked_again_in = self.probe;
            }
        }
        if std::mem::replace(&mut self.told, self.stored) < self.stored || probes {
            let wanted = self.stored..self.stored + window_pieces(&context.settings);
            let want =
                Sibling::WantPieces { ticket: offer.ticket, wanted, lost, probe: self.probe };
            context.send(offer.donor, want);
        }
        context.wake_by(self.pull.due());
    }
}

impl Storing {
    pub fn run(self, store: &Arc<dyn StateStore>) -> Result<PiecesStored, Fault> {
        let Storing { donor, incoming, pieces, may_drop_store } = self;
        let marks = || vec![Mark::Unproven(donor.zone()).entry()];
        let mut incoming = incoming.unwrap_or_else(|| store.clone().receive_copy(marks()));
        let (mut count, mut obstacle, mut has_dropped_store, mut installed) = (0, None, false, 0);
        for piece in &pieces {
            match incoming.write(piece)? {
                Taken::Kept => {}
                Taken::Installed => installed += 1,
                Taken::Crowded if may_drop_store && installed == 0 => {
                    tracing::warn!("deleting the old store, to make room for {donor}'s");
                    store.reset(layout::SUMMARY, TRANSFER_IN_PROGRESS)?;
                    has_dropped_store = true;
                }
                taken => {
                    obstacle = Some(taken);
                    break;
                }
            }
            count += 1;
        }
        let watermark = (installed > 0).then(|| checkpoint::stored_watermark(&**store));
        let watermark = watermark.transpose()?.flatten();
        Ok(PiecesStored { incoming, count, obstacle, has_dropped_store, installed, watermark })
    }
}

impl Closing {
    pub fn run(
        self,
        store: &Arc<dyn StateStore>,
        hash_key: &HashKey,
    ) -> Result<Option<Verdict>, Fault> {
        drop(self.incoming);
        self.proving.map(|proving| proving.run(store, hash_key)).transpose()
    }
}
