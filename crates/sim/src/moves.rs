//! An operator who moves slots and resizes the cluster while faults go on, the faults that are aimed at those moves, and the checks on them.
//!
//! Most checks are the usual ones: the oracle knows only which partition owns each slot in each epoch. A row or a record
//! that a move loses, doubles or brings back makes some outcome or hash differ from the oracle's.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_model::{
    Blob, Config, Epoch, NodeId, PartitionId, Settings, Slot, SlotSet, Zone,
    log::EpochRecord,
    message::Watermark,
    moves::{Cause, Move, MoveId, Phase},
    resize::{Goal, Mover, Pace, Step},
    slice::LoanId,
    tuning::Tuning,
};

use crate::{
    Incident, MS, Micros, SECOND, Seen,
    dice::Dice,
    workload::BULK_PREFIX,
    world::{Event, World},
};

/// A longer wait for a page is a stall, however many there are, unless it [waits for memory](World::max_step_us).
pub const MAX_STEP_US: Micros = 50 * MS;
/// What a page counts for a row, beside its key and value.
const ITEM_BYTES: usize = 32;

pub struct Movers {
    dice: Dice,
    /// The resize that is under way, and how the last one ended.
    mover: Option<Mover>,
    ended: Option<Step>,
    has_resized: bool,
    /// The steps since the healing that the bulk rows account for, and the time that they took.
    bulk_steps: (usize, Micros),
    /// How often those rows may be copied and purged.
    bulk_copies: usize,
    /// By move: the bulk rows' size when it began, if the world had healed by then.
    bulk_bytes_at_start: BTreeMap<MoveId, usize>,
    last_step_at: Micros,
    removed: BTreeSet<PartitionId>,
    /// By target and epoch: the size of the largest page that has been sent or offered.
    page_bytes: BTreeMap<(PartitionId, Epoch), usize>,
}

impl Movers {
    pub fn new(seed: u64) -> Movers {
        Movers {
            dice: Dice::new(seed.rotate_left(20)),
            mover: None,
            ended: None,
            has_resized: false,
            bulk_steps: (0, 0),
            bulk_copies: 1,
            bulk_bytes_at_start: BTreeMap::new(),
            last_step_at: 0,
            removed: BTreeSet::new(),
            page_bytes: BTreeMap::new(),
        }
    }

    pub fn largest_page_after(&self, epoch: Epoch, target: PartitionId) -> usize {
        let later = self.page_bytes.range((target, epoch.next())..(target, Epoch(u64::MAX)));
        later.map(|(_, &bytes)| bytes).max().unwrap_or(0)
    }
}

impl World {
    /// Asks a sequencer to begin a move. Nothing happens if it cannot.
    pub fn move_slots(&mut self, via: NodeId, slots: SlotSet, target: PartitionId) {
        let page_bytes = self.max_page_bytes();
        self.edit_config(via, |next| _ = next.begin_move(slots, target, page_bytes));
    }

    fn max_page_bytes(&self) -> usize {
        Pace::under(&self.scenario.settings).page_bytes
    }

    fn edit_config(&mut self, via: NodeId, edit: impl FnOnce(&mut Config)) {
        self.configure(via, |current| {
            let mut next = current.next();
            edit(&mut next);
            next
        });
    }

    /// Starts the real mover, in place of any other. It proposes through any sequencer.
    pub fn resize(&mut self, partitions: u16, pace: Pace) {
        let goal = Goal::even(self.config(), partitions, |_| [1, 0], &Default::default());
        let pace = Pace { page_bytes: pace.page_bytes.min(self.max_page_bytes()), ..pace };
        let mover = Mover::new(goal, pace, self.config());
        self.movers.ended = None;
        if self.movers.mover.replace(mover).is_none() {
            self.after(0, Event::TendMover);
        }
    }

    /// How the last resize has ended, if it has.
    pub fn resize_result(&self) -> Option<&Step> {
        self.movers.ended.as_ref()
    }

    pub(crate) fn tend_mover(&mut self) {
        let config = self.config().clone();
        let via = self.movers.dice.pick(&Vec::from_iter(self.scenario.topology.sequencers()));
        match self.movers.mover.as_mut().expect("it has not ended").next(&config) {
            Step::Propose(next) => self.configure(via, |_| *next),
            Step::Wait => {}
            end => return (self.movers.mover, self.movers.ended) = (None, Some(end)),
        }
        self.placement = config.placement;
        self.after(25 * MS, Event::TendMover);
    }

    /// An operator who keeps changing their mind.
    pub(crate) fn resize_at_random(&mut self) {
        if !self.healed {
            let dice = &mut self.dice;
            let partitions = dice.between(1, self.scenario.topology.partitions.into()) as u16;
            let slots_per_move = dice.spread(2000, Slot::COUNT.into()) as usize;
            let (moves_per_partition, gap_us) =
                (dice.between(1, 4) as usize, dice.spread(300 * MS, 5 * SECOND));
            self.movers.has_resized = true;
            self.resize(
                partitions,
                Pace { slots_per_move, moves_per_partition, ..Pace::default() },
            );
            self.after(gap_us, Event::Resize);
        }
    }

    /// An operator takes the turn, after which the epoch leader must begin no move.
    fn end_rebalancing(&mut self) {
        if self.scenario.settings.balancing.is_some() {
            self.demand("an operator has the turn", |world| {
                let has_turn = world.config().moves.operator.is_some();
                let via = world.scenario.topology.sequencers().next().expect("there is one");
                if !has_turn {
                    world.edit_config(via, |next| next.moves.operator = Some((1, 1)));
                }
                has_turn
            });
        }
    }

    /// From wherever random resizes have left it, the cluster must be able to grow to all its machines.
    pub(crate) fn demand_full_size(&mut self) {
        self.end_rebalancing();
        let (topology, pace) = (
            self.scenario.topology,
            Pace { slots_per_move: Slot::COUNT.into(), moves_per_partition: 4, ..Pace::default() },
        );
        if self.movers.has_resized {
            // This voids any proposal that is still on its way.
            let version = self.config().version;
            self.resize(topology.partitions, pace);
            self.demand_by(
                World::clock_for_moves,
                "the cluster has grown to its full size",
                |world| {
                    if world.config().version == version {
                        world.edit_config(
                            topology.sequencers().next().expect("there is one"),
                            |_| {},
                        );
                    }
                    let is_full = world.config().version > version
                        && world.config().placement.topology() == topology;
                    let is_done = is_full && world.resize_result() == Some(&Step::Done);
                    if !is_done && world.resize_result().is_some() {
                        world.resize(topology.partitions, pace);
                    }
                    is_done
                },
            );
        }
    }

    /// Empties the disk of a replica whose partition has been removed. It is never a registrar's.
    pub(crate) fn clear(&mut self, node: NodeId) {
        if !self.config().topology().contains(node) && !self.registrars().contains(&node) {
            self.crash(node, MS);
            self.machine_mut(node).state_disk = Default::default();
        }
    }

    fn notice_partitions(&mut self, record: &EpochRecord) {
        let [before, after] =
            [record.epoch.back(1), record.epoch].map(|it| self.log_history.config_at(it));
        let activated =
            before.placement.topology().partitions..after.placement.topology().partitions;
        // A partition needs nothing of the epoch in which it is added or removed.
        let [from, to] = [before, after].map(|it| usize::from(it.topology().partitions));
        self.watermarks[from.min(to)..from.max(to)]
            .fill(Watermark { through: record.epoch, open: Vec::new() });
        for partition in
            (after.topology().partitions..before.topology().partitions).map(PartitionId)
        {
            self.tally.saw(Seen::PartitionRemoved);
            self.movers.removed.insert(partition);
            for zone in Zone::ALL {
                if self.movers.dice.percent(50) {
                    self.after(0, Event::Clear(NodeId::Replica(partition, zone)));
                }
            }
        }
        for partition in activated.map(PartitionId) {
            tracing::info!("epoch {} activates partition {partition}", record.epoch);
            self.tally.saw(Seen::PartitionJoined);
            self.tally.seen[Seen::PartitionRejoined] +=
                u64::from(self.movers.removed.contains(&partition));
        }
    }

    pub(crate) fn reshape(&mut self) {
        if self.healed {
            return;
        }
        let Config { placement, moves, .. } = self.config().clone();
        let dice = &mut self.dice;
        let via = dice.pick(&Vec::from_iter(self.scenario.topology.sequencers()));
        let gap_us = dice.spread(20 * MS, 800 * MS);
        if !moves.active.is_empty() && dice.percent(20) {
            let id = dice.pick(&Vec::from_iter(moves.active.iter().map(|it| it.id)));
            self.edit_config(via, |next| next.cancel_move(id, Cause::Operator));
        } else {
            let tags =
                (0..self.scenario.tags).flat_map(|it| [format!("t{it}"), format!("untagged-{it}")]);
            let used = Vec::from_iter(tags.map(|tag| Slot::of_tag(tag.as_bytes())));
            let (first, share) = (dice.pick(&used), dice.pick(&[0, 50, 100]));
            // Most other slots hold only the records of ids without a tag.
            let start = dice.between(0, Slot::COUNT.into());
            let range = (start..start + dice.spread(1, 4000)).map(|it| Slot(it as u16));
            let wanted =
                used.iter().copied().filter(|_| dice.percent(share)).chain([first]).chain(range);
            let source = placement.partition_of_slot(first);
            let is_free = |slot| !moves.active.iter().any(|it| it.slots.contains(slot));
            let slots = wanted
                .filter(|&it| placement.partition_of_slot(it) == source && is_free(it))
                .collect();
            let steps =
                dice.between(1, u64::from(placement.topology().partitions - 1).max(1)) as u16;
            let target = PartitionId((source.0 + steps) % placement.topology().partitions);
            self.move_slots(via, slots, target);
        }
        self.placement = placement;
        self.after(gap_us, Event::Reshape);
    }

    /// Counts what an epoch does to moves, and sometimes strikes at those who must now act.
    pub(crate) fn notice_moves(&mut self, record: &EpochRecord) {
        use Incident::*;
        self.notice_partitions(record);
        if !record.move_steps.is_empty() {
            self.notice_step();
        }
        let config = self.log_history.config_at(record.epoch);
        let is_new_phase = |it: &Move| record.config_change.is_some() && it.since == config.version;
        let acting = config
            .moves
            .active
            .iter()
            .filter(|it| is_new_phase(it) || record.move_steps.contains(&it.id));
        for (is_new_phase, acting) in
            Vec::from_iter(acting.map(|it| (is_new_phase(it), it.clone())))
        {
            if is_new_phase {
                tracing::info!("epoch {} has {acting:?}", record.epoch);
                self.notice_phase(&acting);
                self.tally.seen[Seen::MoveSwitched] += u64::from(acting.phase == Phase::Switched);
                self.tally.seen[Seen::MoveCancelled] += u64::from(acting.phase == Phase::Cancelled);
            }
            let kinds = [Crash, Ambush, PowerCut, PartitionDown, GroupPaused, OldDisk, EmptyDisk];
            let kinds =
                Vec::from_iter(kinds.into_iter().filter(|&it| self.scenario.incidents[it] > 0));
            if !kinds.is_empty()
                && !self.healed
                && self.movers.dice.percent(if is_new_phase { 8 } else { 1 })
            {
                let (leader, dice) = (self.epoch_leader(), &mut self.movers.dice);
                let replica = NodeId::Replica(
                    dice.pick(&[acting.source, acting.target]),
                    dice.pick(&Zone::ALL),
                );
                let (kind, delay_us) = (dice.pick(&kinds), dice.spread(1, 30 * MS));
                let victim =
                    leader.filter(|_| kind == Crash && dice.percent(30)).unwrap_or(replica);
                self.tally.saw(Seen::MoveAmbushed);
                self.after(delay_us, Event::Strike(kind, victim));
            }
        }
    }

    /// `None` if the row set is no page.
    pub(crate) fn move_of_page(&self, id: LoanId) -> Option<&Move> {
        let moves = &self.log_history.config_at(id.epoch).moves.active;
        moves.iter().find(|it| it.id.page(id.epoch) == id)
    }

    pub(crate) fn notice_row_set(&mut self, id: LoanId, bytes: usize) {
        if let Some(&Move { target, .. }) = self.move_of_page(id) {
            let largest = self.movers.page_bytes.entry((target, id.epoch)).or_default();
            *largest = bytes.max(*largest);
        }
    }

    /// Bulk rows do not shrink with a seed's pages, and take thousands of the smallest: to copy, and again to purge.
    fn notice_step(&mut self) {
        let gap_us = self.now - std::mem::replace(&mut self.movers.last_step_at, self.now);
        let steps = || 2 * self.movers.bulk_copies * self.bulk_bytes() / self.max_page_bytes();
        if self.healed && self.movers.bulk_steps.0 < steps() {
            let excused_us = gap_us.min(self.max_step_us());
            let (steps, took_us) = &mut self.movers.bulk_steps;
            (*steps, *took_us) = (*steps + 1, *took_us + excused_us);
        }
    }

    /// Where half of a sent log or of an inbox cannot hold the pages of the open steps, those go one at a time. Each then
    /// waits for a report that frees its room or asks for it again, and the next step can wait for them all.
    fn max_step_us(&self) -> Micros {
        let Settings { memory, report_interval, .. } = &self.scenario.settings;
        let tuning = Tuning::derive(&self.scenario.settings).expect("the settings are valid");
        let open_steps = tuning.sequencer.ordering.max_open_steps;
        let room_bytes = memory.sent_log_bytes.min(memory.inbox_bytes) / 2;
        let reports = if room_bytes < open_steps * self.max_page_bytes() { open_steps } else { 0 };
        MAX_STEP_US + reports as Micros * report_interval.as_micros() as Micros
    }

    /// A page holds all that was written since the last, and bulk rows can take the target longer than a seed's
    /// shrunken timeout. So they are copied once more if a move was cancelled that they were added to, or that met faults.
    fn notice_phase(&mut self, acting: &Move) {
        if !self.healed {
            return;
        }
        let bytes = self.bulk_bytes();
        let Movers { bulk_copies, bulk_bytes_at_start, .. } = &mut self.movers;
        match acting.phase {
            Phase::Copying => _ = bulk_bytes_at_start.insert(acting.id, bytes),
            Phase::Cancelled if bulk_bytes_at_start.get(&acting.id) != Some(&bytes) => {
                *bulk_copies += 1
            }
            _ => {}
        }
    }

    /// As pages count them.
    fn bulk_bytes(&self) -> usize {
        let page_bytes = self.max_page_bytes();
        self.bulk_rows()
            .map(|(key, value)| page_bytes.min(key.len() + value.len() + ITEM_BYTES))
            .sum()
    }

    pub(crate) fn bulk_rows(&self) -> impl Iterator<Item = (&Blob, &Blob)> {
        let rows = self.oracle.rows().range(Blob::from(BULK_PREFIX)..);
        rows.take_while(|(key, _)| key.starts_with(BULK_PREFIX.as_bytes()))
    }

    /// It stands still while the pages of bulk rows are moving.
    fn clock_for_moves(&self) -> Micros {
        self.now - self.movers.bulk_steps.1
    }

    /// Moves need no operator to end, and leave nothing behind.
    pub fn demand_end_of_moves(&mut self) {
        let what = "every move has ended, and no replica has rows of another's slots";
        self.demand_by(World::clock_for_moves, what, |world| {
            let is_clean = |node| {
                world.has_rot(node)
                    || world.replica_status(node).is_some_and(|it| !it.has_foreign_rows)
            };
            world.config().moves.active.is_empty()
                && world.scenario.topology.replicas().all(is_clean)
        });
        self.placement = self.config().placement.clone();
    }
}

/// A change is an operator's, or else one by which the epoch leader moves some moves on to their next phase.
pub fn check_change(before: &Config, after: &Config) {
    assert!(after.branches.starts_with(&before.branches), "the leader has forgotten a branch");
    let after = &Config { branches: before.branches.clone(), ..after.clone() };
    let ends_pause =
        || [before.closed(), Config { lane_change: None, ..before.next() }].contains(after);
    if before.check_change(after).is_ok() || (before.is_paused() && ends_pause()) {
        return;
    }
    let mut expected = before.next();
    for Move { id, phase, .. } in &before.moves.active {
        match (phase, after.moves.get(*id).map(|it| it.phase)) {
            (Phase::Copying, Some(Phase::Cancelled)) => expected.cancel_move(*id, Cause::Lapsed),
            (Phase::Copying, Some(Phase::Switched))
            | (Phase::Switched | Phase::Cancelled, None) => expected.advance_move(*id),
            _ => {}
        }
    }
    for partition in before.topology().all_partitions() {
        if before.standby_of(partition) != after.standby_of(partition) {
            expected.advance_partition(partition);
        }
    }
    expected.moves.last_cancelled = after.moves.last_cancelled;
    assert_eq!(*after, expected, "the leader has made a change that it may not");
}
