//! Writes the [service marks](lockstep_model::ageing) by which idempotency records age.
//!
//! A partition *serves* while one of its replicas says that it is up to date, and gateways let
//! requests through to it, which they cannot once a log is full. Each of its lane's sequencers
//! adds up that time, and the one that leads writes the sum in a mark. While none leads, a
//! [deputy](crate::deputy) does. The mark holds the records
//! of the ids that are stuck on the partition, and those that have a partner that is down. It renews
//! those that the replicas say have been asked for.
//!
//! Invariant: a missing mark, or one that holds too much, only keeps records for longer. Replicas ask
//! for a renewal until they see it.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Epoch, LogTime, PartitionId, Time, Zone,
    ageing::{BucketRange, Hold, Renewed, ServiceMark},
    log::LaneEntry,
    message::{RecordRoom, Serving},
};

use crate::{context::Context, epochs::Chain, lane::Lane};

type Reports = [Option<(Serving, Time)>; 3];
type Marks = BTreeMap<PartitionId, ServiceMark>;

#[derive(Default)]
pub struct Service {
    /// The last word of each replica that is up to date, and when it came.
    reports: BTreeMap<PartitionId, Reports>,
    /// What [`Service::tell_record_rooms`] last gave.
    told_rooms: Vec<(PartitionId, RecordRoom)>,
    has_news_of_room: bool,
    /// When this sequencer last found its own log shut.
    shut_at: Option<Time>,
    /// Until when some sequencer's word counts that its log is. A caller may know only that one.
    shut_until: Time,
    /// For the partitions that have served since marks were last due.
    marks: Marks,
    /// The truncation point, and when this sequencer first saw it.
    trimmed: (Epoch, LogTime),
    last_look: LogTime,
    next_marks: Option<LogTime>,
}

impl Service {
    pub fn hear(
        &mut self,
        partition: PartitionId,
        zone: Zone,
        it: Option<Serving>,
        context: &Context,
    ) {
        let reports = self.reports.entry(partition).or_default();
        reports[zone.index()] = it.map(|it| (it, context.now));
        let told = self.told_rooms.iter().find(|(of, _)| *of == partition);
        if let Some(room) = record_room(reports, context) {
            self.has_news_of_room |= room.is_news_since(told.map(|&(_, it)| it), context.topology);
        }
    }

    /// Whether gateways should not wait for the next regular status broadcast.
    pub fn has_news_of_room(&self) -> bool {
        self.has_news_of_room
    }

    /// For a status broadcast.
    pub fn tell_record_rooms(&mut self, context: &Context) -> Vec<(PartitionId, RecordRoom)> {
        let rooms = self
            .reports
            .iter()
            .filter_map(|(&partition, reports)| Some((partition, record_room(reports, context)?)));
        (self.told_rooms, self.has_news_of_room) = (rooms.collect(), false);
        self.told_rooms.clone()
    }

    /// Whether this sequencer's log may refuse even a look-up. It says no once it is out of touch,
    /// since the others then serve without it.
    pub fn is_shut(&self, context: &Context) -> bool {
        let lifetime = context.tuning.sequencer.dispatch.checkpoint_report_lifetime;
        self.shut_at.is_some_and(|at| context.now - at < lifetime)
    }

    pub fn hear_of_shut_log(&mut self, context: &Context) {
        self.shut_until =
            context.now + context.tuning.sequencer.dispatch.checkpoint_report_lifetime;
    }

    /// For a stand-in, whose sequencer hears the broadcasts.
    pub fn hear_from(&mut self, own: &Service) {
        self.shut_until = own.shut_until;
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
        self.shut_at = is_shut.then_some(context.now);
        let down = Vec::from_iter(context.topology.all_partitions().filter(|&it| is_down(it)));
        let mut marks = self.look(&down, is_shut || context.now < self.shut_until, time, context);
        for (partition, mark) in &mut marks {
            mark.renewed = asked_for(&self.reports[partition], context);
        }
        if lane.group.is_leader() && !marks.is_empty() {
            lane.append(&LaneEntry::ServiceMarks(Vec::from_iter(marks)), context);
        }
    }

    /// Credits the partitions that serve with the time since the last look, and gives any marks
    /// that are due.
    fn look(
        &mut self,
        down: &[PartitionId],
        is_shut: bool,
        time: LogTime,
        context: &Context,
    ) -> Marks {
        // After a longer gap, this sequencer was paused or cut off, and knows nothing of that time.
        let gap_ms = time.millis - std::mem::replace(&mut self.last_look, time).millis;
        let gap =
            Duration::from_millis(gap_ms).min(context.tuning.sequencer.ordering.max_time_step);
        let holds = if is_shut { Vec::new() } else { self.holds(down, context) };

        // A mark holds for all of its time, so it ends when its hold changes. Otherwise brief
        // outages in close succession would hold records for ever.
        let has_changed = holds.iter().any(|(partition, hold)| {
            self.marks.get(partition).is_some_and(|mark| mark.hold != *hold)
        });
        let next = time + context.tuning.sequencer.dispatch.service_mark_interval;
        let is_due = time >= *self.next_marks.get_or_insert(next);
        let ended = has_changed.then(|| std::mem::take(&mut self.marks));
        for (partition, hold) in holds {
            let mark = self.marks.entry(partition).or_default();
            (mark.served, mark.hold) = (mark.served + gap, hold);
        }
        if is_due || has_changed {
            self.next_marks = Some(next);
        }
        ended.or_else(|| is_due.then(|| std::mem::take(&mut self.marks))).unwrap_or_default()
    }

    /// The partitions that serve, each with the records that it must hold.
    fn holds(&self, down: &[PartitionId], context: &Context) -> Vec<(PartitionId, Hold)> {
        let up = self.reports.iter().filter(|(it, _)| down.binary_search(it).is_err());
        let holds = up.filter_map(|(&partition, reports)| {
            let stuck = recent(reports, context).map(|serving| &serving.stuck_buckets);
            // The quickest replica gives the answers. But during an outage, gateways refuse what is
            // stuck on any replica.
            let is_free = stuck.clone().map(Vec::is_empty).max()? && down.is_empty();
            let mut buckets = Vec::from_iter(stuck.flatten().copied().filter(|_| !is_free));
            buckets.sort_unstable();
            buckets.dedup();
            Some((partition, Hold { buckets, partners: down.to_vec() }))
        });
        holds.collect()
    }
}

fn record_room(reports: &Reports, context: &Context) -> Option<RecordRoom> {
    recent(reports, context).filter_map(|serving| serving.record_room).reduce(RecordRoom::merged)
}

fn asked_for(reports: &Reports, context: &Context) -> Renewed {
    let mut all = Renewed::new();
    for (&tenant, ranges) in recent(reports, context).flat_map(|serving| &serving.asked_for) {
        let so_far = all.entry(tenant).or_default();
        *so_far = BucketRange::joined([&so_far[..], ranges].concat(), &context.settings);
    }
    all
}

fn recent<'a>(
    reports: &'a Reports,
    context: &Context,
) -> impl Iterator<Item = &'a Serving> + Clone + use<'a> {
    let (now, lifetime) =
        (context.now, context.tuning.sequencer.dispatch.checkpoint_report_lifetime);
    reports.iter().flatten().filter(move |(_, at)| now - *at < lifetime).map(|(serving, _)| serving)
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
        service.hear(HEALTHY, Zone(0), Some(Serving::default()), &context);
        let marks = seconds.filter_map(|second| {
            let down = Vec::from_iter(is_other_down(second).then_some(OTHER));
            service.look(&down, false, at(second), &context).remove(&HEALTHY)
        });
        marks.collect()
    }

    #[test]
    fn records_age_between_the_outages_of_a_partition_that_keeps_failing() {
        let marks = watch(&mut Service::default(), 0..901, |second| second % 9 < 7);
        let free = marks.iter().filter(|mark| mark.hold.partners.is_empty());
        assert_eq!(free.map(|mark| mark.served.as_secs()).sum::<u64>(), 200);
    }
}
