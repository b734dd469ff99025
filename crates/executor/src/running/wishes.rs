//! Tells the epoch leader what each of this replica's [moves](crate::moves) is ready for.
//!
//! A task that is in the log must be done, however long it keeps its epoch open. So the replica asks for a step only
//! when it has the checkpoint that the step reads, and has room. It says how far it has got, and the leader stays
//! within a few steps of that.

use std::time::Duration;

use bytes::Bytes;
use lockstep_model::{
    Epoch, NodeId, PartitionId, Reclaim, Slot, limits,
    message::{Relayed, SeedPart, Up},
    moves::{Cause, Move, Next, Phase, Wish, Wishes},
    standby::Stage,
};

use super::Running;
use crate::{
    context::Context,
    exchange::Route,
    job::Work,
    moves::{Cursor, Part},
};

/// A source whose notes stay longer than a page agrees to the switch after this many more steps.
const MAX_CATCH_UPS: u32 = 8;
/// A move's notes may take this much, or else a quarter of the memory for a checkpoint.
const MIN_NOTED_BYTES: usize = 64 << 10;
/// One transaction can write more than that. So an epoch with this much of notes, or an eighth of a smaller share, is a *burst*.
/// Bursts have room of their own: for four of the largest transactions, with the rows that they replace.
const MIN_BURST_BYTES: usize = limits::VALUE_BYTES;
const MAX_BURST_BYTES: usize = 8 * limits::TXN_BYTES;
const MAX_BURST_WAIT: Duration = Duration::from_secs(3);
/// They share the threads that store checkpoints.
const MAX_SEED_READS: usize = 2;

fn max_noted_bytes(context: &Context) -> usize {
    (context.settings.memory.checkpoint_bytes / 4).max(MIN_NOTED_BYTES)
}

/// Of a move whose notes have passed their share.
fn burst_bytes(part: &Part, context: &Context) -> usize {
    let share = max_noted_bytes(context);
    if part.noted_bytes() > share {
        part.burst_bytes(MIN_BURST_BYTES.min(share / 8)).min(MAX_BURST_BYTES)
    } else {
        0
    }
}

impl Running {
    /// The slots whose requests should wait until their move has sent its bursts.
    pub(super) fn slots_behind_bursts(&self, context: &Context) -> impl Iterator<Item = Slot> {
        let is_behind = move |of: &&Move| {
            let part = self.scheduler.moving().parts.get(&of.id);
            part.is_some_and(|it| burst_bytes(it, context) > MAX_BURST_BYTES / 3)
        };
        let copying = self.scheduler.config().moves.active.iter();
        copying.filter(is_behind).flat_map(|of| of.slots.iter())
    }

    /// Whether the partition takes part in a move, is a standby, or has paused for a change of lanes.
    pub(super) fn is_resizing(&self, context: &Context) -> bool {
        !self.scheduler.moving().parts.is_empty()
            || self.scheduler.config().standby_of(context.partition).is_some()
            || self.pause.is_some()
    }

    pub(super) fn tend_moves(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.scheduler.move_tasks.is_suspect) {
            self.self_check.want();
        }
        let standby = self.scheduler.config().standby_of(context.partition);
        let (config, admitted) = (self.scheduler.config(), self.admitted());
        self.pause.take_if(|(version, _)| *version != config.version);
        // Only a checkpoint without tasks can be [settled](crate::settled), whatever their epoch.
        let is_paused = config.is_paused() && self.scheduler.hash_history.complete() == admitted;
        self.pause = self.pause.or(is_paused.then_some((config.version, admitted)));
        let is_arriving = |of: &Move| (of.phase, of.target) == (Phase::Copying, context.partition);
        if !config.moves.active.iter().any(is_arriving) {
            self.room_before_moves = self.lasting_room_left();
        }
        if !self.is_resizing(context) {
            return;
        }
        for (task, reading) in self.scheduler.move_tasks.readings.drain(..) {
            context.start(Work::ReadSlots(task, reading));
        }
        let (parts, complete) =
            (&self.scheduler.moving().parts, self.scheduler.hash_history.complete());
        // Back to back, the checkpoints of small moves would keep a slow disk from all else.
        let ((began, ended), tuning) = (self.last_checkpoint, &context.tuning.executor);
        let rest = ((ended - began) * tuning.move_rest_factor).min(tuning.max_move_rest);
        let untaken = self.scheduler.move_tasks.taken.next()..=complete;
        if parts.values().flat_map(Part::needed_checkpoints).any(|it| untaken.contains(&it))
            && !self.checkpointing
        {
            self.checkpoint_wanted |= context.now >= ended + rest;
            if !self.checkpoint_wanted {
                context.wake_by(ended + rest);
            }
        }
        let max_unstored_bytes = max_noted_bytes(context) / 8;
        let mut wanted = parts.values().filter_map(|it| it.wanted_checkpoint(max_unstored_bytes));
        self.checkpoint_wanted |= !self.checkpointing && wanted.any(|it| untaken.contains(&it));
        self.checkpoint_wanted |= self.pause.is_some_and(|(_, epoch)| untaken.contains(&epoch));

        let wishes = self.scheduler.config().moves.active.iter().filter_map(|of| {
            let part = parts.get(&of.id)?;
            let next = self.next_for(of, part, context)?;
            let open_bytes = context.tuning.sequencer.ordering.max_open_steps * of.page_bytes;
            let kept_bytes = self.scheduler.exchange().sent_log.bytes();
            let may_overlap = (of.phase, of.source) != (Phase::Copying, context.partition)
                || kept_bytes + open_bytes <= context.settings.memory.sent_log_bytes / 2;
            Some(Wish {
                id: of.id,
                phase: of.phase,
                after: part.finished.min(complete),
                next,
                may_overlap,
            })
        });
        let owes_nothing =
            complete == self.admitted() && self.scheduler.exchange().sent_log.bytes() == 0;
        let standby = standby.filter(|it| owes_nothing && it.stage != Stage::Drained);
        let stored_pause =
            self.pause.filter(|it| it.1 <= self.scheduler.move_tasks.stored).map(|it| it.0);
        let wishes = Wishes { moves: wishes.collect(), standby, stored_pause };
        if wishes != self.wished.0 {
            self.wished_since = context.now;
        }
        let is_due = wishes != self.wished.0
            || context.now - self.wished.1 >= context.settings.report_interval;
        // Not only while it serves: both trailing replicas may keep a backlog, and the move would lapse each time.
        if is_due && wishes != Wishes::default() && self.staleness(context.now).is_none() {
            context.send(self.subscription.dispatcher(), Up::Wishes(wishes.clone()));
            self.wished = (wishes, context.now);
        }
    }

    /// Lets a checkpoint from the pause of the last [era](lockstep_model::era) go on in this one.
    pub(super) fn cross_into_era(&mut self, context: &Context) {
        if let Some(feed) =
            context.settings.genesis.bridge(self.admitted(), self.scheduler.config())
        {
            self.subscription.append(feed);
            self.checkpoint_wanted = true;
        }
    }

    /// A retiring partition has drained once all the others have checkpoints that need none of its row sets.
    pub(super) fn reclaims_for_retirement(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (PartitionId, Reclaim)> {
        let standby = self.scheduler.config().standby_of(context.partition);
        let is_retiring = standby.is_some_and(|it| it.stage == Stage::Retiring);
        let kept = is_retiring.then(|| self.scheduler.exchange().sent_log.last_epochs());
        kept.into_iter().flatten().map(|(to, wanted)| (to, Reclaim { wanted, needed: Epoch(0) }))
    }

    /// A replica with a wrong copy of some slots fetches state once the watermark has passed their adoption. So the
    /// watermark must not wait for this replica to finish that epoch.
    pub(super) fn reclaims_for_wrong_copies(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (PartitionId, Reclaim)> {
        let adoptions = self.scheduler.move_tasks.unproven.values();
        adoptions.map(|&epoch| (context.partition, Reclaim { wanted: epoch, needed: epoch }))
    }

    pub(super) fn give_seed(&mut self, route: Route, part: SeedPart, context: &mut Context) {
        let NodeId::Replica(partition, _) = route.0 else { return };
        let is_busy = self.seeding.len() >= MAX_SEED_READS || self.seeding.contains(&route.0);
        if self.scheduler.config().is_joining(partition) && !is_busy {
            self.seeding.push(route.0);
            context.start(Work::ReadSeed(route, part));
        }
    }

    pub(super) fn seed_read(
        &mut self,
        (to, via): Route,
        part: SeedPart,
        data: Option<Bytes>,
        context: &mut Context,
    ) {
        self.seeding.retain(|&node| node != to);
        match data {
            Some(data) => self.relay(to, via, Relayed::Seed(part, data), context),
            None => {
                self.checkpoint_wanted |= !self.checkpointing && matches!(part, SeedPart::After(_))
            }
        }
    }

    fn next_for(&self, of: &Move, part: &Part, context: &Context) -> Option<Next> {
        let (memory, is_source) = (&context.settings.memory, of.source == context.partition);
        if let Some(cause) =
            self.objection(part, is_source, context).filter(|_| of.phase == Phase::Copying)
        {
            return Some(Next::Cancel(cause));
        }
        let is_stored = |epoch: Epoch| epoch <= self.scheduler.move_tasks.stored;
        let complete = self.scheduler.hash_history.complete();
        let has_entered_phase = complete >= part.decided.unwrap_or(part.began.0);
        if !has_entered_phase
            || !self.scheduler.can_queue()
            || !part.needed_checkpoints().all(is_stored)
        {
            return None;
        }
        let is_done = match of.purger() {
            Some(purger) => purger != context.partition || part.purged == Cursor::End,
            None if !is_source => part.is_proven,
            None if self.scheduler.exchange().sent_log.bytes() > memory.sent_log_bytes / 2 => {
                return None;
            }
            None => {
                let is_short = part.unsent_bytes() <= of.page_bytes;
                part.has_sent_all && (is_short || part.catch_ups >= MAX_CATCH_UPS)
            }
        };
        match is_done {
            true => (complete >= part.admitted).then_some(Next::Advance),
            false => Some(Next::Step),
        }
    }

    /// Why a copy should not go on.
    fn objection(&self, part: &Part, is_source: bool, context: &Context) -> Option<Cause> {
        let (memory, records) = (&context.settings.memory, &self.scheduler.state().records);
        // Bursts hold requests back, so they get no room while the move stands still.
        let has_stalled = context.now - self.wished_since > MAX_BURST_WAIT;
        let excused_bytes = if has_stalled { 0 } else { burst_bytes(part, context) };
        if part.noted_bytes() > max_noted_bytes(context) + excused_bytes {
            Some(Cause::TooBusy)
        } else if is_source {
            records.has_slotless(self.scheduler.time()).then_some(Cause::OldRecords)
        } else if self.is_disk_full()
            || self.is_filled_by_moves()
            || records.bytes() > memory.record_bytes
        {
            Some(Cause::NoRoom)
        } else {
            (part.copied == Cursor::End && !part.is_proven).then_some(Cause::Mismatch)
        }
    }
}
