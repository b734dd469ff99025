//! Stories about what work costs: in time, in memory, and in the queues that slow links build.

use std::time::Duration;

use lockstep_model::{
    LaneId, NodeId, PartitionId, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Wait};
use lockstep_sim::{Costs, Kind, MS, Micros, SECOND, Scenario, Seen, World};

const ONE: Topology = Topology { lanes: 1, partitions: 1 };
const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));

/// The background load has deployed the module, and leaves it alone.
fn running(mut scenario: Scenario) -> World {
    scenario.kinds[Kind::Deploy] = 0;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn call(procedure: &str, args: &[&str], accesses: Vec<Access>) -> Draft {
    let args = args.iter().map(|&argument| argument.into()).collect();
    let op = Op::Call { module: "shop".into(), procedure: procedure.into(), args, discover: false };
    Draft { id: None, accesses, op }
}

fn put(key: &str, bytes: usize) -> Draft {
    let mutations = vec![Mutation::Put(key.into(), vec![b'x'; bytes].into())];
    Draft { id: None, accesses: Vec::new(), op: Op::Update { checks: Vec::new(), mutations } }
}

fn get(key: &str) -> Draft {
    Draft { id: None, accesses: vec![Access::read(key)], op: Op::Read }
}

/// How long the request takes to commit.
fn latency_us(world: &mut World, draft: Draft) -> Micros {
    let (txn, sent) = (world.seal(draft), world.now());
    let submission_id = world.submit(VIA, &txn, Wait::Outcome, 10 * SECOND);
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    let answer = world.answer(submission_id);
    assert!(matches!(answer, Some(Answer::Decided(_, Ok(_)))), "{answer:?}");
    world.now() - sent
}

fn with_costs(costs: Costs) -> Scenario {
    Scenario { costs, ..Scenario::calm(1, ONE) }
}

#[test]
fn a_call_is_not_answered_before_its_fuel_has_burned() {
    let mut world = running(with_costs(Costs { thousand_fuel_ns: 20_000, ..Costs::REALISTIC }));
    let spin = |fuel| call("spin", &["{spin}", fuel], vec![Access::write("{spin}")]);
    assert!(latency_us(&mut world, spin("1000")) < 100 * MS);
    assert!(latency_us(&mut world, spin("15000000")) >= 300 * MS);
}

#[test]
fn a_large_value_waits_for_the_bandwidth_of_the_links() {
    let mut world = running(with_costs(Costs { link_bytes_per_us: 5, ..Costs::REALISTIC }));
    assert!(latency_us(&mut world, put("small", 10)) < 50 * MS);
    // It takes 50 ms to reach a follower, and as long again to reach a replica.
    assert!(latency_us(&mut world, put("large", 250_000)) >= 100 * MS);
}

#[test]
fn a_load_takes_time_by_its_size() {
    let mut world = running(with_costs(Costs { disk_bytes_per_us: 1, ..Costs::REALISTIC }));
    latency_us(&mut world, put("small", 10));
    latency_us(&mut world, put("large", 250_000));
    world.run_for(3 * SECOND);
    // A restart empties the caches.
    ONE.replicas().for_each(|replica| world.crash(replica, MS));
    world.run_for(3 * SECOND);
    assert!(latency_us(&mut world, get("small")) < 100 * MS);
    assert!(latency_us(&mut world, get("large")) >= 250 * MS);
}

#[test]
#[should_panic(expected = "bytes of unread messages")]
fn a_node_that_passes_its_share_of_memory_fails_the_run() {
    let mut scenario = Scenario::calm(1, ONE);
    scenario.settings.memory.peer_bytes = 64 << 10;
    let mut world = running(scenario);
    world.pause(NodeId::Replica(PartitionId(0), Zone(0)), SECOND);
    // One large value would pass its sender's share too, and an inspection could find that first.
    (0..25).for_each(|_| _ = latency_us(&mut world, put("small", 10_000)));
    world.run_for(100 * MS);
}

/// The world's own checks hold each part of the memory to its share throughout.
#[test]
fn a_replica_stays_within_its_shares_while_its_data_outgrows_them() {
    let mut scenario = Scenario::calm(1, ONE);
    let memory = &mut scenario.settings.memory;
    (memory.cache_bytes, memory.checkpoint_bytes, memory.load_bytes) =
        (256 << 10, 32 << 10, 64 << 10);
    let mut world = running(scenario);
    let keys = || (0..300).map(|number| format!("row-{number}"));
    keys().for_each(|key| _ = latency_us(&mut world, put(&key, 10_000)));
    keys().for_each(|key| _ = latency_us(&mut world, get(&key)));
    for replica in ONE.replicas() {
        assert!((128 << 10..1 << 20).contains(&world.memory_bytes(replica)), "{replica}");
    }
}

/// What became of the trades of a crowd.
#[derive(Debug)]
struct Market {
    refused_percent: usize,
    /// Of the trades that had an outcome.
    median_us: Micros,
    /// The trades without an answer, on average over each tenth of the run. An epoch's trades are
    /// answered together, so a single moment can show a third or three times as many as the one before.
    mean_open: Vec<usize>,
    /// The 95th percentile of those trades, over every millisecond after the first tenth.
    high_open: usize,
    all_committed: bool,
}

/// A crowd of players trades among itself, nearly always across partitions. Each player is in a
/// trade about every 15 ms, with epochs of 10 ms. All trades enter at one sequencer.
fn crowd_trades(distance_us: Micros, run_ms: u64) -> Market {
    const TOPOLOGY: Topology = Topology { lanes: 4, partitions: 12 };
    const PLAYERS: u64 = 1200;
    const TRADES_PER_MS: usize = 40;

    let mut scenario = Scenario { distance_us, ..Scenario::calm(1, TOPOLOGY) };
    scenario.settings.epoch_interval = Duration::from_millis(10);
    scenario.settings.checkpoint_interval = Duration::from_secs(10);
    let mut world = running(scenario);
    let mut random = fastrand::Rng::with_seed(1);
    let (mut open, mut latencies_us, mut refused) = (Vec::new(), Vec::new(), 0);
    let (mut open_by_milli, busy_before_us) = (Vec::new(), world.tally().seen[Seen::BusyMicros]);

    for millis in 1.. {
        for _ in 0..if millis <= run_ms { TRADES_PER_MS } else { 0 } {
            let buyer = random.u64(..PLAYERS);
            let seller = (buyer + random.u64(1..PLAYERS)) % PLAYERS;
            let [from, to] = [buyer, seller].map(|player| format!("{{player{player}}}/coins"));
            let accesses = vec![Access::write(from.as_str()), Access::write(to.as_str())];
            // Nothing changes hands, so that no trade aborts for want of coins.
            let txn = world.seal(call("transfer", &[&from, &to, "0"], accesses));
            open.push((world.submit(VIA, &txn, Wait::Outcome, 5 * SECOND), world.now()));
        }
        world.run_for(MS);
        open.retain(|&(submission_id, sent)| {
            match world.answer(submission_id) {
                None => return true,
                Some(Answer::Decided(_, Ok(_))) => latencies_us.push(world.now() - sent),
                Some(Answer::Refused(_)) => refused += 1,
                Some(_) => {}
            }
            false
        });
        if millis <= run_ms {
            open_by_milli.push(open.len());
        } else if open.is_empty() {
            break;
        }
    }

    let trades = TRADES_PER_MS * run_ms as usize;
    latencies_us.sort_unstable();
    let tenths = open_by_milli.chunks(run_ms as usize / 10);
    let mut later = open_by_milli[run_ms as usize / 10..].to_vec();
    later.sort_unstable();
    let market = Market {
        refused_percent: 100 * refused / trades,
        median_us: latencies_us[latencies_us.len() / 2],
        mean_open: tenths.map(|tenth| tenth.iter().sum::<usize>() / tenth.len()).collect(),
        high_open: later[later.len() * 95 / 100],
        all_committed: latencies_us.len() == trades,
    };
    let busy_us = (world.tally().seen[Seen::BusyMicros] - busy_before_us) / trades as u64;
    println!("{distance_us} us added: {market:?}; {busy_us} us of work for each trade");
    market
}

/// A lent key must come home before it can go to another host, which on the slow links takes longer
/// than the time between two of its uses. So its queue would grow for as long as it is wanted, if the
/// gateway did not keep the crowd on one host. Only the first tenth is slower, while it is found.
#[test]
fn a_crowd_that_trades_among_itself_keeps_a_level_queue_on_slow_links() {
    let near = crowd_trades(0, 700);
    assert!(near.all_committed && near.median_us < 30 * MS, "{near:?}");
    assert!(near.mean_open[9] < 2 * near.mean_open[0], "{near:?}");

    // A trade makes nine hops, and waits for a tick and two disks. Forty start in each millisecond.
    let far = crowd_trades(3 * MS, 3000);
    assert!(far.all_committed && far.refused_percent == 0 && far.median_us < 50 * MS, "{far:?}");
    assert!(far.high_open < 40 * 60, "{far:?}");
    assert!(far.mean_open[1..].iter().all(|&open| open < 40 * 55), "{far:?}");
}
