//! A caller hopes to pay only for the rolls that win: by cutting its own calls off, or by trying them on a copy.

use lockstep_model::{
    LaneId, NodeId, Output, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{Kind, MS, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 1, partitions: 2 };
const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const WALLET: &str = "{eve}/coins";
const CALLS: u64 = 60;

/// What a losing roll needs beyond a winning one: keys that are found one at a time, and fuel.
#[derive(Clone, Copy, Debug)]
struct Loser {
    steps: u64,
    fuel: u64,
}

/// The background load has deployed the module, and no call has rolled.
fn running() -> World {
    running_after(0)
}

fn running_after(relocations: u32) -> World {
    let mut scenario = Scenario::calm(1, TOPOLOGY);
    scenario.settings.relocations = relocations;
    scenario.kinds = enum_map::EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
    let mut world = World::new(scenario);
    world.demand_serving();
    let trail = (0..8).map(|step| Mutation::Put(format!("{{t0}}/trail/{step}").into(), "1".into()));
    let op = Op::Update { checks: Vec::new(), mutations: trail.collect() };
    send(&mut world, Draft { id: None, accesses: Vec::new(), op });
    world.run_for(SECOND);
    world
}

fn send(world: &mut World, draft: Draft) -> SubmissionId {
    let txn = world.seal(draft);
    world.submit(VIA, &txn, Wait::Outcome, 5 * SECOND)
}

fn draw(id: String, wallet: &str, Loser { steps, fuel }: Loser) -> Draft {
    let args = [wallet.to_string(), steps.to_string(), fuel.to_string()].map(Into::into).into();
    let op = Op::Call { module: "shop".into(), procedure: "draw".into(), args, discover: false };
    Draft { id: Some(id.into()), accesses: vec![Access::write(WALLET)], op }
}

/// Sends a burst of calls, and after the delay takes their ids with calls that abort before they roll. Gives how many
/// of the calls that were paid for won, and how many lost.
fn race(world: &mut World, loser: Loser, delay_ms: u64) -> (u64, u64) {
    let start = world.now();
    let id = |number| format!("{{eve}}{start}/{number}");
    let sent = Vec::from_iter((0..CALLS).map(|it| send(world, draw(id(it), WALLET, loser))));
    world.run_for(delay_ms * MS);
    (0..CALLS).for_each(|it| _ = send(world, draw(id(it), "{eve}/undeclared", loser)));
    world.demand("all are answered", |world| sent.iter().all(|&it| world.answer(it).is_some()));
    let paid = |ending: &[u8]| {
        let answers = sent.iter().map(|&it| world.answer(it).unwrap());
        let has_ending = |it: &&Answer| matches!(it, Answer::Decided(_, Ok(Output::Value(result))) if result.ends_with(ending));
        answers.filter(has_ending).count() as u64
    };
    (paid(b":1"), paid(b":0"))
}

/// Tries ever longer delays, from one that cuts off all calls to one that cuts off none.
fn assert_no_delay_gains(loser: Loser) {
    for delay_ms in (0..1000).step_by(4) {
        let (won, lost) = race(&mut running(), loser, delay_ms);
        assert!(won <= lost + 4, "{loser:?}, cut off at {delay_ms} ms: {won} won and {lost} lost");
        if won + lost == CALLS {
            return assert!(delay_ms > 0, "no call was ever cut off");
        }
    }
    panic!("{loser:?}: some calls never commit");
}

#[test]
fn a_sequencers_first_burst_gains_nothing_from_losers_that_need_more_keys() {
    for steps in [1, 2, 5] {
        assert_no_delay_gains(Loser { steps, fuel: 0 });
    }
}

#[test]
fn a_sequencers_first_burst_gains_nothing_from_losers_that_need_a_larger_allowance() {
    assert_no_delay_gains(Loser { steps: 0, fuel: 100_000 });
}

#[test]
#[should_panic(expected = "won and 0 lost")]
fn known_issue_v27_a_burst_gains_from_losers_that_need_far_more_fuel() {
    assert_no_delay_gains(Loser { steps: 0, fuel: 1_000_000 });
}

/// Whether each of the same calls wins, in a cluster that has moved so often.
fn wins(relocations: u32, restarts: bool) -> Vec<bool> {
    let mut world = running_after(relocations);
    if restarts {
        TOPOLOGY.nodes().for_each(|node| world.crash(node, SECOND));
        world.run_for(2 * SECOND);
        world.demand_serving();
    }
    let call = |number| draw(format!("{{eve}}{number}"), WALLET, Loser { steps: 2, fuel: 0 });
    let sent = Vec::from_iter((0..CALLS).map(|it| send(&mut world, call(it))));
    world.demand("all are answered", |world| sent.iter().all(|&it| world.answer(it).is_some()));
    let has_won = |&sent: &SubmissionId| match world.answer(sent) {
        Some(Answer::Decided(_, Ok(Output::Value(result)))) => result.ends_with(b":1"),
        other => panic!("{other:?}"),
    };
    let wins = sent.iter().map(has_won).collect();
    world.settle();
    wins
}

#[test]
fn a_cluster_rolls_anew_after_a_move_and_not_after_a_restart() {
    let [original, copy] = [0, 1].map(|relocations| wins(relocations, false));
    assert_ne!(original, copy);
    assert_eq!([wins(0, true), wins(1, true)], [original, copy]);
}
