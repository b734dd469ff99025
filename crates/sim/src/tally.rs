//! Counts of what a run reached. A clean run means little unless these show that it was hard.

use std::fmt;

use enum_map::{Enum, EnumMap};
use lockstep_model::Counters;

use crate::{Incident, Micros};

/// What the simulator saw happen, as opposed to what the nodes count themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Seen {
    MessageSent,
    ByteSent,
    /// Read from or written to a replica's store.
    StoreByteMoved,
    /// The time that all nodes together spent in turns.
    BusyMicros,
    /// A node crashed before the effects of its last turn had left.
    TurnLost,
    MessageLost,
    MessageRepeated,
    MessageHeld,
    HintsSpoiled,
    TornTail,
    LostTail,
    DiskFailed,
    CorruptionFound,
    /// In the middle of a state transfer.
    DonorDied,
    PieceDamaged,
    RotRepaired,
    DamageRepaired,
    MachineReplaced,
    /// A replaced process that runs on in the world: its messages, and its end.
    ReplacedNodeHeard,
    ReplacedNodeIgnored,
    ReplacedNodeStopped,
    /// The same, in the simulation of fencing alone.
    FencingIgnored,
    FencingStopped,
    /// In the simulation of copies: by which rule one was kept out.
    CopyDidNotStart,
    CopyWasElsewhere,
    CopyWasUnconfirmed,
    TokensAdopted,
    RequestLayUnread,
    WallClockStepped,
    ClocksDisagreed,

    AnswerChecked,
    BoundedReadChecked,
    StrictReadChecked,
    WatchChangeChecked,
    WatchCopiedAgain,
    ExecResultChecked,
    HashChecked,
    EntryChecked,
    SnapshotChecked,
    ChangeGapReported,
    RestoreChecked,
    RestoredPastGap,
    /// One of its bases had been taken from several snapshots.
    RestoredFromParts,
    /// What the backup had vouched for was restored later, or a check reported that it had been lost.
    ClaimRestored,
    LossReported,
    /// A call to the backup's target failed, and took effect later.
    BackupCallCameLate,
    ServedDespiteMinority,
    ServedAfterFault,
    ServedBesideDeadPartition,
    ServedBesideFaultyLane,

    Epoch,
    RepeatAnswered,
    IdReused,
    /// An id ran again, after its retention or with no receipt.
    IdForgotten,
    /// A repeat got its first answer after its id's window.
    LateRepeatAnswered,
    ReceiptAnswered,
    DateAhead,
    WindowEnded,
    NeverRan,
    RecordEvicted,
    CopyExpired,
    RunStale,
    Rehearsed,
    OverAllowance,
    OutOfFuel,
    TooLarge,
    ModuleDeployed,
    ModuleRolledBack,
    RollBackUnavailable,
    CallDisabled,
    /// A call has found a key that its roll chose, and committed.
    Rolled,
    ConfigChanged,
    ConfigRefused,
    /// A record has restated a configuration that a newer one had replaced.
    OldConfigRestated,
    MoveSwitched,
    MoveCancelled,
    /// A fault was aimed at a step or a switch.
    MoveAmbushed,
    CopyMisplaced,
    PartitionJoined,
    EraBegun,
    PartitionRemoved,
    /// A partition has joined under a number that had been removed.
    PartitionRejoined,
}

#[derive(Clone, Debug, Default)]
pub struct Tally {
    pub simulated_us: Micros,
    pub incidents: EnumMap<Incident, u64>,
    pub seen: EnumMap<Seen, u64>,
    /// Of every process that ran.
    pub counters: Counters,
}

impl Tally {
    pub(crate) fn saw(&mut self, seen: Seen) {
        self.seen[seen] += 1;
    }

    pub fn merge(&mut self, other: &Tally) {
        self.simulated_us += other.simulated_us;
        self.incidents.iter_mut().for_each(|(kind, count)| *count += other.incidents[kind]);
        self.seen.iter_mut().for_each(|(kind, count)| *count += other.seen[kind]);
        self.counters.merge(&other.counters);
    }

    /// Every count with its name, under its heading.
    pub fn sections(&self) -> [(&'static str, Vec<(&'static str, u64)>); 3] {
        [
            ("faults injected", self.incidents.iter().map(|(kind, &n)| (kind.into(), n)).collect()),
            ("seen from outside", self.seen.iter().map(|(kind, &n)| (kind.into(), n)).collect()),
            ("counted by the nodes", self.counters.iter().collect()),
        ]
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (heading, counts) in self.sections() {
            writeln!(f, "{heading}")?;
            for row in counts.chunks(2) {
                row.iter().try_for_each(|(name, count)| write!(f, "  {count:>13} {name:<24}"))?;
                writeln!(f)?;
            }
        }
        Ok(())
    }
}
