//! What a backup's objects are called. `proto/lockstep/portable/v1/objects.proto` has their contents.
//!
//! ```text
//! label                                      whose backup it is
//! FOUNDING-LOT.label                         a proposal for that, which is stored first
//! progress/P                                 how far partition P's upload has got
//! progress/P.basing                          a notice that one of its replicas is taking a base
//! progress/P.probe                           has no contents, and is deleted at once: it shows that writes work
//! reached/P.zone-ZONE                        a mark: the last progress of that replica, which no sibling sets back
//! reached/P-FROM-FROM-TO-TO-WALL             a copy of a progress, from a round that has no segment
//! reached/P-FROM-FROM-TO-TO-WALL.first       another, which only 0.3.0 and earlier stored
//! changes/P/GROUP/FROM-FROM-TO-TO-WALL       a segment, between two positions
//! bases/P/EPOCH-TIME-WALL-LOT                a base's manifest
//! pages/P/EPOCH-TIME-WALL-LOT/NUMBER         its pages
//! shapes/EPOCH                               the slot map from that epoch on
//! gaps/P-FROM-TO-TIME                        epochs whose changes no replica could supply
//! leads/P-ZONE-SINCE-CLOCK-WALL-CLOCK-WALL   has no contents: the cluster's time and a replica's clock disagreed
//! promises/NUMBER                            what the target is known to have held
//! suspect_NAME                               has no contents: that object, with `_` for `/`, was found damaged
//! dispute_EPOCH                              has no contents: a twin of the cluster has another history from there
//! ```
//!
//! Names say enough to plan a restore without reading a segment. They can never change.

use std::ops::{Range, RangeInclusive};

use lockstep_model::{Epoch, LogTime, PartitionId, Position, Zone};
use lockstep_portable::{Place, Progress};
use serde::{Deserialize, Serialize};

/// The folder of all that both commands and replicas write, since they may run as different users.
pub const TOP: &str = "";
pub const LABEL: &str = "label";
pub const PROGRESS: &str = "progress";
pub const REACHED: &str = "reached";
pub const SHAPES: &str = "shapes";
pub const BASES: &str = "bases";
pub const PAGES: &str = "pages";
pub const GAPS: &str = "gaps";
pub const LEADS: &str = "leads";
pub const PROMISES: &str = "promises";
/// All that tells of the data is in these.
pub const FOLDERS: [&str; 9] =
    [PROGRESS, REACHED, "changes", BASES, PAGES, SHAPES, GAPS, LEADS, PROMISES];
const FIRST_COPY: &str = ".first";
/// About an hour and a half under load.
const EPOCHS_PER_GROUP: u64 = 1_000_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SegmentName {
    pub partition: PartitionId,
    pub range: Range<Position>,
    /// None of its transactions has a later time, and no epoch from its end on an earlier one.
    pub wall_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BaseName {
    pub epoch: Epoch,
    pub partition: PartitionId,
    pub time: LogTime,
    /// That of the last epoch in which the partition had work.
    pub wall_ms: u64,
    /// Random, since siblings may take bases of one epoch.
    pub lot: u64,
}

/// A copy of a progress. Its range is the stretch without entries at the progress's end.
#[derive(Clone, Debug)]
pub struct Reached(pub SegmentName, pub Suffix);

pub type Suffix = &'static str;

/// The changes go on with the epoch `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gap {
    pub partition: PartitionId,
    pub from: Epoch,
    pub to: Epoch,
    /// When it begins.
    pub time: LogTime,
}

/// A stretch in which a replica has found the cluster's time ahead of its own clock, or behind it.
#[derive(Clone, Copy, Debug)]
pub struct Lead {
    pub partition: PartitionId,
    pub zone: Zone,
    /// The last time at which the two may have agreed.
    pub since_ms: u64,
    pub first: Reading,
    pub last: Reading,
}

/// The replica's clock and the cluster's time, at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    pub clock_ms: u64,
    pub wall_ms: u64,
}

/// `None` for a file that is no object of ours.
pub fn numbers<const N: usize>(name: &str) -> Option<[u64; N]> {
    name.split('-').map(|part| part.parse().ok()).collect::<Option<Vec<u64>>>()?.try_into().ok()
}

pub fn partition(name: &str) -> Option<PartitionId> {
    name.parse().ok().map(PartitionId)
}

pub fn proposed_label(founding: u64, lot: u64) -> String {
    format!("{founding}-{lot}.{LABEL}")
}

/// The founding of a proposed label.
pub fn proposer(name: &str) -> Option<u64> {
    numbers(name.strip_suffix(LABEL)?.strip_suffix('.')?).map(|[founding, _]| founding)
}

pub fn suspicion(object: &str) -> String {
    format!("suspect_{}", object.replace('/', "_"))
}

/// The object that a suspicion is of.
pub fn suspect(name: &str) -> Option<String> {
    Some(name.strip_prefix("suspect_")?.replace('_', "/"))
        .filter(|it| !it.contains('.') && !it.starts_with('/'))
}

pub fn dispute(epoch: Epoch) -> String {
    format!("dispute_{epoch}")
}

pub fn disputed(name: &str) -> Option<Epoch> {
    name.strip_prefix("dispute_")?.parse().ok().map(Epoch)
}

pub fn progress(partition: PartitionId) -> String {
    format!("{PROGRESS}/{partition}")
}

pub fn mark(partition: PartitionId, zone: Zone) -> String {
    format!("{REACHED}/{partition}.zone-{}", zone.0)
}

pub fn base_notice(partition: PartitionId) -> String {
    format!("{}.basing", progress(partition))
}

pub fn probe(partition: PartitionId) -> String {
    format!("{}.probe", progress(partition))
}

pub fn shape(epoch: Epoch) -> String {
    format!("{SHAPES}/{epoch}")
}

pub fn promise(number: u64) -> String {
    format!("{PROMISES}/{number}")
}

impl SegmentName {
    pub fn folder(partition: PartitionId) -> String {
        format!("changes/{partition}")
    }

    /// Segments are grouped by their ends, so that no listing is long.
    pub fn group(end: Position) -> u64 {
        end.epoch.0 / EPOCHS_PER_GROUP
    }

    pub fn path(&self) -> String {
        let group = SegmentName::group(self.range.end);
        format!("{}/{group}/{}", SegmentName::folder(self.partition), self.file())
    }

    fn file(&self) -> String {
        let Range { start, end } = self.range;
        format!("{}-{}-{}-{}-{}", start.epoch, start.index, end.epoch, end.index, self.wall_ms)
    }

    pub fn parse(partition: PartitionId, name: &str) -> Option<SegmentName> {
        let [from, from_index, to, to_index, wall_ms] = numbers(name)?;
        let at = |epoch, index: u64| {
            Some(Position { epoch: Epoch(epoch), index: index.try_into().ok()? })
        };
        Some(SegmentName { partition, range: at(from, from_index)?..at(to, to_index)?, wall_ms })
    }
}

impl Reached {
    pub fn of(partition: PartitionId, progress: &Progress) -> Reached {
        let range = Place::to_model(progress.sealed)..Place::to_model(progress.through);
        Reached(SegmentName { partition, range, wall_ms: progress.wall_ms }, "")
    }

    /// It is greater for a progress that has got further.
    pub fn extent(&self) -> (Position, u64) {
        (self.0.range.end, self.0.wall_ms)
    }

    pub fn path(&self) -> String {
        format!("{REACHED}/{}-{}{}", self.0.partition, self.0.file(), self.1)
    }

    pub fn parse(name: &str) -> Option<Reached> {
        let (name, suffix) =
            name.strip_suffix(FIRST_COPY).map_or((name, ""), |it| (it, FIRST_COPY));
        let (first, rest) = name.split_once('-')?;
        Some(Reached(SegmentName::parse(partition(first)?, rest)?, suffix))
    }
}

impl BaseName {
    pub fn manifest(&self) -> String {
        self.path_in(BASES)
    }

    pub fn pages(&self) -> String {
        self.path_in(PAGES)
    }

    pub fn page(&self, number: u32) -> String {
        format!("{}/{number}", self.pages())
    }

    fn path_in(&self, folder: &str) -> String {
        let BaseName { epoch, partition, time, wall_ms, lot } = self;
        format!("{folder}/{partition}/{epoch}-{}-{wall_ms}-{lot}", time.millis)
    }

    pub fn parse(partition: PartitionId, name: &str) -> Option<BaseName> {
        let [epoch, millis, wall_ms, lot] = numbers(name)?;
        Some(BaseName { epoch: Epoch(epoch), partition, time: LogTime { millis }, wall_ms, lot })
    }
}

impl Reading {
    /// Of the cluster's time.
    pub fn lead_ms(&self) -> i64 {
        self.wall_ms.wrapping_sub(self.clock_ms) as i64
    }
}

impl Lead {
    /// After its last reading.
    pub const LASTS_MS: u64 = 20_000;

    /// Those that stand for one epoch by the cluster's time, and for another by the clock.
    pub fn times(&self) -> RangeInclusive<u64> {
        self.since_ms..=self.last.wall_ms.max(self.last.clock_ms).saturating_add(Lead::LASTS_MS)
    }

    /// About the cluster's time when the clock showed this.
    pub fn wall_ms_at(&self, clock_ms: u64) -> u64 {
        let Lead { first, last, .. } = self;
        let [part, whole] = [clock_ms, last.clock_ms].map(|it| it.saturating_sub(first.clock_ms));
        let share = part.min(whole) as f64 / whole.max(1) as f64;
        let lead_ms = first.lead_ms() as f64 * (1.0 - share) + last.lead_ms() as f64 * share;
        clock_ms.saturating_add_signed(lead_ms as i64)
    }

    pub fn path(&self) -> String {
        let Lead { partition, zone: Zone(zone), since_ms, first, last } = self;
        let [first, last] = [first, last].map(|it| format!("{}-{}", it.clock_ms, it.wall_ms));
        format!("{LEADS}/{partition}-{zone}-{since_ms}-{first}-{last}")
    }

    pub fn parse(name: &str) -> Option<Lead> {
        let [partition, zone, since_ms, readings @ ..] = numbers::<7>(name)?;
        let [first, last] =
            [0, 2].map(|at| Reading { clock_ms: readings[at], wall_ms: readings[at + 1] });
        let (partition, zone) = (partition.try_into().ok()?, zone.try_into().ok()?);
        Some(Lead { partition: PartitionId(partition), zone: Zone(zone), since_ms, first, last })
    }
}

impl Gap {
    pub fn path(&self) -> String {
        format!("{GAPS}/{}-{}-{}-{}", self.partition, self.from, self.to, self.time.millis)
    }

    pub fn parse(name: &str) -> Option<Gap> {
        let [partition, from, to, millis] = numbers(name)?;
        let partition = PartitionId(partition.try_into().ok()?);
        Some(Gap { partition, from: Epoch(from), to: Epoch(to), time: LogTime { millis } })
    }
}
