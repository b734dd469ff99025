//! A power cut damages the last entries of a lane, and no store reports it.

use std::time::Duration;

use lockstep_model::{
    Event, LaneId, NodeId, Output, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Wait};
use lockstep_sim::{MS, SECOND, Scenario, World};

const TOPOLOGIES: [Topology; 2] =
    [Topology { lanes: 1, partitions: 2 }, Topology { lanes: 4, partitions: 4 }];
const A: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const B: NodeId = NodeId::Sequencer(LaneId(0), Zone(1));
const C: NodeId = NodeId::Sequencer(LaneId(0), Zone(2));

fn running(topology: Topology, disks_never_restored: bool) -> World {
    let mut scenario = Scenario::calm(1, topology);
    scenario.settings.disks_never_restored = disks_never_restored;
    // A trim is noted, and the sale would then be no part of the tail.
    scenario.settings.checkpoint_interval = Duration::from_secs(5);
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    assert_eq!(world.tally().counters.get(Event::Fenced), 0, "a new cluster needs no fence");
    world
}

fn ask(world: &mut World, accesses: Vec<Access>, op: Op) -> Answer {
    let txn = world.seal(Draft { id: None, accesses, op });
    let sent = world.submit(A, &txn, Wait::Outcome, 5 * SECOND);
    world.demand("it is answered", |world| world.answer(sent).is_some());
    world.answer(sent).unwrap().clone()
}

fn sell_and_cut_the_power(world: &mut World, topology: Topology) {
    let mutations = vec![Mutation::Put("sword".into(), "bob".into())];
    let answer = ask(world, Vec::new(), Op::Update { checks: Vec::new(), mutations });
    assert!(matches!(answer, Answer::Decided(_, Ok(_))), "{answer:?}");
    for node in topology.nodes() {
        world.kill(node, 100 * MS);
        world.reboot(node);
    }
}

fn assert_lane_waits(world: &mut World) {
    for _ in 0..100 {
        world.run_for(100 * MS);
        assert_eq!(world.lane_leader(LaneId(0)), None);
    }
}

fn assert_sale_stands(world: &mut World) {
    world.heal();
    world.demand_serving();
    let answer = ask(world, vec![Access::read("sword")], Op::Read);
    let Answer::Decided(_, Ok(Output::Rows(rows))) = answer else { panic!("{answer:?}") };
    assert_eq!(rows[0].1.to_string(), "bob");
    world.settle();
}

#[test]
fn one_whole_tail_is_enough() {
    for topology in TOPOLOGIES {
        let mut world = running(topology, false);
        world.pause(B, SECOND);
        sell_and_cut_the_power(&mut world, topology);
        [A, B].into_iter().for_each(|node| world.lose_tail(node, usize::MAX));
        assert_sale_stands(&mut world);
    }
}

#[test]
fn a_lane_takes_back_from_a_deputy_what_every_member_has_lost() {
    for (lanes, is_one_dead) in [(2, false), (3, false), (4, false), (4, true)] {
        let topology = Topology { lanes, partitions: 4 };
        let mut world = running(topology, is_one_dead);
        world.pause(B, SECOND);
        sell_and_cut_the_power(&mut world, topology);
        if is_one_dead {
            world.kill(C, 600 * SECOND);
        }
        [A, B, C].into_iter().for_each(|node| world.lose_tail(node, usize::MAX));
        world.demand("the lane has a leader", |world| world.lane_leader(LaneId(0)).is_some());
        assert_sale_stands(&mut world);
    }
}

#[test]
fn a_lane_does_not_go_on_without_an_entry_that_every_member_and_deputy_has_lost() {
    for topology in TOPOLOGIES {
        let mut world = running(topology, false);
        world.pause(B, SECOND);
        sell_and_cut_the_power(&mut world, topology);
        let repaired = world.back_up(C);
        [A, B, C].into_iter().for_each(|node| world.lose_tail(node, usize::MAX));
        topology.deputy_members(LaneId(0)).for_each(|node| world.lose_wards_tails(node));
        assert_lane_waits(&mut world);
        world.mount(C, repaired);
        world.reboot(C);
        assert_sale_stands(&mut world);
    }
}

#[test]
fn a_lost_tail_waits_for_the_member_that_knows_better_even_where_disks_are_never_restored() {
    for topology in TOPOLOGIES {
        let mut world = running(topology, true);
        world.pause(B, SECOND);
        sell_and_cut_the_power(&mut world, topology);
        world.kill(C, 600 * SECOND);
        world.lose_tail(A, usize::MAX);
        topology.deputy_members(LaneId(0)).for_each(|node| world.lose_wards_tails(node));
        assert_lane_waits(&mut world);
        assert_sale_stands(&mut world);
    }
}

#[test]
fn after_a_power_cut_lanes_ask_for_their_fences_without_a_timeout() {
    for topology in TOPOLOGIES {
        let mut world = running(topology, false);
        sell_and_cut_the_power(&mut world, topology);
        world.demand("the epoch log has a leader", |world| world.epoch_leader().is_some());
        let since = world.now();
        world.demand("every lane has a leader", |world| {
            topology.all_lanes().all(|lane| world.lane_leader(lane).is_some())
        });
        println!("the lanes took {} ms more", (world.now() - since) / MS);
        assert!(world.now() - since < 200 * MS);
    }
}
