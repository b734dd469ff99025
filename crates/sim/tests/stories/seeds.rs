//! Some hundreds of seeds. They must all pass, and between them reach every rare path.

use std::{num::NonZero, thread, time::Duration};

use lockstep_sim::{Incident, Kind, Scenario, Seen, World, sweep};

use crate::cases::play_each;

/// A donor notices any damage but a row that has rotted along with its witness, and few seeds have
/// such a row during a transfer. So `a_replica_rejects_the_state_of_a_donor…`, in `faults.rs`,
/// demands this path, and what must follow from it.
const BY_A_STORY: &str = "transfer_differed";

/// Few scenarios have what it takes to reach `too_large`, `rot_repaired`, `throttled_busy_catalog`, `note_returned`,
/// `trailed` or `proxy_loans_taken`. So later seeds that do are played as well. A tenth to a half of them reach their path.
const RARE_SCENARIOS: [fn(&Scenario) -> bool; 6] = [
    |it| it.kinds[Kind::Bulk] > 0 && it.request_gap_us < 10_000,
    |it| it.kinds[Kind::BlindWrite] > 3 && expected(it, Incident::SilentRot) > 1.5,
    |it| {
        it.kinds[Kind::Deploy] > 1
            && it.settings.limit_divisor == 4096
            && it.request_gap_us < 6000
            && it.tenants < 2
    },
    |it| it.drains_beside_dead_peer && it.incident_gap_us > 500_000,
    |it| it.sends_to_leaders && it.incident_gap_us > 500_000,
    |it| {
        5 * it.kinds[Kind::Claim] > it.kinds.values().sum()
            && it.request_gap_us < 10_000
            && it.topology.partitions > 2
            && it.link_us > 2000
            && expected(it, Incident::PartitionDown) + expected(it, Incident::GroupPaused) > 1.0
    },
];

/// About how often a scenario has this incident.
fn expected(scenario: &Scenario, incident: Incident) -> f64 {
    let share =
        scenario.incidents[incident] as f64 / scenario.incidents.values().sum::<u64>() as f64;
    share * scenario.storm_us as f64 / scenario.incident_gap_us as f64
}

fn rare_seeds(is_rare: fn(&Scenario) -> bool) -> impl Iterator<Item = u64> {
    let small = (400..).map(Scenario::draw).filter(|it| it.topology.lanes == 1 && !it.owes_service);
    small.filter(is_rare).take(20).map(|it| it.seed)
}

#[test]
fn hundreds_of_seeds_pass_and_reach_every_rare_path() {
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(8);
    let mut sweep = sweep(0..400, threads, 1, |_| {});
    if let Some(failure) = sweep.failures.first() {
        panic!("{failure}");
    }
    assert_eq!((sweep.passed, sweep.replayed), (400, 20));
    let rare = RARE_SCENARIOS.into_iter().flat_map(rare_seeds);
    for tally in play_each(rare, |seed| World::play(Scenario::draw(seed)).0) {
        sweep.tally.merge(&tally);
    }

    let counts = sweep.tally.sections().into_iter().flat_map(|(_, counts)| counts);
    let owed = counts.filter(|(name, _)| *name != BY_A_STORY);
    let missed: Vec<_> = owed.filter(|&(_, count)| count == 0).collect();
    assert_eq!(missed, [], "\n{}", sweep.tally);
}

/// Other timers stand for another protocol: every node sends other messages, at other times.
#[test]
fn a_seed_has_the_same_faults_and_requests_whatever_the_nodes_send() {
    let storm = |scenario: Scenario| {
        let storm_us = scenario.storm_us;
        let mut world = World::new(scenario);
        world.run_for(storm_us);
        (world.script(), world.tally().seen[Seen::MessageSent])
    };
    let mut scripts = Vec::new();
    for seed in 0..8 {
        let mut changed = Scenario::draw(seed);
        changed.settings.epoch_interval += Duration::from_millis(3);
        changed.settings.checkpoint_interval *= 2;
        let ((script, messages), other) = (storm(Scenario::draw(seed)), storm(changed));
        assert_ne!(messages, other.1, "the nodes of seed {seed} have sent as much as before");
        assert_eq!(script, other.0, "seed {seed} has been drawn again");
        assert!(!scripts.contains(&script), "seed {seed} repeats an earlier one");
        scripts.push(script);
    }
}
