//! Which row sets the inbox has room for.
//!
//! A task may need row sets from many partitions, and one of those may be down for hours. Whatever
//! the task has received by then stays unused for as long. If such row sets could take all the
//! room, one dead partition would stop every other. So the inbox has two pools of the same size.
//!
//! The *open* pool is first come, first served, and is all that a healthy replica usually uses. A
//! row set that does not fit there is dropped. What remains is an [`Offer`]: the knowledge that the
//! sender has the row set, and of its size. The reply to a probe holds offers too,
//! so room is reserved before a row set is requested.
//!
//! The second pool is for *bookings*. A task can book room once it holds all its locks, and each of
//! its row sets is here or on offer. It gets room for all its row sets at once or for none, oldest
//! task first, and a task that needs more than the pool gets the pool to itself. A task that waits
//! for a dead partition lacks an offer, and so cannot book.
//!
//! A booking is never held while its task waits for another task, on any partition. The task
//! finishes, or it gives the booking up because the sent log has no room for its return, or the
//! booking lapses because a sender has died since its offer. So the room always comes back.
//!
//! Invariants:
//!
//! - No row set is requested unless room is reserved for all of it.
//! - The pool of bookings holds no more than its size, or else the row sets of a single task.
//!   The cache then gives up the difference.
//! - Whatever is in that pool without a booking can be dropped, and is when a booking needs the
//!   room. The rows that its users have changed must stay, and the cache gives way to those too.

use lockstep_model::{Allowance, Epoch, Pull, Time, slice::LoanId};
use smallvec::SmallVec;

use super::{
    Awaited, Inbox, Needs,
    requests::{Request, Route},
};
use crate::schedule::TaskId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    Open,
    Booked,
}

/// What is known of an awaited row set that its sender has shown to exist.
pub struct Offer {
    pub bytes: usize,
    /// Set if the row set comes in fragments.
    pub fingerprint: Option<u64>,
    /// Unset once the sender has gone silent, until it offers the row set again.
    pub stands: bool,
    /// Where room is reserved for it, if anywhere.
    pool: Option<Pool>,
    /// The fragments so far.
    pub received: Vec<u8>,
    /// When it was last booked or offered, or last grew.
    pub heard: Time,
    /// Where it was last offered from, until it is requested.
    pub route: Option<Route>,
    pub request: Option<Request>,
}

impl Offer {
    pub fn of(bytes: usize, fingerprint: Option<u64>) -> Box<Offer> {
        let (pool, received, heard, route, request) = Default::default();
        Box::new(Offer { bytes, fingerprint, stands: true, pool, received, heard, route, request })
    }
}

impl Awaited {
    #[inline]
    pub fn reservation(&self) -> Option<(Pool, usize)> {
        self.offer.as_ref().and_then(|offer| Some((offer.pool?, offer.bytes)))
    }

    #[inline]
    pub fn pool(&self) -> Option<Pool> {
        self.reservation().map(|(pool, _)| pool)
    }

    #[inline]
    fn is_on_offer(&self) -> bool {
        self.offer.as_ref().is_some_and(|offer| offer.stands)
    }

    /// Whether all that it waits for is room.
    #[inline]
    pub fn is_deferred(&self) -> bool {
        self.is_on_offer() && self.pool().is_none()
    }

    pub fn offer_mut(&mut self) -> &mut Offer {
        self.offer.as_mut().expect("the row set has been offered")
    }

    /// Asks the replica that made the offer, without waiting for a timer.
    fn ask_at_once(&mut self) {
        self.pull.progressed();
        self.pull.reschedule(Time::default());
    }
}

impl Inbox {
    /// Whether the open pool takes an awaited row set. Large row sets may fill only half of the
    /// pool, so they never displace a trade's. Small ones of the oldest unfinished epoch are always
    /// taken, so that a replica which is catching up gains at least an epoch in each round trip.
    #[inline]
    pub(super) fn has_room(&self, id: LoanId, bytes: usize, oldest_open: Epoch) -> bool {
        self.fits(bytes, self.max_bytes) || (is_small(bytes) && id.epoch <= oldest_open)
    }

    /// Whether the open pool may have to drop even a small row set.
    pub fn is_full(&self) -> bool {
        !self.fits(Allowance::MIN.bytes(), self.max_bytes)
    }

    /// How far a single task has taken the pool of bookings past its size, and what is in neither pool.
    pub fn overdraft_bytes(&self) -> usize {
        self.bytes[Pool::Booked as usize].saturating_sub(self.max_bytes) + self.remnant_bytes()
    }

    /// Row sets that come before their slice leave room for those that tasks are waiting for.
    #[inline]
    pub(super) fn has_room_early(&self, bytes: usize) -> bool {
        self.fits(bytes, self.max_bytes / 4 * 3)
    }

    #[inline]
    fn fits(&self, bytes: usize, limit_if_small: usize) -> bool {
        let limit = if is_small(bytes) { limit_if_small } else { self.max_bytes / 2 };
        self.bytes[Pool::Open as usize] + bytes <= limit
    }

    pub(super) fn reserve(&mut self, id: LoanId, pool: Pool) {
        let offer = self.awaited[&id].offer_mut();
        assert_eq!(offer.pool.replace(pool), None, "room is reserved once");
        self.bytes[pool as usize] += offer.bytes;
    }

    /// Gives up the room of an awaited row set, and the fragments so far.
    pub(super) fn release(&mut self, id: LoanId) {
        let awaited = &mut self.awaited[&id];
        if let Some((pool, bytes)) = awaited.reservation() {
            self.bytes[pool as usize] -= bytes;
            let offer = awaited.offer_mut();
            (offer.pool, offer.request, offer.received) = (None, None, Vec::new());
        }
    }

    /// Notes that a task has finished, or has begun to wait for room in the sent log.
    #[inline]
    pub fn end_booking(&mut self, task: TaskId) {
        self.has_news |= self.bookings.remove(&task).is_some();
    }

    pub(super) fn hand_out_room(
        &mut self,
        oldest_open: Epoch,
        now: Time,
        needs_of: impl Fn(TaskId) -> Needs,
    ) {
        self.end_lapsed_bookings(now);
        let on_offer = self.awaited.iter().filter(|(_, awaited)| awaited.is_on_offer());
        let mut on_offer: Vec<LoanId> = on_offer.map(|(&id, _)| id).collect();
        on_offer.sort_unstable();
        for &id in &on_offer {
            let bytes = self.awaited[&id].offer_mut().bytes;
            if self.awaited[&id].is_deferred() && self.has_room(id, bytes, oldest_open) {
                self.reserve(id, Pool::Open);
                self.awaited[&id].ask_at_once();
            }
        }
        // A task waits for a row set only once it holds all its locks.
        let waiters = on_offer.iter().flat_map(|id| self.awaited[id].waiters.iter().copied());
        for task in waiters.filter(|task| !self.bookings.contains_key(task)).collect::<Vec<_>>() {
            let needs = needs_of(task);
            let is_complete = self.missing(&needs).all(Awaited::is_on_offer);
            let fits_open = needs.iter().all(|id| self.pool_of(id) == Some(Pool::Open));
            // Nobody overtakes a task that waits for room, or a large one could wait for ever.
            if is_complete && !fits_open && !self.book(task, needs, now) {
                break;
            }
        }
        (self.has_deferred, self.has_news) =
            (self.awaited.values().any(Awaited::is_deferred), false);
    }

    fn missing(&self, needs: &Needs) -> impl Iterator<Item = &Awaited> {
        needs.iter().filter_map(|id| self.awaited.get(id))
    }

    fn pool_of(&self, id: &LoanId) -> Option<Pool> {
        self.here.get(id).map(|holding| holding.pool()).or_else(|| self.awaited[id].pool())
    }

    /// Reserves room for all that a task lacks. Returns whether it could.
    fn book(&mut self, task: TaskId, needs: Needs, now: Time) -> bool {
        let offers = self.missing(&needs).filter_map(|awaited| awaited.offer.as_ref());
        let bytes: usize = offers.filter(|it| it.pool.is_none()).map(|it| it.bytes).sum();
        if self.bytes[Pool::Booked as usize] + bytes > self.max_bytes {
            if !self.bookings.is_empty() {
                return false;
            }
            self.drop_booked_except(&needs);
        }
        for id in &needs {
            let Some(awaited) = self.awaited.get_mut(id) else { continue };
            awaited.offer_mut().heard = now;
            if awaited.is_deferred() {
                awaited.ask_at_once();
                self.reserve(*id, Pool::Booked);
            }
        }
        self.bookings.insert(task, needs);
        true
    }

    /// Drops what ended bookings have left behind: shared loans that have further users, and
    /// whatever a task had received when it lost its booking.
    fn drop_booked_except(&mut self, needs: &Needs) {
        let ids = self.here.keys().chain(self.awaited.keys());
        let is_left = |id: &&LoanId| self.pool_of(id) == Some(Pool::Booked) && !needs.contains(id);
        for id in ids.filter(is_left).copied().collect::<Vec<_>>() {
            let Some(holding) = self.here.swap_remove(&id) else {
                self.release(id);
                continue;
            };
            self.bytes[Pool::Booked as usize] -= holding.arrived_bytes;
            self.remnants.extend(holding.remnant().map(|remnant| (id, remnant)));
            let from = holding.booked_from.expect("it is in the pool of bookings");
            let awaited =
                Awaited { from, pull: Pull::AT_ONCE, waiters: SmallVec::new(), offer: None };
            self.awaited.insert(id, awaited);
        }
    }

    /// A sender is silent once each of its replicas has had the longest timeout to answer a
    /// booking. All its offers are then void, or each would hold up the other bookings for as long
    /// again.
    fn end_lapsed_bookings(&mut self, now: Time) {
        let patience = self.timers.max_timeout * Pull::ROUND;
        let is_late = |it: &&Awaited| it.offer.as_ref().is_some_and(|it| now - it.heard > patience);
        let missing = self.bookings.values().flat_map(|needs| self.missing(needs));
        let silent: Vec<_> = missing.filter(is_late).map(|awaited| awaited.from).collect();
        if !silent.is_empty() {
            let from_silent = self.awaited.values_mut().filter(|it| silent.contains(&it.from));
            from_silent.flat_map(|awaited| &mut awaited.offer).for_each(|it| it.stands = false);
        }
        let mut bookings = std::mem::take(&mut self.bookings);
        let is_coming = |awaited: &Awaited| awaited.is_on_offer() && awaited.pool().is_some();
        bookings.retain(|_, needs| self.missing(needs).all(is_coming));
        self.bookings = bookings;
    }
}

/// Whether a request with the least allowance could need a row set of this size.
#[inline]
pub fn is_small(bytes: usize) -> bool {
    bytes <= Allowance::MIN.bytes()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lockstep_model::{
        PartitionId, PullTimers,
        codec::{self, Raw},
        slice::{LoanKind, LoanNumber, LoanUse, RowSet},
    };

    use super::*;
    use crate::context::default_tuning;

    const LOAN_BYTES: usize = 100_000;

    /// A host with room for none of the loans. Loan `n` comes from partition `n`, and task `n`
    /// needs the loans in `tasks[n]`.
    struct Host {
        inbox: Inbox,
        tasks: Vec<Needs>,
        now: Time,
    }

    fn loan(number: u32) -> LoanId {
        LoanId { epoch: Epoch(1), loan: LoanNumber(number) }
    }

    impl Host {
        fn new(tasks: &[&[u32]]) -> Host {
            let tasks = tasks.iter().map(|it| it.iter().copied().map(loan).collect()).collect();
            Host { inbox: Inbox::default(), tasks, now: Time::default() }.restarted()
        }

        fn restarted(self) -> Host {
            let timers = PullTimers::every(Duration::from_secs(1));
            let mut inbox = Inbox::restore(self.inbox.holdings(), LOAN_BYTES / 2, timers);
            for &id in self.tasks.iter().flatten() {
                inbox.expect(id, PartitionId(id.loan.0 as u16), Pull::AT_ONCE);
            }
            Host { inbox, ..self }
        }

        /// The task has got its locks.
        fn attempt(&mut self, task: usize) {
            self.inbox.wake_when_here(self.tasks[task][0], TaskId(task));
        }

        /// Asks for what is overdue, and these senders answer. Gives the loans that are then here.
        fn ask(&mut self, alive: &[u32]) -> Vec<u32> {
            let (tuning, needs_of) = (default_tuning(), |it: TaskId| self.tasks[it.0].clone());
            let wanted = self.inbox.take_overdue(Epoch(1), self.now, &tuning, needs_of);
            for id in wanted.into_values().flatten().filter(|id| alive.contains(&id.loan.0)) {
                let rows = ["a", "b"].map(|key| (key.into(), Some(vec![0; LOAN_BYTES / 2].into())));
                let row_set = codec::encode(&RowSet { rows: rows.into(), ..RowSet::default() });
                self.inbox.receive(&codec::encode(&(id, Raw(&row_set))), None, Epoch(1), Epoch(1));
            }
            self.inbox.assert_consistent(Epoch(0));
            (0..9).filter(|&number| self.inbox.get(loan(number)).is_some()).collect()
        }

        /// Finishes a task that has one loan, and gives the return.
        fn finish(&mut self, task: usize, users: u32) -> Option<RowSet> {
            let id = std::mem::take(&mut self.tasks[task])[0];
            let home = PartitionId(0);
            let used = LoanUse {
                loan: id.loan,
                home,
                write: true,
                kind: LoanKind::Returned,
                needs_lock: users > 1,
                users,
                portion: 0,
            };
            self.inbox.end_booking(TaskId(task));
            let encoded = &mut Vec::new();
            self.inbox.finish_use(id, &used, 0, encoded).then(|| RowSet::decode(encoded).unwrap())
        }
    }

    #[test]
    fn a_task_that_waits_for_a_dead_partition_gets_no_room_and_the_others_get_it_in_turn() {
        let (mut host, alive) = (Host::new(&[&[0, 1], &[2], &[3]]), [0, 2, 3]);
        (0..3).for_each(|task| host.attempt(task));
        assert_eq!([(); 3].map(|()| host.ask(&alive)), [vec![], vec![2], vec![2]]);
        host.finish(1, 1);
        assert_eq!(host.ask(&alive), [3]);
    }

    #[test]
    fn a_booking_lapses_when_a_sender_dies_after_its_offer() {
        let mut host = Host::new(&[&[0, 1], &[2]]);
        (0..2).for_each(|task| host.attempt(task));
        assert_eq!([host.ask(&[0, 1, 2]), host.ask(&[1, 2])], [vec![], vec![1]]);
        host.now = host.now + Duration::from_secs(4);
        assert_eq!(host.ask(&[1, 2]), [2]);

        host.finish(1, 1);
        host.now = host.now + Duration::from_secs(1);
        assert_eq!([host.ask(&[0, 1]), host.ask(&[0, 1])], [vec![], vec![0, 1]]);
    }

    #[test]
    fn the_remnants_of_dropped_loans_are_charged_to_the_cache() {
        let mut host = Host::new(&[&[0], &[1], &[2], &[3]]);
        for number in 0..4 {
            host.attempt(number as usize);
            (0..2).for_each(|_| drop(host.ask(&[0, 1, 2, 3])));
            let value = vec![1; LOAN_BYTES / 2].into();
            host.inbox.get(loan(number)).unwrap().write(&"a".into(), Some(&value));
            host.finish(number as usize, 2);
        }
        assert!(host.inbox.bytes() > 2 * LOAN_BYTES);
        assert_eq!(host.inbox.bytes() - host.inbox.overdraft_bytes(), LOAN_BYTES / 2);
    }

    #[test]
    fn a_shared_loan_that_is_dropped_between_its_users_keeps_what_the_first_wrote() {
        for restarts in [false, true] {
            let (mut host, alive) = (Host::new(&[&[0], &[1], &[0]]), [0, 1]);
            (0..2).for_each(|task| host.attempt(task));
            assert_eq!([host.ask(&alive), host.ask(&alive)], [vec![], vec![0]]);
            host.inbox.get(loan(0)).unwrap().write(&"a".into(), None);
            assert_eq!(host.finish(0, 2), None);
            if restarts {
                host = host.restarted();
                host.attempt(1);
                assert!(host.ask(&alive).is_empty());
            }
            assert_eq!(host.ask(&alive), [1]);
            host.finish(1, 1);

            host.attempt(2);
            assert_eq!(host.ask(&alive), [0]);
            assert_eq!(host.inbox.get(loan(0)).unwrap().rows().len(), 2);
            assert_eq!(host.finish(2, 2).unwrap().rows, [("a".into(), None)]);
        }
    }
}
