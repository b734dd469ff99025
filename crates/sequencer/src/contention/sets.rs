//! Groups hot tags into contended sets.
//!
//! Every bridge between two sets has to wait for a cadence, so linked tags should share a set. But
//! a set has one core, and a single stray trade must not join two crowds. So tags are clustered as in
//! Borůvka's algorithm: in each step, every group whose bridges are a large enough share of its
//! transactions joins the group that most of them lead to.
//!
//! That share is lowered in stages, which gives three nested groupings. The weaker the links that
//! hold a group together, the less work it may have. Each tag's set is the largest of its three
//! groups that keeps to that bound:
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
    heat::{Heat, TagId},
};
use crate::components::Components;

/// For each stage: one over its share of bridges, and the work that its groups may have, as a part
/// of a host's capacity.
const STAGES: [(u32, f32); 3] = [(2, f32::INFINITY), (8, 1.0), (64, 0.5)];
/// Each wait holds up a transaction's other key too. So chains of waits die out only while a tag is
/// written less than about once in two trips.
const MAX_HARMLESS_WRITES_PER_TRIP: f32 = 0.4;

pub struct Set {
    /// The busiest is first.
    pub members: Vec<TagId>,
    pub work: u32,
    bridges: u32,
    /// Sets that are linked at all closely have the same.
    pub family: usize,
    /// Both are for [`hosts`](super::hosts) to fill in.
    pub host: PartitionId,
    pub cadence: Cadence,
}

/// The hot tags are numbered from 0 here, and a group is known by its first member.
struct Clustering {
    groups: Components,
    /// By tag.
    work: Vec<u32>,
    /// The pairs of groups that have been written together: the quieter tag's, and the busier's.
    bridges: Vec<(usize, usize)>,
}

/// One group, as a step sees it.
#[derive(Clone, Copy, Default)]
struct Tally {
    transactions: u32,
    bridges: u32,
    /// The Boyer-Moore vote for the group that its bridges lead to.
    neighbour: usize,
    lead: u32,
}

/// The sets, busiest first.
pub fn find(heat: &Heat) -> Vec<Set> {
    let hot: Vec<_> = heat.tags().filter(|(_, tag)| heat.is_hot(tag)).collect();
    let mut numbers = vec![None; hot.last().map_or(0, |&(id, _)| id as usize + 1)];
    hot.iter()
        .enumerate()
        .for_each(|(number, &(id, _))| numbers[id as usize] = Some(number as u32));
    let number = |id: TagId| Some(numbers.get(id as usize).copied()?? as usize);
    let pairs: Vec<_> = heat.pairs().filter_map(|(a, b)| number(a).zip(number(b))).collect();

    let work = hot.iter().map(|(_, tag)| tag.work).collect();
    let mut clustering = Clustering { groups: Components::new(hot.len()), work, bridges: pairs };
    let capacity = heat.tuning.host_capacity as f32 * heat.span().as_secs_f32();
    // By tag: the first member of its set, and that set's bridges.
    let mut chosen = vec![(0, 0); hot.len()];
    for (divisor, part) in STAGES {
        let tallies = clustering.merge_while_bridges_exceed(divisor);
        for (tag, chosen) in chosen.iter_mut().enumerate() {
            let group = clustering.groups.first(tag);
            if tallies[group].transactions as f32 <= part * capacity {
                *chosen = (group, tallies[group].bridges);
            }
        }
    }

    // By family: its work, its writes, and the sum of each write's tag's writes.
    let mut families = vec![(0.0, 0.0, 0.0); hot.len()];
    for (number, (_, tag)) in hot.iter().enumerate() {
        let (work, writes, squares) = &mut families[clustering.groups.first(number)];
        *work += tag.work as f32;
        *writes += tag.writes as f32;
        *squares += (tag.writes as f32).powi(2);
    }
    let harmless = MAX_HARMLESS_WRITES_PER_TRIP * heat.span().div_duration_f32(heat.trip);
    let is_left_alone = |(work, writes, squares): (f32, f32, f32)| {
        work > 0.6 * capacity && squares < harmless * writes
    };

    let (mut sets, mut places) = (Vec::<Set>::new(), vec![None; hot.len()]);
    for (number, &(id, tag)) in hot.iter().enumerate() {
        let ((first, bridges), family) = (chosen[number], clustering.groups.first(number));
        if is_left_alone(families[family]) {
            continue;
        }
        let place = *places[first].get_or_insert_with(|| {
            let (host, cadence) = (tag.home, Cadence(tag.home));
            sets.push(Set { members: Vec::new(), work: 0, bridges, family, host, cadence });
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

impl Clustering {
    /// Takes steps until no group's bridges are one in `divisor` of its transactions. Each step at
    /// least halves the number of groups that are still merging.
    fn merge_while_bridges_exceed(&mut self, divisor: u32) -> Vec<Tally> {
        loop {
            let tallies = self.tally();
            let mut has_merged = false;
            for (group, tally) in tallies.iter().enumerate() {
                if tally.bridges > 0 && tally.bridges * divisor >= tally.transactions {
                    self.groups.join(group, tally.neighbour);
                    has_merged = true;
                }
            }
            if !has_merged {
                return tallies;
            }
        }
    }

    fn tally(&mut self) -> Vec<Tally> {
        let firsts: Vec<_> = (0..self.work.len()).map(|tag| self.groups.first(tag)).collect();
        let mut tallies = vec![Tally::default(); firsts.len()];
        firsts
            .iter()
            .zip(&self.work)
            .for_each(|(&group, work)| tallies[group].transactions += work);
        self.bridges.retain_mut(|(quieter, busier)| {
            (*quieter, *busier) = (firsts[*quieter], firsts[*busier]);
            if quieter != busier {
                // The busier tag's work has counted this transaction already.
                tallies[*quieter].transactions += 1;
                tallies[*quieter].add_bridge(*busier);
                tallies[*busier].add_bridge(*quieter);
            }
            quieter != busier
        });
        tallies
    }
}

impl Tally {
    #[inline]
    fn add_bridge(&mut self, to: usize) {
        self.bridges += 1;
        if self.lead == 0 {
            self.neighbour = to;
        }
        self.lead = if self.neighbour == to { self.lead + 1 } else { self.lead - 1 };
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
