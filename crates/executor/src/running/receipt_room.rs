//! How long the disk lasts, at the pace at which the receipts of chosen ids have been growing.
//!
//! The pace is that of the last day or two, so it covers the quiet hours and the peak. It is measured anew after a
//! start, and when slots have moved, since they bring their receipts along.

use std::time::Duration;

use lockstep_model::{LogTime, quota};

use super::Running;
use crate::context::Context;

const DAY_MS: u64 = 86_400_000;
/// A shorter time tells too little.
const MIN_SPAN_MS: u64 = 5000;

#[derive(Default)]
pub struct ReceiptGrowth {
    placement_version: u32,
    /// The one that the pace is measured from, the one that will be, and the last.
    samples: Option<[Sample; 3]>,
}

#[derive(Clone, Copy)]
struct Sample {
    time: LogTime,
    bytes: u64,
}

impl ReceiptGrowth {
    fn note(&mut self, placement_version: u32, sample: Sample) {
        let is_same =
            std::mem::replace(&mut self.placement_version, placement_version) == placement_version;
        self.samples = Some(match self.samples.filter(|_| is_same) {
            Some([_, next, _]) if sample.time.millis >= next.time.millis + DAY_MS => {
                [next, sample, sample]
            }
            // The pace counts from the first receipts.
            Some([first, next, last]) if last.bytes > 0 => [first, next, sample],
            Some([.., last]) => [last, last, sample],
            None => [sample; 3],
        });
    }

    /// `None` if the receipts do not grow, or will stop before they fill the room.
    fn lasts(&self, room_bytes: u64, retention: Option<Duration>) -> Option<Duration> {
        let [first, _, last] = self.samples?;
        let (span_ms, growth) =
            (last.time.millis - first.time.millis, last.bytes.checked_sub(first.bytes)?);
        let per_second = growth as f64 * 1e3 / span_ms as f64;
        // Up to a quarter of the stored receipts are past their retention.
        let most_bytes =
            retention.map_or(f64::INFINITY, |it| per_second * it.as_secs_f64() * 4.0 / 3.0);
        let fills = span_ms >= MIN_SPAN_MS && most_bytes > last.bytes as f64 + room_bytes as f64;
        Duration::try_from_secs_f64(room_bytes as f64 / per_second).ok().filter(|_| fills)
    }
}

impl Running {
    /// To be called when a checkpoint has been stored.
    pub(super) fn note_receipts(&mut self) {
        let bytes = self.scheduler.state().records.receipts.totals().bytes;
        let sample = Sample { time: self.scheduler.time(), bytes };
        self.receipt_growth.note(self.scheduler.config().placement.version(), sample);
    }

    /// Until chosen ids are refused. If there are tokens, it takes all receipts to count against one's quota.
    pub fn receipts_fit_for(&self, context: &Context) -> Option<Duration> {
        let (totals, mut room) =
            (self.scheduler.state().records.receipts.totals(), self.lasting_room_left());
        if totals.census.has_seen_a_token() {
            let quota = quota(room.saturating_add(totals.bytes) as usize, 0) as u64;
            room = quota.saturating_sub(totals.bytes);
        }
        // The epoch leader's setting counts, but shows only once receipts can have expired.
        let as_of = self.scheduler.as_of();
        let shown = (as_of.receipts_since > LogTime::default()).then(|| {
            Duration::from_millis(as_of.time.millis.saturating_sub(as_of.receipts_since.millis))
        });
        self.receipt_growth.lasts(room, shown.or(context.settings.receipt_retention))
    }
}

#[test]
fn the_forecast_follows_the_last_days_and_heeds_the_retention_and_moves() {
    const GB: u64 = 1 << 30;
    let mut growth = ReceiptGrowth::default();
    let mut days_left = |version, hour: u64, gb: u64, retention_days: Option<u64>| {
        growth
            .note(version, Sample { time: LogTime { millis: hour * DAY_MS / 24 }, bytes: gb * GB });
        let retention = retention_days.map(|it| Duration::from_millis(it * DAY_MS));
        growth.lasts(96 * GB, retention).map(|it| (it.as_secs_f64() / 86_400.0).round() as u64)
    };
    assert_eq!([0, 500].map(|hour| days_left(0, hour, 0, None)), [None, None]);
    assert_eq!(days_left(0, 512, 4, None), Some(12));
    assert_eq!([9, 10].map(|days| days_left(0, 512, 4, Some(days))), [None, Some(12)]);
    assert_eq!(days_left(0, 524, 8, None), Some(12));
    // The first day's pace is forgotten.
    assert_eq!(days_left(0, 548, 10, None), Some(48));
    assert_eq!(days_left(0, 572, 10, None), None);
    assert_eq!(days_left(1, 573, 50, None), None);
    assert_eq!(days_left(1, 597, 51, None), Some(96));
}
