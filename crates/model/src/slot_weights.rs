//! How much of a partition each slot takes up, by its size and by its load.
//!
//! Hashing makes most slots alike, and what measures them is rough. So only a *heavy* slot, far above the mean, has a
//! weight of its own. The light slots of a *busy* partition, which are far above the mean together, share that partition's
//! load. All others share the rest equally. Under an even load, a second resize then finds nothing to move.

use std::collections::{BTreeMap, BTreeSet};

use crate::{PartitionId, Placement, Slot};

/// A slot is heavy at this many times the mean.
pub const HEAVY_FACTOR: u64 = 4;
/// Of all slots together, by either measure.
const WHOLE: u128 = 1 << 40;
/// A smaller or quieter cluster counts as this large and this busy, since no partition minds a part of so little.
const MIN_TOTAL_BYTES: u64 = 256 << 20;
const MIN_TOTAL_LOAD: u64 = 10_000;
/// Load is sampled, so less may be chance: of one slot, and of a partition's light slots.
const MIN_HEAVY_LOAD: u64 = 100;
const MIN_BUSY_LOAD: u64 = 1000;
/// So many slots with one weight are a partition's light ones.
const MIN_ALIKE: usize = 32;

/// As the slot's owner estimates it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotUse {
    pub bytes: u64,
    /// Of rows.
    pub writes_per_s: u64,
    /// The [work](crate::Allowance::work) that is asked of it, whether that runs or is refused.
    pub demand_per_s: u64,
}

/// A slot's shares of the size and of the load. Their sum is positive.
pub type Weight = [u64; 2];

/// By slot.
pub fn weights(uses: &[SlotUse], placement: &Placement) -> Vec<Weight> {
    let sizes = Vec::from_iter(uses.iter().map(|it| it.bytes));
    let loads = Vec::from_iter(uses.iter().map(|it| it.writes_per_s + it.demand_per_s));
    let by_size = shares(&sizes, placement, [MIN_TOTAL_BYTES, 0, u64::MAX]);
    let by_load = shares(&loads, placement, [MIN_TOTAL_LOAD, MIN_HEAVY_LOAD, MIN_BUSY_LOAD]);
    by_size.into_iter().zip(by_load).map(Weight::from).collect()
}

/// The slots that have weights of their own.
pub fn heavy_slots(weights: impl Fn(Slot) -> Weight) -> BTreeSet<Slot> {
    let mut by_weight = BTreeMap::<u64, Vec<Slot>>::new();
    Slot::all().for_each(|it| by_weight.entry(weights(it).iter().sum()).or_default().push(it));
    by_weight.into_values().skip(1).filter(|it| it.len() < MIN_ALIKE).flatten().collect()
}

fn shares(
    amounts: &[u64],
    placement: &Placement,
    [min_total, min_heavy, min_busy]: [u64; 3],
) -> Vec<u64> {
    let total = amounts.iter().sum::<u64>().max(min_total);
    let share = |amount| (WHOLE * u128::from(amount) / u128::from(total)) as u64;
    let max_light = (HEAVY_FACTOR * total / u64::from(Slot::COUNT)).max(min_heavy);
    let all = || Slot::all().map(|it| placement.partition_of_slot(it)).zip(amounts.iter().copied());

    // Of light slots: their sum and their number.
    let mut rest = (total, u64::from(Slot::COUNT));
    let mut busy = BTreeMap::<PartitionId, (u64, u64)>::new();
    for (owner, amount) in all() {
        if amount > max_light {
            rest = (rest.0 - amount, rest.1 - 1);
        } else {
            let (sum, count) = busy.entry(owner).or_default();
            (*sum, *count) = (*sum + amount, *count + 1);
        }
    }
    let mean = |(sum, count): (u64, u64)| (share(sum) / count.max(1)).max(1);
    busy.retain(|_, own| own.0 >= min_busy && 2 * mean(*own) > 3 * mean(rest));
    let rest = busy.values().fold(rest, |rest, own| (rest.0 - own.0, rest.1 - own.1));
    let light = |owner| mean(busy.get(&owner).copied().unwrap_or(rest));
    all().map(|(owner, it)| if it > max_light { share(it) } else { light(owner) }).collect()
}
