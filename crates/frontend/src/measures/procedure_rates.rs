//! How the busiest procedures' calls have ended in the last window, for the status.

use std::{cmp::Reverse, collections::BTreeMap};

use lockstep_api::ProcedureLoad;
use lockstep_sequencer::Sequencer;

use super::procedure_totals::ProcedureTotals;

const MAX_REPORTED: usize = 16;

/// Commits, aborts, refusals and stale runs, by name.
type Totals = BTreeMap<String, [u64; 4]>;

#[derive(Default)]
pub struct ProcedureRates {
    at_start: Totals,
}

impl ProcedureRates {
    pub fn close_window(
        &mut self,
        answered: &ProcedureTotals,
        core: &Sequencer,
        seconds: f64,
    ) -> Vec<ProcedureLoad> {
        let answered = answered.all().iter();
        let mut totals =
            Totals::from_iter(answered.map(|it| {
                (it.name.clone(), [it.committed, it.aborted.values().sum(), it.refused, 0])
            }));
        for (name, counts) in core.procedure_counts() {
            let [committed, aborted, _, stale_runs] = totals.entry(name.to_string()).or_default();
            *committed += counts.timers_run;
            *aborted += counts.timers_failed;
            *stale_runs += counts.stale_runs;
        }
        let rates = |(name, now): (&String, &[u64; 4])| {
            let before = self.at_start.get(name).copied().unwrap_or_default();
            let rate = |at: usize| ((now[at] - before[at]) as f64 / seconds).ceil() as u32;
            (name.clone(), std::array::from_fn::<_, 4, _>(rate))
        };
        let mut all = Vec::from_iter(totals.iter().map(rates).filter(|it| it.1 != [0; 4]));
        all.sort_by_key(|(_, rates)| Reverse(rates.iter().sum::<u32>()));
        self.at_start = totals;
        let load = |(name, [committed, aborted, refused, stale_runs]): (_, [u32; 4])| {
            ProcedureLoad { name, committed, aborted, refused, stale_runs }
        };
        all.into_iter().take(MAX_REPORTED).map(load).collect()
    }
}
