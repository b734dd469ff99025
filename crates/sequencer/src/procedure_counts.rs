//! What a driver cannot count from its answers, by procedure: stale runs, and the calls that the cluster makes by itself.

use std::collections::BTreeMap;

use lockstep_model::Blob;

/// A timer may name any procedure, so further ones are not counted.
const MAX_PROCEDURES: usize = 256;

/// These only grow.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcedureCounts {
    pub stale_runs: u64,
    pub timers_run: u64,
    pub timers_failed: u64,
}

/// By `MODULE.PROCEDURE`.
#[derive(Default)]
pub struct CountsByProcedure(pub BTreeMap<Blob, ProcedureCounts>);

impl CountsByProcedure {
    pub fn count(
        &mut self,
        [module, procedure]: [&[u8]; 2],
        which: fn(&mut ProcedureCounts) -> &mut u64,
    ) {
        let name = Blob::from(&[module, b".", procedure].concat()[..]);
        if self.0.len() < MAX_PROCEDURES || self.0.contains_key(&name) {
            *which(self.0.entry(name).or_default()) += 1;
        }
    }
}
