//! Asking for the row sets that are late.
//!
//! A row set is often late only because it waits on a link behind others. To send it again would
//! make all of them later still. So asking has two steps:
//!
//! 1. A *probe* goes to each of the sender's replicas, and over each path, in turn. Its reply holds
//!    a few small row sets, and only offers the others.
//! 2. Once there is room for an offered row set, it is *requested* over the route of its offer.
//!    Links keep their order, so whatever was sent over that route before the offer has arrived, or
//!    is lost. But the copy that was sent unasked may have gone another way, so the request also
//!    waits while others of its epoch are still coming in.
//!
//! A request is never repeated. If nothing comes of it, probing starts again.
//!
//! After a power cut, every replica probes every partition, through sequencers that it shares with many others.
//! If those fell behind, all probes would time out and be sent again. So a sender gets one probe for all that is
//! due, and the more senders have been probed, the longer the next probes wait.
//!
//! Invariant: the open requests, of all senders together, are for at most `max_requested_bytes`.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Epoch, NodeId, PartitionId, Time, Zone, message::Want, slice::LoanId, tuning::ExecutorTuning,
};

use super::{Awaited, Inbox, Needs, room::is_small};
use crate::schedule::TaskId;

const MAX_WANTED_AT_ONCE: usize = 8192;

/// A replica, and the zone of the sequencers through which it is reached.
pub type Route = (NodeId, Zone);

/// The row sets to ask for.
pub type Wanted = BTreeMap<Ask, Vec<LoanId>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ask {
    /// With the number of probes that have gone before.
    Probe(PartitionId, u32),
    Whole(Route),
    /// A reply carries only one fragment, so each has its own request, with its offset.
    Fragment(Route, LoanId, u64),
}

/// An open request for a row set, or for its next fragment.
#[derive(Clone, Copy)]
pub struct Request {
    bytes: usize,
    sent: Time,
    timeout: Duration,
}

/// When the last request to be answered was sent, and when it was answered.
#[derive(Clone, Copy, Default)]
pub struct LastAnswer {
    sent: Time,
    at: Time,
}

/// The last row set that came unasked, late, and large enough to hold up those behind it.
#[derive(Clone, Copy)]
pub struct LastLate {
    pub epoch: Epoch,
    pub bytes: usize,
    pub at: Time,
}

impl Ask {
    pub fn want(self) -> Want {
        match self {
            Ask::Probe(..) => Want::Probe,
            Ask::Whole(_) => Want::From(0),
            Ask::Fragment(.., offset) => Want::From(offset),
        }
    }
}

impl Awaited {
    fn request(&self) -> Option<Request> {
        self.offer.as_ref()?.request
    }

    /// The route over which it can be requested, if it has room.
    fn route(&self) -> Option<Route> {
        self.pool().and(self.offer.as_ref()?.route)
    }
}

impl Inbox {
    /// Hands out room, and gives the row sets that it is time to ask for.
    pub fn take_overdue(
        &mut self,
        oldest_open: Epoch,
        now: Time,
        tuning: &ExecutorTuning,
        needs_of: impl Fn(TaskId) -> Needs,
    ) -> Wanted {
        self.await_overdue_shelves(now);
        self.hand_out_room(oldest_open, now, needs_of);
        self.end_lost_requests(now);
        let mut wanted = Wanted::new();
        self.request_offers(&mut wanted, now, tuning);
        self.probe(&mut wanted, oldest_open, now);
        self.may_request = false;
        wanted
    }

    /// Notes that a probe has passed no sequencer, and so need not delay the next ones.
    pub fn refund_probe(&mut self) {
        self.probes_paid_at = self.probes_paid_at - self.probe_cost;
    }

    /// Whether an offer has come, or a request has been answered, since requests were last made.
    pub fn may_request(&self) -> bool {
        self.may_request
    }

    /// Notes that a row set or its next fragment has come.
    pub(super) fn end_request(&mut self, id: LoanId, now: Time) {
        let offer = self.awaited.get_mut(&id).and_then(|awaited| awaited.offer.as_mut());
        if let Some(Request { sent, .. }) = offer.and_then(|offer| offer.request.take()) {
            (self.last_answer, self.may_request) = (LastAnswer { sent, at: now }, true);
        }
    }

    /// A request is not lost while the answers to those before it keep coming. If one is lost, all
    /// routes are found anew. Otherwise each offer of a node that has died would take its turn to
    /// hold up the others.
    fn end_lost_requests(&mut self, now: Time) {
        let mut has_lost = false;
        for awaited in self.awaited.values_mut() {
            let Some(Request { sent, timeout, .. }) = awaited.request() else { continue };
            if self.last_answer.sent <= sent {
                awaited.pull.reschedule(awaited.pull.due().max(self.last_answer.at + timeout));
            }
            if awaited.pull.due() <= now {
                (awaited.offer_mut().request, has_lost) = (None, true);
            }
        }
        let offers = self.awaited.values_mut().flat_map(|awaited| &mut awaited.offer);
        offers.filter(|_| has_lost).for_each(|offer| offer.route = None);
    }

    /// Small row sets go first, so that a trade does not wait for all of a wide read.
    fn request_offers(&mut self, wanted: &mut Wanted, now: Time, tuning: &ExecutorTuning) {
        let open = self.awaited.values().filter_map(Awaited::request);
        let mut requested_bytes: usize = open.map(|request| request.bytes).sum();
        let mut in_line = Vec::new();
        let queue = self.last_late.filter(|it| now - it.at < self.time_for(it.bytes, tuning));
        for (&id, awaited) in &mut self.awaited {
            let Some(route) = awaited.route() else { continue };
            let offer = awaited.offer_mut();
            // It is this replica that keeps it waiting, so its sender is not silent.
            offer.heard = now;
            let is_large = !is_small(offer.bytes);
            if !(is_large && queue.is_some_and(|queue| queue.epoch <= id.epoch)) {
                in_line.push((is_large, id, route));
            }
        }
        in_line.sort_unstable();
        for (_, id, route) in in_line.into_iter().take(MAX_WANTED_AT_ONCE) {
            let offer = self.awaited[&id].offer_mut();
            let offset = offer.received.len();
            let (ask, bytes) = match offer.fingerprint {
                None => (Ask::Whole(route), offer.bytes),
                Some(_) => (
                    Ask::Fragment(route, id, offset as u64),
                    tuning.max_fragment_bytes.min(offer.bytes - offset),
                ),
            };
            requested_bytes += bytes;
            if requested_bytes > tuning.max_requested_bytes {
                break;
            }
            let timeout = self.time_for(requested_bytes, tuning);
            let awaited = &mut self.awaited[&id];
            let offer = awaited.offer_mut();
            (offer.route, offer.request) = (None, Some(Request { bytes, sent: now, timeout }));
            awaited.pull.progressed();
            awaited.pull.reschedule(now + timeout);
            wanted.entry(ask).or_default().push(id);
        }
    }

    /// How long to wait for so many bytes.
    fn time_for(&self, bytes: usize, tuning: &ExecutorTuning) -> Duration {
        let fragments = bytes as f64 / tuning.max_fragment_bytes as f64;
        self.timers.max_timeout.mul_f64(fragments.min(1.0)).max(self.timers.timeout)
    }

    fn probe(&mut self, wanted: &mut Wanted, oldest_open: Epoch, now: Time) {
        self.came_late.retain(|_, at| now - *at < self.timers.timeout);
        if self.oldest_open.0 != oldest_open {
            self.oldest_open = (oldest_open, now);
        } else if now - self.oldest_open.1 > self.timers.max_timeout {
            self.came_late.clear();
        }
        if self.probes_paid_at > now + self.timers.timeout || now < self.archive_due {
            return;
        }
        let may_be_lost = |id: &LoanId, awaited: &Awaited| {
            id.epoch <= oldest_open
                || awaited.offer.is_some()
                || !self.came_late.contains_key(&awaited.from)
        };
        let is_due =
            |it: &Awaited| it.pull.due() <= now && !it.is_deferred() && it.route().is_none();
        let mut overdue: Vec<_> =
            self.awaited.iter_mut().filter(|(id, it)| is_due(it) && may_be_lost(id, it)).collect();
        overdue.sort_unstable_by_key(|(id, _)| **id);
        // The oldest row set chooses the route.
        let mut attempts = BTreeMap::new();
        for (&id, awaited) in overdue.into_iter().take(MAX_WANTED_AT_ONCE) {
            let attempt = awaited.pull.poll(now, &self.timers).expect("it is overdue");
            let attempt = *attempts.entry(awaited.from).or_insert(attempt);
            wanted.entry(Ask::Probe(awaited.from, attempt)).or_default().push(id);
        }
        self.probes_paid_at =
            self.probes_paid_at.max(now) + self.probe_cost * attempts.len() as u32;
    }
}
