//! Runs a [streak](lockstep_model::streak) straight from the slice's bytes.
//!
//! A claim that is queued as a task takes a kilobyte, with its loan, and a busy epoch has a thousand. They leave the processor's
//! cache before their turn. So a whole streak joins a [chain](super::chains) as one follower, still encoded, and its loans wait on a shelf
//! in the inbox. When the task ahead of it has run, its members run under that task's locks, each decoded over the one before. The host's rows are
//! read before the first and written after the last, so they are checked and hashed once.
//!
//! A member that cannot run that way becomes an ordinary task at the head of the chain, and the streak goes on after it. That is so
//! if its loan is late or shared, if it lacks anything else, or if the turn is over.
//!
//! Invariant: members commit in [`Performer::run`] like any transaction, and send the same bytes as they would as tasks.

use lockstep_model::{
    Blob, Counters, Event, Pull, StateHash, Time,
    slice::{Borrowing, LoanId, LoanKind, LoanUse},
    streak::Streak,
    txn::IdempotencyRecord,
};
use smallvec::SmallVec;

use super::{
    Need, Queued, Scheduler, Task, TaskId, Turn,
    chains::{Follower, shares_of},
    decoding::{ENCODED, Moment, Spares},
    perform::Performer,
    ready,
    rows::{RECORD_OVERHEAD_BYTES, Rows},
    task::{Duty, Run},
};
use crate::exchange::Holding;

/// The members of a streak that wait in a chain.
pub struct Members {
    pub streak: Streak,
    moment: Moment,
    /// The first member that the streak had. It stands for each of them in counts of locks, memory and work.
    pub sample: Box<Task>,
    pub bytes_each: usize,
    admitted_at: Time,
    /// For their loans.
    pull: Pull,
}

impl Members {
    /// For a checkpoint.
    pub fn tasks(&self) -> impl Iterator<Item = Task> {
        let mut streak = self.streak.clone();
        std::iter::from_fn(move || {
            Spares::default().decode_member(self.moment, &mut streak).map(|it| *it)
        })
    }

    /// Makes the next member a task, as if it had been queued at its admission.
    #[inline]
    pub fn take_task(&mut self, spares: &mut Spares, performer: &mut Performer) -> Box<Task> {
        let loans = self.streak.loans().clone();
        let task = spares.decode_member(self.moment, &mut self.streak).expect("a member is left");
        performer.expect_row_sets(&task, self.pull);
        performer.exchange.inbox.advance_shelf(task.epoch, loans, self.streak.loans().start);
        performer.stopwatch.queued(&task, self.admitted_at);
        task
    }
}

impl Scheduler {
    /// Returns the number of its members.
    pub(super) fn admit_streak(
        &mut self,
        moment: Moment,
        mut streak: Streak,
        turn: &mut Turn,
    ) -> usize {
        let sample =
            self.spares.decode_member(moment, &mut streak.clone()).expect("it has a member");
        let ahead = self.reveal_competitors(&sample).then(|| self.open_chain_before(&sample));
        let Some(id) = ahead.flatten() else {
            self.spares.keep(sample);
            return self.take_in(
                usize::MAX,
                |spares| spares.decode_member(moment, &mut streak),
                turn,
            );
        };
        let (count, inbox) = (streak.count(), &mut self.performer.exchange.inbox);
        let pull = inbox.first_pull(turn.now, turn.replaying);
        inbox.open_shelf(sample.epoch, &streak, pull);
        // A checkpoint and a restart decode them all.
        let bytes_each = sample.bytes() + streak.bytes() / count;
        let members = Members { streak, moment, sample, bytes_each, admitted_at: turn.now, pull };
        self.join_chain(id, Follower::Streak(Box::new(members)), turn);
        count
    }

    /// Runs members of the streak that follows a task, if one does, for up to `max_shares` of the turn. The task has
    /// just run, and still holds its locks. Returns the shares that they took.
    #[inline]
    pub(super) fn run_streak_behind(
        &mut self,
        id: TaskId,
        max_shares: usize,
        turn: &mut Turn,
    ) -> usize {
        let is_streak = |it: &mut Follower| matches!(it, Follower::Streak(_));
        let first =
            self.tasks[id.0].chain.as_mut().and_then(|it| it.followers.pop_front_if(is_streak));
        let Some(Follower::Streak(mut members)) = first else { return 0 };
        let (before, loans) = (members.streak.count(), members.streak.loans().clone());
        let shares = self.run_members(&mut members, max_shares, turn);
        let Members { streak, sample, bytes_each, .. } = &*members;
        let Queued { chain, stuck, .. } = &mut self.tasks[id.0];
        let rest = chain.as_mut().expect("it had a follower");
        if let count @ 1.. = before - streak.count() {
            self.performer.exchange.inbox.advance_shelf(sample.epoch, loans, streak.loans().start);
            self.uncounted.get_or_insert((sample.epoch, 0, StateHash::default())).1 += count as u32;
            self.chains.followers -= count;
            self.backlog.remove(count, *bytes_each, sample.allowance().work());
            if *stuck {
                self.stuck.count(sample, &rest.locks, &self.locks, -(count as isize));
            }
            for event in [Event::Executed, Event::Hosted, Event::RanInStreak] {
                turn.counters.add(event, count);
            }
        }
        if streak.count() > 0 {
            rest.followers.push_front(Follower::Streak(members));
        }
        chain.take_if(|chain| chain.followers.is_empty());
        shares
    }

    fn run_members(&mut self, members: &mut Members, max_shares: usize, turn: &mut Turn) -> usize {
        let Members { streak, moment, sample, admitted_at, .. } = members;
        let cache = &mut self.performer.state.cache;
        // A move notes every single write.
        if cache.hashes.watch.is_on() || sample.allowance() > ready::MAX_SHORT {
            return 0;
        }
        let own = sample.own_accesses().map(|access| {
            let value = cache.get(&access.key).ok()?.map(Blob::from);
            Some(OwnRow { key: &access.key, value, is_changed: false })
        });
        let Some(own) = own.collect() else { return 0 };
        let mut rows = AtHand { own, loan: self.performer.exchange.inbox.spare() };
        let (mut task, mut shares) = (self.spares.blank_run(*moment), 0);
        while streak.count() > 0 && shares < max_shares && self.can_run() {
            let Duty::Run(run) = &mut task.duty else { unreachable!("it was made as one") };
            let (member, performer) = (streak.first(&mut run.borrowing), &mut self.performer);
            let Some(used) = sole_loan(&run.borrowing) else { break };
            let id = LoanId { epoch: sample.epoch, loan: used.loan };
            if !performer.exchange.inbox.read_shelved(id, &mut rows.loan) {
                break;
            }
            run.envelope = member.envelope;
            run.txn.decode_over(member.txn).expect(ENCODED);
            let Duty::Run(run) = &task.duty else { unreachable!("it was made as one") };
            if run.envelope.is_sampled() {
                performer.stopwatch.queued(&task, *admitted_at);
                performer.stopwatch.attempting(&task, Some(turn.now));
            }
            let work_before = performer.total_work;
            if performer.run(&task, run, &mut rows, turn.runtime, turn.counters).is_err() {
                break;
            }
            shares += shares_of(performer.total_work - work_before);
            self.ready.note_attempt(work_before, performer.total_work);
            streak.advance(member.length, &run.borrowing);
        }
        let changed = rows.own.iter().filter(|row| row.is_changed);
        self.performer.state.cache.write_all(changed.map(|row| (row.key, row.value.as_deref())));
        self.performer.exchange.inbox.recycle(rows.loan);
        self.spares.keep(task);
        shares
    }
}

/// The transaction's loan, if it has only one, shares it with no other, and returns it.
#[inline]
fn sole_loan(borrowing: &Borrowing) -> Option<&LoanUse> {
    match &borrowing.loans[..] {
        [used @ LoanUse { users: 1, kind: LoanKind::Returned, .. }] => Some(used),
        _ => None,
    }
}

/// The rows of the member that is running.
struct AtHand<'a> {
    /// The host's, in key order, as the members so far have left them.
    own: SmallVec<[OwnRow<'a>; 2]>,
    /// A copy, so a failed attempt leaves the shelved loan as it was.
    loan: Box<Holding>,
}

struct OwnRow<'a> {
    key: &'a Blob,
    value: Option<Blob>,
    is_changed: bool,
}

impl Rows for AtHand<'_> {
    #[inline]
    fn need_loans(&mut self, _: &mut Performer, _: &Task, _: &Run) -> Result<(), Need> {
        Ok(())
    }

    #[inline]
    fn gather(&mut self, performer: &mut Performer, _: &Task, run: &Run) -> Result<(), Need> {
        let (workspace, mut own) = (&mut performer.workspace, self.own.iter());
        let Borrowing { loans, sources, .. } = &run.borrowing;
        for (access, source) in run.txn.read_write_set.accesses.iter().zip(sources) {
            if source.is_some() {
                self.loan.gather(access, loans[0].portion, workspace);
                continue;
            }
            let row = own.next().filter(|row| *row.key == access.key);
            let row = row.expect("the members of a streak name the same keys of the host's");
            if !workspace.overfull() {
                workspace.declare_key(access, row.value.clone());
            }
        }
        Ok(())
    }

    #[inline]
    fn lent_record(&mut self, _: &mut Performer, _: LoanId) -> Option<IdempotencyRecord> {
        self.loan.record()
    }

    #[inline]
    fn bill(
        &mut self,
        Performer { exchange, workspace, .. }: &mut Performer,
        task: &Task,
        run: &Run,
        record: Option<&IdempotencyRecord>,
    ) -> Result<(), Need> {
        // The loan is a copy, so it can take its changes before the attempt is certain to succeed.
        for (key, value) in workspace.changes() {
            if self.own.iter().all(|row| row.key != key) {
                self.loan.write(key, value);
            }
        }
        let record_bytes = record.map_or(0, |it| RECORD_OVERHEAD_BYTES + it.outcome.len());
        let (used, tenant) = (&run.borrowing.loans[0], run.txn.read_write_set.tenant);
        let bytes = self.loan.bytes() + record_bytes;
        exchange.need_room(task, used.home, tenant, bytes)?;
        exchange.sent_log.bill(used.home, tenant, bytes);
        Ok(())
    }

    #[inline]
    fn write(
        &mut self,
        Performer { exchange, workspace, outgoing, .. }: &mut Performer,
        task: &Task,
        run: &Run,
        record: Option<IdempotencyRecord>,
        _: &mut Counters,
    ) -> StateHash {
        for (key, value) in workspace.changes() {
            if let Some(row) = self.own.iter_mut().find(|row| row.key == key) {
                (row.value, row.is_changed) = (value.cloned(), true);
            }
        }
        record.into_iter().for_each(|record| self.loan.set_record(record));
        let used = &run.borrowing.loans[0];
        exchange.return_shelved(task.row_set(used.loan), used.home, &mut self.loan, outgoing);
        StateHash::default()
    }
}
