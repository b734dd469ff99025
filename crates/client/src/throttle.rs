//! Refusing locally what the cluster would refuse anyway.
//!
//! A sequencer must read a request to refuse it, so a flood of five times capacity would take the
//! processor from the requests that it admits. Once a key or a partition is being refused, the
//! client sends only a little more for it than gets served, and doubles that whenever the refusals
//! stop. Other keys and partitions are not affected.

use std::time::Duration;

use lockstep_api::Reason;
use lockstep_model::{PartitionId, Topology};
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::{Request, answer::reason};

const PERIOD: Duration = Duration::from_millis(50);
/// Enough to keep the cluster busy, and to notice that it has room again.
const HEADROOM: f32 = 1.2;
const LEAST_PER_PERIOD: f32 = 100.0;
const MOST_SUBJECTS: usize = 256;

pub(crate) struct Throttle {
    topology: Topology,
    subjects: Vec<(Subject, Meter)>,
    /// What the last request refused for a hot key wrote. The next one shows which key that was.
    suspects: SmallVec<[u64; 4]>,
    period_ends: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Subject {
    Key(u64),
    /// That of a request's first key.
    Partition(PartitionId),
}

struct Meter {
    /// The share of requests that is sent.
    share: f32,
    /// In this period.
    offered: u32,
    served: u32,
    refused: bool,
}

impl Throttle {
    pub fn new(topology: Topology, now: Instant) -> Throttle {
        Throttle { topology, subjects: Vec::new(), suspects: SmallVec::new(), period_ends: now }
    }

    /// Why the request is not to be sent, if it is not.
    pub fn refusal(&mut self, request: &Request, now: Instant) -> Option<Reason> {
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.subjects.retain_mut(|(_, meter)| meter.end_period());
        }
        let mut shed = None;
        for (subject, meter) in self.meters_of(request) {
            meter.offered += 1;
            shed = shed.or((fastrand::f32() >= meter.share).then_some(subject));
        }
        shed.map(|subject| match subject {
            Subject::Key(_) => {
                reason("hot_key", "one of the keys is flooded: try again later", true)
            }
            Subject::Partition(_) => {
                reason("overloaded", "the cluster is flooded: try again later", true)
            }
        })
    }

    pub fn note_served(&mut self, request: &Request) {
        self.meters_of(request).for_each(|(_, meter)| meter.served += 1);
    }

    pub fn note_refused(&mut self, request: &Request, code: &str) {
        let subject = match code {
            "overloaded" => Some(Subject::Partition(request.home(self.topology))),
            "hot_key" => {
                let earlier = std::mem::replace(&mut self.suspects, request.written.clone());
                earlier.into_iter().find(|key| request.written.contains(key)).map(Subject::Key)
            }
            _ => None,
        };
        let Some(subject) = subject else { return };
        if let Some((_, meter)) = self.subjects.iter_mut().find(|(known, _)| *known == subject) {
            meter.refused = true;
        } else if self.subjects.len() < MOST_SUBJECTS {
            self.subjects
                .push((subject, Meter { share: 1.0, offered: 0, served: 0, refused: true }));
        }
    }

    fn meters_of(&mut self, request: &Request) -> impl Iterator<Item = (Subject, &mut Meter)> {
        let home = (!self.subjects.is_empty()).then(|| request.home(self.topology));
        let named = self.subjects.iter_mut().filter(move |(subject, _)| match subject {
            Subject::Key(key) => request.written.contains(key),
            Subject::Partition(partition) => home == Some(*partition),
        });
        named.map(|(subject, meter)| (*subject, meter))
    }
}

impl Meter {
    /// Sets the share for the next period, and returns whether the meter is still needed.
    fn end_period(&mut self) -> bool {
        let wanted = self.served as f32 * HEADROOM + LEAST_PER_PERIOD;
        let share = match self.refused {
            true => (self.share + (wanted / self.offered.max(1) as f32).min(1.0)) / 2.0,
            false => self.share * 2.0,
        };
        let needed = self.refused || share < 1.0;
        *self = Meter { share, offered: 0, served: 0, refused: false };
        needed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Update;

    #[test]
    fn a_flood_on_one_key_is_thinned_to_what_is_served_and_only_while_it_is_refused() {
        let mut now = Instant::now();
        let mut throttle = Throttle::new(Topology { partitions: 1, lanes: 1 }, now);
        let write = |buyer: u32, key: &str| -> Request {
            Update::new().add(format!("{{{buyer}}}/coins"), -1).add(key, 1).into()
        };
        let mut period = |capacity: u32| {
            now += PERIOD;
            let mut sent = 0;
            for buyer in 0..10_000 {
                assert!(throttle.refusal(&write(buyer, &format!("gift{buyer}")), now).is_none());
                let claim = write(buyer, "stock");
                if throttle.refusal(&claim, now).is_none() {
                    sent += 1;
                    match sent <= capacity {
                        true => throttle.note_served(&claim),
                        false => throttle.note_refused(&claim, "hot_key"),
                    }
                }
            }
            sent
        };
        let flooded: Vec<u32> = (0..12).map(|_| period(2000)).collect();
        assert!((2000..3000).contains(&flooded[11]), "{flooded:?}");
        let relieved: Vec<u32> = (0..4).map(|_| period(10_000)).collect();
        assert_eq!(relieved[3], 10_000, "{relieved:?}");
    }
}
