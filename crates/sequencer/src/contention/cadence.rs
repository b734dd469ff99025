//! Lets bridges into the log in beats, so that each finds its keys back from the one before.
//!
//! A bridge makes a contended key travel. If bridges came in every epoch, the key would be asked to
//! leave again before it was back, and its queue would grow. Bridges that share an epoch form a
//! bundle and share the trip, so it is enough to make their epochs rare.
//!
//! Gateways cannot agree on an epoch. So they all send the bridges of one family of sets to the same
//! lane, whose leader appends them together. The gateways report when those have run, and how long
//! that took once they were ordered. The leader spaces the beats by that time, so that one is
//! being ordered while the one before runs. A few bridges that share no tag do not wait at all.
//!
//! When a partition stops, the running beats do not finish, and bridges pile up here. They were admitted before
//! anyone knew of the outage. In the log, those that name the partition or a stuck key would lock their other keys,
//! and the rest would pass the wait on to every busy key of the market. So they are *handed back* to their
//! gateways, which admit again only those that can run.
//!
//! Invariant: however wrong that time is, a backlog holds only [`MAX_RUNNING_BEATS`], or those few bridges.
//!
//! Held batches are lost with their leader, like those that wait for its tick, and are sent again.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Event, LogTime, Time,
    log::{Batch, BatchId, EARLY_ROUND, MAIN_ROUND, ROUNDS},
    message::{Cadence, Order},
};

use crate::{
    context::Context,
    summary::{Name, Summary},
};

const MAX_RUNNING_BEATS: usize = 2;
/// Bridges are few if they name up to this many tags and request ids in all.
const FEW_NAMES: usize = 24;

#[derive(Default)]
pub struct Cadences(BTreeMap<Cadence, Beats>);

#[derive(Default)]
struct Beats {
    held: Vec<Batch>,
    /// Oldest first.
    running: Vec<Beat>,
    /// How long the last few took to run. The least counts, since a slow machine delays some by chance.
    took: [Option<Duration>; 4],
}

struct Beat {
    appended: Time,
    /// Those that are not known to have run.
    batches: Vec<BatchId>,
    /// The longest that any of the others took.
    took: Duration,
    /// Cut short if they are more than a few.
    names: Vec<Name>,
}

impl Cadences {
    pub fn hold(&mut self, cadence: Cadence, batch: Batch) {
        self.0.entry(cadence).or_default().held.push(batch);
    }

    pub fn hear_ran(&mut self, batch: BatchId, took: Duration) {
        for beats in self.0.values_mut() {
            let Some(at) = beats.running.iter().position(|it| it.batches.contains(&batch)) else {
                continue;
            };
            let beat = &mut beats.running[at];
            beat.batches.retain(|&id| id != batch);
            beat.took = beat.took.max(took);
            if beat.batches.is_empty() {
                beats.took.rotate_right(1);
                beats.took[0] = Some(beats.running.remove(at).took);
            }
        }
    }

    pub fn is_holding(&self) -> bool {
        self.0.values().any(|beats| !beats.held.is_empty())
    }

    /// The batches to append in this tick.
    pub fn take_due(&mut self, context: &mut Context) -> Vec<Batch> {
        let (now, mut due) = (context.now, Vec::new());
        self.0.retain(|_, beats| {
            // A beat's gateway, or one of its partitions, may be down.
            let running = beats.running.len();
            beats
                .running
                .retain(|it| now - it.appended < context.tuning.contention.max_cadence_wait);
            let has_met_outage = beats.running.len() < running && !context.unavailable.is_empty();
            if has_met_outage {
                for batch in beats.held.drain(..) {
                    context.send(batch.id.origin, Order::HandedBack(batch.id));
                }
            }
            if !beats.held.is_empty() {
                let next = Beat::of(&beats.held, now);
                if beats.has_room_for(&next) {
                    beats.running.push(next);
                    due.append(&mut beats.held);
                } else {
                    context.counters.count(Event::CadenceWaited);
                }
            }
            !beats.running.is_empty()
        });
        due
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Batch> {
        std::mem::take(&mut self.0).into_values().flat_map(|beats| beats.held)
    }
}

impl Beats {
    fn has_room_for(&self, next: &Beat) -> bool {
        let Some(last) = self.running.last() else { return true };
        let gap = next.appended - last.appended;
        // The keys have yet to go home when a beat has run, and are needed there too.
        let is_spaced = self.took.iter().flatten().any(|&took| took * 3 / 2 <= gap);
        let are_few = || {
            let mut names =
                Vec::from_iter(self.running.iter().chain([next]).flat_map(|it| &it.names));
            names.sort_unstable_by_key(|name| name.0);
            names.len() <= FEW_NAMES && names.windows(2).all(|pair| pair[0] != pair[1])
        };
        (is_spaced && self.running.len() < MAX_RUNNING_BEATS) || are_few()
    }
}

impl Beat {
    fn of(batches: &[Batch], now: Time) -> Beat {
        let rounds = batches.iter().flat_map(|batch| (0..ROUNDS).map(move |round| (batch, round)));
        let summaries = rounds.flat_map(|(batch, round)| Summary::each(batch, round));
        let names = summaries.flat_map(|it| it.mentions()).map(|it| it.name());
        Beat {
            appended: now,
            batches: batches.iter().map(|batch| batch.id).collect(),
            took: Duration::ZERO,
            names: names.take(FEW_NAMES + 1).collect(),
        }
    }
}

/// A smaller beat may be late by chance.
const MIN_TELLING_BEAT: u32 = 256;

/// Finds out from the log whether beats carry many of the crossings, and have to wait for a backlog.
#[derive(Default)]
pub struct SlowBeats {
    /// The next beat has to wait until the first of these has run.
    last_beats: [LogTime; MAX_RUNNING_BEATS],
    now: LogTime,
    recent_until: LogTime,
    large_until: LogTime,
}

impl SlowBeats {
    pub fn observe(&mut self, now: LogTime, batches: &[Batch], max_wait: Duration) {
        let count = |round: usize| batches.iter().map(|it| it.counts()[round]).sum::<u32>();
        let (early, main) = (count(EARLY_ROUND), count(MAIN_ROUND));
        self.now = now;
        if early > MIN_TELLING_BEAT {
            self.large_until = now + 4 * max_wait;
        }
        if early > (2 * main).max(MIN_TELLING_BEAT) {
            if now > std::mem::replace(&mut self.last_beats[0], now) + max_wait / 3 {
                self.recent_until = now + 4 * max_wait;
            }
            self.last_beats.rotate_left(1);
        }
    }

    #[inline]
    pub fn are_recent(&self) -> bool {
        self.now < self.recent_until
    }

    /// Whether a recent beat has been large enough to be slow.
    pub fn are_large(&self) -> bool {
        self.now < self.large_until
    }
}
