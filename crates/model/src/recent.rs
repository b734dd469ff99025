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

#[cfg(test)]
mod tests {
    use super::*;

    const RETENTION: Retention = Retention { max_age: Duration::from_micros(10), max_bytes: 100 };

    fn kept(recent: &Recent<char>, micros: u64) -> String {
        recent.iter(Time { micros }, RETENTION).collect()
    }

    #[test]
    fn an_old_item_is_not_sent_again_even_if_nothing_has_been_pushed_since() {
        let mut recent = Recent::default();
        recent.push('a', 1, Time { micros: 0 }, RETENTION);
        recent.push('b', 1, Time { micros: 5 }, RETENTION);
        assert_eq!([10, 11, 16].map(|now| kept(&recent, now)), ["ab", "b", ""]);
        recent.push('c', 1, Time { micros: 16 }, RETENTION);
        assert_eq!((recent.items.len(), recent.bytes), (1, 1));
    }

    #[test]
    fn the_oldest_items_make_room_and_an_item_that_can_never_fit_is_not_kept() {
        let mut recent = Recent::default();
        "abc".chars().for_each(|item| recent.push(item, 50, Time::default(), RETENTION));
        assert_eq!(kept(&recent, 0), "bc");
        recent.push('d', 101, Time::default(), RETENTION);
        assert_eq!((kept(&recent, 0), recent.bytes), (String::new(), 0));
    }
}
