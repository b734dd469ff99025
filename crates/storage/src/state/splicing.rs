//! Makes one table of small neighbours within a run.
//!
//! Commits that overlap nothing join an old layer, which no merge need ever write again. Each table is an open file, so a
//! tag that is only appended to would otherwise take one more for each checkpoint.

use std::sync::Arc;

use lockstep_model::store::{Direction, Fault};

use super::{
    block,
    compaction::BYTES_BETWEEN_RESTS,
    merged::Merged,
    run::{self, Keys, Run},
    table::Table,
    tree::Tree,
    version::Family,
    writer::RunWriter,
};
use crate::pace::Pace;

/// A run of up to this many tables is left alone.
const FEW_TABLES: usize = 40;
/// So many small tables are spliced, however little they hold together.
const ENOUGH_TABLES: usize = 16;

/// Some small neighbours that together take about `table_bytes` at most.
pub fn small_neighbours(family: &Family, table_bytes: u64) -> Option<Run> {
    let is_small = |table: &Arc<Table>| table.bytes() <= table_bytes / 4;
    let layers = family.layers.iter().filter(|layer| layer.run.len() > FEW_TABLES);
    let mut stretches = layers.flat_map(|it| it.run.chunk_by(|a, b| is_small(a) && is_small(b)));
    let stretch = stretches.find(|it| {
        it.len() >= ENOUGH_TABLES || (it.len() > 1 && run::bytes_of(it) >= table_bytes / 2)
    })?;
    let mut bytes = 0;
    let fitting = stretch.iter().take_while(|table| {
        bytes += table.bytes();
        bytes <= table_bytes
    });
    Some(fitting.cloned().collect())
}

/// It is for the thread that merges, since no table may leave the store meanwhile.
pub fn splice(tree: &Tree, family: usize, tables: &[Arc<Table>]) -> Result<(), Fault> {
    let all = Keys { from: &[], to: None };
    let mut entries = Merged::new([(tables, all)].into_iter(), Direction::Ascending)?;
    let mut output = RunWriter::new(&tree.directory, u64::MAX);
    let (mut worked_bytes, mut pace) = (0, Pace::start());
    while let Some(entry) = entries.entry() {
        output.add(entry)?;
        worked_bytes += block::entry_bytes(entry);
        entries.advance()?;
        if worked_bytes >= BYTES_BETWEEN_RESTS && tree.has_time() {
            pace.rest();
            worked_bytes = 0;
        }
    }
    entries.finish()?;
    let mut spliced = output.finish()?;
    tree.change(|version| {
        // A commit may have put a table between them.
        let are_these =
            |some: &[Arc<Table>]| some.iter().zip(tables).all(|(a, b)| Arc::ptr_eq(a, b));
        for layer in &mut version.families[family].layers {
            if let Some(at) = layer.run.windows(tables.len()).position(are_these) {
                layer.run.splice(at..at + tables.len(), spliced.drain(..));
            }
        }
        Ok(())
    })?;
    spliced.iter().for_each(|unused| unused.discard());
    Ok(())
}
