//! When a machine that is [applying](lockstep_membership::joining) for its name may talk to nodes of 0.2.0.
//!
//! Those believe any claim, and pass it on. So the check that they lack is made on the applicant's side.

use std::{
    sync::{Arc, Mutex},
    time::Instant,
};

use lockstep_membership::joining::MAX_DELAY;

/// The cluster's recent word that this node's claim does no harm. Clones see each other's changes.
#[derive(Clone, Debug, Default)]
pub struct Invitation(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    asked_at: Option<Instant>,
    is_needless: bool,
}

impl Invitation {
    /// `asked_at` is when the question was sent.
    pub fn renew(&self, asked_at: Instant) {
        self.0.lock().unwrap().asked_at = Some(asked_at);
    }

    /// Whether the node has turned out not to be applying, or has been accepted.
    pub fn is_needless(&self) -> bool {
        self.0.lock().unwrap().is_needless
    }

    pub(crate) fn set_needless(&self) {
        self.0.lock().unwrap().is_needless = true;
    }

    pub(crate) fn holds(&self) -> bool {
        self.0.lock().unwrap().asked_at.is_some_and(|at| at.elapsed() <= MAX_DELAY)
    }
}
