//! What a resize is doing, as the sequencer with the newest epoch knows it.

use lockstep_client::api::NodeStatus;
use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct Move {
    pub source: u32,
    pub target: u32,
    pub slots: u32,
    pub phase: String,
}

pub(crate) fn moves(statuses: &[&NodeStatus]) -> Vec<Move> {
    let newest = statuses.iter().filter(|it| it.lane_voter).max_by_key(|it| it.epoch);
    let moves = newest.into_iter().flat_map(|status| status.moves.iter().cloned());
    moves
        .map(|it| Move { source: it.source, target: it.target, slots: it.slots, phase: it.phase })
        .collect()
}
