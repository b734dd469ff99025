//! What the protocol needs from a disk. The server supplies real stores, the simulator faulty ones.

use std::{
    collections::BTreeMap,
    ops::{
        Bound::{Excluded, Included},
        Range,
    },
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Blob, Change, Digest, Incarnation, change_log::ChangeLog, codec};

/// A failure of this node alone. It stops or repairs the node, and never becomes an abort.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// Stored data fails its checksum. A replica then mends its store. A sequencer sets its logs aside, and
    /// catches up from its peers.
    #[error("stored data is corrupt: {0}")]
    Corrupt(String),
    /// A replica's store is wrong, and a sibling has a better one. The cure is to set it aside and fetch that.
    #[error("stored data is corrupt: {0}")]
    Superseded(String),
    /// The disk is full or failing. The node must stop.
    #[error("the disk failed: {0}. Free some space or repair it, and start the node again")]
    Disk(String),
    /// A checkpoint waits for room that only later deletions can make. The cure is to replay, and store both as one.
    #[error("a checkpoint does not fit on the disk")]
    NoRoom,
    /// Two nodes hold different histories, so a majority of some group has lost data. The node
    /// must stop.
    #[error("the log has forked: {0}")]
    Fork(String),
}

/// A readable, ordered map of bytes.
pub trait View: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault>;

    /// Calls `visit` with the rows in `from..to`, from either end, until it returns false.
    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault>;

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut Visit) -> Result<(), Fault> {
        self.scan_in(Direction::Ascending, from, to, visit)
    }
}

/// Takes a key and its value, and says whether the scan goes on.
pub type Visit<'a> = dyn FnMut(&[u8], &[u8]) -> bool + 'a;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Direction {
    Ascending,
    Descending,
}

impl View for BTreeMap<Blob, Blob> {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        Ok(self.get(key).cloned())
    }

    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault> {
        let mut rows = self.range::<[u8], _>((Included(from), Excluded(to.max(from))));
        match direction {
            Direction::Ascending => rows.all(|(key, value)| visit(key, value)),
            Direction::Descending => rows.rev().all(|(key, value)| visit(key, value)),
        };
        Ok(())
    }
}

/// A key and its new value, or `None` to delete it.
pub type Write<'a> = (&'a [u8], Option<&'a [u8]>);

pub fn writes_of(changes: &[Change]) -> impl Iterator<Item = Write<'_>> {
    changes.iter().map(|(key, value)| (&key[..], value.as_deref()))
}

/// The first bytes at which the *families* of a store's keys begin. Each family is merged apart from the others, so
/// keys whose values differ in size, or in how long they last, belong in different ones.
pub const FAMILY_STARTS: [u8; 5] = [0, 0x40, 0x80, 0x81, 0x82];
/// From this family on, what a store holds depends on the moment of its checkpoint, so no sibling has the same.
pub const FIRST_UNSHARED_FAMILY: usize = 3;

/// Where a replica keeps its checkpoint.
///
/// A read that succeeds gives exactly what was last committed: a row that has vanished, is older or has come back is
/// a [`Fault::Corrupt`]. The rows that a scan has visited must not be used unless the scan succeeds.
pub trait StateStore: View {
    /// The same as [`View::get`], if that is quick and needs no disk. Otherwise it gives `None`, as it does for a
    /// fault, which the ordinary read then reports.
    fn get_at_once(&self, key: &[u8]) -> Option<Option<Blob>> {
        _ = key;
        None
    }

    /// Has the disk begin on all these keys together. If that helps, it gives a view through which to read them. The
    /// view reads any key, each as it was at some moment since this call.
    fn read_ahead(&self, keys: Vec<Blob>) -> Option<Box<dyn View + '_>> {
        _ = keys;
        None
    }

    /// Applies all of the writes or none, and returns only once they would survive a power cut.
    /// The keys are strictly ascending. A store that has nothing within their range need never write them again.
    fn commit(&self, writes: &mut dyn Iterator<Item = Write>) -> Result<(), Fault>;

    /// The same. If it has to wait for room that a [`Clearing`] would make, it asks to do that first.
    fn commit_or_clear(
        &self,
        writes: &mut dyn Iterator<Item = Write>,
        plan: PlanClearing,
    ) -> Result<(), Fault> {
        _ = plan;
        self.commit(writes)
    }

    /// Says whether the commit under way asks for a [`Clearing`], and permits it if told to.
    fn tend_clearing(&self, is_permitted: bool) -> bool {
        _ = is_permitted;
        false
    }

    /// One commit that deletes everything, and writes this entry. No other commit may be under way.
    fn reset(&self, key: &[u8], value: &[u8]) -> Result<(), Fault> {
        let mut writes = BTreeMap::from([(Blob::from(key), Some(value))]);
        self.scan(&[], &[u8::MAX], &mut |key, _| {
            writes.entry(key.into()).or_default();
            true
        })?;
        self.commit(&mut writes.iter().map(|(key, value)| (&key[..], *value)))
    }

    /// Begins a copy of the store as it is now, and of every later commit.
    fn send_copy(self: Arc<Self>) -> Box<dyn Outgoing> {
        unimplemented!("this store takes no part in state transfers")
    }

    /// Takes a sibling's copy. `marks` are written with it, and no other commit may be made until the result is dropped.
    fn receive_copy(self: Arc<Self>, marks: Vec<Change>) -> Box<dyn Incoming> {
        _ = marks;
        unimplemented!("this store takes no part in state transfers")
    }

    /// How many more bytes of rows fit on the disk, beside what the store needs to go on working.
    fn room(&self) -> Result<u64, Fault>;

    /// What the [room](StateStore::room) would be if nothing were kept that has been overwritten or deleted.
    fn lasting_room(&self) -> Result<u64, Fault> {
        self.room()
    }

    /// About how much of the disk its rows take.
    fn stored_bytes(&self) -> Result<u64, Fault> {
        Ok(0)
    }

    /// Whether [snapshots](StateStore::snapshot) keep so much that compaction has to leave their rows alone.
    fn is_pinned(&self) -> bool {
        false
    }

    /// If [room](StateStore::room) is short, frees what finished compactions have left, and says whether
    /// another is under way. It must then be called again soon, even if nothing is committed.
    fn tend_compaction(&self) -> Result<bool, Fault> {
        Ok(false)
    }

    fn margin(&self) -> Result<Margin, Fault> {
        Ok(Margin::Ample)
    }

    /// How many bytes one commit may take beyond the [room](StateStore::room). It may then have to wait.
    fn overdraft(&self) -> Result<u64, Fault> {
        Ok(u64::MAX)
    }

    /// A checkpoint calls this after each small piece of its work. It may sleep, to leave the machine to requests.
    fn rest(&self) {}

    /// Reads all of the store's files, and fails if any is damaged.
    fn check(&self) -> Result<(), Fault> {
        Ok(())
    }

    /// Makes a damaged store hold what can still be read. Nothing on the disk is given up before the next commit.
    fn salvage(&self, is_sound: IsSound) -> Result<Arc<dyn Salvage>, Fault> {
        _ = is_sound;
        Err(Fault::Corrupt("nothing can be read".into()))
    }

    /// A view that later commits leave unchanged, for long scans.
    fn snapshot(self: Arc<Self>) -> Arc<dyn View>;

    /// It lies beside the rows, and is lost or set aside with them.
    fn change_log(&self) -> &dyn ChangeLog;

    /// Writes the parts end to end, apart from the rows, so that no commit waits for them. It fails if
    /// less than `spare_bytes` of [room](StateStore::room) would be left, which does no harm.
    fn scratch(&self, parts: &[Bytes], spare_bytes: usize) -> Result<Arc<dyn Scratch>, Fault> {
        _ = spare_bytes;
        Ok(Arc::new(Bytes::from(parts.concat())))
    }
}

/// A copy of a store on its way out, as *pieces* that only an [`Incoming`] can read. First comes the *base*, which is
/// all that the store held when the copy began, and then each later commit. What has not been read yet keeps its room on the disk.
pub trait Outgoing: Send {
    /// The next piece, of about `max_bytes` at most. `None` if all has been read, until the store commits again.
    fn read(&mut self, max_bytes: usize) -> Result<Option<Bytes>, Fault>;

    /// Only reading waits for the disk.
    fn unread_bytes(&self) -> u64;

    /// Whether the commits of which nothing has been read are larger than a new base would be.
    fn is_outrun(&self) -> bool;

    /// Leaves out all future commits.
    fn stop_following(&mut self);

    /// Also leaves out those of which nothing has been read.
    fn skip_commits(&mut self);
}

/// Makes a store a copy of another. The store stays as it is until the whole base is durable, and then changes
/// atomically, by whole commits. Dropping this deletes what has not been installed.
pub trait Incoming: Send {
    /// Takes the pieces in order. Once a copy has been read to its end, another may follow.
    fn write(&mut self, piece: &[u8]) -> Result<Taken, Fault>;
}

/// What has become of a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Taken {
    Kept,
    /// It has completed the base or some commits, which the store now holds.
    Installed,
    /// It begins a base, and has been kept. It shows that the base does not fit beside what the store holds.
    Crowded,
    /// The disk is full. The same piece can be given again.
    NoRoom,
    /// It, or one shortly before it, fails its checksum. No further piece may be given.
    Damaged,
}

/// Deletions that may be stored ahead of the rest of their commit, to make room for it.
pub struct Clearing<'a> {
    /// Ascending.
    pub deleted: Vec<&'a [u8]>,
    /// It is stored with them, to show that the store is a mixture. Its key follows theirs, and the commit replaces it.
    pub mark: Write<'a>,
    /// About what the whole commit takes.
    pub commit_bytes: u64,
}

pub type PlanClearing<'a> = &'a dyn Fn() -> Result<Clearing<'a>, Fault>;

/// What is left of the space beyond a store's [room](StateStore::room). Deletions need some, and so do the records of their ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Margin {
    #[default]
    Ample,
    /// It must not go to anything that stays.
    Thin,
    /// Commits will soon have to wait.
    Gone,
}

/// Says whether a key and a value that were found among damaged bytes are as they were written.
pub type IsSound<'a> = &'a dyn Fn(&[u8], &[u8]) -> bool;

/// What is left of a damaged store.
pub trait Salvage: View {
    fn has_found_damage(&self) -> bool;

    /// The ranges in which a row may be missing, older, or back from its deletion. They may overlap.
    fn holes(&self) -> Vec<Range<Blob>>;

    /// Whether a read of this key gives what was last committed. It can within a hole, too.
    fn is_certain(&self, key: &[u8]) -> Result<bool, Fault>;
}

/// Bytes that take room on a disk until this is dropped, or the process ends. Reads are not checked.
pub trait Scratch: Send + Sync {
    fn read(&self, range: Range<usize>) -> Result<Bytes, Fault>;
}

impl Scratch for Bytes {
    fn read(&self, range: Range<usize>) -> Result<Bytes, Fault> {
        Ok(self.slice(range))
    }
}

/// The logs that a sequencer may hold. The first two are Raft's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LogId {
    Lane,
    Epochs,
    /// The entries of the lanes for which this sequencer is a deputy.
    FirstWard,
    SecondWard,
}

impl LogId {
    pub const ALL: [LogId; 4] = [LogId::Lane, LogId::Epochs, LogId::FirstWard, LogId::SecondWard];
    pub const WARDS: [LogId; 2] = [LogId::FirstWard, LogId::SecondWard];
}

/// An entry of a Raft log, and through its hash every entry before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub index: u64,
    pub term: u64,
    pub hash: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    #[serde(with = "codec::shared")]
    pub data: Bytes,
}

/// A number that a member of a Raft group raises whenever it rejoins, unless its machine's memory
/// shows that it only goes on with its last run. `lockstep_consensus` explains it, in `trust.rs`.
pub type Enrolment = u64;

/// Names one run of a member: its enrolment, and its count of resumptions.
pub type Start = (Enrolment, u32);

/// By member index: the latest that is known of each member of a Raft group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    pub enrolments: [Enrolment; Roster::MAX_MEMBERS],
    /// How often the member has gone on with its last run, and so started without enrolling.
    pub resumptions: [u32; Roster::MAX_MEMBERS],
}

impl Roster {
    pub const MAX_MEMBERS: usize = 5;
    /// How often a member raises its enrolment before it takes part.
    pub const RAISES: u8 = 2;

    /// All that either roster knows.
    pub fn merged(self, other: Roster) -> Roster {
        let resumptions =
            |it| self.resumptions_beside(&other, it).max(other.resumptions_beside(&self, it));
        Roster {
            enrolments: std::array::from_fn(|it| self.enrolments[it].max(other.enrolments[it])),
            resumptions: std::array::from_fn(resumptions),
        }
    }

    pub fn start_of(&self, member: usize) -> Start {
        (self.enrolments[member], self.resumptions[member])
    }

    /// Whether `other` knows of a later start of this member.
    pub fn is_behind(&self, other: &Roster, member: usize) -> bool {
        self.enrolments[member] < other.enrolments[member]
            || self.resumptions[member] < other.resumptions_beside(self, member)
    }

    /// Resumptions no longer count once `other` knows of every raise of a later enrolment.
    fn resumptions_beside(&self, other: &Roster, member: usize) -> u32 {
        let missed_raises = other.enrolments[member].saturating_sub(self.enrolments[member]);
        if missed_raises < Roster::RAISES.into() { self.resumptions[member] } else { 0 }
    }
}

/// Raft's term, the member voted for in it or 0, and what says whether the log may be trusted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub term: u64,
    pub member: u64,
    /// The incarnation of the member for which the log is *intact*: as far as that incarnation knew,
    /// the log holds all that the member has ever acknowledged. `None` on an empty disk and on one
    /// that was proved old, until the member has caught up. An old copy keeps its mark.
    pub intact_for: Option<Incarnation>,
    pub roster: Roster,
    /// The enrolment under which this log last took part in the group.
    pub enrolled_as: Enrolment,
    /// Whether others have known of a later start of the member than this log did, since it last
    /// caught up. A member stores each start before its peers do, so the name has run elsewhere.
    pub is_outdated: bool,
}

impl Vote {
    /// How a founder's logs begin. Nothing else marks a log as intact before its member has caught
    /// up. The Raft library takes term 0 for "no term", and cannot send a message in it.
    pub fn of_founder(incarnation: Incarnation) -> Vote {
        Vote { term: 1, intact_for: Some(incarnation), ..Vote::default() }
    }
}

/// A Raft log as read at start-up. It is not read again: what is retained stays in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredLog {
    pub vote: Vote,
    /// The last entry that was trimmed.
    pub base: EntryId,
    /// Consecutive, from `base.index + 1`.
    pub entries: Vec<Entry>,
}

/// A bound on what a member of a Raft group may have forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryBound {
    /// It has voted in no later term.
    pub term: u64,
    /// A log that ends at or after this term and index holds all that it has acknowledged.
    pub floor: (u64, u64),
}

/// What a member of a Raft group leaves in its machine's memory for its next process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    pub bound: RecoveryBound,
    /// A log that ends before this term and index is an old copy. `None` if the member's log was
    /// not intact to begin with.
    pub durable: Option<(u64, u64)>,
    /// The promise speaks only for the member's own enrolment in this roster.
    pub roster: Roster,
}

/// The promise of a peer that has stopped, which a member keeps for that peer's next process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeptNote {
    pub promise: Promise,
    /// The boot number of the only process that may have it.
    pub returned_to: Option<u64>,
}

/// By member index.
pub type KeptNotes = [Option<KeptNote>; Roster::MAX_MEMBERS];

/// What a sequencer has promised in each of its groups, if it knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promises {
    pub lane: Option<Promise>,
    pub epochs: Option<Promise>,
    /// What it keeps for other members of the epoch log.
    pub kept: KeptNotes,
}

impl Promises {
    /// Of a founder that is known never to have run on its logs.
    pub fn of_founder() -> Promises {
        let Vote { term, roster, .. } = Vote::of_founder(Incarnation::default());
        let nothing =
            Promise { bound: RecoveryBound { term, floor: (0, 0) }, durable: Some((0, 0)), roster };
        Promises { lane: Some(nothing), epochs: Some(nothing), ..Promises::default() }
    }
}

/// One atomic change to a Raft log. Its parts apply in the order of the fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogWrite {
    pub log: LogId,
    pub vote: Option<Vote>,
    /// Whether to drop every entry. If set, so is `base`.
    pub clear: bool,
    /// A new base. Entries up to it are dropped.
    pub base: Option<EntryId>,
    /// Consecutive entries. They replace every stored entry from the first one's index on.
    pub entries: Vec<Entry>,
}

impl LogWrite {
    /// Whether a store may lose this write to damage without reporting that, along with all later
    /// writes of the same kind. To report it would take a second sync. The epoch log knows which of
    /// these entries matter, so a restarted member can find out what it lacks.
    pub fn may_be_lost_unseen(&self) -> bool {
        self.log != LogId::Epochs && self.vote.is_none() && self.base.is_none()
    }
}

impl StoredLog {
    /// A log of a cluster that has just been founded.
    pub fn of_founder() -> StoredLog {
        StoredLog { vote: Vote::of_founder(Incarnation::default()), ..StoredLog::default() }
    }

    /// The meaning of a write, for stores to be tested against.
    pub fn apply(&mut self, write: &LogWrite) {
        self.vote = write.vote.unwrap_or(self.vote);
        self.base = write.base.unwrap_or(self.base);
        let end = write.entries.first().map_or(u64::MAX, |entry| entry.index);
        let kept = self.base.index + 1..end;
        self.entries.retain(|entry| !write.clear && kept.contains(&entry.index));
        self.entries.extend_from_slice(&write.entries);
    }
}
