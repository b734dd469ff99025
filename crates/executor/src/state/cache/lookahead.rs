//! Fetches the memory of the next transactions' tags while earlier transactions run.
//!
//! A tag's index entry, its group and its rows are a chain of three cache misses. Fetching many tags in one
//! burst overlaps their misses, but the processor has room for only a few and then waits. So each use of a tag
//! takes one *step*, which starts one link for each of three later tags. A wrong guess changes nothing.

use std::hash::BuildHasher;

use super::{Cache, Contents};

/// The steps between one link of a tag and its next. A trade takes four.
const LINK_STEPS: usize = 4;

#[derive(Default)]
pub struct Lookahead {
    /// Each tag's hash, and its group once that has been guessed.
    tags: Vec<(u64, Option<u32>)>,
    steps: usize,
}

impl Cache {
    /// Announces the tags that will be used next, in order.
    pub fn warm<'a>(&mut self, tags: impl Iterator<Item = &'a [u8]>) {
        const MAX_TAGS: usize = 1024;
        let Cache { lookahead, hasher, .. } = self;
        lookahead.tags.clear();
        lookahead.tags.extend(tags.take(MAX_TAGS).map(|tag| (hasher.hash_one(tag), None)));
        lookahead.steps = 0;
        (0..3 * LINK_STEPS).for_each(|_| self.look_ahead());
    }

    #[inline]
    pub(super) fn look_ahead(&mut self) {
        if self.lookahead.steps < self.lookahead.tags.len() + 2 * LINK_STEPS {
            self.take_step();
        }
    }

    fn take_step(&mut self) {
        let Cache { lookahead: Lookahead { tags, steps }, index, groups, .. } = self;
        let [first, second, third] = [0, 1, 2].map(|link| steps.wrapping_sub(link * LINK_STEPS));
        *steps += 1;
        if let Some(&(hash, _)) = tags.get(first) {
            index.prefetch(hash);
        }
        if let Some((hash, guess)) = tags.get_mut(second) {
            *guess = index.find(*hash, |_| true).inspect(|&at| groups.prefetch(at as usize));
        }
        let group = tags.get(third).and_then(|&(_, guess)| groups.get(guess? as usize));
        match group.map(|it| &it.contents) {
            Some(Contents::Packed(pack)) => pack.prefetch(),
            Some(Contents::Loose(loose)) => loose.rows.prefetch(),
            None => {}
        }
    }
}
