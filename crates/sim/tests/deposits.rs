//! A fee wallet on partition 0, into which all partitions deposit.

use lockstep_model::{
    Event, LaneId, NodeId, Output, PartitionId, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{MS, Micros, SECOND, Scenario, World};

const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));

fn running() -> World {
    let scenario = Scenario::calm(1, Topology { lanes: 2, partitions: 3 });
    let mut world = World::new(Scenario { request_gap_us: 100 * SECOND, ..scenario });
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn send(world: &mut World, accesses: Vec<Access>, op: Op) -> SubmissionId {
    let txn = world.seal(Draft { id: None, accesses, op });
    world.submit(VIA, &txn, Wait::Outcome, 10 * SECOND)
}

/// Takes a fee from a wallet on each of these partitions. The first holds the request's record.
fn pay(world: &mut World, payers: &[u16], fee: i64) -> SubmissionId {
    let wallet = |&at: &u16| Mutation::Add(world.tag_on(PartitionId(at), "payer").into(), -fee);
    let mut mutations: Vec<_> = payers.iter().map(wallet).collect();
    mutations.push(Mutation::Deposit(world.tag_on(PartitionId(0), "fees").into(), fee));
    send(world, Vec::new(), Op::Update { checks: Vec::new(), mutations })
}

fn read_fees(world: &mut World) -> SubmissionId {
    let fees = Access::read(world.tag_on(PartitionId(0), "fees"));
    send(world, vec![fees], Op::Read)
}

fn answer_to(world: &mut World, id: SubmissionId) -> Answer {
    world.demand("it is answered", |world| world.answer(id).is_some());
    world.answer(id).unwrap().clone()
}

/// The value that it read, if any.
#[track_caller]
fn commits(world: &mut World, id: SubmissionId) -> String {
    match answer_to(world, id) {
        Answer::Decided(_, Ok(Output::Rows(rows))) => String::from_utf8_lossy(&rows[0].1).into(),
        Answer::Decided(_, Ok(_)) => String::new(),
        other => panic!("{other:?}"),
    }
}

/// Orders a fee of 1 on partition 2, which then stands still.
fn delay_a_fee(world: &mut World, span_us: Micros) {
    for zone in Zone::ALL {
        world.pause(NodeId::Replica(PartitionId(2), zone), span_us);
    }
    pay(world, &[2], 1);
    world.run_for(30 * MS);
}

#[test]
fn fees_from_all_partitions_need_no_loan() {
    let mut world = running();
    let before = world.tally().counters.get(Event::Lent);
    let payments: Vec<_> = (0..300).map(|turn| pay(&mut world, &[turn % 3], 2)).collect();
    payments.into_iter().for_each(|id| _ = commits(&mut world, id));
    let read = read_fees(&mut world);
    assert_eq!(commits(&mut world, read), "600");
    assert_eq!(world.tally().counters.get(Event::Lent), before);
    world.settle();
}

#[test]
fn a_reader_waits_for_a_late_fee_and_no_payer_waits_for_the_reader() {
    let mut world = running();
    delay_a_fee(&mut world, 2 * SECOND);
    let early = read_fees(&mut world);
    // By now the wallet's tag has been reported as stuck.
    world.run_for(500 * MS);

    // Local to the wallet's partition, hosted there, and hosted elsewhere with and without a loan.
    for payers in [&[0][..], &[0, 1], &[1, 0], &[1], &[0]] {
        let payment = pay(&mut world, payers, 10);
        commits(&mut world, payment);
    }
    assert_eq!(world.answer(early), None);
    assert_eq!(commits(&mut world, early), "1");
    world.run_for(SECOND);
    let late = read_fees(&mut world);
    assert_eq!(commits(&mut world, late), "51");
    world.settle();
}

#[test]
fn fees_that_cannot_be_collected_are_refused_before_they_pile_up() {
    let mut world = running();
    delay_a_fee(&mut world, 8 * SECOND);
    let mut paid = 1;
    let refusal = loop {
        let payment = pay(&mut world, &[1], 1);
        match answer_to(&mut world, payment) {
            Answer::Decided(_, Ok(_)) => paid += 1,
            other => break other,
        }
        assert!(paid < 300, "the wallet's queue has no bound");
    };
    assert_eq!(refusal, Answer::Refused(Refusal::PartitionUnavailable(PartitionId(0))));

    world.run_for(10 * SECOND);
    let read = read_fees(&mut world);
    assert_eq!(commits(&mut world, read), paid.to_string());
    world.settle();
}

/// The wallet is lent to partition 1 in every epoch. Where a payer comes first, its row is cut.
#[test]
fn payers_that_abort_leave_a_long_value_whole_for_every_reader() {
    let mut world = running();
    let (fees, long) = (world.tag_on(PartitionId(0), "fees"), "z".repeat(300));
    let update = |mutations| Op::Update { checks: Vec::new(), mutations };
    let [word, other] = ["word", "other"].map(|name| world.tag_on(PartitionId(1), name));
    let puts = [&fees, &word].map(|key| Mutation::Put(key.clone().into(), long.clone().into()));
    let put = send(&mut world, Vec::new(), update(puts.into()));
    commits(&mut world, put);

    // The simulator compares every outcome with the serial run.
    let mut sent = Vec::new();
    for turn in 0..200 {
        let mut accesses = vec![Access::write(word.clone()), Access::write(other.clone())];
        let op = if turn % 3 == 0 {
            accesses.push(Access::write(fees.clone()));
            Op::Read
        } else {
            // A scan that finds nothing has the deposit bundled, and needs no row itself.
            let scan = Access::read(format!("{fees}/none")).as_prefix();
            accesses.extend((turn % 3 == 1).then_some(scan));
            let fee = Mutation::Deposit(fees.clone().into(), 1);
            update(vec![Mutation::Add(word.clone().into(), -1), fee])
        };
        sent.push(send(&mut world, accesses, op));
        world.run_for(turn % 7 * 200);
    }
    sent.into_iter().for_each(|id| _ = answer_to(&mut world, id));
    let read = read_fees(&mut world);
    assert_eq!(commits(&mut world, read), long);
    let payment = pay(&mut world, &[2], 5);
    commits(&mut world, payment);
    let read = read_fees(&mut world);
    assert_eq!(commits(&mut world, read), format!("{} + 5", &long[..128]));
    world.settle();
}
