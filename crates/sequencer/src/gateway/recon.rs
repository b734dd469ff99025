//! Reconnaissance, then validate: for a call whose keys are known only from data.
//!
//! A scout runs the procedure on replicas, outside the order, and the call is then submitted with
//! the keys that it touched. Only the *set of keys* is validated: if the real run wants another, it
//! is stale and changes nothing. It is also the freshest of scouts, so the call goes straight round
//! again with all the keys seen so far.
//!
//! A scout is admitted like other work, and carries an allowance. A call that is too expensive to
//! scout for, or that cannot be admitted at once, is submitted without, and stale runs find its keys.

use lockstep_model::{
    Allowance, Event, NodeId, PartitionId, Time, Zone, limits,
    message::{Message, Relayed, Scout},
    txn::{Access, Op},
};

use super::Submission;
use crate::context::Context;

const MOST_STALE_RUNS: u32 = 24;
const MOST_LEGS: u32 = 256;

#[derive(Default)]
pub struct Recon {
    /// The accesses that have been found, and that the submission does not declare yet.
    found: Vec<Access>,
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
    /// Sends a scout out. `request` is how the gateway will know it again.
    pub fn start(
        &mut self,
        request: u32,
        submission: &Submission,
        allowance: Allowance,
        context: &mut Context,
    ) {
        let Op::Call { module, procedure, args, .. } = submission.txn().op else {
            unreachable!("only calls discover")
        };
        let (known, touched) = (Vec::new(), Vec::new());
        let scout = Scout { leg: 0, allowance, module, procedure, args, known, touched };
        // Any partition can make the first run, and one that the call needs anyway is up.
        self.send(request, scout, submission.partitions[0], context);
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
    fn declare(&mut self, accesses: Vec<Access>) {
        self.found = accesses;
        self.leg = None;
    }

    /// The caller's submission, with all that has been found since.
    pub fn resubmit(&mut self, old: &Submission, context: &Context) -> Submission {
        let (mut txn, mut accesses) = (old.txn(), std::mem::take(&mut self.found));
        accesses.extend_from_slice(&txn.footprint.accesses);
        Access::normalize(&mut accesses);
        if accesses.len() <= limits::KEYS {
            txn.footprint.accesses = accesses;
        }
        Submission::new(&txn, context.topology, old.wait, old.timeout, old.caller)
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
