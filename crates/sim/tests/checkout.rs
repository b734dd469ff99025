//! Checkout beside other traffic, hostile or honest: no trade is refused, and none waits long.
//!
//! The waits are in simulated time, so they do not depend on the machine that runs the test.

use lockstep_model::{
    AbortCode, Event, LaneId, NodeId, Tenant, Topology, Zone, limits,
    txn::{Access, Draft, Op},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{Costs, Kind, MS, Micros, SECOND, Scenario, Seen, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Twelve sequencers, and one partition for everyone to compete for.
const TOPOLOGY: Topology = Topology { lanes: 4, partitions: 1 };
const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const OTHER: Tenant = Tenant(2);
/// Throttle queues are served in order of tenant, so the game's number gives it no advantage.
const GAME: Tenant = Tenant(100);
/// A partition runs 20,000 transactions a second, so that a flood is cheap to simulate.
const SLOW: Costs = Costs { transaction_ns: 50_000, ..Costs::REALISTIC };

/// The background load comes with the root token, so every other token has a neighbour.
fn running(topology: Topology, costs: Costs) -> World {
    let mut scenario = Scenario { tenants: 1, costs, ..Scenario::calm(1, topology) };
    scenario.kinds[Kind::Deploy] = 0;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn send(world: &mut World, tenant: Tenant, via: NodeId, draft: Draft) -> SubmissionId {
    let txn = world.seal(draft);
    world.submit_as(tenant, via, &txn, Wait::Outcome, 10 * SECOND)
}

fn ask(world: &mut World, tenant: Tenant, draft: Draft) -> Answer {
    let submission_id = send(world, tenant, VIA, draft);
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    world.answer(submission_id).unwrap().clone()
}

fn call(procedure: &str, args: &[&str], accesses: Vec<Access>) -> Draft {
    let args = args.iter().map(|&argument| argument.into()).collect();
    let op = Op::Call { module: "shop".into(), procedure: procedure.into(), args, discover: false };
    Draft { id: None, accesses, op }
}

fn spin(key: &str, fuel: u64) -> Draft {
    call("spin", &[key, &fuel.to_string()], vec![Access::write(key)])
}

fn read(accesses: Vec<Access>) -> Draft {
    Draft { id: None, accesses, op: Op::Read }
}

/// So many keys make a request huge, whatever else it does.
fn wide_read() -> Draft {
    read((0..600).map(|number| Access::read(format!("{{wide}}{number}"))).collect())
}

/// Sends a trade every 2 ms, and calls `beside` every millisecond. Demands that all trades commit,
/// and gives the longest wait. A trade is a cheap call of `spin`.
fn checkout(world: &mut World, run_ms: u64, mut beside: impl FnMut(&mut World, u64)) -> Micros {
    let (mut open, mut worst_us) = (Vec::new(), 0);
    for millis in 0.. {
        if millis < run_ms {
            beside(world, millis);
            if millis % 2 == 0 {
                let trade = spin(&format!("{{player{millis}}}"), 1);
                open.push((send(world, GAME, VIA, trade), world.now()));
            }
        } else if open.is_empty() {
            break;
        }
        world.run_for(MS);
        open.retain(|&(submission_id, sent)| {
            let Some(answer) = world.answer(submission_id) else { return true };
            assert!(matches!(answer, Answer::Decided(_, Ok(_))), "at {millis} ms: {answer:?}");
            worst_us = worst_us.max(world.now() - sent);
            false
        });
    }
    println!("the longest wait was {} ms", worst_us / MS);
    worst_us
}

fn any_was_refused(world: &World, submission_ids: &[SubmissionId], refusal: Refusal) -> bool {
    submission_ids.iter().any(|&it| world.answer(it) == Some(&Answer::Refused(refusal)))
}

/// Each loop takes 16 ms. If the sequencers did not take turns, twelve would run back to back.
#[test]
fn endless_loops_through_every_sequencer_at_once_do_not_add_up() {
    let mut world = running(TOPOLOGY, Costs::REALISTIC);
    let volleys = |world: &mut World, millis| {
        for via in TOPOLOGY.sequencers().filter(|_| millis % 1000 == 0) {
            // Its keys make it huge from the start, so it is never run on credit.
            let mut endless = spin("{spin}", 2 * limits::FUEL);
            endless.accesses.extend((0..1100).map(|it| Access::read(format!("{{wide}}{it}"))));
            send(world, OTHER, via, endless);
        }
    };
    assert!(checkout(&mut world, 4000, volleys) < 100 * MS);
    assert!(world.tally().seen[Seen::OutOfFuel] >= 12);
}

/// The floods fill the windows that all tenants share, and checkout passes those within its floor.
/// The eight floors hold 60 ms of work, which a trade may find ahead of it. Floors are counts, so
/// the wait grows with the cost of a transaction.
#[test]
fn floods_from_many_tokens_do_not_shut_checkout_out() {
    let mut world = running(TOPOLOGY, Costs { transaction_ns: 15_000, ..Costs::REALISTIC });
    let floods = |world: &mut World, _| {
        for tenant in (2..10).cycle().take(96) {
            send(world, Tenant(tenant), VIA, read(vec![Access::read("{shelf}")]));
        }
    };
    assert!(checkout(&mut world, 1000, floods) < 100 * MS);
    assert!(world.tally().counters.get(Event::ThrottledBusyPartition) > 0);
}

#[test]
fn a_drop_beside_a_second_token_is_refused_for_its_key_and_checkout_is_not() {
    let (mut world, mut claims) = (running(TOPOLOGY, SLOW), Vec::new());
    let drop = |world: &mut World, _| {
        claims.extend((0..40).map(|_| send(world, GAME, VIA, spin("{stock}", 1))));
    };
    assert!(checkout(&mut world, 1000, drop) < 100 * MS);
    assert!(any_was_refused(&world, &claims, Refusal::HotKey));
}

/// The expensive calls share checkout's token, its connections and even its procedure.
#[test]
fn expensive_calls_are_refused_without_the_trades_that_they_travel_with() {
    let (mut world, mut calls) = (running(TOPOLOGY, Costs::REALISTIC), Vec::new());
    let expensive = |world: &mut World, millis| {
        let key = format!("{{whale{millis}}}");
        calls.extend((0..5).map(|_| send(world, GAME, VIA, spin(&key, 900_000))));
    };
    assert!(checkout(&mut world, 1500, expensive) < 100 * MS);
    assert!(any_was_refused(&world, &calls, Refusal::OverHeavyShare));
}

#[test]
fn reads_that_borrow_from_many_partitions_do_not_all_run_at_once() {
    const WIDE: Topology = Topology { lanes: 2, partitions: 4 };
    let mut world = running(WIDE, Costs::REALISTIC);
    let prefixes = Vec::from_iter(WIDE.all_partitions().map(|partition| {
        let mut tags = (0..).map(|number| format!("{{guild{number}}}"));
        let tag = tags.find(|tag| WIDE.partition_of(tag.as_bytes()) == partition).unwrap();
        let fill = call("fill", &[&tag, "20", "250000"], vec![Access::write(&*tag).as_prefix()]);
        assert!(matches!(ask(&mut world, Tenant::ROOT, fill), Answer::Decided(_, Ok(_))));
        Access::read(tag).as_prefix()
    }));
    let mut reads = Vec::new();
    let volley = |world: &mut World, millis| {
        let vias = WIDE.sequencers().filter(|_| millis == 200);
        reads.extend(vias.map(|via| send(world, OTHER, via, read(prefixes.clone()))));
        // Each read moves 15 MB to its host, and is given a turn of 96 ms for that.
        let have_run =
            reads.iter().filter(|&&it| matches!(world.answer(it), Some(Answer::Decided(..))));
        assert!(millis > 400 || have_run.count() <= 3);
    };
    assert!(checkout(&mut world, 2000, volley) < 100 * MS);
    assert!(reads.iter().any(|&it| matches!(
        world.answer(it),
        Some(Answer::Decided(_, Err(abort))) if abort.code == AbortCode::TooLarge
    )));
}

/// With twelve sequencers, a turn comes round every 192 ms.
#[test]
fn a_client_of_one_sequencer_does_not_wait_for_turns_that_nobody_wants() {
    let mut world = running(TOPOLOGY, Costs::REALISTIC);
    ask(&mut world, OTHER, wide_read());
    for _ in 0..20 {
        let sent = world.now();
        assert!(matches!(ask(&mut world, OTHER, wide_read()), Answer::Decided(_, Ok(_))));
        assert!(world.now() - sent < 100 * MS);
    }
}
