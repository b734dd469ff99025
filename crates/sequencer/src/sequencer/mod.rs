//! One sequencer: its parts, and the routing of messages among them.
//!
//! The parts are written as if each ran on its own machine. The gateway sends a batch to the lane's
//! leader by message even when that leader is this sequencer, and the message comes back through a
//! loopback queue. So there is one code path, and [`Sequencer::poll`] takes *turns* until the queue
//! is empty. In a turn each part acts once, in the order in which a request passes through them.
//!
//! Invariant: every submission gets exactly one answer, and is pending in the gateway until then.

mod broadcast;
mod handover;
mod receive;
mod status;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lockstep_model::{
    Config, Epoch, Event, LaneId, LogTime, NodeId, PartitionId, Placement, Settings, Time,
    Topology,
    log::{Batch, EpochRecord},
    message::{HealthIssue, Order, Standing},
    store::{Fault, LogId, Promises},
};

use crate::{
    Boot, Effects,
    aftermath::Aftermath,
    assemble::{Assembled, Assembler, Done},
    catch_up::CatchUp,
    context::Context,
    deputy::Deputy,
    dispatch::{Dispatcher, Router},
    epochs::{Chain, ConfigChanges, Echoes, EpochMember, SteadyClock},
    gateway::{Flood, FloodRoom, Gates, Gateway, Leader, Outlook, Reads, Submission, SubmissionId},
    lane::Lane,
    path::{Diversion, Role, Speed, Strain, Syncs},
    recovery::{EpochLogEvidence, SequencerEvidence, Voucher},
    stand_in::{self, StandIn},
    timers::Timers,
};

pub struct Sequencer {
    context: Context,
    gateway: Gateway,
    gates: Gates,
    reads: Reads,
    lane: Lane,
    epoch_member: Option<EpochMember>,
    chain: Chain,
    config_changes: ConfigChanges,
    assembler: Assembler,
    dispatcher: Dispatcher,
    /// One for each ward.
    deputies: Vec<Deputy>,
    stand_ins: Vec<StandIn>,
    router: Router,
    speed: Speed,
    strain: Strain,
    diversion: Diversion,
    syncs: Syncs,
    timers: Timers,
    pub steady_clock: SteadyClock,
    echoes: Echoes,
    /// Epochs whose slices are on their way. Looking for contention in them waits for the next poll,
    /// so that it does not delay those.
    unobserved: Vec<(LogTime, Vec<Batch>)>,
    /// Submissions whose answer has not been handed to the driver yet.
    unanswered: usize,
    next_broadcast: Time,
    next_health_issue_check: Time,
    /// What the last status broadcast said.
    health_issues: Vec<(PartitionId, HealthIssue)>,
    standing: Standing,
    /// Whether a status broadcast has come since the sources were last chosen.
    has_new_standing: bool,
    /// By lane: the most of the log that its partitions are known to have released.
    releasable: Vec<Epoch>,
    /// Each sequencer's share for the log, as last heard. All keep to the smallest, since one must hold
    /// whatever its leader and its wards accept.
    log_shares: BTreeMap<NodeId, usize>,
    /// When this sequencer had last assembled the newest epoch that its role allows, or when it started.
    level_at: Time,
    /// Until then, its latency may still show a flood that it has refused.
    overloaded_until: Time,
    catch_up: CatchUp,
    /// Once it is draining: when it leaves the epoch log at the latest.
    leave_at: Option<Time>,
}

impl Sequencer {
    pub fn new(me: NodeId, topology: Topology, settings: Settings, boot: Boot, now: Time) -> Self {
        let log_shares = BTreeMap::from([(me, settings.memory.log_bytes)]);
        let mut context = Context::new(me, topology, settings, boot.seed, now);
        context.provenance = boot.provenance;
        let mut lane = Lane::new(boot.lane_log, &mut context);
        lane.group.recall(boot.promised.lane, &mut context);
        let mut epoch_member = EpochMember::new(boot.epoch_log, &context);
        if let Some(epoch_member) = &mut epoch_member {
            epoch_member.group.recall(boot.promised.epochs, &mut context);
            epoch_member.group.resume_custody(boot.promised.kept);
        }
        let wards = topology.wards_of(context.lane).zip(LogId::WARDS).zip(boot.ward_logs);
        let deputies = wards.map(|((ward, log), stored)| Deputy::new(ward, log, stored)).collect();
        // Replicas have `max_pause` to restart, and the backlog as long again.
        Sequencer {
            gateway: Gateway::new(&context),
            gates: Gates::default(),
            reads: Reads::default(),
            lane,
            epoch_member,
            chain: Chain::new(&context),
            config_changes: ConfigChanges::default(),
            assembler: Assembler::new(context.lane, &context),
            dispatcher: Dispatcher::new(context.lane, &context),
            deputies,
            stand_ins: Vec::new(),
            router: Router::new(&context),
            speed: Speed::new(now),
            strain: Strain::new(context.settings.epoch_interval, now),
            diversion: Diversion::default(),
            syncs: Syncs::default(),
            timers: Timers::default(),
            steady_clock: SteadyClock::default(),
            echoes: Echoes::default(),
            unobserved: Vec::new(),
            unanswered: 0,
            next_broadcast: now,
            next_health_issue_check: now,
            health_issues: Vec::new(),
            standing: Standing::default(),
            has_new_standing: false,
            releasable: vec![Epoch(0); topology.lanes.into()],
            log_shares,
            level_at: now,
            overloaded_until: Time::default(),
            catch_up: CatchUp::default(),
            leave_at: None,
            context,
        }
    }

    /// `waited` is how long the driver may have left it unread.
    #[inline]
    pub fn submit(
        &mut self,
        now: Time,
        submission_id: SubmissionId,
        submission: Submission,
        waited: Duration,
    ) {
        self.context.now = now;
        self.unanswered += 1;
        if self.reads.can_take(&submission, &self.context) && !self.gateway.draining {
            return self.reads.take(submission_id, submission, waited);
        }
        self.gateway.submit(
            submission_id,
            submission,
            waited,
            self.chain.head().time,
            &mut self.context,
        );
    }

    /// The driver calls this before each poll, with the milliseconds since 1970 in UTC, and since the machine booted.
    pub fn set_wall_clock(&mut self, wall_ms: u64, uptime_ms: u64) {
        self.context.wall = self.steady_clock.read(wall_ms, uptime_ms, self.chain.head().wall_ms);
    }

    /// The configuration in force, if epochs are arriving.
    pub fn config(&self, now: Time) -> Option<&Arc<Config>> {
        self.chain.config_of(self.chain.head()).filter(|_| self.chain.is_in_touch(now))
    }

    /// Proposes the next version of the configuration. Returns the nonce under which the answer will come.
    pub fn configure(&mut self, now: Time, config: Config) -> u64 {
        self.context.now = now;
        self.config_changes.propose(config, &self.chain, &mut self.context)
    }

    /// For each of `logs`, its oldest outstanding write is now durable.
    pub fn synced(&mut self, now: Time, logs: &[LogId]) {
        self.context.now = now;
        let mut is_timed = false;
        for &log in logs {
            let unsynced = &mut self.context.unsynced;
            let oldest = unsynced.iter().position(|(it, _)| *it == log);
            let (_, began) =
                oldest.and_then(|it| unsynced.remove(it)).expect("a write was outstanding");
            // A lane that is diverted writes little, and its members' figures must not go stale.
            let stands_in = LogId::WARDS.contains(&log)
                && self.speed.lacks_syncs(now, &self.context.tuning.path);
            if (log == LogId::Lane || stands_in) && !std::mem::replace(&mut is_timed, true) {
                self.speed.synced(now - began, now);
            }
            let group = match log {
                LogId::Lane => &mut self.lane.group,
                LogId::Epochs => {
                    &mut self.epoch_member.as_mut().expect("only members write it").group
                }
                LogId::FirstWard | LogId::SecondWard => continue,
            };
            group.synced(&mut self.context);
        }
    }

    /// The driver had nothing to do until the deadline that the last poll gave, and woke this much later.
    pub fn overslept(&mut self, late: Duration) {
        self.speed.overslept(late);
    }

    /// The driver was busy for this long with its last turn, from reading the messages to sending the answers.
    pub fn turn_took(&mut self, took: Duration) {
        self.strain.turn_took(took);
    }

    pub fn finished(&mut self, done: Done) {
        self.assembler.finished(done);
    }

    /// Adds to `effects` what is to be done, and returns when to poll again at the latest.
    pub fn poll(&mut self, now: Time, effects: &mut Effects) -> Result<Time, Fault> {
        (self.context.now, self.context.wake) =
            (now, now + self.context.tuning.sequencer.status.heartbeat_interval);
        self.gateway.offer_convoys(&mut self.context);
        for (time, batches) in std::mem::take(&mut self.unobserved) {
            let is_recent = !self.is_replaying();
            self.gateway.observe(time, &batches, is_recent, &mut self.context);
            self.router.has_contention = self.gateway.contention.is_marked(&self.context);
            self.context.has_large_beats = self.gateway.contention.has_large_beats();
        }
        loop {
            while let Some(message) = self.context.loopback.pop_front() {
                self.receive(now, self.context.me, message);
            }
            self.turn();
            self.timers.poll(&mut self.gateway, &self.chain, &mut self.context);
            if let Some(fault) = &self.context.fault {
                return Err(fault.clone());
            }
            if self.context.loopback.is_empty() {
                break;
            }
        }
        if self.leave_at.is_some_and(|at| self.has_finished() || self.context.is_due(at)) {
            self.epoch_member.iter_mut().for_each(|it| it.group.leave(&mut self.context));
        }
        self.gateway.arrival.end_turn(self.chain.head().time, now);
        self.context.end_turn();
        if self.unobserved.iter().any(|(_, batches)| !batches.is_empty()) {
            self.context.wake_by(now);
        }
        let unanswered = self.unanswered.checked_sub(self.context.effects.answers.len());
        self.unanswered = unanswered.expect("a submission is answered only once");
        let pending = self.gateway.pending() + self.reads.pending();
        assert!(self.unanswered <= pending, "a submission is dropped unanswered");
        effects.messages.append(&mut self.context.effects.messages);
        self.release_writes(effects);
        effects.jobs.append(&mut self.context.effects.jobs);
        effects.answers.append(&mut self.context.effects.answers);
        effects.config_answers.append(&mut self.context.effects.config_answers);
        effects.stage_times.append(&mut self.context.effects.stage_times);
        Ok(self.context.wake)
    }

    /// Hands the writes to the driver, unless they wait to share a sync.
    fn release_writes(&mut self, effects: &mut Effects) {
        let context = &mut self.context;
        let copies_may_wait = self.lane.group.leader().is_some_and(|leader| leader != context.me)
            && self.deputies.iter().all(|it| it.is_spare(context));
        let writes = &mut context.effects.writes;
        match self.syncs.hold(writes, copies_may_wait, context.now, &context.tuning.path) {
            Some(until) => context.wake_by(until),
            None => {
                // The time for which they were held is not the disk's.
                let released = context.unsynced.iter_mut().rev().take(writes.len());
                released.for_each(|(_, began)| *began = context.now);
                effects.writes.append(writes);
            }
        }
    }

    /// A bound on what the effects so far promise. A driver that can keep it where no restore of a
    /// disk reaches does so after every poll, before it sends any message or answer.
    pub fn promised(&self) -> Promises {
        let epochs = self.epoch_member.as_ref().map(|epoch_member| &epoch_member.group);
        Promises {
            lane: self.lane.group.promised(),
            epochs: epochs.and_then(|group| group.promised()),
            kept: epochs.map(|group| group.kept_notes()).unwrap_or_default(),
        }
    }

    /// Whether the driver may keep a few requests until the time that the last poll gave. They would
    /// only join a batch that leaves no sooner. One that discovers its keys should not wait.
    pub fn awaits_tick(&self) -> bool {
        self.gateway.awaits_tick(&self.context)
    }

    /// If this sequencer leads, and will soon have a tick: no ordinary request leaves before this time.
    pub fn next_batch(&self) -> Option<Time> {
        self.gateway.rounds.on_tick(&self.context)
    }

    /// The driver may refuse the requests of each flood beyond its room, until the next poll. The
    /// placement says which keys are behind a flood's gate.
    pub fn floods(&self) -> (&Placement, impl Iterator<Item = (&Flood, FloodRoom)> + Clone) {
        (&self.context.placement, self.gateway.floods(&self.context))
    }

    /// The driver has refused so many requests of floods.
    pub fn count_refusals(&mut self, count: u64) {
        self.context.counters.add(Event::Refused, count as usize);
        if count > 0 {
            self.gateway.note_early_refusals(count);
            self.overloaded_until = self.context.now + self.context.tuning.path.slow_for;
        }
    }

    /// The leader of this sequencer's lane, as far as it knows.
    pub fn lane_leader(&self) -> Option<NodeId> {
        self.lane.group.leader()
    }

    /// The time of the newest epoch known. Whatever is sent from now on runs no earlier.
    pub fn log_time(&self) -> LogTime {
        self.chain.head().time
    }

    /// The newest epoch known, and its configuration unless that has yet to arrive.
    pub fn history(&self) -> (&EpochRecord, Option<&Config>) {
        let head = self.chain.head();
        (head, self.chain.config_of(head).map(|config| &**config))
    }

    /// The next era, once this one is known to be closed. The driver must then restart the node in it.
    pub fn next_era(&self) -> Option<lockstep_model::era::Era> {
        lockstep_model::era::Era::after(self.chain.head())
    }

    /// Whether epochs are arriving as they are cut, so that [`Sequencer::log_time`] is the present.
    pub fn is_in_touch(&self, now: Time) -> bool {
        self.chain.is_in_touch(now)
    }

    /// How long ago this sequencer is known to have had every epoch.
    pub fn current_ago(&self, now: Time) -> Option<Duration> {
        self.echoes.current_at().map(|at| now - at)
    }

    /// The newest epoch that it knows to be committed.
    pub fn committed(&self) -> lockstep_model::log::Stamp {
        self.chain.stamp_of(self.chain.head().epoch).expect("the head is kept")
    }

    /// What this sequencer knows, for [`recovery::judge`](crate::recovery::judge).
    pub fn evidence(&self) -> SequencerEvidence {
        let epoch_log = self.epoch_member.as_ref().map(|epoch_member| EpochLogEvidence {
            log: epoch_member.group.evidence(),
            newest: epoch_member.newest_record().as_deref().cloned(),
        });
        SequencerEvidence {
            boot: self.context.boot,
            lane: self.lane.group.evidence(),
            epoch_log,
            committed: EpochRecord::clone(self.chain.head()),
        }
    }

    /// Takes an operator's word in place of the epoch log's recovery peers. Returns false, and does
    /// nothing, unless this is the process whose evidence was judged and its log is trusted.
    pub fn vouch(&mut self, now: Time, Voucher { boot, bound }: Voucher) -> bool {
        self.context.now = now;
        let Some(EpochMember { group, .. }) = &mut self.epoch_member else { return false };
        let applies = boot == self.context.boot && group.is_trusted();
        if applies {
            tracing::warn!(?bound, "an operator vouches for this disk");
            self.context.counters.count(Event::Recovered);
            group.vouch(bound);
        }
        applies
    }

    /// Lets each part act, in the order in which a transaction passes through them.
    fn turn(&mut self) {
        // This comes before the gateway acts, because a handover would lose that turn's batch.
        if self.context.is_due(self.next_broadcast) {
            self.give_way_if_slow();
            self.give_way_if_behind();
            self.diversion.review(&self.context);
        }
        self.follow_trail();
        let Sequencer { context, chain, assembler, dispatcher, lane, .. } = self;
        if let Some(config) = chain.config_of(chain.head()) {
            if config.placement.version() != context.placement.version() {
                context.placement = config.placement.clone();
                self.gateway.follow_placement(context);
            }
            if config.is_paused() {
                context.aftermath = Aftermath::until(
                    chain.head().time + context.tuning.sequencer.ordering.max_pause,
                );
            }
        }
        if context.aftermath.lasts() {
            let is_whole = chain.is_in_touch(context.now)
                && lane.group.leader().is_some()
                && context.down.is_empty();
            if !is_whole || self.gateway.throttled() > 0 {
                context.aftermath.disturb();
            }
            context.aftermath.advance(context.now, chain.head().time);
        }
        lane.poll(chain, context);
        self.config_changes.poll(chain, context);
        for deputy in &mut self.deputies {
            deputy.store(chain, context);
            deputy.report_held(lane, chain, context);
        }
        if let Some(epoch_member) = &mut self.epoch_member {
            let health = &self.gateway.admission.health;
            let has_deputy = |lane, context: &Context| {
                let mut deputies = context.topology.deputies_of(lane);
                deputies.any(|it| {
                    !health.is_silent(it)
                        && context.routes.is_feeding(
                            it,
                            context.now,
                            &context.tuning.sequencer.status,
                        )
                })
            };
            epoch_member.advance_cuts(has_deputy, context);
            let releasable = self.releasable.iter().copied().min().expect("there is a lane");
            epoch_member.oldest_watermark = dispatcher.oldest_watermark();
            epoch_member.poll(chain, releasable, context);
        }

        dispatcher.assemble(assembler, chain, context, |assembled, context| {
            let Assembled {
                epoch, time, clocks_disagree, loan_counts, batches, own_batches, ..
            } = assembled;
            self.router.plan(epoch, &loan_counts, context);
            self.gateway.revoked = assembled.revoked;
            self.reads.hear_epoch(epoch, own_batches.iter().map(|it| it.0), context);
            self.gateway.hear_epoch((epoch, time), clocks_disagree, own_batches, context);
            if assembled.changes_catalog {
                self.gateway.unread_change = Some(epoch);
            }
            self.unobserved.push((time, batches));
        });
        let in_touch = chain.is_in_touch(context.now) && !assembler.is_stalled(context.now);
        let head = in_touch.then(|| chain.head().epoch);
        self.catch_up.follow(assembler, chain, context);
        if self.catch_up.holds_slices(context) {
            dispatcher.forget_guests(context.me.zone());
            dispatcher.pass_on_digests(context);
        } else {
            dispatcher.feed(chain, assembler.done(), head, context);
        }
        dispatcher.lend_by_proxy(chain, context);
        if head.is_some_and(|it| {
            it == assembler.done() || context.trail.holds(assembler.done().next())
        }) {
            self.level_at = context.now;
        }
        // A new watermark builds on the last one, which may be in any epoch up to the head.
        if head == Some(assembler.done()) {
            dispatcher.release_log(lane, assembler, chain, context);
        }
        let memory = &context.settings.memory;
        let shares = self.deputies.len() * memory.max_log_bytes() + memory.log_bytes;
        let copy_bytes: usize = self.deputies.iter().map(Deputy::copy_bytes).sum();
        let room = shares.saturating_sub(copy_bytes + dispatcher.slice_bytes());
        stand_in::poll(&mut self.stand_ins, room, assembler, lane, chain, context);
        context.ward_stuck_at = self.stand_ins.iter().filter_map(StandIn::stuck_at).min();

        self.gateway.rounds.leads = lane.group.is_leader();
        context.ordering_lane = match lane.group.is_leader() {
            true => self.diversion.lane(lane.commit_timer.waiting(context.now), context),
            false => context.lane,
        };
        self.gateway.receipts_expire = chain.head().receipts_since > LogTime::default();
        self.gateway.rounds.successor_due = lane.group.successor_due();
        self.gates.poll(context);
        self.reads.poll(&mut self.gateway, (chain.head().epoch, chain.head().time), context);
        // What a trim frees may be needed for the next copy, and throttled requests would take it at once.
        if self.lane.copies.reckoned_at != self.chain.oldest().epoch {
            self.reckon_copies();
        }
        if self.gateway.is_due(&mut self.context) {
            let outlook = self.outlook();
            self.gateway.poll(&outlook, &mut self.context);
        }
        self.gateway.ask(&mut self.context);
        self.speed.poll(&mut self.context);
        self.broadcast();
        self.choose_sources();
        // What this turn has learnt may make it active.
        if !self.context.trail.is_active() && self.needed_role() == Role::Active {
            self.context.wake_by(self.context.now);
        }
    }

    fn follow_trail(&mut self) {
        let (needed, head, context) =
            (self.needed_role(), self.chain.head().epoch, &mut self.context);
        context.trail.take_role(needed, context.now, &context.tuning.path);
        if context.trail.release(head, context.now, &context.tuning.path) {
            context.counters.add(Event::Trailed, context.trail.is_trailing().into());
        }
        if context.trail.released() < head {
            context.is_chore_due(context.trail.next_release());
        }
    }

    fn needed_role(&self) -> Role {
        let Context { me, lane, routes, now, tuning, .. } = &self.context;
        // A leader that cannot feed its replicas is not the first of its lane.
        if self.lane.group.leader().is_none_or(|leader| leader == *me)
            || routes.first(*lane, *now, &tuning.sequencer.status) == me.zone()
        {
            Role::Active
        } else if self.gateway.pending() + self.reads.pending() > 0
            || !self.stand_ins.is_empty()
            || self.dispatcher.has_stranded()
            || self.dispatcher.is_prompt(*now)
        {
            Role::Prompt
        } else {
            Role::Trailing
        }
    }

    fn choose_sources(&mut self) {
        let context = &mut self.context;
        let deadline = context.routes.deadline(&context.tuning.path);
        if deadline.is_some_and(|at| context.is_due(at))
            | std::mem::take(&mut self.has_new_standing)
        {
            let (path, status) = (&context.tuning.path, &context.tuning.sequencer.status);
            for source in context.routes.choose(context.now, path, status) {
                context.counters.count(Event::SourceChanged);
                context.send(source, Order::Subscribe);
            }
            self.router.choose_takers(context);
        }
    }

    /// Its own lane's leader is known from Raft, the others' from the cuts that they report.
    fn outlook(&self) -> Outlook {
        let (head, group) = (self.chain.head(), &self.lane.group);
        // Clients must wait out a change of the lanes as they do an election. They would give up if its pause passed
        // for an overload, or its restarting replicas for an outage.
        let is_paused = self.chain.config_of(head).is_some_and(|config| config.is_paused());
        let Context { settings, tuning, .. } = &self.context;
        let awaits_replicas = settings.genesis.era.is_some()
            && head.time < settings.genesis.time + tuning.sequencer.ordering.max_pause
            && self.gateway.admission.down().next().is_some();
        let leader = |lane: LaneId| match head.cuts[lane.index()] {
            _ if is_paused || awaits_replicas => None,
            _ if lane == self.context.lane => {
                group.leader().map(|node| Leader { node, term: group.term() })
            }
            // A dead lane's last cut names its leader for ever.
            _ if self.gateway.admission.health.is_silent(lane) => None,
            cut => {
                let (node, term) = (NodeId::Sequencer(lane, cut.leader), cut.entry.term);
                (term > 0).then_some(Leader { node, term })
            }
        };
        let assembled = self.chain.get(self.assembler.done()).unwrap_or(self.chain.oldest());
        Outlook {
            epoch_leader: self.chain.leader(),
            assembled_terms: assembled.cuts.iter().map(|cut| cut.entry.term).collect(),
            leaders: self.context.topology.all_lanes().map(leader).collect(),
            log_time: self.chain.is_in_touch(self.context.now).then_some(head.time),
            head: head.epoch,
            log_bytes: self.lane.log_bytes(&self.context),
            epoch_bytes: self.lane.epoch_bytes(&self.chain, &self.context),
            handed_over: group.handed_over_in().map(|term| (self.context.lane, term)),
        }
    }
}
