//! How much history a partition can do without, judged from its replicas' checkpoints.
//!
//! A *watermark* names the epochs that a partition will never replay. It never passes what a
//! majority of the replicas has stored, so losing one replica leaves a sibling that can replay. It
//! also waits for the third replica, which could otherwise not catch up by replay. That wait is
//! bounded in time, by the replay window, and in bytes: it ends for whatever a retainer
//! [needs](lockstep_model::Reclaim) to drop. So a dead or slow replica costs callers nothing.
//! A replica that has kept up so far gets a moment's [grace](Reports::overdue). One that is left
//! behind replays from its siblings: see `executor/src/repair/archive.rs`.
//!
//! That holds only if each watermark is judged against the one before. Sequencers that judged apart
//! could each rely on a different pair of replicas. So watermarks go through the log, and take
//! effect with their epoch, unless another has done so since they were judged.

use std::collections::VecDeque;

use lockstep_model::{Epoch, Time, Zone, message::Watermark, tuning::DispatchTuning};

use crate::context::Context;

pub struct Reports {
    started: Time,
    /// By zone.
    latest: [Option<Report>; 3],
    /// By zone: when a report last came from the replica itself.
    heard_directly: [Option<Time>; 3],
    /// What the majority had stored at recent judgements, oldest first.
    stored: VecDeque<(Time, Watermark)>,
}

struct Report {
    watermark: Watermark,
    durable: bool,
    at: Time,
    /// When the replica last began to fetch state.
    fetch_began: Option<Time>,
}

impl Reports {
    pub fn new(now: Time) -> Reports {
        let (latest, heard_directly, stored) = Default::default();
        Reports { started: now, latest, heard_directly, stored }
    }

    pub fn hear(&mut self, zone: Zone, watermark: Watermark, durable: bool, now: Time) {
        self.heard_directly[zone.index()] = Some(now);
        self.note(zone, watermark, durable, now);
    }

    /// Takes in a report that a sibling has passed on. It may be older than one that came directly,
    /// so it counts only once those have stopped. Returns whether it did.
    pub fn overhear(
        &mut self,
        zone: Zone,
        watermark: Watermark,
        durable: bool,
        context: &Context,
    ) -> bool {
        let counts = self.misses(zone, context);
        if counts {
            self.note(zone, watermark, durable, context.now);
        }
        counts
    }

    pub fn misses(&self, zone: Zone, context: &Context) -> bool {
        let silence = context.now - self.heard_directly[zone.index()].unwrap_or(self.started);
        silence >= context.tuning.sequencer.dispatch.checkpoint_report_lifetime / 2
    }

    fn note(&mut self, zone: Zone, watermark: Watermark, durable: bool, now: Time) {
        let earlier = self.latest[zone.index()].take();
        let is_new_fetch = !durable
            && earlier.as_ref().is_none_or(|old| old.durable || old.watermark != watermark);
        let fetch_began =
            if is_new_fetch { Some(now) } else { earlier.and_then(|old| old.fetch_began) };
        self.latest[zone.index()] = Some(Report { watermark, durable, at: now, fetch_began });
    }

    /// Whether enough replicas report their checkpoints for the watermark to move.
    pub fn has_majority(&self, context: &Context) -> bool {
        let (now, tuning) = (context.now, &context.tuning.sequencer.dispatch);
        self.latest.iter().flatten().filter(|it| it.is_recent(now, tuning)).count() >= 2
    }

    /// Whether two replicas have missed a report. That shows well before their last reports lapse.
    pub fn is_losing_majority(&self, context: &Context) -> bool {
        let patience = context.tuning.sequencer.dispatch.checkpoint_report_lifetime / 2;
        self.latest.iter().flatten().filter(|it| context.now - it.at < patience).count() < 2
    }

    /// The replicas whose stored checkpoints do not cover everything up to `epoch`.
    pub fn behind(&self, epoch: Epoch, context: &Context) -> impl Iterator<Item = Zone> {
        Zone::ALL.into_iter().filter(move |zone| {
            self.latest[zone.index()].as_ref().is_some_and(|report| {
                report.durable
                    && report.is_recent(context.now, &context.tuning.sequencer.dispatch)
                    && !report.watermark.covers_through(epoch)
            })
        })
    }

    /// The most that two replicas have both stored, and the report of the third. A checkpoint counts
    /// only if it includes the `current` watermark: one that lacks a dropped row set cannot be replayed.
    ///
    /// Pairs are compared by how many epochs they cover. A replica that died in the middle of an
    /// epoch may have got as far as any, but would keep that epoch open for ever.
    fn majority(&self, current: &Watermark) -> Option<(Watermark, Option<&Report>)> {
        let report = |zone: Zone| self.latest[zone.index()].as_ref();
        let counted = |zone| report(zone).filter(|it| it.durable && it.watermark.includes(current));
        let pairs = Zone::ALL.into_iter().filter_map(|third| {
            let (first, second) = (counted(third.plus(1))?, counted(third.plus(2))?);
            Some((first.watermark.intersection(&second.watermark), report(third)))
        });
        pairs.max_by_key(|(both, _)| both.through.0 - both.open.len() as u64)
    }

    /// The epoch that a watermark could reach if it did not wait for the third replica.
    pub fn stored_through(&self, current: &Watermark) -> Epoch {
        self.majority(current).map_or(current.through, |(majority, _)| majority.through)
    }

    /// What the third replica has had time to store, if it is alive and has kept up so far. Two large
    /// loans can be more than a sent log likes to keep. Without this grace, a sound replica that took
    /// a moment longer than its siblings to fetch them could not restart from its own checkpoint.
    pub fn overdue(&mut self, current: &Watermark, context: &Context) -> Option<Watermark> {
        let (now, tuning) = (context.now, &context.tuning.sequencer.dispatch);
        let (majority, third) = self.majority(current)?;
        let keeps_up = third.is_some_and(|it| {
            it.durable && it.is_recent(now, tuning) && it.watermark.includes(current)
        });
        self.stored.push_back((now, majority));
        let is_old = |(at, _): &&(Time, Watermark)| now - *at >= tuning.third_replica_grace;
        while self.stored.get(1).filter(is_old).is_some() {
            self.stored.pop_front();
        }
        let overdue = self.stored.front().filter(is_old).map(|(_, stored)| stored.clone());
        keeps_up.then(|| overdue.unwrap_or_default())
    }

    /// The watermark that the reports allow, if any. What is up to the epoch `needed` is not kept
    /// for the third replica.
    pub fn watermark(
        &self,
        current: &Watermark,
        needed: Epoch,
        context: &Context,
    ) -> Option<Watermark> {
        let (now, tuning) = (context.now, &context.tuning.sequencer.dispatch);
        let (majority, third) = self.majority(current)?;

        // The third replica is waited for within the replay window. While it fetches state it is
        // waited for beyond that, or it would be stranded again as soon as it had finished.
        let is_awaited = match third {
            Some(third) => third.is_recovering(now, tuning),
            None => now - self.started < tuning.checkpoint_report_lifetime,
        };
        let window = majority.through.back(context.settings.replay_epochs);
        let min = if is_awaited { needed } else { needed.max(window) };
        let spared = match third.map(|third| &third.watermark) {
            Some(Watermark { through, open }) if *through >= min.min(majority.through) => {
                let open = open.iter().copied().filter(|&epoch| epoch > needed).collect();
                Watermark { through: *through, open }
            }
            _ => Watermark { through: min, open: Vec::new() },
        };
        Some(majority.intersection(&spared))
    }
}

impl Report {
    fn is_recent(&self, now: Time, tuning: &DispatchTuning) -> bool {
        now - self.at < tuning.checkpoint_report_lifetime
    }

    fn is_recovering(&self, now: Time, tuning: &DispatchTuning) -> bool {
        self.is_recent(now, tuning)
            && self.fetch_began.is_some_and(|began| now - began < tuning.state_transfer_timeout)
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{LaneId, NodeId, Settings, Topology};

    use super::*;

    fn mark(through: u64, open: &[u64]) -> Watermark {
        Watermark { through: Epoch(through), open: open.iter().copied().map(Epoch).collect() }
    }

    /// The third report is of a fetch, unless it is `durable`.
    fn judge(stored: [Watermark; 3], durable: bool, needed: u64) -> Option<Watermark> {
        let (me, topology) =
            (NodeId::Sequencer(LaneId(0), Zone(0)), Topology { partitions: 1, lanes: 1 });
        let context = Context::new(me, topology, Settings::default(), 1, Time::default());
        let mut reports = Reports::new(context.now);
        for (zone, watermark) in Zone::ALL.into_iter().zip(stored) {
            reports.hear(zone, watermark, durable || zone != Zone(2), context.now);
        }
        reports.watermark(&Watermark::default(), Epoch(needed), &context)
    }

    #[test]
    fn the_third_replica_gives_way_as_far_as_is_needed_and_never_beyond_the_majority() {
        for durable in [true, false] {
            let judge =
                |needed| judge([mark(90, &[]), mark(80, &[70]), mark(10, &[])], durable, needed);
            assert_eq!(judge(0), Some(mark(10, &[])));
            assert_eq!(judge(50), Some(mark(50, &[])));
            assert_eq!(judge(1000), Some(mark(80, &[70])));
        }
    }

    #[test]
    fn a_replica_that_died_in_the_middle_of_an_epoch_does_not_keep_it_open() {
        for dead in 0..3 {
            let mut stored = [0; 3].map(|_| mark(100, &[]));
            stored[dead] = mark(101, &[90]);
            assert_eq!(judge(stored.clone(), true, 0), Some(mark(100, &[90])));
            assert_eq!(judge(stored, true, 95), Some(mark(100, &[])));
        }
    }
}
