//! What every part of a replica needs: its identity, its settings, the time, and a way to ask for
//! effects.
//!
//! The replica may not read a clock, send a packet or touch a disk, or the simulator could not
//! replay it. So each part is handed a [`Context`], and leaves its messages, its jobs and its next
//! deadline there for the driver to collect.

use std::sync::Arc;

use lockstep_model::{
    Config, Counters, LaneId, NodeId, PartitionId, Runtime, Settings, Time, message::Message,
    tuning::Tuning,
};

use crate::{
    Effects, Memo,
    job::{Job, Work},
    query::{Answer, QueryId},
    repair::Siblings,
    state::RecordShares,
};

pub struct Context {
    pub me: NodeId,
    pub partition: PartitionId,
    /// The configuration with which the history began. The scheduler has the present one.
    pub first_config: Arc<Config>,
    pub settings: Settings,
    pub tuning: Tuning,
    pub record_shares: RecordShares,
    pub sibling_reports: Siblings,
    /// As it was when the driver last asked for it. A restored replica begins from that.
    pub memo: Memo,
    /// When to report this replica's progress to its siblings again.
    pub next_progress: Time,
    /// Until then, it takes no checkpoint that it can put off while it catches up.
    pub replays_until: Time,
    pub now: Time,
    pub runtime: Box<dyn Runtime>,
    pub random: fastrand::Rng,
    pub counters: Counters,
    pub effects: Effects,
    pub running_jobs: usize,
    pub wake: Time,
}

impl Context {
    pub fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        self.effects.messages.push((to, message.into()));
    }

    pub fn start(&mut self, work: Work) {
        self.running_jobs += 1;
        self.effects.jobs.push(Job(work, self.settings.hash_key));
    }

    pub fn answer(&mut self, id: QueryId, answer: Answer) {
        self.effects.answers.push((id, answer));
    }

    pub fn wake_by(&mut self, time: Time) {
        self.wake = self.wake.min(time);
    }

    pub fn siblings(&self) -> [NodeId; 2] {
        [1, 2].map(|steps| NodeId::Replica(self.partition, self.me.zone().plus(steps)))
    }

    pub fn feeding_lane(&self) -> LaneId {
        self.first_config.placement.dispatcher_of(self.partition)
    }
}

#[cfg(test)]
pub fn default_tuning() -> lockstep_model::tuning::ExecutorTuning {
    Tuning::derive(&Settings::default()).unwrap().executor
}
