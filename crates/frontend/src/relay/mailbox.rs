//! The way back from the core to a caller. The core drops answers in the caller's mailbox and
//! wakes it once a turn, so it never waits for a caller, and a busy stream costs one wake-up for
//! hundreds of answers.
//!
//! A mailbox holds no more answers than its caller has requests in flight. Each of those has
//! reserved room for a small answer. The size of a larger answer is known only once its request has
//! run, so it reserves when the core gives it, and becomes `Unknown` if its tenant has no room.
//!
//! A replica's result can overtake the news of its epoch. The answer then waits for that epoch, so that the
//! [history mark](crate::relay::history) that goes with it is never earlier.

use std::{
    mem,
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::{Duration, Instant},
};

use lockstep_model::{Blob, Epoch, Output, Time, catalog::ModuleInfo, limits, prefetch::prefetch};
use lockstep_sequencer::{Answer, Refusal, Sequencer, SubmissionId};
use slab::Slab;

use crate::{
    Batch,
    measures::procedure_totals::{Called, ProcedureTotals},
    shares::{
        budget::{PoolAccount, Purpose, Reservation, SMALL_BYTES},
        naps::Sleeper,
    },
};

/// The core keeps room for this many answers between turns. No tenant pays for that room.
const KEPT_LETTERS: usize = 4096;
const PREFETCHED_SUBMISSIONS: usize = 4;

/// What a caller wants back with an answer.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub sequence: u64,
    pub request_bytes: usize,
    /// When it was read. Its timeout counts from then.
    pub received: Instant,
    /// The earliest epoch that the caller has allowed.
    pub min_epoch: Epoch,
}

pub type Letter = (Ticket, Answer, Option<Reservation>);

pub struct Mailbox(Mutex<Contents>, Arc<PoolAccount>);

#[derive(Default)]
struct Contents {
    answers: Vec<Letter>,
    waker: Option<Sleeper>,
}

impl Mailbox {
    pub(crate) fn new(account: &Arc<PoolAccount>) -> Arc<Mailbox> {
        Arc::new(Mailbox(Mutex::default(), account.clone()))
    }

    /// Returns whom to wake, if anyone is asleep on it.
    pub fn put(&self, ticket: Ticket, answer: Answer) -> Option<Sleeper> {
        self.put_all(&mut vec![self.letter(ticket, answer)])
    }

    #[inline]
    fn letter(&self, ticket: Ticket, answer: Answer) -> Letter {
        // Only a read that was ordered after it came can be so early. So the history lacks the caller's epoch.
        if answer.position().is_some_and(|at| at.epoch < ticket.min_epoch) {
            return (ticket, Answer::Refused(Refusal::EpochAhead), None);
        }
        match answer_bytes(&answer) {
            ..=SMALL_BYTES => (ticket, answer, None),
            bytes => match self.1.reserve(Purpose::of(bytes), bytes) {
                None => (ticket, Answer::Unknown, None),
                reservation => (ticket, answer, reservation),
            },
        }
    }

    /// Empties `letters`. Returns whom to wake, if anyone is asleep on it.
    fn put_all(&self, letters: &mut Vec<Letter>) -> Option<Sleeper> {
        let mut contents = self.0.lock().unwrap();
        contents.answers.append(letters);
        contents.waker.take()
    }

    /// Takes all the answers, once there is one.
    pub fn poll_take(&self, context: &mut Context) -> Poll<Vec<Letter>> {
        let mut contents = self.0.lock().unwrap();
        if contents.answers.is_empty() {
            contents.waker = Some(Sleeper::new(context.waker()));
            return Poll::Pending;
        }
        Poll::Ready(mem::take(&mut *contents).answers)
    }
}

fn answer_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::Decided(
            _,
            Ok(Output::Value(value) | Output::IdempotencyRecord(Some((_, value)))),
        ) => value.len(),
        Answer::Read(found) => found.rows.len(),
        Answer::Decided(_, Ok(Output::Rows(rows))) => {
            rows.iter().map(|row| size_of_val(row) + row.0.len() + row.1.len()).sum()
        }
        Answer::Decided(_, Ok(Output::Modules(modules))) => {
            let disabled_bytes = |count| count * (size_of::<Blob>() + limits::NAME_BYTES);
            let heap_bytes = |module: &ModuleInfo| {
                disabled_bytes(module.disabled.len()) + size_of_val(&module.restorable[..])
            };
            size_of_val(&modules[..]) + modules.iter().map(heap_bytes).sum::<usize>()
        }
        _ => 0,
    }
}

/// The core thread's record of who waits for which token. A token is free again once answered.
///
/// A mailbox's lock and its count of references are shared with an API thread, so the core touches
/// them once for many requests.
#[derive(Default)]
pub struct Waiters {
    pub procedures: ProcedureTotals,
    batches: Slab<OpenBatch>,
    /// Answers in a row for one mailbox. It is empty between turns.
    letters: Vec<Letter>,
    /// The answers whose epochs this sequencer has yet to hear of.
    early: Vec<(SubmissionId, Answer)>,
}

type TimeoutMs = u32;

struct OpenBatch {
    mailbox: Arc<Mailbox>,
    /// Each is taken by its answer.
    tickets: Vec<Option<(Ticket, Called, TimeoutMs)>>,
    unanswered: usize,
}

/// A submission's id is the key of its batch, and then its place there.
fn split(SubmissionId(id): SubmissionId) -> (usize, usize) {
    ((id >> u32::BITS) as usize, id as u32 as usize)
}

impl Waiters {
    pub fn submit(&mut self, now: Time, batch: Batch, sequencer: &mut Sequencer) {
        let (waited, queued) = (batch.arrived.elapsed(), batch.waited(Instant::now()));
        let unanswered = batch.submissions.len();
        if unanswered == 0 {
            return;
        }
        let (key, mut tickets) = (self.batches.vacant_key() as u64, Vec::with_capacity(unanswered));
        // Another processor has just written these.
        batch.submissions.iter().take(PREFETCHED_SUBMISSIONS).for_each(prefetch);
        let mut submissions = batch.submissions.into_iter();
        while let Some((ticket, submission)) = submissions.next() {
            submissions.as_slice().get(PREFETCHED_SUBMISSIONS - 1).inspect(|&it| prefetch(it));
            submission.prefetch();
            let submission_id = SubmissionId(key << u32::BITS | tickets.len() as u64);
            let timeout_ms = submission.timeout().as_millis().try_into().unwrap_or(TimeoutMs::MAX);
            tickets.push(Some((ticket, self.procedures.identify(&submission), timeout_ms)));
            sequencer.submit(now, submission_id, submission.queued_for(queued), waited);
        }
        self.batches.insert(OpenBatch { mailbox: batch.mailbox, tickets, unanswered });
    }

    /// How long a submission that is still unanswered has been waited for.
    pub fn waited(&self, submission_id: SubmissionId) -> Duration {
        let (key, place) = split(submission_id);
        self.batches[key].tickets[place].as_ref().expect("it is unanswered").0.received.elapsed()
    }

    pub fn holds_answers(&self) -> bool {
        !self.early.is_empty()
    }

    /// Call this in every turn, with the newest epoch that has a mark. `observe` is shown each answer, with how long it
    /// was waited for.
    pub fn answer(
        &mut self,
        answers: &mut Vec<(SubmissionId, Answer)>,
        marked: Epoch,
        mut observe: impl FnMut(Duration, &Answer),
    ) {
        if answers.is_empty() && self.early.is_empty() {
            return;
        }
        let (now, mut wakers) = (Instant::now(), Vec::new());
        let mut current: Option<Arc<Mailbox>> = None;
        answers.splice(..0, mem::take(&mut self.early));
        for (key, place) in answers.iter().map(|(submission_id, _)| split(*submission_id)) {
            prefetch(&self.batches[key].tickets[place]);
        }
        for (submission_id, mut answer) in answers.drain(..) {
            let (key, place) = split(submission_id);
            let batch = &mut self.batches[key];
            let (ticket, called, timeout_ms) =
                batch.tickets[place].take().expect("a submission gets one answer");
            let wait = now - ticket.received;
            if answer.position().is_some_and(|at| at.epoch > marked) {
                if wait < Duration::from_millis(timeout_ms.into()) {
                    batch.tickets[place] = Some((ticket, called, timeout_ms));
                    self.early.push((submission_id, answer));
                    continue;
                }
                answer = Answer::Unknown;
            }
            observe(wait, &answer);
            self.procedures.count(called, wait, &answer);
            let is_same = current.as_ref().is_some_and(|it| Arc::ptr_eq(it, &batch.mailbox));
            if !is_same && let Some(last) = current.replace(batch.mailbox.clone()) {
                wakers.extend(last.put_all(&mut self.letters));
            }
            self.letters.push(batch.mailbox.letter(ticket, answer));
            batch.unanswered -= 1;
            if batch.unanswered == 0 {
                self.batches.remove(key);
            }
        }
        wakers.extend(current.and_then(|last| last.put_all(&mut self.letters)));
        self.letters.shrink_to(KEPT_LETTERS);
        wakers.into_iter().for_each(Sleeper::wake);
    }
}

/// The sequencer is gone, and with it all knowledge of what became of these.
impl Drop for Waiters {
    fn drop(&mut self) {
        for OpenBatch { mailbox, tickets, .. } in self.batches.drain() {
            let wakers =
                tickets.into_iter().flatten().filter_map(|it| mailbox.put(it.0, Answer::Unknown));
            wakers.for_each(Sleeper::wake);
        }
    }
}

#[test]
fn answers_in_any_order_reach_their_own_mailboxes_and_the_rest_end_unknown() {
    use lockstep_model::{LaneId, NodeId, Topology, Zone};

    let (me, topology) =
        (NodeId::Sequencer(LaneId(0), Zone(0)), Topology { partitions: 1, lanes: 1 });
    let (settings, boot, now) = Default::default();
    let mut core = Sequencer::new(me, topology, settings, boot, now);
    let account = crate::shares::budget::Pool::new(usize::MAX).open_account();
    let mailboxes = [(); 2].map(|()| Mailbox::new(&account));
    let mut waiters = Waiters::default();
    for (owner, sequences) in [(0, 0..2), (1, 2..4), (0, 4..6), (1, 6..6)] {
        let mut batch = crate::relay::queue::tests::old_batch(
            sequences.clone().map(|_| ("trade", "ann".into())),
        );
        batch.submissions.iter_mut().zip(sequences).for_each(|(it, number)| it.0.sequence = number);
        waiters.submit(now, Batch { mailbox: mailboxes[owner].clone(), ..batch }, &mut core);
    }
    let late = Answer::Refused(lockstep_sequencer::Refusal::Late);
    let refuse =
        |number: u64| (SubmissionId(((number / 2) << u32::BITS) + number % 2), late.clone());
    waiters.answer(&mut [4, 0, 2, 1, 3].map(refuse).into(), Epoch(0), |_, _| {});
    assert_eq!(waiters.batches.len(), 1);
    drop(waiters);
    let heard = mailboxes.map(|mailbox| {
        let letters = mem::take(&mut mailbox.0.lock().unwrap().answers).into_iter();
        Vec::from_iter(
            letters.map(|(ticket, answer, _)| (ticket.sequence, answer == Answer::Unknown)),
        )
    });
    assert_eq!(heard[0], [(4, false), (0, false), (1, false), (5, true)]);
    assert_eq!(heard[1], [(2, false), (3, false)]);
}

#[test]
fn an_answer_waits_for_its_epochs_mark_until_its_timeout() {
    use lockstep_model::{LaneId, NodeId, Position, Topology, Zone};

    let (me, topology) =
        (NodeId::Sequencer(LaneId(0), Zone(0)), Topology { partitions: 1, lanes: 1 });
    let (settings, boot, now) = Default::default();
    let mut core = Sequencer::new(me, topology, settings, boot, now);
    let mut batch = crate::relay::queue::tests::old_batch(
        [(); 3].map(|()| ("trade", "ann".into())).into_iter(),
    );
    let (mailbox, mut waiters) = (batch.mailbox.clone(), Waiters::default());
    // No pause of this test can time out the first two.
    let far_ahead = Instant::now() + Duration::from_secs(3600);
    batch.submissions.iter_mut().for_each(|(ticket, _)| ticket.received = far_ahead);
    let (ticket, submission) = batch.submissions.pop().unwrap();
    batch.submissions.push((ticket, submission.queued_for(Duration::MAX)));
    waiters.submit(now, batch, &mut core);
    let decided = |epoch| {
        let at = Position { epoch: Epoch(epoch), index: 0 };
        Answer::Decided(at, Ok(Output::Value(Default::default())))
    };
    let mut hear = |mut answers, marked| {
        waiters.answer(&mut answers, Epoch(marked), |_, _| {});
        let letters = mem::take(&mut mailbox.0.lock().unwrap().answers);
        Vec::from_iter(letters.into_iter().map(|(_, answer, _)| answer))
    };
    let answers = [(0, 7), (1, 5), (2, 6)].map(|(id, epoch)| (SubmissionId(id), decided(epoch)));
    assert_eq!(hear(answers.into(), 5), [decided(5), Answer::Unknown]);
    assert_eq!(hear(Vec::new(), 6), []);
    assert_eq!(hear(Vec::new(), 7), [decided(7)]);
}
