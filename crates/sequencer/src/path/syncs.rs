//! Holds writes back, so that they share syncs.
//!
//! In each tick a sequencer stores its own lane's entry and those of its two wards. They come at
//! slightly different times, and would each take a sync, one after the other. But an epoch needs the
//! own lane's entry from the followers, and the wards' entries from the leaders. So:
//!
//! - A follower lets its wards' entries wait for its next write to another log.
//! - A leader waits until it has all that came in the last tick too, and then writes once. It waits for
//!   no longer than a sync takes, which is what a second write would cost.
//!
//! Only small writes of entries are held. To the rest of the sequencer, a held write is one that the
//! disk has not finished, so nothing is promised before it is durable.

use std::time::Duration;

use lockstep_model::{
    Time,
    store::{LogId, LogWrite},
    tuning::PathTuning,
};

/// More than this would slow the write that it joined.
const MAX_HELD_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Syncs {
    /// By log: when a write with entries last began to wait, or left at once.
    last_write_at: [Option<Time>; LogId::ALL.len()],
    held_since: Option<Time>,
}

/// Which writes may wait.
#[derive(Clone, Copy)]
pub enum Duty {
    Leader {
        sync_time: Duration,
    },
    /// One whose wards have another deputy, and have not asked after their entries.
    Follower,
    Urgent,
}

impl Syncs {
    /// Ends a turn. `writes` are all that have not left. Returns until when they wait, or `None` if they
    /// leave now.
    pub fn hold(
        &mut self,
        writes: &[LogWrite],
        duty: Duty,
        now: Time,
        tuning: &PathTuning,
    ) -> Option<Time> {
        if writes.is_empty() {
            return None;
        }
        let since = *self.held_since.get_or_insert(now);
        for write in writes.iter().filter(|write| !write.entries.is_empty()) {
            self.last_write_at[write.log as usize] = Some(since);
        }
        let until = since + self.patience(writes, duty, since, tuning);
        self.held_since.take_if(|_| now >= until);
        (now < until).then_some(until)
    }

    fn patience(
        &self,
        writes: &[LogWrite],
        duty: Duty,
        since: Time,
        tuning: &PathTuning,
    ) -> Duration {
        let is_plain = |it: &LogWrite| it.log != LogId::Epochs && it.vote.is_none() && !it.clear;
        let sizes = writes.iter().flat_map(|write| &write.entries).map(|entry| entry.data.len());
        if !writes.iter().all(is_plain) || sizes.sum::<usize>() > MAX_HELD_BYTES {
            return Duration::ZERO;
        }
        let is_expected = |log: LogId| {
            let about_a_tick = tuning.tick / 2..tuning.tick * 3 / 2;
            self.last_write_at[log as usize].is_some_and(|at| about_a_tick.contains(&(since - at)))
        };
        match duty {
            Duty::Leader { sync_time }
                if is_expected(LogId::Lane) || LogId::WARDS.into_iter().any(is_expected) =>
            {
                sync_time.min(tuning.wait_for_lanes)
            }
            Duty::Follower if writes.iter().all(|write| write.log != LogId::Lane) => {
                tuning.quiet_after
            }
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::store::{Entry, Vote};

    use super::*;
    use crate::path::testing::{at, tuning};

    const LEADER: Duty = Duty::Leader { sync_time: Duration::from_micros(700) };

    fn write(log: LogId, bytes: usize) -> LogWrite {
        let entries = vec![Entry { index: 1, term: 1, data: vec![0; bytes].into() }];
        LogWrite { log, vote: None, clear: false, base: None, entries }
    }

    fn hold(syncs: &mut Syncs, logs: &[LogId], duty: Duty, micros: u64) -> Option<Time> {
        let writes = Vec::from_iter(logs.iter().map(|&log| write(log, 100)));
        syncs.hold(&writes, duty, at(micros), &tuning().path)
    }

    #[test]
    fn a_leader_waits_for_the_logs_of_the_last_tick_but_no_longer_than_a_sync() {
        let (syncs, both) = (&mut Syncs::default(), [LogId::Lane, LogId::FirstWard]);
        assert_eq!(hold(syncs, &both[..1], LEADER, 0), None);
        assert_eq!(hold(syncs, &both[1..], LEADER, 100), None);

        assert_eq!(hold(syncs, &both[..1], LEADER, 5000), Some(at(5700)));
        assert_eq!(hold(syncs, &both, LEADER, 5100), None);

        // The ward has gone quiet, which costs one wait.
        assert_eq!(hold(syncs, &both[..1], LEADER, 10_000), Some(at(10_700)));
        assert_eq!(hold(syncs, &both[..1], LEADER, 10_700), None);
        assert_eq!(hold(syncs, &both[..1], LEADER, 15_000), None);
    }

    #[test]
    fn a_followers_copy_joins_its_next_write_or_is_written_alone_if_none_comes() {
        let (syncs, both) = (&mut Syncs::default(), [LogId::FirstWard, LogId::Lane]);
        assert_eq!(hold(syncs, &both[..1], Duty::Follower, 0), Some(at(10_000)));
        assert_eq!(hold(syncs, &both, Duty::Follower, 4000), None);

        assert_eq!(hold(syncs, &both[..1], Duty::Follower, 5000), Some(at(15_000)));
        assert_eq!(hold(syncs, &both[..1], Duty::Follower, 15_000), None);
    }

    #[test]
    fn epochs_votes_and_large_entries_wait_for_nothing() {
        let vote = LogWrite { vote: Some(Vote::default()), ..write(LogId::Lane, 0) };
        for urgent in [write(LogId::Epochs, 100), vote, write(LogId::SecondWard, MAX_HELD_BYTES)] {
            let (mut syncs, writes) = (Syncs::default(), [write(LogId::FirstWard, 100), urgent]);
            hold(&mut syncs, &[LogId::Lane, LogId::SecondWard, LogId::Epochs], Duty::Urgent, 0);
            assert_eq!(syncs.hold(&writes, LEADER, at(5000), &tuning().path), None);
        }
    }
}
