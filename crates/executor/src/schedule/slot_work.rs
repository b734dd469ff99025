//! Samples which slots and tenants a replica works for, so that [rebalancing](lockstep_model::balance) and a resize know what to move.
//!
//! Samples are spaced by work, so a costly call counts in full, and most trades pay only one subtraction.

use std::collections::BTreeMap;

use lockstep_model::{Slot, Tenant, balance::Balancing};

use super::task::{Duty, Task};

pub struct SlotWork {
    /// Since the checkpoint was restored. The last entry is for tasks that have none of this partition's keys.
    pub by_slot: Vec<u64>,
    pub by_tenant: BTreeMap<Tenant, u64>,
    /// What a sample counts for, which is more than its work while requests are refused.
    pub sample_weight: u64,
    pub work_per_sample: u32,
    until_sample: u32,
    /// Traffic can be periodic.
    random: fastrand::Rng,
}

impl Default for SlotWork {
    fn default() -> SlotWork {
        let Balancing { work_per_sample, .. } = Balancing::default();
        SlotWork {
            by_slot: vec![0; usize::from(Slot::COUNT) + 1],
            by_tenant: BTreeMap::new(),
            sample_weight: work_per_sample.into(),
            work_per_sample,
            until_sample: work_per_sample,
            random: fastrand::Rng::with_seed(0),
        }
    }
}

impl SlotWork {
    #[inline]
    pub fn add(&mut self, task: &Task, work: u32) {
        if work < self.until_sample {
            self.until_sample -= work;
        } else {
            self.sample(task, work);
        }
    }

    #[cold]
    fn sample(&mut self, task: &Task, work: u32) {
        let samples = 1 + (work - self.until_sample) / self.work_per_sample;
        let weight = self.sample_weight * u64::from(samples);
        self.until_sample = self.random.u32(1..2 * self.work_per_sample);
        // The key of a deposit may be another partition's.
        let own = || task.own_accesses().filter(|it| !it.is_deposit());
        let chosen = own().nth(self.random.usize(..own().count().max(1)));
        self.by_slot[usize::from(chosen.map_or(Slot::COUNT, |it| Slot::of_key(&it.key).0))] +=
            weight;
        let tenant = match &task.duty {
            Duty::Run(run) => run.txn.read_write_set.tenant,
            Duty::Lend(lend) => lend.tenant,
            Duty::Deposit(_) | Duty::Move(_) => return,
        };
        *self.by_tenant.entry(tenant).or_default() += weight;
    }
}
