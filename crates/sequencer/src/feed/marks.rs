//! How much history a partition can do without, judged from its replicas' checkpoints.
//!
//! The mark never passes what a majority has stored, so losing one replica leaves a sibling that
//! can replay. It also waits for the third replica, but only so far: a dead one pins nothing.

use std::time::Duration;

use lockstep_model::{Epoch, Time, Zone, message::Mark};

use crate::context::Context;

/// A fetch takes minutes, and all that happens meanwhile must still be there when it ends.
const FETCH_WINDOWS: u64 = 30;
/// Reports come every second. A sequencer that has just started waits for them all.
const FRESH_FOR: Duration = Duration::from_secs(3);

pub struct Reports {
    started: Time,
    /// By zone.
    latest: [Option<Report>; 3],
}

struct Report {
    mark: Mark,
    durable: bool,
    at: Time,
}

impl Reports {
    pub fn new(now: Time) -> Reports {
        Reports { started: now, latest: Default::default() }
    }

    /// Takes in a replica's report, and gives the partition's mark if there is one.
    pub fn hear(
        &mut self,
        zone: Zone,
        mark: Mark,
        durable: bool,
        context: &Context,
    ) -> Option<Mark> {
        let now = context.now;
        self.latest[zone.index()] = Some(Report { mark, durable, at: now });
        let mut reports: Vec<&Report> = self.latest.iter().flatten().collect();
        reports.sort_by_key(|report| std::cmp::Reverse((report.durable, report.mark.through)));
        let majority = reports.get(1).filter(|second| second.durable)?.mark.through;

        let (third, windows) = match reports.get(2) {
            Some(third) if !third.durable && now - third.at < FRESH_FOR => {
                (third.mark.through, FETCH_WINDOWS)
            }
            Some(third) => (third.mark.through, 1),
            None if now - self.started < FRESH_FOR => return None,
            None => (Epoch(0), 1),
        };
        let through =
            third.clamp(majority.back(windows * context.settings.replay_epochs), majority);
        let reaching = reports.iter().filter(|report| report.mark.through >= through);
        let mut open: Vec<Epoch> = reaching.flat_map(|report| &report.mark.open).copied().collect();
        open.retain(|&epoch| epoch <= through);
        open.sort_unstable();
        open.dedup();
        Some(Mark { through, open })
    }
}
