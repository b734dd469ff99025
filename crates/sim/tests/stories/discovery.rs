//! Calls that do not declare their keys: those that need many, and those whose keys never settle.

use std::ops::Range;

use lockstep_model::{
    AbortCode, Event, LaneId, NodeId, Output, PartitionId, Topology, Zone, limits,
    message::ReconQuery,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{Kind, MS, SECOND, Scenario, World};

const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const TAGS: u64 = 7;

/// The background load has deployed the module, and makes no call that discovers.
fn running() -> World {
    running_on(2)
}

fn running_on(partitions: u16) -> World {
    let mut scenario = Scenario::calm(1, Topology { lanes: 1, partitions });
    scenario.kinds = enum_map::EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
    let mut world = World::new(scenario);
    world.demand_serving();
    world.run_for(SECOND);
    world
}

fn send(world: &mut World, op: Op) -> SubmissionId {
    let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
    world.submit_once(VIA, &txn, 10 * SECOND)
}

fn ask(world: &mut World, op: Op) -> Answer {
    let submission_id = send(world, op);
    world.demand("it is answered", |world| world.answer(submission_id).is_some());
    world.answer(submission_id).unwrap().clone()
}

fn discover(procedure: &str, args: [String; 2]) -> Op {
    let (module, args) = ("shop".into(), args.map(Into::into).into());
    Op::Call { module, procedure: procedure.into(), args, discover: true }
}

fn put(rows: impl IntoIterator<Item = (String, String)>) -> Op {
    let mutations = rows.into_iter().map(|(key, value)| Mutation::Put(key.into(), value.into()));
    Op::Update { checks: Vec::new(), mutations: mutations.collect() }
}

/// Lays a trail of keys that can only be found one at a time, and has one call walk all of it.
fn walk(world: &mut World, steps: u64) {
    let trail = (0..steps).map(|step| (format!("{{t{}}}/trail/{step}", step % TAGS), "1".into()));
    assert!(matches!(ask(world, put(trail)), Answer::Decided(_, Ok(_))));
    match ask(world, discover("walk", [TAGS, steps].map(|number| number.to_string()))) {
        Answer::Decided(_, Ok(Output::Value(result))) => {
            assert!(result.ends_with(format!(":{steps}").as_bytes()))
        }
        other => panic!("a walk of {steps} steps got {other:?}"),
    }
}

fn count(world: &World, event: Event) -> u64 {
    world.tally().counters.get(event)
}

#[test]
fn a_query_that_runs_out_of_its_allowance_goes_on_with_more_and_finds_hundreds_of_keys() {
    let mut world = running();
    walk(&mut world, 300);
    assert_eq!([Event::ReconRaised, Event::StaleRun].map(|it| count(&world, it)), [2, 0]);

    // The estimate now rises past what a query may have, which must not end the queries.
    for _ in 0..20 {
        walk(&mut world, 300);
        world.run_for(SECOND);
    }
    // A query that cannot be admitted at once costs a stale run or two.
    assert!(count(&world, Event::StaleRun) < 100, "{}", count(&world, Event::StaleRun));
}

#[test]
fn stale_runs_that_only_find_further_keys_do_not_get_a_call_refused() {
    let mut world = running();
    walk(&mut world, ReconQuery::MAX_ALLOWANCE.rows() as u64 + 40);
    assert!(count(&world, Event::StaleRun) > 30);
}

#[test]
fn a_call_whose_keys_keep_changing_is_refused_after_a_bounded_number_of_runs() {
    let mut world = running();
    // Each move names both partitions, and so is ordered among the call's attempts as it arrives. A
    // local one would follow its epoch's attempt, and two attempts could then have no move between them.
    let both = [0, 1].map(|on| (world.tag_on(PartitionId(on), "moves"), String::new()));
    // The call's own gateway would hold the moves back for it.
    let other = NodeId::Sequencer(LaneId(0), Zone(1));
    let move_pointer = |world: &mut World, targets: Range<u32>| {
        for target in targets {
            let pointer = ("{t0}/next".into(), format!("{{t1}}/{target}"));
            let op = put(both.clone().into_iter().chain([pointer]));
            let txn = world.seal(Draft { id: None, accesses: Vec::new(), op });
            world.submit_once(other, &txn, 10 * SECOND);
            world.run_for(MS);
        }
    };
    move_pointer(&mut world, 0..50);
    let chase = send(&mut world, discover("chase", ["{t0}/next", "{t0}/end"].map(String::from)));
    move_pointer(&mut world, 50..1000);
    assert_eq!(world.answer(chase), Some(&Answer::Refused(Refusal::Stale)));
    assert_eq!(count(&world, Event::StaleRun), 25);
}

/// Walks a trail with one large value. Gives the size of the largest query, and the stale runs.
fn walk_past_a_large_value(large_step: u64, steps: u64) -> (usize, u64) {
    let mut world = running();
    let large = "x".repeat(4 * ReconQuery::MAX_CARRIED_VALUE_BYTES);
    let value = |step| if step == large_step { large.clone() } else { "1".into() };
    let trail = (0..steps).map(|step| (format!("{{t{}}}/trail/{step}", step % TAGS), value(step)));
    assert!(matches!(ask(&mut world, put(trail)), Answer::Decided(_, Ok(_))));

    let answer = ask(&mut world, discover("walk", [TAGS, steps].map(|number| number.to_string())));
    let end = format!(":{steps}");
    assert!(
        matches!(&answer, Answer::Decided(_, Ok(Output::Value(it))) if it.ends_with(end.as_bytes()))
    );
    let largest = world.take_traffic().values().map(|it| it.max_query_bytes).max().unwrap();
    (largest, count(&world, Event::StaleRun))
}

#[test]
fn a_query_does_not_carry_a_large_value_if_the_call_can_do_without() {
    // The shorter trail ends with the large value. On the longer one, the query stops early at it.
    for steps in [8, 9] {
        let (largest, stale_runs) = walk_past_a_large_value(7, steps);
        assert!((1..ReconQuery::MAX_CARRIED_VALUE_BYTES).contains(&largest), "{largest} bytes");
        assert_eq!(stale_runs, 0, "{steps} steps");
    }
}

#[test]
fn a_query_carries_no_more_touched_keys_than_its_allowance_and_the_call_still_gets_them_all() {
    let mut world = running();
    let probe = discover("probe", ["k".repeat(900), limits::KEYS.to_string()]);
    assert_eq!(total(&ask(&mut world, probe)), Some(0));
    let largest = world.take_traffic().values().map(|it| it.max_query_bytes).max().unwrap();
    // As much again is for the rows that it has read.
    assert!(largest < 3 * ReconQuery::MAX_ALLOWANCE.bytes(), "{largest} bytes");
}

#[test]
fn a_long_trail_behind_a_large_value_costs_one_stale_run() {
    assert_eq!(walk_past_a_large_value(2, 60).1, 1);
}

/// Puts more under the prefix than a transaction may read.
fn overfill(world: &mut World, prefix: &str) {
    for row in 0..=limits::TXN_BYTES / limits::VALUE_BYTES {
        let rows = [(format!("{prefix}{row}"), "x".repeat(limits::VALUE_BYTES))];
        assert!(matches!(ask(world, put(rows)), Answer::Decided(_, Ok(_))));
    }
}

fn total_of(summary: &str, sources: &[String]) -> Op {
    let args = [summary].into_iter().chain(sources.iter().map(|it| &**it)).map(Into::into);
    Op::Call {
        module: "shop".into(),
        procedure: "total".into(),
        args: args.collect(),
        discover: true,
    }
}

/// The total, or `None` if the call aborted as too large.
fn total(answer: &Answer) -> Option<u64> {
    match answer {
        Answer::Decided(_, Ok(Output::Value(it))) => it.to_string().split_once(':')?.1.parse().ok(),
        Answer::Decided(_, Err(abort)) if abort.code == AbortCode::TooLarge => None,
        other => panic!("{other:?}"),
    }
}

fn keys(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("{{t{}}}/k{number}", number as u64 % TAGS)).collect()
}

#[test]
fn a_call_is_too_large_only_by_the_rows_that_it_touches() {
    let mut world = running();
    overfill(&mut world, "{t0}/log/");
    let sources = [keys(100), vec!["{t0}/log/".into()], keys(200)].concat();
    for tag in 0..TAGS {
        let summary = format!("{{t{tag}}}/summary");
        assert_eq!(total(&ask(&mut world, total_of(&summary, &sources))), None);
        ask(&mut world, put([(summary.clone(), "42".into())]));
        assert_eq!(total(&ask(&mut world, total_of(&summary, &sources))), Some(42));
    }
}

#[test]
fn a_call_has_too_many_keys_only_if_it_touches_them() {
    let mut world = running();
    ask(&mut world, put([("{t0}/summary".into(), "42".into()), ("{t0}/k0".into(), "1".into())]));
    let mut ask = |summary, count| total(&ask(&mut world, total_of(summary, &keys(count))));
    assert_eq!(ask("{t0}/none", limits::KEYS - 1), Some(1));
    assert_eq!(ask("{t0}/none", limits::KEYS), None);
    assert_eq!(ask("{t0}/none", 3 * limits::KEYS), None);
    assert_eq!(ask("{t0}/summary", 3 * limits::KEYS), Some(42));
}

/// The summary appears at each stage of the search in turn.
#[test]
fn a_call_aborts_as_too_large_only_at_a_position_where_it_is() {
    let mut world = running();
    overfill(&mut world, "{t0}/log/");
    let mut totals = Vec::new();
    for delay in 0..40 {
        let summary = format!("{{t1}}/summary{delay}");
        let call = send(&mut world, total_of(&summary, &["{t0}/log/".into()]));
        let stale_runs = count(&world, Event::StaleRun) + delay % 8;
        world.demand("the search goes on", |world| {
            count(world, Event::StaleRun) >= stale_runs || world.answer(call).is_some()
        });
        world.run_for(delay / 8 * 3 * MS);
        let Answer::Decided(written, _) = ask(&mut world, put([(summary, "42".into())])) else {
            panic!("the summary was not written")
        };
        world.demand("it is answered", |world| world.answer(call).is_some());
        let answer = world.answer(call).unwrap();
        let Answer::Decided(position, _) = answer else { panic!("{answer:?}") };
        assert_eq!(total(answer), (written < *position).then_some(42), "with delay {delay}");
        totals.push(total(answer));
    }
    assert!(totals.contains(&None) && totals.contains(&Some(42)));
}

#[test]
fn a_scan_runs_out_of_fuel_only_by_the_keys_that_its_call_touches() {
    let survey = |summary: &str| {
        let mut call = total_of(summary, &keys(200));
        let Op::Call { procedure, .. } = &mut call else { unreachable!() };
        *procedure = "survey".into();
        call
    };
    for tag in 0..TAGS {
        let (mut world, summary) = (running(), format!("{{t{tag}}}/summary"));
        // A query stops at a large value, and so leaves its guesses.
        let large = "x".repeat(2 * ReconQuery::MAX_CARRIED_VALUE_BYTES);
        ask(&mut world, put(keys(TAGS as usize).into_iter().map(|key| (key, large.clone()))));
        ask(&mut world, put([(summary.clone(), "42".into())]));
        assert_eq!(total(&ask(&mut world, survey(&summary))), Some(42));
        let answer = ask(&mut world, survey("{t0}/none"));
        assert!(
            matches!(&answer, Answer::Decided(_, Err(it)) if it.code == AbortCode::OutOfFuel),
            "{answer:?}"
        );
    }
}

/// Sends a call that declares its keys, as a token that may not read.
fn ask_blindly(world: &mut World, mut op: Op, accesses: Vec<Access>, discovers: bool) -> Answer {
    let Op::Call { discover, .. } = &mut op else { unreachable!() };
    *discover = discovers;
    let mut txn = world.seal(Draft { id: None, accesses, op });
    txn.conceal_untouched_rows(&Topology { lanes: 1, partitions: 2 }.into());
    let call = world.submit(VIA, &txn, Wait::Outcome, 10 * SECOND);
    world.demand("it is answered", |world| world.answer(call).is_some());
    world.answer(call).unwrap().clone()
}

fn under(prefix: &str) -> Access {
    Access::read(prefix).as_prefix()
}

#[test]
fn rows_that_a_call_does_not_touch_decide_nothing_for_a_token_that_may_not_read() {
    let mut world = running();
    overfill(&mut world, "{t0}/log/");
    ask(&mut world, put([("{t1}/a/1".into(), "42".into())]));
    let rows = (0..40).map(|row| Access::read(format!("{{t0}}/log/{row}"))).collect();
    for ballast in [vec![], vec![under("{t0}/log/")], vec![under("{t0}/lo")], rows] {
        for discovers in [false, true] {
            let mut ask = |source: &str| {
                let needed = [Access::write("{t2}/none"), under("{t1}/a"), under("{t0}/log/1")];
                let call = total_of("{t2}/none", &[source.into()]);
                ask_blindly(&mut world, call, [&needed, &ballast[..]].concat(), discovers)
            };
            assert_eq!(total(&ask("{t1}/a/1")), Some(1));
            let is_forbidden = matches!(ask("{t1}/b"),
                Answer::Decided(_, Err(abort)) if abort.code == AbortCode::UndeclaredKey);
            assert_eq!(is_forbidden, !discovers);
        }
    }
    let (call, log) = (total_of("{t2}/none", &["{t0}/log/".into()]), under("{t0}/log/"));
    let accesses = vec![Access::write("{t2}/none"), log];
    assert_eq!(total(&ask_blindly(&mut world, call, accesses, false)), None);
}

/// The call declares a prefix that it does not touch, with and without rows.
fn outcomes_beside_ballast(
    call: Op,
    needed: &[Access],
    discovers: bool,
) -> [Result<(), AbortCode>; 2] {
    let mut world = running();
    overfill(&mut world, "{t0}/log/");
    ["{t0}/none/", "{t0}/log/"].map(|ballast| {
        let accesses = [needed, &[under(ballast)]].concat();
        match ask_blindly(&mut world, call.clone(), accesses, discovers) {
            Answer::Decided(_, outcome) => outcome.map(drop).map_err(|abort| abort.code),
            other => panic!("{other:?}"),
        }
    })
}

/// No run can declare that key, so it is covered only while the guessed prefix is kept.
#[test]
fn a_key_that_is_too_long_tells_nothing_to_a_token_that_may_not_read() {
    let call = total_of("{t1}/a/none", &[format!("{{t1}}/a/{}", "x".repeat(limits::KEY_BYTES))]);
    let outcomes =
        |discovers| outcomes_beside_ballast(call.clone(), &[under("{t1}/a/")], discovers);
    assert_eq!(outcomes(false), [Ok(()); 2]);
    assert_eq!(outcomes(true), [Err(AbortCode::UndeclaredKey); 2]);
}

fn fill(prefix: &str, rows: usize) -> Op {
    let args = [prefix.into(), rows.to_string().into(), "1".into()].into();
    Op::Call { module: "shop".into(), procedure: "fill".into(), args, discover: false }
}

/// Its keys are so long that 16,384 of them are more than any transaction can declare.
fn long_prefix() -> String {
    format!("{{t1}}/{}/", "a".repeat(limits::KEYS * limits::KEY_BYTES / limits::TXN_ROWS))
}

/// Once its prefix has been dropped as a guess, each of its keys has to be declared.
#[test]
fn a_call_on_thousands_of_keys_tells_nothing_to_a_token_that_may_not_read() {
    for (prefix, keys, outcome) in [
        ("{t1}/a/", limits::KEYS, Ok(())),
        ("{t1}/a/", limits::KEYS + 1, Ok(())),
        ("{t1}/a/", limits::TXN_ROWS, Ok(())),
        ("{t1}/a", limits::TXN_ROWS, Ok(())),
        ("{t1}/a/", limits::TXN_ROWS + 1, Err(AbortCode::TooLarge)),
        (&long_prefix(), limits::TXN_ROWS, Err(AbortCode::TooLarge)),
    ] {
        for discovers in [false, true] {
            let needed = [Access::write(prefix).as_prefix()];
            let outcomes = outcomes_beside_ballast(fill(prefix, keys), &needed, discovers);
            assert_eq!(outcomes, [outcome; 2], "{keys} under {prefix}, discovered: {discovers}");
        }
    }
}

#[test]
fn a_declared_prefix_gives_no_room_to_keys_that_are_discovered_elsewhere() {
    for (keys, outcome) in [(limits::KEYS, Ok(())), (limits::KEYS + 1, Err(AbortCode::TooLarge))] {
        let outcomes = outcomes_beside_ballast(fill("{t1}/b/", keys), &[under("{t1}/a/")], true);
        assert_eq!(outcomes, [outcome; 2], "{keys} keys");
    }
}

fn assert_fills_blindly(prefix: &str, rows: usize) {
    let accesses = vec![Access::write(prefix).as_prefix()];
    let answer = ask_blindly(&mut running(), fill(prefix, rows), accesses, false);
    assert!(matches!(answer, Answer::Decided(_, Ok(_))), "{answer:?}");
}

#[test]
fn a_token_that_may_not_read_can_write_thousands_of_rows_under_its_prefix() {
    assert_fills_blindly("{t1}/a/", limits::KEYS + 1);
    assert_fills_blindly("{t1}/a/", limits::TXN_ROWS);
}

/// It is within the limits on rows and bytes, and commits for a token that may read.
#[test]
#[should_panic(expected = "TooLarge")]
fn known_issue_v9_a_token_that_may_not_read_can_write_thousands_of_long_keys() {
    assert_fills_blindly(&long_prefix(), limits::TXN_ROWS);
}

/// How many further runs a call takes because it declares this prefix. Its caller can time them.
fn further_runs_for(prefix: &str) -> u64 {
    let mut world = running();
    overfill(&mut world, "{t0}/log/");
    ask(&mut world, put([("{t1}/summary".into(), "42".into())]));
    let runs = |world: &World| count(world, Event::StaleRun) + count(world, Event::AllowanceRaised);
    let (before, call) = (runs(&world), total_of("{t1}/summary", &[]));
    let accesses = vec![Access::read("{t1}/summary"), under(prefix)];
    assert_eq!(total(&ask_blindly(&mut world, call, accesses, false)), Some(42));
    runs(&world) - before
}

#[test]
fn a_token_that_may_not_read_cannot_time_the_letters_of_a_name() {
    assert_eq!(["{t0}/k", "{t0}/l"].map(further_runs_for), [0, 0]);
}

#[test]
#[should_panic(expected = "the runs tell")]
fn known_issue_v9_a_token_that_may_not_read_cannot_time_a_whole_name() {
    assert_eq!(further_runs_for("{t0}/none/"), further_runs_for("{t0}/log/"), "the runs tell");
}

/// Absent keys are declared only once their prefix has been dropped, so a scan must not pay for them.
#[test]
fn the_fuel_for_a_scan_tells_nothing_to_a_token_that_may_not_read() {
    let absent = (0..60).map(|number| format!("{{t1}}/a/{number}").into());
    let args = ["{t1}/none".into()].into_iter().chain(absent).collect();
    let call =
        Op::Call { module: "shop".into(), procedure: "survey".into(), args, discover: false };
    for discovers in [false, true] {
        assert_eq!(
            outcomes_beside_ballast(call.clone(), &[under("{t1}/")], discovers),
            [Ok(()); 2]
        );
    }
}

#[test]
fn a_dead_partition_gets_a_call_refused_only_if_the_call_touches_it() {
    let mut world = running();
    let topology = Topology { lanes: 1, partitions: 2 };
    let [live, dead] = [0, 1].map(|partition| {
        let mut keys = (0..).map(|number| format!("{{far{number}}}"));
        keys.find(|key| topology.partition_of(key.as_bytes()).0 == partition).unwrap()
    });
    assert!(matches!(
        ask(&mut world, put([(live.clone(), "7".into())])),
        Answer::Decided(_, Ok(_))
    ));
    for zone in Zone::ALL {
        world.crash(NodeId::Replica(PartitionId(1), zone), 100 * SECOND);
    }
    world.run_for(3 * SECOND);
    // It reads its second key only if the first is absent.
    for _ in 0..20 {
        let answer = ask(&mut world, discover("total", [live.clone(), dead.clone()]));
        assert!(matches!(answer, Answer::Decided(_, Ok(_))), "{answer:?}");
    }
    let answer = ask(&mut world, discover("total", [live + "/absent", dead]));
    assert_eq!(answer, Answer::Refused(Refusal::PartitionUnavailable(PartitionId(1))));
}

#[test]
fn a_stuck_guess_gets_no_call_refused_that_needs_another_key_of_its_partition() {
    let mut world = running_on(3);
    let keys = [(0, "price"), (0, "guess"), (1, "far"), (2, "summary")];
    let [price, guess, far, summary] = keys.map(|(on, it)| world.tag_on(PartitionId(on), it));
    let written = ask(&mut world, put([(summary.clone(), "7".into())]));
    assert!(matches!(written, Answer::Decided(_, Ok(_))));
    for zone in Zone::ALL {
        world.pause(NodeId::Replica(PartitionId(1), zone), 100 * SECOND);
    }
    send(&mut world, put([guess.clone(), far].map(|key| (key, "1".into()))));
    world.run_for(3 * SECOND);
    let mut total = |summary, declared: &String| {
        let op = discover("total", [summary, guess.clone()]);
        let txn =
            world.seal(Draft { id: None, accesses: vec![Access::read(declared.clone())], op });
        let sent = world.submit_once(VIA, &txn, 10 * SECOND);
        world.demand("it is answered", |world| world.answer(sent).is_some());
        world.answer(sent).unwrap().clone()
    };
    // After many calls that declare enough, the next gets no query, and so guesses.
    for declared in [&summary; 100].into_iter().chain([&price; 5]) {
        let answer = total(summary.clone(), declared);
        assert!(matches!(answer, Answer::Decided(_, Ok(_))), "{answer:?}");
    }
    let refusal = Answer::Refused(Refusal::PartitionUnavailable(PartitionId(0)));
    assert_eq!(total(summary + "/absent", &price), refusal);
}
