//! Tells replicas how much work their gates have turned away, which is a part of their [demand](lockstep_model::balance).
//!
//! A hot flow's does not count, since its key would be as hot on any partition.

use std::{cmp::Reverse, collections::BTreeMap};

use lockstep_model::{
    NodeId, PartitionId, Time, Zone,
    message::{Flow, GateId, Message, Relayed},
};

use crate::context::Context;

/// Where more are full at once, a move has nowhere to go, and the messages would add to the overload.
const MAX_REPORTED: usize = 8;

#[derive(Default)]
pub struct RefusedWork {
    unreported: BTreeMap<PartitionId, u64>,
    next_report: Time,
}

impl RefusedWork {
    pub fn add(&mut self, gate: GateId, flow: Flow, work: u64) {
        if let (GateId::Partition(partition), None) = (gate, flow.hot) {
            *self.unreported.entry(partition).or_default() += work;
        }
    }

    pub fn report(&mut self, context: &mut Context) {
        if self.unreported.is_empty() || context.now < self.next_report {
            return;
        }
        self.next_report = context.now + context.settings.balancing.unwrap_or_default().window / 2;
        let mut all = Vec::from_iter(std::mem::take(&mut self.unreported));
        all.retain(|it| it.0.0 < context.placement.topology().partitions);
        all.sort_by_key(|it| Reverse(it.1));
        for (partition, work) in all.into_iter().take(MAX_REPORTED) {
            for via in Zone::ALL {
                let (from, to) = (context.me, NodeId::Replica(partition, via));
                let body = Relayed::Refused { work }.into();
                context.send(from, Message::Relay { from, to, via, body });
            }
        }
    }
}
