//! The gateway's part in [timing sampled requests](lockstep_model::stages): it cuts a request's
//! wait into stages.
//!
//! ```text
//! arrived      proposed        committed       ordered                                 answered
//!    | admission  | lane commit    |   epoch      | trip | the replica's times | trip |
//! ```
//!
//! All five moments are on the gateway's clock. The replica's times are durations on its own clock,
//! and what they leave of the last interval was spent on the trips to the replica and back. No clock
//! sees one trip alone, so half is counted for the slice and half for the answer.
//!
//! Invariant: the stages add up to the wait, whatever other nodes report. A duration that does not
//! fit, because clocks run at different rates, is cut short.

use std::time::Duration;

use lockstep_model::{
    Time,
    log::BatchId,
    stages::{ReplicaTimes, Stage, StageTimes},
};

use super::{Gateway, Handle, Request, request::RiderId};
use crate::context::Context;

/// The moments that all the requests of a batch share.
#[derive(Clone, Copy)]
pub struct Timeline {
    pub proposed: Time,
    committed: Option<Time>,
    pub ordered: Option<Time>,
}

impl Timeline {
    pub fn new(proposed: Time) -> Timeline {
        Timeline { proposed, committed: None, ordered: None }
    }

    fn stages(&self, arrived: Time, replica: ReplicaTimes, answered: Time) -> StageTimes {
        let mut times = StageTimes::default();
        times[Stage::Admission] = self.proposed - arrived;
        let mut left = answered - self.proposed;
        // What was measured directly is placed first. Another zone's replica may have had its slice
        // before this sequencer assembled the epoch, and then it is the epoch stage that gives way.
        let micros = |micros: u32| Duration::from_micros(micros.into());
        let ordered = self.ordered.unwrap_or(answered);
        // If the leader never reported the commit, the likeliest reason is that it was replaced.
        let committed = self.committed.unwrap_or(ordered).min(ordered);
        for (stage, took) in [
            (Stage::Execution, micros(replica.execution_us)),
            (Stage::Loan, micros(replica.loan_us)),
            (Stage::Locks, micros(replica.locks_us)),
            (Stage::Slice, micros(replica.backlog_us)),
            (Stage::LaneCommit, committed - self.proposed),
            (Stage::Epoch, ordered - committed),
        ] {
            times[stage] = took.min(left);
            left -= times[stage];
        }
        times[Stage::Slice] += left / 2;
        times[Stage::Answer] = left - left / 2;
        assert_eq!(times.total(), answered - arrived, "the stages add up to the wait");
        times
    }
}

impl Gateway {
    /// The lane's leader has committed `batch`, `took` after receiving it.
    pub fn hear_committed(&mut self, batch: BatchId, took: Duration, context: &Context) {
        let proposal = self.proposals.get(batch.number).filter(|_| batch.boot == context.boot);
        let Some(timeline) = proposal.map(|proposal| &mut proposal.timeline) else { return };
        // The batch's trip to the leader belongs to this stage. The report's trip back does not,
        // because the batch did not wait for it.
        let elapsed = context.now - timeline.proposed;
        let trip_back = elapsed.saturating_sub(took) / 2;
        timeline.committed.get_or_insert(timeline.proposed + (elapsed - trip_back));
    }

    /// Reports the stages of a sampled request that is about to be answered with its outcome.
    #[cold]
    pub(super) fn report_stages(
        &mut self,
        (handle, rider): (Handle, Option<RiderId>),
        timeline: Timeline,
        replica: ReplicaTimes,
        context: &mut Context,
    ) {
        let Some(&mut Request { submission_id, arrived, ref submission, .. }) =
            self.requests.find(handle)
        else {
            return;
        };
        let own = (submission_id, submission.recency);
        let of_rider = rider
            .map(|it| &self.requests[it])
            .map(|it| (Some(it.submission_id), it.submission.recency));
        // A read that was first tried outside the log has waited for longer than the gateway knows.
        if let (Some(submission_id), None) = of_rider.unwrap_or(own) {
            let times = timeline.stages(arrived, replica, context.now);
            context.effects.stage_times.push((submission_id, times));
        }
    }
}
