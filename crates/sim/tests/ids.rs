//! An id takes effect once, and its caller learns the outcome, after outages that are many times as
//! long as an id's life.

use std::time::Duration;

use lockstep_model::{
    LaneId, Memory, NodeId, Output, PartitionId, Tenant, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, Wait};
use lockstep_sim::{Backup, Kind, MS, Micros, RANDOM, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 2, partitions: 2 };
const VIA: NodeId = NodeId::Sequencer(LaneId(1), Zone(0));
/// Of a record: `request_ttl` and `copy_lifetime` together.
const LIFE: Micros = 6 * SECOND;
const OUTAGE: Micros = 4 * LIFE;

/// Gives a wallet on each partition.
fn running() -> (World, [String; 2]) {
    running_with(|_| {})
}

fn start(topology: Topology, adjust: impl FnOnce(&mut Memory)) -> World {
    let mut scenario = Scenario::calm(1, topology);
    adjust(&mut scenario.settings.memory);
    scenario.settings.request_ttl = Duration::from_secs(4);
    scenario.settings.copy_lifetime = Duration::from_secs(2);
    scenario.kinds = enum_map::EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
    scenario.request_gap_us = SECOND;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn running_with(adjust: impl FnOnce(&mut Memory)) -> (World, [String; 2]) {
    running_on(TOPOLOGY, adjust)
}

fn running_on(topology: Topology, adjust: impl FnOnce(&mut Memory)) -> (World, [String; 2]) {
    let world = start(topology, adjust);
    let wallets = [0, 1].map(|home| {
        let mut keys = (0..).map(|number| format!("{{wallet{number}}}"));
        keys.find(|key| topology.partition_of(key.as_bytes()).0 == home).unwrap()
    });
    (world, wallets)
}

/// Adds 1 to each wallet, under an id on the partition of the first.
fn payment(wallets: &[String]) -> Draft {
    let mutations = wallets.iter().map(|it| Mutation::Add(it.clone().into(), 1)).collect();
    let op = Op::Update { checks: Vec::new(), mutations };
    Draft { id: Some(format!("{}order-1{RANDOM}", wallets[0]).into()), accesses: Vec::new(), op }
}

fn ask(world: &mut World, draft: Draft, wait: Wait) -> Answer {
    ask_within(world, draft, wait, SECOND)
}

fn ask_within(world: &mut World, draft: Draft, wait: Wait, timeout_us: Micros) -> Answer {
    let txn = world.seal(draft);
    let submission_id = world.submit(VIA, &txn, wait, timeout_us);
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    world.answer(submission_id).unwrap().clone()
}

fn is_on_record(world: &mut World, payment: &Draft) -> bool {
    match ask(world, Draft { op: Op::LookUp, ..payment.clone() }, Wait::Outcome) {
        Answer::Decided(_, Ok(Output::IdempotencyRecord(found))) => found.is_some(),
        other => panic!("a look-up got {other:?}"),
    }
}

fn pause(world: &mut World, partition: u16) {
    for zone in Zone::ALL {
        world.pause(NodeId::Replica(PartitionId(partition), zone), OUTAGE);
    }
}

/// Sits out the outage. The payment must then be on record, not run again, and be forgotten in time.
fn assert_paid_once(mut world: World, wallets: &[String]) {
    world.run_for(OUTAGE);
    world.demand_serving();
    // The ages of records are part of a checkpoint.
    world.run_for(SECOND);
    TOPOLOGY.replicas().for_each(|node| world.crash(node, 10 * MS));
    world.run_for(SECOND);
    world.demand_serving();
    world.run_for(500 * MS);

    let payment = payment(wallets);
    assert!(is_on_record(&mut world, &payment));
    assert!(matches!(ask(&mut world, payment.clone(), Wait::Outcome), Answer::Decided(_, Ok(_))));
    let accesses = wallets.iter().map(|it| Access::read(it.clone())).collect();
    let read = ask(&mut world, Draft { id: None, accesses, op: Op::Read }, Wait::Outcome);
    let Answer::Decided(_, Ok(Output::Rows(rows))) = read else { panic!("{read:?}") };
    assert!(rows.len() == wallets.len() && rows.iter().all(|(_, coins)| **coins == *b"1"));

    world.run_for(LIFE + SECOND);
    assert!(!is_on_record(&mut world, &payment));
    world.settle();
}

#[test]
fn a_payment_that_is_saved_as_its_partition_stops_runs_once() {
    let (mut world, wallets) = running();
    pause(&mut world, 0);
    assert!(matches!(ask(&mut world, payment(&wallets[..1]), Wait::Saved), Answer::Saved(_)));
    assert_paid_once(world, &wallets[..1]);
}

#[test]
fn a_payment_that_waits_on_a_healthy_partition_for_a_dead_one_runs_once() {
    let (mut world, wallets) = running();
    pause(&mut world, 1);
    assert!(matches!(ask(&mut world, payment(&wallets), Wait::Saved), Answer::Saved(_)));
    assert_paid_once(world, &wallets);
}

/// The payment has run and is in every checkpoint, but its answer may have been lost.
#[test]
fn a_payment_just_before_an_outage_of_either_of_its_partitions_runs_once() {
    for partition in [0, 1] {
        let (mut world, wallets) = running();
        assert!(matches!(ask(&mut world, payment(&wallets), Wait::Outcome), Answer::Decided(..)));
        world.run_for(SECOND);
        pause(&mut world, partition);
        assert_paid_once(world, &wallets);
    }
}

#[test]
fn a_payment_just_before_an_outage_of_its_lane_runs_once() {
    let (mut world, wallets) = running();
    assert!(matches!(ask(&mut world, payment(&wallets[..1]), Wait::Outcome), Answer::Decided(..)));
    let lane = TOPOLOGY.dispatcher_of(PartitionId(0));
    Zone::ALL.into_iter().for_each(|zone| world.kill(NodeId::Sequencer(lane, zone), OUTAGE));
    assert_paid_once(world, &wallets[..1]);
}

const SIX_LANES: Topology = Topology { lanes: 6, partitions: 6 };

/// Lane 3 and both its deputies stop, so that no log is trimmed. The epoch log keeps its majority.
fn stop_trimming(world: &mut World, span_us: Micros) {
    for lane in [3, 4, 5].map(LaneId) {
        Zone::ALL.into_iter().for_each(|zone| world.kill(NodeId::Sequencer(lane, zone), span_us));
    }
}

/// The payment's partition is up, but the logs cannot be trimmed, and then every request is refused.
#[test]
fn a_payment_just_before_the_logs_fill_up_behind_a_lost_majority_runs_once() {
    let shares: [fn(&mut Memory); 2] =
        [|memory| memory.log_bytes = 256 << 10, |memory| memory.epoch_bytes = 192 << 10];
    for small_share in shares {
        let (mut world, wallets) = running_on(SIX_LANES, small_share);
        let (wallets, filler) = (&wallets[1..], world.tag_on(PartitionId(1), "filler"));
        stop_trimming(&mut world, OUTAGE + LIFE / 2);
        world.run_for(SECOND);
        assert!(matches!(ask(&mut world, payment(wallets), Wait::Saved), Answer::Saved(_)));
        let mutations = vec![Mutation::Put(filler.into(), vec![0; 2000].into())];
        let op = Op::Update { checks: Vec::new(), mutations };
        let (write, paid) = (Draft { id: None, accesses: Vec::new(), op }, world.now());
        while ask(&mut world, write.clone(), Wait::Outcome) != Answer::Refused(Refusal::Overloaded)
        {
            assert!(world.now() < paid + LIFE / 2, "the logs do not fill");
        }
        let look_up = Draft { op: Op::LookUp, ..payment(wallets) };
        assert_eq!(ask(&mut world, look_up, Wait::Outcome), Answer::Refused(Refusal::Overloaded));
        assert_paid_once(world, wallets);
    }
}

/// The payment's own lane has room, but its caller knows only a sequencer of a lane that has none.
#[test]
fn a_payment_just_before_another_lanes_log_fills_up_runs_once() {
    let mut world = start(SIX_LANES, |it| it.log_bytes = 256 << 10);
    let (wallet, filler) =
        ([world.tag_on(PartitionId(2), "wallet")], world.tag_on(PartitionId(1), "filler"));
    stop_trimming(&mut world, OUTAGE);
    world.run_for(SECOND);
    let first = ask(&mut world, payment(&wallet), Wait::Outcome);
    let mutations = vec![Mutation::Put(filler.into(), vec![0; 2000].into())];
    let op = Op::Update { checks: Vec::new(), mutations };
    let (write, paid) = (Draft { id: None, accesses: Vec::new(), op }, world.now());
    let refused = Answer::Refused(Refusal::Overloaded);
    while ask(&mut world, write.clone(), Wait::Outcome) != refused {
        assert!(world.now() < paid + LIFE / 2, "the log does not fill");
    }
    assert_eq!(ask(&mut world, payment(&wallet), Wait::Outcome), refused);
    world.run_for(OUTAGE - 2 * SECOND);
    let mut repeats = (0..LIFE / (100 * MS)).map(|_| {
        world.run_for(100 * MS);
        ask(&mut world, payment(&wallet), Wait::Outcome)
    });
    assert_eq!(repeats.find(|answer| matches!(answer, Answer::Decided(..))), Some(first));
}

/// The lane can write no marks, so its deputy does.
#[test]
fn ids_expire_in_their_time_on_a_lane_that_has_one_sequencer_left() {
    let (mut world, wallets) = running_on(Topology { lanes: 3, partitions: 3 }, |_| {});
    let usual = write_for(&mut world, LIFE + SECOND);
    for zone in [1, 2] {
        world.kill(NodeId::Sequencer(LaneId(0), Zone(zone)), OUTAGE);
    }
    write_for(&mut world, LIFE);
    let first = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    write_for(&mut world, 4 * SECOND);
    assert_eq!(ask(&mut world, payment(&wallets[..1]), Wait::Outcome), first);
    let during = write_for(&mut world, LIFE);
    assert!(during < usual * 5 / 4, "{during} after {usual}");
    assert!(!is_on_record(&mut world, &payment(&wallets[..1])));
    world.run_for(OUTAGE / 2);
    world.settle();
}

#[test]
fn a_repeat_learns_its_outcome_while_its_like_are_shed() {
    let (mut world, wallets) = running_with(|memory| memory.record_bytes = 1 << 20);
    let first = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    let flood = (0..1000).map(|_| Draft { id: None, ..payment(&wallets[..1]) });
    let drafts = flood.clone().chain([payment(&wallets[..1])]).chain(flood.take(1));
    let sent = Vec::from_iter(drafts.map(|draft| {
        let txn = world.seal(draft);
        world.run_for(1);
        world.submit(VIA, &txn, Wait::Outcome, SECOND)
    }));
    world.run_for(2 * SECOND);
    let [.., before, repeat, after] = sent[..] else { unreachable!() };
    for answer in [before, after].map(|it| world.answer(it)) {
        let is_shed = matches!(
            answer,
            Some(Answer::Refused(Refusal::OverShare { .. } | Refusal::HotKey { .. }))
        );
        assert!(is_shed, "{answer:?}");
    }
    assert_eq!(world.answer(repeat), Some(&first));
}

/// Sends a burst of new payments, which takes all the recalls, and just behind it a try that is shed.
fn try_behind_a_burst(world: &mut World, wallets: &[String], draft: Draft) {
    for number in 0..2000 {
        let id = Some(format!("{}{}-{number}{RANDOM}", wallets[0], world.now()).into());
        let txn = world.seal(Draft { id, ..payment(&wallets[..1]) });
        world.submit(VIA, &txn, Wait::Outcome, SECOND);
    }
    let repeat = ask(world, draft, Wait::Outcome);
    assert!(matches!(repeat, Answer::Refused(_)), "it was not shed: {repeat:?}");
}

#[test]
fn an_undated_repeat_that_is_shed_at_every_try_runs_once() {
    let (mut world, wallets) = running_with(|memory| memory.record_bytes = 2 << 20);
    let first = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    let end = world.now() + LIFE + SECOND;
    while world.now() < end {
        try_behind_a_burst(&mut world, &wallets, payment(&wallets[..1]));
        world.run_for(SECOND);
    }
    assert_eq!(ask(&mut world, payment(&wallets[..1]), Wait::Outcome), first, "it was paid twice");
}

/// Each look-up that is turned away gives the record a whole new life.
#[test]
fn a_record_that_is_asked_for_in_vain_outlasts_restarts_and_keeps_no_other() {
    let (mut world, wallets) = running_with(|memory| memory.record_bytes = 2 << 20);
    let other = Draft { id: Some(format!("{}other", wallets[0]).into()), ..payment(&wallets[..1]) };
    ask(&mut world, other.clone(), Wait::Outcome);
    world.run_for(100 * MS);
    let first = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    for _ in 0..4 {
        world.run_for(2 * SECOND);
        TOPOLOGY.replicas().for_each(|node| world.crash(node, 10 * MS));
        world.run_for(SECOND);
        world.demand_serving();
        world.run_for(500 * MS);
        // With so little time there is no recall.
        let look_up = Draft { op: Op::LookUp, ..payment(&wallets[..1]) };
        let answer = ask_within(&mut world, look_up, Wait::Outcome, 0);
        assert_eq!(answer, Answer::Refused(Refusal::Late));
    }
    world.run_for(4 * SECOND);
    assert_eq!(ask(&mut world, payment(&wallets[..1]), Wait::Outcome), first, "it was paid twice");
    assert!(!is_on_record(&mut world, &other));
    world.run_for(LIFE);
    assert!(!is_on_record(&mut world, &payment(&wallets[..1])));
    world.settle();
}

#[test]
fn a_repeat_among_more_refusals_than_can_be_looked_up_runs_once() {
    let (mut world, wallets) = running_on(Topology { lanes: 5, partitions: 5 }, |_| {});
    let first = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    world.run_for(3 * SECOND);
    let flood = (0..20_000).map(|number| Draft {
        id: Some(format!("{}{number}", wallets[0]).into()),
        ..payment(&wallets[..1])
    });
    for draft in
        flood.clone().take(10_000).chain([payment(&wallets[..1])]).chain(flood.skip(10_000))
    {
        let txn = world.seal(draft);
        world.submit(VIA, &txn, Wait::Outcome, 0);
    }
    world.run_for(4 * SECOND);
    assert_eq!(ask(&mut world, payment(&wallets[..1]), Wait::Outcome), first, "it was paid twice");
    world.run_for(LIFE);
    assert!(!is_on_record(&mut world, &payment(&wallets[..1])));
}

#[test]
fn a_burst_of_refusals_in_each_life_keeps_no_other_record() {
    let (mut world, wallets) = running_on(Topology { lanes: 5, partitions: 5 }, |_| {});
    ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    for _ in 0..2 {
        world.run_for(LIFE / 2);
        for number in 0..20_000 {
            let id = Some(format!("{}{number}", wallets[0]).into());
            ask_in_vain(&mut world, Draft { id, ..payment(&wallets[..1]) });
        }
    }
    world.run_for(LIFE / 2);
    assert!(!is_on_record(&mut world, &payment(&wallets[..1])), "nobody has asked for it");
}

/// Each of the two is asked for once, at one end of a burst, when its life is almost over.
#[test]
fn a_large_burst_of_refusals_renews_just_the_records_that_it_asks_for() {
    let (mut world, wallets) = running_on(Topology { lanes: 5, partitions: 5 }, |_| {});
    let order = |number: u32| Draft {
        id: Some(format!("{}order-{number}", wallets[0]).into()),
        ..payment(&wallets[..1])
    };
    let [first, unasked, last] = [0, 200_000, 100_000];
    for number in [first, unasked, last] {
        ask(&mut world, order(number), Wait::Outcome);
        world.run_for(100 * MS);
    }
    world.run_for(LIFE - SECOND);
    (first..=last).for_each(|number| ask_in_vain(&mut world, order(number)));
    world.run_for(LIFE / 2);
    let on_record = [first, unasked, last].map(|it| is_on_record(&mut world, &order(it)));
    assert_eq!(on_record, [true, false, true]);
}

/// One payment is repeated more often than a replica will look for it. Another was made before it, and is
/// then asked for once if `is_asked_for`. Returns whether that one has outlasted its life.
fn outlasts_a_flood_of_repeats(is_asked_for: bool) -> bool {
    let (mut world, wallets) = running_on(Topology { lanes: 5, partitions: 5 }, |_| {});
    let other = Draft { id: Some(format!("{}other", wallets[0]).into()), ..payment(&wallets[..1]) };
    ask(&mut world, other.clone(), Wait::Outcome);
    world.run_for(100 * MS);
    ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    world.run_for(LIFE / 2);
    (0..300_000).for_each(|_| ask_in_vain(&mut world, payment(&wallets[..1])));
    if is_asked_for {
        ask_in_vain(&mut world, other.clone());
        (0..2000).for_each(|_| ask_in_vain(&mut world, payment(&wallets[..1])));
    }
    world.run_for(LIFE / 2 + 2 * SECOND);
    is_on_record(&mut world, &other)
}

#[test]
fn a_repeat_behind_more_repeats_than_a_replica_looks_for_keeps_its_record() {
    assert!(outlasts_a_flood_of_repeats(true));
}

#[test]
#[should_panic(expected = "nobody has asked for it")]
fn known_issue_h20_a_flood_of_repeats_keeps_no_other_record() {
    assert!(!outlasts_a_flood_of_repeats(false), "nobody has asked for it");
}

/// With so little time there is no recall.
fn ask_in_vain(world: &mut World, payment: Draft) {
    let txn = world.seal(Draft { op: Op::LookUp, ..payment });
    world.submit(VIA, &txn, Wait::Outcome, 0);
}

/// Only some replicas hear each reminder. The simulator compares all hashes and results.
#[test]
fn replicas_agree_on_renewed_records_however_they_catch_up() {
    let replica = |zone| NodeId::Replica(PartitionId(0), Zone(zone));
    let sequencer = |zone| NodeId::Sequencer(LaneId(0), Zone(zone));
    let faults: [&dyn Fn(&mut World); 6] = [
        &|world| world.crash(replica(1), LIFE + SECOND),
        &|world| world.pause(replica(1), LIFE + SECOND),
        &|world| world.restore(replica(1), Backup::default(), LIFE),
        &|world| (1..3).for_each(|zone| world.kill(sequencer(zone), LIFE + SECOND)),
        &|world| (0..3).for_each(|zone| world.kill(sequencer(zone), LIFE + SECOND)),
        &|world| {
            (0..3).for_each(|zone| world.kill(NodeId::Replica(PartitionId(1), Zone(zone)), LIFE))
        },
    ];
    for fault in faults {
        let (mut world, wallets) = running_on(Topology { lanes: 3, partitions: 3 }, |_| {});
        let order = |number: u64| Draft {
            id: Some(format!("{}order-{number}", wallets[0]).into()),
            ..payment(&wallets[..1 + number as usize % 2])
        };
        let first = Vec::from_iter((0..8).map(|it| ask(&mut world, order(it), Wait::Outcome)));
        for round in 0..40 {
            if round == 6 {
                fault(&mut world);
            }
            (0..2).for_each(|number| ask_in_vain(&mut world, order(number)));
            // These are repeated at about the time that they expire.
            ask_in_vain(&mut world, order(2 + round % 20));
            let txn = world.seal(order(2 + round % 13));
            world.submit(VIA, &txn, Wait::Outcome, SECOND);
            world.run_for(500 * MS);
        }
        world.demand_serving();
        assert_eq!([0, 1].map(|it| ask(&mut world, order(it), Wait::Outcome)), first[..2]);
        world.settle();
    }
}

/// It needs only some way to one of the id's replicas.
#[test]
fn an_undated_repeat_through_a_sequencer_that_does_not_serve_runs_once() {
    fn cut_from(world: &mut World, is_cut: fn(NodeId) -> bool) {
        for other in TOPOLOGY.nodes().filter(|&it| it != VIA && is_cut(it)) {
            world.cut(VIA, other, OUTAGE);
            world.cut(other, VIA, OUTAGE);
        }
    }
    type Fault = fn(&mut World);
    let faults: [(usize, Fault); 4] = [
        (0, |world| world.hang_disk(VIA, OUTAGE)),
        (0, |world| cut_from(world, |it| matches!(it, NodeId::Sequencer(LaneId(1), _)))),
        (1, |world| cut_from(world, |it| matches!(it, NodeId::Sequencer(..)))),
        (0, |world| TOPOLOGY.nodes().for_each(|it| world.cut(it, VIA, OUTAGE))),
    ];
    for (number, (home, fault)) in faults.into_iter().enumerate() {
        let (mut world, wallets) = running();
        let payment = || payment(&wallets[home..=home]);
        let first = ask(&mut world, payment(), Wait::Outcome);
        fault(&mut world);
        let end = world.now() + OUTAGE + SECOND;
        while world.now() < end {
            ask_in_vain(&mut world, payment());
            world.run_for(500 * MS);
        }
        assert_eq!(
            ask(&mut world, payment(), Wait::Outcome),
            first,
            "paid twice by fault {number}"
        );
    }
}

/// To the rest of the cluster, this caller has gone away.
#[test]
#[should_panic(expected = "it was paid twice")]
fn known_issue_r1_an_undated_repeat_through_a_sequencer_that_is_cut_off_runs_once() {
    let (mut world, wallets) = running();
    let first = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    world.isolate(VIA, 2 * LIFE);
    let mut repeats = (0..100).map(|_| {
        world.run_for(500 * MS);
        ask(&mut world, payment(&wallets[..1]), Wait::Outcome)
    });
    let outcome = repeats.find(|answer| matches!(answer, Answer::Decided(..))).unwrap();
    assert_eq!(outcome, first, "it was paid twice");
}

/// Writes steadily to partition 0, and then gives the size of its records.
fn write_for(world: &mut World, span_us: Micros) -> u64 {
    let other = [world.tag_on(PartitionId(0), "other")];
    for _ in 0..span_us / (20 * MS) {
        let txn = world.seal(Draft { id: None, ..payment(&other) });
        world.submit(VIA, &txn, Wait::Outcome, SECOND);
        world.run_for(20 * MS);
    }
    world.replica_status(NodeId::Replica(PartitionId(0), Zone(0))).unwrap().record_bytes
}

#[test]
fn sequencers_that_restart_during_an_outage_hold_the_same_records_as_before() {
    let (mut world, wallets) = running();
    let usual = write_for(&mut world, LIFE + SECOND);
    assert!(matches!(ask(&mut world, payment(&wallets), Wait::Outcome), Answer::Decided(..)));
    world.run_for(100 * MS);
    for zone in Zone::ALL {
        world.kill(NodeId::Replica(PartitionId(1), zone), 2 * OUTAGE);
    }
    for _ in 0..3 {
        write_for(&mut world, LIFE);
        for zone in Zone::ALL {
            world.crash(NodeId::Sequencer(LaneId(0), zone), 10 * MS);
            write_for(&mut world, SECOND);
        }
    }
    let during = write_for(&mut world, LIFE);
    assert!(during < usual * 5 / 2, "{during} after {usual}");
    assert!(is_on_record(&mut world, &payment(&wallets)));
}

#[test]
fn a_healthy_partitions_records_stop_growing_while_a_payment_waits_for_a_dead_one() {
    let (mut world, wallets) = running();
    let usual = write_for(&mut world, LIFE + SECOND);
    pause(&mut world, 1);
    assert_eq!(ask(&mut world, payment(&wallets), Wait::Outcome), Answer::Unknown);
    let during = write_for(&mut world, OUTAGE - 2 * SECOND);
    assert!((usual * 3 / 4..usual * 5 / 4).contains(&during), "{during} after {usual}");
    let after = write_for(&mut world, 2 * LIFE);
    assert!(after < usual * 5 / 4, "{after} after {usual}");
    world.settle();
}

/// *Saved* would pass for success, or for news of the payment that is looked up.
#[test]
fn what_only_reads_is_not_answered_saved_when_its_partition_stops() {
    let (mut world, wallets) = running();
    // Only the listing has the full allowance, so `Submission` has its own test of the others.
    let look_up = world.seal(Draft { op: Op::LookUp, ..payment(&wallets[..1]) });
    let listing = world.seal(Draft { id: None, accesses: Vec::new(), op: Op::ListModules });
    let accesses = vec![Access::read(wallets[0].clone())];
    let read = world.seal(Draft { id: None, accesses, op: Op::Read });
    [0, 1].into_iter().for_each(|partition| pause(&mut world, partition));
    let sent = [look_up, listing, read].map(|txn| world.submit(VIA, &txn, Wait::Outcome, SECOND));
    world.run_for(2 * SECOND);
    assert_eq!(sent.map(|it| world.answer(it)), [Some(&Answer::Unknown); 3]);
}

/// A token takes an id. Then `payer` sends a payment under it, with the allowance that *saved* needs.
fn pay_under_a_taken_id(payer: Tenant, wait: Wait, is_partition_paused: bool) -> Answer {
    let (mut world, wallets) = running();
    let id = Some(format!("{}order-17", wallets[0]).into());
    let payment = world.seal(Draft { id: id.clone(), ..payment(&wallets[..1]) });
    let accesses = vec![Access::read(wallets[0].clone())];
    let view = world.seal(Draft { id, accesses, op: Op::Read });
    let taken = world.submit_as(Tenant(7), VIA, &view, Wait::Outcome, SECOND);
    world.run_for(SECOND);
    assert!(matches!(world.answer(taken), Some(Answer::Decided(_, Ok(_)))));
    if is_partition_paused {
        pause(&mut world, 0);
    }
    let sent = world.submit_as(payer, VIA, &payment, wait, SECOND);
    world.run_for(2 * SECOND);
    world.answer(sent).unwrap().clone()
}

#[test]
fn a_payment_under_a_taken_id_is_refused_and_not_saved() {
    for payer in [Tenant(7), Tenant(8)] {
        let answer = pay_under_a_taken_id(payer, Wait::Saved, false);
        assert_eq!(answer, Answer::Refused(Refusal::IdReused));
    }
}

#[test]
fn a_payment_under_a_taken_id_is_not_saved_at_its_timeout() {
    for wait in [Wait::Saved, Wait::Outcome] {
        assert_eq!(pay_under_a_taken_id(Tenant(8), wait, true), Answer::Unknown);
    }
}

/// Dates a payment, and makes it.
fn pay_with_a_date(world: &mut World, wallets: &[String]) -> Answer {
    let txn = world.seal(payment(wallets));
    world.date(&txn);
    let first = ask(world, payment(wallets), Wait::Outcome);
    assert!(matches!(first, Answer::Decided(_, Ok(_))));
    first
}

/// Copies of a payment keep coming, which were all sent `later_us` after it had run.
fn hold_copies(later_us: Option<Micros>) {
    let (mut world, wallets) = running();
    let first = pay_with_a_date(&mut world, &wallets);
    if let Some(later_us) = later_us {
        world.run_for(later_us);
        let txn = world.seal(payment(&wallets));
        world.date(&txn);
    }
    let mut answers = Vec::new();
    for _ in 0..2 * LIFE / (50 * MS) {
        world.run_for(50 * MS);
        answers.push(ask(&mut world, payment(&wallets), Wait::Outcome));
    }
    answers.dedup();
    assert_eq!(answers, [first, Answer::Refused(Refusal::TooOld)]);
    world.settle();
}

#[test]
fn a_copy_that_is_held_on_its_way_for_any_time_never_runs_again() {
    hold_copies(None);
}

#[test]
fn nor_does_the_copy_of_a_second_call_that_has_a_date_of_its_own() {
    hold_copies(Some(3900 * MS));
}

/// Its date is long past, but the outage has kept its record.
#[test]
fn a_dated_copy_learns_the_outcome_after_an_outage() {
    let (mut world, wallets) = running();
    pay_with_a_date(&mut world, &wallets);
    pause(&mut world, 0);
    assert_paid_once(world, &wallets);
}

/// Pays a fee to a partition that is already down, until such payments are refused. The caller of
/// the last one asks again every second, as if its answer had been lost, and always learns it at once.
fn repeat_a_deposit_on_a_dead_partition(is_dated: bool, timeout_us: Micros) {
    let (mut world, wallets) = running_with(|memory| memory.log_bytes = 256 << 10);
    pause(&mut world, 1);
    world.run_for(LIFE);
    let fee = |number: u32| {
        let payer = Mutation::Add(wallets[0].clone().into(), -1);
        // Deposits into one key would be pooled, and never refused.
        let mutations = vec![payer, Mutation::Deposit(format!("{}{number}", wallets[1]).into(), 1)];
        let id = Some(format!("{}fee-{number}{RANDOM}", wallets[0]).into());
        Draft { id, accesses: Vec::new(), op: Op::Update { checks: Vec::new(), mutations } }
    };
    let paid = (0..1000).map_while(|number| {
        if is_dated {
            let txn = world.seal(fee(number));
            world.date(&txn);
        }
        let answer = ask(&mut world, fee(number), Wait::Outcome);
        matches!(answer, Answer::Decided(_, Ok(_))).then_some((number, answer))
    });
    let (number, first) = paid.last().unwrap();
    let refused = Answer::Refused(Refusal::PartitionUnavailable(PartitionId(1)));
    assert_eq!(ask(&mut world, fee(1000), Wait::Outcome), refused);
    for _ in 0..3 {
        assert_eq!(ask_within(&mut world, fee(number), Wait::Outcome, timeout_us), first);
        world.run_for(500 * MS);
    }
    if is_dated {
        world.run_for(OUTAGE);
        world.demand_serving();
        let repeat = ask(&mut world, fee(number), Wait::Outcome);
        assert!(repeat == first || repeat == Answer::Refused(Refusal::TooOld), "{repeat:?}");
    }
}

#[test]
fn a_deposit_on_a_partition_that_is_already_down_runs_once() {
    // The second timeout ends before a throttled request would be refused.
    for timeout_us in [SECOND, 200 * MS] {
        repeat_a_deposit_on_a_dead_partition(false, timeout_us);
    }
}

#[test]
fn a_dated_deposit_on_a_partition_that_is_already_down_runs_once() {
    repeat_a_deposit_on_a_dead_partition(true, SECOND);
}

/// Its record has no partner, and is not held, but its key cannot be had until the outage ends.
#[test]
fn a_repeat_learns_its_outcome_while_its_key_waits_for_a_dead_partition() {
    let (mut world, wallets) = running();
    let first = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    pause(&mut world, 1);
    let trade = Draft { id: None, ..payment(&wallets) };
    assert_eq!(ask(&mut world, trade, Wait::Outcome), Answer::Unknown);
    let other = ask(&mut world, Draft { id: None, ..payment(&wallets[..1]) }, Wait::Outcome);
    assert_eq!(other, Answer::Refused(Refusal::PartitionUnavailable(PartitionId(0))));
    assert_eq!(ask(&mut world, payment(&wallets[..1]), Wait::Outcome), first);
}

/// The repeat holds the id's lock while it waits for a key, so not even a recall can read the record.
#[test]
fn a_record_does_not_age_while_a_repeat_of_it_is_stuck() {
    let (mut world, wallets) = running();
    let first = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    world.run_for(SECOND);
    pause(&mut world, 1);
    let trade = world.seal(Draft { id: None, ..payment(&wallets) });
    world.submit(VIA, &trade, Wait::Outcome, SECOND);
    world.run_for(10 * MS);
    let repeat = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    assert!(matches!(repeat, Answer::Unknown | Answer::Saved(_)), "{repeat:?}");
    world.run_for(OUTAGE);
    world.demand_serving();
    assert_eq!(ask(&mut world, payment(&wallets[..1]), Wait::Outcome), first);
}

/// One payment is stuck, and a lifetime's worth of others was made before it.
#[test]
fn a_load_that_fits_its_quota_still_fits_while_another_partition_is_down() {
    let (mut world, wallets) = running_with(|memory| memory.record_bytes = 16 << 10);
    let wallet = [world.tag_on(PartitionId(0), "other")];
    let pay = |world: &mut World, when: &str| {
        let end = world.now() + 2 * LIFE;
        while world.now() < end {
            let next = world.now() + 50 * MS;
            let answer = ask(world, Draft { id: None, ..payment(&wallet) }, Wait::Outcome);
            assert!(matches!(answer, Answer::Decided(_, Ok(_))), "{when}: {answer:?}");
            world.run_for(next.saturating_sub(world.now()));
        }
    };
    pay(&mut world, "with no fault");
    pause(&mut world, 1);
    let stuck = world.seal(payment(&wallets));
    world.submit(VIA, &stuck, Wait::Outcome, SECOND);
    pay(&mut world, "during the outage");
    pay(&mut world, "late in the outage");
    pay(&mut world, "after the outage");
}
