//! What one caller can and cannot do to the others, told on a calm cluster under load.

use std::time::Duration;

use lockstep_model::{
    AbortCode, Event, LaneId, NodeId, Output, PartitionId, Tenant, Topology, Zone,
    catalog::Revision,
    limits,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{Kind, MS, Micros, SECOND, Scenario, Seen, Slowness, World};

const SMALL: Topology = Topology { lanes: 1, partitions: 2 };
const THREE: Topology = Topology { lanes: 1, partitions: 3 };
const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const GAME: Tenant = Tenant(2);
const HOSTILE: Tenant = Tenant(3);

/// The background load comes with the root token.
fn running(topology: Topology, change: impl FnOnce(&mut Scenario)) -> World {
    let mut scenario = Scenario { tenants: 1, ..Scenario::calm(1, topology) };
    scenario.kinds[Kind::Deploy] = 0;
    change(&mut scenario);
    let mut world = World::new(scenario);
    world.use_dated_ids();
    world.demand_serving();
    world.run_for(SECOND);
    world.demand_module();
    world
}

fn send(
    world: &mut World,
    tenant: Tenant,
    via: NodeId,
    draft: Draft,
    timeout_us: Micros,
) -> SubmissionId {
    let txn = world.seal(draft);
    world.submit_as(tenant, via, &txn, Wait::Outcome, timeout_us)
}

fn ask(world: &mut World, tenant: Tenant, draft: Draft) -> Answer {
    let submission_id = send(world, tenant, VIA, draft, 10 * SECOND);
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    world.answer(submission_id).unwrap().clone()
}

fn call(procedure: &str, args: &[&str], accesses: Vec<Access>) -> Draft {
    let args = args.iter().map(|&argument| argument.into()).collect();
    let op = Op::Call { module: "shop".into(), procedure: procedure.into(), args, discover: false };
    Draft { id: None, accesses, op }
}

fn spin(fuel: u64) -> Draft {
    call("spin", &["{spin}", &fuel.to_string()], vec![Access::write("{spin}")])
}

fn fill(tag: &str, rows: usize, bytes: usize) -> Draft {
    let args = [tag, &rows.to_string(), &bytes.to_string()];
    call("fill", &args, vec![Access::write(tag).as_prefix()])
}

fn put(key: &str, value: Vec<u8>) -> Draft {
    let mutations = vec![Mutation::Put(key.into(), value.into())];
    Draft { id: None, accesses: Vec::new(), op: Op::Update { checks: Vec::new(), mutations } }
}

fn read(accesses: Vec<Access>) -> Draft {
    Draft { id: None, accesses, op: Op::Read }
}

fn tag_on(topology: Topology, partition: u16) -> String {
    let mut tags = (0..).map(|number| format!("{{tenant-{number}}}"));
    tags.find(|tag| topology.partition_of(tag.as_bytes()).0 == partition).unwrap()
}

fn committed(answer: &Answer) -> bool {
    matches!(answer, Answer::Decided(_, Ok(_)))
}

fn aborted_with(answer: &Answer, code: AbortCode) -> bool {
    matches!(answer, Answer::Decided(_, Err(abort)) if abort.code == code)
}

/// Each of these has run an endless loop to its end.
fn full_runs(world: &World) -> u64 {
    world.tally().seen[Seen::OutOfFuel]
}

#[test]
fn a_cheap_procedure_that_turns_expensive_gets_few_full_runs_however_it_is_sent() {
    for timeout_us in [4 * MS, 5 * SECOND] {
        let mut world = running(SMALL, |_| {});
        for fuel in [100, 2 * limits::FUEL] {
            for via in SMALL.sequencers().collect::<Vec<_>>().into_iter().cycle().take(3000) {
                send(&mut world, HOSTILE, via, spin(fuel), timeout_us);
                world.run_for(300);
            }
        }
        assert!(committed(&ask(&mut world, GAME, put("{ann}/coins", vec![1]))));
        // A request that is given up on is never admitted again, and so gets no full run at all.
        let runs = [0; 4].map(|_| {
            let runs = full_runs(&world);
            world.run_for(SECOND);
            runs
        });
        if timeout_us < SECOND {
            assert_eq!(runs, [0; 4]);
        } else {
            assert!(runs[0] > 0 && runs[0] < runs[2] && runs[2] < 40, "{runs:?} full runs");
        }
        world.settle();
    }
}

#[test]
fn requests_that_need_more_than_the_estimate_get_the_outcome_that_they_would_have_had() {
    let mut world = running(SMALL, |_| {});
    let fuels = [1, 100_000, limits::FUEL, limits::FUEL + 1];
    let submission_ids = fuels.map(|fuel| send(&mut world, GAME, VIA, spin(fuel), 10 * SECOND));
    world.run_for(5 * SECOND);
    let answers = submission_ids.map(|submission_id| world.answer(submission_id).unwrap());
    assert!(answers[..3].iter().all(|answer| committed(answer)), "{answers:?}");
    assert!(aborted_with(answers[3], AbortCode::OutOfFuel), "{answers:?}");
    assert!(world.tally().counters.get(Event::AllowanceRaised) >= 4);
}

/// The simulator fails the run if a replica passes its share. These records would be six times that.
#[test]
fn a_burst_of_large_records_spills_to_disk_and_its_repeats_are_answered() {
    let mut world = running(SMALL, |scenario| scenario.settings.memory.record_bytes = 1 << 20);
    let key = tag_on(SMALL, 0);
    assert!(committed(&ask(&mut world, GAME, put(&key, vec![7; 60_000]))));
    let burst = (0..100).map(|number| {
        let id = Some(format!("{key}{number}").into());
        send(&mut world, HOSTILE, VIA, Draft { id, ..read(vec![Access::read(&*key)]) }, SECOND)
    });
    let burst: Vec<_> = burst.collect();
    world.run_for(SECOND);
    assert!(burst.iter().any(|&it| world.answer(it).is_some_and(committed)));
    let held = world.replica_status(NodeId::Replica(PartitionId(0), Zone(0))).unwrap().record_bytes;
    assert!(held <= (1 << 20) + (96 << 10), "{held}");
    assert!(committed(&ask(&mut world, GAME, put(&key, vec![8]))), "another token has room");

    SMALL.replicas().for_each(|node| world.crash(node, 10 * MS));
    world.run_for(SECOND);
    world.demand_serving();
    let firsts =
        Vec::from_iter(burst.iter().map(|&it| world.answer(it).cloned().filter(committed)));
    assert!(firsts.iter().flatten().count() > 17, "all the records fit in memory");
    for (number, first) in firsts.into_iter().enumerate().filter(|(_, first)| first.is_some()) {
        let id = Some(format!("{key}{number}").into());
        let repeat = ask(&mut world, HOSTILE, Draft { id, ..read(vec![Access::read(&*key)]) });
        assert!(Some(repeat) == first, "read {number} has another answer");
    }
    world.settle();
}

#[test]
fn a_burst_of_large_records_through_every_sequencer_stops_in_time() {
    let mut world = running(SMALL, |scenario| scenario.settings.memory.record_bytes = 1 << 20);
    let key = tag_on(SMALL, 0);
    assert!(committed(&ask(&mut world, GAME, put(&key, vec![7; 60_000]))));
    for round in 0..20 {
        for (via, number) in SMALL.sequencers().flat_map(|via| (0..10).map(move |it| (via, it))) {
            let id = Some(format!("{key}{round}-{via}-{number}").into());
            let draft = Draft { id, ..read(vec![Access::read(&*key)]) };
            send(&mut world, [GAME, HOSTILE][number % 2], via, draft, SECOND);
        }
        world.run_for(10 * MS);
    }
    world.settle();
}

/// Returns a key of partition 0 with a value of 7 KB, and the world in which large reads have just got stuck there.
fn with_stuck_reads(dying: Option<NodeId>) -> (World, String) {
    let mut world = running(SMALL, |scenario| scenario.settings.memory.record_bytes = 2 << 20);
    let ([key, filler], abroad) =
        (["key", "filler"].map(|name| world.tag_on(PartitionId(0), name)), tag_on(SMALL, 1));
    assert!(committed(&ask(&mut world, GAME, put(&key, vec![7; 60_000]))));
    assert!(committed(&ask(&mut world, GAME, put(&filler, vec![7; 7000]))));
    let large = |id| Draft { id, ..read(vec![Access::read(&*key), Access::read(&*abroad)]) };
    // Each sequencer must know the cost, or its first run would only ask for a larger allowance.
    for via in SMALL.sequencers().flat_map(|via| [via; 10]) {
        send(&mut world, HOSTILE, via, large(None), SECOND);
        world.run_for(100 * MS);
    }
    dying.into_iter().for_each(|node| world.kill(node, 3600 * SECOND));
    for zone in Zone::ALL {
        world.pause(NodeId::Replica(PartitionId(1), zone), 20 * SECOND);
    }
    for (number, via) in SMALL.sequencers().flat_map(|via| [via; 3]).enumerate() {
        send(&mut world, HOSTILE, via, large(Some(format!("{key}{number}").into())), SECOND);
    }
    (world, filler)
}

#[test]
fn large_reads_that_were_stuck_find_room_for_their_records() {
    let (mut world, filler) = with_stuck_reads(None);
    world.run_for(5 * SECOND);
    for number in 0..400 {
        let id = Some(format!("{filler}{number}").into());
        ask(&mut world, Tenant::ANYONE, Draft { id, ..read(vec![Access::read(&*filler)]) });
    }
    world.run_for(20 * SECOND);
}

fn fill_the_share_at_once_beside_stuck_reads(dying: Option<NodeId>) {
    let (mut world, filler) = with_stuck_reads(dying);
    world.run_for(300 * MS);
    for (number, via) in (0..1000).zip(Vec::from_iter(SMALL.sequencers()).into_iter().cycle()) {
        let id = Some(format!("{filler}{number}").into());
        let draft = Draft { id, ..read(vec![Access::read(&*filler)]) };
        send(&mut world, Tenant::ANYONE, via, draft, SECOND);
        world.run_for(2 * MS);
    }
    world.run_for(20 * SECOND);
}

#[test]
fn large_reads_that_have_just_got_stuck_find_room_for_their_records() {
    fill_the_share_at_once_beside_stuck_reads(None);
}

#[test]
fn large_reads_that_got_stuck_as_a_replica_died_find_room_for_their_records() {
    fill_the_share_at_once_beside_stuck_reads(Some(NodeId::Replica(PartitionId(0), Zone(2))));
}

#[test]
fn large_reads_that_were_held_in_a_lane_find_room_for_their_records() {
    let topology = Topology { lanes: 3, partitions: 3 };
    let mut world = running(topology, |scenario| scenario.settings.memory.record_bytes = 4 << 20);
    let key = world.tag_on(PartitionId(0), "key");
    assert!(committed(&ask(&mut world, GAME, put(&key, vec![7; 60_000]))));
    let large = |id| Draft { id, ..read(vec![Access::read(&*key)]) };
    let held = Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(2), zone));
    for via in held.into_iter().flat_map(|via| [via; 10]) {
        send(&mut world, HOSTILE, via, large(None), SECOND);
        world.run_for(100 * MS);
    }
    held.into_iter().for_each(|node| world.slow_down(node, Slowness::Disk(16 * SECOND), SECOND));
    for (number, via) in held.into_iter().flat_map(|via| [via; 3]).enumerate() {
        send(&mut world, HOSTILE, via, large(Some(format!("{key}{number}").into())), 30 * MS);
    }
    world.run_for(SECOND);
    assert!(committed(&ask(&mut world, GAME, put(&format!("{key}filler"), vec![7; 7000]))));
    for number in 0..600 {
        let (id, accesses) =
            (format!("{key}-{number}"), vec![Access::read(format!("{key}filler"))]);
        send(
            &mut world,
            Tenant::ANYONE,
            VIA,
            Draft { id: Some(id.into()), ..read(accesses) },
            SECOND,
        );
        world.run_for(10 * MS);
    }
    world.run_for(20 * SECOND);
}

#[test]
fn only_the_token_that_fills_a_partition_with_records_is_refused_and_a_warning_comes_first() {
    let mut world = running(SMALL, |scenario| scenario.settings.memory.record_bytes = 8 << 20);
    let (key, replica) = (tag_on(SMALL, 0), NodeId::Replica(PartitionId(0), Zone(0)));
    assert!(committed(&ask(&mut world, GAME, put(&key, vec![7; 60_000]))));

    let recorded_read = |number: u32| Draft {
        id: Some(format!("{key}{number}").into()),
        ..read(vec![Access::read(&*key)])
    };
    let mut warned = false;
    let refusal = (0..100).find_map(|number| {
        let answer = ask(&mut world, HOSTILE, recorded_read(number));
        let notes = world.replica_status(replica).unwrap().notes;
        warned |= committed(&answer) && notes.iter().any(|note| note.contains("quota"));
        (!committed(&answer)).then_some(answer)
    });
    assert_eq!(refusal, Some(Answer::Refused(Refusal::RecordQuota(PartitionId(0)))));
    assert!(warned);

    // A repeat needs no room, so it gets its outcome, and so does a look-up.
    assert!(committed(&ask(&mut world, HOSTILE, recorded_read(0))));
    let other = Draft { id: recorded_read(0).id, ..put(&key, vec![1]) };
    assert_eq!(ask(&mut world, HOSTILE, other), Answer::Refused(Refusal::IdReused));
    let look_up = Draft { op: Op::LookUp, accesses: Vec::new(), ..recorded_read(0) };
    let found = ask(&mut world, HOSTILE, look_up);
    assert!(matches!(found, Answer::Decided(_, Ok(Output::IdempotencyRecord(Some(_))))));

    // The records say whose they are, so a restart changes nothing.
    for _ in 0..2 {
        assert!(committed(&ask(&mut world, GAME, put(&format!("{key}/coins"), vec![1]))));
        assert!(committed(&ask(&mut world, HOSTILE, read(vec![Access::read(&*key)]))));
        assert_eq!(ask(&mut world, HOSTILE, recorded_read(100)), refusal.clone().unwrap());
        SMALL.replicas().for_each(|node| world.crash(node, 10 * MS));
        world.run_for(SECOND);
        world.demand_serving();
    }
}

#[test]
fn a_token_that_has_too_much_lent_is_refused_while_another_still_crosses() {
    let mut world = running(SMALL, |scenario| scenario.settings.memory.sent_log_bytes = 8 << 20);
    let [home, host] = [0, 1].map(|partition| tag_on(SMALL, partition));
    assert!(committed(&ask(&mut world, GAME, fill(&home, 16, 64 << 10))));
    // With one replica the host still runs, but lets its lenders forget nothing.
    for zone in [Zone(1), Zone(2)] {
        world.crash(NodeId::Replica(PartitionId(1), zone), 60 * SECOND);
    }
    let borrow = |access: Access| {
        read([access, Access::read(format!("{host}1")), Access::read(format!("{host}2"))].into())
    };
    let hoard = || borrow(Access::read(&*home).as_prefix());
    let refusal = (0..6).map(|_| ask(&mut world, HOSTILE, hoard())).find(|it| !committed(it));
    assert_eq!(refusal, Some(Answer::Refused(Refusal::Overloaded)));
    assert!(world.tally().counters.get(Event::ThrottledSentLogFull) > 0);
    assert!(committed(&ask(&mut world, GAME, borrow(Access::read(format!("{home}/coins"))))));
}

/// Reads the rows under the tag of `home`, with enough keys of `host` to run there.
fn borrow_rows(topology: Topology, home: u16, host: u16) -> Draft {
    let abroad = (0..2).map(|number| Access::read(format!("{}{number}", tag_on(topology, host))));
    read(abroad.chain([Access::read(tag_on(topology, home)).as_prefix()]).collect())
}

/// Writes one key on each of partitions 0 and 1.
fn checkout(topology: Topology, number: u32) -> Draft {
    let keys = (0..).map(|player| format!("{{player-{number}-{player}}}"));
    let key_on = |at| keys.clone().find(|key| topology.partition_of(key.as_bytes()).0 == at);
    let mutations = [0, 1].map(|at| Mutation::Put(key_on(at).unwrap().into(), "1".into())).into();
    Draft { id: None, accesses: Vec::new(), op: Op::Update { checks: Vec::new(), mutations } }
}

/// Sends a large read of `reader` and a checkout of the game in each of `steps` epochs. Demands that
/// every checkout commits, and returns the reads' answers.
fn check_out_beside_reads(world: &mut World, reader: Tenant, host: u16, steps: u32) -> Vec<Answer> {
    let (mut reads, mut checkouts) = (Vec::new(), Vec::new());
    for number in 0..steps {
        reads.push(send(world, reader, VIA, borrow_rows(THREE, 0, host), SECOND));
        checkouts.push(send(world, GAME, VIA, checkout(THREE, number), SECOND));
        world.run_for(10 * MS);
    }
    world.run_for(2 * SECOND);
    for answer in checkouts.iter().map(|&it| world.answer(it).unwrap()) {
        assert!(committed(answer), "{answer:?}");
    }
    reads.iter().map(|&it| world.answer(it).unwrap().clone()).collect()
}

/// Partition 0 has 50 KB to lend. Only bytes bring a checkpoint, and the sent log has room for four.
fn running_with_rows_to_lend(checkpoint_bytes: usize, distance_us: Micros) -> World {
    let mut world = running(THREE, |scenario| {
        let settings = &mut scenario.settings;
        settings.memory.checkpoint_bytes = checkpoint_bytes;
        settings.memory.sent_log_bytes = 4 * checkpoint_bytes;
        settings.checkpoint_interval = Duration::from_secs(10);
        (scenario.distance_us, scenario.request_gap_us) = (distance_us, 500 * MS);
    });
    assert!(committed(&ask(&mut world, GAME, fill(&tag_on(THREE, 0), 1, 50_000))));
    world
}

#[test]
fn a_token_that_is_alone_borrows_steadily_and_is_never_refused() {
    let mut world = running_with_rows_to_lend(8 << 20, 0);
    assert!(check_out_beside_reads(&mut world, GAME, 1, 600).iter().all(committed));
}

/// The reads lend 5 MB a second through a sent log of 4 MiB, which a watermark a second cannot free.
#[test]
fn a_full_sent_log_is_freed_as_fast_as_its_receiver_checkpoints() {
    let mut world = running_with_rows_to_lend(1 << 20, 0);
    let reads = check_out_beside_reads(&mut world, GAME, 1, 600);
    let commits = reads.iter().filter(|answer| committed(answer)).count();
    assert_eq!(commits, reads.len());
}

#[test]
fn loans_to_a_partition_that_cannot_checkpoint_do_not_stop_checkout_between_others() {
    let mut world = running_with_rows_to_lend(1 << 20, 0);
    for zone in [Zone(1), Zone(2)] {
        world.crash(NodeId::Replica(PartitionId(2), zone), 60 * SECOND);
    }
    let reads = check_out_beside_reads(&mut world, GAME, 2, 300);
    assert_eq!(reads.last(), Some(&Answer::Refused(Refusal::Overloaded)));
    assert!(world.tally().counters.get(Event::ThrottledSentLogFull) > 0);
}

/// The world's own checks hold the sent log to its share throughout.
#[test]
fn loans_that_outrun_the_health_reports_wait_for_room_and_another_tokens_checkout_does_not() {
    let mut world = running_with_rows_to_lend(64 << 10, 5 * MS);
    for zone in [Zone(1), Zone(2)] {
        world.crash(NodeId::Replica(PartitionId(1), zone), 5 * SECOND);
    }
    check_out_beside_reads(&mut world, HOSTILE, 1, 20);
    assert!(world.tally().counters.get(Event::AwaitedSentLog) > 0);
    world.settle();
}

#[test]
fn rows_that_no_transaction_may_read_are_never_lent() {
    let mut world = running(SMALL, |_| {});
    let [home, host] = [0, 1].map(|partition| tag_on(SMALL, partition));
    for part in 0..4 {
        assert!(committed(&ask(&mut world, GAME, fill(&format!("{home}{part}/"), 20, 256 << 10))));
    }
    // Two transactions of one epoch share the tag, and each names 10 MiB of it.
    let sent_before = world.tally().seen[Seen::ByteSent];
    let submission_ids = [0, 2].map(|first| {
        let parts =
            (first..first + 2).map(|part| Access::read(format!("{home}{part}/")).as_prefix());
        let abroad = (0..3).map(|number| Access::read(format!("{host}{number}")));
        send(&mut world, HOSTILE, VIA, read(parts.chain(abroad).collect()), 10 * SECOND)
    });
    world.demand("both are answered", |world| {
        submission_ids.iter().all(|&it| world.answer(it).is_some())
    });
    assert!(
        submission_ids
            .iter()
            .all(|&it| aborted_with(world.answer(it).unwrap(), AbortCode::TooLarge))
    );
    assert!(world.tally().seen[Seen::ByteSent] - sent_before < 4 << 20);
}

#[test]
fn a_transaction_that_names_many_partitions_may_read_less_from_each() {
    let topology = Topology { lanes: 1, partitions: 10 };
    let mut world = running(topology, |_| {});
    assert!(committed(&ask(&mut world, GAME, fill(&tag_on(topology, 0), 20, 256 << 10))));
    for (partitions, fits) in [(8, true), (9, false)] {
        let prefixes = (0..partitions).map(|at| Access::read(tag_on(topology, at)).as_prefix());
        let answer = ask(&mut world, GAME, read(prefixes.collect()));
        assert!(if fits { committed(&answer) } else { aborted_with(&answer, AbortCode::TooLarge) });
    }
}

/// Below the full allowance, the one partition that has the rows may send only a part of them.
#[test]
fn a_wide_read_of_unevenly_spread_rows_runs_again_and_commits() {
    let topology = Topology { lanes: 1, partitions: 10 };
    let mut world = running(topology, |_| {});
    for partition in [0, 9] {
        assert!(committed(&ask(&mut world, GAME, fill(&tag_on(topology, partition), 20, 1000))));
    }
    let prefixes = (0..10).map(|at| Access::read(tag_on(topology, at)).as_prefix());
    let answer = ask(&mut world, HOSTILE, read(prefixes.collect()));
    assert!(matches!(answer, Answer::Decided(_, Ok(Output::Rows(rows))) if rows.len() == 40));
    world.settle();
}

#[test]
fn an_administrator_deploys_and_lists_modules_past_a_flood_and_a_dead_partition() {
    for dead in [0, 1] {
        let mut world = running(SMALL, |_| {});
        for zone in Zone::ALL {
            world.crash(NodeId::Replica(PartitionId(dead), zone), 5 * SECOND);
        }
        world.run_for(SECOND);
        let key = tag_on(SMALL, 1 - dead);
        for _ in 0..2000 {
            let endless = call("spin", &[&key, "99000000"], vec![Access::write(&*key)]);
            send(&mut world, Tenant::ROOT, VIA, endless, 5 * SECOND);
        }
        world.run_for(100 * MS);
        for op in
            [Op::Deploy { name: "fix".into(), version: 1, code: "fix".into() }, Op::ListModules]
        {
            let submission_id =
                send(&mut world, Tenant::ROOT, VIA, Draft { op, ..read(Vec::new()) }, SECOND);
            world.run_for(50 * MS);
            assert!(
                world.answer(submission_id).is_some_and(committed),
                "{:?}",
                world.answer(submission_id)
            );
        }
        world.settle();
    }
}

#[test]
fn deploys_that_pile_up_for_a_dead_partition_are_refused_and_a_remedy_is_not() {
    let mut world = running(SMALL, |scenario| scenario.settings.memory.log_bytes = 1 << 20);
    for zone in Zone::ALL {
        world.crash(NodeId::Replica(PartitionId(1), zone), 60 * SECOND);
    }
    world.run_for(SECOND);
    let mut run = |op| ask(&mut world, Tenant::ROOT, Draft { op, ..read(Vec::new()) });
    let deploy =
        |version, bytes| Op::Deploy { name: "big".into(), version, code: vec![7; bytes].into() };
    assert!(committed(&run(deploy(1, 10))) && committed(&run(deploy(2, 200_000))));
    assert_eq!(run(deploy(3, 10)), Answer::Refused(Refusal::PartitionUnavailable(PartitionId(1))));
    let revision = Revision::Disable("spin".into());
    assert!(committed(&run(Op::Revise { name: "big".into(), version: 3, revision })));
}

/// Its sequencer's own lane has no leader, so the token's requests go to the other.
#[test]
fn a_token_has_no_more_than_its_quota_of_another_lanes_log() {
    const TWO: Topology = Topology { lanes: 2, partitions: 1 };
    let [first, second, survivor] = Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(1), zone));
    let log_bytes_through = |via| {
        let mut world = running(TWO, |it| {
            (it.settings.memory.log_bytes, it.request_gap_us) = (1 << 20, 3600 * SECOND)
        });
        TWO.replicas().for_each(|node| world.hang_checkpoints(node, 60 * SECOND));
        [first, second].into_iter().for_each(|node| world.pause(node, 60 * SECOND));
        world.run_for(SECOND);
        let write = |_| {
            send(&mut world, HOSTILE, via, put("{bulk}", vec![7; 20_000]), SECOND);
            world.run_for(MS);
            world.sequencer_status(VIA).unwrap().log_bytes
        };
        (0..100).map(write).max().unwrap()
    };
    let (at_home, from_abroad) = (log_bytes_through(VIA), log_bytes_through(survivor));
    assert!((at_home / 2..at_home * 9 / 8).contains(&from_abroad), "{from_abroad} and {at_home}");
}

/// Each call is tiny as it arrives, and discovers a key of 1,000 bytes from its pointer.
#[test]
fn calls_that_grow_by_discovery_stay_within_their_tokens_quota() {
    const PENDING_BYTES: usize = 64 << 10;
    let mut world = running(SMALL, |it| it.settings.memory.pending_bytes = PENDING_BYTES);
    let long_key = format!("{{far}}{}", "k".repeat(990));
    assert!(committed(&ask(&mut world, HOSTILE, put("{near}", long_key.into()))));
    let (module, args) = ("shop".into(), vec!["{near}".into(), "{next}".into()]);
    let op = Op::Call { module, procedure: "chase".into(), args, discover: true };
    let call = Draft { op, ..read(Vec::new()) };
    let calls = [(); 30].map(|_| send(&mut world, HOSTILE, VIA, call.clone(), SECOND));
    world.run_for(MS / 2);
    assert!(calls.iter().all(|&it| world.answer(it).is_none()), "all fit as they came");
    world.run_for(2 * SECOND);
    let refused = Some(&Answer::Refused(Refusal::Overloaded));
    assert!(calls.iter().any(|&it| world.answer(it) == refused));
    world.settle();
}
