//! What the queued tasks take together. It bounds admission, and tells gateways how much work is left.

use lockstep_model::Time;

pub struct Backlog {
    pub bytes: usize,
    /// The [work](lockstep_model::Allowance::work) that the tasks are allowed.
    pub work: u64,
    /// The place in the order of the last task that was queued.
    pub last_order: u64,
    /// When a queued task last finished.
    pub finished_at: Time,
}

impl Backlog {
    pub fn new(now: Time) -> Backlog {
        Backlog { bytes: 0, work: 0, last_order: 0, finished_at: now }
    }

    /// Counts some tasks that each take these bytes and this work.
    #[inline]
    pub fn add(&mut self, count: usize, bytes: usize, work: u32) {
        self.bytes += count * bytes;
        self.work += count as u64 * u64::from(work);
    }

    #[inline]
    pub fn remove(&mut self, count: usize, bytes: usize, work: u32) {
        self.bytes -= count * bytes;
        self.work -= count as u64 * u64::from(work);
    }
}
