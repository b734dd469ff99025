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
//! Each hop is charged at its partition's gate, and carries an allowance. If it runs out of that, it
//! is admitted again with more, and goes on from where it was. If it would be too expensive, cannot be
//! admitted at once or takes too long, the call is submitted with the keys found so far and stale
//! runs find the rest. A query that was not admitted is offered again after each stale run.
//!
//! Most buyers who race for a listing end without it, and need no key beyond those that they declared.
//! A query costs more than a run, and would be out of date for the winner. So a procedure gets no query
//! unless most of its calls commit with keys that were found, or until two runs of a call have each found more.
//! A stale run is no reason for a query: delay makes runs stale, and queries add to the delay.
//!
//! A query carries the rows that it has read to three replicas at each hop, so the first one stops
//! at a large value. Only if the call then goes stale does a second query carry such values.
//!
//! A stale run that gets further than every run before it may just be finding the next key. Any other has been
//! *undone* by a write. Calls that undo each other go on in [cohorts](super::cohorts), and one that is undone time after
//! time is refused in the end. Each run is admitted and charged like a new request, and none is sent after the call's deadline.
//!
//! What has been found is partly guessed. If the call turns out too large with it, or would be refused for a
//! partition that is down or full, all of it is dropped, and a [`Search`] finds the keys that the call really needs.
//!
//! Invariant: a query affects only how soon a call succeeds, and never its outcome.

use lockstep_model::{
    Allowance, Event, LogTime, NodeId, PartitionId, Time, Wanted, Zone,
    discovery::{Discovery, Tracing},
    message::{Message, ReconCall, ReconQuery, Relayed, Trip},
    txn::{Access, Op, ReadWriteSet},
};

use super::{
    Submission,
    cohorts::Membership,
    exec_results::LEVELS_PER_RAISE,
    health::Health,
    rehearsals::{Rehearsals, RolledRuns},
    search::{Search, fits},
};
use crate::context::Context;

#[derive(Default)]
pub struct Recon {
    /// The accesses that have been found, and that the submission does not declare yet.
    found: Vec<Access>,
    /// The caller's own accesses, once the submission has others too.
    declared: Option<Vec<Access>>,
    /// Whether the caller's own accesses are only guesses.
    is_concealed: bool,
    /// Whether `found` is all that a query says the call needs, and is to replace the earlier guesses.
    replaces_guesses: bool,
    /// Whether a query has found all its keys since its last run.
    was_complete: bool,
    /// Set from when it leaves in a cohort, until that copy has run or is throttled.
    pub cohort: Option<Membership>,
    /// Whether the guesses must go, and no search has begun.
    needs_search: bool,
    search: Option<Search>,
    /// The partitions on which nothing is guessed.
    avoided: Vec<PartitionId>,
    /// The greatest [`Wanted::depth`] so far, and the stale runs that did not pass it.
    depth: Option<u32>,
    stale_runs: u32,
    /// A query that has run out of its allowance, for the next to go on from.
    ran_out: Option<ReconQuery>,
    hops: u32,
    /// Whether a query has stopped at a large value, so that the next must carry it.
    met_large_value: bool,
    /// Whether a query has been admitted, and another would find nothing more.
    pub has_had_query: bool,
    /// Whether the call is expected to need no query.
    pub is_optimistic: bool,
    /// Whether the submission has come to declare more than its caller did.
    pub has_found_keys: bool,
    /// Whether it is [traced for its rolls](super::rehearsals), and no run that rolled has given its trace yet.
    pub rehearses: bool,
    pub rolled_runs: RolledRuns,
    /// Whether its search is that of a rehearsal which has yet to run, and so takes what a query finds.
    takes_guesses: bool,
    /// See [`Discovery::Rolled`].
    pub horizon_of_rolls: Option<LogTime>,
    /// The hop that is under way.
    pub hop: Option<Hop>,
}

#[derive(Clone, Copy)]
pub struct Hop {
    /// Random in its high half, and the request's slot in its low half.
    pub name: u64,
    pub started: Time,
}

/// What follows a hop.
pub enum Next {
    Hop(ReconQuery, PartitionId),
    /// The query must be admitted again, for this allowance.
    Raise(Allowance),
    Submit,
}

impl Recon {
    /// `None` if the submission cannot go stale.
    #[inline]
    pub fn of(submission: &Submission) -> Option<Box<Recon>> {
        if !submission.has_guesses() {
            return submission.discovers.then(Box::default);
        }
        let (declared, search) = (Some(Vec::new()), Search::of(submission.txn()));
        Some(Box::new(Recon { declared, search, is_concealed: true, ..Recon::default() }))
    }

    /// Has its runs traced, from the first on.
    pub fn rehearse(&mut self, submission: &Submission) {
        self.search = Some(Search::rehearsal(&submission.txn()));
        (self.rehearses, self.takes_guesses) = (true, true);
    }

    /// The query to begin with, and the partition for its first hop.
    pub fn query(
        &mut self,
        submission: &Submission,
        allowance: Allowance,
        context: &Context,
    ) -> (ReconQuery, PartitionId) {
        let recon_query = match self.ran_out.take() {
            Some(recon_query) => {
                ReconQuery { allowance, room: allowance, ran_out: false, ..recon_query }
            }
            None => ReconQuery {
                tenant: submission.caller.tenant,
                allowance,
                room: allowance,
                calls: vec![ReconCall { touched: Vec::new(), ..call_of(submission) }],
                wall_ms: context.wall.steady_ms,
                trip: if self.met_large_value {
                    Trip::WithAnyValues
                } else {
                    Trip::WithSmallValues
                },
                ..ReconQuery::default()
            },
        };
        // Any partition can make the first run, and one that the call needs anyway is up.
        let needed = submission.partitions.iter().find(|&&it| !submission.does_without(it));
        let partition = next_partition(&recon_query, context)
            .unwrap_or(*needed.expect("the partition of its record is needed"));
        (recon_query, partition)
    }

    /// Takes a reconnaissance query that has come back.
    pub fn arrived(&mut self, recon_query: ReconQuery, context: &Context) -> Next {
        // These are declared even if a later hop is lost.
        self.found.clone_from(&recon_query.calls[0].touched);
        (self.hop, self.was_complete) = (None, recon_query.trip == Trip::EndedComplete);
        if recon_query.trip == Trip::EndedAtLargeValue {
            (self.met_large_value, self.has_had_query) = (true, false);
            return Next::Submit;
        }
        if recon_query.trip == Trip::EndedComplete
            || self.hops >= context.tuning.sequencer.gateway.max_recon_hops
        {
            return Next::Submit;
        }
        match (recon_query.ran_out, next_partition(&recon_query, context)) {
            (true, _) if recon_query.allowance < ReconQuery::MAX_ALLOWANCE => {
                let raised = recon_query.allowance.raised_by(LEVELS_PER_RAISE);
                (self.ran_out, self.has_had_query) = (Some(recon_query), false);
                Next::Raise(raised.min(ReconQuery::MAX_ALLOWANCE))
            }
            (false, Some(partition)) => Next::Hop(recon_query, partition),
            _ => Next::Submit,
        }
    }

    /// What the last hop touched.
    pub fn found(&self) -> &[Access] {
        &self.found
    }

    /// Takes what its cohort's query has found.
    pub fn take_forecast(&mut self, call: ReconCall) {
        self.was_complete = call.cost.is_some();
        self.replaces_guesses = self.was_complete && !self.is_concealed;
        (self.found, self.has_had_query) = (call.touched, true);
    }

    /// A search would get its dropped guesses back. And the time that a call takes must not depend on
    /// whether its [roll](super::rehearsals) leads to a contended tag.
    pub fn may_join_cohort(&self) -> bool {
        self.search.is_none() && !self.needs_search && self.rolled_runs.all == 0
    }

    /// Whether it has not yet been undone too often.
    pub fn may_run_again(&self, context: &Context) -> bool {
        self.stale_runs < context.tuning.sequencer.gateway.max_stale_runs
    }

    /// Notes a stale run, and returns whether it was undone.
    pub fn went_stale(&mut self, wanted: Wanted, health: &Health, context: &Context) -> bool {
        let gets_further = wanted.is_too_large || Some(wanted.depth) > self.depth;
        let is_undone =
            !gets_further || (std::mem::take(&mut self.was_complete) && !wanted.is_too_large);
        self.rolled_runs.for_keys += u32::from(gets_further && self.rolled_runs.all > 0);
        // Each run that is too large halves the guesses, so there are few of those in a row.
        if !wanted.is_too_large {
            self.is_optimistic &= self.depth.is_none() || !gets_further;
            self.stale_runs += u32::from(!gets_further);
            self.depth = self.depth.max(Some(wanted.depth));
        }
        self.has_found_keys |= std::mem::take(&mut self.takes_guesses);
        match &mut self.search {
            Some(search) => {
                search.learn(wanted, &self.avoided, health, context);
                if self.stale_runs > 0 {
                    search.use_spare();
                }
            }
            None => (self.found, self.needs_search) = (wanted.accesses, wanted.is_too_large),
        }
        is_undone
    }

    /// Gives up the guesses, and makes none on this partition. Returns false if the call is known to need it.
    pub fn avoid(&mut self, partition: PartitionId) -> bool {
        if !self.has_found_keys || self.avoided.contains(&partition) {
            return false;
        }
        self.avoided.push(partition);
        self.search.iter_mut().for_each(Search::drop_guesses);
        (self.needs_search, self.depth, self.takes_guesses) = (true, None, false);
        true
    }

    /// Whether a run has gone stale without getting further than those before it.
    pub fn has_seen_change(&self) -> bool {
        self.stale_runs > 0
    }

    /// What it keeps from one run to the next, beside the submission.
    pub fn bytes(&self) -> usize {
        let traced = self.search.iter().flat_map(Search::keys);
        let kept = self.declared.iter().flatten().map(|access| &access.key).chain(traced);
        kept.map(|key| size_of::<Access>() + key.len()).sum()
    }

    /// A query would bring back the guesses that the search has dropped.
    pub fn is_searching(&self) -> bool {
        self.search.is_some() && !self.takes_guesses
    }

    /// Ends any query, and gives the caller's submission with all that has been found since.
    pub fn resubmit(
        &mut self,
        old: &Submission,
        rehearsals: &Rehearsals,
        context: &Context,
    ) -> Submission {
        (self.hop, self.ran_out) = (None, None);
        let (mut txn, mut accesses) = (old.txn(), std::mem::take(&mut self.found));
        if let Some(search) = self.search.as_mut().filter(|_| self.takes_guesses) {
            search.guess(&accesses);
        }
        let replaces_guesses = std::mem::take(&mut self.replaces_guesses);
        let kept = self.declared.as_ref().filter(|_| replaces_guesses);
        accesses.extend_from_slice(kept.unwrap_or(&txn.read_write_set.accesses));
        Access::normalize(&mut accesses);
        let needs_search = std::mem::take(&mut self.needs_search) || !fits(&accesses);
        txn.discovery = txn.discovery.of_keys().clone();
        let prefixes = match &txn.discovery {
            Discovery::Guessed(prefixes) => prefixes.clone(),
            _ => Vec::new(),
        };
        if accesses != txn.read_write_set.accesses {
            let before = std::mem::replace(&mut txn.read_write_set.accesses, accesses);
            self.declared.get_or_insert(before);
            (txn.discovery, self.has_found_keys) = (Discovery::Guessed(prefixes.clone()), true);
        }
        if needs_search && self.search.is_none() {
            let declared =
                self.declared.take().expect("only guesses make a run stale for its size");
            let permitted = (!old.discovers).then(|| declared.clone());
            let mut tracing = Tracing { declared, permitted, prefixes, too_large: None };
            if self.rolled_runs.all > 0 {
                // Or a caller could leave no room for the keys of the rolls that it dislikes.
                tracing.take_declared_for_guesses();
            }
            (self.search, self.depth) = (Some(Search::new(tracing)), None);
        }
        if let Some(search) = &self.search {
            search.declare(&mut txn);
        }
        if self.rolled_runs.all > 0 {
            txn.discovery = Discovery::Rolled {
                horizon: self.horizon_of_rolls,
                may_take_effect: rehearsals.suffice(old, self.rolled_runs, context.now),
                keys: Box::new(txn.discovery),
            };
        }
        if self.rehearses {
            txn.discovery = Discovery::Rehearsed(Box::new(txn.discovery));
        }
        Submission::new(&txn, &context.placement, old.wait, old.timeout, old.caller)
    }

    /// `request` is how the gateway will know the query again.
    pub fn send(
        &mut self,
        request: u32,
        recon_query: ReconQuery,
        partition: PartitionId,
        context: &mut Context,
    ) {
        let name = send_hop(request, recon_query, partition, context);
        self.hop = Some(Hop { name, started: context.now });
        (self.hops, self.has_had_query) = (self.hops + 1, true);
    }
}

/// Gives the hop's name, which is random in its high half. All three replicas are asked and the first to answer
/// is used, as for everything else.
pub fn send_hop(
    low_half: u32,
    mut recon_query: ReconQuery,
    partition: PartitionId,
    context: &mut Context,
) -> u64 {
    recon_query.hop = u64::from(context.random.u32(..)) << 32 | u64::from(low_half);
    context.counters.count(Event::ReconHop);
    for via in Zone::ALL {
        let (from, to) = (context.me, NodeId::Replica(partition, via));
        let body = Box::new(Relayed::ReconQuery(recon_query.clone()));
        context.send(from, Message::Relay { from, to, via, body });
    }
    recon_query.hop
}

/// With the accesses that the submission has so far as a guess at what it will touch.
pub fn call_of(submission: &Submission) -> ReconCall {
    let txn = submission.txn();
    let Op::Call { module, procedure, args, .. } = txn.op else {
        unreachable!("only calls discover")
    };
    let ReadWriteSet { request, accesses, .. } = txn.read_write_set;
    ReconCall { module, procedure, args, request, touched: accesses, cost: None }
}

/// Of a query's arguments and all that it has found so far, up to its room.
pub fn carried_bytes(ReconQuery { room, calls, known, .. }: &ReconQuery) -> usize {
    let touched = calls.iter().flat_map(|call| &call.touched);
    let keys = known.iter().map(|(access, _)| access).chain(touched).map(|access| &access.key);
    let rows = known.iter().flat_map(|(_, rows)| rows).flat_map(|(key, value)| [key, value]);
    let args = calls.iter().flat_map(|call| &call.args);
    keys.chain(rows).chain(args).map(|it| it.len()).sum::<usize>().min(room.bytes())
}

fn next_partition(recon_query: &ReconQuery, context: &Context) -> Option<PartitionId> {
    recon_query.missing.first().map(|access| context.placement.partition_of(&access.key))
}
