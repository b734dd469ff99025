//! When an execution result counts.
//!
//! A bit can flip in a replica's memory where no checksum covers it, so a result counts once two of the host's
//! replicas have sent it. The slowest of the three therefore delays nobody.
//!
//! A partition also serves with one replica, and a dead sibling looks like a late one. So a result that nobody
//! has confirmed or contradicted in time counts too. Its replica is then *alone*, and is believed at once, until a
//! sibling keeps up with it again. No replica is alone just after its partition's results have differed.
//!
//! Invariant: a result that a sibling has contradicted counts only once another has confirmed it.

use std::{collections::BTreeMap, num::NonZeroU64, time::Duration};

use lockstep_model::{Allowance, PartitionId, Time, Zone, message::Pace};
use smallvec::SmallVec;

use super::health::Health;
use crate::context::Context;

/// A larger result is not kept while it awaits a second. If none comes, its request is sent again.
pub const MAX_KEPT_BYTES: usize = 512;

pub type Replica = (PartitionId, Zone);

/// The results of one copy of a request.
#[derive(Default)]
pub struct Votes {
    /// Their fingerprints, by zone.
    cast: [Option<NonZeroU64>; 3],
    pub first_at: Time,
    /// The first, until a result counts or another differs.
    pub unconfirmed: Option<Box<Unconfirmed>>,
    /// The fingerprint of the one that counts.
    pub counted: Option<u64>,
}

pub struct Unconfirmed {
    pub from: Replica,
    pub pace: Pace,
    pub cost: Allowance,
    pub exec_result: Option<SmallVec<[u8; 32]>>,
}

/// How a result compares with those of the other replicas.
#[derive(Clone, Copy, PartialEq)]
pub enum Vote {
    First,
    Repeats,
    Confirms,
    Contradicts,
}

impl Votes {
    #[inline]
    pub fn cast(&mut self, zone: Zone, fingerprint: u64, now: Time) -> Vote {
        let vote = Some(NonZeroU64::MIN | fingerprint);
        let earlier = std::mem::replace(&mut self.cast[zone.index()], vote);
        let equal = self.cast.iter().filter(|&&it| it == vote).count();
        match (equal, self.cast.iter().flatten().count()) {
            _ if earlier == vote => Vote::Repeats,
            (2.., _) => Vote::Confirms,
            (_, 1) if earlier.is_none() => {
                self.first_at = now;
                Vote::First
            }
            _ => Vote::Contradicts,
        }
    }
}

/// Which replicas are believed without a second.
#[derive(Default)]
pub struct Trust {
    /// With the time at which each was last waited for in vain.
    alone: BTreeMap<Replica, Time>,
    differed_at: BTreeMap<PartitionId, Time>,
}

impl Trust {
    #[inline]
    pub fn is_alone(&self, replica: Replica, health: &Health, context: &Context) -> bool {
        self.alone.get(&replica).is_some_and(|&since| {
            context.now - since < memory(context) || !health.has_two_working(replica.0)
        })
    }

    /// Whether a result that came at `first_at` has awaited a second for long enough.
    pub fn gives_up(
        &mut self,
        replica @ (partition, _): Replica,
        first_at: Time,
        health: &Health,
        context: &Context,
    ) -> bool {
        let is_recent = |&at: &Time| context.now - at < memory(context);
        let gives_up = context.now - first_at >= patience(partition, health, context)
            && !self.differed_at.get(&partition).is_some_and(is_recent);
        if gives_up {
            self.alone.insert(replica, context.now);
        }
        gives_up || self.is_alone(replica, health, context)
    }

    #[inline]
    pub fn note_confirmed(
        &mut self,
        partition: PartitionId,
        first_at: Time,
        health: &Health,
        context: &Context,
    ) {
        if self.alone.keys().any(|it| it.0 == partition)
            && context.now - first_at < patience(partition, health, context)
        {
            self.alone.retain(|it, _| it.0 != partition);
        }
    }

    pub fn note_difference(&mut self, partition: PartitionId, now: Time) {
        self.alone.retain(|it, _| it.0 != partition);
        self.differed_at.insert(partition, now);
    }
}

/// How long a result awaits a second. That ends before its batch would be written off.
fn patience(partition: PartitionId, health: &Health, context: &Context) -> Duration {
    let tuning = &context.tuning.sequencer;
    let longest = tuning.gateway.result_timeout * 3 / 5;
    match health.has_two_working(partition) {
        true => longest,
        false => longest.min(tuning.dispatch.unavailable_after),
    }
}

/// How long a difference is held against a partition, or lateness against replicas that seem to work.
fn memory(context: &Context) -> Duration {
    context.tuning.sequencer.gateway.result_timeout * 6
}

#[test]
fn only_another_replica_confirms_a_result() {
    let mut votes = Votes::default();
    let cast = [(0, 10), (0, 10), (1, 20), (0, 10), (2, 20)]
        .map(|(zone, result)| votes.cast(Zone(zone), result, Time::default()));
    use Vote::*;
    assert!(cast == [First, Repeats, Contradicts, Repeats, Confirms]);
}
