//! Reads what is left of a damaged store.
//!
//! Each damaged table is replaced by a new one, with every entry that can still be trusted:
//!
//! - those of its blocks that are intact, or that its [parity] gives back. They need neither the index nor the filter
//! - those of a block in which one bit has flipped, since the checksum shows which
//! - those of any other block that the caller knows to be sound, by checksums of its own.
//!
//! Where entries may be missing, the table leaves a *hole*. Within a hole the store may lack a row, or show an older one.
//!
//! Invariant: the manifest and the damaged files stay as they are until the next commit.

use std::{
    ops::{Range, RangeInclusive},
    path::Path,
    sync::Arc,
};

use lockstep_model::{
    Blob,
    range::after_key,
    store::{Direction, FAMILY_STARTS, Fault, IsSound, Salvage, View, Visit},
};

use super::{
    block::{self, Block, LENGTH_BYTES, Span},
    filter, manifest, parity,
    run::{self, Run},
    scrub,
    table::{self, Directory, Outline, Source, Table, TableId},
    version::{Layer, Merge, Version, family_of},
    writer::{BLOCK_BYTES, RunWriter},
};
use crate::files;

/// The search for a flipped bit takes the square of a block's length: a second or two for this.
const MAX_CORRECTED_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Salvaged {
    pub version: Version,
    /// The tables that stand in for damaged ones.
    pub rewritten: Run,
    has_found_damage: bool,
    holes: Vec<Hole>,
}

struct Hole {
    keys: Range<Blob>,
    /// How many of the family's runs are newer than the damaged one.
    depth: usize,
}

impl Salvaged {
    pub fn read(directory: &Arc<Directory>, is_sound: IsSound) -> Result<Salvaged, Fault> {
        let (manifest, has_found_damage) = manifest::salvage(directory)?;
        let mut all = Salvaged { has_found_damage, ..Salvaged::default() };
        for (family, layers) in manifest.families.iter().enumerate() {
            let mut depths = 0..;
            let mut salvage = |ids: &Vec<TableId>| {
                all.read_run(directory, ids, (family, depths.next().expect("endless")), is_sound)
            };
            // Newest first, as a read goes.
            let mut salvaged = Vec::new();
            for Layer { run, merge, growth } in layers.iter().rev() {
                let mut layer = Layer { run: salvage(run)?, merge: None, growth: *growth };
                if let Some(Merge { inputs, from, from_hash }) = merge {
                    let inputs = inputs.iter().rev().map(&mut salvage);
                    let mut inputs = inputs.collect::<Result<Vec<_>, _>>()?;
                    inputs.reverse();
                    layer.merge = Some(Merge { inputs, from: from.clone(), from_hash: *from_hash });
                }
                salvaged.insert(0, layer);
            }
            all.version.families[family].layers = salvaged;
        }
        Ok(all)
    }

    fn read_run(
        &mut self,
        directory: &Arc<Directory>,
        ids: &[TableId],
        (family, depth): (usize, usize),
        is_sound: IsSound,
    ) -> Result<Run, Fault> {
        let open = |&id| unless_damaged(Table::open(directory, id).map(Arc::new));
        let (opened, mut run) = (ids.iter().map(open).collect::<Result<Vec<_>, _>>()?, Run::new());
        for (at, &id) in ids.iter().enumerate() {
            if let Some(table) = &opened[at]
                && unless_damaged(scrub::check(table, || true))?.is_some()
            {
                run.push(table.clone());
                continue;
            }
            let before = opened[..at].iter().flatten().last().map(|it| after_key(&it.outline.last));
            let next = opened[at + 1..].iter().flatten().next().map(|it| it.outline.first.clone());
            let [start, end] = [family, family + 1]
                .map(|it| Blob::from(&[FAMILY_STARTS.get(it).copied().unwrap_or(u8::MAX)][..]));
            let remains = Remains::read(&directory.path_of(id.number), id)?;
            let mut writer = RunWriter::new(directory, u64::MAX);
            let keys = before.unwrap_or(start)..next.unwrap_or(end);
            let holes = remains.rewrite(keys, is_sound, &mut writer)?;
            self.holes.extend(holes.into_iter().map(|keys| Hole { keys, depth }));
            let tables = writer.finish()?;
            self.rewritten.extend(tables.clone());
            self.has_found_damage = true;
            run.extend(tables);
        }
        // A file that was put in a table's place may have sound rows from anywhere.
        match run.is_sorted_by(|a, b| a.outline.last < b.outline.first) {
            true => Ok(run),
            false => Err(run[0].damaged("the order of its run")),
        }
    }
}

impl View for Salvaged {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        self.version.get(key)
    }

    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault> {
        self.version.scan_in(direction, from, to, visit)
    }
}

impl Salvage for Salvaged {
    fn has_found_damage(&self) -> bool {
        self.has_found_damage
    }

    fn holes(&self) -> Vec<Range<Blob>> {
        self.holes.iter().map(|hole| hole.keys.clone()).collect()
    }

    fn is_certain(&self, key: &[u8]) -> Result<bool, Fault> {
        let around = self.holes.iter().filter(|it| *it.keys.start <= *key && *key < *it.keys.end);
        let Some(depth) = around.map(|hole| hole.depth).min() else { return Ok(true) };
        for (run, from) in self.version.families[family_of(key)].runs()?.take(depth + 1) {
            if from <= key
                && let Some(table) = run::table_around(run, key, 0)?
                && table.may_have(Source::Disk, filter::hash_of(key))?
                && table.get(Source::Disk, key)?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The file of a damaged table, as far as its parity can mend it.
struct Remains {
    id: TableId,
    bytes: Vec<u8>,
}

impl Remains {
    fn read(path: &Path, id: TableId) -> Result<Remains, Fault> {
        let mut bytes =
            read_readable(path, id.outline.offset as usize + id.outline.bytes as usize)?;
        parity::mend(&mut bytes, id.seed, |length| read_readable(&parity::path_of(path), length))?;
        Ok(Remains { id, bytes })
    }

    /// Writes the entries that can be trusted, and gives the holes. All of the table's keys are among `keys`.
    fn rewrite(
        mut self,
        mut keys: Range<Blob>,
        is_sound: IsSound,
        writer: &mut RunWriter,
    ) -> Result<Vec<Range<Blob>>, Fault> {
        let at = self.id.outline.offset as usize;
        self.correct(at);
        let outline = Outline::parse(&self.bytes[at..], self.id);
        if let Some(outline) = &outline {
            keys = outline.first.clone()..after_key(&outline.last);
            self.bytes.truncate(outline.entry_bytes as usize);
        }
        let (mut at, mut holes) = (0, Vec::new());
        while at < self.bytes.len() {
            self.correct(at);
            if let Some((block, length)) = self.block_at(at) {
                block.entries().try_for_each(|entry| writer.add(entry).map(drop))?;
                let Some(next_key) = block.next_key else { break };
                (at, keys.start) = (at + length, next_key.into());
                continue;
            }
            // Without the outline, a block of the index would pass for the last block of entries.
            let next = (at + 1..self.bytes.len()).find_map(|at| {
                let (block, _) = self.block_at(at)?;
                let (first, _) = block.entries().next()?;
                (outline.is_some() || block.next_key.is_some()).then(|| (at, Blob::from(first)))
            });
            let (next, end) = next.unwrap_or((self.bytes.len(), keys.end.clone()));
            let hole = keys.start.clone()..end;
            pick_entries(&self.bytes[at..next], hole.clone(), is_sound, writer)?;
            holes.push(hole);
            at = next;
        }
        Ok(holes)
    }

    /// The intact block of entries that begins here, and its length.
    fn block_at(&self, at: usize) -> Option<(Block<'_>, usize)> {
        let bytes = self.bytes[at..].get(..block::length(&self.bytes[at..])?)?;
        let block = Block::parse(bytes)?;
        // This spares most of the checksums in a search. Only a lone entry makes a long block.
        let first = Span::at(block.body, LENGTH_BYTES)?;
        let is_plausible = block.body.len() <= BLOCK_BYTES || first.end == block.body.len();
        (is_plausible && block::is_intact(bytes, self.id.seed ^ at as u64))
            .then_some((block, bytes.len()))
    }

    /// Flips a bit of the block that begins here, if that makes the block intact.
    fn correct(&mut self, at: usize) {
        const LENGTHS: RangeInclusive<usize> = LENGTH_BYTES..=MAX_CORRECTED_BYTES;
        if self.block_at(at).is_some() {
            return;
        }
        let length = block::length(&self.bytes[at..]).filter(|it| LENGTHS.contains(it));
        let end = (at + length.unwrap_or(LENGTH_BYTES)).min(self.bytes.len());
        for bit in 8 * at..8 * end {
            self.bytes[bit / 8] ^= 1 << (bit % 8);
            if self.block_at(at).is_some() {
                return;
            }
            self.bytes[bit / 8] ^= 1 << (bit % 8);
        }
    }
}

/// So many bytes of a file, with zeros wherever it cannot be read.
fn read_readable(path: &Path, length: usize) -> Result<Vec<u8>, Fault> {
    let read = unless_damaged(files::read(path).map_err(table::read_fault(path)))?;
    let mut bytes = read.unwrap_or_default();
    bytes.resize(length, 0);
    Ok(bytes)
}

/// Writes the sound entries that lie anywhere in some damaged blocks.
fn pick_entries(
    bytes: &[u8],
    mut keys: Range<Blob>,
    is_sound: IsSound,
    writer: &mut RunWriter,
) -> Result<(), Fault> {
    let mut at = 0;
    while at < bytes.len() {
        if let Some(span) = Span::at(bytes, at)
            && let (key, Some(value)) = span.entry(bytes)
            && *keys.start <= *key
            && *key < *keys.end
            && is_sound(key, value)
        {
            writer.add((key, Some(value)))?;
            (at, keys.start) = (span.end, after_key(key));
        } else {
            at += 1;
        }
    }
    Ok(())
}

fn unless_damaged<T>(result: Result<T, Fault>) -> Result<Option<T>, Fault> {
    match result {
        Err(Fault::Corrupt(_)) => Ok(None),
        result => result.map(Some),
    }
}
