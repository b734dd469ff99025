//! Lets bridges into the log in beats, each once the one before has run.
//!
//! A bridge makes a contended key travel. If bridges came in every epoch, the key would be asked to
//! leave again before it was back, and its queue would grow. Bridges that share an epoch form a
//! bundle and share the trip, so it is enough to make their epochs rare.
//!
//! Gateways cannot agree on an epoch. So they all send the bridges of one family of sets to the same
//! lane, whose leader appends them together. It appends the next ones when the gateways report that
//! those have run. That takes longer than a trip, on any network and under any load, so the beat
//! needs no timer that fits. A lone bridge finds nothing ahead of it, and does not wait.
//!
//! Held batches are lost with their leader, like those that wait for its tick, and are sent again.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Event, LogTime, Time,
    log::{Batch, BatchId, EARLY_ROUND, MAIN_ROUND},
    message::Cadence,
};

use crate::context::Context;

#[derive(Default)]
pub struct Cadences(BTreeMap<Cadence, Beat>);

#[derive(Default)]
struct Beat {
    held: Vec<Batch>,
    /// The batches of the last beat that are not known to have run.
    running: Vec<BatchId>,
    /// When they are no longer waited for. Their gateway or one of their partitions may be down.
    gives_up_at: Time,
}

impl Cadences {
    pub fn hold(&mut self, cadence: Cadence, batch: Batch) {
        self.0.entry(cadence).or_default().held.push(batch);
    }

    pub fn hear_ran(&mut self, batch: BatchId) {
        self.0.values_mut().for_each(|beat| beat.running.retain(|&id| id != batch));
    }

    pub fn is_holding(&self) -> bool {
        self.0.values().any(|beat| !beat.held.is_empty())
    }

    /// The batches to append in this tick.
    pub fn take_due(&mut self, context: &mut Context) -> Vec<Batch> {
        let mut due = Vec::new();
        self.0.retain(|_, beat| {
            if !beat.running.is_empty() && context.now < beat.gives_up_at {
                context.counters.add(Event::CadenceWaited, usize::from(!beat.held.is_empty()));
                return true;
            }
            beat.running = beat.held.iter().map(|batch| batch.id).collect();
            beat.gives_up_at = context.now + context.tuning.contention.max_cadence_wait;
            due.append(&mut beat.held);
            !beat.running.is_empty()
        });
        due
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Batch> {
        std::mem::take(&mut self.0).into_values().flat_map(|beat| beat.held)
    }
}

/// A smaller beat may be late by chance.
const MIN_TELLING_BEAT: u32 = 256;

/// Finds out from the log whether beats carry many of the crossings, and have to wait for a backlog.
#[derive(Default)]
pub struct SlowBeats {
    last_beat: LogTime,
    now: LogTime,
    recent_until: LogTime,
}

impl SlowBeats {
    pub fn observe(&mut self, now: LogTime, batches: &[Batch], max_wait: Duration) {
        let count = |round: usize| batches.iter().map(|it| it.counts()[round]).sum::<u32>();
        let (early, main) = (count(EARLY_ROUND), count(MAIN_ROUND));
        self.now = now;
        if early > (2 * main).max(MIN_TELLING_BEAT)
            && now > std::mem::replace(&mut self.last_beat, now) + max_wait / 3
        {
            self.recent_until = now + 4 * max_wait;
        }
    }

    #[inline]
    pub fn are_recent(&self) -> bool {
        self.now < self.recent_until
    }
}
