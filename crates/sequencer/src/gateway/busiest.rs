//! Which keys are written most, so that a person hears of a hot key before it is throttled.
//!
//! One request in sixteen is looked at, and only by the fingerprints that it already carries. A
//! request is decoded only to name a key that has come up several times in one second.

use std::{cmp::Reverse, time::Duration};

use lockstep_model::{Blob, HashMap, Time, message::fingerprint};

use super::Submission;

const ONE_IN: u32 = 16;
const WINDOW: Duration = Duration::from_secs(1);
/// Fewer samples than this may be chance.
const MIN_SAMPLES: u32 = 5;
/// A busy key comes early in a window, so both bounds turn away only quiet ones.
const MAX_COUNTED: usize = 4096;
const MAX_NAMED: usize = 64;
const MAX_REPORTED: usize = 5;

pub struct Busiest {
    /// Samples are drawn at random, because traffic can be periodic.
    random: fastrand::Rng,
    started: Time,
    samples: HashMap<u64, u32>,
    named: Vec<(u64, Blob)>,
    last_window: Vec<(Blob, u32)>,
}

impl Busiest {
    pub fn new(seed: u64, now: Time) -> Busiest {
        Busiest {
            random: fastrand::Rng::with_seed(seed),
            started: now,
            samples: HashMap::default(),
            named: Vec::new(),
            last_window: Vec::new(),
        }
    }

    #[inline]
    pub fn see(&mut self, submission: &Submission, now: Time) {
        if self.random.u32(..ONE_IN) == 0 {
            self.sample(submission, now);
        }
    }

    /// Keys with their writes a second, the busiest first.
    pub fn keys(&self, now: Time) -> Vec<(Blob, u32)> {
        match now - self.started {
            age if age < WINDOW => self.last_window.clone(),
            age if age < 2 * WINDOW => self.ranking(),
            _ => Vec::new(),
        }
    }

    fn sample(&mut self, submission: &Submission, now: Time) {
        if now - self.started >= WINDOW {
            (self.last_window, self.started) = (self.keys(now), now);
            self.samples.clear();
            self.named.clear();
        }
        for &key in &submission.written {
            if self.samples.len() >= MAX_COUNTED && !self.samples.contains_key(&key) {
                continue;
            }
            let samples = self.samples.entry(key).or_default();
            *samples += 1;
            if *samples == MIN_SAMPLES && self.named.len() < MAX_NAMED {
                let name = submission.find_key(|name| fingerprint(name) == key);
                self.named.extend(name.map(|name| (key, name)));
            }
        }
    }

    fn ranking(&self) -> Vec<(Blob, u32)> {
        let rate = |(key, name): &(u64, Blob)| (name.clone(), self.samples[key] * ONE_IN);
        let mut ranking: Vec<_> = self.named.iter().map(rate).collect();
        ranking.sort_by_key(|&(_, rate)| Reverse(rate));
        ranking.truncate(MAX_REPORTED);
        ranking
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{
        Topology,
        txn::{Draft, Mutation, Op},
    };

    use super::*;
    use crate::Wait;

    fn write(key: &str) -> Submission {
        let op = Op::Update { checks: Vec::new(), mutations: vec![Mutation::Add(key.into(), 1)] };
        let txn = Draft { id: None, accesses: Vec::new(), op }.seal(0).unwrap();
        Submission::new(
            &txn,
            &Topology { partitions: 1, lanes: 1 }.into(),
            Wait::Outcome,
            WINDOW,
            Default::default(),
        )
    }

    #[test]
    fn one_key_in_a_crowd_is_named_with_its_rate_and_forgotten_once_it_is_quiet() {
        let at = |micros| Time { micros };
        let mut busiest = Busiest::new(1, at(0));
        for number in 0..150_000 {
            let key = if number % 16 == 0 { "swords".into() } else { format!("wallet-{number}") };
            busiest.see(&write(&key), at(number * 10));
        }
        let [(key, rate)] = &busiest.keys(at(1_500_000))[..] else { panic!("not one key") };
        assert!(key.to_string() == "swords" && (5000..7500).contains(rate), "{key} {rate}");
        assert_eq!(busiest.keys(at(4_000_000)), []);
    }
}
