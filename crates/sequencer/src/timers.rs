//! Fires [timers](lockstep_model::timer) when they are due.
//!
//! Replicas report the first entry of each of their queues to their lane's leader. Once the log's time has reached it,
//! the leader *sweeps* the queue: it asks that replica for the due entries, a page at a time, and submits a transaction
//! for each through its own gateway. If one aborts, it submits another that postpones the timer.
//!
//! Each tenant's entries in a queue are swept apart, and have places of their own. Nothing is swept while the clocks disagree.
//!
//! A transaction has a few seconds, so that timers which wait for a dead partition soon make way for others. Finding many keys
//! can take longer, so a few of those that run out of time get a *patient* attempt. The rest are postponed.
//!
//! Nothing here needs to last or to be unique. An entry stays in its queue until a transaction removes it, so
//! whatever is lost comes up in the next sweep, and a second transaction finds nothing to do.
//!
//! Invariant: what this module does affects only how late a timer runs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lockstep_model::{
    Blob, Event, NodeId, Output, Tenant, Time,
    message::{Message, Relayed},
    timer::{self, Firing, QueueNews, Timer},
    txn::Txn,
};

use crate::{
    Answer, Caller, Refusal, Submission, SubmissionId, Wait, context::Context, epochs::Chain,
    gateway::Gateway,
};

/// Drivers number their submissions from 0.
const FIRST_SUBMISSION: u64 = 1 << 63;
/// No further page is asked for while this many of a queue's transactions are unanswered.
const MAX_UNANSWERED: usize = 128;
const MAX_BACKOFF_MS: u64 = 600_000;
/// For a timer that did not abort, but was refused for one of its keys or partitions.
const MAX_REFUSED_BACKOFF_MS: u64 = 8000;
/// In report intervals: a transaction's timeout, and how long a failure stays in the status.
const TIMEOUT_INTERVALS: u32 = 30;
const NOTED_INTERVALS: u32 = 600;
const PATIENT_INTERVALS: u32 = 600;
/// In each queue.
const MAX_PATIENT: usize = MAX_UNANSWERED / 4;
/// In report intervals: how long an entry is left alone if it could not even be postponed. A call that has been taken out of its
/// parcel rests as long, since the replicas that trail still report it.
const REST_INTERVALS: u32 = 10;

/// In report intervals. An entry that is further ahead will be reported again in time.
const SOON_INTERVALS: u32 = 10;

#[derive(Default)]
pub struct Timers {
    /// Only those that have something to do soon.
    queues: BTreeMap<(u8, Tenant), Queue>,
    unanswered: BTreeMap<SubmissionId, Attempt>,
    submitted: u64,
    /// The names of the firings that have a transaction under way, or are resting.
    busy: BTreeSet<Blob>,
    resting: VecDeque<(Time, Blob)>,
    /// What to submit in the next turn.
    ready: Vec<(Attempt, Txn)>,
    /// Until when to show it.
    last_failure: Option<(Time, String)>,
}

/// The way by which a report has come. No other may be open.
#[derive(Clone, Copy)]
pub struct Route {
    pub replica: NodeId,
    pub dispatcher: NodeId,
}

struct Queue {
    /// That of its last report.
    route: Route,
    /// What that replica reported, until a page has been asked for.
    first_ms: Option<u64>,
    /// During a sweep, its last entry so far.
    after: Option<Blob>,
    ask_from: Time,
    unanswered: usize,
    patient: usize,
}

struct Attempt {
    queue: u8,
    firing: Firing,
    kind: Kind,
    began: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Fire,
    FirePatiently,
    Postpone,
}

impl Timers {
    /// `wall_ms` is the newest epoch's.
    pub fn hear(
        &mut self,
        route: Route,
        (number, tenant): (u8, Tenant),
        news: QueueNews,
        wall_ms: u64,
        context: &mut Context,
    ) {
        let new = || Queue {
            route,
            patient: 0,
            first_ms: None,
            after: None,
            ask_from: context.now,
            unanswered: 0,
        };
        let soon_ms =
            wall_ms + (SOON_INTERVALS * context.settings.report_interval).as_millis() as u64;
        let queue = self.queues.entry((number, tenant)).or_insert_with(new);
        match news {
            QueueNews::First { at_ms } => {
                (queue.route, queue.first_ms) = (route, Some(at_ms).filter(|&it| it <= soon_ms))
            }
            QueueNews::WantEntries { .. } => {}
            QueueNews::Entries { rows, has_more } => {
                queue.after = rows.last().filter(|_| has_more).map(|(key, _)| key.clone());
                (queue.first_ms, queue.ask_from) = (has_more.then_some(0), context.now);
                for firing in rows.iter().flat_map(|(key, value)| Firing::of_row(key, value)) {
                    if self.busy.insert(firing.name()) {
                        let txn = firing.fire(wall_ms, nonce(context));
                        self.ready.push((
                            Attempt { queue: number, firing, kind: Kind::Fire, began: context.now },
                            txn,
                        ));
                    }
                }
            }
        }
    }

    /// Takes its own answers out of the effects, and goes on with its sweeps.
    #[inline]
    pub fn poll(&mut self, gateway: &mut Gateway, chain: &Chain, context: &mut Context) {
        if self.queues.is_empty() {
            return;
        }
        self.take_answers(context);
        while !self.ready.is_empty() {
            for (attempt, txn) in std::mem::take(&mut self.ready) {
                let id = SubmissionId(FIRST_SUBMISSION + self.submitted);
                self.submitted += 1;
                self.queue(&attempt).unanswered += 1;
                let intervals = if attempt.kind == Kind::FirePatiently {
                    PATIENT_INTERVALS
                } else {
                    TIMEOUT_INTERVALS
                };
                let caller = Caller { tenant: attempt.firing.entry.tenant, ..Caller::default() };
                self.unanswered.insert(id, attempt);
                let timeout = intervals * context.settings.report_interval;
                let submission =
                    Submission::new(&txn, &context.placement, Wait::Outcome, timeout, caller);
                gateway.submit(
                    id,
                    submission.anonymous(),
                    Default::default(),
                    chain.head().time,
                    context,
                );
            }
            gateway.offer_convoys(context);
            self.take_answers(context);
            context.wake_by(context.now);
        }
        while let Some((_, key)) = self.resting.pop_front_if(|(until, _)| *until <= context.now) {
            self.busy.remove(&key);
        }
        let (until_ms, has_time) = (chain.head().wall_ms, !chain.head().clocks_disagree);
        self.queues.retain(|_, it| {
            it.first_ms.is_some()
                || it.after.is_some()
                || it.unanswered > 0
                || context.now < it.ask_from
        });
        for (&(number, tenant), queue) in &mut self.queues {
            if has_time
                && queue.first_ms.is_some_and(|first_ms| first_ms <= until_ms)
                && queue.unanswered < MAX_UNANSWERED
                && context.is_due(queue.ask_from)
            {
                (queue.first_ms, queue.ask_from) =
                    (None, context.now + context.settings.report_interval);
                let news = QueueNews::WantEntries { after: queue.after.clone(), until_ms };
                let (from, to, body) = (
                    context.me,
                    queue.route.replica,
                    Relayed::Timers(number, vec![(tenant, news)]).into(),
                );
                context.send(
                    queue.route.dispatcher,
                    Message::Relay { from, to, via: to.zone(), body },
                );
            }
        }
    }

    fn queue(&mut self, attempt: &Attempt) -> &mut Queue {
        self.queues
            .get_mut(&(attempt.queue, attempt.firing.entry.tenant))
            .expect("no busy queue is forgotten")
    }

    fn take_answers(&mut self, context: &mut Context) {
        if self.unanswered.is_empty() {
            return;
        }
        context.effects.stage_times.retain(|(id, _)| id.0 < FIRST_SUBMISSION);
        let own = context.effects.answers.extract_if(.., |(id, _)| id.0 >= FIRST_SUBMISSION);
        for (id, answer) in Vec::from_iter(own) {
            let attempt = self.unanswered.remove(&id).expect("it is answered once");
            self.queue(&attempt).unanswered -= 1;
            self.queue(&attempt).patient -= usize::from(attempt.kind == Kind::FirePatiently);
            self.answered(attempt, answer, context);
        }
    }

    fn answered(&mut self, attempt: Attempt, answer: Answer, context: &mut Context) {
        use Refusal::{DiskFull, HotKey, OverShare, PartitionUnavailable, Stale};
        let (key, interval) = (attempt.firing.name(), context.settings.report_interval);
        let (fires, began) = (attempt.kind != Kind::Postpone, context.now);
        let Timer { module, procedure, .. } = &attempt.firing.entry.timer;
        let (reason, max_backoff_ms) = match answer {
            Answer::Decided(_, Ok(output)) => {
                let has_run = matches!(output, Output::Value(it) if *it == *timer::RAN);
                if has_run {
                    context.counters.count(Event::TimerRan);
                    context.procedures.count([module, procedure], |it| &mut it.timers_run);
                }
                if attempt.firing.is_in_parcel() {
                    self.resting.push_back((context.now + REST_INTERVALS * interval, key));
                } else {
                    self.busy.remove(&key);
                }
                return;
            }
            Answer::Refused(OverShare { .. }) => {
                self.queue(&attempt).ask_from = context.now + interval;
                self.busy.remove(&key);
                return;
            }
            Answer::Decided(_, Err(abort)) if fires => {
                (format!("{}: {}", <&str>::from(abort.code), abort.message), MAX_BACKOFF_MS)
            }
            Answer::Refused(
                refusal @ (PartitionUnavailable(_) | DiskFull(_) | HotKey { .. } | Stale),
            ) if fires => (format!("{}: {refusal}", refusal.code()), MAX_REFUSED_BACKOFF_MS),
            // The gateway gives up a little before the timeout.
            _ if fires && context.now - attempt.began > TIMEOUT_INTERVALS * interval / 2 => {
                let patient = &mut self.queue(&attempt).patient;
                if attempt.kind == Kind::Fire && *patient < MAX_PATIENT {
                    *patient += 1;
                    let txn = attempt.firing.fire(u64::MAX, nonce(context));
                    return self
                        .ready
                        .push((Attempt { kind: Kind::FirePatiently, began, ..attempt }, txn));
                }
                ("timeout: it did not find its keys and run in time".into(), MAX_REFUSED_BACKOFF_MS)
            }
            _ => {
                self.queue(&attempt).ask_from = context.now + interval;
                return self.resting.push_back((context.now + REST_INTERVALS * interval, key));
            }
        };
        context.counters.count(Event::TimerFailed);
        tracing::debug!(timer = %key, reason, "a timer is postponed");
        context.procedures.count([module, procedure], |it| &mut it.timers_failed);
        let note =
            format!("a timer of `{module}.{procedure}` has failed: run lockstep timers --failing");
        self.last_failure = Some((context.now + NOTED_INTERVALS * interval, note));
        let txn = attempt.firing.postpone(&reason, max_backoff_ms, nonce(context));
        self.ready.push((Attempt { kind: Kind::Postpone, began, ..attempt }, txn));
    }

    pub fn note(&self, now: Time) -> Option<String> {
        self.last_failure.as_ref().filter(|(until, _)| now < *until).map(|(_, note)| note.clone())
    }
}

/// Both halves must vary, since a replica's tables each hash only one half of an id.
fn nonce(context: &mut Context) -> u128 {
    let draw = context.random.u64(..);
    u128::from(context.boot ^ draw) << 64 | u128::from(draw)
}

#[cfg(test)]
#[test]
fn firings_differ_in_both_halves_of_their_ids() {
    let topology = lockstep_model::Topology { partitions: 1, lanes: 1 };
    let me = topology.sequencers().next().unwrap();
    let context = &mut Context::new(me, topology, Default::default(), 1, Time::default());
    let difference = nonce(context) ^ nonce(context);
    assert!(difference >> 64 != 0 && difference << 64 != 0);
}
