//! A sequencer's role, and the timetable by which it feeds the replicas that trail.
//!
//! Waking for an epoch costs far more than running its few transactions, and so does exchanging its row sets.
//! Callers need only one answer. So one member of each lane, usually the leader, is *active*: it takes each epoch
//! as it comes, exchanges row sets with the other lanes, and copies those that arrive to its followers.
//!
//! A follower *trails*. Once in each period it *releases* the epochs that it knew of a period earlier, whose
//! parts and row sets have come meanwhile. Each of its replicas gets those slices and row sets in one frame, waits
//! for nothing, and sends nothing on. The follower's epochs and parts travel in batches too, but no Raft log is held back.
//!
//! A follower becomes active as soon as it misses its leader, so that its replicas catch up during the election.
//! One with callers of its own takes each epoch as it comes, and still feeds its replicas in batches, but for those that
//! have [watches](lockstep_model::watch), or readers who have seen newer epochs.
//!
//! The timetable is each sequencer's own, and no load or failure elsewhere changes it.

use lockstep_model::{Epoch, Time, tuning::PathTuning};

pub struct Trail {
    role: Role,
    /// The role is at least that until this time: `Active`, and `Prompt`.
    active_until: Time,
    prompt_until: Time,
    trailed_until: Time,
    /// The last epoch that trailing replicas may have, and the one that will be at the next release.
    released: Epoch,
    next: (Epoch, Time),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Trailing,
    /// It assembles each epoch as it comes, but its replicas trail.
    Prompt,
    Active,
}

impl Trail {
    pub fn new(now: Time) -> Trail {
        let (released, next) = (Epoch(0), (Epoch(0), now));
        Trail {
            role: Role::Active,
            active_until: now,
            prompt_until: now,
            trailed_until: now,
            released,
            next,
        }
    }

    pub fn is_active(&self) -> bool {
        self.role == Role::Active
    }

    pub fn is_trailing(&self) -> bool {
        self.role == Role::Trailing
    }

    /// When a follower that is prompt last trailed.
    pub fn prompt_since(&self) -> Option<Time> {
        (self.role == Role::Prompt).then_some(self.trailed_until)
    }

    pub fn released(&self) -> Epoch {
        self.released
    }

    pub fn next_release(&self) -> Time {
        self.next.1
    }

    /// Whether this sequencer leaves an epoch unassembled for now.
    pub fn holds(&self, epoch: Epoch) -> bool {
        self.is_trailing() && epoch > self.released
    }

    /// Takes the role that is `needed` now. A former leader stays active until its successor's replicas have caught
    /// up. Each change of role takes a broadcast, so a follower that has had a caller expects more.
    pub fn take_role(&mut self, needed: Role, now: Time, tuning: &PathTuning) {
        if self.is_trailing() {
            self.trailed_until = now;
        }
        match needed {
            Role::Active => self.active_until = now + tuning.trail,
            Role::Prompt => self.prompt_until = now + tuning.lease,
            Role::Trailing => {}
        }
        self.role = match () {
            _ if now < self.active_until => Role::Active,
            _ if now < self.prompt_until => Role::Prompt,
            _ => Role::Trailing,
        };
    }

    /// Releases more epochs if it is time, and says whether it has. `head` is the newest that is known.
    pub fn release(&mut self, head: Epoch, now: Time, tuning: &PathTuning) -> bool {
        let (before, (next, due)) = (self.released, self.next);
        if now >= due {
            (self.released, self.next) = (next, (head, now + tuning.trail));
        }
        self.released > before
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::path::testing::{at, tuning};

    #[test]
    fn a_follower_takes_the_epochs_that_it_knew_a_period_ago_and_all_of_them_once_it_is_needed() {
        let (mut trail, tuning) = (Trail::new(at(0)), tuning().path);
        let ticks = (tuning.trail.as_micros() / tuning.tick.as_micros()) as u64;
        for tick in 0..=3 * ticks {
            trail.take_role(Role::Trailing, at(tick * 5000), &tuning);
            trail.release(Epoch(tick), at(tick * 5000), &tuning);
            assert_eq!(trail.released().0, (tick / ticks).saturating_sub(1) * ticks);
        }
        assert!(trail.holds(Epoch(2 * ticks + 1)) && !trail.holds(Epoch(2 * ticks)));
        trail.take_role(Role::Prompt, at(3 * ticks * 5000), &tuning);
        assert!(!trail.holds(Epoch(3 * ticks)) && !trail.is_active());
    }
}
