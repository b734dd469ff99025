//! Some hundreds of seeds. They must all pass, and between them reach every rare path.

use std::{num::NonZero, thread};

use lockstep_sim::sweep;

/// This may happen only after a rotten row has been lent, which each seed checks for itself. The
/// seeds need not reach it.
const ONLY_BY_ROT: &str = "copies_differed";
/// A donor notices any damage but a row that has rotted along with its witness, and few seeds have
/// such a row during a transfer. So `a_replica_rejects_the_state_of_a_donor…`, in `stories.rs`,
/// demands this path, and what must follow from it.
const BY_A_STORY: &str = "transfer_differed";

#[test]
fn hundreds_of_seeds_pass_and_reach_every_rare_path() {
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(8);
    let sweep = sweep(0..400, threads, 1, |_| {});
    if let Some(failure) = sweep.failures.first() {
        panic!("{failure}");
    }
    assert_eq!((sweep.passed, sweep.replayed), (400, 20));

    let counts = sweep.tally.sections().into_iter().flat_map(|(_, counts)| counts);
    let owed = counts.filter(|(name, _)| ![ONLY_BY_ROT, BY_A_STORY].contains(name));
    let missed: Vec<_> = owed.filter(|&(_, count)| count == 0).collect();
    assert_eq!(missed, [], "\n{}", sweep.tally);
}
