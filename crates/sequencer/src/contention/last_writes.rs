//! When each key was last written, as far as a small table remembers.
//!
//! Almost all keys are written once and then left alone, so they must cost next to nothing. Each gets
//! only a place that later keys overwrite.

use std::time::Duration;

/// By a hash of the key.
pub struct LastWrites(Vec<LastWrite>);

#[derive(Clone, Copy, Default)]
struct LastWrite {
    /// More of that hash.
    check: [u8; 3],
    /// Whether it came within the window after the write before it.
    was_repeat: bool,
    /// Cut short.
    time_ms: u32,
}

/// A write to a key that has been written within the window.
#[derive(Clone, Copy)]
pub struct Repeat {
    pub gap: Duration,
    /// Whether that earlier write was a repeat too.
    pub is_further: bool,
}

impl LastWrites {
    pub fn new(places: usize) -> LastWrites {
        LastWrites(vec![LastWrite::default(); places])
    }

    #[inline]
    pub fn note(&mut self, fingerprint: u64, now_ms: u64, window: Duration) -> Option<Repeat> {
        let ([_, _, _, _, _, check @ ..], time_ms) = (fingerprint.to_le_bytes(), now_ms as u32);
        let place = (u64::from(fingerprint as u32) * self.0.len() as u64) >> 32;
        let last = &mut self.0[place as usize];
        let gap = Duration::from_millis(time_ms.wrapping_sub(last.time_ms).into());
        let (was_repeat, is_further) = (last.check == check && gap <= window, last.was_repeat);
        *last = LastWrite { check, was_repeat, time_ms };
        was_repeat.then_some(Repeat { gap, is_further })
    }
}
