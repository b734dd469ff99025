//! How much of a partition each slot takes up, by its size and by its load.
//!
//! Hashing makes most slots alike, and what measures them is rough. So only a *heavy* slot, far above the mean, has a
//! weight of its own, and the others share the rest equally. A second resize then finds nothing to move.

use crate::Slot;

/// A slot is heavy at this many times the mean.
const HEAVY_FACTOR: u64 = 4;
/// Of all slots together, by either measure.
const WHOLE: u128 = 1 << 40;
/// A smaller or quieter cluster counts as this large and this busy, since no partition minds a part of so little.
const MIN_TOTAL_BYTES: u64 = 256 << 20;
const MIN_TOTAL_WRITES_PER_S: u64 = 10_000;
/// Writes are sampled, so a lower rate may be chance.
const MIN_HEAVY_WRITES_PER_S: u64 = 100;

/// As the slot's owner estimates it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotUse {
    pub bytes: u64,
    /// Of rows.
    pub writes_per_s: u64,
}

/// A slot's shares of the size and of the load. Their sum is positive.
pub type Weight = [u64; 2];

/// By slot.
pub fn weights(uses: &[SlotUse]) -> Vec<Weight> {
    let by_size = shares(uses.iter().map(|it| it.bytes), MIN_TOTAL_BYTES, 0);
    let by_load = shares(
        uses.iter().map(|it| it.writes_per_s),
        MIN_TOTAL_WRITES_PER_S,
        MIN_HEAVY_WRITES_PER_S,
    );
    by_size.zip(by_load).map(Weight::from).collect()
}

fn shares(
    amounts: impl Iterator<Item = u64> + Clone,
    min_total: u64,
    min_heavy: u64,
) -> impl Iterator<Item = u64> {
    let total = amounts.clone().sum::<u64>().max(min_total);
    let is_heavy = move |amount: &u64| {
        *amount > (HEAVY_FACTOR * total / u64::from(Slot::COUNT)).max(min_heavy)
    };
    let share = move |amount| (WHOLE * u128::from(amount) / u128::from(total)) as u64;
    let heavy = amounts.clone().filter(is_heavy);
    let light =
        share(total - heavy.clone().sum::<u64>()) / (u64::from(Slot::COUNT) - heavy.count() as u64);
    amounts.map(move |amount| if is_heavy(&amount) { share(amount) } else { light.max(1) })
}
