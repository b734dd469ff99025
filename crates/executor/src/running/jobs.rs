//! The loads and checkpoints that a turn starts, and the products of every job that has finished.

use lockstep_model::{Event, message::Watermark};

use super::Running;
use crate::{
    checkpoint::Checkpoint,
    context::Context,
    job::{Product, Work},
    query::{Reply, Unanswered},
    repair::transfer::Verdict,
};

impl Running {
    pub fn want_checkpoint(&mut self) {
        self.checkpoint_wanted = true;
    }

    pub fn owes_checkpoint(&self) -> bool {
        self.checkpoint_wanted || self.checkpointing
    }

    pub fn finished(&mut self, product: Product, context: &mut Context) {
        match product {
            Product::Loaded(loaded, ticket) => {
                context.counters.add(Event::Loaded, loaded.len());
                let records =
                    loaded.iter().filter(|it| matches!(it.load, crate::state::Load::Record(_)));
                context.counters.add(Event::RecordLoaded, records.count());
                self.scheduler.loaded(loaded, ticket, &mut context.counters);
            }
            Product::SeedRead(route, part, data) => self.seed_read(route, part, data, context),
            Product::SlotsRead(task, found) => self.scheduler.slots_read(task, found),
            Product::ArgumentsLoaded(task, op) => self.scheduler.arguments_loaded(task, op),
            Product::BuildLoaded(digest, code) => {
                context.counters.count(Event::BuildLoaded);
                self.scheduler.build_loaded(digest, code);
            }
            Product::ReceiptsScanned(scan) => {
                self.scheduler.state_mut().records.receipts.scanned(scan)
            }
            Product::Checkpointed { checkpoint_number, watermark, receipts, view, measurement } => {
                assert!(self.checkpointing, "only a checkpoint that was started can finish");
                // Senders may have dropped whatever the old watermark covers.
                assert!(watermark.includes(&self.watermark), "a watermark never goes back");
                context.counters.count(Event::Checkpointed);
                context
                    .counters
                    .add(Event::CheckpointedMidEpoch, usize::from(!watermark.open.is_empty()));
                self.scheduler.state_mut().cache.checkpointed(checkpoint_number);
                self.scheduler.state_mut().records.checkpointed(receipts);
                self.note_receipts();
                self.scheduler.arguments_stored();
                self.scheduler.move_tasks.stored = self.scheduler.move_tasks.taken;
                self.scheduler.recorder_mut().checkpointed();
                self.scheduler.state_mut().catalog.checkpointed();
                (self.watermark, self.checkpointing) = (watermark, false);
                self.last_checkpoint.1 = context.now;
                self.disk_room.checkpointed(measurement, context.now);
                self.donor.checkpoint_stored(context);
                if let Some(view) = view {
                    if self.self_check.begin() {
                        context.start(Work::Scrub(view.clone()));
                    }
                    if self.inspection.begin(self.watermark.through, context.now) {
                        context.start(Work::Inspect(view.clone()));
                    }
                    self.snapshots.stored(view);
                }
            }
            Product::Measured(measurement) => self.disk_room.measured(measurement, context.now),
            Product::Scrubbed => {
                context.counters.count(Event::Scrubbed);
                self.self_check.pass();
            }
            Product::Inspected => {
                self.inspection.pass(context.now, context.tuning.executor.min_inspection_rest);
            }
            Product::StoreChecked => self.donor.store_checked(context.now),
            Product::PiecesRead(read) => self.donor.pieces_read(read, context),
            Product::Proved(Verdict::Unfinished(next)) => {
                self.probation.as_mut().expect("it began the step").go_on(next, context.now)
            }
            Product::Proved(Verdict::Proven) => {
                tracing::info!("the fetched state adds up to its hash");
                context.counters.count(Event::TransferProven);
                (self.probation, self.audit.has_vote) = (None, true);
            }
            Product::Shelved(places) => self.archive.stored(places, context),
            Product::Retrieved(replies) => self.archive.retrieved(replies, context),
            Product::ChangesWritten(written) => {
                self.change_log.written(written, self.scheduler.recorder_mut(), context)
            }
            Product::ChangesRead(reader, range, found) => {
                self.changes_read(reader, range, found, context)
            }
            Product::SnapshotRead(id, page) => {
                let answer = page.map(Reply::SnapshotPage).ok_or(Unanswered::NoSuchPart);
                self.snapshots.page_read(id, answer, context)
            }
            Product::CodeRead(id, code) => {
                self.snapshots.page_read(id, Ok(Reply::Code(code)), context)
            }
            Product::Restored(..)
            | Product::SeedStored
            | Product::Surveyed(_)
            | Product::Attempted(_)
            | Product::Lent(..)
            | Product::PiecesStored(_)
            | Product::CopyClosed(_)
            | Product::Proved(Verdict::Refuted(_))
            | Product::Rechecked => {
                unreachable!("not started while running")
            }
        }
    }

    pub(super) fn start_loads(&mut self, context: &mut Context) {
        for digest in self.scheduler.state_mut().catalog.take_build_loads() {
            context.start(Work::LoadBuild(digest));
        }
        if let Some(from) = self.scheduler.state_mut().records.receipts.take_scan() {
            context.start(Work::ScanReceipts(from));
        }
        for (groups, ticket) in self.scheduler.take_loads(context.now) {
            context.start(Work::Load(groups, ticket));
        }
        if let Some((task, stored)) = self.scheduler.take_argument_load() {
            context.start(Work::LoadArguments(task, stored));
        }
    }

    /// The jobs of a state transfer from this replica, and those that prove the one that it has had itself.
    pub(super) fn tend_transfers(&mut self, context: &mut Context) {
        self.donor.start_jobs(context);
        if let Some(probation) = &mut self.probation {
            let is_spare =
                context.sibling_reports.count_serving(context.now, &context.tuning.executor) == 2;
            probation.start_job(!is_spare || self.audit.notes().next().is_some(), context);
        }
    }

    pub(super) fn start_checkpoint(&mut self, context: &mut Context) {
        if self.checkpointing
            || self.disk_room.measuring_since.is_some()
            || context.now < context.replays_until
        {
            return;
        }
        let is_asked = self.owes_retainer_a_checkpoint(context);
        context.counters.add(Event::CheckpointedOnRequest, usize::from(is_asked));
        let (settings, tuning) = (&context.settings, &context.tuning.executor);
        // A power cut costs the replay of all since the last checkpoint.
        let is_busy = self.scheduler.slice_bytes >= tuning.busy_slice_bytes;
        if is_busy && !std::mem::replace(&mut self.is_checkpoint_hastened, true) {
            // Not at once, or a load that begins would make most replicas checkpoint together.
            let soonest = context.now + (self.next_checkpoint - context.now) / 5;
            self.next_checkpoint =
                soonest.max(self.next_checkpoint - settings.checkpoint_interval * 3 / 5);
        }
        let wants_scrub = self.wants_scrub();
        let is_for_snapshot = self.snapshots.is_due(context.now) && self.scheduler.can_settle();
        let is_awaited = is_asked || is_for_snapshot || self.awaits_checkpoint();
        if is_awaited || self.is_checkpoint_due(context) {
            let last_took = self.last_checkpoint.1 - self.last_checkpoint.0;
            let is_overdue = is_for_snapshot && last_took > tuning.starved_checkpoint;
            (self.checkpoint_wanted, self.is_checkpoint_awaited) = (false, is_awaited);
            self.next_checkpoint = context.now + settings.checkpoint_interval;
            self.last_checkpoint = (context.now, context.now);
            (self.checkpointing, self.is_checkpoint_hastened) = (true, false);
            self.charge_checkpoint();
            let has_entries = self.scheduler.recorder().unstored_bytes() > 0;
            context.counters.add(Event::EntriesStored, usize::from(has_entries));
            if is_for_snapshot {
                self.begin_snapshot(context);
            }
            let checkpoint = Box::new(Checkpoint::take(&mut self.scheduler, context.record_shares));
            context.counters.add(Event::ArgumentsStored, checkpoint.stored_arguments());
            // The room that this has made lets more tasks in.
            if checkpoint.stored_arguments() > 0 || has_entries || self.scheduler.has_ready() {
                context.wake_by(context.now);
            }
            self.donor.checkpoint_taken();
            let is_viewed = wants_scrub || is_for_snapshot;
            self.vouching.hold(Work::Checkpoint { checkpoint, is_viewed, is_overdue });
        }
        context.wake_by(self.next_checkpoint);
    }

    /// Whether a checkpoint is under way that was merely due, and nothing waits for it or for the next.
    pub fn checkpoint_has_time(&self, context: &Context) -> bool {
        self.checkpointing
            && !self.is_checkpoint_awaited
            && !self.awaits_checkpoint()
            && !self.is_checkpoint_due(context)
            && self.asked_through.is_none_or(|asked| asked <= self.watermark.through)
            && !self.snapshots.is_wanted()
            && !self.donor.awaits_checkpoint()
            && !self.is_resizing(context)
    }

    fn wants_scrub(&self) -> bool {
        self.self_check.is_wanted() || self.inspection.is_wanted()
    }

    /// Whether some work cannot go on until another checkpoint has been taken.
    pub(super) fn awaits_checkpoint(&self) -> bool {
        // Only a checkpoint shows how much of what was written is growth, and only checkpoints set off
        // the compaction that frees the rest. Several must fit in the room, with what is written meanwhile.
        let room = self.disk_room.bytes;
        let is_short_of_room = room - self.disk_room_left() > room / 4;
        self.checkpoint_wanted
            || self.scheduler.has_arguments_to_store()
            || self.scheduler.has_spent_ration()
            || self.donor.needs_checkpoint()
            || self.wants_scrub()
            || is_short_of_room
            || !self.scheduler.has_room()
    }

    /// Whether enough time has passed since the last checkpoint was taken, or enough has changed.
    fn is_checkpoint_due(&self, context: &Context) -> bool {
        let (settings, cache) = (&context.settings, &self.scheduler.state().cache);
        let tuning = &context.tuning.executor;
        // Written rows cannot be evicted, so a small cache needs them stored sooner.
        let max_bytes = settings
            .memory
            .checkpoint_bytes
            .min(settings.memory.cache_bytes / tuning.write_buffer_cache_divisor);
        // Lenders, sequencers and this replica each hold a copy of something until it is stored.
        let copied_bytes = [
            self.scheduler.exchange().inbox.used_bytes,
            self.scheduler.slice_bytes,
            self.scheduler.state().records.unstored_bytes(),
            self.scheduler.recorder().unstored_bytes(),
        ];
        // Siblings write the same, and would otherwise all get there at the same moment.
        let staggered =
            |bytes: usize| bytes / 16 * tuning.checkpoint_sixteenths[context.me.zone().index()];
        context.now >= self.next_checkpoint
            || cache.write_buffer_bytes() > staggered(max_bytes)
            || copied_bytes
                .into_iter()
                .any(|bytes| bytes > staggered(settings.memory.checkpoint_bytes))
    }

    /// Whether a checkpoint now would free some of what a retainer has asked for. A replica that has
    /// not got that far waits until it has, unless it has stopped: it may be waiting for the retainer.
    fn owes_retainer_a_checkpoint(&mut self, context: &Context) -> bool {
        let Some(asked) = self.asked_through.take() else { return false };
        let (admitted, since) = self.admitted_since;
        let has_stopped = context.now - since > context.settings.report_interval;
        let open = self.scheduler.hash_history.sums().open().map(|(epoch, _)| epoch);
        let through = admitted.min(asked);
        let now = Watermark { through, open: open.take_while(|&it| it <= through).collect() };
        (admitted >= asked || has_stopped) && !self.watermark.includes(&now)
    }
}
