//! Which partitions are in a [quiet spell](lockstep_model::slice::Pooling), and which of their
//! collections can be left out.
//!
//! Every lane must judge a spell alike, since hosts pool what the absent partition's own lane leaves
//! out. So that is judged from an epoch's record and from what all lanes get of its batches.
//!
//! Invariant: a collection is left out only if an earlier one of its pool has gone into a slice.
//! Forgetting a pool is always safe, and costs one collection that returns nothing.

use std::collections::BTreeSet;

use lockstep_model::{
    Config, Digest, PartitionId, Placement,
    codec::Raw,
    log::{Batch, EpochRecord, ROUNDS},
    slice::Lend,
};

use crate::{context::Context, summary::Summary};

/// A pool is remembered for each so many bytes of the log's share, and takes an eighth of that.
const LOG_BYTES_PER_POOL: usize = 256;

pub struct Spells {
    /// The partitions that are in a spell in the epoch that is being assembled.
    quiet: BTreeSet<PartitionId>,
    /// Those that may have been in one in the epoch before, if any of those has ended. All end together.
    pub ended: Vec<PartitionId>,
    /// By home: digests of the hosts and keys that have had a collection in the present spell.
    pools: BTreeSet<(PartitionId, Digest)>,
    max_pools: usize,
}

impl Spells {
    pub fn new(context: &Context) -> Spells {
        let (quiet, ended, pools) = Default::default();
        let max_pools = context.settings.memory.log_bytes / LOG_BYTES_PER_POOL;
        Spells { quiet, ended, pools, max_pools }
    }

    /// Moves on to the epoch of `record`, which holds these batches.
    pub fn enter(
        &mut self,
        before: &EpochRecord,
        record: &EpochRecord,
        batches: &[Batch],
        Config { placement, moves, version, .. }: &Config,
    ) {
        self.quiet = record.absent.iter().copied().collect();
        for batch in batches.iter().filter(|_| !record.absent.is_empty()) {
            for_each_with_work(batch, placement, |partition| _ = self.quiet.remove(&partition));
        }
        // A page holds its slots as they were before some epoch, so no pool may span that.
        for active in &moves.active {
            let is_new_phase = record.config_change.is_some() && active.since == *version;
            if is_new_phase || record.move_steps.contains(&active.id) {
                self.quiet.retain(|&partition| !active.involves(partition));
            }
        }
        self.ended.clear();
        if before.absent.iter().any(|it| !self.quiet.contains(it)) {
            self.ended.clone_from(&before.absent);
            self.pools.clear();
        }
    }

    pub fn is_quiet(&self, partition: PartitionId) -> bool {
        self.quiet.contains(&partition)
    }

    /// The key of a collection that its host pools.
    #[inline]
    pub fn pooled_key<'a>(&self, home: PartitionId, lend: &'a Lend<Raw>) -> Option<&'a [u8]> {
        assert!(!self.quiet.contains(&lend.host), "a partition hosts nothing in its spell");
        self.quiet.contains(&home).then(|| match &lend.accesses[..] {
            [access] if access.is_deposit() => &*access.key,
            _ => panic!("partition {home} lends nothing in its spell"),
        })
    }

    /// Notes a pooled collection, and says whether it may be the first of its pool.
    pub fn may_begin_pool(&mut self, home: PartitionId, host: PartitionId, key: &[u8]) -> bool {
        if self.pools.len() >= self.max_pools {
            self.pools.clear();
        }
        self.pools.insert((home, Digest::of(&[&host.0.to_le_bytes(), key])))
    }
}

/// Visits every partition that the batch may ask to lend, or to run a transaction on keys.
pub fn for_each_with_work(batch: &Batch, placement: &Placement, visit: impl FnMut(PartitionId)) {
    let named = (0..ROUNDS).flat_map(|round| Summary::each(batch, round)).flat_map(|summary| {
        let locked = summary.mentions().filter(|it| !it.is_deposit());
        locked.map(|it| placement.partition_of_slot(it.slot())).chain(summary.hint)
    });
    batch.local_homes.iter().copied().chain(named).for_each(visit);
}

#[cfg(test)]
mod tests {
    use lockstep_model::{ConfigChange, LaneId, NodeId, Settings, Slot, Time, Topology, Zone};

    use super::*;

    /// Seeds seldom get here: a partition must count as absent while its replicas ask for steps.
    #[test]
    fn a_step_or_a_switch_ends_the_spells_of_its_moves_partitions() {
        let (me, topology) =
            (NodeId::Sequencer(LaneId(0), Zone(0)), Topology { partitions: 3, lanes: 1 });
        let context = Context::new(me, topology, Settings::default(), 1, Time::default());
        let (mut spells, mut config) = (Spells::new(&context), Config::first(topology).next());
        let id = config.begin_move([Slot(0)].into_iter().collect(), PartitionId(1), 512);
        let absent = Vec::from_iter(topology.all_partitions());
        let plain = EpochRecord { absent, ..EpochRecord::genesis(topology, &Default::default()) };
        let mut enter = |record: &EpochRecord, config: &Config| {
            spells.enter(&plain, record, &[], config);
            ([0, 1, 2].map(|it| spells.is_quiet(PartitionId(it))), spells.ended.len())
        };
        assert_eq!(enter(&plain, &config), ([true; 3], 0));
        let step = EpochRecord { move_steps: vec![id], ..plain.clone() };
        assert_eq!(enter(&step, &config), ([false, false, true], 3));

        config = config.next();
        config.advance_move(id);
        let config_change = Some(ConfigChange { nonce: 0, config: config.clone().into() });
        let switch = EpochRecord { config_change, ..plain.clone() };
        assert_eq!(enter(&switch, &config), ([false, false, true], 3));
    }
}
