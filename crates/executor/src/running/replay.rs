//! Paces a replay, so that its queue stays short.
//!
//! Slices come faster than the old row sets and cold rows that their tasks need. If a replay admitted
//! them all, most later tasks would queue behind those that wait, and cost several times as much. So it
//! admits a *window* of tasks, asks for their row sets, and admits more once half of them have finished.
//!
//! Invariant: a replica with nothing else to do is held for one timeout at most. The tasks that are
//! left then no longer count, since they may be waiting for a dead partition, or for a later epoch.

use std::time::Duration;

use lockstep_model::{Epoch, Time, slice::LoanId};

#[derive(Default)]
pub struct ReplayWindow {
    /// How many of the queued tasks do not count.
    given_up: usize,
    held_until: Option<Time>,
    has_filled: bool,
}

impl ReplayWindow {
    /// Stops counting the tasks that are queued now.
    pub fn open(&mut self, queued: usize) {
        (self.given_up, self.held_until) = (queued, None);
    }

    /// Whether the next slices must wait.
    pub fn holds(
        &mut self,
        queued: usize,
        is_working: bool,
        (window, timeout): (usize, Duration),
        now: Time,
    ) -> bool {
        self.given_up = self.given_up.min(queued);
        let counted = queued - self.given_up;
        match self.held_until {
            None if counted >= window => {
                (self.held_until, self.has_filled) = (Some(now + timeout), true)
            }
            Some(_) if counted <= window / 2 => self.held_until = None,
            Some(until) if now >= until && is_working => self.held_until = Some(now + timeout),
            Some(until) if now >= until => self.open(queued),
            _ => {}
        }
        self.held_until.is_some()
    }

    pub fn held_until(&self) -> Option<Time> {
        self.held_until
    }

    /// Whether the window has filled since the last call, so that it is time to ask for its row sets.
    pub fn take_filled(&mut self) -> bool {
        std::mem::take(&mut self.has_filled)
    }
}

/// Drops the row sets up to an epoch from a run, and returns whether any are left.
pub fn keep_after(epoch: Epoch, run: &mut Vec<u8>) -> bool {
    let all = std::mem::take(run);
    let later = LoanId::each(&all).filter(|(id, _)| id.epoch > epoch);
    later.for_each(|(id, row_set)| id.append_to(run, row_set));
    !run.is_empty()
}

#[test]
fn a_full_window_holds_until_half_has_finished_or_the_replica_has_been_idle_too_long() {
    let mut window = ReplayWindow::default();
    let mut holds = |queued, is_working, micros| {
        window.holds(queued, is_working, (100, Duration::from_micros(10)), Time { micros })
    };
    assert_eq!(
        [99, 100, 51, 50, 99].map(|it| holds(it, false, 0)),
        [false, true, true, false, false]
    );
    assert!(holds(120, false, 0) && holds(120, true, 10) && holds(120, false, 19));
    assert_eq!([120, 219, 220].map(|it| holds(it, false, 20)), [false, false, true]);
    assert_eq!([10, 109, 110].map(|it| holds(it, false, 20)), [false, false, true]);
}
