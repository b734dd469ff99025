//! What an operator is told of a slow machine. The [path](crate::path) decides which machines are
//! slow, and nothing here affects that.

use std::time::Duration;

use lockstep_model::{NodeId, Time, Zone};

use crate::{context::Context, path::Speed};

/// The two waits that a machine adds to a commit.
#[derive(Clone, Copy)]
struct Waits {
    sync: Duration,
    round_trip: Duration,
}

impl Waits {
    fn of(sync: Option<Duration>, round_trip: Option<Duration>) -> Option<Waits> {
        Some(Waits { sync: sync?, round_trip: round_trip? })
    }

    fn latency(self) -> Duration {
        self.sync + self.round_trip
    }
}

/// The status note of a sequencer that counts as slow.
pub fn note(speed: &Speed, context: &Context, now: Time) -> Option<String> {
    if !speed.is_slow(now) {
        return None;
    }
    let (path, status) = (&context.tuning.path, &context.tuning.sequencer.status);
    let siblings = Zone::ALL.map(|zone| NodeId::Sequencer(context.lane, zone));
    let quickest = siblings
        .into_iter()
        .filter(|&node| node != context.me)
        .filter_map(|node| {
            let standing = context.routes.standing(node, now, status)?;
            Some((node, Waits::of(standing.sync_time, standing.round_trip)?))
        })
        .min_by_key(|(_, waits)| waits.latency())
        .filter(|(_, waits)| speed.is_outrun_by(waits.latency(), now, path));
    Some(match Waits::of(speed.sync_time(), speed.round_trip(now, path)).zip(quickest) {
        Some((mine, (sibling, theirs))) => compare(mine, sibling, theirs),
        None => "slow: it was much slower than a sibling within the last few seconds".into(),
    })
}

/// Blames whichever wait explains more of the difference. A ping also waits for the event loop, so
/// a round trip cannot tell a slow network from a busy processor.
fn compare(mine: Waits, sibling: NodeId, theirs: Waits) -> String {
    let is_disk =
        mine.sync.saturating_sub(theirs.sync) > mine.round_trip.saturating_sub(theirs.round_trip);
    let cause = if is_disk { "disk" } else { "network or processor" };
    let ms = |wait: Duration| wait.as_secs_f64() * 1000.0;
    format!(
        "slow {cause}: a log sync takes {:.1} ms and a round trip {:.1} ms, \
         against {:.1} and {:.1} at {sibling}",
        ms(mine.sync),
        ms(mine.round_trip),
        ms(theirs.sync),
        ms(theirs.round_trip),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cause_is_the_wait_that_differs_most_and_not_the_longest() {
        let waits = |sync, round_trip| Waits {
            sync: Duration::from_millis(sync),
            round_trip: Duration::from_millis(round_trip),
        };
        let sibling = "seq-1-2".parse().unwrap();
        assert_eq!(
            compare(waits(9, 12), sibling, waits(1, 11)),
            "slow disk: a log sync takes 9.0 ms and a round trip 12.0 ms, \
             against 1.0 and 11.0 at seq-1-2"
        );
        assert!(compare(waits(12, 9), sibling, waits(11, 1)).starts_with("slow network"));
    }
}
