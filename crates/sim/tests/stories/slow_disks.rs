//! Every sequencer's disk is slow, or the zones are far apart. The waits are in simulated time.

use lockstep_model::{
    Event, Settings, Topology,
    txn::{Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{MS, Micros, SECOND, Scenario, Slowness, World};

const TOPOLOGY: Topology = Topology { lanes: 3, partitions: 3 };
const FOR_EVER: Micros = 1000 * SECOND;

fn serving(seed: u64) -> World {
    let mut scenario = Scenario::calm(seed, TOPOLOGY);
    (scenario.settings, scenario.max_drift_per_mille) = (Settings::default(), 1);
    let mut world = World::new(scenario);
    world.demand_serving();
    // The first elections must be forgotten.
    world.run_for(5 * SECOND);
    world
}

fn slow_all_disks(world: &mut World, sync_us: Micros) {
    for node in TOPOLOGY.sequencers() {
        world.slow_down(node, Slowness::Disk(sync_us), FOR_EVER);
    }
}

fn submit(world: &mut World, key: &str) -> SubmissionId {
    let mutations = vec![Mutation::Put(key.to_owned().into(), "1".into())];
    let op = Op::Update { checks: Vec::new(), mutations };
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    world.submit(world.epoch_leader().unwrap(), &txn, Wait::Outcome, 20 * SECOND)
}

fn count(world: &World, event: Event) -> u64 {
    world.tally().counters.get(event)
}

/// Kills the epoch leader. Returns how long it took to elect the next, and the most elections that a group had.
fn fail_over(world: &mut World) -> (Micros, u64) {
    let (victim, since) = (world.epoch_leader().unwrap(), world.now());
    let lanes = TOPOLOGY.all_lanes().filter(|&lane| world.lane_leader(lane) == Some(victim));
    let (lanes, before) = (lanes.count() as u64, count(world, Event::Elected));
    world.crash(victim, FOR_EVER);
    while world.epoch_leader().is_none() && world.now() - since < 60 * SECOND {
        world.run_for(MS);
    }
    let took_us = world.now() - since;
    world.run_for(SECOND + took_us);
    (took_us, (count(world, Event::Elected) - before).saturating_sub(lanes))
}

#[test]
fn with_syncs_of_50_ms_a_lost_leader_costs_one_election() {
    for seed in 1..=3 {
        let mut world = serving(seed);
        slow_all_disks(&mut world, 50 * MS);
        world.run_for(3 * SECOND);
        let (took_us, elections) = fail_over(&mut world);
        assert!(took_us < 500 * MS && elections == 1, "{elections} in {took_us} us");
    }
}

#[test]
fn with_zones_70_ms_apart_a_lost_leader_costs_one_election() {
    for seed in 1..=3 {
        let mut world = serving(seed);
        world.lengthen_links(35 * MS, FOR_EVER);
        world.run_for(20 * SECOND);
        let (took_us, elections) = fail_over(&mut world);
        assert!(took_us < 400 * MS && elections == 1, "{elections} in {took_us} us");
    }
}

#[test]
fn no_leader_gives_way_while_every_sync_takes_half_a_second_and_a_lost_one_is_replaced() {
    let mut world = serving(1);
    let resigned = count(&world, Event::Resigned);
    slow_all_disks(&mut world, 750 * MS);
    world.run_for(10 * SECOND);
    assert_eq!(count(&world, Event::Resigned), resigned);
    assert_eq!(fail_over(&mut world).1, 1);

    let request = submit(&mut world, "coins");
    world.run_for(20 * SECOND);
    let answer = world.answer(request);
    assert!(matches!(answer, Some(Answer::Decided(_, Ok(_)))), "{answer:?}");
}

/// One for its lane's entry, and two for its epoch.
#[test]
fn a_write_waits_for_three_syncs_and_not_for_those_of_other_writes() {
    const SYNC_US: Micros = 50 * MS;
    let mut world = serving(1);
    slow_all_disks(&mut world, SYNC_US);
    let (mut open, mut waits_us) = (Vec::new(), Vec::new());
    for number in 0..2000 {
        open.push((submit(&mut world, &format!("{{{number}}}/coins")), world.now()));
        world.run_for(MS);
        let answered = open.extract_if(.., |(request, _)| world.answer(*request).is_some());
        waits_us.extend(answered.map(|(_, sent)| world.now() - sent));
    }
    waits_us.sort_unstable();
    let median_us = waits_us[waits_us.len() / 2];
    assert!(median_us < 3 * SYNC_US + 15 * MS, "{median_us} us");
}
