//! A row set that is in use, with the changes that the transactions hosted here have made to it.
//!
//! A drop passes hundreds of thousands of row sets a second through the inbox. So each is decoded over
//! one that has been used up, and stays in that box.

use lockstep_model::{
    Amount, Blob, Change, PartitionId, Workspace, blob, deposit,
    slice::RowSet,
    txn::{Access, IdempotencyRecord},
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::room::Pool;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holding {
    pub(super) row_set: RowSet,
    /// By row. It may end with the last row that has been changed.
    changed_rows: SmallVec<[bool; 16]>,
    changed_record: bool,
    has_deposits: bool,
    pub(super) finished_users: u32,
    /// What the row set took when it arrived.
    pub(super) arrived_bytes: usize,
    /// Whether this is only what finished users have changed, and the rest must be fetched again.
    pub(super) is_remnant: bool,
    /// Its sender, if it is in the pool of bookings. A checkpoint holds no such row set.
    #[serde(skip)]
    pub(super) booked_from: Option<PartitionId>,
    /// Its [term](crate::exchange::digests::taken_term_of), as it arrived. A restart leaves its open epochs unchecked.
    #[serde(skip)]
    pub(super) term: u32,
}

impl Holding {
    #[inline]
    pub(super) fn pool(&self) -> Pool {
        if self.booked_from.is_some() { Pool::Booked } else { Pool::Open }
    }

    /// The part that its sender cannot supply again, if there is any.
    pub(super) fn remnant(&self) -> Option<Holding> {
        (self.finished_users > 0).then(|| {
            let both = self.rows().iter().zip(&self.changed_rows);
            let rows = both.filter(|it| *it.1).map(|(row, _)| row.clone()).collect();
            let record = self.record().filter(|_| self.changed_record);
            Holding {
                row_set: RowSet { rows, record, left_out: Vec::new() },
                changed_rows: SmallVec::new(),
                arrived_bytes: 0,
                is_remnant: true,
                booked_from: None,
                ..*self
            }
        })
    }

    pub(super) fn catch_up_with(
        &mut self,
        Holding { row_set, finished_users, has_deposits, .. }: Holding,
    ) {
        self.make_places_for(row_set.rows.iter().map(|(key, _)| key));
        row_set.rows.iter().for_each(|(key, value)| self.write(key, value.as_ref()));
        row_set.record.into_iter().for_each(|record| self.set_record(record));
        (self.finished_users, self.has_deposits) = (finished_users, has_deposits);
    }

    /// Leaves only what goes home. Returns whether anything else was there.
    #[inline]
    pub(super) fn keep_only_changes(&mut self) -> bool {
        let RowSet { rows, record, left_out } = &mut self.row_set;
        let (before, mut changed) = (rows.len() + left_out.len(), self.changed_rows.iter());
        rows.retain(|_| changed.next() == Some(&true));
        // The home tells sums from rows by this. Other loans may have come as renewals, which lack it.
        left_out.retain(|_| self.has_deposits);
        record.take_if(|_| !self.changed_record).is_some() || rows.len() + left_out.len() < before
    }

    /// Makes it ready for another row set.
    #[inline]
    pub fn clear(&mut self) {
        self.row_set.clear();
        self.term = 0;
        (self.changed_rows, self.changed_record, self.has_deposits, self.finished_users) =
            Default::default();
    }

    /// Puts the rows of one access in the workspace. `portion` is the transaction's.
    #[inline]
    pub fn gather(&self, access: &Access, portion: u32, workspace: &mut Workspace) {
        if self.row_set.left_out.binary_search(&portion).is_ok() {
            workspace.set_overfull();
        }
        if workspace.overfull() {
            return;
        }
        let rows = &self.row_set.rows;
        let found = self.find(&access.key);
        if !access.prefix {
            workspace.declare_key(access, found.ok().and_then(|at| rows[at].1.clone()));
        } else if let Some(range) = access.range() {
            let rows = range.among(rows, |(key, _)| key);
            workspace
                .declare_range(access, rows.filter_map(|it| Some((it.0.clone(), it.1.clone()?))));
        } else if workspace.has_prefix(&access.key) {
            workspace.declare_prefix(access, []);
        } else {
            let (Ok(from) | Err(from)) = found;
            let covered = rows[from..].iter().take_while(|(key, _)| access.covers(key));
            // One row too many is enough to tell that there are too many.
            let present = covered.filter_map(|(key, value)| Some((key.clone(), value.clone()?)));
            let rows = present.take(workspace.allowance().rows() + 1);
            workspace.declare_prefix(access, rows);
        }
    }

    #[inline]
    fn find(&self, key: &Blob) -> Result<usize, usize> {
        blob::search(self.rows(), key, |(key, _)| key)
    }

    /// Adds those that are missing of some keys that are about to be written. Each write would otherwise move all the later rows.
    pub fn make_places_for<'a>(&mut self, keys: impl IntoIterator<Item = &'a Blob>) {
        let new = keys.into_iter().filter(|key| self.find(key).is_err());
        let mut rows = Vec::from_iter(new.map(|key| ((key.clone(), None), false)));
        if rows.is_empty() {
            return;
        }
        let changed = self.changed_rows.drain(..).chain(std::iter::repeat(false));
        rows.extend(self.row_set.rows.drain(..).zip(changed));
        rows.sort_by(|((a, _), _), ((b, _), _)| a.cmp(b));
        (self.row_set.rows, self.changed_rows) = rows.into_iter().unzip();
    }

    #[inline]
    pub fn write(&mut self, key: &Blob, value: Option<&Blob>) {
        let found = self.find(key);
        match found {
            Ok(at) => self.row_set.rows[at].1 = value.cloned(),
            Err(at) => self.row_set.rows.insert(at, (key.clone(), value.cloned())),
        }
        let (Ok(at) | Err(at)) = found;
        while self.changed_rows.len() < at {
            self.changed_rows.push(false);
        }
        match found {
            _ if at == self.changed_rows.len() => self.changed_rows.push(true),
            Ok(_) => self.changed_rows[at] = true,
            Err(_) => self.changed_rows.insert(at, true),
        }
    }

    #[inline]
    pub fn deposit(&mut self, key: &Blob, amount: Amount) {
        let rows = self.rows();
        let found = self.find(key).ok();
        let value = deposit(found.and_then(|at| rows[at].1.as_deref()), amount);
        self.write(key, Some(&value));
        self.has_deposits = true;
    }

    /// The length of a value that its return will hold only if a further user changes it.
    pub fn unchanged_bytes(&self, key: &Blob) -> usize {
        let found = self.find(key).ok();
        let unchanged = found.filter(|&at| self.changed_rows.get(at) != Some(&true));
        unchanged.and_then(|at| self.rows()[at].1.as_ref()).map_or(0, |value| value.len())
    }

    /// About what its sender keeps.
    #[inline]
    pub fn bytes(&self) -> usize {
        super::bytes_of(&self.row_set)
    }

    pub fn left_out(&self) -> &[u32] {
        &self.row_set.left_out
    }

    pub fn rows(&self) -> &[Change] {
        &self.row_set.rows
    }

    pub fn record(&self) -> Option<IdempotencyRecord> {
        self.row_set.record.clone()
    }

    #[inline]
    pub fn take_record(&mut self) -> Option<IdempotencyRecord> {
        self.row_set.record.take()
    }

    #[inline]
    pub fn set_record(&mut self, record: IdempotencyRecord) {
        self.row_set.record = Some(record);
        self.changed_record = true;
    }
}
