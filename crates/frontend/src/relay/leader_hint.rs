//! Tells clients that this sequencer's lane is led from another zone.
//!
//! The core's thread sets the hint before it hands out a turn's answers, and gRPC adds the hint to
//! each answer. So a client hears of a handover with the next answer from the former leader.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use lockstep_model::Zone;

const NONE: u8 = u8::MAX;

pub struct LeaderHint(AtomicU8);

impl Default for LeaderHint {
    fn default() -> LeaderHint {
        LeaderHint(AtomicU8::new(NONE))
    }
}

impl LeaderHint {
    /// `zone` is `None` if this sequencer leads, or knows of no leader.
    pub fn set(&self, zone: Option<Zone>) {
        let zone = zone.map_or(NONE, |zone| zone.0);
        // A store in every turn would take the cache line from the threads that read it.
        if self.0.load(Relaxed) != zone {
            self.0.store(zone, Relaxed);
        }
    }

    pub(crate) fn get(&self) -> Option<u32> {
        Some(self.0.load(Relaxed)).filter(|&zone| zone != NONE).map(u32::from)
    }
}
