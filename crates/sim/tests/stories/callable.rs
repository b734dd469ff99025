//! A chosen id outlasts a time in which its procedure cannot run, and a change in what its caller declares.

use lockstep_model::{
    AbortCode, LaneId, NodeId, NotCallable, Output, Topology, Zone,
    catalog::Revision,
    txn::{Access, Draft, Op},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{MS, RANDOM, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 1, partitions: 2 };
const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const WALLET: &str = "{webhook}/coins";
const DISABLED: Answer = Answer::Refused(Refusal::NotCallable(NotCallable::Disabled));

fn running() -> World {
    let mut world = World::new(Scenario::calm(1, TOPOLOGY));
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn send(world: &mut World, via: NodeId, draft: Draft) -> SubmissionId {
    let txn = world.seal(draft);
    world.submit(via, &txn, Wait::Outcome, 5 * SECOND)
}

fn answer_to(world: &mut World, sent: SubmissionId) -> Answer {
    world.demand("it is answered", |world| world.answer(sent).is_some());
    world.answer(sent).unwrap().clone()
}

fn ask(world: &mut World, draft: Draft) -> Answer {
    let sent = send(world, VIA, draft);
    answer_to(world, sent)
}

fn deploy() -> Draft {
    let op = Op::Deploy { name: "bank".into(), version: 1, code: vec![7; 10].into() };
    Draft { id: None, accesses: Vec::new(), op }
}

/// Even versions disable the procedure, and odd ones enable it.
fn switch(version: u32) -> Draft {
    let revision = [Revision::Disable, Revision::Enable][version as usize % 2]("spin".into());
    Draft { op: Op::Revise { name: "bank".into(), version, revision }, ..deploy() }
}

fn call(id: &str, procedure: &str, accesses: Vec<Access>) -> Draft {
    let (args, discover) = (vec![WALLET.into(), "1".into()], accesses.is_empty());
    let op = Op::Call { module: "bank".into(), procedure: procedure.into(), args, discover };
    Draft { id: Some(id.into()), accesses, op }
}

fn payment(id: &str) -> Draft {
    call(id, "spin", vec![Access::write(WALLET)])
}

#[track_caller]
fn commit(world: &mut World, draft: Draft) -> Answer {
    let answer = ask(world, draft);
    assert!(matches!(answer, Answer::Decided(_, Ok(_))), "{answer:?}");
    answer
}

fn is_on_record(world: &mut World, id: &str) -> bool {
    let answer = commit(world, Draft { op: Op::LookUp, ..payment(id) });
    matches!(answer, Answer::Decided(_, Ok(Output::IdempotencyRecord(Some(_)))))
}

#[test]
fn a_payment_runs_once_its_procedure_is_back() {
    let (mut world, missing) = (running(), Refusal::NotCallable(NotCallable::Missing));
    assert_eq!(ask(&mut world, payment("order-1")), Answer::Refused(missing));
    commit(&mut world, deploy());
    assert_eq!(ask(&mut world, call("order-1", "typo", Vec::new())), Answer::Refused(missing));
    commit(&mut world, switch(2));
    assert_eq!(ask(&mut world, payment("order-1")), DISABLED);
    assert_eq!(ask(&mut world, call("order-1", "spin", Vec::new())), DISABLED);
    assert!(!is_on_record(&mut world, "order-1"));

    commit(&mut world, switch(3));
    let first = commit(&mut world, payment("order-1"));
    commit(&mut world, switch(4));
    assert_eq!(ask(&mut world, payment("order-1")), first);
    world.settle();
}

#[test]
fn a_call_that_was_saved_while_its_procedure_was_disabled_never_runs() {
    let (mut world, id) = (running(), format!("order{RANDOM}"));
    commit(&mut world, deploy());
    commit(&mut world, switch(2));
    let txn = world.seal(payment(&id));
    let sent = world.submit(VIA, &txn, Wait::Saved, SECOND);
    assert!(matches!(answer_to(&mut world, sent), Answer::Saved(_)));
    commit(&mut world, switch(3));
    let answer = ask(&mut world, payment(&id));
    let Answer::Decided(_, Err(abort)) = answer else { panic!("{answer:?}") };
    assert_eq!(abort.code, AbortCode::ProcedureDisabled);
}

/// The lane's leader stops at some moment, which may leave a payment's copies on both sides of the enabling.
#[test]
fn a_payment_that_is_refused_around_the_enabling_has_not_run() {
    let (mut refused, mut paid) = (0, 0);
    for delay_ms in 0..12 {
        let mut world = running();
        commit(&mut world, deploy());
        commit(&mut world, switch(2));
        let leads = |&node: &NodeId| world.sequencer_status(node).unwrap().lane_leader;
        let leader = TOPOLOGY.sequencers().find(leads).unwrap();
        let via = NodeId::Sequencer(LaneId(0), leader.zone().plus(1));
        let mut payments = Vec::new();
        for step in 0..24 {
            let id = format!("order-{step}");
            payments.push((send(&mut world, via, payment(&id)), id));
            if step == 8 {
                send(&mut world, via, switch(3));
            }
            if step == 4 + delay_ms {
                world.pause(leader, SECOND);
            }
            world.run_for(MS);
        }
        world.run_for(6 * SECOND);
        for (sent, id) in payments {
            let answer = answer_to(&mut world, sent);
            assert_eq!(is_on_record(&mut world, &id), answer != DISABLED, "{answer:?}");
            assert!(
                answer == DISABLED || matches!(answer, Answer::Decided(_, Ok(_))),
                "{answer:?}"
            );
            *(if answer == DISABLED { &mut refused } else { &mut paid }) += 1;
        }
    }
    assert!(refused > 0 && paid > 0, "{refused} were refused, and {paid} paid");
}

#[test]
fn a_repeat_gets_the_first_answer_whatever_keys_it_declares() {
    let mut world = running();
    commit(&mut world, deploy());
    let wider = vec![Access::write(WALLET), Access::read("{fees}")];
    let declarations = [Vec::new(), vec![Access::write(WALLET)], wider];
    for (number, declared) in declarations.iter().enumerate() {
        let id = format!("order-{number}");
        let first = commit(&mut world, call(&id, "spin", declared.clone()));
        for later in &declarations {
            assert_eq!(ask(&mut world, call(&id, "spin", later.clone())), first);
        }
        let other = call(&id, "claim", declared.clone());
        assert_eq!(ask(&mut world, other), Answer::Refused(Refusal::IdReused));
    }
}
