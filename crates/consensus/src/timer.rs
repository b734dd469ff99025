//! The election timer: when a follower should suspect its leader, and when a leader should resign.
//!
//! Every transaction waits for the epoch leader, so a dead leader must be replaced within tens of
//! milliseconds. Timeouts that short cause two problems, which Raft's random timeouts do not solve.
//!
//! **Split votes.** Followers time out in a fixed order, starting with the *heir* that the last leader named,
//! or else with the member after that leader. Each waits a third of a timeout longer than the one before, or a round trip if that is more, so the
//! first normally has its pre-votes before the second has begun.
//!
//! **False alarms.** Deposing a leader that is only busy makes an overload worse. So the timeout
//! adapts in three ways:
//!
//! - If elections keep happening, each further election doubles the timeout, and the backoff wears
//!   off with time.
//! - A busy leader gives warning, because the silences between its messages grow. The timeout is at
//!   least a multiple of the longest recent silence. A lone hiccup is forgotten sooner than one that
//!   repeats. In an overload the next silence may be far longer than the last, so the timeout then grows
//!   much more steeply. A leader that is still punctual gets no more time.
//! - A group with no work is *idle*. Its heartbeats and timeouts are all slower by one factor.
//!
//! **Starting early.** A takeover costs only a few round trips and syncs, so nearly all that callers notice is
//! the timeout. A follower in a *calm* group therefore waits only a little longer than its leader has
//! been silent in the last seconds, and as little as half the timeout. A group is calm if it has had no election for
//! seconds, and no overload makes its leader late. So a false alarm is rare, and is not repeated.
//!
//! **Slow disks and distant zones.** Neither makes a leader's heartbeats rarer, so neither delays the first
//! campaign. But an election that is under way is given the time that its messages and writes are measured to need.
//!
//! Nothing here affects safety. A wrong timeout costs only an election, or a longer wait for one.

use std::time::Duration;

use lockstep_model::{Time, tuning::ConsensusTuning};

/// In an overload, the timeout is at least this many times what a heartbeat has lately been late.
const OVERLOAD_STRETCH: u32 = 12;

/// A write may wait behind one other, and the next may be slower than the last.
const WRITES_PER_VOTE: u32 = 3;

pub struct ElectionTimer {
    tuning: ConsensusTuning,
    member_index: usize,
    group_size: usize,
    /// The member index of the last known leader.
    leader: usize,
    heir: Option<usize>,
    /// When the leader was last heard from, unless the leader is known to be gone.
    leader_heard_at: Option<Time>,
    campaign_at: Time,
    /// Whether `campaign_at` ends the wait for votes that have yet to be written.
    awaits_votes: bool,
    pub round_trip: Duration,
    pub idle: bool,
    backoff_ends_at: Time,
    silence_fades_at: Time,
    /// The same, for the longer memory by which a group is judged to be calm.
    unrest_fades_at: Time,
    /// The same, for the second longest silence.
    habit_fades_at: Time,
    overloaded_until: Time,
    leading_since: Time,
}

impl ElectionTimer {
    /// At a cold start, the `preferred` member index campaigns first.
    pub fn new(
        tuning: ConsensusTuning,
        member_index: usize,
        group_size: usize,
        preferred: usize,
        now: Time,
    ) -> ElectionTimer {
        let leader = (preferred + group_size - 1) % group_size;
        ElectionTimer {
            tuning,
            member_index,
            group_size,
            leader,
            heir: None,
            leader_heard_at: None,
            campaign_at: now,
            awaits_votes: false,
            round_trip: Duration::ZERO,
            idle: false,
            backoff_ends_at: now,
            silence_fades_at: now,
            unrest_fades_at: now,
            habit_fades_at: now,
            overloaded_until: now,
            leading_since: now,
        }
    }

    /// How long a leader may be silent before it is suspected.
    pub fn timeout(&self, now: Time) -> Duration {
        let elections =
            (self.backoff_ends_at - now).div_duration_f32(self.tuning.backoff_per_election) as u32;
        let backed_off = self.tuning.election_timeout
            * (1 << elections.saturating_sub(self.tuning.free_elections));
        backed_off.max(self.stretched(now)) * self.idle_factor()
    }

    /// The time that a leader must be given because of its recent silences.
    fn stretched(&self, now: Time) -> Duration {
        let silence = (self.silence_fades_at - now) / self.tuning.silence_memory_factor;
        let habit = (self.habit_fades_at - now) / self.tuning.unrest_memory_factor;
        let usual = silence.max(habit) * 5 / 2;
        if now >= self.overloaded_until {
            return usual.min(self.tuning.max_stretched_timeout);
        }
        let lateness = self.unrest(now).saturating_sub(self.tuning.heartbeat_interval);
        usual.max(lateness * OVERLOAD_STRETCH).min(self.tuning.max_stretched_timeout * 2)
    }

    /// The longest silence of the last seconds.
    fn unrest(&self, now: Time) -> Duration {
        (self.unrest_fades_at - now) / self.tuning.unrest_memory_factor
    }

    pub fn note_overload(&mut self, now: Time) {
        self.overloaded_until = now + self.tuning.overload_lasts;
        if let Some(heard) = self.leader_heard_at {
            let patience = self.patience(now);
            self.campaign_at = self.campaign_at.max(heard + patience + self.stagger(patience));
        }
    }

    /// How long a follower waits for a leader that it has been hearing from: the timeout, or less if the
    /// group is calm.
    fn patience(&self, now: Time) -> Duration {
        if self.idle || now < self.backoff_ends_at {
            return self.timeout(now);
        }
        let after_hiccup = self.unrest(now) + self.tuning.heartbeat_interval / 2;
        after_hiccup.max(self.tuning.calm_timeout).min(self.timeout(now)).max(self.stretched(now))
    }

    /// The time within which every member has had its turn to campaign.
    pub fn longest_wait(&self, write_time: Duration, now: Time) -> Duration {
        let election = 2 * (self.round_trip + write_time * WRITES_PER_VOTE);
        self.timeout(now) + self.turn(self.timeout(now)) * self.group_size as u32 + election
    }

    /// When to campaign. `write_time` gives that of the voters.
    pub fn campaign_at(&self, write_time: impl FnOnce() -> Duration) -> Time {
        match self.awaits_votes {
            true => self.campaign_at + write_time() * WRITES_PER_VOTE,
            false => self.campaign_at,
        }
    }

    /// Notes that a live leader said nothing for this long. A silence that outlasted the
    /// timeout was a failure, and says nothing about load.
    pub fn record_silence(&mut self, silence: Duration, now: Time) {
        if !self.idle && silence < self.timeout(now) {
            self.silence_fades_at =
                self.silence_fades_at.max(now + silence * self.tuning.silence_memory_factor);
            let unrest =
                silence.min(self.tuning.election_timeout) * self.tuning.unrest_memory_factor;
            self.habit_fades_at = self.habit_fades_at.max(self.unrest_fades_at.min(now + unrest));
            self.unrest_fades_at = self.unrest_fades_at.max(now + unrest);
        }
    }

    pub fn heartbeat_interval(&self) -> Duration {
        self.tuning.heartbeat_interval * self.idle_factor()
    }

    pub fn heard_from_leader(
        &mut self,
        member_index: usize,
        heir: Option<u8>,
        idle: bool,
        now: Time,
    ) {
        if let Some(heard) = self.leader_heard_at.filter(|_| member_index == self.leader) {
            self.record_silence(now - heard, now);
        }
        (self.leader, self.idle, self.leader_heard_at) = (member_index, idle, Some(now));
        (self.heir, self.awaits_votes) = (heir.map(usize::from), false);
        self.campaign_at = now + self.patience(now) + self.stagger(self.patience(now));
    }

    /// Whether the leader is too recently heard from for a challenger to be right.
    pub fn trusts_leader(&self, now: Time) -> bool {
        self.leader_heard_at.is_some_and(|heard| now - heard < self.patience(now) * 2 / 3)
    }

    /// The leader is known to be gone, so this member waits only for its turn to campaign.
    pub fn leader_lost(&mut self, now: Time) {
        (self.leader_heard_at, self.idle, self.awaits_votes) = (None, false, false);
        self.campaign_at = self.campaign_at.min(now + self.stagger(self.timeout(now)));
    }

    /// Restarts the timeout, to give the leader, or an election that is under way, its time.
    pub fn reset(&mut self, now: Time) {
        let timeout = self.timeout(now);
        self.campaign_at = now + timeout + self.round_trip + self.stagger(timeout);
        self.awaits_votes = false;
    }

    /// Restarts the timeout for an election whose votes are being written.
    pub fn await_votes(&mut self, now: Time) {
        self.reset(now);
        self.allow_for_votes();
    }

    /// Another member is about to write its vote. The timeout does not restart, or a member that can send and
    /// not hear would keep all others from campaigning.
    pub fn allow_for_votes(&mut self) {
        self.awaits_votes = true;
    }

    pub fn became_leader(&mut self, now: Time) {
        (self.leader, self.heir, self.leading_since) = (self.member_index, None, now);
    }

    /// Whether a leader has led for long enough to hand over by choice.
    pub fn has_served_tenure(&self, now: Time) -> bool {
        now - self.leading_since >= self.tuning.min_tenure
    }

    pub fn record_election(&mut self, now: Time) {
        let backoff = self.tuning.backoff_per_election;
        let max_elections = self.tuning.free_elections + self.tuning.max_timeout_doublings;
        // The extra third keeps the last doubling in force for a while before it wears off.
        let max = now + backoff * max_elections + backoff / 3;
        self.backoff_ends_at = (self.backoff_ends_at.max(now) + backoff).min(max);
    }

    /// How much longer this member waits than the first.
    fn stagger(&self, timeout: Duration) -> Duration {
        let rank = |member| {
            let after_leader = (member + self.group_size - self.leader - 1) % self.group_size;
            (Some(member) != self.heir, after_leader)
        };
        let place = (0..self.group_size).filter(|&it| rank(it) < rank(self.member_index)).count();
        self.turn(timeout) * place as u32
    }

    fn turn(&self, timeout: Duration) -> Duration {
        (timeout / 3).max(self.round_trip * 5 / 4)
    }

    fn idle_factor(&self) -> u32 {
        if self.idle { self.tuning.idle_factor } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Settings, tuning::Tuning};

    use super::*;

    /// How long the first follower waits, once its leader has had these silences and then half a punctual second.
    fn patience_ms(silences_ms: &[u64], is_overloaded: bool) -> u128 {
        let (tuning, mut now) = (Tuning::derive(&Settings::default()).unwrap(), Time::default());
        let mut timer = ElectionTimer::new(tuning.consensus, 1, 3, 0, now);
        for &silence_ms in [0].iter().chain(silences_ms).chain(&[5; 100]) {
            now = now + Duration::from_millis(silence_ms);
            timer.heard_from_leader(0, None, false, now);
        }
        if is_overloaded {
            timer.note_overload(now);
        }
        (timer.campaign_at - now).as_millis()
    }

    #[test]
    fn a_lone_hiccup_hardly_delays_a_takeover_and_one_that_repeats_does() {
        assert_eq!([&[16][..], &[16, 16]].map(|it| patience_ms(it, false)), [20, 33]);
    }

    #[test]
    fn an_overload_gives_more_time_only_to_a_leader_that_has_been_late() {
        assert_eq!([false, true].map(|it| patience_ms(&[], it)), [20, 20]);
        assert_eq!([false, true].map(|it| patience_ms(&[30], it)), [50, 210]);
    }
}
