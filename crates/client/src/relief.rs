//! Sends some of a lane's requests to its followers, while its leader's core thread is full.
//!
//! Any sequencer can admit a request, put it in a batch and answer it, and that is about a third of a busy
//! leader's work. Through a follower a request takes two more hops and some more CPU, and that follower can no
//! longer trail. So the followers' share grows only while the leader says that it is nearly always busy, and has so many
//! requests that they may be the cause. It shrinks again once either is no longer so.

use lockstep_api as api;

/// The followers' share is counted in these parts, and at most all three members take the same.
const PARTS: u32 = 6;
const MAX_PARTS: u32 = 4;
/// Shares of the time that a core thread is busy.
const FULL: f64 = 0.9;
const RELAXED: f64 = 0.7;
/// Requests a second. Taking in so many is a fifth of a slow machine's core thread. A leader with fewer is busy with
/// its ticks, and relief would only add to that work.
const MANY_REQUESTS: f64 = 60_000.0;
/// A follower must be this much less busy than its leader to be given more.
const MARGIN: f64 = 0.1;

/// What a sequencer's status says of its last second.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    /// Of its core thread's time.
    pub busy_share: f64,
    pub answers_per_second: f64,
}

impl From<api::Load> for Load {
    fn from(api::Load { busy_share, per_second, .. }: api::Load) -> Load {
        let rates = api::ANSWER_COUNTERS.map(|it| per_second.get(it));
        Load { busy_share, answers_per_second: rates.into_iter().flatten().sum() }
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Relief {
    parts: u32,
}

impl Relief {
    /// Takes in how busy the leader is, and the followers that could help, on average.
    pub fn adjust(&mut self, leader: Load, followers: Option<f64>) {
        let Load { busy_share: busy, answers_per_second: rate } = leader;
        self.parts = match followers {
            None => 0,
            Some(them) if busy > FULL.max(them + MARGIN) && rate > MANY_REQUESTS => {
                MAX_PARTS.min(self.parts + 1)
            }
            Some(them) if busy < RELAXED.max(them) || rate < MANY_REQUESTS / 2.0 => {
                self.parts.saturating_sub(1)
            }
            Some(_) => self.parts,
        };
    }

    /// Whether the next requests go to a follower.
    pub fn draw(self) -> bool {
        self.parts > 0 && fastrand::u32(..PARTS) < self.parts
    }
}
