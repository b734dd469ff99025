//! Lets a busy replica send the execution results of several turns in one message.
//!
//! Each message wakes one or two sequencers and a thread of the API, which together cost as much as ten trades.
//! The last results of a slice decide the slowest waits, and those are never held. Neither are row sets.
//!
//! Invariant: results are held only while the replica works through a slice's local transactions, so none waits for a
//! hot key's queue alone. They leave with the first turn that begins at their deadline or later.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{NodeId, Time};

/// Joining larger runs would save nothing.
const MAX_BYTES: usize = 16 << 10;

/// By the sequencer that awaits them.
type Runs = BTreeMap<NodeId, Vec<u8>>;

#[derive(Default)]
pub struct HeldResults {
    runs: Runs,
    pub deadline: Option<Time>,
}

impl HeldResults {
    /// Takes a turn's results, and gives those to send now.
    pub fn pass(&mut self, new: Runs, max_hold: Duration, now: Time) -> Runs {
        for (origin, run) in new {
            self.runs.entry(origin).and_modify(|held| held.extend_from_slice(&run)).or_insert(run);
        }
        let is_small = (1..MAX_BYTES).contains(&self.runs.values().map(Vec::len).sum());
        if is_small && !max_hold.is_zero() && now < *self.deadline.get_or_insert(now + max_hold) {
            return Runs::new();
        }
        std::mem::take(self).runs
    }
}

#[test]
fn results_leave_in_order_at_their_deadline_or_when_the_work_ends_or_they_are_large() {
    let origin = NodeId::Sequencer(lockstep_model::LaneId(0), lockstep_model::Zone(0));
    let mut held = HeldResults::default();
    let mut pass = |run: &[u8], max_hold_ms, micros| {
        let new = Runs::from_iter((!run.is_empty()).then(|| (origin, run.to_vec())));
        held.pass(new, Duration::from_millis(max_hold_ms), Time { micros }).remove(&origin)
    };
    assert_eq!([pass(b"a", 1, 0), pass(b"b", 1, 999)], [None, None]);
    assert_eq!(pass(b"c", 1, 1000), Some(b"abc".into()));
    assert_eq!([pass(b"d", 1, 1500), pass(b"", 0, 1501)], [None, Some(b"d".into())]);
    assert_eq!(pass(&[7; MAX_BYTES], 1, 1600), Some(vec![7; MAX_BYTES]));
}
