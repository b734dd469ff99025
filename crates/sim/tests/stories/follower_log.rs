//! A follower's log is no longer than its leader's, even if the follower is behind on the epochs.

use std::time::Duration;

use lockstep_model::{
    LaneId, NodeId, Settings, Topology, Zone,
    txn::{Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Wait};
use lockstep_sim::{MS, SECOND, Scenario, World};

const LEADER: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const FOLLOWER: NodeId = NodeId::Sequencer(LaneId(0), Zone(2));

fn put(world: &mut World, via: NodeId, number: u8) {
    let mutations = vec![Mutation::Put("row".into(), vec![number; 8000].into())];
    let op = Op::Update { checks: Vec::new(), mutations };
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    let sent = world.submit(via, &txn, Wait::Outcome, 5 * SECOND);
    world.demand("it is answered", |world| world.answer(sent).is_some());
    assert!(matches!(world.answer(sent), Some(Answer::Decided(_, Ok(_)))));
}

/// The simulator itself holds each log to its bound.
#[test]
fn a_follower_that_hears_of_no_epochs_still_trims_its_log() {
    for lanes in [1, 3] {
        let mut scenario = Scenario::calm(1, Topology { lanes, partitions: lanes });
        (scenario.settings, scenario.request_gap_us) = (Settings::default(), 3600 * SECOND);
        scenario.settings.memory.log_bytes = 2 << 20;
        scenario.settings.checkpoint_interval = Duration::from_secs(1);
        let mut world = World::new(scenario);
        world.demand_serving();
        world.run_for(SECOND);
        world.withhold_epochs(FOLLOWER, 3600 * SECOND);
        for number in 0..600 {
            put(&mut world, LEADER, number as u8);
            world.run_for(20 * MS);
        }
        world.heal();
        world.demand_serving();
        put(&mut world, FOLLOWER, 0);
    }
}
