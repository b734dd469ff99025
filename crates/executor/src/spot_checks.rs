//! Compares a sample of a replica's [reads](crate::reads) and [watches](crate::watches) with its siblings'.
//!
//! All replicas run a transaction, so a wrong one differs from the others at once. Only one runs a read, and no hash shows a
//! row that has rotted along with its checksum. So the replica asks both siblings for the rows of a read that it has answered.
//! Each gives them at its newest epoch, and the replica reads its own again at that epoch. No caller waits for any of this.
//!
//! While reads are few, each is checked. A large one is checked by one of its rows.
//!
//! A replica that both siblings contradict is *suspect*, and checks its store against its hash. If only one sibling answers,
//! and contradicts it, both are.
//!
//! Invariant: rows are compared only at one epoch and under one placement, so sound replicas never suspect each other.

use std::collections::VecDeque;

use lockstep_model::{
    Allowance, Epoch, Event, NodeId, Tenant, Time, Weight,
    codec::{self, Raw},
    message::{Message, Relayed, fingerprint},
    read::{self, Asked, Replied},
    txn::{Access, ReadWriteSet},
};

use crate::{
    context::Context,
    reads::{MAX_RELAYED, load_rows},
    schedule::{Miss, Scheduler, View},
};

const MAX_SAMPLES: usize = 8;
/// A sibling may be busy, or its epoch forgotten here. So a sample without a verdict is tried this often.
const MAX_TRIES: u8 = 3;

#[derive(Default)]
pub struct SpotChecks {
    samples: VecDeque<Sample>,
    open: Option<Check>,
    next: Time,
    last_ticket: u64,
    pub is_suspect: bool,
}

struct Sample {
    tenant: Tenant,
    accesses: Vec<Access>,
    /// By then this replica has kept the past for longer than a sibling trails.
    due: Time,
    tries: u8,
    loads: u8,
}

struct Check {
    sample: Sample,
    placed_by: u32,
    deadline: Time,
    opinions: [(NodeId, Opinion); 2],
}

#[derive(Clone, Copy, PartialEq)]
enum Opinion {
    Awaited,
    /// With the fingerprint of its rows.
    Given(Epoch, u64),
    None,
    Agrees,
    Differs,
}

impl SpotChecks {
    /// Takes a read that has just been answered, if there is room.
    #[inline]
    pub fn offer(
        &mut self,
        tenant: Tenant,
        accesses: &[Access],
        view: &View,
        context: &mut Context,
    ) {
        if self.samples.len() < MAX_SAMPLES
            && let Some(accesses) = small_part_of(accesses, view, context)
        {
            let due = context.now + context.tuning.reads.patience;
            self.samples.push_back(Sample { tenant, accesses, due, tries: 0, loads: 0 });
        }
    }

    /// `replies` is a run of [`Replied`].
    pub fn hear(&mut self, from: NodeId, replies: &[u8]) {
        let opinions = self.open.iter_mut().flat_map(|it| &mut it.opinions);
        if let Some((_, opinion)) = opinions.into_iter().find(|it| *it == &(from, Opinion::Awaited))
            && let Some(Replied { found, .. }) =
                codec::each(replies).find(|it: &Replied| it.ticket == self.last_ticket)
        {
            *opinion = found
                .map_or(Opinion::None, |(epoch, rows)| Opinion::Given(epoch, fingerprint(rows.0)));
        }
    }

    /// The scheduler must keep its past.
    pub fn poll(&mut self, scheduler: &mut Scheduler, context: &mut Context) {
        if let Some(check) = &mut self.open {
            check.compare(scheduler, context);
        }
        if let Some(check) = self.open.take_if(|it| it.is_over(context.now)) {
            self.judge(check, context);
        }
        let (now, next) = (context.now, self.next);
        if self.open.is_none()
            && let Some(sample) = self.samples.pop_front_if(|it| now >= it.due.max(next))
        {
            self.ask(sample, scheduler.config().placement.version(), context);
        }
        let first_due = || self.samples.front().map(|it| it.due.max(self.next));
        self.open
            .as_ref()
            .map(|it| it.deadline)
            .or_else(first_due)
            .inspect(|&it| context.wake_by(it));
    }

    fn ask(&mut self, sample: Sample, placed_by: u32, context: &mut Context) {
        let (Sample { tenant, .. }, tuning) = (&sample, context.tuning.reads);
        // A reply to an earlier life of this process has another ticket.
        self.last_ticket = context.random.u64(..);
        self.next = context.now + tuning.spot_check_interval;
        let txn = codec::encode(&ReadWriteSet {
            allowance: Allowance::MIN,
            tenant: *tenant,
            request: None,
            accesses: sample.accesses.clone(),
            everywhere: false,
        });
        let reads = codec::encode(&Asked {
            ticket: self.last_ticket,
            first: Epoch(0),
            last: Epoch(u64::MAX),
            placed_by,
            tenant: *tenant,
            weight: Weight::default(),
            txn: Raw(&txn),
        });
        for sibling in context.siblings() {
            relay(sibling, Relayed::Reads { boot: 0, reads: reads.clone() }, context);
        }
        let opinions = context.siblings().map(|it| (it, Opinion::Awaited));
        let deadline = context.now + tuning.patience;
        self.open = Some(Check { sample, placed_by, deadline, opinions });
    }

    fn judge(&mut self, Check { mut sample, opinions, .. }: Check, context: &mut Context) {
        let holding = |wanted| opinions.iter().filter(move |it| it.1 == wanted).map(|it| it.0);
        let (agreeing, differing) =
            (holding(Opinion::Agrees).count(), Vec::from_iter(holding(Opinion::Differs)));
        context.counters.add(Event::ReadsAgreed, agreeing);
        sample.tries += 1;
        if agreeing == 0 && differing.len() < 2 && sample.tries < MAX_TRIES {
            return self.samples.push_front(sample);
        } else if differing.is_empty() {
            return;
        }
        tracing::error!(?differing, "siblings have other rows for a read");
        context.counters.count(Event::ReadsDiffered);
        context.counters.count(Event::HashesDiffered);
        self.is_suspect |= agreeing == 0;
        if let [sibling] = differing[..] {
            relay(sibling, Relayed::Suspect, context);
        }
    }
}

impl Check {
    fn compare(&mut self, scheduler: &mut Scheduler, context: &Context) {
        let Sample { tenant, ref accesses, ref mut loads, .. } = self.sample;
        for (_, opinion) in &mut self.opinions {
            let Opinion::Given(epoch, theirs) = *opinion else { continue };
            let placement = &scheduler.config().placement;
            if placement.version() != self.placed_by
                || accesses.iter().any(|it| placement.partition_of(&it.key) != context.partition)
            {
                *opinion = Opinion::None;
                continue;
            }
            let mut view = View::default();
            match scheduler.read(accesses, epoch..=epoch, MAX_RELAYED, &mut view) {
                Ok(_) if fingerprint(&view.rows) == theirs => *opinion = Opinion::Agrees,
                Ok(_) => *opinion = Opinion::Differs,
                Err(Miss::Forgotten | Miss::TooLarge) => *opinion = Opinion::None,
                Err(Miss::Behind | Miss::Pending) => {}
                Err(Miss::Cold(load)) => {
                    load_rows(scheduler, load, accesses, loads, (tenant, MAX_RELAYED))
                }
            }
        }
    }

    fn is_over(&self, now: Time) -> bool {
        let is_open = |it: &(_, Opinion)| matches!(it.1, Opinion::Awaited | Opinion::Given(..));
        now >= self.deadline || !self.opinions.iter().any(is_open)
    }
}

/// The whole read if a sibling would give it, and otherwise one of its rows.
fn small_part_of(accesses: &[Access], view: &View, context: &mut Context) -> Option<Vec<Access>> {
    let key_bytes: usize = accesses.iter().map(|it| it.key.len()).sum();
    if view.steps + accesses.len() <= MAX_RELAYED.rows()
        && view.rows.len() + key_bytes <= MAX_RELAYED.bytes()
    {
        return Some(accesses.to_vec());
    }
    let rows = Vec::from_iter(read::rows(&view.rows));
    context.random.choice(rows).map(|(key, _)| vec![Access::read(key)])
}

fn relay(to: NodeId, body: Relayed, context: &mut Context) {
    let (from, via) = (context.me, to.zone());
    context.send(to, Message::Relay { from, to, via, body: body.into() });
}
