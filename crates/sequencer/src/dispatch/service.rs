//! Writes the [service marks](lockstep_model::ageing) by which idempotency records age.
//!
//! A partition *serves* while one of its replicas says that it is up to date, and gateways let
//! requests through to it, which they cannot once the logs are full. Each of its lane's sequencers
//! adds up that time, and the one that leads writes the sum in a mark. The mark holds the records
//! that were made before
//!
//! - the newest transaction that is stuck on the partition, which may not have run, and
//! - the present outage of any other partition, since repeats that name that one are refused.
//!
//! Sequencers tell each other when each outage began. One that has restarted would otherwise take
//! the outage for a new one, and hold another lifetime's worth of records.
//!
//! Invariant: a missing mark, or one that holds too much, only keeps records for longer.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Epoch, LogTime, PartitionId, Time, Zone, ageing::ServiceMark, log::LaneEntry, message::Serving,
};

use crate::{context::Context, epochs::Chain, lane::Lane};

type Marks = BTreeMap<PartitionId, ServiceMark>;

#[derive(Default)]
pub struct Service {
    /// The last word of each replica that is up to date, and when it came.
    reports: BTreeMap<PartitionId, [Option<(Serving, Time)>; 3]>,
    /// For each partition of the cluster that is down.
    outages: BTreeMap<PartitionId, Outage>,
    /// For the partitions that have served since marks were last due.
    marks: Marks,
    /// The truncation point, and when this sequencer first saw it.
    trimmed: (Epoch, LogTime),
    first_look: Option<LogTime>,
    last_look: LogTime,
    next_marks: Option<LogTime>,
}

struct Outage {
    /// When this sequencer first saw it.
    noticed: LogTime,
    /// The latest start that any sequencer has seen, since one may have missed a break in it.
    began: Option<LogTime>,
}

impl Service {
    pub fn hear(&mut self, partition: PartitionId, zone: Zone, it: Option<Serving>, now: Time) {
        self.reports.entry(partition).or_default()[zone.index()] = it.map(|it| (it, now));
    }

    /// The outages that have lasted long enough to hold records, and when each began.
    pub fn outages(&self, context: &Context) -> impl Iterator<Item = (PartitionId, LogTime)> {
        let wait = context.tuning.executor.hold_records_after;
        let long = self.outages.iter().filter(move |(_, it)| it.noticed + wait <= self.last_look);
        long.map(|(&partition, it)| (partition, it.began.unwrap_or(it.noticed)))
    }

    /// Takes in another sequencer's [outages](Service::outages).
    pub fn hear_outages(&mut self, outages: &[(PartitionId, LogTime)]) {
        for (partition, began) in outages {
            if let Some(outage) = self.outages.get_mut(partition) {
                outage.began = outage.began.max(Some(*began));
            }
        }
    }

    /// To be called while this sequencer is in touch.
    pub fn poll(
        &mut self,
        is_down: impl Fn(PartitionId) -> bool,
        chain: &Chain,
        lane: &mut Lane,
        context: &mut Context,
    ) {
        let time = chain.head().time;
        if time < self.last_look + context.tuning.sequencer.dispatch.service_look_interval {
            return;
        }
        if self.trimmed.0 != chain.oldest().epoch {
            self.trimmed = (chain.oldest().epoch, time);
        }
        // A full log refuses look-ups too. One that is still being trimmed refuses only a flood.
        let is_untrimmed = self.trimmed.1 + context.tuning.executor.hold_records_after <= time;
        let is_shut = lane.is_full(context) || (is_untrimmed && lane.may_refuse(chain, context));
        let marks = self.look(is_down, is_shut, time, context);
        if lane.group.is_leader() && !marks.is_empty() {
            lane.append(&LaneEntry::ServiceMarks(Vec::from_iter(marks)), context);
        }
    }

    /// Credits the partitions that serve with the time since the last look, and gives any marks
    /// that are due.
    fn look(
        &mut self,
        is_down: impl Fn(PartitionId) -> bool,
        is_shut: bool,
        time: LogTime,
        context: &Context,
    ) -> Marks {
        let is_new = time
            < *self.first_look.get_or_insert(time) + context.tuning.executor.hold_records_after;
        for partition in context.topology.all_partitions() {
            if is_down(partition) {
                let began = (!is_new).then_some(time);
                self.outages.entry(partition).or_insert(Outage { noticed: time, began });
            } else {
                self.outages.remove(&partition);
            }
        }
        // After a longer gap, this sequencer was paused or cut off, and knows nothing of that time.
        let gap_ms = time.millis - std::mem::replace(&mut self.last_look, time).millis;
        let gap =
            Duration::from_millis(gap_ms).min(context.tuning.sequencer.ordering.max_time_step);
        let holds = if is_shut { Vec::new() } else { self.holds(context) };

        // A mark holds for all of its time, so it ends when its hold changes. Otherwise brief
        // outages in close succession would let no record age anywhere.
        let has_changed = holds.iter().any(|(partition, held_through)| {
            self.marks.get(partition).is_some_and(|mark| mark.held_through != *held_through)
        });
        let next = time + context.tuning.sequencer.dispatch.service_mark_interval;
        let is_due = time >= *self.next_marks.get_or_insert(next);
        let ended = has_changed.then(|| std::mem::take(&mut self.marks));
        for (partition, held_through) in holds {
            let mark = self.marks.entry(partition).or_default();
            (mark.served, mark.held_through) = (mark.served + gap, held_through);
        }
        if is_due || has_changed {
            self.next_marks = Some(next);
        }
        ended.or_else(|| is_due.then(|| std::mem::take(&mut self.marks))).unwrap_or_default()
    }

    /// The partitions that serve, each with the time up to which its records are held.
    fn holds(&self, context: &Context) -> Vec<(PartitionId, Option<LogTime>)> {
        let newest_outage = self.outages(context).map(|(_, began)| began).max();
        let lifetime = context.tuning.sequencer.dispatch.checkpoint_report_lifetime;
        let up = self.reports.iter().filter(|(it, _)| !self.outages.contains_key(it));
        let holds = up.filter_map(|(&partition, reports)| {
            let recent = reports.iter().flatten().filter(|(_, at)| context.now - *at < lifetime);
            // The quickest replica gives the answers.
            let stuck = recent.map(|(serving, _)| serving.newest_stuck).min()?;
            Some((partition, stuck.max(newest_outage)))
        });
        holds.collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use lockstep_model::{LaneId, NodeId, Settings, Topology};

    use super::*;

    const HEALTHY: PartitionId = PartitionId(0);
    const OTHER: PartitionId = PartitionId(1);

    fn at(seconds: u64) -> LogTime {
        LogTime { millis: 1000 * seconds }
    }

    /// Looks in each of these seconds, and gives the healthy partition's marks.
    fn watch(
        service: &mut Service,
        seconds: Range<u64>,
        is_other_down: impl Fn(u64) -> bool,
    ) -> Vec<ServiceMark> {
        let (me, topology) =
            (NodeId::Sequencer(LaneId(0), Zone(0)), Topology { partitions: 2, lanes: 1 });
        let context = Context::new(me, topology, Settings::default(), 1, Time::default());
        service.hear(HEALTHY, Zone(0), Some(Serving { newest_stuck: None }), context.now);
        let marks = seconds.filter_map(|second| {
            let is_down = |partition| partition == OTHER && is_other_down(second);
            service.look(is_down, false, at(second), &context).remove(&HEALTHY)
        });
        marks.collect()
    }

    #[test]
    fn records_age_between_the_outages_of_a_partition_that_keeps_failing() {
        // Each outage lasts 7 s, of which the last 2 s hold records.
        let marks = watch(&mut Service::default(), 0..900, |second| second % 9 >= 2);
        let free = marks.iter().filter(|mark| mark.held_through.is_none());
        assert_eq!(free.map(|mark| mark.served.as_secs()).sum::<u64>(), 699);
    }

    #[test]
    fn a_sequencer_that_slept_through_a_break_in_an_outage_learns_when_it_began_again() {
        let service = &mut Service::default();
        watch(service, 0..100, |second| second >= 50);
        service.hear_outages(&[(OTHER, at(800))]);
        service.hear_outages(&[(OTHER, at(20))]);
        let marks = watch(service, 900..930, |_| true);
        assert_eq!(marks.last().unwrap().held_through, Some(at(800)));
    }
}
