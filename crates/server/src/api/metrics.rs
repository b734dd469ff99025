//! Prometheus metrics. The cores keep their own counts, so each scrape renders one [`Report`].

use std::{fs, time::Duration};

use prometheus_client::{
    encoding::text,
    metrics::{counter::ConstCounter, gauge::ConstGauge, histogram::Histogram},
    registry::Registry,
};
use rustix::time::{ClockId, clock_gettime};

use super::Report;

/// How long transactions waited for their answers here.
pub struct Latency(Histogram);

impl Latency {
    pub fn new() -> Latency {
        let bounds_ms = [1, 2, 3, 5, 7, 10, 15, 20, 25, 35, 50, 100, 250, 500, 1000, 2500, 10_000];
        Latency(Histogram::new(bounds_ms.map(|millis| f64::from(millis) / 1000.0)))
    }

    pub fn observe(&self, wait: Duration) {
        self.0.observe(wait.as_secs_f64());
    }
}

pub fn render(report: &Report, latency: &Latency) -> String {
    let mut registry = Registry::default();
    let cpu = ConstCounter::new(cpu_seconds());
    registry.register("process_cpu_seconds", "User and system time", cpu);
    let resident = ConstGauge::new(resident_bytes());
    registry.register("process_resident_memory_bytes", "Resident memory", resident);

    let ours = registry.sub_registry_with_prefix("lockstep");
    for (name, help, value) in [
        ("serving", "1 if the node is caught up and taking part", report.serving.into()),
        ("lane_leader", "1 if the node leads its lane", report.lane_leader.into()),
        ("epoch_leader", "1 if the node leads the epoch log", report.epoch_leader.into()),
        ("epoch", "The newest epoch known (sequencer) or completed (replica)", report.epoch.0),
        ("durable_epoch", "The epoch of the last trim or checkpoint", report.durable_epoch.0),
    ] {
        ours.register(name, help, ConstGauge::new(value));
    }
    for &(name, size) in &report.sizes {
        ours.register(name, "The present size", ConstGauge::new(size));
    }
    for &(name, count) in &report.counts {
        ours.register(name, "How often this has happened", ConstCounter::new(count));
    }
    ours.register(
        "request_seconds",
        "From a transaction's arrival to its answer",
        latency.0.clone(),
    );

    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a string takes any text");
    page
}

pub fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// 0 where there is no `/proc`.
pub fn resident_bytes() -> u64 {
    let sizes = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages: u64 = sizes.split(' ').nth(1).and_then(|field| field.parse().ok()).unwrap_or(0);
    pages * rustix::param::page_size() as u64
}
