//! Which replica may [clear](lockstep_model::store::Clearing) deleted rows ahead of a checkpoint that does not fit.
//!
//! From then until that checkpoint is stored, it could not restart from its own disk. So it needs the *leave* of both
//! siblings, and reports its checkpoint as it would in a state transfer.
//!
//! Invariant: at most one replica has leave, and the other two could restart when they gave it. A replica gives none while
//! it has leave, and withdraws its own request when it gives some. One that restarts in between has no state, and gives none.

use std::time::Duration;

use lockstep_model::{NodeId, Time, message::Sibling};

use super::Running;
use crate::context::Context;

/// A request is good for between half of this and all of it, so that two replicas do not undo each other's for ever.
const REQUEST_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) enum Leave {
    #[default]
    Unwanted,
    Asked {
        request: u64,
        given_by: Option<NodeId>,
        until: Time,
    },
    Withdrawn {
        until: Time,
    },
    Held,
}

impl Leave {
    pub fn is_held(&self) -> bool {
        matches!(self, Leave::Held)
    }

    /// Says whether a sibling may have it.
    fn yield_to_sibling(&mut self) -> bool {
        if let Leave::Asked { until, .. } = *self {
            *self = Leave::Withdrawn { until };
        }
        !self.is_held()
    }

    pub fn receive(&mut self, from: NodeId, answered: u64) {
        if let Leave::Asked { request, given_by, .. } = self
            && *request == answered
            && given_by.replace(from).is_some_and(|other| other != from)
        {
            *self = Leave::Held;
        }
    }
}

impl Running {
    /// Whether its store may lack rows of its stored checkpoint.
    pub fn is_clearing(&self) -> bool {
        self.leave.is_held()
    }

    pub(super) fn ask_for_leave(&mut self, context: &mut Context) {
        let is_wanted =
            self.checkpointing && self.disk_room.wants_clearing && !self.is_resizing(context);
        match self.leave {
            Leave::Held if self.checkpointing => {}
            _ if !is_wanted => self.leave = Leave::Unwanted,
            Leave::Asked { until, .. } | Leave::Withdrawn { until } if context.now < until => {
                context.wake_by(until)
            }
            _ => {
                let request = context.random.u64(..);
                let until =
                    context.now + REQUEST_LIFETIME.mul_f64(0.5 + context.random.f64() / 2.0);
                self.leave = Leave::Asked { request, given_by: None, until };
                for sibling in context.siblings() {
                    context.send(sibling, Sibling::WantLeave { request });
                }
            }
        }
    }

    pub(super) fn give_leave(&mut self, to: NodeId, request: u64, context: &mut Context) {
        if self.is_restartable()
            && !self.audit.is_mute(context.now)
            && self.leave.yield_to_sibling()
        {
            context.send(to, Sibling::Leave { request });
        }
    }
}

#[test]
fn no_two_replicas_have_leave_however_messages_are_delayed_and_repeated() {
    use lockstep_model::{PartitionId, Zone};
    let (mut rng, mut times_held) = (fastrand::Rng::with_seed(1), 0);
    let (mut leaves, mut sent) = ([0; 3].map(|_| Leave::Unwanted), Vec::new());
    for request in 0..200_000 {
        let at = rng.usize(..3);
        if sent.is_empty() || rng.u8(..12) == 0 {
            times_held += usize::from(leaves[at].is_held());
            leaves[at] = Leave::Asked { request, given_by: None, until: Time::default() };
            sent.extend([1, 2].map(|step| (at, (at + step) % 3, request, false)));
        }
        let (from, to, request, is_answer) =
            sent[rng.usize(sent.len().saturating_sub(12)..sent.len())];
        if is_answer {
            leaves[to].receive(NodeId::Replica(PartitionId(0), Zone::ALL[from]), request);
        } else if leaves[to].yield_to_sibling() {
            sent.push((to, from, request, true));
        }
        assert!(leaves.iter().filter(|it| it.is_held()).count() <= 1);
    }
    assert!(times_held > 100);
}
