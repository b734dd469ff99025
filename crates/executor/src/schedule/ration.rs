//! Bounds the memory and the disk that deposits into long values take.
//!
//! A deposit keeps the whole value, so it must read and rewrite all of it. No allowance covers that,
//! because the depositor never sees the value. A few small requests could so fill the cache and the
//! write buffer, and every other task would wait for the disk.
//!
//! But no depositor waits for its [sum](super::deposits), so the sum can be put off. Sums get a
//! *ration* of each checkpoint's bytes. A sum claims room for the longest value before it loads a row
//! that may be long, and spends what it has rewritten. Once the ration is used up, sums wait for the
//! next checkpoint, and later amounts for the same keys merge. Only readers of those keys wait too.
//!
//! Invariant: a sum waits only while another has a claim, which needs nothing but the disk, or until
//! a checkpoint that is due.

use std::collections::VecDeque;

use lockstep_model::{Memory, limits};

use super::{Scheduler, TaskId};

pub struct Ration {
    bytes: usize,
    /// Since the last checkpoint was taken.
    spent_bytes: usize,
    claims: usize,
    /// Sums that lack nothing else, oldest first.
    pub waiting: VecDeque<TaskId>,
}

impl Ration {
    pub fn new(memory: &Memory) -> Ration {
        let bytes = (memory.checkpoint_bytes.min(memory.load_bytes) / 2).max(1);
        Ration { bytes, spent_bytes: 0, claims: 0, waiting: VecDeque::new() }
    }

    /// Returns whether there was room.
    pub fn claim(&mut self) -> bool {
        let has_room = self.spent_bytes + self.claims * limits::VALUE_BYTES < self.bytes;
        self.claims += usize::from(has_room);
        has_room
    }

    pub fn is_unclaimed(&self) -> bool {
        self.claims == 0 && self.waiting.is_empty()
    }
}

impl Scheduler {
    /// Whether sums are waiting for the next checkpoint.
    pub fn has_spent_ration(&self) -> bool {
        self.ration.spent_bytes >= self.ration.bytes && !self.ration.waiting.is_empty()
    }

    /// To be called as a checkpoint is taken.
    pub fn renew_ration(&mut self) {
        self.ration.spent_bytes = 0;
        self.hand_out_ration();
    }

    /// Ends the claim of a sum that has rewritten this much.
    pub(super) fn spend_ration(&mut self, bytes: usize) {
        self.ration.claims -= 1;
        self.ration.spent_bytes += bytes;
        self.hand_out_ration();
    }

    fn hand_out_ration(&mut self) {
        while !self.ration.waiting.is_empty() && self.ration.claim() {
            let id = self.ration.waiting.pop_front().expect("one is waiting");
            self.sum(id).has_ration = true;
            self.ready.push_back(id);
        }
    }
}
