//! The mover against a cluster that does at once whatever it is asked, and the changes that a cluster refuses.

use lockstep_model::{
    BadChange, Config, PartitionId, Slot, SlotSet, Topology, codec,
    message::fingerprint,
    moves::Cause,
    resize::{Goal, Mover, Pace, Step},
    slot_weights::{SlotUse, weights},
};

fn cluster(partitions: u16) -> Config {
    Config::first(Topology { partitions, lanes: 2 })
}

fn even(config: &Config, partitions: u16) -> Goal {
    Goal::even(config, partitions, |_| [1, 0], &[].into())
}

/// Takes up to so many steps, and returns how many slots have moved.
fn drive(config: &mut Config, goal: Goal, steps: usize) -> usize {
    let (mut mover, mut moved) = (Mover::new(goal, Pace::default(), config), 0);
    for _ in 0..steps {
        let mut next = config.next();
        match mover.next(config) {
            Step::Propose(proposed) => {
                assert_eq!(config.check_change(&proposed), Ok(()));
                next = *proposed;
            }
            Step::Wait => {
                config.moves.active.iter().for_each(|it| next.advance_move(it.id));
                let all = config.topology().all_partitions();
                all.filter(|&it| config.standby_of(it).is_some())
                    .for_each(|it| next.advance_partition(it));
            }
            end => {
                assert_eq!(end, Step::Done);
                break;
            }
        }
        let owner = |config: &Config, slot| config.placement.partition_of_slot(slot);
        moved += Slot::all().filter(|&slot| owner(config, slot) != owner(&next, slot)).count();
        let encoded = codec::encode(&next);
        assert!(encoded.len() < 1000, "the configuration takes {} bytes", encoded.len());
        *config = codec::decode(&encoded).unwrap();
        assert_eq!(*config, next);
    }
    moved
}

#[test]
fn a_resize_moves_the_fewest_slots_however_often_its_mover_is_replaced() {
    let mut config = cluster(2);
    for (partitions, fewest) in [(2, 0), (16, 14_336), (4, 12_288), (1, 12_288)] {
        let resume = |_| {
            let goal = even(&config, partitions);
            drive(&mut config, goal, 7)
        };
        assert_eq!((0..40).map(resume).sum::<usize>(), fewest);
        assert_eq!((config.topology().partitions, config.standby.len()), (partitions, 0));
        assert!(even(&config, partitions).left(&config).is_empty());
    }
}

#[test]
fn heavy_slots_get_partitions_with_little_else() {
    let mut config = cluster(3);
    let weight = |slot: Slot| if slot.0 == 0 || slot.0 == 3 { 8000 } else { 1 };
    let goal = Goal::even(&config, 4, |it| [weight(it), 0], &[].into());
    drive(&mut config, goal, 1000);
    let mut loads = [0; 4];
    Slot::all().for_each(|it| loads[config.placement.partition_of_slot(it).index()] += weight(it));
    assert!(loads.iter().all(|load: &u64| load.abs_diff(8095) <= 1), "{loads:?}");
}

#[test]
fn a_plan_evens_out_both_size_and_load_and_a_second_moves_nothing() {
    let mut config = cluster(2);
    let mut uses =
        Vec::from_iter(Slot::all().map(|it| fingerprint(&it.0.to_le_bytes())).map(|noise| {
            SlotUse {
                bytes: 500_000 + noise % 1_000_000,
                writes_per_s: noise >> 61,
                demand_per_s: 0,
            }
        }));
    for at in (0..16).step_by(2) {
        (uses[at].bytes, uses[100 + at].writes_per_s) = (1 << 30, 9000);
    }
    let weights = weights(&uses, &config.placement);
    let plan = |config: &Config| Goal::even(config, 4, |it| weights[usize::from(it.0)], &[].into());
    let goal = plan(&config);
    for measure in [|it: &SlotUse| it.bytes, |it: &SlotUse| it.writes_per_s] {
        let mut sums = [0; 4];
        goal.owners.iter().zip(&uses).for_each(|(owner, it)| sums[owner.index()] += measure(it));
        assert!(sums.iter().all(|sum| sum.abs_diff(sums[0]) < sums[0] / 20), "{sums:?}");
    }
    drive(&mut config, goal, 1000);
    assert!(plan(&config).left(&config).is_empty());
}

#[test]
fn a_busy_partition_gives_slots_away_though_none_of_them_stands_out() {
    let mut config = cluster(4);
    let demand = |slot: Slot| if slot.0.is_multiple_of(4) { 10 } else { 1 };
    let uses = Slot::all().map(|it| SlotUse { demand_per_s: demand(it), ..SlotUse::default() });
    let weights = weights(&Vec::from_iter(uses), &config.placement);
    let goal = Goal::even(&config, 4, |it| weights[usize::from(it.0)], &[].into());
    drive(&mut config, goal, 1000);
    let mut loads = [0; 4];
    Slot::all().for_each(|it| loads[config.placement.partition_of_slot(it).index()] += demand(it));
    assert!(loads.iter().all(|&it| 5 * it < 2 * loads.iter().sum::<u64>()), "{loads:?}");
}

#[test]
fn a_drop_and_an_isolated_slot_get_partitions_of_their_own_and_keep_them() {
    let mut config = cluster(2);
    let weight = |slot: Slot| if slot.0 == 7 { 16_000 } else { 1 };
    let plan = |config: &Config| Goal::even(config, 5, |it| [0, weight(it)], &[Slot(8)].into());
    let goal = plan(&config);
    let company = |slot: usize| goal.owners.iter().filter(|&&it| it == goal.owners[slot]).count();
    assert_eq!([7, 8].map(company), [1, 1]);
    assert!([0, 1, 16_382, 16_383].map(company).iter().all(|it| it.abs_diff(5461) <= 1));
    drive(&mut config, goal, 1000);
    assert!(plan(&config).left(&config).is_empty());
}

#[test]
fn the_mover_retries_a_lapse_and_gives_up_when_an_operator_cancels() {
    let mut config = cluster(2);
    let mut mover =
        Mover::new(even(&config, 1), Pace { moves_per_partition: 2, ..Pace::default() }, &config);
    let Step::Propose(begun) = mover.next(&config) else { panic!() };
    config = begun.next();
    config.cancel_move(config.moves.active[0].id, Cause::Lapsed);
    assert_eq!(mover.next(&config), Step::Wait);
    let cancelled = Mover::cancel(&config).unwrap();
    assert_eq!(config.check_change(&cancelled), Ok(()));
    assert_eq!(mover.next(&cancelled), Step::Failed(Cause::Operator));
    assert_eq!(Mover::cancel(&cancelled), None);
}

#[test]
fn no_proposal_can_lose_a_slot() {
    fn slots(numbers: &[u16]) -> SlotSet {
        numbers.iter().copied().map(Slot).collect()
    }
    let mut config = cluster(3).next();
    config.begin_move(slots(&[0, 3]), PartitionId(1), 512);
    config.add_partition();
    let refusal = |edit: fn(&mut Config)| {
        let mut next = config.next();
        edit(&mut next);
        config.check_change(&next).unwrap_err().to_string()
    };
    assert!(refusal(|it| it.advance_move(it.moves.active[0].id)).contains("only by a move"));
    assert!(refusal(|it| it.moves.active.clear()).contains("only be begun"));
    assert!(
        refusal(|it| _ = it.begin_move(slots(&[3, 6]), PartitionId(2), 512)).contains("already")
    );
    assert!(
        refusal(|it| _ = it.begin_move(slots(&[6, 7]), PartitionId(2), 512)).contains("one owner")
    );
    assert!(refusal(|it| _ = it.begin_move(slots(&[6]), PartitionId(3), 512)).contains("active"));
    assert!(
        refusal(|it| _ = it.begin_move(slots(&[]), PartitionId(2), 512)).contains("needs slots")
    );
    assert!(refusal(|it| _ = it.begin_move(slots(&[6]), PartitionId(2), 0)).contains("pages"));
    assert!(refusal(Config::retire_partition).contains("moved away"));
    assert_eq!(
        refusal(|it| it.advance_partition(PartitionId(3))),
        BadChange::Placement.to_string()
    );
}

#[test]
fn a_postponed_target_gets_slots_once_nothing_else_can_move() {
    let mut config = cluster(3);
    let mut mover = Mover::new(even(&config, 2), Pace::default(), &config);
    assert!(mover.postpone(PartitionId(0)) && !mover.postpone(PartitionId(0)));
    let mut targets = Vec::new();
    while !mover.goal().left(&config).is_empty() {
        if let Step::Propose(next) = mover.next(&config) {
            targets.extend(next.moves.active.last().map(|it| it.target.0));
            config = *next;
        } else {
            Vec::from_iter(config.moves.active.iter().map(|it| it.id))
                .into_iter()
                .for_each(|id| config.advance_move(id));
        }
    }
    targets.dedup();
    assert_eq!(targets, [1, 0]);
}
