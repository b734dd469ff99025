//! Making request ids, and keeping the log time with which they are dated.
//!
//! The time comes from answers and from the statuses that the client polls anyway, so no write waits
//! for it. A time is as old as the question that brought it, since an answer can lie unread. Without a
//! recent time the client makes an undated id, which is just as safe but leaves a receipt.

use std::{
    sync::Mutex,
    time::{Duration, Instant, SystemTime},
};

use lockstep_model::{DatedId, LogTime, limits};
use smallvec::SmallVec;

pub(crate) type Id = SmallVec<[u8; 64]>;

/// A new id has at least three quarters of its window left, and has lost a minute at most.
const MAX_AGE: Duration = Duration::from_secs(60);
const WINDOW_DIVISOR: u32 = 4;

/// A reading of both clocks. The monotonic one stands still while a machine is suspended.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    monotonic: Instant,
    wall: SystemTime,
}

impl Moment {
    pub fn now() -> Moment {
        Moment { monotonic: Instant::now(), wall: SystemTime::now() }
    }

    fn since(self, earlier: Moment) -> Duration {
        let by_wall = self.wall.duration_since(earlier.wall).unwrap_or_default();
        by_wall.max(self.monotonic - earlier.monotonic)
    }
}

pub(crate) struct RecentTime {
    max_age: Duration,
    /// The log time, and when it was asked for.
    heard: Mutex<Option<(LogTime, Moment)>>,
}

impl RecentTime {
    pub fn new(request_ttl_s: u32) -> RecentTime {
        let window = Duration::from_secs(request_ttl_s.into());
        RecentTime { max_age: MAX_AGE.min(window / WINDOW_DIVISOR), heard: Mutex::default() }
    }

    pub fn fork(&self) -> RecentTime {
        RecentTime { max_age: self.max_age, heard: Mutex::new(*self.heard.lock().unwrap()) }
    }

    /// The answer to the latest question is believed even if its time is earlier, since the cluster may
    /// have been rebuilt. 0 is no time.
    pub fn hear(&self, millis: u64, asked: Moment) {
        match &mut *self.heard.lock().unwrap() {
            _ if millis == 0 => {}
            Some((known, at)) if asked.monotonic < at.monotonic => {
                known.millis = known.millis.max(millis)
            }
            heard => *heard = Some((LogTime { millis }, asked)),
        }
    }

    pub fn get(&self, now: Moment) -> Option<LogTime> {
        let (time, asked) = (*self.heard.lock().unwrap())?;
        (now.since(asked) < self.max_age).then_some(time)
    }
}

/// A fresh id under this tag, unless the tag is empty or too long.
pub(crate) fn fresh(tag: &[u8], date: Option<LogTime>) -> Id {
    const DIGITS: &[u8; 64] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz-_";
    let (mut id, random) = (Id::new(), rand::random::<u128>());
    if (1..=limits::ID_BYTES - DatedId::SUFFIX_BYTES - 2).contains(&tag.len()) {
        id.push(b'{');
        id.extend_from_slice(tag);
        id.push(b'}');
    }
    match date {
        Some(date) => Id::from_slice(&DatedId { prefix: &id, date, random }.text()),
        None => {
            id.extend(random.to_le_bytes().map(|byte| DIGITS[usize::from(byte % 64)]));
            id
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_too_old_once_either_clock_says_so() {
        let (time, asked) = (RecentTime::new(600), Moment::now());
        time.hear(5, asked);
        let after = |monotonic_s, wall_s| {
            let monotonic = asked.monotonic + Duration::from_secs(monotonic_s);
            time.get(Moment { monotonic, wall: asked.wall + Duration::from_secs(wall_s) })
        };
        assert_eq!(after(59, 59), Some(LogTime { millis: 5 }));
        assert_eq!((after(61, 0), after(0, 61)), (None, None));
    }
}
