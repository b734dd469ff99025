//! What a state transfer must never do: give up a store too early, or let a copy of a wrong row count twice.

use lockstep_model::{Epoch, Event};
use lockstep_sim::{MS, SECOND, Seen, Slowness, World};

use crate::retention::{
    FOR_GOOD_US, SIBLINGS, SMALL, VIA, VICTIM, count, is_serving, key, put, running, scenario,
    store, submit, update,
};

const ROWS: u64 = 1000;

/// The victim is down, with a checkpoint of this epoch, which is too old to replay from. A copy is hundreds of pieces.
fn with_a_stale_replica() -> (World, Epoch) {
    let mut scenario = scenario(SMALL);
    (scenario.settings.fetch_chunk_bytes, scenario.settings.replay_epochs) = (256, 100);
    let mut world = running(scenario);
    let rows: Vec<_> = (0..ROWS).map(|row| put(key(&world, 1, row), row, 100)).collect();
    store(&mut world, rows.into_iter(), MS);
    world.run_for(12 * SECOND);
    let checkpointed = world.replica_status(VICTIM).unwrap().checkpointed;
    assert!(checkpointed > Epoch(0));
    world.kill(VICTIM, FOR_GOOD_US);
    let late = put(key(&world, 1, "late"), 1, 100);
    store(&mut world, [late].into_iter(), MS);
    world.run_for(60 * SECOND);
    (world, checkpointed)
}

fn has(world: &World, event: Event) -> bool {
    world.replica_status(VICTIM).is_some_and(|status| status.counters.get(event) > 0)
}

/// The victim restarts out of everyone's reach, and says which checkpoint it has found.
fn stored_checkpoint(world: &mut World) -> Epoch {
    world.isolate(VICTIM, SECOND);
    world.crash(VICTIM, MS);
    world.run_for(500 * MS);
    world.replica_status(VICTIM).unwrap().checkpointed
}

#[test]
fn a_replica_keeps_its_old_store_until_the_whole_base_has_arrived() {
    let (mut world, checkpointed) = with_a_stale_replica();
    world.slow_down(VICTIM, Slowness::Links(50 * MS), 20 * SECOND);
    world.revive(VICTIM);
    world.demand("half has arrived", |it| count(it, VICTIM, Event::TransferredBytes) > ROWS * 80);
    SIBLINGS.into_iter().for_each(|donor| world.crash(donor, 8 * SECOND));
    world.demand("it gives up", |world| has(world, Event::TransferAbandoned));
    assert!(stored_checkpoint(&mut world) >= checkpointed);
    world.settle();
    assert!(has(&world, Event::TransferFinished));
}

#[test]
fn a_disk_with_room_for_one_store_gives_up_its_own_only_for_a_sound_one() {
    let (mut world, checkpointed) = with_a_stale_replica();
    let [damaged, sound] = SIBLINGS;
    world.crowd_disk(VICTIM);
    world.kill(sound, FOR_GOOD_US);
    assert!(world.flip(damaged, MS));
    world.run_for(2 * SECOND);
    assert_eq!(world.tally().seen[Seen::CorruptionFound], 0);
    world.revive(VICTIM);
    world.demand("the donor finds its damage", |it| it.tally().seen[Seen::CorruptionFound] > 0);
    assert!(has(&world, Event::TransferStarted) && !has(&world, Event::TransferDroppedStore));
    assert!(stored_checkpoint(&mut world) >= checkpointed);

    world.revive(sound);
    world.settle();
    assert!(has(&world, Event::TransferDroppedStore));
}

/// The world fails the story if the sound replica is outvoted, or if an unproven one offers its state.
#[test]
fn a_copy_of_a_rotten_row_does_not_outvote_the_sound_replica() {
    let (mut world, _) = with_a_stale_replica();
    let ([rotten, sound], row) = (SIBLINGS, key(&world, 1, "late"));
    world.rot_row(rotten, row.as_bytes());
    // A restart empties the cache, which holds the right value.
    world.crash(rotten, MS);
    world.run_for(2 * SECOND);
    world.cut(sound, VICTIM, 2 * SECOND);
    world.revive(VICTIM);
    while !has(&world, Event::TransferFinished) {
        assert!(!has(&world, Event::TransferDiffered), "the first step has found the row");
        world.run_for(MS / 10);
    }
    world.hang_checkpoints(VICTIM, 10 * SECOND);
    world.demand("it serves", |world| is_serving(world, VICTIM));
    world.crash(VICTIM, MS);
    world.run_for(2 * SECOND);
    let status = world.replica_status(VICTIM).unwrap();
    assert!(status.serving && status.is_unproven && !status.restartable);

    // Both take the wrong value out of their hashes.
    submit(&mut world, VIA, update(Vec::new(), vec![put(row, 2, 100)]), SECOND);
    world.run_for(5 * SECOND);
    assert!(!is_serving(&world, VICTIM), "it takes its donor's word");
    assert_eq!(world.tally().seen[Seen::CorruptionFound], 0);
    world.demand("it finds out", |world| has(world, Event::TransferDiffered));
    world.settle();
    assert_eq!(count(&world, sound, Event::TransferStarted), 0);
}
