//! Paces compaction, so that its writes do not hold up another process's fsync.
//!
//! RocksDB's own rate limiter pauses until a time of day, so a clock that is set back stops compaction
//! for as long. It also gains speed only while it is the sole bottleneck, which on a busy machine it
//! never is. This one is a compaction filter that keeps every row, and sleeps by the monotonic clock.
//!
//! The rate rises while a compaction runs, whatever slows that down, and falls twice as fast while none
//! does. So it settles where compaction is idle for a third of the time. While a writer waits for
//! compaction, the rate is the highest. `journal/compaction-pace.md` has the measurements.

use std::{
    ffi::CStr,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use rocksdb::{
    compaction_filter::{CompactionFilter, Decision},
    compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory},
};

const MIN_BYTES_PER_S: f64 = (40 << 20) as f64;
const MAX_BYTES_PER_S: f64 = (800 << 20) as f64;
const DOUBLING_TIME: Duration = Duration::from_secs(4);
const HALVING_TIME: Duration = Duration::from_secs(2);
/// Compaction pauses after each piece.
const PIECE_BYTES: usize = 512 << 10;

/// One store's. A clone shares the rate.
#[derive(Clone)]
pub struct Pace(Arc<Mutex<Rate>>);

struct Rate {
    bytes_per_s: f64,
    as_of: Instant,
    compactions: usize,
}

impl Rate {
    fn advance(&mut self, now: Instant) -> &mut Rate {
        let passed = now.saturating_duration_since(self.as_of);
        let doublings = match self.compactions {
            0 => -passed.div_duration_f64(HALVING_TIME),
            _ => passed.div_duration_f64(DOUBLING_TIME),
        };
        self.bytes_per_s =
            (self.bytes_per_s * doublings.exp2()).clamp(MIN_BYTES_PER_S, MAX_BYTES_PER_S);
        self.as_of = now;
        self
    }
}

impl Pace {
    pub fn new() -> Pace {
        let rate = Rate { bytes_per_s: MIN_BYTES_PER_S, as_of: Instant::now(), compactions: 0 };
        Pace(Arc::new(Mutex::new(rate)))
    }

    /// Call it whenever a write waits for compaction, soon will, or is refused until one ends.
    pub fn hurry(&self) {
        self.rate().bytes_per_s = MAX_BYTES_PER_S;
    }

    fn rate(&self) -> MutexGuard<'_, Rate> {
        let mut rate = self.0.lock().expect("no thread has panicked");
        rate.advance(Instant::now());
        rate
    }
}

impl CompactionFilterFactory for Pace {
    type Filter = Compaction;

    fn create(&mut self, _: CompactionFilterContext) -> Compaction {
        self.rate().compactions += 1;
        Compaction { pace: self.clone(), piece_bytes: 0, piece_began: Instant::now() }
    }

    fn name(&self) -> &CStr {
        c"pace"
    }
}

/// Lives as long as one compaction.
pub struct Compaction {
    pace: Pace,
    piece_bytes: usize,
    piece_began: Instant,
}

impl CompactionFilter for Compaction {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> Decision {
        self.piece_bytes += key.len() + value.len();
        if self.piece_bytes >= PIECE_BYTES {
            let due_s = self.piece_bytes as f64 / self.pace.rate().bytes_per_s;
            thread::sleep(
                Duration::from_secs_f64(due_s).saturating_sub(self.piece_began.elapsed()),
            );
            (self.piece_bytes, self.piece_began) = (0, Instant::now());
        }
        Decision::Keep
    }

    fn name(&self) -> &CStr {
        c"pace"
    }
}

impl Drop for Compaction {
    fn drop(&mut self) {
        self.pace.rate().compactions -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate in MiB/s after a minute in which compaction runs for `busy_ms` of every second.
    fn after_a_minute(from: f64, busy_ms: u64) -> u64 {
        let mut rate = Rate { bytes_per_s: from, as_of: Instant::now(), compactions: 0 };
        for (compactions, millis) in [(0, 1000 - busy_ms), (1, busy_ms)].repeat(60) {
            rate.compactions = compactions;
            rate.advance(rate.as_of + Duration::from_millis(millis));
        }
        rate.bytes_per_s as u64 >> 20
    }

    #[test]
    fn compaction_that_hardly_rests_gains_speed_and_one_that_keeps_up_loses_it() {
        assert_eq!(after_a_minute(MIN_BYTES_PER_S, 850), 800);
        assert!(after_a_minute(MAX_BYTES_PER_S, 400) < 45);
    }
}
