//! Plays the cases of one story side by side, so that a long story does not keep the suite waiting on one core.

use std::{
    fmt::Debug,
    num::NonZero,
    panic::{self, AssertUnwindSafe},
    sync::Mutex,
    thread,
};

/// What `play` gives for each case, in the cases' order. All are played, and the first that failed fails the story.
pub fn play_each<Case: Clone + Debug + Sync, Played: Send>(
    cases: impl IntoIterator<Item = Case>,
    play: impl Fn(Case) -> Played + Sync,
) -> Vec<Played> {
    let cases = Vec::from_iter(cases);
    let (waiting, ended) = (Mutex::new(cases.iter().enumerate()), Mutex::new(Vec::new()));
    let next = || waiting.lock().unwrap().next();
    let work = || {
        while let Some((number, case)) = next() {
            let result = panic::catch_unwind(AssertUnwindSafe(|| play(case.clone())));
            if result.is_err() {
                println!("this case has failed: {case:?}");
            }
            ended.lock().unwrap().push((number, result));
        }
    };
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(8);
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let mut ended = ended.into_inner().unwrap();
    ended.sort_by_key(|(number, _)| *number);
    ended.into_iter().map(|(_, it)| it.unwrap_or_else(|it| panic::resume_unwind(it))).collect()
}

#[test]
fn every_case_is_played_and_the_results_keep_their_order() {
    assert_eq!(play_each(0..100, |it| 2 * it), Vec::from_iter((0..200).step_by(2)));
}

#[test]
#[should_panic = "case 41 is wrong"]
fn the_first_case_that_fails_fails_the_story() {
    play_each(0..100, |it| assert!(it < 41, "case {it} is wrong"));
}
