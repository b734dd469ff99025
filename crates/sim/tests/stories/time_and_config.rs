//! The time that procedures see, and changes to the configuration, through particular faults.

use lockstep_model::{
    Blob, Genesis, NodeId, Output, PartitionId, Tenant, Topology, Zone,
    timer::{Entry, Timer},
    txn::{Access, Draft, Op, Txn},
};
use lockstep_sequencer::{Answer, Refusal, Wait};
use lockstep_sim::{MS, SECOND, Scenario, Seen, World};

const TOPOLOGY: Topology = Topology { lanes: 2, partitions: 2 };
const HOUR_MS: i64 = 3_600_000;

fn serving(scenario: Scenario) -> World {
    let mut world = World::new(scenario);
    world.demand_serving();
    world
}

fn epoch_leader(world: &World) -> NodeId {
    let leads = |node: &NodeId| world.sequencer_status(*node).is_some_and(|it| it.epoch_leader);
    TOPOLOGY.sequencers().find(leads).unwrap()
}

#[track_caller]
fn assert_true_time(world: &World) {
    let (logged, truth) = (world.logged_wall_ms(), world.true_wall_ms());
    assert!(logged.abs_diff(truth) < 300, "the log says {logged} at {truth}");
    assert!(!world.clocks_disagree());
}

/// With the module deployed, and no load.
fn quiet(seed: u64) -> World {
    let calm = Scenario::calm(seed, TOPOLOGY);
    let mut world = serving(Scenario { request_gap_us: 1000 * SECOND, ..calm });
    let op = Op::Deploy { name: "shop".into(), version: 1, code: "code".into() };
    let deploy = world.seal(Draft { id: None, accesses: Vec::new(), op });
    ask(&mut world, &deploy, Wait::Outcome);
    world
}

fn ask(world: &mut World, txn: &Txn, wait: Wait) -> Answer {
    let id = world.submit(TOPOLOGY.sequencers().next().unwrap(), txn, wait, 5 * SECOND);
    world.demand("it is answered", |world| world.answer(id).is_some());
    world.answer(id).unwrap().clone()
}

/// A call that reads the time, declares its keys, and sets a timer which deletes `alarm`.
fn arm(world: &mut World, id: Option<&str>, alarm: &str, delay_ms: u64) -> Txn {
    let timer = Timer::new(b"shop", b"ring", alarm.as_bytes()).unwrap();
    let entry = Entry { tenant: Tenant::TIMERS, at_ms: 0, timer: timer.clone() };
    let accesses = [timer.key(), entry.key(), alarm.into()].map(Access::write).into();
    let args = vec![alarm.into(), delay_ms.to_string().into()];
    let op = Op::Call { module: "shop".into(), procedure: "arm".into(), args, discover: false };
    world.seal(Draft { id: id.map(Blob::from), accesses, op })
}

fn is_armed(world: &mut World, alarm: &str) -> bool {
    let read = world.seal(Draft { id: None, accesses: vec![Access::read(alarm)], op: Op::Read });
    match ask(world, &read, Wait::Outcome) {
        Answer::Decided(_, Ok(Output::Rows(rows))) => !rows.is_empty(),
        other => panic!("{other:?}"),
    }
}

const DISAGREE: Answer = Answer::Refused(Refusal::ClocksDisagree);

#[test]
fn the_leaders_wrong_clock_is_outvoted_and_noted_and_never_followed_while_another_zone_is_down() {
    for (error_ms, side) in [(HOUR_MS, "ahead of"), (-HOUR_MS, "behind")] {
        let mut world = serving(Scenario::calm(1, TOPOLOGY));
        let leader = epoch_leader(&world);
        world.set_wall_clocks(leader.zone(), error_ms);
        world.run_for(2 * SECOND);
        assert_true_time(&world);
        let notes = world.sequencer_status(leader).unwrap().notes;
        assert!(notes.iter().any(|note| note.contains(side)), "{notes:?}");

        let lost = TOPOLOGY.nodes().filter(|node| node.zone() == leader.zone().plus(1));
        lost.for_each(|node| world.crash(node, 4 * SECOND));
        world.run_for(3 * SECOND);
        assert!(world.sequencer_status(leader).unwrap().clocks_disagree);
        world.settle();
    }
}

#[test]
fn while_the_clocks_disagree_timers_wait_and_timed_calls_are_refused_and_keep_their_ids() {
    let (mut world, [early, late, saved]) = (quiet(6), ["{a}!alarm/", "{b}!alarm/", "{c}!alarm/"]);
    let [early_call, late_call] = [early, late].map(|it| arm(&mut world, Some(it), it, 3000));
    let first = ask(&mut world, &early_call, Wait::Outcome);
    assert!(matches!(first, Answer::Decided(_, Ok(_))), "{first:?}");
    let saved_call = arm(&mut world, None, saved, 0);
    assert!(matches!(ask(&mut world, &saved_call, Wait::Saved), Answer::Saved(_)));

    world.set_wall_clocks(Zone(1), -HOUR_MS);
    TOPOLOGY.nodes().filter(|it| it.zone() == Zone(2)).for_each(|it| world.crash(it, 12 * SECOND));
    world.run_for(8 * SECOND);
    assert_eq!(ask(&mut world, &late_call, Wait::Outcome), DISAGREE);
    let saved_call = arm(&mut world, None, saved, 0);
    assert_eq!(ask(&mut world, &saved_call, Wait::Saved), DISAGREE);
    assert_eq!(ask(&mut world, &early_call, Wait::Outcome), first, "a repeat gets its outcome");
    assert!(is_armed(&mut world, early) && !is_armed(&mut world, late));
    world.set_time(TOPOLOGY.sequencers().next().unwrap());
    world.run_for(SECOND);
    assert!(world.clocks_disagree(), "the time was set to one clock of two");

    world.demand("the clocks agree", |world| !world.clocks_disagree());
    assert!(matches!(ask(&mut world, &late_call, Wait::Outcome), Answer::Decided(_, Ok(_))));
    world.demand("the timer has rung", |world| !is_armed(world, early));
    world.settle();
}

#[test]
fn readings_from_before_a_pause_of_all_sequencers_give_no_epoch_its_time() {
    for offset_ms in (0..100).step_by(10) {
        let mut world = serving(Scenario::calm(7, TOPOLOGY));
        world.run_for(SECOND + offset_ms * MS);
        let leader = epoch_leader(&world);
        // The others go on for a while, so their readings wait for it.
        world.pause(leader, 20 * SECOND);
        world.run_for(15 * MS);
        TOPOLOGY
            .sequencers()
            .filter(|&it| it != leader)
            .for_each(|it| world.pause(it, 20 * SECOND));
        world.run_for(19 * SECOND);
        let before_ms = world.logged_wall_ms();
        while world.logged_wall_ms() <= before_ms + 200 {
            assert!(world.now() < 40 * SECOND);
            world.run_for(MS);
        }
        assert_true_time(&world);
    }
}

#[test]
fn the_first_epoch_after_a_power_cut_has_the_true_time() {
    let mut world = serving(Scenario::calm(2, TOPOLOGY));
    world.set_wall_clocks(Zone(0), -HOUR_MS);
    TOPOLOGY.nodes().for_each(|node| world.crash(node, 10 * SECOND));
    let before_ms = world.true_wall_ms();
    world.run_for(9 * SECOND);
    while world.logged_wall_ms() <= before_ms + 100 {
        assert!(world.now() < 30 * SECOND);
        world.run_for(MS);
    }
    assert_true_time(&world);
    world.settle();
}

#[test]
fn time_stands_still_beside_clocks_that_were_all_set_back_even_across_a_restart() {
    let mut world = serving(Scenario::calm(3, TOPOLOGY));
    Zone::ALL.into_iter().for_each(|zone| world.set_wall_clocks(zone, -HOUR_MS));
    world.run_for(SECOND);
    TOPOLOGY.nodes().for_each(|node| world.crash(node, SECOND));
    world.run_for(2 * SECOND);
    world.demand_serving();
    let before_ms = world.logged_wall_ms();
    world.run_for(10 * SECOND);
    assert_eq!((world.logged_wall_ms(), world.clocks_disagree()), (before_ms, true));
    Zone::ALL.into_iter().for_each(|zone| world.set_wall_clocks(zone, 0));
    world.settle();
}

#[test]
fn time_ignores_a_step_forward_of_all_clocks_even_if_the_leader_restarts_meanwhile() {
    let mut world = serving(Scenario::calm(8, TOPOLOGY));
    Zone::ALL.into_iter().for_each(|zone| world.set_wall_clocks(zone, 9000 * HOUR_MS));
    world.run_for(3 * SECOND);
    world.crash(epoch_leader(&world), SECOND);
    world.run_for(5 * SECOND);
    assert!(world.clocks_disagree());
    Zone::ALL.into_iter().for_each(|zone| world.set_wall_clocks(zone, 0));
    world.run_for(SECOND);
    assert_true_time(&world);
    world.settle();
}

/// In the end every machine goes by its uptime, so the time is only as true as that.
#[test]
fn time_ignores_clocks_that_are_ahead_when_their_machines_reboot_one_by_one() {
    let mut world = serving(Scenario { max_drift_per_mille: 1, ..Scenario::calm(9, TOPOLOGY) });
    for zone in Zone::ALL {
        world.set_wall_clocks(zone, 9000 * HOUR_MS);
        TOPOLOGY.nodes().filter(|it| it.zone() == zone).for_each(|it| world.crash(it, SECOND));
        world.run_for(5 * SECOND);
        world.demand_serving();
    }
    Zone::ALL.into_iter().for_each(|zone| world.set_wall_clocks(zone, 0));
    world.settle();
}

#[test]
fn a_time_that_ran_ahead_is_given_to_no_call_once_the_clocks_are_right_and_can_be_set_back() {
    let (mut world, alarm) = (quiet(9), "{a}!alarm/");
    world.boot_with_clocks_ahead(24 * HOUR_MS as u64);
    world.run_for(2 * SECOND);
    world.demand_serving();
    Zone::ALL.into_iter().for_each(|zone| world.set_wall_clocks(zone, 0));
    world.run_for(SECOND);
    let call = arm(&mut world, Some(alarm), alarm, 3000);
    assert_eq!(ask(&mut world, &call, Wait::Outcome), DISAGREE);

    world.set_time(TOPOLOGY.sequencers().last().unwrap());
    world.run_for(SECOND);
    assert_true_time(&world);
    assert!(matches!(ask(&mut world, &call, Wait::Outcome), Answer::Decided(_, Ok(_))));
    world.run_for(2 * SECOND);
    assert!(is_armed(&mut world, alarm));
    world.demand("the timer has rung", |world| !is_armed(world, alarm));
    world.settle();
}

#[test]
fn a_history_never_sees_a_time_before_its_genesis() {
    let mut scenario = Scenario::calm(4, TOPOLOGY);
    let wall_ms = World::new(scenario.clone()).true_wall_ms() + 5000;
    scenario.settings.genesis = Genesis { wall_ms, ..scenario.settings.genesis };
    let mut world = serving(scenario);
    assert_eq!(world.logged_wall_ms(), wall_ms);
    world.run_for(6 * SECOND);
    assert_true_time(&world);
}

#[test]
fn of_two_changes_to_one_version_exactly_one_is_made() {
    let mut world = serving(Scenario::calm(5, TOPOLOGY));
    TOPOLOGY.sequencers().take(2).for_each(|via| world.set_recording(via, true));
    world.run_for(SECOND);
    assert_eq!((world.config().version, world.config().recording), (1, true));
    let seen = world.tally().seen;
    assert_eq!([seen[Seen::ConfigChanged], seen[Seen::ConfigRefused]], [1, 1]);
}

/// The simulator compares each node's configuration with the log's as it goes.
#[test]
fn a_change_reaches_a_partition_that_was_down_and_outlasts_trimming_and_a_power_cut() {
    let mut world = serving(Scenario::calm(6, TOPOLOGY));
    for zone in Zone::ALL {
        world.crash(NodeId::Replica(PartitionId(1), zone), 20 * SECOND);
    }
    let leader = epoch_leader(&world);
    world.set_recording(leader, true);
    world.demand("it is made", |world| world.config().recording);
    let changed_by = world.head();
    world.demand("it is trimmed", |world| {
        let is_trimmed = |node| world.sequencer_status(node).unwrap().truncation_point > changed_by;
        TOPOLOGY.sequencers().all(is_trimmed)
    });
    TOPOLOGY.sequencers().for_each(|node| world.crash(node, SECOND));
    world.settle();

    world.set_recording(leader, false);
    world.demand("the next is made", |world| world.config().version == 2);
    world.settle();
}

#[test]
fn leased_recording_lasts_until_the_latest_end_even_if_the_leader_fails() {
    let mut world = serving(Scenario::calm(7, TOPOLOGY));
    let leader = epoch_leader(&world);
    let lease = |world: &mut World, via, millis| {
        let version = world.config().version;
        world.lease_recording(via, lockstep_model::LogTime { millis });
        world.demand("it is made", |world| world.config().version > version);
        world.run_for(SECOND);
    };
    lease(&mut world, leader, 30_000);
    lease(&mut world, leader, 1);
    world.crash(leader, SECOND);
    world.run_for(5 * SECOND);
    assert!(world.config().recording);
    world.run_for(30 * SECOND);
    assert_eq!((world.config().recording, world.config().recording_until), (false, None));

    world.set_recording(leader, true);
    world.run_for(SECOND);
    lease(&mut world, leader, 1);
    assert!(world.config().recording);
}
