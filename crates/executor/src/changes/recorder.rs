//! Writes an entry for each transaction that decides its request, and holds it until it is in the log.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use lockstep_model::{
    Amount, Blob, Change, Config, Env, Epoch, ExecResult, LogTime, Position, Row, StateHash,
    Workspace,
    catalog::Catalog,
    prefetch::prefetch,
    slice::Slice,
    txn::{IdempotencyRecord, Op, Txn},
};
use lockstep_portable::write::{self, Ran};
use serde::{Deserialize, Serialize};

use super::{Hosts, PendingEntries};

/// What a checkpoint holds of the recorder. Only the latest stretch of recording counts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Recording {
    /// Where recording was switched on.
    pub start: Position,
    /// Where it was switched off, or [`Position::MAX`].
    pub end: Position,
    /// Earlier entries have been trimmed.
    pub first: Position,
    /// Earlier entries are in the log, or in a gap. Later ones are pending, or yet to be made.
    pub logged: Position,
    /// That of the last slice, even if recording is off.
    pub wall_ms: u64,
    pub hosts: Hosts,
    /// The last epoch of which the store may have pending entries, and about how much those take.
    stored_through: Epoch,
    stored_bytes: u64,
}

#[derive(Default)]
pub struct Recorder {
    pub recording: Recording,
    /// What a job is appending to the log. The store must keep these entries, even if they are dropped meanwhile.
    pub(super) appending: Range<Position>,
    /// Whether this partition records the changes that all partitions make.
    records_catalog: bool,
    /// No configuration has been recorded in this epoch, or since.
    pub unconfigured_from: Epoch,
    /// The last move of the receipts' horizon in an epoch that has completed, and the later ones. No checkpoint has them.
    horizon: (Epoch, LogTime),
    later_horizons: VecDeque<(Epoch, LogTime)>,
    pending: BTreeMap<Epoch, Runs>,
    /// Of those that no checkpoint has taken.
    unstored_bytes: usize,
    /// The size of the run that was last added to. A new epoch's is likely to be similar.
    last_run_bytes: usize,
    /// The rows of the transaction that is running, as they were before it.
    rows: Vec<Row>,
    changes: Vec<Change>,
    deposits: Vec<(Blob, Amount)>,
}

/// One epoch's pending entries, in the order in which they were made.
#[derive(Default)]
struct Runs {
    /// The checkpoint that is being stored has these.
    storing: Vec<Bytes>,
    shared: Vec<Bytes>,
    open: Vec<u8>,
}

impl Runs {
    /// Lets jobs have all the entries so far.
    fn share(&mut self) {
        let run = std::mem::take(&mut self.open);
        self.shared.extend((!run.is_empty()).then(|| run.into_boxed_slice().into()));
    }

    fn unstored_bytes(&self) -> usize {
        self.open.len() + self.shared.iter().map(Bytes::len).sum::<usize>()
    }
}

impl Recording {
    pub fn is_on(&self) -> bool {
        self.end == Position::MAX
    }

    /// The part of the log in which partitions that have since been removed may have run transactions.
    pub fn retired(&self) -> Range<Position> {
        self.first..if self.first < self.end { self.hosts.complete_from } else { self.first }
    }

    pub fn has_stored_entries(&self) -> bool {
        self.stored_through >= self.logged.epoch
    }

    pub fn stored_bytes(&self) -> u64 {
        if self.has_stored_entries() { self.stored_bytes } else { 0 }
    }
}

impl Recorder {
    /// `config` is in force in the epoch `next`, which has yet to be admitted.
    pub fn new(recording: Recording, records_catalog: bool, config: &Config, next: Epoch) -> Self {
        let unconfigured_from = if records_catalog { next } else { Epoch(0) };
        let mut recorder =
            Recorder { recording, records_catalog, unconfigured_from, ..Recorder::default() };
        // A history may begin with recording on.
        recorder.switch(next, config.records());
        recorder.recording.hosts.follow(next, config);
        recorder
    }

    pub fn unstored_bytes(&self) -> usize {
        self.unstored_bytes
    }

    pub fn pending_bytes(&self) -> u64 {
        self.unstored_bytes as u64 + self.recording.stored_bytes()
    }

    #[inline]
    pub fn records(&self, epoch: Epoch) -> bool {
        epoch < self.recording.end.epoch && epoch >= self.recording.logged.epoch
    }

    /// Follows a configuration that begins with `epoch`, before any task of that is admitted.
    pub fn configure(&mut self, epoch: Epoch, config: &Config, raises_format: bool) {
        self.switch(epoch, config.records());
        self.recording.hosts.follow(epoch, config);
        if self.records_catalog {
            self.unconfigured_from = epoch.next();
            self.add(epoch, |out, _| write::config(out, epoch, config, raises_format));
        }
    }

    fn switch(&mut self, epoch: Epoch, is_on: bool) {
        let start = epoch.start();
        match (self.recording.is_on(), is_on) {
            (false, true) => {
                self.logged(start, 0);
                self.recording =
                    Recording { start, first: start, end: Position::MAX, ..self.recording };
            }
            (true, false) => self.recording.end = start,
            _ => {}
        }
    }

    /// Keeps the rows that a transaction has been given, since running it overwrites them.
    #[inline]
    pub fn before_run(&mut self, epoch: Epoch, txn: &Txn, workspace: &Workspace) {
        if self.records(epoch) && txn.read_write_set.request.is_some() {
            self.rows.clear();
            self.rows.extend(workspace.given_rows());
        }
    }

    /// Records the run that has made `record`. Every run that changes a row makes one, and no repeat does.
    pub fn ran(
        &mut self,
        (txn, record, exec_result): (&Txn, &IdempotencyRecord, &ExecResult),
        time: LogTime,
        workspace: &mut Workspace,
        catalog: &Catalog,
    ) {
        self.changes.extend(workspace.changes().map(|(key, value)| (key.clone(), value.cloned())));
        self.deposits.extend(workspace.deposits().map(|(key, amount)| (key.clone(), amount)));
        let module = match &txn.op {
            Op::Call { module, .. } => catalog.find(module, record.position).map(|it| &it.info),
            _ => None,
        };
        let is_aborted = matches!(exec_result, ExecResult::Decided(_, Err(_)));
        let Env { wall_ms, clocks_disagree, .. } = *workspace.surroundings.env();
        let seed = workspace.surroundings.used_seed();
        self.add(record.position.epoch, |out, Scratch { rows, changes, deposits }| {
            let ran = Ran {
                txn,
                record,
                is_aborted,
                wall_ms,
                clocks_disagree,
                time,
                module,
                seed,
                rows,
                changes,
                deposits,
            };
            write::transaction(out, &ran);
        });
        self.rows.clear();
        self.changes.clear();
        self.deposits.clear();
    }

    /// Records a deploy or a revision that has created a version.
    pub fn changed_catalog(&mut self, position: Position, time: (u64, bool), op: &Op) {
        if self.records_catalog {
            self.add(position.epoch, |out, _| write::module_change(out, position, time, op));
        }
    }

    pub fn admit(&mut self, slice: &Slice) {
        self.recording.wall_ms = slice.wall_ms;
        let known = self.later_horizons.back().unwrap_or(&self.horizon).1;
        if slice.receipts_since > known {
            self.later_horizons.push_back((slice.epoch, slice.receipts_since));
        }
    }

    pub fn completed(&mut self, epoch: Epoch, rows_hash: Option<StateHash>) {
        while let Some(horizon) = self.later_horizons.pop_front_if(|it| it.0 <= epoch) {
            self.horizon = horizon;
        }
        // Epochs may come out of order.
        let horizon = if self.horizon.0 <= epoch { self.horizon.1 } else { LogTime::default() };
        self.add(epoch, |out, _| write::epoch_end(out, epoch, rows_hash, horizon));
    }

    #[inline]
    fn add(&mut self, epoch: Epoch, write: impl FnOnce(&mut Vec<u8>, Scratch)) {
        if self.records(epoch) {
            let Recorder { rows, changes, deposits, .. } = self;
            let fresh = || Runs {
                open: Vec::with_capacity(self.last_run_bytes * 3 / 2),
                ..Runs::default()
            };
            let run = &mut self.pending.entry(epoch).or_insert_with(fresh).open;
            let bytes_before = run.len();
            write(run, Scratch { rows, changes, deposits });
            self.unstored_bytes += run.len() - bytes_before;
            self.last_run_bytes = run.len();
            // Another core has last read this memory, so the next entry would wait for it.
            prefetch(run.spare_capacity_mut());
        }
    }

    /// The entries in memory before `end`, or before an earlier epoch once they pass `max_bytes`, with
    /// that bound.
    pub fn share_before(&mut self, end: Epoch, max_bytes: usize) -> (Vec<Bytes>, Epoch) {
        let (mut all, mut bytes) = (Vec::new(), 0);
        for (&epoch, runs) in self.pending.range_mut(..end) {
            if bytes >= max_bytes {
                return (all, epoch);
            }
            runs.share();
            for run in runs.storing.iter().chain(&runs.shared) {
                bytes += run.len();
                all.push(run.clone());
            }
        }
        (all, end)
    }

    /// Lets go of the entries before `end`, of which the store had `stored_bytes`.
    pub fn logged(&mut self, end: Position, stored_bytes: u64) {
        let recording = &mut self.recording;
        recording.logged = recording.logged.max(end);
        recording.stored_bytes = recording.stored_bytes().saturating_sub(stored_bytes);
        while let Some(oldest) = self.pending.first_entry().filter(|it| *it.key() < end.epoch) {
            self.unstored_bytes -= oldest.remove().unstored_bytes();
        }
    }

    /// For a checkpoint: the pending entries that the store lacks. Take the [`Recording`] after this.
    pub fn take_pending(&mut self) -> PendingEntries {
        let mut all = Vec::new();
        for (&epoch, runs) in &mut self.pending {
            runs.share();
            runs.storing = std::mem::take(&mut runs.shared);
            all.extend(runs.storing.iter().cloned());
            self.recording.stored_through = self.recording.stored_through.max(epoch);
        }
        self.recording.stored_bytes += std::mem::take(&mut self.unstored_bytes) as u64;
        PendingEntries { runs: all, logged: self.recording.logged, kept: self.appending.clone() }
    }

    /// Notes that the entries last taken are in the store.
    pub fn checkpointed(&mut self) {
        self.pending.retain(|_, runs| {
            runs.storing.clear();
            runs.unstored_bytes() > 0
        });
    }
}

/// What [`Recorder::ran`] has gathered.
struct Scratch<'a> {
    rows: &'a [Row],
    changes: &'a [Change],
    deposits: &'a [(Blob, Amount)],
}
