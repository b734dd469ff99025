//! Puts transactions in one durable order and feeds it to the replicas.
//!
//! A driver calls any of [`Sequencer::submit`], [`Sequencer::receive`] and [`Sequencer::synced`],
//! then [`Sequencer::poll`] once, and carries out the [`Effects`].
#![allow(unused_variables)]

use std::time::Duration;

use lockstep_model::{
    Counters, Epoch, NodeId, Outcome, Position, Settings, Time, Topology,
    message::Message,
    store::{Fault, LogWrite, StoredLog},
    txn::Txn,
};

/// The driver's name for a caller who is waiting for an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Token(pub u64);

/// Which answer a caller is content with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Saved,
    Outcome,
}

/// A transaction, encoded and routed. Making one needs no sequencer, so any thread can.
#[derive(Clone, Debug)]
pub struct Submission;

impl Submission {
    /// `client` names the connection, so that one client's flood sheds only itself.
    pub fn new(txn: &Txn, topology: Topology, wait: Wait, timeout: Duration, client: u64) -> Self {
        Submission
    }
}

/// Every submission gets exactly one answer, at the latest when its timeout has passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Durable, and ordered at or before this position. The outcome was not asked for, or was not
    /// known in time.
    Saved(Position),
    /// Committed or aborted.
    Decided(Position, Outcome),
    /// This submission has had no effect, and never will.
    Refused(Refusal),
    /// It may have taken effect, or may yet.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("overloaded")]
    Overloaded,
}

impl Refusal {
    /// The name that clients see.
    pub fn code(&self) -> &'static str {
        todo!()
    }

    /// Whether the same request may succeed later.
    pub fn retryable(&self) -> bool {
        todo!()
    }
}

/// What a sequencer starts from.
#[derive(Clone, Debug, Default)]
pub struct Boot {
    pub lane_log: StoredLog,
    pub epoch_log: StoredLog,
    /// The operator's word that this disk is not an old copy, so it may vote without witnesses.
    pub trust_disk: bool,
    /// Random, and different at every start.
    pub seed: u64,
}

#[derive(Debug, Default)]
pub struct Effects {
    pub messages: Vec<(NodeId, Message)>,
    /// To be made durable in this order, and reported through [`Sequencer::synced`].
    pub writes: Vec<LogWrite>,
    pub answers: Vec<(Token, Answer)>,
}

#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Whether it takes part in its lane and hears of new epochs.
    pub serving: bool,
    pub lane_leader: bool,
    pub epoch_leader: bool,
    /// The newest epoch known here.
    pub epoch: Epoch,
    /// The logs are trimmed up to this epoch.
    pub horizon: Epoch,
    pub log_bytes: u64,
    /// Submissions that await their answer.
    pub pending: u64,
    /// What a person should know: why it is not serving, what is parked, what does not match.
    pub notes: Vec<String>,
    pub counters: Counters,
}

pub struct Sequencer;

impl Sequencer {
    pub fn new(me: NodeId, topology: Topology, settings: Settings, boot: Boot, now: Time) -> Self {
        Sequencer
    }

    pub fn submit(&mut self, now: Time, token: Token, submission: Submission) {}

    pub fn receive(&mut self, now: Time, from: NodeId, message: Message) {}

    /// The oldest `writes` outstanding writes are now durable.
    pub fn synced(&mut self, writes: usize) {}

    /// Adds to `effects` what is to be done, and returns when to poll again at the latest.
    pub fn poll(&mut self, now: Time, effects: &mut Effects) -> Result<Time, Fault> {
        Ok(now + Duration::from_millis(10))
    }

    pub fn status(&self, now: Time) -> Status {
        Status::default()
    }
}
