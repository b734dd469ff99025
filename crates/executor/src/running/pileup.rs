//! Keeps a slice's local transactions out of the lock queues while its busy keys are on a trip.
//!
//! Under a skew, most local transactions share a key with a crossing one, or with one that waits for it.
//! A queued task costs several times as much as one that runs at once, and each new one joins the queue for
//! as long as there is any. That *pileup* would outlast the trip that caused it. So when many of a group
//! of local transactions have had to queue, the rest of their slice is held until that queue has gone.
//!
//! Invariant: they are held only while other tasks can run, or else until the next slice comes and for
//! one epoch's time at most. So a replica that is behind is never idle, and a stuck key stops nothing.

use std::ops::Range;

use lockstep_model::Time;

/// It is a pileup if more than one in this many of a group has had to queue.
const QUEUED_ONE_IN: usize = 4;

#[derive(Default)]
pub struct Pileup {
    /// While there is one: how many tasks were queued before its last group.
    queued_before: Option<usize>,
    /// Until when the replica may be idle for the sake of the present slice.
    deadline: Option<Time>,
    is_idle: bool,
}

impl Pileup {
    /// Notes that a group was admitted, over which the number of `queued` tasks grew, and that `left`
    /// more are in its slice.
    pub fn note(&mut self, admitted: usize, queued: Range<usize>, left: usize, deadline: Time) {
        if left == 0 {
            *self = Pileup::default();
        } else if QUEUED_ONE_IN * queued.len() > admitted {
            self.queued_before = Some(queued.start);
            self.deadline.get_or_insert(deadline);
        }
    }

    /// Whether the next group must wait.
    pub fn holds(&mut self, queued: usize, has_ready: bool, is_behind: bool, now: Time) -> bool {
        let may_idle = !is_behind && Some(now) < self.deadline;
        self.is_idle = !has_ready && may_idle && self.queued_before.is_some_and(|it| queued > it);
        self.queued_before.take_if(|_| !has_ready && !self.is_idle);
        self.queued_before.is_some()
    }

    pub fn idles_until(&self) -> Option<Time> {
        self.deadline.filter(|_| self.is_idle)
    }
}

#[test]
fn a_slice_is_held_for_a_pileup_but_not_for_a_stuck_key_or_while_the_replica_is_behind() {
    let (now, deadline) = (Time::default(), Time { micros: 5000 });
    let formed = |queued| {
        let mut pileup = Pileup::default();
        pileup.note(128, 10..queued, 400, deadline);
        pileup
    };
    assert!(!formed(20).holds(20, true, false, now), "a few queued tasks are no pileup");
    assert!(!formed(100).holds(100, false, false, deadline));
    assert!(!formed(100).holds(100, false, true, now));

    let mut pileup = formed(100);
    assert!(pileup.holds(100, false, false, now) && pileup.idles_until() == Some(deadline));
    assert!(pileup.holds(40, true, true, deadline) && pileup.idles_until().is_none());
    assert!(!pileup.holds(0, false, false, now));
}
