//! What a running replica does with each message: from its dispatchers, from its siblings, and
//! relayed from other partitions.
//!
//! Any message may be lost, repeated or late, so a handler only records what is news and ignores
//! the rest. No task runs here. Tasks wait for the next turn, so that all the messages that arrived
//! together are dealt with in one batch.

use lockstep_model::{
    Event, NodeId, Zone,
    message::{Down, Message, Relayed, RowSetRun, Sibling},
    store::Fault,
};

use super::Running;
use crate::{context::Context, repair::Query};

impl Running {
    pub fn receive(
        &mut self,
        from: NodeId,
        message: Message,
        context: &mut Context,
    ) -> Result<(), Fault> {
        let now = context.now;
        match message {
            Message::Down(Down::Slices(feed)) => {
                self.subscription.receive(from.zone(), feed, context);
                self.scheduler.stopwatch().slices_arrived(self.subscription.received(), now);
            }
            Message::Down(Down::Watermarks(watermarks)) => {
                self.scheduler.trim_sent_log(&watermarks);
                if let Some(own) = watermarks.get(context.partition.index()) {
                    (self.released, self.knows_released) = (self.released.union(own), true);
                }
            }
            Message::Down(Down::Gone(through)) if self.subscription.received() < through => {
                context.counters.count(Event::SlicesGone);
                self.gone_through = through;
                self.subscription.hear_gone();
            }
            Message::Down(Down::RoundTrip(measured)) => {
                if let Some(tuning) = context.tuning.following(measured, &context.settings) {
                    self.scheduler.retune(&tuning);
                    self.audit.grace = tuning.executor.dispute_grace;
                    context.tuning = tuning;
                }
            }
            Message::Down(Down::WallTime(epoch, wall_ms)) => {
                self.wall_time.hear(epoch, wall_ms, self.admitted())
            }
            Message::Down(Down::WantCheckpoint(through)) => self.asked_through = Some(through),
            Message::Down(Down::Active(is_active)) => {
                if is_active && !self.audience.has_lease(from.zone(), now) {
                    self.subscription.hear_invitation(from.zone());
                }
                self.audience.hear(from, is_active, context)
            }
            Message::Down(Down::Vouched(epoch)) => {
                self.vouching.vouched = self.vouching.vouched.max(epoch)
            }
            Message::Down(Down::Forked) => {
                return Err(Fault::Fork(format!("{from} has another history than this replica")));
            }
            Message::RowSets(row_sets) => {
                // A replay needs old row sets, which its senders' new ones say nothing about.
                let unasked_at = self.subscription.is_current(self.admitted(), now).then_some(now);
                for RowSetRun { encoded: run, .. } in row_sets.runs() {
                    self.scheduler.receive_row_sets(&run, unasked_at);
                }
            }
            Message::Errands(errands) => {
                errands.iter().for_each(|errand| self.receive_errand(errand, context))
            }
            Message::Relay { from, via, body, .. }
                if matches!(*body, Relayed::ReconQuery(_) | Relayed::WantPreview { .. })
                    && !self.is_active(now) =>
            {
                self.deferred.push((from, via), *body, now)
            }
            Message::Relay { from, via, body, .. } => {
                self.receive_relayed(from, via, *body, context)
            }
            Message::Sibling(Sibling::Hash(epoch, hash)) => {
                let mine = self.scheduler.hash_history.hash_at(epoch).map(|it| it.state);
                self.audit.compare(from, epoch, hash, mine, context)?;
            }
            Message::Sibling(Sibling::WantHash(epoch)) => self.audit.hear_question(from, epoch),
            Message::Sibling(Sibling::WantState { search, needs_check, is_doubted }) => {
                // It may only have missed the word that this replica's archive has what it needs.
                context.next_progress = now;
                if self.self_check.hear_search(search, is_doubted, self.audit.is_mute(now)) {
                    // The sibling has given up the state that it was arguing from.
                    self.audit.drop_dispute(from);
                }
                if self.is_fit_to_donate(now) {
                    let is_active = self.is_active(now);
                    let stored = self.is_restartable().then_some(&self.watermark);
                    self.donor.want_state(
                        (from, search),
                        needs_check,
                        (stored, is_active),
                        context,
                    );
                }
            }
            Message::Sibling(Sibling::WantPieces { ticket, wanted, lost, probe }) => {
                self.donor.want_pieces((from, ticket), wanted, (probe, lost), context)
            }
            Message::Sibling(Sibling::WantLeave { request }) => {
                self.give_leave(from, request, context)
            }
            Message::Sibling(Sibling::Leave { request }) => self.leave.receive(from, request),
            Message::Sibling(Sibling::WantSlices { after }) => {
                self.archive.ask(from, Query::SlicesAfter(after));
            }
            Message::Sibling(Sibling::Slices(feeds)) => {
                self.receive_archived_slices(feeds, context)
            }
            Message::Sibling(Sibling::WantChanges(range)) => {
                self.give_changes(from, range, context)
            }
            Message::Sibling(Sibling::Changes { asked, blocks, first }) => {
                self.change_log.hear_trimmed(from, first, self.scheduler.recorder_mut(), context);
                self.change_log.receive(from, asked, blocks, context)
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn receive_relayed(
        &mut self,
        from: NodeId,
        via: Zone,
        body: Relayed,
        context: &mut Context,
    ) {
        match body {
            _ if self.audit.is_mute(context.now) || !self.is_checked() => {}
            Relayed::Refused { work } => self.load_meter.window.refused += work,
            Relayed::WantSeed(part) => self.give_seed((from, via), part, context),
            Relayed::Seed(..) | Relayed::Reads { .. } | Relayed::Rows { .. } => {}
            Relayed::ReconQuery(recon_query) => {
                if self.subscription.is_current(self.admitted(), context.now)
                    && self.recon_queries.len() < context.tuning.executor.max_recon_queries
                {
                    self.recon_queries.push_back((from, context.now, recon_query));
                }
            }
            Relayed::WantPreview { ticket, head, wanted } => {
                if self.subscription.is_current(self.admitted(), context.now) {
                    self.previews.want(from, ticket, head, wanted, context.now);
                }
            }
            Relayed::ProxyLoans { home, loans } => {
                self.previews.hear_proxy_loans((from, home), loans, context.now)
            }
            Relayed::Timers(queue, news) => self.timer_reads.hear(from, queue, news),
            Relayed::Suspect | Relayed::Preview { .. } => {}
        }
    }
}
