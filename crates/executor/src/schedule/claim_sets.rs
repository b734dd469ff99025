//! The [claims](Claim) of stuck tasks, in the form in which gateways are told of them.
//!
//! The sets take time to make in proportion to their size. They change with every task that finishes,
//! so a replica with a large backlog could spend all its time on them, and never catch up. Large
//! sets therefore serve for a while, and meanwhile are only added to.
//!
//! Invariant: no claim is left out. One that has ended may stay in until the sets expire.

use std::time::Duration;

use lockstep_model::{Fingerprints, Time, message::Claim};

/// About twenty times what a claim takes to put in. Sets of up to 3,000 expire before the next report.
const LIFE_PER_CLAIM: Duration = Duration::from_micros(5);
/// Larger sets are made outside the processor's cache. They last so many times longer, unless a quarter of their claims change.
const MAX_CHEAP_CLAIMS: usize = 1 << 15;
const LONG_LIFE_FACTOR: u32 = 6;

#[derive(Clone)]
pub struct ClaimSets {
    pub names: Fingerprints,
    pub claims: Fingerprints,
    made_at: Time,
    /// How many claims were gone through to make them.
    cost: usize,
}

impl ClaimSets {
    pub fn new(all: &[(Claim, u64)], max_listed: usize, now: Time) -> ClaimSets {
        ClaimSets {
            names: Fingerprints::new(&names(all), max_listed),
            claims: Fingerprints::new(&claims(all), max_listed),
            made_at: now,
            cost: all.len(),
        }
    }

    pub fn chosen_from(self, claims: usize) -> ClaimSets {
        ClaimSets { cost: claims, ..self }
    }

    /// `changes` is how many claims have begun or ended since they were made.
    pub fn have_expired(&self, changes: usize, now: Time) -> bool {
        let lasts_long = self.cost > MAX_CHEAP_CLAIMS && 4 * changes < self.cost;
        let factor = if lasts_long { LONG_LIFE_FACTOR } else { 1 };
        now - self.made_at >= LIFE_PER_CLAIM * factor * self.cost as u32
    }

    pub fn extend(&mut self, more: &[(Claim, u64)]) {
        self.names.extend(&names(more));
        self.claims.extend(&claims(more));
    }
}

fn names(all: &[(Claim, u64)]) -> Vec<u64> {
    let whole =
        all.iter().filter(|(claim, _)| !matches!(claim, Claim::WritesKey | Claim::ReadsKey));
    whole.map(|&(_, name)| name).collect()
}

fn claims(all: &[(Claim, u64)]) -> Vec<u64> {
    all.iter().map(|&(claim, name)| claim.on(name)).collect()
}
