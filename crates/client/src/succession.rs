//! Tells a cluster that has taken the place of the client's from one that has only got a dead node's address.
//!
//! No other cluster ever gets a request. But if the client's has been rebuilt, its caller must be told, and not kept
//! waiting. A client takes strangers for its cluster's *successor* if it has once reached its own, now reaches that
//! nowhere, and finds strangers at two sequencers' addresses at least, which is the least that a cluster can serve with.

use std::collections::{BTreeMap, BTreeSet};

pub(crate) const SUCCEEDED: &str = "another cluster has taken the place of this client's, and \
    acknowledged writes may be gone. Check your recent writes with a new client";

/// Who answered the last attempt to open a pipeline.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Met {
    Own,
    /// With what tells it from other strangers.
    Stranger(String),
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
        let strangers = self.by_route.values().filter_map(|met| match met {
            Met::Stranger(who) => Some(who),
            _ => None,
        });
        self.has_met_own
            && !self.by_route.values().any(|it| *it == Met::Own)
            && BTreeSet::from_iter(strangers).len() >= 2
    }
}

#[test]
fn strangers_succeed_a_cluster_only_once_it_is_gone_and_they_are_several() {
    use Met::*;
    let after = |rounds: &[[Met; 3]]| {
        let mut succession = Succession::default();
        let all = rounds.iter().flat_map(|round| round.iter().enumerate());
        all.for_each(|(route, met)| succession.note(route, met.clone()));
        succession.has_happened()
    };
    let (own, stranger) = (|| [Own, Own, Own], |name: &str| Stranger(name.into()));
    assert!(after(&[own(), [stranger("a"), stranger("b"), Nobody]]));
    assert!(!after(&[own(), [stranger("a"), stranger("b"), Own]]));
    assert!(!after(&[own(), [stranger("a"), Nobody, Nobody]]));
    assert!(!after(&[own(), [stranger("a"), stranger("a"), Nobody]]));
    assert!(!after(&[["a", "b", "c"].map(stranger)]));
}
