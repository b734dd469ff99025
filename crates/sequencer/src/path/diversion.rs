//! Sends a lane's batches through another lane while its own commits are slow.
//!
//! A commit needs the leader and one follower. If both followers are slow, or one is slow and the other is down, no
//! change of leader helps. But a batch may be ordered by any lane, at the price of one hop. So a lane's leader
//! keeps a *refuge* in mind, a lane that commits quickly, and *diverts* its batches there:
//!
//! - for as long as its members' figures say that its own commits take much longer, and
//! - while one of its own entries is overdue, since any later entry would wait behind that one.
//!
//! The leader still takes its partitions' requests, and still feeds their replicas.

use std::time::Duration;

use lockstep_model::{LaneId, NodeId, Time, Zone};

use super::speed::is_much_slower;
use crate::context::Context;

#[derive(Default)]
pub struct Diversion {
    /// With the time that a batch takes to get there and commit.
    refuge: Option<(LaneId, Duration)>,
    slow_until: Time,
}

impl Diversion {
    /// Chooses the refuge afresh, from the sequencers' last broadcasts.
    pub fn review(&mut self, context: &Context) {
        let others = context.topology.lanes_before(context.lane);
        let mut costs = Vec::from_iter(others.filter_map(|lane| {
            let Commit { time, hop, is_steady } = Commit::of(lane, context)?;
            is_steady.then_some((lane, time + hop))
        }));
        // Any of the quicker half will do. Each lane takes the nearest, so that they do not all take the same.
        let mut times = Vec::from_iter(costs.iter().map(|&(_, time)| time));
        times.sort_unstable();
        costs.retain(|(_, time)| *time <= times[(times.len() - 1) / 2]);
        self.refuge = costs.first().copied();
        if let Some(((_, elsewhere), own)) = self.refuge.zip(Commit::of(context.lane, context))
            && is_much_slower(own.time, elsewhere, &context.tuning.path)
        {
            self.slow_until = context.now + context.tuning.path.divert_for;
        }
    }

    /// The lane for a leader's next batches. Its oldest entry that has not committed is `waiting` so long.
    pub fn lane(&self, waiting: Duration, context: &Context) -> LaneId {
        let is_slow = |&(_, elsewhere): &(LaneId, Duration)| {
            context.now < self.slow_until
                || is_much_slower(waiting, elsewhere, &context.tuning.path)
        };
        let is_led = |&(lane, _): &(LaneId, Duration)| Commit::of(lane, context).is_some();
        self.refuge.filter(is_slow).filter(is_led).map_or(context.lane, |(lane, _)| lane)
    }
}

/// What a lane's members say of its commits.
struct Commit {
    time: Duration,
    /// The way to its leader.
    hop: Duration,
    /// Whether that leader means to stay. A batch that crossed a handover would have to be sent again.
    is_steady: bool,
}

impl Commit {
    /// `None` for a lane without a leader, and in an overload, which would only follow the batches.
    fn of(lane: LaneId, context: &Context) -> Option<Commit> {
        let standing = |zone| {
            let status = &context.tuning.sequencer.status;
            context.routes.standing(NodeId::Sequencer(lane, zone), context.now, status)
        };
        let members = Zone::ALL.map(standing).into_iter().flatten();
        let leader = members.clone().find(|it| it.leads && !it.is_overloaded)?;
        let followers = members.filter(|it| !it.leads);
        let follower = followers.filter_map(|it| Some(it.round_trip? + it.sync_time?)).min()?;
        let is_steady = !leader.is_slow && leader.latency.is_some();
        Some(Commit {
            is_steady,
            time: follower.max(leader.sync_time?),
            hop: leader.round_trip? / 2,
        })
    }
}
