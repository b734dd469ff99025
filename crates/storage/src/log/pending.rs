//! The writes that are under way, and when each may be acknowledged.
//!
//! On a slow disk, a write that waited for the one before it would take up to twice as long. So several
//! records and notes may be synced at once, and finish in any order. Recovery reads records only up to the
//! first that is missing, so the order is restored here:
//!
//! - A record is *stored* once it and all earlier records are synced. Only then is its [note](super::end) begun.
//! - A write that [may be lost unseen](LogWrite::may_be_lost_unseen) is acknowledged once its record is stored.
//! - Any other is acknowledged once its record's note and all earlier notes are synced.
//! - Each log's writes are acknowledged in order.

use std::{collections::VecDeque, fs::File, io, path::PathBuf};

use lockstep_model::store::{LogId, LogWrite};

use super::{
    blocks::{self, BlockWriter},
    contents::LOGS,
    end::{End, MAX_NOTES_UNDER_WAY},
    record::Record,
};
use crate::descriptors::patiently;

/// One write to a file, with its sync.
pub struct Step {
    /// The record's place among all since the store was opened.
    pub(super) serial: u64,
    /// The record's segment, or `None` for its note.
    pub(super) segment: Option<u64>,
    pub(super) offset: u64,
    pub(super) bytes: Vec<u8>,
}

/// A step that any thread can run.
pub struct DetachedStep(pub(super) Step, pub(super) PathBuf);

pub struct Finished {
    pub(super) serial: u64,
    pub(super) result: io::Result<()>,
}

/// What finished steps have led to.
#[derive(Default)]
pub struct Progress {
    /// The log of each write that may now be acknowledged.
    pub logs: Vec<LogId>,
    /// By how many the writes have grown that are durable along with all earlier ones.
    pub writes: usize,
    /// The notes to write next.
    pub steps: Vec<Step>,
}

impl Step {
    pub(super) fn run(&self, file: &File, writer: &mut BlockWriter) -> Finished {
        Finished { serial: self.serial, result: writer.write(file, self.offset, &self.bytes) }
    }
}

impl DetachedStep {
    /// Opens the file afresh. The kernel reports a failed write once to each opener, so with a shared
    /// descriptor another thread's sync could take this one's error.
    pub fn run(self) -> Finished {
        let DetachedStep(step, path) = self;
        match patiently(|| File::options().write(true).open(&path)) {
            Ok(file) => {
                blocks::bypass_cache(&file);
                step.run(&file, &mut BlockWriter::default())
            }
            Err(error) => Finished { serial: step.serial, result: Err(error) },
        }
    }
}

enum Stage {
    /// With the note that is to follow, unless the record is padded.
    Writing(Option<End>),
    AwaitsNote(End),
    Noting,
    Done,
}

pub struct PendingRecord {
    pub record: Record<'static>,
    pub segment: u64,
    pub end: u64,
    bytes: usize,
    stage: Stage,
    /// By write.
    is_acknowledged: Vec<bool>,
}

/// Oldest first.
#[derive(Default)]
pub struct Pending {
    records: VecDeque<PendingRecord>,
    first_serial: u64,
}

impl Pending {
    pub fn newest(&self) -> Option<&PendingRecord> {
        self.records.back()
    }

    pub fn count(&self) -> usize {
        self.records.len()
    }

    pub fn bytes(&self) -> usize {
        self.records.iter().map(|it| it.bytes).sum()
    }

    /// Adds a record that ends `bytes`, which go to `offset`, the start of a block.
    pub fn push(
        &mut self,
        record: Record<'static>,
        (segment, offset): (u64, u64),
        bytes: Vec<u8>,
    ) -> Step {
        let serial = self.first_serial + self.records.len() as u64;
        self.records.push_back(PendingRecord {
            segment,
            end: offset + bytes.len() as u64,
            bytes: bytes.len(),
            stage: Stage::Writing((!record.is_padded()).then(|| End::of(segment, offset, &bytes))),
            is_acknowledged: vec![false; record.writes.len()],
            record,
        });
        Step { serial, segment: Some(segment), offset, bytes }
    }

    /// Takes in a step that has succeeded. `place_note` gives a note's offset and bytes.
    pub fn synced(
        &mut self,
        serial: u64,
        mut place_note: impl FnMut(&End) -> (u64, Vec<u8>),
        progress: &mut Progress,
    ) {
        let stage = &mut self.records[(serial - self.first_serial) as usize].stage;
        *stage = match std::mem::replace(stage, Stage::Done) {
            Stage::Writing(Some(end)) => Stage::AwaitsNote(end),
            Stage::Writing(None) | Stage::Noting => Stage::Done,
            Stage::AwaitsNote(_) | Stage::Done => unreachable!("no step was under way"),
        };
        // These count from the oldest note that is not synced.
        let (mut notes, mut is_waiting) = (0, [false; LOGS]);
        let stored =
            self.records.iter_mut().take_while(|it| !matches!(it.stage, Stage::Writing(_)));
        for (pending, serial) in stored.zip(self.first_serial..) {
            let is_done = matches!(pending.stage, Stage::Done);
            notes += usize::from(!is_done || (notes > 0 && !pending.record.is_padded()));
            if let Stage::AwaitsNote(end) = &pending.stage
                && notes <= MAX_NOTES_UNDER_WAY
            {
                let (offset, bytes) = place_note(end);
                progress.steps.push(Step { serial, segment: None, offset, bytes });
                pending.stage = Stage::Noting;
            }
            let writes = pending.record.writes.iter().zip(&mut pending.is_acknowledged);
            for (write, is_acknowledged) in writes.filter(|(_, is_acknowledged)| !**is_acknowledged)
            {
                let is_waiting = &mut is_waiting[write.log as usize];
                *is_waiting |= notes > 0 && !LogWrite::may_be_lost_unseen(write);
                *is_acknowledged = !*is_waiting;
                progress.logs.extend(is_acknowledged.then_some(write.log));
            }
        }
    }

    /// Removes the oldest record, if nothing is left to do for it.
    pub fn pop_done(&mut self) -> Option<PendingRecord> {
        let done = self.records.pop_front_if(|it| matches!(it.stage, Stage::Done))?;
        self.first_serial += 1;
        Some(done)
    }
}
