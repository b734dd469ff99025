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
//! # Claims of 0.2.0
//!
//! Its nodes believe any claim with a higher number, and its `join` numbers a claim by its tries. So a sequencer that accepts or
//! hears of such a claim while the name is being added *raises* it above those that were left behind. The replica at that
//! address [takes it up](Fence::resume). A sequencer's or a registrar's is not raised, since its records are marked with its claim.
//!
//! # The invariant
//!
//! A join's claim becomes news only within [`MAX_DELAY`] of a moment at which a resize was waiting for the name.

use std::{collections::BTreeMap, mem, time::Duration};

use lockstep_model::{Config, NodeId, Time};

use crate::fencing::{Fence, Named, Replacement};

/// A commit that takes longer says too little about the present.
pub const MAX_DELAY: Duration = Duration::from_secs(5);

/// No `join` of 0.2.0 has been tried so often.
const FIRST_NUMBER: u32 = 1000;

/// A join that begins under `config` has a higher number than this. Each acceptance raises the version, so that join
/// outranks all claims that were accepted before, even by a sequencer that has told nobody.
pub fn floor_of_numbers(config: &Config) -> u32 {
    FIRST_NUMBER.saturating_add(config.version)
}

/// Whether a join's claim is numbered as 0.2.0 does it.
pub fn is_low<Node>(claim: &Replacement<Node>) -> bool {
    claim.incarnation.number <= FIRST_NUMBER
}

/// The applications that have reached one sequencer.
pub struct Applications<Node> {
    waiting: BTreeMap<NodeId, Replacement<Node>>,
    proposal: Option<Proposal<Node>>,
}

struct Proposal<Node> {
    nonce: u64,
    made_at: Time,
    config: Config,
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
            let (nonce, config) = (propose(config.next()), config.clone());
            self.proposal = Some(Proposal { nonce, made_at: now, config, claims });
        }
        refused
    }

    pub fn needs_review(&self) -> bool {
        self.proposal.is_none() && !self.waiting.is_empty()
    }

    /// Takes the outcome of a proposal, and tells `fence` the claims that it has accepted.
    pub fn decide(&mut self, now: Time, nonce: u64, is_committed: bool, fence: &mut Fence<Node>) {
        let Some(Proposal { made_at, config, claims, .. }) =
            self.proposal.take_if(|it| it.nonce == nonce)
        else {
            return;
        };
        if !is_committed || now - made_at > MAX_DELAY {
            return claims.into_iter().for_each(|claim| self.add(claim));
        }
        for mut claim in claims {
            let name = claim.node.name();
            let keeps_log =
                matches!(name, NodeId::Sequencer(..)) || config.registrars.contains(&name);
            if is_low(&claim) && !keeps_log && !fence.ignores(name, claim.incarnation) {
                claim.incarnation.number = floor_of_numbers(&config).saturating_add(1);
            }
            fence.learn(vec![claim]);
        }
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
    fn a_low_claim_is_raised_unless_a_later_one_is_known() {
        let (name, now) = ("rep-1-0".parse::<NodeId>().unwrap(), Time::default());
        let mut adding = Config::first(Topology { partitions: 1, lanes: 1 });
        adding.add_partition();
        let outcome = |known| {
            let mut applications = Applications::default();
            let mut fence = Fence::restore(sequencer(), Default::default());
            applications.add(claim(name, 1));
            applications.review(now, &adding, |_| 7);
            fence.learn(vec![claim(name, known)]);
            applications.decide(now, 7, true, &mut fence);
            fence.replacements()
        };
        assert_eq!(outcome(1), [claim(name, floor_of_numbers(&adding) + 1)]);
        assert_eq!(outcome(2), [claim(name, 2)]);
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
