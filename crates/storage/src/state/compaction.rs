//! The thread that merges layers.
//!
//! A merge goes in *steps*. Each writes one table and saves a manifest, which lets go of the input tables that the merge
//! has passed. So a merge needs little room however large it is, gives way to smaller ones, and goes on after a restart.
//!
//! Unless it is behind, the thread keeps a slow [pace](crate::pace).

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    thread::{self, JoinHandle},
    time::Duration,
};

use lockstep_model::store::{Direction, Fault};

use super::{
    block,
    merged::Merged,
    policy::Backlog,
    run::Keys,
    splicing,
    tree::{Task, Tree},
    version::{Family, MIN_LASTING_BYTES, Merge},
    weeding,
    writer::RunWriter,
};
use crate::{files::disk_fault, pace::Pace, volume::Volume};

/// That of the threads which store checkpoints. With less, they would outrun compaction on a busy machine.
/// With more, it would delay trades.
pub const NICENESS: i32 = 10;
/// With the longest rests, a merge still goes at about 100 MB/s.
pub const BYTES_BETWEEN_RESTS: usize = 1 << 20;
/// How often to look whether the readers of a retired table have finished.
const RETIRED_INTERVAL: Duration = Duration::from_millis(20);

/// It ends once the tree says that it is stopping. A failure is left for the next commit to report.
pub fn start(tree: Arc<Tree>) -> JoinHandle<()> {
    let compact = move || {
        // On Linux this changes the calling thread alone.
        _ = rustix::process::nice(NICENESS);
        while !tree.is_stopping.load(Relaxed) {
            if let Err(fault) = work_or_wait(&tree) {
                let fault = tree.excuse(fault);
                tree.state().failure.get_or_insert(fault);
                return;
            }
        }
    };
    let thread = thread::Builder::new().name("compaction".into());
    thread.spawn(compact).expect("the system has a thread to spare")
}

fn work_or_wait(tree: &Tree) -> Result<(), Fault> {
    tree.remove_retired()?;
    let dir = &tree.directory.path;
    let free_bytes = Volume::free_bytes_at(dir).map_err(disk_fault(dir))?;
    let mut state = tree.state();
    state.policy.free_bytes = free_bytes;
    tree.is_behind.store(state.backlog(&tree.current()) > Backlog::Usual, Relaxed);
    // It goes ahead of merges while they have time, since one of those can take minutes.
    let task = state.next_task(&tree.current());
    if (task.is_none() || tree.has_time())
        && state.spared_tables(&tree.current()).is_empty()
        && let Some(keys) = { tree.weedy().pop_front() }
    {
        let room_bytes = state.policy.room_bytes.min(free_bytes / 2);
        drop(state);
        return weeding::weed(tree, keys, room_bytes);
    }
    let Some(task) = task else {
        let version = tree.current();
        let small = version.families.iter().enumerate().find_map(|(number, it)| {
            let table_bytes = state.policy.table_bytes(it);
            Some((number, splicing::small_neighbours(it, table_bytes)?))
                .filter(|_| table_bytes < state.policy.room_bytes)
        });
        let small =
            small.filter(|_| state.failure.is_none() && state.spared_tables(&version).is_empty());
        drop(version);
        if let Some((family, tables)) = small {
            drop(state);
            return splicing::splice(tree, family, &tables);
        }
        match state.retired_bytes() {
            _ if tree.is_stopping.load(Relaxed) => {}
            0 => drop(tree.changed.wait(state)),
            _ => drop(tree.changed.wait_timeout(state, RETIRED_INTERVAL)),
        }
        return Ok(());
    };
    let policy = state.policy;
    drop(state);
    perform(tree, task, |family| policy.table_bytes(family))
}

/// Commits only add layers at the newest end, so the task's places stay right.
pub fn perform(tree: &Tree, task: Task, table_bytes: impl Fn(&Family) -> u64) -> Result<(), Fault> {
    match task {
        Task::Begin { family, layers } => {
            tree.rearrange(|version| version.families[family].begin_merge(layers))
        }
        Task::Continue { family, layer } => {
            let table_bytes = table_bytes(&tree.current().families[family]);
            step(tree, family, layer, table_bytes)
        }
    }
}

fn step(tree: &Tree, family: usize, layer: usize, table_bytes: u64) -> Result<(), Fault> {
    let merge = tree.current().families[family].layers[layer].merge.clone().expect("it was begun");
    // A deletion in the oldest layer has nothing left to hide.
    let keeps_deletions = layer > 0;
    let runs = merge.runs().map(|(run, from)| (run, Keys { from, to: None }));
    let mut entries = Merged::new(runs, Direction::Ascending)?;
    merge.check()?;
    let (mut output, mut is_full) = (RunWriter::new(&tree.directory, table_bytes), false);
    let (mut worked_bytes, mut pace) = (0, Pace::start());
    while !is_full && let Some(entry) = entries.entry() {
        if let Some(table) = entries.lone_table()?
            && table.bytes() >= MIN_LASTING_BYTES
            && (keeps_deletions || !table.outline.has_deletions)
        {
            output.adopt(table.clone())?;
            entries.skip_table()?;
            continue;
        }
        is_full = (keeps_deletions || entry.1.is_some()) && output.add(entry)?;
        worked_bytes += block::entry_bytes(entry);
        entries.advance()?;
        if worked_bytes >= BYTES_BETWEEN_RESTS {
            if tree.is_stopping.load(Relaxed) {
                return Ok(());
            }
            if tree.has_time() {
                pace.rest();
            }
            worked_bytes = 0;
        }
    }
    let rest = entries.entry().map(|(key, _)| Merge::new(&merge.inputs, key)).transpose()?;
    entries.finish()?;
    let tables = output.finish()?;
    tree.change(|version| {
        version.families[family].advance_merge(layer, tables, rest);
        Ok(())
    })
}
