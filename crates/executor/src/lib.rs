//! Executes one partition's share of the order.
//!
//! A driver calls any of [`Replica::receive`] and [`Replica::finished`], then [`Replica::poll`]
//! once, and carries out the [`Effects`].
#![allow(unused_variables)]

use std::sync::Arc;

use lockstep_model::{
    Counters, Epoch, NodeId, Runtime, Settings, StateHash, Time, Topology,
    message::Message,
    store::{Fault, StateStore},
};

/// Work that needs the disk. The driver runs it on another thread and hands back the result.
pub struct Job;

/// The result of a [`Job`].
pub struct Done;

/// Jobs may run in any order and side by side.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Short, and a transaction is waiting for it.
    Load,
    /// Long: a checkpoint, or part of a state fetch. It should yield the processor to execution.
    Background,
}

impl Job {
    pub fn urgency(&self) -> Urgency {
        todo!()
    }

    pub fn run(self, store: &Arc<dyn StateStore>) -> Result<Done, Fault> {
        todo!()
    }
}

#[derive(Default)]
pub struct Effects {
    pub messages: Vec<(NodeId, Message)>,
    pub jobs: Vec<Job>,
}

#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Whether it is caught up and answering.
    pub serving: bool,
    /// Every transaction up to this epoch has run.
    pub complete: Epoch,
    pub checkpointed: Epoch,
    pub cache_bytes: u64,
    pub record_bytes: u64,
    /// What a person should know: why it is not serving, how far a fetch is, what does not match.
    pub notes: Vec<String>,
    pub counters: Counters,
}

/// Why a replica cannot give its hash at some epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoHash {
    #[error("the replica has not completed that epoch yet")]
    NotYet,
    #[error("the replica no longer remembers that epoch: ask for a more recent one")]
    Forgotten,
    #[error("the replica is not serving")]
    NotServing,
}

pub struct Replica;

impl Replica {
    /// The first poll yields the job that reads the checkpoint. `seed` is random.
    pub fn new(
        me: NodeId,
        topology: Topology,
        settings: Settings,
        runtime: Box<dyn Runtime>,
        seed: u64,
        now: Time,
    ) -> Replica {
        Replica
    }

    pub fn receive(&mut self, now: Time, from: NodeId, message: Message) {}

    pub fn finished(&mut self, now: Time, done: Done) {}

    /// Adds to `effects` what is to be done, and returns when to poll again at the latest. It does
    /// a bounded amount of work, and returns `now` if more is ready.
    ///
    /// After [`Fault::Corrupt`], from here or from a job, the driver should drop the replica, empty
    /// its store and start a new one.
    pub fn poll(&mut self, now: Time, effects: &mut Effects) -> Result<Time, Fault> {
        Ok(now + std::time::Duration::from_millis(10))
    }

    /// The hash of the partition's state once every transaction up to `epoch` has run.
    pub fn hash_at(&self, epoch: Epoch) -> Result<StateHash, NoHash> {
        Err(NoHash::NotServing)
    }

    pub fn status(&self, now: Time) -> Status {
        Status::default()
    }
}
