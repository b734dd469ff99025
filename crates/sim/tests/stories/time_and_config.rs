//! The time that procedures see, and changes to the configuration, through particular faults.

use lockstep_model::{Genesis, NodeId, PartitionId, Topology, Zone};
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
}

#[test]
fn the_leaders_wrong_clock_is_ignored_and_noted_even_while_another_zone_is_down() {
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
        assert_true_time(&world);
        world.settle();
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
fn time_goes_on_slowly_beside_clocks_that_were_all_set_back_even_across_a_restart() {
    let mut world = serving(Scenario::calm(3, TOPOLOGY));
    Zone::ALL.into_iter().for_each(|zone| world.set_wall_clocks(zone, -HOUR_MS));
    world.run_for(SECOND);
    TOPOLOGY.nodes().for_each(|node| world.crash(node, SECOND));
    world.run_for(2 * SECOND);
    world.demand_serving();
    let before_ms = world.logged_wall_ms();
    world.run_for(10 * SECOND);
    let gained_ms = world.logged_wall_ms() - before_ms;
    assert!(gained_ms.abs_diff(9000) < 500, "it gained {gained_ms} ms");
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
    assert_true_time(&world);
    Zone::ALL.into_iter().for_each(|zone| world.set_wall_clocks(zone, 0));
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
#[should_panic(expected = "follows a wrong clock")]
fn known_issue_r16_time_follows_clocks_that_are_all_ahead_when_their_machines_boot() {
    let mut world = serving(Scenario::calm(9, TOPOLOGY));
    Zone::ALL.into_iter().for_each(|zone| world.set_wall_clocks(zone, 9000 * HOUR_MS));
    TOPOLOGY.nodes().for_each(|node| world.crash(node, SECOND));
    world.run_for(10 * SECOND);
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
