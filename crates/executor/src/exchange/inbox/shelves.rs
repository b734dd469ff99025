//! The loans of a [streak](lockstep_model::streak)'s members, which stay encoded until their turn.
//!
//! Members are not decoded at admission, so none of them has said which loans it expects. But their loans have a range of numbers.
//! Small row sets in that range go on the streak's *shelf*, end to end, and each is decoded just before its use.
//!
//! A shelf only saves time. Once its loans are due, or one finds no room, those that are missing are
//! awaited like any others, and so are asked for. A checkpoint holds no shelf, and a restart asks for those loans again.
//!
//! Invariant: a loan that is on a shelf is neither awaited nor here.

use std::{collections::VecDeque, ops::Range};

use lockstep_model::{
    Epoch, LoanMap, Pull, Time,
    slice::{Borrowing, LoanId, LoanNumber},
    streak::Streak,
};

use super::{ENCODED, Holding, Inbox, room::Pool, taken_term_of};

/// About what a loan's place takes in a shelf's table.
const PLACE_BYTES: usize = 24;

/// In the order of their ranges, which do not overlap.
pub type Shelves = VecDeque<Shelf>;

pub struct Shelf {
    /// The loans before this have had their first user.
    first: LoanNumber,
    last: LoanId,
    encoded: Vec<u8>,
    /// Where each loan begins in `encoded`, and its [term](Holding::term).
    places: LoanMap<LoanNumber, (u32, u32)>,
    /// What it counts for in the open pool.
    pub bytes: usize,
    /// The members, and when to ask for their loans, until the missing ones are awaited.
    unexpected: Option<(Streak, Pull)>,
}

#[inline]
fn place_of(shelves: &Shelves, id: LoanId) -> Option<usize> {
    let place = shelves.partition_point(|shelf| shelf.last < id);
    shelves
        .get(place)
        .is_some_and(|it| it.last.epoch == id.epoch && it.first <= id.loan)
        .then_some(place)
}

#[inline]
pub fn covers(shelves: &Shelves, id: LoanId) -> bool {
    place_of(shelves, id).is_some()
}

#[inline]
fn shelf_for(shelves: &mut Shelves, id: LoanId) -> Option<&mut Shelf> {
    shelves.get_mut(place_of(shelves, id)?)
}

impl Inbox {
    /// Notes that the members of a streak have been admitted.
    pub fn open_shelf(&mut self, epoch: Epoch, streak: &Streak, pull: Pull) {
        if !streak.loans().is_empty() {
            let shelf = Shelf {
                first: streak.loans().start,
                last: LoanId { epoch, loan: LoanNumber(streak.loans().end.0 - 1) },
                encoded: Vec::with_capacity(48 * streak.count()),
                places: LoanMap::with_capacity_and_hasher(streak.count(), Default::default()),
                bytes: 0,
                unexpected: Some((streak.clone(), pull)),
            };
            let first = LoanId { epoch, loan: shelf.first };
            assert!(
                self.shelves.back().is_none_or(|it| it.last < first),
                "a loan has one first user"
            );
            self.shelves.push_back(shelf);
        }
    }

    /// Notes that a streak's loans, which were `before`, now begin at `first`.
    pub fn advance_shelf(&mut self, epoch: Epoch, before: Range<LoanNumber>, first: LoanNumber) {
        if before.start == first {
            return;
        }
        let place = place_of(&self.shelves, LoanId { epoch, loan: before.start })
            .expect("it stays until its range is empty");
        let shelf = &mut self.shelves[place];
        shelf.first = first;
        if first == before.end {
            self.bytes[Pool::Open as usize] -= shelf.bytes;
            self.shelves.remove(place);
        }
    }

    /// Puts a row set that is not awaited on its shelf, if it has one and is no repeat.
    #[inline]
    pub(super) fn shelve(&mut self, id: LoanId, row_set: &[u8]) {
        let shelf = shelf_for(&mut self.shelves, id).filter(|_| !self.here.contains_key(&id));
        let Some(Shelf { encoded, places, bytes, .. }) = shelf else { return };
        places.entry(id.loan).or_insert_with(|| {
            let start = u32::try_from(encoded.len()).expect("only small loans are shelved");
            encoded.extend_from_slice(row_set);
            id.append_to(&mut self.taken, row_set);
            *bytes += row_set.len() + PLACE_BYTES;
            self.bytes[Pool::Open as usize] += row_set.len() + PLACE_BYTES;
            (start, taken_term_of(id, row_set))
        });
    }

    /// Decodes a shelved loan over a holding that has been cleared, and leaves it on its shelf. Returns whether it was there.
    #[inline]
    pub fn read_shelved(&mut self, id: LoanId, holding: &mut Holding) -> bool {
        let Some(shelf) = shelf_for(&mut self.shelves, id) else { return false };
        let Some(&(place, term)) = shelf.places.get(&id.loan) else { return false };
        holding.term = term;
        holding.row_set.decode_over(&shelf.encoded[place as usize..]).expect(ENCODED);
        true
    }

    /// Makes a shelved loan one of those that are here. Returns whether it was shelved.
    pub(super) fn unshelve(&mut self, id: LoanId) -> bool {
        let Some(shelf) = shelf_for(&mut self.shelves, id) else { return false };
        let Some((place, term)) = shelf.places.remove(&id.loan) else { return false };
        let mut holding = self.spares.pop().unwrap_or_default();
        holding.term = term;
        holding.row_set.decode_over(&shelf.encoded[place as usize..]).expect(ENCODED);
        self.hold(id, holding, None);
        true
    }

    /// Awaits the missing loans of the shelf that this one belongs on, if any.
    #[cold]
    pub(super) fn await_beside(&mut self, id: LoanId) {
        let Some(shelf) = shelf_for(&mut self.shelves, id) else { return };
        let Some((mut streak, pull)) = shelf.unexpected.take() else { return };
        let (mut borrowing, mut missing) = (Borrowing::default(), Vec::new());
        while streak.count() > 0 {
            streak.advance(streak.first(&mut borrowing).length, &borrowing);
            let lacks = |loan| loan >= shelf.first && !shelf.places.contains_key(&loan);
            missing.extend(borrowing.awaited().filter(|used| lacks(used.loan)).copied());
        }
        for used in missing {
            self.expect(LoanId { loan: used.loan, ..id }, used.home, pull);
        }
    }

    pub(super) fn await_overdue_shelves(&mut self, now: Time) {
        let is_due = |shelf: &Shelf| shelf.unexpected.as_ref().is_some_and(|it| it.1.due() <= now);
        let due = self.shelves.iter().filter(|shelf| is_due(shelf)).map(|shelf| shelf.last);
        Vec::from_iter(due).into_iter().for_each(|last| self.await_beside(last));
    }
}
