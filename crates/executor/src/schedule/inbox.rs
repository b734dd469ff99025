//! Parcels that this partition awaits or is using: loans that it hosts, and returns of its own.
//!
//! Parcels usually come unasked, from whichever replica of the sender is first. One that is late is
//! asked for, from each of the sender's replicas and over each path in turn. A large one comes
//! only when asked for, and each of its pieces prompts the request for the next.
//!
//! Since a parcel can always be asked for again, the inbox drops those for which it has no room. It
//! still takes those of the oldest unfinished epoch, which depends on no later one.

use std::{collections::BTreeMap, time::Duration};

use indexmap::IndexMap;
use lockstep_model::{
    Blob, Change, Epoch, PartitionId, Time, Workspace, codec,
    message::Piece,
    slice::{LoanUse, Parcel, ParcelId},
    txn::{Access, Record},
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{TaskId, renewals::Renewals};

const PATIENCE: Duration = Duration::from_millis(40);
const LONGEST_PATIENCE: Duration = Duration::from_millis(400);
const MOST_WANTED_AT_ONCE: usize = 8192;
const ENCODED: &str = "a replica encoded this";

/// Iterates in an order that depends only on what was done to it, so that a seed replays.
type Map<T> = IndexMap<ParcelId, T, foldhash::fast::RandomState>;

#[derive(Default)]
pub struct Inbox {
    /// Of the parcels that are here, as they arrived.
    bytes: usize,
    max_bytes: usize,
    awaited: Map<Awaited>,
    here: Map<Holding>,
    pub renewals: Renewals,
    /// Tasks whose parcel has come.
    pub woken: Vec<TaskId>,
    /// Of the parcels used since the last checkpoint. Their senders keep them until the next.
    pub used_bytes: usize,
}

struct Awaited {
    from: PartitionId,
    due: Time,
    attempts: u32,
    waiters: SmallVec<[TaskId; 1]>,
    partial: Option<Box<Partial>>,
}

/// The start of a large parcel.
struct Partial {
    fingerprint: u64,
    bytes: Vec<u8>,
}

/// A parcel's content, with the changes that the transactions hosted here have made to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    parcel: Parcel,
    changed_keys: SmallVec<[Blob; 2]>,
    changed_record: bool,
    finished_users: u32,
    /// What the parcel took when it arrived.
    arrived_bytes: usize,
}

/// Late parcels by their sender, the number of times that they have been asked for before, and how
/// many of their bytes are here.
pub type Wanted = BTreeMap<(PartitionId, u32, u64), Vec<ParcelId>>;

impl Inbox {
    pub fn restore(here: Vec<(ParcelId, Holding)>, max_bytes: usize) -> Inbox {
        let bytes = here.iter().map(|(_, holding)| holding.arrived_bytes).sum();
        Inbox { here: here.into_iter().collect(), bytes, max_bytes, ..Inbox::default() }
    }

    /// What a checkpoint must hold.
    pub fn holdings(&self, admitted: Epoch) -> Vec<(ParcelId, Holding)> {
        let in_use = self.here.iter().filter(|(id, _)| id.epoch <= admitted);
        in_use.map(|(&id, holding)| (id, holding.clone())).collect()
    }

    /// Notes that an admitted task needs a parcel. In a replay nobody will send it unasked.
    #[inline]
    pub fn expect(&mut self, id: ParcelId, from: PartitionId, now: Time, replaying: bool) {
        if !self.here.contains_key(&id) {
            let due = if replaying { now } else { now + PATIENCE };
            let awaited =
                Awaited { from, due, attempts: 0, waiters: SmallVec::new(), partial: None };
            self.awaited.entry(id).or_insert(awaited);
        }
    }

    pub fn wake_when_here(&mut self, id: ParcelId, task: TaskId) {
        self.awaited.get_mut(&id).expect("expected at admission").waiters.push(task);
    }

    /// Takes in a run of parcels.
    pub fn receive(&mut self, parcels: &[u8], oldest_open: Epoch, admitted: Epoch) {
        for (sent_as, bytes) in codec::each::<(ParcelId, &[u8])>(parcels) {
            let id = sent_as.renewed().unwrap_or(sent_as);
            // Parcels that come before their slice leave room for those that tasks are waiting for.
            let is_early = id.epoch > admitted && self.bytes < self.max_bytes / 2;
            if !is_early {
                let has_room = id.epoch <= self.last_epoch_with_room(oldest_open);
                let Some(awaited) = self.awaited.get_mut(&id) else { continue };
                if !has_room {
                    // It is asked for again as soon as there is room.
                    awaited.due = Time::default();
                    continue;
                }
            }
            let parcel = match id == sent_as {
                true => Some(codec::decode(bytes).expect(ENCODED)),
                false => self.renewals.resolve(id, codec::decode(bytes).expect(ENCODED)),
            };
            if let Some(parcel) = parcel {
                self.deliver(id, parcel);
            }
        }
    }

    /// Takes in a piece, if it is the next of its parcel. Returns the offset to ask for now, if any.
    pub fn receive_piece(&mut self, piece: Piece, now: Time) -> Option<u64> {
        let Piece { id, fingerprint, offset, bytes, last } = piece;
        let awaited = self.awaited.get_mut(&id)?;
        awaited.partial.take_if(|partial| partial.fingerprint != fingerprint);
        if offset != awaited.offset() {
            return None;
        }
        let new = || Box::new(Partial { fingerprint, bytes: Vec::new() });
        let partial = awaited.partial.get_or_insert_with(new);
        partial.bytes.extend_from_slice(&bytes);
        if last {
            let parcel = codec::decode(&partial.bytes).expect(ENCODED);
            self.deliver(id, parcel);
            return None;
        }
        awaited.due = now + LONGEST_PATIENCE;
        Some(awaited.offset())
    }

    #[inline]
    fn deliver(&mut self, id: ParcelId, parcel: Parcel) {
        self.woken
            .extend(self.awaited.swap_remove(&id).into_iter().flat_map(|awaited| awaited.waiters));
        self.here.entry(id).or_insert_with(|| {
            let arrived_bytes = size_of::<Holding>() + bytes_of(&parcel);
            self.bytes += arrived_bytes;
            let changed_keys = SmallVec::new();
            Holding {
                parcel,
                changed_keys,
                changed_record: false,
                finished_users: 0,
                arrived_bytes,
            }
        });
    }

    #[inline]
    fn remove(&mut self, id: ParcelId) -> Holding {
        let holding = self.here.swap_remove(&id).expect("the parcel is here");
        self.bytes -= holding.arrived_bytes;
        self.used_bytes += bytes_of(&holding.parcel);
        holding
    }

    #[inline]
    fn last_epoch_with_room(&self, oldest_open: Epoch) -> Epoch {
        if self.bytes < self.max_bytes { Epoch(u64::MAX) } else { oldest_open }
    }

    #[inline]
    pub fn get(&mut self, id: ParcelId) -> Option<&mut Holding> {
        self.here.get_mut(&id)
    }

    pub fn discard(&mut self, id: ParcelId) -> Parcel {
        self.remove(id).parcel
    }

    /// Notes that one user of a loan has finished. After the last, gives what to return, if anything.
    #[inline]
    pub fn finish_use(&mut self, id: ParcelId, used: &LoanUse) -> Option<Parcel> {
        let holding = self.get(id).expect("the loan is here");
        holding.finished_users += 1;
        if holding.finished_users < used.users {
            return None;
        }
        let Holding { mut parcel, changed_keys, changed_record, .. } = self.remove(id);
        if !used.returns {
            return None;
        }
        for (heir, renewal) in self.renewals.spend(id, &parcel) {
            // One that is not awaited has been overtaken by the loan itself, or is too early to keep.
            if let Some(parcel) = self.renewals.resolve(heir, renewal).filter(|_| self.awaits(heir))
            {
                self.deliver(heir, parcel);
            }
        }
        parcel.rows.retain(|(key, _)| changed_keys.binary_search(key).is_ok());
        parcel.record.take_if(|_| !changed_record);
        parcel.left_out.clear();
        Some(parcel)
    }

    pub fn awaits(&self, id: ParcelId) -> bool {
        self.awaited.contains_key(&id)
    }

    /// The parcels that it is time to ask for.
    pub fn take_overdue(&mut self, oldest_open: Epoch, now: Time) -> Wanted {
        let (mut wanted, last) = (Wanted::new(), self.last_epoch_with_room(oldest_open));
        let mut overdue: Vec<_> = self
            .awaited
            .iter_mut()
            .filter(|(id, awaited)| awaited.due <= now && id.epoch <= last)
            .collect();
        overdue.sort_unstable_by_key(|(id, _)| **id);
        for (&id, awaited) in overdue.into_iter().take(MOST_WANTED_AT_ONCE) {
            wanted.entry((awaited.from, awaited.attempts, awaited.offset())).or_default().push(id);
            awaited.attempts += 1;
            awaited.due = now + (PATIENCE * awaited.attempts.div_ceil(3)).min(LONGEST_PATIENCE);
        }
        wanted
    }
}

impl Awaited {
    fn offset(&self) -> u64 {
        self.partial.as_ref().map_or(0, |partial| partial.bytes.len() as u64)
    }
}

/// About what its sender keeps.
#[inline]
fn bytes_of(parcel: &Parcel) -> usize {
    let row = |(key, value): &Change| key.len() + value.as_ref().map_or(0, |value| value.len());
    let record = parcel.record.as_ref().map_or(0, |record| record.outcome.len());
    size_of::<ParcelId>() + parcel.rows.iter().map(row).sum::<usize>() + record
}

impl Holding {
    /// Puts the rows of one access in the workspace. `portion` is the transaction's.
    #[inline]
    pub fn gather(&self, access: &Access, portion: u32, workspace: &mut Workspace) {
        if self.parcel.left_out.binary_search(&portion).is_ok() {
            workspace.set_overfull();
        }
        if workspace.overfull() {
            return;
        }
        let rows = &self.parcel.rows;
        let from = rows.partition_point(|(key, _)| *key < access.key);
        let mut covered = rows[from..].iter().take_while(|(key, _)| access.covers(key));
        if access.prefix && workspace.has_prefix(&access.key) {
            workspace.declare_prefix(access, []);
        } else if access.prefix {
            // One row too many is enough to tell that there are too many.
            let present = covered.filter_map(|(key, value)| Some((key.clone(), value.clone()?)));
            workspace.declare_prefix(access, present.take(workspace.allowance().rows() + 1));
        } else {
            workspace.declare_key(access, covered.next().and_then(|(_, value)| value.clone()));
        }
    }

    #[inline]
    pub fn write(&mut self, key: &Blob, value: Option<&Blob>) {
        if let Err(at) = self.changed_keys.binary_search(key) {
            self.changed_keys.insert(at, key.clone());
        }
        match self.parcel.rows.binary_search_by(|(other, _)| other.cmp(key)) {
            Ok(at) => self.parcel.rows[at].1 = value.cloned(),
            Err(at) => self.parcel.rows.insert(at, (key.clone(), value.cloned())),
        }
    }

    pub fn rows(&self) -> &[Change] {
        &self.parcel.rows
    }

    pub fn record(&self) -> Option<Record> {
        self.parcel.record.clone()
    }

    pub fn set_record(&mut self, record: Record) {
        self.parcel.record = Some(record);
        self.changed_record = true;
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::slice::LoanNumber;

    use super::*;
    use crate::schedule::Kept;

    #[test]
    fn pieces_are_joined_once_each_in_order_and_never_from_replicas_that_disagree() {
        let (id, to) = (ParcelId { epoch: Epoch(1), loan: LoanNumber(0) }, PartitionId(0));
        let rows = |byte: u8| vec![("key".into(), Some(vec![byte; 3000].into()))];
        let [wrong, right] = [1, 2].map(|byte| {
            let mut kept = Kept::default();
            kept.keep_large(
                to,
                id,
                codec::encode(&Parcel { rows: rows(byte), ..Parcel::default() }),
            );
            kept
        });
        let mut inbox = Inbox::default();
        inbox.expect(id, PartitionId(1), Time::default(), false);
        let mut hear = |kept: &Kept, offset| {
            inbox.receive_piece(kept.find_piece(to, &[id], offset).unwrap(), Time::default())
        };

        assert_eq!([hear(&wrong, 0), hear(&right, 1024)], [Some(1024), None]);
        let heard = [0, 0, 2048, 1024, 2048].map(|offset| hear(&right, offset));
        assert_eq!(heard, [Some(1024), None, None, Some(2048), None]);
        assert_eq!(inbox.discard(id).rows, rows(2));
    }
}
