//! How far behind the feed's readers are. A resize asks before it removes a partition with its change log.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use lockstep_model::Epoch;

/// A read counts for at least this long, and at most twice as long.
const WINDOW: Duration = Duration::from_secs(5);

/// For the last two windows: when each began, and the oldest epoch that was asked for in it.
#[derive(Default)]
pub struct Laggards(Mutex<[Option<(Instant, Epoch)>; 2]>);

impl Laggards {
    pub fn note(&self, epoch: Epoch, now: Instant) {
        let [earlier, latest] = &mut *self.0.lock().unwrap();
        match latest {
            Some((began, oldest)) if now < *began + WINDOW => *oldest = epoch.min(*oldest),
            _ => *earlier = latest.replace((now, epoch)),
        }
    }

    pub fn oldest(&self, now: Instant) -> Option<Epoch> {
        let windows = self.0.lock().unwrap().into_iter().flatten();
        windows.filter(|&(began, _)| now < began + 2 * WINDOW).map(|(_, epoch)| epoch).min()
    }
}

#[test]
fn a_reader_that_is_behind_counts_for_a_while_beside_one_that_is_not() {
    let (laggards, start) = (Laggards::default(), Instant::now());
    laggards.note(Epoch(900), start);
    laggards.note(Epoch(7), start + WINDOW / 2);
    laggards.note(Epoch(901), start + WINDOW);
    let oldest = |halves| laggards.oldest(start + WINDOW / 2 * halves);
    assert_eq!([3, 4, 6].map(oldest), [Some(Epoch(7)), Some(Epoch(901)), None]);
}
