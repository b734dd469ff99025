//! Siblings compare state hashes all the time, so that a replica that has gone wrong is found.
//!
//! Every replica sends its siblings the newest hash that it has. When two hashes for one
//! epoch differ, the two replicas are in *dispute*, and both ask the third. The replica that is
//! outvoted gives up its state and copies a sibling's. Until the third has answered, neither can be
//! trusted. So after a grace period both go *mute*: they go on executing, but send no results and
//! no row sets.
//!
//! Invariant: the audit condemns a replica's state only if both siblings agree on a different hash
//! for the same epoch. A replica on [probation](super::transfer::Probation) may have its donor's wrong rows, so it has no vote.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{Epoch, Event, NodeId, StateHash, Time, message::Sibling, store::Fault};

use super::agreement::Agreement;
use crate::{
    context::Context,
    schedule::{HashHistory, NoHash},
};

/// Of one sibling's questions for epochs that are not complete here. It repeats those that are dropped.
const MAX_WANTED: usize = 16;

pub struct Audit {
    siblings: [Peer; 2],
    /// How long a dispute may stay open before this replica goes mute.
    pub grace: Duration,
    pub has_vote: bool,
    /// When the state that it audits was restored.
    pub began: Time,
    next: Time,
    agreement: Agreement,
    /// When it last asked for a hash in order to agree.
    asked_at: Time,
}

struct Peer {
    node: NodeId,
    /// A hash that it sent for an epoch that is not complete here yet.
    early: Option<(Epoch, StateHash)>,
    /// The epochs whose hashes it has asked for, in that order.
    wanted: VecDeque<Epoch>,
    dispute: Option<Dispute>,
}

struct Dispute {
    epoch: Epoch,
    theirs: StateHash,
    since: Time,
    /// Whether the third has sided with this replica.
    won: bool,
}

impl Audit {
    pub fn new(siblings: [NodeId; 2], grace: Duration, has_vote: bool, now: Time) -> Audit {
        Audit {
            siblings: siblings.map(|node| Peer {
                node,
                early: None,
                wanted: VecDeque::new(),
                dispute: None,
            }),
            grace,
            has_vote,
            began: now,
            next: now,
            agreement: Agreement::default(),
            asked_at: now,
        }
    }

    /// The last epoch whose changes and state may leave the cluster.
    pub fn agreed(&self) -> Epoch {
        self.agreement.through()
    }

    /// The last epoch for which a sibling has sent the same hash.
    pub fn confirmed(&self) -> Epoch {
        self.agreement.confirmed()
    }

    /// Asks for the siblings' hashes once in each `period`, because something cannot wait for their next round.
    pub fn hasten(&mut self, history: &HashHistory, period: Duration, context: &mut Context) {
        let newest = history.newest().filter(|it| it.0 > self.agreed() && !self.is_disputed());
        let Some((epoch, _)) = newest else { return };
        if context.now >= self.asked_at + period {
            self.asked_at = context.now;
            self.siblings.iter().for_each(|peer| context.send(peer.node, Sibling::WantHash(epoch)));
        }
        context.wake_by(self.asked_at + period);
    }

    /// The sibling gets that hash as soon as the epoch is complete here.
    pub fn hear_question(&mut self, from: NodeId, epoch: Epoch) {
        let peer = self.siblings.iter_mut().find(|peer| peer.node == from);
        if let Some(peer) = peer.filter(|_| self.has_vote) {
            peer.wanted.truncate(MAX_WANTED - 1);
            peer.wanted.push_back(epoch);
        }
    }

    /// Whether this replica must not answer.
    pub fn is_mute(&self, now: Time) -> bool {
        self.disputes().any(|(_, dispute)| !dispute.won && now - dispute.since >= self.grace)
    }

    pub fn notes(&self) -> impl Iterator<Item = String> {
        self.disputes().map(|(node, dispute)| {
            let verdict =
                if dispute.won { "it is outvoted" } else { "waiting for the third replica" };
            format!("ALARM: the hash of {node} differs at epoch {}: {verdict}", dispute.epoch)
        })
    }

    /// Compares a sibling's hash with `mine` at the same epoch.
    pub fn compare(
        &mut self,
        from: NodeId,
        epoch: Epoch,
        theirs: StateHash,
        mine: Result<StateHash, NoHash>,
        context: &mut Context,
    ) -> Result<(), Fault> {
        let [first, second] = &mut self.siblings;
        let (peer, third) = if first.node == from { (first, second) } else { (second, first) };
        self.agreement.hear((mine == Ok(theirs)).then_some(epoch));
        match mine {
            Err(NoHash::NotYet) => _ = peer.early.get_or_insert((epoch, theirs)),
            Err(_) => {}
            Ok(mine) if mine == theirs => {
                context.counters.count(Event::HashesAgreed);
                // The hash is a running sum, so agreement now also settles every earlier epoch.
                peer.dispute.take_if(|dispute| dispute.epoch <= epoch);
                if let Some(dispute) = third.dispute.as_mut().filter(|d| d.epoch <= epoch) {
                    dispute.won = self.has_vote;
                }
            }
            Ok(mine) => {
                if third.dispute.as_ref().is_some_and(|d| (d.epoch, d.theirs) == (epoch, theirs)) {
                    let message =
                        format!("at epoch {epoch} both siblings have hash {theirs}, not {mine}");
                    return Err(Fault::Superseded(message));
                }
                if peer.dispute.is_none() {
                    tracing::error!(%from, %epoch, %mine, %theirs, "state hashes differ");
                    context.counters.count(Event::HashesDiffered);
                }
                // Keep the start of the dispute, or each new hash would restart the grace period.
                let (since, won) =
                    peer.dispute.take().map_or((context.now, false), |d| (d.since, d.won));
                peer.dispute = Some(Dispute { epoch, theirs, since, won });
                self.next = self.next.min(context.now + context.tuning.executor.dispute_delay);
            }
        }
        Ok(())
    }

    pub fn drop_dispute(&mut self, with: NodeId) {
        self.siblings
            .iter_mut()
            .filter(|peer| peer.node == with)
            .for_each(|peer| peer.dispute = None);
    }

    /// A hash that came early, if epochs up to `complete` can be compared now.
    pub fn take_comparable(&mut self, complete: Epoch) -> Option<(NodeId, (Epoch, StateHash))> {
        let comparable =
            |peer: &mut Peer| Some((peer.node, peer.early.take_if(|e| e.0 <= complete)?));
        self.siblings.iter_mut().find_map(comparable)
    }

    pub fn poll(&mut self, hash_history: &HashHistory, context: &mut Context) {
        self.answer_questions(hash_history, context);
        if !self.is_disputed() {
            self.agreement.advance(hash_history, context.now >= self.next);
        }
        if context.now >= self.next {
            let open = self.disputes().filter(|(_, dispute)| !dispute.won);
            let newest = open.map(|(_, dispute)| dispute.epoch).max();
            let known = hash_history.newest().filter(|_| self.has_vote);
            for peer in &self.siblings {
                if let Some((epoch, hash)) = known {
                    context.send(peer.node, Sibling::Hash(epoch, hash.state));
                }
                if let Some(epoch) = newest {
                    context.send(peer.node, Sibling::WantHash(epoch));
                }
            }
            // The report of progress is as frequent, and so shares these frames.
            if newest.is_none() {
                context.next_progress = context.now;
            }
            let tuning = &context.tuning.executor;
            self.next = context.now
                + if newest.is_some() { tuning.dispute_interval } else { tuning.hash_interval };
        }
        context.wake_by(self.next);
    }

    fn answer_questions(&mut self, history: &HashHistory, context: &mut Context) {
        for Peer { node, wanted, .. } in &mut self.siblings {
            let known = wanted.iter().rev().find_map(|&it| Some((it, history.hash_at(it).ok()?)));
            known.inspect(|&(epoch, hash)| context.send(*node, Sibling::Hash(epoch, hash.state)));
            wanted.retain(|&it| it > history.complete());
        }
    }

    fn is_disputed(&self) -> bool {
        self.disputes().any(|(_, dispute)| !dispute.won)
    }

    fn disputes(&self) -> impl Iterator<Item = (NodeId, &Dispute)> {
        self.siblings.iter().filter_map(|peer| Some((peer.node, peer.dispute.as_ref()?)))
    }
}
