//! Contention: keeping the keys that are wanted in epoch after epoch on one partition.
//!
//! A lent key must go home before it can go to another host, which takes six hops. If the key is
//! wanted somewhere else more often than that, its queue grows without end, however idle the
//! machines are. A key that stays with one host makes no such trip, because its loans are *renewed*
//! (`executor/src/exchange/renewals.rs`). The planner cannot arrange that, since it sees only one
//! epoch. So the gateways do.
//!
//! 1. Every sequencer assembles every cross-partition transaction, and notes the tags whose keys
//!    keep being written (`heat`). A tag that is written again within a few trips is *hot*.
//! 2. Hot tags that are mostly written together form a *contended set* (`sets`), and each set gets a
//!    host (`hosts`). A crowd is a set, and so is a drop with its bots. So is one busy wallet.
//! 3. A gateway gives a transaction that writes to a set the set's host as a *hint*, even if the
//!    transaction names just one partition. The planner follows the hints.
//! 4. A *bridge* is a transaction that writes to sets with different hosts, so some key has to
//!    travel. Bridges go in the epoch's early round, where they move only the keys that they name
//!    and not two whole bundles. They also keep to a [`cadence`], so that the next ones leave only
//!    when those keys can be back.
//!
//! That also covers a load that is too much for one core, such as a skew over all players. Its hot
//! tags stay in many small sets, each at its own home, and only the bridges between them wait.
//!
//! A *collector* is a tag that gets little but deposits, as a fee wallet does. It is in no set. A
//! transaction that reads it would turn its round's deposits into writes, and so goes early too.
//!
//! Invariant: nothing here affects an outcome. A wrong or stale hint costs time. Sequencers read the
//! same log and so mostly find the same sets, but they need not, and a restart forgets them all.

mod cadence;
mod heat;
mod hosts;
mod sets;

use std::time::Duration;

pub use cadence::Cadences;
use heat::Heat;
pub use heat::{LOCAL_SAMPLE_ONE_IN, MAX_OBSERVED_KEYS};
use lockstep_model::{
    Blob, Event, LogTime, PartitionId,
    log::{Batch, EARLY_ROUND, MAIN_ROUND},
    message::Cadence,
};
use smallvec::SmallVec;

use crate::context::Context;

/// A tag is hot if it is written once in this many trips. Chains of waits then begin to form.
const HOT_WITHIN_TRIPS: u32 = 8;
/// Fewer writes than this in the window may be chance.
const MIN_HOT_WRITES: u32 = 3;
/// Regrouping reads every sighting, so it comes early only for one new hot tag in this many.
const SIGHTINGS_PER_NEW_TAG: usize = 512;
/// The sets that an operator is shown.
const MAX_REPORTED: usize = 8;

pub struct Contention {
    heat: Heat,
    sets: Vec<ContendedSet>,
    has_collectors: bool,
    regrouped_at: LogTime,
    /// The tags that have become hot since then.
    new_tags: usize,
    /// Whether a trip may outlast an epoch. If not, bridges need no cadence.
    paces: bool,
}

/// For an operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ContendedSet {
    /// Cut short if it is long.
    pub busiest_tag: Blob,
    pub tags: u32,
    pub host: PartitionId,
    /// The transactions that write to it, and those among them that also write to another set.
    pub writes_per_second: u32,
    pub bridges_per_second: u32,
}

/// Where a hot tag's transactions are to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Seat {
    host: PartitionId,
    cadence: Cadence,
    /// When the host last changed.
    since: LogTime,
}

/// What a transaction does with one of its tags.
#[derive(Clone, Copy, Debug, Default)]
pub struct TagUse {
    pub fingerprint: u64,
    pub writes: bool,
    /// Whether its only writes are deposits.
    pub is_deposit: bool,
    pub has_prefix: bool,
}

/// How a transaction enters the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Local(PartitionId),
    Planned { round: usize, hint: Option<PartitionId>, cadence: Option<Cadence> },
}

impl Contention {
    pub fn new(context: &Context) -> Contention {
        Contention {
            heat: Heat::new(context.topology, context.tuning.contention),
            sets: Vec::new(),
            has_collectors: false,
            regrouped_at: LogTime::default(),
            new_tags: 0,
            paces: false,
        }
    }

    /// The busiest sets, busiest first.
    pub fn sets(&self) -> &[ContendedSet] {
        &self.sets
    }

    /// Takes in an epoch. Sets are formed only at the newest one, so that a replay stays cheap.
    pub fn observe(
        &mut self,
        time: LogTime,
        batches: &[Batch],
        is_newest: bool,
        is_down: impl Fn(PartitionId) -> bool,
        context: &mut Context,
    ) {
        let (tuning, tick) = (context.tuning.contention, context.tuning.path.tick);
        // A loan and its return make three hops each, and may wait for frames on their way.
        let trip = 3 * context.measured_round_trip + tick;
        let min_writes = tuning.window.div_duration_f32(HOT_WITHIN_TRIPS * trip) as u32;
        let min_writes = min_writes.max(MIN_HOT_WRITES);
        self.new_tags += self.heat.observe(time, batches, min_writes);
        self.paces = 10 * context.measured_round_trip > tick;

        let has_news = self.new_tags > self.heat.sighting_count() / SIGHTINGS_PER_NEW_TAG;
        let interval = if has_news { 2 * tick } else { tuning.regroup_interval };
        if is_newest && time >= self.regrouped_at + interval {
            (self.regrouped_at, self.new_tags) = (time, 0);
            self.regroup(time, min_writes, trip, is_down, context);
        }
    }

    fn regroup(
        &mut self,
        time: LogTime,
        min_writes: u32,
        trip: Duration,
        is_down: impl Fn(PartitionId) -> bool,
        context: &mut Context,
    ) {
        let mut sets = sets::find(&self.heat, min_writes, trip);
        // A hint takes about two trips to come back through the log.
        let settled = LogTime { millis: time.millis.saturating_sub(4 * trip.as_millis() as u64) };
        let moved = hosts::choose(&mut sets, &self.heat, settled, is_down);
        context.counters.add(Event::HostChanged, moved);
        self.heat.seat(&sets, time);
        self.has_collectors = self.heat.tags().any(|(_, tag)| tag.is_collector());
        self.sets = sets.iter().take(MAX_REPORTED).map(|set| set.report(&self.heat)).collect();
    }

    /// `only` is the transaction's partition, if it names just one.
    #[inline]
    pub fn route(
        &self,
        tags: &[TagUse],
        only: Option<PartitionId>,
        is_down: impl Fn(PartitionId) -> bool,
    ) -> Route {
        let unplanned =
            |round| only.map_or(Route::Planned { round, hint: None, cadence: None }, Route::Local);
        if self.sets.is_empty() && !self.has_collectors {
            return unplanned(MAIN_ROUND);
        }
        let (mut hot, mut reads_collector) = (SmallVec::<[_; 4]>::new(), false);
        for (used, tag) in tags.iter().filter_map(|it| Some((it, self.heat.find(it.fingerprint)?)))
        {
            reads_collector |= tag.is_collector() && !used.is_deposit;
            hot.extend(tag.seat.filter(|seat| !is_down(seat.host)).map(|seat| (used, tag, seat)));
        }
        let written = || hot.iter().filter(|(used, ..)| used.writes);
        // Reads of one partition wait at home for the key's return, and renewals look past them.
        let is_at_home = only.is_some_and(|only| written().all(|(.., seat)| seat.host == only));
        if hot.is_empty() || is_at_home {
            return unplanned(if reads_collector { EARLY_ROUND } else { MAIN_ROUND });
        }
        let hint = written().max_by_key(|(_, tag, _)| tag.writes).map(|(.., seat)| seat.host);
        let is_bridge = written().any(|(.., seat)| Some(seat.host) != hint);
        // No loan for a prefix or a deposit is renewed, so its keys travel like those of a bridge.
        let is_unrenewable = hot
            .iter()
            .any(|(used, tag, seat)| (used.has_prefix || used.is_deposit) && tag.home != seat.host);
        let reads_elsewhere = hot.iter().any(|(.., seat)| Some(seat.host) != hint);
        let is_apart = is_bridge || is_unrenewable || reads_elsewhere || reads_collector;
        let cadence = written().map(|(.., seat)| seat.cadence).min();
        Route::Planned {
            round: if is_apart { EARLY_ROUND } else { MAIN_ROUND },
            hint,
            cadence: cadence.filter(|_| self.paces && (is_bridge || is_unrenewable)),
        }
    }
}
