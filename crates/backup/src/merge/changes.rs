//! What transactions did to keys, in the order of a snapshot's rows and then by position.

use std::ops::RangeInclusive;

use anyhow::Result;
use bytes::{Buf, Bytes};
use lockstep_model::{Amount, Blob, Digest, Epoch, Position, Slot, codec, tag_of};
use lockstep_portable::{Entry, entry::Kind};
use serde::{Deserialize, Serialize};

use super::sorter::{Record, Sorted, Sorter};

pub struct Changes(pub(crate) Sorter);

pub(super) struct Change {
    key: Bytes,
    pub position: Position,
    pub effect: Effect,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Effect {
    Write { before: Option<Digest>, after: Option<Blob> },
    Deposit(Amount),
}

pub(super) struct SlotChanges {
    next: Option<Change>,
    rest: Sorted,
    epochs: RangeInclusive<Epoch>,
}

impl Changes {
    pub fn new(sorter: Sorter) -> Changes {
        Changes(sorter)
    }

    /// Entries may come in any order, but each only once.
    pub fn add(&mut self, entry: &Entry, is_wanted: impl Fn(Slot) -> bool) -> Result<()> {
        let Some(Kind::Transaction(transaction)) = &entry.kind else { return Ok(()) };
        for write in transaction.writes.iter().filter(|it| is_wanted(Slot::of_key(&it.key))) {
            let before = write.before.as_deref().map(|value| Digest::of(&[value]));
            let after = write.after.as_deref().map(Blob::from);
            self.push(&write.key, entry.position(), Effect::Write { before, after })?;
        }
        for deposit in transaction.deposits.iter().filter(|it| is_wanted(Slot::of_key(&it.key))) {
            self.push(&deposit.key, entry.position(), Effect::Deposit(deposit.amount()?))?;
        }
        Ok(())
    }

    fn push(&mut self, key: &[u8], position: Position, effect: Effect) -> Result<()> {
        let tag = tag_of(key);
        let sorted_by = [&(tag.len() as u16).to_be_bytes(), tag, key];
        codec::with_encoded(&effect, |it| self.0.push(Slot::of_tag(tag), &sorted_by, position, it))
    }

    /// Those that have changes, ascending. A base may have no row in them.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.0.slots()
    }

    pub(super) fn of(&self, slot: Slot, epochs: RangeInclusive<Epoch>) -> Result<SlotChanges> {
        let mut changes = SlotChanges { next: None, rest: self.0.of(slot)?, epochs };
        changes.next = changes.read()?;
        Ok(changes)
    }
}

impl SlotChanges {
    pub fn next_key(&self) -> Option<&Bytes> {
        self.next.as_ref().map(|change| &change.key)
    }

    /// Takes the next change, if it is to this key.
    pub fn next_of(&mut self, key: &[u8]) -> Result<Option<Change>> {
        let change = self.next.take_if(|change| change.key == key);
        if change.is_some() {
            self.next = self.read()?;
        }
        Ok(change)
    }

    fn read(&mut self) -> Result<Option<Change>> {
        while let Some(Record { mut key, position, value }) = self.rest.pop()? {
            if self.epochs.contains(&position.epoch) {
                let tag_bytes = key.get_u16().into();
                key.advance(tag_bytes);
                return Ok(Some(Change { key, position, effect: codec::decode(&value)? }));
            }
        }
        Ok(None)
    }
}
