//! What gateways and gates tell each other, to share a processor's time between flows.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Epoch, PartitionId, Tenant, Weight};

/// A processor whose time is shared: a partition's, or a sequencer's own with its way to the log.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Default, Serialize, Deserialize,
)]
pub enum GateId {
    Partition(PartitionId),
    /// No processor, but the pace at which wide transactions may bring locks to a partition.
    Locks(PartitionId),
    /// No processor either, but the pace at which requests may join the slow beats of that partition's cadence.
    Beats(PartitionId),
    #[default]
    Sequencer,
}

impl GateId {
    pub fn of_partition(partition: PartitionId) -> [GateId; 3] {
        [GateId::Partition(partition), GateId::Locks(partition), GateId::Beats(partition)]
    }
}

impl std::fmt::Display for GateId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            GateId::Partition(partition) => write!(formatter, "partition {partition}"),
            GateId::Locks(partition) => {
                write!(formatter, "partition {partition}'s memory for locks")
            }
            GateId::Beats(partition) => write!(formatter, "the hot keys of partition {partition}"),
            GateId::Sequencer => write!(formatter, "this sequencer"),
        }
    }
}

/// The requests that wait together at a gate, and are refused together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Flow {
    pub tenant: Tenant,
    /// A hash of their procedure, or else of their kind of operation.
    pub kind: u8,
    pub class: Class,
    pub hot: Option<Hot>,
}

/// What a flow's requests contend for. Each has a line of its own, so that a flood on one key does
/// not get another's requests refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Hot {
    /// Contended sets whose work has this logarithm. A set has no lasting name, and loses little
    /// by sharing a line with others that are as busy.
    Set { magnitude: u8 },
    /// A key for which many wait. The hash covers the procedure too, and the flow's `kind` is 0,
    /// which bounds the number of such flows.
    Key { hash: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// Expected to cost no more than a few trades.
    Light,
    /// Expected to be light, but charged in full, since only a full allowance can be *saved*.
    Saved,
    Heavy,
}

/// What one gateway wants of a gate for one flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub gate: GateId,
    pub flow: Flow,
    pub weight: Weight,
    /// Running totals of [work](Allowance::work). The gateway wants the difference.
    pub asked: u64,
    pub granted: u64,
    /// The work of the largest request that waits.
    pub largest: u64,
    /// If the flow is heavy: the epoch in which the first request that waits joined its line.
    pub waits_since: Option<Epoch>,
    /// Since the last ask: how many requests are new, and how much granted work has proved unneeded.
    pub requests: u32,
    pub unused: u64,
    /// The latest measurement that the gateway has seen, and its age.
    pub pace: Option<(Pace, Duration)>,
    /// If not, the reply can wait for a frame.
    pub is_urgent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub gate: GateId,
    pub flow: Flow,
    /// The running total for the gateway that asked.
    pub granted: u64,
    /// What the flow still has waiting, from all gateways.
    pub waiting: u64,
    /// About how long its tenant must rest before all that is served.
    pub rest: Duration,
}

/// How the processor behind a gate is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// How long work has just had to wait for the processor.
    pub wait_us: u32,
    /// What a unit of [work](Allowance::work) has taken lately.
    pub unit_ns: u32,
}

impl Pace {
    /// What a partition is taken to do until it has been measured.
    pub const PARTITION: Pace = Pace { wait_us: 0, unit_ns: 5000 };
    /// A sequencer's unit is not measured. This is less than any takes, so the wait sets the pace.
    pub const SEQUENCER: Pace = Pace { wait_us: 0, unit_ns: 1000 };

    pub fn assumed(gate: GateId) -> Pace {
        if gate == GateId::Sequencer { Pace::SEQUENCER } else { Pace::PARTITION }
    }

    /// The pace at which a flow is charged. However quick recent work has been, the next may use
    /// more of its allowance. The least allowance is four trades' worth.
    pub fn of(self, flow: Flow, gate: GateId) -> Pace {
        let min_ns = match (gate, flow.class) {
            (GateId::Sequencer | GateId::Beats(_), _) => 0,
            (_, Class::Heavy) => 2500,
            // Less than a compiled trade or claim takes, or this would cap a partition's throughput.
            _ => 2000,
        };
        Pace { unit_ns: self.unit_ns.max(min_ns), ..self }
    }

    /// The pace by which a heavy run is judged to be long. It may use all its fuel, and takes time on
    /// disks and links too. A replica's pause makes it no longer.
    pub fn at_worst(self, gate: GateId) -> Pace {
        match gate {
            GateId::Sequencer => self,
            GateId::Locks(_) | GateId::Beats(_) => Pace { unit_ns: 0, ..self },
            GateId::Partition(_) => Pace { unit_ns: self.unit_ns.clamp(8000, 12_000), ..self },
        }
    }

    pub fn with_wait(self, wait: Duration) -> Pace {
        Pace { wait_us: wait.as_micros().try_into().unwrap_or(u32::MAX), ..self }
    }

    #[inline]
    pub fn time_for(self, work: u64) -> Duration {
        Duration::from_nanos(work * u64::from(self.unit_ns))
    }

    /// The work that fits in this time, and at least one unit.
    pub fn work_in(self, time: Duration) -> u64 {
        (time.as_nanos() as u64 / u64::from(self.unit_ns.max(1))).max(1)
    }
}
