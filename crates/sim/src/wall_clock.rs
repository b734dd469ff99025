//! The machines' wall clocks, and the checks on the time that epochs give to procedures.
//!
//! All clocks are a little skewed. Those of one zone may be wrong by any amount, and jump both ways.
//! Healing the world does not set them right. So the clocks disagree while another zone is away, and now and then an
//! operator tries to set the time.

use lockstep_model::{LaneId, NodeId, Zone, log::EpochRecord};

use crate::{
    MS, Micros, SECOND, Seen,
    world::{Event, World},
};

/// The true time when a run begins.
const START_MS: u64 = 1_800_000_000_000;
const MAX_SKEW_MS: u64 = 20;
/// The skew, and the most that a leader adds to a reading for its age.
const MAX_AHEAD_MS: u64 = MAX_SKEW_MS + 200;
/// In a healed world: the skew, an idle epoch and a broadcast's way.
const MAX_BEHIND_MS: u64 = 500;

#[derive(Default)]
pub struct WallClocks {
    /// By zone: how far its machines' clocks are ahead.
    errors_ms: [i64; Zone::ALL.len()],
    /// Whether any has ever been wrong.
    has_erred: bool,
    /// How far ahead a story has made the time go, beyond what is promised.
    excused_lead_ms: u64,
}

impl World {
    pub fn true_wall_ms(&self) -> u64 {
        START_MS + self.now / MS
    }

    /// The time of the newest released epoch.
    pub fn logged_wall_ms(&self) -> u64 {
        self.log_history.head().wall_ms
    }

    /// Makes the wall clock of each of a zone's machines wrong by this much.
    pub fn set_wall_clocks(&mut self, zone: Zone, error_ms: i64) {
        self.wall_clocks.errors_ms[zone.index()] = error_ms;
        self.wall_clocks.has_erred |= error_ms != 0;
    }

    /// Restarts all machines with clocks that are this far ahead, which looks like an outage of that length.
    pub fn boot_with_clocks_ahead(&mut self, lead_ms: u64) {
        self.wall_clocks.excused_lead_ms = lead_ms;
        Zone::ALL.into_iter().for_each(|zone| self.set_wall_clocks(zone, lead_ms as i64));
        self.scenario.topology.nodes().for_each(|node| self.crash(node, SECOND));
    }

    /// Whether the newest released epoch gives procedures no time.
    pub fn clocks_disagree(&self) -> bool {
        self.log_history.head().clocks_disagree
    }

    /// As `lockstep set-time` does.
    pub fn set_time(&mut self, via: NodeId) {
        self.configure(via, |current| current.next().with_time_set());
    }

    pub(crate) fn wall_ms(&self, node: NodeId) -> u64 {
        let skew_ms = self.index(node) as u64 * 7 % MAX_SKEW_MS;
        (self.true_wall_ms() + skew_ms)
            .saturating_add_signed(self.wall_clocks.errors_ms[node.zone().index()])
    }

    pub(crate) fn step_wall_clocks(&mut self, zone: Zone) {
        if self.healed {
            return;
        }
        let error_ms = self.dice.spread(1, 2 * START_MS) as i64 * self.dice.pick(&[-1, 0, 1]);
        self.add_to_script((zone, error_ms));
        self.set_wall_clocks(zone, error_ms);
        self.tally.saw(Seen::WallClockStepped);
        if error_ms.unsigned_abs() % 4 == 1 {
            self.set_time(NodeId::Sequencer(LaneId(0), zone));
        }
        let gap_us: Micros = self.dice.spread(50 * MS, 3 * SECOND);
        self.after(gap_us, Event::StepWallClocks(zone));
    }

    /// Time goes back only when it is set, and never passes the true time. Right clocks never disagree.
    pub(crate) fn check_wall_time(&mut self, before: &EpochRecord, record: &EpochRecord) {
        let (epoch, wall_ms) = (record.epoch, record.wall_ms);
        let WallClocks { has_erred, excused_lead_ms, .. } = self.wall_clocks;
        let latest_ms = self.true_wall_ms() + MAX_AHEAD_MS;
        let may_go_back = record.sets_time_back() && before.wall_ms > latest_ms;
        assert!(wall_ms >= before.wall_ms || may_go_back, "the time goes back in epoch {epoch}");
        assert!(
            wall_ms <= before.wall_ms.max(latest_ms + excused_lead_ms),
            "epoch {epoch} follows a wrong clock, to {wall_ms}"
        );
        if record.clocks_disagree {
            assert!(has_erred || wall_ms > latest_ms, "right clocks disagree in epoch {epoch}");
        }
    }

    pub(crate) fn demand_true_time(&mut self) {
        self.demand("the log has caught up with the wall clock", |world| {
            !world.clocks_disagree()
                && world.logged_wall_ms() + MAX_BEHIND_MS >= world.true_wall_ms()
        });
    }
}
