//! The election timer: when a follower should suspect its leader, and when a leader should resign.
//!
//! Every transaction waits for the epoch leader, so a dead leader must be replaced within tens of
//! milliseconds. Timeouts that short cause two problems, which Raft's random timeouts do not solve.
//!
//! **Split votes.** Followers time out in a fixed order, starting with the member after the last
//! leader. Each waits a third of a timeout longer than the one before, so the first normally wins
//! before the second has begun.
//!
//! **False alarms.** Deposing a leader that is only busy makes an overload worse. So the timeout
//! adapts in three ways:
//!
//! - If elections keep happening, each further election doubles the timeout, and the backoff wears
//!   off with time.
//! - A busy leader gives warning, because the silences between its messages grow. The timeout is at
//!   least a multiple of the longest recent silence.
//! - A group with no work is *idle*. Its heartbeats and timeouts are all slower by one factor.
//!
//! **Starting early.** A takeover costs only a few round trips and syncs, so nearly all that callers notice is
//! the timeout. A follower in a *calm* group therefore waits as little as half of it. A group is calm if it has had
//! no election for seconds, and its leader has long been punctual. So a false alarm is rare, and is not repeated.
//!
//! Nothing here affects safety. A wrong timeout costs only an election, or a longer wait for one.

use std::time::Duration;

use lockstep_model::{Time, tuning::ConsensusTuning};

pub struct ElectionTimer {
    tuning: ConsensusTuning,
    member_index: usize,
    group_size: usize,
    /// The member index of the last known leader.
    leader: usize,
    /// When the leader was last heard from, unless the leader is known to be gone.
    leader_heard_at: Option<Time>,
    pub campaign_at: Time,
    pub idle: bool,
    backoff_ends_at: Time,
    silence_fades_at: Time,
    /// The same, for the longer memory by which a group is judged to be calm.
    unrest_fades_at: Time,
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
            leader_heard_at: None,
            campaign_at: now,
            idle: false,
            backoff_ends_at: now,
            silence_fades_at: now,
            unrest_fades_at: now,
            leading_since: now,
        }
    }

    /// How long a leader may be silent before it is suspected.
    pub fn timeout(&self, now: Time) -> Duration {
        let elections =
            (self.backoff_ends_at - now).div_duration_f32(self.tuning.backoff_per_election) as u32;
        let backed_off = self.tuning.election_timeout
            * (1 << elections.saturating_sub(self.tuning.free_elections));
        let silence = (self.silence_fades_at - now) / self.tuning.silence_memory_factor;
        backed_off.max((silence * 5 / 2).min(self.tuning.max_stretched_timeout))
            * self.idle_factor()
    }

    /// How long a follower waits for a leader that it has been hearing from: the timeout, or less if the
    /// group is calm.
    fn patience(&self, now: Time) -> Duration {
        if self.idle || now < self.backoff_ends_at {
            return self.timeout(now);
        }
        let silence = (self.unrest_fades_at - now) / self.tuning.unrest_memory_factor;
        (silence * 5 / 2).max(self.tuning.calm_timeout).min(self.timeout(now))
    }

    /// The time within which every member has had its turn to campaign.
    pub fn longest_wait(&self, now: Time) -> Duration {
        self.timeout(now) + self.timeout(now) / 3 * self.group_size as u32
    }

    /// Notes that a live leader said nothing for this long. A silence that outlasted the
    /// timeout was a failure, and says nothing about load.
    pub fn record_silence(&mut self, silence: Duration, now: Time) {
        if !self.idle && silence < self.timeout(now) {
            self.silence_fades_at =
                self.silence_fades_at.max(now + silence * self.tuning.silence_memory_factor);
            let unrest =
                silence.min(self.tuning.election_timeout) * self.tuning.unrest_memory_factor;
            self.unrest_fades_at = self.unrest_fades_at.max(now + unrest);
        }
    }

    pub fn heartbeat_interval(&self) -> Duration {
        self.tuning.heartbeat_interval * self.idle_factor()
    }

    pub fn heard_from_leader(&mut self, member_index: usize, idle: bool, now: Time) {
        if let Some(heard) = self.leader_heard_at.filter(|_| member_index == self.leader) {
            self.record_silence(now - heard, now);
        }
        (self.leader, self.idle, self.leader_heard_at) = (member_index, idle, Some(now));
        self.campaign_at = now + self.patience(now) + self.stagger(self.patience(now));
    }

    /// Whether the leader is too recently heard from for a challenger to be right.
    pub fn trusts_leader(&self, now: Time) -> bool {
        self.leader_heard_at.is_some_and(|heard| now - heard < self.patience(now) * 2 / 3)
    }

    /// The leader is known to be gone, so this member waits only for its turn to campaign.
    pub fn leader_lost(&mut self, now: Time) {
        (self.leader_heard_at, self.idle) = (None, false);
        self.campaign_at = self.campaign_at.min(now + self.stagger(self.timeout(now)));
    }

    /// Restarts the timeout, to give the leader, or an election that is under way, its time.
    pub fn reset(&mut self, now: Time) {
        self.campaign_at = now + self.timeout(now) + self.stagger(self.timeout(now));
    }

    pub fn became_leader(&mut self, now: Time) {
        (self.leader, self.leading_since) = (self.member_index, now);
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

    /// How much longer this member waits than the first member after the last leader.
    fn stagger(&self, timeout: Duration) -> Duration {
        let place = (self.member_index + self.group_size - self.leader - 1) % self.group_size;
        timeout / 3 * place as u32
    }

    fn idle_factor(&self) -> u32 {
        if self.idle { self.tuning.idle_factor } else { 1 }
    }
}
