//! Goes through the partitions that this sequencer feeds, but only in the turns that concern them.
//!
//! A leader takes dozens of turns in a tick, and most are for one part, acknowledgement or run of row sets. Looking
//! at every partition and its subscribers would be most of such a turn's work.
//!
//! Invariant: a review follows each change of its [`Basis`] and each message for the dispatcher, and comes when the last
//! one asked to be woken. Whatever else it depends on is seen within a tick, if there is a turn.

use lockstep_model::{Epoch, Time};

use super::Sequencer;

/// What the last review found, and when the next is due.
#[derive(Default)]
pub struct Review {
    basis: Option<Basis>,
    wake: Time,
    began: Time,
    pub has_stranded: bool,
    pub needs_watching: bool,
    pub slice_bytes: usize,
    pub oldest_watermark: Epoch,
}

#[derive(PartialEq)]
struct Basis {
    assembled: Epoch,
    head: Option<Epoch>,
    released: Epoch,
    is_active: bool,
    holds_slices: bool,
}

impl Review {
    /// Makes the next turn have one.
    pub fn demand(&mut self) {
        self.basis = None;
    }
}

impl Sequencer {
    /// Feeds the replicas and releases the log. `head` is the newest epoch, if this sequencer is in touch.
    pub(super) fn review_partitions(&mut self, head: Option<Epoch>) {
        let Sequencer { context, chain, assembler, dispatcher, lane, review, .. } = self;
        let (assembled, holds_slices) = (assembler.done(), self.catch_up.holds_slices(context));
        let (released, is_active) = (context.trail.released(), context.trail.is_active());
        let basis = Some(Basis { assembled, head, released, is_active, holds_slices });
        let is_recent = context.now < review.began + context.tuning.path.budget_period;
        if review.basis == basis && is_recent && !context.is_due(review.wake) {
            return;
        }
        let other_wake = std::mem::replace(&mut context.wake, Time { micros: u64::MAX });
        if holds_slices {
            dispatcher.forget_guests(context.me.zone());
        } else {
            dispatcher.feed(chain, assembled, head, context);
        }
        dispatcher.lend_by_proxy(chain, context);
        // A new watermark builds on the last one, which may be in any epoch up to the head.
        if head == Some(assembled) {
            dispatcher.release_log(lane, assembler, chain, context);
        }
        *review = Review {
            basis,
            wake: context.wake,
            began: context.now,
            has_stranded: dispatcher.has_stranded(),
            needs_watching: dispatcher.needs_watching(),
            slice_bytes: dispatcher.slice_bytes(),
            oldest_watermark: dispatcher.oldest_watermark(),
        };
        context.wake_by(other_wake);
    }
}
