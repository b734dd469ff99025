//! Machines, their threads, and the network between them.

use std::ops::Range;

use fastrand::Rng;
use lockstep_model::Zone;

use crate::{
    noise::{Processor, Tenants, exponential},
    options::Options,
};

pub const NEVER: f64 = f64::MAX;

pub struct Machine {
    pub zone: Zone,
    pub tenants: Tenants,
    /// When each core is free.
    pub cores: Vec<f64>,
    /// While it is paused. After a loss of power, that never ends.
    pub away: Range<f64>,
    /// Every packet passes this, on its way in and on its way out.
    interface: Processor,
}

/// Runs the turns of some nodes.
pub struct Thread {
    pub machine: usize,
    pub nodes: Vec<usize>,
    pub processor: Processor,
    pub free_at: f64,
    pub wakes_at: f64,
    pub busy_us: f64,
}

impl Machine {
    pub fn new(zone: Zone, cores: usize, tenants: Tenants, rng: &mut Rng) -> Machine {
        let interface = Processor::new(tenants, rng);
        Machine { zone, tenants, cores: vec![0.0; cores], away: 0.0..0.0, interface }
    }

    pub fn awake_at(&self, now: f64) -> f64 {
        if self.away.contains(&now) { self.away.end } else { now }
    }

    /// When a packet has passed the machine's network stack.
    pub fn pass(&mut self, now: f64) -> f64 {
        if self.away.contains(&now) { self.away.end } else { self.interface.run(now, 0.0) + 60.0 }
    }
}

/// A packet's time between two machines.
pub fn hop(from: Zone, to: Zone, options: &Options, rng: &mut Rng) -> f64 {
    let further_ms = if from == to { 0.0 } else { options.zone_delay_ms };
    1e3 * (options.delay_ms + further_ms + exponential(rng, 0.1 * options.delay_ms))
}
