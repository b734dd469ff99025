//! One leg of a reconnaissance: run the procedure outside the order, on whatever is here now, to
//! learn which keys it touches. Nothing that it reads or decides is ever given as an answer.

use lockstep_model::{Epoch, PartitionId, Position, Runtime, Topology, Workspace, message::Scout};

use crate::state::{Load, State};

/// A procedure that keeps finding new keys is submitted with those found so far.
const MOST_RUNS: usize = 16;

/// Reads what the scout is missing here and runs it again, until the rest is elsewhere.
pub fn advance(
    scout: &mut Scout,
    state: &mut State,
    (topology, partition): (Topology, PartitionId),
    runtime: &mut dyn Runtime,
) -> Result<(), Load> {
    let mut workspace = Workspace::default();
    for run in 0..MOST_RUNS {
        let own = scout.missing().filter(|access| topology.partition_of(&access.key) == partition);
        let own: Vec<_> = own.cloned().collect();
        if own.is_empty() && run > 0 {
            break;
        }
        for access in own {
            workspace.reset();
            state.gather(&access, &mut workspace)?;
            scout.known.push((access, workspace.rows()));
        }

        let mut view = Workspace::scouting();
        for (key, value) in scout.known.iter().flat_map(|(_, rows)| rows) {
            view.give_row(key.clone(), value.clone());
        }
        let latest = Position { epoch: Epoch(u64::MAX), index: 0 };
        match state.catalog.find(&scout.module, latest) {
            Some(module) if !view.overfull() => {
                // Whether it commits or aborts, only the keys matter.
                let _ = runtime.call(module, &scout.procedure, &scout.args, &mut view);
                scout.touched = view.take_touched();
            }
            // The run in the order will abort, and say why.
            _ => scout.touched = scout.known.iter().map(|(access, _)| access.clone()).collect(),
        }
    }
    Ok(())
}
