//! Joining: how a machine gets the name of a node that a resize adds.
//!
//! # The problem
//!
//! The machine makes its claim alone, and may reach nobody for a long time. Meanwhile another can join under the name,
//! and come to hold rows or a log. By [fencing](crate::fencing) alone, the first claim could still shut that one out.
//!
//! # The idea
//!
//! A join's claim is no news as long as only its own machine tells of it. It is an *application*, and that machine is
//! neither heard nor given a charter or an era. A sequencer *accepts* the application if the configuration is adding
//! the name. The claim then spreads like any other.
//!
//! A sequencer that has been paused or cut off may have an old configuration. So it first proposes a next version that
//! changes nothing, and accepts only if the epoch log commits that promptly.
//!
//! # The invariant
//!
//! A join's claim becomes news only within [`MAX_DELAY`] of a moment at which a resize was waiting for the name.

use std::{collections::BTreeMap, mem, time::Duration};

use lockstep_model::{Config, NodeId, Time};

use crate::fencing::{Fence, Named, Replacement};

/// A commit that takes longer says too little about the present.
pub const MAX_DELAY: Duration = Duration::from_secs(5);

/// Above the claims that 0.2.0 stored, which a `join` numbered by its tries.
const FIRST_NUMBER: u32 = 1000;

/// A join that begins under `config` has a higher number than this. Each acceptance raises the version, so that join
/// outranks all claims that were accepted before, even by a sequencer that has told nobody.
pub fn floor_of_numbers(config: &Config) -> u32 {
    FIRST_NUMBER.saturating_add(config.version)
}

/// The applications that have reached one sequencer.
pub struct Applications<Node> {
    waiting: BTreeMap<NodeId, Replacement<Node>>,
    proposal: Option<Proposal<Node>>,
}

struct Proposal<Node> {
    nonce: u64,
    made_at: Time,
    claims: Vec<Replacement<Node>>,
}

impl<Node> Default for Applications<Node> {
    fn default() -> Applications<Node> {
        Applications { waiting: BTreeMap::new(), proposal: None }
    }
}

impl<Node: Named> Applications<Node> {
    pub fn add(&mut self, claim: Replacement<Node>) {
        self.waiting.insert(claim.node.name(), claim);
    }

    /// Forgets the application for a name, since a claim to it has become news. Any other machine will apply again.
    pub fn forget(&mut self, name: NodeId) {
        self.waiting.remove(&name);
    }

    /// Gives the claims whose names `config` is not adding. For the others it calls `propose`, which returns a nonce.
    pub fn review(
        &mut self,
        now: Time,
        config: &Config,
        propose: impl FnOnce(Config) -> u64,
    ) -> Vec<Replacement<Node>> {
        let (claims, refused): (Vec<_>, Vec<_>) = (mem::take(&mut self.waiting).into_values())
            .partition(|claim| config.is_adding(claim.node.name()));
        if !claims.is_empty() {
            self.proposal = Some(Proposal { nonce: propose(config.next()), made_at: now, claims });
        }
        refused
    }

    pub fn needs_review(&self) -> bool {
        self.proposal.is_none() && !self.waiting.is_empty()
    }

    /// Takes the outcome of a proposal, and tells `fence` the claims that it has accepted.
    pub fn decide(&mut self, now: Time, nonce: u64, is_committed: bool, fence: &mut Fence<Node>) {
        let Some(Proposal { made_at, claims, .. }) = self.proposal.take_if(|it| it.nonce == nonce)
        else {
            return;
        };
        if !is_committed || now - made_at > MAX_DELAY {
            return claims.into_iter().for_each(|claim| self.add(claim));
        }
        fence.learn(claims);
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Incarnation, Topology};

    use super::*;

    impl Named for NodeId {
        fn name(&self) -> NodeId {
            *self
        }
    }

    fn sequencer() -> NodeId {
        "seq-0-0".parse().unwrap()
    }

    fn claim(node: NodeId, number: u32) -> Replacement<NodeId> {
        Replacement { incarnation: Incarnation { number, lot: 5 }, node }
    }

    #[test]
    fn a_join_is_accepted_only_by_a_prompt_commit_while_its_name_is_being_added() {
        let (name, start) = ("rep-1-0".parse::<NodeId>().unwrap(), Time::default());
        let ended = Config::first(Topology { partitions: 2, lanes: 1 });
        let mut adding = Config::first(Topology { partitions: 1, lanes: 1 });
        adding.add_partition();
        let is_accepted = |config, is_committed, delay| {
            let mut applications = Applications::default();
            let mut fence = Fence::restore(sequencer(), Default::default());
            applications.add(claim(name, FIRST_NUMBER + 1));
            applications.review(start, config, |_| 7);
            applications.decide(start, 8, true, &mut fence);
            assert!(fence.replacements().is_empty());
            applications.decide(start + delay, 7, is_committed, &mut fence);
            !fence.replacements().is_empty()
        };
        assert!(is_accepted(&adding, true, MAX_DELAY));
        assert!(!is_accepted(&ended, true, MAX_DELAY));
        assert!(!is_accepted(&adding, false, MAX_DELAY));
        assert!(!is_accepted(&adding, true, 2 * MAX_DELAY));
    }
}
