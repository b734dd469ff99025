//! Which sequencer gets a request.
//!
//! A new request goes to the leader of the lane that feeds its home partition, where its result will
//! turn up. Any other sequencer gives the same answer a little later, so if that leader is not fit,
//! or is far behind the others, the request goes to the lane leader that owes the fewest answers.
//! Leaders are known from statuses, and sooner from the answers of a sequencer that has handed over.
//! A leader that is full gets [relief](crate::relief) from its followers.
//!
//! A sequencer that owes answers and has sent nothing at all for a while is *quiet*, and is used
//! only as a last resort until it speaks again. One that has been answering steadily turns quiet sooner,
//! once others have gone on answering for twice its longest recent silence.
//!
//! While the whole order stands still, as in an election, all are silent. Copies of all that they owe would double the
//! backlog. So those that owe much get a *roll call*: they are asked for their status. The silence of one that replies
//! counts only from the end of the stall. One that does not is quiet at once, and its requests need not wait for that end.

use std::{sync::Arc, time::Duration};

use lockstep_model::LaneId;
use tokio::{
    sync::{Notify, mpsc},
    time::Instant,
};

use crate::{
    Request,
    link::Frame,
    pace::STATUS_INTERVAL,
    relief::{Load, Relief},
};

/// A frame is sent at the end of the multiplexer's turn, or once it is this large.
pub(crate) const FRAME_BYTES: usize = 64 << 10;
/// A route whose stream is this far behind takes nothing more.
const BACKLOG_BYTES: usize = 4 << 20;

/// A request leaves its home lane only if that leader owes this many answers more than twice what
/// another does. Otherwise the slowest machine would set the highest rate of the whole cluster.
const DETOUR_REQUESTS: usize = 256;

/// No sequencer turns quiet sooner. It is two of a cluster's usual ticks.
const MIN_SILENCE: Duration = Duration::from_millis(10);
/// A silence is forgotten gradually, over about this many messages.
const SILENCE_MEMORY: u32 = 1024;
/// With fewer answers owed, their copies cost less than a roll call.
const MIN_OWED_FOR_ROLL_CALL: usize = 8;

pub(crate) struct Route {
    pub name: String,
    lane: u32,
    zone: u32,
    host: String,
    /// Of its core thread's time, by its last status.
    busy_share: f64,
    relief: Relief,
    stream: Option<mpsc::Sender<Frame>>,
    frame: Frame,
    /// The last attempt under its newest ticket, unless it gives none.
    pub attempt: Option<u128>,
    pub serving: bool,
    pub leader: bool,
    quiet: bool,
    /// Copies sent and not answered, including those whose request has ended elsewhere.
    owed: usize,
    /// When it last answered, or began to owe.
    silent_since: Instant,
    longest_silence: Duration,
    pub heard_at: Option<Instant>,
    roll_call: Option<RollCall>,
    /// Has its link ask for the status now.
    pub wants_status: Arc<Notify>,
}

#[derive(Clone, Copy, PartialEq)]
enum RollCall {
    AskedAt(Instant),
    RepliedAt(Instant),
    Missed,
}

impl Route {
    pub fn new(name: String, lane: u32, zone: u32) -> Route {
        Route {
            name,
            lane,
            zone,
            host: String::new(),
            busy_share: 0.0,
            relief: Relief::default(),
            stream: None,
            frame: Frame::new(),
            attempt: None,
            serving: true,
            leader: false,
            quiet: false,
            owed: 0,
            silent_since: Instant::now(),
            longest_silence: 2 * MIN_SILENCE,
            heard_at: None,
            roll_call: None,
            wants_status: Arc::default(),
        }
    }

    pub fn at(self, address: &str) -> Route {
        Route { host: address.rsplit_once(':').map_or(address, |(host, _)| host).into(), ..self }
    }

    /// A follower on the leader's own machine would only compete for the same processors.
    fn can_relieve(&self, leader: &Route) -> bool {
        let is_fit = self.serving && !self.quiet && self.is_usable();
        self.lane == leader.lane && is_fit && self.host != leader.host
    }

    pub fn reset(&mut self, stream: Option<mpsc::Sender<Frame>>) {
        (self.stream, self.frame, self.owed, self.quiet) = (stream, Frame::new(), 0, false);
    }

    pub fn is_quiet(&self) -> bool {
        self.quiet
    }

    pub fn is_open(&self) -> bool {
        self.stream.is_some()
    }

    pub fn is_usable(&self) -> bool {
        self.is_open() && self.frame.len() < BACKLOG_BYTES
    }

    pub fn owes(&self) -> bool {
        self.owed > 0
    }

    pub fn has_unsent(&self) -> bool {
        !self.frame.is_empty()
    }

    pub fn send(&mut self, request: &Request, sequence: u64, timeout_ms: u32, now: Instant) {
        if self.owed == 0 {
            self.silent_since = now;
        }
        self.owed += 1;
        self.attempt = self.attempt.map(|last| last + 1);
        request.append_to(&mut self.frame, sequence, timeout_ms, self.attempt);
        if self.frame.len() >= FRAME_BYTES {
            self.flush();
        }
    }

    pub fn flush(&mut self) {
        if self.has_unsent()
            && let Some(Ok(slot)) = self.stream.as_ref().map(mpsc::Sender::try_reserve)
        {
            let next = Frame::with_capacity(self.frame.len().min(FRAME_BYTES));
            slot.send(std::mem::replace(&mut self.frame, next));
        }
    }

    /// `limit` is the silence after which any sequencer is quiet.
    pub fn heard(&mut self, answers: usize, limit: Duration, now: Instant) {
        let faded = self.longest_silence - self.longest_silence / SILENCE_MEMORY;
        self.longest_silence = (now - self.silent_since).min(limit * 3 / 4).max(faded);
        self.owed = self.owed.saturating_sub(answers);
        (self.silent_since, self.heard_at, self.quiet) = (now, Some(now), false);
    }

    pub fn heard_status(&mut self, now: Instant) {
        self.roll_call = self.roll_call.and(Some(RollCall::RepliedAt(now)));
    }

    pub fn has_missed_roll_call(&self) -> bool {
        self.roll_call == Some(RollCall::Missed)
    }

    /// Call it at each tick. Returns true at the moment that the route misses its roll call.
    pub fn follow_stall(&mut self, is_stalled: bool, limit: Duration, now: Instant) -> bool {
        match self.roll_call {
            _ if !is_stalled => self.roll_call = None,
            None if self.owed >= MIN_OWED_FOR_ROLL_CALL => {
                self.roll_call = Some(RollCall::AskedAt(now));
                self.wants_status.notify_one();
            }
            Some(RollCall::RepliedAt(at)) if now - at < 2 * STATUS_INTERVAL => {
                (self.silent_since, self.quiet) = (now, false)
            }
            Some(RollCall::AskedAt(at) | RollCall::RepliedAt(at))
                if now - at >= (limit / 4).max(MIN_SILENCE) =>
            {
                (self.roll_call, self.quiet) = (Some(RollCall::Missed), true);
                return true;
            }
            _ => {}
        }
        false
    }

    /// Returns true at the moment that the route turns quiet.
    pub fn falls_quiet(
        &mut self,
        limit: Duration,
        any_heard_at: Option<Instant>,
        now: Instant,
    ) -> bool {
        let unusual = (2 * self.longest_silence).max(MIN_SILENCE);
        let is_alone = any_heard_at.is_some_and(|at| at - self.silent_since >= unusual);
        let falls = !self.quiet && self.owed > 0 && (is_alone || now - self.silent_since >= limit);
        self.quiet |= falls;
        falls
    }
}

/// Whether the whole order seems to stand still: nothing has come from anywhere for this long,
/// though sequencers in more than one zone owe answers. A further copy would only wait too.
pub(crate) fn all_stalled(routes: &[Route], limit: Duration, now: Instant) -> bool {
    let mut zones = routes.iter().filter(|route| route.owes()).map(|route| route.zone);
    let silent = |route: &Route| route.heard_at.is_none_or(|at| now - at >= limit);
    routes.iter().all(silent) && zones.next().is_some_and(|first| zones.any(|zone| zone != first))
}

/// The sequencer on route `from` has said that its lane is led from this zone.
pub(crate) fn follow_leader(routes: &mut [Route], from: usize, zone: u32) {
    let lane = routes[from].lane;
    for route in routes.iter_mut().filter(|route| route.lane == lane) {
        route.leader = route.zone == zone;
    }
}

/// The sequencer on route `from` leads. A quiet predecessor must get no requests when it wakes.
pub(crate) fn depose_quiet(routes: &mut [Route], from: usize) {
    let Route { lane, zone, .. } = routes[from];
    for route in routes.iter_mut().filter(|it| it.lane == lane && it.zone != zone) {
        route.leader &= !route.quiet;
    }
}

/// The sequencer on route `from` has said how busy it is.
pub(crate) fn hear_load(routes: &mut [Route], from: usize, load: Load) {
    routes[from].busy_share = load.busy_share;
    let followers = routes.iter().filter(|it| routes[from].leader && it.can_relieve(&routes[from]));
    let mean = followers.map(|it| it.busy_share).reduce(f64::midpoint);
    routes[from].relief.adjust(load, mean);
}

/// The best route for the first copy of a request whose home this lane feeds.
pub(crate) fn first(routes: &[Route], lane: Option<LaneId>) -> Option<usize> {
    let first = best(routes, &[], |route| {
        let is_home = lane.is_none_or(|lane| u32::from(lane.0) == route.lane);
        let backlog = if is_home { route.owed } else { 2 * route.owed + DETOUR_REQUESTS };
        (route.quiet, !route.serving, !route.leader, backlog)
    })?;
    if !routes[first].relief.draw() {
        return Some(first);
    }
    let followers = (0..routes.len()).filter(|&it| routes[it].can_relieve(&routes[first]));
    followers.min_by_key(|&it| routes[it].owed).or(Some(first))
}

/// The best route that holds none of a request's `copies`, and shares the least with the route
/// that let it down: whatever ails that one may ail its lane, or its zone.
pub(crate) fn other(routes: &[Route], failed: usize, copies: &[usize]) -> Option<usize> {
    let Route { lane, zone, .. } = routes[failed];
    best(routes, copies, |route| {
        let shared = (route.lane == lane, route.zone == zone);
        (route.quiet, !route.serving, shared, !route.leader, route.owed)
    })
}

fn best<R: Ord>(routes: &[Route], except: &[usize], rank: impl Fn(&Route) -> R) -> Option<usize> {
    let usable = |index: &usize| routes[*index].is_usable() && !except.contains(index);
    (0..routes.len()).filter(usable).min_by_key(|&index| rank(&routes[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_sequencer_turns_quiet_early_but_only_if_it_is_silent_alone() {
        let ms = Duration::from_millis;
        let falls = |last_gap, others_answer_for| {
            let mut route = Route { owed: usize::MAX, ..Route::new(String::new(), 0, 0) };
            let mut now = route.silent_since;
            for gap in [5; 5000].into_iter().chain([last_gap]) {
                now += ms(gap);
                route.heard(1, ms(20), now);
            }
            route.falls_quiet(ms(20), Some(now + ms(others_answer_for)), now + ms(12))
        };
        assert_eq!([falls(5, 11), falls(5, 4), falls(8, 11)], [true, false, false]);
    }

    #[test]
    fn followers_on_other_machines_take_requests_only_while_their_leader_is_full_of_them() {
        let member = |(zone, address)| Route {
            stream: Some(mpsc::channel(1).0),
            leader: zone == 0,
            busy_share: 0.4,
            ..Route::new(String::new(), 0, zone).at(address)
        };
        let mut routes = Vec::from_iter((0..).zip(["a:1", "a:2", "b:1"]).map(member));
        let mut used_at = |(busy_share, answers_per_second)| {
            (0..4).for_each(|_| hear_load(&mut routes, 0, Load { busy_share, answers_per_second }));
            let firsts = Vec::from_iter((0..200).filter_map(|_| first(&routes, Some(LaneId(0)))));
            [0, 1, 2].map(|route| firsts.contains(&route))
        };
        let (alone, relieved) = ([true, false, false], [true, false, true]);
        let of_many = [0.8, 0.95, 0.8, 0.5].map(|busy_share| (busy_share, 100e3));
        assert_eq!(of_many.map(&mut used_at), [alone, relieved, relieved, alone]);
        let when_full = [40e3, 100e3, 40e3, 20e3].map(|rate| (1.0, rate));
        assert_eq!(when_full.map(&mut used_at), [alone, relieved, relieved, alone]);
    }

    #[test]
    fn a_request_leaves_its_home_lane_only_for_a_much_shorter_queue() {
        let first = |owed: [usize; 3], home| {
            let leader = |(lane, owed)| Route {
                stream: Some(mpsc::channel(1).0),
                leader: true,
                owed,
                ..Route::new(String::new(), lane, 0)
            };
            first(&(0..).zip(owed).map(leader).collect::<Vec<_>>(), home)
        };
        assert_eq!(first([200, 0, 0], Some(LaneId(0))), Some(0));
        assert_eq!(first([2000, 1000, 1000], Some(LaneId(0))), Some(0));
        assert_eq!(first([2000, 700, 600], Some(LaneId(0))), Some(2));
        assert_eq!(first([5, 3, 4], None), Some(1));
    }
}
