//! An administrator must be able to revoke a token while its flood keeps every partition behind.

use lockstep_model::{
    Blob, LaneId, NodeId, PartitionId, Tenant, Topology, Zone,
    txn::{Check, Condition, Draft, Mutation, Op, Txn},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{MS, SECOND, Scenario, World};

const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));

fn put_large(world: &mut World, checked: &[Blob], key: &Blob) -> SubmissionId {
    let check = |key: &Blob| Check { key: key.clone(), condition: Condition::Exists };
    let mutations = vec![Mutation::Put(key.clone(), vec![b'x'; 250_000].into())];
    let op = Op::Update { checks: checked.iter().map(check).collect(), mutations };
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    world.submit_as(Tenant(2), VIA, &txn, Wait::Outcome, 10 * SECOND)
}

/// A change to the tokens begins with this read. Large rows that queue for their loans fill the task queues.
#[test]
fn the_tokens_can_be_read_while_every_partition_works_off_a_backlog() {
    let mut scenario = Scenario::calm(1, Topology { lanes: 2, partitions: 2 });
    (scenario.request_gap_us, scenario.distance_us) = (100 * SECOND, 12 * MS);
    scenario.settings.memory.task_bytes = 32 << 10;
    let mut world = World::new(scenario);
    world.demand_serving();
    let key = |at: u16| world.tag_on(PartitionId(at % 2), &format!("large{at}")).into();
    let keys: Vec<Blob> = (0..24).map(key).collect();
    for key in &keys {
        let put = put_large(&mut world, &[], key);
        world.demand("it is answered", |world| world.answer(put).is_some());
    }
    let (mut flood, mut reads) = (Vec::new(), Vec::new());
    for turn in 0..300 {
        let checked = keys.iter().cycle().skip(7 * turn).take([2, 4, 20][turn % 3]);
        let checked = Vec::from_iter(checked.cloned());
        flood.push(put_large(&mut world, &checked, &checked[turn % 2]));
        if turn % 10 == 0 {
            let read = Txn::read_tokens(0);
            reads.push(world.submit_as(Tenant::ROOT, VIA, &read, Wait::Outcome, 10 * SECOND));
        }
        world.run_for(10 * MS);
    }
    world.demand("all are answered", |world| reads.iter().all(|&it| world.answer(it).is_some()));
    let behind = Answer::Refused(Refusal::Overloaded);
    assert!(flood.iter().any(|&it| world.answer(it) == Some(&behind)), "there was no backlog");
    for answer in reads.iter().map(|&it| world.answer(it)) {
        assert!(matches!(answer, Some(Answer::Decided(_, Ok(_)))), "{answer:?}");
    }
}
