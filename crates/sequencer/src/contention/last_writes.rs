//! When each key was last written, as far as a small table remembers.
//!
//! Almost all keys are written once and then left alone, so they must cost next to nothing. Each gets
//! only a place that later keys overwrite.

use std::time::Duration;

/// By a hash of the key: more of that hash, and the time of its last write in ms, cut short.
pub struct LastWrites(Vec<(u32, u32)>);

impl LastWrites {
    pub fn new(places: usize) -> LastWrites {
        LastWrites(vec![(0, 0); places])
    }

    /// Notes a write, and gives the time since the key's last one, if that is remembered.
    #[inline]
    pub fn note(&mut self, fingerprint: u64, now_ms: u64) -> Option<Duration> {
        let (check, now_ms) = ((fingerprint >> 32) as u32, now_ms as u32);
        let place = (u64::from(fingerprint as u32) * self.0.len() as u64) >> 32;
        let last = std::mem::replace(&mut self.0[place as usize], (check, now_ms));
        (last.0 == check).then(|| Duration::from_millis(now_ms.wrapping_sub(last.1).into()))
    }
}
