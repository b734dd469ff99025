//! What a node has sent in the last moments, kept for a receiver that subscribes just too late.
//!
//! A route is repaired only after its old source has been silent for a while. If the new source sent
//! nothing but its future output, the receiver would have to ask for each row set of that gap.

use std::{collections::VecDeque, time::Duration};

use crate::Time;

pub struct Recent<T> {
    /// Oldest first, each with its size.
    items: VecDeque<(Time, usize, T)>,
    bytes: usize,
}

/// How much a [`Recent`] keeps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Retention {
    pub max_age: Duration,
    pub max_bytes: usize,
}

impl<T> Default for Recent<T> {
    fn default() -> Recent<T> {
        Recent { items: VecDeque::new(), bytes: 0 }
    }
}

impl<T> Recent<T> {
    pub fn push(&mut self, item: T, bytes: usize, now: Time, retention: Retention) {
        self.items.push_back((now, bytes, item));
        self.bytes += bytes;
        while let Some((_, bytes, _)) = self.items.pop_front_if(|(at, ..)| {
            now - *at > retention.max_age || self.bytes > retention.max_bytes
        }) {
            self.bytes -= bytes;
        }
    }

    /// Oldest first.
    pub fn iter(&self, now: Time, retention: Retention) -> impl Iterator<Item = &T> {
        let fresh = self.items.iter().filter(move |(at, ..)| now - *at <= retention.max_age);
        fresh.map(|(.., item)| item)
    }
}
