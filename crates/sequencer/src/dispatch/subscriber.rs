//! One replica's subscription: where it has got to, and how much it may have outstanding. A slow
//! replica fills its own window and holds up nobody else.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{
    Digest, Epoch, LogTime, NodeId, Time,
    log::Stamp,
    message::{Down, HealthIssue, Slices},
};

use super::SliceBuffer;
use crate::{context::Context, epochs::Chain};

const FEED_BYTES: usize = 128 << 10;
const WINDOW_BYTES: usize = 4 << 20;
/// Epochs with nothing for the partition are only mentioned this often.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const LAPSES_AFTER: Duration = Duration::from_secs(1);
/// A replica that has not admitted a slice after this long is paused, dead or swamped.
const UNAVAILABLE_AFTER: Duration = Duration::from_millis(50);

pub struct Subscriber {
    pub node: NodeId,
    /// Everything up to here has been sent.
    cursor: Epoch,
    /// What the replica last said that it has.
    received: Stamp,
    outstanding: VecDeque<Outstanding>,
    outstanding_bytes: usize,
    health_issue: Option<HealthIssue>,
    heard: Time,
    next_heartbeat: Time,
}

/// A feed that has been sent and not admitted.
struct Outstanding {
    through: Epoch,
    bytes: usize,
    sent: Time,
}

impl Subscriber {
    pub fn new(node: NodeId) -> Subscriber {
        Subscriber {
            node,
            cursor: Epoch(0),
            received: Stamp::default(),
            outstanding: VecDeque::new(),
            outstanding_bytes: 0,
            health_issue: None,
            heard: Time::default(),
            next_heartbeat: Time::default(),
        }
    }

    pub fn pulled(
        &mut self,
        received: Stamp,
        admitted: Epoch,
        health_issue: Option<HealthIssue>,
        now: Time,
    ) {
        (self.received, self.health_issue, self.heard) = (received, health_issue, now);
        self.cursor = self.cursor.max(received.epoch);
        while let Some(feed) = self.outstanding.pop_front_if(|feed| feed.through <= admitted) {
            self.outstanding_bytes -= feed.bytes;
        }
    }

    pub fn has_lapsed(&self, now: Time) -> bool {
        now - self.heard > LAPSES_AFTER
    }

    pub fn owes_ack(&self) -> bool {
        !self.outstanding.is_empty()
    }

    pub fn health_issue(&self, now: Time) -> Option<&HealthIssue> {
        let late = self.outstanding.front().is_some_and(|feed| now - feed.sent > UNAVAILABLE_AFTER);
        if late { Some(&HealthIssue::Unavailable) } else { self.health_issue.as_ref() }
    }

    pub fn feed(
        &mut self,
        slice_buffer: &SliceBuffer,
        chain: &Chain,
        assembled: Epoch,
        head: Option<Epoch>,
        context: &mut Context,
    ) {
        if self.cursor < slice_buffer.base() {
            // Until every epoch is assembled, a copy-forward may yet bring the slices back.
            if head == Some(assembled) && context.is_due(self.next_heartbeat) {
                self.next_heartbeat = context.now + HEARTBEAT_INTERVAL;
                context.send(self.node, Down::Gone(slice_buffer.base()));
            }
            return;
        }
        loop {
            let (mut slices, mut bytes) = (Vec::new(), 0);
            let mut unsent = slice_buffer.since(self.cursor).peekable();
            let has_room = self.outstanding_bytes < WINDOW_BYTES;
            while let Some(slice) = unsent.next_if(|_| has_room && bytes < FEED_BYTES) {
                bytes += slice.bytes();
                slices.push(slice.clone());
            }
            if slices.is_empty() && !context.is_due(self.next_heartbeat) {
                return;
            }
            // Epochs behind the truncation point, which only a copy-forward holds, have no hash to check.
            let known = chain
                .stamp_of(self.received.epoch)
                .filter(|_| self.received.hash != Digest::default());
            if known.is_some_and(|stamp| stamp != self.received) {
                self.next_heartbeat = context.now + HEARTBEAT_INTERVAL;
                return context.send(self.node, Down::Forked);
            }

            let (epoch, time) = match (unsent.peek(), slices.last()) {
                (None, _) => (
                    assembled,
                    chain.get(assembled).expect("at or after the truncation point").time,
                ),
                (Some(_), Some(last)) => (last.epoch, last.time),
                // The window is full. This moves nothing forward, so its time is not used.
                (Some(_), None) => (self.cursor, LogTime::default()),
            };
            let through = chain.stamp_of(epoch).unwrap_or(Stamp { epoch, hash: Digest::default() });
            if !slices.is_empty() {
                self.outstanding.push_back(Outstanding {
                    through: epoch,
                    bytes,
                    sent: context.now,
                });
                self.outstanding_bytes += bytes;
            }
            context.send(
                self.node,
                Down::Slices(Slices { after: self.cursor, slices, through, time, head }),
            );
            (self.cursor, self.next_heartbeat) =
                (self.cursor.max(epoch), context.now + HEARTBEAT_INTERVAL);
        }
    }
}
