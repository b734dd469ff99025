//! The newest blocks of the change log, uncompressed. A feed that keeps up then needs no job, no disk and no
//! decompression. A replica keeps them only while a feed is reading from it.

use std::{collections::VecDeque, ops::Range};

use lockstep_model::{Position, Time, tuning::ExecutorTuning};
use lockstep_portable::blocks::Opened;

use super::jobs::BLOCKS_PER_JOB;

#[derive(Default)]
pub struct Tail {
    /// Consecutive, and all in the log.
    blocks: VecDeque<Opened>,
    wanted_until: Time,
}

/// An idle log grows by empty blocks.
const MAX_BLOCKS: usize = 4 * BLOCKS_PER_JOB;

impl Tail {
    /// The blocks that overlap the range, or none if the tail lacks its start.
    pub fn read(
        &mut self,
        range: &Range<Position>,
        now: Time,
        tuning: &ExecutorTuning,
    ) -> Vec<Opened> {
        self.wanted_until = now + tuning.max_read_wait;
        let blocks = self.blocks.iter().skip_while(|it| !it.range.contains(&range.start));
        blocks.take_while(|it| it.range.start < range.end).cloned().collect()
    }

    pub(super) fn is_wanted(&self, now: Time) -> bool {
        now < self.wanted_until
    }

    /// Takes the blocks that a job has appended. A job keeps none once the tail is not wanted.
    pub(super) fn extend(&mut self, appended: Vec<Opened>, tuning: &ExecutorTuning) {
        if self.blocks.back().map(|it| it.range.end) != appended.first().map(|it| it.range.start) {
            self.blocks.clear();
        }
        self.blocks.extend(appended);
        let mut bytes = 0;
        let fitting = self.blocks.iter().rev().take(MAX_BLOCKS).take_while(|block| {
            bytes += block.run.len();
            bytes <= BLOCKS_PER_JOB * tuning.change_block_bytes
        });
        self.blocks.drain(..self.blocks.len() - fitting.count());
    }
}
