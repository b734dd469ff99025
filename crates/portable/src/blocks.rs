//! Blocks of entries. Entries are sorted, packed and cut without being decoded.

use std::ops::Range;

use bytes::Bytes;
use lockstep_model::{Epoch, LogTime, Position, change_log::Block, prefetch::prefetch};
use prost::{Message, encoding::decode_varint};

use crate::{
    Entries, Entry, Malformed, Shape, Transaction, compress, decompress, entry::Kind, unpack,
    write::CONFIG_INDEX,
};

/// A few entries. Each length says where the next entry is, so the processor cannot fetch ahead by itself.
const PREFETCH_DISTANCE: usize = 2048;

/// What a backup notes of a block.
#[derive(Default)]
pub struct Outline {
    /// That of the last transaction or change to a module, or 0.
    pub wall_ms: u64,
    /// That of the same entry if it is a transaction, or 0.
    pub log_time_ms: u64,
    pub shapes: Vec<(Epoch, Shape)>,
}

/// It reads only the frame's header.
pub fn has_entries(data: &[u8]) -> bool {
    !matches!(zstd::zstd_safe::get_frame_content_size(data), Ok(Some(0)))
}

/// The size of a block's entries. It reads only the frame's header, so `data` must be a replica's.
pub fn opened_bytes(data: &[u8]) -> usize {
    zstd::zstd_safe::get_frame_content_size(data).ok().flatten().unwrap_or(0) as usize
}

/// It decodes only a few entries, so `data` must be a replica's.
pub fn outline(data: &[u8]) -> Result<Outline, Malformed> {
    let run = decompress(data)?;
    let (mut notable, mut last_timed) = (Vec::new(), &[][..]);
    for (position, entry) in split(&run) {
        match position.index {
            ..CONFIG_INDEX => last_timed = entry,
            CONFIG_INDEX => notable.extend_from_slice(entry),
            _ => {}
        }
    }
    notable.extend_from_slice(last_timed);
    let mut outline = Outline::default();
    for entry in Entries::decode(&notable[..]).map_err(Malformed::of)?.entries {
        outline.wall_ms = entry.wall_ms().unwrap_or_default();
        match entry.kind {
            Some(Kind::Transaction(transaction)) => outline.log_time_ms = transaction.log_time_ms,
            Some(Kind::Config(config) | Kind::Barrier(config)) => {
                outline.shapes.extend(config.shape.map(|shape| (Epoch(entry.epoch), shape)))
            }
            _ => {}
        }
    }
    Ok(outline)
}

/// The entries of a block's data.
pub fn entries(data: &[u8]) -> Result<Vec<Entry>, Malformed> {
    Ok(unpack::<Entries>(data)?.entries)
}

/// Decodes one of the entries that [`split`] gives, if it is a transaction.
pub fn transaction(entry: Bytes) -> Result<Option<Transaction>, Malformed> {
    match Entries::decode(entry).map_err(Malformed::of)?.entries.pop().and_then(|it| it.kind) {
        Some(Kind::Transaction(transaction)) => Ok(Some(transaction)),
        _ => Ok(None),
    }
}

/// Divides what [`write`](crate::write) has appended into its entries, each with its position.
///
/// # Panics
/// If the bytes are anything else.
pub fn split(mut run: &[u8]) -> impl Iterator<Item = (Position, &[u8])> {
    // Each number follows a tag of one byte.
    let number = |bytes: &mut &[u8]| {
        *bytes = &bytes[1..];
        decode_varint(bytes).expect("a replica wrote these entries")
    };
    std::iter::from_fn(move || {
        let mut rest = Some(run).filter(|it| !it.is_empty())?;
        let length = number(&mut rest) as usize;
        let entry = run.split_off(..run.len() - rest.len() + length)?;
        prefetch(run.get(PREFETCH_DISTANCE..).unwrap_or_default());
        let (epoch, index) = (Epoch(number(&mut rest)), number(&mut rest) as u32);
        Some((Position { epoch, index }, entry))
    })
}

/// A block's entries, uncompressed. [`split`] divides them.
#[derive(Clone, Debug)]
pub struct Opened {
    pub range: Range<Position>,
    pub run: Bytes,
}

impl Opened {
    pub fn of(block: &Block) -> Result<Opened, Malformed> {
        Ok(Opened { range: block.from..block.to, run: decompress(&block.data)? })
    }

    pub fn pack(&self, time: LogTime) -> Block {
        Block { from: self.range.start, to: self.range.end, time, data: compress(&self.run) }
    }
}

/// Joins all the entries of `range`, which ascend, into blocks that cover it. A block holds more than
/// `max_bytes` of entries only if it has just one.
pub fn join(
    mut entries: &[(Position, &[u8])],
    range: Range<Position>,
    max_bytes: usize,
) -> impl Iterator<Item = Opened> {
    let mut next = Some(range.start);
    std::iter::from_fn(move || {
        let (from, mut count, mut bytes) = (next?, 0, 0);
        while let Some((_, entry)) = entries.get(count)
            && (count == 0 || bytes + entry.len() <= max_bytes)
        {
            (count, bytes) = (count + 1, bytes + entry.len());
        }
        let mut run = Vec::with_capacity(bytes);
        entries.split_off(..count)?.iter().for_each(|(_, entry)| run.extend_from_slice(entry));
        next = entries.first().map(|(position, _)| *position);
        Some(Opened { range: from..next.unwrap_or(range.end), run: run.into() })
    })
}

/// The part of a block that lies within `range`, which it must overlap.
pub fn cut(block: Block, range: &Range<Position>) -> Result<Block, Malformed> {
    let (from, to) = (block.from.max(range.start), block.to.min(range.end));
    if (from, to) == (block.from, block.to) {
        return Ok(block);
    }
    let run = decompress(&block.data)?;
    let within = split(&run).filter(|(position, _)| range.contains(position));
    let data = compress(&Vec::from_iter(within.map(|(_, entry)| entry)).concat());
    Ok(Block { from, to, data, ..block })
}
