//! What happens to a request between its socket and admission.

use std::time::Duration;

use lockstep_model::{
    LaneId, NodeId, Topology, Zone,
    txn::{Draft, Mutation, Op, Txn},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{Micros, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 1, partitions: 2 };
const HERE: NodeId = NodeId::Sequencer(LaneId(0), Zone(1));
const ELSEWHERE: NodeId = NodeId::Sequencer(LaneId(0), Zone(2));

fn running(scenario: Scenario) -> World {
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn payment(world: &mut World, id: &str) -> Txn {
    let mutations = vec![Mutation::Put("wallet".into(), id.into())];
    let op = Op::Update { checks: Vec::new(), mutations };
    world.seal(Draft { id: Some(id.into()), accesses: Vec::new(), op })
}

fn answer_to(world: &mut World, submission_id: SubmissionId) -> Answer {
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    world.answer(submission_id).unwrap().clone()
}

/// Sends a payment to two sequencers, of which one is stalled. Returns the other's answer first.
/// A copy may run for 2 s, and an id is forgotten 3 s after it took effect.
fn hedge_past(stall: fn(&mut World, NodeId, Micros), span_us: Micros) -> [Answer; 2] {
    let mut scenario = Scenario::calm(1, TOPOLOGY);
    scenario.settings.request_ttl = Duration::from_secs(1);
    scenario.settings.copy_lifetime = Duration::from_secs(2);
    let mut world = running(scenario);
    let txn = payment(&mut world, "rent");
    stall(&mut world, HERE, span_us);
    let copies = [ELSEWHERE, HERE].map(|via| world.submit(via, &txn, Wait::Outcome, 5 * SECOND));
    copies.map(|copy| answer_to(&mut world, copy))
}

#[test]
fn a_copy_that_lies_unread_briefly_gets_the_first_answer() {
    let [first, second] = hedge_past(World::leave_unread, SECOND);
    assert!(matches!(first, Answer::Decided(_, Ok(_))), "{first:?}");
    assert_eq!(second, first);
}

#[test]
fn a_copy_that_lies_unread_until_its_id_is_forgotten_is_refused() {
    let [first, second] = hedge_past(World::leave_unread, 6 * SECOND);
    assert!(matches!(first, Answer::Decided(_, Ok(_))), "{first:?}");
    assert_eq!(second, Answer::Refused(Refusal::Late));
}

#[test]
fn a_copy_that_waits_out_a_pause_until_its_id_is_forgotten_does_not_run_again() {
    let [first, second] = hedge_past(World::pause, 6 * SECOND);
    assert!(matches!(first, Answer::Decided(_, Ok(_))), "{first:?}");
    assert!(matches!(second, Answer::Refused(_) | Answer::Unknown), "{second:?}");
}

/// Sends a different request under a recorded id. Its lane's leader stops after `delay_us`, which may
/// leave two copies in the log.
fn reuse_an_id(is_dated: bool, receipt_retention: Option<Duration>, delay_us: Micros) -> Answer {
    let mut scenario = Scenario::calm(1, TOPOLOGY);
    scenario.settings.receipt_retention = receipt_retention;
    scenario.settings.copy_lifetime = Duration::from_secs(2);
    scenario.settings.request_ttl = Duration::from_secs(3);
    let mut world = running(scenario);
    world.run_for(5 * SECOND);
    if is_dated {
        world.use_dated_ids();
    }
    let first = payment(&mut world, "{wallet}rent");
    let first = world.submit(HERE, &first, Wait::Outcome, SECOND);
    assert!(matches!(answer_to(&mut world, first), Answer::Decided(_, Ok(_))));

    let op = Op::Update { checks: Vec::new(), mutations: vec![Mutation::Delete("wallet".into())] };
    let other = world.seal(Draft { id: Some("{wallet}rent".into()), accesses: Vec::new(), op });
    let leads = |&node: &NodeId| world.sequencer_status(node).unwrap().lane_leader;
    let leader = TOPOLOGY.sequencers().find(leads).unwrap();
    let via = NodeId::Sequencer(LaneId(0), leader.zone().plus(1));
    let other = world.submit(via, &other, Wait::Outcome, 5 * SECOND);
    world.run_for(delay_us);
    world.pause(leader, SECOND);
    answer_to(&mut world, other)
}

#[test]
fn a_reused_id_is_refused_however_many_copies_it_has() {
    let (refused, retention) = (Answer::Refused(Refusal::IdReused), Some(Duration::from_secs(3)));
    let delays_us = (0..10).map(|step| step * 1000);
    for delay_us in delays_us {
        assert_eq!(reuse_an_id(false, None, delay_us), refused);
        assert_eq!(reuse_an_id(true, retention, delay_us), refused);
    }
}

#[test]
fn a_reused_id_is_refused_under_a_retention_too() {
    for delay_us in (0..10).map(|step| step * 1000) {
        let answer = reuse_an_id(false, Some(Duration::from_secs(3)), delay_us);
        assert_eq!(answer, Answer::Refused(Refusal::IdReused));
    }
}
