//! Tells sequencers what is due in this partition's queues of [timers](lockstep_model::timer).
//!
//! It reads whatever the cache holds now. That is safe, because firing checks a timer again in the order.

use std::{collections::BTreeMap, sync::LazyLock};

use lockstep_model::{
    Allowance, Blob, NodeId, Row, Tenant, Time,
    message::{Payer, Relayed},
    range::KeyRange,
    timer::{self, Entry, QueueNews},
};

use super::Running;
use crate::{context::Context, state::LoadGroup};

/// Its rows are the most entries in one reply.
const ALLOWANCE: Allowance = Allowance::at_level(3);

static PREFIXES: LazyLock<Vec<Blob>> =
    LazyLock::new(|| (0..timer::QUEUES).map(timer::entries_prefix).collect());

/// What is yet to be read. A read that must wait for the disk is tried again in each turn, since a full
/// cache may drop its rows in the turn in which they come.
#[derive(Default)]
pub struct TimerReads {
    next_report: Time,
    unreported: Vec<u8>,
    /// By queue: who has asked for the entries after some key, up to some time.
    wanted: BTreeMap<u8, (NodeId, Option<Blob>, u64)>,
}

impl TimerReads {
    pub fn hear(&mut self, from: NodeId, queue: u8, news: QueueNews) {
        if let QueueNews::WantEntries { after, until_ms } = news {
            self.wanted.insert(queue, (from, after, until_ms));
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
        let own_prefix = |queue: u8| {
            Some(&PREFIXES[usize::from(queue)])
                .filter(|it| config.placement.partition_of(it) == partition)
        };
        if now >= reads.next_report {
            reads.next_report = now + context.settings.report_interval;
            if self.subscription.is_current(self.admitted(), now) {
                reads.unreported = (0..timer::QUEUES).collect();
            }
        }
        reads.unreported.retain(|&queue| {
            let Some(prefix) = own_prefix(queue) else { return false };
            let (rows, is_cold) = self.entries(KeyRange::first(prefix, 1), u64::MAX);
            let Some(Entry { at_ms, .. }) = rows.first().and_then(|it| Entry::of_key(&it.0)) else {
                return is_cold;
            };
            let to = self.subscription.dispatcher();
            self.relay(to, to.zone(), Relayed::Timers(queue, QueueNews::First { at_ms }), context);
            false
        });
        reads.wanted.retain(|&queue, (to, after, until_ms)| {
            let Some(prefix) = own_prefix(queue) else { return false };
            let range =
                KeyRange { after: after.as_deref(), ..KeyRange::first(prefix, ALLOWANCE.rows()) };
            let (rows, has_more) = self.entries(range, *until_ms);
            let is_cold = has_more && rows.is_empty();
            if !is_cold {
                let reply = Relayed::Timers(queue, QueueNews::Entries { rows, has_more });
                self.relay(*to, to.zone(), reply, context);
            }
            is_cold
        });
        self.timer_reads = reads;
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
