//! Stories about slots that move under load. The world checks every answer and hash against the oracle throughout.

use std::time::Duration;

use enum_map::EnumMap;
use lockstep_model::{
    Config, Event, LaneId, NodeId, PartitionId, Slot, Topology, Zone,
    era::{LaneChange, LaneStage},
    moves::{Cause, Phase},
    resize::{Pace, Step},
    standby::Stage,
    txn::{Draft, Mutation, Op, Txn},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{Costs, Kind, MS, Micros, SECOND, Scenario, World, dated_id};

const GATEWAY: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const DISTANCE_US: Micros = MS;
/// A loan, its return and the handover make three hops each, and the return may wait for a tick.
const MAX_PAUSE_US: Micros = 9 * DISTANCE_US + 5 * MS;
const STOCK: &str = "{drop}/stock";

fn scenario(partitions: u16) -> Scenario {
    let mut scenario = Scenario::calm(1, Topology { lanes: 2, partitions });
    scenario.kinds = EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
    (scenario.link_us, scenario.distance_us, scenario.request_gap_us) = (400, DISTANCE_US, 50 * MS);
    scenario
}

struct Shop {
    world: World,
    random: fastrand::Rng,
    open: Vec<(SubmissionId, Micros, usize)>,
    /// Of ordinary requests, and of claims on the drop.
    waits_us: [Vec<Micros>; 2],
    uncommitted: Vec<Answer>,
}

impl Shop {
    fn open(scenario: Scenario) -> Shop {
        let mut world = World::new(scenario);
        world.demand_serving();
        world.run_for(SECOND);
        let (open, waits_us, uncommitted) = Default::default();
        Shop { world, random: fastrand::Rng::with_seed(1), open, waits_us, uncommitted }
    }

    fn seal(&mut self, id: Option<Vec<u8>>, keys: &[&str]) -> Txn {
        let mutations = keys.iter().map(|&key| Mutation::Add(key.into(), 1)).collect();
        let op = Op::Update { checks: Vec::new(), mutations };
        self.world.seal(Draft { id: id.map(Into::into), accesses: Vec::new(), op })
    }

    fn send(&mut self, keys: &[&str]) {
        let txn = self.seal(None, keys);
        let submission = self.world.submit(GATEWAY, &txn, Wait::Outcome, 20 * SECOND);
        self.open.push((submission, self.world.now(), keys.contains(&STOCK).into()));
    }

    /// A trade between two of many players, and a claim on the drop.
    fn trade(&mut self) {
        let [a, b, c] = [(); 3].map(|()| format!("{{p{}}}/coins", self.random.u32(..20_000)));
        self.send(&[&a, &b]);
        self.send(&[&c, STOCK]);
    }

    /// Calls `load` once a millisecond, for as long as it says to go on.
    fn run_while(&mut self, mut load: impl FnMut(&mut Shop) -> bool) {
        let limit = self.world.now() + 90 * SECOND;
        while load(self) {
            let Shop { world, open, waits_us, uncommitted, .. } = self;
            assert!(world.now() < limit, "it does not end: {:?}", world.config());
            world.run_for(MS);
            open.retain(|&(submission, sent, class)| {
                match world.answer(submission) {
                    None => return true,
                    Some(Answer::Decided(_, Ok(_))) => waits_us[class].push(world.now() - sent),
                    Some(other) => uncommitted.push(other.clone()),
                }
                false
            });
        }
    }

    fn run_for(&mut self, span_us: Micros, mut load: impl FnMut(&mut Shop)) {
        let end = self.world.now() + span_us;
        self.run_while(|shop| {
            load(shop);
            shop.world.now() < end
        });
    }

    fn ask(&mut self, txn: &Txn) -> Answer {
        let submission = self.world.submit(GATEWAY, txn, Wait::Outcome, 5 * SECOND);
        self.run_while(|shop| shop.world.answer(submission).is_none());
        self.world.answer(submission).unwrap().clone()
    }

    /// The median, the 99th percentile and the longest of the waits since the last call.
    fn take_waits_us(&mut self) -> [[Micros; 3]; 2] {
        std::mem::take(&mut self.waits_us).map(|mut waits| {
            waits.sort_unstable();
            [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100])
        })
    }

    /// Begins to move the lower half of a partition's slots.
    fn move_half(&mut self, source: u16, target: u16) {
        let placement = self.world.config().placement.clone();
        let half = Slot::all().take(8192).filter(|&it| placement.partition_of_slot(it).0 == source);
        self.world.move_slots(GATEWAY, half.collect(), PartitionId(target));
    }

    fn phase(&self) -> Option<Phase> {
        self.world.config().moves.active.first().map(|it| it.phase)
    }

    fn stop(&mut self, partition: u16, span_us: Micros) {
        for zone in Zone::ALL {
            self.world.crash(NodeId::Replica(PartitionId(partition), zone), span_us);
        }
    }
}

#[test]
fn a_cluster_grows_and_shrinks_under_a_drop_and_old_ids_keep_their_answers() {
    let mut shop = Shop::open(Scenario { spare_partitions: 4, ..scenario(6) });
    let dated = dated_id(b"{drop}", shop.world.log_time(), 7);
    let early = [b"{drop}order-1".to_vec(), dated].map(|id| shop.seal(Some(id), &[STOCK]));
    let first_answers = early.each_ref().map(|txn| shop.ask(txn));
    assert!(first_answers.iter().all(|it| matches!(it, Answer::Decided(_, Ok(_)))));

    shop.run_for(SECOND, Shop::trade);
    shop.take_waits_us();
    shop.run_for(SECOND, Shop::trade);
    let usual = shop.take_waits_us();
    println!(
        "with no move, the median, p99 and longest wait in µs of trades and claims: {usual:?}"
    );

    let home = shop.world.config().placement.partition_of(STOCK.as_bytes());
    let slots = [Slot::of_key(STOCK.as_bytes())].into_iter().collect();
    shop.world.move_slots(GATEWAY, slots, PartitionId(1 - home.0));
    shop.run_for(SECOND, Shop::trade);
    assert_ne!(shop.world.config().placement.partition_of(STOCK.as_bytes()), home);
    let moving = shop.take_waits_us();
    println!("while the drop's slot moves: {moving:?}");
    let max_claim_us = usual[1][2] + MAX_PAUSE_US;
    assert!(moving[1][2] <= max_claim_us);

    for partitions in [6, 3] {
        shop.world.resize(partitions, Pace::default());
        shop.run_while(|shop| {
            shop.trade();
            shop.world.resize_result().is_none()
        });
        assert_eq!(shop.world.resize_result(), Some(&Step::Done));
        let config = shop.world.config().clone();
        assert_eq!(config.topology().partitions, partitions);
        for partition in config.topology().all_partitions() {
            let owned = config.placement.owners().iter().filter(|&&it| it == partition).count();
            assert!(owned.abs_diff((Slot::COUNT / partitions).into()) <= 1);
        }
        let resizing = shop.take_waits_us();
        println!("on the way to {partitions} partitions: {resizing:?}");
        // One claim that waits for its buyer's slot holds up the claims behind it.
        assert!(resizing[0][1] <= usual[0][1] * 3 / 2 && resizing[1][1] <= max_claim_us);
        assert_eq!(early.each_ref().map(|txn| shop.ask(txn)), first_answers);
    }
    shop.run_while(|shop| !shop.open.is_empty());
    assert_eq!(shop.uncommitted, []);
}

#[test]
fn dated_ids_whose_windows_have_ended_keep_their_answers_through_moves() {
    let mut scenario = scenario(3);
    (scenario.settings.request_ttl, scenario.settings.limit_divisor) = (Duration::from_secs(3), 64);
    let mut shop = Shop::open(scenario);
    let date = shop.world.log_time();
    let claims =
        Vec::from_iter((0..200).map(|n| shop.seal(Some(dated_id(b"{drop}", date, n)), &[STOCK])));
    let first_answers = Vec::from_iter(claims[1..].iter().map(|txn| shop.ask(txn)));
    shop.run_for(10 * SECOND, |_| {});
    let expired = shop.ask(&claims[0]);
    assert!(matches!(expired, Answer::Refused(_)), "{expired:?}");

    let slot = Slot::of_key(STOCK.as_bytes());
    for _ in 0..2 {
        let target = PartitionId((shop.world.config().placement.partition_of_slot(slot).0 + 1) % 3);
        shop.world.move_slots(GATEWAY, [slot].into_iter().collect(), target);
        shop.run_while(|shop| shop.phase() != Some(Phase::Switched));
        assert_eq!(shop.ask(&claims[0]), expired);
        assert_eq!(Vec::from_iter(claims[1..].iter().map(|txn| shop.ask(txn))), first_answers);
        shop.world.demand_end_of_moves();
    }
}

#[test]
fn a_target_does_not_say_that_an_id_never_ran_whose_record_its_source_has_evicted() {
    let mut scenario = Scenario { request_gap_us: 1000 * SECOND, ..scenario(2) };
    scenario.settings.request_ttl = Duration::from_secs(3);
    scenario.settings.memory.closed_record_bytes = 0;
    let mut shop = Shop::open(scenario);
    let claim = shop.seal(Some(dated_id(b"{drop}", shop.world.log_time(), 7)), &[STOCK]);
    assert!(matches!(shop.ask(&claim), Answer::Decided(_, Ok(_))));
    for _ in 0..8 {
        shop.send(&[STOCK]);
        shop.run_for(SECOND, |_| {});
    }
    let evicted = shop.ask(&claim);
    assert!(!matches!(evicted, Answer::Decided(..) | Answer::Refused(_)), "{evicted:?}");

    let slot = Slot::of_key(STOCK.as_bytes());
    let target = PartitionId(1 - shop.world.config().placement.partition_of_slot(slot).0);
    shop.world.move_slots(GATEWAY, [slot].into_iter().collect(), target);
    shop.run_while(|shop| shop.phase() != Some(Phase::Switched));
    assert_eq!(shop.ask(&claim), evicted);
}

/// A payers' partition pauses and a replica of the source restarts, so that sums wait and are merged.
#[test]
fn a_fee_wallet_moves_under_deposits() {
    const FEES: &str = "{house}/fees";
    let mut scenario = scenario(3);
    scenario.settings.limit_divisor = 32;
    let (mut shop, slot) = (Shop::open(scenario), Slot::of_key(FEES.as_bytes()));
    for round in 0..24 {
        let pay = |shop: &mut Shop| {
            if shop.random.u64(..1 + round % 3 * 10) == 0 {
                let wallet = format!("{{p{}}}/coins", shop.random.u32(..20_000));
                let mutations =
                    vec![Mutation::Add(wallet.into(), -1), Mutation::Deposit(FEES.into(), 1)];
                let op = Op::Update { checks: Vec::new(), mutations };
                let txn = shop.world.seal(Draft { id: None, accesses: Vec::new(), op });
                shop.world.submit(GATEWAY, &txn, Wait::Outcome, 5 * SECOND);
            }
        };
        let source = shop.world.config().placement.partition_of_slot(slot);
        let [target, payers] = [1, 2].map(|steps| PartitionId((source.0 + steps) % 3));
        // A gateway that trails would propose a change to the configuration before last.
        let head = shop.world.head();
        shop.world.demand("the gateway knows that the last move has ended", |world| {
            world.sequencer_status(GATEWAY).is_some_and(|it| it.epoch >= head)
        });
        shop.world.move_slots(GATEWAY, [slot].into_iter().collect(), target);
        shop.run_for(2 * round * MS, pay);
        for zone in Zone::ALL {
            shop.world.pause(NodeId::Replica(payers, zone), 400 * MS);
        }
        shop.world.crash(NodeId::Replica(source, Zone(2)), 100 * MS);
        shop.run_for(800 * MS, pay);
        shop.world.demand_end_of_moves();
        assert_eq!(shop.world.config().placement.partition_of_slot(slot), target);
    }
    assert!(shop.world.tally().counters.get(Event::SumsMerged) > 0);
    shop.world.settle();
}

#[test]
fn a_retiring_partition_stays_while_another_needs_its_row_sets_to_replay() {
    let mut shop = Shop::open(scenario(3));
    for zone in Zone::ALL {
        shop.world.hang_checkpoints(NodeId::Replica(PartitionId(1), zone), 4 * SECOND);
    }
    let keys = [1, 2].map(|it| shop.world.tag_on(PartitionId(it), "coins").to_string());
    shop.send(&[&keys[0], &keys[1]]);
    shop.world.move_slots(GATEWAY, Slot::all().skip(2).step_by(3).collect(), PartitionId(0));
    shop.run_for(SECOND, |_| {});
    shop.world.configure(GATEWAY, |current| {
        let mut next = current.next();
        next.retire_partition();
        next
    });
    shop.run_for(2 * SECOND, |_| {});
    assert_eq!(shop.world.config().standby[0].stage, Stage::Retiring);

    shop.stop(1, SECOND);
    shop.run_while(|shop| shop.world.config().standby[0].stage != Stage::Drained);
    let txn = shop.seal(None, &[&keys[0], &keys[1]]);
    assert!(matches!(shop.ask(&txn), Answer::Decided(_, Ok(_))));
}

#[test]
fn a_source_that_dies_at_the_switch_holds_up_only_the_moved_slots() {
    let mut shop = Shop::open(scenario(2));
    shop.move_half(1, 0);
    shop.run_while(|shop| shop.phase() != Some(Phase::Switched));
    shop.stop(1, 5 * SECOND);
    shop.run_for(SECOND, |_| {});

    let keys = (0..).map(|number| format!("fresh-{number}"));
    let slot = |key: &String| Slot::of_key(key.as_bytes()).0;
    let mut own = keys.clone().filter(|key| slot(key) % 2 == 0);
    let mut moved = keys.filter(|key| slot(key) % 2 == 1 && slot(key) < 8192);
    shop.run_for(SECOND, |shop| {
        shop.send(&[&own.next().unwrap()]);
        shop.send(&[&moved.next().unwrap()]);
    });
    shop.run_for(SECOND, |_| {});
    assert_eq!((shop.open.len(), shop.waits_us[0].len()), (0, shop.uncommitted.len()));
    assert!(shop.uncommitted.iter().all(|it| matches!(it, Answer::Refused(_))));

    shop.world.demand_end_of_moves();
    let txn = shop.seal(None, &[&moved.next().unwrap()]);
    assert!(matches!(shop.ask(&txn), Answer::Decided(_, Ok(_))));
}

#[test]
fn a_move_to_a_dead_partition_lapses_and_costs_its_slots_nothing() {
    let mut shop = Shop::open(scenario(2));
    shop.stop(1, 70 * SECOND);
    shop.move_half(0, 1);
    let keys = (0..).map(|number| format!("fresh-{number}"));
    let mut moving =
        keys.filter(|key| matches!(Slot::of_key(key.as_bytes()).0, it @ ..8192 if it % 2 == 0));
    shop.run_while(|shop| {
        if (shop.world.now() / MS).is_multiple_of(100) {
            shop.send(&[&moving.next().unwrap()]);
        }
        shop.phase() != Some(Phase::Cancelled)
    });
    assert_eq!(shop.uncommitted, []);
    shop.world.demand_end_of_moves();
    let config = shop.world.config();
    assert_eq!(config.moves.last_cancelled.map(|it| it.1), Some(Cause::Lapsed));
    assert_eq!(config.placement.version(), 0);
}

/// Moves a log in pages of 4 KiB, while it gets `rows_per_s` new rows, and as many old ones are overwritten or deleted.
/// Meanwhile a replica of the source restarts and replays.
/// Returns whether the slot has moved.
fn move_a_growing_log(rows_per_s: u64) -> bool {
    let mut scenario = scenario(2);
    scenario.settings.memory.checkpoint_bytes = 1 << 20;
    let mut shop = Shop::open(scenario);
    let log = shop.world.tag_on(PartitionId(0), "log").to_string();
    let key = |row: u64| format!("{log}/{row:0200}");
    let write = |shop: &mut Shop, mutations| {
        let op = Op::Update { checks: Vec::new(), mutations };
        let txn = shop.world.seal(Draft { id: None, accesses: Vec::new(), op });
        shop.world.submit(GATEWAY, &txn, Wait::Outcome, 20 * SECOND);
    };
    let (old_rows, mut added) = (16_000, 0);
    for first in (0..old_rows).step_by(50) {
        write(&mut shop, (first..first + 50).map(|it| Mutation::Add(key(it).into(), 1)).collect());
        shop.world.run_for(20 * MS);
    }
    shop.world.configure(GATEWAY, |current| {
        let mut next = current.next();
        next.begin_move([Slot::of_key(log.as_bytes())].into_iter().collect(), PartitionId(1), 4096);
        next
    });
    shop.run_while(|shop| shop.world.tally().counters.get(Event::MovePageSent) == 0);
    let began = shop.world.now();
    shop.run_while(|shop| {
        while added < (shop.world.now() - began) * rows_per_s / SECOND {
            let old = key(shop.random.u64(..old_rows + added)).into();
            let change = if added % 4 == 0 { Mutation::Delete(old) } else { Mutation::Add(old, 1) };
            write(shop, vec![Mutation::Add(key(old_rows + added).into(), 1), change]);
            added += 1;
            if added == 460 || added == 900 {
                shop.world.crash(NodeId::Replica(PartitionId(0), Zone(2)), 20 * MS);
            }
        }
        shop.phase() == Some(Phase::Copying)
    });
    shop.run_while(|shop| shop.phase().is_some());
    let has_moved = shop.world.tally().counters.get(Event::SlotsAdopted) > 0;
    shop.world.settle();
    has_moved
}

#[test]
fn a_growing_log_moves_though_more_keys_are_written_meanwhile_than_its_notes_may_hold() {
    assert!(move_a_growing_log(300));
}

#[test]
fn the_move_of_a_log_that_grows_faster_than_it_is_copied_is_cancelled() {
    assert!(!move_a_growing_log(3000));
}

#[test]
fn a_slot_moves_though_one_write_to_it_takes_all_of_a_small_share_for_notes() {
    let mut scenario = scenario(2);
    scenario.settings.memory.checkpoint_bytes = 256 << 10;
    let mut shop = Shop::open(scenario);
    let key = shop.world.tag_on(PartitionId(0), "map");
    let slots = [Slot::of_key(key.as_bytes())].into_iter().collect();
    shop.world.move_slots(GATEWAY, slots, PartitionId(1));
    shop.run_for(SECOND, |shop| {
        if (shop.world.now() / MS).is_multiple_of(10) {
            let mutations =
                vec![Mutation::Put(key.clone().into(), vec![shop.random.u8(..); 40_000].into())];
            let op = Op::Update { checks: Vec::new(), mutations };
            let txn = shop.world.seal(Draft { id: None, accesses: Vec::new(), op });
            shop.world.submit(GATEWAY, &txn, Wait::Outcome, 20 * SECOND);
        }
    });
    assert_eq!(shop.world.config().placement.partition_of(key.as_bytes()).0, 1, "it has not moved");
}

/// Its siblings have asked for the steps, and it gets those before the watermarks that made room for them.
#[test]
fn a_source_replica_that_catches_up_keeps_its_pages_within_the_sent_logs_share() {
    // Watermarks are sent every 200 ms.
    [3000, 3050, 3100, 3150]
        .into_iter()
        .for_each(|ms| move_large_rows_without_one_replica(ms * MS));
}

fn move_large_rows_without_one_replica(away_us: Micros) {
    let mut scenario = scenario(2);
    scenario.settings.memory.sent_log_bytes = 32 << 10;
    scenario.settings.replay_epochs = 10_000;
    let mut shop = Shop::open(scenario);
    for row in 0..80 {
        let put = Mutation::Put(format!("{{p{row}}}/map").into(), vec![b'x'; 40_000].into());
        let op = Op::Update { checks: Vec::new(), mutations: vec![put] };
        let txn = shop.world.seal(Draft { id: None, accesses: Vec::new(), op });
        assert!(matches!(shop.ask(&txn), Answer::Decided(_, Ok(_))));
    }
    shop.move_half(0, 1);
    shop.run_while(|shop| shop.world.tally().counters.get(Event::MovePageSent) < 3);
    shop.world.crash(NodeId::Replica(PartitionId(0), Zone(2)), away_us);
    shop.run_for(away_us + SECOND, |_| {});
    shop.run_while(|shop| shop.phase().is_some());
    assert!(shop.world.tally().counters.get(Event::SlotsAdopted) > 0);
    shop.world.settle();
}

/// Each replica of the target takes the pages of its own zone. The objection of the one that has been misled is lost.
#[test]
fn a_target_replica_that_has_copied_a_rotten_row_fetches_its_siblings_state() {
    let [rotten, misled] = [0, 1].map(|it| NodeId::Replica(PartitionId(it), Zone(2)));
    let mut shop = Shop::open(scenario(2));
    let key = shop.world.tag_on(PartitionId(0), "coins").to_string();
    shop.send(&[&key]);
    shop.run_for(SECOND, |_| {});
    let world = &mut shop.world;
    world.rot_row(rotten, key.as_bytes());
    // Its digest would give the rotten replica away before the misled one could ask it.
    world.withhold_digests(5 * SECOND);
    for zone in Zone::ALL {
        world.cut(misled, NodeId::Sequencer(LaneId(1), zone), 300 * MS);
        // It misses the active replica's page, and asks the one in its own zone.
        world.cut(NodeId::Sequencer(LaneId(1), zone), misled, 300 * MS);
    }
    // A sibling would supply the right page before that.
    for zone in [Zone(0), Zone(1)] {
        world.cut(misled, NodeId::Replica(PartitionId(1), zone), 1500 * MS);
    }
    world.move_slots(GATEWAY, [Slot::of_key(key.as_bytes())].into_iter().collect(), PartitionId(1));
    world.demand("it has found its copy wrong", |world| {
        world.replica_status(misled).unwrap().notes.iter().any(|it| it.contains("source's hash"))
    });
    world.demand("it has fetched state", |world| {
        world.replica_status(misled).unwrap().counters.get(Event::TransferFinished) == 1
    });
    world.settle();
}

#[test]
fn the_lanes_change_under_load_and_old_ids_keep_their_answers() {
    let mut shop = Shop::open(scenario(3));
    let dated = dated_id(b"{drop}", shop.world.log_time(), 7);
    let early = [b"{drop}order-1".to_vec(), dated].map(|id| shop.seal(Some(id), &[STOCK]));
    let first_answers = early.each_ref().map(|txn| shop.ask(txn));
    for lanes in [4, 1, 2] {
        shop.run_for(200 * MS, Shop::trade);
        shop.world.pause_lanes(lanes);
        assert!(shop.world.end_pause());
        shop.world.settle();
        assert_eq!(shop.world.config().topology().lanes, lanes);
        assert_eq!(early.each_ref().map(|txn| shop.ask(txn)), first_answers);
    }
    assert_eq!(shop.world.tally().counters.get(Event::TransferFinished), 0);
}

#[test]
fn a_change_of_lanes_is_dropped_if_a_partition_is_down_and_what_has_waited_then_runs() {
    let mut shop = Shop::open(scenario(2));
    let key = shop.world.tag_on(PartitionId(0), "coins").to_string();
    for zone in [Zone(0), Zone(1)] {
        shop.world.crash(NodeId::Replica(PartitionId(1), zone), 20 * SECOND);
    }
    let lane_change = Some(LaneChange { lanes: 3, stage: LaneStage::Paused });
    shop.run_for(SECOND, |shop| shop.send(&[&key]));
    shop.world.configure(GATEWAY, |current| Config { lane_change, ..current.next() });
    shop.run_for(50 * MS, |shop| shop.send(&[&key]));
    shop.run_for(5 * SECOND, |_| {});
    assert!(shop.world.config().is_paused() && !shop.open.is_empty());
    assert!(shop.uncommitted.drain(..).all(|it| it == Answer::Refused(Refusal::NoLeader)));
    assert!(!shop.world.end_pause());
    shop.run_while(|shop| !shop.open.is_empty());
    assert_eq!(shop.uncommitted, []);
    shop.world.settle();
}

#[test]
fn the_backlog_of_a_change_of_lanes_is_told_to_retry_and_a_later_burst_is_shed() {
    let costs = Costs { transaction_ns: 400_000, ..Costs::REALISTIC };
    let mut shop = Shop::open(Scenario { costs, ..scenario(2) });
    shop.world.pause_lanes(3);
    assert!(shop.world.end_pause());
    shop.world.demand_serving();
    for (after_us, is_retried) in [(SECOND, true), (20 * SECOND, false)] {
        shop.world.run_for(after_us);
        shop.run_for(SECOND, |shop| (0..8).for_each(|_| shop.trade()));
        shop.run_while(|shop| !shop.open.is_empty());
        assert!(!shop.uncommitted.is_empty());
        for answer in shop.uncommitted.drain(..) {
            assert_eq!(answer == Answer::Refused(Refusal::NoLeader), is_retried, "{answer:?}");
        }
    }
}

#[test]
fn an_era_does_not_close_on_what_replicas_hold_only_in_memory() {
    let mut world = Shop::open(scenario(2)).world;
    for zone in [Zone(0), Zone(1)] {
        world.hang_checkpoints(NodeId::Replica(PartitionId(1), zone), 15 * SECOND);
    }
    world.pause_lanes(3);
    assert!(!world.end_pause());
    world.settle();
}
