//! Sends some of a lane's requests to its followers, while its leader's core thread is full.
//!
//! Any sequencer can admit a request, put it in a batch and answer it, and that is about a third of a busy
//! leader's work. Through a follower a request takes two more hops and some more CPU. So the followers' share
//! grows only while the leader says that it is nearly always busy, and shrinks again once it has time to spare.

/// The followers' share is counted in these parts, and at most all three members take the same.
const PARTS: u32 = 6;
const MAX_PARTS: u32 = 4;
/// Shares of the time that a core thread is busy.
const FULL: f64 = 0.8;
const RELAXED: f64 = 0.6;
/// A follower must be this much less busy than its leader to be given more.
const MARGIN: f64 = 0.1;

#[derive(Clone, Copy, Default)]
pub(crate) struct Relief {
    parts: u32,
}

impl Relief {
    /// Takes in how busy the leader is, and the followers that could help, on average.
    pub fn adjust(&mut self, leader: f64, followers: Option<f64>) {
        self.parts = match followers {
            None => 0,
            Some(them) if leader > FULL.max(them + MARGIN) => MAX_PARTS.min(self.parts + 1),
            Some(them) if leader < RELAXED.max(them) => self.parts.saturating_sub(1),
            Some(_) => self.parts,
        };
    }

    /// Whether the next requests go to a follower.
    pub fn draw(self) -> bool {
        self.parts > 0 && fastrand::u32(..PARTS) < self.parts
    }
}
