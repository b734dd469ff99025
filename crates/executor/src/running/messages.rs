//! What a running replica does with each message: from its feeders, from its siblings, and relayed
//! from further away. No task runs here. That waits for the next turn.

use lockstep_model::{
    Event, NodeId, Time, Zone,
    message::{Down, Message, Relayed, Sibling},
    store::Fault,
};

use super::Running;
use crate::{context::Context, repair::Scrub};

const MOST_SCOUTS: usize = 1024;

impl Running {
    pub fn receive(
        &mut self,
        from: NodeId,
        message: Message,
        context: &mut Context,
    ) -> Result<(), Fault> {
        let now = context.now;
        match message {
            Message::Down(Down::Feed(feed)) => self.intake.receive(from.zone(), feed, now),
            Message::Down(Down::Marks(marks)) => {
                let performer = &mut self.scheduler.performer;
                performer.kept.trim(&marks);
                performer.senders.scale_to(performer.kept.bytes());
                if let Some(own) = marks.get(context.partition.index()) {
                    self.released = self.released.union(own);
                }
            }
            Message::Down(Down::Gone(through)) if self.intake.received() < through => {
                context.counters.count(Event::SlicesGone);
                self.gone_through = through;
            }
            Message::Down(Down::Forked) => {
                return Err(Fault::Fork(format!("{from} has another history than this replica")));
            }
            Message::Parcels(parcels) => {
                parcels.iter().for_each(|(_, parcels)| self.scheduler.receive_parcels(parcels));
            }
            Message::Relay { from, via, body, .. } => {
                self.receive_relayed(from, via, *body, context)
            }
            Message::Sibling(Sibling::Hash(epoch, hash)) => {
                let mine = self.scheduler.ledger.hash_at(epoch);
                self.audit.compare(from, epoch, hash, mine, context)?;
            }
            Message::Sibling(Sibling::WantHash(epoch)) => {
                if let Ok(hash) = self.scheduler.ledger.hash_at(epoch) {
                    context.send(from, Sibling::Hash(epoch, hash));
                }
            }
            Message::Sibling(Sibling::WantState { session }) => {
                self.suspect_disk(from, session, now);
                if self.is_fit_to_donate(now) {
                    self.donor.want_state(from, session, context);
                }
            }
            Message::Sibling(Sibling::WantRows { ticket, from: start, to, have }) => {
                self.donor.want_rows(from, ticket, start..to, have, context);
            }
            _ => {}
        }
        Ok(())
    }

    /// A sibling wants state. If this replica is mute, or the sibling's last fetch came to nothing,
    /// the fault may be in this one's disk.
    fn suspect_disk(&mut self, from: NodeId, session: u64, now: Time) {
        let suspect = self.audit.is_mute(now) || self.donor.has_served_before(from, session);
        match self.scrub {
            Scrub::Unneeded if suspect => self.scrub = Scrub::Wanted,
            Scrub::Passed if !suspect => self.scrub = Scrub::Unneeded,
            // The sibling has given up the state that it was arguing from.
            Scrub::Passed => self.audit.drop_dispute(from),
            _ => {}
        }
    }

    fn receive_relayed(&mut self, from: NodeId, via: Zone, body: Relayed, context: &mut Context) {
        match (body, from) {
            (Relayed::Parcels { parcels, piece, gone }, _) => {
                self.scheduler.receive_parcels(&parcels);
                if let Some(piece) = piece {
                    context.counters.count(Event::ParcelPieces);
                    let (wanted, inbox) = (vec![piece.id], &mut self.scheduler.performer.inbox);
                    if let Some(offset) = inbox.receive_piece(piece, context.now) {
                        self.relay(from, via, Relayed::WantParcels { wanted, offset }, context);
                    }
                }
                if gone.is_some_and(|id| self.scheduler.performer.inbox.awaits(id)) {
                    context.counters.count(Event::ParcelsGone);
                    self.gone_parcel = gone;
                }
            }
            _ if self.audit.is_mute(context.now) => {}
            (Relayed::WantParcels { wanted, offset }, NodeId::Replica(partition, _)) => {
                let kept = &self.scheduler.performer.kept;
                let (parcels, gone) = kept.find(partition, &wanted);
                let piece = kept.find_piece(partition, &wanted, offset);
                if gone.is_some() || piece.is_some() || !parcels.is_empty() {
                    context.counters.count(Event::ParcelsResent);
                    self.relay(
                        from,
                        via,
                        Relayed::Parcels { parcels: parcels.into(), piece, gone },
                        context,
                    );
                }
            }
            (Relayed::Scout(scout), _) => {
                if self.intake.is_current(self.admitted(), context.now)
                    && self.scouts.len() < MOST_SCOUTS
                {
                    self.scouts.push_back((from, context.now, scout));
                }
            }
            (Relayed::WantParcels { .. }, NodeId::Sequencer(..)) => {}
        }
    }
}
