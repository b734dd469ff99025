//! Looks after the change log: appends the agreed epochs, trims the oldest, and fills gaps.
//!
//! A state transfer leaves a gap, and so do a new disk and a damaged file. The keeper goes through its gaps in
//! order and asks one sibling for each, a page at a time. After a rest it does the same with the other sibling.
//! A gap that neither can fill stays, and readers are told of it.

use std::ops::Range;

use lockstep_model::{
    Epoch, Event, LogTime, NodeId, Position, Time,
    change_log::{Block, Holdings, Keep},
    message::Sibling,
    store::Fault,
};

use super::{
    Recorder, Writing, Written,
    jobs::{Append, BLOCKS_PER_JOB},
    tail::Tail,
};
use crate::{context::Context, job::Work};

/// The log takes at most this part of the room that rows could otherwise have.
const ROOM_DIVISOR: u64 = 4;

pub struct Keeper {
    pub holdings: Holdings,
    pub tail: Tail,
    is_writing: bool,
    wrote_at: Time,
    /// Why the last job could not write.
    failure: Option<Fault>,
    /// Whether a reader has found less than `holdings` says.
    pub is_in_doubt: bool,
    filling: Filling,
}

#[derive(Default)]
struct Filling {
    /// Which sibling is asked in this pass, and from where it goes on.
    sibling: usize,
    from: Position,
    asked: Option<Range<Position>>,
    /// When the request times out, or the rest ends.
    due: Time,
    arrived: Vec<Block>,
    /// By sibling: before where it has trimmed its log.
    trimmed: [Position; 2],
    /// By sibling: the gaps of which it had nothing when it was last asked.
    lacked: [Vec<Range<Position>>; 2],
}

/// What the keeper must know of the replica.
pub struct Situation {
    /// The log takes no later epoch.
    pub agreed: Epoch,
    pub admitted: Epoch,
    pub time: LogTime,
    pub disk_room: u64,
    /// How much of the pending entries checkpoints have room for.
    pub max_pending_bytes: u64,
    /// Whether a reader waits for the log to grow.
    pub is_awaited: bool,
}

impl Keeper {
    pub fn new(holdings: Holdings, lasting_gaps: &[Range<Position>], now: Time) -> Keeper {
        let (tail, is_writing, failure, is_in_doubt) = Default::default();
        let filling = Filling { lacked: [lasting_gaps; 2].map(Vec::from), ..Filling::default() };
        Keeper { holdings, tail, is_writing, wrote_at: now, failure, is_in_doubt, filling }
    }

    pub fn first_gap(&self, recorder: &Recorder) -> Option<Range<Position>> {
        self.holdings.first_gap(recorder.recording.first..recorder.recording.logged)
    }

    /// Whether there are gaps, and both siblings have said that they have nothing of any.
    pub fn has_only_lasting_gaps(&self, recorder: &Recorder) -> bool {
        self.first_gap(recorder).is_some() && self.gaps(recorder).all(|gap| self.lasts(&gap))
    }

    pub fn lasting_gaps(&self, recorder: &Recorder) -> Vec<Range<Position>> {
        self.gaps(recorder).filter(|gap| self.lasts(gap)).collect()
    }

    fn gaps(&self, recorder: &Recorder) -> impl Iterator<Item = Range<Position>> {
        let next =
            |it: &Range<Position>| self.holdings.first_gap(it.end..recorder.recording.logged);
        std::iter::successors(self.first_gap(recorder), next)
    }

    fn lasts(&self, gap: &Range<Position>) -> bool {
        let covers = |it: &Range<Position>| it.start <= gap.start && gap.end <= it.end;
        self.filling.lacked.iter().all(|lacked| lacked.iter().any(covers))
    }

    pub fn notes(&self, recorder: &Recorder) -> impl Iterator<Item = String> {
        let gap = self.first_gap(recorder).map(|Range { start, end }| {
            format!("its change log lacks the positions from {start} up to {end}")
        });
        gap.into_iter().chain(self.failure.iter().map(|it| format!("its change log: {it}")))
    }

    pub fn poll(&mut self, recorder: &mut Recorder, situation: Situation, context: &mut Context) {
        let Situation { agreed, admitted, time, disk_room, max_pending_bytes, is_awaited } =
            situation;
        let (settings, tuning) = (&context.settings, context.tuning.executor);
        let job_bytes = BLOCKS_PER_JOB * tuning.change_block_bytes;
        let share = disk_room.saturating_add(self.holdings.bytes) / ROOM_DIVISOR;
        let max_bytes = settings.change_log_bytes.min(share.max(job_bytes as u64));
        let cannot_keep = self.failure.is_some() && recorder.pending_bytes() > max_pending_bytes;
        if cannot_keep || recorder.recording.stored_bytes() > max_bytes {
            tracing::error!("too many entries are pending: the change log will have a gap");
            context.counters.count(Event::EntriesDropped);
            recorder.logged(admitted.next().start().min(recorder.recording.end), 0);
        }

        let recording = recorder.recording;
        let end = agreed.next().min(recording.end.epoch);
        let can_append = end.start() > recording.logged;
        let pending_bytes = recorder.pending_bytes();
        let is_urgent = self.is_in_doubt
            || !self.filling.arrived.is_empty()
            || (can_append && pending_bytes >= tuning.change_block_bytes as u64);
        let due = match () {
            () if self.failure.is_some() => self.wrote_at + tuning.max_append_interval,
            () if is_urgent => self.wrote_at,
            () if can_append && is_awaited => self.wrote_at + tuning.min_append_interval,
            () => self.wrote_at + tuning.max_append_interval,
        };
        let has_work = can_append || is_urgent || self.holdings.bytes > 0;
        if has_work && !self.is_writing && context.now >= due {
            let append = can_append.then(|| {
                let (runs, end) = recorder.share_before(end, job_bytes);
                let (range, reads_store) =
                    (recording.logged..end.start(), recording.has_stored_entries());
                recorder.appending = range.clone();
                Append {
                    range,
                    runs,
                    reads_store,
                    time,
                    block_bytes: tuning.change_block_bytes,
                    keeps_tail: self.tail.is_wanted(context.now),
                }
            });
            let mut fill = std::mem::take(&mut self.filling.arrived);
            // The log may have changed since they were asked for, and a restart may have cut it short.
            fill.retain(|&Block { from, to, .. }| {
                let within = from.max(recording.first)..to.min(recording.logged);
                self.holdings.first_gap(within) == Some(from..to)
            });
            let retention_ms = settings.change_log_retention.as_millis() as u64;
            let since = LogTime { millis: time.millis.saturating_sub(retention_ms) };
            let keep = Keep { from: recording.first, since, max_bytes };
            context.counters.add(Event::ChangeGapFilled, fill.len());
            context.start(Work::WriteChanges(Box::new(Writing { fill, append, keep })));
            (self.is_writing, self.is_in_doubt, self.wrote_at) = (true, false, context.now);
        } else if has_work && !self.is_writing {
            context.wake_by(due);
        }
        self.ask_for_gaps(recorder, context);
    }

    pub fn written(&mut self, written: Written, recorder: &mut Recorder, context: &mut Context) {
        let Written { logged, stored_bytes, tail, trimmed, holdings, failure } = written;
        if let Some(fault) = failure.as_ref().filter(|_| self.failure.is_none()) {
            tracing::error!("the change log cannot be written: {fault}");
        }
        context.counters.add(Event::ChangesTrimmed, usize::from(trimmed.is_some()));
        recorder.logged(logged, stored_bytes);
        self.tail.extend(tail, &context.tuning.executor);
        recorder.appending = Range::default();
        recorder.recording.first = recorder.recording.first.max(trimmed.unwrap_or_default());
        (self.holdings, self.failure, self.is_writing) = (holdings, failure, false);
    }

    fn ask_for_gaps(&mut self, recorder: &Recorder, context: &mut Context) {
        if self.first_gap(recorder).is_none() || !self.filling.arrived.is_empty() {
            return;
        }
        let (filling, recording) = (&mut self.filling, &recorder.recording);
        if context.now >= filling.due {
            let gap = self.holdings.first_gap(filling.from.max(recording.first)..recording.logged);
            let has_timed_out = filling.asked.take().is_some();
            match gap.filter(|_| !has_timed_out) {
                Some(gap) => {
                    context.send(
                        context.siblings()[filling.sibling],
                        Sibling::WantChanges(gap.clone()),
                    );
                    filling.asked = Some(gap);
                }
                None => {
                    (filling.sibling, filling.from) = (1 - filling.sibling, Position::default())
                }
            }
            filling.due = context.now + context.tuning.executor.max_append_interval;
        }
        context.wake_by(filling.due);
    }

    /// Notes where a sibling's log begins. What all three lack at the start of the log is trimmed, and no gap.
    pub fn hear_trimmed(
        &mut self,
        from: NodeId,
        first: Position,
        recorder: &mut Recorder,
        context: &Context,
    ) {
        let trimmed = &mut self.filling.trimmed;
        trimmed[usize::from(from == context.siblings()[1])] = first;
        let by_both = trimmed[0].min(trimmed[1]);
        if let Some(gap) =
            self.first_gap(recorder).filter(|it| it.start == recorder.recording.first)
        {
            recorder.recording.first = by_both.clamp(gap.start, gap.end);
        }
    }

    /// Takes the first blocks that a sibling has within the range that it was `asked` for, which may be none.
    pub fn receive(
        &mut self,
        from: NodeId,
        asked: Range<Position>,
        blocks: Vec<Block>,
        context: &Context,
    ) {
        let filling = &mut self.filling;
        let lacked = &mut filling.lacked[usize::from(from == context.siblings()[1])];
        lacked.retain(|it| it.end <= asked.start || asked.end <= it.start);
        lacked.extend(blocks.is_empty().then(|| asked.clone()));
        let is_awaited =
            from == context.siblings()[filling.sibling] && filling.asked == Some(asked.clone());
        if is_awaited {
            (filling.asked, filling.due) = (None, context.now);
            filling.from = blocks.last().map_or(asked.end, |last| last.to);
        }
        // On a slow link the reply may come after its timeout, and is then still of use.
        if filling.arrived.is_empty() {
            filling.arrived = blocks;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lockstep_model::{Config, Settings, Topology, store::StateStore};
    use lockstep_portable::blocks;

    use super::*;
    use crate::{Replica, checkpoint::tests::Disk, no_procedures::NoProcedures};

    #[test]
    fn a_reply_from_before_a_restart_fills_the_gap_and_adds_nothing_past_the_logs_end() {
        let (topology, now) = (Topology { lanes: 1, partitions: 1 }, Time::default());
        let (me, runtime) = (topology.replicas().next().unwrap(), Box::new(NoProcedures));
        let context = &mut Replica::new(me, topology, Settings::default(), runtime, 1, now).context;
        let store: Arc<dyn StateStore> = Arc::new(Disk::default());
        let config = Config { recording: true, ..Config::first(topology) };
        let recorder = &mut Recorder::new(Default::default(), false, &config, Epoch(1));
        let (range, time) = (|from, to| Epoch(from).start()..Epoch(to).start(), LogTime::default());
        recorder.logged(Epoch(5).start(), 0);

        let mut keeper = Keeper::new(Holdings::default(), &[], now);
        let blocks = Vec::from(
            [range(1, 5), range(5, 9)]
                .map(|range| blocks::Opened { range, run: Default::default() }.pack(time)),
        );
        keeper.receive(context.siblings()[0], range(1, 9), blocks, context);
        for complete in [Epoch(4), Epoch(6)] {
            context.now = context.now + context.tuning.executor.max_append_interval;
            let (admitted, disk_room, is_awaited) = (complete, 1 << 30, false);
            let situation = Situation {
                agreed: complete,
                admitted,
                time,
                disk_room,
                max_pending_bytes: u64::MAX,
                is_awaited,
            };
            keeper.poll(recorder, situation, context);
            let job = context.effects.jobs.pop().unwrap();
            let Work::WriteChanges(writing) = job.0 else { panic!("it has written nothing") };
            keeper.written(writing.run(&store).unwrap(), recorder, context);
            assert_eq!(keeper.holdings.ranges, [range(1, complete.0 + 1)]);
        }
    }
}
