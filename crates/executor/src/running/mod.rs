//! A replica that has state: it takes in slices, executes them, and looks after itself.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{
    Epoch, Event, NodeId, StateHash, Time, Zone,
    message::{Down, Mark, Message, Relayed, Scout, Sibling, Trouble, Up},
    slice::ParcelId,
    store::Fault,
};

use crate::{
    checkpoint::{Checkpoint, Summary},
    intake::Intake,
    job::{Product, Work},
    repair::{Audit, Donor, Scrub},
    replica::Context,
    schedule::{NoHash, Scheduler},
    scout,
    state::Records,
};

/// Tasks admitted, and tasks run, before the results are sent and the sockets read again.
const TASKS_PER_TURN: usize = 256;
/// No more is admitted while this many are unfinished.
const MOST_UNFINISHED: usize = 100_000;
const LOADS_PER_JOB: usize = 16;
const MOST_SCOUTS: usize = 1024;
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
    /// The slices up to here, and this parcel, are said to be gone.
    gone_through: Epoch,
    gone_parcel: Option<ParcelId>,
    /// The partition's mark: what others need no longer keep for it.
    released: Mark,
    /// Waiting their turn or a cold row, with the sequencer that sent each.
    scouts: VecDeque<(NodeId, Scout)>,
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
            gone_through: Epoch(0),
            gone_parcel: None,
            released: Mark::default(),
            scouts: VecDeque::new(),
        }
    }

    /// Whether it still lacks something that is gone. Only then may a fetch overwrite its
    /// checkpoint, which could otherwise be one of the two that the partition's mark rests on.
    pub fn is_stranded(&self) -> bool {
        self.intake.received() < self.gone_through
            || self.gone_parcel.is_some_and(|id| self.scheduler.performer.inbox.awaits(id))
    }

    pub fn want_checkpoint(&mut self) {
        self.checkpoint_wanted = true;
    }

    pub fn owes_checkpoint(&self) -> bool {
        self.checkpoint_wanted || self.checkpointing
    }

    pub fn lag_epochs(&self, now: Time) -> u64 {
        let unfinished = self.admitted().0 - self.scheduler.ledger.complete().0.0;
        unfinished + self.intake.lag(self.admitted(), now).unwrap_or(0)
    }

    /// A hash from an old disk is true of its epoch, but would pass for the partition's newest.
    pub fn hash_at(&self, epoch: Epoch, now: Time) -> Result<StateHash, NoHash> {
        if !self.has_caught_up() || self.audit.is_mute(now) {
            return Err(NoHash::NotServing);
        }
        self.scheduler.ledger.hash_at(epoch)
    }

    fn has_caught_up(&self) -> bool {
        self.intake.has_caught_up(self.scheduler.ledger.complete().0)
    }

    /// Whether it still needs something that others are free to drop. It may yet get it, but a copy
    /// of its state might never catch up.
    fn is_left_behind(&self) -> bool {
        let mut open = self.scheduler.ledger.sums().open();
        self.admitted() < self.released.through
            || open.any(|(epoch, _)| self.released.covers(epoch))
    }

    /// Why it is not serving, if it is not.
    pub fn impediment(&self, now: Time) -> Option<String> {
        let (admitted, unfinished) = (self.admitted(), self.scheduler.unfinished());
        match self.intake.lag(admitted, now) {
            _ if self.audit.is_mute(now) => Some("mute until its hash is confirmed".into()),
            _ if self.is_stranded() => Some("too far behind to replay: looking for a donor".into()),
            None => Some("no feeder is in touch".into()),
            Some(lag) if !self.intake.is_current(admitted, now) => {
                Some(format!("replaying: {lag} epochs behind"))
            }
            Some(_) if self.is_left_behind() => Some("left behind by its siblings".into()),
            Some(_) if unfinished >= MOST_UNFINISHED / 4 || !self.has_caught_up() => {
                Some(format!("catching up: {unfinished} tasks are waiting"))
            }
            Some(_) => None,
        }
    }

    pub fn receive(
        &mut self,
        from: NodeId,
        message: Message,
        context: &mut Context,
    ) -> Result<(), Fault> {
        let now = context.now;
        match message {
            Message::Down(Down::Feed(feed)) => self.intake.receive(from.zone(), feed, now),
            Message::Down(Down::Marks(marks)) => {
                self.scheduler.performer.kept.trim(&marks);
                if let Some(own) = marks.get(context.partition.index()) {
                    self.released = self.released.union(own);
                }
            }
            Message::Down(Down::Gone(through)) if self.intake.received() < through => {
                context.counters.count(Event::SlicesGone);
                self.gone_through = through;
            }
            Message::Down(Down::Forked) => {
                return Err(Fault::Fork(format!("{from} has another history than this replica")));
            }
            Message::Parcels(parcels) => {
                parcels.iter().for_each(|(_, parcels)| self.scheduler.receive_parcels(parcels));
            }
            Message::Relay { from, via, body, .. } => {
                self.receive_relayed(from, via, *body, context)
            }
            Message::Sibling(Sibling::Hash(epoch, hash)) => {
                let mine = self.scheduler.ledger.hash_at(epoch);
                self.audit.compare(from, (epoch, hash), mine, context)?;
            }
            Message::Sibling(Sibling::WantHash(epoch)) => {
                if let Ok(hash) = self.scheduler.ledger.hash_at(epoch) {
                    context.send(from, Sibling::Hash(epoch, hash));
                }
            }
            Message::Sibling(Sibling::WantState { session }) => {
                self.suspect_disk(from, session, now);
                let in_touch = self.intake.lag(self.admitted(), now).is_some();
                if in_touch
                    && !self.audit.is_mute(now)
                    && !self.is_stranded()
                    && !self.is_left_behind()
                {
                    self.donor.want_state(from, session, context);
                }
            }
            Message::Sibling(Sibling::WantRows { session, from: start, to, have }) => {
                self.donor.want_rows((from, session), (start, to), have, context);
            }
            _ => {}
        }
        Ok(())
    }

    /// A sibling wants state. If this replica is mute, or the sibling's last fetch came to nothing,
    /// the fault may be in this one's disk.
    fn suspect_disk(&mut self, from: NodeId, session: u64, now: Time) {
        let suspect = self.audit.is_mute(now) || self.donor.has_served_before(from, session);
        match self.scrub {
            Scrub::Unneeded if suspect => self.scrub = Scrub::Wanted,
            Scrub::Passed if !suspect => self.scrub = Scrub::Unneeded,
            // The sibling has given up the state that it was arguing from.
            Scrub::Passed => self.audit.drop_dispute(from),
            _ => {}
        }
    }

    fn receive_relayed(&mut self, from: NodeId, via: Zone, body: Relayed, context: &mut Context) {
        match (body, from) {
            (Relayed::Parcels { parcels, gone }, _) => {
                self.scheduler.receive_parcels(&parcels);
                if gone.is_some_and(|id| self.scheduler.performer.inbox.awaits(id)) {
                    context.counters.count(Event::ParcelsGone);
                    self.gone_parcel = gone;
                }
            }
            _ if self.audit.is_mute(context.now) => {}
            (Relayed::WantParcels(wanted), NodeId::Replica(partition, _)) => {
                let (parcels, gone) = self.scheduler.performer.kept.find(partition, &wanted);
                if gone.is_some() || !parcels.is_empty() {
                    context.counters.count(Event::ParcelsResent);
                    self.relay(
                        from,
                        via,
                        Relayed::Parcels { parcels: parcels.into(), gone },
                        context,
                    );
                }
            }
            (Relayed::Scout(scout), _) => {
                if self.intake.is_current(self.admitted(), context.now)
                    && self.scouts.len() < MOST_SCOUTS
                {
                    self.scouts.push_back((from, scout));
                }
            }
            (Relayed::WantParcels(_), NodeId::Sequencer(..)) => {}
        }
    }

    pub fn finished(&mut self, product: Product, context: &mut Context) {
        match product {
            Product::Loaded(loaded, started) => {
                context.counters.add(Event::Loaded, loaded.len());
                loaded.into_iter().for_each(|loaded| self.scheduler.loaded(loaded, started));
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
        self.watch(context);
        self.intake.poll(self.admitted(), context);

        let complete = self.scheduler.ledger.complete();
        while let Some((from, theirs)) = self.audit.take_comparable(complete.0) {
            self.audit.compare(from, theirs, self.scheduler.ledger.hash_at(theirs.0), context)?;
        }
        self.audit.poll(complete, context);

        if !winding_down {
            self.start_loads(context);
            self.start_checkpoint(context);
        }
        self.scheduler.evict(context.settings.cache_bytes, &mut context.counters);
        Ok(())
    }

    fn admitted(&self) -> Epoch {
        self.scheduler.admitted().epoch
    }

    fn has_room(&self) -> bool {
        self.scheduler.unfinished() < MOST_UNFINISHED && self.scheduler.has_room()
    }

    /// New slices come before queued tasks, so that the queue of a hot key delays no other key.
    fn execute(&mut self, context: &mut Context) {
        let mut admitted = 0;
        while admitted < TASKS_PER_TURN && self.has_room() {
            let Some(feed) = self.intake.pop() else { break };
            let replaying = !self.intake.is_current(feed.after, context.now);
            let Context { now, runtime, counters, .. } = context;
            admitted += self.scheduler.admit(&feed, *now, replaying, &mut **runtime, counters);
        }
        // A replay must not admit faster than it finishes. Otherwise short turns matter more.
        let replaying = !self.intake.is_current(self.admitted(), context.now);
        let most = if replaying { TASKS_PER_TURN.max(2 * admitted) } else { TASKS_PER_TURN };
        self.scheduler.run_ready(most, context.now, &mut *context.runtime, &mut context.counters);
        if self.scheduler.has_ready() || (self.intake.has_backlog() && self.has_room()) {
            context.wake_by(context.now);
        }
    }

    fn run_scouts(&mut self, context: &mut Context) {
        for (to, mut scout) in std::mem::take(&mut self.scouts) {
            let (state, place) =
                (&mut self.scheduler.performer.state, (context.topology, context.partition));
            match scout::advance(&mut scout, state, place, &mut *context.runtime) {
                Ok(()) => self.relay(to, to.zone(), Relayed::Scout(scout), context),
                Err(load) => {
                    self.scheduler.request(load);
                    self.scouts.push_back((to, scout));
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

    /// Asks for late parcels, reports trouble, and drops what has expired.
    fn watch(&mut self, context: &mut Context) {
        let now = context.now;
        if now >= self.next_watch {
            self.next_watch = now + WATCH_INTERVAL;
            for ((from, attempt), wanted) in self.scheduler.performer.inbox.take_overdue(now) {
                let (zone, via) = (
                    context.me.zone().plus(attempt),
                    context.me.zone().plus(attempt + attempt / 3),
                );
                context.counters.add(Event::ParcelsWanted, wanted.len());
                self.relay(NodeId::Replica(from, zone), via, Relayed::WantParcels(wanted), context);
            }

            let full =
                self.scheduler.performer.state.records.bytes() > context.settings.record_bytes;
            let trouble =
                if full || self.audit.is_mute(now) || !self.intake.is_current(self.admitted(), now)
                {
                    Some(Trouble::Unavailable)
                } else {
                    Some(self.scheduler.stuck_tags(now))
                        .filter(|tags| !tags.is_empty())
                        .map(Trouble::Stuck)
                };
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
        let most_bytes = settings.checkpoint_bytes.min(settings.cache_bytes / 8);
        // Siblings write the same, and would otherwise all get there at the same moment.
        let most_bytes = most_bytes / 16 * [16, 13, 10][context.me.zone().index()];
        if std::mem::take(&mut self.checkpoint_wanted)
            || context.now >= self.next_checkpoint
            || cache.journal_bytes() > most_bytes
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
