//! A replica that has state: it takes in slices, executes them, and looks after itself.
//!
//! One thread does all of this, in *turns*. A turn admits and runs a bounded number of tasks, sends
//! their results, asks for whatever is late, and starts any loads and checkpoint that are due. The
//! bounds matter because nothing is sent or received during a turn, and another partition may be
//! idle until a loan from this turn reaches it.
//!
//! This file is the turn. `jobs` starts its loads and checkpoints, and `messages` takes in what arrives
//! between turns. `health` judges what the replica is fit for, and `disk_room` what its disk can take.
//! `clearing` is for a checkpoint that it cannot.
//! `trailing` is for when it or a sibling is too far behind for the dispatchers and lenders. `replay`
//! paces a replay, `readers` and `snapshots` serve backups, `wishes` paces moves, `load` is for rebalancing, and `timers` reports
//! what is due.

mod clearing;
mod deferred;
mod disk_room;
mod health;
mod held_results;
mod jobs;
mod late_row_sets;
mod load;
mod messages;
mod pace;
mod pileup;
mod previews;
mod readers;
mod receipt_room;
mod recon_queries;
mod replay;
mod snapshots;
mod timers;
mod trailing;
mod vouching;
mod wall_time;
mod wishes;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use lockstep_model::{
    Epoch, Event, NodeId, PartitionId, Time, Zone,
    change_log::Holdings,
    message::{Leg, Message, ReconQuery, Relayed, Up, Watermark},
    moves::Wishes,
    slice::LoanId,
    store::{Fault, StateStore},
};

use disk_room::DiskRoom;
use held_results::HeldResults;
use pace::PaceMeter;
use pileup::Pileup;
pub use readers::MAX_RUNNING_READS;
use readers::Readers;
use replay::ReplayWindow;
pub use snapshots::MAX_RUNNING_PAGES;
use snapshots::Snapshots;
use trailing::ArchivedSlices;

use crate::{
    audience::Audience,
    changes::Keeper,
    checkpoint::Restored,
    context::Context,
    job::Measurement,
    reads::Reads,
    recon,
    repair::{
        Archive, Audit, Inspection, SelfCheck,
        transfer::{Donor, Probation},
    },
    schedule::{Scheduler, Turn},
    state::Overdrafts,
    subscription::Subscription,
    watches::Watches,
};

pub struct Running {
    pub scheduler: Scheduler,
    subscription: Subscription,
    audience: Audience,
    deferred: deferred::Deferred,
    vouching: vouching::Vouching,
    pub pace_meter: PaceMeter,
    pub load_meter: load::LoadMeter,
    pub audit: Audit,
    donor: Donor,
    pub archive: Archive,
    archived_slices: ArchivedSlices,
    /// While the state that it has fetched is unproven.
    pub probation: Option<Probation>,
    self_check: SelfCheck,
    pub inspection: Inspection,
    pub change_log: Keeper,
    readers: Readers,
    snapshots: Snapshots,
    wall_time: wall_time::WallTime,
    /// What it last told the epoch leader of its moves, and when.
    wished: (Wishes, Time),
    /// When that last changed.
    wished_since: Time,
    /// The room on the disk when no slots were last arriving.
    room_before_moves: u64,
    /// The version of a paused configuration, and the epoch at which it was first seen.
    pause: Option<(u32, Epoch)>,
    /// The joining replicas for which a job reads a part of a seed.
    seeding: Vec<NodeId>,
    /// That of the stored checkpoint.
    pub watermark: Watermark,
    disk_room: DiskRoom,
    leave: clearing::Leave,
    pub overdrafts: Overdrafts,
    receipt_growth: receipt_room::ReceiptGrowth,
    has_starved_ready: bool,
    pileup: Pileup,
    held_results: HeldResults,
    replay_window: ReplayWindow,
    /// In a replay: which replica of each partition last supplied row sets. Its siblings may be replaying too.
    suppliers: BTreeMap<PartitionId, Zone>,
    /// What this turn sends through the dispatcher: a sequence of [`Errand`](lockstep_model::message::Errand)s.
    errands: Vec<u8>,
    /// The last epoch that was complete when row sets were last sent.
    sent_through: Epoch,
    checkpointing: bool,
    /// Whether some work was waiting for the latest checkpoint when it was taken.
    is_checkpoint_awaited: bool,
    next_checkpoint: Time,
    /// When the last checkpoint was taken, and when it was stored.
    last_checkpoint: (Time, Time),
    is_checkpoint_hastened: bool,
    /// Set from a request for a checkpoint until that one has been started.
    checkpoint_wanted: bool,
    /// A retainer's request for a checkpoint that covers this epoch, until it has been considered.
    asked_through: Option<Epoch>,
    /// The last epoch that was admitted, and since when it has been the last.
    admitted_since: (Epoch, Time),
    /// Whether it needs an input that neither its sender nor a sibling's archive has kept.
    lacks_inputs: bool,
    /// Whether it has long admitted nothing, though the partition's watermark is further on.
    has_stopped_short: bool,
    next_reclaim: Time,
    next_watch: Time,
    timer_reads: timers::TimerReads,
    oldest_open_when_asked: Epoch,
    /// The slices up to here, and this row set, are said to be gone.
    gone_through: Epoch,
    gone_row_set: Option<LoanId>,
    /// The partition's watermark: what others need no longer keep for it.
    released: Watermark,
    /// Whether a dispatcher has stated that watermark since this replica started.
    knows_released: bool,
    /// Waiting their turn or a cold row, with the sequencer that sent each and when it came.
    recon_queries: VecDeque<(NodeId, Time, ReconQuery)>,
    recon_compiling: recon::Compiling,
    previews: previews::Previews,
}

impl Running {
    pub fn new(
        restored: Restored,
        measurement: Measurement,
        holdings: Holdings,
        store: Arc<dyn StateStore>,
        context: &mut Context,
    ) -> Running {
        let summary = &restored.summary;
        let (now, watermark) = (context.now, summary.watermark());
        context.counters.add(Event::RestoredMidEpoch, usize::from(!watermark.open.is_empty()));
        // Replicas checkpoint at different moments, so that one of the three is always undisturbed.
        let first_checkpoint = context.settings.checkpoint_interval.mul_f64(context.random.f64());
        let probation = restored.fetched_from.map(|donor| Probation::new(donor, context));
        let mut running = Running {
            archive: Archive::after(summary.admitted.epoch),
            archived_slices: ArchivedSlices::NONE_YET,
            subscription: Subscription::new(summary.admitted, context),
            scheduler: Scheduler::restore(
                restored,
                &context.settings,
                &context.tuning,
                (context.partition, &context.first_config),
                context.random.u64(..),
                now,
            ),
            audit: Audit::new(
                context.siblings(),
                context.tuning.executor.dispute_grace,
                probation.is_none(),
                now,
            ),
            audience: Audience::default(),
            deferred: Default::default(),
            vouching: Default::default(),
            pace_meter: PaceMeter::new(),
            load_meter: Default::default(),
            donor: Donor::default(),
            probation,
            self_check: SelfCheck::default(),
            inspection: Inspection::default(),
            change_log: Keeper::new(holdings, &context.memo.lasting_gaps, now),
            readers: Readers::default(),
            snapshots: Snapshots::default(),
            wished: (Wishes::default(), now),
            wished_since: now,
            room_before_moves: 0,
            pause: None,
            seeding: Vec::new(),
            watermark,
            disk_room: DiskRoom::new(measurement, now),
            leave: Default::default(),
            overdrafts: context.memo.overdrafts.clone(),
            receipt_growth: Default::default(),
            has_starved_ready: false,
            held_results: HeldResults::default(),
            pileup: Pileup::default(),
            replay_window: ReplayWindow::default(),
            suppliers: BTreeMap::new(),
            errands: Vec::new(),
            sent_through: Epoch(0),
            checkpointing: false,
            is_checkpoint_awaited: false,
            next_checkpoint: now + first_checkpoint,
            last_checkpoint: (now, now),
            is_checkpoint_hastened: false,
            checkpoint_wanted: false,
            asked_through: None,
            admitted_since: (Epoch(0), now),
            lacks_inputs: false,
            has_stopped_short: false,
            next_reclaim: now,
            next_watch: now,
            wall_time: Default::default(),
            timer_reads: Default::default(),
            oldest_open_when_asked: Epoch(0),
            gone_through: Epoch(0),
            gone_row_set: None,
            released: Watermark::default(),
            knows_released: false,
            recon_queries: VecDeque::new(),
            recon_compiling: Default::default(),
            previews: Default::default(),
        };
        running.scheduler.state_mut().cache.at_once.store = Some(store);
        let admitted = running.admitted();
        running.scheduler.exchange_mut().digests.begin_after(admitted);
        running.note_receipts();
        running.cross_into_era(context);
        running
    }

    pub fn received(&self) -> Epoch {
        self.subscription.received()
    }

    /// With `winding_down`, starts no new job, so that a state transfer can have the store to
    /// itself.
    pub fn poll(
        &mut self,
        winding_down: bool,
        (reads, watches): (&mut Reads, &mut Watches),
        context: &mut Context,
    ) -> Result<(), Fault> {
        self.heed_disk(context)?;
        let trails = !self.is_active(context.now);
        self.scheduler.exchange_mut().inbox.patience =
            context.tuning.path.resend.max_age * u32::from(trails);
        if self.is_checked() {
            self.execute(context)?;
        }
        self.note_progress(context);
        self.take_deferred(context);
        self.run_recon_queries(context);
        if self.is_checked() {
            self.send_results(context);
            self.give_previews(context);
            self.take_proxy_loans(context);
        }
        let mut source = self.source_for_reads(context.now);
        watches.poll(source.as_mut(), reads, context);
        reads.poll(source, context);
        self.ask_for_row_sets(context);
        self.send_errands(context);
        self.ask_for_archived_slices(context);
        self.note_borrowing();
        self.keep_archive(context);
        self.watch(context);
        self.reclaim(context);
        let has_pulled = self.subscription.poll(self.admitted(), &self.audience, context);
        if self.is_checked() {
            self.report_digests(has_pulled, context);
        }

        let hash_history = &self.scheduler.hash_history;
        while let Some((from, (epoch, theirs))) =
            self.audit.take_comparable(hash_history.complete())
        {
            self.audit.compare(
                from,
                epoch,
                theirs,
                hash_history.hash_at(epoch).map(|it| it.state),
                context,
            )?;
        }
        self.audit.poll(hash_history, context);
        self.tend_snapshots(context);

        if !winding_down {
            self.report_timers(context);
            self.start_loads(context);
            self.tend_moves(context);
            self.tend_changes(context);
            self.snapshots.start_jobs(context);
            self.tend_transfers(context);
            self.start_checkpoint(context);
            self.store_if_vouched(context);
            self.start_measurement(context);
            self.archive.start_jobs(context);
        }
        self.scheduler.evict(&mut context.counters);
        Ok(())
    }

    fn admitted(&self) -> Epoch {
        self.scheduler.admitted().epoch
    }

    fn has_unadmitted(&self) -> bool {
        self.subscription.has_backlog() || self.scheduler.locals_left() > 0
    }

    /// New slices come before queued tasks, so that the queue of a hot key delays no other key.
    /// But not if the queues are crowded: most new tasks would only join them, and cost more there.
    /// Nor if the last turn's new tasks took all its time, since long ones could do so for ever.
    fn execute(&mut self, context: &mut Context) -> Result<(), Fault> {
        let Context { now, runtime, counters, tuning, settings, .. } = context;
        let window = (tuning.executor.replay_window_tasks, tuning.pull.row_sets.timeout);
        let tuning = &tuning.executor;
        let replaying = !self.subscription.is_current(self.admitted(), *now);
        let turn = &mut Turn { now: *now, replaying, runtime: &mut **runtime, counters };
        self.scheduler.stopwatch().now = *now;
        self.scheduler.state_mut().cache.at_once.renew_budget(*now, tuning);
        if self.has_starved_ready {
            self.scheduler.run_ready(tuning.max_run_per_turn, true, turn);
        }
        let (mut admitted, could_run) = (0, self.scheduler.can_run());
        let mut is_holding = false;
        if !replaying {
            self.replay_window.open(self.scheduler.unfinished());
            self.suppliers.clear();
        }
        while admitted < tuning.max_admitted_per_turn
            && self.scheduler.can_queue()
            && self.scheduler.can_run()
            && !self.scheduler.is_crowded()
        {
            let left = self.scheduler.locals_left();
            if left > tuning.max_locals_before_loans && !self.scheduler.outgoing().loans.is_empty()
            {
                // End the turn, so that the loans leave before the many local transactions run.
                break;
            } else if left > 0 {
                // Other keys must not wait until long queues have been worked off.
                let queued = self.scheduler.unfinished();
                is_holding = self.pileup.holds(
                    queued,
                    self.scheduler.has_short_ready() && queued <= tuning.long_queue_tasks,
                    self.subscription.has_backlog(),
                    *now,
                );
                if is_holding {
                    break;
                }
                let before = self.scheduler.unfinished();
                let count = self.scheduler.admit_locals(tuning.max_admitted_per_turn, turn);
                self.pileup.note(
                    count,
                    before..self.scheduler.unfinished(),
                    left - count,
                    *now + settings.epoch_interval,
                );
                admitted += count;
            } else if replaying && self.window_holds(window, *now) {
                is_holding = true;
                break;
            } else if let Some(feed) = self.subscription.pop() {
                if !self.scheduler.frontier().can_follow(&feed) {
                    let after = feed.after;
                    return Err(Fault::Fork(format!(
                        "the slices after epoch {after} go backwards"
                    )));
                }
                self.archive.keep_feed(&feed);
                admitted += self.scheduler.admit(&feed, turn);
            } else {
                break;
            }
        }
        let has_more = self.has_unadmitted();
        let max = match replaying || self.scheduler.unfinished() > tuning.long_queue_tasks {
            // A replica that is behind must not admit faster than it finishes. A task costs two or
            // three times as much once the queues outgrow the processor's cache.
            true => tuning.max_run_per_turn.max(2 * admitted),
            false => tuning.max_run_per_turn,
        };
        self.has_starved_ready = could_run && !self.scheduler.can_run();
        // Long tasks must not yield to short ones that the window holds back until long ones have run.
        let window_is_full = is_holding && self.replay_window.held_until().is_some();
        self.scheduler.run_ready(max, has_more && !window_is_full, turn);
        if window_is_full {
            is_holding = self.window_holds(window, *now);
        }
        if self.scheduler.has_ready() || (has_more && !is_holding && self.scheduler.can_queue()) {
            context.wake_by(context.now);
        } else if is_holding {
            context.wake_by(self.idles_until().unwrap_or(context.now));
        }
        Ok(())
    }

    fn idles_until(&self) -> Option<Time> {
        self.replay_window.held_until().or(self.pileup.idles_until())
    }

    fn window_holds(&mut self, window: (usize, Duration), now: Time) -> bool {
        let is_working = self.scheduler.has_short_ready()
            || self.scheduler.is_loading()
            || now < self.scheduler.exchange().inbox.archive_due;
        self.replay_window.holds(self.scheduler.unfinished(), is_working, window, now)
    }

    fn send_results(&mut self, context: &mut Context) {
        let outgoing = std::mem::take(self.scheduler.outgoing_mut());
        let (now, stopwatch) = (context.now, self.scheduler.stopwatch());
        let age = outgoing.oldest.map(|epoch| stopwatch.age(epoch, now));
        let (age, pressure) = (age.unwrap_or_default(), self.scheduler.pressure());
        // New work lies unread during this turn, and its result leaves after one that may be as long.
        let turns_work = 2 * u64::from(outgoing.work);
        let work_left = (!self.has_unadmitted()).then(|| turns_work + self.scheduler.task_work());
        let pace = self.pace_meter.pace(age, work_left, pressure, now);
        let pace = (context.partition, pace);
        let has_more =
            self.scheduler.has_ready() || (self.has_unadmitted() && self.idles_until().is_none());
        self.load_meter.window.served += u64::from(outgoing.work);
        self.pace_meter.end_turn(outgoing.work, has_more, now);
        let is_light = outgoing.work as usize <= context.tuning.executor.max_light_turn_work;
        let goes_on = has_more && self.scheduler.locals_left() > 0 && self.scheduler.can_queue();
        let max_hold = context.tuning.executor.max_result_hold * u32::from(is_light && goes_on);
        let exec_results = self.held_results.pass(outgoing.exec_results, max_hold, now);
        self.held_results.deadline.inspect(|&deadline| context.wake_by(deadline));
        // A mute replica drops its results. Its siblings send the same ones, if they are right.
        // One that replays beside a serving sibling would only repeat what that has long since sent.
        let is_spare = context.sibling_reports.has_one_serving(now, &context.tuning.executor);
        // A dispatcher that has just started may feed old slices before it can say how old they are.
        let may_be_behind = self.subscription.replayed_through().is_none()
            || self.subscription.is_behind(self.admitted(), now);
        if self.audit.is_mute(now) || (is_spare && may_be_behind) {
            return;
        }
        let complete =
            std::mem::replace(&mut self.sent_through, self.scheduler.hash_history.complete());
        let old = self.subscription.replayed_through().filter(|&it| is_spare && complete < it);
        let dispatcher = self.subscription.dispatcher().zone();
        for (leg, mut runs) in [(Leg::Loans, outgoing.loans), (Leg::Returns, outgoing.returns)] {
            if let Some(old) = old {
                runs.retain(|_, run| replay::keep_after(old, run));
            }
            if !runs.is_empty() {
                self.audience.send_row_sets(leg, runs, dispatcher, context);
            }
        }
        for (origin, exec_results) in exec_results {
            let bytes = exec_results.capacity();
            let results = Message::ExecResults { origin, pace, exec_results: exec_results.into() };
            self.audience.send(results, bytes, dispatcher, context);
        }
    }

    /// Reports the replica's health, and drops what has expired.
    fn watch(&mut self, context: &mut Context) {
        let now = context.now;
        if now >= self.next_watch {
            self.next_watch = now + context.tuning.executor.watch_interval;
            self.scheduler.expire(&mut context.counters);
            let health_issue = self.health_issue(context);
            self.subscription.set_health_issue(health_issue);
            if self.is_busy(context) {
                context.send(self.subscription.dispatcher(), Up::Busy);
            }
            let retention = context.tuning.executor.returned_loan_retention;
            self.scheduler.exchange_mut().inbox.renewals.forget_old(now, retention);
            self.donor.forget_abandoned(self.disk_room.is_pinned, context);
            if self.audit.is_mute(now) {
                self.donor.withdraw();
            }
            self.measure_load(context);
        } else {
            // What this turn has done must be reported even if no message follows. One usually does,
            // with the next batch.
            context.wake_by(self.next_watch + 2 * context.tuning.path.trail);
        }
        if self.scheduler.unfinished() > 0 || self.subscription.is_troubled() {
            context.wake_by(self.next_watch);
        }
    }

    /// Asks the receivers of the sent log to let it shrink.
    fn reclaim(&mut self, context: &mut Context) {
        if context.now < self.next_reclaim {
            return;
        }
        self.next_reclaim = context.now + context.settings.report_interval;
        let share = self.sent_log_share(context);
        let sent_log = &mut self.scheduler.exchange_mut().sent_log;
        let mut reclaims = sent_log.reclaims(share, context.now, &context.tuning.executor);
        reclaims.add(self.reclaims_for_retirement(context));
        reclaims.add(self.reclaims_for_wrong_copies(context));
        if !reclaims.is_empty() {
            context.send(self.subscription.dispatcher(), Up::Reclaims(reclaims));
            context.wake_by(self.next_reclaim);
        }
    }

    fn relay(&self, to: NodeId, via: Zone, body: Relayed, context: &mut Context) {
        let message = Message::Relay { from: context.me, to, via, body: Box::new(body) };
        context.send(self.subscription.dispatcher(), message);
    }
}
