//! Keeps most of a flood inside the client, since even a refusal costs the cluster something.
//!
//! A refusal with `slow_down` *throttles* the calls of its procedure whose ids are on its partition. Each
//! such call then needs a credit, and each outcome earns two. So the cluster is still offered twice what it
//! admits, and the rate doubles with each round trip once there is room. The throttle ends when those
//! refusals do.

use std::time::Duration;

use lockstep_api::Reason;
use lockstep_model::{HashMap, PartitionId};
use tokio::time::Instant;

/// The message of the refusals that the client gives itself.
pub const THROTTLED: &str =
    "the cluster is refusing such calls, so the client did not send this one: send less";
const LASTS: Duration = Duration::from_millis(100);
const CREDITS_PER_OUTCOME: u32 = 2;
/// A client with few calls is never short of credit.
const FIRST_CREDITS: u32 = 64;

/// The fingerprint of a procedure's name, and a home partition.
pub(crate) type CallClass = (u64, PartitionId);

#[derive(Default)]
pub(crate) struct Throttles(HashMap<CallClass, Throttle>);

struct Throttle {
    credits: u32,
    until: Instant,
    retry_after_ms: u32,
}

impl Throttles {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn slow_down(&mut self, class: CallClass, retry_after_ms: u32, now: Instant) {
        let credits = self.0.get(&class).map_or(FIRST_CREDITS, |it| it.credits);
        self.0.insert(class, Throttle { credits, until: now + LASTS, retry_after_ms });
    }

    pub fn note_outcome(&mut self, class: CallClass) {
        if let Some(throttle) = self.0.get_mut(&class) {
            throttle.credits = throttle.credits.saturating_add(CREDITS_PER_OUTCOME);
        }
    }

    pub fn forget_ended(&mut self, now: Instant) {
        self.0.retain(|_, throttle| now < throttle.until);
    }

    /// Gives the refusal of a call that is not to be sent.
    pub fn take_credit(&mut self, class: CallClass) -> Result<(), Reason> {
        let Some(Throttle { credits, retry_after_ms, .. }) = self.0.get_mut(&class) else {
            return Ok(());
        };
        let refusal = || Reason {
            retry_after_ms: *retry_after_ms,
            ..crate::answer::reason("overloaded", THROTTLED, true)
        };
        *credits = credits.checked_sub(1).ok_or_else(refusal)?;
        Ok(())
    }
}

#[test]
fn each_outcome_lets_two_more_calls_out() {
    let (mut throttles, class, now) = (Throttles::default(), (7, PartitionId(0)), Instant::now());
    let mut sent_after = |outcomes| {
        throttles.slow_down(class, 1, now);
        (0..outcomes).for_each(|_| throttles.note_outcome(class));
        (0..1000).filter(|_| throttles.take_credit(class).is_ok()).count()
    };
    assert_eq!([0, 0, 30].map(&mut sent_after), [64, 0, 60]);
}
