//! Where things live: key → tag → slot → partition, and which lane feeds which partition.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{LaneId, NodeId, PartitionId, SlotSet, Zone};

/// The part of a key that decides its place: what stands between the first `{` and the next `}`,
/// or the whole key if there is nothing there. Keys with one tag share a partition.
#[inline]
pub fn tag_of(key: &[u8]) -> &[u8] {
    explicit_tag(key).unwrap_or(key)
}

/// What stands between the first `{` and the next `}`, if anything does.
#[inline]
pub fn explicit_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    let tag = &rest[..closing_brace(rest)?];
    (!tag.is_empty()).then_some(tag)
}

/// The place of the first `}`. It looks at eight bytes at once, since most tags end within those.
#[inline(always)]
fn closing_brace(bytes: &[u8]) -> Option<usize> {
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    let (words, rest) = bytes.as_chunks();
    for (at, &word) in words.iter().enumerate() {
        let differences = u64::from_le_bytes(word) ^ (ONES * b'}' as u64);
        // The lowest bit that is set belongs to the first byte that is zero.
        let zeros = differences.wrapping_sub(ONES) & !differences & (ONES << 7);
        if zeros != 0 {
            return Some(8 * at + zeros.trailing_zeros() as usize / 8);
        }
    }
    rest.iter().position(|&byte| byte == b'}').map(|at| 8 * words.len() + at)
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn the_first_closing_brace_is_found(key in "[a|~é]{0,20}[}|~]{0,3}[a}]{0,9}") {
        proptest::prop_assert_eq!(closing_brace(key.as_bytes()), key.find('}'));
    }
}

/// One of a fixed number of buckets of tags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u16);

impl Slot {
    pub const COUNT: u16 = 16_384;

    pub fn all() -> impl Iterator<Item = Slot> {
        (0..Slot::COUNT).map(Slot)
    }

    #[inline]
    pub fn of_tag(tag: &[u8]) -> Slot {
        Slot::of_fingerprint(crate::message::fingerprint(tag))
    }

    #[inline]
    pub fn of_fingerprint(of_tag: u64) -> Slot {
        Slot((of_tag % u64::from(Slot::COUNT)) as u16)
    }

    #[inline]
    pub fn of_key(key: &[u8]) -> Slot {
        Slot::of_tag(tag_of(key))
    }
}

/// Which partition owns each slot, and which lane feeds each partition. It is part of the
/// [`Config`](crate::Config), and cheap to clone.
#[derive(Clone, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedPlacement", into = "EncodedPlacement")]
pub struct Placement {
    /// 0 when a history begins, and one more with each change.
    version: u32,
    topology: Topology,
    /// The slot map: the owners of the first slots, which repeat for the rest. With an entry for every
    /// slot it can say anything, and a new cluster's has only one for each partition.
    owners: Arc<[PartitionId]>,
    /// The length that the slot map had when the history began.
    period: u16,
    /// The same map as it is [encoded](EncodedPlacement::runs). Each checkpoint encodes it.
    runs: Arc<[(PartitionId, u16)]>,
}

/// Every change to the configuration goes to every node, so it should not take a byte for each slot.
#[derive(Debug, Serialize, Deserialize)]
struct EncodedPlacement {
    version: u32,
    topology: Topology,
    period: u16,
    /// Each owner, and how many entries in a row it has in the order of [`dealt`].
    runs: Vec<(PartitionId, u16)>,
}

/// The places of a slot map, with those that had one entry of the first map together.
fn dealt(period: u16, length: usize) -> impl Iterator<Item = usize> {
    (0..period.into()).flat_map(move |first| (first..length).step_by(period.into()))
}

impl From<Placement> for EncodedPlacement {
    fn from(Placement { version, topology, period, runs, .. }: Placement) -> EncodedPlacement {
        EncodedPlacement { version, topology, period, runs: runs.to_vec() }
    }
}

impl From<EncodedPlacement> for Placement {
    fn from(EncodedPlacement { version, topology, period, runs }: EncodedPlacement) -> Placement {
        let (mut entries, mut merged) = (Vec::new(), Vec::<(PartitionId, u16)>::new());
        for (owner, count) in runs {
            let count = count.min(Slot::COUNT - entries.len() as u16);
            entries.resize(entries.len() + usize::from(count), owner);
            match merged.last_mut() {
                Some(last) if last.0 == owner => last.1 += count,
                _ => merged.extend((count > 0).then_some((owner, count))),
            }
        }
        // No node writes a period of 0, which would encode as an empty map.
        let (mut owners, period, mut next) = (entries.clone(), period.max(1), 0);
        dealt(period, entries.len()).for_each(|at| {
            owners[at] = entries[next];
            next += 1;
        });
        Placement { version, topology, owners: owners.into(), period, runs: merged.into() }
    }
}

impl PartialEq for Placement {
    fn eq(&self, other: &Placement) -> bool {
        let head = |it: &Placement| (it.version, it.topology, it.period);
        head(self) == head(other) && self.runs == other.runs
    }
}

impl std::fmt::Debug for Placement {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        EncodedPlacement::from(self.clone()).fmt(f)
    }
}

impl Placement {
    pub fn with_owners(topology: Topology, owners: Arc<[PartitionId]>) -> Placement {
        assert!((1..=Slot::COUNT.into()).contains(&owners.len()), "each slot has one owner");
        assert!(owners.iter().all(|owner| owner.0 < topology.partitions), "each owner exists");
        Placement::new(0, topology, owners.len() as u16, owners)
    }

    fn new(version: u32, topology: Topology, period: u16, owners: Arc<[PartitionId]>) -> Placement {
        let entries = Vec::from_iter(dealt(period, owners.len()).map(|at| owners[at]));
        let runs = entries.chunk_by(|a, b| a == b).map(|run| (run[0], run.len() as u16)).collect();
        Placement { version, topology, owners, period, runs }
    }

    /// The next version, with so many active partitions.
    pub(crate) fn with_partitions(&self, partitions: u16) -> Placement {
        self.with_topology(Topology { partitions, ..self.topology })
    }

    pub(crate) fn with_topology(&self, topology: Topology) -> Placement {
        Placement { version: self.version + 1, topology, ..self.clone() }
    }

    /// The next version, in which these slots have another owner.
    pub fn with_owner(&self, slots: &SlotSet, owner: PartitionId) -> Placement {
        let mut owners = Vec::from_iter(Slot::all().map(|slot| self.partition_of_slot(slot)));
        slots.iter().for_each(|slot| owners[usize::from(slot.0)] = owner);
        Placement::new(self.version + 1, self.topology, self.period, owners.into())
    }

    #[inline]
    pub fn version(&self) -> u32 {
        self.version
    }

    #[inline]
    pub fn topology(&self) -> Topology {
        self.topology
    }

    pub fn owners(&self) -> &[PartitionId] {
        &self.owners
    }

    #[inline]
    pub fn partition_of_slot(&self, slot: Slot) -> PartitionId {
        self.owners[usize::from(slot.0 % self.owners.len() as u16)]
    }

    #[inline]
    pub fn partition_of(&self, key: &[u8]) -> PartitionId {
        self.partition_of_slot(Slot::of_key(key))
    }

    /// The owners of a transaction's slots, in order, or partition 0 if it has no slots.
    #[inline]
    pub fn partitions_of(&self, slots: impl Iterator<Item = Slot>) -> SmallVec<[PartitionId; 4]> {
        let mut partitions = SmallVec::new();
        for partition in slots.map(|slot| self.partition_of_slot(slot)) {
            if let Err(at) = partitions.binary_search(&partition) {
                partitions.insert(at, partition);
            }
        }
        if partitions.is_empty() {
            partitions.push(PartitionId(0));
        }
        partitions
    }

    /// The lane whose sequencers feed this partition's replicas.
    #[inline]
    pub fn dispatcher_of(&self, partition: PartitionId) -> LaneId {
        self.topology.dispatcher_of(partition)
    }

    pub fn fed_by(&self, lane: LaneId) -> impl Iterator<Item = PartitionId> {
        self.topology.all_partitions().filter(move |&it| self.dispatcher_of(it) == lane)
    }
}

/// The placement of a new cluster.
impl From<Topology> for Placement {
    fn from(topology: Topology) -> Placement {
        Placement::with_owners(
            topology,
            topology.all_partitions().take(Slot::COUNT.into()).collect(),
        )
    }
}

/// The nodes of a cluster. Its methods that place slots and partitions give a new cluster's
/// [`Placement`], which serves clients as a hint. The cores never use those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    pub partitions: u16,
    pub lanes: u16,
}

impl Topology {
    #[inline]
    pub fn partition_of_slot(self, slot: Slot) -> PartitionId {
        PartitionId(slot.0 % self.partitions)
    }

    #[inline]
    pub fn partition_of(self, key: &[u8]) -> PartitionId {
        self.partition_of_slot(Slot::of_key(key))
    }

    /// The lane whose sequencers feed this partition's replicas.
    #[inline]
    pub fn dispatcher_of(self, partition: PartitionId) -> LaneId {
        LaneId(partition.0 % self.lanes)
    }

    pub fn fed_by(self, lane: LaneId) -> impl Iterator<Item = PartitionId> {
        (lane.0..self.partitions).step_by(self.lanes.into()).map(PartitionId)
    }

    /// The lanes that keep a copy of this lane's log.
    pub fn deputies_of(self, lane: LaneId) -> impl Iterator<Item = LaneId> + Clone {
        (1..=self.deputies()).map(move |steps| LaneId((lane.0 + steps) % self.lanes))
    }

    /// The lanes whose deputy this lane is. It is the first deputy of the first.
    pub fn wards_of(self, lane: LaneId) -> impl Iterator<Item = LaneId> {
        self.lanes_before(lane).take(self.deputies().into())
    }

    /// The other lanes, backwards from this one. The last lane comes before lane 0.
    pub fn lanes_before(self, lane: LaneId) -> impl Iterator<Item = LaneId> {
        (1..self.lanes).map(move |steps| LaneId((lane.0 + self.lanes - steps) % self.lanes))
    }

    /// How many deputies a lane has. With two, the logs outlast as many failures as the epoch log.
    #[inline]
    pub fn deputies(self) -> u16 {
        (self.lanes - 1).min(2)
    }

    /// The sequencers of this lane's deputies.
    pub fn deputy_members(self, lane: LaneId) -> impl Iterator<Item = NodeId> + Clone {
        self.deputies_of(lane).flat_map(|it| Zone::ALL.map(|zone| NodeId::Sequencer(it, zone)))
    }

    #[inline]
    pub fn all_partitions(self) -> impl Iterator<Item = PartitionId> {
        (0..self.partitions).map(PartitionId)
    }

    #[inline]
    pub fn all_lanes(self) -> impl Iterator<Item = LaneId> {
        (0..self.lanes).map(LaneId)
    }

    pub fn sequencers(self) -> impl Iterator<Item = NodeId> {
        self.all_lanes().flat_map(|lane| Zone::ALL.map(|zone| NodeId::Sequencer(lane, zone)))
    }

    pub fn replicas(self) -> impl Iterator<Item = NodeId> {
        self.all_partitions().flat_map(|id| Zone::ALL.map(|zone| NodeId::Replica(id, zone)))
    }

    /// Every node, sequencers first.
    pub fn nodes(self) -> impl Iterator<Item = NodeId> {
        self.sequencers().chain(self.replicas())
    }

    pub fn contains(self, node: NodeId) -> bool {
        node.zone().index() < Zone::ALL.len()
            && match node {
                NodeId::Sequencer(lane, _) => lane.0 < self.lanes,
                NodeId::Replica(partition, _) => partition.0 < self.partitions,
            }
    }

    /// The sequencers that also hold the epoch log: five if there are enough, spread so that no
    /// zone has a majority of them and, given three lanes, no lane either.
    pub fn epoch_members(self) -> Vec<NodeId> {
        let seats: &[(u16, u8)] = match self.lanes {
            1 => &[(0, 0), (0, 1), (0, 2)],
            2 => &[(1, 2), (0, 1), (1, 0), (0, 2), (1, 1)],
            3 | 4 => &[(0, 1), (1, 2), (2, 0), (0, 2), (2, 1)],
            _ => &[(0, 1), (1, 2), (2, 0), (3, 2), (4, 0)],
        };
        seats.iter().map(|&(lane, zone)| NodeId::Sequencer(LaneId(lane), Zone(zone))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tag_is_the_first_braced_part_or_the_whole_key() {
        assert_eq!(tag_of(b"{alice}/coins"), b"alice");
        assert_eq!(tag_of(b"wallet:{alice}:{bob}"), b"alice");
        assert_eq!(tag_of(b"alice"), b"alice");
        assert_eq!(tag_of(b"{}{alice}"), b"{}{alice}");
        assert_eq!(tag_of(b"{alice"), b"{alice");
    }

    #[test]
    fn a_new_cluster_deals_out_slots_and_partitions_in_turn() {
        for (partitions, lanes) in [(1, 1), (1, 3), (7, 2), (200, 16)] {
            let placement = Placement::from(Topology { partitions, lanes });
            for slot in 0..Slot::COUNT {
                let owner = placement.partition_of_slot(Slot(slot));
                assert_eq!(owner.0, slot % partitions);
                assert_eq!(placement.dispatcher_of(owner).0, owner.0 % lanes);
            }
        }
    }

    #[test]
    fn the_epoch_log_survives_the_loss_of_any_zone() {
        for lanes in 1..12 {
            let topology = Topology { partitions: 1, lanes };
            let members = topology.epoch_members();
            assert!(members.iter().all(|&member| topology.contains(member)));
            for zone in Zone::ALL {
                let left = members.iter().filter(|member| member.zone() != zone).count();
                assert!(left > members.len() / 2);
            }
        }
    }
}
