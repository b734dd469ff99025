//! Executes one partition's share of the order.
//!
//! Slices come in through `subscription`, `schedule` runs them against `state`, a `checkpoint` makes the
//! result durable, and `repair` puts right a replica that is wrong or too far behind. The three
//! replicas of a partition have no leader and write no log: each just executes.
//!
//! Nothing here does I/O. A driver calls any of [`Replica::receive`] and [`Replica::finished`], then
//! [`Replica::poll`] once, and carries out the [`Effects`].

mod checkpoint;
mod context;
mod exchange;
mod job;
mod recon;
mod repair;
mod replica;
mod running;
mod schedule;
mod state;
mod subscription;

pub use job::{Done, Job, Urgency};
use lockstep_model::{Counters, Epoch, NodeId, message::Message};
pub use replica::Replica;
pub use schedule::NoHash;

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
    /// The newest epoch that it has been fed, which is therefore committed. `None` until it has
    /// read its checkpoint.
    pub received: Option<Epoch>,
    /// How far `complete` is behind the newest epoch that it has heard of.
    pub lag_epochs: u64,
    /// Siblings whose state hash differs from its own.
    pub hash_disputes: u64,
    pub cache_bytes: u64,
    pub record_bytes: u64,
    /// The most that any tenant has used of its quota of records. At 100 its requests are refused.
    pub record_quota_percent: u64,
    /// Loans and returns kept for other partitions to replay.
    pub sent_log_bytes: u64,
    /// What a person should know: why it is not serving, how far a fetch is, what does not match.
    pub notes: Vec<String>,
    pub counters: Counters,
}
