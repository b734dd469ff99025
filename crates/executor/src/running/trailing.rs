//! A running replica's use of [archives](crate::repair::Archive): keeping its own for a sibling that
//! trails, and replaying from a sibling's when it trails itself.

use lockstep_model::{
    Epoch, Event, NodeId, Pull,
    message::{Sibling, Slices, Watermark},
};

use super::Running;
use crate::context::Context;

/// The requests for slices that the dispatchers have dropped.
pub struct ArchivedSlices {
    pull: Pull,
    /// Where the last reply began. The next is asked for once that one is being admitted.
    last_after: Epoch,
}

impl ArchivedSlices {
    pub const NONE_YET: ArchivedSlices =
        ArchivedSlices { pull: Pull::AT_ONCE, last_after: Epoch(0) };
}

impl Running {
    /// The inputs that this replica needs no more, unless it restarts.
    pub fn progress(&self) -> Watermark {
        let open = self.scheduler.hash_history.sums().open().map(|(epoch, _)| epoch).collect();
        Watermark { through: self.admitted(), open }
    }

    /// A mute replica offers no archive, since it has put renewed loans together from its own results.
    pub fn archived_after(&self, context: &Context) -> Option<Epoch> {
        (!self.audit.is_mute(context.now)).then(|| self.archive.dropped())
    }

    /// Archives this turn's row sets. Siblings drop their own copies as soon as they hear of that.
    pub(super) fn keep_archive(&mut self, context: &mut Context) {
        let taken = &mut self.scheduler.exchange_mut().inbox.taken;
        self.archive.keep_row_sets(taken);
        taken.clear();
        taken.shrink_to(context.tuning.executor.max_fragment_bytes);
        if self.archive.seal_if_full(context) {
            context.next_progress = context.now;
        }
        self.archive.give_way(self.disk_room.bytes, context);
    }

    /// Drops the inputs that nobody needs. An epoch that is stuck here does not count. Its lenders
    /// still keep its row sets, and it would hold all that follows for as long as a partition is down.
    pub fn trim_archive(&mut self, context: &Context) {
        let (own, tuning) = (self.progress(), &context.tuning.executor);
        let stuck = Vec::from_iter(self.scheduler.unfinished_for(tuning.max_stop_behind));
        let is_stuck = |epoch: &Epoch| stuck.binary_search_by_key(epoch, |it| it.0).is_ok();
        let end_of = |done: &Watermark| {
            done.open.iter().find(|it| !is_stuck(it)).map_or(done.through, |open| open.back(1))
        };
        let all = context.sibling_reports.progress(context.now, tuning).chain([&own]);
        let used = all.map(end_of).min().expect("its own progress counts");
        let stored = end_of(&self.released);
        self.archive.note_progress(used, stored, context);
    }

    /// The sibling to ask for an input of this epoch, which its usual sources have dropped.
    pub(super) fn archivist(
        &self,
        epoch: Epoch,
        attempt: u32,
        context: &Context,
    ) -> Option<NodeId> {
        context.sibling_reports.archivist(epoch, attempt, context.now, &context.tuning.executor)
    }

    pub(super) fn ask_for_archived_slices(&mut self, context: &mut Context) {
        let after = self.received();
        if after >= self.gone_through || self.admitted() < self.archived_slices.last_after {
            return;
        }
        let timers = context.tuning.pull.archived_slices;
        if self.archivist(after.next(), 0, context).is_some() {
            let attempt = self.archived_slices.pull.poll(context.now, &timers);
            if let Some(sibling) = attempt.and_then(|it| self.archivist(after.next(), it, context))
            {
                context.send(sibling, Sibling::WantSlices { after });
            }
            context.wake_by(self.archived_slices.pull.due());
        }
    }

    pub(super) fn receive_archived_slices(&mut self, feeds: Vec<Slices>, context: &mut Context) {
        let last_after = self.received();
        feeds.into_iter().for_each(|feed| self.subscription.append(feed));
        if self.received() > last_after {
            context.counters.count(Event::ArchiveReplayed);
            self.archived_slices.last_after = last_after;
            self.archived_slices.pull.progressed();
        }
    }
}
