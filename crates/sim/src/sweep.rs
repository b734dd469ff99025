//! Plays a range of seeds on many threads, and one in twenty of them twice.

use std::{
    fmt,
    ops::Range,
    panic,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
};

use crate::{Scenario, Tally, World};

const REPLAY_ONE_IN: u64 = 20;

#[derive(Debug, Default)]
pub struct Sweep {
    pub passed: u64,
    /// Those that were played twice, with the same digest.
    pub replayed: u64,
    /// By seed.
    pub failures: Vec<Failure>,
    /// Of the seeds that passed.
    pub tally: Tally,
    /// The sum of those seeds' digests. A change that leaves it alone has changed no message, no
    /// answer and no time in any of them.
    pub digest: u64,
}

#[derive(Debug)]
pub struct Failure {
    pub seed: u64,
    pub message: String,
}

/// Starts no more seeds once `max_failures` have failed. Seeds start in order, so the first
/// failure is the same whatever the threads do. `progress` is called after each seed.
pub fn sweep(
    seeds: Range<u64>,
    threads: usize,
    max_failures: usize,
    progress: impl Fn(&Sweep) + Sync,
) -> Sweep {
    let (next, sweep) = (AtomicU64::new(seeds.start), Mutex::new(Sweep::default()));
    let lock = || sweep.lock().expect("nothing panics with the lock");
    let work = || {
        while lock().failures.len() < max_failures {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                break;
            }
            let twice = seed.is_multiple_of(REPLAY_ONE_IN);
            let result = play(seed, twice);
            let mut sweep = lock();
            match result {
                Ok((tally, digest)) => {
                    sweep.digest = sweep.digest.wrapping_add(digest);
                    sweep.passed += 1;
                    sweep.replayed += u64::from(twice);
                    sweep.tally.merge(&tally);
                }
                Err(message) => sweep.failures.push(Failure { seed, message }),
            }
            progress(&sweep);
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let mut sweep = std::mem::take(&mut *lock());
    sweep.failures.sort_by_key(|failure| failure.seed);
    sweep
}

fn play(seed: u64, twice: bool) -> Result<(Tally, u64), String> {
    let played = panic::catch_unwind(|| {
        let (tally, digest) = World::play(Scenario::draw(seed));
        if twice {
            let silent = tracing::subscriber::NoSubscriber::new();
            let again =
                tracing::subscriber::with_default(silent, || World::play(Scenario::draw(seed)));
            assert_eq!(digest, again.1, "the seed played differently the second time");
        }
        (tally, digest)
    });
    played.map_err(|panic| match panic.downcast::<String>() {
        Ok(message) => *message,
        Err(panic) => panic.downcast_ref::<&str>().unwrap_or(&"a panic").to_string(),
    })
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Failure { seed, message } = self;
        writeln!(f, "seed {seed} failed: {message:.4000}")?;
        write!(f, "replay it: cargo run --release -p lockstep-sim -- --seeds {seed} --trace")
    }
}
