//! Rebalancing: how the cluster finds an overloaded partition, and chooses the partitions that take some of its slots.
//!
//! Each replica measures its partition's *demand*: the [work](crate::Allowance::work) that it has run, and the work that
//! gateways have refused for it. It sends the epoch leader one [`Load`] in each window. The leader makes a [`Plan`], and
//! the [mover](crate::resize) carries that out.
//!
//! Time and refusals say *whether* a partition is overloaded, and work says *how much* to move. So a partition that is
//! only slow, and has no more work than the others, keeps its slots. A plan is made only if it can take a quarter off its
//! source, and each slot goes to a partition that then has less than the source had. Under a steady load no plan can therefore undo another.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Config, PartitionId, Slot, Tenant, Zone, resize::Goal};

/// Refused requests are retried, and then count again. So demand is taken for at most this many times the work that ran.
pub const MAX_DEMAND_FACTOR: u64 = 4;
/// A target keeps this much of its disk for its callers' writes.
pub const RESERVE_BYTES: u64 = 256 << 20;
/// A slot with this share of its partition's demand holds a hot key, which would overload any owner.
const HOT_PERCENT: u64 = 25;
/// A plan takes further targets until the source would be this busy.
const AIM_PERCENT: u64 = 60;
/// A target is filled to at most this share of what the source could run, so that an overload does not spread.
const MAX_FILL_PERCENT: u64 = 80;
/// A busier partition takes no slots.
const MAX_TARGET_PERCENT: u8 = 75;
/// A plan must take this much off its source.
const MIN_GAIN_PERCENT: u64 = 25;
const MAX_TARGETS: usize = 32;

/// When a partition counts as overloaded. The simulator makes that happen all the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balancing {
    pub window: Duration,
    /// For how many windows in a row a source must be overloaded, and a target must be serving.
    pub windows: u32,
    /// Of a replica's thread. A third of this is enough while requests are refused.
    pub busy_percent: u8,
    /// The mean work between two samples of the slots.
    pub work_per_sample: u32,
}

/// What a replica has measured.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The work that ran, and that with the work that was refused.
    pub served_per_s: u64,
    pub demand_per_s: u64,
    pub busy_percent: u8,
    /// Whether it has kept up with the log, and has been in no move, for all of the [windows](Balancing::windows).
    pub is_steady: bool,
    pub stored_bytes: u64,
    pub room_bytes: u64,
    /// Set if it was overloaded in each of them. The rates are then means over that time.
    pub overload: Option<Overload>,
}

/// Where an overload's demand comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overload {
    /// The tenant with the most.
    pub tenant: Tenant,
    /// The demand of transactions that it hosts for other partitions' keys. No move changes that.
    pub slotless_per_s: u64,
    /// The slots that stand out. The others count as equal.
    pub heavy: Vec<(Slot, u64)>,
}

/// Why an overloaded partition keeps its slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("most of its load is on hot keys, which no move would help")]
    HotKeys,
    #[error("no other partition has the time and the disk space to spare. Add partitions")]
    NoRoom,
    #[error("a resize is under way or unfinished")]
    Resize,
    #[error("an operator has cancelled a move within the last hour")]
    Cancelled,
    #[error("the same token's load has lately caused too many moves")]
    TooOften,
}

/// The relief of some partitions. No partition has two parts in it.
pub struct Plan {
    pub goal: Goal,
    /// With the demand that each should keep.
    pub sources: BTreeMap<PartitionId, u64>,
    pub targets: Vec<PartitionId>,
    /// The mean size of a slot, on the source where that is greatest.
    pub slot_bytes: u64,
}

/// A partition that could take slots.
#[derive(Clone, Copy)]
struct Target {
    partition: PartitionId,
    demand_per_s: u64,
    room_bytes: u64,
}

impl Default for Balancing {
    fn default() -> Balancing {
        let window = Duration::from_secs(1);
        Balancing { window, windows: 5, busy_percent: 90, work_per_sample: 16 }
    }
}

impl Load {
    /// Whether over a twentieth of the demand was refused.
    pub fn is_refusing(&self) -> bool {
        20 * self.served_per_s < 19 * self.demand_per_s
    }

    /// Of a partition's recent reports: the mildest that tells of an overload, if a majority do.
    pub fn overloaded<'a>(replicas: &[&'a Load]) -> Option<(&'a Load, &'a Overload)> {
        let all = replicas.iter().filter_map(|&it| Some((it, it.overload.as_ref()?)));
        all.clone().nth(1).and(all.min_by_key(|it| it.0.demand_per_s))
    }

    /// Whether all of a partition's replicas have reported, and have kept their reserves.
    pub fn have_room(replicas: &[&Load]) -> bool {
        replicas.len() == Zone::ALL.len() && replicas.iter().all(|it| it.room_bytes > RESERVE_BYTES)
    }
}

impl Target {
    fn of(partition: PartitionId, replicas: &[&Load]) -> Option<Target> {
        let is_idle =
            |it: &&Load| it.is_steady && !it.is_refusing() && it.busy_percent < MAX_TARGET_PERCENT;
        let demand_per_s = replicas.iter().map(|it| it.demand_per_s).max()?;
        let room_bytes = replicas.iter().map(|it| it.room_bytes).min()?;
        (Load::have_room(replicas) && replicas.iter().all(is_idle)).then(|| Target {
            partition,
            demand_per_s,
            room_bytes: room_bytes - RESERVE_BYTES,
        })
    }
}

impl Plan {
    pub fn new(config: &Config) -> Plan {
        let goal = Goal::present(config);
        Plan { goal, sources: BTreeMap::new(), targets: Vec::new(), slot_bytes: 0 }
    }

    /// Adds the relief of an overloaded partition. `loads` has the recent reports of each partition.
    pub fn relieve(&mut self, source: PartitionId, loads: &[Vec<&Load>]) -> Result<(), Obstacle> {
        let overloaded = Load::overloaded(&loads[source.index()]);
        let (load, overload) =
            overloaded.filter(|_| !self.targets.contains(&source)).ok_or(Obstacle::NoRoom)?;
        let own = Vec::from_iter(Slot::all().filter(|&it| self.goal.owner(it) == source));
        let movable = movable(load, overload, &own);
        let movable_per_s = movable.iter().map(|it| it.1).sum::<u64>() / SCALE;
        if 2 * movable_per_s <= load.demand_per_s {
            return Err(Obstacle::HotKeys);
        }

        let mut candidates = self.candidates(source, loads);
        loop {
            let (targets, level) = choose(load, &candidates);
            let gains = targets
                .iter()
                .map(|it| (it.partition, SCALE * level.saturating_sub(it.demand_per_s)));
            let gains = BTreeMap::from_iter(gains);
            let shed_per_s = gains.values().sum::<u64>() / SCALE;
            if 100 * shed_per_s < MIN_GAIN_PERCENT * load.demand_per_s {
                return Err(Obstacle::NoRoom);
            }
            let mut goal = self.goal.clone();
            goal.shed(source, &movable, &gains);
            let gain =
                |to: &Target| own.iter().filter(|&&it| goal.owner(it) == to.partition).count();
            // Slots differ in size, so a target needs room for twice their mean.
            let slot_bytes = load.stored_bytes / own.len() as u64;
            match targets.iter().position(|it| gain(it) as u64 * 2 * slot_bytes > it.room_bytes) {
                // Those with less room are dropped too, so that this soon ends.
                Some(at) => {
                    let too_little = targets[at].room_bytes + targets[at].room_bytes / 4;
                    candidates.retain(|it| it.room_bytes > too_little);
                }
                None if goal == self.goal => return Err(Obstacle::HotKeys),
                None => {
                    self.targets
                        .extend(targets.iter().filter(|it| gain(it) > 0).map(|it| it.partition));
                    self.sources.insert(source, load.demand_per_s.saturating_sub(shed_per_s));
                    (self.goal, self.slot_bytes) = (goal, self.slot_bytes.max(slot_bytes));
                    return Ok(());
                }
            }
        }
    }

    /// The quietest first. A partition with a single slot was set aside for it by a resize.
    fn candidates(&self, source: PartitionId, loads: &[Vec<&Load>]) -> Vec<Target> {
        let mut slots = vec![0; loads.len()];
        self.goal.owners.iter().for_each(|it| slots[it.index()] += 1);
        let is_free = |it: &PartitionId| {
            *it != source && !self.sources.contains_key(it) && !self.targets.contains(it)
        };
        let free = (0..loads.len() as u16).map(PartitionId).filter(is_free);
        let shared = free.filter(|it| slots[it.index()] != 1);
        let mut all = Vec::from_iter(shared.filter_map(|it| Target::of(it, &loads[it.index()])));
        all.sort_by_key(|it| it.demand_per_s);
        all
    }
}

/// A light slot's demand may be under one unit a second.
const SCALE: u64 = Slot::COUNT as u64;

/// Those of `own` that hold no hot key, each with [`SCALE`] times its demand.
fn movable(load: &Load, overload: &Overload, own: &[Slot]) -> Vec<(Slot, u64)> {
    let heavy = BTreeMap::from_iter(overload.heavy.iter().copied());
    let light_per_s =
        load.demand_per_s.saturating_sub(overload.slotless_per_s + heavy.values().sum::<u64>());
    let light = SCALE * light_per_s / own.len().saturating_sub(heavy.len()).max(1) as u64;
    let all = own.iter().map(|slot| (*slot, heavy.get(slot).map_or(light, |it| it * SCALE)));
    all.filter(|it| it.1 > 0 && 100 * it.1 < HOT_PERCENT * SCALE * load.demand_per_s).collect()
}

/// The fewest of the first candidates that relieve the source well, and the demand that each of those should then have.
fn choose<'a>(source: &Load, candidates: &'a [Target]) -> (&'a [Target], u64) {
    let aim = source.served_per_s * AIM_PERCENT / u64::from(source.busy_percent.max(1));
    let aim = aim.min(source.demand_per_s * AIM_PERCENT / 100);
    let max_level = source.served_per_s * MAX_FILL_PERCENT / 100;
    let (mut count, mut total) = (0, source.demand_per_s);
    for next in candidates.iter().take(MAX_TARGETS) {
        let level = total / (count + 1);
        // One that is near the level already would get too little to be worth a move.
        if level <= aim.min(max_level) || 8 * next.demand_per_s >= 7 * level.min(max_level) {
            break;
        }
        (count, total) = (count + 1, total + next.demand_per_s);
    }
    (&candidates[..count as usize], max_level.min(total / (count + 1)))
}
