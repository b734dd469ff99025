//! Who trades with whom.
//!
//! Player `p` has weight `1 / (p + 1)^zipf`. The first of a pair is drawn from everyone. The second
//! is drawn by the same weights from the first's partition, or from all the others, so skew and the
//! share that crosses are set independently.

use std::ops::Range;

use fastrand::Rng;
use lockstep_model::{PartitionId, Placement};

use crate::{
    market::{Player, decimal},
    shares::Share,
};

/// Draws of a second player that may fail before the weights are ignored.
const WEIGHTED_TRIES: usize = 64;

pub struct Population {
    pub placement: Placement,
    /// By partition.
    members: Vec<Vec<Player>>,
    /// Running totals of the members' weights. Empty when all weigh the same.
    member_weights: Vec<Vec<f64>>,
    partition_weights: Vec<f64>,
    can_cross: bool,
    can_stay: bool,
}

impl Population {
    pub fn new(
        placement: Placement,
        players: Range<Player>,
        share: Share,
        zipf: f64,
    ) -> Population {
        let mut members = vec![Vec::new(); placement.topology().partitions.into()];
        for player in share.players(players.end).filter(|player| players.contains(player)) {
            members[placement.partition_of(&decimal(player)).index()].push(player);
        }
        let weigh = |members: &Vec<Player>| {
            let weights = members.iter().map(|&player| (f64::from(player) + 1.0).powf(-zipf));
            if zipf == 0.0 { Vec::new() } else { running_total(weights) }
        };
        let member_weights: Vec<_> = members.iter().map(weigh).collect();
        let totals = members.iter().zip(&member_weights);
        let totals = totals.map(|(all, sums)| sums.last().copied().unwrap_or(all.len() as f64));
        Population {
            placement,
            partition_weights: running_total(totals),
            can_cross: members.iter().filter(|members| !members.is_empty()).count() > 1,
            can_stay: members.iter().any(|members| members.len() > 1),
            members,
            member_weights,
        }
    }

    pub fn by_partition(&self) -> &[Vec<Player>] {
        &self.members
    }

    pub fn partition_of(&self, player: Player) -> PartitionId {
        self.placement.partition_of(&decimal(player))
    }

    pub fn one(&self, rng: &mut Rng) -> Player {
        self.member(draw(&self.partition_weights, rng), rng)
    }

    /// Two different players, on different partitions or not, if the population allows it.
    pub fn pair(&self, cross: bool, rng: &mut Rng) -> (Player, Player) {
        let cross = self.can_cross && (cross || !self.can_stay);
        let home = loop {
            let home = draw(&self.partition_weights, rng);
            if cross || self.members[home].len() > 1 {
                break home;
            }
        };
        let first = self.member(home, rng);
        for tries in 0.. {
            let weighted = tries < WEIGHTED_TRIES;
            let partition = match (cross, weighted) {
                (false, _) => home,
                (true, true) => draw(&self.partition_weights, rng),
                (true, false) => rng.usize(..self.members.len()),
            };
            let members = &self.members[partition];
            if members.is_empty() || (cross && partition == home) {
                continue;
            }
            let second = if weighted {
                self.member(partition, rng)
            } else {
                members[rng.usize(..members.len())]
            };
            if second != first {
                return (first, second);
            }
        }
        unreachable!("there is a second player")
    }

    fn member(&self, partition: usize, rng: &mut Rng) -> Player {
        let (members, weights) = (&self.members[partition], &self.member_weights[partition]);
        members[if weights.is_empty() { rng.usize(..members.len()) } else { draw(weights, rng) }]
    }
}

pub fn running_total(weights: impl Iterator<Item = f64>) -> Vec<f64> {
    let add = |total: &mut f64, weight| {
        *total += weight;
        Some(*total)
    };
    weights.scan(0.0, add).collect()
}

/// An index, with a chance in proportion to its weight.
pub fn draw(running_total: &[f64], rng: &mut Rng) -> usize {
    let point = (1.0 - rng.f64()) * running_total[running_total.len() - 1];
    running_total.partition_point(|&total| total < point)
}

#[cfg(test)]
mod tests {
    use lockstep_model::Topology;

    use super::*;

    #[test]
    fn skew_reaches_both_players_and_does_not_decide_who_crosses() {
        let topology = Topology { partitions: 8, lanes: 1 };
        let population = Population::new(topology.into(), 0..10_000, Share::WHOLE, 0.99);
        let mut rng = Rng::with_seed(1);
        let (mut hottest_first, mut hottest_second) = (0, 0);
        for round in 0..100_000 {
            let cross = round % 100 < 15;
            let (a, b) = population.pair(cross, &mut rng);
            assert_ne!(a, b);
            assert_eq!(population.partition_of(a) != population.partition_of(b), cross);
            hottest_first += u32::from(a == 0);
            hottest_second += u32::from(b == 0);
        }
        // Player 0 has 9.8% of the weight, and cannot be its own partner.
        assert!((9300..10_300).contains(&hottest_first), "{hottest_first}");
        assert!(hottest_second > 5000, "{hottest_second}");
    }

    #[test]
    fn two_players_can_always_trade() {
        for partitions in [1, 200] {
            let population =
                Population::new(Topology { partitions, lanes: 1 }.into(), 0..2, Share::WHOLE, 4.0);
            for cross in [false, true] {
                let (a, b) = population.pair(cross, &mut Rng::with_seed(1));
                assert_eq!(a + b, 1);
            }
        }
    }
}
