//! Which of an epoch's cross-partition transactions a lane has to plan.
//!
//! If every lane planned them all, that work would grow with the square of the cluster. But a
//! transaction's plan depends only on its *component*, those that a chain of shared tags or request
//! ids links it to, and concerns only the partitions that they name. Finding the components takes a
//! hash of each tag, and no key is copied. Two hashes that collide only make a component larger.
//!
//! A tag that only gets deposits links nothing. The lane of its home plans all the depositors, to
//! learn their hosts, and a host's lane plans those that it hosts anyway.

use lockstep_model::{
    HashMap, LaneId, PartitionId, Slot, Topology, codec,
    message::fingerprint,
    tag_of,
    txn::{AccessKind, Outline},
};

use super::plan::CrossPartition;
use crate::components::Components;

/// Of a round's encoded transactions, each with its hint: those that run everywhere, and those whose
/// component names a partition that `lane` feeds, as a home or in a hint. `next_loan` counts the
/// epoch's accesses and requests.
pub fn sift(
    txns: &[(&[u8], Option<PartitionId>)],
    next_loan: &mut u32,
    lane: LaneId,
    topology: Topology,
) -> Vec<CrossPartition> {
    let mut first_users = HashMap::with_capacity_and_hasher(3 * txns.len(), Default::default());
    let mut components = Components::new(txns.len());
    let mut concerned = vec![false; txns.len()];
    let mut deposits = Vec::new();
    let mut first_loans = Vec::with_capacity(txns.len());
    for (index, (txn, hint)) in txns.iter().enumerate() {
        let outline: Outline = codec::decode(txn).expect("a sequencer encoded this");
        first_loans.push(*next_loan);
        *next_loan += outline.accesses.len() as u32 + 1;
        concerned[index] =
            outline.everywhere || hint.is_some_and(|host| topology.dispatcher_of(host) == lane);

        let mut meet = |name: &[u8], slot| {
            components.join(index, *first_users.entry(fingerprint(name)).or_insert(index));
            concerned[index] |= topology.dispatcher_of(topology.partition_of_slot(slot)) == lane;
        };
        let mut last_tag = None;
        for (tag, kind) in outline.accesses.iter().map(|&(key, _, kind)| (tag_of(key), kind)) {
            if kind == AccessKind::Deposit {
                deposits.push((index, tag));
            } else if last_tag.replace(tag) != Some(tag) {
                meet(tag, Slot::of_tag(tag));
            }
        }
        if let Some(request) = outline.request {
            meet(&request.id.0, request.slot);
        }
    }

    for (index, tag) in deposits {
        components.join(index, first_users.get(&fingerprint(tag)).copied().unwrap_or(index));
        let home = topology.partition_of_slot(Slot::of_tag(tag));
        concerned[index] |= topology.dispatcher_of(home) == lane;
    }
    for index in 0..txns.len() {
        concerned[components.first(index)] |= concerned[index];
    }
    let kept = (0..txns.len()).filter(|&index| concerned[components.first(index)]);
    kept.map(|index| CrossPartition {
        index,
        first_loan: first_loans[index],
        hint: txns[index].1,
        read_write_set: codec::decode(txns[index].0).expect("it has an outline"),
    })
    .collect()
}

#[cfg(test)]
mod tests {
    use lockstep_model::{
        log::MAIN_ROUND,
        txn::{Access, Draft, Op},
    };

    use super::{super::plan::plan, *};

    const TOPOLOGY: Topology = Topology { partitions: 40, lanes: 10 };

    fn random_epoch(players: u32, random: &mut fastrand::Rng) -> Vec<bytes::Bytes> {
        let txn = |_| {
            let access = |_| {
                let key = format!("{{{}}}/{}", random.u32(..players), random.u8(..2));
                let access = if random.bool() { Access::read(key) } else { Access::write(key) };
                if random.u8(..10) == 0 { access.as_prefix() } else { access }
            };
            let mut accesses: Vec<_> = (0..3).map(access).collect();
            let wallet = format!("{{{}}}/{}", random.u32(..players), random.u8(..2));
            accesses.extend(random.bool().then(|| Access::deposit(wallet)));
            accesses.push(Access::deposit("{-fees}"));
            let id = random.bool().then(|| random.u32(..players).to_string().into());
            let (module, procedure) = ("shop".into(), "trade".into());
            let op = Op::Call { module, procedure, args: Vec::new(), discover: false };
            codec::encode(&Draft { id, accesses, op }.seal(random.u128(..)).unwrap())
        };
        (0..100).map(txn).collect()
    }

    #[test]
    fn a_deploy_concerns_every_lane() {
        let op = Op::Deploy { name: "shop".into(), version: 1, code: Default::default() };
        let deploy = codec::encode(&Draft { id: None, accesses: Vec::new(), op }.seal(0).unwrap());
        assert!(
            TOPOLOGY
                .all_lanes()
                .all(|lane| sift(&[(&deploy, None)], &mut 0, lane, TOPOLOGY).len() == 1)
        );
    }

    #[test]
    fn a_lane_plans_for_its_partitions_what_it_would_if_it_planned_everything() {
        let mut random = fastrand::Rng::with_seed(1);
        for players in [10, 300, 600, 1000, 3000, 1_000_000] {
            let epoch = random_epoch(players, &mut random);
            let mut hint = || (random.u8(..10) == 0).then(|| PartitionId(random.u16(..40)));
            let txns: Vec<_> = epoch.iter().map(|txn| (&txn[..], hint())).collect();
            let all = sift(&txns, &mut 0, LaneId(0), Topology { lanes: 1, ..TOPOLOGY });
            assert_eq!(all.len(), txns.len());
            let lends = plan(&all, MAIN_ROUND, TOPOLOGY).lends;
            assert!(lends.is_sorted_by(|(_, one), (_, next)| one.loan < next.loan));
            for lane in TOPOLOGY.all_lanes() {
                let is_fed = |partition: PartitionId| TOPOLOGY.dispatcher_of(partition) == lane;
                let own_share = |txns: &[CrossPartition]| {
                    let mut plan = plan(txns, MAIN_ROUND, TOPOLOGY);
                    plan.lends.retain(|(home, _)| is_fed(*home));
                    let hosts = txns.iter().map(|txn| txn.index).zip(plan.hosts);
                    (plan.lends, hosts.filter(|(_, (host, _))| is_fed(*host)).collect::<Vec<_>>())
                };
                let some = sift(&txns, &mut 0, lane, TOPOLOGY);
                assert_eq!(own_share(&some), own_share(&all));
                let collects = is_fed(TOPOLOGY.partition_of(b"{-fees}"));
                assert!(players < 1_000_000 || collects || some.len() < txns.len() * 2 / 3);
            }
        }
    }
}
