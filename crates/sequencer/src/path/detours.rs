//! The way round a cut between two sequencers.
//!
//! Any two lanes may have to exchange loans, even for transactions that name the partitions of only
//! one, since a bundle has one host. A loan that cannot travel holds its keys, and then those of
//! whoever waits for them. So each status broadcast says whom its sender does not hear, and what a
//! replica sends goes through a third sequencer while the direct link is cut.
//!
//! One detour is enough. A lane that nobody links to another cannot get that lane's parts either, and
//! reports its partitions unavailable.

use std::collections::BTreeMap;

use lockstep_model::{LaneId, NodeId, Time, Zone};

use crate::context::Context;

/// Whom each sequencer last said that it does not hear, and when that came.
#[derive(Default)]
pub struct Detours(BTreeMap<NodeId, (Vec<NodeId>, Time)>);

impl Detours {
    pub fn hear(&mut self, from: NodeId, cut_off: Vec<NodeId>, now: Time) {
        self.0.insert(from, (cut_off, now));
    }

    /// The sequencers whose status broadcasts do not come here.
    pub fn cut_off(&self, context: &Context) -> Vec<NodeId> {
        context
            .topology
            .sequencers()
            .filter(|&it| self.cut_off_from(it, context).is_none())
            .collect()
    }

    /// A sequencer of another lane that can pass a message on to `to`, if this one cannot reach `to`.
    pub fn around(&self, to: NodeId, context: &Context) -> Option<NodeId> {
        if to == context.me || self.reaches(context.me, to, context) {
            return None;
        }
        // This sequencer's sources come first, since they have its rank.
        let lanes = || context.topology.all_lanes().filter(|&lane| lane != context.lane);
        let mut others = (0..Zone::ALL.len() as u32).flat_map(|steps| {
            lanes()
                .map(move |lane| NodeId::Sequencer(lane, context.routes.source(lane).plus(steps)))
        });
        others.find(|&via| self.reaches(context.me, via, context) && self.reaches(via, to, context))
    }

    /// A sequencer that can pass a message on to `lane`, if this one can reach no member of that.
    pub fn to_lane(&self, lane: LaneId, context: &Context) -> Option<NodeId> {
        let members = Zone::ALL.map(|zone| NodeId::Sequencer(lane, zone));
        if members.iter().any(|&member| self.reaches(context.me, member, context)) {
            return None;
        }
        members.into_iter().find_map(|member| self.around(member, context))
    }

    /// The leader, or if this sequencer cannot reach it, a member of the epoch log that can.
    pub fn to_epoch_leader(&self, leader: NodeId, context: &Context) -> NodeId {
        if leader == context.me || self.reaches(context.me, leader, context) {
            return leader;
        }
        let links = |&via: &NodeId| {
            self.reaches(context.me, via, context) && self.reaches(via, leader, context)
        };
        context.topology.epoch_members().into_iter().find(links).unwrap_or(leader)
    }

    /// If `to` is not heard here, its link to `from` is taken to work both ways or neither.
    pub fn reaches(&self, from: NodeId, to: NodeId, context: &Context) -> bool {
        let hears =
            |listener, speaker| Some(!self.cut_off_from(listener, context)?.contains(&speaker));
        hears(to, from).or_else(|| hears(from, to)).unwrap_or(false)
    }

    fn cut_off_from(&self, listener: NodeId, context: &Context) -> Option<&[NodeId]> {
        let (cut_off, at) = self.0.get(&listener)?;
        // One lost broadcast is no cut.
        (context.now - *at < 2 * context.tuning.sequencer.status.report_lifetime).then_some(cut_off)
    }
}
