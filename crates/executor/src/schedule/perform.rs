//! What a task does once it has its locks: run a transaction, or lend rows and take them back.

use std::collections::BTreeMap;

use lockstep_model::{
    Counters, Event, NodeId, PartitionId, Position, Runtime, StateHash, Verdict, Workspace,
    codec::{self, Raw},
    evaluate,
    message::Addressed,
    slice::{Lend, Parcel, ParcelId, Seat},
    txn::Op,
};

use super::{
    inbox::Inbox,
    kept::Kept,
    task::{Duty, Run, Task},
};
use crate::state::{Load, State};

/// A slice runs in one go, and a request of a few bytes can have a verdict of megabytes. So beyond
/// this much in one turn, large verdicts are dropped, and their gateways send the requests again.
const MOST_LARGE_VERDICT_BYTES: usize = 128 << 20;
const LARGE_VERDICT_BYTES: usize = 4 << 10;
/// A parcel is sent whole, and unasked, up to this many times `piece_bytes`. By default that is
/// twice what one transaction may read.
const WHOLE_PIECES: usize = 4;

/// What a task needs before it can finish.
pub enum Need {
    Load(Load),
    Parcel(ParcelId),
}

impl From<Load> for Need {
    fn from(load: Load) -> Need {
        Need::Load(load)
    }
}

/// Runs of verdicts and parcels that have yet to be sent.
#[derive(Default)]
pub struct Outgoing {
    pub verdicts: BTreeMap<NodeId, Vec<u8>>,
    pub parcels: BTreeMap<PartitionId, Vec<u8>>,
    large_verdict_bytes: usize,
}

/// Everything that tasks work on.
pub struct Performer {
    pub state: State,
    pub inbox: Inbox,
    pub kept: Kept,
    pub outgoing: Outgoing,
    piece_bytes: usize,
    workspace: Workspace,
    encoded: Vec<u8>,
}

impl Performer {
    pub fn new(state: State, inbox: Inbox, kept: Kept, piece_bytes: usize) -> Performer {
        let (outgoing, workspace, encoded) = Default::default();
        Performer { state, inbox, kept, outgoing, piece_bytes, workspace, encoded }
    }

    #[inline]
    pub fn goes_whole(&self, parcel: &[u8]) -> bool {
        parcel.len() <= WHOLE_PIECES * self.piece_bytes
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
                    self.lend(task, lend)?;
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
        let Run { seat, borrowing, txn } = run;
        let Performer { state, inbox, workspace, .. } = self;
        let position = Position { epoch: task.epoch, index: seat.index };
        let loan = |index: usize| task.parcel(borrowing.loans[index].loan);
        let mut change = StateHash::default();
        if let Op::Deploy { name, version, code } = &txn.op {
            let verdict = state.catalog.deploy(name, *version, code, position, &mut change);
            self.report(seat, &verdict);
            return Ok(change);
        }

        if let Some(late) = (0..borrowing.loans.len()).map(loan).find(|&id| inbox.get(id).is_none())
        {
            return Err(Need::Parcel(late));
        }
        const HERE: &str = "all its loans are here";
        workspace.reset();
        for (index, access) in txn.footprint.accesses.iter().enumerate() {
            match borrowing.source(index) {
                Some(source) => inbox.get(loan(source)).expect(HERE).gather(access, workspace),
                None => state.gather(access, workspace)?,
            }
        }
        let prior = txn.footprint.request.and_then(|request| match run.request_source() {
            Some(source) => inbox.get(loan(source)).expect(HERE).record(),
            None => state.records.get(request.id, task.time),
        });

        let (verdict, record) =
            evaluate(txn, position, seat.expired, prior, workspace, &state.catalog, runtime);

        for (key, value) in workspace.changes() {
            match run.source_of(key) {
                Some(source) => inbox.get(loan(source)).expect(HERE).write(key, value),
                None => state.cache.write(key, value, &mut change),
            }
        }
        match (record, run.request_source()) {
            (Some(record), Some(source)) => inbox.get(loan(source)).expect(HERE).set_record(record),
            (Some(record), None) => change += state.records.insert(&record, task.time),
            (None, _) => {}
        }
        for (index, used) in borrowing.loans.iter().enumerate() {
            if let Some(parcel) = self.inbox.finish_use(loan(index), used) {
                self.send(used.home, loan(index), &parcel);
            }
        }
        self.report(seat, &verdict);
        Ok(change)
    }

    fn lend(&mut self, task: &Task, lend: &Lend) -> Result<(), Need> {
        let Performer { state, workspace, .. } = self;
        workspace.reset();
        if lend.sole {
            lend.accesses.iter().try_for_each(|access| state.gather(access, workspace))?;
        } else {
            state.gather_shared(&lend.accesses, workspace)?;
        }
        let rows = workspace.rows().into_iter().map(|(key, value)| (key, Some(value))).collect();
        let record = lend.request.and_then(|id| state.records.get(id, task.time));
        let id = task.parcel(lend.loan);
        self.send(lend.host, id, &Parcel { rows, record });
        Ok(())
    }

    fn take_back(&mut self, task: &Task, lend: &Lend) -> Result<StateHash, Need> {
        let mut change = StateHash::default();
        if !lend.returns() {
            return Ok(change);
        }
        let id = task.parcel(lend.loan);
        // The old values must be here, to take them out of the hash.
        for (key, _) in self.inbox.get(id).ok_or(Need::Parcel(id))?.rows() {
            self.state.cache.need(key)?;
        }
        let Parcel { rows, record } = self.inbox.discard(id);
        for (key, value) in &rows {
            self.state.cache.write(key, value.as_ref(), &mut change);
        }
        if let Some(record) = record {
            change += self.state.records.insert(&record, task.time);
        }
        Ok(change)
    }

    fn send(&mut self, to: PartitionId, id: ParcelId, parcel: &Parcel) {
        self.encoded.clear();
        codec::append(&mut self.encoded, parcel);
        if !self.goes_whole(&self.encoded) {
            return self.kept.keep_large(to, id, std::mem::take(&mut self.encoded).into());
        }
        self.kept.keep(to, id, &self.encoded);
        codec::append(self.outgoing.parcels.entry(to).or_default(), &(id, Raw(&self.encoded)));
    }

    #[inline]
    fn report(&mut self, seat: &Seat, verdict: &Verdict) {
        self.encoded.clear();
        codec::append(&mut self.encoded, verdict);
        if self.encoded.len() > LARGE_VERDICT_BYTES {
            self.outgoing.large_verdict_bytes += self.encoded.len();
            if self.outgoing.large_verdict_bytes > MOST_LARGE_VERDICT_BYTES {
                return;
            }
        }
        let (boot, batch) = (seat.batch.boot, seat.batch.number);
        let item = Addressed { boot, batch, ordinal: seat.ordinal, verdict: Raw(&self.encoded) };
        codec::append(self.outgoing.verdicts.entry(seat.batch.origin).or_default(), &item);
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{LaneId, Output, Settings, Zone, limits, log::BatchId};

    use super::*;
    use crate::state::{Cache, Records};

    #[test]
    fn a_slice_of_huge_reads_does_not_pile_up_its_verdicts_or_crowd_out_small_ones() {
        let records = Records::new(&Settings::default(), StateHash::default());
        let state = State { cache: Cache::new(0, 1), records, catalog: Default::default() };
        let mut performer = Performer::new(state, Inbox::default(), Kept::default(), 1 << 20);
        let origin = NodeId::Sequencer(LaneId(0), Zone(0));
        let batch = BatchId { origin, boot: 1, number: 1 };
        let seat = Seat { index: 0, batch, ordinal: 0, expired: false };
        let value = Output::Value(vec![0; limits::RESULT_BYTES].into());
        let huge = Verdict::Decided(Position::default(), Ok(value));

        (0..80).for_each(|count| performer.report(&seat.plus(count), &huge));
        performer.report(&seat.plus(80), &Verdict::Expired);

        let run = &performer.outgoing.verdicts[&origin];
        assert!(run.len() <= 256 << 20, "{} bytes", run.len());
        assert_eq!(codec::each::<Addressed>(run).last().unwrap().ordinal, 80);
    }
}
