//! Which of an epoch's cross-partition transactions a lane has to plan.
//!
//! If every lane planned them all, that work would grow with the square of the cluster. But a
//! transaction's plan depends only on its *component*, those that a chain of shared tags or request
//! ids links it to, and concerns only the partitions that they name. Finding the components takes a
//! hash of each tag, and no key is copied. Two hashes that collide only make a component larger.
//!
//! A contended set is one large component, and concerns every lane. But if all its hints agree, its
//! host is known. Another lane then needs only the transactions that name its own partitions, and
//! those that may bundle a transaction which has no hint.
//!
//! A tag that only gets deposits links nothing. The lane of its home plans all the depositors, to
//! learn their hosts, and a host's lane plans those that it hosts anyway.

use lockstep_model::{
    HashMap, LaneId, PartitionId, Placement, Slot, codec,
    message::fingerprint,
    tag_of,
    txn::{AccessKind, Outline},
};

use super::plan::CrossPartition;
use crate::components::Components;

/// Of a round's encoded transactions, each with its hint: those that run everywhere, and those whose
/// component names a partition that `lane` feeds, as a home or in a hint. `next_loan` counts the
/// epoch's accesses and requests.
pub fn sift<'a>(
    txns: &[(&'a [u8], Option<PartitionId>)],
    next_loan: &mut u32,
    lane: LaneId,
    placement: &Placement,
) -> Vec<CrossPartition<'a>> {
    let is_fed = |partition| placement.dispatcher_of(partition) == lane;
    // By fingerprint: the first user, and whether some user has no hint.
    let mut names = HashMap::with_capacity_and_hasher(3 * txns.len(), Default::default());
    let mut components = Components::new(txns.len());
    let mut is_own = vec![false; txns.len()];
    let (mut deposits, mut hinted_uses) = (Vec::new(), Vec::new());
    let mut first_loans = Vec::with_capacity(txns.len());
    for (index, &(txn, hint)) in txns.iter().enumerate() {
        let outline: Outline = codec::decode(txn).expect("a sequencer encoded this");
        first_loans.push(*next_loan);
        *next_loan += outline.accesses.len() as u32 + 1;
        is_own[index] = outline.everywhere || hint.is_some_and(is_fed);

        let mut meet = |name: &[u8], slot, is_deposit| {
            let name = fingerprint(name);
            is_own[index] |= is_fed(placement.partition_of_slot(slot));
            hinted_uses.extend(hint.map(|_| (index, name)));
            if is_deposit {
                return deposits.push((index, name));
            }
            let (first, has_unhinted) = names.entry(name).or_insert((index, false));
            *has_unhinted |= hint.is_none();
            components.join(index, *first);
        };
        let mut last_tag = None;
        for (tag, kind) in outline.accesses.iter().map(|&(key, _, kind)| (tag_of(key), kind)) {
            let is_deposit = kind == AccessKind::Deposit;
            if is_deposit || last_tag.replace(tag) != Some(tag) {
                meet(tag, Slot::of_tag(tag), is_deposit);
            }
        }
        if let Some(request) = outline.request {
            meet(&request.id.0, request.slot, false);
        }
    }
    for (index, name) in deposits {
        if let Some((first, has_unhinted)) = names.get_mut(&name) {
            *has_unhinted |= txns[index].1.is_none();
            components.join(index, *first);
        }
    }

    // By component: whether it concerns the lane, one of its hints, and whether any other differs.
    let mut summaries = vec![(false, None, false); txns.len()];
    for (index, &(_, hint)) in txns.iter().enumerate() {
        let (concerned, known, differs) = &mut summaries[components.first(index)];
        *concerned |= is_own[index];
        *differs |= hint.is_some_and(|hint| *known.get_or_insert(hint) != hint);
    }
    let mut is_needed = is_own;
    for (index, name) in hinted_uses {
        is_needed[index] = is_needed[index] || names.get(&name).is_some_and(|it| it.1);
    }
    let kept = (0..txns.len()).filter(|&index| {
        let (concerned, _, differs) = summaries[components.first(index)];
        concerned && (txns[index].1.is_none() || differs || is_needed[index])
    });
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
    use lockstep_model::Topology;
    use lockstep_model::{
        log::MAIN_ROUND,
        txn::{Access, Draft, Op, ReadWriteSet},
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
    fn a_lane_plans_only_its_own_part_of_a_drop_that_runs_elsewhere() {
        let claim = |buyer: u32| {
            let accesses = vec![Access::write("{drop}"), Access::write(buyer.to_string())];
            codec::encode(&ReadWriteSet { accesses, ..ReadWriteSet::default() })
        };
        let (claims, host) =
            (Vec::from_iter((0..1000).map(claim)), TOPOLOGY.partition_of(b"{drop}"));
        let txns = Vec::from_iter(claims.iter().map(|txn| (&txn[..], Some(host))));
        for lane in TOPOLOGY.all_lanes() {
            let planned = sift(&txns, &mut 0, lane, &TOPOLOGY.into()).len();
            let expected = if lane == TOPOLOGY.dispatcher_of(host) { 1000..1001 } else { 50..150 };
            assert!(expected.contains(&planned), "{planned}");
        }
    }

    #[test]
    fn a_deploy_concerns_every_lane() {
        let op = Op::Deploy { name: "shop".into(), version: 1, code: Default::default() };
        let deploy = codec::encode(&Draft { id: None, accesses: Vec::new(), op }.seal(0).unwrap());
        assert!(
            TOPOLOGY.all_lanes().all(|lane| sift(
                &[(&deploy, None)],
                &mut 0,
                lane,
                &TOPOLOGY.into()
            )
            .len()
                == 1)
        );
    }

    #[test]
    fn a_lane_plans_for_its_partitions_what_it_would_if_it_planned_everything() {
        let mut random = fastrand::Rng::with_seed(1);
        let sizes = [10, 300, 600, 1000, 3000, 1_000_000];
        let hints = [(10, 40), (80, 1), (95, 1), (90, 2)];
        for (players, (percent, hosts)) in
            sizes.into_iter().flat_map(|it| hints.map(|hint| (it, hint)))
        {
            let epoch = random_epoch(players, &mut random);
            let mut hint =
                || (random.u8(..100) < percent).then(|| PartitionId(random.u16(..hosts)));
            let txns: Vec<_> = epoch.iter().map(|txn| (&txn[..], hint())).collect();
            let all = sift(&txns, &mut 0, LaneId(0), &Topology { lanes: 1, ..TOPOLOGY }.into());
            assert_eq!(all.len(), txns.len());
            let lends = plan(&all, MAIN_ROUND, &TOPOLOGY.into()).lends;
            assert!(lends.is_sorted_by(|(_, one), (_, next)| one.loan < next.loan));
            for lane in TOPOLOGY.all_lanes() {
                let is_fed = |partition: PartitionId| TOPOLOGY.dispatcher_of(partition) == lane;
                let own_share = |txns: Vec<_>| {
                    let mut plan = plan(&txns, MAIN_ROUND, &TOPOLOGY.into());
                    plan.lends.retain(|(home, _)| is_fed(*home));
                    let hosts = txns.iter().map(|txn| txn.index).zip(plan.hosts);
                    (plan.lends, hosts.filter(|(_, (host, _))| is_fed(*host)).collect::<Vec<_>>())
                };
                let some = sift(&txns, &mut 0, lane, &TOPOLOGY.into());
                assert_eq!(own_share(some.clone()), own_share(all.clone()));
                let collects = is_fed(TOPOLOGY.partition_of(b"{-fees}"));
                assert!(
                    players < 1_000_000
                        || collects
                        || lane.0 < hosts.min(2)
                        || some.len() < txns.len() / 2
                );
            }
        }
    }
}
