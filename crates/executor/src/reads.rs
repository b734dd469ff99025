//! Answers [reads that are in no log](lockstep_model::read), between the replica's tasks.
//!
//! A caller's read comes with a bound on its age, which the replica turns into an epoch by its own floors. A sequencer's
//! comes with its epochs. The scheduler then gives the rows as they were at one of those (`schedule/past`). A read that must
//! wait for an epoch, a task or the disk holds nothing meanwhile, and is tried again.
//!
//! No gate has admitted these reads. So each token has a line of its own, and the lines share a short part of each turn by
//! their weights. A token rests after a read that was longer than that.
//!
//! A sample of the answers is [compared with the siblings'](crate::spot_checks).
//!
//! Invariant: every read is answered once, by its timeout. None is given an epoch below its floor, so a replica that is
//! cut off, paused or restored needs to know nothing of that.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use lockstep_model::{
    Allowance, Blob, Epoch, Event, NodeId, Size, Tenant, Time, Weight,
    codec::{self, Raw},
    message::{Message, Payer, Relayed, Up},
    quota,
    read::{Asked, Bound, BoundedRead, Decline, Floors, Found, Moment, Replied},
    txn::{Access, ReadWriteSet},
};

use crate::{
    context::Context,
    schedule::{Miss, Scheduler, View},
    spot_checks::SpotChecks,
    state::Load,
};

/// Larger rows would hold up the results that share the sequencers' links, so they go through the log and its gates.
pub const MAX_RELAYED: Allowance = Allowance::at_level(4);
/// About what a read takes, what each row, write or task that it looks at adds, and how many bytes it copies in one.
const READ_NANOS: usize = 300;
const STEP_NANOS: usize = 40;
const BYTES_PER_NANO: usize = 4;

/// Chosen by the driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId(pub u64);

#[derive(Default)]
pub struct Reads {
    lines: BTreeMap<Tenant, Line>,
    floors: Floors,
    /// The past is kept until then.
    wanted_until: Option<Time>,
    /// Until then it asks for each epoch at once, since its callers have seen epochs that trailing replicas lack.
    prompt_until: Time,
    pub wall_ms: u64,
    /// Runs of [`Replied`], by the sequencer and its boot.
    replies: BTreeMap<(NodeId, u64), Vec<u8>>,
    view: View,
    pub spot_checks: SpotChecks,
}

/// A running replica whose rows are sound, however old.
pub struct Source<'a> {
    pub scheduler: &'a mut Scheduler,
    pub dispatcher: NodeId,
    pub received: Epoch,
    /// Whether it is about to have the newest epochs.
    pub is_current: bool,
    /// Whether a sibling gets them sooner. It then waits only for a floor, which no sibling can give it.
    pub trails: bool,
}

#[derive(Default)]
struct Line {
    weight: Weight,
    ready: VecDeque<Read>,
    /// Those that have been tried.
    waiting: Vec<Read>,
    bytes: usize,
    rests_until: Time,
}

struct Read {
    from: Reader,
    txn: Bytes,
    arrived: Moment,
    deadline: Time,
    retry_at: Time,
    /// How often it has found cold rows.
    loads: u8,
}

#[derive(Clone, Copy)]
enum Reader {
    Caller(ReadId, Bound),
    /// Or a sibling that checks its own rows.
    Sequencer {
        asker: (NodeId, u64),
        ticket: u64,
        first: Epoch,
        last: Epoch,
        placed_by: u32,
    },
}

enum Unserved {
    Declined(Decline),
    /// With what to say if it waits in vain.
    Waits(Decline),
}

impl Reader {
    fn is_spot_check(&self) -> bool {
        matches!(self, Reader::Sequencer { asker: (NodeId::Replica(..), _), .. })
    }
}

impl Read {
    fn bytes(&self) -> usize {
        size_of::<Read>() + self.txn.len()
    }
}

impl Reads {
    pub fn take(&mut self, id: ReadId, read: BoundedRead, context: &mut Context) {
        let BoundedRead { txn, tenant, weight, bound, timeout } = read;
        self.queue(Reader::Caller(id, bound), txn, (tenant, weight), timeout, context);
    }

    /// `reads` is a run of [`Asked`].
    pub fn hear_reads(&mut self, asker: (NodeId, u64), reads: Bytes, context: &mut Context) {
        for Asked { ticket, first, last, placed_by, tenant, weight, txn } in codec::each(&reads) {
            let from = Reader::Sequencer { asker, ticket, first, last, placed_by };
            self.queue(from, reads.slice_ref(&txn), (tenant, weight), Duration::MAX, context);
        }
    }

    pub fn hear_floor(&mut self, ticket: u64, floor: Epoch) {
        self.floors.hear(ticket, floor);
    }

    pub fn moment(&self, time: Time) -> Moment {
        Moment { time, wall_ms: self.wall_ms }
    }

    /// For one who reads from the scheduler without a line here.
    pub fn keep_past(&mut self, scheduler: &mut Scheduler, context: &Context) {
        self.wanted_until = Some(context.now + context.tuning.reads.linger);
        scheduler.keep_past(Some(context.tuning.reads.patience), context.now);
    }

    fn queue(
        &mut self,
        from: Reader,
        txn: Bytes,
        (tenant, weight): (Tenant, Weight),
        timeout: Duration,
        context: &mut Context,
    ) {
        let (now, tuning) = (context.now, &context.tuning.reads);
        let arrived = self.moment(now);
        let deadline = now + timeout.min(tuning.patience);
        let read = Read { from, txn, arrived, deadline, retry_at: now, loads: 0 };
        // Keeping the past costs every write, and a spot check needs none once it is answered.
        let linger = if from.is_spot_check() { Duration::ZERO } else { tuning.linger };
        self.wanted_until = self.wanted_until.max(Some(now + linger));
        let all_bytes: usize = self.lines.values().map(|line| line.bytes).sum();
        let line = self.lines.entry(tenant).or_default();
        if line.bytes > quota(tuning.max_waiting_bytes, all_bytes - line.bytes) {
            return self.answer(&read, Err(Decline::Busy), context);
        }
        (line.weight, line.bytes) = (weight, line.bytes + read.bytes());
        line.ready.push_back(read);
    }

    /// Without a source, every read is declined.
    #[inline]
    pub fn poll(&mut self, source: Option<Source>, context: &mut Context) {
        if self.wanted_until.is_some() {
            self.take_turn(source, context);
        }
    }

    fn take_turn(&mut self, mut source: Option<Source>, context: &mut Context) {
        let (now, tuning) = (context.now, context.tuning.reads);
        if let Some(source) = &mut source {
            self.wanted_until.take_if(|until| now >= *until && self.lines.is_empty());
            source.scheduler.keep_past(self.wanted_until.map(|_| tuning.patience), now);
        }
        let mut lines = std::mem::take(&mut self.lines);
        let weight_of = |line: &Line| usize::from(line.weight.0.get());
        let weights: usize = lines.values().map(weight_of).sum();
        for (&tenant, line) in &mut lines {
            let share_nanos = tuning.turn_nanos * weight_of(line) / weights;
            self.serve(tenant, line, share_nanos, &mut source, context);
        }
        lines.retain(|_, line| line.bytes > 0 || now < line.rests_until);
        self.lines = lines;
        if let Some(source) = source.as_mut().filter(|_| self.wanted_until.is_some()) {
            self.spot_checks.poll(source.scheduler, context);
        }

        let from = context.me;
        let dispatcher = source.as_ref().map(|it| it.dispatcher);
        for ((to, boot), run) in std::mem::take(&mut self.replies) {
            let body = Box::new(Relayed::Rows { boot, replies: run.into() });
            let hop = dispatcher.unwrap_or(NodeId::Sequencer(context.feeding_lane(), from.zone()));
            context.send(hop, Message::Relay { from, to, via: to.zone(), body });
        }
        let now = self.moment(now);
        if let Some(dispatcher) = dispatcher
            && let Some(ticket) = ask_if_due(&mut self.floors, now, context)
        {
            context.send(
                dispatcher,
                Up::WantFloor { ticket, is_prompt: now.time < self.prompt_until },
            );
        }
    }

    fn serve(
        &mut self,
        tenant: Tenant,
        line: &mut Line,
        share_nanos: usize,
        source: &mut Option<Source>,
        context: &mut Context,
    ) {
        let now = context.now;
        for read in line.waiting.extract_if(.., |it| now >= it.retry_at) {
            line.ready.push_front(read);
        }
        // What these wait for may have come in this turn.
        line.waiting.iter().for_each(|it| context.wake_by(it.retry_at));
        let mut spent_nanos = 0;
        while let Some(mut read) = line.ready.pop_front_if(|it| {
            now >= it.deadline || (spent_nanos <= share_nanos && now >= line.rests_until)
        }) {
            self.view.rows.clear();
            self.view.steps = 0;
            let tried = match source {
                _ if spent_nanos > share_nanos || now < line.rests_until => {
                    Err(Unserved::Declined(Decline::Busy))
                }
                Some(source) => self.attempt(tenant, &mut read, source, context),
                None => Err(Unserved::Declined(Decline::Behind)),
            };
            let nanos = nanos_of(&self.view) + read.txn.len() / BYTES_PER_NANO;
            spent_nanos += nanos;
            if nanos > context.tuning.reads.turn_nanos {
                line.rests_until = now + Duration::from_nanos(3 * nanos as u64);
            }
            let found = match tried {
                Err(Unserved::Waits(_)) if now < read.deadline => {
                    // The longer it has waited, the less often it is tried.
                    read.retry_at = (now + (now - read.arrived.time) / 8).min(read.deadline);
                    context.wake_by(read.deadline);
                    line.waiting.push(read);
                    continue;
                }
                Err(Unserved::Waits(decline) | Unserved::Declined(decline)) => Err(decline),
                Ok(epoch) => Ok(epoch),
            };
            line.bytes -= read.bytes();
            self.answer(&read, found, context);
        }
        if let Some(next) = line.ready.front() {
            context.wake_by(line.rests_until.min(next.deadline).max(now));
        }
        self.view.rows.clear();
        self.view.rows.shrink_to(MAX_RELAYED.bytes());
    }

    /// Leaves the rows in `self.view`, and gives their epoch.
    fn attempt(
        &mut self,
        tenant: Tenant,
        read: &mut Read,
        Source { scheduler, received, is_current, trails, .. }: &mut Source,
        context: &mut Context,
    ) -> Result<Epoch, Unserved> {
        let tuning = &context.tuning.reads;
        let is_prompt = !*trails || context.now < self.prompt_until;
        let awaited_epochs = if is_prompt { tuning.max_awaited_epochs } else { 0 };
        // A prompt replica cannot tell exactly what it would lack otherwise.
        if let Reader::Caller(_, bound) = read.from
            && *trails
            && bound.min_epoch > received.back(awaited_epochs)
        {
            self.prompt_until = context.now + tuning.prompt_for;
        }
        let behind = match read.from {
            Reader::Caller(_, bound) if bound.min_epoch.back(awaited_epochs) > *received => {
                return Err(Unserved::Declined(Decline::Behind));
            }
            Reader::Sequencer { .. } if *trails => Unserved::Declined(Decline::Behind),
            _ if *is_current => Unserved::Waits(Decline::Behind),
            _ => Unserved::Declined(Decline::Behind),
        };
        let ReadWriteSet::<Blob> { mut accesses, .. } =
            codec::decode(&read.txn).expect("a node encoded it");
        let (config, count) = (scheduler.config(), accesses.len());
        if config.revoked.contains(tenant) {
            return Err(Unserved::Declined(Decline::Revoked));
        }
        let placement = &config.placement;
        accesses.retain(|it| placement.partition_of(&it.key) == context.partition);
        let (epochs, limit) = match read.from {
            Reader::Caller(_, bound) if accesses.len() == count => {
                let Some(floor) = self.floors.floor(read.arrived, bound, tuning) else {
                    return Err(behind);
                };
                (floor..=Epoch(u64::MAX), Allowance::FULL)
            }
            Reader::Sequencer { placed_by, .. } if placed_by > placement.version() => {
                return Err(behind);
            }
            Reader::Sequencer { first, last, placed_by, .. }
                if placed_by == placement.version() =>
            {
                (first..=last, MAX_RELAYED)
            }
            _ => return Err(Unserved::Declined(Decline::Elsewhere)),
        };
        let epoch = scheduler.read(&accesses, epochs, limit, &mut self.view);
        if let Ok(epoch) = epoch
            && !read.from.is_spot_check()
        {
            let is_past = epoch < scheduler.admitted().epoch;
            context.counters.add(Event::ReadInPast, usize::from(is_past));
            self.spot_checks.offer(tenant, &accesses, &self.view, context);
        }
        epoch.map_err(|miss| match miss {
            Miss::Behind => behind,
            Miss::Pending => Unserved::Waits(Decline::Pending),
            Miss::Forgotten => Unserved::Declined(Decline::Pending),
            Miss::TooLarge => Unserved::Declined(Decline::TooLarge),
            Miss::Cold(load) => {
                load_rows(scheduler, load, &accesses, &mut read.loads, (tenant, limit));
                Unserved::Waits(Decline::Behind)
            }
        })
    }

    fn answer(&mut self, read: &Read, found: Result<Epoch, Decline>, context: &mut Context) {
        let event = if found.is_ok() { Event::ReadServed } else { Event::ReadDeclined };
        context.counters.add(event, usize::from(!read.from.is_spot_check()));
        let rows = &self.view.rows;
        match read.from {
            Reader::Caller(id, bound) => {
                let found = found.map(|epoch| {
                    let age_ms = self.floors.age_ms(read.arrived, bound, epoch);
                    Found::aged(epoch, age_ms, Bytes::copy_from_slice(rows))
                });
                context.effects.reads.push((id, found));
            }
            Reader::Sequencer { asker, ticket, .. } => {
                let reply = Replied { ticket, found: found.map(|epoch| (epoch, Raw(rows))) };
                codec::append(self.replies.entry(asker).or_default(), &reply);
            }
        }
    }
}

/// Gives the ticket of a question that is to be sent now.
pub fn ask_if_due(floors: &mut Floors, now: Moment, context: &mut Context) -> Option<u64> {
    let tuning = context.tuning.reads;
    let is_due = floors.due(now.time, &tuning).is_some_and(|due| now.time >= due);
    let ticket = is_due.then(|| context.random.u64(..)).inspect(|&it| floors.ask(it, now));
    floors.due(now.time, &tuning).inspect(|&due| context.wake_by(due));
    ticket
}

/// About how long a read has taken.
pub fn nanos_of(view: &View) -> usize {
    READ_NANOS + STEP_NANOS * view.steps + view.rows.len() / BYTES_PER_NANO
}

/// Asks for a read's cold rows. Nobody knows how much a prefix has, so each of its `loads` may bring more than the last.
pub fn load_rows(
    scheduler: &mut Scheduler,
    missed: Load,
    accesses: &[Access],
    loads: &mut u8,
    (tenant, limit): (Tenant, Allowance),
) {
    let rows = accesses.iter().map(|it| it.range().map_or(1, |it| it.limit)).sum();
    let allowance = Allowance::covering(Size { rows, bytes: 0 }, 0).raised_by(*loads).min(limit);
    *loads = (*loads + 1).min(Allowance::FULL.level());
    let cold = scheduler.state_mut().cold_rows(Some(missed), accesses.iter(), allowance);
    scheduler.request(cold, Payer::of_loads(tenant, allowance), None);
}
