//! Tells the frontend which requests to refuse as soon as it reads them.
//!
//! # The problem
//!
//! A request that the gateway refuses has been decoded, hashed and handed over, which costs a sequencer
//! nearly half as much as a commit. It has also waited for the core, and in an overload that wait is long.
//!
//! # The idea
//!
//! Once many requests of a light flow have found a gate full, that flow is a *flood* there. After each
//! turn, the gateway says how many more of its requests the line has room for, and the frontend refuses the
//! rest. So there is no rate to estimate. The requests that were already on their way join the line, although
//! it is full, because it is too late to refuse them promptly. The flood ends when its line has been short for a while.
//!
//! The frontend cannot see a flow. It recognises a flood by token, procedure and partition, and a hot
//! flow by its keys too. So the requests that only travel with a flood reach the gateway.
//!
//! Invariant: nothing here admits a request, and one that the frontend refuses has no copy.

use std::time::Duration;

use lockstep_model::{
    IdKind, LogTime, PartitionId, Tenant, Time,
    message::{Class, Flow, GateId, Payer},
};
use smallvec::SmallVec;

use super::{Charge, Gateway, Refusal, Submission, ThrottleReason};
use crate::context::Context;

/// A flow is a flood once this many of its requests have found a line full.
const MIN_EXCESS: usize = 256;
/// The gateway itself refuses a flood's requests once their line is this many times too long.
pub(super) const MAX_ROOMS: u32 = 4;
/// The frontend compares each request with this many floods, and each of its keys with this many.
const MAX_FLOODS: usize = 64;
const MAX_KEYS: usize = 16;
/// If a younger id is sent twice, the answer to its first copy is probably still on the way.
const MIN_AGE_OF_REPEAT: Duration = Duration::from_secs(1);

/// Calls of one procedure that have filled their line at a gate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Flood {
    pub tenant: Tenant,
    /// See [`Submission::kind_of_call`](super::Submission::kind_of_call).
    pub kind: u8,
    pub gate: GateId,
    /// If there are any fingerprints, only the calls that write one of those keys belong to the flood.
    pub keys: SmallVec<[u64; 2]>,
    /// Whether it has only small requests that declare their keys and wait for their outcome.
    pub is_ordinary: bool,
    pub refusal: Refusal,
}

/// How many more of a flood's requests may go on to the gateway.
#[derive(Clone, Copy, Debug, Default)]
pub struct FloodRoom {
    pub in_line: u64,
    /// Beyond those, for requests that [may be repeats](Flood::may_be_repeat). They get a recall.
    pub for_recalls: u64,
}

/// A flow that has lately found a gate full.
pub struct FullLine {
    flood: Flood,
    flow: Flow,
    work_per_request: u64,
    /// How many requests have found it full.
    excess: usize,
    long_at: Time,
    /// The line's total of work passed when it was last reviewed, and when that was.
    passed: (u64, Time),
    /// The work that it has lately passed in the time that a flow may have waiting.
    served: u64,
}

impl Flood {
    /// Whether the caller of a request with such an id may be asking for an outcome that it has missed.
    #[inline]
    pub fn may_be_repeat(id: IdKind, log_time: LogTime) -> bool {
        match id {
            IdKind::Dated(date) => date + MIN_AGE_OF_REPEAT < log_time,
            IdKind::Chosen { .. } => true,
            IdKind::Anonymous => false,
        }
    }

    /// Whether it includes its tenant's call of this kind, which names these partitions and writes these keys.
    #[inline]
    pub fn includes(&self, kind: u8, partitions: &[PartitionId], written: &[u64]) -> bool {
        self.kind == kind
            && self.partition().is_none_or(|it| partitions.contains(&it))
            && (self.keys.is_empty() || self.keys.iter().any(|key| written.contains(key)))
    }

    /// The one behind its gate, unless that is the sequencer's.
    #[inline]
    pub fn partition(&self) -> Option<PartitionId> {
        let (GateId::Partition(partition) | GateId::Locks(partition)) = self.gate else {
            return None;
        };
        Some(partition)
    }
}

impl Submission {
    pub fn id_kind(&self) -> Option<IdKind> {
        self.id_kind
    }

    pub fn is_in(&self, flood: &Flood) -> bool {
        self.caller.tenant == flood.tenant
            && if flood.is_ordinary { self.is_ordinary() } else { !self.is_urgent }
            && flood.includes(self.kind, &self.partitions, &self.written)
    }
}

impl Gateway {
    /// Notes that the request in this slot, or its convoy, has no room at the gate. Returns whether
    /// it may join the line all the same, because the frontend will hold back its like.
    pub(super) fn note_full_line(
        &mut self,
        slot: usize,
        charge: &Charge,
        (gate, wait): (GateId, Duration),
        now: Time,
    ) -> bool {
        let (submission, flow) = (&self.requests[slot].submission, charge.flow);
        let key = flow.hot.and_then(|_| self.admission.hot_key(submission));
        // The frontend cannot tell which requests would be paced.
        if flow.class != Class::Light
            || matches!(gate, GateId::Beats(_))
            || flow.hot.is_some() != key.is_some()
            || !submission.is_ordinary()
        {
            return false;
        }
        // The frontend lets these through to a full line, so that they get a recall.
        let is_for_recall =
            submission.id_kind.is_some_and(|it| Flood::may_be_repeat(it, self.log_time))
                && self.room_to_recall(charge.payer()) > 0;
        let kind = submission.kind;
        let is_it = |it: &FullLine| (it.flow, it.flood.gate, it.flood.kind) == (flow, gate, kind);
        if self.full_lines.len() < MAX_FLOODS && !self.full_lines.iter().any(is_it) {
            let refusal = ThrottleReason::GateFull(gate, flow).refusal(wait);
            let flood = Flood {
                tenant: flow.tenant,
                kind,
                gate,
                keys: SmallVec::new(),
                is_ordinary: true,
                refusal,
            };
            self.full_lines.push(FullLine {
                flood,
                flow,
                work_per_request: 1,
                excess: 0,
                long_at: now,
                passed: (self.admission.lines.passed(gate, flow), now),
                served: 0,
            });
        }
        let Some(line) = self.full_lines.iter_mut().find(|it| is_it(it)) else { return false };
        let keys = &mut line.flood.keys;
        keys.extend(key.filter(|key| keys.len() < MAX_KEYS && !keys.contains(key)));
        self.admission.flooded_keys.extend(key.filter(|key| keys.contains(key)));
        line.work_per_request = charge.work_per_request(submission, gate).max(1).into();
        (line.excess, line.long_at) = (line.excess + usize::from(charge.count), now);
        !is_for_recall && key.is_none_or(|key| line.flood.keys.contains(&key))
    }

    /// Each flood, with the number of its requests that there is room for.
    pub fn floods<'a>(
        &'a self,
        context: &'a Context,
    ) -> impl Iterator<Item = (&'a Flood, FloodRoom)> + Clone {
        let sheds = !self.draining && !context.aftermath.lasts();
        let lines = self.full_lines.iter().filter(move |it| sheds && it.excess >= MIN_EXCESS);
        lines.map(|line| {
            let in_line = line.room(self, context).0.div_ceil(line.work_per_request);
            let for_recalls =
                self.room_to_recall(Payer { tenant: line.flow.tenant, heavy: false }) as u64;
            (&line.flood, FloodRoom { in_line, for_recalls })
        })
    }

    /// The frontend does not say of which floods its refusals were, so they count equally.
    pub fn note_early_refusals(&mut self, count: u64) {
        let lines = self.full_lines.iter().filter(|it| it.excess >= MIN_EXCESS);
        let floods = lines.clone().count() as u64;
        for line in lines {
            self.refused_work.add(
                line.flood.gate,
                line.flow,
                count * line.work_per_request / floods,
            );
        }
    }

    /// Call it a few times a second.
    pub(super) fn review_floods(&mut self, context: &Context) {
        let mut lines = std::mem::take(&mut self.full_lines);
        lines.retain_mut(|line| {
            line.measure(self.admission.lines.passed(line.flood.gate, line.flow), context);
            let (free, all) = line.room(self, context);
            line.long_at = if free < all / 2 { context.now } else { line.long_at };
            context.now - line.long_at < context.tuning.sequencer.admission.max_throttle_wait
        });
        self.admission.flooded_keys =
            lines.iter().flat_map(|it| it.flood.keys.iter().copied()).collect();
        self.full_lines = lines;
    }
}

impl FullLine {
    fn measure(&mut self, passed: u64, context: &Context) {
        let (before, then) = std::mem::replace(&mut self.passed, (passed, context.now));
        let room = context.tuning.sequencer.admission.room;
        let rooms = (context.now - then).div_duration_f32(room).max(1.0);
        self.served =
            (self.served / 4 * 3).max((passed.saturating_sub(before) as f32 / rooms) as u64);
    }

    /// The work that the flood may add to its line, and may have there in all. A line that moves more slowly than
    /// its gate's pace is kept shorter. None gets over three quarters, since more is on its way from the frontend.
    fn room(&self, gateway: &Gateway, context: &Context) -> (u64, u64) {
        let (used, all) = gateway.admission.room_in_line(self.flood.gate, self.flow, context);
        let all = self.served.clamp(all.div_ceil(4), all - all / 4);
        (all.saturating_sub(used), all)
    }
}
