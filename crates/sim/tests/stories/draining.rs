//! Loads of mostly deposits, with many outages, on replicas whose inbox holds only a few row sets.
//! Once the faults have ended, the backlog must drain although the load goes on.

use lockstep_sim::{Scenario, World};

/// The cluster and its shares are those of a seed that once failed.
fn drains(seed: u64, limit_divisor: u32) {
    for scenario in [Scenario::as_found(seed), Scenario::draw(seed)] {
        let scenario = scenario.with_many_deposits(limit_divisor);
        assert!(
            scenario.settings.memory.inbox_bytes < 400,
            "the seed no longer draws a tiny inbox"
        );
        for seed in seed..seed + 2 {
            World::play(Scenario { seed, ..scenario.clone() });
        }
    }
}

#[test]
fn a_backlog_of_deposits_drains_when_it_fills_the_task_queues() {
    drains(20552, 4096);
}

#[test]
fn a_backlog_of_deposits_drains_when_only_some_of_its_tags_are_throttled() {
    drains(20476, 256);
}
