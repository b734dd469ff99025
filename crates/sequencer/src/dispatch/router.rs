//! Carries loans and returns between partitions, so that a replica talks to one sequencer and not
//! to 200 peers.
//!
//! Each row set goes to all three sequencers that feed its receiver, and each of those passes on
//! the first copy that it gets. So the fastest replica of the sender serves all of the receiver's,
//! and the later copies are only compared with it.
//!
//! Messages cost more than bytes, so while there is traffic, what arrives is gathered and passed on
//! at a pace that falls with the number of peers. Execution results go the same way.

use std::collections::BTreeMap;

use bytes::Bytes;
use lockstep_model::{
    ByLoan, Event, LaneId, NodeId, PartitionId, Time, Topology, Zone,
    codec::{self, Raw},
    message::{Message, fingerprint},
    slice::LoanId,
};

use super::Dispatcher;
use crate::context::Context;

#[derive(Default)]
pub struct Router {
    /// By the sequencer that has the callers.
    exec_results: BTreeMap<NodeId, Vec<u8>>,
    next_flush: Time,
    outbound: BTreeMap<LaneId, Vec<(PartitionId, Bytes)>>,
    inbound: BTreeMap<PartitionId, Vec<u8>>,
    seen: ByLoan<Seen>,
}

/// What has been passed on for one loan.
#[derive(Default)]
struct Seen {
    /// The receiver and the fingerprint of the loan and of its return, in the order in which they
    /// came.
    row_sets: [Option<(PartitionId, u32)>; 2],
    renewal: bool,
}

impl Router {
    pub fn receive(
        &mut self,
        from: NodeId,
        row_sets: Vec<(PartitionId, Bytes)>,
        context: &mut Context,
    ) {
        for (to, run) in row_sets {
            match from {
                NodeId::Replica(..) => self
                    .outbound
                    .entry(context.topology.dispatcher_of(to))
                    .or_default()
                    .push((to, run)),
                NodeId::Sequencer(..) => self.accept(to, &run, context),
            }
        }
    }

    pub fn pass_on_exec_results(&mut self, origin: NodeId, exec_results: &[u8]) {
        self.exec_results.entry(origin).or_default().extend_from_slice(exec_results);
    }

    pub fn flush(&mut self, dispatcher: &Dispatcher, context: &mut Context) {
        let is_empty =
            self.exec_results.is_empty() && self.outbound.is_empty() && self.inbound.is_empty();
        if is_empty || !context.is_due(self.next_flush) {
            return;
        }
        let tuning = context.tuning.sequencer.dispatch;
        let Topology { lanes, partitions } = context.topology;
        let peers = 3 * u32::from(lanes) + u32::from(partitions / lanes);
        let crowded = (tuning.pause_per_pair * peers * peers).min(context.settings.epoch_interval);
        self.next_flush = context.now + crowded.max(tuning.pause_per_peer * peers);

        for (origin, exec_results) in std::mem::take(&mut self.exec_results) {
            context
                .send(origin, Message::ExecResults { origin, exec_results: exec_results.into() });
        }
        for (lane, row_sets) in std::mem::take(&mut self.outbound) {
            for node in Zone::ALL.map(|zone| NodeId::Sequencer(lane, zone)) {
                if node == context.me {
                    row_sets.iter().for_each(|(to, run)| self.accept(*to, run, context));
                } else {
                    context.send(node, Message::RowSets(row_sets.clone()));
                }
            }
        }
        for (partition, run) in std::mem::take(&mut self.inbound) {
            let run = Bytes::from(run);
            for replica in dispatcher.subscribers(partition) {
                context.send(replica, Message::RowSets(vec![(partition, run.clone())]));
            }
        }
        self.seen.age(tuning.deduplicate_for, context.now);
    }

    fn accept(&mut self, to: PartitionId, run: &[u8], context: &mut Context) {
        for (id, row_set) in codec::each::<(LoanId, &[u8])>(run) {
            if self.is_first(to, id, row_set, context) {
                codec::append(self.inbound.entry(to).or_default(), &(id, Raw(row_set)));
            }
        }
    }

    #[inline]
    fn is_first(
        &mut self,
        to: PartitionId,
        id: LoanId,
        row_set: &[u8],
        context: &mut Context,
    ) -> bool {
        if let Some(loan) = id.renewed() {
            return !std::mem::replace(&mut self.seen.place(loan).renewal, true);
        }
        let copy = (to, fingerprint(row_set) as u32);
        let [one, other] = &mut self.seen.place(id).row_sets;
        let seen = if one.is_none_or(|(receiver, _)| receiver == to) { one } else { other };
        if seen.is_some_and(|first| first != copy) {
            tracing::error!(partition = %to, ?id, "two replicas sent different row sets");
            context.counters.count(Event::CopiesDiffered);
        }
        let is_first = seen.is_none();
        seen.get_or_insert(copy);
        is_first
    }
}
