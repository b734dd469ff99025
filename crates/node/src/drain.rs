//! When a node that was told to stop may do so: once its core has drained, or has had its chance.

use std::time::Duration;

use lockstep_model::Time;

/// A core without a majority or with a slow disk never drains, and stopping is safe anyway.
const TIMEOUT: Duration = Duration::from_secs(2);
/// Time for a sequencer's last answers to leave, and for its clients to hear that it is going.
const LINGER: Duration = Duration::from_millis(200);

pub struct Drain {
    linger: Duration,
    stop_at: Option<Time>,
}

impl Drain {
    pub fn of_sequencer() -> Drain {
        Drain { linger: LINGER, stop_at: None }
    }

    pub fn of_replica() -> Drain {
        Drain { linger: Duration::ZERO, stop_at: None }
    }

    pub fn begin(&mut self, now: Time) {
        tracing::info!("draining");
        self.stop_at = Some(now + TIMEOUT);
    }

    /// If it is under way, brings `deadline` forward to its end.
    pub fn is_over(&mut self, now: Time, drained: bool, deadline: &mut Time) -> bool {
        let Some(stop_at) = &mut self.stop_at else { return false };
        if drained {
            *stop_at = (*stop_at).min(now + self.linger);
        } else if now >= *stop_at {
            tracing::warn!("stopping before the drain is complete");
        }
        *deadline = (*deadline).min(*stop_at);
        now >= *stop_at
    }
}
