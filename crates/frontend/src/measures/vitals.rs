//! What only the driver can measure: how busy the event loop is, and how long syncs and answers take.
//!
//! The core thread keeps plain totals, which are what Prometheus wants. Once a second it also works
//! out the difference, so that a single status call can say how the node is doing *now*.

use std::{
    collections::{BTreeMap, VecDeque},
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, mpsc},
    time::{Duration, Instant},
};

use lockstep_api as api;
use lockstep_model::{Counters, Time, stages::StageTimes};
use lockstep_sequencer::{Answer, Sequencer};

use crate::{
    Report,
    measures::{
        procedure_rates::ProcedureRates, procedure_totals::ProcedureTotals,
        stage_totals::StageTotals,
    },
};
use lockstep_platform::{reactor::Reactor, threads, usage};

const WINDOW: Duration = Duration::from_secs(1);
/// Fine up to the 25 ms that checkout aims for. The last is the longest timeout.
pub const WAIT_BOUNDS_MS: [u32; 21] =
    [1, 2, 3, 4, 5, 6, 8, 10, 12, 15, 20, 25, 35, 50, 100, 250, 500, 1000, 2500, 10_000, 60_000];

/// Since the core started.
#[derive(Clone, Default)]
pub struct Totals {
    pub busy: Duration,
    pub syncs: u64,
    pub syncing: Duration,
    /// Answers other than refusals, by the first bound that their wait does not pass.
    pub waits: [u64; WAIT_BOUNDS_MS.len()],
    pub waited: Duration,
    /// By code.
    pub refusals: BTreeMap<&'static str, u64>,
    pub stages: StageTotals,
}

/// The answers of recent windows, with the time at which each ended. The oldest is first.
#[derive(Clone, Default)]
pub struct PastLoads(Arc<VecDeque<(Instant, api::Load)>>);

impl PastLoads {
    fn add(&mut self, load: &api::Load) {
        let answers = ["committed", "aborted", "refused", "unknown"].into_iter();
        let rates = answers.filter_map(|it| Some((it.into(), *load.per_second.get(it)?)));
        let (per_second, waits) = (rates.collect(), load.waits.clone());
        let (all, now) = (Arc::make_mut(&mut self.0), Instant::now());
        all.drain(..all.partition_point(|(ended, _)| now - *ended > lockstep_console::HISTORY));
        all.push_back((now, api::Load { per_second, waits, ..api::Load::default() }));
    }

    pub(crate) fn to_api(&self) -> Vec<api::PastLoad> {
        let past = |(ended, load): &(Instant, api::Load)| api::PastLoad {
            age_ms: ended.elapsed().as_millis() as u64,
            load: Some(load.clone()),
        };
        self.0.iter().map(past).collect()
    }
}

pub struct Vitals {
    totals: Totals,
    start: Start,
    load: api::Load,
    procedures: ProcedureRates,
    history: PastLoads,
    /// Where `/proc` has the node's own thread, though another may run its turns.
    thread: PathBuf,
    /// The time spent waiting for a core when the window began, and its share of the last one.
    starved: Duration,
    starved_percent: u64,
    /// How many cores the process may use.
    cores: f64,
    disk: DiskGauge,
}

/// How things stood when the present window began.
struct Start {
    time: Time,
    totals: Totals,
    counters: Counters,
    cpu_seconds: f64,
}

impl Vitals {
    pub fn new(folder: PathBuf, reactor: &Reactor) -> Vitals {
        let totals = Totals { busy: reactor.busy(), ..Totals::default() };
        let start = Start {
            time: reactor.now(),
            totals: totals.clone(),
            counters: Counters::default(),
            cpu_seconds: usage::node_cpu_seconds(),
        };
        let thread = fs::canonicalize("/proc/thread-self").unwrap_or_default();
        let (load, starved) = (api::Load::default(), starved(&thread));
        let cores = std::thread::available_parallelism().map_or(1, usize::from) as f64;
        Vitals {
            totals,
            start,
            load,
            procedures: ProcedureRates::default(),
            history: PastLoads::default(),
            thread,
            starved,
            starved_percent: 0,
            cores,
            disk: DiskGauge::start(folder),
        }
    }

    pub fn synced(&mut self, took: Duration) {
        self.totals.syncs += 1;
        self.totals.syncing += took;
    }

    #[inline]
    pub fn answered(&mut self, wait: Duration, answer: &Answer) {
        if let Answer::Refused(refusal) = answer {
            *self.totals.refusals.entry(refusal.code()).or_default() += 1;
        } else {
            let passes = |&&bound: &&u32| wait.as_micros() > u128::from(bound) * 1000;
            let range = WAIT_BOUNDS_MS.iter().take_while(passes).count();
            self.totals.waits[range.min(WAIT_BOUNDS_MS.len() - 1)] += 1;
            self.totals.waited += wait;
        }
    }

    /// For requests that the core has had refused for it.
    pub(crate) fn refused_early(&mut self, code: &'static str, count: u64) {
        *self.totals.refusals.entry(code).or_default() += count;
    }

    /// A sampled request has waited for `wait`, and the core has timed its own part of that.
    pub fn sampled(&mut self, times: StageTimes, wait: Duration) {
        self.totals.stages.add(times, wait);
    }

    /// Closes the window if it is over. Only then are the core's `counters` asked for.
    pub fn tick(&mut self, now: Time, reactor: &Reactor, counters: impl FnOnce() -> Counters) {
        let (start, old) = (&self.start, &self.start.totals);
        if now - start.time < WINDOW {
            return;
        }
        self.totals.busy = reactor.busy();
        let (new, counters, cpu_seconds) = (&self.totals, counters(), usage::node_cpu_seconds());
        let seconds = (now - start.time).as_secs_f64();
        let rates = counters.iter().zip(start.counters.iter()).filter(|(new, old)| new.1 > old.1);
        let ranges = (0..WAIT_BOUNDS_MS.len()).map(|range| api::WaitRange {
            above_ms: range.checked_sub(1).map_or(0, |below| WAIT_BOUNDS_MS[below]),
            up_to_ms: WAIT_BOUNDS_MS[range],
            count: new.waits[range] - old.waits[range],
        });
        self.load = api::Load {
            busy_share: (new.busy.saturating_sub(old.busy).as_secs_f64() / seconds).min(1.0),
            cpu_cores: (cpu_seconds - start.cpu_seconds) / seconds,
            log_sync_ms: (new.syncing - old.syncing).as_secs_f64() * 1000.0
                / (new.syncs - old.syncs).max(1) as f64,
            per_second: rates
                .map(|((name, new), (_, old))| (name.into(), (new - old) as f64 / seconds))
                .collect(),
            waits: ranges.filter(|range| range.count > 0).collect(),
            procedures: Vec::new(),
        };
        self.history.add(&self.load);
        self.start = Start { time: now, totals: new.clone(), counters, cpu_seconds };
        let before = std::mem::replace(&mut self.starved, starved(&self.thread));
        self.starved_percent =
            (self.starved.saturating_sub(before).as_secs_f64() * 100.0 / seconds) as u64;
        _ = self.disk.again.try_send(());
    }

    /// [`Vitals::tick`] for a sequencer, whose driver has `answered` so.
    pub fn tick_with(
        &mut self,
        now: Time,
        reactor: &Reactor,
        core: &Sequencer,
        answered: &ProcedureTotals,
    ) {
        let began = self.start.time;
        self.tick(now, reactor, || core.status(now).counters);
        if self.start.time != began {
            self.load.procedures =
                self.procedures.close_window(answered, core, (now - began).as_secs_f64());
        }
    }

    pub fn add_to(&self, mut report: Report, reactor: &Reactor) -> Report {
        report.sizes.push(("starved_percent", self.starved_percent));
        let process_cores = self.load.cpu_cores * f64::from(usage::nodes());
        report.sizes.push(("cpu_percent", (process_cores / self.cores * 100.0) as u64));
        if let Some((free, all)) = *self.disk.bytes.lock().unwrap() {
            report.sizes.extend([("disk_free_bytes", free), ("disk_size_bytes", all)]);
        }
        let totals = Totals { busy: reactor.busy(), ..self.totals.clone() };
        Report {
            load: Some(self.load.clone()),
            history: self.history.clone(),
            totals: Some(totals),
            ..report
        }
    }
}

/// Measures the disk on a thread of its own, since that can hang. The thread ends with it.
struct DiskGauge {
    again: mpsc::SyncSender<()>,
    /// Free, and in all.
    bytes: Arc<Mutex<Option<(u64, u64)>>>,
}

impl DiskGauge {
    fn start(folder: PathBuf) -> DiskGauge {
        let ((again, asked), bytes) = (mpsc::sync_channel(1), Arc::<Mutex<_>>::default());
        let last = Arc::clone(&bytes);
        threads::spawn_expendable("gauge", move || {
            for () in std::iter::once(()).chain(asked) {
                let disk = lockstep_storage::volume::Volume::of(&folder).ok().flatten();
                *last.lock().unwrap() = disk.map(|disk| (disk.free_bytes, disk.size_bytes));
            }
        });
        DiskGauge { again, bytes }
    }
}

/// How long a thread has had work but no core. 0 where the kernel does not say.
fn starved(thread: &Path) -> Duration {
    let times = fs::read_to_string(thread.join("schedstat")).unwrap_or_default();
    Duration::from_nanos(times.split(' ').nth(1).and_then(|field| field.parse().ok()).unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use lockstep_model::Event;

    use super::*;

    #[test]
    fn the_load_tells_of_the_last_window_alone_and_leaves_refusals_out_of_the_waits() {
        let reactor = Reactor::new().unwrap();
        let (mut vitals, mut counters) = (Vitals::new(".".into(), &reactor), Counters::default());
        let (began, ms) = (vitals.start.time, Duration::from_millis);
        vitals.synced(ms(500));
        vitals.answered(ms(400), &Answer::Unknown);
        counters.add(Event::Committed, 1000);
        vitals.tick(began + ms(1000), &reactor, || counters.clone());

        [2, 4].into_iter().for_each(|took| vitals.synced(ms(took)));
        vitals.answered(ms(25), &Answer::Unknown);
        vitals.answered(
            ms(1),
            &Answer::Refused(lockstep_sequencer::Refusal::HotKey { retry_after_ms: 200 }),
        );
        counters.add(Event::Committed, 50);
        vitals.tick(began + ms(3000), &reactor, || counters.clone());

        assert_eq!(vitals.load.log_sync_ms, 3.0);
        assert_eq!(vitals.load.per_second, [("committed".into(), 25.0)].into());
        assert_eq!(vitals.load.waits, [api::WaitRange { above_ms: 20, up_to_ms: 25, count: 1 }]);
        assert_eq!(vitals.totals.refusals, [("hot_key", 1)].into());
    }
}
