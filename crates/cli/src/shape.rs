//! The flags that size and tune a cluster, shared by `up` and `plan`.

use anyhow::ensure;
use clap::value_parser;
use lockstep_model::{Slot, Topology};
use lockstep_platform::ClusterFile;

pub const DEFAULT_PORT: u16 = 7400;
/// About as many partitions as one lane's sequencers can feed.
const PARTITIONS_PER_LANE: u16 = 20;
/// With fewer, one lane holds a majority of the epoch log, and its outage stops every partition.
const MIN_LANES: u16 = 3;

#[derive(clap::Args)]
pub struct Shape {
    /// Shares of the keys, each held by three replicas [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=Slot::COUNT.into()))]
    partitions: Option<u16>,
    /// Groups of three sequencers [default: 1 for one partition, else N/20, and at least 3]
    #[arg(long, value_name = "L", value_parser = value_parser!(u16).range(1..=256))]
    lanes: Option<u16>,
    /// The least time between two epochs: less is quicker, more is cheaper
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(1..=1000))]
    epoch_ms: Option<u64>,
    /// Each node's memory budget, at least 512 [default: 4096 for a replica, 8192 for a sequencer]
    #[arg(long, value_name = "MB")]
    memory_mb: Option<u64>,
    /// The part of a replica's budget that caches rows [default: an eighth]
    #[arg(long, value_name = "MB", value_parser = value_parser!(u64).range(1..=1 << 20))]
    cache_mb: Option<u64>,
}

impl Shape {
    /// The topology of a new cluster. A lone partition stops with the lane that feeds it, so further
    /// lanes would not keep it up.
    pub fn topology(&self) -> Topology {
        let partitions = self.partitions.unwrap_or(1);
        let lanes =
            if partitions == 1 { 1 } else { (partitions / PARTITIONS_PER_LANE).max(MIN_LANES) };
        Topology { partitions, lanes: self.lanes.unwrap_or(lanes) }
    }

    /// As [`Shape::topology`], but without `--partitions` it keeps the shape of an `earlier` cluster.
    pub fn topology_or(&self, earlier: Topology) -> Topology {
        match self.partitions {
            Some(_) => self.topology(),
            None => Topology { lanes: self.lanes.unwrap_or(earlier.lanes), ..earlier },
        }
    }

    /// Fails if a flag contradicts a cluster that already exists.
    pub fn agree_with(&self, existing: Topology) -> anyhow::Result<()> {
        for (flag, asked, has) in [
            ("partitions", self.partitions, existing.partitions),
            ("lanes", self.lanes, existing.lanes),
        ] {
            ensure!(
                asked.is_none_or(|asked| asked == has),
                "it holds a cluster made with --{flag} {has}, which `up` cannot change: \
                 leave out --{flag} to restart that cluster, or use another --dir"
            );
        }
        Ok(())
    }

    pub fn tune(&self, file: &mut ClusterFile) -> anyhow::Result<()> {
        let tuning = &mut file.settings;
        tuning.epoch_interval_ms = self.epoch_ms.or(tuning.epoch_interval_ms);
        tuning.memory_mb = self.memory_mb.or(tuning.memory_mb);
        tuning.cache_mb = self.cache_mb.or(tuning.cache_mb);
        tuning.check_memory(file.partitions).map_err(anyhow::Error::msg)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_grow_with_the_partitions() {
        let shape = |partitions| Shape {
            partitions,
            lanes: None,
            epoch_ms: None,
            memory_mb: None,
            cache_mb: None,
        };
        let lanes = [1, 2, 59, 200].map(|partitions| shape(Some(partitions)).topology().lanes);
        assert_eq!(lanes, [1, 3, 3, 10]);
    }
}
