//! The *durable end* of a log: where its acknowledged records end, kept in a file of its own.
//!
//! A log alone cannot tell a last record that was torn, and never acknowledged, from one that was
//! acknowledged and then damaged. So a write has two steps. The record is synced, and only then is its
//! end noted here and synced. A bad record before the durable end is damage. One after it is torn.
//!
//! A disk writes whole blocks, and a power cut may spoil all of one that is being written. A record
//! may begin in the block where earlier ones end. So the note also holds the acknowledged bytes of
//! that block, its *tail*, and recovery puts them back.
//!
//! A record that [may be lost unseen](lockstep_model::store::LogWrite::may_be_lost_unseen) skips the second
//! step. It is padded to a block's end instead, so it needs no copy of its tail. If such records are the
//! log's last, damage to them passes for a torn write. The next note covers them too.
//!
//! Every other record has a note of its own, and notes go to a ring of slots in turn. A power cut may tear all
//! the notes that are under way, which lie within one half of the ring. A slot is written only once its record and
//! all earlier ones are synced. So if the `k`th slot after the newest sound one is torn, `k` unpadded records
//! lie beyond that sound one's end. If they do not, the bad slot is damage, which may have taken the last
//! record too. A bad slot in the half of the ring before the newest held an older note, and is only repaired.
//!
//! Invariant: no write touches a block that holds the only copy of an acknowledged byte, or the only
//! note of where the earlier noted records end.

use std::{fs::File, io, ops::Range, path::Path};

use lockstep_model::store::Fault;

use super::blocks::{self, BLOCK_BYTES, BlockWriter};
use crate::{
    descriptors::patiently,
    files::{self, disk_fault},
};

/// A slot holds a CRC-32 of the rest, the segment's number, the offset, and the tail.
pub const SLOT_BYTES: usize = 2 * BLOCK_BYTES;
/// Enough for an epoch every 5 ms, with syncs of 60 ms.
pub const MAX_NOTES_UNDER_WAY: usize = 12;
const SLOTS: usize = 2 * MAX_NOTES_UNDER_WAY;
pub const NAME: &str = "end";

/// The default is that of a log with no records.
#[derive(Clone, Default)]
pub struct End {
    pub segment: u64,
    pub offset: u64,
    tail: Vec<u8>,
}

pub struct EndFile {
    pub(super) file: File,
    pub(super) newest_slot: usize,
    /// The newest note that has been begun.
    pub end: End,
    /// For each slot that was unreadable when the file was opened: how far it lay after the newest.
    bad_slots: Vec<usize>,
}

impl End {
    /// The end of a log whose last record ends `bytes`. Those are at `offset`, the start of a block.
    pub fn of(segment: u64, offset: u64, bytes: &[u8]) -> End {
        let tail = bytes[bytes.len() - bytes.len() % BLOCK_BYTES..].into();
        End { segment, offset: offset + bytes.len() as u64, tail }
    }

    /// Puts the tail back into what was read of a segment, unless that ends before the tail's block.
    /// Returns the tail's place if that changed anything.
    pub fn mend(&self, segment: u64, file: &mut Vec<u8>) -> Option<Range<usize>> {
        let end = self.offset as usize;
        let start = end - self.tail.len();
        let differs = segment == self.segment
            && file.get(start..).is_some_and(|found| !found.starts_with(&self.tail));
        if differs {
            file.resize(file.len().max(end), 0);
            file[start..end].copy_from_slice(&self.tail);
        }
        differs.then_some(start..end)
    }

    /// The bytes that precede the log's next record in its block.
    pub fn tail_before(&self, offset: u64) -> &[u8] {
        if offset.is_multiple_of(BLOCK_BYTES as u64) {
            return &[];
        }
        assert_eq!(offset, self.offset, "a record that ends within a block has a note");
        &self.tail
    }

    fn encode(&self) -> Vec<u8> {
        let rest =
            [&self.segment.to_le_bytes(), &self.offset.to_le_bytes(), &self.tail[..]].concat();
        [&crc32fast::hash(&rest).to_le_bytes(), &rest[..]].concat()
    }

    fn decode(slot: &[u8]) -> Option<End> {
        let (segment, rest) = slot.get(4..)?.split_first_chunk()?;
        let (offset, rest) = rest.split_first_chunk()?;
        let (segment, offset) = (u64::from_le_bytes(*segment), u64::from_le_bytes(*offset));
        let end = End { segment, offset, tail: rest.get(..offset as usize % BLOCK_BYTES)?.into() };
        slot.starts_with(&end.encode()).then_some(end)
    }
}

impl EndFile {
    /// Reads the durable end of the log in `dir`. Only a log with no segments may lack the file.
    pub fn open(dir: &Path, has_segments: bool) -> Result<EndFile, Fault> {
        let path = dir.join(NAME);
        let corrupt = || files::damage(&path, "it is missing or damaged");
        let stored = match files::read(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            Err(_) if has_segments => return Err(corrupt()),
            Err(_) => {
                let mut slot = End::default().encode();
                slot.resize(SLOT_BYTES, 0);
                let new = slot.repeat(SLOTS);
                files::replace(&path, "new", files::USUAL_MODE, &new).map(|()| new)
            }
            Ok(stored) => Ok(stored),
        };
        let stored = stored.map_err(disk_fault(&path))?;
        let ends = (0..SLOTS).map(|slot| End::decode(stored.get(slot * SLOT_BYTES..)?));
        let ends = Vec::from_iter(ends);
        let sound = ends.iter().enumerate().filter_map(|(slot, end)| Some((slot, end.as_ref()?)));
        let (newest_slot, end) =
            sound.max_by_key(|(_, end)| (end.segment, end.offset)).ok_or_else(corrupt)?;
        let is_bad = |distance: &usize| ends[(newest_slot + distance) % SLOTS].is_none();
        let bad_slots = (1..SLOTS).filter(is_bad).collect();
        let file =
            patiently(|| File::options().write(true).open(&path)).map_err(disk_fault(&path))?;
        blocks::bypass_cache(&file);
        Ok(EndFile { file, newest_slot, end: end.clone(), bad_slots })
    }

    /// Whether a power cut explains the bad slots, if so many unpadded records lie beyond the durable end.
    pub fn is_at_worst_torn(&self, unnoted: usize) -> bool {
        let distances = self.bad_slots.iter().copied();
        let ahead = distances.clone().filter(|&it| it <= MAX_NOTES_UNDER_WAY).max().unwrap_or(0);
        let behind = distances.filter(|&it| it > MAX_NOTES_UNDER_WAY).min().map(|it| SLOTS - it);
        ahead <= unnoted && behind.is_none_or(|behind| behind + ahead < MAX_NOTES_UNDER_WAY)
    }

    /// Makes every slot sound, and notes the synced records that lack a note. Each state on the way is one
    /// that [`EndFile::is_at_worst_torn`] accepts.
    pub fn settle(&mut self, unnoted: &[End]) -> io::Result<()> {
        let mut writer = BlockWriter::default();
        for distance in std::mem::take(&mut self.bad_slots) {
            if distance > MAX_NOTES_UNDER_WAY {
                let offset = offset_of(self.newest_slot + distance);
                writer.write(&self.file, offset, &End::default().encode())?;
            }
        }
        // The newest note was read back, but its sync may have failed.
        if self.end.segment > 0 && unnoted.is_empty() {
            writer.write(&self.file, offset_of(self.newest_slot), &self.end.encode())?;
        }
        for end in unnoted {
            let (offset, bytes) = self.place(end);
            writer.write(&self.file, offset, &bytes)?;
        }
        Ok(())
    }

    /// Takes the next slot for the note of a record that is stored. Returns where to write what.
    pub fn place(&mut self, end: &End) -> (u64, Vec<u8>) {
        self.newest_slot = (self.newest_slot + 1) % SLOTS;
        self.end.clone_from(end);
        (offset_of(self.newest_slot), end.encode())
    }
}

fn offset_of(slot: usize) -> u64 {
    (slot % SLOTS * SLOT_BYTES) as u64
}
