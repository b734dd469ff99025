//! Requests that arrive together are admitted as one, and each still gets its own answer.

use lockstep_model::{
    Event, LaneId, NodeId, PartitionId, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{Kind, MS, Micros, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 2, partitions: 2 };
const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));

fn running() -> World {
    let mut scenario = Scenario::calm(1, TOPOLOGY);
    scenario.kinds[Kind::Deploy] = 0;
    let mut world = World::new(scenario);
    world.reserve(VIA, 100 * SECOND);
    world.demand_serving();
    world.demand_module();
    world.run_for(SECOND);
    world
}

fn send(world: &mut World, accesses: Vec<Access>, op: Op, timeout_us: Micros) -> SubmissionId {
    let txn = world.seal(Draft { id: None, accesses, op });
    world.submit(VIA, &txn, Wait::Outcome, timeout_us)
}

fn add(world: &mut World, wallets: &[(u16, usize)], timeout_us: Micros) -> SubmissionId {
    let key = |&(home, number): &_| world.tag_on(PartitionId(home), &format!("wallet{number}-"));
    let mutations = wallets.iter().map(|it| Mutation::Add(key(it).into(), 1)).collect();
    send(world, Vec::new(), Op::Update { checks: Vec::new(), mutations }, timeout_us)
}

fn has_committed(world: &World, sent: SubmissionId) -> bool {
    matches!(world.answer(sent), Some(Answer::Decided(_, Ok(_))))
}

#[test]
fn a_burst_that_must_wait_at_gates_stays_in_convoys() {
    let mut world = running();
    let before = world.tally().counters;
    let trade = |number: usize| {
        add(&mut world, &[(0, 2 * number), (number as u16 % 2, 2 * number + 1)], 5 * SECOND)
    };
    let sent = Vec::from_iter((0..9000).map(trade));
    let waiting = (0..100).map(|_| {
        world.run_for(MS);
        world.sequencer_status(VIA).unwrap().throttled
    });
    assert!(waiting.max() > Some(1000));
    world.run_for(SECOND);
    assert!(sent.iter().all(|&it| has_committed(&world, it)));
    let count = |event| world.tally().counters.get(event) - before.get(event);
    assert!(count(Event::InConvoy) > 8900);
    assert_eq!([Event::LeftUnsentConvoy, Event::LeftSentConvoy].map(count), [0, 0]);
}

#[test]
fn a_flood_is_refused_only_from_when_it_was_found() {
    let mut world = running();
    let sent =
        Vec::from_iter((0..30_000).map(|number| add(&mut world, &[(0, number)], 5 * SECOND)));
    let is_full = |world: &mut World| world.tally().counters.get(Event::PartitionGateFull) > 0;
    world.demand("the line is full", is_full);
    let late = add(&mut world, &[(0, 30_000)], 5 * SECOND);
    world.run_for(3 * SECOND);
    assert!(sent.iter().all(|&it| has_committed(&world, it)));
    assert!(matches!(world.answer(late), Some(Answer::Refused(Refusal::OverShare { .. }))));
}

#[test]
fn a_rider_that_passes_its_allowance_runs_again_alone() {
    let mut world = running();
    let sent = [100, 100, 2_000_000, 100].map(|fuel| {
        let args = vec!["{spin}".into(), fuel.to_string().into()];
        let op =
            Op::Call { module: "shop".into(), procedure: "spin".into(), args, discover: false };
        send(&mut world, vec![Access::write("{spin}")], op, 5 * SECOND)
    });
    world.run_for(SECOND);
    assert!(sent.iter().all(|&it| has_committed(&world, it)));
    let counters = world.sequencer_status(VIA).unwrap().counters;
    assert_eq!([Event::InConvoy, Event::LeftSentConvoy].map(|it| counters.get(it)), [4, 1]);
}

#[test]
fn each_rider_has_its_own_timeout_and_is_refused_only_if_it_was_not_sent() {
    let mut world = running();
    // The keepers of partition 1's gate fall silent, so only the overdraft gets through.
    for zone in Zone::ALL {
        world.pause(NodeId::Sequencer(LaneId(1), zone), 100 * MS);
    }
    let pair = |number| [40 * MS, 5 * SECOND].map(|it| add(&mut world, &[(1, number)], it));
    let sent = Vec::from_iter((0..2000).map(pair));
    world.run_for(70 * MS);
    let hasty = |place: usize| world.answer(sent[place][0]);
    assert_eq!(hasty(0), Some(&Answer::Unknown));
    assert!(matches!(hasty(1999), Some(Answer::Refused(_))), "{:?}", hasty(1999));
    assert!(world.tally().counters.get(Event::LeftUnsentConvoy) > 1000);
    // The audit fails if a request that was refused takes effect.
    world.run_for(3 * SECOND);
    assert!(sent.iter().all(|&[_, patient]| has_committed(&world, patient)));
}

#[test]
fn a_rider_whose_key_is_stuck_is_refused_without_the_others() {
    let mut world = running();
    for zone in Zone::ALL {
        world.pause(NodeId::Replica(PartitionId(1), zone), 20 * SECOND);
    }
    add(&mut world, &[(1, 0), (0, 2)], SECOND);
    world.run_for(3 * SECOND);
    let sent = [0, 1, 2, 3].map(|number| add(&mut world, &[(0, number)], 5 * SECOND));
    world.run_for(2 * SECOND);
    assert_eq!(sent.map(|it| has_committed(&world, it)), [true, true, false, true]);
    assert!(matches!(
        world.answer(sent[2]),
        Some(Answer::Refused(Refusal::PartitionUnavailable(_)))
    ));
}
