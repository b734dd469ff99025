//! Asks for the row sets that have not come by themselves, and answers others who ask.
//!
//! A replica that replays or trails needs only what a sibling has used already. So it first asks that sibling's
//! [archive](crate::repair::Archive), in one message that passes no sequencer. Only then does it ask the senders, each of
//! their replicas and each path in turn, as an active replica does at once. All that a turn asks or answers through
//! its dispatcher leaves as one message.
//!
//! An archive may have to read its disk. So a replay has one probe open there, and admits no further window meanwhile.

use std::collections::BTreeMap;

use lockstep_model::{
    Event, NodeId, PartitionId, Pull,
    message::{Errand, Errands, Refetch, Resent, Want},
    slice::LoanId,
};

use super::Running;
use crate::{
    context::Context,
    exchange::{Ask, Route},
    repair::Query,
};

impl Running {
    /// Asks for late row sets at each watch interval, and for a replay's when its window fills. No row set comes
    /// unasked once the inbox has dropped it for lack of room. The replica then asks whenever it completes
    /// an epoch or a task can book room, since at one step an interval it could be slower than the
    /// cluster for ever.
    pub(super) fn ask_for_row_sets(&mut self, context: &mut Context) {
        let (now, oldest_open) = (context.now, self.scheduler.hash_history.complete().next());
        let inbox = &self.scheduler.exchange().inbox;
        let is_replaying = !self.subscription.is_current(self.admitted(), now);
        let is_fetching = inbox.has_deferred() || (is_replaying && !self.scheduler.can_queue());
        let is_starved = !self.scheduler.has_ready()
            && (inbox.has_news() || (is_fetching && oldest_open > self.oldest_open_when_asked));
        let has_filled = now >= inbox.archive_due && self.replay_window.take_filled();
        if now < self.next_watch && !is_starved && !has_filled && !inbox.may_request() {
            return;
        }
        self.oldest_open_when_asked = oldest_open;
        let mut messages = BTreeMap::<_, Vec<_>>::new();
        for (ask, wanted) in self.scheduler.take_overdue(now) {
            context.counters.add(Event::RowSetsWanted, wanted.len());
            let mut is_relayed = false;
            for id in wanted {
                let (route, alone) = match ask {
                    Ask::Probe(from, attempt) => {
                        (self.probe_route(id, from, attempt, context), None)
                    }
                    Ask::Whole(route) => (route, None),
                    Ask::Fragment(route, ..) => (route, Some(id)),
                };
                is_relayed |= !context.siblings().contains(&route.0);
                messages.entry((route, ask.want(), alone)).or_default().push(id);
            }
            if !is_relayed && ask.want() == Want::Probe {
                let inbox = &mut self.scheduler.exchange_mut().inbox;
                inbox.refund_probe();
                if is_replaying {
                    inbox.archive_due = now + context.tuning.pull.archived_slices.timeout;
                }
            }
        }
        for (((to, via), want, _), mut wanted) in messages {
            wanted.sort_unstable();
            self.add_errand((to, via), &Refetch::Want { wanted, want }, context);
        }
    }

    fn probe_route(&self, id: LoanId, from: PartitionId, attempt: u32, context: &Context) -> Route {
        let (home, now) = (context.me.zone(), context.now);
        let follows = !self.is_active(now)
            || !self.subscription.has_caught_up(id.epoch.back(1))
            || self.subscription.is_behind(self.admitted(), now);
        let (siblings, tuning) = (&context.sibling_reports, &context.tuning.executor);
        let archivist = match self.released.covers(id.epoch) {
            true => self.archivist(id.epoch, attempt, context),
            false if follows && attempt < Pull::ROUND => {
                siblings.serving_archivist(id.epoch, attempt, now, tuning)
            }
            false => None,
        };
        match archivist {
            Some(sibling) => (sibling, sibling.zone()),
            None => (
                NodeId::Replica(from, self.suppliers.get(&from).unwrap_or(&home).plus(attempt)),
                home.plus(attempt + attempt / Pull::ROUND),
            ),
        }
    }

    pub(super) fn receive_errand(&mut self, errand: Errand, context: &mut Context) {
        let (from @ NodeId::Replica(partition, zone), via) = (errand.from, errand.via) else {
            return;
        };
        let is_sibling = partition == context.partition;
        match errand.body() {
            Refetch::Resent(mut reply) => {
                let gone = reply.gone.take();
                if !reply.row_sets.is_empty() {
                    self.suppliers.insert(partition, zone);
                }
                context.counters.add(Event::RowSetFragments, usize::from(reply.fragment.is_some()));
                context.counters.add(Event::ArchiveAnswered, usize::from(is_sibling));
                context
                    .counters
                    .add(Event::ArchiveReplayed, usize::from(is_sibling && self.is_left_behind()));
                self.scheduler.receive_reply(reply, (from, via), context.now);
                let inbox = &mut self.scheduler.exchange_mut().inbox;
                if is_sibling {
                    inbox.archive_due = context.now;
                }
                match gone.filter(|&(id, _)| inbox.awaits(id)) {
                    // The sibling may yet get a row set that its sender still keeps.
                    Some((id, _)) if is_sibling && !self.released.covers(id.epoch) => {}
                    Some((id, _)) if is_sibling => context.sibling_reports.lacks(from, id.epoch),
                    Some((id, watermark)) => {
                        context.counters.count(Event::RowSetsGone);
                        (self.gone_row_set, self.released) =
                            (Some(id), self.released.union(&watermark));
                    }
                    None => {}
                }
            }
            Refetch::Want { .. } if self.audit.is_mute(context.now) || !self.is_checked() => {}
            Refetch::Want { wanted, want } if is_sibling => {
                self.archive.ask(from, Query::RowSets(wanted, want));
            }
            Refetch::Want { wanted, want } => {
                let (exchange, tuning) = (self.scheduler.exchange(), &context.tuning.executor);
                let mut reply = exchange.sent_log.find(partition, (&wanted, want), tuning);
                if want == Want::Probe && exchange.resend_renewals(&wanted, &mut reply) {
                    context.counters.count(Event::RenewalsResent);
                }
                if reply != Resent::default() {
                    let has_rows = !reply.row_sets.is_empty() || reply.fragment.is_some();
                    context.counters.add(Event::RowSetsResent, usize::from(has_rows));
                    self.add_errand((from, via), &Refetch::Resent(reply), context);
                }
            }
        }
    }

    fn add_errand(&mut self, route: Route, body: &Refetch, context: &mut Context) {
        if context.siblings().contains(&route.0) {
            return context.send(route.0, body.alone(context.me, route));
        }
        context.counters.count(Event::ErrandRelayed);
        body.append_to(&mut self.errands, context.me, route);
        if self.errands.len() > context.tuning.path.max_joined_bytes {
            self.send_errands(context);
        }
    }

    pub(super) fn send_errands(&mut self, context: &mut Context) {
        if !self.errands.is_empty() {
            let errands = Errands(std::mem::take(&mut self.errands).into());
            context.send(self.subscription.dispatcher(), errands);
        }
    }
}
