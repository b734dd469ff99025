//! A replica's life: restore the checkpoint, run, and copy a sibling's state if replay cannot catch
//! up.
//!
//! ```text
//! Restoring ---> Running ---(what it must replay is gone)---> Transferring ---> Restoring
//!     |             | (its fetched state does not add up)           ^
//!     |             v                                               |
//!     +-------> Stateless ------------------------------------------+
//! ```
//!
//! A running replica that comes under suspicion goes back to `Restoring`, by way of a scrub. After an alarm all do, without one. One whose store is
//! damaged begins at `Mending`, and goes on to `Restoring` or `Transferring`.
//!
//! A state transfer replaces the store that loads and checkpoints use, so a transfer starts only
//! while no job is running. Until a donor has made an offer, a running replica goes on.

use std::{ops::Range, time::Duration};

use lockstep_model::{
    Blob, Config, Counters, Epoch, Event, NodeId, Runtime, Settings, Time, Topology, Zone,
    message::{Down, Message, Relayed, Sibling, Up, Watermark},
    read::BoundedRead,
    store::Fault,
    tuning::Tuning,
    watch::{self, StreamId},
};

use crate::{
    Effects, Memo, Status,
    context::Context,
    job::{Done, Job, Product, Work},
    moves::SeedSearch,
    query::{Asker, Query, QueryId, Unanswered},
    reads::{ReadId, Reads},
    repair::{
        Lending, Mending, Siblings,
        transfer::{DonorSearch, Outcome, Recipient, Verdict},
    },
    running::Running,
    schedule::{Hashes, NoHash},
    state::RecordShares,
    watches::Watches,
};

/// A replay may wait for a lender that waits for a checkpoint.
const MAX_REPLAY_WITHOUT_CHECKPOINT: Duration = Duration::from_secs(120);

pub struct Replica {
    pub(crate) context: Context,
    phase: Phase,
    donor_search: DonorSearch,
    seed_search: SeedSearch,
    /// The damaged siblings for which a job reads rows.
    borrowers: Vec<NodeId>,
    reads: Reads,
    watches: Watches,
    reported: Option<(Watermark, Time)>,
    /// Suspicion is ignored until then, so that a lasting difference cannot keep the partition down.
    next_recheck: Time,
    /// When the state that is running was restored.
    restored_at: Time,
    /// When a reader or a sibling last wanted something of it.
    asked_at: Time,
    draining: bool,
    fault: Option<Fault>,
}

enum Phase {
    Mending(Box<Mending>),
    Restoring,
    Running(Box<Running>),
    /// See [`Replica::recheck`]. The scrub waits for the running jobs to end.
    Rechecking {
        since: Time,
        has_begun: bool,
        /// Unset if the replica only replays, for an alarm.
        scrubs: bool,
    },
    /// The store is a mixture of two states, or a copy that does not add up.
    Stateless,
    /// A damaged store may yet be mended, for as long as it is there.
    Transferring(Box<Recipient>, Option<Box<Mending>>),
}

impl Replica {
    /// The first poll yields the job that reads the checkpoint. `seed` is random.
    pub fn new(
        me: NodeId,
        topology: Topology,
        settings: Settings,
        runtime: Box<dyn Runtime>,
        seed: u64,
        now: Time,
    ) -> Replica {
        let NodeId::Replica(partition, _) = me else { panic!("{me} is not a replica") };
        let mut context = Context {
            tuning: Tuning::derive(&settings).expect("the settings have been validated"),
            record_shares: RecordShares::default(),
            sibling_reports: Siblings::default(),
            memo: Memo::default(),
            next_progress: now,
            replays_until: now,
            me,
            partition,
            first_config: settings.genesis.first_config(topology),
            settings,
            now,
            runtime,
            random: fastrand::Rng::with_seed(seed),
            counters: Counters::default(),
            effects: Effects::default(),
            running_jobs: 0,
            wake: now,
        };
        context.record_shares.set(me.zone(), context.settings.memory.record_bytes);
        context.start(Work::Restore(context.settings.clone().into()));
        Replica {
            context,
            phase: Phase::Restoring,
            donor_search: DonorSearch::default(),
            seed_search: SeedSearch::default(),
            borrowers: Vec::new(),
            reads: Reads::default(),
            watches: Watches::default(),
            reported: None,
            asked_at: now,
            next_recheck: now,
            restored_at: now,
            draining: false,
            fault: None,
        }
    }

    /// Tells a replica that has not been polled yet why the one before it has ended.
    pub fn recover_from(&mut self, fault: &Fault) {
        let context = &mut self.context;
        if *fault == Fault::NoRoom {
            context.replays_until = context.now + MAX_REPLAY_WITHOUT_CHECKPOINT;
        } else {
            context.effects.jobs.pop().expect("the restore has not begun");
            context.running_jobs = 0;
            self.phase = Phase::Mending(Box::new(Mending::begin(context)));
        }
    }

    /// Gives a replica that has not been polled yet the [memo](Replica::memo) of the one before it.
    pub fn recall(&mut self, memo: Memo) {
        self.context.memo = memo;
    }

    /// What the driver should keep for the next start.
    pub fn memo(&mut self) -> &Memo {
        if let Phase::Running(running) = &self.phase {
            let lasting_gaps = running.change_log.lasting_gaps(running.scheduler.recorder());
            self.context.memo = Memo { lasting_gaps, overdrafts: running.overdrafts.clone() };
        }
        &self.context.memo
    }

    pub fn receive(&mut self, now: Time, from: NodeId, message: Message) {
        let context = &mut self.context;
        context.now = now;
        if is_question(from, &message) {
            self.asked_at = now;
        }
        match (&mut self.phase, message) {
            (_, Message::Sibling(Sibling::Offer { search, ticket, watermark, is_active })) => self
                .donor_search
                .hear_offer(from, (search, ticket), (watermark, is_active), context),
            (_, Message::Sibling(Sibling::RecordShare(bytes))) => {
                context.record_shares.set(from.zone(), bytes);
            }
            (
                phase,
                Message::Sibling(Sibling::Progress { done, archived_after, is_serving, is_active }),
            ) => {
                context.sibling_reports.hear_serving(from, is_serving, is_active, now);
                context.sibling_reports.hear(from, done, archived_after, now);
                if let Phase::Running(running) = phase {
                    running.trim_archive(context);
                    // A sibling that has just started should know before it replays.
                    if !is_serving && !self.draining && running.impediment(now).is_none() {
                        context.next_progress = now;
                    }
                }
            }
            (_, Message::Sibling(Sibling::WantRows { request, keys })) => {
                self.lend(from, request, keys)
            }
            (Phase::Mending(mending), Message::Sibling(Sibling::Rows(rows))) => {
                mending.receive(from, rows, context)
            }
            (Phase::Transferring(transfer, _), Message::Sibling(message)) => {
                transfer.receive(message, context)
            }
            (_, Message::Relay { ref body, .. }) if let Relayed::Seed(part, data) = &**body => {
                self.seed_search.receive(*part, data.clone())
            }
            (_, Message::Relay { from, ref body, .. })
                if let Relayed::Reads { boot, reads } = &**body =>
            {
                self.reads.hear_reads((from, *boot), reads.clone(), context)
            }
            (_, Message::Relay { from, ref body, .. })
                if let Relayed::Rows { replies, .. } = &**body =>
            {
                self.reads.spot_checks.hear(from, replies)
            }
            (_, Message::Down(Down::Floor(ticket, floor))) => {
                self.reads.hear_floor(ticket, floor);
                self.watches.hear_floor(ticket, floor);
            }
            (_, Message::Relay { body, .. }) if *body == Relayed::Suspect => self.recheck(),
            (Phase::Running(_), Message::Down(Down::Alarm(age))) => {
                let since = now.before(age);
                if self.restored_at < since + context.tuning.path.quarantine / 2 {
                    tracing::error!(
                        "a wrong row set may have come here: replaying from the checkpoint"
                    );
                    context.counters.count(Event::RolledBack);
                    self.phase = Phase::Rechecking { since, has_begun: false, scrubs: false };
                }
            }
            (Phase::Running(running), message) => {
                let result = running.receive(from, message, context);
                self.note(result);
            }
            _ => {}
        }
    }

    /// The answer is among the effects of a later poll.
    pub fn query(&mut self, now: Time, id: QueryId, asker: Asker, query: Query) {
        self.context.now = now;
        match &mut self.phase {
            Phase::Running(running) => running.query(id, asker, query, &mut self.context),
            _ => self.context.answer(id, Err(Unanswered::NotServing)),
        }
    }

    /// The answer is among the effects of a later poll. `now` and the [wall clock](Replica::set_wall_clock) must have been
    /// read after the read came.
    pub fn read(&mut self, now: Time, id: ReadId, read: BoundedRead) {
        self.context.now = now;
        self.asked_at = now;
        self.reads.take(id, read, &mut self.context);
    }

    /// The replies are among the effects of later polls. The times are as for a [read](Replica::read).
    pub fn watch(&mut self, now: Time, stream: StreamId, request: watch::Request) {
        self.watches.take(stream, request, self.reads.moment(now));
    }

    /// In milliseconds. It may be wrong by any amount: only its progress counts, and only towards the age of reads.
    pub fn set_wall_clock(&mut self, wall_ms: u64) {
        self.reads.wall_ms = wall_ms;
    }

    pub fn finished(&mut self, now: Time, Done(product): Done) {
        let context = &mut self.context;
        context.now = now;
        if let Product::Lent(to, rows) = product {
            self.borrowers.retain(|&it| it != to);
            return context.send(to, Sibling::Rows(rows));
        }
        context.running_jobs -= 1;
        if matches!(product, Product::Restored(..)) {
            assert!(matches!(self.phase, Phase::Restoring), "a restore replaces no live state");
            assert_eq!(context.running_jobs, 0, "no job of an earlier phase outlasts a restore");
        }
        match (&mut self.phase, product) {
            (_, Product::Restored(Some(restored), room, holdings, store)) => {
                let summary = &restored.summary;
                tracing::info!(epoch = %summary.admitted.epoch, "restored the checkpoint");
                context.record_shares.recall(summary.record_shares);
                context.runtime.forget_modules();
                self.restored_at = now;
                self.phase = Phase::Running(Box::new(Running::new(
                    *restored, room, holdings, store, context,
                )));
            }
            (_, Product::SeedStored) => {
                context.start(Work::Restore(context.settings.clone().into()))
            }
            (_, Product::Restored(None, ..)) => self.phase = Phase::Stateless,
            (Phase::Transferring(transfer, mending), Product::PiecesStored(stored)) => {
                transfer.stored(stored, context);
                mending.take_if(|_| !transfer.has_old_store());
            }
            (Phase::Transferring(transfer, mending), Product::CopyClosed(verdict)) => {
                let outcome = transfer.closed(verdict, context);
                self.donor_search.lacks_room = outcome == Outcome::Crowded;
                self.donor_search.doubted = (outcome == Outcome::Bad).then(|| transfer.donor());
                self.phase = mending.take().map_or(Phase::Restoring, Phase::Mending);
                if matches!(self.phase, Phase::Restoring) {
                    context.start(Work::Restore(context.settings.clone().into()));
                }
            }
            (Phase::Running(running), Product::Proved(verdict @ Verdict::Refuted(_))) => {
                let donor = running.probation.as_ref().expect("it began the step").donor();
                verdict.report_if_refuted(donor, context);
                (self.donor_search.doubted, self.phase) = (Some(donor), Phase::Stateless);
            }
            (Phase::Mending(mending), Product::Surveyed(survey)) => {
                mending.surveyed(survey, context)
            }
            (Phase::Mending(mending), Product::Attempted(progress)) => {
                if mending.attempted(progress, context) {
                    tracing::warn!("the store is whole again");
                    context.start(Work::Restore(context.settings.clone().into()));
                    self.phase = Phase::Restoring;
                }
            }
            (Phase::Rechecking { since, .. }, Product::Rechecked) => {
                let tuning = &context.tuning.executor;
                let rest = (now - *since) * tuning.recheck_rest_factor;
                self.next_recheck = now + rest.max(tuning.min_recheck_rest);
                context.counters.count(Event::Scrubbed);
                context.start(Work::Restore(context.settings.clone().into()));
                self.phase = Phase::Restoring;
            }
            (Phase::Running(running), product) => running.finished(product, context),
            (_, _) => {}
        }
    }

    /// Adds to `effects` what is to be done, and returns when to poll again at the latest. It does
    /// a bounded amount of work, and returns `now` if more is ready.
    ///
    /// After [`Fault::Corrupt`], from here or from a job, or [`Fault::NoRoom`], the driver should drop the replica, and start a new
    /// one that [recovers](Replica::recover_from). After [`Fault::Superseded`] it should set the store aside.
    pub fn poll(&mut self, now: Time, effects: &mut Effects) -> Result<Time, Fault> {
        if let Some(fault) = &self.fault {
            return Err(fault.clone());
        }
        self.context.now = now;
        self.context.wake = now + self.context.tuning.executor.checkpoint_report_interval;
        if std::mem::take(&mut self.reads.spot_checks.is_suspect) {
            self.recheck();
        }
        self.search_for_donor()?;
        let context = &mut self.context;
        match &mut self.phase {
            Phase::Running(running) => {
                let winding_down =
                    self.donor_search.has_offer(context.now) || self.seed_search.is_whole();
                running.poll(winding_down, (&mut self.reads, &mut self.watches), context)?;
            }
            Phase::Transferring(transfer, _) => transfer.poll(context),
            Phase::Mending(mending) => mending.poll(context),
            Phase::Rechecking { since, has_begun, scrubs }
                if !*has_begun && context.running_jobs == 0 =>
            {
                let quarantined_until = *since + context.tuning.path.quarantine;
                if now < quarantined_until {
                    context.wake_by(quarantined_until);
                } else if *scrubs {
                    *has_begun = true;
                    context.start(Work::Recheck);
                } else {
                    context.start(Work::Restore(context.settings.clone().into()));
                    self.phase = Phase::Restoring;
                }
            }
            Phase::Restoring | Phase::Stateless | Phase::Rechecking { .. } => {}
        }
        if !matches!(self.phase, Phase::Running(_)) {
            self.watches.poll(None, &mut self.reads, &mut self.context);
            self.reads.poll(None, &mut self.context);
        }
        self.report_checkpoint();
        self.report_progress();
        effects.messages.append(&mut self.context.effects.messages);
        effects.jobs.append(&mut self.context.effects.jobs);
        effects.answers.append(&mut self.context.effects.answers);
        effects.reads.append(&mut self.context.effects.reads);
        effects.watches.append(&mut self.context.effects.watches);
        Ok(self.context.wake)
    }

    /// Tells the replica how long its last turn took, from the waking to the sending of its effects.
    pub fn turn_took(&mut self, took: Duration) {
        if let Phase::Running(running) = &mut self.phase {
            running.pace_meter.turn_took(took);
            running.load_meter.window.busy += took;
        }
    }

    /// Whether it keeps up in batches, and nobody is likely to wait for its next turn.
    pub fn is_patient(&self) -> bool {
        let now = self.context.now;
        matches!(&self.phase, Phase::Running(it) if !it.is_active(now) && it.impediment(now).is_none())
            && now - self.asked_at > self.context.settings.report_interval
            && self.watches.count() == 0
    }

    /// Whether nothing waits for the checkpoint under way, so that it may be stored slowly.
    pub fn checkpoint_has_time(&self) -> bool {
        matches!(&self.phase, Phase::Running(running) if running.checkpoint_has_time(&self.context))
            && !self.donor_search.has_offer(self.context.now)
    }

    /// Prepares to stop, with a last checkpoint that leaves little to replay. It executes
    /// meanwhile.
    pub fn drain(&mut self) {
        self.draining = true;
        if let Phase::Running(running) = &mut self.phase {
            running.want_checkpoint();
        }
    }

    pub fn is_drained(&self) -> bool {
        self.draining
            && !matches!(&self.phase, Phase::Running(running) if running.owes_checkpoint())
    }

    /// The hashes of the partition's state once every transaction up to `epoch` has run.
    pub fn hash_at(&self, epoch: Epoch) -> Result<Hashes, NoHash> {
        match &self.phase {
            Phase::Running(running) => running.hash_at(epoch, self.context.now),
            _ => Err(NoHash::NotServing),
        }
    }

    /// The receiver, the epoch and the size of each row set that it keeps for replay.
    pub fn kept_row_sets(&self) -> Vec<(lockstep_model::PartitionId, Epoch, usize)> {
        let Phase::Running(running) = &self.phase else { return Vec::new() };
        running.scheduler.exchange().sent_log.row_sets().collect()
    }

    /// The last epoch admitted, and its configuration.
    pub fn config(&self) -> Option<(Epoch, &std::sync::Arc<Config>)> {
        let Phase::Running(running) = &self.phase else { return None };
        Some((running.scheduler.admitted().epoch, running.scheduler.config()))
    }

    /// The last epoch admitted, its branch and its configuration, once they are known to be of the cluster's history.
    pub fn history(&self) -> Option<(Epoch, lockstep_model::log::Branch, &Config)> {
        let Phase::Running(running) = &self.phase else { return None };
        let (epoch, config) = self.config().filter(|_| running.is_checked())?;
        Some((epoch, running.branch_for_readers(), config))
    }

    /// By slot: about how many rows have been written since the checkpoint was restored, and how much work has been asked for.
    pub fn slot_loads(&mut self) -> Option<[Vec<u64>; 2]> {
        let Phase::Running(running) = &mut self.phase else { return None };
        let is_serving = running.impediment(self.context.now).is_none();
        let writes = running.scheduler.state_mut().cache.hashes.slot_sums().writes();
        let demand = running.scheduler.slot_work().by_slot[..writes.len()].to_vec();
        is_serving.then_some([writes, demand])
    }

    /// The newest epoch that has a hash, and that hash.
    pub fn newest_hash(&self) -> Result<(Epoch, Hashes), NoHash> {
        match &self.phase {
            Phase::Running(running) => running.newest_hash(self.context.now),
            _ => Err(NoHash::NotServing),
        }
    }

    /// Succeeds once the rows of a checkpoint of epoch `since` or later have been found to add up to
    /// its hash. If they do not, the job that reads them fails.
    pub fn inspect(&mut self, now: Time, since: Epoch) -> Result<(), NoHash> {
        match &mut self.phase {
            Phase::Running(running) if since <= running.scheduler.hash_history.complete() => {
                running.inspection.demand(since, now)
            }
            Phase::Running(_) => Err(NoHash::NotYet),
            _ => Err(NoHash::NotServing),
        }
    }

    /// The counters of [`Replica::status`], without the cost of the rest.
    pub fn counters(&self) -> &Counters {
        &self.context.counters
    }

    pub fn status(&self, now: Time) -> Status {
        let mut status = Status { counters: self.context.counters.clone(), ..Status::default() };
        match &self.phase {
            Phase::Restoring => status.notes.push("reading its checkpoint".into()),
            Phase::Rechecking { .. } => {
                status.notes.push("ALARM: replicas' results differed: checking its rows".into())
            }
            Phase::Mending(mending) => status.notes.push(mending.note()),
            Phase::Stateless => status.notes.push("has no state: looking for a donor".into()),
            Phase::Transferring(transfer, _) => status.notes.push(transfer.note()),
            Phase::Running(running) => {
                let (impediment, state) = (running.impediment(now), running.scheduler.state());
                status.serving = impediment.is_none() && !self.draining;
                status.complete = running.scheduler.hash_history.complete();
                status.checkpointed = running.watermark.through;
                status.time = running.scheduler.time();
                status.restartable = running.is_restartable();
                status.is_unproven = running.probation.is_some();
                status.notes.extend(running.probation.as_ref().map(|it| it.note()));
                status.open_snapshots = running.open_snapshots() as u64;
                status.watches = self.watches.count() as u64;
                status.disk_room_bytes = Some(running.disk_room_left());
                status.received = Some(running.received());
                status.lag_epochs = running.lag_epochs(now);
                status.hash_disputes = running.audit.notes().count() as u64;
                status.cache_bytes = state.cache.bytes() as u64;
                status.compiled_modules = self.context.runtime.compiled_modules() as u64;
                status.code_bytes = state.catalog.code_bytes() as u64;
                status.record_bytes = state.records.bytes() as u64;
                let receipts = state.records.receipts.totals();
                (status.receipts, status.receipt_bytes) = (receipts.count, receipts.bytes);
                status.receipts_fit_for = running.receipts_fit_for(&self.context);
                let quota_use = state.records.quota_use(&self.context.record_shares);
                let percent = quota_use.map(|(_, percent)| percent as u64).max().unwrap_or(0);
                status.record_quota_percent = percent;
                status.checkpoint_age = running.checkpoint_age(now);
                status.is_disk_full = running.is_disk_full();
                if running.disk_room_left() == 0 {
                    status.notes.push("its disk has no room for more rows".into());
                } else if !running.overdrafts.is_empty() {
                    status.notes.push("a token has used its quota of the disk for receipts".into());
                }
                status.notes.extend(
                    (percent >= self.context.tuning.executor.record_quota_warning_percent).then(
                        || {
                            format!(
                                "a token has used {percent}% of its quota of idempotency records"
                            )
                        },
                    ),
                );
                status.sent_log_bytes = running.scheduler.exchange().sent_log.bytes() as u64;
                status.inbox_bytes = running.scheduler.exchange().inbox.bytes() as u64;
                status.remnant_bytes = running.scheduler.exchange().inbox.remnant_bytes() as u64;
                status.archive_bytes = running.archive.bytes() as u64;
                status.has_foreign_rows = running.scheduler.moving().foreign != Default::default();
                status.task_bytes = running.scheduler.task_bytes() as u64;
                let (change_log, recorder) = (&running.change_log, running.scheduler.recorder());
                status.change_log_bytes = change_log.holdings.bytes;
                status.pending_entry_bytes = recorder.pending_bytes();
                status.change_gap = change_log.first_gap(recorder);
                status.retired_changes = recorder.recording.retired();
                status.is_change_gap_lasting = change_log.has_only_lasting_gaps(recorder);
                status.notes.extend(running.scheduler.move_tasks.unproven.keys().map(|id| {
                    format!(
                        "ALARM: the slots of move {id} lack their source's hash, and stay locked"
                    )
                }));
                status.notes.extend(change_log.notes(recorder));
                status.notes.extend(impediment.into_iter().chain(running.audit.notes()));
            }
        }
        status.notes.extend(self.draining.then(|| "draining: it was told to stop".into()));
        status
    }

    /// A sequencer has seen this replica's results or row sets differ from a sibling's. The fault may be in memory or
    /// in the store. So the replica stops answering, forgets what it has in memory, scrubs its store, and replays.
    fn recheck(&mut self) {
        let now = self.context.now;
        if now >= self.next_recheck
            && matches!(self.phase, Phase::Running(_) | Phase::Rechecking { scrubs: false, .. })
        {
            tracing::error!("replicas' results differed: checking the stored rows, and replaying");
            self.phase = Phase::Rechecking { since: now, has_begun: false, scrubs: true };
        }
    }

    /// Gives a sibling that mends its store the rows that this replica can read, whatever state it is in.
    fn lend(&mut self, to: NodeId, request: u64, keys: Range<Blob>) {
        let view = match &self.phase {
            Phase::Mending(mending) | Phase::Transferring(_, Some(mending)) => {
                mending.readable_rows().map(Some)
            }
            _ => Some(None),
        };
        if let Some(view) = view.filter(|_| !self.borrowers.contains(&to)) {
            self.borrowers.push(to);
            let Settings { fetch_chunk_bytes: max_bytes, hash_key, .. } = self.context.settings;
            // It reads only a snapshot, so it is not among the running jobs for which a change of phase waits.
            let work = Work::Lend(Lending { to, view, request, keys, max_bytes });
            self.context.effects.jobs.push(Job(work, hash_key));
        }
    }

    /// Looks for a donor while one is needed. A running replica keeps its state until an offer
    /// comes.
    fn search_for_donor(&mut self) -> Result<(), Fault> {
        let context = &mut self.context;
        let needed = match &self.phase {
            Phase::Running(running) => running.is_stranded(),
            Phase::Stateless => true,
            Phase::Mending(mending) => mending.wants_donor(context),
            Phase::Restoring | Phase::Transferring(..) | Phase::Rechecking { .. } => false,
        };
        if !needed {
            self.donor_search.end();
            self.seed_search = SeedSearch::default();
            return Ok(());
        }
        let too_old =
            if let Phase::Running(running) = &self.phase { running.too_old() } else { Epoch(0) };
        if !matches!(self.phase, Phase::Mending(_))
            && let Some(seed) = self.seed_search.poll(too_old, context)
        {
            context.counters.count(Event::Seeded);
            context.start(Work::StoreSeed(Box::new((seed, context.settings.clone()))));
            self.phase = Phase::Restoring;
            return Ok(());
        }
        let is_set_aside = matches!(&self.phase, Phase::Mending(it) if !it.can_be_overwritten());
        self.donor_search.poll(is_set_aside, context);
        if self.donor_search.has_offer(context.now)
            && (is_set_aside || context.running_jobs == 0)
            && let Some(offer) = self.donor_search.end()
        {
            if is_set_aside {
                return Err(Fault::Superseded(format!("{} offers a sound copy", offer.donor)));
            }
            let mending = match std::mem::replace(&mut self.phase, Phase::Stateless) {
                Phase::Mending(mending) => Some(mending),
                _ => None,
            };
            self.phase = Phase::Transferring(Box::new(Recipient::begin(offer, context)), mending);
        }
        Ok(())
    }

    /// Tells all three dispatchers what this replica would need after a restart.
    fn report_checkpoint(&mut self) {
        let context = &mut self.context;
        let (watermark, durable) = match &self.phase {
            Phase::Running(running) if !running.is_checked() => return,
            Phase::Running(running) => (&running.watermark, running.is_durable()),
            Phase::Transferring(transfer, _) => (transfer.watermark(), false),
            Phase::Restoring | Phase::Stateless | Phase::Rechecking { .. } | Phase::Mending(_) => {
                return;
            }
        };
        if self.reported.as_ref().is_none_or(|(old, at)| {
            old != watermark
                || context.now - *at >= context.tuning.executor.checkpoint_report_interval
        }) {
            let branch = match &self.phase {
                Phase::Running(running) => running.branch(),
                _ => Default::default(),
            };
            for zone in Zone::ALL {
                let dispatcher = NodeId::Sequencer(context.feeding_lane(), zone);
                let watermark = watermark.clone();
                context.send(dispatcher, Up::Checkpoint { watermark, durable, branch });
            }
            self.reported = Some((watermark.clone(), context.now));
        }
    }

    /// Tells the siblings which inputs to archive for this replica, which it has for them, and its share for records.
    fn report_progress(&mut self) {
        let context = &mut self.context;
        if context.now < context.next_progress {
            return;
        }
        context.next_progress = context.now + context.tuning.executor.hash_interval;
        let (done, archived_after) = match &mut self.phase {
            Phase::Running(running) => {
                running.trim_archive(context);
                (running.progress(), running.archived_after(context))
            }
            Phase::Transferring(transfer, _) => (transfer.watermark().clone(), None),
            Phase::Restoring | Phase::Stateless | Phase::Rechecking { .. } | Phase::Mending(_) => {
                Default::default()
            }
        };
        let is_serving = !self.draining
            && matches!(&self.phase, Phase::Running(running) if running.impediment(context.now).is_none());
        let is_active =
            matches!(&self.phase, Phase::Running(running) if running.is_active(context.now));
        for sibling in context.siblings() {
            context.send(
                sibling,
                Sibling::Progress { done: done.clone(), archived_after, is_serving, is_active },
            );
            context.send(sibling, Sibling::RecordShare(context.settings.memory.record_bytes));
        }
    }

    fn note(&mut self, result: Result<(), Fault>) {
        self.fault = self.fault.take().or(result.err());
    }
}

/// Whether the sender waits for the reply, and is likely to ask again then.
fn is_question(from: NodeId, message: &Message) -> bool {
    match message {
        Message::Sibling(it) => {
            matches!(it, Sibling::WantSlices { .. } | Sibling::WantPieces { .. })
        }
        Message::Errands(_) => matches!(from, NodeId::Replica(..)),
        Message::Relay { body, .. } => matches!(**body, Relayed::Reads { .. }),
        _ => false,
    }
}
