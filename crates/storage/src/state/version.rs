//! The tables that make up the store at one moment. A version never changes, so a snapshot is just a version.
//!
//! Each [family](lockstep_model::store::FAMILY_STARTS) of keys is a stack of *layers*, in which a newer layer hides
//! what older ones say of its keys. A layer is one [run](super::run), unless it is still being merged from several.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use lockstep_model::{
    Blob,
    prefetch::Burst,
    store::{Direction, FAMILY_STARTS, Fault, View, Visit},
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    block, filter,
    merged::Merged,
    run::{self, Guide, Keys, Run},
    table::{Source, Table},
    weeding,
};

/// A table that joins an older layer, or passes through a merge unchanged, may last for good. So it must be this large.
pub const MIN_LASTING_BYTES: u64 = 256 << 10;

#[derive(Clone, Default)]
pub struct Version {
    pub families: [Family; FAMILY_STARTS.len()],
    guides: Guides,
}

/// By family, one for each of its runs. They are made at the first look-up, so a copy that is to be edited has none.
#[derive(Default)]
struct Guides([OnceLock<Vec<Guide>>; FAMILY_STARTS.len()]);

impl Clone for Guides {
    fn clone(&self) -> Guides {
        Guides::default()
    }
}

#[derive(Clone, Default)]
pub struct Family {
    /// Oldest first.
    pub layers: Vec<Layer>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Layer<T = Arc<Table>> {
    pub run: Vec<T>,
    pub merge: Option<Merge<T>>,
    /// An estimate of the bytes that it adds, less those that it replaces or deletes in older layers.
    pub growth: i64,
}

/// The part of a layer that has yet to be merged. The layer's own run has all the keys before it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Merge<T = Arc<Table>> {
    /// Oldest first. Their entries before `from` no longer count.
    pub inputs: Vec<Vec<T>>,
    pub from: Blob,
    pub from_hash: u64,
}

/// What a commit adds: layers, oldest first, each with its family.
#[derive(Clone, Serialize, Deserialize)]
pub struct Commit<T = Arc<Table>>(pub Vec<(usize, Layer<T>)>);

impl Commit {
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|(_, layer)| layer.bytes()).sum()
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.0.iter().flat_map(|(_, layer)| &layer.run)
    }
}

pub fn family_of(key: &[u8]) -> usize {
    let first = key.first().copied().unwrap_or_default();
    FAMILY_STARTS.iter().filter(|&&start| start <= first).count() - 1
}

impl Merge {
    /// What is left of the inputs from a key on.
    pub fn new(inputs: &[Run], from: &[u8]) -> Result<Merge, Fault> {
        let rest = |run: &Run| Ok(run[run::tables_before(run, from)?..].to_vec());
        let inputs = inputs.iter().map(rest).collect::<Result<_, Fault>>()?;
        Ok(Merge { inputs, from: from.into(), from_hash: filter::hash_of(from) })
    }

    pub fn check(&self) -> Result<(), Fault> {
        match filter::hash_of(&self.from) == self.from_hash {
            true => Ok(()),
            false => Err(Fault::Corrupt("the place that a merge has reached has changed".into())),
        }
    }

    /// Newest first, each with the key from which it counts.
    pub fn runs(&self) -> impl Iterator<Item = (&[Arc<Table>], &[u8])> {
        self.inputs.iter().rev().map(|run| (&run[..], &self.from[..]))
    }
}

impl Layer {
    fn runs(&self) -> impl Iterator<Item = (&[Arc<Table>], &[u8])> {
        [(&self.run[..], &[][..])].into_iter().chain(self.merge.iter().flat_map(Merge::runs))
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs().flat_map(|(run, _)| run)
    }

    pub fn bytes(&self) -> u64 {
        self.tables().map(|table| table.bytes()).sum()
    }

    fn overlaps(&self, first: &[u8], last: &[u8]) -> Result<bool, Fault> {
        self.runs().try_fold(false, |overlaps, (run, _)| {
            let next = run.get(run::tables_before(run, first)?);
            Ok(overlaps || next.is_some_and(|table| *table.outline.first <= *last))
        })
    }
}

impl Family {
    pub fn bytes(&self) -> u64 {
        self.layers.iter().map(Layer::bytes).sum()
    }

    /// About what it would take as one run.
    pub fn live_bytes(&self) -> u64 {
        let growth: i64 = self.layers.iter().map(|layer| layer.growth).sum();
        (growth.max(0) as u64).min(self.bytes())
    }

    /// Adds a commit's tables. They join the oldest layer above which nothing overlaps them, so that a store which
    /// is filled range by range has nothing to merge.
    pub fn add(&mut self, run: Run, growth: i64) -> Result<(), Fault> {
        let (first, last) = (run[0].bounds()?.0, run[run.len() - 1].bounds()?.1);
        let mut home = None;
        for (at, layer) in self.layers.iter().enumerate().rev() {
            if run::bytes_of(&run) < MIN_LASTING_BYTES || layer.overlaps(first, last)? {
                break;
            }
            home = if layer.merge.is_none() { Some(at) } else { home };
        }
        match home.map(|at| &mut self.layers[at]) {
            Some(layer) => {
                let place = run::tables_before(&layer.run, first)?;
                layer.run.splice(place..place, run);
                layer.growth += growth;
            }
            None => self.layers.push(Layer { run, merge: None, growth }),
        }
        Ok(())
    }

    /// Makes one layer of several, none of which is being merged.
    pub fn begin_merge(&mut self, layers: Range<usize>) -> Result<(), Fault> {
        let growth = self.layers[layers.clone()].iter().map(|layer| layer.growth).sum();
        let inputs = Vec::from_iter(self.layers.drain(layers.clone()).map(|layer| {
            assert!(layer.merge.is_none(), "a layer takes part in one merge at a time");
            layer.run
        }));
        let merge = Some(Merge::new(&inputs, &[])?);
        self.layers.insert(layers.start, Layer { run: Run::new(), merge, growth });
        Ok(())
    }

    /// Adds the next tables of a merge, of which `rest` is left.
    pub fn advance_merge(&mut self, at: usize, tables: Run, rest: Option<Merge>) {
        let layer = &mut self.layers[at];
        layer.run.extend(tables);
        layer.merge = rest;
        if layer.merge.is_none() && at == 0 {
            // The oldest layer replaces nothing, so the errors of its inputs' estimates end here.
            layer.growth = layer.bytes() as i64;
            self.layers.retain(|layer| layer.tables().next().is_some());
        }
    }

    /// Newest first, each with the key from which it counts.
    pub fn runs(&self) -> Result<impl Iterator<Item = (&[Arc<Table>], &[u8])>, Fault> {
        self.layers.iter().flat_map(|layer| &layer.merge).try_for_each(Merge::check)?;
        Ok(self.layers.iter().rev().flat_map(Layer::runs))
    }

    pub fn entries<'a>(
        &'a self,
        direction: Direction,
        from: &'a [u8],
        to: &'a [u8],
    ) -> Result<Merged<'a>, Fault> {
        let runs =
            self.runs()?.map(|(run, start)| (run, Keys { from: from.max(start), to: Some(to) }));
        Merged::new(runs, direction)
    }
}

impl Version {
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.families.iter().flat_map(|family| &family.layers).flat_map(Layer::tables)
    }

    pub fn bytes(&self) -> u64 {
        self.families.iter().map(Family::bytes).sum()
    }

    pub fn live_bytes(&self) -> u64 {
        self.families.iter().map(Family::live_bytes).sum()
    }

    pub fn get_from(&self, source: Source, key: &[u8]) -> Result<Option<Blob>, Fault> {
        self.find_in_tables(source, key, |table| table.get(source, key)).map(Option::flatten)
    }

    /// Looks in the tables whose filters admit the key, newest first, until `look` finds something.
    #[inline]
    pub fn find_in_tables<T>(
        &self,
        source: Source,
        key: &[u8],
        mut look: impl FnMut(&Arc<Table>) -> Result<Option<T>, Fault>,
    ) -> Result<Option<T>, Fault> {
        let hash = filter::hash_of(key);
        // Each filter is a cache miss, so all are fetched together.
        let (mut tables, mut lines) = (SmallVec::<[_; 32]>::new(), Burst::new());
        let (family, guides) = (&self.families[family_of(key)], &self.guides.0[family_of(key)]);
        let guides = guides.get_or_init(|| {
            family
                .layers
                .iter()
                .rev()
                .flat_map(Layer::runs)
                .map(|(run, _)| Guide::of(run))
                .collect()
        });
        for (number, (run, from)) in family.runs()?.enumerate() {
            let guess = guides.get(number).map_or(0, |it| it.tables_before(key));
            if (from.is_empty() || from <= key)
                && let Some(table) = run::table_around(run, key, guess)?
            {
                table.cached_line(hash).inspect(|&line| lines.add(line));
                tables.push(table);
            }
        }
        lines.fetch();
        for table in tables {
            if table.may_have(source, hash)?
                && let found @ Some(_) = look(table)?
            {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// Scans, and gives the range that it has passed if that is worth [weeding].
    pub fn scan_noting_weeds(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<Option<Range<Blob>>, Fault> {
        let (mut families, mut goes_on, mut weedy) = (family_of(from)..=family_of(to), true, None);
        while let Some(family) = match direction {
            _ if !goes_on => None,
            Direction::Ascending => families.next(),
            Direction::Descending => families.next_back(),
        } {
            let mut entries = self.families[family].entries(direction, from, to)?;
            let (mut rows, mut deletions, mut deletion_bytes) = (0_u64, 0, 0);
            while let Some(entry @ (key, value)) = entries.entry() {
                if let Some(value) = value {
                    (rows, goes_on) = (rows + 1, visit(key, value));
                    if !goes_on {
                        break;
                    }
                } else {
                    deletions += 1;
                    deletion_bytes += block::entry_bytes(entry) as u64;
                }
                entries.advance()?;
            }
            if family == weeding::FAMILY
                && deletions > rows
                && deletion_bytes + entries.hidden_bytes >= weeding::MIN_WASTED_BYTES
            {
                let reached = entries.entry().map(|(key, _)| key);
                weedy = Some(match direction {
                    Direction::Ascending => from.into()..reached.unwrap_or(to).into(),
                    Direction::Descending => reached.unwrap_or(from).into()..to.into(),
                });
            }
            entries.finish()?;
        }
        Ok(weedy)
    }
}

impl View for Version {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        self.get_from(Source::Disk, key)
    }

    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault> {
        self.scan_noting_weeds(direction, from, to, visit).map(drop)
    }
}
