//! From which member of each other lane this sequencer takes its parts, and to which it sends row sets.
//!
//! All three members of a lane have the same parts. Taking them from all three would triple the frames, so a
//! sequencer subscribes to one, its *source* in that lane. The members of each lane are ranked: the leader first, and
//! a slow or silent member last. A sequencer chooses the source that has its own rank. So leaders take from leaders,
//! and supplying the followers costs them nothing. Row sets go to the members that are [active](super::trail).
//!
//! The ranks come from the status broadcasts, and nobody has to agree on them. A subscription is a
//! lease that is renewed with each broadcast, so the old source still sends for a moment after the
//! choice has moved on, and nothing is lost in between.
//!
//! A source that owes something and has said nothing at all counts as silent. One that is merely
//! late does not, because in an overload all are late, and changing sources would only add frames.

use std::time::Duration;

use lockstep_model::{
    LaneId, NodeId, Time, Zone,
    message::Standing,
    tuning::{PathTuning, StatusTuning},
};
use smallvec::SmallVec;

pub struct Routes {
    lane: LaneId,
    zone: Zone,
    /// By lane.
    routes: Vec<Route>,
}

struct Route {
    /// By zone.
    members: [Member; 3],
    source: Zone,
    /// Since when the source has owed something, and said nothing.
    awaited_since: Option<Time>,
    /// When a member last said that it leads and is level, so that it writes the lane's watermarks.
    led_at: Time,
}

#[derive(Clone, Copy, Default)]
struct Member {
    /// Its last status broadcast, and when that came.
    standing: Option<(Standing, Time)>,
    heard_at: Time,
    is_silent: bool,
    /// Until then, it subscribes to this sequencer.
    subscribed_until: Time,
}

impl Routes {
    /// Until the first status broadcasts, sources are in their own zone.
    pub fn new(lane: LaneId, zone: Zone, lanes: u16, now: Time, tuning: &PathTuning) -> Routes {
        let mut members = [Member::default(); 3];
        members[zone.index()].subscribed_until = now + tuning.lease;
        let routes =
            (0..lanes).map(|_| Route { members, source: zone, awaited_since: None, led_at: now });
        Routes { lane, zone, routes: routes.collect() }
    }

    pub fn source(&self, lane: LaneId) -> Zone {
        self.routes[lane.index()].source
    }

    /// The members of `lane` that should get its row sets, among those that can be reached: each that is active, and
    /// the best in any case.
    pub fn takers(
        &self,
        lane: LaneId,
        is_reached: impl Fn(NodeId) -> bool,
        now: Time,
        tuning: &StatusTuning,
    ) -> impl Iterator<Item = NodeId> {
        let ranked = self.routes[lane.index()].ranked(now, tuning).into_iter();
        let reached =
            ranked.map(move |zone| NodeId::Sequencer(lane, zone)).filter(move |&it| is_reached(it));
        let is_active = move |node| self.standing(node, now, tuning).is_some_and(|it| it.is_active);
        reached.enumerate().filter(move |&(rank, it)| rank == 0 || is_active(it)).map(|it| it.1)
    }

    /// Whether a sequencer has said that it takes epochs and parts in batches.
    pub fn trails(&self, node: NodeId) -> bool {
        let NodeId::Sequencer(lane, zone) = node else { return false };
        self.routes[lane.index()].members[zone.index()].standing.is_some_and(|(it, _)| it.trails)
    }

    /// The zones of this sequencer's lane: its own, and then the others from the best.
    pub fn nearest(&self, now: Time, tuning: &StatusTuning) -> [Zone; 3] {
        let ranked = self.routes[self.lane.index()].ranked(now, tuning);
        let mut zones = [0, 1, 2].map(|steps| self.zone.plus(steps));
        zones[1..]
            .sort_by_key(|zone| ranked.iter().position(|it| it == zone).unwrap_or(usize::MAX));
        zones
    }

    /// The leader of `lane`, or while it has none that is in touch, its next best member.
    pub fn first(&self, lane: LaneId, now: Time, tuning: &StatusTuning) -> Zone {
        self.routes[lane.index()].ranked(now, tuning).first().copied().unwrap_or(self.zone)
    }

    /// Whether some member of `lane` is in touch and assembles the newest epochs.
    pub fn is_feeding(&self, lane: LaneId, now: Time, tuning: &StatusTuning) -> bool {
        self.routes[lane.index()].members.iter().any(|it| it.standing(now, tuning).is_some())
    }

    /// Whether some sequencer that is in touch has no room for more epochs.
    pub fn is_any_full_of_epochs(&self, now: Time, tuning: &StatusTuning) -> bool {
        let members = self.routes.iter().flat_map(|route| &route.members);
        members.filter_map(|it| it.standing(now, tuning)).any(|it| it.is_full_of_epochs)
    }

    /// The members of `lane` that take this sequencer's parts, and perhaps all that do not trail.
    pub fn subscribers(
        &self,
        lane: LaneId,
        adds_prompt: bool,
        now: Time,
    ) -> impl Iterator<Item = NodeId> + use<> {
        let members = self.routes[lane.index()].members.map(|it| {
            now < it.subscribed_until
                || (adds_prompt && it.standing.is_some_and(|(it, _)| !it.trails))
        });
        let (is_own, own_zone) = (lane == self.lane, self.zone);
        let takes =
            move |zone: &Zone| if is_own { *zone == own_zone } else { members[zone.index()] };
        Zone::ALL.into_iter().filter(takes).map(move |zone| NodeId::Sequencer(lane, zone))
    }

    /// What a sequencer that is in touch and feeding its replicas has last said of itself.
    pub fn standing(&self, node: NodeId, now: Time, tuning: &StatusTuning) -> Option<Standing> {
        let NodeId::Sequencer(lane, zone) = node else { return None };
        self.routes[lane.index()].members[zone.index()].standing(now, tuning)
    }

    /// How long nothing has come from a sequencer.
    pub fn silence_of(&self, node: NodeId, now: Time) -> Duration {
        let NodeId::Sequencer(lane, zone) = node else { return Duration::MAX };
        now - self.routes[lane.index()].members[zone.index()].heard_at
    }

    /// Notes any message from a sequencer.
    #[inline]
    pub fn hear(&mut self, lane: LaneId, zone: Zone, now: Time) {
        let route = &mut self.routes[lane.index()];
        route.awaited_since.take_if(|_| zone == route.source);
        let member = &mut route.members[zone.index()];
        (member.heard_at, member.is_silent) = (now, false);
    }

    pub fn hear_standing(&mut self, lane: LaneId, zone: Zone, standing: Standing, now: Time) {
        let route = &mut self.routes[lane.index()];
        route.members[zone.index()].standing = Some((standing, now));
        // A stand-in would have to replay the same epochs as a leader that is catching up.
        if standing.leads && (standing.is_level || standing.is_gaining) {
            route.led_at = now;
        }
    }

    /// A member says that it leads. Its predecessor would otherwise keep its rank until its last word lapses.
    pub fn hear_leader(&mut self, lane: LaneId, now: Time, tuning: &PathTuning) {
        for member in &mut self.routes[lane.index()].members {
            let led = member.standing.is_some_and(|(standing, _)| standing.leads);
            member.is_silent |= led && now - member.heard_at >= tuning.silent_after;
        }
    }

    /// Whether the lane has long had no leader that could write its watermarks. One that is in touch
    /// gets longer. If it is behind because all are overloaded, a stand-in's replay would only add to that.
    pub fn is_unled(&self, lane: LaneId, now: Time, tuning: &StatusTuning) -> bool {
        let Route { members, led_at, .. } = &self.routes[lane.index()];
        let mut standings = members.iter().filter_map(|it| it.standing);
        let has_leader = standings.any(|(it, at)| it.leads && now - at < tuning.stand_in_after);
        now - *led_at
            >= if has_leader { tuning.overrule_leader_after } else { tuning.stand_in_after }
    }

    pub fn hear_subscription(&mut self, lane: LaneId, zone: Zone, until: Time) {
        self.routes[lane.index()].members[zone.index()].subscribed_until = until;
    }

    /// Notes that the source in `lane` owes parts or row sets, unless it has only just sent them.
    pub fn await_from(&mut self, lane: LaneId, now: Time, tuning: &PathTuning) {
        let route = &mut self.routes[lane.index()];
        if lane != self.lane && now - route.members[route.source.index()].heard_at > tuning.tick {
            route.awaited_since.get_or_insert(now);
        }
    }

    /// When a source will count as silent, if nothing comes from it.
    pub fn deadline(&self, tuning: &PathTuning) -> Option<Time> {
        let earliest = self.routes.iter().filter_map(|route| route.awaited_since).min();
        earliest.map(|since| since + tuning.silent_after)
    }

    /// Chooses the sources afresh, and returns those that are new.
    pub fn choose(&mut self, now: Time, path: &PathTuning, status: &StatusTuning) -> Vec<NodeId> {
        let own = self.routes[self.lane.index()].ranked(now, status);
        let rank = own.iter().position(|&zone| zone == self.zone).unwrap_or(own.len());
        let mut changed = Vec::new();
        for (lane, route) in (0..).map(LaneId).zip(&mut self.routes) {
            if route.awaited_since.take_if(|since| now - *since >= path.silent_after).is_some() {
                route.members[route.source.index()].is_silent = true;
            }
            let ranked = route.ranked(now, status);
            if let Some(&best) = ranked.get(rank).or(ranked.last())
                && lane != self.lane
                && best != route.source
            {
                (route.source, route.awaited_since) = (best, None);
                changed.push(NodeId::Sequencer(lane, best));
            }
        }
        changed
    }
}

impl Route {
    /// The members that are fit to be a source, best first.
    fn ranked(&self, now: Time, tuning: &StatusTuning) -> SmallVec<[Zone; 3]> {
        let fit = |zone: Zone| Some((self.members[zone.index()].standing(now, tuning)?, zone));
        let mut members: SmallVec<[_; 3]> = Zone::ALL.into_iter().filter_map(fit).collect();
        members.sort_by_key(|(standing, _)| (!standing.leads, standing.is_slow));
        members.into_iter().map(|(_, zone)| zone).collect()
    }
}

impl Member {
    fn standing(&self, now: Time, tuning: &StatusTuning) -> Option<Standing> {
        let (standing, at) = self.standing?;
        // One lost broadcast must not change a source, so any message shows that it still holds.
        let is_fresh = now - at.max(self.heard_at) < 2 * tuning.report_lifetime;
        (standing.is_feeding && is_fresh && !self.is_silent).then_some(standing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::path::testing::{at, tuning};

    const OWN: LaneId = LaneId(0);
    const OTHER: LaneId = LaneId(1);

    /// In its own lane zone 0 leads and zone 1 is slow. In the other, zone 2 leads and zone 0 is slow.
    fn routes_in(zone: Zone) -> Routes {
        let mut routes = Routes::new(OWN, zone, 2, at(0), &tuning().path);
        for (lane, leader, slow) in [(OWN, 0, 1), (OTHER, 2, 0)] {
            for member in Zone::ALL {
                let (leads, is_slow) = (member == Zone(leader), member == Zone(slow));
                let standing = Standing { is_feeding: true, leads, is_slow, ..Default::default() };
                routes.hear(lane, member, at(0));
                routes.hear_standing(lane, member, standing, at(0));
            }
        }
        choose(&mut routes, at(0));
        routes
    }

    fn choose(routes: &mut Routes, now: Time) -> Vec<NodeId> {
        routes.choose(now, &tuning().path, &tuning().sequencer.status)
    }

    #[test]
    fn leaders_take_from_leaders_and_slow_members_from_slow_members() {
        assert_eq!(Zone::ALL.map(|zone| routes_in(zone).source(OTHER)), [2, 0, 1].map(Zone));
    }

    #[test]
    fn a_source_that_owes_and_is_silent_is_left_once_and_taken_back_when_it_speaks() {
        let (mut routes, tuning) = (routes_in(Zone(0)), tuning().path);
        routes.await_from(OTHER, at(20_000), &tuning);
        let deadline = routes.deadline(&tuning).unwrap();
        assert_eq!(choose(&mut routes, at(20_001)), []);
        assert_eq!(choose(&mut routes, deadline), [NodeId::Sequencer(OTHER, Zone(1))]);
        assert_eq!((choose(&mut routes, deadline), routes.deadline(&tuning)), (vec![], None));

        routes.hear(OTHER, Zone(2), deadline);
        assert_eq!(choose(&mut routes, deadline), [NodeId::Sequencer(OTHER, Zone(2))]);
    }

    #[test]
    fn a_successor_outranks_a_silent_leader_at_once() {
        let (mut routes, now) = (routes_in(Zone(2)), at(25_000));
        let standing = Standing { is_feeding: true, leads: true, ..Default::default() };
        routes.hear(OWN, Zone(2), now);
        routes.hear_standing(OWN, Zone(2), standing, now);
        routes.hear_leader(OWN, now, &tuning().path);
        assert_eq!(routes.first(OWN, now, &tuning().sequencer.status), Zone(2));
        assert_eq!(choose(&mut routes, now), [NodeId::Sequencer(OTHER, Zone(2))]);
    }

    #[test]
    fn a_source_that_is_late_but_talking_is_kept() {
        let (mut routes, tuning) = (routes_in(Zone(0)), tuning().path);
        routes.await_from(OTHER, at(20_000), &tuning);
        routes.hear(OTHER, Zone(1), at(21_000));
        assert!(routes.deadline(&tuning).is_some(), "another member does not speak for it");
        routes.hear(OTHER, Zone(2), at(21_000));
        assert_eq!(routes.deadline(&tuning), None);
    }

    #[test]
    fn with_no_member_fit_the_source_stays() {
        let mut routes = routes_in(Zone(0));
        assert_eq!((choose(&mut routes, at(60_000_000)), routes.source(OTHER)), (vec![], Zone(2)));
    }

    #[test]
    fn a_subscription_lapses_unless_it_is_renewed() {
        let (mut routes, start) = (routes_in(Zone(0)), at(0) + tuning().path.lease);
        let after = |millis| start + std::time::Duration::from_millis(millis);
        [10, 20].into_iter().for_each(|it| routes.hear_subscription(OTHER, Zone(1), after(it)));
        let subscribers = |now| routes.subscribers(OTHER, false, now).collect::<Vec<_>>();
        assert_eq!(subscribers(after(19)), [NodeId::Sequencer(OTHER, Zone(1))]);
        assert_eq!(subscribers(after(20)), []);
    }
}
