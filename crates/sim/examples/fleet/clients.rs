//! The game servers: an open loop of requests, routed, hedged and retried roughly as `lockstep-client` does it.
//!
//! They are modelled as one client that learns of a new leader at once.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use fastrand::Rng;
use lockstep_model::{LogTime, Placement, txn::Txn};
use lockstep_sequencer::{Answer, Caller, Submission, SubmissionId, Wait};

use crate::{
    load::{Class, Load},
    machine::NEVER,
    noise::exponential,
    options::{Options, WARM_UP_US},
};

const FIRST_REQUEST_AT: f64 = 1.5e6;
const MAX_COPIES: usize = 3;
const REQUESTS_PER_HEDGE: f64 = 20.0;
const MAX_SAVED_HEDGES: f64 = 100.0;
const RESUMPTION_US: f64 = 5e3;
const BACK_OFF_US: f64 = 5e3;

pub struct Clients {
    rng: Rng,
    load: Load,
    placement: Placement,
    rate: f64,
    ramp_from: f64,
    window: Range<f64>,
    next_at: f64,
    /// By sequencer.
    routes: Vec<Route>,
    /// By lane.
    pub leaders: Vec<usize>,
    pending: BTreeMap<u64, Request>,
    next_number: u64,
    /// Requests that have been refused, and when to send each again.
    retries: VecDeque<(f64, u64)>,
    does_retry: bool,
    /// Earlier requests have been looked at for a hedge.
    hedged_up_to: u64,
    hedge_credit: f64,
    /// While the whole order stands still.
    stall: Range<f64>,
    usual_wait_us: f64,
    outbox: BTreeMap<usize, Vec<(SubmissionId, Submission)>>,
    pub ended: Vec<Ended>,
    /// By class: the commits that were heard of while the run was measured.
    pub committed: [u64; 3],
    pub events: BTreeMap<&'static str, u64>,
}

pub struct Ended {
    pub due_at: f64,
    /// [`NEVER`] if it failed.
    pub wait_us: f64,
    pub class: Class,
    pub lane: usize,
}

struct Request {
    txn: Txn,
    due_at: f64,
    class: Class,
    lane: usize,
    /// The sequencers that owe an answer.
    copies: Vec<usize>,
    last_route: usize,
}

#[derive(Clone, Default)]
struct Route {
    owed: usize,
    silent_since: f64,
    heard_at: f64,
    longest_silence: f64,
    is_quiet: bool,
}

impl Clients {
    pub fn new(options: &Options, rng: &mut Rng) -> Clients {
        let (placement, lanes) = (options.topology().into(), usize::from(options.lanes));
        Clients {
            rng: rng.fork(),
            load: Load::new(options, &placement, rng.fork()),
            placement,
            rate: (options.trade_rate() + options.drop) / f64::from(options.thin),
            ramp_from: options.settle * 1e6,
            window: options.window(),
            next_at: FIRST_REQUEST_AT,
            routes: vec![Route { longest_silence: 20e3, ..Route::default() }; 3 * lanes],
            leaders: (0..lanes).map(|lane| 3 * lane).collect(),
            pending: BTreeMap::new(),
            next_number: 1,
            retries: VecDeque::new(),
            does_retry: !options.no_retries,
            hedged_up_to: 0,
            hedge_credit: 0.0,
            stall: 0.0..0.0,
            usual_wait_us: 0.0,
            outbox: BTreeMap::new(),
            ended: Vec::new(),
            committed: [0; 3],
            events: BTreeMap::new(),
        }
    }

    pub fn deploy(&mut self) {
        let submission = self.submission(&Load::deployment());
        self.outbox.entry(self.leaders[0]).or_default().push((SubmissionId(0), submission));
    }

    /// What to send to each sequencer.
    pub fn poll(
        &mut self,
        now: f64,
        log_time: LogTime,
        is_away: &[bool],
    ) -> BTreeMap<usize, Vec<(SubmissionId, Submission)>> {
        self.hedge_around_quiet_routes(is_away, now);
        self.hedge_slow_requests(now);
        while let Some((_, number)) = self.retries.pop_front_if(|(at, _)| *at <= now) {
            self.send_elsewhere(number, "retried", now);
        }
        let ramp = ((now - self.ramp_from) / (WARM_UP_US / 2.0)).clamp(0.03, 1.0);
        while self.next_at <= now.min(self.window.end + 100e3) {
            let (txn, home, class) = self.load.draw(log_time);
            let lane = self.placement.topology().dispatcher_of(home).index();
            let (due_at, number, leader) = (self.next_at, self.next_number, self.leaders[lane]);
            let request = Request { txn, due_at, class, lane, copies: vec![], last_route: leader };
            self.pending.insert(number, request);
            let route = if self.routes[leader].is_quiet { self.first_beside(lane) } else { leader };
            self.send(number, route, now);
            self.hedge_credit =
                (self.hedge_credit + 1.0 / REQUESTS_PER_HEDGE).min(MAX_SAVED_HEDGES);
            self.next_number += 1;
            self.next_at += exponential(&mut self.rng, 1e6 / (self.rate * ramp));
        }
        std::mem::take(&mut self.outbox)
    }

    pub fn hear(&mut self, from: usize, answers: Vec<(SubmissionId, Answer)>, now: f64) {
        let limit = self.quiet_after();
        let route = &mut self.routes[from];
        let silence = (now - route.silent_since).min(limit * 0.75);
        route.longest_silence = silence.max(route.longest_silence * (1.0 - 1.0 / 1024.0));
        route.owed = route.owed.saturating_sub(answers.len());
        (route.silent_since, route.heard_at, route.is_quiet) = (now, now, false);
        for (SubmissionId(number), answer) in answers {
            let Some(request) = self.pending.get_mut(&number) else { continue };
            request.copies.retain(|&it| it != from);
            let wait_us = match answer {
                Answer::Decided(_, Ok(_)) => now - request.due_at,
                Answer::Refused(refusal) if refusal.retryable() => {
                    match (request.copies.is_empty(), self.does_retry) {
                        (true, true) => self.retries.push_back((now + BACK_OFF_US, number)),
                        (true, false) => self.end(number, NEVER),
                        (false, _) => {}
                    }
                    self.count(refusal.code(), now);
                    continue;
                }
                _ => NEVER,
            };
            if wait_us < NEVER {
                self.committed[request.class as usize] += u64::from(self.window.contains(&now));
                self.usual_wait_us += (wait_us - self.usual_wait_us) / 4096.0;
            }
            self.end(number, wait_us);
        }
    }

    /// A sequencer has started again, and knows nothing of what it owed.
    pub fn reconnect(&mut self, to: usize, now: f64) {
        self.routes[to] = Route { longest_silence: 20e3, ..Route::default() };
        for (&number, request) in self.pending.iter_mut().filter(|it| it.1.copies.contains(&to)) {
            request.copies.retain(|&it| it != to);
            if request.copies.is_empty() {
                self.retries.push_back((now + BACK_OFF_US, number));
            }
        }
    }

    /// Fails what is still pending.
    pub fn give_up(&mut self) {
        Vec::from_iter(self.pending.keys().copied()).into_iter().for_each(|it| self.end(it, NEVER));
    }

    /// By lane: when its oldest pending request was due.
    pub fn oldest_due_at(&self, lane: usize) -> Option<f64> {
        self.pending.values().find(|it| it.lane == lane).map(|it| it.due_at)
    }

    pub fn is_claim(&self, SubmissionId(number): SubmissionId) -> bool {
        self.pending.get(&number).is_some_and(|it| it.class == Class::Claim)
    }

    pub fn has_ended(&self, now: f64) -> bool {
        let oldest = self.pending.first_key_value();
        now > self.window.end && oldest.is_none_or(|(_, it)| it.due_at >= self.window.end)
    }

    fn end(&mut self, number: u64, wait_us: f64) {
        let Request { due_at, class, lane, .. } = self.pending.remove(&number).expect("pending");
        if self.window.contains(&due_at) {
            self.ended.push(Ended { due_at, wait_us, class, lane });
        }
    }

    fn count(&mut self, event: &'static str, now: f64) {
        if now >= self.window.start {
            *self.events.entry(event).or_default() += 1;
        }
    }

    fn submission(&self, txn: &Txn) -> Submission {
        let caller = Caller { is_admin: true, ..Caller::default() };
        Submission::new(txn, &self.placement, Wait::Outcome, Duration::from_secs(10), caller)
    }

    fn send(&mut self, number: u64, to: usize, now: f64) {
        let submission = self.submission(&self.pending[&number].txn).with_random_id();
        let request = self.pending.get_mut(&number).expect("pending");
        request.copies.push(to);
        request.last_route = to;
        let route = &mut self.routes[to];
        if route.owed == 0 {
            route.silent_since = now;
        }
        route.owed += 1;
        // A sequencer has at most one copy at a time.
        self.outbox.entry(to).or_default().push((SubmissionId(number), submission));
    }

    fn send_elsewhere(&mut self, number: u64, event: &'static str, now: f64) {
        if let Some(request) = self.pending.get(&number).filter(|it| it.copies.len() < MAX_COPIES) {
            let route = self.other(request.last_route, &request.copies);
            if !request.copies.contains(&route)
                && (request.copies.is_empty() || !self.routes[route].is_quiet)
            {
                self.send(number, route, now);
                self.count(event, now);
            }
        }
    }

    /// The route for a first copy while the lane's leader is quiet.
    fn first_beside(&self, lane: usize) -> usize {
        let rank = |&it: &usize| {
            let Route { owed, is_quiet, .. } = self.routes[it];
            (
                is_quiet,
                self.leaders[it / 3] != it,
                if it / 3 == lane { owed } else { 2 * owed + 256 },
            )
        };
        (0..self.routes.len()).min_by_key(rank).expect("there is a lane")
    }

    /// The route that shares the least with the one that failed.
    fn other(&self, failed: usize, copies: &[usize]) -> usize {
        let rank = |&it: &usize| {
            let Route { owed, is_quiet, .. } = self.routes[it];
            let shared = (it / 3 == failed / 3, it % 3 == failed % 3);
            (copies.contains(&it), is_quiet, shared, self.leaders[it / 3] != it, owed)
        };
        (0..self.routes.len()).min_by_key(rank).expect("there is a lane")
    }

    fn quiet_after(&self) -> f64 {
        (2.0 * self.usual_wait_us).clamp(20e3, 1e6)
    }

    fn hedge_around_quiet_routes(&mut self, is_away: &[bool], now: f64) {
        let limit = self.quiet_after();
        let heard_at = self.routes.iter().map(|it| it.heard_at).fold(0.0, f64::max);
        if now - heard_at >= limit / 2.0 && self.routes.len() > 3 {
            let start = if self.stall.contains(&now) { self.stall.start } else { now };
            self.stall = start..now + RESUMPTION_US;
        }
        // In a stall, the sequencers are asked whether they are there.
        let is_stalled = self.stall.contains(&now);
        if is_stalled && now - self.stall.start < (limit / 4.0).max(10e3) {
            return;
        }
        for (index, &is_away) in is_away.iter().enumerate() {
            let route = &mut self.routes[index];
            if is_stalled && !is_away {
                (route.silent_since, route.is_quiet) = (now, false);
                continue;
            }
            let unusual = (2.0 * route.longest_silence).max(10e3);
            let is_silent = is_stalled
                || heard_at - route.silent_since >= unusual
                || now - route.silent_since >= limit;
            if route.owed > 0 && is_silent && !std::mem::replace(&mut route.is_quiet, true) {
                let is_stranded = |it: &Request| {
                    it.copies.contains(&index)
                        && it.copies.iter().all(|&it| self.routes[it].is_quiet)
                };
                let stranded = self.pending.iter().filter(|(_, it)| is_stranded(it));
                for number in Vec::from_iter(stranded.map(|(&number, _)| number)) {
                    self.send_elsewhere(number, "hedged for silence", now);
                }
            }
        }
    }

    fn hedge_slow_requests(&mut self, now: f64) {
        let slow_before = now - 2.0 * self.quiet_after();
        while let Some((&number, request)) = self.pending.range(self.hedged_up_to..).next()
            && request.due_at <= slow_before
        {
            self.hedged_up_to = number + 1;
            if request.copies.len() == 1 && self.hedge_credit >= 1.0 {
                self.hedge_credit -= 1.0;
                self.send_elsewhere(number, "hedged for slowness", now);
            }
        }
    }
}
