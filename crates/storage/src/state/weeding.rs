//! Takes the deleted rows of one range of keys out of all layers.
//!
//! A scan steps over each deletion, and over what that hides, until all of the family's layers are merged. In a large store
//! that may never be. So a commit or a scan that meets many deletions names their range, and compaction *weeds* it: it
//! writes the tables that have such entries again, without them.
//!
//! Those tables may be far larger than the range. So a range is weeded by chance, in proportion to what one scan of it
//! wastes. On average, weeding then costs at most a multiple of the waste, and the waste ends at a fraction of that cost.
//!
//! Invariant: a key loses all its entries in one change of the manifest, or none.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use lockstep_model::{
    Blob,
    range::after_key,
    store::{Direction, Fault, Write},
};

use super::{
    block,
    compaction::BYTES_BETWEEN_RESTS,
    filter,
    merged::Merged,
    run::{self, Keys, Run},
    table::Table,
    tree::Tree,
    version::Family,
    writer::RunWriter,
};
use crate::pace::Pace;

/// Transactions scan no other.
pub const FAMILY: usize = 0;
/// A scan that wastes less than this takes no longer than its seeks.
pub const MIN_WASTED_BYTES: u64 = 64 << 10;
/// Ranges beyond these are forgotten, until a scan names them again.
const MAX_NAMED_RANGES: usize = 16;
/// A range is surely weeded if its tables are no more than this many times its waste.
const COST_FACTOR: u64 = 16;
/// One weeding ends at either of these, so that it holds up no merge for long, and takes little memory.
const MAX_WASTED_BYTES: u64 = 64 << 20;
const MAX_LIVE_KEY_BYTES: usize = 4 << 20;

/// Finds the long stretches of deletions among a commit's writes.
#[derive(Default)]
pub struct Stretches<'a> {
    /// The first key and the last, and the bytes so far.
    open: Option<(&'a [u8], &'a [u8], u64)>,
    long: Vec<Range<Blob>>,
}

impl<'a> Stretches<'a> {
    #[inline]
    pub fn note(&mut self, write @ (key, value): Write<'a>) {
        if value.is_none() && super::family_of(key) == FAMILY {
            let (first, _, bytes) = self.open.unwrap_or((key, key, 0));
            self.open = Some((first, key, bytes + block::entry_bytes(write) as u64));
        } else {
            self.close();
        }
    }

    #[inline]
    fn close(&mut self) {
        if let Some((first, last, MIN_WASTED_BYTES..)) = self.open.take() {
            self.long.push(first.into()..after_key(last));
        }
    }

    pub fn name_all(mut self, tree: &Tree) {
        self.close();
        self.long.into_iter().for_each(|keys| name(tree, keys));
    }
}

pub fn name(tree: &Tree, keys: Range<Blob>) {
    let mut named = tree.weedy();
    if named.len() < MAX_NAMED_RANGES && !named.contains(&keys) {
        named.push_back(keys);
        tree.changed.notify_one();
    }
}

/// A range, and the keys in it that have rows.
struct Bed {
    keys: Range<Blob>,
    live: Vec<Blob>,
    wasted_bytes: u64,
    /// Of all those keys, as they were read.
    hash_sum: u64,
}

/// A table without its weeds.
struct Weeded {
    rest: Run,
    /// Of the rows that it has lost, which newer tables had deleted.
    row_bytes: i64,
}

/// It is for the thread that merges, since no table may leave the store meanwhile.
pub fn weed(tree: &Tree, keys: Range<Blob>, room_bytes: u64) -> Result<(), Fault> {
    let family = tree.current().families[FAMILY].clone();
    let (bed, mut tables) = (Bed::survey(&family, keys.clone())?, Run::new());
    for table in family.layers.iter().flat_map(|layer| layer.tables()) {
        tables.extend(bed.has_weeds_in(table)?.then(|| table.clone()));
    }
    let cost = run::bytes_of(&tables);
    if !(1..room_bytes).contains(&cost) || fastrand::u64(..cost) >= COST_FACTOR * bed.wasted_bytes {
        return Ok(());
    }
    let mut weeded = BTreeMap::<u64, Weeded>::new();
    for table in &tables {
        if tree.is_stopping.load(Relaxed) {
            weeded.values().flat_map(|it| &it.rest).for_each(|it| it.discard());
            return Ok(());
        }
        weeded.insert(table.id.number, bed.rewrite(table, tree)?);
    }
    bed.check()?;
    tree.change(|version| {
        replace(&mut version.families[FAMILY], &weeded);
        Ok(())
    })?;
    if bed.keys.end < keys.end {
        name(tree, bed.keys.end..keys.end);
    }
    Ok(())
}

fn replace(family: &mut Family, weeded: &BTreeMap<u64, Weeded>) {
    let (mut all_row_bytes, mut newest) = (0, 0);
    for (at, layer) in family.layers.iter_mut().enumerate() {
        let inputs = layer.merge.iter_mut().flat_map(|merge| &mut merge.inputs);
        for run in inputs.chain([&mut layer.run]) {
            for table in std::mem::take(run) {
                let Some(Weeded { rest, row_bytes }) = weeded.get(&table.id.number) else {
                    run.push(table);
                    continue;
                };
                run.extend(rest.iter().cloned());
                layer.growth -= row_bytes;
                (all_row_bytes, newest) = (all_row_bytes + row_bytes, at);
            }
        }
    }
    // As much is alive as before.
    family.layers[newest].growth += all_row_bytes;
}

impl Bed {
    fn survey(family: &Family, keys: Range<Blob>) -> Result<Bed, Fault> {
        let mut entries = family.entries(Direction::Ascending, &keys.start, &keys.end)?;
        let (mut live, mut live_bytes, mut deletion_bytes) = (Vec::new(), 0, 0);
        let mut hash_sum = filter::hash_of(&keys.start);
        while live_bytes < MAX_LIVE_KEY_BYTES
            && deletion_bytes + entries.hidden_bytes < MAX_WASTED_BYTES
            && let Some(entry @ (key, value)) = entries.entry()
        {
            if value.is_some() {
                live.push(key.into());
                hash_sum = hash_sum.wrapping_add(filter::hash_of(key));
                live_bytes += size_of::<Blob>() + key.len();
            } else {
                deletion_bytes += block::entry_bytes(entry) as u64;
            }
            entries.advance()?;
        }
        let end = entries.entry().map_or(keys.end.clone(), |(key, _)| key.into());
        let hash_sum = hash_sum.wrapping_add(filter::hash_of(&end));
        let wasted_bytes = deletion_bytes + entries.hidden_bytes;
        entries.finish().map(|()| Bed {
            keys: keys.start.clone()..end,
            live,
            wasted_bytes,
            hash_sum,
        })
    }

    fn is_weed(&self, key: &[u8]) -> bool {
        (&*self.keys.start..&*self.keys.end).contains(&key)
            && self.live.binary_search_by(|it| it[..].cmp(key)).is_err()
    }

    fn has_weeds_in(&self, table: &Arc<Table>) -> Result<bool, Fault> {
        let mut entries =
            entries_of(table, Keys { from: &self.keys.start, to: Some(&self.keys.end) })?;
        while entries.entry().is_some_and(|(key, _)| !self.is_weed(key)) {
            entries.advance()?;
        }
        let has_weeds = entries.entry().is_some();
        entries.finish().map(|()| has_weeds)
    }

    fn rewrite(&self, table: &Arc<Table>, tree: &Tree) -> Result<Weeded, Fault> {
        let mut entries = entries_of(table, Keys { from: &[], to: None })?;
        let (mut output, mut row_bytes) = (RunWriter::new(&tree.directory, u64::MAX), 0);
        let (mut worked_bytes, mut pace) = (0, Pace::start());
        while let Some(entry @ (key, value)) = entries.entry() {
            if !self.is_weed(key) {
                output.add(entry)?;
            } else if value.is_some() {
                row_bytes += block::entry_bytes(entry) as i64;
            }
            worked_bytes += block::entry_bytes(entry);
            entries.advance()?;
            if worked_bytes >= BYTES_BETWEEN_RESTS && tree.has_time() {
                pace.rest();
                worked_bytes = 0;
            }
        }
        entries.finish()?;
        Ok(Weeded { rest: output.finish()?, row_bytes })
    }

    /// A bit that flipped here would cost a row, or bring one back.
    fn check(&self) -> Result<(), Fault> {
        let keys = self.live.iter().chain([&self.keys.start, &self.keys.end]);
        match keys.map(|key| filter::hash_of(key)).fold(0, u64::wrapping_add) == self.hash_sum {
            true => Ok(()),
            false => Err(Fault::Corrupt("a key has changed while its range was weeded".into())),
        }
    }
}

fn entries_of<'a>(table: &'a Arc<Table>, keys: Keys<'a>) -> Result<Merged<'a>, Fault> {
    Merged::new([(std::slice::from_ref(table), keys)].into_iter(), Direction::Ascending)
}
