//! Named failures, each told once on a calm cluster under load. The world's own checks run
//! throughout, and every time here is simulated.

use std::time::Duration;

use lockstep_model::{
    Event, LaneId, NodeId, Output, PartitionId, Settings, Topology, Zone,
    txn::{Access, Check, Condition, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait, recovery::Judgement};
use lockstep_sim::{Backup, MS, Micros, RANDOM, SECOND, Scenario, Seen, World};

const SMALL: Topology = Topology { lanes: 1, partitions: 2 };
const WIDE: Topology = Topology { lanes: 3, partitions: 4 };

fn running(topology: Topology) -> World {
    let mut world = World::new(Scenario::calm(1, topology));
    world.demand_serving();
    world.run_for(SECOND);
    world
}

/// Frames of 1 MiB in place of 1 GiB, and fragments to match.
fn running_with_small_frames() -> World {
    let mut scenario = Scenario { frame_bytes: 1 << 20, ..Scenario::calm(1, SMALL) };
    (scenario.settings.fragment_bytes, scenario.settings.fetch_chunk_bytes) = (64 << 10, 64 << 10);
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn update(checks: Vec<Check>, mutations: Vec<Mutation>) -> Draft {
    Draft { id: None, accesses: Vec::new(), op: Op::Update { checks, mutations } }
}

fn put(key: &str, value: &str) -> Draft {
    update(Vec::new(), vec![Mutation::Put(key.into(), value.into())])
}

fn get(key: &str) -> Draft {
    Draft { id: None, accesses: vec![Access::read(key)], op: Op::Read }
}

fn key_on(topology: Topology, partition: u16) -> String {
    let mut keys = (0..).map(|number| format!("story-{number}"));
    keys.find(|key| topology.partition_of(key.as_bytes()).0 == partition).unwrap()
}

/// One submission, with no retry.
fn ask(world: &mut World, via: NodeId, draft: Draft, timeout_us: Micros) -> Answer {
    let txn = world.seal(draft);
    let submission_id = world.submit(via, &txn, Wait::Outcome, timeout_us);
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    world.answer(submission_id).unwrap().clone()
}

fn value_of(world: &mut World, via: NodeId, key: &str) -> String {
    match ask(world, via, get(key), 5 * SECOND) {
        Answer::Decided(_, Ok(Output::Rows(rows))) => rows[0].1.to_string(),
        other => panic!("reading `{key}` gave {other:?}"),
    }
}

fn committed(answer: &Answer) -> bool {
    matches!(answer, Answer::Decided(_, Ok(_)))
}

fn count(world: &World, node: NodeId, event: Event) -> u64 {
    world.replica_status(node).unwrap().counters.get(event)
}

#[test]
fn a_drop_sells_exactly_its_stock_though_the_epoch_leader_dies() {
    let mut world = running(WIDE);
    let leader = world.epoch_leader().unwrap();
    let others: Vec<_> = WIDE.sequencers().filter(|&node| node != leader).collect();
    assert!(committed(&ask(&mut world, others[0], put("swords", "500"), SECOND)));

    // Every buyer hedges: one copy to the doomed leader, and one elsewhere.
    let mut submission_ids = Vec::new();
    for (buyer, &via) in (0..2000).zip(others.iter().cycle()) {
        let in_stock = Check { key: "swords".into(), condition: Condition::AtLeast(1) };
        let mine = Mutation::Add(format!("{{buyer{buyer}}}/swords").into(), 1);
        let claim =
            world.seal(update(vec![in_stock], vec![mine, Mutation::Add("swords".into(), -1)]));
        world.submit(leader, &claim, Wait::Outcome, 5 * SECOND);
        submission_ids.push(world.submit(via, &claim, Wait::Outcome, 5 * SECOND));
        world.run_for(50);
        if buyer == 300 {
            world.crash(leader, SECOND);
        }
    }
    world.run_for(5 * SECOND);

    let answers: Vec<_> =
        submission_ids.iter().map(|&submission_id| world.answer(submission_id).unwrap()).collect();
    assert!(answers.iter().all(|answer| matches!(answer, Answer::Decided(..))));
    assert_eq!(answers.into_iter().filter(|answer| committed(answer)).count(), 500);
    assert_eq!(value_of(&mut world, leader, "swords"), "0");
    world.settle();
}

#[test]
fn no_node_that_pauses_for_two_seconds_holds_up_the_others() {
    let mut world = running(WIDE);
    for paused in WIDE.nodes() {
        let via = WIDE.sequencers().find(|&node| node != paused).unwrap();
        world.pause(paused, 2 * SECOND);
        let everywhere = (0..WIDE.partitions).map(|at| Mutation::Add(key_on(WIDE, at).into(), 1));
        let answer = ask(&mut world, via, update(Vec::new(), everywhere.collect()), 500 * MS);
        assert!(committed(&answer), "with {paused} paused: {answer:?}");
        world.run_for(2500 * MS);
    }
    world.settle();
}

#[test]
fn a_prompt_restart_replays_and_a_late_one_fetches_state() {
    let mut world = running(SMALL);
    let replica = NodeId::Replica(PartitionId(1), Zone(2));
    for (down_us, fetches) in [(50 * MS, 0), (20 * SECOND, 1)] {
        world.crash(replica, down_us);
        world.run_for(down_us);
        world.demand_serving();
        assert_eq!(count(&world, replica, Event::TransferFinished), fetches);
    }
    world.settle();
}

#[test]
fn a_majority_whose_processes_restart_serves_while_a_zone_stays_dead() {
    for topology in [SMALL, WIDE] {
        let mut world = running(topology);
        let via = NodeId::Sequencer(LaneId(0), Zone(0));
        assert!(committed(&ask(&mut world, via, put("sword", "alice"), SECOND)));
        for node in topology.nodes() {
            world.kill(node, if node.zone() == Zone(2) { 600 * SECOND } else { 100 * MS });
        }
        world.run_for(3 * SECOND);
        assert_eq!(value_of(&mut world, via, "sword"), "alice");
        world.settle();
    }
}

#[test]
fn an_old_disk_does_not_vote_while_the_only_peer_that_knows_better_is_paused() {
    [true, false].into_iter().for_each(old_disk_does_not_vote);
}

fn old_disk_does_not_vote(rebooted: bool) {
    let mut world = running(SMALL);
    let knowing = world.lane_leader(LaneId(0)).unwrap();
    let [forgetful, ignorant] =
        [1, 2].map(|steps| NodeId::Sequencer(LaneId(0), knowing.zone().plus(steps)));
    assert!(committed(&ask(&mut world, knowing, put("sword", "alice"), SECOND)));
    let old_disk = world.back_up(forgetful);

    world.isolate(ignorant, SECOND);
    assert!(committed(&ask(&mut world, knowing, put("sword", "bob"), SECOND)));
    world.pause(knowing, 5 * SECOND);
    world.restore(forgetful, old_disk, MS);
    if rebooted {
        world.reboot(forgetful);
    }
    world.run_for(SECOND);

    // The two are a majority, and both believe that the sword is Alice's.
    for via in [forgetful, ignorant] {
        let answer = ask(&mut world, via, get("sword"), 1500 * MS);
        assert!(matches!(answer, Answer::Refused(_) | Answer::Unknown), "{answer:?}");
    }
    world.demand_serving();
    assert_eq!(value_of(&mut world, forgetful, "sword"), "bob");
    world.settle();
}

/// The server would not even start these cores. They must be safe all the same, since a node that
/// finds its store corrupt goes on with an empty one.
#[test]
fn a_lane_on_empty_logs_begins_no_second_history() {
    for (topology, rebooted) in [(SMALL, false), (SMALL, true), (WIDE, false), (WIDE, true)] {
        let mut world = running(topology);
        let lane = Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(0), zone));
        let sword = key_on(topology, 0);
        assert!(committed(&ask(&mut world, lane[0], put(&sword, "alice"), SECOND)));

        let volumes = lane.map(|node| world.unmount(node));
        lane.into_iter().filter(|_| rebooted).for_each(|node| world.reboot(node));
        world.run_for(3 * SECOND);
        assert_eq!(world.lane_leader(LaneId(0)), None);

        lane.into_iter().zip(volumes).for_each(|(node, volume)| world.mount(node, volume));
        world.demand_serving();
        assert_eq!(value_of(&mut world, lane[0], &sword), "alice");
        world.settle();
    }
}

/// Two of a lane give the sword to Bob. The power then fails for all but one of the two, which is
/// paused, and the other comes back on a disk from before. Returns the paused one and the rest.
fn forget_bobs_sword(world: &mut World, replicas_remember: bool) -> (NodeId, [NodeId; 2]) {
    let knowing = world.lane_leader(LaneId(0)).unwrap();
    let [forgetful, ignorant] =
        [1, 2].map(|steps| NodeId::Sequencer(LaneId(0), knowing.zone().plus(steps)));
    assert!(committed(&ask(world, knowing, put("sword", "alice"), SECOND)));
    world.kill(ignorant, 500 * MS);
    world.reboot(ignorant);
    world.demand("the other two have a leader", |world| world.epoch_leader().is_some());
    let old_disk = world.back_up(forgetful);
    assert!(committed(&ask(world, knowing, put("sword", "bob"), SECOND)));
    if !replicas_remember {
        SMALL.replicas().for_each(|node| world.crash(node, 20 * SECOND));
    }

    world.pause(knowing, 20 * SECOND);
    world.restore(forgetful, old_disk, MS);
    world.reboot(forgetful);
    world.run_for(2 * SECOND);
    (knowing, [forgetful, ignorant])
}

#[test]
fn an_empty_machine_that_replaces_the_only_peer_that_knows_better_vouches_for_nobody() {
    let mut world = running(SMALL);
    let (knowing, [forgetful, _]) = forget_bobs_sword(&mut world, false);
    world.replace(knowing);
    world.run_for(25 * SECOND);
    for node in SMALL.sequencers() {
        let status = world.sequencer_status(node).unwrap();
        assert!(!status.lane_voter && !status.epoch_voter, "{node}: {:?}", status.notes);
    }

    world.bring_back(knowing);
    world.demand_serving();
    assert_eq!(value_of(&mut world, forgetful, "sword"), "bob");
    world.settle();
}

#[test]
fn recover_refuses_an_old_disk_if_a_replica_has_seen_a_later_epoch() {
    let mut world = running(SMALL);
    let (_, mut waiting) = forget_bobs_sword(&mut world, true);
    let judgement = world.recover(&[]);
    let Judgement::OldDisk(proofs) = &judgement else { panic!("{judgement:?}") };
    waiting.sort();
    assert!(proofs.iter().any(|it| it.suspects == waiting && it.reason.starts_with("rep-")));

    world.demand_serving();
    assert_eq!(value_of(&mut world, waiting[0], "sword"), "bob");
    world.settle();
}

/// Every machine reboots, and a member of the epoch log stays dead. Returns a sequencer that lives.
fn cut_the_power_and_lose_a_sequencer(world: &mut World, topology: Topology) -> NodeId {
    let (dead, via) = (topology.epoch_members()[0], topology.epoch_members()[1]);
    assert!(committed(&ask(world, via, put("sword", "alice"), SECOND)));
    for node in topology.nodes() {
        world.kill(node, if node == dead { 600 * SECOND } else { 100 * MS });
        world.reboot(node);
    }
    world.run_for(5 * SECOND);
    via
}

#[test]
fn recover_ends_the_wait_after_a_power_cut_with_a_sequencer_gone() {
    for topology in [SMALL, WIDE] {
        let mut world = running(topology);
        assert_eq!(world.recover(&[]), Judgement::NothingWaits);
        let via = cut_the_power_and_lose_a_sequencer(&mut world, topology);
        assert_eq!(world.epoch_leader(), None);

        assert!(matches!(world.recover(&topology.epoch_members()[2..]), Judgement::NoMajority(_)));
        assert!(matches!(world.recover(&[]), Judgement::Recoverable(_)));
        world.run_for(3 * SECOND);
        assert_eq!(value_of(&mut world, via, "sword"), "alice");
        world.settle();
    }
}

#[test]
fn where_disks_are_never_restored_a_power_cut_with_a_sequencer_gone_needs_no_operator() {
    for topology in [SMALL, WIDE] {
        let mut scenario = Scenario::calm(1, topology);
        scenario.settings.disks_never_restored = true;
        let mut world = World::new(scenario);
        world.demand_serving();
        let via = cut_the_power_and_lose_a_sequencer(&mut world, topology);
        assert_eq!(value_of(&mut world, via, "sword"), "alice");
        world.settle();
    }
}

#[test]
fn a_disk_that_its_machine_has_proved_old_is_not_believed_after_a_reboot_either() {
    let mut scenario = Scenario::calm(1, SMALL);
    scenario.settings.disks_never_restored = true;
    let mut world = World::new(scenario);
    world.demand_serving();
    let [restored, others @ ..] = Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(0), zone));
    let old_disk = world.back_up(restored);
    assert!(committed(&ask(&mut world, restored, put("sword", "bob"), SECOND)));
    world.run_for(SECOND);

    others.into_iter().for_each(|node| world.pause(node, 5 * SECOND));
    world.restore(restored, old_disk, MS);
    for _ in 0..2 {
        world.run_for(SECOND);
        let status = world.sequencer_status(restored).unwrap();
        assert!(!status.lane_voter && !status.epoch_voter);
        world.kill(restored, MS);
        world.reboot(restored);
    }
    world.settle();
}

#[test]
fn every_machine_can_be_replaced_by_an_empty_one_in_turn() {
    let mut world = running(WIDE);
    for node in WIDE.nodes() {
        world.restore(node, Backup::default(), 10 * MS);
        world.reboot(node);
        world.demand("it is whole again", |world| WIDE.nodes().all(|node| world.is_whole(node)));
    }
    world.settle();
}

#[test]
fn the_logs_stay_bounded_while_a_partition_is_down_for_minutes() {
    // Deploys go on while a partition is down, up to a fraction of the log's size. The log is made
    // small enough for the first minute's to reach that.
    let mut scenario = Scenario::calm(1, SMALL);
    scenario.settings.memory.log_bytes = 256 << 10;
    let mut world = World::new(scenario);
    world.demand_serving();
    // A write is *saved* only if its gate has room, so the load rests just before this one.
    SMALL.sequencers().for_each(|node| world.reserve(node, SECOND + 10 * MS));
    world.run_for(SECOND);
    let via = NodeId::Sequencer(LaneId(0), Zone(0));
    for zone in Zone::ALL {
        world.crash(NodeId::Replica(PartitionId(1), zone), 121 * SECOND);
    }
    let stranded = world.seal(put(&key_on(SMALL, 1), "waited"));
    let saved = world.submit(via, &stranded, Wait::Saved, SECOND);

    // A few of the load's rare large writes, with their repeats, can outweigh all else that is logged
    // between two trims. So no batch counts for more than 1 KB, and what is left out has its own bound.
    let sample = |_| {
        world.run_for(10 * MS);
        let left_out = world.outsize_batch_bytes(via, 1000);
        assert!(left_out < 64_000, "large batches take {left_out} bytes of the log");
        world.sequencer_status(via).unwrap().log_bytes.saturating_sub(left_out)
    };
    let log_bytes = Vec::from_iter((0..12_000).map(sample));
    // The log peaks after each copy-forward, until the one before is trimmed. Slower growth than the
    // peaks would show is judged by the average of each minute's second half.
    let [first, second] = [&log_bytes[..6000], &log_bytes[6000..]]
        .map(|minute| (minute[3000..].iter().sum::<u64>() / 3000, *minute.iter().max().unwrap()));
    assert!(second.0 < first.0 * 9 / 8 && second.1 < first.1 * 5 / 4, "{first:?}, then {second:?}");
    assert!(matches!(world.answer(saved), Some(Answer::Saved(_))));
    assert!(committed(&ask(&mut world, via, put(&key_on(SMALL, 0), "unhindered"), 100 * MS)));

    world.demand_serving();
    // The replicas' reports have yet to reach the gateway.
    world.run_for(50 * MS);
    assert_eq!(value_of(&mut world, via, &key_on(SMALL, 1)), "waited");
    world.settle();
}

fn sequencers_of(lane: u16) -> [NodeId; 3] {
    Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(lane), zone))
}

/// Demands that each running sequencer promptly commits a write across the partitions.
fn demand_service_on(world: &mut World, topology: Topology, partitions: &[u16]) {
    for via in topology.sequencers() {
        if world.sequencer_status(via).is_some() {
            let adds = partitions.iter().map(|&at| Mutation::Add(key_on(topology, at).into(), 1));
            let answer = ask(world, via, update(Vec::new(), adds.collect()), 100 * MS);
            assert!(committed(&answer), "through {via} at {} ms: {answer:?}", world.now() / MS);
        }
    }
}

/// Kills lanes between the saving of a write to `key` and its run, and saves a deploy before the
/// others have noticed.
fn kill_lanes_and_strand_work(
    world: &mut World,
    topology: Topology,
    lanes: &[u16],
    via: NodeId,
    key: &str,
) {
    world.reserve(via, SECOND + 100 * MS);
    world.run_for(SECOND);
    let save = |world: &mut World, draft| {
        let txn = world.seal(draft);
        let submission_id = world.submit(via, &txn, Wait::Saved, SECOND);
        while world.answer(submission_id).is_none() {
            world.run_for(MS);
        }
        // An outcome can overtake the news of its epoch.
        let answer = world.answer(submission_id);
        assert!(matches!(answer, Some(Answer::Saved(_) | Answer::Decided(_, Ok(_)))), "{answer:?}");
    };
    let (partition, began) = (topology.partition_of(key.as_bytes()), world.now());
    Zone::ALL.into_iter().for_each(|it| world.isolate(NodeId::Replica(partition, it), 100 * MS));
    save(world, put(key, "waited"));
    assert!(world.now() < began + 100 * MS, "the write may have run");
    for node in lanes.iter().flat_map(|&lane| sequencers_of(lane)) {
        world.crash(node, 3600 * SECOND);
    }
    let deploy = Op::Deploy { name: "stranded".into(), version: 1, code: vec![0].into() };
    save(world, Draft { id: None, accesses: Vec::new(), op: deploy });
    world.run_for(SECOND);
}

#[test]
fn the_other_lanes_serve_and_their_logs_stay_bounded_while_a_lane_is_down_for_minutes() {
    // Lane 0 feeds partitions 0 and 3, and lane 1 is its deputy.
    let mut scenario = Scenario::calm(1, WIDE);
    scenario.settings.replay_epochs = 500;
    // Deploys are copied forward too, until each sequencer has used its share of the log for them. The log
    // is small enough for that to happen within half a minute.
    scenario.settings.memory.log_bytes = 512 << 10;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    let (via, stranded) = (sequencers_of(2)[0], key_on(WIDE, 3));
    kill_lanes_and_strand_work(&mut world, WIDE, &[0], via, &stranded);
    let unfed = ask(&mut world, via, put(&stranded, "refused"), 5 * SECOND);
    assert_eq!(unfed, Answer::Refused(Refusal::PartitionUnavailable(PartitionId(3))));

    // For each half of the outage, the most that any sequencer holds: log, copy of its ward's log,
    // and epochs. The restarts are in the first half, because each renews a share for deploys.
    let mut max = [[0; 3]; 2];
    for second in 0..240 {
        // The first two restart while the dead lane's last entries are still needed.
        let restarted = match second {
            0 | 50 => Some(sequencers_of(2)[1]),
            1 | 30 | 90 => world.lane_leader(LaneId(1)),
            _ => None,
        };
        restarted.into_iter().for_each(|node| world.kill(node, 50 * MS));
        for _ in 0..100 {
            world.run_for(10 * MS);
            for status in WIDE.sequencers().filter_map(|node| world.sequencer_status(node)) {
                let epochs = status.epoch.0 - status.truncation_point.0;
                let (held, max) =
                    ([status.log_bytes, status.ward_log_bytes, epochs], &mut max[second / 120]);
                *max = [0, 1, 2].map(|kind| held[kind].max(max[kind]));
            }
        }
        demand_service_on(&mut world, WIDE, &[1, 2]);
        for status in WIDE.sequencers().filter_map(|node| world.sequencer_status(node)) {
            assert!(status.serving, "in second {second}: {:?}", status.notes);
        }
    }
    assert!((0..3).all(|kind| max[1][kind] < max[0][kind] * 5 / 4), "{max:?}");

    // Only the copy-forward in the deputy's log still has the stranded work.
    world.heal();
    world.demand_serving();
    assert_eq!(value_of(&mut world, via, &stranded), "waited");
    world.settle();
}

#[test]
fn a_lane_that_restarts_while_another_is_down_gets_the_dead_lanes_entries_from_its_deputy() {
    // Nothing is trimmed in this story, so lane 2 has to assemble all of lane 0's entries again.
    let mut scenario = Scenario::calm(1, WIDE);
    scenario.settings.replay_epochs = 1_000_000;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(3 * SECOND);
    kill_lanes_and_strand_work(&mut world, WIDE, &[0], sequencers_of(2)[0], &key_on(WIDE, 0));
    for node in [sequencers_of(2), sequencers_of(1)].concat() {
        world.kill(node, 50 * MS);
        world.run_for(SECOND);
    }
    demand_service_on(&mut world, WIDE, &[1, 2]);
}

#[test]
fn the_logs_are_trimmed_while_two_lanes_are_down_whose_deputies_are_alive() {
    let topology = Topology { lanes: 5, partitions: 5 };
    let mut world = running(topology);
    let (via, stranded) = (sequencers_of(4)[0], key_on(topology, 2));
    kill_lanes_and_strand_work(&mut world, topology, &[0, 2], via, &stranded);
    let head = world.head();
    world.demand("the truncation point passes the start of the outage", |world| {
        world.sequencer_status(via).unwrap().truncation_point > head
    });
    demand_service_on(&mut world, topology, &[1, 3, 4]);
    world.settle();
    assert_eq!(value_of(&mut world, via, &stranded), "waited");
}

#[test]
fn a_sequencer_whose_own_lane_has_no_leader_sends_no_batch_to_a_dead_lane() {
    let topology = Topology { lanes: 5, partitions: 5 };
    let mut world = running(topology);
    let [via, second, third] = sequencers_of(0);
    for node in sequencers_of(1).into_iter().chain([second, third]) {
        world.crash(node, 3600 * SECOND);
        world.run_for(500 * MS);
    }
    for _ in 0..100 {
        // A batch that went to the dead lane would be written off only after 40 ms.
        let answer = ask(&mut world, via, put(&key_on(topology, 3), "1"), 35 * MS);
        assert!(committed(&answer), "{answer:?}");
    }
    world.settle();
}

#[test]
fn a_leader_that_is_told_to_stop_hands_over_answers_what_it_has_and_refuses_the_rest() {
    let mut world = running(SMALL);
    let leader = world.epoch_leader().unwrap();
    let txn = world.seal(put("k", "in flight"));
    let in_flight = world.submit(leader, &txn, Wait::Outcome, 5 * SECOND);
    let told = world.now();
    world.drain(leader, 60 * SECOND, SECOND);
    let txn = world.seal(put("k", "too late"));
    let late = world.submit(leader, &txn, Wait::Outcome, 5 * SECOND);

    let succeeded = |world: &World| {
        [world.epoch_leader(), world.lane_leader(LaneId(0))]
            .iter()
            .all(|successor| successor.is_some_and(|successor| successor != leader))
    };
    while !succeeded(&world) {
        assert!(world.now() - told < 20 * MS, "the others waited for their timeouts");
        world.run_for(MS);
    }
    world.run_for(500 * MS);
    assert!(world.sequencer_status(leader).is_none(), "it has not stopped");
    assert!(committed(world.answer(in_flight).unwrap()));
    assert_eq!(world.answer(late), Some(&Answer::Refused(Refusal::Draining)));
    let successor = world.epoch_leader().unwrap();
    assert_eq!(value_of(&mut world, successor, "k"), "in flight");
    world.settle();
}

/// A tag of that partition, with its braces.
fn tag_on(partition: u16) -> String {
    format!("{{{}}}", key_on(SMALL, partition))
}

/// Writes 2 MiB under a tag of partition 0. With `abroad` it runs on partition 1.
fn hoard(abroad: bool) -> Draft {
    let mut accesses = vec![Access::write(tag_on(0)).as_prefix()];
    accesses.extend(keys_abroad().filter(|_| abroad));
    let args = vec![tag_on(0).into(), "32".into(), (64 << 10).to_string().into()];
    let op = Op::Call { module: "shop".into(), procedure: "fill".into(), args, discover: false };
    Draft { id: None, accesses, op }
}

/// Enough keys of partition 1 to make it the host.
fn keys_abroad() -> impl Iterator<Item = Access> {
    (0..20).map(|number| Access::read(format!("{}{number}", tag_on(1))))
}

/// Reads every other row of those that [`hoard`] wrote, on partition 1, and commits.
fn borrow_half(half: u32) -> Draft {
    let key = |row: u32| Access::read(format!("{}{}", tag_on(0), 100_000 + 2 * row + half));
    let mut accesses: Vec<_> = (0..16).map(key).chain(keys_abroad()).collect();
    accesses.push(Access::read(format!("{}none", tag_on(0))).as_prefix());
    let checks = accesses[..16].iter().map(|access| access.key.clone());
    let checks = checks.map(|key| Check { key, condition: Condition::Exists }).collect();
    Draft { accesses, ..update(checks, Vec::new()) }
}

/// Two transactions, which between them borrow all that [`hoard`] wrote.
fn borrow_the_hoard(world: &mut World, via: NodeId) -> [SubmissionId; 2] {
    [0, 1].map(|half| {
        let txn = world.seal(borrow_half(half));
        world.submit(via, &txn, Wait::Outcome, 20 * SECOND)
    })
}

#[test]
fn a_shared_loan_that_fits_in_no_frame_arrives_though_its_senders_die_in_turn() {
    let mut world = running_with_small_frames();
    let via = NodeId::Sequencer(LaneId(0), Zone(0));
    assert!(committed(&ask(&mut world, via, hoard(false), SECOND)));
    // The sequencer learns what the halves need, so that neither is left out of the loan. Cheap
    // updates beside them would hide that.
    world.reserve(via, 60 * SECOND);
    world.run_for(3 * SECOND);
    for _ in 0..3 {
        let sent = borrow_the_hoard(&mut world, via);
        world.demand("they end", |world| sent.iter().all(|&it| world.answer(it).is_some()));
    }
    world.demand("their loans are dropped", |world| sent_log_bytes(world) < 1 << 20);
    let id = |half| Some(format!("{}half-{half}{RANDOM}", tag_on(1)).into());
    let halves = [0, 1].map(|half| Draft { id: id(half), ..borrow_half(half) });
    let txns = halves.clone().map(|half| world.seal(half));
    world.run_for(SECOND);
    // One grant covers both, so they go in one batch, and in one epoch.
    let submit = |txn| world.submit(via, txn, Wait::Outcome, 20 * SECOND);
    let submission_ids = txns.each_ref().map(submit);
    for zone in Zone::ALL {
        world.run_for(60 * MS);
        assert!(zone != Zone(0) || sent_log_bytes(&world) > 2 << 20, "the loan is not on its way");
        world.crash(NodeId::Replica(PartitionId(0), zone), 50 * MS);
    }
    world.run_for(10 * SECOND);
    let epochs = halves.into_iter().zip(submission_ids).map(|(half, submission_id)| {
        let Some(&Answer::Decided(position, Ok(_))) = world.answer(submission_id) else {
            panic!("it did not commit")
        };
        assert_eq!(
            ask(&mut world, via, half, SECOND),
            Answer::Decided(position, Ok(Output::Value("".into())))
        );
        position.epoch
    });
    let epochs: Vec<_> = epochs.collect();
    assert_eq!(epochs[0], epochs[1], "only transactions of one epoch share a loan");
    world.settle();
}

#[test]
fn a_return_that_fits_in_no_frame_arrives() {
    let mut world = running_with_small_frames();
    let via = NodeId::Sequencer(LaneId(0), Zone(0));
    assert!(committed(&ask(&mut world, via, hoard(true), SECOND)));
    let last = ask(&mut world, via, get(&format!("{}100031", tag_on(0))), 5 * SECOND);
    assert!(matches!(&last, Answer::Decided(_, Ok(Output::Rows(rows))) if rows.len() == 1));
    world.settle();
}

#[test]
fn a_replica_fetches_state_from_siblings_that_keep_more_row_sets_than_fit_in_a_frame() {
    let mut world = running_with_small_frames();
    let via = NodeId::Sequencer(LaneId(0), Zone(0));
    assert!(committed(&ask(&mut world, via, hoard(false), SECOND)));
    // One replica can run the borrowers, but its checkpoint alone releases no loan.
    let hosts = Zone::ALL.map(|zone| NodeId::Replica(PartitionId(1), zone));
    hosts[..2].iter().for_each(|&host| world.crash(host, 30 * SECOND));
    let sent = borrow_the_hoard(&mut world, via);
    world.demand("they have run", |world| sent.iter().all(|&it| world.answer(it).is_some()));
    world.crash(hosts[2], 30 * SECOND);
    world.run_for(5 * SECOND);
    let replica = NodeId::Replica(PartitionId(0), Zone(2));
    world.restore(replica, Backup::default(), MS);
    world.run_for(10 * SECOND);
    assert_eq!(count(&world, replica, Event::TransferFinished), 1);
    assert!(world.replica_status(replica).unwrap().sent_log_bytes > 2 << 20);

    // Once the loan is dropped, its fragments must leave the store too.
    world.run_for(15 * SECOND);
    world.demand("the loan is dropped", |world| {
        world.replica_status(replica).unwrap().sent_log_bytes < 1 << 20
    });
    world.run_for(SECOND);
    world.crash(replica, 50 * MS);
    world.run_for(50 * MS);
    world.demand_serving();
    assert_eq!(count(&world, replica, Event::TransferFinished), 0);
    world.settle();
}

/// The donor cannot know, and the world checks the recipient's hashes. The sound sibling is
/// cut off at first, so that the rotten one's offer is taken.
#[test]
fn a_replica_rejects_the_state_of_a_donor_with_a_rotten_row_and_fetches_its_siblings() {
    let [first, second, replica] = Zone::ALL.map(|zone| NodeId::Replica(PartitionId(0), zone));
    for (rotten, sound) in [(first, second), (second, first)] {
        let mut world = World::new(Scenario { request_gap_us: SECOND, ..Scenario::calm(1, SMALL) });
        world.demand_serving();
        let (via, key) = (NodeId::Sequencer(LaneId(0), Zone(0)), key_on(SMALL, 0));
        world.kill(replica, 60 * SECOND);
        assert!(committed(&ask(&mut world, via, put(&key, "kept"), 2 * SECOND)));
        world.run_for(59 * SECOND);
        world.rot_row(rotten, key.as_bytes());
        world.cut(sound, replica, 3 * SECOND);
        world.run_for(3 * SECOND);
        world.demand_serving();
        assert!(count(&world, replica, Event::TransferDiffered) > 0);
        assert_eq!(count(&world, replica, Event::TransferFinished), 1);
        world.demand("the donor has found out", |world| {
            world.tally().seen[Seen::CorruptionFound] == 1
        });
        world.demand_serving();
        assert_eq!(value_of(&mut world, via, &key), "kept");
        world.settle();
    }
}

/// The row passes every check of its own store. Overwriting it takes the wrong value out of the hash.
#[test]
fn a_replica_whose_hash_is_outvoted_gives_up_its_state_and_fetches_its_siblings() {
    let replica = NodeId::Replica(PartitionId(0), Zone(2));
    let mut world = World::new(Scenario { request_gap_us: SECOND, ..Scenario::calm(1, SMALL) });
    world.demand_serving();
    let (via, key) = (NodeId::Sequencer(LaneId(0), Zone(0)), key_on(SMALL, 0));
    assert!(committed(&ask(&mut world, via, put(&key, "old"), 2 * SECOND)));
    world.run_for(2 * SECOND);
    world.rot_row(replica, key.as_bytes());
    // A restart empties the cache, which holds the right value.
    world.crash(replica, MS);
    world.run_for(10 * MS);
    world.demand_serving();
    assert_eq!(world.tally().seen[Seen::CorruptionFound], 0);

    assert!(committed(&ask(&mut world, via, put(&key, "new"), 2 * SECOND)));
    world.demand("it has fetched state", |world| {
        let status = world.replica_status(replica);
        status.is_some_and(|it| it.counters.get(Event::TransferFinished) == 1)
    });
    assert_eq!(world.tally().seen[Seen::CorruptionFound], 1);
    world.settle();
}

#[test]
fn a_replica_fetches_more_records_of_one_expiry_than_fit_in_a_frame() {
    let mut world = running_with_small_frames();
    world.use_dated_ids();
    let (via, key) = (NodeId::Sequencer(LaneId(0), Zone(0)), tag_on(0));
    assert!(committed(&ask(&mut world, via, put(&key, &"x".repeat(60_000)), SECOND)));
    let read = |number| Draft { id: Some(format!("{key}{number}{RANDOM}").into()), ..get(&key) };
    let mut submitted = Vec::new();
    for number in 0..80 {
        let txn = world.seal(read(number));
        submitted.push(world.submit(via, &txn, Wait::Saved, SECOND));
        // Few enough at a time that their execution results fit in a frame.
        world.run_for(2 * MS);
    }
    // Answers this large are about all that the gate admits, so it may refuse a few.
    let mut resent = 0;
    for (number, submission_id) in submitted.into_iter().enumerate() {
        world.demand("it is answered", |world| world.answer(submission_id).is_some());
        if matches!(world.answer(submission_id), Some(Answer::Refused(Refusal::OverShare { .. }))) {
            world.run_for(200 * MS);
            assert!(committed(&ask(&mut world, via, read(number), SECOND)));
            resent += 1;
        }
    }
    assert!(resent < 40, "those that are sent again expire later, and too few share an expiry");
    world.run_for(5 * SECOND);

    let replica = NodeId::Replica(PartitionId(0), Zone(2));
    world.restore(replica, Backup::default(), MS);
    world.run_for(10 * SECOND);
    assert_eq!(count(&world, replica, Event::TransferFinished), 1);
    assert!(world.replica_status(replica).unwrap().record_bytes > 80 * 60_000);
    world.settle();
}

/// Partition 0 holds the hoard. It may keep 8 MiB, and only bytes bring a checkpoint.
fn running_with_little_room_for_loans() -> (World, NodeId) {
    let mut scenario = Scenario::calm(1, SMALL);
    scenario.settings.memory.checkpoint_bytes = 2 << 20;
    scenario.settings.memory.sent_log_bytes = 8 << 20;
    scenario.settings.checkpoint_interval = Duration::from_secs(3600);
    let (mut world, via) = (World::new(scenario), NodeId::Sequencer(LaneId(0), Zone(0)));
    world.demand_serving();
    assert!(committed(&ask(&mut world, via, hoard(false), SECOND)));
    (world, via)
}

fn sent_log_bytes(world: &World) -> u64 {
    world.replica_status(NodeId::Replica(PartitionId(0), Zone(0))).unwrap().sent_log_bytes
}

#[test]
fn a_host_that_borrows_much_checkpoints_early_so_that_its_lender_can_forget() {
    let (mut world, via) = running_with_little_room_for_loans();
    for _ in 0..10 {
        let submission_ids = borrow_the_hoard(&mut world, via);
        world.run_for(3 * SECOND);
        assert!(
            submission_ids
                .iter()
                .all(|&submission_id| world.answer(submission_id).is_some_and(committed))
        );
        assert!(sent_log_bytes(&world) < 7 << 20, "{} bytes", sent_log_bytes(&world));
    }
}

#[test]
fn a_lender_that_keeps_too_much_lends_no_more_to_that_host_and_serves_everyone_else() {
    let (mut world, via) = running_with_little_room_for_loans();
    // With one replica the host still runs, but its watermark stands still.
    for zone in [Zone(1), Zone(2)] {
        world.crash(NodeId::Replica(PartitionId(1), zone), 12 * SECOND);
    }
    let mut last = None;
    for _ in 0..10 {
        last = Some(borrow_the_hoard(&mut world, via)[0]);
        world.run_for(SECOND);
    }
    assert!(sent_log_bytes(&world) < 11 << 20, "{} bytes", sent_log_bytes(&world));
    assert_eq!(world.answer(last.unwrap()), Some(&Answer::Refused(Refusal::Overloaded)));
    assert!(world.tally().counters.get(Event::ThrottledSentLogFull) > 0);
    for partition in [0, 1] {
        assert!(committed(&ask(&mut world, via, put(&key_on(SMALL, partition), "1"), 100 * MS)));
    }

    world.run_for(15 * SECOND);
    let submission_ids = borrow_the_hoard(&mut world, via);
    world.run_for(SECOND);
    assert!(
        submission_ids
            .iter()
            .all(|&submission_id| world.answer(submission_id).is_some_and(committed))
    );
}

#[test]
fn a_request_whose_time_runs_out_before_it_is_sent_on_is_not_told_of_overload() {
    let mut world = running(SMALL);
    let via = world.lane_leader(LaneId(0)).unwrap();
    assert_eq!(ask(&mut world, via, put("key", "1"), 0), Answer::Refused(Refusal::Late));
}

#[test]
fn what_names_the_partition_of_a_lane_that_cannot_assemble_soon_stays_out_of_the_log() {
    // Lane 2 hears neither lane 1 nor that lane's other deputy. There are as many partitions as in `WIDE`.
    let mut world = running(Topology { lanes: 4, ..WIDE });
    let lane = |lane| Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(lane), zone));
    for from in [lane(1), lane(3)].concat() {
        lane(2).into_iter().for_each(|to| world.cut(from, to, 10 * SECOND));
    }
    let via = lane(0)[0];
    ask(&mut world, lane(1)[0], put(&key_on(WIDE, 0), "1"), SECOND);
    world.run_for(400 * MS);

    let unfed = ask(&mut world, via, put(&key_on(WIDE, 2), "1"), 5 * SECOND);
    assert_eq!(unfed, Answer::Refused(Refusal::PartitionUnavailable(PartitionId(2))));
    assert_eq!(value_of(&mut world, via, &key_on(WIDE, 0)), "1");
}

#[test]
fn a_sequencer_that_wakes_is_not_sent_the_log_again_for_each_heartbeat_that_it_slept_through() {
    let mut scenario = Scenario::calm(1, SMALL);
    scenario.settings.replay_epochs = 10_000;
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    let sent_in = |world: &mut World, span_us| {
        let before = world.tally().seen[Seen::ByteSent];
        world.run_for(span_us);
        world.tally().seen[Seen::ByteSent] - before
    };
    let leader = world.lane_leader(LaneId(0)).unwrap();
    world.pause(leader, 10 * SECOND);
    let asleep = sent_in(&mut world, 10 * SECOND - MS);
    let waking = sent_in(&mut world, SECOND);
    assert!(waking < 2 * asleep, "{waking} bytes in one second, and {asleep} in the ten before");
}

#[test]
fn a_sequencer_that_slept_through_a_change_of_epoch_leader_asks_for_epochs_only_a_few_times() {
    // Which leader's connection it reads first depends on the seed.
    for seed in 1..=16 {
        let mut scenario = Scenario::calm(seed, WIDE);
        (scenario.settings, scenario.by_sender_percent) = (Settings::default(), 100);
        let mut world = World::new(scenario);
        world.demand_serving();
        world.run_for(SECOND);
        world.pause(NodeId::Sequencer(LaneId(1), Zone(0)), 2 * SECOND);
        world.run_for(SECOND);
        world.pause(world.epoch_leader().unwrap(), 200 * MS);
        world.run_for(SECOND - MS);
        let before = world.tally().counters.get(Event::EpochsPulled);
        world.run_for(SECOND);
        let asked = world.tally().counters.get(Event::EpochsPulled) - before;
        assert!(asked < 10, "it asked {asked} times with seed {seed}");
        world.demand_serving();
    }
}

#[test]
fn with_the_longest_epochs_every_node_keeps_serving_and_no_request_is_sent_twice() {
    for topology in [SMALL, WIDE] {
        let mut scenario = Scenario::calm(1, topology);
        scenario.settings.epoch_interval = Duration::from_secs(1);
        let mut world = World::new(scenario);
        world.demand_serving();
        world.run_for(5 * SECOND);
        let resubmitted = world.tally().counters.get(Event::Resubmitted);

        let (sequencers, mut submission_ids) =
            (topology.sequencers().collect::<Vec<_>>(), Vec::new());
        for &via in sequencers.iter().cycle().take(1000) {
            let adds =
                (0..topology.partitions).map(|at| Mutation::Add(key_on(topology, at).into(), 1));
            let txn = world.seal(update(Vec::new(), adds.collect()));
            submission_ids.push(world.submit(via, &txn, Wait::Outcome, 3 * SECOND));
            world.run_for(23 * MS);
            for node in topology.nodes() {
                let serving = match node {
                    NodeId::Sequencer(..) => world.sequencer_status(node).unwrap().serving,
                    NodeId::Replica(..) => world.replica_status(node).unwrap().serving,
                };
                assert!(serving, "{node} does not serve at {} ms", world.now() / MS);
            }
        }
        world.run_for(3 * SECOND);
        assert!(
            submission_ids
                .iter()
                .all(|&submission_id| world.answer(submission_id).is_some_and(committed))
        );
        assert_eq!(world.tally().counters.get(Event::Resubmitted), resubmitted);
        world.settle();
    }
}
