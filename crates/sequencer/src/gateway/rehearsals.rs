//! Gives a call the same number of runs whatever it [rolls](lockstep_model::env).
//!
//! A caller can cut its call off between two runs: by a short timeout, by sending another request under the same id,
//! or by emptying its own wallet. If some rolls took more runs than others, it would pay only for the quick ones.
//!
//! So the gateway remembers, for each token and procedure, the most runs that a call has needed to find keys after
//! its roll. Every call is rehearsed that often, and *once more*. The extra rehearsal covers what the gateway has yet to learn: in a
//! burst of calls, a roll that needs more shows itself before the others take effect. How much more is not known
//! until that call ends, so for a while all calls get the most rehearsals.
//!
//! A token that has needed any such run also has its calls traced. What they declare is then only a guess for the first
//! run, or padding would make the later runs slower for some rolls than for others.
//!
//! Only a deployed procedure can roll, so no caller can make this grow at will.

use std::collections::BTreeMap;

use lockstep_model::{ExecResult, Tenant, Time};

use super::Submission;
use crate::context::Context;

/// One call that follows a long list of rows must not slow all the others for good.
const MAX_NEEDED_RUNS: u32 = 6;

#[derive(Default)]
pub struct Rehearsals(BTreeMap<(Tenant, Option<u64>), Needed>);

#[derive(Default)]
struct Needed {
    runs: u32,
    /// Until then the call that has needed them may go on to need more.
    settles_at: Time,
}

/// The runs of one call that have rolled, and had no effect.
#[derive(Clone, Copy, Default)]
pub struct RolledRuns {
    pub all: u32,
    /// Those that found further keys. Only these are remembered: the first calls of any heavy procedure pass
    /// their allowance, and more rehearsals would only make more runs stale because rows have changed.
    pub for_keys: u32,
}

/// Whether a copy that could not run again has aborted for a key that it wanted after a roll.
#[inline]
pub fn lacked_rolled_key(exec_result: &ExecResult) -> bool {
    matches!(exec_result, ExecResult::Decided(_, Err(abort)) if abort.is_for_rolled_key())
}

fn name_of(submission: &Submission) -> (Tenant, Option<u64>) {
    (submission.caller.tenant, submission.procedure_hash())
}

impl Rehearsals {
    pub fn note_needed(&mut self, submission: &Submission, runs: u32, context: &Context) {
        // A call without a record pays for nothing.
        if runs > 0 && submission.recorded_on.is_some() {
            let (runs, most) =
                (runs.min(MAX_NEEDED_RUNS), self.0.entry(name_of(submission)).or_default());
            if runs > most.runs {
                let settles_at = context.now + context.tuning.sequencer.admission.traffic_memory;
                *most = Needed { runs, settles_at };
            }
        }
    }

    #[inline]
    pub fn must_trace(&self, submission: &Submission) -> bool {
        submission.recorded_on.is_some() && self.0.contains_key(&name_of(submission))
    }

    /// Whether the call's next run may take effect.
    pub fn suffice(&self, submission: &Submission, runs: RolledRuns, now: Time) -> bool {
        let needed =
            |most: &Needed| if now < most.settles_at { MAX_NEEDED_RUNS } else { most.runs };
        runs.all > self.0.get(&name_of(submission)).map_or(0, needed)
    }
}
