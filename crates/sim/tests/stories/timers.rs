//! Timers and sent calls through particular faults. The simulator checks that none rings early or twice.

use lockstep_model::{
    Blob, NodeId, Output, PartitionId, Placement, Tenant, Topology, Zone,
    range::KeyRange,
    timer::{Entry, Timer, parcel::PLACEHOLDER},
    txn::{Access, Draft, Op},
};
use lockstep_sequencer::{Answer, Wait};
use lockstep_sim::{Kind, MS, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 1, partitions: 3 };

fn commit(world: &mut World, accesses: Vec<Access>, op: Op) -> Output {
    let txn = world.seal(Draft { id: None, accesses, op });
    let id = world.submit(TOPOLOGY.sequencers().next().unwrap(), &txn, Wait::Outcome, 5 * SECOND);
    world.demand("it is answered", |world| world.answer(id).is_some());
    match world.answer(id) {
        Some(Answer::Decided(_, Ok(output))) => output.clone(),
        other => panic!("{other:?}"),
    }
}

fn arm(world: &mut World, alarm: &Blob, due_ms: u64) {
    let args = vec![alarm.clone(), due_ms.saturating_sub(world.true_wall_ms()).to_string().into()];
    let op = Op::Call { module: "shop".into(), procedure: "arm".into(), args, discover: true };
    commit(world, vec![Access::write(alarm.clone())], op);
}

fn have_rung(world: &mut World, alarms: &[Blob]) -> bool {
    let accesses = alarms.iter().cloned().map(Access::read).collect();
    commit(world, accesses, Op::Read) == Output::Rows(Vec::new())
}

#[test]
fn one_tokens_timers_pass_the_backlog_of_anothers() {
    pass_a_backlog(true);
}

#[test]
fn they_pass_it_if_both_tokens_declare_their_timers_keys_too() {
    pass_a_backlog(false);
}

fn pass_a_backlog(discover: bool) {
    let mut scenario = Scenario { request_gap_us: 1000 * SECOND, ..Scenario::calm(3, TOPOLOGY) };
    // So that the backlog lasts for seconds.
    scenario.costs.transaction_ns = 150_000;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.demand_module();
    world.run_for(SECOND);
    let due_ms = world.true_wall_ms() + 25_000;
    let arm_as = |world: &mut World, tenant, alarm: &Blob, due_ms: u64| {
        let args = vec![alarm.clone(), (due_ms - world.true_wall_ms()).to_string().into()];
        let op = Op::Call { module: "shop".into(), procedure: "arm".into(), args, discover };
        let timer = Timer::new(b"shop", b"ring", alarm).unwrap();
        let keys = [timer.key(), Entry { tenant: Tenant::TIMERS, at_ms: 0, timer }.key()];
        let keys = keys.into_iter().filter(|_| !discover).chain([alarm.clone()]);
        let txn = world.seal(Draft { id: None, accesses: keys.map(Access::write).collect(), op });
        let via = TOPOLOGY.sequencers().next().unwrap();
        world.submit_as(Tenant(tenant), via, &txn, Wait::Outcome, 5 * SECOND);
        world.run_for(2 * MS);
    };
    let others = Vec::from_iter((0..24).map(|it| Blob::from(format!("{{lot{it}}}!alarm/"))));
    others.iter().for_each(|alarm| arm_as(&mut world, 3, alarm, due_ms + 100));
    let flood = Vec::from_iter((0..10_000).map(|it| Blob::from(format!("{{bell{it}}}!alarm/"))));
    flood.iter().for_each(|alarm| arm_as(&mut world, 2, alarm, due_ms));
    world.run_for(2 * SECOND);
    let read = |world: &mut World, alarms: &[Blob]| {
        let accesses = alarms.iter().cloned().map(Access::read).collect();
        let Output::Rows(rows) = commit(world, accesses, Op::Read) else { panic!("it is a read") };
        rows
    };
    for alarms in flood.chunks(1000).chain([&others[..]]) {
        assert_eq!(read(&mut world, alarms).len(), alarms.len(), "some timers were not set");
    }
    // At two due times in eight, `ring` aborts at first, or sets its timer again.
    world.demand("each of the other token's will ring once", |world| {
        let mut rows = read(world, &others);
        rows.retain(|(_, due_ms)| due_ms.to_number().unwrap() % 8 < 2);
        rows.iter().for_each(|(alarm, _)| arm_as(world, 3, alarm, due_ms + 100));
        world.run_for(103 * MS);
        rows.is_empty()
    });
    world.run_for((due_ms - world.true_wall_ms()) * MS);

    world.demand("the other token's have rung", |world| have_rung(world, &others));
    let Output::Rows(rings) = commit(&mut world, vec![Access::read("{t0}!rings")], Op::Read) else {
        panic!("it is a read")
    };
    let rings = rings[0].1.to_number().unwrap();
    assert!((100..2500).contains(&rings), "{rings} timers rang first");
    world.settle();
}

#[test]
fn timers_that_wait_for_a_dead_partition_hold_up_no_others_in_their_queues() {
    let placement = Placement::from(TOPOLOGY);
    let dead = PartitionId((placement.partition_of(b"{t0}").0 + 1) % TOPOLOGY.partitions);
    let is_lost = |key: &Blob| placement.partition_of(key) == dead;
    let alarms = (0..90).map(|number| Blob::from(format!("{{bell{number}}}!alarm/")));
    let alarms = alarms.filter(|it| !is_lost(&Timer::new(b"shop", b"ring", it).unwrap().key()));
    let (stuck, free): (Vec<_>, Vec<_>) = alarms.partition(is_lost);

    let mut world =
        World::new(Scenario { request_gap_us: 1000 * SECOND, ..Scenario::calm(1, TOPOLOGY) });
    world.demand_serving();
    world.demand_module();
    world.set_wall_clocks(Zone(0), 3_600_000);
    let due_ms = world.true_wall_ms() + 5000;
    stuck.iter().for_each(|alarm| arm(&mut world, alarm, due_ms));
    // They fire before anyone knows of the outage, and so wait with their locks held.
    world.run_for((due_ms - world.true_wall_ms()) * MS);
    Zone::ALL.into_iter().for_each(|zone| world.crash(NodeId::Replica(dead, zone), 60 * SECOND));
    world.run_for(SECOND);

    free.iter().for_each(|alarm| arm(&mut world, alarm, 0));
    world.run_for(5 * SECOND);
    assert!(have_rung(&mut world, &free));
    world.settle();
    world.demand("the others have rung", |world| have_rung(world, &stuck));
}

#[test]
fn timers_run_while_their_lanes_leader_cannot_reach_any_replica() {
    let mut world =
        World::new(Scenario { request_gap_us: 1000 * SECOND, ..Scenario::calm(2, TOPOLOGY) });
    world.demand_serving();
    world.demand_module();
    world.run_for(SECOND);
    let leads = |node: &NodeId| world.sequencer_status(*node).is_some_and(|it| it.lane_leader);
    let leader = TOPOLOGY.sequencers().find(leads).unwrap();
    for replica in TOPOLOGY.nodes().filter(|node| matches!(node, NodeId::Replica(..))) {
        world.cut(leader, replica, 60 * SECOND);
        world.cut(replica, leader, 60 * SECOND);
    }
    world.run_for(3 * SECOND);
    let alarms =
        Vec::from_iter((0..9).map(|number| Blob::from(format!("{{bell{number}}}!alarm/"))));
    alarms.iter().for_each(|alarm| arm(&mut world, alarm, 0));
    world.run_for(5 * SECOND);
    assert!(world.sequencer_status(leader).unwrap().lane_leader && have_rung(&mut world, &alarms));
}

/// The oracle holds the ledgers against the calls in the queues after each epoch, and demands that all of them run.
#[test]
fn sent_calls_run_once_and_inserted_keys_arrive_through_a_seeds_faults() {
    for seed in 314_000_000..314_000_012 {
        let mut scenario = Scenario::draw(seed);
        scenario.kinds[Kind::Order] = 30;
        World::play(scenario);
    }
}

#[test]
fn a_book_goes_on_while_its_makers_partition_is_down_and_they_are_paid_afterwards() {
    let placement = Placement::from(TOPOLOGY);
    let home = placement.partition_of(b"{t0}");
    let wallets = (0..).map(|number| Blob::from(format!("{{maker{number}}}/coins")));
    let wallet = wallets.into_iter().find(|it| placement.partition_of(it) != home).unwrap();
    let (dead, ledger) = (placement.partition_of(&wallet), Blob::from("{t0}!under-way/0"));
    let mut world =
        World::new(Scenario { request_gap_us: 1000 * SECOND, ..Scenario::calm(4, TOPOLOGY) });
    world.demand_serving();
    world.demand_module();
    Zone::ALL.into_iter().for_each(|zone| world.crash(NodeId::Replica(dead, zone), 60 * SECOND));
    world.run_for(5 * SECOND);

    let (mut taken, mut refused) = (0, 0);
    for takes in ["0", "1"].repeat(30) {
        let book = KeyRange { write: true, ..KeyRange::first(b"{t0}/book/", 1) };
        let mut accesses = vec![book.access().unwrap(), Access::write(ledger.clone())];
        accesses.extend((takes == "1").then(|| Access::write(PLACEHOLDER)));
        let args = ["{t0}/book/".into(), "7".into(), ledger.clone(), wallet.clone()];
        let args = args.into_iter().chain([takes, "0", "0"].map(Blob::from)).collect();
        let op =
            Op::Call { module: "shop".into(), procedure: "order".into(), args, discover: false };
        let txn = world.seal(Draft { id: None, accesses, op });
        let id = world.submit(TOPOLOGY.sequencers().next().unwrap(), &txn, Wait::Outcome, SECOND);
        world.run_for(100 * MS);
        world.demand("it is answered", |world| world.answer(id).is_some());
        match world.answer(id).unwrap() {
            Answer::Decided(_, outcome) => taken += usize::from(takes == "1" && outcome.is_ok()),
            // Its parcel's queue is on that partition.
            Answer::Refused(_) if takes == "1" => refused += 1,
            other => panic!("{other:?}"),
        }
    }
    assert!(taken > refused, "{taken} were taken, and {refused} refused");
    world.settle();
    let rows = commit(&mut world, vec![Access::read(wallet), Access::read(ledger)], Op::Read);
    let Output::Rows(rows) = rows else { panic!("it is a read") };
    let [paid, under_way] = [0, 1].map(|at| rows[at].1.to_number().unwrap());
    assert!(paid >= taken as i64 && under_way == 0, "{rows:?}");
}
