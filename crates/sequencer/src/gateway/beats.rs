//! Keeps a skewed market's [beats](crate::contention::Cadences) small enough to be quick.
//!
//! A busy key is used in turn by its home, for local transactions, and by a beat's host, and it travels between them.
//! Each processor is idle meanwhile, so their gates see no wait although the key has no time left. A slow beat then
//! gathers more crossings for the next one, which is slower still, and every transaction that meets one of its keys waits.
//!
//! So once beats take longer than `beat_time`, their requests pass a further gate. In the time that one beat takes, it
//! admits what a host and the homes run in `beat_time`. The size of a beat then no longer depends on how long the last one
//! took. The excess waits before the log, or is refused. Local transactions are most of the load, and pass no such gate.
//! Nor do crossings without a hot tag, which join no bundle.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Time,
    message::{Cadence, GateId, Pace},
};

use super::lines::Lines;
use crate::context::Context;

/// A crossing is charged one unit, but takes three in turn: to lend, to run, and to take back. The keys' homes need as long again.
const UNITS_PER_CROSSING: f32 = 6.0;
/// The hot tags are known only from the crossings in the log, so some must go on however slow the beats are.
const MAX_SLOWDOWN: u32 = 5;
/// One quick beat must not let a whole line into the next. So a delay is forgotten at only this part of the time that passes.
const FADING_DIVISOR: u32 = 4;

/// The cadences whose beats are slow, each with how long they take, and when that was measured.
#[derive(Default)]
pub struct SlowCadences(BTreeMap<Cadence, Duration>, Time);

impl SlowCadences {
    /// `delays` are how long the beats are taking to run. Over long links none is quicker than the `least` that ordering takes.
    pub fn measure(
        &mut self,
        delays: BTreeMap<Cadence, Duration>,
        least: Duration,
        lines: &mut Lines,
        context: &Context,
    ) {
        let beat_time = context.tuning.contention.beat_time.max(least);
        let faded = (context.now - std::mem::replace(&mut self.1, context.now)) / FADING_DIVISOR;
        self.0.values_mut().for_each(|delay| *delay = delay.saturating_sub(faded));
        for (cadence, delay) in delays {
            let known = self.0.entry(cadence).or_default();
            *known = delay.min(beat_time * MAX_SLOWDOWN).max(*known);
        }
        self.0.retain(|_, delay| *delay > beat_time);
        for (cadence, delay) in &self.0 {
            let Some(home) = lines.pace(GateId::Partition(cadence.0)) else { continue };
            let units = UNITS_PER_CROSSING * delay.div_duration_f32(beat_time);
            let pace = Pace { wait_us: 0, unit_ns: (home.unit_ns as f32 * units) as u32 };
            lines.measure(GateId::Beats(cadence.0), pace, context);
        }
    }

    #[inline]
    pub fn contains(&self, cadence: Cadence) -> bool {
        self.0.contains_key(&cadence)
    }
}
