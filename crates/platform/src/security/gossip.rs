//! Connects a node's [`Keyring`] to the gossip that keeps its table of tokens current.
//!
//! [`lockstep_membership::gossip`] decides what to send and which table to adopt. The keyring is
//! shared with the API's threads, which check callers against it, and which put a table in force
//! themselves when they have committed one. So this module reads the keyring afresh for each step.

use std::{sync::Arc, time::Duration};

use lockstep_membership::gossip;
use lockstep_model::{
    NodeId, Time,
    message::{Message, TableStamp, Tokens},
    tuning::GossipTuning,
};

use super::Keyring;
use crate::ClusterFile;

pub struct Gossip {
    keyring: Arc<Keyring>,
    rules: gossip::Gossip,
    tuning: GossipTuning,
    /// The keyring's count of news when it was last looked at, and what it held then.
    seen: Option<(u64, TableStamp)>,
}

impl Gossip {
    pub fn new(keyring: Arc<Keyring>, me: NodeId, cluster: &ClusterFile) -> Gossip {
        let tuning = cluster.protocol_tuning(me).gossip;
        let rules = gossip::Gossip::new(me, cluster.topology(), tuning, crate::entropy());
        Gossip { keyring, rules, tuning, seen: None }
    }

    pub fn deadline(&self) -> Time {
        self.rules.deadline()
    }

    pub fn hear(&mut self, from: NodeId, message: Tokens, now: Time) {
        let heard = self.keyring.update(|copy| {
            if let Some(ago) = self.rules.renew(&message, copy.stamp(), now) {
                self.keyring.touch.note(ago, self.tuning.lease());
            }
            self.rules.hear(from, message, copy)
        });
        if let Err(error) = heard {
            tracing::warn!("cannot read the tokens from {from}: {error}");
        }
        // Only now, so that no caller is served from the table that the reply has replaced.
        if self.rules.is_confirmed() {
            self.keyring.confirm();
        }
    }

    /// For a sequencer that hears new epochs, and has put their revocations in force. It had every epoch `current_ago`.
    /// A revocation allows it one interval to notice that it misses some.
    pub fn note_touch(&self, current_ago: Duration) {
        let ago = current_ago.saturating_sub(self.tuning.interval);
        self.keyring.touch.note(ago, self.tuning.lease());
    }

    /// What to send in this turn.
    pub fn speak(&mut self, now: Time) -> impl Iterator<Item = (NodeId, Message)> + use<> {
        let mut messages = Vec::new();
        let held = match self.seen {
            Some((news, held)) if news == self.keyring.news() => held,
            _ => {
                // Emptied before the news is counted, so that any later news wakes this thread again.
                self.keyring.changed.take();
                let news = self.keyring.news();
                let held = self.keyring.update(|copy| {
                    messages.extend(copy.take_verdicts());
                    copy.stamp()
                });
                self.seen.insert((news, held)).1
            }
        };
        messages.extend(self.rules.speak(now, held));
        messages.retain(|message| {
            !matches!(message, (NodeId::Replica(..), Tokens::Checked(_) | Tokens::Lease { .. }))
                || self.keyring.touch.unbroken_since(self.tuning.recent_touch()).is_some()
        });
        messages.into_iter().map(|(to, it)| (to, Message::Tokens(it)))
    }
}
