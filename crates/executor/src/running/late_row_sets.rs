//! Asks for the row sets that have not come by themselves, from each possible source in turn.

use std::collections::BTreeMap;

use lockstep_model::{Event, NodeId, PartitionId, Pull, message::Relayed, slice::LoanId};

use super::Running;
use crate::{
    context::Context,
    exchange::{Ask, Route},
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
        let has_filled = self.replay_window.take_filled();
        if now < self.next_watch && !is_starved && !has_filled && !inbox.may_request() {
            return;
        }
        self.oldest_open_when_asked = oldest_open;
        let mut messages = BTreeMap::<_, Vec<_>>::new();
        for (ask, wanted) in self.scheduler.take_overdue(now) {
            context.counters.add(Event::RowSetsWanted, wanted.len());
            for id in wanted {
                let (route, alone) = match ask {
                    Ask::Probe(from, attempt) => {
                        (self.probe_route(id, from, attempt, context), None)
                    }
                    Ask::Whole(route) => (route, None),
                    Ask::Fragment(route, ..) => (route, Some(id)),
                };
                messages.entry((route, ask.want(), alone)).or_default().push(id);
            }
        }
        for (((to, via), want, _), mut wanted) in messages {
            wanted.sort_unstable();
            self.relay(to, via, Relayed::WantRowSets { wanted, want }, context);
        }
    }

    fn probe_route(&self, id: LoanId, from: PartitionId, attempt: u32, context: &Context) -> Route {
        let home = context.me.zone();
        let is_dropped = self.released.covers(id.epoch);
        match is_dropped.then(|| self.archivist(id.epoch, attempt, context)).flatten() {
            Some(sibling) => (sibling, sibling.zone()),
            None => (
                NodeId::Replica(from, self.suppliers.get(&from).unwrap_or(&home).plus(attempt)),
                home.plus(attempt + attempt / Pull::ROUND),
            ),
        }
    }
}
