//! Machines that are slow and never silent, and a network that is longer than the timers assume.
//!
//! The other faults make a node miss its timeouts, and an election or a pull then deals with it.
//! These stay within the timeouts, so only handovers, changes of route and retuned timers can help.

use lockstep_model::NodeId;

use crate::{MS, Micros, World, streams::Stream};

#[derive(Clone, Copy, Debug)]
pub enum Slowness {
    /// Each sync and each read takes up to this much longer, and at least half of that.
    Disk(Micros),
    /// Each message to or from the machine takes this much longer.
    Links(Micros),
    /// The process is stopped for this long, runs for a shorter while, and so on.
    Stutter(Micros),
}

impl World {
    /// Replaces any earlier slowness of the same machine.
    pub fn slow_down(&mut self, node: NodeId, slowness: Slowness, span_us: Micros) {
        let _tracing = self.tracing_as(node);
        tracing::info!("is slowed by {slowness:?} for {} ms", span_us / MS);
        self.machine_mut(node).slowness = Some((slowness, self.now + span_us));
    }

    /// Adds to the one-way delay of every link.
    pub fn lengthen_links(&mut self, extra_us: Micros, span_us: Micros) {
        self.network.detour = (extra_us, self.now + span_us);
    }

    pub(crate) fn any_slowness(&mut self) -> Slowness {
        let kinds = [Slowness::Disk, Slowness::Links, Slowness::Stutter];
        self.dice.pick(&kinds)(self.dice.spread(4 * MS, 25 * MS))
    }

    fn slowness(&self, node: NodeId) -> Option<Slowness> {
        let (slowness, until) = self.machine(node).slowness?;
        (self.now < until).then_some(slowness)
    }

    pub(crate) fn has_slow_disk(&self, node: NodeId) -> bool {
        matches!(self.slowness(node), Some(Slowness::Disk(_)))
    }

    pub(crate) fn extra_disk_us(&mut self, node: NodeId) -> Micros {
        let Some(Slowness::Disk(extra_us)) = self.slowness(node) else { return 0 };
        self.dice_of(Stream::Disk, node).between(extra_us / 2, extra_us)
    }

    pub(crate) fn extra_link_us(&self, node: NodeId) -> Micros {
        if let Some(Slowness::Links(extra_us)) = self.slowness(node) { extra_us } else { 0 }
    }

    /// Call it as the node wakes. Stops come at random, so that machines do not stutter in step.
    pub(crate) fn stutter(&mut self, node: NodeId) {
        if let Some(Slowness::Stutter(stop_us)) = self.slowness(node)
            && self.now >= self.machine(node).stutters_at
        {
            let runs_us = self.dice_of(Stream::Turns, node).between(stop_us / 4, stop_us);
            let until = self.now + stop_us;
            let machine = self.machine_mut(node);
            (machine.paused_until, machine.stutters_at) =
                (machine.paused_until.max(until), until + runs_us);
        }
    }
}
