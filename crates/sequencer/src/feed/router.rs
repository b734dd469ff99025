//! Carries loans and returns between partitions, so that a replica talks to one sequencer and not
//! to 200 peers.
//!
//! Each parcel goes to all three sequencers that feed its receiver, and each of those passes on the
//! first copy that it gets. So the fastest replica of the sender serves all of the receiver's, and
//! the later copies are only compared with it.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use lockstep_model::{
    Event, HashMap, LaneId, NodeId, PartitionId, Time, Zone,
    codec::{self, Raw},
    message::{Message, fingerprint},
    slice::ParcelId,
};

use super::Feeder;
use crate::context::Context;

/// A copy that comes later than this may be passed on again, which is harmless.
const REMEMBER_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Router {
    outbound: BTreeMap<LaneId, Vec<(PartitionId, Bytes)>>,
    inbound: BTreeMap<PartitionId, Vec<u8>>,
    /// The fingerprints of parcels passed on in this period, and in the one before.
    seen: [HashMap<(PartitionId, ParcelId), u64>; 2],
    period_ends: Time,
}

impl Router {
    pub fn receive(
        &mut self,
        from: NodeId,
        parcels: Vec<(PartitionId, Bytes)>,
        context: &mut Context,
    ) {
        for (to, run) in parcels {
            match from {
                NodeId::Replica(..) => {
                    self.outbound.entry(context.topology.feeder_of(to)).or_default().push((to, run))
                }
                NodeId::Sequencer(..) => self.accept(to, &run, context),
            }
        }
    }

    pub fn flush(&mut self, feeder: &Feeder, context: &mut Context) {
        for (lane, parcels) in std::mem::take(&mut self.outbound) {
            for zone in Zone::ALL {
                context.send(NodeId::Sequencer(lane, zone), Message::Parcels(parcels.clone()));
            }
        }
        for (partition, run) in std::mem::take(&mut self.inbound) {
            let run = Bytes::from(run);
            for replica in feeder.subscribers(partition) {
                context.send(replica, Message::Parcels(vec![(partition, run.clone())]));
            }
        }
        if context.now >= self.period_ends {
            self.period_ends = context.now + REMEMBER_FOR;
            self.seen.swap(0, 1);
            self.seen[0].clear();
        }
    }

    fn accept(&mut self, to: PartitionId, run: &[u8], context: &mut Context) {
        for (id, parcel) in codec::each::<(ParcelId, &[u8])>(run) {
            let copy = fingerprint(parcel);
            match self.seen.iter().find_map(|seen| seen.get(&(to, id))) {
                Some(&first) if first == copy || id.renewed().is_some() => {}
                Some(_) => {
                    tracing::error!(partition = %to, ?id, "two replicas sent different parcels");
                    context.counters.count(Event::CopiesDiffered);
                }
                None => {
                    self.seen[0].insert((to, id), copy);
                    codec::append(self.inbound.entry(to).or_default(), &(id, Raw(parcel)));
                }
            }
        }
    }
}
