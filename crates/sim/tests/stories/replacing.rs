//! A machine is replaced, and later returns: with its process still alive, or to take its name back.

use lockstep_model::{
    LaneId, NodeId, Output, PartitionId, Topology, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait, recovery::Judgement};
use lockstep_sim::{Backup, MS, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 1, partitions: 2 };

/// Returns the lane's leader first.
fn running() -> (World, [NodeId; 3]) {
    running_in(Scenario::calm(1, TOPOLOGY))
}

fn running_in(scenario: Scenario) -> (World, [NodeId; 3]) {
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    let leader = world.lane_leader(LaneId(0)).unwrap();
    (world, [0, 1, 2].map(|steps| NodeId::Sequencer(LaneId(0), leader.zone().plus(steps))))
}

fn send(world: &mut World, via: NodeId, accesses: Vec<Access>, op: Op) -> SubmissionId {
    let txn = world.seal(Draft { id: None, accesses, op });
    world.submit(via, &txn, Wait::Outcome, 2 * SECOND)
}

fn answer_to(world: &mut World, submission_id: SubmissionId) -> Answer {
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    world.answer(submission_id).unwrap().clone()
}

fn give_sword(world: &mut World, via: NodeId, owner: &str) {
    let mutations = vec![Mutation::Put("sword".into(), owner.into())];
    let submission_id = send(world, via, Vec::new(), Op::Update { checks: Vec::new(), mutations });
    let answer = answer_to(world, submission_id);
    assert!(matches!(answer, Answer::Decided(_, Ok(_))), "{answer:?}");
}

fn ask_for_owner(world: &mut World, via: NodeId) -> SubmissionId {
    send(world, via, vec![Access::read("sword")], Op::Read)
}

fn owner(world: &mut World, submission_id: SubmissionId) -> Option<String> {
    let Answer::Decided(_, Ok(Output::Rows(rows))) = answer_to(world, submission_id) else {
        return None;
    };
    Some(rows[0].1.to_string())
}

#[test]
fn a_paused_leader_that_wakes_after_its_replacement_answers_nothing_and_stops() {
    let (mut world, [leader, other, _]) = running();
    give_sword(&mut world, leader, "alice");
    world.pause(leader, 5 * SECOND);
    world.replace_alive(leader, Vec::new(), 0);
    world.demand("the new machine has caught up", |world| world.is_whole(leader));
    give_sword(&mut world, other, "bob");

    let question = world.on_replaced(leader, |world| ask_for_owner(world, leader)).unwrap();
    assert_eq!(owner(&mut world, question), None);
    world.demand("the old process stops", |world| world.replaced_running() == 0);
    world.settle();
}

/// A peer that loses its disk forgets the replacement too, and calls the old machine again.
#[test]
fn a_peer_that_has_forgotten_a_replacement_does_not_recover_from_the_old_machine() {
    let (mut world, [replaced, forgetful, ignorant]) = running();
    give_sword(&mut world, replaced, "alice");
    world.pause(replaced, 8 * SECOND);
    let wakes_at = world.now() + 8 * SECOND;
    world.replace_alive(replaced, Vec::new(), 0);
    world.demand("the new machine has caught up", |world| world.is_whole(replaced));
    world.isolate(ignorant, wakes_at - world.now());
    world.run_for(SECOND);
    give_sword(&mut world, forgetful, "bob");

    // Only the new machine now knows of Bob. The old one wakes, and can reach only the empty disk.
    world.pause(replaced, 20 * SECOND);
    world.restore(forgetful, Backup::default(), MS);
    world.cut(replaced, ignorant, wakes_at + 5 * SECOND - world.now());
    world.run_for(wakes_at + 3 * SECOND - world.now());
    let status = world.sequencer_status(forgetful).unwrap();
    assert!(!status.lane_voter && !status.epoch_voter, "{:?}", status.notes);

    world.demand_serving();
    let question = ask_for_owner(&mut world, forgetful);
    assert_eq!(owner(&mut world, question).as_deref(), Some("bob"));
    world.settle();
}

#[test]
fn a_former_machine_does_not_vote_even_where_disks_are_never_restored() {
    let mut scenario = Scenario::calm(1, TOPOLOGY);
    scenario.settings.disks_never_restored = true;
    let (mut world, [knowing, ignorant, moving]) = running_in(scenario);
    give_sword(&mut world, knowing, "alice");
    let first_folder = world.back_up(moving);
    world.replace_onto(moving, Backup::default());
    world.demand("the spare has caught up", |world| world.is_whole(moving));
    world.isolate(ignorant, SECOND);
    give_sword(&mut world, knowing, "bob");

    world.pause(knowing, 5 * SECOND);
    world.replace_onto(moving, first_folder);
    world.run_for(4 * SECOND);
    let status = world.sequencer_status(moving).unwrap();
    assert!(!status.lane_voter && !status.epoch_voter, "{:?}", status.notes);

    world.demand_serving();
    let question = ask_for_owner(&mut world, moving);
    assert_eq!(owner(&mut world, question).as_deref(), Some("bob"));
    world.settle();
}

/// A name moves to another machine with no command, and gives the sword to Bob with one peer while
/// the other is cut off. The name then returns to its first machine, and the peer that knows of Bob
/// is paused for five seconds. Returns the peer that does not know, and the name that moved.
fn move_and_return(scenario: Scenario, copies_folder: bool) -> (World, [NodeId; 2]) {
    leave_and_return(scenario, |world, moving| world.move_away(moving, copies_folder))
}

fn leave_and_return(
    scenario: Scenario,
    leave: impl FnOnce(&mut World, NodeId),
) -> (World, [NodeId; 2]) {
    let (mut world, [knowing, ignorant, moving]) = running_in(scenario);
    give_sword(&mut world, knowing, "alice");
    leave(&mut world, moving);
    world.demand("the other machine has caught up", |world| world.is_whole(moving));
    world.isolate(ignorant, SECOND);
    give_sword(&mut world, knowing, "bob");
    world.pause(knowing, 5 * SECOND);
    world.move_back(moving);
    (world, [ignorant, moving])
}

/// The two that run must wait for the paused one, and the cluster must then heal with no operator.
fn demand_bob(mut world: World, moving: NodeId) {
    world.run_for(2 * SECOND);
    let status = world.sequencer_status(moving).unwrap();
    assert!(!status.lane_voter && !status.epoch_voter, "{:?}", status.notes);
    world.demand_serving();
    let question = ask_for_owner(&mut world, moving);
    assert_eq!(owner(&mut world, question).as_deref(), Some("bob"));
    world.settle();
}

#[test]
fn a_note_that_was_left_behind_does_not_vouch_for_the_folder_beside_it() {
    for copies_folder in [false, true] {
        let (world, [_, moving]) = move_and_return(Scenario::calm(1, TOPOLOGY), copies_folder);
        demand_bob(world, moving);
    }
}

#[test]
fn a_volume_that_mounts_again_does_not_vote_even_where_disks_are_never_restored() {
    let mut scenario = Scenario::calm(1, TOPOLOGY);
    scenario.settings.disks_never_restored = true;
    let (mut world, [ignorant, moving]) = move_and_return(scenario, false);
    world.kill(ignorant, MS);
    [ignorant, moving].into_iter().for_each(|node| world.reboot(node));
    demand_bob(world, moving);
}

#[test]
fn a_volume_that_mounts_again_does_not_vote_with_trust_disk() {
    let (mut world, [_, moving]) = move_and_return(Scenario::calm(1, TOPOLOGY), false);
    world.reboot(moving);
    world.trust_disk(moving);
    demand_bob(world, moving);
}

#[test]
fn a_folder_whose_copy_has_taken_part_does_not_vote_with_trust_disk() {
    let (mut world, [_, moving]) = move_and_return(Scenario::calm(1, TOPOLOGY), true);
    world.run_for(500 * MS);
    world.kill(moving, MS);
    world.trust_disk(moving);
    demand_bob(world, moving);
}

#[test]
fn a_copy_that_runs_with_trust_disk_outdates_its_original() {
    for trusts_original in [false, true] {
        let (mut world, [_, moving]) =
            leave_and_return(Scenario::calm(1, TOPOLOGY), |world, moving| {
                world.move_away(moving, true);
                world.trust_disk(moving);
            });
        if trusts_original {
            world.reboot(moving);
            world.trust_disk(moving);
        }
        demand_bob(world, moving);
    }
}

#[test]
fn a_copy_outdates_its_original_even_where_disks_are_never_restored() {
    let mut scenario = Scenario::calm(1, TOPOLOGY);
    scenario.settings.disks_never_restored = true;
    let (world, [_, moving]) = move_and_return(scenario, true);
    demand_bob(world, moving);
}

#[test]
fn a_copy_that_takes_over_under_the_same_note_outdates_its_original() {
    let (mut world, [_, moving]) =
        leave_and_return(Scenario::calm(1, TOPOLOGY), |world, moving| {
            world.swap_for_copy(moving);
            world.run_for(SECOND);
        });
    world.trust_disk(moving);
    demand_bob(world, moving);
}

/// The original reboots, and stops again at each step of its rejoining, before it has told anyone.
#[test]
fn a_backup_outdates_an_original_that_stopped_while_it_enrolled() {
    for steps in [1, 2] {
        let (mut world, [_, moving]) =
            leave_and_return(Scenario::calm(1, TOPOLOGY), |world, moving| {
                let (backup, before) = (world.back_up(moving), world.enrolment(moving));
                world.kill(moving, MS);
                world.reboot(moving);
                while world.enrolment(moving) < before + steps {
                    world.run_for(1);
                }
                world.move_away_to(moving, backup);
            });
        world.reboot(moving);
        world.trust_disk(moving);
        demand_bob(world, moving);
    }
}

/// The adopted log is intact as soon as its process has started, though the disk does not say so yet.
#[test]
fn recover_counts_an_adopted_log_whose_mark_is_still_being_written() {
    let (mut world, [sound, adopted, emptied]) = running();
    give_sword(&mut world, sound, "alice");
    world.replace(adopted);
    world.hang_disk(adopted, 2 * SECOND);
    world.bring_back(adopted);
    world.restore(emptied, Backup::default(), MS);
    world.run_for(SECOND);
    assert!(matches!(world.recover(&[emptied]), Judgement::Recoverable(_)));
    for node in [sound, adopted] {
        world.kill(node, MS);
        world.reboot(node);
    }
    world.settle();
}

#[test]
fn recover_does_not_count_a_volume_that_has_mounted_again() {
    let (mut world, [ignorant, moving]) = move_and_return(Scenario::calm(1, TOPOLOGY), false);
    world.kill(ignorant, MS);
    [ignorant, moving].into_iter().for_each(|node| world.reboot(node));
    world.run_for(2 * SECOND);
    let judgement = world.recover(&Vec::from_iter(TOPOLOGY.replicas()));
    assert!(matches!(judgement, Judgement::NoMajority(_)), "{judgement:?}");
    demand_bob(world, moving);
}

/// With several lanes, an empty member rejoins through the epoch log while a peer hears nothing.
/// The only member that has Bob's entry is then paused, and the outdated folder returns.
fn miss_the_move(pause: u64) -> (World, [NodeId; 2]) {
    let mut world = World::new(Scenario::calm(1, Topology { lanes: 5, partitions: 5 }));
    world.demand_serving();
    let lane = LaneId(0);
    let knowing = world.lane_leader(lane).unwrap();
    let [ignorant, moving] =
        [1, 2].map(|steps| NodeId::Sequencer(lane, knowing.zone().plus(steps)));
    give_sword(&mut world, knowing, "alice");
    world.kill(ignorant, 5 * SECOND);
    let returns_at = world.now() + 5 * SECOND;
    world.move_away(moving, false);
    world.demand("the other machine has caught up", |world| world.is_whole(moving));
    give_sword(&mut world, knowing, "bob");

    world.run_for(returns_at - 100 * MS - world.now());
    world.pause(knowing, pause);
    world.move_back(moving);
    (world, [ignorant, moving])
}

#[test]
fn an_outdated_folder_and_an_ignorant_peer_take_what_they_lack_from_a_deputy() {
    let (mut world, members @ [_, moving]) = miss_the_move(600 * SECOND);
    let leads = |world: &World, node| world.sequencer_status(node).is_some_and(|it| it.lane_leader);
    world.demand("one of them leads", |world| members.iter().any(|&it| leads(world, it)));
    let question = ask_for_owner(&mut world, moving);
    assert_eq!(owner(&mut world, question).as_deref(), Some("bob"));
}

#[test]
fn a_peer_that_missed_the_move_learns_of_it_from_the_epoch_log() {
    let (mut world, [ignorant, moving]) = miss_the_move(5 * SECOND);
    world.run_for(3 * SECOND);
    assert!(!world.sequencer_status(ignorant).unwrap().lane_leader);
    assert!(!world.sequencer_status(moving).unwrap().lane_voter);
    world.demand_serving();
    let question = ask_for_owner(&mut world, moving);
    assert_eq!(owner(&mut world, question).as_deref(), Some("bob"));
    world.settle();
}

/// `lockstep replace` relies on this to leave a partition a copy on some disk.
#[test]
fn a_replica_whose_disk_hangs_serves_but_is_not_restartable() {
    let (mut world, _) = running();
    let [hung, sibling] = [0, 1].map(|zone| NodeId::Replica(PartitionId(0), Zone(zone)));
    let is_restartable = |world: &World, node| world.replica_status(node).unwrap().restartable;
    assert!(is_restartable(&world, hung));

    world.hang_checkpoints(hung, 5 * SECOND);
    world.demand("its siblings release the log", |world| !is_restartable(world, hung));
    assert!(world.replica_status(hung).unwrap().serving && is_restartable(&world, sibling));
    world.demand("it stores a checkpoint", |world| is_restartable(world, hung));
    world.settle();
}

/// A resumption is counted in the note, on the disk and at the peer, and a kill may fall between any two.
#[test]
fn a_majority_that_is_killed_at_each_step_of_its_restart_serves_beside_a_dead_member() {
    let (mut world, [first, second, dead]) = running();
    give_sword(&mut world, first, "alice");
    world.kill(dead, 3600 * SECOND);
    for life_us in (0..8 * MS).step_by(100).chain((8 * MS..400 * MS).step_by(7000)) {
        [first, second].into_iter().for_each(|node| world.kill(node, MS));
        world.run_for(MS + life_us);
    }
    world.run_for(3 * SECOND);
    give_sword(&mut world, second, "bob");
    world.settle();
}

/// Beside a dead peer, a name starts by mistake on the machine that it had left, which still has its
/// note. It then gets its newer folder back. Returns that name.
fn start_the_old_machine_for_a_moment() -> (World, NodeId) {
    let (mut world, [knowing, dead, moving]) = running();
    world.move_away(moving, true);
    world.demand("the other machine has caught up", |world| world.is_whole(moving));
    world.kill(dead, 3600 * SECOND);
    give_sword(&mut world, knowing, "bob");
    world.kill(moving, MS);
    let newer = world.back_up(moving);
    world.move_back(moving);
    world.run_for(SECOND);
    world.restore(moving, newer, MS);
    world.reboot(moving);
    (world, moving)
}

#[test]
fn a_start_on_an_outdated_folder_does_not_outdate_the_newer_one() {
    let (mut world, moving) = start_the_old_machine_for_a_moment();
    world.trust_disk(moving);
    world.run_for(5 * SECOND);
    let status = world.sequencer_status(moving).unwrap();
    assert!(status.lane_voter && status.epoch_voter, "{:?}", status.notes);
    let question = ask_for_owner(&mut world, moving);
    assert_eq!(owner(&mut world, question).as_deref(), Some("bob"));
}

/// The copy has the higher enrolment, of which no peer has heard, and the original has its note.
#[test]
fn an_original_that_goes_on_outdates_a_copy_that_stopped_while_it_enrolled() {
    let (mut world, [knowing, ignorant, moving]) = running();
    give_sword(&mut world, knowing, "alice");
    let before = world.enrolment(moving);
    world.move_away(moving, true);
    while world.enrolment(moving) == before {
        world.run_for(1);
    }
    world.isolate(moving, 10 * MS);
    let copy = world.back_up(moving);
    world.move_back(moving);
    world.run_for(SECOND);
    assert_eq!(world.enrolment(moving), before, "the peers have heard of the copy");

    world.isolate(ignorant, SECOND);
    give_sword(&mut world, knowing, "bob");
    world.pause(knowing, 5 * SECOND);
    world.move_away_to(moving, copy);
    world.trust_disk(moving);
    demand_bob(world, moving);
}

#[test]
fn a_folder_that_an_older_one_has_outdated_serves_once_it_is_adopted_and_recovered() {
    let (mut world, moving) = start_the_old_machine_for_a_moment();
    world.run_for(SECOND);
    world.replace(moving);
    world.bring_back(moving);
    world.run_for(3 * SECOND);
    world.recover(&[]);
    world.run_for(5 * SECOND);
    let question = ask_for_owner(&mut world, moving);
    assert_eq!(owner(&mut world, question).as_deref(), Some("bob"));
}

/// A name runs on a copy of its folder and gives the sword to Bob, while one peer is down all along.
/// The other peer then stops for ten seconds. The name returns to its original, and an operator
/// vouches for both disks. `meanwhile` comes just before that return.
fn return_beside_the_absent_peer(
    leave: impl FnOnce(&mut World, NodeId),
    meanwhile: impl FnOnce(&mut World),
) {
    let (mut world, [knowing, absent, moving]) = running();
    give_sword(&mut world, knowing, "alice");
    world.kill(absent, 3600 * SECOND);
    leave(&mut world, moving);
    world.run_for(4 * SECOND);
    give_sword(&mut world, knowing, "bob");

    world.kill(knowing, 10 * SECOND);
    meanwhile(&mut world);
    world.move_back(moving);
    for node in [absent, moving] {
        world.reboot(node);
        world.trust_disk(node);
    }
    world.revive(absent);
    world.run_for(4 * SECOND);
    demand_bob(world, moving);
}

fn run_a_copy_with_trust_disk(world: &mut World, moving: NodeId) {
    world.move_away(moving, true);
    world.trust_disk(moving);
}

fn kill_replicas(world: &mut World, down_us: u64) {
    TOPOLOGY.replicas().for_each(|node| world.kill(node, down_us));
}

#[test]
fn registrars_outdate_the_original_of_a_copy_that_was_vouched_for() {
    return_beside_the_absent_peer(run_a_copy_with_trust_disk, |world| kill_replicas(world, MS));
}

#[test]
fn registrars_outdate_the_original_of_a_copy_that_took_over_under_its_note() {
    return_beside_the_absent_peer(World::swap_for_copy, |world| kill_replicas(world, MS));
}

#[test]
fn an_operators_word_waits_for_the_registrars() {
    return_beside_the_absent_peer(run_a_copy_with_trust_disk, |world| {
        kill_replicas(world, 8 * SECOND)
    });
}

/// Zone 2 misses the copy's start. Zone 0 then loses its disks, and zone 1 is away.
#[test]
fn emptied_registrars_do_not_make_a_majority_with_those_that_were_away() {
    let in_zone = |zone| TOPOLOGY.replicas().filter(move |node| node.zone() == Zone(zone));
    let leave = |world: &mut World, moving| {
        in_zone(2).for_each(|node| world.kill(node, 3600 * SECOND));
        run_a_copy_with_trust_disk(world, moving);
    };
    return_beside_the_absent_peer(leave, |world| {
        TOPOLOGY.sequencers().for_each(|node| world.isolate(node, 100 * MS));
        in_zone(0).for_each(|node| world.restore(node, Backup::default(), MS));
        in_zone(1).for_each(|node| world.kill(node, 8 * SECOND));
        in_zone(2).for_each(|node| world.revive(node));
    });
}

#[test]
fn a_restart_waits_for_registrars_only_beside_a_missing_peer() {
    let (mut world, [first, second, third]) = running();
    let votes = |world: &World| world.sequencer_status(first).unwrap().epoch_voter;
    kill_replicas(&mut world, 3600 * SECOND);
    world.kill(first, MS);
    world.run_for(200 * MS);
    assert!(votes(&world));

    world.kill(third, 3600 * SECOND);
    // The second process must find the note as the first did.
    for _ in 0..2 {
        world.kill(first, MS);
        world.run_for(2 * SECOND);
        assert!(!votes(&world));
    }
    let notes = world.sequencer_status(first).unwrap().notes;
    assert!(
        notes.iter().any(|it| it.contains("registrars") && it.contains("rep-0-0")),
        "{notes:?}"
    );
    TOPOLOGY.replicas().filter(|it| it.zone() != Zone(0)).for_each(|node| world.revive(node));
    world.run_for(2 * SECOND);
    give_sword(&mut world, second, "alice");
    world.settle();
}

#[test]
fn registrars_that_have_all_lost_their_disks_in_turn_count_again() {
    let (mut world, [first, second, dead]) = running();
    for node in TOPOLOGY.replicas() {
        world.restore(node, Backup::default(), MS);
        world.demand("it has caught up", |world| world.is_whole(node));
    }
    world.kill(dead, 3600 * SECOND);
    [first, second].into_iter().for_each(|node| world.kill(node, MS));
    world.run_for(2 * SECOND);
    give_sword(&mut world, second, "alice");
    world.settle();
}

/// Each group keeps two disks of three, but half of the registrars are empty. Seed 41409 found this.
#[test]
fn known_issue_h24_a_registrar_that_serves_before_it_counts_can_leave_a_restart_waiting() {
    let (mut world, [first, second, dead]) = running();
    give_sword(&mut world, first, "alice");
    // The new machine hears from only one sequencer, which is enough to catch up.
    let early = NodeId::Replica(PartitionId(1), Zone(1));
    world.replace_alive(early, vec![first, second], 20 * SECOND);
    world.demand("it has caught up", |world| world.is_whole(early));

    world.kill(dead, 3600 * SECOND);
    [first, second].into_iter().for_each(|node| world.kill(node, MS));
    for node in TOPOLOGY.replicas().filter(|it| it.zone() == Zone(2)) {
        world.restore(node, Backup::default(), MS);
    }
    world.run_for(25 * SECOND);
    let status = world.sequencer_status(first).unwrap();
    let names_it = |note: &String| note.contains("registrars") && note.contains("rep-1-1");
    assert!(!status.epoch_voter && status.notes.iter().any(names_it), "{:?}", status.notes);

    world.kill(early, MS);
    world.trust_disk(early);
    world.run_for(3 * SECOND);
    let question = ask_for_owner(&mut world, second);
    assert_eq!(owner(&mut world, question).as_deref(), Some("alice"));
    world.settle();
}
