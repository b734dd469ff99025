//! A replica that has state: it takes in slices, executes them, and looks after itself.
//!
//! This is its turn, and the jobs that it starts. `messages` takes in what arrives between turns, and
//! `health` judges what it is fit for.

mod health;
mod messages;

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{
    Epoch, Event, NodeId, Time, Zone,
    message::{Mark, Message, Relayed, Scout, Trouble, Up},
    slice::ParcelId,
    store::Fault,
};

use crate::{
    checkpoint::{Checkpoint, Summary},
    context::Context,
    intake::Intake,
    job::{Product, Work},
    repair::{Audit, Donor, Scrub},
    schedule::{Scheduler, Turn},
    scout,
    state::Records,
};

/// Tasks admitted, and tasks run, before the results are sent and the sockets read again.
const ADMITTED_PER_TURN: usize = 128;
const RUN_PER_TURN: usize = 256;
/// Loans wait for this many local transactions at most, to leave in one packet with their verdicts.
const FEW_LOCALS: usize = 32;
/// No more is admitted while this many are unfinished.
const MOST_UNFINISHED: usize = 100_000;
const LOADS_PER_JOB: usize = 16;
/// How often to look for late parcels and stuck tasks, while there may be any.
const WATCH_INTERVAL: Duration = Duration::from_millis(15);

pub struct Running {
    pub scheduler: Scheduler,
    intake: Intake,
    pub audit: Audit,
    donor: Donor,
    scrub: Scrub,
    /// That of the stored checkpoint.
    pub mark: Mark,
    checkpointing: bool,
    next_checkpoint: Time,
    /// Set from a request for a checkpoint until that one has been started.
    checkpoint_wanted: bool,
    next_watch: Time,
    oldest_open_when_asked: Epoch,
    /// The slices up to here, and this parcel, are said to be gone.
    gone_through: Epoch,
    gone_parcel: Option<ParcelId>,
    /// The partition's mark: what others need no longer keep for it.
    released: Mark,
    /// Waiting their turn or a cold row, with the sequencer that sent each and when it came.
    scouts: VecDeque<(NodeId, Time, Scout)>,
}

impl Running {
    pub fn new(summary: Summary, records: Records, context: &mut Context) -> Running {
        let (now, mark) = (context.now, summary.mark());
        context.counters.add(Event::RestoredMidEpoch, usize::from(!mark.open.is_empty()));
        // Replicas checkpoint at different moments, so that one of the three is always undisturbed.
        let first_checkpoint = context.settings.checkpoint_interval.mul_f64(context.random.f64());
        Running {
            intake: Intake::new(context.feeding_lane(), context.me.zone(), summary.admitted, now),
            scheduler: Scheduler::restore(
                summary,
                records,
                &context.settings,
                context.topology,
                context.random.u64(..),
                now,
            ),
            audit: Audit::new(context.siblings(), now),
            donor: Donor::default(),
            scrub: Scrub::Unneeded,
            mark,
            checkpointing: false,
            next_checkpoint: now + first_checkpoint,
            checkpoint_wanted: false,
            next_watch: now,
            oldest_open_when_asked: Epoch(0),
            gone_through: Epoch(0),
            gone_parcel: None,
            released: Mark::default(),
            scouts: VecDeque::new(),
        }
    }

    pub fn want_checkpoint(&mut self) {
        self.checkpoint_wanted = true;
    }

    pub fn received(&self) -> Epoch {
        self.intake.received()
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
            Product::Checkpointed { generation, mark, offer } => {
                context.counters.count(Event::Checkpointed);
                context
                    .counters
                    .add(Event::CheckpointedMidEpoch, usize::from(!mark.open.is_empty()));
                self.scheduler.performer.state.cache.checkpointed(generation);
                (self.mark, self.checkpointing) = (mark, false);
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
        self.run_scouts(context);
        self.send_results(context);
        self.ask_for_parcels(context);
        self.watch(context);
        self.intake.poll(self.admitted(), context);

        let ledger = &self.scheduler.ledger;
        while let Some((from, (epoch, theirs))) = self.audit.take_comparable(ledger.complete()) {
            self.audit.compare(from, epoch, theirs, ledger.hash_at(epoch), context)?;
        }
        self.audit.poll(ledger.complete(), ledger.complete_hash(), context);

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
        self.scheduler.unfinished() < MOST_UNFINISHED && self.scheduler.can_queue()
    }

    /// New slices come before queued tasks, so that the queue of a hot key delays no other key.
    /// But not if the queues are crowded: most new tasks would only join them, and cost more there.
    fn execute(&mut self, context: &mut Context) {
        let Context { now, runtime, counters, .. } = context;
        let replaying = !self.intake.is_current(self.admitted(), *now);
        let turn = &mut Turn { now: *now, replaying, runtime: &mut **runtime, counters };
        let mut admitted = 0;
        while admitted < ADMITTED_PER_TURN
            && self.has_room()
            && self.scheduler.can_run()
            && !self.scheduler.is_crowded()
        {
            let left = self.scheduler.locals_left();
            if left > FEW_LOCALS && !self.scheduler.performer.outgoing.parcels.is_empty() {
                break;
            } else if left > 0 {
                admitted += self.scheduler.admit_locals(ADMITTED_PER_TURN, turn);
            } else if let Some(feed) = self.intake.pop() {
                admitted += self.scheduler.admit(&feed, turn);
            } else {
                break;
            }
        }
        let has_more = self.intake.has_backlog() || self.scheduler.locals_left() > 0;
        let most = match (replaying, has_more) {
            // A replay must not admit faster than it finishes.
            (true, _) => RUN_PER_TURN.max(2 * admitted),
            // Another partition may be idle until this turn's parcels reach it.
            (false, true) => RUN_PER_TURN / 4,
            (false, false) => RUN_PER_TURN,
        };
        self.scheduler.run_ready(most, turn);
        if self.scheduler.has_ready() || (has_more && self.has_room()) {
            context.wake_by(context.now);
        }
    }

    fn run_scouts(&mut self, context: &mut Context) {
        for (to, came, mut scout) in std::mem::take(&mut self.scouts) {
            if context.now - came > Scout::PATIENCE {
                continue;
            }
            let (topology, partition) = (context.topology, context.partition);
            let performer = &mut self.scheduler.performer;
            if performer.outgoing.is_due() {
                context.wake_by(context.now);
                self.scouts.push_back((to, came, scout));
                continue;
            }
            let state = &mut performer.state;
            match scout::advance(&mut scout, state, topology, partition, &mut *context.runtime) {
                Ok(()) => {
                    performer.outgoing.charge(scout.allowance.raised_by(2));
                    self.relay(to, to.zone(), Relayed::Scout(scout), context);
                }
                Err(loads) => {
                    self.scheduler.request(loads, None);
                    self.scouts.push_back((to, came, scout));
                }
            }
        }
    }

    fn send_results(&mut self, context: &mut Context) {
        let outgoing = std::mem::take(&mut self.scheduler.performer.outgoing);
        if self.audit.is_mute(context.now) {
            return;
        }
        let feeder = self.intake.feeder();
        if !outgoing.parcels.is_empty() {
            let parcels = outgoing.parcels.into_iter().map(|(to, parcels)| (to, parcels.into()));
            context.send(feeder, Message::Parcels(parcels.collect()));
        }
        for (origin, verdicts) in outgoing.verdicts {
            context.send(feeder, Message::Verdicts { origin, verdicts: verdicts.into() });
        }
    }

    /// A replay that has used up its parcels asks for more at once. If it waited for the next look,
    /// one with little room for tasks or parcels could be slower than the cluster, and never end.
    fn ask_for_parcels(&mut self, context: &mut Context) {
        let (now, oldest_open) = (context.now, self.scheduler.ledger.complete().next());
        let is_starved = oldest_open > self.oldest_open_when_asked
            && !self.scheduler.has_ready()
            && !self.intake.is_current(self.admitted(), now);
        if now < self.next_watch && !is_starved {
            return;
        }
        self.oldest_open_when_asked = oldest_open;
        let overdue = self.scheduler.performer.inbox.take_overdue(oldest_open, now);
        for ((from, attempt, offset), wanted) in overdue {
            let (zone, via) =
                (context.me.zone().plus(attempt), context.me.zone().plus(attempt + attempt / 3));
            context.counters.add(Event::ParcelsWanted, wanted.len());
            let request = Relayed::WantParcels { wanted, offset };
            self.relay(NodeId::Replica(from, zone), via, request, context);
        }
    }

    /// Reports trouble, and drops what has expired.
    fn watch(&mut self, context: &mut Context) {
        let now = context.now;
        if now >= self.next_watch {
            self.next_watch = now + WATCH_INTERVAL;
            let trouble = self.trouble(context);
            if let Some(cycle) =
                self.scheduler.cycles.take(now).filter(|_| trouble != Some(Trouble::Unavailable))
            {
                context.send(self.intake.feeder(), Up::Cycle(cycle));
            }
            self.intake.set_trouble(trouble);
            self.scheduler.expire(&mut context.counters);
            self.scheduler.performer.inbox.renewals.forget_old(now);
            self.donor.forget_abandoned(now);
        }
        if self.scheduler.unfinished() > 0 || self.intake.is_troubled() {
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
        let most_bytes = settings.memory.checkpoint_bytes.min(settings.memory.cache_bytes / 8);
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
            || cache.journal_bytes() > staggered(most_bytes)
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
        context.send(self.intake.feeder(), Message::Relay { from, to, via, body: Box::new(body) });
    }
}
