//! Where a request waits: the stages of its way through the cluster, timed for a sample of requests.
//!
//! A request's wait is spent on several machines, whose clocks cannot be compared. So each machine
//! measures only durations on its own clock, and sends them to the request's gateway. The gateway
//! lays those durations inside the wait that it has measured itself, and the time that is left over
//! was spent travelling. The stages of one request therefore add up to exactly its wait.
//!
//! Whether a request is sampled follows from its place in its batch, which the gateway, the lane's
//! leader and the replicas all know. The log carries no flag, and an unsampled request costs each
//! of them one test of a few bits. No outcome and no decision depends on these times.

use std::{
    ops::{Index, IndexMut},
    time::Duration,
};

use enum_map::{Enum, EnumMap};
use serde::{Deserialize, Serialize};

use crate::{log::Batch, slice::Envelope};

/// One request in this many is timed. It is a part of the message format, since nodes must agree.
pub const SAMPLE_ONE_IN: u64 = 32;

/// In the order in which a request passes through them. `docs/monitoring.md` explains each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// Between the API's threads and the core, in both directions. The driver fills this one in.
    Intake,
    /// Until the batch that gave the answer was proposed, including any earlier attempts.
    Admission,
    /// Until that batch was durable on a majority of its lane.
    LaneCommit,
    /// Until the gateway's sequencer had assembled the epoch that covers the batch.
    Epoch,
    /// The slice's trip to the replica, and its wait there to be scheduled.
    Slice,
    /// In lock queues, behind earlier transactions and behind keys that are out on loan.
    Locks,
    /// Holding its locks, and waiting for rows from other partitions.
    Loan,
    /// Waiting for rows from disk, or for its turn to run.
    Execution,
    /// The execution result's trip back to the gateway.
    Answer,
}

impl Stage {
    pub const COUNT: usize = Stage::LENGTH;

    pub fn all() -> impl Iterator<Item = Stage> {
        (0..Stage::COUNT).map(Stage::from_usize)
    }

    pub fn name(self) -> &'static str {
        self.into()
    }
}

/// The time that a request, or several together, spent in each stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StageTimes(EnumMap<Stage, Duration>);

impl StageTimes {
    pub fn total(&self) -> Duration {
        self.0.values().sum()
    }

    pub fn add(&mut self, other: &StageTimes) {
        Stage::all().for_each(|stage| self[stage] += other[stage]);
    }
}

impl Index<Stage> for StageTimes {
    type Output = Duration;

    fn index(&self, stage: Stage) -> &Duration {
        &self.0[stage]
    }
}

impl IndexMut<Stage> for StageTimes {
    fn index_mut(&mut self, stage: Stage) -> &mut Duration {
        &mut self.0[stage]
    }
}

/// How a sampled transaction's time on one replica was spent, by that replica's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaTimes {
    /// From the arrival of its slice until the scheduler took the transaction up.
    pub backlog_us: u32,
    pub locks_us: u32,
    pub loan_us: u32,
    pub execution_us: u32,
}

/// The first sampled ordinal of a batch. It moves with the batch's number, so that the requests of
/// small batches are sampled as often as those of large ones.
#[inline]
fn first_sampled_ordinal(batch_number: u64) -> u64 {
    batch_number % SAMPLE_ONE_IN
}

impl Envelope {
    #[inline]
    pub fn is_sampled(&self) -> bool {
        u64::from(self.ordinal) % SAMPLE_ONE_IN == first_sampled_ordinal(self.batch.number)
    }
}

impl Batch {
    pub fn has_sampled_request(&self) -> bool {
        let count = self.counts().into_iter().map(u64::from).sum();
        first_sampled_ordinal(self.id.number) < count
    }
}
