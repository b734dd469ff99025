//! When idempotency records expire.
//!
//! # The problem
//!
//! A caller who has no outcome asks again, and must find the record. Log time runs on while a
//! partition is down, and while a transaction waits for another partition. If records aged by log
//! time, a long outage would use up their life before anyone could ask, and a repeat would run again.
//!
//! # The idea
//!
//! A record ages only while its caller could learn the outcome. Replicas cannot each judge that,
//! because they must agree on whether a record counts. So the leader of the lane that feeds a
//! partition writes a [`ServiceMark`] in the log every few seconds, which says for how long the
//! partition has served. The marks reach the replicas in their slices, and only marks age records.
//!
//! A mark also *holds* the records that an outage elsewhere concerns, and only those:
//!
//! - The buckets of the ids that stuck transactions have locked. Nobody can read those records, and
//!   some are yet to be made.
//! - The records whose requests need a partition that is down, their *partner*. Such requests are
//!   refused meanwhile, so what is held takes the place of what would have been made.
//!
//! A repeat that is refused for any other reason is [answered from its record](crate::txn::Op::Recall).
//! In a flood there is no time for that, and the replicas only get a [reminder](crate::message::Relayed::Reminder)
//! of the id. If it is on record, the next mark *renews* its tenant's records in that bucket: their life
//! begins again. Such a tenant has ages of its own, so that it keeps nobody else's records.
//!
//! # Invariants
//!
//! - A record lives at least until its [earliest expiry](Settings::record_expiry). Records that
//!   share that time are a *bucket*, and expire together.
//! - A record that has expired never counts again.
//! - A mark changes nothing for transactions of its own log time or earlier. So a transaction that
//!   runs late sees what it would have seen in its turn.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{LogTime, PartitionId, Settings, Tenant};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceMark {
    /// For how long the partition has served since the previous mark.
    pub served: Duration,
    pub hold: Hold,
    pub renewed: Renewed,
}

/// The buckets in which each tenant's records begin their life again.
pub type Renewed = BTreeMap<Tenant, Vec<BucketRange>>;

/// The records that do not age.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub buckets: Vec<BucketRange>,
    /// The partners that are down, ascending.
    pub partners: Vec<PartitionId>,
}

/// The buckets from `start` on that come before `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BucketRange {
    start: LogTime,
    end: LogTime,
}

/// The ages of one partition's records: a function of the marks in its slices.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordAges {
    last_mark: LogTime,
    shared: View,
    /// With the renewals of each tenant. An entry lasts until it equals `shared` again.
    by_tenant: BTreeMap<Tenant, View>,
}

/// The ages by which a tenant's records are judged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct View {
    common: Ages,
    /// Without the outages of each partner. An entry lasts until it equals `common` again.
    by_partner: BTreeMap<PartitionId, Ages>,
}

/// Ascending, each from the end of the one before. Later buckets have not begun to age.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Ages(Vec<Span>);

/// Consecutive buckets of the same age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Span {
    /// The first bucket after it.
    end: LogTime,
    age: Age,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Age {
    Millis(u64),
    ExpiredAt(LogTime),
}

impl ServiceMark {
    /// What it takes in memory beside its own size.
    pub fn heap_bytes(&self) -> usize {
        let renewed = self.renewed.values().map(|it| size_of_val(it) + size_of_val(&it[..]));
        size_of_val(&self.hold.buckets[..])
            + size_of_val(&self.hold.partners[..])
            + renewed.sum::<usize>()
    }

    pub fn renews(&self, tenant: Tenant, buckets: BucketRange) -> bool {
        self.renewed.get(&tenant).into_iter().flatten().any(|range| range.covers(buckets))
    }
}

impl BucketRange {
    const MAX_RANGES: usize = 64;
    pub const ALL: BucketRange =
        BucketRange { start: LogTime { millis: 0 }, end: LogTime { millis: u64::MAX / 2 } };

    pub fn of(bucket: LogTime, settings: &Settings) -> BucketRange {
        BucketRange {
            start: bucket,
            end: bucket + Duration::from_millis(settings.expiry_step_ms()),
        }
    }

    fn covers(self, other: BucketRange) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// Few enough ranges for a message, which cover these buckets and as few others as they can.
    pub fn covering(buckets: Vec<LogTime>, settings: &Settings) -> Vec<BucketRange> {
        let ranges = buckets.into_iter().map(|bucket| BucketRange::of(bucket, settings));
        BucketRange::joined(ranges.collect(), settings)
    }

    /// The same for the buckets of these ranges.
    pub fn joined(mut ranges: Vec<BucketRange>, settings: &Settings) -> Vec<BucketRange> {
        ranges.sort_unstable();
        let (step, mut gap) = (Duration::from_millis(settings.expiry_step_ms()), Duration::ZERO);
        loop {
            ranges.dedup_by(|next, kept| {
                let is_near = next.start <= kept.end + gap;
                if is_near {
                    kept.end = kept.end.max(next.end);
                }
                is_near
            });
            if ranges.len() <= BucketRange::MAX_RANGES {
                return ranges;
            }
            gap = 2 * gap + step;
        }
    }
}

impl RecordAges {
    /// Takes in the mark of an epoch with this time.
    pub fn advance(&mut self, mark: &ServiceMark, time: LogTime, settings: &Settings) {
        let gap_ms = time.millis - std::mem::replace(&mut self.last_mark, time).millis;
        // A new leader may count some time again.
        let served_ms = gap_ms.min(mark.served.as_millis() as u64);
        for (&tenant, ranges) in &mark.renewed {
            let view = self.by_tenant.entry(tenant).or_insert_with(|| self.shared.clone());
            let all = [&mut view.common].into_iter().chain(view.by_partner.values_mut());
            all.for_each(|ages| ages.renew(ranges));
        }
        self.shared.advance(served_ms, &mark.hold, time, settings);
        for (tenant, view) in &mut self.by_tenant {
            // The time that the mark counts has passed before the renewal.
            let mut hold = mark.hold.clone();
            hold.buckets.extend(mark.renewed.get(tenant).into_iter().flatten());
            view.advance(served_ms, &hold, time, settings);
        }
    }

    /// Whether a tenant's record with these partners counts for a transaction with this time.
    #[inline]
    pub fn is_live(
        &self,
        bucket: LogTime,
        tenant: Tenant,
        partners: &[PartitionId],
        time: LogTime,
    ) -> bool {
        let View { common, by_partner } = self.by_tenant.get(&tenant).unwrap_or(&self.shared);
        let of_partners = partners.iter().filter_map(|partner| by_partner.get(partner));
        [common].into_iter().chain(of_partners).any(|ages| ages.is_live(bucket, time))
    }

    /// Whether some of the tenant's records are younger than others' records of the same bucket.
    pub fn has_renewed(&self, tenant: Tenant) -> bool {
        self.by_tenant.contains_key(&tenant)
    }

    /// Once a bucket has expired, for how many outages and renewals some of its records still count.
    pub fn holders(&self, bucket: LogTime, time: LogTime) -> Option<usize> {
        let views = [&self.shared].into_iter().chain(self.by_tenant.values());
        let all = views.flat_map(|it| [&it.common].into_iter().chain(it.by_partner.values()));
        let live = all.filter(|ages| ages.is_live(bucket, time));
        (!self.shared.common.is_live(bucket, time)).then(|| live.count())
    }

    /// Forgets what no transaction can tell apart: neither one after `now`, nor an unfinished one.
    /// `open` holds the times of those, ascending.
    pub fn compact(&mut self, now: LogTime, open: &[LogTime]) {
        self.shared.compact(now, open);
        self.by_tenant.retain(|_, view| {
            view.compact(now, open);
            *view != self.shared
        });
    }
}

impl View {
    fn advance(&mut self, served_ms: u64, hold: &Hold, time: LogTime, settings: &Settings) {
        let Hold { buckets, partners } = hold;
        for &partner in partners {
            self.by_partner.entry(partner).or_insert_with(|| self.common.clone());
        }
        self.common.advance(served_ms, buckets, time, settings);
        for (partner, ages) in &mut self.by_partner {
            let served_ms = if partners.binary_search(partner).is_ok() { 0 } else { served_ms };
            ages.advance(served_ms, buckets, time, settings);
        }
    }

    fn compact(&mut self, now: LogTime, open: &[LogTime]) {
        self.common.compact(now, open);
        self.by_partner.retain(|_, ages| {
            ages.compact(now, open);
            *ages != self.common
        });
    }
}

impl Ages {
    fn renew(&mut self, ranges: &[BucketRange]) {
        ranges.iter().flat_map(|range| [range.start, range.end]).for_each(|it| self.split_at(it));
        for Span { end, age } in &mut self.0 {
            if let Age::Millis(ms) = age
                && ranges.iter().any(|range| range.start < *end && *end <= range.end)
            {
                *ms = 0;
            }
        }
    }

    fn advance(
        &mut self,
        served_ms: u64,
        held: &[BucketRange],
        time: LogTime,
        settings: &Settings,
    ) {
        held.iter().flat_map(|range| [range.start, range.end]).for_each(|it| self.split_at(it));
        let life_ms = settings.record_life().as_millis() as u64;
        for Span { end, age } in &mut self.0 {
            let is_held = || held.iter().any(|range| range.start < *end && *end <= range.end);
            *age = match *age {
                Age::Millis(ms) if !is_held() && ms + served_ms >= life_ms => {
                    Age::ExpiredAt(time + Duration::from_millis(1))
                }
                Age::Millis(ms) if !is_held() => Age::Millis(ms + served_ms),
                unchanged => unchanged,
            };
        }
        let end = settings.record_expiry(time);
        if self.0.last().is_none_or(|last| last.end < end) {
            self.0.push(Span { end, age: Age::Millis(0) });
        }
    }

    /// Makes a span begin with this bucket, if that has begun to age.
    fn split_at(&mut self, bucket: LogTime) {
        if let Err(at) = self.0.binary_search_by_key(&bucket, |span| span.end)
            && let Some(&Span { age, .. }) = self.0.get(at)
        {
            self.0.insert(at, Span { end: bucket, age });
        }
    }

    #[inline]
    fn is_live(&self, bucket: LogTime, time: LogTime) -> bool {
        let age = || self.0.get(self.0.partition_point(|span| span.end <= bucket)).map(|it| it.age);
        time < bucket || !matches!(age(), Some(Age::ExpiredAt(expiry)) if expiry <= time)
    }

    fn compact(&mut self, now: LogTime, open: &[LogTime]) {
        for span in &mut self.0 {
            // The earliest expiry that looks the same to every transaction.
            if let Age::ExpiredAt(expiry) = &mut span.age
                && *expiry <= now
            {
                let before = open[..open.partition_point(|time| time < expiry)].last();
                *expiry = before.map_or(LogTime::default(), |&it| it + Duration::from_millis(1));
            }
        }
        self.0.dedup_by(|next, kept| {
            let are_alike = next.age == kept.age;
            if are_alike {
                kept.end = next.end;
            }
            are_alike
        });
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const GAME: Tenant = Tenant(2);

    fn at(seconds: u64) -> LogTime {
        LogTime { millis: 1000 * seconds }
    }

    fn bucket(made: u64) -> LogTime {
        Settings::default().record_expiry(at(made))
    }

    /// A mark in each of these seconds.
    fn serve(ages: &mut RecordAges, seconds: Range<u64>, hold: Option<Hold>) {
        let mark = ServiceMark {
            served: Duration::from_secs(1),
            hold: hold.unwrap_or_default(),
            ..Default::default()
        };
        for time in seconds.map(at) {
            ages.advance(&mark, time, &Settings::default());
            ages.compact(time, &[]);
        }
    }

    fn is_live(ages: &RecordAges, made: u64, time: u64) -> bool {
        ages.is_live(bucket(made), GAME, &[], at(time))
    }

    #[test]
    fn a_record_has_the_rest_of_its_life_after_an_outage() {
        let mut ages = RecordAges::default();
        serve(&mut ages, 0..110, None);
        serve(&mut ages, 90_000..90_510, None);
        assert!(is_live(&ages, 10, 90_510));
        serve(&mut ages, 90_510..90_525, None);
        assert!(!is_live(&ages, 10, 90_525));
    }

    #[test]
    fn an_outage_holds_only_the_records_that_have_its_partition_as_a_partner() {
        let (mut ages, [up, down]) = (RecordAges::default(), [1, 2].map(PartitionId));
        serve(&mut ages, 0..1000, None);
        serve(&mut ages, 1000..9000, Some(Hold { buckets: Vec::new(), partners: vec![down] }));
        let live =
            [&[][..], &[up], &[up, down]].map(|it| ages.is_live(bucket(900), GAME, it, at(9000)));
        assert_eq!(live, [false, false, true]);
        assert!(!ages.is_live(bucket(300), GAME, &[down], at(9000)));
        assert!(ages.shared.by_partner[&down].0.len() < 625);

        serve(&mut ages, 9000..9500, None);
        assert!(ages.is_live(bucket(900), GAME, &[down], at(9500)));
        serve(&mut ages, 9500..9625, None);
        assert!(!ages.is_live(bucket(900), GAME, &[down], at(9625)));
        assert!(ages.shared.by_partner.is_empty());
    }

    fn renew(ages: &mut RecordAges, made: &[u64], time: u64) {
        let settings = Settings::default();
        let buckets = BucketRange::covering(made.iter().copied().map(bucket).collect(), &settings);
        let (served, renewed) = (Duration::from_secs(1), [(GAME, buckets)].into());
        ages.advance(&ServiceMark { served, renewed, ..Default::default() }, at(time), &settings);
    }

    #[test]
    fn a_renewal_gives_a_new_life_only_to_its_tenants_records_that_still_count() {
        let mut ages = RecordAges::default();
        serve(&mut ages, 0..1000, None);
        renew(&mut ages, &[300, 400], 1000);
        serve(&mut ages, 1001..1620, None);
        assert_eq!([300, 400, 401].map(|made| is_live(&ages, made, 1620)), [false, true, false]);
        assert!(!ages.is_live(bucket(400), Tenant(3), &[], at(1620)));
        serve(&mut ages, 1620..1625, None);
        assert!(!is_live(&ages, 400, 1625) && !ages.has_renewed(GAME));
    }

    #[test]
    fn a_record_that_only_an_outage_has_kept_can_be_renewed() {
        let (mut ages, down) = (RecordAges::default(), vec![PartitionId(1)]);
        serve(&mut ages, 0..1000, None);
        serve(&mut ages, 1000..9000, Some(Hold { buckets: Vec::new(), partners: down.clone() }));
        renew(&mut ages, &[400], 9000);
        serve(&mut ages, 9001..9600, None);
        let live = [&[][..], &down].map(|it| ages.is_live(bucket(400), GAME, it, at(9600)));
        assert_eq!(live, [false, true]);
    }

    #[test]
    fn any_number_of_buckets_fit_in_few_ranges() {
        let buckets = Vec::from_iter((0..1000).map(|number| bucket(number * number)));
        let ranges = BucketRange::covering(buckets.clone(), &Settings::default());
        assert!(ranges.len() <= BucketRange::MAX_RANGES);
        assert!(buckets.iter().all(|it| ranges.iter().any(|by| (by.start..by.end).contains(it))));
    }

    #[test]
    fn stuck_work_holds_only_the_buckets_of_its_ids() {
        let mut ages = RecordAges::default();
        let buckets = BucketRange::covering(vec![bucket(1000), bucket(400)], &Settings::default());
        serve(&mut ages, 0..1000, None);
        serve(&mut ages, 1000..9000, Some(Hold { buckets, partners: Vec::new() }));
        let live = [399, 400, 401, 1000, 1002, 8300, 8400].map(|made| is_live(&ages, made, 9000));
        assert_eq!(live, [false, true, false, true, false, false, true]);
        assert!(ages.shared.common.0.len() < 630, "{} spans", ages.shared.common.0.len());

        serve(&mut ages, 9000..9600, None);
        assert!(is_live(&ages, 1000, 9600));
        serve(&mut ages, 9600..9625, None);
        assert!(!is_live(&ages, 1000, 9625));
        assert!(ages.shared.common.0.len() < 625, "{} spans", ages.shared.common.0.len());
    }

    #[test]
    fn a_transaction_that_runs_late_sees_what_it_would_have_seen_in_its_turn() {
        let (mut ages, open) = (RecordAges::default(), at(1000));
        let mark = ServiceMark { served: Duration::from_secs(1), ..Default::default() };
        serve(&mut ages, 0..100, None);
        serve(&mut ages, 400..1000, None);
        let seen = |ages: &RecordAges| Vec::from_iter((0..=1000).map(|it| is_live(ages, it, 1000)));
        let in_its_turn = seen(&ages);
        for time in (1000..3000).map(at) {
            ages.advance(&mark, time, &Settings::default());
            ages.compact(time, &[open]);
        }
        assert_eq!(seen(&ages), in_its_turn);
        assert!(ages.shared.common.0.len() < 630, "{} spans", ages.shared.common.0.len());
    }
}
