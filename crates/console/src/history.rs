//! The traffic of the last minutes, for the console's charts. It begins with what the sequencers
//! remember, so a page that opens after an incident still shows it.

use std::{collections::VecDeque, time::Duration};

use lockstep_client::api::PastLoad;
use serde::Serialize;

use crate::traffic::Traffic;

pub const HISTORY: Duration = Duration::from_secs(300);

/// The oldest first.
#[derive(Serialize)]
pub(crate) struct History(VecDeque<Sample>);

#[derive(Serialize)]
struct Sample {
    /// Since the sequencers were asked.
    seconds: f64,
    #[serde(flatten)]
    traffic: Traffic,
}

impl History {
    pub fn of(sequencers: &[Vec<PastLoad>]) -> History {
        let oldest_ms = sequencers.iter().flatten().map(|past| past.age_ms).max().unwrap_or(0);
        let sample = |age_s: u64| {
            // Each sequencer's windows end at times of its own.
            let covering = sequencers.iter().filter_map(|windows| {
                windows.first().filter(|it| it.age_ms >= age_s * 1000)?;
                windows.iter().find(|it| it.age_ms <= age_s * 1000)?.load.as_ref()
            });
            Sample { seconds: -(age_s as f64), traffic: Traffic::of(covering) }
        };
        History((1..=HISTORY.as_secs().min(oldest_ms / 1000)).rev().map(sample).collect())
    }

    pub fn add(&mut self, since_asked: Duration, traffic: Traffic) {
        let seconds = since_asked.as_secs_f64();
        self.0.retain(|sample| seconds - sample.seconds < HISTORY.as_secs_f64());
        self.0.push_back(Sample { seconds, traffic });
    }
}

#[test]
fn uneven_windows_leave_no_holes_and_a_restarted_sequencer_adds_nothing_before_its_start() {
    let window = |(age_ms, rate): (u64, f64)| {
        let per_second = [("committed".into(), rate)].into();
        PastLoad {
            age_ms,
            load: Some(lockstep_client::api::Load { per_second, ..Default::default() }),
        }
    };
    let steady = [(4100, 1.0), (2900, 2.0), (1100, 3.0), (50, 4.0)].map(window);
    let restarted = [(1500, 10.0), (400, 20.0)].map(window);
    let History(samples) = History::of(&[steady.into(), restarted.into()]);
    let rates = Vec::from_iter(samples.iter().map(|it| (it.seconds, it.traffic.committed)));
    assert_eq!(rates, [(-4.0, 2), (-3.0, 2), (-2.0, 3), (-1.0, 24)]);
}
