//! Gives [reads](lockstep_model::read) their epochs, and has one replica of each partition answer them.
//!
//! A read changes nothing, so no log needs to hold it. It only needs an epoch that is late enough. For a read of
//! bounded age, that is a floor. A strict read waits for a *barrier*: any batch that this sequencer proposes after the read has
//! come, or an empty one if it has no other. Replicas get their floors from barriers too.
//!
//! # Why a strict read is strictly serializable
//!
//! It returns the rows after some committed epoch E, at or above its barrier's. So it fits in the order between E and the
//! next, where it changes nothing for any other transaction. That place also agrees with real time:
//!
//! - What was answered before the read was sent has an epoch that was committed by then. The barrier's epoch was cut later,
//!   so E is greater. That holds for an earlier strict read too.
//! - What is sent after the read was answered is in a batch, or has a barrier, that was made after E was committed. So its
//!   epoch is greater than E.
//!
//! No clock and no leader's word is involved: a sequencer that is cut off or deposed gets no barrier.
//!
//! A read that replicas decline, or do not answer in time, is given to the gateway as an ordinary transaction. So the
//! gateway alone refuses reads here, and whatever is lost costs only time.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use lockstep_model::{
    Epoch, Event, LogTime, NodeId, PartitionId, Position, Tenant, Time, Zone,
    codec::{self, Raw},
    log::BatchId,
    message::{Down, Message, Relayed},
    quota,
    read::{self, Asked, Decline, Floors, Found, Moment, Recency, Replied},
};
use smallvec::SmallVec;

use super::{Answer, Gateway, Submission, SubmissionId, admission::MAX_SMALL_BYTES, reply};
use crate::context::Context;

/// A strict read's index is above those of all transactions. It has this many bits of a count, and above them the
/// sequencer's number, so that no two reads have the same position.
const COUNT_BITS: u32 = 20;
const FIRST_INDEX: u32 = 1 << 31;
/// A read of several partitions goes through the log, with its gates and limits, once it has been given more.
const MAX_GATHERED_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Reads {
    /// By ticket, from `first_ticket` on.
    pending: VecDeque<Option<Read>>,
    first_ticket: u64,
    /// The reads from this ticket on have come since the last turn.
    first_new: u64,
    /// How many are pending, and their size by tenant.
    count: usize,
    bytes: BTreeMap<Tenant, usize>,
    /// Those who wait for a barrier: each with the number of the first batch that will do, and since when.
    questions: VecDeque<(u64, Time, Question)>,
    barrier_due: Time,
    floors: Floors,
    contacts: BTreeMap<PartitionId, Contact>,
    /// Runs of [`Asked`], by replica.
    unsent: BTreeMap<(PartitionId, Zone), Vec<u8>>,
    next_review: Option<Time>,
    /// Whether some read has been given to the gateway in this turn, and may wait there in a convoy.
    has_logged: bool,
}

enum Question {
    Read(u64),
    OwnFloor(u64),
    ReplicasFloor(NodeId, u64),
}

/// What is known of one partition's replicas.
#[derive(Default)]
struct Contact {
    heard_at: Time,
    /// The one that has answered in place of the usual one, and until when it is asked first.
    detour: Option<(Zone, Time)>,
}

struct Read {
    id: SubmissionId,
    submission: Submission,
    /// How long it may have lain unread.
    waited: Duration,
    arrived: Moment,
    has_barrier: bool,
    /// The epochs that it may be given.
    first: Epoch,
    last: Epoch,
    /// Empty until it has those.
    parts: SmallVec<[Part; 1]>,
    asked_at: Time,
    is_hedged: bool,
    /// The bytes of the rows that it has been given, if it has several parts.
    gathered: usize,
}

struct Part {
    partition: PartitionId,
    found: Option<(Epoch, Bytes)>,
    /// How many replicas have said that they are behind.
    behind: usize,
}

impl Read {
    fn bytes(submission: &Submission) -> usize {
        size_of::<Read>() + submission.encoded.len()
    }

    /// Half of its time is left for the log.
    fn deadline(&self, context: &Context) -> Time {
        self.arrived.time + context.tuning.reads.patience.min(self.submission.timeout / 2)
    }
}

impl Reads {
    pub fn pending(&self) -> usize {
        self.count
    }

    #[inline]
    pub fn can_take(&self, submission: &Submission, context: &Context) -> bool {
        submission.recency.is_some()
            && submission.encoded.len() <= MAX_SMALL_BYTES
            && !submission.tags.is_empty()
            && {
                let own = self.bytes.get(&submission.caller.tenant).copied().unwrap_or(0);
                let others = self.bytes.values().sum::<usize>() - own;
                own < quota(context.tuning.reads.max_waiting_bytes, others)
            }
    }

    pub fn take(&mut self, id: SubmissionId, submission: Submission, waited: Duration) {
        *self.bytes.entry(submission.caller.tenant).or_default() += Read::bytes(&submission);
        self.count += 1;
        let (arrived, has_barrier, first, last, parts, asked_at, is_hedged) = Default::default();
        self.pending.push_back(Some(Read {
            id,
            submission,
            waited,
            arrived,
            has_barrier,
            first,
            last,
            parts,
            asked_at,
            is_hedged,
            gathered: 0,
        }));
    }

    pub fn want_floor(&mut self, replica: NodeId, ticket: u64, gateway: &mut Gateway, now: Time) {
        self.await_barrier(Question::ReplicasFloor(replica, ticket), gateway, now);
    }

    fn await_barrier(&mut self, question: Question, gateway: &mut Gateway, now: Time) {
        self.questions.push_back((gateway.proposals.next_number(), now, question));
        self.barrier_due = now;
    }

    /// `own` are this sequencer's batches in the epoch.
    #[inline]
    pub fn hear_epoch(
        &mut self,
        epoch: Epoch,
        own: impl Iterator<Item = BatchId>,
        context: &mut Context,
    ) {
        let Some(last) = own.filter(|it| it.boot == context.boot).map(|it| it.number).max() else {
            return;
        };
        while let Some((.., question)) = self.questions.pop_front_if(|it| it.0 <= last) {
            match question {
                Question::Read(ticket) => {
                    self.get(ticket).into_iter().for_each(|read| read.has_barrier = true);
                    self.begin(ticket, epoch, epoch, context)
                }
                Question::OwnFloor(ticket) => self.floors.hear(ticket, epoch.back(1)),
                Question::ReplicasFloor(replica, ticket) => {
                    context.send(replica, Down::Floor(ticket, epoch.back(1)))
                }
            }
        }
    }

    /// Call it in every turn, after the assembly and before the gateway acts.
    #[inline]
    pub fn poll(&mut self, gateway: &mut Gateway, head: (Epoch, LogTime), context: &mut Context) {
        let now = Moment { time: context.now, wall_ms: context.wall.ms };
        let end = self.first_ticket + self.pending.len() as u64;
        for ticket in std::mem::replace(&mut self.first_new, end)..end {
            self.place(ticket, now, gateway, head, context);
        }
        if self.next_review.is_some_and(|at| now.time >= at) {
            self.review(gateway, head.1, context);
        }
        if std::mem::take(&mut self.has_logged) {
            gateway.offer_convoys(context);
        }
        self.next_review.inspect(|&at| context.wake_by(at));
        let tuning = context.tuning.reads;
        if self.floors.due(now.time, &tuning).is_some_and(|due| context.is_due(due)) {
            self.floors.ask(now.time.micros, now);
            self.await_barrier(Question::OwnFloor(now.time.micros), gateway, now.time);
            context.wake_by(now.time + tuning.min_floor_interval);
        }
        while self.questions.pop_front_if(|it| now.time - it.1 > 4 * tuning.patience).is_some() {}
        if !self.questions.is_empty() && context.is_due(self.barrier_due) {
            gateway.wants_barrier = true;
            self.barrier_due = now.time + 2 * tuning.hedge_after;
            context.wake_by(self.barrier_due);
        }
        while let Some(((partition, via), run)) = self.unsent.pop_first() {
            let (from, to) = (context.me, NodeId::Replica(partition, via));
            let body = Box::new(Relayed::Reads { boot: context.boot, reads: run.into() });
            context.send(from, Message::Relay { from, to, via, body });
        }
    }

    /// Finds the epochs of a new read, or has it wait for them.
    fn place(
        &mut self,
        ticket: u64,
        now: Moment,
        gateway: &mut Gateway,
        (head, log_time): (Epoch, LogTime),
        context: &mut Context,
    ) {
        let read = self.get(ticket).expect("it has just come");
        read.arrived = now;
        read.submission.follow_placement(&context.placement);
        let (deadline, recency) = (read.deadline(context), read.submission.recency);
        let is_down = read.submission.partitions.iter().any(|it| context.unavailable.contains(it));
        let floor = match recency {
            Some(Recency::Within(bound)) => self.floors.floor(now, bound, &context.tuning.reads),
            _ => None,
        };
        self.review_by(deadline);
        match floor {
            _ if is_down || now.time >= deadline => self.log(ticket, gateway, log_time, context),
            Some(floor) => self.begin(ticket, floor, floor.max(head), context),
            None => self.await_barrier(Question::Read(ticket), gateway, now.time),
        }
    }

    /// `common` is the epoch to try first, if several partitions must agree on one.
    fn begin(&mut self, ticket: u64, first: Epoch, common: Epoch, context: &mut Context) {
        let Some(read) = self.get(ticket) else { return };
        read.submission.follow_placement(&context.placement);
        let part = |&partition| Part { partition, found: None, behind: 0 };
        read.parts = read.submission.partitions.iter().map(part).collect();
        (read.first, read.last) =
            (first, if read.parts.len() > 1 { common } else { Epoch(u64::MAX) });
        self.ask(ticket, false, context);
    }

    /// Asks for the parts that are missing: the replica that should be quickest, or all three.
    fn ask(&mut self, ticket: u64, is_hedge: bool, context: &mut Context) {
        let now = context.now;
        let read = self.pending[(ticket - self.first_ticket) as usize].as_mut().expect("it waits");
        (read.asked_at, read.is_hedged) = (now, is_hedge);
        let Submission { ref encoded, placed_by, caller, .. } = read.submission;
        let (first, last, tenant, weight) = (read.first, read.last, caller.tenant, caller.weight);
        let asked = Asked { ticket, first, last, placed_by, tenant, weight, txn: Raw(encoded) };
        for Part { partition, behind, .. } in read.parts.iter_mut().filter(|it| it.found.is_none())
        {
            let detour = self.contacts.get(partition).and_then(|it| it.detour);
            let zone = match detour {
                Some((zone, until)) if now < until => zone,
                _ => usual_zone(*partition, context),
            };
            for steps in 0..if is_hedge { Zone::ALL.len() as u32 } else { 1 } {
                codec::append(
                    self.unsent.entry((*partition, zone.plus(steps))).or_default(),
                    &asked,
                );
            }
            *behind = 0;
        }
        context.counters.add(Event::ReadHedged, usize::from(is_hedge));
        self.review_by(now + context.tuning.reads.hedge_after);
    }

    /// `replies` is a run of [`Replied`].
    pub fn hear_rows(
        &mut self,
        (partition, zone): (PartitionId, Zone),
        replies: Bytes,
        gateway: &mut Gateway,
        log_time: LogTime,
        context: &mut Context,
    ) {
        let mut has_stood_in = false;
        for Replied { ticket, found } in codec::each(&replies) {
            let Some(read) = self.get(ticket) else { continue };
            let is_missing = |it: &&mut Part| it.partition == partition && it.found.is_none();
            let is_alone = read.parts.len() == 1;
            let Some(part) = read.parts.iter_mut().find(is_missing) else { continue };
            match found {
                Ok((epoch, _)) if epoch > read.last => {}
                Ok((epoch, rows)) if is_alone => {
                    part.found = Some((epoch, replies.slice_ref(&rows)));
                    has_stood_in |= read.is_hedged;
                    self.conclude(ticket, context);
                }
                Ok((epoch, rows)) if read.gathered + rows.len() <= MAX_GATHERED_BYTES => {
                    // A slice would keep all the replies in memory while it waits for the other parts.
                    part.found = Some((epoch, Bytes::copy_from_slice(&rows)));
                    has_stood_in |= read.is_hedged;
                    read.gathered += rows.len();
                    let tenant = read.submission.caller.tenant;
                    let bytes = self.bytes.get_mut(&tenant).expect("it was counted");
                    *bytes += rows.len();
                    if *bytes > context.tuning.reads.max_waiting_bytes {
                        self.log(ticket, gateway, log_time, context);
                    } else {
                        self.conclude(ticket, context);
                    }
                }
                Err(Decline::Behind) if !read.is_hedged => self.ask(ticket, true, context),
                Err(Decline::Behind) if part.behind + 1 < Zone::ALL.len() => part.behind += 1,
                _ => self.log(ticket, gateway, log_time, context),
            }
        }
        let contact = self.contacts.entry(partition).or_default();
        contact.heard_at = context.now;
        if has_stood_in {
            contact.detour = Some((zone, context.now + 4 * context.tuning.reads.patience));
        }
    }

    /// Answers a read whose parts are all of one epoch. If they are not, the later ones are asked for again.
    fn conclude(&mut self, ticket: u64, context: &mut Context) {
        let read = self.get(ticket).expect("it waits");
        let epoch_of = |part: &Part| part.found.as_ref().map(|it| it.0);
        let Some(epoch) = read.parts.iter().map(epoch_of).min().flatten() else { return };
        if read.parts.iter().any(|it| epoch_of(it) != Some(epoch)) {
            read.parts.iter_mut().for_each(|part| _ = part.found.take_if(|it| it.0 > epoch));
            read.last = epoch;
            return self.ask(ticket, false, context);
        }
        let Read { id, submission, arrived, has_barrier, mut parts, .. } = self.remove(ticket);
        let rows = match &mut parts[..] {
            [part] => part.found.take().expect("it is whole").1,
            parts => {
                let runs = parts.iter().flat_map(|it| &it.found).map(|(_, rows)| &rows[..]);
                let accesses = submission.txn().read_write_set.accesses;
                read::merge(runs, read::is_descending(&accesses)).into()
            }
        };
        let found = match submission.recency {
            Some(Recency::Within(_)) if has_barrier => Found::aged(epoch, 0, rows),
            Some(Recency::Within(bound)) => {
                Found::aged(epoch, self.floors.age_ms(arrived, bound, epoch), rows)
            }
            _ => {
                let number = context.lane.index() * Zone::ALL.len() + context.me.zone().index();
                let count = ticket as u32 % (1 << COUNT_BITS);
                let index = FIRST_INDEX | (number as u32) << COUNT_BITS | count;
                Found { position: Position { epoch, index }, age_ms: None, rows }
            }
        };
        reply(id, Answer::Read(found), context);
    }

    /// Hedges the reads that are slow, and logs those that are out of time.
    fn review(&mut self, gateway: &mut Gateway, log_time: LogTime, context: &mut Context) {
        let (now, tuning) = (context.now, context.tuning.reads);
        self.next_review = None;
        for ticket in self.first_ticket..self.first_new {
            let at = ticket.checked_sub(self.first_ticket);
            let Some(read) = at.and_then(|at| self.pending[at as usize].as_ref()) else { continue };
            let deadline = read.deadline(context);
            // A replica that answers other reads is only busy, and copies would add to that.
            let heard_at = |it: &Part| self.contacts.get(&it.partition).map(|it| it.heard_at);
            let missing = read.parts.iter().filter(|it| it.found.is_none() && !read.is_hedged);
            let hedge_at = missing.map(heard_at).min().map(|heard_at| {
                let silent_since = heard_at.unwrap_or_default().max(read.asked_at);
                (silent_since + tuning.hedge_after).min(read.asked_at + tuning.patience / 3)
            });
            if now >= deadline {
                self.log(ticket, gateway, log_time, context);
                continue;
            }
            match hedge_at {
                Some(at) if now >= at => self.ask(ticket, true, context),
                Some(at) => self.review_by(at.max(now + tuning.hedge_after / 4)),
                None => {}
            }
            self.review_by(deadline);
        }
    }

    fn log(&mut self, ticket: u64, gateway: &mut Gateway, time: LogTime, context: &mut Context) {
        let Read { id, submission, waited, arrived, .. } = self.remove(ticket);
        let spent = context.now - arrived.time;
        context.counters.count(Event::ReadLogged);
        gateway.submit(id, submission.queued_for(spent), waited + spent, time, context);
        self.has_logged = true;
    }

    fn review_by(&mut self, time: Time) {
        self.next_review = Some(self.next_review.map_or(time, |it| it.min(time)));
    }

    fn get(&mut self, ticket: u64) -> Option<&mut Read> {
        self.pending.get_mut(ticket.checked_sub(self.first_ticket)? as usize)?.as_mut()
    }

    fn remove(&mut self, ticket: u64) -> Read {
        let read = self.pending[(ticket - self.first_ticket) as usize].take().expect("it waits");
        while self.pending.pop_front_if(|it| it.is_none()).is_some() {
            self.first_ticket += 1;
        }
        let tenant = read.submission.caller.tenant;
        let bytes = self.bytes.get_mut(&tenant).expect("it was counted");
        *bytes -= Read::bytes(&read.submission) + read.gathered;
        self.count -= 1;
        if *bytes == 0 {
            self.bytes.remove(&tenant);
        }
        self.next_review.take_if(|_| self.count == 0);
        read
    }
}

/// That of the replica which its lane's leader feeds.
fn usual_zone(partition: PartitionId, context: &Context) -> Zone {
    let lane = context.placement.dispatcher_of(partition);
    context.routes.first(lane, context.now, &context.tuning.sequencer.status)
}
