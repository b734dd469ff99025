//! Prometheus metrics. The cores keep their own counts, so each scrape renders one [`Report`].
//!
//! Whatever an alert may count is there from the start, at zero: `increase` does not see a series
//! being born. If the core does not answer, its numbers are left out, so that none seems to reset.

use std::{collections::BTreeMap, fmt, time::SystemTime};

use lockstep_model::stages::Stage;
use lockstep_platform::usage;
use lockstep_sequencer::ContendedSet;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeCounterValue, EncodeMetric, NoLabelSet, text},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};

use crate::Report;
use crate::measures::vitals::{Totals, WAIT_BOUNDS_MS};

/// Those of a report's sizes that it has.
const SIZES: &[(&str, &str)] = &[
    ("api_bytes", "Memory reserved for the connections, requests and unread answers of clients"),
    ("api_limit_bytes", "The API's share of the memory budget. One token gets at most half of it"),
    ("peer_backlog_bytes", "Messages that wait to be sent to other nodes"),
    ("peer_backlog_limit_bytes", "Their share of the memory budget. Beyond it they are dropped"),
    ("log_limit_bytes", "The log's share of the memory budget. At it the lane refuses requests"),
    ("pending_limit_bytes", "The share of the memory budget for requests that await their answer"),
    ("cache_limit_bytes", "The share of the memory budget for rows"),
    ("record_limit_bytes", "The share of the memory budget for request ids"),
    ("sent_log_limit_bytes", "The share of the memory budget for loans and returns"),
    (
        "cpu_percent",
        "How much of the cores that the node may use its threads took in the last second",
    ),
    ("disk_free_bytes", "Space left on the file system of the node's folder"),
    ("disk_size_bytes", "The size of the file system of the node's folder"),
    ("log_bytes", "The lane's log that is not trimmed yet"),
    ("pending_requests", "Requests that await their answer"),
    ("after_lane_change", "1 while clients may still be sending the backlog of a change of lanes"),
    ("clocks_disagree", "1 while calls that read the time are refused, and timers wait"),
    ("throttled_requests", "Requests held back by admission, which are refused if that lasts"),
    ("cache_bytes", "Rows held in memory"),
    ("record_bytes", "Request ids remembered"),
    ("change_log_bytes", "What the change log takes on disk"),
    ("change_log_has_gap", "Whether the change log lacks a part, which only a sibling can supply"),
    ("change_log_gap_lasts", "Whether neither sibling has any of what the change log lacks"),
    ("pending_entry_bytes", "Entries that are not in the change log yet"),
    ("backup_on", "1 while the configuration names a target for backups"),
    ("backup_failing", "1 if this replica cannot use that target"),
    ("backup_epoch", "The epoch up to which the target has the partition's changes"),
    ("receipts", "Receipts of chosen ids on disk"),
    ("receipt_bytes", "What the receipts of chosen ids take on disk"),
    (
        "record_quota_percent",
        "The most that any token has used of its quota of idempotency records",
    ),
    (
        "archive_bytes",
        "Slices, loans and returns kept for a sibling that is behind, mostly on disk",
    ),
    ("sent_log_bytes", "Loans and returns kept for other partitions to replay"),
    ("compiled_modules", "Modules that this replica runs as machine code"),
    ("damage_found", "How often this process has found its replica's rows or files damaged"),
    ("disk_full", "1 if this replica has no room for more rows, and no compaction can make any"),
    (
        "disk_stalled",
        "1 if this replica has waited 20 s for a checkpoint, or for a read of its scrub",
    ),
    ("hash_disputes", "Siblings whose state hash differs from this replica's now"),
    ("open_snapshots", "Snapshots that exports and backups are reading"),
    ("disk_room_bytes", "How many more bytes of rows fit on the disk"),
    ("receipt_room_hours", "For how long receipts of chosen ids fit on the disk, at their pace"),
    ("registrar_catching_up", "1 while a registrar that has lost its records does not count"),
    ("registrar_lacks_epoch_log", "1 while such a registrar does not count for the epoch log"),
    ("certificate_expiring", "1 if the node's certificate ends within 60 days, or has ended"),
    ("slow", "1 if the sequencer has lately been much slower than another member of its lane"),
];

/// The metric, the report's size in microseconds behind it, and its help. Absent until measured.
const TIMES: [(&str, &str, &str); 9] = [
    (
        "backup_lag_seconds",
        "backup_lag_us",
        "How much of the partition's work the backup could not restore yet, or 0 without a backup",
    ),
    ("tick_seconds", "tick_us", "The tick in force, which doubles while the leaders are too busy"),
    ("sync_seconds", "sync_us", "The upper quartile of the recent syncs of the lane's log"),
    ("round_trip_seconds", "round_trip_us", "The upper quartile of recent pings to this node"),
    (
        "cluster_round_trip_seconds",
        "cluster_round_trip_us",
        "The median of all sequencers' round trips, which the timers follow",
    ),
    (
        "epoch_deputy_seconds",
        "epoch_deputy_us",
        "From a lane's commit until a deputy holds the entry",
    ),
    ("epoch_cut_seconds", "epoch_cut_us", "From then until the epoch leader cuts an epoch"),
    ("epoch_commit_seconds", "epoch_commit_us", "From an epoch's cut until its commit"),
    (
        "epoch_assembly_seconds",
        "epoch_assembly_us",
        "From learning of an epoch until its slices are made",
    ),
];

/// The metric, the report's count behind it, and its help.
type Count = (&'static str, &'static str, &'static str);
const COUNTS: [Count; 6] = [
    ("refused_undecoded", "refused_undecoded", "Calls of a flood that were refused undecoded"),
    ("api_refusals", "api_refusals", "Calls and requests whose token had no room in memory"),
    ("peer_messages_received", "peer_messages_received", "Messages from other nodes"),
    ("peer_messages_sent", "peer_messages_sent", "Messages to other nodes"),
    ("peer_messages_dropped", "peer_messages_dropped", "Messages to nodes that were down or slow"),
    ("peer_connections_refused", "peer_connections_refused", "Callers that were no known node"),
];
const SEQUENCER_COUNTS: [Count; 6] = [
    ("timers_run", "timer_ran", "Timers whose procedures committed"),
    ("timer_failures", "timer_failed", "Attempts to run a timer, after which it was put off"),
    ("history_changed", "history_changed", "Calls from clients that saw a history which is gone"),
    ("handovers", "handed_over", "Times that it gave a lead to a quicker member"),
    ("elections_won", "elected", "Times that it became leader of its lane or of the epoch log"),
    ("result_mismatches", "copies_differed", "Requests for which two replicas' outcomes differed"),
];
const REPLICA_COUNTS: [Count; 7] = [
    (
        "backup_bytes",
        "backup_bytes",
        "What this replica has uploaded since it or the backup started",
    ),
    ("executed", "executed", "Transactions run"),
    ("disk_loads", "loaded", "Keys and prefixes that were not in memory, and were read from disk"),
    ("checkpoints", "checkpointed", "Checkpoints made durable"),
    ("transferred_bytes", "transferred_bytes", "Bytes copied from a sibling while catching up"),
    ("hash_agreements", "hashes_agreed", "Comparisons with a sibling's state hash that were equal"),
    ("hash_mismatches", "hashes_differed", "Times that a sibling's state hash began to differ"),
];
const STATUSES: [&str; 5] = ["committed", "aborted", "saved", "refused", "unknown"];
const REFUSALS: [&str; 12] = [
    "overloaded",
    "hot_key",
    "over_quota",
    "disk_full",
    "partition_unavailable",
    "no_leader",
    "late",
    "draining",
    "stale",
    "id_reused",
    "too_old",
    "clocks_disagree",
];

pub fn render(report: Report, is_sequencer: bool, partitions: u16, started: SystemTime) -> String {
    let (mut registry, mut text) = (Registry::default(), String::new());
    registry.register_collector(Box::new(Scrape { report, is_sequencer, partitions, started }));
    text::encode(&mut text, &registry).expect("a string takes any text");
    text
}

struct Scrape {
    report: Report,
    is_sequencer: bool,
    partitions: u16,
    started: SystemTime,
}

impl fmt::Debug for Scrape {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a scrape")
    }
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (report, page) = (&self.report, &mut Page(encoder));
        let (cpu, resident) = (usage::node_cpu_seconds(), usage::node_resident_bytes());
        page.put("process_cpu_seconds", "User and system time", ConstCounter::new(cpu))?;
        page.put("process_resident_memory_bytes", "Resident memory", ConstGauge::new(resident))?;
        let started = self.started.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let started = ConstGauge::new(started.as_secs_f64());
        page.put("process_start_time_seconds", "When the node last started", started)?;
        page.gauge("serving", "1 if the node is caught up and taking part", report.serving)?;
        let mut builds = page.0.encode_descriptor(
            "lockstep_build",
            "1, for the build that the node runs",
            None,
            MetricType::Gauge,
        )?;
        ConstGauge::new(1_u64).encode(
            builds.encode_family(&[("build", lockstep_platform::successor::started_build().0)])?,
        )?;
        let budget = find(&report.sizes, "memory_budget_bytes").expect("every report has it");
        let budget = budget.min(find(&report.sizes, "memory_limit_bytes").unwrap_or(u64::MAX));
        page.gauge("memory_budget_bytes", "What resident memory is meant to stay below", budget)?;
        let Some(totals) = &report.totals else { return Ok(()) };

        let (epoch, durable) = (report.epoch.0, report.durable_epoch.0);
        page.gauge("epoch", "The newest epoch known (sequencer) or completed (replica)", epoch)?;
        page.gauge("durable_epoch", "The epoch of the last trim or checkpoint", durable)?;
        page.gauge("lag_epochs", "Epochs heard of and not finished with", report.lag_epochs)?;
        let busy = totals.busy.as_secs_f64();
        page.counter("loop_busy_seconds", "Time for which the event loop was not asleep", busy)?;
        for &(name, help) in SIZES {
            if let Some(size) = find(&report.sizes, name) {
                page.gauge(name, help, size)?;
            }
        }
        for (name, size, help) in TIMES {
            if let Some(micros) = find(&report.sizes, size) {
                page.put(&format!("lockstep_{name}"), help, ConstGauge::new(micros as f64 / 1e6))?;
            }
        }
        let own = if self.is_sequencer { &SEQUENCER_COUNTS[..] } else { &REPLICA_COUNTS[..] };
        for (name, count, help) in own.iter().chain(&COUNTS) {
            page.counter(name, help, self.count(count) as f64)?;
        }
        let help = "Messages to other nodes, by kind";
        page.family("sent_messages", help, "kind", report.sent_by_kind.messages())?;
        let help = "Frames to other nodes, by the kind of the first message in each";
        page.family("sent_frames", help, "kind", report.sent_by_kind.frames())?;
        if self.is_sequencer {
            self.encode_sequencer(totals, page)?;
        }
        let events = report.counts.iter().copied().filter(|&(_, count)| count > 0);
        page.family("events", "All that the node counts, for debugging", "event", events)
    }
}

impl Scrape {
    fn count(&self, name: &str) -> u64 {
        find(&self.report.counts, name).expect("a report has every count")
    }

    /// A tag's name is user data, so the sets are labelled by host, and added up if they share one.
    fn encode_contention(&self, page: &mut Page) -> fmt::Result {
        let by_host = |figure: fn(&ContendedSet) -> u32| {
            let mut sums = BTreeMap::<u16, u64>::new();
            for set in &self.report.contended_sets {
                *sums.entry(set.host.0).or_default() += u64::from(figure(set));
            }
            sums
        };
        let help = "The busiest contended sets of the whole cluster. `lockstep status` names them";
        page.host_gauges("contended_sets", help, by_host(|_| 1))?;
        page.host_gauges("contended_tags", "The tags in those sets", by_host(|set| set.tags))?;
        // An alert averages this over time, so a partition that hosts nothing must count as zero.
        let mut writes = by_host(|set| set.writes_per_second);
        (0..self.partitions).for_each(|partition| _ = writes.entry(partition).or_default());
        let help = "Transactions a second that write to those sets, through all sequencers";
        page.host_gauges("contended_write_rate", help, writes)?;
        let help = "Those of the transactions that also write to another set";
        page.host_gauges("contended_bridge_rate", help, by_host(|set| set.bridges_per_second))
    }

    fn encode_procedures(&self, page: &mut Page) -> fmt::Result {
        let all = || self.report.procedures.all().iter();
        let calls = all().flat_map(|it| {
            let counts = [
                ("committed", it.committed),
                ("aborted", it.aborted.values().sum()),
                ("refused", it.refused),
                ("unknown", it.unknown),
            ];
            counts.map(|(status, count)| ([("procedure", &*it.name), ("status", status)], count))
        });
        page.counters("calls", "Answers to calls of procedures", calls)?;
        let aborts = all().flat_map(|it| {
            let mut counts = it.aborted.clone();
            counts.entry("trap").or_default();
            counts
                .into_iter()
                .map(|(code, count)| ([("procedure", &*it.name), ("code", code)], count))
        });
        page.counters("call_aborts", "Calls that aborted", aborts)?;
        let waits = all().map(|it| ([("procedure", &*it.name)], it.waited.as_secs_f64()));
        page.counters("call_seconds", "The waits of the calls that committed or aborted", waits)
    }

    fn encode_sequencer(&self, totals: &Totals, page: &mut Page) -> fmt::Result {
        let report = &self.report;
        page.gauge("lane_leader", "1 if the node leads its lane", report.lane_leader)?;
        page.gauge("epoch_leader", "1 if the node leads the epoch log", report.epoch_leader)?;
        page.gauge("lane_voter", "1 if it counts towards its lane's majority", report.lane_voter)?;
        page.gauge("epoch_voter", "1 if it counts towards the epoch log's", report.epoch_voter)?;
        let busiest = report.busiest_keys.first().map_or(0, |&(_, rate)| rate);
        let help = "Writes a second to one key through this node. `lockstep status` names the key";
        page.gauge("busiest_key_rate", help, busiest)?;
        self.encode_contention(page)?;
        self.encode_procedures(page)?;
        page.counter("log_syncs", "Writes to the log, each with one fsync", totals.syncs as f64)?;
        page.counter("log_sync_seconds", "Time spent in them", totals.syncing.as_secs_f64())?;

        let answers = STATUSES.map(|status| (status, self.count(status)));
        page.family("answers", "Answers given to clients", "status", answers)?;
        let mut refusals = totals.refusals.clone();
        REFUSALS.into_iter().for_each(|code| _ = refusals.entry(code).or_default());
        page.family("refusals", "Valid requests that were turned away", "reason", refusals)?;

        let help = "Where one request in 32 waited. One request's stages add up to its wait";
        let mut stages = page.0.encode_descriptor(
            "lockstep_stage_seconds",
            help,
            None,
            MetricType::Histogram,
        )?;
        for stage in Stage::all() {
            let (sum, buckets) = totals.stages.histogram(stage);
            let count = buckets.iter().map(|&(_, count)| count).sum();
            stages
                .encode_family(&[("stage", stage.name())])?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }

        // The last range also holds whatever took longer still.
        let mut bounds = WAIT_BOUNDS_MS.map(|millis| f64::from(millis) / 1000.0);
        bounds[bounds.len() - 1] = f64::INFINITY;
        let buckets: Vec<_> = bounds.into_iter().zip(totals.waits).collect();
        let (sum, count) = (totals.waited.as_secs_f64(), totals.waits.iter().sum());
        let help = "From a request's arrival to its answer, without refusals";
        page.0
            .encode_descriptor("lockstep_request_seconds", help, None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
    }
}

fn find(values: &[(&str, u64)], wanted: &str) -> Option<u64> {
    values.iter().find(|(name, _)| *name == wanted).map(|&(_, value)| value)
}

struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn put(&mut self, name: &str, help: &str, metric: impl EncodeMetric) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl Into<u64>) -> fmt::Result {
        self.put(&format!("lockstep_{name}"), help, ConstGauge::new(value.into()))
    }

    fn counter(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        self.put(&format!("lockstep_{name}"), help, ConstCounter::new(value))
    }

    /// Gauges that differ in the label `host`, which is a partition.
    fn host_gauges(&mut self, name: &str, help: &str, values: BTreeMap<u16, u64>) -> fmt::Result {
        let name = format!("lockstep_{name}");
        let mut family = self.0.encode_descriptor(&name, help, None, MetricType::Gauge)?;
        values.into_iter().try_for_each(|(host, value)| {
            ConstGauge::new(value).encode(family.encode_family(&[("host", host)])?)
        })
    }

    /// Counters that differ in one label.
    fn family(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        counts: impl IntoIterator<Item = (&'static str, u64)>,
    ) -> fmt::Result {
        self.counters(name, help, counts.into_iter().map(|(it, count)| ([(label, it)], count)))
    }

    fn counters<'a, const LABELS: usize>(
        &mut self,
        name: &str,
        help: &str,
        counts: impl IntoIterator<Item = ([(&'a str, &'a str); LABELS], impl EncodeCounterValue)>,
    ) -> fmt::Result {
        let name = format!("lockstep_{name}");
        let mut family = self.0.encode_descriptor(&name, help, None, MetricType::Counter)?;
        counts.into_iter().try_for_each(|(labels, count)| {
            ConstCounter::new(count).encode(family.encode_family(&labels)?)
        })
    }
}
