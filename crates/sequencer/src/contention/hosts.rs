//! Chooses the host of each contended set.
//!
//! A change of host makes all of a set's keys travel, and gateways that name different hosts make
//! them travel in every epoch. So the choice must be stable, and must converge without any message:
//!
//! - A set is *anchored* if one tag is in most of its transactions, as in a drop. It runs at that
//!   tag's home, so that the tag is never lent.
//! - Any other set goes where most of its members already are. Once a member's own hints have had
//!   time to come back through the log, it counts for the hint that the log shows. Every sequencer
//!   reads the same hints there, so a disagreement ends in favour of the majority.
//! - Such a set moves on to the least loaded partition if its host is down, or has other sets. It
//!   prefers a lane without other sets too, since all of a set's loans pass through that lane's leader.
//! - The crossings of a family that stays home run on the least loaded of its homes. No key stays there
//!   from beat to beat, so that host can change at no cost.
//!
//! A host that dies keeps the keys that it has borrowed. So a set's host is always the home of one of
//! its members, and the set comes to depend on no partition that it could have done without.

use std::{cmp::Reverse, collections::BTreeMap};

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use lockstep_model::{LogTime, PartitionId, message::Cadence};

use super::{heat::Heat, sets::Set};

/// A set does not move to get away from others that have less than this part of its work.
const NEGLIGIBLE_WORK_DIVISOR: u32 = 8;

/// Fills in the hosts and cadences of sets that come busiest first. Seats that were given by
/// `settled` are old enough to show in the log. Returns how many sets have left such a seat.
pub fn choose(
    sets: &mut [Set],
    heat: &Heat,
    settled: LogTime,
    is_down: impl Fn(PartitionId) -> bool,
) -> usize {
    let busiest = |set: &Set| heat.tag(set.members[0]);
    let is_anchored = |set: &Set| set.stays_home || 2 * busiest(set).work >= set.work;
    let mut loads = vec![0; heat.placement.topology().partitions.into()];
    for set in sets.iter_mut().filter(|set| is_anchored(set)) {
        set.host = busiest(set).home;
        loads[set.host.index()] += set.work;
    }
    let lane_of = |host| heat.placement.dispatcher_of(host).index();
    // By lane: the work of the sets that have been placed, and of those that have yet to be.
    let mut lanes = vec![(0, 0); heat.placement.topology().lanes.into()];
    for set in sets.iter_mut() {
        if is_anchored(set) {
            lanes[lane_of(set.host)].0 += set.work;
        } else {
            set.host = present_host(set, heat, settled).unwrap_or(busiest(set).home);
            lanes[lane_of(set.host)].1 += set.work;
        }
    }
    for set in sets.iter_mut().filter(|set| !is_anchored(set)) {
        let present = set.host;
        lanes[lane_of(present)].1 -= set.work;
        // Partitions with a negligible load count as equal, and are tried in a fixed order. Gateways
        // whose counts differ a little then still move the set to the same one.
        let negligible = (set.work / NEGLIGIBLE_WORK_DIVISOR).max(1);
        let partitions = heat.placement.topology().partitions;
        let in_turn =
            (0..partitions).map(|step| PartitionId((present.0 % partitions + step) % partitions));
        let mut is_home = vec![false; loads.len()];
        set.members.iter().for_each(|&id| is_home[heat.tag(id).home.index()] = true);
        let homes = in_turn.filter(|host| is_home[host.index()]);
        // A set leaves its lane only to a busier set, and only for a lane that has none.
        let is_shared = |lane: usize| {
            lanes[lane].0 + lanes[lane].1 * u32::from(lane != lane_of(present)) > set.work / 2
        };
        let best = homes.min_by_key(|&host| {
            (is_down(host), loads[host.index()] / negligible, is_shared(lane_of(host)))
        });
        set.host = best.expect("a set has a member");
        loads[set.host.index()] += set.work;
        lanes[lane_of(set.host)].0 += set.work;
    }

    choose_beat_hosts(sets, heat, loads, is_down);

    // Sets that are about as busy take turns at being the busiest, and the cadence must not follow that.
    let mut families = BTreeMap::new();
    for set in sets.iter() {
        let (most_work, host) = families.entry(set.family).or_insert((set.work, set.host));
        if 3 * set.work > 2 * *most_work {
            *host = set.host.min(*host);
        }
    }
    // A skewed market is known only as fragments at first, and again while it is throttled. Each further cadence
    // would add its own trips to the busiest keys' queues. So a much quieter family joins that of the busiest.
    let busiest_at_home = sets.iter().find(|set| set.stays_home).map(|set| families[&set.family]);
    for set in sets.iter_mut() {
        let own = families[&set.family];
        let joined = busiest_at_home.filter(|&(work, _)| set.stays_home && 3 * own.0 < 2 * work);
        set.cadence = Cadence(joined.unwrap_or(own).1);
    }
    let has_moved = |set: &&Set| {
        busiest(set).seat.is_some_and(|old| old.host != set.host && old.since <= settled)
    };
    sets.iter().filter(|set| set.members.len() > 1).filter(has_moved).count()
}

/// `loads` has the work of each partition's sets.
fn choose_beat_hosts(
    sets: &mut [Set],
    heat: &Heat,
    mut loads: Vec<u32>,
    is_down: impl Fn(PartitionId) -> bool,
) {
    let mut families = IndexMap::<usize, Vec<&mut Set>, RandomState>::default();
    for set in sets.iter_mut().filter(|set| set.stays_home) {
        families.entry(set.family).or_default().push(set);
    }
    let topology = heat.placement.topology();
    let lane_of = |host| heat.placement.dispatcher_of(host).index();
    let mut lanes = vec![0; topology.lanes.into()];
    for family in families.into_values() {
        let members = family.iter().flat_map(|set| &set.members);
        let work = members.map(|&id| heat.tag(id).crossings).sum::<u32>() / 2;
        let (first, negligible) = (family[0].host, (work / NEGLIGIBLE_WORK_DIVISOR).max(1));
        // The lane of the busiest set appends the beats, and the host's lane carries their loans.
        lanes[lane_of(first)] += work;
        let best = family.iter().map(|set| set.host).min_by_key(|&host| {
            let turn = (host.0 + topology.partitions - first.0) % topology.partitions;
            (
                is_down(host),
                loads[host.index()] / negligible,
                lanes[lane_of(host)] / negligible,
                turn,
            )
        });
        let host = best.expect("a family has a set");
        loads[host.index()] += work;
        lanes[lane_of(host)] += work;
        family.into_iter().for_each(|set| set.beat_host = Some(host));
    }
}

fn present_host(set: &Set, heat: &Heat, settled: LogTime) -> Option<PartitionId> {
    let mut votes = BTreeMap::<PartitionId, u32>::new();
    for tag in set.members.iter().map(|&id| heat.tag(id)) {
        let own = tag.seat.map(|seat| seat.host);
        let is_new = tag.seat.is_some_and(|seat| seat.since > settled);
        if let Some(host) = if is_new { own } else { tag.hint.or(own) } {
            *votes.entry(host).or_default() += tag.writes;
        }
    }
    votes.into_iter().min_by_key(|&(_, votes)| Reverse(votes)).map(|(host, _)| host)
}
