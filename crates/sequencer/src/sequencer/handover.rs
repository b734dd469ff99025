//! A sequencer hands over what it leads when it is told to stop, is slow, or has fallen behind.

use std::time::Duration;

use lockstep_model::{NodeId, Zone, store::LogId};

use super::Sequencer;
use crate::{
    context::Context,
    path::{Regions, Rival},
};

/// Half of the time that a driver gives a drain, so that the rest is left for handing over the note.
const LEAVE_AFTER: Duration = Duration::from_secs(1);

impl Sequencer {
    /// Prepares to stop: hands over what it leads, and refuses new requests. Until it does stop it
    /// follows, votes and feeds as before, which its successors and its own requests need.
    pub fn drain(&mut self) {
        self.gateway.draining = true;
        self.leave_at.get_or_insert(self.context.now + LEAVE_AFTER);
        self.lane.group.retire();
        self.epoch_member.iter_mut().for_each(|epoch_member| epoch_member.group.retire());
    }

    /// Whether it may stop: it has finished its work, and its note is where its next process needs it.
    pub fn is_drained(&self) -> bool {
        self.has_finished() && self.epoch_member.as_ref().is_none_or(|it| it.group.has_left())
    }

    /// Whether it is draining, owes no answer, and has successors. Without a majority, never.
    pub(super) fn has_finished(&self) -> bool {
        let mut groups = self
            .epoch_member
            .iter()
            .map(|epoch_member| &epoch_member.group)
            .chain([&self.lane.group]);
        self.gateway.draining
            && !self.gateway.owes_answers()
            && self.reads.pending() == 0
            && groups.all(|group| group.leader().is_some() && !group.is_leader())
    }

    /// Compares this machine with the other members of its groups, and gives up the lead of a group
    /// in which another is much quicker.
    pub(super) fn give_way_if_slow(&mut self) {
        let is_slowed_by_load = self.is_slowed_by_load();
        let is_overloaded = self.context.now < self.overloaded_until;
        let Sequencer { context, speed, lane, epoch_member, .. } = self;
        let (now, path, status) =
            (context.now, context.tuning.path, context.tuning.sequencer.status);
        let siblings = Zone::ALL.map(|zone| NodeId::Sequencer(context.lane, zone));
        if let Some((latency, _)) = advertised(&siblings, context).min() {
            speed.compare_with_sibling(latency, now, &path);
        }
        let (regions, own) = (Regions::survey(context), speed.latency(now, &path));
        let rival = |log, members: &[NodeId], context: &Context| {
            let judge =
                |node, latency| regions.as_ref().map_or(latency, |it| it.judge(log, node, latency));
            let (theirs, node) =
                advertised(members, context).map(|(it, node)| (judge(node, it), node)).min()?;
            Some(Rival { node, theirs, mine: judge(context.me, own?) })
        };
        let sibling = rival(LogId::Lane, &siblings, context);
        lane.group.name_heir(sibling.map(|it| it.node));
        if let Some(member) = epoch_member {
            // A whole zone may fail.
            let mut elsewhere = context.topology.epoch_members();
            elsewhere.retain(|it| it.zone() != context.me.zone());
            member.group.name_heir(rival(LogId::Epochs, &elsewhere, context).map(|it| it.node));
        }
        // A leader's `is_slow` would not do here, since the costs that others advertise excuse it.
        let measured_latency = |leader: Option<NodeId>| {
            let leader = leader.filter(|&node| node != context.me)?;
            let standing = context.routes.standing(leader, now, &status)?;
            Some(standing.round_trip? + standing.sync_time?)
        };
        let epoch_leader = epoch_member.as_ref().and_then(|member| member.group.leader());
        for (log, leader) in [(LogId::Lane, lane.group.leader()), (LogId::Epochs, epoch_leader)] {
            speed.compare_with_leader(log, measured_latency(leader), now, &path);
        }
        if is_slowed_by_load {
            return speed.forget_rivals();
        }
        // What a successor advertises is slow to show that all disks have become slow at once.
        if let Some(member) = epoch_member
            && let rival = rival(LogId::Epochs, &context.topology.epoch_members(), context)
            && let Some(rival) = speed.successor(LogId::Epochs, rival, is_overloaded, now, &path)
            && rival.is_worth_it_at(member.group.write_time_of(rival.node, now), &path)
            && member.group.hand_over(rival.node, context)
        {
            speed.gave_way(LogId::Epochs, now, &path);
        }
        if let Some(rival) = speed.successor(LogId::Lane, sibling, is_overloaded, now, &path)
            && context.routes.standing(rival.node, now, &status).is_some_and(|it| it.is_level)
            && rival.is_worth_it_at(lane.group.write_time_of(rival.node, now), &path)
            && lane.hand_over(rival.node, context)
        {
            speed.gave_way(LogId::Lane, now, &path);
        }
    }

    /// Whether it is overloaded, and the leaders of the other lanes are about as slow. The load would follow the
    /// lead, so a successor would be no quicker, and would first let a new backlog in.
    fn is_slowed_by_load(&self) -> bool {
        let Sequencer { context, speed, overloaded_until, .. } = self;
        let (now, tuning) = (context.now, &context.tuning);
        if now >= *overloaded_until {
            return false;
        }
        let others = context.topology.sequencers().filter(|&node| node != context.me);
        let standings =
            others.filter_map(|node| context.routes.standing(node, now, &tuning.sequencer.status));
        let leaders = standings.filter(|it| it.leads);
        let mut latencies =
            Vec::from_iter(leaders.filter_map(|it| Some(it.round_trip? + it.sync_time?)));
        latencies.sort_unstable();
        latencies
            .get(latencies.len() / 2)
            .is_some_and(|&median| !speed.is_outrun_by(2 * median, now, &tuning.path))
    }

    /// Only a leader that is level with the newest epoch writes watermarks. One that has not been for
    /// a long while, unlike a sibling, would let every lane's log fill up.
    pub(super) fn give_way_if_behind(&mut self) {
        let context = &mut self.context;
        let (now, status) = (context.now, context.tuning.sequencer.status);
        if now - self.level_at < 2 * status.stand_in_after {
            return;
        }
        let siblings = [1, 2].map(|steps| context.me.zone().plus(steps));
        for sibling in siblings.map(|zone| NodeId::Sequencer(context.lane, zone)) {
            let standing = context.routes.standing(sibling, now, &status);
            if standing.is_some_and(|it| it.is_level && it.latency.is_some())
                && self.lane.hand_over(sibling, context)
            {
                return;
            }
        }
    }
}

/// The latencies of those other `members` that could lead.
fn advertised(members: &[NodeId], context: &Context) -> impl Iterator<Item = (Duration, NodeId)> {
    members.iter().filter(|&&node| node != context.me).filter_map(|&node| {
        let standing = context.routes.standing(node, context.now, &context.tuning.sequencer.status);
        Some((standing?.latency?, node))
    })
}
