//! The tables that a [copy](super::outgoing) has yet to send. They keep their room on the disk until then, even if
//! they are merged away.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::{Arc, Mutex, MutexGuard},
};

use super::{
    run::Run,
    table::Table,
    version::{Commit, Version},
};

/// Its lock is never held at the disk, since the replica's own thread takes it.
pub struct Unsent(Mutex<Queue>);

struct Queue {
    /// Of the base, or of the commits that are being sent.
    tables: Run,
    is_in_base: bool,
    commits: VecDeque<Commit>,
    is_following: bool,
}

impl Unsent {
    pub fn of(base: &Version) -> Unsent {
        let (tables, commits) = (base.tables().cloned().collect(), VecDeque::new());
        Unsent(Mutex::new(Queue { tables, is_in_base: true, commits, is_following: true }))
    }

    pub fn follow(&self, commit: &Commit) {
        let mut queue = self.queue();
        if queue.is_following {
            queue.commits.push_back(commit.clone());
        }
    }

    pub fn stop_following(&self) {
        self.queue().is_following = false;
    }

    pub fn skip_commits(&self) {
        self.stop_following();
        self.queue().commits.clear();
    }

    pub fn is_in_base(&self) -> bool {
        self.queue().is_in_base
    }

    pub fn numbers(&self) -> Vec<u64> {
        self.queue().all().map(|table| table.id.number).collect()
    }

    pub fn bytes(&self) -> u64 {
        self.queue().all().map(|table| table.bytes()).sum()
    }

    pub fn later_bytes(&self) -> u64 {
        self.queue().commits.iter().map(Commit::bytes).sum()
    }

    /// Those that have been merged away go first, since sending them frees their room.
    pub fn take_table(&self, current: &Version) -> Option<Arc<Table>> {
        let current = BTreeSet::from_iter(current.tables().map(|table| table.id.number));
        let tables = &mut self.queue().tables;
        match tables.iter().rposition(|table| !current.contains(&table.id.number)) {
            Some(retired) => Some(tables.remove(retired)),
            None => tables.pop(),
        }
    }

    /// Once no table is left, goes on to those of the next commits, which become one. It takes further ones while they fit.
    pub fn take_commits(&self, max_bytes: u64) -> Option<Commit> {
        let mut queue = self.queue();
        queue.is_in_base = false;
        let commits = &mut queue.commits;
        let mut all = commits.pop_front()?;
        let mut bytes = all.bytes();
        while let Some(next) = commits.pop_front_if(|it| bytes + it.bytes() <= max_bytes) {
            bytes += next.bytes();
            all.0.extend(next.0);
        }
        queue.tables = all.tables().cloned().collect();
        Some(all)
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.0.lock().expect("no thread has panicked")
    }
}

impl Queue {
    fn all(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.tables.iter().chain(self.commits.iter().flat_map(Commit::tables))
    }
}
