//! Answers those who read the change log: callers of the API, and siblings that fill their gaps.
//!
//! The replica keeps nothing for a reader between two queries. So a slow reader costs nothing, and holds nothing back.

use std::ops::Range;

use lockstep_model::{
    Event, NodeId, Position, Time, change_log::Block, log::Branch, message::Sibling, store::Fault,
};

use super::Running;
use crate::{
    changes::{Reading, Situation},
    context::Context,
    job::{Reader, Work},
    query::{Answer, Asker, ChangePage, Query, QueryId, Reply, Standing, Unanswered},
    reads::Source,
};

/// Askers [share](Asker::has_place) these, and one that is alone gets three fifths.
pub const MAX_RUNNING_READS: usize = 5;
const MAX_WAITING_READS: usize = 430;

#[derive(Default)]
pub struct Readers {
    /// For entries that are not in the log yet, or for a job.
    waiting: Vec<Waiting>,
    /// A sibling is no asker.
    running: Vec<(Reader, Option<Asker>)>,
}

struct Waiting {
    id: QueryId,
    asker: Asker,
    range: Range<Position>,
    cuts: bool,
    deadline: Time,
}

impl Running {
    pub fn query(&mut self, id: QueryId, asker: Asker, query: Query, context: &mut Context) {
        let deadline = context.now + context.tuning.executor.max_read_wait;
        let cuts = matches!(query, Query::Changes(_));
        match query {
            _ if !self.may_give_data(context.now) => {
                context.answer(id, Err(Unanswered::NotServing))
            }
            Query::Standing => context.answer(id, Ok(Reply::Standing(self.standing(context.now)))),
            Query::Branches => context.answer(id, self.branches()),
            Query::Changes(_) | Query::UncutChanges(_)
                if !asker.has_place(
                    MAX_WAITING_READS,
                    self.readers.waiting.iter().map(|it| it.asker),
                ) =>
            {
                context.answer(id, Err(Unanswered::Busy))
            }
            Query::Changes(range) | Query::UncutChanges(range) => {
                self.readers.waiting.push(Waiting { id, asker, range, cuts, deadline })
            }
            Query::OpenSnapshot => self.snapshots.open(id, asker, context),
            Query::ReadSnapshot(lease, part) => {
                self.snapshots.read(id, asker, lease, part, context)
            }
            Query::CloseSnapshot(lease) => self.snapshots.close(id, lease, context),
            Query::Code(digest) => match self.scheduler.state().catalog.code_in_memory(digest) {
                Some(code) => context.answer(id, Ok(Reply::Code(code))),
                None => self.snapshots.queue(id, asker, Work::ReadCode(id, digest), context),
            },
        }
    }

    fn standing(&self, now: Time) -> Standing {
        let recording = &self.scheduler.recorder().recording;
        let config = self.scheduler.config();
        let unremoved = config.topology().all_partitions().filter(|&it| !config.is_joining(it));
        Standing {
            admitted: self.admitted(),
            confirmed: self.audit.confirmed(),
            restored_at: self.audit.began,
            time: self.scheduler.time(),
            wall_ms: recording
                .wall_ms
                .max(self.wall_time.within(config.time_set.back_in..=self.admitted())),
            time_set: config.time_set,
            branch: self.branch_for_readers(),
            recorded_since: recording.start,
            unconfigured_from: self.scheduler.recorder().unconfigured_from,
            started_by: self.subscription.goal,
            receipt_retention_s: config
                .lists_receipt_retention()
                .then_some(config.receipt_retention_s),
            hosts: recording.hosts,
            is_in_touch: self.subscription.lag(self.admitted(), now).is_some(),
            is_serving: self.impediment(now).is_none(),
            is_pinned: self.disk_room.is_pinned,
            is_making_room: self.disk_room.is_making_room(),
            active_partitions: config.placement.topology().partitions,
            unremoved_partitions: unremoved.count() as u16,
        }
    }

    /// It has no answer in the few epochs between a new branch and the configuration that lists it.
    fn branches(&self) -> Answer {
        let (config, admitted) = (self.scheduler.config(), self.admitted());
        let genesis = &self.scheduler.move_tasks.settings.genesis;
        let newest = Some(self.branch()).filter(|it| *it != Branch::default());
        if newest.is_some_and(|it| config.lacks_branch(it, genesis)) {
            return Err(Unanswered::NotServing);
        }
        let branches = config.branches_with(newest.as_slice(), genesis);
        Ok(Reply::Branches {
            branches,
            left: self.scheduler.frontier().left_branches.clone(),
            admitted,
        })
    }

    #[inline]
    pub(super) fn source_for_reads(&mut self, now: Time) -> Option<Source<'_>> {
        self.may_give_data(now).then(|| Source {
            dispatcher: self.subscription.dispatcher(),
            received: self.received(),
            is_current: self.subscription.is_current(self.admitted(), now),
            trails: !self.is_active(now),
            scheduler: &mut self.scheduler,
        })
    }

    /// A replica that is behind may, since its past is true.
    fn may_give_data(&self, now: Time) -> bool {
        self.is_checked() && !self.audit.is_mute(now)
    }

    /// Answers the readers that it can, and looks after the log.
    pub(super) fn tend_changes(&mut self, context: &mut Context) {
        let mut waiting = std::mem::take(&mut self.readers.waiting);
        waiting.retain(|query| !self.serve(query, context));
        let situation = Situation {
            agreed: self.audit.agreed(),
            admitted: self.admitted(),
            time: self.scheduler.time(),
            disk_room: self.disk_room.bytes,
            max_pending_bytes: self.disk_room.max_carried_bytes(),
            is_awaited: !waiting.is_empty(),
        };
        let recorder = self.scheduler.recorder();
        if recorder.recording.logged < recorder.recording.end {
            let tuning = &context.tuning.executor;
            let is_urgent = situation.is_awaited
                || recorder.pending_bytes() >= tuning.change_block_bytes as u64;
            if is_urgent {
                let period = tuning.min_append_interval;
                self.audit.hasten(&self.scheduler.hash_history, period, context);
            }
        }
        self.readers.waiting = waiting;
        self.change_log.poll(self.scheduler.recorder_mut(), situation, context);
    }

    /// Whether the query has been answered, or given to a job.
    fn serve(&mut self, query: &Waiting, context: &mut Context) -> bool {
        let Waiting { id, asker, ref range, cuts, deadline } = *query;
        let (recording, from) = (self.scheduler.recorder().recording, range.start);
        let logged = from..range.end.min(recording.logged);
        let gap = self.change_log.holdings.first_gap(from..recording.logged);
        // A later epoch may switch recording on.
        let is_off = from >= recording.end && from.epoch <= self.admitted();
        let running = self.readers.running.iter().filter_map(|it| it.1);
        let may_run = asker.has_place(MAX_RUNNING_READS, running);
        let answer = match gap.filter(|gap| gap.start == from) {
            _ if range.is_empty() => Ok(self.page_of(Vec::new())),
            _ if from < recording.start || is_off => Err(Unanswered::NotRecorded),
            _ if from < recording.first => Err(Unanswered::Trimmed(recording.first)),
            Some(gap) => Err(Unanswered::Gap(gap)),
            None if !cuts && let Some(page) = self.page_of_tail(&logged, context) => Ok(page),
            None if !logged.is_empty() && may_run => {
                self.start_read((Reader::Caller(id), Some(asker)), logged, cuts, context);
                return true;
            }
            None if context.now < deadline => {
                context.wake_by(deadline);
                return false;
            }
            None if !logged.is_empty() => Err(Unanswered::Busy),
            // Its siblings may have more.
            None if self.impediment(context.now).is_some() => Err(Unanswered::NotServing),
            None => Ok(self.page_of(Vec::new())),
        };
        context.answer(id, answer.map(Reply::Changes));
        true
    }

    fn page_of_tail(
        &mut self,
        range: &Range<Position>,
        context: &mut Context,
    ) -> Option<ChangePage> {
        let opened = self.change_log.tail.read(range, context.now, &context.tuning.executor);
        context.counters.add(Event::ChangeTailRead, opened.len());
        (!opened.is_empty()).then(|| ChangePage { opened, ..self.page_of(Vec::new()) })
    }

    fn page_of(&self, blocks: Vec<Block>) -> ChangePage {
        let recording = &self.scheduler.recorder().recording;
        let (held, is_recording) = (recording.first..recording.logged, recording.is_on());
        ChangePage {
            blocks,
            opened: Vec::new(),
            held,
            recorded_since: recording.start,
            is_recording,
            restored_at: self.audit.began,
            branch: self.branch_for_readers(),
        }
    }

    fn start_read(
        &mut self,
        (reader, asker): (Reader, Option<Asker>),
        range: Range<Position>,
        cuts: bool,
        context: &mut Context,
    ) {
        self.readers.running.push((reader, asker));
        let max_bytes = context.tuning.executor.page_bytes / 4;
        context.start(Work::ReadChanges(reader, Reading { range, max_bytes, cuts }));
    }

    /// A sibling that gets no reply asks again.
    pub(super) fn give_changes(
        &mut self,
        to: NodeId,
        range: Range<Position>,
        context: &mut Context,
    ) {
        let is_busy = self.readers.running.contains(&(Reader::Sibling(to), None));
        if self.may_give_data(context.now) && !is_busy && !range.is_empty() {
            self.start_read((Reader::Sibling(to), None), range, true, context);
        }
    }

    pub(super) fn changes_read(
        &mut self,
        reader: Reader,
        range: Range<Position>,
        found: Result<Vec<Block>, Fault>,
        context: &mut Context,
    ) {
        self.readers.running.retain(|it| it.0 != reader);
        let start = found.iter().flatten().next().map_or(range.end, |first| first.from);
        // The job has come across damage, or the blocks have just been trimmed.
        let is_missing = found.is_ok() && start > range.start;
        let expected = self.change_log.holdings.first_gap(range.start..start);
        self.change_log.is_in_doubt |= is_missing && expected != Some(range.start..start);
        match (reader, found) {
            (Reader::Sibling(to), Ok(blocks)) => {
                let first = self.scheduler.recorder().recording.first;
                context.send(to, Sibling::Changes { asked: range, blocks, first });
            }
            (Reader::Sibling(_), Err(_)) => {}
            (Reader::Caller(id), Ok(_)) if is_missing => {
                context.answer(id, Err(Unanswered::Gap(range.start..start)))
            }
            (Reader::Caller(id), Ok(blocks)) => {
                context.counters.add(Event::ChangeBlocksRead, blocks.len());
                context.answer(id, Ok(Reply::Changes(self.page_of(blocks))));
            }
            (Reader::Caller(id), Err(fault)) => {
                context.answer(id, Err(Unanswered::Unreadable(fault.to_string())))
            }
        }
    }
}
