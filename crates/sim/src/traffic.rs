//! Counts what each machine sends, for stories about the message path.

use std::collections::BTreeMap;

use bytes::Bytes;
use lockstep_model::{
    NodeId,
    message::{Message, Order, Relayed},
};

use crate::World;

#[derive(Clone, Debug, Default)]
pub struct Traffic {
    /// The server puts all of one turn's messages to one peer in one frame.
    pub frames: u64,
    /// Those of them that hold nothing but pongs.
    pub pong_frames: u64,
    /// The groups of writes that its logs' disk has begun.
    pub syncs: u64,
    /// Of the row sets that it has sent unasked.
    pub row_set_bytes: u64,
    pub errand_messages: u64,
    /// The size of the largest message that carried a reconnaissance query.
    pub max_query_bytes: usize,
}

impl World {
    /// What each node has sent since the last call.
    pub fn take_traffic(&mut self) -> BTreeMap<NodeId, Traffic> {
        self.machines.iter_mut().map(|it| (it.id, std::mem::take(&mut it.traffic))).collect()
    }

    pub(crate) fn count_traffic(&mut self, node: NodeId, turn: &[(NodeId, Message, Bytes)]) {
        turn.iter().for_each(|(_, message, _)| (self.scenario.overhear)(message));
        let traffic = &mut self.machine_mut(node).traffic;
        let mut has_only_pongs = BTreeMap::new();
        for (to, message, _) in turn {
            *has_only_pongs.entry(to).or_insert(true) &=
                matches!(message, Message::Order(Order::Pong { .. }));
        }
        traffic.frames += has_only_pongs.len() as u64;
        traffic.pong_frames += has_only_pongs.into_values().filter(|&it| it).count() as u64;
        for (_, message, bytes) in turn {
            if let Message::RowSets(_) = message {
                traffic.row_set_bytes += bytes.len() as u64;
            }
            traffic.errand_messages += u64::from(matches!(message, Message::Errands(_)));
            if let Message::Relay { body, .. } = message
                && matches!(**body, Relayed::ReconQuery(_))
            {
                traffic.max_query_bytes = traffic.max_query_bytes.max(bytes.len());
            }
        }
    }
}
