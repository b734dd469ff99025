//! A member of the epoch log. As its leader, it decides what each epoch holds.
//!
//! If an epoch had to hear from every lane, the slowest lane would set everyone's latency. Instead
//! an epoch takes from each lane what that lane has already committed, so a silent lane adds
//! nothing and delays nobody. The leader needs no state but the last record, which makes a takeover
//! quick.
//!
//! Every lane must assemble every epoch, so an epoch that covered an entry which nobody can get would
//! stop them all. An entry is therefore covered only once a [deputy](crate::deputy) holds it too, as
//! long as the lane has a deputy that is working.
//!
//! An idle cluster gets epochs too, which move the log's time and show every node that it is in touch.
//! But while the logs cannot be trimmed they would pile up for ever. So once some sequencer has no
//! room for them, the leader repeats its last announcement instead.
//!
//! Invariants: an epoch is announced only once it is committed. From one epoch to the next, log
//! time, the cuts and the truncation point never move back (see [`EpochRecord::follows`]). The
//! truncation point never passes what some lane still needs. The records from the truncation point on
//! hold the value of every configuration that they name.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use lockstep_consensus::{Group, Learner, generation_of};
use lockstep_model::{
    ConfigChange, Epoch, Event, LaneId, LogTime, NodeId, PartitionId, Time, Zone,
    era::LaneStage,
    log::{Cut, EpochRecord, SealedRecord},
    message::Order,
    moves::Wishes,
    store::{EntryId, LogId, StoredLog},
};

use super::{
    Chain, balancer::Balancer, clock_rate::ClockRate, conductor::Conductor, wall_clocks::WallClocks,
};
use crate::{
    context::Context,
    path::{Pacer, Urgency},
};

const FIRST_HORIZON: LogTime = LogTime { millis: 1 };

pub struct EpochMember {
    pub group: Group,
    /// By lane: the best cut reported, the best entry that a deputy holds, and the best cut that an
    /// epoch may cover.
    committed: Vec<Cut>,
    held: Vec<EntryId>,
    cuts: Vec<Cut>,
    /// By lane: since when `committed` has been ahead of `cuts`.
    unheld_since: Vec<Option<Time>>,
    learners: Vec<Learner<EntryId>>,
    pacer: Pacer,
    /// The last entry that the lanes' leaders were told is synced.
    reported: EntryId,
    fences: Vec<((LaneId, Zone), u64)>,
    /// For the next record.
    config_change: Option<ConfigChange>,
    pub wall_clocks: WallClocks,
    pub clock_rate: ClockRate,
    pub balancer: Balancer,
    leader_state: Option<LeaderState>,
    /// The truncation point that the log has been trimmed to.
    trimmed: Epoch,
    /// For the next record: see [`EpochRecord::absent`].
    pub absent: Vec<PartitionId>,
    /// For the next record: see [`EpochRecord::forget_branches`].
    pub oldest_watermark: Epoch,
}

struct LeaderState {
    term: u64,
    /// The newest record in the log, committed or not.
    last: SealedRecord,
    cut_at: Time,
    /// The moment that `last.time` stands for.
    clock: Time,
    /// If there is a horizon of receipts, its first epoch is no later than this.
    horizon_since: LogTime,
    announced: u64,
    /// Whether it has announced an epoch in this term.
    has_announced: bool,
    /// The epochs of this term that have not been announced, and when each was cut.
    uncommitted: VecDeque<(Epoch, Time)>,
    conductor: Conductor,
    /// That of the configuration of `last`, which the chain has only once it is committed.
    lane_stage: Option<LaneStage>,
}

impl EpochMember {
    /// `None` if this sequencer is not a member.
    pub fn new(stored: StoredLog, context: &Context) -> Option<EpochMember> {
        let (members, lanes) = (context.topology.epoch_members(), context.topology.lanes.into());
        members.contains(&context.me).then(|| EpochMember {
            config_change: None,
            balancer: Balancer::default(),
            clock_rate: ClockRate::new(&members, &context.settings),
            wall_clocks: WallClocks::new(&members),
            group: Group::new(LogId::Epochs, members, 0, stored, context),
            committed: vec![Cut::default(); lanes],
            held: vec![EntryId::default(); lanes],
            cuts: vec![Cut::default(); lanes],
            unheld_since: vec![None; lanes],
            learners: vec![Learner::new(Zone::ALL.len()); lanes],
            pacer: Pacer::new(lanes),
            reported: EntryId::default(),
            fences: Vec::new(),
            leader_state: None,
            trimmed: Epoch(0),
            absent: Vec::new(),
            oldest_watermark: Epoch(0),
        })
    }

    /// Takes in one member's report of what it has synced.
    pub fn hear_synced(
        &mut self,
        (lane, zone): (LaneId, Zone),
        Cut { entry, leader }: Cut,
        idle: bool,
        context: &mut Context,
    ) {
        if let Some(entry) = self.learners[lane.index()].hear(zone.index(), entry.term, entry) {
            let before = self.committed[lane.index()];
            self.hear_cut(lane, Cut { entry, leader }, false, idle, context);
            context
                .counters
                .add(Event::EntryLearnt, usize::from(self.committed[lane.index()] != before));
        }
    }

    pub fn hear_cut(
        &mut self,
        lane: LaneId,
        cut: Cut,
        forward: bool,
        idle: bool,
        context: &mut Context,
    ) {
        if !idle {
            self.group.set_busy(context.now);
        }
        let best = &mut self.committed[lane.index()];
        if cut.entry.rank() > best.entry.rank() {
            *best = cut;
            self.unheld_since[lane.index()].get_or_insert(context.now);
        }
        if let Some(leader) = self.group.leader().filter(|&leader| forward && leader != context.me)
        {
            context.send(leader, Order::Cut { lane, cut, forward: false, idle });
        }
    }

    pub fn hear_held(&mut self, lane: LaneId, entry: EntryId) {
        let best = &mut self.held[lane.index()];
        if entry.rank() > best.rank() {
            *best = entry;
        }
    }

    /// Moves each lane's cut as far as its entries are both committed and held by a deputy.
    pub fn advance_cuts(
        &mut self,
        has_deputy: impl Fn(LaneId, &Context) -> bool,
        context: &mut Context,
    ) {
        for lane in context.topology.all_lanes() {
            let (committed, held) = (self.committed[lane.index()], self.held[lane.index()]);
            // One term's entries are one leader's log, and a later leader's has all that is committed.
            let cut = if held.rank() >= committed.entry.rank() || !has_deputy(lane, context) {
                committed
            } else if held.term == committed.entry.term {
                Cut { entry: held, ..committed }
            } else {
                continue;
            };
            if cut.entry.rank() <= self.cuts[lane.index()].entry.rank() {
                continue;
            }
            self.cuts[lane.index()] = cut;
            let unheld_since = self.unheld_since[lane.index()].take().unwrap_or(context.now);
            if !self.group.is_leader() {
                continue;
            }
            context.epoch_waits.deputy.add(context.now - unheld_since);
            if let Some(late_us) = self.pacer.hear(lane, context.now, &context.tuning.path) {
                let to = NodeId::Sequencer(lane, cut.leader);
                context.hold(to, Order::Late { late_us }, Urgency::Rides);
            }
        }
    }

    pub fn hear_fence(&mut self, asker: (LaneId, Zone), nonce: u64) {
        if self.group.is_leader() && !self.fences.contains(&(asker, nonce)) {
            self.fences.push((asker, nonce));
        }
    }

    pub fn hear_config_change(&mut self, change: ConfigChange) {
        if self.group.is_leader() {
            self.config_change.get_or_insert(change);
        }
    }

    pub fn hear_wishes(&mut self, replica: (PartitionId, Zone), wishes: Wishes, now: Time) {
        if let Some(leader_state) = &mut self.leader_state {
            leader_state.conductor.hear(replica, wishes, now);
        }
    }

    /// No partition needs the log up to the epoch `releasable`.
    pub fn poll(&mut self, chain: &Chain, releasable: Epoch, context: &mut Context) {
        self.group.poll(context);
        self.trim(chain.oldest().epoch, context);
        self.report_synced(chain, context);
        chain.config_of(chain.head()).inspect(|it| self.balancer.observe(it, context.now));
        if !self.group.is_leader() {
            self.balancer.stop(context.now);
            self.leader_state = None;
            self.fences.clear();
            self.config_change = None;
            return;
        }
        let mut leader_state = match self.leader_state.take() {
            Some(leader_state) if leader_state.term == self.group.term() => leader_state,
            _ => {
                // The lanes' reports can then travel while this term's first entry commits.
                for node in context.topology.sequencers() {
                    let records = Vec::new();
                    context.send(node, Order::Epochs { records, oldest: false, from_leader: true });
                }
                self.begin_leader_state(chain, context)
            }
        };
        self.announce(&mut leader_state, chain, context);
        self.cut(&mut leader_state, chain, releasable, context);
        self.leader_state = Some(leader_state);
    }

    /// The newest record in this member's log, committed or not.
    pub fn newest_record(&self) -> Option<SealedRecord> {
        self.group.log().from(0).rev().find_map(|(_, entry)| SealedRecord::of(entry))
    }

    /// The last epoch after `head` in this member's log that changes the configuration.
    pub fn config_change_after(&self, head: Epoch) -> Option<Epoch> {
        let records = self.group.log().from(0).rev().filter_map(|(_, it)| SealedRecord::of(it));
        let mut later = records.take_while(|it| it.epoch > head);
        later.find(|it| it.config_change.is_some()).map(|it| it.epoch)
    }

    /// Tells the lanes' leaders of the epochs that have become durable here. Each of them counts a
    /// majority by itself, a hop before the epoch leader could tell it.
    fn report_synced(&mut self, chain: &Chain, context: &mut Context) {
        let news = self.group.reportable().filter(|&entry| entry != self.reported);
        let Some((synced, leader)) = news.zip(self.group.leader()) else { return };
        let max_epochs = context.tuning.sequencer.ordering.max_uncommitted_epochs;
        let after = std::mem::replace(&mut self.reported, synced).index;
        let first = (after + 1).clamp(synced.index.saturating_sub(max_epochs), synced.index);
        let entries = self.group.log().from(first).take_while(|(id, _)| id.index <= synced.index);
        let records: Vec<_> = entries.map(|(_, entry)| SealedRecord::of(entry)).collect();
        // Only an entry of the present term can be counted, and a term's first holds no record.
        let Some(Some(last)) = records.last() else { return };
        let leaders: Vec<_> =
            last.lane_leaders().filter(|_| last.epoch > chain.head().epoch).collect();
        let records: Vec<_> = records.into_iter().flatten().collect();
        for to in leaders {
            let records = records.clone();
            context.send(to, Order::SyncedEpochs { term: synced.term, leader, records });
        }
    }

    fn begin_leader_state(&self, chain: &Chain, context: &Context) -> LeaderState {
        let log = self.group.log();
        let genesis = || EpochRecord::genesis(context.topology, &context.settings.genesis).seal();
        let last = self.newest_record().unwrap_or_else(genesis);
        let config = chain.config_of(&last).cloned().or_else(|| {
            let mut records = log.from(0).rev().filter_map(|(_, entry)| EpochRecord::of(entry));
            records.find_map(|it| {
                it.stated_configs().find(|it| it.version == last.config_version).cloned()
            })
        });
        LeaderState {
            lane_stage: config.and_then(|it| it.lane_stage()),
            term: self.group.term(),
            horizon_since: last.time,
            last,
            cut_at: Time::default(),
            clock: context.now,
            announced: log.base().index,
            has_announced: false,
            uncommitted: VecDeque::new(),
            conductor: Conductor::default(),
        }
    }

    fn cut(
        &mut self,
        leader_state: &mut LeaderState,
        chain: &Chain,
        releasable: Epoch,
        context: &mut Context,
    ) {
        let (now, last, tuning) =
            (context.now, &leader_state.last, context.tuning.sequencer.ordering);
        if leader_state.lane_stage == Some(LaneStage::Closed) {
            return;
        }
        let is_paused = leader_state.lane_stage == Some(LaneStage::Paused);
        // A cut from before a lane's fence may name entries that the lane has since discarded.
        let moves = |lane: usize| {
            let (cut, old) = (self.cuts[lane].entry, last.cuts[lane].entry);
            !is_paused && generation_of(cut.term) == last.generations[lane] && cut.index > old.index
        };
        // The chain lacks a version that is not committed yet, so changes are made one at a time.
        let in_force = chain.config_of(last);
        self.config_change
            .take_if(|change| in_force.is_none_or(|it| it.check_change(&change.config).is_err()));
        if let Some(config) = in_force
            && config.recording_until.is_some_and(|end| end <= last.time)
            && self.config_change.is_none()
            && !is_paused
        {
            let (nonce, config) = (context.random.u64(..), config.with_recording(false).into());
            self.config_change = Some(ConfigChange { nonce, config });
        }
        if let Some((config, &newest)) = in_force.zip(last.branches.last())
            && (config.lacks_branch(newest, &context.settings.genesis)
                || config.receipt_retention_s
                    != config.receipt_retention_s_under(&context.settings))
            && self.config_change.is_none()
            && !is_paused
        {
            let (nonce, config) = (context.random.u64(..), config.next().into());
            self.config_change = Some(ConfigChange { nonce, config });
        }
        let (move_steps, advanced) = in_force
            .filter(|_| self.config_change.is_none())
            .map(|config| leader_state.conductor.decide(config, context))
            .unwrap_or_default();
        let unchanged = in_force.filter(|_| self.config_change.is_none() && !is_paused);
        let advanced = advanced.or_else(|| self.balancer.decide(unchanged?, context));
        if let Some(config) = advanced.map(Into::into) {
            self.config_change = Some(ConfigChange { nonce: context.random.u64(..), config });
        }
        let has_news = (0..self.cuts.len()).any(moves)
            || !move_steps.is_empty()
            || !self.fences.is_empty()
            || self.config_change.is_some();
        let idle_at = leader_state.cut_at + context.settings.idle_epoch_interval();
        let due = if has_news { self.pacer.due(now, &context.tuning.path) } else { idle_at };
        // A new leader cuts its first epoch whatever the backlog, most of which it has inherited.
        let uncommitted = self.group.log().last().index - leader_state.announced;
        if !context.is_due(due)
            || (uncommitted >= tuning.max_uncommitted_epochs
                && leader_state.cut_at != Time::default())
        {
            return;
        }

        // The log has no snapshot, so it is trimmed only up to a record whose configuration is at hand.
        let trimmed_to = chain
            .get(releasable.min(chain.head().epoch).min(last.epoch))
            .filter(|it| it.epoch > last.truncation_point && chain.config_of(it).is_some());
        let is_idle = !has_news && trimmed_to.is_none() && self.absent == last.absent;
        if is_idle && leader_state.cut_at != Time::default() && context.must_spare_epochs() {
            leader_state.cut_at = now;
            return repeat_announcement(chain, context);
        }

        // Log time advances by what has elapsed here, so leaders' clocks need not agree. It counts
        // whole milliseconds, and the remainder stays in `clock` for the next epoch.
        let elapsed = Duration::from_millis((now - leader_state.clock).as_millis() as u64);
        let step = elapsed.min(self.clock_rate.max_step()).min(tuning.max_time_step);
        let Some(clocks) = self.wall_clocks.recent(context) else { return };
        let mut wall_ms = clocks.time_after(last.wall_ms);
        if self.config_change.as_ref().is_some_and(|it| it.config.sets_time())
            && !clocks.agree_with(wall_ms)
        {
            wall_ms = clocks.own_time().unwrap_or(wall_ms);
        }
        self.clock_rate.note_step(step);
        let time = last.time + step;
        // Gateways take receipts for permanent until there is a horizon. So the first horizon passes no
        // receipt, and stands until the copies that were sent before it have expired.
        let mut horizon = context.settings.receipt_horizon(time);
        if last.receipts_since < FIRST_HORIZON {
            leader_state.horizon_since = time;
        }
        if last.receipts_since <= FIRST_HORIZON
            && time <= leader_state.horizon_since + context.settings.copy_lifetime
        {
            horizon = horizon.min(FIRST_HORIZON);
        }
        let mut record = EpochRecord {
            epoch: last.epoch.next(),
            time,
            receipts_since: horizon.max(last.receipts_since),
            salt: last.salt.after(context.settings.relocations, || context.random.u32(1..)),
            wall_ms,
            clocks_disagree: !clocks.agree_with(wall_ms),
            config_version: last.config_version + u32::from(self.config_change.is_some()),
            config_change: self.config_change.take(),
            restated_config: trimmed_to
                .filter(|it| !chain.states_config_from(it))
                .and_then(|it| chain.config_of(it).cloned()),
            move_steps,
            previous: last.stamp().hash,
            cuts: (0..self.cuts.len())
                .map(|l| if moves(l) { self.cuts[l] } else { last.cuts[l] })
                .collect(),
            generations: last.generations.clone(),
            fences: Vec::new(),
            enrolled_in: last.enrolled_in.clone(),
            truncation_point: trimmed_to.map_or(last.truncation_point, |it| it.epoch),
            absent: self.absent.clone(),
            enrolments: self.group.log().vote.roster.enrolments.iter().sum(),
            branches: last.branches.clone(),
        };
        if let Some(change) = &record.config_change {
            leader_state.lane_stage = change.config.lane_stage();
        }
        // This ends all quiet spells, whose pooled deposits would keep their epochs open.
        record.absent.retain(|_| leader_state.lane_stage < Some(LaneStage::Paused));
        if leader_state.cut_at == Time::default() {
            record.resume(last, context.boot);
        }
        if let Some(change) = &mut record.config_change {
            let config = Arc::make_mut(&mut change.config);
            config.list_branches(&record.branches, &context.settings.genesis);
            config.receipt_retention_s = config.receipt_retention_s_under(&context.settings);
            if record.wall_ms < last.wall_ms {
                config.time_set.back_in = record.epoch;
                config.time_set.back_from_ms = config.time_set.back_from_ms.max(last.wall_ms);
            }
        }
        record.forget_branches(self.oldest_watermark);
        for ((lane, zone), nonce) in self.fences.drain(..) {
            let generation = last.generations[lane.index()] + 1;
            record.generations[lane.index()] = generation;
            record.enrolled_in[lane.index()][zone.index()] = generation;
            record.fences.push(nonce);
        }
        assert!(record.follows(last), "the epoch log would move back, from {last:?} to {record:?}");
        context.counters.count(Event::EpochCut);
        leader_state.conductor.ordered(&record, context);
        self.pacer.cut(now, &context.tuning.path).for_each(|it| context.epoch_waits.cut.add(it));
        leader_state.uncommitted.push_back((record.epoch, now));
        let record = record.seal();
        self.group.propose(record.encoded().to_vec(), context);
        (leader_state.last, leader_state.cut_at, leader_state.clock) =
            (record, now, leader_state.clock + elapsed);
        context.wake_by(now + context.settings.idle_epoch_interval());
    }

    /// Releases the epochs that have been committed.
    fn announce(&mut self, leader_state: &mut LeaderState, chain: &Chain, context: &mut Context) {
        let Some(committed) =
            self.group.committed_as_leader().filter(|id| id.index > leader_state.announced)
        else {
            return;
        };
        let log = self.group.log();
        let new =
            log.from(leader_state.announced + 1).take_while(|(id, _)| id.index <= committed.index);
        let records: Vec<_> = new.filter_map(|(_, entry)| SealedRecord::of(entry)).collect();
        let oldest = leader_state.announced <= log.base().index;
        leader_state.announced = committed.index;
        let is_committed = |(epoch, _): &mut _| records.last().is_some_and(|it| *epoch <= it.epoch);
        while let Some((_, cut_at)) = leader_state.uncommitted.pop_front_if(is_committed) {
            let (took, tuning) = (context.now - cut_at, &context.tuning);
            context.epoch_waits.commit.add(took);
            // Slow commits would otherwise use up the window in a burst, and leave a long gap after it.
            let window = tuning.sequencer.ordering.max_uncommitted_epochs as u32 * 3 / 4;
            self.pacer.gap = (took / window).min(2 * tuning.path.tick);
        }

        let max_announced = context.tuning.sequencer.ordering.max_announced_epochs;
        let newest = &records[records.len().saturating_sub(max_announced)..];
        let is_first = !leader_state.has_announced;
        leader_state.has_announced |= !newest.is_empty();
        let (me, now, last) = (context.me, context.now, &leader_state.last);
        // All gateways must follow a new configuration at once, and it may be this era's last.
        let is_urgent = newest.iter().any(|it| it.config_change.is_some()) || is_first;
        let batched_until = if is_urgent { now } else { now + context.tuning.path.trail / 2 };
        for node in context.topology.sequencers().filter(|&node| node != me) {
            let epochs =
                Order::Epochs { records: newest.to_vec(), oldest: false, from_leader: true };
            // A lane's leader has usually counted the members' own reports by now.
            if !is_first && last.lane_leaders().any(|leader| leader == node) {
                context.hold(node, epochs, Urgency::Rides);
            } else {
                context.supply(node, epochs, batched_until);
            }
        }
        let known = records.partition_point(|record| record.epoch < chain.head().epoch);
        let (records, oldest) = (records[known..].to_vec(), oldest && known == 0);
        context.send(context.me, Order::Epochs { records, oldest, from_leader: true });
    }

    /// Keeps the truncation point's own record, which holds the cuts that replay starts from.
    fn trim(&mut self, truncation_point: Epoch, context: &mut Context) {
        if std::mem::replace(&mut self.trimmed, truncation_point) == truncation_point {
            return;
        }
        let records = self
            .group
            .log()
            .from(0)
            .filter_map(|(id, entry)| Some((id.index, EpochRecord::of(entry)?)));
        if let Some((index, _)) =
            records.take_while(|(_, record)| record.epoch < truncation_point).last()
        {
            self.group.trim(index, context);
        }
    }
}

fn repeat_announcement(chain: &Chain, context: &mut Context) {
    for node in context.topology.sequencers() {
        let records = vec![chain.head().clone()];
        context.send(node, Order::Epochs { records, oldest: false, from_leader: true });
    }
    context.wake_by(context.now + context.settings.idle_epoch_interval());
}
