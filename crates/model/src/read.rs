//! Reads that are in no log and take no locks. One replica answers with the rows as they were at the end of an epoch.
//!
//! What makes such an answer recent is a *floor*. A node notes the time, and then has a batch ordered. That batch's epoch
//! was cut after the time, so every transaction that had been answered by then is in an earlier epoch. Rows of the floor
//! or later are therefore no older than the time, whatever has happened to the node since.
//!
//! No two machines' clocks are compared, and no clock needs to be set. A node only measures how long ago it asked.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Position, Tenant, Time, Weight, codec::Raw, tuning::ReadTuning, txn::Access};

/// How recent a read's rows must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recency {
    /// Of an epoch that is cut after the read was sent.
    Strict,
    Within(Bound),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bound {
    /// The rows show every transaction that was answered this long before the read was sent.
    pub max_age_ms: u32,
    /// The newest epoch that the caller has seen.
    pub min_epoch: Epoch,
}

/// A read that a caller has sent straight to a replica.
#[derive(Clone, Debug)]
pub struct BoundedRead {
    /// An encoded [`Txn`](crate::txn::Txn).
    pub txn: Bytes,
    pub tenant: Tenant,
    pub weight: Weight,
    pub bound: Bound,
    pub timeout: Duration,
}

/// A read that a sequencer passes on. The replica reads those of its keys that its partition has.
#[derive(Serialize, Deserialize)]
pub struct Asked<'a> {
    pub ticket: u64,
    /// The replica takes the newest of these epochs that it can.
    pub first: Epoch,
    pub last: Epoch,
    /// The version of the placement by which the sequencer has chosen the partitions.
    pub placed_by: u32,
    pub tenant: Tenant,
    pub weight: Weight,
    #[serde(borrow)]
    pub txn: Raw<'a>,
}

/// The reply to an [`Asked`]: an epoch, and its [rows](push_row).
#[derive(Serialize, Deserialize)]
pub struct Replied<'a> {
    pub ticket: u64,
    #[serde(borrow)]
    pub found: Result<(Epoch, Raw<'a>), Decline>,
}

/// The answer to a read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    /// After all the transactions of its epoch.
    pub position: Position,
    /// At most how old the rows were when the read was sent. `None` for a strict read.
    pub age_ms: Option<u32>,
    /// See [`push_row`].
    pub rows: Bytes,
}

/// Why a replica does not answer a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Decline {
    #[error(
        "this replica cannot prove that its rows are recent enough: ask a sibling or a sequencer"
    )]
    Behind,
    #[error(
        "an unfinished transaction may change these rows, and the rows from before it are too old: try again later"
    )]
    Pending,
    #[error("some of the keys are on another partition: ask a sequencer")]
    Elsewhere,
    #[error("the rows are more than a replica gives by itself: ask a sequencer")]
    TooLarge,
    #[error("this token has too many reads waiting at this replica: try again later")]
    Busy,
    #[error("this token has been revoked")]
    Revoked,
}

impl Found {
    /// For a read of bounded age. All such reads of one epoch have the same position.
    pub fn aged(epoch: Epoch, age_ms: u32, rows: Bytes) -> Found {
        Found { position: Position { epoch, index: u32::MAX }, age_ms: Some(age_ms), rows }
    }
}

impl Decline {
    pub fn code(self) -> &'static str {
        match self {
            Decline::Behind => "replica_behind",
            Decline::Pending => "write_pending",
            Decline::Elsewhere | Decline::TooLarge => "not_a_sequencer",
            Decline::Busy => "overloaded",
            Decline::Revoked => "unauthenticated",
        }
    }

    pub fn is_retryable(self) -> bool {
        matches!(self, Decline::Behind | Decline::Pending | Decline::Busy)
    }
}

/// Whether a read's rows are given in descending order.
pub fn is_descending(accesses: &[Access]) -> bool {
    accesses.iter().filter_map(Access::range).map(|range| range.reverse).min() == Some(true)
}

/// The protobuf keys of `Answer.rows`, `Row.key` and `Row.value`.
const FIELDS: [u8; 3] = [6 << 3 | 2, 1 << 3 | 2, 2 << 3 | 2];

/// Appends a row as the field `rows` of the API's `Answer`, so that nothing on its way to the caller has to decode it.
#[inline]
pub fn push_row(out: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    let field_bytes = |length: usize| 2 + (length | 1).ilog2() as usize / 7 + length;
    let row_bytes = field_bytes(key.len()) + field_bytes(value.len());
    out.reserve(field_bytes(row_bytes));
    let parts = [(row_bytes, &[][..]), (key.len(), key), (value.len(), value)];
    for (field, (length, bytes)) in FIELDS.into_iter().zip(parts) {
        out.push(field);
        crate::watch::push_varint(out, length as u64);
        out.extend_from_slice(bytes);
    }
}

/// The keys and values that [`push_row`] has written.
pub fn rows(mut encoded: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    // Protobuf's lengths are the same as ours.
    fn field<'a>(encoded: &mut &'a [u8]) -> Option<&'a [u8]> {
        *encoded = encoded.get(1..)?;
        crate::codec::take(encoded).ok()
    }
    std::iter::from_fn(move || {
        let row = &mut field(&mut encoded)?;
        field(row).zip(field(row))
    })
}

/// Puts the rows of several accesses or partitions in order, each once.
pub fn merge<'a>(runs: impl Iterator<Item = &'a [u8]>, is_descending: bool) -> Vec<u8> {
    let mut all = Vec::from_iter(runs.flat_map(rows));
    all.sort_by_key(|row| row.0);
    all.dedup_by_key(|row| row.0);
    if is_descending {
        all.reverse();
    }
    let mut merged = Vec::new();
    all.into_iter().for_each(|(key, value)| push_row(&mut merged, key, value));
    merged
}

/// A reading of both of a machine's clocks. An age counts by whichever has moved more, since the monotonic one stands still
/// while a machine sleeps, and the wall clock can be set back.
#[derive(Clone, Copy, Debug, Default)]
pub struct Moment {
    pub time: Time,
    pub wall_ms: u64,
}

impl Moment {
    /// It allows for a monotonic clock that is a fifth too slow.
    fn ms_since(self, earlier: Moment) -> u64 {
        if earlier.time > self.time {
            return 0;
        }
        let monotonic_ms = ((self.time.micros - earlier.time.micros) * 5).div_ceil(4000);
        monotonic_ms.max(self.wall_ms.saturating_sub(earlier.wall_ms))
    }
}

/// How many floors a node keeps, and how many questions.
const MAX_FLOORS: usize = 512;

/// A node's floors, and when it should ask for the next. It asks for none while nobody reads.
#[derive(Default)]
pub struct Floors {
    /// Each with when it was asked for. Both ascend.
    known: VecDeque<(Moment, Epoch)>,
    questions: VecDeque<(u64, Moment)>,
    asked_at: Time,
    wanted_until: Time,
    /// The shortest interval that a read has lately needed, and until when that holds.
    pace: (Duration, Time),
    is_awaited: bool,
}

impl Floors {
    /// The oldest epoch that a read may be given, if any is known to be recent enough.
    pub fn floor(&mut self, arrived: Moment, bound: Bound, tuning: &ReadTuning) -> Option<Epoch> {
        let max_age_ms = u64::from(bound.max_age_ms);
        let interval = Duration::from_millis(max_age_ms / 4);
        if interval <= self.pace.0 || arrived.time >= self.pace.1 {
            self.pace = (interval, arrived.time + 4 * tuning.max_floor_interval);
        }
        self.wanted_until = self.wanted_until.max(arrived.time + tuning.linger);
        let is_recent = |floor: &&(Moment, Epoch)| arrived.ms_since(floor.0) <= max_age_ms;
        // A step of the wall clock can mislead the search.
        let oldest = self.known.get(self.known.partition_point(|it| !is_recent(&it)));
        let floor = oldest.filter(is_recent).or(self.known.back().filter(is_recent));
        self.is_awaited |= floor.is_none();
        floor.map(|&(_, epoch)| epoch.max(bound.min_epoch))
    }

    /// For a read that is given an epoch at or above its [floor](Floors::floor).
    pub fn age_ms(&self, arrived: Moment, bound: Bound, epoch: Epoch) -> u32 {
        let newest = self.known.iter().rfind(|floor| floor.1 <= epoch);
        let age_ms = newest.map_or(u64::MAX, |floor| arrived.ms_since(floor.0));
        age_ms.min(bound.max_age_ms.into()) as u32
    }

    /// The newest floor that was asked for at least this long ago.
    pub fn older_than(&self, now: Moment, age: Duration) -> Option<Epoch> {
        let is_old =
            |floor: &&(Moment, Epoch)| u128::from(now.ms_since(floor.0)) >= age.as_millis();
        self.known.iter().rfind(is_old).map(|it| it.1)
    }

    /// When to [ask](Floors::ask) next.
    pub fn due(&self, now: Time, tuning: &ReadTuning) -> Option<Time> {
        let interval = match self.pace {
            _ if self.is_awaited => Duration::ZERO,
            (interval, until) if now < until => interval,
            _ => Duration::MAX,
        };
        let interval = interval.min(tuning.max_floor_interval).max(tuning.min_floor_interval);
        (now < self.wanted_until).then(|| self.asked_at + interval)
    }

    /// Call it before the question leaves.
    pub fn ask(&mut self, ticket: u64, now: Moment) {
        self.questions.drain(..self.questions.len().saturating_sub(MAX_FLOORS));
        self.questions.push_back((ticket, now));
        (self.asked_at, self.is_awaited) = (now.time, false);
    }

    pub fn hear(&mut self, ticket: u64, floor: Epoch) {
        let Some(at) = self.questions.iter().rposition(|it| it.0 == ticket) else { return };
        let (_, asked) = self.questions.drain(..=at).next_back().expect("it has been found");
        while self.known.pop_back_if(|it| it.1 >= floor).is_some() {}
        self.known.drain(..self.known.len().saturating_sub(MAX_FLOORS));
        self.known.push_back((asked, floor));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Settings, tuning::Tuning};

    fn at(monotonic_ms: u64, wall_ms: u64) -> Moment {
        Moment { time: Time { micros: 1000 * monotonic_ms }, wall_ms }
    }

    #[test]
    fn a_floor_ages_from_its_question_by_whichever_clock_has_moved_more() {
        let tuning = &Tuning::derive(&Settings::default()).unwrap().reads;
        let (mut floors, bound) =
            (Floors::default(), Bound { max_age_ms: 100, ..Bound::default() });
        assert_eq!(floors.due(at(5000, 0).time, tuning), None);
        floors.ask(1, at(1000, 7000));
        floors.hear(2, Epoch(9));
        assert_eq!(floors.floor(at(1000, 7000), bound, tuning), None);
        floors.hear(1, Epoch(5));
        let mut floor = |arrived| floors.floor(arrived, bound, tuning).map(|it| it.0);
        let (slept, set_back) = (at(1001, 7101), at(1081, 0));
        assert_eq!([at(1080, 7080), slept, set_back].map(&mut floor), [Some(5), None, None]);
        assert_eq!(floor(at(999, 9000)), Some(5), "it was asked for after the read came");
    }

    #[test]
    fn rows_of_any_length_are_merged_each_once() {
        let (mut first, mut second, long) = (Vec::new(), Vec::new(), vec![7; 20_000]);
        push_row(&mut first, b"b", &long);
        push_row(&mut first, b"a", b"");
        push_row(&mut second, &long[..127], b"1");
        push_row(&mut second, b"b", &long);
        let merged = merge([&first[..], &second[..]].into_iter(), true);
        let expected: [(&[u8], &[u8]); 3] = [(b"b", &long), (b"a", b""), (&long[..127], b"1")];
        assert!(rows(&merged).eq(expected));
    }
}
