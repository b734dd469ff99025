//! Groups hot tags into contended sets.
//!
//! Every bridge between two sets has to wait for a cadence, so linked tags should share a set. But
//! a set has one core, and a stray trade must not join two crowds. So tags are clustered much as in
//! Borůvka's algorithm. A group is *loose* while its bridges are a certain share of its transactions,
//! and in each step loose groups join the neighbour that most of their bridges lead to.
//!
//! That share is lowered in stages, which gives nested groupings. The weaker the links that hold a
//! group together, the less work it may have. Each tag's set is the largest of its groups that keeps
//! to that bound:
//!
//! | Share of bridges | May have | For example |
//! |---|---|---|
//! | a half | any work, since splitting would save little | a crowd; a drop and its bots |
//! | an eighth | a host's capacity | three drops that share their bots |
//! | a sixty-fourth | half of that | the busiest players of a small market |
//!
//! A load that is too much for one host, and whose tags are only just hot, is left alone. Its waits
//! form short chains and no queue, so it is better off on many cores.

use std::cmp::Reverse;

use lockstep_model::{PartitionId, message::Cadence};

use super::{
    ContendedSet,
    heat::{Heat, Tag, TagId},
};
use crate::components::Components;

/// For each stage: one over its share of bridges, and the work that its groups may have, as a part
/// of a host's capacity.
const STAGES: [(u32, f32); 3] = [(2, f32::INFINITY), (8, 1.0), (64, 0.5)];
/// About so many of each tag's pairs are looked at, so that a dense crowd is quick to cluster.
const PAIRS_PER_TAG: u32 = 6;
/// A group that had too much work must fall to this part of its bound before it is formed again.
const HYSTERESIS: f32 = 0.8;
/// Each wait holds up a transaction's other key too. So chains of waits die out only while a tag is
/// written less than about once in two trips.
const MAX_HARMLESS_WRITES_PER_TRIP: f32 = 0.4;
/// The part of a host's capacity above which a load whose waits are harmless is left alone.
const MAX_HARMLESS_WORK: f32 = 0.7;

pub struct Set {
    /// The busiest is first.
    pub members: Vec<TagId>,
    pub work: u32,
    bridges: u32,
    /// The first stage that would have put it in a group with too much work.
    pub split_at: Option<u8>,
    /// Sets that are linked at all closely have the same.
    pub family: usize,
    /// These are for [`hosts`](super::hosts) to fill in.
    pub host: PartitionId,
    pub cadence: Cadence,
}

/// The hot tags are numbered from 0 here, and a group is known by its first member.
struct Clustering<'a> {
    tags: Vec<&'a Tag>,
    groups: Components,
    /// The pairs of groups that have been written together: the quieter tag's, the busier's, and
    /// how many transactions the pair stands for.
    bridges: Vec<(u32, u32, u32)>,
    /// By tag.
    choices: Vec<Choice>,
}

/// The largest group of a tag that has kept to its bound.
#[derive(Clone, Copy, Default)]
struct Choice {
    group: usize,
    bridges: u32,
    split_at: Option<u8>,
}

/// One group, as a step sees it.
#[derive(Clone, Copy, Default)]
struct Tally {
    transactions: u32,
    bridges: u32,
    is_loose: bool,
    to_firm: Vote,
    to_loose: Vote,
}

/// A Boyer-Moore vote for the group that some bridges lead to.
#[derive(Clone, Copy, Default)]
struct Vote {
    count: u32,
    leader: u32,
    lead: u32,
}

/// The sets, busiest first.
pub fn find(heat: &Heat) -> Vec<Set> {
    let (ids, tags): (Vec<_>, Vec<_>) = heat.tags().filter(|(_, tag)| heat.is_hot(tag)).unzip();
    let mut numbers = vec![None; ids.last().map_or(0, |&id| id as usize + 1)];
    (0..).zip(&ids).for_each(|(number, &id)| numbers[id as usize] = Some(number));
    let number = |id: TagId| numbers.get(id as usize).copied().flatten();
    let strides: Vec<_> =
        tags.iter().map(|tag| tag.writes.div_ceil(2 * PAIRS_PER_TAG).max(1)).collect();
    let mut skipped = vec![0; tags.len()];
    let sample = |(quieter, busier): (TagId, TagId)| {
        let (quieter, busier) = number(quieter).zip(number(busier))?;
        let (skipped, stride) = (&mut skipped[quieter as usize], strides[quieter as usize]);
        *skipped += 1;
        (*skipped == stride).then(|| (quieter, busier, std::mem::take(skipped)))
    };
    let mut clustering = Clustering {
        groups: Components::new(tags.len()),
        bridges: heat.pairs().filter_map(sample).collect(),
        choices: vec![Choice::default(); tags.len()],
        tags,
    };
    let capacity = heat.tuning.host_capacity as f32 * heat.span().as_secs_f32();
    for (stage, (divisor, part)) in (0..).zip(STAGES) {
        clustering.run_stage(stage, divisor, part * capacity);
    }
    let trips = heat.span().div_duration_f32(heat.trip);
    let is_left_alone = clustering.harmless_families(capacity, trips);

    let (mut sets, mut places) = (Vec::<Set>::new(), vec![None; ids.len()]);
    for (number, (&id, tag)) in ids.iter().zip(&clustering.tags).enumerate() {
        let Choice { group, bridges, split_at } = clustering.choices[number];
        let family = clustering.groups.first(number);
        if is_left_alone[family] {
            continue;
        }
        let place = *places[group].get_or_insert_with(|| {
            let (members, host, cadence) = (Vec::new(), tag.home, Cadence(tag.home));
            sets.push(Set { members, work: 0, bridges, split_at, family, host, cadence });
            sets.len() - 1
        });
        let Set { members, work, .. } = &mut sets[place];
        members.push(id);
        *work += tag.work;
        if tag.writes > heat.tag(members[0]).writes {
            let last = members.len() - 1;
            members.swap(0, last);
        }
    }
    sets.sort_by_key(|set| Reverse(set.work));
    sets
}

impl Clustering<'_> {
    /// Takes steps until no group is loose.
    ///
    /// A firm group takes in only those whose bridges mostly lead to firm groups. The other loose
    /// groups join each other. Otherwise a drop would swallow, piece by piece, a market that its bots
    /// also visit, and there would never be a moment at which that market is a group of its own.
    fn run_stage(&mut self, stage: u8, divisor: u32, max_work: f32) {
        loop {
            let tallies = self.tally(divisor);
            let loose = || tallies.iter().enumerate().filter(|(_, tally)| tally.is_loose);
            let mut joins: Vec<_> = loose()
                .filter(|(_, tally)| tally.to_firm.count > tally.to_loose.count)
                .map(|(group, tally)| (group, tally.to_firm.leader))
                .collect();
            if joins.is_empty() {
                joins.extend(loose().map(|(group, tally)| (group, tally.to_loose.leader)));
            }
            // Groups that are still joining their like are fragments, and no set.
            if joins.iter().all(|&(_, to)| !tallies[to as usize].is_loose) {
                self.choose(&tallies, stage, max_work);
            }
            if joins.is_empty() {
                return;
            }
            joins.into_iter().for_each(|(group, to)| self.groups.join(group, to as usize));
        }
    }

    fn tally(&mut self, divisor: u32) -> Vec<Tally> {
        let firsts: Vec<_> =
            (0..self.tags.len()).map(|tag| self.groups.first(tag) as u32).collect();
        let mut tallies = vec![Tally::default(); firsts.len()];
        for (&group, tag) in firsts.iter().zip(&self.tags) {
            tallies[group as usize].transactions += tag.work;
        }
        self.bridges.retain_mut(|(quieter, busier, _)| {
            (*quieter, *busier) = (firsts[*quieter as usize], firsts[*busier as usize]);
            quieter != busier
        });
        for &(quieter, busier, count) in &self.bridges {
            // The busier tag's work has counted these transactions already.
            tallies[quieter as usize].transactions += count;
            tallies[quieter as usize].bridges += count;
            tallies[busier as usize].bridges += count;
        }
        for tally in &mut tallies {
            tally.is_loose = tally.bridges > 0 && tally.bridges * divisor >= tally.transactions;
        }
        for (from, to, count) in self.bridges.iter().flat_map(|&(a, b, n)| [(a, b, n), (b, a, n)]) {
            let is_loose = tallies[to as usize].is_loose;
            let Tally { to_loose, to_firm, .. } = &mut tallies[from as usize];
            if is_loose { to_loose } else { to_firm }.add(to, count);
        }
        tallies
    }

    /// Gives each tag its present group, unless that has too much work.
    fn choose(&mut self, tallies: &[Tally], stage: u8, max_work: f32) {
        let mut bounds = vec![max_work; tallies.len()];
        for (number, tag) in self.tags.iter().enumerate() {
            if tag.seat.is_some_and(|seat| seat.split_at == Some(stage)) {
                bounds[self.groups.first(number)] = HYSTERESIS * max_work;
            }
        }
        for (number, choice) in self.choices.iter_mut().enumerate() {
            let group = self.groups.first(number);
            let Tally { transactions, bridges, .. } = tallies[group];
            if choice.split_at.is_none() && transactions as f32 <= bounds[group] {
                *choice = Choice { group, bridges, split_at: None };
            } else {
                choice.split_at.get_or_insert(stage);
            }
        }
    }

    /// By the final groups, which are the families: whether to leave its tags without a set.
    fn harmless_families(&mut self, capacity: f32, trips: f32) -> Vec<bool> {
        let mut sums = vec![[0.0; 3]; self.tags.len()];
        for (number, tag) in self.tags.iter().enumerate() {
            let [work, writes, squares] = &mut sums[self.groups.first(number)];
            *work += tag.work as f32;
            *writes += tag.writes as f32;
            *squares += (tag.writes as f32).powi(2);
        }
        // The sum of squares weighs each tag by its writes, so that one very hot tag is not missed.
        let is_harmless = |[work, writes, squares]: [f32; 3]| {
            work > MAX_HARMLESS_WORK * capacity
                && squares < MAX_HARMLESS_WRITES_PER_TRIP * trips * writes
        };
        sums.into_iter().map(is_harmless).collect()
    }
}

impl Vote {
    #[inline]
    fn add(&mut self, group: u32, count: u32) {
        self.count += count;
        self.lead = if self.leader == group {
            self.lead + count
        } else {
            self.leader = if count > self.lead { group } else { self.leader };
            self.lead.abs_diff(count)
        };
    }
}

impl Set {
    pub fn report(&self, heat: &Heat) -> ContendedSet {
        ContendedSet {
            busiest_tag: heat.tag(self.members[0]).name.clone(),
            tags: self.members.len() as u32,
            host: self.host,
            writes_per_second: heat.per_second(self.work),
            bridges_per_second: heat.per_second(self.bridges),
        }
    }
}
