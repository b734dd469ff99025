//! What transactions did to keys, sorted by slot in bounded memory.

use std::{collections::BTreeMap, fs::File, os::unix::fs::FileExt};

use anyhow::{Context, Result};
use lockstep_model::{Amount, Blob, Digest, Position, Slot, codec};
use lockstep_portable::{Entry, entry::Kind};
use serde::{Deserialize, Serialize};

const NO_FILE: &str = "cannot keep changes in a temporary file: set TMPDIR to a folder with room";

#[derive(Serialize, Deserialize)]
pub(super) struct Change {
    pub position: Position,
    pub effect: Effect,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Effect {
    Write { before: Option<Digest>, after: Option<Blob> },
    Deposit(Amount),
}

pub struct Changes {
    slots: BTreeMap<Slot, Encoded>,
    memory_bytes: usize,
    max_memory_bytes: usize,
    /// It has no name, so it goes with the process.
    file: Option<File>,
    file_bytes: u64,
}

#[derive(Default)]
struct Encoded {
    /// Offsets and lengths.
    in_file: Vec<(u64, usize)>,
    in_memory: Vec<u8>,
}

impl Changes {
    pub fn new(max_memory_bytes: usize) -> Changes {
        let slots = BTreeMap::new();
        Changes { slots, memory_bytes: 0, max_memory_bytes, file: None, file_bytes: 0 }
    }

    /// Entries may come in any order, but each only once.
    pub fn add(&mut self, entry: &Entry) -> Result<()> {
        let Some(Kind::Transaction(transaction)) = &entry.kind else { return Ok(()) };
        for write in &transaction.writes {
            let before = write.before.as_deref().map(|value| Digest::of(&[value]));
            let after = write.after.as_deref().map(Blob::from);
            self.push(&write.key, entry.position(), Effect::Write { before, after });
        }
        for deposit in &transaction.deposits {
            self.push(&deposit.key, entry.position(), Effect::Deposit(deposit.amount()?));
        }
        if self.memory_bytes > self.max_memory_bytes {
            self.spill().context(NO_FILE)?;
        }
        Ok(())
    }

    fn push(&mut self, key: &[u8], position: Position, effect: Effect) {
        let encoded = codec::encode(&(Blob::from(key), Change { position, effect }));
        self.memory_bytes += encoded.len();
        self.slots.entry(Slot::of_key(key)).or_default().in_memory.extend_from_slice(&encoded);
    }

    fn spill(&mut self) -> std::io::Result<()> {
        let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
        let file = self.file.insert(file);
        for slot in self.slots.values_mut().filter(|slot| !slot.in_memory.is_empty()) {
            let run = std::mem::take(&mut slot.in_memory);
            file.write_all_at(&run, self.file_bytes)?;
            slot.in_file.push((self.file_bytes, run.len()));
            self.file_bytes += run.len() as u64;
        }
        self.memory_bytes = 0;
        Ok(())
    }

    /// Those that have changes, ascending. A base may have no row in them.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.slots.keys().copied()
    }

    pub(super) fn of(&self, slot: Slot) -> Result<Vec<(Blob, Change)>> {
        let Some(Encoded { in_file, in_memory }) = self.slots.get(&slot) else {
            return Ok(Vec::new());
        };
        let mut encoded = Vec::new();
        for &(offset, length) in in_file {
            let (file, start) = (self.file.as_ref().expect("it has been written"), encoded.len());
            encoded.resize(start + length, 0);
            file.read_exact_at(&mut encoded[start..], offset).context(NO_FILE)?;
        }
        encoded.extend_from_slice(in_memory);
        let (mut rest, mut changes) = (&encoded[..], Vec::new());
        while !rest.is_empty() {
            changes.push(codec::take(&mut rest)?);
        }
        Ok(changes)
    }
}
