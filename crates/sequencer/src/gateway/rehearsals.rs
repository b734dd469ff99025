//! Remembers who may be choosing [rolls](lockstep_model::env) by what they declare.
//!
//! A roll whose keys were not declared needs a second run, and its caller can prevent that, as by a short timeout.
//! So once that has happened to a token's call, all its calls of that procedure need a second run. What they declare is then only
//! a guess for the first, or padding could give some rolls a third.
//!
//! Only a deployed procedure can roll, so no caller can make this grow at will.

use std::collections::BTreeSet;

use lockstep_model::{ExecResult, Tenant};

use super::Submission;

#[derive(Default)]
pub struct Rehearsals(BTreeSet<(Tenant, Option<u64>)>);

#[inline]
pub fn may_choose_roll(exec_result: &ExecResult) -> bool {
    match exec_result {
        ExecResult::Decided(_, Err(abort)) => abort.is_for_rolled_key(),
        ExecResult::Rolled { why, .. } => matches!(why.as_deref(), Some(ExecResult::Stale(_))),
        _ => false,
    }
}

impl Rehearsals {
    pub fn require_for(&mut self, submission: &Submission) {
        // A call without a record pays for nothing.
        if submission.recorded_on.is_some() {
            self.0.insert((submission.caller.tenant, submission.procedure_hash()));
        }
    }

    #[inline]
    pub fn are_required_for(&self, submission: &Submission) -> bool {
        submission.recorded_on.is_some()
            && self.0.contains(&(submission.caller.tenant, submission.procedure_hash()))
    }
}
