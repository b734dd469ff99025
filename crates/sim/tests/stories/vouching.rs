//! Stories about a replica that lends a wrong row, which then reaches all three replicas of its host.

use std::time::Duration;

use lockstep_model::{
    Event, LaneId, NodeId, PartitionId, Topology,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Wait};
use lockstep_sim::{MS, Micros, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 2, partitions: 3 };

/// The caller waits only until the request is saved, so that no wrong outcome reaches it.
fn save(world: &mut World, accesses: Vec<Access>, op: Op) {
    let (via, txn) =
        (world.lane_leader(LaneId(0)).unwrap(), world.seal(Draft { id: None, accesses, op }));
    let sent = world.submit(via, &txn, Wait::Saved, 5 * SECOND);
    world.demand("it is saved", |world| world.answer(sent).is_some());
    assert!(matches!(world.answer(sent), Some(Answer::Saved(_))), "{:?}", world.answer(sent));
}

/// A call that makes the `written` rows depend on `source`.
fn stirring(source: &str, written: &[String]) -> (Vec<Access>, Op) {
    let accesses =
        written.iter().map(|it| Access::write(&**it)).chain([Access::read(source)]).collect();
    let args = [source].into_iter().chain(written.iter().map(|it| &**it)).map(Into::into).collect();
    (accesses, Op::Call { module: "shop".into(), procedure: "stir".into(), args, discover: false })
}

/// Makes two rows depend on `source`. Their partition hosts the call, and borrows that row.
fn stir(world: &mut World, source: &str, tag: &str) {
    let (accesses, op) = stirring(source, &["a", "b"].map(|it| format!("{tag}{it}")));
    save(world, accesses, op);
}

/// Gives a key on each partition. The first has a stored row.
fn open_shop(checkpoint_interval: Duration) -> (World, [String; 3]) {
    let mut scenario = Scenario { request_gap_us: 3600 * SECOND, ..Scenario::calm(1, TOPOLOGY) };
    scenario.settings.checkpoint_interval = checkpoint_interval;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    save(
        &mut world,
        Vec::new(),
        Op::Deploy { name: "shop".into(), version: 1, code: "shop".into() },
    );
    let keys = [0, 1, 2].map(|it| world.tag_on(PartitionId(it), "coins").to_string());
    let mutations = vec![Mutation::Put((&*keys[0]).into(), "a price".into())];
    save(&mut world, Vec::new(), Op::Update { checks: Vec::new(), mutations });
    world.run_for(SECOND + checkpoint_interval.as_micros() as Micros);
    (world, keys)
}

/// One replica of partition 0 has a wrong row. Partition 1 borrows it, and partition 2 borrows what that has made of it.
/// Gives the world once every replica has the serial run's state again, and that replica.
fn lend_a_wrong_row(zones_from_leader: u32) -> (World, NodeId) {
    lend_between([|_, _| {}; 2], zones_from_leader, (Duration::from_millis(20), SECOND / 2))
}

/// Likewise, but between two `mishaps`, and replicas may be wrong for `tainted_us`.
fn lend_between(
    mishaps: [fn(&mut World, NodeId); 2],
    zones_from_leader: u32,
    (checkpoint_interval, tainted_us): (Duration, Micros),
) -> (World, NodeId) {
    let (mut world, [first, second, third]) = open_shop(checkpoint_interval);
    let zone = world.lane_leader(LaneId(0)).unwrap().zone().plus(zones_from_leader);
    let rotten = NodeId::Replica(PartitionId(0), zone);
    world.rot_row(rotten, first.as_bytes());
    world.crash(rotten, MS);
    world.run_for(2 * SECOND);

    world.expect_wrong_loan(tainted_us);
    mishaps[0](&mut world, rotten);
    stir(&mut world, &first, &second);
    stir(&mut world, &format!("{second}a"), &third);
    mishaps[1](&mut world, rotten);
    world.run_for(3 * SECOND);
    world.settle();
    assert!(world.tally().counters.get(Event::CopiesDiffered) > 0);
    (world, rotten)
}

#[test]
fn a_wrong_loan_that_has_spread_over_two_partitions_is_undone_in_all_their_replicas() {
    let (world, rotten) = lend_a_wrong_row(0);
    assert!(world.tally().counters.get(Event::RolledBack) >= 8);
    assert_eq!(
        world.tally().counters.get(Event::HashesDiffered),
        0,
        "{rotten} never wrote a wrong row"
    );
}

#[test]
fn a_wrong_loan_that_nobody_took_stops_only_its_own_replica() {
    let (world, _) = lend_a_wrong_row(1);
    assert_eq!(world.tally().counters.get(Event::RolledBack), 0);
}

#[test]
fn a_wrong_loan_is_undone_though_its_lanes_leader_dies_with_the_lenders_report() {
    let kill_leader = |world: &mut World, _| {
        let leader = world.lane_leader(LaneId(0)).unwrap();
        world.kill(leader, SECOND);
    };
    let (world, _) =
        lend_between([|_, _| {}, kill_leader], 0, (Duration::from_secs(5), 2 * SECOND));
    assert!(world.tally().counters.get(Event::RolledBack) >= 8);
}

/// The lender's reports are lost from before the loan until `mishap` has struck.
fn lend_unreported_before(mishap: fn(&mut World, NodeId)) {
    let withhold = |world: &mut World, rotten| world.withhold_digests_of(rotten, 3 * SECOND);
    let (world, _) = lend_between([withhold, mishap], 0, (Duration::from_secs(1), SECOND));
    assert!(world.tally().counters.get(Event::RolledBack) >= 6);
}

#[test]
fn a_wrong_loan_is_undone_though_its_lender_dies_before_it_reports() {
    lend_unreported_before(|world, rotten| world.kill(rotten, 3 * SECOND));
}

#[test]
fn a_wrong_loan_is_undone_though_its_lender_is_cut_off_before_it_reports() {
    lend_unreported_before(|world, rotten| world.isolate(rotten, 3 * SECOND));
}

#[test]
fn a_wrong_loan_is_undone_though_its_lenders_zone_dies_before_it_reports() {
    lend_unreported_before(|world, rotten| {
        // By then the borrower's other replicas have been sent the loan.
        world.run_for(20 * MS);
        let zone = TOPOLOGY.nodes().filter(|it| it.zone() == rotten.zone());
        zone.for_each(|node| world.kill(node, 3 * SECOND));
        world.run_for(3 * SECOND - MS);
        // Nobody has learnt whose row is rotten. It is lent again in the zone's replay, which gives it away.
        world.expect_wrong_loan(2 * SECOND);
    });
}

#[test]
fn each_of_two_wrong_renewals_whose_loans_are_right_is_undone() {
    let (mut world, [price, hosted, _]) = open_shop(Duration::from_secs(1));
    let written = [(&price, "a"), (&hosted, "a"), (&hosted, "b"), (&hosted, "c")];
    let (accesses, op) = stirring(&price, &written.map(|(tag, it)| format!("{tag}{it}")));
    for _ in 0..2 {
        let before = world.tally().counters.get(Event::RolledBack);
        world.expect_wrong_loan(SECOND);
        world.spoil_renewal(b"a price");
        // The second loan queues behind the first.
        world.lengthen_links(3 * MS, SECOND / 10);
        for lane in TOPOLOGY.all_lanes() {
            let txn = world.seal(Draft { id: None, accesses: accesses.clone(), op: op.clone() });
            world.submit(world.lane_leader(lane).unwrap(), &txn, Wait::Saved, 5 * SECOND);
            world.run_for(10 * MS);
        }
        world.run_for(3 * SECOND);
        assert!(world.tally().counters.get(Event::RolledBack) >= before + 9);
    }
    world.settle();
}
