//! Pending entries in the store.
//!
//! A checkpoint stores the entries that are not in the change log yet, in the same commit as the rows that
//! they changed. Usually those are of the last few epochs. But while one task waits for a dead partition, no later
//! epoch is complete, and all entries pile up here instead of in memory. A state transfer copies them like
//! rows. A later checkpoint deletes them, once the log has them and has been synced.

use std::ops::Range;

use bytes::Bytes;
use lockstep_model::{
    Blob, Position, limits,
    store::{Fault, View},
};
use lockstep_portable::blocks;

use crate::state::layout;

/// A long backlog is deleted over several checkpoints.
const MAX_DELETIONS: usize = 1 << 18;

type Write<'a> = (Blob, Option<&'a [u8]>);

/// The part of a checkpoint that concerns entries.
#[derive(Default)]
pub struct PendingEntries {
    pub(super) runs: Vec<Bytes>,
    /// The earlier entries are in the log, or have been dropped.
    pub(super) logged: Position,
    /// A job may have yet to read these.
    pub(super) kept: Range<Position>,
}

impl PendingEntries {
    /// The writes for the store, in key order.
    pub fn writes(&self, store: &dyn View) -> Result<Vec<Write<'_>>, Fault> {
        let mut writes = Vec::new();
        store.scan(layout::ENTRIES, &layout::entry_key(self.logged, 0), &mut |key, _| {
            if !self.kept.contains(&layout::entry_position(key)) {
                writes.push((Blob::from(key), None));
            }
            writes.len() < MAX_DELETIONS
        })?;
        let entries = self.runs.iter().flat_map(|run| blocks::split(run));
        let mut entries = Vec::from_iter(entries.filter(|it| it.0 >= self.logged));
        entries.sort_by_key(|(position, _)| *position);
        for (position, entry) in entries {
            // A state transfer takes no larger rows.
            let parts = (0..).zip(entry.chunks(limits::VALUE_BYTES));
            writes.extend(parts.map(|(at, part)| (layout::entry_key(position, at), Some(part))));
        }
        Ok(writes)
    }
}

/// Reads the stored entries of `range`, and ends the range early if they pass `max_bytes`.
pub fn read(
    snapshot: &dyn View,
    range: &mut Range<Position>,
    max_bytes: usize,
) -> Result<Vec<(Position, Vec<u8>)>, Fault> {
    let (mut entries, mut bytes) = (Vec::<(Position, Vec<u8>)>::new(), 0);
    let [from, to] = [range.start, range.end].map(|position| layout::entry_key(position, 0));
    snapshot.scan(&from, &to, &mut |key, part| {
        let position = layout::entry_position(key);
        match entries.last_mut() {
            Some((last, entry)) if *last == position => entry.extend_from_slice(part),
            _ if bytes >= max_bytes => range.end = position,
            _ => entries.push((position, part.into())),
        }
        bytes += part.len();
        position < range.end
    })?;
    Ok(entries)
}
