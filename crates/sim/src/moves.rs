//! An operator who moves slots while faults go on, the faults that are aimed at those moves, and the checks on them.
//!
//! Most checks are the usual ones: the oracle knows only which partition owns each slot in each epoch. A row or a record
//! that a move loses, doubles or brings back makes some outcome or hash differ from the oracle's.

use lockstep_model::{
    Config, NodeId, PartitionId, Slot, SlotSet, Zone,
    log::EpochRecord,
    moves::{Cause, Move, Phase},
    slice::LoanId,
};

use crate::{
    Incident, MS, Seen,
    dice::Dice,
    world::{Event, World},
};

pub struct Movers {
    dice: Dice,
}

impl Movers {
    pub fn new(seed: u64) -> Movers {
        Movers { dice: Dice::new(seed.rotate_left(20)) }
    }
}

impl World {
    /// Asks a sequencer to begin a move. Nothing happens if it cannot.
    pub fn move_slots(&mut self, via: NodeId, slots: SlotSet, target: PartitionId) {
        self.edit_config(via, |next| _ = next.begin_move(slots, target));
    }

    fn edit_config(&mut self, via: NodeId, edit: impl FnOnce(&mut Config)) {
        self.configure(via, |current| {
            let mut next = current.next();
            edit(&mut next);
            next
        });
    }

    pub(crate) fn reshape(&mut self) {
        if self.healed {
            return;
        }
        let Config { placement, moves, .. } = self.config().clone();
        let dice = &mut self.movers.dice;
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

    pub(crate) fn is_page(&self, id: LoanId) -> bool {
        self.log_history
            .config_at(id.epoch)
            .moves
            .active
            .iter()
            .any(|it| it.id.page(id.epoch) == id)
    }

    /// Moves need no operator to end, and leave nothing behind.
    pub fn demand_end_of_moves(&mut self) {
        self.demand("every move has ended, and no replica has rows of another's slots", |world| {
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
    if before.check_change(after).is_ok() {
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
    expected.moves.last_cancelled = after.moves.last_cancelled;
    assert_eq!(*after, expected, "the leader has made a change that it may not");
}
