//! A fee wallet on partition 0, into which all partitions deposit.

use lockstep_model::{
    Event, LaneId, Memory, NodeId, Output, PartitionId, Tenant, Topology, Zone, limits,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{Backup, MS, Micros, SECOND, Scenario, World};

const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));

fn running() -> World {
    started(calm())
}

fn calm() -> Scenario {
    Scenario::calm(1, Topology { lanes: 2, partitions: 3 })
}

fn started(scenario: Scenario) -> World {
    let mut world = World::new(Scenario { request_gap_us: 100 * SECOND, ..scenario });
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn send(world: &mut World, accesses: Vec<Access>, op: Op) -> SubmissionId {
    let txn = world.seal(Draft { id: None, accesses, op });
    let is_up = world.sequencer_status(VIA).is_some();
    let via = if is_up { VIA } else { NodeId::Sequencer(LaneId(1), Zone(0)) };
    world.submit(via, &txn, Wait::Outcome, 10 * SECOND)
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

fn replicas_of(partition: u16) -> [NodeId; 3] {
    Zone::ALL.map(|zone| NodeId::Replica(PartitionId(partition), zone))
}

fn update(mutations: impl IntoIterator<Item = Mutation>) -> Op {
    Op::Update { checks: Vec::new(), mutations: mutations.into_iter().collect() }
}

/// Sends a fee of 1 every 10 ms, from each of these lists of payers in turn, and demands that each
/// commits within half a second. Returns how many it sent.
#[track_caller]
fn fees_commit(world: &mut World, payers: &[&[u16]], span_us: Micros) -> usize {
    let mut sent = Vec::new();
    for turn in 0..(span_us / (10 * MS)) as usize + 50 {
        if turn < (span_us / (10 * MS)) as usize {
            sent.push(pay(world, payers[turn % payers.len()], 1));
        }
        world.run_for(10 * MS);
        if let Some(late) = turn.checked_sub(50) {
            let (answer, now) = (world.answer(sent[late]), world.now() / MS);
            assert!(matches!(answer, Some(Answer::Decided(_, Ok(_)))), "at {now} ms: {answer:?}");
        }
    }
    sent.len()
}

/// Partition 2 stops while it owes the wallet a fee. So does a trade with it that partition 1 hosts,
/// and a reader waits for both.
fn fees_go_on_through_an_outage(stop: impl Fn(&mut World, NodeId)) {
    let mut world = running();
    replicas_of(2).into_iter().for_each(|node| stop(&mut world, node));
    let key = |world: &World, on, name| world.tag_on(PartitionId(on), name).into();
    let adds = [(1, "a"), (1, "b"), (2, "c")].map(|(on, it)| Mutation::Add(key(&world, on, it), 1));
    let fee = Mutation::Deposit(key(&world, 0, "fees"), 1);
    send(&mut world, Vec::new(), update(adds.into_iter().chain([fee.clone()])));
    pay(&mut world, &[2], 1);
    world.run_for(20 * MS);
    read_fees(&mut world);

    let (payers, mut paid): ([&[u16]; 4], _) = ([&[0], &[1], &[0, 1], &[1, 0]], 2);
    let [first, restarted, emptied] = replicas_of(0);
    let mut held = Vec::new();
    for period in 0..6 {
        match period {
            2 => world.crash(restarted, 50 * MS),
            3 => world.restore(emptied, Backup::default(), MS),
            4 => world.crash(first, 50 * MS),
            _ => {}
        }
        paid += fees_commit(&mut world, &payers, 3 * SECOND);
        let status = |node| world.replica_status(node).unwrap();
        let tasks = replicas_of(0).map(|node| status(node).task_bytes);
        held.push([tasks.into_iter().max().unwrap(), status(replicas_of(1)[0]).sent_log_bytes]);
    }
    assert_eq!(world.replica_status(emptied).unwrap().counters.get(Event::TransferFinished), 1);
    assert!((0..2).all(|kind| held[5][kind] <= held[0][kind] * 5 / 4), "{held:?}");

    // A seller who is paid beside the fee does not wait with the wallet.
    let (payer, seller) = (key(&world, 0, "payer"), key(&world, 0, "seller"));
    let sale = [Mutation::Add(payer, -7), Mutation::Deposit(seller, 7), fee];
    let sale = send(&mut world, Vec::new(), update(sale));
    commits(&mut world, sale);
    world.run_for(SECOND);
    let seller = Access::read(key(&world, 0, "seller"));
    let read = send(&mut world, vec![seller], Op::Read);
    assert_eq!(commits(&mut world, read), "7");

    world.heal();
    paid += 1 + fees_commit(&mut world, &payers, 2 * SECOND);
    world.demand_serving();
    let read = read_fees(&mut world);
    assert_eq!(commits(&mut world, read), paid.to_string());
    world.settle();
}

#[test]
fn fees_go_on_in_bounded_memory_while_a_partition_that_owes_one_is_paused() {
    fees_go_on_through_an_outage(|world, node| world.pause(node, 3600 * SECOND));
}

#[test]
fn fees_go_on_in_bounded_memory_while_a_partition_that_owes_one_is_dead() {
    fees_go_on_through_an_outage(|world, node| world.crash(node, 3600 * SECOND));
}

/// The wallet's partition is fed by lane 0, and the payers' by the other two.
fn three_lanes() -> Scenario {
    Scenario::calm(1, Topology { lanes: 3, partitions: 3 })
}

fn fees_go_on_without_the_wallet(stop: impl Fn(&mut World)) {
    let (mut world, payers): (_, [&[u16]; 3]) = (started(three_lanes()), [&[1], &[2], &[1, 2]]);
    let mut paid = fees_commit(&mut world, &payers, SECOND);
    stop(&mut world);
    paid += fees_commit(&mut world, &payers, 5 * SECOND);
    // The sums that this replica keeps must come back from its disk.
    world.crash(replicas_of(1)[0], 50 * MS);
    paid += fees_commit(&mut world, &payers, 5 * SECOND);
    let read = read_fees(&mut world);
    let refusal = Answer::Refused(Refusal::PartitionUnavailable(PartitionId(0)));
    assert_eq!(answer_to(&mut world, read), refusal);

    world.heal();
    paid += fees_commit(&mut world, &payers, 3 * SECOND);
    world.demand_serving();
    let read = read_fees(&mut world);
    assert_eq!(commits(&mut world, read), paid.to_string());
    world.settle();
}

#[test]
fn fees_go_on_while_the_wallets_partition_is_paused() {
    fees_go_on_without_the_wallet(|world| {
        replicas_of(0).into_iter().for_each(|node| world.pause(node, 3600 * SECOND));
    });
}

#[test]
fn fees_go_on_while_the_wallets_partition_is_dead() {
    fees_go_on_without_the_wallet(|world| {
        replicas_of(0).into_iter().for_each(|node| world.crash(node, 3600 * SECOND));
    });
}

#[test]
fn fees_go_on_while_the_lane_that_feeds_the_wallets_partition_is_dead() {
    fees_go_on_without_the_wallet(|world| {
        for zone in Zone::ALL {
            world.crash(NodeId::Sequencer(LaneId(0), zone), 3600 * SECOND);
        }
        // The epoch log may need a new leader.
        world.run_for(SECOND);
    });
}

#[test]
fn a_wallet_that_returns_to_more_collections_than_it_can_queue_catches_up_while_fees_go_on() {
    let mut scenario = three_lanes();
    scenario.settings.memory.task_bytes = 128 << 10;
    let (mut world, payers): (_, [&[u16]; 2]) = (started(scenario), [&[1], &[2]]);
    replicas_of(0).into_iter().for_each(|node| world.crash(node, 3600 * SECOND));
    let mut paid = fees_commit(&mut world, &payers, 40 * SECOND);
    world.heal();
    paid += fees_commit(&mut world, &payers, 3 * SECOND);
    assert!(replicas_of(0).iter().all(|&node| world.replica_status(node).unwrap().serving));
    let read = read_fees(&mut world);
    assert_eq!(commits(&mut world, read), paid.to_string());
    world.settle();
}

/// Kills these nodes, on which the wallet depends, in a cluster whose logs are small.
fn without_the_wallet_for_long(nodes: [NodeId; 3]) -> World {
    let mut scenario = three_lanes();
    scenario.settings.memory.log_bytes = 256 << 10;
    let mut world = started(scenario);
    nodes.into_iter().for_each(|node| world.crash(node, 3600 * SECOND));
    world.run_for(SECOND);
    world
}

#[test]
fn deposits_into_ever_new_keys_of_a_partition_that_stays_away_are_refused_before_they_fill_a_log() {
    for nodes in [replicas_of(0), Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(0), zone))] {
        let (mut world, mut paid) = (without_the_wallet_for_long(nodes), 0);
        let [fees, payer] =
            [(0, "fees"), (1, "payer")].map(|(on, it)| world.tag_on(PartitionId(on), it));
        let refusal = loop {
            let deposits =
                [fees.clone(), format!("{fees}{paid}")].map(|key| Mutation::Deposit(key.into(), 1));
            let mutations = [Mutation::Add(payer.clone().into(), -2)].into_iter().chain(deposits);
            let payment = send(&mut world, Vec::new(), update(mutations));
            match answer_to(&mut world, payment) {
                Answer::Decided(_, Ok(_)) => paid += 1,
                other => break other,
            }
            assert!(paid < 1000, "the wallet's slices have no bound");
        };
        assert_eq!(refusal, Answer::Refused(Refusal::PartitionUnavailable(PartitionId(0))));
        assert!(paid > 100, "only {paid} fees were taken");

        // What has been kept does not stop the logs from being trimmed.
        let key = world.tag_on(PartitionId(1), "bulk");
        for _ in 0..200 {
            let put = Mutation::Put(key.clone().into(), vec![b'x'; 4000].into());
            let put = send(&mut world, Vec::new(), update([put]));
            commits(&mut world, put);
            world.run_for(100 * MS);
        }
        world.heal();
        world.demand_serving();
        let read = read_fees(&mut world);
        assert_eq!(commits(&mut world, read), paid.to_string());
        world.settle();
    }
}

/// Deposits from partition 1 into ever new keys with this prefix, until that is refused.
fn use_up_the_room_for_new_keys(world: &mut World, prefix: &str) {
    for number in 0..2000 {
        let payer = Mutation::Add(world.tag_on(PartitionId(1), "payer").into(), -1);
        let order = Mutation::Deposit(format!("{prefix}{number}").into(), 1);
        let payment = send(world, Vec::new(), update([payer, order]));
        if let Answer::Refused(_) = answer_to(world, payment) {
            return;
        }
    }
    panic!("new keys have no bound");
}

/// The room runs out in the sequencers, in a deputy's, or in the host.
#[test]
fn fees_go_on_once_new_keys_of_the_wallets_partition_are_refused() {
    let lane = Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(0), zone));
    for (nodes, is_host_small) in [(replicas_of(0), false), (lane, false), (replicas_of(0), true)] {
        let mut scenario = three_lanes();
        match is_host_small {
            true => scenario.settings.memory.sent_log_bytes = 64 << 10,
            false => scenario.settings.memory.log_bytes = 256 << 10,
        }
        let mut world = started(scenario);
        nodes.into_iter().for_each(|node| world.crash(node, 3600 * SECOND));
        world.run_for(2 * SECOND);
        let mut paid = fees_commit(&mut world, &[&[1], &[2]], SECOND);
        let orders = world.tag_on(PartitionId(0), "orders");
        use_up_the_room_for_new_keys(&mut world, &orders);
        paid += fees_commit(&mut world, &[&[1], &[2]], 20 * SECOND);

        world.heal();
        world.demand_serving();
        let read = read_fees(&mut world);
        assert_eq!(commits(&mut world, read), paid.to_string());
        world.settle();
    }
}

/// Each return of partition 2 ends the wallet's spell too, after which known keys take memory anew.
#[test]
fn known_keys_do_not_overfill_a_host_while_another_partition_comes_and_goes() {
    let mut scenario = three_lanes();
    scenario.settings.memory.sent_log_bytes = 32 << 10;
    let mut world = started(scenario);
    replicas_of(0).into_iter().for_each(|node| world.crash(node, 3600 * SECOND));
    world.run_for(2 * SECOND);
    let [orders, payer] = [0, 1].map(|on| world.tag_on(PartitionId(on), "orders"));
    use_up_the_room_for_new_keys(&mut world, &orders);
    for _ in 0..12 {
        replicas_of(2).into_iter().for_each(|node| world.crash(node, 1500 * MS));
        world.run_for(2 * SECOND);
        for number in 0..100 {
            let order = Mutation::Deposit(format!("{orders}{number}").into(), 1);
            send(&mut world, Vec::new(), update([Mutation::Add(payer.clone().into(), -1), order]));
            world.run_for(5 * MS);
        }
        world.run_for(SECOND);
        let kept = world.replica_status(replicas_of(1)[0]).unwrap().sent_log_bytes;
        assert!(kept <= 32 << 10, "the host keeps {kept} bytes");
    }
    let trade = [1, 2].map(|on| Mutation::Add(world.tag_on(PartitionId(on), "other").into(), 1));
    let trade = send(&mut world, Vec::new(), update(trade));
    commits(&mut world, trade);
    world.settle();
}

/// The wallet's replicas go on talking, but hear nothing. The logs have room for a few seconds of fees
/// that are not pooled.
#[test]
fn fees_go_on_however_long_the_wallets_replicas_talk_and_do_no_work() {
    let mut scenario = three_lanes();
    scenario.settings.memory.log_bytes = 256 << 10;
    let mut world = started(scenario);
    for replica in replicas_of(0) {
        for zone in Zone::ALL {
            world.cut(NodeId::Sequencer(LaneId(0), zone), replica, 3600 * SECOND);
        }
    }
    world.run_for(SECOND);
    let paid = fees_commit(&mut world, &[&[1], &[2]], 30 * SECOND);
    world.heal();
    world.demand_serving();
    let read = read_fees(&mut world);
    assert_eq!(commits(&mut world, read), paid.to_string());
    world.settle();
}

/// A partition that works is not absent, so nothing is pooled for it.
#[test]
#[should_panic(expected = "Refused")]
fn known_issue_h2_fees_go_on_however_long_the_wallets_replicas_store_no_checkpoint() {
    let mut scenario = three_lanes();
    scenario.settings.memory.log_bytes = 256 << 10;
    let mut world = started(scenario);
    replicas_of(0).into_iter().for_each(|node| world.hang_checkpoints(node, 3600 * SECOND));
    fees_commit(&mut world, &[&[1], &[2]], 60 * SECOND);
}

/// The payers' partition is busy, and the epoch leader cannot hear its lane.
#[test]
fn fees_go_on_however_long_a_busy_partition_is_taken_for_dead_beside_the_wallets() {
    let mut world = without_the_wallet_for_long(replicas_of(0));
    let leader = world.epoch_leader().unwrap();
    let busy = if matches!(leader, NodeId::Sequencer(LaneId(1), _)) { 2 } else { 1 };
    let lane = Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(busy), zone));
    lane.into_iter().for_each(|node| world.cut(node, leader, 3600 * SECOND));
    let [fees, payer] =
        [(0, "fees"), (busy, "payer")].map(|(on, it)| world.tag_on(PartitionId(on), it));
    for _ in 0..3000 {
        let fee =
            [Mutation::Add(payer.clone().into(), -1), Mutation::Deposit(fees.clone().into(), 1)];
        let txn = world.seal(Draft { id: None, accesses: Vec::new(), op: update(fee) });
        let payment = world.submit(lane[0], &txn, Wait::Outcome, 10 * SECOND);
        commits(&mut world, payment);
    }
    assert_eq!(world.epoch_leader(), Some(leader));
    world.heal();
    world.demand_serving();
    let read = read_fees(&mut world);
    assert_eq!(commits(&mut world, read), "3000");
    world.settle();
}

/// The bytes that a sequencer of each living lane keeps for replay, and each host.
fn kept_bytes(world: &World) -> u64 {
    let sequencers = (0..3).map(|lane| NodeId::Sequencer(LaneId(lane), Zone(0)));
    let slices = sequencers.filter_map(|node| Some(world.sequencer_status(node)?.slice_bytes));
    let hosts = [1, 2].map(|on| world.replica_status(replicas_of(on)[0]).unwrap().sent_log_bytes);
    slices.chain(hosts).sum()
}

/// Without pools, these logs have room for five seconds of fees.
fn fees_go_on_however_long(nodes: [NodeId; 3], mut mishap: impl FnMut(&mut World, u8)) {
    let (mut world, payers): (_, [&[u16]; 2]) = (without_the_wallet_for_long(nodes), [&[1], &[2]]);
    let (mut paid, mut kept) = (0, Vec::new());
    for zone in 0..3 {
        mishap(&mut world, zone);
        world.crash(NodeId::Replica(PartitionId(1), Zone(zone)), 50 * MS);
        world.run_for(SECOND);
        paid += fees_commit(&mut world, &payers, 7 * SECOND);
        world.run_for(3 * SECOND);
        kept.push(kept_bytes(&world));
    }
    assert!(kept[2] < kept[0] + 2000, "{kept:?}");

    // The simulator compares each hash that the wallet's replicas give with the serial run's.
    world.heal();
    world.demand("the fees' sequencer knows the time", |world| {
        world.sequencer_status(VIA).is_some_and(|status| status.serving)
    });
    paid += fees_commit(&mut world, &payers, 2 * SECOND);
    world.demand_serving();
    let read = read_fees(&mut world);
    assert_eq!(commits(&mut world, read), paid.to_string());
    world.settle();
}

/// Sequencers that restart have forgotten which pools have begun, and so differ in their slices.
#[test]
fn fees_go_on_however_long_the_wallets_own_partition_stays_away() {
    fees_go_on_however_long(replicas_of(0), |world, zone| {
        world.crash(NodeId::Sequencer(LaneId(0), Zone(zone)), 50 * MS);
    });
}

#[test]
fn fees_go_on_however_long_the_lane_of_the_wallets_partition_stays_away() {
    let lane = Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(0), zone));
    fees_go_on_however_long(lane, |_, _| {});
}

/// Partition 1 holds a pool for the wallet, and must get past its own sellers' pools to complete it.
/// Those must therefore not wait for a reader of the wallet.
#[test]
fn two_partitions_whose_outages_overlapped_do_not_wait_for_each_others_pools() {
    let mut scenario = three_lanes();
    scenario.settings.memory.task_bytes = 256 << 10;
    let mut world = started(scenario);
    replicas_of(0).into_iter().for_each(|node| world.crash(node, 8600 * MS));
    world.run_for(SECOND);
    let paid = fees_commit(&mut world, &[&[1]], SECOND);
    replicas_of(1).into_iter().for_each(|node| world.crash(node, 3600 * SECOND));
    world.run_for(SECOND);

    let [fees, sellers, buyers] = [0, 1, 2]
        .map(|on| world.tag_on(PartitionId(on), ["fees", "sellers", "buyers"][on as usize]));
    let sale = |number: usize| {
        let pay = |at| Mutation::Deposit(format!("{sellers}{number}/{at}").into(), 1);
        let spend = |at| Mutation::Add(format!("{buyers}{number}/{at}").into(), -4);
        update((0..2).map(spend).chain((0..limits::DEPOSIT_KEYS).map(pay)))
    };
    for number in 0..1000 {
        send(&mut world, Vec::new(), sale(number));
        world.run_for(5 * MS);
    }
    // The wallet's partition comes back, and some get in before the wallet is reported as stuck.
    for number in 0..1000 {
        send(&mut world, vec![Access::read(fees.clone())], sale(number % 60));
        world.run_for(MS);
    }
    world.heal();
    world.run_for(5 * SECOND);
    world.demand_serving();
    let read = read_fees(&mut world);
    assert_eq!(commits(&mut world, read), paid.to_string());
    world.settle();
}

/// The simulator compares what each reader sees with the serial run.
#[test]
fn readers_of_a_partition_that_is_wrongly_called_absent_see_exactly_the_earlier_fees() {
    let mut scenario = three_lanes();
    scenario.weather.false_absences = true;
    let (mut world, mut sent) = (started(scenario), Vec::new());
    // The epoch leader's own lane is never misheard, so each partition has a wallet.
    let wallet = |world: &World, on: u16, name| world.tag_on(PartitionId(on % 3), name);
    for turn in 0..1000 {
        let payer = Mutation::Add(wallet(&world, turn, "payer").into(), -1);
        let fee = Mutation::Deposit(wallet(&world, turn / 100, "fees").into(), 1);
        if turn % 3 != turn / 100 % 3 {
            sent.push(send(&mut world, Vec::new(), update([payer, fee])));
        } else if turn % 4 == 0 {
            let far = (turn % 8 == 0).then(|| wallet(&world, turn + 1, "payer"));
            let reads = far.into_iter().chain([wallet(&world, turn, "fees")]).map(Access::read);
            sent.push(send(&mut world, reads.collect(), Op::Read));
        }
        world.run_for(3 * MS);
    }
    for id in sent {
        let answer = answer_to(&mut world, id);
        assert!(matches!(answer, Answer::Decided(_, Ok(_))), "{answer:?}");
    }
    assert!(world.tally().counters.get(Event::CollectionPooled) > 100);
    world.settle();
}

#[test]
fn deposits_into_ever_new_keys_behind_a_stuck_scan_are_refused_before_they_pile_up() {
    let mut scenario = calm();
    scenario.settings.memory.task_bytes = 256 << 10;
    let mut world = started(scenario);
    delay_a_fee(&mut world, 3600 * SECOND);
    let [orders, far] = [0, 2].map(|on| world.tag_on(PartitionId(on), "orders"));
    let own = (0..2).map(|at| Access::read(world.tag_on(PartitionId(0), &format!("own{at}"))));
    let scan = own.chain([Access::read(orders.clone()).as_prefix(), Access::read(far)]).collect();
    send(&mut world, scan, Op::Read);
    world.run_for(SECOND);

    let mut paid = 0;
    let refusal = loop {
        let payer = Mutation::Add(world.tag_on(PartitionId(1), "payer").into(), -1);
        let order = Mutation::Deposit(format!("{orders}{paid}").into(), 1);
        let payment = send(&mut world, Vec::new(), update([payer, order]));
        match answer_to(&mut world, payment) {
            Answer::Decided(_, Ok(_)) => paid += 1,
            other => break other,
        }
        assert!(paid < 300, "the tag's queue has no bound");
    };
    assert_eq!(refusal, Answer::Refused(Refusal::PartitionUnavailable(PartitionId(0))));
    fees_commit(&mut world, &[&[0], &[1]], 2 * SECOND);
    world.settle();
}

#[test]
fn fees_go_on_once_new_keys_under_the_wallets_own_stuck_tag_are_refused() {
    let mut scenario = calm();
    scenario.settings.memory.task_bytes = 1 << 20;
    let mut world = started(scenario);
    delay_a_fee(&mut world, 3600 * SECOND);
    let [fees, far] = [0, 2].map(|on| world.tag_on(PartitionId(on), "fees"));
    let own = (0..2).map(|at| Access::read(world.tag_on(PartitionId(0), &format!("own{at}"))));
    let scan = own.chain([Access::read(fees.clone()).as_prefix(), Access::read(far)]).collect();
    send(&mut world, scan, Op::Read);
    fees_commit(&mut world, &[&[0], &[1]], SECOND);
    use_up_the_room_for_new_keys(&mut world, &fees);
    fees_commit(&mut world, &[&[0], &[1]], 10 * SECOND);
    world.settle();
}

/// Puts `long` into that many keys of partition 0, whose replicas have little memory.
fn with_long_values(long: &str, count: usize, disk_us: Micros) -> (World, Vec<String>) {
    let mut scenario = calm();
    let Memory { checkpoint_bytes, load_bytes, .. } = Memory::of(Memory::MIN_BUDGET_BYTES / 8);
    scenario.settings.memory = Memory {
        cache_bytes: 8 * checkpoint_bytes,
        checkpoint_bytes,
        load_bytes,
        ..scenario.settings.memory
    };
    scenario.disk_us = disk_us;
    let mut world = started(scenario);
    let keys = Vec::from_iter((0..count).map(|at| world.tag_on(PartitionId(0), &format!("v{at}"))));
    for key in &keys {
        let put = Mutation::Put(key.clone().into(), long.into());
        let put = send(&mut world, Vec::new(), update([put]));
        commits(&mut world, put);
    }
    (world, keys)
}

/// Each request is tiny, and has eight of the longest values rewritten.
#[test]
fn deposits_into_long_values_keep_them_and_take_neither_the_memory_nor_the_disk_of_others() {
    const KEYS: usize = 96;
    let long = "z".repeat(limits::VALUE_BYTES);
    let (mut world, keys) = with_long_values(&long, KEYS, 30 * MS);

    // The simulator holds the cache to its share throughout.
    let mut sent = Vec::new();
    for (turn, keys) in (0..).zip(keys.chunks(8).cycle().take(10 * KEYS / 8)) {
        let payer = Mutation::Add(world.tag_on(PartitionId(turn % 2), "hoarder").into(), -8);
        let deposits = keys.iter().map(|key| Mutation::Deposit(key.clone().into(), 1));
        let op = update([payer].into_iter().chain(deposits));
        let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
        sent.push(world.submit_as(Tenant(9), VIA, &txn, Wait::Outcome, 10 * SECOND));
        world.run_for(MS);
    }
    fees_commit(&mut world, &[&[0], &[1, 0]], 2 * SECOND);
    sent.into_iter().for_each(|id| _ = commits(&mut world, id));
    world.demand("the sums are applied", |world| {
        replicas_of(0).iter().all(|&node| world.replica_status(node).unwrap().task_bytes == 0)
    });
    world.run_for(SECOND);
    let read = send(&mut world, vec![Access::read(keys[0].clone())], Op::Read);
    assert!(commits(&mut world, read) == long + " + 10");
    world.settle();
}

/// Some sum is always waiting for the ration, and takes in the amounts of later epochs.
#[test]
fn siblings_go_on_comparing_hashes_through_a_flood_of_deposits_into_long_values() {
    let (mut world, keys) = with_long_values(&"z".repeat(limits::VALUE_BYTES), 48, 5 * MS);
    let count = |world: &World, event| {
        replicas_of(0).map(|node| world.replica_status(node).unwrap().counters.get(event))
    };
    for period in 0..3 {
        let before = [Event::SumsMerged, Event::HashesAgreed].map(|it| (it, count(&world, it)));
        for keys in keys.chunks(limits::DEPOSIT_KEYS).cycle().take(400) {
            let deposits = keys.iter().map(|key| Mutation::Deposit(key.clone().into(), 1));
            send(&mut world, Vec::new(), update(deposits));
            world.run_for(10 * MS);
        }
        for (event, before) in before {
            let grew = count(&world, event).iter().zip(before).all(|(&now, before)| now > before);
            assert!(grew, "no {event:?} in period {period}");
        }
    }
    world.settle();
}

/// The wallet is lent to partition 1 in every epoch. Where only payers use it, its row stays at home.
#[test]
fn payers_that_abort_leave_a_long_value_whole_for_every_reader() {
    let mut world = running();
    let (fees, long) = (world.tag_on(PartitionId(0), "fees"), "z".repeat(300));
    let [word, other] = ["word", "other"].map(|name| world.tag_on(PartitionId(1), name));
    let puts = [&fees, &word].map(|key| Mutation::Put(key.clone().into(), long.clone().into()));
    let put = send(&mut world, Vec::new(), update(puts));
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
    assert_eq!(commits(&mut world, read), format!("{long} + 5"));
    world.settle();
}
