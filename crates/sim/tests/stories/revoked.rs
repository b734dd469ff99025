//! The log itself keeps a revoked token's transactions from running, whatever its sequencer believes.

use lockstep_model::{
    Blob, Config, LaneId, NodeId, PartitionId, Tenant, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, Wait};
use lockstep_sim::{SECOND, Scenario, World};

const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const STOLEN: Tenant = Tenant(20);
const GAME: Tenant = Tenant(21);

#[test]
fn after_its_revocation_a_token_reads_nothing_writes_nothing_and_is_never_saved() {
    let mut scenario = Scenario::calm(1, Topology { lanes: 2, partitions: 2 });
    scenario.request_gap_us = 100 * SECOND;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.configure(VIA, |it| Config { revoked: [STOLEN].into_iter().collect(), ..it.next() });
    world.demand("it is revoked", |world| world.config().revoked.contains(STOLEN));

    let keys = [0, 1].map(|at| Blob::from(world.tag_on(PartitionId(at), "coins")));
    let put = |keys: &[Blob]| {
        let mutations = keys.iter().map(|key| Mutation::Put(key.clone(), "1".into())).collect();
        (Vec::new(), Op::Update { checks: Vec::new(), mutations })
    };
    let read = (vec![Access::read(keys[0].clone())], Op::Read);
    let deploy = Op::Deploy { name: "other".into(), version: 1, code: "code".into() };
    for (accesses, op) in [put(&keys[..1]), put(&keys), read, (Vec::new(), deploy)] {
        for wait in [Wait::Outcome, Wait::Saved] {
            // The two share a batch.
            let sent = [STOLEN, GAME].map(|tenant| {
                let txn =
                    world.seal(Draft { id: None, accesses: accesses.clone(), op: op.clone() });
                world.submit_as(tenant, VIA, &txn, wait, 10 * SECOND)
            });
            world.demand("both are answered", |world| {
                sent.iter().all(|&it| world.answer(it).is_some())
            });
            let [stolen, game] = sent.map(|it| world.answer(it).unwrap());
            assert_eq!(*stolen, Answer::Refused(Refusal::Revoked), "{op:?}");
            assert!(matches!(game, Answer::Saved(_) | Answer::Decided(_, Ok(_))), "{game:?}");
        }
    }
    world.settle();
}
