//! What the segments on disk add up to, and which of them are still needed.
//!
//! Writing and recovery both fold records in through [`Contents::absorb`], so they cannot disagree.
//! Segments die oldest first, once all logs are trimmed past them. A log that stands still would
//! keep the others' dead entries on disk for ever, so when it is small next to what it pins, a new
//! segment's opening carries it forward whole.

use std::collections::VecDeque;

use lockstep_model::store::{LogId, LogWrite};

use super::{
    record::{Opening, Record},
    retained::Retained,
};

/// A log is carried forward once that frees this many times what it costs.
const CARRY_GAIN: u64 = 16;

pub const LOGS: usize = LogId::ALL.len();

pub struct Segment {
    pub number: u64,
    /// Where its records end.
    pub bytes: u64,
    /// For each log, the highest index stored here since the log was last cleared or carried.
    highest: [u64; LOGS],
}

#[derive(Default)]
pub struct Contents {
    pub logs: [Retained; LOGS],
    /// Oldest first. The last is the one being written.
    pub segments: VecDeque<Segment>,
}

impl Contents {
    /// Takes in the next record, which ends at byte `end` of segment `number`.
    pub fn absorb(&mut self, record: &Record, number: u64, end: u64) {
        if let Some(opening) = &record.opening {
            self.segments.push_back(Segment { number, bytes: 0, highest: [0; LOGS] });
            for (restated, last) in &opening.logs {
                self.apply(restated);
                self.logs[restated.log as usize].last = *last;
            }
        }
        record.writes.iter().for_each(|write| self.apply(write));
        self.newest().bytes = end;
    }

    /// The opening of the next segment.
    pub fn opening(&self) -> Opening {
        let logs = LogId::ALL.map(|id| {
            let this = id as usize;
            // Two logs that stand still pin the same segments, so each is compared with the quickest.
            let others = (0..LOGS).filter(|&other| other != this && self.logs[other].bytes > 0);
            let closed = self.segments.len().saturating_sub(1);
            let unneeded = others.map(|other| self.unneeded_by(other)).max().unwrap_or(closed);
            let unneeded = self.segments.range(..unneeded);
            let pinned_bytes: u64 = unneeded.skip(self.unneeded_by(this)).map(|s| s.bytes).sum();
            let log = &self.logs[this];
            (log.restate(id, log.bytes * CARRY_GAIN < pinned_bytes), log.last)
        });
        let previous_bytes = self.segments.back().map_or(0, |segment| segment.bytes);
        Opening { format_version: Opening::LAYOUT, previous_bytes, logs }
    }

    /// How many of the oldest segments hold nothing that is needed.
    pub fn dead(&self) -> usize {
        (0..LOGS).map(|log| self.unneeded_by(log)).fold(usize::MAX, usize::min)
    }

    pub fn newest(&mut self) -> &mut Segment {
        self.segments.back_mut().expect("a segment begins with its opening")
    }

    fn unneeded_by(&self, log: usize) -> usize {
        let closed = self.segments.range(..self.segments.len().saturating_sub(1));
        closed.take_while(|segment| segment.highest[log] <= self.logs[log].base_index()).count()
    }

    fn apply(&mut self, write: &LogWrite) {
        let log = write.log as usize;
        self.logs[log].apply(write);
        if write.clear {
            self.segments.iter_mut().for_each(|segment| segment.highest[log] = 0);
        }
        let highest = &mut self.newest().highest[log];
        *highest = write.entries.last().map_or(0, |entry| entry.index).max(*highest);
    }
}

impl Opening {
    /// The format that last changed the layout of a segment. Later formats go on writing this number.
    pub const LAYOUT: u32 = 16;
}
