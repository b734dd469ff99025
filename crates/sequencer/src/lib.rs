//! Puts transactions in one durable order and feeds it to the replicas.
//!
//! A request enters at the `gateway` and is made durable in a `lane`. The `epochs` log says where
//! it falls in the order; `assemble` cuts each epoch into slices, and `dispatch` gets them to the
//! replicas. Lanes and the epoch log are both built on `consensus`. While a whole lane is down,
//! its `deputy` keeps the logs trimmed.
//!
//! Nothing here does I/O. A driver calls any of [`Sequencer::submit`], [`Sequencer::receive`] and
//! [`Sequencer::synced`], then [`Sequencer::poll`] once, and carries out the [`Effects`].

mod assemble;
mod commit_timer;
mod consensus;
mod context;
mod deputy;
mod dispatch;
mod epochs;
mod gateway;
mod lane;
pub mod recovery;
mod sequencer;

pub use gateway::{Answer, Caller, Refusal, Submission, SubmissionId, Wait};
use lockstep_model::{
    Blob, Counters, Epoch, NodeId,
    message::Message,
    stages::StageTimes,
    store::{LogWrite, Promises, StoredLog},
};
pub use sequencer::Sequencer;

/// What a sequencer starts from.
#[derive(Clone, Debug, Default)]
pub struct Boot {
    pub lane_log: StoredLog,
    pub epoch_log: StoredLog,
    /// The last [`Sequencer::promised`] of the process before, if the machine still knows.
    pub promised: Promises,
    /// The operator's word that this disk is not an old copy, so it may vote without recovery peers.
    pub trust_disk: bool,
    /// Random, and different at every start.
    pub seed: u64,
}

#[derive(Debug, Default)]
pub struct Effects {
    pub messages: Vec<(NodeId, Message)>,
    /// To be made durable in this order, and reported through [`Sequencer::synced`].
    pub writes: Vec<LogWrite>,
    pub answers: Vec<(SubmissionId, Answer)>,
    /// Where the sampled requests among `answers` waited.
    pub stage_times: Vec<(SubmissionId, StageTimes)>,
}

#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Whether it takes part in its lane and hears of new epochs.
    pub serving: bool,
    pub lane_leader: bool,
    pub epoch_leader: bool,
    /// Whether it counts towards its lane's majority, and towards the epoch log's.
    pub lane_voter: bool,
    pub epoch_voter: bool,
    /// The newest epoch known here.
    pub epoch: Epoch,
    /// The logs are trimmed up to this epoch.
    pub truncation_point: Epoch,
    /// Known epochs that are not yet cut into slices.
    pub lag_epochs: u64,
    pub log_bytes: u64,
    /// The copy of another lane's log that this sequencer keeps as that lane's deputy.
    pub ward_log_bytes: u64,
    /// Submissions that await their answer.
    pub pending: u64,
    /// Those among them that admission is holding back.
    pub throttled: u64,
    /// The keys written most through this sequencer, with their writes a second.
    pub busiest_keys: Vec<(Blob, u32)>,
    /// What a person should know: why it is not serving, what is throttled, what does not match.
    pub notes: Vec<String>,
    pub counters: Counters,
}
