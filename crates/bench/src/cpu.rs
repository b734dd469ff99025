//! The CPU time of all the nodes over the measured window.
//!
//! A node's count dies with its process, so all are asked every second. One that is killed loses
//! at most its last second, and one that is restarted counts from its new start.

use std::time::{Duration, Instant};

use lockstep_client::{Client, NodeReport};
use serde::{Deserialize, Serialize};

const STATUS_TIMEOUT: Duration = Duration::from_millis(900);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ServerCpu {
    pub sequencers_s: f64,
    pub replicas_s: f64,
    /// The nodes that did not answer at the start or at the end, so that their part is a guess.
    pub nodes_missed: usize,
}

/// One node's readings.
#[derive(Clone, Copy, Default)]
struct Meter {
    /// The pid, and its CPU time.
    last: Option<(u32, f64)>,
    total_s: f64,
    missed: bool,
}

impl Meter {
    fn read(&mut self, pid: u32, cpu_s: f64) {
        self.total_s += match self.last.replace((pid, cpu_s)) {
            Some((same, earlier_s)) if same == pid && earlier_s <= cpu_s => cpu_s - earlier_s,
            Some(_) => cpu_s,
            None => 0.0,
        };
    }
}

/// `observe` is shown every reading too, so that the nodes are asked only once.
pub async fn measure(
    client: &Client,
    start: Instant,
    seconds: u32,
    mut observe: impl FnMut(&[NodeReport]),
) -> ServerCpu {
    // By name, since a resize adds and removes nodes. Each says whether it is a replica.
    let mut meters = std::collections::BTreeMap::<(String, bool), Meter>::new();
    let mut read = async |at_edge: bool| {
        let reports = client.statuses(STATUS_TIMEOUT).await;
        observe(&reports);
        for NodeReport { node, status } in reports {
            let is_replica =
                matches!(node.group, Some(lockstep_client::api::node::Group::Partition(_)));
            let meter = meters.entry((node.name, is_replica)).or_default();
            match status {
                Ok(status) => meter.read(status.pid, status.cpu_seconds),
                Err(_) => meter.missed |= at_edge,
            }
        }
    };
    // Opening hundreds of connections would blur the window's start.
    client.statuses(STATUS_TIMEOUT).await;
    for second in 0..=seconds {
        tokio::time::sleep_until((start + Duration::from_secs(second.into())).into()).await;
        read(second == 0 || second == seconds).await;
    }

    let mut cpu = ServerCpu::default();
    for ((_, is_replica), meter) in meters {
        match is_replica {
            true => cpu.replicas_s += meter.total_s,
            false => cpu.sequencers_s += meter.total_s,
        }
        cpu.nodes_missed += usize::from(meter.missed);
    }
    cpu
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_node_counts_both_its_lives() {
        let mut meter = Meter::default();
        for (pid, cpu_s) in [(7, 100.0), (7, 103.0), (8, 1.0), (8, 2.0), (8, 0.5)] {
            meter.read(pid, cpu_s);
        }
        assert_eq!(meter.total_s, 5.5);
    }
}
