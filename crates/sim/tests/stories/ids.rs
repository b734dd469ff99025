//! An id takes effect once, and its caller learns the outcome, however late it asks and after
//! outages that are many times as long as an id's window.

use std::time::Duration;

use lockstep_model::{
    Event, LaneId, LogTime, Memory, NodeId, Output, PartitionId, Tenant, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, Wait};
use lockstep_sim::{Backup, Kind, MS, Micros, RANDOM, SECOND, Scenario, World, dated_id};

const TOPOLOGY: Topology = Topology { lanes: 2, partitions: 2 };
const VIA: NodeId = NodeId::Sequencer(LaneId(1), Zone(0));
/// `request_ttl` and `copy_lifetime` together.
const LIFE: Micros = 6 * SECOND;
const OUTAGE: Micros = 4 * LIFE;

/// Gives a wallet on each partition.
fn running() -> (World, [String; 2]) {
    running_with(|_| {})
}

/// One world whose ids are chosen, and one whose ids are dated.
fn with_each_kind(running: impl Fn() -> (World, [String; 2])) -> [(World, [String; 2]); 2] {
    let mut dated = running();
    dated.0.use_dated_ids();
    [running(), dated]
}

fn start(topology: Topology, adjust: impl FnOnce(&mut Scenario)) -> World {
    let mut scenario = Scenario::calm(1, topology);
    adjust(&mut scenario);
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
    with_wallets(topology, |scenario| adjust(&mut scenario.settings.memory))
}

fn with_wallets(topology: Topology, adjust: impl FnOnce(&mut Scenario)) -> (World, [String; 2]) {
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

/// Sits out the outage. The payment must then be on record, and not run again.
fn assert_paid_once(mut world: World, wallets: &[String]) {
    world.run_for(OUTAGE);
    world.demand_serving();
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
    assert!(is_on_record(&mut world, &payment));
    world.settle();
}

#[test]
fn a_payment_that_is_saved_as_its_partition_stops_runs_once() {
    for (mut world, wallets) in with_each_kind(running) {
        pause(&mut world, 0);
        assert!(matches!(ask(&mut world, payment(&wallets[..1]), Wait::Saved), Answer::Saved(_)));
        assert_paid_once(world, &wallets[..1]);
    }
}

#[test]
fn a_payment_that_waits_on_a_healthy_partition_for_a_dead_one_runs_once() {
    for (mut world, wallets) in with_each_kind(running) {
        pause(&mut world, 1);
        assert!(matches!(ask(&mut world, payment(&wallets), Wait::Saved), Answer::Saved(_)));
        assert_paid_once(world, &wallets);
    }
}

/// The payment has run and is in every checkpoint, but its answer may have been lost.
#[test]
fn a_payment_just_before_an_outage_of_either_of_its_partitions_runs_once() {
    for partition in [0, 1] {
        for (mut world, wallets) in with_each_kind(running) {
            assert!(matches!(
                ask(&mut world, payment(&wallets), Wait::Outcome),
                Answer::Decided(..)
            ));
            world.run_for(SECOND);
            pause(&mut world, partition);
            assert_paid_once(world, &wallets);
        }
    }
}

#[test]
fn a_payment_just_before_an_outage_of_its_lane_runs_once() {
    for (mut world, wallets) in with_each_kind(running) {
        assert!(matches!(
            ask(&mut world, payment(&wallets[..1]), Wait::Outcome),
            Answer::Decided(..)
        ));
        let lane = TOPOLOGY.dispatcher_of(PartitionId(0));
        Zone::ALL.into_iter().for_each(|zone| world.kill(NodeId::Sequencer(lane, zone), OUTAGE));
        assert_paid_once(world, &wallets[..1]);
    }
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
        for (mut world, wallets) in with_each_kind(|| running_on(SIX_LANES, small_share)) {
            let (wallets, filler) = (&wallets[1..], world.tag_on(PartitionId(1), "filler"));
            stop_trimming(&mut world, OUTAGE + LIFE / 2);
            world.run_for(SECOND);
            assert!(matches!(ask(&mut world, payment(wallets), Wait::Saved), Answer::Saved(_)));
            let mutations = vec![Mutation::Put(filler.into(), vec![0; 2000].into())];
            let op = Op::Update { checks: Vec::new(), mutations };
            let (write, paid) = (Draft { id: None, accesses: Vec::new(), op }, world.now());
            while ask(&mut world, write.clone(), Wait::Outcome)
                != Answer::Refused(Refusal::Overloaded)
            {
                assert!(world.now() < paid + LIFE / 2, "the logs do not fill");
            }
            let look_up = Draft { op: Op::LookUp, ..payment(wallets) };
            assert_eq!(
                ask(&mut world, look_up, Wait::Outcome),
                Answer::Refused(Refusal::Overloaded)
            );
            assert_paid_once(world, wallets);
        }
    }
}

/// The payment's own lane has room, but its caller knows only a sequencer of a lane that has none.
#[test]
fn a_payment_just_before_another_lanes_log_fills_up_runs_once() {
    let mut world = start(SIX_LANES, |it| it.settings.memory.log_bytes = 256 << 10);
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

#[test]
fn a_repeat_learns_its_outcome_while_its_like_are_shed() {
    let (mut world, wallets) = with_wallets(TOPOLOGY, |it| it.costs.transaction_ns = 200_000);
    let first = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    let flood = (0..8000).map(|_| Draft { id: None, ..payment(&wallets[..1]) });
    let drafts = flood.clone().chain([payment(&wallets[..1])]).chain(flood.take(1));
    let sent = Vec::from_iter(drafts.map(|draft| {
        let txn = world.seal(draft);
        world.run_for(40);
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

/// Sends a burst of new payments, which takes all the room, and just behind it a try that is shed.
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
fn a_repeat_that_is_shed_at_every_try_runs_once() {
    let with_little_room = || with_wallets(TOPOLOGY, |it| it.settings.limit_divisor = 4096);
    for (mut world, wallets) in with_each_kind(with_little_room) {
        let first = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
        let end = world.now() + LIFE + SECOND;
        while world.now() < end {
            try_behind_a_burst(&mut world, &wallets, payment(&wallets[..1]));
            world.run_for(SECOND);
        }
        assert_eq!(
            ask(&mut world, payment(&wallets[..1]), Wait::Outcome),
            first,
            "it was paid twice"
        );
    }
}

/// The simulator compares all hashes and results.
#[test]
fn replicas_agree_on_receipts_that_are_purged_and_made_anew_however_they_catch_up() {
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
        let (mut world, wallets) = with_wallets(Topology { lanes: 3, partitions: 3 }, keep_briefly);
        let order = |number: u64| Draft {
            id: Some(format!("{}order-{number}", wallets[0]).into()),
            ..payment(&wallets[..1 + number as usize % 2])
        };
        let first = Vec::from_iter((0..8).map(|it| ask(&mut world, order(it), Wait::Outcome)));
        for round in 0..40 {
            if round == 6 {
                fault(&mut world);
            }
            // These are repeated at about the time that they expire.
            let txn = world.seal(order(2 + round % 13));
            world.submit(VIA, &txn, Wait::Outcome, SECOND);
            world.run_for(500 * MS);
        }
        world.demand_serving();
        assert!((0..2).all(|it| ask(&mut world, order(it), Wait::Outcome) != first[it as usize]));
        world.settle();
    }
}

#[test]
fn a_repeat_through_a_sequencer_that_does_not_serve_runs_once() {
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
        for (mut world, wallets) in with_each_kind(running) {
            let payment = || payment(&wallets[home..=home]);
            let first = ask(&mut world, payment(), Wait::Outcome);
            fault(&mut world);
            let end = world.now() + OUTAGE + SECOND;
            while world.now() < end {
                let txn = world.seal(payment());
                world.submit(VIA, &txn, Wait::Outcome, 0);
                world.run_for(500 * MS);
            }
            assert_eq!(
                ask(&mut world, payment(), Wait::Outcome),
                first,
                "paid twice by fault {number}"
            );
        }
    }
}

#[test]
fn a_repeat_through_a_sequencer_that_is_cut_off_runs_once() {
    for (mut world, wallets) in with_each_kind(running) {
        let first = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
        world.isolate(VIA, 2 * LIFE);
        let mut repeats = (0..100).map(|_| {
            world.run_for(500 * MS);
            ask(&mut world, payment(&wallets[..1]), Wait::Outcome)
        });
        let outcome = repeats.find(|answer| matches!(answer, Answer::Decided(..))).unwrap();
        assert_eq!(outcome, first, "it was paid twice");
    }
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
fn a_repeat_through_another_token_gets_the_first_answer() {
    let (mut world, wallets) = running();
    let payment = world.seal(Draft { id: Some("order-17".into()), ..payment(&wallets) });
    let answers = [Tenant(7), Tenant(8), Tenant::ROOT].map(|token| {
        let sent = world.submit_as(token, VIA, &payment, Wait::Outcome, SECOND);
        world.run_for(2 * SECOND);
        world.answer(sent).unwrap().clone()
    });
    assert!(matches!(answers[0], Answer::Decided(_, Ok(_))), "{answers:?}");
    assert!(answers.iter().all(|it| *it == answers[0]), "{answers:?}");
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
    assert_eq!(answers, [first]);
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

/// Its `sent_after` is long past.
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
    if is_dated {
        world.use_dated_ids();
    }
    let paid = (0..1000).map_while(|number| {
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
    world.run_for(OUTAGE);
    world.demand_serving();
    assert_eq!(ask(&mut world, fee(number), Wait::Outcome), first);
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

/// Its key cannot be had until the outage ends.
#[test]
fn a_repeat_learns_its_outcome_while_its_key_waits_for_a_dead_partition() {
    for (mut world, wallets) in with_each_kind(running) {
        let first = ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
        pause(&mut world, 1);
        let trade = Draft { id: None, ..payment(&wallets) };
        assert_eq!(ask(&mut world, trade, Wait::Outcome), Answer::Unknown);
        let other = ask(&mut world, Draft { id: None, ..payment(&wallets[..1]) }, Wait::Outcome);
        assert_eq!(other, Answer::Refused(Refusal::PartitionUnavailable(PartitionId(0))));
        assert_eq!(ask(&mut world, payment(&wallets[..1]), Wait::Outcome), first);
    }
}

/// The repeat holds the id's lock while it waits for a key, so not even a recall can read the record.
#[test]
fn a_record_outlasts_a_repeat_of_it_that_is_stuck() {
    for (mut world, wallets) in with_each_kind(running) {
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

fn keep_briefly(scenario: &mut Scenario) {
    scenario.settings.receipt_retention = Some(Duration::from_secs(4));
}

fn with_date(wallets: &[String], millis: u64) -> Draft {
    let id = dated_id(wallets[0].as_bytes(), LogTime { millis }, 7);
    Draft { id: Some(id.into()), ..payment(wallets) }
}

fn coins(world: &mut World, wallet: &str) -> Option<String> {
    let draft = Draft { id: None, accesses: vec![Access::read(wallet)], op: Op::Read };
    match ask(world, draft, Wait::Outcome) {
        Answer::Decided(_, Ok(Output::Rows(rows))) => rows.first().map(|row| row.1.to_string()),
        other => panic!("a read got {other:?}"),
    }
}

#[test]
fn a_dated_id_runs_neither_before_its_date_nor_after_its_window() {
    for partitions in [1, 2] {
        let (mut world, wallets) = running();
        let (wallets, now) = (&wallets[..partitions], world.log_time().millis);
        let [early, late] = [now + 2000, now].map(|date| with_date(wallets, date));
        for wait in [Wait::Outcome, Wait::Saved] {
            assert_eq!(ask(&mut world, early.clone(), wait), Answer::Refused(Refusal::DateAhead));
        }
        world.run_for(4500 * MS);
        for draft in [late.clone(), Draft { op: Op::LookUp, ..late }] {
            assert_eq!(ask(&mut world, draft, Wait::Outcome), Answer::Refused(Refusal::Expired));
        }
        assert_eq!(coins(&mut world, &wallets[0]), None);
        assert!(matches!(ask(&mut world, early, Wait::Outcome), Answer::Decided(_, Ok(_))));
        world.settle();
    }
}

/// Each is admitted within its window, and some are ordered after it. The simulator checks every *saved*.
#[test]
fn a_payment_at_the_very_end_of_its_window_runs_or_is_told_that_it_never_will() {
    let (mut world, wallets) = running();
    world.run_for(LIFE);
    let answers = Vec::from_iter((0..200).map(|number| {
        let date = world.log_time().millis - 4000 + number / 2 % 25;
        let id = dated_id(
            format!("{}{RANDOM}", wallets[0]).as_bytes(),
            LogTime { millis: date },
            number,
        );
        let wait = [Wait::Saved, Wait::Outcome][number as usize % 2];
        ask(&mut world, Draft { id: Some(id.into()), ..payment(&wallets) }, wait)
    }));
    let expired = answers.iter().filter(|it| **it == Answer::Refused(Refusal::Expired)).count();
    assert!(world.tally().seen[lockstep_sim::Seen::WindowEnded] > 0 && expired < 200);
    assert_eq!(coins(&mut world, &wallets[1]), Some((200 - expired).to_string()));
    world.settle();
}

#[test]
fn a_repeat_whose_record_has_been_evicted_is_told_so_and_never_that_it_has_expired() {
    let (mut world, wallets) = running_with(|memory| memory.closed_record_bytes = 4 << 10);
    let paid = with_date(&wallets, world.log_time().millis);
    let first = ask(&mut world, paid.clone(), Wait::Outcome);
    world.run_for(LIFE);
    assert_eq!(ask(&mut world, paid.clone(), Wait::Outcome), first);

    write_for(&mut world, 2 * LIFE);
    assert_eq!(ask(&mut world, paid.clone(), Wait::Outcome), Answer::Forgotten);
    TOPOLOGY.replicas().for_each(|node| world.crash(node, 10 * MS));
    world.run_for(SECOND);
    world.demand_serving();
    assert_eq!(ask(&mut world, paid.clone(), Wait::Outcome), Answer::Forgotten);
    assert_eq!(ask(&mut world, Draft { op: Op::LookUp, ..paid }, Wait::Outcome), Answer::Forgotten);
    assert_eq!(coins(&mut world, &wallets[1]).unwrap(), "1");
    world.settle();
}

/// The repeat is ordered within the window, and runs long after it.
#[test]
fn a_record_is_not_evicted_under_a_repeat_that_waits_for_another_partition() {
    let (mut world, wallets) = running_with(|memory| memory.closed_record_bytes = 0);
    let paid = with_date(&wallets[..1], world.log_time().millis);
    ask(&mut world, paid.clone(), Wait::Outcome);
    pause(&mut world, 1);
    for draft in [Draft { id: None, ..payment(&wallets) }, paid] {
        let txn = world.seal(draft);
        world.submit(VIA, &txn, Wait::Outcome, SECOND);
        world.run_for(10 * MS);
    }
    write_for(&mut world, OUTAGE + SECOND);
    world.demand_serving();
    assert_eq!(coins(&mut world, &wallets[0]).unwrap(), "2");
    world.settle();
}

/// The restart makes the replicas read the receipt again, long after the horizon has passed it.
#[test]
fn a_receipt_is_not_purged_under_a_repeat_that_waits_for_another_partition() {
    let (mut world, wallets) = with_wallets(TOPOLOGY, keep_briefly);
    ask(&mut world, payment(&wallets[..1]), Wait::Outcome);
    pause(&mut world, 1);
    for draft in [Draft { id: None, ..payment(&wallets) }, payment(&wallets[..1])] {
        let txn = world.seal(draft);
        world.submit(VIA, &txn, Wait::Outcome, SECOND);
        world.run_for(10 * MS);
    }
    world.run_for(2 * LIFE);
    Zone::ALL.into_iter().for_each(|zone| world.crash(NodeId::Replica(PartitionId(0), zone), MS));
    world.run_for(OUTAGE);
    world.demand_serving();
    assert_eq!(coins(&mut world, &wallets[0]).unwrap(), "2");
    world.settle();
}

/// The lock table hashes only the end of a digest. Each pair's first request has queued locks, and its second has implicit ones.
#[test]
fn repeats_of_ids_with_one_hash_learn_their_outcomes_and_leave_no_loaded_record() {
    let (mut world, _) = running_with(|memory| memory.recent_record_bytes = 0);
    let mut txns = Vec::new();
    for pair in 0..10 {
        let [first, mut second] = [true, false].map(|has_prefix| {
            let tag = world.tag_on(PartitionId(0), &format!("{pair}-{has_prefix}-"));
            let accesses =
                Vec::from_iter(has_prefix.then(|| Access::read(tag.clone()).as_prefix()));
            world.seal(Draft { id: None, accesses, ..payment(&[tag]) })
        });
        let end = &first.read_write_set.request.unwrap().id.0[8..];
        second.read_write_set.request.as_mut().unwrap().id.0[8..].copy_from_slice(end);
        txns.extend([first, second]);
    }
    let [answers, repeated] = [(); 2].map(|()| {
        let ids =
            Vec::from_iter(txns.iter().map(|it| world.submit(VIA, it, Wait::Outcome, SECOND)));
        world.run_for(2 * SECOND);
        Vec::from_iter(ids.into_iter().map(|id| world.answer(id).cloned()))
    });
    assert!(answers.iter().all(|it| matches!(it, Some(Answer::Decided(_, Ok(_))))));
    assert_eq!(answers, repeated);
    assert!(world.tally().counters.get(Event::RecordLoaded) > 0);
    world.settle();
}

fn receipts(world: &World) -> [u64; 3] {
    Zone::ALL
        .map(|zone| world.replica_status(NodeId::Replica(PartitionId(0), zone)).unwrap().receipts)
}

/// Makes a payment under each of so many chosen ids.
fn pay_orders(world: &mut World, wallets: &[String], count: u32) -> Vec<Answer> {
    let order =
        |number| Draft { id: Some(format!("{}{number}", wallets[0]).into()), ..payment(wallets) };
    (0..count).map(|number| ask(world, order(number), Wait::Outcome)).collect()
}

/// The smallest filter is built again every 64 receipts, and takes most ids for known ones.
#[test]
fn receipts_answer_repeats_after_restarts_and_on_replicas_that_have_fetched_them() {
    for filter_bytes in [64, 1 << 20] {
        let (mut world, wallets) = running_with(|it| it.receipt_filter_bytes = filter_bytes);
        let firsts = pay_orders(&mut world, &wallets, 300);
        world.run_for(OUTAGE);
        assert_eq!(receipts(&world), [300; 3]);
        for zone in Zone::ALL {
            world.restore(NodeId::Replica(PartitionId(0), zone), Backup::default(), MS);
            world.run_for(SECOND);
            world.demand_serving();
        }
        TOPOLOGY.replicas().for_each(|node| world.crash(node, 10 * MS));
        world.run_for(20 * MS);
        world.demand_serving();
        assert_eq!(pay_orders(&mut world, &wallets, 300), firsts);
        assert_eq!(coins(&mut world, &wallets[1]).unwrap(), "300");
        world.settle();
    }
}

#[test]
fn with_a_retention_receipts_count_for_that_long_and_then_leave_the_disk() {
    let (mut world, wallets) = with_wallets(TOPOLOGY, keep_briefly);
    let (start, firsts) = (world.now(), pay_orders(&mut world, &wallets, 20));
    world.run_for(start + 4 * SECOND - world.now());
    assert_eq!(pay_orders(&mut world, &wallets, 20), firsts);
    assert_eq!(receipts(&world), [20; 3]);
    world.run_for(LIFE);
    assert_eq!(receipts(&world), [0; 3]);
    pay_orders(&mut world, &wallets, 20);
    assert_eq!(coins(&mut world, &wallets[1]).unwrap(), "40");
    world.settle();
}

#[test]
fn chosen_ids_need_no_quota_of_memory_but_need_room_on_disk() {
    let (mut world, wallets) = running_with(|memory| memory.record_bytes = 4 << 10);
    let firsts = pay_orders(&mut world, &wallets[..1], 200);
    assert!(firsts.iter().all(|it| matches!(it, Answer::Decided(_, Ok(_)))));
    TOPOLOGY.replicas().for_each(|node| world.resize_disk(node, Some(1)));
    world.run_for(SECOND);
    let read =
        Draft { accesses: vec![Access::read(&*wallets[0])], op: Op::Read, ..payment(&wallets) };
    assert_eq!(
        ask(&mut world, read, Wait::Outcome),
        Answer::Refused(Refusal::DiskFull(PartitionId(0)))
    );
}

#[test]
fn windows_end_in_their_time_on_a_lane_that_has_one_sequencer_left() {
    let (mut world, wallets) = running_on(Topology { lanes: 3, partitions: 3 }, |_| {});
    let usual = write_for(&mut world, LIFE + SECOND);
    for zone in [1, 2] {
        world.kill(NodeId::Sequencer(LaneId(0), Zone(zone)), OUTAGE);
    }
    write_for(&mut world, LIFE);
    let now = world.log_time().millis;
    let [paid, unsent] = [now, now - 1].map(|date| with_date(&wallets[..1], date));
    let first = ask(&mut world, paid.clone(), Wait::Outcome);
    assert!(matches!(first, Answer::Decided(_, Ok(_))), "{first:?}");
    let during = write_for(&mut world, LIFE + 4 * SECOND);
    assert!(during < usual * 5 / 4, "{during} after {usual}");
    assert_eq!(ask(&mut world, paid, Wait::Outcome), first);
    assert_eq!(ask(&mut world, unsent, Wait::Outcome), Answer::Refused(Refusal::Expired));
    world.run_for(OUTAGE / 2);
    world.settle();
}

#[test]
#[should_panic(expected = "IdReused")]
fn known_issue_v32_no_token_can_use_up_anothers_id() {
    let answer = pay_under_a_taken_id(Tenant(8), Wait::Outcome, false);
    assert!(matches!(answer, Answer::Decided(_, Ok(_))), "{answer:?}");
}
