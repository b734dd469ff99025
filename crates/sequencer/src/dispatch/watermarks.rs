//! How much history a partition can do without, judged from its replicas' checkpoints.
//!
//! A *watermark* names the epochs that a partition will never replay. It never passes what a
//! majority of the replicas has stored, so losing one replica leaves a sibling that can replay. It
//! also waits for the third replica, but only for one replay window, so a dead replica does not pin
//! the log.
//!
//! That holds only if each watermark is judged against the one before. Sequencers that judged apart
//! could each rely on a different pair of replicas. So watermarks go through the lane's log, and
//! take effect with their epoch.

use lockstep_model::{Epoch, Time, Zone, message::Watermark, tuning::DispatchTuning};

use crate::context::Context;

pub struct Reports {
    started: Time,
    /// By zone.
    latest: [Option<Report>; 3],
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
        Reports { started: now, latest: Default::default() }
    }

    pub fn hear(&mut self, zone: Zone, watermark: Watermark, durable: bool, now: Time) {
        let earlier = self.latest[zone.index()].take();
        let is_new_fetch = !durable
            && earlier.as_ref().is_none_or(|old| old.durable || old.watermark != watermark);
        let fetch_began =
            if is_new_fetch { Some(now) } else { earlier.and_then(|old| old.fetch_began) };
        self.latest[zone.index()] = Some(Report { watermark, durable, at: now, fetch_began });
    }

    /// The watermark that the reports allow, if any. A checkpoint counts towards the majority only
    /// if it includes the `current` watermark: one that lacks a dropped row set cannot be replayed.
    pub fn watermark(&self, current: &Watermark, context: &Context) -> Option<Watermark> {
        let (now, tuning) = (context.now, &context.tuning.sequencer.dispatch);
        let counts = |report: &Report| report.durable && report.watermark.includes(current);
        let mut reports: Vec<&Report> = self.latest.iter().flatten().collect();
        reports.sort_by_key(|report| std::cmp::Reverse((counts(report), report.watermark.through)));
        let majority = reports.get(1).filter(|second| counts(second))?.watermark.through;

        // The third replica is waited for within the replay window. While it fetches state it is
        // waited for beyond that, or it would be stranded again as soon as it had finished.
        let min = majority.back(context.settings.replay_epochs);
        let through = match reports.get(2) {
            Some(third) if third.is_recovering(now, tuning) => {
                third.watermark.through.min(majority)
            }
            Some(third) => third.watermark.through.clamp(min, majority),
            None if now - self.started < tuning.checkpoint_report_lifetime => return None,
            None => min,
        };
        let reaching = reports.iter().filter(|report| report.watermark.through >= through);
        let mut open: Vec<Epoch> =
            reaching.flat_map(|report| &report.watermark.open).copied().collect();
        open.retain(|&epoch| epoch <= through);
        open.sort_unstable();
        open.dedup();
        Some(Watermark { through, open })
    }
}

impl Report {
    fn is_recovering(&self, now: Time, tuning: &DispatchTuning) -> bool {
        now - self.at < tuning.checkpoint_report_lifetime
            && self.fetch_began.is_some_and(|began| now - began < tuning.state_transfer_timeout)
    }
}
