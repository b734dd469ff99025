//! Records the stretches in which the cluster's time and this machine's clock disagreed, as *leads* of either.
//!
//! That time stays ahead after most sequencers' clocks have been, until an operator sets it back. And it is behind while
//! they are. Transactions then bear other times than they ran at. Every replica records what
//! it sees, and a restore believes two of one partition.
//!
//! The cluster's lead shows only once the clocks have been set right. It is taken to have begun with the last *leap* that is large
//! enough to explain it: a step of the cluster's time beyond what log time has gained.

use lockstep_executor::query::Standing;
use lockstep_portable::{Leap, Progress};

use super::{Job, Upload};
use crate::names::{Lead, Reading};

/// Clocks that keep good time differ by less.
const MIN_LEAD_MS: u64 = 2000;
/// The cluster's time also takes a while to get here.
const MIN_LAG_MS: u64 = 4000;
const MAX_LEAPS: usize = 16;

/// Tells a cluster whose time is behind from a replica that is. Only the first goes on at a steady distance.
#[derive(Default)]
struct Lag {
    last_wall_ms: u64,
    first: Option<Reading>,
}

impl Lag {
    /// The cluster's time when that began, once it has lasted.
    fn since_ms(&mut self, now: Reading, is_serving: bool) -> Option<u64> {
        if std::mem::replace(&mut self.last_wall_ms, now.wall_ms) == now.wall_ms || !is_serving {
            return None;
        }
        let is_behind = now.wall_ms + MIN_LAG_MS < now.clock_ms;
        self.first.take_if(|it| !is_behind || it.lead_ms().abs_diff(now.lead_ms()) > MIN_LEAD_MS);
        let first = *is_behind.then(|| self.first.get_or_insert(now))?;
        (now.wall_ms > first.wall_ms + MIN_LEAD_MS).then_some(first.wall_ms)
    }
}

impl Upload {
    pub(super) async fn record_leads(&self) {
        let (partition, zone, tuning) = (self.setup.partition, self.setup.zone, &self.setup.tuning);
        let (mut seen, mut stored) = (None::<Lead>, None::<Lead>);
        let mut lag = Lag::default();
        loop {
            if let Ok(standing) = self.present().await
                && let last = (Reading { clock_ms: self.host.wall_ms(), wall_ms: standing.wall_ms })
                && let Some(since_ms) =
                    lag.since_ms(last, standing.is_serving).or(self.ahead_since_ms(last, &standing))
            {
                let earlier_ms = last.clock_ms.min(last.wall_ms);
                seen = Some(match seen.filter(|it| it.times().contains(&earlier_ms)) {
                    Some(lead) => Lead { since_ms: since_ms.min(lead.since_ms), last, ..lead },
                    None => Lead { partition, zone, since_ms, first: last, last },
                });
            }
            let is_news = |lead: &Lead| {
                stored.is_none_or(|it| {
                    it.since_ms != lead.since_ms
                        || it.times().end() + Lead::LASTS_MS / 2 <= *lead.times().end()
                })
            };
            if let Some(lead) = seen.filter(is_news)
                && self.may_write()
                && self.objects.put_bytes(&lead.path(), Default::default()).await.is_ok()
            {
                let shorter = stored
                    .replace(lead)
                    .filter(|it| it.first == lead.first && it.times().end() <= lead.times().end());
                // The pruning deletes those that are left.
                _ = self.objects.delete(shorter.map(|it| it.path())).await;
            }
            self.host.sleep(tuning.interval / 2).await;
        }
    }

    fn ahead_since_ms(&self, now: Reading, standing: &Standing) -> Option<u64> {
        let (before, lead_ms) = (self.progress.borrow(), now.wall_ms.checked_sub(now.clock_ms)?);
        if lead_ms <= MIN_LEAD_MS || before.through.is_none() {
            return None;
        }
        let mut progress =
            Progress { wall_ms: now.wall_ms, reached_ms: standing.time.millis, ..before.clone() };
        note_leap(&before, &mut progress);
        let cause = progress.leaps.iter().rfind(|it| it.by_ms + MIN_LEAD_MS >= lead_ms);
        Some(cause.map_or(now.clock_ms, |it| it.from_ms.min(now.clock_ms)))
    }

    /// A copy of the cluster may not.
    fn may_write(&self) -> bool {
        let mut fails = false;
        self.report(|report| fails = report.failures[Job::Changes as usize].is_some());
        !fails && self.setup.site.is_same(self.progress.borrow().site.as_ref())
    }
}

pub(super) fn note_leap(before: &Progress, progress: &mut Progress) {
    let paced_ms = before.wall_ms + progress.reached_ms.saturating_sub(before.reached_ms);
    let by_ms = progress.wall_ms.saturating_sub(paced_ms);
    if before.wall_ms > 0 && by_ms > MIN_LEAD_MS {
        progress.leaps.retain(|it| it.by_ms > by_ms);
        progress.leaps.truncate(MAX_LEAPS - 1);
        progress.leaps.push(Leap { from_ms: before.wall_ms, by_ms });
    }
}

#[test]
fn only_a_time_that_goes_on_behind_the_clock_is_a_lag() {
    let since_ms = |readings: &[(u64, u64)]| {
        let mut lag = Lag::default();
        let at = |&(clock_s, wall_s)| Reading { clock_ms: 1000 * clock_s, wall_ms: 1000 * wall_s };
        readings.iter().map(at).find_map(|it| lag.since_ms(it, true))
    };
    assert_eq!(since_ms(&[(10, 10), (41, 11), (42, 12), (44, 14)]), Some(11_000));
    assert_eq!(since_ms(&[(10, 10), (20, 10), (30, 10), (31, 31)]), None, "an outage");
    assert_eq!(since_ms(&[(10, 10), (40, 11), (41, 20), (42, 35), (43, 43)]), None, "a replay");
}
