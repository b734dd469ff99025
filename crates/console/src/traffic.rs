//! What the clients are getting, added up over the sequencers' last second.

use std::{cmp::Reverse, collections::BTreeMap};

use lockstep_client::api::{Load, NodeStatus};
use lockstep_model::Placement;
use serde::Serialize;

const MAX_HOT_KEYS: usize = 6;
const MAX_PROCEDURES: usize = 6;

/// Answers a second, and their waits inside the sequencers. Hedged copies count too.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Traffic {
    pub committed: u64,
    pub aborted: u64,
    pub refused: u64,
    pub unknown: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct HotKey {
    /// With whatever is not printable ASCII escaped.
    pub key: String,
    pub partition: u16,
    pub writes_per_second: u64,
}

/// Calls a second.
#[derive(Debug, Default, Serialize)]
pub struct Procedure {
    pub name: String,
    pub committed: u64,
    pub aborted: u64,
    pub refused: u64,
    pub stale_runs: u64,
}

impl Traffic {
    pub(crate) fn of<'a>(loads: impl Iterator<Item = &'a Load> + Clone) -> Traffic {
        let total = |event: &str| {
            loads.clone().filter_map(|it| it.per_second.get(event)).sum::<f64>().round() as u64
        };
        let mut waits = BTreeMap::new();
        for range in loads.clone().flat_map(|load| &load.waits) {
            *waits.entry((range.above_ms, range.up_to_ms)).or_default() += range.count;
        }
        Traffic {
            committed: total("committed"),
            aborted: total("aborted"),
            refused: total("refused"),
            unknown: total("unknown"),
            p50_ms: quantile_ms(&waits, 0.5),
            p99_ms: quantile_ms(&waits, 0.99),
        }
    }
}

pub fn rate(status: &NodeStatus, event: &str) -> f64 {
    status.load.as_ref().and_then(|load| load.per_second.get(event)).copied().unwrap_or(0.0)
}

/// Takes the waits within one range to be evenly spread, as Prometheus does.
fn quantile_ms(waits: &BTreeMap<(u32, u32), u64>, share: f64) -> Option<f64> {
    let mut rank = share * waits.values().sum::<u64>() as f64;
    waits.iter().find_map(|(&(above, up_to), &count)| {
        let (within, above) = (rank / count as f64, f64::from(above));
        rank -= count as f64;
        (within <= 1.0).then(|| above + within * (f64::from(up_to) - above))
    })
}

/// The busiest first.
pub fn procedures(statuses: &[&NodeStatus]) -> Vec<Procedure> {
    let mut by_name = BTreeMap::<_, Procedure>::new();
    for load in statuses.iter().flat_map(|it| &it.load).flat_map(|it| &it.procedures) {
        let sum = by_name.entry(&load.name).or_default();
        sum.name.clone_from(&load.name);
        sum.committed += u64::from(load.committed);
        sum.aborted += u64::from(load.aborted);
        sum.refused += u64::from(load.refused);
        sum.stale_runs += u64::from(load.stale_runs);
    }
    let mut all = Vec::from_iter(by_name.into_values());
    all.sort_by_key(|it| Reverse(it.committed + it.aborted + it.refused + it.stale_runs));
    all.truncate(MAX_PROCEDURES);
    all
}

pub fn hot_keys(placement: &Placement, statuses: &[&NodeStatus]) -> Vec<HotKey> {
    let mut rates = BTreeMap::<_, u64>::new();
    for busy in statuses.iter().flat_map(|status| &status.busiest_keys) {
        *rates.entry(&busy.key[..]).or_default() += u64::from(busy.writes_per_second);
    }
    let mut rates = Vec::from_iter(rates);
    rates.sort_by_key(|&(_, rate)| Reverse(rate));
    let hot_key = |(key, writes_per_second): (&[u8], u64)| HotKey {
        key: key.escape_ascii().to_string(),
        partition: placement.partition_of(key).0,
        writes_per_second,
    };
    rates.into_iter().take(MAX_HOT_KEYS).map(hot_key).collect()
}
