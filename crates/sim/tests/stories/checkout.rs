//! Checkout beside other traffic, hostile or honest: no trade is refused, and none waits long.
//!
//! The waits are in simulated time, so they do not depend on the machine that runs the test.

use lockstep_model::{
    AbortCode, Event, LaneId, NodeId, PartitionId, Tenant, Topology, Weight, Zone, limits,
    message::GateId,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{Costs, Kind, MS, Micros, SECOND, Scenario, Seen, Slowness, World};

/// Twelve sequencers, and one partition for everyone to compete for.
const TOPOLOGY: Topology = Topology { lanes: 4, partitions: 1 };
const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
/// It is not in the lane that keeps the partition's gate.
const FAR: NodeId = NodeId::Sequencer(LaneId(3), Zone(0));
const OTHER: Tenant = Tenant(2);
/// Ties at a gate go to the lower tenant, so the game's number gives it no advantage.
const GAME: Tenant = Tenant(100);
/// A partition runs 20,000 transactions a second, so that a flood is cheap to simulate.
const SLOW: Costs = Costs { transaction_ns: 50_000, ..Costs::REALISTIC };
/// And here 5,000.
const CRAWLING: Costs = Costs { transaction_ns: 200_000, ..Costs::REALISTIC };

/// The background load comes with the root token, so every other token has a neighbour.
fn running(topology: Topology, costs: Costs) -> World {
    let mut scenario = Scenario { tenants: 1, costs, ..Scenario::calm(1, topology) };
    scenario.kinds[Kind::Deploy] = 0;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world.demand_module();
    world
}

fn send(world: &mut World, tenant: Tenant, via: NodeId, draft: Draft) -> SubmissionId {
    let txn = world.seal(draft);
    world.submit_as(tenant, via, &txn, Wait::Outcome, 10 * SECOND)
}

fn ask(world: &mut World, tenant: Tenant, draft: Draft) -> Answer {
    let submission_id = send(world, tenant, VIA, draft);
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    world.answer(submission_id).unwrap().clone()
}

fn call(procedure: &str, args: &[&str], accesses: Vec<Access>) -> Draft {
    let args = args.iter().map(|&argument| argument.into()).collect();
    let op = Op::Call { module: "shop".into(), procedure: procedure.into(), args, discover: false };
    Draft { id: None, accesses, op }
}

fn spin(key: &str, fuel: u64) -> Draft {
    call("spin", &[key, &fuel.to_string()], vec![Access::write(key)])
}

fn read(accesses: Vec<Access>) -> Draft {
    Draft { id: None, accesses, op: Op::Read }
}

fn put(key: &str, bytes: usize) -> Draft {
    let mutations = vec![Mutation::Put(key.into(), vec![7; bytes].into())];
    Draft { op: Op::Update { checks: Vec::new(), mutations }, ..read(Vec::new()) }
}

/// So many keys make a request heavy, whatever else it does.
fn wide_read() -> Draft {
    read((0..600).map(|number| Access::read(format!("{{wide}}{number}"))).collect())
}

/// Requests of one kind, and what became of them.
#[derive(Default)]
struct Class {
    open: Vec<(SubmissionId, Micros)>,
    /// Each with how long it took.
    committed_us: Vec<Micros>,
    refused: Vec<(Refusal, Micros)>,
}

impl Class {
    fn send(&mut self, world: &mut World, tenant: Tenant, via: NodeId, draft: Draft) {
        self.open.push((send(world, tenant, via, draft), world.now()));
    }

    /// Call it every millisecond.
    fn collect(&mut self, world: &World) {
        self.open.retain(|&(submission_id, sent)| {
            match world.answer(submission_id) {
                None => return true,
                Some(Answer::Decided(_, Ok(_))) => self.committed_us.push(world.now() - sent),
                Some(Answer::Refused(refusal)) => self.refused.push((*refusal, world.now() - sent)),
                Some(answer) => panic!("{answer:?}"),
            }
            false
        });
    }

    /// Demands that none has been refused.
    fn wait_us(&mut self, percentile: usize) -> Micros {
        assert_eq!(self.refused.first(), None, "{} were refused", self.refused.len());
        self.committed_us.sort_unstable();
        let wait_us = self.committed_us[(self.committed_us.len() - 1) * percentile / 100];
        println!("percentile {percentile} of {} waits: {wait_us} us", self.committed_us.len());
        wait_us
    }
}

/// Sends a trade every 2 ms, and calls `beside` every millisecond. A trade is a cheap call of `spin`.
fn trade(world: &mut World, run_ms: u64, mut beside: impl FnMut(&mut World, u64)) -> Class {
    let mut trades = Class::default();
    for millis in 0.. {
        if millis < run_ms {
            beside(world, millis);
            if millis % 2 == 0 {
                trades.send(world, GAME, VIA, spin(&format!("{{player{millis}}}"), 1));
            }
        } else if trades.open.is_empty() {
            break;
        }
        world.run_for(MS);
        trades.collect(world);
    }
    trades
}

/// The same, but demands that all trades commit, and gives the longest wait.
fn checkout(world: &mut World, run_ms: u64, beside: impl FnMut(&mut World, u64)) -> Micros {
    trade(world, run_ms, beside).wait_us(100)
}

fn count(world: &World, event: Event) -> u64 {
    world.tally().counters.get(event)
}

/// With next to no background load, so that every wait and every count is the story's own.
fn quiet(topology: Topology, change: impl FnOnce(&mut Scenario)) -> World {
    let mut scenario =
        Scenario { tenants: 1, request_gap_us: 3600 * SECOND, ..Scenario::calm(1, topology) };
    change(&mut scenario);
    let mut world = World::new(scenario);
    world.demand_serving();
    let deploy = Op::Deploy { name: "shop".into(), version: 1, code: "shop".into() };
    assert!(matches!(
        ask(&mut world, Tenant::ROOT, Draft { op: deploy, ..read(Vec::new()) }),
        Answer::Decided(..)
    ));
    world.run_for(SECOND);
    world
}

fn any_was_refused(
    world: &World,
    submission_ids: &[SubmissionId],
    is_it: fn(&Refusal) -> bool,
) -> bool {
    let is_refused = |answer: &Answer| matches!(answer, Answer::Refused(refusal) if is_it(refusal));
    submission_ids.iter().any(|&it| world.answer(it).is_some_and(is_refused))
}

/// Each loop takes 16 ms. If each sequencer could admit one without asking, twelve would run back to back.
#[test]
fn endless_loops_through_every_sequencer_at_once_do_not_add_up() {
    let mut world = running(TOPOLOGY, Costs::REALISTIC);
    let volleys = |world: &mut World, millis| {
        for via in TOPOLOGY.sequencers().filter(|_| millis % 1000 == 0) {
            // Its keys make it heavy from the start.
            let mut endless = spin("{spin}", 2 * limits::FUEL);
            endless.accesses.extend((0..1100).map(|it| Access::read(format!("{{wide}}{it}"))));
            send(world, OTHER, via, endless);
        }
    };
    assert!(checkout(&mut world, 4000, volleys) < 100 * MS);
    assert!(world.tally().seen[Seen::OutOfFuel] >= 12);
}

#[test]
fn floods_from_many_tokens_do_not_shut_checkout_out() {
    let mut world = running(TOPOLOGY, Costs { transaction_ns: 15_000, ..Costs::REALISTIC });
    let floods = |world: &mut World, _| {
        for tenant in (2..10).cycle().take(96) {
            send(world, Tenant(tenant), VIA, read(vec![Access::read("{shelf}")]));
        }
    };
    assert!(checkout(&mut world, 2000, floods) < 100 * MS);
    assert!(world.tally().counters.get(Event::PartitionGateFull) > 0);
}

#[test]
fn a_drop_beside_a_second_token_is_refused_for_its_key_and_checkout_is_not() {
    let (mut world, mut claims) = (running(TOPOLOGY, SLOW), Vec::new());
    let drop = |world: &mut World, _| {
        claims.extend((0..40).map(|_| send(world, GAME, VIA, spin("{stock}", 1))));
    };
    assert!(checkout(&mut world, 1000, drop) < 100 * MS);
    assert!(any_was_refused(&world, &claims, |it| matches!(it, Refusal::HotKey { .. })));
}

/// The expensive calls share checkout's token, its connections and even its procedure.
#[test]
fn expensive_calls_are_refused_without_the_trades_that_they_travel_with() {
    let (mut world, mut calls) = (running(TOPOLOGY, Costs::REALISTIC), Vec::new());
    let expensive = |world: &mut World, millis| {
        let key = format!("{{whale{millis}}}");
        calls.extend((0..5).map(|_| send(world, GAME, VIA, spin(&key, 900_000))));
    };
    assert!(checkout(&mut world, 1500, expensive) < 100 * MS);
    assert!(any_was_refused(&world, &calls, |it| matches!(it, Refusal::OverShare { .. })));
}

/// Sends six reads of all four partitions through the first so many sequencers, beside checkout.
/// Gives the number that have run by the end.
fn volley_of_wide_reads(sequencers: usize, run_ms: u64) -> usize {
    const WIDE: Topology = Topology { lanes: 2, partitions: 4 };
    let mut world = running(WIDE, Costs::REALISTIC);
    let prefixes = Vec::from_iter(WIDE.all_partitions().map(|partition| {
        let mut tags = (0..).map(|number| format!("{{guild{number}}}"));
        let tag = tags.find(|tag| WIDE.partition_of(tag.as_bytes()) == partition).unwrap();
        let fill = call("fill", &[&tag, "20", "250000"], vec![Access::write(&*tag).as_prefix()]);
        assert!(matches!(ask(&mut world, Tenant::ROOT, fill), Answer::Decided(_, Ok(_))));
        Access::read(tag).as_prefix()
    }));
    let vias = Vec::from_iter(WIDE.sequencers().take(sequencers));
    let mut reads = Vec::new();
    let volley = |world: &mut World, millis| {
        let vias = vias.iter().cycle().take(6).filter(|_| millis == 200);
        reads.extend(vias.map(|&via| send(world, OTHER, via, read(prefixes.clone()))));
        // Each read moves 15 MB to its host.
        let have_run =
            reads.iter().filter(|&&it| matches!(world.answer(it), Some(Answer::Decided(..))));
        assert!(millis > 400 || have_run.count() <= 3);
    };
    assert!(checkout(&mut world, run_ms, volley) < 100 * MS);
    let is_too_large = |answer: &&Answer| matches!(answer, Answer::Decided(_, Err(abort)) if abort.code == AbortCode::TooLarge);
    reads.iter().filter_map(|&it| world.answer(it)).filter(is_too_large).count()
}

#[test]
fn reads_that_borrow_from_many_partitions_do_not_all_run_at_once() {
    assert!(volley_of_wide_reads(1, 2000) > 0);
    assert!(volley_of_wide_reads(6, 2000) > 0);
    // All must run within their timeout.
    assert_eq!(volley_of_wide_reads(6, 10_200), 6);
}

#[test]
fn a_client_that_sends_heavy_requests_one_at_a_time_never_waits_long() {
    let mut world = running(TOPOLOGY, Costs::REALISTIC);
    ask(&mut world, OTHER, wide_read());
    for _ in 0..20 {
        let sent = world.now();
        assert!(matches!(ask(&mut world, OTHER, wide_read()), Answer::Decided(_, Ok(_))));
        assert!(world.now() - sent < 100 * MS);
    }
}

/// Keeps one call in flight that uses all its fuel.
fn load(world: &mut World, loads: &mut Class) {
    loads.collect(world);
    if loads.open.is_empty() {
        loads.send(world, OTHER, VIA, spin("{bulk}", limits::FUEL));
    }
}

#[test]
fn long_runs_rest_beside_checkout_and_not_beside_one_read_a_second() {
    let loads_beside = |reads_per_second: u64| {
        let (mut world, mut loads) = (quiet(TOPOLOGY, |_| {}), Class::default());
        for millis in 0..5000 {
            if reads_per_second > 0 && millis % 1000 == 0 {
                send(&mut world, GAME, VIA, read(vec![Access::read("{ann}")]));
            }
            load(&mut world, &mut loads);
            world.run_for(MS);
        }
        loads.committed_us.len()
    };
    let (alone, beside) = (loads_beside(0), loads_beside(1));
    assert!(alone > 150 && beside * 10 > alone * 9, "{alone} and {beside}");

    let (mut world, mut loads) = (quiet(TOPOLOGY, |_| {}), Class::default());
    let mut trades = trade(&mut world, 8000, |world, _| load(world, &mut loads));
    assert!(trades.wait_us(80) < 12 * MS && trades.wait_us(100) < 50 * MS);
    assert!(loads.refused.is_empty() && loads.committed_us.len() > 10);
}

/// The drop is three times what the partition can do.
#[test]
fn a_refusal_is_prompt_says_when_to_retry_and_leaves_the_partition_busy() {
    let (mut world, mut claims) = (quiet(TOPOLOGY, |it| it.costs = SLOW), Class::default());
    let mut trades = trade(&mut world, 1500, |world, _| {
        claims.collect(world);
        for via in (0..10).flat_map(|_| TOPOLOGY.sequencers().step_by(2)) {
            claims.send(world, GAME, via, spin("{stock}", 1));
        }
    });
    assert!(trades.wait_us(75) < 50 * MS);
    assert!(claims.committed_us.len() > 1500 * 15, "only {} ran", claims.committed_us.len());
    assert!(claims.refused.len() > 1500 * 30);
    for &(refusal, took_us) in &claims.refused {
        assert!(matches!(refusal, Refusal::HotKey { retry_after_ms: 100..1000 }), "{refusal:?}");
        assert!(took_us < 5 * MS);
    }
}

/// The room for records is what the least budget has left at peak load.
#[test]
fn a_brief_stall_gets_no_call_refused_although_the_room_for_records_is_small() {
    let topology = Topology { lanes: 10, partitions: 1 };
    let mut world = quiet(topology, |it| it.settings.memory.record_bytes = 64 << 20);
    checkout(&mut world, 600, |world, millis| {
        if millis == 100 {
            topology.replicas().for_each(|node| world.pause(node, 300 * MS));
        }
    });
}

/// Checkout needs 65% of the partition, which is more than an equal share.
#[test]
fn a_weight_lets_checkout_outrank_a_flood() {
    let refused_with = |weight: u8| {
        let (mut world, mut trades) = (quiet(TOPOLOGY, |it| it.costs = SLOW), Class::default());
        world.weights.insert(GAME, Weight(weight.try_into().unwrap()));
        for millis in 0..2000 {
            for number in 0..12 {
                trades.send(
                    &mut world,
                    GAME,
                    VIA,
                    spin(&format!("{{player{millis}-{number}}}"), 1),
                );
            }
            (0..20).for_each(|_| {
                _ = send(&mut world, OTHER, VIA, read(vec![Access::read("{shelf}")]))
            });
            world.run_for(MS);
            trades.collect(&world);
        }
        trades.refused.len()
    };
    assert!(refused_with(1) > 0);
    assert_eq!(refused_with(4), 0);
}

/// Together they take about half of the partition, and come through sequencers that do not keep its gate.
#[test]
fn a_heavy_load_that_has_room_is_not_held_back_even_on_slow_links() {
    let (mut world, mut swaps) = (quiet(TOPOLOGY, |it| it.distance_us = 3 * MS), Class::default());
    let mut alone = trade(&mut world, 500, |_, _| {});
    let mut trades = trade(&mut world, 3000, |world, millis| {
        swaps.collect(world);
        let via = TOPOLOGY.sequencers().nth(millis as usize / 4 % 12).unwrap();
        if millis % 4 == 0 {
            swaps.send(world, OTHER, via, spin(&format!("{{guild{millis}}}"), 1_900_000));
        }
    });
    assert!(trades.wait_us(99) < alone.wait_us(99) + 10 * MS);
    assert!(swaps.wait_us(50) < alone.wait_us(50) + 15 * MS);
    // Each sequencer learns the cost from its first few.
    assert!(count(&world, Event::AllowanceRaised) < 12 * 12);
}

#[test]
fn a_few_expensive_calls_among_cheap_ones_do_not_run_twice() {
    let (mut world, mut calls) = (quiet(TOPOLOGY, |_| {}), Class::default());
    let via = world.lane_leader(LaneId(0)).unwrap();
    for millis in 0..3000 {
        let fuel = if millis % 30 == 0 { 400_000 } else { 1 };
        calls.send(&mut world, GAME, via, spin(&format!("{{player{millis}}}"), fuel));
        world.run_for(MS);
        calls.collect(&world);
    }
    assert!(calls.wait_us(99) < 20 * MS);
    assert!(
        count(&world, Event::AllowanceRaised) < 15,
        "{}",
        count(&world, Event::AllowanceRaised)
    );
}

#[test]
fn a_caller_who_waits_only_until_saved_is_not_slowed_by_the_full_allowance() {
    let mut world = quiet(TOPOLOGY, |it| it.costs = SLOW);
    trade(&mut world, 1000, |_, _| {});
    let began = world.now();
    for number in 0..50 {
        let txn = world.seal(spin(&format!("{{log{number}}}"), 1));
        let submission_id = world.submit_as(OTHER, VIA, &txn, Wait::Saved, SECOND);
        while world.answer(submission_id).is_none() {
            world.run_for(MS);
        }
        assert!(matches!(world.answer(submission_id), Some(Answer::Saved(_))));
    }
    assert!(world.now() - began < 50 * 15 * MS, "{} us", world.now() - began);
}

#[test]
fn writes_that_wait_only_until_saved_are_not_refused_for_coming_together() {
    let mut world = quiet(TOPOLOGY, |it| it.costs = SLOW);
    trade(&mut world, 1000, |_, _| {});
    let submit = |number| {
        let txn = world.seal(spin(&format!("{{log{number}}}"), 1));
        world.submit_as(OTHER, VIA, &txn, Wait::Saved, SECOND)
    };
    let burst: Vec<_> = (0..20).map(submit).collect();
    world.run_for(SECOND);
    for answer in burst.into_iter().map(|submission_id| world.answer(submission_id)) {
        assert!(matches!(answer, Some(Answer::Saved(_) | Answer::Decided(_, Ok(_)))), "{answer:?}");
    }
}

/// Each write is small beside what a partition can do, but together they are twice what the lane's
/// sequencers can carry.
#[test]
fn a_flood_of_bytes_is_held_at_the_sequencers_own_gate() {
    const WIDE: Topology = Topology { lanes: 1, partitions: 8 };
    let slow_links = Costs { link_bytes_per_us: 30, ..Costs::REALISTIC };
    let (mut world, mut writes) = (quiet(WIDE, |it| it.costs = slow_links), Class::default());
    let mut trades = trade(&mut world, 2000, |world, millis| {
        writes.collect(world);
        for number in 0..6 {
            let page = format!("{{page{}-{number}}}", millis % 20);
            writes.send(world, OTHER, VIA, put(&page, 10_000));
        }
    });
    assert!(trades.wait_us(90) < 150 * MS);
    let is_for_lane =
        |it: &Refusal| matches!(it, Refusal::OverShare { gate: GateId::Sequencer, .. });
    assert!(!writes.refused.is_empty() && writes.refused.iter().all(|(it, _)| is_for_lane(it)));
}

/// One partition could not run these trades, but it only has to lend one row to each host an epoch.
#[test]
fn a_price_list_that_every_trade_reads_does_not_limit_the_cluster_to_one_partition() {
    const WIDE: Topology = Topology { lanes: 1, partitions: 8 };
    let (mut world, mut trades) = (quiet(WIDE, |it| it.costs = SLOW), Class::default());
    for millis in 0..1500 {
        for number in 0..40 {
            let player = format!("{{player{millis}-{number}}}");
            let mut trade = Draft { id: Some(player.clone().into()), ..spin(&player, 1) };
            trade.accesses.push(Access::read("{prices}"));
            trades.send(&mut world, GAME, VIA, trade);
        }
        world.run_for(MS);
        trades.collect(&world);
    }
    assert!(trades.wait_us(99) < 50 * MS);
}

/// The keeper still sends, and so still seems to lead, but no ask from the other lane reaches it.
#[test]
fn a_gate_whose_keeper_does_not_answer_is_kept_by_another_member() {
    let (mut world, mut swaps) = (quiet(TOPOLOGY, |_| {}), Class::default());
    let keeper = world.lane_leader(LaneId(0)).unwrap();
    for millis in 0..2000 {
        if millis == 500 {
            world.cut(FAR, keeper, 10 * SECOND);
        } else if millis % 10 == 5 {
            swaps.send(&mut world, GAME, FAR, spin(&format!("{{guild{millis}}}"), 3_000_000));
        }
        world.run_for(MS);
        swaps.collect(&world);
    }
    assert!(swaps.wait_us(100) < 200 * MS && swaps.open.len() < 10);
}

/// One slow batch makes the sequencer slow its own gate. That must not keep out the next batch, which
/// would show that all is well again.
#[test]
fn a_bulk_load_goes_on_after_a_batch_that_was_slow_to_be_ordered() {
    let (mut world, mut loads) = (quiet(TOPOLOGY, |_| {}), Class::default());
    for millis in 0..4000 {
        loads.collect(&world);
        while loads.open.len() < 4 {
            let put = |row| Mutation::Put(format!("{{bulk}}{row}").into(), vec![7; 200_000].into());
            let op = Op::Update { checks: Vec::new(), mutations: (0..15).map(put).collect() };
            loads.send(&mut world, OTHER, VIA, Draft { op, ..read(Vec::new()) });
        }
        if millis == 500 {
            TOPOLOGY.sequencers().skip(1).for_each(|node| world.pause(node, 200 * MS));
        }
        world.run_for(MS);
    }
    assert!(loads.wait_us(100) < SECOND && loads.open.iter().all(|it| world.now() - it.1 < SECOND));
}

/// Each flood alone is more than the partition can do.
#[test]
fn more_procedures_and_sequencers_do_not_buy_a_token_a_larger_share() {
    let mut world = quiet(TOPOLOGY, |it| it.costs = CRAWLING);
    let (mut plain, mut greedy) = (Class::default(), Class::default());
    let mut trades = trade(&mut world, 1500, |world, millis| {
        plain.collect(world);
        greedy.collect(world);
        for (number, via) in TOPOLOGY.sequencers().step_by(2).enumerate() {
            let key = format!("{{page{millis}-{number}}}");
            plain.send(world, Tenant(3), VIA, read(vec![Access::read(&*key)]));
            let drafts = [read(vec![Access::read(&*key)]), spin(&key, 1), put(&key, 1)];
            greedy.send(world, OTHER, via, drafts[number % 3].clone());
        }
    });
    let (plain, greedy) = (plain.committed_us.len(), greedy.committed_us.len());
    assert!(trades.wait_us(90) < 100 * MS);
    assert!(greedy * 2 < plain * 3, "{greedy} against {plain}");
}

#[test]
fn a_flood_of_reads_is_refused_without_the_same_tokens_trades() {
    let (mut world, mut reads) = (quiet(TOPOLOGY, |it| it.costs = SLOW), Class::default());
    let flood = |world: &mut World, _| {
        reads.collect(world);
        (0..40).for_each(|_| reads.send(world, GAME, VIA, read(vec![Access::read("{shelf}")])));
    };
    assert!(checkout(&mut world, 1000, flood) < 100 * MS);
    assert!(!reads.refused.is_empty());
}

/// An administrator's listing passes no gate. Asking the gate's keeper first would take 6 ms or more.
#[test]
fn a_trade_does_not_wait_for_a_gate_that_has_room() {
    let median_us = |tenant: Tenant, draft: Draft| {
        let (mut world, mut sent) =
            (quiet(TOPOLOGY, |it| it.distance_us = 3 * MS), Class::default());
        for _ in 0..100 {
            sent.send(&mut world, tenant, FAR, draft.clone());
            while !sent.open.is_empty() {
                world.run_for(MS);
                sent.collect(&world);
            }
        }
        sent.wait_us(50)
    };
    let listing = Draft { op: Op::ListModules, ..read(Vec::new()) };
    assert!(median_us(GAME, spin("{ann}", 1)) < median_us(Tenant::ROOT, listing) + 3 * MS);
}

/// Twenty runs of 16 ms pass the gate one by one, and gather behind one slow load.
#[test]
fn trades_run_between_long_calls_that_became_ready_together() {
    let (mut world, mut calls) = (quiet(TOPOLOGY, |_| {}), Class::default());
    let long = |number| spin(&format!("{{bulk{number}}}"), limits::FUEL);
    (0..20).for_each(|number| _ = ask(&mut world, OTHER, long(number)));
    // A sibling whose load ended at another time would answer the trades.
    for replica in TOPOLOGY.replicas() {
        match replica.zone() {
            Zone(0) => world.slow_down(replica, Slowness::Disk(8 * SECOND), 50 * MS),
            _ => world.pause(replica, 10 * SECOND),
        }
    }
    for number in 0..20 {
        let mut long = long(number);
        long.accesses.push(Access::read("{cold}"));
        calls.send(&mut world, OTHER, VIA, long);
        world.run_for(40 * MS);
    }
    calls.collect(&world);
    assert_eq!(calls.open.len(), 20, "the calls have not gathered");
    assert!(checkout(&mut world, 1800, |world, _| calls.collect(world)) < 100 * MS);
    assert_eq!(calls.committed_us.len(), 20);
}

/// A run of half the limit earns no rest. So the token teaches that cost, and then sends endless loops.
#[test]
fn a_token_that_pays_for_half_of_the_longest_run_does_not_get_the_whole() {
    let mut world = quiet(TOPOLOGY, |_| {});
    for _ in 0..20 {
        ask(&mut world, OTHER, spin("{bulk}", limits::FUEL / 2));
    }
    let loops = |world: &mut World, millis| {
        for number in (0..30).filter(|_| millis == 100) {
            send(world, OTHER, VIA, spin(&format!("{{bulk{number}}}"), 2 * limits::FUEL));
        }
    };
    assert!(trade(&mut world, 500, loops).wait_us(50) < 15 * MS);
    assert!((1..10).contains(&world.tally().seen[Seen::OutOfFuel]));
}

/// The calls that time out would have taken the partition 400 ms.
#[test]
fn a_token_does_not_pay_for_requests_that_timed_out_in_line() {
    let mut world = quiet(TOPOLOGY, |_| {});
    let swap = || spin("{guild}", limits::FUEL / 4);
    for _ in 0..20 {
        ask(&mut world, OTHER, swap());
    }
    for _ in 0..100 {
        let txn = world.seal(swap());
        world.submit_as(OTHER, VIA, &txn, Wait::Outcome, 20 * MS);
    }
    world.run_for(100 * MS);
    let sent = world.now();
    assert!(matches!(ask(&mut world, OTHER, swap()), Answer::Decided(_, Ok(_))));
    assert!(world.now() - sent < 50 * MS, "{} us", world.now() - sent);
}

/// The calls are twice what the partition can do. Most are small, so a large one passes its first
/// allowance, and is admitted again.
#[test]
fn an_overload_finishes_the_calls_that_it_starts() {
    (1..=20).for_each(overload_with_calls);
}

fn overload_with_calls(seed: u64) {
    let mut world = quiet(TOPOLOGY, |it| it.seed = seed);
    let (mut small, mut large) = (Class::default(), Class::default());
    let mut trades = trade(&mut world, 2000, |world, millis| {
        small.collect(world);
        large.collect(world);
        for number in 0..4 {
            let key = format!("{{guild{millis}-{number}}}");
            small.send(world, OTHER, VIA, spin(&key, limits::FUEL / 64));
        }
        if millis % 4 == 0 {
            large.send(world, OTHER, VIA, spin(&format!("{{bulk{millis}}}"), limits::FUEL / 4));
        }
    });
    assert!(large.committed_us.len() > 50, "only {} ran", large.committed_us.len());
    assert!(large.refused.iter().all(|&(_, took_us)| took_us < 100 * MS));
    assert!(trades.wait_us(100) < 100 * MS);
}

/// While cheap calls keep coming, every call is charged as cheap, and may still run for a millisecond.
#[test]
fn expensive_calls_that_hide_among_cheap_ones_are_paid_for_afterwards() {
    let mut world = quiet(TOPOLOGY, |_| {});
    let via = world.lane_leader(LaneId(0)).unwrap();
    let mut trades = trade(&mut world, 1500, |world, millis| {
        for (number, fuel) in [1, 1_000_000, 1_000_000].into_iter().enumerate() {
            send(world, OTHER, via, spin(&format!("{{guild{millis}-{number}}}"), fuel));
        }
    });
    assert!(trades.wait_us(50) < 35 * MS && trades.wait_us(100) < 100 * MS);
}

/// Reads of cold keys queue for slow disks, so the gate learns to admit very little. Checkout takes
/// under 3% of the partition.
#[test]
fn checkout_is_spared_the_slowdown_that_a_flood_of_cold_reads_causes() {
    let mut world = quiet(TOPOLOGY, |it| it.costs = SLOW);
    for replica in TOPOLOGY.replicas() {
        world.slow_down(replica, Slowness::Disk(150 * MS), 10 * SECOND);
    }
    let mut trades = trade(&mut world, 3000, |world, millis| {
        for number in 0..10 {
            let cold = Access::read(format!("{{archive{millis}-{number}}}"));
            send(world, OTHER, VIA, read(vec![cold]));
        }
    });
    assert!(trades.wait_us(99) < 150 * MS);
}

/// A rest outlasts a copy's life, so the call that waits it out is granted too late to run.
#[test]
fn a_token_does_not_rest_for_calls_that_expired_in_line() {
    let lifetime = std::time::Duration::from_millis(300);
    let mut world = quiet(TOPOLOGY, |it| it.settings.copy_lifetime = lifetime);
    let mut loads = Class::default();
    trade(&mut world, 3000, |world, _| load(world, &mut loads));
    let before = loads.committed_us.len();
    trade(&mut world, 5000, |world, _| load(world, &mut loads));
    assert!(!loads.refused.is_empty(), "no call has expired");
    assert!(loads.committed_us.len() >= before + 3, "the token starves");
}

/// The gate has room, but its keeper is 6 ms away.
#[test]
fn a_call_that_times_out_in_line_is_told_of_an_overload_only_if_there_is_one() {
    let mut world = quiet(TOPOLOGY, |it| it.distance_us = 3 * MS);
    let wider = || read((0..3000).map(|it| Access::read(format!("{{wide}}{it}"))).collect());
    let refusal = |world: &mut World, timeout_us| {
        let txn = world.seal(wider());
        let submission_id = world.submit_as(OTHER, FAR, &txn, Wait::Outcome, timeout_us);
        world.run_for(timeout_us + MS);
        match world.answer(submission_id) {
            Some(Answer::Refused(refusal)) => refusal.code(),
            answer => panic!("{answer:?}"),
        }
    };
    assert_eq!(refusal(&mut world, 6 * MS), "late");
    (0..50).for_each(|_| _ = send(&mut world, OTHER, FAR, wider()));
    assert_eq!(refusal(&mut world, 30 * MS), "overloaded");
}

/// Each trade is of a player who is not in the cache, and the flood names those players' tags too.
#[test]
fn checkout_does_not_wait_for_the_loads_of_another_token_which_is_held_back_instead() {
    let mut world = quiet(TOPOLOGY, |_| {});
    for replica in TOPOLOGY.replicas() {
        world.slow_down(replica, Slowness::Disk(30 * MS), 10 * SECOND);
    }
    let mut reads = Vec::new();
    let flood = |world: &mut World, millis| {
        if millis % 20 == 0 {
            let unknown = (0..1500).map(|number| format!("{{archive{millis}-{number}}}"));
            let players = (millis + 20..millis + 40).map(|it| format!("{{player{it}}}/other"));
            let keys = unknown.chain(players).map(Access::read);
            reads.push(send(world, OTHER, VIA, read(keys.collect())));
        }
    };
    assert!(checkout(&mut world, 1200, flood) < 100 * MS);
    assert!(count(&world, Event::ThrottledDiskShare) > 0);
    assert!(any_was_refused(&world, &reads, |it| *it == Refusal::Overloaded));
    let has_run = |&it: &_| matches!(world.answer(it), Some(Answer::Decided(_, Ok(_))));
    assert!(reads.iter().any(has_run));
}

/// The seller's wallet is busy enough to be a contended set, or else to have many writers in line.
#[test]
fn a_drop_gets_no_request_for_another_busy_key_refused() {
    const TWO: Topology = Topology { lanes: 1, partitions: 2 };
    // Payments that come together are judged together, so only a longer burst finds many in line.
    for (is_from_abroad, burst_ms) in [(true, 1), (false, 1), (false, 10)] {
        let mut world = quiet(TWO, |it| it.costs = SLOW);
        let [stock, seller] = ["stock", "seller"].map(|name| world.tag_on(PartitionId(0), name));
        let (mut claims, mut payments) = (Class::default(), Class::default());
        for millis in 0..2000 {
            let buyer = world.tag_on(PartitionId(is_from_abroad.into()), &format!("b{millis}-"));
            let mut payment = spin(&seller, 1);
            payment.accesses.push(Access::write(buyer));
            let is_in_burst = millis % (20 * burst_ms) < burst_ms;
            let count = if is_from_abroad { 1 } else { 60 * usize::from(is_in_burst) };
            (0..count).for_each(|_| payments.send(&mut world, GAME, VIA, payment.clone()));
            for _ in (0..50).filter(|_| millis >= 500) {
                claims.send(&mut world, GAME, VIA, spin(&stock, 1));
            }
            world.run_for(MS);
            [&mut claims, &mut payments].into_iter().for_each(|it| it.collect(&world));
        }
        assert!(claims.refused.iter().any(|it| matches!(it.0, Refusal::HotKey { .. })));
        assert!(payments.wait_us(90) < 100 * MS);
    }
}

/// Checkout needs a quarter of the partition, which is more than a tenth.
#[test]
fn many_drops_at_once_have_one_flows_share_between_them() {
    let (mut world, mut trades) = (quiet(TOPOLOGY, |it| it.costs = SLOW), Class::default());
    for millis in 0..1500 {
        for number in 0..45 {
            send(&mut world, GAME, VIA, spin(&format!("{{stock{}}}", number % 9), 1));
        }
        for number in (0..5).filter(|_| millis >= 300) {
            trades.send(&mut world, GAME, VIA, spin(&format!("{{player{millis}-{number}}}"), 1));
        }
        world.run_for(MS);
        trades.collect(&world);
    }
    assert!(trades.wait_us(90) < 100 * MS);
}

/// Each run takes 16 ms, and its result reaches the gateway long before its epoch does.
#[test]
fn a_sequencer_that_hears_epochs_late_does_not_spare_a_token_its_rests() {
    const LATE: NodeId = NodeId::Sequencer(LaneId(0), Zone(1));
    let (mut world, mut loads) = (quiet(TOPOLOGY, |_| {}), Vec::new());
    // It must never have heard one in time, so it starts afresh and gets only short timeouts.
    world.crash(LATE, 10 * MS);
    world.run_for(SECOND);
    trade(&mut world, 6000, |world, millis| {
        if millis % 120 == 0 {
            world.withhold_epochs(LATE, 100 * MS);
            let txn = world.seal(spin("{bulk}", limits::FUEL));
            loads.push(world.submit_as(OTHER, LATE, &txn, Wait::Outcome, 70 * MS));
        }
    });
    let has_run = |&&it: &&_| matches!(world.answer(it), Some(Answer::Decided(_, Ok(_))));
    let runs = loads.iter().filter(has_run).count();
    assert!((10..38).contains(&runs), "{runs} long runs of 50");
}

/// The reader names 4,000 keys that are not cached, and one player. It holds its locks until its own
/// share of a slow disk has loaded them all.
fn lock_a_player_for_long(world: &mut World) {
    for replica in TOPOLOGY.replicas() {
        world.slow_down(replica, Slowness::Disk(800 * MS), 10 * SECOND);
    }
    let cold = (0..4000).map(|number| format!("{{archive{number}}}"));
    send(world, OTHER, VIA, read(cold.chain(["{victim}".into()]).map(Access::read).collect()));
    world.run_for(400 * MS);
}

#[test]
fn a_trade_waits_out_another_tokens_long_lock_and_is_not_refused() {
    let (mut world, mut trades) = (quiet(TOPOLOGY, |_| {}), Class::default());
    lock_a_player_for_long(&mut world);
    trades.send(&mut world, GAME, VIA, spin("{victim}", 1));
    while !trades.open.is_empty() {
        world.run_for(MS);
        trades.collect(&world);
    }
    assert!(trades.wait_us(100) > SECOND && count(&world, Event::ThrottledStuck) > 0);
}

#[test]
fn a_crowd_behind_a_long_lock_is_still_refused_whether_it_wants_one_key_or_many() {
    let one_key: fn(usize) -> String = |_| "{victim}".into();
    let many_keys = |number| format!("{{archive{number}}}");
    for (key, most_left, code) in [(one_key, 32, "hot_key"), (many_keys, 256, "overloaded")] {
        let (mut world, mut claims) = (quiet(TOPOLOGY, |_| {}), Class::default());
        lock_a_player_for_long(&mut world);
        (0..1000).for_each(|number| claims.send(&mut world, GAME, VIA, spin(&key(number), 1)));
        world.run_for(500 * MS);
        claims.collect(&world);
        assert!(claims.open.len() <= most_left, "{} still wait", claims.open.len());
        let is_for_locks = |it: &Refusal| it.code() == "hot_key" || *it == Refusal::Overloaded;
        assert!(claims.refused.iter().all(|it| it.0.code() == code && is_for_locks(&it.0)));
    }
}

/// Each call has 1 KB, and discovers 500 KB of keys.
#[test]
fn calls_that_discover_large_sets_of_keys_pay_for_them() {
    const TWO: Topology = Topology { lanes: 2, partitions: 2 };
    let mut world = running(TWO, Costs::REALISTIC);
    let args = vec!["k".repeat(500).into(), "1000".into()];
    let op = Op::Call { module: "shop".into(), procedure: "probe".into(), args, discover: true };
    let mut calls = Vec::new();
    let flood = |world: &mut World, _| {
        let draft = Draft { op: op.clone(), ..read(Vec::new()) };
        calls.extend(TWO.sequencers().map(|via| send(world, OTHER, via, draft.clone())));
    };
    assert!(trade(&mut world, 800, flood).wait_us(90) < 100 * MS);
    assert!(calls.iter().any(|&it| matches!(world.answer(it), Some(Answer::Decided(_, Ok(_))))));
}

/// What waits until its timeout holds a place in its pipeline, and its token's memory.
#[test]
fn crowds_behind_many_long_locks_leave_only_a_few_waiting_between_them() {
    let (mut world, mut claims) = (quiet(TOPOLOGY, |_| {}), Class::default());
    lock_a_player_for_long(&mut world);
    for number in 0..6000 {
        claims.send(&mut world, GAME, VIA, spin(&format!("{{archive{}}}", number % 200), 1));
    }
    world.run_for(500 * MS);
    claims.collect(&world);
    assert!((1..=256).contains(&claims.open.len()), "{} still wait", claims.open.len());
}

#[test]
fn a_trade_that_waits_for_a_long_lock_gets_no_other_refused_in_a_failover() {
    let (mut world, mut locked) = (quiet(TOPOLOGY, |_| {}), Class::default());
    let leader = world.lane_leader(LaneId(0)).unwrap();
    let via = TOPOLOGY.sequencers().find(|&it| it != leader).unwrap();
    ask(&mut world, GAME, read(vec![Access::read("{warm}").as_prefix()]));
    lock_a_player_for_long(&mut world);
    for replica in TOPOLOGY.replicas() {
        world.slow_down(replica, Slowness::Disk(2 * SECOND), 10 * SECOND);
    }
    locked.send(&mut world, GAME, via, spin("{victim}", 1));
    world.run_for(2100 * MS);
    locked.collect(&world);
    assert_eq!(locked.open.len(), 1, "the lock has ended");

    world.isolate(via, SECOND);
    let mut others = Class::default();
    for millis in 0..1500 {
        others.send(&mut world, GAME, via, spin(&format!("{{warm}}{millis}"), 1));
        world.run_for(MS);
        others.collect(&world);
    }
    assert_eq!(others.refused.first(), None, "{} were refused", others.refused.len());
    assert!(count(&world, Event::ThrottledNoLeader) > 32);
}

/// Each finds 300 keys one at a time, in hundreds of hops that carry a few kilobytes each.
#[test]
fn honest_calls_that_take_many_hops_are_not_left_to_find_their_keys_by_stale_runs() {
    let mut world = running(Topology { lanes: 2, partitions: 2 }, Costs::REALISTIC);
    let step = |it: u64| Mutation::Put(format!("{{t{}}}/trail/{it}", it % 7).into(), "1".into());
    let trail = Op::Update { checks: Vec::new(), mutations: (0..300).map(step).collect() };
    ask(&mut world, OTHER, Draft { op: trail, ..read(Vec::new()) });
    let args = vec!["7".into(), "300".into()];
    let op = Op::Call { module: "shop".into(), procedure: "walk".into(), args, discover: true };
    let mut walks = Class::default();
    trade(&mut world, 1500, |world, millis| {
        if millis % 50 == 0 {
            walks.send(world, OTHER, VIA, Draft { op: op.clone(), ..read(Vec::new()) });
        }
    });
    while !walks.open.is_empty() {
        world.run_for(MS);
        walks.collect(&world);
    }
    assert_eq!(walks.refused.first(), None);
    assert!(count(&world, Event::StaleRun) < 300, "{}", count(&world, Event::StaleRun));
}

#[test]
fn five_times_capacity_is_refused_before_the_gateway_and_commits_level_off() {
    let (mut world, mut number) = (running(TOPOLOGY, CRAWLING), 0);
    let mut offer = |world: &mut World, per_ms, run_ms| {
        let (mut flood, before) = (Class::default(), count(world, Event::Committed));
        let beside = |world: &mut World, _| {
            for _ in 0..per_ms {
                number += 1;
                flood.send(world, OTHER, VIA, spin(&format!("{{guest{number}}}"), 1));
            }
            flood.collect(world);
        };
        assert!(checkout(world, run_ms, beside) < 100 * MS);
        (count(world, Event::Committed) - before, flood.refused)
    };
    offer(&mut world, 5, 500);
    let (capacity, _) = offer(&mut world, 5, 1000);
    let (committed, refused) = offer(&mut world, 25, 1000);
    assert!(committed > capacity * 95 / 100, "{committed} of {capacity}");
    assert!(refused.iter().all(|it| matches!(it.0, Refusal::OverShare { .. })));
    assert!(refused.len() > 19_000 && count(&world, Event::PartitionGateFull) < 1000);
    offer(&mut world, 2, 1000);
    assert_eq!(offer(&mut world, 2, 500).1, []);
}
