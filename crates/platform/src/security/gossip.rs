//! Connects a node's [`Keyring`] to the gossip that keeps its table of tokens current.
//!
//! [`lockstep_membership::gossip`] decides what to send and which table to adopt. The keyring is
//! shared with the API's threads, which check callers against it, and which put a table in force
//! themselves when they have committed one. So this module reads the keyring afresh for each step.

use std::sync::Arc;

use lockstep_membership::gossip;
use lockstep_model::{
    NodeId, Time,
    message::{Message, Tokens},
};

use super::Keyring;
use crate::ClusterFile;

pub struct Gossip {
    keyring: Arc<Keyring>,
    rules: gossip::Gossip,
    /// The keyring's version in the last turn.
    version: Option<u64>,
}

impl Gossip {
    pub fn new(keyring: Arc<Keyring>, me: NodeId, cluster: &ClusterFile) -> Gossip {
        let tuning = cluster.protocol_tuning(me).gossip;
        let rules = gossip::Gossip::new(me, cluster.topology(), tuning, crate::entropy());
        Gossip { keyring, rules, version: None }
    }

    pub fn deadline(&self) -> Time {
        self.rules.deadline()
    }

    pub fn hear(&mut self, from: NodeId, message: Tokens) {
        match self.rules.hear(from, message, &*self.keyring.table()) {
            Ok(Some(table)) => self.keyring.adopt(table),
            Ok(None) => {}
            Err(error) => tracing::warn!("cannot read the tokens from {from}: {error}"),
        }
        // Only now, so that no caller is served from the table that the reply has replaced.
        if self.rules.is_confirmed() {
            self.keyring.confirm();
        }
    }

    /// What to send in this turn.
    pub fn speak(&mut self, now: Time) -> impl Iterator<Item = (NodeId, Message)> + use<> {
        if self.version != Some(self.keyring.version()) {
            // Emptied before the version is read, so that any later change wakes this thread again.
            self.keyring.changed.take();
        }
        let version = *self.version.insert(self.keyring.version());
        self.rules.speak(now, version).into_iter().map(|(to, it)| (to, Message::Tokens(it)))
    }
}
