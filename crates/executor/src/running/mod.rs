//! A replica that has state: it takes in slices, executes them, and looks after itself.
//!
//! This is its turn, and the jobs that it starts. `messages` takes in what arrives between turns, and
//! `health` judges what it is fit for.

mod health;
mod messages;

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{
    Epoch, Event, NodeId, Pull, Time, Zone,
    message::{HealthIssue, Message, ReconQuery, Relayed, Up, Watermark},
    slice::LoanId,
    store::Fault,
};

use crate::{
    checkpoint::{Checkpoint, Summary},
    context::Context,
    job::{Product, Work},
    recon,
    repair::{Audit, Donor, Scrub},
    schedule::{Scheduler, Turn},
    state::Records,
    subscription::Subscription,
};

/// Tasks admitted, and tasks run, before the results are sent and the sockets read again.
const ADMITTED_PER_TURN: usize = 128;
const RUN_PER_TURN: usize = 256;
/// Loans wait for this many local transactions at most, to leave in one packet with their execution results.
const FEW_LOCALS: usize = 32;
/// No more is admitted while this many are unfinished.
const MAX_UNFINISHED: usize = 100_000;
const LOADS_PER_JOB: usize = 16;
/// How often to look for late row sets and stuck tasks, while there may be any.
const WATCH_INTERVAL: Duration = Duration::from_millis(15);

pub struct Running {
    pub scheduler: Scheduler,
    subscription: Subscription,
    pub audit: Audit,
    donor: Donor,
    scrub: Scrub,
    /// That of the stored checkpoint.
    pub watermark: Watermark,
    checkpointing: bool,
    next_checkpoint: Time,
    /// Set from a request for a checkpoint until that one has been started.
    checkpoint_wanted: bool,
    next_watch: Time,
    oldest_open_when_asked: Epoch,
    /// The slices up to here, and this row set, are said to be gone.
    gone_through: Epoch,
    gone_row_set: Option<LoanId>,
    /// The partition's watermark: what others need no longer keep for it.
    released: Watermark,
    /// Waiting their turn or a cold row, with the sequencer that sent each and when it came.
    recon_queries: VecDeque<(NodeId, Time, ReconQuery)>,
}

impl Running {
    pub fn new(summary: Summary, records: Records, context: &mut Context) -> Running {
        let (now, watermark) = (context.now, summary.watermark());
        context.counters.add(Event::RestoredMidEpoch, usize::from(!watermark.open.is_empty()));
        // Replicas checkpoint at different moments, so that one of the three is always undisturbed.
        let first_checkpoint = context.settings.checkpoint_interval.mul_f64(context.random.f64());
        Running {
            subscription: Subscription::new(summary.admitted, context),
            scheduler: Scheduler::restore(
                summary,
                records,
                &context.settings,
                &context.tuning,
                context.topology,
                context.random.u64(..),
                now,
            ),
            audit: Audit::new(context.siblings(), now),
            donor: Donor::default(),
            scrub: Scrub::Unneeded,
            watermark,
            checkpointing: false,
            next_checkpoint: now + first_checkpoint,
            checkpoint_wanted: false,
            next_watch: now,
            oldest_open_when_asked: Epoch(0),
            gone_through: Epoch(0),
            gone_row_set: None,
            released: Watermark::default(),
            recon_queries: VecDeque::new(),
        }
    }

    pub fn want_checkpoint(&mut self) {
        self.checkpoint_wanted = true;
    }

    pub fn received(&self) -> Epoch {
        self.subscription.received()
    }

    pub fn owes_checkpoint(&self) -> bool {
        self.checkpoint_wanted || self.checkpointing
    }

    pub fn finished(&mut self, product: Product, context: &mut Context) {
        match product {
            Product::Loaded(loaded, started, reserved_bytes) => {
                context.counters.add(Event::Loaded, loaded.len());
                self.scheduler.loaded(loaded, started, reserved_bytes);
            }
            Product::Checkpointed { checkpoint_number, watermark, offer } => {
                context.counters.count(Event::Checkpointed);
                context
                    .counters
                    .add(Event::CheckpointedMidEpoch, usize::from(!watermark.open.is_empty()));
                self.scheduler.performer.state.cache.checkpointed(checkpoint_number);
                (self.watermark, self.checkpointing) = (watermark, false);
                if let Some((summary, view)) = offer {
                    if self.scrub == Scrub::Wanted {
                        self.scrub = Scrub::Running;
                        context.start(Work::Scrub(summary.clone(), view.clone()));
                    }
                    self.donor.offer(summary, view, context);
                }
            }
            Product::Scrubbed => {
                context.counters.count(Event::Scrubbed);
                self.scrub = Scrub::Passed;
            }
            Product::Donated(to, rows) => {
                self.donor.scanned();
                context.send(to, rows);
            }
            Product::Restored(_) | Product::Patched { .. } => {
                unreachable!("not started while running")
            }
        }
    }

    /// With `winding_down`, starts no new job, so that a fetch can have the store to itself.
    pub fn poll(&mut self, winding_down: bool, context: &mut Context) -> Result<(), Fault> {
        self.execute(context);
        self.run_recon_queries(context);
        self.send_results(context);
        self.ask_for_row_sets(context);
        self.watch(context);
        self.subscription.poll(self.admitted(), context);

        let hash_history = &self.scheduler.hash_history;
        while let Some((from, (epoch, theirs))) =
            self.audit.take_comparable(hash_history.complete())
        {
            self.audit.compare(from, epoch, theirs, hash_history.hash_at(epoch), context)?;
        }
        self.audit.poll(hash_history.complete(), hash_history.complete_hash(), context);

        if !winding_down {
            self.start_loads(context);
            self.start_checkpoint(context);
        }
        self.scheduler.evict(&mut context.counters);
        Ok(())
    }

    fn admitted(&self) -> Epoch {
        self.scheduler.admitted().epoch
    }

    fn has_room(&self) -> bool {
        self.scheduler.unfinished() < MAX_UNFINISHED && self.scheduler.can_queue()
    }

    /// New slices come before queued tasks, so that the queue of a hot key delays no other key.
    /// But not if the queues are crowded: most new tasks would only join them, and cost more there.
    fn execute(&mut self, context: &mut Context) {
        let Context { now, runtime, counters, .. } = context;
        let replaying = !self.subscription.is_current(self.admitted(), *now);
        let turn = &mut Turn { now: *now, replaying, runtime: &mut **runtime, counters };
        self.scheduler.stopwatch().now = *now;
        let mut admitted = 0;
        while admitted < ADMITTED_PER_TURN
            && self.has_room()
            && self.scheduler.can_run()
            && !self.scheduler.is_crowded()
        {
            let left = self.scheduler.locals_left();
            if left > FEW_LOCALS && !self.scheduler.performer.outgoing.row_sets.is_empty() {
                break;
            } else if left > 0 {
                admitted += self.scheduler.admit_locals(ADMITTED_PER_TURN, turn);
            } else if let Some(feed) = self.subscription.pop() {
                admitted += self.scheduler.admit(&feed, turn);
            } else {
                break;
            }
        }
        let has_more = self.subscription.has_backlog() || self.scheduler.locals_left() > 0;
        let max = match (replaying, has_more) {
            // A replay must not admit faster than it finishes.
            (true, _) => RUN_PER_TURN.max(2 * admitted),
            // Another partition may be idle until this turn's row sets reach it.
            (false, true) => RUN_PER_TURN / 4,
            (false, false) => RUN_PER_TURN,
        };
        self.scheduler.run_ready(max, turn);
        if self.scheduler.has_ready() || (has_more && self.has_room()) {
            context.wake_by(context.now);
        }
    }

    fn run_recon_queries(&mut self, context: &mut Context) {
        for (to, came, mut recon_query) in std::mem::take(&mut self.recon_queries) {
            if context.now - came > ReconQuery::TIMEOUT {
                continue;
            }
            let (topology, partition) = (context.topology, context.partition);
            let performer = &mut self.scheduler.performer;
            if performer.outgoing.is_due() {
                context.wake_by(context.now);
                self.recon_queries.push_back((to, came, recon_query));
                continue;
            }
            let state = &mut performer.state;
            match recon::advance(
                &mut recon_query,
                state,
                topology,
                partition,
                &mut *context.runtime,
            ) {
                Ok(()) => {
                    performer.outgoing.charge(recon_query.allowance.raised_by(2));
                    self.relay(to, to.zone(), Relayed::ReconQuery(recon_query), context);
                }
                Err(loads) => {
                    self.scheduler.request(loads, None);
                    self.recon_queries.push_back((to, came, recon_query));
                }
            }
        }
    }

    fn send_results(&mut self, context: &mut Context) {
        let outgoing = std::mem::take(&mut self.scheduler.performer.outgoing);
        if self.audit.is_mute(context.now) {
            return;
        }
        let dispatcher = self.subscription.dispatcher();
        if !outgoing.row_sets.is_empty() {
            let row_sets =
                outgoing.row_sets.into_iter().map(|(to, row_sets)| (to, row_sets.into()));
            context.send(dispatcher, Message::RowSets(row_sets.collect()));
        }
        for (origin, exec_results) in outgoing.exec_results {
            context.send(
                dispatcher,
                Message::ExecResults { origin, exec_results: exec_results.into() },
            );
        }
    }

    /// A replay that has used up its row sets asks for more at once. If it waited for the next look,
    /// one with little room for tasks or row sets could be slower than the cluster, and never end.
    fn ask_for_row_sets(&mut self, context: &mut Context) {
        let (now, oldest_open) = (context.now, self.scheduler.hash_history.complete().next());
        let is_starved = oldest_open > self.oldest_open_when_asked
            && !self.scheduler.has_ready()
            && !self.subscription.is_current(self.admitted(), now);
        if now < self.next_watch && !is_starved {
            return;
        }
        self.oldest_open_when_asked = oldest_open;
        let overdue = self.scheduler.performer.inbox.take_overdue(oldest_open, now);
        for ((from, attempt, offset), wanted) in overdue {
            let (zone, via) = (
                context.me.zone().plus(attempt),
                context.me.zone().plus(attempt + attempt / Pull::ROUND),
            );
            context.counters.add(Event::RowSetsWanted, wanted.len());
            let request = Relayed::WantRowSets { wanted, offset };
            self.relay(NodeId::Replica(from, zone), via, request, context);
        }
    }

    /// Reports health issue, and drops what has expired.
    fn watch(&mut self, context: &mut Context) {
        let now = context.now;
        if now >= self.next_watch {
            self.next_watch = now + WATCH_INTERVAL;
            let health_issue = self.health_issue(context);
            if let Some(cycle) = self
                .scheduler
                .cycles
                .take(now)
                .filter(|_| health_issue != Some(HealthIssue::Unavailable))
            {
                context.send(self.subscription.dispatcher(), Up::Cycle(cycle));
            }
            self.subscription.set_health_issue(health_issue);
            self.scheduler.expire(&mut context.counters);
            self.scheduler.performer.inbox.renewals.forget_old(now);
            self.donor.forget_abandoned(now);
        }
        if self.scheduler.unfinished() > 0 || self.subscription.is_troubled() {
            context.wake_by(self.next_watch);
        }
    }

    fn start_loads(&mut self, context: &mut Context) {
        if let Some((loads, started)) = self.scheduler.take_loads() {
            loads
                .chunks(LOADS_PER_JOB)
                .for_each(|loads| context.start(Work::Load(loads.to_vec(), started)));
        }
    }

    fn start_checkpoint(&mut self, context: &mut Context) {
        if self.checkpointing {
            return;
        }
        let (settings, cache) = (&context.settings, &self.scheduler.performer.state.cache);
        // Written rows cannot be evicted, so a small cache needs them stored sooner.
        let max_bytes = settings.memory.checkpoint_bytes.min(settings.memory.cache_bytes / 8);
        // Lenders, sequencers and this replica each hold a copy of something until it is stored.
        let performer = &self.scheduler.performer;
        let copied_bytes = [
            performer.inbox.used_bytes,
            self.scheduler.slice_bytes,
            performer.state.records.unstored_bytes(),
        ];
        // Siblings write the same, and would otherwise all get there at the same moment.
        let staggered = |bytes: usize| bytes / 16 * [16, 13, 10][context.me.zone().index()];
        if std::mem::take(&mut self.checkpoint_wanted)
            || context.now >= self.next_checkpoint
            || cache.write_buffer_bytes() > staggered(max_bytes)
            || copied_bytes
                .into_iter()
                .any(|bytes| bytes > staggered(settings.memory.checkpoint_bytes))
            || self.donor.needs_checkpoint()
            || self.scrub == Scrub::Wanted
        {
            self.next_checkpoint = context.now + settings.checkpoint_interval;
            self.checkpointing = true;
            let checkpoint = Box::new(Checkpoint::take(&mut self.scheduler));
            let offer = self.donor.checkpointing() || self.scrub == Scrub::Wanted;
            context.start(Work::Checkpoint { checkpoint, offer });
        }
        context.wake_by(self.next_checkpoint);
    }

    fn relay(&self, to: NodeId, via: Zone, body: Relayed, context: &mut Context) {
        let from = context.me;
        context.send(
            self.subscription.dispatcher(),
            Message::Relay { from, to, via, body: Box::new(body) },
        );
    }
}
