//! Holds a drop's claims until their lenders have [previewed](lockstep_model::message::preview) their rows.
//!
//! The claims of one batch form a *round*, which asks one replica of each lender, and the other two if that
//! is late. A claim goes on once its own lenders have answered or are known to be down. If neither happens
//! in time, it goes on without.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use lockstep_model::{
    Epoch, Event, NodeId, PartitionId, Time, Zone,
    codec::{self, Raw},
    message::{Class, Message, Relayed, preview::Lendable},
    txn::{AccessKind, Outline},
};

use super::{Gateway, Handle};
use crate::{
    contention::{self, MAX_NARROW_KEYS},
    context::Context,
};

#[derive(Default)]
pub struct Previews {
    rounds: VecDeque<Round>,
    /// The replica of each partition that last answered first, of all three.
    quickest: BTreeMap<PartitionId, Zone>,
    /// When each partition last answered.
    heard: BTreeMap<PartitionId, Time>,
    /// Those that have missed a round without being down, and have not answered since. No claim waits for them.
    out_of_reach: BTreeSet<PartitionId>,
    rounds_so_far: u64,
    /// When claims began to come to this gateway, and when the last did.
    claims: Option<(Time, Time)>,
    /// When a further round begins between two batches, so that its claims may still go in the second.
    pub extra_round: Option<Time>,
}

struct Round {
    ticket: u64,
    began: Time,
    has_asked_all: bool,
    /// What each partition has yet to answer.
    wanted: BTreeMap<PartitionId, Bytes>,
    held: Vec<Handle>,
}

/// One round in this many asks all replicas at once, to find the quickest.
const RACE_ONE_IN: u64 = 64;
/// A leader's replica may answer without so many of the gateway's newest epochs, so that they cost a calm drop no time.
const EPOCHS_ON_THEIR_WAY: u64 = 2;

impl Previews {
    pub fn is_empty(&self) -> bool {
        self.rounds.is_empty()
    }

    pub fn hear(&mut self, from: NodeId, ticket: u64, now: Time) {
        let NodeId::Replica(home, zone) = from else { return };
        self.out_of_reach.remove(&home);
        if let Some(round) = self.rounds.iter_mut().find(|it| it.ticket == ticket)
            && round.wanted.remove(&home).is_some()
        {
            self.heard.insert(home, now);
            self.quickest.extend(round.has_asked_all.then_some((home, zone)));
        }
    }
}

impl Round {
    /// `head_for` gives the epoch that a replica must admit first, if it is to be asked.
    fn ask(&self, head_for: impl Fn(PartitionId, Zone) -> Option<Epoch>, context: &mut Context) {
        for (&home, wanted) in &self.wanted {
            for via in Zone::ALL {
                let Some(head) = head_for(home, via) else { continue };
                let (from, to) = (context.me, NodeId::Replica(home, via));
                let body =
                    Relayed::WantPreview { ticket: self.ticket, head, wanted: wanted.clone() };
                context.send(from, Message::Relay { from, to, via, body: Box::new(body) });
            }
        }
    }
}

impl Gateway {
    /// Takes the claims out of `ready` and begins their round.
    pub(super) fn hold_claims(&mut self, head: Epoch, context: &mut Context) {
        // A held claim waits for the next tick. With very long epochs, its previews would be gone before it was ordered.
        let is_too_slow = 3 * context.tuning.path.tick > context.tuning.contention.max_preview_wait;
        if is_too_slow || self.contention.sets().is_empty() {
            return;
        }
        let (mut ready, mut wanted) = (std::mem::take(&mut self.ready), BTreeMap::new());
        let held = Vec::from_iter(
            ready.extract_if(.., |it| self.want_previews(*it, &mut wanted, context)),
        );
        self.ready = ready;
        if held.is_empty() {
            return;
        }
        // A gateway's first claims mostly come from callers who have given up on another, and must not wait again.
        let lately =
            self.previews.claims.filter(|it| context.now - it.1 < context.tuning.contention.window);
        let since = lately.map_or(context.now, |it| it.0);
        self.previews.claims = Some((since, context.now));
        if context.now - since < context.tuning.path.quiet_after {
            return self.ready.extend(held);
        }
        let Previews { rounds, quickest, rounds_so_far, .. } = &mut self.previews;
        let (ticket, has_asked_all) =
            (context.boot.wrapping_add(*rounds_so_far), rounds_so_far.is_multiple_of(RACE_ONE_IN));
        *rounds_so_far += 1;
        let wanted = wanted.into_iter().map(|(home, run)| (home, run.into())).collect();
        let round = Round { ticket, began: context.now, has_asked_all, wanted, held };
        // The quickest may have been active only for a hedge, and a trailing replica answers late.
        let leader_of =
            |lane| context.routes.first(lane, context.now, &context.tuning.sequencer.status);
        let (leaders, placement) = (
            Vec::from_iter(context.topology.all_lanes().map(leader_of)),
            context.placement.clone(),
        );
        round.ask(
            |home, zone| {
                if zone == leaders[placement.dispatcher_of(home).index()] {
                    return Some(head.back(EPOCHS_ON_THEIR_WAY));
                }
                (has_asked_all || quickest.get(&home).is_none_or(|&it| it == zone)).then_some(head)
            },
            context,
        );
        rounds.push_back(round);
    }

    /// Adds what the request's claims would borrow, and returns whether there was any.
    fn want_previews(
        &self,
        handle: Handle,
        wanted: &mut BTreeMap<PartitionId, Vec<u8>>,
        context: &mut Context,
    ) -> bool {
        let slot = handle.slot as usize;
        let request = self.requests.contains(handle).then(|| &self.requests[slot]);
        // A further copy has the previews of the first, and a cohort must keep its order.
        let charge =
            request.filter(|it| it.copies == 0 && it.cohort().is_none()).and_then(|it| it.charge);
        let route = charge.filter(|it| it.flow.class != Class::Heavy).map(|it| it.route);
        let Some(host) = route.filter(|it| it.cadence().is_none()).and_then(|it| it.hint()) else {
            return false;
        };
        let mut has_any = false;
        for (_, submission) in self.requests.submissions(slot) {
            if !self.contention.is_claim(&submission.tags) {
                continue;
            }
            let Outline { tenant, request, accesses, .. } =
                codec::decode(&submission.encoded).expect("it was encoded here");
            if accesses.len() > MAX_NARROW_KEYS {
                continue;
            }
            let placement = &context.placement;
            let keys = accesses
                .iter()
                .filter(|&&(_, prefix, kind)| !prefix && kind != AccessKind::Deposit);
            let keys =
                keys.map(|&(key, ..)| (placement.partition_of(key), Lendable::Key(Raw(key))));
            let record =
                request.map(|it| (placement.partition_of_slot(it.slot), Lendable::Record(it)));
            for (home, what) in keys.chain(record).filter(|&(home, _)| home != host) {
                codec::append(wanted.entry(home).or_default(), &(tenant, host, what));
                has_any = true;
            }
        }
        has_any
    }

    /// Puts the claims that need wait no longer at the front of `ready`.
    pub(super) fn release_claims(&mut self, head: Epoch, context: &mut Context) {
        let mut released = Vec::new();
        let (now, trip, heard) = (context.now, contention::trip(context), &self.previews.heard);
        let is_silent = |home: &PartitionId| heard.get(home).is_none_or(|&at| now - at > 2 * trip);
        for round in &mut self.previews.rounds {
            let waited = context.now - round.began;
            round.wanted.retain(|&home, _| !self.admission.is_down(home));
            // A busy replica is late too. Asking its siblings each time would triple the work.
            let is_late = waited > context.tuning.pull.row_sets.grace
                || (waited > trip && round.wanted.keys().any(is_silent));
            if waited > context.tuning.contention.max_preview_wait {
                self.previews.out_of_reach.extend(round.wanted.keys().filter(|it| is_silent(it)));
                context.counters.add(Event::PreviewMissed, std::mem::take(&mut round.wanted).len());
            } else if is_late && !round.has_asked_all {
                round.has_asked_all = true;
                round.ask(|_, _| Some(head), context);
            }
            released.extend(round.held.extract_if(.., |&mut handle| {
                let partitions =
                    || self.requests[handle.slot as usize].submission.partitions.iter();
                !self.requests.contains(handle)
                    || !partitions().any(|it| {
                        round.wanted.contains_key(it) && !self.previews.out_of_reach.contains(it)
                    })
            }));
        }
        self.previews.rounds.retain(|round| !round.wanted.is_empty());
        self.ready.splice(..0, released);
        let halfway = context.now + context.tuning.path.tick / 2;
        self.previews.extra_round = (!self.previews.is_empty()).then_some(halfway);
    }
}
