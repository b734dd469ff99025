//! When to suspect a leader, and when a leader should suspect itself.
//!
//! Everyone waits for the epoch leader, so timeouts are tens of milliseconds. Followers time out in
//! a fixed rank after the last leader, which avoids split votes. If elections keep happening, the
//! machine is overloaded and not broken, so the timeouts back off. An idle group slows them too.
//!
//! Deposing a leader that is only busy makes things worse, and such a leader gives warning: its
//! silences grow. So a timeout is also some multiple of the longest silence of the last second.

use std::time::Duration;

use lockstep_model::Time;

const IDLE_FACTOR: u32 = 8;
/// Each election adds this much unrest, which then drains away in real time.
const UNREST_PER_ELECTION: Duration = Duration::from_secs(3);
/// One failure is no reason to back off, nor is a second soon after.
const FREE_ELECTIONS: u32 = 2;
const MAX_DOUBLINGS: u32 = 5;
/// A silence is forgotten, bit by bit, in this many times its length.
const SILENCE_FADES_IN: u32 = 50;
const MAX_STRETCH: u32 = 8;

pub struct Timer {
    base: Duration,
    member_index: usize,
    group_size: usize,
    /// The member index of the last known leader.
    leader: usize,
    /// When the leader was last heard from, if it is still believed in.
    heard_leader: Option<Time>,
    pub campaign_at: Time,
    pub idle: bool,
    calm_at: Time,
    silence_fades_at: Time,
}

impl Timer {
    /// At a cold start, the `preferred` member index is first in rank.
    pub fn new(
        base: Duration,
        member_index: usize,
        group_size: usize,
        preferred: usize,
        now: Time,
    ) -> Timer {
        let leader = (preferred + group_size - 1) % group_size;
        Timer {
            base,
            member_index,
            group_size,
            leader,
            heard_leader: None,
            campaign_at: now,
            idle: false,
            calm_at: now,
            silence_fades_at: now,
        }
    }

    /// How long silence may last.
    pub fn timeout(&self, now: Time) -> Duration {
        let elections = (self.calm_at - now).div_duration_f32(UNREST_PER_ELECTION) as u32;
        let backed_off = self.base * (1 << elections.saturating_sub(FREE_ELECTIONS));
        let silence = (self.silence_fades_at - now) / SILENCE_FADES_IN;
        backed_off.max((silence * 5 / 2).min(self.base * MAX_STRETCH)) * self.idle_factor()
    }

    /// Notes that a live leader said nothing for this long. One that outlasted the timeout was a
    /// failure, and says nothing about load.
    pub fn note_silence(&mut self, silence: Duration, now: Time) {
        if !self.idle && silence < self.timeout(now) {
            self.silence_fades_at = self.silence_fades_at.max(now + silence * SILENCE_FADES_IN);
        }
    }

    pub fn heartbeat_interval(&self) -> Duration {
        self.base / 4 * self.idle_factor()
    }

    pub fn heard_from_leader(&mut self, member_index: usize, idle: bool, now: Time) {
        if let Some(heard) = self.heard_leader.filter(|_| member_index == self.leader) {
            self.note_silence(now - heard, now);
        }
        (self.leader, self.idle, self.heard_leader) = (member_index, idle, Some(now));
        self.wait(now);
    }

    /// Whether the leader is too recently heard from for a challenger to be right.
    pub fn trusts_leader(&self, now: Time) -> bool {
        self.heard_leader.is_some_and(|heard| now - heard < self.timeout(now) * 2 / 3)
    }

    /// The leader is known to be gone, so only rank need be waited for.
    pub fn lose_leader(&mut self, now: Time) {
        (self.heard_leader, self.idle) = (None, false);
        self.campaign_at = self.campaign_at.min(now + self.rank_delay(now));
    }

    /// Gives the leader, or an election that is under way, its time.
    pub fn wait(&mut self, now: Time) {
        self.campaign_at = now + self.timeout(now) + self.rank_delay(now);
    }

    pub fn became_leader(&mut self) {
        self.leader = self.member_index;
    }

    pub fn note_new_term(&mut self, now: Time) {
        let max =
            now + UNREST_PER_ELECTION * (FREE_ELECTIONS + MAX_DOUBLINGS) + Duration::from_secs(1);
        self.calm_at = (self.calm_at.max(now) + UNREST_PER_ELECTION).min(max);
    }

    fn rank_delay(&self, now: Time) -> Duration {
        let rank = (self.member_index + self.group_size - self.leader - 1) % self.group_size;
        self.timeout(now) / 3 * rank as u32
    }

    fn idle_factor(&self) -> u32 {
        if self.idle { IDLE_FACTOR } else { 1 }
    }
}
