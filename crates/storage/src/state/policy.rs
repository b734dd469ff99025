//! Which layers to merge, and when.
//!
//! A checkpoint's keys are spread over the whole store, so merging it into a large run rewrites all of that run. Layers are
//! therefore merged for two reasons only:
//!
//! - **There are many.** Some neighbours of about one size become one. Each byte is then rewritten once for each
//!   *fan-in* by which the store is larger than a checkpoint.
//! - **Much is dead.** All of a family's layers become one when its overwritten and deleted entries take two fifths as much
//!   as the live ones. On a disk that is short of room, a tenth is enough. On one that has none, writes
//!   are refused until there is a merge, so far less is.
//!
//! `journal/own-tables.md` has the measurements.

use std::ops::Range;

use lockstep_model::limits;

use super::{
    space::LAST_BYTES,
    version::{Family, Layer, MIN_LASTING_BYTES},
};

/// A scan reads a block of every layer. Transactions scan only the first family, so the others can have more.
const FIRST_FAN_IN: usize = 5;
const FAN_IN: usize = 9;
/// With this many fan-ins of layers, the cheapest are merged whatever their sizes.
const CROWDED_FAN_INS: usize = 4;
/// With this many, commits wait.
const MAX_FAN_INS: usize = 6;
/// However small a family is, this many checkpoints of it may be dead while the disk has room.
const DEAD_CHECKPOINTS: u64 = 4;
/// However little room is left, this much of a family may be dead.
const MIN_DEAD_BYTES: u64 = 2 << 20;
/// With no room, only this part may. Less would not be worth rewriting all the rest.
const FULL_DEAD_DIVISOR: u64 = 256;
const MIN_FULL_DEAD_BYTES: u64 = 64 << 10;
/// A disk takes at least this many tables.
const MIN_TABLES_PER_DISK: u64 = 256;

#[derive(Clone, Copy)]
pub struct Policy {
    pub checkpoint_bytes: u64,
    /// How much more the disk could take when it was last measured.
    pub room_bytes: u64,
    /// The same, if what snapshots keep were rows.
    pub strict_room_bytes: u64,
    /// See [`Space`](super::space::Space).
    pub usable_bytes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Backlog {
    Usual,
    /// Merges take no rest, and a flood of reads gives way to them.
    Long,
    /// Commits wait too.
    Full,
}

fn fan_in(family_number: usize) -> usize {
    if family_number == 0 { FIRST_FAN_IN } else { FAN_IN }
}

impl Policy {
    /// A merge frees its inputs table by table, so this bounds the room that it needs, and the number of files.
    pub fn table_bytes(self, family: &Family) -> u64 {
        let max = (self.usable_bytes / MIN_TABLES_PER_DISK).min(self.free_bytes / 4);
        (family.bytes() / 512).clamp(16 << 20, 256 << 20).min(max.max(MIN_LASTING_BYTES))
    }

    /// Whether the disk can take the next table of a merge that has this much left. Its last row may be the largest.
    pub fn can_merge(self, input_bytes: u64) -> bool {
        self.free_bytes >= LAST_BYTES + input_bytes.min(2 * limits::VALUE_BYTES as u64)
    }

    /// The layers whose merge should begin now. `is_free` says which may take part.
    pub fn next_merge(
        self,
        family_number: usize,
        family: &Family,
        is_free: impl Fn(&Layer) -> bool,
    ) -> Option<Range<usize>> {
        let free = family.layers.iter().rev().take_while(|it| it.merge.is_none() && is_free(it));
        let first = family.layers.len() - free.count();
        let (live, is_pinned) = (family.live_bytes(), !family.layers.iter().all(&is_free));
        let max_dead = match self.room_bytes {
            0 => (live / FULL_DEAD_DIVISOR).max(MIN_FULL_DEAD_BYTES),
            room => room.min(self.usual_dead(live)).max(live / 10).max(MIN_DEAD_BYTES),
        };
        if family.bytes() - live > max_dead {
            if first == 0 {
                return Some(0..family.layers.len());
            }
            // Further small merges must not keep the whole one from beginning.
            if family.layers[0].merge.is_none() && !is_pinned {
                return None;
            }
            // A snapshot keeps the older layers. Any of the newer may hide rows of the largest among those.
            let sizes = || family.layers[first..].iter().map(Layer::bytes);
            if is_pinned
                && self.room_bytes < self.usual_dead(live)
                && sizes().sum::<u64>() - sizes().max().unwrap_or(0) > max_dead
            {
                return Some(first..family.layers.len());
            }
        }
        let sizes = Vec::from_iter(family.layers[first..].iter().map(Layer::bytes));
        alike(&sizes, fan_in(family_number)).map(|it| first + it.start..first + it.end)
    }

    pub fn backlog(self, family_number: usize, family: &Family) -> Backlog {
        let (fan_ins, live) = (family.layers.len() / fan_in(family_number), family.live_bytes());
        let excess = (family.bytes() - live).saturating_sub(self.usual_dead(live));
        // A merge holds a table of each input beside its output.
        let slack = (live / 8)
            .max(self.usual_dead(0) + family.layers.len() as u64 * self.table_bytes(family));
        if fan_ins >= MAX_FAN_INS || excess > slack {
            Backlog::Full
        } else if fan_ins >= CROWDED_FAN_INS || excess > slack / 2 {
            Backlog::Long
        } else {
            Backlog::Usual
        }
    }

    /// How much of what has been merged away the snapshots may keep, before merges leave their tables alone.
    pub fn max_pinned_bytes(self, live_bytes: u64) -> u64 {
        (live_bytes / 10).max(self.usual_dead(0)).min(self.strict_room_bytes / 2)
    }

    fn usual_dead(self, live_bytes: u64) -> u64 {
        (live_bytes / 5 * 2).max(DEAD_CHECKPOINTS * self.checkpoint_bytes)
    }
}

/// The most neighbours that together are nearly `fan_in` times their largest.
fn alike(sizes: &[u64], fan_in: usize) -> Option<Range<usize>> {
    let windows = |width: usize| (width..=sizes.len()).map(move |end| end - width..end);
    let sum = |window: &Range<usize>| sizes[window.clone()].iter().sum::<u64>();
    let is_even = |window: &Range<usize>| {
        let most = sum(window) / (fan_in as u64 - 1);
        sizes[window.clone()].iter().all(|&size| size <= most)
    };
    let is_crowded = sizes.len() >= CROWDED_FAN_INS * fan_in;
    let even = (fan_in..=sizes.len()).rev().flat_map(windows).find(is_even);
    even.or_else(|| windows(fan_in).filter(|_| is_crowded).min_by_key(sum))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn layers_stay_few_and_bytes_are_rewritten_a_few_times_whatever_the_sizes_of_commits() {
        let mut rng = fastrand::Rng::with_seed(1);
        let patterns: [&mut dyn FnMut(u64) -> u64; 4] = [
            &mut |_| 1000,
            &mut |commit| 3000 - commit,
            &mut |commit| 1 << (30 - commit % 30),
            &mut |_| 1 << rng.u64(..20),
        ];
        for size_of in patterns {
            let (mut sizes, mut rewritten) = (Vec::new(), 0);
            for commit in 0..2000 {
                sizes.push(size_of(commit));
                while let Some(window) = alike(&sizes, FIRST_FAN_IN) {
                    let sum: u64 = sizes[window.clone()].iter().sum();
                    sizes.splice(window, [sum]);
                    rewritten += sum;
                }
                assert!(sizes.len() < CROWDED_FAN_INS * FIRST_FAN_IN);
            }
            assert!(rewritten < 6 * sizes.iter().sum::<u64>());
        }
    }
}
