//! Sequencers send each other a *status broadcast*, regularly and whenever the news is urgent.
//! It tells the epoch leader how much of the log may be trimmed, and tells every gateway which
//! partitions are unhealthy.
//!
//! A leader can keep its majority and still be cut off from those whose news lets the logs be trimmed.
//! So the others pass that news on, and a lane's leader that cannot assemble gives up the lead.

use lockstep_model::{
    NodeId, Settings, codec,
    message::{
        DepositRoom, HealthIssue, Order, Reclaims, RoomForDeposits, Standing, StatusBroadcast,
    },
    tuning::Tuning,
};

use super::Sequencer;
use crate::dispatch::Dispatcher;

/// Between its regular broadcasts, a sequencer sends at most this much news of health for each check.
const HEALTH_BYTES_PER_CHECK: usize = 128 << 10;

impl Sequencer {
    pub(super) fn broadcast(&mut self) {
        let regular = self.context.is_due(self.next_broadcast);
        if regular {
            self.follow_strain();
            self.follow_round_trip();
            self.reclaim();
        }
        let context = &mut self.context;
        let has_news = self.standing.leads != self.lane.group.is_leader()
            || self.standing.is_active != context.trail.is_active()
            || self.standing.trails != context.trail.is_trailing();
        let watching = self.dispatcher.needs_watching() || !self.health_issues.is_empty();
        if !(regular || has_news || (watching && context.is_due(self.next_health_issue_check))) {
            return;
        }
        self.next_health_issue_check =
            context.now + context.tuning.sequencer.status.health_check_interval;
        // While assembly is stalled the replicas get no slices, so they look idle and healthy. They
        // would take seconds to notice, and meanwhile requests for them would fill the windows.
        let health_issues = if self.assembler.is_stalled(context.now) {
            context
                .placement
                .fed_by(context.lane)
                .map(|fed| (fed, HealthIssue::Unavailable))
                .collect()
        } else {
            self.dispatcher.health_issues(context)
        };
        if !regular && !has_news && health_issues == self.health_issues {
            return context.wake_by(self.next_health_issue_check);
        }
        // Lists of stuck locks change all the time in an outage. Sending each change would saturate
        // the sequencers, whose late reports would then pass for further outages.
        let status = context.tuning.sequencer.status;
        let bytes = codec::encoded_len(&health_issues) * context.topology.sequencers().count();
        let rest = status.health_check_interval * (bytes / HEALTH_BYTES_PER_CHECK) as u32;
        self.next_health_issue_check = self.next_health_issue_check + rest;
        self.health_issues = health_issues;
        if regular {
            self.gateway.keep_house(self.chain.oldest().epoch, context);
            self.gates.forget_idle(context.now, &context.tuning.sequencer.admission);
            self.next_broadcast = context.now + context.tuning.sequencer.status.heartbeat_interval;
        }
        self.standing = self.standing();
        let own = (self.context.lane, self.dispatcher.releasable(self.assembler.done()));
        let wards = self.stand_ins.iter().map(|it| (it.ward, it.releasable()));
        for (lane, epoch) in wards.chain([own]) {
            self.releasable[lane.index()] = self.releasable[lane.index()].max(epoch);
        }
        let broadcast = StatusBroadcast {
            standing: self.standing,
            head: self.chain.head().epoch,
            cut_off: self.context.detours.cut_off(&self.context),
            releasable: self.releasable.clone(),
            health_issues: self.health_issues.clone(),
            unheard: self.dispatcher.unheard(&self.context),
            room_for_deposits: self.room_for_deposits(),
            log_share_bytes: self.log_shares[&self.context.me],
            task_share_bytes: self.dispatcher.task_share_bytes(),
            log_bytes: self.lane.log_bytes(&self.context) as u64,
            copying_through: self
                .dispatchers()
                .filter_map(|it| it.copying_through(&self.context))
                .max(),
            long_senders: self.gates.long_senders(),
            light_requests: std::mem::take(&mut self.gateway.light_requests),
        };
        // A lane's leader may learn of a change's commit, and answer it, before any member does.
        let member = self.epoch_member.as_ref().filter(|_| regular);
        let change = member.and_then(|it| it.config_change_after(broadcast.head));
        if change.is_none() && member.is_some_and(|it| it.group.is_leader()) {
            self.echoes.lead(&self.context);
        }
        let vouched = regular.then(|| self.dispatcher.vouch(&self.chain, &self.context));
        for node in self.context.topology.sequencers() {
            self.context.send(node, Order::StatusBroadcast(broadcast.clone()));
            if let Some(vouched) = &vouched {
                let head = change.unwrap_or(broadcast.head);
                let clock = self.echoes.clock_for(node, head, &self.context);
                self.context.send(node, Order::Clock(clock));
                self.context.send(node, Order::Vouched(vouched.clone()));
            }
        }
        let context = &mut self.context;
        for lane in context.topology.all_lanes() {
            if lane != context.lane {
                context
                    .send(NodeId::Sequencer(lane, context.routes.source(lane)), Order::Subscribe);
            }
        }
    }

    fn room_for_deposits(&self) -> RoomForDeposits {
        let context = &self.context;
        let is_down = |partition| {
            self.health_issues.iter().any(|(it, issue)| *it == partition && issue.stops_all())
        };
        let own = match self.assembler.is_stalled(context.now) {
            true => DepositRoom::None,
            false => self.dispatcher.room_for_deposits(is_down, context),
        };
        let wards = self.stand_ins.iter().map(|it| (it.ward, it.room_for_deposits(context)));
        RoomForDeposits { own, wards: wards.collect() }
    }

    fn follow_strain(&mut self) {
        let context = &mut self.context;
        self.strain.end_period(context.now);
        let epoch_interval = self.strain.tick(context);
        if epoch_interval == context.settings.epoch_interval {
            return;
        }
        let round_trip = context.tuning.round_trip;
        let settings = Settings { epoch_interval, round_trip, ..context.settings.clone() };
        if let Ok(tuning) = Tuning::derive(&settings) {
            self.gateway.retune(&tuning.sequencer);
            (context.settings.epoch_interval, context.tuning) = (epoch_interval, tuning);
        }
    }

    fn follow_round_trip(&mut self) {
        let context = &mut self.context;
        let standing =
            |node| context.routes.standing(node, context.now, &context.tuning.sequencer.status);
        let mut round_trips: Vec<_> =
            context.topology.sequencers().filter_map(|node| standing(node)?.round_trip).collect();
        round_trips.sort_unstable();
        let Some(&median) = round_trips.get(round_trips.len() / 2) else { return };
        context.measured_round_trip = median;
        if let Some(tuning) = context.tuning.following(median, &context.settings) {
            self.gateway.retune(&tuning.sequencer);
            context.tuning = tuning;
        }
    }

    fn standing(&self) -> Standing {
        let (now, tuning) = (self.context.now, &self.context.tuning);
        // With a stalled disk it takes no entries, and so has no parts to pass on.
        let is_feeding = self.chain.is_in_touch(now)
            && !self.assembler.is_stalled(now)
            && !self.is_replaying()
            && self.disk_stall(now).is_none();
        let is_voter = self.lane.group.is_voter()
            && self.epoch_member.as_ref().is_none_or(|member| member.group.is_voter());
        Standing {
            is_feeding,
            misses_reports: self.dispatcher.misses_reports(&self.context),
            is_level: now - self.level_at < tuning.sequencer.status.stand_in_after,
            is_gaining: self.catch_up.is_gaining(&self.context),
            leads: self.lane.group.is_leader(),
            stands_in: !self.stand_ins.is_empty(),
            is_full_of_epochs: self.lane.is_full_of_epochs(&self.chain, &self.context),
            is_slow: self.speed.is_slow(now),
            is_active: self.context.trail.is_active(),
            trails: self.context.trail.is_trailing(),
            is_strained: self.strain.is_strained,
            is_overloaded: now < self.overloaded_until,
            latency: self
                .speed
                .advertised_latency(now, &tuning.path)
                .filter(|_| is_voter && !self.gateway.draining),
            round_trip: self.speed.round_trip(now, &tuning.path),
            sync_time: self.speed.sync_time(),
            distances: self.speed.distances(),
        }
    }

    /// Its own, and those of the wards that it stands in for.
    fn dispatchers(&self) -> impl Iterator<Item = &Dispatcher> {
        self.stand_ins.iter().map(|it| &it.dispatcher).chain([&self.dispatcher])
    }

    pub(super) fn reckon_copies(&mut self) {
        let oldest = self.chain.oldest().epoch;
        let peaks = self.dispatchers().map(|it| it.peak_copy_bytes(oldest, &self.context));
        (self.lane.copies.peak_bytes, self.lane.copies.reckoned_at) = (peaks.sum(), oldest);
    }

    /// Asks for what would let this sequencer, and the replicas that it feeds, drop their oldest data.
    fn reclaim(&mut self) {
        self.reckon_copies();
        let context = &mut self.context;
        context.reclaims.forget_old(context.now, &context.tuning.sequencer.dispatch);
        let log = self.lane.reclaim(&self.chain, context);
        let reclaims = Reclaims { log, ..self.dispatcher.reclaims(context) };
        for node in context.topology.sequencers().filter(|_| !reclaims.is_empty()) {
            context.send(node, Order::Reclaims(reclaims.clone()));
        }
    }
}
