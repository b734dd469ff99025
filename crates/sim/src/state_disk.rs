//! A replica's disk: an ordered map in memory, with atomic commits, that can be made to fail.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, Weak},
};

use bytes::Bytes;
use lockstep_executor::{checksum, pack};
use lockstep_model::{
    Blob, Change, Epoch,
    change_log::{ChangeLog, MemoryChangeLog},
    codec,
    message::fingerprint,
    store::{
        Direction, Fault, Incoming, Margin, Outgoing, Scratch, StateStore, View, Visit, Write,
    },
    tag_of,
};

use crate::{cost::Meter, dice::Dice, state_copy, witness::Witnessed};

/// Shared between the disk, its snapshots and its backups until one of them changes.
pub type Rows = Arc<BTreeMap<Blob, Blob>>;

/// How many changes a disk remembers, to undo one.
const MAX_REPLACED: usize = 256;
const MAX_SCRATCH_ROOM_BYTES: u64 = 1 << 40;

#[derive(Default)]
pub struct StateDisk {
    state: Mutex<State>,
    /// The bytes read and written, through the disk or any of its snapshots.
    pub moved_bytes: Arc<Meter>,
    pub change_log: MemoryChangeLog,
}

#[derive(Default)]
pub struct State {
    pub rows: Rows,
    pub defect: Option<Defect>,
    /// What some keys held before their latest changes.
    replaced: VecDeque<Change>,
    /// The bytes of rows that it has room for, if that is limited.
    pub capacity: Option<u64>,
    /// How far a commit may pass that, if that is limited.
    pub overdraft: Option<u64>,
    /// Whether it has no room until a compaction ends.
    pub awaits_compaction: bool,
    pub margin: Margin,
    /// How many reads need not wait for the disk, and how many have tried.
    pub cached_percent: u64,
    quick_reads: u64,
    /// Whether scratch files read back as zeros.
    pub loses_scratch: bool,
    /// The copies that are being sent.
    pub copies: Vec<Weak<state_copy::Later>>,
    /// Whether a sibling's copy fits only in the place of this store.
    pub has_room_for_one_store: bool,
    /// The numbers of the writes of pieces, from the next on, for which it has no room.
    pub refused_pieces: Range<u64>,
    /// If anything has happened that may leave a gap in the change log: the last epoch that the gap can hold.
    pub may_lack_changes_through: Option<Epoch>,
}

/// A row that has been made to [rot](StateDisk::rot), with its value before and after.
#[derive(Clone)]
pub struct RottenRow {
    pub key: Blob,
    pub right: Blob,
    pub wrong: Blob,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// Every read fails its checksum.
    Corrupt,
    /// The next commit reports failure, which does not say whether it reached the disk.
    CommitFails { applied: bool },
}

impl State {
    pub fn stored_bytes(&self) -> u64 {
        self.rows.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }

    pub fn refuses_piece(&mut self) -> bool {
        let Range { start, end } = self.refused_pieces;
        self.refused_pieces = start.saturating_sub(1)..end.saturating_sub(1);
        start == 0 && end > 0
    }

    fn set(&mut self, key: Blob, value: Option<Blob>) -> Option<Blob> {
        let rows = Arc::make_mut(&mut self.rows);
        match value {
            Some(value) => rows.insert(key, value),
            None => rows.remove(&key),
        }
    }
}

/// An empty store that never fails, and whose reads never wait.
pub fn store_in_memory() -> Arc<dyn StateStore> {
    let disk = Arc::<StateDisk>::default();
    disk.state().cached_percent = 100;
    Arc::new(Witnessed::<dyn StateStore>(disk))
}

fn is_row_or_record(key: &[u8]) -> bool {
    key[0] <= 0x80
}

/// The stored key and value that hold a user's key, alone or in a pack, and then the user's value.
fn find_row<'a>(rows: &'a Rows, key: &'a [u8]) -> Option<(&'a [u8], &'a [u8], &'a [u8])> {
    rows.iter().find_map(|(stored_key, stored)| {
        let stored = &stored[..stored.len().checked_sub(checksum::BYTES)?];
        if stored_key.ends_with(key) {
            return Some((&stored_key[..], stored, stored));
        }
        stored_key.ends_with(tag_of(key)).then_some(())?;
        let (_, value) = pack::rows(tag_of(key), stored).find(|row| *row.0 == *key)?;
        Some((&stored_key[..], stored, value))
    })
}

impl State {
    pub const UNTIL_IT_SERVES: Option<Epoch> = Some(Epoch(u64::MAX));
}

impl StateDisk {
    pub fn holding(rows: Rows) -> Arc<StateDisk> {
        let state = Mutex::new(State {
            rows,
            may_lack_changes_through: State::UNTIL_IT_SERVES,
            ..State::default()
        });
        Arc::new(StateDisk { state, ..StateDisk::default() })
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("one thread")
    }

    /// Changes the stored value of a user's key behind the replica's back, if it is stored. The row
    /// gets a fitting checksum and witness, as if it had changed before those were computed.
    pub fn rot(&self, key: &[u8]) -> Option<RottenRow> {
        let rows = self.state().rows.clone();
        let (stored_key, stored, right) = find_row(&rows, key)?;
        let wrong = Vec::from_iter(right.iter().map(|byte| byte ^ 0x10));
        let mut changed = Vec::new();
        if stored_key.ends_with(key) {
            changed.clone_from(&wrong);
        } else {
            for (other, value) in pack::rows(tag_of(key), stored) {
                let value = if *other == *key { &wrong } else { value };
                assert!(pack::push(&mut changed, &other, value, usize::MAX));
            }
        }
        let stored = checksum::add(stored_key, &changed);
        let copy = StateDisk::holding(rows.clone());
        let mut write = [(stored_key, Some(&stored[..]))].into_iter();
        Witnessed::<dyn StateStore>(copy.clone()).commit(&mut write).expect("the copy is sound");
        self.state().rows = copy.state().rows.clone();
        Some(RottenRow { key: key.into(), right: right.into(), wrong: wrong.into() })
    }

    pub fn holds(&self, rotten: &RottenRow) -> bool {
        find_row(&self.state().rows, &rotten.key).is_some_and(|(.., value)| *value == *rotten.wrong)
    }

    /// Removes any one stored key, if there are any.
    pub fn lose(&self, dice: &mut Dice) -> bool {
        let mut state = self.state();
        let Some(last) = (state.rows.len() as u64).checked_sub(1) else { return false };
        let key = state.rows.keys().nth(dice.between(0, last) as usize).cloned();
        state.set(key.expect("it was counted"), None);
        true
    }

    /// Undoes a recent change to a row or a record: it vanishes, is older, or comes back.
    pub fn revert(&self, dice: &mut Dice) -> bool {
        let mut state = self.state();
        let Some(last) = (state.replaced.len() as u64).checked_sub(1) else { return false };
        let (key, old) = state.replaced[dice.between(0, last) as usize].clone();
        state.set(key, old.clone()) != old
    }

    /// Flips a bit in one of the stored rows or idempotency records, if there are any.
    pub fn flip(&self, dice: &mut Dice) -> bool {
        let mut state = self.state();
        let rows = Arc::make_mut(&mut state.rows).iter_mut();
        let mut rows: Vec<_> = rows.filter(|(key, _)| is_row_or_record(key)).collect();
        let Some(last) = (rows.len() as u64).checked_sub(1) else { return false };
        let (_, stored) = &mut rows[dice.between(0, last) as usize];
        let mut bytes = stored.to_vec();
        let at = dice.between(0, bytes.len() as u64 - 1) as usize;
        bytes[at] ^= 1;
        **stored = bytes.into();
        true
    }

    /// Whether it holds a sibling's copy that has not been found to add up.
    pub fn is_unproven(&self) -> bool {
        self.state().rows.contains_key(&[0x87][..])
    }

    fn count(&self, key: &[u8], value: Option<&[u8]>) {
        self.moved_bytes.add((key.len() + value.map_or(0, <[u8]>::len)) as u64);
    }

    pub fn readable(&self) -> Result<Rows, Fault> {
        let state = self.state();
        match state.defect {
            Some(Defect::Corrupt) => Err(Fault::Corrupt("a simulated bad checksum".into())),
            _ => Ok(state.rows.clone()),
        }
    }
}

impl View for StateDisk {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        let value = self.readable()?.get(key).cloned();
        self.count(key, value.as_deref());
        Ok(value)
    }

    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault> {
        self.readable()?.scan_in(direction, from, to, &mut |key, value| {
            self.count(key, Some(value));
            visit(key, value)
        })
    }
}

impl StateStore for StateDisk {
    fn get_at_once(&self, key: &[u8]) -> Option<Option<Blob>> {
        let (rows, mut state) = (self.readable().ok()?, self.state());
        state.quick_reads += 1;
        let is_cached = fingerprint(&state.quick_reads.to_le_bytes()) % 100 < state.cached_percent;
        is_cached.then(|| rows.get(key).cloned())
    }

    fn commit(&self, writes: &mut dyn Iterator<Item = Write>) -> Result<(), Fault> {
        let writes: Vec<_> = writes.collect();
        assert!(
            writes.is_sorted_by(|a, b| a.0 < b.0),
            "a commit's keys must be strictly ascending"
        );
        let mut state = self.state();
        let failure = state.defect.take_if(|defect| *defect != Defect::Corrupt);
        if failure != Some(Defect::CommitFails { applied: false }) {
            state.copies.retain(|it| it.strong_count() > 0);
            for later in state.copies.iter().filter_map(Weak::upgrade) {
                let owned = |&(key, value): &Write| (Blob::from(key), value.map(Blob::from));
                let encoded = codec::encode(&Vec::from_iter(writes.iter().map(owned)));
                later.lock().expect("one thread").push_back(encoded);
            }
            for (key, value) in writes {
                self.count(key, value);
                let old = state.set(key.into(), value.map(Blob::from));
                if is_row_or_record(key) {
                    state.replaced.push_front((key.into(), old));
                    state.replaced.truncate(MAX_REPLACED);
                }
            }
        }
        failure.map_or(Ok(()), |_| Err(Fault::Disk("a simulated failed write".into())))
    }

    fn send_copy(self: Arc<Self>) -> Box<dyn Outgoing> {
        Box::new(state_copy::Sender::begin(self))
    }

    fn receive_copy(self: Arc<Self>, marks: Vec<Change>) -> Box<dyn Incoming> {
        Box::new(state_copy::Receiver::new(self, marks))
    }

    fn room(&self) -> Result<u64, Fault> {
        let state = self.state();
        let room = state
            .capacity
            .map_or(u64::MAX, |capacity| capacity.saturating_sub(state.stored_bytes()));
        Ok(if state.awaits_compaction { 0 } else { room })
    }

    fn tend_compaction(&self) -> Result<bool, Fault> {
        Ok(self.state().awaits_compaction)
    }

    fn margin(&self) -> Result<Margin, Fault> {
        Ok(self.state().margin)
    }

    fn overdraft(&self) -> Result<u64, Fault> {
        Ok(self.state().overdraft.unwrap_or(u64::MAX))
    }

    fn change_log(&self) -> &dyn ChangeLog {
        &self.change_log
    }

    fn scratch(&self, parts: &[Bytes], spare_bytes: usize) -> Result<Arc<dyn Scratch>, Fault> {
        if spare_bytes as u64 > self.room()?.min(MAX_SCRATCH_ROOM_BYTES)
            || self.state().defect.is_some()
        {
            return Err(Fault::Disk("a simulated failed write".into()));
        }
        let mut bytes = parts.concat();
        if self.state().loses_scratch {
            bytes.fill(0);
        }
        let bytes = Bytes::from(bytes);
        self.count(&[], Some(&bytes));
        Ok(Arc::new(ScratchFile { bytes, moved_bytes: self.moved_bytes.clone() }))
    }

    fn snapshot(self: Arc<Self>) -> Arc<dyn View> {
        let state = self.state();
        let (rows, defect) = (state.rows.clone(), state.defect);
        let state = Mutex::new(State { rows, defect, ..State::default() });
        Arc::new(StateDisk { state, moved_bytes: self.moved_bytes.clone(), ..StateDisk::default() })
    }
}

struct ScratchFile {
    bytes: Bytes,
    moved_bytes: Arc<Meter>,
}

impl Scratch for ScratchFile {
    fn read(&self, range: Range<usize>) -> Result<Bytes, Fault> {
        self.moved_bytes.add(range.len() as u64);
        self.bytes.read(range)
    }
}
