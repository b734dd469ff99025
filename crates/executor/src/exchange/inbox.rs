//! The row sets that this partition awaits or is using: the loans that it hosts, and the returns of
//! its own loans.
//!
//! A row set may arrive before its slice, long after it, several times or never. The inbox hides
//! that from the scheduler: a task says what it expects, and is woken when the row set is here. A
//! hosted loan then stays in the inbox, where its users read and write it, until the last of them
//! has finished. A row set stays encoded until its slice is admitted, so a replica that is behind
//! holds its backlog in little memory, and decodes each row set just before its use.
//! A drop's loans stay encoded for longer, on [`shelves`].
//!
//! Row sets usually come unasked, from whichever replica of the sender is first. A late one is
//! asked for, and a large one comes only when asked for: see [`requests`].
//!
//! A sender that is working off a backlog has not lost anything, and thousands of requests would
//! only slow it further. So while late row sets keep coming from it unasked, it is asked for those
//! of the oldest unfinished epoch alone. That holds only while epochs complete: behind a dead
//! partition, the turn of a later epoch would never come.
//!
//! Since a row set can always be asked for again, the inbox drops those for which it has no room,
//! and remembers only their size. [`room`] says which it takes, and why that cannot deadlock.
//!
//! Invariant: a row set is taken in only while it is awaited, and the first copy wins. So a repeat
//! can neither undo a write to a loan nor bring back a loan that has been returned.

mod holding;
mod requests;
mod room;
mod shelves;

use std::{collections::BTreeMap, time::Duration};

pub use holding::Holding;
use indexmap::IndexMap;
use lockstep_model::{
    ByLoan, Change, Epoch, PartitionId, Pull, PullTimers, Time, codec,
    message::{Fragment, Offered, Resent},
    slice::{LoanId, LoanUse, RowSet},
};
pub use requests::{Ask, Route, Wanted};
use requests::{LastAnswer, LastLate};
use room::{Offer, Pool, is_small};
use shelves::Shelves;
use smallvec::SmallVec;

use super::{digests::taken_term_of, renewals::Renewals};
use crate::{prefetch::Burst, schedule::TaskId};

const ENCODED: &str = "a replica encoded this";

/// Enough for an epoch of a drop. They take under a kilobyte each, which no budget counts.
const MAX_SPARES: usize = 2048;
/// How many are fetched into the processor's cache together.
const WARM_SPARES: usize = 8;

/// What a transaction with a hint may add to its bundle's time on a slow machine, with the quieter ones that join it.
/// Every home of a large bundle would otherwise probe for its rows, through leaders that are short of time already.
const TIME_PER_HINTED: Duration = Duration::from_micros(200);

/// Iterates in an order that depends only on what was done to it, so that a seed replays.
type Map<T> = IndexMap<LoanId, T, ByLoan>;

/// The row sets that one task needs.
pub type Needs = SmallVec<[LoanId; 2]>;

#[derive(Default)]
pub struct Inbox {
    /// By [`Pool`]: the row sets that are here, as they arrived, and those that have room reserved.
    bytes: [usize; 2],
    /// Of each pool.
    max_bytes: usize,
    pub timers: PullTimers,
    /// Added to their grace while the replica trails. Its row sets are late when the active replicas are, and it
    /// would only ask replicas that wait as well.
    pub patience: Duration,
    /// Added to the grace of the row sets that may wait for the bundles of the epoch that is being admitted.
    bundle_time: Duration,
    /// Probes are paced by a token bucket. Each takes this long to pay for, and all are paid for by then.
    pub probe_cost: Duration,
    probes_paid_at: Time,
    /// A replay has asked a sibling's archive, and sends no probe until the answer comes, or until this time.
    pub archive_due: Time,
    awaited: Map<Awaited>,
    here: Map<Box<Holding>>,
    #[expect(clippy::vec_box, reason = "the boxes are what is kept")]
    spares: Vec<Box<Holding>>,
    /// A place in `here`. A transaction asks for its loan about ten times.
    last_used: usize,
    /// Runs of the row sets whose slices have not been admitted.
    early: BTreeMap<Epoch, Vec<u8>>,
    /// The last epoch of which one had no room there. It will not come again unasked.
    dropped_early: Epoch,
    shelves: Shelves,
    /// What finished users have changed in shared loans that were dropped to make room.
    remnants: Map<Holding>,
    /// The tasks that have been given room for all their row sets, and have not finished.
    bookings: BTreeMap<TaskId, Needs>,
    /// When each sender last delivered a late row set unasked.
    came_late: BTreeMap<PartitionId, Time>,
    /// The oldest unfinished epoch, and since when it has been that.
    oldest_open: (Epoch, Time),
    /// Whether a row set may be waiting for room.
    has_deferred: bool,
    /// Whether a task may have become able to book room, since room was last handed out.
    has_news: bool,
    may_request: bool,
    last_answer: LastAnswer,
    last_late: Option<LastLate>,
    pub renewals: Renewals,
    /// A run of the row sets that have come since the [archive](crate::repair::Archive) last took them.
    pub taken: Vec<u8>,
    /// Tasks whose row set has come.
    pub woken: Vec<TaskId>,
    /// Of the row sets that their senders keep only until this partition's next checkpoint.
    pub used_bytes: usize,
    /// Of the used row sets of unfinished epochs, which a checkpoint would not yet free, and the sum of their terms.
    used_in_open_epochs: BTreeMap<Epoch, (usize, u32)>,
}

struct Awaited {
    from: PartitionId,
    pull: Pull,
    waiters: SmallVec<[TaskId; 1]>,
    offer: Option<Box<Offer>>,
}

impl Inbox {
    pub fn restore(held: Vec<(LoanId, Holding)>, max_bytes: usize, timers: PullTimers) -> Inbox {
        let (remnants, here): (Map<_>, Map<_>) = held.into_iter().partition(|it| it.1.is_remnant);
        let bytes = [here.values().map(|holding| holding.arrived_bytes).sum(), 0];
        let here = here.into_iter().map(|(id, holding)| (id, Box::new(holding))).collect();
        Inbox { here, remnants, bytes, max_bytes, timers, ..Inbox::default() }
    }

    /// What a checkpoint holds. Booked row sets can be many times the inbox's share, so a restart
    /// fetches those again.
    pub fn holdings(&self) -> Vec<(LoanId, Holding)> {
        let in_use = self.here.iter().map(|(id, it)| (id, &**it)).chain(&self.remnants);
        let stored = |holding: &Holding| match holding.pool() {
            Pool::Open => Some(holding.clone()),
            Pool::Booked => holding.remnant(),
        };
        in_use.filter_map(|(&id, holding)| Some((id, stored(holding)?))).collect()
    }

    /// The memory that row sets take or have reserved.
    pub fn bytes(&self) -> usize {
        self.bytes.into_iter().sum::<usize>() + self.remnant_bytes()
    }

    pub fn remnant_bytes(&self) -> usize {
        self.remnants.values().map(|remnant| bytes_of(&remnant.row_set)).sum()
    }

    /// When to ask for the row sets of a task that is admitted now. In a replay nobody will send them unasked.
    #[inline]
    pub fn first_pull(&self, now: Time, replaying: bool) -> Pull {
        if replaying { Pull::AT_ONCE } else { Pull::after_grace(now + self.patience, &self.timers) }
    }

    /// Notes how many transactions of the next slice's early round have a hint.
    pub fn expect_bundles(&mut self, hinted: u32) {
        self.bundle_time = (TIME_PER_HINTED * hinted).min(self.timers.max_timeout / 2);
    }

    /// When to ask instead for a return, or for a loan of contended keys.
    #[inline]
    pub fn after_bundles(&self, pull: Pull) -> Pull {
        if pull.due() == Pull::AT_ONCE.due() {
            pull
        } else {
            Pull::at(pull.due() + self.bundle_time)
        }
    }

    /// Notes that an admitted task needs a row set.
    #[inline]
    pub fn expect(&mut self, id: LoanId, from: PartitionId, pull: Pull) {
        if !self.here.contains_key(&id) && (self.shelves.is_empty() || !self.unshelve(id)) {
            let pull = if id.epoch <= self.dropped_early { Pull::AT_ONCE } else { pull };
            let awaited = Awaited { from, pull, waiters: SmallVec::new(), offer: None };
            self.awaited.entry(id).or_insert(awaited);
        }
    }

    pub fn wake_when_here(&mut self, id: LoanId, task: TaskId) {
        let awaited = self.awaited.get_mut(&id).expect("expected at admission");
        awaited.waiters.push(task);
        self.has_news |= awaited.is_deferred();
    }

    /// Takes in a run of row sets. `unasked_at` is the time, unless they answer a request.
    pub fn receive(
        &mut self,
        row_sets: &[u8],
        unasked_at: Option<Time>,
        oldest_open: Epoch,
        admitted: Epoch,
    ) {
        // An empty one only stands for a large one, which comes another way.
        for (sent_as, bytes) in LoanId::each(row_sets).filter(|it| !it.1.is_empty()) {
            let id = sent_as.renewed().unwrap_or(sent_as);
            if id.epoch > admitted {
                if self.has_room_early(bytes.len()) {
                    let run = self.early.entry(id.epoch).or_default();
                    let before = run.len();
                    sent_as.append_to(run, bytes);
                    self.bytes[Pool::Open as usize] += run.len() - before;
                } else {
                    self.dropped_early = self.dropped_early.max(id.epoch);
                }
                continue;
            }
            let has_room = self.has_room(id, bytes.len(), oldest_open);
            let may_shelve = has_room && is_small(bytes.len());
            if !may_shelve {
                self.await_beside(id);
            }
            let Some((place, _, awaited)) = self.awaited.get_full_mut(&id) else {
                if may_shelve && id == sent_as {
                    self.shelve(id, bytes);
                } else if may_shelve && shelves::covers(&self.shelves, id) {
                    self.receive_renewal(id, bytes);
                }
                continue;
            };
            if let Some(now) = unasked_at
                && (awaited.pull.has_asked() || awaited.pull.due() <= now)
            {
                self.came_late.insert(awaited.from, now);
                if !is_small(bytes.len()) {
                    self.last_late =
                        Some(LastLate { epoch: id.epoch, bytes: bytes.len(), at: now });
                }
            }
            if !has_room && awaited.pool().is_none() {
                // A renewal does not show that the loan itself can be had yet.
                if id == sent_as {
                    awaited.offer = Some(Offer::of(bytes.len(), None));
                    (self.has_deferred, self.has_news) = (true, true);
                }
                continue;
            }
            if id == sent_as {
                let mut holding = self.spare();
                holding.row_set.decode_over(bytes).expect(ENCODED);
                holding.term = taken_term_of(id, bytes);
                id.append_to(&mut self.taken, bytes);
                self.hold(id, holding, Some(place));
            } else {
                self.receive_renewal(id, bytes);
            }
        }
    }

    #[inline]
    fn receive_renewal(&mut self, id: LoanId, bytes: &[u8]) {
        let is_unfinished = |id| {
            self.here.contains_key(&id)
                || self.awaited.contains_key(&id)
                || shelves::covers(&self.shelves, id)
        };
        self.renewals.receive(id, bytes, is_unfinished, self.max_bytes);
        self.deliver_renewed();
    }

    #[inline]
    fn deliver_renewed(&mut self) {
        while let Some((id, row_set)) = self.renewals.resolved.pop() {
            // One that is neither awaited nor shelved has been overtaken by the loan itself.
            if self.awaits(id) {
                self.deliver(id, row_set);
            } else if shelves::covers(&self.shelves, id) {
                codec::with_encoded(&row_set, |encoded| self.shelve(id, encoded));
            }
        }
    }

    /// Takes in the row sets that came before their slices, which are now admitted up to here.
    pub fn receive_early(&mut self, oldest_open: Epoch, admitted: Epoch) {
        while let Some(first) = self.early.first_entry().filter(|it| *it.key() <= admitted) {
            let run = first.remove();
            self.bytes[Pool::Open as usize] -= run.len();
            self.receive(&run, None, oldest_open, admitted);
        }
    }

    /// Takes in the reply to a probe or a request, which has come over `route`.
    pub fn receive_reply(
        &mut self,
        Resent { row_sets, offers, fragment, .. }: Resent,
        route: Route,
        (oldest_open, admitted): (Epoch, Epoch),
        now: Time,
    ) {
        for (id, _) in LoanId::each(&row_sets) {
            self.end_request(id, now);
        }
        self.receive(&row_sets, None, oldest_open, admitted);
        offers.into_iter().for_each(|offered| self.receive_offer(offered, route, now));
        fragment.into_iter().for_each(|fragment| self.receive_fragment(fragment, route, now));
    }

    fn receive_offer(&mut self, offered: Offered, route: Route, now: Time) {
        let Offered { id, bytes, fingerprint } = offered;
        let Some(Awaited { offer, .. }) = self.awaited.get(&id) else { return };
        if offer.as_ref().is_none_or(|it| (it.bytes as u64, it.fingerprint) != (bytes, fingerprint))
        {
            self.release(id);
            self.awaited[&id].offer = Some(Offer::of(bytes as usize, fingerprint));
        }
        let offer = self.awaited[&id].offer_mut();
        (offer.stands, offer.heard) = (true, now);
        if offer.request.is_none() {
            (offer.route, self.may_request) = (Some(route), true);
        }
    }

    /// A fragment is kept if it is the next of its row set, and that has room. It offers the rest.
    fn receive_fragment(
        &mut self,
        Fragment { of, offset, bytes }: Fragment,
        route: Route,
        now: Time,
    ) {
        let awaited = self.awaited.get_mut(&of.id).filter(|awaited| awaited.pool().is_some());
        let is_next = |offer: &&mut Offer| {
            offer.fingerprint == of.fingerprint && offer.received.len() as u64 == offset
        };
        if let Some(Offer { received, .. }) = awaited.map(Awaited::offer_mut).filter(is_next) {
            received.reserve_exact(of.bytes as usize - received.len());
            received.extend_from_slice(&bytes);
            let whole = (received.len() as u64 >= of.bytes).then(|| RowSet::decode(received));
            self.end_request(of.id, now);
            if let Some(row_set) = whole {
                return self.deliver(of.id, row_set.expect(ENCODED));
            }
        }
        self.receive_offer(of, route, now);
    }

    #[inline]
    fn deliver(&mut self, id: LoanId, row_set: RowSet) {
        let place = self.awaited.get_index_of(&id);
        let mut holding = self.spare();
        if place.is_some() {
            codec::with_encoded(&row_set, |encoded| {
                holding.term = taken_term_of(id, encoded);
                id.append_to(&mut self.taken, encoded)
            });
        }
        holding.row_set = row_set;
        self.hold(id, holding, place);
    }

    #[inline]
    pub fn spare(&mut self) -> Box<Holding> {
        if self.spares.len().is_multiple_of(WARM_SPARES) {
            let (mut burst, mut next) = (Burst::new(), self.spares.rchunks(WARM_SPARES));
            next.next().into_iter().flatten().for_each(|it| burst.add_buffer(&it.row_set.rows));
            next.next().into_iter().flatten().for_each(|it| burst.add(&**it));
            burst.fetch();
        }
        self.spares.pop().unwrap_or_default()
    }

    /// `place` is the row set's in `awaited`, if it has one.
    #[inline]
    fn hold(&mut self, id: LoanId, mut holding: Box<Holding>, place: Option<usize>) {
        holding.booked_from = None;
        if let Some((_, awaited)) = place.and_then(|at| self.awaited.swap_remove_index(at)) {
            if let Some((pool, bytes)) = awaited.reservation() {
                self.bytes[pool as usize] -= bytes;
                holding.booked_from = (pool == Pool::Booked).then_some(awaited.from);
            }
            awaited.waiters.iter().for_each(|&task| self.woken.push(task));
        }
        holding.arrived_bytes = size_of::<Holding>() + bytes_of(&holding.row_set);
        self.bytes[holding.pool() as usize] += holding.arrived_bytes;
        if !self.remnants.is_empty()
            && let Some(remnant) = self.remnants.swap_remove(&id)
        {
            holding.catch_up_with(remnant);
        }
        assert!(self.here.insert(id, holding).is_none(), "a row set that is here is not awaited");
    }

    /// Takes a row set that has been used. Its box should come back through [`Inbox::recycle`].
    #[inline]
    pub fn remove(&mut self, id: LoanId) -> Box<Holding> {
        self.get(id).expect("the row set is here");
        let (_, holding) = self.here.swap_remove_index(self.last_used).expect("it was just used");
        self.bytes[holding.pool() as usize] -= holding.arrived_bytes;
        self.count_as_used(id, &holding);
        holding
    }

    #[inline]
    pub fn count_as_used(&mut self, id: LoanId, holding: &Holding) {
        let (bytes, sum) = self.used_in_open_epochs.entry(id.epoch).or_default();
        (*bytes, *sum) = (*bytes + holding.bytes(), sum.wrapping_add(holding.term));
    }

    #[inline]
    pub fn recycle(&mut self, mut holding: Box<Holding>) {
        if self.spares.len() < MAX_SPARES {
            holding.clear();
            self.spares.push(holding);
        }
    }

    /// Notes that all the tasks of an epoch have finished. Gives the sum of its row sets' terms.
    pub fn close_epoch(&mut self, epoch: Epoch) -> u32 {
        let (bytes, sum) = self.used_in_open_epochs.remove(&epoch).unwrap_or_default();
        self.used_bytes += bytes;
        sum
    }

    #[inline]
    pub fn get(&mut self, id: LoanId) -> Option<&mut Holding> {
        if self.here.get_index(self.last_used).is_none_or(|(other, _)| *other != id) {
            self.last_used = self.here.get_index_of(&id)?;
        }
        Some(&mut self.here[self.last_used])
    }

    /// Has the memory of these row sets fetched, if they are here.
    pub fn warm(&self, ids: impl Iterator<Item = LoanId>) {
        let holdings = SmallVec::<[_; 64]>::from_iter(ids.filter_map(|id| self.here.get(&id)));
        let mut burst = Burst::new();
        holdings.iter().for_each(|holding| burst.add(&***holding));
        burst.fetch();
        holdings.iter().for_each(|holding| burst.add_buffer(&holding.row_set.rows));
        burst.fetch();
    }

    /// Makes sure that a collection is here. It starts as a loan with no rows, so that its return
    /// holds the sum of the deposits, or nothing if none committed.
    #[inline]
    pub fn open_collection(&mut self, id: LoanId) {
        if !self.here.contains_key(&id) {
            self.deliver(id, RowSet::default());
        }
    }

    /// Notes that one user of a loan has finished. Returns whether the loan now goes back, and then leaves its
    /// return in `encoded`.
    #[inline]
    pub fn finish_use(
        &mut self,
        id: LoanId,
        used: &LoanUse,
        max_renewed_bytes: usize,
        encoded: &mut Vec<u8>,
    ) -> bool {
        let holding = self.get(id).expect("a loan is returned once, after its last user");
        holding.finished_users += 1;
        if holding.finished_users < used.users {
            return false;
        }
        let mut holding = self.remove(id);
        if used.returns() {
            self.encode_return(id, &mut holding, max_renewed_bytes, encoded);
        }
        self.recycle(holding);
        used.returns()
    }

    /// Leaves the return of a loan that has had its last user in `encoded`, and passes its rows on to renewals.
    #[inline]
    pub fn encode_return(
        &mut self,
        id: LoanId,
        holding: &mut Holding,
        max_renewed_bytes: usize,
        encoded: &mut Vec<u8>,
    ) {
        // A row that was left out would pass for one that does not exist.
        let is_renewable = holding.bytes() - size_of::<LoanId>() <= max_renewed_bytes
            && holding.left_out().is_empty();
        if is_renewable {
            encode_over(encoded, &holding.row_set);
        }
        self.renewals.note_return(id, is_renewable.then_some(encoded));
        self.deliver_renewed();
        if holding.keep_only_changes() || !is_renewable {
            encode_over(encoded, &holding.row_set);
        }
    }

    pub fn has_deferred(&self) -> bool {
        self.has_deferred
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    pub fn awaits_nothing(&self) -> bool {
        self.awaited.is_empty()
            && self.shelves.is_empty()
            && self.bookings.is_empty()
            && self.remnants.is_empty()
    }

    /// Checks that every loan of the epochs up to `complete` has been returned, that every return
    /// has been applied, and that the bytes add up. It looks at every entry, as a checkpoint does.
    pub fn assert_consistent(&self, complete: Epoch) {
        for id in self.awaited.keys() {
            assert!(id.epoch > complete, "{id:?} is awaited though its epoch is complete");
            assert!(!self.here.contains_key(id), "{id:?} is awaited though it is here");
        }
        // A row set that no task has used proves nothing: it is only what some peer sent.
        for (id, _) in self.here.iter().filter(|(_, holding)| holding.finished_users > 0) {
            assert!(id.epoch > complete, "{id:?} was used and never returned");
        }
        assert!(self.remnants.keys().all(|&id| self.awaits(id)), "a remnant has no further user");
        let held = self.here.values().map(|holding| (holding.pool(), holding.arrived_bytes));
        let shelved = self.shelves.iter().map(|shelf| shelf.bytes);
        let mut counted = [self.early.values().map(Vec::len).chain(shelved).sum(), 0];
        for (pool, bytes) in held.chain(self.awaited.values().filter_map(Awaited::reservation)) {
            counted[pool as usize] += bytes;
        }
        assert_eq!(self.bytes, counted, "the inbox counts the bytes that it holds");
    }

    pub fn awaits(&self, id: LoanId) -> bool {
        self.awaited.contains_key(&id)
    }
}

#[inline]
pub fn encode_over(encoded: &mut Vec<u8>, row_set: &RowSet) {
    encoded.clear();
    // A buffer that doubled its way up to megabytes would copy them twice.
    encoded.reserve(bytes_of(row_set) / 8 * 9);
    row_set.append_to(encoded);
}

/// About what its sender keeps.
#[inline]
fn bytes_of(row_set: &RowSet) -> usize {
    let row = |(key, value): &Change| key.len() + value.as_ref().map_or(0, |value| value.len());
    let record = row_set.record.as_ref().map_or(0, |record| record.outcome.len());
    size_of::<LoanId>() + row_set.rows.iter().map(row).sum::<usize>() + record
}

#[cfg(test)]
mod tests {
    use lockstep_model::{NodeId, Zone, message::Want, slice::LoanNumber, tuning::ExecutorTuning};

    use super::*;
    use crate::{context::default_tuning, exchange::SentLog};

    #[test]
    fn each_sender_gets_one_probe_and_many_senders_are_probed_less_often() {
        let rounds_in_a_second = |senders: u16| {
            let mut inbox =
                Inbox::restore(Vec::new(), 1 << 20, PullTimers::every(Duration::from_millis(10)));
            inbox.probe_cost = Duration::from_millis(1);
            let is_round = |&epoch: &u64| {
                let now = Time { micros: epoch * 10_000 };
                for from in 0..senders {
                    let id = LoanId { epoch: Epoch(epoch), loan: LoanNumber(from.into()) };
                    inbox.expect(id, PartitionId(from), Pull::AT_ONCE);
                }
                let probes = inbox.take_overdue(Epoch(1), now, &default_tuning(), |_| Needs::new());
                assert!([0, senders.into()].contains(&probes.len()));
                !probes.is_empty()
            };
            (1..=100).filter(is_round).count()
        };
        assert_eq!([5, 200].map(rounds_in_a_second), [100, 6]);
    }

    #[test]
    fn fragments_are_joined_once_each_in_order_and_never_from_replicas_that_disagree() {
        let (id, to) = (LoanId { epoch: Epoch(1), loan: LoanNumber(0) }, PartitionId(0));
        let tuning = ExecutorTuning { max_fragment_bytes: 1024, ..default_tuning() };
        let rows = |byte: u8| vec![("key".into(), Some(vec![byte; 3000].into()))];
        let [wrong, right] = [1, 2].map(|byte| {
            let mut kept = SentLog::default();
            kept.keep_large(
                to,
                id,
                codec::encode(&RowSet { rows: rows(byte), ..RowSet::default() }),
            );
            kept
        });
        let (now, route) = (Time::default(), (NodeId::Replica(PartitionId(1), Zone(0)), Zone(0)));
        let mut inbox =
            Inbox::restore(Vec::new(), 1 << 20, PullTimers::every(Duration::from_secs(1)));
        inbox.expect(id, PartitionId(1), inbox.first_pull(now, false));
        // Gives the offset that is requested next, if any is.
        let mut hear = |kept: &SentLog, want| {
            let reply = kept.find(to, (&[id], want), &tuning);
            inbox.receive_reply(reply, route, (Epoch(1), Epoch(1)), now);
            let asks = inbox.take_overdue(Epoch(1), now, &tuning, |_| Needs::new());
            asks.into_keys().next().map(Ask::want)
        };

        let from = |offset| Some(Want::From(offset));
        assert_eq!([Want::Probe, Want::From(0)].map(|it| hear(&wrong, it)), [from(0), from(1024)]);
        let heard = [1024, 0, 0, 2048, 1024, 2048].map(|offset| hear(&right, Want::From(offset)));
        assert_eq!(heard, [from(0), from(1024), None, None, from(2048), None]);
        assert_eq!(inbox.remove(id).rows(), rows(2));
    }
}
