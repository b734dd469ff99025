//! The *mover*, which takes a cluster to another number of partitions and an even slot map.
//!
//! It only proposes changes to the [`Config`], and the cluster carries out each [move](crate::moves) and
//! [join](crate::standby) by itself. All progress is in the configuration. So a mover that is killed leaves nothing
//! locked, and a new one goes on from where the cluster is.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use crate::{
    Config, PartitionId, Settings, Slot,
    moves::{Cause, MAX_MOVES, MAX_MOVES_PER_PARTITION, MAX_PAGE_BYTES, MoveId, Phase},
    slot_weights::{Weight, heavy_slots},
    standby::Stage,
};

/// The mover gives up after this many cancellations with no progress in between.
const MAX_CANCELLATIONS: u32 = 8;

/// The shape that a cluster should have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Goal {
    pub partitions: u16,
    /// By slot.
    pub owners: Vec<PartitionId>,
}

/// How much moves at once.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// All the slots of a move pause together at its switch.
    pub slots_per_move: usize,
    /// Of those that have not switched. The purge of one overlaps the copy of the next, and they share a checkpoint.
    pub moves_per_partition: usize,
    pub page_bytes: usize,
}

pub struct Mover {
    goal: Goal,
    pace: Pace,
    last_cancelled: Option<(MoveId, Cause)>,
    /// How many slots are left to move, and the cancellations since that last changed.
    progress: (usize, u32),
    /// The targets that get slots only while nothing else can move.
    postponed: BTreeSet<PartitionId>,
}

/// What the mover's driver should do. Unless the resize is over, it then reads the configuration and asks again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// It does no harm if the change is refused or lost.
    Propose(Box<Config>),
    Wait,
    Done,
    Failed(Cause),
}

impl Goal {
    /// The shape that the cluster will have once its moves have ended.
    pub fn present(config: &Config) -> Goal {
        let mut owners =
            Vec::from_iter(Slot::all().map(|slot| config.placement.partition_of_slot(slot)));
        for copying in config.moves.active.iter().filter(|it| it.phase == Phase::Copying) {
            copying.slots.iter().for_each(|slot| owners[usize::from(slot.0)] = copying.target);
        }
        Goal { partitions: config.placement.topology().partitions, owners }
    }

    pub fn owner(&self, slot: Slot) -> PartitionId {
        self.owners[usize::from(slot.0)]
    }

    /// Gives each target about so much of the weight of these slots, which are the source's.
    pub fn shed(
        &mut self,
        source: PartitionId,
        slots: &[(Slot, u64)],
        gains: &BTreeMap<PartitionId, u64>,
    ) {
        let mut excess = vec![0; self.partitions.into()];
        gains.iter().for_each(|(it, &gain)| excess[it.index()] = -i128::from(gain));
        excess[source.index()] = gains.values().sum::<u64>().into();
        let mut shared = Vec::from_iter(gains.keys().chain([&source]).map(|it| it.index()));
        shared.sort_unstable();
        let mut slots = slots.to_vec();
        slots.sort_by_key(|it| Reverse(it.1));
        level(&mut self.owners, slots.into_iter(), &shared, &mut excess);
    }

    /// Gives each partition an equal share of the weight, and moves little.
    /// A slot that is worth a whole share gets a partition of its own, and so does each of `isolated`, of which
    /// there must be fewer than partitions.
    pub fn even(
        config: &Config,
        partitions: u16,
        weights: impl Fn(Slot) -> Weight,
        isolated: &BTreeSet<Slot>,
    ) -> Goal {
        let weight = |slot| weights(slot).iter().sum::<u64>();
        let mut owners = Goal::present(config).owners;
        // By partition: its weight, and later what it has beyond its share.
        let mut excess = vec![0; partitions.max(config.topology().partitions).into()];
        Slot::all()
            .zip(&owners)
            .for_each(|(slot, it)| excess[it.index()] += i128::from(weight(slot)));

        // The heaviest are placed first. Runs of one owner's other slots go to one target, which keeps the encoded
        // slot map short.
        let mut movable = Vec::from_iter(Slot::all());
        movable.sort_by_key(|slot| {
            (!isolated.contains(slot), Reverse(weight(*slot)), owners[usize::from(slot.0)])
        });
        let mut movable = movable.into_iter().peekable();
        let (mut shared, mut total) =
            (Vec::from_iter(0..usize::from(partitions)), excess.iter().sum::<i128>());
        while let Some(slot) = movable.next_if(|slot| {
            isolated.contains(slot) || i128::from(weight(*slot)) * shared.len() as i128 >= total
        }) {
            let (owner, weight) = (&mut owners[usize::from(slot.0)], i128::from(weight(slot)));
            excess[owner.index()] -= weight;
            total -= weight;
            let quietest = (0..shared.len())
                .min_by_key(|&at| (excess[shared[at]], shared[at] != owner.index()));
            *owner =
                PartitionId(shared.remove(quietest.expect("one is left for the others")) as u16);
        }
        let count = shared.len() as i128;
        for (place, &partition) in (0..).zip(&shared) {
            excess[partition] -= total / count + i128::from(place < total % count);
        }

        let outstanding = heavy_slots(&weights);
        let (heavy, light): (Vec<_>, Vec<_>) = movable.partition(|it| outstanding.contains(it));
        let mut placed = Vec::from_iter(
            heavy.iter().map(|&it| (weights(it), owners[usize::from(it.0)].index())),
        );
        spread(&mut placed, &shared, excess.len());
        for (slot, (_, target)) in heavy.into_iter().zip(placed) {
            let owner = &mut owners[usize::from(slot.0)];
            excess[owner.index()] -= i128::from(weight(slot));
            excess[target] += i128::from(weight(slot));
            *owner = PartitionId(target as u16);
        }

        level(&mut owners, light.into_iter().map(|it| (it, weight(it))), &shared, &mut excess);
        Goal { partitions, owners }
    }

    /// The slots that have yet to change their owner, by source and target.
    pub fn left(&self, config: &Config) -> BTreeMap<(PartitionId, PartitionId), Vec<Slot>> {
        let mut left = BTreeMap::<_, Vec<_>>::new();
        for (slot, &target) in Slot::all().zip(&self.owners) {
            let source = config.placement.partition_of_slot(slot);
            if source != target {
                left.entry((source, target)).or_default().push(slot);
            }
        }
        left
    }
}

/// Gives each slot in turn to a partition of `shared` that is short of its share, if that is evener.
fn level(
    owners: &mut [PartitionId],
    slots: impl Iterator<Item = (Slot, u64)>,
    shared: &[usize],
    excess: &mut [i128],
) {
    let mut target = shared[0];
    for (slot, weight) in slots {
        let (owner, weight) = (&mut owners[usize::from(slot.0)], i128::from(weight));
        if 2 * excess[target] + weight > 0 {
            target = shared.iter().copied().min_by_key(|&it| excess[it]).unwrap_or(target);
        }
        let is_evener = excess[owner.index()] > (excess[target] + weight).max(weight / 2);
        if is_evener || shared.binary_search(&owner.index()).is_err() {
            excess[owner.index()] -= weight;
            excess[target] += weight;
            *owner = PartitionId(target as u16);
        }
    }
}

/// Gives heavy slots owners among `shared`, so that their sizes are about even, and their loads too. Light slots are all
/// alike, and could make up only for the sum of the two.
fn spread(slots: &mut [(Weight, usize)], shared: &[usize], partitions: usize) {
    let mut sums = vec![[0; 2]; partitions];
    let add = |sum: &mut [i128; 2], weight: Weight, sign: i128| {
        *sum = [0, 1].map(|it| sum[it] + sign * i128::from(weight[it]));
    };
    slots.iter().for_each(|&(weight, owner)| add(&mut sums[owner], weight, 1));
    // Each move lowers the sum of the squares of `sums`, so this ends.
    let mut has_moved = true;
    while std::mem::take(&mut has_moved) {
        for (weight, owner) in &mut *slots {
            let own = weight.map(i128::from);
            let overlap = |[size, load]: [i128; 2]| size * own[0] + load * own[1];
            add(&mut sums[*owner], *weight, -1);
            let best =
                shared.iter().copied().min_by_key(|&it| overlap(sums[it])).expect("one is left");
            if overlap(sums[*owner]) - overlap(sums[best]) > overlap(own) / 2
                || !shared.contains(owner)
            {
                (*owner, has_moved) = (best, true);
            }
            add(&mut sums[*owner], *weight, 1);
        }
    }
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { slots_per_move: 512, moves_per_partition: 1, page_bytes: MAX_PAGE_BYTES }
    }
}

impl Pace {
    /// Pages shrink with the simulator's limits, and with its share of memory for the row sets that carry them.
    pub fn under(settings: &Settings) -> Pace {
        let by_limits = (MAX_PAGE_BYTES / settings.limit_divisor as usize).max(512);
        let page_bytes = by_limits.min((settings.memory.sent_log_bytes / 2).max(16 << 10));
        Pace { page_bytes, ..Pace::default() }
    }
}

impl Mover {
    pub fn new(goal: Goal, pace: Pace, config: &Config) -> Mover {
        let (last_cancelled, postponed) = (config.moves.last_cancelled, BTreeSet::new());
        Mover { goal, pace, last_cancelled, progress: (usize::MAX, 0), postponed }
    }

    /// Lets a partition give its slots away before it gets any more. Says whether that is new.
    pub fn postpone(&mut self, target: PartitionId) -> bool {
        self.postponed.insert(target)
    }

    pub fn goal(&self) -> &Goal {
        &self.goal
    }

    pub fn next(&mut self, config: &Config) -> Step {
        if let Some(cause) = self.reason_to_give_up(config) {
            return Step::Failed(cause);
        }
        let (wanted, active) = (self.goal.partitions, config.placement.topology().partitions);
        let has = |stage| config.standby.iter().any(|it| it.stage == stage);
        let mut next = config.next();
        if has(Stage::Retiring) {
            return Step::Wait;
        } else if has(Stage::Drained) {
            next.standby.clear();
        } else if config.topology().partitions != wanted.max(active) {
            (wanted.max(active)..config.topology().partitions)
                .for_each(|_| next.remove_partition());
            (config.topology().partitions..wanted).for_each(|_| next.add_partition());
        } else if self.progress.0 > 0 || !config.moves.active.is_empty() || has(Stage::Joining) {
            self.begin_moves(&mut next);
            if next.moves == config.moves {
                return Step::Wait;
            }
        } else if active > wanted {
            (wanted..active).for_each(|_| next.retire_partition());
        } else {
            return Step::Done;
        }
        Step::Propose(next.into())
    }

    /// The change that cancels whatever can still be cancelled, if there is anything.
    pub fn cancel(config: &Config) -> Option<Config> {
        let mut next = config.next();
        config.moves.active.iter().for_each(|it| next.cancel_move(it.id, Cause::Operator));
        next.standby.retain(|it| it.stage != Stage::Joining);
        next.lane_change = None;
        Some(next).filter(|next| *next != config.next())
    }

    fn reason_to_give_up(&mut self, config: &Config) -> Option<Cause> {
        let left = self.goal.left(config).values().map(Vec::len).sum();
        if left != self.progress.0 {
            self.progress = (left, 0);
        }
        let last = std::mem::replace(&mut self.last_cancelled, config.moves.last_cancelled);
        let (_, cause) = self.last_cancelled.filter(|_| last != self.last_cancelled)?;
        self.progress.1 += 1;
        if cause == Cause::TooBusy {
            self.pace.slots_per_move = self.pace.slots_per_move.div_ceil(2);
        }
        let may_pass = matches!(cause, Cause::Lapsed | Cause::TooBusy);
        (!may_pass || self.progress.1 >= MAX_CANCELLATIONS).then_some(cause)
    }

    fn begin_moves(&self, next: &mut Config) {
        let max_copying = self.pace.moves_per_partition;
        let mut pairs = Vec::from_iter(self.goal.left(next));
        pairs.retain(|((_, target), _)| target.0 < next.placement.topology().partitions);
        for (_, slots) in &mut pairs {
            slots.retain(|&slot| !next.moves.active.iter().any(|it| it.slots.contains(slot)));
        }
        let is_prompt = |target: &PartitionId| !self.postponed.contains(target);
        if !next.moves.active.is_empty() || pairs.iter().any(|((_, target), _)| is_prompt(target)) {
            pairs.retain(|((_, target), _)| is_prompt(target));
        }
        while next.moves.active.len() < MAX_MOVES {
            let is_free = |partition| {
                let own = || next.moves.active.iter().filter(move |it| it.involves(partition));
                own().filter(|it| it.phase != Phase::Switched).count() < max_copying
                    && own().count() < MAX_MOVES_PER_PARTITION.min(max_copying + 1)
            };
            let free = pairs.iter_mut().filter(|((source, target), slots)| {
                !slots.is_empty() && is_free(*source) && is_free(*target)
            });
            // The longest first, so that the targets fill evenly.
            let Some(((_, target), slots)) = free.max_by_key(|(_, slots)| slots.len()) else {
                break;
            };
            let count = slots.len().min(self.pace.slots_per_move);
            next.begin_move(slots.drain(..count).collect(), *target, self.pace.page_bytes);
        }
    }
}
