//! Reconnaissance: finding the keys of a call that learns them only from the data.
//!
//! A transaction must declare its keys before it is ordered. So a *reconnaissance query* first runs
//! the procedure on replicas, outside the order, hopping to each partition whose rows it needs. The
//! call is then submitted with the keys that the query touched.
//!
//! The data may change in between, but only the set of keys has to hold. If the real run wants
//! another key, it is *stale* and changes nothing. A stale run is also the freshest possible
//! reconnaissance, so the call is submitted again at once with all the keys seen so far.
//!
//! A query is admitted like other work, and carries an allowance. If it would be too expensive,
//! cannot be admitted at once or takes too long, the call is submitted without it and stale runs
//! find the keys.
//!
//! Invariant: a query affects only how soon a call succeeds, and never its outcome.

use lockstep_model::{
    Allowance, Event, NodeId, PartitionId, Time, Zone, limits,
    message::{Message, ReconQuery, Relayed},
    txn::{Access, Op},
};

use super::Submission;
use crate::context::Context;

#[derive(Default)]
pub struct Recon {
    /// The accesses that have been found, and that the submission does not declare yet.
    found: Vec<Access>,
    stale_runs: u32,
    hops: u32,
    /// The hop that is under way.
    pub hop: Option<Hop>,
}

#[derive(Clone, Copy)]
pub struct Hop {
    /// Random in its high half, and the request's slot in its low half.
    pub name: u64,
    pub started: Time,
}

impl Recon {
    /// Sends a reconnaissance query out. `request` is how the gateway will know it again.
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
        let recon_query = ReconQuery { hop: 0, allowance, module, procedure, args, known, touched };
        // Any partition can make the first run, and one that the call needs anyway is up.
        self.send(request, recon_query, submission.partitions[0], context);
    }

    /// Sends a reconnaissance query that has come back on its way, or ends the trip and returns
    /// true.
    pub fn arrived(
        &mut self,
        request: u32,
        recon_query: ReconQuery,
        context: &mut Context,
    ) -> bool {
        let next =
            recon_query.missing().next().map(|access| context.topology.partition_of(&access.key));
        match next.filter(|_| self.hops < context.tuning.sequencer.gateway.max_recon_hops) {
            Some(partition) => self.send(request, recon_query, partition, context),
            None => self.declare(recon_query.touched),
        }
        self.hop.is_none()
    }

    /// Notes a stale run, and returns whether to try again.
    pub fn went_stale(&mut self, wanted: Vec<Access>, context: &Context) -> bool {
        self.declare(wanted);
        self.stale_runs += 1;
        self.stale_runs < context.tuning.sequencer.gateway.max_stale_runs
    }

    /// Ends the trip, with these added to what is declared.
    fn declare(&mut self, accesses: Vec<Access>) {
        self.found = accesses;
        self.hop = None;
    }

    /// The caller's submission, with all that has been found since.
    pub fn resubmit(&mut self, old: &Submission, context: &Context) -> Submission {
        let (mut txn, mut accesses) = (old.txn(), std::mem::take(&mut self.found));
        accesses.extend_from_slice(&txn.read_write_set.accesses);
        Access::normalize(&mut accesses);
        if accesses.len() <= limits::KEYS {
            txn.read_write_set.accesses = accesses;
        }
        Submission::new(&txn, context.topology, old.wait, old.timeout, old.caller)
    }

    /// All three replicas are asked and the first to answer is used, as for everything else.
    fn send(
        &mut self,
        request: u32,
        mut recon_query: ReconQuery,
        partition: PartitionId,
        context: &mut Context,
    ) {
        recon_query.hop = u64::from(context.random.u32(..)) << 32 | u64::from(request);
        self.hop = Some(Hop { name: recon_query.hop, started: context.now });
        self.hops += 1;
        context.counters.count(Event::ReconHop);
        for via in Zone::ALL {
            let (from, to) = (context.me, NodeId::Replica(partition, via));
            context.send(
                from,
                Message::Relay {
                    from,
                    to,
                    via,
                    body: Box::new(Relayed::ReconQuery(recon_query.clone())),
                },
            );
        }
    }
}
