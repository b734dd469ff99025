//! What a task does once it has its locks: run a transaction, or lend rows and take them back.

use std::collections::BTreeMap;

use lockstep_model::{
    Allowance, Counters, Event, ExecResult, NodeId, PartitionId, Position, Runtime, Size,
    StateHash, Topology, Workspace,
    codec::{self, Raw},
    evaluate,
    message::Addressed,
    slice::{Envelope, Lend, LoanId, RowSet},
};

use super::{
    inbox::Inbox,
    sent_log::{Senders, SentLog},
    stopwatch::Stopwatch,
    task::{Duty, Run, Task},
};
use crate::state::{LoadGroup, State};

/// A row set is sent whole, and unasked, up to this many times `fragment_bytes` and up to this size. A
/// whole one is copied to nine sequencers' connections, and everything behind it on those waits.
const WHOLE_FRAGMENTS: usize = 4;
const MAX_WHOLE_BYTES: usize = 1 << 20;

/// What a task needs before it can finish.
pub enum Need {
    Load(LoadGroup),
    RowSet(LoanId),
}

impl From<LoadGroup> for Need {
    fn from(loads: LoadGroup) -> Need {
        Need::Load(loads)
    }
}

/// Runs of execution results and row sets that have yet to be sent.
#[derive(Default)]
pub struct Outgoing {
    pub exec_results: BTreeMap<NodeId, Vec<u8>>,
    pub row_sets: BTreeMap<PartitionId, Vec<u8>>,
    /// The allowances that the work behind them needed, added up in bytes.
    cost_bytes: usize,
}

impl Outgoing {
    #[inline]
    pub fn charge(&mut self, cost: Allowance) {
        self.cost_bytes += cost.bytes();
    }

    /// Whether as much work has been done as the largest transaction may do. The turn then ends,
    /// which bounds both the wait of these results and the memory that they take.
    #[inline]
    pub fn is_due(&self) -> bool {
        self.cost_bytes >= Allowance::FULL.bytes()
    }
}

/// Everything that tasks work on.
pub struct Performer {
    pub state: State,
    pub inbox: Inbox,
    pub sent_log: SentLog,
    pub senders: Senders,
    pub outgoing: Outgoing,
    pub stopwatch: Stopwatch,
    topology: Topology,
    fragment_bytes: usize,
    workspace: Workspace,
    encoded: Vec<u8>,
}

impl Performer {
    pub fn new(
        state: State,
        inbox: Inbox,
        sent_log: SentLog,
        fragment_bytes: usize,
        topology: Topology,
    ) -> Performer {
        let (senders, outgoing, stopwatch, workspace, encoded) = Default::default();
        Performer {
            state,
            inbox,
            sent_log,
            senders,
            outgoing,
            stopwatch,
            topology,
            fragment_bytes,
            workspace,
            encoded,
        }
    }

    #[inline]
    pub fn goes_whole(&self, row_set: &[u8]) -> bool {
        row_set.len() <= MAX_WHOLE_BYTES.min(WHOLE_FRAGMENTS * self.fragment_bytes)
    }

    /// Finishes the task and gives its change to the state hash, or changes no state and says what
    /// it needs. `lent` remembers between attempts that a loan has gone out.
    #[inline]
    pub fn attempt(
        &mut self,
        task: &Task,
        lent: &mut bool,
        runtime: &mut dyn Runtime,
        counters: &mut Counters,
    ) -> Result<StateHash, Need> {
        match &task.duty {
            Duty::Run(run) => {
                let change = self.run(task, run, runtime)?;
                counters.count(Event::Executed);
                counters.add(Event::Hosted, usize::from(!run.borrowing.loans.is_empty()));
                Ok(change)
            }
            Duty::Lend(lend) => {
                if !*lent {
                    self.lend(task, lend, counters)?;
                    counters.count(Event::Lent);
                    *lent = true;
                }
                self.take_back(task, lend)
            }
        }
    }

    #[inline]
    fn run(
        &mut self,
        task: &Task,
        run: &Run,
        runtime: &mut dyn Runtime,
    ) -> Result<StateHash, Need> {
        let Run { envelope, borrowing, txn } = run;
        let Performer { state, inbox, workspace, .. } = self;
        let position = Position { epoch: task.epoch, index: envelope.index };
        let loan = |index: usize| task.row_set(borrowing.loans[index].loan);
        let mut change = StateHash::default();
        if txn.op.changes_catalog() {
            let exec_result = state.catalog.change(&txn.op, position, &mut change);
            self.report(task, envelope, Allowance::MIN, &exec_result);
            return Ok(change);
        }

        if let Some(late) = (0..borrowing.loans.len()).map(loan).find(|&id| inbox.get(id).is_none())
        {
            return Err(Need::RowSet(late));
        }
        const HERE: &str = "all its loans are here";
        workspace.reset(txn.read_write_set.allowance);
        for (index, access) in txn.read_write_set.accesses.iter().enumerate() {
            if let Some(source) = borrowing.source(index) {
                let portion = borrowing.loans[source].portion;
                inbox.get(loan(source)).expect(HERE).gather(access, portion, workspace);
            } else if let Err(load) = state.gather(access, workspace) {
                return Err(state
                    .cold_rows(Some(load), task.own_accesses(), task.allowance())
                    .into());
            }
        }
        if !borrowing.loans.is_empty() {
            workspace.check_partitions(&txn.read_write_set, self.topology);
        }
        let prior = txn.read_write_set.request.and_then(|request| match run.request_source() {
            Some(source) => inbox.get(loan(source)).expect(HERE).record(),
            None => state.records.get(request.id, task.time),
        });

        let (exec_result, record) =
            evaluate(txn, position, envelope.expired, prior, workspace, &state.catalog, runtime);

        // A return may hold the writes of several tenants, so each is billed as it writes.
        let mut returned_bytes = 0;
        for (key, value) in workspace.changes() {
            match run.source_of(key) {
                Some(source) => {
                    returned_bytes += key.len() + value.map_or(0, |value| value.len());
                    inbox.get(loan(source)).expect(HERE).write(key, value)
                }
                None => state.cache.write(key, value, &mut change),
            }
        }
        match (record, run.request_source()) {
            (Some(record), Some(source)) => {
                returned_bytes += record.outcome.len();
                inbox.get(loan(source)).expect(HERE).set_record(record)
            }
            (Some(record), None) => change += state.records.insert(&record, task.time),
            (None, _) => {}
        }
        if returned_bytes > 0 {
            self.senders.add(txn.read_write_set.tenant, returned_bytes);
        }
        for (index, used) in borrowing.loans.iter().enumerate() {
            if let Some(row_set) = self.inbox.finish_use(loan(index), used) {
                self.send(used.home, loan(index), &row_set);
            }
        }
        self.report(task, envelope, self.workspace.cost(), &exec_result);
        Ok(change)
    }

    fn lend(&mut self, task: &Task, lend: &Lend, counters: &mut Counters) -> Result<(), Need> {
        let Performer { state, workspace, .. } = self;
        let mut row_set = RowSet::default();
        if lend.portions.is_empty() {
            workspace.reset(lend.allowance);
            if let Err(load) = lend.accesses.iter().try_for_each(|it| state.gather(it, workspace)) {
                return Err(state
                    .cold_rows(Some(load), lend.accesses.iter(), lend.allowance)
                    .into());
            }
            if workspace.overfull() {
                row_set.left_out.push(0);
            } else {
                row_set
                    .rows
                    .extend(workspace.rows().into_iter().map(|(key, value)| (key, Some(value))));
            }
        } else {
            let added_bytes;
            (row_set, added_bytes) = state.gather_portions(&lend.portions)?;
            for (portion, bytes) in lend.portions.iter().zip(added_bytes) {
                self.senders.add(portion.tenant, bytes);
            }
        }
        row_set.record = lend.request.and_then(|id| state.records.get(id, task.time));
        counters.add(Event::PortionLeftOut, row_set.left_out.len());
        if !row_set.left_out.is_empty() {
            self.outgoing.charge(lend.allowance);
        }
        let sent_bytes = self.send(lend.host, task.row_set(lend.loan), &row_set);
        if lend.portions.is_empty() {
            self.senders.add(lend.tenant, sent_bytes);
        }
        Ok(())
    }

    fn take_back(&mut self, task: &Task, lend: &Lend) -> Result<StateHash, Need> {
        let mut change = StateHash::default();
        if !lend.returns() {
            return Ok(change);
        }
        let id = task.row_set(lend.loan);
        // The old values must be here, to take them out of the hash.
        for (key, _) in self.inbox.get(id).ok_or(Need::RowSet(id))?.rows() {
            let alone = |load| LoadGroup { loads: vec![load], allowance: Allowance::MIN };
            self.state.cache.need(key).map_err(alone)?;
        }
        let RowSet { rows, record, .. } = self.inbox.discard(id);
        for (key, value) in &rows {
            self.state.cache.write(key, value.as_ref(), &mut change);
        }
        if let Some(record) = record {
            change += self.state.records.insert(&record, task.time);
        }
        Ok(change)
    }

    /// Returns the size of the row set.
    fn send(&mut self, to: PartitionId, id: LoanId, row_set: &RowSet) -> usize {
        self.encoded.clear();
        codec::append(&mut self.encoded, row_set);
        let size = Size { rows: row_set.rows.len(), bytes: self.encoded.len() };
        self.outgoing.charge(Allowance::covering(size, 0));
        if self.goes_whole(&self.encoded) {
            self.sent_log.keep(to, id, &self.encoded);
            codec::append(self.outgoing.row_sets.entry(to).or_default(), &(id, Raw(&self.encoded)));
        } else {
            self.sent_log.keep_large(to, id, std::mem::take(&mut self.encoded).into());
        }
        size.bytes
    }

    #[inline]
    fn report(
        &mut self,
        task: &Task,
        envelope: &Envelope,
        cost: Allowance,
        exec_result: &ExecResult,
    ) {
        self.encoded.clear();
        codec::append(&mut self.encoded, exec_result);
        self.outgoing.charge(cost);
        let (boot, batch) = (envelope.batch.boot, envelope.batch.number);
        let item = Addressed {
            boot,
            batch,
            ordinal: envelope.ordinal,
            cost,
            times: self.stopwatch.finished(task.epoch, envelope),
            exec_result: Raw(&self.encoded),
        };
        codec::append(self.outgoing.exec_results.entry(envelope.batch.origin).or_default(), &item);
    }
}
