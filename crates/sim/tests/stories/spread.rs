//! Partition 2 stops while a transaction with it holds locks on partition 0. The requests that would
//! queue behind those locks must stay out of the log, or they would stop the healthy partitions too.

use std::time::Duration;

use lockstep_model::{
    Blob, LaneId, Memory, NodeId, PartitionId, Settings, Tenant, Topology, Zone,
    txn::{Access, Check, Condition, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{MS, Micros, SECOND, Scenario, World};

const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const HEALTHY: NodeId = NodeId::Replica(PartitionId(0), Zone(0));
const REFUSED: Answer = Answer::Refused(Refusal::PartitionUnavailable(PartitionId(0)));

fn calm() -> Scenario {
    let scenario = Scenario::calm(1, Topology { lanes: 1, partitions: 3 });
    Scenario { request_gap_us: 100 * SECOND, ..scenario }
}

/// Stops partition 2, and orders a transaction before anyone has noticed.
fn stuck_on(scenario: Scenario, draft: impl Fn(&World) -> Draft) -> World {
    stuck_on_all(scenario, |world| vec![draft(world)])
}

fn stuck_on_all(scenario: Scenario, drafts: impl Fn(&World) -> Vec<Draft>) -> World {
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    for zone in Zone::ALL {
        world.pause(NodeId::Replica(PartitionId(2), zone), 3600 * SECOND);
    }
    drafts(&world).into_iter().for_each(|draft| _ = send(&mut world, draft));
    world.run_for(SECOND);
    assert!(task_bytes(&world) > 0, "nothing is stuck");
    world
}

fn key(world: &World, partition: u16, name: &str) -> Blob {
    world.tag_on(PartitionId(partition), name).into()
}

fn adds(keys: impl IntoIterator<Item = Blob>) -> Draft {
    let mutations = keys.into_iter().map(|key| Mutation::Add(key, 1)).collect();
    Draft { id: None, accesses: Vec::new(), op: Op::Update { checks: Vec::new(), mutations } }
}

fn read(keys: impl IntoIterator<Item = Blob>) -> Draft {
    Draft { id: None, accesses: keys.into_iter().map(Access::read).collect(), op: Op::Read }
}

fn send(world: &mut World, draft: Draft) -> SubmissionId {
    let txn = world.seal(draft);
    world.submit(VIA, &txn, Wait::Outcome, 2 * SECOND)
}

fn ask(world: &mut World, draft: Draft) -> Answer {
    let id = send(world, draft);
    world.demand("it is answered", |world| world.answer(id).is_some());
    world.answer(id).unwrap().clone()
}

fn task_bytes(world: &World) -> u64 {
    world.replica_status(HEALTHY).unwrap().task_bytes
}

/// Demands that all are refused, and that none has joined a queue.
#[track_caller]
fn all_are_kept_out(world: &mut World, drafts: Vec<Draft>) {
    let before = task_bytes(world);
    let send_one = |draft| {
        world.run_for(MS);
        send(world, draft)
    };
    let sent = Vec::from_iter(drafts.into_iter().map(send_one));
    world.run_for(3 * SECOND);
    sent.into_iter().for_each(|id| assert_eq!(world.answer(id), Some(&REFUSED)));
    assert_eq!(task_bytes(world), before);
}

#[track_caller]
fn other_trades_commit(world: &mut World) {
    for number in 0..100 {
        let trade = adds([0, 1].map(|on| key(world, on, &format!("other{number}"))));
        let answer = ask(world, trade);
        assert!(matches!(answer, Answer::Decided(_, Ok(_))), "another trade got {answer:?}");
    }
}

fn players(world: &World, count: usize) -> impl Iterator<Item = Blob> {
    (0..count).map(|number| key(world, 0, &format!("player{number}")))
}

#[test]
fn trades_with_any_of_thousands_of_stuck_players_are_kept_out() {
    let reward = |world: &World| adds(players(world, 2000).chain([key(world, 2, "far")]));
    let mut world = stuck_on(calm(), reward);
    let trade = |player| adds([player, key(&world, 1, "buyer")]);
    let trades = players(&world, 2000).map(trade).collect();
    all_are_kept_out(&mut world, trades);
    other_trades_commit(&mut world);
    world.settle();
}

#[test]
fn look_ups_and_other_uses_of_a_stuck_id_are_kept_out() {
    let id = |world: &World| Some(key(world, 0, "order"));
    let payment =
        |world: &World| Draft { id: id(world), ..adds([0, 2].map(|on| key(world, on, "a"))) };
    let mut world = stuck_on(calm(), payment);
    let look_up = Draft { id: id(&world), accesses: Vec::new(), op: Op::LookUp };
    let reuse = Draft { id: id(&world), ..adds([key(&world, 1, "b")]) };
    all_are_kept_out(&mut world, vec![look_up.clone(), reuse, look_up]);
    other_trades_commit(&mut world);
    world.settle();
}

#[test]
fn reads_behind_a_deposit_that_has_aborted_are_kept_out() {
    let keys = [(0, "wallet"), (0, "neighbour"), (2, "far")];
    let mut world = stuck_on(calm(), |world| read(keys.map(|(on, name)| key(world, on, name))));
    let wallet = key(&world, 0, "wallet");
    let checks = vec![Check { key: key(&world, 0, "payer"), condition: Condition::Exists }];
    let op = Op::Update { checks, mutations: vec![Mutation::Deposit(wallet.clone(), 1)] };
    let answer = ask(&mut world, Draft { id: None, accesses: Vec::new(), op });
    assert!(matches!(answer, Answer::Decided(_, Err(_))), "{answer:?}");
    world.run_for(SECOND);
    all_are_kept_out(&mut world, vec![read([wallet]); 3]);
    other_trades_commit(&mut world);
    world.settle();
}

#[test]
fn a_change_to_a_price_list_that_a_stuck_transaction_reads_is_kept_out_and_its_readers_are_not() {
    for is_scan in [false, true] {
        let mut world = stuck_on(calm(), |world| {
            let prices = Access { prefix: is_scan, ..Access::read(key(world, 0, "prices")) };
            let others = read([(0, "a"), (0, "b"), (2, "far")].map(|(on, it)| key(world, on, it)));
            Draft { accesses: [others.accesses, vec![prices]].concat(), ..others }
        });
        let prices = key(&world, 0, "prices");
        all_are_kept_out(&mut world, vec![adds([prices.clone()])]);
        assert!(matches!(ask(&mut world, read([prices])), Answer::Decided(_, Ok(_))));
        world.settle();
    }
}

#[track_caller]
fn commits(world: &mut World, draft: Draft) {
    let answer = ask(world, draft);
    assert!(matches!(answer, Answer::Decided(_, Ok(_))), "{answer:?}");
}

fn scan(prefix: Blob, access: fn(Blob) -> Access) -> Draft {
    Draft { id: None, accesses: vec![access(prefix).as_prefix()], op: Op::Read }
}

fn row(world: &World, tag: &str, name: &str) -> Blob {
    format!("{}{name}", world.tag_on(PartitionId(0), tag)).into()
}

#[test]
fn a_stuck_key_keeps_out_the_scans_of_its_tag_and_not_its_neighbours() {
    let mut world = stuck_on(calm(), |world| {
        let trade = adds([row(world, "guild", "/coins"), key(world, 0, "a"), key(world, 2, "far")]);
        Draft { accesses: vec![Access::read(row(world, "shop", "/price"))], ..trade }
    });
    let [coins, banner, guild] = ["/coins", "/banner", "/"].map(|it| row(&world, "guild", it));
    let [stock, shop] = ["/stock", "/"].map(|it| row(&world, "shop", it));
    let waiting = vec![read([coins]), scan(guild, Access::read), scan(shop.clone(), Access::write)];
    all_are_kept_out(&mut world, waiting);
    let far = key(&world, 1, "buyer");
    commits(&mut world, adds([banner, stock, far]));
    commits(&mut world, scan(shop, Access::read));
    world.settle();
}

#[test]
fn a_tag_in_which_a_scan_waits_for_a_stuck_key_is_kept_out_whole() {
    let mut world = stuck_on_all(calm(), |world| {
        let trade = adds([row(world, "guild", "/coins"), key(world, 0, "a"), key(world, 2, "far")]);
        vec![trade, scan(row(world, "guild", "/"), Access::read)]
    });
    let banner = row(&world, "guild", "/banner");
    all_are_kept_out(&mut world, vec![read([banner])]);
    world.settle();
}

/// One filter alone would stop one key in 20,000 for the whole outage.
#[test]
fn none_of_a_hundred_thousand_other_keys_is_kept_out_by_chance() {
    let reward = |world: &World| adds(players(world, 2000).chain([key(world, 2, "far")]));
    let mut world = stuck_on(calm(), reward);
    for page in 0..100 {
        let others = (0..1000).map(|at| key(&world, 0, &format!("other{page}-{at}")));
        let others = read(others);
        commits(&mut world, others);
    }
}

/// Partition 2 stops under a flood of transactions on so many keys each, through all sequencers.
/// Partition 0 has the least memory, which nine on 4,000 keys would fill.
fn stuck_on_a_flood_of_wide_transactions(width: u32) -> World {
    let mut scenario = calm();
    scenario.settings.memory.task_bytes = Memory::of(Memory::MIN_BUDGET_BYTES).task_bytes;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    for turn in 0..200u32 {
        for zone in Zone::ALL.into_iter().filter(|_| turn == 30) {
            world.pause(NodeId::Replica(PartitionId(2), zone), 3600 * SECOND);
        }
        let guild = world.tag_on(PartitionId(0), &format!("guild{turn}"));
        let keys = (0..width).map(|at| format!("{guild}{at:0100}").into());
        let keys = Vec::from_iter(keys.chain([key(&world, 2, &format!("far{turn}"))]));
        let txn = world.seal(read(keys));
        let via = NodeId::Sequencer(LaneId(0), Zone(turn as u8 % 3));
        world.submit_as(Tenant(turn % 5), via, &txn, Wait::Outcome, 2 * SECOND);
        world.run_for(MS);
    }
    world.run_for(3 * SECOND);
    assert!(task_bytes(&world) > 0, "nothing is stuck");
    world
}

#[test]
fn stuck_transactions_with_very_many_keys_hold_up_no_trade() {
    // The narrower ones fit in the gateways' windows.
    for width in [4000, 1500] {
        let mut world = stuck_on_a_flood_of_wide_transactions(width);
        other_trades_commit(&mut world);
        world.settle();
    }
}

/// That is over twice what a gate for locks lets through with the least memory.
#[test]
fn wide_transactions_that_are_answered_promptly_are_not_paced_by_their_locks() {
    let mut scenario = calm();
    scenario.settings.memory.task_bytes = Memory::of(Memory::MIN_BUDGET_BYTES).task_bytes;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    let tags = [0, 1].map(|on| world.tag_on(PartitionId(on), "guild"));
    let send_one = |turn: u8| {
        let keys = (0..1000).map(|at| format!("{}{turn}/{at:050}", tags[at % 2]).into());
        let txn = world.seal(read(keys));
        world.run_for(10 * MS);
        world.submit(NodeId::Sequencer(LaneId(0), Zone(turn % 3)), &txn, Wait::Outcome, 2 * SECOND)
    };
    let sent = Vec::from_iter((0..200).map(send_one));
    world.run_for(3 * SECOND);
    for answer in sent.into_iter().map(|id| world.answer(id)) {
        assert!(matches!(answer, Some(Answer::Decided(_, Ok(_)))), "{answer:?}");
    }
    world.settle();
}

fn wide_trade(world: &World, name: &str) -> Draft {
    adds((0..100).map(|at| key(world, at % 2, &format!("{name}{at}"))))
}

/// The locks of this transaction take a third of the share for tasks.
#[test]
fn a_wide_transaction_on_other_keys_commits_beside_many_stuck_locks() {
    let mut scenario = calm();
    scenario.settings.memory.task_bytes = 1 << 20;
    let mut world =
        stuck_on(scenario, |world| adds(players(world, 2000).chain([key(world, 2, "far")])));
    let wide = wide_trade(&world, "other");
    commits(&mut world, wide);
    other_trades_commit(&mut world);
    world.settle();
}

/// Replicas have the least memory for tasks.
fn with_least_memory(mut scenario: Scenario) -> World {
    scenario.settings.memory.task_bytes = Memory::of(Memory::MIN_BUDGET_BYTES).task_bytes;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn pause_partition_2(world: &mut World) {
    for zone in Zone::ALL {
        world.pause(NodeId::Replica(PartitionId(2), zone), 3600 * SECOND);
    }
}

/// So many keys of partition 0, each of which takes a kilobyte while it is locked.
fn long_keys(world: &World, name: &str, count: usize) -> Vec<Blob> {
    let tag = world.tag_on(PartitionId(0), name);
    (0..count).map(|at| format!("{tag}{at:0400}").into()).collect()
}

#[test]
fn a_flood_of_narrow_transactions_as_a_partition_dies_stops_no_other() {
    let mut world = with_least_memory(calm());
    for turn in 0..20_000u32 {
        if turn == 2000 {
            pause_partition_2(&mut world);
        }
        let mut keys = long_keys(&world, &format!("guild{turn}"), 3);
        keys.push(key(&world, 2, "far"));
        let txn = world.seal(read(keys));
        let via = NodeId::Sequencer(LaneId(0), Zone((turn % 3) as u8));
        world.submit(via, &txn, Wait::Outcome, 2 * SECOND);
        world.run_for(10);
    }
    world.run_for(3 * SECOND);
    assert!(task_bytes(&world) > 0, "nothing is stuck");
    other_trades_commit(&mut world);
    world.settle();
}

/// Each request writes a key of the one before it, which is stuck and not reported yet.
#[test]
fn stuck_locks_stop_spreading_from_one_local_request_to_the_next() {
    let mut world = with_least_memory(calm());
    pause_partition_2(&mut world);
    let link = |world: &World, number: u32| long_keys(world, &format!("link{number}"), 12);
    let first = adds(link(&world, 0).into_iter().chain([key(&world, 2, "far")]));
    send(&mut world, first);
    let mut last = None;
    for number in 1..2000 {
        world.run_for(2 * MS);
        let keys = link(&world, number).into_iter().chain(link(&world, number - 1).pop());
        last = Some(send(&mut world, adds(keys)));
    }
    world.run_for(3 * SECOND);
    assert!(task_bytes(&world) > 1 << 20, "the locks did not spread");
    let last = world.answer(last.unwrap());
    assert!(matches!(last, Some(Answer::Decided(_, Ok(_)))), "{last:?}");
    other_trades_commit(&mut world);
    let wide = wide_trade(&world, "other");
    commits(&mut world, wide);
    world.settle();
}

/// Three reads take an eighth of the share, so partition 0 is sent nothing for a while. With timers for
/// slow links, that is longer than a request waits for other reasons.
#[test]
fn other_trades_wait_out_a_spread_of_stuck_locks_however_slow_the_links() {
    let mut scenario = calm();
    scenario.settings.round_trip = Duration::from_millis(45);
    scenario.settings.election_timeout = Duration::from_millis(400);
    let mut world = with_least_memory(scenario);
    pause_partition_2(&mut world);
    for zone in Zone::ALL {
        let keys = long_keys(&world, &format!("guild{}", zone.index()), 900);
        let txn = world.seal(read(keys.into_iter().chain([key(&world, 2, "far")])));
        world.submit(NodeId::Sequencer(LaneId(0), zone), &txn, Wait::Outcome, 2 * SECOND);
    }
    let send_one = |number| {
        world.run_for(10 * MS);
        let trade = adds([0, 1].map(|on| key(&world, on, &format!("other{number}"))));
        send(&mut world, trade)
    };
    let sent = Vec::from_iter((0..200).map(send_one));
    world.run_for(3 * SECOND);
    let share = Memory::of(Memory::MIN_BUDGET_BYTES).task_bytes as u64;
    assert!(task_bytes(&world) > share / 8, "too little is stuck");
    for answer in sent.into_iter().map(|id| world.answer(id)) {
        assert!(matches!(answer, Some(Answer::Decided(_, Ok(_)))), "{answer:?}");
    }
    world.settle();
}

/// Partition 2 is left with one replica, is sent more than half a log at this pace, and then dies.
fn others_go_on_after_a_backlog(gap_us: Micros) {
    let mut scenario = calm();
    scenario.settings.memory.log_bytes = 1 << 20;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(2 * SECOND);
    let put = |world: &World, on| {
        let mutations = vec![Mutation::Put(key(world, on, "bulk"), vec![b'x'; 4000].into())];
        Draft { op: Op::Update { checks: Vec::new(), mutations }, ..adds([]) }
    };
    let [last, others @ ..] = Zone::ALL.map(|zone| NodeId::Replica(PartitionId(2), zone));
    others.into_iter().for_each(|node| world.crash(node, 3600 * SECOND));
    for _ in 0..140 {
        let put = put(&world, 2);
        send(&mut world, put);
        world.run_for(gap_us);
    }
    world.crash(last, 3600 * SECOND);
    for _ in 0..800 {
        let put = put(&world, 0);
        commits(&mut world, put);
    }
    world.settle();
}

#[test]
fn a_partition_that_cannot_checkpoint_gets_no_more_backlog_than_can_be_copied_forward() {
    others_go_on_after_a_backlog(200 * MS);
}

/// The backlog is there before the two replicas' reports have lapsed.
#[test]
fn a_partition_that_dies_in_a_burst_of_writes_fills_no_log() {
    others_go_on_after_a_backlog(10 * MS);
}

/// Partition 0 is sent over half a log that it cannot checkpoint, and these nodes then die. A copy of that
/// backlog takes most of a second, and the token that wrote it goes on writing to another partition.
fn others_go_on_after_a_bulk_load(lanes: u16, victim: fn(Zone) -> NodeId) {
    let mut scenario = Scenario { topology: Topology { lanes, partitions: 3 }, ..calm() };
    scenario.settings.memory.log_bytes = 32 << 20;
    scenario.settings.replay_epochs = Settings::default().replay_epochs;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(2 * SECOND);
    let put = |world: &mut World, on: u16, bytes| {
        let mutations = vec![Mutation::Put(key(world, on, "bulk"), vec![b'x'; bytes].into())];
        let txn =
            world.seal(Draft { op: Op::Update { checks: Vec::new(), mutations }, ..adds([]) });
        let via = NodeId::Sequencer(LaneId(on % lanes), Zone(0));
        let id = world.submit(via, &txn, Wait::Outcome, 2 * SECOND);
        world.demand("it is answered", |world| world.answer(id).is_some());
        let (answer, now) = (world.answer(id), world.now() / MS);
        assert!(matches!(answer, Some(Answer::Decided(_, Ok(_)))), "at {now} ms: {answer:?}");
    };
    for zone in Zone::ALL {
        world.hang_checkpoints(NodeId::Replica(PartitionId(0), zone), 10 * SECOND);
    }
    (0..84).for_each(|_| put(&mut world, 0, 200_000));
    Zone::ALL.into_iter().for_each(|zone| world.crash(victim(zone), 3600 * SECOND));
    // An idle partition's death would go unnoticed for a second.
    let last = world.seal(adds([key(&world, 0, "last")]));
    world.submit(NodeId::Sequencer(LaneId(lanes - 1), Zone(0)), &last, Wait::Outcome, SECOND);
    // The epoch log may need a new leader.
    world.run_for(SECOND * u64::from(lanes > 1));
    (0..2000).for_each(|_| put(&mut world, 1, 20_000));
    world.settle();
}

#[test]
fn a_partition_that_dies_in_a_bulk_load_holds_up_no_other() {
    others_go_on_after_a_bulk_load(1, |zone| NodeId::Replica(PartitionId(0), zone));
}

#[test]
fn a_lane_that_dies_in_a_bulk_load_holds_up_no_other() {
    others_go_on_after_a_bulk_load(3, |zone| NodeId::Sequencer(LaneId(0), zone));
}

/// Each of these partitions is sent so many puts of 200 KB, which it cannot checkpoint, and dies. Four
/// tokens then flood partition 1 with a put every `gap_us`. Once they have stopped, each must be served.
fn writes_go_on_after_a_flood_beside_backlogs(backlogs: &[(u16, u32)], gap_us: Micros) {
    let mut scenario = calm();
    scenario.settings.memory.log_bytes = 32 << 20;
    scenario.settings.replay_epochs = Settings::default().replay_epochs;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(2 * SECOND);
    let put = |world: &mut World, token: u32, on: u16, bytes| {
        let put = Mutation::Put(key(world, on, &format!("bulk{token}")), vec![b'x'; bytes].into());
        let op = Op::Update { checks: Vec::new(), mutations: vec![put] };
        let txn = world.seal(Draft { op, ..adds([]) });
        world.submit_as(Tenant(token + 1), VIA, &txn, Wait::Outcome, 2 * SECOND)
    };
    let replicas = |&(on, _): &_| Zone::ALL.map(|zone| NodeId::Replica(PartitionId(on), zone));
    backlogs.iter().flat_map(replicas).for_each(|node| world.hang_checkpoints(node, 10 * SECOND));
    for (on, turn) in backlogs.iter().flat_map(|&(on, puts)| (0..puts).map(move |it| (on, it))) {
        put(&mut world, turn % 4, on, 200_000);
        world.run_for(10 * MS);
    }
    backlogs.iter().flat_map(replicas).for_each(|node| world.crash(node, 3600 * SECOND));
    // An idle partition's death would go unnoticed for a second.
    backlogs.iter().for_each(|&(on, _)| _ = put(&mut world, 0, on, 10));
    for turn in 0..(2 * SECOND / gap_us) as u32 {
        put(&mut world, turn % 4, 1, 200_000);
        world.run_for(gap_us);
    }
    world.run_for(5 * SECOND);
    let puts: u32 = backlogs.iter().map(|&(_, puts)| puts).sum();
    let kept = world.sequencer_status(VIA).unwrap().slice_bytes;
    assert!(kept >= u64::from(puts) * 190_000, "the backlog is only {kept} bytes");
    for token in 0..4 {
        let id = put(&mut world, token, 1, 20_000);
        world.run_for(SECOND);
        let answer = world.answer(id);
        assert!(matches!(answer, Some(Answer::Decided(_, Ok(_)))), "{answer:?}");
    }
    world.settle();
}

#[test]
fn a_flood_of_writes_leaves_room_to_copy_a_dead_partitions_backlog() {
    writes_go_on_after_a_flood_beside_backlogs(&[(0, 60)], 2 * MS);
    writes_go_on_after_a_flood_beside_backlogs(&[(0, 98)], 10 * MS);
}

/// A backlog is copied whole, so the log must hold it twice.
#[test]
#[should_panic(expected = "Overloaded")]
fn known_issue_h3_writes_go_on_beside_backlogs_of_three_quarters_of_the_logs_share() {
    writes_go_on_after_a_flood_beside_backlogs(&[(0, 90), (2, 36)], 100 * MS);
}

/// The filters in which stuck keys are reported have a greatest size.
#[test]
#[should_panic(expected = "PartitionUnavailable")]
fn known_issue_h3_no_other_key_is_kept_out_by_chance_however_many_are_stuck() {
    let mut world = stuck_on_all(calm(), |world| {
        let players = Vec::from_iter(players(world, 60_000));
        let reward = |some: &[Blob]| read(some.iter().cloned().chain([key(world, 2, "far")]));
        players.chunks(4000).map(reward).collect()
    });
    for page in 0..20 {
        let others = adds((0..1000).map(|at| key(&world, 0, &format!("other{page}-{at}"))));
        commits(&mut world, others);
    }
}
