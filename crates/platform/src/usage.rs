//! The processor time and memory that the process uses, and each node's share of them.
//!
//! The nodes of a process share its threads and its allocator. So each reports an equal part, and the figures of a
//! cluster's nodes add up.

use std::{fs, sync::Mutex, time::Duration};

use rustix::time::{ClockId, clock_gettime};

static SHARING: Mutex<Sharing> =
    Mutex::new(Sharing { nodes: 1, since: Duration::ZERO, earlier: Duration::ZERO });

struct Sharing {
    nodes: u32,
    /// The process's time, and each node's share, when that number last changed.
    since: Duration,
    earlier: Duration,
}

/// User and system time. It includes that of the programs which this one has replaced.
pub fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// 0 where there is no `/proc`.
pub fn process_resident_bytes() -> u64 {
    let sizes = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages: u64 = sizes.split(' ').nth(1).and_then(|field| field.parse().ok()).unwrap_or(0);
    pages * rustix::param::page_size() as u64
}

/// From now on the process has so many nodes.
pub fn share_between(nodes: usize) {
    let (mut sharing, nodes) = (SHARING.lock().unwrap(), nodes as u32);
    // The first call divides the time so far too, since the same nodes used it before they restarted.
    if sharing.nodes > 1 {
        let now = process_cpu();
        (sharing.earlier, sharing.since) = (sharing.cpu_at(now), now);
    }
    sharing.nodes = nodes;
}

pub fn nodes() -> u32 {
    SHARING.lock().unwrap().nodes
}

pub fn node_cpu_seconds() -> f64 {
    SHARING.lock().unwrap().cpu_at(process_cpu()).as_secs_f64()
}

pub fn node_resident_bytes() -> u64 {
    process_resident_bytes() / u64::from(nodes())
}

impl Sharing {
    fn cpu_at(&self, process_cpu: Duration) -> Duration {
        self.earlier + process_cpu.saturating_sub(self.since) / self.nodes
    }
}
