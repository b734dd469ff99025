//! Tells sequencers what is due in this partition's queues of [timers](lockstep_model::timer).
//!
//! It reads whatever the cache holds now. That is safe, because firing checks a timer again in the order.

use std::{collections::BTreeMap, sync::LazyLock};

use lockstep_model::{
    Allowance, Blob, NodeId, Row, Size, Tenant, Time,
    message::{Payer, Relayed},
    range::{KeyRange, after_prefix},
    timer::{self, Firing, QueueNews},
};

use super::Running;
use crate::{context::Context, state::LoadGroup};

/// The most that one reply holds, but for its last row.
const ALLOWANCE: Allowance = Allowance::at_level(3);

static PREFIXES: LazyLock<Vec<Blob>> = LazyLock::new(|| {
    (0..timer::QUEUES).map(|it| timer::entries_prefix(it, Tenant::TIMERS)).collect()
});

/// What is yet to be read. A read that must wait for the disk is tried again in each turn, since a full
/// cache may drop its rows in the turn in which they come.
#[derive(Default)]
pub struct TimerReads {
    next_report: Time,
    unreported: Vec<Report>,
    /// By queue and tenant: who has asked for the entries after some key, up to some time.
    wanted: BTreeMap<(u8, Tenant), (NodeId, Option<Blob>, u64)>,
}

/// How far the reading of a queue has got. The cache may never hold all of that at once.
#[derive(Default)]
struct Report {
    queue: u8,
    firsts: Vec<(Tenant, QueueNews)>,
    has_all_tokens: bool,
}

impl TimerReads {
    pub fn hear(&mut self, from: NodeId, queue: u8, news: Vec<(Tenant, QueueNews)>) {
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
        let TimerReads { next_report, unreported, wanted } = &self.timer_reads;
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
            if self.subscription.is_current(self.admitted(), now) {
                for queue in 0..timer::QUEUES {
                    if !reads.unreported.iter().any(|it| it.queue == queue) {
                        reads.unreported.push(Report { queue, ..Report::default() });
                    }
                }
            }
        }
        reads.unreported.retain_mut(|report| {
            if !is_own(report.queue) {
                return false;
            }
            let is_cold = self.find_firsts(report).is_none();
            let Report { queue, ref mut firsts, .. } = *report;
            if !is_cold && !firsts.is_empty() {
                let to = self.subscription.dispatcher();
                self.relay(to, to.zone(), Relayed::Timers(queue, std::mem::take(firsts)), context);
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
                let reply =
                    Relayed::Timers(queue, vec![(tenant, QueueNews::Entries { rows, has_more })]);
                self.relay(*to, to.zone(), reply, context);
            }
            is_cold
        });
        self.timer_reads = reads;
    }

    /// Goes on listing each tenant's first entry in a queue. `None` if it must wait for the disk.
    fn find_firsts(&mut self, report: &mut Report) -> Option<()> {
        let Report { queue, ref mut firsts, ref mut has_all_tokens } = *report;
        let mut first = |prefix: &[u8], after: Option<&[u8]>| {
            let (rows, has_more) =
                self.entries(KeyRange { after, ..KeyRange::first(prefix, 1) }, u64::MAX);
            let entry = rows.first().and_then(|it| Firing::outline(&it.0));
            let news = entry.map(|(at_ms, tenant, _)| (tenant, QueueNews::First { at_ms }));
            (news.is_some() || !has_more).then_some(news)
        };
        let prefix = timer::tokens_entries_prefix(queue);
        let past = |&(tenant, _): &(Tenant, _)| after_prefix(&timer::entries_prefix(queue, tenant));
        while !*has_all_tokens
            && let Some(news) = first(&prefix, firsts.last().map(past).as_deref())?
        {
            firsts.push(news);
        }
        *has_all_tokens = true;
        firsts.extend(first(&PREFIXES[usize::from(queue)], None)?);
        Some(())
    }

    /// The cached entries of a range up to some time, and whether there may be more. It loads those that are cold.
    fn entries(&mut self, range: KeyRange, until_ms: u64) -> (Vec<Row>, bool) {
        let (mut rows, mut size, mut is_full) = (Vec::new(), Size::default(), false);
        let walked = self.scheduler.state_mut().cache.walk(range, |key, value| {
            let Some((at_ms, _, useful_bytes)) = Firing::outline(key) else { return true };
            if at_ms <= until_ms {
                // An admin can put any value.
                let value = value.get(..useful_bytes).unwrap_or(value);
                rows.push((key.into(), value.into()));
                size.add(key, value);
                is_full = size.rows == range.limit || size.exceeds(ALLOWANCE);
            }
            at_ms <= until_ms && !is_full
        });
        let has_more = walked.is_err() || is_full;
        if let Err(load) = walked {
            let group = LoadGroup { loads: vec![load], allowance: ALLOWANCE };
            self.scheduler.request(group, Payer::of_loads(Tenant::TIMERS, ALLOWANCE), None);
        }
        (rows, has_more)
    }
}
