//! Tells a cluster that has taken the place of the client's from one that has only got a dead node's address.
//!
//! No other cluster ever gets a request. But if the client's has been rebuilt, its caller must be told, and not kept
//! waiting. A client takes strangers for its cluster's *successor* if it has once reached its own, now reaches that
//! nowhere, and finds strangers at two sequencers' addresses at least, which is the least that a cluster can serve with.

use std::collections::BTreeMap;

pub(crate) const SUCCEEDED: &str = "another cluster has taken the place of this client's, and \
    acknowledged writes may be gone. Check your recent writes with a new client";

/// Who answered the last attempt to open a pipeline.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Met {
    Own,
    Stranger,
    Nobody,
}

#[derive(Default)]
pub(crate) struct Succession {
    has_met_own: bool,
    by_route: BTreeMap<usize, Met>,
}

impl Succession {
    pub fn note(&mut self, route: usize, met: Met) {
        self.has_met_own |= met == Met::Own;
        self.by_route.insert(route, met);
    }

    pub fn has_happened(&self) -> bool {
        let count = |met| self.by_route.values().filter(|&&it| it == met).count();
        self.has_met_own && count(Met::Own) == 0 && count(Met::Stranger) >= 2
    }
}

#[test]
fn strangers_succeed_a_cluster_only_once_it_is_gone_and_they_are_several() {
    use Met::*;
    let after = |rounds: &[[Met; 3]]| {
        let mut succession = Succession::default();
        let all = rounds.iter().flat_map(|round| round.iter().enumerate());
        all.for_each(|(route, &met)| succession.note(route, met));
        succession.has_happened()
    };
    assert!(after(&[[Own; 3], [Stranger, Stranger, Nobody]]));
    assert!(!after(&[[Own; 3], [Stranger, Stranger, Own]]));
    assert!(!after(&[[Own; 3], [Stranger, Nobody, Nobody]]));
    assert!(!after(&[[Stranger; 3]]));
}
