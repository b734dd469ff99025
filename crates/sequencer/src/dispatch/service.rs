//! Writes the [service marks](lockstep_model::ageing) by which idempotency records age.
//!
//! A partition *serves* while one of its replicas says that it is up to date, and gateways let
//! requests through to it. Each of its lane's sequencers adds up that time, and the one that leads
//! writes the sum in a mark. The mark holds the records that were made before
//!
//! - the newest transaction that is stuck on the partition, which may not have run, and
//! - the present outage of any other partition, since repeats that name that one are refused.
//!
//! Invariant: a missing mark, or one that holds too much, only keeps records for longer.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    LogTime, PartitionId, Time, Zone, ageing::ServiceMark, log::LaneEntry, message::Serving,
};

use crate::{context::Context, lane::Lane};

#[derive(Default)]
pub struct Service {
    /// The last word of each replica that is up to date, and when it came.
    reports: BTreeMap<PartitionId, [Option<(Serving, Time)>; 3]>,
    /// For each partition of the cluster that is down: when this sequencer first saw that.
    down_since: BTreeMap<PartitionId, LogTime>,
    /// For the partitions that have served since marks were last due.
    marks: BTreeMap<PartitionId, ServiceMark>,
    last_look: LogTime,
    next_marks: Option<LogTime>,
}

impl Service {
    pub fn hear(&mut self, partition: PartitionId, zone: Zone, it: Option<Serving>, now: Time) {
        self.reports.entry(partition).or_default()[zone.index()] = it.map(|it| (it, now));
    }

    /// To be called while this sequencer is in touch. `time` is that of the newest epoch.
    pub fn poll(
        &mut self,
        is_down: impl Fn(PartitionId) -> bool,
        time: LogTime,
        lane: &mut Lane,
        context: &mut Context,
    ) {
        if time < self.last_look + context.tuning.sequencer.dispatch.service_look_interval {
            return;
        }
        for partition in context.topology.all_partitions() {
            if is_down(partition) {
                self.down_since.entry(partition).or_insert(time);
            } else {
                self.down_since.remove(&partition);
            }
        }
        // After a longer gap, this sequencer was paused or cut off, and knows nothing of that time.
        let gap_ms = time.millis - std::mem::replace(&mut self.last_look, time).millis;
        let gap =
            Duration::from_millis(gap_ms).min(context.tuning.sequencer.ordering.max_time_step);
        // A full log refuses look-ups too.
        if !lane.is_full(context) {
            self.count(gap, context);
        }
        let next = time + context.tuning.sequencer.dispatch.service_mark_interval;
        if time >= *self.next_marks.get_or_insert(next) {
            self.next_marks = Some(next);
            let marks = Vec::from_iter(std::mem::take(&mut self.marks));
            if lane.group.is_leader() && !marks.is_empty() {
                lane.append(&LaneEntry::ServiceMarks(marks), context);
            }
        }
    }

    /// Credits the partitions that serve with the time since the last look.
    fn count(&mut self, gap: Duration, context: &Context) {
        let wait = context.tuning.executor.hold_records_after;
        let outages = self.down_since.values().filter(|&&since| since + wait <= self.last_look);
        let newest_outage = outages.copied().max();
        let lifetime = context.tuning.sequencer.dispatch.checkpoint_report_lifetime;
        for (partition, reports) in &self.reports {
            let recent = reports.iter().flatten().filter(|(_, at)| context.now - *at < lifetime);
            // The quickest replica gives the answers.
            let stuck = recent.map(|(serving, _)| serving.newest_stuck).min();
            if let Some(stuck) = stuck.filter(|_| !self.down_since.contains_key(partition)) {
                let mark = self.marks.entry(*partition).or_default();
                mark.served += gap;
                mark.held_through = mark.held_through.max(stuck).max(newest_outage);
            }
        }
    }
}
