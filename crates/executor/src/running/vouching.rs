//! A replica's part in finding a wrong row set: it reports its digests, and keeps a clean checkpoint to go back to.
//!
//! `sequencer/src/dispatch/vouching.rs` explains the protocol. A checkpoint is taken as usual, but is stored only once
//! every row set that it rests on has been vouched for.
//!
//! A partition that is down, or has one replica left, vouches for nothing. So the wait is bounded. It is brief if the
//! next checkpoint is due, and briefer still while work waits for one checkpoint after another.

use std::collections::VecDeque;

use lockstep_model::{
    Epoch, Event, NodeId, Time,
    message::{Digests, OutputDigest, Up},
};

use super::Running;
use crate::{context::Context, job::Work};

/// While checkpoints limit the throughput, waiting adds at most this fraction to the time between two.
const MAX_WAIT_DIVISOR: u32 = 8;

#[derive(Default)]
pub struct Vouching {
    pub vouched: Epoch,
    /// No row set of a later epoch has been taken in.
    borrowed_through: Epoch,
    /// A checkpoint that waits, with its `borrowed_through`.
    held: Option<(Work, Epoch)>,
    /// When the last one stopped waiting.
    released_at: Time,
    reported_at: Time,
    was_active: bool,
    /// The digests that it has lately reported as an active replica, with when, and the sequencer that last got a report.
    recent: VecDeque<(Time, (Epoch, OutputDigest))>,
    reported_to: Option<NodeId>,
}

impl Vouching {
    /// A sequencer that the replica has left may never have passed its reports on, so the next one gets them again.
    fn keep_and_repeat(&mut self, report: &mut Digests, to: NodeId, context: &Context) {
        let (now, span) = (context.now, context.tuning.path.wait_for_vouching);
        let (repeats, earlier) = (self.reported_to.replace(to) != Some(to), self.recent.len());
        if report.was_active {
            self.recent.extend(report.by_epoch.iter().map(|&it| (now, it)));
        }
        if repeats && earlier > 0 {
            report.by_epoch.splice(..0, self.recent.iter().take(earlier).map(|it| it.1));
            report.was_active = true;
        }
        while self.recent.pop_front_if(|it| now - it.0 > span).is_some() {}
    }

    /// Whether a row set up to this epoch may have been taken in that nobody has vouched for.
    pub fn is_open_by(&self, epoch: Epoch) -> bool {
        self.borrowed_through.min(epoch) > self.vouched
    }

    pub fn hold(&mut self, checkpoint: Work) {
        self.held = Some((checkpoint, self.borrowed_through));
    }
}

impl Running {
    /// Call it before the archive takes this turn's row sets.
    pub(super) fn note_borrowing(&mut self) {
        if !self.scheduler.exchange().inbox.taken.is_empty() {
            self.vouching.borrowed_through = self.admitted();
        }
    }

    pub(super) fn store_if_vouched(&mut self, context: &mut Context) {
        let Some((_, borrowed_through)) = self.vouching.held else { return };
        let tuning = &context.tuning.path;
        let wait = match self.checkpoint_has_time(context) {
            true => tuning.wait_for_vouching,
            false
                if self.is_checkpoint_awaited
                    || self.awaits_checkpoint()
                    || self.asked_through.is_some() =>
            {
                let since_last = self.last_checkpoint.0 - self.vouching.released_at;
                tuning.pressed_wait_for_vouching.min(since_last / MAX_WAIT_DIVISOR)
            }
            false => tuning.pressed_wait_for_vouching,
        };
        let (deadline, is_vouched) =
            (self.last_checkpoint.0 + wait, borrowed_through <= self.vouching.vouched);
        match self.vouching.held.take_if(|_| is_vouched || context.now >= deadline) {
            Some((checkpoint, _)) => {
                context.counters.add(Event::StoredUnvouched, usize::from(!is_vouched));
                self.last_checkpoint = (context.now, context.now);
                self.vouching.released_at = context.now;
                context.start(checkpoint);
            }
            None => context.wake_by(deadline),
        }
    }

    /// A report shares the frame of an acknowledgement, if one leaves in time.
    pub(super) fn report_digests(&mut self, has_pulled: bool, context: &mut Context) {
        let (now, period) = (context.now, context.tuning.path.trail);
        self.vouching.was_active |= self.is_active(now);
        let (last, has_news) =
            (self.vouching.reported_at, !self.scheduler.exchange().digests.is_empty());
        if (has_pulled && now >= last + period * 3 / 4) || (has_news && now >= last + 2 * period) {
            let history = &self.scheduler.hash_history;
            let (open, complete) =
                (Vec::from_iter(history.sums().open().map(|it| it.0)), history.complete());
            let digests = &mut self.scheduler.exchange_mut().digests;
            let by_epoch = digests.take_finished(open.into_iter());
            let turnovers = digests.turnovers.take_through(complete);
            let (was_active, is_unproven) = (self.vouching.was_active, self.probation.is_some());
            let mut report = Digests { by_epoch, complete, turnovers, was_active, is_unproven };
            self.vouching.keep_and_repeat(&mut report, self.subscription.dispatcher(), context);
            context.send(self.subscription.dispatcher(), Up::Digests(report));
            self.vouching.reported_at = now;
            self.vouching.was_active &= !self.scheduler.exchange().digests.is_empty();
        }
        if !self.scheduler.exchange().digests.is_empty() {
            context.wake_by(self.vouching.reported_at + 2 * period);
        }
    }
}
