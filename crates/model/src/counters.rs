//! Counts of what a node has done. The server exports them as metrics, and the simulator adds them
//! up to show which rare paths its seeds reach.

use enum_map::{Enum, EnumMap};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    Committed,
    Aborted,
    Refused,
    Unknown,
}

#[derive(Clone, Debug, Default)]
pub struct Counters(EnumMap<Event, u64>);

impl Counters {
    #[inline]
    pub fn count(&mut self, event: Event) {
        self.0[event] += 1;
    }

    pub fn get(&self, event: Event) -> u64 {
        self.0[event]
    }

    /// Each event's name and count.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().map(|(event, &count)| (event.into(), count))
    }

    pub fn merge(&mut self, other: &Counters) {
        for (event, count) in &other.0 {
            self.0[event] += count;
        }
    }
}
