//! The scenarios of seeds that once failed.
//!
//! These tests keep the cluster, limits and load, and draw the faults again. Each cause that is still open has an
//! expected failure that shows it every time.

use std::panic;

use lockstep_model::{
    Event, NodeId, PartitionId, Topology, Zone,
    txn::{Access, Draft, Op},
};
use lockstep_sequencer::{Answer, Wait};
use lockstep_sim::{Backup, Kind, MS, SECOND, Scenario, World};

use crate::cases::play_each;

/// Plays a scenario in which some draws meet a known issue, whose failure has these words.
fn play_excusing(known_failure: &str, scenario: Scenario) {
    if let Err(panic) = panic::catch_unwind(|| World::play(scenario))
        && !panic.downcast_ref::<String>().is_some_and(|it| it.contains(known_failure))
    {
        panic::resume_unwind(panic);
    }
}

#[test]
fn large_loans_stay_within_the_sent_logs_bound() {
    let redrawn = |seed| Scenario { seed, tenants: 3, ..Scenario::as_found(2994) };
    let found = [501_714, 504_249, 703_013].map(Scenario::as_found);
    for scenario in [1_000_018, 1_000_097].map(redrawn).into_iter().chain(found) {
        World::play(scenario);
    }
}

/// The load keeps sent logs of 4 KB over their quotas, and nearly always some partition is throttled.
#[test]
fn deposits_that_fill_tiny_sent_logs_do_no_worse_than_starve_a_request() {
    let scenario = Scenario::as_found(21186).with_many_deposits(256);
    play_excusing("in vain until fresh requests commit", scenario);
}

/// How many of forty reads of one partition commit beside that load, with no faults, and how many of forty reads of all four.
fn narrow_and_wide_commits(seed: u64) -> [usize; 2] {
    let loaded = Scenario::as_found(21186).with_many_deposits(256);
    let scenario = Scenario { seed, incidents: Default::default(), ..loaded };
    let sequencers = Vec::from_iter(scenario.topology.sequencers());
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(4 * SECOND);
    let mut sent = [Vec::new(), Vec::new()];
    for (partition, &via) in (0..4).cycle().zip(sequencers.iter().cycle()).take(40) {
        for (sent, partitions) in sent.iter_mut().zip([partition..partition + 1, 0..4]) {
            let read = |it| Access::read(world.tag_on(PartitionId(it), "idle"));
            let accesses = partitions.map(read).collect();
            let txn = world.seal(Draft { id: None, accesses, op: Op::Read });
            sent.push(world.submit(via, &txn, Wait::Outcome, 2 * SECOND));
        }
        world.run_for(100 * MS);
    }
    world.run_for(2 * SECOND);
    let has_committed = |&id: &_| matches!(world.answer(id), Some(Answer::Decided(_, Ok(_))));
    sent.map(|ids| ids.into_iter().filter(has_committed).count())
}

/// This shows the cause every time: a wide read must find all its partitions unthrottled at once.
#[test]
#[should_panic = "wide reads are starved"]
fn known_issue_h95_throttling_refuses_wide_reads_about_as_often_as_narrow_ones() {
    let commits = [1, 2, 3, 4].map(narrow_and_wide_commits);
    let [narrow, wide] = [0, 1].map(|kind| commits.iter().map(|it| it[kind]).sum::<usize>());
    assert!(20 * wide >= 19 * narrow, "wide reads are starved: {commits:?}");
}

/// That seed's transfers move 93 bytes in a round trip. Here all of its load falls on one partition.
fn fetching_in_tiny_chunks(is_healed: bool, load_factor: u64) -> World {
    let (topology, incidents) = (Topology { lanes: 1, partitions: 1 }, Default::default());
    let mut scenario = Scenario { topology, incidents, ..Scenario::as_found(701_371) };
    // A healed world has a quarter of the load.
    scenario.request_gap_us /= load_factor * if is_healed { 4 } else { 1 };
    let mut world = World::new(scenario);
    if is_healed {
        world.heal();
    }
    world.demand_serving();
    world.run_for(5 * SECOND);
    world.restore(NodeId::Replica(PartitionId(0), Zone(1)), Backup::default(), 2 * SECOND);
    world
}

#[test]
fn a_fetch_in_tiny_chunks_ends_under_the_load() {
    let mut world = fetching_in_tiny_chunks(false, 1);
    let finished = |world: &World| world.tally().counters.get(Event::TransferFinished);
    let before = finished(&world);
    world.demand("the fetch has ended", |world| finished(world) > before);
}

/// Its siblings can hardly execute the load either. At half of this, it catches up in about one draw of five.
#[test]
#[should_panic = "in vain until the emptied replica has caught up"]
fn known_issue_h70_a_replica_that_has_fetched_state_catches_up_under_an_overload() {
    let mut world = fetching_in_tiny_chunks(false, 2);
    // This load holds up its siblings too, so it need only be level with one of them.
    world.demand("the emptied replica has caught up", |world| {
        let status = |zone| world.replica_status(NodeId::Replica(PartitionId(0), zone));
        let [one, emptied, other] = Zone::ALL.map(|zone| status(zone).map(|it| it.complete));
        emptied >= one.min(other)
    });
}

#[test]
fn a_fetch_in_tiny_chunks_ends_once_the_load_rests() {
    fetching_in_tiny_chunks(true, 1).settle();
}

/// Plays a seed's scenario with a draw of faults that once failed: as it was found, and with all that the seed draws.
fn redraw(seed: u64, draw: u64) {
    for scenario in [Scenario::as_found(seed), Scenario::draw(seed)] {
        World::play(Scenario { seed: 1_000_000 + draw, ..scenario });
    }
}

/// About one draw in seven once failed.
#[test]
fn a_tokens_large_writes_do_not_starve_its_small_ones() {
    play_each(0..40, |draw| redraw(3333, draw));
}

/// A new row of a large tag takes two loads, and this cache of 2 KB is always full. About one draw in five once hung.
#[test]
fn a_moves_target_applies_a_page_though_its_cache_is_full() {
    World::play(Scenario::draw(120_002_900));
    play_each((50..74).step_by(2), |draw| {
        let mut scenario = Scenario { seed: 1_000_000 + draw, ..Scenario::draw(120_002_900) };
        (scenario.kinds[Kind::Bulk], scenario.kinds[Kind::Alarm]) = (6, 20);
        World::play(scenario);
    });
}

#[test]
fn snapshots_in_pages_of_one_record_are_copied_under_the_load() {
    World::play(Scenario::draw(130_001_786));
}

#[test]
fn a_wide_read_commits_on_an_idle_cluster() {
    redraw(2342, 13);
}

#[test]
fn idempotency_records_stay_within_their_share() {
    redraw(1416, 14);
}

#[test]
fn a_lanes_log_stays_within_its_bound() {
    redraw(7206, 19);
}

#[test]
fn large_row_sets_arrive_while_a_minority_is_faulty_in_several_zones() {
    redraw(218, 13);
}
