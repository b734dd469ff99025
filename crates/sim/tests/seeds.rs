//! Some hundreds of seeds. They must all pass, and between them reach every rare path.

use std::{num::NonZero, thread};

use enum_map::EnumMap;
use lockstep_model::{
    NodeId, PartitionId, Topology,
    txn::{Draft, Mutation, Op},
};
use lockstep_sequencer::Wait;
use lockstep_sim::{Incident, Kind, MS, SECOND, Scenario, Slowness, Tally, World, sweep};

/// This may happen only after a rotten row has been lent, which each seed checks for itself. The
/// seeds need not reach it.
const ONLY_BY_ROT: &str = "copies_differed";
/// A donor notices any damage but a row that has rotted along with its witness, and few seeds have
/// such a row during a transfer. So `a_replica_rejects_the_state_of_a_donor…`, in `stories.rs`,
/// demands this path, and what must follow from it.
const BY_A_STORY: &str = "transfer_differed";
/// It takes an announced stop beside a dead peer. The stories of `waits.rs` demand it.
const BY_ANNOUNCED_STOPS: &str = "note_returned";
/// It takes a busy drop. `a_busy_drop_runs_in_streaks…`, in `contention.rs`, demands it.
const BY_A_DROP: &str = "ran_in_streak";

/// Few scenarios have what it takes to reach `too_large`, `rot_repaired` or `throttled_busy_catalog`. So
/// later seeds that do are played as well. A quarter to a half of them reach their path.
const RARE_SCENARIOS: [fn(&Scenario) -> bool; 3] = [
    |it| it.kinds[Kind::Bulk] > 0 && it.request_gap_us < 10_000,
    |it| it.kinds[Kind::BlindWrite] > 3 && expected(it, Incident::SilentRot) > 1.5,
    |it| {
        it.kinds[Kind::Deploy] > 1
            && it.settings.limit_divisor == 4096
            && it.request_gap_us < 6000
            && it.tenants < 2
    },
];

/// About how often a scenario has this incident.
fn expected(scenario: &Scenario, incident: Incident) -> f64 {
    let share =
        scenario.incidents[incident] as f64 / scenario.incidents.values().sum::<u64>() as f64;
    share * scenario.storm_us as f64 / scenario.incident_gap_us as f64
}

fn play_rare(is_rare: fn(&Scenario) -> bool) -> Vec<Tally> {
    let small = (400..).map(Scenario::draw).filter(|it| it.topology.lanes == 1 && !it.owes_service);
    let play = |scenario: Scenario| {
        println!("playing seed {}", scenario.seed);
        World::play(scenario).0
    };
    small.filter(is_rare).take(20).map(play).collect()
}

/// `hurried` takes a replica that is late during a stride. Strides need a steady load that enters only at the lanes'
/// leaders, and drawn scenarios send theirs to any sequencer.
fn play_stall_in_strides(seed: u64) -> Tally {
    let topology = Topology { lanes: 2, partitions: 4 };
    let mut scenario = Scenario::calm(seed, topology);
    scenario.kinds = EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
    (scenario.link_us, scenario.request_gap_us) = (400, 50 * MS);
    let mut world = World::new(scenario);
    world.demand_serving();
    world.demand_module();
    topology.sequencers().for_each(|node| world.reserve(node, 4 * SECOND));
    for (elapsed_ms, lane) in
        (0..4000).zip(Vec::from_iter(topology.all_lanes()).into_iter().cycle())
    {
        if elapsed_ms == 3000 {
            let partition = PartitionId(seed as u16 % topology.partitions);
            let zone = world.lane_leader(topology.dispatcher_of(partition)).unwrap().zone();
            world.slow_down(NodeId::Replica(partition, zone), Slowness::Stutter(30 * MS), SECOND);
        }
        if let Some(leader) = world.lane_leader(lane) {
            let mutations =
                vec![Mutation::Put(format!("{{note{elapsed_ms}}}").into(), "text".into())];
            let op = Op::Update { checks: Vec::new(), mutations };
            let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
            world.submit(leader, &txn, Wait::Outcome, 5 * SECOND);
        }
        world.run_for(MS);
    }
    world.settle();
    world.tally()
}

#[test]
fn hundreds_of_seeds_pass_and_reach_every_rare_path() {
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(8);
    let mut sweep = sweep(0..400, threads, 1, |_| {});
    if let Some(failure) = sweep.failures.first() {
        panic!("{failure}");
    }
    assert_eq!((sweep.passed, sweep.replayed), (400, 20));
    for player in RARE_SCENARIOS.map(|is_rare| thread::spawn(move || play_rare(is_rare))) {
        player.join().unwrap().iter().for_each(|tally| sweep.tally.merge(tally));
    }
    (0..4).for_each(|seed| sweep.tally.merge(&play_stall_in_strides(seed)));

    let counts = sweep.tally.sections().into_iter().flat_map(|(_, counts)| counts);
    let owed = counts.filter(|(name, _)| {
        ![ONLY_BY_ROT, BY_A_STORY, BY_ANNOUNCED_STOPS, BY_A_DROP].contains(name)
    });
    let missed: Vec<_> = owed.filter(|&(_, count)| count == 0).collect();
    assert_eq!(missed, [], "\n{}", sweep.tally);
}
