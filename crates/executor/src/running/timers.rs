//! Tells sequencers what is due in this partition's queues of [timers](lockstep_model::timer).
//!
//! It reads whatever the cache holds now. That is safe, because firing checks a timer again in the order.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use lockstep_model::{
    Allowance, Blob, NodeId, Row, Tenant, Time,
    message::{Payer, Relayed},
    range::{KeyRange, after_prefix},
    timer::{self, Entry, QueueNews},
};

use super::Running;
use crate::{context::Context, state::LoadGroup};

/// Its rows are the most entries in one reply.
const ALLOWANCE: Allowance = Allowance::at_level(3);

/// In report intervals: the longest time between two listings of all of a queue's tenants.
const MAX_LISTING_INTERVALS: u32 = 50;

static PREFIXES: LazyLock<Vec<Blob>> = LazyLock::new(|| {
    (0..timer::QUEUES).map(|it| timer::entries_prefix(it, Tenant::TIMERS)).collect()
});

/// What is yet to be read. A read that must wait for the disk is tried again in each turn, since a full
/// cache may drop its rows in the turn in which they come.
#[derive(Default)]
pub struct TimerReads {
    next_report: Time,
    /// Those of this partition, by number.
    queues: BTreeMap<u8, Queue>,
    unreported: Vec<u8>,
    /// By queue and tenant: who has asked for the entries after some key, up to some time.
    wanted: BTreeMap<(u8, Tenant), (NodeId, Option<Blob>, u64)>,
}

/// What is known of a queue, and how far its reading has got. The cache may never hold all of that at once.
///
/// A report reads only the entries of tenants that have been written. Since a move or a repair can bring rows without
/// a write, all tenants are listed now and then: often while the queue is new here, and later seldom.
#[derive(Default)]
struct Queue {
    owned_since: Time,
    next_listing: Time,
    firsts_ms: BTreeMap<Tenant, u64>,
    /// During a listing: the last tenant so far.
    listing: Option<Option<Tenant>>,
    /// Since the present report began.
    changed: BTreeSet<Tenant>,
    /// For the present report.
    unread: BTreeSet<Tenant>,
}

impl TimerReads {
    pub fn hear(&mut self, from: NodeId, news: Relayed) {
        let Some((queue, news)) = news.into_timers() else { return };
        for (tenant, news) in news {
            if let QueueNews::WantEntries { after, until_ms } = news {
                self.wanted.insert((queue, tenant), (from, after, until_ms));
            }
        }
    }
}

impl Running {
    #[inline]
    pub(super) fn report_timers(&mut self, context: &mut Context) {
        let TimerReads { next_report, unreported, wanted, .. } = &self.timer_reads;
        if context.now >= *next_report || !unreported.is_empty() || !wanted.is_empty() {
            self.read_timers(context);
        }
    }

    fn read_timers(&mut self, context: &mut Context) {
        let (mut reads, config) =
            (std::mem::take(&mut self.timer_reads), self.scheduler.config().clone());
        let (now, partition) = (context.now, context.partition);
        let is_own =
            |queue: u8| config.placement.partition_of(&PREFIXES[usize::from(queue)]) == partition;
        if now >= reads.next_report {
            reads.next_report = now + context.settings.report_interval;
            let is_current = self.subscription.is_current(self.admitted(), now);
            reads.queues.retain(|&number, _| is_own(number));
            let hashes = &mut self.scheduler.state_mut().cache.hashes;
            for (number, tenant) in std::mem::take(&mut hashes.changed_timers) {
                reads.queues.entry(number).and_modify(|it| _ = it.changed.insert(tenant));
            }
            for number in (0..timer::QUEUES).filter(|&it| is_current && is_own(it)) {
                if reads.unreported.contains(&number) {
                    continue;
                }
                reads.unreported.push(number);
                let new = || Queue { owned_since: now, ..Queue::default() };
                let queue = reads.queues.entry(number).or_insert_with(new);
                queue.unread = std::mem::take(&mut queue.changed);
                queue.unread.insert(Tenant::TIMERS);
                if config.format >= 18 && now >= queue.next_listing {
                    let longest = context.settings.report_interval * MAX_LISTING_INTERVALS;
                    queue.next_listing = now + longest.min(now - queue.owned_since);
                    (queue.listing, queue.firsts_ms) = (Some(None), BTreeMap::new());
                }
            }
        }
        reads.unreported.retain(|&number| {
            let Some(queue) = reads.queues.get_mut(&number).filter(|_| is_own(number)) else {
                return false;
            };
            let is_cold = self.find_firsts(number, queue).is_none();
            if !is_cold && !queue.firsts_ms.is_empty() {
                let to = self.subscription.dispatcher();
                let news =
                    queue.firsts_ms.iter().map(|(&it, &at_ms)| (it, QueueNews::First { at_ms }));
                self.relay(to, to.zone(), Relayed::of_timers(number, news.collect()), context);
            }
            is_cold
        });
        reads.wanted.retain(|&(queue, tenant), (to, after, until_ms)| {
            if !is_own(queue) {
                return false;
            }
            let prefix = timer::entries_prefix(queue, tenant);
            let range =
                KeyRange { after: after.as_deref(), ..KeyRange::first(&prefix, ALLOWANCE.rows()) };
            let (rows, has_more) = self.entries(range, *until_ms);
            let is_cold = has_more && rows.is_empty();
            if !is_cold {
                let reply = Relayed::of_timers(
                    queue,
                    vec![(tenant, QueueNews::Entries { rows, has_more })],
                );
                self.relay(*to, to.zone(), reply, context);
            }
            is_cold
        });
        self.timer_reads = reads;
    }

    /// Goes on listing each tenant's first entry in a queue. `None` if it must wait for the disk.
    fn find_firsts(&mut self, number: u8, queue: &mut Queue) -> Option<()> {
        let mut first = |prefix: &[u8], after: Option<&[u8]>| {
            let (rows, has_more) =
                self.entries(KeyRange { after, ..KeyRange::first(prefix, 1) }, u64::MAX);
            let entry = rows.first().and_then(|it| Entry::of_key(&it.0));
            (entry.is_some() || !has_more).then(|| entry.map(|it| (it.tenant, it.at_ms)))
        };
        while let Some(last) = queue.listing {
            let after = last.map(|tenant| after_prefix(&timer::entries_prefix(number, tenant)));
            let found = first(&timer::tokens_entries_prefix(number), after.as_deref())?;
            queue.listing = found.map(|(tenant, _)| Some(tenant));
            queue.firsts_ms.extend(found);
        }
        while let Some(&tenant) = queue.unread.first() {
            let found = first(&timer::entries_prefix(number, tenant), None)?;
            queue.unread.remove(&tenant);
            queue.firsts_ms.remove(&tenant);
            queue.firsts_ms.extend(found);
        }
        Some(())
    }

    /// The cached entries of a range up to some time, and whether there may be more. It loads those that are cold.
    fn entries(&mut self, range: KeyRange, until_ms: u64) -> (Vec<Row>, bool) {
        let mut rows = Vec::new();
        let walked = self.scheduler.state_mut().cache.walk(range, |key, value| {
            let Some(entry) = Entry::of_key(key) else { return true };
            // An admin can put any value, and only a time is of use.
            let value = value.get(..timer::TIME_DIGITS).unwrap_or(value);
            rows.extend((entry.at_ms <= until_ms).then(|| (key.into(), value.into())));
            entry.at_ms <= until_ms && rows.len() < range.limit
        });
        let has_more = walked.is_err() || rows.len() == range.limit;
        if let Err(load) = walked {
            let group = LoadGroup { loads: vec![load], allowance: ALLOWANCE };
            self.scheduler.request(group, Payer::of_loads(Tenant::TIMERS, ALLOWANCE), None);
        }
        (rows, has_more)
    }
}
