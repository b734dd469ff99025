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
//! While work is stuck, the mark *holds* the records that were made until then: their transactions
//! may not have run, or their repeats may be refused. Later records age as usual, so an outage of
//! any length keeps one more lifetime's worth of records, and no more.
//!
//! # Invariants
//!
//! - A record lives at least until its [earliest expiry](Settings::record_expiry). Records that
//!   share that time are a *bucket*, and expire together.
//! - A mark changes nothing for transactions of its own log time or earlier. So a transaction that
//!   runs late sees what it would have seen in its turn.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{LogTime, Settings};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceMark {
    /// For how long the partition has served since the previous mark.
    pub served: Duration,
    /// Records made up to this time do not age.
    pub held_through: Option<LogTime>,
}

/// The ages of one partition's records: a function of the marks in its slices.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordAges {
    last_mark: LogTime,
    /// Ascending, each from the end of the one before. Later buckets have not begun to age.
    spans: Vec<Span>,
}

/// The buckets that were completed between two marks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Span {
    /// The first bucket after it.
    end: LogTime,
    age_ms: u64,
    expiry: Option<LogTime>,
}

impl RecordAges {
    /// Takes in the mark of an epoch with this time.
    pub fn advance(&mut self, mark: ServiceMark, time: LogTime, settings: &Settings) {
        let gap_ms = time.millis - std::mem::replace(&mut self.last_mark, time).millis;
        // A new leader may count some time again.
        let served_ms = gap_ms.min(mark.served.as_millis() as u64);
        let life_ms = settings.record_life().as_millis() as u64;
        let held = mark.held_through.map(|made| settings.record_expiry(made));
        // The span that has the last held bucket is held whole.
        let first = held.map_or(0, |held| self.span_of(held) + 1);
        for span in self.spans.iter_mut().skip(first).filter(|span| span.expiry.is_none()) {
            span.age_ms += served_ms;
            span.expiry = (span.age_ms >= life_ms).then(|| time + Duration::from_millis(1));
        }
        let end = settings.record_expiry(time);
        if self.spans.last().is_none_or(|last| last.end < end) {
            self.spans.push(Span { end, age_ms: 0, expiry: None });
        }
    }

    /// From when a bucket's records no longer count, if the marks so far say.
    #[inline]
    pub fn expiry(&self, bucket: LogTime) -> Option<LogTime> {
        self.spans.get(self.span_of(bucket))?.expiry
    }

    /// Whether a bucket's records count for a transaction with this time.
    #[inline]
    pub fn is_live(&self, bucket: LogTime, time: LogTime) -> bool {
        time < bucket || self.expiry(bucket).is_none_or(|expiry| time < expiry)
    }

    /// Joins the expired spans that no transaction can tell apart: neither one after `now`, nor an
    /// unfinished one. `open` holds the times of those, ascending.
    pub fn compact(&mut self, now: LogTime, open: &[LogTime]) {
        let open_before = |span: &Span| {
            let expiry = span.expiry.filter(|&expiry| expiry <= now)?;
            Some(open.partition_point(|&time| time < expiry))
        };
        self.spans.dedup_by(|next, kept| {
            let are_alike = open_before(kept).is_some_and(|it| Some(it) == open_before(next));
            if are_alike {
                kept.end = next.end;
            }
            are_alike
        });
    }

    #[inline]
    fn span_of(&self, bucket: LogTime) -> usize {
        self.spans.partition_point(|span| span.end <= bucket)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn at(seconds: u64) -> LogTime {
        LogTime { millis: 1000 * seconds }
    }

    /// A mark in each of these seconds.
    fn serve(ages: &mut RecordAges, seconds: Range<u64>, held_through: Option<LogTime>) {
        let mark = ServiceMark { served: Duration::from_secs(1), held_through };
        for time in seconds.map(at) {
            ages.advance(mark, time, &Settings::default());
            ages.compact(time, held_through.as_slice());
        }
    }

    fn is_live(ages: &RecordAges, made: u64, time: u64) -> bool {
        ages.is_live(Settings::default().record_expiry(at(made)), at(time))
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
    fn stuck_work_holds_only_the_records_that_were_made_until_then() {
        let mut ages = RecordAges::default();
        serve(&mut ages, 0..1000, None);
        serve(&mut ages, 1000..9000, Some(at(1000)));
        let live = [300, 400, 1000, 1002, 8300, 8400].map(|made| is_live(&ages, made, 9000));
        assert_eq!(live, [false, true, true, false, false, true]);
        assert!(ages.spans.len() < 2 * 625, "{} spans", ages.spans.len());

        serve(&mut ages, 9000..9600, None);
        assert!(is_live(&ages, 1000, 9600));
        serve(&mut ages, 9600..9625, None);
        assert!(!is_live(&ages, 1000, 9625));
        assert!(ages.spans.len() < 625, "{} spans", ages.spans.len());
    }

    #[test]
    fn a_transaction_that_runs_late_sees_what_it_would_have_seen_in_its_turn() {
        let (mut ages, open) = (RecordAges::default(), at(1000));
        let mark = ServiceMark { served: Duration::from_secs(1), held_through: None };
        serve(&mut ages, 0..100, None);
        serve(&mut ages, 400..1000, None);
        let seen = |ages: &RecordAges| Vec::from_iter((0..=1000).map(|it| is_live(ages, it, 1000)));
        let in_its_turn = seen(&ages);
        for time in (1000..3000).map(at) {
            ages.advance(mark, time, &Settings::default());
            ages.compact(time, &[open]);
        }
        assert_eq!(seen(&ages), in_its_turn);
    }
}
