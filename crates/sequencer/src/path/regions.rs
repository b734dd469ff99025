//! Where the leaders belong when the zones are far apart.
//!
//! A commit needs a second zone, so a trade must cross between zones twice. That is also enough, if all lanes are
//! led from the callers' zone and the epoch log is led from *another*:
//!
//! 1. A lane's entry travels to the epoch leader's zone, and so does its leader's word that it has synced. The
//!    follower there syncs it, and tells the epoch leader next door. That makes a majority.
//! 2. The epoch travels back, and so does the word of its members that they have synced. The members in the callers'
//!    zone sync it, and tell the lanes' leaders next door. Any two zones hold a majority of the epoch log.
//!
//! Slices, loans and results then stay within the callers' zone. With the epoch leader in that zone too, each commit
//! would take a round trip of its own.
//!
//! So each member has a *handicap* for its zone, which takes the place of the distance in its [latency](super::speed).
//! A machine in the right zone still gives way if it is slower by more than that.

use std::time::Duration;

use lockstep_model::{NodeId, Zone, store::LogId};

use crate::context::Context;

pub struct Regions {
    /// By the two zones: the least round trip.
    distances: [[Option<Duration>; 3]; 3],
    home: Zone,
    /// The zone that leads the most lanes.
    lanes_led_from: Zone,
}

impl Regions {
    /// `None` while the zones are near each other.
    pub fn survey(context: &Context) -> Option<Regions> {
        let (mut distances, mut leaders) = ([[None; 3]; 3], [0; 3]);
        for node in context.topology.sequencers() {
            let status = &context.tuning.sequencer.status;
            let Some(standing) = context.routes.standing(node, context.now, status) else {
                continue;
            };
            let from = node.zone().index();
            leaders[from] += usize::from(standing.leads);
            for (to, distance) in standing.distances.into_iter().enumerate() {
                let least = distances[from][to].into_iter().chain(distance).min();
                (distances[from][to], distances[to][from]) = (least, least);
            }
        }
        let home = context.settings.home_zone;
        let preference = [0, 1, 2].map(|steps| home.plus(steps));
        let lanes_led_from = preference.into_iter().rev().max_by_key(|it| leaders[it.index()])?;
        let least = distances.iter().flatten().flatten().min()?;
        (*least >= context.tuning.path.min_region_round_trip).then_some(Regions {
            distances,
            home,
            lanes_led_from,
        })
    }

    /// What a member's `latency` counts for, as the leader of a log.
    pub fn judge(&self, log: LogId, member: NodeId, latency: Duration) -> Duration {
        let zone = member.zone();
        latency.saturating_sub(self.nearest(zone)) + self.handicap(log, zone)
    }

    fn handicap(&self, log: LogId, zone: Zone) -> Duration {
        let lanes = self.lanes_led_from;
        match log {
            // Without their home, all lanes must still choose the same zone.
            LogId::Lane => self.nearest(self.home) * u32::from((zone.0 + 3 - self.home.0) % 3),
            _ if zone == lanes => self.nearest(lanes),
            _ => {
                let distance = self.distances[lanes.index()][zone.index()];
                distance.unwrap_or_default().saturating_sub(self.nearest(lanes))
            }
        }
    }

    fn nearest(&self, zone: Zone) -> Duration {
        self.distances[zone.index()].into_iter().flatten().min().unwrap_or_default()
    }
}
