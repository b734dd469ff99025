//! Load shedding: refuses a client's excess requests before they are decoded.
//!
//! # The problem
//!
//! Admission refuses what the cluster cannot do, but a request has been decoded, checked and hashed
//! by then. In a burst, that work takes the processor from the requests that were admitted.
//!
//! # The idea
//!
//! Each stream of requests has a [`LoadShedder`], which runs on that stream's thread and learns
//! from the answers alone. When the gateway says that the client has too many requests in flight,
//! the number in flight at that moment becomes the stream's limit, and requests beyond it are
//! refused undecoded. The limit rises slowly with every other answer, to find out whether there is
//! room again.
//!
//! # The invariants
//!
//! - Only a refusal for the volume of the client's light requests sets a limit, because a limit
//!   sheds requests of every kind. A refusal for a hot key, an unavailable partition or too many
//!   expensive requests says nothing about the stream's other requests.
//! - A limit lapses by itself. Requests that wait for a dead partition can fill it, and then no
//!   answer comes to raise it, though the gateway would admit requests for other partitions.
//! - A shed request never reaches the gateway, so its refusal is final.

use lockstep_model::{Time, tuning::IntakeTuning};

use super::{Answer, Refusal};

pub struct LoadShedder {
    tuning: IntakeTuning,
    limit: Option<Limit>,
}

struct Limit {
    lapses_at: Time,
    /// How many requests were in flight when the limit was set.
    requests: usize,
    answers_since: usize,
}

impl LoadShedder {
    pub fn new(tuning: IntakeTuning) -> LoadShedder {
        LoadShedder { tuning, limit: None }
    }

    /// The refusal for the stream's next request, unless that request may go on to the gateway.
    #[inline]
    pub fn refusal(&mut self, now: Time, in_flight: usize) -> Option<Refusal> {
        self.limit.take_if(|limit| now > limit.lapses_at);
        let Limit { requests, answers_since, .. } = self.limit.as_ref()?;
        let raised = requests + answers_since / self.tuning.answers_per_shed_raise;
        (in_flight >= raised).then_some(Refusal::TooMany)
    }

    /// Learns from an answer of the gateway, which leaves `in_flight` other requests unanswered.
    #[inline]
    pub fn answered(&mut self, now: Time, answer: &Answer, in_flight: usize) {
        if matches!(answer, Answer::Refused(Refusal::TooMany | Refusal::OverShare)) {
            self.limit = Some(Limit {
                lapses_at: now + self.tuning.shed_limit_lasts,
                requests: in_flight.max(self.tuning.min_shed_limit),
                answers_since: 0,
            });
        } else if let Some(limit) = &mut self.limit {
            limit.answers_since += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lockstep_model::{Settings, tuning::Tuning};

    use super::*;

    const START: Time = Time { micros: 0 };

    fn after(refusal: Refusal, in_flight: usize) -> LoadShedder {
        let mut shedder = LoadShedder::new(Tuning::derive(&Settings::default()).unwrap().intake);
        shedder.answered(START, &Answer::Refused(refusal), in_flight);
        shedder
    }

    fn limit(shedder: &mut LoadShedder, millis: u64) -> Option<usize> {
        let now = START + Duration::from_millis(millis);
        (0..10_000).find(|&in_flight| shedder.refusal(now, in_flight).is_some())
    }

    #[test]
    fn only_a_refusal_for_volume_sets_a_limit_and_never_a_tiny_one() {
        assert_eq!(limit(&mut after(Refusal::HotKey, 1000), 0), None);
        assert_eq!(limit(&mut after(Refusal::OverHeavyShare, 1000), 0), None);
        assert_eq!(limit(&mut after(Refusal::TooMany, 1000), 0), Some(1000));
        assert_eq!(limit(&mut after(Refusal::OverShare, 3), 0), Some(256));
    }

    #[test]
    fn a_limit_rises_with_answers_and_lapses_without_them() {
        let mut shedder = after(Refusal::TooMany, 1000);
        (0..32).for_each(|_| shedder.answered(START, &Answer::Unknown, 900));
        assert_eq!(limit(&mut shedder, 500), Some(1002));
        assert_eq!(limit(&mut shedder, 501), None);
    }
}
