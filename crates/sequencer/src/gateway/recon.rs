//! Reconnaissance, then validate: for a call whose keys are known only from data.
//!
//! A scout runs the procedure on replicas, outside the order, and the call is then submitted with
//! the keys that it touched. Only the *set of keys* is validated: if the real run wants another, it
//! is stale and changes nothing. It is also the freshest of scouts, so the call goes straight round
//! again with all the keys seen so far.

use lockstep_model::{
    Event, NodeId, PartitionId, Time, Zone, limits,
    message::{Message, Relayed, Scout},
    txn::{Access, Op, Txn},
};

use super::Submission;
use crate::context::Context;

const MOST_STALE_RUNS: u32 = 24;
const MOST_LEGS: u32 = 256;

pub struct Recon {
    /// With every access found so far.
    txn: Txn,
    stale_runs: u32,
    legs: u32,
    /// The leg that is under way.
    pub leg: Option<Leg>,
}

#[derive(Clone, Copy)]
pub struct Leg {
    /// Random in its high half, and the request's slot in its low half.
    pub name: u64,
    pub started: Time,
}

impl Recon {
    pub fn new(submission: &Submission) -> Recon {
        Recon { txn: submission.txn(), stale_runs: 0, legs: 0, leg: None }
    }

    /// Sends a scout out. `request` is how the gateway will know it again.
    pub fn start(&mut self, request: u32, context: &mut Context) {
        let Op::Call { module, procedure, args, .. } = self.txn.op.clone() else {
            unreachable!("only calls discover")
        };
        let scout =
            Scout { leg: 0, module, procedure, args, known: Vec::new(), touched: Vec::new() };
        // Any partition can make the first run, and one that the call needs anyway is up.
        let partition = self.txn.footprint.partitions(context.topology)[0];
        self.send(request, scout, partition, context);
    }

    /// Sends a scout that has come back on its way, or ends the trip and returns true.
    pub fn arrived(&mut self, request: u32, scout: Scout, context: &mut Context) -> bool {
        let next = scout.missing().next().map(|access| context.topology.partition_of(&access.key));
        match next.filter(|_| self.legs < MOST_LEGS) {
            Some(partition) => self.send(request, scout, partition, context),
            None => self.declare(scout.touched),
        }
        self.leg.is_none()
    }

    /// Notes a stale run, and returns whether to try again.
    pub fn went_stale(&mut self, wanted: Vec<Access>) -> bool {
        self.declare(wanted);
        self.stale_runs += 1;
        self.stale_runs < MOST_STALE_RUNS
    }

    /// Ends the trip, with these added to what is declared.
    fn declare(&mut self, mut accesses: Vec<Access>) {
        accesses.extend_from_slice(&self.txn.footprint.accesses);
        Access::normalize(&mut accesses);
        if accesses.len() <= limits::KEYS {
            self.txn.footprint.accesses = accesses;
        }
        self.leg = None;
    }

    /// The caller's submission, with all that has been declared since.
    pub fn resubmit(&self, old: &Submission, context: &Context) -> Submission {
        Submission::new(&self.txn, context.topology, old.wait, old.timeout, old.caller)
    }

    /// All three replicas are asked and the first to answer is used, as for everything else.
    fn send(
        &mut self,
        request: u32,
        mut scout: Scout,
        partition: PartitionId,
        context: &mut Context,
    ) {
        scout.leg = u64::from(context.random.u32(..)) << 32 | u64::from(request);
        self.leg = Some(Leg { name: scout.leg, started: context.now });
        self.legs += 1;
        context.counters.count(Event::ScoutLeg);
        for via in Zone::ALL {
            let (from, to) = (context.me, NodeId::Replica(partition, via));
            context.send(
                from,
                Message::Relay { from, to, via, body: Box::new(Relayed::Scout(scout.clone())) },
            );
        }
    }
}
