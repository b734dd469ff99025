//! The *durable end* of a log: where its acknowledged records end, kept in a file of its own.
//!
//! A log alone cannot tell a last record that was torn, and never acknowledged, from one that was
//! acknowledged and then damaged. So a write has two steps. The record is synced, and only then is its
//! end noted here and synced. A bad record before the durable end is damage. One after it is torn.
//!
//! A disk writes whole blocks, and a power cut may spoil all of one that is being written. A record
//! usually begins in the block where earlier ones end. So the note also holds the acknowledged bytes of
//! that block, its *tail*, and recovery puts them back. Notes go to two slots in turn.
//!
//! A record that [may be lost unseen](lockstep_model::store::LogWrite::may_be_lost_unseen) skips the second
//! step. It is padded to a block's end instead, so it needs no copy of its tail. If such records are the
//! log's last, damage to them passes for a torn write. The next note covers them too.
//!
//! A slot is written only once the record that it describes is synced. So a torn slot always has an
//! unpadded record to show for it, beyond the other slot's end. A bad slot without one is damage, which
//! may have taken the last record too.
//!
//! Invariant: no write touches a block that holds the only copy of an acknowledged byte, or the only
//! note of where the earlier noted records end.

use std::{fs::File, io, ops::Range, path::Path};

use lockstep_model::store::Fault;

use super::blocks::{self, BLOCK_BYTES, BlockWriter};
use crate::files::{self, disk_fault};

/// A slot holds a CRC-32 of the rest, the segment's number, the offset, and the tail.
pub const SLOT_BYTES: usize = 2 * BLOCK_BYTES;
pub const NAME: &str = "end";

/// The default is that of a log with no records.
#[derive(Default)]
pub struct End {
    pub segment: u64,
    pub offset: u64,
    tail: Vec<u8>,
}

pub struct EndFile {
    file: File,
    writer: BlockWriter,
    pub(super) newest_slot: usize,
    pub end: End,
    /// Whether one of the slots was unreadable when the file was opened.
    pub had_bad_slot: bool,
}

impl End {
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
                let new = slot.repeat(2);
                files::replace(&path, "new", files::USUAL_MODE, &new).map(|()| new)
            }
            Ok(stored) => Ok(stored),
        };
        let stored = stored.map_err(disk_fault(&path))?;
        let slots = stored.chunks(SLOT_BYTES).take(2).enumerate();
        let sound: Vec<_> =
            slots.filter_map(|(slot, bytes)| Some((slot, End::decode(bytes)?))).collect();
        let had_bad_slot = sound.len() < 2;
        let (newest_slot, end) = sound
            .into_iter()
            .max_by_key(|(_, end)| (end.segment, end.offset))
            .ok_or_else(corrupt)?;
        let file = File::options().write(true).open(&path).map_err(disk_fault(&path))?;
        blocks::bypass_cache(&file);
        Ok(EndFile { file, writer: BlockWriter::default(), newest_slot, end, had_bad_slot })
    }

    /// Durably notes that the log now ends with `bytes`, which are at `offset` and have been synced.
    /// They follow the former end, or begin at a block's start.
    pub fn advance(&mut self, segment: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = &mut self.end;
        let former = (end.segment, end.offset);
        (end.segment, end.offset) = (segment, offset + bytes.len() as u64);
        let tail_bytes = end.offset as usize % BLOCK_BYTES;
        if tail_bytes <= bytes.len() {
            end.tail.clear();
        }
        end.tail.extend_from_slice(&bytes[bytes.len().saturating_sub(tail_bytes)..]);
        assert_eq!(end.tail.len(), tail_bytes, "records are written without gaps");

        // A start may note the same end again. It goes where it was, so that the other slot stays behind.
        if former != (end.segment, end.offset) {
            self.newest_slot = 1 - self.newest_slot;
        }
        self.writer.write(&self.file, (self.newest_slot * SLOT_BYTES) as u64, &end.encode())
    }
}
