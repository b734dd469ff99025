//! What a sequencer tells operators about itself.

use std::time::Duration;

use lockstep_model::{Time, store::LogId};

use super::Sequencer;
use crate::{Status, deputy::Deputy, slowness, stand_in::StandIn};

const MIN_NOTED_CLOCK_ERROR_S: u64 = crate::epochs::TOLERANCE_MS / 1000;
const CLOCKS_DISAGREE: &str = "the clocks disagree, so calls that read now() are refused and timers wait. Set the \
     sequencers' clocks right, and start those that are down. If this lasts, run `lockstep set-time`";

impl Sequencer {
    pub fn procedure_counts(
        &self,
    ) -> impl Iterator<Item = (&lockstep_model::Blob, &crate::ProcedureCounts)> {
        self.context.procedures.0.iter()
    }

    pub fn status(&self, now: Time) -> Status {
        let epoch_group = self.epoch_member.as_ref().map(|epoch_member| &epoch_member.group);
        let stall = self.disk_stall(now);
        let clocks_disagree = self.chain.head().clocks_disagree && self.chain.is_in_touch(now);
        let impediments = [
            stall.map(|wait| {
                format!("its disk has stalled: a write has waited {} s", wait.as_secs())
            }),
            self.gateway.draining.then(|| "draining: it was told to stop".into()),
            self.lane.group.impediment().map(|why| format!("lane: {why}")),
            epoch_group.and_then(|group| group.impediment()).map(|why| format!("epoch log: {why}")),
            self.lane.group.leader().is_none().then(|| "its lane has no leader".into()),
            (!self.chain.is_in_touch(now)).then(|| "no epochs are arriving".into()),
            self.is_replaying().then(|| format!("assembling: at epoch {}", self.assembler.done())),
        ];
        Status {
            serving: impediments.iter().all(Option::is_none),
            lane_leader: self.lane.group.is_leader(),
            epoch_leader: epoch_group.is_some_and(|group| group.is_leader()),
            lane_voter: self.lane.group.is_voter() && stall.is_none(),
            epoch_voter: epoch_group.is_some_and(|group| group.is_voter()) && stall.is_none(),
            epoch: self.chain.head().epoch,
            lag_epochs: self.lag(),
            truncation_point: self.chain.oldest().epoch,
            log_bytes: self.lane.group.log().bytes() as u64,
            slice_bytes: self.dispatcher.slice_bytes() as u64,
            ward_log_bytes: self.deputies.iter().map(Deputy::copy_bytes).max().unwrap_or(0) as u64,
            all_ward_log_bytes: self.deputies.iter().map(|it| it.copy_bytes() as u64).sum(),
            stand_in_bytes: self
                .stand_ins
                .iter()
                .map(|it| it.dispatcher.slice_bytes() as u64)
                .sum(),
            ward_log_trimmed: self.deputies.iter().map(Deputy::trimmed).collect(),
            ward_log_first: self.deputies.iter().map(Deputy::first_index).collect(),
            pending: self.gateway.pending() as u64,
            throttled: self.gateway.throttled() as u64,
            is_after_stop: self.context.aftermath.lasts(),
            clocks_disagree,
            busiest_keys: self.gateway.busiest.keys(now),
            contended_sets: self.gateway.contention.sets().to_vec(),
            slow: self.speed.is_slow(now),
            sync_time: self.speed.sync_time(),
            round_trip: self.speed.round_trip(now, &self.context.tuning.path),
            cluster_round_trip: self.context.measured_round_trip,
            tick: self.context.tuning.path.tick,
            epoch_waits: self.context.epoch_waits,
            notes: impediments
                .into_iter()
                .flatten()
                .chain(self.missing_entry_note())
                .chain(self.stand_ins.iter().map(StandIn::note))
                .chain(self.gateway.throttle_queue.notes())
                .chain(clocks_disagree.then(|| CLOCKS_DISAGREE.into()))
                .chain(self.clock_note(now))
                .chain(self.timers.note(now))
                .chain(self.epoch_member.as_ref().and_then(|it| it.balancer.note()))
                .chain(slowness::note(&self.speed, &self.context, now))
                .collect(),
            counters: self.context.counters.clone(),
        }
    }

    /// Damage to the end of a lane's log passes for a torn write, so only the epochs show that an entry is missing.
    fn missing_entry_note(&self) -> Option<String> {
        let (group, lane) = (&self.lane.group, self.context.lane);
        let (log, cut) = (group.evidence(), self.chain.head().cuts.get(lane.index())?.entry);
        let is_stuck = log.last.1 > 0 && !log.voter && group.leader().is_none();
        (is_stuck && log.last < (cut.term, cut.index)).then(|| {
            format!(
                "its log lacks entry {} of lane {lane}, which is committed. If the lane's other members \
                 lack it too, see \"A damaged last entry\" in docs/runbook.md",
                cut.index
            )
        })
    }

    /// One wrong clock does no harm, but an operator should set it right before another goes wrong.
    fn clock_note(&self, now: Time) -> Option<String> {
        let (own_ms, logged_ms) = (self.context.wall.ms, self.chain.head().wall_ms);
        let seconds = own_ms.abs_diff(logged_ms) / 1000;
        let side = if own_ms > logged_ms { "ahead of" } else { "behind" };
        let is_current = self.chain.is_in_touch(now) && !self.context.must_spare_epochs();
        (is_current && seconds >= MIN_NOTED_CLOCK_ERROR_S)
            .then(|| format!("its clock is {seconds} s {side} the time that procedures see"))
    }

    /// All logs are on one disk.
    pub(super) fn disk_stall(&self, now: Time) -> Option<Duration> {
        let epochs = self.epoch_member.as_ref().and_then(|member| member.group.disk_stall(now));
        let of_ward = self.context.unsynced.iter().find(|(log, _)| LogId::WARDS.contains(log));
        let wards = of_ward.map(|&(_, began)| now - began);
        let wards = wards.filter(|&wait| wait > self.context.tuning.consensus.max_disk_delay);
        self.lane.group.disk_stall(now).max(epochs).max(wards)
    }

    /// The known epochs that it has yet to assemble.
    fn lag(&self) -> u64 {
        self.chain.head().epoch.0.saturating_sub(self.assembler.done().0)
    }

    pub(super) fn is_replaying(&self) -> bool {
        self.lag() > self.context.tuning.sequencer.status.max_lag_epochs
    }
}
