//! What limits throughput, in one sentence.
//!
//! Each node does its real work on one thread, and each request waits for two log syncs. So the
//! limit is a machine short of cores, a full event loop or a slow disk. Failing those, admission may
//! be holding requests back, and otherwise it is the clients.

use lockstep_client::{NodeReport, api::node::Group};

use crate::{groups::counter, traffic::HotKey};

const SATURATED: f64 = 0.85;
const STARVED_PERCENT: u64 = 20;
/// Two of these in a row leave little of 25 ms.
const SLOW_SYNC_MS: f64 = 10.0;

pub fn limit(reports: &[NodeReport], hot_keys: &[HotKey]) -> String {
    let starving = reports.iter().filter_map(|report| {
        Some((counter(report.status.as_ref().ok()?, "starved_percent"), &report.node.name))
    });
    if let Some((percent @ STARVED_PERCENT.., name)) = starving.max() {
        return format!("the machine of {name}: it waits for a core {percent}% of the time");
    }
    // A node that is catching up is meant to be busy, and nobody waits for it.
    let loads = || {
        reports.iter().filter_map(|report| {
            let status = report.status.as_ref().ok().filter(|status| status.serving)?;
            Some((&report.node, status.load.as_ref()?))
        })
    };
    let busiest = loads().max_by(|a, b| a.1.busy_share.total_cmp(&b.1.busy_share));
    let slowest = loads().max_by(|a, b| a.1.log_sync_ms.total_cmp(&b.1.log_sync_ms));
    let Some(((node, load), (slow, disk))) = busiest.zip(slowest) else {
        return "no node is serving".into();
    };
    let (name, percent, sync_ms) = (&node.name, load.busy_share * 100.0, disk.log_sync_ms);
    if load.busy_share < SATURATED {
        let using = reports.iter().filter_map(|report| {
            let status = report.status.as_ref().ok().filter(|status| status.serving)?;
            Some((counter(status, "cpu_percent").min(100), &report.node.name))
        });
        if let Some((percent, name)) = using.max().filter(|it| it.0 as f64 >= SATURATED * 100.0) {
            return format!("the machine of {name}: its threads use {percent}% of its cores");
        }
        let throttled: f64 = loads().filter_map(|(_, load)| load.per_second.get("throttled")).sum();
        return match sync_ms >= SLOW_SYNC_MS {
            true => format!("the disk of {}: a log sync takes {sync_ms:.0} ms", slow.name),
            false if throttled >= 1.0 => {
                format!(
                    "admission, which throttles {throttled:.0} requests a second: the notes say why"
                )
            }
            false => format!(
                "nothing yet: the busiest node is {name} at {percent:.0}%, \
                 and the slowest log syncs in {sync_ms:.1} ms"
            ),
        };
    }
    let Some(Group::Partition(partition)) = node.group else {
        return format!("sequencer {name}, {percent:.0}% busy: it needs more lanes beside it");
    };
    let executed = load.per_second.get("executed").copied().unwrap_or(0.0);
    let to_blame = |hot: &&HotKey| {
        u32::from(hot.partition) == partition && hot.writes_per_second as f64 >= executed / 4.0
    };
    match hot_keys.iter().find(to_blame) {
        Some(hot) => format!("the hot key `{}`, which keeps {name} {percent:.0}% busy", hot.key),
        None => format!("partition {partition}: {name} is {percent:.0}% busy"),
    }
}
