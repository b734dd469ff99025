//! Each story slows one part of a cluster, and finds the delay in the stage that the part belongs
//! to. The world itself checks that the stages of every sampled request add up to its wait.

use std::time::Duration;

use lockstep_model::{
    LaneId, NodeId, PartitionId, Topology, Zone,
    stages::{SAMPLE_ONE_IN, Stage, StageTimes},
    txn::{Draft, Mutation, Op},
};
use lockstep_sequencer::Wait;
use lockstep_sim::{MS, Micros, SECOND, Scenario, World};

/// Lane 0 feeds partition 0, and lane 1 partition 1.
const TOPOLOGY: Topology = Topology { lanes: 2, partitions: 2 };
const FOR_GOOD: Micros = 1000 * SECOND;
const REQUESTS: u64 = 10 * SAMPLE_ONE_IN;

/// A cluster with no load but the story's, and leaders that outlast a slow disk.
fn quiet() -> World {
    let mut scenario = Scenario { request_gap_us: FOR_GOOD, ..Scenario::calm(1, TOPOLOGY) };
    scenario.settings.election_timeout = Duration::from_secs(2);
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn lane(lane: u16) -> [NodeId; 3] {
    Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(lane), zone))
}

fn partition(partition: u16) -> [NodeId; 3] {
    Zone::ALL.map(|zone| NodeId::Replica(PartitionId(partition), zone))
}

fn slow_links(world: &mut World, from: [NodeId; 3], to: [NodeId; 3]) {
    for (from, to) in from.into_iter().flat_map(|from| to.map(|to| (from, to))) {
        world.slow_link(from, to, FOR_GOOD);
    }
}

/// Sends requests one after another through lane 0. Each adds to a new key on each of
/// `partitions`. Returns the mean times of those that were sampled.
fn mean_times(world: &mut World, partitions: &[u16]) -> StageTimes {
    world.take_stage_times();
    for request in 0..REQUESTS {
        let add = |&partition: &u16| {
            let mut keys = (0..).map(|number| format!("{request}-{number}"));
            let key = keys.find(|key| TOPOLOGY.partition_of(key.as_bytes()).0 == partition);
            Mutation::Add(key.unwrap().into(), 1)
        };
        let op = Op::Update { checks: Vec::new(), mutations: partitions.iter().map(add).collect() };
        let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
        let submission_id = world.submit(lane(0)[0], &txn, Wait::Outcome, 5 * SECOND);
        world.demand("it is answered", |world| world.answer(submission_id).is_some());
    }
    let (sampled, mut mean) = (world.take_stage_times(), StageTimes::default());
    assert!((3..=20).contains(&sampled.len()), "{} of {REQUESTS} were sampled", sampled.len());
    sampled.iter().for_each(|times| mean.add(times));
    Stage::all().for_each(|stage| mean[stage] /= sampled.len() as u32);
    mean
}

/// The stages that take over 8 ms. On a healthy cluster none does.
fn slow_stages(times: StageTimes) -> Vec<Stage> {
    println!("{times:?}");
    Stage::all().filter(|&stage| times[stage] > Duration::from_micros(8 * MS)).collect()
}

#[test]
fn a_healthy_cluster_has_no_slow_stage_and_only_a_cross_partition_request_waits_for_a_loan() {
    let local = mean_times(&mut quiet(), &[0]);
    assert_eq!(slow_stages(local), []);
    let used = Stage::all().filter(|&stage| !local[stage].is_zero());
    let used: Vec<_> = used.filter(|&stage| stage != Stage::Admission).collect();
    assert_eq!(
        used,
        [Stage::LaneCommit, Stage::Epoch, Stage::Slice, Stage::Execution, Stage::Answer]
    );

    let crossing = mean_times(&mut quiet(), &[0, 1]);
    assert_eq!(slow_stages(crossing), []);
    assert!(!crossing[Stage::Loan].is_zero());
}

#[test]
fn slow_log_disks_show_in_the_lane_commit_and_the_epoch() {
    let mut world = quiet();
    TOPOLOGY.sequencers().for_each(|node| world.slow_disk(node, FOR_GOOD));
    let mut slow = slow_stages(mean_times(&mut world, &[0]));
    // A batch that seems lost is sent again, and the first attempt then counts as admission.
    slow.retain(|&stage| stage != Stage::Admission);
    assert_eq!(slow, [Stage::LaneCommit, Stage::Epoch]);
}

#[test]
fn slow_replica_disks_show_in_the_execution() {
    let mut world = quiet();
    partition(0).into_iter().for_each(|node| world.slow_disk(node, FOR_GOOD));
    assert_eq!(slow_stages(mean_times(&mut world, &[0])), [Stage::Execution]);
}

#[test]
fn slow_links_from_the_replicas_show_in_the_slice_and_the_answer() {
    let mut world = quiet();
    slow_links(&mut world, partition(0), lane(0));
    let mut slow = slow_stages(mean_times(&mut world, &[0]));
    // Replicas that acknowledge their slices late count as unavailable, which throttles requests.
    slow.retain(|&stage| stage != Stage::Admission);
    assert_eq!(slow, [Stage::Slice, Stage::Answer]);
}

#[test]
fn a_lender_with_slow_disks_shows_in_the_hosts_loan() {
    let mut world = quiet();
    partition(1).into_iter().for_each(|node| world.slow_disk(node, FOR_GOOD));
    // Either partition may be the host. When the slow one is, it waits for its own disk instead.
    let slow = slow_stages(mean_times(&mut world, &[0, 1]));
    assert!(slow.contains(&Stage::Loan), "{slow:?}");
    assert!(slow.iter().all(|stage| [Stage::Loan, Stage::Execution].contains(stage)), "{slow:?}");
}

#[test]
fn requests_behind_one_that_waits_for_the_disk_show_in_the_locks() {
    let mut world = quiet();
    partition(0).into_iter().chain(partition(1)).for_each(|node| world.slow_disk(node, FOR_GOOD));
    for request in 0..2 * SAMPLE_ONE_IN {
        // All share one key, and each also needs a key that is not in memory.
        let keys = ["{hot}".into(), format!("{{hot}}/{request}")];
        let mutations = keys.map(|key: String| Mutation::Add(key.into(), 1)).into();
        let op = Op::Update { checks: Vec::new(), mutations };
        let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
        world.submit(lane(0)[0], &txn, Wait::Outcome, 5 * SECOND);
    }
    world.run_for(5 * SECOND);
    let last = *world.take_stage_times().last().expect("two were sampled");
    assert!(last[Stage::Locks] > last.total() / 4, "{last:?}");
}
