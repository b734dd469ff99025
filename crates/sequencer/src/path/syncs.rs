//! Holds writes back, so that they share syncs.
//!
//! In each tick a sequencer stores its own lane's entry and those of its two wards. They come at
//! different times, and would each take a sync. But an epoch needs only one deputy's member to hold an
//! entry, and the deputies' leaders get it first. So a follower lets its wards' entries wait for its next
//! write to another log.
//!
//! To the rest of the sequencer, a held write is one that the disk has not finished, so nothing is
//! promised before it is durable.

use lockstep_model::{
    Time,
    store::{LogId, LogWrite},
    tuning::PathTuning,
};

/// More than this would slow the write that it joined.
const MAX_HELD_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Syncs {
    held_since: Option<Time>,
}

impl Syncs {
    /// Ends a turn. `writes` are all that have not left. Returns until when they wait, or `None` if they
    /// leave now.
    pub fn hold(
        &mut self,
        writes: &[LogWrite],
        copies_may_wait: bool,
        now: Time,
        tuning: &PathTuning,
    ) -> Option<Time> {
        let sizes = writes.iter().flat_map(|write| &write.entries).map(|entry| entry.data.len());
        let may_wait = copies_may_wait
            && !writes.is_empty()
            && writes.iter().all(|write| LogId::WARDS.contains(&write.log))
            && sizes.sum::<usize>() <= MAX_HELD_BYTES;
        let since = self.held_since.unwrap_or(now);
        let until = Some(since + tuning.quiet_after).filter(|&until| may_wait && now < until);
        self.held_since = until.map(|_| since);
        until
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::store::Entry;

    use super::*;
    use crate::path::testing::{at, tuning};

    fn write(log: LogId, bytes: usize) -> LogWrite {
        let entries = vec![Entry { index: 1, term: 1, data: vec![0; bytes].into() }];
        LogWrite { log, vote: None, clear: false, base: None, entries }
    }

    #[test]
    fn a_small_copy_joins_the_next_write_or_is_written_alone_if_none_comes() {
        let (mut syncs, path) = (Syncs::default(), tuning().path);
        let copy = [write(LogId::FirstWard, 100)];
        assert_eq!(syncs.hold(&copy, false, at(0), &path), None);

        for other in [
            write(LogId::Lane, 1),
            write(LogId::Epochs, 1),
            write(LogId::SecondWard, MAX_HELD_BYTES),
        ] {
            assert_eq!(syncs.hold(&copy, true, at(0), &path), Some(at(10_000)));
            assert_eq!(syncs.hold(&[copy[0].clone(), other], true, at(0), &path), None);
        }

        assert_eq!(syncs.hold(&copy, true, at(5000), &path), Some(at(15_000)));
        assert_eq!(syncs.hold(&copy, true, at(9000), &path), Some(at(15_000)));
        assert_eq!(syncs.hold(&copy, true, at(15_000), &path), None);
    }
}
